//! A place is where one node or coordinator runs. It owns what outlasts a process: the disk and the
//! jobs under way on it, the power, the wall clock, and the note that a watcher leaves.

use super::agenda::Event;
use super::clock::MonotonicClock;
use super::context::Context;
use super::costs::Queue;
use super::disk::{Disk, DiskTrouble, Reached};
use super::notes::Notes;
use super::process::{Links, Process};
use super::program::{Launch, Program};
use super::{Id, Incarnation, WALL_ORIGIN_MS};
use crate::clients::Values;
use crate::dice::Dice;
use crate::failure::Promise;
use crate::setup::Setup;
use scatterback_protocol::disk::{
    self, DiskDone, DiskJob, DiskLane, DiskOp, DiskResult, Durability, FileName,
};
use scatterback_protocol::exit::{ExitSecret, Watch};
use scatterback_protocol::machine::{Input, Outbox};
use scatterback_protocol::map::provenance::Stamp;
use scatterback_protocol::{FeatureLevels, Time};
use std::time::Duration;

/// How a process has ended by itself.
pub type Exit = Result<(), String>;

/// Scripts may look at and tamper with the public fields.
pub struct Place {
    pub name: String,
    pub machine: usize,
    pub disk: Disk,
    /// A script changes it to put another machine in this place.
    pub stamp: Stamp,
    pub process: Option<Process>,
    id: Id,
    /// The running process's jobs, at most one for each lane.
    jobs: Vec<DiskJob>,
    disk_queue: Queue,
    has_power: bool,
    is_gone: bool,
    boot_id: u64,
    /// That of the last process, until the machine reboots.
    monotonic: Option<MonotonicClock>,
    wall_origin_ms: u64,
    starts: u32,
    feature_levels: FeatureLevels,
    /// What the last watcher left in the data folder.
    exit_secret: Option<ExitSecret>,
    /// What the last process left in the machine's memory.
    notes: Notes,
    /// What its keeper holds, and until when.
    pub image: Option<(Vec<u8>, Time)>,
}

impl Place {
    pub(super) fn new(setup: &Setup, id: Id) -> Place {
        let (name, machine) = match id.checked_sub(setup.nodes) {
            None => (format!("n{id}"), id % setup.machines),
            Some(index) => (format!("c{id}"), setup.machines + index),
        };
        Place {
            name,
            machine,
            disk: Disk::default(),
            stamp: Stamp::default(),
            process: None,
            id,
            jobs: Vec::new(),
            disk_queue: Queue::default(),
            has_power: true,
            is_gone: false,
            boot_id: 1,
            monotonic: None,
            wall_origin_ms: WALL_ORIGIN_MS,
            starts: 0,
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            exit_secret: None,
            notes: Notes::default(),
            image: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn boot_id(&self) -> u64 {
        self.boot_id
    }

    pub fn has_power(&self) -> bool {
        self.has_power
    }

    /// A place that is gone never has a process again.
    pub fn is_gone(&self) -> bool {
        self.is_gone
    }

    /// The levels of the build that was last started here.
    pub fn feature_levels(&self) -> FeatureLevels {
        self.feature_levels
    }

    /// What the monitoring port shows, if a node runs here.
    pub fn report(&mut self, now: Time) -> Option<scatterback_node::Report> {
        self.process.as_mut()?.report(now)
    }

    pub fn wall_ms(&self, now: Time) -> u64 {
        self.wall_origin_ms + now.0 / 1_000_000
    }

    /// That of the latest process, whether or not it still runs.
    pub(crate) fn incarnation(&self) -> Incarnation {
        Incarnation {
            id: self.id,
            starts: self.starts,
        }
    }

    pub(crate) fn runs(&self, incarnation: Incarnation) -> bool {
        self.is_running() && self.incarnation() == incarnation
    }

    pub(super) fn start(&mut self, cx: &mut Context, feature_levels: FeatureLevels) {
        assert!(!self.is_running() && !self.is_gone);
        tracing::info!("{} starts", self.name);
        self.feature_levels = feature_levels;
        self.starts += 1;
        let launch = Launch {
            id: self.id,
            name: self.name.clone(),
            machine: self.machine,
            feature_levels,
            boot_id: self.boot_id,
            stamp: Some(self.stamp).filter(|_| feature_levels == FeatureLevels::OF_THIS_BUILD),
            notes: self.notes.all(!cx.setup.notes),
            watch: Watch {
                hash: self.watchers_secret(cx.setup).map(ExitSecret::hash),
                predecessor: self.exit_secret,
            },
            seed: cx.rng.u64(..),
        };
        let mut program = Program::new(cx.setup, launch);
        let image = self.image.take().filter(|it| cx.now < it.1);
        if let Some((node, (image, _))) = program.node().zip(image) {
            match node.read_image(&mut &image[..]) {
                Ok(()) => scatterback_probes::Mark::ImageRead.hit(),
                Err(error) => tracing::info!("{} drops its image: {error}", self.name),
            }
        }
        self.process = Some(Process::start(cx, self.id, program, self.monotonic));
        self.running().notes = std::mem::take(&mut self.notes);
    }

    /// Ends the process, if there is one. Each of its disk jobs is done in part.
    pub(super) fn end_process(&mut self, cx: &mut Context, values: &mut Values) {
        let Some(process) = self.process.take() else {
            return;
        };
        self.monotonic = Some(process.monotonic);
        if cx.setup.notes {
            self.notes = process.notes;
        }
        // A record that cannot be mended may cost any head that this process has opened.
        if cx.observer.journal_rotted[self.id] > cx.observer.ended[self.id]
            && self.disk.flipped(&"journal".into()).len() > 1
            && (self.disk.files())
                .any(|it| **it.0 == *"journal" && scatterback_backup::is_journal_damaged(it.1))
        {
            cx.observer.journal_lost[self.id] = cx.now;
        }
        cx.observer.note_end(self.id, cx.now);
        for job in std::mem::take(&mut self.jobs) {
            let done = cx.rng.usize(..=job.ops.len());
            disk::run(&job.ops[..done], |op| self.execute(cx, values, op));
        }
    }

    /// The watcher, if there is one, notes that the process has exited. Returns its secret.
    pub(super) fn witness_exit(&mut self, setup: &Setup) -> Option<ExitSecret> {
        let secret = self.watchers_secret(setup)?;
        self.exit_secret = Some(secret);
        Some(secret)
    }

    /// The machine will come back with this boot id.
    pub(super) fn lose_power(&mut self, cx: &mut Context, values: &mut Values, boot_id: u64) {
        self.end_process(cx, values);
        (self.has_power, self.boot_id) = (false, boot_id);
        (self.notes, self.image, self.monotonic) = (Notes::default(), None, None);
        self.disk.lose_power(cx.rng);
        cx.observer.lost_power[self.id] = cx.now;
        if cx.setup.durability == Durability::Memory && self.id < cx.setup.nodes {
            self.note_damage(cx, cx.now);
        }
    }

    pub(super) fn regain_power(&mut self) {
        self.has_power = true;
    }

    pub(super) fn abandon(&mut self) {
        self.is_gone = true;
    }

    pub(super) fn set_wall_clock(&mut self, error_ms: i64) {
        self.wall_origin_ms = WALL_ORIGIN_MS.saturating_add_signed(error_ms);
    }

    pub(super) fn replace_disk(&mut self, cx: &mut Context, disk: Disk) {
        let files = disk.files().count();
        tracing::info!("{} gets a disk with {files} files", self.name);
        self.disk = disk;
        cx.observer.damaged[self.id] = cx.now;
    }

    pub(super) fn flip_bit(&mut self, cx: &mut Context, file: &FileName, offset: usize) {
        tracing::info!("{} has a bit flipped in {file} at {offset}", self.name);
        self.disk.flip_bit(file, offset, cx.rng.u8(..8));
        if **file == *"journal" {
            cx.observer.journal_rotted[self.id] = cx.now;
        }
        self.note_damage(cx, cx.now);
    }

    /// A trouble that is still going on may already be recorded until later.
    fn note_damage(&self, cx: &mut Context, until: Time) {
        let damaged = &mut cx.observer.damaged[self.id];
        *damaged = until.max(*damaged);
    }

    pub(super) fn trouble_disk(&mut self, cx: &mut Context, trouble: DiskTrouble, span: Duration) {
        use DiskTrouble::{Dead, FailingReads, FailingSyncs, FailingWrites, Full, Hung};
        tracing::info!("{}'s disk is {trouble:?} for {span:?}", self.name);
        let until = cx.now + span;
        self.disk.trouble = Some((trouble, until));
        if matches!(
            trouble,
            Full | Hung | Dead | FailingWrites(_) | FailingSyncs(_)
        ) {
            cx.observer.unwritable_until[self.id] = until;
            cx.observer.count_hands(cx.now);
        }
        if matches!(trouble, Dead | FailingReads(_) | FailingSyncs(_)) {
            self.note_damage(cx, until);
        }
    }

    /// Mends the disk's trouble and the wall clock, and ends any pause.
    pub(super) fn end_faults(&mut self, cx: &mut Context) {
        self.disk.trouble = None;
        for times in [&mut cx.observer.damaged, &mut cx.observer.unwritable_until] {
            times[self.id] = times[self.id].min(cx.now);
        }
        self.set_wall_clock(0);
        if let Some(process) = &mut self.process {
            process.resume(cx);
        }
    }

    /// What is meant for an earlier process is dropped.
    pub(super) fn deliver(&mut self, cx: &mut Context, to: Incarnation, input: Input) {
        if self.runs(to) {
            self.running().deliver(cx, input);
        }
    }

    /// Gives the serving thread its turn, if that is due. The caller must end a process that exits.
    pub(super) fn turn(&mut self, cx: &mut Context, links: &mut Links) -> Option<Exit> {
        let wall_ms = self.wall_ms(cx.now);
        let process = self.process.as_mut()?;
        if !process.serving_thread().begin_turn(cx) {
            return None;
        }
        let _span = tracing::info_span!("at", p = self.name).entered();
        if let Some(outbox) = process.take_steps(cx, links, wall_ms) {
            let exit = self.carry_out(cx, links, outbox);
            self.running().write_sockets(cx, links.sockets);
            if exit.is_some() {
                return exit;
            }
        }
        self.running().serving_thread().schedule(cx);
        None
    }

    /// The same for the replication thread.
    pub(super) fn replication_turn(&mut self, cx: &mut Context, links: &mut Links) -> Option<Exit> {
        let process = self.process.as_mut()?;
        if !process.replication_thread()?.begin_turn(cx) {
            return None;
        }
        let _span = tracing::info_span!("at", p = self.name).entered();
        let outbox = process.take_replication_turn(cx, links);
        self.carry_out(cx, links, outbox)
    }

    pub(super) fn finish_job(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        owner: Incarnation,
        lane: DiskLane,
    ) {
        if !self.runs(owner) {
            return;
        }
        if self.disk.trouble_at(cx.now) == Some(DiskTrouble::Hung) {
            let pause = cx.setup.timing.renewal();
            return cx.schedule(pause, Event::DiskJob(owner, lane));
        }
        let job = self.jobs.extract_if(.., |job| job.lane == lane).next();
        let job = job.expect("it was started");
        let results = disk::run(&job.ops, |op| self.execute(cx, values, op));
        self.deliver(cx, owner, Input::Disk(DiskDone { lane, results }));
    }

    fn running(&mut self) -> &mut Process {
        self.process.as_mut().expect("a process runs here")
    }

    /// The secret of the latest process in this place, if that has a watcher.
    fn watchers_secret(&self, setup: &Setup) -> Option<ExitSecret> {
        let unique = (self.id as u128) << 32 | u128::from(self.starts);
        (setup.watchers && self.id < setup.nodes).then(|| ExitSecret(unique.to_le_bytes()))
    }

    /// Begins the outbox's work on the disk and the store, and returns its exit.
    fn carry_out(&mut self, cx: &mut Context, links: &Links, outbox: Outbox) -> Option<Exit> {
        for job in outbox.disk {
            self.start_job(cx, job);
        }
        for request in outbox.store {
            links.store.send(cx, self.incarnation(), request);
        }
        let exit = outbox.exit?;
        if !self.running().may_exit {
            Promise::Stability.fail(format!("{} exited unasked: {exit:?}", self.name));
        }
        let node = self.running().node().filter(|_| exit.is_ok());
        self.image = node.and_then(|it| it.take_bequest()).map(|bequest| {
            let (mut image, until) = (Vec::new(), cx.now + bequest.lasts);
            bequest.write_image(&mut image).expect("a Vec takes it");
            (image, until)
        });
        Some(exit)
    }

    fn start_job(&mut self, cx: &mut Context, job: DiskJob) {
        let (lane, usual) = (job.lane, cx.rng.up_to(cx.setup.disk_latency));
        let trouble = match self.disk.trouble {
            Some((DiskTrouble::Slow(factor), until)) => (usual * factor).min(until - cx.now),
            Some((DiskTrouble::Stuck(stuck), until)) if stuck == lane => until - cx.now,
            _ => Duration::ZERO,
        };
        let queued = self.disk_queue.add(cx.costs.of_disk_job(&job.ops), cx.now);
        assert!(
            self.jobs.iter().all(|other| other.lane != lane),
            "two jobs at once on the {lane:?} lane"
        );
        self.jobs.push(job);
        let done = Event::DiskJob(self.incarnation(), lane);
        cx.schedule(usual + trouble + queued, done);
    }

    /// Tells `values` of the bytes that this machine now holds, as the cluster's durability means it.
    fn execute(&mut self, cx: &mut Context, values: &mut Values, op: &DiskOp) -> DiskResult {
        let enough = match cx.setup.durability {
            Durability::Disk => Reached::Medium,
            Durability::Memory => Reached::Cache,
        };
        let witness = |reached, file: &[u8], range| {
            if reached == enough {
                values.note_held(self.machine, file, range);
            }
        };
        let result = self.disk.execute(op, cx.now, cx.rng, witness);
        if let (DiskOp::Sync(file), Err(std::io::ErrorKind::Other)) = (op, &result) {
            cx.observer.sync_failed(self.id, file);
        }
        let outcome = result.as_ref().map(drop);
        tracing::trace!("{} disk: {op:?} -> {outcome:?}", self.name);
        result
    }
}
