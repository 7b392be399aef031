//! How the memory is shared out.
//!
//! ```text
//! 0                                            capacity      ceiling  memory
//! | values and index | tombstones | garbage, graves, free space   | reserve |
//! |<------------ live ----------->|<----------- slack ----------->|
//!                    |<------------------- room ----------------->|
//! ```
//!
//! Values and index may grow up to the capacity. Only tombstones may use the reserve. Beyond the
//! memory there can be a merge's lead over its victims, half a segment at most, a survey of one
//! byte for each dead value on disk, and the unused end of each buffer's last pages, 32 KiB at
//! most. An open buffer that came from the [`crate::page_pool`] has all its pages, but there is a
//! page pool only while two segments are free. The index is on the heap, which may keep what the
//! index gave up when the keys became fewer.

use crate::Log;
use scatterback_probes::Mark;

/// Handles that only the cleaner may take, since it needs some in order to free others.
const CLEANER_HANDLES: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The index, at its average size, and the entries that it refers to, tombstones among them.
    pub live_bytes: u64,
    /// Those entries alone: the least that the disk could hold.
    pub live_entry_bytes: u64,
    /// The most that may be live. The rest of the memory is the cleaner's room to work.
    pub capacity_bytes: u64,
    /// Memory in use, garbage included.
    pub used_bytes: u64,
    /// One copy of the log on disk, garbage included.
    pub disk_bytes: u64,
    pub keys: u64,
    pub keys_expiring: u64,
    /// How many keys have expired without being read.
    pub keys_expired: u64,
}

impl Log {
    pub fn usage(&self) -> Usage {
        Usage {
            live_bytes: self.live_bytes() as u64,
            live_entry_bytes: self.index.total.bytes,
            capacity_bytes: self.capacity_bytes() as u64,
            used_bytes: self.used_bytes() as u64,
            disk_bytes: self.revisions.disk_bytes as u64,
            keys: self.index.total.keys,
            keys_expiring: self.index.total.keys_expiring,
            keys_expired: self.keys_expired,
        }
    }

    /// What writes have added to values and index since the log began, less what they have taken
    /// away. Replays and dropped slots do not count.
    pub fn grown_bytes(&self) -> i64 {
        self.grown_bytes
    }

    /// Writes that would take [`Self::grown_bytes`] above this are refused (rule: room-for-failures).
    pub fn set_grown_bytes_max(&mut self, most: i64) {
        self.grown_bytes_max = most;
    }

    /// The same, as what values and index would come to if no slots came or went.
    pub fn set_growth_limit(&mut self, live_bytes_max: Option<u64>) {
        let moved_bytes = self.value_bytes() as i64 - self.grown_bytes;
        let most = live_bytes_max.and_then(|bytes| i64::try_from(bytes).ok());
        self.grown_bytes_max = most.map_or(i64::MAX, |most| most.saturating_sub(moved_bytes));
    }

    /// Whether `bytes` more can be taken now without using more than `ceiling`. If not, the cleaner
    /// hurries.
    #[inline]
    pub(crate) fn claim(&mut self, bytes: usize, ceiling: usize) -> bool {
        let has_memory = self.used_bytes() + bytes <= ceiling;
        self.cleaner.write_waits |= !has_memory;
        let fits = has_memory
            && self.buffers.spare_handles() > CLEANER_HANDLES
            && self.revisions.disk_bytes <= self.disk_bytes_max()
            && self
                .cleaner
                .clock_max
                .is_none_or(|clock_max| self.buffers.clock <= clock_max);
        if !fits {
            Mark::WriteHeldForCleaner.hit();
        }
        fits
    }

    /// Backups too slow for the cleaner's copies must slow the writes, or the disk log would grow
    /// for ever.
    pub(crate) fn disk_bytes_max(&self) -> usize {
        self.config.memory_bytes / 2 * 3 + 8 * self.config.segment_bytes
    }

    /// The memory that no cleaning can free, as things stand. Tombstones count while some slot has
    /// a source.
    pub(crate) fn lasting_bytes(&self) -> usize {
        self.needed_bytes()
            .saturating_sub(if self.index.all_owned() {
                self.tombstone_bytes()
            } else {
                0
            })
    }

    pub(crate) fn live_bytes(&self) -> usize {
        self.index.total.bytes as usize + self.index.average_bytes()
    }

    /// The live bytes without the tombstones.
    #[inline]
    pub(crate) fn value_bytes(&self) -> usize {
        self.live_bytes() - self.tombstone_bytes()
    }

    pub fn tombstone_bytes(&self) -> usize {
        self.index.total.tombstone_memory_bytes()
    }

    pub(crate) fn used_bytes(&self) -> usize {
        self.buffers.held_bytes
            + self.buffers.grave_bytes
            + self.index.memory_bytes
            + self.replayed.needs.directory_bytes
    }

    /// 95% of the memory, or less if that is needed to overwrite the largest value and still clean
    /// at a profit.
    pub(crate) fn capacity_bytes(&self) -> usize {
        let memory = self.config.memory_bytes;
        memory
            - (memory / 20)
                .max(memory / 50 + 2 * self.value_bytes_max())
                .min(memory / 2)
    }

    /// Where the reserve for tombstones begins, so that even a full log can delete.
    pub(crate) fn ceiling_bytes(&self) -> usize {
        self.config.memory_bytes - self.config.memory_bytes / 200
    }

    /// Garbage and free memory: the less there is, the more the cleaner has to copy.
    pub(crate) fn slack_bytes(&self) -> usize {
        self.ceiling_bytes().saturating_sub(self.needed_bytes())
    }

    /// The slack if there were no tombstones.
    pub(crate) fn room_bytes(&self) -> usize {
        (self.ceiling_bytes() + self.tombstone_bytes()).saturating_sub(self.needed_bytes())
    }

    /// What would be in use with no garbage at all.
    fn needed_bytes(&self) -> usize {
        self.index.total.bytes as usize
            + self.index.memory_bytes
            + self.replayed.needs.directory_bytes
    }
}
