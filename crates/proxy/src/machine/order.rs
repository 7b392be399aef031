//! Keeps the writes to a key in the order of their arrival, once the client of the earlier one has
//! hung up.
//!
//! Such a client may go on over another connection. If the later write ran first, the master would leave the
//! earlier one out, and an `INCR` would miss the `SET` before it. A write waits only
//! for ones that arrived before it, so no two can wait for each other.
//!
//! Clients that each write and close would then go at one round trip each. So a write may follow those that
//! are ahead on its link, and the node refuses it if it has refused one of them.
//!
//! A request across slots can follow none. So it waits only for those that had hung up when it joined the line, and all
//! that were under way together go together again. Otherwise a hot key's line would grow with each timeout in it.
//!
//! Where the keys are not known, later writes stop waiting after a while, and only their dates protect them. So those
//! are put after every sign of life of the clients that they pass, whatever the clocks have done.
//!
//! All threads of a proxy share the list. Each has an [`Order`] of its own, in which its writes wait.

use super::{Instant, LinkClock};
use crate::lock;
use foldhash::HashMap;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_resp::slot::Slot;
use smallvec::{SmallVec, smallvec};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use tokio::sync::Notify;

/// In place of a key's hash.
const ANY_KEY: u32 = 0;
/// A write follows at most so many to one key, since one refusal has them all sent again.
const FOLLOWED_MAX: usize = 256;

/// The last signs of life of so many clients that were passed are kept.
const PASSED_MAX: usize = 1024;

/// The hashes of the keys that a write may change in one slot. A collision only makes a write wait
/// needlessly.
#[derive(Clone, Default)]
pub struct Keys(SmallVec<[u32; 2]>);

/// Where an attempt has gone, as the address of its link's clock, and when by that clock. A node runs the requests of a
/// link in order.
type Way = (usize, Time);

/// When a command has arrived, among those of all clients. All that a client has left by hanging up has
/// arrived by then, and is told apart by the second part.
pub type Number = (u64, u32);

/// A write's slot, key and number. Without a slot, it may change any key at all.
type Index = (Option<Slot>, u32, Number);

/// One for all of a proxy's clients.
#[derive(Default)]
pub struct List {
    arrivals: AtomicU64,
    has_writes: AtomicBool,
    writes: Mutex<BTreeMap<Index, Arc<Listed>>>,
    has_passed: AtomicBool,
    /// On the cluster's clock, the last sign of life of any client up to each of these that has been passed.
    passed: Mutex<BTreeMap<Number, Time>>,
    /// When a session last took a request from long input that its client had left.
    advanced_at: Mutex<Option<Instant>>,
}

/// One thread's use of the list.
#[derive(Default)]
pub struct Order {
    list: Arc<List>,
    /// They are called only when no pipeline is in the middle of a change.
    waiters: RefCell<HashMap<u64, Box<dyn FnOnce()>>>,
    last_waiter: Cell<u64>,
    woken: Arc<Woken>,
    is_waking: Cell<bool>,
}

/// Those of one thread's waiters that are to be called.
#[derive(Default)]
struct Woken {
    waiters: Mutex<VecDeque<u64>>,
    bell: Notify,
}

/// A write that later ones wait for.
struct Listed {
    client: u64,
    /// The first part of the number of its client's close.
    closed: u64,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Where its first attempt is, until that fails.
    way: Option<Way>,
    has_ended: bool,
    waiters: Vec<(Arc<Woken>, u64)>,
}

/// Another client's write, which must be sent or end first.
pub struct Obstacle(Rc<Order>, Arc<Listed>);

/// A write is on the list until this is dropped.
struct Listing {
    list: Arc<List>,
    slot: Option<Slot>,
    keys: Keys,
    number: Number,
    listed: Arc<Listed>,
}

/// A close that any thread has found. Until this is dropped, the client counts as writing every key.
pub struct Close(Listing);

/// What one command may change in one slot. Once it is listed, others wait until it is dropped.
pub(super) struct Claim {
    pub number: Number,
    pub keys: Keys,
    /// One attempt that succeeds is all that it writes in this slot.
    pub can_be_followed: bool,
    listing: Option<Box<(Listing, KeptClock)>>,
}

/// That of a listing's way, so that no other gets its address.
type KeptClock = Cell<Option<Rc<LinkClock>>>;

impl Keys {
    /// A script may use any key of its slot, and waits for them all. Others wait only for those that it declares.
    pub fn any() -> Keys {
        Keys(smallvec![ANY_KEY])
    }

    pub fn of<'k>(keys: impl IntoIterator<Item = &'k [u8]>) -> Keys {
        let mut hashes = SmallVec::new();
        for key in keys {
            hashes.push(foldhash::quality::FixedState::default().hash_one(key) as u32);
        }
        Keys(hashes)
    }

    pub fn extend(&mut self, more: Keys) {
        self.0.extend(more.0);
    }

    /// Each hash, also by itself.
    pub(super) fn each(&self) -> impl Iterator<Item = (u32, Keys)> {
        self.0.iter().map(|&hash| (hash, Keys(smallvec![hash])))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl List {
    fn next_number(&self) -> Number {
        (self.arrivals.fetch_add(1, SeqCst), 0)
    }

    /// The client's own thread is to list its real writes, under the [number](Close::number) of the result.
    pub fn note_close(self: &Arc<List>, client: u64) -> Close {
        let number = (self.next_number().0, u32::MAX - 1);
        Close(self.add((client, number.0), None, Keys::any(), number))
    }

    fn add(
        self: &Arc<List>,
        (client, closed): (u64, u64),
        slot: Option<Slot>,
        mut keys: Keys,
        number: Number,
    ) -> Listing {
        let progress = Mutex::default();
        let listed = Arc::new(Listed {
            client,
            closed,
            progress,
        });
        keys.0.retain(|it| slot.is_none() || *it != ANY_KEY);
        let mut writes = lock(&self.writes);
        writes.extend((keys.0.iter()).map(|&key| ((slot, key, number), listed.clone())));
        self.has_writes.store(!writes.is_empty(), SeqCst);
        Listing {
            list: self.clone(),
            slot,
            keys,
            number,
            listed,
        }
    }
}

impl Close {
    pub fn client(&self) -> u64 {
        self.0.listed.client
    }

    /// That of the first command that its client has left.
    pub fn number(&self) -> Number {
        (self.0.number.0, 0)
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        let mut writes = lock(&self.list.writes);
        for &key in &self.keys.0 {
            writes.remove(&(self.slot, key, self.number));
        }
        self.list.has_writes.store(!writes.is_empty(), SeqCst);
        drop(writes);
        let mut progress = lock(&self.listed.progress);
        progress.has_ended = true;
        progress.wake();
    }
}

impl Order {
    pub fn of(list: Arc<List>) -> Order {
        Order {
            list,
            ..Order::default()
        }
    }

    pub(super) fn next_number(&self) -> Number {
        self.list.next_number()
    }

    pub(super) fn advanced_at(&self) -> Option<Instant> {
        *lock(&self.list.advanced_at)
    }

    pub(super) fn note_advance(&self, now: Instant) {
        *lock(&self.list.advanced_at) = Some(now);
    }

    /// Fails with another client's write to one of these keys, with a number below `before`, that must end
    /// first. Those that are ahead on this `link` need not, and it returns when the first of them was sent.
    #[inline]
    pub(super) fn admit(
        self: &Rc<Order>,
        (client, before, closed_before): (u64, Number, u64),
        slot: Option<Slot>,
        keys: &Keys,
        link: Option<&Rc<LinkClock>>,
    ) -> Result<Time, Obstacle> {
        if !self.list.has_writes.load(SeqCst) || Mutant::ProxyOvertakesDeparted.is_on() {
            return Ok(Time::NEVER);
        }
        let (listed, link) = (lock(&self.list.writes), link.map(address_of));
        let at_key = |mut first: Time, (slot, key): (Option<Slot>, u32)| {
            let writes = listed.range((slot, key, (0, 0))..(slot, key, before));
            let others = writes
                .map(|it| it.1)
                .filter(|it| it.client != client && it.closed < closed_before);
            for (count, other) in others.rev().enumerate() {
                match lock(&other.progress).way {
                    Some((way, sent)) if Some(way) == link && count < FOLLOWED_MAX => {
                        first = first.min(sent)
                    }
                    _ => return Err(Obstacle(self.clone(), other.clone())),
                }
            }
            Ok(first)
        };
        let all = [(None, ANY_KEY)];
        if slot.is_some() && !keys.0.contains(&ANY_KEY) {
            let keys = keys.0.iter().map(|&key| (slot, key));
            return keys.chain(all).try_fold(Time::NEVER, at_key);
        }
        let next_key = |&(last_slot, key): &(Option<Slot>, u32)| {
            let (&(next_slot, next, _), _) =
                listed.range((last_slot, key, (u64::MAX, 0))..).next()?;
            (slot.is_none() || next_slot == slot).then_some((next_slot, next))
        };
        let keys = std::iter::successors(Some((slot, ANY_KEY)), next_key);
        keys.chain(all).try_fold(Time::NEVER, at_key)
    }

    /// The writes from this number on need not wait for a client that was last `seen` then. It must come before they
    /// stop waiting.
    pub(super) fn note_passed(&self, number: Number, seen: Time) {
        let mut passed = lock(&self.list.passed);
        if seen > passed_until(&passed, number) {
            (passed.range_mut(number..)).for_each(|it| *it.1 = seen.max(*it.1));
            passed.insert(number, seen);
            if passed.len() > PASSED_MAX {
                passed.pop_first();
            }
            self.list.has_passed.store(true, SeqCst);
        }
    }

    /// The last sign of life of the clients that a write of this number may pass.
    #[inline]
    pub(super) fn passed_until(&self, number: Number) -> Time {
        match self.list.has_passed.load(SeqCst) {
            true => passed_until(&lock(&self.list.passed), number),
            false => Time(0),
        }
    }

    /// Lets the writes go on whose obstacles have moved.
    #[inline]
    pub fn wake(&self) {
        if self.waiters.borrow().is_empty() || self.is_waking.replace(true) {
            return;
        }
        let next = || {
            let woken = lock(&self.woken.waiters).pop_front()?;
            self.waiters.borrow_mut().remove(&woken)
        };
        std::iter::from_fn(next).for_each(|waiter| waiter());
        self.is_waking.set(false);
    }

    /// Does that whenever another thread has moved one. It never returns.
    pub async fn keep_waking(&self) {
        loop {
            self.woken.bell.notified().await;
            self.wake();
        }
    }
}

fn passed_until(passed: &BTreeMap<Number, Time>, number: Number) -> Time {
    let last = passed.last_key_value().filter(|it| *it.0 <= number);
    (last.or_else(|| passed.range(..=number).next_back())).map_or(Time(0), |it| *it.1)
}

fn address_of(link: &Rc<LinkClock>) -> usize {
    Rc::as_ptr(link).addr()
}

impl Progress {
    fn wake(&mut self) {
        for (woken, waiter) in self.waiters.drain(..) {
            lock(&woken.waiters).push_back(waiter);
            woken.bell.notify_one();
        }
    }
}

impl Obstacle {
    /// `then` is called when this write has been sent or has ended, and never from within this call.
    pub fn on_progress(self, then: impl FnOnce() + 'static) {
        let Obstacle(order, listed) = self;
        order.last_waiter.update(|it| it + 1);
        let (waiter, mut progress) = (order.last_waiter.get(), lock(&listed.progress));
        order.waiters.borrow_mut().insert(waiter, Box::new(then));
        progress.waiters.push((order.woken.clone(), waiter));
        // Its thread may have ended it since it was found.
        if progress.has_ended {
            progress.wake();
        }
    }
}

impl Claim {
    pub fn new(number: Number, keys: Keys) -> Claim {
        Claim {
            number,
            keys,
            can_be_followed: true,
            listing: None,
        }
    }

    /// It must not be listed yet.
    pub fn list(&mut self, order: &Order, slot: Option<Slot>, client: u64) {
        self.list_as_of(order, slot, (client, self.number.0));
    }

    /// The same for one that had arrived before its client's close, which has this number.
    pub fn list_as_of(&mut self, order: &Order, slot: Option<Slot>, closed: (u64, u64)) {
        let listing = (order.list).add(closed, slot, self.keys.clone(), self.number);
        self.listing = Some(Box::new((listing, Cell::default())));
    }

    pub fn is_waited_for(&self) -> bool {
        (self.listing.as_ref()).is_some_and(|it| !lock(&it.0.listed.progress).waiters.is_empty())
    }

    #[inline]
    pub fn set_way(&self, way: Option<(&Rc<LinkClock>, Time)>) {
        if let (Some((listing, link)), true) = (self.listing.as_deref(), self.can_be_followed) {
            let mut progress = lock(&listing.listed.progress);
            progress.way = way.map(|(link, sent)| (address_of(link), sent));
            link.set(way.map(|it| it.0.clone()));
            if way.is_some() {
                progress.wake();
            }
        }
    }

    pub fn unlist(&mut self) {
        self.listing = None;
    }
}
