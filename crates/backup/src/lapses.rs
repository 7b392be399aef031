//! The syncs that a disk has failed lately, whichever job they were part of (rule: replicas-are-rechecked).
//!
//! A disk that fails only one sync in hundreds passes nearly every probe. So it is judged by its record, and counts
//! again only after a run of good syncs that it would hardly have had by chance.

use scatterback_protocol::Time;
use scatterback_protocol::disk::FileName;
use std::collections::VecDeque;
use std::time::Duration;

/// So many lapses are a failure.
const LAPSES_MAX: usize = 8;
/// The run must be this many times as long as the usual one between two lapses.
const PROOF_FACTOR: u64 = 8;
/// The record is wiped after so long without a lapse.
const MEMORY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Lapses {
    /// The last few, oldest first.
    recent: VecDeque<Lapse>,
    good_syncs: u64,
}

struct Lapse {
    at: Time,
    good_syncs_before: u64,
    /// Its file, until that has been synced. One bad file is one lapse.
    file: Option<FileName>,
}

impl Lapses {
    pub fn note_success(&mut self, now: Time, file: &FileName) {
        self.good_syncs += 1;
        if self.recent.back().is_some_and(|it| now >= it.at + MEMORY) {
            self.recent.clear();
        }
        for lapse in &mut self.recent {
            lapse.file.take_if(|it| it == file);
        }
    }

    /// Failures with no success between them are one lapse. It is for the probes to judge those.
    pub fn note_failure(&mut self, now: Time, file: &FileName) {
        let is_known = self.recent.iter().any(|it| it.file.as_ref() == Some(file));
        if is_known || self.good_syncs == 0 {
            return;
        }
        if self.recent.len() == LAPSES_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(Lapse {
            at: now,
            good_syncs_before: std::mem::take(&mut self.good_syncs),
            file: Some(file.clone()),
        });
    }

    pub fn condemn(&self) -> bool {
        self.recent.len() == LAPSES_MAX && {
            let mut runs = Vec::from_iter(self.recent.iter().map(|it| it.good_syncs_before));
            let usual = *runs.select_nth_unstable((LAPSES_MAX - 1) / 2).1;
            self.good_syncs < usual * PROOF_FACTOR
        }
    }
}
