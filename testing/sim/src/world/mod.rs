//! Time, and everything that happens in it.

pub mod costs;
pub mod disk;
mod faults;
pub mod network;
pub mod process;
mod replication_thread;
pub mod store;

use crate::clients::listeners::Listener;
use crate::clients::socket::{Socket, SocketEvent};
use crate::clients::{Client, Workload};
use crate::failure::Promise;
use crate::observer::Observer;
use crate::setup::Setup;
use crate::upgrade::Builds;
use fastrand::Rng;
use network::{Network, Packet};
use process::{Place, Process};
use scatterback_protocol::disk::DiskLane;
use scatterback_protocol::machine::Input;
use scatterback_protocol::store::StoreRequest;
use scatterback_protocol::{FeatureLevels, Time};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;
use store::Store;

/// Numbers the nodes from 0, and then the coordinators.
pub type Id = usize;

pub struct World {
    pub setup: Setup,
    pub costs: costs::Costs,
    pub now: Time,
    pub rng: Rng,
    pub processes: Vec<Place>,
    pub builds: Builds,
    pub store: Store,
    pub observer: Observer,
    pub workload: Workload,
    /// The processes that ended because they were asked or allowed to.
    pub exits: Vec<(Id, Result<(), String>)>,
    pub events: u64,
    /// Sums up the run so far, to show that a seed replays.
    pub fingerprint: u64,
    pub(crate) clients: Vec<Client>,
    pub(crate) listeners: Vec<Listener>,
    pub(crate) sockets: Vec<Socket>,
    /// For each node, the sockets with which it has something to do.
    pub(crate) open_sockets: Vec<Vec<Option<usize>>>,
    network: Network,
    queues: costs::Queues,
    store_trouble: (u32, Time),
    agenda: Agenda,
    /// The packet that [`run_until_sent`](Self::run_until_sent) was waiting for.
    tripped: Option<Packet>,
}

/// One run of a process, in which a node may have several incarnations. What is meant for it never
/// reaches the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Incarnation {
    pub id: Id,
    starts: u32,
}

pub(crate) enum Event {
    Turn(Id),
    ReplicationTurn(Id),
    Start(Id),
    Input(Incarnation, Box<Input>),
    Packet(Box<Packet>),
    ObstacleEnds,
    DiskJob(Incarnation, DiskLane),
    Store(Option<Incarnation>, StoreRequest),
    Socket(usize, SocketEvent),
    Client(usize),
}

/// Events by time, and then in the order in which they were scheduled.
#[derive(Default)]
struct Agenda {
    times: BinaryHeap<Reverse<(Time, u32, u32)>>,
    events: Vec<Option<Event>>,
    free: Vec<u32>,
    scheduled: u32,
}

type Tripwire<'a> = dyn FnMut(&Packet) -> bool + 'a;

pub(crate) const WALL_ORIGIN_MS: u64 = 1_800_000_000_000;

/// A hundred times what a run needs. More means that something spins or floods.
const EVENTS_MAX: u64 = 20_000_000;

impl World {
    /// All processes have just been started.
    pub fn new(setup: Setup) -> World {
        let mut rng = Rng::with_seed(setup.seed);
        let place = |name, machine| Place {
            name,
            machine,
            disk: Default::default(),
            has_power: true,
            is_gone: false,
            boot_id: 1,
            wall_origin_ms: WALL_ORIGIN_MS,
            starts: 0,
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            exit_secret: None,
            process: None,
        };
        let nodes = (0..setup.nodes).map(|id| place(format!("n{id}"), id % setup.machines));
        let coordinators = (0..setup.coordinators)
            .map(|index| place(format!("c{}", setup.nodes + index), setup.machines + index));
        let processes: Vec<_> = nodes.chain(coordinators).collect();
        let mut world = World {
            now: Time(0),
            builds: match setup.mixed_builds {
                true => Builds::Mixed(Rng::with_seed(setup.seed.rotate_left(32))),
                false => Builds::New,
            },
            store: Store::default(),
            observer: Observer::new(processes.len()),
            workload: Workload::new(&setup, &mut rng),
            exits: Vec::new(),
            events: 0,
            fingerprint: 0,
            clients: Vec::new(),
            listeners: Vec::new(),
            sockets: Vec::new(),
            open_sockets: vec![Vec::new(); processes.len()],
            network: Network::default(),
            costs: Default::default(),
            queues: Default::default(),
            store_trouble: (0, Time(0)),
            agenda: Agenda::default(),
            tripped: None,
            processes,
            rng,
            setup,
        };
        world.everyone().for_each(|id| world.start(id));
        world
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns false if the time ran out first.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&World) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            if !self.next_event(end, &mut |_| false) {
                return false;
            }
        }
        true
    }

    /// Stops just after such a packet has left, and before its sender does anything else.
    pub fn run_until_sent(
        &mut self,
        limit: Duration,
        mut wanted: impl FnMut(&Packet) -> bool,
    ) -> Option<Packet> {
        let end = self.now + limit;
        while self.tripped.is_none() && self.next_event(end, &mut wanted) {}
        self.tripped.take()
    }

    /// The failure timeout, in which all the simulator's times are reckoned.
    pub fn timeout(&self) -> Duration {
        self.setup.timing.failure_timeout
    }

    pub fn nodes(&self) -> Range<Id> {
        0..self.setup.nodes
    }

    pub fn coordinators(&self) -> Range<Id> {
        self.setup.nodes..self.processes.len()
    }

    pub fn everyone(&self) -> Range<Id> {
        0..self.processes.len()
    }

    /// The machines in this rack, those of coordinators too.
    pub fn machines_in(&self, rack: usize) -> Vec<usize> {
        (0..self.setup.machines + self.setup.coordinators)
            .filter(|&machine| self.setup.rack_of(machine) == Some(rack))
            .collect()
    }

    pub fn in_rack(&self, rack: usize) -> Vec<Id> {
        let machines = self.machines_in(rack).into_iter();
        machines
            .flat_map(|machine| self.on_machine(machine))
            .collect()
    }

    pub fn on_machine(&self, machine: usize) -> Vec<Id> {
        self.everyone()
            .filter(|&id| self.processes[id].machine == machine)
            .collect()
    }

    pub fn is_running(&self, id: Id) -> bool {
        self.processes[id].process.is_some()
    }

    pub(crate) fn incarnation(&self, id: Id) -> Incarnation {
        Incarnation {
            id,
            starts: self.processes[id].starts,
        }
    }

    pub(crate) fn process(&mut self, incarnation: Incarnation) -> Option<&mut Process> {
        let place = &mut self.processes[incarnation.id];
        place
            .process
            .as_mut()
            .filter(|_| place.starts == incarnation.starts)
    }

    pub(crate) fn schedule(&mut self, delay: Duration, event: Event) {
        let Agenda {
            times,
            events,
            free,
            scheduled,
        } = &mut self.agenda;
        let index = free.pop().unwrap_or_else(|| {
            events.push(None);
            events.len() as u32 - 1
        });
        events[index as usize] = Some(event);
        *scheduled += 1;
        times.push(Reverse((self.now + delay, *scheduled, index)));
    }

    pub(crate) fn add_to_fingerprint(&mut self, value: u64) {
        self.fingerprint =
            (self.fingerprint.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    fn deliver_after(&mut self, delay: Duration, to: Incarnation, input: Input) {
        self.schedule(delay, Event::Input(to, Box::new(input)));
    }

    /// Returns false, and moves to `end`, if nothing happens before that.
    fn next_event(&mut self, end: Time, tripwire: &mut Tripwire) -> bool {
        let Some(&Reverse((at, order, index))) =
            self.agenda.times.peek().filter(|next| next.0.0 <= end)
        else {
            self.now = end;
            crate::trace::set_time(end);
            return false;
        };
        self.agenda.times.pop();
        self.agenda.free.push(index);
        (self.now, self.events) = (at, self.events + 1);
        crate::trace::set_time(at);
        self.add_to_fingerprint(at.0 ^ u64::from(order) << 40);
        if self.events > EVENTS_MAX {
            Promise::Stability.fail("the cluster is busy without end");
        }
        match self.agenda.events[index as usize]
            .take()
            .expect("each event happens once")
        {
            Event::Turn(id) => self.turn(id, tripwire),
            Event::ReplicationTurn(id) => self.replication_turn(id, tripwire),
            Event::Start(id) => self.start(id),
            Event::Input(incarnation, input) => self.deliver(incarnation, *input),
            Event::Packet(packet) => self.packet_arrives(*packet),
            Event::ObstacleEnds => self.obstacle_ends(),
            Event::DiskJob(incarnation, lane) => self.finish_job(incarnation, lane),
            Event::Store(asker, request) => self.store_executes(asker, request),
            Event::Socket(socket, event) => self.socket_event(socket, event),
            Event::Client(client) => self.client_wakes(client),
        }
        true
    }
}
