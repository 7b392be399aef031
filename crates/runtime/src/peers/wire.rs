//! The bytes on a connection between peers. Each side sends a hello, and then frames.
//!
//! ```text
//! hello:  "SCBK" | version: u16 | lowest and highest feature level: u16 each | lane: u8
//!         | the sender's IP, as IPv6: 16 bytes | its port: u16
//! frame:  message length: u32 | payload length: u32 | cluster: u64 | message | payload
//! ```
//! Numbers are little-endian. The payload is the message's bulky field, taken out so that neither
//! side has to copy it. A frame without a message is a goodbye: the connection is closed for being
//! idle.
//!
//! Two peers go on only if they have the same version and some feature level in common. Which of
//! those levels they use is up to the cluster's map.

use bytes::{Buf, BufMut, Bytes};
use scatterback_protocol::level::{OLDEST_PEER, UPGRADE_STEP};
use scatterback_protocol::message::{self, Lane, MESSAGE_BYTES_MAX, Malformed, WIRE_VERSION};
use scatterback_protocol::message::{Message, ToBackup, ToMaster, ToNode};
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{Addr, ClusterId, FeatureLevel, FeatureLevels};
use std::net::Ipv6Addr;

const MAGIC: &[u8; 4] = b"SCBK";
/// The magic and the version, which every later version must begin with too.
const PREAMBLE_BYTES: usize = 6;
pub const LANE_OFFSET: u32 = PREAMBLE_BYTES as u32 + 4;
pub const HELLO_BYTES: usize = PREAMBLE_BYTES + 23;
const HEADER_BYTES: usize = 16;
pub const GOODBYE: [u8; HEADER_BYTES] = [0; HEADER_BYTES];

/// A length is only a claim, so a frame gets room for this many times what has arrived of it.
const TRUST_FACTOR: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    Hello {
        lane: Lane,
        addr: Addr,
    },
    Message(ClusterId, Message),
    /// A message that only a later build knows. It is dropped, as any message may be.
    Unknown,
    Goodbye,
}

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error("it does not speak Scatterback's peer protocol")]
    Stranger,
    #[error("it speaks TLS, and this process was given no certificates")]
    UnexpectedTls,
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("it has an operator's certificate, and sent what only a node or coordinator may")]
    NotAMember,
    #[error("it has an operator's certificate, and sent more than one short request at a time")]
    TooMuchFromOperator,
    #[error("it speaks version {0} of the peer protocol, and this program version {WIRE_VERSION}")]
    Version(u16),
    #[error("it supports {0} of the cluster's features, and this program {ours}", ours = FeatureLevels::OF_THIS_BUILD)]
    NoCommonLevel(FeatureLevels),
    #[error("it is a build from before release {OLDEST_PEER}: {UPGRADE_STEP}")]
    Outdated,
    #[error("it announced a message of {0} bytes")]
    TooLarge(usize),
    #[error("it sent a payload with a message that has none")]
    StrayPayload,
    #[error("it sent {0}")]
    Malformed(#[from] Malformed),
}

/// Cuts a stream into items.
#[derive(Default)]
pub struct Decoder {
    greeted: bool,
    /// The start of an item. It has no capacity between items.
    partial: Vec<u8>,
}

pub fn write_hello(lane: Lane, addr: Addr, out: &mut Vec<u8>) {
    let ip = match addr {
        Addr::V4(addr) => addr.ip().to_ipv6_mapped(),
        Addr::V6(addr) => *addr.ip(),
    };
    out.put_slice(MAGIC);
    out.put_u16_le(WIRE_VERSION);
    out.put_u16_le(FeatureLevels::OF_THIS_BUILD.lowest.0);
    out.put_u16_le(FeatureLevels::OF_THIS_BUILD.highest.0);
    out.put_u8(u8::from(lane == Lane::Bulk));
    out.put_slice(&ip.octets());
    out.put_u16_le(addr.port());
}

/// Writes a frame up to its payload, and returns that.
#[must_use]
pub fn write_frame(cluster: ClusterId, mut message: Message, out: &mut Vec<u8>) -> Bytes {
    let payload = payload_of(&mut message)
        .map(std::mem::take)
        .unwrap_or_default();
    let start = out.len();
    out.put_u32_le(0);
    out.put_u32_le(payload.len() as u32);
    out.put_u64_le(cluster.0);
    message::encode_into(&message, out);
    let length = (out.len() - start - HEADER_BYTES) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
    payload
}

impl Decoder {
    pub fn feed(&mut self, mut bytes: &[u8], items: &mut Vec<Item>) -> Result<(), WireError> {
        loop {
            if self.partial.is_empty() {
                if let Some((whole, rest)) = bytes.split_at_checked(self.length(bytes)?) {
                    items.push(self.parse(whole, Bytes::copy_from_slice)?);
                    bytes = rest;
                    continue;
                }
            } else if self.partial.len() == self.length(&self.partial)? {
                let whole = Bytes::from(std::mem::take(&mut self.partial));
                items.push(self.parse(&whole, |payload| whole.slice_ref(payload))?);
                continue;
            }
            if bytes.is_empty() {
                return Ok(());
            }
            let length = self.length(&self.partial)?;
            let (more, rest) = bytes.split_at(bytes.len().min(length - self.partial.len()));
            self.make_room(self.partial.len() + more.len(), length);
            self.partial.extend_from_slice(more);
            bytes = rest;
        }
    }

    /// While at least `bytes_min` of a frame are missing, they can be read straight into the spare
    /// capacity of this buffer, which ends no later than the frame. Call [`feed`](Self::feed) with
    /// nothing after that.
    pub fn large_frame(&mut self, bytes_min: usize) -> Option<&mut Vec<u8>> {
        let (arrived, length) = (self.partial.len(), self.length(&self.partial).ok()?);
        if length - arrived < bytes_min {
            return None;
        }
        self.make_room(arrived + 1, length);
        (self.partial.capacity() <= length).then_some(&mut self.partial)
    }

    fn make_room(&mut self, needed: usize, length: usize) {
        if self.partial.capacity() < needed {
            self.partial
                .reserve_exact(length.min(needed * TRUST_FACTOR) - self.partial.len());
        }
    }

    /// The length of the item that begins with these bytes, or as much as it takes to tell.
    fn length(&self, mut start: &[u8]) -> Result<usize, WireError> {
        if self.greeted {
            if start.len() < HEADER_BYTES {
                return Ok(HEADER_BYTES);
            }
            return match start.get_u32_le() as usize + start.get_u32_le() as usize {
                body @ ..=MESSAGE_BYTES_MAX => Ok(HEADER_BYTES + body),
                body => Err(WireError::TooLarge(body)),
            };
        }
        if start.len() < PREAMBLE_BYTES {
            return Ok(PREAMBLE_BYTES);
        }
        // A handshake or an alert, and the first byte of any version.
        if matches!(start, [0x15 | 0x16, 3, ..]) {
            return Err(WireError::UnexpectedTls);
        }
        match start
            .strip_prefix(MAGIC)
            .ok_or(WireError::Stranger)?
            .get_u16_le()
        {
            WIRE_VERSION => Ok(HELLO_BYTES),
            version => Err(WireError::Version(version)),
        }
    }

    fn parse(
        &mut self,
        mut whole: &[u8],
        keep: impl Fn(&[u8]) -> Bytes,
    ) -> Result<Item, WireError> {
        if !std::mem::replace(&mut self.greeted, true) {
            whole.advance(PREAMBLE_BYTES);
            let theirs = FeatureLevels {
                lowest: FeatureLevel(whole.get_u16_le()),
                highest: FeatureLevel(whole.get_u16_le()),
            };
            if theirs.highest < FeatureLevels::OF_THIS_BUILD.lowest {
                return Err(WireError::Outdated);
            } else if theirs.lowest > FeatureLevels::OF_THIS_BUILD.highest {
                return Err(WireError::NoCommonLevel(theirs));
            }
            let lane = if whole.get_u8() == 0 {
                Lane::Urgent
            } else {
                Lane::Bulk
            };
            let ip = Ipv6Addr::from(whole.get_u128()).to_canonical();
            return Ok(Item::Hello {
                lane,
                addr: Addr::new(ip, whole.get_u16_le()),
            });
        }
        if whole == GOODBYE {
            return Ok(Item::Goodbye);
        }
        let (length, _, cluster) = (whole.get_u32_le(), whole.get_u32_le(), whole.get_u64_le());
        let (encoded, payload) = whole.split_at(length as usize);
        let mut message = match message::decode(encoded) {
            Err(error) if error.is_unknown_variant() => return Ok(Item::Unknown),
            decoded => decoded?,
        };
        if !payload.is_empty() {
            *payload_of(&mut message).ok_or(WireError::StrayPayload)? = keep(payload);
        }
        Ok(Item::Message(ClusterId(cluster), message))
    }
}

fn payload_of(message: &mut Message) -> Option<&mut Bytes> {
    match message {
        Message::Node(ToNode::Map { changes, .. }) => Some(changes),
        Message::Master(ToMaster::Chunk(chunk)) => Some(&mut chunk.entries),
        Message::Master(ToMaster::Directory(directory)) => Some(&mut directory.runs),
        Message::Master(ToMaster::Found { entry, .. }) => Some(entry),
        Message::Master(ToMaster::Manifest { manifest, .. }) => Some(manifest),
        Message::Master(ToMaster::MigrationChunk(migrated)) => Some(&mut migrated.entries),
        Message::PubSub(PubSubMessage::Deliver { messages, .. }) => Some(messages),
        Message::PubSub(PubSubMessage::Relay { letter, .. }) => Some(letter),
        Message::Backup(ToBackup::Append(append)) => Some(&mut append.records),
        Message::Backup(ToBackup::Fetched { bytes, .. }) => bytes.as_mut(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::takeover::{Chunk, Ticket};
    use scatterback_protocol::{LogId, SegmentId};

    const ADDR: Addr = Addr::new(
        std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 7)),
        9000,
    );

    fn chunk(length: usize) -> Message {
        let entries = (0..length).map(|index| index as u8).collect();
        ToMaster::Chunk(Chunk {
            ticket: Ticket {
                owner: LogId(3),
                number: 4,
            },
            source: LogId(1),
            segment: SegmentId(2),
            is_partial: false,
            entries,
        })
        .into()
    }

    fn stream(messages: &[Message]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_hello(Lane::Bulk, ADDR, &mut bytes);
        for message in messages {
            let payload = write_frame(ClusterId(9), message.clone(), &mut bytes);
            bytes.extend_from_slice(&payload);
        }
        bytes
    }

    /// Also checks that the decoder never takes much more memory than it was sent bytes.
    fn decode(bytes: &[u8], step: usize) -> Result<Vec<Item>, WireError> {
        let (mut decoder, mut items) = (Decoder::default(), Vec::new());
        for chunk in bytes.chunks(step.max(1)) {
            decoder.feed(chunk, &mut items)?;
            decoder.large_frame(1);
            assert!(decoder.partial.capacity() <= (bytes.len() + 1) * TRUST_FACTOR);
        }
        Ok(items)
    }

    #[test]
    fn the_format_stays_as_it_is() {
        let FeatureLevels { lowest, highest } = FeatureLevels::OF_THIS_BUILD;
        let hello = [
            &b"SCBK\x04\0"[..],
            &lowest.0.to_le_bytes(),
            &highest.0.to_le_bytes(),
            b"\x01\0\0\0\0\0\0\0\0\0\0\xff\xff\x0a\0\0\x07\x28\x23",
        ]
        .concat();
        let bytes = stream(&[chunk(2)]);
        assert_eq!(&bytes[..HELLO_BYTES], hello);
        assert_eq!(
            &bytes[HELLO_BYTES..][..HEADER_BYTES],
            b"\x0e\0\0\0\x02\0\0\0\x09\0\0\0\0\0\0\0"
        );
    }

    #[test]
    fn a_stream_may_be_cut_anywhere() {
        let messages = [
            chunk(0),
            ToBackup::Seal {
                log: LogId(4),
                lowest: None,
            }
            .into(),
            chunk(70_000),
            chunk(1),
        ];
        let mut expected = vec![Item::Hello {
            lane: Lane::Bulk,
            addr: ADDR,
        }];
        expected.extend(
            messages
                .iter()
                .map(|message| Item::Message(ClusterId(9), message.clone())),
        );
        expected.push(Item::Goodbye);
        let bytes = [stream(&messages), GOODBYE.into()].concat();
        for step in (1..100).chain([4096, usize::MAX]) {
            assert_eq!(decode(&bytes, step).unwrap(), expected);
        }
    }

    fn frame(body: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(body.len() as u64);
        bytes.put_u64_le(9);
        bytes.put_slice(body);
        bytes
    }

    #[test]
    fn a_later_builds_field_is_skipped_and_its_message_is_dropped() {
        // Each is [2, [[variant, fields]]]: a message to a backup. Variant 8 is a seal.
        let unknown_variant = frame(b"\x82\x02\x81\x82\x18\xc8\x81\x04");
        let unknown_field = frame(b"\x82\x02\x81\x82\x08\x83\x04\xf6\x63new");
        let items = decode(&[stream(&[]), unknown_variant, unknown_field].concat(), 1).unwrap();
        let seal = Item::Message(
            ClusterId(9),
            ToBackup::Seal {
                log: LogId(4),
                lowest: None,
            }
            .into(),
        );
        assert_eq!(items[1..], [Item::Unknown, seal]);
    }

    #[test]
    fn peers_need_a_feature_level_in_common() {
        let FeatureLevels { highest, .. } = FeatureLevels::OF_THIS_BUILD;
        let greet = |lowest: u16| {
            let mut hello = stream(&[]);
            hello[PREAMBLE_BYTES..][..4].copy_from_slice(&[lowest.to_le_bytes(), [99, 0]].concat());
            decode(&hello, 1).map_err(|error| error.to_string())
        };
        assert!(greet(highest.0).is_ok());
        assert!(greet(highest.0 + 1).is_err());
        let complaint = greet(98).unwrap_err();
        assert!(complaint.contains("levels 98 to 99"), "{complaint}");
        assert!(complaint.ends_with(&FeatureLevels::OF_THIS_BUILD.to_string()));
    }

    #[test]
    fn a_peer_that_is_older_than_the_oldest_is_told_the_upgrade_step() {
        let greet = |highest: u8, body: &[u8]| {
            let mut hello = stream(&[]);
            hello[PREAMBLE_BYTES..][..4].copy_from_slice(&[1, 0, highest, 0]);
            decode(&[hello, frame(body)].concat(), 1).map_err(|error| error.to_string())
        };
        // A request for the map, with and without the last inquiry.
        let (whole, short) = (
            b"\x82\x03\x81\x82\x01\x82\x07\0",
            b"\x82\x03\x81\x82\x01\x81\x07",
        );
        let lowest = FeatureLevels::OF_THIS_BUILD.lowest.0 as u8;
        assert!(greet(lowest, whole).is_ok());
        assert!(
            greet(lowest - 1, whole)
                .unwrap_err()
                .ends_with(UPGRADE_STEP)
        );
        assert!(greet(lowest, short).unwrap_err().contains("malformed"));
    }

    #[test]
    fn strangers_other_versions_and_huge_frames_are_refused() {
        assert!(matches!(
            decode(b"GET / HTTP/1.1", 1),
            Err(WireError::Stranger)
        ));
        assert!(matches!(
            decode(b"SCBK\x07\x01", 1),
            Err(WireError::Version(0x107))
        ));
        assert!(matches!(
            decode(&[stream(&[]), vec![0xff; 16]].concat(), 1),
            Err(WireError::TooLarge(_))
        ));
    }

    #[test]
    fn fuzz_damaged_streams() {
        let good = stream(&[
            chunk(40),
            ToBackup::Seal {
                log: LogId(4),
                lowest: None,
            }
            .into(),
            chunk(0),
        ]);
        bolero::check!()
            .with_type::<(Vec<(u8, u8)>, Vec<u8>, u8)>()
            .for_each(|(changes, suffix, step)| {
                let mut bytes = [&good[..], suffix].concat();
                for &(place, byte) in changes.iter().take(3) {
                    bytes[usize::from(place) % good.len()] = byte;
                }
                assert_eq!(
                    decode(&bytes, (*step).into()).ok(),
                    decode(&bytes, usize::MAX).ok()
                );
            });
    }

    /// Random bytes would rarely get past the first two tags. Masked with 0x83, they are small
    /// numbers and short lists.
    #[test]
    fn fuzz_messages() {
        bolero::check!()
            .with_type::<(u8, u8, u8, Vec<u8>)>()
            .for_each(|(group, kind, modulus, fields)| {
                let mut body = vec![0x82, group % 5, 0x81, 0x82, kind % 24, 0x80 + modulus % 7];
                body.extend(
                    fields
                        .iter()
                        .map(|&byte| byte & [0xff, 0x83][usize::from(modulus >> 7)]),
                );
                let bytes = [stream(&[]), frame(&body)].concat();
                if let Ok(items @ [_, Item::Message(_, message)]) =
                    decode(&bytes, usize::MAX).as_deref()
                {
                    assert_eq!(
                        decode(&stream(std::slice::from_ref(message)), 7).unwrap(),
                        items
                    );
                }
            });
    }
}
