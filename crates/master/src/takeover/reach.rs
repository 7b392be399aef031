//! Finds out whether a segment's holders are only slow, or cannot be heard from here.
//!
//! In the second case another master would do better. A backup answers the question without its disk, and
//! with more than one packet can hold, since a link may drop only the large ones.

use scatterback_protocol::{Addr, Retry, Time, Timing};

/// The questions go out at [`Timing::retry`], so these take as long as two failure timeouts.
const UNANSWERED_MAX: u32 = 7;

#[derive(Default)]
pub struct Reach {
    holders: Vec<Addr>,
    /// It counts questions and not time, so that this node's own pause is held against nobody.
    unanswered: u32,
    ask: Retry,
}

impl Reach {
    /// Returns whom to ask now. `late` gives the holders of a segment if all of them are late.
    pub fn poll(&mut self, late: impl FnOnce() -> Vec<Addr>, now: Time, timing: Timing) -> &[Addr] {
        if !self.ask.fire(now, timing.retry()) {
            return &[];
        }
        let holders = late();
        let are_the_same = !holders.is_empty() && holders == self.holders;
        self.unanswered = if are_the_same { self.unanswered + 1 } else { 0 };
        self.holders = holders;
        &self.holders
    }

    pub fn answered(&mut self, backup: Addr) {
        if self.holders.contains(&backup) {
            self.holders.clear();
            self.unanswered = 0;
        }
    }

    pub fn is_lost(&self) -> bool {
        self.unanswered >= UNANSWERED_MAX
    }
}
