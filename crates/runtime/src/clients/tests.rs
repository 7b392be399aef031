use super::*;
use crate::sys::tcp_info;
use mio::{Events, Poll};
use scatterback_protocol::Addr;
use scatterback_protocol::late::{self, Sighting};
use std::collections::BTreeMap;
use std::net::{Shutdown, TcpStream as Caller};
use std::time::Duration;

/// What the port has been told, in its order.
#[derive(Default)]
struct Record {
    /// Each client's port number.
    numbers: BTreeMap<ClientId, u16>,
    told: Vec<(u16, &'static str)>,
}

const CLOSE: &str = "close";
const INPUT: &str = "input";

impl ClientPort for Record {
    fn set_address(&mut self, client: ClientId, addr: Addr) {
        self.numbers.insert(client, addr.port());
    }
    fn receive(&mut self, client: ClientId, _: &[u8]) {
        self.told.push((self.numbers[&client], INPUT));
    }
    fn observe(&mut self, client: ClientId, _: Time, sighting: Sighting) {
        assert_eq!(sighting.socket, late::Socket::HungUp);
        self.told.push((self.numbers[&client], CLOSE));
    }
    fn wants_look(&self, _: ClientId) -> bool {
        false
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
    fn end_input(&mut self, _: ClientId) {}
    fn close(&mut self, _: ClientId) {}
}

/// A driver that takes a turn only when the test says so.
struct Rig {
    poll: Poll,
    clients: Clients,
    port: Record,
}

impl Rig {
    fn new() -> Rig {
        let (poll, files_max) = (Poll::new().unwrap(), crate::sys::raise_file_limit());
        let (any, token) = (([127, 0, 0, 1], 0).into(), Source::ClientListener.into());
        let listener = Listener::bind(any, poll.registry(), token).unwrap();
        let send_thread = SendThread::new(poll.registry().try_clone().unwrap());
        Rig {
            clients: Clients::new(listener, send_thread, files_max),
            poll,
            port: Record::default(),
        }
    }

    fn connect(&self) -> Caller {
        Caller::connect(self.clients.listener.addr()).unwrap()
    }

    fn crowd(&self, count: usize) -> Vec<Caller> {
        (0..count).map(|_| self.connect()).collect()
    }

    fn accepted(&mut self) -> Caller {
        let (caller, before) = (self.connect(), self.clients.sockets.len());
        self.turn_until(|rig| rig.clients.sockets.len() > before);
        caller
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(2048);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            match event.token().into() {
                Source::Client(key) => self.clients.notice(key, event),
                _ => self.clients.listener.notice(),
            }
        }
        let scratch = &mut vec![0; READ_BYTES_MAX];
        (self.clients).receive(clock::now(), scratch, &mut self.port);
    }

    fn turn_until(&mut self, mut is_done: impl FnMut(&mut Rig) -> bool) {
        wait_until(|| {
            self.turn();
            is_done(self)
        });
    }

    fn place_of(&self, (caller, what): (&Caller, &str)) -> Option<usize> {
        let number = caller.local_addr().unwrap().port();
        self.port.told.iter().position(|&it| it == (number, what))
    }
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = clock::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(clock::now() < deadline);
        std::thread::yield_now();
    }
}

/// Returns when the other end has the bytes, and the close if there is one.
fn send(caller: &mut Caller, hangs_up: bool) {
    caller.write_all(b"SET").unwrap();
    if hangs_up {
        caller.shutdown(Shutdown::Write).unwrap();
    }
    wait_until(|| tcp_info(caller.as_raw_fd()).packets_under_way == 0);
}

#[test]
fn closes_are_told_in_one_turn_and_in_their_order_whichever_connection_was_accepted_first() {
    for is_old_accepted in [false, true] {
        let mut rig = Rig::new();
        let mut new = rig.accepted();
        let mut old = if is_old_accepted {
            rig.accepted()
        } else {
            rig.connect()
        };
        // This makes `new` the first socket with an event.
        send(&mut new, false);
        send(&mut old, true);
        std::thread::sleep(late::GRACE * 2);
        send(&mut new, true);
        rig.turn();
        let places = [(&old, CLOSE), (&new, CLOSE)].map(|it| rig.place_of(it));
        assert_eq!(places, [Some(0), Some(1)]);
    }
}

#[test]
fn a_write_does_not_wait_until_the_crowd_of_connections_ahead_of_it_is_accepted() {
    let mut rig = Rig::new();
    let (mut caller, _crowd) = (rig.accepted(), rig.crowd(300));
    send(&mut caller, false);
    rig.turn();
    assert!(rig.place_of((&caller, INPUT)).is_some());
}

#[test]
fn the_reads_keep_up_with_a_flood_of_connections_that_has_lulls() {
    let mut rig = Rig::new();
    rig.clients.crowded_turns = TURNS_FOR_BACKLOG;
    rig.turn();
    let (before, _crowd) = (rig.clients.sockets.len(), rig.crowd(400));
    rig.turn_until(|rig| rig.clients.sockets.len() == before + 400);
    for key in before..before + 400 {
        rig.clients.sockets[key].readiness.readable = true;
        rig.clients.plan_read(key);
    }
    rig.turn();
    assert_eq!(rig.clients.to_read.len(), 0, "a turn can accept more");
}
