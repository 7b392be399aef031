//! A socket that is plain or TLS, and behaves the same either way.

use mio::net::TcpStream;
use rustls::Connection;
use std::io::{self, ErrorKind, IoSlice, Read, Write};

/// What a step of a handshake counts as in a turn: about as many bytes as could be read in its time.
pub const HANDSHAKE_STEP_BYTES: usize = 128 << 10;

/// The most plaintext that can come of ciphertext which an earlier read left incomplete.
const RECORD_BYTES_MAX: usize = 17 << 10;

/// Two things are asked of its user. A read's buffer must be well over [`RECORD_BYTES_MAX`]. And after a
/// write that would block, the next must begin with the same bytes, since they may be encrypted already.
pub struct Stream {
    pub socket: TcpStream,
    tls: Option<Box<Tls>>,
}

struct Tls {
    session: Connection,
    /// Encrypted, but not reported as written until the socket has it all. So nothing lingers in here
    /// that its owner takes for sent.
    unreported: usize,
    stopped_early: bool,
}

impl Stream {
    pub fn new(socket: TcpStream, session: Option<Connection>) -> Stream {
        let tls = session.map(|mut session| {
            // Writes are bounded by their callers, and each waits until the one before has left.
            session.set_buffer_limit(None);
            Box::new(Tls { session, unreported: 0, stopped_early: false })
        });
        Stream { socket, tls }
    }

    pub fn session(&self) -> Option<&Connection> {
        self.tls.as_ref().map(|tls| &tls.session)
    }

    /// Until this ends, writes would block. It ends in a read, and no event says so.
    pub fn is_handshaking(&self) -> bool {
        self.session().is_some_and(|session| session.is_handshaking())
    }

    /// Whether the last read may have left something in the socket, although it did not fill its buffer.
    pub fn stopped_early(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.stopped_early)
    }
}

impl Read for Stream {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.read(buffer),
            Some(tls) => tls.read(&mut self.socket, buffer),
        }
    }
}

impl Write for Stream {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.write(bytes),
            Some(tls) => tls.write(&mut self.socket, &[IoSlice::new(bytes)]),
        }
    }

    #[inline]
    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.write_vectored(slices),
            Some(tls) => tls.write(&mut self.socket, slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Stream {
    /// Sends the alert that says why, or else the goodbye without which some libraries report an attack.
    fn drop(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.session.send_close_notify();
            drop(tls.flush(&mut self.socket));
        }
    }
}

impl Tls {
    /// Left to itself, rustls reads 4 KiB a call. So the ciphertext is read into the back of the buffer,
    /// and the plaintext, which is shorter, follows it from the front.
    fn read(&mut self, socket: &mut TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        let mut length = 0;
        while length == 0 {
            let mut unread =
                RECORD_BYTES_MAX..RECORD_BYTES_MAX + socket.read(&mut buffer[RECORD_BYTES_MAX..])?;
            self.stopped_early = unread.end == buffer.len();
            loop {
                let taken = self.session.read_tls(&mut &buffer[unread.clone()])?;
                if taken == 0 {
                    // The end of the stream, or of the session. What came before it goes first.
                    self.stopped_early = true;
                    return Ok(length);
                }
                unread.start += taken;
                let state = self.session.process_new_packets().map_err(io::Error::other)?;
                let plaintext = &mut buffer[length..length + state.plaintext_bytes_to_read()];
                self.session.reader().read_exact(plaintext)?;
                length += plaintext.len();
                if unread.is_empty() {
                    break;
                }
            }
            // A handshake's answers fit into a socket that has sent nothing else.
            if self.unreported == 0 {
                drop(self.flush(socket));
            }
        }
        Ok(length)
    }

    fn write(&mut self, socket: &mut TcpStream, slices: &[IoSlice]) -> io::Result<usize> {
        self.flush(socket)?;
        if self.session.is_handshaking() {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.unreported += if self.unreported == 0 {
            self.session.writer().write_vectored(slices)?
        } else {
            let mut rest = &mut slices.to_vec()[..];
            IoSlice::advance_slices(&mut rest, self.unreported);
            self.session.writer().write_vectored(rest)?
        };
        self.flush(socket)?;
        Ok(std::mem::take(&mut self.unreported))
    }

    fn flush(&mut self, socket: &mut TcpStream) -> io::Result<()> {
        while self.session.wants_write() {
            self.session.write_tls(socket)?;
        }
        Ok(())
    }
}
