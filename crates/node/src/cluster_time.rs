//! The node's idea of the cluster's time (rule: clocks-are-outvoted).
//!
//! That is its own wall clock for as long as the other machines agree with it. A jump of that clock
//! shows against the monotonic one, and is taken off again in the same turn. So it has no effect
//! unless the coordinator, or the node's panel, says that most clocks have jumped too.

use scatterback_protocol::clocks::{TOLERANCE_MS, agree};
use scatterback_protocol::time::drift;
use scatterback_protocol::{Clock, Time};

#[derive(Default)]
pub struct ClusterTime {
    /// The machine's clocks at the last poll.
    last: Clock,
    /// What to add to the wall clock. None until the time has been told.
    correction_ms: Option<i64>,
    /// What has been told since the last poll: the cluster's time at an earlier moment.
    news: Option<Clock>,
    /// The latest moment of which the time has been told.
    told_of: Time,
    has_jumped: bool,
    /// A jump has been taken off since the time was last told.
    is_jump_unjudged: bool,
}

impl ClusterTime {
    pub fn told(&mut self, then: Clock) {
        if (self.told_of..=self.last.now).contains(&then.now) {
            (self.news, self.told_of) = (Some(then), then.now);
        }
    }

    /// Whether there is a correction, and it agrees with this time of an earlier moment.
    pub fn is_corrected_to(&self, then: Clock) -> bool {
        let elapsed_ms = (self.last.now - then.now).as_millis() as u64;
        let told_ms = then.wall_ms.saturating_add(elapsed_ms);
        let kept_ms = self.cluster_ms().filter(|&it| it != self.last.wall_ms);
        kept_ms.is_some_and(|it| it.abs_diff(told_ms) <= TOLERANCE_MS)
    }

    pub fn forget(&mut self) {
        (self.correction_ms, self.news, self.has_jumped) = (None, None, false);
        self.is_jump_unjudged = false;
    }

    pub fn advance(&mut self, clock: Clock) {
        let last = std::mem::replace(&mut self.last, clock);
        // How far the wall clock is behind what it would be, had it run on steadily since then.
        let lag_ms = |then: Clock| {
            let elapsed_ms = (clock.now - then.now).as_millis() as i64;
            (then.wall_ms as i64)
                .saturating_add(elapsed_ms)
                .saturating_sub(clock.wall_ms as i64)
        };
        let step_ms_max = TOLERANCE_MS + drift(clock.now - last.now).as_millis() as u64;
        let correction_ms = match (self.news.take(), self.correction_ms) {
            (Some(then), _) => {
                self.is_jump_unjudged = false;
                lag_ms(then)
            }
            (None, Some(ms)) if lag_ms(last).unsigned_abs() > step_ms_max => {
                (self.has_jumped, self.is_jump_unjudged) = (true, true);
                ms.saturating_add(lag_ms(last))
            }
            (None, _) => return,
        };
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

    /// Whether the wall clock has jumped since the last call.
    pub fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    pub fn is_jump_unjudged(&self) -> bool {
        self.is_jump_unjudged
    }

    /// The machine's own wall clock at the last poll.
    pub fn wall_ms(&self) -> u64 {
        self.last.wall_ms
    }

    /// The cluster's time at the last poll, once that is known.
    pub fn cluster_ms(&self) -> Option<u64> {
        Some(self.last.wall_ms.saturating_add_signed(self.correction_ms?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64, wall_second: u64) -> Clock {
        Clock {
            now: Time(second * 1_000_000_000),
            wall_ms: wall_second * 1000,
        }
    }

    #[test]
    fn a_jump_counts_only_once_the_coordinator_confirms_it() {
        let mut time = ClusterTime::default();
        time.advance(at(1, 8201));
        assert_eq!(time.cluster_ms(), None);
        // What it is told, its clocks, and the second that it then takes it to be.
        for (told, clock, expected) in [
            (Some(at(1, 1001)), at(20, 8220), 1020),
            (None, at(21, 1021), 1021),
            (None, at(22, 22), 1022),
            (None, at(23, 5023), 1023),
            (Some(at(23, 5024)), at(24, 5024), 5024),
            (Some(at(1, 1001)), at(25, 5025), 5025),
        ] {
            told.into_iter().for_each(|it| time.told(it));
            time.advance(clock);
            assert_eq!(time.cluster_ms(), Some(expected * 1000), "{clock:?}");
        }
    }
}
