//! Having a dead log's segments read, by any of their replicas.
//!
//! Each backup reads one segment at a time: the newest that it holds and nobody else is reading. So
//! all disks stay busy to the end, however the replicas happen to be spread. A read that is overdue
//! is repeated elsewhere, so a slow disk does not set the time. This file keeps track of who holds,
//! wants and reads what, and `choice` decides what is read next.

mod choice;

use super::View;
use super::replica_map::ReplicaMap;
use crate::Turn;
use scatterback_protocol::message::{Partition, ToBackup};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, AssignmentId, LogId, SegmentId, Seq, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Reading runs no further ahead of a recovery master than this. It is about what one replays while
/// a read is ordered, done and reported. Any more would only be a queue, in which a late chunk of a
/// new segment would have to wait too.
const WINDOW_BYTES: u64 = 384 << 20;

pub struct Reading {
    log: LogId,
    segments: BTreeMap<SegmentId, Segment>,
    /// Those of them that no backup holds.
    missing: Vec<SegmentInfo>,
    readers: BTreeMap<Addr, Reader>,
    /// Readers that may be able to take another order.
    ready: BTreeSet<Addr>,
    replica_map_revision: Option<u64>,
    /// The live assignments that have this log as a source.
    partitions: Vec<Partition>,
    /// Those that have said what they lack.
    answered: BTreeMap<AssignmentId, Answer>,
    /// Those that are about to. Reading waits a moment for them, so that one read serves all.
    expected: BTreeMap<AssignmentId, Time>,
    have_read: BTreeSet<Addr>,
    /// Older segments are outside every recovery master's window so far.
    reach: Seq,
    /// The oldest eighth of the segments ends here.
    old_up_to: Seq,
    /// The bytes of the reads that have finished, and their times added up.
    finished: (u64, Duration),
    /// How long the last few chunks were on their way, at the least.
    usual_trip: Duration,
}

/// What an assignment last said.
struct Answer {
    at: Time,
    lacking: usize,
    /// Those of the segments whose chunks had set out, and when.
    under_way: Vec<(SegmentId, Time)>,
}

struct Segment {
    info: SegmentInfo,
    holders: Vec<Addr>,
    /// The assignments that need a chunk of it sent, for the first time or again.
    wanted_by: Vec<AssignmentId>,
    /// When its chunks last set out.
    sent_at: Option<Time>,
    /// Holders that could not read it, and until when they are passed over.
    failures: Vec<(Addr, Time)>,
    /// Holders that have sent it. When a chunk is lost they let the others go first, until
    /// `others_until`: it may be their link to the master that is broken.
    senders: Vec<Addr>,
    others_until: Time,
}

/// A backup that holds some of the segments.
#[derive(Default)]
struct Reader {
    /// Those of them that are wanted, the newest last.
    holds: BTreeSet<(Seq, SegmentId)>,
    order: Option<Order>,
    /// Its last read was overdue, or another finished it sooner.
    is_slow: bool,
}

struct Order {
    segment: SegmentId,
    partitions: Vec<Partition>,
    given: Time,
    repeat_at: Time,
}

impl Segment {
    fn rank(&self) -> (Seq, SegmentId) {
        (self.info.highest_seq, self.info.id)
    }

    fn passes_over(&self, holder: Addr, now: Time) -> bool {
        self.failures
            .iter()
            .any(|&(failed, until)| failed == holder && now < until)
            || now < self.others_until && self.senders.contains(&holder)
    }
}

impl Reading {
    pub fn new(log: LogId, segments: Vec<SegmentInfo>, view: View) -> Reading {
        let segment = |info| Segment {
            info,
            holders: Vec::new(),
            wanted_by: Vec::new(),
            sent_at: None,
            failures: Vec::new(),
            senders: Vec::new(),
            others_until: Time(0),
        };
        let mut seqs: Vec<Seq> = segments.iter().map(|info| info.highest_seq).collect();
        seqs.sort_unstable();
        let mut reading = Reading {
            log,
            missing: segments.clone(),
            segments: segments
                .into_iter()
                .map(|info| (info.id, segment(info)))
                .collect(),
            readers: BTreeMap::new(),
            ready: BTreeSet::new(),
            replica_map_revision: None,
            partitions: Vec::new(),
            answered: BTreeMap::new(),
            expected: BTreeMap::new(),
            have_read: BTreeSet::new(),
            reach: Seq(u64::MAX),
            old_up_to: seqs.get(seqs.len() / 8).copied().unwrap_or_default(),
            finished: (0, Duration::ZERO),
            usual_trip: Duration::ZERO,
        };
        reading.follow_map(view);
        reading
    }

    pub fn segments(&self) -> impl Iterator<Item = SegmentInfo> {
        self.segments.values().map(|segment| segment.info)
    }

    pub fn missing(&self) -> impl Iterator<Item = SegmentInfo> {
        self.missing.iter().copied()
    }

    pub fn slots_for(&self, master: Addr) -> impl Iterator<Item = SlotRange> {
        self.partitions
            .iter()
            .filter(move |partition| partition.master == master)
            .map(|partition| partition.slots)
    }

    pub fn backups_read(&self) -> usize {
        self.have_read.len()
    }

    pub fn give_up(&mut self, segments: &[SegmentId]) {
        for id in segments {
            if self.segments.remove(id).is_some() {
                self.replica_map_revision = None;
            }
        }
    }

    pub fn follow_map(&mut self, view: View) {
        self.partitions.clear();
        for assignment in view.state.map.assignments() {
            let source = assignment
                .sources
                .iter()
                .find(|source| source.log == self.log);
            if let Some((&source, owner)) = source.zip(view.state.map.owner(assignment)) {
                self.partitions.push(Partition {
                    master: owner.profile.peer_addr,
                    assignment: assignment.id,
                    slots: assignment.slots,
                    source,
                });
            }
        }
    }

    pub fn follow_replica_map(&mut self, replica_map: &ReplicaMap) {
        if self.replica_map_revision.replace(replica_map.revision) == Some(replica_map.revision) {
            return;
        }
        self.readers
            .values_mut()
            .for_each(|reader| reader.holds.clear());
        for segment in self.segments.values_mut() {
            segment.holders = replica_map
                .holders(segment.info)
                .map(|(answer, _)| answer.addr)
                .collect();
            segment.holders.dedup();
            for &holder in &segment.holders {
                let holds = &mut self.readers.entry(holder).or_default().holds;
                holds.extend((!segment.wanted_by.is_empty()).then(|| segment.rank()));
            }
        }
        let unheld = self
            .segments
            .values()
            .filter(|segment| segment.holders.is_empty());
        self.missing = unheld.map(|segment| segment.info).collect();
        for (addr, reader) in &mut self.readers {
            reader.order.take_if(|order| {
                self.segments
                    .get(&order.segment)
                    .is_none_or(|segment| !segment.holders.contains(addr))
            });
        }
        self.ready.extend(self.readers.keys());
    }

    /// The assignment has been sent its manifest, and will say what it lacks.
    pub fn expect_answer(&mut self, assignment: AssignmentId, turn: &Turn) {
        if !self.answered.contains_key(&assignment) {
            self.expected
                .entry(assignment)
                .or_insert(turn.now + turn.config.timing.renewal());
        }
    }

    /// Takes note of the segments that an assignment lacks. Returns false if one of them is not
    /// part of the log, so that its manifest must be out of date.
    ///
    /// Disks can outrun a master or the network, and chunks then queue up for seconds. Sending them
    /// again would only lengthen the queue. So a chunk counts as lost when much later ones have
    /// come, or none at all do. The longer the queues, the more they differ from each other, and
    /// the later is "much later".
    pub fn want(
        &mut self,
        assignment: AssignmentId,
        mut lacking: Vec<SegmentId>,
        turn: &Turn,
    ) -> bool {
        self.expected.remove(&assignment);
        lacking.sort_unstable();
        let last = self.answered.remove(&assignment);
        let lacked = last
            .inspect(|last| self.time_trips(last, &lacking))
            .map(|last| last.lacking);
        // Each master says this ten times a second, of thousands of segments: too many to look up.
        let (mut ids, mut lacked_now, mut last_to_come) =
            (lacking.iter().peekable(), Vec::new(), None);
        for (id, segment) in &mut self.segments {
            while ids.next_if(|&unknown| unknown < id).is_some() {}
            match ids.next_if_eq(&id) {
                Some(_) => lacked_now.push(segment),
                None => last_to_come = last_to_come.max(segment.sent_at),
            }
        }
        let is_receiving = lacked.is_some_and(|before| lacking.len() < before);
        let expiry_watermark = last_to_come.filter(|_| is_receiving).unwrap_or(turn.now);
        let timeout = turn.config.timing.failure_timeout + self.usual_trip * 2;
        let is_lost = |sent_at| sent_at + timeout <= expiry_watermark;
        let mut under_way = Vec::new();
        let knows_all = lacked_now.len() == lacking.len();
        self.reach = self
            .reach
            .min(window_end(&lacked_now, self.partitions.len()));
        for segment in lacked_now {
            if (lacked.is_none() || segment.sent_at.is_none_or(is_lost))
                && !segment.wanted_by.contains(&assignment)
            {
                for &holder in segment
                    .holders
                    .iter()
                    .filter(|_| segment.wanted_by.is_empty())
                {
                    self.readers
                        .entry(holder)
                        .or_default()
                        .holds
                        .insert(segment.rank());
                }
                segment.wanted_by.push(assignment);
                if lacked.is_some() {
                    segment.others_until = turn.now + turn.config.timing.renewal();
                }
            }
            // While it is wanted, its last sending was to others, perhaps long ago, or is taken for
            // lost.
            let sent_at = segment
                .sent_at
                .filter(|_| !segment.wanted_by.contains(&assignment));
            under_way.extend(sent_at.map(|at| (segment.info.id, at)));
        }
        self.answered.insert(
            assignment,
            Answer {
                at: turn.now,
                lacking: lacking.len(),
                under_way,
            },
        );
        if lacked.is_none() {
            self.ready.extend(self.readers.keys());
        }
        knows_all
    }

    pub fn split_done(&mut self, backup: Addr, id: SegmentId, sent: bool, turn: &mut Turn) {
        let running = self
            .readers
            .get(&backup)
            .and_then(|reader| reader.order.as_ref());
        let was_overdue = running.is_some_and(|order| {
            order.segment == id && self.segments.contains_key(&id) && self.is_overdue(order, turn)
        });
        let (Some(reader), Some(segment)) =
            (self.readers.get_mut(&backup), self.segments.get_mut(&id))
        else {
            return;
        };
        let Some(order) = reader.order.take_if(|order| order.segment == id) else {
            return;
        };
        self.ready.insert(backup);
        if !sent {
            segment.failures.retain(|&(other, _)| other != backup);
            segment
                .failures
                .push((backup, turn.now + turn.config.timing.failure_timeout));
            return self.ready.extend(&segment.holders);
        }
        reader.is_slow = was_overdue;
        self.have_read.insert(backup);
        self.finished = (
            self.finished.0 + u64::from(segment.info.length),
            self.finished.1 + (turn.now - order.given),
        );
        segment.wanted_by.retain(|&assignment| {
            order
                .partitions
                .iter()
                .all(|partition| partition.assignment != assignment)
        });
        segment.sent_at = Some(turn.now);
        segment.senders.retain(|&other| other != backup);
        if segment
            .holders
            .iter()
            .all(|holder| *holder == backup || segment.senders.contains(holder))
        {
            segment.senders.clear();
        }
        segment.senders.push(backup);
        for &holder in segment
            .holders
            .iter()
            .filter(|_| segment.wanted_by.is_empty())
        {
            let rival = self.readers.entry(holder).or_default();
            rival.holds.remove(&segment.rank());
            if let Some(lost) = rival.order.take_if(|other| other.segment == id) {
                rival.is_slow |= lost.given < order.given;
                self.ready.insert(holder);
                turn.out.send(
                    holder,
                    ToBackup::CancelSplit {
                        log: self.log,
                        segment: id,
                    },
                );
            }
        }
    }

    pub fn poll(&mut self, is_tick: bool, turn: &mut Turn) {
        if self.expected.values().any(|&until| turn.now < until) {
            return;
        }
        if is_tick {
            self.overtake_first_reads(turn);
            self.ready.extend(self.readers.keys());
        }
        for addr in std::mem::take(&mut self.ready) {
            if self.readers[&addr].order.is_none() {
                let order = self
                    .choose(addr, turn)
                    .and_then(|id| self.order(id, turn.now));
                self.readers.entry(addr).or_default().order = order;
            }
            let order = self.readers.entry(addr).or_default().order.as_mut();
            if let Some(order) = order.filter(|order| turn.now >= order.repeat_at) {
                order.repeat_at = turn.now + turn.config.timing.failure_timeout;
                let (segment, partitions) =
                    (self.segments[&order.segment].info, order.partitions.clone());
                turn.out.send(
                    addr,
                    ToBackup::Split {
                        log: self.log,
                        segment,
                        partitions,
                    },
                );
            }
        }
    }

    /// Learns from the chunks that have come since an assignment's `last` answer.
    fn time_trips(&mut self, last: &Answer, lacking: &[SegmentId]) {
        for &(_, sent_at) in last
            .under_way
            .iter()
            .filter(|(id, _)| lacking.binary_search(id).is_err())
        {
            self.usual_trip = (self.usual_trip * 3 + (last.at - sent_at)) / 4;
        }
    }

    fn order(&mut self, id: SegmentId, now: Time) -> Option<Order> {
        let wanted_by = &mut self.segments.get_mut(&id)?.wanted_by;
        let partitions: Vec<Partition> = self
            .partitions
            .iter()
            .filter(|partition| wanted_by.contains(&partition.assignment))
            .copied()
            .collect();
        // The others have died since they asked.
        *wanted_by = partitions
            .iter()
            .map(|partition| partition.assignment)
            .collect();
        (!partitions.is_empty()).then_some(Order {
            segment: id,
            partitions,
            given: now,
            repeat_at: now,
        })
    }
}

/// The oldest segment in the window of a recovery master that lacks these.
fn window_end(lacked: &[&mut Segment], recovery_masters: usize) -> Seq {
    let bytes: u64 = lacked
        .iter()
        .map(|segment| u64::from(segment.info.length))
        .sum();
    let window = WINDOW_BYTES * recovery_masters as u64;
    if bytes <= window {
        return Seq(0);
    }
    let mut seqs: Vec<Seq> = lacked
        .iter()
        .map(|segment| segment.info.highest_seq)
        .collect();
    let outside = (seqs.len() - 1) as f64 * (1.0 - window as f64 / bytes as f64);
    *seqs.select_nth_unstable(outside as usize).1
}
