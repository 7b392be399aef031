//! Having a dead log's segments read: each by the backup with its primary replica, newest first.

use super::View;
use super::census::Census;
use crate::Turn;
use scatterback_protocol::message::{Partition, ToBackup};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, LogId, SegmentId, Seq, TenureId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// A backup has its next order in hand while it reads, so that its disk does not wait for the network.
const ORDERS_PER_BACKUP: usize = 2;

pub struct Reading {
    log: LogId,
    segments: BTreeMap<SegmentId, Segment>,
    readers: BTreeMap<Addr, Reader>,
    /// Readers that may be able to take another order.
    ready: BTreeSet<Addr>,
    census_revision: Option<u64>,
    /// The live tenures that have this log as a source.
    partitions: Vec<Partition>,
    /// Those that have said what they lack.
    answered: BTreeSet<TenureId>,
    /// Those that are about to. Reading waits a moment for them, so that one read serves all.
    expected: BTreeMap<TenureId, Time>,
    have_read: BTreeSet<Addr>,
}

struct Segment {
    info: SegmentInfo,
    /// The primary first.
    holders: Vec<Addr>,
    wanted_by: BTreeSet<TenureId>,
    is_ordered: bool,
    /// Its pieces may still be on their way until then, whatever their masters say.
    quiet_until: Time,
    /// Holders that could not read it, and until when they are passed over.
    failures: Vec<(Addr, Time)>,
}

#[derive(Default)]
struct Reader {
    /// The newest first.
    holds: Vec<(Seq, SegmentId)>,
    orders: Vec<Order>,
}

struct Order {
    segment: SegmentId,
    partitions: Vec<Partition>,
    repeat_at: Time,
}

impl Reading {
    pub fn new(log: LogId, segments: Vec<SegmentInfo>, view: View) -> Reading {
        let segment = |info| Segment {
            info,
            holders: Vec::new(),
            wanted_by: BTreeSet::new(),
            is_ordered: false,
            quiet_until: Time(0),
            failures: Vec::new(),
        };
        let mut reading = Reading {
            log,
            segments: segments.into_iter().map(|info| (info.id, segment(info))).collect(),
            readers: BTreeMap::new(),
            ready: BTreeSet::new(),
            census_revision: None,
            partitions: Vec::new(),
            answered: BTreeSet::new(),
            expected: BTreeMap::new(),
            have_read: BTreeSet::new(),
        };
        reading.follow_map(view);
        reading
    }

    pub fn segments(&self) -> impl Iterator<Item = SegmentInfo> {
        self.segments.values().map(|segment| segment.info)
    }

    pub fn missing(&self) -> impl Iterator<Item = SegmentInfo> {
        self.segments.values().filter(|segment| segment.holders.is_empty()).map(|segment| segment.info)
    }

    pub fn backups_read(&self) -> usize {
        self.have_read.len()
    }

    pub fn give_up(&mut self, segments: &[SegmentId]) {
        for id in segments {
            if self.segments.remove(id).is_some() {
                self.census_revision = None;
            }
        }
    }

    pub fn follow_map(&mut self, view: View) {
        self.partitions.clear();
        for tenure in view.state.map.tenures() {
            let source = tenure.sources.iter().find(|source| source.log == self.log);
            if let Some((&source, owner)) = source.zip(view.state.map.owner(tenure)) {
                self.partitions.push(Partition {
                    master: owner.profile.peer_addr,
                    tenure: tenure.id,
                    slots: tenure.slots,
                    source,
                });
            }
        }
    }

    pub fn follow_census(&mut self, census: &Census) {
        if self.census_revision.replace(census.revision) == Some(census.revision) {
            return;
        }
        self.readers.values_mut().for_each(|reader| reader.holds.clear());
        for (&id, segment) in &mut self.segments {
            let mut holders: Vec<_> = census.holders(segment.info).collect();
            holders.sort_by_key(|(_, replica)| !replica.primary);
            segment.holders = holders.iter().map(|(answer, _)| answer.addr).collect();
            segment.holders.dedup();
            segment.is_ordered = false;
            for &holder in &segment.holders {
                self.readers.entry(holder).or_default().holds.push((segment.info.highest_seq, id));
            }
        }
        for (addr, reader) in &mut self.readers {
            reader.holds.sort_by(|one, other| other.cmp(one));
            reader.orders.retain(|order| match self.segments.get_mut(&order.segment) {
                Some(segment) if segment.holders.contains(addr) => {
                    segment.is_ordered = true;
                    true
                }
                _ => false,
            });
        }
        self.ready.extend(self.readers.keys());
    }

    pub fn expect_answer(&mut self, tenure: TenureId, turn: &Turn) {
        if !self.answered.contains(&tenure) {
            self.expected.entry(tenure).or_insert(turn.now + turn.config.timing.renewal());
        }
    }

    /// Returns false if the tenure lacks a segment that is not part of the log.
    pub fn want(&mut self, tenure: TenureId, lacking: &[SegmentId], turn: &Turn) -> bool {
        let is_first_answer = self.answered.insert(tenure);
        self.expected.remove(&tenure);
        let mut knows_all = true;
        for id in lacking {
            match self.segments.get_mut(id) {
                Some(segment) if is_first_answer || turn.now >= segment.quiet_until => {
                    segment.wanted_by.insert(tenure);
                }
                Some(_) => {}
                None => knows_all = false,
            }
        }
        if is_first_answer {
            self.ready.extend(self.readers.keys());
        }
        knows_all
    }

    pub fn split_done(&mut self, backup: Addr, id: SegmentId, sent: bool, turn: &Turn) {
        let (Some(reader), Some(segment)) = (self.readers.get_mut(&backup), self.segments.get_mut(&id))
        else {
            return;
        };
        let Some(order) = reader.orders.extract_if(.., |order| order.segment == id).next() else { return };
        segment.is_ordered = false;
        self.ready.insert(backup);
        if sent {
            self.have_read.insert(backup);
            segment
                .wanted_by
                .retain(|&tenure| order.partitions.iter().all(|partition| partition.tenure != tenure));
            segment.quiet_until = turn.now + turn.config.timing.failure_timeout;
        } else {
            segment.failures.retain(|&(other, _)| other != backup);
            segment.failures.push((backup, turn.now + turn.config.timing.failure_timeout));
            self.ready.extend(&segment.holders);
        }
    }

    pub fn poll(&mut self, is_tick: bool, turn: &mut Turn) {
        if self.expected.values().any(|&until| turn.now < until) {
            return;
        }
        if is_tick {
            self.ready.extend(self.readers.keys());
        }
        for addr in std::mem::take(&mut self.ready) {
            while self.readers[&addr].orders.len() < ORDERS_PER_BACKUP
                && let Some(order) = self.next_order(addr, turn.now)
            {
                self.readers.entry(addr).or_default().orders.push(order);
            }
            let orders = self.readers.entry(addr).or_default().orders.iter_mut();
            for order in orders.filter(|order| turn.now >= order.repeat_at) {
                order.repeat_at = turn.now + turn.config.timing.failure_timeout;
                let (segment, partitions) = (self.segments[&order.segment].info, order.partitions.clone());
                turn.out.send(addr, ToBackup::Split { log: self.log, segment, partitions });
            }
        }
    }

    fn next_order(&mut self, reader: Addr, now: Time) -> Option<Order> {
        for (_, id) in &self.readers[&reader].holds {
            let segment = self.segments.get_mut(id).expect("readers hold only segments of the log");
            let has_failed = |holder: &&Addr| {
                segment.failures.iter().any(|(other, until)| other == *holder && now < *until)
            };
            if segment.is_ordered
                || segment.wanted_by.is_empty()
                || segment.holders.iter().find(|holder| !has_failed(holder)) != Some(&reader)
            {
                continue;
            }
            let partitions: Vec<Partition> = self
                .partitions
                .iter()
                .filter(|partition| segment.wanted_by.contains(&partition.tenure))
                .copied()
                .collect();
            if partitions.is_empty() {
                segment.wanted_by.clear();
            } else {
                segment.is_ordered = true;
                return Some(Order { segment: *id, partitions, repeat_at: now });
            }
        }
        None
    }
}
