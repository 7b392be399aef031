//! A second route between two processes, through a node.
//!
//! The coordinator opens one for a node that has long left its pings unanswered. Whoever gets a message
//! by a detour answers by it too. Each message also takes the direct link, so a detour can only repeat
//! messages, which any network may do. See `journal/bugs/cut-link-to-coordinator.md`.
//!
//! The reads of a dead log are too large to be repeated. The node in between asks the backup in its own name, and
//! sends each answer on to the owner of its ticket. See `journal/bugs/heir-cannot-read.md`.

use crate::machine::{Input, Outbox};
use crate::map::ClusterMap;
use crate::message::{Message, ToBackup, ToCoordinator, ToMaster, ToNode};
use crate::{Addr, ClusterId, LogId, Time, Timing};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// The test of a link carries more than a jumbo frame, since a link may drop only large packets.
pub static PADDING: Bytes = Bytes::from_static(&[0; 10_000]);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Detour {
    /// Asks a node to pass this on.
    #[n(0)]
    To(#[n(0)] Addr, #[n(1)] Box<Cargo>),
    #[n(1)]
    From(#[n(0)] Addr, #[n(1)] Box<Cargo>),
}

/// A message that may take a detour. It holds no other, so none goes round in a circle.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Cargo {
    #[n(0)]
    Node(#[n(0)] ToNode),
    #[n(1)]
    Master(#[n(0)] ToMaster),
    #[n(2)]
    Backup(#[n(0)] ToBackup),
    #[n(3)]
    Coordinator(#[n(0)] ToCoordinator),
}

/// The detours that one machine uses.
pub struct Detours {
    timing: Timing,
    end: End,
    /// For each peer: the node in between, and until when to use it.
    routes: BTreeMap<Addr, (Addr, Time)>,
}

/// A coordinator follows a detour that it has not opened only to answer a standby, or a node that asks to join.
/// Otherwise the two ends would keep it open for ever.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Coordinator,
    Node,
}

impl Detours {
    pub fn new(timing: Timing, end: End) -> Detours {
        Detours {
            timing,
            end,
            routes: BTreeMap::new(),
        }
    }

    /// It lasts for as long as messages come back by it.
    pub fn open(&mut self, peer: Addr, via: Addr, now: Time) {
        let until = now + self.timing.coordinator_silence();
        self.routes.insert(peer, (via, until));
    }

    pub fn close(&mut self, peer: Addr) {
        self.routes.remove(&peer);
    }

    pub fn peers(&self) -> impl Iterator<Item = Addr> {
        self.routes.keys().copied()
    }

    pub fn leads_to(&self, peer: Addr) -> bool {
        self.routes.contains_key(&peer)
    }

    /// Turns a message that has come by a detour within the cluster `ours` into the one that was sent.
    pub fn unpack(&mut self, input: Input, ours: ClusterId, now: Time) -> Input {
        match input {
            Input::Message {
                from: via,
                cluster,
                message: Message::Detour(Detour::From(from, cargo)),
            } if cluster == ours && (self.end == End::Coordinator || !cargo.answers_a_read()) => {
                if self.end == End::Node || self.leads_to(from) || cargo.is_from_outsider() {
                    self.open(from, via, now);
                }
                Input::Message {
                    from,
                    cluster,
                    message: cargo.into_message(),
                }
            }
            input => input,
        }
    }

    /// Repeats each message from the `first` on by its receiver's detour, if that has one.
    pub fn repeat(&mut self, out: &mut Outbox, first: usize, now: Time) {
        self.routes.retain(|_, (_, until)| now < *until);
        if self.routes.is_empty() {
            return;
        }
        let repeats = out.messages[first..].iter().filter_map(|(to, message)| {
            let (via, _) = self.routes.get(to)?;
            let detour = Detour::To(*to, Cargo::of(message)?.into());
            Some((*via, Message::Detour(detour)))
        });
        out.messages.extend(Vec::from_iter(repeats));
    }
}

/// The first hop of a message for `to`, and what is sent there.
pub fn route(to: Addr, via: Option<Addr>, cargo: Cargo) -> (Addr, Message) {
    match via {
        Some(via) => (via, Message::Detour(Detour::To(to, cargo.into()))),
        None => (to, cargo.into_message()),
    }
}

/// Does the work of the node in between, which calls only the processes in its map, and its own `coordinators`.
pub fn pass_on(
    from: Addr,
    to: Addr,
    cargo: Box<Cargo>,
    (map, coordinators): (&ClusterMap, &[Addr]),
    out: &mut Outbox,
) {
    let is_known = coordinators.contains(&to)
        || map.coordinator.as_ref().is_some_and(|it| it.addr == to)
        || map.members.values().any(|it| it.profile.peer_addr == to);
    match *cargo {
        _ if !is_known => {}
        Cargo::Backup(read @ (ToBackup::Read(_) | ToBackup::TestLink(_))) => out.send(to, read),
        _ => out.send(to, Message::Detour(Detour::From(from, cargo))),
    }
}

/// Sends a backup's answer on to the master of the log `reader`.
pub fn pass_back(from: Addr, reader: LogId, answer: ToMaster, map: &ClusterMap, out: &mut Outbox) {
    if let Some(master) = map.master_of(reader) {
        let detour = Detour::From(from, Cargo::Master(answer).into());
        out.send(master.profile.peer_addr, Message::Detour(detour));
    }
}

/// If this answers a read of a source, the log whose master has asked.
pub fn reader_of(answer: &ToMaster) -> Option<LogId> {
    match answer {
        ToMaster::Directory(it) => Some(it.ticket.owner),
        ToMaster::Chunk(it) => Some(it.ticket.owner),
        ToMaster::Unreadable(it) => Some(it.ticket.owner),
        ToMaster::Found { ticket, .. } | ToMaster::LinkTested { ticket, .. } => Some(ticket.owner),
        _ => None,
    }
}

impl Cargo {
    fn answers_a_read(&self) -> bool {
        matches!(self, Cargo::Master(it) if reader_of(it).is_some())
    }

    fn is_from_outsider(&self) -> bool {
        matches!(
            self,
            Cargo::Coordinator(ToCoordinator::Join { .. } | ToCoordinator::Watching(..))
        )
    }

    fn of(message: &Message) -> Option<Cargo> {
        match message {
            // These ask about the direct link.
            Message::Node(ToNode::Probe | ToNode::ProbeAnswered { .. } | ToNode::TestLink(_))
            | Message::Coordinator(ToCoordinator::LinkTested(_)) => None,
            Message::Node(it) => Some(Cargo::Node(it.clone())),
            Message::Master(it) => Some(Cargo::Master(it.clone())),
            Message::Backup(it) => Some(Cargo::Backup(it.clone())),
            Message::Coordinator(it) => Some(Cargo::Coordinator(it.clone())),
            Message::Operator(_) | Message::PubSub(_) | Message::Pulse(_) | Message::Detour(_) => {
                None
            }
        }
    }

    fn into_message(self) -> Message {
        match self {
            Cargo::Node(it) => it.into(),
            Cargo::Master(it) => it.into(),
            Cargo::Backup(it) => it.into(),
            Cargo::Coordinator(it) => it.into(),
        }
    }
}
