//! A backup that holds only the sizes of its replicas, and its disk.
//!
//! As in the real one, a read serves everyone who asks for it meanwhile or soon after, and look-ups
//! go first until they have had more than half of the disk's time.

use super::dead_log::{DeadLog, Key};
use super::figures::SPLIT_RATE;
use super::network::{Event, Network, Place, addr_of};
use super::thread::{Thread, Work};
use super::{Disk, time_for};
use bytes::Bytes;
use scatterback_format::directory::PAGE_BYTES;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{CopyOutcome, CopyReport, Purpose};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::segment::{
    Inventory, Replica, ReplicaState, SEGMENT_BYTES_MAX, SegmentInfo,
};
use scatterback_protocol::takeover::{Chunk, DirectoryRuns, Read, ReadPart};
use scatterback_protocol::{Addr, LogId, NodeId, SegmentId, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

// These follow the backup's scheduler and its caches.
const CHUNK_TIME: Duration = Duration::from_micros(2500);
const SEEKS_PER_RUN: u32 = 5;
const LOOKUP_BURST_SECONDS: f64 = 0.02;
const SEGMENT_CACHE_BYTES: u64 = 96 << 20;

/// Stands for the entries of any chunk.
static FILLER: [u8; SEGMENT_BYTES_MAX] = [0; SEGMENT_BYTES_MAX];

/// What all backups know.
#[derive(Default)]
pub struct DeadLogs {
    pub logs: BTreeMap<LogId, DeadLog>,
    /// The one whose keys the clients ask for.
    pub asked: Option<LogId>,
    /// The heirs of all others are stand-ins, which answer as soon as warm ones would.
    pub has_stand_in_heirs: bool,
    /// Otherwise, for the directories of all others, by the number of slots less one: runs of the right size,
    /// and their checksum. That saves making millions.
    stand_ins: Vec<(Bytes, u32)>,
}

impl DeadLogs {
    /// Whether the assignment is taken over by the real code.
    pub fn is_really_read(&self, assignment: &Assignment) -> bool {
        let mut sources = assignment.sources.iter();
        sources.any(|it| !self.has_stand_in_heirs || self.asked == Some(it.log))
    }

    pub fn make_stand_ins(&mut self) {
        let widest = self.logs.values().max_by_key(|it| it.slots.count());
        let Some(log) = widest.filter(|_| self.logs.len() > 1) else {
            return;
        };
        let stand_in = |last| {
            let runs = log.runs(log.segments[0], &[SlotRange { last, ..log.slots }]);
            (runs.clone(), checksum(&runs))
        };
        self.stand_ins = log.slots.iter().map(stand_in).collect();
    }
}

pub struct Backup {
    place: Place,
    pub disk: Disk,
    pub replicas: BTreeMap<LogId, Vec<Replica>>,
    stamp: u64,
    lookups: VecDeque<Task>,
    segments: VecDeque<Task>,
    running: Vec<Task>,
    /// The requests that wait for each read.
    waiting: BTreeMap<Goal, Vec<(Addr, Read)>>,
    directories_read: BTreeSet<Goal>,
    /// Oldest first, each with its size.
    segments_kept: VecDeque<(Goal, u64)>,
    /// The seconds for which look-ups may go on before the replay gets a turn.
    lookup_credit: f64,
    /// The disk's time is used up to here.
    spent_until: Time,
    pub directory_bytes_read: u64,
    pub segment_bytes_read: u64,
}

struct Task {
    goal: Goal,
    unread: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Goal {
    Digest(LogId, SegmentId),
    /// A copy of this log's end. The origin's read and the target's write take turns, so this one
    /// disk is charged for both.
    End(LogId),
    Directory(LogId, SegmentId),
    /// For the key with this name.
    Block([u8; 8]),
    Segment(LogId, SegmentId),
}

impl Backup {
    pub fn new(place: Place, disk: Disk) -> Backup {
        Backup {
            place,
            disk,
            replicas: BTreeMap::new(),
            stamp: 0,
            lookups: VecDeque::new(),
            segments: VecDeque::new(),
            running: Vec::new(),
            waiting: BTreeMap::new(),
            directories_read: BTreeSet::new(),
            segments_kept: VecDeque::new(),
            lookup_credit: LOOKUP_BURST_SECONDS,
            spent_until: Time(0),
            directory_bytes_read: 0,
            segment_bytes_read: 0,
        }
    }

    /// A process reads the start of each file, one after another, before it joins.
    pub fn start_up_time(&self) -> Duration {
        let files: usize = self.replicas.values().map(Vec::len).sum();
        self.disk.latency.max(self.disk.seek) * files as u32
    }

    pub fn handle(
        &mut self,
        (from, message): (Addr, ToBackup),
        (backup, incarnation): (NodeId, LogId),
        dead: &DeadLogs,
        now: Time,
        out: &mut Outbox,
    ) {
        match message {
            ToBackup::Seal { log, lowest } => {
                let replicas = self.replicas.get(&log).into_iter().flatten();
                let replicas = replicas.filter(|it| Some(it.segment.id) >= lowest);
                self.stamp += 1;
                let inventory = Inventory {
                    log,
                    backup,
                    incarnation,
                    stamp: self.stamp,
                    sealed: Some(dead.logs[&log].lease_until - now),
                    since_lease: Duration::ZERO,
                    last_word: None,
                    seats: Vec::new(),
                    disk_since: None,
                    lacks_notes: Some(true),
                    process_since: None,
                    directories: Vec::new(),
                    replicas: replicas.cloned().collect(),
                    lowest,
                };
                out.send(from, ToCoordinator::Inventory(inventory));
            }
            ToBackup::ReadDigest { log, segment } => {
                let goal = Goal::Digest(log, segment);
                self.read(goal, dead.logs[&log].digest.len() as u64);
            }
            ToBackup::Copy(order) if order.purpose == Purpose::End => {
                let end = dead.logs[&order.log].end();
                let replicas = self.replicas.get(&order.log).and_then(|it| it.last());
                let outcome = if replicas.is_some_and(|it| it.segment == end) {
                    CopyOutcome::Held
                } else {
                    let bytes = u64::from(end.length) + dead.logs[&order.log].digest.len() as u64;
                    self.read(Goal::End(order.log), bytes * 2);
                    CopyOutcome::Working
                };
                let me = (backup, incarnation);
                out.send(from, self.report(me, (order.log, end), outcome));
            }
            // A dead log's other copies are made too slowly to count.
            ToBackup::Copy(order) => {
                let (me, copy) = ((backup, incarnation), (order.log, order.segment));
                out.send(from, self.report(me, copy, CopyOutcome::Working));
            }
            ToBackup::TestLink(ticket) => {
                let padding = scatterback_protocol::detour::PADDING.clone();
                out.send(from, ToMaster::LinkTested { ticket, padding });
            }
            ToBackup::Read(read) => self.serve(from, read, dead, out),
            _ => {}
        }
    }

    fn report(
        &self,
        (backup, incarnation): (NodeId, LogId),
        (log, segment): (LogId, SegmentInfo),
        outcome: CopyOutcome,
    ) -> ToCoordinator {
        ToCoordinator::Copy(CopyReport {
            log,
            segment,
            backup,
            incarnation,
            stamp: self.stamp,
            outcome,
            last_room: None,
        })
    }

    pub fn disk_done(
        &mut self,
        me: (NodeId, LogId),
        dead: &DeadLogs,
        coordinator: Place,
        out: &mut Outbox,
    ) {
        for task in std::mem::take(&mut self.running) {
            match task.goal {
                Goal::Segment(..) if task.unread > 0 => self.segments.push_front(task),
                _ if task.unread > 0 => self.lookups.push_front(task),
                Goal::Digest(log, segment) => {
                    let digest = Some(dead.logs[&log].digest.clone());
                    self.waiting.remove(&task.goal);
                    out.send(
                        addr_of(coordinator),
                        ToCoordinator::Digest {
                            log,
                            segment,
                            digest,
                        },
                    );
                }
                Goal::End(log) => {
                    let segment = dead.logs[&log].end();
                    self.waiting.remove(&task.goal);
                    self.replicas.entry(log).or_default().push(Replica {
                        segment,
                        state: ReplicaState::Copy,
                        has_digest: true,
                        is_replacement: false,
                        is_made_as_copy: true,
                    });
                    let report = self.report(me, (log, segment), CopyOutcome::Held);
                    out.send(addr_of(coordinator), report);
                }
                goal => self.finish(goal, dead, out),
            }
        }
    }

    /// Gives the disk its next job, if it is idle.
    pub fn poll(&mut self, thread: &mut Thread, network: &mut Network) {
        let is_lookup =
            !self.lookups.is_empty() && (self.lookup_credit > 0.0 || self.segments.is_empty());
        let queue = if is_lookup {
            &mut self.lookups
        } else {
            &mut self.segments
        };
        if !self.running.is_empty() || queue.is_empty() {
            return;
        }
        let Disk { rate, seek, .. } = self.disk;
        let (limit, mut time) = (CHUNK_TIME.max(seek * SEEKS_PER_RUN), Duration::ZERO);
        while let Some(mut task) = queue.pop_front_if(|_| time < limit) {
            let bytes = task.unread.min((limit.as_secs_f64() * rate).ceil() as u64);
            task.unread -= bytes;
            time += seek + time_for(bytes, rate);
            match task.goal {
                Goal::Directory(..) => self.directory_bytes_read += bytes,
                Goal::Segment(..) => {
                    self.segment_bytes_read += bytes;
                    thread.spend(time_for(bytes, SPLIT_RATE));
                }
                Goal::Digest(..) | Goal::End(_) | Goal::Block(_) => {}
            }
            self.running.push(task);
        }
        let earned = time.as_secs_f64() * if is_lookup { -1.0 } else { 1.0 };
        let floor = -limit.as_secs_f64();
        self.lookup_credit = (self.lookup_credit + earned).clamp(floor, LOOKUP_BURST_SECONDS);
        let idle_since = Time(
            network
                .now
                .0
                .saturating_sub(self.disk.burst.as_nanos() as u64),
        );
        self.spent_until =
            self.spent_until.max(idle_since) + time.div_f64(1.0 - self.disk.head_share);
        let soonest = network.now + self.disk.latency * self.running.len() as u32;
        network.schedule(
            self.spent_until.max(soonest),
            Event::Work(self.place, Work::DiskDone),
        );
    }

    fn serve(&mut self, owner: Addr, read: Read, dead: &DeadLogs, out: &mut Outbox) {
        let (log, id) = (&dead.logs[&read.source], read.segment.id);
        let (directory, segment) = (
            Goal::Directory(read.source, id),
            Goal::Segment(read.source, id),
        );
        let has_directory = self.directories_read.contains(&directory);
        let has_segment = self.segments_kept.iter().any(|&(kept, _)| kept == segment);
        let (goal, bytes) = match &read.part {
            ReadPart::Entries(_) if !has_segment => (segment, read.segment.length.into()),
            // A block is found through the directory's table.
            ReadPart::Directory(_) | ReadPart::Key { .. } if !has_directory => {
                (directory, log.directory_bytes(read.segment))
            }
            ReadPart::Key { key, .. } if !has_segment => {
                (Goal::Block(name_of(key)), PAGE_BYTES as u64)
            }
            _ => return out.send(owner, answer(&read, dead)),
        };
        let requests = self.read(goal, bytes);
        if requests.iter().all(|(_, other)| *other != read) {
            requests.push((owner, read));
        }
    }

    /// Returns the requests that wait for that read.
    fn read(&mut self, goal: Goal, unread: u64) -> &mut Vec<(Addr, Read)> {
        self.waiting.entry(goal).or_insert_with(|| {
            match goal {
                Goal::Segment(..) => self.segments.push_back(Task { goal, unread }),
                _ => self.lookups.push_back(Task { goal, unread }),
            }
            Vec::new()
        })
    }

    fn finish(&mut self, goal: Goal, dead: &DeadLogs, out: &mut Outbox) {
        let requests = self.waiting.remove(&goal).unwrap_or_default();
        if let Goal::Segment(..) = goal {
            self.segments_kept
                .push_back((goal, requests[0].1.segment.length.into()));
            while self
                .segments_kept
                .iter()
                .map(|(_, bytes)| bytes)
                .sum::<u64>()
                > SEGMENT_CACHE_BYTES
            {
                self.segments_kept.pop_front();
            }
        }
        for (owner, read) in requests {
            if let Goal::Directory(..) = goal {
                self.directories_read.insert(goal);
                self.serve(owner, read, dead, out);
            } else {
                out.send(owner, answer(&read, dead));
            }
        }
    }
}

pub fn answer(read: &Read, dead: &DeadLogs) -> ToMaster {
    let &Read {
        ticket,
        source,
        segment,
        ..
    } = read;
    let log = &dead.logs[&source];
    match &read.part {
        ReadPart::Directory(slots) => {
            let (runs, checksum) = if dead.asked == Some(source) {
                let runs = log.runs(segment, slots);
                (runs.clone(), checksum(&runs))
            } else {
                dead.stand_ins[slots.iter().map(|it| it.count()).sum::<usize>() - 1].clone()
            };
            ToMaster::Directory(DirectoryRuns {
                author: None,
                ticket,
                segment: segment.id,
                entry_bytes: log.share(segment, slots) as u32,
                checksum,
                runs,
            })
        }
        ReadPart::Entries(slots) => ToMaster::Chunk(Chunk {
            ticket,
            source,
            segment: segment.id,
            is_partial: false,
            entries: Bytes::from_static(&FILLER[..log.share(segment, slots)]),
        }),
        ReadPart::Key {
            slot, epoch, key, ..
        } => {
            let (slot, name) = (*slot, name_of(key));
            let entry = log.entry(segment.id, Key { slot, name }, *epoch);
            ToMaster::Found { ticket, entry }
        }
    }
}

fn name_of(key: &[u8]) -> [u8; 8] {
    key.try_into().expect("all keys are made up here")
}
