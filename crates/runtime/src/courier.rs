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
    bytes: Vec<u8>,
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
        self.receipt.get_or_init(|| match (&*self.tcp).write(&self.bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            result => result.map_err(|error| error.kind()),
        });
        // This makes the poll report the socket anew. It fails if the socket has been dropped meanwhile.
        drop(registry.reregister(&mut SourceFd(&self.tcp.as_raw_fd()), self.token, INTEREST));
    }
}

impl Socket {
    /// What the courier has sent of the present write.
    fn take_receipt(&mut self) -> io::Result<usize> {
        let Some(receipt) = &self.receipt else { return Ok(0) };
        let result = *receipt.get().ok_or(ErrorKind::WouldBlock)?;
        self.receipt = None;
        Ok(result?)
    }

    fn send(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let Some(queue) = self.courier.queue() else {
            return match slices {
                [only] => (&*self.tcp).write(only),
                _ => (&*self.tcp).write_vectored(slices),
            };
        };
        let mut bytes = Vec::with_capacity(slices.iter().map(|slice| slice.len()).sum());
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
        let receipt = self.receipt.insert(Receipt::default()).clone();
        let parcel = Parcel { tcp: self.tcp.clone(), token: self.token, bytes, receipt };
        queue.send(parcel).expect("the courier runs until it is dropped");
        Err(ErrorKind::WouldBlock.into())
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let sent = self.take_receipt()?;
        if sent == 0 {
            return self.send(slices);
        }
        let offered = slices.iter().map(|slice| slice.len()).sum();
        if sent >= offered {
            return Ok(offered);
        }
        // A short count tells the owner to wait for an event, so the rest has to be tried.
        let mut rest = &mut slices.to_vec()[..];
        IoSlice::advance_slices(&mut rest, sent);
        match self.send(rest) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(sent),
            more => Ok(sent + more?),
        }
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
