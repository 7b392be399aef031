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
use std::collections::VecDeque;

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

/// The times of expiry of values that were read by requests which wait for a record to be saved.
/// Each has that record's number. Both rise from front to back, since only the earliest matters.
#[derive(Default)]
pub(crate) struct ExpiriesSeen(VecDeque<(Seq, u64)>);

impl ExpiriesSeen {
    fn add(&mut self, seq: Seq, at_ms: u64) {
        while self.0.pop_back_if(|(_, other)| *other >= at_ms).is_some() {}
        if self.0.back().is_none_or(|&(other, _)| other < seq) {
            self.0.push_back((seq, at_ms));
        }
    }

    pub fn forget_through(&mut self, saved: Seq) {
        while self.0.pop_front_if(|(seq, _)| *seq <= saved).is_some() {}
    }
}

impl Log {
    /// A request whose reply waits for the log has read or written a value that expires at this time.
    pub fn note_expiry_seen(&mut self, at_ms: u64) {
        if !self.is_saved(self.last_seq) {
            self.unsaved.expiries_seen.add(self.last_seq, at_ms);
        }
    }

    /// A read that is put before the unsaved writes puts the requests that wait for them after
    /// itself. That is too late for one that has seen a value which has expired since.
    pub fn may_read_saved(&self, wall_ms: u64) -> bool {
        let first = self.unsaved.expiries_seen.0.front();
        first.is_none_or(|&(_, at_ms)| wall_ms < at_ms)
    }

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
