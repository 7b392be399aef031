//! Requests that take too long for the serving thread.
//!
//! A request first runs there with a short budget. Beyond that it has had no effect, and becomes a *job*:
//! the same code runs again on a thread of its own, over copies of its keys, which it reserves. Meanwhile
//! the request is held at the front of its connection.
//!
//! When the job has finished, the request runs once more, with the job's result in place of its commands.
//! So it meets the lease, its receipt, its watches and the rule on late writes just as a short one does.
//!
//! | file | concept |
//! |---|---|
//! | `course` | one request's way through all that: start here |
//! | `reruns` | what keeps a request from being held and run again for ever |
//! | `task` | what a request is to do, on either thread |
//! | `run` | what happens on the job's thread |
//! | `series` | freeing the garbage of a long script or transaction |
//! | this one | all of a node's jobs: whose turn it is, and who waits for them |

mod course;
mod reruns;
mod run;
mod series;
mod task;

pub use course::perform;
pub(crate) use course::{KILLED, is_stopped};
pub use reruns::Reruns;
pub use run::Reach;
pub use scatterback_workers::{Limits, Pace};
pub(crate) use series::Series;
pub use task::Task;
pub(crate) use task::Words;

use crate::commit::Progress;
use crate::host::{Access, Host};
use crate::outcome::{Cause, Stop, refused};
use crate::session::Session;
use crate::shared::Shared;
use course::{Job, Stage};
use scatterback_log::{Log, Rank};
use scatterback_protocol::ALONE;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::{Slot, Time};
use scatterback_workers::{Crew, Status};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Jobs take turns on one core, so more would only take more memory.
const RUNNING_MAX: usize = 8;
/// That includes those that wait for another's key, or for their commit.
const STARTED_MAX: usize = 64;
/// Nothing announces that a connection has closed, or that a dismissed thread has freed its memory.
const POLL: Duration = Duration::from_millis(10);

/// When a request becomes a job, and how jobs run.
#[derive(Clone, Debug)]
pub struct Config {
    /// The work that a request may do on the serving thread.
    pub short_work: usize,
    /// If jobs get no time at all, a request that needs one is refused.
    pub limits: Limits,
    pub pace: Pace,
}

/// All of one node.
pub struct Jobs {
    crew: Crew,
    /// Those that have no place in the crew.
    queued: BTreeMap<Rank, Job>,
    started: BTreeMap<Rank, Job>,
    /// Their front requests are to be run again.
    woken: Vec<ClientId>,
    /// A run has begun or ended since the last poll.
    has_changed: bool,
    next_step: Time,
    pub counts: Counts,
}

/// For a node's metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The requests that have become jobs.
    pub begun: u64,
    /// How often one has had to run again.
    pub repeated: u64,
    /// Those that were refused by the limit on time.
    pub over_time: u64,
    /// Those that were refused by the limit on memory.
    pub over_memory: u64,
    /// How often a write has had to wait for one.
    pub writes_held: u64,
}

/// A connection's claim on the job of its front request. Dropping it ends the job.
pub struct Ticket(Arc<Rank>);

impl Ticket {
    pub(crate) fn rank(&self) -> Rank {
        *self.0
    }
}

impl Default for Config {
    /// It repeats exactly, and lets no time pass.
    fn default() -> Config {
        Config {
            short_work: 4 << 20,
            limits: Limits {
                time: Duration::from_secs(1),
                bytes: 256 << 20,
            },
            pace: Pace::Stepped {
                checks: 256,
                pause: Duration::ZERO,
            },
        }
    }
}

impl Default for Jobs {
    fn default() -> Jobs {
        Jobs::new(&Config::default())
    }
}

impl Jobs {
    pub fn new(config: &Config) -> Jobs {
        Jobs {
            crew: Crew::new(config.limits, config.pace.clone()),
            queued: BTreeMap::new(),
            started: BTreeMap::new(),
            woken: Vec::new(),
            has_changed: false,
            next_step: Time(0),
            counts: Counts::default(),
        }
    }

    /// How many there are, including those that wait for their turn.
    #[inline]
    pub fn count(&self) -> usize {
        self.queued.len() + self.started.len()
    }

    /// The memory that counts against their limit.
    pub fn bytes(&self) -> usize {
        self.crew.bytes()
    }

    /// Whether [`poll`] should be called at once.
    #[inline]
    pub fn has_news(&self) -> bool {
        self.has_changed || self.crew.has_news()
    }

    /// The next client whose hold is over.
    #[inline]
    pub fn next_woken(&mut self) -> Option<ClientId> {
        self.woken.pop()
    }

    /// Holds a connection's write until this job lets go of its keys.
    pub(crate) fn wait_for(&mut self, holder: Rank, session: &Session, slot: Slot) -> Stop {
        if session.is_shared {
            return refused(ALONE);
        }
        if let Some(job) = self.started.get_mut(&holder) {
            self.counts.writes_held += 1;
            job.waiters.push(session.origin.client);
        }
        Stop::Held(slot, Cause::Reserved)
    }

    /// Whether another request may be waiting for this job, or for its place.
    pub fn is_awaited(&self, Ticket(rank): &Ticket, log: &Log) -> bool {
        let is_parked = |it: &Job| it.worker().is_some_and(|it| it.status() == Status::Parked);
        self.started.get(rank).is_some_and(|job| {
            let mut younger = self.started.range(job.rank..).skip(1);
            !job.waiters.is_empty()
                || log.reservations.is_wanted(job.rank)
                || !self.queued.is_empty()
                || younger.any(|(_, it)| it.slot == job.slot && is_parked(it))
        })
    }

    /// Some job may have got what it waits for.
    pub(crate) fn nudge(&mut self) {
        self.has_changed = true;
    }

    /// A trade has let go of some keys.
    pub(crate) fn note_unlocked(&mut self, log: &Log) {
        self.has_changed |= log.reservations.awaited().next().is_some();
    }

    /// Stops the running jobs that have scripts, and returns whether there were any.
    pub(crate) fn kill_scripts(&self) -> bool {
        let workers = self.started.values().filter_map(|job| match &job.stage {
            Stage::Running(run) if run.has_script => Some(&run.worker),
            _ => None,
        });
        let running = workers.filter(|it| it.status() != Status::Done);
        running.inspect(|it| it.stop()).count() > 0
    }

    fn put(&mut self, job: Job) {
        match job.stage {
            Stage::Queued => self.queued.insert(job.rank, job),
            _ => self.started.insert(job.rank, job),
        };
    }

    /// Ends the job's present run, if it has one. Whatever that has not committed is undone.
    fn end_run(&mut self, job: &mut Job, log: &mut Log) {
        log.reservations.close(job.rank);
        // They are taken from the end.
        self.woken.extend(job.waiters.drain(..).rev());
        (job.stage, self.has_changed) = (Stage::Queued, true);
    }

    /// Gives a queued job a place, if one is free.
    fn admit(&self, job: &mut Job) -> bool {
        let running = self.started.values().filter(|it| it.needs_core());
        let has_room = self.started.len() < STARTED_MAX && running.count() < RUNNING_MAX;
        let place = has_room
            .then(|| self.crew.place(job.needed_bytes))
            .flatten();
        let admit = |place| job.stage = Stage::Starting(place, Default::default());
        place.map(admit).is_some()
    }

    /// The oldest go first. But one that needs much memory holds up only those that do too.
    fn admit_queued(&mut self, least_bytes: usize) {
        let mut passed = Vec::new();
        while passed.len() < STARTED_MAX
            && let Some((_, mut job)) = self.queued.pop_first()
        {
            let is_large = job.needed_bytes > least_bytes;
            if job.is_abandoned(Time::NEVER) {
                continue;
            } else if (!is_large || passed.is_empty()) && self.admit(&mut job) {
                self.woken.push(job.client);
                self.put(job);
                continue;
            }
            passed.push(job);
            if !is_large {
                break;
            }
        }
        passed.into_iter().for_each(|job| self.put(job));
    }
}

impl Config {
    /// What is set aside for a job that has not shown a need for more.
    fn least_bytes(&self) -> usize {
        self.limits.bytes / (4 * STARTED_MAX)
    }
}

/// Moves all jobs on, and returns when to be called again.
#[inline]
pub fn poll(now: Time, host: &mut dyn Host, shared: &mut Shared) -> Time {
    match shared.jobs.count() > 0 || shared.jobs.has_news() {
        true => poll_some(now, host, shared),
        false => Time::NEVER,
    }
}

/// Leaves to the jobs' threads what they need of the client port, until it is next used.
#[inline]
pub fn lend(shared: &mut Shared) {
    shared.pubsub.lend();
    shared.scripts.lend();
}

fn poll_some(now: Time, host: &mut dyn Host, shared: &mut Shared) -> Time {
    shared.jobs.crew.clear_news();
    let (started, mut wake) = (std::mem::take(&mut shared.jobs.started), now + POLL);
    if let Pace::Stepped { pause, .. } = shared.config.jobs.pace
        && shared.jobs.next_step <= now
    {
        shared.jobs.next_step = now + pause;
        host.lendable_log().into_iter().for_each(|log| log.lend());
        lend(shared);
        (started.values().filter_map(Job::worker)).for_each(|it| it.step());
    }
    for (_, mut job) in started {
        let has_left = |slot| matches!(host.access(slot), Access::Moved(_));
        if job.is_abandoned(now) {
            shared.jobs.end_run(&mut job, host.log());
            continue;
        } else if job.worker().is_some() && job.slot.is_some_and(has_left) || job.is_broken(host) {
            shared.jobs.counts.repeated += 1;
            shared.jobs.end_run(&mut job, host.log());
        }
        let progress = job.commit(host, shared);
        match progress {
            Some(Progress::Again) => wake = now,
            Some(Progress::Ready) => shared.jobs.woken.push(job.client),
            Some(Progress::Waiting | Progress::Locked | Progress::ShortOfDisk) | None => {}
        }
        job.follow_wait(progress, now, host.log());
        if job.overdue(now).is_some() {
            shared.jobs.woken.push(job.client);
        }
        shared.jobs.put(job);
    }
    let jobs = &mut shared.jobs;
    if std::mem::take(&mut jobs.has_changed) {
        (jobs.started.values().filter_map(Job::worker)).for_each(|it| it.nudge());
    }
    jobs.admit_queued(shared.config.jobs.least_bytes());
    let needs_step = |job: &Job| job.worker().is_some() && job.needs_core();
    match shared.config.jobs.pace {
        Pace::Stepped { .. } if jobs.started.values().any(needs_step) => wake.min(jobs.next_step),
        _ if jobs.count() == 0 => Time::NEVER,
        _ => wake,
    }
}
