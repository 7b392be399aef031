//! One request's way from its first run to its reply, by way of a job if it is long.

use super::run::{Brief, Output, Report, Setting};
use super::task::{Task, Words};
use super::{Jobs, Ticket, reruns};
use crate::commit::{Commit, Progress};
use crate::departed::Wanted;
use crate::host::{Access, Host, Writes};
use crate::outcome::{Cause, Outcome, Stop, refused, too_large};
use crate::receipts::{self, RequestId};
use crate::request::{Call, Request};
use crate::shared::Shared;
use crate::view::FRESH_BYTE_WORK;
use crate::waits::{BACKED_UP, BACKLOG_MAX, HOLD_MAX, WAITED_IN_VAIN};
use crate::written::admission;
use crate::written::carriers;
use bytesize::ByteSize;
use scatterback_keyspace::loan::{CALLED_IN, Loan, Terms};
use scatterback_keyspace::plan::Sizes;
use scatterback_log::{Log, Rank};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::ALONE;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::stamp::LATE;
use scatterback_protocol::{Seq, Slot, Time};
use scatterback_workers::{Halt, Place, Status, Worker};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// The stamp of a long request has expired by its end, so its sender may have to vouch for it again.
/// That must not take another run, whose stamp would expire too.
const KEPT_FOR_NEW_STAMP: Duration = Duration::from_millis(250);
pub const KILLED: &str = "ERR Script killed by user with SCRIPT KILL, and has had no effect";

pub struct Job {
    /// It keeps this through all its runs, and so in the end is the oldest.
    pub rank: Rank,
    pub client: ClientId,
    pub slot: Option<Slot>,
    pub stage: Stage,
    /// What its next run is to have set aside.
    pub needed_bytes: usize,
    /// The clients whose writes wait for its keys.
    pub waiters: Vec<ClientId>,
    ticket: Weak<Rank>,
    kept_for: Option<KeptFor>,
    /// It runs again only after the writes of some clients that have hung up.
    is_behind_departed: bool,
    /// How many of its runs have gone by a time from before a write to one of their keys. The first counts only
    /// until the job is broken, since it would then meet the same key too late again.
    outdated_runs: u8,
    /// With since when.
    awaited: Option<(Awaited, Time)>,
}

/// What a job waits for only as long as a short request would be held.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    /// It is a trade's. The number stands for it.
    Key(u64),
    DiskRoom,
}

/// A job was refused as late, and another attempt at its request may take it over.
struct KeptFor {
    client: Vec<u8>,
    /// The slot that it names, its number, and when it was first sent.
    request: (Option<Slot>, u64, u64),
    until: Time,
}

pub enum Stage {
    Queued,
    /// Its arguments are being copied.
    Starting(Place, Words),
    Running(Run),
    Finished(Run, Box<Finished>),
}

pub struct Run {
    pub worker: Worker<Report>,
    pub has_script: bool,
    /// One command comes to its keys before it shows a time.
    has_steps: bool,
    terms: Terms,
    /// As they were when it began.
    replay: Replay,
    knew_time: bool,
}

pub struct Finished {
    commit: Outcome<Commit>,
    output: Output,
    is_outdated: bool,
    /// Its request has been woken, and sees to the rest.
    is_handed_over: bool,
}

/// While a slot is being replayed: the number above which entries are final, and the progress.
type Replay = Option<(Seq, u64)>;

/// Runs a task on a slot's keys, with an id if it came in `ONCE`.
#[inline]
pub fn perform<'a>(
    request: &mut Request<'a>,
    slot: Option<Slot>,
    id: Option<RequestId>,
    task: Task<'a, '_>,
) -> Outcome {
    if slot.is_none() && request.session.front.job.is_none() && task.has_function() {
        crate::families::functions::require_current(request)?;
    }
    let present_ms = request.clock.wall_ms;
    request.clock.wall_ms = reruns::wall_ms(request);
    let outcome = perform_on_either_thread(request, slot, id, task);
    request.clock.wall_ms = present_ms;
    outcome.map_err(|stop| reruns::note(request, task, stop))
}

#[inline]
fn perform_on_either_thread<'a>(
    request: &mut Request<'a>,
    slot: Option<Slot>,
    id: Option<RequestId>,
    task: Task<'a, '_>,
) -> Outcome {
    let config = &request.shared.config.jobs;
    let must_stay = config.limits.time.is_zero();
    let short_work = config.short_work;
    if let Some(id) = id.filter(|_| request.session.front.job.is_none()) {
        request.session.front.job = take_over(&mut request.shared.jobs, slot, id);
    }
    let is_short = || {
        task.bytes() <= short_work / 2
            && !task.needs_thread()
            && !request.session.front.reruns.is_starved(task)
    };
    if request.session.front.job.is_none() && (must_stay || is_short()) {
        let outcome = request.on_slot(slot, |call| {
            if !must_stay {
                call.keys.work_max = short_work;
            }
            receipts::run_once(call, id, |call| task.run(call))
        });
        if must_stay || !outcome.as_ref().is_err_and(Stop::is_for_size) {
            return outcome;
        }
        request.reply.rewind(0);
        request.reply.begin();
    }
    perform_as_job(request, slot, id, task)
}

/// Finds the job that an earlier attempt has left.
#[inline]
fn take_over(jobs: &mut Jobs, slot: Option<Slot>, id: RequestId) -> Option<Ticket> {
    let is_its = |it: &KeptFor| it.client == id.client && it.request == (slot, id.seq, id.sent_ms);
    let job = (jobs.started.values_mut()).find(|it| it.kept_for.as_ref().is_some_and(is_its))?;
    let ticket = Arc::new(job.rank);
    (job.ticket, job.kept_for) = (Arc::downgrade(&ticket), None);
    Some(Ticket(ticket))
}

#[cold]
fn perform_as_job<'a>(
    request: &mut Request<'a>,
    slot: Option<Slot>,
    id: Option<RequestId>,
    task: Task<'a, '_>,
) -> Outcome {
    let jobs = &mut request.shared.jobs;
    let take = |Ticket(rank): &Ticket| jobs.started.remove(rank).or(jobs.queued.remove(rank));
    let mut job = match request.session.front.job.as_ref().and_then(take) {
        Some(job) => job,
        None if request.session.is_shared || task.must_be_short() => return Err(refused(ALONE)),
        None if carriers::must_wait(request) && carriers::may_become_one(request, task) => {
            return Err(Stop::Held(slot.unwrap_or_default(), Cause::Kept));
        }
        None => Job::begin(request, slot),
    };
    job.client = request.session.origin.client;
    request.tally.found_slot = job.slot.filter(|_| slot.is_none());
    request.tally.slot = job.slot.or(request.tally.slot);
    let outcome = match job.stage {
        _ if let Some(refusal) = job.overdue(request.clock.now) => Err(refusal),
        Stage::Queued | Stage::Starting(..) => job.start(request, id, task),
        Stage::Running(_) => Err(job.held()),
        Stage::Finished(..) => job.conclude(request, id),
    };
    let (jobs, stamp) = (&mut request.shared.jobs, &request.standing.stamp);
    // Or else each write that a closed client has left would hold its keys for that long.
    let may_be_repeated = stamp.is_repeat || !stamp.may_have_left();
    match (&outcome, id, &job.stage) {
        (Err(Stop::Held(_, cause)), ..) if *cause != Cause::NoSlot => jobs.put(job),
        (Err(Stop::Unfinished), ..) => jobs.put(job),
        (Err(Stop::Refused(text)), Some(id), Stage::Finished(..))
            if text.starts_with(LATE) && may_be_repeated =>
        {
            job.kept_for = Some(KeptFor {
                client: id.client.into(),
                request: (slot, id.seq, id.sent_ms),
                until: request.clock.now + KEPT_FOR_NEW_STAMP,
            });
            request.session.front.job = None;
            jobs.put(job);
        }
        _ => {
            request.session.front.job = None;
            jobs.end_run(&mut job, request.host.log());
        }
    }
    outcome
}

impl Job {
    fn begin(request: &mut Request, slot: Option<Slot>) -> Job {
        let jobs = &mut request.shared.jobs;
        jobs.counts.begun += 1;
        let ticket = Arc::new(Rank {
            began: request.session.front.began.unwrap_or(request.clock.now),
            number: jobs.counts.begun,
        });
        let mut job = Job {
            rank: *ticket,
            client: request.session.origin.client,
            slot: slot.or(request.tally.found_slot),
            stage: Stage::Queued,
            needed_bytes: request.shared.config.jobs.least_bytes(),
            waiters: Vec::new(),
            ticket: Arc::downgrade(&ticket),
            kept_for: None,
            is_behind_departed: false,
            outdated_runs: 0,
            awaited: None,
        };
        request.session.front.job = Some(Ticket(ticket));
        jobs.has_changed = true;
        if jobs.queued.is_empty() {
            jobs.admit(&mut job);
        }
        job
    }

    pub fn worker(&self) -> Option<&Worker<Report>> {
        self.run().map(|it| &it.worker)
    }

    pub fn needs_core(&self) -> bool {
        match &self.stage {
            Stage::Running(run) => run.worker.status() == Status::Running,
            stage => matches!(stage, Stage::Starting(..)),
        }
    }

    /// Whether no request will come for it any more.
    pub fn is_abandoned(&self, now: Time) -> bool {
        self.ticket.strong_count() == 0 && self.kept_for.as_ref().is_none_or(|it| it.until <= now)
    }

    /// Notes what it waits for, in its run or with this progress of its commit.
    pub fn follow_wait(&mut self, progress: Option<Progress>, now: Time, log: &Log) {
        let key = log.reservations.awaited().find(|it| it.0 == self.rank);
        let awaited = match progress {
            Some(Progress::Locked) => Some(Awaited::Key(0)),
            Some(Progress::ShortOfDisk) => Some(Awaited::DiskRoom),
            _ => key.map(|it| Awaited::Key(it.1)),
        };
        let same = self.awaited.filter(|it| Some(it.0) == awaited);
        self.awaited = same.or(awaited.map(|it| (it, now)));
    }

    /// Its refusal, if it has waited for long enough.
    pub fn overdue(&self, now: Time) -> Option<Stop> {
        match self.awaited? {
            (Awaited::Key(_), since) if since + HOLD_MAX <= now => Some(refused(WAITED_IN_VAIN)),
            (Awaited::DiskRoom, since) if since + BACKLOG_MAX <= now => Some(refused(BACKED_UP)),
            _ => None,
        }
    }

    /// Whether something that it has read may have changed (rule: reserved-keys-stay).
    pub fn is_broken(&mut self, host: &mut dyn Host) -> bool {
        let Some((run, slot)) = self.run().zip(self.slot) else {
            return false;
        };
        // Entries that it took for final may no longer be, if the slot has got another source.
        let final_above = |replay: Replay| replay.map(|it| it.0);
        let is_broken = final_above(replay_of(slot, host)) > final_above(run.replay)
            || !run.terms.hold(host.log());
        if is_broken {
            Mark::JobBroken.hit();
            if self.outdated_runs == 1 {
                self.outdated_runs = 0;
            }
        }
        is_broken
    }

    /// Takes the result of its thread, and appends what must go ahead of its last record.
    pub fn commit(&mut self, host: &mut dyn Host, shared: &mut Shared) -> Option<Progress> {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Queued) {
            Stage::Running(run) if run.worker.status() == Status::Done => {
                let report = run.worker.take_result().expect("it is done");
                let finished = self.judge(report, &run, host, shared);
                Stage::Finished(run, Box::new(finished))
            }
            stage => stage,
        };
        match &mut self.stage {
            Stage::Finished(_, it) if !it.is_handed_over => Some(it.prepare(host)),
            _ => None,
        }
    }

    fn run(&self) -> Option<&Run> {
        match &self.stage {
            Stage::Running(run) | Stage::Finished(run, _) => Some(run),
            Stage::Queued | Stage::Starting(..) => None,
        }
    }

    fn held(&self) -> Stop {
        Stop::Held(self.slot.unwrap_or_default(), Cause::OwnJob)
    }

    /// The request may still end without a thread, such as by its receipt or a redirection.
    fn start<'a>(
        &mut self,
        request: &mut Request<'a>,
        id: Option<RequestId>,
        task: Task<'a, '_>,
    ) -> Outcome {
        let (slot, mut setting) = (self.slot.unwrap_or_default(), None);
        let outcome = request.on_slot(self.slot, |call| {
            receipts::run_once(call, id, |call| {
                (setting, call.keys.has_used_micros) = (Some(Setting::of(call)), true);
                Err(Stop::Held(slot, Cause::OwnJob))
            })
        });
        let (Some(setting), Err(Stop::Held(..)), Stage::Starting(_, words)) =
            (setting, &outcome, &mut self.stage)
        else {
            return outcome;
        };
        if self.is_behind_departed {
            request.await_turn(Wanted::Slot(slot))?;
        }
        // It goes by this turn's time to its end, so a pause must show now (rule: clocks-are-outvoted).
        if self.slot.is_some() && !request.session.freshness.confirm_beforehand(request.host) {
            return Err(Stop::Held(slot, Cause::Unconfirmed));
        }
        let (bytes, is_whole) = task.copy_some(words);
        request.tally.work += bytes * 2 * FRESH_BYTE_WORK;
        if !is_whole {
            return Err(Stop::Unfinished);
        }
        let Stage::Starting(place, words) = std::mem::replace(&mut self.stage, Stage::Queued)
        else {
            unreachable!("it has a place")
        };
        let replay = self.slot.and_then(|slot| replay_of(slot, request.host));
        let date = admission::timed(request).steady_date(request.clock.now);
        let (seed, knew_time) = (request.seed(), request.host.knows_time());
        let not_joined = refused("TRYAGAIN this node has not joined the cluster");
        let (log, shared) = (
            request.host.lendable_log().ok_or(not_joined)?,
            &mut *request.shared,
        );
        // Its keys differ from run to run, so it would never have them all before it reads the time.
        let needs_all = self.outdated_runs > 1;
        log.reservations.open(self.rank, slot, needs_all);
        let timed_at = request
            .session
            .front
            .reruns
            .kept_at()
            .unwrap_or(log.last_seq());
        let (loan, terms) = Loan::open(log, self.rank, slot, timed_at);
        let brief = Brief {
            task: task.with_copy(words),
            setting,
            receipt: id.map(|it| (it.client.to_vec(), it.seq)),
            loan,
            final_above: replay.map(|it| it.0),
            wall_ms: request.clock.wall_ms,
            seed,
            date,
            sizes: Sizes::of(log, shared.config.jobs.short_work),
            bytes_max: shared.config.jobs.limits.bytes_of_one(),
            // A longer one could get its connection closed.
            reply_bytes_max: shared.config.buffer_bytes_max / 4 * 3,
            pubsub: shared.pubsub.borrower(),
            scripts: shared.scripts.borrower(),
        };
        let worker = place.start(task.bytes(), || brief.run());
        self.stage = Stage::Running(Run {
            worker: worker.map_err(|_| refused("TRYAGAIN this node cannot start a thread"))?,
            has_script: task.has_script(),
            has_steps: task.has_script() || matches!(task, Task::Transaction(..)),
            terms,
            replay,
            knew_time,
        });
        shared.jobs.has_changed = true;
        outcome
    }

    fn judge(
        &mut self,
        it: Report,
        run: &Run,
        host: &mut dyn Host,
        shared: &mut Shared,
    ) -> Finished {
        let (limits, counts) = (shared.config.jobs.limits, &mut shared.jobs.counts);
        let no_effect =
            |what: String| Stop::Refused(format!("ERR {what}, and has had no effect").into());
        let is_too_much = it.plan.as_ref().is_err_and(Stop::is_too_much);
        let summary = &it.output.summary;
        let is_outdated = (it.halt.is_none() && !is_too_much)
            && (run.has_steps && summary.has_used_time && summary.has_met_later);
        let plan = match it.halt.or(is_too_much.then_some(Halt::Memory)) {
            Some(Halt::Told) => Err(refused(KILLED)),
            Some(Halt::Time) => {
                counts.over_time += 1;
                let limit = format!("--job-time {:?}", limits.time);
                Err(no_effect(format!("the request ran for too long ({limit})")))
            }
            Some(Halt::Memory) => {
                counts.over_memory += 1;
                let limit = format!("--job-memory {}", ByteSize(limits.bytes as u64));
                Err(no_effect(format!(
                    "the request needs too much memory ({limit})"
                )))
            }
            Some(Halt::Crowded(bytes)) => {
                self.needed_bytes = limits.bytes_of_one().min(4 * bytes);
                Err(CALLED_IN)
            }
            // (rule: clocks-are-outvoted)
            None if it.output.summary.has_used_time && !run.knew_time => Err(CALLED_IN),
            None if is_outdated => Err(CALLED_IN),
            None => it.plan,
        };
        let only_removes = it.output.summary.only_removes;
        Finished {
            commit: plan.map(|plan| Commit::new(plan, only_removes, host.log())),
            output: it.output,
            is_outdated,
            is_handed_over: false,
        }
    }

    /// Runs the request with the job's result in place of its commands.
    fn conclude(&mut self, request: &mut Request, id: Option<RequestId>) -> Outcome {
        let (held, is_broken) = (self.held(), self.is_broken(request.host));
        let Stage::Finished(run, finished) = &mut self.stage else {
            unreachable!("it has finished")
        };
        // The clock may have leapt before the job began, and been corrected since (rule: clocks-are-outvoted).
        let was_early = finished.output.summary.passed_ms > request.clock.wall_ms;
        if (finished.is_outdated || was_early) && !is_broken {
            return Err(self.run_again_at_a_later_time(request));
        }
        (request.shared).pass_time(finished.output.summary.shown_us, request.clock);
        if is_broken || finished.may_revive(request.host) {
            finished.commit = Err(CALLED_IN);
        }
        if finished.prepare(request.host) != Progress::Ready {
            return Err(held);
        }
        let mut is_adopted = false;
        let mut outcome = request.on_slot(self.slot, |call| {
            receipts::run_once(call, id, |call| {
                is_adopted = true;
                if let Some(lacking) = finished.output.lacking.take() {
                    call.totals.set_lacking(lacking);
                }
                finished.stand_in(call)
            })
        });
        match (&mut outcome, &finished.commit) {
            _ if !is_adopted => {}
            (Ok(()), _) => finished.take_effect(request),
            // The client that it waits for may be waiting for its keys.
            (Err(Stop::Held(_, cause)), _)
                if *cause == Cause::Claimed
                    || *cause == Cause::Departed && !self.waiters.is_empty() =>
            {
                self.is_behind_departed = true;
                request.shared.jobs.counts.repeated += 1;
                request.shared.jobs.end_run(self, request.host.log());
            }
            // The pop that it waits for needs its keys. A count is of use only to another run.
            (Err(Stop::Held(_, Cause::Owed | Cause::Counting)), _) => {
                request.shared.jobs.counts.repeated += 1;
                request.shared.jobs.end_run(self, request.host.log());
                request.session.front.job = None;
            }
            (Err(stop @ (Stop::Unfinished | Stop::Held(_, Cause::NotReady))), Err(_)) => {
                // Nothing would announce the keys that have come back while it ran.
                if self.slot.and_then(|slot| replay_of(slot, request.host)) != run.replay {
                    *stop = Stop::Unfinished;
                }
                request.shared.jobs.counts.repeated += 1;
                request.shared.jobs.end_run(self, request.host.log());
                if matches!(stop, Stop::Held(..)) {
                    request.session.front.job = None;
                }
            }
            _ => {}
        }
        outcome
    }

    /// It keeps its keys if it can go on at once, so that none of them is written after its new time.
    fn run_again_at_a_later_time(&mut self, request: &mut Request) -> Stop {
        let jobs = &mut request.shared.jobs;
        jobs.counts.repeated += 1;
        self.outdated_runs = self.outdated_runs.saturating_add(1);
        request.session.front.reruns.note_write_at(Time::NEVER);
        self.stage = Stage::Queued;
        if self.is_behind_departed || !jobs.admit(self) {
            jobs.end_run(self, request.host.log());
        }
        Stop::Unfinished
    }
}

impl Finished {
    /// Whether it has taken for alive what others may have been shown as expired. While writes were
    /// refused, that left no tombstone (rule: only-saved-is-shown).
    fn may_revive(&self, host: &dyn Host) -> bool {
        let watermark_ms = host.map().map_or(0, |it| it.expiry_watermark_ms);
        (self.output.summary.first_expiry_ms).is_some_and(|at_ms| at_ms <= watermark_ms)
            && !matches!(host.writes(), Writes::Refused(_))
            && !Mutant::JobIgnoresWatermark.is_on()
    }

    /// An error is ready too.
    fn prepare(&mut self, host: &mut dyn Host) -> Progress {
        let prepared = self.commit.as_mut().map(|it| it.prepare(host));
        let progress = match prepared {
            Ok(Ok(progress)) => progress,
            Ok(Err(stop)) => {
                self.commit = Err(stop);
                Progress::Ready
            }
            Err(_) => Progress::Ready,
        };
        self.is_handed_over = progress == Progress::Ready;
        progress
    }

    /// Does to the call what the commands would have. The request may yet be held, so nothing is used up.
    fn stand_in(&self, call: &mut Call) -> Outcome {
        let output = &self.output;
        let writes = self.commit.iter().flat_map(Commit::last_record);
        call.keys.adopt(&output.summary, writes);
        self.commit.as_ref().map_err(Stop::clone)?;
        call.named.clone_from(&output.named);
        call.publications.clone_from(&output.publications);
        if call.first_sent_ms.is_some() && call.slot.is_some() {
            let held = output
                .in_receipt
                .as_ref()
                .map_or(&output.reply[..], |it| it);
            // The log has the exact limit, but the reply would be copied twice before that.
            if held.len() > 3 * call.keys.value_bytes_max() {
                return Err(too_large(call.keys.value_bytes_max()));
            }
            call.reply.encoded(held);
        }
        Ok(())
    }

    fn take_effect(&mut self, request: &mut Request) {
        Mark::JobCommitted.hit();
        if let Ok(commit) = std::mem::replace(&mut self.commit, Err(CALLED_IN)) {
            commit.decided(request.host.log(), request.shared);
        }
        request.reply.rewind(0);
        request.reply.adopt(std::mem::take(&mut self.output.reply));
        let (stats, work) = (&self.output.stats, self.output.summary.work);
        (request.shared.stats).add_job(request.tally.command, work, stats);
    }
}

fn replay_of(slot: Slot, host: &dyn Host) -> Replay {
    match host.access(slot) {
        Access::Restoring {
            final_above,
            progress,
            ..
        } => Some((final_above, progress)),
        _ => None,
    }
}
