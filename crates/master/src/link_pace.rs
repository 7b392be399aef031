//! How fast a master fills its link: inwards with the entries of dead logs, and outwards with their new copies.
//!
//! Many disks together deliver more than one link carries. What waits before this node's link then
//! holds up its clients, the masters that use it as a backup, and its pulse. So the flow starts at
//! a rate that any link carries, and speeds up for as long as the jurors' confirmations come promptly.
//! See `journal/three-zones.md`.

use scatterback_protocol::{COPIES, Retry, Time, Timing};
use std::time::Duration;

/// In bytes a second. A link of one gigabit has room for this.
const RATE_MIN: f64 = 80e6;
/// What the rate is multiplied by after each period. It doubles in five, which is longer than a
/// backup takes to read a segment, so the effect shows before the link is far behind.
const GROWTH: f64 = 1.15;

pub struct LinkPace {
    timing: Timing,
    rate: f64,
    /// At that rate, all that was asked for would have come by then.
    busy_until: Time,
    period_ends: Time,
    probe: Retry,
    /// How many answers in a row were late. One slow juror says nothing about the link.
    late_answers: usize,
    /// The quickest round trip. The first is timed while the backups are still reading.
    undisturbed: Duration,
    /// The rate has held a request back in this period.
    was_limit: bool,
}

impl LinkPace {
    pub fn new(timing: Timing) -> LinkPace {
        LinkPace {
            timing,
            rate: RATE_MIN,
            busy_until: Time(0),
            period_ends: Time(0),
            probe: Retry::default(),
            late_answers: 0,
            undisturbed: timing.failure_timeout,
            was_limit: false,
        }
    }

    /// Whether the jurors are to be asked for a confirmation now, so that its round trip is known.
    pub fn take_probe(&mut self, now: Time) -> bool {
        self.was_limit && self.probe.fire(now, self.timing.pulse())
    }

    /// A juror has answered after so long, without using its disk.
    pub fn note_round_trip(&mut self, took: Duration) {
        self.undisturbed = self.undisturbed.min(took);
        let is_late = took > self.undisturbed * 2 + self.timing.pulse();
        self.late_answers = if is_late { self.late_answers + 1 } else { 0 };
    }

    /// How many bytes may be asked for now. The last request may go beyond that.
    pub fn room(&mut self, now: Time) -> usize {
        if now >= self.period_ends {
            self.period_ends = now + self.timing.renewal();
            let was_limit = std::mem::take(&mut self.was_limit);
            if self.late_answers >= COPIES {
                self.rate = (self.rate / 2.0).max(RATE_MIN);
            } else if was_limit {
                self.rate *= GROWTH;
            }
        }
        self.busy_until = self.busy_until.max(now.back_by(self.timing.pulse()));
        ((now - self.busy_until).as_secs_f64() * self.rate) as usize
    }

    /// Returns when there is room again, if this has used it up.
    pub fn note_asked(&mut self, bytes: usize, now: Time) -> Time {
        self.busy_until = self.busy_until + Duration::from_secs_f64(bytes as f64 / self.rate);
        // A byte's worth of room takes far less than this.
        let has_room_at = self.busy_until + self.timing.confirmation();
        if has_room_at <= now {
            return Time::NEVER;
        }
        self.was_limit = true;
        has_room_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks for a gigabyte in chunks, each of which reaches the link 80 ms later. Returns how long
    /// that takes, and the longest wait before the link, in milliseconds.
    fn replay(link_rate: f64) -> (u64, u64) {
        let ms = Duration::from_millis(1);
        let mut pace = LinkPace::new(Timing::default());
        let (mut asked, mut free_at, mut longest) = (Vec::new(), Time(0), Duration::ZERO);
        for now in (0..20_000).map(|tick| Time(0) + ms * tick) {
            let arrived = asked.iter().filter(|&&at| at + ms * 80 == now).count();
            if arrived > 0 {
                let busy = Duration::from_secs_f64(arrived as f64 * 1e6 / link_rate);
                free_at = free_at.max(now) + busy;
            }
            longest = longest.max(free_at - now);
            pace.note_round_trip(free_at - now + ms);
            let chunks = pace.room(now).div_ceil(1_000_000).min(1000 - asked.len());
            asked.extend(vec![now; chunks]);
            pace.note_asked(chunks * 1_000_000, now);
        }
        (free_at.0 / 1_000_000, longest.as_millis() as u64)
    }

    #[test]
    fn a_slow_link_is_used_well_and_gets_no_long_queue() {
        let (took, waited) = replay(150e6);
        assert!(took < 9000 && waited < 100, "{took} {waited}");
    }

    #[test]
    fn a_fast_link_is_soon_used() {
        let (took, waited) = replay(3e9);
        assert!(took < 1500 && waited < 25, "{took} {waited}");
    }
}
