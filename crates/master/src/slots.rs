//! The master's slots, and how far each can be served.

use crate::replay::Replay;
use crate::slot_set::SlotSet;
use crate::{Master, Turn};
use scatterback_log::{RevisionId, SlotState};
use scatterback_probes::Mutant;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};

/// What can be done with one of the master's slots, if it has a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service<'a> {
    Open,
    /// Only entries newer than `final_above` are known to be the last word on their keys. More of
    /// them may have arrived whenever `progress` has changed.
    Thawing {
        final_above: Seq,
        progress: u64,
        blocked: Option<&'a str>,
    },
    /// It is not known yet what its sources hold, or their masters may still be answering.
    Frozen,
    /// As `Frozen`, and for this reason it will stay so.
    Unavailable(&'a str),
}

#[derive(Default)]
pub struct Slots {
    /// This master's, in the last map.
    assignments: BTreeSet<AssignmentId>,
    /// Those that are wholly served. This is all that most requests look at.
    pub open: SlotSet,
    /// Those that the log has entries for: its own, and the migrated ones.
    kept: SlotSet,
    /// The assignments that still have sources.
    pub replays: BTreeMap<AssignmentId, Replay>,
    /// Other masters' assignments that have this log as a source.
    pub migrated: BTreeMap<AssignmentId, SlotRange>,
}

impl Slots {
    pub fn served_count(&self) -> usize {
        let moving = self
            .replays
            .values()
            .filter(|replay| replay.is_migrating_in());
        self.open.len() + moving.map(|replay| replay.slots.count()).sum::<usize>()
    }

    pub fn waiting_count(&self) -> usize {
        let waiting = self
            .replays
            .values()
            .filter(|replay| !self.open.contains(replay.slots.first));
        waiting.map(|replay| replay.slots.count()).sum()
    }

    pub fn revision_done(&mut self, revision: RevisionId) {
        self.replays
            .values_mut()
            .for_each(|replay| replay.revision_done(revision));
    }
}

impl Master {
    /// None if the slot is not this master's.
    pub fn service(&self, slot: Slot, now: Time) -> Option<Service<'_>> {
        if self.slots.open.contains(slot) {
            return Some(Service::Open);
        }
        self.slots
            .replays
            .values()
            .find(|replay| replay.slots.contains(slot))
            .map(|replay| replay.service(now))
    }

    /// The slots for which this master's death would start a recovery.
    pub fn slots_kept(&self) -> usize {
        self.slots.kept.len()
    }

    pub fn is_migrating_out(&self) -> bool {
        !self.slots.migrated.is_empty()
    }

    /// The map may have skipped any number of versions, so this compares states and not changes.
    pub(crate) fn follow_assignments(&mut self, turn: &mut Turn) {
        let old = std::mem::take(&mut self.slots);
        let (slots, mut old_replays) = (&mut self.slots, old.replays);
        // Slots that may still have to be marked as owned in the log. They are kept as ranges and
        // not by id, because assignments are cut when slots move, and fused when sources are
        // dropped.
        let mut unowned: Vec<SlotRange> = old_replays.values().map(|replay| replay.slots).collect();
        for assignment in turn.map.assignments() {
            if assignment.log == self.me.log {
                if !old.assignments.contains(&assignment.id) {
                    self.log
                        .adopt(assignment.slots, assignment.epoch, SlotState::Replaying);
                    unowned.push(assignment.slots);
                    old_replays.insert(assignment.id, Replay::new(assignment, self.timing, turn));
                }
                match old_replays.remove(&assignment.id) {
                    Some(mut replay) if !assignment.sources.is_empty() => {
                        replay.follow_map(turn.map);
                        slots
                            .open
                            .extend(replay.is_served.then_some(assignment.slots));
                        slots.replays.insert(assignment.id, replay);
                    }
                    _ => {
                        if unowned.iter().any(|slots| slots.overlaps(assignment.slots)) {
                            self.log.set_state(assignment.slots, SlotState::Owned);
                        }
                        slots.open.extend(Some(assignment.slots));
                    }
                }
                slots.assignments.insert(assignment.id);
            } else if let Some(source) = assignment
                .sources
                .iter()
                .find(|source| source.log == self.me.log)
            {
                if !old.migrated.contains_key(&assignment.id) {
                    // Nothing may change in them any more, not even by expiry.
                    self.log
                        .adopt(assignment.slots, source.epoch, SlotState::Replaying);
                    if assignment.sources.len() > 1 {
                        // A replay may have been cut short, and only finishing it lets its buffers
                        // be cleaned.
                        self.log.finish_replay();
                    }
                }
                slots.migrated.insert(assignment.id, assignment.slots);
                slots.open.extend(
                    Mutant::ServeWhileMigrating
                        .is_on()
                        .then_some(assignment.slots),
                );
            } else {
                continue;
            }
            slots.kept.extend(Some(assignment.slots));
        }
        for slot in old.kept.without(&slots.kept) {
            self.log.drop_slots(SlotRange {
                first: slot,
                last: slot,
            });
        }
    }
}
