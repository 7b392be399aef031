//! Remembering how far each log has been saved, so that old disks cannot pass a shorter log off as
//! whole.
//!
//! After a restart of all of a head's backups, their disks are the only witnesses of where the log
//! ends, and three old ones would agree (rule: proof-of-end). So masters say how far they have got.
//! That is too frequent for the store, which gets it once a heartbeat, and with a master's death.

use super::Timeline;
use crate::store::{Change, Store};
use scatterback_protocol::LogId;
use scatterback_protocol::segment::DurableMark;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct DurableMarks {
    /// The marks that have been heard since they were last recorded.
    unrecorded: BTreeMap<LogId, DurableMark>,
    timelines: BTreeMap<LogId, Timeline>,
}

impl DurableMarks {
    /// Even a dead master's word counts: what it once saved is in every true end of its log.
    pub fn heard(&mut self, log: LogId, durable_mark: DurableMark, wall_ms: u64) {
        self.timelines
            .entry(log)
            .or_default()
            .note(durable_mark.head, wall_ms);
        let known = self.unrecorded.entry(log).or_default();
        *known = durable_mark.max(*known);
    }

    pub fn timeline(&self, log: LogId) -> Option<&Timeline> {
        self.timelines.get(&log)
    }

    pub fn record(&mut self, log: LogId, store: &mut Store) {
        if let Some(durable_mark) = self.unrecorded.remove(&log)
            && store
                .draft()
                .logs
                .get(&log)
                .is_some_and(|record| record.durable_mark < durable_mark)
        {
            store.propose(Change::DurableMark(log, durable_mark));
        }
    }

    pub fn record_all(&mut self, store: &mut Store) {
        self.timelines
            .retain(|log, _| store.draft().logs.contains_key(log));
        while let Some((&log, _)) = self.unrecorded.first_key_value() {
            self.record(log, store);
        }
    }
}
