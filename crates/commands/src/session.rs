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
use crate::trades;
use crate::watches::Watched;
use freshness::Freshness;
use scatterback_protocol::machine::ClientId;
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
    /// The client would rather retry than have a request held.
    pub no_hold: bool,
    /// It has sent `CLIENT SHARED ON`, since it carries many clients' requests.
    pub is_shared: bool,
    /// It has sent `CLIENT ORDERED ON`.
    pub is_ordered: bool,
    /// Whether it has greeted as go-redis 9 does. Version 8 sends no greeting.
    pub greets_as_go_redis: Option<bool>,
    /// The version that it gave with that. A node with an older map does not publish for it.
    pub map_version_min: u64,
    /// What it last gave to `CLIENT FENCE`.
    pub fence: Option<Box<Generation>>,
    pub transaction: Option<Arc<Transaction>>,
    pub front: Front,
    pub watched: Watched,
    pub subscribed: Subscribed,
    /// The last request, if the port has yet to answer it.
    pub inquiry: Option<Box<Inquiry>>,
    /// The last that it was told of, if it wants to be told.
    pub last_failover: Option<u32>,
    /// How many requests it has finished.
    pub requests: u64,
    /// That of its last write, on the cluster's clock, if this node is its door.
    pub(crate) last_date: Time,
    pub freshness: Freshness,
    /// The client sends nothing more, and may have gone.
    pub has_hung_up: bool,
    /// Nothing more is run, and the connection ends when its replies are sent.
    pub quitting: bool,
}

/// What the front request has gathered in earlier runs. It is dropped whole when that ends.
#[derive(Default)]
pub struct Front {
    /// When it was first run, if that was in an earlier turn.
    pub began: Option<Time>,
    pub reruns: Reruns,
    /// If it has become a job. So can a request that is blocked, or is a trade.
    pub job: Option<Ticket>,
    /// Dropping it ends the trade.
    pub trade: Option<Arc<trades::Ticket>>,
    /// What it is blocked for.
    pub wait: Option<Box<Wait>>,
    pub stage: Stage,
    pub totals: crate::pubsub::Totals,
}

/// How far a command about the node or the connection has come.
#[derive(Default)]
pub enum Stage {
    #[default]
    Fresh,
    /// It waits out the delay for guessers. If it is right, its connection need not make room for others.
    LoggingIn {
        is_right: bool,
    },
    /// That delay is over.
    LoginIsDue,
    /// It has had an effect. If it is partial, it has left a key which may still hold some of what it was to delete.
    Flushing {
        cursor: u64,
        is_partial: bool,
    },
    Listing(Box<Listing>),
    ChangingFunctions(Box<Pending>),
    AwaitingMap {
        since: Time,
    },
    /// It waits for other nodes to hear of subscriptions. The ticket is that of `CLIENT CATCHUP`.
    Subscribing {
        until: Time,
        ticket: u64,
    },
    /// It waits for the messages that were confirmed before it.
    Unsubscribing(crate::pubsub::Wait),
}

/// What stays the same for as long as a connection is open.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    pub client: ClientId,
    pub addr: Option<Addr>,
    pub opened_at: Time,
}

impl Front {
    pub fn footprint(&self) -> usize {
        match &self.stage {
            Stage::Listing(listing) => listing.footprint(),
            _ => self.wait.as_ref().map_or(0, |it| it.footprint),
        }
    }

    /// Whether its request has had an effect, although it has no reply yet.
    pub fn has_taken_effect(&self) -> bool {
        self.is_flushing() || self.trade.as_ref().is_some_and(|it| it.has_arrived())
    }

    pub fn is_flushing(&self) -> bool {
        matches!(self.stage, Stage::Flushing { .. })
    }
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

    /// Whether it is go-redis, or may be that without its name, which spells all commands in lower case.
    pub fn may_be_go_redis(&self, command: &[u8]) -> bool {
        let is_lower_case = || command.iter().all(u8::is_ascii_lowercase);
        self.is_go_redis()
            || self.library.is_none() && self.greets_as_go_redis.unwrap_or_else(is_lower_case)
    }

    pub fn is_go_redis(&self) -> bool {
        (self.library.as_deref()).is_some_and(|[name, _]| name.starts_with(b"go-redis"))
    }

    /// Ends its watches and subscriptions. They leave the node's tables over the next turns.
    pub fn unregister(&mut self, shared: &mut Shared) {
        self.watched.clear(&mut shared.watches);
        shared.waiters.release(self.origin.client);
        shared.waiters.bells.end_all(self.origin.client);
        shared.pubsub.give_up_count(self.origin.client);
        if !self.subscribed.is_empty() {
            let ended = (self.origin.client, std::mem::take(&mut self.subscribed));
            shared.ended_subscriptions.push(ended);
        }
    }
}
