//! The masters that standbys have asked this node not to work with (rule: store-never-goes-back).
//!
//! Several standbys may ask at once, so their fences add up. A standby may also never take over, so
//! a fence is lifted from whatever the active coordinator holds to be alive. The rest stays for good.

use scatterback_protocol::fence::{Fence, FencedLogs};
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::{Addr, LogId, Time, Timing};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Fences {
    silent: BTreeSet<(LogId, Addr)>,
    unknown: BTreeSet<(LogId, LogId)>,
    /// The highest counter of the store that a standby has asked with.
    counter: u64,
    /// When a coordinator was first heard to be active since the last request.
    hears_leader_since: Option<Time>,
    /// That of the last order to the backup.
    version: u64,
}

impl Fences {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the order for the backup, if anything has changed. So do the two that lift fences.
    pub fn add(&mut self, fence: &Fence, counter: u64) -> Option<BackupOrder> {
        (self.counter, self.hears_leader_since) = (self.counter.max(counter), None);
        self.change(|it| {
            it.silent.extend(&fence.silent);
            it.unknown.insert(fence.unknown);
        })
    }

    /// The pings of earlier releases name no inquiry. If their map is no newer than the fence, they may
    /// be older too. Late ones come all at once, and fresh ones keep coming.
    pub fn trusts_ping(&mut self, now: Time, map: &ClusterMap, timing: Timing) -> bool {
        let since = *self.hears_leader_since.get_or_insert(now);
        map.version > self.counter || now >= since + timing.failure_timeout
    }

    /// A fresh ping has shown that this map is the active coordinator's latest.
    pub fn lift_from_the_living(&mut self, map: &ClusterMap) -> Option<BackupOrder> {
        if self.len() == 0 {
            return None;
        }
        // This runs at every ping, and both lists may be as long as the cluster is large.
        let living = BTreeSet::from_iter(map.up().map(|it| it.log));
        // A fence may have come after the last change of the map.
        let is_used = |first, last| living.range(first..).next().is_some_and(|it| *it <= last);
        self.change(|it| {
            it.silent.retain(|(log, _)| !living.contains(log));
            it.unknown.retain(|&(first, last)| !is_used(first, last));
        })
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{map_of, member};

    /// A coordinator of an earlier release has taken over, and has skipped no ids.
    #[test]
    fn a_fence_on_ids_that_are_given_out_after_all_is_lifted() {
        expect_only_used_ids_to_be_lifted(Fences::follow_map);
    }

    /// The fence is from a standby that never takes over, and the map does not change again.
    #[test]
    fn a_ping_lifts_a_fence_on_ids_that_were_given_out_before_it_came() {
        expect_only_used_ids_to_be_lifted(Fences::lift_from_the_living);
    }

    fn expect_only_used_ids_to_be_lifted(
        lift: fn(&mut Fences, &ClusterMap) -> Option<BackupOrder>,
    ) {
        let fences = &mut Fences::default();
        let fence = Fence {
            id: 1,
            silent: Vec::new(),
            unknown: (LogId(50), LogId(1049)),
        };
        let serves = |order| match order {
            Some(BackupOrder::Fence(logs)) => Some(!logs.contains(LogId(50))),
            _ => None,
        };
        assert_eq!(serves(fences.add(&fence, 1)), Some(false));
        for (log, expected) in [(49, None), (1050, None), (50, Some(true))] {
            let mut joiner = member(1);
            joiner.log = LogId(log);
            let map = map_of([MapChange::Member(joiner)]);
            assert_eq!(serves(lift(fences, &map)), expected, "{log}");
        }
    }
}
