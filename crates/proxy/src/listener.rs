//! Accepts clients, by TCP or on a Unix socket.

use crate::Proxy;
use crate::dated::Dated;
use crate::hang_ups::Accept;
use crate::pipeline::{Pipeline, Seat};
use crate::session::{self, UNAUTHENTICATED_TIMEOUT};
use scatterback_runtime::{Arrival, last_traffic, note_arrivals};
use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// The process may be out of files for a while.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// More than a listener lets wait. A flood of connections must not keep the proxy accepting for ever.
const WAITING_MAX: usize = 8192;

pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl Listener {
    pub(crate) fn note_arrivals(&self) {
        if let Listener::Tcp(listener) = self {
            note_arrivals(listener.as_raw_fd());
        }
    }

    pub(crate) async fn accept_for(self, proxy: &Rc<Proxy>) {
        let _accept = (self.watch(proxy))
            .inspect_err(|error| tracing::warn!(%error, "cannot watch for new connections"));
        loop {
            // Accepting first would hide which closes came before the connection.
            let mut accept = pin!(self.accept_one(proxy));
            let accept = poll_fn(|context| {
                proxy.cluster.hang_ups.look(true);
                accept.as_mut().poll(context)
            });
            if let Err(error) = accept.await {
                tracing::warn!(%error, "cannot accept a client");
                sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }

    async fn accept_one(&self, proxy: &Rc<Proxy>) -> io::Result<()> {
        match self {
            Listener::Tcp(listener) => {
                let (socket, addr) = listener.accept().await?;
                admit_tcp(proxy, socket, addr);
            }
            Listener::Unix(listener) => admit(proxy.clone(), listener.accept().await?.0, None),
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
                    TcpStream::from_std(socket).map(|it| admit_tcp(&shared, it, addr))
                })
            }
            Listener::Unix(_) => {
                let listener = std::os::unix::net::UnixListener::from(socket);
                accept_all(move || {
                    let (socket, _) = listener.accept()?;
                    socket.set_nonblocking(true)?;
                    UnixStream::from_std(socket).map(|it| admit(shared.clone(), it, None))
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

fn admit_tcp(proxy: &Rc<Proxy>, socket: TcpStream, addr: SocketAddr) {
    // It fails if the client has already gone.
    let _ = socket.set_nodelay(true);
    // It may have connected before the listener asked for that.
    note_arrivals(socket.as_raw_fd());
    let arrival = Rc::<Cell<Arrival>>::default();
    let tcp = Some((addr, arrival.clone()));
    admit(proxy.clone(), Dated { socket, arrival }, tcp);
}

/// A client on the Unix socket has no address, and its data has no dates.
fn admit(
    proxy: Rc<Proxy>,
    mut socket: impl AsyncRead + AsyncWrite + AsRawFd + Unpin + 'static,
    tcp: Option<(SocketAddr, Rc<Cell<Arrival>>)>,
) {
    let (addr, arrival) = tcp.unzip();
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
    let seat = Seat::new(cluster.clone(), &client, raw, arrival);
    // Nothing has been sent to it since the handshake, after which it may have waited to be accepted.
    let [age, ..] = last_traffic(raw);
    let id = cluster.id_of_client(client.id);
    let pipeline = Pipeline::new(seat, id, cluster.order.clone(), client.connected_at - age);
    if let Err(error) = cluster.hang_ups.watch(&pipeline, raw) {
        return tracing::warn!(%error, "cannot watch a client's connection");
    }
    let tls = proxy.config.client_tls.as_ref().filter(|_| addr.is_some());
    let tls = tls.map(|tls| TlsAcceptor::from(tls.config()));
    spawn_local(async move {
        let Some(tls) = tls else {
            return session::serve(proxy, pipeline, socket).await;
        };
        match timeout(UNAUTHENTICATED_TIMEOUT, tls.accept(socket)).await {
            Ok(Ok(stream)) => session::serve(proxy, pipeline, stream).await,
            _ => pipeline.pass(u64::MAX),
        }
    });
}
