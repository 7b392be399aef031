//! What can be done to processes, machines, disks and the store.

use super::disk::{Disk, DiskTrouble};
use super::network::Packet;
use super::process::Step;
use super::{Event, Id, World};
use scatterback_protocol::disk::{Durability, FileName};
use scatterback_protocol::machine::Input;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{ClusterId, Time};
use std::time::Duration;

impl World {
    /// Ends the process at once. Its kernel closes its connections, and keeps what it wrote.
    pub fn kill(&mut self, id: Id) {
        if !self.is_running(id) {
            return;
        }
        tracing::info!("{} ends", self.processes[id].name);
        self.reset_sockets(id);
        self.end_process(id);
        for peer in self.everyone() {
            let has_written = |from: Id, to: Id| self.network.last_arrival[from][to][0] > Time(0);
            if has_written(id, peer) || has_written(peer, id) {
                self.hint(peer, id, false);
            }
        }
        self.report_exit(id);
    }

    /// Does what the node's watcher would do. Its messages meet the same obstacles as the node's.
    fn report_exit(&mut self, node: Id) {
        let Some(secret) = self.watchers_secret(node) else {
            return;
        };
        self.processes[node].exit_secret = Some(secret);
        for to in self.coordinators() {
            self.transmit(Box::new(Packet {
                from: node,
                to,
                cluster: ClusterId::UNKNOWN,
                message: ToCoordinator::Exited { secret }.into(),
            }));
        }
    }

    pub fn stop(&mut self, id: Id) {
        tracing::info!("{} is asked to stop", self.processes[id].name);
        self.processes[id]
            .process
            .iter_mut()
            .for_each(|process| process.may_exit = true);
        self.deliver(self.incarnation(id), Input::Stop);
    }

    /// Does nothing if it is running by then.
    pub fn start_after(&mut self, id: Id, delay: Duration) {
        self.schedule(delay, Event::Start(id));
    }

    /// Takes effect when the process next comes to that step.
    pub fn pause(&mut self, id: Id, before: Step, duration: Duration) {
        self.processes[id]
            .process
            .iter_mut()
            .for_each(|process| process.pause_before = Some((before, duration)));
    }

    pub fn resume(&mut self, id: Id) {
        let Some(process) = &mut self.processes[id].process else {
            return;
        };
        (process.pause_before, process.busy_until) = (None, self.now);
        self.stall_replication_thread(id, Duration::ZERO);
        self.wake_replication_thread(id, Time::NEVER);
        self.wake(id, Time::NEVER);
    }

    /// The machine goes silent until one of its processes is started.
    pub fn cut_power(&mut self, machine: usize) {
        tracing::info!("m{machine} loses power");
        let boot_id = self.rng.u64(..);
        for id in self.on_machine(machine) {
            self.end_process(id);
            let place = &mut self.processes[id];
            (place.has_power, place.boot_id) = (false, boot_id);
            place.disk.lose_power(&mut self.rng);
            self.observer.lost_power[id] = self.now;
            if self.setup.durability == Durability::Memory && id < self.setup.nodes {
                self.observer.damaged[id] = self.now;
            }
        }
    }

    /// The machine's processes crash, or it loses power. Nothing starts them again.
    pub fn destroy(&mut self, machine: usize) {
        tracing::info!("m{machine} is gone for good");
        if self.rng.bool() {
            self.cut_power(machine);
        }
        for id in self.on_machine(machine) {
            self.wipe(id);
            self.processes[id].is_gone = true;
        }
    }

    pub fn wipe(&mut self, node: Id) {
        self.replace_disk(node, Disk::default());
    }

    pub fn copy_disk(&self, node: Id) -> Disk {
        self.processes[node].disk.copy()
    }

    /// Kills the node first.
    pub fn replace_disk(&mut self, node: Id, disk: Disk) {
        self.kill(node);
        tracing::info!(
            "{} gets a disk with {} files",
            self.processes[node].name,
            disk.files().count()
        );
        self.processes[node].disk = disk;
        self.observer.damaged[node] = self.now;
    }

    pub fn flip_bit(&mut self, node: Id, file: &FileName, offset: usize) {
        tracing::info!(
            "{} has a bit flipped in {file} at {offset}",
            self.processes[node].name
        );
        self.processes[node]
            .disk
            .flip_bit(file, offset, self.rng.u8(..8));
        if **file == *"journal" {
            self.observer.journal_rotted[node] = self.now;
        }
        self.observer.damaged[node] = self.now;
    }

    pub fn trouble_disk(&mut self, node: Id, trouble: DiskTrouble, duration: Duration) {
        tracing::info!(
            "{}'s disk is {trouble:?} for {duration:?}",
            self.processes[node].name
        );
        self.processes[node].disk.trouble = Some((trouble, self.now + duration));
        if matches!(
            trouble,
            DiskTrouble::Full | DiskTrouble::FailingWrites(_) | DiskTrouble::FailingSyncs(_)
        ) {
            self.observer.unwritable_until[node] = self.now + duration;
            self.observer.count_hands(self.now);
        }
        if matches!(
            trouble,
            DiskTrouble::FailingReads(_) | DiskTrouble::FailingSyncs(_)
        ) {
            self.observer.damaged[node] = self.now + duration;
        }
    }

    /// One request in `odds` fails, with or without effect.
    pub fn trouble_store(&mut self, odds: u32, duration: Duration) {
        tracing::info!("the store fails one request in {odds} for {duration:?}");
        self.store_trouble = (odds, self.now + duration);
    }

    /// Puts the machine's wall clock this far from the true time.
    pub fn set_wall_clock(&mut self, machine: usize, error_ms: i64) {
        tracing::info!("m{machine}'s wall clock is now off by {error_ms} ms");
        self.workload.lifetimes.note_clock_error(error_ms);
        for id in self.on_machine(machine) {
            self.processes[id].wall_origin_ms =
                super::WALL_ORIGIN_MS.saturating_add_signed(error_ms);
        }
    }

    /// Ends every fault that can end. What was destroyed stays so.
    pub fn end_faults(&mut self) {
        tracing::info!("all faults end");
        self.heal_network();
        self.store_trouble = (0, self.now);
        for id in self.everyone() {
            self.processes[id].disk.trouble = None;
            self.processes[id].wall_origin_ms = super::WALL_ORIGIN_MS;
            self.resume(id);
            self.start(id);
        }
    }

    fn end_process(&mut self, id: Id) {
        let Some(process) = self.processes[id].process.take() else {
            return;
        };
        self.observer.ended[id] = self.now;
        self.open_sockets[id].clear();
        for job in process.jobs {
            let done = self.rng.usize(..=job.ops.len());
            scatterback_protocol::disk::run(&job.ops[..done], |op| self.execute(id, op));
        }
    }
}
