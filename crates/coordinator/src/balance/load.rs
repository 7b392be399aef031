//! How evenly memory and requests are spread, and how much a node with too much should give away.

use super::selection::Quota;
use scatterback_protocol::{COPIES, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// Memory is left alone while every node is this near its fair share.
const MEMORY_TOLERANCE: f64 = 0.04;
/// While no node is fuller than this, uneven data is no reason to move slots. A few large keys
/// would otherwise set them moving under a tool that has just begun to load the cluster.
const NEARLY_EMPTY: f64 = 0.05;
/// A node gets its own slots back until it is this far above its share. The margin spares the map
/// slivers.
const FAILBACK_TOLERANCE: f64 = 2.0 * MEMORY_TOLERANCE;
/// A node that holds others' displaced slots may go further, but from here on it must wait until
/// some of those have left.
const CROWDED: f64 = 0.5;
/// Requests are noisy, so a node must be this far above the mean, and by this many a second.
const REQUEST_TOLERANCE: f64 = 0.25;
const REQUEST_EXCESS_MIN: f64 = 200.0;
/// Where a node has few slots, each is a large part of its requests. One is then kept in place for
/// its requests only if it has this many times as many as its size explains.
const HOT_FACTOR: f64 = 2.0;
/// Scans and large hashes wait for a whole move, so it is kept short unless one slot is larger.
pub const MOVE_BYTES_MAX: u64 = 32 << 20;
pub const MOVES_PER_LEAVER_MAX: usize = 8;

/// One node, as the balancer sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NodeLoad {
    pub node: NodeId,
    /// Its data, plus a little for each slot.
    pub weight: f64,
    pub slots: usize,
    /// What it would weigh if all that want slots were equally full.
    pub fair: f64,
    pub requests: f64,
    /// False while its rate may still be that of before a move.
    pub knows_requests: bool,
    pub free_bytes: u64,
    /// The memory that its largest slot needs.
    pub largest_slot_bytes: u64,
    /// All but its few largest slots need no more than this.
    pub grain_bytes: u64,
    /// What it keeps free for other masters' largest slots (rule: room-for-failures).
    pub kept_bytes: u64,
    pub is_leaving: bool,
    pub is_lending: bool,
    /// How many other logs it is taking slots from or migrating them to.
    pub moves: usize,
    /// A move to it could start now.
    pub can_take: bool,
    /// A node that takes no writes may be cut off from some others, and a move to one of those
    /// would freeze the slots.
    pub takes_writes: bool,
    /// Its writes are slow to be saved, and a move would wait for those.
    pub is_overloaded: bool,
}

/// All the nodes that answer, at one moment.
pub struct ClusterLoad {
    nodes: Vec<NodeLoad>,
    mean_requests: f64,
    /// Balancing is on, and nothing more urgent or uncertain is going on.
    may_rebalance: bool,
    /// See [`is_nearly_empty`].
    is_nearly_empty: bool,
    holders: Holders,
}

/// For each preferred owner that has returned, the nodes that hold its displaced slots.
pub type Holders = BTreeMap<NodeId, BTreeSet<NodeId>>;

/// Why a node should give slots away.
#[derive(Debug, PartialEq)]
pub enum Reason {
    Leaving,
    /// This node is the preferred owner of some of them.
    Failback(NodeLoad),
    Memory,
    Requests,
}

/// Lowers the fair shares of the nodes that keep room for large slots, if at the common level they
/// would not have that room. Each `fair` is still its node's capacity.
fn leave_room_for_large_slots(nodes: &mut [NodeLoad], live_bytes: f64) {
    let most = |load: &NodeLoad| {
        ((load.fair - load.kept_bytes as f64) * (1.0 - 2.0 * MEMORY_TOLERANCE)).max(1.0)
    };
    let at_level = |load: &NodeLoad, level: f64| match load.kept_bytes {
        0 => load.fair,
        _ => load.fair.min(most(load) / level),
    };
    // What those nodes are spared raises the level of the others, by less in each round.
    let mut level = 0.0;
    for _ in 0..4 {
        let capacity: f64 = nodes.iter().map(|load| at_level(load, level)).sum();
        level = live_bytes / capacity.max(1.0);
    }
    // No moves can make that room if the others would be full.
    if level < 1.0 - 2.0 * MEMORY_TOLERANCE {
        for load in nodes {
            load.fair = at_level(load, level);
        }
    }
}

/// Whether every node has its share of the slots, and too little data for its share of that to
/// matter. Each `fair` is still its node's capacity.
fn is_nearly_empty(nodes: &[NodeLoad]) -> bool {
    let slots: usize = nodes.iter().map(|load| load.slots).sum();
    let capacity: f64 = nodes.iter().map(|load| load.fair).sum();
    nodes.iter().all(|load| {
        let fair_slots = slots as f64 * load.fair / capacity;
        (load.slots as f64 - fair_slots).abs() <= (fair_slots * MEMORY_TOLERANCE).max(1.0)
            && load.weight <= load.fair * NEARLY_EMPTY
    })
}

impl ClusterLoad {
    /// Works out each node's fair share. In `nodes`, each `fair` is still the node's capacity, or
    /// zero if it wants no slots. `holders` is asked once the shares are known. Returns None if no
    /// move could be finished.
    pub fn new(
        mut nodes: Vec<NodeLoad>,
        live_bytes: f64,
        may_rebalance: bool,
        holders: impl FnOnce(&[NodeLoad]) -> Holders,
    ) -> Option<ClusterLoad> {
        let is_nearly_empty = is_nearly_empty(&nodes);
        leave_room_for_large_slots(&mut nodes, live_bytes);
        let sum = |of: fn(&NodeLoad) -> f64| nodes.iter().map(of).sum::<f64>();
        let weight_per_capacity = sum(|load| load.weight) / sum(|load| load.fair);
        let masters = sum(|load| f64::from(load.fair > 0.0));
        let mean_requests = sum(|load| load.requests) / masters;
        if masters == 0.0 || nodes.len() <= COPIES {
            return None;
        }
        let any_must_give = nodes
            .iter()
            .any(|load| load.is_leaving && load.weight != 0.0);
        for load in &mut nodes {
            load.fair *= weight_per_capacity;
            // An overloaded node takes slots only from one that cannot keep them.
            load.can_take &= any_must_give || !load.is_overloaded;
        }
        Some(ClusterLoad {
            may_rebalance: may_rebalance && !any_must_give,
            holders: holders(&nodes),
            nodes,
            mean_requests,
            is_nearly_empty,
        })
    }

    pub fn nodes(&self) -> impl Iterator<Item = &NodeLoad> {
        self.nodes.iter()
    }

    pub fn of(&self, node: NodeId) -> Option<&NodeLoad> {
        self.nodes().find(|load| load.node == node)
    }

    pub fn has_overload(&self) -> bool {
        self.nodes().any(|load| load.is_overloaded)
    }

    pub fn mean_requests(&self) -> f64 {
        self.mean_requests
    }

    /// Decides whether a node should give slots away now, and why.
    pub fn reason(&self, donor: &NodeLoad) -> Option<Reason> {
        if donor.is_leaving {
            return (donor.weight > 0.0 && donor.moves < MOVES_PER_LEAVER_MAX)
                .then_some(Reason::Leaving);
        }
        if !self.may_rebalance || donor.moves > 0 || !donor.takes_writes || donor.is_overloaded {
            return None;
        }
        if let Some(owner) = self.preferred_owner_awaiting(donor) {
            return owner.can_take.then_some(Reason::Failback(*owner));
        }
        let is_uneven = |load: &NodeLoad| load.excess().abs() > load.fair * MEMORY_TOLERANCE;
        let is_wanting = |load: &NodeLoad| {
            load.can_take && load.excess() < 0.0 && (is_uneven(load) || is_uneven(donor))
        };
        // Slots that are failing back will even memory out, and any other move would only have to
        // be undone.
        if self.holders.is_empty()
            && !self.is_nearly_empty
            && donor.excess() > 0.0
            && self.nodes.iter().any(is_wanting)
        {
            Some(Reason::Memory)
        } else {
            self.is_too_busy(donor).then_some(Reason::Requests)
        }
    }

    /// The nodes that the donor may be told to give to: the preferred owners of its displaced
    /// slots, the `count` emptiest, and the least busy.
    pub fn likely_targets(&self, donor: &NodeLoad, count: usize) -> BTreeSet<NodeId> {
        let lowest = |figure: fn(&NodeLoad) -> f64| {
            let mut others: Vec<_> = self
                .nodes
                .iter()
                .filter(|load| load.node != donor.node)
                .collect();
            others.sort_by(|one, other| {
                other
                    .can_take
                    .cmp(&one.can_take)
                    .then(figure(one).total_cmp(&figure(other)))
            });
            others.into_iter().take(count).map(|load| load.node)
        };
        let preferred = self
            .holders
            .iter()
            .filter(|(_, holders)| holders.contains(&donor.node))
            .map(|(&owner, _)| owner);
        let coolest = self
            .is_too_busy(donor)
            .then(|| lowest(|load| load.requests));
        preferred
            .chain(lowest(NodeLoad::excess))
            .chain(coolest.into_iter().flatten())
            .collect()
    }

    pub fn is_too_busy(&self, load: &NodeLoad) -> bool {
        let too_many = (self.mean_requests * REQUEST_TOLERANCE).max(REQUEST_EXCESS_MIN);
        load.knows_requests && load.requests > self.mean_requests + too_many
    }

    pub fn quota(&self, donor: &NodeLoad, target: &NodeLoad) -> Quota {
        let room = target.room();
        if donor.is_leaving {
            let wanted = (-target.excess()).max(donor.weight / MOVES_PER_LEAVER_MAX as f64) as u64;
            return Quota {
                least: 0,
                // No disk has a part in lending, and each move stays in the map until the lender is back.
                wanted: if donor.is_lending {
                    wanted
                } else {
                    wanted.min(MOVE_BYTES_MAX)
                },
                most: u64::MAX,
                room,
                hot: u32::MAX,
            };
        }
        // Each move must be a real step, or nodes that cannot be evened out would trade crumbs
        // for ever. And more than the difference between the two would only turn it round.
        let wanted = donor
            .excess()
            .min(-target.excess())
            .max(target.fair * MEMORY_TOLERANCE / 2.0);
        let least = ((target.fair * MEMORY_TOLERANCE / 8.0) as u64).min(MOVE_BYTES_MAX / 2);
        let most = ((donor.excess() - target.excess()) * 0.75) as u64;
        Quota {
            least,
            wanted: (wanted as u64).min(MOVE_BYTES_MAX),
            most,
            room,
            hot: self
                .hot_slot()
                .max((donor.requests_of_a_slot() * HOT_FACTOR) as u32),
        }
    }

    /// For a donor that is leaving, and whose slots are too large for an ordinary move: the node with
    /// the most room, and a quota of one slot.
    pub fn last_resort(&self, donor: &NodeLoad) -> Option<(&NodeLoad, Quota)> {
        let targets = self.nodes().filter(|it| it.can_take && donor.is_leaving);
        let target = targets.max_by_key(|it| it.free_bytes)?;
        let quota = Quota {
            wanted: 0,
            room: target.free_bytes,
            ..self.quota(donor, target)
        };
        (donor.largest_slot_bytes <= target.free_bytes).then_some((target, quota))
    }

    /// A slot with this many requests a second is not moved for the sake of memory.
    pub fn hot_slot(&self) -> u32 {
        ((self.mean_requests * REQUEST_TOLERANCE).max(REQUEST_EXCESS_MIN) / 4.0) as u32
    }

    /// A node whose slots the donor has: one that is free to take them, if there is any.
    fn preferred_owner_awaiting(&self, donor: &NodeLoad) -> Option<&NodeLoad> {
        let awaits = |owner: &&NodeLoad| {
            self.holders
                .get(&owner.node)
                .is_some_and(|it| it.contains(&donor.node))
        };
        self.nodes
            .iter()
            .filter(awaits)
            .max_by_key(|owner| owner.can_take)
    }
}

impl NodeLoad {
    /// The most that an ordinary move may bring it: half of what is free, or else nearly all for one more
    /// slot like its own. Among 1,000 nodes, few have room for two.
    pub fn room(&self) -> u64 {
        let kept = self
            .kept_bytes
            .saturating_add((self.weight * MEMORY_TOLERANCE / 2.0) as u64);
        let slot = self.grain_bytes.saturating_add(self.grain_bytes / 8);
        (self.free_bytes / 2).max(slot.min(self.free_bytes.saturating_sub(kept)))
    }

    /// What one of its ordinary slots would get, if requests followed the data.
    fn requests_of_a_slot(&self) -> f64 {
        self.requests * self.grain_bytes as f64 / self.weight.max(1.0)
    }

    /// The most weight that may fail back to it. Others' displaced slots will leave it later.
    pub fn failback_weight_max(&self, has_displaced: bool) -> u64 {
        let lacking = (self.fair * FAILBACK_TOLERANCE - self.excess()) as u64;
        if has_displaced { u64::MAX } else { lacking }
    }

    /// Also true of a node that wants no slots.
    pub fn is_crowded(&self) -> bool {
        self.excess() >= self.fair * CROWDED
    }

    pub fn excess(&self) -> f64 {
        self.weight - self.fair
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five equal nodes that are half full. `change` gets the first, which is the donor, and the
    /// second. If the donor `holds_displaced` slots, the second is their preferred owner.
    fn reason(change: fn(&mut NodeLoad, &mut NodeLoad), holds_displaced: bool) -> &'static str {
        let node = |node| NodeLoad {
            node: NodeId(node),
            weight: 500.0,
            slots: 100,
            fair: 1000.0,
            requests: 1000.0,
            knows_requests: true,
            can_take: true,
            takes_writes: true,
            ..NodeLoad::default()
        };
        let mut nodes = [0, 1, 2, 3, 4].map(node);
        let [donor, other, ..] = &mut nodes;
        change(donor, other);
        let holders = holds_displaced.then(|| (NodeId(1), [NodeId(0)].into()));
        let holders = |_: &[NodeLoad]| Holders::from_iter(holders);
        let cluster = ClusterLoad::new(nodes.into(), 2500.0, true, holders).unwrap();
        match cluster.reason(cluster.of(NodeId(0)).unwrap()) {
            None => "none",
            Some(Reason::Leaving) => "leaving",
            Some(Reason::Failback(_)) => "failback",
            Some(Reason::Memory) => "memory",
            Some(Reason::Requests) => "requests",
        }
    }

    #[test]
    fn why_a_node_gives_slots_away() {
        assert_eq!(reason(|_, _| {}, false), "none");
        assert_eq!(reason(|donor, _| donor.weight = 510.0, false), "none");
        assert_eq!(reason(|donor, _| donor.weight = 600.0, false), "memory");
        assert_eq!(reason(|_, other| other.weight = 0.0, false), "memory");
        assert_eq!(reason(|donor, _| donor.requests = 1200.0, false), "none");
        assert_eq!(
            reason(|donor, _| donor.requests = 2000.0, false),
            "requests"
        );
        assert_eq!(reason(|donor, _| donor.is_leaving = true, false), "leaving");
        assert_eq!(reason(|donor, _| donor.weight = 600.0, true), "failback");
        let overloaded_leaver = |donor: &mut NodeLoad, _: &mut NodeLoad| {
            (donor.is_leaving, donor.is_overloaded) = (true, true);
        };
        assert_eq!(reason(overloaded_leaver, false), "leaving");
    }

    #[test]
    fn what_holds_a_move_back() {
        assert_eq!(reason(|donor, _| donor.moves = 1, true), "none");
        assert_eq!(reason(|donor, _| donor.takes_writes = false, true), "none");
        assert_eq!(reason(|_, other| other.can_take = false, true), "none");
        assert_eq!(reason(|_, other| other.is_leaving = true, true), "none");
        assert_eq!(reason(|donor, _| donor.is_overloaded = true, true), "none");
        assert_eq!(reason(|_, other| other.is_overloaded = true, true), "none");
        let stale_rate = |donor: &mut NodeLoad, _: &mut NodeLoad| {
            (donor.requests, donor.knows_requests) = (2000.0, false);
        };
        assert_eq!(reason(stale_rate, false), "none");
    }
}
