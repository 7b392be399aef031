//! Keeps later writes from overtaking those of a client that may have gone.
//!
//! A client that has closed its connection may be writing over another, and one that has only ended its
//! input must have its requests run. A node need not tell them apart: both are served rightly if their
//! remaining writes run before any that arrive later. So such a connection makes a *claim*. Claims are
//! numbered, and a write waits for those that were made before it arrived.

use scatterback_protocol::machine::ClientId;
use scatterback_protocol::{Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A claim on all slots lapses after so long, or one client could stop all others' writes.
const CLAIM_MAX: Duration = Duration::from_secs(1);
/// A longer gap between turns counts as only this, since the claimants could not use it.
const GAP_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Precedence {
    next_number: u64,
    /// Each claim's slot, which is None for all slots, and its number.
    by_client: BTreeMap<ClientId, (Option<Slot>, u64)>,
    /// The same, with who made each and when.
    claims: BTreeMap<(Option<Slot>, u64), (ClientId, Duration)>,
    /// The writes that are held, with their slots and ranks.
    waiting: BTreeMap<ClientId, (Slot, u64)>,
    has_released: bool,
    /// The time without the node's pauses, and when it was last advanced.
    elapsed: Duration,
    advanced_at: Time,
}

impl Precedence {
    /// The rank of a write that has just arrived. It waits for the claims with lower numbers.
    pub fn next_rank(&self) -> u64 {
        self.next_number
    }

    /// Replaces the client's claim, if it has one, and returns the number of the new one.
    pub fn claim(&mut self, client: ClientId, slot: Option<Slot>) -> u64 {
        let number = self.next_number;
        self.next_number += 1;
        self.put(client, slot, number);
        number
    }

    /// Only the client's front request needs to go first. A claim that it has already keeps its number.
    pub fn claim_slot(&mut self, client: ClientId, slot: Slot) {
        match self.by_client.get(&client) {
            Some(&(old, _)) if old == Some(slot) => {}
            Some(&(_, number)) => self.put(client, Some(slot), number),
            None => drop(self.claim(client, Some(slot))),
        }
    }

    fn put(&mut self, client: ClientId, slot: Option<Slot>, number: u64) {
        self.release(client);
        self.by_client.insert(client, (slot, number));
        self.claims.insert((slot, number), (client, self.elapsed));
    }

    #[inline]
    pub fn number_of(&self, client: ClientId) -> Option<u64> {
        Some(self.by_client.get(&client)?.1)
    }

    #[inline]
    pub fn release(&mut self, client: ClientId) {
        if let Some(claim) = self.by_client.remove(&client) {
            self.claims.remove(&claim);
            self.has_released = true;
        }
    }

    #[inline]
    pub fn holds(&self, slot: Slot, rank: u64) -> bool {
        let is_claimed = |scope| {
            self.claims
                .range((scope, 0)..(scope, rank))
                .next()
                .is_some()
        };
        !self.claims.is_empty() && (is_claimed(None) || is_claimed(Some(slot)))
    }

    pub fn add_waiter(&mut self, client: ClientId, slot: Slot, rank: u64) {
        self.waiting.insert(client, (slot, rank));
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Ends the claims that have lapsed, and returns when to be called again.
    pub fn advance(&mut self, now: Time) -> Time {
        self.elapsed += (now - std::mem::replace(&mut self.advanced_at, now)).min(GAP_MAX);
        while let Some((&(None, _), &(client, made))) = self.claims.first_key_value() {
            if self.elapsed < made + CLAIM_MAX {
                return now + GAP_MAX;
            }
            self.release(client);
        }
        Time::NEVER
    }

    /// The clients whose writes need wait no longer. Some of them may have gone.
    pub fn take_freed(&mut self) -> BTreeSet<ClientId> {
        if !std::mem::take(&mut self.has_released) {
            return BTreeSet::new();
        }
        let is_free = |(_, (slot, rank)): &(&ClientId, &(Slot, u64))| !self.holds(*slot, *rank);
        let freed = BTreeSet::from_iter(self.waiting.iter().filter(is_free).map(|it| *it.0));
        self.waiting.retain(|client, _| !freed.contains(client));
        freed
    }
}
