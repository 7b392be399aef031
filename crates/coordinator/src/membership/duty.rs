//! Changes to a member's entry within one incarnation: it leaves, is drained, or its disk fills or
//! fails.

use super::Detector;
use crate::Turn;
use crate::store::Store;
use scatterback_protocol::map::{Duty, Member};
use scatterback_protocol::{COPIES, FeatureLevel, LogId};
use std::collections::BTreeSet;

/// The master of this log is stopping, and wants its slots moved away first.
pub fn let_leave(log: LogId, store: &mut Store) {
    let member = store.draft().map.master_of(log);
    if let Some(member) = member.filter(|it| it.duty == Duty::Full).cloned() {
        tracing::info!(node = member.profile.name, "leaving");
        let duty = Duty::Leaving;
        store.propose_member(Member { duty, ..member });
    }
}

/// Begins or cancels a drain. For a node that is down, a drain only records that the node is not
/// expected back.
pub fn drain(name: &str, cancel: bool, store: &mut Store) -> Result<(), String> {
    let map = &store.draft().map;
    let member = map.members.values().find(|it| it.profile.name == name);
    let member = member.ok_or_else(|| format!("there is no node named {name}"))?;
    let stays = |other: &&Member| {
        other.duty == Duty::Full && !other.is_disk_failed && other.id != member.id
    };
    let machines = map.up().filter(stays).map(|other| &other.profile.machine);
    let machines = BTreeSet::from_iter(machines).len();
    if machines <= COPIES && member.up && !cancel {
        return Err(format!(
            "only {machines} machines would be left, and a write needs {}",
            COPIES + 1
        ));
    }
    let duty = if cancel { Duty::Full } else { Duty::Draining };
    if member.duty != duty {
        tracing::info!(node = name, ?duty, "an operator changes its duty");
        let member = member.clone();
        store.propose_member(Member { duty, ..member });
    }
    Ok(())
}

/// Notes in the map which disks are nearly full or have failed, so that masters place no replicas
/// on them. A node of release `8b5a952` would drop the mark of a failure from maps that it passes on,
/// and one of `be3a1d5` would keep it for good if a coordinator of `8b5a952` took over.
pub fn note_disks(detector: &Detector, store: &mut Store, turn: &Turn) {
    let (map, level) = (&store.draft().map, FeatureLevel::SAFEGUARDS);
    let drops_marks = |it: &Member| detector.health(it.id).is_none_or(|it| it.drops_disk_marks);
    let may_note_failures = turn.config.supports_safeguards()
        && map.all_up_support(level)
        && (map.feature_level >= level || map.up().all(drops_marks));
    let changed = store.draft().map.up().filter_map(|member| {
        store.committed().map.alive(member.id, member.log)?;
        let health = detector.health(member.id)?;
        let is_disk_low = health.is_disk_low;
        let is_disk_failed = health.is_disk_failed && may_note_failures;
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

/// The nodes have dropped these marks if the last coordinator was of release `8b5a952`, and the store
/// may have kept them.
pub fn repeat_failed_disks(store: &mut Store) {
    let map = &store.draft().map;
    if map.feature_level < FeatureLevel::SAFEGUARDS {
        for member in Vec::from_iter(map.up().filter(|it| it.is_disk_failed).cloned()) {
            store.propose_member(member);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Change;
    use crate::testing;
    use scatterback_protocol::NodeId;
    use scatterback_protocol::health::Health;
    use scatterback_protocol::map::MapChange;

    /// The first node's disk has failed.
    #[test]
    fn below_feature_level_4_no_disk_is_marked_beside_a_node_of_be3a1d5() {
        let mut state = testing::store(4).committed().clone();
        state.map.feature_level = FeatureLevel::RACKS;
        let (mut store, mut driver) = (Store::new(state), testing::Driver::new());
        let mut is_marked = |store: &mut Store, has_old_node: bool| {
            let detector = driver.detector(store, |node| Health {
                is_disk_failed: node == NodeId(1),
                drops_disk_marks: !has_old_node || node != NodeId(4),
                ..testing::healthy(node)
            });
            note_disks(&detector, store, &driver.turn());
            store.draft().map.members[&NodeId(1)].is_disk_failed
        };
        assert!(is_marked(&mut store, false));
        assert!(!is_marked(&mut store, true));
        let raise = MapChange::FeatureLevel(FeatureLevel::SAFEGUARDS);
        store.propose(Change::Map(raise));
        assert!(is_marked(&mut store, true));
    }

    /// A new coordinator has heard only from the node whose disk has failed. Any other may run `be3a1d5`.
    #[test]
    #[should_panic(expected = "a node may keep this mark")]
    fn known_bug_below_feature_level_4_a_disk_is_marked_beside_an_unheard_node_of_be3a1d5() {
        let mut state = testing::store(4).committed().clone();
        state.map.feature_level = FeatureLevel::RACKS;
        let (mut store, mut driver) = (Store::new(state), testing::Driver::new());
        let (node, mut detector) = (NodeId(1), Detector::new(driver.ticks));
        detector.follow_map(store.committed(), &mut driver.turn());
        let health = Health {
            is_disk_failed: true,
            drops_disk_marks: true,
            ..testing::healthy(node)
        };
        let incarnation = Some((store.committed().map.members[&node].log, health));
        detector.ponged(node, incarnation, Default::default(), &driver.turn());
        note_disks(&detector, &mut store, &driver.turn());
        let is_marked = store.draft().map.members[&node].is_disk_failed;
        assert!(!is_marked, "a node may keep this mark");
    }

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
