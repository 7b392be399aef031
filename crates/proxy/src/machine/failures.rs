//! What a client's failed requests mean for its later ones.
//!
//! A client that has hung up may not see the error, and may send its pipeline again. Within its own `ONCE`, the
//! failed write would then run, and those behind it would not run again. So those run only if the client is
//! shown to read its replies (rule: refusals-are-not-overtaken).
//!
//! A write that is in doubt may still be on its way. The client's later ones then count as another writer's,
//! and as later than all that its stamps have said, which makes it late (rule: no-late-writes).
//!
//! The requests that have used up their time behind one that timed out get no attempt in its slots, or each
//! would wait as long. Nor do those of its kind at its masters. A master that refuses writes may still serve reads.
//! The same holds for the input that had piled up behind it, which the session takes only afterwards.

use super::{Course, Instant, Kind, Node, Origin, Routes};
use foldhash::{HashMap, HashSet};
use scatterback_client::Error;
use scatterback_client::routing::is_lasting;
use scatterback_protocol::Time;
use scatterback_protocol::stamp::{self, Stamp};
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::time::Duration;

/// Masters keep dates to a microsecond.
const LATER: Duration = Duration::from_micros(2);
const TIMED_OUT_IN_LINE: &str = "an earlier command for its master has timed out";

#[derive(Default)]
pub struct Failures {
    /// The slots in which the client's own `ONCE` has failed since it hung up. None stands for all.
    unseen: RefCell<HashSet<Option<Slot>>>,
    doubts: Cell<u32>,
    /// On the cluster's clock, the latest `seen` of its stamps, now and at the last doubt.
    seen: Cell<Time>,
    seen_in_doubt: Cell<Time>,
    /// The slots of the requests that have lately timed out, and when, by the first of those slots.
    timeouts: RefCell<HashMap<Slot, (Vec<Slot>, Instant)>>,
    /// Sets of masters of which one has lately let a request of that kind time out, and when.
    suspects: RefCell<Vec<(Kind, Masters, Instant)>>,
    /// A request has timed out, and the session has yet to hear of that.
    pub has_new_timeout: Cell<bool>,
    /// The session is taking input that had been sent by then.
    pub is_input_behind: Cell<bool>,
}

/// None stands for that of a slot without an owner.
type Masters = HashSet<Option<Node>>;

/// A request's kind, its slots in order, and its origin. A message counts as a [`Kind::Question`].
type Demand<'s> = (Kind, &'s [Slot], Origin);

impl Failures {
    pub fn note(&self, error: &Error) {
        if let Error::Unknown(_) = error {
            self.doubts.update(|it| it.wrapping_add(1));
            self.seen_in_doubt.set(self.seen.get());
        }
    }

    /// The client's own `ONCE` on these slots has failed, and it has hung up. None stands for all.
    pub fn note_unseen(&self, slots: impl Iterator<Item = Option<Slot>>) {
        self.unseen.borrow_mut().extend(slots);
    }

    /// A request has ended with this error.
    pub fn note_end(&self, routes: &impl Routes, (kind, slots, origin): Demand, error: &Error) {
        let (now, timeout) = (routes.now(), routes.timeout());
        if let ([first, ..], Error::NoEffect(why) | Error::Unknown(why)) = (slots, error)
            && now >= origin.arrived + timeout
            && !is_lasting(why, false)
            && why != TIMED_OUT_IN_LINE
        {
            self.has_new_timeout.set(true);
            let (mut timeouts, mut all) = (self.timeouts.borrow_mut(), self.suspects.borrow_mut());
            timeouts.retain(|_, it| now < it.1 + timeout);
            timeouts.insert(*first, (slots.to_vec(), now));
            all.retain(|it| now < it.2 + timeout);
            // A trade's failure names no master. The likely ones are those that it shares with the last failure.
            let mut suspects = masters_of(slots, routes);
            if let Some(last) =
                (all.iter()).rfind(|it| it.0 == kind && !it.1.is_disjoint(&suspects))
            {
                suspects.retain(|it| last.1.contains(it));
            }
            all.retain(|it| it.0 != kind || !it.1.is_superset(&suspects));
            all.push((kind, suspects, now));
        }
    }

    /// Fails if a request that is to begin was out of time already when one for no other slots timed out, or
    /// one of its kind for no other masters.
    #[inline]
    pub fn admit(&self, routes: &impl Routes, (kind, slots, origin): Demand) -> Result<(), Error> {
        let (timeouts, suspects) = (self.timeouts.borrow(), self.suspects.borrow());
        let was_out_of_time = |at: Instant| {
            origin.arrived + routes.timeout() <= at
                || self.is_input_behind.get() && origin.arrived < at + routes.timeout()
        };
        let is_in_vain = (slots.iter().filter_map(|it| timeouts.get(it))).any(|(theirs, at)| {
            was_out_of_time(*at) && theirs.iter().all(|it| slots.binary_search(it).is_ok())
        }) || suspects.iter().any(|(theirs, masters, at)| {
            *theirs == kind && was_out_of_time(*at) && masters.is_subset(&masters_of(slots, routes))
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
        demand: Demand<'_>,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.admit(routes, demand)?;
        (request.await).inspect_err(|error| self.note_end(routes, demand, error))
    }

    /// Whether a write to these slots is behind such a one.
    pub fn bar(&self, course: &Course, slots: impl Fn() -> Vec<Slot>) -> bool {
        let unseen = self.unseen.borrow();
        let has_failed = |slot| unseen.contains(&Some(slot)) || unseen.contains(&None);
        !unseen.is_empty()
            && is_named_by_client(course)
            && (course.is_unlisted || slots().into_iter().any(has_failed))
    }

    /// The latest sign of life that its stamps have named.
    pub fn last_seen(&self) -> Time {
        self.seen.get()
    }

    /// Every stamp of the client passes through this. It is dated after the signs of life of the writes that it may
    /// overtake: its client's own that are in doubt, and others' until `passed`.
    #[inline]
    pub fn put_behind(&self, passed: Time, stamp: &mut Stamp) {
        if stamp.undated.is_none() && stamp.seen != Time::NEVER {
            let overtaken = self.seen_in_doubt.get().max(passed.min(stamp.sent));
            stamp.date = stamp.date.max(overtaken + LATER);
            // A master has named that time, and this door's clock lags it. Other doors' writes count from their arrival.
            if passed > stamp.sent {
                stamp.writer = stamp::passed(stamp.writer);
            }
            self.seen.update(|it| it.max(stamp.seen));
        }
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
