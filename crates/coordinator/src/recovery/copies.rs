//! Keeping three copies of a dead log: of its end before that is recorded (rule 5), and of all its
//! segments for as long as it is a source (rule 15).

use super::View;
use super::replica_map::{Answer, ReplicaMap};
use crate::Turn;
use bytes::Bytes;
use scatterback_probes::Mark;
use scatterback_protocol::map::Duty;
use scatterback_protocol::message::{
    CopyOrder, CopyOutcome, CopyReport, Origin, Purpose, ToBackup,
};
use scatterback_protocol::segment::{Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::{COPIES, LogId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

const REPAIRS_MAX: usize = 16;

pub struct Copies {
    log: LogId,
    transfers: Vec<Transfer>,
    /// Backups that have failed at a copy, and until when they get no other.
    resting: BTreeMap<NodeId, Time>,
    /// Those whose own disk was at fault.
    cannot_store: BTreeSet<NodeId>,
    repair_at: Time,
}

struct Transfer {
    order: CopyOrder,
    node: NodeId,
    incarnation: LogId,
    started: Time,
    repeat_at: Time,
    heard: Time,
}

/// One segment that should have three copies. The end counts only with its digest.
struct Wanted {
    segment: SegmentInfo,
    digest: Bytes,
    purpose: Purpose,
}

impl Copies {
    pub fn new(log: LogId) -> Copies {
        Copies {
            log,
            transfers: Vec::new(),
            resting: BTreeMap::new(),
            cannot_store: BTreeSet::new(),
            repair_at: Time(0),
        }
    }

    /// Returns whether the end is on three machines, or on two if no other can take it.
    pub fn replicate_end(
        &mut self,
        (head, digest): (SegmentInfo, Bytes),
        backups: &[NodeId],
        declared: Time,
        replica_map: &ReplicaMap,
        view: View,
        turn: &mut Turn,
    ) -> bool {
        let wanted = Wanted {
            segment: head,
            digest,
            purpose: Purpose::End,
        };
        self.transfers
            .retain(|transfer| transfer.order.segment == head);
        let held_on = wanted.machines(replica_map, view);
        let others = || {
            view.state
                .map
                .up()
                .filter(|member| !held_on.contains(member.profile.machine.as_str()))
        };
        // Never one: the loss of a single disk must cost nothing.
        let no_more_can_be_had = others().all(|member| self.cannot_store.contains(&member.id));
        if held_on.len() >= COPIES || held_on.len() == COPIES - 1 && no_more_can_be_had {
            return true;
        }
        // The head's own backups very likely have it, and are about to say so.
        let is_expected =
            |&node: &NodeId| !replica_map.has_answered(node) && !view.detector.is_in_doubt(node);
        if turn.now >= declared + turn.config.timing.renewal() || !backups.iter().any(is_expected) {
            Mark::EndCopied.hit();
            self.start(&wanted, replica_map, view, turn);
            self.send_orders(replica_map, turn);
        }
        false
    }

    pub fn repair(
        &mut self,
        end: Option<(SegmentInfo, Bytes)>,
        segments: impl Iterator<Item = SegmentInfo>,
        replica_map: &ReplicaMap,
        view: View,
        turn: &mut Turn,
    ) {
        if turn.now < self.repair_at && self.transfers.is_empty() {
            return;
        }
        self.repair_at = turn.now + turn.config.timing.silence();
        for (segment, digest) in end
            .into_iter()
            .chain(segments.map(|segment| (segment, Bytes::new())))
        {
            if self.transfers.len() < REPAIRS_MAX
                && self.start(
                    &Wanted {
                        segment,
                        digest,
                        purpose: Purpose::Repair,
                    },
                    replica_map,
                    view,
                    turn,
                )
            {
                Mark::SourceRepaired.hit();
            }
        }
        self.send_orders(replica_map, turn);
    }

    /// Returns whether a transfer has ended.
    pub fn reported(
        &mut self,
        report: CopyReport,
        replica_map: &mut ReplicaMap,
        turn: &Turn,
    ) -> bool {
        let is_it = |transfer: &Transfer| {
            (transfer.incarnation, transfer.order.segment) == (report.incarnation, report.segment)
        };
        let Some(place) = self.transfers.iter().position(is_it) else {
            return false;
        };
        let has_digest = !self.transfers[place].order.digest.is_empty();
        match report.outcome {
            CopyOutcome::Working => self.transfers[place].heard = turn.now,
            CopyOutcome::Held
                if replica_map
                    .answer(report.backup)
                    .is_some_and(|answer| answer.incarnation == report.incarnation) =>
            {
                replica_map.add(
                    report.backup,
                    report.stamp,
                    Replica {
                        segment: report.segment,
                        state: ReplicaState::Copy,
                        has_digest,
                    },
                );
            }
            _ => drop(
                self.resting
                    .insert(report.backup, turn.now + turn.config.timing.retry()),
            ),
        }
        if report.outcome == CopyOutcome::CannotStore {
            self.cannot_store.insert(report.backup);
        }
        let has_ended = report.outcome != CopyOutcome::Working;
        if has_ended {
            self.transfers.remove(place);
        }
        has_ended
    }

    /// Returns whether it started a transfer.
    fn start(
        &mut self,
        wanted: &Wanted,
        replica_map: &ReplicaMap,
        view: View,
        turn: &mut Turn,
    ) -> bool {
        let mut taken = wanted.machines(replica_map, view);
        let mut lacking = COPIES.saturating_sub(taken.len());
        for transfer in self
            .transfers
            .iter()
            .filter(|transfer| transfer.order.segment == wanted.segment)
        {
            taken.insert(machine(transfer.node, view));
            // A whole recovery waits for its end, so a slow copy of that gets a rival.
            let is_slow = wanted.purpose == Purpose::End
                && turn.now >= transfer.started + turn.config.timing.silence();
            lacking = lacking.saturating_sub(usize::from(!is_slow || taken.len() > COPIES + 1));
        }
        let before = self.transfers.len();
        for _ in 0..lacking {
            let is_fit = |answer: &&Answer| {
                let is_rested = self
                    .resting
                    .get(&answer.node)
                    .is_none_or(|&until| turn.now >= until);
                is_rested
                    && !view.detector.is_in_doubt(answer.node)
                    && !taken.contains(machine(answer.node, view))
            };
            let origin = turn
                .rng
                .choose_multiple(replica_map.holders(wanted.segment), 1)
                .pop();
            let stays =
                |answer: &&Answer| view.state.map.members[&answer.node].duty != Duty::Draining;
            let target = turn
                .rng
                .choose_multiple(replica_map.answers().filter(is_fit).filter(stays), 1)
                .pop();
            let target = target.or_else(|| replica_map.answers().find(is_fit));
            let Some(((origin, _), target)) = origin.zip(target) else {
                break;
            };
            taken.insert(machine(target.node, view));
            let Wanted {
                segment, purpose, ..
            } = *wanted;
            let order = CopyOrder {
                log: self.log,
                segment,
                from: Origin::Backup(origin.addr),
                purpose,
                digest: wanted.digest.clone(),
            };
            self.transfers.push(Transfer {
                order,
                node: target.node,
                incarnation: target.incarnation,
                started: turn.now,
                repeat_at: turn.now,
                heard: turn.now,
            });
        }
        self.transfers.len() > before
    }

    fn send_orders(&mut self, replica_map: &ReplicaMap, turn: &mut Turn) {
        let timing = turn.config.timing;
        self.transfers.retain_mut(|transfer| {
            let Some(target) = replica_map
                .answer(transfer.node)
                .filter(|answer| answer.incarnation == transfer.incarnation)
            else {
                return false;
            };
            if turn.now >= transfer.repeat_at {
                transfer.repeat_at = turn.now + timing.retry();
                turn.out
                    .send(target.addr, ToBackup::Copy(transfer.order.clone()));
            }
            turn.now < transfer.heard + timing.heartbeat()
        });
    }
}

impl Wanted {
    fn machines<'a>(&self, replica_map: &ReplicaMap, view: View<'a>) -> BTreeSet<&'a str> {
        let holders = replica_map
            .holders(self.segment)
            .filter(|(_, replica)| replica.has_digest || self.digest.is_empty());
        holders
            .map(|(answer, _)| machine(answer.node, view))
            .collect()
    }
}

fn machine<'a>(node: NodeId, view: View<'a>) -> &'a str {
    &view.state.map.members[&node].profile.machine
}
