//! One walk through all buffers, which yields the entries that are tombstones or have expired.

use crate::observers::Soon;
use crate::store::{BufferId, Buffers, Handle, Lookup, Store};
use crate::turn::{BATCH_ENTRIES, Turn};
use scatterback_format::entry::Kind;
use scatterback_protocol::steady::{Calendar, deadline::Earliest};
use std::ops::Range;

/// What a walk is looking for.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub expired_before_ms: u64,
    /// The keys that expire later, but before this, are offered to [`Soon`].
    pub horizon_ms: u64,
    pub calendar: Calendar,
    pub tombstones: bool,
}

/// What one step of a walk came to.
pub(super) enum Step {
    /// It read so many entries, and [`Walk::next_found`] has those that are wanted.
    Read(usize),
    /// It passed over a buffer with tombstones, because the cleaner is moving them.
    MissedTombstones,
    Finished,
}

pub(super) struct Walk {
    unvisited: Range<BufferId>,
    visit: Option<Visit>,
}

/// The part of a walk that is in one buffer.
struct Visit {
    buffer: Handle,
    offset: usize,
    /// The earliest deadlines among the entries that were passed and may still be live.
    deadlines: Earliest,
    /// What is left of the batch that was last read.
    found: Option<std::vec::IntoIter<Lookup>>,
}

impl Walk {
    pub fn new(buffers: &Buffers) -> Walk {
        Walk {
            unvisited: buffers.ids(),
            visit: None,
        }
    }

    pub fn visiting(&self) -> Option<Handle> {
        Some(self.visit.as_ref()?.buffer)
    }

    /// Reads one batch of entries, or moves on to the next buffer.
    pub fn step(
        &mut self,
        store: &Store,
        (wanted, soon): (Wanted, &mut Soon),
        turn: &mut Turn,
    ) -> Step {
        if let Some(visit) = &mut self.visit {
            return Step::Read(visit.read_batch(store, (wanted, soon), turn));
        }
        let Some(handle) = store.buffers().first_of(self.unvisited.clone()) else {
            return Step::Finished;
        };
        turn.spend(100);
        let buffer = &store.buffers()[handle];
        self.unvisited.start = BufferId(buffer.id().0 + 1);
        let has_tombstones = wanted.tombstones && buffer.has_live_tombstones();
        let until_ms = wanted.expired_before_ms.max(wanted.horizon_ms);
        let has_expired = buffer.first_expiry_ms(&wanted.calendar) < until_ms;
        if buffer.is_being_cleaned() && has_tombstones {
            return Step::MissedTombstones;
        }
        if !buffer.is_being_cleaned() && (has_tombstones || has_expired) {
            self.visit = Some(Visit {
                buffer: handle,
                offset: 0,
                deadlines: Earliest::NONE,
                found: None,
            });
        }
        Step::Read(0)
    }

    /// The next wanted entry of the last batch. After the last entry of a buffer, this tells the
    /// buffer when it is next worth a visit.
    pub fn next_found(&mut self, buffers: &mut Buffers) -> Option<Lookup> {
        let visit = self.visit.as_mut()?;
        if let Some(lookup) = visit.found.as_mut()?.next() {
            return Some(lookup);
        }
        visit.found = None;
        let buffer = &mut buffers[visit.buffer];
        if visit.offset >= buffer.held().end {
            buffer.set_deadlines(visit.deadlines);
            self.visit = None;
        }
        None
    }

    /// The entry that was last found has expired and stays live, so the next walk must come here
    /// again.
    pub fn leave_expired(&mut self) {
        let visit = self.visit.as_mut().expect("an entry was just found");
        visit.deadlines.add(Some(0));
    }
}

impl Visit {
    /// Returns how many entries it read.
    fn read_batch(
        &mut self,
        store: &Store,
        (wanted, soon): (Wanted, &mut Soon),
        turn: &mut Turn,
    ) -> usize {
        let buffer = &store.buffers()[self.buffer];
        assert!(self.found.is_none() && !buffer.is_being_cleaned());
        let (mut found, mut read) = (Vec::new(), 0);
        while self.offset < buffer.held().end && read < 2 * BATCH_ENTRIES {
            let entry = buffer.entry(self.offset);
            let deadline = entry.expires_at_ms();
            let has_expired =
                deadline.is_some_and(|it| wanted.calendar.end_ms(it) < wanted.expired_before_ms);
            if !has_expired {
                self.deadlines.add(deadline);
                soon.offer(entry);
            }
            if has_expired || (wanted.tombstones && entry.kind() == Kind::Tombstone) {
                found.push(store.start_lookup(store.buffers().location(self.buffer, self.offset)));
            }
            let next = self.offset + buffer.stride(self.offset, entry);
            buffer.prefetch_after(self.offset..next);
            self.offset = next;
            read += 1;
        }
        store.prepare_lookups(&found);
        turn.look_up(read);
        turn.check(&found);
        self.found = Some(found.into_iter());
        read
    }
}
