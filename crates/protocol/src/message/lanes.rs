//! Which connection a message takes, or whether it is a datagram.

use super::{Message, ToBackup, ToMaster, ToNode};
use crate::detour::{Cargo, Detour};
use crate::pubsub::PubSubMessage;
use crate::takeover::DirectoryRuns;
use crate::trade::TradeMessage;

/// Entries and directories that clients wait for go back on the connection that asked for them,
/// unless they are so large that they would delay appends and renewals.
const URGENT_BYTES_MAX: usize = 32 << 10;

/// Each lane is a connection of its own, so that bulk transfers never delay an append or a renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Urgent,
    Bulk,
}

impl Lane {
    /// A connection is given up once its packets have gone unacknowledged for so long. The kernel counts from its
    /// first retransmission, which itself comes after up to 400 ms. It also counts the time for which a busy peer
    /// has no room, and losing bulk data costs more.
    pub fn unacknowledged_max(self, timing: crate::Timing) -> std::time::Duration {
        match self {
            Lane::Urgent => timing.failure_timeout / 2,
            Lane::Bulk => timing.failure_timeout * 3,
        }
    }
}

/// A message that uses no lane, but is sent as a datagram by the thread that made it. It may be
/// overtaken, and a firewall may drop all such messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram {
    Question,
    /// It goes straight to the thread that asked.
    Answer,
    /// It goes to the thread of the receiver's [pulse](crate::pulse).
    Pulse,
}

impl Message {
    pub fn datagram(&self) -> Option<Datagram> {
        match self {
            Message::Backup(ToBackup::Confirm(it)) if it.is_datagram => Some(Datagram::Question),
            Message::Master(ToMaster::Confirmed { question, .. }) if question.is_datagram => {
                Some(Datagram::Answer)
            }
            Message::Pulse(it) => Some(it.datagram()),
            _ => None,
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Message::PubSub(PubSubMessage::Deliver { .. } | PubSubMessage::Relay { .. })
            | Message::Backup(ToBackup::Fetched { .. } | ToBackup::KeepDirectory(_)) => Lane::Bulk,
            Message::Master(it) => it.lane(),
            Message::Node(it) => it.lane(),
            Message::Detour(Detour::To(_, cargo) | Detour::From(_, cargo)) => match &**cargo {
                Cargo::Master(it) => it.lane(),
                Cargo::Node(it) => it.lane(),
                Cargo::Backup(_) | Cargo::Coordinator(_) => Lane::Urgent,
            },
            _ => Lane::Urgent,
        }
    }
}

impl ToMaster {
    fn lane(&self) -> Lane {
        match self {
            ToMaster::Found { entry: bytes, .. }
            | ToMaster::Directory(DirectoryRuns { runs: bytes, .. })
                if bytes.len() > URGENT_BYTES_MAX =>
            {
                Lane::Bulk
            }
            ToMaster::Chunk(_) | ToMaster::MigrationChunk(_) => Lane::Bulk,
            _ => Lane::Urgent,
        }
    }
}

impl ToNode {
    fn lane(&self) -> Lane {
        match self {
            ToNode::Trade(it)
                if it.iter().map(TradeMessage::bytes).sum::<usize>() > URGENT_BYTES_MAX =>
            {
                Lane::Bulk
            }
            _ => Lane::Urgent,
        }
    }
}
