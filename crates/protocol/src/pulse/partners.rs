//! Who pulses to whom.
//!
//! Each pair of nodes has a pseudo-random distance, and a node chooses its partners among the nearest.
//! So most choices are mutual, and a node that comes or goes changes few of them. Nothing breaks if
//! two nodes have different maps, since a node also watches whoever has chosen it.

use super::PulseOrder;
use crate::map::{ClusterMap, Member};
use crate::{Addr, ClusterId, FeatureLevel, NodeId};

/// Two must report a node, so it may fail together with its own rack and two more machines.
const PARTNERS: usize = 4;
/// So many nodes also pulse to the coordinators, which thus know how well they are connected.
const COORDINATORS_PARTNERS: usize = 5;
/// Only so many of the nearest are considered. Otherwise all would choose the nodes of a small rack.
const CANDIDATES: usize = 24;

impl PulseOrder {
    pub fn for_node(
        cluster: ClusterId,
        map: &ClusterMap,
        me: &Member,
        coordinators: &[Addr],
    ) -> PulseOrder {
        if map.feature_level < FeatureLevel::RELEASE_0_3 {
            return PulseOrder::default();
        }
        let up = Vec::from_iter(map.up());
        let nodes = choose(&up, Some(me), PARTNERS).into_iter();
        let mut partners = Vec::from_iter(nodes.map(|it| (it.profile.peer_addr, Some(it.log))));
        if (choose(&up, None, COORDINATORS_PARTNERS).iter()).any(|it| it.id == me.id) {
            partners.extend(coordinators.iter().map(|&addr| (addr, None)));
        }
        PulseOrder {
            cluster,
            log: Some(me.log),
            partners,
            living: up.iter().map(|it| it.log).collect(),
            coordinators: coordinators.to_vec(),
        }
    }

    /// `leader` is the coordinator that this one stands by for.
    pub fn for_coordinator(cluster: ClusterId, leader: Option<Addr>) -> PulseOrder {
        PulseOrder {
            cluster,
            partners: Vec::from_iter(leader.map(|addr| (addr, None))),
            ..PulseOrder::default()
        }
    }
}

/// Each is on a machine of its own. As far as possible they are outside the chooser's rack, and in
/// different ones.
fn choose<'a>(up: &[&'a Member], chooser: Option<&Member>, count: usize) -> Vec<&'a Member> {
    let origin = chooser.map_or(NodeId(u32::MAX), |it| it.id);
    let mut nearest = Vec::from_iter(up.iter().map(|&it| (distance(origin, it.id), it)));
    if nearest.len() > CANDIDATES {
        nearest.select_nth_unstable_by_key(CANDIDATES, |it| it.0);
        nearest.truncate(CANDIDATES);
    }
    let mut chosen: Vec<&Member> = Vec::new();
    while chosen.len() < count {
        if let Some(last) = chosen.last().copied().or(chooser) {
            nearest.retain(|(_, it)| it.profile.machine != last.profile.machine);
        }
        let best = nearest.iter().min_by_key(|(distance, it)| {
            let shares_rack = |other: &&Member| other.profile.shares_rack_with(&it.profile);
            let in_its_rack = chosen.iter().copied().filter(shares_rack).count();
            (chooser.iter().any(shares_rack), in_its_rack, *distance)
        });
        let Some(&(_, best)) = best else { break };
        chosen.push(best);
    }
    chosen
}

/// The same in both directions, and different for each pair. The mixing is that of SplitMix64.
fn distance(one: NodeId, other: NodeId) -> u64 {
    let pair = u64::from(one.0.min(other.0)) << 32 | u64::from(one.0.max(other.0));
    let mixed = (pair ^ pair >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb)
}
