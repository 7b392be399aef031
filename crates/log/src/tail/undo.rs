//! An undo log, for reading a key as it was before its unsaved writes.
//!
//! Nobody has been told of an unsaved write, so a reader may be put before it, and need not wait.
//! Each such write therefore notes what it replaced. That entry is garbage, so it is copied aside
//! if the cleaner comes to its buffer. Snapshots use those copies, and a read waits.
//!
//! The same notes serve to drop the unsaved writes (rule: stranded-writes-are-dropped).

use crate::store::damage::{self, Verify};
use crate::store::{BufferId, Buffers, Chain, Handle, Location, SlotState, Store};
use scatterback_format::entry::Encoded;
use scatterback_probes::Mutant;
use scatterback_protocol::{Seq, Slot};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// This memory is not part of the log's.
const COPIED_BYTES_MAX: usize = 64 << 20;
const COPIED_BYTES_A_TURN: usize = 1 << 20;

/// The key's last saved entry is no longer to be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded;

#[derive(Default)]
pub(super) struct UndoLog {
    /// One for each unsaved entry, in order.
    notes: VecDeque<Replacement>,
    copies: Copies,
}

/// Saved entries that the cleaner may have destroyed, by the numbers of those that have replaced them.
#[derive(Default)]
struct Copies {
    entries: BTreeMap<Seq, Arc<SavedCopy>>,
    bytes: usize,
}

pub struct SavedCopy {
    entry: Box<[u8]>,
    /// The buffers whose replicas hold it.
    pub chain: Chain,
    /// Or rather, it was squeezed out of its buffer before that had any (rule: copies-come-in-lots).
    pub is_lost_on_disk: bool,
}

impl SavedCopy {
    pub fn entry(&self) -> Encoded<'_> {
        (Encoded::parse(&self.entry).unwrap_or_else(|_| damage::stop())).verified()
    }

    pub fn bytes(&self) -> usize {
        self.entry.len()
    }
}

impl Copies {
    fn add(&mut self, by: Seq, buffers: &Buffers, location: Location) {
        let entry = buffers.entry(location).bytes();
        if self.bytes + entry.len() <= COPIED_BYTES_MAX && !self.entries.contains_key(&by) {
            self.bytes += entry.len();
            let copy = SavedCopy {
                entry: entry.into(),
                chain: buffers.holders(location),
                is_lost_on_disk: buffers[buffers.unpack(location).0].is_loose()
                    && !Mutant::ReviveUncopiedEntry.is_on(),
            };
            self.entries.insert(by, Arc::new(copy));
        }
    }

    fn get(&self, by: Seq) -> Result<&Arc<SavedCopy>, Superseded> {
        self.entries.get(&by).ok_or(Superseded)
    }
}

/// How to take back one unsaved entry.
pub struct Undoing {
    pub location: Location,
    pub begins_record: bool,
    pub predecessor: Predecessor,
}

/// What its key had before.
pub enum Predecessor {
    Nothing,
    InPlace(Location),
    Copied(Arc<SavedCopy>),
}

/// An unsaved entry, and what its key had before.
struct Replacement {
    seq: Seq,
    location: Location,
    begins_record: bool,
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
    fn find(self, buffers: &Buffers) -> Result<Option<Location>, Superseded> {
        let is_unmoved = |buffer, compactions| {
            let buffer = buffers.get(buffer);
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
        begins_record: bool,
    ) {
        let is_replaying = store.index().state(slot) == Some(SlotState::Replaying);
        let before = match old {
            _ if is_replaying && !Mutant::SavedReadTrustsReplay.is_on() => Before::Unknown,
            None => Before::Nothing,
            Some(location) => {
                let buffer = &store.buffers()[store.buffers().unpack(location).0];
                if buffer.is_being_cleaned() {
                    self.copies.add(seq, store.buffers(), location);
                }
                Before::Entry {
                    location,
                    buffer: buffer.id(),
                    compactions: buffer.compactions(),
                }
            }
        };
        self.notes.push_back(Replacement {
            seq,
            location,
            begins_record,
            before,
        });
    }

    pub fn forget_through(&mut self, saved: Seq) {
        self.notes
            .drain(..self.notes.partition_point(|it| it.seq <= saved));
        for (_, copy) in self.copies.entries.extract_if(..=saved, |_, _| true) {
            self.copies.bytes -= copy.bytes();
        }
    }

    /// Copies what unsaved writes have replaced in these buffers. Returns false if that takes another turn.
    pub fn copy_from(&mut self, store: &Store, victims: &[Handle]) -> bool {
        let most = self.copies.bytes + COPIED_BYTES_A_TURN;
        for note in &self.notes {
            if let Before::Entry { location, .. } = note.before
                && victims.contains(&store.buffers().unpack(location).0)
                && note.before.find(store.buffers()).is_ok()
            {
                self.copies.add(note.seq, store.buffers(), location);
                if self.copies.bytes > most {
                    return false;
                }
            }
        }
        true
    }

    /// Whether an unsaved write has replaced an entry that is still in this buffer.
    pub fn refers_to(&self, buffers: &Buffers, handle: Handle) -> bool {
        let mut replaced = self
            .notes
            .iter()
            .filter_map(|it| it.before.find(buffers).ok()?);
        replaced.any(|it| buffers.unpack(it).0 == handle)
    }

    /// Steps back from a key's newest entry, at `location`, to the last that is saved. If that is no longer in the
    /// log, returns the number of the one that has replaced it.
    pub fn last_saved<'a>(
        &self,
        store: &'a Store,
        mut location: Location,
        (steps, steps_max): (&mut usize, usize),
    ) -> Result<Option<Encoded<'a>>, Seq> {
        for _ in 0..steps_max {
            // An entry that is passed over is not checked. If its number were damaged, no note would
            // match it, and so it would be checked as the one to return.
            let entry = store.entry(location);
            let Some(before) = self.before(entry.seq(), location) else {
                return Ok(Some(entry.verified()));
            };
            match before
                .find(store.buffers())
                .map_err(|Superseded| entry.seq())?
            {
                Some(earlier) => location = earlier,
                None => return Ok(None),
            }
            *steps += 1;
        }
        Err(store.entry(location).seq())
    }

    /// For each key of the `wanted` slots whose newest entry is unsaved: where that is, and the last that is saved.
    pub fn saved_versions<'a>(
        &'a self,
        store: &'a Store,
        wanted: impl Fn(Slot) -> bool,
    ) -> Result<Vec<(Location, Option<Encoded<'a>>)>, Superseded> {
        let is_newest = |&it: &Location| {
            wanted(store.entry(it).slot()) && store.find_live(store.start_lookup(it)).is_some()
        };
        let newest = self.notes.iter().map(|it| it.location).filter(is_newest);
        let with_saved = |it| {
            let saved = self.last_saved(store, it, (&mut 0, usize::MAX));
            let copy = |by| self.copies.get(by).map(|it| Some(it.entry()));
            Ok((it, saved.or_else(copy)?))
        };
        newest.map(with_saved).collect()
    }

    /// Each unsaved entry in order, with the one that it replaced.
    pub fn replacements(
        &self,
        store: &Store,
    ) -> impl Iterator<Item = (Location, Result<Option<Location>, Superseded>)> {
        self.notes
            .iter()
            .map(|it| (it.location, it.before.find(store.buffers())))
    }

    /// For each unsaved entry, from the last to the first.
    pub fn undoings(&self, store: &Store) -> impl Iterator<Item = Result<Undoing, Superseded>> {
        self.notes.iter().rev().map(|note| {
            let predecessor = match note.before.find(store.buffers()) {
                Ok(found) => found.map_or(Predecessor::Nothing, Predecessor::InPlace),
                Err(Superseded) => Predecessor::Copied(self.copies.get(note.seq)?.clone()),
            };
            Ok(Undoing {
                location: note.location,
                begins_record: note.begins_record,
                predecessor,
            })
        })
    }

    pub fn forget_last(&mut self) {
        let copy = (self.notes.pop_back()).and_then(|it| self.copies.entries.remove(&it.seq));
        self.copies.bytes -= copy.map_or(0, |it| it.bytes());
    }

    /// How much more a merge of each of these buffers would write, were it not for the unsaved writes.
    pub fn replaced_bytes(&self, buffers: &Buffers, victims: &[Handle]) -> Vec<usize> {
        let mut sums = vec![0; victims.len()];
        let in_place = self
            .notes
            .iter()
            .filter_map(|it| it.before.find(buffers).ok()?);
        let in_place = in_place.map(|it| (buffers.holders(it), buffers.entry(it).len()));
        let copied = self
            .copies
            .entries
            .values()
            .map(|it| (it.chain, it.bytes()));
        for (chain, bytes) in in_place.chain(copied).take_while(|_| victims.len() > 1) {
            let places = chain
                .handles()
                .filter_map(|it| victims.iter().position(|&at| at == it));
            places.for_each(|at| sums[at] += bytes);
        }
        sums
    }

    /// Returns `None` if the entry is saved. Its number alone cannot tell, because a replayed entry
    /// was numbered by another log.
    fn before(&self, seq: Seq, location: Location) -> Option<Before> {
        // The numbers have gaps only where a takeover has skipped some.
        let guess = self
            .notes
            .get(seq.0.checked_sub(self.notes.front()?.seq.0)? as usize);
        let found = match guess.filter(|it| it.seq == seq) {
            Some(found) => found,
            None => &self.notes[self.notes.binary_search_by_key(&seq, |it| it.seq).ok()?],
        };
        (found.location == location).then_some(found.before)
    }
}
