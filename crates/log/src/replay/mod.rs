//! Takes in the entries of another master's log, in any order.
//!
//! Replayed entries go to [`sides`], which later join the log on disk as revisions. Keys that
//! clients ask for are looked up ahead of the replay, and [`settled`] remembers which.

mod patches;
mod settled;
mod shedder;
mod sides;

pub(crate) use shedder::Shedder;
pub use sides::Lot;
pub(crate) use sides::{Offer, Sides};

use crate::disk_log::DiskLog;
use crate::memory::{Backpressure, Budget};
use crate::observers::Observers;
use crate::store::damage::Verify;
use crate::store::{KeyHash, Store};
use crate::turn::BATCH_ENTRIES;
use patches::HeldPatches;
use scatterback_format::entry::{Corrupt, Encoded, Entry, Kind};
use scatterback_format::patch;
use scatterback_probes::Mutant;
use scatterback_protocol::{AssignmentId, Seq, Slot};
use settled::{Settled, Verdict};

/// What applying a key's patches costs besides its size, in bytes replayed.
const PATCHING_BYTES: usize = 512;

/// Why a replay made no progress. In every case nothing was consumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The next entry would not fit, whatever the cleaner did.
    #[error("there is no memory left for more data")]
    OutOfMemory,
    /// This is not a failure: try again after [`crate::Log::maintain`].
    #[error("the cleaner has yet to make room")]
    CleanerBehind,
    /// The next entry is cut short, or does not match its checksum.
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
    /// What the entries that are still to come will take. Writes to the slots that are being
    /// replayed may not use it, or those slots might never fit.
    pub reserved_bytes: usize,
    /// What the key directories take. It counts as used.
    pub directory_bytes: usize,
}

/// The parts of the log that an entry is replayed into, borrowed for one call.
pub(crate) struct Target<'a> {
    pub store: &'a mut Store,
    pub observers: &'a mut Observers,
    pub disk_log: &'a mut DiskLog,
    pub budget: &'a mut Budget,
    pub backpressure: &'a mut Backpressure,
}

/// What the rest of the log must learn about the entries that were added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Arrivals {
    pub highest_seq: Seq,
    pub has_tombstone: bool,
}

pub(crate) struct Replay {
    pub sides: Sides,
    settled: Settled,
    patches: HeldPatches,
    arrivals: Arrivals,
    added_bytes: u64,
    /// The replay has met an entry that a look-up should have found.
    is_contradicted: bool,
    /// Something has been replayed since the last [`Self::take_activity`].
    was_active: bool,
}

impl Replay {
    pub fn new(memory_bytes: usize) -> Replay {
        Replay {
            sides: Sides::default(),
            settled: Settled::new(memory_bytes),
            patches: HeldPatches::default(),
            arrivals: Arrivals::default(),
            added_bytes: 0,
            is_contradicted: false,
            was_active: false,
        }
    }

    /// What replays have ever added to the live bytes.
    pub fn added_bytes(&self) -> u64 {
        self.added_bytes
    }

    /// The caller must ask for these after each [`Self::replay`] and [`Self::settle`].
    pub fn take_arrivals(&mut self) -> Arrivals {
        std::mem::take(&mut self.arrivals)
    }

    pub fn take_activity(&mut self) -> bool {
        std::mem::take(&mut self.was_active)
    }

    pub fn take_contradiction(&mut self) -> bool {
        std::mem::take(&mut self.is_contradicted)
    }

    /// Replays about `bytes_max` of `entries`, and returns how many bytes that was.
    pub fn replay(
        &mut self,
        target: &mut Target,
        entries: &[u8],
        bytes_max: usize,
        wanted: impl Fn(Slot, AssignmentId, Seq) -> bool,
    ) -> Result<usize, ReplayError> {
        (self.sides.is_unfinished, self.was_active) = (true, true);
        let (goal, mut consumed) = (bytes_max.max(1).min(entries.len()), 0);
        let outcome = self.replay_batches(target, (entries, goal), wanted, &mut consumed);
        if let Some(open) = self.sides.recent() {
            target.store.buffers_mut()[open].checksum();
        }
        match consumed {
            0 => outcome.map(|()| 0),
            _ => Ok(consumed),
        }
    }

    /// Holds the sound patches that a look-up has found, even if there is no room. Their key cannot be
    /// settled without them (rule: settled-with-its-entry).
    pub fn hold_found(&mut self, target: &mut Target, found: &[u8]) {
        (self.sides.is_unfinished, self.was_active) = (true, true);
        for patch in patches::walk(found) {
            let (index, slot) = (target.store.index(), patch.slot());
            let logged = target.store.get(slot, patch.key()).map(Encoded::seq);
            if index.assignment(slot).is_some() && logged < Some(patch.seq()) {
                self.hold(target.budget, patch, index.hash(slot, patch.key()), logged);
            }
        }
    }

    fn hold(&mut self, budget: &mut Budget, patch: Encoded, hash: KeyHash, logged: Option<Seq>) {
        self.patches.hold(hash, patch, logged);
        budget.patch_bytes = self.patches.bytes();
        self.arrivals.highest_seq = self.arrivals.highest_seq.max(patch.seq());
    }

    /// Notes that the sources have nothing newer for this key than `entry`, or than what the log
    /// has. An entry for which there is no room is kept with the note (rule:
    /// settled-with-its-entry).
    pub fn settle(&mut self, target: &mut Target, slot: Slot, key: &[u8], entry: Option<Encoded>) {
        let hash = target.store.index().hash(slot, key);
        let newest = entry
            .into_iter()
            .chain(target.store.get(slot, key))
            .max_by_key(|it| it.seq());
        let patched = newest.and_then(|it| self.patches.applied_to(hash, it));
        let entry = patched.as_deref().map(patches::parse).or(entry);
        let unplaced = entry.filter(|&entry| self.add(target, entry, hash).is_err());
        self.sides.is_unfinished |= entry.is_some();
        let logged = target.store.get(slot, key).map(Encoded::seq);
        let verdict = Verdict {
            seq: logged.max(entry.map(Encoded::seq)).unwrap_or_default(),
            entry: unplaced.filter(|_| !Mutant::SettleWithoutEntry.is_on()),
        };
        self.settled.insert(hash, key, verdict);
    }

    /// The newest entry of a key that was passed to [`Self::settle`], given what the log has.
    #[inline]
    pub fn settled_entry<'a>(
        &'a self,
        hash: KeyHash,
        key: &[u8],
        logged: Option<Entry<'a>>,
    ) -> Result<Option<Entry<'a>>, Unsettled> {
        let seq = logged.map_or(Seq(0), |entry| entry.seq);
        let unplaced = self.settled.get(hash, key).ok_or(Unsettled)?.entry;
        let newer = unplaced.filter(|entry| entry.seq() > seq);
        Ok(newer.map(Encoded::decode).or(logged))
    }

    /// Whether a patch has been replayed that is yet to be applied to this entry.
    #[inline]
    pub fn is_outdated(&self, store: &Store, entry: &Entry) -> bool {
        let hash = || store.index().hash(entry.slot, entry.key);
        self.patches.has_one_for(hash, entry.key, entry.seq) && !Mutant::ServeBeforePatched.is_on()
    }

    /// Applies the patches that came after their bases, until `bytes_left` is used up. Returns whether
    /// that is done.
    pub fn apply_patches(
        &mut self,
        target: &mut Target,
        bytes_left: &mut usize,
    ) -> Result<bool, ReplayError> {
        while let Some((slot, key)) = self.patches.ready.last().filter(|_| *bytes_left > 0) {
            let (hash, logged) = (
                target.store.index().hash(*slot, key),
                target.store.get(*slot, key),
            );
            let patched = logged.and_then(|it| self.patches.applied_to(hash, it));
            if let Some(bytes) = &patched {
                (self.sides.is_unfinished, self.was_active) = (true, true);
                self.add(target, patches::parse(bytes), hash)?;
            }
            *bytes_left =
                bytes_left.saturating_sub(PATCHING_BYTES + 2 * patched.map_or(0, |it| it.len()));
            self.patches.ready.pop();
            target.budget.patch_bytes = self.patches.bytes();
        }
        Ok(self.patches.ready.is_empty())
    }

    pub fn keys_with_patches(&self, slot: Slot) -> impl Iterator<Item = &[u8]> {
        self.patches.keys_of(slot)
    }

    /// Applies what it can of a key's patches whose bases are lost. Returns whether none is left.
    pub fn salvage(
        &mut self,
        target: &mut Target,
        slot: Slot,
        key: &[u8],
    ) -> Result<bool, ReplayError> {
        let hash = target.store.index().hash(slot, key);
        let logged = target
            .store
            .get(slot, key)
            .filter(|it| it.kind() != Kind::Tombstone);
        if let Some(bytes) = logged.and_then(|it| self.patches.salvaged(hash, it)) {
            (self.sides.is_unfinished, self.was_active) = (true, true);
            self.add(target, patches::parse(&bytes), hash)?;
        }
        let logged = target.store.get(slot, key);
        Ok(logged.is_some_and(|it| !self.patches.has_any_after(hash, it)))
    }

    /// Nothing more is to be replayed of this slot.
    pub fn forget_patches(&mut self, slot: Slot, budget: &mut Budget) {
        self.patches.forget_slot(slot);
        budget.patch_bytes = self.patches.bytes();
    }

    pub fn forget_settled(&mut self) {
        self.settled.clear();
    }

    fn replay_batches(
        &mut self,
        target: &mut Target,
        (entries, goal): (&[u8], usize),
        wanted: impl Fn(Slot, AssignmentId, Seq) -> bool,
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
                batch.push((entry, target.store.index().hash(entry.slot(), entry.key())));
                offset += entry.len();
            }
            for &(entry, hash) in &batch[..self.count_sound(target.store, &batch)] {
                if wanted(entry.slot(), entry.assignment(), entry.seq()) {
                    let verdict = self.settled.get(hash, entry.key());
                    self.is_contradicted |= verdict.is_some_and(|it| match entry.kind() {
                        Kind::Patch => patch::follows(entry, it.seq),
                        // The new owner has just made it.
                        Kind::Scar => false,
                        // A live source may have dropped it since it sent it. The key is absent either way.
                        Kind::Tombstone if it.seq == Seq(0) => false,
                        _ => it.seq < entry.seq(),
                    });
                    while let Err(error) = self.add(target, entry, hash) {
                        if error != ReplayError::OutOfMemory || self.patches.ready.is_empty() {
                            return Err(error);
                        }
                        self.apply_patches(target, &mut 1)?;
                    }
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

    /// Counts the entries up to the first that cannot be read. The checksums are worked out while
    /// memory answers the prefetches for adding them.
    #[inline]
    fn count_sound(&self, store: &Store, batch: &[(Encoded, KeyHash)]) -> usize {
        // A prefetch stalls while its page is looked up, and only neighbours' stalls overlap.
        for &(_, hash) in batch {
            store.index().prefetch(hash);
        }
        let open = self.sides.recent().map(|open| &store.buffers()[open]);
        let mut room = 0;
        let sound = batch.iter().take_while(|(entry, _)| {
            if let Some(open) = open {
                open.prefetch_room(room..room + entry.len());
            }
            room += entry.len();
            entry.is_sound()
        });
        sound.count()
    }

    /// Adds the entry, unless its slot is not adopted or its key has one that is as new.
    #[inline]
    fn add(
        &mut self,
        target: &mut Target,
        entry: Encoded,
        hash: KeyHash,
    ) -> Result<(), ReplayError> {
        let Some(assignment) = target.store.index().assignment(hash.slot) else {
            return Ok(());
        };
        let old = target.store.find(hash, entry.key());
        let old_entry = old.map(|old| target.store.entry(old.location));
        if old_entry.is_some_and(|old| old.seq() >= entry.seq()) {
            return Ok(());
        }
        if entry.kind() == Kind::Patch {
            let logged = old_entry.map(Encoded::seq);
            target.admit(entry, 0)?;
            self.hold(target.budget, entry, hash, logged);
            return Ok(());
        }
        let patched = self.patches.applied_to(hash, entry);
        let entry = patched.as_deref().map_or(entry, patches::parse);
        // The old entry is about to lose by its number, which must therefore be right.
        let old_bytes = old_entry.map_or(0, |old| old.verified().len());
        target.admit(
            entry,
            old_bytes + self.patches.bytes_through(hash, entry.key(), entry.seq()),
        )?;

        let store = &mut *target.store;
        let live_before = store.footprint().live_bytes() as u64;
        let side = (self.sides).with_room(store.buffers_mut(), hash.slot, entry.len());
        let location = store.push(side, entry.len(), |out| entry.copy_to(assignment, out));
        store.link(hash, old, location, target.observers);
        target.disk_log.note_replayed(entry.len());
        self.patches.forget_through(hash, entry.key(), entry.seq());
        target.budget.patch_bytes = self.patches.bytes();

        let live_after = store.footprint().live_bytes() as u64;
        self.added_bytes = (self.added_bytes + live_after).saturating_sub(live_before);
        self.arrivals.highest_seq = self.arrivals.highest_seq.max(entry.seq());
        self.arrivals.has_tombstone |= entry.kind() == Kind::Tombstone;
        Ok(())
    }
}

impl Target<'_> {
    /// Decides whether the entry may now replace one of `old_bytes`.
    #[inline]
    fn admit(&mut self, entry: Encoded, old_bytes: usize) -> Result<(), ReplayError> {
        let (bytes, mut memory) = (entry.len(), self.budget.memory(self.store.footprint()));
        let needed = memory.unreclaimable_bytes() + bytes;
        if bytes > old_bytes && needed - old_bytes > memory.limits.replay_bytes_max() {
            let is_tombstone = entry.kind() == Kind::Tombstone;
            let tombstones = memory.store.tombstone_bytes + if is_tombstone { bytes } else { 0 };
            if !self.budget.borrow(needed - old_bytes, tombstones) {
                return Err(ReplayError::OutOfMemory);
            }
            memory.limits = *self.budget.limits();
        }
        let limits = memory.limits;
        let claim = (bytes, limits.ceiling_bytes);
        if (self.backpressure).admits(claim, &memory, self.store.buffers(), self.disk_log) {
            Ok(())
        } else if needed > limits.ceiling_bytes {
            // Even a smaller entry needs room beside the old one, and the index may have taken more
            // than any cleaning can give back.
            Err(ReplayError::OutOfMemory)
        } else {
            Err(ReplayError::CleanerBehind)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Write;
    use crate::fixture::{ASSIGNMENT, Fixture, SLOT, SMALL, string};

    fn encode(write: Write, seq: u64) -> Vec<u8> {
        let mut bytes = vec![0; write.encoded_bytes()];
        write.encode(SLOT, ASSIGNMENT, Seq(seq), true, &mut bytes);
        bytes
    }

    fn with_target<T>(it: &mut Fixture, action: impl FnOnce(&mut Target) -> T) -> T {
        action(&mut Target {
            store: &mut it.store,
            observers: &mut it.observers,
            disk_log: &mut it.disk_log,
            budget: &mut it.budget,
            backpressure: &mut Backpressure::default(),
        })
    }

    fn replay_all(
        replay: &mut Replay,
        it: &mut Fixture,
        bytes: &[u8],
    ) -> Result<usize, ReplayError> {
        with_target(it, |to| {
            replay.replay(to, bytes, usize::MAX, |_, _, _| true)
        })
    }

    #[test]
    fn the_highest_number_wins_and_a_damaged_entry_ends_the_progress() {
        let (mut it, mut replay) = (Fixture::new(), Replay::new(SMALL.memory_bytes));
        let mut bytes = [
            encode(string(b"key", b"new"), 9),
            encode(string(b"key", b"old"), 3),
            encode(Write::tombstone(b"gone"), 4),
        ]
        .concat();
        let sound = bytes.len();
        bytes.extend(encode(string(b"key", b"damaged"), 10));
        *bytes.last_mut().unwrap() ^= 1;

        assert_eq!(replay_all(&mut replay, &mut it, &bytes), Ok(sound));
        let rest = replay_all(&mut replay, &mut it, &bytes[sound..]);
        assert_eq!(rest, Err(ReplayError::Corrupt));
        assert_eq!(it.value(b"key"), Some(&b"new"[..]));
        let arrivals = replay.take_arrivals();
        assert_eq!(
            (arrivals.highest_seq, arrivals.has_tombstone),
            (Seq(9), true)
        );
    }

    #[test]
    fn a_full_log_still_answers_for_a_settled_key_and_notices_a_newer_entry() {
        let (mut it, mut replay) = (Fixture::new(), Replay::new(SMALL.memory_bytes));
        it.budget.set_replay_needs(ReplayNeeds {
            reserved_bytes: 0,
            directory_bytes: SMALL.memory_bytes,
        });
        let hash = it.store.index().hash(SLOT, b"key");
        assert!(replay.settled_entry(hash, b"key", None).is_err());
        let bytes = encode(string(b"key", b"fetched"), 5);
        let entry = Encoded::checked(&bytes).ok();
        with_target(&mut it, |to| replay.settle(to, SLOT, b"key", entry));
        let found = replay.settled_entry(hash, b"key", None).unwrap().unwrap();
        assert_eq!((it.value(b"key"), found.value), (None, &b"fetched"[..]));

        for (seq, is_contradicted) in [(5, false), (6, true)] {
            _ = replay_all(&mut replay, &mut it, &encode(string(b"key", b"any"), seq));
            assert_eq!(replay.take_contradiction(), is_contradicted);
        }
    }

    #[test]
    fn a_replay_whose_entries_all_lost_still_ends_with_a_revision() {
        let (mut it, mut replay) = (Fixture::new(), Replay::new(SMALL.memory_bytes));
        replay_all(&mut replay, &mut it, &encode(string(b"key", b"old"), 1)).unwrap();
        it.tail.skip_past(replay.take_arrivals().highest_seq);
        it.set(b"key", b"new");
        let pending = replay.sides.finish(&mut Offer {
            buffers: it.store.buffers_mut(),
            disk_log: &mut it.disk_log,
            is_pinned: &|_| false,
        });
        let revision = it.disk_log.take_revision().unwrap();
        assert_eq!((pending, revision.added), (vec![revision.id], vec![]));
        assert!(
            (replay.sides).free_discarded(it.store.buffers_mut(), &mut it.disk_log, |_, _| false)
        );
        assert_eq!(it.disk_log.planned_bytes(), it.disk_log.bytes());
    }
}
