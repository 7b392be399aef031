//! The entries in memory: the buffers that hold them, and the index that finds them.
//!
//! An entry is *live* while the index refers to it, and garbage afterwards. Each buffer counts its
//! live entries, so the index and the buffers must change together. [`Store`] owns both, and lends
//! the index out only for reading.

mod buffer;
mod buffers;
mod chain;
pub(crate) mod damage;
mod dead_tombstones;
mod image;
mod index;
pub(crate) mod meter;
mod page_pool;
mod parts;
pub(crate) mod patcher;
mod region;
mod table;

pub use buffer::BufferId;
pub(crate) use buffer::{Buffer, Stage};
pub(crate) use buffers::{Buffers, Handle, Location};
pub(crate) use chain::Chain;
pub(crate) use dead_tombstones::SlotGroup;
pub(crate) use index::{ENTRY_BYTES_AVERAGE, Found, Index, KeyHash, Tally};
pub use index::{PLACE_STEP, SlotState, hidden_tag};
pub use region::prefetch;

use crate::Config;
use crate::memory::Footprint;
use crate::turn::Turn;
use damage::Verify;
use region::prefetch_lines;
use scatterback_format::entry::{Encoded, Entry, Kind, Write};
use scatterback_protocol::{AssignmentId, Seq, Slot};
use std::ops::Range;
use table::Table;

const PREFETCH_KEYS: usize = 16;
/// So many cache lines are all of a small entry, and so many of a page.
const SMALL_LINES: usize = 3;
const PEEKED_LINES: usize = 12;

pub(crate) struct Store {
    buffers: Buffers,
    index: Index,
    /// The index tables of dropped slots. Their entries still count as live in their buffers.
    dropped: Vec<Table>,
    block_sums: parts::BlockSums,
    /// No entry that was removed from the index had a higher number.
    pub newest_removed: Seq,
    /// None while there are no quotas.
    pub meter: Option<Box<meter::Meter>>,
    /// Of the definitions that they are from.
    pub meter_revision: u64,
}

/// Is told of each entry that is about to become the newest of its key.
pub(crate) trait Observer {
    fn observe(&mut self, hash: KeyHash, old: Option<Encoded>, new: Encoded);
}

/// An entry that a walk through a buffer has met, and that may be live or garbage.
/// [`Store::find_live`] tells which.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub hash: KeyHash,
    pub location: Location,
    pub bytes: usize,
}

impl Store {
    pub fn new(config: Config) -> Store {
        let buffers = Buffers::new(config.memory_bytes, config.segment_bytes);
        Store {
            index: Index::new(config.hash_seed, buffers.location_bits()),
            buffers,
            dropped: Vec::new(),
            block_sums: Default::default(),
            newest_removed: Seq(0),
            meter: None,
            meter_revision: 0,
        }
    }

    #[inline]
    pub fn index(&self) -> &Index {
        &self.index
    }

    #[inline]
    pub fn buffers(&self) -> &Buffers {
        &self.buffers
    }

    /// The methods that make an entry live or dead are private to this module, so the borrower
    /// cannot put the buffers at odds with the index.
    #[inline]
    pub fn buffers_mut(&mut self) -> &mut Buffers {
        &mut self.buffers
    }

    #[inline]
    pub fn footprint(&self) -> Footprint {
        let total = self.index.total();
        Footprint {
            entry_bytes: total.bytes as usize,
            tombstone_bytes: total.tombstone_memory_bytes(),
            change_bytes: total.change_bytes as usize,
            index_bytes: self.index.memory_bytes(),
            index_average_bytes: self.index.average_bytes(),
            buffer_bytes: self.buffers.held_bytes(),
            composite_garbage: self.buffers.composite_garbage(),
            unfolded_bytes: self.buffers.unfolded_bytes(),
            dead_key_bytes: self.buffers.dead_key_bytes(),
            tombstones_must_stay: !self.index.all_owned(),
        }
    }

    // Slots.

    pub fn assign(&mut self, slot: Slot, assignment: AssignmentId, state: SlotState) {
        if let (Some(meter), None) = (&mut self.meter, self.index.state(slot)) {
            meter.note_slot(slot, 1);
        }
        self.index.assign(slot, assignment, state);
    }

    /// Forgets the slot at once. Its entries become garbage in [`Self::release_dropped`].
    pub fn unassign(&mut self, slot: Slot) {
        if let (Some(meter), Some(_)) = (&mut self.meter, self.index.state(slot)) {
            meter.note_slot(slot, -1);
        }
        self.dropped.extend(self.index.unassign(slot));
    }

    /// Whether [`Self::release_dropped`] has work left.
    pub fn has_dropped(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Counts some entries of dropped slots as garbage, and returns whether there were any. No
    /// cleaning may be done until this returns false.
    pub fn release_dropped(&mut self) -> bool {
        let had_dropped = !self.dropped.is_empty();
        let mut turn = Turn::shortest();
        while let Some(table) = self.dropped.pop_if(|_| !turn.is_over()) {
            for (_, location) in table.iter_from(None) {
                self.buffers.mark_dead(location, None);
                turn.look_up(1);
            }
            turn.look_up(1);
        }
        had_dropped
    }

    /// Frees one buffer or one table of a store that has no slots, and will never be used again.
    /// Returns about how much memory that was, or `None` if nothing is left.
    pub fn dismantle(&mut self) -> Option<usize> {
        (self.buffers.dismantle()).or_else(|| Some(self.dropped.pop()?.memory_bytes()))
    }

    /// Prepares the index for a replay that will bring the slot to about so many entries.
    pub fn expect_entries(&mut self, slot: Slot, entries: u64) {
        if entries > 0 && self.index.assignment(slot).is_some() {
            let entries = entries.try_into().unwrap_or(u32::MAX);
            self.index.expect(slot, entries);
        }
    }

    // Reading.

    /// The entry's checksum is not checked: see [`Verify`].
    #[inline]
    pub fn entry(&self, location: Location) -> Encoded<'_> {
        self.buffers.entry(location)
    }

    #[inline]
    pub fn find(&self, hash: KeyHash, key: &[u8]) -> Option<Found> {
        self.index.find(hash, |it| has_key(self.entry(it), key))
    }

    /// Where the key's newest entry is.
    #[inline]
    pub fn locate(&self, slot: Slot, key: &[u8]) -> Option<Location> {
        Some(self.find(self.index.hash(slot, key), key)?.location)
    }

    /// The key's newest entry, with its checksum checked.
    #[inline]
    pub fn get(&self, slot: Slot, key: &[u8]) -> Option<Encoded<'_>> {
        Some(self.get_located(slot, key)?.0)
    }

    #[inline(always)]
    pub fn get_located(&self, slot: Slot, key: &[u8]) -> Option<(Encoded<'_>, Location)> {
        let mut last = None;
        let is_its = |it| has_key(*last.insert(self.entry(it)), key);
        let found = self.index.find(self.index.hash(slot, key), is_its)?;
        Some((last?.verified(), found.location))
    }

    /// See [`crate::Log::get_part`].
    pub fn get_part(
        &self,
        slot: Slot,
        key: &[u8],
        part: Range<usize>,
    ) -> Option<(Entry<'_>, usize)> {
        let entry = self.entry(self.locate(slot, key)?);
        let checked_bytes = self.block_sums.verify(entry, part);
        Some((entry.decode(), checked_bytes))
    }

    /// Visits about `count` of the slot's live entries from the hash `cursor` on, and returns the
    /// hash to go on from.
    pub fn scan<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Encoded<'a>),
    ) -> Option<u32> {
        self.index.scan(slot, cursor, count, |_, location| {
            visit(self.entry(location).verified())
        })
    }

    /// As [`Self::scan`], but an entry with a hidden key is not read, and is visited as `None`.
    pub fn scan_visible<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Option<Encoded<'a>>),
    ) -> Option<u32> {
        self.skim(slot, cursor, count, |it| visit(it.map(|it| it.verified())))
    }

    /// As [`Self::scan_visible`], but checks no checksum.
    pub fn skim<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Option<Encoded<'a>>),
    ) -> Option<u32> {
        let hidden_bit = self.index.hidden_bit();
        // So that their cache misses overlap.
        self.index.scan(
            slot,
            cursor,
            count.min(4 * PREFETCH_KEYS),
            |hash, location| {
                if hash & hidden_bit == 0 {
                    prefetch_lines(self.buffers.bytes_at(location), 0..SMALL_LINES);
                }
            },
        );
        self.index.scan(slot, cursor, count, |hash, location| {
            visit((hash & hidden_bit == 0).then(|| self.entry(location)))
        })
    }

    /// The size of the values that these writes would turn into garbage.
    pub fn replaced_bytes(&self, slot: Slot, writes: &[Write]) -> usize {
        let locate = |write: &Write| self.locate(slot, write.key);
        let mut replaced: Vec<_> = writes.iter().filter_map(locate).collect();
        replaced.sort_unstable_by_key(|location| location.0);
        replaced.dedup();
        let entries = replaced.into_iter().map(|location| self.entry(location));
        entries
            .filter(|entry| entry.kind() != Kind::Tombstone)
            .map(|entry| entry.len())
            .sum()
    }

    /// A lookup is a chain of cache misses. This takes each step for all the keys, so that their
    /// misses overlap.
    pub fn prefetch<'k>(&self, keys: impl Iterator<Item = (Slot, &'k [u8])>) {
        let mut keys = keys.peekable();
        while keys.peek().is_some() {
            self.guess_all(&mut keys);
        }
    }

    /// As [`Self::prefetch`], and then visits what is probably each key's entry.
    pub fn peek<'a, 'k>(
        &'a self,
        mut keys: impl ExactSizeIterator<Item = (Slot, &'k [u8])>,
        mut visit: impl FnMut(usize, Encoded<'a>),
    ) {
        for first in (0..keys.len()).step_by(PREFETCH_KEYS) {
            let (starts, mut entries) = (self.guess_all(&mut keys), [None; PREFETCH_KEYS]);
            for (entry, start) in entries.iter_mut().zip(starts) {
                *entry = Encoded::parse(start).ok();
                prefetch_lines(entry.map_or(&[], Encoded::bytes), SMALL_LINES..PEEKED_LINES);
            }
            for (position, entry) in (first..).zip(entries) {
                entry.inspect(|&it| visit(position, it));
            }
        }
    }

    /// Takes the next few keys, and starts loading what are probably their entries. Returns the memory from each on.
    #[inline]
    fn guess_all<'k>(
        &self,
        keys: &mut impl Iterator<Item = (Slot, &'k [u8])>,
    ) -> [&[u8]; PREFETCH_KEYS] {
        let (mut hashes, mut starts) = ([None; PREFETCH_KEYS], [&[][..]; PREFETCH_KEYS]);
        for (hash, (slot, key)) in hashes.iter_mut().zip(keys) {
            *hash = Some(self.index.hash(slot, key));
        }
        let hashes = hashes.iter().map_while(|&it| it);
        hashes.clone().for_each(|it| self.index.prefetch(it));
        for (start, hash) in starts.iter_mut().zip(hashes) {
            *start = self.guess(hash).map_or(&[], |it| self.buffers.bytes_at(it));
        }
        (starts.iter()).for_each(|it| prefetch_lines(it, 0..SMALL_LINES));
        starts
    }

    /// Starts loading what is probably the entry with this hash. The index should have been prefetched.
    pub fn prefetch_entry(&self, hash: KeyHash) {
        let start = self.guess(hash).map(|it| self.buffers.bytes_at(it));
        prefetch_lines(start.unwrap_or_default(), 0..PEEKED_LINES);
    }

    /// The first entry with this hash, whatever its key.
    #[inline]
    fn guess(&self, hash: KeyHash) -> Option<Location> {
        Some(self.index.find(hash, |_| true)?.location)
    }

    // Writing.

    /// Adds an entry of `bytes`, which `fill` writes, to the end of a buffer. The caller must pass
    /// it to [`Self::link`]. These are two steps so that a prefetch of the index has time to work.
    #[inline]
    pub fn push(&mut self, buffer: Handle, bytes: usize, fill: impl FnOnce(&mut [u8])) -> Location {
        self.buffers.push(buffer, bytes, fill)
    }

    /// Makes the entry at `location` the newest of its key, in place of `old`.
    #[inline]
    pub fn link(
        &mut self,
        hash: KeyHash,
        old: Option<Found>,
        location: Location,
        observer: &mut impl Observer,
    ) {
        let new_entry = self.buffers.entry(location);
        if let Some(meter) = &mut self.meter {
            let old_entry = old.map(|it| self.buffers.entry(it.location));
            meter.note(hash, old_entry, Some(new_entry));
        }
        let new = Tally::of(new_entry);
        let Some(old) = old else {
            observer.observe(hash, None, new_entry);
            return self.index.insert(hash, location, new);
        };
        let old_entry = self.buffers.entry(old.location);
        // A recovery picks the entry with the highest number, and so must agree with the index.
        assert!(
            old_entry.seq() < new_entry.seq() || old_entry.verified().seq() < new_entry.seq(),
            "an entry replaces only an older one"
        );
        observer.observe(hash, Some(old_entry), new_entry);
        let replaced = Tally::of(old_entry);
        self.buffers
            .mark_dead(old.location, Some(hash.fingerprint()));
        self.index.replace(old, replaced, location, new);
    }

    // Undoing. The entry that is `found` was never on disk, so no tombstone has to hide it.

    /// Leaves a key without any entry. To the observer, that is a delete.
    pub fn take_back(&mut self, hash: KeyHash, found: Found, observer: &mut impl Observer) {
        let newest = self.entry(found.location);
        let delete = Write::tombstone(newest.key());
        let (assignment, mut bytes) = (newest.assignment(), vec![0; delete.encoded_bytes()]);
        delete.encode(hash.slot, assignment, newest.seq(), true, &mut bytes);
        let tombstone = Encoded::parse(&bytes).expect("it has just been encoded");
        observer.observe(hash, Some(newest), tombstone);
        self.remove(hash, found);
    }

    /// Makes garbage that the cleaner has not touched the newest entry of its key again.
    pub fn revive(
        &mut self,
        hash: KeyHash,
        found: Found,
        earlier: Location,
        observer: &mut impl Observer,
    ) {
        self.buffers.mark_live(earlier);
        self.go_back(hash, found, earlier, observer);
    }

    /// The same for an entry that has left the memory, and that these buffers' replicas still hold.
    pub fn revive_copy(
        &mut self,
        hash: KeyHash,
        found: Found,
        (entry, chain): (Encoded, &Chain),
        observer: &mut impl Observer,
    ) {
        let fill = |out: &mut [u8]| entry.copy_to(entry.assignment(), out);
        let composite = self.buffers.push_composite(chain, entry.len(), fill);
        self.go_back(hash, found, composite, observer);
    }

    fn go_back(&mut self, hash: KeyHash, found: Found, to: Location, observer: &mut impl Observer) {
        for handle in self.buffers.chain(to).iter().flat_map(Chain::handles) {
            self.buffers.note_pinning_key(handle, hash);
        }
        let (newest, earlier) = (self.buffers.entry(found.location), self.buffers.entry(to));
        assert!(
            newest.key() == earlier.key(),
            "an entry is of the key that it returns to"
        );
        observer.observe(hash, Some(newest), earlier);
        (self.meter.iter_mut()).for_each(|it| it.note(hash, Some(newest), Some(earlier)));
        let (gone, back) = (Tally::of(newest), Tally::of(earlier));
        self.buffers.mark_dead(found.location, None);
        self.index.replace(found, gone, to, back);
    }

    // Cleaning.

    /// Checks the entry even if it turns out to be garbage, since a damaged key makes a live entry
    /// look dead.
    #[inline]
    pub fn start_lookup(&self, location: Location) -> Lookup {
        let entry = self.entry(location).verified();
        let (handle, offset) = self.buffers.unpack(location);
        Lookup {
            hash: self.index.hash(entry.slot(), entry.key()),
            location,
            bytes: self.buffers[handle].stride(offset, entry),
        }
    }

    /// Prepares a batch for [`Self::find_live`]. A prefetch stalls while its page is looked up, and
    /// only the stalls of neighbouring prefetches overlap.
    pub fn prepare_lookups(&self, batch: &[Lookup]) {
        assert!(
            self.dropped.is_empty(),
            "the entries of a dropped slot would pass for garbage while they count as live"
        );
        for lookup in batch {
            self.index.prefetch(lookup.hash);
        }
    }

    /// An entry is live if the index refers to it, so no keys need comparing.
    #[inline]
    pub fn find_live(&self, lookup: Lookup) -> Option<Found> {
        let is_same = |location| location == lookup.location;
        self.index.find(lookup.hash, is_same)
    }

    /// Moves a live entry to the end of another buffer.
    #[inline]
    pub fn transfer(&mut self, found: Found, to: Handle) {
        let location = self.buffers.transfer(found.location, to);
        self.index.relocate(found, location);
    }

    /// Moves a live composite to the open buffer of composites.
    pub fn move_composite(&mut self, found: Found) {
        let location = self.buffers.move_composite(found.location);
        self.index.relocate(found, location);
    }

    /// Moves a live entry, which is at `from` in its buffer, over the garbage in front of it.
    #[inline]
    pub fn slide(&mut self, found: Found, from: Range<usize>, to: usize) {
        let (buffer, _) = self.buffers.unpack(found.location);
        self.buffers[buffer].slide(from, to);
        let location = self.buffers.location(buffer, to);
        self.index.relocate(found, location);
    }

    /// Makes a key's entry garbage without a tombstone, so a replay may bring it back.
    pub fn drop_entry(&mut self, slot: Slot, key: &[u8]) {
        let hash = self.index.hash(slot, key);
        if let Some(found) = self.find(hash, key) {
            self.remove(hash, found);
        }
    }

    /// Turns a live entry into garbage, and leaves its key without any.
    pub fn remove(&mut self, hash: KeyHash, found: Found) {
        let entry = self.buffers.entry(found.location);
        (self.meter.iter_mut()).for_each(|it| it.note(hash, Some(entry), None));
        self.index.remove(hash, found, Tally::of(entry));
        self.buffers.mark_dead(found.location, None);
    }
}

/// Another key with the same hash is rare, and may be this key with a flipped bit.
#[inline]
fn has_key(entry: Encoded, key: &[u8]) -> bool {
    entry.key() == key || entry.verified().key() == key
}

#[cfg(test)]
mod tests {
    use crate::fixture::{Fixture, SLOT};

    #[test]
    fn an_overwrite_turns_the_old_value_into_garbage_and_notes_its_key() {
        let mut it = Fixture::new();
        it.set(b"key", b"old");
        it.set(b"key", b"new");
        assert_eq!(it.value(b"key"), Some(&b"new"[..]));
        let fingerprint = it.store.index().hash(SLOT, b"key").fingerprint();
        let head = &it.store.buffers()[it.tail.head().unwrap()];
        assert_eq!(head.live_entries(), 1);
        assert_eq!(head.memory_garbage(), head.live_bytes());
        assert_eq!(head.dead_keys(), [fingerprint]);
    }

    #[test]
    fn a_dropped_slot_is_gone_at_once_and_becomes_garbage_later() {
        let mut it = Fixture::new();
        it.set(b"key", b"value");
        let head = it.tail.head().unwrap();
        it.store.unassign(SLOT);
        assert_eq!(it.value(b"key"), None);
        assert_eq!(it.store.buffers()[head].live_entries(), 1);
        assert!(it.store.release_dropped() && !it.store.release_dropped());
        assert_eq!(it.store.buffers()[head].live_entries(), 0);
    }

    #[test]
    #[should_panic(expected = "would pass for garbage")]
    fn nothing_is_cleaned_before_dropped_slots_are_released() {
        let mut it = Fixture::new();
        it.set(b"key", b"value");
        it.store.unassign(SLOT);
        it.store.prepare_lookups(&[]);
    }
}
