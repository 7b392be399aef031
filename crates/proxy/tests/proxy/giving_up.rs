//! Clients that hang up. These nodes take no stamps, so the proxy sends nothing more for a client that has
//! given up, and the requests that they see show how it has judged each client.

use crate::rig::{Barrier, Connection, Instant, Request, Rig, Socket, sleep};
use scatterback_proxy::Config;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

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
    // The writes of a client that wants no replies are never stopped.
    let cases = ["SET k new", "MULTI;SET k new;EXEC"]
        .map(|newer| ["GET k;SET k old", "CLIENT REPLY OFF;GET k;SET k old"].map(|it| (it, newer)));
    for (older, newer) in cases.concat() {
        let barrier = Arc::new(Barrier::default());
        let passed = barrier.clone();
        let rig = Rig::new(1, move |it| {
            (it.command == "GET k").then(|| {
                passed.wait();
                "$-1".into()
            })
        });
        let mut last = rig.connect();
        for commands in [older, "SET k retried"] {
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
        let is_chain = !rig.seen("old").is_empty() && !rig.seen("retried").is_empty();
        assert!(!is_chain, "no chain is formed");
    }
}

#[test]
fn a_pipelined_script_that_has_not_run_stops_when_its_client_has_given_up() {
    let commands = "SET slow 1;EVAL slow 1 k old";
    assert_eq!(requests_after_giving_up(commands, "old"), 0);
}

#[test]
fn an_mset_across_slots_stops_when_its_client_has_given_up() {
    assert_eq!(requests_after_giving_up("MSET slow old a 1", "old"), 0);
}

#[test]
fn a_client_can_give_up_straight_after_some_of_its_replies() {
    for commands in ["GET k;SET slow old", "WATCH k;KEYS slow;SET a old"] {
        let is_over = Arc::new(AtomicBool::new(false));
        let is_ready = is_over.clone();
        let rig = Rig::new(1, move |it| {
            (it.command.ends_with(" k")).then(|| sleep(PATIENCE / 5));
            let is_held = it.command.contains("slow") && !is_ready.load(SeqCst);
            is_held.then(|| "-TRYAGAIN later".into())
        });
        rig.connect().ask(commands, 1);
        await_clients(&rig, 0, 4);
        sleep(PATIENCE / 2);
        let before = rig.seen("old").len();
        is_over.store(true, SeqCst);
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.seen("old").len(), before, "{commands}");
    }
}

#[test]
fn no_write_follows_a_watch_that_is_answered_just_after_its_client_has_given_up() {
    let barrier = Arc::new(Barrier::default());
    let passed = barrier.clone();
    let rig = Rig::new(1, move |it| {
        (it.command.ends_with("WATCH k")).then(|| passed.wait());
        None
    });
    let mut client = rig.connect();
    client.ask("WATCH k;MULTI;SET k old;EXEC", 0);
    rig.await_request("WATCH", 0);
    sleep(PATIENCE);
    drop(client);
    barrier.wait();
    assert!(await_clients(&rig, 0, 60));
    assert!(rig.seen("old").is_empty());
}

/// A node that answers this command once the barrier is passed.
fn holding(command: &'static str) -> (Rig, Arc<Barrier>) {
    let barrier = Arc::new(Barrier::default());
    let passed = barrier.clone();
    let rig = Rig::new(1, move |it| {
        (it.command.ends_with(command)).then(|| passed.wait());
        None
    });
    (rig, barrier)
}

#[test]
fn a_client_that_resets_its_connection_after_a_short_wait_has_given_up() {
    let (rig, barrier) = holding("GET k");
    let mut client = rig.connect();
    client.ask("GET k;SET k old", 0);
    rig.await_request("GET k", 0);
    sleep(PATIENCE / 20);
    client.0.reset_on_close();
    drop(client);
    sleep(PATIENCE / 10);
    barrier.wait();
    assert!(await_clients(&rig, 0, 60));
    assert!(rig.seen("old").is_empty());
}

#[test]
fn a_client_can_end_its_input_while_a_command_runs_alone() {
    // The proxy finds the close when that command ends, or before.
    for pause in [Duration::ZERO, PATIENCE / 10] {
        let (rig, barrier) = holding("WATCH k");
        let mut client = rig.connect();
        client.ask("WATCH k", 0);
        rig.await_request("WATCH", 0);
        sleep(PATIENCE / 25);
        let client = half_close(client, "SET a 1");
        sleep(pause);
        barrier.wait();
        let replies = std::io::read_to_string(client.0).unwrap();
        assert_eq!(replies, "+OK\r\n+OK\r\n");
    }
}

#[test]
fn a_client_can_give_up_before_a_busy_proxy_has_read_its_request() {
    let (rig, _) = with_outage();
    let mut client = rig.connect();
    client.ask("PING", 1);
    rig.while_paused(|| {
        client.ask("SET slow old", 0);
        sleep(PATIENCE / 10);
        drop(client);
    });
    assert!(await_clients(&rig, 0, 20), "its write goes on");
}

pub type TlsClient = StreamOwned<ClientConnection, Socket>;

/// Also returns how to connect.
pub fn with_tls(
    name: &str,
    script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
) -> (Rig, impl Fn(&Rig) -> TlsClient) {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let folder = std::path::Path::new(env!("CARGO_TARGET_TMPDIR"))
        .join(format!("{name}-{}", std::process::id()));
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("client.pem"), identity.cert.pem()).unwrap();
    let key = folder.join("client.key");
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    std::fs::set_permissions(key, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    let adjust = |it: &mut Config| {
        it.timeout *= 10;
        it.client_tls = Some(scatterback_runtime::tls::Acceptor::for_clients(&folder).unwrap());
    };
    let rig = Rig::with(1, adjust, script);
    std::fs::remove_dir_all(folder).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let provider = tokio_rustls::rustls::crypto::aws_lc_rs::default_provider();
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let config = Arc::new(config);
    let connect = move |rig: &Rig| {
        let session = ClientConnection::new(config.clone(), "localhost".try_into().unwrap());
        StreamOwned::new(session.unwrap(), rig.connect().0)
    };
    (rig, connect)
}

#[test]
fn the_farewell_of_tls_is_not_taken_for_a_last_request() {
    use std::io::Write;
    let (rig, connect) = with_tls("farewell", |it| {
        it.command.contains("old").then(|| "-TRYAGAIN later".into())
    });
    let mut client = connect(&rig);
    // Whatever is left unread would turn the close into a reset.
    client.write_all(b"PING\r\n").unwrap();
    std::io::Read::read_exact(&mut client, &mut [0; 7]).unwrap();
    client.write_all(b"SET k old\r\n").unwrap();
    rig.await_request("old", 0);
    sleep(PATIENCE / 20);
    client.conn.send_close_notify();
    client.flush().unwrap();
    drop(client);
    assert!(await_clients(&rig, 0, 20), "its write goes on");
}

fn write_newer_value(rig: &Rig) -> Connection {
    let mut newer = rig.connect();
    newer.ask("SET k new", 0);
    newer
}

/// The node answers `GET k` as soon as the client has left and its newer write has been acknowledged.
fn assert_no_write_follows_a_newer_one(leave: impl FnOnce(&Rig)) {
    let (rig, barrier) = holding("GET k");
    leave(&rig);
    assert_eq!(write_newer_value(&rig).read(1), "+OK");
    barrier.wait();
    assert!(await_clients(&rig, 0, 60));
    assert!(rig.seen("old").is_empty(), "an older value has come back");
}

#[test]
fn no_more_is_taken_from_a_client_that_has_given_up_just_before_an_outage_ends() {
    for between in ["WATCH k".into(), ["PING"; 600].join(";")] {
        assert_no_write_follows_a_newer_one(|rig| {
            let mut client = rig.connect();
            client.ask(&format!("GET k;{between};MULTI;SET k old;EXEC"), 0);
            rig.await_request("GET k", 0);
            sleep(PATIENCE);
        });
    }
}

#[test]
fn a_loader_that_has_hung_up_does_not_hold_up_the_other_keys_of_its_slot() {
    let may_begin = Arc::new(AtomicBool::new(false));
    let has_begun = may_begin.clone();
    let rig = Rig::new(1, move |it| {
        let is_held = it.command.contains("first") && !has_begun.load(SeqCst);
        (is_held || it.command.contains("last")).then(|| "-TRYAGAIN later".into())
    });
    // The last write is beyond the window, and stands for any amount of further input.
    let many = ["MULTI;SET {k}a 1;EXEC"; 300].join(";");
    let commands = format!("CLIENT REPLY OFF;SET {{k}}a first;{many};SET {{k}}a last");
    let _loader = half_close(rig.connect(), &commands);
    rig.await_request("first", 0);
    let mut other = rig.connect();
    other.ask("SET {k}b other", 0);
    sleep(PATIENCE / 5);
    may_begin.store(true, SeqCst);
    rig.await_request("last", 0);
    sleep(PATIENCE);
    let has_run = !rig.seen("other").is_empty();
    assert!(has_run, "it waits for all of the loader's input");
}

/// The client closes as soon as its first reply has come, after a long wait.
/// Returns how often the proxy sends the write after that.
fn attempts_after_a_late_reply() -> usize {
    let (barrier, refusals) = (Arc::new(Barrier::default()), Arc::new(Barrier::default()));
    let (passed, refused, is_first) = (barrier.clone(), refusals.clone(), AtomicBool::new(true));
    let rig = Rig::new(1, move |it| {
        (it.command == "GET k").then(|| passed.wait());
        let is_refused = it.command.contains("old") && is_first.swap(false, SeqCst);
        is_refused.then(|| {
            refused.wait();
            "-TRYAGAIN later".into()
        })
    });
    let (mut client, mut other) = (rig.connect(), rig.connect());
    client.ask("GET k;SET k old", 0);
    rig.await_request("GET k", 0);
    sleep(PATIENCE / 4);
    barrier.wait();
    client.peek();
    rig.await_request("old", 0);
    drop(client);
    // The proxy has judged the close by the time that it answers.
    (0..3).for_each(|_| drop(other.ask("PING", 1)));
    refusals.wait();
    assert!(await_clients(&rig, 1, 60));
    rig.seen("old").len() - 1
}

#[test]
fn a_client_that_closes_with_a_late_reply_unread_has_given_up() {
    for _ in 0..3 {
        let attempts = attempts_after_a_late_reply();
        assert_eq!(attempts, 0, "its write was sent again");
    }
}

pub fn half_close(mut client: Connection, commands: &str) -> Connection {
    client.ask(commands, 0);
    client.0.shutdown(Shutdown::Write);
    client
}

#[test]
fn a_client_that_half_closes_at_once_gets_every_reply_after_an_outage_and_nothing_else() {
    let deep = ["SET slow 1"; 3000].join(";");
    for (commands, count) in [
        ("SET slow 1", 1),
        ("EVAL slow 0", 1),
        ("PING;EVAL slow 0", 2),
        (&deep, 3000),
    ] {
        let (rig, is_over) = with_outage();
        let mut client = half_close(rig.connect(), commands);
        rig.await_request("slow", 0);
        sleep(PATIENCE * 3 / 2);
        is_over.store(true, SeqCst);
        let replies = std::io::read_to_string(&mut client.0).unwrap();
        let replies = Vec::from_iter(replies.split_terminator("\r\n"));
        let other = replies
            .iter()
            .find(|it| !matches!(**it, "+OK" | ":1" | "+PONG"));
        assert_eq!((other, replies.len()), (None, count));
    }
}

#[test]
fn a_client_that_half_closes_does_not_give_up_by_waiting_behind_another_such_client() {
    let (rig, is_over) = with_outage();
    let clients = [(); 3].map(|()| {
        let client = half_close(rig.connect(), "SET slow 1");
        sleep(PATIENCE / 5);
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
    let barrier = Arc::new(Barrier::default());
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

#[test]
fn a_blocking_pop_is_not_sent_again_once_its_client_has_left() {
    let (rig, _) = with_outage();
    let mut client = rig.connect();
    client.ask("BLPOP slow 60", 0);
    // By then the pauses between attempts are at their longest.
    rig.await_request("BLPOP", 40);
    sleep(Duration::from_millis(3));
    let before = rig.seen("BLPOP").len();
    drop(client);
    await_clients(&rig, 0, 1);
    sleep(PATIENCE / 5);
    assert_eq!(rig.seen("BLPOP").len(), before);
}
