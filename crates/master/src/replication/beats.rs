//! How a master that waits for nothing shows its backups that it is still there.
//!
//! It *rests*: in place of each renewal, it sends a *beat* to only one backup, in turn, and few of those are
//! answered. Every request tells its backup how long the next may take. So the first of them reports a
//! silent master as soon as if all got renewals, and the others one and two beats later.

use scatterback_protocol::{COPIES, Time, Timing};
use std::time::Duration;

/// One beat in so many is a renewal. Its answer shows that the backup is there, and tells of its disk and its clock.
/// If that is late, the rest is over, and all backups get renewals.
const BEATS_PER_RENEWAL: usize = 5;

#[derive(Clone, Copy)]
pub struct Beats {
    interval: Duration,
    timing: Timing,
    /// None until the backups have been told to expect beats.
    due: Option<Time>,
    /// Since the last request to all backups.
    count: usize,
}

pub struct Beat {
    /// Of the backup among the head's.
    pub place: usize,
    pub is_renewal: bool,
}

impl Beats {
    pub fn new(interval: Duration, timing: Timing) -> Beats {
        Beats {
            interval,
            timing,
            due: None,
            count: 0,
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.due
    }

    /// All backups have been sent a request, each with the respite for its place.
    pub fn restart(&mut self, now: Time) {
        (self.due, self.count) = (Some(now + self.interval), 0);
    }

    /// The backup that gets it is to be given the respite of the last place.
    pub fn take(&mut self, now: Time) -> Beat {
        let place = self.count % COPIES;
        (self.due, self.count) = (Some(now + self.interval), self.count + 1);
        Beat {
            place,
            is_renewal: self.count.is_multiple_of(BEATS_PER_RENEWAL),
        }
    }

    /// For a backup that is to get the next beat, or one so many later.
    pub fn respite_ms(&self, place: usize) -> Option<u32> {
        let respite = (self.interval * (place as u32 + 1)).saturating_sub(self.timing.renewal());
        Some(respite.as_millis() as u32).filter(|&it| it > 0)
    }
}
