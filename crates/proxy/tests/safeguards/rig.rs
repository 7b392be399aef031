//! A proxy in front of scripted nodes, which share the slots evenly.

use crate::port::Port;
use scatterback_client::Login;
use scatterback_proxy::{Access, Config, Listener, Proxy, Stats};
use scatterback_resp::frames::Scanner;
use scatterback_resp::parser::{Parsed, Parser};
use scatterback_resp::slot::{SLOT_COUNT, Slot};
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixListener, UnixStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot};

/// Nothing takes this long unless a test is failing.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Rig {
    proxy: SocketAddr,
    pub nodes: Arc<Nodes>,
    stats: mpsc::UnboundedSender<Question>,
}

/// The proxy's thread gives its stats, and then stands still until the other end of the brake is dropped.
struct Question {
    answer: oneshot::Sender<Stats>,
    brake: std::sync::mpsc::Receiver<()>,
}

/// Returns the answer, or None for that of a healthy node that has nothing to say.
type Script = dyn Fn(&Request) -> Option<String> + Send + Sync;

pub struct Nodes {
    addrs: Vec<SocketAddr>,
    script: Box<Script>,
    /// It runs what the script lets pass. Without one, the nodes take no stamps, like those of release 0.1.
    pub port: Option<Port>,
    /// Those that have left the map. The slots of each go to the next.
    dead: Mutex<Vec<usize>>,
    /// This node shows the first map, whoever has died.
    behind: Mutex<Option<usize>>,
    /// In the order in which they arrived.
    seen: Mutex<Vec<Request>>,
    /// The sender and the number of each `ONCE`, with its command.
    pub tickets: Mutex<Vec<(String, String)>>,
    clock_read_at: Mutex<Option<Instant>>,
}

/// A command without its `ONCE`. A transaction's commands are joined by commas.
#[derive(Clone)]
pub struct Request {
    pub node: usize,
    pub command: String,
    /// How often this command has come before, at any node.
    pub repeats: usize,
    pub socket: Arc<TcpStream>,
}

pub struct Connection(pub TcpStream);

impl Rig {
    pub fn new(
        nodes: usize,
        script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
    ) -> Rig {
        Rig::with(nodes, |_| {}, script)
    }

    pub fn with(
        nodes: usize,
        adjust: impl FnOnce(&mut Config),
        script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
    ) -> Rig {
        Rig::start(nodes, None, adjust, script)
    }

    /// One node with a real client port, which refuses late writes.
    pub fn real(
        adjust: impl FnOnce(&mut Config),
        script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
    ) -> Rig {
        Rig::start(1, Some(Port::start()), adjust, script)
    }

    fn start(
        nodes: usize,
        port: Option<Port>,
        adjust: impl FnOnce(&mut Config),
        script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
    ) -> Rig {
        let listeners = Vec::from_iter((0..nodes).map(|_| bind()));
        let nodes = Arc::new(Nodes {
            addrs: Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap())),
            script: Box::new(script),
            port,
            dead: Mutex::default(),
            behind: Mutex::default(),
            seen: Mutex::default(),
            tickets: Mutex::default(),
            clock_read_at: Mutex::default(),
        });
        for (node, listener) in listeners.into_iter().enumerate() {
            let nodes = nodes.clone();
            std::thread::spawn(move || {
                for socket in listener.incoming().flatten() {
                    let nodes = nodes.clone();
                    std::thread::spawn(move || nodes.converse(node, Arc::new(socket)));
                }
            });
        }
        Rig::before(nodes, adjust)
    }

    /// Another proxy in front of the same nodes.
    pub fn other_proxy(&self) -> Rig {
        Rig::before(self.nodes.clone(), |_| {})
    }

    fn before(nodes: Arc<Nodes>, adjust: impl FnOnce(&mut Config)) -> Rig {
        let proxy = bind();
        let mut config = Config {
            seeds: nodes.addrs.iter().map(|&it| it.into()).collect(),
            splits_writes: None,
            timeout: PATIENCE / 2,
            clients_max: 1000,
            buffer_bytes_max: 16 << 20,
            access: scatterback_runtime::Live::fixed(Access::default()),
            client_tls: None,
        };
        adjust(&mut config);
        let (addr, (stats, questions)) = (proxy.local_addr().unwrap(), mpsc::unbounded_channel());
        let local = UnixListener::bind_addr(&unix_addr(addr)).unwrap();
        std::thread::spawn(move || run_proxy((proxy, local), config, questions));
        let rig = Rig {
            proxy: addr,
            nodes,
            stats,
        };
        // A proxy can date nothing from before its own start.
        rig.stats();
        rig
    }

    pub fn connect(&self) -> Connection {
        let socket = TcpStream::connect(self.proxy).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Connection(socket)
    }

    pub fn connect_locally(&self) -> UnixStream {
        UnixStream::connect_addr(&unix_addr(self.proxy)).unwrap()
    }

    /// As by SIGTERM.
    pub fn stop(&mut self) {
        self.stats = mpsc::unbounded_channel().0;
    }

    pub fn stats(&self) -> Stats {
        self.stats_and_brake(std::sync::mpsc::channel().1)
    }

    fn stats_and_brake(&self, brake: std::sync::mpsc::Receiver<()>) -> Stats {
        let (answer, stats) = oneshot::channel();
        self.stats.send(Question { answer, brake }).unwrap();
        stats.blocking_recv().unwrap()
    }

    /// The proxy gets no turn on a core meanwhile.
    pub fn while_paused(&self, act: impl FnOnce()) {
        let (_held, brake) = std::sync::mpsc::channel();
        self.stats_and_brake(brake);
        std::thread::sleep(Duration::from_millis(100));
        act()
    }

    /// The proxy stands still during `act`, and then for 100 ms after each of so many turns.
    pub fn starve_after(&self, turns: usize, act: impl FnOnce()) {
        let mut held = Vec::new();
        self.while_paused(|| {
            act();
            held.extend((0..turns).map(|_| {
                let ((held, brake), (answer, stats)) =
                    (std::sync::mpsc::channel::<()>(), oneshot::channel());
                self.stats.send(Question { answer, brake }).unwrap();
                (held, stats)
            }));
        });
        for (_held, stats) in held {
            stats.blocking_recv().unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Waits until the proxy takes clients.
    pub fn await_ready(&self) {
        self.connect().ask("PING", 1);
    }

    /// A name whose slot is at this node, while all live.
    pub fn name_at(&self, node: usize) -> String {
        let share = SLOT_COUNT.div_ceil(self.nodes.addrs.len());
        let mut names = (0..).map(|number| format!("name{number}"));
        (names.find(|name| Slot::of(name.as_bytes()).index() / share == node)).unwrap()
    }

    pub fn declare_dead(&self, node: usize) {
        self.nodes.dead.lock().unwrap().push(node);
    }

    pub fn keep_behind(&self, node: Option<usize>) {
        *self.nodes.behind.lock().unwrap() = node;
    }

    /// The requests so far that contain this text.
    pub fn seen(&self, text: &str) -> Vec<Request> {
        let seen = self.nodes.seen.lock().unwrap();
        Vec::from_iter(seen.iter().filter(|it| it.command.contains(text)).cloned())
    }

    /// Waits for the request with this text that comes after so many others with it.
    pub fn await_request(&self, text: &str, earlier: usize) -> Request {
        await_that(&format!("no node got {text}"), || {
            self.seen(text).len() > earlier
        });
        self.seen(text).swap_remove(earlier)
    }

    /// Waits until a node has sent another reading of its clock. Returns a time from before it was taken.
    pub fn await_clock_reading(&self) -> Instant {
        let last = || self.nodes.clock_read_at.lock().unwrap();
        last().take();
        await_that("no clock was read", || last().is_some());
        last().unwrap()
    }

    /// Waits until the real port has answered so many.
    pub fn await_writes(&self, count: usize) {
        let port = self.nodes.port.as_ref().unwrap();
        await_that("too few writes have run", || port.writes() >= count);
    }
}

pub fn await_that(failure: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < PATIENCE, "{failure}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// For a scene in which the test itself must be quick. `set` returns None if its clock shows that the machine
/// has held it up for too long. It must not look at what the proxy has made of the scene.
pub fn set_scene<T>(mut set: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(scene) = set() {
            return scene;
        }
        assert!(
            began.elapsed() < PATIENCE * 6,
            "the machine is too slow for this scene"
        );
    }
}

pub fn with_users(config: &mut Config) {
    let (user, password) = ("proxy".into(), b"secret".to_vec());
    let login = Some(Login { user, password });
    config.access = scatterback_runtime::Live::fixed(Access {
        login,
        ..Access::default()
    });
}

pub fn stay_silent() -> ! {
    loop {
        std::thread::park()
    }
}

impl Request {
    pub fn hang_up(&self) -> Option<String> {
        let _ = self.socket.shutdown(Shutdown::Both);
        None
    }

    pub fn write(&self, bytes: &[u8]) {
        let _ = (&*self.socket).write_all(bytes);
    }

    pub fn shares_connection_with(&self, other: &Request) -> bool {
        Arc::ptr_eq(&self.socket, &other.socket)
    }
}

impl Connection {
    /// Sends commands, separated by semicolons. Returns so many replies, with a space for each
    /// line's end.
    pub fn ask(&mut self, commands: &str, replies: usize) -> String {
        let commands = format!("{}\r\n", commands.replace(';', "\r\n"));
        self.0.write_all(commands.as_bytes()).unwrap();
        self.read(replies)
    }

    pub fn read(&mut self, replies: usize) -> String {
        let (mut bytes, mut scanner) = (Vec::new(), Scanner::default());
        while scanner.scan(&bytes, replies).unwrap().is_none() {
            read_more(&self.0, &mut bytes).expect("a reply");
        }
        let text = String::from_utf8_lossy(&bytes);
        text.trim_end().replace("\r\n", " ")
    }

    pub fn is_closed_by_the_proxy(&mut self) -> bool {
        matches!(uninterrupted(|| self.0.read(&mut [0])), Ok(0))
    }

    /// Waits for a reply, and leaves it unread.
    pub fn peek(&self) -> std::io::Result<usize> {
        uninterrupted(|| self.0.peek(&mut [0]))
    }
}

impl Nodes {
    fn converse(&self, node: usize, socket: Arc<TcpStream>) -> Option<()> {
        let (mut bytes, mut parser, mut queued) = (Vec::new(), Parser::default(), None::<String>);
        socket.set_nodelay(true).ok()?;
        let (client, mut unrun) = (self.port.as_ref().map_or(0, Port::connect), Vec::new());
        loop {
            while parser.parse(&mut bytes).unwrap() != Parsed::Request {
                read_more(&socket, &mut bytes)?;
            }
            let words = parser.arguments().iter().map(|it| &bytes[it.clone()]);
            let words = Vec::from_iter(words.map(String::from_utf8_lossy));
            let command = words[if words[0] == "ONCE" { 5 } else { 0 }..].join(" ");
            if words[0] == "ONCE" {
                self.tickets
                    .lock()
                    .unwrap()
                    .push((words[1..3].join(" "), command.clone()));
            }
            if queued.is_none() {
                unrun.clear();
            }
            unrun.extend(bytes.drain(..parser.finish()));
            let run = || self.port.as_ref().map(|port| port.run(client, &unrun));
            let clock_read_at = command.starts_with("CLIENT CLOCK").then(Instant::now);
            let answer = match (&*command, &mut queued) {
                ("MULTI", _) => {
                    queued = Some(String::new());
                    "+OK".into()
                }
                ("EXEC", _) => self.answer(node, queued.take()? + "EXEC", &socket, run),
                (_, Some(queued)) => {
                    *queued += &format!("{command},");
                    "+QUEUED".into()
                }
                ("CLIENT CLOCK" | "CLIENT CLOCK 2", None) => {
                    run().unwrap_or("-ERR unknown subcommand".into())
                }
                (_, None) => match command.strip_prefix("CLUSTER NEXTMAP ") {
                    Some("-1") if *self.behind.lock().unwrap() == Some(node) => {
                        self.map_without(&[])
                    }
                    Some(digest) => self.next_map(digest.parse().unwrap()),
                    None => self.answer(node, command, &socket, run),
                },
            };
            // A port must know that its node has refused a write, so it gets one that it refuses itself.
            if let (Some(port), true) = (&self.port, answer == "-TRYAGAIN later") {
                port.run(client, b"ONCE rig 1 0 1 PING\r\n");
            }
            (&*socket)
                .write_all(&Vec::from_iter(
                    (answer + "\r\n").chars().map(|it| it as u8),
                ))
                .ok()?;
            if clock_read_at.is_some() {
                *self.clock_read_at.lock().unwrap() = clock_read_at;
            }
        }
    }

    fn answer(
        &self,
        node: usize,
        command: String,
        socket: &Arc<TcpStream>,
        run: impl Fn() -> Option<String>,
    ) -> String {
        let mut seen = self.seen.lock().unwrap();
        let request = Request {
            node,
            repeats: seen.iter().filter(|it| it.command == command).count(),
            command,
            socket: socket.clone(),
        };
        seen.push(request.clone());
        drop(seen);
        let queued = request.command.matches(',').count();
        (self.script)(&request)
            .or_else(run)
            .unwrap_or_else(|| match &request.command {
                it if it.contains("subscribe ") => ">1\r\n+subscribe".into(),
                it if it.ends_with("EXEC") => format!("*{queued}{}", "\r\n:1".repeat(queued)),
                _ => "+OK".into(),
            })
    }

    /// Like a real node, it answers after more than a second if nothing changes.
    fn next_map(&self, digest: i64) -> String {
        for _ in 0..120 {
            let dead = self.dead.lock().unwrap().clone();
            if dead.len() as i64 != digest {
                return self.map_without(&dead);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        "$-1".into()
    }

    fn map_without(&self, dead: &[usize]) -> String {
        let (count, version) = (self.addrs.len(), dead.len());
        let living = Vec::from_iter((0..count).filter(|node| !dead.contains(node)));
        let mut map = format!("*4\r\n:{version}\r\n:{version}\r\n*{}", 2 * living.len());
        for &node in &living {
            map += &format!("\r\n+{}\r\n:{}", self.addrs[node], node + 1);
        }
        map += &format!("\r\n*{}", 2 * count);
        for node in 0..count {
            let last = SLOT_COUNT.min((node + 1) * SLOT_COUNT.div_ceil(count)) - 1;
            let owner = living.iter().position(|&it| it >= node).unwrap_or(0);
            map += &format!("\r\n:{last}\r\n:{owner}");
        }
        map
    }
}

fn unix_addr(proxy: SocketAddr) -> unix::SocketAddr {
    unix::SocketAddr::from_abstract_name(format!("proxy-{}-{proxy}", std::process::id())).unwrap()
}

fn bind() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

fn run_proxy(
    (listener, local): (TcpListener, UnixListener),
    config: Config,
    mut questions: mpsc::UnboundedReceiver<Question>,
) {
    listener.set_nonblocking(true).unwrap();
    local.set_nonblocking(true).unwrap();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let listeners = vec![
            Listener::Unix(local.try_into().unwrap()),
            Listener::Tcp(listener.try_into().unwrap()),
        ];
        let proxy = Proxy::new(config).unwrap();
        let until_the_test_ends = async {
            while let Some(question) = questions.recv().await {
                let _ = question.answer.send(proxy.stats());
                let _ = question.brake.recv();
                tokio::task::yield_now().await;
            }
        };
        let run = proxy.clone().run(listeners, until_the_test_ends);
        run.await.unwrap()
    });
}

/// A read with a timeout fails if its process is stopped and continued.
pub fn uninterrupted<T>(mut read: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    loop {
        match read() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

fn read_more(mut socket: &TcpStream, bytes: &mut Vec<u8>) -> Option<()> {
    let mut chunk = [0; 4096];
    let length = uninterrupted(|| socket.read(&mut chunk))
        .ok()
        .filter(|&length| length > 0)?;
    bytes.extend_from_slice(&chunk[..length]);
    Some(())
}
