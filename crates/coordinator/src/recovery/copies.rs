//! Keeps three copies of a dead log: of its end before that is recorded
//! (rule: end-recorded-first), and of all its segments for as long as it is a source
//! (rule: replicas-are-rechecked).

use super::replica_map::{Answer, ReplicaMap};
use crate::Turn;
use crate::view::View;
use bytes::Bytes;
use scatterback_probes::Mark;
use scatterback_protocol::copies::{BackupId, Transfer, Transfers};
use scatterback_protocol::map::site::Site;
use scatterback_protocol::map::{Duty, Member};
use scatterback_protocol::message::{CopyOrder, CopyOutcome, CopyReport, Origin, Purpose};
use scatterback_protocol::segment::{Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::{COPIES, LogId, NodeId, Penalties, Retry, Time};
use std::collections::{BTreeMap, BTreeSet};

const REPAIRS_MAX: usize = 16;

/// By their names, and where they stand.
type Machines<'a> = BTreeMap<&'a str, Site<&'a str>>;

pub struct Copies {
    log: LogId,
    transfers: Transfers,
    /// Backups that have just failed at a copy.
    failed: Penalties<NodeId>,
    /// Those whose own disk was at fault.
    cannot_store: BTreeSet<NodeId>,
    next_repairs: Retry,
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
            transfers: Transfers::default(),
            failed: Penalties::default(),
            cannot_store: BTreeSet::new(),
            next_repairs: Retry::default(),
        }
    }

    pub fn is_under_way(&self) -> bool {
        self.transfers.count() > 0
    }

    /// Returns whether the end is on three machines, or on two if no other can take it. If the digest is empty,
    /// each copier fetches it.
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
            .cancel(|transfer| transfer.order.segment != head);
        let held_on = wanted.machines(replica_map, view);
        let others = || {
            view.state
                .map
                .up()
                .filter(|member| !held_on.contains_key(member.profile.machine.as_str()))
        };
        // Never one: the loss of a single disk must cost nothing.
        let no_more_can_be_had =
            others().all(|it| it.is_disk_failed || self.cannot_store.contains(&it.id));
        if held_on.len() >= COPIES || held_on.len() == COPIES - 1 && no_more_can_be_had {
            return true;
        }
        if !awaits_any(backups, declared, replica_map, view, turn) {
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
        let is_due = self
            .next_repairs
            .fire(turn.now, turn.config.timing.source_repair());
        if !is_due && self.transfers.count() == 0 {
            return;
        }
        for (segment, digest) in end
            .into_iter()
            .chain(segments.map(|segment| (segment, Bytes::new())))
        {
            if self.transfers.count() < REPAIRS_MAX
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
        let Some(transfer) = self.transfers.reported(&report, turn.now) else {
            return false;
        };
        let answer = replica_map.answer(report.backup);
        if report.outcome == CopyOutcome::Held
            && answer.is_some_and(|it| it.incarnation == report.incarnation)
        {
            let replica = Replica {
                segment: report.segment,
                state: ReplicaState::Copy,
                has_digest: transfer.order.needs_digest(),
                is_replacement: false,
                is_made_as_copy: false,
            };
            replica_map.add(report.backup, report.stamp, replica);
        } else {
            self.failed.penalize(
                report.backup,
                turn.now,
                turn.config.timing.avoid_failed_copier(),
            );
        }
        if report.outcome == CopyOutcome::CannotStore {
            self.cannot_store.insert(report.backup);
        }
        true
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
        let skips_rests = lacking > 1;
        for transfer in self
            .transfers
            .of(wanted.segment.id)
            .filter(|transfer| transfer.order.segment == wanted.segment)
        {
            taken.extend([place_of(transfer.target.node, view)]);
            // A whole recovery waits for its end, so a slow copy of that gets a rival.
            let is_slow = wanted.purpose == Purpose::End
                && turn.now >= transfer.started + turn.config.timing.end_copy_hedge();
            lacking = lacking.saturating_sub(usize::from(!is_slow || taken.len() > COPIES + 1));
        }
        let before = self.transfers.count();
        for _ in 0..lacking {
            let is_fit = |answer: &&Answer| {
                !self.failed.is_avoided(&answer.node, turn.now)
                    && !answer.is_disk_failed
                    && !view.detector.is_in_doubt(answer.node)
                    && !taken.contains_key(machine(answer.node, view))
            };
            let lacks_digest = wanted.purpose == Purpose::End && wanted.digest.is_empty();
            let holders = || {
                let holders = replica_map.holders(wanted.segment);
                holders.filter(move |(_, replica)| replica.has_digest || !lacks_digest)
            };
            let sound = || holders().filter(|(answer, _)| !answer.is_disk_failed);
            // A rival that reads from the same disk would only slow the copy that it is to overtake.
            let readers = |answer: &Answer| {
                let reads = |it: &&Transfer| matches!(it.order.from, Origin::Backup(addr) if addr == answer.addr);
                self.transfers.of(wanted.segment.id).filter(reads).count()
            };
            let fewest = sound().map(|(answer, _)| readers(answer)).min();
            let sound = sound().filter(|(answer, _)| Some(readers(answer)) == fewest);
            let origin = turn.rng.choose_multiple(sound, 1).pop();
            let origin = origin.or_else(|| turn.rng.choose_multiple(holders(), 1).pop());
            let stays =
                |answer: &&Answer| view.state.map.members[&answer.node].duty != Duty::Draining;
            let staying = replica_map.answers().filter(is_fit).filter(stays);
            let staying = in_emptiest_racks(staying.collect(), &taken, view);
            let target = turn.rng.choose_multiple(staying, 1).pop();
            // Nor is a draining backup chosen merely because it was quicker to answer the seal.
            let is_awaited = |member: &Member| {
                member.duty != Duty::Draining
                    && !member.is_disk_failed
                    && !view.detector.is_in_doubt(member.id)
                    && !taken.contains_key(machine(member.id, view))
                    && replica_map.answers().all(|it| it.node != member.id)
            };
            let last_resort = || {
                let answer = replica_map.answers().find(is_fit);
                answer.filter(|_| !view.state.map.up().any(is_awaited))
            };
            let target = target.or_else(last_resort);
            let Some(((origin, _), target)) = origin.zip(target) else {
                break;
            };
            taken.extend([place_of(target.node, view)]);
            let Wanted {
                segment, purpose, ..
            } = *wanted;
            let order = CopyOrder {
                log: self.log,
                segment,
                from: Origin::Backup(origin.addr),
                purpose,
                digest: wanted.digest.clone(),
                is_urgent: false,
                skips_rests,
                twin: None,
            };
            let Answer {
                node,
                incarnation,
                addr,
                ..
            } = *target;
            self.transfers.start(
                order,
                BackupId {
                    node,
                    incarnation,
                    addr,
                },
                turn.now,
            );
        }
        self.transfers.count() > before
    }

    fn send_orders(&mut self, replica_map: &ReplicaMap, turn: &mut Turn) {
        let (now, timing) = (turn.now, turn.config.timing);
        self.transfers.cancel(|transfer| {
            let answer = replica_map.answer(transfer.target.node);
            answer
                .is_none_or(|it| it.incarnation != transfer.target.incarnation || it.is_disk_failed)
                || transfer.is_unanswered(now, timing)
        });
        self.transfers.send_orders(now, timing, turn.out);
    }
}

/// Whether one of the end's own backups is about to answer. It very likely has a copy.
fn awaits_any(
    backups: &[NodeId],
    declared: Time,
    replica_map: &ReplicaMap,
    view: View,
    turn: &Turn,
) -> bool {
    let is_expected =
        |&node: &NodeId| !replica_map.has_answered(node) && !view.detector.is_in_doubt(node);
    turn.now < declared + turn.config.timing.renewal() && backups.iter().any(is_expected)
}

impl Wanted {
    fn machines<'a>(&self, replica_map: &ReplicaMap, view: View<'a>) -> Machines<'a> {
        let holders = replica_map
            .holders(self.segment)
            .filter(|(answer, _)| !answer.is_disk_failed)
            .filter(|(_, replica)| {
                replica.has_digest || self.digest.is_empty() && self.purpose != Purpose::End
            });
        holders
            .map(|(answer, _)| place_of(answer.node, view))
            .collect()
    }
}

/// Those of these backups whose zones and racks have the fewest of the `taken` machines.
fn in_emptiest_racks<'a>(
    mut backups: Vec<&'a Answer>,
    taken: &Machines,
    view: View,
) -> Vec<&'a Answer> {
    let crowding = |backup: &&Answer| {
        let site = view.state.map.members[&backup.node].profile.site();
        taken
            .values()
            .map(|other| other.crowding(site))
            .sum::<usize>()
    };
    let least = backups.iter().map(crowding).min();
    backups.retain(|backup| Some(crowding(backup)) == least);
    backups
}

fn place_of<'a>(node: NodeId, view: View<'a>) -> (&'a str, Site<&'a str>) {
    let profile = &view.state.map.members[&node].profile;
    (&profile.machine, profile.site())
}

fn machine<'a>(node: NodeId, view: View<'a>) -> &'a str {
    &view.state.map.members[&node].profile.machine
}
