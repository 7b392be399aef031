//! Clients that close their connections, or only their sending side, while requests are under way.

use crate::fixture::Fixture;
use crate::harness::eventually;
use redis::cmd;
use scatterback::local::Settings;
use std::io::{self, Write};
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
    socket.write_all(&b"INCR {x}n\r\n".repeat(1000)).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let expected: String = (1..=1000).map(|count| format!(":{count}\r\n")).collect();
    assert!(io::read_to_string(socket).unwrap() == expected);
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
fn no_write_runs_after_a_close_that_is_behind_unread_requests() {
    let (fixture, owner, mut socket) = start();
    let nodes = fixture.cluster.nodes().iter().map(|it| it.name.as_str());
    let others: Vec<_> = nodes.filter(|&it| it != owner).collect();
    (others.iter()).for_each(|it| fixture.cluster.pause(it).unwrap());
    socket.write_all(&b"INCR {x}n\r\n".repeat(10_500)).unwrap();
    eventually("the node waits for its backups", || {
        let info: String = (fixture.ask(&owner, cmd("INFO").arg("commandstats"))).unwrap();
        info.contains("incr:calls=4096,").then_some(()).ok_or(info)
    });
    std::thread::sleep(Duration::from_millis(200));
    socket.shutdown(Shutdown::Write).unwrap();
    (others.iter()).for_each(|it| fixture.cluster.resume(it).unwrap());
    let replies = io::read_to_string(socket).unwrap();
    assert_eq!(replies.matches("-TRYAGAIN").count(), 10_500 - 4096);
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
