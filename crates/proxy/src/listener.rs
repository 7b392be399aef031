//! Accepts clients, by TCP or on a Unix socket.

use crate::Proxy;
use crate::dated::Dated;
use crate::hang_ups::Accept;
use crate::pipeline::{Pipeline, Seat, TcpParts};
use crate::session::{self, UNAUTHENTICATED_TIMEOUT};
use scatterback_runtime::tls::Acceptor;
use scatterback_runtime::{last_traffic, note_arrivals};
use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::sync::Mutex;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

/// The process may be out of files for a while.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// More than a listener lets wait. A flood of connections must not keep the proxy accepting for ever.
const WAITING_MAX: usize = 8192;

pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

/// Makes the TLS handshakes of one listener.
struct Greeter {
    acceptor: Acceptor,
    line: Mutex<()>,
}

impl Greeter {
    /// To answer a hello takes as long as dozens of requests. So hellos wait in line, and all other
    /// sockets are served between any two.
    async fn greet<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        seat: &Seat,
    ) -> io::Result<TlsStream<S>> {
        let hello = LazyConfigAcceptor::new(Default::default(), socket).await?;
        tokio::select! {
            _turn = self.line.lock() => yield_now().await,
            () = seat.has_hung_up.wait() => return Err(io::ErrorKind::UnexpectedEof.into()),
        }
        hello.into_stream(self.acceptor.config()).await
    }
}

impl Listener {
    pub(crate) fn note_arrivals(&self) {
        if let Listener::Tcp(listener) = self {
            note_arrivals(listener.as_raw_fd());
        }
    }

    pub(crate) async fn accept_for(self, proxy: &Rc<Proxy>) {
        let acceptor =
            (proxy.config.client_tls.clone()).filter(|_| matches!(self, Listener::Tcp(_)));
        let line = Mutex::default();
        let greeter = acceptor.map(|acceptor| Rc::new(Greeter { acceptor, line }));
        // Under TLS, nobody can send a request before being accepted, so there is no hurry.
        let _accept = (greeter.is_none().then(|| self.watch(proxy)).transpose())
            .inspect_err(|error| tracing::warn!(%error, "cannot watch for new connections"));
        loop {
            // Accepting first would hide which closes came before the connection.
            let mut accept = pin!(self.accept_one(proxy, greeter.clone()));
            let accept = poll_fn(|context| {
                proxy.cluster.hang_ups.look(true);
                accept.as_mut().poll(context)
            });
            if let Err(error) = accept.await {
                tracing::warn!(%error, "cannot accept a client");
                sleep(PAUSE_AFTER_ERROR).await;
            } else if greeter.is_some() {
                yield_now().await;
            }
        }
    }

    async fn accept_one(&self, proxy: &Rc<Proxy>, greeter: Option<Rc<Greeter>>) -> io::Result<()> {
        match self {
            Listener::Tcp(listener) => {
                let (socket, addr) = listener.accept().await?;
                admit_tcp(proxy, socket, addr, greeter);
            }
            Listener::Unix(listener) => {
                admit(proxy.clone(), listener.accept().await?.0, None, None)
            }
        }
        Ok(())
    }

    /// Until the result is dropped, a write first has the waiting connections accepted. That goes
    /// through a copy of the socket, since the runtime may not know of them yet.
    fn watch(&self, proxy: &Rc<Proxy>) -> io::Result<Rc<Accept>> {
        let (socket, shared) = (self.as_fd().try_clone_to_owned()?, proxy.clone());
        let raw = socket.as_raw_fd();
        let accept = match self {
            Listener::Tcp(_) => {
                let listener = std::net::TcpListener::from(socket);
                accept_all(move || {
                    let (socket, addr) = listener.accept()?;
                    socket.set_nonblocking(true)?;
                    TcpStream::from_std(socket).map(|it| admit_tcp(&shared, it, addr, None))
                })
            }
            Listener::Unix(_) => {
                let listener = std::os::unix::net::UnixListener::from(socket);
                accept_all(move || {
                    let (socket, _) = listener.accept()?;
                    socket.set_nonblocking(true)?;
                    UnixStream::from_std(socket).map(|it| admit(shared.clone(), it, None, None))
                })
            }
        };
        proxy.cluster.hang_ups.watch_listener(&accept, raw)?;
        Ok(accept)
    }

    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Listener::Tcp(listener) => listener.as_fd(),
            Listener::Unix(listener) => listener.as_fd(),
        }
    }
}

fn accept_all(accept_one: impl Fn() -> io::Result<()> + 'static) -> Rc<Accept> {
    Rc::new(move || drop((0..WAITING_MAX).try_for_each(|_| accept_one())))
}

fn admit_tcp(proxy: &Rc<Proxy>, socket: TcpStream, addr: SocketAddr, greeter: Option<Rc<Greeter>>) {
    // It fails if the client has already gone.
    let _ = socket.set_nodelay(true);
    // It may have connected before the listener asked for that.
    note_arrivals(socket.as_raw_fd());
    let socket = Dated::new(socket, &proxy.cluster.send_threads);
    let tcp = Some((addr, (socket.arrival.clone(), socket.outlet.tray())));
    admit(proxy.clone(), socket, tcp, greeter);
}

/// A client on the Unix socket has no address, and its data has no dates.
fn admit(
    proxy: Rc<Proxy>,
    mut socket: impl AsyncRead + AsyncWrite + AsRawFd + Unpin + 'static,
    tcp: Option<(SocketAddr, TcpParts)>,
    greeter: Option<Rc<Greeter>>,
) {
    let (addr, tcp) = tcp.unzip();
    let ip = addr.map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.ip());
    proxy.clients.make_room(ip);
    if !proxy.clients.has_seat() {
        // A new socket has room for this, so the write does not wait.
        spawn_local(async move {
            socket
                .write_all(b"-ERR max number of clients reached\r\n")
                .await
        });
        return;
    }
    let (cluster, raw) = (&proxy.cluster, socket.as_raw_fd());
    let client = (proxy.clients).add(addr.map_or_else(|| "unix".into(), |it| it.to_string()));
    if greeter.is_some() || cluster.has_users() {
        client.treat_as_stranger(ip);
    }
    let seat = Seat::new(cluster.clone(), &client, raw, tcp);
    // Nothing has been sent to it since the handshake, after which it may have waited to be accepted.
    let [age, ..] = last_traffic(raw);
    let id = cluster.id_of_client(client.id);
    let pipeline = Pipeline::new(seat, id, cluster.order.clone(), client.connected_at - age);
    if let Err(error) = cluster.hang_ups.watch(&pipeline, raw) {
        return tracing::warn!(%error, "cannot watch a client's connection");
    }
    spawn_local(async move {
        let Some(greeter) = greeter else {
            return session::serve(proxy, pipeline, socket).await;
        };
        let greeting = timeout(
            UNAUTHENTICATED_TIMEOUT,
            greeter.greet(socket, &pipeline.host),
        );
        let stream = tokio::select! {
            result = greeting => result.ok(),
            () = client.killed.wait() => None,
        };
        if !proxy.cluster.has_users() {
            client.welcome();
        }
        match stream {
            Some(Ok(stream)) => session::serve(proxy, pipeline, stream).await,
            _ => pipeline.pass(u64::MAX),
        }
    });
}
