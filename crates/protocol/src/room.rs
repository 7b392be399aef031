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

/// The worst ways for `count` of these nodes to fail. The victims are those with the most data or
/// with the largest slots, or else just one of those together with the nodes that have most room.
pub fn worst_failures(nodes: &[Health], count: usize) -> Vec<Failure> {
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
