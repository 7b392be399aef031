//! Clients that hang up, and then write newer values over another connection.

use crate::rig::Rig;
use scatterback_proxy::Config;
use std::net::Shutdown;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Far longer than the wait after which the proxy takes a close for giving up.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node that refuses all requests with `slow` in them, until the flag is set.
fn with_outage() -> (Rig, Arc<AtomicBool>) {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let patient = |it: &mut Config| it.timeout *= 10;
    let rig = Rig::with(1, patient, move |it| {
        let is_slow = it.command.contains("slow") || it.command.contains("FLUSHALL");
        (is_slow && !is_ready.load(SeqCst)).then(|| "-TRYAGAIN later".into())
    });
    (rig, is_over)
}

/// Returns whether the proxy has got down to so many clients within so many seconds.
pub fn await_clients(rig: &Rig, count: usize, seconds: u64) -> bool {
    let began = Instant::now();
    while rig.stats().clients > count && began.elapsed().as_secs() < seconds {
        sleep(Duration::from_millis(1));
    }
    rig.stats().clients <= count
}

/// How many requests with this text the node gets after an outage during which their client gave up.
fn requests_after_giving_up(commands: &str, text: &str) -> usize {
    let (rig, is_over) = with_outage();
    let mut client = rig.connect();
    client.ask(commands, 0);
    rig.await_request(if text == "old" { "slow" } else { text }, 20);
    sleep(PATIENCE);
    drop(client);
    await_clients(&rig, 0, 4);
    // An attempt may still be on its way to the node.
    sleep(PATIENCE / 2);
    let before = rig.seen(text).len();
    is_over.store(true, SeqCst);
    assert!(await_clients(&rig, 0, 60));
    rig.seen(text).len() - before
}

#[test]
fn a_client_can_give_up_during_a_command_that_runs_alone() {
    for (commands, write) in [
        ("WATCH slow;MULTI;SET slow old;EXEC", "old"),
        ("KEYS slow;SET a old", "old"),
        ("EVAL old 0 slow", "old"),
        ("FLUSHALL", "FLUSHALL"),
    ] {
        assert_eq!(requests_after_giving_up(commands, write), 0, "{commands}");
    }
}

#[test]
fn no_write_overtakes_those_of_a_client_that_hung_up_too_soon_to_have_given_up() {
    for newer in ["SET k new", "MULTI;SET k new;EXEC"] {
        let barrier = Arc::new(Barrier::new(2));
        let passed = barrier.clone();
        let rig = Rig::new(1, move |it| {
            (it.command == "GET k").then(|| {
                passed.wait();
                "$-1".into()
            })
        });
        let mut last = rig.connect();
        for commands in ["GET k;SET k old", "SET k retried"] {
            let mut client = rig.connect();
            client.ask("PING", 1);
            client.ask(commands, 0);
            // The proxy has seen what came before by the time that it answers.
            last.ask("SET other 1", 1);
            sleep(Duration::from_millis(30));
            drop(client);
            last.ask("SET other 1", 1);
        }
        last.ask(newer, 0);
        sleep(Duration::from_millis(100));
        barrier.wait();
        rig.await_request("new", 0);
        assert!(await_clients(&rig, 1, 60));
        let last = rig.seen("SET k").pop().unwrap().command;
        assert!(last.contains("new"), "{last}");
        assert!(rig.seen("retried").is_empty(), "no chain is formed");
    }
}

#[test]
fn a_pipelined_script_that_has_not_run_stops_when_its_client_has_given_up() {
    let commands = "SET slow 1;EVAL slow 1 k old";
    assert_eq!(requests_after_giving_up(commands, "old"), 0);
}

#[test]
fn a_split_mset_stops_when_its_client_has_given_up() {
    assert_eq!(requests_after_giving_up("MSET slow old a 1", "old"), 0);
}

#[test]
#[should_panic(expected = "a part was sent again")]
fn known_bug_a_split_transaction_goes_on_after_its_client_has_given_up() {
    let count = requests_after_giving_up("MULTI;SET slow old;SET a 1;EXEC", "old");
    assert!(count == 0, "a part was sent again");
}

#[test]
fn a_client_that_shuts_down_only_its_sending_side_during_an_outage_gets_every_reply() {
    let deep = ["SET slow 1"; 3000].join(";");
    for (commands, count) in [("SET slow 1", 1), ("EVAL slow 0", 1), (&deep, 3000)] {
        let (rig, is_over) = with_outage();
        let mut client = rig.connect();
        client.ask(commands, 0);
        rig.await_request("slow", 0);
        sleep(PATIENCE * 3 / 2);
        client.0.shutdown(Shutdown::Write).unwrap();
        sleep(PATIENCE / 2);
        is_over.store(true, SeqCst);
        let replies = client.read(count);
        let refusal = replies.split(' ').find(|it| !matches!(*it, "+OK" | ":1"));
        assert_eq!(refusal, None, "{count}");
        assert!(client.is_closed_by_the_proxy());
    }
}

#[test]
fn nor_does_it_give_up_by_waiting_behind_another_such_client() {
    let (rig, is_over) = with_outage();
    let clients = [(); 3].map(|()| {
        let mut client = rig.connect();
        client.ask("SET slow 1", 0);
        sleep(PATIENCE / 10);
        client.0.shutdown(Shutdown::Write).unwrap();
        sleep(PATIENCE / 10);
        client
    });
    is_over.store(true, SeqCst);
    assert_eq!(clients.map(|mut it| it.read(1)), ["+OK"; 3]);
}

#[test]
fn a_client_that_wants_no_replies_loses_no_write_by_closing_during_an_outage() {
    let deep = ["SET slow 1"; 3000].join(";");
    for first in ["SET slow 1", "EVAL slow 0", &deep] {
        let commands = format!("CLIENT REPLY OFF;{first};SET slow old");
        let (rig, is_over) = with_outage();
        let mut client = rig.connect();
        client.ask(&commands, 0);
        rig.await_request("slow", 0);
        sleep(PATIENCE * 3 / 2);
        drop(client);
        sleep(PATIENCE / 2);
        is_over.store(true, SeqCst);
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.seen("old").len(), 1);
    }
}

#[test]
fn a_script_that_has_run_publishes_although_its_client_has_given_up() {
    let barrier = Arc::new(Barrier::new(2));
    let passed = barrier.clone();
    let rig = Rig::new(2, move |it| {
        if it.command.ends_with(",PUBSUB WITHHOLD,EXEC") {
            return Some("*2\r\n:1\r\n*1\r\n*3\r\n+PUBLISH\r\n+news\r\n+1".into());
        }
        (it.command.starts_with("GET") && it.repeats == 0).then(|| {
            passed.wait();
            "$-1".into()
        })
    });
    let mut client = rig.connect();
    let (read, written) = (rig.name_at(0), rig.name_at(1));
    client.ask(&format!("GET {read};EVAL concealed 1 {written}"), 0);
    rig.await_request("concealed", 0);
    sleep(PATIENCE);
    drop(client);
    sleep(PATIENCE / 2);
    barrier.wait();
    assert!(await_clients(&rig, 0, 60));
    assert_eq!(rig.seen("PUBLISH news").len(), 1);
}
