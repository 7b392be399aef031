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
/// The same two for a lone thread, if a second has a core. Reads queue behind each other long before a thread is full.
const TOO_BUSY_ALONE: f32 = 0.4;
const AIM_ALONE: f32 = 0.3;

/// How many a node may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PortThreads {
    /// As many as its load needs.
    AsNeeded {
        most: usize,
        /// So many have a core in the node's budget. A burst gets no more, but a lasting load does.
        cores: usize,
    },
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
        let (most, cores) = match self.allowed {
            PortThreads::AsNeeded { most, cores } => (most, cores),
            PortThreads::Always(count) => return count,
        };
        let count = self.at_work;
        let wanted = if count == 0 {
            usize::from(rate >= RATE_FOR_FIRST && has_core)
        } else if busy >= SATURATED * count as f32 && count < cores.max(GROWTH) {
            (count * GROWTH).min(cores.max(GROWTH))
        } else if reading.at < self.period_began.at + PERIOD {
            return count;
        } else {
            let (rate, busy) = reading.since(self.period_began);
            let wants_second = cores >= 2 && busy > AIM_ALONE;
            let needed = ((busy / AIM).ceil() as usize).max(1 + usize::from(wants_second));
            let too_busy = match count == 1 && wants_second {
                true => TOO_BUSY_ALONE,
                false => TOO_BUSY,
            };
            match busy > too_busy * count as f32 {
                true => needed,
                false if rate < RATE_FOR_LAST && needed <= 1 => 0,
                false => needed.min(count),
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
    fn staff(phases: &[(u32, u32)], cores: usize, has_core: bool) -> Vec<usize> {
        let allowed = PortThreads::AsNeeded { most: 12, cores };
        let (mut staffing, mut reading) = (Staffing::new(allowed), Reading::default());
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
        assert_eq!(staff(&phases, 12, true), [0, 1, 12, 12, 3, 1, 0]);
    }

    #[test]
    fn a_node_in_a_crowd_has_none() {
        assert_eq!(staff(&[(100, 900_000)], 12, false), [0]);
    }

    #[test]
    fn a_second_thread_comes_early_only_if_it_has_a_core() {
        let phases = [(100, 35_000), (100, 50_000), (100, 35_000), (100, 25_000)];
        assert_eq!(staff(&phases, 2, true), [1, 2, 2, 1]);
        assert_eq!(staff(&phases, 1, true), [1, 1, 1, 1]);
    }

    #[test]
    fn only_a_lasting_load_takes_more_than_the_budget() {
        let phases = [(100, 20_000), (10, 900_000), (50, 900_000)];
        assert_eq!(staff(&phases, 3, true), [1, 4, 12]);
    }

    /// The load of each period is off by up to a tenth, one way and then the other.
    #[test]
    fn no_steady_load_makes_the_number_alternate() {
        for cores in [1, 3, 12] {
            for rate in (100..10_000)
                .step_by(100)
                .chain((10_000..900_000).step_by(2500))
            {
                let phases = [(20, rate * 11 / 10), (20, rate * 9 / 10)].repeat(20);
                let counts = staff(&phases, cores, true);
                let is_steady = counts[10..].iter().all(|&it| it == counts[10]);
                assert!(is_steady, "{counts:?} at {rate} a second, {cores} cores");
            }
        }
    }
}
