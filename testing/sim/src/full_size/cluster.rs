//! The real coordinator among the model nodes: they join, some fail, and the clock runs until every
//! key is back.

use super::backup::{Backup, DeadLog};
use super::figures::{MESSAGE_COST, ONE_WAY, STORE_WRITE};
use super::master::{Master, Replay};
use super::network::{Event, Network, Place, addr_of, place_of};
use super::{Fault, Outcome, Scenario};
use crate::world::store::Store;
use bytes::Bytes;
use scatterback_coordinator::{Config, Coordinator};
use scatterback_protocol::health::Health;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::{ClusterMap, MapChange, Profile};
use scatterback_protocol::message::{Message, ToCoordinator, ToNode, decode, encode};
use scatterback_protocol::segment::{
    Custody, Digest, OpenHead, Replica, ReplicaState, SEGMENT_BYTES_MAX, Size,
};
use scatterback_protocol::{COPIES, Clock, FeatureLevels, LogId, NodeId, SegmentId, Time, Timing};
use std::collections::BTreeMap;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(20);

pub struct Cluster<'a> {
    scenario: &'a Scenario,
    rng: fastrand::Rng,
    network: Network,
    coordinator: Coordinator,
    inbox: Vec<Input>,
    /// When the coordinator's present turn ends, and when its next begins.
    busy_until: Time,
    turn_at: Time,
    store: Store,
    /// The newest that any node has been sent. No message is lost here, so they all share it.
    map: ClusterMap,
    nodes: Vec<Node>,
    dead: BTreeMap<LogId, DeadLog>,
    fault_at: Time,
    outcome: Outcome,
}

struct Node {
    incarnation: (NodeId, LogId),
    backup: Backup,
    master: Master,
}

impl<'a> Cluster<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Cluster<'a> {
        let node = |place| Node {
            incarnation: Default::default(),
            backup: Backup::new(place, scenario.disk),
            master: Master::new(place, scenario.replay_rate, scenario.layout.recent_above),
        };
        let config = Config {
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            name: "coordinator".into(),
            addr: addr_of(scenario.nodes),
            initial_nodes: scenario.nodes,
            absorb: 2,
            rebalance: false,
            confirm_disks: false,
            timing: Timing::default(),
            seed,
        };
        Cluster {
            scenario,
            rng: fastrand::Rng::with_seed(!seed),
            network: Network::new(scenario.nodes, scenario.link_rate),
            coordinator: Coordinator::new(config),
            inbox: Vec::new(),
            busy_until: Time(0),
            turn_at: Time(0),
            store: Store::default(),
            map: ClusterMap::default(),
            nodes: (0..scenario.nodes).map(node).collect(),
            dead: BTreeMap::new(),
            fault_at: Time::NEVER,
            outcome: Outcome::default(),
        }
    }

    pub fn recover(mut self) -> Option<Outcome> {
        self.form();
        let mut places: Vec<Place> = (0..self.nodes.len()).collect();
        self.rng.shuffle(&mut places);
        let (victims, survivors) = places.split_at(self.scenario.failures);
        let (slow, slow_rate) = self.scenario.slow_disks;
        survivors[..slow]
            .iter()
            .for_each(|&place| self.nodes[place].backup.disk.rate = slow_rate);
        self.fault_at = self.network.now;
        victims.iter().for_each(|&victim| self.fail(victim));

        let slots: usize = self.dead.values().map(|log| log.slots.count()).sum();
        let is_served = |replay: &&Replay| replay.every_key_at.is_some();
        while self
            .replays()
            .filter(is_served)
            .map(|replay| replay.slots.count())
            .sum::<usize>()
            < slots
        {
            if self.network.now > self.fault_at + TIMEOUT {
                return None;
            }
            self.run_for(STEP);
        }
        Some(Outcome {
            recent_keys: self
                .replays()
                .filter_map(|replay| replay.recent_keys_at)
                .max()?
                - self.fault_at,
            every_key: self
                .replays()
                .filter_map(|replay| replay.every_key_at)
                .max()?
                - self.fault_at,
            recovery_masters: self
                .nodes
                .iter()
                .filter(|node| !node.master.replays.is_empty())
                .count(),
            bytes_read: self.nodes.iter().map(|node| node.backup.bytes_read).sum(),
            ..self.outcome
        })
    }

    fn replays(&self) -> impl Iterator<Item = &Replay> {
        self.nodes
            .iter()
            .flat_map(|node| node.master.replays.values())
    }

    fn form(&mut self) {
        let heartbeat = Timing::default().heartbeat();
        self.network.schedule(Time(0), Event::CoordinatorTurn);
        self.run_for(heartbeat);
        for place in 0..self.nodes.len() {
            let (name, addr) = (format!("node-{place}"), addr_of(place));
            let profile = Profile {
                feature_levels: FeatureLevels::OF_THIS_BUILD,
                machine: name.clone(),
                name,
                peer_addr: addr,
                client_addr: addr,
                memory_bytes: self.scenario.live_bytes + self.scenario.free_bytes,
                starts_empty: false,
            };
            self.tell(
                place,
                ToCoordinator::Join {
                    profile,
                    nonce: 1,
                    replaces: None,
                    counter: 0,
                    watch: Default::default(),
                },
            );
        }
        self.run_for(heartbeat);
        for place in 0..self.nodes.len() {
            let log = self.nodes[place].incarnation.1;
            self.tell(
                place,
                ToCoordinator::RaiseMinOpenSegment {
                    log,
                    min_open_segment: SegmentId(1),
                    read_only: None,
                },
            );
        }
        let moment = heartbeat.mul_f64(1.0 + self.rng.f64());
        self.run_for(moment);
    }

    /// Scatters the victim's log as if it had been written, and has its head's backups miss it.
    fn fail(&mut self, victim: Place) {
        let (timing, now, log) = (
            Timing::default(),
            self.network.now,
            self.nodes[victim].incarnation.1,
        );
        let mut segments: Vec<_> = self.scenario.layout.segments().collect();
        let head = segments.pop().expect("a log has a head");
        for &segment in &segments {
            let places = self.draw_backups(victim);
            let is_slow =
                |&place: &Place| self.nodes[place].backup.disk.rate < self.scenario.disk.rate;
            let is_recent = segment.highest_seq > self.scenario.layout.recent_above;
            self.outcome.recent_only_on_slow +=
                usize::from(is_recent && places.iter().all(is_slow));
            for place in places {
                let replica = Replica {
                    segment,
                    state: ReplicaState::Closed,
                    has_digest: true,
                };
                self.nodes[place]
                    .backup
                    .replicas
                    .entry(log)
                    .or_default()
                    .push(replica);
            }
        }
        let places = self.draw_backups(victim);
        let backups: Vec<NodeId> = places
            .iter()
            .map(|&place| self.nodes[place].incarnation.0)
            .collect();
        let state = ReplicaState::Open(OpenHead {
            backups,
            lease: timing.lease(),
            custody: Custody::Unbroken,
        });
        let noticed = if let Fault::Crash(delay) = self.scenario.fault {
            delay
        } else {
            timing.silence()
        };
        for place in places {
            let replica = Replica {
                segment: head,
                state: state.clone(),
                has_digest: true,
            };
            self.nodes[place]
                .backup
                .replicas
                .entry(log)
                .or_default()
                .push(replica);
            self.network.send_after(
                noticed,
                place,
                self.network.coordinator,
                ToCoordinator::Suspect { log }.into(),
            );
        }

        let slots = self
            .map
            .assignments()
            .find(|assignment| assignment.log == log)
            .expect("every node has slots")
            .slots;
        let bytes = self.scenario.live_bytes / slots.count() as u64;
        let size = Size {
            bytes,
            entries: bytes / self.scenario.entry_bytes,
        };
        let digest = encode(&Digest {
            segments,
            slots: slots.iter().map(|slot| (slot, size)).collect(),
        });
        let filler = Bytes::from(vec![0; SEGMENT_BYTES_MAX]);
        self.dead.insert(
            log,
            DeadLog {
                slots,
                digest,
                filler,
                lease_until: now + timing.lease(),
            },
        );
    }

    fn draw_backups(&mut self, master: Place) -> Vec<Place> {
        let mut places = Vec::new();
        while places.len() < COPIES {
            let place = self.rng.usize(..self.nodes.len());
            places.extend((place != master && !places.contains(&place)).then_some(place));
        }
        places
    }

    fn run_for(&mut self, duration: Duration) {
        let until = self.network.now + duration;
        while self.network.now < until {
            match self.network.next() {
                Event::Switched { from, to, message } => self.network.switched(from, to, message),
                Event::Arrived { from, to, message } => self.arrived(from, to, message),
                Event::DiskFree(place) => {
                    let node = &mut self.nodes[place];
                    let split = node.backup.disk_free(&self.dead, &mut self.network);
                    node.master.charge_split(split, self.network.now);
                }
                Event::MasterTurn(place) => self.nodes[place].master.turn(&mut self.network),
                Event::Report(place) => self.nodes[place].master.report(&mut self.network),
                Event::CoordinatorInput(input) => self.give_coordinator(input),
                Event::CoordinatorTurn if self.network.now == self.turn_at => {
                    self.coordinator_turn()
                }
                Event::CoordinatorTurn => {}
            }
        }
    }

    fn arrived(&mut self, from: Place, to: Place, message: Message) {
        let is_dead = |place| {
            self.nodes
                .get(place)
                .is_some_and(|node: &Node| self.dead.contains_key(&node.incarnation.1))
        };
        match message {
            _ if is_dead(to) && from == self.network.coordinator => {
                if matches!(self.scenario.fault, Fault::Crash(delay) if self.network.now >= self.fault_at + delay)
                {
                    let refusal = Input::Disconnected {
                        peer: addr_of(to),
                        refused: true,
                    };
                    self.network
                        .schedule(self.network.now + ONE_WAY, Event::CoordinatorInput(refusal));
                }
            }
            _ if is_dead(to) || is_dead(from) => {}
            Message::Coordinator(_) => {
                let cluster = self.coordinator.cluster();
                self.give_coordinator(Input::Message {
                    from: addr_of(from),
                    cluster,
                    message,
                });
            }
            Message::Backup(message) => {
                let node = &mut self.nodes[to];
                node.backup
                    .handle(message, node.incarnation, &self.dead, &mut self.network);
            }
            Message::Master(message) => self.nodes[to].master.handle(message, &mut self.network),
            Message::Node(ToNode::Map {
                version, changes, ..
            }) if version > self.map.version => {
                self.map.version = version;
                let changes: Vec<MapChange> =
                    decode(&changes).expect("the coordinator encoded them");
                changes.into_iter().for_each(|change| self.follow(change));
            }
            Message::Node(ToNode::Ping { node, counter, .. }) => {
                let capacity_bytes = self.scenario.free_bytes;
                let health = Health {
                    takes_writes: true,
                    capacity_bytes,
                    ..Health::default()
                };
                self.tell(
                    to,
                    ToCoordinator::Pong {
                        node,
                        counter,
                        incarnation: Some(Box::new((self.nodes[to].incarnation.1, health))),
                        figures: Default::default(),
                    },
                );
            }
            Message::Node(_) | Message::Operator(_) | Message::PubSub(_) => {}
        }
    }

    fn follow(&mut self, change: MapChange) {
        match &change {
            MapChange::Member(member) if member.up => {
                self.nodes[place_of(member.profile.peer_addr)].incarnation =
                    (member.id, member.log);
            }
            MapChange::Member(member) => {
                assert!(
                    self.dead.contains_key(&member.log),
                    "a healthy node was declared dead"
                );
                self.outcome.declared = self.network.now - self.fault_at;
            }
            MapChange::Assignment(assignment)
                if !assignment.sources.is_empty() && !self.dead.contains_key(&assignment.log) =>
            {
                let place = place_of(self.map.members[&assignment.node].profile.peer_addr);
                self.nodes[place]
                    .master
                    .adopt(assignment, &mut self.network);
            }
            _ => {}
        }
        self.map.apply(change);
    }

    fn tell(&mut self, from: Place, message: ToCoordinator) {
        self.network.send(from, self.network.coordinator, message);
    }

    fn give_coordinator(&mut self, input: Input) {
        self.inbox.push(input);
        self.plan_turn(self.network.now);
    }

    fn plan_turn(&mut self, at: Time) {
        if at.max(self.busy_until) < self.turn_at {
            self.turn_at = at.max(self.busy_until);
            self.network.schedule(self.turn_at, Event::CoordinatorTurn);
        }
    }

    fn coordinator_turn(&mut self) {
        let (now, mut out, inputs) = (self.network.now, Outbox::default(), self.inbox.len());
        let started = self
            .scenario
            .cpu_clock
            .filter(|_| now >= self.fault_at)
            .map(|clock| (clock, clock()));
        self.inbox
            .drain(..)
            .for_each(|input| self.coordinator.handle(now, input, &mut out));
        let deadline = self.coordinator.poll(Clock { now, wall_ms: 0 }, &mut out);
        let driver = MESSAGE_COST * (inputs + out.messages.len()) as u32;
        let took = started.map_or(Duration::ZERO, |(clock, start)| clock() - start + driver);
        self.outcome.coordinator_busy += took;
        self.outcome.longest_turn = self.outcome.longest_turn.max(took);

        for (to, message) in out.messages {
            self.network
                .send_after(took, self.network.coordinator, place_of(to), message);
        }
        for request in out.store {
            let reply = Input::Store(self.store.execute(request));
            self.network
                .schedule(now + took + STORE_WRITE, Event::CoordinatorInput(reply));
        }
        (self.busy_until, self.turn_at) = (now + took, Time::NEVER);
        self.plan_turn(deadline);
    }
}
