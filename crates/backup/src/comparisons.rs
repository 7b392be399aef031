//! Comparing a head with its other replicas, for a coordinator that does not (rule: proof-of-end).
//!
//! If all backups of a head have restarted, a coordinator of release `8b5a952` takes the longest
//! replica unchecked. It proves no such end while one of them lists the head as closed. So a backup
//! lists it that way until it knows that its replica is not the only longest, or begins with the
//! bytes of the next. It learns the others' lengths by sending them the seal, which every release
//! answers.

use crate::catalog::Catalog;
use crate::inventory::Inventories;
use crate::replicas::reads::Reads;
use scatterback_format::replica::Key;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::segment::{Custody, Inventory, Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::{COPIES, NodeId, Retry, Time, Timing};
use std::collections::BTreeMap;

/// A coordinator does not ask again once it has an answer, so a result is announced this often.
const ANNOUNCEMENTS: u32 = 5;

#[derive(Default)]
pub struct Comparisons {
    /// The active coordinator may be of release `8b5a952`.
    is_needed: bool,
    heads: BTreeMap<Key, Comparison>,
}

struct Comparison {
    own: SegmentInfo,
    /// The head's other backups that have yet to answer.
    silent: Vec<NodeId>,
    /// Their replicas, as far as those could prove an end.
    others: Vec<SegmentInfo>,
    is_reading: bool,
    /// Whether the replica may be listed as it is, once that is known.
    has_passed: Option<bool>,
    /// For the questions, or else the read, or else the announcements.
    next: Retry,
}

impl Comparisons {
    pub fn set_needed(&mut self, is_needed: bool) {
        if std::mem::replace(&mut self.is_needed, is_needed) != is_needed {
            (self.heads.values_mut()).for_each(|it| it.next = Retry::default());
        }
    }

    /// Begins the comparisons that a sealed inventory needs, and lists their heads as closed.
    pub fn hold_back(&mut self, inventory: &mut Inventory) {
        if !self.is_needed || inventory.sealed.is_none() {
            return;
        }
        for replica in &mut inventory.replicas {
            let ReplicaState::Open(head) = &replica.state else {
                continue;
            };
            let is_unproven = head.custody == Custody::Restarted && !head.is_whole;
            if !is_unproven || head.backups.len() < COPIES || replica.segment.length == 0 {
                continue;
            }
            let key = Key::head(inventory.log, replica.segment.id);
            let others = head.backups.iter().filter(|&&it| it != inventory.backup);
            let comparison = self.heads.entry(key).or_insert_with(|| Comparison {
                own: replica.segment,
                silent: others.copied().collect(),
                others: Vec::new(),
                is_reading: false,
                has_passed: None,
                next: Retry::default(),
            });
            if comparison.has_passed != Some(true) {
                replica.state = ReplicaState::Closed;
            }
        }
    }

    /// Another backup has answered the seal.
    pub fn heard(&mut self, inventory: &Inventory) {
        let may_prove = |replica: &&Replica| match &replica.state {
            ReplicaState::Open(head) => head.custody != Custody::Rebooted,
            state => *state == ReplicaState::Closed,
        };
        for (key, it) in &mut self.heads {
            if key.log != inventory.log || !it.silent.contains(&inventory.backup) {
                continue;
            }
            it.silent.retain(|&node| node != inventory.backup);
            let segments = (inventory.replicas.iter().filter(may_prove)).map(|it| it.segment);
            it.others.extend(segments.filter(|it| it.id == key.segment));
            if it.silent.is_empty() {
                it.has_passed = it.prefix().is_none().then_some(true);
                it.next = Retry::default();
            }
        }
    }

    /// Takes the checksum of the prefix, unless the read has failed. Returns whether the replica is
    /// outvoted. If it differs and the others do not agree either, the end stays unproven.
    pub fn read(&mut self, key: Key, checksum: Option<u32>) -> bool {
        let Some(it) = self.heads.get_mut(&key).filter(|it| it.is_reading) else {
            return false;
        };
        it.is_reading = false;
        let Some((prefix, checksum)) = it.prefix().zip(checksum) else {
            return false;
        };
        (it.has_passed, it.next) = (Some(checksum == prefix.checksum), Retry::default());
        checksum != prefix.checksum && it.others == [prefix; 2]
    }

    /// Returns when to be called again.
    pub fn poll(
        &mut self,
        (now, timing): (Time, Timing),
        (catalog, map): (&Catalog, &ClusterMap),
        (reads, inventories): (&mut Reads, &mut Inventories),
        out: &mut Outbox,
    ) -> Time {
        self.heads.retain(|&key, _| catalog.get(key).is_some());
        let mut due = Time::NEVER;
        for (&key, it) in &mut self.heads {
            if !self.is_needed || it.has_passed.is_some() {
                if it.next.tries() >= ANNOUNCEMENTS {
                    continue;
                } else if it.next.fire(now, timing.heartbeat()) {
                    inventories.announce(key.log, now);
                }
            } else if it.next.fire(now, timing.fetch_to_check()) {
                for member in map.up().filter(|member| it.silent.contains(&member.id)) {
                    out.send(member.profile.peer_addr, ToBackup::Seal { log: key.log });
                }
                if let Some(prefix) = it.prefix().filter(|_| !it.is_reading) {
                    it.is_reading = reads.own_prefix(catalog, key, prefix.length);
                }
            }
            due = due.min(it.next.due());
        }
        due
    }
}

impl Comparison {
    /// The next longest replica, if all have answered and this backup's is the only longest.
    fn prefix(&self) -> Option<SegmentInfo> {
        let next = self.others.iter().copied().max_by_key(|it| it.length)?;
        (self.silent.is_empty() && (1..self.own.length).contains(&next.length)).then_some(next)
    }
}
