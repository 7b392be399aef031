//! The log as a whole. It owns the parts, and passes each one what it needs of the others.

mod commits;
mod config;
pub mod dates;
mod gap;
pub mod image;
pub mod lots;
mod overhead;
mod rollback;
mod size;
mod stranded;
mod turns;

pub use commits::RunningCommit;
pub use config::Config;
pub use gap::{Gap, Outdated, Surveys};
pub use rollback::Prefix;
pub use stranded::drop_unsaved;

use crate::cleaner::{Compactor, Merger};
use crate::disk_log::{DiskLog, Revision, RevisionId, Role};
use crate::memory::{Allowance, AppendError, Backpressure, Budget, Memory, Purpose, Record, Usage};
use crate::observers::{DueCursor, DueHashes, Observers, OrphanCandidates, ReceiptCursor};
use crate::remains::Remains;
use crate::replay::{Replay, ReplayError, ReplayNeeds, Shedder, Target, Unsettled};
use crate::reservations::Reservations;
use crate::store::{BufferId, ENTRY_BYTES_AVERAGE, SlotState, Store, damage};
use crate::sweeper::Sweeper;
use crate::tail::{Appended, Superseded, Tail};
use scatterback_format::entry::{Encoded, Entry, Kind, Write};
use scatterback_probes::{Mutant, Stopwatch};
use scatterback_protocol::pages::{PageOrder, Pages};
use scatterback_protocol::segment::Size;
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use size::check_size;
use std::ops::Range;

/// All the data of one master. The [crate's documentation](crate) describes its parts.
pub struct Log {
    /// The log itself only keeps these keys from expiring.
    pub reservations: Reservations,
    /// The log itself takes no notice of these.
    pub locks: crate::Locks,
    /// Nor of this. It is here so that no side port can see the one without the other.
    pub notice: scatterback_protocol::side::Notice,
    /// The log only forgets these, together with the keys that are settled.
    pub surveys: Surveys,
    /// What the check after a loss has found so far.
    pub outdated: Outdated,
    config: Config,
    is_winding_down: bool,
    /// Whether appends may store only what they change. That needs feature level 7, and is worth the
    /// comparison only for values that were made from the old ones.
    pub may_patch: bool,
    /// Whether whoever appends has made sure that any value beyond the limit was there before.
    pub are_sizes_checked: bool,
    store: Store,
    tail: Tail,
    /// See [`Log::forbid_writes`].
    forbidden: Vec<SlotRange>,
    disk_log: DiskLog,
    budget: Budget,
    backpressure: Backpressure,
    observers: Observers,
    replay: Replay,
    shedder: Shedder,
    compactor: Compactor,
    merger: Merger,
    sweeper: Sweeper,
    keys_expired: u64,
    /// In the order of their slots.
    gaps: Vec<(SlotRange, Gap)>,
}

impl Log {
    /// An empty log without slots. It takes memory only as it fills.
    pub fn new(config: Config) -> Log {
        Log {
            locks: Default::default(),
            notice: Default::default(),
            surveys: Surveys::default(),
            outdated: Outdated::default(),
            reservations: Reservations::new(config.hash_seed),
            config,
            is_winding_down: false,
            may_patch: false,
            are_sizes_checked: false,
            store: Store::new(config),
            tail: Tail::default(),
            forbidden: Vec::new(),
            disk_log: DiskLog::new(config),
            budget: Budget::new(config),
            backpressure: Backpressure::default(),
            observers: Observers::default(),
            replay: Replay::new(config.memory_bytes),
            shedder: Shedder::default(),
            compactor: Compactor::default(),
            merger: Merger::default(),
            sweeper: Sweeper::default(),
            keys_expired: 0,
            gaps: Vec::new(),
        }
    }

    /// Ends the log, without freeing its memory yet.
    pub fn into_remains(mut self) -> Remains {
        self.drop_slots(SlotRange::ALL);
        Remains {
            store: self.store,
            orphans: self.observers.orphans,
        }
    }

    // Slots.

    /// Begins an assignment. Whatever the slots held under another one is dropped. Here and in
    /// entries, an assignment goes by its slot epoch, which survives splitting and joining ranges.
    pub fn adopt(&mut self, slots: SlotRange, assignment: AssignmentId, state: SlotState) {
        for slot in slots.iter() {
            if self.assignment(slot).is_some_and(|old| old != assignment) {
                self.drop_slot(slot);
            }
            self.store.assign(slot, assignment, state);
        }
        self.set_state(slots, state);
    }

    /// This log has become a source of the slots. Nothing may change in them any more, not even by the expiry of a
    /// collection that was made here (rule: writes-outrank-sources).
    pub fn hand_over(&mut self, slots: SlotRange, assignment: AssignmentId) {
        self.adopt(slots, assignment, SlotState::Replaying);
        (slots.iter()).for_each(|slot| self.observers.orphans.forget_made_here(slot));
    }

    /// Changes the state of those of the slots that are adopted.
    pub fn set_state(&mut self, slots: SlotRange, state: SlotState) {
        for slot in slots.iter() {
            if let Some(assignment) = self.assignment(slot) {
                self.store.assign(slot, assignment, state);
            }
            if state != SlotState::Replaying {
                self.replay.forget_patches(slot, &mut self.budget);
            }
        }
        self.sweeper.check_tombstones_again();
    }

    /// Turns the slots' entries into garbage. They need no tombstones, because their assignment
    /// never returns (rule: entries-carry-their-epoch).
    pub fn drop_slots(&mut self, slots: SlotRange) {
        slots.iter().for_each(|slot| self.drop_slot(slot));
    }

    /// Returns `None` unless the slot is adopted.
    pub fn assignment(&self, slot: Slot) -> Option<AssignmentId> {
        self.store.index().assignment(slot)
    }

    fn drop_slot(&mut self, slot: Slot) {
        self.observers.forget_slot(slot);
        self.replay.forget_patches(slot, &mut self.budget);
        self.store.unassign(slot);
    }

    // Reading.

    /// The key's newest entry, even if that is a tombstone, has expired or is not saved yet.
    /// Its checksum is checked, which takes time in proportion to its size.
    #[inline]
    pub fn get(&self, slot: Slot, key: &[u8]) -> Option<Entry<'_>> {
        self.store.get(slot, key).map(Encoded::decode)
    }

    /// As [`Self::get`] for a reader that needs only parts of it, and [`Self::is_unsaved`].
    #[inline]
    pub fn get_encoded(&self, slot: Slot, key: &[u8]) -> Option<(Encoded<'_>, bool)> {
        let (entry, location) = self.store.get_located(slot, key)?;
        let is_unsaved = !self.is_saved(entry.seq()) && self.tail.is_unsaved(&self.store, location);
        Some((entry, is_unsaved))
    }

    /// As [`Self::get`], but of a string only this part may be used. Also returns how many bytes it has checked.
    pub fn get_part(
        &self,
        slot: Slot,
        key: &[u8],
        part: Range<usize>,
    ) -> Option<(Entry<'_>, usize)> {
        self.store.get_part(slot, key, part)
    }

    /// As [`Self::get`], if the log ended with its last saved record. Adds to `steps` for each
    /// unsaved entry of the key that it passes over.
    pub fn get_saved(
        &self,
        slot: Slot,
        key: &[u8],
        steps: &mut usize,
    ) -> Result<Option<Entry<'_>>, Superseded> {
        self.tail.get_saved(&self.store, slot, key, steps)
    }

    /// Notes that a request whose reply waits for the log has read or written a value that expires
    /// at this time.
    pub fn note_expiry_seen(&mut self, at_ms: u64) {
        self.tail.note_expiry_seen(at_ms);
    }

    /// Whether [`Self::get_saved`] may be used now. Such a read puts the requests that wait for
    /// unsaved writes after itself, which is too late for one that saw a value that has expired
    /// since.
    pub fn may_read_saved(&self, wall_ms: u64) -> bool {
        self.tail.may_read_saved(wall_ms)
    }

    /// Makes the next [`Self::get`] or [`Self::append`] of these keys faster.
    pub fn prefetch(&self, keys: &[&[u8]]) {
        let distinct = keys.chunk_by(|a, b| a == b).map(|it| it[0]);
        self.store.prefetch(distinct.map(|it| (Slot::of(it), it)));
    }

    /// The same for keys of one slot.
    pub fn prefetch_in<'k>(&self, slot: Slot, keys: impl Iterator<Item = &'k [u8]>) {
        self.store.prefetch(keys.map(|it| (slot, it)));
    }

    /// As [`Self::prefetch`], and then visits what is probably each key's entry, with the key's
    /// position. Neither its key nor its checksum is compared, so it is good only for guessing what
    /// to prefetch next.
    pub fn peek<'a, 'k>(
        &'a self,
        keys: impl ExactSizeIterator<Item = (Slot, &'k [u8])>,
        visit: impl FnMut(usize, Encoded<'a>),
    ) {
        self.store.peek(keys, visit);
    }

    /// Visits about `count` of the entries that [`Self::get`] would return, and says where to go
    /// on. A scan starts at 0. It meets each key that is there all along exactly once, whatever
    /// else changes.
    pub fn scan<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Entry<'a>),
    ) -> Option<u32> {
        (self.store).scan(slot, cursor, count, |entry| visit(entry.decode()))
    }

    /// As [`Self::scan`], but appends the entries to `out` in the form that [`Self::replay`] takes.
    pub fn export(&self, slot: Slot, cursor: u32, count: usize, out: &mut Vec<u8>) -> Option<u32> {
        (self.store).scan(slot, cursor, count, |it| out.extend_from_slice(it.bytes()))
    }

    /// The key's newest entry, in the form that [`Self::replay`] takes.
    pub fn export_key(&self, slot: Slot, key: &[u8]) -> Option<&[u8]> {
        self.store.get(slot, key).map(Encoded::bytes)
    }

    /// See [`OrphanCandidates::is_made_here`].
    pub fn has_made_collection(&self, slot: Slot, id: u64) -> bool {
        self.observers.orphans.is_made_here(slot, id)
    }

    /// The paged collections whose keys may be gone.
    pub fn orphan_candidates(&mut self) -> &mut OrphanCandidates {
        &mut self.observers.orphans
    }

    /// The hashes whose fields have deadlines.
    pub fn due_hashes(&mut self) -> &mut DueHashes {
        &mut self.observers.due
    }

    /// Takes one step in a walk through a slot's hashes that have fields to delete.
    pub fn next_due(
        &self,
        after: (Slot, Option<DueCursor>),
        passed: u64,
    ) -> Option<(DueCursor, Vec<Vec<u8>>)> {
        self.observers.due.next(&self.store, after, passed)
    }

    /// Whether [`Self::next_receipts`] may find anything.
    pub fn has_receipts(&self) -> bool {
        !self.observers.receipts.is_empty()
    }

    /// Takes one step in a walk through all entries of [`Kind::Receipts`], and returns the keys
    /// that it found, which may be none.
    pub fn next_receipts(
        &mut self,
        after: Option<ReceiptCursor>,
    ) -> Option<(ReceiptCursor, Vec<Vec<u8>>)> {
        self.observers.receipts.next(&self.store, after)
    }

    #[cfg(test)]
    pub(crate) fn observers(&self) -> &Observers {
        &self.observers
    }

    // Writing.

    /// Appends one record, which survives a crash whole or not at all, and returns its last
    /// sequence number. Of two writes to one key the later wins. The slot must have been adopted.
    pub fn append(&mut self, slot: Slot, writes: &[Write]) -> Result<Seq, AppendError> {
        match self.append_record(slot, writes, Purpose::Ordinary) {
            Err(AppendError::OutOfMemory) => overhead::append(self, slot, writes),
            outcome => outcome,
        }
    }

    /// As [`Self::append`], for a record that takes data away. It is not refused as growth,
    /// although it may be larger than what it replaces.
    pub fn append_removal(&mut self, slot: Slot, writes: &[Write]) -> Result<Seq, AppendError> {
        self.append_record(slot, writes, Purpose::Exempt)
    }

    /// As [`Self::append`], for a request that says when it was first sent. See
    /// [`Self::open_overdraft`].
    pub fn append_sent_at(
        &mut self,
        slot: Slot,
        writes: &[Write],
        sent_ms: u64,
    ) -> Result<Seq, AppendError> {
        if Purpose::Ordinary.unless_deletion(writes) == Purpose::Deletion {
            return self.append_removal_sent_at(slot, writes, sent_ms);
        }
        let outcome = self.append(slot, writes);
        if outcome != Err(AppendError::OutOfMemory) || !self.budget.overdraft_applies_to(sent_ms) {
            return outcome;
        }
        let replaced_bytes = self.store.replaced_bytes(slot, writes);
        let growth = (check_size(self, slot, writes)?.0).saturating_sub(replaced_bytes);
        if !self.budget.overdraft_covers(self.store.footprint(), growth) {
            return outcome;
        }
        let seq = self.append_record(slot, writes, Purpose::Exempt)?;
        self.budget.draw_overdraft(growth);
        Ok(seq)
    }

    /// As [`Self::append_sent_at`], for a record that adds nothing but its receipt. At the limit on
    /// growth, the receipt draws on a small allowance.
    pub fn append_removal_sent_at(
        &mut self,
        slot: Slot,
        writes: &[Write],
        sent_ms: u64,
    ) -> Result<Seq, AppendError> {
        let (memory, state) = (self.memory(), self.store.index().state(slot));
        let state = state.expect("only adopted slots are written to");
        if (self.budget).has_room_for(check_size(self, slot, writes)?.0, &memory, state) {
            self.budget.renew_allowances();
            return self.append_removal(slot, writes);
        }
        let growth_of = |writes: &[Write]| {
            let values = writes.iter().filter(|it| it.kind != Kind::Tombstone);
            let bytes: usize = values.map(Write::encoded_bytes).sum();
            bytes.saturating_sub(self.store.replaced_bytes(slot, writes))
        };
        let receipt = writes.iter().find(|it| it.kind == Kind::Receipts);
        let growth = growth_of(writes).min(growth_of(receipt.map_or(&[], std::slice::from_ref)));
        let is_allowed =
            (self.budget).allows(Allowance::Removals, growth, Allowance::is_small(growth));
        let may_overdraw = self.budget.overdraft_applies_to(sent_ms)
            && self.budget.overdraft_covers(memory.store, growth);
        if !is_allowed && !may_overdraw {
            return Err(AppendError::OutOfMemory);
        }
        let seq = self.append_removal(slot, writes)?;
        match is_allowed {
            true => self.budget.draw(Allowance::Removals, growth),
            false => self.budget.draw_overdraft(growth),
        }
        Ok(seq)
    }

    /// Says that this log has just inherited slots from a dead one. Writes that were first sent
    /// before now may then go a little beyond the limit on growth.
    pub fn open_overdraft(&mut self, wall_ms: u64) {
        self.budget.open_overdraft(wall_ms);
    }

    /// The highest number that was given out, replayed or skipped.
    pub fn last_seq(&self) -> Seq {
        self.tail.last_seq()
    }

    /// Gives later appends higher numbers than this, so that they win over the entries of a source.
    pub fn skip_past(&mut self, seq: Seq) {
        self.tail.skip_past(seq);
    }

    /// Names the slots, in order, that have a source whose numbers the log may not have passed.
    /// An append to one of them is a bug (rule: writes-outrank-sources).
    pub fn forbid_writes(&mut self, slots: Vec<SlotRange>) {
        self.forbidden = slots;
    }

    /// The longest value that one entry may have.
    pub fn value_bytes_max(&self) -> usize {
        self.budget.limits().value_bytes_max
    }

    /// The most that the [`Write::encoded_bytes`] of one record may add up to.
    pub fn record_bytes_max(&self) -> usize {
        self.budget.limits().segment_bytes
    }

    /// Whether a record of this size would be taken even if it replaced nothing.
    pub fn has_room_for_record(&self, slot: Slot, bytes: usize) -> bool {
        let (memory, state) = (self.memory(), self.store.index().state(slot));
        bytes <= self.record_bytes_max()
            && state.is_some_and(|state| self.budget.has_room_for(bytes, &memory, state))
    }

    fn append_record(
        &mut self,
        slot: Slot,
        writes: &[Write],
        purpose: Purpose,
    ) -> Result<Seq, AppendError> {
        let index = self.store.index();
        let (assignment, slot_state) = (index.assignment(slot).zip(index.state(slot)))
            .expect("only adopted slots are written to");
        if writes.is_empty() {
            return Ok(self.last_seq());
        }
        let next = self.forbidden.partition_point(|slots| slots.last < slot);
        assert!(
            self.forbidden.get(next).is_none_or(|it| !it.contains(slot)),
            "a write is numbered above every source of its slot"
        );
        let (bytes, writes) = check_size(self, slot, writes)?;
        let writes = &*writes;
        let record = Record {
            bytes,
            purpose: purpose.unless_deletion(writes),
            slot_state,
        };
        let memory = self.memory();
        if self.budget.is_nearly_full(&memory, record) {
            self.sweeper.note_nearly_full();
        }
        let replaced_bytes = || self.store.replaced_bytes(slot, writes);
        if self.budget.refuses(&memory, record, replaced_bytes)
            || !self.tail.has_numbers_for(writes.len())
        {
            return Err(AppendError::OutOfMemory);
        }
        let claim = (record.bytes, self.budget.ceiling_for(record));
        if self.tail.is_dropping()
            || !(self.backpressure).admits(claim, &memory, self.store.buffers(), &self.disk_log)
        {
            return Err(AppendError::CleanerBehind);
        }

        if slot_state != SlotState::Owned && writes.iter().any(|it| it.kind == Kind::Anchor) {
            let first = Seq(self.last_seq().0 + 1);
            self.observers.orphans.note_written(slot, first);
        }
        // A chain lies in one log. Its patches take memory beside the composite, and folding it takes disk.
        let may_patch = self.may_patch
            && slot_state == SlotState::Owned
            && memory.used_bytes() + 2 * record.bytes <= memory.limits.memory_bytes
            && memory.store.dead_key_bytes <= memory.slack_bytes() / 3
            && !self.observers.commits.are_disks_full;
        let (store, observers) = (&mut self.store, &mut self.observers);
        let appended = (self.tail).append(
            store,
            observers,
            (slot, assignment),
            (writes, record.bytes),
            may_patch,
        );
        (self.budget).note_growth(memory.store.value_bytes(), store.footprint().value_bytes());
        self.disk_log.note_appended(appended);
        if let Some(trail) = &mut observers.captures.trail {
            trail.add(slot, assignment, self.tail.last_seq(), writes);
        }
        for _ in writes.iter().filter(|write| write.kind == Kind::Tombstone) {
            self.sweeper.note_tombstone_written();
        }
        Ok(self.last_seq())
    }

    // Replication.

    /// The next records in order, from one buffer: as many as fit in `bytes_max`, but at least one.
    pub fn take_appended(&mut self, bytes_max: usize) -> Option<Appended> {
        self.tail.take_appended(self.store.buffers(), bytes_max)
    }

    /// Says that the backups hold everything up to the [`Appended`] with this `last_seq`.
    pub fn mark_saved(&mut self, last_seq: Seq) {
        self.tail.mark_saved(last_seq);
    }

    /// Whether `seq` is below every record that is not saved yet.
    #[inline]
    pub fn is_saved(&self, seq: Seq) -> bool {
        self.tail.unsaved().is_saved(seq)
    }

    /// Whether the key's entry was written here, and is not saved yet. Its number alone cannot
    /// tell, because a replayed entry was numbered by another log.
    pub fn is_unsaved(&self, slot: Slot, key: &[u8]) -> bool {
        let location = self.store.locate(slot, key);
        location.is_some_and(|it| self.tail.is_unsaved(&self.store, it))
    }

    /// Whether some write to these slots is not saved yet.
    pub fn has_unsaved(&self, slots: SlotRange) -> bool {
        self.tail.unsaved().has_write_to(slots)
    }

    /// The size of all records that are not saved yet, whether they were taken or not.
    pub fn unsaved_bytes(&self) -> usize {
        self.tail.unsaved().bytes()
    }

    /// A buffer's bytes, for sending to backups. Returns `None` once cleaning has changed the
    /// buffer, which is only after all of it was saved. The receiver must compare the bytes with a
    /// checksum from an earlier time, or else see [`Self::checked_bytes`].
    pub fn bytes(&self, buffer: BufferId, range: Range<usize>) -> Option<&[u8]> {
        let buffer = self.store.buffers().get(buffer)?;
        buffer.replica_bytes()?.get(range)
    }

    /// As [`Self::bytes`], for a range of whole records. Stops the process if one is damaged.
    pub fn checked_bytes(&self, buffer: BufferId, range: Range<usize>) -> Option<&[u8]> {
        self.bytes(buffer, range)
            .inspect(|it| damage::verify_all(it))
    }

    /// The next change that the master is to make to the log on disk.
    pub fn take_revision(&mut self) -> Option<Revision> {
        self.disk_log.take_revision()
    }

    /// Says that the revision has had the effect that its [`Role`] asks for.
    pub fn revision_done(&mut self, id: RevisionId) {
        if self.disk_log.finish(self.store.buffers_mut(), id) {
            self.sweeper.check_tombstones_again();
        }
    }

    /// Whether writes may come to wait for the pending revisions. Until a revision is done, the
    /// garbage in its side buffers cannot be cleaned, and the log on disk does not shrink.
    pub fn needs_revisions_done(&self) -> bool {
        (self.disk_log).is_urgent(self.store.buffers(), &self.memory())
    }

    /// While backups have more urgent work than the cleaner's copies, writes do not wait for those.
    pub fn set_backups_busy(&mut self, are_busy: bool) {
        self.disk_log.bound.is_lifted = are_busy;
    }

    /// Whether writes wait for them, since the log on disk has reached its bound.
    pub fn is_too_long_on_disk(&self) -> bool {
        self.disk_log.is_too_long()
    }

    /// Asks for a buffer to be replaced on disk soon, because its replicas are lost.
    pub fn rewrite(&mut self, buffer: BufferId) {
        let Some(handle) = self.store.buffers().find(buffer) else {
            return;
        };
        if self.tail.head() == Some(handle) {
            self.tail.close_head(self.store.buffers_mut());
        }
        self.merger.request_rewrite(buffer);
    }

    // Replay.

    /// Replays about `bytes_max` of `entries`, and returns how many bytes that was.
    ///
    /// An entry is kept, under its slot's present assignment, if it is newer than what the log has
    /// for its key. Entries of slots that are not adopted are skipped.
    pub fn replay(&mut self, entries: &[u8], bytes_max: usize) -> Result<usize, ReplayError> {
        self.replay_only(entries, bytes_max, |_, _, _| true)
    }

    /// As [`Self::replay`], but skips the entries whose slot, slot epoch and number are not `wanted`.
    pub fn replay_only(
        &mut self,
        entries: &[u8],
        bytes_max: usize,
        wanted: impl Fn(Slot, AssignmentId, Seq) -> bool,
    ) -> Result<usize, ReplayError> {
        let consumed = self.with_replay(|it, to| it.replay(to, entries, bytes_max, wanted))?;
        if consumed > 0 {
            self.sweeper.give_way_to_replay();
        }
        Ok(consumed)
    }

    /// Ends the replay of a dead log, by applying the patches that came after their bases. Returns
    /// whether that is done, and otherwise has used up `bytes_left`.
    pub fn apply_patches(&mut self, bytes_left: &mut usize) -> Result<bool, ReplayError> {
        self.with_replay(|replay, target| replay.apply_patches(target, bytes_left))
    }

    /// Takes the checked patches of a key that is about to be settled.
    pub fn hold_found(&mut self, patches: &[u8]) {
        self.with_replay(|replay, target| replay.hold_found(target, patches));
        self.sweeper.give_way_to_replay();
    }

    /// After a replay, the keys that have patches without a base. The cleaner can leave those, and so can a loss.
    pub fn keys_with_stray_patches(&self, slot: Slot) -> impl Iterator<Item = &[u8]> {
        self.replay.keys_with_patches(slot)
    }

    /// Applies those of such a key's patches that give the right entry all the same. Returns whether its last did.
    pub fn salvage_patches(&mut self, slot: Slot, key: &[u8]) -> Result<bool, ReplayError> {
        self.with_replay(|replay, target| replay.salvage(target, slot, key))
    }

    /// Says that the sources have nothing newer for this key than `entry`, or than what the log
    /// has.
    pub fn settle(&mut self, slot: Slot, key: &[u8], entry: Option<Encoded>) {
        self.with_replay(|replay, target| replay.settle(target, slot, key, entry));
    }

    /// The final entry of a key whose slot is being replayed (rule: only-settled-keys-are-read).
    /// `logged` is what the log has for the key, and no unreplayed entry is above `final_above`.
    pub fn settled<'a>(
        &'a self,
        (slot, key): (Slot, &[u8]),
        logged: Option<Entry<'a>>,
        final_above: Seq,
    ) -> Result<Option<Entry<'a>>, Unsettled> {
        if logged
            .is_some_and(|it| it.seq > final_above && !self.replay.is_outdated(&self.store, &it))
        {
            return Ok(logged);
        }
        (self.replay).settled_entry(self.store.index().hash(slot, key), key, logged)
    }

    /// Says which slots have gaps, in order, in place of what was said before.
    pub fn set_gaps(&mut self, gaps: Vec<(SlotRange, Gap)>) {
        if self.gaps != gaps {
            self.gaps = gaps;
            let mut outdated = std::mem::take(&mut self.outdated.keys);
            outdated.retain(|&slot, _| self.gap(slot) == Some(Gap::Accepted));
            self.outdated.keys = outdated;
        }
    }

    /// What [`Self::set_gaps`] or [`Self::hold_scars`] has said of this slot.
    pub fn gap(&self, slot: Slot) -> Option<Gap> {
        let at = self.gaps.partition_point(|(slots, _)| slots.last < slot);
        let of_source = self.gaps.get(at).filter(|it| it.0.contains(slot));
        let held = || self.hold_on_scars(slot).and(self.scars(slot));
        (of_source.map(|it| it.1)).or_else(|| Some(Gap::Ending(held()?.bound())))
    }

    /// Must be called whenever the slots that are being replayed, or their sources, have changed.
    pub fn forget_settled(&mut self) {
        self.replay.forget_settled();
        self.surveys = Surveys::default();
    }

    /// Whether a replay has shown a key to have been settled wrongly, since this was last asked.
    pub fn take_contradiction(&mut self) -> bool {
        self.replay.take_contradiction()
    }

    /// The sequence number of the key's newest entry.
    pub fn seq_of(&self, slot: Slot, key: &[u8]) -> Option<Seq> {
        self.store.get(slot, key).map(Encoded::seq)
    }

    /// Offers all that was replayed outside any [lot](lots) as revisions, and returns those that are not done yet. When
    /// they are, this log on disk no longer needs the logs that were replayed.
    pub fn finish_replay(&mut self) -> Vec<RevisionId> {
        lots::finish(self)
    }

    /// Offers a revision that changes nothing. When it is done, a digest from after now is saved.
    pub fn renew_digest(&mut self) -> RevisionId {
        (self.disk_log).offer_replayed(self.store.buffers_mut(), Vec::new(), Role::Whole)
    }

    /// Over the next turns, drops these slots' entries whose numbers are not above `up_to`. They
    /// must all be in the slots' other sources, and the slots must not be served here again.
    pub fn shed(&mut self, slots: SlotRange, up_to: Seq) {
        self.shedder.add(self.store.index(), slots, up_to);
    }

    /// Says that a replay will bring the slot to about so many entries. Only speed depends on it.
    pub fn expect_entries(&mut self, slot: Slot, entries: u64) {
        self.store.expect_entries(slot, entries);
    }

    /// Sets memory aside for the replays under way, in place of what was set aside before.
    pub fn set_replay_needs(&mut self, needs: ReplayNeeds) {
        self.budget.set_replay_needs(needs);
    }

    /// Whether a replay could add anything, once the cleaner has made room.
    pub fn has_room_for_replay(&self) -> bool {
        self.memory().unreclaimable_bytes() < self.budget.limits().replay_bytes_max()
    }

    /// Whether there would be room for all that is to come, even if none of it replaced anything.
    pub fn has_room_for_all_replays(&self) -> bool {
        self.has_room_beside_replays(0)
    }

    /// Whether there would also be room for so many bytes more.
    pub fn has_room_beside_replays(&self, bytes: usize) -> bool {
        self.budget.has_room_beside_replays(bytes, &self.memory())
    }

    /// Lends the replay what it writes to, and afterwards tells the other parts what has arrived.
    fn with_replay<T>(&mut self, action: impl FnOnce(&mut Replay, &mut Target) -> T) -> T {
        let mut target = Target {
            store: &mut self.store,
            observers: &mut self.observers,
            disk_log: &mut self.disk_log,
            budget: &mut self.budget,
            backpressure: &mut self.backpressure,
        };
        let result = action(&mut self.replay, &mut target);
        let arrivals = self.replay.take_arrivals();
        self.tail.skip_past(arrivals.highest_seq);
        if arrivals.has_tombstone {
            self.sweeper.note_tombstone_replayed();
        }
        result
    }

    // Memory.

    /// The log's accounts as they are now. This takes constant time.
    pub fn usage(&self) -> Usage {
        let (memory, total) = (self.memory(), self.store.index().total());
        Usage {
            live_bytes: memory.store.live_bytes() as u64,
            live_entry_bytes: total.bytes,
            capacity_bytes: memory.limits.capacity_bytes as u64,
            used_bytes: memory.used_bytes() as u64,
            disk_bytes: self.disk_log.bytes() as u64,
            keys: total.keys + self.observers.commits.key_count(SlotRange::ALL),
            keys_expiring: total.keys_expiring,
            keys_expired: self.keys_expired,
        }
    }

    /// The slots that hold anything, in order.
    pub fn slot_sizes(&self) -> Vec<(Slot, Size)> {
        self.store.index().slot_sizes()
    }

    /// What values and index take, and how much more clients may add (rule: room-for-failures).
    pub fn data_and_room_bytes(&self) -> (usize, usize) {
        let memory = self.memory();
        (
            memory.store.value_bytes(),
            self.budget.room_to_grow(&memory),
        )
    }

    /// The part of [`Usage::live_bytes`] that tombstones take.
    pub fn tombstone_bytes(&self) -> usize {
        self.store.footprint().tombstone_bytes
    }

    /// What entries of this size will add to [`Usage::live_bytes`].
    pub fn live_bytes_of(size: Size) -> u64 {
        let index_bytes = size.entries.saturating_mul(ENTRY_BYTES_AVERAGE as u64);
        size.bytes.saturating_add(index_bytes)
    }

    /// What replays have added to [`Usage::live_bytes`] since the log began.
    pub fn replayed_bytes(&self) -> u64 {
        self.replay.added_bytes()
    }

    /// What writes have added to values and index since the log began, less what they have taken
    /// away. Replays and dropped slots do not count.
    pub fn grown_bytes(&self) -> i64 {
        self.budget.grown_bytes()
    }

    /// What is left of the limit on that, if there is one.
    pub fn granted_bytes(&self) -> Option<u64> {
        self.budget.granted_bytes()
    }

    /// Refuses the writes that would take [`Self::grown_bytes`] above this (rule:
    /// room-for-failures).
    pub fn set_grown_bytes_max(&mut self, most: i64) {
        self.budget.set_grown_bytes_max(most);
    }

    /// Sets the same limit, as what values and index would come to if no slots came or went.
    pub fn set_growth_limit(&mut self, live_bytes_max: Option<u64>) {
        (self.budget).set_value_bytes_max(self.store.footprint(), live_bytes_max);
    }

    /// Returns the memory that another thread should make ready and pass to [`Self::page_pool`],
    /// given how much the log is still to grow by replay.
    pub fn order_pages(&mut self, replay_bytes: u64) -> impl Iterator<Item = PageOrder> + use<> {
        let memory = self.memory();
        let pool = self.store.buffers_mut().page_pool();
        pool.order(memory.store.buffer_bytes, memory.free_bytes(), replay_bytes)
    }

    /// Delivers one order of [`Self::order_pages`].
    pub fn page_pool(&mut self, pages: Pages) {
        self.store.buffers_mut().page_pool().deliver(pages);
    }

    #[inline]
    fn memory(&self) -> Memory {
        self.budget.memory(self.store.footprint())
    }

    /// No key or field expires before this. After a key has gone, it takes a sweep for this to rise.
    pub fn first_expiry_ms(&self, calendar: &Calendar) -> u64 {
        let buffers = self.store.buffers().iter();
        let of_fields = self.observers.due.earliest().end_ms(calendar);
        buffers.fold(of_fields, |first, (_, it)| {
            first.min(it.first_expiry_ms(calendar))
        })
    }

    /// [`Self::maintain`] judges dates by this calendar, and leaves the keys that have expired in the last `unconfirmed_ms`.
    pub fn set_expiry_terms(&mut self, calendar: Calendar, unconfirmed_ms: u64) {
        (self.sweeper.calendar, self.sweeper.unconfirmed_ms) = (calendar, unconfirmed_ms);
    }

    /// Whether it has left any since the last call.
    pub fn take_unconfirmed_expiry(&mut self) -> bool {
        std::mem::take(&mut self.sweeper.awaits_jurors)
    }

    // Background work.

    /// While the backups' disks are nearly full, the cleaner frees all that it can of them.
    pub fn set_disks_full(&mut self, are_full: bool) {
        self.merger.set_disks_full(are_full);
        self.observers.commits.are_disks_full = are_full;
    }

    /// Does one short turn of cleaning and expiry. Returns whether there is more to do at once.
    /// An expiry is a write, so nothing expires unless the caller says that the log `may_append`.
    pub fn maintain(&mut self, wall_ms: u64, may_append: bool) -> bool {
        Stopwatch::CleanerTurn.time(|| {
            self.backpressure.set_clock_max(None);
            self.store.buffers_mut().page_pool().now_ms = wall_ms;
            self.budget.repay(self.store.footprint());
            self.observers.captures.forget_idle(wall_ms);
            self.observers.scars.end_holds(Some(wall_ms));
            if self.tail.is_dropping() || self.store.release_dropped() {
                return true;
            }
            if lots::free_some(self) {
                self.sweeper.check_tombstones_again();
                return true;
            }
            let is_forgetting =
                self.observers.orphans.free_forgotten() | self.observers.due.free_forgotten();
            let is_shedding = self.shedder.advance(&mut self.store);
            let write_waits = self.backpressure.take_write_waits();
            let compacted = turns::compaction_turn(self, wall_ms, write_waits);
            let merged = turns::merge_turn(self, wall_ms, write_waits, compacted);
            let wall_ms = wall_ms + u64::from(Mutant::ExpireEarly.is_on()) * 86_400_000;
            let swept = turns::sweep_turn(self, wall_ms, may_append, write_waits);
            let tidied = may_append && self.tidy_turn();
            swept || tidied || compacted || merged || is_shedding || is_forgetting
        })
    }
}

#[cfg(test)]
mod tests;
