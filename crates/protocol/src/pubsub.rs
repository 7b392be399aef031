//! What nodes tell each other so that a published message finds its subscribers.
//!
//! The scheme is described in the crate `pubsub`.

use crate::{Addr, LogId, NodeId, Slot, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// These bits are set in the last byte of each name for `ONCE` that the proxy or the Rust client makes up. No text ends so.
pub const MADE_UP_NAME: u8 = 0xc0;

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

/// One incarnation of a node, with all that another needs whose map lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Party {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub log: LogId,
    #[n(2)]
    pub addr: Addr,
}

/// Some subscribers. A proxy holds each of its subscriptions at two nodes, so counts cannot simply be added.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Count {
    /// Those that are connected to a node.
    #[n(0)]
    pub direct: u64,
    /// The id of each subscription of a proxy's, and how many clients share it. An id may be here twice.
    #[n(1)]
    pub shared: Vec<(u64, u32)>,
}

/// Which subscribers are to be counted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Poll {
    #[cbor(n(0), with = "blob")]
    pub channel: Bytes,
    #[n(1)]
    pub is_sharded: bool,
    /// Those of the patterns that match it count too.
    #[n(2)]
    pub has_patterns: bool,
    /// Every node is asked for names instead: those of its patterns if it `has_patterns`, and otherwise those of its
    /// channels that match `channel`. That needs feature level 11.
    #[cbor(n(3), default)]
    pub is_list: bool,
}

/// That of a channel or a pattern.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Name(#[cbor(n(0), with = "blob")] pub Bytes);

/// The publisher has confirmed messages to its clients, of which the receiver may lack some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Debt {
    #[n(0)]
    pub publisher: Party,
    #[n(1)]
    pub receiver: Party,
    /// They are in this batch and those before it.
    #[n(2)]
    pub number: u64,
}

/// Which of a node's batches its publishers were waiting for, in terms of the *tickets* by which their receiver numbers
/// what arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Vouching {
    /// The last ticket that the node has heard of.
    #[n(0)]
    pub heard: u64,
    /// It has answered no ordered publisher yet for this batch or a later one.
    #[n(1)]
    pub awaits_from: u64,
    /// The last ticket that it had heard of when it made the batch that this comes with.
    #[n(2)]
    pub queued_after: u64,
    /// The last batch for which it has a confirmation, with the counts.
    #[n(3)]
    pub confirmed: u64,
}

/// What a node must have done before it answers a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Demand {
    /// It has a map of this version, and has told the caller of its subscribers as that requires.
    #[n(0)]
    Subscribers(#[n(0)] u64),
    /// The caller has all the messages for it that the node has had until now, or been a witness of.
    #[n(1)]
    Messages,
}

/// The variants from `Relay` on need [`RELEASE_0_6`](crate::FeatureLevel::RELEASE_0_6).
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
        /// Release 0.5.0 leaves it out.
        #[n(3)]
        sender: Option<Party>,
    },
    #[n(1)]
    Announced {
        #[n(0)]
        by: LogId,
        #[n(1)]
        round: u64,
        /// Some publisher may still take another node for the home of one of the channels.
        #[cbor(n(2), default)]
        is_unsettled: bool,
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
    /// Number 0 has no messages, and only asks for a confirmation.
    #[n(4)]
    Deliver {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        publisher: LogId,
        #[n(2)]
        number: u64,
        /// For each, the lengths of its channel and its payload as two little-endian `u32`s, and
        /// then those two. From feature level 9 on, the first length has flags in its top byte.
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
        /// The incarnation that it is for, which takes it only if it has taken the batch with that number.
        /// None below feature level 9, where nothing is sent again.
        #[n(8)]
        after: Option<(LogId, u64)>,
        /// It stands for batches that the sender had no room to keep.
        #[cbor(n(9), default)]
        is_gap: bool,
        /// None below feature level 9.
        #[n(10)]
        vouching: Option<Vouching>,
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
        /// It was asked for a confirmation, and lacks a batch that had been sent by then.
        #[cbor(n(5), default)]
        lacks_batch: bool,
        /// Who gets the messages of an ordered batch there, by their numbers.
        #[cbor(n(6), default)]
        counts: Vec<(u64, Count)>,
        /// The last that has been drawn there.
        #[cbor(n(7), default)]
        ticket: u64,
        /// It has the next batch, but takes it only once the publisher [vouches](Vouching) for it after this ticket.
        #[cbor(n(8), default)]
        doubt: u64,
        /// The counts up to this batch were in earlier confirmations, without which this one is worth nothing.
        #[cbor(n(9), default)]
        counted_after: u64,
    },
    /// Any other message, on its way through a third node.
    #[n(6)]
    Relay {
        #[n(0)]
        from: Addr,
        #[n(1)]
        to: Addr,
        #[cbor(n(2), with = "blob")]
        letter: Bytes,
    },
    /// Asks a third node to tell the receiver of the debt, if the publisher dies.
    #[n(7)]
    Witness(#[n(0)] Debt),
    #[n(8)]
    Witnessed {
        #[n(0)]
        debt: Debt,
        #[n(1)]
        by: Party,
    },
    /// From a witness to the receiver.
    #[n(9)]
    Owed {
        #[n(0)]
        debt: Debt,
        #[n(1)]
        is_publisher_dead: bool,
    },
    /// The receiver has those batches, or has closed its subscribers.
    #[n(10)]
    Paid(#[n(0)] Debt),
    /// It is repeated until it is answered.
    #[n(11)]
    RollCall {
        #[n(0)]
        caller: Party,
        #[n(1)]
        round: u64,
        #[n(2)]
        demand: Demand,
    },
    #[n(12)]
    Present {
        #[n(0)]
        caller: LogId,
        #[n(1)]
        round: u64,
        #[n(2)]
        by: LogId,
        #[n(3)]
        map_version: u64,
    },
    /// It is repeated until it is answered. This and the next need [`SHORT_PATHS`](crate::FeatureLevel::SHORT_PATHS).
    #[n(105)]
    Count {
        #[n(0)]
        asker: LogId,
        #[n(1)]
        number: u64,
        #[n(2)]
        poll: Poll,
    },
    #[n(106)]
    Counted {
        #[n(0)]
        asker: LogId,
        #[n(1)]
        number: u64,
        #[n(2)]
        by: LogId,
        #[n(3)]
        count: Count,
        /// From the channel's home, as in [`Answer`](Self::Answer).
        #[n(4)]
        others: Option<Vec<NodeId>>,
        /// For a [list](Poll::is_list), unless they are too many.
        #[n(5)]
        names: Option<Vec<Name>>,
    },
}

impl PubSubMessage {
    /// What a [`Relay`](Self::Relay) carries.
    pub fn to_letter(&self) -> Bytes {
        (minicbor::to_vec(self).expect("writing to memory cannot fail")).into()
    }

    pub fn from_letter(letter: &[u8]) -> Option<PubSubMessage> {
        let message = minicbor::decode(letter).ok();
        message.filter(|it| !matches!(it, PubSubMessage::Relay { .. }))
    }
}

impl Count {
    pub fn add(&mut self, other: Count) {
        self.direct = self.direct.saturating_add(other.direct);
        self.shared.extend(other.shared);
    }

    /// Each subscriber counts once.
    pub fn total(mut self) -> u64 {
        self.shared.sort_unstable_by(|a, b| b.cmp(a));
        self.shared.dedup_by_key(|it| it.0);
        let shared = self.shared.iter().map(|it| u64::from(it.1));
        shared.fold(self.direct, u64::saturating_add)
    }
}
