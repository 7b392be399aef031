//! Finds the newest entry of a key. It holds only locations: the keys stay in the log.
//!
//! Each slot that has entries has a [`Shard`] of its own, so a slot can be counted, scanned and dropped
//! alone. A shard grows by splitting one small table at a time, so no insertion ever pauses for long.

use crate::buffer::Location;
use crate::entry::Encoded;
use crate::table::Table;
use scatterback_protocol::segment::Size;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Slot, SlotRange, TenureId};
use siphasher::sip::SipHasher13;

/// A shard gets another table for every so many entries.
const ENTRIES_PER_TABLE: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    /// Its sources are being replayed. Entries may be stale, so none expires, and tombstones stay.
    Replaying,
    /// Replayed, but a recovery would still read its sources, so tombstones stay.
    Borrowed,
    Owned,
}

/// All that the index knows of a key.
#[derive(Clone, Copy)]
pub struct KeyHash {
    pub slot: Slot,
    pub hash: u32,
}

/// Where a lookup ended. Valid until the index changes.
#[derive(Clone, Copy)]
pub struct Found {
    position: usize,
    pub location: Location,
}

/// What some entries add up to.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub entries: u64,
    pub keys: u64,
    pub bytes: u64,
}

pub struct Index {
    slots: Vec<SlotInfo>,
    shards: Vec<Shard>,
    hasher: SipHasher13,
    location_bits: u32,
    pub total: Tally,
    pub memory_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct SlotInfo {
    tenure: TenureId,
    state: Option<SlotState>,
    /// One more than its shard's position, or zero.
    shard: u16,
}

/// Linear hashing on the leading bits of the hash, so that each table has one range of hashes.
pub struct Shard {
    slot: Slot,
    tables: Vec<Table>,
    tally: Tally,
}

impl Index {
    pub fn new(seed: [u64; 2], location_bits: u32) -> Index {
        Index {
            slots: vec![SlotInfo::default(); SLOT_COUNT],
            shards: Vec::new(),
            hasher: SipHasher13::new_with_keys(seed[0], seed[1]),
            location_bits,
            total: Tally::default(),
            memory_bytes: 0,
        }
    }

    /// `None` unless the slot is this log's.
    pub fn tenure(&self, slot: Slot) -> Option<TenureId> {
        let info = self.slots[slot.index()];
        info.state.map(|_| info.tenure)
    }

    pub fn assign(&mut self, slot: Slot, tenure: TenureId, state: SlotState) {
        let info = &mut self.slots[slot.index()];
        (info.tenure, info.state) = (tenure, Some(state));
    }

    pub fn set_state(&mut self, slots: SlotRange, state: SlotState) {
        for slot in slots.iter() {
            let info = &mut self.slots[slot.index()];
            info.state = info.state.and(Some(state));
        }
    }

    /// Forgets the slot, and returns what it held.
    pub fn unassign(&mut self, slot: Slot) -> Option<Shard> {
        self.slots[slot.index()].state = None;
        self.take_shard(slot)
    }

    #[inline]
    pub fn hash(&self, slot: Slot, key: &[u8]) -> KeyHash {
        KeyHash { slot, hash: self.hasher.hash(key) as u32 }
    }

    #[inline]
    pub fn prefetch(&self, key: KeyHash) {
        if let Some(shard) = self.shard(key.slot) {
            shard.table(key.hash).prefetch(key.hash);
        }
    }

    #[inline]
    pub fn find(&self, key: KeyHash, accept: impl FnMut(Location) -> bool) -> Option<Found> {
        let (position, location) = self.shard(key.slot)?.table(key.hash).find(key.hash, accept)?;
        Some(Found { position, location })
    }

    #[inline]
    pub fn insert(&mut self, key: KeyHash, location: Location, entry: Tally) {
        let position = self.shard_position(key.slot).unwrap_or_else(|| self.add_shard(key.slot));
        let shard = &mut self.shards[position];
        shard.tally += entry;
        self.total += entry;
        let table = shard.table_mut(key.hash);
        self.memory_bytes -= table.memory_bytes();
        table.insert(key.hash, location);
        self.memory_bytes += table.memory_bytes();

        let count = shard.tables.len();
        if shard.tally.entries > count as u64 * ENTRIES_PER_TABLE {
            let next = &mut shard.tables[count - (1 << count.ilog2())];
            if next.can_split() {
                self.memory_bytes -= next.memory_bytes();
                let upper = next.split();
                self.memory_bytes += next.memory_bytes() + upper.memory_bytes();
                shard.tables.push(upper);
            }
        }
    }

    #[inline]
    pub fn replace(&mut self, key: KeyHash, found: Found, old: Tally, location: Location, new: Tally) {
        let position = self.shard_position(key.slot).expect("the key was found");
        let shard = &mut self.shards[position];
        shard.table_mut(key.hash).replace(found.position, location);
        for tally in [&mut shard.tally, &mut self.total] {
            *tally += new;
            *tally -= old;
        }
    }

    pub fn shard(&self, slot: Slot) -> Option<&Shard> {
        self.shard_position(slot).map(|position| &self.shards[position])
    }

    pub fn slot_sizes(&self) -> Vec<(Slot, Size)> {
        let size = |tally: Tally| Size { bytes: tally.bytes, entries: tally.entries };
        let mut sizes: Vec<_> = self.shards.iter().map(|shard| (shard.slot, size(shard.tally))).collect();
        sizes.sort_unstable_by_key(|&(slot, _)| slot);
        sizes
    }

    fn shard_position(&self, slot: Slot) -> Option<usize> {
        usize::from(self.slots[slot.index()].shard).checked_sub(1)
    }

    fn add_shard(&mut self, slot: Slot) -> usize {
        let shard = Shard { slot, tables: vec![Table::new(self.location_bits)], tally: Tally::default() };
        self.memory_bytes += shard.memory_bytes();
        self.shards.push(shard);
        self.slots[slot.index()].shard = self.shards.len() as u16;
        self.shards.len() - 1
    }

    fn take_shard(&mut self, slot: Slot) -> Option<Shard> {
        let position = self.shard_position(slot)?;
        let shard = self.shards.swap_remove(position);
        self.slots[slot.index()].shard = 0;
        if let Some(moved) = self.shards.get(position) {
            self.slots[moved.slot.index()].shard = position as u16 + 1;
        }
        self.total -= shard.tally;
        self.memory_bytes -= shard.memory_bytes();
        Some(shard)
    }
}

impl Shard {
    pub fn keys(&self) -> u64 {
        self.tally.keys
    }

    /// Visits about `count` locations from the hash `cursor` on, and returns the hash to go on from.
    pub fn scan(&self, mut cursor: u32, count: usize, mut visit: impl FnMut(Location)) -> Option<u32> {
        let (mut visited, mut last) = (0, None);
        loop {
            let table = self.table(cursor);
            for (hash, location) in table.iter_from(cursor) {
                // A cursor cannot point between equal hashes.
                if visited >= count.max(1) && last != Some(hash) {
                    return Some(hash);
                }
                visit(location);
                (visited, last) = (visited + 1, Some(hash));
            }
            cursor = table.end(cursor)?;
        }
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Shard>() + self.tables.iter().map(Table::memory_bytes).sum::<usize>()
    }

    #[inline]
    fn table(&self, hash: u32) -> &Table {
        &self.tables[self.table_position(hash)]
    }

    #[inline]
    fn table_mut(&mut self, hash: u32) -> &mut Table {
        let position = self.table_position(hash);
        &mut self.tables[position]
    }

    #[inline]
    fn table_position(&self, hash: u32) -> usize {
        let round = 1 << self.tables.len().ilog2();
        let position = hash.reverse_bits() as usize & (2 * round - 1);
        if position < self.tables.len() { position } else { position - round }
    }
}

impl Tally {
    #[inline]
    pub fn of(entry: Encoded) -> Tally {
        Tally { entries: 1, keys: u64::from(entry.kind().is_key()), bytes: entry.len() as u64 }
    }
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.entries += other.entries;
        self.keys += other.keys;
        self.bytes += other.bytes;
    }
}

impl std::ops::SubAssign for Tally {
    fn sub_assign(&mut self, other: Tally) {
        self.entries -= other.entries;
        self.keys -= other.keys;
        self.bytes -= other.bytes;
    }
}
