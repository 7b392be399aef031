use super::*;
use mio::{Events, Poll};
use scatterback_protocol::Addr;
use std::collections::BTreeMap;
use std::net::{Shutdown, TcpStream as Caller};
use std::time::Duration;

/// What the port has been told, in its order.
#[derive(Default)]
struct Record {
    /// Each client's port number.
    numbers: BTreeMap<ClientId, u16>,
    received_bytes: usize,
    deferred_bytes: usize,
    told: Vec<(u16, &'static str)>,
}

const CLOSE: &str = "close";
const NEGLECT: &str = "neglect";
/// The client's writes may run from here on.
const INPUT: &str = "input";

impl ClientPort for Record {
    fn set_address(&mut self, client: ClientId, addr: Addr) {
        self.numbers.insert(client, addr.port());
    }
    fn receive(&mut self, _: ClientId, bytes: &[u8]) {
        self.received_bytes += bytes.len();
    }
    fn defer(&mut self, _: ClientId, bytes: usize) {
        self.deferred_bytes += bytes;
    }
    fn end_deferral(&mut self, client: ClientId, _: usize) {
        self.told.push((self.numbers[&client], INPUT));
    }
    fn hang_up(&mut self, client: ClientId, _: Duration) {
        self.told.push((self.numbers[&client], CLOSE));
    }
    fn end_input(&mut self, client: ClientId) {
        self.hang_up(client, Duration::ZERO);
    }
    fn note_neglect(&mut self, client: ClientId) {
        self.told.push((self.numbers[&client], NEGLECT));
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
    fn note_socket_full(&mut self, _: ClientId) {}
    fn close(&mut self, _: ClientId) {}
}

/// A driver whose turns are taken by hand, and that has no pause unless a test makes one.
struct Rig {
    poll: Poll,
    clients: Clients,
    port: Record,
    now: Time,
}

impl Rig {
    fn new() -> Rig {
        let (poll, files_max) = (Poll::new().unwrap(), crate::sys::raise_file_limit());
        let (any, token) = (([127, 0, 0, 1], 0).into(), Source::ClientListener.into());
        let listener = Listener::bind(any, poll.registry(), token).unwrap();
        let send_thread = SendThread::new(poll.registry().try_clone().unwrap());
        let mut rig = Rig {
            clients: Clients::new(listener, send_thread, files_max).unwrap(),
            poll,
            port: Record::default(),
            now: clock::now(),
        };
        rig.clients.received_at = rig.now;
        // The kernel begins to note arrivals a little after it is first asked to.
        let mut first = rig.accepted();
        rig.turn_until(|rig| {
            send(&mut first, b"PING");
            rig.clients.sockets[0].arrival > Arrival::ZERO
        });
        rig
    }

    /// The new connection is in the listener's queue when this returns.
    fn connect(&self) -> Caller {
        let (listener, before) = (&self.clients.listener, self.clients.listener.arrived());
        let caller = Caller::connect(listener.addr()).unwrap();
        wait_until(|| listener.arrived() > before);
        caller
    }

    fn crowd(&self, count: usize) -> Vec<Caller> {
        (0..count).map(|_| self.connect()).collect()
    }

    fn accepted(&mut self) -> Caller {
        let (caller, before) = (self.connect(), self.clients.admitted);
        self.turn_until(|rig| rig.clients.admitted > before);
        caller
    }

    fn poll(&mut self) {
        let mut events = Events::with_capacity(2048);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            match event.token().into() {
                Source::Client(key) => self.clients.notice(key, event),
                _ => self.clients.listener.notice(),
            }
        }
    }

    fn receive(&mut self, looked: Time) {
        let scratch = &mut vec![0; READ_BYTES_MAX];
        (self.clients).receive(self.now, looked, scratch, &mut self.port);
        // Or its writes would run before the port is told anything.
        assert_eq!(self.port.deferred_bytes, self.port.received_bytes);
    }

    fn turn(&mut self) {
        self.poll();
        self.receive(Time::NEVER);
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

    /// Takes turns until the port has been told both.
    fn is_told_before(&mut self, first: (&Caller, &str), second: (&Caller, &str)) -> bool {
        self.turn_until(|rig| rig.place_of(first).and(rig.place_of(second)).is_some());
        self.place_of(first) < self.place_of(second)
    }
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = clock::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(clock::now() < deadline);
        std::thread::yield_now();
    }
}

/// Returns when the other end has the bytes.
fn send(caller: &mut Caller, bytes: &[u8]) {
    caller.write_all(bytes).unwrap();
    wait_until(|| crate::sys::unacknowledged_bytes(caller.as_raw_fd()) == 0);
}

/// Returns when the other end has the close too.
fn write_and_hang_up(caller: &mut Caller) {
    caller.write_all(b"SET").unwrap();
    caller.shutdown(Shutdown::Write).unwrap();
    wait_until(|| crate::sys::unacknowledged_bytes(caller.as_raw_fd()) == 0);
}

/// Only `new` has an event at the poll. After it come `crowd` connections, and then `old` if it is new.
fn is_close_after_the_poll_told_first(is_old_accepted: bool, crowd: usize) -> bool {
    let mut rig = Rig::new();
    let (mut new, old) = (rig.accepted(), is_old_accepted.then(|| rig.accepted()));
    send(&mut new, b"PING");
    rig.poll();
    let _crowd = rig.crowd(crowd);
    let mut old = old.unwrap_or_else(|| rig.connect());
    write_and_hang_up(&mut old);
    send(&mut new, b"SET");
    rig.receive(Time::NEVER);
    rig.is_told_before((&old, CLOSE), (&new, INPUT))
}

#[test]
fn a_close_between_the_poll_and_a_read_is_told_with_what_came_after_it() {
    assert!(is_close_after_the_poll_told_first(true, 0));
    assert!(is_close_after_the_poll_told_first(false, 0));
}

#[test]
fn so_is_one_behind_a_crowd_that_comes_between_the_poll_and_a_read() {
    assert!(is_close_after_the_poll_told_first(false, 400));
}

#[test]
fn a_close_behind_a_crowd_of_new_connections_is_told_with_what_came_after_it() {
    for is_after_a_flood in [false, true] {
        let mut rig = Rig::new();
        let (mut new, _crowd, mut old) = (rig.accepted(), rig.crowd(400), rig.connect());
        rig.clients.crowded_turns = usize::from(is_after_a_flood) * TURNS_FOR_BACKLOG;
        write_and_hang_up(&mut old);
        send(&mut new, b"SET");
        assert!(rig.is_told_before((&old, CLOSE), (&new, INPUT)));
    }
}

/// Behind the crowd, a connection is accepted some turns after the other has been read to its end.
#[test]
fn closes_are_told_in_their_order_whichever_connection_was_accepted_first() {
    for (is_accepted, crowd) in [(true, 0), (true, 400), (false, 0), (false, 400)] {
        for is_reversed in [false, true] {
            let mut rig = Rig::new();
            let first = match is_accepted {
                true => rig.accepted(),
                false => rig.connect(),
            };
            let _crowd = rig.crowd(crowd);
            let mut callers = [first, rig.connect()];
            callers.rotate_left(usize::from(is_reversed));
            callers.iter_mut().for_each(write_and_hang_up);
            let is_in_order = rig.is_told_before((&callers[0], CLOSE), (&callers[1], CLOSE));
            assert!(is_in_order, "{is_accepted} {crowd} {is_reversed}");
        }
    }
}

/// Without the step, this is a case of the test above.
#[test]
#[should_panic(expected = "the newer close is told first")]
fn known_bug_a_step_of_the_clock_reverses_two_closes_at_a_node() {
    let mut rig = Rig::new();
    let (mut new, mut old) = (rig.accepted(), rig.connect());
    write_and_hang_up(&mut old);
    crate::sys::STEPPED_BACK_AT.set(std::time::UNIX_EPOCH.elapsed().unwrap());
    write_and_hang_up(&mut new);
    let is_in_order = rig.is_told_before((&old, CLOSE), (&new, CLOSE));
    assert!(is_in_order, "the newer close is told first");
}

#[test]
fn a_flood_delays_no_read_and_a_write_only_for_the_connections_that_came_before_it() {
    let mut rig = Rig::new();
    let (mut caller, mut crowd) = (rig.accepted(), rig.crowd(300));
    let before = rig.port.received_bytes;
    send(&mut caller, b"SET");
    rig.turn();
    assert_eq!(rig.port.received_bytes, before + 3);
    crowd.extend(rig.crowd(300));
    rig.turn();
    assert!(rig.clients.listener.arrived() > rig.clients.listener.accepted());
    assert!(rig.place_of((&caller, INPUT)).is_some());
}

/// Only `new` has an event at the poll. The crowd comes ahead of `old`, and is accepted if that is.
fn is_stuck_close_told_first(is_old_accepted: bool, crowd: usize, is_mid_turn: bool) -> bool {
    let mut rig = Rig::new();
    let mut new = rig.accepted();
    let connect_all = |rig: &Rig| rig.crowd(crowd + 1);
    let callers = is_old_accepted.then(|| connect_all(&rig));
    rig.turn_until(|rig| rig.clients.listener.arrived() == rig.clients.admitted);
    send(&mut new, b"PING");
    let looked = clock::now();
    rig.poll();
    let mut callers = callers.unwrap_or_else(|| connect_all(&rig));
    callers.iter_mut().for_each(|it| send(it, b"PING"));
    send(&mut callers[crowd], &[0; LARGE_READ_BYTES]);
    std::thread::sleep(NEGLECT_MIN);
    send(&mut new, b"SET");
    rig.now = clock::now();
    if is_mid_turn {
        rig.receive(looked);
    }
    rig.is_told_before((&callers[crowd], NEGLECT), (&new, INPUT))
}

#[test]
fn a_close_that_may_be_stuck_is_told_first_after_a_pause_in_the_middle_of_a_turn() {
    assert!(is_stuck_close_told_first(true, 0, true));
    assert!(is_stuck_close_told_first(false, 0, true));
}

#[test]
fn so_it_is_behind_more_connections_than_a_turn_reads_or_accepts() {
    for is_mid_turn in [false, true] {
        assert!(is_stuck_close_told_first(true, 300, is_mid_turn));
        assert!(is_stuck_close_told_first(false, 450, is_mid_turn));
    }
}

#[test]
#[should_panic(expected = "a write waits for connections that have sent nothing")]
fn known_bug_a_write_waits_until_the_crowd_of_connections_ahead_of_it_is_accepted() {
    let mut rig = Rig::new();
    let (mut caller, _crowd) = (rig.accepted(), rig.crowd(300));
    send(&mut caller, b"SET");
    rig.turn();
    let may_run = rig.place_of((&caller, INPUT)).is_some();
    assert!(
        may_run,
        "a write waits for connections that have sent nothing"
    );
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
