//! How long a master waits for a backup's disk before it leaves the head.
//!
//! A new head helps when one disk is slow. When all are, it only adds to their work. The master
//! cannot tell which it is, so its timeout doubles each time that a change has not helped.

use scatterback_protocol::{Time, Timing};
use std::time::Duration;

const STALLS_MIN: u32 = 2;
const STALLS_MAX: u32 = 32;
/// It is back at its least when no disk has been slow for this many times its length.
const FORGOTTEN_AFTER: u32 = 8;

pub struct DiskTimeout {
    /// In units of [`Timing::stall`].
    stalls: u32,
    last_slow_disk: Option<Time>,
}

impl DiskTimeout {
    pub fn new() -> DiskTimeout {
        DiskTimeout {
            stalls: STALLS_MIN,
            last_slow_disk: None,
        }
    }

    pub fn current(&mut self, now: Time, timing: Timing) -> Duration {
        if self
            .last_slow_disk
            .is_some_and(|then| now > then + timing.stall() * self.stalls * FORGOTTEN_AFTER)
        {
            *self = DiskTimeout::new();
        }
        timing.stall() * self.stalls
    }

    pub fn note_slow_disk(&mut self, now: Time) {
        if self.last_slow_disk.replace(now).is_some() {
            self.stalls = (self.stalls * 2).min(STALLS_MAX);
        }
    }
}
