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
use scatterback_protocol::clocks::TOLERANCE_MS;
use scatterback_protocol::health::Health;
use scatterback_protocol::map::MapChange;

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

pub fn advance(detector: &Detector, store: &mut Store) {
    let map = &store.draft().map;
    let healths = map.up().map(|member| detector.health(member.id));
    if let Some(wall_ms) = next(map.expiry_watermark_ms, healths) {
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
    }
}

/// Lowers a watermark that lies in the future, once no key is left that would come back to life.
pub fn bring_back(clocks: &Clocks, store: &mut Store, turn: &Turn) {
    let map = &store.draft().map;
    let is_behind = |now_ms: &u64| now_ms.saturating_add(TOLERANCE_MS) < map.expiry_watermark_ms;
    let Some(wall_ms) = clocks.now_ms(turn).filter(is_behind) else {
        return;
    };
    // No node speaks for the keys of a dead log, or for those that are on their way.
    let is_at_rest = (map.assignments()).all(|it| it.sources.is_empty() && map.owner(it).is_some());
    let is_safe = is_at_rest && clocks.have_all_swept(&store.committed().map);
    if is_safe || Mutant::LowerExpiryWatermarkAtOnce.is_on() {
        tracing::warn!("bringing the expiry watermark back from the future");
        store.propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
