//! Which of this node's clients are subscribed to what.

use super::inbox::Verdict;
use super::publication::{Publication, channel_id};
use bytes::Bytes;
use scatterback_keyspace::view::STEP_WORK;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::{Count, Topic};
use scatterback_protocol::{ClusterId, Slot};
use scatterback_resp::glob::Budget;
use scatterback_resp::reply::Reply;
pub use scatterback_spec::messages::Scope;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

/// What a subscription takes beyond its name.
const OVERHEAD_BYTES: usize = 256;
/// For the matching that is done in one go: a few milliseconds.
pub const MATCHING_WORK_MAX: usize = 8 << 20;

#[derive(Default)]
pub struct Subscriptions {
    /// By scope and name.
    by_name: [BTreeMap<Bytes, Subscribers>; 3],
    /// The sharded channels with direct subscribers, so that a new map costs the same whatever their names and number.
    by_slot: BTreeMap<Slot, BTreeSet<Bytes>>,
    /// How many shares each proxy's connection has.
    sharers: BTreeMap<ClientId, usize>,
}

#[derive(Default)]
struct Subscribers {
    direct: BTreeSet<ClientId>,
    shares: BTreeMap<ClientId, Share>,
    /// Only for a sharded channel.
    slot: Option<Slot>,
}

/// A proxy's subscription, which stands for some of its clients. Unlike a direct one, it may be at any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The same at each node where the proxy holds it.
    pub id: u64,
    pub clients: u32,
    /// This is the one node that counts them when it is asked for its own subscribers.
    pub is_first: bool,
}

/// The names whose subscribers have missed a message. There may be a million of those subscribers, so
/// they are not listed.
#[derive(Default)]
pub struct Missed {
    pub(super) names: BTreeSet<(Scope, Bytes)>,
    pub(super) has_all_patterns: bool,
    /// Nobody knows the names.
    pub has_all: bool,
}

/// A message whose subscribers are being looked for, which may take many turns.
pub(super) struct Addressing {
    publication: Publication,
    /// The last pattern that it has been matched against.
    after: Option<Bytes>,
    verdict: Verdict,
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
    /// This node has had it before, so it is only for a proxy. That may have subscribed since, and would otherwise get
    /// it from its other feed, at any time.
    pub is_repeat: bool,
    scope: Scope,
    name: Bytes,
    publication: Publication,
}

impl Missed {
    pub fn is_empty(&self) -> bool {
        !self.has_all && !self.has_all_patterns && self.names.is_empty()
    }
}

impl Subscribers {
    fn all(&self) -> impl Iterator<Item = ClientId> {
        self.direct.iter().chain(self.shares.keys()).copied()
    }

    fn len(&self) -> usize {
        self.direct.len() + self.shares.len()
    }

    /// Adds them to `count`, and returns how many of them are this node's own.
    fn count(&self, count: &mut Count) -> u64 {
        count.direct += self.direct.len() as u64;
        (count.shared).extend(self.shares.values().map(|it| (it.id, it.clients)));
        let first = self.shares.values().filter(|it| it.is_first);
        self.direct.len() as u64 + first.map(|it| u64::from(it.clients)).sum::<u64>()
    }
}

/// What other nodes need to know of such a subscription.
pub(super) fn topic(scope: Scope, name: &[u8]) -> Topic {
    match scope {
        Scope::Channel | Scope::Shard => Topic::Channel(channel_id(name)),
        Scope::Pattern => Topic::Pattern(Bytes::copy_from_slice(name)),
    }
}

impl Subscriptions {
    pub fn names(&self, scope: Scope) -> impl ExactSizeIterator<Item = &Bytes> {
        self.by_name[scope as usize].keys()
    }

    /// Without those that a proxy has only prepared for a client, which may not get a message yet.
    pub fn names_in_use(&self, scope: Scope) -> impl Iterator<Item = &Bytes> {
        let is_in_use =
            |it: &Subscribers| !it.direct.is_empty() || it.shares.values().any(|it| it.clients > 0);
        let names = self.by_name[scope as usize].iter();
        names.filter_map(move |(name, it)| is_in_use(it).then_some(name))
    }

    /// Adds a name's subscribers to `count`, and returns how many of them are this node's own.
    pub fn count(&self, scope: Scope, name: &[u8], count: &mut Count) -> u64 {
        let subscribers = self.by_name[scope as usize].get(name);
        subscribers.map_or(0, |it| it.count(count))
    }

    /// The connections with shares.
    pub fn sharers(&self) -> impl ExactSizeIterator<Item = ClientId> {
        self.sharers.keys().copied()
    }

    /// The slots that have sharded channels with subscribers.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.by_slot.keys().copied()
    }

    /// One of the direct sharded subscriptions in a slot.
    pub fn first_in(&self, slot: Slot) -> Option<(ClientId, Bytes)> {
        let name = self.by_slot.get(&slot)?.first()?;
        let subscribers = self.by_name[Scope::Shard as usize].get(name)?;
        Some((*subscribers.direct.first()?, name.clone()))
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
            let subscribers = self.by_name[scope as usize].get(name).into_iter();
            (subscribers.flat_map(Subscribers::all)).map(move |client| (client, scope, name))
        })
    }

    /// The same as [`Self::count`] for the subscriptions that a message is for, and returns the work too. While there
    /// are patterns left for another call, it leaves the last that it has matched in `after`.
    pub fn count_some(
        &self,
        publication: &Publication,
        after: &mut Option<Bytes>,
        all: &mut Count,
    ) -> (u64, usize) {
        let (channel, scope) = (publication.channel(), publication.scope());
        let (mut count, start) = match after.take() {
            None => (self.count(scope, channel, all), Bound::Unbounded),
            Some(pattern) => (0, Bound::Excluded(pattern)),
        };
        let patterns = self.by_name[Scope::Pattern as usize].range((start, Bound::Unbounded));
        let mut work = STEP_WORK + channel.len();
        for (pattern, subscribers) in patterns.take_while(|_| scope == Scope::Channel) {
            let mut budget = Budget::new(MATCHING_WORK_MAX);
            if budget.matches(pattern, channel) == Some(true) {
                count += subscribers.count(all);
                work += subscribers.shares.len() * STEP_WORK;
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
        let (channel, scope) = (publication.channel(), publication.scope());
        let mut deliver = |scope, name: &Bytes, subscribers: &Subscribers| {
            deliveries.extend(subscribers.all().map(|client| Delivery {
                client,
                is_overtaken: addressing.verdict.is_overtaken,
                is_repeat: addressing.verdict.is_repeat,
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
                    work += subscribers.len() * STEP_WORK;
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

    /// Returns the name, if it had no subscriber before.
    pub(super) fn add(
        &mut self,
        subscribed: &mut Subscribed,
        (client, share): (ClientId, Option<Share>),
        scope: Scope,
        name: &[u8],
    ) -> Option<Bytes> {
        // It may be here already, with another share.
        let was_alone = self.remove(subscribed, client, scope, name);
        let name = Bytes::copy_from_slice(name);
        subscribed.names.get_or_insert_default()[scope as usize].insert(name.clone());
        subscribed.bytes += name.len() + OVERHEAD_BYTES;
        let subscribers = self.by_name[scope as usize]
            .entry(name.clone())
            .or_default();
        if let Some(share) = share {
            subscribers.shares.insert(client, share);
            *self.sharers.entry(client).or_default() += 1;
        } else if subscribers.direct.insert(client) && scope == Scope::Shard {
            let slot = *subscribers.slot.get_or_insert_with(|| Slot::of(&name));
            self.by_slot.entry(slot).or_default().insert(name.clone());
        }
        (subscribers.len() == 1 && !was_alone).then_some(name)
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
        let Some(subscribers) = by_name.get_mut(name) else {
            return false;
        };
        if subscribers.shares.remove(&client).is_some()
            && let Entry::Occupied(mut shares) = self.sharers.entry(client)
        {
            *shares.get_mut() -= 1;
            if *shares.get() == 0 {
                shares.remove();
            }
        }
        if subscribers.direct.remove(&client)
            && let Some(slot) = subscribers.slot.filter(|_| subscribers.direct.is_empty())
            && let Some(names) = self.by_slot.get_mut(&slot)
            && names.remove(name)
            && names.is_empty()
        {
            self.by_slot.remove(&slot);
        }
        subscribers.len() == 0 && by_name.remove(name).is_some()
    }
}

impl Addressing {
    pub(super) fn new(publication: Publication, verdict: Verdict) -> Addressing {
        Addressing {
            publication,
            after: None,
            verdict,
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
    pub fn write_miss(&self, cluster: Option<ClusterId>, reply: &mut Reply) {
        let origin = self.publication.origin().zip(cluster);
        let origin = origin.map(|(it, cluster)| it.to_bytes(cluster));
        (self.scope).write_miss(&self.name, origin.as_ref().map(|it| &it[..]), reply);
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
            match self.publication.origin() {
                Some(origin) => reply.bulk([stamp, origin].map(|it| it.to_bytes(cluster)).concat()),
                None => reply.bulk(stamp.to_bytes(cluster)),
            }
        }
    }
}
