//! What a client's failed requests mean for its later ones.
//!
//! A client that has hung up may not see the error, and may send its pipeline again. Within its own `ONCE`, the
//! failed write would then run, and those behind it would not run again. So those run only if the client is
//! shown to read its replies (rule: refusals-are-not-overtaken).
//!
//! A write that is in doubt may still be on its way. The client's later ones then count as another writer's,
//! which makes it late (rule: no-late-writes).
//!
//! The requests that have used up their time behind one that timed out get no attempt at its masters, or each
//! would wait as long.

use super::{Course, Instant, Node, Origin, Routes};
use foldhash::HashSet;
use scatterback_client::Error;
use scatterback_client::routing::is_lasting;
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};

const TIMED_OUT_IN_LINE: &str = "an earlier command for its master has timed out";

#[derive(Default)]
pub struct Failures {
    /// The slots in which the client's own `ONCE` has failed since it hung up. None stands for all.
    unseen: RefCell<HashSet<Option<Slot>>>,
    doubts: Cell<u32>,
    /// Sets of masters of which one has lately let a request time out, and when.
    timeouts: RefCell<Vec<(Masters, Instant)>>,
}

/// None stands for that of a slot without an owner.
type Masters = HashSet<Option<Node>>;

impl Failures {
    pub fn note(&self, error: &Error) {
        if let Error::Unknown(_) = error {
            self.doubts.update(|it| it.wrapping_add(1));
        }
    }

    /// The client's own `ONCE` on these slots has failed, and it has hung up. None stands for all.
    pub fn note_unseen(&self, slots: impl Iterator<Item = Option<Slot>>) {
        self.unseen.borrow_mut().extend(slots);
    }

    /// A request for these slots has ended with this error.
    pub fn note_end(&self, routes: &impl Routes, slots: &[Slot], origin: Origin, error: &Error) {
        let (now, timeout) = (routes.now(), routes.timeout());
        if let ([_, ..], Error::NoEffect(why) | Error::Unknown(why)) = (slots, error)
            && now >= origin.arrived + timeout
            && !is_lasting(why, false)
            && why != TIMED_OUT_IN_LINE
        {
            let mut timeouts = self.timeouts.borrow_mut();
            timeouts.retain(|it| now < it.1 + timeout);
            // A trade's failure names no master. The likely ones are those that it shares with the last failure.
            let mut suspects = masters_of(slots, routes);
            if let Some((earlier, _)) = timeouts.iter().rfind(|it| !it.0.is_disjoint(&suspects)) {
                suspects.retain(|it| earlier.contains(it));
            }
            timeouts.retain(|it| !it.0.is_superset(&suspects));
            timeouts.push((suspects, now));
        }
    }

    /// Fails if a request that is to begin was out of time already when one for no other masters timed out.
    #[inline]
    pub fn admit(&self, routes: &impl Routes, slots: &[Slot], origin: Origin) -> Result<(), Error> {
        let timeouts = self.timeouts.borrow();
        let is_in_vain = timeouts.iter().any(|(suspects, at)| {
            origin.arrived + routes.timeout() <= *at
                && suspects.is_subset(&masters_of(slots, routes))
        });
        match is_in_vain {
            true => Err(Error::NoEffect(TIMED_OUT_IN_LINE.into())),
            false => Ok(()),
        }
    }

    /// Does both around a request that runs as a task.
    pub async fn in_turn<T>(
        &self,
        routes: &impl Routes,
        (slots, origin): (&[Slot], Origin),
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.admit(routes, slots, origin)?;
        (request.await).inspect_err(|error| self.note_end(routes, slots, origin, error))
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

fn masters_of(slots: &[Slot], routes: &impl Routes) -> Masters {
    slots.iter().map(|&it| routes.owner(it)).collect()
}

fn is_named_by_client(course: &Course) -> bool {
    (course.retries.ticket.as_ref()).is_some_and(|it| it.is_given())
}
