//! The proxy, in front of real nodes. What it does with each kind of answer is tested in its own
//! crate, and random faults by `scatterback-bench chaos --proxy`.

mod answers;
mod caches;
mod events;
mod families;
mod games;
mod jobs;
mod once;
mod quotas;
pub mod rig;
mod scripts;
mod table;
mod threads;
mod trades;

use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, eventually};
use crate::snapshots::succeed;
use rig::{Line, Proxy};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use scatterback::local::{Cluster, Credentials, Process, Role, Settings};
use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::path::Path;

/// What a fixture begins with.
const KEYS: usize = 1500;

#[test]
fn local_up_starts_a_proxy_and_local_down_stops_it() {
    let home = Home::new();
    let (code, output) = home.run(
        &format!(
            "local up --nodes 4 --detach --base-port {}",
            home.ports.first
        ),
        "",
    );
    let addr = format!("127.0.0.1:{}", home.ports.first - 1);
    assert!(
        code == 0 && output.starts_with(&format!("Ready at {addr}")),
        "{output}"
    );
    let mut line = Line::new(TcpStream::connect(&addr).unwrap());
    assert_eq!(line.ask("SET a 1;SET b 2;MGET a b"), "+OK +OK *2 1 2");
    assert_eq!(home.run("local down", "").0, 0);
    assert_eq!(line.await_close(), 0);
}

#[test]
fn local_restart_gives_the_proxy_the_new_program_too() {
    let (home, old) = (
        Home::new(),
        tempfile::tempdir_in(Path::new(PROGRAM).parent().unwrap()).unwrap(),
    );
    // To the kernel, another name of the same file is another program.
    let old_program = old.path().join("scatterback");
    std::fs::hard_link(PROGRAM, &old_program).unwrap();
    let words = "local up --nodes 5 --coordinators 1 --failure-timeout 1s --detach --base-port";
    let up = home.command(&format!("{words} {}", home.ports.first));
    succeed(std::process::Command::new(&old_program).args(up.get_args()));
    let program_of_proxy = || {
        let record = std::fs::read(home.dir.path().join("proxy.json")).unwrap();
        let proxy: Process = serde_json::from_slice(&record).unwrap();
        std::fs::read_link(format!("/proc/{}/exe", proxy.pid)).unwrap()
    };
    let connect = || Line::new(TcpStream::connect(("127.0.0.1", home.ports.first - 1)).unwrap());
    assert_eq!(program_of_proxy(), old_program.canonicalize().unwrap());
    assert_eq!(connect().ask("SET a 1"), "+OK");

    // A proxy that has refused its file is started by the next try.
    let file = home.dir.path().join("proxy.toml");
    std::fs::write(&file, "[proxy]\nnonsense = 1\n").unwrap();
    let (code, output) = home.run("local restart", "");
    assert!(code != 0 && output.contains("nonsense"), "{output}");
    std::fs::write(&file, "[proxy]\n").unwrap();
    let (code, output) = home.run("local restart", "");
    assert_eq!(code, 0, "{output}");
    assert_eq!(program_of_proxy(), std::fs::canonicalize(PROGRAM).unwrap());
    let mut line = connect();
    assert_eq!(line.ask("GET a"), "1");
    assert_eq!(home.run("local down", "").0, 0);
    assert_eq!(line.await_close(), 0);
}

/// Celery's worker would take a close for the loss of its broker, and queue its unacknowledged tasks again.
#[test]
fn a_subscriber_stays_while_every_node_restarts() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let mut subscriber = proxy.connect();
    assert_eq!(subscriber.ask("SUBSCRIBE news"), "*3 subscribe news :1");
    for node in fixture.names(Role::Node) {
        fixture.cluster.roll(&node, PROGRAM.as_ref()).unwrap();
    }
    proxy.connect().ask("PUBLISH news 1");
    let is_open = subscriber.stream.peek(&mut [0]).unwrap() > 0;
    let heard = is_open.then(|| subscriber.read(1));
    // A panic would leave the cluster's folder behind.
    drop((proxy, fixture));
    assert_eq!(
        heard.expect("the subscriber was closed"),
        "*3 message news 1"
    );
}

#[test]
fn it_looks_like_one_plain_server() {
    let fixture = Fixture::start(Settings {
        nodes: 4,
        allow_flush: true,
        ..Settings::default()
    });
    let socket = fixture.home.dir.path().join("proxy.sock");
    let metrics = format!("127.0.0.1:{}", fixture.home.ports.first + 10);
    let proxy = Proxy::start(
        &fixture,
        &format!(
            "--split-writes=off --unix-socket {} --metrics-addr {metrics}",
            socket.display()
        ),
    );
    let mut line = proxy.connect();
    assert_eq!(
        line.ask("PING;SELECT 0;SET a 1;SET b 2;MGET b c a b"),
        "+PONG +OK +OK +OK *4 2 $-1 1 2"
    );
    assert_eq!(
        line.ask("EXISTS a b c a;TOUCH a b;HSET h f v;GET h")
            .split(" -WRONGTYPE")
            .next(),
        Some(":3 :2 :1")
    );
    assert_eq!(
        line.ask("MULTI;INCR a;PING;GET a;EXEC"),
        "+OK +QUEUED +QUEUED +QUEUED *3 :2 +PONG 2"
    );
    assert!(
        line.ask("MULTI;INCR a;NOSUCH;EXEC;GET a")
            .ends_with("previous errors. 2")
    );
    for spanning in ["MSET a 0 b 0", "MULTI;SET a 0;SET b 0;EXEC", "RENAME a b"] {
        let error = line.ask(spanning);
        assert!(
            error.contains("--split-writes") && error.contains("hash tag"),
            "{error}"
        );
    }
    let replies = line.ask("WATCH a b;MULTI;SET a 0;EXEC;MGET a b");
    assert!(
        replies.contains("+QUEUED -CROSSSLOT") && replies.ends_with("*2 2 2"),
        "{replies}"
    );

    let mut other = Line::new(UnixStream::connect(socket).unwrap());
    assert!(other.ask("HELLO 3").contains("mode standalone"));
    assert_eq!(other.ask("HGETALL h;GET c;WATCH a"), "%1 f v _ +OK");
    assert_eq!(line.ask("HGETALL h;INCR a"), "*2 f v :3");
    assert_eq!(
        other.ask("MULTI;INCR a;EXEC;WATCH a;MULTI;INCR a;EXEC"),
        "+OK +QUEUED _ +OK +OK +QUEUED *1 :4"
    );

    let info = line.ask("INFO");
    assert!(
        info.contains("cluster_enabled:0") && info.contains("db0:keys="),
        "{info}"
    );
    assert_eq!(
        line.ask("DEL a b c;UNLINK h c;DBSIZE"),
        format!(":2 :1 :{KEYS}")
    );
    assert!(line.ask("KEYS key:1??").starts_with("*100 "));
    assert_eq!(scan(&mut line, |_| {}).len(), KEYS);
    assert_eq!(line.ask("FLUSHALL;DBSIZE"), "+OK :0");

    let mut page = TcpStream::connect(metrics).unwrap();
    page.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    let page = std::io::read_to_string(page).unwrap();
    assert!(
        page.contains("scatterback_ready 1\n") && page.contains("scatterback_proxy_clients 2\n"),
        "{page}"
    );
}

#[test]
fn with_the_flag_writes_span_slots() {
    let fixture = Fixture::start(Settings {
        nodes: 4,
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "--split-writes");
    let mut line = proxy.connect();
    assert_eq!(
        line.ask("MSET a 1 b 2 {a}2 3;MGET {a}2 b a"),
        "+OK *3 3 2 1"
    );
    assert!(
        line.ask("MULTI;PING;INCR b;MGET a b;DEL {a}2 c;EXEC")
            .ends_with("*4 +PONG :3 *2 1 3 :1")
    );
    assert!(
        line.ask("WATCH a;INCR a;MULTI;INCR b;INCR a;EXEC;MGET a b")
            .ends_with("*-1 *2 2 3")
    );
    assert!(
        line.ask("WATCH a;MULTI;INCR b;INCR a;EXEC")
            .ends_with("*2 :4 :3")
    );
    assert_eq!(line.ask("MSETNX c 1 d 1"), ":1");
}

#[test]
fn it_outlives_its_seed_and_a_watch_does_not() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut line, mut watcher) = (proxy.connect(), proxy.connect());
    let (key, value) = fixture.key_on("node-0");
    assert_eq!(watcher.ask(&format!("WATCH {key}")), "+OK");
    fixture.cluster.kill(&["node-0"]).unwrap();
    assert_eq!(line.ask("DBSIZE"), format!(":{KEYS}"));
    let replies = watcher.ask(&format!("MULTI;DEL {key};EXEC;GET {key}"));
    assert_eq!(replies, format!("+OK +QUEUED *-1 {value}"));

    // Nobody sends anything, so only a push can tell it.
    let maps = proxy.figure("proxy_maps");
    fixture.restart(&["node-0"]);
    proxy.await_figure("proxy_nodes", 6);
    assert!(proxy.figure("proxy_maps") > maps);
}

#[test]
fn a_scan_misses_no_key_of_a_slot_that_moves_under_it() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut line, (tag, _)) = (proxy.connect(), fixture.key_on("node-1"));
    line.ask(&Vec::from_iter((0..500).map(|it| format!("SET {{{tag}}}{it} 1"))).join(";"));
    let mut has_moved = false;
    let keys = scan(&mut line, |found| {
        if !has_moved && found.iter().filter(|key| key.starts_with('{')).count() > 200 {
            fixture.cluster.kill(&["node-1"]).unwrap();
            has_moved = true;
        }
    });
    assert!(has_moved);
    assert_eq!(keys.len(), KEYS + 500);
}

#[test]
fn on_sigterm_it_answers_what_it_has_begun() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let mut proxy = Proxy::start(&fixture, "");
    let (mut busy, mut idle, (tag, _)) =
        (proxy.connect(), proxy.connect(), fixture.key_on("node-1"));
    assert_eq!(idle.ask("PING"), "+PONG");
    fixture.cluster.pause("node-1").unwrap();
    busy.send(&format!("PING;INCR {{{tag}}}count;INCR {{{tag}}}count"));
    assert_eq!(busy.read(1), "+PONG");
    proxy.ask_to_stop();
    assert_eq!(
        (idle.await_close(), busy.read(2), busy.await_close()),
        (0, ":1 :2".into(), 0)
    );
    assert!(proxy.process.wait().unwrap().success());
}

#[test]
fn a_client_that_never_reads_harms_only_itself() {
    let fixture = Fixture::start(Settings {
        nodes: 4,
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "--buffer-memory 8MiB --max-clients 8");
    let mut line = proxy.connect();
    assert_eq!(line.ask("SETRANGE large 14999 x"), ":15000");

    // Its requests wait once it has its share unread, and it gets all replies when it reads on.
    let mut slow = proxy.connect();
    slow.send(&["GET large"; 2000].join(";"));
    assert_eq!(line.ask("INCR a"), ":1");
    assert_eq!(slow.read(2000).len(), 2000 * 15_001 - 1);

    // One request can ask for more than all the memory.
    let mut greedy = proxy.connect();
    greedy.send(&format!("MGET{}", " large".repeat(800)));
    assert!(greedy.await_close() < 8 << 20);
    let mut garbled = proxy.connect();
    assert!(garbled.ask("*1\r\n!").starts_with("-ERR Protocol error"));
    assert_eq!(
        (line.ask("INCR a"), proxy.figure("proxy_evictions")),
        (":2".into(), 1)
    );

    // A seat that became free later would go to one of the last.
    eventually("the closed clients have left their seats", || {
        let info = line.ask("INFO clients");
        let has_two = info.split(' ').any(|it| it == "connected_clients:2");
        has_two.then_some(()).ok_or(info)
    });
    let mut crowd: Vec<_> = (0..9).map(|_| proxy.connect()).collect();
    for refused in &mut crowd[6..] {
        assert_eq!(refused.read(1), "-ERR max number of clients reached");
    }
    assert_eq!(crowd[5].ask("PING"), "+PONG");
}

#[test]
fn a_full_cluster_says_so_and_can_be_emptied() {
    let fixture = Fixture::start_with_fixed_slots(Settings {
        nodes: 4,
        memory_bytes: 4 << 20,
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "");
    let mut line = proxy.connect();
    let mut count = 0;
    for size in [10_000, 1000, 1] {
        loop {
            match line.ask(&format!("SETRANGE {{a}}{count} {size} x")) {
                reply if reply.starts_with("-OOM") => break,
                reply => assert_eq!(reply, format!(":{}", size + 1)),
            }
            count += 1;
        }
    }
    assert_eq!(line.ask(&format!("EXISTS {{a}}{count}")), ":0");
    // This proxy has no receipt in the slot yet, so the deletion needs room for one.
    let second = Proxy::in_front_of(&fixture.cluster, fixture.home.ports.first + 10, "");
    let mut line = second.connect();
    for number in (0..count).rev() {
        assert_eq!(line.ask(&format!("DEL {{a}}{number}")), ":1");
    }
    eventually("there is room", || {
        Some(())
            .filter(|()| line.ask("SET {a}0 1") == "+OK")
            .ok_or(())
    });
}

#[test]
fn nobody_gets_more_through_it_than_without_it() {
    let home = Home::new();
    let settings = Settings {
        nodes: 4,
        tls: true,
        auth: true,
        base_port: home.ports.first,
        ..Settings::default()
    };
    let cluster = Cluster::start(PROGRAM.as_ref(), home.dir.path(), &settings).unwrap();
    let credentials = Credentials(cluster.dir());
    let (authority, tls_dir) = (
        credentials.client_authority(),
        credentials.tls_dir(&cluster.nodes()[0]),
    );
    let tls = format!(
        "--ca-file {} --tls-dir {}",
        authority.display(),
        tls_dir.display()
    );
    let mut without_login = Proxy::in_front_of(&cluster, home.ports.first - 1, &tls);
    assert!(!without_login.process.wait().unwrap().success());

    // The proxy's own login is an admin's, which no client may inherit.
    let login = format!(
        "--user admin --password-file {}",
        credentials.password_file("admin").display()
    );
    let proxy = Proxy::in_front_of(&cluster, home.ports.first - 1, &format!("{tls} {login}"));
    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(&authority).unwrap())
        .unwrap();
    let config = rustls::ClientConfig::builder_with_provider(scatterback_runtime::tls::provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connect = || {
        let session = rustls::ClientConnection::new(config.clone().into(), proxy.addr.ip().into());
        Line::new(rustls::StreamOwned::new(
            session.unwrap(),
            proxy.connect().stream,
        ))
    };
    let auth = |user| {
        let password = std::fs::read_to_string(credentials.password_file(user)).unwrap();
        format!("AUTH {user} {}", password.trim())
    };
    let codes = |replies: String| {
        let codes = replies
            .split(' ')
            .filter(|word| word.starts_with(['-', '+', ':']));
        codes.collect::<Vec<_>>().join(" ")
    };
    let (mut writer, mut reader) = (connect(), connect());
    let replies = reader.ask("GET a;INFO;AUTH admin wrong;HELLO 3;MGET a b");
    assert_eq!(codes(replies), "-NOAUTH -NOAUTH -WRONGPASS -NOAUTH -NOAUTH");
    let replies = writer.ask(&format!(
        "{};INCR a;CONFIG SET disk-rate 0;CLIENT KILL ID 1",
        auth("read-write")
    ));
    assert_eq!(codes(replies), "+OK :1 -NOPERM -NOPERM");
    let replies = reader.ask(&format!(
        "{};EXISTS a b;DEL a b;MULTI;INCR a;EXEC",
        auth("read-only")
    ));
    assert_eq!(codes(replies), "+OK :1 -NOPERM +OK -NOPERM -EXECABORT");
    assert_eq!(
        reader.ask("EVAL \"return redis.call('EXISTS', KEYS[1])\" 1 a"),
        ":1"
    );
    assert!(
        reader
            .ask("EVAL \"return redis.call('DEL', KEYS[1])\" 1 a")
            .starts_with('-')
    );
    assert_eq!(codes(writer.ask("RESET;INCR a")), "+RESET -NOAUTH");
    assert_eq!(
        writer.ask(&format!("{};CONFIG SET disk-rate 0", auth("admin"))),
        "+OK +OK"
    );
    assert!(
        connect()
            .ask(&format!("ECHO {}", "x".repeat(5000)))
            .contains("too much")
    );
}

/// All keys, by `SCAN`. `between` is shown those found so far.
fn scan(line: &mut Line, mut between: impl FnMut(&BTreeSet<String>)) -> BTreeSet<String> {
    let (mut cursor, mut keys) = (0u64, BTreeSet::new());
    loop {
        let reply = line.ask(&format!("SCAN {cursor} COUNT 20"));
        let words: Vec<_> = reply.split(' ').collect();
        keys.extend(words[3..].iter().map(|key| key.to_string()));
        cursor = words[1].parse().unwrap();
        assert!(cursor < 1 << 53);
        if cursor == 0 {
            return keys;
        }
        between(&keys);
    }
}
