//! Clients that time out and close, in every way that could hide that. Their writes run unless they would undo a
//! newer one (rule: no-late-writes).

use crate::late::{Fault, NEW, Node};
use crate::rig::{Barrier, Connection, Instant, Request, Rig, Socket, for_each, sleep};
use scatterback_proxy::Config;
use std::io::Write;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

/// Far longer than the grace.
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

/// In each scene a client leaves a write of `old` to `k` by closing, while the node refuses what has that word.
pub fn assert_left_out_only_for_a_newer_write(scene: impl Fn(&Node) + Sync) {
    for_each(0..3, |rival| {
        let node = Node::new(Fault::Refuses);
        scene(&node);
        match rival {
            0 => assert_eq!(node.finally("GETRANGE k 0 2"), "$3 old"),
            1 => node.assert_newer_value_stays(node.write_newer_value()),
            _ => {
                node.write_elsewhere("SET k new");
                assert_eq!(node.finally("GETRANGE k 0 9"), NEW);
            }
        }
    })
}

fn assert_of_timeouts(pipelines: &[&str]) {
    for commands in pipelines {
        assert_left_out_only_for_a_newer_write(|node| {
            let _client = node.waiting(commands);
            sleep(PATIENCE);
        });
    }
}

const SET_K: &str = "EVAL \"return redis.call('SET', 'k', 'old')\"";

#[test]
pub fn a_client_can_give_up_a_write_a_transaction_or_a_request_across_slots() {
    assert_of_timeouts(&[
        "SET k old",
        "SET k old;DEL k {k}old;SET k old",
        "MULTI;SET k old;EXEC",
        "MSET k old a 1",
        &["SET k old"; 3000].join(";"),
    ]);
}

#[test]
fn a_client_can_give_up_during_a_command_that_runs_alone() {
    assert_of_timeouts(&[
        "WATCH {k}old;MULTI;SET k old;EXEC",
        "KEYS old;SET k old",
        &format!("{SET_K} 0"),
        &format!("SET old 1;{SET_K} 1 k"),
    ]);
}

#[test]
fn a_client_can_give_up_with_input_that_has_not_been_taken() {
    let pings = ["PING"; 600].join(";");
    assert_of_timeouts(&[
        "GET {k}old;WATCH k;MULTI;SET k old;EXEC",
        &format!("GET {{k}}old;{pings};MULTI;SET k old;EXEC"),
    ]);
}

#[test]
fn no_write_overtakes_those_of_a_client_that_has_closed_and_retried() {
    for older in ["GET {k}old;SET k 1", "CLIENT REPLY OFF;GET {k}old;SET k 1"] {
        for newer in ["APPEND k 3", "MULTI;APPEND k 3;EXEC"] {
            let node = Node::new(Fault::Delays);
            for commands in [older, "APPEND k 2"] {
                let mut client = node.rig.connect();
                client.ask(commands, 0);
                sleep(Duration::from_millis(30));
            }
            let mut last = node.rig.connect();
            last.ask(newer, 0);
            sleep(Duration::from_millis(100));
            node.is_over.store(true, SeqCst);
            last.read(newer.split(';').count());
            drop(last);
            assert_eq!(node.finally("GET k"), "$3 123");
        }
    }
}

/// It closes as soon as a late reply has come, with or without reading that.
#[test]
fn a_client_can_give_up_straight_after_some_of_its_replies() {
    for commands in ["GET k;SET k old", "WATCH k;KEYS old;SET k old"] {
        for reads_reply in [true, false] {
            assert_left_out_only_for_a_newer_write(|node| {
                let mut client = node.rig.connect();
                client.ask(&commands.replacen(" k", " {k}slow", 1), 0);
                client.peek();
                reads_reply.then(|| client.read(1));
            });
        }
    }
}

#[test]
pub fn a_client_can_reset_its_connection_after_a_short_wait() {
    assert_left_out_only_for_a_newer_write(|node| {
        let mut client = node.rig.connect();
        client.ask("GET {k}old;SET k old", 0);
        sleep(PATIENCE / 20);
        client.0.reset_on_close();
    });
}

#[test]
fn a_client_can_give_up_before_a_busy_proxy_has_read_its_request() {
    assert_left_out_only_for_a_newer_write(|node| {
        let mut client = node.rig.connect();
        client.ask("PING", 1);
        node.rig.while_paused(|| {
            client.ask("SET k old", 0);
            sleep(PATIENCE / 10);
            drop(client);
        });
    });
}

#[test]
pub fn a_client_can_give_up_with_its_close_still_on_its_machine() {
    for patience in [PATIENCE * 2, Duration::from_millis(80)] {
        assert_left_out_only_for_a_newer_write(|node| {
            let mut client = node.waiting("SET k old");
            client.0.set_write_timeout(patience);
            let more = format!("SET k {}\r\n", "old".repeat(3000));
            while client.0.write_all(more.as_bytes()).is_ok() {}
        });
    }
}

/// No master can tell whether these are late.
#[test]
fn no_message_or_setting_of_a_client_that_has_timed_out_is_sent() {
    for last in ["PUBLISH news 1", "CONFIG SET disk-rate 1", "FUNCTION FLUSH"] {
        for has_waited in [true, false] {
            let (node, commands) = (
                Node::new(Fault::Refuses),
                format!("MULTI;SET k old;EXEC;{last}"),
            );
            match has_waited {
                true => drop(node.waiting(&commands)),
                false => node.close_at_once(&commands),
            }
            sleep(PATIENCE);
            node.is_over.store(true, SeqCst);
            sleep(PATIENCE);
            let sent = node.rig.seen(last.split(' ').next().unwrap());
            assert_eq!(sent.is_empty(), has_waited, "{last}");
        }
    }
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
    let rig = Rig::real(adjust, script);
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
fn the_farewell_of_tls_does_not_date_the_last_request() {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let (rig, connect) = with_tls("farewell", move |it| {
        (it.command.contains("old") && !is_ready.load(SeqCst)).then(|| "-TRYAGAIN later".into())
    });
    let (mut client, node) = (connect(&rig), Node { rig, is_over });
    // Whatever is left unread would turn the close into a reset.
    client.write_all(b"PING\r\n").unwrap();
    std::io::Read::read_exact(&mut client, &mut [0; 7]).unwrap();
    client.write_all(b"SET k old\r\n").unwrap();
    node.rig.await_request("old", 0);
    sleep(PATIENCE / 20);
    client.conn.send_close_notify();
    client.flush().unwrap();
    drop(client);
    node.write_elsewhere("SET k new");
    node.is_over.store(true, SeqCst);
    assert!(await_clients(&node.rig, 0, 20));
    assert_eq!(node.rig.nodes.port.ask("GET k"), NEW);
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
        let refused = rig.seen("SET slow 1,SET slow old").len();
        is_over.store(true, SeqCst);
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.seen("old").len(), refused + 1);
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
