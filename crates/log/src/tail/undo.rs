//! An undo log, for reading a key as it was before its unsaved writes.
//!
//! Nobody has been told of an unsaved write, so a reader may be put before it, and need not wait.
//! Each such write therefore notes what it replaced. That entry is garbage, and the cleaner is not
//! kept from moving it: the note only serves to tell whether it has.

use crate::store::damage::Verify;
use crate::store::{BufferId, Location, SlotState, Store};
use scatterback_format::entry::Entry;
use scatterback_probes::Mutant;
use scatterback_protocol::{Seq, Slot};
use std::collections::VecDeque;

/// A key that was written more often than this since its last saved write is not worth the search.
const STEPS_BACK_MAX: usize = 256;

/// The key's last saved entry is no longer to be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded;

/// It has one note for each unsaved entry, in order.
#[derive(Default)]
pub(super) struct UndoLog(VecDeque<Replacement>);

/// An unsaved entry, and what its key had before.
struct Replacement {
    seq: Seq,
    location: Location,
    before: Before,
}

#[derive(Clone, Copy)]
enum Before {
    Nothing,
    Entry {
        location: Location,
        buffer: BufferId,
        compactions: u32,
    },
    /// The slot was being replayed, so the true predecessor may not have arrived.
    Unknown,
}

impl Before {
    fn find(self, store: &Store) -> Result<Option<Location>, Superseded> {
        let is_unmoved = |buffer, compactions| {
            let buffer = store.buffers().get(buffer);
            buffer.is_some_and(|it| it.compactions() == compactions && !it.is_being_cleaned())
        };
        match self {
            Before::Nothing => Ok(None),
            Before::Entry {
                location,
                buffer,
                compactions,
            } if is_unmoved(buffer, compactions) => Ok(Some(location)),
            Before::Entry { .. } | Before::Unknown => Err(Superseded),
        }
    }
}

impl UndoLog {
    /// Notes that the entry that was just appended takes the place of `old`.
    #[inline]
    pub fn note(
        &mut self,
        store: &Store,
        slot: Slot,
        (seq, location): (Seq, Location),
        old: Option<Location>,
    ) {
        let is_replaying = store.index().state(slot) == Some(SlotState::Replaying);
        let before = match old {
            _ if is_replaying && !Mutant::SavedReadTrustsReplay.is_on() => Before::Unknown,
            None => Before::Nothing,
            Some(location) => {
                let buffer = &store.buffers()[store.buffers().unpack(location).0];
                Before::Entry {
                    location,
                    buffer: buffer.id(),
                    compactions: buffer.compactions(),
                }
            }
        };
        self.0.push_back(Replacement {
            seq,
            location,
            before,
        });
    }

    pub fn forget_through(&mut self, saved: Seq) {
        self.0.drain(..self.0.partition_point(|it| it.seq <= saved));
    }

    /// Steps back from a key's newest entry, at `location`, to the last that is saved.
    pub fn last_saved<'a>(
        &self,
        store: &'a Store,
        mut location: Location,
        steps: &mut usize,
    ) -> Result<Option<Entry<'a>>, Superseded> {
        for _ in 0..STEPS_BACK_MAX {
            // An entry that is passed over is not checked. If its number were damaged, no note would
            // match it, and so it would be checked as the one to return.
            let entry = store.entry(location);
            let Some(before) = self.before(entry.seq(), location) else {
                return Ok(Some(entry.verified().decode()));
            };
            match before.find(store)? {
                Some(earlier) => location = earlier,
                None => return Ok(None),
            }
            *steps += 1;
        }
        Err(Superseded)
    }

    /// Each unsaved entry in order, with the one that it replaced.
    pub fn replacements(
        &self,
        store: &Store,
    ) -> impl Iterator<Item = (Location, Result<Option<Location>, Superseded>)> {
        self.0.iter().map(|it| (it.location, it.before.find(store)))
    }

    /// Returns `None` if the entry is saved. Its number alone cannot tell, because a replayed entry
    /// was numbered by another log.
    fn before(&self, seq: Seq, location: Location) -> Option<Before> {
        // The numbers have gaps only where a takeover has skipped some.
        let guess = self
            .0
            .get(seq.0.checked_sub(self.0.front()?.seq.0)? as usize);
        let found = match guess.filter(|it| it.seq == seq) {
            Some(found) => found,
            None => &self.0[self.0.binary_search_by_key(&seq, |it| it.seq).ok()?],
        };
        (found.location == location).then_some(found.before)
    }
}
