//! How connections end.

use crate::giving_up::{await_clients, half_close};
use crate::rig::{Barrier, Connection, Request, Rig, sleep, stay_silent};
use scatterback_spec::FLUSH_LEFT_KEYS;
use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

/// A node whose every `GETDEL` gets a value of this size.
fn with_values_of(bytes: usize) -> Rig {
    Rig::new(1, move |it| {
        (it.command.starts_with("GETDEL")).then(|| format!("${bytes}\r\n{}", "x".repeat(bytes)))
    })
}

#[test]
fn a_proxy_that_stops_delivers_its_replies_although_the_client_goes_on_sending() {
    // More than the client's socket takes, but not more than the proxy's.
    let rig = with_values_of(500_000);
    let (mut client, mut idle) = (rig.connect(), rig.connect());
    idle.ask("PING", 1);
    client.ask("GETDEL a", 0);
    client.peek();
    rig.stop();
    assert!(idle.is_closed_by_the_proxy());
    for _ in 0..5 {
        sleep(Duration::from_millis(20));
        let _ = client.0.write_all(b"PING\r\n");
    }
    assert!(client.read(1).len() > 500_000);
}

/// A library that meets a reset as it writes drops its unread replies, and sends their requests again.
fn write_before_reading(after_stop: Duration) {
    let rig = with_values_of(1);
    let mut client = rig.connect();
    client.ask("GETDEL a", 0);
    client.peek();
    rig.stop();
    sleep(after_stop);
    for _ in 0..5 {
        sleep(Duration::from_millis(100));
        client.0.write_all(b"PING\r\n").expect("it was reset");
    }
    assert_eq!(client.read(1), "$1 x");
}

#[test]
fn a_proxy_that_stops_resets_no_client_that_has_yet_to_read_its_replies() {
    write_before_reading(Duration::ZERO);
}

#[test]
#[should_panic(expected = "it was reset")]
fn known_bug_a_proxy_that_stops_resets_a_client_that_stands_still() {
    write_before_reading(Duration::from_secs(2));
}

#[test]
fn a_proxy_that_stops_waits_a_moment_for_the_rest_of_a_transaction() {
    let rig = Rig::real(|_| {}, |_| None);
    let (mut client, mut idle, mut slow) = (rig.connect(), rig.connect(), rig.connect());
    idle.ask("PING", 1);
    slow.ask("MULTI", 1);
    client.ask("MULTI;INCR n", 2);
    rig.stop();
    assert!(idle.is_closed_by_the_proxy());
    sleep(Duration::from_millis(100));
    assert_eq!(client.ask("INCR n", 1), "+QUEUED");
    assert_eq!(client.ask("EXEC", 1), "*2 :1 :2");
    assert!(client.is_closed_by_the_proxy() && slow.is_closed_by_the_proxy());
}

/// The proxy is stopped during the first of two `GET`s, which have these requests between them.
fn stop_during_pipeline(between: &str) {
    let (has_begun, is_stopping) = (Arc::new(Barrier::default()), Arc::new(Barrier::default()));
    let barriers = (has_begun.clone(), is_stopping.clone());
    let rig = Rig::new(1, move |it| {
        if it.command.starts_with("GET first") {
            barriers.0.wait();
            barriers.1.wait();
        }
        if it.command.contains("BLPOP q") {
            stay_silent();
        }
        it.command.starts_with("GET").then(|| "+there".into())
    });
    let (mut client, mut idle) = (rig.connect(), rig.connect());
    idle.ask("PING", 1);
    // Like a script, `WAIT` holds back what follows it.
    client.ask(&format!("GET first;WAIT 0 0;{between}GET last"), 0);
    has_begun.wait();
    rig.stop();
    assert!(idle.is_closed_by_the_proxy());
    is_stopping.wait();
    let mut replies = String::new();
    client.0.read_to_string(&mut replies).unwrap();
    let count = replies.matches("+there").count();
    assert_eq!(count, 2, "a part is unanswered: {replies}");
}

#[test]
fn a_proxy_that_stops_finishes_a_pipeline_that_it_has_read() {
    stop_during_pipeline("");
}

#[test]
fn so_it_does_if_that_has_a_command_that_could_block() {
    for command in [
        "XREAD STREAMS s 0;",
        "BLPOP q 0;",
        "BLPOP a b 0;",
        "BZPOPMIN a b 0;",
    ] {
        stop_during_pipeline(command);
    }
}

#[test]
fn a_proxy_that_stops_answers_a_client_that_writes_all_before_it_reads() {
    let rig = with_values_of(8 << 20);
    let (mut client, mut idle) = (rig.connect(), rig.connect());
    idle.ask("PING", 1);
    client.ask("GETDEL a", 0);
    client.peek();
    rig.stop();
    assert!(idle.is_closed_by_the_proxy());
    client.0.write_all(&b"PING\r\n".repeat(8 << 20)).unwrap();
    assert!(client.read(1).len() > 8 << 20);
}

/// The node says that the first attempt at a flush has left keys, and is silent on the second.
fn with_stuck_flush() -> (Rig, Connection, Request) {
    let attempts = AtomicUsize::new(0);
    let script = move |it: &Request| match it
        .command
        .contains("FLUSHALL")
        .then(|| attempts.fetch_add(1, SeqCst))?
    {
        1 => stay_silent(),
        _ => Some(format!("-{FLUSH_LEFT_KEYS}")),
    };
    let rig = Rig::with(1, |it| it.timeout *= 10, script);
    let mut client = rig.connect();
    client.ask("FLUSHALL", 0);
    let flush = rig.await_request("FLUSHALL", 1);
    sleep(Duration::from_millis(500));
    (rig, client, flush)
}

#[test]
fn a_flush_that_leaves_no_key_is_stopped_once_its_client_has_given_up() {
    let (_rig, client, mut flush) = with_stuck_flush();
    drop(client);
    // After 5 s, the proxy would reset a silent link anyway.
    flush.socket.set_read_timeout(Duration::from_secs(4));
    let end = flush.socket.read(&mut [0]).map_err(|error| error.kind());
    assert_eq!(end, Err(ErrorKind::ConnectionReset));
}

/// It may have deleted some keys, so no error may say that it had no effect.
#[test]
fn a_flush_that_has_left_keys_is_in_doubt() {
    let (_rig, mut client, _) = with_stuck_flush();
    client.0.shutdown(Shutdown::Write);
    let reply = client.read(1);
    assert!(reply.starts_with("-INDOUBT"), "{reply}");
    assert!(reply.contains("its client has hung up"), "{reply}");
}

#[test]
fn a_flush_that_is_held_up_leaves_a_newer_key_only_if_its_client_has_closed() {
    for (has_closed, expected) in [(true, "*2 $-1 $3 new"), (false, "*2 $-1 $-1")] {
        let rig = Rig::real(
            |_| {},
            |it| {
                (it.command.contains("FLUSHALL"))
                    .then(|| sleep(Duration::from_secs(1)))
                    .and(None)
            },
        );
        let (mut client, other) = (Some(rig.connect()), rig.other_proxy());
        client.as_mut().unwrap().ask("SET a 1;FLUSHALL", 1);
        sleep(Duration::from_millis(500));
        client.take_if(|_| has_closed);
        assert_eq!(other.connect().ask("SET k new", 1), "+OK");
        client
            .into_iter()
            .for_each(|mut it| assert_eq!(it.read(1), "+OK"));
        assert!(await_clients(&rig, 0, 20));
        assert_eq!(rig.connect().ask("MGET a k", 1), expected);
    }
}

#[test]
fn a_deep_pipeline_goes_on_after_a_long_silence() {
    let rig = Rig::new(1, |it| {
        if it.command == "SET k first" {
            sleep(Duration::from_millis(1300));
        }
        None
    });
    let mut client = rig.connect();
    client.ask("SET k first", 0);
    rig.await_request("first", 0);
    let replies = client.ask(&["SET k later"; 2000].join(";"), 2001);
    assert!(!replies.contains('-'), "{replies}");
}

#[test]
fn a_client_that_shuts_down_its_sending_side_at_once_rides_out_a_fault() {
    let rig = Rig::new(1, |it| {
        let is_refused = it.command.starts_with("SET") && it.repeats < 2;
        is_refused.then(|| {
            sleep(Duration::from_millis(300));
            "-TRYAGAIN later".into()
        })
    });
    assert_eq!(half_close(rig.connect(), "SET k 1").read(1), "+OK");
}

/// After a plain close, a node would still run what it had received.
#[test]
fn a_link_that_is_given_up_is_reset() {
    let rig = Rig::new(2, |it| {
        (it.node == 0 && it.command.starts_with("SET")).then(|| stay_silent())
    });
    let mut client = rig.connect();
    client.ask(&format!("SET {} 1", rig.name_at(0)), 0);
    let lost = rig.await_request("SET", 0);
    rig.declare_dead(0);
    assert_eq!(client.read(1), "+OK");
    let end = lost
        .socket
        .clone()
        .read(&mut [0])
        .map_err(|error| error.kind());
    assert_eq!(end, Err(ErrorKind::ConnectionReset));
}
