//! Moves bytes between clients' sockets and a node's [`ClientPort`].

use crate::clock;
use crate::driver::Source;
use crate::listener::{Listener, TURNS_FOR_BACKLOG};
use crate::order::{News, Order};
use crate::patience::{LARGE_READ_BYTES, NEGLECT_MIN, Patience};
use crate::readiness::Readiness;
use crate::send_thread::SendThread;
use crate::stream::Stream;
use crate::sys::{Arrival, HangUps, has_hung_up, note_arrivals, peek_at_arrival};
use crate::tls::Acceptor;
use mio::event::Event;
use mio::net::TcpStream;
use scatterback_protocol::Time;
use scatterback_protocol::machine::{ClientId, ClientPort};
use slab::Slab;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::rc::Rc;

// A turn must stay far shorter than a lease, however many clients there are. The rest wait for the
// next.
const READS_PER_TURN_MAX: usize = 256;
/// A turn can accept 256 connections. It must read more, or those of a flood would pile up.
const READS_PER_CROWDED_TURN_MAX: usize = 1024;
const WRITES_PER_TURN_MAX: usize = 512;
const BYTES_PER_TURN_MAX: usize = 2 << 20;
const READ_BYTES_MAX: usize = 64 << 10;
/// Other clients' requests and replies get their turn between the parts of a large value.
const WRITE_BYTES_MAX: usize = 64 << 10;
/// So many connections get their replies ahead of what a turn has for peers and the disk.
const FIRST_REPLIES_MAX: usize = 4;
const FIRST_REPLY_BYTES_MAX: usize = 8 << 10;

/// Clients may not use up the files that peers and the disk need.
const FILES_RESERVED: usize = 4096;
/// Stands for the listener among the keys of [`Clients::hang_ups`].
const LISTENER: u64 = u64::MAX;

pub struct Clients {
    pub listener: Listener,
    pub tls: Option<Acceptor>,
    send_thread: Rc<SendThread>,
    sockets: Slab<Socket>,
    sockets_max: usize,
    to_read: VecDeque<usize>,
    to_write: VecDeque<usize>,
    hang_ups: HangUps,
    order: Order,
    /// How many sockets there have ever been.
    admitted: u64,
    /// How many there had been when the hang-ups were last collected.
    admitted_before: u64,
    /// An event or a new connection suggests that those have one to report.
    expects_hang_up: bool,
    /// So many turns have left connections waiting, and have not been made up for.
    crowded_turns: usize,
    /// So many of `to_read` have had no read since a pause.
    reads_owed: usize,
    /// See [`Clients::catch_up`].
    is_catching_up: bool,
    /// Input that the next events tell of may have been waiting since then.
    received_at: Time,
    /// The same for that of the next connections.
    accepted_at: Time,
}

struct Socket {
    stream: Stream,
    /// Its place among all that were admitted.
    number: u64,
    /// That of the last data that was read or looked at.
    arrival: Arrival,
    readiness: Readiness,
    broken: bool,
    /// Since when input may have been waiting, if none has been read since an event told of it.
    unread_since: Option<Time>,
    /// When it was last found to have been neglected.
    neglected_at: Time,
    patience: Patience,
    /// Whether its key is in the queue of that name already.
    in_to_read: bool,
    in_to_write: bool,
}

impl Clients {
    pub fn new(
        listener: Listener,
        send_thread: Rc<SendThread>,
        files_max: usize,
    ) -> io::Result<Clients> {
        let hang_ups = HangUps::new()?;
        hang_ups.add_listener(listener.as_raw_fd(), LISTENER)?;
        note_arrivals(listener.as_raw_fd());
        Ok(Clients {
            listener,
            tls: None,
            send_thread,
            sockets: Slab::new(),
            sockets_max: files_max - FILES_RESERVED.min(files_max / 2),
            to_read: VecDeque::new(),
            to_write: VecDeque::new(),
            hang_ups,
            expects_hang_up: false,
            order: Order::default(),
            admitted: 0,
            admitted_before: 0,
            crowded_turns: 0,
            reads_owed: 0,
            is_catching_up: false,
            received_at: Time(0),
            accepted_at: Time(0),
        })
    }

    pub fn notice(&mut self, key: usize, event: &Event) {
        let Some(socket) = self.sockets.get_mut(key) else {
            return;
        };
        let (was_full, was_ending) = (socket.readiness.full, socket.readiness.ending);
        socket.readiness.notice(event);
        self.expects_hang_up |= socket.readiness.ending && !was_ending;
        if socket.readiness.readable {
            socket.unread_since.get_or_insert(self.received_at);
        }
        socket.broken |= event.is_error();
        if was_full && !socket.readiness.full {
            self.plan_write(key);
        }
        self.plan_read(key);
    }

    /// The driver last looked for events after `looked`.
    pub fn receive(
        &mut self,
        now: Time,
        looked: Time,
        scratch: &mut [u8],
        port: &mut dyn ClientPort,
    ) {
        self.accept(now, port);
        // A large read would hide how long its client has waited.
        if self.expects_hang_up {
            self.collect_hang_ups();
        }
        // A flood has short lulls, so each turn without a crowd makes up for only one with.
        self.crowded_turns = match self.listener.due() <= now {
            true => TURNS_FOR_BACKLOG.min(self.crowded_turns + 1),
            false => self.crowded_turns.saturating_sub(1),
        };
        if self.reads_owed == 0 && now - self.received_at >= NEGLECT_MIN {
            self.reads_owed = self.to_read.len();
        }
        let mut bytes = 0;
        let reads_max = match self.crowded_turns {
            0 => READS_PER_TURN_MAX,
            _ => READS_PER_CROWDED_TURN_MAX,
        };
        for _ in 0..self.to_read.len().min(reads_max) {
            let Some(key) = self.to_read.pop_front_if(|_| bytes < BYTES_PER_TURN_MAX) else {
                break;
            };
            self.reads_owed = self.reads_owed.saturating_sub(1);
            bytes += self.read(key, &mut scratch[..READ_BYTES_MAX], port);
        }
        // What was just read may have come after a close that came after this turn's events.
        if !self.order.is_empty() {
            self.collect_hang_ups();
        }
        self.catch_up(now, looked);
        if !self.is_catching_up && !self.order.is_empty() {
            self.tell_news(now, port);
        }
        if self.listener.due() > now {
            self.accepted_at = self.received_at;
        }
    }

    /// After a pause, a close may be stuck behind any input, so writes wait until each socket has had a
    /// read. If the pause came after the poll, only the next one tells which sockets have input.
    fn catch_up(&mut self, now: Time, looked: Time) {
        let are_events_old = clock::now() - looked >= NEGLECT_MIN;
        self.received_at = if are_events_old { looked } else { now };
        self.is_catching_up = self.reads_owed > 0 || are_events_old && !self.is_catching_up;
    }

    fn collect_hang_ups(&mut self) {
        let mut latest = Arrival::ZERO;
        let mut keys = Vec::new();
        self.hang_ups.take(|key| keys.push(key));
        for key in keys {
            if key == LISTENER {
                self.listener.notice();
                continue;
            }
            // The key may be that of an earlier socket, which the send thread has yet to let go of.
            if let Some(socket) = self.sockets.get_mut(key as usize)
                && let file = socket.stream.socket.as_raw_fd()
                && has_hung_up(file)
            {
                (socket.readiness.ending, socket.readiness.readable) = (true, true);
                let news = News::HangUp(socket.patience.waited(file));
                socket.broken |= peek_at_arrival(file, usize::MAX, &mut socket.arrival)
                    .is_err_and(|it| it.kind() != ErrorKind::WouldBlock);
                // Those that were being watched come in the order of their closes, whatever the clock did.
                if socket.number < self.admitted_before {
                    latest = latest.max(socket.arrival);
                    socket.arrival = latest;
                }
                (self.order).add(socket.arrival, (key as usize, socket.number), news);
                self.plan_read(key as usize);
            }
        }
        (self.expects_hang_up, self.admitted_before) = (false, self.admitted);
    }

    /// Tells the port of all that no connection which is still waiting can have come before.
    fn tell_news(&mut self, now: Time, port: &mut dyn ClientPort) {
        if self.listener.due() <= now {
            self.order.seal(self.listener.arrived());
            self.accept(now, port);
            self.collect_hang_ups();
        }
        let tell = |(key, number), news| {
            let Some(socket) = self.sockets.get(key).filter(|it| it.number == number) else {
                return;
            };
            match news {
                News::HangUp(waited) => port.hang_up(ClientId(key), waited),
                News::Neglect if socket.readiness.ending => {}
                News::Neglect => port.note_neglect(ClientId(key)),
                News::Input(bytes) => port.end_deferral(ClientId(key), bytes),
                News::End => port.end_input(ClientId(key)),
            }
        };
        // A listener that has failed counts as empty, or writes would wait for as long as that lasts.
        match self.listener.due() > now {
            true => self.order.tell_all(tell),
            false => self.order.tell_due(self.listener.accepted(), tell),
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
        while let Some(ClientId(key)) = port.next_ready() {
            self.plan_write(key);
        }
        self.send_thread.note_waiting(self.to_write.len());
        let (mut bytes, mut poll_again) = (0, false);
        for _ in 0..self.to_write.len().min(writes_max) {
            let Some(key) = self.to_write.pop_front_if(|_| bytes < BYTES_PER_TURN_MAX) else {
                break;
            };
            if self.sockets.contains(key) && port.output(ClientId(key)).len() > output_bytes_max {
                self.to_write.push_back(key);
                continue;
            }
            let sent = self.write(key, port);
            bytes += sent;
            poll_again |= sent > 0 && port.advance(ClientId(key), sent);
            if self.sockets.get(key).is_some_and(|it| it.readiness.full) {
                port.note_socket_full(ClientId(key));
            }
            self.plan_next(key, port);
        }
        let is_idle = !poll_again && self.to_read.is_empty() && self.to_write.is_empty();
        if is_idle && self.order.is_empty() {
            // A longer gap between turns then shows a pause, whatever the failure timeout.
            self.listener.due().min(self.received_at + NEGLECT_MIN / 2)
        } else {
            Time(0)
        }
    }

    fn accept(&mut self, now: Time, port: &mut dyn ClientPort) {
        for stream in self.listener.accept(now) {
            self.admit(stream, now, port);
        }
    }

    fn admit(&mut self, mut stream: TcpStream, now: Time, port: &mut dyn ClientPort) {
        if self.sockets.len() >= self.sockets_max {
            drop(stream.write(b"-ERR max number of clients reached\r\n"));
            return;
        }
        // One that has been reset has no address, and none of its requests is to run.
        let Ok(addr) = stream.peer_addr() else {
            return;
        };
        // It may have waited for long, and later writes can be due before it is read.
        let (is_late, mut arrival) = (now >= self.accepted_at + NEGLECT_MIN, Arrival::ZERO);
        let peek = || peek_at_arrival(stream.as_raw_fd(), LARGE_READ_BYTES, &mut arrival);
        let is_neglected = match is_late.then(peek) {
            Some(Ok(length)) => length == LARGE_READ_BYTES,
            Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => return,
            _ => false,
        };
        let Ok(session) = self.tls.as_ref().map(Acceptor::accept).transpose() else {
            return;
        };
        let key = self.sockets.vacant_key();
        if let Ok(stream) = self
            .send_thread
            .register(stream, Source::Client(key).into())
            && self.hang_ups.add(stream.as_raw_fd(), key as u64).is_ok()
        {
            // Its first event comes only with the next turn, after others' later requests have run.
            self.expects_hang_up = true;
            let readiness = Readiness {
                readable: is_late,
                ..Readiness::default()
            };
            self.sockets.insert(Socket {
                stream: Stream::new(stream, session.map(Into::into)),
                number: self.admitted,
                arrival,
                readiness,
                broken: false,
                unread_since: Some(self.accepted_at),
                neglected_at: if is_neglected { clock::now() } else { Time(0) },
                patience: Patience::default(),
                in_to_read: false,
                in_to_write: false,
            });
            port.open(ClientId(key));
            port.set_address(ClientId(key), addr);
            if is_neglected {
                (self.order).add(arrival, (key, self.admitted), News::Neglect);
            }
            self.admitted += 1;
            self.plan_read(key);
        }
    }

    /// Makes one read, and returns how many bytes that counts as in this turn.
    fn read(&mut self, key: usize, buffer: &mut [u8], port: &mut dyn ClientPort) -> usize {
        let Some(socket) = self.sockets.get_mut(key) else {
            return 0;
        };
        socket.in_to_read = false;
        // The port counts the time for which it wants no input.
        let unread_since = socket.unread_since.take();
        if !socket.broken && !port.wants_input(ClientId(key)) {
            return 0;
        }
        let result = socket.stream.read_with_arrival(buffer, &mut socket.arrival);
        let (arrival, id) = (socket.arrival, (key, socket.number));
        let tls_work = socket.stream.take_tls_work();
        match result {
            Ok(length @ 1..) if !socket.broken => {
                socket
                    .readiness
                    .after_read(length == buffer.len() || socket.stream.stopped_early());
                socket.patience.after_read(length);
                port.receive(ClientId(key), &buffer[..length]);
                port.defer(ClientId(key), length);
                self.order.add(arrival, id, News::Input(length));
                // The node may have been paused since the turn began.
                if let Some(since) = unread_since.filter(|_| length >= LARGE_READ_BYTES)
                    && let now = clock::now()
                    && now >= since.max(socket.neglected_at) + NEGLECT_MIN
                {
                    socket.neglected_at = now;
                    self.order.add(arrival, id, News::Neglect);
                }
                self.plan_read(key);
                return length + tls_work;
            }
            Ok(0) if !socket.broken => {
                socket.readiness.readable = false;
                self.order.add(arrival, id, News::End);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                socket.readiness.readable = false
            }
            _ => self.close(key, port),
        }
        tls_work
    }

    fn write(&mut self, key: usize, port: &mut dyn ClientPort) -> usize {
        let Some(socket) = self.sockets.get_mut(key) else {
            return 0;
        };
        socket.in_to_write = false;
        let output = port.output(ClientId(key));
        let output = &output[..output.len().min(WRITE_BYTES_MAX)];
        if output.is_empty() || socket.readiness.full {
            return 0;
        }
        (socket.patience).before_write(socket.stream.socket.as_raw_fd(), output.len());
        let sent = socket
            .stream
            .write(&[IoSlice::new(output)], &[])
            .unwrap_or_else(|error| {
                socket.broken |= error.kind() != ErrorKind::WouldBlock;
                0
            });
        socket.readiness.full = sent < output.len();
        sent
    }

    /// After a write: closes the connection if it is over, or else queues what it has to do next.
    fn plan_next(&mut self, key: usize, port: &mut dyn ClientPort) {
        let Some(socket) = self.sockets.get(key) else {
            return;
        };
        let can_send = !socket.readiness.full && !port.output(ClientId(key)).is_empty();
        if socket.broken || (!can_send && port.is_finished(ClientId(key))) {
            return self.close(key, port);
        }
        if can_send {
            self.plan_write(key);
        }
        if port.wants_input(ClientId(key)) {
            self.plan_read(key);
        }
    }

    fn plan_read(&mut self, key: usize) {
        if let Some(socket) = self.sockets.get_mut(key)
            && socket.readiness.readable
            && !std::mem::replace(&mut socket.in_to_read, true)
        {
            self.to_read.push_back(key);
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
        self.sockets.remove(key);
        port.close(ClientId(key));
    }
}

#[cfg(test)]
mod tests;
