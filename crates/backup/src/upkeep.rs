//! Disk work that nobody waits for: deleting files, checkpointing heads, saving the node's
//! identity, and measuring the free space.
//!
//! To *checkpoint* a head is to write its watermark and sync it. Under `Durability::Memory` that is
//! the sync which follows a confirmation, and otherwise it makes room in the journal.

use crate::catalog::Stored;
use crate::{Backup, Identity};
use scatterback_format::replica::{Block, IDENTITY_FILE, Key, Watermark};
use scatterback_protocol::Time;
use scatterback_protocol::disk::{DiskClass, DiskLane, DiskOp, DiskResult, DiskValue, Durability};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::segment::{Custody, ReplicaState};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// Freeing a file's blocks can hold up a whole disk, so a job deletes about this much, or one
/// larger file.
const DELETION_BYTES: usize = 1 << 20;
/// What even the smallest file counts for.
const FILE_BYTES_MIN: usize = DELETION_BYTES / 16;
/// Files must not pile up, so a job does that once more for each so many that are waiting.
const BACKLOG_PER_DELETION: usize = 128;

#[derive(Default)]
pub struct Upkeep {
    /// With their sizes.
    deletions: BTreeMap<Key, usize>,
    dirty: BTreeSet<Key>,
    /// When the last checkpoint began. None if the next should not wait.
    checkpointed: Option<Time>,
    /// What the identity file holds, if it exists.
    pub saved_identity: Option<Identity>,
    identity_at: Time,
    spares_at: Time,
    hurried: bool,
    /// Some file's name may not be on the disk yet.
    pub has_new_files: bool,
    /// Deletions that failed, and when to try each again.
    undeleted: VecDeque<(Time, Key)>,
    /// The running job's chores, each with its operations.
    running: Option<Vec<(Chore, Range<usize>)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Chore {
    Checkpoint(Key),
    /// Done once new heads' names are on the disk. A head that could not be synced is given up.
    ReleaseJournal {
        records: u64,
    },
    SaveIdentity,
    MakeSpares,
    Delete(Key),
    MeasureSpace,
    /// Done, however it went: a directory that is not on the disk is rebuilt when it is needed.
    WriteDirectories,
}

impl Upkeep {
    pub fn checkpoint(&mut self, key: Key) {
        self.dirty.insert(key);
    }

    pub fn hurry_checkpointing(&mut self) {
        self.checkpointed = None;
    }

    pub fn hurry(&mut self) {
        (self.hurried, self.identity_at) = (true, Time(0));
    }

    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    pub fn will_checkpoint(&self, key: Key) -> bool {
        self.dirty.contains(&key)
            || self
                .running
                .iter()
                .flatten()
                .any(|(chore, _)| *chore == Chore::Checkpoint(key))
    }

    pub fn will_delete(&self, key: Key) -> bool {
        self.deletions.contains_key(&key)
    }

    pub fn files_to_delete(&self) -> usize {
        let running = self
            .running
            .iter()
            .flatten()
            .filter(|(chore, _)| matches!(chore, Chore::Delete(_)));
        self.deletions.len() + running.count() + self.undeleted.len()
    }
}

impl Backup {
    /// Everything that was confirmed or found at start-up is synced.
    pub fn is_checkpointed(&self) -> bool {
        self.upkeep.dirty.is_empty() && !self.upkeep.is_busy() && !self.heads.is_writing()
    }

    pub(crate) fn delete(&mut self, key: Key) {
        self.upkeep.deletions.insert(
            key,
            self.catalog.get(key).map_or(0, |stored| stored.file_bytes),
        );
        self.catalog.remove(key);
        self.heads.forget(key);
        self.copies.forget(key);
        self.directories.forget(key);
    }

    pub(crate) fn do_upkeep(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.upkeep.is_busy() || self.copies.is_writing() {
            return Time::NEVER;
        }
        let timing = self.config.timing;
        let (mut ops, mut chores) = (Vec::new(), Vec::new());
        let urgent =
            self.upkeep.hurried || self.membership.is_none() || self.journal.wants_checkpointing();
        let checkpoint_at = self.checkpoint_due();
        if !self.upkeep.dirty.is_empty() && (urgent || now >= checkpoint_at) {
            self.upkeep.checkpointed = Some(now);
            for key in std::mem::take(&mut self.upkeep.dirty) {
                let first = ops.len();
                self.checkpoint(key, &mut ops);
                // Without its watermark a head is as good as it was. After a failed sync, it may
                // not be.
                let syncs = (first..ops.len()).filter(|&op| matches!(ops[op], DiskOp::Sync(_)));
                chores.extend(syncs.map(|op| (Chore::Checkpoint(key), op..op + 1)));
            }
            let (first, records) = (ops.len(), self.journal.records);
            ops.extend(
                std::mem::take(&mut self.upkeep.has_new_files).then_some(DiskOp::SyncFolder),
            );
            chores.push((Chore::ReleaseJournal { records }, first..ops.len()));
        }
        let identity_is_due = now >= self.upkeep.identity_at;
        if identity_is_due
            && self.is_loaded()
            && self.upkeep.saved_identity.unwrap_or_default() != self.identity
        {
            self.upkeep.identity_at = now + timing.identity();
            let first = ops.len();
            self.save_identity(&mut ops);
            chores.push((Chore::SaveIdentity, first..ops.len()));
        }
        let takes_heads = self.membership.is_some() && self.config.durability == Durability::Disk;
        if self.is_draining() {
            ops.extend(self.spares.discard());
        } else if takes_heads && self.spares.are_running_low() && now >= self.upkeep.spares_at {
            let first = ops.len();
            ops.extend(self.spares.make());
            chores.push((Chore::MakeSpares, first..ops.len()));
        }
        for key in self.take_deletions(now) {
            chores.push((Chore::Delete(key), ops.len()..ops.len() + 1));
            ops.push(DiskOp::Delete(key.file_name()));
        }
        if self.membership.is_some()
            && self
                .space
                .start_measuring(now, self.scheduler.bytes_stored(), timing.free_space())
        {
            chores.push((Chore::MeasureSpace, ops.len()..ops.len() + 1));
            ops.push(DiskOp::FreeSpace);
        }
        let mut directories_at = Time::NEVER;
        if self.directories.has_writes() {
            match self.scheduler.admit(now, DiskClass::Background) {
                Ok(()) => {
                    let (room, seek) = (self.scheduler.chunk_bytes(), self.scheduler.seek_bytes());
                    ops.extend(self.directories.take_writes(room, seek));
                    chores.push((Chore::WriteDirectories, 0..0));
                }
                Err(later) => directories_at = later,
            }
        }
        if ops.is_empty() {
            let checkpoint_at = checkpoint_at.min(directories_at);
            return if now < self.scheduler.pace().deletions_rest_until()
                && !self.upkeep.deletions.is_empty()
            {
                checkpoint_at.min(self.scheduler.pace().deletions_rest_until())
            } else {
                checkpoint_at
            };
        }
        self.upkeep.running = Some(chores);
        self.scheduler
            .start(now, DiskClass::Background, DiskLane::Background, ops, out);
        Time::NEVER
    }

    pub(crate) fn upkeep_done(&mut self, now: Time, results: &[DiskResult], out: &mut Outbox) {
        for (chore, ops) in self.upkeep.running.take().expect("upkeep had a job") {
            let succeeded = results[ops.clone()].iter().all(Result::is_ok);
            if matches!(chore, Chore::Delete(_)) {
                self.scheduler.pace().deleted(now);
            }
            match chore {
                Chore::ReleaseJournal { records } if succeeded => {
                    self.journal.checkpointed = records
                }
                Chore::ReleaseJournal { .. } => self.upkeep.has_new_files = true,
                Chore::MakeSpares => {
                    self.spares.made(succeeded);
                    if !succeeded {
                        self.upkeep.spares_at = now + self.config.timing.disk_retry();
                    }
                }
                Chore::WriteDirectories => {
                    for (key, file_bytes) in self.directories.written() {
                        if let Some(stored) = self.catalog.get_mut(key) {
                            stored.file_bytes = stored.file_bytes.max(file_bytes);
                        }
                    }
                }
                Chore::MeasureSpace => {
                    if let Ok(DiskValue::FreeSpace(bytes)) = results[ops.start] {
                        self.space.found(bytes);
                    }
                }
                _ if succeeded => {}
                Chore::Checkpoint(key) => self.condemn(key, out),
                Chore::SaveIdentity => self.upkeep.saved_identity = None,
                Chore::Delete(key) => self
                    .upkeep
                    .undeleted
                    .push_back((now + self.config.timing.disk_retry(), key)),
            }
        }
    }

    /// With `Durability::Disk` an open head loses nothing by waiting, and syncing its file takes
    /// several trips to the disk.
    fn checkpoint_due(&self) -> Time {
        let (Upkeep { dirty, .. }, timing) = (&self.upkeep, self.config.timing);
        let can_wait = self.config.durability == Durability::Disk
            && dirty.iter().all(|&key| self.heads.is_open(key));
        match self.upkeep.checkpointed {
            _ if dirty.is_empty() => Time::NEVER,
            None => Time(0),
            Some(last) if can_wait => last + timing.idle_checkpoint(),
            Some(last) => last + timing.checkpoint(),
        }
    }

    /// The files to delete now.
    fn take_deletions(&mut self, now: Time) -> Vec<Key> {
        let Upkeep {
            deletions,
            undeleted,
            ..
        } = &mut self.upkeep;
        while let Some((_, key)) = undeleted.pop_front_if(|(at, _)| *at <= now) {
            // The file may have been written anew since.
            deletions.extend(
                self.catalog
                    .get(key)
                    .is_none()
                    .then_some((key, DELETION_BYTES)),
            );
        }
        let mut room = DELETION_BYTES * (1 + deletions.len() / BACKLOG_PER_DELETION);
        // Lanes do not wait for each other, so a deletion could overtake its file's creation.
        let mut due = deletions.extract_if(.., |&key, _| !self.heads.is_in_batch(key));
        let mut taken = Vec::new();
        while now >= self.scheduler.pace().deletions_rest_until()
            && room >= FILE_BYTES_MIN
            && let Some((key, bytes)) = due.next()
        {
            room = room.saturating_sub(bytes.clamp(FILE_BYTES_MIN, DELETION_BYTES));
            taken.push(key);
        }
        taken
    }

    fn checkpoint(&self, key: Key, ops: &mut Vec<DiskOp>) {
        let Some(Stored { replica, .. }) = self.catalog.get(key) else {
            return;
        };
        let file = key.file_name();
        ops.push(DiskOp::Sync(file.clone()));
        // Its batches keep its watermark up to date, and one from here could overtake a later one.
        if self.config.durability == Durability::Disk && self.heads.is_open(key) {
            return;
        }
        // Only now: a watermark that reached the disk before its records would look like damage.
        if let Some(replica) = replica
            && let ReplicaState::Open(head) = &replica.state
            && head.custody != Custody::Rebooted
        {
            let watermark = Watermark {
                segment: replica.segment,
                is_final: !self.heads.is_open(key),
            };
            ops.push(watermark.write_to(&file));
            ops.extend(watermark.is_final.then_some(DiskOp::Sync(file)));
        }
    }

    fn save_identity(&mut self, ops: &mut Vec<DiskOp>) {
        let file = IDENTITY_FILE.into();
        let write = self.identity.write_to(&file);
        if self.upkeep.saved_identity.replace(self.identity).is_none() {
            ops.extend([DiskOp::Create(file.clone()), DiskOp::SyncFolder]);
        }
        ops.extend([write, DiskOp::Sync(file)]);
    }
}
