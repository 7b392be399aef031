//! Learns from the jurors' clocks that the master's has stood still (rule: no-late-writes).
//!
//! The stamps of writes that were on their way have expired in that time. To take a pause for longer than it
//! was costs those writes only a round trip.

use scatterback_protocol::Time;
use std::time::Duration;

/// A juror's clock showed `reading` at some time after the master's had shown `asked`.
#[derive(Clone, Copy)]
pub struct Sample {
    asked: Time,
    reading: Time,
    /// The pauses that were known by then.
    known: Duration,
}

#[derive(Default)]
pub struct Pauses {
    known: Duration,
    taken: Duration,
}

impl Pauses {
    /// A juror has answered, and `last` is what it said before.
    pub fn note(&mut self, last: &mut Option<Sample>, (asked, reading): (Time, Time), now: Time) {
        if let Some(last) = *last {
            if reading <= last.reading {
                return;
            }
            // Each clock may be slewed by a twelfth.
            let theirs = reading - last.reading;
            if theirs > (now - last.asked) * 6 / 5 {
                self.known = self.known.max(last.known + theirs * 6 / 5);
            }
        }
        *last = Some(Sample {
            asked,
            reading,
            known: self.known,
        });
    }

    /// At least the length of those that have shown since the last call.
    pub fn take(&mut self) -> Duration {
        self.known - std::mem::replace(&mut self.taken, self.known)
    }
}
