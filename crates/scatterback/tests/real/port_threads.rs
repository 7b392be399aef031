//! Connections that a node has lent to its port threads.

use crate::hanging_up::while_paused;
use crate::harness::{PROGRAM, eventually};
use crate::secure::Secured;
use crate::threads::StoppedThread;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use scatterback::local::{Credentials, Settings};
use scatterback_protocol::Addr;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// A cluster, and the master of the tag `{x}`.
struct Scene {
    secured: Secured,
    tls: bool,
    addr: Addr,
    name: String,
}

struct Link {
    stream: BufReader<Box<dyn Stream>>,
    socket: TcpStream,
}

impl Scene {
    /// The long timeout keeps a busy machine from moving the slot.
    fn start(tls: bool, threads: &str) -> Scene {
        // A local cluster passes on no settings.
        let folder = tempfile::tempdir().unwrap();
        let program = folder.path().join("scatterback");
        let script =
            format!("#!/bin/sh\nSCATTERBACK_PORT_THREADS={threads} exec {PROGRAM} \"$@\"\n");
        std::fs::write(&program, script).unwrap();
        std::fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
        let settings = Settings {
            tls,
            auth: false,
            failure_timeout: Duration::from_secs(10),
            ..Secured::settings()
        };
        let secured = Secured::of(&program, settings);
        let addr = secured.set("{x}", "first");
        let place = (secured.cluster.client_addrs().iter()).position(|&it| it == addr);
        let name = secured.cluster.nodes()[place.unwrap()].name.clone();
        Scene {
            secured,
            tls,
            addr,
            name,
        }
    }

    fn connect(&self) -> Link {
        let socket = TcpStream::connect(self.addr).unwrap();
        (socket.set_read_timeout(Some(Duration::from_secs(20)))).unwrap();
        let mut stream: Box<dyn Stream> = Box::new(socket.try_clone().unwrap());
        if self.tls {
            let authority = Credentials(self.secured.cluster.dir()).client_authority();
            let mut roots = rustls::RootCertStore::empty();
            (roots.add(CertificateDer::from_pem_file(authority).unwrap())).unwrap();
            let config =
                rustls::ClientConfig::builder_with_provider(scatterback_runtime::tls::provider());
            let config = config.with_safe_default_protocol_versions().unwrap();
            let config = config.with_root_certificates(roots).with_no_client_auth();
            let session = rustls::ClientConnection::new(config.into(), self.addr.ip().into());
            stream = Box::new(rustls::StreamOwned::new(
                session.unwrap(),
                socket.try_clone().unwrap(),
            ));
        }
        Link {
            stream: BufReader::new(stream),
            socket,
        }
    }

    fn figure(&self, section: &str, name: &str) -> u64 {
        let info = self.connect().ask(&format!("INFO {section}"));
        let digits = info.split(name).nth(1).unwrap_or("0");
        digits.split([',', '\r']).next().unwrap().parse().unwrap()
    }

    /// It then has nothing locked.
    fn stop_in_sleep(&self, thread: &str) -> StoppedThread {
        let pid = self
            .secured
            .cluster
            .pid_of(&self.name)
            .unwrap()
            .as_raw_pid() as u32;
        eventually("it is stopped in its sleep", || {
            let stopped = StoppedThread::new(pid, thread);
            (stopped.is_in_poll(pid).then_some(stopped)).ok_or("it was awake")
        })
    }

    /// A port thread has answered it.
    fn lent(&self) -> Link {
        let mut link = self.connect();
        // The figures may lack the last reads of other connections.
        std::thread::sleep(Duration::from_millis(100));
        let before = self.figure("scatterback", "requests_at_port_threads:");
        eventually("a port thread answers", || {
            (0..10).for_each(|_| assert_eq!(link.ask("GET {x}"), "first"));
            let after = self.figure("scatterback", "requests_at_port_threads:");
            (after > before).then_some(()).ok_or(after)
        });
        link
    }
}

impl Link {
    fn send<S: AsRef<str>>(&mut self, commands: impl IntoIterator<Item = S>) {
        let pack = |it: S| {
            let words = Vec::from_iter(it.as_ref().split(' '));
            redis::cmd(words[0]).arg(&words[1..]).get_packed_command()
        };
        let bytes = Vec::from_iter(commands.into_iter().flat_map(pack));
        self.stream.get_mut().write_all(&bytes).unwrap();
        self.stream.get_mut().flush().unwrap();
    }

    /// A string itself, or else the first line.
    fn reply(&mut self) -> String {
        let mut line = String::new();
        self.stream.read_line(&mut line).unwrap();
        let Some(Ok(length)) = line.trim_end().strip_prefix('$').map(str::parse::<usize>) else {
            return line.trim_end().into();
        };
        let mut bytes = vec![0; length + 2];
        self.stream.read_exact(&mut bytes).unwrap();
        String::from_utf8(bytes[..length].into()).unwrap()
    }

    fn ask(&mut self, command: &str) -> String {
        self.send([command]);
        self.reply()
    }

    /// A process that another test is starting may hold a copy of the socket, and delay its close.
    fn close(self) {
        self.socket.shutdown(Shutdown::Write).unwrap();
    }
}

#[test]
fn each_connection_reads_its_own_writes_in_order_and_all_are_counted() {
    const ROUNDS: usize = 400;
    for tls in [false, true] {
        let scene = Scene::start(tls, "2");
        let links = [(); 6].map(|()| scene.lent());
        std::thread::sleep(Duration::from_millis(100));
        let before = scene.figure("commandstats", "cmdstat_get:calls=");
        let work = |number: usize, mut link: Link| {
            let (mut rng, mut count, mut gets) = (fastrand::Rng::with_seed(number as u64), 1, 0);
            link.ask(&format!("INCR {{x}}{number}"));
            for _ in 0..ROUNDS {
                let writes = Vec::from_iter((0..rng.usize(1..8)).map(|_| rng.u8(..8) == 0));
                let commands = writes
                    .iter()
                    .map(|&it| format!("{} {{x}}{number}", if it { "INCR" } else { "GET" }));
                match rng.bool() {
                    true => link.send(commands),
                    false => commands.for_each(|it| link.send([it])),
                }
                for is_write in writes {
                    (count, gets) = (count + u64::from(is_write), gets + u64::from(!is_write));
                    assert_eq!(
                        link.reply(),
                        format!("{}{count}", if is_write { ":" } else { "" })
                    );
                }
            }
            gets
        };
        let gets: u64 = std::thread::scope(|scope| {
            let links = links.into_iter().enumerate();
            let threads =
                Vec::from_iter(links.map(|(number, link)| scope.spawn(move || work(number, link))));
            threads.into_iter().map(|it| it.join().unwrap()).sum()
        });
        eventually("every read is counted once", || {
            let counted = scene.figure("commandstats", "cmdstat_get:calls=") - before;
            (counted == gets).then_some(()).ok_or((counted, gets))
        });
    }
}

#[test]
fn a_client_that_reads_late_gets_every_reply_whole_and_in_order() {
    for tls in [false, true] {
        let scene = Scene::start(tls, "1");
        let values = ["a", "b"].map(|it| it.repeat(100_000));
        for (key, value) in values.iter().enumerate() {
            assert_eq!(
                scene.connect().ask(&format!("SET {{x}}{key} {value}")),
                "+OK"
            );
        }
        let mut link = scene.lent();
        link.send((0..300).map(|it| format!("GET {{x}}{}", it % 2)));
        link.send(["INCR {x}n", "GET {x}n"]);
        std::thread::sleep(Duration::from_millis(300));
        (0..300).for_each(|it| assert!(link.reply() == values[it % 2], "reply {it}"));
        assert_eq!([link.reply(), link.reply()], [":1", "1"]);
    }
}

/// (rule: no-late-writes)
#[test]
fn an_abandoned_write_replaces_no_newer_value_whichever_thread_has_read_either() {
    let scene = Scene::start(false, "2");
    for (round, count) in [1, 2000].repeat(4).into_iter().enumerate() {
        let mut gone = scene.lent();
        let mut next = if round < 4 {
            scene.lent()
        } else {
            scene.connect()
        };
        while_paused(&scene.secured.cluster, &scene.name, || {
            gone.send(vec![format!("SET {{x}}{round} old"); count]);
            std::thread::sleep(Duration::from_millis(50));
            gone.close();
            next.send([format!("SET {{x}}{round} new")]);
        });
        assert_eq!(next.reply(), "+OK");
        eventually("the closed connection has ended", || {
            let list = next.ask("CLIENT LIST");
            (list.lines().count() == 1).then_some(()).ok_or(list)
        });
        assert_eq!(next.ask(&format!("GET {{x}}{round}")), "new");
    }
}

#[test]
fn a_port_thread_that_is_stuck_loses_its_connections_and_no_write_is_passed() {
    let scene = Scene::start(false, "1");
    let (mut gone, mut stays) = (scene.lent(), scene.lent());
    let _stopped = scene.stop_in_sleep("port");
    gone.send(["SET {x}k old"]);
    gone.close();
    assert_eq!(scene.connect().ask("APPEND {x}k new"), ":6");
    assert_eq!(stays.ask("GET {x}k"), "oldnew");
}

/// (rule: no-late-writes)
#[test]
fn a_newer_value_stays_if_a_close_is_stuck_behind_the_input_of_a_lent_socket() {
    let scene = Scene::start(false, "1");
    scene.lent().close();
    let mut next = scene.connect();
    eventually("the first connection has ended", || {
        let list = scene.connect().ask("CLIENT LIST");
        (list.lines().count() == 2).then_some(()).ok_or(list)
    });
    let port = scene.stop_in_sleep("port");
    let mut gone = scene.connect();
    (0..4).for_each(|_| assert_eq!(gone.ask("PING"), "+PONG"));
    let serving = scene.stop_in_sleep("scatterback");
    gone.socket.set_nonblocking(true).unwrap();
    let requests = b"SET {x}k old\r\n".repeat(1000);
    while gone.socket.write_all(&requests).is_ok() {}
    std::thread::sleep(Duration::from_millis(300));
    drop(gone);
    next.send(["SET {x}k new"]);
    drop(port);
    std::thread::sleep(Duration::from_millis(50));
    drop(serving);
    assert_eq!(next.reply(), "+OK");
    eventually("the closed connection has ended", || {
        let list = next.ask("CLIENT LIST");
        (list.lines().count() == 1).then_some(()).ok_or(list)
    });
    assert_eq!(next.ask("GET {x}k"), "new");
}

#[test]
fn no_read_is_answered_on_a_connection_once_its_killer_has_been_told() {
    let scene = Scene::start(false, "1");
    let mut killer = scene.lent();
    for _ in 0..20 {
        let mut victim = scene.lent();
        let id = victim.ask("CLIENT ID");
        assert_eq!(killer.ask(&format!("CLIENT KILL ID {}", &id[1..])), ":1");
        let read = redis::Cmd::get("{x}").get_packed_command();
        drop(victim.socket.write_all(&read));
        assert!(!matches!(victim.socket.read(&mut [0]), Ok(1)));
    }
}
