//! The connections between clients and nodes. Each carries bytes in order, until either side closes
//! it.

use super::agenda::Event;
use super::context::Context;
use super::place::Place;
use super::port_thread::PortThread;
use super::thread::Thread;
use super::witnesses::{Canvass, Canvasser, WitnessEvent};
use super::{Id, Incarnation};
use crate::dice::Dice;
use scatterback_protocol::Time;
use scatterback_protocol::door::{self, Read, Sighting};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::side::{Lender, Relayed};
use std::time::Duration;

pub(crate) struct Sockets {
    all: Vec<Socket>,
    /// For each process, the sockets that it has open, by its own numbers for them.
    open: Vec<Vec<Option<usize>>>,
    /// When each last read its sockets, by its own clock.
    polled_at: Vec<Time>,
    /// The callers that ask witnesses.
    canvasses: Vec<(Caller, Canvass)>,
}

struct Socket {
    caller: Caller,
    canvasser: Option<Box<Canvasser>>,
    node: Incarnation,
    /// It is the same each way and each time, which keeps the bytes in order.
    latency: Duration,
    is_accepted: bool,
    /// To the node's port thread.
    is_lent: bool,
    unread: Vec<u8>,
    /// The input ends after what is unread, and the node has yet to see that.
    is_input_ended: bool,
    is_hang_up_told: bool,
    is_closed_by_client: bool,
    /// When the last data arrived.
    data_at: Time,
    /// When it was last found empty, by the node's clock.
    idle_at: Time,
    /// When all that was sent to the client will have been acknowledged.
    acknowledged_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Caller {
    Client(usize),
    Listener(usize),
    Proxy(usize),
    Trader(usize),
    Chatter,
}

pub(crate) enum SocketEvent {
    ToNode(Vec<u8>),
    ToClient(Vec<u8>),
    /// The client has shut down its sending side, or closed the socket without a reset.
    InputEnds,
    ClientCloses,
    NodeCloses,
    Witness(Box<WitnessEvent>),
}

/// Who has to learn of an event on a socket.
pub(crate) enum Arrival {
    /// The node has something to read, or else its port thread.
    AtNode(Id, bool),
    Replies(Caller, Vec<u8>),
    ClosedBy(Id, Caller),
}

impl Socket {
    fn sight(&self, now: Time) -> Sighting {
        Sighting {
            socket: match self.unread.len() {
                _ if self.is_closed_by_client => door::Socket::Reset,
                _ if self.is_hang_up_told => door::Socket::HungUp,
                door::FULL_BYTES.. => door::Socket::Full,
                _ => door::Socket::Open,
            },
            is_reading: false,
            has_unacknowledged: now < self.acknowledged_at,
        }
    }

    /// At times it takes only a part of what has arrived. The node's clock shows that `reading`.
    fn read(&mut self, cx: &mut Context, reading: Time) -> (Vec<u8>, Read) {
        // A script must be able to count on the side port, which passes on any part of a request.
        let length = match (!self.is_lent || cx.setup.wide) && cx.rng.one_in(16) {
            true => cx.rng.usize(1..=self.unread.len()),
            false => self.unread.len(),
        };
        let read = Read {
            idle_at: self.idle_at,
            arrived: Some(self.arrival(cx.now, reading)),
            is_drained: length == self.unread.len(),
            ..Read::at_once(self.unread.len(), reading)
        };
        (self.unread.drain(..length).collect(), read)
    }

    /// A clock that has hidden a pause would put it further back.
    fn arrival(&self, now: Time, reading: Time) -> Time {
        reading.back_by(now - self.data_at).max(self.idle_at)
    }

    /// What the port thread has read, and the node has not had, is unread again.
    fn take_back(&mut self, client: ClientId, side: &mut PortThread, port: &mut impl ClientPort) {
        for (bytes, it) in side.give_back(client, lender(port)).into_iter().rev() {
            self.unread.splice(..0, bytes);
            self.idle_at = it.read.idle_at;
        }
        self.is_lent = false;
    }

    fn has_input(&self) -> bool {
        !self.unread.is_empty() || self.is_input_ended
    }
}

impl Sockets {
    pub fn new(processes: usize) -> Sockets {
        Sockets {
            all: Vec::new(),
            open: vec![Vec::new(); processes],
            polled_at: vec![Time(0); processes],
            canvasses: Vec::new(),
        }
    }

    /// This caller will ask witnesses on all sockets that it opens from now on.
    pub fn have_ask(&mut self, caller: Caller, canvass: Canvass) {
        self.canvasses.push((caller, canvass));
    }

    /// The caller learns only from its first request whether anybody is there.
    pub fn connect(&mut self, cx: &mut Context, caller: Caller, place: &Place) -> usize {
        let (index, node) = (self.all.len(), place.incarnation());
        let canvass = self.canvasses.iter().find(|it| it.0 == caller);
        self.all.push(Socket {
            caller,
            canvasser: canvass.map(|it| Box::new(Canvasser::new(index, it.1))),
            node,
            latency: cx.rng.up_to(cx.setup.network_latency),
            is_accepted: false,
            is_lent: false,
            unread: Vec::new(),
            is_input_ended: false,
            is_hang_up_told: false,
            is_closed_by_client: false,
            data_at: cx.now,
            idle_at: Time(0),
            acknowledged_at: cx.now,
        });
        if place.is_running() {
            let open = &mut self.open[node.id];
            match open.iter_mut().find(|entry| entry.is_none()) {
                Some(entry) => *entry = Some(index),
                None => open.push(Some(index)),
            }
        }
        index
    }

    pub fn send(&mut self, cx: &mut Context, socket: usize, mut event: SocketEvent) {
        match (&mut self.all[socket].canvasser, &mut event) {
            (Some(it), SocketEvent::ToNode(bytes)) => *bytes = it.prepare(cx, bytes),
            (Some(it), SocketEvent::InputEnds | SocketEvent::ClientCloses) => it.is_shut = true,
            _ => {}
        }
        cx.schedule(self.all[socket].latency, Event::Socket(socket, event));
    }

    /// An event has reached the other end of its socket.
    pub fn arrive(
        &mut self,
        cx: &mut Context,
        places: &mut [Place],
        index: usize,
        event: SocketEvent,
    ) -> Option<Arrival> {
        let Socket {
            caller,
            node,
            latency,
            ..
        } = self.all[index];
        let event = match (&mut self.all[index].canvasser, event) {
            (Some(it), SocketEvent::ToClient(bytes)) => {
                SocketEvent::ToClient(it.receive(cx, &bytes))
            }
            (Some(it), SocketEvent::Witness(event)) => {
                let own = it.handle(cx, places, *event);
                if !own.is_empty() {
                    cx.schedule(latency, Event::Socket(index, SocketEvent::ToNode(own)));
                }
                SocketEvent::ToClient(it.receive(cx, &[]))
            }
            (_, event) => event,
        };
        let place = &places[node.id];
        let is_open = place.runs(node) && self.open[node.id].contains(&Some(index));
        match event {
            SocketEvent::ToClient(bytes) if bytes.is_empty() => return None,
            SocketEvent::ToClient(bytes) => return Some(Arrival::Replies(caller, bytes)),
            SocketEvent::Witness(_) => unreachable!("its canvasser has taken it"),
            SocketEvent::NodeCloses => return Some(Arrival::ClosedBy(node.id, caller)),
            SocketEvent::ToNode(_) if !is_open && place.has_power() => {
                self.send(cx, index, SocketEvent::NodeCloses);
                return None;
            }
            _ if !is_open => return None,
            SocketEvent::ToNode(bytes) => {
                self.all[index].unread.extend(bytes);
                self.all[index].data_at = cx.now;
                return Some(Arrival::AtNode(node.id, self.all[index].is_lent));
            }
            SocketEvent::InputEnds => self.all[index].is_input_ended = true,
            SocketEvent::ClientCloses => self.all[index].is_closed_by_client = true,
        }
        Some(Arrival::AtNode(node.id, false))
    }

    /// Gives a node what has arrived, at times only a part of it, and wakes its thread for the rest.
    /// Its clock shows that `reading`.
    pub fn read(
        &mut self,
        cx: &mut Context,
        (node, reading): (Id, Time),
        port: &mut impl ClientPort,
        (thread, mut side): (&mut Thread, Option<&mut PortThread>),
    ) {
        let mut has_more = false;
        if let Some(side) = &mut side {
            while let Some((client, bytes, relayed)) = side.out.input.pop() {
                port.receive_dated(client, bytes, relayed.read);
            }
            (side.out.answered.take().into_iter()).for_each(|it| lender(port).count(it));
        }
        let polled_at = std::mem::replace(&mut self.polled_at[node], reading).min(reading);
        port.note_poll(reading);
        for (number, entry) in self.open[node].iter_mut().enumerate() {
            let Some(socket) = entry.map(|index| &mut self.all[index]) else {
                continue;
            };
            let client = ClientId(number);
            if !std::mem::replace(&mut socket.is_accepted, true) {
                port.open(client);
                port.date_connection(client, polled_at);
                socket.idle_at = polled_at;
            }
            if let Some(side) = side.as_deref_mut().filter(|_| socket.is_lent) {
                let has_hung_up = socket.is_input_ended || socket.is_closed_by_client;
                if !has_hung_up && lender(port).is_calm(client) {
                    continue;
                }
                socket.take_back(client, side, port);
            }
            let arrived = socket.arrival(cx.now, reading);
            if socket.is_input_ended && !std::mem::replace(&mut socket.is_hang_up_told, true) {
                port.date_hang_up(client, arrived);
                port.observe(client, reading, socket.sight(cx.now), polled_at);
            }
            if !socket.unread.is_empty() && port.wants_input(client) {
                let (bytes, read) = socket.read(cx, reading);
                port.receive_dated(client, &bytes, read);
                has_more |= socket.has_input() || socket.is_closed_by_client;
            } else if socket.is_closed_by_client {
                port.close(client);
                *entry = None;
            } else if socket.is_input_ended && port.wants_input(client) {
                socket.is_input_ended = false;
                port.end_input(client);
            }
            if socket.unread.is_empty() {
                socket.idle_at = reading;
            }
        }
        if has_more {
            thread.wake(cx, cx.now);
        }
    }

    /// Sends all of a node's replies, and wakes its thread if that lets it go on.
    pub fn write(
        &mut self,
        cx: &mut Context,
        (node, reading): (Id, Time),
        port: &mut impl ClientPort,
        (thread, mut side): (&mut Thread, Option<&mut PortThread>),
    ) {
        while let Some(client) = port.next_ready() {
            let socket = self.open[node][client.0].expect("only an open connection can be ready");
            if let Some(side) = side.as_deref_mut().filter(|_| self.all[socket].is_lent) {
                side.thread.wake(cx, cx.now);
                if lender(port).is_calm(client) && !cx.rng.one_in(32) {
                    if lender(port).hand_out(client, &mut side.handouts) {
                        thread.wake(cx, cx.now);
                    }
                    continue;
                }
                self.all[socket].take_back(client, side, port);
            }
            let has_looked = port.wants_look(client);
            if has_looked {
                port.observe(
                    client,
                    reading,
                    self.all[socket].sight(cx.now),
                    self.polled_at[node],
                );
            }
            let bytes = port.output(client).to_vec();
            let wants_poll = port.advance(client, bytes.len()) || has_looked;
            let is_finished = port.is_finished(client);
            if is_finished {
                port.close(client);
                self.open[node][client.0] = None;
            }
            if wants_poll || self.all[socket].has_input() {
                thread.wake(cx, cx.now);
            }
            if !bytes.is_empty() {
                self.reply(cx, socket, bytes);
            }
            let socket_is_calm =
                !(self.all[socket].has_input() || self.all[socket].is_closed_by_client);
            if is_finished {
                self.send(cx, socket, SocketEvent::NodeCloses);
            } else if let Some(side) = &mut side
                && socket_is_calm
                && lender(port).is_calm(client)
            {
                side.port.follow(client, lender(port).lend(client));
                self.all[socket].is_lent = true;
                thread.wake(cx, cx.now);
            }
        }
    }

    /// Gives a node's side port what has arrived for it.
    pub fn read_lent(
        &mut self,
        cx: &mut Context,
        (node, reading): (Id, Time),
        side: &mut PortThread,
    ) {
        for (number, entry) in self.open[node].iter().enumerate() {
            let Some(socket) = entry
                .map(|index| &mut self.all[index])
                .filter(|it| it.is_lent)
            else {
                continue;
            };
            if !socket.unread.is_empty() && side.port.wants_input(ClientId(number)) {
                let (bytes, read) = socket.read(cx, reading);
                let relayed = Relayed { read, arrival: 0 };
                (side.port).receive(ClientId(number), &bytes, relayed, &mut side.out);
            }
            if socket.unread.is_empty() {
                socket.idle_at = reading;
            }
        }
    }

    /// Sends all its replies, and wakes its thread if it can read more.
    pub fn write_lent(&mut self, cx: &mut Context, node: Id, side: &mut PortThread) {
        while let Some((client, bytes, ())) = side.out.replies.pop() {
            let socket = self.open[node][client.0].expect("it is taken back before it is closed");
            self.reply(cx, socket, bytes.to_vec());
        }
        let can_be_read = |(number, entry): (usize, &Option<usize>)| {
            let socket = entry.map(|index| &self.all[index]);
            socket.is_some_and(|it| it.is_lent && !it.unread.is_empty())
                && side.port.wants_input(ClientId(number))
        };
        if self.open[node].iter().enumerate().any(can_be_read) {
            side.thread.want(cx.now);
        }
    }

    fn reply(&mut self, cx: &mut Context, socket: usize, bytes: Vec<u8>) {
        self.all[socket].acknowledged_at = cx.now + 2 * self.all[socket].latency;
        self.send(cx, socket, SocketEvent::ToClient(bytes));
    }

    /// The kernel closes the connections of a process that has ended.
    pub fn reset(&mut self, cx: &mut Context, node: Id) {
        for socket in std::mem::take(&mut self.open[node]).into_iter().flatten() {
            self.send(cx, socket, SocketEvent::NodeCloses);
        }
    }

    /// A machine that loses power tells its clients nothing.
    pub fn forget(&mut self, node: Id) {
        self.open[node].clear();
    }
}

fn lender(port: &mut impl ClientPort) -> &mut dyn Lender {
    port.lender().expect("a node can lend")
}
