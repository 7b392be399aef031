//! Heads: the replicas that masters are writing. Each answer about one also renews its master's
//! lease, and a master that falls silent is reported to the coordinator.
//!
//! Only a head that this process opened is ever here. So a seal cannot be forgotten by restarting,
//! and an old disk cannot confirm a write (rule: seal-survives-restart).

use crate::Config;
use crate::batch::{Achievement, Batch, Outcome};
use crate::catalog::Catalog;
use crate::directories::Directories;
use crate::head::{DiskState, Fit, Head};
use crate::housekeeping::{Checkpoints, IdentityFile};
use crate::journal::Journal;
use crate::membership::Membership;
use crate::scheduler::Scheduler;
use crate::seals::Seals;
use crate::spares::{self, Spares};
use scatterback_format::replica::{HeadHeader, Header, Key};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::disk::{DiskClass, DiskDone, DiskLane, Durability};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Append, Open, ToCoordinator, ToMaster};
use scatterback_protocol::segment::{
    HeadNote, Note, NoteChange, ReplicaState, SPARES_MAX, SegmentInfo,
};
use scatterback_protocol::{Addr, COPIES, ClusterId, LogId, Retry, SegmentId, Time, Timing};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A silent master is reported to the coordinator this many times, each after twice the wait. Then
/// its head is taken to be abandoned.
const REPORTS_MAX: u32 = 16;
const CLOSES_REMEMBERED: usize = 64;

pub struct Heads {
    durability: Durability,
    boot_id: u64,
    timing: Timing,
    open: BTreeMap<Key, Watched>,
    /// A head with more than this to write uses the lane for large writes.
    small_bytes: usize,
    small_writes: Lane,
    large_writes: Lane,
    /// The disk limit has let small writes pass large ones, which therefore go next.
    is_turn_of_large: bool,
    /// For each log, the highest head that this process has been asked to open.
    highest: BTreeMap<LogId, SegmentId>,
    /// The last few heads whose close this process has confirmed. It may confirm those again, but
    /// not one that it finds closed on the disk, since a seal may have come between.
    closed: VecDeque<Key>,
}

/// One of the two disk lanes that write heads. A head is in at most one batch at a time, so its
/// writes stay in order.
#[derive(Default)]
struct Lane {
    /// The job that the disk has.
    batch: Option<Batch>,
    /// The next batch starts after this head, so that a busy one cannot crowd out the rest.
    last_served: Option<Key>,
}

impl Lane {
    fn has(&self, key: Key) -> bool {
        let mut shares = self.batch.iter().flat_map(|batch| &batch.shares);
        shares.any(|share| share.key == key)
    }
}

struct Watched {
    head: Head,
    /// When to tell the coordinator that the head's master is silent, unless that speaks first.
    report: Retry,
    /// Its master waits to hear that a counter of the store is on the disk.
    awaits_counter: bool,
}

/// The parts of the backup that heads consult or keep up to date.
pub struct Context<'a> {
    pub now: Time,
    pub cluster: ClusterId,
    pub disk: DiskState,
    pub seals: &'a Seals,
    pub catalog: &'a mut Catalog,
    pub directories: &'a mut Directories,
    pub checkpoints: &'a mut Checkpoints,
    pub spares: &'a mut Spares,
    pub journal: &'a mut Journal,
    pub identity: &'a mut IdentityFile,
}

impl Heads {
    pub fn new(config: &Config) -> Heads {
        Heads {
            durability: config.durability,
            boot_id: config.boot_id,
            timing: config.timing,
            open: BTreeMap::new(),
            small_bytes: config.small_write_bytes,
            small_writes: Lane::default(),
            large_writes: Lane::default(),
            is_turn_of_large: false,
            highest: BTreeMap::new(),
            closed: VecDeque::new(),
        }
    }

    pub fn is_open(&self, key: Key) -> bool {
        self.open.contains_key(&key)
    }

    pub fn is_writing(&self) -> bool {
        self.small_writes.batch.is_some() || self.large_writes.batch.is_some()
    }

    pub fn is_in_batch(&self, key: Key) -> bool {
        self.small_writes.has(key) || self.large_writes.has(key)
    }

    pub fn open(
        &mut self,
        master: Addr,
        open: Open,
        me: Membership,
        cx: &mut Context,
        out: &mut Outbox,
    ) {
        let key = Key::head(open.log, open.segment);
        if let Some(Watched { head, .. }) = self.open.get(&key) {
            return head.acknowledge(cx.disk, cx.now, out);
        }
        let highest = self.highest.entry(key.log).or_default();
        let standing = Standing {
            me,
            highest_asked: std::mem::replace(highest, key.segment.max(*highest)),
            is_sealed: cx.seals.is_sealed(key.log),
            has_file: cx.catalog.get(key).is_some(),
            replicas: cx.catalog.len(),
        };
        if !may_open(&open, standing) {
            return self.refuse(master, key, (cx.seals, cx.now), out);
        }
        let terms = HeadHeader {
            backups: open.backups,
            lease: open.lease,
            boot_id: (self.durability == Durability::Memory).then_some(self.boot_id),
            skips_journal: !cx.journal.is_in_use(),
            spares: open.spares,
        };
        let header = Header::new(cx.cluster, key, &open.digest, Some(terms));
        let spare = cx.spares.take().map(spares::file_name);
        self.watch(
            key,
            Head::create(master, &header, open.digest, spare),
            cx.now,
        );
        cx.catalog.begin(key, header);
        self.grant(key, open.ticket, cx)
            .acknowledge(cx.disk, cx.now, out);
    }

    pub fn append(&mut self, master: Addr, append: Append, cx: &mut Context, out: &mut Outbox) {
        let key = Key::head(append.log, append.segment.id);
        if Mutant::AppendAfterRestart.is_on() {
            self.revive(master, key, cx);
        }
        let Some(watched) = self.open.get_mut(&key) else {
            return self.refuse(master, key, (cx.seals, cx.now), out);
        };
        if let Some(counter) = append.counter.filter(|&it| it > cx.disk.counter) {
            cx.identity.demand(counter);
            cx.disk.heard = cx.identity.get().counter;
            watched.awaits_counter = true;
        }
        if let Some(earliest) = append.earliest {
            cx.catalog.note_word(key, Time(earliest), cx.now);
        }
        let respite = Duration::from_millis(append.respite_ms.unwrap_or(0).into());
        watched.report =
            Retry::at(cx.now + self.timing.silence() + respite.min(self.timing.heartbeat()));
        match watched.head.receive(&append) {
            // New records are answered when they are held.
            Fit::Follows(offset) => {
                cx.directories.append(key, offset, &append.records);
                self.grant(key, append.ticket, cx);
            }
            Fit::Renewal if append.is_beat == Some(true) => {}
            // A renewal must not wait for the disk.
            Fit::Renewal => self
                .grant(key, append.ticket, cx)
                .acknowledge(cx.disk, cx.now, out),
            Fit::Gap => {
                Mark::AppendOutOfOrder.hit();
                self.refuse(master, key, (cx.seals, cx.now), out);
            }
        }
    }

    pub fn close(
        &mut self,
        master: Addr,
        log: LogId,
        segment: SegmentInfo,
        cx: &mut Context,
        out: &mut Outbox,
    ) {
        let key = Key::head(log, segment.id);
        if self.open.get(&key).is_some_and(|it| it.head.lacks_file()) {
            self.forget(key);
        }
        // A closing block that reached the disk before its records would look like damage.
        let must_sync = self.durability == Durability::Memory && segment.length > 0;
        let sync = || must_sync.then(|| cx.checkpoints.demand(key));
        let watched = self.open.get_mut(&key);
        if !watched.is_some_and(|watched| watched.head.close(segment, sync)) {
            self.refuse(master, key, (cx.seals, cx.now), out);
        }
    }

    /// A checkpoint may have ended, and the heads whose syncs failed have been rejected.
    pub fn follow_checkpoints(&mut self, cx: &mut Context, out: &mut Outbox) {
        let heads = self.open.iter_mut();
        let synced =
            heads.filter_map(|(&key, it)| Some((key, it.head.follow_checkpoints(cx.checkpoints)?)));
        for (key, segment) in Vec::from_iter(synced) {
            self.confirm_close(key, segment, cx, out);
        }
    }

    /// From now on nothing is confirmed for these heads, so what the catalog says of them is final.
    pub fn give_up(&mut self, chosen: impl Fn(Key) -> bool, cx: &mut Context) {
        for (key, Watched { head, .. }) in self.open.extract_if(.., |key, _| chosen(*key)) {
            // A close that is on its way to the disk may still land, so nothing beyond it can be
            // counted on.
            if let Some(closed) = head.closing() {
                cx.catalog.cut_back(key, closed);
            }
            // Every look-up in a dead log needs the directory of its head.
            if !cx.seals.is_sealed(key.log) {
                cx.directories.forget(key);
            }
            cx.checkpoints.request(key);
        }
    }

    /// Ends a head whose file cannot be believed, if it is open and needs one, and tells its master.
    pub fn reject(&mut self, key: Key, (seals, now): (&Seals, Time), out: &mut Outbox) {
        if (self.open.get_mut(&key)).is_some_and(|it| it.head.do_without_file()) {
            return;
        }
        if let Some(Watched { head, .. }) = self.open.remove(&key) {
            self.refuse(head.master(), key, (seals, now), out);
        }
    }

    /// Drops a head whose file is being deleted.
    pub fn forget(&mut self, key: Key) {
        self.open.remove(&key);
    }

    /// A master whose connection closes is reported at once.
    pub fn disconnected(&mut self, now: Time, peer: Addr) {
        for Watched { head, report, .. } in self.open.values_mut() {
            if head.master() == peer && report.tries() == 0 {
                *report = Retry::at(now);
            }
        }
    }

    /// Returns when the next report is due, and the heads that are now taken to be abandoned.
    pub fn report_silent_masters(
        &mut self,
        coordinator: Option<Addr>,
        cx: &mut Context,
        out: &mut Outbox,
    ) -> (Time, Vec<Key>) {
        let mut abandoned = Vec::new();
        for (&key, Watched { report, .. }) in &mut self.open {
            if report.fire(cx.now, self.timing.suspicion()) {
                if let Some(coordinator) = coordinator {
                    out.send(coordinator, ToCoordinator::Suspect { log: key.log });
                }
                if report.tries() == REPORTS_MAX {
                    abandoned.push(key);
                }
            }
        }
        if !abandoned.is_empty() {
            self.give_up(|key| abandoned.contains(&key), cx);
        }
        let reports = self.open.values().map(|watched| watched.report.due());
        (reports.fold(Time::NEVER, Time::min), abandoned)
    }

    /// Starts a batch on each lane that is free, with what has arrived while its last one was being
    /// written. Returns when to be called again.
    pub fn start_batches(
        &mut self,
        now: Time,
        files: (&mut Journal, &mut IdentityFile),
        scheduler: &mut Scheduler,
        out: &mut Outbox,
    ) -> Time {
        // At the disk limit the lanes take turns. Otherwise the one that asks first could use it all.
        if self.is_turn_of_large {
            self.start_batch(now, DiskLane::LargeWrites, None, scheduler, out);
        }
        let small_was_free = self.small_writes.batch.is_none();
        let small = self.start_batch(now, DiskLane::Head, Some(files), scheduler, out);
        let large = self.start_batch(now, DiskLane::LargeWrites, None, scheduler, out);
        self.is_turn_of_large |= small_was_free && self.small_writes.batch.is_some();
        self.is_turn_of_large &= large != Time::NEVER;
        small.min(large)
    }

    /// Only one lane is given the journal and the identity file, which must be written in order.
    fn start_batch(
        &mut self,
        now: Time,
        name: DiskLane,
        files: Option<(&mut Journal, &mut IdentityFile)>,
        scheduler: &mut Scheduler,
        out: &mut Outbox,
    ) -> Time {
        let (lane, other) = match name {
            DiskLane::LargeWrites => (&mut self.large_writes, &self.small_writes),
            _ => (&mut self.small_writes, &self.large_writes),
        };
        // A disk with seeks has one arm, which a second lane would only pull back and forth.
        let has_two_lanes = scheduler.seek_bytes() == 0;
        let is_due = |key: Key, head: &Head| {
            let is_large = || has_two_lanes && head.has_large_write(self.small_bytes);
            head.has_unwritten() && is_large() == (name == DiskLane::LargeWrites) && !other.has(key)
        };
        let (journal, identity) = files.unzip();
        let identity = identity.filter(|it| it.has_demand());
        let has_writes = || self.open.iter().any(|(&key, it)| is_due(key, &it.head));
        if lane.batch.is_some() || identity.is_none() && !has_writes() {
            return Time::NEVER;
        }
        if let Err(later) = scheduler.admit(now, DiskClass::Head) {
            return later;
        }
        let heads = self.open.iter_mut();
        let mut waiting: Vec<_> = heads.filter(|(key, it)| is_due(**key, &it.head)).collect();
        let served = waiting.partition_point(|(key, _)| Some(**key) <= lane.last_served);
        waiting.rotate_left(served);

        let (mut batch, mut ops) = (Batch::default(), Vec::new());
        let mut room = scheduler.batch_bytes();
        for (&key, Watched { head, .. }) in waiting {
            batch.shares.push(head.take_share(&mut room, &mut ops));
            lane.last_served = Some(key);
            room = room.saturating_sub(scheduler.seek_bytes());
            if room == 0 {
                break;
            }
        }
        if self.durability == Durability::Disk && !Mutant::HeldBeforeSync.is_on() {
            if let Some(journal) = journal {
                batch.add_journal_record(&mut ops, journal);
            }
            batch.add_syncs(&mut ops);
            if !Mutant::LateWatermark.is_on() {
                batch.add_watermarks(&mut ops);
            }
        }
        if let Some(identity) = identity {
            let (counter, more) = identity.meet_demand(self.durability);
            batch.counter = Some((counter, ops.len()..ops.len() + more.len()));
            ops.extend(more);
        }
        if name == DiskLane::Head && other.batch.is_some() {
            Mark::SmallWritePassedLarge.hit();
        }
        lane.batch = Some(batch);
        scheduler.start(now, DiskClass::Head, name, ops, out);
        Time::NEVER
    }

    /// Confirms what a batch has achieved. Returns the files that cannot be believed any more.
    pub fn batch_done(&mut self, done: &DiskDone, cx: &mut Context, out: &mut Outbox) -> Vec<Key> {
        let lane = match done.lane {
            DiskLane::LargeWrites => &mut self.large_writes,
            _ => &mut self.small_writes,
        };
        let (batch, results) = (lane.batch.take().expect("it had a job"), &done.results);
        if let Some(record) = batch.journal_record.clone() {
            cx.journal
                .appended(results[record].iter().all(Result::is_ok));
        }
        let counter = batch.counter.clone();
        let counter = counter.filter(|(_, ops)| results[ops.clone()].iter().all(Result::is_ok));
        if let Some((counter, _)) = counter {
            cx.identity.hold(counter);
            cx.identity.pass_trials(cx.now, out);
            cx.disk.counter = cx.identity.held_counter();
            for watched in self.open.values_mut().filter(|it| it.awaits_counter) {
                watched.awaits_counter = cx.identity.has_demand();
                watched.head.acknowledge(cx.disk, cx.now, out);
            }
        }
        let mut damaged = Vec::new();
        for share in &batch.shares {
            let key = share.key;
            // The batch of a head that was given up meanwhile may have undone its last watermark.
            if batch.is_journalled(share)
                || self.durability == Durability::Memory
                || !self.is_open(key)
            {
                cx.checkpoints.request(key);
                if share.is_new {
                    cx.checkpoints.request_folder_sync();
                }
            }
            match batch.outcome(share, results) {
                Outcome::Written => {
                    if let Some(achievement) = share.achieves {
                        self.confirm(key, achievement, cx, out);
                    }
                }
                // What was held before is unharmed, and may be all there is.
                Outcome::WriteFailed if !cx.catalog.is_unfinished(key) => {
                    self.end_early(key, cx, out)
                }
                Outcome::WriteFailed | Outcome::SyncFailed => {
                    Mark::WriteFailed.hit();
                    self.reject(key, (cx.seals, cx.now), out);
                    if let Some(Watched { head, .. }) = self.open.get(&key) {
                        head.acknowledge(cx.disk, cx.now, out);
                    }
                    damaged.push(key);
                }
            }
        }
        damaged
    }

    fn end_early(&mut self, key: Key, cx: &mut Context, out: &mut Outbox) {
        if let Some(Watched { head, .. }) = self.open.get(&key) {
            Mark::WriteFailed.hit();
            self.refuse(head.master(), key, (cx.seals, cx.now), out);
            self.give_up(|other| other == key, cx);
        }
    }

    fn confirm(&mut self, key: Key, achievement: Achievement, cx: &mut Context, out: &mut Outbox) {
        // If the log was sealed while the disk was busy, the master must hear nothing.
        let Some(Watched { head, .. }) = self.open.get_mut(&key) else {
            return;
        };
        assert_unsealed(key, cx.seals);
        match achievement {
            _ if head.lacks_file() => {}
            Achievement::Holds { segment, bytes } => {
                let state = ReplicaState::Open(head.terms().clone());
                cx.catalog.advance(key, segment, state);
                cx.checkpoints.request(key);
                head.sync_digest(cx.checkpoints);
                head.hold(bytes);
                out.notes.push(NoteChange::Set(Note::Head(HeadNote {
                    cluster: cx.cluster,
                    log: key.log,
                    confirmed: segment,
                })));
                head.acknowledge(cx.disk, cx.now, out);
            }
            Achievement::Closed(_)
                if self.durability == Durability::Memory && !Mutant::ClosedBeforeSync.is_on() =>
            {
                head.sync_closing_block(cx.checkpoints)
            }
            Achievement::Closed(segment) => self.confirm_close(key, segment, cx, out),
        }
    }

    /// The master counts on it that no power cut undoes this close (rule: any-three-jurors), or takes the head's
    /// records (rule: synced-before-freed).
    fn confirm_close(
        &mut self,
        key: Key,
        segment: SegmentInfo,
        cx: &mut Context,
        out: &mut Outbox,
    ) {
        assert_unsealed(key, cx.seals);
        let Watched { head, .. } = self.open.remove(&key).expect("the head is open");
        let records_start = cx.catalog.advance(key, segment, ReplicaState::Closed);
        cx.directories.close(key, segment, records_start);
        let Key { log, segment, .. } = key;
        if !Mutant::NoteOutlivesClose.is_on() {
            out.notes.push(NoteChange::Clear(log, segment));
        }
        let clock = Some(cx.now.0);
        out.send(
            head.master(),
            ToMaster::Closed {
                log,
                segment,
                clock,
            },
        );
        self.closed.push_front(key);
        self.closed.truncate(CLOSES_REMEMBERED);
    }

    fn watch(&mut self, key: Key, head: Head, now: Time) {
        let watched = Watched {
            head,
            report: Retry::at(now + self.timing.silence()),
            awaits_counter: false,
        };
        self.open.insert(key, watched);
    }

    /// Notes a request from an open head's master. The lease that it asks for began before now.
    fn grant(&mut self, key: Key, ticket: u64, cx: &mut Context) -> &Head {
        assert_unsealed(key, cx.seals);
        let Watched { head, .. } = self.open.get_mut(&key).expect("the head is open");
        cx.catalog.set_lease(key, cx.now + head.terms().lease);
        head.note_ticket(ticket);
        head
    }

    fn refuse(&self, master: Addr, key: Key, (seals, now): (&Seals, Time), out: &mut Outbox) {
        let Key { log, segment, .. } = key;
        if seals.is_sealed(log) {
            Mark::SealedLogRefused.hit();
            out.send(master, ToMaster::Sealed { log });
        } else if self.closed.contains(&key) {
            let clock = Some(now.0);
            out.send(
                master,
                ToMaster::Closed {
                    log,
                    segment,
                    clock,
                },
            );
        } else {
            out.send(master, ToMaster::Refused { log, segment });
        }
    }

    /// Only for a mutant: takes up a head of an earlier process, which is forbidden
    /// (rule: seal-survives-restart).
    fn revive(&mut self, master: Addr, key: Key, cx: &Context) {
        if let Some(stored) = cx.catalog.get(key)
            && let Some((header, replica)) = stored.header().zip(stored.replica())
            && matches!(replica.state, ReplicaState::Open(_))
            && !self.is_open(key)
            && !cx.seals.is_sealed(key.log)
        {
            self.watch(key, Head::revive(master, header, replica.segment), cx.now);
        }
    }
}

/// What a backup knows when it is asked to open a head that is not open.
#[derive(Clone, Copy)]
struct Standing {
    me: Membership,
    /// The highest head of that log that this process was asked to open before.
    highest_asked: SegmentId,
    is_sealed: bool,
    has_file: bool,
    /// How many replicas the backup holds, of all logs.
    replicas: usize,
}

fn may_open(open: &Open, standing: Standing) -> bool {
    // A repeat of an open that was carried out before, by this process or an earlier one, would
    // make an empty replica that looks unbroken.
    let may_be_repeat = open.segment <= standing.highest_asked
        || standing.has_file
        || standing.me.is_of_earlier_process(open.incarnation)
            && !Mutant::OpenFromEarlierIncarnation.is_on();
    // A draining backup refuses heads only once it is empty, since a master that is refused needs
    // a coordinator to move on (rule: close-before-count).
    let is_drained = standing.me.is_draining() && standing.replicas == 0;
    let fits_header = open.backups.len() <= COPIES && open.spares.len() <= SPARES_MAX;
    // The master may mean another node that has, or had, this address. It may even be that node.
    let is_for_another = open.log == standing.me.incarnation()
        || !open.backups.is_empty() && !open.backups.contains(&standing.me.node());
    fits_header && !is_for_another && !may_be_repeat && !is_drained && !standing.is_sealed
}

/// The proof of a log's end assumes that a sealed inventory is final (rule: seal-survives-restart).
fn assert_unsealed(key: Key, seals: &Seals) {
    assert!(
        !seals.is_sealed(key.log) || Mutant::AppendAfterSeal.is_on(),
        "a sealed log gets no confirmation and no lease"
    );
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{DIGEST, LEASE, LOG};
    use scatterback_protocol::NodeId;

    #[test]
    fn a_head_is_opened_only_if_that_cannot_be_a_repeat_and_its_log_is_not_sealed() {
        let open = Open {
            log: LOG,
            segment: SegmentId(5),
            incarnation: LogId(20),
            backups: vec![NodeId(1); COPIES],
            spares: Vec::new(),
            lease: LEASE,
            ticket: 0,
            digest: DIGEST.into(),
        };
        let joined = |incarnation, earlier| Membership::new(NodeId(1), LogId(incarnation), earlier);
        let usual = Standing {
            me: joined(20, None),
            highest_asked: SegmentId(4),
            is_sealed: false,
            has_file: false,
            replicas: 0,
        };
        let (restarted, rejoined) = (joined(21, None), joined(21, Some(usual.me)));
        #[rustfmt::skip]
        let cases = [
            ("the usual case", usual, true),
            ("a sealed log", Standing { is_sealed: true, ..usual }, false),
            ("meant for another node", Standing { me: Membership::new(NodeId(2), LogId(19), None), ..usual }, false),
            ("its own log", Standing { me: joined(LOG.0, None), ..usual }, false),
            ("a file exists", Standing { has_file: true, ..usual }, false),
            ("asked before", Standing { highest_asked: SegmentId(5), ..usual }, false),
            ("meant for an earlier process", Standing { me: restarted, ..usual }, false),
            ("meant for this process before it rejoined", Standing { me: rejoined, ..usual }, true),
        ];
        for (name, standing, expected) in cases {
            assert_eq!(may_open(&open, standing), expected, "{name}");
        }
        let backups = vec![NodeId(1); COPIES + 1];
        assert!(!may_open(&Open { backups, ..open }, usual));
    }
}
