//! Blank files that are made ahead, so that opening a head costs no sync of its own.
//!
//! A new file takes several trips to the disk before it is sure to last, and writes wait for a new
//! head. So a head takes a spare file, renames it, and records that in the journal along with its
//! first bytes. If a loss of power undoes the renaming, the journal does it again. The journal
//! cannot bring back a confirmed head that was deleted, because that head's spare is gone.

use bytes::Bytes;
use scatterback_format::replica::BLOCKS_BYTES;
use scatterback_protocol::disk::{DiskOp, FileName};
use scatterback_protocol::{Retry, Time};
use std::time::Duration;

const PREFIX: &str = "spare-";
const SPARES: usize = 3;

/// Each is known by a random number, so that no name is used twice.
pub struct Spares {
    rng: fastrand::Rng,
    ready: Vec<u64>,
    being_made: Vec<u64>,
    /// Those of an earlier process, or that were not made properly. They may not be blank.
    stale: Vec<u64>,
    /// When more may be made, after a failure.
    retry: Retry,
    /// Since when too few have been ready.
    low_since: Option<Time>,
}

impl Spares {
    pub fn new(seed: u64) -> Spares {
        Spares {
            rng: fastrand::Rng::with_seed(!seed),
            ready: Vec::new(),
            being_made: Vec::new(),
            stale: Vec::new(),
            retry: Retry::default(),
            low_since: None,
        }
    }

    pub fn take(&mut self) -> Option<u64> {
        self.ready.pop()
    }

    /// Notes a file that was found at start-up, after the journal was restored.
    pub fn found(&mut self, name: &str) {
        self.stale.extend(number_of(name));
    }

    /// Several go at once when a crash makes masters change heads. Making more takes many syncs,
    /// which on a slow disk would hold those heads up, so it begins after a `pause`.
    pub fn should_make_more(&mut self, now: Time, pause: Duration) -> bool {
        self.ready.len() <= SPARES / 2
            && now >= *self.low_since.get_or_insert(now) + pause
            && self.retry.is_due(now)
    }

    /// The operations that make more. [`made`](Self::made) or [`failed`](Self::failed) must follow.
    pub fn make(&mut self) -> Vec<DiskOp> {
        self.being_made = (self.ready.len()..SPARES)
            .map(|_| self.rng.u64(..))
            .collect();
        let names = || self.being_made.iter().map(|&number| file_name(number));
        let deletions = self
            .stale
            .drain(..)
            .map(|number| DiskOp::Delete(file_name(number)));
        let creations = names().flat_map(|file| {
            let bytes = Bytes::from_static(&[0; BLOCKS_BYTES]);
            [
                DiskOp::Create(file.clone()),
                DiskOp::Write {
                    file,
                    offset: 0,
                    bytes,
                },
            ]
        });
        let creations = creations.chain(names().map(DiskOp::Sync));
        deletions
            .chain(creations)
            .chain([DiskOp::SyncFolder])
            .collect()
    }

    /// The operations that delete them all.
    pub fn discard(&mut self) -> impl Iterator<Item = DiskOp> {
        let numbers = self.ready.drain(..).chain(self.stale.drain(..));
        numbers.map(|number| DiskOp::Delete(file_name(number)))
    }

    pub fn made(&mut self) {
        self.ready.append(&mut self.being_made);
        self.low_since = None;
    }

    pub fn failed(&mut self, retry_at: Time) {
        self.stale.append(&mut self.being_made);
        self.retry = Retry::at(retry_at);
    }
}

pub fn file_name(number: u64) -> FileName {
    format!("{PREFIX}{number}").into()
}

pub fn number_of(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_spare_that_this_process_made_properly_is_used() {
        let mut spares = Spares::new(1);
        spares.found("spare-7");
        assert!(matches!(&spares.make()[0], DiskOp::Delete(name) if &**name == "spare-7"));
        spares.failed(Time(5));
        assert!(
            !spares.should_make_more(Time(4), Duration::ZERO)
                && spares.should_make_more(Time(5), Duration::ZERO)
        );
        assert_eq!(spares.take(), None);
        spares.make();
        spares.made();
        assert!(!spares.should_make_more(Time(5), Duration::ZERO) && spares.take().is_some());
    }

    #[test]
    fn more_are_made_only_after_the_pause() {
        let (mut spares, pause) = (Spares::new(1), Duration::from_secs(1));
        for low_since in [Time(5), Time(5) + pause * 9] {
            assert!(!spares.should_make_more(low_since, pause));
            assert!(spares.should_make_more(low_since + pause, pause));
            spares.make();
            spares.made();
            while spares.take().is_some() {}
        }
    }
}
