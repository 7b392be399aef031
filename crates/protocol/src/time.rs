//! Time as the state machines see it.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one process's monotonic clock, in nanoseconds. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    pub now: Time,
    /// Milliseconds since 1970. It may jump. A node replaces it for its commands and its log by the time by which keys
    /// expire, which from feature level 9 on is the [steady](crate::steady) one.
    pub wall_ms: u64,
}

impl Time {
    pub const NEVER: Time = Time(u64::MAX);

    /// The latest time that another machine can mean by so long before this one.
    pub fn back_by(self, duration: Duration) -> Time {
        Time((self.0).saturating_sub((duration - drift(duration)).as_nanos() as u64))
    }

    /// The earliest.
    pub fn back_by_up_to(self, duration: Duration) -> Time {
        let longest = duration.saturating_add(drift(duration));
        Time((self.0).saturating_sub(longest.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(
            self.0
                .saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)),
        )
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `other` is the later one.
    fn sub(self, other: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(other.0))
    }
}

/// The time so long before another, on the same clock.
pub fn earlier(time: Time, by: Duration) -> Time {
    Time(time.0.saturating_sub(by.as_nanos() as u64))
}

/// Another machine's clock is taken to measure any duration to within this much.
pub fn drift(duration: Duration) -> Duration {
    duration / 64
}
