//! The end of the log: the head buffer, the sequence numbers, and the records that the backups do
//! not hold yet.

mod expiries;
mod undo;
mod unsaved;

pub use undo::Superseded;
pub(crate) use undo::{Predecessor, Undoing};
pub use unsaved::Appended;

use crate::store::damage::Verify;
use crate::store::patcher::{self, Patcher, Place};
use crate::store::{Buffers, Handle, Location, Observer, Stage, Store};
use expiries::ExpiriesSeen;
use scatterback_format::entry::{Encoded, Entry, SEQ_MAX, Write};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use undo::UndoLog;
use unsaved::{Run, Unsaved};

/// A key that was written more often than this since its last saved write is not worth the search.
const STEPS_BACK_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Tail {
    head: Option<Handle>,
    last_seq: Seq,
    unsaved: Unsaved,
    undo: UndoLog,
    patcher: Patcher,
    expiries_seen: ExpiriesSeen,
    /// While saves are held: how far the backups have come meanwhile.
    held: Option<Seq>,
    /// For each [`Holder`], whether it holds them.
    holders: [bool; 2],
    /// Some of the unsaved records have been undone, and the others are to follow.
    is_dropping: bool,
}

/// Who keeps the records that the backups have confirmed from counting as saved.
#[derive(Clone, Copy)]
pub(crate) enum Holder {
    Reader,
    Clock,
}

/// A state of a slot: the entries up to this number, among its current ones and those that are given.
pub(crate) struct SlotAsOf<'a> {
    pub last_seq: Seq,
    pub replaced: Vec<Encoded<'a>>,
}

impl SlotAsOf<'_> {
    pub fn present(last_seq: Seq) -> Self {
        let replaced = Vec::new();
        SlotAsOf { last_seq, replaced }
    }
}

impl Tail {
    pub fn head(&self) -> Option<Handle> {
        self.head
    }

    pub fn last_seq(&self) -> Seq {
        self.last_seq
    }

    pub fn unsaved(&self) -> &Unsaved {
        &self.unsaved
    }

    /// See [`crate::Log::is_unsaved`].
    pub fn is_unsaved(&self, store: &Store, location: Location) -> bool {
        let buffers = store.buffers();
        match buffers[buffers.unpack(location).0].holds_composites() {
            true => !self.unsaved.is_saved(store.entry(location).seq()),
            false => self.unsaved.contains(buffers, location),
        }
    }

    /// Whether so many more entries can be numbered.
    pub fn has_numbers_for(&self, entries: usize) -> bool {
        self.last_seq.0 + entries as u64 <= SEQ_MAX.0
    }

    pub fn skip_past(&mut self, seq: Seq) {
        self.last_seq = self.last_seq.max(seq.min(SEQ_MAX));
    }

    /// Numbers the writes, which take `bytes` together, and adds them to the head as one record.
    /// Returns its size, which is less if it `may_patch` and does.
    #[inline]
    pub fn append(
        &mut self,
        store: &mut Store,
        observer: &mut impl Observer,
        (slot, assignment): (Slot, AssignmentId),
        (writes, bytes): (&[Write], usize),
        may_patch: bool,
    ) -> usize {
        let head = self.head_with_room(store.buffers_mut(), bytes);
        let (start, first_seq) = (store.buffers()[head].held().end, self.last_seq.next());
        for (number, write) in (1..).zip(writes) {
            let (seq, ends_record) = (self.last_seq.next(), number == writes.len());
            self.last_seq = seq;
            let hash = store.index().hash(slot, write.key);
            store.index().prefetch(hash);
            let place = Place {
                head,
                hash,
                assignment,
                seq,
                ends_record,
            };
            let (old, location) = if may_patch && write.value.len() >= patcher::VALUE_BYTES_MIN {
                let (old, buffers) = (store.find(hash, write.key), store.buffers_mut());
                let composite =
                    old.and_then(|it| self.patcher.push(buffers, place, it.location, write));
                (old, composite.unwrap_or_else(|| place.push(buffers, write)))
            } else {
                // The prefetch has time to work meanwhile.
                let location = place.push(store.buffers_mut(), write);
                (store.find(hash, write.key), location)
            };
            let replaced = old.map(|old| old.location);
            self.undo
                .note(store, slot, (seq, location), replaced, number == 1);
            store.link(hash, old, location, observer);
        }
        let bytes = store.buffers()[head].held().end - start;
        store.buffers_mut().advance_clock(bytes);
        self.unsaved.push(
            slot,
            Run {
                buffer: head,
                range: start..start + bytes,
                first_seq,
                last_seq: self.last_seq,
            },
        );
        bytes
    }

    /// The next append opens another head, and the cleaner may choose this one once it is saved.
    pub fn close_head(&mut self, buffers: &mut Buffers) {
        if let Some(head) = self.head.take() {
            buffers[head].close_head();
        }
    }

    pub fn take_appended(&mut self, buffers: &Buffers, bytes_max: usize) -> Option<Appended> {
        (!self.is_dropping).then(|| self.unsaved.take(buffers, bytes_max))?
    }

    pub fn hold_saves(&mut self, holder: Holder) {
        self.holders[holder as usize] = true;
        self.held.get_or_insert_default();
    }

    pub fn held_up_to(&self) -> Option<Seq> {
        self.held
    }

    pub fn is_held_by(&self, holder: Holder) -> bool {
        self.holders[holder as usize]
    }

    #[inline]
    pub fn release_saves(&mut self, holder: Holder) {
        self.holders[holder as usize] = false;
        if let Some(last_seq) = self.held.take_if(|_| !self.holders.contains(&true)) {
            self.mark_saved(last_seq);
        }
    }

    pub fn mark_saved(&mut self, last_seq: Seq) {
        assert!(
            !self.is_dropping || self.unsaved.is_saved(last_seq),
            "a dropped record is never sent"
        );
        if let Some(held) = &mut self.held {
            *held = last_seq.max(*held);
            return;
        }
        self.unsaved.mark_saved(last_seq);
        self.undo.forget_through(last_seq);
        self.expiries_seen.forget_through(last_seq);
    }

    /// The entry that the key would have if the log ended with its last saved record.
    pub fn get_saved<'a>(
        &self,
        store: &'a Store,
        slot: Slot,
        key: &[u8],
        steps: &mut usize,
    ) -> Result<Option<Entry<'a>>, Superseded> {
        let Some(newest) = store.locate(slot, key) else {
            return Ok(None);
        };
        let saved = self
            .undo
            .last_saved(store, newest, (steps, STEPS_BACK_MAX))
            .map_err(|_| Superseded)?;
        Ok(saved.map(Encoded::decode))
    }

    /// The slot as it would be if the log ended with its last saved record.
    pub fn saved_slot<'a>(
        &'a self,
        store: &'a Store,
        slot: Slot,
    ) -> Result<SlotAsOf<'a>, Superseded> {
        let (mut state, first, last) = (SlotAsOf::present(self.last_seq), slot, slot);
        if self.unsaved.has_write_to(SlotRange { first, last }) {
            let mut unsaved = self.undo.replacements(store).map(|it| store.entry(it.0));
            if let Some(first) = unsaved.find(|it| it.slot() == slot) {
                state.last_seq = Seq(first.verified().seq().0 - 1);
            }
            let versions = self.undo.saved_versions(store, |it| it == slot)?;
            state
                .replaced
                .extend(versions.into_iter().filter_map(|it| it.1));
        }
        Ok(state)
    }

    /// Must have returned true before the cleaner takes these buffers. Each call does a turn's work.
    pub fn release_to_cleaner(&mut self, store: &Store, victims: &[Handle]) -> bool {
        victims.is_empty() || self.undo.copy_from(store, victims)
    }

    /// See [`UndoLog::refers_to`].
    pub fn refers_to(&self, buffers: &Buffers, handle: Handle) -> bool {
        self.undo.refers_to(buffers, handle)
    }

    /// See [`UndoLog::replaced_bytes`].
    pub fn replaced_bytes(&self, buffers: &Buffers, victims: &[Handle]) -> Vec<usize> {
        self.undo.replaced_bytes(buffers, victims)
    }

    /// Whether some records that count as unsaved may be with all three backups.
    pub fn holds_saves(&self) -> bool {
        self.held.is_some_and(|it| !self.unsaved.is_saved(it))
    }

    /// See [`UndoLog::undoings`].
    pub fn undoings(&self, store: &Store) -> impl Iterator<Item = Result<Undoing, Superseded>> {
        self.undo.undoings(store)
    }

    pub fn is_dropping(&self) -> bool {
        self.is_dropping
    }

    /// A head's replicas have no gaps, so nothing can follow the dropped records in their buffer.
    pub fn begin_dropping(&mut self, buffers: &mut Buffers) {
        self.close_head(buffers);
        self.is_dropping = true;
    }

    /// Forgets the last unsaved entry, which the caller must undo. All count as unsaved until none is left.
    pub fn drop_last(&mut self, store: &Store) -> Option<Undoing> {
        let Some(last) = self.undo.undoings(store).next() else {
            (self.unsaved, self.expiries_seen, self.is_dropping) = Default::default();
            return None;
        };
        self.undo.forget_last();
        Some(last.expect("all were found, and nothing has been cleaned since"))
    }

    /// Forgets the unsaved records, which will never be sent. Returns their entries in order, each
    /// with the one that it replaced. They stay in the index.
    pub fn abandon_unsaved(
        &mut self,
        store: &mut Store,
    ) -> Vec<(Location, Result<Option<Location>, Superseded>)> {
        self.close_head(store.buffers_mut());
        let ended = std::mem::take(self);
        self.last_seq = ended.last_seq;
        ended.undo.replacements(store).collect()
    }

    pub fn note_expiry_seen(&mut self, at_ms: u64) {
        if !self.unsaved.is_saved(self.last_seq) {
            self.expiries_seen.add(self.last_seq, at_ms);
        }
    }

    pub fn may_read_saved(&self, wall_ms: u64) -> bool {
        let earliest = self.expiries_seen.earliest_ms();
        earliest.is_none_or(|at_ms| wall_ms < at_ms)
    }

    #[inline]
    fn head_with_room(&mut self, buffers: &mut Buffers, bytes: usize) -> Handle {
        match self.head {
            Some(head) if buffers.has_room(head, bytes) => head,
            _ => {
                self.close_head(buffers);
                *self.head.insert(buffers.open(Stage::Head, bytes))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SlotState;
    use crate::fixture::{ASSIGNMENT, Fixture, SLOT, string};

    fn saved(it: &Fixture) -> Result<Option<&[u8]>, Superseded> {
        let entry = it.tail.get_saved(&it.store, SLOT, b"key", &mut 0)?;
        Ok(entry.map(|entry| entry.value))
    }

    #[test]
    fn records_leave_whole_and_in_order() {
        let mut it = Fixture::new();
        it.append(&[string(b"a", b"1"), string(b"b", b"2")]);
        it.append(&[string(b"c", b"3")]);
        let first = it.tail.take_appended(it.store.buffers(), 1).unwrap();
        let second = it.tail.take_appended(it.store.buffers(), 1).unwrap();
        assert_eq!((first.last_seq, second.last_seq), (Seq(2), Seq(3)));
        assert_eq!(first.range.end, second.range.start);

        it.tail.mark_saved(first.last_seq);
        let unsaved = it.tail.unsaved();
        assert!(unsaved.is_saved(Seq(2)) && !unsaved.is_saved(Seq(3)));
        assert_eq!(unsaved.bytes(), second.range.len());
    }

    #[test]
    #[should_panic(expected = "was never sent")]
    fn a_record_cannot_be_saved_before_it_is_taken() {
        let mut it = Fixture::new();
        it.append(&[string(b"key", b"value")]);
        it.tail.mark_saved(Seq(1));
    }

    #[test]
    fn a_saved_read_steps_back_over_unsaved_writes() {
        let mut it = Fixture::new();
        it.append(&[string(b"key", b"first")]);
        assert_eq!(saved(&it), Ok(None));
        it.save();
        it.append(&[string(b"key", b"second")]);
        it.append(&[string(b"key", b"third")]);
        assert_eq!(saved(&it), Ok(Some(&b"first"[..])));
        it.save();
        assert_eq!(saved(&it), Ok(Some(&b"third"[..])));
    }

    #[test]
    fn a_saved_read_fails_if_the_old_value_has_moved_or_may_not_have_arrived() {
        let mut it = Fixture::new();
        it.set(b"key", b"old");
        let closed = it.close_head();
        it.append(&[string(b"key", b"new")]);
        it.store.buffers_mut()[closed].begin_compaction();
        assert_eq!(saved(&it), Err(Superseded));
        it.store.buffers_mut()[closed].end_compaction(0);
        assert_eq!(saved(&it), Err(Superseded));

        let mut it = Fixture::new();
        it.store.assign(SLOT, ASSIGNMENT, SlotState::Replaying);
        it.append(&[string(b"key", b"new")]);
        assert_eq!(saved(&it), Err(Superseded));
    }
}
