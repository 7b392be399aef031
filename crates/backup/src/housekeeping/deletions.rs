//! The files that are waiting to be deleted, a few at a time.

use scatterback_format::replica::Key;
use scatterback_protocol::Time;
use std::collections::{BTreeMap, VecDeque};

/// Freeing a file's blocks can hold up a whole disk, so a job deletes about this much, or one
/// larger file.
const JOB_BYTES: usize = 1 << 20;
/// What even the smallest file counts for.
const FILE_BYTES_MIN: usize = JOB_BYTES / 16;
/// Files must not pile up, so a job deletes that much once more for each so many that are waiting.
const BACKLOG_PER_SHARE: usize = 128;

#[derive(Default)]
pub struct Deletions {
    /// Each file comes with its size.
    waiting: BTreeMap<Key, usize>,
    /// How many files the disk is deleting.
    running: usize,
    /// The deletions that failed, and when to try each again.
    failed: VecDeque<(Time, Key)>,
}

impl Deletions {
    pub fn add(&mut self, key: Key, file_bytes: usize) {
        self.waiting.insert(key, file_bytes);
    }

    pub fn is_waiting(&self, key: Key) -> bool {
        self.waiting.contains_key(&key)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many files have yet to be gone.
    pub fn files_left(&self) -> usize {
        self.waiting.len() + self.running + self.failed.len()
    }

    /// Queues the failed deletions whose time has come, and drops those that are no longer right.
    pub fn retry_failed(&mut self, now: Time, is_garbage: impl Fn(Key) -> bool) {
        while let Some((_, key)) = self.failed.pop_front_if(|(at, _)| *at <= now) {
            if is_garbage(key) {
                self.add(key, JOB_BYTES);
            }
        }
    }

    /// Takes the files for one job. [`done`](Self::done) must follow for each.
    pub fn take(&mut self, may_go: impl Fn(Key) -> bool) -> Vec<Key> {
        let mut room = JOB_BYTES * (1 + self.waiting.len() / BACKLOG_PER_SHARE);
        let mut ready = self.waiting.extract_if(.., |&key, _| may_go(key));
        let mut taken = Vec::new();
        while room >= FILE_BYTES_MIN
            && let Some((key, bytes)) = ready.next()
        {
            room = room.saturating_sub(bytes.clamp(FILE_BYTES_MIN, JOB_BYTES));
            taken.push(key);
        }
        self.running += taken.len();
        taken
    }

    /// `retry_at` is set if the deletion failed.
    pub fn done(&mut self, key: Key, retry_at: Option<Time>) {
        self.running -= 1;
        self.failed.extend(retry_at.map(|at| (at, key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, head};

    #[test]
    fn a_job_takes_more_files_when_they_are_small_or_piling_up() {
        for (files, bytes, taken) in [(20, 8 << 20, 1), (20, 0, 16), (300, 8 << 20, 3)] {
            let mut deletions = Deletions::default();
            (0..files).for_each(|segment| deletions.add(head(segment), bytes));
            assert_eq!(deletions.take(|_| true).len(), taken);
            assert_eq!(deletions.files_left(), files as usize);
        }
    }

    #[test]
    fn a_failed_deletion_is_tried_again_unless_the_file_was_written_anew() {
        let mut deletions = Deletions::default();
        (1..=2).for_each(|segment| deletions.add(head(segment), 0));
        for key in deletions.take(|_| true) {
            deletions.done(key, Some(at(10)));
        }
        deletions.retry_failed(at(9), |_| true);
        assert!(!deletions.has_waiting());
        deletions.retry_failed(at(10), |key| key != head(1));
        assert_eq!(deletions.take(|_| true), [head(2)]);
    }
}
