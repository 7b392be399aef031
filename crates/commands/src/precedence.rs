//! Keeps later writes from overtaking those of a client that may have gone.
//!
//! A client that has closed its connection may be writing over another, and one that has only ended its
//! input must have its requests run. A node need not tell them apart: both are served rightly if their
//! remaining writes run before any that arrive later. So such a connection makes a *claim*. Claims are
//! numbered, and a write waits for those that were made before it arrived.
//!
//! A claim lapses, or one client could stop all others' writes. The keys that later writes then change are
//! noted, and the claimant may no longer write to those. A client with little input must not suffer that
//! only because it was waiting for another, so it is *urged* on if a later write is for its key.

use scatterback_log::{Kind, Write};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::{Slot, Time};
use siphasher::sip::SipHasher13;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// A claim on all slots lapses after so long.
const CLAIM_MAX: Duration = Duration::from_secs(1);
/// Those that have hung up too wait so much longer, since they cannot send a refused write again.
const LAPSED_MAX: Duration = Duration::from_secs(9);
/// A longer gap between turns counts as only this, since the claimants could not use it.
const GAP_MAX: Duration = Duration::from_millis(100);
/// So many take about 30 MB.
const CHANGED_KEYS_MAX: usize = 1 << 20;

/// Which later writes wait for a claim.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// All do, for a client whose close may be hidden.
    Neglected,
    /// Those to this slot do, for such a client.
    Slot(Slot),
    /// All do.
    HungUp,
    /// All do again, and the client waits for no lapsed claim.
    Urged,
    /// Those of clients that have hung up too.
    Lapsed,
    /// None does.
    Passed,
}

#[derive(Default)]
pub struct Precedence {
    next_number: u64,
    /// Each claim and its number.
    by_client: BTreeMap<ClientId, (Claim, u64)>,
    /// The same, with who made each and when it last changed.
    claims: BTreeMap<(Claim, u64), (ClientId, Duration)>,
    /// The writes that are held, by whether they wait for lapsed claims and by their ranks.
    waiting: BTreeMap<(bool, u64, ClientId), Slot>,
    has_released: bool,
    /// The clients and ranks of the held writes that can be urged on, by their keys' hashes and their claims.
    wanted: BTreeMap<(u64, u64), (ClientId, u64)>,
    /// The same claims and hashes, for forgetting them in order.
    wanted_by_claim: BTreeSet<(u64, u64)>,
    /// The hashes of the keys that were written ahead of a claim, each with the highest rank that did so.
    changed: BTreeMap<u64, u64>,
    highest_changed: u64,
    /// There were too many of those, or a flush, so any key may have been written ahead of the claims below this.
    all_changed_below: u64,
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
    pub fn claim(&mut self, client: ClientId, claim: Claim) -> u64 {
        let number = self.next_number;
        self.next_number += 1;
        self.put(client, claim, number);
        number
    }

    /// Only the client's front request needs to go first. A claim that it has already keeps its number.
    pub fn claim_slot(&mut self, client: ClientId, slot: Slot) {
        match self.by_client.get(&client) {
            Some(&(old, _)) if old == Claim::Slot(slot) => {}
            Some(&(_, number)) => self.put(client, Claim::Slot(slot), number),
            None => drop(self.claim(client, Claim::Slot(slot))),
        }
    }

    fn put(&mut self, client: ClientId, claim: Claim, number: u64) {
        self.release(client);
        self.by_client.insert(client, (claim, number));
        self.claims.insert((claim, number), (client, self.elapsed));
    }

    /// No write waits for the client any more. If it has hung up, it cannot replace what they write.
    pub fn give_way(&mut self, client: ClientId) {
        match self.by_client.get(&client) {
            Some(&(Claim::HungUp | Claim::Urged | Claim::Lapsed, number)) => {
                self.put(client, Claim::Passed, number)
            }
            Some((Claim::Neglected | Claim::Slot(_), _)) => self.release(client),
            Some((Claim::Passed, _)) | None => {}
        }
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
    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// A slot in which a write of this rank has to wait, although it need not in others.
    pub fn claimed_slot(&self, rank: u64) -> Option<Slot> {
        let of_slots = (Claim::Slot(Slot::default()), 0)..(Claim::HungUp, 0);
        self.claims.range(of_slots).find_map(|it| match *it.0 {
            (Claim::Slot(slot), number) if number < rank => Some(slot),
            _ => None,
        })
    }

    #[inline]
    pub fn holds(&self, client: ClientId, slot: Slot, rank: u64) -> bool {
        if self.claims.is_empty() {
            return false;
        }
        let claims = [
            Claim::Neglected,
            Claim::Slot(slot),
            Claim::HungUp,
            Claim::Urged,
        ];
        claims.into_iter().any(|it| self.has(it, 0..rank))
            || self.has(Claim::Lapsed, 0..rank) && self.is_patient(client)
    }

    pub fn is_urged(&self, client: ClientId) -> bool {
        (self.by_client.get(&client)).is_some_and(|it| it.0 == Claim::Urged)
    }

    /// Whether it waits for lapsed claims.
    fn is_patient(&self, client: ClientId) -> bool {
        (self.by_client.get(&client))
            .is_some_and(|it| it.0 >= Claim::HungUp && it.0 != Claim::Urged)
    }

    /// A request is about to make these writes, or was meant to change these keys. Its client is short if
    /// all its input has been read. After this, the request may have to wait although it did not before.
    #[cold]
    pub fn line_up(
        &mut self,
        client: ClientId,
        is_short: bool,
        slot: Slot,
        rank: u64,
        (writes, keys): (&[Write], &[&[u8]]),
    ) {
        let hashes = hashes(writes).chain(keys.iter().map(|key| hash(key)));
        if !self.holds(client, slot, rank) {
            if !self.wanted.is_empty() && self.has(Claim::Lapsed, 0..rank) {
                hashes.for_each(|hash| self.urge(hash, rank));
            }
        } else if is_short && let Some(number) = self.number_of(client) {
            for hash in hashes {
                self.wanted.insert((hash, number), (client, rank));
                self.wanted_by_claim.insert((number, hash));
            }
        }
    }

    /// Those who wait to write this key go first, if a write of that rank would have theirs refused.
    fn urge(&mut self, hash: u64, later_rank: u64) {
        while let Some((&(_, number), &(client, rank))) =
            self.wanted.range((hash, 0)..(hash, later_rank)).next()
        {
            self.wanted.remove(&(hash, number));
            if self.by_client.get(&client) == Some(&(Claim::Lapsed, number)) {
                self.put(client, Claim::Urged, number);
                if let Some(slot) = self.waiting.remove(&(true, rank, client)) {
                    self.add_waiter(client, slot, rank);
                }
            }
        }
    }

    fn lowest(&self, claim: Claim) -> u64 {
        let first = self.claims.range((claim, 0)..(claim, u64::MAX)).next();
        first.map_or(u64::MAX, |it| it.0.1)
    }

    fn has(&self, claim: Claim, numbers: Range<u64>) -> bool {
        let range = (claim, numbers.start)..(claim, numbers.end);
        !numbers.is_empty() && self.claims.range(range).next().is_some()
    }

    /// Whether a write of this rank goes ahead of a client that may still write.
    fn overtakes(&self, rank: u64) -> bool {
        let numbers = self.all_changed_below..rank;
        let claims = [Claim::Urged, Claim::Lapsed, Claim::Passed];
        claims.into_iter().any(|it| self.has(it, numbers.clone()))
    }

    /// These were made with that rank.
    #[inline]
    pub fn note_writes(&mut self, writes: &[Write], rank: u64) {
        if self.has_claims() {
            self.note_hashes(hashes(writes), rank);
        }
    }

    /// A request of that rank was meant to change these, whether or not it had to.
    pub fn note_keys(&mut self, keys: &[&[u8]], rank: u64) {
        self.note_hashes(keys.iter().map(|key| hash(key)), rank);
    }

    /// A request of that rank deletes all keys.
    pub fn note_flush(&mut self, rank: u64) {
        if self.overtakes(rank) {
            self.all_changed_below = rank;
        }
    }

    fn note_hashes(&mut self, hashes: impl Iterator<Item = u64>, rank: u64) {
        if !self.overtakes(rank) {
            return;
        }
        for hash in hashes {
            let highest = self.changed.entry(hash).or_default();
            *highest = rank.max(*highest);
        }
        self.highest_changed = self.highest_changed.max(rank);
        if self.changed.len() > CHANGED_KEYS_MAX {
            self.changed.clear();
            self.all_changed_below = self.highest_changed;
        }
    }

    /// Whether the client's writes could replace any that arrived after it had hung up.
    #[inline]
    pub fn is_overtaken(&self, client: ClientId, writes: &[Write]) -> bool {
        let Some(&(Claim::Urged | Claim::Lapsed | Claim::Passed, number)) =
            self.by_client.get(&client)
        else {
            return false;
        };
        let is_changed = |hash| self.changed.get(&hash).is_some_and(|&rank| rank > number);
        number < self.all_changed_below || hashes(writes).any(is_changed)
    }

    pub fn add_waiter(&mut self, client: ClientId, slot: Slot, rank: u64) {
        // `urge` finds a waiter by its rank, so what the client wanted with an earlier one must go.
        if let Some(number) = self.number_of(client) {
            for &(_, hash) in self.wanted_by_claim.range((number, 0)..=(number, u64::MAX)) {
                if (self.wanted.get(&(hash, number))).is_some_and(|it| it.1 != rank) {
                    self.wanted.remove(&(hash, number));
                }
            }
        }
        self.waiting
            .insert((self.is_patient(client), rank, client), slot);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Ends the claims that have lapsed, and returns when to be called again.
    pub fn advance(&mut self, now: Time) -> Time {
        self.elapsed += (now - std::mem::replace(&mut self.advanced_at, now)).min(GAP_MAX);
        while let Some(&(number, hash)) = self.wanted_by_claim.first()
            && number < self.lowest(Claim::HungUp).min(self.lowest(Claim::Lapsed))
        {
            self.wanted_by_claim.pop_first();
            self.wanted.remove(&(hash, number));
        }
        if self.claims.is_empty() && self.changed.is_empty() {
            return Time::NEVER;
        }
        let mut wake = Time::NEVER;
        for (claim, lasts, next) in [
            (Claim::Neglected, CLAIM_MAX, None),
            (Claim::HungUp, CLAIM_MAX, Some(Claim::Lapsed)),
            (Claim::Urged, CLAIM_MAX, Some(Claim::Passed)),
            (Claim::Lapsed, LAPSED_MAX, Some(Claim::Passed)),
        ] {
            while let Some((&(_, number), &(client, since))) =
                self.claims.range((claim, 0)..(claim, u64::MAX)).next()
            {
                if self.elapsed < since + lasts {
                    wake = now + GAP_MAX;
                    break;
                }
                match next {
                    Some(next) => self.put(client, next, number),
                    None => self.release(client),
                }
            }
        }
        if !self.overtakes(self.highest_changed) {
            self.changed.clear();
        }
        wake
    }

    /// The clients whose writes need wait no longer. Some of them may have gone.
    pub fn take_freed(&mut self) -> BTreeSet<ClientId> {
        if !std::mem::take(&mut self.has_released) {
            return BTreeSet::new();
        }
        // Thousands may be waiting in line, and only the first few need a look.
        let for_all = self
            .lowest(Claim::Neglected)
            .min(self.lowest(Claim::HungUp))
            .min(self.lowest(Claim::Urged));
        let for_patient = for_all.min(self.lowest(Claim::Lapsed));
        let mut freed = BTreeSet::new();
        for (is_patient, rank_max) in [(false, for_all), (true, for_patient)] {
            let range = (is_patient, 0, ClientId(0))..=(is_patient, rank_max, ClientId(usize::MAX));
            let is_free = |(key, slot): &(&(bool, u64, ClientId), &Slot)| {
                !self.has(Claim::Slot(**slot), 0..key.1)
            };
            for key in Vec::from_iter(self.waiting.range(range).filter(is_free).map(|it| *it.0)) {
                self.waiting.remove(&key);
                freed.insert(key.2);
            }
        }
        freed
    }
}

/// Those of the keys that clients see. Two keys with one hash can only cause a needless refusal.
fn hashes(writes: &[Write]) -> impl Iterator<Item = u64> {
    let is_seen = |it: &&Write| {
        matches!(
            it.kind,
            Kind::Tombstone | Kind::String | Kind::Collection | Kind::Root
        )
    };
    (writes.iter().filter(is_seen)).map(|it| hash(it.key))
}

fn hash(key: &[u8]) -> u64 {
    SipHasher13::new().hash(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(key: &[u8]) -> [Write<'_>; 1] {
        [Write::tombstone(key)]
    }

    #[test]
    fn after_too_many_keys_all_count_as_changed_but_only_for_the_claims_that_were_overtaken() {
        let (mut precedence, [first, second]) = (Precedence::default(), [1, 2].map(ClientId));
        precedence.claim(first, Claim::HungUp);
        precedence.give_way(first);
        let rank = precedence.claim(second, Claim::HungUp);
        precedence.give_way(second);
        precedence
            .changed
            .extend((1..CHANGED_KEYS_MAX as u64).map(|it| (it, rank)));
        for (key, is_overtaken) in [(b"a", false), (b"b", true), (b"c", true)] {
            precedence.note_writes(&write(key), rank);
            assert_eq!(precedence.is_overtaken(first, &write(b"k")), is_overtaken);
            assert!(!precedence.is_overtaken(second, &write(key)));
        }
        assert!(precedence.changed.is_empty());
    }
}
