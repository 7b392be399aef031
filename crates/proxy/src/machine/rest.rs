//! What a client that has hung up may still write, by input that its session has not yet taken.
//!
//! All of that input has arrived, since the close has. It counts as writing everything until it has been
//! looked through, and then each key is listed until the session has passed its last use.

use super::order::{Claim, Keys, Listed, Number, Order, UNDECLARED};
use foldhash::HashMap;
use scatterback_resp::slot::Slot;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;

/// A key's slot and hash. Without a slot, it stands for all keys.
type Key = (Option<Slot>, u32);

pub(super) struct Rest {
    order: Rc<Order>,
    client: u64,
    /// It follows all the client's own commands, and comes before all that arrive after its close.
    number: Number,
    unseen: Option<Claim>,
    /// Each with the last request that uses it.
    keys: HashMap<Key, (u64, Claim)>,
    /// In the order of the requests.
    uses: VecDeque<(u64, Key)>,
}

impl Rest {
    pub fn new(order: &Rc<Order>, client: u64, number: Number) -> Rest {
        let mut unseen = Claim::new((number.0, number.1 - 1), Keys::any());
        unseen.list(order, None, client);
        Rest {
            order: order.clone(),
            client,
            number,
            unseen: Some(unseen),
            keys: HashMap::default(),
            uses: VecDeque::new(),
        }
    }

    pub fn is_unseen(&self) -> bool {
        self.unseen.is_some()
    }

    pub fn add(&mut self, request: u64, slot: Option<Slot>, keys: &Keys) {
        for (hash, alone) in keys.each() {
            let key = (slot, hash);
            match self.keys.entry(key) {
                Entry::Occupied(mut listed) => listed.get_mut().0 = request,
                Entry::Vacant(free) => {
                    let (_, claim) = free.insert((request, Claim::new(self.number, alone)));
                    claim.list(&self.order, slot, self.client);
                }
            }
            self.uses.pop_back_if(|last| last.1 == key);
            self.uses.push_back((request, key));
        }
    }

    /// What writes wait for on the keys that its scripts have not declared.
    pub fn undeclared(&self) -> Option<Rc<Listed>> {
        self.keys.get(&(None, UNDECLARED))?.1.listed()
    }

    /// Lets those go on. False if it has no such claim.
    pub fn release_undeclared(&mut self) -> bool {
        self.keys.remove(&(None, UNDECLARED)).is_some()
    }

    pub fn writes_after(&self, request: u64) -> bool {
        self.uses.back().is_some_and(|last| last.0 > request)
    }

    pub fn note_seen(&mut self) {
        self.unseen = None;
    }

    /// The requests before this one have ended, or are in the pipeline.
    pub fn pass(&mut self, request: u64) {
        while let Some((used, key)) = self.uses.pop_front_if(|first| first.0 < request) {
            if self.keys.get(&key).is_some_and(|it| it.0 == used) {
                self.keys.remove(&key);
            }
        }
    }

    /// About the memory that it takes, here and in the order.
    pub fn bytes(&self) -> usize {
        self.keys.len() * 256 + self.uses.len() * size_of::<(u64, Key)>()
    }

    /// Whether a write waits for it. If `for_all`, only a claim on all keys counts.
    pub fn is_waited_for(&self, for_all: bool) -> bool {
        let keys = self
            .keys
            .iter()
            .filter(|(key, _)| !for_all || key.0.is_none());
        (keys.map(|(_, it)| &it.1).chain(&self.unseen)).any(Claim::is_waited_for)
    }
}

impl Drop for Rest {
    /// The waiters go on in the same order in every run.
    fn drop(&mut self) {
        self.pass(u64::MAX);
    }
}
