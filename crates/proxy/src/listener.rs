//! Accepts clients, by TCP or on a Unix socket.

use crate::Proxy;
use crate::session::{self, UNAUTHENTICATED_TIMEOUT};
use scatterback_client::routing::Stream;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::rc::Rc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, UnixListener};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// The process may be out of files for a while.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl Listener {
    pub(crate) async fn accept_for(self, proxy: &Rc<Proxy>) {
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
                // It fails if the client has already gone.
                let _ = socket.set_nodelay(true);
                let tls = proxy
                    .config
                    .client_tls
                    .as_ref()
                    .map(|tls| tls.config().into());
                let tcp = Some(socket.as_raw_fd());
                admit(proxy.clone(), socket, addr.to_string(), tls, tcp);
            }
            Listener::Unix(listener) => admit(
                proxy.clone(),
                listener.accept().await?.0,
                "unix".into(),
                None,
                None,
            ),
        }
        Ok(())
    }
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
    spawn_local(async move {
        let Some(tls) = tls else {
            return session::serve(proxy, client, socket, raw, tcp).await;
        };
        if let Ok(Ok(stream)) = timeout(UNAUTHENTICATED_TIMEOUT, tls.accept(socket)).await {
            session::serve(proxy, client, stream, raw, tcp).await;
        }
    });
}
