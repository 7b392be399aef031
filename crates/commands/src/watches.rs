//! Tells whether a key was written since a connection began to watch it.
//!
//! The log cannot tell: a key that was set and deleted again leaves no trace once its tombstone is
//! cleaned. So writes to watched keys are counted here. The count covers only this process and this
//! assignment of the slot, and a watch that outlives either fails.

use crate::parser::REQUEST_BYTES_MAX;
use crate::view::LOOKUP_WORK;
use scatterback_log::Write;
use scatterback_probes::Mutant;
use scatterback_protocol::{AssignmentId, Slot};
use std::collections::{BTreeMap, BTreeSet, btree_map};

/// After refused `WATCH`es of more keys than this, a connection's next transaction fails in any case.
const REFUSED_MAX: usize = 1024;

/// The keys that anybody watches.
#[derive(Default)]
pub struct Watches {
    counts: BTreeMap<Vec<u8>, Counts>,
    begun: u64,
    /// The keys of watches that have ended, and are still counted.
    ended: Vec<btree_map::IntoKeys<Vec<u8>, Seen>>,
}

#[derive(Default)]
struct Counts {
    watchers: usize,
    writes: u64,
}

/// The keys that one connection watches. A box keeps idle connections small.
#[derive(Default)]
pub struct Watched(Option<Box<Guards>>);

#[derive(Default)]
struct Guards {
    keys: BTreeMap<Vec<u8>, Seen>,
    footprint: usize,
    spoiled: bool,
    /// The keys whose last `WATCH` was refused.
    refused: BTreeSet<Vec<u8>>,
}

struct Seen {
    writes: u64,
    assignment: Option<AssignmentId>,
    existed: bool,
}

impl Watches {
    /// Counts a record's writes against the keys that are watched.
    pub fn note(&mut self, writes: &[Write]) {
        for write in writes {
            if let Some(counts) = self.counts.get_mut(write.key) {
                counts.writes += 1;
            }
        }
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.counts.keys().map(Vec::as_slice)
    }

    /// None unless somebody watches the key. The count of a later watch begins at another number.
    pub fn writes_to(&self, key: &[u8]) -> Option<u64> {
        self.counts.get(key).map(|it| it.writes)
    }

    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Takes the keys of ended watches out of the table, as far as `work_left` allows.
    pub fn forget_ended(&mut self, work_left: &mut usize) {
        while let Some(keys) = self.ended.last_mut().filter(|_| *work_left > 0) {
            let Some(key) = keys.next() else {
                self.ended.pop();
                continue;
            };
            *work_left = work_left.saturating_sub(LOOKUP_WORK + key.len());
            let counts = self.counts.get_mut(&key).expect("a watched key is counted");
            counts.watchers -= 1;
            if counts.watchers == 0 {
                self.counts.remove(&key);
            }
        }
    }
}

impl Watched {
    pub fn add(
        &mut self,
        all: &mut Watches,
        key: &[u8],
        assignment: Option<AssignmentId>,
        existed: bool,
    ) {
        let own = self.0.get_or_insert_default();
        if own.refused.remove(key) {
            own.footprint -= key.len();
        }
        if !own.keys.contains_key(key) {
            let counts = all.counts.entry(key.to_vec()).or_insert_with(|| {
                all.begun += 1;
                Counts {
                    watchers: 0,
                    writes: all.begun << 24,
                }
            });
            counts.watchers += 1;
            own.keys.insert(
                key.to_vec(),
                Seen {
                    writes: counts.writes,
                    assignment,
                    existed,
                },
            );
            own.footprint += 2 * (key.len() + size_of::<(Vec<u8>, Seen)>());
        }
    }

    /// Makes the next transaction fail, since a change might go unnoticed.
    pub fn spoil(&mut self) {
        (self.0.iter_mut()).for_each(|it| it.spoiled |= !it.keys.is_empty());
    }

    /// A client may send its transaction without waiting to hear that `WATCH` was invalid.
    pub fn note_invalid(&mut self) {
        self.0.get_or_insert_default().spoiled = true;
    }

    /// The same for one that may succeed later, or elsewhere.
    pub fn note_refused(&mut self, keys: &[&[u8]]) {
        let own = self.0.get_or_insert_default();
        if own.refused.len() + keys.len() > REFUSED_MAX || own.footprint > REQUEST_BYTES_MAX {
            return self.note_invalid();
        }
        for key in keys {
            if own.refused.insert(key.to_vec()) {
                own.footprint += key.len();
            }
        }
    }

    /// Whether a refused `WATCH` may have been meant for a transaction in this slot, or in any. None can guard
    /// another slot's, and a pool gives the connection to its next user without `UNWATCH`.
    pub fn lacks_guard(&self, slot: Option<Slot>) -> bool {
        (self.0.iter().flat_map(|it| &it.refused))
            .any(|key| slot.is_none_or(|it| it == Slot::of(key)))
    }

    pub fn clear(&mut self, all: &mut Watches) {
        if let Some(own) = self.0.take().filter(|it| !it.keys.is_empty()) {
            all.ended.push(own.keys.into_keys());
        }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.keys().map(|(key, _)| Slot::of(key))
    }

    /// Each key, and whether it existed. The log expires keys by itself, uncounted, so the caller
    /// must see that this has not changed.
    pub fn keys(&self) -> impl Iterator<Item = (&[u8], bool)> {
        (self.0.iter().flat_map(|it| &it.keys)).map(|(key, seen)| (key.as_slice(), seen.existed))
    }

    /// Whether nothing has been written to its keys, whose slot now has this assignment.
    pub fn is_untouched(&self, all: &Watches, assignment: Option<AssignmentId>) -> bool {
        let is_same = |(key, seen): (&Vec<u8>, &Seen)| {
            let same_assignment = seen.assignment == assignment && assignment.is_some();
            all.counts[key].writes == seen.writes
                && (same_assignment || Mutant::WatchOutlivesAssignment.is_on())
        };
        self.0.as_ref().is_none_or(|it| {
            (!it.spoiled || Mutant::WatchOutlivesAssignment.is_on()) && it.keys.iter().all(is_same)
        })
    }

    pub fn footprint(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.footprint)
    }
}
