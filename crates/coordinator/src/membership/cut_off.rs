//! Masters that answer the coordinator, but reach too few backups.
//!
//! Such a master takes no writes, and with no backups serves nothing at all, yet the
//! [detector](super::detector) finds it alive. So it is declared dead here, once it has said for a
//! while that it is cut off and most others have said that they are not. The wait is shorter if it is
//! *isolated*: it has probed the other nodes, and too few have answered.
//!
//! Without that majority the fault may be the network's, and a recovery master would fare no better. But in a small
//! cluster two cut links are enough to end it. So a few isolated masters die all the same, one at a time, if others
//! take writes, may inherit their slots, and have the room.

use super::verdict::WAVE_MACHINES;
use crate::view::View;
use crate::{Ticks, Turn};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::Member;
use scatterback_protocol::{LogId, NodeId, Timing};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct CutOff {
    /// Since when each master has been cut off while others could do better.
    since: BTreeMap<LogId, Ticks>,
    /// Nodes that were cut off at a verdict, and have not taken writes since. The dead one rejoins at once, and
    /// any of them would otherwise inherit its slots.
    suspected: BTreeSet<NodeId>,
}

impl CutOff {
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.suspected.contains(&node)
    }

    /// Returns the logs whose masters are to be declared dead now.
    pub fn verdicts(&mut self, view: View, turn: &Turn) -> Vec<LogId> {
        let (map, detector) = (&view.state.map, view.detector);
        let responsive = map.up().filter(|it| detector.is_responsive(it.id));
        let reports = responsive.filter_map(|it| Some((it, detector.health(it.id)?)));
        let (cut_off, connected): (Vec<_>, Vec<_>) = reports.partition(|it| it.1.is_cut_off);
        // A master that has just joined does not know yet that it is cut off.
        for (member, _) in connected.iter().filter(|it| it.1.takes_writes) {
            self.suspected.remove(&member.id);
        }
        let (earlier, mut dead) = (std::mem::take(&mut self.since), Vec::new());
        let most_are_connected = connected.len() * 2 > map.up().count();
        let mut masters = Vec::from_iter(cut_off.iter().filter(|it| it.1.slots_kept > 0).copied());
        if !most_are_connected {
            masters.retain(|it| it.1.is_isolated);
            if map.up().count() - connected.len() > WAVE_MACHINES
                || !have_heirs(&masters, &connected, view)
            {
                return dead;
            }
        }
        for (&Member { log, .. }, health) in masters {
            let since = earlier.get(&log).copied().unwrap_or(turn.ticks);
            self.since.insert(log, since);
            let wait = match health.is_isolated {
                true => Timing::isolated,
                false => Timing::cut_off,
            };
            if turn.ticks - since >= turn.config.ticks_in(wait) {
                tracing::warn!(%log, "its master answers, but reaches too few backups");
                self.suspected.extend(cut_off.iter().map(|it| it.0.id));
                dead.push(log);
                if !most_are_connected {
                    self.since.clear();
                    break;
                }
            }
        }
        dead
    }
}

/// Whether some of the `connected` nodes could take writes for all slots of these `masters`, and would need at most half
/// of their room for them.
fn have_heirs(masters: &[(&Member, Health)], connected: &[(&Member, Health)], view: View) -> bool {
    let map = &view.state.map;
    // No figures show the slots that have yet to be replayed.
    if masters.is_empty()
        || masters
            .iter()
            .chain(connected)
            .any(|it| it.1.slots_waiting > 0)
        || map.assignments().any(|it| map.owner(it).is_none())
    {
        return false;
    }
    let theirs = map
        .assignments()
        .filter(|it| masters.iter().any(|(master, _)| master.log == it.log));
    let sources = BTreeSet::from_iter(theirs.flat_map(|it| &it.sources).map(|it| it.log));
    let heirs = connected.iter().filter(|(member, health)| {
        health.takes_writes
            && member.is_in_service()
            && !sources.contains(&member.log)
            && masters
                .iter()
                .all(|it| it.0.profile.machine != member.profile.machine)
    });
    let room = heirs.fold(0, |sum: u64, it| sum.saturating_add(it.1.free_bytes()));
    masters
        .iter()
        .fold(0, |sum: u64, it| sum.saturating_add(it.1.live_bytes))
        < room / 2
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
    fn without_a_majority_one_isolated_master_dies_if_the_others_have_room() {
        for (nodes, isolated, is_full, expected) in [
            (4, 2, false, &[LogId(2)][..]),
            (4, 3, false, &[LogId(2)]),
            (4, 2, true, &[]),
            (10, 5, false, &[]),
        ] {
            let (store, mut driver) = (testing::store(nodes), Driver::new());
            let detector = driver.detector(&store, |node| Health {
                is_cut_off: node.0 <= isolated,
                is_isolated: node.0 <= isolated,
                slots_kept: (node.0 > 1).into(),
                capacity_bytes: 100,
                live_bytes: if is_full { 60 } else { 10 },
                ..healthy(node)
            });
            let (view, mut cut_off) = (View::new(&store, &detector), CutOff::default());
            assert_eq!(cut_off.verdicts(view, &driver.turn()), []);
            driver.ticks += driver.config.ticks_in(Timing::isolated);
            assert_eq!(cut_off.verdicts(view, &driver.turn()), expected);
        }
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
