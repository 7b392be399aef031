//! The real kernel.

use super::dated::Dated;
use super::{Accepted, Kernel, Listener, Socket};
use crate::lock;
use rustix::net::SendFlags;
use scatterback_client::routing::{Network, Tcp};
use scatterback_protocol::Time;
use scatterback_protocol::door::Sighting;
use scatterback_runtime::{self as runtime, Almanac, Arrival, Portion, Watched, note_arrivals};
use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net as unix;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

/// What all threads share.
pub struct LinuxProcess {
    watched: Watched,
    began: Time,
    almanac: Mutex<Almanac>,
}

/// The second part has this thread's clients.
pub struct Linux(AsyncFd<Arc<LinuxProcess>>, Watched);

pub struct LinuxListener(Arc<LinuxProcess>, Sockets);

/// Each has a copy that the runtime does not know, and so cannot take for empty.
enum Sockets {
    Tcp(TcpListener, std::net::TcpListener),
    Unix(UnixListener, unix::UnixListener),
}

struct LinuxSocket {
    process: Arc<LinuxProcess>,
    socket: RawFd,
    /// The arrival of what was last read.
    tcp: Option<Arc<Mutex<Arrival>>>,
}

impl AsRawFd for LinuxProcess {
    fn as_raw_fd(&self) -> RawFd {
        self.watched.as_raw_fd()
    }
}

impl LinuxProcess {
    /// It must be made before its listeners are opened.
    pub fn new() -> io::Result<Arc<LinuxProcess>> {
        runtime::check_hang_ups()?;
        Ok(Arc::new(LinuxProcess {
            watched: Watched::new()?,
            began: runtime::clock::now(),
            almanac: Mutex::default(),
        }))
    }

    /// It must be called in that thread's runtime.
    #[expect(unsafe_code)]
    pub fn for_this_thread(self: &Arc<Self>) -> io::Result<Rc<Linux>> {
        // SAFETY: the set owns its file, and keeps it open until it is dropped.
        let watched = unsafe { AsyncFd::register_with_interest(self.clone(), Interest::READABLE) }?;
        Ok(Rc::new(Linux(watched, Watched::new()?)))
    }

    pub fn listen_by_tcp(self: &Arc<Self>, listener: TcpListener) -> io::Result<LinuxListener> {
        note_arrivals(listener.as_raw_fd());
        let copy = listener.as_fd().try_clone_to_owned()?.into();
        Ok(LinuxListener(self.clone(), Sockets::Tcp(listener, copy)))
    }

    pub fn listen_locally(self: &Arc<Self>, listener: UnixListener) -> io::Result<LinuxListener> {
        let copy = listener.as_fd().try_clone_to_owned()?.into();
        Ok(LinuxListener(self.clone(), Sockets::Unix(listener, copy)))
    }

    fn adopt_tcp(self: &Arc<Self>, stream: std::net::TcpStream, addr: SocketAddr) -> Accepted {
        let (socket, arrival) = (stream.as_raw_fd(), Arc::<Mutex<Arrival>>::default());
        Accepted {
            socket: self.socket(socket, Some(arrival.clone())),
            stream: Box::new(move || {
                // It fails if the client has already gone.
                let _ = stream.set_nodelay(true);
                // It may have connected before the listener asked for that.
                note_arrivals(socket);
                stream.set_nonblocking(true)?;
                let socket = TcpStream::from_std(stream)?;
                Ok(Box::new(Dated { socket, arrival }))
            }),
            addr: Some(addr),
            thread: None,
        }
    }

    fn adopt_unix(self: &Arc<Self>, stream: unix::UnixStream) -> Accepted {
        Accepted {
            socket: self.socket(stream.as_raw_fd(), None),
            stream: Box::new(move || {
                stream.set_nonblocking(true)?;
                Ok(Box::new(UnixStream::from_std(stream)?))
            }),
            addr: None,
            thread: None,
        }
    }

    fn socket(
        self: &Arc<Self>,
        socket: RawFd,
        tcp: Option<Arc<Mutex<Arrival>>>,
    ) -> Arc<dyn Socket> {
        Arc::new(LinuxSocket {
            process: self.clone(),
            socket,
            tcp,
        })
    }
}

impl Kernel for Linux {
    #[inline]
    fn now(&self) -> Time {
        runtime::clock::now()
    }

    fn compare_clocks(&self, now: Time) {
        lock(&self.0.get_ref().almanac).follow(now)
    }

    fn network(&self) -> Arc<dyn Network> {
        Arc::new(Tcp)
    }

    fn take_news(&self, report: &mut dyn FnMut(u64)) {
        self.0.get_ref().watched.take(report)
    }

    fn poll_news(&self, context: &mut Context) -> Poll<()> {
        // It fails only while the runtime ends.
        match ready!(self.0.poll_read_ready(context)) {
            Ok(mut readiness) => readiness.clear_ready(),
            Err(_) => return Poll::Pending,
        }
        Poll::Ready(())
    }

    fn watch_input(&self, socket: &dyn Socket, id: u64) -> io::Result<()> {
        let socket: &LinuxSocket = (socket as &dyn Any).downcast_ref().expect("it is ours");
        self.1.add_for_input(socket.socket, id)
    }

    fn take_input(&self, report: &mut dyn FnMut(u64)) {
        self.1.take(report)
    }
}

impl Listener for LinuxListener {
    fn is_tcp(&self) -> bool {
        matches!(self.1, Sockets::Tcp(..))
    }

    fn opened_after(&self) -> Time {
        self.0.began
    }

    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<Accepted>> {
        Poll::Ready(Ok(match &self.1 {
            Sockets::Tcp(listener, _) => {
                let (stream, addr) = ready!(listener.poll_accept(context))?;
                self.0.adopt_tcp(stream.into_std()?, addr)
            }
            Sockets::Unix(listener, _) => {
                let (stream, _) = ready!(listener.poll_accept(context))?;
                self.0.adopt_unix(stream.into_std()?)
            }
        }))
    }

    fn accept_now(&self) -> io::Result<Accepted> {
        match &self.1 {
            Sockets::Tcp(_, copy) => copy.accept().map(|it| self.0.adopt_tcp(it.0, it.1)),
            Sockets::Unix(_, copy) => copy.accept().map(|it| self.0.adopt_unix(it.0)),
        }
    }

    fn watch(&self, id: u64) -> io::Result<()> {
        let socket = match &self.1 {
            Sockets::Tcp(_, copy) => copy.as_raw_fd(),
            Sockets::Unix(_, copy) => copy.as_raw_fd(),
        };
        self.0.watched.add_for_input(socket, id)
    }
}

impl Socket for LinuxSocket {
    fn watch(&self, id: u64) -> io::Result<()> {
        self.process.watched.add_for_hang_up(self.socket, id)
    }

    #[expect(unsafe_code)]
    fn turn_away(&self, why: &[u8]) {
        // SAFETY: the stream keeps it open.
        let socket = unsafe { BorrowedFd::borrow_raw(self.socket) };
        // It fails if the client has already gone.
        _ = rustix::net::send(socket, why, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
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

    fn stay(&self) -> Duration {
        runtime::heard_after_data(self.socket)
    }

    #[inline]
    fn arrival(&self, after: Time, now: Time) -> Option<Time> {
        let last = lock(self.tcp.as_ref()?);
        lock(&self.process.almanac).date(*last, Portion::LastRead(self.socket), after, now)
    }

    fn last_arrival(&self, after: Time, now: Time) -> Option<Time> {
        let unread = self
            .tcp
            .as_ref()
            .and_then(|_| runtime::peek_arrival(self.socket).ok());
        let unread = unread.and_then(|it| {
            lock(&self.process.almanac).date(it, Portion::Unread(self.socket), after, now)
        });
        unread.or_else(|| self.arrival(after, now))
    }
}
