//! Times work that keeps the serving thread from its requests.
//!
//! State machines have no clock, so a stopwatch does nothing until the program lends it one. Its
//! readings go to `INFO` and `SLOWLOG`, and never into a decision.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::time::Duration;

#[derive(Clone, Copy)]
pub enum Stopwatch {
    CleanerTurn,
    IndexGrowth,
}

/// How many laps took under each of [`Laps::BOUNDS_US`] and not under the one before, and the
/// longest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Laps {
    pub counts: [u64; Laps::BOUNDS_US.len()],
    pub longest_us: u64,
}

/// Anything shorter found nothing to do, and would only flatter the figures.
const LAP_MIN: Duration = Duration::from_micros(5);

thread_local! {
    static CLOCK: Cell<Option<fn() -> Duration>> = const { Cell::new(None) };
    static LAPS: RefCell<[Laps; 2]> = RefCell::default();
}

impl Stopwatch {
    /// Starts the stopwatches of this thread.
    pub fn lend_clock(clock: fn() -> Duration) {
        CLOCK.set(Some(clock));
    }

    /// The lent clock's reading, which has the same origin as a machine's time.
    pub fn now() -> Option<Duration> {
        CLOCK.get().map(|clock| clock())
    }

    pub fn time<T>(self, work: impl FnOnce() -> T) -> T {
        let start = CLOCK.get().map(|clock| (clock, clock()));
        let result = work();
        if let Some(lap) = start
            .map(|(clock, start)| clock().saturating_sub(start))
            .filter(|&lap| lap >= LAP_MIN)
        {
            LAPS.with_borrow_mut(|laps| laps[self as usize].record(lap.as_micros() as u64));
        }
        result
    }

    pub fn laps(self) -> Laps {
        LAPS.with_borrow(|laps| laps[self as usize])
    }
}

impl Laps {
    pub const BOUNDS_US: [u64; 8] = [20, 50, 100, 200, 500, 1000, 10_000, u64::MAX];

    /// Reads what `Display` writes: the counts, and then the longest.
    pub fn parse(text: &str) -> Option<Laps> {
        let numbers: Vec<u64> = text
            .split(',')
            .map(|pair| pair.split_once('=')?.1.parse().ok())
            .collect::<Option<_>>()?;
        let (&longest_us, counts) = numbers.split_last()?;
        Some(Laps {
            counts: counts.try_into().ok()?,
            longest_us,
        })
    }

    pub fn count_under(&self, us: u64) -> u64 {
        Self::BOUNDS_US
            .iter()
            .zip(self.counts)
            .filter(|&(&bound, _)| bound <= us)
            .map(|(_, count)| count)
            .sum()
    }

    fn record(&mut self, us: u64) {
        self.counts[Self::BOUNDS_US.partition_point(|&bound| bound <= us)] += 1;
        self.longest_us = self.longest_us.max(us);
    }
}

impl fmt::Display for Laps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (bound, count) in Self::BOUNDS_US.into_iter().zip(self.counts) {
            match bound {
                u64::MAX => write!(f, "longer={count},")?,
                _ => write!(f, "under_{bound}={count},")?,
            }
        }
        write!(f, "longest={}", self.longest_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn laps_are_counted_and_read_back() {
        let mut laps = Laps::default();
        [19, 999, 1000, 50_000]
            .into_iter()
            .for_each(|us| laps.record(us));
        assert_eq!(
            (
                laps.count_under(1000),
                laps.count_under(u64::MAX),
                laps.longest_us
            ),
            (2, 4, 50_000)
        );
        assert_eq!(Laps::parse(&laps.to_string()), Some(laps));
    }
}
