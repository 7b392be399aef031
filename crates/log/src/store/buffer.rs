//! One buffer: a segment of the log in memory, with the accounts that the cleaner goes by.
//!
//! ```text
//! Head --close--+            +--> Compacting --> Closed
//!               +--> Closed -+
//! Side --join---+            +--> Victim --> removed
//! ```
//!
//! A side buffer may also be compacted while it is *loose*: it has all its replayed entries, and is not offered yet.

use super::chain::{Chain, Pins};
use super::damage::{self, Verify};
use super::dead_tombstones::DeadTombstones;
use super::page_pool::PagePool;
use super::region::{CACHE_LINE_BYTES, Region, prefetch_lines};
use scatterback_format::entry::{Encoded, Kind};
use scatterback_probes::Mutant;
use scatterback_protocol::image::{BufferImage, DAMAGED, require};
use scatterback_protocol::steady::{Calendar, deadline::Earliest};
use scatterback_protocol::{Seq, checksum};
use std::io::{self, Read};
use std::ops::Range;

const PREFETCH_BYTES: usize = 1024;

/// Names a buffer. No id is used twice in one log, and later buffers have higher ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BufferId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Clients' writes are appended to it, or their composites.
    Head,
    /// It takes replayed entries or a merge's survivors, and is not in the log on disk until its
    /// revision is done.
    Side,
    /// Nothing more is added. Once its last record is saved, the cleaner may choose it.
    Closed,
    /// Its entries are sliding towards its front.
    Compacting,
    /// A merge is moving its entries out, or has. It stays on disk until its revision is done.
    Victim,
}

pub struct Buffer {
    id: BufferId,
    stage: Stage,
    /// Then it has no replicas.
    pub(super) holds_composites: bool,
    pub(super) pins: Pins,
    /// The patches that its replicas hold, until a merge takes it.
    pub(super) patch_bytes: usize,
    region: Region,
    held: Range<usize>,
    disk_bytes: usize,
    matches_disk: bool,
    is_loose: bool,
    live_bytes: usize,
    live_entries: usize,
    live_tombstones: usize,
    /// [`super::Buffers`] keeps this, together with the sum for all buffers.
    pub(super) dead_tombstones: DeadTombstones,
    highest_seq: Seq,
    deadlines: Earliest,
    dead_keys: Vec<u32>,
    written_at: u64,
    compacted_at: u64,
    compactions: u32,
    /// The checksum of the first so many bytes.
    summed: (usize, u32),
}

impl Buffer {
    pub(super) fn new(id: BufferId, stage: Stage, region: Region, clock: u64) -> Buffer {
        Buffer {
            id,
            stage,
            holds_composites: false,
            pins: Pins::default(),
            patch_bytes: 0,
            region,
            held: 0..0,
            disk_bytes: 0,
            matches_disk: true,
            is_loose: false,
            live_bytes: 0,
            live_entries: 0,
            live_tombstones: 0,
            dead_tombstones: DeadTombstones::default(),
            highest_seq: Seq(0),
            deadlines: Earliest::NONE,
            dead_keys: Vec::new(),
            written_at: clock,
            compacted_at: clock,
            compactions: 0,
            summed: (0, 0),
        }
    }

    /// Describes a closed buffer, whose live entries are marked in `live`.
    pub(super) fn image(&self, handle: usize, live: Vec<u8>) -> BufferImage {
        assert!(self.stage == Stage::Closed && self.held.start == 0);
        BufferImage {
            id: self.id.0,
            handle,
            holds_composites: self.holds_composites,
            length: self.held.end,
            disk_bytes: self.disk_bytes,
            matches_disk: self.matches_disk,
            highest_seq: self.highest_seq,
            written_at: self.written_at,
            compacted_at: self.compacted_at,
            dead_keys: if Mutant::ImageLacksDeadKeys.is_on() {
                Vec::new()
            } else {
                self.dead_keys.clone()
            },
            dead_tombstones: self.dead_tombstones.0.clone(),
            live: live.into(),
            live_entries: self.live_entries,
        }
    }

    /// Reads and checks the bytes of the buffer that `part` describes. Also returns its live entries' offsets.
    pub(super) fn restore(
        part: &BufferImage,
        image: &mut dyn Read,
        is_live: impl Fn(usize) -> bool,
    ) -> io::Result<(Buffer, Vec<usize>)> {
        let mut region = Region::new(part.length);
        image.read_exact(region.fresh(0..part.length))?;
        let mut buffer = Buffer {
            held: 0..part.length,
            holds_composites: part.holds_composites,
            disk_bytes: part.disk_bytes,
            matches_disk: part.matches_disk,
            dead_tombstones: DeadTombstones(part.dead_tombstones.clone()),
            highest_seq: part.highest_seq,
            dead_keys: part.dead_keys.clone(),
            compacted_at: part.compacted_at,
            ..Buffer::new(BufferId(part.id), Stage::Closed, region, part.written_at)
        };
        let (mut offset, mut live) = (0, Vec::with_capacity(part.live_entries));
        while offset < part.length {
            let entry = Encoded::parse(&buffer.region[offset..])
                .ok()
                .filter(|it| it.is_sound());
            let entry = entry.ok_or_else(|| io::Error::other(DAMAGED))?;
            let stride = buffer.stride(offset, entry);
            if is_live(offset) {
                live.push(offset);
                buffer.live_bytes += stride;
                buffer.live_tombstones += usize::from(entry.kind() == Kind::Tombstone);
                buffer.deadlines.add(entry.expires_at_ms());
            }
            offset += stride;
        }
        buffer.live_entries = live.len();
        require(buffer.live_entries == part.live_entries, DAMAGED)?;
        Ok((buffer, live))
    }

    pub fn id(&self) -> BufferId {
        self.id
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn holds_composites(&self) -> bool {
        self.holds_composites
    }

    pub fn pins(&self) -> &Pins {
        &self.pins
    }

    /// What a merge would have to write, to take it off the disk.
    pub fn merged_bytes(&self) -> usize {
        self.live_bytes + self.pins.bytes
    }

    /// Whether the cleaner is moving its entries, so that it cannot be walked.
    pub fn is_being_cleaned(&self) -> bool {
        matches!(self.stage, Stage::Compacting | Stage::Victim)
    }

    /// The offsets whose memory has not been given back.
    pub fn held(&self) -> Range<usize> {
        self.held.clone()
    }

    /// The length of its replicas, which compaction leaves alone.
    pub fn disk_bytes(&self) -> usize {
        self.disk_bytes
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// Unlike [`Self::live_bytes`], this does not rest on the lengths in headers, which may be
    /// damaged. So it is what tells the cleaner that nothing is left.
    pub fn live_entries(&self) -> usize {
        self.live_entries
    }

    pub fn has_live_tombstones(&self) -> bool {
        self.live_tombstones > 0
    }

    /// Those that its replicas hold, until a merge takes it.
    pub fn dead_tombstones(&self) -> &DeadTombstones {
        &self.dead_tombstones
    }

    pub fn memory_garbage(&self) -> usize {
        self.held.len() - self.live_bytes
    }

    /// Patches count as garbage, since a merge writes none.
    pub fn disk_garbage(&self) -> usize {
        (self.disk_bytes).saturating_sub(self.live_bytes + self.pins.net_bytes)
    }

    pub fn highest_seq(&self) -> Seq {
        self.highest_seq
    }

    /// None of its live entries expires before this time.
    pub fn first_expiry_ms(&self, calendar: &Calendar) -> u64 {
        self.deadlines.end_ms(calendar)
    }

    /// The fingerprints of the keys whose overwritten or deleted values its replicas hold.
    pub fn dead_keys(&self) -> &[u32] {
        &self.dead_keys
    }

    /// What [`super::Buffers::clock`] was when it was last written to.
    pub fn written_at(&self) -> u64 {
        self.written_at
    }

    /// What [`super::Buffers::clock`] was when it was last written to or compacted.
    pub fn compacted_at(&self) -> u64 {
        self.compacted_at
    }

    /// How many compactions have finished. Each moves its entries.
    pub fn compactions(&self) -> u32 {
        self.compactions
    }

    /// What its replicas hold, or `None` once cleaning has moved its entries.
    pub fn replica_bytes(&self) -> Option<&[u8]> {
        self.matches_disk.then(|| &self.region[..self.held.end])
    }

    /// The entry's checksum is not checked: see [`Verify`].
    #[inline(always)]
    pub fn entry(&self, offset: usize) -> Encoded<'_> {
        Encoded::parse(&self.region[offset..self.held.end]).unwrap_or_else(|_| damage::stop())
    }

    /// How far the next entry is from this one, which is at `offset`.
    #[inline]
    pub fn stride(&self, offset: usize, entry: Encoded) -> usize {
        match self.holds_composites {
            true => entry.len() + Chain::length_at(&self.region[offset + entry.len()..]),
            false => entry.len(),
        }
    }

    /// None unless the entry at `offset` is a composite.
    #[inline(always)]
    pub fn chain(&self, offset: usize) -> Option<Chain> {
        let bytes = self.holds_composites.then(|| self.entry(offset).len())?;
        Some(Chain::decode(&self.region[offset + bytes..], bytes))
    }

    /// Reads only what was added since the last call, which is best done while that is in the
    /// cache.
    pub fn checksum(&mut self) -> u32 {
        let (length, sum) = self.summed;
        let bytes = self.replica_bytes().expect("a side buffer is not cleaned");
        self.summed = (bytes.len(), checksum::extend(sum, &bytes[length..]));
        self.summed.1
    }

    /// Helps a walk that has just passed these bytes. The processor's own guesses stop at each
    /// page's end, and lose track of walks that take turns.
    #[inline]
    pub fn prefetch_after(&self, passed: Range<usize>) {
        let ahead = self.region.get(passed.start + PREFETCH_BYTES..);
        let lines = passed.len().min(PREFETCH_BYTES).div_ceil(CACHE_LINE_BYTES);
        prefetch_lines(ahead.unwrap_or_default(), 0..lines);
    }

    /// Starts loading the place of these bytes, counted from its end, if writing there would miss
    /// the cache.
    #[inline]
    pub fn prefetch_room(&self, bytes: Range<usize>) {
        self.region
            .prefetch_fresh(self.held.end + bytes.start..self.held.end + bytes.end);
    }

    pub fn close_head(&mut self) {
        self.change_stage(Stage::Head, Stage::Closed);
        self.region.trim(self.held.end);
    }

    /// Nothing more will be added to this side buffer. Returns its checksum.
    pub fn finish_side(&mut self) -> u32 {
        assert_eq!(self.stage, Stage::Side);
        let checksum = self.checksum();
        self.region.trim(self.held.end);
        checksum
    }

    /// This side buffer is now part of the log on disk.
    pub fn join_disk_log(&mut self) {
        self.change_stage(Stage::Side, Stage::Closed);
    }

    pub fn is_loose(&self) -> bool {
        self.is_loose
    }

    /// Nothing more will be replayed into it.
    pub fn loosen(&mut self) {
        self.finish_side();
        self.is_loose = true;
    }

    /// Its replicas will hold what it holds now. Returns how much shorter compaction has made them.
    pub fn fasten(&mut self) -> usize {
        assert_eq!(self.stage, Stage::Side);
        self.is_loose = false;
        if !std::mem::replace(&mut self.matches_disk, true) {
            self.summed = (0, 0);
        }
        std::mem::replace(&mut self.disk_bytes, self.held.end) - self.held.end
    }

    /// Its garbage is about to be squeezed out, and will never be on a disk. Returns the memory that this frees.
    pub(super) fn forget_garbage(&mut self) -> usize {
        assert!(self.is_loose);
        let freed = self.dead_key_bytes();
        (self.dead_keys, self.highest_seq) = Default::default();
        freed
    }

    fn stage_at_rest(&self) -> Stage {
        match self.is_loose {
            true => Stage::Side,
            false => Stage::Closed,
        }
    }

    pub fn begin_compaction(&mut self) {
        self.change_stage(self.stage_at_rest(), Stage::Compacting);
        self.matches_disk = false;
    }

    pub fn end_compaction(&mut self, clock: u64) {
        self.change_stage(Stage::Compacting, self.stage_at_rest());
        self.compacted_at = clock;
        self.compactions += 1;
    }

    pub fn begin_merge(&mut self) {
        self.change_stage(Stage::Closed, Stage::Victim);
        self.matches_disk = false;
    }

    /// A walk through all its entries has found this.
    pub fn set_deadlines(&mut self, deadlines: Earliest) {
        self.deadlines = deadlines;
    }

    #[cfg(test)]
    pub fn flip(&mut self, bit: usize) {
        self.region[bit / 8] ^= 1 << (bit % 8);
    }

    /// The memory from `offset` on, untouched.
    pub(super) fn bytes_at(&self, offset: usize) -> &[u8] {
        &self.region[offset..]
    }

    /// Adds a live entry of `bytes`, which `fill` writes, and returns its offset.
    #[inline]
    pub(super) fn push(&mut self, bytes: usize, clock: u64, fill: impl FnOnce(&mut [u8])) -> usize {
        assert!(matches!(self.stage, Stage::Head | Stage::Side));
        let offset = self.held.end;
        self.prefetch_after(offset..offset + bytes);
        fill(self.region.fresh(offset..offset + bytes));
        self.held.end += bytes;
        self.count_live(offset, bytes);
        self.disk_bytes += usize::from(!self.holds_composites) * bytes;
        (self.written_at, self.compacted_at) = (clock, clock);
        offset
    }

    /// Counts garbage as live again. Its key stays among the dead ones, which can only keep a tombstone for longer.
    pub(super) fn mark_live(&mut self, offset: usize) {
        assert!(!self.is_being_cleaned());
        self.count_live(offset, self.stride(offset, self.entry(offset)));
    }

    #[inline]
    fn count_live(&mut self, offset: usize, bytes: usize) {
        let entry = self.entry(offset);
        let (seq, kind, expiry) = (entry.seq(), entry.kind(), entry.expires_at_ms());
        self.highest_seq = self.highest_seq.max(seq);
        self.deadlines.add(expiry);
        self.live_tombstones += usize::from(kind == Kind::Tombstone);
        self.live_bytes += bytes;
        self.live_entries += 1;
    }

    /// Counts the entry at `offset` as garbage. If it is a value, `dead_key` is noted. Returns how
    /// much memory that note took.
    #[inline]
    pub(super) fn mark_dead(&mut self, offset: usize, dead_key: Option<u32>) -> usize {
        let entry = self.entry(offset);
        let (bytes, kind) = (self.stride(offset, entry), entry.kind());
        // The key of a value that passed for a tombstone would not be noted, and so the value could
        // return after a crash.
        if kind == Kind::Tombstone {
            entry.verified();
        }
        self.live_bytes = (self.live_bytes.checked_sub(bytes)).unwrap_or_else(|| damage::stop());
        self.live_entries -= 1;
        let before = self.dead_key_bytes();
        if kind == Kind::Tombstone {
            self.live_tombstones -= 1;
        } else if let Some(fingerprint) = dead_key {
            if self.dead_keys.len() == self.dead_keys.capacity() {
                self.dead_keys.reserve_exact(self.dead_keys.len() / 4 + 4);
            }
            self.dead_keys.push(fingerprint);
        }
        self.dead_key_bytes() - before
    }

    pub(super) fn dead_key_bytes(&self) -> usize {
        self.dead_keys.capacity() * size_of::<u32>()
    }

    /// Moves an entry towards the front, over garbage.
    #[inline]
    pub(super) fn slide(&mut self, entry: Range<usize>, to: usize) {
        assert!(self.stage == Stage::Compacting && to <= entry.start);
        if self.is_loose {
            self.highest_seq = self.highest_seq.max(self.entry(entry.start).seq());
        }
        self.region.copy_within(entry, to);
    }

    /// Gives back all memory outside `keep`, and returns how much that was.
    pub(super) fn shrink(&mut self, keep: Range<usize>, pool: &mut PagePool) -> usize {
        // Only a buffer whose entries all leave is shrunk from its front.
        let is_emptying = keep.start > 0 || self.live_entries == 0;
        pool.release(
            &mut self.region,
            [self.held.clone(), keep.clone()],
            is_emptying,
        );
        let freed = self.held.len() - keep.len();
        self.held = keep;
        freed
    }

    fn change_stage(&mut self, from: Stage, to: Stage) {
        assert_eq!(self.stage, from, "{:?} cannot become {to:?}", self.id);
        self.stage = to;
    }
}
