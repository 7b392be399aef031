//! An [`Asker`] on tokio. It has a socket to itself while it waits, so answers wake only the task of its connection.

use super::{Asker, Witnesses};
use scatterback_protocol::witness::DATAGRAM_BYTES;
use scatterback_protocol::{Addr, Time};
use scatterback_uptime::now;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::time::{Instant, Sleep, sleep_until};

/// So many are read at a time, so that a flood cannot hold up the connection.
const AT_ONCE_MAX: usize = 256;
/// A client of a thousand nodes has few files to spare.
const SOCKETS_MAX: usize = 64;
/// 1 sends the questions first, and 2 asks whatever the load.
static TRY: std::sync::LazyLock<u8> =
    std::sync::LazyLock::new(|| std::env::var("TRY_WITNESS").map_or(0, |it| it.parse().unwrap_or(0)));

/// The UDP sockets of a process.
#[derive(Debug, Default)]
pub struct Sockets {
    idle: Mutex<Vec<Socket>>,
    /// Each socket has a clone.
    open: Arc<()>,
}

#[derive(Debug)]
struct Socket {
    udp: UdpSocket,
    _open: Arc<()>,
}

/// The part of a connection for reads that asks its master's witnesses.
pub struct Asking<T> {
    /// The connection shows it every reply.
    pub asker: Asker<T>,
    shared: Arc<Witnesses>,
    /// Without one, its questions are lost, which costs only time.
    socket: Option<Socket>,
    /// And the time for which it is set. Most rounds end long before that, and leave it to the next.
    timer: Option<(Pin<Box<Sleep>>, Time)>,
}

impl<T> Asking<T> {
    /// For a new connection.
    pub fn new(shared: Arc<Witnesses>) -> Asking<T> {
        Asking {
            asker: Asker::new(shared.new_connection()),
            shared,
            socket: None,
            timer: None,
        }
    }

    /// See [`Asker::prepare`]. `fetch` is to have [`Witnesses::fetch`] run for that node.
    pub fn prepare(
        &mut self,
        (commands, are_reads): (usize, bool),
        mut fetch: impl FnMut(Addr),
        wire: &mut Vec<u8>,
    ) {
        let (now, shared) = (now(), &self.shared);
        let pass_for = |it| shared.pass_for(it, now, || fetch(it.client_addr));
        (self.asker).prepare(
            now,
            (commands, are_reads && (*TRY == 2 || !shared.load.is_high())),
            pass_for,
            wire,
        );
        if *TRY == 1 {
            self.send_questions();
        }
    }

    /// This comes after the commands have been sent, since the master takes longer over its part.
    pub fn send_questions(&mut self) {
        for (to, datagram) in self.asker.take_questions() {
            if self.socket.is_none() {
                self.socket = self.shared.sockets.take(to);
            }
            if let Some(socket) = &self.socket {
                // Tokio would send nothing until its next poll has shown a new socket to be writable.
                drop(socket2::SockRef::from(&socket.udp).send_to(&datagram, &to.into()));
            }
        }
    }

    /// See [`Asker::hear_master`].
    pub fn hear_master(&mut self, reply: Option<&[u8]>) {
        self.asker.hear_master(now(), reply);
    }

    /// Hands the asker the datagrams that have come, and returns whether there were any.
    pub fn poll_answers(&mut self, context: &mut Context) -> bool {
        let (mut buffer, mut count) = ([0; DATAGRAM_BYTES + 1], 0);
        while let Some(socket) = &self.socket {
            let mut datagram = ReadBuf::new(&mut buffer);
            if !self.asker.awaits_witnesses() {
                self.shared.sockets.idle().extend(self.socket.take());
            } else if count == AT_ONCE_MAX {
                context.waker().wake_by_ref();
                break;
            } else {
                match socket.udp.poll_recv(context, &mut datagram) {
                    Poll::Ready(Ok(())) => self.asker.hear_witness(now(), datagram.filled()),
                    // The runtime that opened it has ended.
                    Poll::Ready(Err(_)) => self.socket = None,
                    Poll::Pending => break,
                }
                count += 1;
            }
        }
        count > 0
    }

    /// Ready when [`Self::prepare`] is to be called, even if there is nothing to send.
    pub fn poll_due(&mut self, context: &mut Context) -> Poll<()> {
        let due = self.asker.due();
        if due == Time::NEVER {
            return Poll::Pending;
        }
        loop {
            let now = now();
            if due <= now {
                return Poll::Ready(());
            }
            (self.timer).take_if(|(sleep, at)| due < *at || sleep.is_elapsed());
            let set = || (Box::pin(sleep_until(Instant::now() + (due - now))), due);
            std::task::ready!(self.timer.get_or_insert_with(set).0.as_mut().poll(context));
        }
    }
}

impl Sockets {
    fn take(&self, peer: Addr) -> Option<Socket> {
        let idle = self.idle().pop();
        if idle.is_some() || Arc::strong_count(&self.open) > SOCKETS_MAX {
            return idle;
        }
        let any = match peer {
            Addr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            Addr::V6(_) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
        };
        let socket = std::net::UdpSocket::bind((any, 0)).ok()?;
        socket.set_nonblocking(true).ok()?;
        Some(Socket {
            udp: UdpSocket::from_std(socket).ok()?,
            _open: self.open.clone(),
        })
    }

    fn idle(&self) -> std::sync::MutexGuard<'_, Vec<Socket>> {
        self.idle.lock().expect("nothing panics under this lock")
    }
}
