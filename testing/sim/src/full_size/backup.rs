//! A backup that holds only the sizes of its replicas, and a disk that reads them a chunk at a
//! time.

use super::network::{Event, Network, Place, place_of};
use super::{Disk, time_for};
use bytes::Bytes;
use scatterback_protocol::message::{Partition, ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::segment::{Inventory, Replica, SegmentInfo};
use scatterback_protocol::{LogId, NodeId, SegmentId, SlotRange, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// As in the backup's throttle (rule 16).
const CHUNKS_PER_SECOND: f64 = 400.0;
const TIMEOUT: Duration = Duration::from_millis(100);
const TIMEOUT_IN_RUSH: Duration = Duration::from_millis(800);
const RUSH_MAX: Duration = Duration::from_secs(5);

/// What all the backups of a dead log know of it.
pub struct DeadLog {
    /// Every segment has as much of one as of another.
    pub slots: SlotRange,
    pub digest: Bytes,
    /// Stands for the entries of any chunk.
    pub filler: Bytes,
    pub lease_until: Time,
}

pub struct Backup {
    place: Place,
    pub disk: Disk,
    pub replicas: BTreeMap<LogId, Vec<Replica>>,
    stamp: u64,
    /// Digests go first.
    reads: VecDeque<Read>,
    /// The read whose chunk the disk is busy with, and whether it is busy at all.
    running: Option<Read>,
    is_busy: bool,
    /// The disk's time is used up to here.
    spent_until: Time,
    /// When the classes that wait behind recovery next get a chunk each.
    starves_at: Time,
    first_read_at: Option<Time>,
    pub bytes_read: u64,
}

struct Read {
    log: LogId,
    segment: SegmentInfo,
    unread: u64,
    /// None if it is the digest that is read.
    partitions: Option<Vec<Partition>>,
}

impl Backup {
    pub fn new(place: Place, disk: Disk) -> Backup {
        Backup {
            place,
            disk,
            replicas: BTreeMap::new(),
            stamp: 0,
            reads: VecDeque::new(),
            running: None,
            is_busy: false,
            spent_until: Time(0),
            starves_at: Time(0),
            first_read_at: None,
            bytes_read: 0,
        }
    }

    pub fn handle(
        &mut self,
        message: ToBackup,
        (backup, incarnation): (NodeId, LogId),
        dead: &BTreeMap<LogId, DeadLog>,
        network: &mut Network,
    ) {
        match message {
            ToBackup::Seal { log } => {
                self.stamp += 1;
                let sealed = Some(dead[&log].lease_until - network.now);
                let replicas = self.replicas.get(&log).cloned().unwrap_or_default();
                let inventory = Inventory {
                    log,
                    backup,
                    incarnation,
                    stamp: self.stamp,
                    sealed,
                    replicas,
                };
                network.send(
                    self.place,
                    network.coordinator,
                    ToCoordinator::Inventory(inventory),
                );
            }
            ToBackup::ReadDigest { log, segment } if !self.is_reading(log, segment, &None) => {
                let segment = SegmentInfo {
                    id: segment,
                    ..SegmentInfo::default()
                };
                let unread = dead[&log].digest.len() as u64;
                self.reads.push_front(Read {
                    log,
                    segment,
                    unread,
                    partitions: None,
                });
            }
            ToBackup::Split {
                log,
                segment,
                partitions,
            } => {
                let partitions = Some(partitions);
                if !self.is_reading(log, segment.id, &partitions) {
                    self.reads.push_back(Read {
                        log,
                        segment,
                        unread: segment.length.into(),
                        partitions,
                    });
                }
            }
            ToBackup::CancelSplit { log, segment } => {
                let is_it = |read: &Read| {
                    read.partitions.is_some() && (read.log, read.segment.id) == (log, segment)
                };
                self.reads.retain(|read| !is_it(read));
                self.running.take_if(|read| is_it(read));
            }
            _ => {}
        }
        self.read_next(network);
    }

    /// Returns how many bytes the serving thread has had to split.
    pub fn disk_free(&mut self, dead: &BTreeMap<LogId, DeadLog>, network: &mut Network) -> u64 {
        self.is_busy = false;
        let mut split = 0;
        match self.running.take() {
            Some(read) if read.unread > 0 => {
                let after_digests = self
                    .reads
                    .iter()
                    .take_while(|read| read.partitions.is_none())
                    .count();
                self.reads.insert(after_digests, read);
            }
            Some(read) => {
                split = read.segment.length.into();
                self.finish(read, dead, network);
            }
            None => {}
        }
        self.read_next(network);
        split
    }

    fn is_reading(
        &self,
        log: LogId,
        segment: SegmentId,
        partitions: &Option<Vec<Partition>>,
    ) -> bool {
        let mut reads = self.reads.iter().chain(&self.running);
        reads
            .any(|read| (read.log, read.segment.id, &read.partitions) == (log, segment, partitions))
    }

    fn read_next(&mut self, network: &mut Network) {
        let Some(mut read) = self.reads.pop_front_if(|_| !self.is_busy) else {
            return;
        };
        let (now, disk) = (network.now, self.disk);
        let chunk = (disk.rate / CHUNKS_PER_SECOND) as u64;
        let mut bytes = read.unread.min(chunk);
        read.unread -= bytes;
        self.bytes_read += bytes;
        let rush_ends = *self.first_read_at.get_or_insert(now) + RUSH_MAX;
        if now >= self.starves_at {
            self.starves_at = rush_ends.clamp(now + TIMEOUT, now + TIMEOUT_IN_RUSH);
            bytes += chunk * u64::from(disk.waiting_classes);
        }
        let idle_since = Time(now.0.saturating_sub(disk.burst.as_nanos() as u64));
        self.spent_until =
            self.spent_until.max(idle_since) + time_for(bytes, disk.rate * (1.0 - disk.head_share));
        (self.running, self.is_busy) = (Some(read), true);
        network.schedule(self.spent_until, Event::DiskFree(self.place));
    }

    fn finish(&self, read: Read, dead: &BTreeMap<LogId, DeadLog>, network: &mut Network) {
        let (log, segment, known) = (read.log, read.segment.id, &dead[&read.log]);
        let Some(partitions) = read.partitions else {
            let digest = ToCoordinator::Digest {
                log,
                segment,
                digest: Some(known.digest.clone()),
            };
            return network.send(self.place, network.coordinator, digest);
        };
        for Partition {
            master,
            assignment,
            slots,
            ..
        } in partitions
        {
            let shared = slots
                .iter()
                .filter(|&slot| known.slots.contains(slot))
                .count();
            let entries = known
                .filler
                .slice(..read.segment.length as usize * shared / known.slots.count());
            network.send(
                self.place,
                place_of(master),
                ToMaster::Chunk {
                    source: log,
                    segment,
                    assignment,
                    entries,
                },
            );
        }
        network.send(
            self.place,
            network.coordinator,
            ToCoordinator::SplitDone {
                log,
                segment,
                sent: true,
            },
        );
    }
}
