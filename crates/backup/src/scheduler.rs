//! The disk scheduler (rule: heads-go-first): it decides whose job goes next, and charges each job
//! to the disk limit.
//!
//! The scheduler keeps a model of the disk, on which a job takes its bytes divided by the rate,
//! plus its seeks. Whether the page cache could have served the job makes no difference. A job may
//! start when the modelled disk is free, and there are four rules for who gets it:
//!
//! - Clients wait for heads and look-ups, so those may start a little before the disk is free, and
//!   in practice never wait for another class's chunk.
//! - Heads come first, but leave the other classes a tenth of the disk's time. A head's seeks count
//!   for more than its bytes, because heads that wait make fewer seeks for the same bytes.
//! - The copy of a dead log's end counts as a head, and shares the heads' time equally with them.
//!   It is one segment at most, and all of that log's keys wait for it.
//! - The other classes share what is left by weight (start-time fair queueing), so none starves.
//!
//! A real disk can also fill up below its limit, when others use it or it takes long over a
//! deletion. So the scheduler also keeps the [`Pace`] of copies and deletions.

use crate::catalog::Catalog;
use crate::disk_watch::DiskWatch;
use crate::pace::Pace;
use crate::syncs::Syncs;
use crate::throughput::Throughput;
use scatterback_probes::Mutant;
use scatterback_protocol::disk::{DiskClass, DiskJob, DiskLane, DiskOp, FileName};
use scatterback_protocol::disk::{SECTOR_BYTES, USUAL_WRITE_RATE};
use scatterback_protocol::halves::Charged;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::{Time, Timing};
use std::time::Duration;

/// A disk that has been idle is credited with this much, which forgives a thread that wakes late.
const BURST: Duration = Duration::from_millis(10);
/// What one chunk takes on a disk without seeks, and so how long urgent work can be kept waiting.
const CHUNK_TIME: Duration = Duration::from_micros(2500);
const CHUNKS_PER_BATCH: usize = 4;
const CHUNK_BYTES_MIN: u64 = 4096;
const CHUNK_BYTES_MAX: u64 = 256_000;
/// On a disk with seeks, a chunk is a run that takes as long as this many of them.
const SEEKS_PER_RUN: u32 = 5;
const RUN_BYTES_MAX: u64 = 4 << 20;
/// Heads may have to wait for a scrub's read, so on a slow disk each is to take about this long.
const SCRUB_READ_TIME: Duration = Duration::from_millis(50);
const SCRUB_READ_BYTES_MIN: usize = 16 << 10;
/// Without a limit, classes still share a lane by their bytes, as if the disk had this rate.
const NOMINAL_RATE: u64 = 1_000_000_000;
/// Look-ups come in bursts. One of this length goes ahead of a replay before they share equally.
const LOOKUP_BURST: Duration = Duration::from_millis(100);
/// The copies of ends go before the heads until they are this far ahead, which is one batch.
const ENDS_LEAD: Duration = Duration::from_millis(10);

pub struct Scheduler {
    /// Bytes a second. 0 is no limit.
    rate: u64,
    seek: Duration,
    /// When the modelled disk will have done all that has been started.
    busy_until: Time,
    /// Where the last read or write ended.
    arm: Option<(FileName, u64)>,
    charged: Charged,
    /// As the files got them, without the rounding to sectors that is charged but takes no space.
    bytes_stored: u64,
    queues: [Queue; DiskClass::ALL.len()],
    /// The tag with which the last job other than the heads' was started.
    virtual_time: Duration,
    /// The seconds of the disk's time that the heads owe to the classes that wait.
    heads_owe: f64,
    /// How much more of the disk's time the copies of ends have had than the heads.
    ends_lead: Duration,
    /// When the last read began, and its bytes.
    last_read: (Time, u64),
    /// What the disk reads in [`SCRUB_READ_TIME`], to judge by the last read that has ended.
    scrub_read_bytes: usize,
    syncs: Syncs,
    throughput: Throughput,
    pace: Pace,
    watch: DiskWatch,
}

#[derive(Clone, Copy, Default)]
struct Queue {
    /// Of the classes that wait, the one with the lowest tag goes next.
    tag: Duration,
    /// The class was last turned down, in this turn or the one before.
    is_waiting: bool,
    has_asked_this_turn: bool,
}

impl Scheduler {
    pub fn new(rate: u64, seek: Duration) -> Scheduler {
        Scheduler {
            rate,
            seek,
            busy_until: Time(0),
            arm: None,
            charged: Charged::default(),
            bytes_stored: 0,
            queues: Default::default(),
            virtual_time: Duration::ZERO,
            heads_owe: 0.0,
            ends_lead: Duration::ZERO,
            last_read: (Time(0), 0),
            scrub_read_bytes: 0,
            syncs: Syncs::default(),
            throughput: Throughput::default(),
            pace: Pace::default(),
            watch: DiskWatch::default(),
        }
    }

    pub fn in_crowd(mut self, is_crowded: bool) -> Scheduler {
        self.watch.is_crowded = is_crowded;
        self
    }

    pub fn rate(&self) -> u64 {
        self.rate
    }

    pub fn charged(&self) -> Charged {
        self.charged
    }

    pub fn bytes_stored(&self) -> u64 {
        self.bytes_stored
    }

    pub fn syncs(&self) -> Syncs {
        self.syncs
    }

    /// The lower of the limit and of what the disk has shown, if that is less than is usual.
    pub fn write_rate(&self, now: Time) -> Option<u32> {
        let limit = (self.rate > 0).then_some(self.rate);
        let lowest = limit.into_iter().chain(self.throughput.rate(now)).min()?;
        u32::try_from(lowest)
            .ok()
            .filter(|&it| it < USUAL_WRITE_RATE)
    }

    /// Work that is under way is finished at the higher rate. One chunk at a mistyped rate could
    /// otherwise stop the disk for hours.
    pub fn set_rate(&mut self, now: Time, rate: u64) {
        let left = self.busy_until - now;
        self.busy_until = match rate {
            0 => now,
            _ => now + left.mul_f64(self.rate.min(rate) as f64 / rate as f64),
        };
        (self.queues, self.ends_lead) = Default::default();
        (self.rate, self.heads_owe, self.virtual_time) = (rate, 0.0, Duration::ZERO);
    }

    /// The most that one job should move. A job of several reads or writes counts
    /// [`seek_bytes`](Self::seek_bytes) more for each.
    pub fn chunk_bytes(&self) -> usize {
        let chunk = match self.rate {
            0 => CHUNK_BYTES_MAX,
            _ => self.bytes_in(CHUNK_TIME),
        };
        let run = self.bytes_in(self.seek * SEEKS_PER_RUN).min(RUN_BYTES_MAX);
        chunk.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX).max(run) as usize
    }

    /// The same for a routine scrub. A disk may be far slower than its limit says, if it has one.
    pub fn scrub_chunk_bytes(&self) -> usize {
        match self.seek.is_zero() {
            true => (self.chunk_bytes()).min(self.scrub_read_bytes.max(SCRUB_READ_BYTES_MIN)),
            false => self.chunk_bytes(),
        }
    }

    /// The same for the heads. Each of their jobs ends with a sync, which on a busy device takes
    /// longer than a chunk does, so a master's throughput is in proportion to this.
    pub fn batch_bytes(&self) -> usize {
        match self.seek.is_zero() {
            true => self.chunk_bytes() * CHUNKS_PER_BATCH,
            false => self.chunk_bytes(),
        }
    }

    /// The bytes that the disk could move in the time of one seek.
    pub fn seek_bytes(&self) -> usize {
        self.bytes_in(self.seek) as usize
    }

    /// Says whether one job of this class may start now, or else when to ask again. Whoever is
    /// turned down keeps its place by asking in every turn.
    pub fn admit(&mut self, now: Time, class: DiskClass) -> Result<(), Time> {
        self.pick(now, [class]).map(drop)
    }

    /// The same for a lane that has work of several classes: says which of them may start a job.
    pub fn pick(
        &mut self,
        now: Time,
        classes: impl IntoIterator<Item = DiskClass>,
    ) -> Result<DiskClass, Time> {
        let mut first: Option<DiskClass> = None;
        for class in classes {
            self.join_queue(class);
            if first.is_none_or(|first| self.goes_before(class, first)) {
                first = Some(class);
            }
        }
        let class = first.ok_or(Time::NEVER)?;
        if self.rate == 0 && self.seek.is_zero() {
            return Ok(class);
        }
        let rivals = self
            .waiting()
            .filter(|&other| self.goes_before(other, class));
        match rivals.map(|rival| self.free_for(rival)).max() {
            Some(rivals_go_at) => Err(rivals_go_at.max(self.free_for(class)).max(now)),
            None if now < self.free_for(class) => Err(self.free_for(class)),
            None => Ok(class),
        }
    }

    /// The only way to the disk, but for the few bytes of a probe, which must wait for nothing.
    pub fn start(
        &mut self,
        now: Time,
        class: DiskClass,
        lane: DiskLane,
        ops: Vec<DiskOp>,
        out: &mut Outbox,
    ) {
        let (bytes, seeks) = self.count(&ops);
        let rate = if self.rate == 0 {
            NOMINAL_RATE
        } else {
            self.rate
        };
        let transfer = Duration::from_secs_f64(bytes as f64 / rate as f64);
        let seeking = self.seek * seeks;
        if !Mutant::IgnoreDiskLimit.is_on() {
            let idle_since = Time(now.0.saturating_sub(BURST.as_nanos() as u64));
            let limited = if self.rate == 0 {
                Duration::ZERO
            } else {
                transfer
            };
            self.busy_until = self.busy_until.max(idle_since) + limited + seeking;
        }
        self.share_out(class, transfer, seeking);
        match lane {
            DiskLane::Head => self.syncs.begin(now),
            DiskLane::LargeWrites => self.throughput.begin(now, bytes),
            DiskLane::Background => self.pace.background_starts(now),
            DiskLane::Read => self.last_read = (now, bytes),
            _ => {}
        }
        let job = DiskJob { lane, ops };
        self.watch.started(now, &job);
        out.disk.push(job);
    }

    /// Called at the end of each turn. A class that no longer asks loses its place, and then the
    /// others should ask again at the time that this returns.
    pub fn end_turn(&mut self, now: Time) -> Time {
        let mut one_has_left = false;
        for queue in &mut self.queues {
            if !std::mem::take(&mut queue.has_asked_this_turn) {
                one_has_left |= std::mem::take(&mut queue.is_waiting);
            }
        }
        if one_has_left && self.waiting().next().is_some() {
            now
        } else {
            Time::NEVER
        }
    }

    /// A job on this lane has ended.
    pub fn finished(&mut self, now: Time, lane: DiskLane) {
        match lane {
            DiskLane::Head => self.pace.heads_written(now, self.syncs.end(now)),
            DiskLane::LargeWrites => self.throughput.end(now),
            DiskLane::Read => {
                let (began, bytes) = self.last_read;
                let reads = SCRUB_READ_TIME.div_duration_f64(now - began);
                self.scrub_read_bytes = (bytes as f64 * reads) as usize;
            }
            _ => {}
        }
    }

    pub fn pace(&mut self) -> &mut Pace {
        &mut self.pace
    }

    pub fn watch(&mut self) -> &mut DiskWatch {
        &mut self.watch
    }

    /// Starts a probe if one is due, and returns when to be called again.
    pub fn probe(
        &mut self,
        now: Time,
        timing: Timing,
        catalog: &Catalog,
        out: &mut Outbox,
    ) -> Time {
        if let Some(job) = self.watch.poll(now, timing, catalog) {
            self.count(&job.ops);
            out.disk.push(job);
        }
        self.watch.due()
    }

    pub fn has_disk_failed(&self) -> bool {
        self.watch.has_failed()
    }

    fn waiting(&self) -> impl Iterator<Item = DiskClass> {
        let is_waiting = |&class: &DiskClass| self.queues[class as usize].is_waiting;
        DiskClass::ALL.into_iter().filter(is_waiting)
    }

    /// A class that has been idle has not saved up a share.
    fn join_queue(&mut self, class: DiskClass) {
        let credit = match class {
            DiskClass::Lookup => LOOKUP_BURST * stride(class),
            _ => Duration::ZERO,
        };
        let queue = &mut self.queues[class as usize];
        if !queue.is_waiting {
            queue.tag = queue.tag.max(self.virtual_time.saturating_sub(credit));
        }
        (queue.is_waiting, queue.has_asked_this_turn) = (true, true);
    }

    fn goes_before(&self, one: DiskClass, other: DiskClass) -> bool {
        let heads_go_first = self.heads_owe < CHUNK_TIME.as_secs_f64();
        let ends_go_first = self.ends_lead < ENDS_LEAD;
        let place = |class: DiskClass| {
            let tag = match class {
                DiskClass::Head | DiskClass::End if heads_go_first => Duration::ZERO,
                DiskClass::Head | DiskClass::End => Duration::MAX,
                _ => self.queues[class as usize].tag,
            };
            (tag, class != DiskClass::End || !ends_go_first, class)
        };
        place(one) < place(other)
    }

    fn free_for(&self, class: DiskClass) -> Time {
        let head_start = match class {
            DiskClass::Head => CHUNK_TIME * 4,
            // A copy has one chunk under way at a time, so it must not wait out each batch.
            DiskClass::End => CHUNK_TIME * 8,
            // The heads now wait for this job, so it must not first wait out their own head start.
            _ if self.heads_owe >= CHUNK_TIME.as_secs_f64() => CHUNK_TIME * 4,
            DiskClass::Lookup => CHUNK_TIME * 2,
            _ => Duration::ZERO,
        };
        Time(
            self.busy_until
                .0
                .saturating_sub(head_start.as_nanos() as u64),
        )
    }

    fn share_out(&mut self, class: DiskClass, transfer: Duration, seeking: Duration) {
        let took = transfer + seeking;
        match class {
            DiskClass::Head => self.ends_lead = self.ends_lead.saturating_sub(took),
            // What they get while no head is written is not held against them for long.
            DiskClass::End => self.ends_lead = self.ends_lead.min(ENDS_LEAD * 2) + took,
            _ => {}
        }
        let queue = &mut self.queues[class as usize];
        queue.is_waiting = false;
        if class > DiskClass::End {
            self.virtual_time = self.virtual_time.max(queue.tag);
            queue.tag += took * stride(class);
            self.heads_owe = (self.heads_owe - took.as_secs_f64()).max(-took.as_secs_f64());
        } else if self.waiting().any(|other| other > DiskClass::End) {
            // Never more than one run for their seeks, since a change of head waits several times.
            let for_seeks = (seeking * 2).min(self.seek * (SEEKS_PER_RUN + 1));
            self.heads_owe += (transfer / 8 + for_seeks).as_secs_f64();
        }
    }

    /// Adds a job to the totals, and returns its bytes and seeks.
    fn count(&mut self, ops: &[DiskOp]) -> (u64, u32) {
        let (mut bytes, mut seeks) = (0, 0);
        for (index, op) in ops.iter().enumerate() {
            let (file, offset, length, is_read) = match op {
                DiskOp::Read {
                    file,
                    offset,
                    length,
                } => (file, *offset, *length as u64, true),
                DiskOp::Write {
                    file,
                    offset,
                    bytes,
                } => (file, *offset, bytes.len() as u64, false),
                _ => continue,
            };
            let moved = match ops.get(index + 1) {
                // A journal's record is so small that the sectors which it touches are much more.
                Some(DiskOp::SyncLastWrite(_)) => {
                    let sector = SECTOR_BYTES as u64;
                    (offset % sector + length).next_multiple_of(sector)
                }
                _ => length,
            };
            bytes += moved;
            if is_read {
                self.charged.bytes_read += moved;
            } else {
                self.charged.bytes_written += moved;
                self.bytes_stored += length;
            }
            if !self.seek.is_zero() {
                let last = self.arm.replace((file.clone(), offset + length));
                if last.is_none_or(|(last_file, end)| last_file != *file || end != offset) {
                    seeks += 1;
                    self.charged.seeks += 1;
                    self.charged.read_seeks += u64::from(is_read);
                }
            }
        }
        (bytes, seeks)
    }

    fn bytes_in(&self, time: Duration) -> u64 {
        (self.rate as f64 * time.as_secs_f64()) as u64
    }
}

/// The inverse of a class's weight. While a replay runs, all that is below it gets 2% of the disk.
fn stride(class: DiskClass) -> u32 {
    match class {
        DiskClass::Head | DiskClass::End | DiskClass::Lookup | DiskClass::Replay => 1,
        DiskClass::Repair => 64,
        DiskClass::Copy => 256,
        DiskClass::Background => 512,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use DiskClass::{Background, Copy, End, Head, Lookup, Repair, Replay};

    const RATE: u64 = 100_000_000;
    const SEEK: Duration = Duration::from_millis(8);

    fn read(file: &str, offset: u64, length: usize) -> DiskOp {
        DiskOp::Read {
            file: file.into(),
            offset,
            length,
        }
    }

    fn start(scheduler: &mut Scheduler, now: Time, class: DiskClass, ops: Vec<DiskOp>) {
        scheduler.start(now, class, DiskLane::Read, ops, &mut Outbox::default());
    }

    /// The megabytes a second that each class gets, if each has a lane and a file of its own, and
    /// always wants another job of so many bytes. The scheduler is asked only when it says.
    fn shares<const N: usize>(seek: Duration, jobs: [(DiskClass, usize); N]) -> [f64; N] {
        let (mut scheduler, mut moved) = (Scheduler::new(RATE, seek), [0; N]);
        let (mut now, seconds) = (Time(0), 20);
        while now < Time(0) + Duration::from_secs(seconds) {
            let mut next = Time::NEVER;
            for (moved, (class, bytes)) in moved.iter_mut().zip(jobs) {
                let bytes = bytes.min(scheduler.chunk_bytes());
                let again_at = scheduler.admit(now, class).err().unwrap_or_else(|| {
                    let job = vec![read(&format!("{class:?}"), *moved, bytes)];
                    start(&mut scheduler, now, class, job);
                    *moved += bytes as u64;
                    now
                });
                next = next.min(again_at);
            }
            now = next.min(scheduler.end_turn(now)) + Duration::from_micros(20);
        }
        moved.map(|bytes| bytes as f64 / 1e6 / seconds as f64)
    }

    fn greedy<const N: usize>(classes: [DiskClass; N]) -> [f64; N] {
        shares(Duration::ZERO, classes.map(|class| (class, usize::MAX)))
    }

    #[test]
    fn one_class_gets_the_whole_rate_and_no_more() {
        for class in DiskClass::ALL {
            assert!((99.0..=100.1).contains(&greedy([class])[0]), "{class:?}");
        }
    }

    #[test]
    fn heads_go_first_but_leave_some_of_the_disk() {
        let [copy, head] = greedy([Copy, Head]);
        assert!(head > 85.0 && copy > 9.0, "{head} {copy}");
        assert!(head + copy <= 100.1);
    }

    #[test]
    fn the_end_of_a_log_shares_equally_with_heads_and_starves_nothing() {
        let [head, end, replay] = greedy([Head, End, Replay]);
        assert!(head > 42.0 && end > 42.0 && replay > 9.0, "{head} {end}");
        let [end, lookup] = greedy([End, Lookup]);
        assert!(end > 85.0 && lookup > 9.0, "{end} {lookup}");
    }

    #[test]
    fn a_replay_has_nearly_all_of_the_disk_but_nothing_starves() {
        let [background, copy, repair, replay] = greedy([Background, Copy, Repair, Replay]);
        assert!(replay > 97.0 && repair > copy && copy > background && background > 0.1);
    }

    #[test]
    fn look_ups_take_at_most_half_from_a_replay() {
        let [lookup, replay] = greedy([Lookup, Replay]);
        assert!((lookup - 50.0).abs() < 1.0 && (replay - 50.0).abs() < 1.0);
    }

    #[test]
    fn heads_and_look_ups_do_not_wait_for_a_replay() {
        let (mut scheduler, now) = (Scheduler::new(RATE, Duration::ZERO), Time(1 << 30));
        while scheduler.admit(now, Replay).is_ok() {
            let chunk = vec![read("a", 0, scheduler.chunk_bytes())];
            start(&mut scheduler, now, Replay, chunk);
        }
        for class in [Head, Lookup, Lookup, Head] {
            assert_eq!(scheduler.admit(now, class), Ok(()));
            start(&mut scheduler, now, class, vec![read("b", 0, 4096)]);
        }
    }

    #[test]
    fn a_class_that_stops_asking_holds_up_nobody() {
        let mut scheduler = Scheduler::new(RATE, Duration::ZERO);
        start(&mut scheduler, Time(0), Copy, vec![read("a", 0, 100_000)]);
        let now = scheduler.admit(Time(0), Replay).unwrap_err();
        scheduler.end_turn(Time(0));
        assert_eq!(scheduler.admit(now, Copy), Err(now));
        assert_eq!(scheduler.end_turn(now), now);
        assert_eq!(scheduler.admit(now, Copy), Ok(()));
    }

    #[test]
    fn a_seek_is_charged_for_whatever_does_not_start_where_the_last_ended() {
        let mut scheduler = Scheduler::new(RATE, SEEK);
        let write = DiskOp::Write {
            file: "b".into(),
            offset: 0,
            bytes: vec![0; 10].into(),
        };
        let reads = [("a", 0), ("a", 10), ("a", 30), ("b", 40)];
        let mut ops: Vec<_> = reads.map(|(file, at)| read(file, at, 10)).into();
        ops.extend([write, read("b", 10, 10)]);
        start(&mut scheduler, Time(0), Replay, ops);
        let charged = scheduler.charged();
        assert_eq!((charged.seeks, charged.read_seeks), (4, 3));
        assert!(scheduler.admit(Time(0), Replay).unwrap_err() >= Time(0) + SEEK * 4);
    }

    #[test]
    fn a_replay_goes_in_long_runs_between_the_seeks_of_small_jobs() {
        let [_, replay] = shares(SEEK, [(Lookup, 4096), (Replay, usize::MAX)]);
        assert!(replay > 40.0, "{replay}");
    }

    #[test]
    fn raising_a_rate_that_was_far_too_low_takes_effect_at_once() {
        let mut scheduler = Scheduler::new(100, Duration::ZERO);
        start(&mut scheduler, Time(0), Copy, vec![read("a", 0, 4096)]);
        scheduler.set_rate(Time(0), RATE);
        assert_eq!(scheduler.admit(Time(1_000_000), Copy), Ok(()));
    }

    #[test]
    fn a_scrub_reads_less_at_a_time_from_a_disk_that_is_slow_to_read() {
        for (took_ms, expected) in [(1, 256_000), (100, 50_000), (1000, SCRUB_READ_BYTES_MIN)] {
            let (mut scheduler, lane) = (Scheduler::new(0, Duration::ZERO), DiskLane::Read);
            let ops = vec![DiskOp::Read {
                file: "a".into(),
                offset: 0,
                length: 100_000,
            }];
            scheduler.start(
                Time(0),
                DiskClass::Background,
                lane,
                ops,
                &mut Outbox::default(),
            );
            scheduler.finished(Time(0) + Duration::from_millis(took_ms), lane);
            assert!(scheduler.scrub_chunk_bytes().abs_diff(expected) < 1000);
        }
    }
}
