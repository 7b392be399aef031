//! Threads that make the serving thread's sends, and [some of its reads](crate::shared_reads), while that
//! is overloaded. See `journal/io-threads.md`.
//!
//! A send costs as much as sixteen pipelined reads, and needs nothing of the node's. But waking a
//! thread for one takes longer than making it. So the send thread gets sends only while many
//! clients are waiting for theirs, or if they are very large, and only while the computer has cores
//! to spare.
//!
//! To its owner, a write that the send thread has taken is one that would block. When it is done
//! the socket is reported writable, and the same write then says how much was sent. That report
//! costs both threads a system call, so an owner of many sockets [asks](Socket::is_sending) instead.

use crate::clock;
use crate::cores::Cores;
use crate::shared_reads::SharedReads;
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
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// When a turn has replies for this many connections, the send thread helps for a while.
const CROWD: usize = 16;
const CROWD_LASTS: Duration = Duration::from_millis(10);
/// Those of a turn's first moments stay with the serving thread, or a lone send thread would be the
/// busier of the two.
const OWN_SENDS_FOR: Duration = Duration::from_micros(60);
/// Such a send takes longer than waking the send thread does, and holds up every read.
const LARGE_BYTES: usize = 256 << 10;
/// Renewals and confirmations wait behind clients' replies, so the send thread may be only
/// milliseconds behind.
const BACKLOG_BYTES_MAX: usize = 4 << 20;
/// What a send counts as in the backlog, beyond its length.
const SEND_COST_BYTES: usize = 16 << 10;
/// The serving thread can keep no more of them busy.
const THREADS_MAX: usize = 6;
/// Beyond this backlog of a thread that hardly rests, a further one is woken.
const SHORT_BACKLOG_BYTES: usize = 6 * SEND_COST_BYTES;
/// A crowd's next replies come this soon, and to wake a thread would cost the serving thread a send's time.
const AWAKE_FOR: Duration = Duration::from_micros(150);
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub struct SendThread {
    registry: Arc<Registry>,
    /// None if the node may not take a second core.
    pub cores: RefCell<Option<Cores>>,
    crowded_until: Cell<Time>,
    pub turn_began: Cell<Time>,
    /// One for each further core.
    threads: Vec<Thread>,
    reads: Arc<SharedReads>,
}

#[derive(Default)]
struct Thread {
    /// Until this [`Time`] it has had time to spare, so that a burst is no reason to wake another.
    rested_until: Arc<AtomicU64>,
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
    /// Its owner asks [`Self::is_sending`], and gets no event for a write that was sent whole.
    pub is_asked: bool,
    /// For the write that the send thread has taken.
    receipt: Option<Receipt>,
}

struct Parcel {
    tcp: Arc<TcpStream>,
    token: Token,
    is_asked: bool,
    parts: Vec<Bytes>,
    receipt: Receipt,
    backlog_bytes: Arc<AtomicUsize>,
}

/// How many bytes were sent.
type Receipt = Arc<OnceLock<Result<usize, ErrorKind>>>;

impl SendThread {
    pub fn new(registry: Registry) -> Rc<SendThread> {
        let (cores, crowded_until, turn_began, reads) = Default::default();
        let further_cores = std::thread::available_parallelism().map_or(0, |it| it.get() - 1);
        Rc::new(SendThread {
            registry: Arc::new(registry),
            cores,
            crowded_until,
            turn_began,
            threads: Vec::from_iter(
                (0..further_cores.clamp(1, THREADS_MAX)).map(|_| Thread::default()),
            ),
            reads,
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
            is_asked: false,
            receipt: None,
        })
    }

    /// So many connections have replies waiting.
    pub fn note_waiting(&self, connections: usize) {
        if connections >= CROWD {
            self.crowded_until.set(clock::now() + CROWD_LASTS);
        }
    }

    /// None unless threads are likely to be awake.
    pub fn shared_reads(&self, now: Time) -> Option<Arc<SharedReads>> {
        let is_helped =
            now < self.crowded_until.get() && self.cores.borrow_mut().as_mut()?.are_spare(now);
        is_helped.then(|| self.reads.clone())
    }

    /// A thread's queue and its backlog. None if a send is better made on the spot.
    fn queue(
        &self,
        slices: &[IoSlice],
        is_asked: bool,
    ) -> Option<(&Sender<Parcel>, &Arc<AtomicUsize>)> {
        let (now, bytes) = (
            clock::now(),
            slices.iter().map(|slice| slice.len()).sum::<usize>(),
        );
        let is_crowded = now < self.crowded_until.get()
            && (is_asked && self.threads.len() > 1 || now - self.turn_began.get() > OWN_SENDS_FOR);
        if !((is_crowded || bytes >= LARGE_BYTES)
            && self.cores.borrow_mut().as_mut()?.are_spare(now))
        {
            return None;
        }
        let backlog = |it: &&Thread| it.backlog_bytes.load(Relaxed);
        let thread = (self
            .threads
            .iter()
            .find(|it| backlog(it) < SHORT_BACKLOG_BYTES || now.0 < it.rested_until.load(Relaxed)))
        .or_else(|| self.threads.iter().min_by_key(backlog))
        .filter(|it| backlog(it) < BACKLOG_BYTES_MAX)?;
        Some((
            thread
                .queue
                .get_or_init(|| self.start(thread).ok())
                .as_ref()?,
            &thread.backlog_bytes,
        ))
    }

    fn start(&self, thread: &Thread) -> io::Result<Sender<Parcel>> {
        let ((queue, parcels), registry) = (channel::<Parcel>(), self.registry.clone());
        let (reads, rested_until) = (self.reads.clone(), thread.rested_until.clone());
        self.cores
            .borrow_mut()
            .iter_mut()
            .for_each(Cores::leave_out_other_threads);
        let work = move || {
            while let Some(parcel) = next_parcel(&parcels, &reads, &rested_until) {
                parcel.deliver(&registry);
            }
        };
        std::thread::Builder::new()
            .name("send_thread".into())
            .spawn(work)
            .map(|_| queue)
    }
}

/// Reads go first, since the serving thread is waiting for those.
fn next_parcel(
    parcels: &Receiver<Parcel>,
    reads: &SharedReads,
    rested_until: &AtomicU64,
) -> Option<Parcel> {
    let mut until = clock::now() + AWAKE_FOR;
    while clock::now() < until {
        while reads.help() {
            until = clock::now() + AWAKE_FOR;
        }
        if let Ok(parcel) = parcels.try_recv() {
            return Some(parcel);
        }
        std::thread::yield_now();
    }
    rested_until.store(Time::NEVER.0, Relaxed);
    let (parcel, now) = (parcels.recv().ok(), clock::now());
    // So it counts as rested while it sleeps for a fifth of the time.
    rested_until.store((now + CROWD_LASTS.min((now - until) * 4)).0, Relaxed);
    parcel
}

impl Parcel {
    fn cost_bytes(&self) -> usize {
        SEND_COST_BYTES + self.parts.iter().map(Bytes::len).sum::<usize>()
    }

    fn deliver(self, registry: &Registry) {
        let slices: Vec<_> = self.parts.iter().map(|part| IoSlice::new(part)).collect();
        let sent = *self
            .receipt
            .get_or_init(|| match write(&self.tcp, &slices) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
                result => result.map_err(|error| error.kind()),
            });
        self.backlog_bytes.fetch_sub(self.cost_bytes(), Relaxed);
        if self.is_asked && sent == Ok(self.parts.iter().map(Bytes::len).sum()) {
            return;
        }
        // This makes the poll report the socket anew. It fails if the socket has been dropped
        // meanwhile.
        drop(registry.reregister(&mut SourceFd(&self.tcp.as_raw_fd()), self.token, INTEREST));
    }
}

impl Socket {
    /// Whether a send thread has yet to make the write that it has taken.
    pub fn is_sending(&self) -> bool {
        self.receipt.as_ref().is_some_and(|it| it.get().is_none())
    }

    /// Whether a send thread has taken the present write, and has sent some of it or may yet.
    pub fn is_helped(&self) -> bool {
        self.receipt
            .as_ref()
            .is_some_and(|it| it.get() != Some(&Ok(0)))
    }

    pub fn shared(&self) -> Arc<TcpStream> {
        self.tcp.clone()
    }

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
        let Some((queue, backlog_bytes)) = self
            .is_connected
            .then(|| self.send_thread.queue(slices, self.is_asked))
            .flatten()
        else {
            return write(&self.tcp, slices).inspect(|_| self.is_connected = true);
        };
        let parcel = Parcel {
            tcp: self.tcp.clone(),
            token: self.token,
            parts: slices.iter().map(|slice| keep(slice, owners)).collect(),
            receipt: self.receipt.insert(Receipt::default()).clone(),
            backlog_bytes: backlog_bytes.clone(),
            is_asked: self.is_asked,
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
                poll.poll(&mut events, Some(Duration::from_secs(60)))
                    .unwrap();
                assert!(
                    !events.is_empty(),
                    "no event says that the socket may go on"
                );
            }
        }
        assert!(socket.send_thread.threads[0].queue.get().is_some());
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
                .queue(&[IoSlice::new(&vec![0; bytes])], false)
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
        for thread in &send_thread.threads[1..] {
            thread.backlog_bytes.store(BACKLOG_BYTES_MAX, Relaxed);
        }
        send_thread.threads[0].queue.set(Some(queue)).unwrap();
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
        poll.poll(&mut events, Some(Duration::from_secs(60)))
            .unwrap();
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
