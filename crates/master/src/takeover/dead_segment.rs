//! What a new owner knows of each of a dead log's segments.
//!
//! Thousands of these are made between a death and the first answer. So they are small, and need no allocation.

use super::locator::Listing;
use scatterback_format::directory::Runs;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{COPIES, SegmentId};
use smallvec::SmallVec;

/// Backups go by their indexes.
pub struct Segment {
    pub info: SegmentInfo,
    /// An index into the log's authors.
    pub author: u32,
    /// Empty if the segment is lost.
    pub holders: SmallVec<[u32; COPIES]>,
    /// A backup that has only its directory.
    pub keeper: Option<u32>,
    /// The holder that last answered about it, and so has its block table at hand.
    pub responsive: Option<u32>,
    pub stage: Stage,
}

pub enum Stage {
    /// Any key may be in it.
    Unknown,
    Listed(Listing),
    /// Its sound entries are replayed, but a damaged one may have been any key's.
    Damaged,
    Replayed,
}

/// Each segment's position, sorted by id.
pub struct Positions(Vec<(SegmentId, u32)>);

impl Segment {
    pub fn new(info: SegmentInfo) -> Segment {
        Segment {
            info,
            author: 0,
            holders: SmallVec::new(),
            keeper: None,
            responsive: None,
            stage: Stage::Unknown,
        }
    }

    pub fn runs(&self) -> Option<&Runs> {
        match &self.stage {
            Stage::Listed(Listing::Loose(runs)) => Some(runs),
            _ => None,
        }
    }

    pub fn is_lost(&self) -> bool {
        match self.stage {
            Stage::Unknown | Stage::Listed(_) => self.holders.is_empty(),
            Stage::Damaged => true,
            Stage::Replayed => false,
        }
    }
}

impl Positions {
    pub fn of(segments: &[Segment]) -> Positions {
        let mut all = Vec::from_iter(segments.iter().map(|it| it.info.id).zip(0..));
        all.sort_unstable();
        Positions(all)
    }

    pub fn get(&self, id: SegmentId) -> Option<usize> {
        let place = self.0.binary_search_by_key(&id, |it| it.0).ok()?;
        Some(self.0[place].1 as usize)
    }
}
