//! The writes that their callers have given up, and that may yet run (rule: no-late-writes).
//!
//! The next write to the slot first *settles* them, after which they have either run or never will. That keeps this
//! client's order. If it is not known whether two writes meet, the later waits only for [`GRACE`], since the earlier
//! one's [stamp](crate::door) keeps it from undoing anything.

use crate::map::Map;
use crate::request::Request;
use crate::{Error, Slot};
use futures_util::future::try_join_all;
use scatterback_protocol::stamp::GRACE;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until, timeout_at};

/// The slot, which is None unless there is just one and it is known, and a number.
type Id = (Option<Slot>, u64);
/// Whoever holds the lock is settling it. It is None once that is done.
type Write = Arc<tokio::sync::Mutex<Option<Request<'static>>>>;

/// The slots that a write without a single one may use. None if they could be any.
type Reach = Option<BTreeSet<Slot>>;

struct Entry {
    write: Write,
    reach: Reach,
    /// If all its attempts had stamps: when it stops holding up the writes that it may not meet.
    lapses_at: Option<Instant>,
}

#[derive(Default)]
pub struct Abandoned {
    writes: Mutex<BTreeMap<Id, Entry>>,
    /// How many those are, so that other writes need not take the lock.
    count: AtomicUsize,
    next_number: AtomicU64,
}

/// A request that joins the abandoned ones if it is dropped while it may yet run.
pub struct Tracked<'a> {
    request: Request<'a>,
    /// Its slot, for as long as it is a write that may need settling.
    slot: Option<Option<Slot>>,
    abandoned: &'a Abandoned,
}

impl Abandoned {
    /// Returns once no write that was given up before can run after this request.
    pub async fn admit<'a>(
        &'a self,
        request: Request<'a>,
        map: &Map,
    ) -> Result<Tracked<'a>, Error> {
        if self.count.load(SeqCst) > 0 && request.command.may_have_effect() {
            // It is rare, and would double the size of every request's future.
            Box::pin(self.settle_before(&request, map)).await?;
        }
        Ok(Tracked {
            slot: request.attempts.ticket.as_ref().map(|_| request.slot()),
            request,
            abandoned: self,
        })
    }

    async fn settle_before(&self, later: &Request<'_>, map: &Map) -> Result<(), Error> {
        let own: Reach =
            (later.slot().map(|slot| [slot].into())).or_else(|| later.command.possible_slots());
        let if_in_the_way = |(id, it): (&Id, &Entry)| {
            let (meets, lapses_at) = match (&own, id.0, &it.reach) {
                (Some(own), Some(slot), _) => (own.contains(&slot), None),
                (Some(own), None, Some(reach)) => (!own.is_disjoint(reach), None),
                _ => (true, it.lapses_at),
            };
            meets.then(|| (*id, it.write.clone(), lapses_at))
        };
        let earlier: Vec<_> = {
            let (mut writes, now) = (self.lock(), Instant::now());
            let has_lapsed = |_: &Id, it: &mut Entry| {
                it.reach.is_none() && it.lapses_at.is_some_and(|it| it <= now)
            };
            writes
                .extract_if((None, 0)..=(None, u64::MAX), has_lapsed)
                .for_each(drop);
            self.count.store(writes.len(), SeqCst);
            let in_slot = |slot| writes.range((slot, 0)..=(slot, u64::MAX));
            match later.slot() {
                None => writes.iter().filter_map(if_in_the_way).collect(),
                slot => in_slot(None)
                    .chain(in_slot(slot))
                    .filter_map(if_in_the_way)
                    .collect(),
            }
        };
        let (deadline, retries) = (later.attempts.deadline, later.retries);
        let settle = |id: Id, write: Write| async move {
            let mut write = (timeout_at(deadline, write.lock()).await)
                .map_err(|_| Error::NoEffect("an earlier write is still in doubt".into()))?;
            if let Some(request) = &mut *write {
                (request.attempts.deadline, request.retries) = (deadline, retries);
                request.settle(map).await.map_err(Error::NoEffect)?;
                let mut writes = self.lock();
                writes.remove(&id);
                self.count.store(writes.len(), SeqCst);
            }
            *write = None;
            Ok(())
        };
        let await_one = |(id, write, lapses_at)| async move {
            let Some(lapses_at) = lapses_at else {
                return settle(id, write).await;
            };
            // A failure proves nothing, and the write's own grace must run out.
            if !matches!(timeout_at(lapses_at, settle(id, write)).await, Ok(Ok(()))) {
                sleep_until(lapses_at).await;
            }
            Ok(())
        };
        try_join_all(earlier.into_iter().map(await_one))
            .await
            .map(drop)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Id, Entry>> {
        self.writes.lock().expect("nothing panics under this lock")
    }
}

impl Tracked<'_> {
    /// Passes on the request's result. Any but [`Error::Unknown`] says that no attempt is left to run.
    pub fn end<T>(mut self, result: Result<T, Error>) -> Result<T, Error> {
        self.slot
            .take_if(|_| !matches!(result, Err(Error::Unknown(_))));
        result
    }
}

impl Drop for Tracked<'_> {
    fn drop(&mut self) {
        if let Some(slot) = self.slot
            && let Some(settlement) = self.request.take_settlement(slot)
        {
            let id = (slot, self.abandoned.next_number.fetch_add(1, SeqCst));
            let entry = Entry {
                write: Arc::new(Some(settlement).into()),
                reach: self.request.command.possible_slots(),
                lapses_at: (self.request.dating.is_complete()).then(|| Instant::now() + GRACE),
            };
            let mut writes = self.abandoned.lock();
            writes.insert(id, entry);
            self.abandoned.count.store(writes.len(), SeqCst);
        }
    }
}

impl<'a> Deref for Tracked<'a> {
    type Target = Request<'a>;

    fn deref(&self) -> &Request<'a> {
        &self.request
    }
}

impl DerefMut for Tracked<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.request
    }
}

impl std::fmt::Debug for Abandoned {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.count.fmt(to)
    }
}
