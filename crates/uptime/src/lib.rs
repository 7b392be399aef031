//! The time since the machine booted, as its crystal counts it.
//!
//! `Instant` will not do. It stands still while the computer is suspended, and a time server slews it by up to a twelfth.

use rustix::time::{ClockId, clock_gettime};
use scatterback_protocol::Time;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// For how many nanoseconds the machine has been suspended.
static SUSPENDED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The coarse wall clock, when this thread last looked that up. It moves at each tick, and at each resumption.
    static CHECKED_AT: Cell<u64> = const { Cell::new(0) };
}

/// All processes of a machine read the same, until it reboots.
pub fn now() -> Time {
    let tick = read(ClockId::RealtimeCoarse);
    if CHECKED_AT.replace(tick) != tick {
        // Both are slewed alike. The second is read later, so the difference is never too great.
        let suspended = read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic));
        SUSPENDED.fetch_max(suspended, Relaxed);
    }
    Time(read(ClockId::MonotonicRaw) + SUSPENDED.load(Relaxed))
}

fn read(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    (time.tv_sec as u64).wrapping_mul(1_000_000_000) + time.tv_nsec as u64
}
