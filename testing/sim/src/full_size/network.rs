//! The links, and the queue of all that is yet to happen.
//!
//! A large message takes its turn on its sender's link and then on its receiver's. The switch
//! between them loses nothing and is never the limit. Each lane has the link's whole rate, so
//! urgent messages pass the chunks.

use super::thread::Work;
use super::{Scenario, time_for};
use scatterback_protocol::message::{Lane, Message, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::takeover::ReadPart;
use scatterback_protocol::{Addr, LogId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A machine's place in the cluster. The coordinator's is after the nodes'.
pub type Place = usize;

/// A smaller message takes no time on a link.
const PACKET_BYTES: u64 = 1500;
const REPLICA_BYTES: usize = 24;

pub struct Packet {
    pub from: Place,
    pub to: Place,
    pub message: Message,
    /// A connection had to be made for it.
    pub is_first: bool,
}

pub enum Event {
    /// A packet has left its sender, and joins the queue for its receiver's link.
    Switched(Box<Packet>),
    Work(Place, Work),
    Turn(Place),
    /// The node asks to join, unless it has.
    Join(Place),
    /// The node misses the pulse of this log's master.
    Miss {
        log: LogId,
        observer: Place,
    },
    Request,
}

pub struct Network {
    pub now: Time,
    pub coordinator: Place,
    /// The messages that have been sent, by their kinds, while they are counted.
    pub counts: Option<BTreeMap<&'static str, usize>>,
    rate: f64,
    one_way: Duration,
    /// When each machine's link is free, for each lane, outwards and inwards.
    links: Vec<[[Time; 2]; 2]>,
    /// For each pair of machines, and each lane.
    connected: Vec<[bool; 2]>,
    orders: BTreeMap<(Place, Place, usize), Order>,
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
}

/// The large messages of one connection.
#[derive(Clone, Copy, Default)]
struct Order {
    unswitched: usize,
    last_arrival: Time,
}

pub fn addr_of(place: Place) -> Addr {
    Addr::from(([10, 0, 0, 1], place as u16))
}

pub fn place_of(addr: Addr) -> Place {
    addr.port().into()
}

/// About how large the message is.
pub fn bytes_of(message: &Message) -> u64 {
    let payload = match message {
        Message::Master(ToMaster::Chunk(chunk)) => chunk.entries.len(),
        Message::Master(ToMaster::Directory(answer)) => answer.runs.len(),
        Message::Master(ToMaster::Found { entry, .. }) => entry.len(),
        Message::Master(ToMaster::Manifest { manifest, .. }) => manifest.len(),
        Message::Node(ToNode::Map { changes, .. }) => changes.len(),
        Message::Coordinator(ToCoordinator::Inventory(it)) => it.replicas.len() * REPLICA_BYTES,
        Message::Coordinator(ToCoordinator::Digest {
            digest: Some(digest),
            ..
        }) => digest.len(),
        _ => 0,
    };
    payload as u64 + 64
}

/// None for the heartbeat, and for what leads to a verdict.
fn kind_of(message: &Message) -> Option<&'static str> {
    use Message::{Backup, Coordinator, Master, Node};
    Some(match message {
        Message::Pulse(_)
        | Node(ToNode::Ping { .. } | ToNode::Check { .. } | ToNode::AskSteadyTime(_))
        | Coordinator(ToCoordinator::Pong { .. } | ToCoordinator::Suspect { .. }) => return None,
        Coordinator(ToCoordinator::Exited { .. }) | Node(ToNode::ExitNoted) => return None,
        Node(ToNode::Map { .. }) => "map",
        Backup(ToBackup::Seal { .. }) | Coordinator(ToCoordinator::Inventory(_)) => "seal",
        Backup(ToBackup::ReadDigest { .. }) | Coordinator(ToCoordinator::Digest { .. }) => "digest",
        Backup(ToBackup::Copy(_)) | Coordinator(ToCoordinator::Copy(_)) => "copy",
        Master(ToMaster::Manifest { .. }) => "manifest",
        Backup(ToBackup::Read(read)) => match read.part {
            ReadPart::Directory(_) => "directory",
            ReadPart::Key { .. } => "look-up",
            ReadPart::Entries(_) => "replay",
        },
        Master(ToMaster::Directory(_)) => "directory",
        Master(ToMaster::Found { .. }) => "look-up",
        Master(ToMaster::Chunk(_)) => "replay",
        _ => "other",
    })
}

impl Network {
    pub fn new(scenario: &Scenario) -> Network {
        let places = scenario.nodes + 1;
        Network {
            now: Time(0),
            coordinator: scenario.nodes,
            counts: None,
            rate: scenario.link_rate,
            one_way: scenario.one_way,
            links: vec![Default::default(); places],
            connected: vec![[scenario.all_are_connected; 2]; places * places],
            orders: BTreeMap::new(),
            events: BTreeMap::new(),
            scheduled: 0,
        }
    }

    pub fn schedule(&mut self, at: Time, event: Event) {
        self.scheduled += 1;
        self.events
            .insert((at.max(self.now), self.scheduled), event);
    }

    /// Returns whether the connection is new.
    pub fn connect(&mut self, from: Place, to: Place, lane: Lane) -> bool {
        let pair = from.min(to) * self.links.len() + from.max(to);
        !std::mem::replace(&mut self.connected[pair][lane as usize], true) && from != to
    }

    pub fn send(&mut self, at: Time, packet: Packet) {
        if let Some((counts, kind)) = self.counts.as_mut().zip(kind_of(&packet.message)) {
            // Once the heirs have been told, they wait for nothing that the coordinator does.
            let is_aside = counts.contains_key("manifest")
                && [packet.from, packet.to].contains(&self.coordinator)
                && kind != "manifest";
            let kind = if is_aside { "aside" } else { kind };
            *counts.entry(kind).or_default() += 1;
        }
        let packet = Box::new(packet);
        // Nothing passes a large message on its own connection.
        let order = self
            .orders
            .get(&packet.connection())
            .copied()
            .unwrap_or_default();
        if order.unswitched == 0 && bytes_of(&packet.message) <= PACKET_BYTES {
            let at = (at + self.one_way).max(order.last_arrival);
            return self.schedule(at, Event::Work(packet.to, Work::Packet(packet)));
        }
        self.orders
            .entry(packet.connection())
            .or_default()
            .unswitched += 1;
        let left = self.occupy(packet.from, 0, at, &packet.message);
        self.schedule(left, Event::Switched(packet));
    }

    pub fn switched(&mut self, packet: Box<Packet>) {
        let at = self.occupy(packet.to, 1, self.now, &packet.message) + self.one_way;
        let order = self.orders.entry(packet.connection()).or_default();
        (order.unswitched, order.last_arrival) = (order.unswitched - 1, at);
        self.schedule(at, Event::Work(packet.to, Work::Packet(packet)));
    }

    pub fn next(&mut self) -> Event {
        let next = self.events.pop_first();
        let ((at, _), event) = next.expect("the coordinator always has a next turn");
        self.now = at;
        event
    }

    /// When the message will have crossed a link.
    fn occupy(&mut self, place: Place, way: usize, at: Time, message: &Message) -> Time {
        let free_at = &mut self.links[place][message.lane() as usize][way];
        *free_at = at.max(*free_at) + time_for(bytes_of(message), self.rate);
        *free_at
    }
}

impl Packet {
    fn connection(&self) -> (Place, Place, usize) {
        (self.from, self.to, self.message.lane() as usize)
    }
}
