//! How connections end. These nodes take no stamps, so a client that has given up is stopped outright.

use crate::giving_up::{await_clients, half_close};
use crate::rig::{Barrier, Instant, Rig, sleep, stay_silent};
use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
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

/// The proxy is stopped during the first of two `GET`s, which have these requests between them.
fn stop_during_pipeline(between: &str) {
    let (has_begun, is_stopping) = (Arc::new(Barrier::default()), Arc::new(Barrier::default()));
    let barriers = (has_begun.clone(), is_stopping.clone());
    let rig = Rig::new(1, move |it| {
        if it.command.starts_with("GET first") {
            barriers.0.wait();
            barriers.1.wait();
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
#[should_panic(expected = "a part is unanswered")]
fn known_bug_a_proxy_that_stops_cuts_a_pipeline_at_a_command_that_could_block() {
    stop_during_pipeline("XREAD STREAMS s 0;");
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

/// The client gives up while its first write is refused again and again, and then that ends.
/// Returns how many writes the node gets afterwards.
fn writes_after_giving_up(commands: &str) -> usize {
    let is_back = Arc::new(AtomicBool::new(false));
    let is_ready = is_back.clone();
    let rig = Rig::new(1, move |it| {
        (it.command.contains("old") && !is_ready.load(SeqCst)).then(|| "-TRYAGAIN later".into())
    });
    let mut client = rig.connect();
    client.ask(commands, 0);
    rig.await_request("old", 0);
    sleep(Duration::from_millis(500));
    drop(client);
    // The proxy forgets the client once it has given the requests up, or else at their timeout.
    await_clients(&rig, 0, 5);
    // It follows any attempt that is under way on the link.
    rig.connect().ask("SET k new", 0);
    rig.await_request("new", 0);
    sleep(Duration::from_millis(200));
    let before = rig.seen("old").len();
    is_back.store(true, SeqCst);
    sleep(Duration::from_secs(1));
    rig.seen("old").len() - before
}

#[test]
fn a_write_is_not_sent_again_once_its_client_has_given_up() {
    assert_eq!(writes_after_giving_up("SET k old;DEL k old"), 0);
}

#[test]
fn nor_is_a_transaction_or_what_waits_behind_it() {
    assert_eq!(
        writes_after_giving_up("MULTI;SET k old;EXEC;PUBLISH c old"),
        0
    );
}

#[test]
fn nor_is_a_script_without_keys() {
    assert_eq!(writes_after_giving_up("EVAL old 0"), 0);
}

#[test]
fn a_flush_is_stopped_once_its_client_has_given_up() {
    let rig = Rig::with(
        1,
        |it| it.timeout *= 10,
        |it| it.command.contains("FLUSHALL").then(|| stay_silent()),
    );
    let mut client = rig.connect();
    client.ask("FLUSHALL", 0);
    let flush = rig.await_request("FLUSHALL", 0);
    sleep(Duration::from_millis(500));
    drop(client);
    // After 5 s, the proxy would reset a silent link anyway.
    flush.socket.set_read_timeout(Duration::from_secs(4));
    let end = flush
        .socket
        .clone()
        .read(&mut [0])
        .map_err(|error| error.kind());
    assert_eq!(end, Err(ErrorKind::ConnectionReset));
}

/// It may have deleted some keys, so no error may say that it had no effect.
#[test]
fn a_flush_that_was_stopped_is_in_doubt() {
    let rig = Rig::with(
        1,
        |it| it.timeout *= 10,
        |it| it.command.contains("FLUSHALL").then(|| stay_silent()),
    );
    let mut client = rig.connect();
    client.ask("FLUSHALL", 0);
    rig.await_request("FLUSHALL", 0);
    sleep(Duration::from_millis(500));
    client.0.shutdown(Shutdown::Write);
    let reply = client.read(1);
    assert!(reply.starts_with("-INDOUBT"), "{reply}");
    assert!(reply.contains("its client has hung up"), "{reply}");
}

#[test]
fn nor_are_more_writes_than_the_proxy_reads_ahead() {
    assert_eq!(writes_after_giving_up(&["SET k old"; 3000].join(";")), 0);
}

/// A client sends more than the sockets take, and closes, while its first write is refused again and
/// again. Returns how many requests with this text the node gets once that has ended.
fn requests_after_hidden_close(text: &str, patience: Duration) -> usize {
    let is_back = Arc::new(AtomicBool::new(false));
    let is_ready = is_back.clone();
    let rig = Rig::with(
        1,
        |it| it.timeout *= 10,
        move |it| {
            (it.command.starts_with("SET") && !is_ready.load(SeqCst))
                .then(|| "-TRYAGAIN later".into())
        },
    );
    let mut client = rig.connect();
    client.ask("SET k first", 0);
    rig.await_request("first", 0);
    client.0.set_write_timeout(patience);
    while (client.0.write_all(&b"SET k later\r\n".repeat(10_000))).is_ok() {}
    drop(client);
    // A busy proxy has a turn between the steps.
    for _ in 0..5 {
        sleep(patience.min(Duration::from_millis(100)));
        rig.stats();
    }
    let before = rig.seen(text).len();
    is_back.store(true, SeqCst);
    let began = Instant::now();
    while rig.stats().clients > 0 {
        assert!(began.elapsed().as_secs() < 60);
        sleep(Duration::from_millis(10));
    }
    rig.seen(text).len() - before
}

#[test]
fn no_further_write_begins_if_the_close_is_still_on_the_clients_machine() {
    let count = requests_after_hidden_close("later", Duration::from_secs(2));
    assert_eq!(count, 0);
}

#[test]
fn nor_does_one_after_an_outage_of_less_than_a_second() {
    let count = requests_after_hidden_close("later", Duration::from_millis(80));
    assert_eq!(count, 0);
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
fn a_write_that_a_node_is_holding_is_withdrawn_once_its_client_has_given_up() {
    for commands in ["SET k old", "MULTI;SET k old;EXEC"] {
        let rig = Rig::new(1, |it| it.command.contains("old").then(|| stay_silent()));
        let mut client = rig.connect();
        client.ask(commands, 0);
        rig.await_request("old", 0);
        sleep(Duration::from_millis(500));
        drop(client);
        rig.await_request("CLIENT WITHDRAW", 0);
    }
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
