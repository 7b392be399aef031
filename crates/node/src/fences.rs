//! The masters that standbys have asked this node not to work with (rule: store-never-goes-back).
//!
//! Several standbys may ask at once, so their fences add up. A standby may also never take over, so
//! a fence is lifted from whatever the active coordinator holds to be alive. The rest stays for good.

use scatterback_protocol::fence::{Fence, FencedLogs};
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::{Addr, LogId};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Fences {
    silent: BTreeSet<(LogId, Addr)>,
    unknown: BTreeSet<(LogId, LogId)>,
    /// That of the last order to the backup.
    version: u64,
}

impl Fences {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the order for the backup, if anything has changed. So do the next two.
    pub fn add(&mut self, fence: &Fence) -> Option<BackupOrder> {
        self.change(|it| {
            it.silent.extend(&fence.silent);
            it.unknown.insert(fence.unknown);
        })
    }

    /// The active coordinator has just shown that this map is its latest.
    pub fn lift_from_the_living(&mut self, map: &ClusterMap) -> Option<BackupOrder> {
        self.change(|it| it.silent.retain(|&(log, _)| map.master_of(log).is_none()))
    }

    /// Ids that turn up in the map were not skipped, so no takeover has followed their fence.
    pub fn follow_map(&mut self, map: &ClusterMap) -> Option<BackupOrder> {
        let is_used = |first, last| map.up().any(|it| (first..=last).contains(&it.log));
        self.change(|it| it.unknown.retain(|&(first, last)| !is_used(first, last)))
    }

    /// Whether these changes to `map` cannot stem from a lost commit that a fenced node passes on.
    pub fn admits_map(&self, from: Addr, changes: &[MapChange], map: &ClusterMap) -> bool {
        if self.len() == 0 {
            return true;
        }
        let new_leader = changes.iter().rev().find_map(|change| match change {
            MapChange::Coordinator(leader) => Some(leader),
            _ => None,
        });
        let leader = new_leader.or(map.coordinator.as_ref());
        let is_fenced = |log| self.silent.iter().any(|it| it.1 == from && it.0 >= log);
        leader.is_some_and(|it| it.addr == from)
            || (map.up()).any(|it| it.profile.peer_addr == from && !is_fenced(it.log))
    }

    fn len(&self) -> usize {
        self.silent.len() + self.unknown.len()
    }

    /// `edit` must only add, or only remove.
    fn change(&mut self, edit: impl FnOnce(&mut Fences)) -> Option<BackupOrder> {
        let before = self.len();
        edit(self);
        (self.len() != before).then(|| {
            self.version += 1;
            let silent = self.silent.iter().map(|&(log, _)| (log, log));
            BackupOrder::Fence(FencedLogs {
                version: self.version,
                ranges: silent.chain(self.unknown.iter().copied()).collect(),
            })
        })
    }
}
