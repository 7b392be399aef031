//! A cluster client. It owns its requests, routes and connections, has one pipeline in flight at a
//! time, and records every answer.

use super::Surroundings;
use super::collections::CollectionCommand;
use super::resp::{self, Reply};
use super::workload::{Command, Key, KeyKind, Request};
use crate::dice::Dice;
use crate::failure::Promise;
use crate::setup::Setup;
use crate::world::agenda::Event;
use crate::world::context::Context;
use crate::world::network::id_of;
use crate::world::sockets::{Caller, SocketEvent};
use crate::world::{Id, WALL_ORIGIN_MS};
use scatterback_protocol::{Time, checksum::checksum};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// For how many failure timeouts a client that only runs errands waits for an answer.
pub(crate) const ERRAND_TIMEOUTS: u32 = 2;
/// After so many setbacks in a row, a client's rests grow no further.
const SETBACKS_MAX: u32 = 24;

/// How a client that makes up its own requests behaves.
#[derive(Clone, Copy, Debug)]
pub struct Habits {
    pub pause_max: Duration,
    pub timeout: Duration,
    pub pipeline_max: usize,
    /// It only reads, and stays with a key's old master until that sends it elsewhere.
    pub stubborn: bool,
}

/// Where a client's requests come from, besides its errands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// The client makes up requests of its own whenever it has no errands.
    Inventive,
    ErrandsOnly,
    /// The client sends its errands to this node, and none of them twice.
    Pinned(Id),
}

pub(crate) struct Client {
    index: usize,
    habits: Habits,
    role: Role,
    /// Errands are sent until they are answered.
    errands: VecDeque<Call>,
    in_flight: VecDeque<Call>,
    /// The node of each key, as far as the client knows.
    routes: Vec<Id>,
    /// The client's socket to each node.
    sockets: Vec<Option<usize>>,
    /// The node that got the last pipeline.
    node: Id,
    /// That pipeline is the last on its socket.
    is_half_closed: bool,
    received: Vec<u8>,
    /// By key, the last total that a counter has shown in this pipeline.
    totals: BTreeMap<usize, i64>,
    /// How many exactly-once requests the client has made.
    once_count: u64,
    /// What to send next on this socket, which is watching the key.
    follow_up: Option<(usize, Request)>,
    /// The requests in a row that got no answer. The client rests longer after each.
    setbacks: u32,
    wakes_at: Time,
    last_reply: Option<Reply>,
}

struct Call {
    request: Request,
    is_errand: bool,
    /// For an exactly-once request, this is the time of its first attempt.
    sent: Time,
    replies_left: usize,
    /// The refusal that a command in its transaction got.
    refusal: Option<Reply>,
    /// This attempt only asks what has become of the earlier ones.
    settles: bool,
    /// Some attempt has asked that.
    was_settled: bool,
    /// The cluster has said that it has not run and never will.
    is_given_up: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Answered,
    Refused,
    Unknown,
}

impl Habits {
    /// Those of a client that only runs errands.
    pub(crate) fn for_errands(timeout: Duration) -> Habits {
        Habits {
            pause_max: Duration::ZERO,
            timeout,
            pipeline_max: 8,
            stubborn: false,
        }
    }
}

impl Client {
    pub fn start(
        around: &mut Surroundings,
        index: usize,
        habits: Habits,
        role: Role,
        errands: &[Request],
    ) -> Client {
        let owner = |key: &Key| around.cx.observer.owner(key.slot).unwrap_or(0);
        let mut client = Client {
            index,
            habits,
            role,
            errands: errands.iter().map(|&it| Call::new(it, true)).collect(),
            in_flight: VecDeque::new(),
            routes: around.workload.keys.iter().map(owner).collect(),
            sockets: vec![None; around.cx.setup.nodes],
            node: 0,
            is_half_closed: false,
            received: Vec::new(),
            totals: BTreeMap::new(),
            once_count: 0,
            follow_up: None,
            setbacks: 0,
            wakes_at: Time::NEVER,
            last_reply: None,
        };
        client.sleep(&mut around.cx, Duration::ZERO);
        client
    }

    pub fn add_errand(&mut self, cx: &mut Context, request: Request) {
        self.errands.push_back(Call::new(request, true));
        self.sleep(cx, Duration::ZERO);
    }

    pub fn stop_inventing(&mut self) {
        if self.role == Role::Inventive {
            self.role = Role::ErrandsOnly;
        }
    }

    pub fn is_done(&self) -> bool {
        self.errands.is_empty() && self.in_flight.is_empty()
    }

    pub fn last_reply(&self) -> Option<&Reply> {
        self.last_reply.as_ref()
    }

    /// Says what a client that is not done has waited for, for this long.
    pub fn complaint(&self, keys: &[Key], waited: Duration) -> String {
        let call = self.in_flight.front().or(self.errands.front());
        let Request { key, command } = call.expect("it is not done").request;
        let Key { name, slot, .. } = &keys[key];
        format!(
            "{command:?} on {name} (slot {slot}) is unanswered after {waited:?}; at n{}, last got {:?}",
            self.node, self.last_reply
        )
    }

    /// Records the unanswered requests for a key that is about to be given up.
    pub fn forfeit(&self, around: &mut Surroundings, key: usize) {
        let repeats = self.errands.iter().filter(|call| call.is_once());
        let begun = self.in_flight.iter().chain(repeats);
        for call in begun.filter(|call| call.request.key == key) {
            self.record_unknown(around, call);
        }
    }

    /// Records every request that may have had an effect, and drops the rest.
    pub fn quit(&mut self, around: &mut Surroundings) {
        self.hang_up(around);
        for call in std::mem::take(&mut self.errands) {
            if call.is_once() {
                self.record_unknown(around, &call);
            }
        }
    }

    /// Either its rest is over, or its pipeline has timed out.
    pub fn wake(&mut self, around: &mut Surroundings) {
        if self.wakes_at != around.cx.now {
            return;
        }
        match self.in_flight.is_empty() {
            true => self.send_pipeline(around),
            false => self.hang_up(around),
        }
    }

    pub fn receive(&mut self, around: &mut Surroundings, socket: usize, bytes: &[u8]) {
        if !self.sockets.contains(&Some(socket)) {
            return;
        }
        let mut received = std::mem::take(&mut self.received);
        received.extend_from_slice(bytes);
        around.cx.agenda.add_to_fingerprint(checksum(bytes).into());
        let mut rest = received.as_slice();
        while let Some((reply, after)) = resp::parse(rest) {
            rest = after;
            let call = self.in_flight.front_mut();
            let call = call.expect("a reply answers a request");
            call.replies_left -= 1;
            if call.replies_left == 0 {
                let mut call = self.in_flight.pop_front().expect("it is there");
                let refusal = call.refusal.take().filter(|_| reply.is_error("EXECABORT"));
                self.end_call(around, call, Some(refusal.unwrap_or(reply)));
            } else if reply.is_refusal() {
                call.refusal = Some(reply);
            }
        }
        self.received = rest.to_vec();
        if self.in_flight.is_empty() {
            self.sockets[self.node].take_if(|_| self.is_half_closed);
            self.rest(&mut around.cx);
        }
    }

    /// The node has closed this socket.
    pub fn lose_socket(&mut self, around: &mut Surroundings, node: Id, socket: usize) {
        if self.sockets[self.node] == Some(socket) {
            self.hang_up(around);
        }
        self.sockets[node].take_if(|open| *open == socket);
    }

    fn send_pipeline(&mut self, around: &mut Surroundings) {
        let (mut calls, now) = (self.next_calls(around), around.cx.now);
        let Some(first) = calls.front() else { return };
        let node = match self.role {
            Role::Pinned(node) => node,
            _ => self.routes[first.request.key],
        };
        let mut bytes = Vec::new();
        for call in &mut calls {
            tracing::debug!("client {} to n{node}: {:?}", self.index, call.request);
            let is_retry = call.is_once() && call.sent != Time::NEVER;
            call.settles = is_retry && around.cx.setup.wide && around.cx.rng.bool();
            call.was_settled |= call.settles;
            call.sent = match call.is_once() {
                true => call.sent.min(now),
                false => now,
            };
            call.replies_left = around
                .workload
                .encode(call.request, call.settles, &mut bytes);
        }
        // Every other client puts a request without keys in front, which must spare the others no check.
        if self.index % 2 == 1 {
            let mut preface = Vec::new();
            resp::encode(&[b"CLIENT", b"SETINFO", b"LIB-VER", b"1"], &mut preface);
            bytes.splice(..0, preface);
            calls[0].replies_left += 1;
        }
        let blocked: Duration = calls.iter().map(|call| call.request.blocks_for()).sum();
        (self.in_flight, self.node) = (calls, node);
        self.totals.clear();
        let caller = Caller::Client(self.index);
        let socket = *self.sockets[node].get_or_insert_with(|| around.connect(caller, node));
        around.send(socket, SocketEvent::ToNode(bytes));
        self.is_half_closed = around.cx.setup.wide && around.cx.rng.one_in(6);
        if self.is_half_closed {
            around.send(socket, SocketEvent::InputEnds);
        }
        let patience = self.patience(&around.cx);
        self.sleep(&mut around.cx, patience + blocked);
    }

    /// A job ends with its connection, and may have been slowed down beyond this client's timeout. So a client that must
    /// finish, and has long tried in vain, waits as long as those that read the keys afterwards.
    fn patience(&self, cx: &Context) -> Duration {
        let must_finish = self.role == Role::ErrandsOnly && self.setbacks >= SETBACKS_MAX;
        match cx.setup.long_requests && must_finish {
            true => (self.habits.timeout).max(cx.timeout() * ERRAND_TIMEOUTS),
            false => self.habits.timeout,
        }
    }

    /// All of these calls are for one node.
    fn next_calls(&mut self, around: &mut Surroundings) -> VecDeque<Call> {
        if let Some(first) = self.errands.front() {
            let node = self.routes[first.request.key];
            let is_there = |call: &&Call| self.routes[call.request.key] == node;
            let run = self.errands.iter().take_while(is_there).count();
            let run = run.min(self.habits.pipeline_max);
            return self.errands.drain(..run).collect();
        }
        if let Some((socket, request)) = self.follow_up.take()
            && self.sockets[self.routes[request.key]] == Some(socket)
        {
            return [Call::new(request, false)].into();
        }
        match self.role {
            Role::Inventive => self.invent_calls(around),
            _ => VecDeque::new(),
        }
    }

    fn invent_calls(&mut self, around: &mut Surroundings) -> VecDeque<Call> {
        let Surroundings { cx, workload, .. } = around;
        let (mut calls, mut node, acked) = (VecDeque::new(), None, self.once_count);
        let length = cx.rng.usize(1..=self.habits.pipeline_max);
        let (all, cold) = (workload.keys.len(), cx.setup.cold_keys);
        for _ in 0..length * 3 {
            let key = match cx.rng.one_in(4) {
                true => cx.rng.usize(all - cold..all),
                false => cx.rng.usize(..all - cold),
            };
            if calls.len() == length || *node.get_or_insert(self.routes[key]) != self.routes[key] {
                continue;
            }
            let mut request = match self.habits.stubborn {
                true => workload.read(key),
                false => workload.random(key, cx.rng),
            };
            if request.command == Command::WatchAndGet {
                // This request goes alone, since a transaction behind it would end the watch.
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
                request.command = self.make_once(request.command, acked, cx.now);
            }
            calls.push_back(Call::new(request, is_once));
        }
        calls
    }

    /// The client has had answers to its first `acked` exactly-once requests.
    fn make_once(&mut self, command: Command, acked: u64, now: Time) -> Command {
        self.once_count += 1;
        let (client, seq) = (self.index, self.once_count);
        let sent_ms = WALL_ORIGIN_MS + now.0 / 1_000_000;
        match command {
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
        }
    }

    /// Gives up the pipeline in flight, and its socket.
    fn hang_up(&mut self, around: &mut Surroundings) {
        if self.in_flight.is_empty() {
            return;
        }
        self.received.clear();
        let cx = &mut around.cx;
        if !self.habits.stubborn || cx.rng.one_in(8) {
            let other = cx.rng.usize(..cx.setup.nodes);
            let routes = self.routes.iter_mut().zip(&around.workload.keys);
            for (route, key) in routes.filter(|(route, _)| **route == self.node) {
                *route = cx.observer.owner(key.slot).unwrap_or(other);
            }
        }
        if let Some(socket) = self.sockets[self.node].take() {
            // A node cannot tell a close without a reset from a half-close.
            match around.cx.setup.wide && around.cx.rng.bool() {
                true if self.is_half_closed => {}
                true => around.send(socket, SocketEvent::InputEnds),
                false => around.send(socket, SocketEvent::ClientCloses),
            }
        }
        for call in std::mem::take(&mut self.in_flight) {
            self.end_call(around, call, None);
        }
        self.rest(&mut around.cx);
    }

    fn end_call(&mut self, around: &mut Surroundings, mut call: Call, reply: Option<Reply>) {
        let (index, node, request) = (self.index, self.node, call.request);
        tracing::debug!("client {index} from n{node}: {request:?} -> {reply:?}");
        let tally = &mut around.workload.tally;
        tally.after_half_close += u64::from(self.is_half_closed && reply.is_some());
        if !self.is_half_closed && reply.as_ref().is_some_and(|it| it.is_error("LATE")) {
            Promise::RightAnswers.fail(format!(
                "{request:?} was late, and its client had not hung up"
            ));
        }
        if reply.as_ref().is_some_and(|it| call.is_given_up_by(it)) {
            tally.given_up += u64::from(!std::mem::replace(&mut call.is_given_up, true));
            // It may be sent again, as by an attempt that was late, and must still not run.
            if around.cx.rng.bool() {
                self.errands.push_back(call);
            }
            self.last_reply = reply;
            return;
        }
        let reply = match reply {
            Some(Reply::Array(mut saved)) if call.settles && saved.len() == 1 => {
                tally.settled += 1;
                saved.pop()
            }
            Some(reply) if call.settles && reply.error().is_none() => {
                Promise::RightAnswers.fail(format!("settling {request:?} got {reply:?}"))
            }
            reply => reply,
        };
        let Key {
            slot, is_scarred, ..
        } = around.workload.keys[request.key];
        let is_struck = is_scarred || around.cx.observer.map.losses.has_struck(slot, 0);
        let ending = match &reply {
            Some(reply) if is_scarred && reply.is_error("TORN") => Ending::Refused,
            reply => call.ending(around.cx.setup, is_struck, reply.as_ref()),
        };
        let is_checked = !around.workload.keys[request.key].forfeited;
        if call.is_given_up && ending == Ending::Answered && is_checked {
            Promise::RightAnswers.fail(format!("{request:?} was given up, and then got {reply:?}"));
        }
        match (ending, &reply) {
            (Ending::Answered, Some(reply)) => self.record_answer(around, &call, reply),
            (Ending::Unknown, None) if call.is_once() => {
                around.workload.tally.increments_retried += 1
            }
            (Ending::Refused, _) => around.workload.tally.refused += 1,
            _ => self.record_unknown(around, &call),
        }
        if ending != Ending::Answered {
            self.reroute(around, request.key, reply.as_ref());
            self.retry(around, call, reply.as_ref());
        }
        self.last_reply = reply;
    }

    fn record_answer(&mut self, around: &mut Surroundings, call: &Call, reply: &Reply) {
        let (workload, request, key) = (&mut *around.workload, call.request, call.request.key);
        if let Some(value) = request.saved_value(reply) {
            let machine = around.places[self.node].machine;
            workload.values.check_saved(value, machine);
        }
        workload.record(self.index, request, call.sent, Some((around.cx.now, reply)));
        self.setbacks = 0;
        let total = workload.total(request, reply);
        if total.is_some_and(|total| self.totals.insert(key, total) > Some(total)) {
            Promise::RightAnswers.fail(format!(
                "key {key} went back to {total:?} within a pipeline"
            ));
        }
        if request.command == Command::WatchAndGet && self.role == Role::Inventive {
            let command = Command::SetIfUntouched(total.unwrap_or(0) + 1);
            let socket = self.sockets[self.node];
            self.follow_up = socket.map(|socket| (socket, Request { key, command }));
        }
    }

    fn record_unknown(&self, around: &mut Surroundings, call: &Call) {
        if !call.is_given_up {
            let workload = &mut around.workload;
            workload.record(self.index, call.request, call.sent, None);
        }
    }

    /// Queues an unanswered errand again, unless it can never succeed.
    fn retry(&mut self, around: &mut Surroundings, call: Call, reply: Option<&Reply>) {
        let Request { key, command } = call.request;
        let is_ballast = around.cx.setup.crowded
            && matches!(command, Command::Set(_))
            && around.workload.keys[key].kind == KeyKind::Cold;
        // A request within `ONCE` goes on, since an earlier attempt may have run.
        let is_torn = |it: &Reply| it.is_error("TORN") && !call.is_once();
        let is_hopeless = reply.is_some_and(|it| {
            it.is_error("FORGOTTEN") || is_torn(it) || is_ballast && it.is_error("OOM")
        });
        if !call.is_errand {
            self.setbacks += 1;
        } else if !is_hopeless && !matches!(self.role, Role::Pinned(_)) {
            self.errands.push_back(Call {
                request: around.workload.renew(call.request, around.cx.rng),
                refusal: None,
                ..call
            });
            self.setbacks += 1;
        }
    }

    fn reroute(&mut self, around: &mut Surroundings, key: usize, reply: Option<&Reply>) {
        let (cx, keys) = (&mut around.cx, &around.workload.keys);
        let error = reply.and_then(Reply::error);
        if let Some(text) = error.and_then(|text| text.strip_prefix("MOVED ")) {
            let target = text.split(' ').nth(1).and_then(|addr| addr.parse().ok());
            let target = id_of(target.expect("a redirection has an address"));
            let routes = self.routes.iter_mut().zip(keys);
            for (route, _) in routes.filter(|(_, other)| other.slot == keys[key].slot) {
                *route = target;
            }
        } else if self.role == Role::Inventive && !self.habits.stubborn && cx.rng.one_in(8) {
            self.routes[key] = cx.rng.usize(..cx.setup.nodes);
        }
    }

    fn rest(&mut self, cx: &mut Context) {
        let backoff = cx.timeout() / 64 * self.setbacks.saturating_sub(1).min(SETBACKS_MAX);
        let delay = cx.rng.up_to(self.habits.pause_max + backoff);
        self.sleep(cx, delay);
    }

    fn sleep(&mut self, cx: &mut Context, delay: Duration) {
        // Some time must pass: in a history, an answer and a request of one instant are concurrent.
        let delay = delay.max(Duration::from_nanos(1));
        self.wakes_at = cx.now + delay;
        cx.schedule(delay, Event::Client(self.index));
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
            settles: false,
            was_settled: false,
            is_given_up: false,
        }
    }

    fn is_once(&self) -> bool {
        matches!(
            self.request.command,
            Command::IncrementOnce { .. } | Command::CollectionOnce { .. }
        )
    }

    fn is_given_up_by(&self, reply: &Reply) -> bool {
        match self.settles {
            true => *reply == Reply::Array(Vec::new()),
            false => self.was_settled && reply.is_error("ERR this request was given up"),
        }
    }

    fn ending(&self, setup: &Setup, is_struck: bool, reply: Option<&Reply>) -> Ending {
        let may_forget = setup.forgetful && self.is_once();
        match reply {
            None => Ending::Unknown,
            Some(reply) if may_forget && reply.is_error("FORGOTTEN") => Ending::Unknown,
            // An accepted loss may have taken its receipt.
            Some(reply) if is_struck && self.is_once() && reply.is_error("FORGOTTEN") => {
                Ending::Unknown
            }
            // The node's wall clock is so far behind that the request seems to come from the
            // future.
            Some(reply) if may_forget && reply.is_error("ERR sent-ms") => Ending::Refused,
            Some(reply) if self.request.is_refused_by(reply) => Ending::Refused,
            Some(_) => Ending::Answered,
        }
    }
}
