//! Which of a dead log's segments are worth searching for a key.
//!
//! A standing heir brings a [`Table`] of nearly all their directories. Any other heir at first searches each
//! directory, which is cheapest while few keys are wanted. Once such searches have cost a good part of what merging
//! would, it fills the same table.

use super::table::{Number, Table};
use scatterback_format::directory::{KeyHash, Runs};
use scatterback_protocol::SegmentId;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

/// Merging begins once there has been a probe for each so many cells.
const CELLS_PER_PROBE: usize = 32;

/// A segment's directory.
pub enum Listing {
    Loose(Box<Runs>),
    Merged(Number),
}

pub struct Locator {
    table: Table,
    /// The segments that are neither replayed nor merged, by position.
    loose: BTreeSet<usize>,
    /// Those of them whose directories have come.
    listed: BTreeSet<usize>,
    /// How many directories have ever come, and their cells.
    came: (usize, usize),
    /// How often a loose directory has been searched.
    probes: Cell<usize>,
}

impl Listing {
    pub fn loose_bytes(&self) -> usize {
        match self {
            Listing::Loose(runs) => runs.bytes().len(),
            Listing::Merged(_) => 0,
        }
    }
}

impl Locator {
    pub fn new(table: Table) -> Locator {
        Locator {
            table,
            loose: BTreeSet::new(),
            listed: BTreeSet::new(),
            came: (0, 0),
            probes: Cell::new(0),
        }
    }

    pub fn bytes(&self) -> usize {
        self.table.bytes()
    }

    /// The segment's directory has come, or has been merged.
    pub fn list(&mut self, position: usize, listing: &Listing) {
        match listing {
            Listing::Loose(runs) => {
                self.loose.insert(position);
                self.listed.insert(position);
                self.came = (self.came.0 + 1, self.came.1 + runs.words());
            }
            Listing::Merged(number) => self.table.set_position(*number, position),
        }
    }

    /// Any key may be in the segment.
    pub fn loosen(&mut self, position: usize) {
        self.loose.insert(position);
    }

    /// No look-up is to search the segment by itself.
    pub fn remove(&mut self, position: usize) {
        self.loose.remove(&position);
        self.listed.remove(&position);
    }

    /// Nor is any to find this directory in the table.
    pub fn discard(&mut self, listing: &Listing) {
        if let Listing::Merged(number) = listing {
            self.table.remove(*number);
        }
    }

    /// The segments from this one on of which the table knows nothing.
    pub fn loose(&self, from: usize) -> impl Iterator<Item = usize> + Clone {
        self.loose.range(from..).copied()
    }

    /// So many of those have been searched.
    pub fn note_probes(&self, count: usize) {
        self.probes.update(|it| it.saturating_add(count));
    }

    /// See [`Table::first`].
    pub fn first(&self, key: KeyHash, positions: Range<usize>) -> (Option<usize>, usize) {
        self.table.first(key, positions)
    }

    /// See [`Runs::last_candidate`].
    pub fn last_candidate(&self, listing: &Listing, key: KeyHash, before: u16) -> Option<u16> {
        match listing {
            Listing::Loose(runs) => runs.last_candidate(key, before),
            Listing::Merged(number) => self.table.last_candidate(*number, key, before),
        }
    }

    /// Whether [`Self::merge`] has anything to do.
    pub fn is_merging(&self) -> bool {
        !self.listed.is_empty()
            && self.probes.get() > self.came.1 / CELLS_PER_PROBE
            && self.table.has_room()
    }

    /// Whether so many look-ups would end sooner if they waited for the merging. A probe costs as much
    /// as six cells, but most of a look-up's probes are made while the directories are still coming.
    pub fn is_urgent(&self, lookups: usize) -> bool {
        self.is_merging() && lookups * self.came.0 > self.came.1
    }

    /// Merges until a directory is done, which it returns, or `cells_left` is used up. A segment for which `runs_of`
    /// gives nothing stays loose.
    pub fn merge<'a>(
        &mut self,
        runs_of: impl Fn(usize) -> Option<(SegmentId, &'a Runs)>,
        cells_left: &mut usize,
    ) -> Option<(usize, Listing)> {
        while *cells_left > 0 && self.is_merging() {
            let position = *self.listed.first()?;
            *cells_left = cells_left.saturating_sub(CELLS_PER_PROBE).max(1);
            match runs_of(position) {
                Some((id, runs)) => {
                    let number = self.table.merge(id, runs, cells_left)?;
                    return Some((position, Listing::Merged(number)));
                }
                None => self.listed.remove(&position),
            };
        }
        None
    }

    /// See [`Table::sweep`].
    pub fn sweep(&mut self, cells_left: &mut usize) -> bool {
        self.table.sweep(cells_left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::takeover::table::tests::{hash_of, runs_of};

    #[test]
    fn directories_are_merged_only_after_many_probes() {
        let (runs, mut locator) = (runs_of(0..1000), Locator::new(Table::default()));
        locator.loosen(2);
        (0..2).for_each(|it| locator.list(it, &Listing::Loose(runs.clone().into())));
        locator.note_probes(10);
        assert!(!locator.is_merging());
        locator.note_probes(100);
        let runs_of = |position| (position == 1).then_some((SegmentId(1), &runs));
        let (position, listing) = locator.merge(runs_of, &mut { usize::MAX }).unwrap();
        locator.remove(position);
        locator.list(position, &listing);
        assert!(locator.loose(0).eq([0, 2]) && !locator.is_merging());
        assert_eq!(locator.first(hash_of(5), 0..3).0, Some(1));
        locator.discard(&listing);
        assert_eq!(locator.first(hash_of(5), 0..3).0, None);
    }
}
