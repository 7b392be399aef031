//! A proxy in front of scripted nodes, all on virtual time.

mod nodes;
mod port;
mod process;
mod socket;
mod world;

pub use nodes::{Layout, Request};
pub use process::EVENTS_MAX;
pub use socket::Socket;
pub use world::{Barrier, Instant, now, sleep, spawn};

use nodes::Nodes;
use process::Process;
use scatterback_client::Login;
use scatterback_proxy::{Access, Config, Stats};
use scatterback_resp::frames::Scanner;
use scatterback_resp::slot::{SLOT_COUNT, Slot};
use std::cell::Cell;
use std::io::{Read, Write};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Nothing takes this long unless a test is failing.
const PATIENCE: Duration = Duration::from_secs(20);

/// Dropping it kills the proxy.
pub struct Rig {
    proxy: Rc<Process>,
    pub nodes: Arc<Nodes>,
}

pub struct Connection(pub Socket);

/// Where a scene is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setting {
    Usual,
    /// The cluster is at feature level 8, which has no common clock and no dates in entries.
    OldLevel,
    /// The proxies' kernel dates no packet, like gVisor.
    BlindKernel,
    /// Each proxy has three threads, and gives them its connections in turn, from the first on.
    Threads,
}

thread_local! {
    /// With `PROXY_THREADS` in the environment, every scene begins with threads.
    pub static SETTING: Cell<Setting> = Cell::new(match std::env::var_os("PROXY_THREADS") {
        Some(_) => Setting::Threads,
        None => Setting::Usual,
    });
}

/// Runs each case in a world of its own.
pub fn for_each<T: Send>(cases: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
    let setting = SETTING.get();
    for case in cases {
        let run = || {
            SETTING.set(setting);
            test(case)
        };
        let result = std::thread::scope(|scope| scope.spawn(run).join());
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    }
}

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
        let layout = Layout {
            masters: nodes,
            ..Layout::default()
        };
        Rig::start(layout, adjust, script)
    }

    /// One node with a real client port, which refuses late writes.
    pub fn real(
        adjust: impl FnOnce(&mut Config),
        script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
    ) -> Rig {
        let layout = Layout {
            masters: 1,
            is_real: true,
            ..Layout::default()
        };
        Rig::start(layout, adjust, script)
    }

    pub fn start(
        layout: Layout,
        adjust: impl FnOnce(&mut Config),
        script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static,
    ) -> Rig {
        Rig::before(Nodes::new(layout, Box::new(script)), adjust)
    }

    /// Another proxy in front of the same nodes.
    pub fn other_proxy(&self) -> Rig {
        Rig::before(self.nodes.clone(), |_| {})
    }

    pub fn before(nodes: Arc<Nodes>, adjust: impl FnOnce(&mut Config)) -> Rig {
        let mut config = Config {
            seeds: nodes.addrs().map(Into::into).collect(),
            splits_writes: true,
            timeout: PATIENCE / 2,
            clients_max: 1000,
            buffer_bytes_max: 16 << 20,
            access: scatterback_runtime::Live::fixed(Access::default()),
            client_tls: None,
        };
        adjust(&mut config);
        let proxy = Process::start(config, nodes.clone());
        // In this time it is ready, unless the script is in its way.
        sleep(Duration::from_millis(3));
        Rig { proxy, nodes }
    }

    pub fn connect(&self) -> Connection {
        self.connect_by(true)
    }

    /// On the Unix socket.
    pub fn connect_locally(&self) -> Connection {
        self.connect_by(false)
    }

    pub fn connect_by(&self, is_tcp: bool) -> Connection {
        let socket = self.proxy.connect(is_tcp);
        socket.set_read_timeout(PATIENCE * 6);
        socket.set_write_timeout(PATIENCE * 6);
        Connection(socket)
    }

    /// As by SIGTERM.
    pub fn stop(&self) {
        self.proxy.stop()
    }

    /// The proxy has a turn first.
    pub fn stats(&self) -> Stats {
        world::take_turns();
        self.proxy.stats()
    }

    /// The proxy stands still for 100 ms, and then during `act`.
    pub fn while_paused(&self, act: impl FnOnce()) {
        world::take_turns();
        self.proxy.is_paused.set(true);
        sleep(Duration::from_millis(100));
        act();
        self.proxy.is_paused.set(false);
    }

    /// The proxy's accepts fail during `act`.
    pub fn while_out_of_files(&self, act: impl FnOnce()) {
        self.proxy.set_out_of_files(true);
        act();
        self.proxy.set_out_of_files(false);
    }

    /// Only these threads stand still, until the next call.
    pub fn pause_threads(&self, paused: &[usize]) {
        world::take_turns();
        for (number, thread) in self.proxy.threads.iter().enumerate() {
            thread.is_paused.set(paused.contains(&number));
        }
    }

    /// The same as [`Self::while_paused`], but its clocks miss all that time.
    pub fn hide_pause(&self, act: impl FnOnce()) {
        let began = Instant::now();
        self.while_paused(|| {
            act();
            self.proxy
                .hide(began.elapsed() - Duration::from_micros(100));
        })
    }

    /// As after a step of the wall clock that cannot be placed.
    pub fn misdate(&self, by: Duration) {
        self.proxy.misdate(by)
    }

    /// The proxy stands still during `act`, and then for 100 ms after each of so many turns.
    pub fn starve_after(&self, turns: usize, act: impl FnOnce()) {
        self.while_paused(|| {
            act();
            for _ in 0..turns {
                self.proxy.take_turn(true);
                sleep(Duration::from_millis(100));
            }
        });
    }

    /// The proxy gets only a brief turn every 10 ms, for as long as `act` returns true before each.
    pub fn in_slow_turns(&self, mut act: impl FnMut(usize) -> bool) {
        self.while_paused(|| {
            for _ in (0..).take_while(|&it| act(it)) {
                self.proxy.take_turn(true);
                sleep(Duration::from_millis(10));
            }
        });
    }

    /// A name whose slot is at this node, while all live.
    pub fn name_at(&self, node: usize) -> String {
        let share = SLOT_COUNT.div_ceil(self.nodes.layout.masters);
        let mut names = (0..).map(|number| format!("name{number}"));
        (names.find(|name| Slot::of(name.as_bytes()).index() / share == node)).unwrap()
    }

    pub fn declare_dead(&self, node: usize) {
        self.nodes.map.lock().unwrap().dead.push(node);
    }

    pub fn keep_behind(&self, node: Option<usize>) {
        self.nodes.map.lock().unwrap().behind = node;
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

    /// Waits until the real port has answered so many.
    pub fn await_writes(&self, count: usize) {
        await_that("too few writes have run", || {
            self.nodes.port.writes() >= count
        });
    }
}

pub fn await_that(failure: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < PATIENCE, "{failure}");
        sleep(Duration::from_millis(1));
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
        sleep(Duration::from_secs(3600))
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

    /// The same, but the proxy reads the first command by itself, so that shares no batch with the others.
    pub fn ask_first_apart(&mut self, commands: &str, replies: usize) -> String {
        let (first, rest) = commands.split_once(';').unwrap();
        self.ask(first, 0);
        while !self.0.is_all_read() {
            world::take_turns();
        }
        self.ask(rest, replies)
    }

    pub fn read(&mut self, replies: usize) -> String {
        let (mut bytes, mut scanner) = (Vec::new(), Scanner::default());
        while scanner.scan(&bytes, replies).unwrap().is_none() {
            read_more(&mut self.0, &mut bytes).expect("a reply");
        }
        let text = String::from_utf8_lossy(&bytes);
        text.trim_end().replace("\r\n", " ")
    }

    pub fn is_closed_by_the_proxy(&mut self) -> bool {
        matches!(self.0.read(&mut [0]), Ok(0))
    }

    /// Waits for a reply, and leaves it unread.
    pub fn peek(&self) {
        assert!(self.0.await_input(PATIENCE), "no reply has come");
    }

    pub fn has_reply(&self) -> bool {
        self.0.await_input(Duration::ZERO)
    }
}

fn read_more(socket: &mut Socket, bytes: &mut Vec<u8>) -> Option<()> {
    let mut chunk = [0; 16 << 10];
    let length = socket.read(&mut chunk).ok().filter(|&length| length > 0)?;
    bytes.extend_from_slice(&chunk[..length]);
    Some(())
}
