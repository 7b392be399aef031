//! Accepts clients, by TCP or on a Unix socket.

use crate::Proxy;
use crate::kernel::{Accepted, Listener};
use crate::pipeline::{Pipeline, Seat};
use crate::seats::Guest;
use crate::session::{self, UNAUTHENTICATED_TIMEOUT};
use crate::tls::{Overlay, Tls, Underlay};
use scatterback_protocol::Time;
use scatterback_runtime::tls::Acceptor;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Mutex;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

/// The process may be out of files for a while.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// What the door knows of a connection that it gives to a thread.
pub struct Entrance {
    pub connected_after: Time,
    pub has_tls: bool,
    pub has_hung_up: bool,
}

/// Makes the TLS handshakes of one thread.
#[derive(Default)]
pub struct Greeter {
    line: Mutex<()>,
}

impl Greeter {
    /// To answer a hello takes as long as dozens of requests. So hellos wait in line, and all other
    /// sockets are served between any two.
    async fn greet<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        acceptor: &Acceptor,
        socket: S,
        seat: &Seat,
    ) -> io::Result<TlsStream<S>> {
        let hello = LazyConfigAcceptor::new(Default::default(), socket).await?;
        tokio::select! {
            _turn = self.line.lock() => yield_now().await,
            () = seat.has_hung_up.wait() => return Err(io::ErrorKind::UnexpectedEof.into()),
        }
        hello.into_stream(acceptor.config()).await
    }
}

/// It never returns.
pub async fn accept_for(listener: Arc<dyn Listener>, proxy: &Proxy) {
    let hang_ups = &proxy.cluster.hang_ups;
    let has_tls = proxy.has_tls(&*listener);
    loop {
        // Accepting first would hide which closes came before the connection.
        let accept = poll_fn(|context| {
            hang_ups.look();
            (hang_ups.porter()).poll_accept(&*listener, has_tls, context)
        });
        if let Err(error) = accept.await {
            tracing::warn!(%error, "cannot accept a client");
            sleep(PAUSE_AFTER_ERROR).await;
        }
        hang_ups.take_mail();
        if has_tls {
            yield_now().await;
        }
    }
}

/// Begins to serve a connection on this thread.
pub fn seat(proxy: &Rc<Proxy>, guest: Arc<Guest>, accepted: Accepted, entrance: Entrance) {
    let (proxy, addr) = (proxy.clone(), accepted.addr.map(|it| it.to_string()));
    let client = proxy.clients.add(guest, addr.unwrap_or("unix".into()));
    let (cluster, id) = (&proxy.cluster, proxy.common.id_of_client(client.id));
    let watched = cluster.kernel.watch_input(&*accepted.socket, id);
    let stream = match watched.and_then(|()| (accepted.stream)()) {
        Ok(stream) => stream,
        Err(error) => return tracing::warn!(%error, "cannot serve a client's connection"),
    };
    if entrance.has_hung_up {
        client.note_departure();
    }
    let seat = Seat::new(cluster.clone(), &client, accepted.socket);
    let pipeline = Pipeline::new(seat, id, cluster.order.clone(), entrance.connected_after);
    cluster.hang_ups.add(&pipeline);
    let acceptor = proxy.common.config.client_tls.clone();
    let Some(acceptor) = acceptor.filter(|_| entrance.has_tls) else {
        return drop(spawn_local(session::serve(proxy, pipeline, stream)));
    };
    pipeline.host.tls.set(Some(Tls::Open));
    pipeline.note_tls();
    spawn_local(async move {
        let greeting = timeout(
            UNAUTHENTICATED_TIMEOUT,
            proxy
                .greeter
                .greet(&acceptor, Underlay::new(stream), &pipeline.host),
        );
        let stream = tokio::select! {
            result = greeting => result.ok(),
            () = client.killed.wait() => None,
        };
        if !proxy.cluster.has_users() {
            client.welcome();
        }
        match stream {
            Some(Ok(stream)) => {
                let stream = Box::new(Overlay::new(stream, pipeline.clone()));
                session::serve(proxy, pipeline, stream).await
            }
            _ => {
                pipeline.host.take_socket();
                pipeline.pass(u64::MAX)
            }
        }
    });
}
