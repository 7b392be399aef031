//! Tells the port of closes in their order, and before any write runs that came after them.
//!
//! A connection that is not yet accepted may have been closed already. So what the driver reads is
//! *deferred*: its writes wait until the connections that were waiting at that time have been accepted.
//! Usually there are none, and that ends in the same turn.
//!
//! The kernel does not tell when a connection was closed, but it does tell when its last data came. That
//! orders them as well, since a client's newer write comes after its close.

use crate::sys::Arrival;
use std::collections::VecDeque;
use std::time::Duration;

/// A socket's key, and a number that tells it from the others that have had that key.
pub type SocketId = (usize, u64);

/// What the port is to be told about a socket.
#[derive(Clone, Copy)]
pub enum News {
    /// It has hung up, after waiting for so long.
    HangUp(Duration),
    /// Its close may be stuck behind its input.
    Neglect,
    /// So many bytes that it has been given need be deferred no longer.
    Input(usize),
    End,
}

#[derive(Default)]
pub struct Order {
    /// The hang-ups and neglects.
    closes: Vec<(Arrival, SocketId, News)>,
    /// The rest, in the order of the reads.
    reads: VecDeque<(SocketId, News)>,
    /// These divide the news into batches, oldest first.
    batches: VecDeque<Batch>,
    /// The one that takes further news.
    open: Option<Batch>,
}

#[derive(Default)]
struct Batch {
    reads: usize,
    /// All its news had come by then.
    until: Arrival,
    /// It is due once so many connections have ever been accepted.
    accepted: u64,
}

impl Order {
    pub fn is_empty(&self) -> bool {
        self.open.is_none() && self.batches.is_empty()
    }

    pub fn add(&mut self, arrival: Arrival, socket: SocketId, news: News) {
        let open = self.open.get_or_insert_default();
        open.until = open.until.max(arrival);
        match news {
            News::HangUp(_) | News::Neglect => self.closes.push((arrival, socket, news)),
            News::Input(_) | News::End => {
                self.reads.push_back((socket, news));
                open.reads += 1;
            }
        }
    }

    /// What has been added is due once so many connections have ever been accepted.
    pub fn seal(&mut self, accepted: u64) {
        (self.batches).extend(self.open.take().map(|it| Batch { accepted, ..it }));
    }

    /// Gives out what is due after so many connections, whose closes must have been added.
    pub fn tell_due(&mut self, accepted: u64, tell: impl FnMut(SocketId, News)) {
        let (mut reads, mut until) = (0, None);
        while let Some(batch) = self.batches.pop_front_if(|it| it.accepted <= accepted) {
            (reads, until) = (reads + batch.reads, until.max(Some(batch.until)));
        }
        if let Some(until) = until {
            self.tell(reads, until, tell);
        }
    }

    /// No connection is waiting, and all closes have been added.
    pub fn tell_all(&mut self, tell: impl FnMut(SocketId, News)) {
        self.batches.clear();
        self.open = None;
        self.tell(self.reads.len(), Arrival::MAX, tell);
    }

    fn tell(&mut self, reads: usize, until: Arrival, mut tell: impl FnMut(SocketId, News)) {
        self.closes.sort_by_key(|it| it.0);
        let due = self.closes.partition_point(|it| it.0 <= until);
        let closes = self.closes.drain(..due).map(|it| (it.1, it.2));
        (closes.chain(self.reads.drain(..reads))).for_each(|(socket, news)| tell(socket, news));
    }
}
