//! New owners for *orphans*, the assignments whose master is dead, and for the assignments that
//! their owner cannot replay. Either way the old owner's log becomes one more source.
//!
//! | module | what it owns |
//! |---|---|
//! | [`outage`] | whether orphans should wait for their own nodes to return |
//! | [`handover`] | assignments that their owners cannot replay, and where those may go |
//! | [`relief`] | slots that have piled up on the last nodes to die, and where they belong |
//! | [`heirless`] | orphans that every node is a source of, and how one gets a new log for them |
//! | [`sizes`] | how much memory slots will need, and how much each node will have left |
//! | [`partition`], [`division`] | cutting slots up among new owners, and proposing the result |
//! | [`wills`], [`succession`] | naming standing heirs, and giving them their shares |
//! | [`source_drops`] | the end of a takeover, when its owner has its own copies |

mod division;
mod handover;
mod heirless;
mod outage;
mod partition;
mod relief;
mod sizes;
mod source_drops;
mod succession;
mod wills;

pub use source_drops::SourceDrops;
pub use wills::{Record as WillRecord, Wills};

use crate::Turn;
use crate::membership::{Detector, Membership};
use crate::recovery::Recoveries;
use crate::store::{State, Store};
use crate::view::View;
use division::Division;
use handover::Complaints;
use heirless::Heirless;
use outage::OutageWatch;
use partition::{Candidate, Fit};
use scatterback_probes::Mutant;
use scatterback_protocol::map::{Assignment, Member};
use scatterback_protocol::{AssignmentId, LogId, NodeId, Time, Timing};
use sizes::{Estimator, Forecast};
use std::collections::{BTreeMap, BTreeSet};

/// In an outage with more dead logs than this, their orphans are looked at only once a tick.
const ORPHANED_LOGS_PER_TURN_MAX: usize = 16;
/// An owner complains of all its assignments, but gets the memory back of those that it hands on,
/// and may then finish the others. So only this many of them go in one tick.
const HANDOVERS_PER_OWNER_MAX: usize = 4;

/// The other parts that the assigner reads.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub detector: &'a Detector,
    pub recoveries: &'a Recoveries,
    pub membership: &'a Membership,
}

#[derive(Default)]
pub struct Assigner {
    /// The dead logs that have orphans, and since when.
    orphaned: BTreeMap<LogId, Time>,
    outage: OutageWatch,
    complaints: Complaints,
    /// How much each owner that is being relieved has yet to hand on.
    overflows: BTreeMap<NodeId, u64>,
    heirless: Heirless,
    forecast: Forecast,
    pub wills: Wills,
}

impl Assigner {
    pub fn follow_map(&mut self, draft: &State, turn: &Turn) {
        let map = &draft.map;
        let orphans = map.assignments().filter(|it| map.owner(it).is_none());
        let since = |log| self.orphaned.get(&log).copied().unwrap_or(turn.now);
        self.orphaned = orphans.map(|it| (it.log, since(it.log))).collect();

        let takeovers = map.assignments().filter(|it| !it.sources.is_empty());
        let takeovers: BTreeSet<AssignmentId> = takeovers.map(|it| it.id).collect();
        self.forecast.retain(&takeovers);
        self.complaints.retain(&takeovers);
        if self.orphaned.is_empty() {
            self.outage.end_if(|watch| !watch.holds_slots_back(turn));
        }
    }

    pub fn note_join(&mut self, node: NodeId, turn: &Turn) {
        self.outage.note_join(node, turn);
    }

    /// Whether most of the cluster went down, and a node has just joined again.
    pub fn nodes_are_returning(&self, turn: &Turn) -> bool {
        self.outage.nodes_are_returning(turn)
    }

    /// The master of `log` has said that it cannot replay this assignment.
    pub fn note_complaint(&mut self, log: LogId, assignment: AssignmentId, turn: &Turn) {
        self.complaints.note(log, assignment, turn);
    }

    /// Whether the assignment's owner cannot replay it and it could not be handed on, or no node can
    /// inherit it. Other moves may make room for it, so they do not wait for it.
    pub fn is_stranded(&self, assignment: AssignmentId, turn: &Turn) -> bool {
        self.complaints.is_recent(assignment, turn) || self.heirless.contains(assignment)
    }

    /// The log whose slots are to move away, so that its node can inherit orphans with a new one.
    pub fn vacating(&self) -> Option<LogId> {
        self.heirless.vacating()
    }

    /// Returns that log once it is to be declared dead.
    pub fn review_heirless(&mut self, draft: &State, inputs: Inputs, turn: &Turn) -> Option<LogId> {
        if self.orphaned.is_empty() && self.vacating().is_none() {
            return None;
        }
        self.heirless.review(draft, inputs.detector, turn)
    }

    /// What takeovers will add to the live bytes that each node last reported.
    pub fn incoming_bytes(&mut self, draft: &State, inputs: Inputs) -> BTreeMap<NodeId, u64> {
        self.forecast.incoming_bytes(Estimator::new(draft, inputs))
    }

    /// Proposes new owners for the orphans that have nothing more to wait for.
    pub fn assign_orphans(
        &mut self,
        is_tick: bool,
        store: &mut Store,
        inputs: Inputs,
        turn: &mut Turn,
    ) {
        // An outage is over once every slot has an owner that answers. The next nodes to die must
        // not be waited for.
        let draft = store.draft();
        let answers = |member: &Member| inputs.detector.is_responsive(member.id);
        (self.outage)
            .end_if(|_| is_tick && self.orphaned.is_empty() && draft.map.up().all(answers));
        if self.orphaned.is_empty() {
            return;
        }
        let are_many = self.orphaned.len() > ORPHANED_LOGS_PER_TURN_MAX;
        if are_many && !is_tick && self.outage.holds_slots_back(turn) {
            return;
        }
        let dead_logs = self.orphaned.keys().copied();
        let is_outage = (self.outage).review(dead_logs, store.draft(), inputs.detector, turn);
        let orphans = self.ready_orphans(is_tick, is_outage, store, inputs, turn);
        if orphans.is_empty() {
            return;
        }
        let mut free = (self.forecast).free_bytes(Estimator::new(store.draft(), inputs));
        for (log, orphans) in orphans {
            if is_outage {
                let are_returning = self.outage.nodes_are_returning(turn);
                if relief::send_home((orphans, are_returning), &mut free, store, inputs, turn) {
                    self.orphaned.remove(&log);
                }
                continue;
            }
            let dead = store.draft().map.members[&store.draft().logs[&log].node].clone();
            // Warm heirs gain nothing while the end is lacking, so the sizes then decide alone.
            let has_end = inputs
                .recoveries
                .get(log)
                .is_some_and(|it| !it.is_unproven());
            let will = self.wills.get(log).filter(|_| has_end);
            let divisions = will.and_then(|it| {
                succession::by_will(&it.will, &dead, &orphans, &free, store, inputs, turn)
            });
            if let Some(divisions) = divisions {
                (divisions.into_iter()).for_each(|it| it.propose(&mut free, store));
                self.orphaned.remove(&log);
                continue;
            }
            // Each orphan may have heirs of its own, although no node can inherit them all.
            let groups = match eligible_nodes(&dead, &orphans, store, inputs)[..] {
                [] if is_tick => by_live_sources(orphans, store.draft()),
                _ => vec![orphans],
            };
            let mut are_all_assigned = true;
            for orphans in groups {
                let nodes = eligible_nodes(&dead, &orphans, store, inputs);
                if nodes.is_empty() {
                    are_all_assigned = false;
                    continue;
                }
                let candidates = free.candidates(nodes, turn.rng);
                let division = divide_orphans(&dead, orphans, candidates, store.draft(), inputs);
                division.propose(&mut free, store);
            }
            if are_all_assigned {
                self.orphaned.remove(&log);
            }
        }
    }

    /// Hands on some of the assignments that were complained of since the last tick, or cannot possibly fit.
    pub fn answer_complaints(&mut self, store: &mut Store, inputs: Inputs, turn: &mut Turn) {
        let complaints = self.complaints.take_sample(turn.rng);
        let mut overflows = BTreeMap::new();
        if turn.is_due(Timing::retry) {
            let incoming = self.incoming_bytes(store.draft(), inputs);
            self.overflows = relief::overflows(&incoming, &self.overflows, inputs);
            overflows.clone_from(&self.overflows);
        }
        if complaints.is_empty() && overflows.is_empty() {
            return;
        }
        let mut free = (self.forecast).free_bytes(Estimator::new(store.draft(), inputs));
        if !overflows.is_empty() {
            relief::relieve(overflows, &mut free, store, inputs);
        }
        let mut handed_on = BTreeMap::<LogId, usize>::new();
        for (log, assignment) in complaints {
            let count = handed_on.entry(log).or_default();
            if *count < HANDOVERS_PER_OWNER_MAX
                && let Some(division) = handover::plan(log, assignment, &free, store, inputs, turn)
            {
                *count += 1;
                division.propose(&mut free, store);
            }
        }
    }

    /// The orphans that can be given away now, by their dead logs.
    fn ready_orphans(
        &self,
        is_tick: bool,
        is_outage: bool,
        store: &Store,
        inputs: Inputs,
        turn: &Turn,
    ) -> BTreeMap<LogId, Vec<Assignment>> {
        let draft = store.draft();
        let has_returned = |node| inputs.detector.is_responsive(node);
        let mut may_go_home = BTreeSet::new();
        if is_outage && is_tick {
            let is_home_back = |it: &&Assignment| has_returned(relief::home_of(it, draft));
            may_go_home.extend(
                draft
                    .map
                    .assignments()
                    .filter(is_home_back)
                    .map(|it| it.log),
            );
        }
        let is_ready = |&(&log, &since): &(&LogId, &Time)| {
            let death_is_recorded = store.committed().live_log(log).is_none();
            let has_returned = || has_returned(draft.logs[&log].node);
            if is_outage {
                return death_is_recorded && (has_returned() || may_go_home.contains(&log));
            }
            // The sizes come with a digest. Without any the slots still need an owner, to say why
            // they are unavailable.
            let has_waited = is_tick && turn.now >= since + turn.config.timing.failure_timeout;
            death_is_recorded
                && (has_waited || Estimator::new(draft, inputs).knows_sizes(log))
                && (!Mutant::AwaitTheDead.is_on() || has_returned())
        };
        let ready = self.orphaned.iter().filter(is_ready);
        let mut orphans: BTreeMap<_, _> = ready.map(|(&log, _)| (log, Vec::new())).collect();
        if !orphans.is_empty() {
            for assignment in draft.map.assignments() {
                if let Some(orphans) = orphans.get_mut(&assignment.log) {
                    orphans.push(assignment.clone());
                }
            }
        }
        orphans
    }
}

/// Puts together the orphans that have the same living sources.
fn by_live_sources(orphans: Vec<Assignment>, draft: &State) -> Vec<Vec<Assignment>> {
    let mut groups = BTreeMap::<BTreeSet<LogId>, Vec<Assignment>>::new();
    for orphan in orphans {
        let sources = orphan.sources.iter().map(|source| source.log);
        let live = sources.filter(|&log| draft.live_log(log).is_some());
        groups.entry(live.collect()).or_default().push(orphan);
    }
    groups.into_values().collect()
}

/// The nodes that may inherit these orphans of `dead`.
fn eligible_nodes(
    dead: &Member,
    orphans: &[Assignment],
    store: &Store,
    inputs: Inputs,
) -> Vec<NodeId> {
    let mut eligible: Vec<&Member> = store.draft().map.up().collect();
    // A master that is migrating these slots still has them under their old assignment.
    let sources = orphans.iter().flat_map(|assignment| &assignment.sources);
    let sources: BTreeSet<LogId> = sources.map(|source| source.log).collect();
    let view = View::new(store, inputs.detector);
    eligible.retain(|member| view.is_available(member) && !sources.contains(&member.log));
    let is_last_resort = |member: &&Member| {
        // The dead node's neighbours may be just as dead, and not be missed yet.
        let is_neighbour = member.profile.machine == dead.profile.machine && !dead.up;
        is_neighbour || !member.is_in_service() || inputs.membership.may_be_cut_off(member.id)
    };
    if !eligible.iter().all(is_last_resort) {
        eligible.retain(|member| !is_last_resort(member));
    }
    eligible.into_iter().map(|member| member.id).collect()
}

/// The rest of a dead node's rack may be just as dead, and not be missed yet. So may the few nodes
/// that have not answered the seal. They get none of the slots, provided that the others have room.
fn divide_orphans(
    dead: &Member,
    orphans: Vec<Assignment>,
    candidates: Vec<Candidate>,
    draft: &State,
    inputs: Inputs,
) -> Division {
    let estimator = Estimator::new(draft, inputs);
    let is_outside = |candidate: &&Candidate| {
        let profile = &draft.map.members[&candidate.node].profile;
        !profile.shares_rack_with(&dead.profile)
    };
    let outside: Vec<Candidate> = candidates.iter().filter(is_outside).copied().collect();
    let outside = match dead.up || outside.is_empty() {
        true => candidates.clone(),
        false => outside,
    };
    let log = orphans[0].log;
    let has_answered = |it: &Candidate| inputs.recoveries.has_answered(log, it.node) == Some(true);
    let answered = Vec::from_iter(outside.iter().copied().filter(has_answered));
    let are_most = have_most_answered(log, outside.iter().map(|it| it.node), inputs);
    let choices = are_most.then_some(answered).into_iter().chain([outside]);
    for preferred in choices.filter(|it| it.len() < candidates.len()) {
        let division = Division::new(orphans.clone(), preferred, estimator);
        if division.fit() == Fit::All {
            return division;
        }
    }
    Division::new(orphans, candidates, estimator)
}

/// Of those among these nodes that were asked to seal the log. If most are silent they are only slow, and the first few
/// must not get everything.
fn have_most_answered(log: LogId, nodes: impl Iterator<Item = NodeId>, inputs: Inputs) -> bool {
    let asked = nodes.filter_map(|it| inputs.recoveries.has_answered(log, it));
    let (answered, silent): (Vec<bool>, Vec<bool>) = asked.partition(|&it| it);
    answered.len() > silent.len() && !Mutant::HeirsUnheard.is_on()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};

    /// The assignments with sources that there are a failure timeout after these of six nodes die.
    fn after_deaths(nodes: &[u32]) -> Vec<Assignment> {
        let (mut store, mut driver) = (testing::store(6), Driver::new());
        nodes
            .iter()
            .for_each(|&node| testing::kill(&mut store, node));
        testing::commit(&mut store);
        let inputs = Inputs {
            detector: &driver.detector(&store, healthy),
            recoveries: &Recoveries::default(),
            membership: &Membership::default(),
        };
        let mut assigner = Assigner::default();
        assigner.follow_map(store.draft(), &driver.turn());
        assigner.assign_orphans(true, &mut store, inputs, &mut driver.turn());
        assert!(store.next_write().is_empty(), "they wait for a digest");

        driver.now = driver.now + driver.config.timing.failure_timeout;
        assigner.assign_orphans(true, &mut store, inputs, &mut driver.turn());
        let assignments = store.draft().map.assignments().cloned();
        assignments.filter(|it| !it.sources.is_empty()).collect()
    }

    #[test]
    fn orphans_go_to_live_nodes_with_the_dead_log_as_their_source() {
        let inherited = after_deaths(&[1]);
        assert_eq!(
            inherited.iter().map(|it| it.slots.count()).sum::<usize>(),
            16_384 / 6
        );
        for assignment in inherited {
            assert_ne!(assignment.node, NodeId(1));
            assert!(matches!(assignment.sources[..], [source] if source.log == LogId(1)));
        }
    }

    #[test]
    fn orphans_wait_for_their_nodes_when_most_have_died() {
        assert_ne!(after_deaths(&[1, 2, 3]), []);
        assert_eq!(after_deaths(&[1, 2, 3, 4]), []);
    }

    #[test]
    fn slots_that_every_survivor_has_handed_on_do_not_hold_up_their_owners_others() {
        let (mut store, mut driver) = (testing::store(6), Driver::new());
        let source = |number| scatterback_protocol::map::Source {
            log: LogId(number),
            epoch: AssignmentId(number as _),
            is_complete: false,
        };
        // Node 1 has died, and its slots have gone through all the others to node 6.
        let slots = store.draft().map.assignments().next().unwrap().slots;
        testing::kill(&mut store, 1);
        let epoch = store.next_epoch();
        store.propose_assignment(slots, NodeId(6), epoch, (1..=5).map(source).collect());
        testing::kill(&mut store, 6);
        testing::commit(&mut store);
        let inputs = Inputs {
            detector: &driver.detector(&store, healthy),
            recoveries: &Recoveries::default(),
            membership: &Membership::default(),
        };
        let mut assigner = Assigner::default();
        assigner.follow_map(store.draft(), &driver.turn());
        driver.now = driver.now + driver.config.timing.failure_timeout;
        assigner.assign_orphans(true, &mut store, inputs, &mut driver.turn());
        let map = &store.draft().map;
        let orphans = map.assignments().filter(|it| map.owner(it).is_none());
        assert_eq!(Vec::from_iter(orphans.map(|it| it.slots)), [slots]);
    }
}
