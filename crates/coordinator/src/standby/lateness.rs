//! How late coordinators have lately been without being dead. A takeover is no cure for an overload,
//! and adds to it, so a standby waits longer where they are often late.

use scatterback_protocol::{Addr, Peak, Time, Timing};
use std::time::Duration;

const HALF_LIFE: Duration = Duration::from_secs(2);
/// The next delay may well be so many times as long as the recent ones.
const MARGIN: u32 = 8;
/// A master that falls silent along with the coordinator must still be recovered within 2 s.
const FAILURE_TIMEOUTS_MAX: u32 = 2;

#[derive(Default)]
pub struct Lateness {
    longest: Peak,
    /// One delay by itself says nothing of the next.
    second_longest: Peak,
    last_word: Option<(Addr, Time)>,
}

impl Lateness {
    /// This coordinator, or the active one, has done something so much later than it was due.
    pub fn note(&mut self, delay: Duration, now: Time, timing: Timing) {
        let delay = delay.min(timing.failure_timeout);
        let repeated = delay.min(self.longest.get(now, HALF_LIFE));
        self.second_longest.add(repeated, now, HALF_LIFE);
        self.longest.add(delay, now, HALF_LIFE);
    }

    /// The active coordinator has answered. It is asked once in [`Timing::renewal`].
    pub fn hear_leader(&mut self, leader: Addr, now: Time, timing: Timing) {
        let last_word = self.last_word.replace((leader, now));
        if let Some((_, at)) = last_word.filter(|&(last, _)| last == leader) {
            self.note((now - at).saturating_sub(timing.renewal()), now, timing);
        }
    }

    /// How much longer than usual the active coordinator may be silent.
    pub fn allowance(&self, now: Time, timing: Timing) -> Duration {
        let expected = self.second_longest.get(now, HALF_LIFE) * MARGIN;
        (expected.saturating_sub(timing.silence()))
            .min(timing.failure_timeout * FAILURE_TIMEOUTS_MAX)
    }
}
