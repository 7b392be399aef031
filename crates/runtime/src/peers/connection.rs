//! One socket to a peer.

use super::datagrams::Key;
use super::narrow;
use super::queue::SendQueue;
use super::wire::{Decoder, Item, WireError};
use crate::readiness::Readiness;
use crate::stream::Stream;
use crate::sys;
use crate::tls::{self, PeerSettings};
use mio::net::TcpStream;
use rustix::buffer::spare_capacity;
use scatterback_protocol::message::Lane;
use scatterback_protocol::{Addr, Time};
use socket2::{Domain, SockRef, Socket, Type};
use std::io::{self, ErrorKind, Read};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

/// Below this, a read of its own costs more than the copy that it saves.
const DIRECT_READ_BYTES_MIN: usize = 16 << 10;
const WRITE_BYTES_MAX: usize = 512 << 10;
/// For one request of an operator. The longest names every log.
const OPERATOR_BYTES_MAX: usize = 64 << 10;

pub struct Connection {
    pub stream: Stream,
    /// None until a caller has said hello.
    pub peer: Option<Addr>,
    pub lane: Lane,
    /// It has shown only an operator's certificate.
    pub is_operator: bool,
    pub request: OperatorRequest,
    /// The TLS settings under which the other end was last trusted.
    pub trusted_under: Option<Arc<PeerSettings>>,
    /// Its session's key for datagrams, once a member has said hello.
    pub datagram_key: Option<Key>,
    /// Its packets are small, at the wish of either end.
    pub is_narrow: bool,
    pub opened: Time,
    pub last_used: Time,
    pub said_goodbye: bool,
    /// A request to join that came this way has been refused.
    pub was_refused: bool,
    pub readiness: Readiness,
    pub in_to_write: bool,
    pub queue: SendQueue,
    pub decoder: Decoder,
}

/// An operator may make its next request once the answer to this one has left.
#[derive(Default)]
pub struct OperatorRequest {
    bytes: usize,
    pub is_made: bool,
    pub is_answered: bool,
}

/// Why a connection is given up.
pub enum End {
    /// The peer closed or reset it.
    Closed,
    Refused,
    /// Nothing gets through, which need not be the peer's fault.
    Stalled,
    /// It is idle, or the fault is ours.
    Dropped,
    Garbled(WireError),
}

/// A socket that will connect from `own_ip`, so that firewalls see this process under one address.
pub fn socket_for(own_ip: IpAddr, to: Addr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(to), Type::STREAM, None)?;
    socket.set_tcp_nodelay(true)?;
    if !own_ip.is_unspecified() && own_ip.is_ipv4() == to.is_ipv4() {
        sys::bind_address_only(&socket)?;
        socket.bind(&Addr::new(own_ip, 0).into())?;
    }
    Ok(socket)
}

/// Starts to connect.
pub fn dial(own_ip: IpAddr, to: Addr, is_narrow: bool) -> io::Result<TcpStream> {
    let socket = socket_for(own_ip, to)?;
    if is_narrow {
        socket.set_tcp_mss(narrow::SEGMENT_BYTES)?;
    }
    socket.set_nonblocking(true)?;
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

impl Connection {
    pub fn new(stream: Stream, now: Time) -> Connection {
        let segment_bytes = SockRef::from(&stream.socket).tcp_mss();
        Connection {
            is_narrow: segment_bytes.is_ok_and(|it| it <= narrow::SEGMENT_BYTES),
            stream,
            peer: None,
            lane: Lane::Urgent,
            is_operator: false,
            request: OperatorRequest::default(),
            trusted_under: None,
            datagram_key: None,
            opened: now,
            last_used: now,
            said_goodbye: false,
            was_refused: false,
            readiness: Readiness::default(),
            in_to_write: false,
            queue: SendQueue::default(),
            decoder: Decoder::default(),
        }
    }

    /// Whether it may have stalled for the size of its packets. The other half of a handshake is large.
    pub fn awaits_large_packet(&self) -> bool {
        let socket = self.stream.socket.as_raw_fd();
        let is_large = sys::unacknowledged_bytes(socket) > narrow::SEGMENT_BYTES as usize;
        is_large && sys::tcp_info(socket).is_repeating || self.stream.is_handshaking()
    }

    /// Makes one read, and returns its length.
    pub fn read(&mut self, scratch: &mut [u8], items: &mut Vec<Item>) -> Result<usize, End> {
        let (is_plain, was_handshaking) = (
            self.stream.session().is_none(),
            self.stream.is_handshaking(),
        );
        let large_frame = self
            .decoder
            .large_frame(DIRECT_READ_BYTES_MIN)
            .filter(|_| is_plain);
        let is_direct = large_frame.is_some();
        let room = large_frame
            .as_ref()
            .map_or(scratch.len(), |frame| frame.capacity() - frame.len());
        let result = match large_frame {
            Some(frame) => rustix::io::read(&self.stream.socket, spare_capacity(frame))
                .map_err(io::Error::from),
            None => self.stream.read(scratch),
        };
        // Writes that waited for the handshake may go on now, and no event will say so.
        self.readiness.full &= !was_handshaking;
        match result {
            Ok(0) => Err(End::Closed),
            Ok(length) => {
                self.readiness
                    .after_read(length == room || self.stream.stopped_early());
                self.admit(length)?;
                let copied = if is_direct { &[] } else { &scratch[..length] };
                self.decoder.feed(copied, items).map_err(End::Garbled)?;
                Ok(length)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readiness.readable = false;
                Ok(0)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Decides, before they are decoded, whether the other end may send so many more bytes.
    fn admit(&mut self, length: usize) -> Result<(), End> {
        if self.peer.is_none() {
            self.is_operator = self.stream.session().is_some_and(|it| !tls::is_member(it));
        }
        if self.is_operator {
            self.request.bytes += length;
            if self.request.bytes > OPERATOR_BYTES_MAX {
                return Err(End::Garbled(WireError::TooMuchFromOperator));
            }
        }
        Ok(())
    }

    /// Makes one write, and returns its length.
    pub fn write(&mut self) -> Result<usize, End> {
        let (offered, taken) = match self.queue.write_to(&mut self.stream, WRITE_BYTES_MAX) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => (self.queue.bytes(), 0),
            result => result?,
        };
        self.readiness.full = taken < offered;
        if self.request.is_answered && self.queue.bytes() == 0 {
            self.request = OperatorRequest::default();
        }
        Ok(taken)
    }
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> End {
        match error.kind() {
            ErrorKind::ConnectionRefused => End::Refused,
            ErrorKind::TimedOut | ErrorKind::HostUnreachable => End::Stalled,
            ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => End::Closed,
            _ => error
                .downcast()
                .map_or(End::Dropped, |error| End::Garbled(WireError::Tls(error))),
        }
    }
}
