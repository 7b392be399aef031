//! Which of a dead log's directories are worth searching for a key.
//!
//! At first that is all of them, which is cheapest while few keys are wanted. Once such searches
//! have cost a good part of what merging would, the directories are merged into about [`TABLES`]
//! hash tables, however many segments there are. A table only names segments, and each one's
//! directory still has the last word. There are several so that they are freed as the replay
//! advances, and so that the one being filled fits the processor's cache.

use scatterback_format::directory::{Grains, KeyHash, Runs, Signature};
use scatterback_probes::Mark;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::Range;

const TABLES: usize = 16;
/// Merging begins once there has been a probe for each so many cells.
const CELLS_PER_PROBE: usize = 32;
/// A line has room for 15 cells, and gets this many on average.
const LINE_LOAD: usize = 12;
/// A table names only the first so many segments that have a signature. A busy key is in them all,
/// and its look-up hardly ever goes beyond the first.
const NAMED_MAX: usize = 8;
/// Clearing a line, with its share of a page fault, costs as much as merging so many cells.
const LINE_COST: usize = 8;

pub struct Locator {
    /// The segments that are neither replayed nor merged, by position.
    loose: BTreeSet<usize>,
    /// Those of them whose directories have come.
    listed: BTreeSet<usize>,
    /// For each segment, the table that has it.
    table_of: Vec<Option<usize>>,
    /// Only the last is being filled. One that is no longer needed stays, without its lines.
    tables: Vec<Table>,
    /// How many directories have ever come, and their cells.
    came: (usize, usize),
    /// How often a loose directory has been searched.
    probes: Cell<usize>,
    grains: Grains,
    /// A table's cell has a position in these bits, and part of a signature in the others.
    position_mask: u32,
}

struct Table {
    lines: Vec<Line>,
    /// It takes no cell until it has so many lines.
    length: usize,
    /// How many more cells it takes.
    room: usize,
    /// How many of its segments are still to be replayed, and where they all lie.
    segments: usize,
    positions: Range<usize>,
}

/// A cell whose line is full goes to the next that is not.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line {
    count: u32,
    cells: [u32; 15],
}

impl Locator {
    pub fn new(segments: usize) -> Locator {
        let mask = u32::try_from(segments.next_power_of_two() - 1);
        Locator {
            loose: (0..segments).collect(),
            listed: BTreeSet::new(),
            table_of: vec![None; segments],
            tables: Vec::new(),
            came: (0, 0),
            probes: Cell::new(0),
            grains: Grains::default(),
            position_mask: mask.expect("a manifest fits in one message"),
        }
    }

    pub fn bytes(&self) -> usize {
        let lines = self.tables.iter().map(|it| it.lines.capacity());
        lines.sum::<usize>() * size_of::<Line>()
    }

    /// The segment's directory has come.
    pub fn list(&mut self, position: usize, runs: &Runs) {
        self.loosen(position);
        self.listed.insert(position);
        self.came = (self.came.0 + 1, self.came.1 + runs.words());
    }

    /// Any key may be in the segment.
    pub fn loosen(&mut self, position: usize) {
        self.remove(position);
        self.loose.insert(position);
    }

    /// No look-up needs the segment any more.
    pub fn remove(&mut self, position: usize) {
        self.loose.remove(&position);
        self.listed.remove(&position);
        if let Some(table) = self.table_of[position].take() {
            let table = &mut self.tables[table];
            table.segments -= 1;
            if table.segments == 0 {
                *table = Table::with_room(0);
            }
        }
    }

    /// Gives the tables' memory back.
    pub fn unmerge(&mut self) {
        self.probes.set(0);
        if !std::mem::take(&mut self.tables).is_empty() {
            let merged = (0..self.table_of.len()).filter(|&it| self.table_of[it].take().is_some());
            self.listed.extend(merged);
            self.loose.extend(&self.listed);
        }
    }

    /// The segments from this one on of which the tables know nothing.
    pub fn loose(&self, from: usize) -> impl Iterator<Item = usize> + Clone {
        self.loose.range(from..).copied()
    }

    /// So many of those have been searched.
    pub fn note_probes(&self, count: usize) {
        self.probes.update(|it| it.saturating_add(count));
    }

    /// The first merged segment within `positions` whose directory may have the key, and how many
    /// lines had to be read to find it.
    pub fn first(&self, key: KeyHash, positions: Range<usize>) -> (Option<usize>, usize) {
        let overlaps =
            |it: &&Table| it.positions.start < positions.end && positions.start < it.positions.end;
        let probes = || {
            let tables = || self.tables.iter().filter(overlaps);
            (key.signatures(self.grains)).flat_map(move |it| tables().map(move |table| (table, it)))
        };
        // The cache misses overlap if nothing depends on them yet.
        let lines = probes().map(|(table, it)| black_box(table.lines[table.home(it)].count));
        let read = lines.fold(0, |read, _| read + 1);
        let found =
            probes().filter_map(|(table, it)| table.first(it, self.position_mask, positions.start));
        (found.min().filter(|&it| it < positions.end), read)
    }

    /// Whether [`Self::merge`] has anything to do.
    pub fn is_merging(&self) -> bool {
        !self.listed.is_empty() && self.probes.get() > self.came.1 / CELLS_PER_PROBE
    }

    /// Whether so many look-ups would end sooner if they waited for the merging. A probe costs as much
    /// as six cells, but most of a look-up's probes are made while the directories are still coming.
    pub fn is_urgent(&self, lookups: usize) -> bool {
        self.is_merging() && lookups * self.came.0 > self.came.1
    }

    /// Merges directories until that has used up `cells_left`.
    pub fn merge<'a>(&mut self, runs_of: impl Fn(usize) -> &'a Runs, cells_left: &mut usize) {
        while *cells_left > 0
            && self.is_merging()
            && let Some(&position) = self.listed.first()
        {
            let runs = runs_of(position);
            let index = self.table_with_room(runs.words());
            let table = &mut self.tables[index];
            if table.lines.len() < table.length {
                let more = (table.length - table.lines.len()).min(cells_left.div_ceil(LINE_COST));
                (table.lines).resize(table.lines.len() + more, Line::default());
                *cells_left = cells_left.saturating_sub(more * LINE_COST);
                continue;
            }
            Mark::DirectoryMerged.hit();
            table.admit(position, runs.words());
            let mask = self.position_mask;
            runs.signatures(&mut self.grains, |it| table.insert(it, mask, position));
            *cells_left = cells_left.saturating_sub(runs.words() + CELLS_PER_PROBE);
            self.remove(position);
            self.table_of[position] = Some(index);
        }
    }

    fn table_with_room(&mut self, cells: usize) -> usize {
        if self.tables.last().is_none_or(|it| it.room <= cells) {
            self.tables.pop_if(|it| it.segments == 0);
            // The directories that have yet to come are taken to be like the others.
            let expected = self.came.1.div_ceil(self.came.0) * self.table_of.len();
            (self.tables).push(Table::with_room(expected / TABLES + cells + 1));
        }
        self.tables.len() - 1
    }
}

impl Table {
    fn with_room(room: usize) -> Table {
        let length = room.div_ceil(LINE_LOAD);
        Table {
            lines: Vec::with_capacity(length),
            length,
            room,
            segments: 0,
            positions: 0..0,
        }
    }

    fn admit(&mut self, position: usize, cells: usize) {
        self.positions = match self.segments {
            0 => position..position + 1,
            _ => self.positions.start.min(position)..self.positions.end.max(position + 1),
        };
        self.segments += 1;
        self.room -= cells;
    }

    #[inline]
    fn home(&self, Signature(bits): Signature) -> usize {
        (((bits >> 32) * self.length as u64) >> 32) as usize
    }

    #[inline]
    fn insert(&mut self, signature: Signature, position_mask: u32, position: usize) {
        let (mut index, mut earlier) = (self.home(signature), 0);
        while self.lines[index].is_full() {
            let named = self.lines[index].positions(signature, position_mask);
            earlier += named.filter(|&it| it < position).count();
            if earlier >= NAMED_MAX {
                return;
            }
            index = (index + 1) % self.length;
        }
        let line = &mut self.lines[index];
        line.cells[line.count as usize] = signature.0 as u32 & !position_mask | position as u32;
        line.count += 1;
    }

    /// The first segment from this one on that may have the signature.
    fn first(&self, signature: Signature, position_mask: u32, from: usize) -> Option<usize> {
        let next =
            |&index: &usize| (self.lines[index].is_full()).then(|| (index + 1) % self.length);
        let lines = std::iter::successors(Some(self.home(signature)), next);
        let named = lines.flat_map(|index| self.lines[index].positions(signature, position_mask));
        let mut earlier = 0;
        let named = named.inspect(|&it| earlier += usize::from(it < from));
        let first = named.filter(|&it| it >= from).min();
        match earlier < NAMED_MAX {
            true => first,
            false => Some(from.max(self.positions.start)),
        }
    }
}

impl Line {
    #[inline]
    fn positions(&self, Signature(bits): Signature, mask: u32) -> impl Iterator<Item = usize> {
        let cells = self.cells[..self.count as usize].iter();
        let matches = cells.filter(move |&cell| (cell ^ bits as u32) & !mask == 0);
        matches.map(move |cell| (cell & mask) as usize)
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.count as usize >= self.cells.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_format::directory::Builder;
    use scatterback_format::entry::Write;
    use scatterback_protocol::checksum::checksum;
    use scatterback_protocol::segment::SegmentInfo;
    use scatterback_protocol::{AssignmentId, LogId, SegmentId, Seq, Slot};

    const LOG: LogId = LogId(7);

    fn slot_of(key: usize) -> Slot {
        Slot::at(key % 2)
    }

    fn hash_of(key: usize) -> KeyHash {
        KeyHash::new(LOG, slot_of(key), &key.to_le_bytes())
    }

    fn runs_of(keys: impl Iterator<Item = usize>) -> Runs {
        let mut bytes = Vec::new();
        for key in keys {
            let (start, name) = (bytes.len(), key.to_le_bytes());
            let write = Write::tombstone(&name);
            bytes.resize(start + write.encoded_bytes(), 0);
            write.encode(
                slot_of(key),
                AssignmentId(1),
                Seq(1),
                true,
                &mut bytes[start..],
            );
        }
        let mut builder = Builder::new(LOG);
        builder.add(&bytes);
        let segment = SegmentInfo {
            id: SegmentId(1),
            length: bytes.len() as u32,
            checksum: checksum(&bytes),
            highest_seq: Seq(1),
        };
        builder.finish(segment).unwrap().runs()
    }

    /// The directories come in a random order, and are merged a little at a time meanwhile.
    fn merged(all: &[Runs]) -> Locator {
        let (mut locator, mut order) = (Locator::new(all.len()), Vec::from_iter(0..all.len()));
        fastrand::Rng::with_seed(1).shuffle(&mut order);
        locator.note_probes(usize::MAX);
        for position in order {
            locator.list(position, &all[position]);
            locator.merge(|it| &all[it], &mut 40);
        }
        locator.merge(|it| &all[it], &mut { usize::MAX });
        assert_eq!(locator.loose(0).next(), None);
        locator
    }

    #[test]
    fn every_segment_that_has_a_key_is_found_until_it_is_replayed() {
        let lengths = [0, 1, 30, 300, 3000, 20_000].repeat(4);
        let keys = Vec::from_iter(
            (0..)
                .zip(lengths)
                .map(|(it, length)| it * 900..it * 900 + length),
        );
        let mut locator = merged(&Vec::from_iter(keys.iter().cloned().map(runs_of)));
        for (position, its_keys) in keys.iter().enumerate() {
            for key in its_keys.clone() {
                assert_eq!(
                    locator.first(hash_of(key), position..keys.len()).0,
                    Some(position)
                );
            }
            locator.remove(position);
        }
        assert_eq!(locator.bytes(), 0);
    }

    #[test]
    fn a_look_up_costs_no_more_in_a_long_log() {
        for segments in [100, 10_000] {
            let all = Vec::from_iter((0..segments).map(|it| runs_of(it * 50..it * 50 + 50)));
            let locator = merged(&all);
            let absent = (1 << 30..(1 << 30) + 1000).map(hash_of);
            let searches = Vec::from_iter(absent.map(|it| locator.first(it, 0..segments)));
            assert!(searches.iter().all(|&(_, lines)| lines <= TABLES + 1));
            assert!(searches.iter().filter(|it| it.0.is_some()).count() < 300);
            assert!(locator.bytes() < segments * 50 * 7);
        }
    }

    /// Their cells would otherwise pile up, and each insertion would walk the whole pile.
    #[test]
    fn keys_that_are_in_every_segment_many_times_take_few_cells_and_are_found_in_each() {
        let all = vec![runs_of((0..20).cycle().take(400)); 2000];
        let locator = merged(&all);
        let lines = locator.tables.iter().flat_map(|it| &it.lines);
        assert!(lines.map(|it| it.count as usize).sum::<usize>() < 20 * all.len() / 3);
        for position in 0..all.len() {
            let (first, _) = locator.first(hash_of(position % 20), position..all.len());
            assert_eq!(first, Some(position));
        }
    }

    #[test]
    fn directories_are_merged_only_after_many_probes_and_can_be_unmerged() {
        let (runs, mut locator) = (runs_of(0..1000), Locator::new(3));
        (0..2).for_each(|position| locator.list(position, &runs));
        locator.note_probes(10);
        assert!(!locator.is_merging());
        locator.note_probes(100);
        locator.merge(|_| &runs, &mut { usize::MAX });
        assert!(locator.loose(0).eq([2]));
        locator.remove(0);
        locator.unmerge();
        assert!(locator.loose(0).eq([1, 2]) && locator.bytes() == 0 && !locator.is_merging());
    }
}
