//! Finds out whether a segment's holders are only slow, or cannot be heard from here.
//!
//! In the second case they are read through another node. If no node helps, another master would do better.
//! A backup answers the question without its disk, and with more than one packet can hold, since a link may drop
//! only the large ones.

use super::schedule::Schedule;
use scatterback_probes::Mutant;
use scatterback_protocol::{Addr, Retry, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// The questions go out at [`Timing::retry`], so these take as long as two failure timeouts.
const UNANSWERED_MAX: u32 = 7;
/// After so many, each is also put through some other node.
const UNANSWERED_BEFORE_DETOUR: u32 = 2;
const ROUNDS_PER_LATE_QUESTION: u32 = 4;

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
    /// The backups that are read through another node, and that node.
    detours: BTreeMap<usize, Addr>,
}

impl Reach {
    /// Returns the backups to ask now. It begins to ask only while no answers come, or if a client has waited
    /// for the holders that are `wanted`.
    pub fn poll(
        &mut self,
        schedules: [&Schedule; 2],
        wanted: &[usize],
        now: Time,
        timing: Timing,
    ) -> &[usize] {
        if !self.look.fire(now, timing.retry()) {
            return &[];
        }
        let looked = std::mem::replace(&mut self.looked, now);
        let awaited = || schedules.iter().flat_map(|it| it.awaited_since(looked));
        let are_silent = |holders: &&[usize]| !holders.iter().any(|it| self.heard.contains(it));
        let mut silent = awaited().filter(are_silent);
        let mut lacking = awaited().filter(are_silent).chain([wanted]);
        if !self.silent.is_empty() && lacking.any(|it| it == self.silent) {
            self.unanswered += 1;
        } else if !wanted.is_empty() {
            (self.silent, self.unanswered) = (wanted.to_vec(), 0);
        } else if schedules.iter().any(|it| it.last_answer() > looked) {
            (self.silent, self.unanswered) = (Vec::new(), 0);
        } else {
            (self.silent, self.unanswered) = (silent.next().unwrap_or_default().to_vec(), 0);
            if self.silent.is_empty() {
                self.heard.clear();
            }
        }
        // Its own link may be full, and the answers must not keep it so.
        match self.is_lost() && !self.unanswered.is_multiple_of(ROUNDS_PER_LATE_QUESTION) {
            true => &[],
            false => &self.silent,
        }
    }

    pub fn hear(&mut self, backup: usize) {
        self.heard.insert(backup);
    }

    pub fn needs_detour(&self) -> bool {
        self.unanswered >= UNANSWERED_BEFORE_DETOUR && !Mutant::ReadsTakeNoDetour.is_on()
    }

    pub fn via(&self, backup: usize) -> Option<Addr> {
        self.detours.get(&backup).copied()
    }

    /// The backup has answered a question by this route. Returns whether that is a new detour. One is taken only if it
    /// has overtaken earlier questions, so not because this node's own link is slow.
    pub fn choose_route(&mut self, backup: usize, via: Option<Addr>) -> bool {
        let is_first = self.silent.contains(&backup) && self.needs_detour();
        if self.silent.contains(&backup) {
            (self.silent, self.unanswered) = (Vec::new(), 0);
        }
        match via {
            Some(via) => is_first && self.detours.insert(backup, via) != Some(via),
            None => {
                self.detours.remove(&backup);
                false
            }
        }
    }

    pub fn is_lost(&self) -> bool {
        self.unanswered >= UNANSWERED_MAX
    }
}
