//! Taking in the entries of a dead master's log, in any order.

use crate::Log;
use crate::buffer::Handle;
use crate::damage::Verify;
use crate::index::KeyHash;
use crate::revision::RevisionId;
use crate::turn::BATCH_ENTRIES;
use scatterback_format::entry::{Corrupt, Encoded, Kind};
use scatterback_protocol::Slot;

/// Each revision costs a change of head, but its buffers count for nothing until all are copied.
const BUFFERS_PER_REVISION: usize = 8;

/// In every case nothing was consumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error("there is no memory left for more data")]
    OutOfMemory,
    /// Not a failure: try again after [`Log::maintain`].
    #[error("the cleaner has yet to make room")]
    CleanerBehind,
    #[error("a log entry is damaged")]
    Corrupt,
    /// The entry is intact. To skip it, or to give it up as damaged, would lose a saved write.
    #[error("a log entry is of a kind that only a later build can read")]
    UnknownKind,
}

#[derive(Default)]
pub(crate) struct Replayed {
    /// Side buffers that no revision has offered yet. The last one is open.
    pub buffers: Vec<Handle>,
    /// Whether there has been a replay since the last [`Log::finish_replay`].
    unfinished: bool,
    /// Whether there has been one since the cleaner's last turn.
    pub is_busy: bool,
    /// Those that have offered replayed buffers, and may not be done yet.
    revisions: Vec<RevisionId>,
}

impl Log {
    /// Says that a replay will bring the slot to about so many entries. Only speed depends on it.
    pub fn expect_entries(&mut self, slot: Slot, entries: u64) {
        if entries > 0 && self.index.assignment(slot).is_some() {
            self.index
                .expect(slot, entries.try_into().unwrap_or(u32::MAX));
        }
    }

    /// Replays about `bytes_max` of `entries`, and returns how many bytes that was.
    ///
    /// An entry is kept, under its slot's present assignment, if it is newer than what the log has
    /// for its key. Entries of slots that are not adopted are skipped.
    pub fn replay(&mut self, entries: &[u8], bytes_max: usize) -> Result<usize, ReplayError> {
        (self.replayed.unfinished, self.replayed.is_busy) = (true, true);
        let mut consumed = 0;
        let outcome =
            self.replay_batches(entries, bytes_max.max(1).min(entries.len()), &mut consumed);
        if let Some(&open) = self.replayed.buffers.last() {
            self.buffers[open].checksum();
        }
        if consumed == 0 {
            return outcome.map(|()| 0);
        }
        self.sweeper.give_way_to_replay();
        Ok(consumed)
    }

    /// Offers all that was replayed as revisions, and returns those that are not done yet. When
    /// they are, this log on disk no longer needs the logs that were replayed.
    pub fn finish_replay(&mut self) -> Vec<RevisionId> {
        if std::mem::take(&mut self.replayed.unfinished) {
            self.offer_replayed();
        }
        self.replayed
            .revisions
            .retain(|&id| self.revisions.is_pending(id));
        self.replayed.revisions.clone()
    }

    pub(crate) fn offer_replayed(&mut self) {
        let buffers = std::mem::take(&mut self.replayed.buffers);
        // Even with nothing to add, a revision must wait for the writes to which replayed entries
        // lost.
        for added in buffers
            .chunks(BUFFERS_PER_REVISION)
            .chain(buffers.is_empty().then_some(&[][..]))
        {
            let id = self.offer_revision(added.to_vec(), Vec::new());
            self.replayed.revisions.push(id);
        }
    }

    fn replay_batches(
        &mut self,
        entries: &[u8],
        goal: usize,
        consumed: &mut usize,
    ) -> Result<(), ReplayError> {
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        while *consumed < goal {
            let mut offset = *consumed;
            while offset < goal && batch.len() < BATCH_ENTRIES {
                let entry = match Encoded::parse(&entries[offset..]) {
                    Ok(entry) => entry,
                    Err(Corrupt) if batch.is_empty() => return Err(ReplayError::Corrupt),
                    Err(Corrupt) => break,
                };
                batch.push((entry, self.index.hash(entry.slot(), entry.key())));
                offset += entry.len();
            }
            // A prefetch stalls while its page is looked up, and only neighbours' stalls overlap.
            batch
                .iter()
                .for_each(|&(_, hash)| self.index.prefetch(hash));
            // The checksums are worked out while memory answers.
            let mut room = 0;
            let sound = batch.iter().take_while(|(entry, _)| {
                if let Some(&open) = self.replayed.buffers.last() {
                    self.buffers[open].prefetch_room(room..room + entry.len());
                }
                room += entry.len();
                entry.is_sound()
            });
            for &(entry, hash) in &batch[..sound.count()] {
                self.replay_entry(entry, hash)?;
                *consumed += entry.len();
            }
            if *consumed < offset {
                return Err(match Encoded::parse(&entries[*consumed..]) {
                    Ok(entry) if entry.is_intact() => ReplayError::UnknownKind,
                    _ => ReplayError::Corrupt,
                });
            }
            batch.clear();
        }
        Ok(())
    }

    #[inline]
    fn replay_entry(&mut self, entry: Encoded, hash: KeyHash) -> Result<(), ReplayError> {
        let Some(assignment) = self.index.assignment(hash.slot) else {
            return Ok(());
        };
        let old = self.find(hash, entry.key());
        if old.is_some_and(|old| self.buffers.entry(old.location).seq() >= entry.seq()) {
            return Ok(());
        }
        // The old entry is about to lose by its number, which must therefore be right.
        if let Some(old) = old {
            self.buffers.entry(old.location).verified();
        }
        // A recovery may go beyond the capacity, but must leave the cleaner some room.
        if self.lasting_bytes() + entry.len() > self.capacity_bytes().midpoint(self.ceiling_bytes())
        {
            return Err(ReplayError::OutOfMemory);
        }
        if !self.claim(entry.len(), self.ceiling_bytes()) {
            return Err(ReplayError::CleanerBehind);
        }
        let side = self
            .buffers
            .side_with_room(&mut self.replayed.buffers, entry.len());
        let location = self
            .buffers
            .push(side, entry.len(), |out| entry.copy_to(assignment, out));
        self.link(hash, old, location);
        self.skip_past(entry.seq());
        self.revisions.planned_disk_bytes += entry.len();
        if entry.kind() == Kind::Tombstone {
            self.sweeper.discard_survey();
        }
        Ok(())
    }
}
