//! Accepts clients, by TCP or on a Unix socket.

use crate::closes::Accept;
use crate::pipeline::Pipeline;
use crate::session::{self, UNAUTHENTICATED_TIMEOUT};
use crate::{Proxy, arrival};
use scatterback_client::routing::Stream;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::rc::Rc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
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
    pub(crate) async fn accept_for(self, proxy: &Rc<Proxy>) {
        if let Listener::Tcp(listener) = &self
            && let Err(error) = arrival::record_times(listener.as_raw_fd())
        {
            tracing::warn!(%error, "cannot have the times of clients' packets recorded");
        }
        let _accept = (self.watch(proxy))
            .inspect_err(|error| tracing::warn!(%error, "cannot watch for new connections"));
        loop {
            if let Err(error) = self.accept_one(proxy).await {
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
            Listener::Unix(listener) => admit_unix(proxy, listener.accept().await?.0),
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
                    UnixStream::from_std(socket).map(|it| admit_unix(&shared, it))
                })
            }
        };
        proxy.cluster.closes.watch_listener(&accept, raw)?;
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
    let tls = (proxy.config.client_tls.as_ref()).map(|tls| tls.config().into());
    let tcp = Some(socket.as_raw_fd());
    admit(proxy.clone(), socket, addr.to_string(), tls, tcp);
}

fn admit_unix(proxy: &Rc<Proxy>, socket: UnixStream) {
    admit(proxy.clone(), socket, "unix".into(), None, None)
}

fn admit(
    proxy: Rc<Proxy>,
    mut socket: impl Stream + AsRawFd + 'static,
    addr: String,
    tls: Option<TlsAcceptor>,
    tcp: Option<RawFd>,
) {
    if proxy.clients.count() >= proxy.config.clients_max {
        // A new socket has room for this, so the write does not wait.
        spawn_local(async move {
            socket
                .write_all(b"-ERR max number of clients reached\r\n")
                .await
        });
        return;
    }
    let (client, raw) = (proxy.clients.add(addr), socket.as_raw_fd());
    let pipeline = Pipeline::new(proxy.cluster.clone(), &client);
    pipeline.closes_with_data.set(tls.is_some());
    // It may have sent its requests and closed already, or do so before the handshake ends.
    if let Err(error) = proxy.cluster.closes.watch(&pipeline, raw, tcp.is_some()) {
        return tracing::warn!(%error, "cannot watch a client's connection");
    }
    spawn_local(async move {
        let Some(tls) = tls else {
            return session::serve(proxy, pipeline, socket, raw, tcp).await;
        };
        match timeout(UNAUTHENTICATED_TIMEOUT, tls.accept(socket)).await {
            Ok(Ok(stream)) => session::serve(proxy, pipeline, stream, raw, tcp).await,
            _ => proxy.cluster.closes.forget(client.id),
        }
    });
}
