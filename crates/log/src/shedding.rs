//! Giving up what an unfinished replay has brought, when its slots are handed on.
//!
//! The next owner reads the same sources, and needs from this log only what clients have written
//! here. The rest would take memory twice until it has finished, in a cluster that is short of it.

use crate::Log;
use crate::index::Tally;
use crate::turn::{BATCH_ENTRIES, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};

/// The walk through one slot's index.
pub(crate) struct Shedding {
    slot: Slot,
    assignment: AssignmentId,
    up_to: Seq,
    cursor: u32,
}

impl Log {
    /// Over the next turns, drops these slots' entries whose numbers are not above `up_to`. They
    /// must all be in the slots' other sources, and the slots must not be served here again.
    pub fn shed(&mut self, slots: SlotRange, up_to: Seq) {
        for slot in slots.iter() {
            if let Some(assignment) = self.index.assignment(slot) {
                self.cleaner.sheddings.push(Shedding {
                    slot,
                    assignment,
                    up_to,
                    cursor: 0,
                });
            }
        }
    }

    /// Returns whether there is more to shed.
    pub(crate) fn shedding_turn(&mut self) -> bool {
        let mut turn = Turn::new(1, 1);
        while !turn.is_over()
            && let Some(job) = self.cleaner.sheddings.pop()
        {
            let rest = self.shed_batch(job, &mut turn);
            self.cleaner.sheddings.extend(rest);
            turn.look_up(1);
        }
        !self.cleaner.sheddings.is_empty()
    }

    /// Returns the job if it is not finished.
    fn shed_batch(&mut self, job: Shedding, turn: &mut Turn) -> Option<Shedding> {
        let is_unchanged = self.index.assignment(job.slot) == Some(job.assignment);
        let shard = self.index.shard(job.slot).filter(|_| is_unchanged)?;
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        let next = shard.scan(job.cursor, BATCH_ENTRIES, |location| {
            batch.push(self.start_lookup(location))
        });
        turn.check(&batch);
        for lookup in batch {
            let entry = self.buffers.entry(lookup.location);
            if entry.seq() <= job.up_to
                && let Some(found) = self.find_live(lookup)
            {
                Mark::ReplayedEntryShed.hit();
                self.index.remove(lookup.hash, found, Tally::of(entry));
                self.buffers.kill(lookup.location, None);
                turn.look_up(2);
            }
        }
        next.map(|cursor| Shedding { cursor, ..job })
    }
}
