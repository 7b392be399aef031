//! One published message.

use bytes::Bytes;
use scatterback_protocol::pubsub::{ChannelId, Count};
use scatterback_protocol::{ClusterId, Slot, Time};
pub use scatterback_spec::messages::Stamp;
use scatterback_spec::messages::{STAMP_BYTES, Scope};
use siphasher::sip::SipHasher13;
use std::collections::BTreeSet;

/// A frame begins with the channel's length in three bytes, a byte of flags, and the payload's length in four.
const HEADER_BYTES: usize = 8;
const FLAGS_AT: usize = 3;
const SHARDED: u8 = 1;
/// The frame ends with its [origin](Publication::origin).
const HAS_ORIGIN: u8 = 2;
/// It has no payload, and only says that the messages on its channel up to its origin were published.
const NOTICE: u8 = 4;
/// A notice for all channels.
const FOR_EVERYBODY: u8 = 8;
/// The heir that sends it again has sent none yet that tells of a later write in its request's slot.
const IS_NEXT: u8 = 16;
/// What a message takes in the queues, beyond its frame.
const OVERHEAD_BYTES: usize = 128;

/// Clones share their bytes.
#[derive(Clone)]
pub struct Publication {
    /// As it is sent between nodes, and kept in receipts.
    frame: Bytes,
    channel_bytes: u32,
    payload_bytes: u32,
    pub stamp: Option<Stamp>,
    /// Only for a message of an ordered connection. Its publisher gets no answer before this time,
    /// unless the message has reached this node.
    pub awaited_until: Option<Time>,
    /// Another node's message has come first, and may have been published after this one was confirmed.
    pub(crate) may_be_overtaken: bool,
    /// Only until it goes out, and if no script has seen its count.
    pub tally: Option<Box<Tally>>,
}

/// The reply to a `PUBLISH`, which other nodes' subscribers may be added to before it is sent.
#[derive(Clone)]
pub struct Tally {
    /// Where it is in its request's reply, and what it says there.
    pub position: usize,
    pub written: u64,
    pub count: Count,
}

impl Publication {
    pub fn new(channel: &[u8], payload: &[u8], is_sharded: bool) -> Publication {
        Publication::of(if is_sharded { SHARDED } else { 0 }, channel, payload, None)
    }

    fn of(flags: u8, channel: &[u8], payload: &[u8], origin: Option<Stamp>) -> Publication {
        let [channel_bytes, payload_bytes] = [channel, payload].map(|it| it.len() as u32);
        let mut header = [channel_bytes, payload_bytes].map(u32::to_le_bytes);
        header[0][FLAGS_AT] = flags | origin.map_or(0, |_| HAS_ORIGIN);
        let origin = origin.map(|it| it.to_bytes(ClusterId(0)));
        let origin = origin.as_ref().map_or(&[][..], |it| it);
        Publication {
            frame: [header.as_flattened(), channel, payload, origin]
                .concat()
                .into(),
            channel_bytes,
            payload_bytes,
            stamp: None,
            awaited_until: None,
            may_be_overtaken: false,
            tally: None,
        }
    }

    pub(super) fn scope(&self) -> Scope {
        match self.is_sharded() {
            true => Scope::Shard,
            false => Scope::Channel,
        }
    }

    /// Takes the first message from a batch that another node has sent, or from a receipt.
    pub fn split_off(frames: &mut Bytes) -> Option<Publication> {
        let &[a, b, c, flags, d, e, f, g] = frames.first_chunk()?;
        let [channel_bytes, payload_bytes] = [[a, b, c, 0], [d, e, f, g]].map(u32::from_le_bytes);
        let origin_bytes = STAMP_BYTES * usize::from(flags & HAS_ORIGIN != 0);
        let end = HEADER_BYTES + channel_bytes as usize + payload_bytes as usize + origin_bytes;
        (end <= frames.len()).then(|| Publication {
            frame: frames.split_to(end),
            channel_bytes,
            payload_bytes,
            stamp: None,
            awaited_until: None,
            may_be_overtaken: false,
            tally: None,
        })
    }

    /// What a receipt keeps of a request's messages, whose origins count up from `first`: the messages if they have
    /// at most `bytes_max`, or else a notice for each channel if those have, or else one for everybody.
    pub fn keep_all(messages: &[Publication], first: Stamp, bytes_max: usize) -> Vec<u8> {
        let origin = |index: usize| {
            let number = first.number + index as u64;
            Some(Stamp { number, ..first })
        };
        let bytes = messages.iter().map(|it| it.frame.len() + STAMP_BYTES);
        let are_whole = bytes.sum::<usize>() <= bytes_max;
        let (mut kept, mut bytes, mut channels) = (Vec::new(), 0, BTreeSet::new());
        for (index, it) in messages.iter().enumerate().rev() {
            let (flags, channel) = (it.flags(), it.channel());
            let message = match are_whole {
                true => Publication::of(flags, channel, it.payload(), origin(index)),
                false if !channels.insert((flags, channel)) => continue,
                false => Publication::of(flags | NOTICE, channel, &[], origin(index)),
            };
            bytes += kept.push_mut(message.frame).len();
            if bytes > bytes_max {
                let last = origin(messages.len() - 1);
                return (Publication::of(NOTICE | FOR_EVERYBODY, &[], &[], last).frame).into();
            }
        }
        kept.reverse();
        kept.concat()
    }

    pub fn frame(&self) -> &Bytes {
        &self.frame
    }

    pub fn channel(&self) -> &[u8] {
        &self.frame[HEADER_BYTES..][..self.channel_bytes as usize]
    }

    pub fn payload(&self) -> &[u8] {
        &self.frame[HEADER_BYTES + self.channel_bytes as usize..][..self.payload_bytes as usize]
    }

    /// Only for a message that tells of its request's writes. It names the master that made those, with a number that
    /// rises with each such message, and stays the same if another master sends it again from the receipt.
    pub fn origin(&self) -> Option<Stamp> {
        let bytes = self.frame.last_chunk();
        (bytes.filter(|_| self.flags() & HAS_ORIGIN != 0)).map(Stamp::from_bytes)
    }

    pub(crate) fn set_origin(&mut self, origin: Stamp) {
        let (flags, origin) = (self.flags(), Some(origin));
        self.frame = Publication::of(flags, self.channel(), self.payload(), origin).frame;
    }

    pub(crate) fn mark_as_next(&mut self) {
        let (flags, origin) = (self.flags() | IS_NEXT, self.origin());
        self.frame = Publication::of(flags, self.channel(), self.payload(), origin).frame;
    }

    pub(crate) fn is_next(&self) -> bool {
        self.flags() & IS_NEXT != 0
    }

    fn flags(&self) -> u8 {
        self.frame[FLAGS_AT]
    }

    pub fn is_sharded(&self) -> bool {
        self.flags() & SHARDED != 0
    }

    pub(crate) fn is_notice(&self) -> bool {
        self.flags() & NOTICE != 0
    }

    pub(crate) fn is_for_everybody(&self) -> bool {
        self.flags() & FOR_EVERYBODY != 0
    }

    pub fn footprint(&self) -> usize {
        self.frame.len() + OVERHEAD_BYTES
    }
}

pub fn channel_id(channel: &[u8]) -> ChannelId {
    ChannelId {
        slot: Slot::of(channel),
        hash: SipHasher13::new().hash(channel),
    }
}
