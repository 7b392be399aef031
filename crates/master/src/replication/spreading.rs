//! Moving copies of closed segments to where they should be: into more racks and zones, once there are
//! more to be had, and onto one of the master's [homes](super::homes).
//!
//! A segment is crowded if it was written or repaired while a rack was away. It is astray if a backup
//! of its head was swapped, or nodes have come or gone since. The master then stops counting one of
//! its copies, just as when that backup is drained. So a new copy is made in a better place, and only
//! then is the old one freed.

use super::placement::Placement;
use super::segments::Segments;
use crate::Turn;
use scatterback_probes::Mark;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::map::site::Domain;
use scatterback_protocol::{COPIES, SegmentId};
use std::collections::{BTreeMap, BTreeSet};

/// So many segments are moved at a time.
const BATCH: usize = 4;
/// So much goes home for each batch, on average. That is 20 MB/s, or several times what a busy master
/// writes. Nothing waits for it, and after a cluster has doubled it concerns most segments.
const HOMING_BYTES: usize = 1 << 20;
/// So many segments are looked at again in each turn, when their holders or the homes have changed.
const REVIEWS: usize = 64;

#[derive(Default)]
pub struct Spreading {
    /// The segments that have three copies, by their crowding, unless that is 0.
    crowded: BTreeMap<usize, BTreeSet<SegmentId>>,
    /// Those whose backups are all in one rack, and in one zone.
    exposed: [BTreeSet<SegmentId>; Domain::ALL.len()],
    /// Those that are down to one copy.
    lone: BTreeSet<SegmentId>,
    astray: BTreeSet<SegmentId>,
    /// Those take turns from here on, since some may be unable to go home yet.
    next_astray: SegmentId,
    /// The segments that are going home, each with the backup that it is leaving.
    going_home: Vec<(SegmentId, BackupId)>,
    /// By how much those have exceeded what the batches so far allow.
    overdrawn_bytes: usize,
    unreviewed: Vec<SegmentId>,
}

impl Spreading {
    pub fn exposed(&self, domain: Domain) -> usize {
        self.exposed[domain as usize].len()
    }

    pub fn lone(&self) -> usize {
        self.lone.len()
    }

    pub fn astray(&self) -> usize {
        self.astray.len()
    }

    /// How many segments seem to lack a copy only because they are going home.
    pub fn going_home(&self, segments: &Segments, map: &ClusterMap) -> usize {
        let has_three = |(id, left): &&(SegmentId, BackupId)| {
            let segment = segments.get(*id).filter(|_| left.keeps_replicas(map));
            segment.is_some_and(|it| it.holders().len() == COPIES - 1)
        };
        self.going_home.iter().filter(has_three).count()
    }

    /// The segments that could be spread more widely, the worst first.
    pub fn improvable(&self, placement: &Placement) -> impl Iterator<Item = &BTreeSet<SegmentId>> {
        let worse = self.crowded.range(placement.least_crowding() + 1..);
        worse.rev().map(|(_, ids)| ids)
    }

    /// A node's rack is fixed for its incarnation, so only a change of holders changes the crowding.
    /// Returns the segments that it has looked at.
    pub fn follow(
        &mut self,
        segments: &mut Segments,
        placement: &mut Placement,
        turn: &Turn,
    ) -> Vec<SegmentId> {
        if placement.renew_homes(turn) {
            self.unreviewed = segments.ids().collect();
        }
        let (moved, mut ids): (Vec<_>, _) =
            (segments.take_moved().into_iter()).partition(|&id| segments.get(id).is_some());
        self.unreviewed.extend(moved);
        ids.extend(
            self.unreviewed
                .drain(self.unreviewed.len().saturating_sub(REVIEWS)..),
        );
        for &id in &ids {
            self.review(id, segments, placement, turn);
        }
        ids
    }

    pub fn is_behind(&self) -> bool {
        !self.unreviewed.is_empty()
    }

    /// Moves one batch. Call this only while no segment awaits a repair.
    pub fn move_some(&mut self, segments: &mut Segments, placement: &mut Placement, turn: &Turn) {
        let batch = Vec::from_iter(self.improvable(placement).flatten().take(BATCH).copied());
        for &id in &batch {
            let segment = segments.get(id).expect("`follow` has just been called");
            if let Some(backup) = placement.misplaced(&segment.holders(), turn) {
                Mark::SegmentSpread.hit();
                segments.replace_holder(id, backup);
            }
        }
        self.overdrawn_bytes = self.overdrawn_bytes.saturating_sub(HOMING_BYTES);
        if batch.is_empty() && placement.is_settled() {
            self.send_some_home(segments, placement, turn);
        }
    }

    fn send_some_home(&mut self, segments: &mut Segments, placement: &mut Placement, turn: &Turn) {
        self.going_home.clear();
        let next = self.next_astray;
        let in_turn = self.astray.range(next..).chain(self.astray.range(..next));
        for &id in in_turn.take(BATCH) {
            if self.overdrawn_bytes >= HOMING_BYTES {
                break;
            }
            self.next_astray = id.next();
            let segment = segments.get(id).expect("`follow` has just been called");
            if let Some(backup) = placement.stranger_among(&segment.holders(), turn) {
                self.overdrawn_bytes += segment.info.length as usize;
                self.going_home.push((id, backup));
                segments.replace_holder(id, backup);
            }
        }
    }

    fn review(
        &mut self,
        id: SegmentId,
        segments: &Segments,
        placement: &mut Placement,
        turn: &Turn,
    ) {
        let sets = self.crowded.values_mut().chain(&mut self.exposed);
        for ids in sets.chain([&mut self.lone, &mut self.astray]) {
            ids.remove(&id);
        }
        let Some(segment) = segments.get(id).filter(|it| it.is_in_log()) else {
            return;
        };
        let holders = segment.holders();
        let racks = placement.racks(&holders, turn.map);
        for domain in Domain::ALL.into_iter().filter(|&it| racks.is_exposed(it)) {
            self.exposed[domain as usize].insert(id);
        }
        if holders.len() >= COPIES && racks.crowding() > 0 {
            self.crowded.entry(racks.crowding()).or_default().insert(id);
        }
        if holders.len() <= 1 {
            self.lone.insert(id);
        }
        if placement.is_astray(&holders) {
            self.astray.insert(id);
        }
        if holders.len() == COPIES {
            placement.note_segment(&holders);
            self.going_home.retain(|&(other, _)| other != id);
        }
    }
}
