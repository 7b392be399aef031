//! Which of this node's clients are subscribed to what.

use super::publication::{Publication, channel_id};
use crate::glob::Budget;
use crate::reply::Reply;
use crate::view::STEP_WORK;
use bytes::Bytes;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::Topic;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What a subscription takes beyond its name.
const OVERHEAD_BYTES: usize = 256;
/// For matching one message against all patterns: a few milliseconds.
pub const MATCHING_WORK_MAX: usize = 8 << 20;

/// The three kinds of subscription, whose names are apart from each other's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    Channel,
    Pattern,
    Shard,
}

/// By scope and name.
#[derive(Default)]
pub struct Subscriptions([BTreeMap<Bytes, BTreeSet<ClientId>>; 3]);

/// One connection's subscriptions.
#[derive(Default)]
pub struct Subscribed {
    names: [BTreeSet<Bytes>; 3],
    bytes: usize,
}

/// A message for one client, by one of its subscriptions.
pub struct Delivery {
    pub client: ClientId,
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
        self.0[scope as usize].keys()
    }

    pub fn subscribers(
        &self,
        scope: Scope,
        name: &[u8],
    ) -> impl ExactSizeIterator<Item = ClientId> {
        let clients = self.0[scope as usize].get(name);
        clients.map(BTreeSet::iter).unwrap_or_default().copied()
    }

    /// How many subscriptions a message is for, and what it cost to find that out.
    pub fn count(&self, publication: &Publication) -> (usize, usize) {
        let mut count = 0;
        let work = self.visit(publication, |_, _, clients| count += clients.len());
        (count, work)
    }

    /// Adds a delivery for each subscription that a message is for, and returns the work done.
    pub(super) fn address(
        &self,
        publication: &Publication,
        deliveries: &mut VecDeque<Delivery>,
    ) -> usize {
        self.visit(publication, |scope, name, clients| {
            deliveries.extend(clients.iter().map(|&client| Delivery {
                client,
                scope,
                name: name.clone(),
                publication: publication.clone(),
            }))
        })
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
        if subscribed.names[scope as usize].insert(name.clone()) {
            subscribed.bytes += name.len() + OVERHEAD_BYTES;
        }
        let clients = self.0[scope as usize].entry(name).or_default();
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
        let by_name = &mut self.0[scope as usize];
        let was_last = by_name
            .get_mut(name)
            .is_some_and(|it| it.remove(&client) && it.is_empty());
        if was_last {
            by_name.remove(name);
        }
        was_last
    }

    /// Patterns are left out once matching has taken too long. Returns the work done.
    fn visit(
        &self,
        publication: &Publication,
        mut visit: impl FnMut(Scope, &Bytes, &BTreeSet<ClientId>),
    ) -> usize {
        let channel = publication.channel();
        let scope = if publication.is_sharded() {
            Scope::Shard
        } else {
            Scope::Channel
        };
        if let Some((name, clients)) = self.0[scope as usize].get_key_value(channel) {
            visit(scope, name, clients);
        }
        let mut budget = Budget::new(MATCHING_WORK_MAX);
        if scope == Scope::Channel {
            for (pattern, clients) in &self.0[Scope::Pattern as usize] {
                if budget.matches(pattern, channel) == Some(true) {
                    visit(Scope::Pattern, pattern, clients);
                }
            }
        }
        STEP_WORK + channel.len() + budget.spent()
    }
}

impl Subscribed {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn len(&self, scope: Scope) -> usize {
        self.names[scope as usize].len()
    }

    pub fn first(&self, scope: Scope) -> Option<Bytes> {
        self.names[scope as usize].first().cloned()
    }

    pub fn contains(&self, scope: Scope, name: &[u8]) -> bool {
        self.names[scope as usize].contains(name)
    }

    /// Drops a name here, and leaves it in the node's table.
    pub fn disown(&mut self, scope: Scope, name: &[u8]) {
        if self.names[scope as usize].remove(name) {
            self.bytes -= name.len() + OVERHEAD_BYTES;
        }
    }

    pub fn footprint(&self) -> usize {
        self.bytes
    }

    /// Confirms a subscription, or its end, with the number that the client now has.
    pub fn confirm(&self, verb: &str, scope: Scope, name: Option<&[u8]>, reply: &mut Reply) {
        reply.push(3);
        reply.bulk([scope.prefix(), verb].concat());
        reply.optional(name);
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

    /// Writes the message, unless the client has unsubscribed since it was addressed.
    pub fn write(&self, subscribed: &Subscribed, reply: &mut Reply) {
        if !subscribed.names[self.scope as usize].contains(&self.name) {
            return;
        }
        reply.push(3 + usize::from(self.scope == Scope::Pattern));
        reply.bulk(["message", "pmessage", "smessage"][self.scope as usize]);
        if self.scope == Scope::Pattern {
            reply.bulk(&self.name);
        }
        reply.bulk(self.publication.channel());
        reply.bulk(self.publication.payload());
    }
}
