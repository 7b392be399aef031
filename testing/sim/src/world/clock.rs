//! A machine's monotonic clock, which has an origin and a rate of its own until it reboots.

use crate::dice::Dice;
use fastrand::Rng;
use scatterback_protocol::Time;
use std::time::Duration;

#[derive(Clone, Copy)]
pub(super) struct MonotonicClock {
    origin: Time,
    /// The clock gains one nanosecond in so many.
    gain: u64,
    /// For how many nanoseconds it has stood still.
    lost: u64,
}

pub(super) fn greatest_gain(may_drift_far: bool) -> u64 {
    if may_drift_far { 64 } else { 1_000 }
}

impl MonotonicClock {
    pub fn random(rng: &mut Rng, may_drift_far: bool) -> MonotonicClock {
        let fastest = greatest_gain(may_drift_far);
        MonotonicClock {
            origin: Time(rng.u64(..1 << 50) * u64::from(rng.bool())),
            gain: rng.pick(&[fastest, 10_000, 1_000_000_000]),
            lost: 0,
        }
    }

    /// What the clock shows at this time of the world.
    pub fn reading(self, now: Time) -> Time {
        Time(self.origin.0 + now.0 + now.0 / self.gain - self.lost)
    }

    /// It has stood still for this long, during which nobody has read it.
    pub fn lose(&mut self, duration: Duration) {
        self.lost += duration.as_nanos() as u64;
    }

    /// From now on it gains one nanosecond in so many.
    pub fn set_gain(&mut self, gain: u64, now: Time) {
        self.origin.0 += now.0 / self.gain;
        (self.gain, self.lost) = (gain, self.lost + now.0 / gain);
    }

    pub fn leap(&mut self, by: Duration) {
        self.origin = self.origin + by;
    }

    /// The world's time at which the clock has reached `reading`.
    pub fn when(self, reading: Time) -> Time {
        let elapsed = (reading.0.saturating_add(self.lost)).saturating_sub(self.origin.0);
        Time(elapsed - elapsed / (self.gain + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A process that woke early would ask for the same time again, and spin.
    #[test]
    fn a_process_never_wakes_before_its_clock_shows_the_time_that_it_asked_for() {
        let rng = &mut Rng::with_seed(0);
        for _ in 0..10_000 {
            let clock = MonotonicClock::random(rng, true);
            let wanted = Time(clock.origin.0 + rng.u64(..1 << 40));
            assert!(clock.reading(clock.when(wanted)) >= wanted);
        }
    }
}
