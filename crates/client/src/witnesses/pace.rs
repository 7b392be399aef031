//! When it pays to ask the witnesses. Only speed depends on this ([why](../../../../journal/witnesses.md)).

use scatterback_protocol::Time;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A connection that sends fewer batches than this is not worth three passes.
const WARM_UP: u8 = 4;
/// So many trials in a row must succeed before any reply waits for witnesses.
const TRIALS: u8 = 3;
/// A late round costs about as much time as this many others gain.
const LATE_DEBT: u32 = 64;
const DEBT_MAX: u32 = 4 * LATE_DEBT;
const REST_MIN: Duration = Duration::from_millis(50);
const REST_MAX: Duration = Duration::from_secs(10);
/// The rests grow shorter only once asking has worked for this long.
const PROBATION: Duration = Duration::from_secs(1);

/// Of one connection. It begins with trials, and so costs no read anything where datagrams are blocked.
#[derive(Default)]
pub struct Pace {
    batches: u8,
    trials_passed: u8,
    /// Each success pays back one.
    debt: u32,
    rests_until: Time,
    /// The length of the last rest, which the next one doubles.
    rest: Duration,
    /// When the trials were passed, or the rest was last halved.
    good_since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Rest,
    /// The witnesses are asked, but the master confirms the reads.
    Trial,
    Ask,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Setback {
    /// The names were old, a pass was missing or a machine was slow. The master alone would have been no quicker.
    Unready,
    /// Some witness had not answered when the master had confirmed the reads, or when a trial ended.
    Late,
    Refused,
}

/// Whether a process's own thread is the bottleneck, so that three more datagrams would cost it more than they gain.
///
/// It is if it has several requests to send whenever it sends any. It also is if it has several reads under way, and
/// asking for each would take a fifth of its time. Two threads that race here lose only a sample.
#[derive(Debug, Default)]
pub struct Load {
    queued: AtomicU64,
    /// Each read that is under way has a clone.
    reads: Arc<()>,
    sent_at: AtomicU64,
    /// In nanoseconds: the time from one send to the next, and what a round's datagrams take to send.
    gap: Mean,
    cost: Mean,
    /// Those requests or reads, in parts of [`Self::ONE`].
    at_once: Mean,
    is_high: AtomicBool,
}

/// A read counts as under way until this is dropped.
pub struct UnderWay {
    _read: Option<Arc<()>>,
}

#[derive(Debug, Default)]
struct Mean(AtomicU64);

impl Pace {
    pub fn next(&mut self, now: Time) -> Step {
        self.batches = self.batches.saturating_add(1);
        match () {
            () if self.batches <= WARM_UP || now < self.rests_until => Step::Rest,
            () if self.trials_passed < TRIALS => Step::Trial,
            () => Step::Ask,
        }
    }

    pub fn succeed(&mut self, now: Time) {
        self.debt = self.debt.saturating_sub(1);
        if self.trials_passed < TRIALS {
            (self.trials_passed, self.good_since) = (self.trials_passed + 1, now);
        } else if self.debt == 0 && now >= self.good_since + PROBATION {
            (self.rest, self.good_since) = (self.rest / 2, now);
        }
    }

    /// Returns whether a rest has begun.
    pub fn set_back(&mut self, now: Time, setback: Setback) -> bool {
        if now < self.rests_until {
            return false;
        }
        self.debt += match setback {
            Setback::Unready => 2,
            Setback::Late if self.trials_passed == TRIALS => LATE_DEBT,
            Setback::Late | Setback::Refused => DEBT_MAX,
        };
        if self.debt < DEBT_MAX {
            return false;
        }
        self.rest = (self.rest * 2).clamp(REST_MIN, REST_MAX);
        // Another setback soon afterwards begins the next.
        (self.rests_until, self.trials_passed, self.debt) =
            (now + self.rest, 0, DEBT_MAX - LATE_DEBT);
        true
    }
}

impl Load {
    const ONE: u64 = 1 << 10;
    /// One client's deep pipeline counts for no more than this.
    const AT_ONCE_MAX: u64 = 8;
    const HIGH: u64 = Self::ONE * 5 / 2;
    const LOW: u64 = Self::ONE * 7 / 4;
    /// Anything longer was a pause.
    const GAP_MAX: Duration = Duration::from_millis(1);
    const COST_MAX: Duration = Duration::from_micros(100);

    /// A request has been queued on some connection.
    pub fn note_request(&self, is_read: bool) -> UnderWay {
        self.queued.fetch_add(1, Relaxed);
        UnderWay {
            _read: is_read.then(|| self.reads.clone()),
        }
    }

    /// Some connection is about to send its requests.
    pub fn note_send(&self, now: Time) {
        let gap = (now - Time(self.sent_at.swap(now.0, Relaxed))).min(Self::GAP_MAX);
        let is_costly = self.cost.0.load(Relaxed) * 5 > self.gap.add(gap.as_nanos() as u64);
        let queued = self.queued.swap(0, Relaxed);
        if queued > 0 {
            let reads = if is_costly {
                Arc::strong_count(&self.reads) as u64 - 1
            } else {
                0
            };
            let at_once = self
                .at_once
                .add(queued.max(reads).min(Self::AT_ONCE_MAX) * Self::ONE);
            let limit = if self.is_high() {
                Self::LOW
            } else {
                Self::HIGH
            };
            self.is_high.store(at_once > limit, Relaxed);
        }
    }

    /// A round's datagrams have taken so long to send.
    pub fn note_cost(&self, cost: Duration) {
        self.cost.add(cost.min(Self::COST_MAX).as_nanos() as u64);
    }

    /// Whether any read is under way.
    pub fn has_reads(&self) -> bool {
        Arc::strong_count(&self.reads) > 1
    }

    /// Whether reads are to be left to their masters.
    pub fn is_high(&self) -> bool {
        self.is_high.load(Relaxed)
    }
}

impl Mean {
    const WINDOW: u64 = 64;

    /// Returns the new moving average.
    fn add(&self, sample: u64) -> u64 {
        let mean = (self.0.load(Relaxed) * (Self::WINDOW - 1) + sample) / Self::WINDOW;
        self.0.store(mean, Relaxed);
        mean
    }
}
