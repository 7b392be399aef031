//! A process's one thread. A turn takes in a bounded amount, does its work, and then sends.

use super::dead_log::Key;
use super::figures::{CONNECTION_COSTS, ENCRYPTION_RATE, HANDSHAKE_COSTS, MESSAGE_COST};
use super::figures::{READ_COST, REQUEST_COST, SOCKET_RATE, TURN_COST, WRITE_COST};
use super::network::{Event, Network, Packet, Place, bytes_of, place_of};
use super::{Scenario, time_for};
use scatterback_protocol::machine::Input;
use scatterback_protocol::message::{Lane, Message};
use scatterback_protocol::{Addr, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// What the driver reads of the urgent lane in one turn, and of the bulk lane.
const RECEIVED_PER_TURN: [u64; 2] = [8 << 20, 384 << 10];
/// What a handshake counts for against that.
const HANDSHAKE_BYTES: u64 = 128 << 10;

pub enum Work {
    Packet(Box<Packet>),
    DiskDone,
    /// A client has been waiting for this key since then.
    Request(Key, Time),
    /// For the coordinator.
    Input(Box<Input>),
}

pub struct Thread<'a> {
    scenario: &'a Scenario,
    place: Place,
    /// The part of its time that it has for the recovery.
    share: f64,
    /// By lane.
    inbox: [VecDeque<Work>; 2],
    /// When its present turn ends, and when its next begins.
    busy_until: Time,
    turn_at: Time,
    /// In the present turn.
    spent: Duration,
}

impl<'a> Thread<'a> {
    pub fn new(scenario: &'a Scenario, place: Place, share: f64) -> Thread<'a> {
        Thread {
            scenario,
            place,
            share,
            inbox: Default::default(),
            busy_until: Time(0),
            turn_at: Time::NEVER,
            spent: Duration::ZERO,
        }
    }

    pub fn give(&mut self, work: Work, network: &mut Network) {
        let lane = match &work {
            Work::Packet(packet) => packet.message.lane(),
            _ => Lane::Urgent,
        };
        self.inbox[lane as usize].push_back(work);
        self.plan_turn(network.now, network);
    }

    pub fn plan_turn(&mut self, at: Time, network: &mut Network) {
        let at = at.max(self.busy_until).max(network.now);
        if at < self.turn_at {
            self.turn_at = at;
            network.schedule(at, Event::Turn(self.place));
        }
    }

    /// Returns the turn's work, or None if an earlier turn has taken the place of this one.
    pub fn begin_turn(&mut self, now: Time) -> Option<Vec<Work>> {
        if now != self.turn_at {
            return None;
        }
        (self.turn_at, self.spent) = (Time::NEVER, TURN_COST);
        let mut taken = Vec::new();
        for (lane, bytes_max) in RECEIVED_PER_TURN.into_iter().enumerate() {
            let (mut bytes, mut peers) = (0, BTreeSet::new());
            while let Some(work) = self.inbox[lane].pop_front_if(|_| bytes < bytes_max) {
                match &work {
                    Work::Packet(packet) => {
                        let shakes_hands = packet.is_first && self.scenario.has_tls;
                        bytes +=
                            bytes_of(&packet.message) + HANDSHAKE_BYTES * u64::from(shakes_hands);
                        self.spent += READ_COST * u32::from(peers.insert(packet.from));
                        self.spend_on(packet, 1);
                    }
                    Work::Request(..) => self.spent += REQUEST_COST,
                    Work::DiskDone | Work::Input(_) => {}
                }
                taken.push(work);
            }
        }
        Some(taken)
    }

    pub fn spent(&self) -> Duration {
        self.spent
    }

    pub fn spend(&mut self, time: Duration) {
        self.spent += time;
    }

    /// Runs real code, and charges the time that it takes.
    pub fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let started = self.scenario.cpu_clock.map(|clock| (clock, clock()));
        let result = work();
        self.spent += started.map_or(Duration::ZERO, |(clock, start)| clock() - start);
        result
    }

    /// Sends the turn's messages, one connection after another, and returns how long the turn took.
    pub fn end_turn(
        &mut self,
        mut messages: Vec<(Addr, Message)>,
        deadline: Time,
        network: &mut Network,
    ) -> Duration {
        // As in the driver, connections are written to in the order of their first messages.
        let mut ranks = BTreeMap::new();
        for (to, message) in &messages {
            let next = ranks.len();
            ranks.entry((message.lane() as u8, *to)).or_insert(next);
        }
        messages.sort_by_cached_key(|(to, it)| (it.lane() as u8, ranks[&(it.lane() as u8, *to)]));
        let (mut connection, mut delay) = (None, Duration::ZERO);
        for (to, message) in messages {
            let (from, to, lane) = (self.place, place_of(to), message.lane());
            let is_first = network.connect(from, to, lane);
            if connection.replace((to, lane)) != Some((to, lane)) {
                let round_trips = u32::from(is_first) * (1 + u32::from(self.scenario.has_tls));
                (self.spent, delay) = (
                    self.spent + WRITE_COST,
                    self.scenario.one_way * 2 * round_trips,
                );
            }
            let packet = Packet {
                from,
                to,
                message,
                is_first,
            };
            self.spend_on(&packet, 0);
            network.send(network.now + self.spent.div_f64(self.share) + delay, packet);
        }
        self.busy_until = network.now + self.spent.div_f64(self.share);
        let has_work = self.inbox.iter().any(|lane| !lane.is_empty());
        self.plan_turn(if has_work { network.now } else { deadline }, network);
        self.spent
    }

    /// `side` is 0 for the sender, and 1 for the receiver.
    fn spend_on(&mut self, packet: &Packet, side: usize) {
        let (bytes, is_first) = (bytes_of(&packet.message), u32::from(packet.is_first));
        self.spent +=
            MESSAGE_COST + time_for(bytes, SOCKET_RATE) + CONNECTION_COSTS[side] * is_first;
        if self.scenario.has_tls {
            self.spent += time_for(bytes, ENCRYPTION_RATE) + HANDSHAKE_COSTS[side] * is_first;
        }
    }
}
