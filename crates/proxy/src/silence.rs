//! When a client's socket last held no input, so that all that is read next has come later (rule: no-late-writes).
//!
//! The runtime cannot tell. A read is also pending while the socket is new, while its event waits behind a thousand
//! others, and when its task has used up its turn. So each thread has the kernel examine its sockets, in a *survey*.

use scatterback_protocol::Time;
use std::cell::Cell;

#[derive(Default)]
pub struct Silence {
    empty_at: Cell<Time>,
    /// It was found empty, and no survey has reported it since. A survey reports the same input only once.
    goes_on: Cell<bool>,
}

impl Silence {
    /// `surveyed_at` is from before the thread's last survey.
    #[inline]
    pub fn until(&self, surveyed_at: Time) -> Time {
        match self.goes_on.get() {
            true => self.empty_at.get().max(surveyed_at),
            false => self.empty_at.get(),
        }
    }

    /// A survey has found input. `surveyed_at` is that of the one before.
    pub fn end(&self, surveyed_at: Time) {
        self.empty_at.set(self.until(surveyed_at));
        self.goes_on.set(false);
    }

    /// The socket is asked only if the last silence has ended.
    #[inline]
    pub fn resume(&self, is_empty: impl FnOnce() -> bool) {
        self.goes_on.update(|it| it || is_empty());
    }
}
