//! Nodes that share the slots evenly. A script sees each request first, and one real client port is behind them all.

use super::port::Port;
use super::socket::Socket;
use super::world::{sleep, spawn};
use super::{SETTING, Setting, read_more, stay_silent};
use scatterback_resp::parser::{Parsed, Parser};
use scatterback_resp::slot::SLOT_COUNT;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Returns the answer, or None for that of a healthy node.
pub type Script = dyn Fn(&Request) -> Option<String> + Send + Sync;

#[derive(Clone, Copy, Default)]
pub struct Layout {
    pub masters: usize,
    /// Further nodes, without slots.
    pub bystanders: usize,
    /// The port runs what the script lets pass. Otherwise that is answered with `+OK`.
    pub is_real: bool,
    /// Replies are sent only when no further request has arrived, so a failure loses several.
    pub gathers_replies: bool,
    /// The map names feature level 11, and not 9.
    pub confines_scripts: bool,
}

pub struct Nodes {
    pub layout: Layout,
    is_at_old_level: bool,
    /// They answer nil when they are asked for the steady time.
    pub are_in_doubt: AtomicBool,
    script: Box<Script>,
    pub port: Arc<Port>,
    pub map: Arc<Mutex<Map>>,
    /// In the order in which they arrived.
    pub seen: Mutex<Vec<Request>>,
}

#[derive(Clone, Default)]
pub struct Map {
    /// Those that have left it. The slots of each go to the next.
    pub dead: Vec<usize>,
    /// Each time, a node was declared dead and has returned as a new incarnation.
    restarts: Vec<Vec<usize>>,
    /// This node shows the first map, whoever has died.
    pub behind: Option<usize>,
}

#[derive(Clone)]
pub struct Request {
    pub node: usize,
    /// Without its `ONCE`. A transaction's commands are joined by commas.
    pub command: String,
    /// The four arguments of that, without the stamp.
    pub once: Option<[String; 4]>,
    /// How often this command has come before, at any node.
    pub repeats: usize,
    pub socket: Socket,
    /// The port's number for that connection.
    pub connection: usize,
    bytes: Arc<[u8]>,
    port: Arc<Port>,
    map: Arc<Mutex<Map>>,
}

impl Request {
    pub fn hang_up(&self) -> Option<String> {
        self.socket.shutdown(Shutdown::Both);
        None
    }

    pub fn write(&self, bytes: &[u8]) {
        let _ = self.socket.clone().write_all(bytes);
    }

    pub fn shares_connection_with(&self, other: &Request) -> bool {
        self.connection == other.connection
    }

    /// Returns the port's reply.
    pub fn run(&self) -> String {
        self.port.run(self.connection, &self.bytes)
    }

    /// These nodes are declared dead together, and return. The proxy closes the connection when it sees that.
    pub fn restart(&self, nodes: &[usize]) -> ! {
        self.map.lock().unwrap().restarts.push(nodes.to_vec());
        stay_silent()
    }
}

impl Nodes {
    pub fn new(layout: Layout, script: Box<Script>) -> Arc<Nodes> {
        Arc::new(Nodes {
            layout,
            is_at_old_level: SETTING.get() == Setting::OldLevel,
            are_in_doubt: AtomicBool::new(false),
            script,
            port: Port::start(SETTING.get() == Setting::OldLevel).into(),
            map: Arc::default(),
            seen: Mutex::default(),
        })
    }

    pub fn addrs(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        (0..self.layout.masters + self.layout.bystanders).map(addr_of)
    }

    pub fn accept(self: &Arc<Nodes>, addr: SocketAddr, socket: Socket) -> io::Result<()> {
        let node = self.addrs().position(|it| it == addr);
        let (node, nodes) = (node.ok_or(io::ErrorKind::ConnectionRefused)?, self.clone());
        spawn(move || _ = nodes.converse(node, socket));
        Ok(())
    }

    fn converse(&self, node: usize, mut socket: Socket) -> Option<()> {
        let (mut bytes, mut parser, mut queued) = (Vec::new(), Parser::default(), None::<String>);
        let (connection, mut unrun, mut unsent) = (self.port.connect(), Vec::new(), Vec::new());
        loop {
            while parser.parse(&mut bytes).unwrap() != Parsed::Request {
                socket.write_all(&std::mem::take(&mut unsent)).ok()?;
                read_more(&mut socket, &mut bytes)?;
            }
            let words = parser.arguments().iter().map(|it| &bytes[it.clone()]);
            let mut words = Vec::from_iter(words.map(|it| String::from_utf8_lossy(it).to_string()));
            let once = (words[0] == "ONCE").then(|| {
                let sent_ms = words[4].split(':').next().unwrap();
                let once = [&*words[1], &words[2], &words[3], sent_ms].map(String::from);
                words.drain(..5);
                once
            });
            if queued.is_none() {
                unrun.clear();
            }
            unrun.extend(bytes.drain(..parser.finish()));
            let request = |command| Request {
                node,
                command,
                once,
                repeats: 0,
                socket: socket.clone(),
                connection,
                bytes: unrun[..].into(),
                port: self.port.clone(),
                map: self.map.clone(),
            };
            let command = words.join(" ");
            let answer = match (&*command, &mut queued) {
                ("MULTI", _) => {
                    queued = Some(String::new());
                    "+OK".into()
                }
                ("EXEC", _) => self.answer(request(queued.take()? + "EXEC")),
                (_, Some(queued)) => {
                    *queued += &format!("{command},");
                    "+QUEUED".into()
                }
                ("CLIENT CLOCK STEADY", _) if self.are_in_doubt.load(SeqCst) => "$-1".into(),
                _ if command.starts_with("CLIENT CLOCK") => request(command).run(),
                (_, None) => match command.strip_prefix("CLUSTER NEXTMAP ") {
                    Some(digest) => self.next_map(node, digest.parse().unwrap()),
                    None => self.answer(request(command)),
                },
            };
            // A port must know that its node has refused a write, so it gets one that it refuses itself.
            if self.layout.is_real && answer == "-TRYAGAIN later" {
                self.port.run(connection, b"ONCE rig 1 0 1 PING\r\n");
            }
            unsent.extend((answer + "\r\n").chars().map(|it| it as u8));
            if !self.layout.gathers_replies {
                socket.write_all(&std::mem::take(&mut unsent)).ok()?;
            }
        }
    }

    fn answer(&self, mut request: Request) -> String {
        let mut seen = self.seen.lock().unwrap();
        request.repeats =
            (seen.iter().rfind(|it| it.command == request.command)).map_or(0, |it| it.repeats + 1);
        seen.push(request.clone());
        drop(seen);
        let queued = request.command.matches(',').count();
        (self.script)(&request).unwrap_or_else(|| match &request.command {
            it if self.layout.is_real || it == "CLIENT CLUSTER" => request.run(),
            it if it.contains("subscribe ") => ">1\r\n+subscribe".into(),
            it if it.ends_with("EXEC") => format!("*{queued}{}", "\r\n:1".repeat(queued)),
            _ => "+OK".into(),
        })
    }

    /// Like a real node, it answers after more than a second if nothing changes.
    fn next_map(&self, node: usize, digest: i64) -> String {
        for _ in 0..120 {
            let map = self.map.lock().unwrap().clone();
            if digest == -1 && map.behind == Some(node) {
                return self.encode(&Map::default());
            } else if map.version() != digest {
                return self.encode(&map);
            }
            sleep(Duration::from_millis(10));
        }
        "$-1".into()
    }

    fn encode(&self, map: &Map) -> String {
        let (count, version) = (self.layout.masters, map.version());
        let living = Vec::from_iter((0..self.addrs().count()).filter(|it| !map.dead.contains(it)));
        let fields = if self.layout.is_real { 7 } else { 4 };
        let mut text = format!(
            "*{fields}\r\n:{version}\r\n:{version}\r\n*{}",
            2 * living.len()
        );
        for &node in &living {
            let restarts = map.restarts.iter().filter(|it| it.contains(&node)).count();
            text += &format!("\r\n+{}\r\n:{}", addr_of(node), node + 1 + 100 * restarts);
        }
        text += &format!("\r\n*{}", 2 * count);
        for node in 0..count {
            let last = SLOT_COUNT.min((node + 1) * SLOT_COUNT.div_ceil(count)) - 1;
            let owner = living.iter().position(|&it| it >= node).unwrap_or(0);
            text += &format!("\r\n:{last}\r\n:{owner}");
        }
        // Scripted nodes name no feature level, like those of release 0.5.0.
        let level = match self.is_at_old_level {
            true => 8,
            false if self.layout.confines_scripts => 11,
            false => 9,
        };
        if self.layout.is_real {
            text += &format!("\r\n:864\r\n*0\r\n:{level}");
        }
        text
    }
}

impl Map {
    fn version(&self) -> i64 {
        (self.dead.len() + self.restarts.len()) as i64
    }
}

fn addr_of(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], 7000 + node as u16).into()
}
