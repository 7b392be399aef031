//! How the memory is shared out. This file is arithmetic alone; [`Budget`] decides with it whether
//! a write is refused, and [`Backpressure`] whether it has to wait.
//!
//! ```text
//! 0                                            capacity      ceiling  memory
//! | values and index | tombstones | garbage, dead keys, free     | reserve |
//! |<------------ live ----------->|<----------- slack ----------->|
//!                    |<------------------- room ----------------->|
//! ```
//!
//! Values and index may grow up to the capacity. Only tombstones may use the reserve.
//!
//! Some things are beyond the configured memory:
//!
//! - A merge's lead over its victims, which is half a segment at most.
//! - A loan to a replay, for tombstones that would otherwise stop it. See [`Limits::loan_for`].
//! - The sweeper's filter, which takes one byte for each dead value on disk.
//! - The unused end of each buffer's last pages, which is 32 KiB at most. An open buffer that came
//!   from the page pool has all its pages, but there is a pool only while two segments are free.
//! - What the heap keeps of the memory that the index gave up when the keys became fewer.

mod backpressure;
mod budget;

pub(crate) use backpressure::{Backpressure, CLEANER_HANDLES};
pub use budget::AppendError;
pub(crate) use budget::{Allowance, Budget, Purpose, Record};

use crate::Config;

/// A replay may borrow one part in this many of the configured memory, but not above the maximum,
/// which operators allow for when they choose a machine's RAM.
const LOAN_PARTS: usize = 8;
const LOAN_BYTES_MAX: usize = 512 << 20;

/// The log's accounts, for reports to the coordinator and to operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The index, at its average size, and the entries that it refers to, tombstones among them.
    pub live_bytes: u64,
    /// Those entries alone, which is the least that the disk could hold.
    pub live_entry_bytes: u64,
    /// The most that may be live. The rest of the memory is the cleaner's room to work.
    pub capacity_bytes: u64,
    /// Memory in use, garbage included.
    pub used_bytes: u64,
    /// One copy of the log on disk, garbage included.
    pub disk_bytes: u64,
    /// Clients' keys, including those that have expired and are not reclaimed yet.
    pub keys: u64,
    /// Those of the keys that have a time to live.
    pub keys_expiring: u64,
    /// How many keys have expired without being read.
    pub keys_expired: u64,
}

/// The marks in the diagram above, which follow from the configuration and the loan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub memory_bytes: usize,
    /// Where the reserve for tombstones begins, so that even a full log can delete.
    pub ceiling_bytes: usize,
    /// 95% of the memory, or less if that is needed to overwrite the largest value and still clean
    /// at a profit.
    pub capacity_bytes: usize,
    pub segment_bytes: usize,
    pub value_bytes_max: usize,
    /// How far the memory and the ceiling are above their configured places. Normally it is 0.
    pub loan_bytes: usize,
}

/// What the store takes at one instant.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    /// The live entries, tombstones among them.
    pub entry_bytes: usize,
    /// The live tombstones, with their share of the index.
    pub tombstone_bytes: usize,
    pub index_bytes: usize,
    /// Unlike `index_bytes` this does not jump when tables grow, so equal data weighs the same.
    pub index_average_bytes: usize,
    /// The entries in all buffers, garbage included.
    pub buffer_bytes: usize,
    /// The part of that garbage which is in buffers of composites.
    pub composite_garbage: usize,
    /// See [`crate::store::Buffers::unfolded_bytes`].
    pub unfolded_bytes: usize,
    pub dead_key_bytes: usize,
    /// Some slot has a source, so its tombstones cannot be dropped.
    pub tombstones_must_stay: bool,
}

/// The state of the memory at one instant.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Memory {
    pub limits: Limits,
    pub store: Footprint,
    /// What the key directories and the held patches of the replays under way take.
    pub replay_bytes: usize,
}

impl Limits {
    pub fn new(config: Config) -> Limits {
        let memory = config.memory_bytes;
        let value_bytes_max = (config.segment_bytes / 4).min(1 << 20);
        let for_cleaner = (memory / 20).max(memory / 50 + 2 * value_bytes_max);
        Limits {
            memory_bytes: memory,
            ceiling_bytes: memory - memory / 200,
            capacity_bytes: memory - for_cleaner.min(memory / 2),
            segment_bytes: config.segment_bytes,
            value_bytes_max,
            loan_bytes: 0,
        }
    }

    /// The same limits with this loan in place of the present one. The capacity never moves.
    pub fn with_loan(self, loan_bytes: usize) -> Limits {
        Limits {
            memory_bytes: self.memory_bytes - self.loan_bytes + loan_bytes,
            ceiling_bytes: self.ceiling_bytes - self.loan_bytes + loan_bytes,
            loan_bytes,
            ..self
        }
    }

    /// The loan with which a replay could hold `needed_bytes`, if it may have that much.
    ///
    /// A replay brings back the tombstones that the dead master had dropped, and must keep them
    /// while their slots have sources. So slots can need more memory on the way than they did before
    /// or will afterwards, and a slot that filled one master would fit no other. The loan covers only
    /// tombstones, since those go once the sources are dropped.
    pub fn loan_for(&self, needed_bytes: usize, tombstone_bytes: usize) -> Option<usize> {
        let own = self.with_loan(0);
        let loan = needed_bytes.saturating_sub(own.replay_bytes_max());
        (loan <= tombstone_bytes.min(self.loan_bytes_max())).then_some(loan)
    }

    pub fn loan_bytes_max(&self) -> usize {
        ((self.memory_bytes - self.loan_bytes) / LOAN_PARTS).min(LOAN_BYTES_MAX)
    }

    /// A recovery may go beyond the capacity, but must leave the cleaner some room.
    pub fn replay_bytes_max(&self) -> usize {
        (self.capacity_bytes + self.loan_bytes).midpoint(self.ceiling_bytes)
    }
}

impl Footprint {
    #[inline]
    pub fn live_bytes(&self) -> usize {
        self.entry_bytes + self.index_average_bytes
    }

    /// The live bytes without the tombstones.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        self.live_bytes() - self.tombstone_bytes
    }
}

impl Memory {
    #[inline]
    pub fn used_bytes(&self) -> usize {
        let store = &self.store;
        store.buffer_bytes + store.dead_key_bytes + store.index_bytes + self.replay_bytes
    }

    /// What is not in use below the ceiling.
    pub fn free_bytes(&self) -> usize {
        self.limits.ceiling_bytes.saturating_sub(self.used_bytes())
    }

    /// How much would have to be freed for `bytes` more to fit below the ceiling.
    pub fn shortfall(&self, bytes: usize) -> usize {
        (self.used_bytes() + bytes).saturating_sub(self.limits.ceiling_bytes)
    }

    /// The memory that no cleaning can free, as things stand.
    #[inline]
    pub fn unreclaimable_bytes(&self) -> usize {
        let droppable = match self.store.tombstones_must_stay {
            true => 0,
            false => self.store.tombstone_bytes,
        };
        self.needed_bytes().saturating_sub(droppable)
    }

    /// Garbage and free memory together. The less there is, the more the cleaner has to copy.
    pub fn slack_bytes(&self) -> usize {
        (self.limits.ceiling_bytes).saturating_sub(self.needed_bytes())
    }

    /// What the slack would be if there were no tombstones.
    pub fn room_bytes(&self) -> usize {
        (self.limits.ceiling_bytes + self.store.tombstone_bytes).saturating_sub(self.needed_bytes())
    }

    /// What would be in use with no garbage at all.
    #[inline]
    fn needed_bytes(&self) -> usize {
        self.store.entry_bytes + self.store.index_bytes + self.replay_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_memory_keeps_more_than_a_twentieth_for_the_cleaner() {
        for (memory_mib, capacity_percent) in [(1024, 95), (20, 88), (2, 50)] {
            let limits = Limits::new(Config {
                memory_bytes: memory_mib << 20,
                segment_bytes: 8 << 20,
                hash_seed: [1, 2],
            });
            let percent = limits.capacity_bytes * 100 / limits.memory_bytes;
            assert_eq!(percent, capacity_percent);
            assert!(limits.capacity_bytes < limits.replay_bytes_max());
            assert!(limits.replay_bytes_max() < limits.ceiling_bytes);
        }
    }
}
