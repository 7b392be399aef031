//! The giving side of a move.
//!
//! A move is a recovery whose source is alive: the coordinator gives the slots a new assignment
//! that has this log as a source. This master then stops serving them, and *migrates* their entries
//! out of memory. It keeps them until the source is dropped, so if either side dies, recovery has
//! all it needs.
//!
//! The new owner waits out no lease. By answering it, this master says that it has stopped.

use crate::{Master, Turn};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::message::{Cursor, MigrationChunk, MigrationPart, Pull, ToMaster};
use scatterback_protocol::{Addr, Slot, SlotRange, Time};
use std::collections::VecDeque;

const CHUNK_BYTES_MAX: usize = 256 << 10;
const ENTRIES_PER_STEP: usize = 8;
const REQUESTS_MAX: usize = 256;

#[derive(Default)]
pub struct MigrationsOut {
    /// Each with its sender, and the time by which that will have asked again. A request may come
    /// before the map that explains it, or before the last writes are saved.
    requests: VecDeque<(Addr, Pull, Time)>,
}

impl Master {
    pub(crate) fn queue_pull(&mut self, target: Addr, pull: Pull, now: Time) {
        let requests = &mut self.migrating.requests;
        if requests.len() < REQUESTS_MAX && requests.iter().all(|(_, other, _)| *other != pull) {
            requests.push_back((target, pull, now + self.timing.retry()));
        }
    }

    pub(crate) fn migrate(&mut self, turn: &mut Turn) {
        // Writes to other slots do not count: with too few machines, they may stay unsaved for
        // long.
        let is_saved = |slots: &&SlotRange| {
            !self.log.has_unsaved(**slots) || Mutant::MigrateBeforeSaved.is_on()
        };
        for (target, pull, expires) in std::mem::take(&mut self.migrating.requests) {
            match self.slots.migrated.get(&pull.assignment).filter(is_saved) {
                Some(&slots) => turn
                    .out
                    .send(target, ToMaster::MigrationChunk(self.export(pull, slots))),
                None if turn.now < expires => {
                    self.migrating.requests.push_back((target, pull, expires))
                }
                None => {}
            }
        }
    }

    fn export(
        &self,
        Pull {
            source,
            assignment,
            part,
        }: Pull,
        slots: SlotRange,
    ) -> MigrationChunk {
        let (mut entries, chunk_bytes) =
            (Vec::new(), self.log.value_bytes_max().min(CHUNK_BYTES_MAX));
        let span = match part {
            MigrationPart::Keys(keys) => {
                Mark::KeyMigratedOutOfTurn.hit();
                for (slot, key) in keys.iter().filter(|(slot, _)| slots.contains(*slot)) {
                    if entries.len() < chunk_bytes {
                        self.log.export_key(*slot, key, &mut entries);
                    }
                }
                None
            }
            MigrationPart::From(start) => {
                let mut next = Some(start).filter(|cursor| slots.contains(cursor.slot));
                while let Some(Cursor { slot, position }) =
                    next.filter(|_| entries.len() < chunk_bytes)
                {
                    next = match self
                        .log
                        .export(slot, position, ENTRIES_PER_STEP, &mut entries)
                    {
                        Some(position) => Some(Cursor { slot, position }),
                        None => (slot < slots.last).then(|| Cursor {
                            slot: Slot::at(slot.index() + 1),
                            position: 0,
                        }),
                    };
                }
                Some((start, next))
            }
        };
        MigrationChunk {
            source,
            assignment,
            highest_seq: self.log.last_seq(),
            span,
            entries: entries.into(),
        }
    }
}
