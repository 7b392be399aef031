//! The *steady time*: one clock for the whole cluster, which no wall clock can step.
//!
//! Each process reads it as its own monotonic clock plus an offset. Lifetimes run by it, and
//! writes are dated by it. Only a [`Calendar`] turns it into a date. It exists from
//! [`FeatureLevel::RELEASE_0_6`](crate::FeatureLevel::RELEASE_0_6) on.

mod agreement;
mod calendar;
pub mod deadline;
mod era;
mod follower;

pub use agreement::{Answer, Question, Tally, Vote, nudge};
pub use calendar::{Calendar, PACE_MAX_PPM, Walls};
pub use era::{
    ANCHORS_RENEWED, Anchor, Basis, ClockId, Clocks, Era, Evidence, Founding, Sighting, TimeRecord,
    Wait, Witness, founding,
};
pub use follower::{Follower, QUESTION};

use crate::Time;
use minicbor::{Decode, Encode};
use std::ops::{Add, Sub};
use std::time::Duration;

/// A correction of more than this is no drift: the process's own clock has stood still, or leapt.
pub const STEP_MIN: Duration = Duration::from_millis(1);
/// Bounds that are no further apart than this are *close*, and nobody asks again to narrow them.
pub const CLOSE: Duration = Duration::from_millis(2);

/// A reading of the steady time, in nanoseconds. It means the same to every process of the cluster. It
/// starts near the time since 1970, but only a calendar makes a date of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Steady(pub u64);

/// Converts one process's times to the steady time. The default is for a process whose own clock shows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SteadyClock {
    offset: i64,
    /// When the offset last stepped ahead, and what it was until then.
    step: Option<(Time, i64)>,
    /// The offset is a guess. What was last proven lies so far to each side of it.
    slack: Bounds,
    /// When that was, and by how many millionths of the time since then each side widens.
    proven_at: Time,
    drift_ppm: u32,
}

/// Where an offset lies. An answer gives two bounds, since its clock was read between the question and the answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Bounds {
    #[n(0)]
    pub least: i64,
    #[n(1)]
    pub greatest: i64,
}

impl Steady {
    pub const NEVER: Steady = Steady(u64::MAX);

    pub fn from_ms(ms: u64) -> Steady {
        Steady(ms.saturating_mul(1_000_000).min(i64::MAX as u64))
    }

    pub fn ms(self) -> u64 {
        self.0 / 1_000_000
    }

    pub fn back_by(self, duration: Duration) -> Steady {
        Steady(self.0.saturating_sub(nanos(duration) as u64))
    }

    /// How many nanoseconds this is ahead of a process's own time.
    pub fn offset_from(self, own: Time) -> i64 {
        self.0.wrapping_sub(own.0) as i64
    }
}

impl Add<Duration> for Steady {
    type Output = Steady;

    fn add(self, duration: Duration) -> Steady {
        Steady((Time(self.0) + duration).0)
    }
}

impl Sub for Steady {
    type Output = Duration;

    /// Zero if `other` is the later one.
    fn sub(self, other: Steady) -> Duration {
        Time(self.0) - Time(other.0)
    }
}

impl SteadyClock {
    pub fn new(offset: i64) -> SteadyClock {
        SteadyClock {
            offset,
            ..SteadyClock::default()
        }
    }

    /// A time from before the last step keeps the earlier offset, since a hidden pause may lie between it and now.
    pub fn at(self, own: Time) -> Steady {
        match self.step {
            _ if own == Time::NEVER => Steady::NEVER,
            Some((at, earlier)) if own < at => Steady(own.0.saturating_add_signed(earlier)),
            _ => Steady(own.0.saturating_add_signed(self.offset)),
        }
    }

    /// The process's own time at which the steady time is `steady`, for setting a timer.
    pub fn when(self, steady: Steady) -> Time {
        match steady {
            Steady::NEVER => Time::NEVER,
            _ => Time(steady.0.saturating_add_signed(self.offset.saturating_neg())),
        }
    }

    pub fn offset(self) -> i64 {
        self.offset
    }

    /// Where the offset of the cluster's middle clock lies at that time, unless a pause or a leap is still hidden. So two
    /// nodes differ by no more than their bounds allow together.
    #[inline]
    pub fn bounds(self, own: Time) -> Bounds {
        let age = Duration::from_nanos(own.0.abs_diff(self.proven_at.0));
        let mut bounds = self.aged_by(age);
        if let Some((_, earlier)) = self.step.filter(|it| own < it.0) {
            bounds.least = (bounds.least).saturating_sub(self.offset.saturating_sub(earlier));
        }
        bounds
    }

    #[inline]
    fn aged_by(self, age: Duration) -> Bounds {
        let drift = (age.as_micros() as u64).saturating_mul(self.drift_ppm.into()) / 1000;
        (self.slack.shifted(self.offset)).widened(Duration::from_nanos(drift))
    }

    pub fn prove(&mut self, bounds: Bounds, at: Time, drift_ppm: u32) {
        self.slack = (bounds.with(self.offset)).shifted(self.offset.saturating_neg());
        (self.proven_at, self.drift_ppm) = (at, drift_ppm);
    }

    /// The offset has moved since `earlier`, with nothing new proven.
    pub fn keep_proof(&mut self, earlier: SteadyClock) {
        let bounds = earlier.aged_by(Duration::ZERO);
        self.prove(bounds, earlier.proven_at, earlier.drift_ppm);
    }

    pub fn slew(&mut self, by: i64) {
        self.offset = self.offset.saturating_add(by);
    }

    pub fn correct(&mut self, offset: i64, now: Time) {
        if offset.saturating_sub(self.offset) > nanos(STEP_MIN) {
            self.step = Some((now, self.offset));
        }
        self.step.take_if(|(_, earlier)| *earlier >= offset);
        self.offset = offset;
    }
}

impl Bounds {
    pub const ANY: Bounds = Bounds {
        least: i64::MIN,
        greatest: i64::MAX,
    };

    pub fn point(offset: i64) -> Bounds {
        Bounds {
            least: offset,
            greatest: offset,
        }
    }

    pub fn new(asked_at: Time, reading: Steady, answered_at: Time) -> Bounds {
        Bounds {
            least: reading.offset_from(answered_at.max(asked_at)),
            greatest: reading.offset_from(asked_at),
        }
    }

    /// The median of each end. Of two in the middle it is the earlier, by which nothing expires too soon.
    pub fn median(all: impl Iterator<Item = Bounds> + Clone) -> Option<Bounds> {
        Some(Bounds {
            least: median(all.clone().map(|it| it.least))?,
            greatest: median(all.map(|it| it.greatest))?,
        })
    }

    pub fn is_finite(self) -> bool {
        self.least > i64::MIN && self.greatest < i64::MAX
    }

    pub fn contains(self, offset: i64) -> bool {
        (self.least..=self.greatest).contains(&offset)
    }

    pub fn middle(self) -> i64 {
        self.least.midpoint(self.greatest)
    }

    pub fn width(self) -> Duration {
        Duration::from_nanos(self.greatest.abs_diff(self.least))
    }

    pub fn widened(self, by: Duration) -> Bounds {
        Bounds {
            least: self.least.saturating_sub(nanos(by)),
            greatest: self.greatest.saturating_add(nanos(by)),
        }
    }

    pub fn shifted(self, by: i64) -> Bounds {
        self + Bounds::point(by)
    }

    /// Stretched as far as it takes to contain this offset.
    pub fn with(self, offset: i64) -> Bounds {
        Bounds {
            least: self.least.min(offset),
            greatest: self.greatest.max(offset),
        }
    }

    /// What both allow, or else the nearest offset that `other` does.
    pub fn clamped_to(self, other: Bounds) -> Bounds {
        Bounds {
            least: self.least.clamp(other.least, other.greatest),
            greatest: self.greatest.clamp(other.least, other.greatest),
        }
    }

    /// What both allow, if anything.
    pub fn shared_with(self, other: Bounds) -> Option<Bounds> {
        let (least, greatest) = (
            self.least.max(other.least),
            self.greatest.min(other.greatest),
        );
        (least <= greatest).then_some(Bounds { least, greatest })
    }
}

impl Add for Bounds {
    type Output = Bounds;

    #[inline]
    fn add(self, other: Bounds) -> Bounds {
        Bounds {
            least: self.least.saturating_add(other.least),
            greatest: self.greatest.saturating_add(other.greatest),
        }
    }
}

impl Sub for Bounds {
    type Output = Bounds;

    fn sub(self, other: Bounds) -> Bounds {
        Bounds {
            least: self.least.saturating_sub(other.greatest),
            greatest: self.greatest.saturating_sub(other.least),
        }
    }
}

/// A sound crystal and the steady time measure any duration alike to within this much.
pub fn wander(duration: Duration) -> Duration {
    duration / 1000
}

/// Of two in the middle this is the lesser.
pub fn median(values: impl IntoIterator<Item = i64>) -> Option<i64> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

pub fn nanos(duration: Duration) -> i64 {
    duration.as_nanos().try_into().unwrap_or(i64::MAX)
}
