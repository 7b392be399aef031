//! Letting keys expire while writes are refused.
//!
//! An expiry is a write, because the key's next owner may have a slower clock. The *expiry
//! watermark* does the same without backups: it is a time in the map, and no node that has
//! that map takes the time to be earlier. Every later owner has it, so a key that expired before
//! the expiry watermark is gone for good.
//!
//! If all clocks were fast, the watermark may lie in the future, and keep every node's time
//! there. It is brought back once tombstones have taken over its job.

use super::Detector;
use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{Certainty, TOLERANCE_MS};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{ClusterMap, MapChange};

/// What each member that is up has reported, provided that all are sure of the time.
fn reports(map: &ClusterMap, detector: &Detector) -> Option<Vec<Health>> {
    let is_sure = |it: &Health| it.certainty.is_none_or(|it| it == Certainty::Sure);
    map.up()
        .map(|member| detector.health(member.id).filter(is_sure))
        .collect()
}

/// Raises the watermark, if some master is waiting for that.
///
/// It expires keys on every node, which cannot be undone. So it follows the slowest of all their
/// clocks, and of the times that they keep (rule: clocks-are-outvoted).
pub fn advance(detector: &Detector, store: &mut Store) {
    let map = &store.draft().map;
    let reports = reports(map, detector).unwrap_or_default();
    let is_awaited = (reports.iter()).any(|it| it.awaits_expiry_watermark && it.slots_served > 0);
    let slowest_ms = reports
        .iter()
        .map(|it| match map.era {
            Some(_) => it.expiry_ms(),
            None => it.wall_ms.min(it.expiry_ms()),
        })
        .min();
    if let Some(wall_ms) = slowest_ms.filter(|&it| is_awaited && it > map.expiry_watermark_ms) {
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
    }
}

/// Lowers a watermark that lies in the future, once no key is left that would come back to life.
pub fn bring_back(detector: &Detector, store: &mut Store) {
    let map = &store.draft().map;
    let reports = reports(map, detector).unwrap_or_default();
    let is_behind = |now_ms: &u64| now_ms.saturating_add(TOLERANCE_MS) < map.expiry_watermark_ms;
    let Some(wall_ms) = reports
        .iter()
        .map(Health::expiry_ms)
        .min()
        .filter(is_behind)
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
        && (reports.iter()).all(|it| it.swept_for_map == Some(known.version));
    if is_safe || Mutant::LowerExpiryWatermarkAtOnce.is_on() {
        tracing::warn!("bringing the expiry watermark back from the future");
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::map::{Assignment, Source};
    use scatterback_protocol::{LogId, NodeId};

    /// The watermark after two nodes have reported, if it was 500.
    fn advanced(reports: [Health; 2]) -> u64 {
        let mut store = testing::store(2);
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms: 500 }));
        let detector = Driver::new().detector(&store, |node| reports[node.0 as usize - 1]);
        advance(&detector, &mut store);
        store.draft().map.expiry_watermark_ms
    }

    fn report(wall_ms: u64, awaits_expiry_watermark: bool) -> Health {
        Health {
            wall_ms,
            awaits_expiry_watermark,
            certainty: Some(Certainty::Sure),
            slots_served: 1,
            ..Health::default()
        }
    }

    #[test]
    fn the_watermark_follows_the_slowest_clock_and_only_when_it_is_awaited() {
        assert_eq!(advanced([report(900, true), report(700, false)]), 700);
        assert_eq!(advanced([report(900, false), report(700, false)]), 500);
        assert_eq!(advanced([report(900, true), report(400, false)]), 500);
    }

    #[test]
    fn the_watermark_waits_for_a_node_that_is_silent_or_unsure_of_the_time() {
        let unsure = Health {
            certainty: Some(Certainty::Unsettled),
            ..report(900, true)
        };
        assert_eq!(advanced([report(900, true), unsure]), 500);
        let mut store = testing::store(2);
        let detector = Driver::new().detector(&testing::store(1), |_| report(900, true));
        advance(&detector, &mut store);
        assert_eq!(store.draft().map.expiry_watermark_ms, 0);
    }

    #[test]
    fn the_watermark_does_not_follow_clocks_beyond_the_clusters_time() {
        let fast = |clock_ahead_ms: i64| Health {
            clock_ahead_ms,
            ..report(5000 + clock_ahead_ms as u64, true)
        };
        assert_eq!(advanced([fast(3_600_000), fast(7_200_000)]), 5000);
    }

    /// Every node has just given this time, and has swept for the committed map.
    fn clocks(store: &Store, driver: &mut Driver, wall_ms: u64) -> Detector {
        driver.detector(store, |_| Health {
            swept_for_map: Some(store.committed().map.version),
            ..report(wall_ms, false)
        })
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
        bring_back(&during_takeover, &mut store);
        assert_eq!(store.draft().map.expiry_watermark_ms, 900_000);

        testing::commit(&mut store);
        let afterwards = clocks(&store, &mut driver, 5000);
        bring_back(&afterwards, &mut store);
        assert_eq!(store.draft().map.expiry_watermark_ms, 5000);
    }
}
