//! Finds out whether the writes that wait for their backups were dated by a clock that had stood still
//! (rule: no-late-writes). The answers that would save them show that, since they have the jurors' clocks.

use scatterback_protocol::clocks::Certainty;
use scatterback_protocol::steady::STEP_MIN;
use scatterback_protocol::time::drift;
use scatterback_protocol::{Addr, SteadyClock, Time};
use std::collections::BTreeSet;

/// A time of this node's own, and its offset then.
pub type Moment = (Time, i64);

#[derive(Default)]
pub struct Lag {
    /// The jurors whose clocks have gained on this one's, until the doubt is over.
    ahead: BTreeSet<Addr>,
    /// The clock has not stood still unnoticed before this.
    in_step: Moment,
    /// The era to which that belongs, if it counts at all.
    sure_of: Option<u64>,
}

impl Lag {
    /// It was in step when it was asked before, at that moment.
    pub fn note_gain(&mut self, juror: Addr, in_step: Moment) {
        self.ahead.insert(juror);
        self.in_step = self.in_step.max(in_step);
    }

    /// One juror's clock may have leapt, so that holds nothing up for longer than the node asks.
    pub fn is_suspected(&self, certainty: Certainty) -> bool {
        self.ahead.len() > usize::from(certainty != Certainty::Asking)
    }

    /// For a new incarnation, which has dated no write yet.
    pub fn forget(&mut self) {
        self.sure_of = None;
    }

    /// Returns two steady times between which the clock has stood still, once the node is sure of the time again.
    pub fn settle(&mut self, (era, clock): (u64, SteadyClock), now: Time) -> Option<(Time, Time)> {
        let is_first = self.sure_of.replace(era) != Some(era);
        if self.ahead.is_empty() && !is_first {
            return None;
        }
        self.ahead.clear();
        let (at, offset) = std::mem::replace(&mut self.in_step, (now, clock.offset()));
        let [from, uncorrected] = [at, now].map(|it| SteadyClock::new(offset).at(it));
        let has_paused = !is_first && clock.at(now) - uncorrected > STEP_MIN + drift(now - at);
        has_paused.then(|| (Time(from.0), Time(clock.at(now).0)))
    }
}
