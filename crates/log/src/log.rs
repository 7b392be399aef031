//! The log as a whole: its slots, its reads and its accounts.

use crate::buffer::{BufferId, Buffers, Handle, Location};
use crate::entry::{Entry, SEQ_MAX};
use crate::index::{Found, Index, KeyHash, SlotState, Tally};
use crate::replay::Replayed;
use crate::revision::Revisions;
use crate::roster::RosterPlace;
use crate::unsaved::Unsaved;
use scatterback_protocol::segment::Size;
use scatterback_protocol::{Seq, Slot, SlotRange, TenureId};
use std::collections::BTreeSet;
use std::ops::Range;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most that entries, garbage and index may take together.
    pub memory_bytes: usize,
    pub segment_bytes: usize,
    /// Unknown to clients, so that they cannot choose keys that collide.
    pub hash_seed: [u64; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The index and the entries that it refers to.
    pub live_bytes: u64,
    /// The most that may be live. The rest of the memory is the cleaner's room to work.
    pub capacity_bytes: u64,
    /// Memory in use, garbage included.
    pub used_bytes: u64,
    /// One copy of the log on disk, garbage included.
    pub disk_bytes: u64,
    pub keys: u64,
}

pub struct Log {
    pub(crate) config: Config,
    pub(crate) buffers: Buffers,
    pub(crate) index: Index,
    pub(crate) head: Option<Handle>,
    pub(crate) last_seq: Seq,
    pub(crate) unsaved: Unsaved,
    pub(crate) replayed: Replayed,
    pub(crate) revisions: Revisions,
    pub(crate) roster: BTreeSet<RosterPlace>,
    pub(crate) growth_limit: Option<u64>,
}

impl Log {
    pub fn new(config: Config) -> Log {
        let buffers = Buffers::new(config.memory_bytes, config.segment_bytes);
        Log {
            config,
            index: Index::new(config.hash_seed, buffers.location_bits()),
            buffers,
            head: None,
            last_seq: Seq(0),
            unsaved: Unsaved::default(),
            replayed: Replayed::default(),
            revisions: Revisions::default(),
            roster: BTreeSet::new(),
            growth_limit: None,
        }
    }

    /// Begins a tenure. Whatever the slots held under another one is dropped.
    pub fn adopt(&mut self, slots: SlotRange, tenure: TenureId, state: SlotState) {
        for slot in slots.iter() {
            if self.index.tenure(slot).is_some_and(|old| old != tenure) {
                self.drop_slot(slot);
            }
            self.index.assign(slot, tenure, state);
        }
    }

    pub fn set_state(&mut self, slots: SlotRange, state: SlotState) {
        self.index.set_state(slots, state);
    }

    /// Their entries become garbage. They need no tombstones, as their tenure never returns (rule 12).
    pub fn drop_slots(&mut self, slots: SlotRange) {
        slots.iter().for_each(|slot| self.drop_slot(slot));
    }

    /// `None` unless the slot is adopted.
    pub fn tenure(&self, slot: Slot) -> Option<TenureId> {
        self.index.tenure(slot)
    }

    /// The key's newest entry, even if that is a tombstone, has expired or is not saved yet.
    #[inline]
    pub fn get(&self, slot: Slot, key: &[u8]) -> Option<Entry<'_>> {
        let found = self.find(self.index.hash(slot, key), key)?;
        Some(self.buffers.entry(found.location).decode())
    }

    /// Makes a [`Self::get`] or [`Self::append`] of this key faster, if other work comes between.
    #[inline]
    pub fn prefetch(&self, slot: Slot, key: &[u8]) {
        self.index.prefetch(self.index.hash(slot, key));
    }

    /// Visits about `count` of the entries that [`Self::get`] would return, and says where to go on.
    /// A scan starts at 0. It meets each key that is there all along exactly once, whatever else changes.
    pub fn scan<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Entry<'a>),
    ) -> Option<u32> {
        self.index.shard(slot)?.scan(cursor, count, |location| visit(self.buffers.entry(location).decode()))
    }

    /// Counts expired keys too, until they are reclaimed.
    pub fn key_count(&self, slot: Slot) -> u64 {
        self.index.shard(slot).map_or(0, |shard| shard.keys())
    }

    /// `None` once the buffer no longer matches its replicas, which is only after it was saved.
    pub fn bytes(&self, buffer: BufferId, range: Range<usize>) -> Option<&[u8]> {
        self.buffers[self.buffers.find(buffer)?].bytes().get(range)
    }

    /// Later appends get higher numbers than this.
    pub fn skip_past(&mut self, seq: Seq) {
        self.last_seq = self.last_seq.max(seq.min(SEQ_MAX));
    }

    /// The highest number given out, replayed or skipped.
    pub fn last_seq(&self) -> Seq {
        self.last_seq
    }

    /// Asks for a buffer to be replaced on disk soon, because its replicas are lost.
    pub fn rewrite(&mut self, _buffer: BufferId) {}

    /// Does one short turn of cleaning and expiry. Returns whether there is more to do at once.
    pub fn maintain(&mut self, _wall_ms: u64, _may_append: bool) -> bool {
        false
    }

    /// Writes that would take [`Usage::live_bytes`] above this are refused (rule 18).
    pub fn set_growth_limit(&mut self, live_bytes_max: Option<u64>) {
        self.growth_limit = live_bytes_max;
    }

    pub fn value_bytes_max(&self) -> usize {
        (self.config.segment_bytes / 4).min(1 << 20)
    }

    /// The most that the [`crate::Write::encoded_bytes`] of one record may add up to.
    pub fn record_bytes_max(&self) -> usize {
        self.config.segment_bytes
    }

    pub fn usage(&self) -> Usage {
        Usage {
            live_bytes: self.live_bytes() as u64,
            capacity_bytes: self.capacity_bytes() as u64,
            used_bytes: self.used_bytes() as u64,
            disk_bytes: self.buffers.memory_bytes as u64,
            keys: self.index.total.keys,
        }
    }

    /// The slots that hold anything, in order.
    pub fn slot_sizes(&self) -> Vec<(Slot, Size)> {
        self.index.slot_sizes()
    }

    pub(crate) fn live_bytes(&self) -> usize {
        self.index.total.bytes as usize + self.index.memory_bytes
    }

    pub(crate) fn used_bytes(&self) -> usize {
        self.buffers.memory_bytes + self.index.memory_bytes
    }

    /// Leaves enough over for the largest value to be overwritten, and for cleaning to be worth its cost.
    pub(crate) fn capacity_bytes(&self) -> usize {
        let memory = self.config.memory_bytes;
        memory - (memory / 20).max(memory / 50 + 2 * self.value_bytes_max()).min(memory / 2)
    }

    /// The memory above this is reserved for tombstones.
    pub(crate) fn ceiling_bytes(&self) -> usize {
        self.config.memory_bytes - self.config.memory_bytes / 200
    }

    #[inline]
    pub(crate) fn find(&self, hash: KeyHash, key: &[u8]) -> Option<Found> {
        self.index.find(hash, |location| self.buffers.entry(location).key() == key)
    }

    /// Makes the entry at `location` its key's newest, in place of `old`.
    #[inline]
    pub(crate) fn link(&mut self, hash: KeyHash, old: Option<Found>, location: Location) {
        let new = Tally::of(self.buffers.entry(location));
        if self.buffers.entry(location).kind().is_on_roster() {
            self.roster.insert(RosterPlace { slot: hash.slot, hash: hash.hash });
        }
        match old {
            None => self.index.insert(hash, location, new),
            Some(old) => {
                self.index.replace(hash, old, Tally::of(self.buffers.entry(old.location)), location, new)
            }
        }
    }

    fn drop_slot(&mut self, slot: Slot) {
        self.index.unassign(slot);
    }
}
