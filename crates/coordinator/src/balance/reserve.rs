//! How far each master's data may grow, so that there is always room for dead masters' data
//! (rule: room-for-failures).
//!
//! The others have room for some masters' data when all the free memory, those masters' included,
//! is at least those masters' capacity. So that much is held back, and each node holds back the
//! same share of what it has free. Slots cannot be divided, which adds three things
//! ([`scatterback_protocol::room`]):
//!
//! - Each node holds back one grain more, since up to that much of its room may be of no use. But a node
//!   with hardly more than that holds back nothing, as long as the others have room to spare.
//! - The few emptiest nodes keep room for the largest slots. The balancer keeps them that empty.
//! - A master with one of those slots grows only as far as that slot would still fit.
//!
//! A master is told how much its clients may add, and not how much it may hold. Otherwise the room
//! that slots leave behind when they move would be filled again, although they take as much
//! elsewhere. See `journal/full-memory.md`.
//!
//! A node that restarts, pauses or fails takes its memory away for a while, and its data may be held twice. That
//! uses the reserve, and is no reason to hold back more. So each node keeps the allowance that it had before.

use crate::view::View;
use crate::{Config, Turn};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{Duty, Member};
use scatterback_protocol::room::{self, Budget};
use scatterback_protocol::{LogId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// The room that is kept for a large slot exceeds it by one part in this many, so that it can grow.
const LARGE_SLOT_MARGIN: u64 = 16;
/// A node is of little use to a recovery if it has less than one part in this many of a grain to offer.
const EXCUSED_BELOW: u64 = 4;

pub struct Reserve {
    /// The figures that all this goes by.
    healths: BTreeMap<LogId, Health>,
    grain_bytes: u64,
    /// The share of its free memory, beyond the grain, that each node holds back.
    share: f64,
    /// Those that hold back neither. Among 1,000 nodes a grain is 6% of each, and few need room for one.
    excused: BTreeSet<LogId>,
    /// What some nodes keep free for others' large slots.
    kept_bytes: BTreeMap<LogId, u64>,
    /// How much the masters of those slots may hold in all.
    live_bytes_max: BTreeMap<LogId, u64>,
    /// What each node's clients may add. While nodes are away, that is what is left from before.
    allowances: BTreeMap<NodeId, Allowance>,
    /// The same by log, while nodes are away only.
    carried_bytes: BTreeMap<LogId, u64>,
    /// The last absence shows in the figures until then.
    absence_ends: Time,
}

/// Clients could add so many bytes when the log had grown by so many.
#[derive(Clone, Copy)]
struct Allowance {
    bytes: u64,
    log: LogId,
    grown_bytes: i64,
}

/// One limit, in the terms of two of a master's figures.
#[derive(Clone, Copy)]
pub struct Limit {
    pub live_bytes_max: u64,
    pub grown_bytes_max: i64,
}

impl Reserve {
    /// The reserve for the nodes that have reported. `incoming` is what takeovers have yet to bring
    /// each of them.
    pub fn of_cluster(view: View, incoming: &BTreeMap<NodeId, u64>, config: &Config) -> Reserve {
        let map = &view.state.map;
        let heard = map.up().filter_map(|member| {
            let mut health = view.detector.health(member.id)?;
            // What a master has wholly replayed is in its figures, and may have shrunk since.
            if health.slots_waiting > 0 || health.map_version < map.version {
                let incoming = incoming.get(&member.id).copied().unwrap_or(0);
                health.live_bytes = health.live_bytes.saturating_add(incoming);
            }
            Some((member, (member.log, health)))
        });
        let (members, heard): (Vec<_>, Vec<_>) = heard.unzip();
        let profiles = || members.iter().map(|it| &it.profile);
        let places = |domain| room::places_by(domain, profiles()).into_values();
        let mut racks = Vec::from_iter(config.absorbed().flat_map(places));
        // A node that is on its way out offers no room, but its own clients may go on writing.
        let (mut offered, mut leaving) = (heard.clone(), BTreeSet::new());
        for (member, (log, health)) in members.iter().zip(&mut offered) {
            if member.duty != Duty::Full {
                health.capacity_bytes = health.live_bytes;
                leaving.insert(*log);
            }
        }
        // One of those that stay has to survive, or no limit could make room.
        let absorb = config
            .absorb
            .min((offered.len() - leaving.len()).saturating_sub(1));
        let stayers_in = |rack: &[usize]| {
            rack.iter()
                .filter(|&&it| members[it].duty == Duty::Full)
                .count()
        };
        racks.retain(|it| stayers_in(it) < offered.len() - leaving.len());
        let mut reserve = Reserve::new(offered, absorb, &racks);
        reserve.excused.retain(|it| !leaving.contains(it));
        reserve.healths.extend(heard);
        reserve
    }

    /// The reserve for any `absorb` of these nodes, or else for any one of these racks or zones, each of
    /// which lists places in `nodes`.
    fn new(nodes: Vec<(LogId, Health)>, absorb: usize, racks: &[Vec<usize>]) -> Reserve {
        let (ids, healths): (Vec<LogId>, Vec<Health>) = nodes.iter().copied().unzip();
        let (mut kept_bytes, mut live_bytes_max) = (BTreeMap::new(), BTreeMap::new());
        for failure in room::failures_to_absorb(&healths, absorb, racks) {
            let mut placed = BTreeMap::<LogId, u64>::new();
            for slot in failure.placements {
                if let Some(to) = slot.to {
                    let sum = placed.entry(ids[to]).or_default();
                    *sum = sum.saturating_add(slot.bytes);
                    let kept = kept_bytes.entry(ids[to]).or_default();
                    *kept = sum.saturating_add(*sum / LARGE_SLOT_MARGIN).max(*kept);
                }
                let master = healths[slot.from];
                let live_bytes = master.live_bytes.saturating_sub(master.tombstone_bytes);
                let most = live_bytes.saturating_add(slot.spare_bytes.unwrap_or(0));
                let known = live_bytes_max.entry(ids[slot.from]).or_insert(most);
                *known = most.min(*known);
            }
        }

        let budget = Budget::of(&healths, absorb, racks);
        let mut offers = Vec::from_iter(nodes.iter().map(|(id, it)| (budget.usable(it), *id)));
        offers.retain(|&(usable, _)| usable < budget.grain_bytes / EXCUSED_BELOW);
        offers.sort_unstable();
        // As they grow, so may the grain, which takes from what all others offer.
        let enough = budget.usable_bytes.midpoint(budget.needed_bytes);
        let (mut left, mut excused) = (budget.usable_bytes, BTreeSet::new());
        for (usable, id) in offers {
            if left - usable as f64 > enough {
                left -= usable as f64;
                excused.insert(id);
            }
        }
        Reserve {
            healths: nodes.into_iter().collect(),
            grain_bytes: budget.grain_bytes,
            share: (budget.needed_bytes / left.max(1.0)).min(1.0),
            excused,
            kept_bytes,
            live_bytes_max,
            allowances: BTreeMap::new(),
            carried_bytes: BTreeMap::new(),
            absence_ends: Time(0),
        }
    }

    /// Takes the place of the `last` reserve. It keeps the allowances while nodes are away, unless more have failed
    /// than those left room for. A new coordinator has them from the masters.
    pub fn succeed(&mut self, last: Option<&Reserve>, view: View, turn: &Turn) {
        let map = &view.state.map;
        let is_away = |it: &&Member| {
            (it.duty == Duty::Leaving || !it.up) && view.state.logs.contains_key(&it.log)
        };
        let away = Vec::from_iter(map.members.values().filter(is_away));
        let failed = Vec::from_iter(away.iter().filter(|it| it.duty == Duty::Full));
        let is_one = |domain| {
            let places = room::places_by(domain, failed.iter().map(|it| &it.profile));
            places.values().any(|it| it.len() == failed.len())
        };
        if failed.len() <= turn.config.absorb || turn.config.absorbed().any(is_one) {
            let is_returning = last.is_none_or(|it| turn.now < it.absence_ends)
                && (map.assignments().any(|it| it.is_return())
                    || self.healths.values().any(|it| it.has_dormant_slots));
            self.absence_ends = match is_returning || !away.is_empty() {
                true => turn.now + turn.config.timing.copy_delay(),
                false => last.map_or(Time(0), |it| it.absence_ends),
            };
        }
        if turn.now < self.absence_ends {
            let reported = |&Member { id, log, .. }: &Member| {
                let health = self.healths.get(&log)?;
                let (bytes, grown_bytes) = (health.granted_bytes?, health.grown_bytes);
                Some((
                    id,
                    Allowance {
                        bytes,
                        log,
                        grown_bytes,
                    },
                ))
            };
            self.allowances = match last {
                Some(last) => last.allowances.clone(),
                None => map.up().filter_map(reported).collect(),
            };
        }
        let left_of = |member: &Member| {
            let (it, health) = (
                self.allowances.get(&member.id)?,
                self.healths.get(&member.log)?,
            );
            let used = health.grown_bytes.saturating_sub(it.grown_bytes);
            Some((
                member.id,
                it.bytes as f64
                    - if it.log == member.log {
                        used as f64
                    } else {
                        0.0
                    },
            ))
        };
        // A node that has grown beyond its allowance has used room that the others left unused.
        let left: BTreeMap<NodeId, f64> = map.up().filter_map(left_of).collect();
        let unused: f64 = left.values().map(|it| it.max(0.0)).sum();
        let part = (left.values().sum::<f64>() / unused.max(1.0)).max(0.0);
        for &Member { id, log, .. } in map.up() {
            let Some(&Health { grown_bytes, .. }) = self.healths.get(&log) else {
                continue;
            };
            let carried = left.get(&id).map(|it| (it * part) as u64);
            let most = self.limit_of(log).map_or(0, |it| it.grown_bytes_max);
            let bytes = carried.unwrap_or(most.saturating_sub(grown_bytes).max(0) as u64);
            self.allowances.insert(
                id,
                Allowance {
                    bytes,
                    log,
                    grown_bytes,
                },
            );
            self.carried_bytes.extend(carried.map(|it| (log, it)));
        }
    }

    /// The nodes that may be refusing writes for which there is room again, and should not wait for a heartbeat.
    pub fn relieved_since(&self, last: &Reserve) -> Vec<NodeId> {
        let is_relieved = |(_, it): &(&NodeId, &Allowance)| {
            let has_room = |limit: Limit| limit.grown_bytes_max > it.grown_bytes;
            let [before, now] = [last, self].map(|reserve| reserve.limit_of(it.log).map(has_room));
            (before, now) == (Some(false), Some(true))
        };
        let relieved = self.allowances.iter().filter(is_relieved);
        relieved.map(|it| *it.0).collect()
    }

    pub fn kept_for_large_slots(&self, node: LogId) -> u64 {
        self.kept_bytes.get(&node).copied().unwrap_or(0)
    }

    pub fn limit_of(&self, node: LogId) -> Option<Limit> {
        // Its tombstones will soon be free memory, of which it holds back only the usual share.
        let mut health = *self.healths.get(&node)?;
        health.live_bytes = health.live_bytes.saturating_sub(health.tombstone_bytes);
        let carried = self.carried_bytes.get(&node);
        let carried = carried.map_or(0, |&it| {
            health
                .live_bytes
                .saturating_add(it)
                .min(health.capacity_bytes)
        });
        let live_bytes_max = self.growth_limit(node, health).max(carried);
        let grown_bytes_max = (health.grown_bytes.saturating_add_unsigned(live_bytes_max))
            .saturating_sub_unsigned(health.live_bytes);
        Some(Limit {
            live_bytes_max,
            grown_bytes_max,
        })
    }

    fn growth_limit(&self, node: LogId, health: Health) -> u64 {
        let usable = health.free_bytes().saturating_sub(self.grain_bytes);
        let shared = self
            .grain_bytes
            .saturating_add((usable as f64 * self.share) as u64);
        let shared = if self.excused.contains(&node) {
            0
        } else {
            shared
        };
        let held_back = shared.max(self.kept_for_large_slots(node));
        let most = self.live_bytes_max.get(&node).copied();
        (health.capacity_bytes.saturating_sub(held_back)).min(most.unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;
    use scatterback_protocol::map::Member;
    use scatterback_protocol::room::Failure;
    use scatterback_protocol::slot::SLOT_COUNT;
    use std::cmp::Reverse;

    const CAPACITY: u64 = 100_000;

    /// Lets every node grow, in new slots of this size, until all are refused.
    fn fill(mut nodes: Vec<Health>, slot_bytes: u64, racks: &[Vec<usize>]) -> Vec<Health> {
        loop {
            let named = || (0..).map(LogId).zip(nodes.clone());
            let reserve = Reserve::new(named().collect(), 2, racks);
            let grow = |(node, mut health): (LogId, Health)| {
                if health.live_bytes + slot_bytes <= reserve.growth_limit(node, health) {
                    health.live_bytes += slot_bytes;
                    let [.., smallest] = &mut health.largest_slots;
                    *smallest = slot_bytes.max(*smallest);
                    health.largest_slots.sort_by_key(|&bytes| Reverse(bytes));
                }
                health
            };
            let grown: Vec<Health> = named().map(grow).collect();
            if grown == nodes {
                return nodes;
            }
            nodes = grown;
        }
    }

    #[test]
    fn the_free_memory_of_a_node_that_is_leaving_is_no_room_for_a_failure() {
        let limit_with = |nodes, duty| {
            let (mut store, mut driver) = (testing::store(nodes), testing::Driver::new());
            driver.config.absorb = 2;
            store.propose_member(Member {
                duty,
                ..testing::member(nodes)
            });
            testing::commit(&mut store);
            let detector = driver.detector(&store, testing::healthy);
            let view = View::new(&store, &detector);
            let reserve = Reserve::of_cluster(view, &BTreeMap::new(), driver.turn().config);
            [1, nodes].map(|it| reserve.limit_of(LogId(it.into())).unwrap().live_bytes_max)
        };
        assert_eq!(limit_with(6, Duty::Draining), limit_with(5, Duty::Full));
    }

    /// Six nodes are 60% full. Returns what the first may add before and after so many go down with this duty,
    /// and once it has added a megabyte.
    fn allowances_around_exit(count: u32, duty: Duty, keeps_coordinator: bool) -> [i64; 3] {
        let (mut store, mut driver) = (testing::store(6), testing::Driver::new());
        driver.config.absorb = 2;
        let (mut last, mut granted_bytes) = (None, None);
        [(600, 0), (720, 0), (721, 1)].map(|(live, grown)| {
            let detector = driver.detector(&store, |node| Health {
                live_bytes: live * 1_000_000,
                grown_bytes: grown * 1_000_000,
                granted_bytes: granted_bytes.map(|it: i64| (it - grown * 1_000_000) as u64),
                ..testing::healthy(node)
            });
            let (view, turn) = (View::new(&store, &detector), driver.turn());
            let mut reserve = Reserve::of_cluster(view, &BTreeMap::new(), turn.config);
            reserve.succeed(last.as_ref().filter(|_| keeps_coordinator), view, &turn);
            for node in 7 - count..7 {
                store.propose_member(Member {
                    duty,
                    up: false,
                    ..testing::member(node)
                });
            }
            testing::commit(&mut store);
            let limit = last.insert(reserve).limit_of(LogId(1)).unwrap();
            *granted_bytes.insert(limit.grown_bytes_max) / 1_000_000 - grown
        })
    }

    #[test]
    fn allowances_outlast_restarts_coordinators_and_the_failures_that_they_left_room_for() {
        for keeps_coordinator in [true, false] {
            let around = |count, duty| allowances_around_exit(count, duty, keeps_coordinator);
            assert_eq!(around(1, Duty::Leaving), [66, 66, 65]);
            assert_eq!(around(2, Duty::Full), [66, 66, 65]);
            assert_eq!(around(3, Duty::Full), [66, 0, 0]);
        }
    }

    fn with_one_slot(bytes: u64) -> Health {
        Health {
            largest_slots: [bytes, 0, 0, 0],
            live_bytes: bytes,
            capacity_bytes: CAPACITY,
            ..Health::default()
        }
    }

    fn percent_full(nodes: &[Health]) -> u64 {
        nodes.iter().map(|it| it.live_bytes).sum::<u64>() * 100 / CAPACITY / nodes.len() as u64
    }

    #[test]
    fn no_room_is_kept_for_the_failure_of_all_nodes() {
        let percent = |count| percent_full(&fill(vec![with_one_slot(0); count], 100, &[]));
        assert_eq!([1, 2, 3].map(percent), [100, 49, 33]);
    }

    #[test]
    fn growth_stops_while_whole_slots_still_fit() {
        for (count, slot_bytes, percent_min) in [(8, 100, 74), (8, 9000, 60), (400, 2400, 94)] {
            let nodes = fill(vec![with_one_slot(0); count], slot_bytes, &[]);
            assert!(room::failures_absorbed(&nodes) >= 2, "{nodes:?}");
            assert!(percent_full(&nodes) >= percent_min, "{nodes:?}");
        }
    }

    #[test]
    fn growth_stops_while_the_largest_rack_still_fits() {
        let racks = [0..20, 20..30, 30..40, 40..50, 50..60].map(Vec::from_iter);
        let nodes = fill(vec![with_one_slot(0); 60], 100, &racks);
        let fits = |rack: &Vec<usize>| Failure::of(&nodes, rack.iter()).fits();
        assert!(racks.iter().all(fits), "{nodes:?}");
        assert!(percent_full(&nodes) >= 65, "{nodes:?}");
        let one_rack = [Vec::from_iter(0..8)];
        assert!(percent_full(&fill(vec![with_one_slot(0); 8], 100, &one_rack)) >= 74);
    }

    #[test]
    fn tombstones_make_room_only_while_the_cluster_has_some_to_spare() {
        let allowance = |others: u64| {
            let node = |live_bytes, tombstone_bytes| Health {
                live_bytes,
                tombstone_bytes,
                ..with_one_slot(0)
            };
            let mut nodes = vec![node(others, 0); 8];
            nodes[0] = node(CAPACITY, 5000);
            let reserve = Reserve::new((0..).map(LogId).zip(nodes).collect(), 2, &[]);
            reserve.limit_of(LogId(0)).unwrap().grown_bytes_max
        };
        assert!(allowance(0) > 3000);
        assert_eq!(allowance(CAPACITY * 3 / 4), 0);
    }

    #[test]
    fn only_a_few_nodes_keep_room_for_a_large_slot() {
        let mut nodes = vec![with_one_slot(0); 40];
        nodes[7] = with_one_slot(CAPACITY * 8 / 10);
        let nodes = fill(nodes, 500, &[]);
        assert!(room::failures_absorbed(&nodes) >= 2, "{nodes:?}");
        assert!(percent_full(&nodes) >= 85, "{nodes:?}");
    }

    #[test]
    fn a_slot_grows_only_as_far_as_another_node_has_room() {
        let half_full = Health {
            largest_slots: [100; 4],
            ..with_one_slot(CAPACITY / 2)
        };
        let mut nodes = vec![half_full; 40];
        nodes[0] = with_one_slot(CAPACITY * 4 / 10);
        let reserve = Reserve::new((0..).map(LogId).zip(nodes.clone()).collect(), 2, &[]);
        assert!(reserve.growth_limit(LogId(0), nodes[0]) <= CAPACITY / 2);
    }

    /// All slots grow alike until some node is refused. Returns how many thousandths of `memory` are
    /// then full, of which the capacity is 95%.
    fn fill_evenly(count: usize, in_a_rack: usize) -> u64 {
        let places = Vec::from_iter(0..count);
        let racks = Vec::from_iter(places.chunks(in_a_rack).take(3).map(Vec::from));
        let cluster = |slot_bytes: u64| {
            let slots = |place| (place + 1) * SLOT_COUNT / count - place * SLOT_COUNT / count;
            Vec::from_iter((0..count).map(|place| Health {
                live_bytes: slots(place) as u64 * slot_bytes,
                largest_slots: [slot_bytes; 4],
                ..with_one_slot(0)
            }))
        };
        let slot_bytes = Vec::from_iter(0..CAPACITY / 10).partition_point(|&slot_bytes| {
            let reserve = Reserve::new(
                (0..).map(LogId).zip(cluster(slot_bytes)).collect(),
                2,
                &racks,
            );
            let mut grown = (0..).map(LogId).zip(cluster(slot_bytes + 1));
            grown.all(|(id, it)| it.live_bytes <= reserve.limit_of(id).unwrap().live_bytes_max)
        }) as u64;
        let failures = room::failures_to_absorb(&cluster(slot_bytes), 2, &racks);
        assert!(failures.iter().all(Failure::fits));
        let foretold = room::growth_left(&cluster(slot_bytes * 10 / 11), 2, &racks);
        assert!((9..=11).contains(&foretold), "{foretold}");
        slot_bytes * SLOT_COUNT as u64 * 950 / (CAPACITY * count as u64)
    }

    /// The manual's table of sizes has these figures.
    #[test]
    fn a_thousand_nodes_fill_nearly_as_far_as_whole_slots_allow() {
        let shapes = [
            (400, 1),
            (400, 20),
            (400, 134),
            (1000, 1),
            (1000, 40),
            (1000, 334),
            (1023, 1),
        ];
        assert_eq!(
            shapes.map(|(count, in_a_rack)| fill_evenly(count, in_a_rack) / 10),
            [92, 88, 61, 91, 85, 59, 89]
        );
    }
}
