//! Until a member starts etcd, a small HTTP server stands in on its client port. It tells the other
//! members what log this one has and whether it is about to start, and sends coordinators away.
//!
//! A member that gets no answer takes this one for silent, so no caller may hold up another.

use super::rule::{Log, Seen};
use crate::gateway::Gateway;
use crate::tls::StoreTls;
use scatterback_names::Host;
use scatterback_runtime::lobby::serve_on_threads;
use serde_json::json;
use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const PATH: &str = "/scatterback/waiting";
/// A member that asks gives its own peer address and its log in this header.
const MEMBER_HEADER: &str = "scatterback-member";
const SOCKET_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_BYTES_MAX: u64 = 8192;
const CALLERS_MAX: usize = 64;

/// The server. Its threads and its sockets end when the process becomes etcd.
#[derive(Clone)]
pub struct Announcer(Arc<Mutex<Board>>);

struct Board {
    state: Seen,
    /// By the other members' peer addresses.
    heard: BTreeMap<String, Heard>,
}

#[derive(Clone, Copy, Default)]
pub struct Heard {
    /// When the member last asked or answered.
    pub at: Option<Instant>,
    /// The log that it last showed.
    pub log: Option<Log>,
}

impl Announcer {
    /// `others` are the other members' peer addresses.
    pub fn start(
        listener: TcpListener,
        tls: Option<StoreTls>,
        state: Seen,
        others: impl Iterator<Item = Host>,
    ) -> io::Result<Announcer> {
        let heard = others
            .map(|other| (other.to_string(), Heard::default()))
            .collect();
        let announcer = Announcer(Arc::new(Mutex::new(Board { state, heard })));
        let server = announcer.clone();
        std::thread::Builder::new().spawn(move || server.serve(&listener, tls))?;
        Ok(announcer)
    }

    pub fn announce(&self, state: Seen) {
        self.0.lock().unwrap().state = state;
    }

    /// Notes a sign of life from the member with this peer address.
    pub fn hear(&self, member: impl ToString, log: Option<Log>) {
        if let Some(heard) = self.0.lock().unwrap().heard.get_mut(&member.to_string()) {
            (heard.at, heard.log) = (Some(Instant::now()), log.or(heard.log));
        }
    }

    pub fn last_heard(&self, member: Host) -> Heard {
        let board = self.0.lock().unwrap();
        board
            .heard
            .get(&member.to_string())
            .copied()
            .unwrap_or_default()
    }

    fn serve(&self, listener: &TcpListener, tls: Option<StoreTls>) {
        let server = self.clone();
        serve_on_threads(listener, CALLERS_MAX, move |caller| {
            drop(server.answer(caller, tls.as_ref()))
        });
    }

    fn answer(&self, caller: &TcpStream, tls: Option<&StoreTls>) -> io::Result<()> {
        caller.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        caller.set_write_timeout(Some(SOCKET_TIMEOUT))?;
        caller.set_nodelay(true)?;
        match tls {
            Some(tls) => self.reply(rustls::StreamOwned::new(tls.acceptor.accept()?, caller)),
            None => self.reply(caller),
        }
    }

    fn reply(&self, mut caller: impl Read + Write) -> io::Result<()> {
        let lines = BufReader::new((&mut caller).take(REQUEST_BYTES_MAX))
            .lines()
            .map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let member = |line: &String| {
            let value = line.strip_prefix(MEMBER_HEADER)?.strip_prefix(": ")?;
            serde_json::from_str::<(String, _)>(value).ok()
        };
        if let Some((member, log)) = head.iter().find_map(member) {
            self.hear(member, Some(log));
        }
        let (status, body) = match head.first().and_then(|line| line.split(' ').nth(1)) {
            Some(PATH) => ("200 OK", json!(self.0.lock().unwrap().state)),
            _ => (
                "503 Service Unavailable",
                json!({ "error": "it is waiting for the other members" }),
            ),
        };
        let body = body.to_string();
        let reply = format!(
            "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        caller.write_all(reply.as_bytes())?;
        caller.flush()
    }
}

/// What the member at this client address says of itself, if it has yet to start etcd. A member
/// that asks gives its own peer address and its log as `asker`.
pub fn ask(gateway: &Gateway, member: Host, asker: Option<(Host, Log)>) -> Option<Seen> {
    let header =
        asker.map(|(host, log)| (MEMBER_HEADER, json!((host.to_string(), log)).to_string()));
    serde_json::from_value(gateway.get_with(member, PATH, header).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicBool, Ordering};

    const STATE: Seen = Seen::Waiting(Log::Empty);

    fn other() -> Host {
        "10.0.0.2:2380".parse().unwrap()
    }

    fn start() -> (Announcer, std::net::SocketAddr, Gateway) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addr = listener.local_addr().unwrap();
        let announcer = Announcer::start(listener, None, STATE, [other()].into_iter());
        let gateway = Gateway::new(Duration::from_secs(20), None);
        (announcer.unwrap(), addr, gateway)
    }

    #[test]
    fn callers_that_never_finish_do_not_make_a_member_look_silent() {
        let (_announcer, addr, gateway) = start();
        let connect = |_| TcpStream::connect(addr).unwrap();
        let mut strangers: Vec<_> = (0..CALLERS_MAX + 10).map(connect).collect();
        let is_over = AtomicBool::new(false);
        let seen = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    strangers.iter_mut().for_each(|it| drop(it.write(b"x")));
                    std::thread::sleep(Duration::from_millis(50));
                }
            });
            let seen = ask(&gateway, addr.into(), None);
            is_over.store(true, Ordering::Relaxed);
            seen
        });
        assert_eq!(seen, Some(STATE));
    }

    #[test]
    fn a_member_that_asks_is_remembered() {
        let (announcer, addr, gateway) = start();
        assert_eq!(ask(&gateway, addr.into(), None), Some(STATE));
        assert!(announcer.last_heard(other()).at.is_none());
        let log = Log::Ends { term: 2, index: 3 };
        assert_eq!(
            ask(&gateway, addr.into(), Some((other(), log))),
            Some(STATE)
        );
        let heard = announcer.last_heard(other());
        assert!(heard.at.is_some() && heard.log == Some(log));
    }
}
