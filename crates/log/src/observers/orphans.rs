//! The paged collections that may be orphans: pages that no key refers to any more.
//!
//! A collection's pages become garbage when its key is deleted, replaced or expires, and none of
//! those touches a page. The log sees every such event, since it sees each [`Kind::Root`] that is
//! replaced. It notes the collection as a candidate, which the `keyspace` crate then checks against
//! the collection's [`Kind::Anchor`]. So no live collection is ever visited to find the dead ones.
//!
//! The notes are in memory only. An anchor that is new to this log is therefore a candidate too: it
//! may have been replayed after the last owner died with the work half done.

use crate::store::{KeyHash, Observer, hidden_tag};
use scatterback_format::entry::{Encoded, Entry, Kind};
use scatterback_format::intent::Intent;
use scatterback_protocol::{Seq, Slot};
use std::collections::{BTreeMap, BTreeSet, btree_set};

/// So many candidates of dropped slots are freed in one turn.
const FREED_PER_TURN: usize = 4096;

/// A paged collection that may have lost its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrphanCandidate {
    reason: Reason,
    /// The slot that its pages are stored in.
    pub slot: Slot,
    /// The id that the keys of its pages and of its anchor contain.
    pub collection: u64,
}

/// The reasons are in order of urgency, so that garbage does not wait behind all that a recovery
/// has brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    RootReplaced,
    AnchorIsNew,
}

/// The queue of collections to check, the most urgent first.
#[derive(Default)]
pub struct OrphanCandidates {
    /// The collections' ids. No set is empty.
    queues: BTreeMap<(Reason, Slot), BTreeSet<u64>>,
    /// The sets of dropped slots. After a recovery they hold all of those slots' large collections.
    forgotten: Vec<btree_set::IntoIter<u64>>,
    /// The number of a write to the slot during its takeover. It is above all of the slot's sources
    /// (rule: writes-outrank-sources), so a collection with this id or a higher one was made here.
    made_here_from: BTreeMap<Slot, Seq>,
}

impl OrphanCandidates {
    /// Whether there is nothing to check.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// The most urgent candidate. It stays in the queue until it is dismissed.
    pub fn first(&self) -> Option<OrphanCandidate> {
        first_of(self.queues.first_key_value()?, 0)
    }

    /// The next candidate, passing over the others in this one's slot.
    pub fn after_slot_of(&self, candidate: OrphanCandidate) -> Option<OrphanCandidate> {
        use std::ops::Bound::{Excluded, Unbounded};
        let after = (Excluded((candidate.reason, candidate.slot)), Unbounded);
        first_of(self.queues.range(after).next()?, 0)
    }

    /// Whether the collection is known to have been made in this log, so that no source has any
    /// part of it. That is known only in slots that got a collection while they had a source.
    pub fn is_made_here(&self, slot: Slot, collection: u64) -> bool {
        (self.made_here_from.get(&slot)).is_some_and(|first| collection >= first.0)
    }

    /// Whether this is the key of a page or the anchor of such a collection.
    pub(crate) fn is_key_made_here(&self, slot: Slot, key: &[u8]) -> bool {
        collection_of(slot, key).is_some_and(|id| self.is_made_here(slot, id))
    }

    /// The first candidate from this one on that [is made here](Self::is_made_here), and has the
    /// same slot and urgency.
    pub fn first_made_here(&self, from: OrphanCandidate) -> Option<OrphanCandidate> {
        let least = self.made_here_from.get(&from.slot)?.0.max(from.collection);
        first_of(self.queues.get_key_value(&(from.reason, from.slot))?, least)
    }

    /// Notes that a record with an anchor begins at this number, in a slot that has a source.
    pub(crate) fn note_written(&mut self, slot: Slot, first: Seq) {
        self.made_here_from.entry(slot).or_insert(first);
    }

    pub(crate) fn forget_made_here(&mut self, slot: Slot) {
        self.made_here_from.remove(&slot);
    }

    /// The collection is alive, or all its pages are deleted. Returns the next candidate.
    pub fn dismiss(&mut self, candidate: OrphanCandidate) -> Option<OrphanCandidate> {
        for reason in [Reason::RootReplaced, Reason::AnchorIsNew] {
            let place = (reason, candidate.slot);
            if let Some(queue) = self.queues.get_mut(&place)
                && queue.remove(&candidate.collection)
                && queue.is_empty()
            {
                self.queues.remove(&place);
            }
        }
        let queue = self
            .queues
            .get_key_value(&(candidate.reason, candidate.slot));
        let next = queue.and_then(|queue| first_of(queue, candidate.collection));
        next.or_else(|| self.after_slot_of(candidate))
    }

    /// Has these collections checked, as if their anchors were new.
    pub fn add_new(&mut self, slot: Slot, collections: Vec<u64>) {
        if !collections.is_empty() {
            let queue = self.queues.entry((Reason::AnchorIsNew, slot));
            queue.or_default().extend(collections);
        }
    }

    /// Notes that `new` has taken the place of `old`.
    fn note(&mut self, old: Option<Entry>, new: Entry) {
        let root_of = |entry: Entry| {
            let id = entry.value.first_chunk().copied();
            id.filter(|_| entry.kind == Kind::Root)
        };
        let mut candidate = |reason, id| {
            let queue = self.queues.entry((reason, new.slot)).or_default();
            queue.insert(u64::from_le_bytes(id));
        };
        // An intent keeps the root that it replaces, and then either of its own may go.
        let intent = old.as_ref().and_then(Intent::of);
        let versions = intent.map_or([old, None], |it| it.versions.map(Some));
        for id in versions.into_iter().flatten().filter_map(root_of) {
            if Some(id) != root_of(new) {
                candidate(Reason::RootReplaced, id);
            }
        }
        if new.kind == Kind::Anchor
            && old.is_none_or(|old| old.kind != Kind::Anchor)
            && let Some(&id) = new.key.last_chunk()
        {
            candidate(Reason::AnchorIsNew, id);
        }
    }

    /// Other masters may change the collections that were made here so far.
    pub(crate) fn forget_origins(&mut self) {
        self.made_here_from.clear();
    }

    pub(super) fn forget_slot(&mut self, slot: Slot) {
        self.made_here_from.remove(&slot);
        for reason in [Reason::RootReplaced, Reason::AnchorIsNew] {
            let queue = self.queues.remove(&(reason, slot));
            self.forgotten.extend(queue.map(BTreeSet::into_iter));
        }
    }

    /// Frees one turn's share of the dropped slots' candidates, and returns whether more are left.
    pub(crate) fn free_forgotten(&mut self) -> bool {
        (self.forgotten).pop_if(|queue| queue.nth(FREED_PER_TURN).is_none());
        !self.forgotten.is_empty()
    }
}

/// The collection that a hidden key belongs to. The `keyspace` crate's `pages` makes these keys.
pub(super) fn collection_of(slot: Slot, key: &[u8]) -> Option<u64> {
    match key.strip_prefix(&hidden_tag(slot))? {
        [b'a', id @ ..] => Some(u64::from_le_bytes(id.try_into().ok()?)),
        [b'p' | b't', varints @ ..] => {
            let last = varints.iter().take(9).position(|&byte| byte < 0x80)?;
            let digits = varints[..=last].iter().rev();
            Some(digits.fold(0, |id, &byte| id << 7 | u64::from(byte & 0x7f)))
        }
        _ => None,
    }
}

/// The first candidate of one queue whose id is not below `least`.
fn first_of(
    (&(reason, slot), queue): (&(Reason, Slot), &BTreeSet<u64>),
    least: u64,
) -> Option<OrphanCandidate> {
    Some(OrphanCandidate {
        reason,
        slot,
        collection: *queue.range(least..).next()?,
    })
}

impl Observer for OrphanCandidates {
    #[inline]
    fn observe(&mut self, _: KeyHash, old: Option<Encoded>, new: Encoded) {
        let keeps_id = |old: Encoded| {
            new.kind() == Kind::Root && old.rest().first_chunk::<8>() == new.rest().first_chunk()
        };
        let may_lose_root =
            |old: Encoded| old.kind() == Kind::Intent || old.kind() == Kind::Root && !keeps_id(old);
        if new.kind() == Kind::Anchor || old.is_some_and(may_lose_root) {
            self.note(old.map(Encoded::decode), new.decode());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Write;
    use crate::fixture::{Fixture, string};

    #[test]
    fn a_collection_is_a_candidate_when_its_root_goes_or_its_anchor_arrives() {
        let mut it = Fixture::new();
        let [first, second] = [1, 2].map(u64::to_le_bytes);
        let write = |kind, key, value| Write {
            kind,
            ..string(key, value)
        };
        it.write(write(Kind::Root, b"key", &second));
        it.write(write(Kind::Root, b"key", &second));
        assert!(it.observers.orphans.is_empty());

        it.write(write(Kind::Anchor, &first, b"other"));
        it.write(Write::tombstone(b"key"));
        let orphans = &mut it.observers.orphans;
        let urgent = orphans.first().unwrap();
        let next = orphans.dismiss(urgent).unwrap();
        assert_eq!((urgent.collection, next.collection), (2, 1));
        assert_eq!(orphans.dismiss(next), None);
    }

    #[test]
    fn a_dropped_slots_candidates_are_gone_at_once_and_freed_over_several_turns() {
        let mut it = Fixture::new();
        for id in 0..3 * FREED_PER_TURN as u64 {
            it.write(Write {
                kind: Kind::Anchor,
                ..string(&id.to_le_bytes(), b"key")
            });
        }
        let orphans = &mut it.observers.orphans;
        orphans.forget_slot(crate::fixture::SLOT);
        assert_eq!(orphans.first(), None);
        let turns = [(); 3].map(|()| orphans.free_forgotten());
        assert_eq!(turns, [true, true, false]);
    }
}
