//! A driver's way to its peers: its own sockets, or those of the replication thread.
//!
//! A node with cores to spare has two drivers ([`scatterback_protocol::halves`]). That of the
//! *replication thread* runs the backup half and owns all connections to peers, so that no read
//! waits behind a call for those. It passes on what is for the serving half, and sends what that
//! half has to say.

use crate::mailbox::Mailbox;
use crate::peers::Peers;
use crate::{Error, clock};
use mio::Waker;
use scatterback_protocol::machine::{Input, Outbox};
use scatterback_protocol::message::{Lane, Message};
use scatterback_protocol::{Addr, ClusterId, Time, Timing};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// While the serving thread has so many of a lane's messages to take, the lane is not read. The
/// rest stay in their sockets, as they do when one thread does everything.
const UNTAKEN_MAX: [usize; 2] = {
    let mut most = [1; 2];
    most[Lane::Urgent as usize] = 10_000;
    most
};
const CATCH_UP_STEP: Duration = Duration::from_micros(50);

pub enum Network {
    /// One thread does everything.
    Own(Peers),
    Serving(ServingEnd),
    Replicating(Peers, ReplicatingEnd),
    /// The replication thread sends what is no datagram.
    Answering(Arc<Bridge>),
}

/// What the two threads share.
pub struct Bridge {
    to_serving: Mailbox<Input>,
    to_replicating: Mailbox<Errand>,
    /// By lane: the messages in `to_serving`.
    untaken: [AtomicUsize; 2],
    /// The replication thread has looked at its sockets since this [`Time`], and passed on what
    /// was urgent.
    heard_until: AtomicU64,
    /// Why the replication thread has ended.
    failure: Mutex<Option<Error>>,
}

enum Errand {
    Hand(Input),
    Send(Addr, ClusterId, Message),
}

/// A [`ReplicationThread`](crate::ReplicationThread) as the serving thread holds it.
pub struct ServingEnd {
    bridge: Arc<Bridge>,
    /// A turn that is this late follows a pause of the process.
    pause_min: Duration,
    errands: Vec<Errand>,
}

pub struct ReplicatingEnd {
    bridge: Arc<Bridge>,
    errands: Vec<Errand>,
    /// The serving half's messages, which wait only until its orders have been handed over.
    unsent: Vec<(Addr, ClusterId, Message)>,
    for_serving: Vec<Input>,
    for_backup: Vec<Input>,
}

impl Bridge {
    pub fn new() -> Arc<Bridge> {
        Arc::new(Bridge {
            to_serving: Mailbox::new(),
            to_replicating: Mailbox::new(),
            untaken: Default::default(),
            heard_until: Default::default(),
            failure: Default::default(),
        })
    }

    pub fn fail(&self, error: Error) {
        *self.failure.lock().expect("no thread panics") = Some(error);
        self.to_serving.ring();
    }

    fn has_room(&self, lane: Lane) -> bool {
        self.untaken[lane as usize].load(SeqCst) < UNTAKEN_MAX[lane as usize]
    }
}

impl Network {
    pub fn serving(bridge: Arc<Bridge>, waker: Arc<Waker>, timing: Timing) -> Network {
        bridge.to_serving.wake_with(waker);
        Network::Serving(ServingEnd {
            bridge,
            pause_min: timing.renewal() / 2,
            errands: Vec::new(),
        })
    }

    pub fn into_replicating(self, bridge: Arc<Bridge>, waker: Arc<Waker>) -> Network {
        let Network::Own(peers) = self else {
            panic!("the replication thread has sockets of its own")
        };
        bridge.to_replicating.wake_with(waker);
        let (errands, unsent, for_serving, for_backup) = Default::default();
        let end = ReplicatingEnd {
            bridge,
            errands,
            unsent,
            for_serving,
            for_backup,
        };
        Network::Replicating(peers, end)
    }

    pub fn peers(&mut self) -> Option<&mut Peers> {
        match self {
            Network::Own(peers) | Network::Replicating(peers, _) => Some(peers),
            Network::Serving(_) | Network::Answering(_) => None,
        }
    }

    /// Whether the other thread wants this one to take a turn.
    pub fn has_mail(&self) -> bool {
        match self {
            Network::Own(_) | Network::Answering(_) => false,
            Network::Serving(end) => end.bridge.to_serving.is_rung(),
            Network::Replicating(_, end) => end.bridge.to_replicating.is_rung(),
        }
    }

    /// See [`Mailbox::set_asleep`].
    pub fn set_asleep(&self, is_asleep: bool) {
        match self {
            Network::Own(_) | Network::Answering(_) => {}
            Network::Serving(end) => end.bridge.to_serving.set_asleep(is_asleep),
            Network::Replicating(_, end) => end.bridge.to_replicating.set_asleep(is_asleep),
        }
    }

    /// Takes what the other thread has sent. The turn should have begun by `expected`.
    pub fn take_mail(
        &mut self,
        now: Time,
        expected: Time,
        inputs: &mut Vec<Input>,
    ) -> Result<(), Error> {
        match self {
            Network::Own(_) | Network::Answering(_) => {}
            Network::Serving(end) => {
                if now - expected > end.pause_min {
                    end.catch_up(now);
                }
                return end.take_mail(inputs);
            }
            Network::Replicating(_, end) => end.take_mail(inputs),
        }
        Ok(())
    }

    pub fn receive(&mut self, lane: Lane, now: Time, scratch: &mut [u8], inputs: &mut Vec<Input>) {
        match self {
            Network::Serving(_) | Network::Answering(_) => {}
            Network::Replicating(_, end) if !end.bridge.has_room(lane) => {}
            Network::Own(peers) | Network::Replicating(peers, _) => {
                peers.receive(lane, now, scratch, inputs)
            }
        }
    }

    /// Leaves only those inputs that are for this driver's machine.
    pub fn pass_on(&mut self, inputs: &mut Vec<Input>) {
        if let Network::Replicating(_, end) = self {
            end.pass_on(inputs);
        }
    }

    /// All urgent messages that had arrived by this time have been passed on.
    pub fn note_heard_until(&self, time: Time) {
        if let Network::Replicating(_, end) = self {
            end.bridge.heard_until.store(time.0, SeqCst);
        }
    }

    /// Sends the urgent messages, and queues the others.
    pub fn send(
        &mut self,
        now: Time,
        cluster: ClusterId,
        outbox: &mut Outbox,
        inputs: &mut Vec<Input>,
    ) {
        let own = (outbox.messages.drain(..)).map(|(to, message)| (to, cluster, message));
        match self {
            Network::Own(peers) => send_all(peers, now, own, inputs),
            Network::Replicating(peers, end) => {
                inputs.extend(outbox.backup_status.take().map(Input::backup_status));
                send_all(peers, now, end.unsent.drain(..).chain(own), inputs);
            }
            Network::Answering(bridge) => {
                let sends = own.map(|(to, cluster, message)| Errand::Send(to, cluster, message));
                bridge.to_replicating.post(&mut sends.collect());
            }
            Network::Serving(end) => {
                let orders = outbox.backup_orders.drain(..).map(Input::BackupOrder);
                end.errands.extend(orders.map(Errand::Hand));
                let sends = own.map(|(to, cluster, message)| Errand::Send(to, cluster, message));
                end.errands.extend(sends);
                end.bridge.to_replicating.post(&mut end.errands);
            }
        }
    }

    /// When there is something to do, if no event comes first.
    pub fn due(&self) -> Time {
        match self {
            Network::Own(peers) => peers.due(|_| true),
            Network::Serving(_) | Network::Answering(_) => Time::NEVER,
            Network::Replicating(peers, end) => peers.due(|lane| end.bridge.has_room(lane)),
        }
    }
}

impl ServingEnd {
    /// After a pause, the answers that came meanwhile are still in the sockets. A turn that ran
    /// ahead of the replication thread would find every backup silent.
    fn catch_up(&self, now: Time) {
        while self.bridge.heard_until.load(SeqCst) < now.0 && clock::now() < now + self.pause_min {
            self.bridge.to_replicating.ring();
            std::thread::sleep(CATCH_UP_STEP);
        }
    }

    fn take_mail(&mut self, inputs: &mut Vec<Input>) -> Result<(), Error> {
        let (bridge, first) = (&self.bridge, inputs.len());
        if !bridge.to_serving.take(inputs) {
            return Ok(());
        }
        for (lane, taken) in count_by_lane(&inputs[first..]) {
            if bridge.untaken[lane].fetch_sub(taken, SeqCst) >= UNTAKEN_MAX[lane] {
                bridge.to_replicating.ring();
            }
        }
        let failure = bridge.failure.lock().expect("no thread panics").take();
        failure.map_or(Ok(()), Err)
    }
}

impl ReplicatingEnd {
    fn take_mail(&mut self, inputs: &mut Vec<Input>) {
        self.bridge.to_replicating.take(&mut self.errands);
        for errand in self.errands.drain(..) {
            match errand {
                Errand::Hand(input) => inputs.push(input),
                Errand::Send(to, cluster, message) => self.unsent.push((to, cluster, message)),
            }
        }
    }

    fn pass_on(&mut self, inputs: &mut Vec<Input>) {
        for (for_backup, for_serving) in inputs.drain(..).map(Input::divide) {
            self.for_backup.extend(for_backup);
            self.for_serving.extend(for_serving);
        }
        std::mem::swap(inputs, &mut self.for_backup);
        for (lane, count) in count_by_lane(&self.for_serving) {
            self.bridge.untaken[lane].fetch_add(count, SeqCst);
        }
        self.bridge.to_serving.post(&mut self.for_serving);
    }
}

fn send_all(
    peers: &mut Peers,
    now: Time,
    messages: impl Iterator<Item = (Addr, ClusterId, Message)>,
    inputs: &mut Vec<Input>,
) {
    for (to, cluster, message) in messages {
        peers.send(now, to, cluster, message, inputs);
    }
    peers.flush(Lane::Urgent, inputs);
}

/// The lanes that have messages among these inputs, each with their number.
fn count_by_lane(inputs: &[Input]) -> impl Iterator<Item = (usize, usize)> + use<> {
    let mut counts = [0; 2];
    for input in inputs {
        if let Input::Message { message, .. } = input {
            counts[message.lane() as usize] += 1;
        }
    }
    let counts = counts.into_iter().enumerate();
    counts.filter(|&(_, count)| count > 0)
}
