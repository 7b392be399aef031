//! The real kernel.

use super::dated::Dated;
use super::{Accepted, Kernel, Listener, Socket};
use crate::outlet::{SendThreads, Tray};
use scatterback_client::routing::{Network, Tcp};
use scatterback_protocol::Time;
use scatterback_protocol::door::Sighting;
use scatterback_runtime::{self as runtime, Almanac, Arrival, HangUps, note_arrivals};
use std::cell::{Cell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::os::unix::net as unix;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

pub struct Linux {
    watched: AsyncFd<HangUps>,
    almanac: RefCell<Almanac>,
    send_threads: Rc<SendThreads>,
}

pub struct LinuxListener(Rc<Linux>, Sockets);

/// Each has a copy that the runtime does not know, and so cannot take for empty.
enum Sockets {
    Tcp(TcpListener, std::net::TcpListener),
    Unix(UnixListener, unix::UnixListener),
}

struct LinuxSocket {
    kernel: Rc<Linux>,
    socket: RawFd,
    /// The arrival of what was last read, and the replies that threads are to send.
    tcp: Option<(Rc<Cell<Arrival>>, Arc<Tray>)>,
}

impl Linux {
    /// It must be called in the proxy's runtime.
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Rc<Linux>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        runtime::check_hang_ups()?;
        let set = HangUps::new()?;
        Ok(Rc::new(Linux {
            // SAFETY: the set owns its file, and keeps it open until it is dropped.
            watched: unsafe { AsyncFd::register_with_interest(set, Interest::READABLE) }?,
            almanac: RefCell::default(),
            send_threads: SendThreads::start(cores)?,
        }))
    }

    pub fn listen_by_tcp(self: &Rc<Linux>, listener: TcpListener) -> io::Result<LinuxListener> {
        note_arrivals(listener.as_raw_fd());
        let copy = listener.as_fd().try_clone_to_owned()?.into();
        Ok(LinuxListener(self.clone(), Sockets::Tcp(listener, copy)))
    }

    pub fn listen_locally(self: &Rc<Linux>, listener: UnixListener) -> io::Result<LinuxListener> {
        let copy = listener.as_fd().try_clone_to_owned()?.into();
        Ok(LinuxListener(self.clone(), Sockets::Unix(listener, copy)))
    }

    fn adopt_tcp(self: &Rc<Linux>, stream: TcpStream, addr: SocketAddr) -> Accepted {
        // It fails if the client has already gone.
        let _ = stream.set_nodelay(true);
        let socket = stream.as_raw_fd();
        // It may have connected before the listener asked for that.
        note_arrivals(socket);
        let stream = Dated::new(stream, &self.send_threads);
        let (kernel, tcp) = (
            self.clone(),
            Some((stream.arrival.clone(), stream.outlet.tray())),
        );
        Accepted {
            stream: Box::new(stream),
            socket: Rc::new(LinuxSocket {
                kernel,
                socket,
                tcp,
            }),
            addr: Some(addr),
        }
    }

    fn adopt_unix(self: &Rc<Linux>, stream: UnixStream) -> Accepted {
        Accepted {
            socket: Rc::new(LinuxSocket {
                kernel: self.clone(),
                socket: stream.as_raw_fd(),
                tcp: None,
            }),
            stream: Box::new(stream),
            addr: None,
        }
    }
}

impl Kernel for Linux {
    #[inline]
    fn now(&self) -> Time {
        runtime::clock::now()
    }

    fn compare_clocks(&self, now: Time) {
        self.almanac.borrow_mut().follow(now)
    }

    fn network(&self) -> Arc<dyn Network> {
        Arc::new(Tcp)
    }

    fn send_threads(&self) -> Rc<SendThreads> {
        self.send_threads.clone()
    }

    fn take_news(&self, report: &mut dyn FnMut(u64)) {
        self.watched.get_ref().take(report)
    }

    fn has_polled_news(&self) -> bool {
        let mut has_news = false;
        // That error has the runtime wait for more.
        let _ = self.watched.try_io::<()>(Interest::READABLE, |_| {
            has_news = true;
            Err(io::ErrorKind::WouldBlock.into())
        });
        has_news
    }

    fn poll_news(&self, context: &mut Context) -> Poll<()> {
        // It fails only while the runtime ends.
        match ready!(self.watched.poll_read_ready(context)) {
            Ok(mut readiness) => readiness.clear_ready(),
            Err(_) => return Poll::Pending,
        }
        Poll::Ready(())
    }
}

impl Listener for LinuxListener {
    fn is_tcp(&self) -> bool {
        matches!(self.1, Sockets::Tcp(..))
    }

    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<Accepted>> {
        match &self.1 {
            Sockets::Tcp(listener, _) => {
                (listener.poll_accept(context)).map_ok(|it| self.0.adopt_tcp(it.0, it.1))
            }
            Sockets::Unix(listener, _) => {
                (listener.poll_accept(context)).map_ok(|it| self.0.adopt_unix(it.0))
            }
        }
    }

    fn accept_now(&self) -> io::Result<Accepted> {
        match &self.1 {
            Sockets::Tcp(_, copy) => {
                let (stream, addr) = copy.accept()?;
                stream.set_nonblocking(true)?;
                Ok(self.0.adopt_tcp(TcpStream::from_std(stream)?, addr))
            }
            Sockets::Unix(_, copy) => {
                let (stream, _) = copy.accept()?;
                stream.set_nonblocking(true)?;
                Ok(self.0.adopt_unix(UnixStream::from_std(stream)?))
            }
        }
    }

    fn watch(&self, id: u64) -> io::Result<()> {
        let socket = match &self.1 {
            Sockets::Tcp(_, copy) => copy.as_raw_fd(),
            Sockets::Unix(_, copy) => copy.as_raw_fd(),
        };
        self.0.watched.get_ref().add_listener(socket, id)
    }
}

impl Socket for LinuxSocket {
    fn watch(&self, id: u64) -> io::Result<()> {
        self.kernel.watched.get_ref().add(self.socket, id)
    }

    fn flush(&self) {
        self.tcp.iter().for_each(|it| it.1.send_now());
    }

    fn sight(&self) -> Sighting {
        runtime::glimpse(self.socket, self.tcp.is_some())
    }

    fn has_hung_up(&self) -> bool {
        runtime::has_hung_up(self.socket)
    }

    fn has_gone(&self) -> bool {
        runtime::has_gone(self.socket)
    }

    fn still_reads(&self) -> bool {
        self.tcp.is_some() && runtime::local_peer_reads(self.socket)
    }

    fn unread_bytes(&self) -> usize {
        runtime::unread_bytes(self.socket)
    }

    fn unacknowledged_bytes(&self) -> usize {
        runtime::unacknowledged_bytes(self.socket)
    }

    /// Nothing has been sent to it since the handshake.
    fn age(&self) -> Duration {
        runtime::since_last_sent(self.socket)
    }

    #[inline]
    fn arrival(&self, after: Time, now: Time) -> Option<Time> {
        let last = self.tcp.as_ref()?.0.get();
        self.kernel.almanac.borrow_mut().date(last, after, now)
    }

    fn last_arrival(&self, after: Time, now: Time) -> Option<Time> {
        let unread = self
            .tcp
            .as_ref()
            .and_then(|_| runtime::peek_arrival(self.socket).ok());
        let unread = unread.and_then(|it| self.kernel.almanac.borrow_mut().date(it, after, now));
        unread.or_else(|| self.arrival(after, now))
    }
}
