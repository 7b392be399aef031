//! A backup's notes of its heads, which outlive its process but not the machine's power.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::segment::{HeadNote, NoteChange};
use scatterback_protocol::{LogId, SegmentId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Notes(BTreeMap<(LogId, SegmentId), HeadNote>);

impl Notes {
    pub fn all(&self) -> Vec<HeadNote> {
        self.0.values().copied().collect()
    }

    pub fn take_changes(&mut self, outbox: &mut Outbox) {
        for change in outbox.notes.drain(..) {
            match change {
                NoteChange::Set(note) => self.0.insert((note.log, note.confirmed.id), note),
                NoteChange::Clear(log, segment) => self.0.remove(&(log, segment)),
            };
        }
    }
}
