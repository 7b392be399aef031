//! Comparing a head with its other replicas, for a coordinator that does not (rule: proof-of-end).
//!
//! If all backups of a head have restarted, a coordinator of release `8b5a952` takes the longest
//! replica unchecked. It proves no such end while one of them lists the head as closed. So a backup
//! lists it that way until it has compared the replicas. It learns the others' lengths by sending
//! them the seal, which every release answers.
//!
//! If its own is the only longest, that must begin with the bytes of the next. If another backup's
//! is, and that backup is not comparing, it fetches the bytes beyond its own length. They must extend
//! its checksum to the other's. It cannot make that backup give way, so the end then stays unproven.

use crate::catalog::Catalog;
use crate::inventory::Inventories;
use crate::replicas::reads::Reads;
use scatterback_format::replica::Key;
use scatterback_protocol::checksum::extend;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Fetch, Purpose, ToBackup};
use scatterback_protocol::segment::{Custody, Inventory, Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::{COPIES, LogId, NodeId, Retry, Time, Timing};
use std::collections::BTreeMap;

/// A coordinator does not ask again once it has an answer, so a result is announced this often.
const ANNOUNCEMENTS: u32 = 5;
const CHUNK_BYTES: u32 = 256 << 10;

#[derive(Default)]
pub struct Comparisons {
    /// The active coordinator may be of release `8b5a952`.
    is_needed: bool,
    heads: BTreeMap<Key, Comparison>,
}

struct Comparison {
    own: SegmentInfo,
    /// The head's other backups.
    peers: Vec<NodeId>,
    /// Those that have yet to answer.
    silent: Vec<NodeId>,
    /// Their replicas, as far as those could prove an end.
    others: Vec<SegmentInfo>,
    /// The longest of those that are longer and listed as open, with its backup.
    longer: Option<(NodeId, SegmentInfo)>,
    /// The length and checksum of the own replica together with the bytes that have been fetched.
    extended: SegmentInfo,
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
            // That coordinator does not know of whole replicas, and prefers a longer one to them too.
            let is_restarted = head.custody == Custody::Restarted;
            if !is_restarted || head.backups.len() < COPIES || replica.segment.length == 0 {
                continue;
            }
            let key = Key::head(inventory.log, replica.segment.id);
            let others = head.backups.iter().filter(|&&it| it != inventory.backup);
            let begin = || Comparison::new(replica.segment, others.copied().collect());
            let comparison = self.heads.entry(key).or_insert_with(begin);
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
            let replicas = inventory.replicas.iter().filter(may_prove);
            for replica in replicas.filter(|it| it.segment.id == key.segment) {
                it.others.push(replica.segment);
                let length = it.longer.map_or(it.own, |it| it.1).length;
                if replica.state != ReplicaState::Closed && replica.segment.length > length {
                    it.longer = Some((inventory.backup, replica.segment));
                }
            }
            if it.silent.is_empty() {
                let is_settled = it.prefix().is_none() && it.fetch(key.log).is_none();
                it.has_passed = is_settled.then_some(true);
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

    /// If the bytes differ or are gone, it begins again later, since their backup may yet give way.
    pub fn fetched(&mut self, again_at: Time, fetch: Fetch, bytes: Option<&[u8]>) {
        let awaits = |it: &&mut Comparison| it.fetch(fetch.log).is_some_and(|it| it.1 == fetch);
        let key = Key::head(fetch.log, fetch.segment.id);
        let Some(it) = self.heads.get_mut(&key).filter(awaits) else {
            return;
        };
        if let Some(bytes) = bytes.filter(|it| it.len() == fetch.length as usize) {
            it.extended.length += fetch.length;
            it.extended.checksum = extend(it.extended.checksum, bytes);
            it.next = Retry::default();
            if it.extended.length < fetch.segment.length {
                return;
            } else if it.extended.checksum == fetch.segment.checksum {
                it.has_passed = Some(true);
                return;
            }
        }
        *it = Comparison::new(it.own, std::mem::take(&mut it.peers));
        it.next = Retry::at(again_at);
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
                if let Some((node, fetch)) = it.fetch(key.log)
                    && let Some(member) = map.up().find(|member| member.id == node)
                {
                    out.send(member.profile.peer_addr, ToBackup::Fetch(fetch));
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
    fn new(own: SegmentInfo, peers: Vec<NodeId>) -> Comparison {
        Comparison {
            own,
            silent: peers.clone(),
            peers,
            others: Vec::new(),
            longer: None,
            extended: own,
            is_reading: false,
            has_passed: None,
            next: Retry::default(),
        }
    }

    /// The next bytes to fetch, if all have answered and the only longest replica is listed as open.
    fn fetch(&self, log: LogId) -> Option<(NodeId, Fetch)> {
        let (node, segment) = self.longer.filter(|_| self.silent.is_empty())?;
        let as_long = self.others.iter().filter(|it| it.length >= segment.length);
        let fetch = Fetch {
            log,
            segment,
            offset: self.extended.length,
            length: CHUNK_BYTES.min(segment.length - self.extended.length),
            purpose: Purpose::End,
        };
        (as_long.count() == 1 && fetch.length > 0).then_some((node, fetch))
    }

    /// The next longest replica, if all have answered and this backup's is the only longest.
    fn prefix(&self) -> Option<SegmentInfo> {
        let next = self.others.iter().copied().max_by_key(|it| it.length)?;
        (self.silent.is_empty() && (1..self.own.length).contains(&next.length)).then_some(next)
    }
}
