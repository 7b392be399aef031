//! Clients that close their connections, or only their sending side, while requests are under way.

use crate::fixture::Fixture;
use crate::harness::eventually;
use crate::secure::Secured;
use redis::cmd;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use scatterback::local::{Cluster, Credentials, Settings};
use socket2::SockRef;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

/// The long timeout keeps a busy machine from moving the slot.
fn start() -> (Fixture, String, TcpStream) {
    let fixture = Fixture::start_keeping_timeout(Settings {
        rebalance: false,
        failure_timeout: Duration::from_secs(10),
        ..Settings::default()
    });
    let owner = fixture.owner("node-0", "{x}");
    let node = fixture
        .cluster
        .nodes()
        .iter()
        .position(|it| it.name == owner);
    let socket = TcpStream::connect(fixture.cluster.client_addrs()[node.unwrap()]).unwrap();
    socket
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    (fixture, owner, socket)
}

#[test]
fn a_client_that_shuts_down_its_sending_side_gets_all_its_replies() {
    let (_fixture, _, mut socket) = start();
    // The close leaves with the requests. A node that is held up between the two counts that as a wait.
    SockRef::from(&socket).set_tcp_cork(true).unwrap();
    socket.write_all(&b"INCR {x}n\r\n".repeat(1000)).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let expected: String = (1..=1000).map(|count| format!(":{count}\r\n")).collect();
    assert_eq!(io::read_to_string(socket).unwrap(), expected);
}

#[test]
fn nothing_is_popped_for_a_client_that_left_with_a_long_pipeline_behind_its_pop() {
    let (fixture, owner, mut socket) = start();
    let await_blocked = |count: usize| {
        eventually("the count of blocked clients is right", || {
            let info: String = fixture.ask(&owner, cmd("INFO").arg("clients")).unwrap();
            let is_right = info.contains(&format!("blocked_clients:{count}\r"));
            is_right.then_some(()).ok_or(info)
        })
    };
    socket.write_all(b"BLPOP {x}jobs 0\r\n").unwrap();
    await_blocked(1);
    socket.write_all(&b"PING\r\n".repeat(40_000)).unwrap();
    drop(socket);
    await_blocked(0);
    let ask = |name, args: &[&str]| fixture.ask::<u64>(&owner, cmd(name).arg(args)).unwrap();
    assert_eq!(
        [ask("RPUSH", &["{x}jobs", "a"]), ask("LLEN", &["{x}jobs"])],
        [1, 1]
    );
}

/// A node runs 4,096 writes of a connection before it waits for their backups. The others are more
/// than it reads ahead.
#[test]
fn a_client_whose_close_is_behind_unread_requests_loses_no_write_to_a_key_of_its_own() {
    let (fixture, owner, mut socket) = start();
    let nodes = fixture.cluster.nodes().iter().map(|it| it.name.as_str());
    let others: Vec<_> = nodes.filter(|&it| it != owner).collect();
    (others.iter()).for_each(|it| fixture.cluster.pause(it).unwrap());
    for calls in ["incr:calls=2048,", "incr:calls=4096,"] {
        socket.write_all(&b"INCR {x}n\r\n".repeat(2048)).unwrap();
        eventually("the node waits for its backups", || {
            let info: String = (fixture.ask(&owner, cmd("INFO").arg("commandstats"))).unwrap();
            info.contains(calls).then_some(()).ok_or(info)
        });
    }
    (socket.write_all(&b"INCR {x}n\r\n".repeat(10_500 - 4096))).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    socket.shutdown(Shutdown::Write).unwrap();
    (others.iter()).for_each(|it| fixture.cluster.resume(it).unwrap());
    let replies = io::read_to_string(socket).unwrap();
    assert!(replies == String::from_iter((1..=10_500).map(|it| format!(":{it}\r\n"))));
}

/// Its replies are more than the sockets take, but fewer than the node keeps for it.
#[test]
fn a_client_that_writes_all_before_it_reads_gets_through_a_stall() {
    let (fixture, owner, mut socket) = start();
    let set = cmd("SET").arg("{x}k").arg(vec![0u8; 1000]).clone();
    fixture.ask::<()>(&owner, &set).unwrap();
    let nodes = fixture.cluster.nodes().iter().map(|it| it.name.as_str());
    let others: Vec<_> = nodes.filter(|&it| it != owner).collect();
    let await_calls = |text: &str| {
        eventually(text, || {
            let info: String = (fixture.ask(&owner, cmd("INFO").arg("commandstats"))).unwrap();
            info.contains(text).then_some(()).ok_or(info)
        })
    };
    socket
        .write_all(&b"GETRANGE {x}k 0 -1\r\n".repeat(7000))
        .unwrap();
    await_calls("getrange:calls=7000,");
    (others.iter()).for_each(|it| fixture.cluster.pause(it).unwrap());
    socket.write_all(&b"INCR {x}n\r\n".repeat(10_500)).unwrap();
    await_calls("incr:calls=4096,");
    std::thread::sleep(Duration::from_millis(1200));
    (others.iter()).for_each(|it| fixture.cluster.resume(it).unwrap());
    await_calls("incr:calls=10500,");
}

/// A pause ends well within the lease. Nothing is sent before every thread of the node has stopped.
pub fn while_paused(cluster: &Cluster, node: &str, during: impl FnOnce()) {
    cluster.pause(node).unwrap();
    let tasks = format!("/proc/{}/task", cluster.pid_of(node).unwrap().as_raw_pid());
    eventually("the node has stopped", || {
        std::fs::read_dir(&tasks).unwrap().try_for_each(|task| {
            let stat = std::fs::read_to_string(task.unwrap().path().join("stat"));
            let stat = stat.unwrap_or_default();
            stat.contains(") T ").then_some(()).ok_or(stat)
        })
    });
    during();
    cluster.resume(node).unwrap();
}

fn wait_for_a_reply() {
    std::thread::sleep(Duration::from_millis(300));
}

fn ping(socket: &mut (impl Read + Write)) {
    socket.write_all(b"PING\r\n").unwrap();
    socket.read_exact(&mut [0; 7]).unwrap();
}

#[test]
fn no_write_runs_if_its_client_gave_up_while_the_node_was_paused() {
    let (fixture, owner, mut socket) = start();
    let mut next = TcpStream::connect(socket.peer_addr().unwrap()).unwrap();
    ping(&mut next);
    ping(&mut socket);
    while_paused(&fixture.cluster, &owner, || {
        (socket.write_all(&b"SET {x}k old\r\n".repeat(2000))).unwrap();
        wait_for_a_reply();
        // A process that another test is starting may hold a copy of the socket, and delay its close.
        socket.shutdown(Shutdown::Write).unwrap();
        drop(socket);
        next.write_all(b"SET {x}k new\r\n").unwrap();
    });
    next.read_exact(&mut [0; 5]).unwrap();
    eventually("the closed connection has ended", || {
        let list: String = fixture.ask(&owner, cmd("CLIENT").arg("LIST")).unwrap();
        (list.lines().count() == 2).then_some(()).ok_or(list)
    });
    let value: String = fixture.ask(&owner, cmd("GET").arg("{x}k")).unwrap();
    assert_eq!(value, "new");
}

/// Reading many replies late makes the client's kernel send a packet, long after the close.
#[test]
fn a_client_that_ends_its_input_at_once_is_served_after_a_pause() {
    let (fixture, owner, first) = start();
    let set = cmd("SET").arg("{x}k").arg(vec![0u8; 991]).clone();
    fixture.ask::<()>(&owner, &set).unwrap();
    for unread in [0, 60, 100, 200] {
        let mut socket = TcpStream::connect(first.peer_addr().unwrap()).unwrap();
        (socket.write_all(&b"GET {x}k\r\n".repeat(unread))).unwrap();
        socket
            .set_read_timeout(first.read_timeout().unwrap())
            .unwrap();
        let mut earlier = vec![0; unread * 999];
        let arrived_bytes = earlier.len().min(50_000);
        while unread > 0 && socket.peek(&mut earlier).unwrap() < arrived_bytes {}
        wait_for_a_reply();
        let mut read_bytes = 0;
        while_paused(&fixture.cluster, &owner, || {
            // The close leaves with the last request, however busy this machine is.
            SockRef::from(&socket).set_tcp_cork(true).unwrap();
            let request = format!("INCR {{x}}n{unread}\r\n");
            socket.write_all(request.repeat(100).as_bytes()).unwrap();
            socket.shutdown(Shutdown::Write).unwrap();
            wait_for_a_reply();
            if unread > 0 {
                read_bytes = socket.read(&mut earlier).unwrap();
            }
        });
        socket.read_exact(&mut earlier[read_bytes..]).unwrap();
        let expected: String = (1..=100).map(|count| format!(":{count}\r\n")).collect();
        assert_eq!(io::read_to_string(socket).unwrap(), expected, "{unread}");
    }
}

/// Waits until the node has no other clients than this one, and returns the key's value.
fn value_once_alone(next: &mut (impl Read + Write), key: &str) -> String {
    let mut ask = |request: &str| {
        next.write_all(format!("{request}\r\n").as_bytes()).unwrap();
        let value = redis::Parser::new().parse_value(&mut *next).unwrap();
        redis::from_redis_value::<String>(value).unwrap()
    };
    eventually("the closed connection has ended", || {
        let list = ask("CLIENT LIST");
        (!list.contains("name=gone")).then_some(()).ok_or(list)
    });
    ask(&format!("GET {key}"))
}

fn name_as_gone(socket: &mut (impl Read + Write)) {
    socket.write_all(b"CLIENT SETNAME gone\r\n").unwrap();
    socket.read_exact(&mut [0; 5]).unwrap();
}

#[test]
fn a_newer_value_stays_if_a_close_is_behind_more_requests_than_a_paused_nodes_socket_holds() {
    let (fixture, owner, mut socket) = start();
    let mut next = TcpStream::connect(socket.peer_addr().unwrap()).unwrap();
    ping(&mut next);
    name_as_gone(&mut socket);
    while_paused(&fixture.cluster, &owner, || {
        socket.set_nonblocking(true).unwrap();
        let requests = b"SET {x}k old\r\n".repeat(1000);
        while socket.write_all(&requests).is_ok() {}
        wait_for_a_reply();
        drop(socket);
        next.write_all(b"SET {x}k new\r\n").unwrap();
    });
    next.read_exact(&mut [0; 5]).unwrap();
    assert_eq!(value_once_alone(&mut next, "{x}k"), "new");
}

#[test]
fn a_loader_that_has_filled_a_paused_nodes_socket_loses_no_write() {
    let (fixture, owner, mut socket) = start();
    ping(&mut socket);
    SockRef::from(&socket)
        .set_send_buffer_size(200_000)
        .unwrap();
    while_paused(&fixture.cluster, &owner, || {
        let request = format!("INCR {{x}}n{:154}\r\n", "");
        socket.write_all(request.repeat(1000).as_bytes()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        wait_for_a_reply();
    });
    let expected: String = (1..=1000).map(|count| format!(":{count}\r\n")).collect();
    assert!(io::read_to_string(socket).unwrap() == expected);
}

/// The node cannot tell how long these clients waited. One of them is not even accepted yet.
#[test]
fn a_newer_value_stays_if_a_client_closes_at_once_at_a_paused_node() {
    let (fixture, owner, mut next) = start();
    let addr = next.peer_addr().unwrap();
    for is_new in [false, true] {
        let mut socket = (!is_new).then(|| TcpStream::connect(addr).unwrap());
        socket.iter_mut().for_each(name_as_gone);
        ping(&mut next);
        while_paused(&fixture.cluster, &owner, || {
            let mut socket = socket
                .take()
                .unwrap_or_else(|| TcpStream::connect(addr).unwrap());
            socket.write_all(b"CLIENT SETNAME gone\r\n").unwrap();
            (socket.write_all(&b"SET {x}k old\r\n".repeat(2000))).unwrap();
            socket.shutdown(Shutdown::Write).unwrap();
            next.write_all(b"SET {x}k new\r\n").unwrap();
            // Without a reset, nothing but the order protects the value.
            std::thread::spawn(move || io::read_to_string(socket));
        });
        next.read_exact(&mut [0; 5]).unwrap();
        assert_eq!(value_once_alone(&mut next, "{x}k"), "new", "{is_new}");
    }
}

#[test]
fn a_newer_value_stays_if_a_paused_node_finds_the_farewell_of_tls_with_the_close() {
    let secured = Secured::new(Settings {
        auth: false,
        failure_timeout: Duration::from_secs(10),
        ..Secured::settings()
    });
    let (cluster, addr) = (&secured.cluster, secured.set("k", "first"));
    let node = cluster.client_addrs().iter().position(|&it| it == addr);
    let authority = CertificateDer::from_pem_file(Credentials(cluster.dir()).client_authority());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(authority.unwrap()).unwrap();
    let config = rustls::ClientConfig::builder_with_provider(scatterback_runtime::tls::provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let config = std::sync::Arc::new(config);
    let [mut stream, mut next] = [(); 2].map(|()| {
        let session = rustls::ClientConnection::new(config.clone(), addr.ip().into());
        rustls::StreamOwned::new(session.unwrap(), TcpStream::connect(addr).unwrap())
    });
    ping(&mut next);
    name_as_gone(&mut stream);
    while_paused(cluster, &cluster.nodes()[node.unwrap()].name, || {
        stream.write_all(&b"SET k old\r\n".repeat(2000)).unwrap();
        wait_for_a_reply();
        SockRef::from(&stream.sock).set_tcp_cork(true).unwrap();
        stream.conn.send_close_notify();
        stream.flush().unwrap();
        stream.sock.shutdown(Shutdown::Write).unwrap();
        next.write_all(b"SET k new\r\n").unwrap();
    });
    next.read_exact(&mut [0; 5]).unwrap();
    assert_eq!(value_once_alone(&mut next, "k"), "new");
}

/// The client of `old` writes and hangs up, and then does the same over `new`. Returns the value that stays.
fn value_after_two_hang_ups(is_old_accepted: bool) -> String {
    let (fixture, owner, mut new) = start();
    let addr = new.peer_addr().unwrap();
    let connect = || TcpStream::connect(addr).unwrap();
    let mut old = is_old_accepted.then(connect);
    old.iter_mut().for_each(ping);
    ping(&mut new);
    while_paused(&fixture.cluster, &owner, || {
        // This makes `new` the first socket with an event.
        new.write_all(b"PING\r\n").unwrap();
        let old = old.get_or_insert_with(connect);
        for (socket, request) in [(old, "SET {x}k old\r\n"), (&mut new, "SET {x}k new\r\n")] {
            // The close leaves with the request, however busy this machine is.
            SockRef::from(&*socket).set_tcp_cork(true).unwrap();
            socket.write_all(request.as_bytes()).unwrap();
            socket.shutdown(Shutdown::Write).unwrap();
            wait_for_a_reply();
        }
    });
    assert_eq!(io::read_to_string(new).unwrap(), "+PONG\r\n+OK\r\n");
    assert_eq!(io::read_to_string(old.unwrap()).unwrap(), "+OK\r\n");
    fixture.ask(&owner, cmd("GET").arg("{x}k")).unwrap()
}

#[test]
fn clients_that_hang_up_during_one_pause_write_in_the_order_of_their_closes() {
    assert_eq!(value_after_two_hang_ups(true), "new");
}

#[test]
fn so_they_do_if_the_first_was_not_yet_accepted() {
    assert_eq!(value_after_two_hang_ups(false), "new");
}

#[test]
fn a_client_that_closes_without_reading_has_all_of_its_pipeline_run() {
    let (fixture, owner, mut socket) = start();
    SockRef::from(&socket).set_tcp_cork(true).unwrap();
    let requests = "PING\r\n".repeat(3000) + "INCR {x}n\r\n";
    while_paused(&fixture.cluster, &owner, || {
        socket.write_all(requests.as_bytes()).unwrap();
        drop(socket);
    });
    eventually("the last request has run", || {
        let count = fixture.ask::<Option<u64>>(&owner, cmd("GET").arg("{x}n"));
        count.unwrap().ok_or("it has not")
    });
}
