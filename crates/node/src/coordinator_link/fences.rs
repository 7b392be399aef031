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
    /// Nodes that no map names may then know of a lost commit.
    was_asked: bool,
    /// That of the last order to the backup.
    version: u64,
}

impl Fences {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the order for the backup, if anything has changed. So does the one that lifts fences.
    pub fn add(&mut self, fence: &Fence) -> Option<BackupOrder> {
        self.was_asked = true;
        self.change(|silent| silent.extend(&fence.silent))
    }

    /// A fresh ping has shown that this map is the active coordinator's latest.
    pub fn lift_from_the_living(&mut self, map: &ClusterMap) -> Option<BackupOrder> {
        if self.silent.is_empty() {
            return None;
        }
        // This runs at every ping, and both lists may be as long as the cluster is large.
        let living = BTreeSet::from_iter(map.up().map(|it| it.log));
        self.change(|silent| silent.retain(|(log, _)| !living.contains(log)))
    }

    /// Whether these changes to `map` cannot stem from a lost commit that a fenced node passes on.
    pub fn admits_map(&self, from: Addr, changes: &[MapChange], map: &ClusterMap) -> bool {
        if !self.was_asked {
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

    /// `edit` must only add, or only remove.
    fn change(&mut self, edit: impl FnOnce(&mut BTreeSet<(LogId, Addr)>)) -> Option<BackupOrder> {
        let before = self.silent.len();
        edit(&mut self.silent);
        (self.silent.len() != before).then(|| {
            self.version += 1;
            BackupOrder::Fence(FencedLogs {
                version: self.version,
                logs: self.silent.iter().map(|it| it.0).collect(),
            })
        })
    }
}
