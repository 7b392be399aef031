//! Requests whose outcome is in doubt, and commands of several steps that are cut short, against a
//! scripted cluster in which one node at a time owns every slot.

#[path = "doubts/batches.rs"]
mod batches;
#[path = "doubts/known_bugs.rs"]
mod known_bugs;
#[path = "doubts/moves.rs"]
mod moves;
#[path = "doubts/port.rs"]
mod port;

use port::Port;
use scatterback_client::Login;
use scatterback_proxy::{Access, Config, Listener, Proxy};
use scatterback_resp::frames::Scanner;
use scatterback_resp::parser::{Parsed, Parser};
use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// In a script: close the connection without an answer.
const HANG_UP: &str = "";
/// In a script: the node is declared dead, and returns as a new incarnation.
const DIE: &str = "die";
/// In a script: the same, and so does a node that has no slots, as in a partition.
const DIE_WITH_ANOTHER: &str = "die with another";
/// In a script: a real node's client port runs the request, and answers it.
const RUN: &str = "run";
/// In a script: the same, but the connection is closed without the answer.
const RUN_AND_HANG_UP: &str = "run and hang up";
/// In a script: the same, but the node is declared dead.
const RUN_AND_DIE: &str = "run and die";
const TIMEOUT: Duration = Duration::from_secs(2);
/// For the tests in which it should never pass.
const LONG_TIMEOUT: Duration = Duration::from_secs(60);

/// In a test, that ends only one task. A release build would abort.
static HAS_PROXY_PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn after_a_lost_answer_only_a_receipt_settles_a_write() {
    for command in ["INCR a", "BLPOP a 1", "EVAL script 1 a"] {
        for (receipt, expected) in [
            ("-ERR not now", "-INDOUBT"),
            ("*1\r\n:1", ":1"),
            ("*1\r\n-WRONGTYPE saved", "-WRONGTYPE saved"),
            ("*0", "-ERR not now"),
        ] {
            let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| match earlier {
                _ if request.starts_with("SETTLE") => receipt.into(),
                [] => HANG_UP.into(),
                _ => "-ERR not now".into(),
            });
            let reply = rig.connect().ask(command, 1);
            assert!(reply.starts_with(expected), "{command} got {reply}");
        }
    }
}

#[test]
fn a_write_across_slots_that_is_in_doubt_on_full_memory_is_settled() {
    for (receipt, expected) in [("*0", "-OOM full"), ("*1\r\n+OK", "+OK")] {
        let rig = Rig::with_trades(LONG_TIMEOUT / 6, move |request, earlier| {
            match earlier.iter().any(|it| it.contains("MSET")) {
                _ if request.starts_with("SETTLE") => receipt,
                false => HANG_UP,
                true => "-OOM full",
            }
            .into()
        });
        assert_eq!(rig.connect().ask("MSET a 1 b 2", 1), expected);
    }
}

/// A slot's dedup watermark lay in the future, and has then gone with an accepted loss.
#[test]
fn a_later_time_is_given_up_when_it_is_refused() {
    const FORGOTTEN: &str = "-FORGOTTEN a new one needs a sent-ms of at least 99000000000000";
    const TOO_LATE: &str = "-ERR sent-ms is too far ahead of this node's clock";
    for (commands, count, expected) in [
        ("INCR a", 1, ":1"),
        ("EVAL script 1 a", 1, ":1"),
        ("BLPOP a 1", 1, ":1"),
        ("MULTI;INCR a;EXEC", 3, "+OK +QUEUED *1 :1"),
        ("WATCH a;MULTI;INCR a;EXEC", 4, "+OK +OK +QUEUED *-1"),
    ] {
        let rig = Rig::new(LONG_TIMEOUT, |request, earlier| {
            match earlier.iter().filter(|it| it.starts_with("ONCE")).count() {
                _ if request.starts_with("WATCH") => "+OK",
                0 => FORGOTTEN,
                2 => TOO_LATE,
                _ if request.ends_with("EXEC") => "*1\r\n:1",
                _ => ":1",
            }
            .into()
        });
        let mut client = rig.connect();
        assert_eq!(client.ask("INCR a", 1), ":1");
        assert_eq!(client.ask(commands, count), expected, "{commands}");
        assert_eq!(client.ask("INCR a", 1), ":1");
        let times = rig.node.times.lock().unwrap();
        assert_eq!(times[2], "99000000000000");
        assert!(!times[3..].contains(&times[2]), "{commands}");
    }
}

#[test]
fn a_proxy_whose_clock_is_fast_dates_its_writes_by_the_clusters_time() {
    let rig = Rig::new(LONG_TIMEOUT, |_, earlier| {
        match earlier.iter().any(|it| it.starts_with("ONCE")) {
            false => "-ERR sent-ms is too far ahead of this node's clock, which shows 1000000000",
            true => ":1",
        }
        .into()
    });
    assert_eq!(rig.connect().ask("INCR a", 1), ":1");
    assert_eq!(rig.connect().ask("INCR b", 1), ":1");
    let times = rig.node.times.lock().unwrap();
    assert_eq!(Vec::from_iter(times.iter().map(String::len)), [13, 10, 10]);
}

#[test]
fn a_refused_login_says_nothing_about_a_write_that_was_sent_before() {
    let rig = Rig::with_users(|request, earlier| match request {
        "CLIENT ROLE" => "+read-write".into(),
        "AUTH game old" if !earlier.iter().any(|it| it == "ONCE INCR a") => "+OK".into(),
        "AUTH game old" => "-WRONGPASS".into(),
        _ => HANG_UP.into(),
    });
    let mut client = rig.connect();
    let reply = client.ask("AUTH game old;INCR a", 2);
    assert!(reply.starts_with("+OK -INDOUBT"), "{reply}");
    let reply = client.ask("INCR a", 1);
    assert!(reply.starts_with("-NOAUTH"), "{reply}");
}

#[test]
fn a_script_that_goes_without_once_cannot_write() {
    let rig = Rig::with_users(|request, _| match request {
        "CLIENT ROLE" => "+read-only".into(),
        _ => "+OK".into(),
    });
    rig.connect().ask("AUTH game old;EVAL script 1 a", 2);
    assert_eq!(rig.seen().last().unwrap(), "EVAL_RO script 1 a");
}

#[test]
fn a_script_whose_slot_may_vary_runs_without_once_and_is_never_repeated() {
    for (answer, expected) in [(":1", ":1"), (HANG_UP, "-INDOUBT")] {
        let rig = Rig::new(LONG_TIMEOUT, move |request, _| match request {
            "EVAL script 0" => answer.into(),
            _ => format!("-{}", scatterback_commands::UNREPEATABLE),
        });
        assert!(rig.connect().ask("EVAL script 0", 1).starts_with(expected));
        assert_eq!(rig.seen(), ["ONCE EVAL script 0", "EVAL script 0"]);
    }
}

#[test]
fn all_attempts_at_a_change_of_functions_have_one_id_and_none_goes_back() {
    let rig = Rig::new(LONG_TIMEOUT, |_, earlier| {
        let answers = [
            "-REVISION 5 ID",
            HANG_UP,
            "-INDOUBT x",
            "-REVISION 4",
            "-REVISION 6",
        ];
        answers.get(earlier.len()).unwrap_or(&"+OK").to_string()
    });
    assert_eq!(rig.connect().ask("FUNCTION FLUSH", 1), "+OK");
    let seen = rig.seen();
    assert_eq!(seen[0], "FUNCTION ATREVISION -1 FLUSH");
    let id = seen[1].split(' ').nth(4).unwrap();
    let attempt = |revision| format!("FUNCTION ATREVISION {revision} ID {id} FLUSH");
    assert_eq!(seen[1..6], [5, 5, 5, 5, 6].map(attempt));
}

#[test]
fn a_script_whose_own_error_reads_like_a_refusal_of_once_runs_once() {
    let script = "redis.call('INCR', 'a') return redis.error_reply(ARGV[1])";
    for text in [
        "ERR seq, acked and sent-ms must be whole numbers",
        scatterback_commands::UNREPEATABLE,
        "ERR within ONCE, a script must declare a key",
    ] {
        let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
        let reply = (rig.connect()).ask(&format!("EVAL \"{script}\" 0 \"{text}\""), 1);
        assert!(reply.ends_with(text), "{reply}");
        assert_eq!(rig.node.port.ask("GET a"), "$1 1", "{text}");
    }
}

#[test]
fn a_watch_is_lost_when_its_client_changes_its_user_or_its_protocol() {
    for (change, expected) in [
        ("AUTH other secret", "*-1"),
        ("HELLO 3", "_"),
        ("AUTH game secret", "*1 :1"),
        ("HELLO 2", "*1 :1"),
    ] {
        let rig = Rig::with_users(|request, _| match request {
            "CLIENT ROLE" => "+read-write".into(),
            _ if request.ends_with("EXEC") => "*1\r\n:1".into(),
            _ => "+OK".into(),
        });
        let mut client = rig.connect();
        client.ask(&format!("AUTH game secret;WATCH a;{change}"), 3);
        let reply = client.ask("MULTI;INCR a;EXEC", 3);
        assert_eq!(reply, format!("+OK +QUEUED {expected}"), "{change}");
        assert_eq!(rig.count("ONCE"), usize::from(expected == "*1 :1"));
    }
}

#[test]
fn a_command_that_needs_several_nodes_fails_its_transaction() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
    let mut client = rig.connect();
    for command in [
        "SCRIPT EXISTS name",
        "SCRIPT SHOW name",
        "script flush",
        "PUBSUB NUMSUB news",
    ] {
        let reply = client.ask(&format!("MULTI;{command};INCR a;EXEC"), 4);
        assert!(reply.contains("not allowed inside"), "{reply}");
        assert!(reply.contains("-EXECABORT"), "{reply}");
    }
    let reply = client.ask("MULTI;SCRIPT LOAD return;INCR a;EXEC", 4);
    assert!(reply.ends_with(" :1"), "{reply}");
}

#[test]
fn a_request_rides_out_two_deaths_and_is_not_sent_again_after_a_third() {
    for command in [
        "GET a",
        "INCR a",
        "EVAL_RO script 1 a",
        "BLPOP a 0",
        "DBSIZE",
    ] {
        for (failure, times, expected) in [(DIE, 2, ":1"), (DIE, 9, "-INDOUBT"), (HANG_UP, 9, ":1")]
        {
            let rig = Rig::new(LONG_TIMEOUT, move |_, earlier| {
                if earlier.len() < times { failure } else { ":1" }.into()
            });
            let reply = rig.connect().ask(command, 1);
            assert!(reply.starts_with(expected), "{command} got {reply}");
            assert!(expected == ":1" || rig.seen().len() == 3, "{command}");
        }
    }
}

#[test]
fn a_request_rides_out_five_deaths_if_masters_that_never_had_it_die_too() {
    for command in ["GET a", "SET a 1", "EVAL script 1 a", "BLPOP a 0", "DBSIZE"] {
        // How many masters die under it, how many of the first die with another, and how often it
        // is sent.
        for (deaths, shared, sent) in [(3, 1, 4), (5, 3, 6), (9, 1, 4), (9, 9, 6)] {
            let rig = Rig::with_bystander(move |_, earlier| match earlier.len() {
                count if count < shared => DIE_WITH_ANOTHER.into(),
                count if count < deaths => DIE.into(),
                _ => ":1".into(),
            });
            let reply = rig.connect().ask(command, 1);
            let expected = if deaths < sent { ":1" } else { "-INDOUBT" };
            assert!(reply.starts_with(expected), "{command} got {reply}");
            assert_eq!(rig.seen().len(), sent, "{command}");
        }
    }
}

#[test]
#[should_panic(expected = "an innocent request is given up")]
fn known_bug_an_innocent_request_is_given_up_when_only_its_own_masters_die() {
    let rig = Rig::new(LONG_TIMEOUT, |_, earlier| {
        if earlier.len() < 3 { DIE } else { "+OK" }.into()
    });
    let reply = rig.connect().ask("SET a 1", 1);
    assert!(reply == "+OK", "an innocent request is given up");
}

#[test]
fn a_fatal_read_in_a_pipeline_is_given_up_alone() {
    // The replies to the reads before it are lost with the node.
    let rig = Rig::new(LONG_TIMEOUT, |request, _| {
        if request == "GET {a}fatal" { DIE } else { ":1" }.into()
    });
    let pipeline = format!("{}GET {{a}}fatal", "GET a;".repeat(20));
    let replies = rig.connect().ask(&pipeline, 21);
    assert!(replies.starts_with(&format!("{}-INDOUBT", ":1 ".repeat(20))));
    assert_eq!(rig.count("GET {a}fatal"), 3);
}

#[test]
fn a_command_behind_a_long_pop_has_its_whole_timeout() {
    let rig = Rig::new(TIMEOUT, |request, earlier| match earlier.len() {
        _ if request.contains("BLPOP") => {
            sleep(TIMEOUT + Duration::from_millis(100));
            "*-1".into()
        }
        1 => HANG_UP.into(),
        _ => ":1".into(),
    });
    assert_eq!(rig.connect().ask("BLPOP a 60;INCR a", 2), "*-1 :1");
}

/// The node restarts after the first step, and the proxy's map shows that only later. In the new log's
/// order, the key comes before the place where the scan stands.
#[test]
fn a_scan_misses_no_key_at_a_restarted_node_that_the_map_does_not_show_yet() {
    let rig = Rig::new(LONG_TIMEOUT, |request, earlier| {
        let is_for_old_log = request.contains("LOG 1 ");
        match earlier.iter().filter(|it| it.contains("SCAN")).count() {
            0 => "*2\r\n+65536\r\n*0",
            1 if is_for_old_log => "-TRYAGAIN this node has another log",
            _ if is_for_old_log => DIE,
            _ if request.ends_with("SCAN 0") => "*2\r\n+0\r\n*1\r\n+key",
            _ => "*2\r\n+0\r\n*0",
        }
        .into()
    });
    let mut client = rig.connect();
    let first = client.ask("SCAN 0", 1);
    let next = format!("SCAN {}", first.split(' ').nth(2).unwrap());
    assert_eq!(client.ask(&next, 1), "*2 $1 0 *1 +key");
}

struct Rig {
    proxy: SocketAddr,
    /// The proxy dies when this is dropped.
    proxy_life: oneshot::Sender<()>,
    node: Arc<Node>,
}

/// It is given a request and all earlier ones. A request is led by `ONCE` or `SETTLE` if it was
/// wrapped so, and a transaction's commands are joined by commas.
type Script = dyn Fn(&str, &[String]) -> String + Send + Sync;

struct Node {
    addr: SocketAddr,
    /// Its own incarnation, and that of a node without slots, if the map lists one.
    incarnations: Mutex<(usize, Option<usize>)>,
    script: Box<Script>,
    /// Otherwise it does not say what its feature level is.
    has_trades: bool,
    port: Port,
    seen: Mutex<Vec<String>>,
    /// The sender, `seq` and `acked` of each `ONCE`.
    names: Mutex<Vec<Vec<String>>>,
    /// The `sent-ms` of each.
    times: Mutex<Vec<String>>,
    /// The connections that do not wait for a map. One that waits for input shows its socket.
    links: Mutex<HashMap<usize, Option<RawFd>>>,
}

struct Connection(TcpStream);

impl Rig {
    fn new(
        timeout: Duration,
        script: impl Fn(&str, &[String]) -> String + Send + Sync + 'static,
    ) -> Rig {
        Rig::start(timeout, None, None, false, Box::new(script))
    }

    fn with_trades(
        timeout: Duration,
        script: impl Fn(&str, &[String]) -> String + Send + Sync + 'static,
    ) -> Rig {
        Rig::start(timeout, None, None, true, Box::new(script))
    }

    fn with_bystander(script: impl Fn(&str, &[String]) -> String + Send + Sync + 'static) -> Rig {
        Rig::start(LONG_TIMEOUT, None, Some(100), false, Box::new(script))
    }

    fn with_users(script: impl Fn(&str, &[String]) -> String + Send + Sync + 'static) -> Rig {
        Rig::start(
            LONG_TIMEOUT,
            Some(own_login()),
            None,
            false,
            Box::new(script),
        )
    }

    fn start(
        timeout: Duration,
        login: Option<Login>,
        bystander: Option<usize>,
        has_trades: bool,
        script: Box<Script>,
    ) -> Rig {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let node = Arc::new(Node {
            addr: listener.local_addr().unwrap(),
            incarnations: Mutex::new((1, bystander)),
            script,
            has_trades,
            port: Port::start(),
            seen: Mutex::default(),
            names: Mutex::default(),
            times: Mutex::default(),
            links: Mutex::default(),
        });
        let (proxy, proxy_life) = start_proxy(node.addr, timeout, login);
        let rig = Rig {
            proxy,
            proxy_life,
            node: node.clone(),
        };
        spawn(move || {
            for stream in listener.incoming().flatten() {
                let node = node.clone();
                spawn(move || {
                    let client = node.port.connect();
                    node.serve(stream, client);
                    node.links.lock().unwrap().remove(&client);
                });
            }
        });
        rig
    }

    fn connect(&self) -> Connection {
        Connection(TcpStream::connect(self.proxy).unwrap())
    }

    fn seen(&self) -> Vec<String> {
        self.node.seen.lock().unwrap().clone()
    }

    fn count(&self, start: &str) -> usize {
        self.seen()
            .iter()
            .filter(|it| it.starts_with(start))
            .count()
    }
}

impl Node {
    /// Replies are sent when no further request has arrived, so a failure loses several.
    fn serve(&self, mut stream: TcpStream, client: usize) -> Option<()> {
        let (mut bytes, mut parser) = (Vec::new(), Parser::default());
        let (mut queued, mut replies) = (None::<String>, String::new());
        let mut unrun = Vec::new();
        // A proxy reads the ledgers of all slots, on a link that has nothing else. One by one, that takes long.
        let mut ledger_reads = Vec::new();
        loop {
            while parser.parse(&mut bytes).unwrap() != Parsed::Request {
                if !ledger_reads.is_empty() {
                    let all = self
                        .port
                        .run_all(client, &std::mem::take(&mut ledger_reads));
                    replies.extend(all.into_iter().map(|it| it + "\r\n"));
                }
                let unsent = Vec::from_iter(replies.drain(..).map(|it| it as u8));
                stream.write_all(&unsent).ok()?;
                (self.links.lock().unwrap()).insert(client, Some(stream.as_raw_fd()));
                let has_input = stream.peek(&mut [0]).is_ok();
                self.links.lock().unwrap().insert(client, None);
                has_input.then_some(())?;
                read_more(&mut stream, &mut bytes)?;
            }
            let words = parser.arguments().iter();
            let words = words.map(|it| String::from_utf8_lossy(&bytes[it.clone()]).into_owned());
            let mut words: Vec<_> = words.collect();
            if queued.is_none() {
                unrun.clear();
            }
            unrun.extend(bytes.drain(..parser.finish()));
            let wrapper = match &*words[0] {
                "ONCE" if words[3] == "SETTLE" => "SETTLE ",
                "ONCE" => "ONCE ",
                _ => "",
            };
            if !wrapper.is_empty() {
                self.names.lock().unwrap().push(words[1..4].to_vec());
                self.times.lock().unwrap().push(words[4].clone());
                words.drain(..5);
            }
            let command = words.join(" ");
            replies += &match (&*command, &mut queued) {
                _ if command.starts_with("CLUSTER NEXTMAP") => {
                    self.links.lock().unwrap().remove(&client);
                    self.next_map(&words[2])
                }
                ("PING", None) => "+PONG".into(),
                _ if command.starts_with("HKEYS") => {
                    ledger_reads.append(&mut unrun);
                    continue;
                }
                ("UNWATCH", _) => self.port.run(client, &unrun),
                ("CLIENT CLUSTER", _) if self.has_trades => self.port.run(client, &unrun),
                _ if command.starts_with("CLIENT") && command != "CLIENT ROLE" => "+OK".into(),
                ("AUTH proxy secret", _) => "+OK".into(),
                ("MULTI", _) => {
                    queued = Some(String::new());
                    "+OK".into()
                }
                ("EXEC", _) | (_, None) => {
                    let queued = queued.take().unwrap_or_default();
                    self.answer(format!("{wrapper}{queued}{command}"), client, &unrun)?
                }
                (_, Some(queued)) => {
                    *queued += &format!("{command},");
                    "+QUEUED".into()
                }
            };
            replies += "\r\n";
        }
    }

    fn answer(&self, request: String, client: usize, bytes: &[u8]) -> Option<String> {
        let mut seen = self.seen.lock().unwrap();
        let earlier = seen.clone();
        seen.push(request.clone());
        drop(seen);
        let mut answer = (self.script)(&request, &earlier);
        if [RUN, RUN_AND_HANG_UP, RUN_AND_DIE].contains(&&*answer) {
            let reply = self.port.run(client, bytes);
            answer = match &*answer {
                RUN_AND_HANG_UP => HANG_UP.into(),
                RUN_AND_DIE => DIE.into(),
                _ => reply,
            };
        }
        if answer == DIE || answer == DIE_WITH_ANOTHER {
            // The proxy closes the connection when it sees the new map.
            let mut incarnations = self.incarnations.lock().unwrap();
            let (own, other) = *incarnations;
            *incarnations = (own + 1, other.map(|it| it + usize::from(answer != DIE)));
            drop(incarnations);
            loop {
                std::thread::park();
            }
        }
        Some(answer).filter(|answer| answer != HANG_UP)
    }

    fn next_map(&self, known: &str) -> String {
        for _ in 0..100 {
            let (addr, (n, other)) = (self.addr, *self.incarnations.lock().unwrap());
            if n.to_string() != known {
                let nodes = match other {
                    Some(other) => format!("*4\r\n+{addr}\r\n:{n}\r\n+{addr}\r\n:{other}"),
                    None => format!("*2\r\n+{addr}\r\n:{n}"),
                };
                return format!("*4\r\n:{n}\r\n:{n}\r\n{nodes}\r\n*2\r\n:16383\r\n:0");
            }
            sleep(Duration::from_millis(5));
        }
        "$-1".into()
    }
}

impl Connection {
    /// Sends commands, separated by semicolons. Returns so many replies, with a space for each
    /// line's end.
    fn ask(&mut self, commands: &str, replies: usize) -> String {
        let text = format!("{}\r\n", commands.replace(';', "\r\n"));
        self.0.write_all(text.as_bytes()).unwrap();
        let (mut bytes, mut scanner) = (Vec::new(), Scanner::default());
        while scanner.scan(&bytes, replies).unwrap().is_none() {
            read_more(&mut self.0, &mut bytes).unwrap();
        }
        let text = String::from_utf8(bytes).unwrap();
        text.trim_end().replace("\r\n", " ")
    }
}

fn own_login() -> Login {
    Login {
        user: "proxy".into(),
        password: b"secret".into(),
    }
}

fn start_proxy(
    node: SocketAddr,
    timeout: Duration,
    login: Option<Login>,
) -> (SocketAddr, oneshot::Sender<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (addr, (life, death)) = (listener.local_addr().unwrap(), oneshot::channel());
    static HOOK: std::sync::Once = std::sync::Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            HAS_PROXY_PANICKED.fetch_or(std::thread::current().name() == Some("proxy"), SeqCst);
            usual(panic)
        }))
    });
    let thread = std::thread::Builder::new().name("proxy".into());
    (thread.spawn(move || run_proxy(listener, death, node, timeout, login))).unwrap();
    (addr, life)
}

fn run_proxy(
    listener: TcpListener,
    death: oneshot::Receiver<()>,
    node: SocketAddr,
    timeout: Duration,
    login: Option<Login>,
) {
    let config = Config {
        seeds: vec![node.into()],
        splits_writes: Some(true),
        timeout,
        clients_max: 10,
        buffer_bytes_max: 16 << 20,
        access: scatterback_runtime::Live::fixed(Access {
            login,
            ..Access::default()
        }),
        client_tls: None,
    };
    listener.set_nonblocking(true).unwrap();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    tokio::task::LocalSet::new().block_on(&runtime.enable_all().build().unwrap(), async {
        let listeners = vec![Listener::Tcp(listener.try_into().unwrap())];
        let proxy = Proxy::new(config).unwrap();
        tokio::select! {
            ended = proxy.run(listeners, std::future::pending()) => ended.unwrap(),
            _ = death => {}
        }
    });
}

fn read_more(stream: &mut TcpStream, bytes: &mut Vec<u8>) -> Option<()> {
    let mut chunk = [0; 4096];
    let length = stream.read(&mut chunk).ok().filter(|&length| length > 0)?;
    bytes.extend_from_slice(&chunk[..length]);
    Some(())
}
