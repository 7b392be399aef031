//! Finds out whether the writes that wait for their backups were dated by a clock that had stood still
//! (rule: no-late-writes). The answers that would save them show that, since they have the jurors' clocks.

use scatterback_protocol::clocks::Certainty;
use scatterback_protocol::steady::STEP_MIN;
use scatterback_protocol::{Addr, SteadyClock, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Lag {
    /// The jurors whose clocks have gained on this one's, until the doubt is over.
    ahead: BTreeSet<Addr>,
    /// The last time at which the jurors have shown it to be in step, and the offset then.
    in_step: (Time, i64),
}

impl Lag {
    pub fn note_gain(&mut self, juror: Addr) {
        self.ahead.insert(juror);
    }

    /// One juror's clock may have leapt, so that holds nothing up for longer than the node asks.
    pub fn is_suspected(&self, certainty: Certainty) -> bool {
        self.ahead.len() > usize::from(certainty != Certainty::Asking)
    }

    /// Returns two steady times between which the clock has stood still, once that is certain. The jurors have
    /// answered all that was sent until `confirmed_at`.
    pub fn follow(
        &mut self,
        (clock, certainty): (SteadyClock, Certainty),
        confirmed_at: Time,
        now: Time,
    ) -> Option<(Time, Time)> {
        if self.ahead.is_empty() {
            if self.in_step.0 < confirmed_at {
                self.in_step = (
                    confirmed_at,
                    clock.at(confirmed_at).offset_from(confirmed_at),
                );
            }
            return None;
        } else if certainty != Certainty::Sure {
            return None;
        }
        self.ahead.clear();
        let (at, offset) = std::mem::replace(&mut self.in_step, (now, clock.offset()));
        let [from, uncorrected] = [at, now].map(|it| SteadyClock::new(offset).at(it));
        (clock.at(now) - uncorrected > STEP_MIN).then(|| (Time(from.0), Time(clock.at(now).0)))
    }
}
