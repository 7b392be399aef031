//! Writes that count together although they take many records (rule: one-record-decides).
//!
//! A *commit* first *stages* its writes. Each replaces its key's entry by an *intent*, which holds
//! both the old version and the new one. Its last record has a hidden *decision*. Whoever meets an
//! intent takes the new version if that decision exists, and otherwise the old one. So no reader
//! waits, and a new owner has nothing to do before it answers.
//!
//! A commit that is no longer running will never be decided. The log then *tidies* up: it replaces
//! each intent by the version that counts, and last deletes the decision.
//!
//! Whatever reads a whole slot is in this file too, since it has to look through the intents.

use super::Log;
use crate::feed::{self, Feed};
use crate::memory::AppendError;
use crate::observers::{CaptureStep, CommitKey, SlotScars, Traces, decision_key};
use crate::store::{PLACE_STEP, SlotState};
use crate::tail::Holder;
use crate::tail::SlotAsOf;
use scatterback_format::entry::{Encoded, Entry, Kind, Write};
use scatterback_format::intent::{Intent, WriteList};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::losses::Losses;
use scatterback_protocol::trail::Changes;
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::sync::Arc;

/// A turn appends a record of about this size, which takes a tenth of a millisecond. Backups would write
/// one of 32 KiB twice, by way of their journals.
const PART_BYTES_MAX: usize = 48 << 10;
/// Other writes are saved after so many such records at most, which take a disk of 100 MB/s 2 ms.
const UNSAVED_PARTS_MAX: usize = 4;
/// A trade leaves a small commit in each of its slots, and a turn tidies up after so many.
const COMMITS_A_TURN: usize = 32;

/// A commit that may yet be decided. Dropping it before that undoes it.
pub struct RunningCommit {
    key: CommitKey,
    decision_key: [u8; 12],
    staged: u64,
    runner: Arc<()>,
}

impl RunningCommit {
    /// What its intents know it by.
    pub fn id(&self) -> u64 {
        self.key.1
    }

    /// What its last record must include. Without intents it needs no decision.
    pub fn decision(&self) -> Option<Write<'_>> {
        (self.staged > 0).then(|| Write {
            kind: Kind::Decision,
            ..Write::tombstone(&self.decision_key)
        })
    }

    /// Adds the intent for a write to a record. `before` is what the key has now, which is no intent.
    pub fn stage(&self, before: Option<Write>, after: Write, record: &mut WriteList) {
        let before = before.unwrap_or(Write::tombstone(after.key));
        assert_ne!(before.kind, Kind::Intent, "intents are never nested");
        let value = Intent::encode(self.id(), [before, after]);
        let intent = Write {
            kind: Kind::Intent,
            value: &value,
            ..Write::tombstone(after.key)
        };
        record.push(intent);
    }

    /// Says that these writes of its own have been appended.
    pub fn note_appended(&mut self, writes: &[Write]) {
        self.staged += writes.iter().filter(|it| it.kind == Kind::Intent).count() as u64;
    }
}

impl Log {
    /// Sets aside so many sequence numbers, and returns the first. Once a later record is saved, no
    /// entry has any of them under any owner, so they serve as ids.
    pub fn reserve_numbers(&mut self, count: u64) -> Seq {
        let first = self.last_seq().next();
        self.skip_past(Seq(self.last_seq().0 + count));
        first
    }

    /// The id for a collection that a job makes, before any of it is appended.
    pub fn new_collection_id(&mut self, slot: Slot) -> Seq {
        let id = self.reserve_numbers(1);
        let has_sources = self.store.index().state(slot) != Some(SlotState::Owned);
        if has_sources && !self.forbidden.iter().any(|it| it.contains(slot)) {
            self.observers.orphans.note_written(slot, id);
        }
        id
    }

    /// Begins a commit, which writes the collections with these ids ahead of their keys.
    pub fn begin_commit(&mut self, slot: Slot, collections: Vec<u64>) -> RunningCommit {
        assert!(collections.is_sorted());
        let (key, runner) = ((slot, self.reserve_numbers(1).0), Arc::new(()));
        let traces = self.observers.commits.all.entry(key).or_default();
        assert!(
            traces.intents == 0 && !traces.is_decided || Mutant::is_any_on(),
            "no two commits have one id"
        );
        (traces.runner, traces.collections) = (Arc::downgrade(&runner), collections);
        RunningCommit {
            key,
            decision_key: decision_key(slot, key.1),
            staged: 0,
            runner,
        }
    }

    /// Whether the commit may be decided: its slot has stayed in this log, and so have all its intents.
    pub fn is_intact(&self, commit: &RunningCommit) -> bool {
        (self.observers.commits.all.get(&commit.key)).is_some_and(|it| {
            it.runner.as_ptr() == Arc::as_ptr(&commit.runner) && it.intents == commit.staged
        })
    }

    /// Whether a running commit is writing this collection, to which no key leads yet.
    pub fn is_written_ahead(&self, slot: Slot, collection: u64) -> bool {
        let mut commits = self.observers.commits.of(slot);
        commits.any(|(_, it)| it.is_running() && it.collections.binary_search(&collection).is_ok())
    }

    /// Whether that is what the key's entry is. It takes a lookup only in a slot that has a commit.
    pub fn is_intent(&self, slot: Slot, key: &[u8]) -> bool {
        self.observers.commits.of(slot).next().is_some()
            && self
                .get(slot, key)
                .is_some_and(|it| it.kind == Kind::Intent)
    }

    /// Whether the key's entry is an intent whose commit may yet be decided.
    pub fn may_yet_change(&self, slot: Slot, key: &[u8]) -> bool {
        let commit = (self.get(slot, key).as_ref().and_then(Intent::of)).map(|it| it.commit);
        commit.is_some_and(|id| {
            let is_promised =
                |it: &Traces| it.is_promised && !self.is_lost(slot, &decision_key(slot, id));
            (self.observers.commits.all.get(&(slot, id)))
                .is_some_and(|it| it.is_running() || is_promised(it))
        })
    }

    /// How many look-ups [`Self::intents`] takes.
    pub fn intent_count(&self, slot: Slot, id: u64) -> usize {
        (self.observers.commits.all.get(&(slot, id))).map_or(0, |it| it.hashes.len())
    }

    /// Keeps a commit that is decided from being tidied, until the result is dropped.
    pub fn keep_intents(&mut self, slot: Slot, id: u64) -> Arc<()> {
        let (keeper, commit) = (Arc::new(()), self.observers.commits.all.entry((slot, id)));
        commit.and_modify(|it| it.runner = Arc::downgrade(&keeper));
        keeper
    }

    /// The intents that some of those look-ups find, perhaps more than once.
    pub fn intents(&self, slot: Slot, id: u64, some: std::ops::Range<usize>) -> Vec<Intent<'_>> {
        let (commit, mut found) = (self.observers.commits.all.get(&(slot, id)), Vec::new());
        for &hash in commit
            .and_then(|it| it.hashes.get(some))
            .unwrap_or_default()
        {
            self.visit_intents((slot, id), hash, |it| found.push(it));
        }
        found
    }

    /// Those of a commit that are at this hash's place in the index.
    fn visit_intents<'a>(
        &'a self,
        (slot, id): CommitKey,
        hash: u32,
        mut visit: impl FnMut(Intent<'a>),
    ) {
        self.store.scan(slot, hash - hash % PLACE_STEP, 1, |entry| {
            if let Some(intent) = Intent::of(&entry.decode()).filter(|it| it.commit == id) {
                visit(intent);
            }
        });
    }

    /// A number that is not below that of the key's last change.
    pub fn last_change(&self, slot: Slot, key: &[u8]) -> Seq {
        match self.store.get(slot, key) {
            None => self.store.newest_removed,
            // It changes with its decision.
            Some(it) if it.kind() == Kind::Intent => self.last_seq(),
            Some(it) => it.seq(),
        }
    }

    /// The highest number that [is saved](Self::is_saved), and that no later entry can get.
    pub fn saved_up_to(&self) -> Seq {
        (self.tail.unsaved().first_seq()).map_or(self.last_seq(), |it| Seq(it.0 - 1))
    }

    /// As [`Self::get`], but gives the version of an intent that counts. All of the slot must be in
    /// memory.
    pub fn get_current(&self, slot: Slot, key: &[u8]) -> Option<Entry<'_>> {
        Some(self.observers.commits.current(self.get(slot, key)?))
    }

    /// As [`Self::scan`], but an entry whose key has the [`crate::hidden_tag`] is not read, and is
    /// visited as `None`. That takes next to no time. Others are as [`Self::get_current`] gives them.
    pub fn scan_visible<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Option<Entry<'a>>),
    ) -> Option<u32> {
        let current = |it: Encoded<'a>| self.observers.commits.current(it.decode());
        (self.store).scan_visible(slot, cursor, count, |it| visit(it.map(current)))
    }

    /// As [`Self::scan_visible`], but no checksum is checked, and an intent is given as it is. So it is quick however
    /// large the values are, and good only for statistics.
    pub fn skim<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        visit: impl FnMut(Option<Encoded<'a>>),
    ) -> Option<u32> {
        self.store.skim(slot, cursor, count, visit)
    }

    /// Takes the first step through a slot, or returns `None` if too many captures are open. All of the slot
    /// must be in memory. It is given out as it was at the number that is returned, and may be shown only once
    /// that is saved. It is for a [`crate::Cutter`], and leaves out unsaved writes if it can.
    pub fn begin_capture(&mut self, slot: Slot, wall_ms: u64) -> Option<(CaptureStep, Seq)> {
        let (state, seq) = match self.tail.saved_slot(&self.store, slot) {
            Ok(saved) => (saved, self.saved_up_to()),
            _ => (SlotAsOf::present(self.last_seq()), self.last_seq()),
        };
        let step =
            (self.observers.captures).begin(&self.store, slot, state, Vec::new(), wall_ms)?;
        Some((step, seq))
    }

    /// The same as of the present, for a copy that the feed is to follow. It has the outcomes of the slot's promises in
    /// their place, so its last step [waits for those](Self::is_capture_in_doubt).
    pub fn begin_capture_for_feed(&mut self, slot: Slot, wall_ms: u64) -> Option<CaptureStep> {
        let (first, last) = (slot, slot);
        let promises = feed::open_promises(self, SlotRange { first, last });
        let promised = promises.map(|(_, id)| decision_key(slot, id)).collect();
        let state = SlotAsOf::present(self.last_seq());
        (self.observers.captures).begin(&self.store, slot, state, promised, wall_ms)
    }

    /// Whether the capture has nothing more to give until a trade has ended.
    pub fn is_capture_in_doubt(&self, slot: Slot, cursor: u64) -> bool {
        self.observers.captures.is_in_doubt(slot, cursor)
    }

    /// See [`crate::feed`].
    #[inline]
    pub fn feed(&self) -> &Feed {
        &self.observers.feed
    }

    /// The same, to change its setting or its clock.
    #[inline]
    pub fn feed_mut(&mut self) -> &mut Feed {
        &mut self.observers.feed
    }

    /// Until [`Self::release_saves`], no further record counts as saved, as if the backups' answers were late.
    pub fn hold_saves(&mut self) {
        self.tail.hold_saves(Holder::Reader);
    }

    /// Catches up with what the backups have confirmed since [`Self::hold_saves`].
    pub fn release_saves(&mut self) {
        self.tail.release_saves(Holder::Reader);
    }

    /// No key has changed between this number and [`Self::saved_up_to`].
    pub fn last_saved_change(&self) -> Seq {
        self.saved_up_to().min(self.observers.captures.last_change)
    }

    /// Returns `None` if the capture has been dropped, or the cursor has been used before.
    pub fn continue_capture(
        &mut self,
        slot: Slot,
        cursor: u64,
        wall_ms: u64,
    ) -> Option<CaptureStep> {
        (self.observers.captures).resume(&self.store, slot, cursor, wall_ms)
    }

    /// Some of what has been saved in these slots since `after`. The log keeps that only from the first such call
    /// on.
    pub fn read_trail(&mut self, slots: SlotRange, after: Seq, wall_ms: u64) -> Changes {
        let span = (after, self.saved_up_to(), self.last_seq());
        self.observers.captures.read_trail(slots, span, wall_ms)
    }

    /// Counts expired keys too, until they are reclaimed.
    pub fn key_count(&self, slot: Slot) -> u64 {
        let (first, last) = (slot, slot);
        self.store.index().key_count(slot)
            + self.observers.commits.key_count(SlotRange { first, last })
    }

    /// About how large the records are that stage a commit, or tidy up after it.
    pub fn part_bytes(&self) -> usize {
        PART_BYTES_MAX.min(self.record_bytes_max() / 16)
    }

    /// Whether another such record would hold up other writes only briefly.
    pub fn has_few_unsaved(&self) -> bool {
        self.unsaved_bytes() < (UNSAVED_PARTS_MAX - 1) * self.part_bytes()
    }

    /// See [`Self::set_disks_full`].
    pub fn are_disks_full(&self) -> bool {
        self.observers.commits.are_disks_full
    }

    /// Whether one may be appended. One at a time always may, so that other writes cannot keep it out.
    pub fn takes_part(&self) -> bool {
        self.has_few_unsaved() || self.is_saved(self.observers.commits.last_write)
    }

    /// Appends such a record. See [`Self::append_removal`] for what it means that it `only_removes`.
    pub fn append_part(
        &mut self,
        slot: Slot,
        writes: &[Write],
        only_removes: bool,
    ) -> Result<Seq, AppendError> {
        self.are_sizes_checked = true;
        let appended = match only_removes {
            true => self.append_removal(slot, writes),
            false => self.append(slot, writes),
        };
        self.are_sizes_checked = false;
        appended.inspect(|&seq| self.observers.commits.last_write = seq)
    }

    /// The slots and ids of the commits that wait for another slot's verdict.
    pub fn promises(&self, slots: SlotRange) -> impl Iterator<Item = (Slot, u64)> {
        let commits = self.observers.commits.within(slots);
        commits.filter(|it| it.1.is_promised).map(|it| *it.0)
    }

    /// Whether such a commit counts, if that is known although it could not be written.
    pub fn outcome(&self, slot: Slot, id: u64) -> Option<bool> {
        self.observers.commits.all.get(&(slot, id))?.outcome
    }

    /// Lets readers go by an outcome that is final. The promise stays until it can be replaced.
    pub fn note_outcome(&mut self, slot: Slot, id: u64, counts: bool) {
        let commit = self.observers.commits.all.entry((slot, id));
        commit.and_modify(|it| it.outcome = Some(counts));
        // For `last_change`.
        self.reserve_numbers(1);
    }

    /// Those that the node's map shows.
    #[inline]
    pub fn losses(&self) -> &Losses {
        &self.observers.commits.losses
    }

    /// To be called whenever they change.
    pub fn set_losses(&mut self, losses: Losses) {
        self.observers.commits.losses = losses;
    }

    /// None if the slot has none (rule: scars-refuse-what-is-lost).
    #[inline]
    pub fn scars(&self, slot: Slot) -> Option<&SlotScars> {
        self.observers.scars.of(slot)
    }

    /// How many slots have any.
    pub fn scarred_slots(&self) -> usize {
        self.observers.scars.slot_count()
    }

    /// The key's `entry`, or one of [`Kind::Lost`] without a key if a scar covers it.
    #[inline]
    pub fn unless_lost<'a>(
        &self,
        slot: Slot,
        key: &[u8],
        entry: Option<Entry<'a>>,
    ) -> Option<Entry<'a>> {
        match self
            .observers
            .scars
            .cover(slot, key, entry.map(|it| it.seq))
        {
            true => Some(Entry::lost(slot)),
            false => entry,
        }
    }

    /// Whether a scar covers the key, or the decision of its intent. All of the slot must be in memory.
    pub fn is_lost(&self, slot: Slot, key: &[u8]) -> bool {
        let entry = self.unless_lost(slot, key, self.get(slot, key));
        let is_lost = |it: Entry| it.kind == Kind::Lost;
        entry.is_some_and(|it| match Intent::of(&it) {
            None => is_lost(it),
            Some(intent) => {
                self.is_lost(slot, &decision_key(slot, intent.commit))
                    || is_lost(self.observers.commits.current(it))
            }
        })
    }

    /// Gives a slot with scars [`Gap::Ending`](super::Gap::Ending) for some seconds, under this id.
    pub fn hold_scars(&mut self, slot: Slot, id: Seq, wall_ms: u64) {
        self.observers.scars.hold(slot, id, wall_ms);
    }

    /// That id, for as long as the hold is unbroken.
    #[inline]
    pub fn hold_on_scars(&self, slot: Slot) -> Option<Seq> {
        self.observers.scars.hold_on(slot)
    }

    /// The slots and keys of all verdicts.
    pub fn verdicts(&self) -> impl Iterator<Item = &(Slot, Vec<u8>)> {
        self.observers.commits.verdicts.iter()
    }

    /// Whether there are any promises or verdicts.
    #[inline]
    pub fn has_trades(&self) -> bool {
        self.promises(SlotRange::ALL).next().is_some() || self.verdicts().next().is_some()
    }

    /// Whether any commit in these slots is running, or has not been tidied up after.
    pub fn has_commits(&self, slots: SlotRange) -> bool {
        self.observers.commits.within(slots).next().is_some()
    }

    /// For the check after an accepted loss. Takes one step in tidying up after such a commit, even if
    /// it is running, and lets `amend` change what an intent is replaced by. Returns the record.
    pub fn tidy_after_loss(
        &mut self,
        slots: SlotRange,
        amend: fn(Slot, Write) -> Write,
    ) -> Result<WriteList, AppendError> {
        let first = self.observers.commits.within(slots).next().map(|it| *it.0);
        first.map_or(Ok(WriteList::default()), |commit| self.tidy(commit, amend))
    }

    /// The same for a commit whose verdict is lost. Returns false if it has to be called again. The promise goes
    /// last, and an intent that came back after that would pass for an aborted one.
    pub fn give_up_promise(
        &mut self,
        slot: Slot,
        id: u64,
        amend: fn(Slot, Write) -> Write,
    ) -> bool {
        while self.observers.commits.all.contains_key(&(slot, id)) {
            if !self.is_whole(slot)
                || !self.takes_part()
                || feed::interrupt(self, slot).is_err()
                || self.tidy((slot, id), amend).is_err()
            {
                return false;
            }
        }
        true
    }

    /// Tidies up after a small commit that has just been settled, so that all its records share one sync.
    pub fn tidy_at_once(&mut self, slot: Slot, id: u64) {
        let may_tidy = |log: &Log| {
            (log.observers.commits.all.get(&(slot, id)))
                .is_some_and(|it| log.may_tidy((slot, id), it))
                && log.has_few_unsaved()
        };
        while may_tidy(self) && self.tidy((slot, id), |_, write| write).is_ok() {}
    }

    /// Tidying takes room on the disks before it frees any. Full disks have that only for what frees much, as for
    /// any removal. And it makes an entry newer, which would lead it out from under a scar.
    fn may_tidy(&self, (slot, id): CommitKey, commit: &Traces) -> bool {
        let is_scarred = self.scars(slot).is_some_and(|it| Seq(id) < it.bound());
        !commit.is_running()
            && (!is_scarred || Mutant::TidyUnderScar.is_on())
            && !commit.is_promised
            && (!self.observers.commits.are_disks_full || commit.holds_much_garbage())
            && self.is_whole(slot)
    }

    /// Whether all of the slot is in memory, and any later owner will find the same. After a loss, the next owner may
    /// find less than this one has, and must still see the intents.
    pub fn is_whole(&self, slot: Slot) -> bool {
        let is_replaying = self.store.index().state(slot) == Some(SlotState::Replaying);
        (!is_replaying || Mutant::TidyDuringReplay.is_on()) && self.gap(slot).is_none()
    }

    /// Returns whether there is more to do at once.
    pub(super) fn tidy_turn(&mut self) -> bool {
        if !self.takes_part() {
            return false;
        }
        let commits = self.observers.commits.all.iter();
        let ended = commits.filter(|&(&commit, it)| self.may_tidy(commit, it));
        let ended = Vec::from_iter(ended.map(|it| *it.0).take(COMMITS_A_TURN));
        let unsaved_max = self.unsaved_bytes() + self.part_bytes() / 2;
        for &commit in &ended {
            if self.unsaved_bytes() <= unsaved_max && self.tidy(commit, |_, write| write).is_err() {
                return false;
            }
        }
        !ended.is_empty()
    }

    /// Replaces some of a commit's intents. If it has none, deletes its decision and forgets it.
    fn tidy(
        &mut self,
        commit @ (slot, id): CommitKey,
        amend: fn(Slot, Write) -> Write,
    ) -> Result<WriteList, AppendError> {
        let traces = &self.observers.commits.all[&commit];
        let (mut record, mut left) = (WriteList::default(), traces.hashes.len());
        let is_done = traces.intents == 0 || Mutant::DropDecisionEarly.is_on() && traces.is_decided;
        assert!(is_done || left > 0, "every intent is listed");
        let lowest = left.saturating_sub(self.part_bytes().div_ceil(256));
        while !is_done && left > lowest && record.bytes() < self.part_bytes() {
            let (hash, mut has_more) = (traces.hashes[left - 1], false);
            self.visit_intents(commit, hash, |intent| {
                let write = amend(slot, intent.current(traces.is_decided).into());
                if record.bytes() == 0
                    || record.bytes() + write.encoded_bytes() <= self.part_bytes()
                {
                    record.push(write);
                } else {
                    has_more = true;
                }
            });
            if has_more {
                break;
            }
            left -= 1;
        }
        if is_done && (traces.is_decided || traces.is_promised) {
            record.push(Write::tombstone(&decision_key(slot, id)));
        } else if !is_done && !traces.is_decided {
            Mark::CommitUndone.hit();
        }
        self.append_part(slot, &record.iter().collect::<Vec<_>>(), true)?;
        let commits = &mut self.observers.commits.all;
        let traces = commits.get_mut(&commit).expect("it was just found");
        traces.hashes.truncate(left);
        if is_done && traces.intents == 0 {
            // They were passed over while it ran, and it may not have given them keys.
            (self.observers.orphans).add_new(slot, std::mem::take(&mut traces.collections));
            commits.remove(&commit);
        }
        Ok(record)
    }
}
