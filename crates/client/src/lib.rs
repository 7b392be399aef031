//! An async client for Scatterback, made for the seconds after a crash.
//!
//! ```no_run
//! use scatterback_client::{Client, Command, Options};
//!
//! # async fn example() -> Result<(), scatterback_client::Error> {
//! let client = Client::connect(&["127.0.0.1:7000".parse().unwrap()], Options::default()).await?;
//! client.set("{ada}session", "token").await?;
//! let coins = client.incr_by("{ada}coins", 100).await?;
//! client
//!     .transaction(&[
//!         Command::write("DECRBY", "{ada}coins").arg("30"),
//!         Command::write("HINCRBY", "{ada}items").arg("sword").arg("1"),
//!     ])
//!     .await?;
//! # Ok(()) }
//! ```
//!
//! # What it promises
//!
//! - **It follows a failover within 50 ms of the new map.** While any request is refused or
//!   overdue, it reads the map every 10 ms, and a new owner wakes the requests that wait for it.
//! - **It leaves a silent node by itself.** An overdue request goes to its slot's new owner,
//!   without waiting for the old connection to fail.
//! - **One recovering slot never delays another.** It asks nodes to refuse a request for a key that
//!   is not back yet, where they would otherwise hold it, so that request waits here and not in a
//!   pipeline.
//! - **A write takes effect once**, however often it has to be sent: each goes inside the server's
//!   `ONCE` command. So a crash shows only as a delay.
//! - **It keeps to the cluster that it first met**, even if a node of another takes over an address.
//! - **An [`Error`] says whether a write may have happened.**
//!
//! # Concurrency
//!
//! A [`Client`] is cheap to clone. Requests that are made at the same time are pipelined, on two
//! connections to each node: one for reads and one for writes, so that a read never queues behind a
//! write that is being saved. They may take effect in any order; await one request before making
//! another that depends on it.
//!
//! A command that blocks, such as `BLPOP`, has a connection to itself, and its wait does not count toward the
//! timeout. Dropping its future ends the wait at once. An element that it has just popped is lost.
//!
//! Since connections are shared, a command that would change one gets [`Error::NoEffect`], as `SUBSCRIBE`, `AUTH`,
//! `MULTI` and `WATCH` do. Use [`Options::login`], [`Client::transaction`] and [`Client::watch`]. For a condition on
//! one string, `SET ... IFEQ` and `DELIFEQ` are cheaper.
//!
//! A client may outlive the runtime that it was made on. But its tasks stay on a runtime for as long as that exists,
//! so one with a single thread must be running whenever the client is used.
//!
//! Dropping a request's future gives the request up. A write may then still take effect, as may one that
//! ends in [`Error::Unknown`]. But it never does so after a write to its slot that this client or a clone
//! begins later, and it undoes no later write of any client. A script that declares no key or spans slots is
//! waited for only for 20 ms, and can then still add to a key after a later write.

#![deny(missing_docs)]

mod abandoned;
mod access;
mod also_named;
mod client;
mod command;
mod connect;
mod crowds;
mod door;
mod door_clock;
mod home;
mod informants;
mod keeper;
mod link;
mod map;
mod once;
mod pushed_map;
mod reply;
mod request;
mod retry;
mod shared_stream;
mod stream_ends;
mod survey;
mod wait;
mod watch;
mod witnesses;

pub use access::{Login, Tls};
pub use client::{Client, Options};
pub use command::Command;
pub use reply::Reply;
pub use scatterback_names::Host;
pub use scatterback_protocol::Slot;

/// The parts of the client on which Scatterback's proxy is built too. Applications need none of them.
pub mod routing {
    pub use crate::access::is_denial;
    pub use crate::connect::{Network, Stream, Tcp, dial};
    pub use crate::crowds::Route;
    pub use crate::door::NO_TIME;
    pub use crate::door_clock::DoorClock;
    pub use crate::home::Home;
    pub use crate::informants::{Follower, Informants, OVERDUE, SILENCE_MAX, next_map};
    pub use crate::once::{Senders, Ticket};
    pub use crate::retry::{
        Departures, Losses, Redirection, Retries, Retry, error_of, is_lasting, pause,
    };
    pub use crate::stream_ends::{BEFORE_ALL_IDS, open_stream_ends};
    pub use crate::survey::survey_seeds;
    pub use crate::wait::SLICE;
    pub use crate::witnesses::{Asker, Asking, Fate, UNCONFIRMED, Witnesses};

    /// The map, as a node pushes it.
    pub mod map {
        pub use crate::pushed_map::{Map, Node, after};
    }
}

/// Why a request has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The command had no effect, and never will have: it was never sent, or it was refused with
    /// `MOVED`, `ASK`, `TRYAGAIN`, `LOADING`, `OOM` or `UNAVAILABLE`. A read that got no answer
    /// ends this way too.
    #[error("not done: {0}")]
    NoEffect(String),
    /// The write was sent, and its answer was lost for good. It may have taken effect, or may yet,
    /// until this client's next write to its slot.
    /// Any request ends this way, even a read, once three masters have died while they had it.
    #[error("outcome unknown: {0}")]
    Unknown(String),
    /// Any other error from the server, such as `WRONGTYPE`. It is the outcome of the whole
    /// request, and no earlier attempt has had an effect besides. A script keeps the writes that it
    /// made before an error of its own.
    #[error("{0}")]
    Server(String),
}
