//! A secondary index of the hashes whose fields have deadlines, by when each has fields to delete.
//!
//! Only the `keyspace` crate can delete a field. This index lets it visit a hash only when that is due.

use crate::store::{KeyHash, Observer, PLACE_STEP, Store};
use scatterback_format::entry::{Encoded, Ties};
use scatterback_format::fields::FieldTimes;
use scatterback_protocol::Slot;
use scatterback_protocol::steady::deadline::{Earliest, lane_of};
use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::ops::Bound::{Excluded, Unbounded};

/// So many hashes of dropped slots are forgotten in one turn.
const FREED_PER_TURN: usize = 4096;

/// A position in a walk through a slot's due hashes. See [`crate::Log::next_due`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DueCursor {
    due_ms: u64,
    hash: u32,
}

/// The hashes whose fields have deadlines.
#[derive(Default)]
pub struct DueHashes {
    /// How many keys are at each position, by slot and [lane](lane_of). No map is empty.
    slots: BTreeMap<(Slot, usize), BTreeMap<DueCursor, u32>>,
    /// For each lane, the earliest deadline in each of those.
    firsts: [BTreeSet<(u64, Slot)>; 2],
    forgotten: Vec<btree_map::IntoIter<DueCursor, u32>>,
    added: usize,
}

impl DueHashes {
    /// About how many there are.
    pub fn count(&self) -> usize {
        self.slots.values().map(BTreeMap::len).sum()
    }

    /// Each slot that has any in this lane, with the deadline at which its first is due. The earliest comes first.
    pub fn next_slot(&self, lane: usize, after: Option<(u64, Slot)>) -> Option<(u64, Slot)> {
        let start = after.map_or(Unbounded, Excluded);
        self.firsts[lane].range((start, Unbounded)).next().copied()
    }

    /// The first deadlines at which any is due.
    pub fn earliest(&self) -> Earliest {
        let mut earliest = Earliest::NONE;
        (self.firsts.iter()).for_each(|it| earliest.add(it.first().map(|it| it.0)));
        earliest
    }

    /// How many keys have got their first deadline since this was last asked.
    pub fn take_added(&mut self) -> usize {
        std::mem::take(&mut self.added)
    }

    /// Returns the slot's next position up to the deadline `passed` and in its lane, and the keys there.
    pub(crate) fn next(
        &self,
        store: &Store,
        (slot, after): (Slot, Option<DueCursor>),
        passed: u64,
    ) -> Option<(DueCursor, Vec<Vec<u8>>)> {
        let later = (after.map_or(Unbounded, Excluded), Unbounded);
        let mut positions = self.slots.get(&(slot, lane_of(passed)))?.range(later);
        let (&cursor, _) = positions.next().filter(|it| it.0.due_ms <= passed)?;
        let mut keys = Vec::new();
        store.scan(slot, cursor.hash - cursor.hash % PLACE_STEP, 1, |entry| {
            keys.extend(
                due_ms(entry)
                    .contains(&Some(cursor.due_ms))
                    .then(|| entry.key().to_vec()),
            );
        });
        Some((cursor, keys))
    }

    pub(super) fn forget_slot(&mut self, slot: Slot) {
        for (lane, firsts) in self.firsts.iter_mut().enumerate() {
            if let Some(all) = self.slots.remove(&(slot, lane)) {
                first_ms(&all).map(|first| firsts.remove(&(first, slot)));
                self.forgotten.push(all.into_iter());
            }
        }
    }

    /// Frees one turn's share of what dropped slots had, and returns whether more is left.
    pub(crate) fn free_forgotten(&mut self) -> bool {
        (self.forgotten).pop_if(|all| all.nth(FREED_PER_TURN).is_none());
        !self.forgotten.is_empty()
    }

    fn reschedule(
        &mut self,
        KeyHash { slot, hash }: KeyHash,
        lane: usize,
        old: Option<u64>,
        new: Option<u64>,
    ) {
        let all = self.slots.entry((slot, lane)).or_default();
        let before = first_ms(all);
        if let Some(due_ms) = old
            && let btree_map::Entry::Occupied(mut keys) = all.entry(DueCursor { due_ms, hash })
        {
            *keys.get_mut() -= 1;
            if *keys.get() == 0 {
                keys.remove();
            }
        }
        if let Some(due_ms) = new {
            *all.entry(DueCursor { due_ms, hash }).or_default() += 1;
        }
        self.added += usize::from(old.is_none());
        let after = first_ms(all);
        if before != after {
            before.map(|first| self.firsts[lane].remove(&(first, slot)));
            self.firsts[lane].extend(after.map(|first| (first, slot)));
        }
        if after.is_none() {
            self.slots.remove(&(slot, lane));
        }
    }
}

impl Observer for DueHashes {
    #[inline]
    fn observe(&mut self, hash: KeyHash, old: Option<Encoded>, new: Encoded) {
        let old = old.filter(|_| !self.slots.is_empty());
        let (old, new) = (old.map_or([None; 2], due_ms), due_ms(new));
        for lane in (0..2).filter(|&it| old[it] != new[it]) {
            self.reschedule(hash, lane, old[lane], new[lane]);
        }
    }
}

fn first_ms(all: &BTreeMap<DueCursor, u32>) -> Option<u64> {
    all.first_key_value().map(|it| it.0.due_ms)
}

/// A key that is withheld after a loss is left as it is.
#[inline]
fn due_ms(entry: Encoded) -> [Option<u64>; 2] {
    if FieldTimes::of(entry.kind(), entry.rest()).is_none() {
        return [None; 2];
    }
    let entry = entry.decode();
    let times = FieldTimes::of(entry.kind, entry.value).filter(|_| entry.ties != Ties::Broken);
    let lanes = times.map_or([None; 2], |it| [Some(it.first), it.second]);
    lanes.map(|it| Some(it?.due_ms).filter(|&it| it < u64::MAX))
}
