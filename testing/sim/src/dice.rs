//! The one source of chance in a simulation.

use std::ops::Range;
use std::time::Duration;

pub trait Dice {
    fn one_in(&mut self, times: u32) -> bool;

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T;

    fn up_to(&mut self, limit: Duration) -> Duration;

    /// Every order of magnitude in the range is as likely as any other.
    fn spread(&mut self, range: Range<Duration>) -> Duration;
}

impl Dice for fastrand::Rng {
    /// Never, if `times` is 0.
    fn one_in(&mut self, times: u32) -> bool {
        times != 0 && self.u32(..times) == 0
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())]
    }

    fn up_to(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=limit.as_nanos() as u64))
    }

    fn spread(&mut self, range: Range<Duration>) -> Duration {
        // Whole numbers only: floating-point functions differ between platforms, and a seed must
        // not.
        let (low, high) = (
            range.start.as_nanos().max(1) as u64,
            range.end.as_nanos() as u64,
        );
        let from = low << self.u32(..=((high - 1) / low).ilog2());
        Duration::from_nanos(self.u64(from..high.min(2 * from)))
    }
}
