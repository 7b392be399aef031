//! The elements that are set aside for proxies' blocked clients (rule: waiters-pop-after-a-look).
//!
//! A node cannot see such a client close, so it pops nothing for one that has been waiting. It answers `-LATE`,
//! which is an *offer*. The proxy looks at its client, and sends the request again. Meanwhile as many elements as it
//! asks for count as taken for all other blocking commands, so that each keeps its turn.
//!
//! An offer that is not taken up within [`GRACE`] *lapses*, and its proxy counts as silent until it is heard again.
//! A silent proxy's offers keep elements only from its own waiters, or one element would wake them all.

use crate::claims::TERM;
use crate::written::hash;
use scatterback_datatypes::blocking::Stock;
use scatterback_protocol::Time;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::stamp::GRACE;
use std::collections::{BTreeMap, BTreeSet};

/// Stands for a proxy.
pub type Door = u32;

#[derive(Default)]
pub struct Offers {
    by_client: BTreeMap<ClientId, Offer>,
    /// By the hash of a key and a group, and by the proxy if they have lapsed.
    counts: BTreeMap<(u64, Option<Door>), u64>,
    lapsed: BTreeSet<(Door, ClientId)>,
    by_due: BTreeSet<(Time, ClientId)>,
}

struct Offer {
    key: Vec<u8>,
    source: u64,
    wanted: u64,
    door: Door,
    /// When it was made, or when the first that its silent proxy has missed was.
    since: Time,
    has_lapsed: bool,
    due: Time,
}

impl Offers {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_client.is_empty()
    }

    #[inline]
    pub fn has(&self, client: ClientId) -> bool {
        self.by_client.contains_key(&client)
    }

    /// Whether this is what the client has been offered.
    pub fn is_for(&self, client: ClientId, stock: &Stock) -> bool {
        (self.by_client.get(&client)).is_some_and(|it| it.source == source(stock))
    }

    /// Whether a command can take its fill, and still leave what is set aside.
    pub fn leave_enough(&self, stock: &Stock, door: Option<Door>, now: Time) -> bool {
        let set_aside = self.set_aside(stock, door, now);
        set_aside == 0 || stock.count >= set_aside + wanted(stock)
    }

    /// For a waiter of a proxy, that proxy's lapsed offers count too.
    pub fn set_aside(&self, stock: &Stock, door: Option<Door>, now: Time) -> u64 {
        let count = |door| (self.counts.get(&(source(stock), door)).copied()).unwrap_or(0);
        let silent = door.filter(|&it| self.silent_since(it).is_some_and(|at| now < at + TERM));
        count(None) + silent.map_or(0, |it| count(Some(it)))
    }

    /// Returns the time from which the client's claims count. Those of one silence end together, or the waits for
    /// them would add up.
    pub fn make(&mut self, client: ClientId, door: Door, stock: &Stock, now: Time) -> Time {
        self.end(client);
        let silent_since = self.silent_since(door);
        let offer = Offer {
            key: stock.key.to_vec(),
            source: source(stock),
            wanted: wanted(stock),
            door,
            since: silent_since.unwrap_or(now),
            has_lapsed: silent_since.is_some(),
            due: silent_since.map_or(now + GRACE, |it| it + TERM),
        };
        self.insert(client, offer);
        silent_since.unwrap_or(now)
    }

    /// Returns the key that was offered, if any.
    pub fn end(&mut self, client: ClientId) -> Option<Vec<u8>> {
        self.remove(client).map(|it| it.key)
    }

    /// The proxy has sent a request, so its lapsed offers stand again. Returns the keys of those that are too old.
    pub fn hear(&mut self, door: Door, now: Time) -> Vec<Vec<u8>> {
        let mut ended = Vec::new();
        while let Some(client) = self.first_lapsed(door) {
            let mut offer = self.remove(client).expect("it has lapsed");
            (offer.has_lapsed, offer.due) = (false, now + GRACE);
            match now < offer.since + TERM {
                true => self.insert(client, offer),
                false => ended.push(offer.key),
            }
        }
        ended
    }

    /// The next key that more waiters may now have a share of.
    pub fn next_freed(&mut self, now: Time) -> Option<Vec<u8>> {
        let &(_, client) = self.by_due.first().filter(|it| it.0 <= now)?;
        let mut offer = self.remove(client).expect("it is due");
        let key = offer.key.clone();
        offer.due = match std::mem::replace(&mut offer.has_lapsed, true) {
            false => offer.since + TERM,
            true => Time::NEVER,
        };
        self.insert(client, offer);
        Some(key)
    }

    pub fn next_due(&self) -> Time {
        self.by_due.first().map_or(Time::NEVER, |it| it.0)
    }

    fn first_lapsed(&self, door: Door) -> Option<ClientId> {
        let first = self.lapsed.range((door, ClientId(0))..).next();
        first.filter(|it| it.0 == door).map(|it| it.1)
    }

    fn silent_since(&self, door: Door) -> Option<Time> {
        Some(self.by_client[&self.first_lapsed(door)?].since)
    }

    fn insert(&mut self, client: ClientId, offer: Offer) {
        *self.counts.entry(offer.counter()).or_default() += offer.wanted;
        self.lapsed
            .extend(offer.has_lapsed.then_some((offer.door, client)));
        self.by_due.insert((offer.due, client));
        self.by_client.insert(client, offer);
    }

    fn remove(&mut self, client: ClientId) -> Option<Offer> {
        let offer = self.by_client.remove(&client)?;
        let count = (self.counts.get_mut(&offer.counter())).expect("each is counted");
        *count -= offer.wanted;
        if *count == 0 {
            self.counts.remove(&offer.counter());
        }
        self.lapsed.remove(&(offer.door, client));
        self.by_due.remove(&(offer.due, client));
        Some(offer)
    }
}

impl Offer {
    fn counter(&self) -> (u64, Option<Door>) {
        (self.source, self.has_lapsed.then_some(self.door))
    }
}

fn source(stock: &Stock) -> u64 {
    hash((stock.key, stock.group))
}

/// So that no sum overflows.
fn wanted(stock: &Stock) -> u64 {
    stock.wanted.clamp(1, u32::MAX.into())
}
