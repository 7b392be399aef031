//! How long the disk takes over a batch of head writes.

use scatterback_protocol::halves::SyncTimes;
use scatterback_protocol::{Average, Time};
use std::time::Duration;

/// A slow backup is soon avoided, so what it last showed has to stand for a while.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub struct Syncs {
    count: u64,
    total: Duration,
    smoothed: Average<16>,
    began: Option<Time>,
    ended: Time,
}

impl Syncs {
    pub fn times(&self, now: Time) -> SyncTimes {
        SyncTimes {
            count: self.count,
            total: self.total,
            recent: self.recent(now),
        }
    }

    /// A batch that hangs counts before it ends.
    fn recent(&self, now: Time) -> Duration {
        let finished = if now < self.ended + FORGOTTEN_AFTER {
            self.smoothed.or_zero()
        } else {
            Duration::ZERO
        };
        finished.max(self.began.map_or(Duration::ZERO, |began| now - began))
    }

    pub(crate) fn begin(&mut self, now: Time) {
        self.began = Some(now);
    }

    /// Returns how long the batch took.
    pub(crate) fn end(&mut self, now: Time) -> Duration {
        let took = now - self.began.take().unwrap_or(now);
        self.smoothed.add(took);
        (self.count, self.total, self.ended) = (self.count + 1, self.total + took, now);
        took
    }
}
