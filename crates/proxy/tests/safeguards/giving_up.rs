//! Clients that hang up, and then write newer values over another connection.

use crate::rig::Rig;
use scatterback_proxy::Config;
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
fn await_clients(rig: &Rig, count: usize, seconds: u64) -> bool {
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
fn a_split_mset_stops_when_its_client_has_given_up() {
    assert_eq!(requests_after_giving_up("MSET slow old a 1", "old"), 0);
}

#[test]
#[should_panic(expected = "a part was sent again")]
fn known_bug_a_split_transaction_goes_on_after_its_client_has_given_up() {
    let count = requests_after_giving_up("MULTI;SET slow old;SET a 1;EXEC", "old");
    assert!(count == 0, "a part was sent again");
}
