//! A listening socket that survives running out of files.

use crate::Error;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use scatterback_protocol::{Addr, Time};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

/// A thousand nodes may call at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 16_384;
const ACCEPTS_PER_TURN_MAX: usize = 128;
/// So many turns accept all the connections that can be waiting at one time.
pub const TURNS_FOR_BACKLOG: usize = BACKLOG as usize / ACCEPTS_PER_TURN_MAX + 1;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// A client whose machine loses power closes nothing. Without probes, its idle connections would
/// count against the limit on clients for good.
const QUIET_BEFORE_PROBES: Duration = Duration::from_secs(300);

pub struct Listener {
    socket: TcpListener,
    /// When there may be a connection to accept.
    due: Time,
    accepted: u64,
}

impl AsRawFd for Listener {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Listener {
    pub fn bind(addr: Addr, registry: &Registry, token: Token) -> Result<Listener, Error> {
        let listen = || -> io::Result<TcpListener> {
            let socket = Socket::new(Domain::for_address(addr), Type::STREAM.nonblocking(), None)?;
            socket.set_reuse_address(true)?;
            // Accepted sockets inherit these two.
            socket.set_tcp_nodelay(true)?;
            socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(QUIET_BEFORE_PROBES))?;
            socket.bind(&addr.into())?;
            socket.listen(BACKLOG)?;
            Ok(TcpListener::from_std(socket.into()))
        };
        let mut socket = listen().map_err(|error| Error::Listen(addr, error))?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Listener {
            socket,
            due: Time::NEVER,
            accepted: 0,
        })
    }

    #[cfg(test)]
    pub fn addr(&self) -> Addr {
        self.socket.local_addr().unwrap()
    }

    pub fn notice(&mut self) {
        if self.due == Time::NEVER {
            self.due = Time(0);
        }
    }

    pub fn pause(&mut self, now: Time) {
        self.due = now + PAUSE_AFTER_ERROR;
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// How many connections it has ever accepted.
    pub fn accepted(&self) -> u64 {
        self.accepted
    }

    /// The same, with those that are waiting. They are accepted in the order in which they came.
    pub fn arrived(&self) -> u64 {
        // For a listener, the kernel gives the length of its queue in that field.
        self.accepted + crate::sys::tcp_info(self.as_raw_fd()).packets_under_way
    }

    pub fn accept(&mut self, now: Time) -> Vec<(TcpStream, Addr)> {
        self.accept_some(now, ACCEPTS_PER_TURN_MAX)
    }

    pub fn accept_some(&mut self, now: Time, count: usize) -> Vec<(TcpStream, Addr)> {
        let mut streams = Vec::new();
        while self.due <= now && streams.len() < count {
            match self.socket.accept() {
                Ok(accepted) => streams.push(accepted),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.due = Time::NEVER,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    // The callers stay in the backlog, and no new event will remind us of them.
                    tracing::warn!(%error, "cannot accept a connection");
                    self.pause(now);
                }
            }
        }
        self.accepted += streams.len() as u64;
        streams
    }
}
