//! Reading a key as it was before its unsaved writes.
//!
//! Nobody has been told of an unsaved write, so a reader may be put before it, and need not wait.
//! Each one therefore notes what it replaced. That entry is garbage, and the cleaner is not kept
//! from moving it: the note only serves to tell whether it has.

use crate::Log;
use crate::buffer::{BufferId, Location, Stage};
use crate::damage::Verify;
use crate::index::SlotState;
use scatterback_format::entry::Entry;
use scatterback_probes::Mutant;
use scatterback_protocol::{Seq, Slot};

/// A key that was written more often than this since its last saved write is not worth the search.
const STEPS_BACK_MAX: usize = 256;

/// The key's last saved entry is no longer to be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded;

/// An unsaved entry, and what its key had before.
pub(crate) struct Replacement {
    pub seq: Seq,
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
    /// The slot was being replayed, so the true one may not have arrived.
    Unknown,
}

impl Log {
    /// As [`Self::get`], if the log ended with its last saved record.
    pub fn get_saved(&self, slot: Slot, key: &[u8]) -> Result<Option<Entry<'_>>, Superseded> {
        let Some(found) = self.find(self.index.hash(slot, key), key) else {
            return Ok(None);
        };
        let mut location = found.location;
        for _ in 0..STEPS_BACK_MAX {
            let entry = self.buffers.entry(location).verified();
            match self.before(entry.seq(), location) {
                None => return Ok(Some(entry.decode())),
                Some(Before::Nothing) => return Ok(None),
                Some(Before::Entry {
                    location: earlier,
                    buffer,
                    compactions,
                }) if self.is_unmoved(buffer, compactions) => location = earlier,
                Some(_) => break,
            }
        }
        Err(Superseded)
    }

    /// Notes that the entry just appended at `location` takes the place of `old`.
    #[inline]
    pub(crate) fn note_replacement(
        &mut self,
        slot: Slot,
        location: Location,
        old: Option<Location>,
    ) {
        let is_replaying = self.index.state(slot) == Some(SlotState::Replaying);
        let before = match old {
            _ if is_replaying && !Mutant::SavedReadTrustsReplay.is_on() => Before::Unknown,
            None => Before::Nothing,
            Some(location) => {
                let buffer = &self.buffers[self.buffers.unpack(location).0];
                Before::Entry {
                    location,
                    buffer: buffer.id,
                    compactions: buffer.compactions,
                }
            }
        };
        self.unsaved.replacements.push_back(Replacement {
            seq: self.last_seq,
            location,
            before,
        });
    }

    /// None if the entry is saved. Its number alone cannot tell: a replayed one was numbered by
    /// another log.
    fn before(&self, seq: Seq, location: Location) -> Option<Before> {
        let replacements = &self.unsaved.replacements;
        let found = &replacements[replacements.binary_search_by_key(&seq, |it| it.seq).ok()?];
        (found.location == location).then_some(found.before)
    }

    fn is_unmoved(&self, buffer: BufferId, compactions: u32) -> bool {
        self.buffers
            .find(buffer)
            .map(|handle| &self.buffers[handle])
            .is_some_and(|buffer| {
                buffer.compactions == compactions
                    && !matches!(buffer.stage, Stage::Compacting | Stage::Victim)
            })
    }
}
