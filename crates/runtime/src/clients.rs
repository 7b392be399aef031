//! Moves bytes between clients' sockets and a node's [`ClientPort`].

use crate::driver::Source;
use crate::listener::{Listener, TURNS_FOR_BACKLOG};
use crate::patience::{LARGE_READ_BYTES, NEGLECT_MIN, Patience};
use crate::readiness::Readiness;
use crate::send_thread::SendThread;
use crate::stream::Stream;
use crate::sys::{HangUps, has_hung_up};
use crate::tls::Acceptor;
use mio::event::Event;
use mio::net::TcpStream;
use scatterback_protocol::Time;
use scatterback_protocol::machine::{ClientId, ClientPort};
use slab::Slab;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::rc::Rc;

// A turn must stay far shorter than a lease, however many clients there are. The rest wait for the
// next.
const READS_PER_TURN_MAX: usize = 256;
/// A turn can accept 384 connections. It must read more, or those of a flood would pile up.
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
    /// The port is told of these in their order, and before it runs any input that came later.
    hang_ups: HangUps,
    /// An event or a new connection suggests that those have one to report.
    expects_hang_up: bool,
    /// So many turns have read nothing because of a crowd, and have not been made up for.
    crowded_turns: usize,
    /// When the last turn that read began.
    received_at: Time,
}

struct Socket {
    stream: Stream,
    readiness: Readiness,
    broken: bool,
    /// Since when input may have been waiting, if none has been read since an event told of it.
    unread_since: Option<Time>,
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
            crowded_turns: 0,
            received_at: Time(0),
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

    pub fn receive(&mut self, now: Time, scratch: &mut [u8], port: &mut dyn ClientPort) {
        for stream in self.listener.accept(now) {
            self.admit(stream, now, port);
        }
        // A large read would hide how long its client has waited.
        if self.expects_hang_up {
            self.tell_hang_ups(now, port);
        }
        // One that is not yet accepted may have hung up before the input came. A flood has short
        // lulls, so each turn without a crowd makes up for only one without reads.
        if self.listener.due() > now {
            self.crowded_turns = self.crowded_turns.saturating_sub(1);
        } else if self.crowded_turns < TURNS_FOR_BACKLOG {
            self.crowded_turns += 1;
            return;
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
            bytes += self.read(key, now, &mut scratch[..READ_BYTES_MAX], port);
        }
        // What was just read may have come after a close that came after this turn's events.
        if bytes > 0 {
            self.tell_hang_ups(now, port);
        }
        self.received_at = now;
    }

    fn tell_hang_ups(&mut self, now: Time, port: &mut dyn ClientPort) {
        let mut keys = Vec::new();
        self.hang_ups.take(|key| keys.push(key));
        if keys.contains(&LISTENER) {
            self.listener.notice();
            for stream in self.listener.accept(now) {
                self.admit(stream, now, port);
            }
            self.hang_ups.take(|key| keys.push(key));
        }
        self.expects_hang_up = false;
        for key in keys.into_iter().map(|it| it as usize) {
            // The key may be that of an earlier socket, which the send thread has yet to let go of.
            if let Some(socket) = self.sockets.get_mut(key)
                && has_hung_up(socket.stream.socket.as_raw_fd())
            {
                (socket.readiness.ending, socket.readiness.readable) = (true, true);
                let waited = socket.patience.waited(socket.stream.socket.as_raw_fd());
                port.hang_up(ClientId(key), waited);
                self.plan_read(key);
            }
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
        if is_idle {
            // A longer gap between turns then shows a pause, whatever the failure timeout.
            self.listener.due().min(self.received_at + NEGLECT_MIN / 2)
        } else {
            Time(0)
        }
    }

    fn admit(&mut self, mut stream: TcpStream, now: Time, port: &mut dyn ClientPort) {
        if self.sockets.len() >= self.sockets_max {
            drop(stream.write(b"-ERR max number of clients reached\r\n"));
            return;
        }
        let Ok(session) = self.tls.as_ref().map(Acceptor::accept).transpose() else {
            return;
        };
        let (key, addr) = (self.sockets.vacant_key(), stream.peer_addr());
        if let Ok(stream) = self
            .send_thread
            .register(stream, Source::Client(key).into())
            && self.hang_ups.add(stream.as_raw_fd(), key as u64).is_ok()
        {
            // Its first event comes only with the next turn, after others' later requests have run.
            self.expects_hang_up = true;
            let readiness = Readiness {
                readable: now >= self.received_at + NEGLECT_MIN,
                ..Readiness::default()
            };
            self.sockets.insert(Socket {
                stream: Stream::new(stream, session.map(Into::into)),
                readiness,
                broken: false,
                unread_since: Some(self.received_at),
                patience: Patience::default(),
                in_to_read: false,
                in_to_write: false,
            });
            port.open(ClientId(key));
            if let Ok(addr) = addr {
                port.set_address(ClientId(key), addr);
            }
            self.plan_read(key);
        }
    }

    /// Makes one read, and returns how many bytes that counts as in this turn.
    fn read(
        &mut self,
        key: usize,
        now: Time,
        buffer: &mut [u8],
        port: &mut dyn ClientPort,
    ) -> usize {
        let Some(socket) = self.sockets.get_mut(key) else {
            return 0;
        };
        socket.in_to_read = false;
        // The port counts the time for which it wants no input.
        let unread_since = socket.unread_since.take();
        if !socket.broken && !port.wants_input(ClientId(key)) {
            return 0;
        }
        let is_neglected = unread_since.is_some_and(|it| now >= it + NEGLECT_MIN);
        let result = socket.stream.read(buffer);
        let tls_work = socket.stream.take_tls_work();
        match result {
            Ok(length @ 1..) if !socket.broken => {
                socket
                    .readiness
                    .after_read(length == buffer.len() || socket.stream.stopped_early());
                socket.patience.after_read(length);
                port.receive(ClientId(key), &buffer[..length]);
                if is_neglected && length >= LARGE_READ_BYTES {
                    port.note_neglect(ClientId(key));
                }
                self.plan_read(key);
                return length + tls_work;
            }
            Ok(0) if !socket.broken => port.end_input(ClientId(key)),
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
mod tests {
    use super::*;
    use mio::{Events, Poll};
    use scatterback_protocol::Addr;
    use std::net::Shutdown;
    use std::time::Duration;

    #[derive(Default)]
    struct Record {
        input: Vec<u8>,
        hang_ups: usize,
    }

    impl ClientPort for Record {
        fn receive(&mut self, _: ClientId, bytes: &[u8]) {
            self.input.extend(bytes);
        }
        fn hang_up(&mut self, _: ClientId, _: Duration) {
            self.hang_ups += 1;
        }
        fn wants_input(&self, _: ClientId) -> bool {
            true
        }
        fn next_ready(&mut self) -> Option<ClientId> {
            None
        }
        fn output(&self, _: ClientId) -> &[u8] {
            &[]
        }
        fn advance(&mut self, _: ClientId, _: usize) -> bool {
            false
        }
        fn is_finished(&self, _: ClientId) -> bool {
            false
        }
        fn open(&mut self, _: ClientId) {}
        fn set_address(&mut self, _: ClientId, _: Addr) {}
        fn note_neglect(&mut self, _: ClientId) {}
        fn note_socket_full(&mut self, _: ClientId) {}
        fn end_input(&mut self, _: ClientId) {}
        fn close(&mut self, _: ClientId) {}
    }

    /// With a time to linger, dropping the socket waits until the other end has acknowledged the close.
    fn hang_up(socket: std::net::TcpStream) {
        let linger = Some(Duration::from_secs(60));
        socket2::SockRef::from(&socket).set_linger(linger).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
    }

    #[test]
    fn a_close_between_the_poll_and_a_read_is_told_with_what_came_after_it() {
        for is_accepted in [true, false] {
            let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(8));
            let (any, token) = (([127, 0, 0, 1], 0).into(), Source::ClientListener.into());
            let listener = Listener::bind(any, poll.registry(), token).unwrap();
            let addr = listener.addr();
            let send_thread = SendThread::new(poll.registry().try_clone().unwrap());
            let mut clients = Clients::new(listener, send_thread, 100).unwrap();
            let (mut port, mut scratch) = (Record::default(), vec![0; READ_BYTES_MAX]);
            let connect = || std::net::TcpStream::connect(addr).unwrap();
            let (mut new, old) = (connect(), is_accepted.then(connect));
            while clients.sockets.len() < 1 + usize::from(is_accepted) {
                clients.listener.notice();
                clients.receive(Time(0), &mut scratch, &mut port);
            }
            new.write_all(b"PING").unwrap();
            while clients.to_read.is_empty() {
                poll.poll(&mut events, None).unwrap();
                let is_of_new = |it: &&Event| it.token() == Source::Client(0).into();
                (events.iter().filter(is_of_new)).for_each(|it| clients.notice(0, it));
            }

            let old = old.unwrap_or_else(connect);
            hang_up(old);
            new.write_all(b"SET").unwrap();
            while port.input != b"PINGSET" {
                clients.sockets[0].readiness.readable = true;
                clients.plan_read(0);
                clients.receive(Time(0), &mut scratch, &mut port);
            }
            assert_eq!(port.hang_ups, 1, "{is_accepted}");
        }
    }

    #[test]
    fn a_close_behind_a_crowd_of_new_connections_is_told_with_what_came_after_it() {
        let (poll, files_max) = (Poll::new().unwrap(), crate::sys::raise_file_limit());
        let (any, token) = (([127, 0, 0, 1], 0).into(), Source::ClientListener.into());
        let listener = Listener::bind(any, poll.registry(), token).unwrap();
        let addr = listener.addr();
        let send_thread = SendThread::new(poll.registry().try_clone().unwrap());
        let mut clients = Clients::new(listener, send_thread, files_max).unwrap();
        let (mut port, mut scratch) = (Record::default(), vec![0; READ_BYTES_MAX]);
        let connect = || std::net::TcpStream::connect(addr).unwrap();
        let mut new = connect();
        while clients.sockets.is_empty() {
            clients.listener.notice();
            clients.receive(Time(0), &mut scratch, &mut port);
        }

        let _crowd = Vec::from_iter((0..400).map(|_| connect()));
        hang_up(connect());
        new.write_all(b"SET").unwrap();
        clients.listener.notice();
        while port.input.is_empty() {
            clients.sockets[0].readiness.readable = true;
            clients.plan_read(0);
            clients.receive(Time(0), &mut scratch, &mut port);
        }
        assert_eq!(port.hang_ups, 1);
    }

    #[test]
    fn the_reads_keep_up_with_a_flood_of_connections_that_has_lulls() {
        let (poll, files_max) = (Poll::new().unwrap(), crate::sys::raise_file_limit());
        let (any, token) = (([127, 0, 0, 1], 0).into(), Source::ClientListener.into());
        let listener = Listener::bind(any, poll.registry(), token).unwrap();
        let addr = listener.addr();
        let send_thread = SendThread::new(poll.registry().try_clone().unwrap());
        let mut clients = Clients::new(listener, send_thread, files_max).unwrap();
        let (mut port, mut scratch) = (Record::default(), vec![0; READ_BYTES_MAX]);
        clients.crowded_turns = TURNS_FOR_BACKLOG;
        clients.receive(Time(0), &mut scratch, &mut port);

        let _crowd = Vec::from_iter((0..400).map(|_| std::net::TcpStream::connect(addr).unwrap()));
        clients.listener.notice();
        clients.receive(Time(1), &mut scratch, &mut port);
        clients.receive(Time(2), &mut scratch, &mut port);
        assert_eq!(clients.received_at, Time(2), "neither turn has read");

        while clients.sockets.len() < 400 {
            clients.listener.notice();
            clients.receive(Time(2), &mut scratch, &mut port);
        }
        for key in 0..400 {
            clients.sockets[key].readiness.readable = true;
            clients.plan_read(key);
        }
        clients.receive(Time(3), &mut scratch, &mut port);
        assert_eq!(clients.to_read.len(), 0, "a turn can accept more");
    }
}
