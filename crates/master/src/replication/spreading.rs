//! Moving copies of closed segments into more racks, once there are more to be had.
//!
//! A segment is crowded if it was written or repaired while a rack was away. The master then stops
//! counting one of its copies, just as when that backup is drained. So a new copy is made in another
//! rack, and only then is the old one freed.

use super::placement::Placement;
use super::segments::Segments;
use crate::Turn;
use scatterback_probes::Mark;
use scatterback_protocol::{COPIES, Retry, SegmentId, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// So many segments are moved at a time.
const BATCH: usize = 4;

#[derive(Default)]
pub struct Spreading {
    /// The segments that have three copies, by their crowding, unless that is 0.
    crowded: BTreeMap<usize, BTreeSet<SegmentId>>,
    /// Those whose backups are all in one rack.
    exposed: BTreeSet<SegmentId>,
    next_batch: Retry,
}

impl Spreading {
    pub fn exposed(&self) -> usize {
        self.exposed.len()
    }

    /// The segments that could be spread more widely, the worst first.
    pub fn improvable(&self, placement: &Placement) -> impl Iterator<Item = &BTreeSet<SegmentId>> {
        let worse = self.crowded.range(placement.least_crowding() + 1..);
        worse.rev().map(|(_, ids)| ids)
    }

    /// A node's rack is fixed for its incarnation, so only a change of holders changes the crowding.
    pub fn follow(&mut self, segments: &mut Segments, placement: &Placement, turn: &Turn) {
        for id in segments.take_moved() {
            for ids in self.crowded.values_mut().chain([&mut self.exposed]) {
                ids.remove(&id);
            }
            let Some(segment) = segments.get(id).filter(|it| it.is_in_log()) else {
                continue;
            };
            let holders = segment.holders();
            let racks = placement.racks(&holders, turn.map);
            if racks.is_exposed() {
                self.exposed.insert(id);
            }
            if holders.len() >= COPIES && racks.crowding() > 0 {
                self.crowded.entry(racks.crowding()).or_default().insert(id);
            }
        }
    }

    /// Call this only while no segment awaits a repair.
    pub fn move_some(
        &mut self,
        segments: &mut Segments,
        placement: &mut Placement,
        timing: Timing,
        turn: &Turn,
    ) {
        if !self.next_batch.fire(turn.now, timing.spreading()) {
            return;
        }
        let batch = self.improvable(placement).flatten().take(BATCH);
        for id in batch.copied().collect::<Vec<_>>() {
            let segment = segments.get(id).expect("`follow` has just been called");
            if let Some(backup) = placement.misplaced(&segment.holders(), turn) {
                Mark::SegmentSpread.hit();
                segments.replace_holder(id, backup);
            }
        }
    }
}
