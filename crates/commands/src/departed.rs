//! The line of clients that have hung up with requests left. Those run before the writes that arrive later.
//!
//! A client that closes at once has not given up, so its writes must run. But it may be writing again
//! over another connection. Running both in the order of their arrival is right either way.
//!
//! At first all later writes wait for such a client. If it takes long, the rest of its input is *scouted*,
//! and then only the slots that it is going to write wait.

use crate::outcome::Cause;
use scatterback_protocol::Slot;
use scatterback_protocol::machine::ClientId;
use std::collections::{BTreeMap, BTreeSet};

/// A client is scouted after so much of the departed clients' work, which is about 20,000 small requests.
const WORK_MAX: u64 = 64 << 20;

#[derive(Default)]
pub struct Departed {
    places: BTreeMap<ClientId, Place>,
    /// The numbers of those that all writes wait for.
    running: BTreeSet<u64>,
    /// The slots that the scouted ones have yet to write.
    claims: BTreeSet<(Slot, u64)>,
    next_number: u64,
    /// Each other client's input up to this offset had arrived before that number was given out.
    numbered: BTreeMap<ClientId, (usize, u64)>,
    /// What has ever been done for clients in the line.
    work: u64,
    /// Those whose writes wait for a place in the line, in their own order.
    waiters: BTreeSet<(u64, ClientId)>,
    has_moved: bool,
}

#[derive(Default)]
struct Place {
    number: u64,
    lapses_at_work: u64,
    /// How far in its stream it has been scouted.
    scouted: usize,
    /// Where its last write to each slot ends, and the same in the order of the stream.
    last_writes: BTreeMap<Slot, usize>,
    by_end: BTreeSet<(usize, Slot)>,
}

impl Departed {
    /// A request waits for the places with lower numbers than this. It is told where the request ends in its
    /// connection's stream, and where all input so far does.
    #[inline]
    pub fn number(&mut self, client: ClientId, (front_end, end): (usize, usize)) -> u64 {
        if self.places.is_empty() {
            return 0;
        }
        if let Some(place) = self.places.get(&client) {
            return place.number;
        }
        let numbered = self.numbered.entry(client).or_default();
        if numbered.0 < front_end {
            *numbered = (end, self.next_number);
        }
        numbered.1
    }

    /// Whether all later writes wait for this client.
    pub fn is_running(&self, client: ClientId) -> bool {
        (self.places.get(&client)).is_some_and(|it| self.running.contains(&it.number))
    }

    pub fn join(&mut self, client: ClientId) {
        let place = Place {
            number: self.next_number,
            lapses_at_work: self.work + WORK_MAX,
            ..Place::default()
        };
        self.next_number += 1;
        self.running.insert(place.number);
        self.places.insert(client, place);
    }

    pub fn leave(&mut self, client: ClientId) {
        self.numbered.remove(&client);
        if let Some(place) = self.places.remove(&client) {
            self.running.remove(&place.number);
            for &slot in place.last_writes.keys() {
                self.claims.remove(&(slot, place.number));
            }
            self.has_moved = true;
        }
    }

    /// The client has had a turn with so much work, and has run its stream up to `done`. Returns whether
    /// it has kept all writes waiting for long enough, unless it is not in the line.
    pub fn note_turn(&mut self, client: ClientId, work: usize, done: usize) -> Option<bool> {
        let place = self.places.get_mut(&client)?;
        while let Some(&(end, slot)) = place.by_end.first()
            && end <= done
        {
            place.by_end.pop_first();
            place.last_writes.remove(&slot);
            self.has_moved |= self.claims.remove(&(slot, place.number));
        }
        if self.running.contains(&place.number) {
            self.work += work as u64;
        }
        Some(place.lapses_at_work <= self.work)
    }

    /// How far in its stream the client has been scouted.
    pub fn scouted(&mut self, client: ClientId) -> Option<&mut usize> {
        Some(&mut self.places.get_mut(&client)?.scouted)
    }

    /// The client has a write to this slot, which ends at that offset of its stream.
    pub fn claim(&mut self, client: ClientId, slot: Slot, end: usize) {
        let Some(place) = self.places.get_mut(&client) else {
            return;
        };
        let last = place.last_writes.entry(slot).or_default();
        place.by_end.remove(&(*last, slot));
        *last = end.max(*last);
        place.by_end.insert((*last, slot));
        self.claims.insert((slot, place.number));
    }

    /// From now on, writes wait only for the client's claims.
    pub fn give_way(&mut self, client: ClientId) {
        let place = self.places.get(&client);
        self.has_moved |= place.is_some_and(|it| self.running.remove(&it.number));
    }

    /// What a write with this number has to wait for, if anything. Without a slot, it is for all of them.
    #[inline]
    pub fn ahead_of(&self, number: u64, slot: Option<Slot>) -> Option<Cause> {
        if self.places.is_empty() {
            return None;
        }
        if self.running.first().is_some_and(|&it| it < number) {
            return Some(Cause::Departed);
        }
        let is_claimed = match slot {
            Some(slot) => (self.claims.range((slot, 0)..(slot, number)).next()).is_some(),
            None => self.claims.iter().any(|it| it.1 < number),
        };
        is_claimed.then_some(Cause::Claimed)
    }

    pub fn add_waiter(&mut self, number: u64, client: ClientId) {
        self.waiters.insert((number, client));
    }

    /// The clients that may have nothing to wait for any more, in order. Some may have been closed.
    pub fn take_waiters(&mut self) -> impl Iterator<Item = ClientId> + use<> {
        let waiters =
            std::mem::take(&mut self.has_moved).then(|| std::mem::take(&mut self.waiters));
        waiters.into_iter().flatten().map(|it| it.1)
    }
}
