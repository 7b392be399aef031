//! Remembering how far each log has been saved, so that old disks cannot pass a shorter log off as
//! whole.
//!
//! After a restart of all of a head's backups, their disks are the only witnesses of where the log
//! ends (rule: proof-of-end), and three old ones would agree. So masters say how far they have got. That is too
//! frequent for the store, which gets it once a heartbeat, and together with a master's death.

use crate::ledger::Ledger;
use crate::state::Change;
use crate::timeline::Timeline;
use scatterback_protocol::LogId;
use scatterback_protocol::segment::DurableMark;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct DurableMarks {
    /// Those that have been heard since they were last recorded.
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

    pub fn record(&mut self, log: LogId, ledger: &mut Ledger) {
        if let Some(durable_mark) = self.unrecorded.remove(&log)
            && ledger
                .draft
                .logs
                .get(&log)
                .is_some_and(|record| record.durable_mark < durable_mark)
        {
            ledger.propose(Change::DurableMark(log, durable_mark));
        }
    }

    pub fn record_all(&mut self, ledger: &mut Ledger) {
        self.timelines
            .retain(|log, _| ledger.draft.logs.contains_key(log));
        while let Some((&log, _)) = self.unrecorded.first_key_value() {
            self.record(log, ledger);
        }
    }
}
