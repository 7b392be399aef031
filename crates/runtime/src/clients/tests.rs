mod stalls;

use super::*;
use crate::Arrival;
use crate::sys::tcp_info;
use What::{Close, Input};
use mio::{Events, Poll};
use scatterback_protocol::Addr;
use scatterback_protocol::door::{FULL_BYTES, Read, Sighting, Visitor};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Shutdown, TcpStream as Caller};
use std::time::Duration;

/// What the port has been told. Clients go by their port numbers.
#[derive(Default)]
struct Record {
    numbers: BTreeMap<ClientId, u16>,
    /// When each client's first input was received.
    inputs: BTreeMap<u16, Time>,
    dates: BTreeMap<u16, Time>,
    /// The date of each hang-up that has been told.
    closes: BTreeMap<u16, Time>,
    /// Each client had not closed by then, as far as its first read and all polls show.
    seen: BTreeMap<u16, Time>,
    polled_at: Time,
    told_until: Time,
    noticed_after: Time,
    looks: usize,
    /// None unless the test expects some.
    resets: Option<usize>,
    runs_after_reset: bool,
    has_users: bool,
    /// Any input counts as a login.
    strangers: BTreeSet<ClientId>,
}

/// Stands for the writes that a client has left behind, or for one of a client that stays.
#[derive(Clone, Copy)]
enum What {
    Close,
    Input,
}

impl ClientPort for Record {
    fn set_address(&mut self, client: ClientId, addr: Addr) {
        self.numbers.insert(client, addr.port());
    }
    fn awaits_login(&self, client: ClientId) -> bool {
        self.has_users && self.strangers.contains(&client)
    }
    fn date_connection(&mut self, _: ClientId, _: Time) {}
    fn note_tls(&mut self, _: ClientId) {}
    fn note_poll(&mut self, at: Time) {
        self.polled_at = self.polled_at.max(at);
    }
    fn receive_dated(&mut self, client: ClientId, bytes: &[u8], read: Read) {
        let mut visitor = Visitor::default();
        let dates = visitor.note_read(read);
        (self.seen.entry(self.numbers[&client])).or_insert(visitor.seen(dates).max(self.polled_at));
        self.receive(client, bytes);
    }
    fn receive(&mut self, client: ClientId, _: &[u8]) {
        self.strangers.remove(&client);
        self.inputs
            .entry(self.numbers[&client])
            .or_insert(clock::now());
    }
    fn date_hang_up(&mut self, client: ClientId, at: Time) {
        self.dates.insert(self.numbers[&client], at);
    }
    fn observe(&mut self, client: ClientId, _: Time, sighting: Sighting, _: Time) {
        if matches!(
            sighting.socket,
            door::Socket::Open | door::Socket::Full | door::Socket::Sealed
        ) {
            return;
        }
        if let (Some(resets), door::Socket::Reset) = (&mut self.resets, sighting.socket) {
            return *resets += 1;
        }
        assert_eq!(sighting.socket, door::Socket::HungUp);
        self.looks += 1;
        self.end_input(client);
    }
    fn end_input(&mut self, client: ClientId) {
        let number = self.numbers[&client];
        self.closes.insert(number, self.dates[&number]);
    }
    fn set_hang_ups_told_until(&mut self, until: Time) {
        self.told_until = until;
    }
    fn set_hang_ups_noticed_after(&mut self, after: Time) {
        self.noticed_after = after;
    }
    fn runs_after_reset(&self, _: ClientId) -> bool {
        self.runs_after_reset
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
    fn open(&mut self, client: ClientId) {
        self.strangers.insert(client);
    }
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
        let mut rig = Rig {
            clients: Clients::new(listener, poll.registry().try_clone().unwrap(), files_max),
            poll,
            port: Record::default(),
        };
        // The kernel begins to note arrivals a little after it is first asked to.
        let mut first = rig.accepted();
        rig.turn_until(|rig| {
            send(&mut first, false);
            rig.clients.sockets[0].arrival != Arrival::default()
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

    /// For the connections from now on. Returns a session for one of them.
    fn turn_on_tls(&mut self) -> rustls::ClientConnection {
        use crate::tls::Realm::Client;
        let dir = tempfile::tempdir().unwrap();
        let made = rcgen::generate_simple_self_signed(["node".into()]).unwrap();
        let key = tempfile::NamedTempFile::new_in(dir.path()).unwrap();
        std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        key.persist(Client.key(dir.path())).unwrap();
        std::fs::write(Client.certificate(dir.path()), made.cert.pem()).unwrap();
        self.clients.tls = Some(Acceptor::for_clients(dir.path()).unwrap());
        let mut roots = rustls::RootCertStore::empty();
        roots.add(made.cert.into()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions();
        let config = config
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        rustls::ClientConnection::new(config.into(), "node".try_into().unwrap()).unwrap()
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
        self.poll();
        self.receive();
    }

    fn poll(&mut self) {
        let mut events = Events::with_capacity(2048);
        self.clients.begin_poll(clock::now());
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            match event.token().into() {
                Source::Client(key) => self.clients.notice(key, event),
                _ => self.clients.listener.notice(),
            }
        }
    }

    /// As the driver does, it polls again after its reads.
    fn receive(&mut self) {
        let (now, scratch) = (clock::now(), &mut vec![0; READ_BYTES_MAX]);
        if (self.clients).receive(now, scratch, &mut self.port) {
            self.poll();
            self.clients.find_hang_ups(now, &mut self.port);
        }
        self.clients.tell_of_poll(&mut self.port);
    }

    fn turn_until(&mut self, mut is_done: impl FnMut(&mut Rig) -> bool) {
        wait_until(|| {
            self.turn();
            is_done(self)
        });
    }

    /// Its place in the port's line, once it may run.
    fn place_of(&self, (caller, what): (&Caller, What)) -> Option<Time> {
        let times = match what {
            Close => &self.port.closes,
            Input => &self.port.inputs,
        };
        (times.get(&number_of(caller)).copied()).filter(|&it| it <= self.port.told_until)
    }

    /// Takes turns until the second may run.
    fn runs_before(&mut self, first: (&Caller, What), second: (&Caller, What)) -> bool {
        if self.place_of(second).is_none() {
            self.turn_until(|rig| rig.place_of(second).is_some());
        }
        self.place_of(first).is_some() && self.place_of(first) < self.place_of(second)
    }
}

fn number_of(caller: &Caller) -> u16 {
    caller.local_addr().unwrap().port()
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

/// Only `new` has an event at the poll. After it come the crowd, and then `old` if it is new.
#[test]
fn a_close_between_the_poll_and_a_read_counts_before_what_came_after_it() {
    for (is_old_accepted, crowd) in [(true, 0), (false, 0), (false, 400)] {
        let mut rig = Rig::new();
        let (mut new, old) = (rig.accepted(), is_old_accepted.then(|| rig.accepted()));
        send(&mut new, false);
        rig.poll();
        let _crowd = rig.crowd(crowd);
        let mut old = old.unwrap_or_else(|| rig.connect());
        send(&mut old, true);
        send(&mut new, false);
        rig.receive();
        assert!(rig.runs_before((&old, Close), (&new, Input)));
    }
}

#[test]
fn a_connection_that_could_not_be_accepted_is_as_old_as_its_data() {
    let mut rig = Rig::new();
    rig.clients.listener.pause(clock::now());
    let mut caller = rig.connect();
    send(&mut caller, true);
    let (closed_at, number) = (clock::now(), number_of(&caller));
    rig.turn_until(|rig| rig.port.inputs.contains_key(&number));
    assert!(rig.port.closes[&number] <= closed_at);
}

#[test]
fn so_does_one_behind_a_crowd_of_new_connections() {
    for is_after_a_flood in [false, true] {
        let mut rig = Rig::new();
        let (mut new, _crowd, mut old) = (rig.accepted(), rig.crowd(400), rig.connect());
        rig.clients.crowded_turns = usize::from(is_after_a_flood) * TURNS_FOR_BACKLOG;
        send(&mut old, true);
        send(&mut new, false);
        assert!(rig.runs_before((&old, Close), (&new, Input)));
    }
}

/// Behind the crowd, a connection is accepted some turns after the other has been read to its end.
#[test]
fn closes_count_in_their_order_whichever_connection_was_accepted_first() {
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
            callers.iter_mut().for_each(|it| send(it, true));
            let is_in_order = rig.runs_before((&callers[0], Close), (&callers[1], Close));
            assert!(is_in_order, "{is_accepted} {crowd} {is_reversed}");
        }
    }
}

/// Neither waits for an acknowledgement, which the kernel may put off for longer than a tick.
#[test]
fn two_closes_within_one_tick_are_told_in_one_turn_and_in_their_order() {
    for is_old_accepted in [false, true] {
        let mut rig = Rig::new();
        let mut new = rig.accepted();
        let old = is_old_accepted.then(|| rig.accepted());
        let mut old = old.unwrap_or_else(|| rig.connect());
        // This makes `new` the first socket with an event.
        send(&mut new, false);
        send(&mut old, false);
        old.shutdown(Shutdown::Write).unwrap();
        send(&mut new, true);
        wait_until(|| tcp_info(old.as_raw_fd()).packets_under_way == 0);
        rig.turn();
        let [old, new] = [&old, &new].map(|it| rig.place_of((it, Close)).unwrap());
        assert!(old < new);
    }
}

#[test]
fn a_flood_delays_no_read_and_a_write_only_for_the_connections_that_came_before_it() {
    let mut rig = Rig::new();
    let (mut caller, mut crowd) = (rig.accepted(), rig.crowd(300));
    send(&mut caller, false);
    rig.turn();
    assert!(rig.port.inputs.contains_key(&number_of(&caller)));
    crowd.extend(rig.crowd(300));
    rig.turn();
    assert!(rig.clients.listener.arrived() > rig.clients.listener.accepted());
    assert!(rig.place_of((&caller, Input)).is_some());
}

/// The newer write runs some turns before the full socket is read, and must count as later all the same.
#[test]
fn a_full_socket_behind_more_than_a_turn_reads_or_accepts_is_as_old_as_the_pause() {
    for (is_accepted, crowd) in [(true, 300), (false, 450)] {
        let mut rig = Rig::new();
        let mut callers = rig.crowd(crowd + 1);
        while is_accepted
            && (rig.clients.sockets.len() < crowd + 2 || rig.clients.crowded_turns > 0)
        {
            rig.turn();
        }
        rig.poll();
        callers.iter_mut().for_each(|it| send(it, false));
        let filled_at = clock::now();
        callers[crowd].write_all(&[0; FULL_BYTES]).unwrap();
        send(&mut callers[crowd], false);
        std::thread::sleep(2 * GRACE);
        let number = number_of(&callers[crowd]);
        rig.turn_until(|rig| rig.port.inputs.contains_key(&number));
        let since = rig.port.seen.get(&number);
        assert!(
            since.is_some_and(|&it| it < filled_at + GRACE),
            "{is_accepted}"
        );
    }
}

#[test]
fn so_is_one_that_is_read_straight_after_a_pause() {
    let mut rig = Rig::new();
    let mut caller = rig.accepted();
    let filled_at = clock::now();
    caller.write_all(&[0; FULL_BYTES]).unwrap();
    send(&mut caller, false);
    std::thread::sleep(2 * GRACE);
    let number = number_of(&caller);
    rig.turn_until(|rig| rig.port.inputs.contains_key(&number));
    let since = rig.port.seen.get(&number);
    assert!(since.is_some_and(|&it| it < filled_at + GRACE));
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

#[test]
fn a_close_that_a_read_finds_before_its_event_is_looked_at() {
    let mut rig = Rig::new();
    let caller = rig.accepted();
    rig.poll();
    let number = number_of(&caller);
    let (&ClientId(key), _) = rig.port.numbers.iter().find(|it| *it.1 == number).unwrap();
    // As after a read that has filled its buffer.
    rig.clients.sockets[key].readiness.readable = true;
    drop(caller);
    wait_until(|| has_hung_up(rig.clients.sockets[key].stream.socket.as_raw_fd()));
    rig.clients.hung_up.clear();
    rig.clients.to_read.clear();
    rig.clients.plan_read(key);
    rig.port.looks = 0;
    rig.receive();
    assert_eq!(rig.port.looks, 1);
}

/// The first connection stands for one whose handshake is over.
#[test]
fn a_storm_of_hellos_delays_neither_a_read_nor_a_write() {
    let mut rig = Rig::new();
    let mut caller = rig.accepted();
    let mut hello = Vec::new();
    rig.turn_on_tls().write_tls(&mut hello).unwrap();

    let mut storm = rig.crowd(300);
    storm
        .iter_mut()
        .for_each(|it| it.write_all(&hello).unwrap());
    rig.turn();
    send(&mut caller, false);
    rig.turn();
    assert!(rig.place_of((&caller, Input)).is_some());
    rig.turn_until(|_| storm.iter().all(|it| unread_bytes(it.as_raw_fd()) > 0));
}

#[test]
fn connections_without_a_login_make_room_for_a_user_and_push_out_none() {
    let mut rig = Rig::new();
    (rig.port.has_users, rig.clients.sockets_max) = (true, 4);
    let mut callers = Vec::new();
    // The rig's own first connection is the fourth.
    for _ in 0..3 {
        callers.extend(rig.crowd(10));
        let mut user = rig.connect();
        send(&mut user, false);
        rig.turn_until(|rig| rig.clients.listener.accepted() == rig.clients.listener.arrived());
        assert!(rig.port.inputs.contains_key(&number_of(&user)));
        callers.push(user);
    }
    callers.extend(rig.crowd(10));
    rig.turn_until(|rig| rig.clients.listener.accepted() == rig.clients.listener.arrived());
    let is_user = |&key: &usize| {
        rig.clients.sockets.get(key).is_some() && !rig.port.awaits_login(ClientId(key))
    };
    assert_eq!((0..100).filter(is_user).count(), 4);
}

#[test]
fn a_reset_is_told_although_the_client_had_hung_up_before() {
    let mut rig = Rig::new();
    let mut caller = rig.accepted();
    let number = number_of(&caller);
    send(&mut caller, false);
    caller.shutdown(Shutdown::Write).unwrap();
    rig.turn_until(|rig| rig.port.closes.contains_key(&number));
    rig.port.resets = Some(0);
    (socket2::SockRef::from(&caller).set_linger(Some(Duration::ZERO))).unwrap();
    drop(caller);
    rig.turn_until(|rig| rig.port.resets > Some(0));
}

#[test]
fn a_crowd_that_closes_together_is_told_in_slices_and_before_a_later_write() {
    for count in [400, 4000] {
        let mut rig = Rig::new();
        let (mut new, mut crowd) = (rig.accepted(), Vec::new());
        // The rig's own first client must not count among the crowd.
        rig.turn_until(|rig| rig.port.closes.len() == 1);
        while crowd.len() < count {
            crowd.extend(rig.crowd(100));
            rig.turn_until(|rig| rig.clients.sockets.len() >= crowd.len() + 2);
        }
        (crowd.iter()).for_each(|it| it.shutdown(Shutdown::Write).unwrap());
        wait_until(|| (crowd.iter()).all(|it| tcp_info(it.as_raw_fd()).packets_under_way == 0));
        let (closed_at, earlier_looks) = (clock::now(), rig.port.looks);
        (0..3).for_each(|_| rig.poll());
        send(&mut new, false);
        rig.clients.find_hang_ups(clock::now(), &mut rig.port);
        rig.clients.tell_of_poll(&mut rig.port);
        assert_eq!(rig.port.looks - earlier_looks, HANG_UPS_PER_TURN_MAX);
        assert!(rig.port.polled_at < closed_at && rig.port.told_until < closed_at);
        assert!(rig.port.noticed_after < closed_at);
        rig.turn_until(|rig| rig.place_of((&new, Input)).is_some());
        assert!(
            crowd
                .iter()
                .all(|it| rig.port.closes.contains_key(&number_of(it)))
        );
    }
}

#[test]
fn a_connection_that_is_reset_before_it_is_accepted_is_read() {
    let mut rig = Rig::new();
    (rig.port.resets, rig.port.runs_after_reset) = (Some(0), true);
    let mut caller = rig.connect();
    let number = number_of(&caller);
    send(&mut caller, false);
    (socket2::SockRef::from(&caller).set_linger(Some(Duration::ZERO))).unwrap();
    drop(caller);
    rig.turn();
    assert!(rig.port.inputs.contains_key(&number));
}

/// The socket stays open throughout.
#[test]
fn no_poll_vouches_for_a_client_whose_goodbye_is_unread_and_its_read_tells_of_the_close() {
    let mut rig = Rig::new();
    let (mut session, mut caller) = (rig.turn_on_tls(), rig.accepted());
    caller.set_nonblocking(true).unwrap();
    rig.turn_until(|rig| {
        drop(session.complete_io(&mut caller));
        rig.clients.strangers.is_empty()
    });
    session.writer().write_all(b"SET").unwrap();
    session.send_close_notify();
    session.write_tls(&mut caller).unwrap();
    wait_until(|| tcp_info(caller.as_raw_fd()).packets_under_way == 0);
    let (closed_at, number) = (clock::now(), number_of(&caller));
    for _ in 0..3 {
        rig.poll();
        rig.clients.tell_of_poll(&mut rig.port);
    }
    assert!(rig.port.polled_at <= closed_at);
    rig.receive();
    assert!(rig.port.inputs.contains_key(&number));
    assert!(rig.port.closes[&number] <= closed_at);
}
