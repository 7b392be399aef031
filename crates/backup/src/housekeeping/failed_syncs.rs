//! Files whose sync has failed (rule: replicas-are-rechecked).
//!
//! The kernel then takes their pages for written, and goes on showing them. So the next sync would succeed without
//! them, for this process or the next. Each such file is therefore written again at once, and synced after a pause.
//! The next process learns of those that are left from its listing of the folder.

use scatterback_format::replica::Key;
use scatterback_protocol::Time;
use scatterback_protocol::disk::DiskOp;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct FailedSyncs(BTreeMap<Key, (Step, Time)>);

#[derive(Clone, Copy)]
enum Step {
    Rewrite,
    Sync,
}

impl FailedSyncs {
    pub fn add(&mut self, key: Key) {
        self.0.insert(key, (Step::Rewrite, Time(0)));
    }

    /// Whether a read of this file may show what the disk lacks.
    pub fn contains(&self, key: Key) -> bool {
        self.0.contains_key(&key)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Key) -> bool) {
        self.0.retain(|&key, _| is_wanted(key));
    }

    /// Each file's next operation, and when it is due.
    pub fn steps(&self) -> impl Iterator<Item = (Key, DiskOp, Time)> {
        self.0.iter().map(|(&key, &(step, due))| match step {
            Step::Rewrite => (key, DiskOp::Rewrite(key.file_name()), due),
            Step::Sync => (key, DiskOp::Sync(key.file_name()), due),
        })
    }

    pub fn done(&mut self, key: Key, succeeded: bool, retry_at: Time) {
        let next = match (self.0.remove(&key), succeeded) {
            (None, _) | (Some((Step::Sync, _)), true) => return,
            (Some((Step::Sync, _)), false) => (Step::Rewrite, Time(0)),
            (Some((Step::Rewrite, _)), false) => (Step::Rewrite, retry_at),
            (Some((Step::Rewrite, _)), true) => (Step::Sync, retry_at),
        };
        self.0.insert(key, next);
    }
}
