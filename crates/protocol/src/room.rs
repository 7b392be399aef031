//! Whether the others have room for some masters' data, counted in whole slots (rule: room-for-failures).
//!
//! Free memory cannot simply be added up, because a slot has one owner. So each master reports its
//! few largest slots, and those are placed one by one. All its other slots are no larger than the
//! last that it reports, the *grain*. They can be poured into what is left, which wastes less than
//! one grain on each node.

use crate::health::Health;
use crate::map::Profile;
use crate::map::site::Domain;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// How many of its largest slots a master reports. The last of them is its grain.
pub const SLOTS_REPORTED: usize = 4;

/// One way for some nodes to fail together. Nodes are named by their places in a list.
pub struct Failure {
    pub placements: Vec<Placement>,
    /// What each survivor has free afterwards.
    free_bytes: Vec<u64>,
    /// The data in the slots that were not placed one by one, and the largest of those slots.
    rest_bytes: u64,
    grain_bytes: u64,
}

/// One of the dead masters' large slots, and the emptiest survivor when its turn came.
pub struct Placement {
    pub bytes: u64,
    pub from: usize,
    /// None if there are no survivors.
    pub to: Option<usize>,
    /// What that survivor has free afterwards. None if the slot does not fit.
    pub spare_bytes: Option<u64>,
}

/// The free memory of some nodes, against what their failures need.
pub struct Budget {
    /// The largest of their grains, or 0 if no room is wanted.
    pub grain_bytes: u64,
    pub needed_bytes: f64,
    /// The sum of [`Budget::usable`].
    pub usable_bytes: f64,
}

impl Budget {
    /// For any `absorb` of these nodes, or else any one of the `racks`, which list places in `nodes`.
    pub fn of(nodes: &[Health], absorb: usize, racks: &[Vec<usize>]) -> Budget {
        let capacity = |places: &[usize]| -> f64 {
            places
                .iter()
                .map(|&it| nodes[it].capacity_bytes as f64)
                .sum()
        };
        let mut fullest = Vec::from_iter(0..nodes.len());
        fullest.sort_by_key(|&place| Reverse(nodes[place].live_bytes));
        fullest.truncate(losable_count(absorb, nodes));
        let racks = losable(racks, nodes).map(|rack| capacity(rack));
        let needed_bytes = racks.fold(capacity(&fullest), f64::max);
        let grain = nodes.iter().map(grain_of).max();
        let mut budget = Budget {
            grain_bytes: grain.filter(|_| needed_bytes > 0.0).unwrap_or(0),
            needed_bytes,
            usable_bytes: 0.0,
        };
        budget.usable_bytes = nodes.iter().map(|it| budget.usable(it) as f64).sum();
        budget
    }

    /// How much of others' slots is sure to fit on this node.
    pub fn usable(&self, node: &Health) -> u64 {
        node.free_bytes().saturating_sub(self.grain_bytes)
    }
}

pub fn grain_of(node: &Health) -> u64 {
    node.largest_slots[SLOTS_REPORTED - 1]
}

/// No limit could make room for all nodes.
fn losable_count(absorb: usize, nodes: &[Health]) -> usize {
    absorb.min(nodes.len().saturating_sub(1))
}

/// No limit could make room for the only rack.
fn losable<'a>(racks: &'a [Vec<usize>], nodes: &[Health]) -> impl Iterator<Item = &'a Vec<usize>> {
    racks.iter().filter(|rack| rack.len() < nodes.len())
}

/// The failures that a [`Budget`] is for.
pub fn failures_to_absorb(nodes: &[Health], absorb: usize, racks: &[Vec<usize>]) -> Vec<Failure> {
    let mut failures = worst_failures(nodes, absorb);
    failures.extend(losable(racks, nodes).map(|rack| Failure::of(nodes, rack.iter())));
    failures
}

/// By how many percent, up to 100, all slots could grow where they are before that budget, or some
/// node's memory, is used up.
pub fn growth_left(nodes: &[Health], absorb: usize, racks: &[Vec<usize>]) -> usize {
    Vec::from_iter(101..=200).partition_point(|&percent| {
        let grow = |bytes: u64| bytes.saturating_mul(percent) / 100;
        let grown = Vec::from_iter(nodes.iter().map(|it| Health {
            live_bytes: grow(it.live_bytes),
            largest_slots: it.largest_slots.map(grow),
            ..*it
        }));
        let budget = Budget::of(&grown, absorb, racks);
        budget.usable_bytes >= budget.needed_bytes
            && grown.iter().all(|it| it.live_bytes <= it.capacity_bytes)
            && worst_failures(&grown, absorb).iter().all(Failure::fits)
    })
}

/// The worst ways for `count` of these nodes to fail. The victims are those with the most data or
/// with the largest slots, or else just one of those together with the nodes that have most room.
pub fn worst_failures(nodes: &[Health], count: usize) -> Vec<Failure> {
    let count = losable_count(count, nodes);
    let most = |figure: fn(&Health) -> u64| {
        let mut places: Vec<usize> = (0..nodes.len()).collect();
        places.sort_by_key(|&place| Reverse(figure(&nodes[place])));
        places
    };
    let emptiest = most(Health::free_bytes);
    let mut failures = Vec::new();
    for worst in [most(|it| it.live_bytes), most(|it| it.largest_slots[0])] {
        failures.push(Failure::of(nodes, worst.iter().take(count)));
        if let Some(first) = worst.first().filter(|_| count > 1) {
            let others = emptiest.iter().filter(|&place| place != first);
            let victims = [first].into_iter().chain(others).take(count);
            failures.push(Failure::of(nodes, victims));
        }
    }
    failures
}

/// How many of these nodes may fail at once with room left for all their slots.
pub fn failures_absorbed(nodes: &[Health]) -> usize {
    let counts: Vec<usize> = (1..nodes.len()).collect();
    counts.partition_point(|&count| worst_failures(nodes, count).iter().all(Failure::fits))
}

/// The places in this list of the nodes of each rack, or of each zone.
pub fn places_by<'a>(
    domain: Domain,
    nodes: impl Iterator<Item = &'a Profile>,
) -> BTreeMap<&'a str, Vec<usize>> {
    let mut places = BTreeMap::<&str, Vec<usize>>::new();
    for (place, node) in nodes.enumerate() {
        if let Some(name) = node.site().name(domain) {
            places.entry(name).or_default().push(place);
        }
    }
    places
}

impl Failure {
    /// The nodes at these places fail.
    pub fn of<'a>(nodes: &[Health], victims: impl Iterator<Item = &'a usize>) -> Failure {
        let mut is_dead = vec![false; nodes.len()];
        let (mut large, mut rest_bytes, mut grain_bytes) = (Vec::new(), 0u64, 0);
        for &victim in victims {
            is_dead[victim] = true;
            let [ref listed @ .., grain] = nodes[victim].largest_slots;
            let listed = listed.iter().copied().filter(|&bytes| bytes > 0);
            large.extend(listed.clone().map(|bytes| (bytes, victim)));
            let rest = listed.fold(nodes[victim].live_bytes, u64::saturating_sub);
            rest_bytes = rest_bytes.saturating_add(rest);
            grain_bytes = grain_bytes.max(grain);
        }
        large.sort_unstable_by_key(|&slot| Reverse(slot));
        let mut survivors: BinaryHeap<(u64, Reverse<usize>)> = (0..nodes.len())
            .filter(|&place| !is_dead[place])
            .map(|place| (nodes[place].free_bytes(), Reverse(place)))
            .collect();
        let place = |(bytes, from): (u64, usize)| {
            let mut emptiest = survivors.peek_mut();
            let spare_bytes = emptiest.as_ref().and_then(|it| it.0.checked_sub(bytes));
            let to = emptiest.as_mut().map(|emptiest| {
                emptiest.0 = spare_bytes.unwrap_or(0);
                emptiest.1.0
            });
            Placement {
                bytes,
                from,
                to,
                spare_bytes,
            }
        };
        Failure {
            placements: large.into_iter().map(place).collect(),
            free_bytes: survivors.into_iter().map(|(free, _)| free).collect(),
            rest_bytes,
            grain_bytes,
        }
    }

    pub fn fits(&self) -> bool {
        let usable = |free: &u64| free.saturating_sub(self.grain_bytes);
        let usable = self.free_bytes.iter().map(usable);
        let is_placed = |slot: &Placement| slot.spare_bytes.is_some();
        self.placements.iter().all(is_placed)
            && self.rest_bytes <= usable.fold(0, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that has room for 100, with these largest slots and so much data in all.
    fn node(largest_slots: [u64; SLOTS_REPORTED], live_bytes: u64) -> Health {
        Health {
            largest_slots,
            live_bytes,
            capacity_bytes: 100,
            ..Health::default()
        }
    }

    #[test]
    fn small_slots_can_use_nearly_all_the_free_memory() {
        assert_eq!(failures_absorbed(&[node([1; 4], 55); 8]), 3);
    }

    #[test]
    fn a_large_slot_needs_a_node_with_room_for_all_of_it() {
        let mut nodes = [node([1; 4], 55); 8];
        nodes[3] = node([80, 0, 0, 0], 80);
        assert_eq!(failures_absorbed(&nodes), 0);
        // That node may fail too.
        nodes[5] = node([0; 4], 0);
        assert_eq!(failures_absorbed(&nodes), 1);
        nodes[6] = node([0; 4], 0);
        assert_eq!(failures_absorbed(&nodes), 2);
    }

    #[test]
    fn free_memory_in_pieces_smaller_than_a_slot_is_no_room() {
        assert_eq!(failures_absorbed(&[node([3; 4], 98); 400]), 0);
    }

    #[test]
    fn empty_nodes_are_room_for_full_ones() {
        let (full, empty) = (node([1; 4], 70), node([0; 4], 0));
        assert_eq!(failures_absorbed(&[full, full, full, empty, empty]), 2);
    }
}
