//! The taking side of a move: a source whose master is alive, and is asked for its entries
//! directly.
//!
//! The migration source has only the last word on each key, so whatever has arrived is final. Keys
//! that clients are waiting for are asked for out of turn, so their wait does not depend on the
//! size of the slot.

use crate::Turn;
use bytes::Bytes;
use scatterback_protocol::message::{Cursor, MigrationPart, Pull, ToMaster};
use scatterback_protocol::{Addr, AssignmentId, LogId, Slot, SlotRange, Time, Timing};
use std::collections::BTreeSet;
use std::time::Duration;

const KEYS_PER_REQUEST_MAX: usize = 64;
/// How long one chunk is asked for. This outlasts the verdict on a migration source that is dead or
/// cut off.
const HEARTBEATS_UNANSWERED_MAX: u32 = 5;

pub struct Migration {
    /// None once it is dead. What is still lacking must then come from its disks.
    pub migration_source: Option<Addr>,
    /// The migration source has stopped serving these slots.
    pub has_answered: bool,
    /// Where the next chunk begins. None when everything has come.
    next: Option<Cursor>,
    ask_at: Time,
    /// When that chunk was first asked for, and how long the one before it took.
    first_asked: Option<Time>,
    last_trip: Duration,
    /// The waits that have been allowed for that chunk, added up.
    unanswered: Duration,
    /// Keys that clients are waiting for, and that have not been asked for yet.
    wanted: BTreeSet<(Slot, Bytes)>,
}

impl Migration {
    pub fn new(migration_source: Addr, slots: SlotRange) -> Migration {
        let next = Some(Cursor {
            slot: slots.first,
            position: 0,
        });
        Migration {
            migration_source: Some(migration_source),
            has_answered: false,
            next,
            ask_at: Time(0),
            first_asked: None,
            last_trip: Duration::ZERO,
            unanswered: Duration::ZERO,
            wanted: BTreeSet::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.next.is_none()
    }

    /// The migration source is alive, but the link to it seems to be broken.
    pub fn is_stuck(&self, timing: Timing) -> bool {
        self.migration_source.is_some()
            && self.unanswered > timing.heartbeat() * HEARTBEATS_UNANSWERED_MAX
    }

    /// Chunks of a dead log are arriving, and the chunk may only be queued behind more of them.
    pub fn excuse_delay(&mut self) {
        self.unanswered = Duration::ZERO;
    }

    pub fn start_again(&mut self, slots: SlotRange) {
        self.next = Some(Cursor {
            slot: slots.first,
            position: 0,
        });
    }

    pub fn want(&mut self, slot: Slot, key: &[u8]) {
        if self.wanted.len() < KEYS_PER_REQUEST_MAX && !self.is_complete() {
            self.wanted.insert((slot, Bytes::copy_from_slice(key)));
        }
    }

    /// Returns whether the answer is news.
    pub fn answered(&mut self, span: Option<(Cursor, Option<Cursor>)>, now: Time) -> bool {
        self.has_answered = true;
        match span {
            None => !self.is_complete(),
            Some((start, next)) if self.next == Some(start) => {
                (self.next, self.ask_at, self.unanswered) = (next, Time(0), Duration::ZERO);
                self.last_trip = now - self.first_asked.take().unwrap_or(now);
                true
            }
            Some(_) => false,
        }
    }

    /// The next chunk is asked for only if there is room for it. Returns when to ask again.
    pub fn ask(
        &mut self,
        source: LogId,
        assignment: AssignmentId,
        has_room: bool,
        timing: Timing,
        turn: &mut Turn,
    ) -> Time {
        let (Some(migration_source), Some(next)) = (self.migration_source, self.next) else {
            return Time::NEVER;
        };
        let mut pull = |part| {
            turn.out.send(
                migration_source,
                ToMaster::Pull(Pull {
                    source,
                    assignment,
                    part,
                }),
            )
        };
        if !self.wanted.is_empty() {
            pull(MigrationPart::Keys(
                std::mem::take(&mut self.wanted).into_iter().collect(),
            ));
        }
        if !has_room {
            return Time::NEVER;
        }
        if turn.now >= self.ask_at {
            // Each repeat brings a whole chunk, so on a slow link haste would fill the queue with
            // repeats.
            let waited = turn.now - *self.first_asked.get_or_insert(turn.now);
            let wait =
                (timing.renewal() + self.last_trip * 2 + waited / 2).min(timing.failure_timeout);
            (self.ask_at, self.unanswered) = (turn.now + wait, self.unanswered + wait);
            pull(MigrationPart::From(next));
        }
        self.ask_at
    }
}
