//! The coordinators' store: a counter, and a list of records that only the coordinators understand.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Both requests are linearizable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreRequest {
    Load,
    /// If the counter is `expected`, adds one to it and appends the record, all in one step.
    /// A `snapshot` also removes all earlier records. An empty store's counter is 0.
    Append {
        expected: u64,
        record: Bytes,
        snapshot: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreReply {
    /// The records, oldest first.
    Loaded {
        counter: u64,
        records: Vec<Bytes>,
    },
    Appended,
    /// The counter had another value.
    Conflict,
    /// The store did not answer. An append may have happened, or may happen yet.
    Failed(String),
}

/// A store may block: it has a thread of its own. It connects when first asked, and again after a
/// failure.
pub trait Store: Send {
    fn answer(&mut self, request: StoreRequest) -> StoreReply;
}
