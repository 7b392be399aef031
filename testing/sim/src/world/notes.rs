//! A backup's notes, which outlive its process but not the machine's power.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::segment::{CounterNote, EarlierNotes, HeadNote, Note, NoteChange};
use scatterback_protocol::{LogId, SegmentId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Notes {
    heads: BTreeMap<(LogId, SegmentId), HeadNote>,
    counter: Option<CounterNote>,
}

impl Notes {
    pub fn all(&self) -> EarlierNotes {
        EarlierNotes {
            heads: self.heads.values().copied().collect(),
            counter: self.counter,
        }
    }

    pub fn take_changes(&mut self, outbox: &mut Outbox) {
        for change in outbox.notes.drain(..) {
            match change {
                NoteChange::Set(Note::Head(note)) => {
                    self.heads.insert((note.log, note.confirmed.id), note);
                }
                NoteChange::Set(Note::Counter(note)) => self.counter = Some(note),
                NoteChange::Clear(log, segment) => {
                    self.heads.remove(&(log, segment));
                }
            }
        }
    }
}
