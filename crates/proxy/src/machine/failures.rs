//! What a client's failed writes mean for its later ones.
//!
//! A client that has hung up may not see the error, and may send its pipeline again. The failed write would
//! then run after those behind it. So those that share a key with it run only if the client is shown to read
//! its replies (rule: refusals-are-not-overtaken).
//!
//! A write that is in doubt may still be on its way. The client's later ones then count as another writer's,
//! which makes it late (rule: no-late-writes).

use super::order::{Claim, Keys};
use foldhash::{HashMap, HashSet};
use scatterback_client::Error;
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};

#[derive(Default)]
pub(super) struct Failures {
    /// The hashes of the keys of those that have failed since the client hung up.
    unseen: RefCell<HashMap<Slot, HashSet<u32>>>,
    doubts: Cell<u32>,
}

impl Failures {
    pub fn note<'k>(
        &self,
        error: &Error,
        has_hung_up: bool,
        keys: impl Iterator<Item = (Slot, &'k Keys)>,
    ) {
        if let Error::Unknown(_) = error {
            self.doubts.update(|it| it.wrapping_add(1));
        }
        let mut unseen = self.unseen.borrow_mut();
        for (slot, keys) in keys.filter(|_| has_hung_up) {
            unseen
                .entry(slot)
                .or_default()
                .extend(keys.each().map(|it| it.0));
        }
    }

    pub fn bar(&self, slot: Slot, claim: &Claim) -> bool {
        (self.unseen.borrow().get(&slot)).is_some_and(|failed| claim.keys.meet(failed))
    }

    /// The name under which this client writes now. Clients are numbered from the other end of the same bits.
    pub fn writer(&self, client: u64) -> u64 {
        client ^ u64::from(self.doubts.get().reverse_bits())
    }
}
