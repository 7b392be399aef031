//! Cluster clients. Each has one pipeline in flight at a time, and records every answer.

mod collections;
mod lifetimes;
pub(crate) mod listeners;
mod resp;
pub(crate) mod socket;
mod values;
mod workload;

pub use collections::CollectionCommand;
pub use resp::Reply;
pub use workload::{Command, Key, KeyKind, Request, Tally, Workload};

use crate::dice::Dice;
use crate::failure::Promise;
use crate::world::network::id_of;
use crate::world::{Event, Id, WALL_ORIGIN_MS, World};
use scatterback_protocol::{Time, checksum::checksum};
use socket::{Caller, SocketEvent};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How a client that makes up its own requests behaves.
#[derive(Clone, Copy, Debug)]
pub struct Habits {
    pub pause_max: Duration,
    pub timeout: Duration,
    pub pipeline_max: usize,
    /// It only reads, and stays with a key's old master until that sends it elsewhere.
    pub stubborn: bool,
}

pub(crate) struct Client {
    habits: Habits,
    /// It makes up requests of its own, whenever it has no errands.
    is_inventive: bool,
    /// It sends all to this node, and nothing twice.
    pinned: Option<Id>,
    /// Sent until they are answered.
    errands: VecDeque<Call>,
    in_flight: VecDeque<Call>,
    /// The node of each key, as far as it knows, and its socket to each node.
    routes: Vec<Id>,
    sockets: Vec<Option<usize>>,
    node: Id,
    received: Vec<u8>,
    /// By key, the last total that a counter has shown in this pipeline.
    totals: BTreeMap<usize, i64>,
    increments: u64,
    /// What to send next on this socket, which is watching the key.
    follow_up: Option<(usize, Request)>,
    /// Requests in a row that got no answer. It rests longer after each.
    setbacks: u32,
    wakes_at: Time,
    last_reply: Option<Reply>,
}

struct Call {
    request: Request,
    is_errand: bool,
    /// Of its first attempt, if it is exactly-once.
    sent: Time,
    replies_left: usize,
    /// To a command in its transaction.
    refusal: Option<Reply>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Answered,
    Refused,
    Unknown,
}

impl Client {
    fn note_answer(&mut self, Request { key, command }: Request, total: Option<i64>) {
        self.setbacks = 0;
        if total.is_some_and(|total| self.totals.insert(key, total) > Some(total)) {
            Promise::RightAnswers.fail(format!(
                "key {key} went back to {total:?} within a pipeline"
            ));
        }
        if command == Command::WatchAndGet && self.is_inventive {
            let command = Command::SetIfUntouched(total.unwrap_or(0) + 1);
            self.follow_up =
                self.sockets[self.node].map(|socket| (socket, Request { key, command }));
        }
    }
}

impl Call {
    fn new(request: Request, is_errand: bool) -> Call {
        Call {
            request,
            is_errand,
            sent: Time::NEVER,
            replies_left: 0,
            refusal: None,
        }
    }

    fn is_once(&self) -> bool {
        matches!(
            self.request.command,
            Command::IncrementOnce { .. } | Command::CollectionOnce { .. }
        )
    }
}

impl World {
    /// Adds a client that keeps making random requests.
    pub fn add_load(&mut self, habits: Habits) {
        let client = self.add_client(habits, &[]);
        self.clients[client].is_inventive = true;
    }

    /// Clients finish what they have begun, and begin nothing more.
    pub fn end_load(&mut self) {
        self.clients
            .iter_mut()
            .for_each(|client| client.is_inventive = false);
    }

    /// Adds a client that repeats each request, wherever it is sent, until it is answered.
    pub fn begin(&mut self, requests: &[Request]) -> usize {
        let habits = Habits {
            pause_max: Duration::ZERO,
            timeout: self.timeout() * 2,
            pipeline_max: 8,
            stubborn: false,
        };
        self.add_client(habits, requests)
    }

    /// The same, with a client that never gives up a connection for being slow.
    pub fn begin_patiently(&mut self, requests: &[Request]) -> usize {
        let client = self.begin(requests);
        self.clients[client].habits.timeout = Duration::from_secs(3600);
        client
    }

    /// Adds a client that sends one request to this node, and waits for as long as it takes.
    pub fn begin_at(&mut self, node: Id, request: Request) -> usize {
        let client = self.begin(&[request]);
        self.clients[client].pinned = Some(node);
        self.clients[client].habits.timeout = Duration::from_secs(3600);
        client
    }

    /// Gives a client that is done another request, for the same connection.
    pub fn go_on(&mut self, client: usize, request: Request) {
        self.clients[client]
            .errands
            .push_back(Call::new(request, true));
        self.wake_client(client, Duration::ZERO);
    }

    pub fn is_done(&self, client: usize) -> bool {
        self.clients[client].errands.is_empty() && self.clients[client].in_flight.is_empty()
    }

    pub fn last_reply(&self, client: usize) -> Option<&Reply> {
        self.clients[client].last_reply.as_ref()
    }

    /// Runs until the client is done, and returns its last reply.
    pub fn finish(&mut self, client: usize, limit: Duration) -> Option<Reply> {
        if !self.run_until(limit, |world| world.is_done(client)) {
            let Client {
                errands,
                in_flight,
                node,
                last_reply,
                ..
            } = &self.clients[client];
            let Request { key, command } = in_flight
                .front()
                .or(errands.front())
                .expect("it is not done")
                .request;
            let Key { name, slot, .. } = &self.workload.keys[key];
            let what = format!("{command:?} on {name} (slot {slot})");
            Promise::Recovery.fail(format!(
                "{what} is unanswered after {limit:?}; at n{node}, last got {last_reply:?}"
            ));
        }
        self.last_reply(client).cloned()
    }

    /// Stops checking this key, whose writes an operator has given up.
    pub(crate) fn forfeit(&mut self, key: usize) {
        for (index, client) in self.clients.iter().enumerate() {
            let begun = client
                .in_flight
                .iter()
                .chain(client.errands.iter().filter(|call| call.is_once()));
            for call in begun.filter(|call| call.request.key == key) {
                self.workload.record(index, call.request, call.sent, None);
            }
        }
        self.workload.keys[key].forfeited = true;
    }

    /// Hangs up on all clients, and checks all that they have seen.
    pub fn check_history(&mut self) {
        self.end_load();
        for client in 0..self.clients.len() {
            self.hang_up(client);
            for call in std::mem::take(&mut self.clients[client].errands) {
                if call.is_once() {
                    self.workload.record(client, call.request, call.sent, None);
                }
            }
        }
        self.workload.check_history();
    }

    fn add_client(&mut self, habits: Habits, requests: &[Request]) -> usize {
        let owner = |key: &Key| self.observer.owner(key.slot).unwrap_or(0);
        self.clients.push(Client {
            habits,
            is_inventive: false,
            pinned: None,
            errands: requests
                .iter()
                .map(|&request| Call::new(request, true))
                .collect(),
            in_flight: VecDeque::new(),
            routes: self.workload.keys.iter().map(owner).collect(),
            sockets: vec![None; self.setup.nodes],
            node: 0,
            received: Vec::new(),
            totals: BTreeMap::new(),
            increments: 0,
            follow_up: None,
            setbacks: 0,
            wakes_at: Time::NEVER,
            last_reply: None,
        });
        self.wake_client(self.clients.len() - 1, Duration::ZERO);
        self.clients.len() - 1
    }

    fn wake_client(&mut self, client: usize, delay: Duration) {
        // Never at once: in a history, an answer and a request of the same instant are concurrent.
        let delay = delay.max(Duration::from_nanos(1));
        self.clients[client].wakes_at = self.now + delay;
        self.schedule(delay, Event::Client(client));
    }

    pub(crate) fn client_wakes(&mut self, index: usize) {
        if self.clients[index].wakes_at != self.now {
            return;
        }
        if !self.clients[index].in_flight.is_empty() {
            return self.hang_up(index);
        }
        let mut calls = self.next_calls(index);
        let client = &mut self.clients[index];
        let Some(first) = calls.front() else { return };
        let node = client.pinned.unwrap_or(client.routes[first.request.key]);
        let mut bytes = Vec::new();
        for call in &mut calls {
            tracing::debug!("client {index} to n{node}: {:?}", call.request);
            call.sent = if call.is_once() {
                call.sent.min(self.now)
            } else {
                self.now
            };
            call.replies_left = self.workload.encode(call.request, &mut bytes);
        }
        (client.in_flight, client.node) = (calls, node);
        client.totals.clear();
        let blocked = client
            .in_flight
            .iter()
            .map(|call| call.request.blocks_for());
        let timeout = client.habits.timeout + blocked.sum();
        let socket =
            client.sockets[node].unwrap_or_else(|| self.connect(Caller::Client(index), node));
        self.clients[index].sockets[node] = Some(socket);
        self.send_on(socket, SocketEvent::ToNode(bytes));
        self.wake_client(index, timeout);
    }

    /// A pipeline for one node.
    fn next_calls(&mut self, index: usize) -> VecDeque<Call> {
        let (client, rng, workload) = (&mut self.clients[index], &mut self.rng, &mut self.workload);
        if let Some(first) = client.errands.front() {
            let node = client.routes[first.request.key];
            let run = client
                .errands
                .iter()
                .take_while(|call| client.routes[call.request.key] == node)
                .count();
            return client
                .errands
                .drain(..run.min(client.habits.pipeline_max))
                .collect();
        }
        if let Some((socket, request)) = client.follow_up.take()
            && client.sockets[client.routes[request.key]] == Some(socket)
        {
            return [Call::new(request, false)].into();
        }
        let (mut calls, mut node, acked) = (VecDeque::new(), None, client.increments);
        let length = if client.is_inventive {
            rng.usize(1..=client.habits.pipeline_max)
        } else {
            0
        };
        for _ in 0..length * 3 {
            let (hot, all) = (
                workload.keys.len() - self.setup.cold_keys,
                workload.keys.len(),
            );
            let key = if rng.one_in(4) {
                rng.usize(hot..all)
            } else {
                rng.usize(..hot)
            };
            if calls.len() == length
                || *node.get_or_insert(client.routes[key]) != client.routes[key]
            {
                continue;
            }
            let mut request = if client.habits.stubborn {
                workload.read(key)
            } else {
                workload.random(key, rng)
            };
            if request.command == Command::WatchAndGet {
                // Alone, since a transaction behind it would end the watch.
                if calls.is_empty() {
                    return [Call::new(request, false)].into();
                }
                continue;
            }
            let is_once = match request.command {
                Command::Increment => workload.keys[key].kind == KeyKind::Coins,
                command => matches!(command, Command::Collection(CollectionCommand::Pop { .. })),
            };
            if is_once {
                client.increments += 1;
                let sent_ms = WALL_ORIGIN_MS + self.now.0 / 1_000_000;
                let (client, seq) = (index, client.increments);
                request.command = match request.command {
                    Command::Collection(command) => Command::CollectionOnce {
                        command,
                        id: [client as u64, seq, acked, sent_ms],
                    },
                    _ => Command::IncrementOnce {
                        client,
                        seq,
                        acked,
                        sent_ms,
                    },
                };
            }
            calls.push_back(Call::new(request, is_once));
        }
        calls
    }

    fn client_receives(&mut self, index: usize, socket: usize, bytes: &[u8]) {
        let client = &mut self.clients[index];
        if !client.sockets.contains(&Some(socket)) {
            return;
        }
        let mut received = std::mem::take(&mut client.received);
        received.extend_from_slice(bytes);
        self.add_to_fingerprint(checksum(bytes).into());
        let mut rest = received.as_slice();
        while let Some((reply, after)) = resp::parse(rest) {
            rest = after;
            let in_flight = &mut self.clients[index].in_flight;
            let call = in_flight.front_mut().expect("a reply answers a request");
            call.replies_left -= 1;
            if call.replies_left == 0 {
                let mut call = in_flight.pop_front().expect("it is there");
                let refusal = call.refusal.take().filter(|_| reply.is_error("EXECABORT"));
                self.call_ends(index, call, Some(refusal.unwrap_or(reply)));
            } else if reply.is_refusal() {
                call.refusal = Some(reply);
            }
        }
        self.clients[index].received = rest.to_vec();
        if self.clients[index].in_flight.is_empty() {
            self.rest(index);
        }
    }

    fn client_is_cut_off(&mut self, index: usize, socket: usize) {
        let client = &mut self.clients[index];
        if client.sockets[client.node] == Some(socket) {
            self.hang_up(index);
        }
        self.clients[index].sockets[self.sockets[socket].node.id].take_if(|open| *open == socket);
    }

    fn hang_up(&mut self, index: usize) {
        let client = &mut self.clients[index];
        if client.in_flight.is_empty() {
            return;
        }
        client.received.clear();
        let (node, calls) = (client.node, std::mem::take(&mut client.in_flight));
        if !client.habits.stubborn || self.rng.one_in(8) {
            let other = self.rng.usize(..self.setup.nodes);
            let keys = client
                .routes
                .iter_mut()
                .zip(&self.workload.keys)
                .filter(|(route, _)| **route == node);
            keys.for_each(|(route, key)| *route = self.observer.owner(key.slot).unwrap_or(other));
        }
        if let Some(socket) = client.sockets[node].take() {
            self.send_on(socket, SocketEvent::ClientCloses);
        }
        calls
            .into_iter()
            .for_each(|call| self.call_ends(index, call, None));
        self.rest(index);
    }

    fn call_ends(&mut self, index: usize, call: Call, reply: Option<Reply>) {
        let (node, request) = (self.clients[index].node, call.request);
        tracing::debug!("client {index} from n{node}: {request:?} -> {reply:?}");
        let ending = self.ending(&call, reply.as_ref());
        match (ending, &reply) {
            (Ending::Answered, Some(reply)) => {
                if let Some(value) = request.saved_value(reply) {
                    self.workload
                        .values
                        .check_saved(value, self.processes[node].machine);
                }
                self.workload
                    .record(index, request, call.sent, Some((self.now, reply)));
                self.clients[index].note_answer(request, self.workload.total(request, reply));
            }
            (Ending::Unknown, None) if call.is_once() => {
                self.workload.tally.increments_retried += 1
            }
            (Ending::Refused, _) => self.workload.tally.refused += 1,
            _ => self.workload.record(index, request, call.sent, None),
        }
        if ending != Ending::Answered {
            self.reroute(index, request.key, reply.as_ref());
        }
        let is_ballast = self.setup.crowded && matches!(request.command, Command::Set(_));
        let is_cold = self.workload.keys[request.key].kind == KeyKind::Cold;
        let is_hopeless = |reply: &Reply| {
            reply.is_error("FORGOTTEN") || is_ballast && is_cold && reply.is_error("OOM")
        };
        let client = &mut self.clients[index];
        if ending != Ending::Answered
            && call.is_errand
            && client.pinned.is_none()
            && !reply.iter().any(is_hopeless)
        {
            let request = self.workload.renew(request, &mut self.rng);
            client.errands.push_back(Call {
                request,
                refusal: None,
                ..call
            });
            client.setbacks += 1;
        } else if ending != Ending::Answered && !call.is_errand {
            client.setbacks += 1;
        }
        client.last_reply = reply;
    }

    fn ending(&self, call: &Call, reply: Option<&Reply>) -> Ending {
        let may_forget = self.setup.forgetful && call.is_once();
        match reply {
            None => Ending::Unknown,
            Some(reply) if may_forget && reply.is_error("FORGOTTEN") => Ending::Unknown,
            // The node's wall clock is so far behind that the request seems to come from the
            // future.
            Some(reply) if may_forget && reply.is_error("ERR sent-ms") => Ending::Refused,
            Some(reply) if call.request.is_refused_by(reply) => Ending::Refused,
            Some(_) => Ending::Answered,
        }
    }

    fn reroute(&mut self, index: usize, key: usize, reply: Option<&Reply>) {
        let (client, keys) = (&mut self.clients[index], &self.workload.keys);
        if let Some(text) = reply
            .and_then(Reply::error)
            .and_then(|text| text.strip_prefix("MOVED "))
        {
            let target = text
                .split(' ')
                .nth(1)
                .and_then(|addr| addr.parse().ok())
                .expect("an address");
            let routes = client
                .routes
                .iter_mut()
                .zip(keys)
                .filter(|(_, other)| other.slot == keys[key].slot);
            routes.for_each(|(route, _)| *route = id_of(target));
        } else if client.is_inventive && !client.habits.stubborn && self.rng.one_in(8) {
            client.routes[key] = self.rng.usize(..self.setup.nodes);
        }
    }

    fn rest(&mut self, index: usize) {
        let Client {
            habits, setbacks, ..
        } = self.clients[index];
        let backoff = self.timeout() / 64 * setbacks.saturating_sub(1).min(24);
        let delay = self.rng.up_to(habits.pause_max + backoff);
        self.wake_client(index, delay);
    }
}
