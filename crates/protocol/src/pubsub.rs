//! What nodes tell each other so that a published message finds its subscribers.
//!
//! The scheme is described in the `pubsub` module of the `commands` crate.

use crate::{LogId, NodeId, Slot, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// Stands for a channel between nodes. If two channels have the same, some messages travel in vain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ChannelId {
    #[n(0)]
    pub slot: Slot,
    #[n(1)]
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Topic {
    #[n(0)]
    Channel(#[n(0)] ChannelId),
    #[n(1)]
    Pattern(#[cbor(n(0), with = "blob")] Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum PubSubMessage {
    /// The sender has subscribers to these topics. That lapses unless it is said again.
    #[n(0)]
    Announce {
        #[n(0)]
        subscriber: NodeId,
        #[n(1)]
        round: u64,
        #[n(2)]
        topics: Vec<Topic>,
    },
    #[n(1)]
    Announced {
        #[n(0)]
        by: LogId,
        #[n(1)]
        round: u64,
    },
    /// Asks which nodes have subscribers to these channels. Each comes with the number of the
    /// message that waits for the answer.
    #[n(2)]
    Ask {
        #[n(0)]
        publisher: LogId,
        #[n(1)]
        channels: Vec<(u64, ChannelId)>,
    },
    /// None in place of the nodes means that the sender may not know them all.
    #[n(3)]
    Answer {
        #[n(0)]
        publisher: LogId,
        #[n(1)]
        audiences: Vec<(u64, Option<Vec<NodeId>>)>,
    },
    /// Published messages. The number rises, so that a repeated or late batch can be dropped.
    /// Number 0 has no messages, and only asks for the receiver's clock.
    #[n(4)]
    Deliver {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        publisher: LogId,
        #[n(2)]
        number: u64,
        /// For each, the lengths of its channel and its payload as two little-endian `u32`s, and
        /// then those two. A keyspace notification has the highest bit of the first length set, and
        /// ends with the id of its key's owner, as another `u32`.
        #[cbor(n(3), with = "blob")]
        messages: Bytes,
        /// Each message's number among all that the publisher's incarnation has sent, which is the
        /// same for every receiver.
        #[cbor(n(4), default)]
        numbers: Vec<u64>,
        /// Always set. A node of release 0.1.0 confirms only then.
        #[cbor(n(5), default)]
        wants_confirmation: bool,
        /// Only if it has a message of an ordered connection. The sender waits for the confirmation
        /// at least until the monotonic clock of this incarnation of the receiver shows so much.
        #[n(6)]
        awaited_until: Option<(LogId, u64)>,
        /// Likewise, and if the receiver's map may be older, each node's incarnations up to this one
        /// are dead. Their last batches may be on their way still, and nobody waits for those.
        #[cbor(n(7), default)]
        dead: Vec<(NodeId, LogId)>,
    },
    /// No later message can overtake the batch with this number at the node `by`, or any before it.
    #[n(5)]
    Delivered {
        #[n(0)]
        by: NodeId,
        #[n(1)]
        publisher: LogId,
        #[n(2)]
        number: u64,
        /// That node's incarnation, and its monotonic clock.
        #[n(3)]
        clock: Option<(LogId, u64)>,
        #[cbor(n(4), default)]
        map_version: u64,
    },
}
