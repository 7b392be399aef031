//! Buffers, the segments of the log in memory, and the locations of entries within them.

use crate::entry::Encoded;
use crate::region::Region;
use scatterback_protocol::{Seq, checksum};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

/// Never used twice in one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BufferId(pub u64);

/// A buffer's place in [`Buffers`]. Places are reused, so that they fit in few bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle(usize);

/// A handle and an offset, packed into [`Buffers::location_bits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location(pub u64);

pub struct Buffer {
    pub id: BufferId,
    region: Region,
    pub length: usize,
    pub highest_seq: Seq,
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
    pub memory_bytes: usize,
}

impl Buffer {
    pub fn bytes(&self) -> &[u8] {
        &self.region[..self.length]
    }

    #[inline]
    pub fn entry(&self, offset: usize) -> Encoded<'_> {
        Encoded::parse(&self.region[offset..]).expect("the log refers only to whole entries")
    }

    /// Reads only what was added since the last call, which is best done while that is in the cache.
    pub fn checksum(&mut self) -> u32 {
        let (length, sum) = self.summed;
        self.summed = (self.length, checksum::extend(sum, &self.bytes()[length..]));
        self.summed.1
    }
}

impl Buffers {
    pub fn new(memory_bytes: usize, segment_bytes: usize) -> Buffers {
        let handles = 4 * (memory_bytes / segment_bytes) + 1024;
        Buffers {
            places: Vec::new(),
            vacant: Vec::new(),
            handles: BTreeMap::new(),
            next_id: BufferId(1),
            segment_bytes,
            offset_bits: segment_bytes.next_power_of_two().ilog2(),
            handle_bits: handles.next_power_of_two().ilog2(),
            memory_bytes: 0,
        }
    }

    pub fn location_bits(&self) -> u32 {
        self.offset_bits + self.handle_bits
    }

    pub fn spare_handles(&self) -> usize {
        (1 << self.handle_bits) - self.handles.len()
    }

    /// An entry from a log with larger segments gets a buffer to itself.
    pub fn open(&mut self, first_entry_bytes: usize) -> Handle {
        assert!(self.spare_handles() > 0);
        let handle = self.vacant.pop().unwrap_or_else(|| {
            self.places.push(None);
            Handle(self.places.len() - 1)
        });
        let id = self.next_id;
        self.next_id.0 += 1;
        self.handles.insert(id, handle);
        let region = Region::new(self.segment_bytes.max(first_entry_bytes));
        self.places[handle.0] = Some(Buffer { id, region, length: 0, highest_seq: Seq(0), summed: (0, 0) });
        handle
    }

    pub fn has_room(&self, handle: Handle, bytes: usize) -> bool {
        self[handle].length + bytes <= self.segment_bytes
    }

    /// Adds an entry of `bytes`, which `fill` writes.
    #[inline]
    pub fn push(&mut self, handle: Handle, bytes: usize, fill: impl FnOnce(&mut [u8])) -> Location {
        self.memory_bytes += bytes;
        let buffer = &mut self[handle];
        let offset = buffer.length;
        fill(&mut buffer.region[offset..offset + bytes]);
        buffer.length += bytes;
        buffer.highest_seq = buffer.highest_seq.max(buffer.entry(offset).seq());
        self.location(handle, offset)
    }

    pub fn find(&self, id: BufferId) -> Option<Handle> {
        self.handles.get(&id).copied()
    }

    #[inline]
    pub fn entry(&self, location: Location) -> Encoded<'_> {
        let (handle, offset) = self.unpack(location);
        self[handle].entry(offset)
    }

    pub fn location(&self, handle: Handle, offset: usize) -> Location {
        Location((handle.0 as u64) << self.offset_bits | offset as u64)
    }

    fn unpack(&self, Location(packed): Location) -> (Handle, usize) {
        (Handle((packed >> self.offset_bits) as usize), (packed & ((1 << self.offset_bits) - 1)) as usize)
    }
}

impl Index<Handle> for Buffers {
    type Output = Buffer;

    #[inline]
    fn index(&self, handle: Handle) -> &Buffer {
        self.places[handle.0].as_ref().expect("no handle outlives its buffer")
    }
}

impl IndexMut<Handle> for Buffers {
    #[inline]
    fn index_mut(&mut self, handle: Handle) -> &mut Buffer {
        self.places[handle.0].as_mut().expect("no handle outlives its buffer")
    }
}
