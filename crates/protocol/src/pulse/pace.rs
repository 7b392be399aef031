//! How often a process pulses.
//!
//! A thread that is sometimes woken late may soon be woken much later. So it slows down, and its
//! partners wait that much longer for it. That also makes the pulse cheap where cores are scarce.

use crate::{Peak, Time, Timing};
use std::time::Duration;

/// A pulse has stopped when so many in a row are missing.
pub const MISSES: u32 = 5;

pub struct Pace {
    timing: Timing,
    lateness: Peak,
    due: Time,
    interval: Duration,
}

impl Pace {
    pub fn new(timing: Timing) -> Pace {
        Pace {
            timing,
            lateness: Peak::default(),
            due: Time::NEVER,
            interval: timing.pulse(),
        }
    }

    pub fn interval(&self) -> Duration {
        self.interval
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// Returns whether this beat is late.
    pub fn beat(&mut self, now: Time) -> bool {
        let (lateness, half_life) = (now - self.due, self.timing.pulse_half_life());
        let is_late = lateness > self.interval;
        // One long pause, as when a guest is moved, says little about the next.
        (self.lateness).add(lateness.min(self.interval * 2), now, half_life);
        let longest = self.timing.failure_timeout / MISSES;
        self.interval = (self.lateness.get(now, half_life)).clamp(self.timing.pulse(), longest);
        self.due = now + self.interval;
        is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn interval_ms_after(pace: &mut Pace, lateness_ms: u64, beats: usize) -> u128 {
        for _ in 0..beats {
            pace.beat(pace.due() + Duration::from_millis(lateness_ms));
        }
        pace.interval().as_millis()
    }

    #[test]
    fn it_slows_down_while_it_is_late_and_speeds_up_again() {
        let mut pace = Pace::new(Timing::default());
        pace.beat(Time(0));
        assert_eq!(interval_ms_after(&mut pace, 2, 100), 10);
        assert_eq!(interval_ms_after(&mut pace, 5000, 1), 20);
        assert_eq!(interval_ms_after(&mut pace, 100, 3), 70);
        assert_eq!(interval_ms_after(&mut pace, 0, 1000), 10);
    }
}
