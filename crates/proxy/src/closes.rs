//! Learns of every client's close as it arrives, whether or not that connection is being read.
//!
//! A write must wait for those of the clients that closed before it was sent. So it first has
//! [`Closes::look`] note the closes that have arrived. What each means is judged in `hang_up`.

use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_runtime::HangUps;
use std::cell::RefCell;
use std::io;
use std::os::fd::RawFd;
use std::rc::{Rc, Weak};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Closes {
    sockets: AsyncFd<HangUps>,
    /// By client id.
    open: RefCell<HashMap<u64, Weak<Pipeline>>>,
}

impl Closes {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Closes> {
        let sockets = HangUps::new()?;
        Ok(Closes {
            // SAFETY: the set owns its file, and keeps it open until it is dropped.
            sockets: unsafe { AsyncFd::register_with_interest(sockets, Interest::READABLE) }?,
            open: RefCell::default(),
        })
    }

    pub fn watch(&self, pipeline: &Rc<Pipeline>, socket: RawFd) -> io::Result<()> {
        let id = pipeline.output.client().id;
        self.sockets.get_ref().add(socket, id)?;
        self.open.borrow_mut().insert(id, Rc::downgrade(pipeline));
        Ok(())
    }

    pub fn forget(&self, id: u64) {
        self.open.borrow_mut().remove(&id);
    }

    /// Notes the closes that came before the runtime last polled its sockets. That takes no system
    /// call unless there was one.
    pub fn look(&self) {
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
        self.sockets.get_ref().take(|id| {
            let pipeline = self.open.borrow_mut().remove(&id);
            if let Some(pipeline) = pipeline.and_then(|it| it.upgrade()) {
                pipeline.note_close();
            }
        });
        Err(io::ErrorKind::WouldBlock.into())
    }
}
