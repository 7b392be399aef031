//! Hands on an assignment whose owner cannot replay it, because the owner is out of memory or
//! cannot reach a live source. Others take over, and the old owner migrates to them what it has.

use super::Inputs;
use super::division::Division;
use super::partition::Fit;
use super::sizes::{Estimator, FreeBytes};
use crate::Turn;
use crate::store::{State, Store};
use crate::view::View;
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{Assignment, Duty, Member, Source};
use scatterback_protocol::{AssignmentId, LogId, Time};
use std::collections::{BTreeMap, BTreeSet};

const COMPLAINTS_PER_TICK_MAX: usize = 64;
/// Each handover adds a live source, and with this many there are no more. So slots cannot go round
/// for ever.
const LIVE_SOURCES_MAX: usize = 12;
/// After this many, slots go only to nodes that have [`AMPLE_ROOM_PARTS`] free. Several recoveries
/// at once can use up all moves among nearly full nodes, before the dead ones have returned empty.
const TIGHT_HANDOVERS_MAX: usize = 6;
/// Ample room is one part in this many of a node's capacity.
const AMPLE_ROOM_PARTS: u64 = 8;
/// Slots are handed on although only some of them fit, but not so often that the rest would have no
/// move left for when there is room.
const PARTIAL_HANDOVERS_MAX: usize = 2;

/// The assignments whose owners have said that they cannot replay them.
#[derive(Default)]
pub struct Complaints {
    last_heard: BTreeMap<AssignmentId, Time>,
    /// The complaints since the last tick. Those that a tick does not get to will be repeated.
    unanswered: BTreeSet<(LogId, AssignmentId)>,
}

impl Complaints {
    pub fn note(&mut self, log: LogId, assignment: AssignmentId, turn: &Turn) {
        self.last_heard.insert(assignment, turn.now);
        self.unanswered.insert((log, assignment));
    }

    pub fn retain(&mut self, takeovers: &BTreeSet<AssignmentId>) {
        self.last_heard.retain(|id, _| takeovers.contains(id));
    }

    pub fn is_recent(&self, assignment: AssignmentId, turn: &Turn) -> bool {
        let heard = self.last_heard.get(&assignment);
        heard.is_some_and(|&at| turn.now < at + turn.config.timing.heartbeat())
    }

    /// Returns as many unanswered complaints as one tick has time for, and forgets the others.
    pub fn take_sample(&mut self, rng: &mut fastrand::Rng) -> Vec<(LogId, AssignmentId)> {
        let mut complaints = Vec::from_iter(std::mem::take(&mut self.unanswered));
        rng.shuffle(&mut complaints);
        complaints.truncate(COMPLAINTS_PER_TICK_MAX);
        complaints
    }
}

/// What a handover must achieve. The more an assignment has had, the surer the next must be.
#[derive(Debug, PartialEq, Eq)]
enum Demand {
    SomeSlotsFit,
    AllSlotsFit,
    AllFitInAmpleRoom,
}

impl Demand {
    /// None if the assignment may not be handed on again.
    fn after(live_sources: usize) -> Option<Demand> {
        match live_sources {
            ..PARTIAL_HANDOVERS_MAX => Some(Demand::SomeSlotsFit),
            PARTIAL_HANDOVERS_MAX..TIGHT_HANDOVERS_MAX => Some(Demand::AllSlotsFit),
            TIGHT_HANDOVERS_MAX..LIVE_SOURCES_MAX => Some(Demand::AllFitInAmpleRoom),
            LIVE_SOURCES_MAX.. => None,
        }
    }

    fn is_met_by(&self, fit: Fit) -> bool {
        fit == Fit::All || fit == Fit::Some && *self == Demand::SomeSlotsFit
    }
}

/// None if the assignment cannot be handed on now.
fn demand_of(assignment: &Assignment, draft: &State, inputs: Inputs) -> Option<Demand> {
    (draft.live_log(assignment.log)).filter(|it| it.has_min_open_segment())?;
    let is_live = |source: &&Source| draft.live_log(source.log).is_some();
    let (live, dead): (Vec<&Source>, Vec<_>) = assignment.sources.iter().partition(is_live);
    let are_sizes_known = dead.iter().all(|it| inputs.recoveries.has_digest(it.log));
    Demand::after(live.len()).filter(|_| !assignment.sources.is_empty() && are_sizes_known)
}

/// Whether it can be handed on, and would have most of its handovers left.
pub fn is_cheap(assignment: &Assignment, draft: &State, inputs: Inputs) -> bool {
    demand_of(assignment, draft, inputs) == Some(Demand::SomeSlotsFit)
}

pub fn may_take(member: &Member, assignment: &Assignment, view: View) -> bool {
    member.is_trusted() && could_take(member, assignment, view)
}

/// The same, but it may be shunned.
fn could_take(member: &Member, assignment: &Assignment, view: View) -> bool {
    let holds_the_slots =
        member.log == assignment.log || assignment.sources.iter().any(|it| it.log == member.log);
    // Nearly full disks refuse its writes, and stay so until somebody has replayed and copied these slots.
    let is_fit = |it: Health| {
        it.takes_writes || !it.is_cut_off && view.state.map.up().any(|it| it.is_disk_low)
    };
    !holds_the_slots
        && member.duty == Duty::Full
        && view.is_available(member)
        && (view.detector.health(member.id)).is_some_and(is_fit)
}

/// Finds new owners for this assignment of `log`, if any would do better.
pub fn plan(
    log: LogId,
    id: AssignmentId,
    free: &FreeBytes,
    store: &Store,
    inputs: Inputs,
    turn: &mut Turn,
) -> Option<Division> {
    let (draft, view) = (store.draft(), View::new(store, inputs.detector));
    let assignment = (draft.map.assignments()).find(|it| (it.log, it.id) == (log, id))?;
    let demand = demand_of(assignment, draft, inputs)?;
    let health = |node| inputs.detector.health(node);
    // A shunned node is the last resort, but serves the slots better than nobody.
    [true, false].into_iter().find_map(|are_trusted| {
        let is_eligible = |member: &&Member| {
            member.is_trusted() == are_trusted && could_take(member, assignment, view)
        };
        let nodes = draft.map.up().filter(is_eligible).map(|it| it.id).collect();
        let mut candidates = free.candidates(nodes, turn.rng);
        if demand == Demand::AllFitInAmpleRoom {
            candidates.retain(|it| {
                let ample = health(it.node).map(|health| health.capacity_bytes / AMPLE_ROOM_PARTS);
                ample.is_some_and(|ample| it.free_bytes >= ample)
            });
        }
        if (assignment.sources.iter()).all(|it| draft.live_log(it.log).is_some()) {
            // What a live source has is not known, but a move is small.
            let emptiest = candidates.into_iter().max_by_key(|it| it.free_bytes);
            candidates = Vec::from_iter(emptiest.filter(|it| it.free_bytes > 0));
        }
        if candidates.is_empty() {
            return None;
        }
        let (old, slots) = (vec![assignment.clone()], assignment.slots);
        let division = Division::new(old, candidates, Estimator::new(draft, inputs));
        demand.is_met_by(division.fit()).then(|| {
            tracing::warn!(%log, %slots, "an owner cannot replay its slots; handing them on");
            division
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::assignment::sizes::Forecast;
    use crate::testing::{self, Driver, healthy};
    use scatterback_protocol::NodeId;
    use scatterback_protocol::map::{Fault, Trust};

    #[test]
    fn a_shunned_node_takes_slots_that_no_other_has_room_for() {
        let (mut driver, mut store) = (Driver::new(), testing::store(5));
        let moved = store.draft().map.assignments().next().unwrap().clone();
        let source = Source {
            log: moved.log,
            epoch: moved.epoch,
            is_complete: false,
        };
        let epoch = store.next_epoch();
        store.propose_assignment(moved.slots, NodeId(2), epoch, vec![source]);
        store.propose_member(Member {
            trust: Trust {
                shunned_for: Some(Fault::FallsSilent),
                strikes: 3,
            },
            ..testing::member(3)
        });
        testing::commit(&mut store);
        let health = |node| match node {
            NodeId(3) => healthy(node),
            _ => scatterback_protocol::health::Health {
                capacity_bytes: 0,
                ..healthy(node)
            },
        };
        let inputs = Inputs {
            detector: &driver.detector(&store, health),
            recoveries: &Default::default(),
            membership: &Default::default(),
        };
        let free = Forecast::default().free_bytes(Estimator::new(store.draft(), inputs));
        let id = store.draft().map.assignments().next().unwrap().id;
        assert!(plan(LogId(2), id, &free, &store, inputs, &mut driver.turn()).is_some());
    }

    #[test]
    fn each_handover_must_be_surer_than_the_last() {
        for (live_sources, fit, is_made) in [
            (0, Fit::None, false),
            (1, Fit::Some, true),
            (2, Fit::Some, false),
            (2, Fit::All, true),
            (11, Fit::All, true),
            (12, Fit::All, false),
        ] {
            let is_met = Demand::after(live_sources).is_some_and(|it| it.is_met_by(fit));
            assert_eq!(is_met, is_made, "{live_sources} sources, {fit:?}");
        }
    }
}
