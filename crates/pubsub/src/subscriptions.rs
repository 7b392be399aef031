//! Which of this node's clients are subscribed to what.

use super::publication::{Publication, channel_id};
use bytes::Bytes;
use scatterback_keyspace::glob::Budget;
use scatterback_keyspace::view::STEP_WORK;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::Topic;
use scatterback_protocol::{ClusterId, Slot};
use scatterback_resp::reply::Reply;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

/// What a subscription takes beyond its name.
const OVERHEAD_BYTES: usize = 256;
/// For the matching that is done in one go: a few milliseconds.
pub const MATCHING_WORK_MAX: usize = 8 << 20;

/// The three kinds of subscription, whose names are apart from each other's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Channel,
    Pattern,
    Shard,
}

#[derive(Default)]
pub struct Subscriptions {
    /// By scope and name.
    by_name: [BTreeMap<Bytes, Subscribers>; 3],
    /// The sharded channels, so that a new map costs the same whatever their names and number.
    by_slot: BTreeMap<Slot, BTreeSet<Bytes>>,
}

struct Subscribers {
    clients: BTreeSet<ClientId>,
    /// Only for a sharded channel.
    slot: Option<Slot>,
}

/// The names whose subscribers have missed a message. There may be a million of those subscribers, so
/// they are not listed.
#[derive(Default)]
pub struct Missed {
    pub(super) names: BTreeSet<(Scope, Bytes)>,
    pub(super) has_all_patterns: bool,
}

/// A message whose subscribers are being looked for, which may take many turns.
pub(super) struct Addressing {
    publication: Publication,
    /// The last pattern that it has been matched against.
    after: Option<Bytes>,
    is_overtaken: bool,
}

/// One connection's subscriptions.
#[derive(Default)]
pub struct Subscribed {
    /// Most connections never need it.
    names: Option<Box<[BTreeSet<Bytes>; 3]>>,
    bytes: usize,
}

/// A message for one client, by one of its subscriptions.
pub struct Delivery {
    pub client: ClientId,
    /// A later message may have been delivered already.
    is_overtaken: bool,
    scope: Scope,
    name: Bytes,
    publication: Publication,
}

impl Scope {
    pub const ALL: [Scope; 3] = [Scope::Channel, Scope::Pattern, Scope::Shard];

    /// What the names of its commands and messages begin with.
    pub fn prefix(self) -> &'static str {
        ["", "p", "s"][self as usize]
    }

    fn of(publication: &Publication) -> Scope {
        match publication.is_sharded() {
            true => Scope::Shard,
            false => Scope::Channel,
        }
    }

    /// What other nodes need to know of such a subscription.
    pub(super) fn topic(self, name: &[u8]) -> Option<Topic> {
        match self {
            Scope::Channel => Some(Topic::Channel(channel_id(name))),
            Scope::Pattern => Some(Topic::Pattern(Bytes::copy_from_slice(name))),
            Scope::Shard => None,
        }
    }
}

impl Subscriptions {
    pub fn names(&self, scope: Scope) -> impl ExactSizeIterator<Item = &Bytes> {
        self.by_name[scope as usize].keys()
    }

    pub fn subscribers(
        &self,
        scope: Scope,
        name: &[u8],
    ) -> impl ExactSizeIterator<Item = ClientId> {
        let clients = self.by_name[scope as usize].get(name).map(|it| &it.clients);
        clients.map(BTreeSet::iter).unwrap_or_default().copied()
    }

    /// The slots that have sharded channels with subscribers.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.by_slot.keys().copied()
    }

    /// One of the sharded subscriptions in a slot.
    pub fn first_in(&self, slot: Slot) -> Option<(ClientId, Bytes)> {
        let name = self.by_slot.get(&slot)?.first()?;
        Some((self.subscribers(Scope::Shard, name).next()?, name.clone()))
    }

    /// Every subscription to these names.
    pub fn to<'a>(
        &'a self,
        missed: &'a Missed,
    ) -> impl Iterator<Item = (ClientId, Scope, &'a Bytes)> {
        let patterns = (self.names(Scope::Pattern)).take_while(|_| missed.has_all_patterns);
        let names = missed.names.iter().map(|(scope, name)| (*scope, name));
        let names = names.chain(patterns.map(|name| (Scope::Pattern, name)));
        names.flat_map(|(scope, name)| {
            (self.subscribers(scope, name)).map(move |client| (client, scope, name))
        })
    }

    /// Counts the subscriptions that a message is for, and returns the work too. While there are patterns left
    /// for another call, it leaves the last that it has matched in `after`.
    pub fn count_some(
        &self,
        publication: &Publication,
        after: &mut Option<Bytes>,
    ) -> (usize, usize) {
        let (channel, scope) = (publication.channel(), Scope::of(publication));
        let (mut count, start) = match after.take() {
            None => (self.subscribers(scope, channel).len(), Bound::Unbounded),
            Some(pattern) => (0, Bound::Excluded(pattern)),
        };
        let patterns = self.by_name[Scope::Pattern as usize].range((start, Bound::Unbounded));
        let mut work = STEP_WORK + channel.len();
        for (pattern, subscribers) in patterns.take_while(|_| scope == Scope::Channel) {
            let mut budget = Budget::new(MATCHING_WORK_MAX);
            if budget.matches(pattern, channel) == Some(true) {
                count += subscribers.clients.len();
            }
            work += budget.spent();
            if work > MATCHING_WORK_MAX {
                *after = Some(pattern.clone());
                break;
            }
        }
        (count, work)
    }

    /// Adds a delivery for each subscription that a message is for, as far as `work_left` allows.
    /// Returns the message if there are patterns left. A pattern that alone takes too long is added
    /// to `missed`.
    pub(super) fn address(
        &self,
        mut addressing: Addressing,
        work_left: &mut usize,
        deliveries: &mut VecDeque<Delivery>,
        missed: &mut Missed,
    ) -> Option<Addressing> {
        let publication = &addressing.publication;
        let (channel, scope) = (publication.channel(), Scope::of(publication));
        let mut deliver = |scope, name: &Bytes, subscribers: &Subscribers| {
            deliveries.extend(subscribers.clients.iter().map(|&client| Delivery {
                client,
                is_overtaken: addressing.is_overtaken,
                scope,
                name: name.clone(),
                publication: publication.clone(),
            }))
        };
        *work_left = work_left.saturating_sub(STEP_WORK + channel.len());
        if addressing.after.is_none()
            && let Some((name, subscribers)) = self.by_name[scope as usize].get_key_value(channel)
        {
            deliver(scope, name, subscribers);
        }
        if scope == Scope::Shard {
            return None;
        }
        let start = (addressing.after.as_deref()).map_or(Bound::Unbounded, Bound::Excluded);
        let patterns = &self.by_name[Scope::Pattern as usize];
        for (pattern, subscribers) in patterns.range::<[u8], _>((start, Bound::Unbounded)) {
            let mut budget = Budget::new(MATCHING_WORK_MAX);
            let mut work = 0;
            match budget.matches(pattern, channel) {
                Some(true) => {
                    deliver(Scope::Pattern, pattern, subscribers);
                    work += subscribers.clients.len() * STEP_WORK;
                }
                Some(false) => {}
                None => drop(missed.names.insert((Scope::Pattern, pattern.clone()))),
            }
            *work_left = work_left.saturating_sub(work + budget.spent());
            if *work_left == 0 {
                addressing.after = Some(pattern.clone());
                return Some(addressing);
            }
        }
        None
    }

    /// Returns whether the name had no subscriber before.
    pub(super) fn add(
        &mut self,
        subscribed: &mut Subscribed,
        client: ClientId,
        scope: Scope,
        name: &[u8],
    ) -> bool {
        let name = Bytes::copy_from_slice(name);
        if subscribed.names.get_or_insert_default()[scope as usize].insert(name.clone()) {
            subscribed.bytes += name.len() + OVERHEAD_BYTES;
        }
        let entry = self.by_name[scope as usize].entry(name);
        let Subscribers { clients, .. } = entry.or_insert_with_key(|name| {
            let slot = (scope == Scope::Shard).then(|| Slot::of(name));
            if let Some(slot) = slot {
                self.by_slot.entry(slot).or_default().insert(name.clone());
            }
            let clients = BTreeSet::new();
            Subscribers { clients, slot }
        });
        clients.insert(client) && clients.len() == 1
    }

    /// Returns whether this was the name's last subscriber.
    pub(super) fn remove(
        &mut self,
        subscribed: &mut Subscribed,
        client: ClientId,
        scope: Scope,
        name: &[u8],
    ) -> bool {
        subscribed.disown(scope, name);
        let by_name = &mut self.by_name[scope as usize];
        let was_last = by_name
            .get_mut(name)
            .is_some_and(|it| it.clients.remove(&client) && it.clients.is_empty());
        if was_last
            && let Some(slot) = by_name.remove(name).and_then(|it| it.slot)
            && let Some(names) = self.by_slot.get_mut(&slot)
            && names.remove(name)
            && names.is_empty()
        {
            self.by_slot.remove(&slot);
        }
        was_last
    }
}

impl Addressing {
    pub(super) fn new(publication: Publication, is_overtaken: bool) -> Addressing {
        Addressing {
            publication,
            after: None,
            is_overtaken,
        }
    }
}

impl Subscribed {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn len(&self, scope: Scope) -> usize {
        self.of(scope).map_or(0, BTreeSet::len)
    }

    pub fn first(&self, scope: Scope) -> Option<Bytes> {
        self.of(scope)?.first().cloned()
    }

    pub fn contains(&self, scope: Scope, name: &[u8]) -> bool {
        self.of(scope).is_some_and(|it| it.contains(name))
    }

    fn of(&self, scope: Scope) -> Option<&BTreeSet<Bytes>> {
        Some(&self.names.as_ref()?[scope as usize])
    }

    /// Drops a name here, and leaves it in the node's table.
    pub fn disown(&mut self, scope: Scope, name: &[u8]) {
        if (self.names.as_mut()).is_some_and(|it| it[scope as usize].remove(name)) {
            self.bytes -= name.len() + OVERHEAD_BYTES;
        }
    }

    pub fn footprint(&self) -> usize {
        self.bytes
    }

    /// Confirms a subscription, or its end, with the number that the client now has.
    pub fn confirm(&self, verb: &str, scope: Scope, name: Option<&[u8]>, reply: &mut Reply) {
        reply.push(3);
        // It has taken effect, so it cannot be refused. The limits on subscriptions bound it.
        reply.unlimited_bulk([scope.prefix(), verb].concat().as_bytes());
        match name {
            Some(name) => reply.unlimited_bulk(name),
            None => reply.null(),
        }
        reply.integer(match scope {
            Scope::Shard => self.len(Scope::Shard),
            _ => self.len(Scope::Channel) + self.len(Scope::Pattern),
        });
    }
}

impl Delivery {
    pub fn work(&self) -> usize {
        4 * STEP_WORK + self.name.len() + self.publication.footprint()
    }

    /// Whether the client would get it out of order.
    pub fn is_too_late(&self, subscribed: &Subscribed) -> bool {
        self.is_overtaken && subscribed.contains(self.scope, &self.name)
    }

    /// Names the subscription that has missed the message.
    pub fn write_miss(&self, reply: &mut Reply) {
        reply.push(2);
        reply.bulk([self.scope.prefix(), "missed"].concat());
        reply.bulk(&self.name);
    }

    /// Writes the message, unless the client has unsubscribed since it was addressed.
    pub fn write(&self, subscribed: &Subscribed, stamp_for: Option<ClusterId>, reply: &mut Reply) {
        if !subscribed.contains(self.scope, &self.name) {
            return;
        }
        let stamp = self.publication.stamp.zip(stamp_for);
        reply.push(3 + usize::from(self.scope == Scope::Pattern) + usize::from(stamp.is_some()));
        reply.bulk(["message", "pmessage", "smessage"][self.scope as usize]);
        if self.scope == Scope::Pattern {
            reply.bulk(&self.name);
        }
        reply.bulk(self.publication.channel());
        reply.bulk(self.publication.payload());
        if let Some((stamp, cluster)) = stamp {
            reply.bulk(stamp.to_bytes(cluster));
        }
    }
}
