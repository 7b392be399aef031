//! The two ways in which a client's TLS connection can end that its session must not miss (rule: no-late-writes).

use crate::kernel::Stream;
use crate::machine::Routes;
use crate::pipeline::Pipeline;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

/// What is known of a connection's TLS.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tls {
    Open,
    /// A read has come to TLS's own close, which the kernel takes for data.
    HasSaidGoodbye,
}

/// Lies under TLS. A client may write and reset its connection before the handshake's last message, the tickets,
/// has left. Its requests are still to be read.
pub struct Underlay {
    stream: Box<dyn Stream>,
    is_greeting: bool,
}

/// Lies over TLS, and reports a goodbye as the close that it is, ahead of the input that it ends.
pub struct Overlay {
    stream: TlsStream<Underlay>,
    pipeline: Rc<Pipeline>,
}

impl Underlay {
    pub fn new(stream: Box<dyn Stream>) -> Underlay {
        Underlay {
            stream,
            is_greeting: true,
        }
    }
}

impl Overlay {
    /// The handshake may have read to the end already.
    pub fn new(mut stream: TlsStream<Underlay>, pipeline: Rc<Pipeline>) -> Overlay {
        stream.get_mut().0.is_greeting = false;
        let mut overlay = Overlay { stream, pipeline };
        overlay.report_goodbye();
        overlay
    }

    fn report_goodbye(&mut self) {
        let (seat, session) = (&self.pipeline.host, self.stream.get_mut().1);
        if (session.process_new_packets()).is_ok_and(|it| it.peer_has_closed())
            && seat.tls.replace(Some(Tls::HasSaidGoodbye)) == Some(Tls::Open)
        {
            let (guest, hang_ups) = (&seat.output.client().guest, &seat.cluster.hang_ups);
            // No look has shown it, so none dates it.
            let seen = self.pipeline.last_seen();
            let open_at = seat.arrival((seen, seat.cluster.time()), false);
            _ = guest.closed_after.set(open_at.unwrap_or(seen));
            seat.cluster.common.door.note_goodbye(guest);
            hang_ups.look();
        }
    }
}

impl AsyncRead for Underlay {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Underlay {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match Pin::new(&mut self.stream).poll_write(context, bytes) {
            Poll::Ready(Err(_)) if self.is_greeting => Poll::Ready(Ok(bytes.len())),
            written => written,
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl AsyncRead for Overlay {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.report_goodbye();
        read
    }
}

impl AsyncWrite for Overlay {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
