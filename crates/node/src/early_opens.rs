//! A backup opens heads only for logs that its node's map has (rule: store-never-goes-back).
//!
//! A log that began in a commit which the store has lost is in no later map, so it can save nothing,
//! whatever its id. A new master's first request may also just be ahead of the map, and so it waits.

use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::Open;
use scatterback_protocol::{Addr, LogId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct EarlyOpens {
    /// Each sender's last.
    waiting: BTreeMap<Addr, Open>,
    /// That of the map which lacks all their logs.
    map_version: u64,
}

impl EarlyOpens {
    /// Gives the request back if it may be served now.
    pub fn screen(&mut self, from: Addr, open: Open, map: &ClusterMap) -> Option<Open> {
        self.waiting.remove(&from);
        if has_log(map, open.log) {
            return Some(open);
        }
        self.waiting.insert(from, open);
        None
    }

    /// The requests whose logs this map has brought.
    pub fn release(&mut self, map: &ClusterMap) -> Vec<(Addr, Open)> {
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return Vec::new();
        }
        let is_known = |_: &Addr, open: &mut Open| has_log(map, open.log);
        self.waiting.extract_if(.., is_known).collect()
    }
}

/// A dead log counts, so that its master is told of the seal.
fn has_log(map: &ClusterMap, log: LogId) -> bool {
    map.members.values().any(|it| it.log == log)
}
