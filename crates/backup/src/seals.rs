//! Seals: the logs for which this backup has promised to confirm nothing more.
//!
//! Seals are kept only in memory. That is enough, because a later process refuses every head that
//! an earlier one opened (rule: seal-survives-restart). There is no way to remove a seal.

use scatterback_protocol::LogId;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Seals(BTreeSet<LogId>);

impl Seals {
    /// Returns whether the log was unsealed until now.
    pub fn seal(&mut self, log: LogId) -> bool {
        self.0.insert(log)
    }

    pub fn is_sealed(&self, log: LogId) -> bool {
        self.0.contains(&log)
    }
}
