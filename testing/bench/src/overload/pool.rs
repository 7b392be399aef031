//! One thread's clients, which behave as those of redis-py, go-redis or Jedis do: each request takes a connection from
//! a pool, or opens one, and closes it if the reply is late.

use super::requests::Request;
use crate::harness::Latencies;
use anyhow::{Result, bail};
use scatterback_resp::frames::Scanner;
use scatterback_resp::slot::SLOT_COUNT;
use std::cell::{Cell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The errors that say that a request may be sent again.
const REFUSALS: [&str; 4] = ["-TRYAGAIN", "-UNAVAILABLE", "-INDOUBT", "-ERR max number"];

pub struct Pool {
    /// A proxy, or all nodes.
    servers: Vec<SocketAddr>,
    /// For each slot, a place among those. Redirections correct it.
    routes: RefCell<Vec<usize>>,
    timeout: Duration,
    /// For each server.
    idle: RefCell<Vec<Vec<TcpStream>>>,
    /// So many more requests may be under way.
    places: Cell<usize>,
}

#[derive(Clone, Copy)]
pub enum Outcome {
    Done(Duration),
    /// By an error, or by closing its connection.
    Refused,
    TimedOut,
    /// All clients were waiting, so it was not sent.
    Unsent,
}

/// What became of the requests that began in some stretch of time.
#[derive(Default)]
pub struct Tally {
    /// Of all requests. One that failed counts as having taken the timeout.
    pub waits: Latencies,
    pub done: u64,
    pub refused: u64,
    pub timed_out: u64,
    pub unsent: u64,
}

impl Pool {
    pub fn new(servers: Vec<SocketAddr>, clients: usize, timeout: Duration) -> Pool {
        Pool {
            routes: RefCell::new(vec![0; SLOT_COUNT]),
            idle: RefCell::new(servers.iter().map(|_| Vec::new()).collect()),
            servers,
            timeout,
            places: Cell::new(clients),
        }
    }

    /// Fails on a wrong answer.
    pub async fn call(&self, request: impl FnOnce() -> Request) -> Result<Outcome> {
        let Some(places) = self.places.get().checked_sub(1) else {
            return Ok(Outcome::Unsent);
        };
        self.places.set(places);
        let (request, began) = (request(), Instant::now());
        let reply = tokio::time::timeout(self.timeout, self.route(&request)).await;
        self.places.set(self.places.get() + 1);
        Ok(match reply {
            Err(_) => Outcome::TimedOut,
            Ok(Err(_)) => Outcome::Refused,
            Ok(Ok(reply)) if reply == request.expected => Outcome::Done(began.elapsed()),
            Ok(Ok(reply)) if REFUSALS.iter().any(|it| reply.starts_with(it.as_bytes())) => {
                Outcome::Refused
            }
            Ok(Ok(reply)) => bail!(
                "{} was answered with {}",
                request.wire.escape_ascii(),
                reply.escape_ascii()
            ),
        })
    }

    /// Follows redirections, and asks the next node about a slot whose master has failed.
    async fn route(&self, request: &Request) -> io::Result<Vec<u8>> {
        let mut failures = 0;
        loop {
            let server = self.routes.borrow()[request.slot.index()];
            self.routes.borrow_mut()[request.slot.index()] =
                match self.exchange(server, &request.wire).await {
                    Ok(reply) if reply.starts_with(b"-MOVED") => {
                        let is_named = |it| reply.ends_with(format!(" {it}\r\n").as_bytes());
                        self.servers.iter().position(is_named).unwrap_or(0)
                    }
                    Err(_) if failures == 0 && self.servers.len() > 1 => {
                        failures += 1;
                        (server + 1) % self.servers.len()
                    }
                    result => return result,
                };
        }
    }

    async fn exchange(&self, server: usize, wire: &[u8]) -> io::Result<Vec<u8>> {
        let idle = self.idle.borrow_mut()[server].pop();
        let mut socket = match idle {
            Some(socket) => socket,
            None => TcpStream::connect(self.servers[server]).await?,
        };
        socket.write_all(wire).await?;
        let (mut scanner, mut reply) = (Scanner::default(), Vec::with_capacity(256));
        while scanner.scan(&reply, 1).map_err(io::Error::other)?.is_none() {
            if socket.read_buf(&mut reply).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.idle.borrow_mut()[server].push(socket);
        Ok(reply)
    }
}

impl Tally {
    pub fn note(&mut self, outcome: Outcome, timeout: Duration) {
        let (count, wait) = match outcome {
            Outcome::Done(wait) => (&mut self.done, wait),
            Outcome::Refused => (&mut self.refused, timeout),
            Outcome::TimedOut => (&mut self.timed_out, timeout),
            Outcome::Unsent => (&mut self.unsent, timeout),
        };
        *count += 1;
        self.waits.record(wait);
    }

    pub fn add(&mut self, other: &Tally) {
        self.waits.add(&other.waits);
        self.done += other.done;
        self.refused += other.refused;
        self.timed_out += other.timed_out;
        self.unsent += other.unsent;
    }
}
