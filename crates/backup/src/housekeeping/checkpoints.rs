//! Checkpoints: syncing the files that have been written without a sync of their own.
//!
//! To *checkpoint* a head is to sync it and write its watermark. Under `Durability::Memory` that is
//! the sync which follows a confirmation. Under `Durability::Disk` it makes room in the journal.

use crate::catalog::Catalog;
use scatterback_format::replica::{Block, Key, Watermark};
use scatterback_probes::Mutant;
use scatterback_protocol::disk::{DiskOp, Durability};
use scatterback_protocol::segment::{Custody, Replica, ReplicaState};
use scatterback_protocol::{Time, Timing};
use std::collections::BTreeSet;

pub struct Checkpoints {
    durability: Durability,
    timing: Timing,
    requested: BTreeSet<Key>,
    /// Some file's name may not be on the disk yet.
    has_new_files: bool,
    /// The files of the checkpoint that the disk is working on.
    running: Vec<Key>,
    /// When the last checkpoint began. None if the next should not wait.
    last_began: Option<Time>,
    /// None that the journal lets wait is due before this.
    put_off_until: Time,
    /// How many checkpoints have begun, and how many have ended.
    begun: u64,
    ended: u64,
    has_unwritten_watermark: bool,
}

/// The work of one checkpoint.
pub struct Checkpoint {
    pub ops: Vec<(Key, DiskOp)>,
    /// The folder must be synced after those.
    pub syncs_folder: bool,
}

impl Checkpoints {
    pub fn new(durability: Durability, timing: Timing) -> Checkpoints {
        Checkpoints {
            durability,
            timing,
            requested: BTreeSet::new(),
            has_new_files: false,
            running: Vec::new(),
            last_began: None,
            put_off_until: Time(0),
            begun: 0,
            ended: 0,
            has_unwritten_watermark: false,
        }
    }

    /// Puts a file into the next checkpoint.
    pub fn request(&mut self, key: Key) {
        self.requested.insert(key);
    }

    pub fn request_folder_sync(&mut self) {
        self.has_new_files = true;
    }

    /// Makes the next checkpoint due at once.
    pub fn hurry(&mut self) {
        self.last_began = None;
    }

    /// The next checkpoint is put off only once, so that a run of crashes cannot keep it away.
    pub fn put_off_until(&mut self, until: Time) {
        if self.durability == Durability::Disk && self.put_off_until == Time(0) {
            self.put_off_until = until;
        }
    }

    /// Has a file synced at once. Returns the number of the checkpoint that will do it.
    pub fn demand(&mut self, key: Key) -> u64 {
        self.request(key);
        self.hurry();
        self.begun + 1
    }

    pub fn has_ended(&self, checkpoint: u64) -> bool {
        checkpoint <= self.ended
    }

    pub fn note_unwritten_watermark(&mut self) {
        self.has_unwritten_watermark = true;
    }

    /// Whether no checkpoint of this process has failed to write a watermark.
    pub fn has_marked_all(&self) -> bool {
        !self.has_unwritten_watermark
    }

    pub fn has_requests(&self) -> bool {
        !self.requested.is_empty()
    }

    /// Whether a file is waiting for a checkpoint, or for the end of one.
    pub fn is_pending(&self, key: Key) -> bool {
        self.requested.contains(&key) || self.running.contains(&key)
    }

    /// When the next checkpoint is due. With `Durability::Disk` an open head loses nothing by
    /// waiting, and syncing its file takes several trips to the disk.
    pub fn due(&self, is_open: impl Fn(Key) -> bool) -> Time {
        let can_wait =
            self.durability == Durability::Disk && self.requested.iter().copied().all(is_open);
        match self.last_began {
            _ if !self.has_requests() => Time::NEVER,
            None => Time(0),
            Some(last) if can_wait => self.put_off_until.max(last + self.timing.idle_checkpoint()),
            Some(last) => self.put_off_until.max(last + self.timing.checkpoint()),
        }
    }

    /// Begins a checkpoint of all requested files that still exist.
    pub fn begin(
        &mut self,
        now: Time,
        catalog: &Catalog,
        is_open: impl Fn(Key) -> bool,
    ) -> Checkpoint {
        (self.last_began, self.begun) = (Some(now), self.begun + 1);
        self.put_off_until = Time(0);
        let mut ops = Vec::new();
        for key in std::mem::take(&mut self.requested) {
            let Some(stored) = catalog.get(key) else {
                continue;
            };
            self.running.push(key);
            let file = key.file_name();
            ops.push((key, DiskOp::Sync(file.clone())));
            // A watermark that reached the disk before its records would look like damage.
            if let Some(watermark) = watermark(stored.replica(), is_open(key), self.durability) {
                ops.push((key, watermark.write_to(&file)));
                ops.extend(watermark.is_final.then_some((key, DiskOp::Sync(file))));
            }
        }
        let syncs_folder = std::mem::take(&mut self.has_new_files);
        Checkpoint { ops, syncs_folder }
    }

    pub fn end(&mut self, is_folder_synced: bool) {
        self.running.clear();
        // A synced file is of no use without its name, so whoever waits needs a later checkpoint.
        if is_folder_synced {
            self.ended = self.begun;
        }
        self.has_new_files |= !is_folder_synced;
    }
}

/// The watermark to write to a file that has just been synced. `is_open` says that this process may
/// still confirm appends to it.
fn watermark(
    replica: Option<&Replica>,
    is_open: bool,
    durability: Durability,
) -> Option<Watermark> {
    let Replica { segment, state, .. } = replica?;
    let ReplicaState::Open(head) = state else {
        return None;
    };
    // The head's batches keep its watermark up to date, and one from here could overtake theirs.
    let is_left_to_batches = is_open && durability == Durability::Disk;
    // A head that may have lost records in a reboot must never come to look whole.
    let may_be_short = head.custody == Custody::Rebooted;
    (!is_left_to_batches && !may_be_short).then_some(Watermark {
        segment: *segment,
        is_final: !is_open,
        is_whole: !is_open
            && (head.custody == Custody::Unbroken
                || head.is_whole
                || Mutant::AnyFinalHeadIsWhole.is_on()),
        may_be_short,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, catalog_of, head, open, segment};
    use Custody::{Rebooted, Restarted, Unbroken};
    use Durability::{Disk, Memory};

    #[test]
    fn which_files_get_a_watermark_and_whether_it_is_final() {
        let cases = [
            (open(Unbroken), true, Disk, None),
            (open(Unbroken), true, Memory, Some(false)),
            (open(Unbroken), false, Disk, Some(true)),
            (open(Restarted), false, Memory, Some(true)),
            (open(Rebooted), false, Memory, None),
            (ReplicaState::Closed, false, Memory, None),
            (ReplicaState::Damaged, false, Disk, None),
        ];
        for (state, is_open, durability, is_final) in cases {
            let replica = Replica {
                segment: segment(b"abc"),
                state,
                has_digest: true,
                is_replacement: false,
                is_made_as_copy: false,
            };
            let found = watermark(Some(&replica), is_open, durability).map(|it| it.is_final);
            assert_eq!(found, is_final, "{replica:?} {is_open} {durability:?}");
        }
    }

    #[test]
    fn a_file_is_pending_until_its_checkpoint_ends_and_a_failed_folder_sync_is_repeated() {
        let catalog = catalog_of(&[head(1)]);
        let mut checkpoints = Checkpoints::new(Disk, Timing::default());
        let demanded = checkpoints.demand(head(1));
        checkpoints.request_folder_sync();
        assert!(checkpoints.begin(at(0), &catalog, |_| false).syncs_folder);
        assert!(checkpoints.is_pending(head(1)));
        checkpoints.end(false);
        assert!(!checkpoints.is_pending(head(1)));
        assert!(!checkpoints.has_ended(demanded));
        assert!(checkpoints.begin(at(0), &catalog, |_| false).syncs_folder);
        checkpoints.end(true);
        assert!(checkpoints.has_ended(demanded));
    }

    #[test]
    fn only_open_heads_that_the_journal_covers_wait_long() {
        let timing = Timing::default();
        let cases = [
            (Disk, true, timing.idle_checkpoint()),
            (Disk, false, timing.checkpoint()),
            (Memory, true, timing.checkpoint()),
        ];
        for (durability, is_open, wait) in cases {
            let mut checkpoints = Checkpoints::new(durability, timing);
            checkpoints.begin(at(9), &Catalog::default(), |_| is_open);
            assert_eq!(checkpoints.due(|_| is_open), Time::NEVER);
            checkpoints.request(head(1));
            assert_eq!(checkpoints.due(|_| is_open), at(9) + wait);
        }
    }

    #[test]
    fn a_checkpoint_is_put_off_only_once_and_only_if_the_journal_covers_it() {
        let timing = Timing::default();
        for (durability, due) in [(Disk, at(9000)), (Memory, at(0) + timing.checkpoint())] {
            let mut checkpoints = Checkpoints::new(durability, timing);
            checkpoints.begin(at(0), &Catalog::default(), |_| false);
            checkpoints.request(head(1));
            checkpoints.put_off_until(at(9000));
            checkpoints.put_off_until(at(20_000));
            assert_eq!(checkpoints.due(|_| false), due);
            checkpoints.hurry();
            assert_eq!(checkpoints.due(|_| false), Time(0));
        }
    }
}
