//! Whether the computer has cores that nobody wants.

use scatterback_protocol::Time;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const REPLICA_MAP_INTERVAL: Duration = Duration::from_millis(5);
const CENSUSES_AVERAGED: f32 = 4.0;
/// The rest are left free, so that a thread which wakes finds a core at once.
const BUSY_SHARE_MAX: f32 = 2.0 / 3.0;

pub struct Cores {
    /// Those that this process may use. Threads are counted on all, which errs on the side of
    /// modesty.
    count: f32,
    average_runnable: f32,
    next_replica_map: Time,
    pub loadavg: Option<File>,
}

impl Default for Cores {
    fn default() -> Cores {
        Cores::new()
    }
}

impl Cores {
    pub fn new() -> Cores {
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        Cores::with(count, File::open("/proc/loadavg").ok())
    }

    pub fn with(count: usize, loadavg: Option<File>) -> Cores {
        Cores {
            count: count as f32,
            average_runnable: count as f32,
            next_replica_map: Time(0),
            loadavg,
        }
    }

    pub fn are_spare(&mut self, now: Time) -> bool {
        if now >= self.next_replica_map {
            self.next_replica_map = now + REPLICA_MAP_INTERVAL;
            // The cap lets a storm be forgotten as soon as it is over.
            let runnable = self
                .runnable_threads()
                .unwrap_or(f32::MAX)
                .min(self.count * 2.0);
            self.average_runnable += (runnable - self.average_runnable) / CENSUSES_AVERAGED;
        }
        self.average_runnable <= self.count * BUSY_SHARE_MAX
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
        assert!(Cores::new().runnable_threads() >= Some(1.0));
    }
}
