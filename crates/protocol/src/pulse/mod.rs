//! The pulse, by which a silent machine is noticed long before the failure timeout.
//!
//! Each process has a thread that only exchanges datagrams with a few *partners*, so neither a long
//! request nor a lost segment can hold them up. A node that misses a partner tells the coordinators,
//! and a standby watches the active coordinator in the same way.
//!
//! Only a pulse that has been heard can be missed. So where datagrams are blocked, and for a serving
//! thread that is stuck, the failure timeout alone applies. Safety depends on none of this.
//!
//! | module | what it owns |
//! |---|---|
//! | `partners` | who pulses to whom |
//! | `pace` | how often, which depends on how punctual the thread has been |
//! | `link` | what is known of one partner |
//! | `machine` | the state machine that the thread runs |

mod link;
mod machine;
mod pace;
mod partners;

pub use machine::Pulse;
pub use pace::MISSES;

use crate::message::Datagram;
use crate::{Addr, ClusterId, LogId};
use minicbor::{Decode, Encode};
use serde::Serialize;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum PulseMessage {
    #[n(0)]
    Beat(#[n(0)] Beat),
    /// From a node to every coordinator.
    #[n(1)]
    Missed(#[n(0)] Missed),
    /// From a coordinator to the pulse of a node that is missed, or of a crowded one that is slow to answer.
    #[n(2)]
    Check(#[n(0)] LogId),
    /// The answer, if that is the node's log.
    #[n(3)]
    Alive(#[n(0)] LogId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cfg_attr(test, derive(Default))]
pub struct Beat {
    /// None from a coordinator.
    #[n(0)]
    pub log: Option<LogId>,
    /// It counts up, so a gap shows a loss.
    #[n(1)]
    pub number: u32,
    /// When the next one is to be expected.
    #[n(2)]
    pub interval: Duration,
    /// The sender has chosen the receiver as a partner, and does not merely answer it.
    #[n(3)]
    pub is_chosen: bool,
    /// The sender has lately heard the receiver. A node that only sends is of no use either.
    #[n(4)]
    pub is_echo: bool,
    /// Of the receiver's pulses to the sender.
    #[n(5)]
    pub link_loss: Loss,
    /// What most of the sender's links lose.
    #[n(6)]
    pub own_loss: Loss,
    /// From a node: the active coordinator, if the two hear each other.
    #[n(9)]
    pub heard_leader: Option<Addr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Missed {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub addr: Addr,
    #[n(2)]
    pub observer: LogId,
    #[n(3)]
    pub silence: Duration,
    /// The silence after which the observer takes the pulse to have stopped.
    #[n(4)]
    pub limit: Duration,
}

/// The share of datagrams that are lost, in millionths.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize,
)]
#[cbor(transparent)]
pub struct Loss(pub u32);

/// From a node or coordinator to its own pulse. Each replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PulseOrder {
    pub cluster: ClusterId,
    /// None for a coordinator, here and for each partner.
    pub log: Option<LogId>,
    pub partners: Vec<(Addr, Option<LogId>)>,
    /// A node heeds no other nodes than these.
    pub living: Vec<LogId>,
    pub coordinators: Vec<Addr>,
    /// The active one, by a node's map.
    pub leader: Option<Addr>,
}

/// From a pulse to its own node or coordinator, whenever it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Some node's pulse has lately arrived.
    pub hears_nodes: bool,
    /// Most of this process's links lose so much that others' silence means little.
    pub is_lossy: bool,
    /// What most of its links to nodes lose, in steps of a quarter of a percent.
    pub loss: Loss,
    /// The coordinator that this one stands by for, if its pulse has stopped.
    pub silent_leader: Option<Addr>,
    /// The same if only this one misses it, and most of the nodes that pulse to both do not.
    pub unreached_leader: Option<Addr>,
    /// The same if it is lossy, and this one is far less so.
    pub lossy_leader: Option<Addr>,
}

impl PulseMessage {
    pub fn datagram(&self) -> Datagram {
        match self {
            PulseMessage::Beat(_) | PulseMessage::Check(_) => Datagram::Pulse,
            PulseMessage::Missed(_) | PulseMessage::Alive(_) => Datagram::Question,
        }
    }
}

impl Loss {
    fn rounded_down(self) -> Loss {
        Loss(self.0 - self.0 % (Loss::percent(1).0 / 4))
    }

    pub const fn percent(percent: u32) -> Loss {
        Loss(percent * 10_000)
    }
}

/// A partner is first reported after this much of its limit, so that the coordinator's own check is
/// over when the limit is.
pub fn first_report(limit: Duration) -> Duration {
    limit * 3 / 5
}
