//! How long the disk takes over a batch of head writes. This is for operators, and decides nothing.

use scatterback_protocol::Time;
use std::time::Duration;

/// A batch's part in the recent figure is one in this many.
const SMOOTHING: u32 = 16;
/// A slow backup is soon avoided, so what it last showed has to stand for a while.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub struct Syncs {
    pub count: u64,
    pub total: Duration,
    smoothed: Duration,
    began: Option<Time>,
    ended: Time,
}

impl Syncs {
    /// A batch that hangs counts before it ends.
    pub fn recent(&self, now: Time) -> Duration {
        let finished = if now < self.ended + FORGOTTEN_AFTER {
            self.smoothed
        } else {
            Duration::ZERO
        };
        finished.max(self.began.map_or(Duration::ZERO, |began| now - began))
    }

    pub(crate) fn begin(&mut self, now: Time) {
        self.began = Some(now);
    }

    pub(crate) fn end(&mut self, now: Time) {
        let took = now - self.began.take().unwrap_or(now);
        self.smoothed = (self.smoothed * (SMOOTHING - 1) + took) / SMOOTHING;
        (self.count, self.total, self.ended) = (self.count + 1, self.total + took, now);
    }
}
