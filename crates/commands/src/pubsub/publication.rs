//! One published message.

use bytes::Bytes;
use scatterback_protocol::Slot;
use scatterback_protocol::pubsub::ChannelId;
use siphasher::sip::SipHasher13;

/// The two lengths that begin a frame.
const HEADER_BYTES: usize = 8;
/// What a message takes in the queues, beyond its frame.
const OVERHEAD_BYTES: usize = 128;

/// Clones share their bytes.
#[derive(Clone)]
pub struct Publication {
    /// As it is sent between nodes.
    frame: Bytes,
    channel_bytes: usize,
    is_sharded: bool,
}

impl Publication {
    pub fn new(channel: &[u8], payload: &[u8], is_sharded: bool) -> Publication {
        let lengths = [channel, payload].map(|part| (part.len() as u32).to_le_bytes());
        Publication {
            frame: [lengths.as_flattened(), channel, payload].concat().into(),
            channel_bytes: channel.len(),
            is_sharded,
        }
    }

    /// Takes the first message from a batch that another node has sent.
    pub fn split_off(frames: &mut Bytes) -> Option<Publication> {
        let length =
            |at: usize| Some(u32::from_le_bytes(*frames.get(at..)?.first_chunk()?) as usize);
        let channel_bytes = length(0)?;
        let end = HEADER_BYTES + channel_bytes + length(4)?;
        (end <= frames.len()).then(|| Publication {
            frame: frames.split_to(end),
            channel_bytes,
            is_sharded: false,
        })
    }

    pub fn frame(&self) -> &Bytes {
        &self.frame
    }

    pub fn channel(&self) -> &[u8] {
        &self.frame[HEADER_BYTES..][..self.channel_bytes]
    }

    pub fn payload(&self) -> &[u8] {
        &self.frame[HEADER_BYTES + self.channel_bytes..]
    }

    pub fn is_sharded(&self) -> bool {
        self.is_sharded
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
