//! What commands remember about their connection.

pub mod freshness;
pub mod refusals;

use crate::blocking::Wait;
use crate::families::client::{Generation, Inquiry};
use crate::families::functions::Pending;
use crate::families::listing::Listing;
use crate::families::transactions::Transaction;
use crate::jobs::{Reruns, Ticket};
use crate::pubsub::{Publisher, Subscribed};
use crate::shared::{Config, Shared};
use crate::watches::Watched;
use freshness::Freshness;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::trade::TradeId;
use scatterback_protocol::{Addr, Time};
use scatterback_spec::Command;
use scatterback_spec::Role;
use std::sync::Arc;

#[derive(Default)]
pub struct Session {
    pub id: u64,
    pub origin: Origin,
    pub(crate) name: Option<Box<Box<[u8]>>>,
    /// The name and the version of the client's library.
    pub library: Option<Box<[Box<[u8]>; 2]>>,
    /// A thin pointer, to keep idle connections small.
    pub(crate) user: Option<Box<Box<[u8]>>>,
    /// When it was answered, and what it ran. Before the first, when the connection was opened.
    pub last_request: (Time, Option<&'static Command>),
    /// None until it has authenticated. Until then it is an unauthenticated client.
    pub role: Option<Role>,
    pub requests_as_unauthenticated: u8,
    pub was_seen_as_unauthenticated: bool,
    pub login_wait: crate::guesses::LoginWait,
    /// The client would rather retry than have a request held.
    pub no_hold: bool,
    /// It has sent `CLIENT SHARED ON`, since it carries many clients' requests.
    pub is_shared: bool,
    /// It has sent `CLIENT ORDERED ON`.
    pub is_ordered: bool,
    /// It has spelt `hello` so, and its `auth` too, as go-redis does.
    pub has_greeted_in_lower_case: bool,
    /// The version that it gave with that. A node with an older map does not publish for it.
    pub map_version_min: u64,
    /// What it last gave to `CLIENT FENCE`.
    pub fence: Option<Box<Generation>>,
    pub transaction: Option<Arc<Transaction>>,
    /// If the front request has become a job.
    pub job: Option<Ticket>,
    pub reruns: Reruns,
    /// Dropping it ends the trade that the front request has begun.
    pub trade: Option<Arc<TradeId>>,
    pub watched: Watched,
    pub subscribed: Subscribed,
    /// Its request is waiting for other nodes to know of a subscription.
    pub subscribing: Option<Box<Subscribing>>,
    /// The last request, if the port has yet to answer it.
    pub inquiry: Option<Box<Inquiry>>,
    /// How far an unfinished `FLUSHALL` has come.
    pub flush_cursor: Option<Box<u64>>,
    /// That has left a key which may still hold some of what it was to delete.
    pub is_flush_partial: bool,
    pub listing: Option<Box<Listing>>,
    pub function_change: Option<Box<Pending>>,
    /// Since when `CLUSTER NEXTMAP` has been waiting.
    pub awaits_map_since: Option<Box<Time>>,
    /// The last that it was told of, if it wants to be told.
    pub last_failover: Option<u32>,
    /// How many requests it has finished.
    pub requests: u64,
    /// When the front request was first run, if that was in an earlier turn.
    pub began: Option<Time>,
    /// That of its last write, on the cluster's clock, if this node is its door.
    pub(crate) last_date: Time,
    pub freshness: Freshness,
    /// What the front request is blocked for.
    pub wait: Option<Box<Wait>>,
    /// The client sends nothing more, and may have gone.
    pub has_hung_up: bool,
    /// Nothing more is run, and the connection ends when its replies are sent.
    pub quitting: bool,
}

/// What stays the same for as long as a connection is open.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    pub client: ClientId,
    pub addr: Option<Addr>,
    pub opened_at: Time,
}

impl Session {
    pub fn publisher(&self) -> Publisher {
        Publisher {
            client: self.origin.client,
            is_ordered: self.is_ordered,
        }
    }

    pub fn new(id: u64, origin: Origin, config: &Config) -> Session {
        Session {
            id,
            last_request: (origin.opened_at, None),
            origin,
            role: config.users.is_empty().then_some(Role::Admin),
            ..Session::default()
        }
    }

    /// What `CLIENT SETNAME` has given, or nothing.
    pub fn name(&self) -> &[u8] {
        self.name.as_deref().map_or(&[], |name| name)
    }

    /// The name with which it has logged in, or nothing.
    pub fn user(&self) -> &[u8] {
        self.user.as_deref().map_or(&[], |name| name)
    }

    /// Whether it is go-redis, or may be that with `DisableIdentity`.
    pub fn may_be_go_redis(&self) -> bool {
        self.is_go_redis() || self.library.is_none() && self.has_greeted_in_lower_case
    }

    pub fn is_go_redis(&self) -> bool {
        (self.library.as_deref()).is_some_and(|[name, _]| name.starts_with(b"go-redis"))
    }

    /// Ends its watches and subscriptions. They leave the node's tables over the next turns.
    pub fn unregister(&mut self, shared: &mut Shared) {
        self.watched.clear(&mut shared.watches);
        shared.waiters.release(self.origin.client);
        if !self.subscribed.is_empty() {
            let ended = (self.origin.client, std::mem::take(&mut self.subscribed));
            shared.ended_subscriptions.push(ended);
        }
    }
}

/// A request that waits for other nodes to hear of subscriptions.
pub struct Subscribing {
    pub until: Time,
    /// Of `CLIENT CATCHUP`.
    pub ticket: u64,
}
