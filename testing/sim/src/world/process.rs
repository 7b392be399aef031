//! A node or a coordinator, and the driver that gives it turns.

use super::disk::{Disk, DiskTrouble, Reached};
use super::network::{Packet, client_addr, id_of, peer_addr};
use super::replication_thread::ReplicationThread;
use super::{Event, Id, Incarnation, Tripwire, World};
use crate::dice::Dice;
use crate::failure::Promise;
use scatterback_coordinator::Coordinator;
use scatterback_node::Node;
use scatterback_protocol::disk::{DiskDone, DiskJob, DiskLane, DiskOp, DiskResult, Durability};
use scatterback_protocol::exit::{ExitSecret, Watch};
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::Profile;
use scatterback_protocol::{Clock, FeatureLevels, Time};
use std::time::Duration;

/// What outlasts a process's death, and the process if there is one.
pub struct Place {
    pub name: String,
    pub machine: usize,
    pub disk: Disk,
    pub has_power: bool,
    /// It is never started again.
    pub is_gone: bool,
    pub boot_id: u64,
    pub wall_origin_ms: u64,
    pub starts: u32,
    /// Those of the build that was last started here.
    pub feature_levels: FeatureLevels,
    /// What the last watcher left in the data folder.
    pub exit_secret: Option<ExitSecret>,
    pub process: Option<Process>,
}

pub struct Process {
    pub program: Program,
    pub(super) replication_thread: Option<ReplicationThread>,
    pub inbox: Vec<Input>,
    outbox: Outbox,
    step: Step,
    /// What it last read from its clocks.
    clock: Clock,
    origin: Time,
    /// Its monotonic clock gains one nanosecond in so many.
    gain: u64,
    pub pause_before: Option<(Step, Duration)>,
    pub busy_until: Time,
    wanted_at: Time,
    scheduled_at: Time,
    /// Those taken in and sent in this turn.
    messages: u32,
    pub jobs: Vec<DiskJob>,
    pub may_exit: bool,
}

pub enum Program {
    Node(Box<Node>),
    Coordinator(Box<Coordinator>),
}

/// The parts of a turn. A process can be paused before any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Receive,
    ReadClock,
    Poll,
    Send,
}

impl Program {
    fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Program::Node(node) => node.as_mut(),
            Program::Coordinator(coordinator) => coordinator.as_mut(),
        }
    }
}

impl Process {
    pub(super) fn reading(&self, now: Time) -> Time {
        Time(self.origin.0 + now.0 + now.0 / self.gain)
    }

    /// The world's time at which this process's clock has reached `reading`.
    pub(super) fn when(&self, reading: Time) -> Time {
        let elapsed = reading.0.saturating_sub(self.origin.0);
        Time(elapsed - elapsed / (self.gain + 1))
    }
}

impl World {
    /// Does nothing if it is running, or is gone for good.
    pub fn start(&mut self, id: Id) {
        if self.is_running(id) || self.processes[id].is_gone {
            return;
        }
        tracing::info!("{} starts", self.processes[id].name);
        let may_found_cluster = id >= self.setup.nodes && self.store.counter == 0;
        self.processes[id].feature_levels = self.builds.choose(may_found_cluster);
        self.processes[id].starts += 1;
        let mut program = self.program(id);
        let replication_thread = match &mut program {
            Program::Node(node) if self.setup.replication_threads => {
                Some(ReplicationThread::new(node.divide(), self.now))
            }
            _ => None,
        };
        let place = &mut self.processes[id];
        place.process = Some(Process {
            program,
            replication_thread,
            inbox: Vec::new(),
            outbox: Outbox::default(),
            step: Step::Receive,
            clock: Clock::default(),
            origin: Time(self.rng.u64(..1 << 50) * u64::from(self.rng.bool())),
            gain: self.rng.pick(&[1_000, 10_000, 1_000_000_000]),
            pause_before: None,
            busy_until: self.now,
            wanted_at: Time::NEVER,
            scheduled_at: Time::NEVER,
            messages: 0,
            jobs: Vec::new(),
            may_exit: false,
        });
        let machine = place.machine;
        self.on_machine(machine)
            .into_iter()
            .for_each(|id| self.processes[id].has_power = true);
        self.wake(id, self.now);
        self.wake_replication_thread(id, self.now);
    }

    fn program(&mut self, id: Id) -> Program {
        let (setup, place, seed) = (&self.setup, &self.processes[id], self.rng.u64(..));
        let (name, timing) = (place.name.clone(), setup.timing);
        if id >= setup.nodes {
            let (addr, initial_nodes, absorb) = (peer_addr(id), setup.nodes, setup.absorb);
            let config = scatterback_coordinator::Config {
                name,
                addr,
                initial_nodes,
                absorb,
                absorb_rack: setup.absorb_rack,
                host_racks: Default::default(),
                feature_levels: place.feature_levels,
                rebalance: setup.rebalance,
                confirm_disks: setup.confirm_disks,
                timing,
                seed,
            };
            return Program::Coordinator(Box::new(Coordinator::new(config)));
        }
        let receipts_kept = if setup.forgetful {
            timing.failure_timeout * 2
        } else {
            Duration::from_secs(3600)
        };
        Program::Node(Box::new(Node::new(scatterback_node::Config {
            profile: Profile {
                name,
                machine: format!("m{}", place.machine),
                peer_addr: peer_addr(id),
                client_addr: client_addr(id),
                memory_bytes: setup.memory_bytes,
                feature_levels: place.feature_levels,
                starts_empty: id >= setup.masters,
                rack: setup.rack_of(place.machine).map(|rack| format!("r{rack}")),
            },
            coordinators: self.coordinators().map(peer_addr).collect(),
            segment_bytes: setup.segment_bytes,
            journal_bytes: 2 * setup.segment_bytes,
            disk_rate: setup.disk_rate,
            disk_seek: Default::default(),
            durability: setup.durability,
            timing,
            boot_id: place.boot_id,
            seed,
            watch: Watch {
                hash: self.watchers_secret(id).map(ExitSecret::hash),
                predecessor: place.exit_secret,
            },
            scrub_interval: timing.failure_timeout * setup.scrub_timeouts,
            repair_delay: timing.failure_timeout * setup.repair_timeouts,
            clients: scatterback_commands::Config {
                receipts_kept,
                ..Default::default()
            },
        })))
    }

    /// The secret of the latest process in this place, if that has a watcher.
    pub(super) fn watchers_secret(&self, id: Id) -> Option<ExitSecret> {
        let unique = (id as u128) << 32 | u128::from(self.processes[id].starts);
        (self.setup.watchers && id < self.setup.nodes).then(|| ExitSecret(unique.to_le_bytes()))
    }

    pub(crate) fn deliver(&mut self, to: Incarnation, input: Input) {
        let Some(process) = self.process(to) else {
            return;
        };
        match &mut process.replication_thread {
            Some(thread) if !matches!(input, Input::Stop) => {
                thread.inbox.push(input);
                self.wake_replication_thread(to.id, self.now);
            }
            _ => {
                process.inbox.push(input);
                self.wake(to.id, self.now);
            }
        }
    }

    /// Asks for a turn at this time, or as soon after it as the process can.
    pub(crate) fn wake(&mut self, id: Id, at: Time) {
        let Some(process) = &mut self.processes[id].process else {
            return;
        };
        process.wanted_at = process.wanted_at.min(at);
        let at = process.wanted_at.max(process.busy_until);
        if at < process.scheduled_at {
            process.scheduled_at = at;
            self.schedule(at - self.now, Event::Turn(id));
        }
    }

    pub(super) fn turn(&mut self, id: Id, tripwire: &mut Tripwire) {
        let now = self.now;
        let Some(process) = self.processes[id]
            .process
            .as_mut()
            .filter(|process| process.scheduled_at <= now)
        else {
            return;
        };
        process.scheduled_at = Time::NEVER;
        if now < process.wanted_at.max(process.busy_until) {
            return self.wake(id, Time::NEVER);
        }
        let _span = tracing::info_span!("at", p = self.processes[id].name).entered();
        while self.take_step(id, tripwire) {}
        self.wake(id, Time::NEVER);
    }

    /// Returns whether the turn goes on.
    fn take_step(&mut self, id: Id, tripwire: &mut Tripwire) -> bool {
        let (now, place) = (self.now, &mut self.processes[id]);
        let process = place
            .process
            .as_mut()
            .expect("a turn ends with its process");
        if let Some((_, duration)) = process
            .pause_before
            .take_if(|(step, _)| *step == process.step)
        {
            tracing::info!("pauses before {:?} for {duration:?}", process.step);
            (process.busy_until, process.wanted_at) = (now + duration, now);
            if let Some(thread) = &mut process.replication_thread {
                // After a pause the real driver lets that thread go first.
                thread.busy_until = process.busy_until;
                process.busy_until = process.busy_until + Duration::from_nanos(1);
            }
            return false;
        }
        match process.step {
            Step::Receive => {
                (process.step, process.wanted_at) = (Step::ReadClock, Time::NEVER);
                let reading = process.reading(now);
                process.messages += process.inbox.len() as u32;
                for input in process.inbox.drain(..) {
                    self.observer.process_receives(&input);
                    process
                        .program
                        .machine()
                        .handle(reading, input, &mut process.outbox);
                }
                self.read_sockets(id);
            }
            Step::ReadClock => {
                process.step = Step::Poll;
                process.clock = Clock {
                    now: process.reading(now),
                    wall_ms: place.wall_origin_ms + now.0 / 1_000_000,
                };
            }
            Step::Poll => {
                process.step = Step::Send;
                let next = process
                    .program
                    .machine()
                    .poll(process.clock, &mut process.outbox);
                process.wanted_at = process.wanted_at.min(process.when(next));
                // Taken from the back, so that a tripwire can leave the rest where they are.
                if process.replication_thread.is_none() {
                    process.outbox.messages.reverse();
                }
            }
            Step::Send => {
                let cluster = process.program.machine().cluster();
                if let Some(thread) = &mut process.replication_thread
                    && thread.take_errands(cluster, &mut process.outbox)
                {
                    self.wake_replication_thread(id, now);
                }
                if self.send_messages(id, tripwire) {
                    self.finish_turn(id);
                }
                return false;
            }
        }
        true
    }

    /// Returns false if the tripwire stopped it.
    fn send_messages(&mut self, from: Id, tripwire: &mut Tripwire) -> bool {
        while let Some(process) = &mut self.processes[from].process
            && let Some((to, message)) = process.outbox.messages.pop()
        {
            process.messages += 1;
            let cluster = process.program.machine().cluster();
            let packet = Packet {
                from,
                to: id_of(to),
                cluster,
                message,
            };
            if !self.send_past(tripwire, packet) {
                self.processes[from]
                    .process
                    .iter_mut()
                    .for_each(|process| process.wanted_at = self.now);
                return false;
            }
        }
        true
    }

    /// Returns false if the packet has tripped the wire.
    pub(super) fn send_past(&mut self, tripwire: &mut Tripwire, packet: Packet) -> bool {
        self.observer.process_sends(self.now, &packet);
        if tripwire(&packet) {
            self.tripped = Some(packet.clone());
        }
        self.transmit(Box::new(packet));
        self.tripped.is_none()
    }

    fn finish_turn(&mut self, id: Id) {
        let busy = self.setup.turn_time / 2 + self.rng.up_to(self.setup.turn_time / 2);
        let process = self.processes[id]
            .process
            .as_mut()
            .expect("a turn ends with its process");
        let messages = std::mem::take(&mut process.messages);
        let work = self.costs.message * messages * u32::from(id < self.setup.nodes);
        (process.step, process.busy_until) = (Step::Receive, self.now + busy + work);
        let mut outbox = std::mem::take(&mut process.outbox);
        let exit = outbox.exit.take();
        self.carry_out(id, &mut outbox);
        self.write_sockets(id);
        self.exit(id, exit);
    }

    /// Does all that the outbox asks for, apart from sending messages.
    pub(super) fn carry_out(&mut self, id: Id, outbox: &mut Outbox) {
        let incarnation = self.incarnation(id);
        for job in outbox.disk.drain(..) {
            self.start_job(incarnation, job);
        }
        for request in outbox.store.drain(..) {
            self.ask_store(incarnation, request);
        }
        self.exit(id, outbox.exit.take());
    }

    fn exit(&mut self, id: Id, exit: Option<Result<(), String>>) {
        if let Some(result) = exit {
            if !self.processes[id]
                .process
                .as_ref()
                .is_some_and(|it| it.may_exit)
            {
                Promise::Stability.fail(format!(
                    "{} exited unasked: {result:?}",
                    self.processes[id].name
                ));
            }
            self.exits.push((id, result));
            self.kill(id);
        }
    }

    fn start_job(&mut self, incarnation: Incarnation, job: DiskJob) {
        let place = &mut self.processes[incarnation.id];
        let mut latency = self.rng.up_to(self.setup.disk_latency);
        match place.disk.trouble {
            Some((DiskTrouble::Slow(factor), until)) => {
                latency += (latency * factor).min(until - self.now)
            }
            Some((DiskTrouble::Stuck(lane), until)) if lane == job.lane => {
                latency += until - self.now
            }
            _ => {}
        }
        latency += self
            .queues
            .disk_time(incarnation.id, &job.ops, self.costs, self.now);
        let (jobs, lane) = (
            &mut place
                .process
                .as_mut()
                .expect("it has just been polled")
                .jobs,
            job.lane,
        );
        assert!(
            jobs.iter().all(|other| other.lane != lane),
            "two jobs at once on the {lane:?} lane"
        );
        jobs.push(job);
        self.schedule(latency, Event::DiskJob(incarnation, lane));
    }

    pub(super) fn finish_job(&mut self, incarnation: Incarnation, lane: DiskLane) {
        let Some(process) = self.process(incarnation) else {
            return;
        };
        let job = process
            .jobs
            .extract_if(.., |job| job.lane == lane)
            .next()
            .expect("it was started");
        let results =
            scatterback_protocol::disk::run(&job.ops, |op| self.execute(incarnation.id, op));
        self.deliver(incarnation, Input::Disk(DiskDone { lane, results }));
    }

    pub(super) fn execute(&mut self, id: Id, op: &DiskOp) -> DiskResult {
        let place = &mut self.processes[id];
        let enough = if self.setup.durability == Durability::Disk {
            Reached::Medium
        } else {
            Reached::Cache
        };
        let result = place
            .disk
            .execute(op, self.now, &mut self.rng, |reached, file, range| {
                if reached == enough {
                    self.workload.values.note_held(place.machine, file, range);
                }
            });
        tracing::trace!(
            "{} disk: {op:?} -> {:?}",
            place.name,
            result.as_ref().map(drop)
        );
        result
    }
}
