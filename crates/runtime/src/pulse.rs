//! The thread that runs a process's [`Pulse`]. It waits for no other thread, and never logs, since
//! even that can block.

use crate::peers::datagrams::Datagrams;
use crate::worker::Results;
use crate::{clock, sys};
use scatterback_protocol::machine::{Input, Outbox};
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::pulse::{Pulse, PulseOrder};
use scatterback_protocol::{Addr, Time, Timing};
use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// A thread that only answers needs no order before it is asked. This only keeps them from piling up.
const ORDERS_WAIT_MAX: Duration = Duration::from_secs(30);

/// The thread, as its driver holds it. It runs until the process ends.
pub struct PulseThread {
    orders: Sender<PulseOrder>,
    /// The peers to which it needs an open connection, for the key that signs its datagrams.
    calls: Receiver<Addr>,
}

impl PulseThread {
    /// One that `only_answers` sleeps until a datagram comes.
    pub fn start(
        socket: Datagrams,
        (timing, only_answers): (Timing, bool),
        results: Results,
    ) -> io::Result<PulseThread> {
        let ((orders, their_orders), (their_calls, calls)) = (channel(), channel());
        let thread = std::thread::Builder::new().name("pulse".into());
        thread.spawn(move || {
            run(
                socket,
                (timing, only_answers),
                &their_orders,
                &their_calls,
                &results,
            )
        })?;
        Ok(PulseThread { orders, calls })
    }

    pub fn give(&self, order: PulseOrder) {
        self.orders.send(order).expect("no thread panics");
    }

    /// Any message opens a connection, and keeps it open.
    pub fn make_calls(&self, out: &mut Outbox) {
        (self.calls.try_iter()).for_each(|peer| out.send(peer, ToNode::Probe));
    }
}

fn run(
    mut socket: Datagrams,
    (timing, only_answers): (Timing, bool),
    orders: &Receiver<PulseOrder>,
    calls: &Sender<Addr>,
    results: &Results,
) {
    sys::go_first();
    let mut pulse = Pulse::new(timing);
    let (mut inputs, mut out) = (Vec::new(), Vec::new());
    let mut called: HashMap<Addr, Time> = HashMap::new();
    loop {
        if let Some(order) = orders.try_iter().last() {
            pulse.obey(order);
        }
        socket.receive(&mut inputs);
        for input in inputs.drain(..) {
            if let Input::Message {
                from,
                cluster,
                message: Message::Pulse(message),
            } = input
            {
                pulse.hear(from, cluster, message, &mut out);
            }
        }
        // A pause since the socket was read must show as lateness.
        let now = clock::now();
        let standing = pulse.beat(now, &mut out);
        let mut has_news = standing.is_some_and(|it| results.sender.send(Input::Pulse(it)).is_ok());
        called.retain(|_, at| now < *at + timing.heartbeat());
        for (to, message) in out.drain(..) {
            socket.send(to, pulse.cluster(), message.into());
            if socket.signs() && !called.contains_key(&to) {
                called.insert(to, now);
                has_news |= calls.send(to).is_ok();
            }
        }
        if has_news {
            results.waker.wake().expect("an eventfd can be written");
        }
        match only_answers {
            true => socket.await_any(ORDERS_WAIT_MAX),
            false => std::thread::sleep(pulse.due() - clock::now()),
        }
    }
}
