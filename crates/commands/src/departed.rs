//! The line of clients that have hung up with requests left. Later writes wait for their writes to the same keys
//! (rule: no-late-writes).
//!
//! A client that closes without reading may go on over another connection. If the later write ran first, the
//! earlier one would be left out, or would add to the key out of order.
//!
//! A client that does not finish at once is *scouted*, and *claims* the keys that it is going to write. For what is
//! not known, a write waits only for [`GRACE`]: input that is not scouted yet, a flush, a script's undeclared keys, and
//! the connections that wait to be accepted. If it then passes an older write, that is judged by its date. A stall of
//! the node uses up none of that wait, since a new place is also waited for until the node has had some turns.
//!
//! The line goes by *numbers*, which are times in nanoseconds. So a connection that is accepted late still
//! gets the place of its close.

use crate::outcome::Cause;
use crate::written::{Named, hash};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::{Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// So many take 10 MB. Further input is scouted as earlier writes run.
const CLAIMS_MAX: usize = 1 << 17;

/// The driver needs fewer to read a client that has hung up, even if a port thread had it.
const FIRST_TURNS: u64 = 8;

/// A slot and the hash of a key. None stands for any that is not known.
type Subject = (Option<Slot>, Option<u64>);
const ANY: Subject = (None, None);

#[derive(Default)]
pub struct Departed {
    /// By their numbers.
    places: BTreeMap<u64, Place>,
    by_client: BTreeMap<ClientId, u64>,
    claims: BTreeSet<(Subject, u64)>,
    /// The places that may still claim what is not known, the oldest first.
    recent: VecDeque<(Time, u64)>,
    /// The last of those that have not had their first turns yet, with the turns in which they joined.
    new: VecDeque<(u64, u64)>,
    turn: u64,
    /// The driver's date of the hang-up that it tells next.
    date: Option<(ClientId, Time)>,
    /// Clients that have yet to be accepted may get any number above this.
    told_until: Option<u64>,
    /// Some hang-ups from after this have been noticed, and are about to be told.
    noticed_after: Option<u64>,
    next_number: u64,
    /// Each other client's input up to this offset had arrived before that number was given out.
    numbered: BTreeMap<ClientId, (usize, u64)>,
    /// Those whose writes wait for a place in the line, in their own order.
    waiters: BTreeSet<(u64, ClientId)>,
    has_moved: bool,
}

#[derive(Default)]
struct Place {
    client: ClientId,
    joined_at: Time,
    /// It claims only keys any more.
    has_lapsed: bool,
    /// A write has had to wait for one of its keys.
    is_awaited: bool,
    /// How much of its replies it had taken when it last could not go on, and since when that is so.
    stall: Option<(usize, Time)>,
    /// How far in its stream it has been scouted, unless that is over.
    scouted: Option<usize>,
    /// Where its last write to each ends, and the same in the order of the stream.
    last_writes: BTreeMap<Subject, usize>,
    by_end: BTreeSet<(usize, Subject)>,
}

/// What a later request is going to write.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// Those that it has named.
    Keys(Slot),
    Slot(Slot),
    All,
}

impl Wanted {
    pub fn slot(self) -> Option<Slot> {
        match self {
            Wanted::Keys(slot) | Wanted::Slot(slot) => Some(slot),
            Wanted::All => None,
        }
    }
}

impl Departed {
    /// A request waits for the places with lower numbers than this. It is told where the request ends in its
    /// connection's stream, and where all input so far does.
    #[inline]
    pub fn number(&mut self, client: ClientId, (front_end, end): (usize, usize), now: Time) -> u64 {
        if self.is_empty() {
            return 0;
        }
        if let Some(&number) = self.by_client.get(&client) {
            return number;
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

    pub fn has(&self, client: ClientId) -> bool {
        self.by_client.contains_key(&client)
    }

    /// The client cannot go on until it takes more replies than it has `taken`. Returns since when that is so.
    pub fn note_stall(&mut self, client: ClientId, taken: usize, now: Time) -> Option<Time> {
        let place = self.place_of(client)?;
        place.stall.take_if(|it| it.0 != taken);
        Some(place.stall.get_or_insert((taken, now)).1)
    }

    /// Whether a write has had to wait for one of this client's keys.
    pub fn is_awaited(&self, client: ClientId) -> bool {
        (self.by_client.get(&client)).is_some_and(|it| self.places[it].is_awaited)
    }

    /// Whether the client has been in the line for [`GRACE`].
    pub fn has_lapsed(&self, client: ClientId) -> bool {
        (self.by_client.get(&client)).is_some_and(|it| self.places[it].has_lapsed)
    }

    pub fn set_date(&mut self, client: ClientId, date: Time) {
        self.date = Some((client, date));
    }

    /// The client goes to the end of the line, unless its hang-up has just been given a date.
    pub fn join(&mut self, client: ClientId, now: Time) {
        let date = self.date.take_if(|it| it.0 == client);
        let mut number = date.map_or(self.next_number.max(now.0), |(_, date)| date.0);
        // All closes of one pause have the same date if the kernel gives none.
        while self.places.contains_key(&number) {
            let same = self.places.range(number..number + (1 << 20)).next_back();
            number = same.map_or(number, |it| *it.0) + 1;
        }
        let place = Place {
            client,
            joined_at: now,
            scouted: Some(0),
            ..Place::default()
        };
        self.next_number = self.next_number.max(number + 1);
        self.places.insert(number, place);
        self.by_client.insert(client, number);
        self.recent.push_back((now + GRACE, number));
        self.new.push_back((self.turn, number));
        self.claim_until(client, ANY, usize::MAX);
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
        if let Some(number) = self.by_client.remove(&client) {
            let place = self.places.remove(&number).expect("it has a number");
            for &subject in place.last_writes.keys() {
                self.claims.remove(&(subject, number));
            }
            self.has_moved = true;
        }
    }

    /// The client has run its stream up to `done`.
    pub fn note_turn(&mut self, client: ClientId, done: usize) {
        while let Some(place) = self.place_of(client)
            && let Some(&(_, subject)) = place.by_end.first().filter(|it| it.0 <= done)
        {
            self.release(client, subject);
        }
    }

    /// How far in its stream the client has been scouted, if that is to go on now.
    pub fn scouted(&self, client: ClientId) -> Option<usize> {
        let has_room = self.claims.len() < CLAIMS_MAX + self.places.len();
        (self.places[self.by_client.get(&client)?].scouted).filter(|_| has_room)
    }

    pub fn note_scouted(&mut self, client: ClientId, to: usize) {
        (self.place_of(client).into_iter()).for_each(|it| it.scouted = Some(to));
    }

    /// All of the client's input has been scouted. `is_all_known` unless that may write any key.
    pub fn end_scouting(&mut self, client: ClientId, is_all_known: bool) {
        self.place_of(client)
            .into_iter()
            .for_each(|it| it.scouted = None);
        if is_all_known {
            self.release(client, ANY);
        }
    }

    /// The client has a write that ends at that offset of its stream. Without a key, it may be of any in the slot.
    pub fn claim(&mut self, client: ClientId, slot: Slot, key: Option<&[u8]>, end: usize) {
        self.claim_until(client, (Some(slot), key.map(hash)), end);
    }

    fn claim_until(&mut self, client: ClientId, subject: Subject, end: usize) {
        let Some(place) =
            (self.place_of(client)).filter(|it| subject.1.is_some() || !it.has_lapsed)
        else {
            return;
        };
        let last = place.last_writes.entry(subject).or_default();
        place.by_end.remove(&(*last, subject));
        *last = end.max(*last);
        place.by_end.insert((*last, subject));
        self.claims.insert((subject, self.by_client[&client]));
    }

    fn release(&mut self, client: ClientId, subject: Subject) {
        if let Some(place) = self.place_of(client)
            && let Some(end) = place.last_writes.remove(&subject)
        {
            place.by_end.remove(&(end, subject));
            self.has_moved |= self.claims.remove(&(subject, self.by_client[&client]));
        }
    }

    #[inline]
    pub fn begin_turn(&mut self) {
        self.turn += 1;
        let is_over = |&mut (turn, number): &mut (u64, u64)| {
            turn + FIRST_TURNS <= self.turn || !self.places.contains_key(&number)
        };
        while let Some((_, number)) = self.new.pop_front_if(is_over) {
            self.has_moved |= self.places.contains_key(&number);
        }
    }

    /// The next client for whose unknown keys no write waits any more.
    #[inline]
    pub fn next_lapsed(&mut self, now: Time) -> Option<ClientId> {
        while self.recent.len() > self.new.len() {
            let (_, number) = self.recent.pop_front_if(|it| it.0 <= now)?;
            if let Some(place) = self.places.get_mut(&number) {
                let unknown = place.last_writes.keys().filter(|it| it.1.is_none());
                let (unknown, client) = (Vec::from_iter(unknown.copied()), place.client);
                place.has_lapsed = true;
                unknown.into_iter().for_each(|it| self.release(client, it));
                return Some(client);
            }
        }
        None
    }

    #[inline]
    pub fn next_lapse(&self) -> Time {
        let first = self.recent.front().filter(|_| !self.places.is_empty());
        first.map_or(Time::NEVER, |it| {
            if self.new.is_empty() { it.0 } else { Time(0) }
        })
    }

    pub fn set_noticed_after(&mut self, after: Time) {
        let after = (after != Time::NEVER).then_some(after.0);
        self.has_moved |= std::mem::replace(&mut self.noticed_after, after) != after;
    }

    /// When a write with this number stops waiting for what is not known.
    pub fn patience_ends(&self, number: u64) -> Time {
        (self.places.get(&number)).map_or(Time(number), |it| it.joined_at) + GRACE
    }

    /// What a write with this number has to wait for, if anything.
    #[inline]
    pub fn ahead_of(
        &mut self,
        number: u64,
        (wanted, named): (Wanted, &Named),
        now: Time,
    ) -> Option<Cause> {
        if self.is_empty() {
            return None;
        }
        let first_on = |subject| self.claims.range((subject, 0)..(subject, number)).next();
        let slot = wanted.slot();
        let is_new_ahead = |&(_, it): &(u64, u64)| it < number && self.claims.contains(&(ANY, it));
        let awaits_unknown = match now < self.patience_ends(number) {
            true => {
                self.told_until.is_some_and(|it| it < number)
                    || first_on(ANY).or(first_on((slot, None))).is_some()
            }
            false => self.new.iter().any(is_new_ahead),
        };
        if awaits_unknown || self.noticed_after.is_some_and(|it| it < number) {
            return Some(Cause::Departed);
        }
        let in_slots = self.claims.range(((slot, Some(0)), 0)..);
        let &(subject, ahead) = match wanted {
            Wanted::Keys(_) => named.hashes().find_map(|it| first_on((slot, Some(it)))),
            _ => (in_slots.take_while(|it| slot.is_none() || it.0.0 == slot))
                .find(|it| it.1 < number && (it.0.1.is_some() || now < self.patience_ends(number))),
        }?;
        if subject.1.is_none() {
            return Some(Cause::Departed);
        }
        (self.places.entry(ahead)).and_modify(|it| it.is_awaited = true);
        Some(Cause::Claimed)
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

    fn place_of(&mut self, client: ClientId) -> Option<&mut Place> {
        self.places.get_mut(self.by_client.get(&client)?)
    }

    #[inline]
    fn is_empty(&self) -> bool {
        self.places.is_empty() && self.told_until.is_none()
    }
}
