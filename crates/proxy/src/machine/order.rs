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
//! Where the keys are not known, later writes stop waiting after a while, and only their dates protect them. So those
//! are put after every sign of life of the clients that they pass, whatever the clocks have done.

use super::{Instant, LinkClock};
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_resp::slot::Slot;
use smallvec::{SmallVec, smallvec};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::rc::Rc;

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

/// Where an attempt has gone, and when by that node's clock. A node runs the requests of a link in order.
pub(super) type Way = (Rc<LinkClock>, Time);

/// When a command has arrived, among those of all clients. All that a client has left by hanging up has
/// arrived by then, and is told apart by the second part.
pub(super) type Number = (u64, u32);

/// A write's slot, key and number. Without a slot, it may change any key at all.
type Index = (Option<Slot>, u32, Number);

type Waiter = Box<dyn FnOnce()>;

/// One for all of a proxy's clients.
#[derive(Default)]
pub struct Order {
    arrivals: Cell<u64>,
    listed: RefCell<BTreeMap<Index, Rc<Listed>>>,
    /// On the cluster's clock, the last sign of life of any client up to each of these that has been passed.
    passed: RefCell<BTreeMap<Number, Time>>,
    /// They are called only when no pipeline is in the middle of a change.
    woken: RefCell<VecDeque<Waiter>>,
    is_waking: Cell<bool>,
    /// When a session last took a request from long input that its client had left.
    pub(crate) advanced_at: Cell<Option<Instant>>,
}

/// A write that later ones wait for.
pub struct Listed {
    client: u64,
    /// Where its first attempt is, until that fails.
    way: RefCell<Option<Way>>,
    waiters: RefCell<Vec<Waiter>>,
}

/// What one command may change in one slot. Once it is listed, others wait until it is dropped.
pub(super) struct Claim {
    pub number: Number,
    pub keys: Keys,
    /// One attempt that succeeds is all that it writes in this slot.
    pub can_be_followed: bool,
    listing: Option<(Rc<Order>, Option<Slot>, Rc<Listed>)>,
}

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

impl Order {
    pub(super) fn next_number(&self) -> Number {
        (self.arrivals.replace(self.arrivals.get() + 1), 0)
    }

    /// Fails with another client's write to one of these keys, with a number below `before`, that must end
    /// first. Those that are ahead on this `link` need not, and it returns when the first of them was sent.
    pub(super) fn admit(
        &self,
        (client, before): (u64, Number),
        slot: Option<Slot>,
        keys: &Keys,
        link: Option<&Rc<LinkClock>>,
    ) -> Result<Time, Rc<Listed>> {
        let listed = self.listed.borrow();
        if listed.is_empty() || Mutant::ProxyOvertakesDeparted.is_on() {
            return Ok(Time::NEVER);
        }
        let at_key = |mut first: Time, (slot, key): (Option<Slot>, u32)| {
            let writes = listed.range((slot, key, (0, 0))..(slot, key, before));
            let others = writes.map(|it| it.1).filter(|it| it.client != client);
            for (count, other) in others.rev().enumerate() {
                match (&*other.way.borrow(), link) {
                    (Some((way, sent)), Some(link))
                        if Rc::ptr_eq(way, link) && count < FOLLOWED_MAX =>
                    {
                        first = first.min(*sent)
                    }
                    _ => return Err(other.clone()),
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

    /// The writes from this number on need not wait for a client that was last `seen` then.
    pub(super) fn note_passed(&self, number: Number, seen: Time) {
        if seen > self.passed_until(number) {
            let mut passed = self.passed.borrow_mut();
            (passed.range_mut(number..)).for_each(|it| *it.1 = seen.max(*it.1));
            passed.insert(number, seen);
            if passed.len() > PASSED_MAX {
                passed.pop_first();
            }
        }
    }

    /// The last sign of life of the clients that a write of this number may pass.
    #[inline]
    pub(super) fn passed_until(&self, number: Number) -> Time {
        let passed = self.passed.borrow();
        let last = passed.last_key_value().filter(|it| *it.0 <= number);
        (last.or_else(|| passed.range(..=number).next_back())).map_or(Time(0), |it| *it.1)
    }

    /// Lets the writes go on whose obstacles have moved.
    pub(super) fn wake(&self) {
        if self.woken.borrow().is_empty() || self.is_waking.replace(true) {
            return;
        }
        let next = || self.woken.borrow_mut().pop_front();
        std::iter::from_fn(next).for_each(|waiter| waiter());
        self.is_waking.set(false);
    }
}

impl Listed {
    /// `then` is called when this write has been sent or has ended.
    pub fn on_progress(&self, then: impl FnOnce() + 'static) {
        self.waiters.borrow_mut().push(Box::new(then));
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

    pub fn list(&mut self, order: &Rc<Order>, slot: Option<Slot>, client: u64) {
        let listed = Rc::new(Listed {
            client,
            way: RefCell::default(),
            waiters: RefCell::default(),
        });
        self.unlist();
        let entry = |&key: &u32| ((slot, key, self.number), listed.clone());
        let keys = (self.keys.0.iter()).filter(|&&it| slot.is_none() || it != ANY_KEY);
        order.listed.borrow_mut().extend(keys.map(entry));
        self.listing = Some((order.clone(), slot, listed));
    }

    pub fn is_waited_for(&self) -> bool {
        (self.listing.as_ref()).is_some_and(|it| !it.2.waiters.borrow().is_empty())
    }

    #[inline]
    pub fn set_way(&self, way: Option<(&Rc<LinkClock>, Time)>) {
        if let (Some((order, _, listed)), true) = (&self.listing, self.can_be_followed) {
            listed
                .way
                .replace(way.map(|(link, sent)| (link.clone(), sent)));
            if way.is_some() {
                order.woken.borrow_mut().extend(listed.waiters.take());
            }
        }
    }

    pub fn unlist(&mut self) {
        if let Some((order, slot, listed)) = self.listing.take() {
            for &key in &self.keys.0 {
                order.listed.borrow_mut().remove(&(slot, key, self.number));
            }
            order.woken.borrow_mut().extend(listed.waiters.take());
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.unlist();
    }
}
