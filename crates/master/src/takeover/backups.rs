//! The backups of one dead log, and what is known of each.

use scatterback_protocol::Addr;
use scatterback_protocol::map::ClusterMap;
use std::collections::{BTreeMap, BTreeSet};

/// Busy backups are passed over only if they are at most one in this many.
const BUSY_SHARE_MAX: usize = 6;

/// The backups that any manifest has named, each with an index that never changes.
#[derive(Default)]
pub struct Backups {
    pub addrs: Vec<Addr>,
    pub indexes: BTreeMap<Addr, usize>,
    /// Those that the map does not have as up.
    down: BTreeSet<usize>,
    /// Those that were recovery masters too when the first manifest came, if they were few. They
    /// are busy with their own directories, and are asked for one only when its other holders fail.
    busy: Option<BTreeSet<usize>>,
    /// Those that have lost a race for a block, and have not won one since.
    pub slow: BTreeSet<usize>,
}

impl Backups {
    pub fn add(&mut self, addr: Addr) -> u32 {
        *self.indexes.entry(addr).or_insert_with(|| {
            self.addrs.push(addr);
            self.addrs.len() - 1
        }) as u32
    }

    /// Returns whether some backup has gone down or come up.
    pub fn follow_map(&mut self, map: &ClusterMap) -> bool {
        let up: BTreeSet<Addr> = map.up().map(|member| member.profile.peer_addr).collect();
        let down = (0..self.addrs.len()).filter(|&index| !up.contains(&self.addrs[index]));
        let down = down.collect();
        std::mem::replace(&mut self.down, down) != self.down
    }

    pub fn note_busy(&mut self, map: &ClusterMap) {
        self.busy.get_or_insert_with(|| {
            let inherited = map.assignments().filter(|it| !it.sources.is_empty());
            let owners = inherited.filter_map(|assignment| map.owner(assignment));
            let indexes = owners.filter_map(|it| self.indexes.get(&it.profile.peer_addr));
            let busy: BTreeSet<usize> = indexes.copied().collect();
            let are_few = busy.len() * BUSY_SHARE_MAX <= self.addrs.len();
            if are_few { busy } else { BTreeSet::new() }
        });
    }

    pub fn is_busy(&self, backup: usize) -> bool {
        self.busy
            .as_ref()
            .is_some_and(|busy| busy.contains(&backup))
    }

    pub fn up(&self, holders: &[u32]) -> Vec<usize> {
        let holders = holders.iter().map(|&it| it as usize);
        holders.filter(|it| !self.down.contains(it)).collect()
    }
}
