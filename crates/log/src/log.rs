//! The log as a whole: its slots, its reads and its accounts.

use crate::Kind;
use crate::buffer::{BufferId, Buffers, Handle, Location};
use crate::capture::Captures;
use crate::cleaner::Cleaner;
use crate::damage::Verify;
use crate::index::{Found, Index, KeyHash, SlotState, Tally};
use crate::overdraft::Overdraft;
use crate::region::prefetch;
use crate::replay::Replayed;
use crate::revision::Revisions;
use crate::roster::RosterPlace;
use crate::suspects::Suspects;
use crate::sweeper::Sweeper;
use crate::unsaved::Unsaved;
use scatterback_format::entry::{Entry, SEQ_MAX};
use scatterback_protocol::segment::Size;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use std::collections::BTreeSet;
use std::ops::Range;

const PREFETCH_KEYS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most that entries, garbage and index may take together.
    pub memory_bytes: usize,
    pub segment_bytes: usize,
    /// Unknown to clients, so that they cannot choose keys that collide.
    pub hash_seed: [u64; 2],
}

pub struct Log {
    pub(crate) config: Config,
    pub(crate) buffers: Buffers,
    pub(crate) index: Index,
    pub(crate) head: Option<Handle>,
    pub(crate) last_seq: Seq,
    pub(crate) unsaved: Unsaved,
    pub(crate) replayed: Replayed,
    pub(crate) pages_ordered: usize,
    pub(crate) revisions: Revisions,
    pub(crate) roster: BTreeSet<RosterPlace>,
    suspects: Suspects,
    pub(crate) captures: Captures,
    pub(crate) cleaner: Cleaner,
    pub(crate) sweeper: Sweeper,
    pub(crate) overdraft: Overdraft,
    pub(crate) grown_bytes: i64,
    pub(crate) grown_bytes_max: i64,
    pub(crate) keys_expired: u64,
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
            replayed: Replayed::new(config.memory_bytes),
            pages_ordered: 0,
            revisions: Revisions::default(),
            roster: BTreeSet::new(),
            suspects: Suspects::default(),
            captures: Captures::default(),
            cleaner: Cleaner::default(),
            sweeper: Sweeper::default(),
            overdraft: Overdraft::default(),
            grown_bytes: 0,
            grown_bytes_max: i64::MAX,
            keys_expired: 0,
        }
    }

    /// Begins an assignment. Whatever the slots held under another one is dropped. Here and in
    /// entries, an assignment goes by the id of its batch, which survives cutting and fusing.
    pub fn adopt(&mut self, slots: SlotRange, assignment: AssignmentId, state: SlotState) {
        for slot in slots.iter() {
            if self
                .index
                .assignment(slot)
                .is_some_and(|old| old != assignment)
            {
                self.drop_slot(slot);
            }
            self.index.assign(slot, assignment, state);
        }
        self.sweeper.has_news = true;
    }

    pub fn set_state(&mut self, slots: SlotRange, state: SlotState) {
        for slot in slots.iter() {
            if let Some(assignment) = self.index.assignment(slot) {
                self.index.assign(slot, assignment, state);
            }
        }
        self.sweeper.has_news = true;
    }

    /// Their entries become garbage. They need no tombstones, as their assignment never returns
    /// (rule: entries-carry-their-epoch).
    pub fn drop_slots(&mut self, slots: SlotRange) {
        slots.iter().for_each(|slot| self.drop_slot(slot));
    }

    /// `None` unless the slot is adopted.
    pub fn assignment(&self, slot: Slot) -> Option<AssignmentId> {
        self.index.assignment(slot)
    }

    /// The key's newest entry, even if that is a tombstone, has expired or is not saved yet.
    /// Its checksum is checked, which takes time in proportion to its size.
    #[inline]
    pub fn get(&self, slot: Slot, key: &[u8]) -> Option<Entry<'_>> {
        let found = self.find(self.index.hash(slot, key), key)?;
        Some(self.buffers.entry(found.location).verified().decode())
    }

    /// Makes the next [`Self::get`] or [`Self::append`] of these keys faster. A lookup is a chain
    /// of cache misses, and this takes each step for all the keys, so that their misses overlap.
    pub fn prefetch(&self, keys: &[&[u8]]) {
        for keys in keys.chunks(PREFETCH_KEYS) {
            let hashes: [_; PREFETCH_KEYS] = std::array::from_fn(|at| {
                keys.get(at).map(|key| self.index.hash(Slot::of(key), key))
            });
            hashes
                .iter()
                .flatten()
                .for_each(|&hash| self.index.prefetch(hash));
            let entries = hashes.map(|hash| {
                Some(
                    self.buffers
                        .bytes_at(self.index.find(hash?, |_| true)?.location),
                )
            });
            // Three cache lines are all of a small entry.
            for line in [0, 64, 128] {
                entries
                    .iter()
                    .flatten()
                    .filter_map(|bytes| bytes.get(line))
                    .for_each(prefetch);
            }
        }
    }

    /// As [`Self::prefetch`], and then visits what is probably each key's entry, with the key's
    /// position. Neither its key nor its checksum is compared, so it is good only for guessing what
    /// to prefetch next.
    pub fn peek<'a, 'k>(
        &'a self,
        keys: impl Iterator<Item = (Slot, &'k [u8])>,
        mut visit: impl FnMut(usize, Entry<'a>),
    ) {
        let hashes: Vec<_> = keys.map(|(slot, key)| self.index.hash(slot, key)).collect();
        hashes.iter().for_each(|&hash| self.index.prefetch(hash));
        let locate =
            |(position, &hash)| Some((position, self.index.find(hash, |_| true)?.location));
        let mut found = Vec::with_capacity(hashes.len());
        found.extend(hashes.iter().enumerate().filter_map(locate));
        let lines = |bytes: &'a [u8]| bytes.iter().step_by(64);
        for &(_, location) in &found {
            lines(self.buffers.bytes_at(location))
                .take(4)
                .for_each(prefetch);
        }
        for &(_, location) in &found {
            let bytes = self.buffers.entry(location).bytes();
            lines(bytes).take(12).skip(4).for_each(prefetch);
        }
        for (position, location) in found {
            visit(position, self.buffers.entry(location).decode());
        }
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
        self.index.shard(slot)?.scan(cursor, count, |location| {
            visit(self.buffers.entry(location).verified().decode())
        })
    }

    /// As [`Self::scan`], but an entry whose key has the [`crate::hidden_tag`] is not read, and is
    /// visited as None. That takes next to no time.
    pub fn scan_visible<'a>(
        &'a self,
        slot: Slot,
        cursor: u32,
        count: usize,
        mut visit: impl FnMut(Option<Entry<'a>>),
    ) -> Option<u32> {
        let hidden_bit = self.index.hidden_bit();
        self.index
            .shard(slot)?
            .scan_with_hashes(cursor, count, |hash, location| {
                visit(
                    (hash & hidden_bit == 0)
                        .then(|| self.buffers.entry(location).verified().decode()),
                )
            })
    }

    /// Counts expired keys too, until they are reclaimed.
    pub fn key_count(&self, slot: Slot) -> u64 {
        self.index.shard(slot).map_or(0, |shard| shard.keys())
    }

    /// A buffer's bytes, for sending to backups. `None` once cleaning has changed the buffer, which
    /// is only after all of it was saved. The receiver must compare them with a checksum from an
    /// earlier time, or else see [`Self::checked_bytes`].
    pub fn bytes(&self, buffer: BufferId, range: Range<usize>) -> Option<&[u8]> {
        let buffer = &self.buffers[self.buffers.find(buffer)?];
        buffer.matches_disk.then(|| buffer.bytes().get(range))?
    }

    /// Later appends get higher numbers than this, and so win over the entries of a source.
    pub fn skip_past(&mut self, seq: Seq) {
        self.last_seq = self.last_seq.max(seq.min(SEQ_MAX));
    }

    /// The highest number given out, replayed or skipped.
    pub fn last_seq(&self) -> Seq {
        self.last_seq
    }

    pub fn value_bytes_max(&self) -> usize {
        (self.config.segment_bytes / 4).min(1 << 20)
    }

    /// The most that the [`crate::Write::encoded_bytes`] of one record may add up to.
    pub fn record_bytes_max(&self) -> usize {
        self.config.segment_bytes
    }

    /// The paged collections that may have become garbage.
    pub fn suspects(&mut self) -> &mut Suspects {
        &mut self.suspects
    }

    /// The slots that hold anything, in order.
    pub fn slot_sizes(&self) -> Vec<(Slot, Size)> {
        self.index.slot_sizes()
    }

    #[inline]
    pub(crate) fn find(&self, hash: KeyHash, key: &[u8]) -> Option<Found> {
        self.index.find(hash, |location| {
            let entry = self.buffers.entry(location);
            // Another key with the same hash is rare, and may be this key with a flipped bit.
            entry.key() == key || entry.verified().key() == key
        })
    }

    /// Makes the entry at `location` its key's newest, in place of `old`.
    #[inline]
    pub(crate) fn link(&mut self, hash: KeyHash, old: Option<Found>, location: Location) {
        let new = Tally::of(self.buffers.entry(location));
        let is_on_roster = |location| self.buffers.entry(location).kind().is_on_roster();
        if is_on_roster(location) && !old.is_some_and(|old| is_on_roster(old.location)) {
            self.roster.insert(RosterPlace {
                slot: hash.slot,
                hash: hash.hash,
            });
        }
        let entry = |location| self.buffers.entry(location);
        if entry(location).kind() == Kind::Anchor
            || old.is_some_and(|old| entry(old.location).kind() == Kind::Root)
        {
            let old = old.map(|old| entry(old.location).decode());
            self.suspects.note(old, entry(location).decode());
        }
        let Some(old) = old else {
            return self.index.insert(hash, location, new);
        };
        self.captures
            .preserve(hash, self.buffers.entry(old.location));
        self.buffers.kill(old.location, Some(hash.fingerprint()));
        self.index.replace(
            hash,
            old,
            Tally::of(self.buffers.entry(old.location)),
            location,
            new,
        );
    }

    fn drop_slot(&mut self, slot: Slot) {
        self.suspects.forget_slot(slot);
        self.captures.forget_slot(slot);
        self.cleaner.dropped.extend(self.index.unassign(slot));
    }
}
