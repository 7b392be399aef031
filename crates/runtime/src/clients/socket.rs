//! One client's socket, and the table of all. Either the serving thread or a port thread has each.

use crate::arrivals::Arrival;
use crate::clock;
use crate::readiness::Readiness;
use crate::stream::Stream;
use crate::sys::{has_hung_up, heard_after_data, unread_bytes};
use scatterback_protocol::Time;
use scatterback_protocol::door::Read;
use scatterback_protocol::side::Relayed;
use scatterback_protocol::stamp::GRACE;
use slab::Slab;
use std::io;
use std::ops::{Index, IndexMut};
use std::os::fd::AsRawFd;

pub const READ_BYTES_MAX: usize = 64 << 10;
/// Other clients' requests and replies get their turn between the parts of a large value.
pub const WRITE_BYTES_MAX: usize = 64 << 10;
/// So little cannot have filled a socket, however small its packets.
const HARMLESS_BYTES: usize = 1 << 10;

pub struct Socket {
    pub stream: Stream,
    pub readiness: Readiness,
    /// No reply can reach the client.
    pub broken: bool,
    /// How much it has sent, for as long as it is a stranger.
    pub bytes_as_stranger: Option<usize>,
    /// That of the last data that was read.
    pub arrival: Arrival,
    /// The same on this process's clock, if the kernel gives dates.
    pub date: Time,
    /// Whatever is unread has come after this.
    pub idle_at: Time,
    pub is_hang_up_dated: bool,
    /// Whether its key is in the queue of that name already.
    pub in_to_read: bool,
    pub in_to_write: bool,
    /// How many replies in a row it has had while it could have been lent.
    pub calm_replies: u8,
    /// What a port thread had read when it was taken back. That counts as unread.
    pub relayed: Vec<(Vec<u8>, Relayed)>,
}

/// By [`ClientId`](scatterback_protocol::machine::ClientId).
#[derive(Default)]
pub struct Sockets(Slab<Place>);

enum Place {
    Here(Socket),
    /// To the port thread with this number.
    Lent(usize),
}

impl Socket {
    pub fn new(stream: Stream, readiness: Readiness, idle_at: Time) -> Socket {
        Socket {
            stream,
            readiness,
            broken: false,
            bytes_as_stranger: None,
            arrival: Arrival::default(),
            date: Time(0),
            idle_at,
            is_hang_up_dated: false,
            in_to_read: false,
            in_to_write: false,
            calm_replies: 0,
            relayed: Vec::new(),
        }
    }

    /// Whether it has been left unread for so long that it may have filled.
    #[inline]
    pub fn may_have_filled(&self, now: Time) -> bool {
        self.idle_at + GRACE < now
            && !self.readiness.ending
            && unread_bytes(self.stream.socket.as_raw_fd()) > HARMLESS_BYTES
    }

    /// Makes one read, which began at that time. Its length is its `backlog_bytes`.
    #[inline]
    pub fn read(&mut self, buffer: &mut [u8], began: Time) -> io::Result<Relayed> {
        let length = self.stream.read_with_arrival(buffer, &mut self.arrival)?;
        let is_drained = length < buffer.len() && !self.stream.stopped_early();
        let fd = self.stream.socket.as_raw_fd();
        // Linux gives unread data the date of the close behind it, which may come long after a goodbye.
        if length > 0 && self.stream.stopped_early() && has_hung_up(fd) {
            let stay_ns = heard_after_data(fd).as_nanos() as u64;
            self.arrival.0 = self.arrival.0.saturating_sub(stay_ns);
        }
        let read = Read {
            idle_at: self.idle_at,
            arrived: None,
            began,
            ended: clock::now(),
            backlog_bytes: length,
            is_drained,
        };
        if length > 0 {
            self.readiness.after_read(!is_drained);
            self.idle_at = if is_drained { began } else { self.idle_at };
        }
        let arrival = self.arrival.0;
        Ok(Relayed { read, arrival })
    }
}

impl Sockets {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn vacant_key(&self) -> usize {
        self.0.vacant_key()
    }

    pub fn insert(&mut self, socket: Socket) {
        self.0.insert(Place::Here(socket));
    }

    pub fn remove(&mut self, key: usize) -> Socket {
        self.0.remove(key).into_socket()
    }

    /// None if it is lent, too.
    #[inline]
    pub fn get(&self, key: usize) -> Option<&Socket> {
        match self.0.get(key)? {
            Place::Here(socket) => Some(socket),
            Place::Lent(_) => None,
        }
    }

    #[inline]
    pub fn get_mut(&mut self, key: usize) -> Option<&mut Socket> {
        match self.0.get_mut(key)? {
            Place::Here(socket) => Some(socket),
            Place::Lent(_) => None,
        }
    }

    /// The port thread that has it.
    #[inline]
    pub fn borrower(&self, key: usize) -> Option<usize> {
        match self.0.get(key)? {
            Place::Here(_) => None,
            Place::Lent(thread) => Some(*thread),
        }
    }

    /// Those that these port threads have.
    pub fn lent_keys(&self, is_meant: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
        let is_lent = move |it: &Place| matches!(*it, Place::Lent(thread) if is_meant(thread));
        (self.0.iter()).filter_map(move |(key, it)| is_lent(it).then_some(key))
    }

    pub fn lend(&mut self, key: usize, thread: usize) -> Socket {
        std::mem::replace(&mut self.0[key], Place::Lent(thread)).into_socket()
    }

    pub fn put_back(&mut self, key: usize, socket: Socket) {
        self.0[key] = Place::Here(socket);
    }
}

impl Place {
    fn into_socket(self) -> Socket {
        match self {
            Place::Here(socket) => socket,
            Place::Lent(_) => panic!("it is taken back first"),
        }
    }
}

impl Index<usize> for Sockets {
    type Output = Socket;

    fn index(&self, key: usize) -> &Socket {
        self.get(key).expect("it is here")
    }
}

impl IndexMut<usize> for Sockets {
    fn index_mut(&mut self, key: usize) -> &mut Socket {
        self.get_mut(key).expect("it is here")
    }
}
