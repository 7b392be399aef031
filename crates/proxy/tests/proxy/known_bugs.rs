//! Expected failures, against the scripted cluster.

use crate::doubts::{HANG_UP, Rig, TIMEOUT};
use crate::giving_up::await_clients;
use crate::late::{NEW, PATIENCE};
use crate::rig::{self, sleep};
use crate::yielding::send_and_close;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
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

/// The nodes have the message when they answer its publisher, and it is still on its way to the subscriber's proxy.
#[test]
#[should_panic(expected = "the message is dropped")]
fn known_bug_unsubscribe_drops_a_confirmed_message_that_is_on_its_way() {
    let rig = rig::Rig::new(1, |_| None);
    let mut subscriber = rig.connect();
    subscriber.ask("SUBSCRIBE news", 1);
    let feed = rig.await_request("subscribe news", 0);
    let message = b">3\r\n+message\r\n+news\r\n+hello\r\n";
    feed.write(&message[..10]);
    subscriber.ask("UNSUBSCRIBE", 0);
    sleep(Duration::from_millis(10));
    feed.write(&message[10..]);
    assert!(
        subscriber.read(1).contains("hello"),
        "the message is dropped"
    );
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

/// The key `own1` is locked for long, so every request that needs it is refused.
#[test]
#[should_panic(expected = "the second worker has timed out beside its job")]
fn known_bug_a_ring_wakes_only_a_waiter_that_is_stuck() {
    // Workers on different threads stand in different lines.
    rig::SETTING.set(rig::Setting::Usual);
    let reply = |first_waits: bool| {
        let layout = rig::Layout {
            masters: 1,
            is_real: true,
            confines_scripts: true,
            ..Default::default()
        };
        let is_locked = Arc::new(AtomicBool::new(false));
        let lock = is_locked.clone();
        let script = move |it: &rig::Request| match &it.command {
            it if it.starts_with("CLIENT BELL") => Some("+OK".into()),
            it if it.starts_with("CLIENT") || !it.contains("own1") => None,
            _ => is_locked.load(SeqCst).then(|| "-TRYAGAIN later".into()),
        };
        let rig = rig::Rig::start(layout, |_| {}, script);
        let [mut first, mut second] = [(); 2].map(|()| rig.connect());
        if first_waits {
            first.ask("BZPOPMIN shared own1 0", 0);
        }
        sleep(Duration::from_millis(300));
        second.ask("BZPOPMIN shared own2 4", 0);
        sleep(Duration::from_millis(500));
        lock.store(true, SeqCst);
        assert_eq!(rig.nodes.port.ask("ZADD shared 1 job"), ":1");
        let bells = rig.seen("CLIENT BELL ON").into_iter();
        (bells.filter(|it| it.command.contains("shared")))
            .for_each(|it| it.write(b">2\r\n$4\r\nbell\r\n$6\r\nshared\r\n"));
        let reply = second.read(1);
        assert!(reply.contains("job") || rig.nodes.port.ask("ZCARD shared") == ":1");
        reply
    };
    assert!(reply(false).contains("job"));
    assert!(
        reply(true).contains("job"),
        "the second worker has timed out beside its job"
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
