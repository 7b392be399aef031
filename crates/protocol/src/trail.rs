//! What `CAPTURE` tells a snapshot that needs its slots to agree (rule: snapshots-cut-no-trade).

use crate::{AssignmentId, LogId, Seq, Slot, SlotRange, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// The state of a slot that a copy shows. While the slot stays in that log with that slot epoch, all its later
/// changes are that log's appends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CopiedAt {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub epoch: AssignmentId,
    #[n(2)]
    pub seq: Seq,
}

/// All that a log has appended to some slots between two of its numbers. It is saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Changes {
    #[n(0)]
    pub log: LogId,
    /// It is the number that was asked for, unless the log has not kept all since then.
    #[n(1)]
    pub after: Seq,
    #[n(2)]
    pub through: Seq,
    /// In the format of the log, but each has the number at which its record ends.
    #[cbor(n(3), with = "blob")]
    pub entries: Bytes,
    /// Only if `through` is the present: the slots that the log's master serves, with their slot epochs.
    #[n(4)]
    pub served: Vec<(SlotRange, AssignmentId)>,
    /// All of [`crate::losses::Losses`].
    #[n(5)]
    pub losses: Vec<SlotRange>,
}

/// What one part of a snapshot must tell the others, so that all work out the same cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Share {
    /// Where the first round found each slot's log.
    #[n(0)]
    pub ends: BTreeMap<Slot, Seq>,
    #[n(1)]
    pub legs: Vec<Leg>,
}

/// One slot's part in a recent trade.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Leg {
    #[n(0)]
    pub slot: Slot,
    /// Its id, as it is stored.
    #[cbor(n(1), with = "blob")]
    pub trade: Bytes,
    /// Where its writes to this slot end.
    #[n(2)]
    pub written: Seq,
    /// From here on, the slot's requests take those writes to count.
    #[n(3)]
    pub shown: Option<Seq>,
}
