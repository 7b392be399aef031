//! The queue of records on their way to the backups.

use crate::store::{Buffer, BufferId, Buffers, Handle, Location};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::VecDeque;
use std::ops::Range;

/// Whole records, to be replicated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appended {
    /// What to pass to [`crate::Log::checked_bytes`], with `range`.
    pub buffer: BufferId,
    /// Where the records are in that buffer.
    pub range: Range<usize>,
    /// What to pass to [`crate::Log::mark_saved`] once the backups hold them.
    pub last_seq: Seq,
}

#[derive(Default)]
pub(crate) struct Unsaved {
    /// The master has these, and has not confirmed them. They come before those that are waiting.
    taken: VecDeque<Run>,
    waiting: VecDeque<Run>,
    bytes: usize,
    /// The number of the last write to each slot. It is empty until there has been a write.
    last_seqs: Vec<Seq>,
}

/// Neighbouring records in one buffer.
pub(super) struct Run {
    pub buffer: Handle,
    pub range: Range<usize>,
    pub first_seq: Seq,
    pub last_seq: Seq,
}

impl Unsaved {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether `seq` is below every record that is not saved yet.
    #[inline]
    pub fn is_saved(&self, seq: Seq) -> bool {
        let first = self.taken.front().or(self.waiting.front());
        first.is_none_or(|run| seq < run.first_seq)
    }

    pub fn first_seq(&self) -> Option<Seq> {
        Some(self.taken.front().or(self.waiting.front())?.first_seq)
    }

    pub fn contains(&self, buffers: &Buffers, location: Location) -> bool {
        let (buffer, offset) = buffers.unpack(location);
        let mut runs = self.taken.iter().chain(&self.waiting);
        runs.any(|run| run.buffer == buffer && run.range.contains(&offset))
    }

    /// This reads no records, because a move asks it in every turn while the backups are behind.
    pub fn has_write_to(&self, slots: SlotRange) -> bool {
        let last_seqs = self.last_seqs.get(slots.first.index()..=slots.last.index());
        let last = last_seqs.unwrap_or_default().iter().max();
        last.is_some_and(|&seq| !self.is_saved(seq))
    }

    #[inline]
    pub(super) fn push(&mut self, slot: Slot, new: Run) {
        self.last_seqs.resize(SLOT_COUNT, Seq(0));
        self.last_seqs[slot.index()] = new.last_seq;
        self.bytes += new.range.len();
        match self.waiting.back_mut() {
            Some(run) if run.buffer == new.buffer => {
                assert!(run.range.end == new.range.start, "the log has no gaps");
                (run.range.end, run.last_seq) = (new.range.end, new.last_seq);
            }
            _ => self.waiting.push_back(new),
        }
    }

    /// The next records, from one buffer: as many as fit in `bytes_max`, but at least one.
    pub(super) fn take(&mut self, buffers: &Buffers, bytes_max: usize) -> Option<Appended> {
        let mut run = self.waiting.pop_front()?;
        let buffer = &buffers[run.buffer];
        if let Some(rest) = run.split_off(buffer, bytes_max) {
            self.waiting.push_front(rest);
        }
        let appended = Appended {
            buffer: buffer.id(),
            range: run.range.clone(),
            last_seq: run.last_seq,
        };
        self.taken.push_back(run);
        Some(appended)
    }

    pub(super) fn mark_saved(&mut self, last_seq: Seq) {
        assert!(
            (self.waiting.front()).is_none_or(|run| last_seq < run.first_seq),
            "a record that was never sent cannot be saved"
        );
        while let Some(run) = self.taken.pop_front_if(|run| run.last_seq <= last_seq) {
            self.bytes -= run.range.len();
        }
    }
}

impl Run {
    /// Keeps as many records as fit in `bytes_max`, but at least one, and returns the others.
    fn split_off(&mut self, buffer: &Buffer, bytes_max: usize) -> Option<Run> {
        if self.range.len() <= bytes_max {
            return None;
        }
        let (start, mut offset, mut cut) = (self.range.start, self.range.start, None);
        while cut.is_none() || offset - start < bytes_max {
            let entry = buffer.entry(offset);
            offset += entry.len();
            if entry.ends_record() && (cut.is_none() || offset - start <= bytes_max) {
                cut = Some((offset, entry.seq()));
            }
        }
        let (end, last_seq) = cut.filter(|&(end, _)| end < self.range.end)?;
        let rest = Run {
            range: end..self.range.end,
            first_seq: buffer.entry(end).seq(),
            ..*self
        };
        (self.range.end, self.last_seq) = (end, last_seq);
        Some(rest)
    }
}
