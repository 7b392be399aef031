//! Housekeeping: disk work that nobody waits for.
//!
//! All *chores* that are due go to the disk's background lane as one job: checkpointing heads,
//! saving the node's identity, making spare files, deleting files, measuring the free space,
//! mending failed syncs, and writing key directories.

mod checkpoints;
mod deletions;
mod failed_syncs;
mod identity;
mod space;

pub use checkpoints::Checkpoints;
pub use identity::IdentityFile;

use crate::Config;
use crate::catalog::Catalog;
use crate::directories::Directories;
use crate::heads::Heads;
use crate::journal::Journal;
use crate::membership::Membership;
use crate::scheduler::Scheduler;
use crate::seals::Seals;
use crate::spares::Spares;
use deletions::Deletions;
use failed_syncs::FailedSyncs;
use scatterback_format::replica::Key;
use scatterback_protocol::disk::{DiskClass, DiskLane, DiskOp, DiskResult, DiskValue, Durability};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{Time, Timing};
use space::{Held, Space};
use std::ops::Range;

/// The directory of a file this large is synced. After a power cut, clients would otherwise wait
/// for all recent segments to be read whole. A smaller file is not worth another sync.
const DIRECTORY_SYNCED_FROM_BYTES: usize = 1 << 20;

pub struct Housekeeping {
    durability: Durability,
    timing: Timing,
    deletions: Deletions,
    pub failed_syncs: FailedSyncs,
    space: Space,
    /// The chores of the job that the disk has.
    running: Option<Vec<(Chore, Range<usize>)>>,
}

/// The parts of the backup that have chores, or that say when those may be done.
pub struct Context<'a> {
    pub now: Time,
    pub me: Option<Membership>,
    pub is_loaded: bool,
    pub heads: &'a Heads,
    pub seals: &'a Seals,
    pub catalog: &'a mut Catalog,
    pub checkpoints: &'a mut Checkpoints,
    pub directories: &'a mut Directories,
    pub identity: &'a mut IdentityFile,
    pub journal: &'a mut Journal,
    pub scheduler: &'a mut Scheduler,
    pub spares: &'a mut Spares,
}

#[derive(Default)]
struct Job {
    ops: Vec<DiskOp>,
    /// Each chore comes with the operations whose results it depends on.
    chores: Vec<(Chore, Range<usize>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Chore {
    SyncFile(Key),
    WriteWatermark,
    /// Ends a checkpoint that began when the journal had so many records.
    EndCheckpoint {
        records: u64,
    },
    SaveIdentity,
    MakeSpares,
    Delete(Key),
    MendSync(Key),
    MeasureSpace,
    /// This cannot fail: a directory that is not on the disk is rebuilt when it is needed.
    WriteDirectories,
}

impl Job {
    fn add(&mut self, chore: Chore, ops: impl IntoIterator<Item = DiskOp>) {
        let first = self.ops.len();
        self.ops.extend(ops);
        self.chores.push((chore, first..self.ops.len()));
    }
}

impl Housekeeping {
    pub fn new(config: &Config) -> Housekeeping {
        Housekeeping {
            durability: config.durability,
            timing: config.timing,
            deletions: Deletions::default(),
            failed_syncs: FailedSyncs::default(),
            space: Space::new(config.segment_bytes),
            running: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn space(&self) -> &Space {
        &self.space
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        self.space.follow_map(map);
    }

    pub fn deletions(&self) -> &Deletions {
        &self.deletions
    }

    /// Has a file of this size deleted, which the catalog no longer lists.
    pub fn delete(&mut self, key: Key, file_bytes: usize) {
        self.deletions.add(key, file_bytes);
    }

    /// Starts a job if any chore is due, and returns when to be called again. The background lane
    /// must be free.
    pub fn start(&mut self, cx: &mut Context, out: &mut Outbox) -> Time {
        assert!(!self.is_running(), "a lane has one job at a time");
        let mut job = Job::default();
        let checkpoint_at = add_checkpoint(&mut job, cx);
        if cx.is_loaded
            && let Some(ops) = cx.identity.save(cx.now, self.timing.identity())
        {
            job.add(Chore::SaveIdentity, ops);
        }
        self.add_spares(&mut job, cx);
        let deletions_at = self.add_deletions(&mut job, cx);
        let (stored, pause) = (cx.scheduler.bytes_stored(), self.timing.free_space());
        if cx.me.is_some() && self.space.start_measuring(cx.now, stored, pause) {
            job.add(Chore::MeasureSpace, [DiskOp::FreeSpace]);
        }
        let directories_at = add_directories(&mut job, cx);
        let mending_at = self.add_mending(&mut job, cx);
        if job.ops.is_empty() {
            return (checkpoint_at.min(deletions_at)).min(directories_at.min(mending_at));
        }
        self.running = Some(job.chores);
        let (class, lane) = (DiskClass::Background, DiskLane::Background);
        cx.scheduler.start(cx.now, class, lane, job.ops, out);
        Time::NEVER
    }

    /// Takes the job's results. Returns the files that could not be synced.
    pub fn done(&mut self, results: &[DiskResult], cx: &mut Context) -> Vec<Key> {
        let (mut unsynced, retry_at) = (Vec::new(), cx.now + self.timing.disk_retry());
        for (chore, ops) in self.running.take().expect("housekeeping had a job") {
            let succeeded = results[ops.clone()].iter().all(Result::is_ok);
            match chore {
                Chore::SyncFile(key) => unsynced.extend((!succeeded).then_some(key)),
                Chore::WriteWatermark if succeeded => {}
                Chore::WriteWatermark => cx.checkpoints.note_unwritten_watermark(),
                Chore::EndCheckpoint { records } => {
                    cx.checkpoints.end(succeeded);
                    if succeeded {
                        cx.journal.release(records);
                    }
                }
                Chore::SaveIdentity if succeeded => cx.identity.save_succeeded(),
                Chore::SaveIdentity => cx.identity.save_failed(),
                Chore::MakeSpares if succeeded => cx.spares.made(),
                Chore::MakeSpares => cx.spares.failed(retry_at),
                Chore::Delete(key) => {
                    cx.scheduler.pace().deleted(cx.now);
                    self.deletions.done(key, (!succeeded).then_some(retry_at));
                }
                Chore::MendSync(key) => self.failed_syncs.done(key, succeeded, retry_at),
                Chore::MeasureSpace => {
                    if let Ok(DiskValue::FreeSpace(bytes)) = results[ops.start] {
                        let logs = cx.catalog.bytes_by_log();
                        let held = Held::of(logs.map(|(log, it)| (cx.seals.is_sealed(log), it)));
                        (self.space).measured(bytes, held, cx.now, self.timing.lastingly_roomy());
                    }
                }
                Chore::WriteDirectories => {
                    for (key, file_bytes) in cx.directories.written() {
                        cx.catalog.grow(key, file_bytes);
                        if file_bytes >= DIRECTORY_SYNCED_FROM_BYTES {
                            cx.checkpoints.request(key);
                        }
                    }
                }
            }
        }
        unsynced
    }

    fn add_spares(&self, job: &mut Job, cx: &mut Context) {
        let Some(me) = cx.me else { return };
        let pause = cx.scheduler.watch().time_for_recovery(self.timing);
        if me.is_draining() {
            job.ops.extend(cx.spares.discard());
        } else if self.durability == Durability::Disk && cx.spares.should_make_more(cx.now, pause) {
            job.add(Chore::MakeSpares, cx.spares.make());
        }
    }

    /// Returns when the next step is due.
    fn add_mending(&mut self, job: &mut Job, cx: &Context) -> Time {
        (self.failed_syncs).retain(|key| cx.catalog.get(key).is_some_and(|it| it.is_damaged()));
        let mut next = Time::NEVER;
        for (key, op, due) in self.failed_syncs.steps() {
            if cx.now < due {
                next = next.min(due);
            } else if !cx.heads.is_in_batch(key) {
                job.add(Chore::MendSync(key), [op]);
            }
        }
        next
    }

    /// Returns when the deletions' rest ends, if some are waiting for that.
    fn add_deletions(&mut self, job: &mut Job, cx: &mut Context) -> Time {
        // A file that could not be deleted may have been written anew since.
        self.deletions
            .retry_failed(cx.now, |key| cx.catalog.get(key).is_none());
        let rest_until = cx.scheduler.pace().deletions_rest_until();
        if cx.now < rest_until && self.deletions.has_waiting() && !self.space.is_disk_low() {
            return rest_until;
        }
        // Lanes do not wait for each other, so a deletion could overtake its file's creation.
        for key in self.deletions.take(|key| !cx.heads.is_in_batch(key)) {
            job.add(Chore::Delete(key), [DiskOp::Delete(key.file_name())]);
        }
        Time::NEVER
    }
}

/// Returns when a checkpoint is due.
fn add_checkpoint(job: &mut Job, cx: &mut Context) -> Time {
    let is_open = |key| cx.heads.is_open(key);
    let due = cx.checkpoints.due(is_open);
    // A node can neither join nor stop until its files are synced.
    let is_urgent = cx.me.is_none() || cx.journal.wants_checkpointing();
    if cx.checkpoints.has_requests() && (is_urgent || cx.now >= due) {
        let checkpoint = cx.checkpoints.begin(cx.now, cx.catalog, is_open);
        for (key, op) in checkpoint.ops {
            // Without its watermark a head is as good as it was. After a failed sync, it may not be.
            match op {
                DiskOp::Sync(_) => job.add(Chore::SyncFile(key), [op]),
                _ => job.add(Chore::WriteWatermark, [op]),
            }
        }
        let records = cx.journal.records();
        let folder = checkpoint.syncs_folder.then_some(DiskOp::SyncFolder);
        job.add(Chore::EndCheckpoint { records }, folder);
    }
    due
}

/// Returns when to ask the scheduler again, if it has no room for them.
fn add_directories(job: &mut Job, cx: &mut Context) -> Time {
    if cx.directories.has_writes() {
        if let Err(later) = cx.scheduler.admit(cx.now, DiskClass::Background) {
            return later;
        }
        let (room, seek) = (cx.scheduler.chunk_bytes(), cx.scheduler.seek_bytes());
        let writes = cx.directories.take_writes(room, seek);
        job.add(Chore::WriteDirectories, writes);
    }
    Time::NEVER
}
