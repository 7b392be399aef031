//! Copies: whole segments that this backup is told to fetch, from their master or from another
//! backup.
//!
//! One mechanism stores a master's side segments, repairs lost replicas and brings a dead log's end
//! to three copies. The backup asks for each chunk when it is ready for it, so a slow disk holds up
//! only its own copies, and needs no memory for them.

use crate::Backup;
use crate::catalog::Stored;
use bytes::Bytes;
use scatterback_format::replica::{BLOCKS_BYTES, Block, Closing, Header, Key};
use scatterback_probes::Mark;
use scatterback_protocol::disk::{DiskClass, DiskLane, DiskOp, DiskResult};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{CopyOrder, CopyOutcome, CopyReport, Fetch, Origin, Purpose};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::segment::ReplicaState;
use scatterback_protocol::{Addr, LogId, Retry, Time, checksum};
use std::collections::BTreeMap;

/// Enough to keep the disk busy while a fetch is on its way.
const RUNNING_MAX: usize = 3;
/// A fetch is asked for this many times before its origin is given up.
const TRIES_MAX: u32 = 6;

#[derive(Default)]
pub struct Copies {
    jobs: BTreeMap<Key, Job>,
    /// The job whose chunk is on the disk's background lane. The inner None: it has been dropped
    /// since.
    writing: Option<Option<Key>>,
    /// Until then a replay needs this node's processor and network, so it fetches next to nothing.
    replay_until: Time,
    last_fetch: Time,
}

struct Job {
    order: CopyOrder,
    requester: Addr,
    /// Orders are repeated for as long as they stand.
    expires: Time,
    /// Among jobs of one rank, the lowest goes first.
    turn: u64,
    received: u32,
    checksum: u32,
    stage: Stage,
}

enum Stage {
    Queued,
    Fetching(Retry),
    Fetched(Bytes),
    /// All of it is synced, and only its closing block is missing.
    Complete,
    Writing {
        closes: bool,
    },
}

impl Copies {
    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn give_way_until(&mut self, until: Time) {
        self.replay_until = until;
    }

    pub fn forget(&mut self, key: Key) {
        self.jobs.remove(&key);
        if self.writing == Some(Some(key)) {
            self.writing = Some(None);
        }
    }

    /// Each purpose has a line of its own, and an empty one starts level with the front of its
    /// equal's. So a move does not wait behind all that the cleaners have queued, nor they behind a
    /// whole recovery.
    fn next_turn(&self, purpose: Purpose) -> u64 {
        let equals = || {
            self.jobs
                .values()
                .filter(|job| job.order.purpose.class() == purpose.class())
        };
        let last_own = equals()
            .filter(|job| job.order.purpose == purpose)
            .map(|job| job.turn + 1)
            .max();
        last_own
            .or_else(|| equals().map(|job| job.turn).min())
            .unwrap_or(0)
    }
}

impl Backup {
    pub(crate) fn copy(&mut self, now: Time, requester: Addr, order: CopyOrder, out: &mut Outbox) {
        let (key, stamp) = (
            Key::copy(order.log, order.segment, !order.digest.is_empty()),
            self.inventories.stamp,
        );
        let expires = now + self.config.timing.copy_order_kept();
        let existing = self
            .catalog
            .of_segment(order.log, order.segment.id)
            .find_map(|(key, stored)| {
                let replica = stored.replica.as_ref()?;
                (replica.covers(&order.segment) && (replica.has_digest || order.digest.is_empty()))
                    .then_some(key)
            });
        if let Some(stored) = self.catalog.get_mut(existing.unwrap_or(key)) {
            stored.wanted_at = stamp;
        }
        let is_unwelcome = self.is_unwelcome(order.log);
        let outcome = match (existing, self.copies.jobs.get_mut(&key)) {
            (Some(found), _) if self.upkeep.will_checkpoint(found) => {
                self.upkeep.hurry_checkpointing();
                CopyOutcome::Working
            }
            (Some(found), _)
                if self
                    .catalog
                    .get(found)
                    .is_some_and(|stored| stored.verified) =>
            {
                CopyOutcome::Held
            }
            (Some(found), _) => {
                Mark::OldReplicaChecked.hit();
                self.scrub(found, DiskClass::Repair);
                // An earlier process may have left it in the page cache.
                self.upkeep.checkpoint(found);
                self.upkeep.hurry_checkpointing();
                CopyOutcome::Working
            }
            (None, _) if is_unwelcome => CopyOutcome::CannotStore,
            (None, Some(job)) => {
                (job.order.from, job.requester, job.expires) = (order.from, requester, expires);
                job.order.is_urgent = order.is_urgent;
                CopyOutcome::Working
            }
            (None, None) => {
                let (order, turn, stage) = (
                    order.clone(),
                    self.copies.next_turn(order.purpose),
                    Stage::Queued,
                );
                self.copies.jobs.insert(
                    key,
                    Job {
                        order,
                        requester,
                        expires,
                        turn,
                        received: 0,
                        checksum: 0,
                        stage,
                    },
                );
                CopyOutcome::Working
            }
        };
        self.report(requester, &order, outcome, out);
    }

    /// A dead master's orders are void, and nothing can be fetched from it.
    pub(crate) fn cancel_copies(&mut self, log: LogId) {
        let void: Vec<Key> = self
            .copies
            .jobs
            .keys()
            .copied()
            .filter(|key| key.log == log)
            .collect();
        void.into_iter().for_each(|key| self.drop_job(key));
    }

    pub(crate) fn fetch_copies(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.copies.jobs.is_empty() {
            return Time::NEVER;
        }
        self.refuse_copies_without_room(out);
        self.start_copies(now);
        let (mut deadline, mut failed) = (Time::NEVER, Vec::new());
        for (&key, job) in &mut self.copies.jobs {
            if let Stage::Fetching(retry) = &mut job.stage {
                let gives_way = job.order.purpose != Purpose::End && !job.order.is_urgent;
                if retry.tries() == 0 && gives_way {
                    let trickle_at = self.copies.last_fetch + self.config.timing.fetch_trickle();
                    let later = self.copies.replay_until.min(trickle_at);
                    if now < later {
                        Mark::CopyGaveWayToReplay.hit();
                        deadline = deadline.min(later);
                        continue;
                    }
                    self.copies.last_fetch = now;
                }
                if retry.fire(now, self.config.timing.fetch()) {
                    let CopyOrder {
                        log,
                        segment,
                        purpose,
                        ..
                    } = job.order;
                    let length =
                        (segment.length - job.received).min(self.scheduler.chunk_bytes() as u32);
                    let fetch = Fetch {
                        log,
                        segment,
                        offset: job.received,
                        length,
                        purpose,
                    };
                    match job.order.from {
                        _ if retry.tries() > TRIES_MAX => failed.push(key),
                        Origin::Master(master) => out.send(master, ToMaster::Fetch(fetch)),
                        Origin::Backup(backup) => out.send(backup, ToBackup::Fetch(fetch)),
                    }
                }
                deadline = deadline.min(retry.due());
            } else if matches!(job.stage, Stage::Queued) && now >= job.expires {
                failed.push(key);
            }
        }
        if !failed.is_empty() {
            deadline = now;
        }
        failed
            .into_iter()
            .for_each(|key| self.fail(key, CopyOutcome::CannotFetch, out));
        deadline
    }

    pub(crate) fn fetched(
        &mut self,
        from: Addr,
        fetch: Fetch,
        bytes: Option<Bytes>,
        out: &mut Outbox,
    ) {
        let keys = [false, true].map(|has_digest| Key::copy(fetch.log, fetch.segment, has_digest));
        let awaits_it =
            |job: &Job| matches!(job.stage, Stage::Fetching(_)) && job.received == fetch.offset;
        let Some((&key, job)) = self
            .copies
            .jobs
            .iter_mut()
            .find(|(key, job)| keys.contains(key) && awaits_it(job))
        else {
            return;
        };
        let segment = job.order.segment;
        let Some(bytes) =
            bytes.filter(|bytes| bytes.len() <= (segment.length - job.received) as usize)
        else {
            return self.fail(key, CopyOutcome::CannotFetch, out);
        };
        self.directories.add(key, job.received, &bytes);
        job.received += bytes.len() as u32;
        job.checksum = checksum::extend(job.checksum, &bytes);
        job.stage = Stage::Fetched(bytes);
        if job.received == segment.length && job.checksum != segment.checksum {
            Mark::FetchedDamage.hit();
            out.send(
                from,
                ToBackup::Verify {
                    log: fetch.log,
                    segment,
                },
            );
            self.fail(key, CopyOutcome::CannotFetch, out);
        }
    }

    /// Each chunk is synced before the next, so that a head's sync never waits behind much.
    pub(crate) fn write_copies(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.copies.jobs.is_empty() || self.copies.is_writing() || self.upkeep.is_busy() {
            return Time::NEVER;
        }
        let rest_until = self.scheduler.pace().copies_rest_until();
        let is_ready = |job: &Job| {
            matches!(job.stage, Stage::Fetched(_) | Stage::Complete)
                && (now >= rest_until || !job.rests())
        };
        let classes = self
            .copies
            .jobs
            .values()
            .filter(|job| is_ready(job))
            .map(|job| job.order.class());
        let class = match self.scheduler.pick(now, classes) {
            Ok(class) => class,
            Err(later) if now < rest_until => return later.min(rest_until),
            Err(later) => return later,
        };
        let ready = self
            .copies
            .jobs
            .iter_mut()
            .filter(|(_, job)| is_ready(job) && job.order.class() == class);
        let (&key, job) = ready
            .min_by_key(|(_, job)| job.turn)
            .expect("the class has a job");
        let header = self
            .catalog
            .get(key)
            .and_then(|stored| stored.header.as_ref());
        let ops = job.next_write(key, header.expect("a running copy is on the catalog"));
        self.copies.writing = Some(Some(key));
        self.scheduler
            .start(now, class, DiskLane::Background, ops, out);
        Time::NEVER
    }

    pub(crate) fn copy_written(&mut self, now: Time, results: &[DiskResult], out: &mut Outbox) {
        let Some(key) = self
            .copies
            .writing
            .take()
            .expect("the background lane had a job")
        else {
            return;
        };
        if results.iter().any(Result::is_err) {
            return self.fail(key, CopyOutcome::CannotStore, out);
        }
        let job = self
            .copies
            .jobs
            .get_mut(&key)
            .expect("it would have been forgotten");
        self.scheduler.pace().copied(now, job.order.purpose);
        if !matches!(job.stage, Stage::Writing { closes: true }) {
            let is_complete = job.received == job.order.segment.length;
            job.stage = if is_complete {
                Stage::Complete
            } else {
                Stage::Fetching(Retry::default())
            };
            return;
        }
        let job = self.copies.jobs.remove(&key).expect("it is there");
        let stored = self
            .catalog
            .get_mut(key)
            .expect("a running copy is on the catalog");
        stored.advance(job.order.segment, ReplicaState::Copy);
        let records_start = stored
            .header
            .as_ref()
            .expect("it was made here")
            .records_start();
        self.directories
            .close(key, job.order.segment, records_start);
        self.report(job.requester, &job.order, CopyOutcome::Held, out);
        let damaged = self
            .catalog
            .of_segment(key.log, key.segment)
            .filter(|(_, stored)| stored.is_damaged());
        for replaced in damaged.map(|(key, _)| key).collect::<Vec<_>>() {
            self.delete(replaced);
        }
    }

    /// A draining backup still helps with a dead log, which may have nowhere else to go.
    fn is_unwelcome(&self, log: LogId) -> bool {
        self.is_draining() && !self.sealed.contains(&log)
    }

    /// The end of a dead log is a head, and may use the heads' room.
    fn refuse_copies_without_room(&mut self, out: &mut Outbox) {
        if self.space.takes_copies {
            return;
        }
        let jobs = self.copies.jobs.iter();
        let refused = jobs.filter(|(_, job)| {
            job.received < job.order.segment.length && job.order.purpose != Purpose::End
        });
        for key in refused.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.fail(key, CopyOutcome::CannotStore, out);
        }
    }

    fn start_copies(&mut self, now: Time) {
        let unwelcome = self
            .copies
            .jobs
            .keys()
            .copied()
            .filter(|key| self.is_unwelcome(key.log));
        unwelcome
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|key| self.drop_job(key));
        let (mut queued, running): (Vec<_>, Vec<_>) = self
            .copies
            .jobs
            .iter_mut()
            .partition(|(_, job)| matches!(job.stage, Stage::Queued));
        // A file that is about to be deleted cannot be written yet.
        queued.retain(|(key, job)| now < job.expires && !self.upkeep.will_delete(**key));
        queued.sort_by_key(|(_, job)| (job.order.class(), job.rests(), job.turn));
        // An urgent job does not queue behind those that are giving way.
        let running_urgent = running
            .iter()
            .filter(|(_, job)| job.order.is_urgent)
            .count();
        for (started, (&key, job)) in queued.into_iter().enumerate() {
            let ahead = if job.order.is_urgent {
                running_urgent
            } else {
                running.len()
            };
            if ahead + started >= RUNNING_MAX && job.order.purpose != Purpose::End {
                break;
            }
            let header = Header::new(self.identity.cluster, key, &job.order.digest, None);
            self.catalog
                .insert(key, Stored::being_written(header, self.inventories.stamp));
            job.stage = Stage::Fetching(Retry::default());
        }
    }

    fn fail(&mut self, key: Key, outcome: CopyOutcome, out: &mut Outbox) {
        if let Some(job) = self.copies.jobs.get(&key) {
            self.report(job.requester, &job.order, outcome, out);
            self.drop_job(key);
        }
    }

    fn drop_job(&mut self, key: Key) {
        self.copies.forget(key);
        if self
            .catalog
            .get(key)
            .is_some_and(|stored| stored.replica.is_none())
        {
            self.delete(key);
        }
    }

    fn report(&self, requester: Addr, order: &CopyOrder, outcome: CopyOutcome, out: &mut Outbox) {
        let Some(me) = self.membership else { return };
        let (log, segment, stamp) = (order.log, order.segment, self.inventories.stamp);
        let report = CopyReport {
            log,
            segment,
            backup: me.node,
            incarnation: me.incarnation,
            stamp,
            outcome,
        };
        // Once a log is sealed, the coordinator looks after its replicas.
        if self.sealed.contains(&log) {
            out.send(requester, ToCoordinator::Copy(report));
        } else {
            out.send(requester, ToMaster::Copy(report));
        }
    }
}

impl Job {
    /// Clients are waiting for the ends of dead logs, and for urgent copies.
    fn rests(&self) -> bool {
        self.order.class() > DiskClass::Replay && !self.order.skips_rests
    }

    fn next_write(&mut self, key: Key, header: &Header) -> Vec<DiskOp> {
        let file = key.file_name();
        let closes = matches!(self.stage, Stage::Complete);
        let Stage::Fetched(bytes) = std::mem::replace(&mut self.stage, Stage::Writing { closes })
        else {
            return vec![
                Closing(self.order.segment).write_to(&file),
                DiskOp::Sync(file),
                DiskOp::SyncFolder,
            ];
        };
        let (mut ops, start) = (Vec::new(), self.received as usize - bytes.len());
        if start == 0 {
            ops.extend(header.create(&file));
            let digest = self.order.digest.clone();
            ops.push(DiskOp::Write {
                file: file.clone(),
                offset: BLOCKS_BYTES as u64,
                bytes: digest,
            });
        }
        let offset = (header.records_start() + start) as u64;
        ops.extend([
            DiskOp::Write {
                file: file.clone(),
                offset,
                bytes,
            },
            DiskOp::Sync(file),
        ]);
        ops
    }
}
