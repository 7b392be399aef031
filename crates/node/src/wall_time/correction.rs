//! The time that this node keeps (rule: steps-need-a-word).
//!
//! That is its own wall clock for as long as the other machines agree with it. A jump of that clock
//! shows against the monotonic one, and is taken off again in the same turn. So it has no effect
//! unless a vote shows that most clocks have jumped back for good, or an operator accepts their step.

use scatterback_protocol::Clock;
use scatterback_protocol::clocks::{TOLERANCE_MS, Vote, agree};
use scatterback_protocol::time::drift;

#[derive(Default)]
pub struct ClusterTime {
    /// The machine's clocks at the last poll.
    last: Clock,
    /// What to add to the wall clock. None until the first verdict.
    correction_ms: Option<i64>,
}

impl ClusterTime {
    /// Returns whether a jump of the wall clock had to be taken off.
    pub fn advance(&mut self, clock: Clock) -> bool {
        let last = std::mem::replace(&mut self.last, clock);
        let elapsed = clock.now - last.now;
        let steady_ms = (last.wall_ms as i64).saturating_add(elapsed.as_millis() as i64);
        let lag_ms = steady_ms.saturating_sub(clock.wall_ms as i64);
        let has_jumped = lag_ms.unsigned_abs() > TOLERANCE_MS + drift(elapsed).as_millis() as u64;
        let correction_ms = self.correction_ms.filter(|_| has_jumped);
        if let Some(ms) = correction_ms {
            self.correct_by(ms.saturating_add(lag_ms));
        }
        correction_ms.is_some()
    }

    /// The cluster's time is this far ahead of the wall clock.
    pub fn correct_by(&mut self, correction_ms: i64) {
        let is_right = agree(correction_ms, 0);
        if is_right != (self.correction_ms.unwrap_or(0) == 0) {
            match is_right {
                true => tracing::info!("the wall clock agrees with the cluster's time again"),
                false => tracing::warn!(
                    correction_ms,
                    "the wall clock disagrees with the cluster's time"
                ),
            }
        }
        self.correction_ms = Some(if is_right { 0 } else { correction_ms });
    }

    /// The machine's own wall clock at the last poll.
    pub fn wall_ms(&self) -> u64 {
        self.last.wall_ms
    }

    /// That clock as an offset.
    pub fn wall_offset(&self) -> i64 {
        Vote::new(self.last.now, self.last.wall_ms, None).wall
    }

    /// The cluster's time at the last poll, once that is known.
    pub fn cluster_ms(&self) -> Option<u64> {
        Some(self.last.wall_ms.saturating_add_signed(self.correction_ms?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::Time;

    fn at(second: u64, wall_second: u64) -> Clock {
        Clock {
            now: Time(second * 1_000_000_000),
            wall_ms: wall_second * 1000,
        }
    }

    #[test]
    fn a_jump_is_reported_and_taken_off() {
        let mut time = ClusterTime::default();
        assert!(!time.advance(at(1, 8201)));
        assert_eq!(time.cluster_ms(), None);
        time.correct_by(-7_200_000);
        for (clock, has_jumped, expected) in [
            (at(20, 8220), false, 1020),
            (at(21, 1021), true, 1021),
            (at(22, 22), true, 1022),
            (at(23, 5023), true, 1023),
            (at(24, 5024), false, 1024),
        ] {
            assert_eq!(time.advance(clock), has_jumped, "{clock:?}");
            assert_eq!(time.cluster_ms(), Some(expected * 1000), "{clock:?}");
        }
    }
}
