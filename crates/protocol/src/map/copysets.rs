//! The few triples of nodes, or *copysets*, on which segments should be stored.
//!
//! Disks that fail together lose data if they include all three backups of some segment. So the odds
//! of that follow the number of triples in use, and all masters should use the same few.
//!
//! The nodes are put on several rings, each in a pseudo-random order. On each ring, every node makes a
//! triple with the next two that share least with it. So all that have the same map find the same
//! triples, and a node that comes or goes changes only those next to it, by one member each. See
//! `journal/copysets.md`.

use super::site::Site;
use super::{Duty, Member};
use crate::{COPIES, NodeId};
use std::collections::BTreeMap;

/// The odds of a loss grow with this. So does the number of disks that share the repair of one.
pub const RINGS: usize = 12;
/// With fewer nodes, so many of all triples would be copysets that little would be gained.
pub const NODES_MIN: usize = 20;
/// A node's partners are among so many that follow it.
const REACH: usize = 32;

/// A node, with numbers in place of names.
#[derive(Clone, Copy)]
pub struct Spot {
    pub node: NodeId,
    pub machine: usize,
    pub site: Site<usize>,
}

impl Spot {
    pub fn of_all<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<Spot> {
        let mut numbers = BTreeMap::new();
        let mut number = |name: &'a str| {
            let next = numbers.len();
            *numbers.entry(name).or_insert(next)
        };
        let spot = |member: &'a Member| Spot {
            node: member.id,
            machine: number(&member.profile.machine),
            site: member.profile.site().map(&mut number),
        };
        members.map(spot).collect()
    }
}

/// Whether a cluster with these members uses copysets. Failures do not change that.
pub fn are_used<'a>(members: impl Iterator<Item = &'a Member>) -> bool {
    let mut staying = members.filter(|it| it.duty != Duty::Draining);
    staying.nth(NODES_MIN - 1).is_some()
}

/// The copysets of these nodes, as places in the list. A few may be listed twice.
pub fn triples(spots: &[Spot], rings: usize) -> Vec<[usize; COPIES]> {
    (0..rings).flat_map(|it| ring(spots, it)).collect()
}

/// Those of one ring, which has one for each node.
pub fn ring(spots: &[Spot], ring: usize) -> impl Iterator<Item = [usize; COPIES]> {
    let mut order = Vec::from_iter(0..spots.len());
    order.sort_by_cached_key(|&place| spots[place].node.mixed_with(ring as u32));
    order.extend_from_within(..);
    (0..spots.len()).filter_map(move |start| {
        let next = &order[start + 1..start + spots.len().min(REACH)];
        let second = best_beside(&[order[start]], next, spots)?;
        let third = best_beside(&[order[start], second], next, spots)?;
        Some([order[start], second, third])
    })
}

/// The first of `next` that adds least crowding to the `chosen`, and is on another machine.
fn best_beside(chosen: &[usize], next: &[usize], spots: &[Spot]) -> Option<usize> {
    let mut best: Option<(usize, usize)> = None;
    for &place in next {
        let (it, others) = (spots[place], || chosen.iter().map(|&it| spots[it]));
        let crowding = others().map(|other| other.site.crowding(it.site)).sum();
        if best.is_none_or(|(least, _)| crowding < least)
            && others().all(|other| other.machine != it.machine)
        {
            best = Some((crowding, place));
            if crowding == 0 {
                break;
            }
        }
    }
    best.map(|(_, place)| place)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// The nodes are in 24 racks of three zones.
    fn family(nodes: impl Iterator<Item = u32>) -> BTreeSet<BTreeSet<u32>> {
        let spots = Vec::from_iter(nodes.map(|node| {
            let mut numbers = [3 + node % 24, node % 3].into_iter();
            Spot {
                node: NodeId(node),
                machine: node as usize,
                site: Site::of(Some("zone/rack")).map(|_| numbers.next().unwrap() as usize),
            }
        }));
        let ids = |triple: [usize; 3]| triple.map(|place| spots[place].node.0).into();
        triples(&spots, RINGS).into_iter().map(ids).collect()
    }

    #[test]
    fn each_copyset_has_a_node_in_every_zone_whatever_the_order_of_the_list() {
        let all = family(0..400);
        assert!(all.len() > 4500 && all == family((0..400).rev()));
        let zones = |it: &BTreeSet<u32>| BTreeSet::from_iter(it.iter().map(|node| node % 3));
        assert!(all.iter().all(|it| zones(it).len() == 3));
    }

    #[test]
    fn a_node_that_comes_or_goes_changes_few_copysets_and_each_by_one_member() {
        let (with, without) = (family(0..401), family(0..400));
        for (before, after) in [(&with, &without), (&without, &with)] {
            let gone = Vec::from_iter(before.difference(after));
            assert!(gone.len() <= 5 * RINGS, "{}", gone.len());
            let has_heir =
                |old: &&BTreeSet<u32>| (after.iter()).any(|new| new.intersection(old).count() == 2);
            assert!(gone.iter().all(has_heir));
        }
        assert!(with.difference(&without).all(|it| it.contains(&400)));
    }
}
