//! The cluster's clients, and the record of what they have seen.

mod client;
mod collections;
pub(crate) mod lifetimes;
mod listener;
pub(crate) mod resp;
mod values;
mod workload;

pub use client::Habits;
pub use collections::CollectionCommand;
pub use resp::Reply;
pub use values::Values;
pub use workload::{Command, Key, KeyKind, Request, Tally, Workload};

pub(crate) use client::{Client, ERRAND_TIMEOUTS, Role};
pub(crate) use listener::Listener;
pub(crate) use workload::TOTALS_CHANNEL;

use crate::world::Id;
use crate::world::context::Context;
use crate::world::place::Place;
use crate::world::sockets::{Caller, SocketEvent, Sockets};

/// What the world lends to a client while that client acts.
pub(crate) struct Surroundings<'a> {
    pub cx: Context<'a>,
    pub sockets: &'a mut Sockets,
    pub places: &'a [Place],
    pub workload: &'a mut Workload,
}

impl Surroundings<'_> {
    pub fn connect(&mut self, caller: Caller, node: Id) -> usize {
        let place = &self.places[node];
        self.sockets.connect(&mut self.cx, caller, place)
    }

    pub fn send(&mut self, socket: usize, event: SocketEvent) {
        self.sockets.send(&mut self.cx, socket, event);
    }
}
