//! The first level of cleaning: squeezing the garbage out of one buffer's memory.
//!
//! Live entries slide towards the front, in place, so this needs no memory in order to free some.
//! The replicas stay as they are, and the backups never hear of it.

use crate::Log;
use crate::buffer::{Handle, Stage};
use crate::turn::{BATCH_ENTRIES, Turn};
use scatterback_probes::Mark;

/// Bounds a batch of large entries.
pub(crate) const BATCH_BYTES: usize = 32 << 10;

pub(crate) struct Compaction {
    buffer: Handle,
    read: usize,
    written: usize,
}

impl Log {
    pub(crate) fn start_compaction(&mut self, handle: Handle) -> Compaction {
        let buffer = &mut self.buffers[handle];
        (buffer.stage, buffer.matches_disk) = (Stage::Compacting, false);
        Compaction {
            buffer: handle,
            read: 0,
            written: 0,
        }
    }

    /// Returns the job if it is not finished.
    pub(crate) fn compact(&mut self, mut job: Compaction, turn: &mut Turn) -> Option<Compaction> {
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        while !turn.is_over() {
            let buffer = &self.buffers[job.buffer];
            let end = buffer.held.end;
            if job.read < end && buffer.live_entries > 0 {
                let (mut offset, stop) = (job.read, end.min(job.read + BATCH_BYTES));
                while offset < stop && batch.len() < BATCH_ENTRIES {
                    offset += batch
                        .push_mut(self.start_lookup(self.buffers.location(job.buffer, offset)))
                        .bytes;
                }
                self.prefetch_cells(&batch);
                turn.check(&batch);
                for lookup in batch.drain(..) {
                    if let Some(found) = self.find_live(lookup) {
                        self.buffers[job.buffer]
                            .slide(job.read..job.read + lookup.bytes, job.written);
                        self.index.relocate(
                            lookup.hash,
                            found,
                            self.buffers.location(job.buffer, job.written),
                        );
                        job.written += lookup.bytes;
                        turn.copy(lookup.bytes);
                    }
                    job.read += lookup.bytes;
                }
            } else if job.written < end {
                let keep = end.saturating_sub(self.release_bytes()).max(job.written);
                self.buffers.shrink(job.buffer, 0..keep);
                turn.release(end - keep);
            } else {
                let now = self.buffers.clock;
                let buffer = &mut self.buffers[job.buffer];
                (buffer.stage, buffer.compacted_at) = (Stage::Settled, now);
                buffer.compactions += 1;
                Mark::BufferCompacted.hit();
                return None;
            }
        }
        Some(job)
    }

    /// Memory is given back in steps of this size.
    pub(crate) fn release_bytes(&self) -> usize {
        self.config.segment_bytes.div_ceil(32)
    }
}
