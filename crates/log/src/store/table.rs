//! A small hash table of locations, kept in the order of their hashes.
//!
//! A cell is eight bytes: as much of the key's hash as fits, above a location. A hash's *home*
//! grows with the hash, and each cell lies at its home or is pushed to the right by smaller ones.
//! The order gives three things: a table may have any size, so it grows in small steps and stays
//! full; it is rebuilt or split in one pass that reads no keys; and a hash is a cursor that
//! survives both.
//!
//! The second lowest bit of the hash gives way to one that makes the cell's parity even. Every cell that
//! decides anything is checked, since a flipped bit could hide its key or a neighbour.

use super::buffers::Location;
use super::damage;
use super::region::prefetch;
use scatterback_probes::Stopwatch;

/// Sorts last, so that one comparison ends a probe.
const EMPTY: u64 = u64::MAX;
/// Cells past the last home, for those pushed off the end.
const OVERFLOW_CELLS: usize = 4;
/// Chance never pushes a cell this far from its home.
const PILE_CELLS: usize = 128;

pub struct Table {
    cells: Vec<u64>,
    /// How many of the cells a hash can be at home in. The rest are overflow.
    homes: u32,
    count: u32,
    /// All hashes here begin with the same so many bits.
    depth: u32,
    location_bits: u32,
}

impl Table {
    pub fn new(location_bits: u32) -> Table {
        Table {
            cells: Vec::new(),
            homes: 0,
            count: 0,
            depth: 0,
            location_bits: location_bits.max(32),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Table>() + self.cells.capacity() * size_of::<u64>()
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        let home = self.home(self.tag(hash));
        // A probe often runs on into the next cache line.
        self.cells.get(home).inspect(|&it| prefetch(it));
        self.cells.get(home + 7).inspect(|&it| prefetch(it));
    }

    /// The position and location of the first cell that may have this hash and that `accept`s.
    #[inline]
    pub fn find(
        &self,
        hash: u32,
        mut accept: impl FnMut(Location) -> bool,
    ) -> Option<(usize, Location)> {
        let (tag, mask) = (self.tag(hash), self.tag_of(EMPTY));
        // One flipped bit among the cells that are passed shows in the parity of them all.
        let (mut position, mut passed) = (self.home(tag), 0);
        while let Some(&cell) = self.cells.get(position) {
            passed ^= cell;
            if cell & mask >= tag {
                if cell & mask > tag || cell == EMPTY {
                    break;
                }
                verified(passed);
                if accept(self.location_of(cell)) {
                    return Some((position, self.location_of(cell)));
                }
            }
            position += 1;
        }
        verified(passed);
        None
    }

    #[inline]
    pub fn replace(&mut self, position: usize, location: Location) {
        self.cells[position] = self.cell(self.tag_of(verified(self.cells[position])), location);
    }

    /// While its share of the `expected` hashes is still to come, it grows sooner and in larger
    /// steps. Growing to that size at once would have all tables do so in the same turn.
    ///
    /// A move or a snapshot brings hashes in their order, so that they pile up. This then returns how many
    /// the whole slot will have, going by the pile's density.
    #[inline]
    pub fn insert(&mut self, hash: u32, location: Location, expected: u32) -> Option<u32> {
        let share = expected >> self.depth;
        let is_early = self.homes < share.saturating_add(share / 4);
        if self.count
            >= if is_early {
                self.homes / 2
            } else {
                self.homes - self.homes / 8
            }
        {
            let room = share.min(self.count * 4).max(self.count);
            let count = self.count;
            *self = Stopwatch::IndexGrowth.time(|| Table {
                count,
                ..self.rebuilt(self.depth, &self.cells, room)
            });
        }
        let tag = self.tag(hash);
        let mut carried = self.cell(tag, location);
        self.count += 1;
        let start = self.lower_bound(tag);
        let estimate = (start >= self.home(tag) + PILE_CELLS).then(|| {
            let gap = (tag - self.tag_of(self.cells[start - PILE_CELLS])) / PILE_CELLS as u64;
            u32::try_from(u64::MAX / gap.max(1)).unwrap_or(u32::MAX)
        });
        for cell in &mut self.cells[start..] {
            carried = std::mem::replace(cell, carried);
            if carried == EMPTY {
                return estimate;
            }
        }
        self.overflow(carried);
        estimate
    }

    pub fn remove(&mut self, mut position: usize) {
        while let Some(&next) = self.cells.get(position + 1)
            && verified(next) != EMPTY
            && self.home(self.tag_of(next)) <= position
        {
            self.cells[position] = next;
            position += 1;
        }
        self.cells[position] = EMPTY;
        self.count -= 1;
        if self.count + 2 < self.homes * 3 / 5 {
            *self = self.rebuilt(self.depth, &self.cells, self.count);
        }
    }

    /// Moves the upper half of this table's range of hashes to a new table.
    pub fn split(&mut self) -> Table {
        let is_upper = |&cell: &u64| cell != EMPTY && cell << self.depth >> 63 == 1;
        let middle = self
            .cells
            .iter()
            .position(is_upper)
            .unwrap_or(self.cells.len());
        let (lower, upper) = self.cells.split_at(middle);
        let lower_count = lower.iter().filter(|&&cell| cell != EMPTY).count() as u32;
        let upper = self.rebuilt(self.depth + 1, upper, self.count - lower_count);
        *self = self.rebuilt(self.depth + 1, lower, lower_count);
        upper
    }

    /// Whether a split would leave enough bits of hash to spread cells over homes.
    pub fn can_split(&self) -> bool {
        self.depth + self.location_bits < 56
    }

    /// The hashes, as far as they are kept, and locations in order: from `hash` on, or all.
    pub fn iter_from(&self, hash: Option<u32>) -> impl Iterator<Item = (u32, Location)> {
        let start = hash.map_or(0, |hash| self.lower_bound(self.tag(hash)));
        let cells = self.cells[start..]
            .iter()
            .filter(|&&cell| verified(cell) != EMPTY);
        cells.map(|&cell| ((self.tag_of(cell) >> 32) as u32, self.location_of(cell)))
    }

    /// The lowest hash above this table's range, in which `hash` lies.
    pub fn end(&self, hash: u32) -> Option<u32> {
        (hash | u32::MAX >> self.depth).checked_add(1)
    }

    /// A table of the occupied `cells`, which `count` of them make about two thirds full.
    fn rebuilt(&self, depth: u32, cells: &[u64], count: u32) -> Table {
        // Tables fill at the same rate, so they differ in size by chance, or all would grow at
        // once.
        let chance = cells
            .iter()
            .take(8)
            .fold(0, |sum, cell| sum ^ (cell >> self.location_bits)) as u32
            % 16;
        let homes = count + count * (22 + chance) / 64 + 2;
        let mut table = Table {
            cells: vec![EMPTY; homes as usize + OVERFLOW_CELLS],
            homes,
            count,
            depth,
            ..*self
        };
        let mut next = 0;
        for &cell in cells.iter().filter(|&&cell| verified(cell) != EMPTY) {
            next = next.max(table.home(table.tag_of(cell)));
            match table.cells.get_mut(next) {
                Some(place) => *place = cell,
                None => table.overflow(cell),
            }
            next += 1;
        }
        table
    }

    #[cold]
    fn overflow(&mut self, cell: u64) {
        self.cells.reserve_exact(OVERFLOW_CELLS);
        self.cells.push(cell);
        self.cells
            .resize(self.cells.len() + OVERFLOW_CELLS - 1, EMPTY);
    }

    #[inline]
    fn lower_bound(&self, tag: u64) -> usize {
        let home = self.home(tag);
        home + self.cells[home..]
            .iter()
            .take_while(|&&cell| verified(cell) & !self.parity_bit() < tag)
            .count()
    }

    fn home(&self, tag: u64) -> usize {
        (((tag << self.depth >> 32) * u64::from(self.homes)) >> 32) as usize
    }

    /// As much of a hash as a cell has room for, in its place there.
    fn tag(&self, hash: u32) -> u64 {
        self.tag_of(u64::from(hash) << 32)
    }

    fn tag_of(&self, cell: u64) -> u64 {
        (cell >> self.location_bits << self.location_bits) & !self.parity_bit()
    }

    fn parity_bit(&self) -> u64 {
        2 << self.location_bits
    }

    fn cell(&self, tag: u64, location: Location) -> u64 {
        let bits = tag | location.0;
        bits | (u64::from(bits.count_ones() & 1) * self.parity_bit())
    }

    fn location_of(&self, cell: u64) -> Location {
        Location(cell & !(u64::MAX << self.location_bits))
    }
}

#[inline]
fn verified(cell: u64) -> u64 {
    if cell.count_ones() & 1 == 0 {
        cell
    } else {
        damage::stop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a key is hidden")]
    fn limit_two_flipped_bits_in_a_cell_hide_its_key() {
        let (mut table, hash) = (Table::new(36), 0x9e37_79b9);
        _ = table.insert(hash, Location(1), 0);
        let (position, _) = table.find(hash, |_| true).unwrap();
        table.cells[position] ^= 0b11 << 50;
        assert!(
            table.find(hash, |it| it.0 == 1).is_some(),
            "a key is hidden"
        );
    }

    #[test]
    fn a_flipped_bit_in_a_cell_stops_the_process_and_hides_no_key() {
        let hashes = || (1..=6u32).map(|it| it.wrapping_mul(0x9e37_79b9));
        for (hash, bit) in hashes().flat_map(|it| (0..64).map(move |bit| (it, bit))) {
            let mut table = Table::new(36);
            hashes().for_each(|it| _ = table.insert(it, Location(it.into()), 0));
            let find = |table: &Table| table.find(hash, |it| it.0 == u64::from(hash));
            let (position, _) = find(&table).unwrap();
            table.cells[position] ^= 1 << bit;
            damage::tests::assert_stops(bit, || _ = find(&table));
            damage::tests::assert_stops(bit, || _ = table.iter_from(None).count());
            damage::tests::assert_stops(bit, || _ = table.split());
        }
    }
}
