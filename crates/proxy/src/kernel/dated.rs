//! A client's TCP connection, whose reads show when their data reached this machine.

use crate::lock;
use scatterback_runtime::{Arrival, read_spare_with_arrival};
use std::io::{self, ErrorKind::WouldBlock};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

pub struct Dated {
    pub socket: TcpStream,
    /// That of the last byte that was read. It is locked during a read, so that another thread finds the date of any
    /// data either here or in the socket.
    pub arrival: Arc<Mutex<Arrival>>,
}

impl AsyncRead for Dated {
    #[expect(unsafe_code)]
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut has_read = false;
        while !has_read {
            ready!(self.socket.poll_read_ready(context))?;
            let read = self.socket.try_io(Interest::READABLE, || {
                let (socket, mut arrival) = (self.socket.as_raw_fd(), lock(&self.arrival));
                // SAFETY: the call only writes to that room, and says how much of it it has filled.
                let length = unsafe {
                    let room = buffer.unfilled_mut();
                    let length = read_spare_with_arrival(socket, room, &mut arrival)?;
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
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Dated {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
