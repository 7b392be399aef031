//! Orphans that no node can inherit, because every node's log is one of their sources.
//!
//! A log holds a slot under only one epoch, so the heir needs a new log. One node therefore
//! *vacates*: the balancer moves its own slots away, as from a node that is leaving. It is then
//! declared dead, which freezes no key, and at once joins again with a new log and an empty memory.
//! Its earlier log is read from the backups, like any dead source.

use crate::Turn;
use crate::membership::Detector;
use crate::store::State;
use scatterback_protocol::map::{Assignment, ClusterMap, Duty, Member};
use scatterback_protocol::{AssignmentId, LogId, NodeId, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Heirless {
    orphans: BTreeSet<AssignmentId>,
    vacating: Option<LogId>,
    /// The logs whose masters were up at the last review.
    up: Vec<LogId>,
    /// From then on, its figures are no older than the choice of it, or than the last death.
    figures_fresh_at: Time,
    /// And it must have had this map, or they would not count that death.
    map_version: u64,
    /// Until then no node vacates, because the last one is expected back.
    resting_until: Time,
}

impl Heirless {
    pub fn contains(&self, assignment: AssignmentId) -> bool {
        self.orphans.contains(&assignment)
    }

    pub fn vacating(&self) -> Option<LogId> {
        self.vacating
    }

    /// Called in each tick. Returns the log of a node that has vacated, and is to be declared dead.
    pub fn review(&mut self, draft: &State, detector: &Detector, turn: &Turn) -> Option<LogId> {
        let map = &draft.map;
        let is_heirless = |it: &&Assignment| map.is_heirless(it);
        self.orphans = (map.assignments().filter(is_heirless).map(|it| it.id)).collect();
        if self.orphans.is_empty() || turn.now < self.resting_until {
            self.vacating = None;
            return None;
        }
        let earlier = self.vacating.filter(|&log| draft.live_log(log).is_some());
        self.vacating = earlier.or_else(|| choose(map, detector));
        let were_up = std::mem::replace(&mut self.up, map.up().map(|it| it.log).collect());
        if earlier.is_none() || self.up != were_up {
            self.figures_fresh_at = turn.now + turn.config.timing.heartbeat();
        }
        if turn.now < self.figures_fresh_at {
            self.map_version = map.version;
        }
        let may_end = |&mut log: &mut LogId| {
            let mut served = map.assignments().filter(|it| map.owner(it).is_some());
            turn.now >= self.figures_fresh_at
                && !served.any(|it| it.log == log || is_source(log, it))
                && is_backed_up(draft.logs[&log].node, self.map_version, detector)
        };
        let log = self.vacating.take_if(may_end)?;
        tracing::warn!(%log, "some slots can go only to a new log, so this empty one ends");
        self.resting_until = turn.now + turn.config.timing.outage();
        Some(log)
    }
}

fn is_source(log: LogId, assignment: &Assignment) -> bool {
    assignment.sources.iter().any(|source| source.log == log)
}

/// Whether the node's memory can be done without: each of its segments has three copies.
fn is_backed_up(node: NodeId, map_version: u64, detector: &Detector) -> bool {
    let (health, figures) = (detector.health(node), detector.figures(node));
    detector.is_responsive(node)
        && health.is_some_and(|it| it.takes_writes && it.map_version >= map_version)
        && figures.is_some_and(|it| it.segments_short == 0)
}

/// The node with the least data, provided that this would take at most half of the others' room.
fn choose(map: &ClusterMap, detector: &Detector) -> Option<LogId> {
    let stays = |it: &&Member| it.duty == Duty::Full && detector.is_responsive(it.id);
    let with_health = |it: &Member| Some((it.log, detector.health(it.id)?));
    let nodes: Vec<_> = map.up().filter(stays).filter_map(with_health).collect();
    let &(log, health) = nodes.iter().min_by_key(|(_, it)| it.live_bytes)?;
    let others = nodes.iter().filter(|(other, _)| *other != log);
    let room = others.fold(0, |sum: u64, (_, it)| sum.saturating_add(it.free_bytes()));
    (health.live_bytes <= room / 2).then_some(log)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};
    use scatterback_protocol::admin::Figures;
    use scatterback_protocol::health::Health;
    use scatterback_protocol::map::Source;
    use scatterback_protocol::message::encode;

    #[test]
    fn a_vacated_log_is_not_ended_before_its_master_has_heard_of_the_last_death() {
        let (mut store, mut driver) = (testing::store(6), Driver::new());
        let source = |number| Source {
            log: LogId(number),
            epoch: AssignmentId(number as _),
            is_complete: false,
        };
        // Node 1's slots have gone through all the others to node 6, and node 1 has no more.
        let (slots, epoch) = (store.draft().map.assignments().next(), store.next_epoch());
        let slots = slots.unwrap().slots;
        store.propose_assignment(slots, NodeId(6), epoch, (1..=5).map(source).collect());
        testing::commit(&mut store);
        let before = store.draft().map.version;
        testing::kill(&mut store, 6);
        testing::commit(&mut store);
        let (mut heirless, mut detector) = (Heirless::default(), driver.detector(&store, healthy));
        assert_eq!(
            heirless.review(store.draft(), &detector, &driver.turn()),
            None
        );

        driver.now = driver.now + driver.config.timing.heartbeat() * 2;
        for (map_version, ended) in [(before, None), (before + 1, Some(LogId(1)))] {
            let health = Health {
                map_version,
                ..healthy(NodeId(1))
            };
            let (turn, figures) = (driver.turn(), encode(&Figures::default()));
            detector.ponged(NodeId(1), Some((LogId(1), health)), figures, &turn);
            assert_eq!(heirless.review(store.draft(), &detector, &turn), ended);
        }
    }
}
