//! The clocks that a real machine is given.

use rustix::time::{ClockId, clock_gettime};
use scatterback_protocol::{Clock, Time};
use std::time::SystemTime;

/// Unlike `Instant`, this clock runs on while the computer is suspended, as a lease must.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

pub fn read() -> Clock {
    let wall_ms = SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |since| since.as_millis() as u64);
    Clock {
        now: now(),
        wall_ms,
    }
}
