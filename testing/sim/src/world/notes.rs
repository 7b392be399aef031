//! A backup's notes, which outlive its process but not the machine's power.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::segment::{CounterNote, EarlierNotes, HeadNote, Note, NoteChange, Seat};
use scatterback_protocol::{LogId, SegmentId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Notes {
    heads: BTreeMap<(LogId, SegmentId), HeadNote>,
    counter: Option<CounterNote>,
    seats: BTreeMap<(LogId, LogId), Seat>,
}

impl Notes {
    pub fn all(&self, are_not_kept: bool) -> EarlierNotes {
        EarlierNotes {
            are_not_kept,
            heads: self.heads.values().copied().collect(),
            counter: self.counter,
            seats: self.seats.values().copied().collect(),
        }
    }

    pub fn take_changes(&mut self, outbox: &mut Outbox) {
        for change in outbox.notes.drain(..) {
            match change {
                NoteChange::Set(Note::Head(note)) => {
                    self.heads.insert((note.log, note.confirmed.id), note);
                }
                NoteChange::Set(Note::Counter(note)) => self.counter = Some(note),
                NoteChange::Set(Note::Seat(seat)) => {
                    self.seats.insert((seat.log, seat.incarnation), seat);
                }
                NoteChange::ClearSeat(seat) => {
                    self.seats.remove(&(seat.log, seat.incarnation));
                }
                NoteChange::Clear(log, segment) => {
                    self.heads.remove(&(log, segment));
                }
            }
        }
    }
}
