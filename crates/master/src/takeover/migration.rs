//! A source whose master is alive, and is asked for its entries directly.
//!
//! That master has only the last word on each key, so it needs no directories.
//!
//! If it does not answer, it is asked by way of the coordinator too, which may reach both sides of
//! a broken link. The answer is the source's own either way, so it proves the same.

use super::Budget;
use bytes::{Buf, Bytes};
use scatterback_log::{Log, ReplayError};
use scatterback_probes::Mark;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::takeover::{Cursor, MigrationChunk, MigrationPart, Pull};
use scatterback_protocol::{Addr, AssignmentId, Backoff, LogId, Retry, Seq, Slot, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// The next chunk is asked for only while fewer than this are waiting to be replayed.
const CHUNKS_WAITING_MAX: usize = 2;
/// After so many unanswered requests for a chunk, every other one takes the other route.
const TRIES_BY_ONE_ROUTE: u32 = 3;

pub struct Migration {
    source: LogId,
    assignment: AssignmentId,
    first_slot: Slot,
    /// None once the source's master is dead. What is lacking must then come from its backups.
    master: Option<Addr>,
    coordinator: Option<Addr>,
    /// The last chunk came by way of a coordinator.
    is_relayed: bool,
    /// While that is so, the first request for a chunk now and then goes directly all the same.
    direct_try: Retry,
    /// The source's highest sequence number, once it has answered.
    highest_seq: Option<Seq>,
    /// The memory that the slots need, going by the first chunk.
    pub total_bytes: u64,
    /// Where the next chunk begins. None when everything has come.
    next: Option<Cursor>,
    waiting: VecDeque<Bytes>,
    ask: Retry,
    /// When that chunk was first asked for, and how long the one before it took.
    first_asked: Option<Time>,
    last_trip: Duration,
    /// The waits that have been allowed for that chunk, added up.
    unanswered: Duration,
}

impl Migration {
    pub fn new(source: LogId, master: Addr, assignment: AssignmentId, first_slot: Slot) -> Self {
        Migration {
            source,
            assignment,
            first_slot,
            master: Some(master),
            coordinator: None,
            is_relayed: false,
            direct_try: Retry::default(),
            highest_seq: None,
            total_bytes: 0,
            next: Some(start_of(first_slot)),
            waiting: VecDeque::new(),
            ask: Retry::default(),
            first_asked: None,
            last_trip: Duration::ZERO,
            unanswered: Duration::ZERO,
        }
    }

    pub fn is_alive(&self) -> bool {
        self.master.is_some()
    }

    pub fn highest_seq(&self) -> Option<Seq> {
        self.highest_seq
    }

    pub fn is_replayed(&self) -> bool {
        self.next.is_none() && self.waiting.is_empty()
    }

    /// The source's master is alive, but the link to it seems to be broken.
    pub fn is_stuck(&self, timing: Timing) -> bool {
        self.is_alive() && self.unanswered > timing.migration_unanswered()
    }

    /// Chunks of a dead log are arriving, and this source's may only be queued behind more of them.
    pub fn excuse_delay(&mut self) {
        self.unanswered = Duration::ZERO;
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        self.coordinator = map.coordinator.as_ref().map(|it| it.addr);
        if self.is_alive() && map.master_of(self.source).is_none() {
            Mark::MigrationSourceDied.hit();
            self.master = None;
        }
    }

    pub fn take_chunk(&mut self, from: Addr, chunk: MigrationChunk, now: Time) {
        self.highest_seq.get_or_insert(chunk.highest_seq);
        if self.next == Some(chunk.start) {
            (self.next, self.ask, self.unanswered) = (chunk.next, Retry::default(), Duration::ZERO);
            self.last_trip = now - self.first_asked.take().unwrap_or(now);
            self.is_relayed = self.master != Some(from);
            self.waiting.push_back(chunk.entries);
        }
    }

    /// Replays the chunks that have come, as far as the budget allows.
    pub fn replay(&mut self, log: &mut Log, budget: &mut Budget) -> Result<(), ReplayError> {
        while budget.bytes > 0
            && let Some(entries) = self.waiting.front_mut()
        {
            let outcome = log.replay(entries, budget.bytes);
            if outcome == Err(ReplayError::Corrupt) {
                tracing::warn!(source = %self.source, "a chunk was damaged on its way; starting again");
                self.waiting.clear();
                self.next = Some(start_of(self.first_slot));
                continue;
            }
            let consumed = outcome?;
            entries.advance(consumed);
            budget.spend_bytes(consumed);
            self.waiting.pop_front_if(|entries| entries.is_empty());
        }
        Ok(())
    }

    /// The request for this part, and where to send it after so many attempts, unless the source's
    /// master is dead. It never depends on one route alone.
    pub fn pull(&self, part: MigrationPart, attempts: usize) -> Option<(Addr, ToMaster)> {
        let may_switch = self.is_relayed || attempts >= TRIES_BY_ONE_ROUTE as usize;
        self.pull_by(self.is_relayed != (may_switch && attempts % 2 == 1), part)
    }

    fn pull_by(&self, is_relayed: bool, part: MigrationPart) -> Option<(Addr, ToMaster)> {
        let to = (self.coordinator.filter(|_| is_relayed)).unwrap_or(self.master?);
        let pull = Pull {
            source: self.source,
            assignment: self.assignment,
            part,
        };
        Some((to, ToMaster::Pull(pull)))
    }

    /// Asks for the next chunk if there is room for it. Returns when to be called again.
    pub fn ask(&mut self, timing: Timing, now: Time, out: &mut Outbox) -> Time {
        let next = self
            .next
            .filter(|_| self.waiting.len() < CHUNKS_WAITING_MAX);
        let tries = self.ask.tries();
        let tries_direct = self.is_relayed && tries == 0 && self.direct_try.is_due(now);
        let switches = tries_direct || tries >= TRIES_BY_ONE_ROUTE && tries % 2 == 1;
        let is_relayed = self.is_relayed != switches;
        let pull = next.and_then(|next| self.pull_by(is_relayed, MigrationPart::From(next)));
        let Some((to, pull)) = pull else {
            return Time::NEVER;
        };
        // Each repeat brings a whole chunk, so on a slow link haste would fill the queue with
        // repeats.
        let backoff = Backoff {
            first: timing.renewal() + self.last_trip * 2,
            longest: timing.failure_timeout,
        };
        if self.ask.fire(now, backoff) {
            self.first_asked.get_or_insert(now);
            self.unanswered += self.ask.due() - now;
            if tries_direct {
                self.direct_try = Retry::at(now + timing.heartbeat());
            }
            out.send(to, pull);
        }
        self.ask.due()
    }
}

fn start_of(slot: Slot) -> Cursor {
    Cursor { slot, position: 0 }
}
