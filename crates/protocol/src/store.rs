//! The coordinators' store: a counter, and a list of records that only the coordinators understand.

use crate::blob;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::time::Duration;

/// A member of the store that finds no quorum votes no sooner than this after its start, whatever
/// its settings are. Even logs that all agree may lack a commit.
pub const WAIT_BEFORE_VOTING: Duration = Duration::from_secs(5);
/// So a store that a coordinator has had in sight within this time has lost no commit
/// (rule: store-never-goes-back).
pub const RESTART_MIN: Duration = Duration::from_millis(4500);
// The margin is for the two machines' clocks, whose rates may differ.
const _: () = assert!(RESTART_MIN.as_millis() * 10 <= WAIT_BEFORE_VOTING.as_millis() * 9);

/// Both requests are linearizable.
#[derive(Clone, Debug, Encode, Decode)]
pub enum StoreRequest {
    #[n(0)]
    Load,
    /// If the counter is `expected`, adds one to it and appends the record, all in one step.
    /// A `snapshot` also removes all earlier records. An empty store's counter is 0.
    #[n(1)]
    Append {
        #[n(0)]
        expected: u64,
        #[cbor(n(1), with = "blob")]
        record: Bytes,
        #[n(2)]
        snapshot: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum StoreReply {
    /// The records, oldest first.
    #[n(0)]
    Loaded {
        #[n(0)]
        counter: u64,
        #[cbor(n(1), with = "blob")]
        records: Vec<Bytes>,
    },
    #[n(1)]
    Appended,
    /// The counter had another value.
    #[n(2)]
    Conflict,
    /// The store did not answer. An append may have happened, or may happen yet.
    #[n(3)]
    Failed(#[n(0)] String),
}

/// A store may block: it has a thread of its own. It connects when first asked, and again after a
/// failure.
pub trait Store: Send {
    fn answer(&mut self, request: StoreRequest) -> StoreReply;
}
