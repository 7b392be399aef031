//! The line of clients that have hung up with requests left. Those run before the writes that arrive later.
//!
//! A client that closes at once has not given up, so its writes must run. But it may be writing again
//! over another connection. Running both in the order of their arrival is right either way.

use scatterback_protocol::Slot;
use scatterback_protocol::machine::ClientId;
use std::collections::{BTreeMap, BTreeSet};

/// No write waits for more than so much of the departed clients' work, which is about 20,000 small
/// requests. The rest of their input then takes turns like any other.
const WORK_MAX: u64 = 64 << 20;

#[derive(Default)]
pub struct Departed {
    places: BTreeMap<ClientId, Place>,
    /// By their numbers, those who can go on, or wait for something that all writes wait for.
    running: BTreeMap<u64, ClientId>,
    /// The slots of those who have had to wait for one. Meanwhile only those slots' writes wait for them.
    held: BTreeSet<(Slot, u64)>,
    next_number: u64,
    /// Each other client's input up to this offset had arrived before that number was given out.
    numbered: BTreeMap<ClientId, (usize, u64)>,
    /// What has ever been done for clients in the line.
    work: u64,
    /// Those whose writes wait for a place in the line, in their own order.
    waiters: BTreeSet<(u64, ClientId)>,
    has_moved: bool,
}

struct Place {
    number: u64,
    slots: Vec<Slot>,
    lapses_at_work: u64,
}

/// What a write has to wait for.
pub enum Ahead {
    Running,
    Held,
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

    pub fn join(&mut self, client: ClientId) {
        let place = Place {
            number: self.next_number,
            slots: Vec::new(),
            lapses_at_work: self.work + WORK_MAX,
        };
        self.next_number += 1;
        self.running.insert(place.number, client);
        self.places.insert(client, place);
    }

    pub fn leave(&mut self, client: ClientId) {
        self.numbered.remove(&client);
        if let Some(place) = self.places.remove(&client) {
            self.running.remove(&place.number);
            for slot in place.slots {
                self.held.remove(&(slot, place.number));
            }
            self.has_moved = true;
        }
    }

    /// The client waits for a slot. `slots_behind` gives those of its further requests, and is asked once.
    pub fn note_hold(
        &mut self,
        client: ClientId,
        slot: Slot,
        slots_behind: impl FnOnce() -> Vec<Slot>,
    ) {
        let Some(place) = self.places.get_mut(&client) else {
            return;
        };
        self.has_moved |= self.running.remove(&place.number).is_some();
        let behind = place.slots.is_empty().then(slots_behind);
        let slots = behind.into_iter().flatten().chain([slot]);
        (place.slots).extend(slots.filter(|&it| self.held.insert((it, place.number))));
    }

    /// The client has had a turn with so much work, and can go on.
    pub fn note_turn(&mut self, client: ClientId, work: usize) {
        let Some(place) = self.places.get(&client) else {
            return;
        };
        self.running.insert(place.number, client);
        self.work += work as u64;
        while let Some((_, &first)) = self.running.first_key_value()
            && self.places[&first].lapses_at_work <= self.work
        {
            self.leave(first);
        }
    }

    /// Whether a write with this number has to wait. Without a slot, it is for all of them.
    #[inline]
    pub fn ahead_of(&self, number: u64, slot: Option<Slot>) -> Option<Ahead> {
        if self.places.is_empty() {
            return None;
        }
        let is_held = match slot {
            Some(slot) => (self.held.range((slot, 0)..(slot, number)).next()).is_some(),
            None => self.held.iter().any(|it| it.1 < number),
        };
        let is_running = self.running.range(..number).next().is_some();
        (is_running.then_some(Ahead::Running)).or(is_held.then_some(Ahead::Held))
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
