//! Who pulses to whom.
//!
//! Each pair of nodes has a pseudo-random distance, and a node chooses its partners among the nearest.
//! So most choices are mutual, and a node that comes or goes changes few of them. Nothing breaks if
//! two nodes have different maps, since a node also watches whoever has chosen it.

use super::PulseOrder;
use crate::map::{ClusterMap, Member};
use crate::{Addr, ClusterId, NodeId};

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
            leader: map.coordinator.as_ref().map(|it| it.addr),
        }
    }

    /// It has no partners, and only answers checks.
    pub fn for_crowded_node(cluster: ClusterId, log: crate::LogId) -> PulseOrder {
        PulseOrder {
            cluster,
            log: Some(log),
            ..PulseOrder::default()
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

/// Each is on a machine of its own. As far as possible they are outside the chooser's rack and zone,
/// and in different ones.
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
            let site = it.profile.site();
            let crowding = |other: &Member| other.profile.site().crowding(site);
            let among_chosen: usize = chosen.iter().copied().map(crowding).sum();
            (chooser.map(crowding), among_chosen, *distance)
        });
        let Some(&(_, best)) = best else { break };
        chosen.push(best);
    }
    chosen
}

/// The same in both directions, and different for each pair.
fn distance(one: NodeId, other: NodeId) -> u64 {
    one.min(other).mixed_with(one.max(other).0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{Duty, Profile};
    use crate::{FeatureLevels, LogId};
    use std::collections::BTreeSet;

    /// All links among these nodes, in both directions.
    fn links(nodes: std::ops::Range<u32>, rack: fn(u32) -> u32) -> BTreeSet<(u32, u32)> {
        let members = Vec::from_iter(nodes.map(|id| Member {
            id: NodeId(id),
            profile: Profile {
                name: id.to_string(),
                machine: id.to_string(),
                peer_addr: ([10, 0, 0, 1], id as u16).into(),
                client_addr: ([10, 0, 0, 2], id as u16).into(),
                memory_bytes: 0,
                boot_id: None,
                stamp: None,
                starts_empty: false,
                feature_levels: FeatureLevels::OF_THIS_BUILD,
                rack: Some(rack(id).to_string()),
            },
            nonce: 0,
            log: LogId(id.into()),
            up: true,
            duty: Duty::Full,
            is_disk_low: false,
            is_disk_failed: false,
            is_drained: false,
            is_needed: false,
            load_time: None,
            provenance: Default::default(),
            trust: Default::default(),
        }));
        let (up, mut links) = (Vec::from_iter(&members), BTreeSet::new());
        for me in &members {
            for other in choose(&up, Some(me), PARTNERS) {
                links.extend([(me.id.0, other.id.0), (other.id.0, me.id.0)]);
            }
        }
        links
    }

    #[test]
    fn each_of_a_thousand_nodes_has_a_few_partners_whatever_the_racks() {
        let racks: [fn(u32) -> u32; 4] = [|_| 0, |id| id % 3, |id| id / 40, |id| id.min(1)];
        for links in racks.map(|rack| links(0..1000, rack)) {
            let mut counts = (0..1000).map(|id| links.range((id, 0)..(id + 1, 0)).count());
            assert!(counts.all(|it| (PARTNERS..CANDIDATES * 2).contains(&it)));
            assert!(
                links.len() < 1000 * PARTNERS * 3 / 2,
                "most choices are mutual"
            );
        }
    }

    #[test]
    fn partners_are_in_other_zones_and_a_death_changes_few() {
        let [before, after] = [0..300, 1..300].map(|nodes| links(nodes, |id| id % 3));
        assert!(before.iter().all(|(one, other)| one % 3 != other % 3));
        assert!(after.difference(&before).count() <= 20);
    }
}
