//! Many seeds, in parallel.

use crate::failure::{Failure, Promise};
use crate::run::{Summary, run_seed};
use scatterback_probes::{Mark, Mutant};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

pub struct Sweep {
    pub seeds: Range<u64>,
    pub threads: usize,
    pub mutant: Option<Mutant>,
    /// No more seeds are begun after so many have failed.
    pub failures_max: usize,
}

#[derive(Default)]
pub struct Findings {
    pub passed: u64,
    pub failures: BTreeMap<u64, Failure>,
    pub total: Summary,
    /// How many seeds reached each mark.
    pub marks: BTreeMap<Mark, u64>,
}

/// One seed in so many is run twice, to see that it replays.
const REPLAY_EVERY: u64 = 50;

impl Sweep {
    /// Calls `progress` after each seed.
    pub fn run(&self, progress: impl Fn(u64, &Findings) + Sync) -> Findings {
        let (next, findings) = (
            AtomicU64::new(self.seeds.start),
            Mutex::new(Findings::default()),
        );
        let work = || {
            Mutant::activate(self.mutant);
            while let seed = next.fetch_add(1, Ordering::Relaxed)
                && seed < self.seeds.end
            {
                let result = run_and_replay(seed);
                let mut findings = findings.lock().expect("no thread panics with the lock");
                findings.add(seed, result);
                progress(seed, &findings);
                if findings.failures.len() >= self.failures_max {
                    return;
                }
            }
        };
        std::thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(work))));
        findings
            .into_inner()
            .expect("no thread panics with the lock")
    }
}

impl Findings {
    pub fn marks_missed(&self) -> Vec<Mark> {
        Mark::ALL
            .iter()
            .copied()
            .filter(|mark| !self.marks.contains_key(mark))
            .collect()
    }

    fn add(&mut self, seed: u64, result: Result<Summary, Failure>) {
        for &mark in Mark::ALL.iter().filter(|mark| mark.take_hits() > 0) {
            *self.marks.entry(mark).or_default() += 1;
        }
        match result {
            Ok(summary) => {
                self.passed += 1;
                self.total += summary;
            }
            Err(failure) => drop(self.failures.insert(seed, failure)),
        }
    }
}

fn run_and_replay(seed: u64) -> Result<Summary, Failure> {
    let summary = run_seed(seed)?;
    if seed.is_multiple_of(REPLAY_EVERY) && run_seed(seed)?.fingerprint != summary.fingerprint {
        return Err(Failure {
            broken: Promise::Replay,
            details: "a second run went differently".into(),
        });
    }
    Ok(summary)
}
