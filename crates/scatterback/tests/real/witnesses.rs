//! Reads whose sender asks the master's backups beside them: the Rust client's, and the proxy's (rule: witnesses-vouch).

use crate::harness::eventually;
use crate::proxy::rig::{Line, Proxy};
use crate::secure::Secured;
use scatterback::local::{Credentials, Process, Settings};
use scatterback_client::{Client, Command, Slot};
use scatterback_protocol::witness::{Key, Slip};
use scatterback_protocol::{Addr, LogId};
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tokio::runtime::Runtime;

const KEY: &str = "key";

/// The Rust client, which does nothing between calls.
struct Direct {
    client: Client,
    runtime: Runtime,
}

enum Reader {
    Direct(Direct),
    Proxied(Line, Proxy),
}

impl Direct {
    fn new(secured: &Secured) -> Direct {
        let mut options = secured.cluster.client_options().unwrap();
        options.timeout = Duration::from_secs(60);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let client = runtime.block_on(Client::connect(&secured.cluster.client_addrs(), options));
        let client = client.unwrap();
        Direct { client, runtime }
    }

    fn get(&self) -> Option<String> {
        let value = self.runtime.block_on(self.client.get(KEY)).unwrap();
        value.map(|it| String::from_utf8(it).unwrap())
    }

    fn master(&self) -> Addr {
        self.get();
        self.client.owner(Slot::of(KEY.as_bytes()))
    }

    /// A line of the master's `INFO`.
    fn info(&self, name: &str) -> String {
        let info = self
            .client
            .call_node(self.master(), Command::keyless("INFO"));
        let info =
            String::from_utf8(self.runtime.block_on(info).unwrap().into_bytes().unwrap()).unwrap();
        let mut lines = info.lines();
        lines
            .find_map(|it| it.strip_prefix(name)?.strip_prefix(':'))
            .unwrap()
            .into()
    }

    fn count(&self, name: &str) -> u64 {
        self.info(name).parse().unwrap()
    }
}

impl Reader {
    fn both(secured: &Secured) -> [Reader; 2] {
        let (cluster, credentials) = (&secured.cluster, Credentials(secured.cluster.dir()));
        let password_file = credentials.password_file("admin");
        let flags = cluster.settings().tls.then(|| {
            let (authority, file) = (credentials.client_authority(), password_file.display());
            format!(
                "--ca-file {} --user admin --password-file {file}",
                authority.display()
            )
        });
        let proxy = Proxy::in_front_of(
            cluster,
            cluster.settings().base_port - 1,
            &flags.unwrap_or_default(),
        );
        let mut line = proxy.connect();
        if let Ok(password) = std::fs::read_to_string(password_file) {
            assert_eq!(line.ask(&format!("AUTH admin {}", password.trim())), "+OK");
        }
        [
            Reader::Direct(Direct::new(secured)),
            Reader::Proxied(line, proxy),
        ]
    }

    fn get(&mut self) -> Option<String> {
        match self {
            Reader::Direct(it) => it.get(),
            Reader::Proxied(line, _) => Some(line.ask("GET key")).filter(|it| it != "$-1"),
        }
    }

    /// Reads until it leaves nine reads of ten to witnesses, and the master asks its jurors for hardly any.
    fn await_witnesses(&mut self, observer: &Direct) {
        let counts = || {
            let ways = ["confirmations_by_datagram", "confirmations_by_connection"];
            (
                observer.count("reads_witnessed"),
                ways.map(|it| observer.count(it)).iter().sum::<u64>(),
            )
        };
        eventually("witnesses vouch for the reads", || {
            let before = counts();
            (0..200).for_each(|_| drop(self.get()));
            let after = counts();
            match (
                after.0.saturating_sub(before.0),
                after.1.saturating_sub(before.1),
            ) {
                (180.., ..100) => Ok(()),
                counts => Err(counts),
            }
        });
    }
}

fn plain() -> Settings {
    Settings {
        tls: false,
        auth: false,
        nodes: 6,
        ..Secured::settings()
    }
}

/// Restarts each node with a changed command line, and then writes the key.
fn start(settings: Settings, mut change: impl FnMut(&Process, &mut Vec<String>)) -> Secured {
    let mut secured = Secured::new(settings);
    let nodes = secured.cluster.nodes().to_vec();
    secured
        .cluster
        .kill(&Vec::from_iter(nodes.iter().map(|it| &it.name)))
        .unwrap();
    for node in nodes {
        let mut argv = node.argv.clone();
        change(&node, &mut argv);
        secured.cluster.restart_with(&node.name, argv).unwrap();
    }
    secured.cluster.wait_until_ready(|_| Ok(())).unwrap();
    secured.set(KEY, "old");
    secured
}

fn set_thread(argv: &mut Vec<String>, choice: &str) {
    if let Some(at) = argv.iter().position(|it| it == "--replication-thread") {
        argv.drain(at..at + 2);
    }
    argv.extend(["--replication-thread".into(), choice.into()]);
}

fn node_at(secured: &Secured, addr: Addr) -> Process {
    let mut nodes = secured.cluster.nodes().iter();
    nodes
        .find(|it| it.client_addr == Some(addr))
        .unwrap()
        .clone()
}

#[test]
fn witnesses_vouch_with_and_without_tls_and_a_second_thread() {
    for (settings, thread) in [(Secured::settings(), "on"), (plain(), "off")] {
        let secured = start(settings, |_, argv| set_thread(argv, thread));
        for mut reader in Reader::both(&secured) {
            reader.await_witnesses(&Direct::new(&secured));
            assert_eq!(reader.get().unwrap(), "old");
        }
    }
}

#[test]
fn no_read_waits_for_witnesses_where_udp_is_blocked_or_the_level_is_too_low() {
    let mut sockets = Vec::new();
    let blocked = start(plain(), |node, _| {
        sockets.push(UdpSocket::bind(node.client_addr.unwrap()).unwrap())
    });
    let old = Secured::new(Settings {
        feature_level_max: Some(9),
        ..plain()
    });
    old.set(KEY, "old");
    for secured in [blocked, old] {
        for mut reader in Reader::both(&secured) {
            (0..3000).for_each(|_| assert_eq!(reader.get().unwrap(), "old"));
        }
        assert_eq!(Direct::new(&secured).count("reads_witnessed"), 0);
    }
    let unanswered = sockets.iter().map(|socket| {
        socket.set_nonblocking(true).unwrap();
        std::iter::from_fn(|| socket.recv(&mut [0; 128]).ok()).count()
    });
    let unanswered: usize = unanswered.sum();
    assert!((6..100).contains(&unanswered), "{unanswered} trials");
}

/// The master has replied, and all that could vouch for it are silent. It might as well have been deposed.
#[test]
fn neither_sender_believes_a_reply_for_which_nobody_has_vouched() {
    let secured = Secured::new(Settings {
        failure_timeout: Duration::from_secs(10),
        ..plain()
    });
    let (master, observer) = (secured.set(KEY, "old"), Direct::new(&secured));
    let others = (secured.cluster.nodes().iter()).filter(|it| it.client_addr != Some(master));
    let mut line = Line::new(std::net::TcpStream::connect(master).unwrap());
    let mut witnessed = || {
        let info = line.ask("INFO scatterback");
        let count = (info.split(' ')).find_map(|it| it.strip_prefix("reads_witnessed:"));
        count.unwrap().parse::<u64>().unwrap()
    };
    for mut reader in Reader::both(&secured) {
        eventually("the master has left that read to witnesses", || {
            reader.await_witnesses(&observer);
            let before = witnessed();
            (others.clone()).for_each(|it| secured.cluster.pause(&it.name).unwrap());
            // All their threads have stopped by then.
            std::thread::sleep(Duration::from_millis(100));
            std::thread::scope(|scope| {
                let read = scope.spawn(|| reader.get());
                std::thread::sleep(Duration::from_millis(300));
                let (was_believed, after) = (read.is_finished(), witnessed());
                (others.clone()).for_each(|it| secured.cluster.resume(&it.name).unwrap());
                assert!(!was_believed && read.join().unwrap().unwrap() == "old");
                (after > before).then_some(()).ok_or(after)
            })
        });
    }
}

#[test]
fn bad_requests_get_errors_and_unsigned_datagrams_get_nothing() {
    let secured = Secured::new(plain());
    let master = secured.set(KEY, "old");
    let mut line = Line::new(std::net::TcpStream::connect(master).unwrap());
    for words in [
        "WITNESS 1",
        "WITNESS -1 1 2 3 4",
        "WITNESS 65536 1 2 3 4",
        "WITNESS 1 1 2 3 x",
        "CONFIRM 1 -1",
    ] {
        assert!(
            line.ask(&format!("CLIENT {words}")).starts_with("-ERR "),
            "{words}"
        );
    }
    assert!(line.ask("CLIENT CONFIRM 999 0").starts_with("-TRYAGAIN "));

    let (socket, observer) = (
        UdpSocket::bind("127.0.0.1:0").unwrap(),
        Direct::new(&secured),
    );
    let log = LogId(observer.count("log"));
    let question = Slip {
        pass: 1,
        connection: 0,
        round: 1,
        log,
        incarnation: log,
        reading: None,
    };
    for node in secured.cluster.client_addrs() {
        for datagram in [
            &question.signed(Key([0; 16]))[..],
            &[],
            &[0; 71],
            &[0xff; 9000],
        ] {
            socket.send_to(datagram, node).unwrap();
        }
    }
    Reader::Direct(Direct::new(&secured)).await_witnesses(&observer);
    socket.set_nonblocking(true).unwrap();
    assert!(socket.recv(&mut [0; 128]).is_err());
}

#[test]
fn witnesses_vouch_for_a_long_pipeline() {
    let secured = Secured::new(plain());
    secured.set(KEY, "old");
    let [_, Reader::Proxied(mut line, _proxy)] = Reader::both(&secured) else {
        unreachable!()
    };
    let observer = Direct::new(&secured);
    eventually("many pipelines have been left to witnesses", || {
        for _ in 0..20 {
            assert_eq!(
                line.ask(&["GET key"; 100].join(";")),
                ["old"; 100].join(" ")
            );
        }
        let count = observer.count("reads_witnessed");
        (count > 20_000).then_some(()).ok_or(count)
    });
}

#[test]
fn no_read_is_stale_or_fails_through_pauses_crashes_and_moves() {
    let mut secured = Secured::new(Settings {
        failure_timeout: Duration::from_secs(1),
        segment_bytes: 64 << 10,
        nodes: 7,
        ..plain()
    });
    secured.set(KEY, "0");
    let (writer, observer, readers) = (
        Direct::new(&secured),
        Direct::new(&secured),
        Reader::both(&secured),
    );
    let (saved, is_over) = (&AtomicU64::new(0), &AtomicBool::new(false));
    let await_witnesses = || {
        let before = (observer.count("reads_witnessed"), saved.load(SeqCst));
        eventually("writes are saved, and reads are witnessed", || {
            let now = (observer.count("reads_witnessed"), saved.load(SeqCst));
            (now.0 > before.0 + 500 && now.1 > before.1 + 10)
                .then_some(())
                .ok_or(now)
        })
    };
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while !is_over.load(SeqCst) {
                let total = writer.runtime.block_on(writer.client.incr_by(KEY, 1));
                saved.store(total.unwrap() as u64, SeqCst);
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        for mut reader in readers {
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    let (least, found) = (saved.load(SeqCst), reader.get().unwrap());
                    assert!(
                        found.parse().is_ok_and(|it: u64| it >= least),
                        "{found} after {least}"
                    );
                }
            });
        }
        let faults = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for (is_of_master, fault) in [
                (false, "pause"),
                (false, "kill"),
                (true, "stop"),
                (true, "kill"),
                (true, "pause"),
            ] {
                await_witnesses();
                let (master, backups) = (observer.master(), observer.info("head_backups"));
                let backup = || backups.split(',').next()?.parse().ok();
                let name = node_at(
                    &secured,
                    backup().filter(|_| !is_of_master).unwrap_or(master),
                )
                .name;
                match fault {
                    "pause" => secured.cluster.pause(&name).unwrap(),
                    "kill" => secured.cluster.kill(&[&name]).unwrap(),
                    _ => assert!(secured.cluster.terminate(&name).unwrap().success()),
                }
                await_witnesses();
                match fault {
                    "pause" => secured.cluster.resume(&name).unwrap(),
                    _ => secured.cluster.restart(&name).unwrap(),
                }
                secured.cluster.wait_until_ready(|_| Ok(())).unwrap();
            }
            await_witnesses();
        }));
        is_over.store(true, SeqCst);
        faults.unwrap();
    });
}

/// The audit's library can hide a pause from all of a process's clocks.
#[cfg(target_arch = "x86_64")]
mod hidden_pauses {
    use super::*;
    use crate::snapshots::succeed;
    use crate::threads::StoppedThread;
    use redis::{Connection, Value};
    use scatterback_client::routing::{Asker, Fate};
    use scatterback_protocol::message::decode;
    use scatterback_protocol::witness::Witness;
    use scatterback_runtime::clock::now;
    use std::fs;
    use std::os::unix::fs::{FileExt, PermissionsExt};
    use std::time::Instant;
    use tempfile::TempDir;

    struct Hypervisor {
        secured: Secured,
        dir: TempDir,
    }

    impl Hypervisor {
        fn new(failure_timeout: Duration) -> Hypervisor {
            let dir = TempDir::new().unwrap();
            let source = concat!(
                env!("CARGO_MANIFEST_DIR"),
                "/../../testing/audit/shim/shim.c"
            );
            let library = dir.path().join("shim.so");
            succeed(
                std::process::Command::new("cc")
                    .args(["-shared", "-fPIC", source, "-o"])
                    .arg(&library),
            );
            let settings = Settings {
                failure_timeout,
                ..plain()
            };
            let secured = start(settings, |node, argv| {
                let (control, script) = (
                    dir.path().join(&node.name),
                    dir.path().join(format!("{}.sh", node.name)),
                );
                fs::write(&control, [0; 64]).unwrap();
                let (control, library) = (control.display(), library.display());
                let variables =
                    format!("AUDIT_HIDES_PAUSES=1 AUDIT_CONTROL={control} LD_PRELOAD={library}");
                fs::write(
                    &script,
                    format!("#!/bin/sh\n{variables} exec {} \"$@\"", argv[0]),
                )
                .unwrap();
                fs::set_permissions(&script, fs::Permissions::from_mode(0o700)).unwrap();
                argv[0] = script.display().to_string();
                set_thread(argv, "on");
            });
            Hypervisor { secured, dir }
        }

        fn hide_pause(&self, node: &Process, meanwhile: impl FnOnce()) {
            self.secured.cluster.pause(&node.name).unwrap();
            let began = Instant::now();
            meanwhile();
            let control = fs::File::options()
                .read(true)
                .write(true)
                .open(self.dir.path().join(&node.name));
            let (control, mut hidden) = (control.unwrap(), [0; 8]);
            control.read_exact_at(&mut hidden, 24).unwrap();
            let hidden = u64::from_le_bytes(hidden) + began.elapsed().as_nanos() as u64;
            control.write_all_at(&hidden.to_le_bytes(), 24).unwrap();
            self.secured.cluster.resume(&node.name).unwrap();
        }
    }

    /// The real asker on a connection that never leaves its node, as a sender's that gets no map.
    struct Pinned {
        asker: Asker<Value>,
        connection: Connection,
        socket: UdpSocket,
    }

    impl Pinned {
        fn new(node: Addr) -> Pinned {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket
                .set_read_timeout(Some(Duration::from_millis(1)))
                .unwrap();
            Pinned {
                asker: Asker::new(0),
                connection: crate::traffic::connect(node, Duration::from_secs(60)).unwrap(),
                socket,
            }
        }

        fn send(&mut self, commands: &[u8]) {
            let pass_for = |it: Witness| {
                let mut connection =
                    crate::traffic::connect(it.client_addr, Duration::from_secs(60)).ok()?;
                decode(
                    &redis::cmd("CLIENT")
                        .arg("WITNESS")
                        .query::<Vec<u8>>(&mut connection)
                        .ok()?,
                )
                .ok()
            };
            let (mut wire, count) = (Vec::new(), usize::from(!commands.is_empty()));
            self.asker
                .prepare(now(), (count, true), pass_for, &mut wire);
            self.connection
                .send_packed_command(&[&wire, commands].concat())
                .unwrap();
            for (to, datagram) in self.asker.take_questions() {
                self.socket.send_to(&datagram, to).unwrap();
            }
        }

        /// What the node has answered, and what became of that if it had to wait.
        fn receive(&mut self) -> (Value, Option<Fate>) {
            self.hear_own();
            let reply = self.connection.recv_response().unwrap();
            if self.asker.lets_pass(1) {
                self.hear_witnesses();
                return (reply, None);
            }
            self.asker.hold(reply, 0);
            loop {
                self.hear_witnesses();
                if let Some((reply, fate)) = self.asker.release() {
                    return (reply, Some(fate));
                }
                self.send(b"");
                self.hear_own();
            }
        }

        fn hear_own(&mut self) {
            while self.asker.is_next_own() {
                match self.connection.recv_response().unwrap() {
                    Value::BulkString(bytes) => self.asker.hear_master(now(), Some(&bytes)),
                    Value::Okay => self.asker.hear_master(now(), Some(b"OK")),
                    _ => self.asker.hear_master(now(), None),
                }
            }
        }

        fn hear_witnesses(&mut self) {
            let mut datagram = [0; 128];
            while let Ok(length) = self.socket.recv(&mut datagram) {
                self.asker.hear_witness(now(), &datagram[..length]);
            }
        }
    }

    #[test]
    fn the_stale_reply_of_a_master_that_is_cut_off_and_has_hidden_a_pause_is_void() {
        let it = Hypervisor::new(Duration::from_secs(1));
        let addr = Direct::new(&it.secured).master();
        let (master, mut pinned) = (node_at(&it.secured, addr), Pinned::new(addr));
        let old = Value::BulkString(b"old".into());
        eventually("witnesses vouch for twenty reads in a row", || {
            let mut read = || {
                pinned.send(b"GET key\r\n");
                pinned.receive()
            };
            (0..20)
                .all(|_| read() == (old.clone(), Some(Fate::Holds)))
                .then_some(())
                .ok_or(())
        });
        // No map and no refusal can reach the master without this thread.
        let _cut = StoppedThread::new(master.pid, "replication");
        it.hide_pause(&master, || {
            it.secured.set(KEY, "new");
            pinned.send(b"GET key\r\n");
        });
        assert_eq!(pinned.receive(), (old, Some(Fate::Void)));
    }

    #[test]
    fn a_master_that_has_hidden_a_pause_shows_no_key_that_expired_in_it() {
        const LIFE: Duration = Duration::from_millis(300);
        let it = Hypervisor::new(Duration::from_secs(10));
        let observer = Direct::new(&it.secured);
        let master = node_at(&it.secured, observer.master());
        for mut reader in Reader::both(&it.secured) {
            reader.await_witnesses(&observer);
            let set = Command::write("SET", KEY)
                .arg("old")
                .arg("PX")
                .number(LIFE.as_millis() as i64);
            observer
                .runtime
                .block_on(observer.client.call(set))
                .unwrap();
            std::thread::scope(|scope| {
                it.hide_pause(&master, || {
                    std::thread::sleep(LIFE + Duration::from_millis(10));
                    scope.spawn(|| assert_eq!(reader.get(), None));
                    std::thread::sleep(Duration::from_millis(10));
                })
            });
        }
    }
}
