//! Summaries of recent durations: a moving average, and a peak that fades.

use crate::Time;
use std::time::Duration;

/// An exponentially weighted average, in which each new sample has one part in `WINDOW`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Average<const WINDOW: u32>(Option<Duration>);

impl<const WINDOW: u32> Average<WINDOW> {
    pub fn add(&mut self, sample: Duration) {
        let blend = |average| (average * (WINDOW - 1) + sample) / WINDOW;
        self.0 = Some(self.0.map_or(sample, blend));
    }

    /// None until there has been a sample.
    pub fn get(self) -> Option<Duration> {
        self.0
    }

    pub fn or_zero(self) -> Duration {
        self.0.unwrap_or_default()
    }
}

/// The highest of some durations, each of which fades as it ages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peak {
    height: Duration,
    at: Time,
}

impl Peak {
    pub fn new(height: Duration, now: Time) -> Peak {
        Peak { height, at: now }
    }

    pub fn add(&mut self, sample: Duration, now: Time, half_life: Duration) {
        *self = Peak::new(sample.max(self.get(now, half_life)), now);
    }

    /// The peak falls to a half in each half-life, in a straight line.
    pub fn get(self, now: Time, half_life: Duration) -> Duration {
        let ages = (now - self.at).div_duration_f64(half_life);
        let whole = self.height / 2u32.saturating_pow(ages as u32);
        whole.mul_f64(1.0 - ages.fract() / 2.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_starts_at_the_first_sample_and_follows_later_ones() {
        let mut average = Average::<4>::default();
        assert_eq!(average.get(), None);
        average.add(Duration::from_millis(8));
        assert_eq!(average.or_zero(), Duration::from_millis(8));
        average.add(Duration::from_millis(16));
        assert_eq!(average.or_zero(), Duration::from_millis(10));
    }
}
