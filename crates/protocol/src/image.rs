//! The *image* of a stopped master's memory, which its node's next process reads
//! (rule: an-image-is-the-memory).
//!
//! It is one [`Deed`], one [`LogImage`], and then for each buffer a [`BufferImage`] and the buffer's bytes.
//! Nothing in it depends on how a build lays out its memory.

use crate::checksum::checksum;
use crate::message::{decode, encode};
use crate::segment::{SegmentInfo, Size};
use crate::{Addr, AssignmentId, ClusterId, LogId, NodeId, SegmentId, Seq, Slot, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::io::{self, Read, Write};

/// Raise this with any change that a reader must not ignore. An image of another version is dropped, which
/// costs only a copy of the data.
pub const VERSION: u32 = 1;

/// Says whose memory it was, and how that lies on the backups' disks.
#[derive(Encode, Decode)]
pub struct Deed {
    #[n(0)]
    pub version: u32,
    #[n(1)]
    pub cluster: ClusterId,
    #[n(2)]
    pub log: LogId,
    #[n(3)]
    pub last_segment: SegmentId,
    #[n(4)]
    pub segments: Vec<SegmentImage>,
}

#[derive(Encode, Decode)]
pub struct SegmentImage {
    #[n(0)]
    pub info: SegmentInfo,
    #[n(1)]
    pub buffer: u64,
    /// Where in that buffer it began.
    #[n(2)]
    pub start: usize,
    #[n(3)]
    /// Each with its incarnation.
    pub holders: Vec<(NodeId, LogId, Addr)>,
}

#[derive(Encode, Decode)]
pub struct LogImage {
    #[n(0)]
    pub memory_bytes: usize,
    #[n(1)]
    pub segment_bytes: usize,
    #[n(2)]
    pub hash_seed: [u64; 2],
    /// Those of some fixed keys. They show whether the reader can make sense of the dead keys.
    #[n(3)]
    pub fingerprints: Vec<u32>,
    #[n(4)]
    pub last_seq: Seq,
    /// The cleaner's.
    #[n(5)]
    pub clock: u64,
    #[n(6)]
    pub epochs: Vec<(Slot, AssignmentId)>,
    #[n(7)]
    pub sizes: Vec<(Slot, Size)>,
    #[n(8)]
    pub buffers: usize,
    /// As in [`crate::segment::Digest`].
    #[n(9)]
    pub date_watermark: Option<crate::stamp::Watermark>,
}

/// What a buffer's bytes do not tell.
#[derive(Encode, Decode)]
pub struct BufferImage {
    #[n(0)]
    pub id: u64,
    #[n(1)]
    pub length: usize,
    #[n(2)]
    pub disk_bytes: usize,
    #[n(3)]
    pub matches_disk: bool,
    #[n(4)]
    pub highest_seq: Seq,
    #[n(5)]
    pub written_at: u64,
    #[n(6)]
    pub compacted_at: u64,
    /// The fingerprints of the keys whose tombstones must stay, since its replicas have older values.
    #[n(7)]
    pub dead_keys: Vec<u32>,
    #[n(8)]
    pub dead_tombstones: Vec<usize>,
    /// A bit for each [`GRAIN_BYTES`], which is set if a live entry begins there.
    #[cbor(n(9), with = "blob")]
    pub live: Bytes,
    #[n(10)]
    pub live_entries: usize,
    /// What the chains of patched values know it by.
    #[n(11)]
    pub handle: usize,
    /// It has such values, and no replicas.
    #[n(12)]
    pub holds_composites: bool,
}

/// No entry is shorter.
pub const GRAIN_BYTES: usize = 16;

pub fn write_part(part: &impl Encode<()>, out: &mut dyn Write) -> io::Result<()> {
    let bytes = encode(part);
    let header = [bytes.len() as u32, checksum(&bytes)].map(u32::to_le_bytes);
    out.write_all(header.as_flattened())?;
    out.write_all(&bytes)
}

pub fn read_part<T: for<'a> Decode<'a, ()>>(image: &mut dyn Read) -> io::Result<T> {
    let (mut header, mut bytes) = ([[0; 4]; 2], Vec::new());
    image.read_exact(header.as_flattened_mut())?;
    let [length, sum] = header.map(u32::from_le_bytes);
    image.take(length.into()).read_to_end(&mut bytes)?;
    require(
        bytes.len() == length as usize && checksum(&bytes) == sum,
        DAMAGED,
    )?;
    decode(&bytes).map_err(|_| io::Error::other(UNREADABLE))
}

pub const DAMAGED: &str = "it is damaged or cut short";
pub const UNREADABLE: &str = "this build cannot read it";

pub fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    holds
        .then_some(())
        .ok_or_else(|| io::Error::other(otherwise))
}
