//! Holds writes and replays back while the cleaner is behind. Nothing is refused here.

use super::Memory;
use crate::disk_log::DiskLog;
use crate::store::Buffers;
use scatterback_probes::Mark;

/// Only the cleaner may take the last so many handles, since it needs some in order to free others.
pub(crate) const CLEANER_HANDLES: usize = 64;

#[derive(Default)]
pub(crate) struct Backpressure {
    /// Whether a write has found no memory since the cleaner last asked.
    write_waits: bool,
    /// Writes wait while [`Buffers::clock`] is past this.
    clock_max: Option<u64>,
}

impl Backpressure {
    /// Whether `bytes` more can be taken now without using more than `ceiling`.
    #[inline]
    pub fn admits(
        &mut self,
        claim: (usize, usize),
        memory: &Memory,
        buffers: &Buffers,
        disk_log: &DiskLog,
    ) -> bool {
        let admits = self.has_room(claim, memory, buffers)
            && !disk_log.is_too_long()
            && self.clock_max.is_none_or(|most| buffers.clock() <= most);
        if !admits {
            Mark::WriteHeldForCleaner.hit();
        }
        admits
    }

    /// The same as far as memory goes.
    #[inline]
    pub fn has_room(
        &mut self,
        (bytes, ceiling): (usize, usize),
        memory: &Memory,
        buffers: &Buffers,
    ) -> bool {
        let has_memory = memory.used_bytes() + bytes <= ceiling;
        self.write_waits |= !has_memory;
        has_memory && buffers.spare_handles() > CLEANER_HANDLES
    }

    /// Whether a write has found no memory since the last call.
    pub fn take_write_waits(&mut self) -> bool {
        std::mem::take(&mut self.write_waits)
    }

    /// A merge that is far behind for want of turns sets this, to slow the writes to its own pace.
    pub fn set_clock_max(&mut self, clock_max: Option<u64>) {
        self.clock_max = clock_max;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Fixture;

    #[test]
    fn only_a_want_of_memory_makes_the_cleaner_hurry() {
        let (mut it, mut pressure) = (Fixture::new(), Backpressure::default());
        it.set(b"key", b"value");
        let memory = it.memory();
        let admits = |pressure: &mut Backpressure, bytes| {
            let claim = (bytes, memory.limits.ceiling_bytes);
            let admits = pressure.admits(claim, &memory, it.store.buffers(), &it.disk_log);
            (admits, pressure.take_write_waits())
        };
        assert_eq!(
            admits(&mut pressure, memory.free_bytes() + 1),
            (false, true)
        );
        assert_eq!(admits(&mut pressure, memory.free_bytes()), (true, false));
        pressure.set_clock_max(Some(0));
        assert_eq!(admits(&mut pressure, 1), (false, false));
    }
}
