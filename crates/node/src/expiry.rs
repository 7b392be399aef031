//! The wall clock by which keys expire.
//!
//! An expiry is normally a write. While writes are refused, a key may expire only once the map's
//! *expiry watermark* has passed its time, since no later owner's clock can then be behind it
//! (rule: only-saved-is-shown).

use scatterback_probes::Mutant;
use scatterback_protocol::Clock;
use scatterback_protocol::map::ClusterMap;

#[derive(Default)]
pub struct ExpiryClock {
    /// The machine's wall clock at the last poll.
    wall_ms: u64,
    /// The last expiry that could neither be written nor be left to the watermark.
    wanted_ms: u64,
}

impl ExpiryClock {
    /// Returns the clock for this turn's commands, which is never behind the watermark.
    pub fn advance(&mut self, clock: Clock, map: &ClusterMap) -> Clock {
        self.wall_ms = clock.wall_ms;
        if Mutant::IgnoreExpiryWatermark.is_on() {
            return clock;
        }
        let wall_ms = clock.wall_ms.max(map.expiry_watermark_ms);
        Clock { wall_ms, ..clock }
    }

    pub fn wall_ms(&self) -> u64 {
        self.wall_ms
    }

    /// Whether the watermark has reached this time. If not, the coordinator is asked to raise it.
    pub fn reach_watermark(&mut self, wall_ms: u64, map: &ClusterMap) -> bool {
        let is_reached = wall_ms <= map.expiry_watermark_ms;
        if !is_reached {
            self.wanted_ms = wall_ms;
        }
        is_reached
    }

    /// Whether a command is waiting for the watermark to reach a time that has passed here.
    pub fn awaits_watermark(&self, map: &ClusterMap) -> bool {
        map.expiry_watermark_ms < self.wanted_ms && self.wanted_ms <= self.wall_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::map_of;
    use scatterback_protocol::Time;
    use scatterback_protocol::map::MapChange;

    #[test]
    fn a_slow_clock_is_pulled_up_to_the_watermark_and_a_later_expiry_waits_for_it() {
        let map = |wall_ms| map_of([MapChange::ExpiryWatermark { wall_ms }]);
        let (mut expiry, now) = (ExpiryClock::default(), Time(0));
        assert_eq!(
            expiry.advance(Clock { now, wall_ms: 5 }, &map(10)).wall_ms,
            10
        );
        assert!(expiry.reach_watermark(10, &map(10)) && !expiry.awaits_watermark(&map(10)));
        expiry.advance(Clock { now, wall_ms: 30 }, &map(10));
        assert!(!expiry.reach_watermark(20, &map(10)) && expiry.awaits_watermark(&map(10)));
        assert!(!expiry.awaits_watermark(&map(20)));
    }
}
