//! All that the proxy asks of its machine, but for timers. Tests put a fake behind these traits, and run the
//! proxy on tokio's paused clock.

mod dated;
mod linux;

pub use linux::{Linux, LinuxListener, LinuxProcess};

use scatterback_client::routing::Network;
use scatterback_protocol::Time;
use scatterback_protocol::door::Sighting;
use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};

/// As one thread sees it. All threads share its set of sockets that it watches for hang-ups, and of listeners that it
/// watches for connections.
pub trait Kernel {
    /// The process's own clock, which no time service slews.
    fn now(&self) -> Time;
    /// It is called every few milliseconds, so that a step of the wall clock can be placed.
    fn compare_clocks(&self, now: Time);
    /// The way to the nodes.
    fn network(&self) -> Arc<dyn Network>;

    /// Tells the ids of those in the set that have had news since any thread's last call, in that order.
    fn take_news(&self, report: &mut dyn FnMut(u64));
    /// Ready when the runtime has heard of some. That only prompts a look, and proves nothing.
    fn poll_news(&self, context: &mut Context) -> Poll<()>;

    /// Adds a client's socket to a set that is this thread's own, until the socket is closed.
    fn watch_input(&self, socket: &dyn Socket, id: u64) -> io::Result<()>;
    /// Tells the ids of all in that set which have unread input, if any has come since the last call.
    fn take_input(&self, report: &mut dyn FnMut(u64));
}

pub trait Listener: Send + Sync {
    fn is_tcp(&self) -> bool;
    /// No connection is older.
    fn opened_after(&self) -> Time;
    /// For the thread that has opened it.
    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<Accepted>>;
    /// The same for a connection that the runtime may not know of yet. It fails with `WouldBlock` if none is waiting.
    fn accept_now(&self) -> io::Result<Accepted>;
    /// Adds it to the kernel's set, until it is dropped.
    fn watch(&self, id: u64) -> io::Result<()>;
}

pub struct Accepted {
    /// It is called on the thread that is to serve the connection.
    pub stream: Box<dyn FnOnce() -> io::Result<Box<dyn Stream>> + Send>,
    pub socket: Arc<dyn Socket>,
    /// None on a Unix socket.
    pub addr: Option<SocketAddr>,
    /// That thread, unless the proxy is to choose it.
    pub thread: Option<usize>,
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

/// What can be learnt of a client's connection, for as long as its stream lasts.
pub trait Socket: Any + Send + Sync {
    /// Adds it to the kernel's set, which reports its hang-up once.
    fn watch(&self, id: u64) -> io::Result<()>;
    /// Sends a few bytes on a new connection, which has room for them.
    fn turn_away(&self, why: &[u8]);
    fn sight(&self) -> Sighting;
    /// Whether the client's close or reset has arrived, however much is unread before it.
    fn has_hung_up(&self) -> bool;
    /// Whether the client is known to read no more either. Over TCP, only a reset shows that.
    fn has_gone(&self) -> bool;
    /// Whether a client that has hung up is known to read on. Over TCP, that shows only if it is on this machine.
    fn still_reads(&self) -> bool;
    fn unread_bytes(&self) -> usize;
    /// Of the replies.
    fn unacknowledged_bytes(&self) -> usize;
    /// How long a connection that was just accepted has waited for that.
    fn age(&self) -> Duration;
    /// How long a client that has just hung up is known to have stayed after its last byte. The dates below
    /// cannot show that, since Linux gives unread data the date of the close behind it.
    fn stay(&self) -> Duration;
    /// When the last byte that was read arrived, which was between these times. None if the kernel does not tell.
    fn arrival(&self, after: Time, now: Time) -> Option<Time>;
    /// The same for its last data, read or not.
    fn last_arrival(&self, after: Time, now: Time) -> Option<Time>;
}
