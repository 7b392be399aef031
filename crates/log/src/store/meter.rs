//! What the keys of each quota take.
//!
//! Nothing of this is stored. It follows from the live entries, whether they were written here, replayed or read from
//! an image. When the prefixes change, the slots are counted again over many turns, each in the order of its hashes.
//! A change to an entry counts only if that has passed it.

use super::{Buffers, Index, KeyHash, SlotState};
use scatterback_format::entry::{Encoded, Kind, Write};
use scatterback_format::intent::Intent;
use scatterback_protocol::Slot;
use scatterback_protocol::quotas::{Quota, QuotaUse};
use scatterback_protocol::slot::SLOT_COUNT;

/// So many entries take a few tenths of a millisecond.
const COUNTED_PER_TURN: usize = 2048;

/// Gives the memory that a key takes with this value, and with any pages that it leads to.
pub type Scales = fn(&Write) -> u64;

pub(crate) struct Meter {
    pub quotas: Vec<Quota>,
    /// Of the slots that are not being replayed or handed over, so that no two masters count the same one.
    pub used: QuotaUse,
    scales: Scales,
    /// A row for each slot, with a place for each quota.
    by_slot: Vec<u64>,
    /// The entries before this slot and hash have been counted.
    counted_to: (usize, u32),
}

impl Meter {
    pub fn new(quotas: &[Quota], scales: Scales) -> Meter {
        Meter {
            quotas: quotas.into(),
            used: QuotaUse::none_of(quotas),
            scales,
            by_slot: vec![0; SLOT_COUNT * quotas.len()],
            counted_to: (0, 0),
        }
    }

    /// The quota that a write counts towards, and for how much.
    pub fn weigh(&self, write: &Write) -> Option<(usize, u64)> {
        let matching = (0..self.quotas.len())
            .filter(|&it| write.key.starts_with(self.quotas[it].prefix.as_bytes()));
        let quota = matching.max_by_key(|&it| self.quotas[it].prefix.len())?;
        let write = Intent::outcome_of(write);
        let is_value = matches!(write.kind, Kind::String | Kind::Collection | Kind::Root);
        Some((quota, if is_value { (self.scales)(&write) } else { 0 }))
    }

    pub fn bytes_in(&self, slot: Slot, quota: usize) -> u64 {
        self.by_slot[slot.index() * self.quotas.len() + quota]
    }

    /// One entry takes the place of another in the index.
    #[inline(never)]
    pub(super) fn note(&mut self, index: &Index, key: KeyHash, [old, new]: [Option<Encoded>; 2]) {
        if (key.slot.index(), key.hash) < self.counted_to {
            new.inspect(|&it| self.add(index, it, 1));
            old.inspect(|&it| self.add(index, it, -1));
        }
    }

    /// To be called before the index has the slot's new state. Without one, the slot is dropped.
    pub(super) fn note_state(&mut self, index: &Index, slot: Slot, state: Option<SlotState>) {
        let [did_count, counts] = [index.state(slot), state].map(|it| u64::from(is_whole(it)));
        let row = self.by_slot.chunks_mut(self.quotas.len()).nth(slot.index());
        for (own, used) in row.into_iter().flatten().zip(&mut self.used.bytes) {
            *used = *used + counts * *own - did_count * *own;
            *own *= u64::from(state.is_some());
        }
    }

    /// Takes one turn. Returns whether there is more to count.
    pub fn count_some(&mut self, index: &Index, buffers: &Buffers) -> bool {
        let mut visited = 0;
        while let (slot @ ..SLOT_COUNT, cursor) = self.counted_to
            && visited < COUNTED_PER_TURN
        {
            let next = index.scan(
                Slot::at(slot),
                cursor,
                COUNTED_PER_TURN - visited,
                |_, location| {
                    visited += 1;
                    self.add(index, buffers.entry(location), 1)
                },
            );
            visited += 1;
            self.counted_to = next.map_or((slot + 1, 0), |cursor| (slot, cursor));
        }
        self.counted_to.0 < SLOT_COUNT
    }

    fn add(&mut self, index: &Index, entry: Encoded, sign: i64) {
        if let Some((quota, bytes)) = self.weigh(&entry.decode().into()) {
            let own = &mut self.by_slot[entry.slot().index() * self.quotas.len() + quota];
            let before = *own;
            *own = before.saturating_add_signed(sign * bytes as i64);
            if is_whole(index.state(entry.slot())) {
                self.used.bytes[quota] = self.used.bytes[quota] + *own - before;
            }
        }
    }
}

pub(crate) fn is_whole(state: Option<SlotState>) -> bool {
    state.is_some_and(|it| it != SlotState::Replaying)
}
