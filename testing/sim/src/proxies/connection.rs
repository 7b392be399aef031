//! One client's connection to a proxy on its own machine: both sockets, and the proxy's session.
//!
//! Room is counted in requests. The proxy's socket holds few, so that a close is often stuck behind the
//! rest on the client's side, where only a reply's reset or reading on can find it.

use super::ledger::{Answer, End, Key, Ledger, Write};
use super::proxy::{Link, Surroundings};
use scatterback_client::{Command, Error};
use scatterback_probes::Mark;
use scatterback_protocol::door::{Dates, FULL_BYTES, Read, Search, Sighting, Socket};
use scatterback_protocol::{Slot, Time};
use scatterback_proxy::machine::{
    Ask, Caller, Host, Instant, Keys, Lane, Node, Origin, Pipeline, Place, Routes,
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
/// To its master this is an overwrite, although it keeps the numbers of the earlier writes.
const REPLACE: &str = "local all = (redis.call('GET', KEYS[1]) or '') .. ARGV[1] \
    redis.call('SET', KEYS[1], all) return #all";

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
    /// Each with its arrival.
    at_proxy: VecDeque<(Request, Time)>,
    has_ended_input: bool,
    is_closed: bool,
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
    ahead: VecDeque<(Vec<Request>, Dates)>,
    /// It has found the socket empty, and has had room for more requests since.
    awaits_input: bool,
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
    }

    /// Does what the kernels do by themselves.
    fn flow(&mut self, now: Time) {
        self.is_reset |= self.answer.take_if(|it| it.0 <= now).is_some_and(|it| it.1);
        let has_aborted = self.is_reset || self.answer.is_some_and(|it| it.1);
        while !has_aborted && self.at_proxy.len() < SOCKET_MAX {
            let Some(request) = self.at_client.pop_front() else {
                break;
            };
            self.at_proxy.push_back((request, now));
        }
    }

    fn read(&mut self, now: Time, idle_at: Time) -> Option<(Vec<Request>, Read)> {
        let (backlog, count) = (self.at_proxy.len(), self.at_proxy.len().min(READ_MAX));
        let arrived = Some(self.at_proxy.get(count.checked_sub(1)?)?.1);
        let requests = Vec::from_iter(self.at_proxy.drain(..count).map(|it| it.0));
        self.flow(now);
        let read = Read {
            idle_at,
            arrived,
            began: now,
            ended: now,
            backlog_bytes: backlog * FULL_BYTES / FULL,
            is_drained: self.at_proxy.is_empty(),
        };
        Some((requests, read))
    }

    fn sight(&mut self, now: Time) -> Sighting {
        self.flow(now);
        Sighting {
            socket: match () {
                () if self.is_reset => Socket::Reset,
                () if self.has_ended_input && self.at_client.is_empty() => Socket::HungUp,
                () if self.at_proxy.len() >= FULL => Socket::Full,
                () => Socket::Open,
            },
            is_reading: false,
            has_unacknowledged: self.answer.is_some(),
        }
    }
}

impl Connection {
    pub fn new(around: Rc<Surroundings>, delay: Duration) -> Connection {
        Connection {
            around,
            sockets: RefCell::new(Sockets {
                delay,
                ..Sockets::default()
            }),
            session: RefCell::new(Session {
                awaits_input: true,
                ..Session::default()
            }),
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

    fn read(pipeline: &Pipeline<Connection>) -> Option<(Vec<Request>, Dates)> {
        let (this, now) = (&pipeline.host, pipeline.host.around.time());
        if pipeline.wants_look(now) {
            pipeline.look();
        }
        let has_waited = std::mem::take(&mut this.session.borrow_mut().awaits_input);
        let idle_at = if has_waited {
            this.told_until()
        } else {
            Time(0)
        };
        let (requests, mut read) =
            (this.sockets.borrow_mut()).read(this.around.now.get(), idle_at)?;
        (read.began, read.ended) = (now, now);
        read.arrived = read.arrived.map(|it| this.around.own(it));
        Some((requests, pipeline.note_read(read)))
    }

    fn next_request(pipeline: &Pipeline<Connection>) -> Option<Request> {
        let (session, sockets) = (
            || pipeline.host.session.borrow_mut(),
            &pipeline.host.sockets,
        );
        let sent = session().sent;
        if session().taken.len() - sent >= WINDOW || sockets.borrow().is_reset {
            let must_read_on = std::mem::take(&mut session().must_read_on);
            while must_read_on && let Some(read) = Connection::read(pipeline) {
                Mark::ProxyReadOn.hit();
                session().ahead.push_back(read);
            }
            return None;
        }
        if session().buffer.is_empty() {
            let ahead = session().ahead.pop_front();
            let read = ahead.or_else(|| Connection::read(pipeline));
            session().awaits_input = read.is_none();
            let (requests, dates) = read?;
            pipeline.take_input(dates);
            session().buffer.extend(requests);
        }
        session().buffer.pop_front()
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
        pipeline.gather();
        while let Some(request) = Connection::next_request(pipeline) {
            let (key, command) = match request {
                Request::Write(number) => {
                    let Write {
                        key,
                        far_key,
                        replaces,
                        ..
                    } = ledger.writes[number];
                    let append = |key: usize| {
                        let (name, text) = (&ledger.keys[key].name, format!("{number},"));
                        match replaces {
                            true => Command::from_words(
                                &["EVAL", REPLACE, "1", name, &text].map(str::as_bytes),
                            ),
                            false => Command::write("APPEND", name).arg(text),
                        }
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
            let (ask, far) = (
                origin.client.expect("it was just made"),
                far_key_of(request, ledger),
            );
            let far = far.map(|it| (it.slot, Keys::of([it.name.as_bytes()])));
            if let Some(far) = far.clone() {
                pipeline.submit_job(ask, vec![(key.slot, Keys::default()), far], || {});
            }
            pipeline.submit(key.slot, keys, command, origin);
            if let Some(far) = far {
                begin_trade(pipeline.clone(), ask, key.slot, far);
            }
            pipeline.pass(place.0 + 1);
            has_taken = true;
        }
        pipeline.send_gathered();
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
        let rest = session
            .buffer
            .iter()
            .chain(ahead)
            .chain(sockets.at_proxy.iter().map(|it| &it.0));
        for (position, &request) in (session.taken.len() as u64..).zip(rest) {
            if let Request::Write(number) = request {
                let near = &ledger.keys[ledger.writes[number].key];
                for key in [near].into_iter().chain(far_key_of(request, ledger)) {
                    pipeline.foresee(position, Some(key.slot), &Keys::of([key.name.as_bytes()]));
                }
            }
        }
        drop((session, sockets));
        pipeline.note_rest_seen();
    }

    /// Sends the replies that are due. Returns whether there were any.
    pub fn send_replies(pipeline: &Rc<Pipeline<Connection>>, ledger: &mut Ledger) -> bool {
        let (this, now) = (&pipeline.host, pipeline.host.around.now.get());
        let (mut session, mut sockets) = (this.session.borrow_mut(), this.sockets.borrow_mut());
        let before = session.sent;
        while let Some((request, Some(result))) = session.taken.get(session.sent) {
            note_answer(ledger, *request, result, (now, sockets.has_ended_input));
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
            pipeline.note_replies(this.around.time());
        }
        let answered = Vec::from_iter(session.taken[before..session.sent].iter().map(|it| it.0));
        drop((session, sockets));
        (answered.into_iter().filter_map(|it| far_key_of(it, ledger)))
            .for_each(|it| pipeline.release(it.slot));
        true
    }
}

fn far_key_of(request: Request, ledger: &Ledger) -> Option<&Key> {
    match request {
        Request::Write(number) => Some(&ledger.keys[ledger.writes[number].far_key?]),
        Request::Read(_) => None,
    }
}

/// As in a real session, a job claims both slots of a trade. The write waits behind it at its home, until no closed
/// client's is in the way at the other.
fn begin_trade(pipeline: Rc<Pipeline<Connection>>, ask: Ask, home: Slot, far: (Slot, Keys)) {
    match pipeline.obstacle_of(ask, Some(far.0), &far.1) {
        Some(earlier) => earlier.on_progress(move || begin_trade(pipeline, ask, home, far)),
        None => pipeline.release(home),
    }
}

fn note_answer(
    ledger: &mut Ledger,
    request: Request,
    result: &Reply,
    (now, has_hung_up): (Time, bool),
) {
    match (request, result) {
        (Request::Read(key), Ok(reply)) => {
            ledger.keys[key].value = frames::string(reply).unwrap_or_default().to_vec()
        }
        (Request::Read(_), Err(_)) => {}
        (Request::Write(number), _) => {
            let write = &mut ledger.writes[number];
            assert!(has_hung_up || write.end == End::Open);
            write.answered = now;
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
        self.sockets.borrow_mut().sight(self.around.now.get())
    }

    fn read_on(&self) -> Search {
        self.session.borrow_mut().must_read_on = true;
        Search::GoesOn
    }

    fn told_until(&self) -> Time {
        self.around.own(self.around.polled_at.get())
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
