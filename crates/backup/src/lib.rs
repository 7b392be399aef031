//! The backup: it keeps other masters' segments on disk, grants their leases, seals their logs when
//! they die, and reads the segments back for recovery.
//!
//! | file | concept |
//! |---|---|
//! | `catalog` | which replicas there are |
//! | `heads` | replicas that a master is still writing |
//! | `batch`, `journal` | one sync for the small writes to all heads |
//! | `spares` | blank files for the next heads |
//! | `copies` | replicas that are fetched whole |
//! | `directories` | building each replica's key directory |
//! | `dead_logs` | answering the new owners of a dead log's slots |
//! | `reads` | all other reading |
//! | `examine`, `finding` | start-up and scrubbing, and what a file's bytes show |
//! | `inventory` | telling others what is here, and freeing it |
//! | `upkeep` | deletions and late syncs |
//! | `syncs`, `space` | how slow the disk is, and how full |
//! | `scheduler`, `pace` | the disk limit, and who goes first |

mod batch;
mod catalog;
mod copies;
mod dead_logs;
mod directories;
mod examine;
mod finding;
mod heads;
mod inventory;
mod journal;

mod pace;
mod reads;
mod scheduler;
mod space;
mod spares;
mod syncs;

mod upkeep;

pub use journal::JOURNAL_BYTES_MAX;
pub use scatterback_format::replica::Identity;

use scatterback_probes::Mutant;
use scatterback_protocol::disk::{DiskClass, DiskDone, DiskLane, Durability};
use scatterback_protocol::halves::{BackupOrder, BackupStatus, DiskStats};
use scatterback_protocol::level::FeatureLevel;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Duty};
use scatterback_protocol::message::{ToBackup, ToMaster};
use scatterback_protocol::takeover::{Read, ReadPart};
use scatterback_protocol::{Addr, ClusterId, LogId, NodeId, Time, Timing};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// Bytes a second, reads and writes together. 0 is no limit.
    pub disk_rate: u64,
    /// Charged for each read or write that does not start where the last one ended.
    pub disk_seek: Duration,
    pub durability: Durability,
    /// Of this node's own master. Other masters' segments may differ.
    pub segment_bytes: usize,
    /// Of this node's own master. It bounds what is kept of dead logs.
    pub memory_bytes: usize,
    /// Tests make it small, so that it is often reused.
    pub journal_bytes: usize,
    /// Must be new for each process.
    pub seed: u64,
    pub timing: Timing,
    /// Changes when the machine reboots.
    pub boot_id: u64,
    /// The time to aim for in which every replica is read and checked once.
    pub scrub_interval: Duration,
}

pub struct Backup {
    config: Config,
    identity: Identity,
    /// None until the cluster has admitted this process, and again once it is stopping.
    membership: Option<Membership>,
    is_stopping: bool,
    catalog: catalog::Catalog,
    /// Kept only in memory: a later process refuses every head of an earlier one anyway (rule: seal-survives-restart).
    sealed: BTreeSet<LogId>,
    heads: heads::Heads,
    journal: journal::Journal,
    copies: copies::Copies,
    directories: directories::Directories,
    dead_logs: dead_logs::DeadLogs,
    reads: reads::Reads,
    examiner: examine::Examiner,
    inventories: inventory::Inventories,
    upkeep: upkeep::Upkeep,
    space: space::Space,
    spares: spares::Spares,
    scheduler: scheduler::Scheduler,
}

#[derive(Clone, Copy)]
struct Membership {
    node: NodeId,
    incarnation: LogId,
    /// A node that is wrongly declared dead has several incarnations in one process.
    first_incarnation: LogId,
    is_draining: bool,
}

impl Backup {
    pub fn new(config: Config) -> Backup {
        Backup {
            scheduler: scheduler::Scheduler::new(config.disk_rate, config.disk_seek),
            journal: journal::Journal::new(config.journal_bytes, config.seed),
            space: space::Space::new(config.segment_bytes),
            spares: spares::Spares::new(config.seed),
            dead_logs: dead_logs::DeadLogs::new(
                config.memory_bytes,
                config.segment_bytes,
                config.timing,
            ),
            config,
            directories: Default::default(),
            identity: Identity::default(),
            membership: None,
            is_stopping: false,
            catalog: Default::default(),
            sealed: Default::default(),
            heads: Default::default(),
            copies: Default::default(),
            reads: Default::default(),
            examiner: Default::default(),
            inventories: Default::default(),
            upkeep: Default::default(),
        }
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn obey(&mut self, now: Time, order: BackupOrder) {
        match order {
            // The map comes with each poll.
            BackupOrder::FollowMap { .. } => {}
            BackupOrder::Admit {
                cluster,
                node,
                incarnation,
            } => self.admit(now, cluster, node, incarnation),
            BackupOrder::RememberCounter(counter) => self.remember_counter(counter),
            BackupOrder::GiveWayToReplay => self.give_way_to_replay(now),
            BackupOrder::SetDiskRate(rate) => self.scheduler.set_rate(now, rate),
            BackupOrder::Stop => self.stop(),
        }
    }

    /// Called each time the node has joined.
    pub fn admit(&mut self, now: Time, cluster: ClusterId, node: NodeId, incarnation: LogId) {
        let first_incarnation = self
            .membership
            .map_or(incarnation, |membership| membership.first_incarnation);
        self.membership = Some(Membership {
            node,
            incarnation,
            first_incarnation,
            is_draining: false,
        });
        self.identity.cluster = cluster;
        // (rule: replicas-are-rechecked) The masters need a moment to hear of this incarnation from the coordinator.
        self.announce_everything(now + self.config.timing.retry());
    }

    pub fn remember_counter(&mut self, counter: u64) {
        self.identity.counter = self.identity.counter.max(counter);
    }

    pub fn handle(&mut self, now: Time, from: Addr, message: ToBackup, out: &mut Outbox) {
        let Some(me) = self.membership else { return };
        match message {
            ToBackup::Open(open) => self.open(now, from, open, me, out),
            ToBackup::Append(append) => self.append(now, from, append, out),
            ToBackup::Close { log, segment } => self.close(from, log, segment, out),
            ToBackup::Free {
                log,
                segments,
                stamp,
            } => self.free(log, &segments, stamp, me),
            ToBackup::Copy(order) => self.copy(now, from, order, out),
            ToBackup::Fetch(fetch) => self.serve_fetch(from, fetch, out),
            ToBackup::Fetched { fetch, bytes } => self.fetched(from, fetch, bytes, out),
            ToBackup::Verify { log, segment } => self.verify(log, &segment),
            ToBackup::Seal { log } => self.seal(now, from, log, me, out),
            ToBackup::ReadDigest { log, segment } => self.read_digest(from, log, segment, out),
            ToBackup::Read(read) => self.serve_read(now, from, read, out),
            ToBackup::Retired { log } => self.retire(log),
        }
    }

    pub fn disk_done(&mut self, now: Time, done: DiskDone, out: &mut Outbox) {
        self.scheduler.finished(now, done.lane);
        match done.lane {
            DiskLane::Head if !self.journal.is_started() => {
                self.journal_started(now, &done.results, out)
            }
            DiskLane::Head => self.heads_written(&done.results, out),
            DiskLane::Lookup | DiskLane::Replay => {
                self.dead_logs.disk_done(done, now, out);
                for suspect in self.dead_logs.take_suspects() {
                    self.scrub(suspect, DiskClass::Repair);
                }
            }
            DiskLane::Read => self.read_done(now, done.results, out),
            DiskLane::Background if self.upkeep.is_busy() => {
                self.upkeep_done(now, &done.results, out)
            }
            DiskLane::Background => self.copy_written(now, &done.results, out),
        }
    }

    /// Starts whatever the disk has room for, and returns when to be called again.
    pub fn poll(&mut self, now: Time, map: &ClusterMap, out: &mut Outbox) -> Time {
        if let Some(me) = &mut self.membership {
            me.is_draining = map
                .alive(me.node, me.incarnation)
                .is_some_and(|member| member.duty == Duty::Draining);
        }

        self.directories
            .set_stored(map.feature_level >= FeatureLevel::KEY_DIRECTORIES);
        let deadlines = [
            self.write_heads(now, out),
            self.dead_logs.poll(&mut self.scheduler, now, out),
            self.examine_next(now),
            self.read_next(now, out),
            self.fetch_copies(now, out),
            self.do_upkeep(now, out),
            self.write_copies(now, out),
            self.report_silent_masters(now, map, out),
            self.send_inventories(now, map, out),
            self.scheduler.end_turn(now),
        ];
        deadlines.into_iter().fold(Time::NEVER, Time::min)
    }

    fn serve_read(&mut self, now: Time, owner: Addr, read: Read, out: &mut Outbox) {
        // Keys are looked up for as long as a replay is stuck, and it may be stuck for a copy.
        if !matches!(read.part, ReadPart::Key { .. }) || Mutant::CopiesAlwaysGiveWay.is_on() {
            self.give_way_to_replay(now);
        }
        let Some(place) = self.catalog.place_of(read.source, &read.segment) else {
            return out.send(owner, ToMaster::Unreadable(read));
        };
        let (file, segment) = (place.file, read.segment);
        let in_memory = || self.directories.get(file, segment);
        self.dead_logs
            .serve((owner, read), place, in_memory, now, out);
    }

    /// This node has work to do for a recovery, from which copies would take the processor and the
    /// network.
    pub fn give_way_to_replay(&mut self, now: Time) {
        self.copies
            .give_way_until(now + self.config.timing.failure_timeout);
    }

    /// Confirms nothing more, and syncs all that it has confirmed.
    pub fn stop(&mut self) {
        (self.membership, self.is_stopping) = (None, true);
        self.give_up_heads(|_| true);
        self.upkeep.hurry();
    }

    /// If so, it takes no copies from masters that have not heard of it yet, and no heads once it
    /// is empty. Otherwise it could be found empty, and then fill again.
    pub fn is_draining(&self) -> bool {
        self.membership.is_some_and(|me| me.is_draining)
    }

    pub fn status(&self, now: Time) -> BackupStatus {
        BackupStatus {
            is_loaded: self.is_loaded(),
            cluster: self.identity.cluster,
            counter: self.identity.counter,
            is_draining: self.is_draining(),
            has_stopped: self.is_stopping && self.is_checkpointed(),
            disk: self.disk_stats(now),
        }
    }

    fn disk_stats(&self, now: Time) -> DiskStats {
        DiskStats {
            rate: self.scheduler.rate(),
            charged: self.scheduler.charged(),
            replicas: self.catalog.len() + self.upkeep.files_to_delete(),
            is_disk_low: self.space.is_disk_low,
            syncs: self.scheduler.syncs().times(now),
        }
    }
}
