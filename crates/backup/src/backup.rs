//! The backup as a whole: it routes inputs to its parts, and passes one part's results to another.

use crate::catalog::Catalog;
use crate::dead_logs::DeadLogs;
use crate::directories::Directories;
use crate::head::DiskState;
use crate::heads::{self, Heads};
use crate::housekeeping::{self, Checkpoints, Housekeeping, IdentityFile};
use crate::inventory::{self, Inventories};
use crate::journal::Journal;
use crate::membership::Membership;
use crate::replicas::contents::{self, Contents, Setting};
use crate::replicas::copies::{self, Copies, Ended};
use crate::replicas::kept::{self, Errand};
use crate::replicas::reads::{Asker, Finished, ReadResult, Reads, Subject};
use crate::replicas::scrubber::Scrubber;
use crate::replicas::startup::{Startup, Step};
use crate::scheduler::Scheduler;
use crate::seals::Seals;
use crate::seats::Seats;
use crate::spares::Spares;
use crate::{Config, Identity};
use scatterback_format::replica::{BLOCKS_BYTES, Block, IDENTITY_FILE, Key, Unread};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::copies::KeepDirectory;
use scatterback_protocol::disk::{DiskClass, DiskDone, DiskLane, Durability, Listing};
use scatterback_protocol::fence::FencedLogs;
use scatterback_protocol::halves::{BackupOrder, BackupStatus, DiskStats};
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Append, CopyOrder, CopyOutcome, CopyReport, Open, Purpose};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::segment::{HeadNote, NoteChange, ReplicaState, SEGMENT_BYTES_MAX};
use scatterback_protocol::takeover::{Read, ReadPart};
use scatterback_protocol::{Addr, ClusterId, LogId, NodeId, SegmentId, Time};

/// A full segment, and a digest that is no larger.
const FILE_BYTES_MAX: usize = BLOCKS_BYTES + 2 * SEGMENT_BYTES_MAX;

/// One node's backup: a state machine that takes messages and disk results, and emits messages and
/// disk jobs.
pub struct Backup {
    config: Config,
    /// None until the cluster has admitted this process, and again once it is stopping.
    membership: Option<Membership>,
    is_stopping: bool,
    records_stop: bool,
    identity: IdentityFile,
    startup: Startup,
    catalog: Catalog,
    seals: Seals,
    seats: Seats,
    fenced: FencedLogs,
    heads: Heads,
    journal: Journal,
    spares: Spares,
    checkpoints: Checkpoints,
    copies: Copies,
    reads: Reads,
    scrubber: Scrubber,
    directories: Directories,
    dead_logs: DeadLogs,
    inventories: Inventories,
    housekeeping: Housekeeping,
    /// A chunk of a copy that is ready goes before the next chores. Under `Durability::Memory` each
    /// open and close demands a checkpoint, so a busy backup always has chores.
    is_turn_of_copies: bool,
    scheduler: Scheduler,
    /// The heads that are gone, and whose notes have yet to be cleared.
    unwanted_notes: Vec<Key>,
}

impl Backup {
    /// A backup that has yet to look at its disk.
    pub fn new(config: Config) -> Backup {
        let (timing, mut seats) = (config.timing, Seats::default());
        seats.inherit(&config.notes.seats);
        seats.lacks_notes = config.notes.are_not_kept;
        Backup {
            membership: None,
            is_stopping: false,
            records_stop: false,
            identity: IdentityFile::new(config.notes.counter, config.durability),
            startup: Startup::new(config.durability, timing.disk_retry()),
            catalog: Catalog::default(),
            seals: Seals::default(),
            seats,
            fenced: FencedLogs::default(),
            heads: Heads::new(&config),
            journal: Journal::new(config.journal_bytes, config.seed),
            spares: Spares::new(config.seed),
            checkpoints: Checkpoints::new(config.durability, timing),
            copies: Copies::new(timing),
            reads: Reads::default(),
            scrubber: Scrubber::new(config.scrub_interval, timing),
            directories: Directories::default(),
            dead_logs: DeadLogs::new(config.memory_bytes, config.segment_bytes, timing),
            inventories: Inventories::new(timing.inventory()),
            is_turn_of_copies: false,
            housekeeping: Housekeeping::new(&config),
            scheduler: Scheduler::new(config.disk_rate, config.disk_seek),
            unwanted_notes: Vec::new(),
            config,
        }
    }

    /// The cluster that this disk belongs to, and the highest counter seen from its store.
    pub fn identity(&self) -> Identity {
        self.identity.get()
    }

    /// Whether every file has been read. The node joins only then.
    pub fn is_loaded(&self) -> bool {
        self.startup.is_loaded()
    }

    /// What the rest of the node needs to know of the backup.
    pub fn status(&self, now: Time) -> BackupStatus {
        BackupStatus {
            is_loaded: self.is_loaded(),
            cluster: self.identity().cluster,
            disk_since: self.identity().since,
            counter: self.identity().counter,
            counter_doubt: self.identity.doubt(),
            fence_version: self.fenced.version,
            is_draining: self.membership.is_some_and(Membership::is_draining),
            has_stopped: self.is_stopping && self.is_synced() && !self.identity.awaits_last_save(),
            records_stop: self.records_stop,
            disk: DiskStats {
                rate: self.scheduler.rate(),
                charged: self.scheduler.charged(),
                replicas: self.catalog.len() + self.housekeeping.deletions().files_left(),
                replica_bytes: self.housekeeping.space().replica_bytes(),
                room_bytes: self.housekeeping.space().room_bytes(),
                is_disk_low: self.housekeeping.space().is_disk_low(),
                is_disk_failed: self.scheduler.has_disk_failed(),
                syncs: self.scheduler.syncs().times(now),
            },
        }
    }

    /// Takes an order from the rest of the node.
    pub fn obey(&mut self, now: Time, order: BackupOrder) {
        match order {
            // The map comes with each poll.
            BackupOrder::FollowMap { .. } => {}
            BackupOrder::Admit {
                cluster,
                node,
                incarnation,
            } => self.admit(now, cluster, node, incarnation),
            BackupOrder::NoteReplacement => self
                .membership
                .iter_mut()
                .for_each(Membership::note_replacement),
            BackupOrder::AdmitDead {
                cluster,
                incarnation,
            } => self.identity.admit(cluster, incarnation),
            BackupOrder::RememberCounter(counter) => self.identity.remember_counter(counter),
            BackupOrder::Fence(logs) => self.fenced = logs,
            BackupOrder::Retire(log) if self.membership.is_some() => self.retire(log),
            BackupOrder::Retire(_) => {}
            BackupOrder::FreeUnlisted(log, segments) => {
                (self.catalog.side_copies(log, &segments).into_iter())
                    .for_each(|it| self.delete(it));
                self.inventories.announce(log, now);
            }
            BackupOrder::GiveWayToReplay => self.copies.give_way_to_replay(now),
            BackupOrder::SetDiskRate(rate) => self.scheduler.set_rate(now, rate),
            BackupOrder::Stop => self.stop(now),
        }
    }

    /// Called each time the node has joined.
    pub fn admit(&mut self, now: Time, cluster: ClusterId, node: NodeId, incarnation: LogId) {
        assert!(self.is_loaded(), "no inventory may leave out a replica");
        self.membership = Some(Membership::new(node, incarnation, self.membership));
        self.identity.admit(cluster, incarnation);
        self.identity.keep_seats(self.seats.end_all(cluster));
        self.seats.disk_since = self.identity().since;
        // Masters count a replica only for one incarnation (rule: replicas-are-rechecked).
        let heard_at = now + self.config.timing.first_inventory();
        self.inventories.announce_all(&self.catalog, heard_at);
    }

    /// Whether it would confirm a read of this log in that incarnation's name (rule: witnesses-vouch).
    pub fn vouches(&self, log: LogId, incarnation: LogId) -> bool {
        let is_asked =
            |me: Membership| me.incarnation() == incarnation || Mutant::AnyProcessVouches.is_on();
        self.membership.is_some_and(is_asked)
            && !self.fenced.contains(log)
            && self.seals.allow_vouching(log)
    }

    /// Takes a message from a peer. It is dropped unless the node has joined.
    pub fn handle(&mut self, now: Time, from: Addr, message: ToBackup, out: &mut Outbox) {
        let Some(me) = self.membership else { return };
        match message {
            // A fence may be lifted, so its master is not told (rule: store-never-goes-back).
            ToBackup::Open(Open { log, .. })
            | ToBackup::Append(Append { log, .. })
            | ToBackup::Confirm(Confirm { log, .. })
            | ToBackup::Close { log, .. }
            | ToBackup::Free { log, .. }
                if self.fenced.contains(log) && !self.seals.is_sealed(log) => {}
            ToBackup::Open(open) => {
                let (heads, mut cx) = self.heads(now);
                heads.open(from, open, me, &mut cx, out);
            }
            ToBackup::Append(append) => {
                let (heads, mut cx) = self.heads(now);
                heads.append(from, append, &mut cx, out);
            }
            ToBackup::Confirm(it) if it.is_trial => self.identity.begin_trial(from, it),
            ToBackup::Confirm(it) => {
                let me = (self.identity().cluster, me);
                self.seals
                    .confirm((from, it), me, &mut self.seats, now, out)
            }
            ToBackup::Close { log, segment } => {
                (out.notes).extend(self.seats.pass(log, me.incarnation(), segment.id));
                let (heads, mut cx) = self.heads(now);
                heads.close(from, log, segment, &mut cx, out)
            }
            ToBackup::Free {
                log,
                segments,
                stamp,
            } => self.free(log, &segments, stamp, me),
            ToBackup::WantInventory(log) => self.inventories.announce_soon(log, now),
            ToBackup::Copy(order) => self.order_copy(now, from, &order, out),
            ToBackup::KeepDirectory(it) if self.seals.is_sealed(it.log) => {}
            ToBackup::KeepDirectory(it) if it.bytes.is_empty() => self.send_directory(*it, out),
            ToBackup::KeepDirectory(it) => {
                if let Some(order) = kept::copy_of(&it) {
                    self.order_copy(now, it.master, &order, out);
                    self.copies.supply(&order, it.bytes);
                }
            }
            ToBackup::Fetch(fetch) => self.reads.serve_fetch(&self.catalog, from, fetch, out),
            ToBackup::Fetched { fetch, bytes } => {
                let directories = &mut self.directories;
                let ended = self.copies.fetched(from, fetch, bytes, directories, out);
                self.end_copies(ended, out);
            }
            // Another backup has fetched this segment from here, and found it wrong.
            ToBackup::Verify { log, segment } => {
                if let Some((key, _)) = self.catalog.covering(log, &segment) {
                    self.reads.scrub(&self.catalog, key, DiskClass::Repair);
                }
            }
            ToBackup::Seal { log, lowest } => {
                self.seal(now, log);
                let inventory = inventory::take(
                    now,
                    (log, lowest),
                    me,
                    (&self.seals, &self.seats),
                    &mut self.catalog,
                );
                out.send(from, ToCoordinator::Inventory(inventory));
            }
            ToBackup::ReadDigest { log, segment } => (self.reads).serve_digest(
                &self.catalog,
                Asker::Coordinator(from),
                (log, segment),
                out,
            ),
            ToBackup::FetchDigest(log, segment) => {
                (self.reads).serve_digest(&self.catalog, Asker::Backup(from), (log, segment), out)
            }
            ToBackup::FetchedDigest {
                log,
                segment,
                digest,
            } => {
                let ended = self.copies.digest_fetched((log, segment), digest);
                self.end_copies(ended, out);
            }
            ToBackup::CheckPrefix { log, prefix } => {
                let parties = (from, me.incarnation());
                self.reads
                    .check_prefix(&self.catalog, parties, (log, prefix))
            }
            ToBackup::Read(read) => self.serve_read(now, from, read, out),
            ToBackup::TestLink(ticket) => {
                let padding = scatterback_protocol::detour::PADDING.clone();
                out.send(from, ToMaster::LinkTested { ticket, padding });
            }
            // The serving half checks this, and gives an order.
            ToBackup::Retired { .. } | ToBackup::FreeUnlisted { .. } => {}
            ToBackup::KeepOpen => {}
        }
    }

    /// A peer's connection has closed.
    pub fn disconnected(&mut self, now: Time, peer: Addr) {
        self.heads.disconnected(now, peer);
    }

    /// Takes the results of a disk job.
    pub fn disk_done(&mut self, now: Time, done: DiskDone, out: &mut Outbox) {
        self.scheduler.finished(now, done.lane);
        let had_failed = self.scheduler.has_disk_failed();
        (self.scheduler.watch()).finished(now, &done, self.config.timing);
        match done.lane {
            // (rule: replicas-are-rechecked) nothing says what the disk has kept meanwhile.
            DiskLane::Probe if had_failed && !self.scheduler.has_disk_failed() => {
                self.catalog.forget_verifications()
            }
            DiskLane::Probe => {}
            DiskLane::Head if self.startup.is_writing() => {
                let step = self.startup.written(now, &done.results, &mut self.journal);
                self.take_step(now, step, out);
            }
            DiskLane::Head | DiskLane::LargeWrites => {
                let (heads, mut cx) = self.heads(now);
                for key in heads.batch_done(&done, &mut cx, out) {
                    self.sync_failed(now, key);
                }
            }
            DiskLane::Lookup | DiskLane::Replay => {
                self.dead_logs.disk_done(done, now, out);
                for suspect in self.dead_logs.take_suspects() {
                    self.reads.scrub(&self.catalog, suspect, DiskClass::Repair);
                }
            }
            DiskLane::Read => {
                for finished in self.reads.done(done.results, &self.catalog, out) {
                    self.read_finished(now, finished, out);
                }
            }
            DiskLane::Background if self.housekeeping.is_running() => {
                let (housekeeping, mut cx) = self.housekeeping(now);
                for key in housekeeping.done(&done.results, &mut cx) {
                    Mark::WriteFailed.hit();
                    self.heads.reject(key, (&self.seals, now), out);
                    self.sync_failed(now, key);
                }
                let (heads, mut cx) = self.heads(now);
                heads.follow_checkpoints(&mut cx, out);
                self.is_turn_of_copies = self.config.durability == Durability::Memory;
            }
            DiskLane::Background => {
                let ended = self.copies.written(now, &done.results, &mut self.scheduler);
                self.end_copies(ended, out);
            }
        }
    }

    /// Starts whatever the disk has room for, and returns when to be called again.
    pub fn poll(&mut self, now: Time, map: &ClusterMap, out: &mut Outbox) -> Time {
        if let Some(me) = &mut self.membership {
            me.follow_map(map);
        }
        self.housekeeping.follow_map(map);
        let unwanted = self.unwanted_notes.drain(..);
        (out.notes).extend(unwanted.map(|key| NoteChange::Clear(key.log, key.segment)));
        out.notes.extend(self.identity.take_note());
        out.notes.extend(self.seats.take_unwanted_notes());
        let (files, scheduler) = ((&mut self.journal, &mut self.identity), &mut self.scheduler);
        let deadlines = [
            self.heads.start_batches(now, files, scheduler, out),
            self.dead_logs.poll(scheduler, now, out),
            self.poll_reads(now, out),
            self.fetch_copies(now, out),
            self.fill_background_lane(now, out),
            self.report_silent_masters(now, map, out),
            self.send_inventories(now, map, out),
            self.watch_disk(now, out),
            self.scheduler.end_turn(now),
        ];
        deadlines.into_iter().fold(Time::NEVER, Time::min)
    }

    /// Confirms nothing more, and syncs all that has been confirmed (rule: end-recorded-first).
    fn stop(&mut self, now: Time) {
        (self.membership, self.is_stopping) = (None, true);
        let (heads, mut cx) = self.heads(now);
        heads.give_up(|_| true, &mut cx);
        self.records_stop = self.is_loaded();
        if self.records_stop {
            let seats = self.seats.end_all(self.identity().cluster);
            self.identity.keep_seats(seats);
            self.identity.stop();
        }
    }

    /// Whether everything that was confirmed, or found at start-up, is synced.
    fn is_synced(&self) -> bool {
        let is_writing = self.housekeeping.is_running() || self.heads.is_writing();
        !is_writing && !self.checkpoints.has_requests()
    }

    fn watch_disk(&mut self, now: Time, out: &mut Outbox) -> Time {
        match self.membership {
            Some(_) => self
                .scheduler
                .probe(now, self.config.timing, &self.catalog, out),
            None => Time::NEVER,
        }
    }

    fn report_silent_masters(&mut self, now: Time, map: &ClusterMap, out: &mut Outbox) -> Time {
        let coordinator = map.coordinator.as_ref().map(|it| it.addr);
        let (heads, mut cx) = self.heads(now);
        let (deadline, abandoned) = heads.report_silent_masters(coordinator, &mut cx, out);
        // No inventory lists such a file, so nobody else would free it.
        for key in abandoned {
            self.delete_if_unfinished(key);
        }
        deadline
    }

    /// Housekeeping and copies share one lane. Housekeeping goes first, unless it is the copies' turn.
    fn fill_background_lane(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.housekeeping.is_running() || self.copies.is_writing() {
            return Time::NEVER;
        }
        if std::mem::take(&mut self.is_turn_of_copies) {
            let scheduler = &mut self.scheduler;
            self.copies.write(now, &self.catalog, scheduler, out);
            if self.copies.is_writing() {
                return Time::NEVER;
            }
        }
        let (housekeeping, mut cx) = self.housekeeping(now);
        let chores_at = housekeeping.start(&mut cx, out);
        if self.housekeeping.is_running() {
            return chores_at;
        }
        let scheduler = &mut self.scheduler;
        chores_at.min(self.copies.write(now, &self.catalog, scheduler, out))
    }

    // Dead logs, inventories and freeing.

    /// From now on, the log's master can save no write and renew no lease here.
    fn seal(&mut self, now: Time, log: LogId) {
        if !self.seals.seal(log) {
            return;
        }
        if !Mutant::AppendAfterSeal.is_on() {
            let (heads, mut cx) = self.heads(now);
            heads.give_up(|key| key.log == log, &mut cx);
        }
        self.cancel_copies(log);
        self.copies.give_way_to_replay(now);
        // The writes that have piled up for the dead master's slots are about to come all at once.
        let thawed_at = now + self.config.timing.replay_pause_max();
        self.scheduler.pace().expect_burst(thawed_at);
        let time = self.scheduler.watch().time_for_recovery(self.config.timing);
        self.checkpoints.put_off_until(now + time);
    }

    fn serve_read(&mut self, now: Time, owner: Addr, read: Read, out: &mut Outbox) {
        // Keys are looked up for as long as a replay is stuck, and it may be stuck for a copy.
        // A log that is not sealed is read only by its standing heirs.
        let is_replay =
            !matches!(read.part, ReadPart::Key { .. }) && self.seals.is_sealed(read.source);
        if is_replay || Mutant::CopiesAlwaysGiveWay.is_on() {
            self.copies.give_way_to_replay(now);
        }
        let Some(place) = self.catalog.place_of(read.source, &read.segment) else {
            return match kept::find(&self.catalog, &read) {
                Some(place) => self.reads.directory(place, Errand::Answer { owner, read }),
                None => out.send(owner, ToMaster::Unreadable(read)),
            };
        };
        let (file, segment) = (place.file, read.segment);
        let in_memory = || self.directories.get(file, segment);
        self.dead_logs
            .serve((owner, read), place, in_memory, now, out);
    }

    fn send_directory(&mut self, order: KeepDirectory, out: &mut Outbox) {
        let Some(place) = self.catalog.place_of(order.log, &order.segment) else {
            return;
        };
        let in_memory = self.directories.get(place.file, order.segment);
        let errand = Errand::Send {
            order,
            author: place.author,
        };
        if let Some(directory) = in_memory {
            errand.finish(directory.bytes().to_vec(), out);
        } else if !place.directory.is_empty() {
            self.reads.directory((place.file, place.directory), errand);
        }
    }

    fn send_inventories(&mut self, now: Time, map: &ClusterMap, out: &mut Outbox) -> Time {
        let Some(me) = self.membership else {
            return Time::NEVER;
        };
        self.inventories
            .go_round(now, &self.catalog, me.is_draining());
        for _ in 0..inventory::PER_TURN {
            let Some(log) = self.inventories.take_due(now) else {
                break;
            };
            let inventory = inventory::take(
                now,
                (log, None),
                me,
                (&self.seals, &self.seats),
                &mut self.catalog,
            );
            if let Some(master) = map.master_of(log).filter(|_| inventory.sealed.is_none()) {
                out.send(master.profile.peer_addr, ToMaster::Inventory(inventory));
            } else if Mutant::FreeWhenMapLacksLog.is_on() {
                self.retire(log);
            } else if let Some(coordinator) = &map.coordinator {
                out.send(coordinator.addr, ToCoordinator::Inventory(inventory));
            }
            self.inventories.sent(now, log, &self.catalog);
        }
        self.inventories.deadline()
    }

    /// `answers` is the incarnation and stamp of the inventory that led to this, if one did.
    fn free(
        &mut self,
        log: LogId,
        segments: &[SegmentId],
        answers: Option<(LogId, u64)>,
        me: Membership,
    ) {
        let is_stale = answers.is_some_and(|(incarnation, _)| incarnation != me.incarnation());
        // The coordinator counts on what a sealed inventory has shown it.
        if is_stale || self.seals.is_sealed(log) {
            return;
        }
        let stamp = answers.map(|(_, stamp)| stamp);
        for key in self.catalog.freeable(log, segments, stamp) {
            self.delete(key);
        }
    }

    fn retire(&mut self, log: LogId) {
        self.dead_logs.forget(log);
        self.seats.retire(log);
        self.cancel_copies(log);
        let files: Vec<Key> = self.catalog.of_log(log).map(|(key, _)| key).collect();
        files.into_iter().for_each(|key| self.delete(key));
    }

    fn delete(&mut self, key: Key) {
        self.housekeeping.delete(key, self.catalog.remove(key));
        self.heads.forget(key);
        if key == Key::head(key.log, key.segment) {
            self.unwanted_notes.push(key);
        }
        self.copies.forget(key);
        self.directories.forget(key);
    }

    /// The file may look whole in the page cache. It is judged anew once it has been written again and synced.
    fn sync_failed(&mut self, now: Time, key: Key) {
        let failed = &mut self.housekeeping.failed_syncs;
        // A head that is still open only grants a lease.
        let holds_nothing = self.catalog.is_unfinished(key) || self.heads.is_open(key);
        if !Mutant::LeaveFailedSync.is_on() {
            if !holds_nothing && !failed.contains(key) {
                self.scrubber.read_later(now, key);
            }
            failed.add(key);
        }
        self.mark_damaged(key);
    }

    fn mark_damaged(&mut self, key: Key) {
        if self.catalog.mark_damaged(key) {
            let file = &*key.file_name();
            tracing::warn!(file, "a replica is damaged or incomplete");
            self.inventories.announce(key.log, Time(0));
        }
    }

    // Copies.

    fn order_copy(&mut self, now: Time, requester: Addr, order: &CopyOrder, out: &mut Outbox) {
        let existing = (self.catalog).holding(order.log, &order.segment, order.needs_digest());
        self.catalog
            .mark_wanted(existing.unwrap_or(copies::file_of(order)));
        let outcome = match existing {
            Some(key) => self.vouch_for(key),
            None if refuses_copies(self.membership, &self.seals, order.log) => {
                CopyOutcome::CannotStore
            }
            None if self.awaits_twin(order) => CopyOutcome::Working,
            None => {
                // A master repeats its order long before it gives up, and most copies are done by then.
                let needs_no_answer = order.purpose != Purpose::End && !self.copies.has(order);
                self.copies.order(now, requester, order);
                if needs_no_answer {
                    return;
                }
                CopyOutcome::Working
            }
        };
        self.report_copy(requester, order, outcome, out);
    }

    /// A file is linked only when it would itself count as a copy, and has its directory.
    fn awaits_twin(&mut self, order: &CopyOrder) -> bool {
        let twin = (order.twin).and_then(|log| self.catalog.complete(log, &order.segment));
        twin.map(|(key, _)| key).is_some_and(|key| {
            self.vouch_for(key) != CopyOutcome::Held
                || self.directories.get(key, order.segment).is_some()
        })
    }

    /// A file that is here already counts as a copy once it is synced, and this process has written
    /// or checked it (rule: replicas-are-rechecked).
    fn vouch_for(&mut self, key: Key) -> CopyOutcome {
        if !self.checkpoints.is_pending(key) {
            if self.catalog.get(key).is_some_and(|it| it.is_verified()) {
                return CopyOutcome::Held;
            }
            Mark::OldReplicaChecked.hit();
            self.reads.scrub(&self.catalog, key, DiskClass::Repair);
            // An earlier process may have left the file in the page cache.
            self.checkpoints.request(key);
        }
        self.checkpoints.hurry();
        CopyOutcome::Working
    }

    fn fetch_copies(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.copies.is_empty() {
            return Time::NEVER;
        }
        let (space, stored) = (self.housekeeping.space(), self.scheduler.bytes_stored());
        let room = |order: &CopyOrder| space.room_for(order, stored);
        let failed = self.copies.fail_for_lack_of_room(room, space.refusal());
        self.end_copies(failed, out);
        let is_refused = |log| refuses_copies(self.membership, &self.seals, log);
        for key in self.copies.cancel(is_refused) {
            self.delete_if_unfinished(key);
        }
        let (cluster, deletions) = (self.identity().cluster, self.housekeeping.deletions());
        let awaits_deletion = |key| deletions.is_waiting(key);
        self.copies
            .start(now, cluster, &mut self.catalog, awaits_deletion);
        let chunk_bytes = self.scheduler.chunk_bytes();
        self.copies
            .take_from_memory(chunk_bytes, &mut self.directories);
        let (deadline, failed) = self.copies.fetch(now, chunk_bytes, out);
        self.end_copies(failed, out);
        deadline
    }

    fn end_copies(&mut self, copies: impl IntoIterator<Item = Ended>, out: &mut Outbox) {
        for copy in copies {
            let (key, segment) = (copy.key, copy.order.segment);
            self.report_copy(copy.requester, &copy.order, copy.outcome, out);
            if copy.outcome != CopyOutcome::Held {
                self.delete_if_unfinished(key);
                continue;
            }
            let records_start = self.catalog.advance(key, segment, ReplicaState::Copy);
            self.directories.close(key, segment, records_start);
            let files = self.catalog.of_segment(key.log, key.segment);
            let damaged = files.filter(|(_, stored)| stored.is_damaged());
            let replaced: Vec<Key> = damaged.map(|(key, _)| key).collect();
            replaced.into_iter().for_each(|key| self.delete(key));
        }
    }

    /// A dead master's orders are void, and nothing can be fetched from it.
    fn cancel_copies(&mut self, log: LogId) {
        for key in self.copies.cancel(|other| other == log) {
            self.delete_if_unfinished(key);
        }
    }

    fn delete_if_unfinished(&mut self, key: Key) {
        if self.catalog.is_unfinished(key) {
            self.delete(key);
        }
    }

    fn report_copy(&self, to: Addr, order: &CopyOrder, outcome: CopyOutcome, out: &mut Outbox) {
        let Some(me) = self.membership else { return };
        let report = CopyReport {
            log: order.log,
            segment: order.segment,
            backup: me.node(),
            incarnation: me.incarnation(),
            stamp: self.catalog.stamp(),
            outcome,
            last_room: self.housekeeping.space().last_room(),
        };
        // Once a log is sealed, the coordinator looks after its replicas.
        if self.seals.is_sealed(order.log) {
            out.send(to, ToCoordinator::Copy(report));
        } else {
            out.send(to, ToMaster::Copy(report));
        }
    }

    // Start-up and scrubbing.

    fn poll_reads(&mut self, now: Time, out: &mut Outbox) -> Time {
        if !self.is_loaded() && self.reads.is_idle() && self.is_synced() {
            let are_marked = self.checkpoints.has_marked_all();
            let files = (&self.journal, &self.identity);
            let step = (self.startup).disk_is_idle(&self.catalog, are_marked, files);
            self.take_step(now, step, out);
        }
        let listing_at = self.startup.listing_due();
        let deadline = if self.is_loaded() {
            let (rate, reads) = (self.scheduler.rate(), &mut self.reads);
            self.scrubber.poll(now, rate, &self.catalog, reads)
        } else if now < listing_at {
            listing_at
        } else {
            Time::NEVER
        };
        let scheduler = &mut self.scheduler;
        deadline.min(self.reads.poll(now, now >= listing_at, scheduler, out))
    }

    fn read_finished(&mut self, now: Time, finished: Finished, out: &mut Outbox) {
        match finished {
            Finished::Listing(files) => {
                let step = self.startup.listed(now, files);
                self.take_step(now, step, out);
            }
            Finished::Read(Subject::Journal { .. }, read) => {
                let step = self.startup.journal_read(now, read, &self.journal);
                self.take_step(now, step, out);
            }
            Finished::Read(Subject::Identity, read) => {
                let bytes = read.unwrap_or_default();
                match Identity::read_from(&bytes) {
                    Ok(identity) => self.identity.loaded(identity),
                    Err(Unread::OtherVersion(it)) => refuse_format(IDENTITY_FILE, it, out),
                    Err(_) => {}
                }
                self.identity.loaded_second(&bytes);
                (self.identity).note_journal(self.startup.lacks_journal());
                (self.seats).inherit(&IdentityFile::seats_in(&bytes).unwrap_or_default());
            }
            Finished::Read(Subject::Identify { key, whole }, read) => {
                self.identify(now, key, whole, read, out)
            }
            Finished::Scrub(key, scrub, read) => {
                let (catalog, directories) = (&mut self.catalog, &mut self.directories);
                let scrubber = &mut self.scrubber;
                if scrubber.finds_damage(now, (key, &scrub), read, catalog, directories) {
                    self.heads.reject(key, (&self.seals, now), out);
                    self.mark_damaged(key);
                }
            }
        }
    }

    fn take_step(&mut self, now: Time, step: Step, out: &mut Outbox) {
        match step {
            Step::Wait => {}
            Step::Refuse(file, version) => refuse_format(&file, version, out),
            Step::ReadJournal(length, skips_errors) => self.reads.journal(length, skips_errors),
            Step::Write(ops) => {
                self.scheduler
                    .start(now, DiskClass::Head, DiskLane::Head, ops, out)
            }
            Step::ReadFiles(listing) => self.read_files(now, &listing),
        }
    }

    fn read_files(&mut self, now: Time, Listing { files, unsynced }: &Listing) {
        self.checkpoints.request_folder_sync();
        // The identity comes first, since it says which cluster's replicas belong here.
        if let Some(&(_, length)) = files.iter().find(|(name, _)| **name == *IDENTITY_FILE) {
            (self.reads).identity(IdentityFile::BYTES_MAX.min(length as usize));
        }
        for (name, length) in files {
            if let Some(key) = Key::from_file_name(name) {
                let file_bytes = (*length).min(FILE_BYTES_MAX as u64) as usize;
                self.catalog.add_unread(now, key, file_bytes);
                self.reads.identify(key);
                if unsynced.contains(name) {
                    self.sync_failed(now, key);
                }
            } else {
                self.spares.found(name);
            }
        }
        let notes = self.config.notes.heads.iter();
        let noted = notes.map(|note| Key::head(note.log, note.confirmed.id));
        (self.unwanted_notes).extend(noted.filter(|&key| self.catalog.get(key).is_none()));
    }

    /// Records what a file holds of which nothing was known.
    fn identify(&mut self, now: Time, key: Key, whole: bool, read: ReadResult, out: &mut Outbox) {
        // The file may have been deleted since, and written anew.
        let stored = self.catalog.get(key);
        if !stored.is_some_and(|it| it.header().is_none() || it.is_damaged()) {
            return;
        }
        let own_note = (stored.and_then(|it| it.confirmed())).map(|confirmed| HeadNote {
            cluster: self.identity().cluster,
            log: key.log,
            confirmed,
        });
        let is_on_disk = !self.housekeeping.failed_syncs.contains(key);
        let Some(mut bytes) = read.ok().filter(|_| is_on_disk) else {
            self.scrubber.read_later(now, key);
            return self.mark_damaged(key);
        };
        self.startup.redo_blanking(key, &mut bytes);
        let mut notes = self.config.notes.heads.iter().copied();
        let setting = Setting {
            cluster: self.identity().cluster,
            boot_id: self.config.boot_id,
            note: own_note.or(notes.find(|note| Key::head(note.log, note.confirmed.id) == key)),
        };
        match contents::identify(key, &bytes, whole, setting) {
            Contents::Holds(header, segment, mut state) => {
                self.startup.doubt(&header, &bytes, &mut state);
                self.identity.set_cluster(header.cluster);
                self.catalog.set_header(key, *header);
                self.catalog.set_verified(key, whole);
                if let ReplicaState::Open(head) = &state {
                    // An earlier process may have granted a lease until the moment this one began.
                    self.catalog.set_lease(key, now + head.lease);
                    // What was read may be only in the page cache.
                    self.checkpoints.request(key);
                }
                self.catalog.advance(key, segment, state);
                self.inventories.announce(key.log, now);
            }
            Contents::NeedsWholeFile => {
                self.reads
                    .identify_whole(&self.catalog, key, DiskClass::Lookup)
            }
            Contents::Damaged => self.mark_damaged(key),
            Contents::OtherVersion(version) => refuse_format(&key.file_name(), version, out),
        }
    }

    // Lending parts to other parts.

    fn heads(&mut self, now: Time) -> (&mut Heads, heads::Context<'_>) {
        let cx = heads::Context {
            now,
            cluster: self.identity.get().cluster,
            disk: DiskState {
                is_low: self.housekeeping.space().is_disk_low(),
                takes_removals: self.housekeeping.space().takes_removals(),
                write_rate: self.scheduler.write_rate(now),
                counter: self.identity.held_counter(),
                heard: self.identity.get().counter,
            },
            seals: &self.seals,
            catalog: &mut self.catalog,
            directories: &mut self.directories,
            checkpoints: &mut self.checkpoints,
            spares: &mut self.spares,
            journal: &mut self.journal,
            identity: &mut self.identity,
        };
        (&mut self.heads, cx)
    }

    fn housekeeping(&mut self, now: Time) -> (&mut Housekeeping, housekeeping::Context<'_>) {
        let cx = housekeeping::Context {
            now,
            me: self.membership,
            is_loaded: self.startup.is_loaded(),
            heads: &self.heads,
            seals: &self.seals,
            catalog: &mut self.catalog,
            checkpoints: &mut self.checkpoints,
            directories: &mut self.directories,
            identity: &mut self.identity,
            journal: &mut self.journal,
            scheduler: &mut self.scheduler,
            spares: &mut self.spares,
        };
        (&mut self.housekeeping, cx)
    }
}

/// A draining backup takes no copies from masters that have not heard of its draining yet. It could
/// otherwise be found empty, and then fill again. It still helps with a dead log, which may have
/// nowhere else to go.
fn refuses_copies(me: Option<Membership>, seals: &Seals, log: LogId) -> bool {
    me.is_some_and(Membership::is_draining) && !seals.is_sealed(log)
}

fn refuse_format(file: &str, version: u8, out: &mut Outbox) {
    let why = format!("the file {file} is in format {version}, which this version cannot read");
    out.exit = Some(Err(why));
}
