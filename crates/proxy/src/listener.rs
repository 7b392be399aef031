//! Accepts clients, by TCP or on a Unix socket.

use crate::Proxy;
use crate::hang_ups::Accept;
use crate::kernel::{Accepted, Listener};
use crate::machine::Routes;
use crate::pipeline::{Pipeline, Seat};
use crate::session::{self, UNAUTHENTICATED_TIMEOUT};
use scatterback_protocol::time::earlier;
use scatterback_runtime::tls::Acceptor;
use std::future::poll_fn;
use std::io;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::Mutex;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

/// The process may be out of files for a while.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// More than a listener lets wait. A flood of connections must not keep the proxy accepting for ever.
const WAITING_MAX: usize = 8192;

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

/// It never returns.
pub async fn accept_for(listener: Rc<dyn Listener>, proxy: &Rc<Proxy>) {
    let acceptor = (proxy.config.client_tls.clone()).filter(|_| listener.is_tcp());
    let line = Mutex::default();
    let greeter = acceptor.map(|acceptor| Rc::new(Greeter { acceptor, line }));
    // Under TLS, nobody can send a request before being accepted, so there is no hurry.
    let _accept = (greeter
        .is_none()
        .then(|| watch(&listener, proxy))
        .transpose())
    .inspect_err(|error| tracing::warn!(%error, "cannot watch for new connections"));
    loop {
        // Accepting first would hide which closes came before the connection.
        let accept = poll_fn(|context| {
            proxy.cluster.hang_ups.look(true);
            listener.poll_accept(context)
        });
        match accept.await {
            Ok(accepted) => admit(proxy.clone(), accepted, greeter.clone()),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                sleep(PAUSE_AFTER_ERROR).await;
            }
        }
        if greeter.is_some() {
            yield_now().await;
        }
    }
}

/// Until the result is dropped, a write first has the waiting connections accepted.
fn watch(listener: &Rc<dyn Listener>, proxy: &Rc<Proxy>) -> io::Result<Rc<Accept>> {
    let (watched, shared) = (listener.clone(), proxy.clone());
    let accept: Rc<Accept> = Rc::new(move || {
        let waiting = std::iter::from_fn(|| watched.accept_now().ok()).take(WAITING_MAX);
        waiting.for_each(|it| admit(shared.clone(), it, None));
    });
    (proxy.cluster.hang_ups).watch_listener(&accept, &**listener)?;
    Ok(accept)
}

fn admit(proxy: Rc<Proxy>, accepted: Accepted, greeter: Option<Rc<Greeter>>) {
    let Accepted {
        mut stream,
        socket,
        addr,
    } = accepted;
    let ip = addr.map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.ip());
    proxy.clients.make_room(ip);
    if !proxy.clients.has_seat() {
        // A new socket has room for this, so the write does not wait.
        spawn_local(async move {
            stream
                .write_all(b"-ERR max number of clients reached\r\n")
                .await
        });
        return;
    }
    let cluster = &proxy.cluster;
    let client = (proxy.clients).add(addr.map_or_else(|| "unix".into(), |it| it.to_string()));
    if greeter.is_some() || cluster.has_users() {
        client.treat_as_stranger(ip);
    }
    let seat = Seat::new(cluster.clone(), &client, socket.clone(), addr.is_some());
    let id = cluster.id_of_client(client.id);
    let connected_after = earlier(cluster.time(), socket.age()).min(cluster.hang_ups.told_until());
    let pipeline = Pipeline::new(seat, id, cluster.order.clone(), connected_after);
    if let Err(error) = cluster.hang_ups.watch(&pipeline, &*socket) {
        return tracing::warn!(%error, "cannot watch a client's connection");
    }
    spawn_local(async move {
        let Some(greeter) = greeter else {
            return session::serve(proxy, pipeline, stream).await;
        };
        let greeting = timeout(
            UNAUTHENTICATED_TIMEOUT,
            greeter.greet(stream, &pipeline.host),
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
            _ => {
                pipeline.host.socket.take();
                pipeline.pass(u64::MAX)
            }
        }
    });
}
