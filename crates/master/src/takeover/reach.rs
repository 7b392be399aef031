//! Finds out whether a segment's holders are only slow, or cannot be heard from here.
//!
//! In the second case another master would do better. A backup answers the question without its disk, and
//! with more than one packet can hold, since a link may drop only the large ones.

use super::schedule::Schedule;
use scatterback_protocol::{Retry, Time, Timing};
use std::collections::BTreeSet;

/// The questions go out at [`Timing::retry`], so these take as long as two failure timeouts.
const UNANSWERED_MAX: u32 = 7;

#[derive(Default)]
pub struct Reach {
    /// The backups that have answered anything, since all were last in doubt.
    heard: BTreeSet<usize>,
    /// The holders of one awaited segment, none of which has.
    silent: Vec<usize>,
    /// It counts questions and not time, so that this node's own pause is held against nobody.
    unanswered: u32,
    looked: Time,
    look: Retry,
}

impl Reach {
    /// Returns the backups to ask now. It begins to ask only while no answers come.
    pub fn poll(&mut self, schedules: [&Schedule; 2], now: Time, timing: Timing) -> &[usize] {
        if !self.look.fire(now, timing.retry()) {
            return &[];
        }
        let looked = std::mem::replace(&mut self.looked, now);
        let awaited = || schedules.iter().flat_map(|it| it.awaited_since(looked));
        let are_silent = |holders: &&[usize]| !holders.iter().any(|it| self.heard.contains(it));
        let mut silent = awaited().filter(are_silent);
        if !self.silent.is_empty() && awaited().filter(are_silent).any(|it| it == self.silent) {
            self.unanswered += 1;
        } else if schedules.iter().any(|it| it.last_answer() > looked) {
            (self.silent, self.unanswered) = (Vec::new(), 0);
        } else {
            (self.silent, self.unanswered) = (silent.next().unwrap_or_default().to_vec(), 0);
            if self.silent.is_empty() {
                self.heard.clear();
            }
        }
        &self.silent
    }

    pub fn hear(&mut self, backup: usize) {
        self.heard.insert(backup);
    }

    pub fn is_lost(&self) -> bool {
        self.unanswered >= UNANSWERED_MAX
    }
}
