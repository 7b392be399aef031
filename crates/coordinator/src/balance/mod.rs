//! Decides which slots should move between live masters: off nodes that are leaving, back to those
//! that return (a *failback*), and from full or busy nodes to others.
//!
//! The coordinator knows only each node's totals. It picks a *donor* by those, asks it for the load
//! of each slot and whom it reaches, and decides when that *offer* comes. A node takes one move at
//! a time, and a move lasts until its entries have three new copies, so the disks' lowest priority
//! sets the pace.
//!
//! | module | what it owns |
//! |---|---|
//! | [`survey`], [`freshness`] | each node's load, and whether its figures can be believed yet |
//! | [`load`] | the decision whether a node should give slots away, and how many |
//! | [`selection`] | the decision which slots those are |
//! | [`preferred_owners`] | whose slots they were, for when a node returns |
//! | [`failback`] | returning them before they have been copied |
//! | [`returns`] | returning them to a node that was wrongly declared dead, and still has them |
//! | [`reserve`] | how far each master may grow, so that there is room for dead masters' data |

mod failback;
mod freshness;
mod load;
mod preferred_owners;
mod reserve;
mod returns;
mod selection;
mod survey;

pub use reserve::Reserve;

use crate::Turn;
use crate::assignment::Assigner;
use crate::membership::Detector;
use crate::recovery::Recoveries;
use crate::store::{State, Store};
use crate::view::View;
use failback::EarlyFailback;
use freshness::Freshness;
use load::{ClusterLoad, MOVES_PER_LEAVER_MAX, NodeLoad, Reason};
use preferred_owners::PreferredOwners;
use returns::Returns;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Assignment, ClusterMap, Source};
use scatterback_protocol::message::{SlotLoad, ToNode};
use scatterback_protocol::{AssignmentId, LogId, NodeId, Penalties, SlotRange};
use selection::{Holdings, Quota};
use std::collections::BTreeSet;

/// So many donors are asked at a time, and each is told of so many targets. That bounds the work of a
/// turn. Nothing bounds the moves that are under way, since each pair of nodes brings its own disks.
const ASKED_MAX: usize = 16;

/// The other parts that the balancer reads.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub detector: &'a Detector,
    pub recoveries: &'a Recoveries,
    pub assigner: &'a Assigner,
}

/// A donor's answer.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    pub log: LogId,
    pub loads: &'a [SlotLoad],
    /// The logs of the possible targets that have just answered the donor.
    pub reached: &'a [LogId],
}

#[derive(Default)]
pub struct Balancer {
    owners: PreferredOwners,
    freshness: Freshness,
    returns: Returns,
    /// A donor that was asked, or had nothing to give, is left alone for a while.
    resting: Penalties<NodeId>,
    /// The nodes that have got slots back since no master was last overloaded.
    refilled: BTreeSet<NodeId>,
}

impl Balancer {
    /// Returns the nodes whose figures do not yet show the end of their last move.
    pub fn follow_map(&mut self, draft: &State, detector: &Detector, turn: &Turn) -> Vec<NodeId> {
        self.owners.follow_map(&draft.map, turn.now);
        self.freshness.still_stale(detector)
    }

    /// The next write to the store ends moves in which these nodes had a part.
    pub fn moves_end(&mut self, nodes: Vec<NodeId>, draft: &State) {
        self.freshness.moves_end(nodes, draft.counter + 1);
    }

    pub fn lacks_figures_of_movers(&self, view: View) -> bool {
        self.freshness.lacks_figures(view)
    }

    /// Asks the nodes that have most to give for their offers.
    pub fn ask_donors(&mut self, store: &Store, inputs: Inputs, turn: &mut Turn) {
        let Some(cluster) = self.survey(store, inputs, |_| true, turn) else {
            return;
        };
        self.refilled.retain(|_| cluster.has_overload());
        let members = &store.draft().map.members;
        let addr = |node: NodeId| members[&node].profile.peer_addr;
        let stayers = || cluster.nodes().filter(|it| !it.is_leaving);
        if stayers().all(|it| !it.can_take) && stayers().any(|it| it.moves > 0) {
            for leaver in cluster.nodes().filter(|it| it.is_leaving) {
                let (targets, must_wait) = (Vec::new(), !Mutant::LeaverAwaitsNoTurn.is_on());
                (turn.out).send(addr(leaver.node), ToNode::WantLoads { targets, must_wait });
            }
        }
        let rested = (cluster.nodes()).filter(|it| !self.resting.is_avoided(&it.node, turn.now));
        let mut donors: Vec<_> = rested.filter(|it| cluster.reason(it).is_some()).collect();
        donors.sort_by(|one, other| other.excess().total_cmp(&one.excess()));
        // Where slots are large, hundreds of nodes may be above their share and have none to spare.
        donors.sort_by_key(|it| !it.is_leaving && !cluster.is_too_busy(it));
        let targets = cluster
            .nodes()
            .filter(|it| it.can_take && it.excess() < 0.0);
        donors.truncate(targets.count().clamp(1, ASKED_MAX));
        // All are told of the same targets, so there must be enough for the last that answers.
        let leavers = donors.iter().filter(|donor| donor.is_leaving).count();
        let count = ASKED_MAX.max(leavers * MOVES_PER_LEAVER_MAX);
        for donor in donors {
            (self.resting).penalize(donor.node, turn.now, turn.config.timing.donor_rest());
            let targets = cluster.likely_targets(donor, count).into_iter();
            let targets = targets
                .map(|node| (members[&node].log, addr(node)))
                .collect();
            turn.out.send(
                addr(donor.node),
                ToNode::WantLoads {
                    targets,
                    must_wait: false,
                },
            );
        }
    }

    /// Proposes the moves that an offer allows.
    pub fn consider(&mut self, offer: Offer, store: &mut Store, inputs: Inputs, turn: &Turn) {
        // A log that has no min open segment yet cannot be a source.
        let record = store.draft().live_log(offer.log);
        let Some(node) = record
            .filter(|it| it.has_min_open_segment() || Mutant::ReturnFromNewHeir.is_on())
            .map(|it| it.node)
        else {
            return;
        };
        // Its leaving may be committed together with these moves, and then no map would show it with
        // the slots that it had.
        if !store.draft().map.members[&node].is_in_service() {
            self.owners.follow_map(&store.draft().map, turn.now);
        }
        if self.returns.consider(offer, store, inputs, turn)
            || self.fail_back_early(offer, store, inputs, turn)
        {
            return;
        }
        // The donor's figures are those of before these moves, so only a leaver can go round again.
        let is_reached = |target| offer.reached.contains(&target);
        while let Some(cluster) = self.survey(store, inputs, is_reached, turn)
            && let Some(donor) = cluster.of(node)
            && let Some(reason) = cluster.reason(donor)
        {
            // Requests go before memory. Busy slots take their memory along, and while they stay
            // they may grow faster than cold ones can be moved out of their way.
            let is_hot =
                matches!(reason, Reason::Memory | Reason::Requests) && cluster.is_too_busy(donor);
            if is_hot && self.spread_requests(donor, offer, &cluster, store, turn) {
                return;
            }
            match reason {
                Reason::Failback(target) => {
                    return self.fail_back(node, offer, target, store, turn);
                }
                Reason::Requests => return,
                Reason::Memory if self.keeps_slots_for_now(donor, &cluster) => return,
                Reason::Leaving | Reason::Memory => {
                    if !self.give_to_emptiest(donor, offer, &cluster, store) {
                        return;
                    }
                }
            }
        }
        // Another donor may have been quicker, which says nothing against this one.
        self.resting.forgive(&node);
    }

    /// See [`Returns::claimed`].
    pub fn claimed(
        &mut self,
        logs: (LogId, LogId),
        draft: &State,
        inputs: Inputs,
        turn: &mut Turn,
    ) {
        self.returns.claimed(logs, draft, inputs, turn);
    }

    /// Says whether the copying of an assignment that has just been replayed should be put off.
    pub fn plan_failback(
        &self,
        (assignment, source): (AssignmentId, LogId),
        draft: &State,
        inputs: Inputs,
        turn: &Turn,
    ) -> Option<failback::Plan> {
        EarlyFailback::new(draft, inputs, &self.owners, turn.config).plan(assignment, source)
    }

    fn survey(
        &self,
        store: &Store,
        inputs: Inputs,
        is_reached: impl Fn(LogId) -> bool,
        turn: &Turn,
    ) -> Option<ClusterLoad> {
        survey::survey(
            store,
            inputs,
            &self.freshness,
            &self.owners,
            is_reached,
            turn,
        )
    }

    /// Shares keep shifting while a burst of writes is being saved. Slots that have just come back
    /// are not copied once more meanwhile, unless their node is half full.
    fn keeps_slots_for_now(&self, donor: &NodeLoad, cluster: &ClusterLoad) -> bool {
        let has_room = donor.free_bytes as f64 > donor.weight;
        self.refilled.contains(&donor.node) && cluster.has_overload() && has_room
    }

    /// Returns whether the donor has uncopied slots whose preferred owner has returned.
    fn fail_back_early(
        &mut self,
        offer: Offer,
        store: &mut Store,
        inputs: Inputs,
        turn: &Turn,
    ) -> bool {
        let early = EarlyFailback::new(store.draft(), inputs, &self.owners, turn.config);
        let Some((node, assignments)) = early.offered(offer) else {
            return false;
        };
        let cluster = self.survey(store, inputs, |_| true, turn);
        let Some(target) = cluster.as_ref().and_then(|cluster| cluster.of(node)) else {
            return false;
        };
        self.refilled.insert(node);
        // Slots that have no preferred owner any more are copied where they are.
        for too_large in failback::propose(assignments, offer, target, store) {
            self.owners.forget(too_large, node);
        }
        true
    }

    /// Moves slots back to their preferred owner. Busy slots go too, because they were spread well
    /// enough before.
    fn fail_back(
        &mut self,
        donor: NodeId,
        offer: Offer,
        target: NodeLoad,
        store: &mut Store,
        turn: &Turn,
    ) {
        let map = &store.draft().map;
        let displaced = self.displaced(map, offer.log, |node| node == target.node);
        let at_target = self.displaced(map, map.members[&target.node].log, |_| true);
        let weight_max = target.failback_weight_max(!at_target.is_empty());
        let holdings = Holdings::new(map, &displaced, offer.loads, target.node);
        let ranges = holdings.front(weight_max, target.room());
        if ranges.is_empty() {
            // The slots do not fit, and other moves must not wait for them.
            for slots in displaced {
                self.owners.forget(slots, target.node);
            }
            return;
        }
        Mark::SlotsFailedBack.hit();
        self.refilled.insert(target.node);
        self.resting.forgive(&donor);
        self.freshness.requests_shift([donor, target.node], turn);
        propose_move(offer.log, &ranges, target.node, store);
    }

    /// Evens memory out by one move. Returns whether anything moves.
    fn give_to_emptiest(
        &mut self,
        donor: &NodeLoad,
        offer: Offer,
        cluster: &ClusterLoad,
        store: &mut Store,
    ) -> bool {
        let targets = cluster
            .nodes()
            .filter(|it| it.can_take && it.node != donor.node);
        let Some(target) = targets.min_by(|one, other| one.excess().total_cmp(&other.excess()))
        else {
            return false;
        };
        let map = &store.draft().map;
        let choose = |(target, quota): (&NodeLoad, Quota)| {
            let edges = |slots: &[SlotRange]| {
                Holdings::new(map, slots, offer.loads, target.node).edges(quota)
            };
            // Displaced slots go first: they will move again anyway, and then leave no extra range.
            let mut ranges = edges(&self.displaced(map, offer.log, |_| true));
            if ranges.is_empty() {
                ranges = edges(&movable_slots(map, offer.log));
            }
            (!ranges.is_empty()).then_some((ranges, target.node))
        };
        let chosen = choose((target, cluster.quota(donor, target)));
        let Some((ranges, target)) = chosen.or_else(|| choose(cluster.last_resort(donor)?)) else {
            return false;
        };
        self.resting.forgive(&donor.node);
        propose_move(offer.log, &ranges, target, store);
        true
    }

    /// Rates are slow to show the effect of a move, so a busy node gives to all the least busy at
    /// once. Returns whether anything moves.
    fn spread_requests(
        &mut self,
        donor: &NodeLoad,
        offer: Offer,
        cluster: &ClusterLoad,
        store: &mut Store,
        turn: &Turn,
    ) -> bool {
        let is_target = |it: &&NodeLoad| it.can_take && it.knows_requests && it.node != donor.node;
        let mut targets: Vec<_> = cluster.nodes().filter(is_target).collect();
        targets.sort_by(|one, other| one.requests.total_cmp(&other.requests));
        let (mut left, hot) = (donor.requests, cluster.hot_slot());
        let enough = cluster.mean_requests() + f64::from(hot);
        for target in targets.into_iter().take(ASKED_MAX) {
            if left <= enough {
                break;
            }
            let map = &store.draft().map;
            let holdings = Holdings::new(
                map,
                &movable_slots(map, offer.log),
                offer.loads,
                target.node,
            );
            let hottest = |most: f64| holdings.hottest(most as u32, hot / 2, target.room());
            // The target is filled up to the mean. Failing that, it gets one slot that is busier
            // still, if that brings the two nodes closer.
            let half_way = (left - target.requests) / 2.0;
            let mut slots = hottest(half_way.min(enough - target.requests));
            if slots.is_empty() {
                slots.extend(hottest(half_way).into_iter().take(1));
            }
            if !slots.is_empty() {
                let rates = slots.iter().map(|it| f64::from(it.requests_per_second));
                left -= rates.sum::<f64>();
                self.freshness
                    .requests_shift([donor.node, target.node], turn);
                let range = |it: &SlotLoad| SlotRange {
                    first: it.slot,
                    last: it.slot,
                };
                let ranges: Vec<_> = slots.iter().map(range).collect();
                propose_move(offer.log, &ranges, target.node, store);
            }
        }
        left < donor.requests
    }

    /// Those of a log's movable slots whose preferred owner is another node, and `is_wanted`.
    fn displaced(
        &self,
        map: &ClusterMap,
        log: LogId,
        is_wanted: impl Fn(NodeId) -> bool,
    ) -> Vec<SlotRange> {
        movable(map, log)
            .flat_map(|assignment| self.owners.displaced(assignment))
            .filter_map(|(slots, preferred)| is_wanted(preferred).then_some(slots))
            .collect()
    }
}

/// The assignments of this log that are not being taken over.
fn movable(map: &ClusterMap, log: LogId) -> impl Iterator<Item = &Assignment> {
    (map.assignments()).filter(move |it| it.log == log && it.sources.is_empty())
}

fn movable_slots(map: &ClusterMap, log: LogId) -> Vec<SlotRange> {
    movable(map, log).map(|it| it.slots).collect()
}

/// Gives these slots of a donor's log to the target, with that log as their source.
fn propose_move(donor: LogId, ranges: &[SlotRange], target: NodeId, store: &mut Store) {
    Mark::SlotsMoved.hit();
    let epoch = store.next_epoch();
    for range in ranges {
        let overlapping = (store.draft().map.assignments()).filter(|it| it.slots.overlaps(*range));
        for old in Vec::from_iter(overlapping.cloned()) {
            assert!(
                old.log == donor && old.sources.is_empty(),
                "a move's only source holds all that its slots have"
            );
            let slots = SlotRange {
                first: old.slots.first.max(range.first),
                last: old.slots.last.min(range.last),
            };
            tracing::debug!(%slots, from = %donor, to = %target, "moving");
            let source = Source {
                log: donor,
                epoch: old.epoch,
                is_complete: false,
            };
            store.propose_assignment(slots, target, epoch, vec![source]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::duty;
    use crate::testing::{self, Driver, healthy};
    use scatterback_protocol::Time;
    use scatterback_protocol::health::Health;
    use std::collections::BTreeMap;

    /// A node takes no slots until it has been told how far it may grow.
    fn limit_growth(detector: &mut Detector, store: &Store, driver: &mut Driver) {
        let view = View::new(store, detector);
        detector.set_reserve(Reserve::of_cluster(view, &BTreeMap::new(), &driver.config));
        for &node in store.committed().map.members.keys() {
            detector.ping(node, store.committed(), &mut driver.turn());
        }
    }

    /// The first of five nodes leaves, and reaches only these. Each of its slots needs so much of a
    /// node's 1,000 MB.
    fn after_a_leavers_offer(reached: &[LogId], bytes: u64) -> (Balancer, Store) {
        let (mut store, mut driver, log) = (testing::store(5), Driver::new(), LogId(1));
        let mut detector = driver.detector(&store, |node| Health {
            largest_slots: [if node == NodeId(1) { bytes } else { 0 }, 0, 0, 0],
            ..healthy(node)
        });
        let slots = movable_slots(&store.draft().map, log);
        let loads = Vec::from_iter(slots[0].iter().map(|slot| SlotLoad {
            slot,
            bytes,
            requests_per_second: 0,
        }));
        limit_growth(&mut detector, &store, &mut driver);
        duty::let_leave(log, None, &mut store);
        let inputs = Inputs {
            detector: &detector,
            recoveries: &Recoveries::default(),
            assigner: &Assigner::default(),
        };
        let offer = Offer {
            log,
            loads: &loads,
            reached,
        };
        let mut balancer = Balancer::default();
        balancer.consider(offer, &mut store, inputs, &driver.turn());
        (balancer, store)
    }

    fn moves_of_a_leaver(reached: &[LogId], bytes: u64) -> Vec<Assignment> {
        let (_, store) = after_a_leavers_offer(reached, bytes);
        let moving = store
            .draft()
            .map
            .assignments()
            .filter(|it| !it.sources.is_empty());
        moving.cloned().collect()
    }

    #[test]
    fn a_node_whose_leaving_is_committed_with_its_moves_keeps_its_claim_on_the_slots() {
        let (mut balancer, store) = after_a_leavers_offer(&[LogId(3)], 0);
        let map = &store.draft().map;
        balancer.owners.follow_map(map, Time(0));
        let moving = Vec::from_iter(map.assignments().filter(|it| !it.sources.is_empty()));
        assert!(!moving.is_empty());
        for assignment in moving {
            let claims = Vec::from_iter(balancer.owners.displaced(assignment));
            assert_eq!(claims, [(assignment.slots, NodeId(1))]);
        }
    }

    #[test]
    fn slots_that_have_just_come_back_are_not_moved_on_during_an_overload() {
        let moves = |is_refilled: bool, is_overloaded: bool, live_bytes: u64| {
            let (mut store, mut driver, log) = (testing::store(5), Driver::new(), LogId(1));
            let mut detector = driver.detector(&store, |node| Health {
                live_bytes: if node == NodeId(1) { live_bytes } else { 0 },
                is_overloaded: is_overloaded && node == NodeId(2),
                ..healthy(node)
            });
            limit_growth(&mut detector, &store, &mut driver);
            let slots = movable_slots(&store.draft().map, log)[0];
            let loads = Vec::from_iter(slots.iter().map(|slot| SlotLoad {
                slot,
                bytes: live_bytes / slots.count() as u64,
                requests_per_second: 0,
            }));
            let inputs = Inputs {
                detector: &detector,
                recoveries: &Recoveries::default(),
                assigner: &Assigner::default(),
            };
            let (loads, reached) = (&loads, &[LogId(3)]);
            let mut balancer = Balancer::default();
            balancer.refilled.extend(is_refilled.then_some(NodeId(1)));
            let offer = Offer {
                log,
                loads,
                reached,
            };
            balancer.consider(offer, &mut store, inputs, &driver.turn());
            (store.draft().map.assignments()).any(|it| !it.sources.is_empty())
        };
        assert!(!moves(true, true, 200_000_000));
        assert!(moves(false, true, 200_000_000) && moves(true, false, 200_000_000));
        assert!(moves(true, true, 600_000_000));
    }

    #[test]
    fn slots_move_only_to_nodes_that_their_donor_reaches() {
        for reached in [&[][..], &[LogId(3)], &[LogId(2), LogId(5)]] {
            let targets =
                BTreeSet::from_iter(moves_of_a_leaver(reached, 0).iter().map(|it| it.log));
            assert_eq!(Vec::from_iter(targets), reached);
        }
    }

    #[test]
    fn a_leaver_gives_away_any_slot_that_fits_on_another_node() {
        let moved = |bytes| {
            let moves = moves_of_a_leaver(&[LogId(3)], bytes);
            moves.iter().map(|it| it.slots.count()).sum::<usize>()
        };
        assert_eq!([moved(600_000_000), moved(1_100_000_000)], [1, 0]);
    }

    /// Each node has 16 slots with data, whose bytes and requests `load` gives, and 1,000 MB of memory.
    /// Returns the nodes that are taking slots after all have made an offer.
    fn takers(nodes: u32, load: fn(u32) -> (u64, u32)) -> BTreeSet<NodeId> {
        let (mut store, mut driver) = (testing::store(nodes), Driver::new());
        let mut detector = driver.detector(&store, |node| Health {
            live_bytes: load(node.0).0 * 16,
            largest_slots: [load(node.0).0; 4],
            requests_per_second: u64::from(load(node.0).1) * 16,
            ..healthy(node)
        });
        limit_growth(&mut detector, &store, &mut driver);
        let inputs = Inputs {
            detector: &detector,
            recoveries: &Recoveries::default(),
            assigner: &Assigner::default(),
        };
        let (mut balancer, mut takers) = (Balancer::default(), BTreeSet::new());
        let reached = &Vec::from_iter((1..=nodes.into()).map(LogId));
        for &log in reached {
            let (bytes, requests_per_second) = load(log.0 as u32);
            let slots = movable_slots(&store.draft().map, log)[0].iter().take(16);
            let loads = &Vec::from_iter(slots.map(|slot| SlotLoad {
                slot,
                bytes,
                requests_per_second,
            }));
            balancer.consider(
                Offer {
                    log,
                    loads,
                    reached,
                },
                &mut store,
                inputs,
                &driver.turn(),
            );
            let owners = loads
                .iter()
                .filter_map(|it| store.draft().map.assignment_of(it.slot));
            takers.extend(owners.filter(|it| it.log != log).map(|it| it.node));
        }
        takers
    }

    #[test]
    fn a_busy_node_is_relieved_although_its_slots_are_large_and_the_others_nearly_full() {
        let load = |node| (56_000_000, if node == 1 { 1000 } else { 0 });
        assert_eq!(takers(6, load).len(), 5);
    }

    #[test]
    fn all_new_nodes_take_slots_at_once() {
        let load = |node| (if node <= 40 { 50_000_000 } else { 0 }, 0);
        assert_eq!(takers(80, load).len(), 40);
    }

    #[test]
    fn where_nodes_have_few_slots_an_ordinary_one_is_not_too_busy_to_move() {
        let load = |node| {
            if node < 20 {
                (50_000_000, 1000)
            } else {
                (0, 0)
            }
        };
        assert_eq!(takers(20, load), [NodeId(20)].into());
    }
}
