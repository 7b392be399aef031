//! How many port threads are at work (journal/port-threads.md).
//!
//! A thread that sleeps between requests adds a waking to each, and one that waits awake takes a core. So a node uses as
//! few as keep up, and none while it is lightly used or others keep taking the serving thread's core.

use scatterback_protocol::Time;
use std::time::Duration;

/// An heir is at full strength a few of these after its clients have found it.
const WINDOW: Duration = Duration::from_millis(10);
/// Unless its threads are saturated, it goes by their average over this long.
const PERIOD: Duration = Duration::from_millis(200);
/// Reads from sockets a second.
const RATE_FOR_FIRST: f32 = 2000.0;
const RATE_FOR_LAST: f32 = 500.0;
/// Shares of a thread's time. Beyond the first, nothing says how many would be enough.
const SATURATED: f32 = 0.9;
const GROWTH: usize = 4;
/// Between these two nothing changes, since each change moves all connections.
const TOO_BUSY: f32 = 0.6;
const AIM: f32 = 0.45;

/// How many a node may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PortThreads {
    /// As many as its load needs.
    UpTo(usize),
    Always(usize),
}

/// Of all threads together, since the process started.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub at: Time,
    pub busy: Duration,
    pub reads: u64,
}

pub struct Staffing {
    pub allowed: PortThreads,
    pub at_work: usize,
    window_began: Reading,
    period_began: Reading,
}

impl Staffing {
    pub fn new(allowed: PortThreads) -> Staffing {
        Staffing {
            allowed,
            at_work: 0,
            window_began: Reading::default(),
            period_began: Reading::default(),
        }
    }

    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.window_began.at + WINDOW
    }

    /// Returns how many are to be at work.
    pub fn review(&mut self, reading: Reading, has_core: bool) -> usize {
        let (rate, busy) = reading.since(std::mem::replace(&mut self.window_began, reading));
        let most = match self.allowed {
            PortThreads::UpTo(most) => most,
            PortThreads::Always(count) => return count,
        };
        let count = self.at_work;
        let wanted = if count == 0 {
            usize::from(rate >= RATE_FOR_FIRST && has_core)
        } else if busy >= SATURATED * count as f32 {
            count * GROWTH
        } else if reading.at < self.period_began.at + PERIOD {
            return count;
        } else {
            let (rate, busy) = reading.since(self.period_began);
            let needed = (busy / AIM).ceil() as usize;
            match busy > TOO_BUSY * count as f32 {
                true => needed,
                false if rate < RATE_FOR_LAST && needed <= 1 => 0,
                false => needed.clamp(1, count),
            }
        };
        self.period_began = reading;
        wanted.min(most)
    }
}

impl Reading {
    /// The reads a second, and how many threads' time they took.
    fn since(self, earlier: Reading) -> (f32, f32) {
        let seconds = (self.at - earlier.at).as_secs_f32();
        let busy = (self.busy - earlier.busy).as_secs_f32();
        (
            (self.reads - earlier.reads) as f32 / seconds,
            busy / seconds,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are at work after each phase, which has a length in windows, and reads a second of 10 µs each.
    fn staff(phases: &[(u32, u32)], has_core: bool) -> Vec<usize> {
        let (mut staffing, mut reading) =
            (Staffing::new(PortThreads::UpTo(12)), Reading::default());
        let mut run = |&(windows, rate): &(u32, u32)| {
            for _ in 0..windows {
                reading.at = reading.at + WINDOW;
                reading.reads += u64::from(rate / 100);
                reading.busy +=
                    (Duration::from_micros(10) * rate / 100).min(WINDOW * staffing.at_work as u32);
                staffing.at_work = staffing.review(reading, has_core);
            }
            staffing.at_work
        };
        phases.iter().map(&mut run).collect()
    }

    #[test]
    fn threads_come_at_once_and_go_after_a_lull() {
        let phases = [
            (100, 1000),
            (100, 20_000),
            (2, 900_000),
            (5, 100),
            (100, 130_000),
            (100, 20_000),
            (100, 100),
        ];
        assert_eq!(staff(&phases, true), [0, 1, 12, 12, 3, 1, 0]);
    }

    #[test]
    fn a_node_in_a_crowd_has_none() {
        assert_eq!(staff(&[(100, 900_000)], false), [0]);
    }
}
