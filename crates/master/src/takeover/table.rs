//! The key directories of many segments as one table, in which a look-up costs the same however long the log is.
//!
//! A directory that is merged is no longer needed: like it, the table names every block that may hold a key. Each
//! slot's cells are spread by their fingerprints over *parts*, which are short unsorted lists. A slot that grows
//! splits one part at a time (linear hashing), so nothing is ever rebuilt. The cells of a segment that is removed
//! stay until a sweep comes by, and only then is the segment's number used again.
//!
//! A cell takes six bytes: its segment's number, its block, and 20 bits. Those are at first the fingerprint. Each
//! split makes one of its bits redundant, and the freed bits say which bucket of its directory the cell was in. So
//! false hits stay nearly as rare as in the directories themselves.

use scatterback_format::directory::{BLOCK_BITS, BUCKET_BITS, FINGERPRINT_BITS, KeyHash, Runs};
use scatterback_probes::Mark;
use scatterback_protocol::{SegmentId, Slot};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// What a part has on average.
const PART_CELLS: usize = 256;
/// A full part grows by one in so many of its cells.
const GROWTH: usize = 16;
/// A sweep begins once one cell in so many is of a removed segment.
const SWEPT_SHARE: usize = 32;
/// So many cells are passed in the time that merging one takes.
const SCANNED_PER_MERGED: usize = 8;
/// And so many in the time of a search of one directory.
const SCANNED_PER_PROBE: usize = 128;
/// What the allocator adds to a block.
const ALLOCATION_BYTES: usize = 16;
/// A [`Window`]'s length has so many bits.
const LENGTH_BITS: u32 = 3;

/// What the table calls a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number(u16);

#[derive(Default)]
pub struct Table {
    slots: BTreeMap<Slot, Parts>,
    /// By number.
    segments: Vec<Segment>,
    unused: Vec<Number>,
    /// The segments that were removed since the last sweep began, and their cells.
    removed: (Vec<Number>, usize),
    sweep: Option<Sweep>,
    merging: Option<Merging>,
    /// What the parts and the segments' earlier blocks take.
    bytes: usize,
}

#[derive(Default)]
struct Segment {
    state: State,
    cells: u32,
    /// A busy key is in many blocks, and would make its part long. So only its last one has a cell. These are the
    /// fingerprints and blocks of the others, in order.
    earlier: Box<[u32]>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Merging,
    /// With the position by which the table's owner knows it.
    At(u32),
    Removed,
}

struct Merging {
    segment: SegmentId,
    number: Number,
    buckets_done: usize,
    earlier: Vec<u32>,
}

struct Sweep {
    /// The next part.
    at: (Slot, usize),
    /// It frees these.
    numbers: Vec<Number>,
}

/// The cells of one slot.
#[derive(Default)]
struct Parts {
    parts: Vec<Vec<Cell>>,
    cells: usize,
    /// Of all the parts, in cells.
    capacity: usize,
}

#[derive(Clone, Copy)]
#[repr(C, packed(2))]
struct Cell {
    /// From the top down: its window, the fingerprint without the bits that chose the part, and the block.
    bits: u32,
    number: Number,
}

/// The bucket bits that a cell's key may have: of so many equal steps, where they start and how many they take.
/// A leading one shows the number of steps. Zero stands for any.
#[derive(Clone, Copy)]
struct Window(u32);

impl Table {
    pub fn bytes(&self) -> usize {
        self.bytes + self.segments.capacity() * size_of::<Segment>()
    }

    /// About how many entries it lists. Those of one key in one segment count as one.
    pub fn entries(&self) -> usize {
        self.cells().saturating_sub(self.removed.1)
    }

    /// Takes in more of this segment's directory, until that has used up `cells_left`. Returns the segment's number
    /// once all is in. What was merged of any other unfinished directory is dropped.
    pub fn merge(
        &mut self,
        segment: SegmentId,
        runs: &Runs,
        cells_left: &mut usize,
    ) -> Option<Number> {
        if self.merging.as_ref().is_none_or(|it| it.segment != segment) {
            self.stop_merging();
            self.merging = Some(Merging {
                segment,
                number: self.new_number()?,
                buckets_done: 0,
                earlier: Vec::new(),
            });
        }
        let merging = self.merging.as_mut()?;
        let (number, earlier) = (merging.number, &mut merging.earlier);
        for bucket in runs.buckets().skip(merging.buckets_done) {
            if *cells_left == 0 {
                return None;
            }
            let parts = self.slots.entry(bucket.slot).or_default();
            self.bytes -= parts.bytes();
            if parts.parts.is_empty() {
                parts.parts = vec![Vec::new()];
            }
            let window = Window::around(bucket.bits(), parts.parts.len().ilog2());
            let (mut cells, before) = (bucket.cells().peekable(), parts.cells);
            *cells_left = cells_left.saturating_sub(cells.len() + 2);
            while let Some((fingerprint, block)) = cells.next() {
                match cells.peek().filter(|next| next.0 == fingerprint) {
                    None => parts.insert(fingerprint, window, block, number),
                    Some(next) if next.1 == block => {}
                    Some(_) => earlier.push(fingerprint << BLOCK_BITS | u32::from(block)),
                }
            }
            self.segments[number.index()].cells += (parts.cells - before) as u32;
            merging.buckets_done += 1;
            parts.split_if_crowded();
            self.bytes += parts.bytes();
        }
        Mark::DirectoryMerged.hit();
        earlier.sort_unstable();
        let segment = &mut self.segments[number.index()];
        (segment.state, segment.earlier) = (State::At(0), earlier.as_slice().into());
        self.bytes += size_of_val(&*segment.earlier);
        self.merging = None;
        Some(number)
    }

    /// Whether it could take another segment without a sweep.
    pub fn has_room(&self) -> bool {
        self.merging.is_some() || !self.unused.is_empty() || self.segments.len() <= u16::MAX.into()
    }

    pub fn stop_merging(&mut self) {
        if let Some(merging) = self.merging.take() {
            self.remove(merging.number);
        }
    }

    /// Look-ups go through the segments in the order of their positions.
    pub fn set_position(&mut self, number: Number, position: usize) {
        let state = &mut self.segments[number.index()].state;
        assert!(
            matches!(state, State::At(_)),
            "only a whole directory is searched"
        );
        *state = State::At(position as u32);
    }

    pub fn remove(&mut self, number: Number) {
        let segment = &mut self.segments[number.index()];
        assert!(segment.state != State::Removed, "a number has one owner");
        segment.state = State::Removed;
        self.bytes -= size_of_val(&*std::mem::take(&mut segment.earlier));
        self.removed.0.push(number);
        self.removed.1 += segment.cells as usize;
    }

    pub fn retain_slots(&mut self, is_kept: impl Fn(Slot) -> bool) {
        let gone = self.slots.extract_if(.., |&slot, _| !is_kept(slot));
        self.bytes -= gone.map(|it| it.1.bytes()).sum::<usize>();
    }

    /// Frees the cells of removed segments, if there are enough. Returns whether more is to be done at once.
    pub fn sweep(&mut self, cells_left: &mut usize) -> bool {
        if self.sweep.is_none() && self.wants_sweep() {
            let (at, (numbers, _)) = ((Slot::at(0), 0), std::mem::take(&mut self.removed));
            self.sweep = Some(Sweep { at, numbers });
        }
        let Some(sweep) = &mut self.sweep else {
            return false;
        };
        let is_needed = |cell: &Cell| self.segments[cell.number.index()].state != State::Removed;
        for (&slot, parts) in self.slots.range_mut(sweep.at.0..) {
            let first = if slot == sweep.at.0 { sweep.at.1 } else { 0 };
            for index in first..parts.parts.len() {
                if *cells_left == 0 {
                    sweep.at = (slot, index);
                    return true;
                }
                let scanned = parts.parts[index].len();
                *cells_left = cells_left.saturating_sub(scanned / SCANNED_PER_MERGED + 4);
                self.bytes -= parts.bytes();
                parts.change(index, |part| part.retain(is_needed));
                self.bytes += parts.bytes();
            }
        }
        Mark::TableSwept.hit();
        self.unused.append(&mut sweep.numbers);
        self.sweep = None;
        self.wants_sweep()
    }

    /// The first of these positions whose segment may have the key, and what the search has cost, in probes.
    pub fn first(&self, key: KeyHash, positions: Range<usize>) -> (Option<usize>, usize) {
        let (scanned, hits) = self.hits(key);
        let found = hits.filter_map(|cell| match self.segments[cell.number.index()].state {
            State::At(position) => Some(position as usize).filter(|it| positions.contains(it)),
            State::Merging | State::Removed => None,
        });
        (found.min(), scanned.div_ceil(SCANNED_PER_PROBE))
    }

    /// As [`Runs::last_candidate`].
    pub fn last_candidate(&self, number: Number, key: KeyHash, before: u16) -> Option<u16> {
        let block_of = |bits: u32| (bits % (1 << BLOCK_BITS)) as u16;
        let hits = self.hits(key).1.filter(|cell| { cell.number } == number);
        let mut last = hits.map(|cell| block_of(cell.bits)).peekable();
        last.peek()?;
        let earlier = &self.segments[number.index()].earlier;
        let start = earlier.partition_point(|it| it >> BLOCK_BITS < key.fingerprint());
        let earlier =
            (earlier[start..].iter()).take_while(|&it| it >> BLOCK_BITS == key.fingerprint());
        let blocks = last.chain(earlier.map(|&it| block_of(it)));
        blocks.filter(|&block| block < before).max()
    }

    /// How many cells the key's part has, and those that may be the key's.
    fn hits(&self, key: KeyHash) -> (usize, impl Iterator<Item = Cell>) {
        let (cells, depth) = self.slots.get(&key.slot()).map_or((&[][..], 0), |it| {
            let (index, depth) = it.locate(key.fingerprint());
            (&it.parts[index], depth)
        });
        let (rest, rest_bits) = (key.fingerprint() >> depth, FINGERPRINT_BITS - depth);
        let is_hit = move |cell: &Cell| {
            let known = cell.bits >> BLOCK_BITS;
            known % (1 << rest_bits) == rest
                && Window(known >> rest_bits).contains(key.bucket_bits())
        };
        (cells.len(), cells.iter().copied().filter(is_hit))
    }

    fn wants_sweep(&self) -> bool {
        let (numbers, cells) = &self.removed;
        // Small segments use up numbers, and hardly any cells.
        !numbers.is_empty()
            && (numbers.len() * 4 > self.segments.len() || cells * SWEPT_SHARE > self.cells())
    }

    fn cells(&self) -> usize {
        self.slots.values().map(|it| it.cells).sum()
    }

    fn new_number(&mut self) -> Option<Number> {
        let fresh = || u16::try_from(self.segments.len()).ok().map(Number);
        let number = self.unused.pop().or_else(fresh)?;
        match self.segments.get_mut(number.index()) {
            Some(segment) => *segment = Segment::default(),
            None => push_sparingly(&mut self.segments, Segment::default()),
        }
        Some(number)
    }
}

/// An ordinary push may leave half of the memory unused.
#[inline]
pub fn push_sparingly<T>(list: &mut Vec<T>, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(list.len() / GROWTH + 2);
    }
    list.push(item);
}

impl Number {
    fn index(self) -> usize {
        self.0.into()
    }
}

impl Parts {
    fn bytes(&self) -> usize {
        let lists = self.parts.capacity() * (size_of::<Vec<Cell>>() + ALLOCATION_BYTES);
        lists + self.capacity * size_of::<Cell>()
    }

    /// The part for this fingerprint, and how many of its low bits have chosen that.
    #[inline]
    fn locate(&self, fingerprint: u32) -> (usize, u32) {
        let depth = self.parts.len().ilog2();
        let index = fingerprint as usize % (1 << depth);
        match index + (1 << depth) < self.parts.len() {
            true => (fingerprint as usize % (2 << depth), depth + 1),
            false => (index, depth),
        }
    }

    #[inline]
    fn insert(&mut self, fingerprint: u32, window: Window, block: u16, number: Number) {
        let (index, depth) = self.locate(fingerprint);
        let known = (u64::from(window.0) << FINGERPRINT_BITS | u64::from(fingerprint)) >> depth;
        let bits = (known as u32) << BLOCK_BITS | u32::from(block);
        let part = &mut self.parts[index];
        self.capacity -= part.capacity();
        push_sparingly(part, Cell { bits, number });
        (self.cells, self.capacity) = (self.cells + 1, self.capacity + part.capacity());
    }

    fn split_if_crowded(&mut self) {
        let count = self.parts.len();
        if self.cells <= count * PART_CELLS || count == 1 << FINGERPRINT_BITS {
            return;
        }
        let mut upper = Vec::new();
        self.change(count - (1 << count.ilog2()), |part| {
            part.retain_mut(|cell| {
                let (known, block) = (cell.bits >> BLOCK_BITS, cell.bits % (1 << BLOCK_BITS));
                cell.bits = known >> 1 << BLOCK_BITS | block;
                upper.extend((known & 1 == 1).then_some(*cell));
                known & 1 == 0
            })
        });
        push_sparingly(&mut self.parts, Vec::new());
        self.change(count, |part| part.extend_from_slice(&upper));
    }

    /// Changes one part, gives back the memory that it can spare, and keeps the counts.
    fn change(&mut self, index: usize, change: impl FnOnce(&mut Vec<Cell>)) {
        let part = &mut self.parts[index];
        let before = (part.len(), part.capacity());
        change(part);
        if part.capacity() > part.len() + part.len() / GROWTH + 2 {
            // Shrinking it in place would leave a hole that nothing fits in.
            *part = part.as_slice().into();
        }
        self.cells = self.cells + part.len() - before.0;
        self.capacity = self.capacity + part.capacity() - before.1;
    }
}

impl Window {
    /// The narrowest one of at most `room` bits that contains these.
    #[inline]
    fn around(bits: RangeInclusive<u32>, room: u32) -> Window {
        let (first, last) = bits.into_inner();
        let Some(finest) = room.checked_sub(LENGTH_BITS + 1) else {
            return Window(0);
        };
        let span = |shift: u32| (last >> shift).saturating_sub(first >> shift);
        let shift = (BUCKET_BITS - finest..BUCKET_BITS).find(|&it| span(it) < 1 << LENGTH_BITS);
        shift.map_or(Window(0), |shift| {
            Window((1 << BUCKET_BITS | first) >> shift << LENGTH_BITS | span(shift))
        })
    }

    #[inline]
    fn contains(self, bits: u32) -> bool {
        let (start, span) = (self.0 >> LENGTH_BITS, self.0 % (1 << LENGTH_BITS));
        start.checked_ilog2().is_none_or(|grain| {
            (start..=start + span).contains(&((1 << BUCKET_BITS | bits) >> (BUCKET_BITS - grain)))
        })
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use scatterback_format::directory::Builder;
    use scatterback_format::entry::Write;
    use scatterback_protocol::checksum::checksum;
    use scatterback_protocol::segment::SegmentInfo;
    use scatterback_protocol::{AssignmentId, LogId, Seq};

    const LOG: LogId = LogId(7);

    pub fn hash_of(key: usize) -> KeyHash {
        KeyHash::new(LOG, Slot::at(key % 2), &key.to_le_bytes())
    }

    pub fn runs_of(keys: impl Iterator<Item = usize>) -> Runs {
        let mut bytes = Vec::new();
        for key in keys {
            let (start, name) = (bytes.len(), key.to_le_bytes());
            let (write, slot) = (Write::tombstone(&name), Slot::at(key % 2));
            bytes.resize(start + write.encoded_bytes(), 0);
            write.encode(slot, AssignmentId(1), Seq(1), true, &mut bytes[start..]);
        }
        let mut builder = Builder::of_intact_entries(LOG);
        builder.add(&bytes);
        let segment = SegmentInfo {
            id: SegmentId(1),
            length: bytes.len() as u32,
            checksum: checksum(&bytes),
            highest_seq: Seq(1),
        };
        builder.finish(segment).unwrap().runs()
    }

    /// In many short turns, between which the sweep goes on.
    fn add(table: &mut Table, position: usize, runs: &Runs) -> Number {
        loop {
            table.sweep(&mut 3000);
            if let Some(number) = table.merge(SegmentId(position as u64), runs, &mut 500) {
                table.set_position(number, position);
                return number;
            }
        }
    }

    fn blocks(last_before: impl Fn(u16) -> Option<u16>) -> Vec<u16> {
        std::iter::successors(last_before(u16::MAX), |&it| last_before(it)).collect()
    }

    #[test]
    fn it_names_every_block_that_the_directories_do_while_segments_come_and_go() {
        let (mut table, mut rng) = (Table::default(), fastrand::Rng::with_seed(1));
        let mut present = Vec::new();
        for position in 0..150 {
            let (first, length) = (
                rng.usize(..50_000),
                [0, 1, 30, 300, 3000, 20_000][position % 6],
            );
            let keys = Vec::from_iter((0..length).map(|_| first + rng.usize(..length)));
            let runs = runs_of(keys.iter().copied());
            table.merge(SegmentId(u64::MAX), &runs_of(0..100), &mut 10);
            present.push((position, add(&mut table, position, &runs), keys, runs));
            if position % 3 == 2 {
                let (gone, number, keys, _) = present.swap_remove(rng.usize(..present.len()));
                table.remove(number);
                let is_found = |&key: &usize| table.first(hash_of(key), gone..gone + 1).0.is_some();
                assert!(!keys.iter().any(is_found));
            }
        }
        assert!(table.segments.len() < 200, "numbers are used again");
        for (position, number, keys, runs) in &present {
            for hash in keys.iter().step_by(7).map(|&it| hash_of(it)) {
                assert_eq!(table.first(hash, *position..150).0, Some(*position));
                let named = blocks(|before| table.last_candidate(*number, hash, before));
                let wanted = blocks(|before| runs.last_candidate(hash, before));
                assert!(wanted.iter().all(|it| named.contains(it)));
            }
        }
    }

    #[test]
    fn under_steady_cleaning_an_entry_takes_under_seven_bytes_and_false_hits_stay_rare() {
        const SEGMENTS: usize = 1000;
        const KEYS: usize = 1500;
        let (mut table, mut present) = (Table::default(), Vec::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for position in 0..SEGMENTS * 2 {
            let runs = runs_of(position * KEYS..(position + 1) * KEYS);
            present.push((add(&mut table, position, &runs), runs));
            if position >= SEGMENTS {
                table.remove(present.swap_remove(rng.usize(..SEGMENTS)).0);
                assert!(
                    table.bytes() < SEGMENTS * KEYS * 68 / 10,
                    "{}",
                    table.bytes()
                );
            }
        }
        let (mut in_table, mut in_directories) = (0, 0);
        for hash in (1 << 30..(1 << 30) + 5000).map(hash_of) {
            let (first, probes) = table.first(hash, 0..SEGMENTS * 2);
            assert!(probes <= 5);
            in_table += usize::from(first.is_some());
            in_directories += present
                .iter()
                .filter_map(|it| it.1.last_candidate(hash, u16::MAX))
                .count();
        }
        println!(
            "{} bytes, {in_table} against {in_directories} false hits",
            table.bytes()
        );
        assert!(
            in_table < in_directories * 2,
            "{in_table} against {in_directories}"
        );
    }

    #[test]
    fn a_key_that_is_in_every_block_takes_one_cell_for_each_segment() {
        let (mut table, runs) = (Table::default(), runs_of((0..20).cycle().take(4000)));
        let numbers = Vec::from_iter((0..300).map(|it| add(&mut table, it, &runs)));
        assert_eq!(table.entries(), 20 * 300);
        let named = blocks(|before| table.last_candidate(numbers[7], hash_of(3), before));
        assert!(named.len() > 20);
        assert_eq!(
            named,
            blocks(|before| runs.last_candidate(hash_of(3), before))
        );
    }

    #[test]
    fn a_table_without_numbers_takes_nothing_until_some_are_swept() {
        let (mut table, runs) = (Table::default(), runs_of(0..0));
        let merge = |id| table.merge(SegmentId(id), &runs, &mut 10);
        let numbers = Vec::from_iter((0..70_000).map_while(merge));
        assert_eq!((numbers.len(), table.has_room()), (1 << 16, false));
        numbers.into_iter().for_each(|it| table.remove(it));
        assert!(!table.sweep(&mut 10) && table.has_room());
    }
}
