//! Taking in the entries of a dead master's log, in any order.

use crate::Log;
use crate::buffer::Handle;
use crate::damage::Verify;
use crate::index::{ENTRY_BYTES_AVERAGE, KeyHash};
use crate::revision::RevisionId;
use crate::settled::{Settled, Verdict};
use crate::turn::BATCH_ENTRIES;
use scatterback_format::entry::{Corrupt, Encoded, Entry, Kind};
use scatterback_probes::Mutant;
use scatterback_protocol::segment::Size;
use scatterback_protocol::{AssignmentId, Seq, Slot};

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

/// The key may have a newer entry in a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsettled;

/// The memory that the replays under way need, besides their entries in the log.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplayNeeds {
    /// For the entries that are still to come. Writes to the slots that are being replayed may not
    /// take it, or those slots might never fit.
    pub reserved_bytes: usize,
    /// For key directories. It counts as used.
    pub directory_bytes: usize,
}

pub(crate) struct Replayed {
    pub needs: ReplayNeeds,
    /// What replays have added to the live bytes, ever.
    added_bytes: u64,
    settled: Settled,
    /// The replay has met an entry that a look-up should have found.
    is_contradicted: bool,
    /// Side buffers that no revision has offered yet. The last one is open.
    pub buffers: Vec<Handle>,
    /// Whether there has been a replay since the last [`Log::finish_replay`].
    unfinished: bool,
    /// It is to be finished when the entries of dropped slots are gone.
    pub finishes_once_dropped: bool,
    /// Whether there has been one since the cleaner's last turn.
    pub is_busy: bool,
    /// Those that have offered replayed buffers, and may not be done yet.
    revisions: Vec<RevisionId>,
}

impl Replayed {
    pub fn new(memory_bytes: usize) -> Replayed {
        Replayed {
            needs: ReplayNeeds::default(),
            settled: Settled::new(memory_bytes),
            added_bytes: 0,
            is_contradicted: false,
            buffers: Vec::new(),
            unfinished: false,
            finishes_once_dropped: false,
            is_busy: false,
            revisions: Vec::new(),
        }
    }
}

impl Log {
    pub fn set_replay_needs(&mut self, needs: ReplayNeeds) {
        self.replayed.needs = needs;
    }

    /// What replays have added to [`crate::Usage::live_bytes`] since the log began.
    pub fn replayed_bytes(&self) -> u64 {
        self.replayed.added_bytes
    }

    /// Whether a replay could add anything, once the cleaner has made room.
    pub fn has_room_for_replay(&self) -> bool {
        self.lasting_bytes() < self.replay_limit_bytes()
    }

    /// Whether there would be room for all that is to come, even if none of it replaced anything.
    pub fn has_room_for_all_replays(&self) -> bool {
        let reserved = self.replayed.needs.reserved_bytes;
        self.lasting_bytes().saturating_add(reserved) <= self.capacity_bytes()
    }

    /// The sequence number of the key's newest entry.
    pub fn seq_of(&self, slot: Slot, key: &[u8]) -> Option<Seq> {
        self.get(slot, key).map(|entry| entry.seq)
    }

    /// Says that the sources have nothing newer for this key than `entry`, or than what the log has.
    pub fn settle(&mut self, slot: Slot, key: &[u8], entry: Option<Encoded>) {
        let hash = self.index.hash(slot, key);
        // The key is answered all the same if there is no room for it.
        let unplaced = entry.filter(|&entry| self.replay_entry(entry, hash).is_err());
        self.replayed.unfinished |= entry.is_some();
        let logged = self.seq_of(slot, key);
        let verdict = Verdict {
            seq: logged.max(entry.map(Encoded::seq)).unwrap_or_default(),
            entry: unplaced.filter(|_| !Mutant::SettleWithoutEntry.is_on()),
        };
        self.replayed.settled.insert(hash, key, verdict);
    }

    /// The last word on a key of a slot that is being replayed (rule: only-settled-keys-are-read).
    /// `logged` is what the log has for the key, and no unreplayed entry is above `final_above`.
    pub fn settled<'a>(
        &'a self,
        (slot, key): (Slot, &[u8]),
        logged: Option<Entry<'a>>,
        final_above: Seq,
    ) -> Result<Option<Entry<'a>>, Unsettled> {
        let seq = logged.map_or(Seq(0), |entry| entry.seq);
        if seq > final_above {
            return Ok(logged);
        }
        let verdict = self.replayed.settled.get(self.index.hash(slot, key), key);
        let unplaced = verdict.ok_or(Unsettled)?.entry;
        let newer = unplaced.filter(|entry| entry.seq() > seq);
        Ok(newer.map(Encoded::decode).or(logged))
    }

    /// Called whenever the slots that are being replayed, or their sources, have changed.
    pub fn forget_settled(&mut self) {
        self.replayed.settled.clear();
    }

    /// Whether a replay has shown a key to have been settled wrongly, since this was last asked.
    pub fn take_contradiction(&mut self) -> bool {
        std::mem::take(&mut self.replayed.is_contradicted)
    }

    /// What entries of this size will add to [`crate::Usage::live_bytes`].
    pub fn live_bytes_of(size: Size) -> u64 {
        let index_bytes = size.entries.saturating_mul(ENTRY_BYTES_AVERAGE as u64);
        size.bytes.saturating_add(index_bytes)
    }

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
        self.replay_only(entries, bytes_max, |_, _| true)
    }

    /// As [`Self::replay`], but skips the entries whose slot and slot epoch are not `wanted`.
    pub fn replay_only(
        &mut self,
        entries: &[u8],
        bytes_max: usize,
        wanted: impl Fn(Slot, AssignmentId) -> bool,
    ) -> Result<usize, ReplayError> {
        (self.replayed.unfinished, self.replayed.is_busy) = (true, true);
        let mut consumed = 0;
        let outcome = self.replay_batches(
            entries,
            bytes_max.max(1).min(entries.len()),
            wanted,
            &mut consumed,
        );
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

    /// As [`Self::finish_replay`], but later, so that buffers which held only dropped slots are never
    /// copied.
    pub fn finish_replay_once_dropped(&mut self) {
        self.replayed.finishes_once_dropped = self.replayed.unfinished;
    }

    pub(crate) fn offer_replayed(&mut self) {
        let mut buffers = std::mem::take(&mut self.replayed.buffers);
        let is_dead = |handle: &mut Handle| {
            self.buffers[*handle].live_entries == 0 && self.sweeper.visiting() != Some(*handle)
        };
        for handle in buffers.extract_if(.., is_dead).collect::<Vec<_>>() {
            self.revisions.planned_disk_bytes -= self.buffers[handle].disk_bytes;
            self.buffers.shrink(handle, 0..0);
            self.buffers.remove(handle);
        }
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
        wanted: impl Fn(Slot, AssignmentId) -> bool,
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
                if wanted(entry.slot(), entry.assignment()) {
                    let verdict = self.replayed.settled.get(hash, entry.key());
                    self.replayed.is_contradicted |= verdict.is_some_and(|it| it.seq < entry.seq());
                    self.replay_entry(entry, hash)?;
                }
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

    /// A recovery may go beyond the capacity, but must leave the cleaner some room.
    fn replay_limit_bytes(&self) -> usize {
        self.capacity_bytes().midpoint(self.ceiling_bytes())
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
        let old_bytes = old.map_or(0, |old| self.buffers.entry(old.location).len());
        if entry.len() > old_bytes
            && self.lasting_bytes() + entry.len() - old_bytes > self.replay_limit_bytes()
        {
            return Err(ReplayError::OutOfMemory);
        }
        if !self.claim(entry.len(), self.ceiling_bytes()) {
            // Even a smaller entry needs room beside the old one, and the index may have taken more
            // than any cleaning can give back.
            return Err(
                match self.lasting_bytes() + entry.len() > self.ceiling_bytes() {
                    true => ReplayError::OutOfMemory,
                    false => ReplayError::CleanerBehind,
                },
            );
        }
        let side = self
            .buffers
            .side_with_room(&mut self.replayed.buffers, entry.len());
        let location = self
            .buffers
            .push(side, entry.len(), |out| entry.copy_to(assignment, out));
        let live_before = self.live_bytes();
        self.link(hash, old, location);
        let added_bytes = self.replayed.added_bytes + self.live_bytes() as u64;
        self.replayed.added_bytes = added_bytes.saturating_sub(live_before as u64);
        self.skip_past(entry.seq());
        self.revisions.planned_disk_bytes += entry.len();
        if entry.kind() == Kind::Tombstone {
            self.sweeper.discard_survey();
        }
        Ok(())
    }
}
