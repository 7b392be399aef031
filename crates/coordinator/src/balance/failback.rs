//! Early failback: returning a dead node's slots to it before their recovery masters have copied
//! them.
//!
//! A dead log keeps its three replicas for as long as it is a source, so copying it is not urgent.
//! If the node returns within seconds, that copy would be made for nothing. So the coordinator has
//! the recovery masters put it off, and then moves each whole assignment back with the dead log
//! still as a source. See `journal/fewer-bytes.md`.

use super::load::{MOVE_BYTES_MAX, NodeLoad};
use super::preferred_owners::PreferredOwners;
use super::survey::awaits_walks;
use super::{Inputs, Offer};
use crate::Config;
use crate::store::{State, Store};
use scatterback_probes::Mark;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{Assignment, Member, Source};
use scatterback_protocol::message::{ToMaster, ToNode};
use scatterback_protocol::{Addr, AssignmentId, LogId, NodeId, SlotRange};
use std::collections::BTreeSet;
use std::time::Duration;

/// A node that has returned takes slots from so many logs at once.
const DONORS_MAX: usize = 2;

/// Finds the assignments that can fail back early.
pub struct EarlyFailback<'a> {
    draft: &'a State,
    inputs: Inputs<'a>,
    owners: &'a PreferredOwners,
    config: &'a Config,
    may_rebalance: bool,
}

/// What the owner of a replayed assignment should do about copying it.
pub struct Plan {
    /// The assignment's only source.
    pub source: LogId,
    /// Until how long after the death the copying should wait. None if it should not.
    pub delay: Option<Duration>,
    assignment: AssignmentId,
    owner: Addr,
    /// The preferred owner, if it could take the slots now.
    target: Option<(LogId, Addr)>,
}

impl<'a> EarlyFailback<'a> {
    pub fn new(
        draft: &'a State,
        inputs: Inputs<'a>,
        owners: &'a PreferredOwners,
        config: &'a Config,
    ) -> EarlyFailback<'a> {
        EarlyFailback {
            draft,
            inputs,
            owners,
            config,
            may_rebalance: config.rebalance && !awaits_walks(&draft.map, inputs.detector),
        }
    }

    /// The assignment's owner has said that it has replayed this source.
    pub fn plan(&self, id: AssignmentId, source: LogId) -> Option<Plan> {
        let (map, timing) = (&self.draft.map, self.config.timing);
        let slots = self.inputs.recoveries.get(source)?.slots_of(id)?;
        let assignment = map.assignment_of(slots.first).filter(|it| it.id == id)?;
        let (owner, [source]) = (map.owner(assignment)?, &assignment.sources[..]) else {
            return None;
        };
        let preferred = self.destination(assignment);
        let target = preferred.filter(|member| self.may_take(member));
        let for_failback = preferred.map(|member| match member.up {
            true => timing.copy_delay_once_back(),
            false => timing.copy_delay(),
        });
        let for_lender = self
            .wait_for_lender(source.log)
            .filter(|_| owner.is_in_service());
        // A dead log takes room on the disks until the last of its slots has been copied.
        let has_room = !map.up().any(|member| member.is_disk_low);
        Some(Plan {
            source: source.log,
            delay: for_failback.filter(|_| has_room).max(for_lender),
            assignment: id,
            owner: owner.profile.peer_addr,
            target: target.map(|member| (member.log, member.profile.peer_addr)),
        })
    }

    /// One preferred owner that the offer's master reaches, and the assignments that could go to
    /// it.
    pub fn offered(&self, offer: Offer) -> Option<(NodeId, Vec<Assignment>)> {
        let owned = self
            .draft
            .map
            .assignments()
            .filter(|it| it.log == offer.log);
        let mut movable = owned
            .filter_map(|it| Some((it, self.destination(it)?)))
            .filter(|(_, target)| self.may_take(target) && offer.reached.contains(&target.log))
            .peekable();
        let node = movable.peek()?.1.id;
        let to_that_node = movable.filter(|(_, target)| target.id == node);
        Some((node, to_that_node.map(|(it, _)| it.clone()).collect()))
    }

    /// If this log's master lent its slots: until how long after its death they may yet return to its memory.
    fn wait_for_lender(&self, log: LogId) -> Option<Duration> {
        let lender = self
            .draft
            .map
            .members
            .get(&self.draft.logs.get(&log)?.node)?;
        if lender.log == log {
            return Some(lender.lends_for()? + self.config.timing.copy_delay());
        }
        let health = self.inputs.detector.health(lender.id);
        let may_have_them = lender.up && health.is_none_or(|it| it.has_dormant_slots);
        // Failback would have them wait for a woken master, if a scan did not hold it up.
        let is_woken = health.is_some() && self.config.rebalance && !self.may_rebalance;
        let load_time = lender.load_time.or(is_woken.then_some(Duration::ZERO));
        Some(load_time.filter(|_| may_have_them)? + self.config.timing.copy_delay_once_back())
    }

    fn may_take(&self, target: &Member) -> bool {
        let owned = self
            .draft
            .map
            .assignments()
            .filter(|it| it.log == target.log);
        let sources = owned.filter_map(|it| Some(it.sources.last()?.log));
        let donors = sources.filter(|&log| self.draft.live_log(log).is_some());
        let health = self.inputs.detector.health(target.id);
        target.up
            && health.is_some_and(|it| !it.is_overloaded && !it.has_dormant_slots)
            && self.inputs.detector.takes_slots(target.id)
            && BTreeSet::from_iter(donors).len() < DONORS_MAX
    }

    /// The node to which all of this assignment could go uncopied. Its owner must have replayed it,
    /// from one dead log. A longer chain of sources is copied at once.
    fn destination(&self, assignment: &Assignment) -> Option<&'a Member> {
        let map = &self.draft.map;
        let [source] = assignment.sources[..] else {
            return None;
        };
        let recovery = self.inputs.recoveries.get(source.log)?;
        let (slots, preferred) = self.owners.displaced(assignment).next()?;
        let (owner, preferred) = (map.owner(assignment)?, map.members.get(&preferred)?);
        let both_stay = owner.is_in_service() && preferred.is_in_service();
        // A node that is short of memory needs the balancer, which waits for recoveries to end.
        let health = self.inputs.detector.health(owner.id);
        let has_slack = health.is_some_and(|it| it.free_bytes() >= it.capacity_bytes / 8);
        let is_ready = recovery.has_replayed(assignment.id) && slots == assignment.slots;
        (self.may_rebalance && is_ready && both_stay && has_slack).then_some(preferred)
    }
}

impl Plan {
    /// Has the owner put off its copying for this long, and offer the slots if they could go now.
    pub fn tell_owner(self, time: Duration, out: &mut Outbox) {
        let assignment = self.assignment;
        out.send(self.owner, ToMaster::Postpone { assignment, time });
        if let Some(target) = self.target.filter(|_| !time.is_zero()) {
            let targets = vec![target];
            out.send(
                self.owner,
                ToNode::WantLoads {
                    targets,
                    must_wait: false,
                },
            );
        }
    }
}

/// Proposes to move as many of these assignments to the target as make one move. Returns the slots
/// that would not fit even alone, and so must stay.
pub fn propose(
    assignments: Vec<Assignment>,
    offer: Offer,
    target: &NodeLoad,
    store: &mut Store,
) -> Vec<SlotRange> {
    let (epoch, mut moved_bytes, mut too_large) = (store.next_epoch(), 0, Vec::new());
    for old in assignments {
        let loads = offer.loads.iter().filter(|it| old.slots.contains(it.slot));
        let bytes = loads.fold(moved_bytes, |sum: u64, load| sum.saturating_add(load.bytes));
        if target.is_crowded() || bytes > target.room() {
            too_large.extend((moved_bytes == 0).then_some(old.slots));
            continue;
        }
        Mark::SlotsFailedBackUncopied.hit();
        let recovery_master = Source {
            log: old.log,
            epoch: old.epoch,
            is_complete: true,
        };
        let sources = vec![old.sources[0], recovery_master];
        store.propose_assignment(old.slots, target.node, epoch, sources);
        moved_bytes = bytes;
        if moved_bytes >= MOVE_BYTES_MAX {
            break;
        }
    }
    too_large
}
