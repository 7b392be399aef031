//! Gives back the memory of a log that has ended. Freeing it in one turn would stop the node, which
//! is still a backup, for about a tenth of a second for each gigabyte.

use crate::observers::OrphanCandidates;
use crate::store::Store;
use crate::turn::FREED_BYTES_PER_TURN;

/// What is left of a [`crate::Log`]. Nothing can be read from it.
pub struct Remains {
    pub(crate) store: Store,
    pub(crate) orphans: OrphanCandidates,
}

impl Remains {
    /// Frees one turn's share, and returns whether anything is left.
    pub fn free_some(&mut self) -> bool {
        let mut freed = 0;
        while freed < FREED_BYTES_PER_TURN {
            match self.store.dismantle() {
                Some(bytes) => freed += bytes,
                None => return self.orphans.free_forgotten(),
            }
        }
        true
    }
}
