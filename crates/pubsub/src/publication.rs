//! One published message.

use bytes::Bytes;
use scatterback_protocol::events::Classes;
use scatterback_protocol::map::Member;
use scatterback_protocol::pubsub::ChannelId;
use scatterback_protocol::{ClusterId, LogId, NodeId, Slot, Time};
use siphasher::sip::SipHasher13;

/// The two lengths that begin a frame.
const HEADER_BYTES: usize = 8;
/// In the length of a channel, this marks a keyspace notification. Its frame ends with the id of its key's owner.
const IS_EVENT: usize = 1 << 31;
const OWNER_BYTES: usize = 4;
const KEY_CHANNEL: &[u8] = b"__keyspace@0__:";
pub const EVENT_CHANNEL: &[u8] = b"__keyevent@0__:";
/// What a message takes in the queues, beyond its frame.
const OVERHEAD_BYTES: usize = 128;

/// Clones share their bytes.
#[derive(Clone)]
pub struct Publication {
    /// As it is sent between nodes.
    frame: Bytes,
    channel_bytes: usize,
    is_sharded: bool,
    /// Only for a keyspace notification: the node that has its key.
    pub owner: Option<NodeId>,
    /// None for a sharded message, which only one node delivers.
    pub stamp: Option<Stamp>,
    /// Only for a message of an ordered connection. Its publisher gets no answer before this time,
    /// unless the message has reached this node.
    pub awaited_until: Option<Time>,
}

/// Names a message on every node that delivers it.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Where it was published.
    pub node: NodeId,
    pub incarnation: LogId,
    /// It rises with each message of that incarnation.
    pub number: u64,
}

impl Publication {
    pub fn new(channel: &[u8], payload: &[u8], is_sharded: bool) -> Publication {
        let lengths = [channel, payload].map(|part| (part.len() as u32).to_le_bytes());
        Publication {
            frame: [lengths.as_flattened(), channel, payload].concat().into(),
            channel_bytes: channel.len(),
            is_sharded,
            owner: None,
            stamp: None,
            awaited_until: None,
        }
    }

    /// The messages of a keyspace notification, on the channels that `classes` asks for.
    pub fn of_event<'e>(
        name: &'e str,
        key: &'e [u8],
        owner: NodeId,
        classes: Classes,
    ) -> impl Iterator<Item = Publication> {
        let both = [
            (Classes::BY_KEY, [KEY_CHANNEL, key, name.as_bytes()]),
            (Classes::BY_EVENT, [EVENT_CHANNEL, name.as_bytes(), key]),
        ];
        let wanted = both.into_iter().filter(move |it| classes.has(it.0));
        wanted.map(move |(_, [prefix, rest, payload])| {
            let channel_bytes = prefix.len() + rest.len();
            let [channel_length, payload_length, id] = [
                (channel_bytes | IS_EVENT) as u32,
                payload.len() as u32,
                owner.0,
            ]
            .map(u32::to_le_bytes);
            Publication {
                frame: [&channel_length, &payload_length, prefix, rest, payload, &id]
                    .concat()
                    .into(),
                channel_bytes,
                is_sharded: false,
                owner: Some(owner),
                stamp: None,
                awaited_until: None,
            }
        })
    }

    /// Takes the first message from a batch that another node has sent.
    pub fn split_off(frames: &mut Bytes) -> Option<Publication> {
        let length =
            |at: usize| Some(u32::from_le_bytes(*frames.get(at..)?.first_chunk()?) as usize);
        let (channel_bytes, is_event) = (length(0)? & !IS_EVENT, length(0)? & IS_EVENT != 0);
        let payload_end = HEADER_BYTES + channel_bytes + length(4)?;
        let owner = (length(payload_end).filter(|_| is_event)).map(|it| NodeId(it as u32));
        let end = payload_end + OWNER_BYTES * usize::from(is_event);
        (end <= frames.len()).then(|| Publication {
            frame: frames.split_to(end),
            channel_bytes,
            is_sharded: false,
            owner,
            stamp: None,
            awaited_until: None,
        })
    }

    pub fn frame(&self) -> &Bytes {
        &self.frame
    }

    pub fn channel(&self) -> &[u8] {
        &self.frame[HEADER_BYTES..][..self.channel_bytes]
    }

    pub fn payload(&self) -> &[u8] {
        let end = self.frame.len() - self.owner.map_or(0, |_| OWNER_BYTES);
        &self.frame[HEADER_BYTES + self.channel_bytes..end]
    }

    pub fn is_sharded(&self) -> bool {
        self.is_sharded
    }

    pub fn footprint(&self) -> usize {
        self.frame.len() + OVERHEAD_BYTES
    }
}

impl Stamp {
    /// For a message of this node. It is numbered when it goes out.
    pub fn of(myself: &Member) -> Stamp {
        Stamp {
            node: myself.id,
            incarnation: myself.log,
            number: 0,
        }
    }

    /// Big-endian, so that one node's stamps can be compared as bytes. A cluster that is made anew
    /// numbers its nodes and logs from the start, so the cluster's id is part of the node's name.
    pub fn to_bytes(self, cluster: ClusterId) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..4].copy_from_slice(&(self.node.0 ^ cluster.0 as u32).to_be_bytes());
        bytes[4..12].copy_from_slice(&self.incarnation.0.to_be_bytes());
        bytes[12..].copy_from_slice(&self.number.to_be_bytes());
        bytes
    }
}

/// The channel of a key has the same home as the key, whose owner therefore need ask nobody.
pub fn channel_id(channel: &[u8]) -> ChannelId {
    ChannelId {
        slot: Slot::of(channel.strip_prefix(KEY_CHANNEL).unwrap_or(channel)),
        hash: SipHasher13::new().hash(channel),
    }
}
