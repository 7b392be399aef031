//! The job of squeezing the garbage out of one buffer's memory.
//!
//! Live entries slide towards the front, in place, so this needs no memory in order to free some.
//! The replicas stay as they are, and the backups never hear of it. A loose buffer has none yet, so its will be shorter.
//!
//! No merge takes a buffer of composites. So one that would be left small is emptied into the open one instead.

use super::BATCH_BYTES;
use crate::store::{Buffers, Handle, Lookup, Store};
use crate::turn::{BATCH_ENTRIES, Turn};
use scatterback_probes::Mark;

pub(super) struct Compaction {
    pub buffer: Handle,
    /// The offset of the next entry to look at.
    read: usize,
    /// The offset that the next live entry slides to.
    written: usize,
    empties: bool,
}

impl Compaction {
    pub fn start(buffers: &mut Buffers, buffer: Handle) -> Compaction {
        buffers.begin_compaction(buffer);
        let is_small = buffers[buffer].live_bytes() < buffers.segment_bytes() / 2;
        Compaction {
            empties: is_small && buffers[buffer].holds_composites(),
            buffer,
            read: 0,
            written: 0,
        }
    }

    /// Works until the turn is over, and returns whether the job is finished.
    pub fn advance(&mut self, store: &mut Store, turn: &mut Turn) -> bool {
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        while !turn.is_over() {
            let buffers = store.buffers_mut();
            let std::ops::Range { start, end } = buffers[self.buffer].held();
            let step = buffers.release_step_bytes();
            if self.empties && (start + step..end).contains(&self.read) {
                buffers.shrink(self.buffer, self.read..end);
                turn.release(self.read - start);
                self.written = self.read;
            } else if self.read < end && buffers[self.buffer].live_entries() > 0 {
                self.read_batch(store, end, &mut batch);
                self.slide_live(store, &batch, turn);
                batch.clear();
            } else if self.written < end {
                let keep = end.saturating_sub(step).max(self.written);
                buffers.shrink(self.buffer, start..keep);
                turn.release(end - keep);
            } else {
                let clock = buffers.clock();
                buffers[self.buffer].end_compaction(clock);
                if buffers[self.buffer].holds_composites() && start == end {
                    buffers.remove(self.buffer);
                }
                Mark::BufferCompacted.hit();
                return true;
            }
        }
        false
    }

    fn read_batch(&self, store: &Store, end: usize, batch: &mut Vec<Lookup>) {
        let (mut offset, stop) = (self.read, end.min(self.read + BATCH_BYTES));
        while offset < stop && batch.len() < BATCH_ENTRIES {
            let lookup = store.start_lookup(store.buffers().location(self.buffer, offset));
            store.buffers()[self.buffer].prefetch_after(offset..offset + lookup.bytes);
            offset += lookup.bytes;
            batch.push(lookup);
        }
    }

    fn slide_live(&mut self, store: &mut Store, batch: &[Lookup], turn: &mut Turn) {
        store.prepare_lookups(batch);
        turn.check(batch);
        for &lookup in batch {
            let found = store.find_live(lookup);
            if let Some(found) = found.filter(|_| self.empties) {
                store.move_composite(found);
                turn.copy_to_new(lookup.bytes);
            } else if let Some(found) = found {
                let from = self.read..self.read + lookup.bytes;
                store.slide(found, from, self.written);
                self.written += lookup.bytes;
                turn.copy(lookup.bytes);
            }
            self.read += lookup.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, string};
    use crate::store::damage::tests::assert_stops;

    fn compact(it: &mut Fixture, buffer: Handle) {
        let mut job = Compaction::start(it.store.buffers_mut(), buffer);
        while !job.advance(&mut it.store, &mut Turn::shortest()) {}
    }

    #[test]
    fn a_compaction_frees_the_garbage_in_memory_and_leaves_the_disk_alone() {
        let mut it = Fixture::new();
        for number in 0..100u8 {
            it.set(&[number % 40], &[number]);
        }
        let buffer = it.close_head();
        let disk_garbage = it.store.buffers()[buffer].disk_garbage();
        compact(&mut it, buffer);
        let buffer = &it.store.buffers()[buffer];
        assert_eq!(
            (buffer.memory_garbage(), buffer.disk_garbage()),
            (0, disk_garbage)
        );
        assert_eq!(
            (buffer.dead_keys().len(), buffer.replica_bytes()),
            (60, None)
        );
        for number in 60..100u8 {
            assert_eq!(it.value(&[number % 40]), Some(&[number][..]));
        }
    }

    #[test]
    fn a_compaction_neither_moves_nor_drops_a_damaged_entry() {
        let victim = crate::Write {
            expires_at_ms: Some(1 << 20),
            ..string(b"victim", b"precious")
        };
        for bit in 0..victim.encoded_bytes() * 8 {
            let mut it = Fixture::new();
            for key in [victim.key, b"garbage", b"garbage", b"neighbour"] {
                it.write(crate::Write { key, ..victim });
            }
            let buffer = it.close_head();
            it.store.buffers_mut()[buffer].flip(bit);
            assert_stops(bit, || compact(&mut it, buffer));
        }
    }
}
