//! Moves bytes between clients' sockets and a node's [`ClientPort`].

mod lending;
mod port_thread;
mod socket;
mod staffing;

pub use lending::Ports;
pub use port_thread::Setting;
pub use staffing::PortThreads;

use crate::arrivals::{Almanac, Portion, note_arrivals, peek_arrival};
use crate::clock;
use crate::driver::Source;
use crate::listener::{Listener, TURNS_FOR_BACKLOG};
use crate::lobby::Lobby;
use crate::readiness::{INTEREST, Readiness};
use crate::stream::Stream;
use crate::sys::{glimpse, has_hung_up, unread_bytes};
use crate::tls::Acceptor;
use mio::Registry;
use mio::event::Event;
use mio::net::TcpStream;
use scatterback_protocol::door;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::{Addr, Time};
use socket::{READ_BYTES_MAX, Socket, Sockets, WRITE_BYTES_MAX};
use std::collections::{BTreeMap, VecDeque};
use std::io::{ErrorKind, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::time::Duration;

// A turn must stay far shorter than a lease, however many clients there are. The rest wait for the
// next.
const READS_PER_TURN_MAX: usize = 256;
/// A turn can accept 256 connections. It must read more, or those of a flood would pile up.
const READS_PER_CROWDED_TURN_MAX: usize = 1024;
/// To answer a TLS hello takes as long as a hundred reads.
const HELLOS_PER_TURN_MAX: usize = 4;
/// More than a turn accepts, so that a flood of brief connections leaves none behind.
const HANG_UPS_PER_TURN_MAX: usize = 320;
/// To end a connection takes as long as ten.
const ENDINGS_PER_TURN_MAX: usize = 32;
const WRITES_PER_TURN_MAX: usize = 512;
const BYTES_PER_TURN_MAX: usize = 2 << 20;
/// So many connections get their replies ahead of what a turn has for peers and the disk.
const FIRST_REPLIES_MAX: usize = 4;
const FIRST_REPLY_BYTES_MAX: usize = 8 << 10;

/// Input that waits for less than this before a refusal counts as if it had still been on its way.
const STALL: Duration = Duration::from_millis(5);

/// Clients may not use up the files that peers and the disk need.
const FILES_RESERVED: usize = 4096;
/// So many connections may have yet to finish their handshakes or to log in. After a failure, all clients
/// connect at once.
const STRANGERS_MAX: usize = 16_384;
/// What they may have sent together, since all of it may be held in memory.
const STRANGERS_BYTES_MAX: usize = 32 << 20;

pub struct Clients {
    pub listener: Listener,
    pub tls: Option<Acceptor>,
    /// None if the node may have no port threads.
    pub ports: Option<Ports>,
    registry: Registry,
    sockets: Sockets,
    sockets_max: usize,
    strangers: Lobby,
    strangers_bytes: usize,
    /// Each with a time since which its input may have been waiting.
    to_read: VecDeque<(usize, Time)>,
    /// Those whose input is a TLS hello, and TLS clients that have hung up. They have queues
    /// of their own, so that no request waits behind a storm of them.
    to_greet: Lobby,
    to_see_off: VecDeque<(usize, Time)>,
    to_write: VecDeque<usize>,
    /// The sockets whose hang-ups the port has yet to be told of, each with a time before that.
    hung_up: VecDeque<(usize, Time)>,
    /// Those of them that are still open, each with whether it was reset.
    untold: BTreeMap<usize, bool>,
    almanac: Almanac,
    /// While connections wait to be accepted: how many had ever arrived by each of some times.
    crowds: VecDeque<(u64, Time)>,
    /// The connections that had arrived by then are accepted.
    accepted_until: Time,
    /// When the last poll began. What had arrived by then has had its events.
    noticed_until: Time,
    /// The same for the poll before.
    noticed_before: Time,
    /// So many turns have left connections waiting, and have not been made up for.
    crowded_turns: usize,
}

impl Clients {
    pub fn new(listener: Listener, registry: Registry, files_max: usize) -> Clients {
        note_arrivals(listener.as_raw_fd());
        Clients {
            listener,
            tls: None,
            ports: None,
            registry,
            sockets: Sockets::default(),
            sockets_max: files_max - FILES_RESERVED.min(files_max / 2),
            strangers: Lobby::default(),
            strangers_bytes: 0,
            to_read: VecDeque::new(),
            to_greet: Lobby::default(),
            to_see_off: VecDeque::new(),
            to_write: VecDeque::new(),
            hung_up: VecDeque::new(),
            untold: BTreeMap::new(),
            almanac: Almanac::default(),
            crowds: VecDeque::new(),
            accepted_until: Time(0),
            noticed_until: Time(0),
            noticed_before: Time(0),
            crowded_turns: 0,
        }
    }

    /// The driver is about to poll for events.
    #[inline]
    pub fn begin_poll(&mut self, now: Time) {
        self.noticed_before = std::mem::replace(&mut self.noticed_until, now);
    }

    pub fn notice(&mut self, key: usize, event: &Event) {
        // Of a socket that is lent, this thread hears only the hang-up.
        if self.sockets.borrower(key).is_some() {
            return self.note_hang_up(key, event.is_error());
        }
        let Some(socket) = self.sockets.get_mut(key) else {
            return;
        };
        let (was_full, was_ending) = (socket.readiness.full, socket.readiness.ending);
        if !socket.readiness.readable {
            socket.idle_at = socket.idle_at.max(self.noticed_before);
        }
        socket.readiness.notice(event);
        let is_news = socket.readiness.ending && !was_ending || event.is_error() && !socket.broken;
        socket.broken |= event.is_error();
        if was_full && !socket.readiness.full {
            self.plan_write(key);
        }
        if is_news {
            self.note_hang_up(key, event.is_error());
        }
        self.plan_read(key);
    }

    fn note_hang_up(&mut self, key: usize, is_reset: bool) {
        *self.untold.entry(key).or_default() |= is_reset;
        self.hung_up.push_back((key, self.noticed_before));
    }

    /// The port has been told of the hang-ups that events had shown by then.
    #[inline]
    fn told_until(&self) -> Time {
        self.hung_up.front().map_or(Time::NEVER, |it| it.1)
    }

    /// Tells the port of the hang-ups that the events have shown, also on new connections. A turn accepts and
    /// tells only so many, and later writes then wait for the rest (rule: no-late-writes).
    pub fn find_hang_ups(&mut self, now: Time, port: &mut dyn ClientPort) {
        let streams = match self.tls {
            Some(_) => self.listener.accept_some(now, 4 * HELLOS_PER_TURN_MAX),
            None => self.listener.accept(now),
        };
        for (stream, addr) in streams {
            self.admit(stream, addr, port);
        }
        for _ in 0..self.hung_up.len().min(HANG_UPS_PER_TURN_MAX) {
            let (key, before) = self.hung_up.pop_front().expect("it has so many");
            let Some(is_reset) = self.untold.remove(&key) else {
                continue;
            };
            if self.take_back(key, port) {
                let socket = &mut self.sockets[key];
                (socket.readiness.ending, socket.broken) = (true, socket.broken || is_reset);
            }
            match self.sockets[key].stream.awaits_hello() {
                true => self.close(key, port),
                false => self.look(key, before, port),
            }
        }
        port.set_hang_ups_noticed_after(self.told_until());
        // Under TLS, nobody can send a request before being accepted.
        if self.listener.due() == Time::NEVER || self.tls.is_some() {
            self.accepted_until = self.noticed_until;
            self.crowds.clear();
            return port.set_hang_ups_told_until(self.told_until());
        }
        let accepted = self.listener.accepted();
        while let Some((_, at)) = self.crowds.pop_front_if(|it| it.0 <= accepted) {
            self.accepted_until = at;
        }
        // No write waits for a listener that has failed. Those that it holds keep their dates.
        if self.listener.due() > now {
            return port.set_hang_ups_told_until(self.told_until());
        }
        // A kernel that does not count them says that none is waiting.
        let (at, arrived) = (clock::now(), self.listener.arrived());
        self.crowds
            .extend((arrived > accepted).then_some((arrived, at)));
        port.set_hang_ups_told_until(self.accepted_until.min(self.told_until()));
    }

    /// It must come last before the node is polled.
    #[inline]
    pub fn tell_of_poll(&self, port: &mut dyn ClientPort) {
        // A close can hide behind input that has had the time to fill its socket, and a goodbye in any.
        let to_fill = GRACE * u32::from(self.tls.is_none());
        let unread_since = self
            .to_read
            .front()
            .map_or(Time::NEVER, |it| it.1 + to_fill);
        port.note_poll(self.noticed_until.min(unread_since).min(self.told_until()));
    }

    /// Returns whether it has read anything.
    pub fn receive(&mut self, now: Time, scratch: &mut [u8], port: &mut dyn ClientPort) -> bool {
        self.almanac.follow(now);
        self.make_room(port);
        self.find_hang_ups(now, port);
        let has_relayed = self.receive_relayed(now, port);
        // A flood has short lulls, so each turn without a crowd makes up for only one with.
        self.crowded_turns = match self.listener.due() <= now {
            true => TURNS_FOR_BACKLOG.min(self.crowded_turns + 1),
            false => self.crowded_turns.saturating_sub(1),
        };
        let mut bytes = 0;
        for _ in 0..self.to_see_off.len().min(ENDINGS_PER_TURN_MAX) {
            let Some(next) = self
                .to_see_off
                .pop_front_if(|_| bytes < BYTES_PER_TURN_MAX / 2)
            else {
                break;
            };
            bytes += self.read(next, &mut scratch[..READ_BYTES_MAX], port);
        }
        let reads_max = match self.crowded_turns {
            0 => READS_PER_TURN_MAX,
            _ => READS_PER_CROWDED_TURN_MAX,
        };
        for _ in 0..self.to_read.len().min(reads_max) {
            let Some(next) = self.to_read.pop_front_if(|_| bytes < BYTES_PER_TURN_MAX) else {
                break;
            };
            bytes += self.read(next, &mut scratch[..READ_BYTES_MAX], port);
        }
        for _ in 0..self.to_greet.len().min(HELLOS_PER_TURN_MAX) {
            let next = (self.to_greet.call_next().expect("it has so many"), now);
            bytes += self.read(next, &mut scratch[..READ_BYTES_MAX], port);
        }
        bytes > 0 || has_relayed
    }

    /// The socket had no hang-up at `told_until`, unless that has been told.
    fn look(&mut self, key: usize, told_until: Time, port: &mut dyn ClientPort) {
        let mut told_until = told_until.min(self.told_until());
        let Some(socket) = self.sockets.get_mut(key) else {
            return;
        };
        let (now, fd) = (clock::now(), socket.stream.socket.as_raw_fd());
        let mut sighting = glimpse(fd, true);
        if socket.stream.session().is_some() {
            let has_said_goodbye = socket.stream.has_said_goodbye();
            sighting = sighting.under_tls(has_said_goodbye, unread_bytes(fd) > 0);
            if has_said_goodbye {
                // No poll has shown it.
                told_until = told_until.min(socket.date.max(socket.idle_at));
            }
        }
        let relayed_bytes = socket.relayed.iter().map(|it| it.0.len()).sum::<usize>();
        if sighting.socket == door::Socket::Open && relayed_bytes >= door::FULL_BYTES {
            sighting.socket = door::Socket::Full;
        }
        if matches!(sighting.socket, door::Socket::HungUp | door::Socket::Reset)
            && !std::mem::replace(&mut socket.is_hang_up_dated, true)
        {
            // A client's newer write comes after its close, so the date of its last data will do.
            let unread = peek_arrival(fd).inspect_err(|_| socket.broken = true);
            let after = socket.idle_at.max(socket.date);
            let date = (self.almanac).date(
                unread.unwrap_or_default(),
                Portion::Unread(fd),
                after,
                clock::now(),
            );
            port.date_hang_up(ClientId(key), date.unwrap_or(socket.date.max(told_until)));
        }
        port.observe(ClientId(key), now, sighting, told_until);
    }

    /// The port must know of it before it gets the input that it has ended.
    #[inline]
    fn tell_of_goodbye(&mut self, key: usize, port: &mut dyn ClientPort) {
        let socket = &mut self.sockets[key];
        if socket.stream.has_said_goodbye() && !socket.is_hang_up_dated {
            socket.readiness.ending = true;
            self.look(key, self.noticed_before, port);
        }
    }

    /// Sends a few short replies, ahead of the turn's other sends. Long ones are passed over, since
    /// they would hold up everything else twice in each turn. Returns when the next turn is due.
    pub fn send_first(&mut self, port: &mut dyn ClientPort) -> Time {
        self.send_some(port, FIRST_REPLIES_MAX, FIRST_REPLY_BYTES_MAX)
    }

    /// Returns when the next turn is due.
    pub fn send(&mut self, port: &mut dyn ClientPort) -> Time {
        self.send_some(port, WRITES_PER_TURN_MAX, usize::MAX)
    }

    fn send_some(
        &mut self,
        port: &mut dyn ClientPort,
        writes_max: usize,
        output_bytes_max: usize,
    ) -> Time {
        let (mut bytes, mut poll_again) = (0, false);
        while let Some(ClientId(key)) = port.next_ready() {
            match self.sockets.borrower(key) {
                Some(_) => poll_again |= self.plan_handout(key, port),
                None => self.plan_write(key),
            }
        }
        poll_again |= self.hand_out(port);
        poll_again |= self.ports.as_mut().is_some_and(Ports::flush);
        for _ in 0..self.to_write.len().min(writes_max) {
            let Some(key) = self.to_write.pop_front_if(|_| bytes < BYTES_PER_TURN_MAX) else {
                break;
            };
            if self.sockets.get(key).is_some()
                && port.output(ClientId(key)).len() > output_bytes_max
            {
                self.to_write.push_back(key);
                continue;
            }
            // What the look shows may let a late write go on.
            if port.wants_look(ClientId(key)) {
                self.look(key, self.noticed_before, port);
                poll_again = true;
            }
            let sent = match port.is_refusing(ClientId(key)) {
                true => self.write_refusal(key, port),
                false => self.write(key, port),
            };
            bytes += sent;
            poll_again |= sent > 0 && port.advance(ClientId(key), sent);
            self.plan_next(key, port);
            let is_done = self
                .sockets
                .get(key)
                .is_some_and(|it| sent > 0 && !it.in_to_write);
            poll_again |= is_done && self.consider_lending(key, port);
        }
        let has_read_all = self.to_read.is_empty()
            && self.to_greet.is_empty()
            && self.to_see_off.is_empty()
            && self.hung_up.is_empty();
        if !poll_again && has_read_all && self.to_write.is_empty() {
            self.listener.due()
        } else {
            Time(0)
        }
    }

    fn admit(&mut self, mut stream: TcpStream, addr: Addr, port: &mut dyn ClientPort) {
        if self.sockets.len() - self.strangers.len() >= self.sockets_max {
            drop(stream.write(b"-ERR max number of clients reached\r\n"));
            return;
        }
        // Its first event comes only with the next turn, after others' later requests have run.
        let ending = has_hung_up(stream.as_raw_fd());
        let has_input = unread_bytes(stream.as_raw_fd()) > 0;
        if ending && (!has_input || self.tls.is_some()) {
            return;
        }
        let Ok(session) = self.tls.as_ref().map(Acceptor::accept).transpose() else {
            return;
        };
        let key = self.sockets.vacant_key();
        if (self.registry)
            .register(&mut stream, Source::Client(key).into(), INTEREST)
            .is_ok()
        {
            let readiness = Readiness {
                readable: has_input,
                ending,
                full: false,
            };
            port.open(ClientId(key));
            port.set_address(ClientId(key), addr);
            port.date_connection(ClientId(key), self.accepted_until);
            if session.is_some() {
                port.note_tls(ClientId(key));
            }
            let is_stranger = session.is_some() || port.awaits_login(ClientId(key));
            if is_stranger {
                self.strangers.enter(key, addr.ip());
            }
            let stream = Stream::new(stream, session.map(Into::into));
            self.sockets.insert(Socket {
                bytes_as_stranger: is_stranger.then_some(0),
                ..Socket::new(stream, readiness, self.accepted_until)
            });
            if ending {
                self.look(key, self.accepted_until, port);
            }
            self.plan_read_since(key, self.accepted_until);
            self.make_room(port);
        }
    }

    fn make_room(&mut self, port: &mut dyn ClientPort) {
        while (self.sockets.len() > self.sockets_max
            || self.strangers.len() > STRANGERS_MAX
            || self.strangers_bytes > STRANGERS_BYTES_MAX)
            && let Some(key) = self.strangers.push_out()
        {
            // It may have logged in, and still wait for the reply.
            self.review_stranger(key, 0, port);
            if self.sockets[key].bytes_as_stranger.is_some() {
                self.close(key, port);
            }
        }
    }

    /// Counts what a stranger has sent, with so much more plaintext, or notes that it is one no more.
    #[inline]
    fn review_stranger(&mut self, key: usize, more: usize, port: &dyn ClientPort) {
        let socket = &mut self.sockets[key];
        let Some(before) = socket.bytes_as_stranger.take() else {
            return;
        };
        self.strangers_bytes -= before;
        if socket.stream.is_handshaking() || port.awaits_login(ClientId(key)) {
            let bytes = socket.stream.ciphertext_bytes().unwrap_or(before + more);
            self.strangers_bytes += *socket.bytes_as_stranger.insert(bytes);
        } else {
            self.strangers.leave(key);
        }
    }

    /// Makes one read, and returns how many bytes that counts as in this turn.
    fn read(
        &mut self,
        (key, _): (usize, Time),
        buffer: &mut [u8],
        port: &mut dyn ClientPort,
    ) -> usize {
        let Some(socket) = self.sockets.get_mut(key) else {
            return 0;
        };
        socket.in_to_read = false;
        let is_over = socket.broken && !port.runs_after_reset(ClientId(key));
        if !is_over && !port.wants_input(ClientId(key)) {
            return 0;
        }
        let began = clock::now();
        if !is_over && !socket.relayed.is_empty() {
            let mut relayed = std::mem::take(&mut socket.relayed);
            // A goodbye may have come since, and this thread's polls have not covered that time.
            if socket.stream.session().is_some() {
                relayed
                    .iter_mut()
                    .for_each(|it| it.1.read.is_drained = false);
            }
            self.tell_of_goodbye(key, port);
            for (bytes, it) in &relayed {
                port.receive_dated(
                    ClientId(key),
                    bytes,
                    self.almanac.dated(*it, Portion::Earlier, began),
                );
            }
            self.plan_read(key);
            return relayed.iter().map(|it| it.0.len()).sum();
        }
        if socket.may_have_filled(began) {
            self.look(key, self.noticed_before, port);
        }
        self.ports.iter_mut().for_each(|it| it.own_reads += 1);
        let socket = &mut self.sockets[key];
        let result = socket.read(buffer, began);
        let tls_work = socket.stream.take_tls_work();
        let length = result.as_ref().map_or(0, |it| it.read.backlog_bytes);
        self.review_stranger(key, length, port);
        let socket = &mut self.sockets[key];
        match result {
            Ok(relayed) if length > 0 && !is_over => {
                let of = Portion::LastRead(socket.stream.socket.as_raw_fd());
                let read = self.almanac.dated(relayed, of, relayed.read.ended);
                socket.date = read.arrived.unwrap_or(socket.date);
                self.tell_of_goodbye(key, port);
                port.receive_dated(ClientId(key), &buffer[..length], read);
                self.plan_read(key);
                return length + tls_work;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                socket.readiness.readable = false
            }
            _ if result.is_ok() && !is_over || port.runs_after_reset(ClientId(key)) => {
                socket.readiness.readable = false;
                // The close may have come since the events were taken, and long after the request.
                self.look(key, self.noticed_before, port);
                port.end_input(ClientId(key));
            }
            _ => self.close(key, port),
        }
        tls_work
    }

    /// Input that a stall has kept from being read is refused too (rule: refusals-are-not-overtaken). What has only just
    /// come is not, or a client that never pauses would be refused for ever.
    #[cold]
    fn write_refusal(&mut self, key: usize, port: &mut dyn ClientPort) -> usize {
        let Some(socket) = self.sockets.get(key) else {
            return 0;
        };
        let relayed = socket.relayed.iter().map(|it| it.0.len()).sum::<usize>();
        let (fd, began) = (socket.stream.socket.as_raw_fd(), clock::now());
        let tell =
            |port: &mut dyn ClientPort| port.note_unread(ClientId(key), relayed + unread_bytes(fd));
        if relayed > 0 || socket.idle_at + STALL < began {
            tell(port);
        }
        let sent = self.write(key, port);
        // That may include the client's retry, which is then refused once more.
        if began + STALL < clock::now() {
            tell(port);
        }
        sent
    }

    fn write(&mut self, key: usize, port: &mut dyn ClientPort) -> usize {
        let Some(socket) = self.sockets.get_mut(key) else {
            return 0;
        };
        socket.in_to_write = false;
        let output = port.output(ClientId(key));
        let output = &output[..output.len().min(WRITE_BYTES_MAX)];
        if socket.broken && port.runs_after_reset(ClientId(key)) {
            return port.output(ClientId(key)).len();
        } else if output.is_empty() || socket.readiness.full {
            return 0;
        }
        let sent = socket
            .stream
            .write(&[IoSlice::new(output)])
            .unwrap_or_else(|error| {
                socket.broken |= error.kind() != ErrorKind::WouldBlock;
                0
            });
        socket.readiness.full = sent < output.len();
        // The rest of its input is to run, and the port must know that no reply gets through.
        if socket.broken && port.runs_after_reset(ClientId(key)) {
            self.look(key, self.noticed_before, port);
        }
        sent
    }

    /// After a write: closes the connection if it is over, or else queues what it has to do next.
    fn plan_next(&mut self, key: usize, port: &mut dyn ClientPort) {
        let Some(socket) = self.sockets.get(key) else {
            return;
        };
        let has_room = socket.broken || !socket.readiness.full;
        let can_send = has_room && !port.output(ClientId(key)).is_empty();
        let is_over = socket.broken && !port.runs_after_reset(ClientId(key));
        if is_over || (!can_send && port.is_finished(ClientId(key))) {
            return self.close(key, port);
        }
        self.review_stranger(key, 0, port);
        if can_send {
            self.plan_write(key);
        }
        if port.wants_input(ClientId(key)) {
            self.plan_read(key);
        }
    }

    fn plan_read(&mut self, key: usize) {
        self.plan_read_since(key, self.noticed_before);
    }

    fn plan_read_since(&mut self, key: usize, since: Time) {
        if let Some(socket) = self.sockets.get_mut(key)
            && socket.readiness.readable
            && !std::mem::replace(&mut socket.in_to_read, true)
        {
            if socket.stream.awaits_hello()
                && let Some(ip) = self.strangers.address_of(key)
            {
                return self.to_greet.enter(key, ip);
            }
            let queue = match self.tls {
                Some(_) if socket.readiness.ending => &mut self.to_see_off,
                _ => &mut self.to_read,
            };
            queue.push_back((key, since));
        }
    }

    fn plan_write(&mut self, key: usize) {
        if let Some(socket) = self.sockets.get_mut(key)
            && !std::mem::replace(&mut socket.in_to_write, true)
        {
            self.to_write.push_back(key);
        }
    }

    fn close(&mut self, key: usize, port: &mut dyn ClientPort) {
        self.strangers_bytes -= self.sockets.remove(key).bytes_as_stranger.unwrap_or(0);
        self.strangers.leave(key);
        self.to_greet.leave(key);
        self.untold.remove(&key);
        port.close(ClientId(key));
    }
}

#[cfg(test)]
mod tests;
