//! The clocks that a real machine is given.

use rustix::time::{ClockId, clock_gettime};
use scatterback_protocol::Clock;
use std::cell::Cell;
use std::time::{Duration, SystemTime};

pub use scatterback_uptime::now;

/// A hypervisor's pause, or a long fault of a page, can pass for processor time. So however much the
/// kernel reports between two readings, only this much is believed. One such jump then refuses no
/// request, and two in a row do.
const PROCESSOR_JUMP_MAX: Duration = Duration::from_millis(75);

#[derive(Clone, Copy, Default)]
struct ProcessorTime {
    /// When the kernel was last asked, by the coarse clock, and what it said.
    asked_at: (i64, i64),
    reported: Duration,
    believed: Duration,
}

thread_local! {
    static PROCESSOR_TIME: Cell<ProcessorTime> = Cell::default();
}

pub fn read() -> Clock {
    let wall_ms = SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |since| since.as_millis() as u64);
    Clock {
        now: now(),
        wall_ms,
    }
}

/// How much processor time this thread has used. Asking the kernel is a system call, so that is done
/// only once in each of its ticks of some milliseconds.
pub fn processor_time() -> Duration {
    let (tick, mut time) = (
        clock_gettime(ClockId::MonotonicCoarse),
        PROCESSOR_TIME.get(),
    );
    if time.asked_at != (tick.tv_sec, tick.tv_nsec) {
        time.asked_at = (tick.tv_sec, tick.tv_nsec);
        time.note(Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default());
        PROCESSOR_TIME.set(time);
    }
    time.believed
}

impl ProcessorTime {
    fn note(&mut self, reported: Duration) {
        self.believed += reported
            .saturating_sub(self.reported)
            .min(PROCESSOR_JUMP_MAX);
        self.reported = reported;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processor_time_passes_only_while_the_thread_works() {
        let (began, most) = (processor_time(), Duration::from_millis(50));
        for _ in 0..4 {
            std::thread::sleep(most);
            assert!(processor_time() - began < most);
        }
        let give_up_at = now() + Duration::from_secs(60);
        while processor_time() - began < most {
            assert!(now() < give_up_at);
        }
    }

    #[test]
    fn a_pause_that_passes_for_processor_time_counts_little() {
        let mut time = ProcessorTime::default();
        for ms in [10, 5010, 5020] {
            time.note(Duration::from_millis(ms));
        }
        assert_eq!(
            time.believed,
            Duration::from_millis(20) + PROCESSOR_JUMP_MAX
        );
    }
}
