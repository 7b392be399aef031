//! The master's slots, and how far each can be served.

use crate::replay::Replay;
use crate::{Master, Turn};
use scatterback_log::{RevisionId, SlotState};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Seq, Slot, SlotRange, TenureId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// What can be done with one of the master's slots, if it has a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service<'a> {
    Open,
    /// Only entries newer than `final_above` are known to be the last word on their keys.
    Thawing {
        final_above: Seq,
        blocked: Option<&'a str>,
    },
    Frozen,
    Unavailable(&'a str),
}

pub struct Slots {
    tenures: BTreeSet<TenureId>,
    /// A bit for each slot that is wholly served. This is all that most requests look at.
    open: Box<[u64; SLOT_COUNT / 64]>,
    /// The tenures that still have sources.
    pub replays: BTreeMap<TenureId, Replay>,
}

impl Default for Slots {
    fn default() -> Slots {
        Slots { tenures: BTreeSet::new(), open: Box::new([0; SLOT_COUNT / 64]), replays: BTreeMap::new() }
    }
}

impl Slots {
    pub fn open(&mut self, slots: SlotRange) {
        slots.iter().for_each(|slot| self.open[slot.index() / 64] |= 1 << (slot.index() % 64));
    }

    pub fn open_count(&self) -> usize {
        self.open.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn waiting_count(&self) -> usize {
        self.replays
            .values()
            .filter(|replay| !self.is_open(replay.slots.first))
            .map(|replay| replay.slots.count())
            .sum()
    }

    fn is_open(&self, slot: Slot) -> bool {
        self.open[slot.index() / 64] & 1 << (slot.index() % 64) != 0
    }

    pub fn revision_done(&mut self, revision: RevisionId) {
        self.replays.values_mut().for_each(|replay| replay.revision_done(revision));
    }
}

impl Master {
    /// None if the slot is not this master's.
    pub fn service(&self, slot: Slot, now: Time) -> Option<Service<'_>> {
        if self.slots.is_open(slot) {
            return Some(Service::Open);
        }
        self.slots
            .replays
            .values()
            .find(|replay| replay.slots.contains(slot))
            .map(|replay| replay.service(now))
    }

    pub(crate) fn take_slots(&mut self, turn: &mut Turn) {
        for tenure in turn.map.tenures().filter(|tenure| tenure.log == self.me.log) {
            if self.slots.tenures.insert(tenure.id) {
                self.log.adopt(tenure.slots, tenure.id, SlotState::Replaying);
                self.slots.replays.insert(tenure.id, Replay::new(tenure, turn.now + self.timing.renewal()));
            }
            if tenure.sources.is_empty() && self.slots.replays.remove(&tenure.id).is_some() {
                self.log.set_state(tenure.slots, SlotState::Owned);
                self.slots.open(tenure.slots);
            }
        }
    }
}
