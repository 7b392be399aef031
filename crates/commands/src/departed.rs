//! The line of clients that have hung up with requests left. Those run before the writes that arrive later.
//!
//! A client that closes at once has not given up, so its writes must run. But it may be writing again
//! over another connection. Running both in the order of their arrival is right either way.
//!
//! At first all later writes wait for such a client. If it takes long, the rest of its input is *scouted*,
//! and then only the slots that it is going to write wait. No write ever passes it.
//!
//! The line goes by *numbers*, which are times in nanoseconds. So a connection that is accepted late still
//! gets the place of its close.

use crate::outcome::Cause;
use scatterback_protocol::late::GRACE;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::{Slot, Time};
use std::collections::{BTreeMap, BTreeSet};

/// A client is scouted after so much of the departed clients' work, which is about 20,000 small requests.
const WORK_MAX: u64 = 64 << 20;

#[derive(Default)]
pub struct Departed {
    places: BTreeMap<ClientId, Place>,
    /// Their numbers, and whether a write has waited for each.
    are_awaited: BTreeMap<u64, bool>,
    /// The driver's date of the hang-up that it tells next.
    date: Option<(ClientId, Time)>,
    /// Clients that have yet to be accepted may get any number above this.
    told_until: Option<u64>,
    /// The numbers of those that all writes wait for.
    running: BTreeSet<u64>,
    /// The slots that the scouted ones have yet to write. None stands for all.
    claims: BTreeSet<(Option<Slot>, u64)>,
    next_number: u64,
    /// Each other client's input up to this offset had arrived before that number was given out.
    numbered: BTreeMap<ClientId, (usize, u64)>,
    /// What has ever been done for clients in the line.
    work: u64,
    /// Those whose writes wait for a place in the line, in their own order.
    waiters: BTreeSet<(u64, ClientId)>,
    has_moved: bool,
    /// The client whose close is being looked for although memory is short, and when it last asked.
    searched: Option<(ClientId, Time)>,
}

#[derive(Default)]
struct Place {
    number: u64,
    lapses_at_work: u64,
    /// How much of its replies it had taken when it last could not go on, and since when that is so.
    stall: Option<(usize, Time)>,
    /// How far in its stream it has been scouted.
    scouted: usize,
    /// Where its last write to each slot ends, and the same in the order of the stream.
    last_writes: BTreeMap<Option<Slot>, usize>,
    by_end: BTreeSet<(usize, Option<Slot>)>,
}

impl Departed {
    /// A request waits for the places with lower numbers than this. It is told where the request ends in its
    /// connection's stream, and where all input so far does.
    #[inline]
    pub fn number(&mut self, client: ClientId, (front_end, end): (usize, usize), now: Time) -> u64 {
        if self.is_empty() {
            return 0;
        }
        if let Some(place) = self.places.get(&client) {
            return place.number;
        }
        let numbered = self.numbered.entry(client).or_default();
        if numbered.0 < front_end {
            self.next_number = self.next_number.max(now.0);
            *numbered = (end, self.next_number);
        }
        numbered.1
    }

    /// The same for a write that has just come from another node.
    pub fn number_at(&mut self, now: Time) -> u64 {
        self.next_number = self.next_number.max(now.0);
        self.next_number
    }

    /// Whether all later writes wait for this client.
    pub fn is_running(&self, client: ClientId) -> bool {
        (self.places.get(&client)).is_some_and(|it| self.running.contains(&it.number))
    }

    /// The client cannot go on until it takes more replies than it has `taken`. Returns since when that is
    /// so, if a write has had to wait for it.
    pub fn note_stall(&mut self, client: ClientId, taken: usize, now: Time) -> Option<Time> {
        let place = self.places.get_mut(&client)?;
        place.stall.take_if(|it| it.0 != taken);
        let since = place.stall.get_or_insert((taken, now)).1;
        self.are_awaited[&place.number].then_some(since)
    }

    /// Whether a write has had to wait for this client.
    pub fn is_awaited(&self, client: ClientId) -> bool {
        (self.places.get(&client)).is_some_and(|it| self.are_awaited[&it.number])
    }

    /// Whether this client's input may be searched for its close while memory is short.
    /// It keeps its turn for as long as it keeps asking.
    pub fn may_search(&mut self, client: ClientId, now: Time) -> bool {
        (self.searched).take_if(|it| it.0 == client || it.1 + GRACE < now);
        self.searched.get_or_insert((client, now)).0 == client
    }

    pub fn set_date(&mut self, client: ClientId, date: Time) {
        self.date = Some((client, date));
    }

    /// The client goes to the end of the line, unless its hang-up has just been given a date.
    pub fn join(&mut self, client: ClientId, now: Time) {
        let date = self.date.take_if(|it| it.0 == client);
        let mut number = date.map_or(self.next_number.max(now.0), |(_, date)| date.0);
        while self.are_awaited.contains_key(&number) {
            number += 1;
        }
        let place = Place {
            number,
            lapses_at_work: self.work + WORK_MAX,
            ..Place::default()
        };
        self.next_number = self.next_number.max(number + 1);
        self.are_awaited.insert(number, false);
        self.running.insert(number);
        self.places.insert(client, place);
    }

    /// Hang-ups after this time may have yet to be told.
    #[inline]
    pub fn set_told_until(&mut self, until: Time) {
        let until = (until != Time::NEVER).then_some(until.0);
        self.has_moved |= std::mem::replace(&mut self.told_until, until) != until;
    }

    /// Whether [`Self::take_waiters`] may have any.
    #[inline]
    pub fn has_moved(&self) -> bool {
        self.has_moved
    }

    pub fn leave(&mut self, client: ClientId) {
        self.numbered.remove(&client);
        self.date.take_if(|it| it.0 == client);
        if let Some(place) = self.places.remove(&client) {
            self.running.remove(&place.number);
            self.are_awaited.remove(&place.number);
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

    /// The client has a write to this slot, or to any, which ends at that offset of its stream.
    pub fn claim(&mut self, client: ClientId, slot: Option<Slot>, end: usize) {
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
    pub fn ahead_of(&mut self, number: u64, slot: Option<Slot>) -> Option<Cause> {
        if self.is_empty() {
            return None;
        }
        if self.told_until.is_some_and(|it| it < number) {
            return Some(Cause::Departed);
        }
        let claim_on = |slot| Some(self.claims.range((slot, 0)..(slot, number)).next()?.1);
        let running = self.running.range(..number).next().copied();
        let (ahead, cause) = match (running.or_else(|| claim_on(None)), slot) {
            (Some(ahead), _) => (ahead, Cause::Departed),
            (None, Some(_)) => (claim_on(slot)?, Cause::Claimed),
            (None, None) => (
                self.claims.iter().find(|it| it.1 < number)?.1,
                Cause::Claimed,
            ),
        };
        self.are_awaited.insert(ahead, true);
        Some(cause)
    }

    pub fn add_waiter(&mut self, number: u64, client: ClientId) {
        self.waiters.insert((number, client));
    }

    /// The clients that may have nothing to wait for any more, in order. Some may have been closed.
    pub fn take_waiters(&mut self) -> impl Iterator<Item = ClientId> + use<> {
        let waiters = std::mem::take(&mut self.has_moved).then(|| {
            let first_untold = self.told_until.map_or(u64::MAX, |it| it + 1);
            let rest = self.waiters.split_off(&(first_untold, ClientId(0)));
            std::mem::replace(&mut self.waiters, rest)
        });
        waiters.into_iter().flatten().map(|it| it.1)
    }

    #[inline]
    fn is_empty(&self) -> bool {
        self.places.is_empty() && self.told_until.is_none()
    }
}
