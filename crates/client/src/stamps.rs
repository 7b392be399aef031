//! Tells a node when requests were sent, so that it can answer reads without asking its backups.
//!
//! A master's own clock may have stood still during a pause. `CLIENT STAMP` lets it judge its lease by
//! the sender's instead (rule: wait-out-the-lease). One stamp covers all that follows it for a while,
//! so a busy connection pays only for reading the clock.

use crate::Command;
use rustix::time::{ClockId, clock_gettime};
use std::sync::LazyLock;

/// How long a stamp lasts, in microseconds. The lease is that much shorter for these requests.
const LASTS_US: i64 = 10_000;

/// Unlike `Instant`, it runs on while the computer is suspended.
#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// One connection's stamps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamps {
    until_us: i64,
}

impl Stamps {
    /// The stamp that must go before the next request, unless the last one covers it. This must be
    /// called after that request was made, and for every request, and never within a transaction.
    #[inline]
    pub fn renew(&mut self) -> Option<Command> {
        let now = clock_gettime(CLOCK);
        let now_us = now.tv_sec * 1_000_000 + now.tv_nsec / 1000;
        if now_us < self.until_us {
            return None;
        }
        self.until_us = now_us + LASTS_US;
        let stamp = Command::keyless("CLIENT").arg("STAMP");
        let stamp = stamp.number(boot_id()? as i64);
        Some(stamp.number(now_us).number(self.until_us))
    }
}

/// Names this start of this machine's kernel. Processes that have the same are paused together.
pub fn boot_id() -> Option<u64> {
    static ID: LazyLock<Option<u64>> = LazyLock::new(|| {
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let number = u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()?;
        Some((number >> 64) as u64 ^ number as u64)
    });
    *ID
}
