//! The giving side of a move.
//!
//! A move is a recovery whose source is alive: the coordinator gives the slots a new tenure that has
//! this log as a source. This master then stops serving them, and *lends* their entries out of memory.
//! It keeps them until the source is dropped, so if either side dies, recovery has all it needs.
//!
//! The new owner waits out no lease. By answering it, this master says that it has stopped.

use crate::{Master, Turn};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::message::{Borrow, Cursor, Lent, LoanPart, ToMaster};
use scatterback_protocol::{Addr, Slot, SlotRange, Time};
use std::collections::VecDeque;

const CHUNK_BYTES_MAX: usize = 256 << 10;
const ENTRIES_PER_STEP: usize = 8;
const REQUESTS_MAX: usize = 256;

#[derive(Default)]
pub struct Lending {
    /// Each with its sender, and the time by which that will have asked again. A request may come before the
    /// map that explains it, or before the last writes are saved.
    requests: VecDeque<(Addr, Borrow, Time)>,
}

impl Master {
    pub(crate) fn queue_borrow(&mut self, borrower: Addr, borrow: Borrow, now: Time) {
        let requests = &mut self.lending.requests;
        if requests.len() < REQUESTS_MAX && requests.iter().all(|(_, other, _)| *other != borrow) {
            requests.push_back((borrower, borrow, now + self.timing.retry()));
        }
    }

    pub(crate) fn lend(&mut self, turn: &mut Turn) {
        // Writes to other slots do not count: with too few machines, they may stay unsaved for long.
        let is_saved =
            |slots: &&SlotRange| !self.log.has_unsaved(**slots) || Mutant::LendBeforeSaved.is_on();
        for (borrower, borrow, expires) in std::mem::take(&mut self.lending.requests) {
            match self.slots.lent.get(&borrow.tenure).filter(is_saved) {
                Some(&slots) => turn
                    .out
                    .send(borrower, ToMaster::Lent(self.export(borrow, slots))),
                None if turn.now < expires => {
                    self.lending.requests.push_back((borrower, borrow, expires))
                }
                None => {}
            }
        }
    }

    fn export(
        &self,
        Borrow {
            source,
            tenure,
            part,
        }: Borrow,
        slots: SlotRange,
    ) -> Lent {
        let (mut entries, chunk_bytes) =
            (Vec::new(), self.log.value_bytes_max().min(CHUNK_BYTES_MAX));
        let span = match part {
            LoanPart::Keys(keys) => {
                Mark::KeyLentOutOfTurn.hit();
                for (slot, key) in keys.iter().filter(|(slot, _)| slots.contains(*slot)) {
                    if entries.len() < chunk_bytes {
                        self.log.export_key(*slot, key, &mut entries);
                    }
                }
                None
            }
            LoanPart::From(start) => {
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
        Lent {
            source,
            tenure,
            highest_seq: self.log.last_seq(),
            span,
            entries: entries.into(),
        }
    }
}
