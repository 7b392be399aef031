//! Masters that answer the coordinator, but reach too few backups.
//!
//! Such a master takes no writes, and with no backups serves nothing at all, yet the
//! [detector](super::detector) finds it alive. So it is declared dead here, once it has said for a
//! while that it is cut off and most others have said that they are not. Without that majority the
//! fault is the network's, and a recovery master would fare no better. The wait is shorter
//! if the master has probed the other nodes, and too few have answered.

use crate::view::View;
use crate::{Ticks, Turn};
use scatterback_protocol::{LogId, NodeId, Timing};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct CutOff {
    /// Since when each master has been cut off while most others were not.
    since: BTreeMap<LogId, Ticks>,
    /// Nodes that were declared dead for it, and have not reached enough backups since. They rejoin
    /// at once, and would otherwise inherit their own slots.
    declared: BTreeSet<NodeId>,
}

impl CutOff {
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.declared.contains(&node)
    }

    /// Returns the logs whose masters are to be declared dead now.
    pub fn verdicts(&mut self, view: View, turn: &Turn) -> Vec<LogId> {
        let (map, detector) = (&view.state.map, view.detector);
        let (mut connected, mut cut_off) = (0, Vec::new());
        for member in map.up().filter(|it| detector.is_responsive(it.id)) {
            match detector.health(member.id) {
                Some(health) if !health.is_cut_off => {
                    connected += 1;
                    self.declared.remove(&member.id);
                }
                Some(health) if health.slots_kept > 0 => {
                    cut_off.push((member.id, member.log, health.is_isolated))
                }
                _ => {}
            }
        }
        let (earlier, mut dead) = (std::mem::take(&mut self.since), Vec::new());
        if connected * 2 <= map.up().count() {
            return dead;
        }
        for (node, log, is_isolated) in cut_off {
            let since = earlier.get(&log).copied().unwrap_or(turn.ticks);
            self.since.insert(log, since);
            let wait = match is_isolated {
                true => Timing::isolated,
                false => Timing::cut_off,
            };
            if turn.ticks - since >= turn.config.ticks_in(wait) {
                tracing::warn!(%log, "its master answers, but reaches too few backups");
                self.declared.insert(node);
                dead.push(log);
            }
        }
        dead
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};
    use scatterback_protocol::health::Health;

    #[test]
    fn masters_that_stay_cut_off_die_only_if_most_others_are_connected() {
        for (cut_off_nodes, deaths) in [(1, 1), (2, 2), (3, 0)] {
            let (store, mut driver) = (testing::store(6), Driver::new());
            let detector = driver.detector(&store, |node| Health {
                is_cut_off: node.0 <= cut_off_nodes,
                ..healthy(node)
            });
            let (view, mut cut_off) = (View::new(&store, &detector), CutOff::default());
            assert_eq!(cut_off.verdicts(view, &driver.turn()), []);
            driver.ticks += driver.config.ticks_in(Timing::cut_off);
            assert_eq!(cut_off.verdicts(view, &driver.turn()).len(), deaths);
            assert_eq!(cut_off.is_suspected(NodeId(1)), deaths > 0);
        }
    }

    #[test]
    #[should_panic = "a cut-off master keeps its slots"]
    fn known_bug_a_node_that_has_lost_its_slots_for_its_links_shields_another() {
        let (store, mut driver) = (testing::store(4), Driver::new());
        let detector = driver.detector(&store, |node| Health {
            is_cut_off: node.0 <= 2,
            slots_kept: (node.0 > 1).into(),
            ..healthy(node)
        });
        let (view, mut cut_off) = (View::new(&store, &detector), CutOff::default());
        cut_off.declared.insert(NodeId(1));
        assert_eq!(cut_off.verdicts(view, &driver.turn()), []);
        driver.ticks += driver.config.ticks_in(Timing::cut_off);
        let dead = cut_off.verdicts(view, &driver.turn());
        assert_eq!(dead, [LogId(2)], "a cut-off master keeps its slots");
    }

    #[test]
    fn only_a_master_whose_probes_go_unanswered_dies_sooner() {
        let (store, mut driver) = (testing::store(6), Driver::new());
        let detector = driver.detector(&store, |node| Health {
            is_cut_off: node.0 <= 2,
            is_isolated: node.0 == 1,
            ..healthy(node)
        });
        let (view, mut cut_off) = (View::new(&store, &detector), CutOff::default());
        assert_eq!(cut_off.verdicts(view, &driver.turn()), []);
        driver.ticks += driver.config.ticks_in(Timing::isolated);
        assert_eq!(cut_off.verdicts(view, &driver.turn()), [LogId(1)]);
    }
}
