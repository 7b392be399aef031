//! The metrics of a mirror or an archiver.

use super::{Metrics, Snapshot};
use std::time::Duration;

/// How far a mirror or an archiver has come.
#[derive(Clone, Copy, Default)]
pub struct CopyStats {
    pub lag: Duration,
    pub slots: usize,
    pub slots_copied: usize,
    pub changes: u64,
    pub gaps: u64,
    pub is_complete: bool,
}

impl Snapshot for CopyStats {
    #[rustfmt::skip]
    fn write_metrics(&self, metrics: &mut Metrics) {
        metrics.gauge("copy_lag_seconds", self.lag.as_secs_f64(), "How long ago the copy was last known to have every acknowledged write, or else the process began");
        metrics.gauge("copy_slots", self.slots, "Slots that it is to keep");
        metrics.gauge("copy_slots_copied", self.slots_copied, "Those that it has copied, and whose changes it reads");
        metrics.counter("copy_changes", self.changes, "Changes that it has read from the feed");
        metrics.counter("copy_gaps", self.gaps, "Times that a slot had to be copied again, because the feed lacked some of its changes");
    }

    fn readiness(&self) -> Result<(), &'static str> {
        self.is_complete
            .then_some(())
            .ok_or("some slots are still to be copied")
    }
}
