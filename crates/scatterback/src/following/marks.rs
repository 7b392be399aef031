//! Places in a master's stream at which something is to happen.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use tokio::sync::{Notify, oneshot};

/// An offset, and a number that tells marks apart.
type Place = (u64, u64);
type Action = Box<dyn FnOnce()>;

#[derive(Default)]
pub struct Marks {
    /// A mark without an action is a [`Stop`].
    ahead: RefCell<BTreeMap<Place, Option<Action>>>,
    count: Cell<u64>,
    is_closed: Cell<bool>,
    pub news: Notify,
}

/// While it exists, no command that ends after its offset is applied.
pub struct Stop<'m>(&'m Marks, Place);

impl Marks {
    pub fn stop_at(&self, offset: u64) -> Stop<'_> {
        Stop(self, self.add(offset, None))
    }

    /// Runs `action` when all commands up to this offset have gone to the writer. No later one has by then, if a
    /// [`Stop`] has held them back until now. The receiver fails if the stream ends first.
    pub fn at<T: 'static>(
        &self,
        offset: u64,
        action: impl FnOnce() -> T + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        if !self.is_closed.get() {
            self.add(offset, Some(Box::new(|| drop(sender.send(action())))));
        }
        receiver
    }

    /// Runs the actions before this offset. Returns false if it meets a stop.
    pub fn pass_until(&self, offset: u64) -> bool {
        let mut ahead = self.ahead.borrow_mut();
        while let Some(first) = ahead.first_entry().filter(|it| it.key().0 < offset) {
            if first.get().is_none() {
                return false;
            }
            first.remove().into_iter().for_each(|action| action());
        }
        true
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    pub fn close(&self) {
        self.is_closed.set(true);
        self.ahead.borrow_mut().clear();
    }

    fn add(&self, offset: u64, action: Option<Action>) -> Place {
        let place = (offset, self.count.replace(self.count.get() + 1));
        self.ahead.borrow_mut().insert(place, action);
        self.news.notify_one();
        place
    }
}

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.ahead.borrow_mut().remove(&self.1);
        self.0.news.notify_one();
    }
}
