//! A segment's key directory, which says which keys *may* be in the segment, and where.
//!
//! A directory never leaves a key out, so it can prove that a key is absent. It holds no keys,
//! versions or slot epochs: those stay in the entries. It takes about five bytes for each entry.
//!
//! - A *block* is the entries that start in one 4 KiB page of the segment.
//! - Each entry has a *cell*: 20 bits of its key's hash, and 12 bits for its block.
//! - A *run* is the cells of one slot. Further bits of the hash sort them into buckets of up to 16
//!   on average, so that a look-up reads one or two cache lines however long the run is.
//!
//! A backup stores the directory behind the segment's records. Numbers are little-endian.
//!
//! ```text
//! directory:   | checksum: u32 | length: u32 | block table | runs |
//! block table: | for each page: its first entry's offset: u32, the checksum up to there: u32 |
//! runs:        | slots: u32 | for each: slot: u16, end of its run in words: u32 | each run |
//! run:         | end of each bucket but the last, in cells: u32 ... | cells: u32 ... |
//! ```
//!
//! The checksum also covers the log's id and the segment's id, length and checksum. So a directory
//! is believed only for the very bytes that it was built from (rule: digest-bounds-lookups).

use crate::entry::{Encoded, Kind};
use bytes::{BufMut, Bytes};
use scatterback_probes::Mutant;
use scatterback_protocol::checksum;
use scatterback_protocol::segment::{SEGMENT_BYTES_MAX, SegmentInfo};
use scatterback_protocol::{LogId, Slot, SlotRange};
use std::hint::black_box;
use std::ops::{Range, RangeInclusive};

pub const PAGE_BYTES: usize = 4096;
pub const BLOCK_BITS: u32 = 12;
pub const FINGERPRINT_BITS: u32 = u32::BITS - BLOCK_BITS;
const BLOCK_MASK: u32 = (1 << BLOCK_BITS) - 1;
/// So many bits of a hash choose its bucket.
pub const BUCKET_BITS: u32 = 18;
const CELLS_PER_BUCKET: usize = 16;
/// So many runs are searched side by side.
const BATCH_RUNS: usize = 32;
const HEADER_BYTES: usize = 8;
const BOUNDARY_BYTES: usize = 8;
const ROW_BYTES: usize = 6;
const WORD_BYTES: usize = 4;

const _: () = assert!(SEGMENT_BYTES_MAX <= PAGE_BYTES << BLOCK_BITS);

/// What a directory knows of a key. The hash is seeded with the log's id, so keys that collide in
/// one log do not collide in the next.
#[derive(Clone, Copy, Debug)]
pub struct KeyHash {
    slot: Slot,
    bucket: u32,
    /// A cell whose block is zero.
    fingerprint: u32,
}

/// One bucket of a run.
pub struct Bucket<'a> {
    pub slot: Slot,
    /// Which one it is, and of how many.
    place: (usize, usize),
    cells: &'a [Word],
}

/// Builds a directory from a segment's bytes, as they arrive.
pub struct Builder {
    log: LogId,
    /// One for each entry: its slot, its bucket bits and its cell, from the top down.
    cells: Vec<u64>,
    /// Where each of those entries starts.
    offsets: Vec<u32>,
    boundaries: Vec<Boundary>,
    /// The end of the last whole entry.
    end: Boundary,
    /// The start of an entry whose rest has not arrived.
    partial: Vec<u8>,
    first_damaged: Option<u32>,
    checks_entries: bool,
}

/// A whole directory, in its stored form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    log: LogId,
    bytes: Bytes,
    segment: SegmentInfo,
}

/// Where a segment's blocks are, and what their checksums must be.
pub struct BlockTable {
    boundaries: Vec<Boundary>,
}

/// One block of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSpan {
    start: Boundary,
    end: Boundary,
}

/// The runs of all of a segment's slots, or of a range of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Runs(Bytes);

/// The start of an entry, and the checksum of the segment before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Boundary {
    offset: u32,
    checksum: u32,
}

impl KeyHash {
    pub fn new(log: LogId, slot: Slot, key: &[u8]) -> KeyHash {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(key, log.0);
        KeyHash {
            slot,
            bucket: (hash >> (64 - BUCKET_BITS)) as u32,
            fingerprint: hash as u32 & !BLOCK_MASK,
        }
    }

    pub fn slot(self) -> Slot {
        self.slot
    }

    pub fn bucket_bits(self) -> u32 {
        self.bucket
    }

    pub fn fingerprint(self) -> u32 {
        self.fingerprint >> BLOCK_BITS
    }

    fn bucket_among(self, buckets: usize) -> usize {
        bucket_among(self.bucket, buckets)
    }
}

impl Bucket<'_> {
    /// Its keys' [`KeyHash::bucket_bits`] are among these.
    pub fn bits(&self) -> RangeInclusive<u32> {
        let (index, buckets) = self.place;
        let start_of = |index: usize| (index << BUCKET_BITS).div_ceil(buckets) as u32;
        start_of(index)..=start_of(index + 1) - 1
    }

    /// Each cell's fingerprint and block. The cells of one key are neighbours, and in the order of their blocks.
    #[inline]
    pub fn cells(&self) -> impl ExactSizeIterator<Item = (u32, u16)> {
        let cells = self.cells.iter().map(|&cell| u32::from_le_bytes(cell));
        cells.map(|cell| (cell >> BLOCK_BITS, (cell & BLOCK_MASK) as u16))
    }
}

impl Builder {
    pub fn new(log: LogId) -> Builder {
        Builder {
            log,
            cells: Vec::new(),
            offsets: Vec::new(),
            boundaries: Vec::new(),
            end: Boundary::default(),
            partial: Vec::new(),
            first_damaged: None,
            checks_entries: true,
        }
    }

    /// For bytes whose entries are known to be intact, which it does not check again.
    pub fn of_intact_entries(log: LogId) -> Builder {
        Builder {
            checks_entries: false,
            ..Builder::new(log)
        }
    }

    /// Takes the next bytes of the segment, which may end within an entry.
    pub fn add(&mut self, bytes: &[u8]) {
        if self.partial.is_empty() {
            let used = self.add_entries(bytes);
            self.partial.extend_from_slice(&bytes[used..]);
        } else {
            let mut joined = std::mem::take(&mut self.partial);
            joined.extend_from_slice(bytes);
            joined.drain(..self.add_entries(&joined));
            self.partial = joined;
        }
    }

    /// The directory of the first `segment.length` bytes. There is none unless those are all whole,
    /// undamaged entries, since a damaged entry could be any key's.
    pub fn finish(&self, mut segment: SegmentInfo) -> Option<Directory> {
        if Mutant::LookUpPastTheEnd.is_on() {
            (segment.length, segment.checksum) = (self.end.offset, self.end.checksum);
        }
        let count = self.offsets.partition_point(|&at| at < segment.length);
        let ends_with_entry = match self.offsets.get(count) {
            Some(&next) => next == segment.length,
            None => self.end == Boundary::end_of(segment),
        };
        if !ends_with_entry || self.first_damaged.is_some_and(|at| at < segment.length) {
            return None;
        }
        let mut bytes = Vec::with_capacity(HEADER_BYTES + count * 6);
        bytes.resize(HEADER_BYTES, 0);
        for page in 0..pages(segment) {
            let within = |it: &&Boundary| it.offset < segment.length;
            let boundary = self.boundaries.get(page).filter(within).copied();
            let boundary = boundary.unwrap_or(Boundary::end_of(segment));
            bytes.put_u32_le(boundary.offset);
            bytes.put_u32_le(boundary.checksum);
        }
        let mut cells = self.cells[..count].to_vec();
        cells.sort_unstable();
        write_runs(&cells, &mut bytes);
        let length = bytes.len() as u32;
        bytes[4..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        let sum = checksum_for(self.log, segment, &bytes[4..]);
        bytes[..4].copy_from_slice(&sum.to_le_bytes());
        Some(Directory {
            log: self.log,
            bytes: bytes.into(),
            segment,
        })
    }

    /// Returns how many of the bytes were whole entries.
    fn add_entries(&mut self, bytes: &[u8]) -> usize {
        let base = self.end.offset as usize;
        let (mut used, mut summed) = (0, 0);
        while let Ok(entry) = Encoded::parse(&bytes[used..])
            && base + used + entry.len() <= SEGMENT_BYTES_MAX
        {
            let offset = (base + used) as u32;
            let page = offset as usize / PAGE_BYTES;
            if page >= self.boundaries.len() {
                let checksum = checksum::extend(self.end.checksum, &bytes[summed..used]);
                (self.end.checksum, summed) = (checksum, used);
                self.boundaries
                    .resize(page + 1, Boundary { offset, checksum });
            }
            used += entry.len();
            if self.checks_entries && !entry.is_intact() {
                self.first_damaged.get_or_insert(offset);
            } else if Mutant::NoCellForTombstone.is_on() && entry.kind() == Kind::Tombstone {
                continue;
            }
            // Every entry gets a cell. Without those of tombstones, deleted keys would return
            // (rule: every-entry-has-a-cell).
            let hash = KeyHash::new(self.log, entry.slot(), entry.key());
            let place = (hash.slot.index() as u64) << BUCKET_BITS | u64::from(hash.bucket);
            self.cells
                .push(place << 32 | u64::from(hash.fingerprint | page as u32));
            self.offsets.push(offset);
        }
        self.end = Boundary {
            offset: (base + used) as u32,
            checksum: checksum::extend(self.end.checksum, &bytes[summed..used]),
        };
        used
    }
}

impl Directory {
    /// Reads the directory with which `bytes` begins, if that is this segment's and is undamaged.
    pub fn parse(log: LogId, segment: SegmentInfo, bytes: &Bytes) -> Option<Directory> {
        let (sum, length) = (word(bytes, 0)?, word(bytes, 1)? as usize);
        let runs = bytes.get(HEADER_BYTES + pages(segment) * BOUNDARY_BYTES..length)?;
        let is_believed = sum == checksum_for(log, segment, &bytes[4..length])
            || Mutant::BelieveAnyDirectory.is_on();
        let bytes = bytes.slice(..length);
        (is_believed && are_well_formed(runs)).then_some(Directory {
            log,
            bytes,
            segment,
        })
    }

    /// The log whose id seeds its hashes.
    pub fn log(&self) -> LogId {
        self.log
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn segment(&self) -> SegmentInfo {
        self.segment
    }

    pub fn block_table(&self) -> BlockTable {
        let (words, _) = self.bytes[HEADER_BYTES..self.runs_start()].as_chunks();
        let boundary = |&[offset, checksum]: &[[u8; WORD_BYTES]; 2]| Boundary {
            offset: u32::from_le_bytes(offset),
            checksum: u32::from_le_bytes(checksum),
        };
        let pages = words.as_chunks().0.iter().map(boundary);
        BlockTable {
            boundaries: pages.chain([Boundary::end_of(self.segment)]).collect(),
        }
    }

    pub fn runs(&self) -> Runs {
        Runs(self.bytes.slice(self.runs_start()..))
    }

    fn runs_start(&self) -> usize {
        HEADER_BYTES + pages(self.segment) * BOUNDARY_BYTES
    }
}

impl BlockTable {
    pub fn span(&self, block: u16) -> Option<BlockSpan> {
        let &[start, end] = self.boundaries.get(block.into()..)?.first_chunk()?;
        let segment_end = self.boundaries.last()?.offset;
        (start.offset <= end.offset && end.offset <= segment_end)
            .then_some(BlockSpan { start, end })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.boundaries[..])
    }
}

impl BlockSpan {
    /// Where the block is in its segment.
    pub fn range(self) -> Range<usize> {
        self.start.offset as usize..self.end.offset as usize
    }

    /// Whether these are the block's bytes (rule: blocks-are-checked). An entry's own checksum
    /// holds wherever the entry stands, so a misplaced block would pass for a hash collision.
    pub fn matches(self, bytes: &[u8]) -> bool {
        bytes.len() == self.range().len()
            && checksum::extend(self.start.checksum, bytes) == self.end.checksum
    }
}

impl Runs {
    /// Checks the structure of runs that have come in a message.
    pub fn parse(bytes: Bytes) -> Option<Runs> {
        are_well_formed(&bytes).then_some(Runs(bytes))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// The size of all the runs, which is nearly the number of their cells.
    pub fn words(&self) -> usize {
        self.sections().1.len()
    }

    /// The runs of these slots alone. The ranges must be in order.
    pub fn select(&self, slots: &[SlotRange]) -> Runs {
        let (rows, words) = self.sections();
        let wanted = slots.iter().flat_map(|slots| {
            let first = rows.partition_point(|row| row_slot(row) < slots.first.into());
            first..rows.partition_point(|row| row_slot(row) <= slots.last.into())
        });
        let run = |row| &words[run_start(rows, row)..row_end(&rows[row])];
        let (count, length) = wanted.clone().fold((0, 0), |(count, length), row| {
            (count + 1, length + run(row).len())
        });
        let mut bytes = Vec::with_capacity((1 + length) * WORD_BYTES + count * ROW_BYTES);
        bytes.put_u32_le(count as u32);
        let mut end = 0;
        for row in wanted.clone() {
            end += run(row).len();
            bytes.put_u16_le(row_slot(&rows[row]));
            bytes.put_u32_le(end as u32);
        }
        wanted.for_each(|row| bytes.put_slice(run(row).as_flattened()));
        Runs(bytes.into())
    }

    /// The last block before `before` that may hold the key. Of two entries for one key in one
    /// segment, the later is the newer.
    #[inline]
    pub fn last_candidate(&self, key: KeyHash, before: u16) -> Option<u16> {
        bucket_of(self.run_of(key.slot), key)
            .iter()
            .map(|&cell| u32::from_le_bytes(cell) ^ key.fingerprint)
            .filter(|&block| block <= BLOCK_MASK && block < before.into())
            .max()
            .map(|block| block as u16)
    }

    /// How many of the first of these runs have no candidate for the key. It looks at no more than
    /// a batch of them.
    ///
    /// A search of one misses the cache three times, and each read depends on the one before. Here
    /// each step is taken for the whole batch, so that the misses overlap.
    pub fn count_without<'a>(key: KeyHash, all: impl Iterator<Item = &'a Runs>) -> usize {
        let (mut batch, mut count) = ([None; BATCH_RUNS], 0);
        for (place, runs) in batch.iter_mut().zip(all) {
            (*place, count) = (Some(runs), count + 1);
            black_box(runs.0.first().copied());
        }
        let mut parts = [&[][..]; BATCH_RUNS];
        for (part, runs) in parts.iter_mut().zip(&batch[..count]) {
            *part = runs.map_or(&[], |runs| runs.run_of(key.slot));
        }
        for part in &mut parts[..count] {
            *part = bucket_of(part, key);
            black_box((part.first().copied(), part.last().copied()));
        }
        let matches = |&cell: &Word| u32::from_le_bytes(cell) & !BLOCK_MASK == key.fingerprint;
        let has_none = |cells: &&&[Word]| !cells.iter().fold(false, |any, it| any | matches(it));
        parts[..count].iter().take_while(has_none).count()
    }

    /// All the buckets of all the runs.
    #[inline]
    pub fn buckets(&self) -> impl Iterator<Item = Bucket<'_>> {
        let (rows, words) = self.sections();
        let runs = rows.iter().enumerate().filter_map(move |(index, row)| {
            let slot = Slot::try_from(row_slot(row)).ok()?;
            Some((
                slot,
                split_run(&words[run_start(rows, index)..row_end(row)]),
            ))
        });
        runs.flat_map(|(slot, (ends, cells))| {
            (0..=ends.len()).map(move |index| Bucket {
                slot,
                place: (index, ends.len() + 1),
                cells: cells_of((ends, cells), index),
            })
        })
    }

    /// Empty if the slot has no entries.
    #[inline]
    fn run_of(&self, slot: Slot) -> &[Word] {
        let (rows, words) = self.sections();
        let row = rows.binary_search_by_key(&slot.into(), row_slot);
        row.map_or(&[], |row| &words[run_start(rows, row)..row_end(&rows[row])])
    }

    fn sections(&self) -> (&[Row], &[Word]) {
        sections(&self.0).expect("the structure was checked")
    }
}

impl Boundary {
    fn end_of(segment: SegmentInfo) -> Boundary {
        Boundary {
            offset: segment.length,
            checksum: segment.checksum,
        }
    }
}

type Row = [u8; ROW_BYTES];
type Word = [u8; WORD_BYTES];

/// `cells` are as [`Builder`] keeps them, and sorted.
fn write_runs(cells: &[u64], out: &mut Vec<u8>) {
    let slot_of = |cell: u64| (cell >> (32 + BUCKET_BITS)) as u16;
    let runs = || cells.chunk_by(|&one, &next| slot_of(one) == slot_of(next));
    out.put_u32_le(runs().count() as u32);
    let mut end = 0;
    for run in runs() {
        end += run.len() + run.len().div_ceil(CELLS_PER_BUCKET) - 1;
        out.put_u16_le(slot_of(run[0]));
        out.put_u32_le(end as u32);
    }
    for run in runs() {
        let buckets = run.len().div_ceil(CELLS_PER_BUCKET);
        let bucket_of = |cell: u64| (cell >> 32) as u32 & ((1 << BUCKET_BITS) - 1);
        let mut end = 0;
        for bucket in 0..buckets - 1 {
            let is_in_it = |&&cell: &&u64| bucket_among(bucket_of(cell), buckets) == bucket;
            end += run[end..].iter().take_while(is_in_it).count();
            out.put_u32_le(end as u32);
        }
        run.iter().for_each(|&cell| out.put_u32_le(cell as u32));
    }
}

/// Whether a look-up in these runs stays within bounds.
fn are_well_formed(runs: &[u8]) -> bool {
    let Some((rows, words)) = sections(runs) else {
        return false;
    };
    let is_well_formed = |(row, end): (usize, usize)| {
        let run = words.get(run_start(rows, row)..end);
        run.filter(|run| !run.is_empty()).is_some_and(|run| {
            let (ends, cells) = split_run(run);
            let ends = ends.iter().map(|&end| to_usize(end));
            ends.chain([cells.len()]).is_sorted()
        })
    };
    rows.is_sorted_by(|one, next| row_slot(one) < row_slot(next))
        && rows.iter().map(row_end).enumerate().all(is_well_formed)
}

fn sections(runs: &[u8]) -> Option<(&[Row], &[Word])> {
    let (count, rest) = runs.split_first_chunk()?;
    let (rows, words) = rest.split_at_checked(to_usize(*count).checked_mul(ROW_BYTES)?)?;
    Some((rows.as_chunks().0, words.as_chunks().0))
}

/// The ends of a run's buckets, and its cells. Each bucket but the first adds one word to the run.
fn split_run(run: &[Word]) -> (&[Word], &[Word]) {
    run.split_at(run.len() / (CELLS_PER_BUCKET + 1))
}

/// The cells of the run's bucket in which the key would be.
#[inline]
fn bucket_of(run: &[Word], key: KeyHash) -> &[Word] {
    let (ends, cells) = split_run(run);
    cells_of((ends, cells), key.bucket_among(ends.len() + 1))
}

#[inline]
fn cells_of<'a>((ends, cells): (&[Word], &'a [Word]), bucket: usize) -> &'a [Word] {
    let end_of = |bucket| ends.get(bucket).map_or(cells.len(), |&end| to_usize(end));
    &cells[bucket.checked_sub(1).map_or(0, end_of)..end_of(bucket)]
}

fn bucket_among(bucket_bits: u32, buckets: usize) -> usize {
    ((u64::from(bucket_bits) * buckets as u64) >> BUCKET_BITS) as usize
}

fn row_slot(&[low, high, ..]: &Row) -> u16 {
    u16::from_le_bytes([low, high])
}

fn row_end(&[_, _, end @ ..]: &Row) -> usize {
    to_usize(end)
}

fn run_start(rows: &[Row], row: usize) -> usize {
    rows[..row].last().map_or(0, row_end)
}

fn to_usize(word: Word) -> usize {
    u32::from_le_bytes(word) as usize
}

fn word(bytes: &[u8], index: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.as_chunks().0.get(index)?))
}

fn pages(segment: SegmentInfo) -> usize {
    (segment.length as usize).div_ceil(PAGE_BYTES)
}

fn checksum_for(log: LogId, segment: SegmentInfo, bytes: &[u8]) -> u32 {
    let content = u64::from(segment.length) << 32 | u64::from(segment.checksum);
    let identity = [log.0, segment.id.0, content].map(u64::to_le_bytes);
    checksum::extend(checksum::checksum(identity.as_flattened()), bytes)
}
