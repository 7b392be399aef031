//! A link's stream, which a caller can reset without waiting for the link's task to run.

use crate::connect::Stream;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Clone, Default)]
pub struct SharedStream(Arc<Mutex<State>>);

#[derive(Default)]
enum State {
    #[default]
    Dialing,
    Open(Box<dyn Stream>),
    Reset,
}

impl SharedStream {
    /// It has no effect after [`Self::reset`].
    pub fn open(&self, stream: Box<dyn Stream>) {
        let mut state = self.lock();
        if matches!(*state, State::Dialing) {
            *state = State::Open(stream);
        }
    }

    /// The socket is closed when this returns.
    pub fn reset(&self) {
        *self.lock() = State::Reset;
    }

    pub fn is_reset(&self) -> bool {
        matches!(*self.lock(), State::Reset)
    }

    fn poll<T>(
        &self,
        poll: impl FnOnce(Pin<&mut dyn Stream>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        match &mut *self.lock() {
            State::Open(stream) => poll(Pin::new(&mut **stream)),
            _ => Poll::Ready(Err(io::Error::other("the connection was given up"))),
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll(|it| it.poll_read(context, buffer))
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(|it| it.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(|it| it.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(|it| it.poll_shutdown(context))
    }
}

impl std::fmt::Debug for SharedStream {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("SharedStream")
    }
}
