//! Gives up what an unfinished replay has brought, when its slots are handed on.
//!
//! The next owner reads the same sources, and needs from this log only what clients have written
//! here. The rest would take memory twice until it has finished, in a cluster that is short of it.

use crate::store::{Index, Store};
use crate::turn::{BATCH_ENTRIES, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};

#[derive(Default)]
pub(crate) struct Shedder {
    jobs: Vec<Job>,
}

/// The walk through one slot's index.
struct Job {
    slot: Slot,
    assignment: AssignmentId,
    up_to: Seq,
    cursor: u32,
}

impl Shedder {
    /// Schedules the removal of these slots' entries whose numbers are not above `up_to`.
    pub fn add(&mut self, index: &Index, slots: SlotRange, up_to: Seq) {
        self.jobs.extend(slots.iter().filter_map(|slot| {
            Some(Job {
                slot,
                assignment: index.assignment(slot)?,
                up_to,
                cursor: 0,
            })
        }));
    }

    /// Works for one turn, and returns whether there is more to do.
    #[inline]
    pub fn advance(&mut self, store: &mut Store) -> bool {
        let mut turn = Turn::longest();
        while let Some(job) = self.jobs.pop_if(|_| !turn.is_over()) {
            self.jobs.extend(job.shed_batch(store, &mut turn));
            turn.look_up(1);
        }
        !self.jobs.is_empty()
    }
}

impl Job {
    /// Returns the job if it is not finished.
    fn shed_batch(self, store: &mut Store, turn: &mut Turn) -> Option<Job> {
        if store.index().assignment(self.slot) != Some(self.assignment) {
            return None;
        }
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        let visit = |_, location| batch.push(store.start_lookup(location));
        let next = (store.index()).scan(self.slot, self.cursor, BATCH_ENTRIES, visit);
        turn.check(&batch);
        for lookup in batch {
            if store.entry(lookup.location).seq() <= self.up_to
                && let Some(found) = store.find_live(lookup)
            {
                Mark::ReplayedEntryShed.hit();
                store.remove(lookup.hash, found);
                turn.look_up(2);
            }
        }
        next.map(|cursor| Job { cursor, ..self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SlotState;
    use crate::fixture::{ASSIGNMENT, Fixture, SLOT};

    #[test]
    fn only_old_entries_of_the_same_assignment_are_shed() {
        for (assignment, first_kept) in [(ASSIGNMENT, 60), (AssignmentId(2), 0)] {
            let (mut it, mut shedder) = (Fixture::new(), Shedder::default());
            (0..100).for_each(|key| it.set(&[key], b"value"));
            shedder.add(it.store.index(), SlotRange::ALL, Seq(60));
            it.store.assign(SLOT, assignment, SlotState::Replaying);
            while shedder.advance(&mut it.store) {}
            let kept = (0..100).filter(|&key| it.value(&[key]).is_some());
            assert!(kept.eq(first_kept..100));
        }
    }
}
