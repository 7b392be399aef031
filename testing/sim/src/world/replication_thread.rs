//! A node's second thread, which runs its backup half and stands between its serving half and the
//! network. The two take their turns independently, and either can be stalled alone.

use super::network::{Packet, id_of};
use super::{Event, Id, Tripwire, World};
use crate::dice::Dice;
use scatterback_node::BackupHalf;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::message::Message;
use scatterback_protocol::{Addr, Clock, ClusterId, Time};
use std::collections::VecDeque;
use std::time::Duration;

pub struct ReplicationThread {
    backup: BackupHalf,
    pub(super) inbox: Vec<Input>,
    /// The messages of both halves.
    unsent: VecDeque<(Addr, ClusterId, Message)>,
    pub(super) busy_until: Time,
    wanted_at: Time,
    scheduled_at: Time,
}

impl ReplicationThread {
    pub(super) fn new(backup: BackupHalf, now: Time) -> ReplicationThread {
        ReplicationThread {
            backup,
            inbox: Vec::new(),
            unsent: VecDeque::new(),
            busy_until: now,
            wanted_at: Time::NEVER,
            scheduled_at: Time::NEVER,
        }
    }

    /// Takes the orders and messages of a turn of the serving half. Returns whether there were any.
    pub(super) fn take_errands(&mut self, cluster: ClusterId, outbox: &mut Outbox) -> bool {
        let has_errands = !(outbox.backup_orders.is_empty() && outbox.messages.is_empty());
        let orders = outbox.backup_orders.drain(..);
        self.inbox.extend(orders.map(Input::BackupOrder));
        self.queue(cluster, outbox);
        has_errands
    }

    fn queue(&mut self, cluster: ClusterId, outbox: &mut Outbox) {
        let messages = outbox.messages.drain(..);
        let messages = messages.map(|(to, message)| (to, cluster, message));
        self.unsent.extend(messages);
    }
}

impl World {
    /// Stalls only the serving thread, at once. A node that has no other is simply paused.
    pub fn stall_serving_thread(&mut self, id: Id, duration: Duration) {
        if let Some(process) = &mut self.processes[id].process {
            process.busy_until = self.now + duration;
        }
    }

    /// Does nothing to a process that has no such thread.
    pub fn stall_replication_thread(&mut self, id: Id, duration: Duration) {
        let until = self.now + duration;
        if let Some(thread) = self.replication_thread(id) {
            thread.busy_until = until;
        }
    }

    /// Asks for a turn at this time, or as soon after it as the thread can.
    pub(super) fn wake_replication_thread(&mut self, id: Id, at: Time) {
        let now = self.now;
        let Some(thread) = self.replication_thread(id) else {
            return;
        };
        thread.wanted_at = thread.wanted_at.min(at);
        let at = thread.wanted_at.max(thread.busy_until);
        if at < thread.scheduled_at {
            thread.scheduled_at = at;
            self.schedule(at - now, Event::ReplicationTurn(id));
        }
    }

    pub(super) fn replication_turn(&mut self, id: Id, tripwire: &mut Tripwire) {
        let now = self.now;
        let thread = self.replication_thread(id);
        let Some(thread) = thread.filter(|thread| thread.scheduled_at <= now) else {
            return;
        };
        thread.scheduled_at = Time::NEVER;
        if now >= thread.wanted_at.max(thread.busy_until) {
            let _span = tracing::info_span!("at", p = self.processes[id].name).entered();
            let mut outbox = self.run_backup_half(id);
            self.send_for_both_halves(id, tripwire);
            self.carry_out(id, &mut outbox);
        }
        self.wake_replication_thread(id, Time::NEVER);
    }

    /// Returns what it wants done, apart from its messages, which are queued.
    fn run_backup_half(&mut self, id: Id) -> Outbox {
        let (now, busy) = (self.now, self.rng.up_to(self.setup.turn_time));
        let process = self.processes[id].process.as_mut().expect("it has a turn");
        let (reading, waiting) = (process.reading(now), process.inbox.len());
        let thread = process.replication_thread.as_mut().expect("it has a turn");
        let (mut outbox, inputs) = (Outbox::default(), thread.inbox.len() as u32);
        for (for_backup, for_serving) in thread.inbox.drain(..).map(Input::divide) {
            if let Some(input) = for_backup {
                self.observer.process_receives(&input);
                thread.backup.handle(reading, input, &mut outbox);
            }
            process.inbox.extend(for_serving);
        }
        let clock = Clock {
            now: reading,
            wall_ms: 0,
        };
        let next = thread.backup.poll(clock, &mut outbox);
        let status = outbox.backup_status.take();
        process.inbox.extend(status.map(Input::backup_status));
        thread.queue(thread.backup.cluster(), &mut outbox);
        let work = self.costs.message * (inputs + thread.unsent.len() as u32);
        (thread.wanted_at, thread.busy_until) = (Time::NEVER, now + busy + work);
        let (next, has_mail) = (process.when(next), process.inbox.len() > waiting);
        self.wake_replication_thread(id, next);
        if has_mail {
            self.wake(id, now);
        }
        outbox
    }

    fn send_for_both_halves(&mut self, from: Id, tripwire: &mut Tripwire) {
        while let Some(thread) = self.replication_thread(from)
            && let Some((to, cluster, message)) = thread.unsent.pop_front()
        {
            let packet = Packet {
                from,
                to: id_of(to),
                cluster,
                message,
            };
            if !self.send_past(tripwire, packet) {
                return self.wake_replication_thread(from, self.now);
            }
        }
    }

    fn replication_thread(&mut self, id: Id) -> Option<&mut ReplicationThread> {
        let process = self.processes[id].process.as_mut()?;
        process.replication_thread.as_mut()
    }
}
