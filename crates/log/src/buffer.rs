//! Buffers, the segments of the log in memory, and the locations of entries within them.

use crate::damage::{self, Verify};
use crate::region::{Region, prefetch};
use scatterback_format::entry::{Encoded, Kind};
use scatterback_protocol::pages::Pages;
use scatterback_protocol::{Seq, checksum};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, Range};

const PREFETCH_BYTES: usize = 1024;

/// Never used twice in one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BufferId(pub u64);

/// A buffer's place in [`Buffers`]. Places are reused, so that they fit in few bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle(usize);

/// A handle and an offset, packed into [`Buffers::location_bits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Head,
    /// Not in the log on disk until its revision is done.
    Side,
    /// Closed and, once its last record is saved, the cleaner's to choose.
    Settled,
    Compacting,
    /// Its entries are leaving or have left. It stays on disk until its revision is done.
    Victim,
}

pub struct Buffer {
    pub id: BufferId,
    pub stage: Stage,
    region: Region,
    /// The part of the region that has not been given back.
    pub held: Range<usize>,
    /// The length of its replicas, which compaction leaves alone.
    pub disk_bytes: usize,
    /// False once cleaning has moved its entries, so that it can no longer stand in for a lost
    /// replica.
    pub matches_disk: bool,
    /// The entries that the index refers to. All else in it is garbage.
    pub live_bytes: usize,
    /// Unlike `live_bytes`, this does not rest on the lengths in headers, which may be damaged. So
    /// it is what tells the cleaner that nothing is left.
    pub live_entries: usize,
    pub live_tombstones: usize,
    pub highest_seq: Seq,
    /// Nothing here expires before this.
    pub first_expiry_ms: u64,
    /// The fingerprints of the keys whose dead values its replicas hold. See [`crate::survey`].
    pub graves: Vec<u32>,
    /// [`Buffers::clock`] when it was last written to, and when its memory last had no garbage.
    pub written_at: u64,
    pub compacted_at: u64,
    /// How many have been finished. Each moves its entries.
    pub compactions: u32,
    /// The checksum of the first so many bytes.
    summed: (usize, u32),
}

pub struct Buffers {
    places: Vec<Option<Buffer>>,
    vacant: Vec<Handle>,
    handles: BTreeMap<BufferId, Handle>,
    next_id: BufferId,
    segment_bytes: usize,
    offset_bits: u32,
    handle_bits: u32,
    /// The memory of all buffers together: their entries, and their lists of graves.
    pub held_bytes: usize,
    pub grave_bytes: usize,
    /// Segments' worth of memory for the next buffers. See [`crate::page_pool`].
    pub page_pool: Vec<Pages>,
    /// The bytes ever appended to a head: the cleaner's measure of time.
    pub clock: u64,
}

impl Buffer {
    pub fn bytes(&self) -> &[u8] {
        &self.region[..self.held.end]
    }

    /// Its checksum is not looked at: see [`Verify`].
    #[inline]
    pub fn entry(&self, offset: usize) -> Encoded<'_> {
        Encoded::parse(&self.region[offset..self.held.end]).unwrap_or_else(|_| damage::stop())
    }

    /// Reads only what was added since the last call, which is best done while that is in the
    /// cache.
    pub fn checksum(&mut self) -> u32 {
        let (length, sum) = self.summed;
        self.summed = (
            self.held.end,
            checksum::extend(sum, &self.bytes()[length..]),
        );
        self.summed.1
    }

    pub fn memory_garbage(&self) -> usize {
        self.held.len() - self.live_bytes
    }

    pub fn disk_garbage(&self) -> usize {
        self.disk_bytes - self.live_bytes
    }

    /// For a walk that has just passed these bytes. The processor's own guesses stop at each page's
    /// end, and lose track of walks that take turns.
    #[inline]
    pub fn prefetch_after(&self, passed: Range<usize>) {
        let ahead = self
            .region
            .get(passed.start + PREFETCH_BYTES..)
            .unwrap_or_default();
        ahead
            .iter()
            .take(passed.len().min(PREFETCH_BYTES))
            .step_by(64)
            .for_each(prefetch);
    }

    /// Starts loading the place of these bytes, counted from its end, if writing there would miss
    /// the cache.
    #[inline]
    pub fn prefetch_room(&self, bytes: Range<usize>) {
        self.region
            .prefetch_fresh(self.held.end + bytes.start..self.held.end + bytes.end);
    }

    /// Nothing more will be added.
    pub fn trim(&mut self) {
        self.region.trim(self.held.end);
    }

    /// Moves an entry towards the front, over garbage.
    pub fn slide(&mut self, entry: Range<usize>, to: usize) {
        self.region.copy_within(entry, to);
    }

    #[cfg(test)]
    pub fn flip(&mut self, bit: usize) {
        self.region[bit / 8] ^= 1 << (bit % 8);
    }

    #[inline]
    fn push(&mut self, bytes: usize, clock: u64, fill: impl FnOnce(&mut [u8])) -> usize {
        let offset = self.held.end;
        self.prefetch_after(offset..offset + bytes);
        fill(self.region.fresh(offset..offset + bytes));
        self.held.end += bytes;
        let entry = self.entry(offset);
        let (seq, kind, expiry) = (entry.seq(), entry.kind(), entry.expires_at_ms());
        self.highest_seq = self.highest_seq.max(seq);
        self.first_expiry_ms = self.first_expiry_ms.min(expiry.unwrap_or(u64::MAX));
        self.live_tombstones += usize::from(kind == Kind::Tombstone);
        self.live_bytes += bytes;
        self.live_entries += 1;
        self.disk_bytes += bytes;
        (self.written_at, self.compacted_at) = (clock, clock);
        offset
    }
}

impl Buffers {
    pub fn new(memory_bytes: usize, segment_bytes: usize) -> Buffers {
        // Compacted buffers are smaller than a segment, so there can be several times as many.
        let handles = 4 * (memory_bytes / segment_bytes) + 1024;
        Buffers {
            places: Vec::new(),
            vacant: Vec::new(),
            handles: BTreeMap::new(),
            next_id: BufferId(1),
            segment_bytes,
            offset_bits: segment_bytes.next_power_of_two().ilog2(),
            handle_bits: handles.next_power_of_two().ilog2(),
            held_bytes: 0,
            grave_bytes: 0,
            page_pool: Vec::new(),
            clock: 0,
        }
    }

    pub fn location_bits(&self) -> u32 {
        self.offset_bits + self.handle_bits
    }

    pub fn count(&self) -> usize {
        self.handles.len()
    }

    pub fn spare_handles(&self) -> usize {
        (1 << self.handle_bits) - self.count()
    }

    pub fn next_id(&self) -> BufferId {
        self.next_id
    }

    pub fn find(&self, id: BufferId) -> Option<Handle> {
        self.handles.get(&id).copied()
    }

    /// The oldest buffer among these ids. A walk that goes by ids survives buffers coming and
    /// going.
    pub fn first_of(&self, ids: Range<BufferId>) -> Option<Handle> {
        self.handles.range(ids).next().map(|(_, &handle)| handle)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Handle, &Buffer)> {
        (0..)
            .zip(&self.places)
            .filter_map(|(place, buffer)| Some((Handle(place), buffer.as_ref()?)))
    }

    /// An entry from a log with larger segments gets a buffer to itself.
    pub fn open(&mut self, stage: Stage, first_entry_bytes: usize) -> Handle {
        assert!(self.spare_handles() > 0);
        let handle = self.vacant.pop().unwrap_or_else(|| {
            self.places.push(None);
            Handle(self.places.len() - 1)
        });
        let id = self.next_id;
        self.next_id.0 += 1;
        self.handles.insert(id, handle);
        let bytes = self.segment_bytes.max(first_entry_bytes);
        let pages = self.page_pool.pop_if(|pages| pages.0.len() == bytes);
        self.places[handle.0] = Some(Buffer {
            id,
            stage,
            region: pages.map_or_else(|| Region::new(bytes), Region::from),
            held: 0..0,
            disk_bytes: 0,
            matches_disk: true,
            live_bytes: 0,
            live_entries: 0,
            live_tombstones: 0,
            highest_seq: Seq(0),
            first_expiry_ms: u64::MAX,
            graves: Vec::new(),
            written_at: self.clock,
            compacted_at: self.clock,
            compactions: 0,
            summed: (0, 0),
        });
        handle
    }

    pub fn has_room(&self, handle: Handle, bytes: usize) -> bool {
        self[handle].held.end + bytes <= self.segment_bytes
    }

    /// The last of `sides` if it has room, or else a new last one.
    #[inline]
    pub fn side_with_room(&mut self, sides: &mut Vec<Handle>, bytes: usize) -> Handle {
        if let Some(&last) = sides.last() {
            if self.has_room(last, bytes) {
                return last;
            }
            self[last].checksum();
            self[last].trim();
        }
        *sides.push_mut(self.open(Stage::Side, bytes))
    }

    /// Adds a live entry of `bytes`, which `fill` writes.
    #[inline]
    pub fn push(&mut self, handle: Handle, bytes: usize, fill: impl FnOnce(&mut [u8])) -> Location {
        self.held_bytes += bytes;
        let clock = self.clock;
        let offset = self[handle].push(bytes, clock, fill);
        self.location(handle, offset)
    }

    /// Adds a live copy of an entry in another buffer, and kills the original.
    #[inline]
    pub fn transfer(&mut self, from: Location, to: Handle) -> Location {
        let (source, offset) = self.unpack(from);
        let Ok([Some(source), Some(target)]) = self.places.get_disjoint_mut([source.0, to.0])
        else {
            unreachable!("an entry moves between two buffers that exist");
        };
        let entry = source.entry(offset);
        self.held_bytes += entry.len();
        let offset = target.push(entry.len(), self.clock, |out| {
            entry.copy_to(entry.assignment(), out)
        });
        self.kill(from, None);
        self.location(to, offset)
    }

    /// The index no longer refers to this entry. A value that a tombstone may have to hide leaves a
    /// `grave`.
    #[inline]
    pub fn kill(&mut self, location: Location, grave: Option<u32>) {
        let (handle, offset) = self.unpack(location);
        let buffer = &mut self[handle];
        let entry = buffer.entry(offset);
        let (bytes, kind) = (entry.len(), entry.kind());
        // A value that passed for a tombstone would leave no grave, and could return after a crash.
        if kind == Kind::Tombstone {
            entry.verified();
        }
        buffer.live_bytes =
            (buffer.live_bytes.checked_sub(bytes)).unwrap_or_else(|| damage::stop());
        buffer.live_entries -= 1;
        if kind == Kind::Tombstone {
            buffer.live_tombstones -= 1;
        } else if let Some(grave) = grave {
            let before = buffer.graves.capacity();
            if buffer.graves.len() == before {
                buffer.graves.reserve_exact(before / 4 + 4);
            }
            buffer.graves.push(grave);
            self.grave_bytes += (buffer.graves.capacity() - before) * size_of::<u32>();
        }
    }

    /// Gives back all of a buffer's memory outside `keep`.
    pub fn shrink(&mut self, handle: Handle, keep: Range<usize>) {
        let buffer = &mut self[handle];
        buffer.region.shrink(buffer.held.clone(), keep.clone());
        let freed = buffer.held.len() - keep.len();
        buffer.held = keep;
        self.held_bytes -= freed;
    }

    /// The buffer has left the log on disk.
    pub fn remove(&mut self, handle: Handle) {
        let buffer = self.places[handle.0]
            .take()
            .expect("no handle outlives its buffer");
        assert!(buffer.live_entries == 0 && buffer.held.is_empty());
        self.grave_bytes -= buffer.graves.capacity() * size_of::<u32>();
        self.handles.remove(&buffer.id);
        self.vacant.push(handle);
    }

    #[inline]
    pub fn entry(&self, location: Location) -> Encoded<'_> {
        let (handle, offset) = self.unpack(location);
        self[handle].entry(offset)
    }

    /// From an entry on, without touching it.
    pub fn bytes_at(&self, location: Location) -> &[u8] {
        let (handle, offset) = self.unpack(location);
        &self[handle].region[offset..]
    }

    pub fn location(&self, handle: Handle, offset: usize) -> Location {
        Location((handle.0 as u64) << self.offset_bits | offset as u64)
    }

    pub fn unpack(&self, Location(packed): Location) -> (Handle, usize) {
        (
            Handle((packed >> self.offset_bits) as usize),
            (packed & ((1 << self.offset_bits) - 1)) as usize,
        )
    }
}

impl Index<Handle> for Buffers {
    type Output = Buffer;

    #[inline]
    fn index(&self, handle: Handle) -> &Buffer {
        self.places[handle.0]
            .as_ref()
            .expect("no handle outlives its buffer")
    }
}

impl IndexMut<Handle> for Buffers {
    #[inline]
    fn index_mut(&mut self, handle: Handle) -> &mut Buffer {
        self.places[handle.0]
            .as_mut()
            .expect("no handle outlives its buffer")
    }
}
