//! Whether the witnesses answer well enough to be asked. Only speed depends on this ([why](../../../../journal/witnesses.md)).

use scatterback_protocol::Time;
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

impl Pace {
    pub fn next(&mut self, now: Time) -> Step {
        self.batches = self.batches.saturating_add(1);
        match () {
            () if self.batches <= WARM_UP || now < self.rests_until => Step::Rest,
            () if self.trials_passed < TRIALS => Step::Trial,
            () => Step::Ask,
        }
    }

    pub fn is_asking(&self, now: Time) -> bool {
        self.trials_passed == TRIALS && now >= self.rests_until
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
