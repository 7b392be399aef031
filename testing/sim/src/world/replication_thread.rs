//! A node's second thread, which owns its backup half and stands between its serving half and the
//! network. The two take their turns independently, and either can be stalled alone.

use super::Id;
use super::agenda::Event;
use super::clock::MonotonicClock;
use super::context::Context;
use super::network::{Network, Packet, Tripwire, id_of};
use super::thread::Thread;
use crate::dice::Dice;
use scatterback_node::BackupHalf;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::{Clock, ClusterId, Time};
use std::collections::VecDeque;

pub(super) struct ReplicationThread {
    id: Id,
    backup: BackupHalf,
    thread: Thread,
    inbox: Vec<Input>,
    /// The messages of both halves.
    unsent: VecDeque<Packet>,
}

impl ReplicationThread {
    pub fn new(id: Id, backup: BackupHalf, now: Time) -> ReplicationThread {
        ReplicationThread {
            id,
            backup,
            thread: Thread::new(id, Event::ReplicationTurn, now),
            inbox: Vec::new(),
            unsent: VecDeque::new(),
        }
    }

    pub fn thread(&mut self) -> &mut Thread {
        &mut self.thread
    }

    /// The backup, and when this thread is free.
    pub fn witness(&self) -> (&dyn Machine, Time) {
        (&self.backup, self.thread.busy_until())
    }

    pub fn deliver(&mut self, cx: &mut Context, input: Input) {
        self.inbox.push(input);
        self.thread.wake(cx, cx.now);
    }

    /// Takes the orders and messages of a turn of the serving half, which sends its datagrams itself.
    pub fn take_errands(&mut self, cx: &mut Context, cluster: ClusterId, outbox: &mut Outbox) {
        let datagrams = outbox
            .messages
            .extract_if(.., |it| it.1.datagram().is_some());
        let datagrams = datagrams.collect();
        if !(outbox.backup_orders.is_empty() && outbox.messages.is_empty()) {
            let orders = outbox.backup_orders.drain(..);
            self.inbox.extend(orders.map(Input::BackupOrder));
            self.queue(cluster, outbox);
            self.thread.wake(cx, cx.now);
        }
        outbox.messages = datagrams;
    }

    /// Returns what the backup half wants done, apart from its messages, which are queued.
    pub fn run_backup_half(
        &mut self,
        cx: &mut Context,
        monotonic: MonotonicClock,
        serving_inbox: &mut Vec<Input>,
    ) -> Outbox {
        let (busy, now) = (cx.rng.up_to(cx.setup.turn_time), monotonic.reading(cx.now));
        let (mut outbox, inputs) = (Outbox::default(), self.inbox.len() as u32);
        for (for_backup, for_serving) in self.inbox.drain(..).map(Input::divide) {
            if let Some(input) = for_backup {
                cx.observer.process_receives(&input);
                self.backup.handle(now, input, &mut outbox);
            }
            serving_inbox.extend(for_serving);
        }
        let next = self.backup.poll(Clock { now, wall_ms: 0 }, &mut outbox);
        serving_inbox.extend(outbox.backup_status.take().map(Input::backup_status));
        self.queue(self.backup.cluster(), &mut outbox);

        let work = cx.costs.message * (inputs + self.unsent.len() as u32);
        self.thread.set_busy_until(cx.now + busy + work);
        self.thread.forget_wishes();
        self.thread.wake(cx, monotonic.when(next));
        outbox
    }

    /// If the tripwire stops it, the other messages leave in its next turn.
    pub fn send(&mut self, cx: &mut Context, network: &mut Network, tripwire: &mut Tripwire) {
        while let Some(packet) = self.unsent.pop_front() {
            if !network.send_past(cx, tripwire, packet) {
                return self.thread.wake(cx, cx.now);
            }
        }
    }

    fn queue(&mut self, cluster: ClusterId, outbox: &mut Outbox) {
        let packets = outbox.messages.drain(..).map(|(to, message)| Packet {
            from: self.id,
            to: id_of(to),
            cluster,
            message,
        });
        self.unsent.extend(packets);
    }
}
