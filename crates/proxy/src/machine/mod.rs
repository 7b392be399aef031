//! The proxy's core: in which order a client's commands go to the nodes, when they are sent again, and
//! how its writes are dated.
//!
//! Nothing here reads a clock, touches a socket or starts a task. All of that is behind [`Host`], which
//! the proxy implements with tokio, and the simulator with its own world.
//!
//! | file | concept |
//! |---|---|
//! | `request` | a request to one slot, and its form on the wire |
//! | `course` | what follows each attempt at a request |
//! | `batch` | writes to one slot that go together |
//! | `pipeline` | one client's line for each slot |
//! | `visit` | the stamps of a client's writes, and the looks at its socket |
//! | `failures` | what a client's failed writes mean for its later ones |
//! | `door_clock` | the cluster's clock, in which stamps are written |
//! | `link_clock` | a master's own, which takes its place below feature level 9 |
//! | `order` | the writes of clients that have hung up, which later ones must not overtake |
//! | `rest` | those of them that the session has yet to take |

mod batch;
mod clearance;
mod cold;
mod course;
mod door_clock;
mod failures;
mod line;
mod link_clock;
mod order;
mod pipeline;
mod request;
mod rest;
mod visit;

pub use crate::cluster::{Caller, Lane};
pub use crate::map::Node;
pub use clearance::{Clearance, waited_in_vain};
pub use cold::{ColdSlots, Coldness};
pub use course::Course;
pub use door_clock::{DoorClock, ask_time};
pub use link_clock::{LinkClock, read_clock};
pub use order::{Close, Keys, List, Number, Obstacle, Order};
pub use pipeline::Pipeline;
pub use request::{Ask, Body, Kind, Origin, Place, Request, lacks_script, unless_refused};
pub use tokio::time::Instant;
pub use visit::{GIVEN_UP, Stamping};

use crate::stats::Counters;
use scatterback_client::routing::{Departures, Ticket};
use scatterback_client::{Command, Error};
use scatterback_protocol::Time;
use scatterback_protocol::door::{Search, Sighting};
use scatterback_resp::slot::Slot;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// The replies to one request, back to back. Without them the error is `NoEffect` if the request
/// was never sent, `Unknown` if it may have been, and `Server` if the node does not let us in.
pub type Outcome<'a> = Result<&'a [u8], Error>;

/// What all of a proxy's requests share.
pub trait Routes {
    fn now(&self) -> Instant;
    /// The same by the clock that dates writes, which no time service slews.
    fn time(&self) -> Time;
    fn clock(&self) -> &DoorClock;
    /// How long a request is tried.
    fn timeout(&self) -> Duration;
    fn owner(&self, slot: Slot) -> Option<Node>;
    fn node_at(&self, addr: SocketAddr) -> Option<Node>;
    fn departures(&self) -> &RefCell<Departures<Node>>;
    fn counters(&self) -> &Counters;
    fn ticket(&self, slot: Slot) -> Ticket;
    fn cold(&self) -> &ColdSlots;

    /// Whether a request that has just got this `-UNAVAILABLE` is to be sent again.
    fn outwaits(&self, _refusal: &str) -> bool {
        false
    }

    /// Whether all nodes know [`END_OF_SHORT_BATCH`](scatterback_spec::END_OF_SHORT_BATCH).
    fn has_short_batches(&self) -> bool {
        false
    }

    /// The same command with its script's text, if it has a digest whose text is known.
    fn spell_out(&self, _: &Command) -> Option<Command> {
        None
    }

    /// Whose links a request for this slot shares.
    fn caller_for(&self, slot: Slot, caller: Caller) -> Caller {
        let is_cold = self.cold().of(slot, || self.time()) == Coldness::Cold;
        Caller { is_cold, ..caller }
    }
}

/// A pipelined connection to a node.
pub trait Link {
    /// `encode` appends a request's commands, and returns how many. `then` gets the request back with
    /// its outcome. It is called once, and never from within this call.
    fn send<T: 'static>(
        &self,
        request: T,
        encode: impl FnOnce(&T, &mut Vec<u8>) -> usize,
        then: impl FnOnce(T, Outcome) + 'static,
    );

    fn clock(&self) -> &Rc<LinkClock>;
}

/// The surroundings of one client's [`Pipeline`]. Only `report_closes` may call back into a pipeline.
pub trait Host: 'static {
    type Link: Link;
    /// Dropping it cancels it.
    type Alarm;

    fn routes(&self) -> &impl Routes;
    fn link(&self, node: Node, caller: Caller, lane: Lane) -> Rc<Self::Link>;
    /// It rings at that time, or as soon as the slot, if one is given, has another owner.
    fn alarm(&self, at: Instant, slot: Option<Slot>, ring: impl FnOnce() + 'static) -> Self::Alarm;

    /// Looks at the client's socket.
    fn sight(&self) -> Sighting;
    /// A dearer look at a client that has hung up. True if it has only ended its input.
    fn still_reads(&self) -> bool {
        false
    }

    /// Has the client's input read ahead of its turn, since a close may be stuck behind it.
    fn read_on(&self) -> Search;
    /// A close that the proxy has yet to notice came after this time.
    fn told_until(&self) -> Time;
    /// Whether the replies to all earlier requests have gone to the socket.
    fn has_sent_all_before(&self, place: Place) -> bool;

    /// A look has found the client's close. The pipelines of those that closed earlier are to be told first.
    fn report_closes(&self) {}

    /// That of its [`Close`], if the host has listed one.
    fn number_of_close(&self) -> Option<Number> {
        None
    }

    /// The client has left input whose keys are not known. After the grace, the host is to call
    /// [`Pipeline::release_unknown`].
    fn note_unknown(&self, _client: u64) {}

    /// A long script has gone on this link of its own. Until the result is dropped, the host is to end the link's
    /// input if the client gives up, and to [expose](Pipeline::expose) the script.
    fn follow_long_script(&self, _: Ask, _: &Rc<Self::Link>) -> Option<Self::Alarm> {
        None
    }

    fn answer(&self, place: Place, result: Result<&[u8], Error>);

    /// For a read whose first attempt has succeeded on that link.
    fn answer_read(&self, place: Place, reply: &[u8], _: &Self::Link, _: Lane) {
        self.answer(place, Ok(reply));
    }

    fn kind_of_reads(&self) -> Kind {
        Kind::Read
    }
}
