//! One client's connection to a proxy on its own machine: both sockets, and the proxy's session.
//!
//! Room is counted in requests. The proxy's socket holds few, so that a close is often stuck behind the
//! rest on the client's side, where only a reply's reset or reading on can find it.

use super::ledger::{Answer, End, Ledger, Write};
use super::proxy::{Link, Surroundings};
use scatterback_client::{Command, Error};
use scatterback_probes::Mark;
use scatterback_protocol::late::{Sighting, Socket};
use scatterback_protocol::{Slot, Time};
use scatterback_proxy::machine::{
    Caller, Host, Instant, Keys, Lane, Node, Origin, Pipeline, Place, Routes,
};
use scatterback_resp::frames;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

const READ_MAX: usize = 4;
const FULL: usize = 2 * READ_MAX;
const SOCKET_MAX: usize = 2 * FULL;
/// The most requests that a session has under way.
pub(super) const WINDOW: usize = 8;
/// The kernel dates packets in these steps.
pub(super) const TICK: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub(super) enum Request {
    /// Each with a position in the ledger.
    Write(usize),
    Read(usize),
}

pub(super) struct Connection {
    around: Rc<Surroundings>,
    pub sockets: RefCell<Sockets>,
    session: RefCell<Session>,
}

#[derive(Default)]
pub(super) struct Sockets {
    at_client: VecDeque<Request>,
    at_proxy: VecDeque<Request>,
    has_ended_input: bool,
    is_closed: bool,
    /// When the proxy's side last got data, and anything.
    data_at: Time,
    packet_at: Time,
    /// When the answer to the last replies arrives, and whether it is a reset.
    answer: Option<(Time, bool)>,
    is_reset: bool,
    /// How long such an answer takes.
    delay: Duration,
    /// For each reply that the client has been sent, whether it was an error.
    pub replies: Vec<bool>,
    pub replied_at: Time,
}

type Reply = Result<Vec<u8>, Error>;

#[derive(Default)]
struct Session {
    /// Each read, with its time, and whether it left nothing in the socket.
    ahead: VecDeque<(Vec<Request>, Time, bool)>,
    buffer: VecDeque<Request>,
    /// All that it has taken. The answers of the first `sent` have gone to the socket.
    taken: Vec<(Request, Option<Reply>)>,
    sent: usize,
    must_read_on: bool,
    has_seen_hang_up: bool,
}

impl Sockets {
    pub fn send(&mut self, now: Time, requests: &[Request]) {
        self.at_client.extend(requests);
        self.flow(now);
    }

    /// It shuts down only its sending side, unless it `closes`. Replies that it `has_left_unread` turn a
    /// close into a reset.
    pub fn hang_up(&mut self, now: Time, closes: bool, has_left_unread: bool) {
        self.flow(now);
        (self.has_ended_input, self.is_closed) = (true, closes);
        self.is_reset |= has_left_unread;
        if self.at_client.is_empty() && !self.is_reset {
            self.packet_at = now;
        }
    }

    /// Does what the kernels do by themselves.
    fn flow(&mut self, now: Time) {
        match self.answer.take_if(|it| it.0 <= now) {
            Some((_, true)) => self.is_reset = true,
            Some((at, false)) => self.packet_at = self.packet_at.max(at),
            None => {}
        }
        let has_aborted = self.is_reset || self.answer.is_some_and(|it| it.1);
        while !has_aborted && self.at_proxy.len() < SOCKET_MAX {
            let Some(request) = self.at_client.pop_front() else {
                break;
            };
            self.at_proxy.push_back(request);
            (self.data_at, self.packet_at) = (now, now);
        }
    }

    fn read(&mut self, now: Time) -> Option<(Vec<Request>, Time, bool)> {
        let count = self.at_proxy.len().min(READ_MAX);
        let requests = Vec::from_iter(self.at_proxy.drain(..count));
        self.flow(now);
        (count > 0).then_some((requests, now, self.at_proxy.is_empty()))
    }

    fn sight(&mut self, now: Time) -> Sighting {
        self.flow(now);
        let ticks = |time: Time| (time.0 / TICK.as_nanos() as u64) as u32;
        Sighting {
            socket: match () {
                () if self.is_reset => Socket::Reset,
                () if self.has_ended_input && self.at_client.is_empty() => Socket::HungUp,
                () if self.at_proxy.len() >= FULL => Socket::Full,
                () => Socket::Open,
            },
            since_data: TICK * (ticks(now) - ticks(self.data_at)),
            since_packet: TICK * (ticks(now) - ticks(self.packet_at)),
            has_unacknowledged: self.answer.is_some(),
        }
    }
}

impl Connection {
    pub fn new(around: Rc<Surroundings>, now: Time, delay: Duration) -> Connection {
        Connection {
            around,
            sockets: RefCell::new(Sockets {
                data_at: now,
                packet_at: now,
                delay,
                ..Sockets::default()
            }),
            session: RefCell::default(),
        }
    }

    /// Whether nothing more will happen until its client acts.
    pub fn is_done(&self) -> bool {
        let (session, sockets) = (self.session.borrow(), self.sockets.borrow());
        let has_input = !session.buffer.is_empty() || !session.ahead.is_empty();
        session.sent == session.taken.len()
            && (sockets.is_reset || !has_input && sockets.at_proxy.is_empty())
    }

    pub fn has_ended(&self) -> bool {
        self.sockets.borrow().has_ended_input && self.is_done()
    }

    /// When the kernel will next have news.
    pub fn next_news(&self) -> Option<Time> {
        self.sockets.borrow().answer.map(|it| it.0)
    }

    fn next_request(pipeline: &Pipeline<Connection>) -> Option<Request> {
        let Connection {
            around,
            sockets,
            session,
            ..
        } = &pipeline.host;
        let (mut session, mut sockets) = (session.borrow_mut(), sockets.borrow_mut());
        if session.taken.len() - session.sent >= WINDOW || sockets.is_reset {
            while session.must_read_on
                && let Some(read) = sockets.read(around.time())
            {
                Mark::ProxyReadOn.hit();
                session.ahead.push_back(read);
            }
            session.must_read_on = false;
            return None;
        }
        if let Some(request) = session.buffer.pop_front() {
            return Some(request);
        }
        let (requests, at, is_drained) =
            (session.ahead.pop_front()).or_else(|| sockets.read(around.time()))?;
        drop((session, sockets));
        let at = around.instant(at);
        pipeline.note_input(at, is_drained.then_some(at));
        let buffer = &mut pipeline.host.session.borrow_mut().buffer;
        buffer.extend(requests);
        buffer.pop_front()
    }

    /// Tells the pipeline of a close that has arrived.
    pub fn report_hang_up(pipeline: &Pipeline<Connection>) {
        let has_hung_up = matches!(pipeline.host.sight().socket, Socket::HungUp | Socket::Reset);
        if has_hung_up
            && !std::mem::replace(
                &mut pipeline.host.session.borrow_mut().has_seen_hang_up,
                true,
            )
        {
            pipeline.look();
        }
    }

    /// Takes as many requests as there is room for. Returns whether there were any.
    pub fn take_requests(pipeline: &Rc<Pipeline<Connection>>, ledger: &Ledger) -> bool {
        let (this, mut has_taken) = (&pipeline.host, false);
        while let Some(request) = Connection::next_request(pipeline) {
            let (key, command) = match request {
                Request::Write(number) => {
                    let Write { key, far_key, .. } = ledger.writes[number];
                    let append = |key: usize| {
                        Command::write("APPEND", &ledger.keys[key].name).arg(format!("{number},"))
                    };
                    let across = |far| {
                        Command::across(ledger.keys[key].slot, &[], &[key, far].map(append), true)
                    };
                    (
                        &ledger.keys[key],
                        far_key.map_or_else(|| append(key), across),
                    )
                }
                Request::Read(key) => (
                    &ledger.keys[key],
                    Command::read("GET", &ledger.keys[key].name),
                ),
            };
            let writes = matches!(request, Request::Write(_));
            let place = Place(this.session.borrow().taken.len() as u64);
            this.session.borrow_mut().taken.push((request, None));
            let origin = Origin {
                caller: Caller::default(),
                arrived: this.around.now(),
                client: Some(pipeline.ask(place, writes)),
            };
            let keys = Keys::of(writes.then_some(key.name.as_bytes()));
            pipeline.submit(key.slot, keys, command, origin);
            pipeline.pass(place.0 + 1);
            has_taken = true;
        }
        Connection::foresee(pipeline, ledger);
        has_taken
    }

    /// Lists the writes in the input that the client has left. After a reset, none of it is run.
    fn foresee(pipeline: &Pipeline<Connection>, ledger: &Ledger) {
        if pipeline.host.sockets.borrow().is_reset {
            return pipeline.pass(u64::MAX);
        }
        if !pipeline.has_unseen_rest() {
            return;
        }
        let (session, sockets) = (
            pipeline.host.session.borrow(),
            pipeline.host.sockets.borrow(),
        );
        let ahead = session.ahead.iter().flat_map(|it| &it.0);
        let rest = session.buffer.iter().chain(ahead).chain(&sockets.at_proxy);
        for (position, request) in (session.taken.len() as u64..).zip(rest) {
            if let &Request::Write(number) = request {
                let key = &ledger.keys[ledger.writes[number].key];
                pipeline.foresee(position, Some(key.slot), &Keys::of([key.name.as_bytes()]));
            }
        }
        drop((session, sockets));
        pipeline.note_rest_seen();
    }

    /// Sends the replies that are due. Returns whether there were any.
    pub fn send_replies(pipeline: &Pipeline<Connection>, ledger: &mut Ledger) -> bool {
        let (this, now) = (&pipeline.host, pipeline.host.around.time());
        let (mut session, mut sockets) = (this.session.borrow_mut(), this.sockets.borrow_mut());
        let before = session.sent;
        while let Some((request, Some(result))) = session.taken.get(session.sent) {
            note_answer(ledger, *request, result, sockets.has_ended_input);
            // The oldest write of a loader that has waited behind another client runs in any case.
            if let (&Request::Write(number), true) = (request, pipeline.has_queued()) {
                let write = &mut ledger.writes[number];
                if write.is_of_loader && matches!(write.end, End::GaveUp(_)) {
                    write.end = End::Other;
                }
            }
            sockets.replies.push(result.is_err());
            session.sent += 1;
        }
        if session.sent == before {
            return false;
        }
        sockets.flow(now);
        sockets.replied_at = now;
        if !sockets.is_reset {
            let at = sockets.answer.map_or(now + sockets.delay, |it| it.0);
            sockets.answer = Some((at, sockets.is_closed));
            pipeline.note_replies(session.taken.len() - session.sent >= WINDOW);
        }
        true
    }
}

fn note_answer(ledger: &mut Ledger, request: Request, result: &Reply, has_hung_up: bool) {
    match (request, result) {
        (Request::Read(key), Ok(reply)) => {
            ledger.keys[key].value = frames::string(reply).unwrap_or_default().to_vec()
        }
        (Request::Read(_), Err(_)) => {}
        (Request::Write(number), _) => {
            let write = &mut ledger.writes[number];
            assert!(has_hung_up || write.end == End::Open);
            write.answer = match result {
                Ok(reply) if frames::integer(reply).is_some() => Answer::Done,
                Ok(reply) if write.far_key.is_some() && reply.starts_with(b"*2\r\n:") => {
                    Answer::Done
                }
                Err(Error::Server(why)) if why.starts_with("LATE") => Answer::Late,
                Err(Error::Unknown(_)) => Answer::InDoubt,
                Ok(_) | Err(Error::Server(_) | Error::NoEffect(_)) => Answer::NoEffect,
            };
        }
    }
}

impl Host for Connection {
    type Link = Link;
    type Alarm = Rc<dyn std::any::Any>;

    fn routes(&self) -> &impl Routes {
        &*self.around
    }

    fn link(&self, node: Node, _: Caller, lane: Lane) -> Rc<Link> {
        Rc::new(self.around.link(node, lane))
    }

    fn alarm(&self, at: Instant, slot: Option<Slot>, ring: impl FnOnce() + 'static) -> Self::Alarm {
        self.around.alarm(at, slot, Box::new(ring))
    }

    fn sight(&self) -> Sighting {
        self.sockets.borrow_mut().sight(self.around.time())
    }

    fn read_on(&self) -> bool {
        self.session.borrow_mut().must_read_on = true;
        true
    }

    /// This kernel's ticks never stand still, so no wait is hidden from the proxy.
    fn date_close(&self) -> (Time, Option<Time>) {
        (self.around.time(), None)
    }

    fn has_replies_in_socket(&self) -> bool {
        self.sockets.borrow().answer.is_some()
    }

    fn is_idle(&self) -> bool {
        let session = self.session.borrow();
        session.sent == session.taken.len() && session.buffer.is_empty()
    }

    fn may_have_given_up(&self) -> bool {
        true
    }

    fn has_sent_all_before(&self, Place(place): Place) -> bool {
        self.session.borrow().sent as u64 >= place
    }

    fn answer(&self, Place(place): Place, result: Result<&[u8], Error>) {
        let answer = &mut self.session.borrow_mut().taken[place as usize].1;
        let earlier = answer.replace(result.map(<[u8]>::to_vec));
        assert!(earlier.is_none(), "a request was answered twice");
    }
}
