//! Deciding whether the disk has failed (rule: replicas-are-rechecked).
//!
//! One error may be about one file, and a long job may only be a large one. So those merely lead to
//! a *probe*: a tiny file is made, synced and deleted, and a replica is read,
//! on a lane of its own. A disk that has synced nothing for a while is probed too. The disk has failed
//! if several probes in a row do, or if one does not end. A disk that is slow or full
//! still passes them.
//!
//! Time is counted in ticks, so that a pause of the process is not held against the disk.

use crate::catalog::Catalog;
use bytes::Bytes;
use scatterback_format::replica::{BLOCKS_BYTES, Key};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::disk::{DiskDone, DiskJob, DiskLane, DiskOp, DiskResult, FileName};
use scatterback_protocol::{Time, Timing};
use std::collections::BTreeMap;
use std::io::ErrorKind;

const FILE: &str = "probe";
/// A probe is due when no sync has succeeded for this many ticks, or a job has taken as long.
const QUIET_TICKS: u32 = 3;
const PROBE_HUNG_TICKS: u32 = 6;
/// One lane can hang while the rest of the disk works.
const JOB_HUNG_TICKS: u32 = 40;
/// So many probes in a row change the verdict, either way.
const PROBES_IN_A_ROW: u32 = 4;

#[derive(Default)]
pub struct DiskWatch {
    jobs: BTreeMap<DiskLane, Job>,
    next_tick: Time,
    ticks_since_sync: u32,
    /// An operation has failed since the last probe began.
    has_error: bool,
    last_read: Option<Key>,
    /// How many probes in a row have spoken against the present verdict.
    contrary: u32,
    has_failed: bool,
}

struct Job {
    ticks: u32,
    syncs: bool,
}

impl DiskWatch {
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn started(&mut self, job: &DiskJob) {
        let is_sync = |op: &DiskOp| matches!(op, DiskOp::Sync(_) | DiskOp::SyncLastWrite(_));
        let syncs = job.ops.iter().any(is_sync);
        self.jobs.insert(job.lane, Job { ticks: 0, syncs });
    }

    pub fn finished(&mut self, now: Time, done: &DiskDone, timing: Timing) {
        let syncs = self.jobs.remove(&done.lane).is_some_and(|job| job.syncs);
        let has_error = done.results.iter().any(is_fault);
        self.has_error |= has_error;
        if syncs && !has_error {
            self.ticks_since_sync = 0;
        }
        if done.lane != DiskLane::Probe {
            return;
        }
        if has_error == self.has_failed {
            self.contrary = 0;
            return;
        }
        self.contrary += 1;
        if self.contrary == PROBES_IN_A_ROW {
            self.conclude(has_error);
        } else if has_error {
            self.next_tick = self.next_tick.min(now + timing.retry());
        }
    }

    /// When to call [`poll`](Self::poll).
    pub fn due(&self) -> Time {
        self.next_tick
    }

    /// Returns a probe, if one is to be started.
    pub fn poll(&mut self, now: Time, timing: Timing, catalog: &Catalog) -> Option<DiskJob> {
        if now < self.next_tick {
            return None;
        }
        self.next_tick = now + timing.disk_watch();
        self.ticks_since_sync = self.ticks_since_sync.saturating_add(1);
        self.jobs.values_mut().for_each(|job| job.ticks += 1);
        let is_hung = |(&lane, job): (&DiskLane, &Job)| match lane {
            DiskLane::Probe => job.ticks >= PROBE_HUNG_TICKS,
            _ => job.ticks >= JOB_HUNG_TICKS,
        };
        if self.jobs.iter().any(is_hung) {
            self.conclude(true);
        } else if !self.jobs.contains_key(&DiskLane::Probe) && self.wants_probe(catalog) {
            let job = self.probe(catalog);
            self.started(&job);
            return Some(job);
        }
        None
    }

    fn wants_probe(&self, catalog: &Catalog) -> bool {
        let is_quiet = self.ticks_since_sync >= QUIET_TICKS && catalog.len() > 0;
        let is_waiting = self.jobs.values().any(|job| job.ticks >= QUIET_TICKS);
        self.has_failed || self.has_error || is_quiet || is_waiting
    }

    fn probe(&mut self, catalog: &Catalog) -> DiskJob {
        self.has_error = false;
        let file = FileName::from(FILE);
        let mut ops = vec![DiskOp::Create(file.clone()), DiskOp::StopOnFailure];
        ops.push(DiskOp::Write {
            file: file.clone(),
            offset: 0,
            bytes: Bytes::from_static(b"\n"),
        });
        ops.push(DiskOp::Sync(file.clone()));
        // Each probe reads another replica, so that one bad file cannot condemn the disk.
        self.last_read = catalog.after(self.last_read);
        let is_sound = |key: &Key| {
            let stored = catalog.get(*key);
            stored.is_some_and(|it| it.replica().is_some() && !it.is_damaged())
        };
        let read = |file| DiskOp::Read {
            file,
            offset: 0,
            length: BLOCKS_BYTES,
        };
        match self.last_read.filter(is_sound) {
            Some(key) => ops.extend([DiskOp::Delete(file), read(key.file_name())]),
            // A disk that cannot read soon has no sound replica, and must not pass for that.
            None => ops.extend([read(file.clone()), DiskOp::Delete(file)]),
        }
        let lane = DiskLane::Probe;
        DiskJob { lane, ops }
    }

    fn conclude(&mut self, has_failed: bool) {
        let has_failed = has_failed && !Mutant::DisksNeverFail.is_on();
        if has_failed && !self.has_failed {
            Mark::DiskFailed.hit();
            tracing::error!("the disk has failed; masters will make its replicas anew elsewhere");
        } else if self.has_failed && !has_failed {
            tracing::warn!("the disk works again");
        }
        (self.has_failed, self.contrary) = (has_failed, 0);
    }
}

/// A full disk still has its replicas, and an operation that was not tried says nothing.
fn is_fault(result: &DiskResult) -> bool {
    use ErrorKind::{Interrupted, QuotaExceeded, StorageFull};
    !matches!(
        result,
        Ok(_) | Err(StorageFull | QuotaExceeded | Interrupted)
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, catalog_of, head};
    use scatterback_protocol::disk::{self, DiskValue};
    use scatterback_protocol::machine::Outbox;

    /// Runs an otherwise idle disk over these milliseconds. Each probe takes `took_ms`.
    fn run(
        watch: &mut DiskWatch,
        span: std::ops::Range<u64>,
        took_ms: u64,
        error: impl Fn(&DiskOp) -> Option<ErrorKind>,
    ) -> Vec<bool> {
        let catalog = catalog_of(&[head(1), head(2)]);
        run_on(&catalog, watch, span, took_ms, error)
    }

    fn run_on(
        catalog: &Catalog,
        watch: &mut DiskWatch,
        span: std::ops::Range<u64>,
        took_ms: u64,
        error: impl Fn(&DiskOp) -> Option<ErrorKind>,
    ) -> Vec<bool> {
        let timing = Timing::default();
        let (mut out, mut began, mut verdicts) = (Outbox::default(), 0, vec![watch.has_failed()]);
        for ms in span.step_by(10) {
            if out.disk.is_empty() {
                began = ms;
            }
            out.disk.extend(watch.poll(at(ms), timing, catalog));
            if let Some(DiskJob { lane, ops }) = out.disk.pop_if(|_| ms >= began + took_ms) {
                let results = disk::run(&ops, |op| error(op).map_or(Ok(DiskValue::Done), Err));
                watch.finished(at(ms), &DiskDone { lane, results }, timing);
            }
            verdicts.push(watch.has_failed());
        }
        verdicts.dedup();
        verdicts
    }

    #[test]
    fn a_disk_that_is_slow_or_full_or_has_one_bad_file_has_not_failed() {
        let new = DiskWatch::default;
        assert_eq!(run(&mut new(), 0..60_000, 3500, |_| None), [false]);
        let full = |_: &DiskOp| Some(ErrorKind::StorageFull);
        assert_eq!(run(&mut new(), 0..60_000, 0, full), [false]);
        let one_bad_file = |op: &DiskOp| match op {
            DiskOp::Read { file, .. } if *file == head(1).file_name() => Some(ErrorKind::Other),
            _ => None,
        };
        assert_eq!(run(&mut new(), 0..60_000, 0, one_bad_file), [false]);
    }

    #[test]
    fn a_disk_fails_if_its_syncs_or_its_reads_do_and_works_again_when_they_do() {
        let syncs = |op: &DiskOp| matches!(op, DiskOp::Sync(_));
        let reads = |op: &DiskOp| matches!(op, DiskOp::Read { .. });
        for fails in [syncs, reads] {
            let mut watch = DiskWatch::default();
            let error = |op: &DiskOp| fails(op).then_some(ErrorKind::Other);
            assert_eq!(run(&mut watch, 0..3000, 0, error), [false, true]);
            assert_eq!(run(&mut watch, 3000..9000, 0, |_| None), [true, false]);
        }
    }

    /// Masters free the replicas on a failed disk, and the scrubber condemns those that stay.
    #[test]
    fn a_disk_that_cannot_read_does_not_work_again_for_having_no_replica_to_read() {
        let reads = |op: &DiskOp| matches!(op, DiskOp::Read { .. }).then_some(ErrorKind::Other);
        let mut damaged = catalog_of(&[head(1)]);
        damaged.mark_damaged(head(1));
        for catalog in [Catalog::default(), damaged] {
            let watch = &mut DiskWatch::default();
            assert_eq!(run(watch, 0..3000, 0, reads), [false, true]);
            assert_eq!(run_on(&catalog, watch, 3000..9000, 0, reads), [true]);
            let mended = run_on(&catalog, watch, 9000..15_000, 0, |_| None);
            assert_eq!(mended, [true, false]);
        }
    }

    #[test]
    fn a_probe_or_any_other_job_that_does_not_end_is_a_failure() {
        let hung = run(&mut DiskWatch::default(), 0..8000, 9000, |_| None);
        assert_eq!(hung, [false, true]);
        let (mut watch, lane, ops) = (DiskWatch::default(), DiskLane::Read, Vec::new());
        watch.started(&DiskJob { lane, ops });
        assert_eq!(run(&mut watch, 0..30_000, 0, |_| None), [false]);
        assert_eq!(run(&mut watch, 30_000..90_000, 0, |_| None), [false, true]);
    }

    #[test]
    fn a_pause_of_the_process_is_not_held_against_the_disk() {
        let mut watch = DiskWatch::default();
        run(&mut watch, 0..2000, 9000, |_| None);
        assert!(watch.jobs.contains_key(&DiskLane::Probe));
        assert_eq!(run(&mut watch, 99_000..99_100, 0, |_| None), [false]);
    }
}
