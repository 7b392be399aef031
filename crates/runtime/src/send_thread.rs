//! A second thread that makes the serving thread's sends while that is overloaded.
//!
//! A send costs as much as sixteen pipelined reads, and needs nothing of the node's. But waking a
//! thread for one takes longer than making it. So the send thread gets sends only while many
//! clients are waiting for theirs, or if they are very large, and only while the computer has cores
//! to spare.
//!
//! To its owner, a write that the send thread has taken is one that would block. When it is done
//! the socket is reported writable, and the same write then says how much was sent.

use crate::clock;
use crate::cores::Cores;
use bytes::Bytes;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use scatterback_protocol::Time;
use std::cell::{Cell, OnceCell, RefCell};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// When a turn has replies for this many connections, the send thread helps for a while.
const CROWD: usize = 16;
const CROWD_LASTS: Duration = Duration::from_millis(10);
/// Those of a turn's first moments stay with the serving thread, or the send thread would be the
/// busier of the two.
const OWN_SENDS_FOR: Duration = Duration::from_micros(60);
/// Such a send takes longer than waking the send thread does, and holds up every read.
const LARGE_BYTES: usize = 256 << 10;
/// Renewals and confirmations wait behind clients' replies, so the send thread may be only
/// milliseconds behind.
const BACKLOG_BYTES_MAX: usize = 4 << 20;
/// What a send counts as in the backlog, beyond its length.
const SEND_COST_BYTES: usize = 16 << 10;
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub struct SendThread {
    registry: Arc<Registry>,
    /// None if the node may not take a second core.
    pub cores: RefCell<Option<Cores>>,
    crowded_until: Cell<Time>,
    pub turn_began: Cell<Time>,
    /// The thread is started when first needed.
    queue: OnceCell<Option<Sender<Parcel>>>,
    backlog_bytes: Arc<AtomicUsize>,
}

/// A socket that the poll reports on. After a write that would block, the next must begin with the
/// same bytes.
pub struct Socket {
    tcp: Arc<TcpStream>,
    token: Token,
    send_thread: Rc<SendThread>,
    /// Only one call learns why a connection failed. If that were the send thread's, a read would
    /// see a plain close.
    is_connected: bool,
    /// For the write that the send thread has taken.
    receipt: Option<Receipt>,
}

struct Parcel {
    tcp: Arc<TcpStream>,
    token: Token,
    parts: Vec<Bytes>,
    receipt: Receipt,
    backlog_bytes: Arc<AtomicUsize>,
}

/// How many bytes were sent.
type Receipt = Arc<OnceLock<Result<usize, ErrorKind>>>;

impl SendThread {
    pub fn new(registry: Registry) -> Rc<SendThread> {
        let (cores, crowded_until, turn_began, queue, backlog_bytes) = Default::default();
        Rc::new(SendThread {
            registry: Arc::new(registry),
            cores,
            crowded_until,
            turn_began,
            queue,
            backlog_bytes,
        })
    }

    /// Has the poll report on this socket from now on.
    pub fn register(self: &Rc<Self>, mut tcp: TcpStream, token: Token) -> io::Result<Socket> {
        self.registry.register(&mut tcp, token, INTEREST)?;
        let is_connected = tcp.peer_addr().is_ok();
        Ok(Socket {
            tcp: Arc::new(tcp),
            token,
            send_thread: self.clone(),
            is_connected,
            receipt: None,
        })
    }

    /// So many connections have replies waiting.
    pub fn note_waiting(&self, connections: usize) {
        if connections >= CROWD {
            self.crowded_until.set(clock::now() + CROWD_LASTS);
        }
    }

    /// None if a send is better made on the spot.
    fn queue(&self, slices: &[IoSlice]) -> Option<&Sender<Parcel>> {
        let (now, bytes) = (
            clock::now(),
            slices.iter().map(|slice| slice.len()).sum::<usize>(),
        );
        let is_crowded =
            now < self.crowded_until.get() && now - self.turn_began.get() > OWN_SENDS_FOR;
        let is_wanted = (is_crowded || bytes >= LARGE_BYTES)
            && self.backlog_bytes.load(Relaxed) < BACKLOG_BYTES_MAX
            && self.cores.borrow_mut().as_mut()?.are_spare(now);
        is_wanted.then(|| self.queue.get_or_init(|| self.start().ok()).as_ref())?
    }

    fn start(&self) -> io::Result<Sender<Parcel>> {
        let ((queue, parcels), registry) = (channel::<Parcel>(), self.registry.clone());
        let work = move || parcels.iter().for_each(|parcel| parcel.deliver(&registry));
        std::thread::Builder::new()
            .name("send_thread".into())
            .spawn(work)
            .map(|_| queue)
    }
}

impl Parcel {
    fn cost_bytes(&self) -> usize {
        SEND_COST_BYTES + self.parts.iter().map(Bytes::len).sum::<usize>()
    }

    fn deliver(self, registry: &Registry) {
        let slices: Vec<_> = self.parts.iter().map(|part| IoSlice::new(part)).collect();
        self.receipt
            .get_or_init(|| match write(&self.tcp, &slices) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
                result => result.map_err(|error| error.kind()),
            });
        self.backlog_bytes.fetch_sub(self.cost_bytes(), Relaxed);
        // This makes the poll report the socket anew. It fails if the socket has been dropped
        // meanwhile.
        drop(registry.reregister(&mut SourceFd(&self.tcp.as_raw_fd()), self.token, INTEREST));
    }
}

impl Socket {
    /// As `write_vectored`. The send thread needs no copy of a slice that lies in one of `owners`.
    pub fn write_shared(&mut self, slices: &[IoSlice], owners: &[Bytes]) -> io::Result<usize> {
        let sent = self.take_receipt()?;
        if sent == 0 {
            return self.send(slices, owners);
        }
        let offered = slices.iter().map(|slice| slice.len()).sum();
        if sent >= offered {
            return Ok(offered);
        }
        // A short count tells the owner to wait for an event, so the rest has to be tried.
        let mut rest = &mut slices.to_vec()[..];
        IoSlice::advance_slices(&mut rest, sent);
        match self.send(rest, owners) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(sent),
            more => Ok(sent + more?),
        }
    }

    /// What the send thread has sent of the present write.
    fn take_receipt(&mut self) -> io::Result<usize> {
        let Some(receipt) = &self.receipt else {
            return Ok(0);
        };
        let result = *receipt.get().ok_or(ErrorKind::WouldBlock)?;
        self.receipt = None;
        Ok(result?)
    }

    fn send(&mut self, slices: &[IoSlice], owners: &[Bytes]) -> io::Result<usize> {
        let Some(queue) = self
            .is_connected
            .then(|| self.send_thread.queue(slices))
            .flatten()
        else {
            return write(&self.tcp, slices).inspect(|_| self.is_connected = true);
        };
        let parcel = Parcel {
            tcp: self.tcp.clone(),
            token: self.token,
            parts: slices.iter().map(|slice| keep(slice, owners)).collect(),
            receipt: self.receipt.insert(Receipt::default()).clone(),
            backlog_bytes: self.send_thread.backlog_bytes.clone(),
        };
        parcel.backlog_bytes.fetch_add(parcel.cost_bytes(), Relaxed);
        queue
            .send(parcel)
            .expect("the send thread runs until it is dropped");
        Err(ErrorKind::WouldBlock.into())
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_shared(&[IoSlice::new(bytes)], &[])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.write_shared(slices, &[])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Socket {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.tcp).read(buffer)
    }
}

impl Deref for Socket {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        &self.tcp
    }
}

impl Drop for Socket {
    /// A parcel keeps the socket open a little longer, and its events would be taken for those of
    /// the token's next owner.
    fn drop(&mut self) {
        if Arc::strong_count(&self.tcp) > 1 {
            drop(
                self.send_thread
                    .registry
                    .deregister(&mut SourceFd(&self.tcp.as_raw_fd())),
            );
        }
    }
}

/// Copies the slice unless one of `owners` has all of it.
fn keep(slice: &[u8], owners: &[Bytes]) -> Bytes {
    let part = slice.as_ptr_range();
    let has_all =
        |owner: &&Bytes| owner.as_ptr() <= part.start && part.end <= owner.as_ptr_range().end;
    owners.iter().find(has_all).map_or_else(
        || Bytes::copy_from_slice(slice),
        |owner| owner.slice_ref(slice),
    )
}

/// The plain call is the cheaper one.
fn write(mut tcp: &TcpStream, slices: &[IoSlice]) -> io::Result<usize> {
    match slices {
        [only] => tcp.write(only),
        _ => tcp.write_vectored(slices),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Poll};
    use std::net::{Ipv4Addr, TcpListener};
    use std::os::unix::fs::FileExt;

    /// It takes the writes of every turn that has not just begun.
    fn eager_send_thread(poll: &Poll) -> Rc<SendThread> {
        let (send_thread, loadavg) = (
            SendThread::new(poll.registry().try_clone().unwrap()),
            tempfile::tempfile().unwrap(),
        );
        loadavg.write_all_at(b"0 0 0 1/1 1", 0).unwrap();
        let mut cores = Cores::with(32, Some(loadavg));
        assert!((1..100).any(|tick| cores.are_spare(Time(tick * 10_000_000))));
        send_thread.cores.replace(Some(cores));
        send_thread.crowded_until.set(Time::NEVER);
        send_thread
    }

    /// Also returns the other end.
    fn connect(send_thread: &Rc<SendThread>) -> (Socket, std::net::TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (near, _) = listener.accept().unwrap();
        near.set_nonblocking(true).unwrap();
        (
            send_thread
                .register(TcpStream::from_std(near), Token(7))
                .unwrap(),
            far,
        )
    }

    #[test]
    fn every_byte_arrives_once_and_in_order_whoever_sends_it() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
        let (mut socket, mut far) = connect(&eager_send_thread(&poll));
        let stream: Bytes = (0..20_000_000u32).map(|at| (at % 251) as u8).collect();
        let reader = std::thread::spawn(move || {
            let mut bytes = Vec::new();
            far.read_to_end(&mut bytes).map(|_| bytes)
        });
        let (mut sent, mut offered) = (0, 0);
        for step in 0.. {
            offered = stream
                .len()
                .min(offered + [1, 700, 300_000, 0, 3_000_000][step % 5]);
            let cores = socket
                .send_thread
                .cores
                .borrow_mut()
                .take_if(|_| step % 3 == 0);
            let (front, back) = stream[sent..offered].split_at((offered - sent) / 2);
            let owners = if step % 2 == 0 {
                std::slice::from_ref(&stream)
            } else {
                &[]
            };
            match socket.write_shared(&[IoSlice::new(front), IoSlice::new(back)], owners) {
                Ok(more) => sent += more,
                Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
            }
            if cores.is_some() {
                socket.send_thread.cores.replace(cores);
            }
            if sent == stream.len() {
                break;
            }
            if sent < offered {
                crate::sys::await_events(&mut poll, &mut events);
                assert!(
                    !events.is_empty(),
                    "no event says that the socket may go on"
                );
            }
        }
        assert!(socket.send_thread.queue.get().is_some());
        drop(socket);
        assert!(reader.join().unwrap().unwrap() == stream);
    }

    #[test]
    fn it_takes_small_sends_only_late_in_the_turns_of_a_crowd() {
        let poll = Poll::new().unwrap();
        let (socket, _far) = connect(&eager_send_thread(&poll));
        let takes = |bytes| {
            socket
                .send_thread
                .queue(&[IoSlice::new(&vec![0; bytes])])
                .is_some()
        };
        assert!(takes(1));
        socket.send_thread.turn_began.set(Time::NEVER);
        assert!(!takes(1) && takes(LARGE_BYTES));
        socket.send_thread.turn_began.set(Time(0));
        socket.send_thread.crowded_until.set(Time(0));
        socket.send_thread.note_waiting(CROWD - 1);
        assert!(!takes(1));
        socket.send_thread.note_waiting(CROWD);
        assert!(socket.send_thread.crowded_until.get() > Time(0));
    }

    #[test]
    fn a_parcel_outlives_its_socket() {
        let poll = Poll::new().unwrap();
        let (mut socket, mut far) = connect(&eager_send_thread(&poll));
        assert_eq!(
            socket.write(b"last words").unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
        drop(socket);
        assert_eq!(io::read_to_string(&mut far).unwrap(), "last words");
    }

    #[test]
    fn a_send_does_not_queue_behind_those_of_every_other_socket() {
        let poll = Poll::new().unwrap();
        let (send_thread, (queue, parcels)) = (eager_send_thread(&poll), channel());
        send_thread.queue.set(Some(queue)).unwrap();
        let is_taken = || connect(&send_thread).0.write(&[0; 1000]).is_err();
        for _ in 0..2 {
            assert!((1..300).contains(&(0..300).take_while(|_| is_taken()).count()));
            parcels
                .try_iter()
                .for_each(|parcel| parcel.deliver(poll.registry()));
        }
    }

    #[test]
    fn a_refusal_is_not_taken_for_a_close() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
        let nobody =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        nobody
            .bind(&std::net::SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())
            .unwrap();
        let tcp = TcpStream::connect(nobody.local_addr().unwrap().as_socket().unwrap()).unwrap();
        let mut socket = eager_send_thread(&poll).register(tcp, Token(7)).unwrap();
        crate::sys::await_events(&mut poll, &mut events);
        assert_eq!(
            socket.write(b"hello").unwrap_err().kind(),
            ErrorKind::ConnectionRefused
        );
    }

    #[test]
    fn owners_may_overlap() {
        let (poll, whole) = (Poll::new().unwrap(), Bytes::from("one two"));
        let (mut socket, mut far) = connect(&eager_send_thread(&poll));
        let owners = [whole.slice(..3), whole];
        drop(socket.write_shared(&owners.each_ref().map(|owner| IoSlice::new(owner)), &owners));
        drop(socket);
        assert_eq!(io::read_to_string(&mut far).unwrap(), "oneone two");
    }
}
