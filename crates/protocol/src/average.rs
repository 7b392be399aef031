//! A moving average of durations.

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
