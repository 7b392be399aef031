//! A replica's file.
//!
//! ```text
//! 0        128       192         256
//! | header | closing | watermark | digest, if any | the segment's records ...
//! ```
//!
//! The first three are *blocks*, each written whole and in place. They share one sector, which a
//! disk writes atomically. A block that was never written is all zeros; any other is
//!
//! ```text
//! | checksum of the rest: u32 | version: u8 | encoded value | zeros ...
//! ```

use bytes::Bytes;
use minicbor::{Decode, Encode};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{DiskOp, FileName};
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::segment::{SegmentInfo, Spare};
use scatterback_protocol::{ClusterId, LogId, NodeId, SegmentId};
use std::ops::Range;
use std::time::Duration;

pub const BLOCKS_BYTES: usize = 256;
pub const IDENTITY_FILE: &str = "identity";
const VERSION: u8 = 4;

/// Names a file. No file is ever replaced by one of another kind: a head may be evidence of where
/// its log ends, and another coordinator may be counting on a copy of another length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub log: LogId,
    pub segment: SegmentId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Head,
    Copy {
        length: u32,
    },
    /// A copy with its digest.
    End {
        length: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Header {
    #[n(0)]
    pub entry_format: u8,
    #[n(1)]
    pub cluster: ClusterId,
    #[n(2)]
    pub log: LogId,
    #[n(3)]
    pub segment: SegmentId,
    #[n(4)]
    pub digest_length: u32,
    #[n(5)]
    pub digest_checksum: u32,
    /// None in a copy.
    #[n(6)]
    pub head: Option<HeadHeader>,
    /// A copy that was begun beside another file of its segment, which may have been a head.
    #[cbor(n(7), default)]
    pub is_replacement: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HeadHeader {
    #[n(0)]
    pub backups: Vec<NodeId>,
    #[n(1)]
    pub lease: Duration,
    /// Set if writes are confirmed before they are synced: they are sure to last only for this
    /// boot.
    #[n(2)]
    pub boot_id: Option<u64>,
    /// Its backup had no journal in use, so it lacks nothing if a journal is lost.
    #[cbor(n(3), default)]
    pub skips_journal: bool,
    /// A head has these from feature level 6 on.
    #[cbor(n(4), default)]
    pub spares: Vec<Spare>,
}

/// This block is written last in a copy, which is therefore invisible until it is complete
/// (rule: digest-defines-log).
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Closing(#[n(0)] pub SegmentInfo);

/// How far an open head is synced, itself or in the journal, which tells damage from a write that
/// was cut short. Its checksum also catches sound entries in the wrong place, which their own
/// checksums do not.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Watermark {
    #[n(0)]
    pub segment: SegmentInfo,
    /// Nothing beyond it was ever confirmed, so a head that has all of it lost nothing in a reboot.
    #[n(1)]
    pub is_final: bool,
    /// The process that opened the head confirmed exactly this much, and never a close. A disk that
    /// has gone back lacks this mark, so one that has it holds every saved write (rule: proof-of-end).
    #[cbor(n(2), default)]
    pub is_whole: bool,
    /// The head may lack records that were confirmed, because its journal was lost.
    #[cbor(n(3), default)]
    pub may_be_short: bool,
}

/// What a node remembers of its cluster from one process to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Identity {
    #[n(0)]
    pub cluster: ClusterId,
    /// The highest value of the store's counter that the node has seen
    /// (rule: store-never-goes-back).
    #[n(1)]
    pub counter: u64,
    /// This incarnation stopped cleanly, and had seen no higher counter.
    #[n(2)]
    pub stopped_as: Option<LogId>,
    /// The first incarnation that is known to have used this disk (rule: proof-of-end).
    #[n(3)]
    pub since: Option<LogId>,
    /// Its last process kept no journal, so none is missing.
    #[cbor(n(4), default)]
    pub is_unjournaled: bool,
}

/// Why a block could not be read.
pub enum Unread {
    Blank,
    Damaged,
    OtherVersion(u8),
}

/// A value with a fixed place in a file.
pub trait Block: Encode<()> + for<'a> Decode<'a, ()> {
    const PLACE: Range<usize>;

    fn write_to(&self, file: &FileName) -> DiskOp {
        DiskOp::Write {
            file: file.clone(),
            offset: Self::PLACE.start as u64,
            bytes: self.to_bytes().into(),
        }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut block = [&[0, 0, 0, 0, VERSION][..], &encode(self)].concat();
        assert!(block.len() <= Self::PLACE.len());
        block.resize(Self::PLACE.len(), 0);
        let sum = checksum(&block[4..]);
        block[..4].copy_from_slice(&sum.to_le_bytes());
        block
    }

    fn read_from(file: &[u8]) -> Result<Self, Unread> {
        let block = file.get(Self::PLACE).ok_or(Unread::Damaged)?;
        if block.iter().all(|&byte| byte == 0) {
            Err(Unread::Blank)
        } else if block[..4] != checksum(&block[4..]).to_le_bytes() {
            Err(Unread::Damaged)
        } else if block[4] == u8::MAX {
            // Eight bytes of ones and then zeros happen to pass the checksum.
            Err(Unread::Damaged)
        } else if block[4] != VERSION {
            Err(Unread::OtherVersion(block[4]))
        } else {
            decode(&block[5..]).map_err(|_| Unread::Damaged)
        }
    }
}

impl Closing {
    /// One write brings the watermark up to date too, which vouches for the records if this block
    /// is damaged.
    pub fn write_to_head(&self, file: &FileName) -> DiskOp {
        const { assert!(Closing::PLACE.end == Watermark::PLACE.start) };
        let bytes = [
            self.to_bytes(),
            Watermark {
                segment: self.0,
                is_final: false,
                is_whole: false,
                may_be_short: false,
            }
            .to_bytes(),
        ]
        .concat();
        DiskOp::Write {
            file: file.clone(),
            offset: Closing::PLACE.start as u64,
            bytes: bytes.into(),
        }
    }
}

impl Block for Header {
    const PLACE: Range<usize> = 0..128;
}

impl Block for Closing {
    const PLACE: Range<usize> = 128..192;
}

impl Block for Watermark {
    const PLACE: Range<usize> = 192..BLOCKS_BYTES;
}

/// It has a file to itself.
impl Block for Identity {
    const PLACE: Range<usize> = 0..64;
}

impl Key {
    pub fn head(log: LogId, segment: SegmentId) -> Key {
        Key {
            log,
            segment,
            kind: Kind::Head,
        }
    }

    pub fn copy(log: LogId, SegmentInfo { id, length, .. }: SegmentInfo, has_digest: bool) -> Key {
        Key {
            log,
            segment: id,
            kind: if has_digest {
                Kind::End { length }
            } else {
                Kind::Copy { length }
            },
        }
    }

    /// No other key of the segment is greater.
    pub fn last(log: LogId, segment: SegmentId) -> Key {
        Key {
            log,
            segment,
            kind: Kind::End { length: u32::MAX },
        }
    }

    pub fn file_name(self) -> FileName {
        let Key { log, segment, kind } = self;
        match kind {
            Kind::Head => format!("{log}-{segment}.head").into(),
            Kind::Copy { length } => format!("{log}-{segment}-{length}.copy").into(),
            Kind::End { length } => format!("{log}-{segment}-{length}.end").into(),
        }
    }

    pub fn from_file_name(name: &str) -> Option<Key> {
        let mut numbers = name.split_once('.')?.0.split('-');
        let (log, segment) = (
            LogId(numbers.next()?.parse().ok()?),
            SegmentId(numbers.next()?.parse().ok()?),
        );
        let length = numbers
            .next()
            .and_then(|length| length.parse().ok())
            .unwrap_or_default();
        let keys = [Kind::Head, Kind::Copy { length }, Kind::End { length }].map(|kind| Key {
            log,
            segment,
            kind,
        });
        keys.into_iter().find(|key| *key.file_name() == *name)
    }
}

impl Header {
    pub fn new(cluster: ClusterId, key: Key, digest: &[u8], head: Option<HeadHeader>) -> Header {
        Header {
            entry_format: crate::entry::FORMAT_VERSION,
            cluster,
            log: key.log,
            segment: key.segment,
            is_replacement: false,
            digest_length: digest.len() as u32,
            digest_checksum: checksum(digest),
            head,
        }
    }

    pub fn digest_range(&self) -> Range<usize> {
        BLOCKS_BYTES..self.records_start()
    }

    pub fn records_start(&self) -> usize {
        BLOCKS_BYTES + self.digest_length as usize
    }

    /// Makes the file, with all its blocks but the header blank.
    pub fn create(&self, file: &FileName) -> [DiskOp; 3] {
        let blank = Bytes::from_static(&[0; BLOCKS_BYTES]);
        let reserve = DiskOp::Write {
            file: file.clone(),
            offset: 0,
            bytes: blank,
        };
        [DiskOp::Create(file.clone()), reserve, self.write_to(file)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(block: &impl Block) -> Bytes {
        let DiskOp::Write { bytes, .. } = block.write_to(&"".into()) else {
            panic!("not a write")
        };
        bytes
    }

    #[test]
    fn the_largest_header_fits_and_any_flipped_bit_is_noticed() {
        let (node, incarnation) = (NodeId(!0), LogId(!0));
        let head = HeadHeader {
            backups: vec![NodeId(!0); 3],
            lease: Duration::MAX,
            boot_id: Some(!0),
            skips_journal: true,
            spares: vec![Spare { node, incarnation }; 2],
        };
        let key = Key::head(LogId(!0), SegmentId(!0));
        let header = Header::new(ClusterId(!0), key, b"digest", Some(head));
        let bytes = written(&header);
        assert!(Header::read_from(&bytes).is_ok_and(|read| read == header));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(Header::read_from(&flipped), Err(Unread::Damaged)));
        }
    }

    #[test]
    fn only_our_own_file_names_are_taken_for_replicas() {
        for name in ["7-12.head", "7-12-4096.copy"] {
            assert_eq!(&*Key::from_file_name(name).unwrap().file_name(), name);
        }
        for name in [
            "identity",
            "7-12.copy",
            "07-12.head",
            "7-12-1.head",
            "7-12.head.bak",
        ] {
            assert_eq!(Key::from_file_name(name), None);
        }
    }
}
