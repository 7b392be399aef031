//! One instant of the whole cluster (rule: snapshots-share-an-instant).

use scatterback_protocol::Slot;
use scatterback_protocol::trail::{CopiedAt, Still};
use std::collections::BTreeMap;

/// How far some logs were saved, all at the same time.
pub struct Instant {
    stills: Vec<Still>,
    places: BTreeMap<Slot, CopiedAt>,
}

impl Instant {
    /// Each master must have given the same answer twice, and all first answers must have come before any master was
    /// asked again.
    pub fn new(mut stills: Vec<Still>) -> Instant {
        stills.retain(|it| !it.served.is_empty());
        stills.sort_by_key(|it| it.log);
        let mut places = BTreeMap::new();
        for still in &stills {
            for &(slots, epoch) in &still.served {
                let (log, seq) = (still.log, still.saved);
                places.extend(slots.iter().map(|it| (it, CopiedAt { log, epoch, seq })));
            }
        }
        Instant { stills, places }
    }

    /// In the order of their logs.
    pub fn stills(&self) -> &[Still] {
        &self.stills
    }

    /// The slot's state at this instant, if any of the masters served it.
    pub fn place_of(&self, slot: Slot) -> Option<CopiedAt> {
        self.places.get(&slot).copied()
    }
}
