//! Time as the state machines see it, and the timeouts that they share.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one process's monotonic clock, in nanoseconds. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    pub now: Time,
    /// Milliseconds since 1970. It may jump, and serves only expiry and reports.
    pub wall_ms: u64,
}

/// Every timeout is a share of one figure, so that they stay in proportion on a slower network.
/// Safety depends on none of them.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How long a node may be silent before it is declared dead.
    pub failure_timeout: Duration,
}

impl Time {
    pub const NEVER: Time = Time(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(
            self.0
                .saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)),
        )
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `other` is the later one.
    fn sub(self, other: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(other.0))
    }
}

/// Another machine's clock is taken to measure any duration to within this much.
pub fn drift(duration: Duration) -> Duration {
    duration / 64
}

impl Default for Timing {
    fn default() -> Self {
        Timing {
            failure_timeout: Duration::from_millis(350),
        }
    }
}

impl Timing {
    /// Between an idle master's lease renewals.
    pub fn renewal(self) -> Duration {
        self.failure_timeout / 7
    }

    /// How long a master waits for a head backup's answer before it moves to a new head.
    pub fn stall(self) -> Duration {
        self.renewal() * 2
    }

    /// How long a renewal lets a master answer. It outlasts a renewal, a stall and a change of
    /// head.
    pub fn lease(self) -> Duration {
        self.renewal() * 5
    }

    /// How long a peer may be silent before it is reported.
    pub fn silence(self) -> Duration {
        self.failure_timeout - self.probe()
    }

    /// How long the coordinator waits for a reported node to answer.
    pub fn probe(self) -> Duration {
        self.renewal() * 3
    }

    /// Before an unanswered request is sent again.
    pub fn retry(self) -> Duration {
        self.renewal() * 2
    }

    /// The time over which requests are counted.
    pub fn traffic_window(self) -> Duration {
        self.renewal() * 40
    }

    /// Between the coordinator's pings to each node.
    pub fn heartbeat(self) -> Duration {
        self.renewal() * 16
    }
}
