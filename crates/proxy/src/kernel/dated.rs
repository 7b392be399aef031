//! A client's TCP connection, whose reads show when their data reached this machine.

use crate::outlet::{Outlet, SendThreads, WAITING_BYTES_MAX};
use scatterback_runtime::{Arrival, read_spare_with_arrival, unacknowledged_bytes};
use std::cell::Cell;
use std::io::{self, ErrorKind::WouldBlock};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

pub struct Dated {
    socket: OwnedReadHalf,
    pub outlet: Outlet,
    /// The socket is known to have room for so many more bytes.
    room: usize,
    /// That of the last byte that was read.
    pub arrival: Rc<Cell<Arrival>>,
}

impl Dated {
    pub fn new(socket: TcpStream, threads: &Rc<SendThreads>) -> Dated {
        let (socket, writer) = socket.into_split();
        Dated {
            socket,
            outlet: threads.outlet(writer),
            room: 0,
            arrival: Rc::default(),
        }
    }
}

impl AsRawFd for Dated {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_ref().as_raw_fd()
    }
}

impl AsyncRead for Dated {
    #[expect(unsafe_code)]
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (mut arrival, mut has_read) = (self.arrival.get(), false);
        while !has_read {
            ready!(self.socket.as_ref().poll_read_ready(context))?;
            let read = self.socket.as_ref().try_io(Interest::READABLE, || {
                // SAFETY: the call only writes to that room, and says how much of it it has filled.
                let length = unsafe {
                    let room = buffer.unfilled_mut();
                    let length = read_spare_with_arrival(self.as_raw_fd(), room, &mut arrival)?;
                    buffer.assume_init(length);
                    length
                };
                buffer.advance(length);
                has_read = true;
                // A short read has emptied the socket. Saying so saves a system call for each request.
                match length > 0 && buffer.remaining() > 0 {
                    true => Err(WouldBlock.into()),
                    false => Ok(()),
                }
            });
            if read.as_ref().is_err_and(|it| it.kind() != WouldBlock) {
                return Poll::Ready(read);
            }
        }
        self.arrival.set(arrival);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Dated {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        // A session may end once its replies are written, so a thread gets only those that the socket has room for.
        if self.room < bytes.len() {
            self.room = WAITING_BYTES_MAX.saturating_sub(unacknowledged_bytes(self.as_raw_fd()));
        }
        let left = self.room.checked_sub(bytes.len());
        self.room = left.unwrap_or(0);
        match left.is_some() {
            true => Pin::new(&mut self.outlet).poll_write(context, bytes),
            false => self.outlet.poll_write_now(context, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.outlet).poll_shutdown(context)
    }
}
