//! The scripts of a client that has hung up, once later writes have stopped waiting for them. Each is then late
//! wherever one of those has come (rule: scripts-hold-all-keys).

use super::{Course, GAVE_WAY, Order};
use scatterback_client::Error;
use scatterback_protocol::Time;
use scatterback_protocol::late::GRACE;
use scatterback_protocol::late::after_breaches;
use std::cell::Cell;

#[derive(Default)]
pub(super) struct Release {
    at: Cell<Option<Time>>,
    /// A write that only its client's input holds a place for has been sent as one that yields.
    pub has_yielded: Cell<bool>,
    /// Those among the order's that were made for this client. It keeps its name through them, or its own write
    /// would count as a rival's.
    breaches: Cell<u32>,
    /// Its last script has been tried under the common name.
    has_tried_common: Cell<bool>,
}

impl Release {
    pub fn note(&self, order: &Order, now: Time) {
        self.at.update(|it| it.or(Some(now)));
        let more = self.has_yielded.take().into();
        for breaches in [&order.breaches, &self.breaches] {
            breaches.update(|it| it.wrapping_add(more));
        }
    }

    /// The time for its scripts' stamps. A client that has taken a reply was there then, so no earlier write is newer.
    pub fn until(&self, taken_at: impl FnOnce() -> Option<Time>) -> Option<Time> {
        let at = self.at.get()?;
        Some(taken_at().map_or(at, |it| at.max(it + GRACE)))
    }

    /// Scripts across slots wait for all earlier ones, and must not make each other late. So each client's last
    /// goes under a common name, and under its own only if it is late that way. It fails if no name is left to try.
    pub fn choose_name(&self, course: &mut Course, is_last: bool) -> Result<bool, Error> {
        if std::mem::take(&mut course.is_late)
            && (!is_last || course.has_yielded || self.has_tried_common.replace(true))
        {
            return Err(course.abandon(Error::NoEffect(GAVE_WAY.into())));
        }
        Ok(is_last && !self.has_tried_common.get())
    }

    /// The name under which a client writes, or the common one. That changes after a doubt, since nobody
    /// waits for such a script any more.
    pub fn writer(&self, order: &Order, client: u64, is_common: bool) -> u64 {
        let name = if is_common {
            client >> 32 << 32 | u64::from(order.doubts.get().reverse_bits())
        } else {
            client
        };
        after_breaches(name, order.breaches.get().wrapping_sub(self.breaches.get()))
    }
}
