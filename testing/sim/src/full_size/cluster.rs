//! The real coordinator among the nodes: they join, the fault strikes, and the clock runs until the
//! recovery has ended.

mod faults;

use super::backup::{Backup, DeadLogs};
use super::dead_log::Key;
use super::figures::{RACKS, ZONES};
use super::network::{Event, Network, Packet, Place, addr_of, place_of};
use super::recovery_master::RecoveryMaster;
use super::thread::{Thread, Work};
use super::{Fault, Outcome, Scenario, wills};
use crate::world::store::Store;
use scatterback_coordinator::{Config, Coordinator};
use scatterback_master::Turn;
use scatterback_protocol::AssignmentId;
use scatterback_protocol::clocks::Certainty;
use scatterback_protocol::exit::{ExitSecret, Watch};
use scatterback_protocol::health::Health;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::copysets::{self, Spot};
use scatterback_protocol::map::packing::unpack;
use scatterback_protocol::map::site::Site;
use scatterback_protocol::map::{ClusterMap, MapChange, Profile};
use scatterback_protocol::message::{Message, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::steady::{ClockId, Clocks};
use scatterback_protocol::will::{Standing, Will};
use scatterback_protocol::{COPIES, Clock, FeatureLevels, LogId, NodeId, SegmentId, Time, Timing};
use std::collections::BTreeSet;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(600);
/// The fault comes so many heartbeats after the last node has joined. The coordinator is patient
/// for some time with nodes that were slow to answer while they all joined.
const SETTLING: f64 = 12.0;
/// Clients go on asking for this long after any key answers.
const LATER_REQUESTS: Duration = Duration::from_millis(500);

pub struct Cluster<'a> {
    scenario: &'a Scenario,
    rng: fastrand::Rng,
    copysets: Vec<[Place; COPIES]>,
    network: Network,
    coordinator: (Coordinator, Thread<'a>),
    store: Store,
    /// The newest that any node has been sent. No message is lost here, so they all share it.
    map: ClusterMap,
    nodes: Vec<Node<'a>>,
    dead: DeadLogs,
    fault_at: Time,
    /// The slots of dead logs that do not answer yet, and those that are not wholly in memory.
    slots_left: (usize, usize),
    /// The assignments for which a stand-in heir answers.
    stood_in: BTreeSet<AssignmentId>,
    requests: Requests,
    outcome: Outcome,
}

struct Node<'a> {
    /// Counts its processes.
    nonce: u64,
    /// None until this process has joined, and once it has ended.
    incarnation: Option<(NodeId, LogId)>,
    thread: Thread<'a>,
    backup: Backup,
    jury: Vec<Place>,
    will: Will,
    synopsis: std::cell::OnceCell<scatterback_protocol::will::Synopsis>,
    master: Option<RecoveryMaster>,
    /// What its master last had of those two kinds of slots.
    slots_done: (usize, usize),
}

/// Clients learn of a slot's new owner as soon as that owner does.
#[derive(Default)]
struct Requests {
    without_owner: Vec<(Key, Time)>,
    unanswered: usize,
    /// When each was made, and when it was answered.
    answered: Vec<(Time, Time)>,
}

impl<'a> Cluster<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Cluster<'a> {
        let node = |place| Node {
            nonce: 1,
            incarnation: None,
            thread: Thread::new(scenario, place, scenario.thread_share),
            backup: Backup::new(place, scenario.disk),
            jury: Vec::new(),
            will: Will::default(),
            synopsis: Default::default(),
            master: None,
            slots_done: (0, 0),
        };
        let spots = Vec::from_iter((0..scenario.nodes).map(|place| Spot {
            node: NodeId(place as u32),
            machine: place,
            site: Site::of(rack_of(place, scenario).as_deref()).map(|name| {
                if name.contains('/') {
                    ZONES + place % RACKS
                } else {
                    place % ZONES
                }
            }),
        }));
        Cluster {
            scenario,
            copysets: copysets::triples(&spots, scenario.rings),
            rng: fastrand::Rng::with_seed(!seed),
            network: Network::new(scenario),
            coordinator: (
                coordinator(scenario, seed),
                Thread::new(scenario, scenario.nodes, 1.0),
            ),
            store: Store::default(),
            map: ClusterMap::default(),
            nodes: (0..scenario.nodes).map(node).collect(),
            dead: DeadLogs::default(),
            fault_at: Time::NEVER,
            slots_left: (0, 0),
            stood_in: BTreeSet::new(),
            requests: Requests::default(),
            outcome: Outcome::default(),
        }
    }

    pub fn recover(mut self) -> Option<Outcome> {
        self.form();
        self.strike();
        self.network.counts = Some(Default::default());
        while !self.has_ended() {
            if self.network.now > self.fault_at + TIMEOUT {
                return None;
            }
            self.step();
        }
        let cold = self.map.assignments().filter(|it| self.is_cold(it));
        let cold_slots = cold.map(|it| it.slots.count()).sum();
        let mut outcome = Outcome {
            cold_slots,
            ..self.outcome
        };
        outcome.every_key = outcome.answering;
        for (made, answered) in self.requests.answered {
            if made <= self.fault_at + outcome.answering {
                outcome.every_key = outcome.every_key.max(answered - self.fault_at);
            } else {
                outcome.later_wait = outcome.later_wait.max(answered - made);
            }
        }
        for node in self.nodes {
            outcome.recovery_masters += usize::from(node.master.is_some());
            outcome.directory_bytes_read += node.backup.directory_bytes_read;
            outcome.segment_bytes_read += node.backup.segment_bytes_read;
        }
        Some(outcome)
    }

    fn has_ended(&self) -> bool {
        let clients_stop = self.fault_at + self.outcome.answering + LATER_REQUESTS;
        self.slots_left.0 + self.requests.unanswered == 0
            && (self.dead.asked.is_none() || self.network.now >= clients_stop)
            && (!self.scenario.awaits_replay || self.slots_left.1 == 0)
    }

    fn form(&mut self) {
        let heartbeat = Timing::default().heartbeat();
        self.coordinator.1.plan_turn(Time(0), &mut self.network);
        for place in 0..self.nodes.len() {
            self.draw_jury(place);
            self.network
                .schedule(Time(0) + heartbeat, Event::Join(place));
        }
        while self.map.up().count() < self.nodes.len() || !self.map.is_formed() {
            (0..self.nodes.len()).for_each(|_| self.step());
        }
        let fault_at = self.network.now + heartbeat.mul_f64(SETTLING + self.rng.f64());
        while self.network.now < fault_at {
            self.step();
        }
    }

    fn step(&mut self) {
        let coordinator = self.network.coordinator;
        match self.network.next() {
            Event::Switched(packet) => self.network.switched(packet),
            Event::Work(to, work) if to == coordinator => {
                self.coordinator.1.give(work, &mut self.network)
            }
            Event::Work(to, work) => self.nodes[to].thread.give(work, &mut self.network),
            Event::Turn(place) if place == coordinator => self.coordinator_turn(),
            Event::Turn(place) => self.node_turn(place),
            Event::Join(place) if self.nodes[place].incarnation.is_none() => self.join(place),
            Event::Join(_) => {}
            Event::Miss { log, observer } => self.miss_pulse(log, observer),
            Event::Request => self.make_request(),
        }
    }

    fn join(&mut self, place: Place) {
        let (name, addr, nonce) = (
            format!("node-{place}"),
            addr_of(place),
            self.nodes[place].nonce,
        );
        let earlier = self.map.members.values().find(|it| it.profile.name == name);
        let join = ToCoordinator::Join {
            disk_since: None,
            doubt: None,
            profile: Box::new(Profile {
                feature_levels: FeatureLevels::OF_THIS_BUILD,
                machine: name.clone(),
                name,
                peer_addr: addr,
                client_addr: addr,
                memory_bytes: self.scenario.live_bytes + self.scenario.free_bytes,
                boot_id: None,
                stamp: None,
                starts_empty: false,
                rack: rack_of(place, self.scenario),
            }),
            nonce,
            replaces: earlier.map(|member| member.log),
            counter: 0,
            watch: Box::new(Watch {
                hash: Some(secret_of(place, nonce).hash()),
                predecessor: None,
            }),
        };
        let now = self.network.now;
        self.tell_at(now, place, join);
        (self.network).schedule(now + Timing::default().silence(), Event::Join(place));
    }

    fn make_request(&mut self) {
        let (now, answering_at) = (self.network.now, self.fault_at + self.outcome.answering);
        if self.slots_left.0 > 0 || now < answering_at + LATER_REQUESTS {
            let log = &self.dead.logs[&self.dead.asked.expect("there are clients")];
            let key = log.random_key(&mut self.rng);
            self.requests.unanswered += 1;
            self.route(key, now);
            let pause = Duration::from_secs(1) / self.scenario.keys_per_second;
            self.network.schedule(now + pause, Event::Request);
        }
    }

    fn route(&mut self, key: Key, since: Time) {
        let owner = self
            .map
            .assignment_of(key.slot)
            .and_then(|it| self.map.owner(it));
        let node = owner.map(|owner| &mut self.nodes[place_of(owner.profile.peer_addr)]);
        match node.filter(|node| node.master.is_some()) {
            Some(node) => node
                .thread
                .give(Work::Request(key, since), &mut self.network),
            None => self.requests.without_owner.push((key, since)),
        }
    }

    fn node_turn(&mut self, place: Place) {
        let (now, mut out) = (self.network.now, Outbox::default());
        let Some(works) = self.nodes[place].thread.begin_turn(now) else {
            return;
        };
        for work in works {
            let node = &mut self.nodes[place];
            match work {
                Work::Packet(packet) => self.node_receives(*packet, &mut out),
                Work::DiskDone => {
                    let me = node.incarnation.expect("a dead node reads nothing");
                    (node.backup).disk_done(me, &self.dead, self.network.coordinator, &mut out)
                }
                Work::Request(key, since) => {
                    node.master.iter_mut().for_each(|it| it.hold(key, since))
                }
                Work::Input(_) => unreachable!("those are the coordinator's"),
            }
        }
        let Node {
            thread,
            backup,
            master,
            slots_done,
            ..
        } = &mut self.nodes[place];
        backup.poll(thread, &mut self.network);
        let turn = &mut Turn {
            now,
            map: &self.map,
            out: &mut out,
        };
        let polled = master.as_mut().map(|master| master.poll(thread, turn));
        let (answered, deadline) = polled.unwrap_or((Vec::new(), Time::NEVER));
        let counts = self.network.counts.take_if(|_| !answered.is_empty());
        let took = thread.end_turn(out.messages, deadline, &mut self.network);

        let (outcome, ended) = (&mut self.outcome, now + took);
        if let Some(counts) = counts {
            (outcome.first_answer, outcome.messages) = (ended - self.fault_at, counts);
        }
        outcome.node_longest_turn = outcome.node_longest_turn.max(took);
        self.requests.unanswered -= answered.len();
        (self.requests.answered).extend(answered.into_iter().map(|made| (made, ended)));
        let (answering, replayed) = master.as_ref().map_or((0, 0), |it| it.slots(now));
        if answering > slots_done.0 {
            self.slots_left.0 -= answering - std::mem::replace(&mut slots_done.0, answering);
            outcome.answering = outcome.answering.max(ended - self.fault_at);
        }
        if replayed > slots_done.1 {
            self.slots_left.1 -= replayed - std::mem::replace(&mut slots_done.1, replayed);
            outcome.replayed = ended - self.fault_at;
        }
    }

    fn node_receives(
        &mut self,
        Packet {
            from, to, message, ..
        }: Packet,
        out: &mut Outbox,
    ) {
        let is_ping = matches!(message, Message::Node(ToNode::Ping { .. }));
        let standing = is_ping.then(|| self.standing(to)).flatten();
        let (now, from, node) = (self.network.now, addr_of(from), &mut self.nodes[to]);
        match (message, node.incarnation) {
            (
                Message::Node(ToNode::Map {
                    version, changes, ..
                }),
                _,
            ) => {
                let is_new = version > self.map.version;
                let is_read = is_new || now >= self.fault_at;
                let changes = node.thread.time(|| unpack(is_read.then_some(&changes)?));
                if is_new {
                    let changes = changes.expect("the coordinator's own");
                    changes.into_iter().for_each(|change| self.apply(change));
                    self.map.version = version;
                }
                self.follow_map(to, out);
            }
            // A process that has yet to join answers too.
            (
                Message::Node(ToNode::Ping {
                    node: id, counter, ..
                }),
                me,
            ) if me.is_some() || node.nonce > 1 => {
                let Scenario {
                    free_bytes,
                    live_bytes,
                    ..
                } = *self.scenario;
                let health = Health {
                    takes_writes: true,
                    certainty: Some(Certainty::Sure),
                    capacity_bytes: free_bytes + live_bytes,
                    live_bytes: if node.nonce == 1 { live_bytes } else { 0 },
                    map_version: self.map.version,
                    clocks: Some(Clocks {
                        id: ClockId(to as _),
                        own: now.0,
                        wall: 0,
                        kept: self.map.era.map(|it| (it.number, it.offset)),
                        ..Clocks::default()
                    }),
                    ..Health::default()
                };
                let incarnation = me.map(|(_, log)| Box::new((log, health)));
                let (node, figures) = (id, Default::default());
                out.send(
                    from,
                    ToCoordinator::Pong {
                        last_inquiry: Default::default(),
                        inquiry: None,
                        postmark: None,
                        standing,
                        doubt: None,
                        fence: 0,
                        node,
                        counter,
                        incarnation,
                        figures,
                    },
                );
            }
            (_, None) => {}
            (Message::Backup(message), Some(me)) => {
                node.backup
                    .handle((from, message), me, &self.dead, now, out)
            }
            (Message::Master(ToMaster::Will { will, .. }), _) => node.will = will,
            (Message::Master(message @ ToMaster::Manifest { source, .. }), _)
                if self.dead.has_stand_in_heirs && self.dead.asked != Some(source) =>
            {
                self.stand_in(to, message, out)
            }
            (Message::Master(message), _) => {
                let Some(master) = &mut node.master else {
                    return;
                };
                if matches!(message, ToMaster::Manifest { .. }) && node.slots_done.0 == 0 {
                    self.outcome.manifest_came = now - self.fault_at;
                }
                let turn = &Turn {
                    now,
                    map: &self.map,
                    out,
                };
                node.thread.time(|| master.handle(from, message, turn));
            }
            _ => {}
        }
    }

    /// None of it outlives a restart.
    fn standing(&self, place: Place) -> Option<Box<Standing>> {
        let node =
            Some(&self.nodes[place]).filter(|it| self.scenario.has_warm_heirs && it.nonce == 1)?;
        let (_, log) = node.incarnation?;
        let mut own = self.map.assignments().filter(|it| it.sources.is_empty());
        let slots = own.find(|it| it.log == log)?.slots;
        let jurors = node
            .jury
            .iter()
            .map(|&it| Some(self.nodes[it].incarnation?.0));
        Some(wills::standing(
            (log, slots),
            jurors.collect::<Option<_>>()?,
            (&node.will, &node.synopsis),
            self.scenario,
        ))
    }

    fn apply(&mut self, change: MapChange) {
        if let MapChange::Member(member) = &change {
            let place = place_of(member.profile.peer_addr);
            let (node, is_dead) = (
                &mut self.nodes[place],
                self.dead.logs.contains_key(&member.log),
            );
            assert!(member.up || is_dead, "a healthy node was declared dead");
            if member.up && !is_dead && node.incarnation.is_none() {
                node.incarnation = Some((member.id, member.log));
                let opened = ToCoordinator::RaiseMinOpenSegment {
                    log: member.log,
                    min_open_segment: SegmentId(1),
                    read_only: None,
                };
                self.tell_at(self.network.now, place, opened);
                self.outcome.declared = self.network.now - self.fault_at;
            } else if !member.up && self.map.alive(member.id, member.log).is_some() {
                self.outcome.declared = self.network.now - self.fault_at;
            }
        }
        self.map.apply(change);
    }

    fn follow_map(&mut self, place: Place, out: &mut Outbox) {
        let (node, map) = (&mut self.nodes[place], &self.map);
        let Some((_, log)) = node.incarnation else {
            return;
        };
        if map
            .assignments()
            .any(|it| it.log == log && self.dead.is_really_read(it))
        {
            let master =
                (node.master).get_or_insert_with(|| RecoveryMaster::new(log, self.scenario));
            let now = self.network.now;
            node.thread
                .time(|| master.follow_map(&self.dead, &Turn { now, map, out }));
            for (key, since) in std::mem::take(&mut self.requests.without_owner) {
                self.route(key, since);
            }
        }
    }

    fn tell_at(&mut self, at: Time, from: Place, message: impl Into<Message>) {
        let (to, message) = (self.network.coordinator, message.into());
        let is_first = self.network.connect(from, to, message.lane());
        self.network.send(
            at,
            Packet {
                from,
                to,
                message,
                is_first,
            },
        );
    }

    fn coordinator_turn(&mut self) {
        let ((coordinator, thread), now) = (&mut self.coordinator, self.network.now);
        let Some(works) = thread.begin_turn(now) else {
            return;
        };
        let mut out = Outbox::default();
        let deadline = thread.time(|| {
            for work in works {
                let input = match work {
                    Work::Packet(packet) => Input::Message {
                        from: addr_of(packet.from),
                        cluster: coordinator.cluster(),
                        message: packet.message,
                    },
                    Work::Input(input) => *input,
                    Work::DiskDone | Work::Request(..) => unreachable!("those are a node's"),
                };
                coordinator.handle(now, input, &mut out);
            }
            coordinator.poll(Clock { now, wall_ms: 0 }, &mut out)
        });
        let took = thread.end_turn(out.messages, deadline, &mut self.network);
        for request in out.store {
            let reply = Work::Input(Box::new(Input::Store(self.store.execute(request))));
            let event = Event::Work(self.network.coordinator, reply);
            self.network
                .schedule(now + took + self.scenario.store_write, event);
        }
        self.outcome.coordinator_busy += took;
        let longest = &mut self.outcome.coordinator_longest_turn;
        *longest = (took, now - self.fault_at).max(*longest);
    }
}

fn coordinator(scenario: &Scenario, seed: u64) -> Coordinator {
    Coordinator::new(Config {
        feature_levels: FeatureLevels::OF_THIS_BUILD,
        name: "coordinator".into(),
        addr: addr_of(scenario.nodes),
        initial_nodes: scenario.nodes,
        absorb: 2,
        absorb_rack: scenario.fault == Fault::Rack,
        absorb_zone: scenario.fault == Fault::Zone,
        cluster_name: None,
        host_racks: Default::default(),
        rebalance: false,
        raise_level_after: None,
        confirm_disks: scatterback_coordinator::ConfirmDisks::Never,
        boot_id: 0,
        timing: Timing::default(),
        seed,
    })
}

fn rack_of(place: Place, scenario: &Scenario) -> Option<String> {
    (scenario.has_racks).then(|| format!("zone-{}/rack-{}", place % ZONES, place % RACKS))
}

fn secret_of(place: Place, nonce: u64) -> ExitSecret {
    ExitSecret(((place as u128) << 64 | u128::from(nonce)).to_le_bytes())
}
