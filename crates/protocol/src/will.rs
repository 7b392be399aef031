//! A master's *will* names the *standing heirs* of its slots, who keep its key directories warm.
//!
//! The coordinator draws it up, and the master keeps it, so that a new coordinator can learn it. It is in no store and
//! no map, since nothing but speed depends on it (rule: a-will-is-a-cache). All of this needs feature level 10.

use crate::segment::{Digest, SegmentInfo, Size};
use crate::stamp::Watermark;
use crate::{Addr, LogId, NodeId, SegmentId, Seq, Slot, SlotRange};
use minicbor::{Decode, Encode};

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Will {
    /// In the order of their slots, which do not overlap. A heir may have several.
    #[n(0)]
    pub shares: Vec<Share>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Share {
    #[n(0)]
    pub slots: SlotRange,
    #[n(1)]
    pub node: NodeId,
    /// That node's incarnation.
    #[n(2)]
    pub heir: LogId,
}

/// Whom the coordinator is to tell first if this master dies. It comes with each new head and each heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Standing {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub head: SegmentId,
    /// That head's backups, and then its spares.
    #[n(2)]
    pub jurors: Vec<NodeId>,
    #[n(3)]
    pub will: Will,
    /// The live data of each of its shares, and of the whole log.
    #[n(4)]
    pub sizes: Vec<Size>,
    #[n(5)]
    pub size: Size,
    /// That of the head's digest, unless it has too many slots.
    #[n(6)]
    pub synopsis: Option<Synopsis>,
}

/// All that a recovery needs of a digest until keys answer. Unlike the digest, it does not grow with the log.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Synopsis {
    #[n(0)]
    pub segments: ListSum,
    /// The highest number before the head.
    #[n(1)]
    pub highest_seq: Seq,
    /// These two are as in the digest.
    #[n(2)]
    pub slots: Vec<(Slot, Size)>,
    #[n(3)]
    pub date_watermark: Option<Watermark>,
}

impl Synopsis {
    pub fn of(digest: &Digest) -> Synopsis {
        Synopsis {
            segments: ListSum::of(&digest.segments),
            highest_seq: digest.highest_seq(SegmentInfo::default()),
            slots: digest.slots.clone(),
            date_watermark: digest.date_watermark,
        }
    }
}

impl Will {
    /// The place in `shares` of the one that has this slot.
    pub fn place_of(&self, slot: Slot) -> Option<usize> {
        let place = self.shares.partition_point(|it| it.slots.last < slot);
        (self.shares.get(place)?.slots.contains(slot)).then_some(place)
    }

    pub fn share_of(&self, slot: Slot) -> Option<&Share> {
        Some(&self.shares[self.place_of(slot)?])
    }
}

/// Tells a standing heir how a living log's list of segments has changed, or what one page of that list is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Brief {
    #[n(0)]
    pub log: LogId,
    /// One more than the last brief's. A page has the number of the brief before it.
    #[n(1)]
    pub number: u64,
    /// The heir's share, in order. It is no heir without one.
    #[n(2)]
    pub slots: Vec<SlotRange>,
    /// Of the whole list.
    #[n(3)]
    pub sum: ListSum,
    /// Those that have joined the log, or have other holders now, by id.
    #[n(4)]
    pub segments: Vec<BriefedSegment>,
    #[n(5)]
    pub left: Vec<SegmentId>,
    #[n(6)]
    pub page: Option<Page>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BriefedSegment {
    #[n(0)]
    pub info: SegmentInfo,
    #[n(1)]
    pub holders: Vec<Addr>,
}

/// The brief lists all segments from the id `first` on, and before `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Page {
    #[n(0)]
    pub first: SegmentId,
    #[n(1)]
    pub next: Option<SegmentId>,
}

/// Stands for a digest's list of segments, in any order. Empty segments do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct ListSum(u64);

impl ListSum {
    pub fn of<'a>(segments: impl IntoIterator<Item = &'a SegmentInfo>) -> ListSum {
        let mut sum = ListSum::default();
        segments.into_iter().for_each(|it| sum.add(it));
        sum
    }

    pub fn add(&mut self, segment: &SegmentInfo) {
        self.0 = self.0.wrapping_add(term(segment));
    }

    pub fn remove(&mut self, segment: &SegmentInfo) {
        self.0 = self.0.wrapping_sub(term(segment));
    }
}

/// Builds of different ages must agree on this.
fn term(segment: &SegmentInfo) -> u64 {
    let mix = |sum: u64, word: u64| {
        let product = u128::from(sum ^ word) * 0x9E37_79B9_7F4A_7C15;
        ((product >> 64) as u64 ^ product as u64).wrapping_add(0xBF58_476D_1CE4_E5B9)
    };
    let content = u64::from(segment.length) << 32 | u64::from(segment.checksum);
    match segment.length {
        0 => 0,
        _ => [segment.id.0, content, 0, 0].into_iter().fold(1, mix),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn segment(id: u64, length: u32, checksum: u32) -> SegmentInfo {
        SegmentInfo {
            id: SegmentId(id),
            length,
            checksum,
            ..SegmentInfo::default()
        }
    }

    #[test]
    fn a_sum_ignores_the_order_and_notices_any_other_difference() {
        let (one, two) = (segment(1, 10, 7), segment(2, 20, 8));
        let sum = ListSum::of(&[one, two]);
        assert_eq!(sum, ListSum::of(&[two, segment(3, 0, 0), one]));
        let others = [
            [segment(1, 20, 8), segment(2, 10, 7)],
            [segment(0, 10, 7), segment(3, 20, 8)],
            [segment(1, 11, 7), segment(2, 19, 8)],
            [one, segment(2, 20, 9)],
        ];
        assert!(others.iter().all(|it| ListSum::of(it) != sum));
        let mut less = sum;
        less.remove(&two);
        assert_eq!(less, ListSum::of(&[one]));
    }
}
