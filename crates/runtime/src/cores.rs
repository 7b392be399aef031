//! What a process may expect of the computer's cores.

use rustix::thread::sched_getaffinity;
use scatterback_protocol::Time;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const COUNT_INTERVAL: Duration = Duration::from_millis(5);
const COUNTS_AVERAGED: f32 = 4.0;
/// With more runnable threads for each core, one that wakes may find none.
const BUSY_SHARE_MAX: f32 = 2.0 / 3.0;

/// Those that this process may run on, whoever else does.
#[derive(Clone, Copy, Debug)]
pub struct Cores {
    /// No more than its control group's quota pays for.
    pub count: usize,
    /// Its control group allows it less processor time than its cores have.
    pub has_quota: bool,
}

impl Cores {
    pub fn of_this_process() -> Cores {
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        let allowed = sched_getaffinity(None).map_or(0, |set| set.count() as usize);
        Cores {
            count,
            has_quota: count < allowed,
        }
    }

    /// Whether a thread may wait awake. One that did would take the only core from the others, or use up a whole
    /// core's quota, for which the process is then stopped.
    pub fn allow_spinning(self) -> bool {
        self.count >= 2 && !self.has_quota
    }
}

/// Whether more threads want to run than find a core at once.
pub(crate) struct RunQueue {
    cores: f32,
    average: f32,
    next_count: Time,
    loadavg: Option<File>,
}

impl RunQueue {
    pub fn new() -> RunQueue {
        let cores = Cores::of_this_process().count as f32;
        RunQueue {
            cores,
            average: cores,
            next_count: Time(0),
            loadavg: File::open("/proc/loadavg").ok(),
        }
    }

    pub fn is_long(&mut self, now: Time) -> bool {
        if now >= self.next_count {
            self.next_count = now + COUNT_INTERVAL;
            // The cap lets a storm be forgotten as soon as it is over.
            let runnable = (self.runnable_threads().unwrap_or(f32::MAX)).min(self.cores * 2.0);
            self.average += (runnable - self.average) / COUNTS_AVERAGED;
        }
        self.average > self.cores * BUSY_SHARE_MAX
    }

    /// At this instant and with this one, as in the 3 of "0.20 0.18 0.12 3/80 11206".
    fn runnable_threads(&self) -> Option<f32> {
        let mut line = [0; 64];
        let length = self.loadavg.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length])
            .ok()?
            .split([' ', '/'])
            .nth(3)?
            .parse()
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_counts_at_least_this_thread() {
        assert!(RunQueue::new().runnable_threads() >= Some(1.0));
    }

    #[test]
    fn neither_the_only_core_nor_a_quota_is_spent_on_waiting() {
        let allow = |count, has_quota| Cores { count, has_quota }.allow_spinning();
        assert!(allow(2, false) && !allow(1, false) && !allow(8, true));
    }
}
