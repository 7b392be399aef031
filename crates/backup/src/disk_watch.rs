//! Deciding whether the disk has failed (rule: replicas-are-rechecked).
//!
//! One error may be about one file, and a long job may only be a large one. So those merely lead to
//! a *probe*: a tiny file is made, synced and deleted, and a replica is read,
//! on a lane of its own. A disk that has synced nothing for a while is probed too. The disk has failed
//! if several probes in a row do, or if one does not end. A disk that is slow or full
//! still passes them. One that fails them now and then has failed too, and the more often it
//! *relapses*, the more probes it must pass to count again.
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
use std::time::Duration;

const FILE: &str = "probe";
/// A probe is due when no sync has succeeded for this many ticks, or a job has taken as long.
const QUIET_TICKS: u32 = 3;
const PROBE_HUNG_TICKS: u32 = 6;
/// One lane can hang while the rest of the disk works.
const JOB_HUNG_TICKS: u32 = 40;
/// So many probes in a row change the verdict, either way.
const PROBES_IN_A_ROW: u32 = 4;
/// About as many as a write to a dead master's key waits for, one after the other, with a margin.
const SYNCS_PER_RECOVERY: u32 = 16;
/// So many relapses are a failure.
const RELAPSES_MAX: usize = 4;
/// They are forgotten after so many good probes in a row. No disk needs more to count again.
const PROBES_TO_FORGET: u32 = 64;
/// A disk that a crowd shares can be busy for many seconds. Probes add to that, and the copies that follow a verdict
/// go to the same disk. So its ticks are this many times as long (journal/crowded-machine.md).
const CROWDED_TICK: u32 = 8;

#[derive(Default)]
pub struct DiskWatch {
    pub is_crowded: bool,
    jobs: BTreeMap<DiskLane, Job>,
    next_tick: Time,
    ticks_since_sync: u32,
    /// How long jobs that worked have lately taken. A disk that is slow gets more time, and fewer
    /// probes while it is busy, which would only make it slower. One quick job ends that.
    slow_ticks: u32,
    /// What each sync of the last such job took.
    sync_time: Duration,
    /// An operation has failed since the last probe began.
    has_error: bool,
    last_read: Option<Key>,
    /// Where in the last probe that replica was read, if it was.
    replica_read_at: Option<usize>,
    /// How many probes in a row have failed, or have passed.
    failed: u32,
    passed: u32,
    /// Each probe that has failed after one that passed, with the replica if only that was to blame.
    /// A replica is listed once, so that one bad file cannot condemn the disk.
    relapses: Vec<Option<Key>>,
    has_failed: bool,
}

struct Job {
    ticks: u32,
    began: Time,
    syncs: u32,
}

impl DiskWatch {
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// How long chores that can wait should leave the disk to a recovery. On a quick disk they are
    /// in nobody's way.
    pub fn time_for_recovery(&self, timing: Timing) -> Duration {
        let excess = self.sync_time.saturating_sub(timing.slow_sync());
        (excess * SYNCS_PER_RECOVERY).min(timing.checkpoint())
    }

    pub fn started(&mut self, now: Time, job: &DiskJob) {
        let is_sync = |op: &DiskOp| matches!(op, DiskOp::Sync(_) | DiskOp::SyncLastWrite(_));
        let syncs = job.ops.iter().filter(|op| is_sync(op)).count() as u32;
        let (ticks, began) = (0, now);
        self.jobs.insert(
            job.lane,
            Job {
                ticks,
                began,
                syncs,
            },
        );
    }

    pub fn finished(&mut self, now: Time, done: &DiskDone, timing: Timing) {
        let job = self.jobs.remove(&done.lane);
        let has_error = done.results.iter().any(is_fault);
        self.has_error |= has_error;
        if let Some(job) = job.filter(|job| job.syncs > 0 && !has_error) {
            self.sync_time = (now - job.began) / job.syncs;
            self.ticks_since_sync = 0;
            // A tick can fall into the quickest job. By default, a slow one takes over a second.
            let is_slow = now - job.began > timing.disk_watch() * 5 / 4 && !self.has_failed;
            let ticks = if is_slow { job.ticks } else { 0 };
            self.slow_ticks = match self.sync_time <= timing.slow_sync() {
                true => ticks,
                false => ticks.max(self.slow_ticks.saturating_sub(1)),
            };
        }
        if done.lane != DiskLane::Probe {
            return;
        }
        if !has_error {
            (self.failed, self.passed) = (0, self.passed.saturating_add(1));
            if self.passed >= PROBES_IN_A_ROW * (self.relapses.len() as u32).max(1) {
                self.conclude(false);
            }
            if self.passed >= PROBES_TO_FORGET {
                self.relapses.clear();
            }
            return;
        }
        let fault_at = done.results.iter().position(is_fault);
        let replica = self.last_read.filter(|_| fault_at == self.replica_read_at);
        // The replica may have been freed while the probe was syncing.
        let is_gone = |at: usize| matches!(done.results[at], Err(ErrorKind::NotFound));
        let may_be_freed = replica.is_some() && fault_at.is_some_and(is_gone);
        if self.failed == 0
            && !may_be_freed
            && (replica.is_none() || !self.relapses.contains(&replica))
            && PROBES_IN_A_ROW * (self.relapses.len() as u32) < PROBES_TO_FORGET
        {
            self.relapses.push(replica);
        }
        self.failed = self.failed.saturating_add(1);
        // Masters free a failed disk's replicas just as it mends, so that must not undo its good probes.
        let is_to_blame = !may_be_freed || self.failed >= PROBES_IN_A_ROW;
        if is_to_blame {
            self.passed = 0;
        }
        if is_to_blame && (self.failed >= PROBES_IN_A_ROW || self.relapses.len() >= RELAPSES_MAX) {
            self.conclude(true);
        } else if !self.has_failed || !is_to_blame {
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
        self.next_tick = now + timing.disk_watch() * if self.is_crowded { CROWDED_TICK } else { 1 };
        self.ticks_since_sync = self.ticks_since_sync.saturating_add(1);
        self.jobs.values_mut().for_each(|job| job.ticks += 1);
        let is_hung = |(&lane, job): (&DiskLane, &Job)| {
            // A probe that waits behind syncs which end is not hung.
            let stalled = job.ticks.min(self.ticks_since_sync);
            lane == DiskLane::Probe && stalled >= PROBE_HUNG_TICKS + 2 * self.slow_ticks
                || job.ticks >= JOB_HUNG_TICKS
        };
        if self.jobs.iter().any(is_hung) {
            self.passed = 0;
            self.conclude(true);
        } else if !self.jobs.contains_key(&DiskLane::Probe) && self.wants_probe(catalog) {
            let job = self.probe(catalog);
            self.started(now, &job);
            return Some(job);
        }
        None
    }

    fn wants_probe(&self, catalog: &Catalog) -> bool {
        let is_busy = !self.jobs.is_empty();
        let quiet_ticks = QUIET_TICKS + if is_busy { 2 * self.slow_ticks } else { 0 };
        let is_quiet = self.ticks_since_sync >= quiet_ticks && catalog.len() > 0;
        let is_waiting = self.jobs.values().any(|job| job.ticks >= quiet_ticks);
        let is_suspect = self.has_failed || self.has_error || !self.relapses.is_empty();
        is_suspect || is_quiet || is_waiting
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
        let replica = self.last_read.filter(is_sound);
        self.replica_read_at = replica.map(|_| ops.len() + 1);
        match replica {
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
        self.has_failed = has_failed;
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
    fn a_quick_job_across_a_tick_earns_a_hung_disk_no_time() {
        let (mut watch, timing, lane) = (DiskWatch::default(), Timing::default(), DiskLane::Head);
        let ops = vec![DiskOp::Sync(head(1).file_name())];
        let results = vec![Ok(DiskValue::Done)];
        watch.started(at(0), &DiskJob { lane, ops });
        watch.poll(at(0), timing, &catalog_of(&[]));
        watch.finished(at(1), &DiskDone { lane, results }, timing);
        assert_eq!(run(&mut watch, 10..8000, 60_000, |_| None), [false, true]);
    }

    /// The job spans two ticks. The disk then hangs, and is watched for 9 s.
    #[test]
    fn only_a_job_of_over_a_second_earns_a_hung_disk_time() {
        for (took_ms, verdicts) in [(990, &[false, true][..]), (1010, &[false])] {
            let (mut watch, timing) = (DiskWatch::default(), Timing::default());
            let (lane, ops) = (DiskLane::Head, vec![DiskOp::Sync(head(1).file_name())]);
            let results = vec![Ok(DiskValue::Done)];
            watch.started(at(0), &DiskJob { lane, ops });
            run(&mut watch, 0..took_ms, 0, |_| None);
            watch.finished(at(took_ms), &DiskDone { lane, results }, timing);
            let hang = took_ms..took_ms + 9000;
            assert_eq!(run(&mut watch, hang, 60_000, |_| None), verdicts);
        }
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

    #[test]
    fn a_disk_that_fails_some_of_its_syncs_does_not_count_in_between() {
        for (seed, odds) in (0..30).zip([2, 3, 4].into_iter().cycle()) {
            let rng = std::cell::RefCell::new(fastrand::Rng::with_seed(seed));
            let some = |op: &DiskOp| {
                let fails = matches!(op, DiskOp::Sync(_)) && rng.borrow_mut().u32(..odds) == 0;
                fails.then_some(ErrorKind::Other)
            };
            let watch = &mut DiskWatch::default();
            run(watch, 0..120_000, 0, some);
            assert_eq!(run(watch, 120_000..720_000, 0, some), [true], "{seed}");
            assert_eq!(run(watch, 720_000..780_000, 0, |_| None), [true, false]);
        }
    }

    #[test]
    #[should_panic(expected = "a disk that keeps failing counts")]
    fn limit_a_disk_that_fails_one_sync_in_a_hundred_counts_as_a_copy() {
        let syncs = std::cell::Cell::new(0);
        let every_hundredth = |op: &DiskOp| {
            let sync = matches!(op, DiskOp::Sync(_)).then(|| syncs.replace(syncs.get() + 1));
            (sync? % 100 == 0).then_some(ErrorKind::Other)
        };
        let verdicts = run(&mut DiskWatch::default(), 0..3_600_000, 0, every_hundredth);
        assert!(syncs.get() > 1000);
        assert!(verdicts.contains(&true), "a disk that keeps failing counts");
    }

    #[test]
    fn brief_errors_of_a_busy_disk_do_not_keep_it_out() {
        let (mut watch, lane) = (DiskWatch::default(), DiskLane::Head);
        for ms in 1..=30_000 {
            let ops = vec![DiskOp::Sync(head(1).file_name())];
            let result = (ms % 3000 != 0).then_some(DiskValue::Done);
            let results = vec![result.ok_or(ErrorKind::Other)];
            watch.started(at(ms), &DiskJob { lane, ops });
            watch.finished(at(ms), &DiskDone { lane, results }, Timing::default());
        }
        run(&mut watch, 30_000..40_000, 0, |_| None);
        assert!(!watch.has_failed());
    }

    /// A probe chooses its replica before its sync, and reads it afterwards.
    #[test]
    fn replicas_that_are_freed_during_probes_do_not_condemn_the_disk() {
        let catalog = catalog_of(&Vec::from_iter((1..=100).map(head)));
        let reads = std::cell::Cell::new(0);
        let every_tenth = |op: &DiskOp| {
            let read = matches!(op, DiskOp::Read { .. }).then(|| reads.replace(reads.get() + 1));
            (read? % 10 == 0).then_some(ErrorKind::NotFound)
        };
        let watch = &mut DiskWatch::default();
        assert_eq!(run_on(&catalog, watch, 0..120_000, 0, every_tenth), [false]);
        let all = |op: &DiskOp| matches!(op, DiskOp::Read { .. }).then_some(ErrorKind::NotFound);
        let verdicts = run_on(&catalog, watch, 120_000..130_000, 0, all);
        assert_eq!(verdicts, [false, true]);
    }

    #[test]
    fn nor_do_they_keep_a_disk_that_has_mended_from_counting_again() {
        let watch = &mut DiskWatch::default();
        assert_eq!(run(watch, 0..8000, 9000, |_| None), [false, true]);
        let (lane, results) = (DiskLane::Probe, vec![Ok(DiskValue::Done)]);
        watch.finished(at(8000), &DiskDone { lane, results }, Timing::default());
        let reads = std::cell::Cell::new(0);
        let every_other = |op: &DiskOp| {
            let read = matches!(op, DiskOp::Read { .. }).then(|| reads.replace(reads.get() + 1));
            (read? % 2 == 0).then_some(ErrorKind::NotFound)
        };
        assert_eq!(run(watch, 8000..12_000, 0, every_other), [true, false]);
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
        watch.started(at(0), &DiskJob { lane, ops });
        assert_eq!(run(&mut watch, 0..30_000, 0, |_| None), [false]);
        assert_eq!(run(&mut watch, 30_000..90_000, 0, |_| None), [false, true]);
    }

    #[test]
    fn a_disk_that_a_crowd_shares_may_be_busy_for_longer() {
        for (took_ms, verdicts) in [(20_000, &[false][..]), (90_000, &[false, true])] {
            let mut watch = DiskWatch {
                is_crowded: true,
                ..DiskWatch::default()
            };
            assert_eq!(run(&mut watch, 0..60_000, took_ms, |_| None), verdicts);
        }
    }

    #[test]
    fn a_disk_that_has_become_slow_gets_longer_for_its_probes() {
        let watch = &mut DiskWatch::default();
        assert_eq!(run(watch, 0..7000, 3500, |_| None), [false]);
        assert_eq!(run(watch, 7000..90_000, 7000, |_| None), [false]);
    }

    #[test]
    fn a_stall_that_has_passed_does_not_put_off_the_verdict_on_an_idle_disk() {
        for (took_ms, error, within_ms) in [(0, Some(ErrorKind::Other), 4000), (60_000, None, 9000)]
        {
            let watch = &mut DiskWatch::default();
            assert_eq!(run(watch, 0..6000, 4200, |_| None), [false]);
            assert_eq!(run(watch, 6000..10_000, 0, |_| None), [false]);
            let verdicts = run(watch, 10_000..10_000 + within_ms, took_ms, |_| error);
            assert_eq!(verdicts, [false, true], "{error:?}");
        }
    }

    #[test]
    fn a_probe_is_not_hung_while_other_syncs_end() {
        let (mut watch, timing) = (DiskWatch::default(), Timing::default());
        let catalog = catalog_of(&[head(1)]);
        let probe = watch.probe(&catalog);
        watch.started(at(0), &probe);
        let (lane, ops) = (DiskLane::Head, vec![DiskOp::Sync(head(1).file_name())]);
        let (job, results) = (DiskJob { lane, ops }, vec![Ok(DiskValue::Done)]);
        let done = DiskDone { lane, results };
        for now in (0..20_000).step_by(100).map(at) {
            watch.started(now, &job);
            watch.finished(now, &done, timing);
            watch.poll(now, timing, &catalog);
        }
        assert!(!watch.has_failed());
        assert_eq!(run(&mut watch, 20_000..29_000, 0, |_| None), [false, true]);
    }

    #[test]
    fn a_pause_of_the_process_is_not_held_against_the_disk() {
        let mut watch = DiskWatch::default();
        run(&mut watch, 0..2000, 9000, |_| None);
        assert!(watch.jobs.contains_key(&DiskLane::Probe));
        assert_eq!(run(&mut watch, 99_000..99_100, 0, |_| None), [false]);
    }
}
