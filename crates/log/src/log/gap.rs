//! Parts of a source that are missing.

use crate::{Entry, Kind, Ties, Write};
use scatterback_protocol::{Seq, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// Why a slot that is being replayed may lack some of its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// A segment cannot be found at present.
    Open,
    /// An operator has given up part of a source, and the keys are yet to be checked.
    Accepted,
    /// They are checked, but this log has no copies of the entries that it has inherited, which go
    /// up to this number. It may have read some of them from the part that was given up.
    Uncopied(Seq),
    /// The slot's scars are being ended, and its collections up to this id are being checked.
    Ending(Seq),
}

impl Gap {
    /// Whether a check after a loss could yet undo this write, or be misled by it. Its request `has_read` keys, and
    /// no source has an entry above `final_above`.
    pub fn bars(self, write: &Write, has_read: bool, final_above: Option<Seq>) -> bool {
        // A write that is made from a lost or older value would pass for its successor, and one with
        // ties might be withheld (rule: no-torn-transactions).
        let (must_wait, newest_at_risk) = match self {
            Gap::Open => (false, final_above),
            Gap::Accepted => (write.ties != Ties::None || has_read, final_above),
            Gap::Uncopied(inherited_up_to) => (write.ties != Ties::None, Some(inherited_up_to)),
            Gap::Ending(bound) => (false, Some(bound)),
        };
        must_wait || Gap::at_risk(write, newest_at_risk).is_some()
    }

    /// The id of the collection that this writes, if it may have pages in a missing segment
    /// (rule: no-torn-collections). An id is the number of the collection's first entry.
    pub fn at_risk(write: &Write, newest_at_risk: Option<Seq>) -> Option<u64> {
        let id = write
            .value
            .first_chunk()
            .filter(|_| write.kind == Kind::Root);
        Some(u64::from_le_bytes(*id?)).filter(|&it| Seq(it) <= newest_at_risk.unwrap_or_default())
    }
}

/// The keys that a patch or a tombstone shows to have gone back in an accepted loss.
#[derive(Default)]
pub struct Outdated {
    /// No log with a gap has a higher number.
    pub lost_up_to: Seq,
    /// For each slot that the check has searched.
    pub keys: BTreeMap<Slot, BTreeSet<Vec<u8>>>,
}

impl Outdated {
    /// Whether this entry is one of them, or may yet prove to be.
    pub fn may_include(&self, entry: &Entry) -> bool {
        (entry.kind.is_key() && entry.seq <= self.lost_up_to)
            && (self.keys.get(&entry.slot)).is_none_or(|it| it.contains(entry.key))
    }
}

/// The searches through collections for a page that may be in a missing segment. Each has the pages that it is yet
/// to visit.
#[derive(Default)]
pub struct Surveys(BTreeMap<(Slot, u64), Vec<u64>>);

impl Surveys {
    /// Whether every page of the collection has been settled.
    pub fn is_whole(&self, slot: Slot, collection: u64) -> bool {
        self.0.get(&(slot, collection)).is_some_and(Vec::is_empty)
    }

    /// None if that search has not begun.
    pub fn take(&mut self, slot: Slot, collection: u64) -> Option<Vec<u64>> {
        self.0.remove(&(slot, collection))
    }

    /// Says how far it has come.
    pub fn put(&mut self, slot: Slot, collection: u64, mut unvisited: Vec<u64>) {
        unvisited.shrink_to_fit();
        self.0.insert((slot, collection), unvisited);
    }
}
