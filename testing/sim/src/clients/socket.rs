//! A client's connection to a node: bytes in order, until either side closes it.

use crate::dice::Dice;
use crate::world::process::{Process, Program};
use crate::world::{Event, Id, Incarnation, World};
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::Duration;

pub(crate) struct Socket {
    caller: Caller,
    pub node: Incarnation,
    /// The same each way and each time, which keeps the bytes in order.
    latency: Duration,
    accepted: bool,
    unread: Vec<u8>,
    closed_by_client: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Caller {
    Client(usize),
    Listener(usize),
}

pub(crate) enum SocketEvent {
    ToNode(Vec<u8>),
    ToClient(Vec<u8>),
    ClientCloses,
    NodeCloses,
}

impl World {
    pub(super) fn connect(&mut self, caller: Caller, node: Id) -> usize {
        let (latency, index) = (
            self.rng.up_to(self.setup.network_latency),
            self.sockets.len(),
        );
        let node = self.incarnation(node);
        self.sockets.push(Socket {
            caller,
            node,
            latency,
            accepted: false,
            unread: Vec::new(),
            closed_by_client: false,
        });
        if self.is_running(node.id) {
            let open = &mut self.open_sockets[node.id];
            match open.iter_mut().find(|entry| entry.is_none()) {
                Some(entry) => *entry = Some(index),
                None => open.push(Some(index)),
            }
        }
        index
    }

    pub(super) fn send_on(&mut self, socket: usize, event: SocketEvent) {
        self.schedule(self.sockets[socket].latency, Event::Socket(socket, event));
    }

    pub(crate) fn socket_event(&mut self, index: usize, event: SocketEvent) {
        let Socket { caller, node, .. } = self.sockets[index];
        let is_open =
            self.process(node).is_some() && self.open_sockets[node.id].contains(&Some(index));
        match event {
            SocketEvent::ToClient(bytes) => {
                return match caller {
                    Caller::Client(client) => self.client_receives(client, index, &bytes),
                    Caller::Listener(listener) => self.listener_receives(listener, &bytes),
                };
            }
            SocketEvent::NodeCloses => {
                if let Caller::Client(client) = caller {
                    self.client_is_cut_off(client, index);
                }
                return;
            }
            SocketEvent::ToNode(_) if !is_open && self.processes[node.id].has_power => {
                return self.send_on(index, SocketEvent::NodeCloses);
            }
            _ if !is_open => return,
            SocketEvent::ToNode(bytes) => self.sockets[index].unread.extend(bytes),
            SocketEvent::ClientCloses => self.sockets[index].closed_by_client = true,
        }
        self.wake(node.id, self.now);
    }

    pub(crate) fn read_sockets(&mut self, node: Id) {
        let Some(port) = port(&mut self.processes[node].process) else {
            return;
        };
        let mut has_more = false;
        for (number, entry) in self.open_sockets[node].iter_mut().enumerate() {
            let Some(socket) = entry.map(|index| &mut self.sockets[index]) else {
                continue;
            };
            let client = ClientId(number);
            if !std::mem::replace(&mut socket.accepted, true) {
                port.open(client);
            }
            if !socket.unread.is_empty() && port.wants_input(client) {
                let length = socket.unread.len();
                let length = if self.rng.one_in(16) {
                    self.rng.usize(1..=length)
                } else {
                    length
                };
                port.receive(client, socket.unread.drain(..length).as_slice());
                has_more |= !socket.unread.is_empty() || socket.closed_by_client;
            } else if socket.closed_by_client {
                port.close(client);
                *entry = None;
            }
        }
        if has_more {
            self.wake(node, self.now);
        }
    }

    pub(crate) fn write_sockets(&mut self, node: Id) {
        while let Some(port) = port(&mut self.processes[node].process)
            && let Some(client) = port.next_ready()
        {
            let socket =
                self.open_sockets[node][client.0].expect("only an open connection can be ready");
            let bytes = port.output(client).to_vec();
            let wants_poll = port.advance(client, bytes.len());
            let is_finished = port.is_finished(client);
            if is_finished {
                port.close(client);
                self.open_sockets[node][client.0] = None;
            }
            if wants_poll || !self.sockets[socket].unread.is_empty() {
                self.wake(node, self.now);
            }
            if !bytes.is_empty() {
                self.send_on(socket, SocketEvent::ToClient(bytes));
            }
            if is_finished {
                self.send_on(socket, SocketEvent::NodeCloses);
            }
        }
    }

    pub(crate) fn reset_sockets(&mut self, node: Id) {
        for socket in std::mem::take(&mut self.open_sockets[node])
            .into_iter()
            .flatten()
        {
            self.send_on(socket, SocketEvent::NodeCloses);
        }
    }
}

fn port(process: &mut Option<Process>) -> Option<&mut impl ClientPort> {
    match &mut process.as_mut()?.program {
        Program::Node(node) => Some(node.clients()),
        Program::Coordinator(_) => None,
    }
}
