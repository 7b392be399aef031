//! A recovery master's one thread: it takes chunks from its sockets, and replays the newest that it
//! has.

use super::figures::{RECEIVE_RATE, SERVING_SHARE, SPLIT_RATE};
use super::network::{Event, Network, Place};
use super::time_for;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{ToCoordinator, ToMaster};
use scatterback_protocol::{AssignmentId, LogId, SegmentId, Seq, SlotRange, Time, Timing};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// What the driver reads, and what the master replays, in one turn.
const RECEIVED_PER_TURN: u64 = 384 << 10;
const REPLAYED_PER_TURN: u64 = 512 << 10;

pub struct Master {
    place: Place,
    replay_rate: f64,
    recent_above: Seq,
    pub replays: BTreeMap<AssignmentId, Replay>,
    /// Chunks that have crossed the link, and count as lacking until the thread gets to them.
    sockets: VecDeque<(AssignmentId, LogId, SegmentId, u64)>,
    busy_until: Time,
    has_turn: bool,
}

pub struct Replay {
    pub slots: SlotRange,
    /// For each source, the segments whose chunks have not come, once the manifest has.
    lacking: BTreeMap<LogId, Option<BTreeMap<SegmentId, Seq>>>,
    unreplayed: BTreeSet<Part>,
    /// Those of them that are here, and their bytes.
    waiting: BTreeMap<Part, u64>,
    fence: Time,
    report_at: Time,
    pub recent_keys_at: Option<Time>,
    pub every_key_at: Option<Time>,
}

type Part = (Seq, LogId, SegmentId);

impl Master {
    pub fn new(place: Place, replay_rate: f64, recent_above: Seq) -> Master {
        let (replays, sockets) = (BTreeMap::new(), VecDeque::new());
        Master {
            place,
            replay_rate,
            recent_above,
            replays,
            sockets,
            busy_until: Time(0),
            has_turn: false,
        }
    }

    pub fn adopt(&mut self, assignment: &Assignment, network: &mut Network) {
        let report_at = network.now + Timing::default().renewal();
        network.schedule(report_at, Event::Report(self.place));
        self.replays.entry(assignment.id).or_insert_with(|| Replay {
            slots: assignment.slots,
            lacking: assignment
                .sources
                .iter()
                .map(|source| (source.log, None))
                .collect(),
            unreplayed: BTreeSet::new(),
            waiting: BTreeMap::new(),
            fence: Time(0),
            report_at,
            recent_keys_at: None,
            every_key_at: None,
        });
    }

    pub fn handle(&mut self, message: ToMaster, network: &mut Network) {
        match message {
            ToMaster::Manifest {
                source,
                segments,
                fence,
                ..
            } => {
                for replay in self.replays.values_mut() {
                    if let Some(lacking @ None) = replay.lacking.get_mut(&source) {
                        *lacking = Some(segments.iter().copied().collect());
                        replay
                            .unreplayed
                            .extend(segments.iter().map(|&(id, seq)| (seq, source, id)));
                        (replay.fence, replay.report_at) =
                            (replay.fence.max(network.now + fence), network.now);
                    }
                }
                self.report(network);
            }
            ToMaster::Chunk {
                source,
                segment,
                assignment,
                entries,
            } => {
                self.sockets
                    .push_back((assignment, source, segment, entries.len() as u64));
                self.ask_for_turn(network);
            }
            _ => {}
        }
    }

    /// The node's backup shares the thread.
    pub fn charge_split(&mut self, bytes: u64, now: Time) {
        self.work(time_for(bytes, SPLIT_RATE), now);
    }

    pub fn report(&mut self, network: &mut Network) {
        for (&assignment, replay) in &mut self.replays {
            if replay.every_key_at.is_none() && network.now >= replay.report_at {
                replay.report_at = network.now + Timing::default().retry();
                network.schedule(replay.report_at, Event::Report(self.place));
                replay.report(self.place, assignment, network);
            }
        }
    }

    pub fn turn(&mut self, network: &mut Network) {
        let mut received = 0;
        while let Some((assignment, source, id, bytes)) =
            self.sockets.pop_front_if(|_| received < RECEIVED_PER_TURN)
        {
            received += bytes;
            if let Some(replay) = self.replays.get_mut(&assignment)
                && let Some(seq) = replay
                    .lacking
                    .get_mut(&source)
                    .and_then(|lacking| lacking.as_mut()?.remove(&id))
            {
                replay.waiting.insert((seq, source, id), bytes);
            }
        }
        let mut budget = REPLAYED_PER_TURN;
        self.replays
            .values_mut()
            .for_each(|replay| replay.replay_some(&mut budget));
        let replayed = REPLAYED_PER_TURN - budget;
        self.work(
            time_for(received, RECEIVE_RATE) + time_for(replayed, self.replay_rate),
            network.now,
        );

        for (&assignment, replay) in &mut self.replays {
            if replay.every_key_at.is_none() && replay.lacking.values().all(Option::is_some) {
                let (newest, at) = (replay.unreplayed.last(), self.busy_until.max(replay.fence));
                if newest.is_none_or(|&(seq, ..)| seq <= self.recent_above) {
                    replay.recent_keys_at.get_or_insert(at);
                }
                if newest.is_none() {
                    replay.every_key_at = Some(at);
                    replay.report(self.place, assignment, network);
                }
            }
        }
        self.has_turn = false;
        if !self.sockets.is_empty() || budget == 0 {
            self.ask_for_turn(network);
        }
    }

    fn ask_for_turn(&mut self, network: &mut Network) {
        if !std::mem::replace(&mut self.has_turn, true) {
            network.schedule(self.busy_until, Event::MasterTurn(self.place));
        }
    }

    fn work(&mut self, time: Duration, now: Time) {
        self.busy_until = self.busy_until.max(now) + time.div_f64(1.0 - SERVING_SHARE);
    }
}

impl Replay {
    fn replay_some(&mut self, budget: &mut u64) {
        while let Some(mut newest) = self.waiting.last_entry().filter(|_| *budget > 0) {
            let bytes = (*budget).min(*newest.get());
            *budget -= bytes;
            *newest.get_mut() -= bytes;
            if *newest.get() == 0 {
                self.unreplayed.remove(&newest.remove_entry().0);
            }
        }
    }

    fn report(&self, place: Place, assignment: AssignmentId, network: &mut Network) {
        for (&source, lacking) in &self.lacking {
            let segments = lacking
                .as_ref()
                .map(|lacking| lacking.keys().copied().collect());
            let replayed = self.every_key_at.is_some();
            network.send(
                place,
                network.coordinator,
                ToCoordinator::Lacking {
                    source,
                    assignment,
                    segments,
                    replayed,
                },
            );
        }
    }
}
