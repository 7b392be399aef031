//! Until a member starts etcd, a small HTTP server stands in on its client port. It tells the other
//! members what log this one has and whether it is about to start, and sends coordinators away.

use super::rule::Seen;
use crate::gateway::Gateway;
use crate::tls::StoreTls;
use scatterback_protocol::Addr;
use serde_json::json;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const PATH: &str = "/scatterback/waiting";
const READ_TIMEOUT: Duration = Duration::from_millis(250);
const REQUEST_BYTES_MAX: u64 = 8192;

/// The server. Its thread and its socket end when the process becomes etcd.
pub struct Announcer(Arc<Mutex<Seen>>);

impl Announcer {
    pub fn start(addr: Addr, tls: Option<StoreTls>, state: Seen) -> io::Result<Announcer> {
        let (listener, state) = (TcpListener::bind(addr)?, Arc::new(Mutex::new(state)));
        let announcer = Announcer(state.clone());
        std::thread::Builder::new().spawn(move || {
            for caller in listener.incoming().flatten() {
                let state = *state.lock().unwrap();
                drop(answer(caller, tls.as_ref(), state));
            }
        })?;
        Ok(announcer)
    }

    pub fn announce(&self, state: Seen) {
        *self.0.lock().unwrap() = state;
    }
}

/// What the member at this client address says of itself, if it has yet to start etcd.
pub fn ask(gateway: &Gateway, member: Addr) -> Option<Seen> {
    serde_json::from_value(gateway.get(member, PATH).ok()?).ok()
}

fn answer(caller: TcpStream, tls: Option<&StoreTls>, state: Seen) -> io::Result<()> {
    caller.set_read_timeout(Some(READ_TIMEOUT))?;
    caller.set_nodelay(true)?;
    match tls {
        Some(tls) => reply(
            rustls::StreamOwned::new(tls.acceptor.accept()?, caller),
            state,
        ),
        None => reply(caller, state),
    }
}

fn reply(mut caller: impl Read + Write, state: Seen) -> io::Result<()> {
    let lines = BufReader::new((&mut caller).take(REQUEST_BYTES_MAX))
        .lines()
        .map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let (status, body) = match head.first().and_then(|line| line.split(' ').nth(1)) {
        Some(PATH) => ("200 OK", json!(state)),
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
