//! The paged collections that may have become garbage.
//!
//! A collection's pages become garbage when its key is deleted, replaced or expires, and none of
//! those touches a page. The log sees every such event, since it sees each [`Kind::Root`] that is
//! replaced. It notes the collection as a *suspect*, which the `keyspace` crate then checks against
//! the collection's [`Kind::Anchor`]. So no live collection is ever visited to find the dead ones.
//!
//! The notes are in memory only. An anchor that is new to this log is therefore a suspect too: it
//! may have been replayed after the last owner died with the work half done.

use crate::{Entry, Kind};
use scatterback_protocol::Slot;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspect {
    reason: Reason,
    pub slot: Slot,
    pub collection: u64,
}

/// In order of urgency, so that garbage does not wait behind all that a recovery has brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    RootReplaced,
    AnchorIsNew,
}

#[derive(Default)]
pub struct Suspects(BTreeSet<Suspect>);

impl Suspects {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn first(&self) -> Option<Suspect> {
        self.0.first().copied()
    }

    /// The next suspect, passing over the others in this one's slot.
    pub fn after_slot_of(&self, suspect: Suspect) -> Option<Suspect> {
        use std::ops::Bound::{Excluded, Unbounded};
        let last = Suspect {
            collection: u64::MAX,
            ..suspect
        };
        self.0.range((Excluded(last), Unbounded)).next().copied()
    }

    /// The collection is alive, or all its pages are deleted. Returns the next suspect.
    pub fn dismiss(&mut self, suspect: Suspect) -> Option<Suspect> {
        for reason in [Reason::RootReplaced, Reason::AnchorIsNew] {
            self.0.remove(&Suspect { reason, ..suspect });
        }
        self.0.range(suspect..).next().copied()
    }

    /// Notes that `new` has taken the place of `old`.
    pub(crate) fn note(&mut self, old: Option<Entry>, new: Entry) {
        let root_of = |entry: Entry| {
            let id = entry.value.first_chunk().copied();
            id.filter(|_| entry.kind == Kind::Root)
        };
        let mut suspect = |reason, id| {
            self.0.insert(Suspect {
                reason,
                slot: new.slot,
                collection: u64::from_le_bytes(id),
            });
        };
        if let Some(id) = old.and_then(root_of).filter(|&id| Some(id) != root_of(new)) {
            suspect(Reason::RootReplaced, id);
        }
        if new.kind == Kind::Anchor
            && old.is_none_or(|old| old.kind != Kind::Anchor)
            && let Some(&id) = new.key.last_chunk()
        {
            suspect(Reason::AnchorIsNew, id);
        }
    }

    pub(crate) fn forget_slot(&mut self, slot: Slot) {
        for reason in [Reason::RootReplaced, Reason::AnchorIsNew] {
            let [first, last] = [0, u64::MAX].map(|collection| Suspect {
                reason,
                slot,
                collection,
            });
            self.0.extract_if(first..=last, |_| true).for_each(drop);
        }
    }
}
