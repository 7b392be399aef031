//! Judging a lease by another machine's clock (rule: wait-out-the-lease).
//!
//! A master's own clock may have stood still during a pause, so it cannot say that the lease still
//! runs. The clock of a request's sender can, and so can those of backups. No clocks are synchronised.

use crate::{LogId, SegmentId, Time};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// The other clock may have stood still since an older sample, and so hide a later pause here.
const SAMPLE_AGE_MAX: Duration = Duration::from_millis(250);

/// Asks one incarnation of a juror whether it has sealed a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Confirm {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub incarnation: LogId,
    /// When this was sent, by the master's clock.
    #[n(2)]
    pub ticket: u64,
    /// Otherwise it goes by the urgent lane, and so does its answer.
    #[n(3)]
    pub is_datagram: bool,
    /// Set while one of the master's heads has spares. The answer then renews the lease.
    #[n(4)]
    pub brief: Option<Brief>,
    /// The answer is to wait for a sync of the disk, like that to an append. It then shows only how
    /// quick a backup this node would be.
    #[cbor(n(5), default)]
    pub is_trial: bool,
}

/// What a juror takes to heart before it answers (rule: any-three-jurors).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Brief {
    /// This head is open on all its backups, so the juror is to vote for no earlier one.
    #[n(0)]
    pub open_head: SegmentId,
    /// The newest head of which the juror is a spare, or 0.
    #[n(1)]
    pub spare_of: SegmentId,
    #[n(2)]
    pub lease: Duration,
}

/// A lease, as its master knows it.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// When the request was sent that enough jurors have answered.
    pub from: Time,
    pub length: Duration,
}

/// What a master knows of another process's monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct OtherClock {
    /// It is older than the grant. A newer one could have been taken after a pause, and would hide it.
    usable: Option<Sample>,
    /// It becomes usable with the next grant.
    pending: Option<Sample>,
}

/// The other clock had shown `reading` by the time that the master's showed `seen`.
#[derive(Clone, Copy, Debug)]
struct Sample {
    reading: Time,
    seen: Time,
}

impl Grant {
    /// By the master's own clock, which is right unless it has stood still.
    pub fn runs_at(self, now: Time) -> bool {
        now < self.from + self.length * 5 / 6
    }

    /// A read that relies on it from then on has it renewed, so that later ones need not wait.
    pub fn renewal_due(self) -> Time {
        self.from + self.length / 4
    }
}

impl OtherClock {
    /// The other clock has shown this, at some time before `now`.
    pub fn note(&mut self, reading: Time, now: Time, grant: Grant) {
        self.follow(grant);
        self.pending.get_or_insert(Sample { reading, seen: now });
    }

    /// Whether the lease is sure to run until the other clock shows this. None if nothing is known.
    #[inline]
    pub fn is_within(&mut self, reading: Time, grant: Grant) -> Option<bool> {
        self.follow(grant);
        let age_max = grant.length.max(SAMPLE_AGE_MAX);
        let sample = (self.usable).filter(|it| grant.from < it.seen + age_max)?;
        // A daemon may slew a clock by a twelfth. If that one is slow, and those that time the
        // lease are fast, they measure 13/11 of what it does.
        let since = reading.0.saturating_sub(sample.reading.0);
        let at_most = sample.seen + Duration::from_nanos(since.saturating_add(since / 5));
        Some(at_most < grant.from + grant.length)
    }

    #[inline]
    fn follow(&mut self, grant: Grant) {
        let is_ripe = |it: &mut Sample| it.seen < grant.from;
        self.usable = self.pending.take_if(is_ripe).or(self.usable);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(ms * 1_000_000)
    }

    fn grant(from_ms: u64) -> Grant {
        Grant {
            from: at(from_ms),
            length: Duration::from_millis(250),
        }
    }

    #[test]
    fn a_sample_that_is_not_older_than_the_grant_could_hide_a_pause() {
        let mut clock = OtherClock::default();
        clock.note(at(9000), at(100), grant(100));
        assert_eq!(clock.is_within(at(9000), grant(100)), None);
        assert_eq!(clock.is_within(at(9001), grant(101)), Some(true));
        // The master's clock has stood still for three seconds.
        clock.note(at(12_000), at(102), grant(101));
        assert_eq!(clock.is_within(at(12_000), grant(101)), Some(false));
        assert_eq!(clock.is_within(at(12_000), grant(103)), Some(true));
    }

    /// The other clock is slow by a twelfth, and the master's and the new owner's are as fast.
    #[test]
    fn the_lease_ends_in_time_while_clocks_are_slewed() {
        for granted_ms in [1, 50, 200] {
            let mut clock = OtherClock::default();
            clock.note(at(0), at(0), grant(0));
            let grant = Grant {
                from: Time(at(granted_ms).0 * 13 / 12),
                ..grant(0)
            };
            let mut is_within = |real: Time| clock.is_within(Time(real.0 * 11 / 12), grant);
            let overwritten = at(granted_ms) + grant.length * 12 / 13;
            assert_eq!(is_within(overwritten), Some(false));
            assert_eq!(is_within(at(granted_ms + 200)), Some(true));
        }
    }

    #[test]
    fn a_sample_that_is_a_lease_older_than_the_grant_could_hide_two_pauses() {
        let mut clock = OtherClock::default();
        clock.note(at(9000), at(100), grant(100));
        assert_eq!(clock.is_within(at(9001), grant(349)), Some(true));
        assert_eq!(clock.is_within(at(9001), grant(350)), None);
    }

    #[test]
    fn no_reading_overflows() {
        let mut clock = OtherClock::default();
        clock.note(at(5), at(0), grant(0));
        assert_eq!(clock.is_within(Time::NEVER, grant(1)), Some(false));
        assert_eq!(clock.is_within(Time(0), grant(1)), Some(true));
    }
}
