//! Logs each time that a driver's thread is held up, and says what held it.
//!
//! A node whose thread is held for a failure timeout is declared dead. Only the kernel knows
//! whether the thread was working, was waiting for a core, or was blocked or paused meanwhile.

use scatterback_protocol::{Time, Timing};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub struct Stalls {
    /// None if the kernel keeps no such figures.
    schedstat: Option<File>,
    timing: Timing,
    /// The figures from shortly before the present turn, and when they were read.
    earlier: (Usage, Time),
}

/// How long a thread has been on a core, and how long it has waited for one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Usage {
    ran: Duration,
    queued: Duration,
}

impl Stalls {
    /// It watches the thread that calls this.
    pub fn of_this_thread(timing: Timing) -> Stalls {
        Stalls {
            schedstat: File::open("/proc/thread-self/schedstat").ok(),
            timing,
            earlier: Default::default(),
        }
    }

    /// A turn has ended now that could have begun at `ready`.
    pub fn turn_ended(&mut self, ready: Time, now: Time) {
        let ((earlier, read_at), held) = (self.earlier, now - ready);
        if now - read_at < self.timing.renewal() / 2 {
            return;
        }
        let Some(usage) = self.read() else { return };
        self.earlier = (usage, now);
        if held >= self.timing.stall() && read_at != Time(0) {
            tracing::info!(
                thread = std::thread::current().name(),
                held_ms = held.as_millis(),
                ran_ms = (usage.ran.saturating_sub(earlier.ran)).as_millis(),
                waited_for_a_core_ms = (usage.queued.saturating_sub(earlier.queued)).as_millis(),
                "a thread was held up"
            );
        }
    }

    fn read(&self) -> Option<Usage> {
        let mut text = [0; 80];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        Usage::parse(str::from_utf8(&text[..length]).ok()?)
    }
}

impl Usage {
    fn parse(schedstat: &str) -> Option<Usage> {
        let mut fields = schedstat.split_ascii_whitespace();
        let mut next = || Some(Duration::from_nanos(fields.next()?.parse().ok()?));
        Some(Usage {
            ran: next()?,
            queued: next()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_gives_the_time_on_a_core_first() {
        let usage = Usage::parse("3000000 7000000 12\n").unwrap();
        assert_eq!((usage.ran.as_millis(), usage.queued.as_millis()), (3, 7));
        assert_eq!(Usage::parse("3000000"), None);
    }
}
