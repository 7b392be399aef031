//! A master's real takeovers, with the clients that wait for them.
//!
//! Only the replay of entries is a model. A chunk is charged its time here, and is then handed on
//! empty.

use super::backup::{DeadLogs, answer};
use super::dead_log::Key;
use super::thread::Thread;
use super::{Scenario, time_for};
use scatterback_log::{Config, Log, SlotState};
use scatterback_master::{Service, Takeovers, Turn};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Message, ToBackup, ToMaster};
use scatterback_protocol::takeover::{Chunk, Fetch, FetchId};
use scatterback_protocol::will::Brief;
use scatterback_protocol::{Addr, LogId, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

const WARMING_MAX: Duration = Duration::from_secs(3600);

/// As in the real replay, which does as little as an eighth of this while keys are looked up.
const REPLAYED_PER_TURN: usize = 512 << 10;

pub struct RecoveryMaster {
    owner: LogId,
    takeovers: Takeovers,
    log: Log,
    replay_rate: f64,
    chunks: VecDeque<(Addr, Chunk)>,
    /// The requests that are held, with when each was made and the look-up that it waits for.
    held: Vec<(Key, Time, Option<FetchId>)>,
}

impl RecoveryMaster {
    pub fn new(owner: LogId, scenario: &Scenario) -> RecoveryMaster {
        let memory_bytes = (scenario.free_bytes + scenario.live_bytes) as usize;
        let segment_bytes = scenario.segment_bytes as usize;
        RecoveryMaster {
            owner,
            takeovers: Takeovers::new(owner, memory_bytes, segment_bytes, Timing::default()),
            log: Log::new(Config {
                memory_bytes,
                segment_bytes,
                hash_seed: [1, 2],
            }),
            replay_rate: scenario.replay_rate,
            chunks: VecDeque::new(),
            held: Vec::new(),
        }
    }

    /// How many of its slots answer for any key, and how many of those are wholly in memory.
    pub fn slots(&self, now: Time) -> (usize, usize) {
        let open: usize = self.takeovers.open_slots().map(|it| it.count()).sum();
        (open + self.takeovers.slots_answering(now), open)
    }

    /// Loads a living log's directories, as it would have done while that was written. The clock is its own.
    pub fn stand_by(&mut self, mut brief: Brief, dead: &DeadLogs, map: &ClusterMap) {
        let (wards, mut now) = (&mut self.takeovers.wards, Time(0));
        let mut briefed_at = None;
        loop {
            let out = &mut Outbox::default();
            let turn = &mut Turn { now, map, out };
            if briefed_at.is_none_or(|it| now > it + Timing::default().heartbeat()) {
                wards.take_brief(brief.clone(), &self.log, turn);
                (brief.segments, brief.page) = (Vec::new(), None);
                (brief.number, briefed_at) = (brief.number + 1, Some(now));
            }
            let due = wards.poll(false, turn);
            if wards.slots().0 == wards.slots().1 && due > now {
                return;
            }
            let mut next = due.max(now);
            for (_, message) in out.messages.drain(..) {
                if let Message::Backup(ToBackup::Read(read)) = message
                    && let ToMaster::Directory(runs) = answer(&read, dead)
                {
                    wards.take_directory(runs, now);
                    next = now;
                }
            }
            assert!(next < Time(0) + WARMING_MAX, "a standing heir stays cold");
            now = next;
        }
    }

    pub fn follow_map(&mut self, dead: &DeadLogs, turn: &Turn) {
        let assignments = turn.map.assignments().filter(|it| it.log == self.owner);
        let inherited: Vec<_> = assignments.filter(|it| dead.is_really_read(it)).collect();
        for assignment in &inherited {
            if self.log.assignment(assignment.slots.first).is_none() {
                (self.log).adopt(assignment.slots, assignment.epoch, SlotState::Replaying);
            }
        }
        self.takeovers.follow_map(&inherited, &mut self.log, turn);
    }

    pub fn handle(&mut self, from: Addr, message: ToMaster, turn: &Turn) {
        let (takeovers, log) = (&mut self.takeovers, &mut self.log);
        match message {
            ToMaster::Manifest {
                source,
                manifest,
                fence,
                sizes,
                covers,
                ..
            } => takeovers.take_manifest(
                (source, manifest),
                (turn.now, fence),
                (sizes, covers),
                log,
                turn,
            ),
            ToMaster::Directory(runs) => takeovers.take_directory(from, runs, log, turn.now),
            ToMaster::Found { ticket, entry } => {
                takeovers.take_found(from, ticket, entry, turn.now)
            }
            ToMaster::LinkTested { ticket, .. } => takeovers.link_tested(from, None, ticket),
            ToMaster::Chunk(chunk) => self.chunks.push_back((from, chunk)),
            _ => {}
        }
    }

    pub fn hold(&mut self, key: Key, since: Time) {
        self.held.push((key, since, None));
    }

    /// Returns when each request that is now answered was made, and when to be called again.
    pub fn poll(&mut self, thread: &mut Thread, turn: &mut Turn) -> (Vec<Time>, Time) {
        let (answered, deadline) = thread.time(|| {
            let deadline = self.takeovers.replay(&mut self.log, turn, |_| {});
            let answered = self.run_held(turn.now);
            (
                answered,
                deadline.min(self.takeovers.ask(&mut self.log, Default::default(), turn)),
            )
        });
        if self.chunks.is_empty() {
            return (answered, deadline);
        }
        let mut budget = REPLAYED_PER_TURN / if answered.is_empty() { 1 } else { 8 };
        while let Some((from, mut chunk)) = self.chunks.pop_front_if(|_| budget > 0) {
            let bytes = chunk
                .entries
                .split_to(chunk.entries.len().min(budget))
                .len();
            thread.spend(time_for(bytes as u64, self.replay_rate));
            budget -= bytes;
            match chunk.entries.is_empty() {
                true => self.takeovers.take_chunk(from, chunk, turn.now),
                false => self.chunks.push_front((from, chunk)),
            }
        }
        (answered, turn.now)
    }

    fn run_held(&mut self, now: Time) -> Vec<Time> {
        let RecoveryMaster {
            takeovers,
            log,
            held,
            ..
        } = self;
        let is_answered = |(key, _, awaited): &mut (Key, Time, Option<FetchId>)| {
            let Some(Service::Restoring { final_above, .. }) = takeovers.service(key.slot, now)
            else {
                return false;
            };
            if awaited.is_some_and(|it| takeovers.is_fetching(it)) {
                return false;
            }
            let key = (key.slot, &key.name[..]);
            if log.settled(key, log.get(key.0, key.1), final_above).is_ok() {
                return true;
            }
            let fetch = (takeovers.fetch(key, log, now)).expect("no segment is lost");
            *awaited = fetch.id();
            fetch == Fetch::Ended
        };
        let answered = held.extract_if(.., is_answered);
        answered.map(|(_, since, _)| since).collect()
    }
}
