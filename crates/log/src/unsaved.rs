//! The end of the log: records on their way to the backups.

use crate::Log;
use crate::buffer::{BufferId, Handle};
use crate::saved::{ExpiriesSeen, Replacement};
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::VecDeque;
use std::ops::Range;

/// Whole records, to be replicated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appended {
    pub buffer: BufferId,
    pub range: Range<usize>,
    pub last_seq: Seq,
}

#[derive(Default)]
pub(crate) struct Unsaved {
    /// Given to the master, and not yet confirmed. They come before those that are `waiting`.
    taken: VecDeque<Run>,
    waiting: VecDeque<Run>,
    /// One for each of their entries, in order.
    pub replacements: VecDeque<Replacement>,
    pub expiries_seen: ExpiriesSeen,
    bytes: usize,
}

/// Neighbouring records in one buffer.
struct Run {
    buffer: Handle,
    range: Range<usize>,
    first_seq: Seq,
    last_seq: Seq,
}

impl Log {
    /// The next records in order, from one buffer: as many as fit in `bytes_max`, but at least one.
    pub fn take_appended(&mut self, bytes_max: usize) -> Option<Appended> {
        let mut run = self.unsaved.waiting.pop_front()?;
        let buffer = &self.buffers[run.buffer];
        if run.range.len() > bytes_max {
            let (start, mut offset, mut cut) = (run.range.start, run.range.start, None);
            while cut.is_none() || offset - start < bytes_max {
                let entry = buffer.entry(offset);
                offset += entry.len();
                if entry.ends_record() && (cut.is_none() || offset - start <= bytes_max) {
                    cut = Some((offset, entry.seq()));
                }
            }
            if let Some((end, last_seq)) = cut.filter(|&(end, _)| end < run.range.end) {
                let first_seq = buffer.entry(end).seq();
                self.unsaved.waiting.push_front(Run {
                    range: end..run.range.end,
                    first_seq,
                    ..run
                });
                (run.range.end, run.last_seq) = (end, last_seq);
            }
        }
        let appended = Appended {
            buffer: buffer.id,
            range: run.range.clone(),
            last_seq: run.last_seq,
        };
        self.unsaved.taken.push_back(run);
        Some(appended)
    }

    /// Everything up to the [`Appended`] with this `last_seq` is held by the backups.
    pub fn mark_saved(&mut self, last_seq: Seq) {
        while let Some(run) = self
            .unsaved
            .taken
            .pop_front_if(|run| run.last_seq <= last_seq)
        {
            self.unsaved.bytes -= run.range.len();
        }
        let saved = self
            .unsaved
            .replacements
            .partition_point(|it| it.seq <= last_seq);
        self.unsaved.replacements.drain(..saved);
        self.unsaved.expiries_seen.forget_through(last_seq);
    }

    /// Whether `seq` is below every record that is not saved yet.
    #[inline]
    pub fn is_saved(&self, seq: Seq) -> bool {
        self.unsaved
            .taken
            .front()
            .or(self.unsaved.waiting.front())
            .is_none_or(|run| seq < run.first_seq)
    }

    /// Whether the key's entry was written here, and is not saved yet. Its number alone cannot
    /// tell: a replayed entry was numbered by another log.
    pub fn is_unsaved(&self, slot: Slot, key: &[u8]) -> bool {
        self.find(self.index.hash(slot, key), key)
            .is_some_and(|found| {
                let (buffer, offset) = self.buffers.unpack(found.location);
                let mut runs = self.unsaved.taken.iter().chain(&self.unsaved.waiting);
                runs.any(|run| run.buffer == buffer && run.range.contains(&offset))
            })
    }

    /// Whether some write to these slots is not saved yet.
    pub fn has_unsaved(&self, slots: SlotRange) -> bool {
        self.unsaved
            .taken
            .iter()
            .chain(&self.unsaved.waiting)
            .any(|run| {
                let records = &self.buffers[run.buffer].bytes()[run.range.clone()];
                crate::entries(records)
                    .any(|entry| entry.is_ok_and(|entry| slots.contains(entry.slot)))
            })
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved.bytes
    }
}

impl Unsaved {
    pub fn push(&mut self, buffer: Handle, range: Range<usize>, first_seq: Seq, last_seq: Seq) {
        self.bytes += range.len();
        match self.waiting.back_mut() {
            Some(run) if run.buffer == buffer => {
                (run.range.end, run.last_seq) = (range.end, last_seq)
            }
            _ => self.waiting.push_back(Run {
                buffer,
                range,
                first_seq,
                last_seq,
            }),
        }
    }
}
