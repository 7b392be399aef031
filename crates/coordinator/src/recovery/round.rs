//! A *round* is the recoveries that begin together, until their ends are found.
//!
//! The store takes one write at a time, and each new map goes to every node. So a round's ends and
//! new owners are recorded together, and not as they come. See `journal/many-deaths.md`.

use crate::Turn;
use scatterback_probes::Mutant;
use scatterback_protocol::{LogId, Time};
use std::time::Duration;

#[derive(Default)]
pub struct Round {
    awaited: Vec<LogId>,
    ends_at: Time,
    /// How long the store took for the last write.
    commit_time: Duration,
}

impl Round {
    pub fn note_commit(&mut self, took: Duration) {
        self.commit_time = took;
    }

    /// A straggler costs one more write, so on a slow store it is worth a longer wait. A log that
    /// joins a round does not prolong it.
    pub fn add(&mut self, log: LogId, turn: &Turn) {
        if self.awaited.is_empty() && !Mutant::RecoverOneByOne.is_on() {
            let timing = turn.config.timing;
            self.ends_at = turn.now + self.commit_time.clamp(timing.round(), timing.round_max());
        }
        self.awaited.push(log);
    }

    /// When the round ends at the latest, or None if it is over.
    pub fn deadline(
        &mut self,
        is_ready: impl Fn(LogId) -> bool,
        is_behind: impl Fn(LogId) -> bool,
        now: Time,
    ) -> Option<Time> {
        let is_open = now < self.ends_at || self.awaited.iter().any(|&log| is_behind(log));
        (self.awaited).retain(|&log| is_open && !is_ready(log));
        (!self.awaited.is_empty()).then_some(self.ends_at)
    }
}
