//! Answering the new owners. Each keeps saying what it lacks, and is told what the log consists of,
//! or why it cannot be had.

use super::{Recovery, View};
use crate::Turn;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::{Addr, AssignmentId, SegmentId, Slot, SlotRange};
use std::collections::BTreeSet;

/// What a live assignment that has this log as a source was last told, or has said.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecoveryMaster {
    Untold,
    Told,
    ToldIncomplete,
    Replayed,
}

impl Recovery {
    /// `segments` is None if the owner has no manifest yet.
    pub(super) fn lacking(
        &mut self,
        owner: Addr,
        assignment: AssignmentId,
        segments: Option<Vec<SegmentId>>,
        replayed: bool,
        view: View,
        turn: &mut Turn,
    ) {
        let Some(recovery_master) = self.recovery_masters.get(&assignment).copied() else {
            return;
        };
        if replayed {
            self.recovery_masters
                .insert(assignment, RecoveryMaster::Replayed);
            if self
                .recovery_masters
                .values()
                .all(|&recovery_master| recovery_master == RecoveryMaster::Replayed)
            {
                self.report.replayed = Some(turn.now - self.declared);
            }
            return;
        }
        let Some(reading) = &mut self.reading else {
            return self.send_incomplete(owner, assignment, view, turn);
        };
        let missing: BTreeSet<SegmentId> = reading
            .missing()
            .map(|segment| segment.id)
            .filter(|_| !Mutant::IgnoreMissingSegments.is_on())
            .collect();
        let has_manifest = segments.is_some();
        let (is_blocked, is_outdated) = match segments {
            None => (!missing.is_empty(), true),
            Some(lacking) => (
                lacking.iter().any(|id| missing.contains(id)),
                !reading.want(assignment, lacking, turn),
            ),
        };
        if is_blocked {
            if has_manifest {
                Mark::SegmentLostInReplay.hit();
            }
            self.send_incomplete(owner, assignment, view, turn);
        } else if is_outdated || recovery_master == RecoveryMaster::ToldIncomplete {
            self.send_manifest(owner, assignment, turn);
        }
    }

    /// The dead master's process has exited. Owners that were told to wait for its lease are sent
    /// the manifest again.
    pub(super) fn lift_fence(&mut self, view: View, turn: &mut Turn) {
        self.exited = Some(turn.now);
        if self.fence.is_none_or(|fence| fence <= turn.now) {
            return;
        }
        for assignment in self.dependents(view) {
            if let Some(&stage @ (RecoveryMaster::Told | RecoveryMaster::Replayed)) =
                self.recovery_masters.get(&assignment.id)
                && let Some(owner) = view.state.map.owner(assignment)
                && self.is_complete()
            {
                self.send_manifest(owner.profile.peer_addr, assignment.id, turn);
                self.recovery_masters.insert(assignment.id, stage);
            }
        }
    }

    fn is_complete(&self) -> bool {
        let reading = self.reading.as_ref();
        reading.is_some_and(|reading| reading.missing().next().is_none())
    }

    pub(super) fn send_manifest(&mut self, owner: Addr, assignment: AssignmentId, turn: &mut Turn) {
        let (Some(reading), Some(fence)) = (&mut self.reading, self.fence) else {
            return;
        };
        let fence = self.exited.map_or(fence, |exited| exited.min(fence));
        reading.expect_answer(assignment, turn);
        let is_left_out = |id| {
            Mutant::IgnoreMissingSegments.is_on()
                && reading.missing().any(|missing| missing.id == id)
        };
        let segments = reading
            .segments()
            .filter(|segment| !is_left_out(segment.id))
            .map(|segment| (segment.id, segment.highest_seq))
            .collect();
        let slots: Vec<Slot> = reading.slots_for(owner).flat_map(SlotRange::iter).collect();
        let sizes = slots
            .into_iter()
            .filter_map(|slot| Some((slot, self.size_of(slot)?)))
            .collect();
        turn.out.send(
            owner,
            ToMaster::Manifest {
                source: self.log,
                segments,
                fence: fence - turn.now,
                sizes,
            },
        );
        self.recovery_masters
            .insert(assignment, RecoveryMaster::Told);
        self.report.fenced = Some(fence - self.declared);
    }

    fn send_incomplete(
        &mut self,
        owner: Addr,
        assignment: AssignmentId,
        view: View,
        turn: &mut Turn,
    ) {
        let Some(incomplete) = self.incomplete(view, turn) else {
            return;
        };
        Mark::LogIncomplete.hit();
        let what = match incomplete.missing_segments.len() {
            0 if incomplete.awaits_confirmation => "its end awaits `confirm-disks`".to_owned(),
            0 => "its end cannot be proven".to_owned(),
            count => format!("{count} of its segments cannot be found"),
        };
        let why = format!(
            "log {} of dead master {} is incomplete: {what}; see `scatterback status`",
            self.log, incomplete.node
        );
        turn.out.send(
            owner,
            ToMaster::Incomplete {
                source: self.log,
                why,
            },
        );
        self.recovery_masters
            .insert(assignment, RecoveryMaster::ToldIncomplete);
    }
}
