//! A second thread that makes the serving thread's sends while that is overloaded.
//!
//! A send costs as much as sixteen pipelined reads, and needs nothing of the node's. But waking a thread for one
//! takes longer than making it. So the courier gets only those of a turn that has run long, and only while the
//! computer has cores to spare.
//!
//! To its owner, a write that the courier has taken is one that would block. When it is done the socket is
//! reported writable, and the same write then says how much was sent.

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
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// About what waking the courier adds to a send. Whoever waits for a longer turn gains more than that.
const LONG_TURN: Duration = Duration::from_micros(60);
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub struct Courier {
    registry: Arc<Registry>,
    /// None if the node may not take a second core.
    pub cores: RefCell<Option<Cores>>,
    pub turn_began: Cell<Time>,
    /// The thread is started when first needed. Its queue is bounded by one parcel for each socket.
    queue: OnceCell<Option<Sender<Parcel>>>,
}

/// A socket that the poll reports on. After a write that would block, the next must begin with the same bytes.
pub struct Socket {
    tcp: Arc<TcpStream>,
    token: Token,
    courier: Rc<Courier>,
    /// For the write that the courier has taken.
    receipt: Option<Receipt>,
}

struct Parcel {
    tcp: Arc<TcpStream>,
    token: Token,
    parts: Vec<Bytes>,
    receipt: Receipt,
}

/// How many bytes were sent.
type Receipt = Arc<OnceLock<Result<usize, ErrorKind>>>;

impl Courier {
    pub fn new(registry: Registry) -> Rc<Courier> {
        let (cores, turn_began, queue) = Default::default();
        Rc::new(Courier { registry: Arc::new(registry), cores, turn_began, queue })
    }

    /// Has the poll report on this socket from now on.
    pub fn register(self: &Rc<Self>, mut tcp: TcpStream, token: Token) -> io::Result<Socket> {
        self.registry.register(&mut tcp, token, INTEREST)?;
        Ok(Socket { tcp: Arc::new(tcp), token, courier: self.clone(), receipt: None })
    }

    /// None if a send is better made on the spot.
    fn queue(&self) -> Option<&Sender<Parcel>> {
        let now = clock::now();
        let is_wanted =
            now - self.turn_began.get() > LONG_TURN && self.cores.borrow_mut().as_mut()?.are_spare(now);
        is_wanted.then(|| self.queue.get_or_init(|| self.start().ok()).as_ref())?
    }

    fn start(&self) -> io::Result<Sender<Parcel>> {
        let ((queue, parcels), registry) = (channel::<Parcel>(), self.registry.clone());
        let work = move || parcels.iter().for_each(|parcel| parcel.deliver(&registry));
        std::thread::Builder::new().name("courier".into()).spawn(work).map(|_| queue)
    }
}

impl Parcel {
    fn deliver(self, registry: &Registry) {
        let slices: Vec<_> = self.parts.iter().map(|part| IoSlice::new(part)).collect();
        self.receipt.get_or_init(|| match write(&self.tcp, &slices) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            result => result.map_err(|error| error.kind()),
        });
        // This makes the poll report the socket anew. It fails if the socket has been dropped meanwhile.
        drop(registry.reregister(&mut SourceFd(&self.tcp.as_raw_fd()), self.token, INTEREST));
    }
}

impl Socket {
    /// As `write_vectored`. The courier needs no copy of a slice that lies in one of `owners`.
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

    /// What the courier has sent of the present write.
    fn take_receipt(&mut self) -> io::Result<usize> {
        let Some(receipt) = &self.receipt else { return Ok(0) };
        let result = *receipt.get().ok_or(ErrorKind::WouldBlock)?;
        self.receipt = None;
        Ok(result?)
    }

    fn send(&mut self, slices: &[IoSlice], owners: &[Bytes]) -> io::Result<usize> {
        let Some(queue) = self.courier.queue() else { return write(&self.tcp, slices) };
        let keep =
            |slice: &IoSlice| match owners.iter().find(|it| it.as_ptr_range().contains(&slice.as_ptr())) {
                Some(owner) => owner.slice_ref(slice),
                None => Bytes::copy_from_slice(slice),
            };
        let (parts, receipt) =
            (slices.iter().map(keep).collect(), self.receipt.insert(Receipt::default()).clone());
        let parcel = Parcel { tcp: self.tcp.clone(), token: self.token, parts, receipt };
        queue.send(parcel).expect("the courier runs until it is dropped");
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
    /// A parcel keeps the socket open a little longer, and its events would be taken for those of the token's
    /// next owner.
    fn drop(&mut self) {
        if Arc::strong_count(&self.tcp) > 1 {
            drop(self.courier.registry.deregister(&mut SourceFd(&self.tcp.as_raw_fd())));
        }
    }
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

    /// A socket whose writes go to the courier unless its turn has just begun, and the other end.
    fn connect(poll: &Poll) -> (Socket, std::net::TcpStream) {
        let (courier, loadavg) =
            (Courier::new(poll.registry().try_clone().unwrap()), tempfile::tempfile().unwrap());
        loadavg.write_all_at(b"0 0 0 1/1 1", 0).unwrap();
        let mut cores = Cores::with(32, Some(loadavg));
        assert!((1..100).any(|tick| cores.are_spare(Time(tick * 10_000_000))));
        courier.cores.replace(Some(cores));
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (near, _) = listener.accept().unwrap();
        near.set_nonblocking(true).unwrap();
        (courier.register(TcpStream::from_std(near), Token(7)).unwrap(), far)
    }

    #[test]
    fn every_byte_arrives_once_and_in_order_whoever_sends_it() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
        let (mut socket, mut far) = connect(&poll);
        let stream: Bytes = (0..20_000_000u32).map(|at| (at % 251) as u8).collect();
        let reader = std::thread::spawn(move || {
            let mut bytes = Vec::new();
            far.read_to_end(&mut bytes).map(|_| bytes)
        });
        let (mut sent, mut offered) = (0, 0);
        for step in 0.. {
            offered = stream.len().min(offered + [1, 700, 300_000, 0, 3_000_000][step % 5]);
            socket.courier.turn_began.set(if step % 3 == 0 { Time::NEVER } else { Time(0) });
            let (front, back) = stream[sent..offered].split_at((offered - sent) / 2);
            let owners = if step % 2 == 0 { std::slice::from_ref(&stream) } else { &[] };
            match socket.write_shared(&[IoSlice::new(front), IoSlice::new(back)], owners) {
                Ok(more) => sent += more,
                Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
            }
            if sent == stream.len() {
                break;
            }
            if sent < offered {
                poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
                assert!(!events.is_empty(), "no event says that the socket may go on");
            }
        }
        assert!(socket.courier.queue.get().is_some());
        drop(socket);
        assert!(reader.join().unwrap().unwrap() == stream);
    }

    #[test]
    fn a_parcel_outlives_its_socket() {
        let poll = Poll::new().unwrap();
        let (mut socket, mut far) = connect(&poll);
        assert_eq!(socket.write(b"last words").unwrap_err().kind(), ErrorKind::WouldBlock);
        drop(socket);
        assert_eq!(io::read_to_string(&mut far).unwrap(), "last words");
    }
}
