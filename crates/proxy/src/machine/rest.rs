//! What a client that has hung up may still write, by input that its session has not yet taken.
//!
//! All of that input has arrived, since the close has. Once it has been looked through, each key is listed until
//! the session has passed its last use. Until then, or if it has a script or a flush, it may write any key. Others
//! wait for that only for the grace.

use super::order::{Claim, Keys, Number, Order};
use foldhash::HashMap;
use scatterback_resp::slot::Slot;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;

/// A key's slot and hash.
type Key = (Slot, u32);

pub(super) struct Rest {
    order: Rc<Order>,
    client: u64,
    /// It follows all the client's own commands, and comes before all that arrive after its close.
    number: Number,
    is_seen: bool,
    /// The claim on all keys, and the last request that may write any.
    unknown: Option<Claim>,
    last_unknown: Option<u64>,
    /// Each with the last request that uses it.
    keys: HashMap<Key, (u64, Claim)>,
    /// In the order of the requests.
    uses: VecDeque<(u64, Key)>,
}

impl Rest {
    pub fn new(order: &Rc<Order>, client: u64, number: Number) -> Rest {
        let mut unknown = Claim::new(number, Keys::any());
        unknown.list(order, None, client);
        Rest {
            order: order.clone(),
            client,
            number,
            is_seen: false,
            unknown: Some(unknown),
            last_unknown: None,
            keys: HashMap::default(),
            uses: VecDeque::new(),
        }
    }

    pub fn is_unseen(&self) -> bool {
        !self.is_seen
    }

    /// Without a slot, the request may write any key.
    pub fn add(&mut self, request: u64, slot: Option<Slot>, keys: &Keys) {
        let Some(slot) = slot else {
            return self.last_unknown = Some(request);
        };
        for (hash, alone) in keys.each() {
            let key = (slot, hash);
            match self.keys.entry(key) {
                Entry::Occupied(mut listed) => listed.get_mut().0 = request,
                Entry::Vacant(free) => {
                    let (_, claim) = free.insert((request, Claim::new(self.number, alone)));
                    claim.list(&self.order, Some(slot), self.client);
                }
            }
            self.uses.pop_back_if(|last| last.1 == key);
            self.uses.push_back((request, key));
        }
    }

    pub fn note_seen(&mut self, passed: u64) {
        self.is_seen = true;
        self.pass(passed);
    }

    /// Others stop waiting for the keys that are not known. If there are any, it calls `before` first.
    pub fn release_unknown(&mut self, before: impl FnOnce()) {
        self.unknown.as_ref().inspect(|_| before());
        self.unknown = None;
    }

    /// The same for the known keys of some slots, if a write waits for one of those.
    pub fn release_slots(&mut self, is_released: impl Fn(Slot) -> bool, before: impl FnOnce()) {
        if (self.keys.iter()).any(|(key, it)| it.1.is_waited_for() && is_released(key.0)) {
            before();
            for (_, key) in self.uses.iter().filter(|it| is_released(it.1.0)) {
                self.keys.remove(key);
            }
        }
    }

    /// The requests before this one have ended, or are in the pipeline.
    pub fn pass(&mut self, request: u64) {
        while let Some((used, key)) = self.uses.pop_front_if(|first| first.0 < request) {
            if self.keys.get(&key).is_some_and(|it| it.0 == used) {
                self.keys.remove(&key);
            }
        }
        if self.is_seen && self.last_unknown < Some(request) {
            self.unknown = None;
        }
    }

    /// About the memory that it takes, here and in the order.
    pub fn bytes(&self) -> usize {
        self.keys.len() * 384 + self.uses.len() * size_of::<(u64, Key)>()
    }
}

impl Drop for Rest {
    /// The waiters go on in the same order in every run.
    fn drop(&mut self) {
        self.pass(u64::MAX);
    }
}
