//! Opens a connection to a node, without waiting for TCP's own retry.
//!
//! If the first packet is lost, the kernel sends it again only after a second. An attempt that
//! began during a cut would keep requests waiting for that long after the cut had healed.

use crate::access::denied;
use crate::home::{Home, Identity};
use crate::reply::Parser;
use crate::{Command, Login, Reply, Tls};
use bytes::BytesMut;
use futures_util::future::BoxFuture;
use std::net::SocketAddr;
use std::time::Duration;
use std::{fmt, io};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How long the attempts that are under way have to themselves, before another joins them.
const STAGGER: Duration = Duration::from_millis(100);
const ATTEMPTS_MAX: usize = 10;
/// A connection is closed once the node's machine has taken none of its data or probes for this long.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(10);
/// Only a probe shows that the other end has lost a connection. That must leave time for a repeat within the default timeout.
const QUIET_BEFORE_PROBES: Duration = Duration::from_secs(2);

/// A connection, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// What a node says of its cluster.
pub(crate) struct Greeting {
    pub identity: Identity,
    /// The feature level, or 0 if the node has no lease. It then gives no name either.
    pub level: u64,
    pub name: Option<String>,
}

/// How a node is reached. Only tests have another way than [`Tcp`].
pub trait Network: fmt::Debug + Send + Sync {
    /// A new connection, which is reset when it is dropped.
    fn connect(&self, node: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;

    /// Whether the machine's UDP sockets lead to the same nodes.
    fn has_datagrams(&self) -> bool {
        false
    }
}

/// The machine's own.
#[derive(Debug)]
pub struct Tcp;

impl Network for Tcp {
    fn connect(&self, node: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let socket = staggered(move || TcpStream::connect(node)).await?;
            socket.set_nodelay(true)?;
            // After a plain close, a node runs the requests that it has received. After a reset it drops
            // them, so that those which were given up do not run late.
            socket.set_zero_linger()?;
            close_when_dead(&socket)?;
            Ok(Box::new(socket) as Box<dyn Stream>)
        })
    }

    fn has_datagrams(&self) -> bool {
        true
    }
}

/// Connects, logs in, and checks that the node is of our cluster. No request is sent before
/// that, so a refusal leaves none in doubt.
pub async fn dial(
    node: SocketAddr,
    home: &Home,
    tls: Option<&Tls>,
    login: Option<&Login>,
    handshake_timeout: Duration,
) -> io::Result<Box<dyn Stream>> {
    let (stream, greeting) = meet(&*home.network, node, tls, login, handshake_timeout).await?;
    home.admit(node, greeting.identity)?;
    home.note_level(greeting.level);
    Ok(stream)
}

pub(crate) async fn meet(
    network: &dyn Network,
    node: SocketAddr,
    tls: Option<&Tls>,
    login: Option<&Login>,
    handshake_timeout: Duration,
) -> io::Result<(Box<dyn Stream>, Greeting)> {
    let socket = network.connect(node).await?;
    let shake_hands = async {
        let mut stream: Box<dyn Stream> = match tls {
            None => socket,
            Some(tls) => Box::new(tls.connect(node, socket).await?),
        };
        let greeting = greet(&mut stream, login).await?;
        Ok((stream, greeting))
    };
    timeout(handshake_timeout, shake_hands).await?
}

/// A request may block or run for minutes, and a firewall may forget its connection meanwhile. Only TCP can
/// tell the two apart.
fn close_when_dead(socket: &TcpStream) -> io::Result<()> {
    let socket = socket2::SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
    let probes = socket2::TcpKeepalive::new().with_time(QUIET_BEFORE_PROBES);
    socket.set_tcp_keepalive(&probes.with_interval(UNACKNOWLEDGED_MAX / 10))
}

/// The login and the question share one round trip.
async fn greet(stream: &mut impl Stream, login: Option<&Login>) -> io::Result<Greeting> {
    let mut wire = Vec::new();
    if let Some(login) = login {
        let auth = Command::keyless("AUTH").arg(&login.user);
        auth.arg(&login.password).encode(&mut wire);
    }
    Command::keyless("CLIENT").arg("CLUSTER").encode(&mut wire);
    let mut replies = ask(stream, &wire, 1 + usize::from(login.is_some())).await?;
    let reply = replies.pop().expect("it has answered");
    let (level, name) = match &reply {
        Reply::Array(fields) => (fields.get(1).and_then(Reply::as_integer), fields.get(2)),
        _ => (None, None),
    };
    Ok(Greeting {
        level: level.unwrap_or(0) as u64,
        name: (name.cloned().and_then(Reply::into_bytes)).map(|it| it.escape_ascii().to_string()),
        identity: Identity::of(reply)?,
    })
}

/// Sends so many requests, and reads their replies. An error from any but the last is a refused
/// login.
pub(crate) async fn ask(
    stream: &mut impl Stream,
    wire: &[u8],
    count: usize,
) -> io::Result<Vec<Reply>> {
    stream.write_all(wire).await?;
    stream.flush().await?;
    let (mut parser, mut bytes, mut replies) = (Parser::default(), BytesMut::new(), Vec::new());
    while replies.len() < count {
        match parser.next(&mut bytes)? {
            Some(Reply::Error(text)) if text.starts_with("LOADING ") => {
                return Err(io::Error::other(text));
            }
            Some(Reply::Error(text)) if replies.len() + 1 < count => return Err(denied(text)),
            Some(reply) => replies.push(reply),
            None if stream.read_buf(&mut bytes).await? == 0 => {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            None => {}
        }
    }
    Ok(replies)
}

/// The result of whichever attempt ends first. Earlier ones go on, since the network may be merely
/// slow.
async fn staggered<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    mut attempt: impl FnMut() -> F,
) -> io::Result<T> {
    let mut attempts = JoinSet::new();
    for _ in 0..ATTEMPTS_MAX {
        attempts.spawn(attempt());
        tokio::select! {
            biased;
            Some(ended) = attempts.join_next() => return ended?,
            () = sleep(STAGGER) => {}
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    /// When a connection is made, if attempts take so long and all that begin during the cut are
    /// lost.
    async fn connected_after(cut_ms: u64, round_trip_ms: u64) -> Option<u128> {
        let began = Instant::now();
        let attempt = || async move {
            if began.elapsed() < Duration::from_millis(cut_ms) {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_millis(round_trip_ms)).await;
            Ok(began.elapsed().as_millis())
        };
        staggered(attempt).await.ok()
    }

    #[tokio::test]
    async fn a_connection_that_is_given_up_is_reset() {
        let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (addr, timeout) = (node.local_addr().unwrap(), Duration::from_secs(60));
        let theirs = std::thread::spawn(move || {
            let (mut theirs, _) = node.accept().unwrap();
            assert!(io::Read::read(&mut theirs, &mut [0; 64]).unwrap() > 0);
            io::Write::write_all(&mut theirs, b"+OK\r\n").unwrap();
            theirs
        });
        let ours = meet(&Tcp, addr, None, None, timeout).await.unwrap();
        let mut theirs = theirs.join().unwrap();
        drop(ours);
        let end = io::Read::read(&mut theirs, &mut [0]).map_err(|error| error.kind());
        assert_eq!(end, Err(io::ErrorKind::ConnectionReset));
    }

    #[tokio::test]
    async fn a_connection_can_be_lost_unseen_twice_within_the_default_timeout() {
        let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(node.local_addr().unwrap());
        let socket = socket.await.unwrap();
        close_when_dead(&socket).unwrap();
        let quiet = socket2::SockRef::from(&socket).tcp_keepalive_time();
        assert!(2 * quiet.unwrap() < crate::Options::default().timeout);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_attempt_is_not_waited_for_and_a_slow_one_is_not_given_up() {
        assert_eq!(connected_after(250, 1).await, Some(301));
        assert_eq!(connected_after(0, 450).await, Some(450));
        assert_eq!(connected_after(5000, 1).await, None);
    }
}
