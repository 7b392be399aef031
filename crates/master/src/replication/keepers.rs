//! Having a fourth node, its *keeper*, store each closed segment's key directory.
//!
//! If all three copies are lost, the directory still says which keys the segment cannot have held, so
//! those are served (rule: no-missing-writes). Nothing else depends on it. So it is made at leisure,
//! and freed without any care. It takes a fifth machine.

use super::placement::Placement;
use super::segments::Segments;
use crate::Turn;
use bytes::Bytes;
use scatterback_protocol::copies::{BackupId, KeepDirectory};
use scatterback_protocol::map::Member;
use scatterback_protocol::message::{CopyOutcome, CopyReport, ToBackup};
use scatterback_protocol::segment::{Inventory, ReplicaState};
use scatterback_protocol::{Addr, COPIES, LogId, SegmentId, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// So many directories are on their way at a time.
const BATCH: usize = 4;

pub struct Keepers {
    log: LogId,
    master: Addr,
    /// Each with the stamp after which its inventories must show the directory.
    kept: BTreeMap<SegmentId, (BackupId, u64)>,
    wanted: BTreeSet<SegmentId>,
    /// Those take turns from here on.
    next: SegmentId,
    /// The last batch, and when to give it up.
    asked: (Vec<SegmentId>, Time),
    /// Since when the master has had copies to make, and when it last had.
    busy: Option<(Time, Time)>,
}

impl Keepers {
    pub fn new(me: &Member) -> Keepers {
        Keepers {
            log: me.log,
            master: me.profile.peer_addr,
            kept: BTreeMap::new(),
            wanted: BTreeSet::new(),
            next: SegmentId(0),
            asked: (Vec::new(), Time(0)),
            busy: None,
        }
    }

    /// The segment, its holders or the map may have changed.
    pub fn review(&mut self, id: SegmentId, segments: &Segments, turn: &mut Turn) {
        if let Some(&(keeper, _)) = self.kept.get(&id)
            && !is_of_use(keeper, id, segments, turn)
        {
            self.kept.remove(&id);
            self.free(keeper, vec![id], turn);
        }
        match segments.get(id).is_some_and(|it| it.is_in_log()) && !self.kept.contains_key(&id) {
            true => self.wanted.insert(id),
            false => self.wanted.remove(&id),
        };
    }

    /// A short spell of copies goes first, and many of its segments are soon freed. A long one may follow a
    /// failure, when a loss is likeliest.
    pub fn yield_to_copies(&mut self, has_copies: bool, timing: Timing, now: Time) -> bool {
        let pause = timing.copy_order_kept() / 2;
        self.busy = match self.busy {
            busy if has_copies => Some((busy.map_or(now, |it| it.0), now)),
            busy => busy.filter(|it| now < it.1 + pause),
        };
        self.busy.is_some_and(|it| now < it.0 + pause * 8)
    }

    pub fn ask_some(
        &mut self,
        segments: &Segments,
        placement: &mut Placement,
        timing: Timing,
        turn: &mut Turn,
    ) {
        let (asked, until) = &mut self.asked;
        let has_fifth_node = || turn.map.up().nth(COPIES + 1).is_some();
        if !asked.is_empty() && turn.now < *until || !has_fifth_node() {
            return;
        }
        let in_turn = self
            .wanted
            .range(self.next..)
            .chain(self.wanted.range(..self.next));
        *asked = in_turn.take(BATCH).copied().collect();
        *until = turn.now + timing.copy_order_kept();
        for segment in asked.iter().filter_map(|&id| segments.get(id)) {
            self.next = segment.info.id.next();
            let holders = segment.holders();
            if let Some(holder) = placement.any_of(&holders)
                && let Some(keeper) = placement.any_other(&holders, turn)
            {
                let order = KeepDirectory {
                    log: self.log,
                    segment: segment.info,
                    master: self.master,
                    keeper: keeper.addr,
                    bytes: Bytes::new(),
                };
                turn.out
                    .send(holder.addr, ToBackup::KeepDirectory(order.into()));
            }
        }
    }

    /// `id` is the segment whose directory the report is about.
    pub fn reported(
        &mut self,
        id: SegmentId,
        report: CopyReport,
        segments: &Segments,
        turn: &mut Turn,
    ) {
        let keeper = turn.map.alive(report.backup, report.incarnation);
        if let Some(keeper) = keeper.map(BackupId::of)
            && report.outcome == CopyOutcome::Held
        {
            self.asked.0.retain(|&other| other != id);
            if !self.adopt(id, (keeper, report.stamp), segments, turn) {
                self.free(keeper, vec![id], turn);
            }
        }
    }

    /// Takes back what a restarted keeper still has, replaces what it has lost, and frees the rest.
    pub fn reconcile(&mut self, inventory: &Inventory, segments: &Segments, turn: &mut Turn) {
        let Some(keeper) = turn
            .map
            .alive(inventory.backup, inventory.incarnation)
            .map(BackupId::of)
        else {
            return;
        };
        let (mut sound, mut spare) = (BTreeSet::new(), Vec::new());
        for file in &inventory.directories {
            let Some(id) = file.segment.id.described() else {
                continue;
            };
            if file.state != ReplicaState::Damaged
                && self.adopt(id, (keeper, inventory.stamp), segments, turn)
            {
                sound.insert(id);
            } else {
                spare.push(id);
            }
        }
        let lost = self.kept.extract_if(.., |id, &mut (by, since)| {
            by == keeper && since < inventory.stamp && !sound.contains(id)
        });
        self.wanted.extend(lost.map(|(id, _)| id));
        if !spare.is_empty() {
            self.free(keeper, spare, turn);
        }
    }

    /// Returns whether this is now the segment's keeper.
    fn adopt(
        &mut self,
        id: SegmentId,
        (keeper, stamp): (BackupId, u64),
        segments: &Segments,
        turn: &mut Turn,
    ) -> bool {
        self.review(id, segments, turn);
        if is_of_use(keeper, id, segments, turn) && self.wanted.remove(&id) {
            self.kept.insert(id, (keeper, stamp));
        }
        self.kept.get(&id).is_some_and(|&(by, _)| by == keeper)
    }

    fn free(&self, keeper: BackupId, ids: Vec<SegmentId>, turn: &mut Turn) {
        if keeper.is_alive(turn.map) {
            let free = ToBackup::Free {
                log: self.log,
                segments: ids.into_iter().map(SegmentId::directory).collect(),
                stamp: None,
            };
            turn.out.send(keeper.addr, free);
        }
    }
}

fn is_of_use(keeper: BackupId, id: SegmentId, segments: &Segments, turn: &Turn) -> bool {
    keeper.keeps_replicas(turn.map)
        && segments
            .get(id)
            .is_some_and(|it| !it.holders().contains(&keeper))
}
