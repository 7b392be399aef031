//! Expected failures, against the scripted cluster.

use crate::doubts::{HANG_UP, Rig, TIMEOUT};
use crate::giving_up::await_clients;
use crate::late::{NEW, PATIENCE};
use crate::rig::{self, sleep};
use crate::yielding::send_and_close;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// Its first attempt gets no answer and has not run, and every later one finds no memory. Without a client's
/// own `ONCE`, the proxy has that settled, and answers `-OOM`.
#[test]
#[should_panic(expected = "the write was not settled")]
fn known_bug_a_write_across_slots_within_its_own_once_stays_in_doubt_on_full_memory() {
    let rig = Rig::new(TIMEOUT, |request, earlier| {
        match earlier.iter().any(|it| it.contains("MSET")) {
            _ if request.starts_with("SETTLE") => "*0",
            false => HANG_UP,
            true => "-OOM full",
        }
        .into()
    });
    let sent_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let reply = (rig.connect()).ask(&format!("ONCE me 1 0 {sent_ms} MSET a 1 b 2"), 1);
    assert!(reply == "-OOM full", "the write was not settled: {reply}");
}

/// Its first reading of the cluster's time moves all earlier dates forward by that pause.
#[test]
#[should_panic(expected = "an older value has come back")]
fn known_bug_a_proxy_that_hides_a_pause_before_it_first_has_the_time_dates_writes_too_late() {
    let first = rig::Rig::real(|_| {}, |_| None);
    first.nodes.are_in_doubt.store(true, SeqCst);
    let rig = first.other_proxy();
    send_and_close(rig.connect(), "SET k old");
    sleep(PATIENCE / 10);
    rig.hide_pause(|| {
        assert_eq!(rig.nodes.port.ask("SET k new"), "+OK");
        sleep(PATIENCE);
    });
    first.nodes.are_in_doubt.store(false, SeqCst);
    assert!(await_clients(&rig, 0, 60));
    assert!(
        rig.connect().ask("GET k", 1) == NEW,
        "an older value has come back"
    );
}

/// The sessions take a quarter of the memory. Six proxies renew each once, with two seconds between them.
#[test]
#[should_panic(expected = "saved replies have filled the memory")]
fn known_bug_saved_replies_fill_a_cluster_that_has_little_data() {
    let refusals = |renewal: &str, replies| {
        let (first, value) = (rig::Rig::real(|_| {}, |_| None), "v".repeat(4000));
        first.nodes.port.bytes_max.set(4 * 20 * 4000).unwrap();
        let keys = Vec::from_iter((0..20).map(|it| format!("session:{it}")));
        let mut loader = first.connect();
        for key in &keys {
            assert_eq!(loader.ask(&format!("SET {key} {value} EX 3600"), 1), "+OK");
        }
        let (proxies, mut answers) = ([(); 6].map(|()| first.other_proxy()), String::new());
        for mut reader in proxies.iter().map(rig::Rig::connect) {
            (keys.iter()).for_each(|it| answers += &reader.ask(&renewal.replace('@', it), replies));
            sleep(Duration::from_secs(2));
        }
        answers += &loader.ask(&format!("SET new {value}"), 1);
        answers.matches("-OOM").count()
    };
    assert_eq!(refusals("GET @;EXPIRE @ 3600", 2), 0);
    let refusals = refusals("GETEX @ EX 3600", 1);
    assert!(
        refusals == 0,
        "saved replies have filled the memory: {refusals} got -OOM"
    );
}
