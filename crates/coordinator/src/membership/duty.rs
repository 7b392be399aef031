//! Changes to a member's entry within one incarnation: it leaves, is drained, or its disk fills or
//! fails.

use super::Detector;
use crate::store::{Change, Store};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Duty, MapChange, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{COPIES, FeatureLevel, LogId, NodeId};
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

/// The master of this log is stopping, and wants its slots moved away first. With a `load_time` it only
/// lends them, unless writes would have to wait for that long.
pub fn let_leave(log: LogId, load_time: Option<Duration>, store: &mut Store) {
    let map = &store.draft().map;
    if let Some(member) = map
        .master_of(log)
        .filter(|it| it.duty == Duty::Full)
        .cloned()
    {
        tracing::info!(node = member.profile.name, "leaving");
        let may_lend = machines_without(member.id, map) > COPIES;
        store.propose_member(Member {
            duty: Duty::Leaving,
            load_time: load_time.filter(|_| may_lend),
            ..member
        });
    }
}

fn machines_without(node: NodeId, map: &ClusterMap) -> usize {
    let stays = |it: &&Member| it.duty == Duty::Full && !it.is_disk_failed && it.id != node;
    BTreeSet::from_iter(map.up().filter(stays).map(|it| &it.profile.machine)).len()
}

/// Begins or cancels a drain. For a node that is down, a drain only records that the node is not
/// expected back.
pub fn drain(name: &str, cancel: bool, store: &mut Store) -> Result<(), String> {
    let map = &store.draft().map;
    let member = map.members.values().find(|it| it.profile.name == name);
    let member = member.ok_or_else(|| format!("there is no node named {name}"))?;
    let machines = machines_without(member.id, map);
    if machines <= COPIES && member.up && !cancel {
        return Err(format!(
            "only {machines} machines would be left, and a write needs {}",
            COPIES + 1
        ));
    }
    let duty = if cancel { Duty::Full } else { Duty::Draining };
    if member.duty != duty {
        tracing::info!(node = name, ?duty, "an operator changes its duty");
        let (member, is_drained) = (member.clone(), false);
        store.propose_member(Member {
            duty,
            is_drained,
            is_needed: false,
            ..member
        });
    }
    Ok(())
}

/// Tells the nodes that must give their slots away of the moves that the store has yet to record. If
/// they are overloaded, they hold their writes for that long.
pub fn announce_moves(store: &Store, out: &mut Outbox) {
    let state = store.committed();
    let donors = store.uncommitted().filter_map(|change| match change {
        Change::Map(MapChange::Assignment(it)) => state.live_log(it.sources.last()?.log),
        _ => None,
    });
    for node in BTreeSet::from_iter(donors.map(|it| it.node)) {
        let donor = &state.map.members[&node];
        if donor.duty != Duty::Full {
            out.send(donor.profile.peer_addr, ToNode::MoveProposed);
        }
    }
}

/// Notes in the map whether the drain of a node that has just answered has ended. A recovery that
/// has nowhere else to turn may give it a replica again.
pub fn note_drained(node: NodeId, detector: &Detector, store: &mut Store) {
    let member = store.draft().map.members.get(&node);
    if let Some(member) = member.filter(|it| it.up && it.sheds_replicas())
        && let Some(figures) = detector.figures(node)
        && figures.is_drained() != member.is_drained
    {
        let (member, is_drained) = (member.clone(), figures.is_drained());
        store.propose_member(Member {
            is_drained,
            ..member
        });
    }
}

/// Makes the draining nodes backups again while the others are on too few machines to take writes. One that has been
/// drained may be switched off at any moment, and stays out.
pub fn note_needed(store: &mut Store) {
    let map = &store.draft().map;
    let is_short = LazyCell::new(|| {
        let stays = |it: &&Member| it.duty != Duty::Draining && !it.is_disk_failed;
        BTreeSet::from_iter(map.up().filter(stays).map(|it| &it.profile.machine)).len() <= COPIES
    });
    let draining = map
        .up()
        .filter(|it| it.duty == Duty::Draining && !it.is_drained);
    let changed = Vec::from_iter(draining.filter(|it| it.is_needed != *is_short).cloned());
    if map.feature_level >= FeatureLevel::HEAVY_LOADS {
        for member in changed {
            let is_needed = !member.is_needed;
            tracing::info!(
                node = member.profile.name,
                is_needed,
                "a draining node's disk"
            );
            store.propose_member(Member {
                is_needed,
                ..member
            });
        }
    }
}

/// Notes in the map which disks are nearly full or have failed, so that masters place no replicas
/// on them.
pub fn note_disks(detector: &Detector, store: &mut Store) {
    let changed = store.draft().map.up().filter_map(|member| {
        store.committed().map.alive(member.id, member.log)?;
        let health = detector.health(member.id)?;
        let (is_disk_low, is_disk_failed) = (health.is_disk_low, health.is_disk_failed);
        let is_news = (is_disk_low, is_disk_failed) != (member.is_disk_low, member.is_disk_failed);
        is_news.then(|| Member {
            is_disk_low,
            is_disk_failed,
            ..member.clone()
        })
    });
    for member in Vec::from_iter(changed) {
        store.propose_member(member);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;

    #[test]
    fn a_drain_must_leave_four_machines_unless_its_node_is_down() {
        let mut store = testing::store(5);
        assert!(drain("node-9", false, &mut store).is_err());
        assert!(drain("node-1", false, &mut store).is_ok());
        assert!(drain("node-2", false, &mut store).is_err());
        assert!(drain("node-1", true, &mut store).is_ok());
        assert!(drain("node-2", false, &mut store).is_ok());
        testing::kill(&mut store, 3);
        assert!(drain("node-3", false, &mut store).is_ok());
    }
}
