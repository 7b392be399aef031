//! Keeping background work short. It is metered in estimated nanoseconds, since the log has no
//! clock, and it looks entries up in batches, since cache misses are most of its cost.

use crate::Log;
use crate::buffer::Location;
use crate::damage::Verify;
use crate::index::{Found, KeyHash};

/// So many entries' cache misses in the index overlap.
pub const BATCH_ENTRIES: usize = 16;

/// What is left of one turn.
pub struct Turn {
    left_ns: usize,
}

/// An entry to be given to [`Log::find_live`], best after [`Log::prefetch_cells`].
#[derive(Clone, Copy)]
pub struct Lookup {
    pub hash: KeyHash,
    pub location: Location,
    pub bytes: usize,
}

impl Turn {
    /// Short enough to hide in a read's round trip.
    const SHORTEST_NS: usize = 10_000;
    /// Two jobs may each take this, and the costs below are several times higher when memory is
    /// contended.
    const LONGEST_NS: usize = 60_000;

    /// The further the work is `behind`, up to `behind_max`, the longer the turn.
    pub fn new(behind: usize, behind_max: usize) -> Turn {
        let extra =
            (Self::LONGEST_NS - Self::SHORTEST_NS) * behind.min(behind_max) / behind_max.max(1);
        Turn {
            left_ns: Self::SHORTEST_NS + extra,
        }
    }

    pub fn is_over(&self) -> bool {
        self.left_ns == 0
    }

    pub fn look_up(&mut self, entries: usize) {
        self.spend(entries * 50);
    }

    /// What [`Log::start_lookup`] and [`Log::find_live`] cost for these entries.
    pub fn check(&mut self, batch: &[Lookup]) {
        self.look_up(batch.len());
        self.spend(batch.iter().map(|lookup| lookup.bytes / 16).sum());
    }

    pub fn copy(&mut self, bytes: usize) {
        self.spend(bytes / 8);
    }

    /// Copying to pages that must first be faulted in.
    pub fn copy_to_new(&mut self, bytes: usize) {
        self.spend(bytes / 2);
    }

    pub fn release(&mut self, bytes: usize) {
        self.spend(bytes / 8);
    }

    pub fn spend(&mut self, ns: usize) {
        self.left_ns = self.left_ns.saturating_sub(ns);
    }
}

impl Log {
    /// Checks the entry even if it turns out to be dead, since a damaged key makes a live entry
    /// look dead.
    #[inline]
    pub(crate) fn start_lookup(&self, location: Location) -> Lookup {
        let entry = self.buffers.entry(location).verified();
        Lookup {
            hash: self.index.hash(entry.slot(), entry.key()),
            location,
            bytes: entry.len(),
        }
    }

    /// All together: a prefetch stalls while its page is looked up, and only neighbours' stalls
    /// overlap.
    pub(crate) fn prefetch_cells(&self, batch: &[Lookup]) {
        batch
            .iter()
            .for_each(|lookup| self.index.prefetch(lookup.hash));
    }

    /// An entry is live if the index refers to it, so no keys need comparing.
    #[inline]
    pub(crate) fn find_live(&self, lookup: Lookup) -> Option<Found> {
        self.index
            .find(lookup.hash, |location| location == lookup.location)
    }
}
