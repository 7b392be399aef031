//! Learns of every client's close as it arrives, whether or not that connection is being read.
//!
//! A write must wait for those of the clients that closed before it was sent. So it first has
//! [`Closes::look`] note the closes that have arrived. What each means is judged in `hang_up`.

use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_runtime::HangUps;
use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::RawFd;
use std::rc::{Rc, Weak};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// No client has this id.
const LISTENER: u64 = 0;

/// Accepts and watches the connections that are waiting at one listener.
pub type Accept = dyn Fn();

pub struct Closes {
    sockets: AsyncFd<HangUps>,
    /// By client id.
    open: RefCell<HashMap<u64, Weak<Pipeline>>>,
    listeners: RefCell<Vec<Weak<Accept>>>,
    /// A socket has been added since the last look, perhaps after its close.
    has_grown: Cell<bool>,
    /// A listener has been reported, and its connections may still be waiting.
    has_arrivals: Cell<bool>,
}

impl Closes {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Closes> {
        let sockets = HangUps::new()?;
        Ok(Closes {
            // SAFETY: the set owns its file, and keeps it open until it is dropped.
            sockets: unsafe { AsyncFd::register_with_interest(sockets, Interest::READABLE) }?,
            open: RefCell::default(),
            listeners: RefCell::default(),
            has_grown: Cell::new(false),
            has_arrivals: Cell::new(false),
        })
    }

    pub fn watch(&self, pipeline: &Rc<Pipeline>, socket: RawFd) -> io::Result<()> {
        let id = pipeline.output.client().id;
        self.sockets.get_ref().add(socket, id)?;
        self.open.borrow_mut().insert(id, Rc::downgrade(pipeline));
        self.has_grown.set(true);
        Ok(())
    }

    /// A client may have written and closed before it is accepted.
    pub fn watch_listener(&self, accept: &Rc<Accept>, socket: RawFd) -> io::Result<()> {
        self.listeners.borrow_mut().push(Rc::downgrade(accept));
        self.sockets.get_ref().add_listener(socket, LISTENER)
    }

    pub fn forget(&self, id: u64) {
        self.open.borrow_mut().remove(&id);
    }

    /// Notes the closes that came before the runtime last polled its sockets. That takes no system
    /// call unless there was one, or a new connection.
    pub fn look(&self) {
        if self.has_grown.get() || self.has_arrivals.get() {
            return self.look_afresh();
        }
        let _ = self.sockets.try_io(Interest::READABLE, |_| self.drain());
    }

    /// Notes all closes so far.
    pub fn look_afresh(&self) {
        let _ = self.drain();
    }

    /// Notes them even while nobody writes.
    pub async fn follow(&self) {
        let _ = (self.sockets.async_io(Interest::READABLE, |_| self.drain())).await;
        std::future::pending().await
    }

    /// It always ends with the error that has the runtime wait for more.
    fn drain(&self) -> io::Result<()> {
        // A listener that is reported again in the second round has only connections that came after
        // this call began. The next call must accept those.
        self.note_closes();
        if self.has_arrivals.take() {
            let listeners = self.listeners.borrow();
            (listeners.iter().filter_map(Weak::upgrade)).for_each(|accept| accept());
            self.note_closes();
        }
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn note_closes(&self) {
        self.has_grown.set(false);
        self.sockets.get_ref().take(|id| {
            self.has_arrivals.update(|it| it || id == LISTENER);
            let pipeline = self.open.borrow_mut().remove(&id);
            if let Some(pipeline) = pipeline.and_then(|it| it.upgrade()) {
                pipeline.note_close();
            }
        });
    }
}
