//! Letting keys expire while writes are refused.
//!
//! An expiry is a write, because the key's next owner may have a slower clock. The *expiry
//! watermark* does the same without backups: it is a wall time in the map, and no node that has
//! that map takes the time to be earlier. Every later owner has it, so a key that expired before
//! the expiry watermark is gone for good.
//!
//! If all clocks were fast, the watermark may lie in the future, and keep every node's time
//! there. It is brought back once tombstones have taken over its job.

use super::{Clocks, Detector};
use crate::Turn;
use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::clocks::TOLERANCE_MS;
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{ClusterMap, MapChange};

/// The new watermark, if some master is waiting for one. `healths` has every live member's, or None
/// for one that has not reported.
///
/// The watermark expires keys on every node, which cannot be undone. So it follows the slowest of
/// all their clocks. There are several of those, since a master that serves has backups on other
/// machines.
fn next(current_ms: u64, healths: impl Iterator<Item = Option<Health>>) -> Option<u64> {
    let (mut is_awaited, mut slowest_ms) = (false, u64::MAX);
    for health in healths {
        let health = health?;
        is_awaited |= health.awaits_expiry_watermark && health.slots_served > 0;
        slowest_ms = slowest_ms.min(health.wall_ms);
    }
    (is_awaited && slowest_ms > current_ms).then_some(slowest_ms)
}

pub fn advance(detector: &Detector, clocks: &Clocks, store: &mut Store, turn: &Turn) {
    let map = &store.draft().map;
    let healths = map.up().map(|member| detector.health(member.id));
    // Even the slowest clock may have been outvoted (rule: clocks-are-outvoted).
    let most_ms = (clocks.now_ms(turn)).map_or(u64::MAX, |it| it.saturating_add(TOLERANCE_MS));
    let wanted_ms = next(map.expiry_watermark_ms, healths).map(|it| it.min(most_ms));
    if let Some(wall_ms) = wanted_ms.filter(|&it| it > map.expiry_watermark_ms) {
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
    }
}

/// Lowers a watermark that lies in the future, once no key is left that would come back to life.
pub fn bring_back(clocks: &Clocks, store: &mut Store, turn: &Turn) {
    let map = &store.draft().map;
    let is_behind = |now_ms: &u64| now_ms.saturating_add(TOLERANCE_MS) < map.expiry_watermark_ms;
    // In release `8b5a952` it never goes back, so this waits until no rollback is possible.
    let may_go_back = map.feature_level >= FeatureLevel::SAFEGUARDS;
    let Some(wall_ms) = clocks
        .now_ms(turn)
        .filter(|it| may_go_back && is_behind(it))
    else {
        return;
    };
    // No node speaks for the keys of a dead log, or for those that are on their way.
    let is_at_rest = |map: &ClusterMap| {
        (map.assignments()).all(|it| it.sources.is_empty() && map.owner(it).is_some())
    };
    // The nodes have spoken of the committed map, which may be behind the draft.
    let known = &store.committed().map;
    let is_safe = is_at_rest(map)
        && is_at_rest(known)
        && known.expiry_watermark_ms == map.expiry_watermark_ms
        && clocks.have_all_swept(known);
    if is_safe || Mutant::LowerExpiryWatermarkAtOnce.is_on() {
        tracing::warn!("bringing the expiry watermark back from the future");
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::clocks::ClockReading;
    use scatterback_protocol::map::{Assignment, Source};
    use scatterback_protocol::{LogId, NodeId};

    #[test]
    fn the_watermark_follows_the_slowest_clock_and_only_when_it_is_awaited() {
        let node = |wall_ms, awaits_expiry_watermark| {
            Some(Health {
                wall_ms,
                awaits_expiry_watermark,
                slots_served: 1,
                ..Health::default()
            })
        };
        for (healths, expected) in [
            ([node(900, true), node(700, false)], Some(700)),
            ([node(900, false), node(700, false)], None),
            ([node(900, true), node(400, false)], None),
            ([node(900, true), None], None),
        ] {
            assert_eq!(next(500, healths.into_iter()), expected, "{healths:?}");
        }
    }

    /// Every node has just given this time, and has swept for the committed map.
    fn clocks(store: &Store, driver: &mut Driver, wall_ms: u64) -> Clocks {
        let (mut clocks, state) = (Clocks::default(), store.committed());
        clocks.follow_map(&state.map, &mut driver.turn());
        for member in state.map.up() {
            clocks.heard(ClockReading {
                log: member.log,
                wall_ms,
                swept_for_map: Some(state.map.version),
                ..ClockReading::default()
            });
        }
        clocks.poll(false, state, &mut driver.turn());
        clocks
    }

    #[test]
    fn the_watermark_does_not_follow_clocks_beyond_the_clusters_time() {
        let (mut store, mut driver) = (testing::store(4), Driver::new());
        let clocks = clocks(&store, &mut driver, 5000);
        let detector = driver.detector(&store, |node| Health {
            wall_ms: u64::from(node.0) * 3_600_000,
            awaits_expiry_watermark: true,
            slots_served: 1,
            ..Health::default()
        });
        advance(&detector, &clocks, &mut store, &driver.turn());
        assert_eq!(store.draft().map.expiry_watermark_ms, 5000 + TOLERANCE_MS);
    }

    /// A new owner may have reported its sweep before it had replayed the keys.
    #[test]
    fn a_sweep_that_was_reported_during_a_takeover_does_not_count() {
        let (mut store, mut driver) = (testing::store(4), Driver::new());
        let (log, slots) = (LogId(4), store.committed().map.assignments().last());
        let Assignment { slots, epoch, .. } = *slots.unwrap();
        let source = Source {
            log,
            epoch,
            is_complete: false,
        };
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms: 900_000 }));
        testing::kill(&mut store, 4);
        store.propose_assignment(slots, NodeId(1), store.next_epoch(), vec![source]);
        testing::commit(&mut store);
        let during_takeover = clocks(&store, &mut driver, 5000);

        let mut taken_over = store.draft().map.assignments().last().unwrap().clone();
        taken_over.sources.clear();
        store.propose(Change::Map(MapChange::Assignment(taken_over)));
        bring_back(&during_takeover, &mut store, &driver.turn());
        assert_eq!(store.draft().map.expiry_watermark_ms, 900_000);

        testing::commit(&mut store);
        let afterwards = clocks(&store, &mut driver, 5000);
        bring_back(&afterwards, &mut store, &driver.turn());
        assert_eq!(store.draft().map.expiry_watermark_ms, 5000);
    }
}
