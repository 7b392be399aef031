//! Clients that hang up, and then write newer values over another connection. A real client port runs the
//! writes, so these tests look at what the keys hold.

use crate::giving_up::{await_clients, half_close};
use crate::rig::{Connection, Rig, for_each, sleep, spawn};
use scatterback_proxy::Config;
use std::io::Write;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Far longer than the wait after which a close counts as giving up.
pub const PATIENCE: Duration = Duration::from_millis(200);
pub const NEW: &str = "$3 new";

/// A node that holds back the requests with `old` in them, until its fault ends. Those that end in `slow` take a while.
pub struct Node {
    pub rig: Rig,
    pub is_over: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Refuses,
    /// They are on their way for that long.
    Delays,
}

impl Node {
    pub fn new(fault: Fault) -> Node {
        Node::with(fault, |_| {})
    }

    pub fn with(fault: Fault, adjust: impl FnOnce(&mut Config)) -> Node {
        let is_over = Arc::new(AtomicBool::new(false));
        let is_ready = is_over.clone();
        let adjust = |it: &mut Config| {
            (it.timeout, it.buffer_bytes_max) = (it.timeout * 10, 512 << 20);
            adjust(it)
        };
        let rig = Rig::real(adjust, move |it| {
            it.command.ends_with("slow").then(|| sleep(PATIENCE));
            while it.command.contains("old") && !is_ready.load(SeqCst) {
                if fault == Fault::Refuses {
                    return Some("-TRYAGAIN later".into());
                }
                sleep(Duration::from_millis(1));
            }
            None
        });
        Node { rig, is_over }
    }

    /// A client that has sent these commands, and has read what is answered at once.
    pub fn waiting(&self, commands: &str) -> Connection {
        let (mut client, earlier) = (self.rig.connect(), self.rig.seen("old").len());
        client.ask(commands, 0);
        self.rig.await_request("old", earlier);
        sleep(PATIENCE);
        // An unread reply would turn a close into a reset, which is easier to judge.
        client.0.discard_input();
        client
    }

    /// The close leaves with the requests, even on a busy machine.
    pub fn close_at_once(&self, commands: &str) {
        let mut client = self.rig.connect();
        client.ask(commands, 0);
        drop(client);
        self.rig.await_request("old", 0);
        // The proxy has seen the close by the time that it answers.
        self.rig.connect().ask("GET other", 1);
    }

    pub fn write_elsewhere(&self, commands: &str) {
        let other = self.rig.other_proxy();
        let replies = other.connect().ask(commands, commands.split(';').count());
        assert!(!replies.contains('-'), "{replies}");
    }

    /// Ends the fault, and asks once the proxy has done all that its clients have left.
    pub fn finally(&self, command: &str) -> String {
        self.is_over.store(true, SeqCst);
        assert!(await_clients(&self.rig, 0, 60));
        self.rig.connect().ask(command, 1)
    }

    /// `newer` has sent its write. If that does not wait, it is answered before the fault ends.
    pub fn assert_newer_value_stays(&self, mut newer: Connection) {
        sleep(PATIENCE);
        self.is_over.store(true, SeqCst);
        assert_eq!(newer.read(1), "+OK");
        drop(newer);
        assert_eq!(self.finally("GET k"), NEW, "an older value has come back");
    }

    pub fn write_newer_value(&self) -> Connection {
        let mut newer = self.rig.connect();
        newer.ask("SET k new", 0);
        newer
    }
}

/// Sends until the sockets are full, so that a close cannot leave the client's machine.
pub fn fill(client: &mut Connection) {
    client.0.set_write_timeout(PATIENCE);
    let more = format!("SET k {}\r\n", "later".repeat(200)).repeat(100);
    while client.0.write_all(more.as_bytes()).is_ok() {}
}

pub fn once(seq: u64, command: &str) -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    format!("ONCE me {seq} {} {} {command}", seq - 1, now.as_millis())
}

#[test]
pub fn no_kind_of_write_replaces_what_its_client_has_since_written_at_another_proxy() {
    let script = "\"return redis.call('SET', ARGV[1], ARGV[2])\"";
    let cases = [
        "SET k old".into(),
        "GET old;SET k 1;SET k 2".into(),
        "MSET k old a 1".into(),
        "DEL k {k}old".into(),
        "MULTI;SET k old;EXEC".into(),
        "WATCH {k}old;MULTI;SET k 1;EXEC".into(),
        "KEYS old;SET k 1".into(),
        "GET old;FLUSHALL".into(),
        "SET a 1;GET old;DBSIZE;RENAME a k".into(),
        format!("EVAL {script} 1 k k old"),
        format!("EVAL {script} 0 k old"),
        format!("MULTI;EVAL {script} 0 k old;EXEC"),
        once(1, "SET k old"),
    ];
    let cases = cases
        .iter()
        .flat_map(|it| [(it, Fault::Refuses), (it, Fault::Delays)]);
    for_each(cases, |(commands, fault)| {
        let node = Node::new(fault);
        drop(node.waiting(&commands.replace("GET old", "GET {k}old")));
        node.write_elsewhere("SET k new");
        assert_eq!(node.finally("GET k"), NEW, "{commands}");
    });
}

#[test]
pub fn nor_does_one_whose_client_has_said_quit_or_whose_proxy_is_stopping() {
    let node = Node::new(Fault::Refuses);
    node.waiting("SET k old").ask("QUIT", 0);
    sleep(PATIENCE / 10);
    node.write_elsewhere("SET k new");
    assert_eq!(node.finally("GET k"), NEW);

    let node = Node::new(Fault::Refuses);
    let (client, other) = (node.waiting("SET k old"), node.rig.other_proxy());
    node.rig.stop();
    sleep(PATIENCE);
    drop(client);
    other.connect().ask("SET k new", 1);
    node.is_over.store(true, SeqCst);
    sleep(PATIENCE * 5);
    assert_eq!(other.connect().ask("GET k", 1), NEW);
}

#[test]
pub fn nor_does_one_whose_client_has_timed_out_while_the_proxy_was_paused() {
    for is_accepted in [true, false] {
        let node = Node::new(Fault::Refuses);
        node.is_over.store(true, SeqCst);
        let mut accepted = is_accepted.then(|| node.rig.connect());
        accepted.as_mut().map(|it| it.ask("SET k first", 1));
        node.rig.while_paused(|| {
            let mut client = accepted.unwrap_or_else(|| node.rig.connect());
            client.ask("SET k old", 0);
            sleep(PATIENCE);
            drop(client);
            node.write_elsewhere("SET k new");
        });
        node.rig.await_request("old", 0);
        assert_eq!(node.finally("GET k"), NEW);
    }
}

#[test]
pub fn nor_does_one_whose_client_closes_just_after_reading_a_late_reply() {
    let (has_read, is_over) = (
        Arc::new(AtomicBool::new(false)),
        Arc::new(AtomicBool::new(false)),
    );
    let flags = [("GET k", has_read.clone()), ("SET k old", is_over.clone())];
    let rig = Rig::real(
        |_| {},
        move |it| {
            let is_held = flags
                .iter()
                .any(|(held, flag)| it.command == *held && !flag.load(SeqCst));
            is_held.then(|| "-TRYAGAIN later".into())
        },
    );
    let (node, mut client) = (Node { rig, is_over }, None);
    client.insert(node.rig.connect()).ask("GET k;SET k old", 0);
    sleep(PATIENCE);
    has_read.store(true, SeqCst);
    client.take().unwrap().read(1);
    node.write_elsewhere("SET k new");
    assert_eq!(node.finally("GET k"), NEW);
}

#[test]
fn nor_does_one_that_has_been_late_twice_and_has_left_just_before_the_close() {
    let passed = Arc::new(AtomicUsize::new(0));
    let limit = passed.clone();
    let rig = Rig::real(
        |_| {},
        move |it| {
            while it.command == "SET k old" && it.repeats >= limit.load(SeqCst) {
                sleep(Duration::from_millis(1));
            }
            None
        },
    );
    let (mut client, other) = (rig.connect(), rig.other_proxy());
    let mut newer = other.connect();
    client.ask("SET k old", 0);
    for attempt in 0..2 {
        rig.await_request("old", attempt);
        sleep(PATIENCE);
        assert_eq!(newer.ask("SET k rival", 1), "+OK");
        passed.fetch_add(1, SeqCst);
    }
    rig.await_request("old", 2);
    drop(client);
    assert_eq!(newer.ask("SET k new", 1), "+OK");
    passed.store(usize::MAX, SeqCst);
    assert!(await_clients(&rig, 0, 60));
    assert_eq!(newer.ask("GET k", 1), NEW);
}

/// Another's write reaches the node during each of its attempts.
#[test]
pub fn a_hot_key_does_not_starve_the_write_of_a_distant_proxy() {
    let rig = Rig::real(
        |_| {},
        |it| {
            it.command
                .contains("far")
                .then(|| sleep(PATIENCE / 4))
                .and(None)
        },
    );
    let other = rig.other_proxy();
    let mut near = other.connect();
    spawn(move || {
        loop {
            assert_eq!(near.ask("SET k near", 1), "+OK");
            sleep(Duration::from_millis(1));
        }
    });
    assert_eq!(rig.connect().ask("SET k far", 1), "+OK");
}

/// The transaction leaves the proxy when its client has waited long, and is then delayed.
#[test]
pub fn nor_does_a_watched_transaction_that_has_left_just_before_the_close() {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let rig = Rig::real(
        |_| {},
        move |it| {
            it.command.ends_with("WATCH {k}w").then(|| sleep(PATIENCE));
            while it.command.contains("old") && !is_ready.load(SeqCst) {
                sleep(Duration::from_millis(1));
            }
            None
        },
    );
    let node = Node { rig, is_over };
    let (mut client, other) = (node.rig.connect(), node.rig.other_proxy());
    let mut newer = other.connect();
    newer.ask("SET k first", 1);
    client.ask("WATCH {k}w;MULTI;SET k old;EXEC", 3);
    node.rig.await_request("old", 0);
    drop(client);
    assert_eq!(newer.ask("SET k new", 1), "+OK");
    assert_eq!(node.finally("GET k"), NEW);
}

#[test]
pub fn nor_does_one_whose_close_is_still_on_the_clients_machine() {
    for commands in ["SET k old", "MULTI;SET k old;EXEC"] {
        let node = Node::new(Fault::Refuses);
        let mut client = node.waiting(commands);
        fill(&mut client);
        drop(client);
        assert_eq!(node.rig.connect().ask("SET {k}b 1", 1), "+OK");
        node.assert_newer_value_stays(node.write_newer_value());
    }
}

#[test]
pub fn nor_does_a_pipeline_whose_close_got_stuck_while_the_proxy_was_paused() {
    for (first, ends_input) in [
        ("SET k later", false),
        ("SET k old", false),
        ("SET k later", true),
    ] {
        let node = Node::new(Fault::Refuses);
        let (mut client, mut newer) = (node.rig.connect(), node.rig.connect());
        client.ask("PING", 1);
        newer.ask("PING", 1);
        node.rig.while_paused(|| {
            sleep(PATIENCE * 2);
            client.ask(first, 0);
            fill(&mut client);
            drop(client);
            let mut newer = Connection(newer.0.clone());
            match ends_input {
                true => drop(half_close(newer, "SET k new")),
                false => drop(newer.ask("SET k new", 0)),
            }
        });
        node.assert_newer_value_stays(newer);
    }
}

#[test]
pub fn a_trade_that_was_given_up_has_no_effect_if_any_of_its_keys_has_since_been_replaced() {
    for (newer, other) in [("k", "a"), ("a", "k")] {
        for fault in [Fault::Refuses, Fault::Delays] {
            let node = Node::new(fault);
            drop(node.waiting("MULTI;RPUSH k old;RPUSH a old;EXEC"));
            node.write_elsewhere(&format!("DEL {newer};RPUSH {newer} new"));
            assert_eq!(node.finally(&format!("LRANGE {newer} 0 -1")), "*1 $3 new");
            assert_eq!(node.finally(&format!("LLEN {other}")), ":0");
        }
    }
}

#[test]
fn but_it_runs_whole_if_others_have_only_added_to_them() {
    for fault in [Fault::Refuses, Fault::Delays] {
        let node = Node::new(fault);
        drop(node.waiting("MULTI;RPUSH k old;RPUSH a old;EXEC"));
        node.write_elsewhere("RPUSH k new;RPUSH a new");
        let lists = ["LRANGE k 0 -1", "LRANGE a 0 -1"].map(|it| node.finally(it));
        assert_eq!(lists, ["*2 $3 new $3 old"; 2]);
    }
}

#[test]
fn a_trade_whose_every_key_is_late_has_no_effect() {
    let node = Node::new(Fault::Refuses);
    drop(node.waiting("MULTI;HSET k f old;HSET a f old;EXEC"));
    node.write_elsewhere("HSET k f new;HSET a f new");
    assert_eq!(
        ["HGET k f", "HGET a f"].map(|it| node.finally(it)),
        [NEW; 2]
    );
}

/// Each would otherwise wait for the one before, and so would all later ones.
#[test]
fn trades_that_were_given_up_together_are_sent_again_together() {
    let is_over = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
    let seen = is_over.clone();
    let rig = crate::rig::Rig::real(
        |_| {},
        move |it| {
            let is_first = it.command.contains("first");
            match seen.load(std::sync::atomic::Ordering::SeqCst) {
                false if is_first => Some("-TRYAGAIN later".into()),
                _ if it.command.contains("second") => crate::rig::stay_silent(),
                _ => None,
            }
        },
    );
    let pause = || crate::rig::sleep(std::time::Duration::from_millis(150));
    let [mut first, mut second, mut third] = [(); 3].map(|()| rig.connect());
    first.ask("MSET k first a 1", 0);
    pause();
    drop(first);
    pause();
    second.ask("MSET k second a 2", 0);
    third.ask("MSET k third a 3", 0);
    pause();
    drop(second);
    pause();
    assert!(rig.seen("second").is_empty() && rig.seen("third").is_empty());
    is_over.store(true, std::sync::atomic::Ordering::SeqCst);
    let before = std::time::Instant::now();
    assert_eq!(third.read(1), "+OK");
    assert!(before.elapsed().as_secs() < 5 && rig.seen("second").len() <= 1);
}

#[test]
fn a_departed_clients_trade_holds_up_only_the_keys_that_it_writes() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("CLIENT REPLY OFF;MULTI;SET a 1;SET k old;GET b;EXEC");
    assert_eq!(node.rig.connect().ask("SET {a}2 2;SET b 2", 2), "+OK +OK");
    node.assert_newer_value_stays(node.write_newer_value());
    assert_eq!(node.finally("GET a"), "$1 1");
}

#[test]
pub fn no_write_overtakes_those_of_a_client_that_has_closed_at_once() {
    let script = "EVAL \"return redis.call('SET', 'k', ARGV[1])\" 1 {k}other";
    let olders = [
        "SET k old".into(),
        "MSET k old a 1".into(),
        "GET old;MSET k old old 1".into(),
        "GET {k}old;SET k 1".into(),
        "CLIENT REPLY OFF;GET {k}old;MULTI;SET k 1;EXEC".into(),
        "CLIENT REPLY OFF;MULTI;SET k old;EXEC".into(),
        format!("{script} old"),
    ];
    let newers = [
        "SET k new".into(),
        "MSET a 2 k new".into(),
        format!("{script} new"),
    ];
    let cases = olders
        .iter()
        .flat_map(|older| newers.iter().map(move |it| (older, it)));
    for_each(cases, |(older, newer)| {
        let node = Node::new(Fault::Refuses);
        node.close_at_once(older);
        let mut client = node.rig.connect();
        client.ask(newer, 0);
        node.assert_newer_value_stays(client);
    });
}

#[test]
pub fn no_write_overtakes_those_of_a_client_that_has_closed_while_it_was_not_being_read() {
    let deep = ["SET a 1"; 2000].join(";");
    for (rest, is_pooled) in [("WATCH a", false), (&deep, false), (&deep, true)] {
        let node = Node::new(Fault::Refuses);
        let pooled = is_pooled.then(|| node.rig.connect());
        // The writes of a client that wants no replies are never refused.
        drop(node.waiting(&format!("CLIENT REPLY OFF;SET k old;{rest}")));
        let mut newer = pooled.unwrap_or_else(|| node.rig.connect());
        newer.ask("SET k new", 0);
        node.assert_newer_value_stays(newer);
    }
}

#[test]
pub fn no_write_overtakes_those_of_a_client_whose_close_a_busy_proxy_has_yet_to_read() {
    let node = Node::new(Fault::Refuses);
    let mut pooled = node.rig.connect();
    pooled.ask("PING", 1);
    let client = node.waiting("CLIENT REPLY OFF;SET k old");
    node.rig.while_paused(|| {
        // This gives its connection the first turn.
        pooled.ask("CLIENT REPLY SKIP;PING", 0);
        drop(client);
        pooled.ask("SET k new", 0);
    });
    node.assert_newer_value_stays(pooled);
}

/// A script's undeclared keys are not waited for. The script is then left out, since it would undo the others.
#[test]
fn a_write_waits_for_input_that_has_not_been_taken_and_runs_although_its_client_hangs_up_meanwhile()
{
    let script = "EVAL \"return redis.call('SET', 'k', 'left')\" 0";
    for (left, expected) in [
        ("WATCH k;MULTI;SET k left;EXEC", "$6 left12"),
        (script, "$2 12"),
    ] {
        let node = Node::new(Fault::Refuses);
        node.close_at_once(&format!("CLIENT REPLY OFF;GET old;{left}"));
        let [mut patient, mut hasty] = ["APPEND k 1", "APPEND k 2"].map(|command| {
            let mut client = node.rig.connect();
            client.ask(command, 0);
            client
        });
        sleep(PATIENCE);
        hasty.0.shutdown(Shutdown::Write);
        sleep(PATIENCE);
        node.is_over.store(true, SeqCst);
        assert!(patient.read(1).starts_with(':') && hasty.read(1).starts_with(':'));
        drop(patient);
        assert_eq!(node.finally("GET k"), expected);
    }
}

#[test]
pub fn a_crowd_that_has_left_keeps_its_order_loses_no_write_and_holds_up_no_other_key() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("SET k old");
    (0..8).for_each(|number| node.close_at_once(&format!("APPEND k {number}")));
    assert_eq!(half_close(node.rig.connect(), "SET {k}b 1").read(1), "+OK");
    let mut last = half_close(node.rig.connect(), "APPEND k !");
    sleep(PATIENCE * 5);
    assert!(!last.has_reply());
    node.is_over.store(true, SeqCst);
    assert_eq!(last.read(1), ":12");
    assert_eq!(node.finally("GET k"), "$12 old01234567!");
}

/// All of the crowd is on its way when the node comes to the write that it refuses.
#[test]
pub fn nor_does_a_refusal_of_one_of_them_change_that_order() {
    for refused in ["SET k old", "APPEND k 0", "APPEND k 5"] {
        let is_over = Arc::new(AtomicBool::new(false));
        let is_ready = is_over.clone();
        let rig = Rig::real(
            |_| {},
            move |it| {
                while it.command.contains("old") && !is_ready.load(SeqCst) {
                    sleep(Duration::from_millis(1));
                }
                (it.command == refused && it.repeats == 0).then(|| "-TRYAGAIN later".into())
            },
        );
        let node = Node { rig, is_over };
        node.close_at_once("SET k old");
        (0..8).for_each(|number| node.close_at_once(&format!("APPEND k {number}")));
        assert_eq!(node.finally("GET k"), "$11 old01234567", "{refused}");
    }
}

#[test]
fn a_pipeline_that_waits_for_a_departed_client_still_goes_in_batches() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("SET k old");
    let mut client = node.rig.connect();
    client.ask(&["SET k new"; 100].join(";"), 0);
    sleep(PATIENCE);
    node.is_over.store(true, SeqCst);
    client.read(100);
    assert!(node.rig.seen("new").len() < 10);
}

#[test]
fn a_client_that_writes_and_closes_at_once_rides_out_an_outage_even_on_a_contested_key() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("APPEND k old");
    sleep(PATIENCE * 5);
    node.write_elsewhere("APPEND k new");
    assert_eq!(node.finally("GET k"), "$6 newold");
}

/// The packets of the client above are also those of one that needs the opposite. It must say so.
#[test]
fn a_client_that_has_closed_at_once_can_go_on_at_another_proxy_with_once() {
    for fault in [Fault::Refuses, Fault::Delays] {
        for older in [
            once(1, "SET k old"),
            format!("CLIENT REPLY OFF;MULTI;SET k old;{}", once(1, "EXEC")),
        ] {
            let node = Node::new(fault);
            node.close_at_once(&older);
            node.write_elsewhere(&once(2, "SET k new"));
            assert_eq!(node.finally("GET k"), NEW);
        }
    }
}

#[test]
fn a_clients_own_once_runs_once_through_any_proxy() {
    let node = Node::new(Fault::Refuses);
    let (other, first, second) = (node.rig.other_proxy(), once(1, "INCR k"), once(2, "EXEC"));
    for rig in [&node.rig, &other] {
        assert_eq!(rig.connect().ask(&first, 1), ":1");
    }
    for (rig, watch) in [(&other, "WATCH k"), (&node.rig, "UNWATCH")] {
        let replies = rig
            .connect()
            .ask(&format!("{watch};MULTI;INCR k;{second}"), 4);
        assert_eq!(replies, "+OK +OK +QUEUED *1 :2");
    }
    for (commands, error) in [
        (first.clone(), "-FORGOTTEN"),
        (
            "ONCE me 3 2 1:x INCR k".into(),
            "-ERR seq, acked and sent-ms",
        ),
        (once(3, "BLPOP k 0"), "-ERR through the proxy"),
        (once(3, "PING"), "-ERR through the proxy"),
        (format!("MULTI;{};EXEC", once(3, "INCR k")), "-EXECABORT"),
        ("ONCE me 3 2".into(), "-ERR wrong number"),
    ] {
        let replies = (node.rig.connect()).ask(&commands, commands.split(';').count());
        assert!(replies.contains(error), "{commands} got {replies}");
    }
    assert_eq!(node.finally("GET k"), "$1 2");
}

#[test]
fn a_client_that_shuts_down_its_sending_side_during_an_outage_gets_its_replies() {
    let deep = ["SET k old"; 3000].join(";");
    let script = "EVAL \"return redis.call('SET', 'k', 'old')\" 0";
    for (commands, count) in [("SET k old", 1), (script, 1), (&deep, 3000)] {
        let node = Node::new(Fault::Refuses);
        let mut client = node.waiting(commands);
        client.0.shutdown(Shutdown::Write);
        sleep(PATIENCE * 2);
        node.is_over.store(true, SeqCst);
        assert_eq!(client.read(count), vec!["+OK"; count].join(" "));
        assert!(client.is_closed_by_the_proxy());
    }
}

/// Until a reply is sent, it cannot be told from a client that has timed out.
#[test]
fn on_a_contested_key_it_is_refused_only_until_it_has_taken_a_reply() {
    let node = Node::new(Fault::Refuses);
    let mut client = node.waiting("APPEND k old;APPEND k 1;APPEND k 2");
    client.0.shutdown(Shutdown::Write);
    sleep(PATIENCE);
    node.write_elsewhere("SET k new");
    node.is_over.store(true, SeqCst);
    let replies = client.read(3);
    assert!(
        replies.starts_with("-LATE") && replies.ends_with(" :4 :5"),
        "{replies}"
    );
}

#[test]
fn on_the_proxys_own_machine_it_is_not_refused_at_all_until_it_closes() {
    for_each([false, true], |closes| {
        let node = Node::new(Fault::Refuses);
        let client = node.waiting("APPEND k old;APPEND k 1");
        client.0.put_beside_proxy();
        client.0.shutdown(Shutdown::Write);
        sleep(PATIENCE);
        let client = (!closes).then_some(client);
        node.write_elsewhere("SET k new");
        let value = node.finally("GET k");
        match client {
            Some(mut client) => assert_eq!([client.read(2), value], [":6 :7", "$7 newold1"]),
            None => assert_eq!(value, NEW),
        }
    });
}

/// Its close lies behind far more than the proxy's socket holds, and its first reply takes long.
fn load_against(rival: &str) -> (Node, String) {
    let rest = format!(";SET {{k}}b {}", "v".repeat(200)).repeat(3000);
    let commands = format!("APPEND k old{rest}");
    let node = Node::new(Fault::Delays);
    let mut loader = half_close(node.rig.connect(), &commands);
    node.rig.await_request("old", 0);
    sleep(PATIENCE * 3);
    node.write_elsewhere(rival);
    node.is_over.store(true, SeqCst);
    let replies = loader.read(3001);
    (node, replies)
}

#[test]
fn a_loader_that_ends_its_input_at_once_loses_only_the_write_that_a_set_has_passed() {
    let (node, replies) = load_against("SET k new");
    assert!(replies.starts_with("-LATE"), "{replies:.200}");
    assert!(replies.ends_with(&" +OK".repeat(3000)), "{replies:.400}");
    assert_eq!(node.finally("GET k"), NEW);
}

#[test]
fn a_loader_that_ends_its_input_at_once_loses_no_write_to_a_contested_key_by_a_long_wait() {
    let (_node, replies) = load_against("APPEND k new");
    assert!(
        replies.starts_with(":6") && !replies.contains('-'),
        "{replies:.100}"
    );
}

/// The pipeline takes more than one read, like a loader's, but leaves room for its close.
#[test]
fn a_deep_pipeline_that_has_timed_out_behind_a_departed_client_replaces_no_newer_value() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("CLIENT REPLY OFF;GET {k}old;GETEX k");
    sleep(PATIENCE);
    let mut client = node.rig.connect();
    client.ask(&["SET k abandoned"; 1200].join(";"), 0);
    sleep(PATIENCE * 2);
    client.ask("SET k abandoned", 0);
    drop(client);
    node.write_elsewhere("SET k new");
    assert_eq!(node.finally("GET k"), NEW);
}

/// If it reads on, it is there, and its write comes last with an answer that says so.
#[test]
fn a_departed_client_that_leaves_its_replies_unread_loses_only_the_write_that_another_has_passed() {
    for (reads_on, expected) in [(false, "*3 $1 1 $3 new $1 1"), (true, "*3 $1 1 $1 1 $1 1")] {
        let node = Node::with(Fault::Refuses, |it| it.buffer_bytes_max = 16 << 20);
        node.rig.connect().ask("SETRANGE a 60000 v", 1);
        let reads = ["GET a"; 400].join(";");
        let stuck = half_close(
            node.rig.connect(),
            &format!("{reads};INCR {{k}}n;SET k 1;INCR n"),
        );
        node.rig.await_request("GET a", 0);
        assert_eq!(node.write_newer_value().read(1), "+OK");
        if reads_on {
            let replies = std::io::read_to_string(stuck.0).unwrap();
            assert!(replies.ends_with(":1\r\n+OK\r\n:1\r\n"));
        } else {
            drop(stuck);
        }
        assert_eq!(node.finally("MGET {k}n k n"), expected);
    }
}

#[test]
fn so_does_one_whose_script_without_keys_was_passed_in_an_outage() {
    for (key, expected) in [("a", "*3 $3 new $1 1 $1 1"), ("k", "*3 $3 new $-1 $1 1")] {
        let node = Node::new(Fault::Refuses);
        let script = format!("EVAL \"return redis.call('APPEND', '{key}', 1)\" 0");
        node.close_at_once(&format!("GET old;{script};INCR n"));
        assert_eq!(node.write_newer_value().read(1), "+OK");
        assert_eq!(node.finally("MGET k a n"), expected);
    }
}

#[test]
pub fn a_client_that_is_still_connected_is_never_refused() {
    for is_full in [false, true] {
        let node = Node::new(Fault::Delays);
        let mut client = node.waiting("SET k old");
        is_full.then(|| fill(&mut client));
        node.write_elsewhere("SET k new");
        node.is_over.store(true, SeqCst);
        assert!(client.read(1).starts_with("+OK"));
        assert_eq!(node.rig.seen("SET k old").len(), 2, "it was late once");
    }
}

#[test]
fn no_reply_follows_a_refused_write_whose_own_reply_was_off() {
    for commands in [
        "CLIENT REPLY OFF;SET k old;CLIENT REPLY ON",
        "CLIENT REPLY OFF;SET b 1;SET k old;SET k 2;CLIENT REPLY ON;GET b",
        "CLIENT REPLY OFF;MULTI;SET k old;EXEC;CLIENT REPLY ON",
        "CLIENT REPLY SKIP;SET k old;PING",
        "CLIENT REPLY OFF;SET k old;RESET",
    ] {
        let node = Node::new(Fault::Refuses);
        let mut client = node.waiting(commands);
        client.0.shutdown(Shutdown::Write);
        sleep(PATIENCE);
        node.write_elsewhere("SET k new");
        assert_eq!(node.finally("GET k"), NEW);
        assert!(client.is_closed_by_the_proxy(), "{commands}");
    }
}

#[test]
fn clients_that_time_out_in_a_long_outage_do_not_take_every_seat() {
    let node = Node::with(Fault::Refuses, |it| it.clients_max = 8);
    for _ in 0..12 {
        drop(node.waiting("SET k old"));
        assert!(await_clients(&node.rig, 4, 20));
    }
    assert_eq!(node.rig.connect().ask("SET a 1", 1), "+OK");
}

#[test]
pub fn a_worker_that_has_timed_out_takes_no_later_job() {
    for command in [
        "LPOP old",
        "LMOVE old taken LEFT RIGHT",
        "LMOVE old {old}taken LEFT RIGHT",
    ] {
        let node = Node::new(Fault::Delays);
        drop(node.waiting(command));
        let push = "EVAL \"return redis.call('RPUSH', 'ol' .. 'd', 1)\" 0";
        node.write_elsewhere(push);
        assert_eq!(node.finally("LLEN old"), ":1", "{command}");
    }
}

/// Far more than a socket holds, so that a close stays on the client's machine until the proxy reads.
fn set_large(client: &mut Connection, word: &str) {
    let value = word.repeat(600_000 / word.len());
    let request = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$600000\r\n{value}\r\n");
    client.0.write_all(request.as_bytes()).unwrap();
}

#[test]
pub fn a_large_value_that_was_given_up_at_a_paused_proxy_replaces_no_newer_one() {
    let node = Node::new(Fault::Refuses);
    let mut client = node.rig.connect();
    client.ask("SET k first", 1);
    node.rig.while_paused(|| {
        set_large(&mut client, "stale");
        sleep(PATIENCE * 2);
        drop(client);
        node.write_elsewhere("SET k new");
    });
    assert_eq!(node.finally("STRLEN k"), ":3");
}

#[test]
fn a_client_that_closes_at_once_after_a_lull_loses_no_large_value() {
    for has_sent_one in [false, true] {
        let node = Node::new(Fault::Refuses);
        let mut client = node.rig.connect();
        if has_sent_one {
            set_large(&mut client, "first");
            client.read(1);
        }
        sleep(PATIENCE);
        node.write_elsewhere("SET k new");
        sleep(PATIENCE);
        client.ask(&format!("SET k {}", "v".repeat(40_000)), 0);
        drop(client);
        assert_eq!(node.finally("STRLEN k"), ":40000");
    }
}

#[test]
fn a_crowded_proxy_lets_no_departed_clients_write_overtake_anothers() {
    let node = Node::with(Fault::Refuses, |it| it.clients_max = 8);
    let idle = [(); 4].map(|()| node.rig.connect());
    node.close_at_once("SET k old");
    node.close_at_once("CLIENT REPLY OFF;SET k new");
    sleep(PATIENCE);
    drop(idle);
    assert_eq!(node.finally("GET k"), NEW, "an older value has come back");
}

#[test]
fn a_crowded_proxy_keeps_the_write_of_a_client_that_has_ended_its_input_after_a_wait() {
    let node = Node::with(Fault::Refuses, |it| it.clients_max = 8);
    let _idle = [(); 4].map(|()| node.rig.connect());
    let mut client = node.waiting("SET k old");
    client.0.shutdown(Shutdown::Write);
    await_clients(&node.rig, 4, 20);
    node.is_over.store(true, SeqCst);
    assert_eq!(client.read(1), "+OK", "an uncontested write was dropped");
}

const STRAY: &str = "EVAL \"return redis.call('SET', ARGV[1], ARGV[2])\" 1 a k";

#[test]
fn a_departed_clients_script_writes_an_undeclared_slot_unless_a_newer_value_is_there() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once(&format!("{STRAY} old"));
    node.assert_newer_value_stays(node.write_newer_value());

    let node = Node::new(Fault::Refuses);
    node.rig.connect().ask("SET k first", 1);
    sleep(PATIENCE);
    node.close_at_once(&format!("{STRAY} old"));
    assert_eq!(node.finally("GET k"), "$3 old");
}

#[test]
fn a_script_overtakes_no_departed_clients_write_in_an_undeclared_slot() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("SET k old");
    let mut newer = node.rig.connect();
    newer.ask(&format!("{STRAY} new"), 0);
    node.assert_newer_value_stays(newer);
}
