//! What a client's failed writes mean for its later ones.
//!
//! A client that has hung up may not see the error, and may send its pipeline again. Within its own `ONCE`, the
//! failed write would then run, and those behind it would not run again. So those run only if the client is
//! shown to read its replies (rule: refusals-are-not-overtaken).
//!
//! A write that is in doubt may still be on its way. The client's later ones then count as another writer's,
//! which makes it late (rule: no-late-writes).

use super::Course;
use foldhash::HashSet;
use scatterback_client::Error;
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};

#[derive(Default)]
pub(super) struct Failures {
    /// The slots in which the client's own `ONCE` has failed since it hung up. None stands for all.
    unseen: RefCell<HashSet<Option<Slot>>>,
    doubts: Cell<u32>,
}

impl Failures {
    pub fn note(&self, error: &Error) {
        if let Error::Unknown(_) = error {
            self.doubts.update(|it| it.wrapping_add(1));
        }
    }

    /// A write to these slots has failed, and its client has hung up.
    pub fn note_unseen(&self, course: &Course, slots: Vec<Slot>) {
        if is_named_by_client(course) {
            let slots = slots
                .into_iter()
                .map(Some)
                .chain(course.is_unlisted.then_some(None));
            self.unseen.borrow_mut().extend(slots);
        }
    }

    /// Whether a write to these slots is behind such a one.
    pub fn bar(&self, course: &Course, slots: impl Fn() -> Vec<Slot>) -> bool {
        let unseen = self.unseen.borrow();
        let has_failed = |slot| unseen.contains(&Some(slot)) || unseen.contains(&None);
        !unseen.is_empty()
            && is_named_by_client(course)
            && (course.is_unlisted || slots().into_iter().any(has_failed))
    }

    /// The name under which this client writes now. Clients are numbered from the other end of the same bits.
    pub fn writer(&self, client: u64) -> u64 {
        client ^ u64::from(self.doubts.get().reverse_bits())
    }
}

fn is_named_by_client(course: &Course) -> bool {
    (course.retries.ticket.as_ref()).is_some_and(|it| it.is_given())
}
