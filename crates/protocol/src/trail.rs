//! What `CAPTURE` tells a snapshot that needs its slots to agree (rule: snapshots-cut-no-trade).

use crate::trade::TradeId;
use crate::{AssignmentId, LogId, Seq, SlotRange, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};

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
    /// The slots of all losses after which older values are served.
    #[n(5)]
    pub losses: Vec<SlotRange>,
    /// It gives the dates of the entries' deadlines.
    #[cbor(n(20), default)]
    pub calendar: crate::steady::Calendar,
    /// All losses with scars. Release 0.6.0 does not send them.
    #[cbor(n(21), default)]
    pub wounds: Vec<crate::losses::Wound>,
}

/// How far a log is saved, which is all that any client has been told of (rule: snapshots-share-an-instant).
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Still {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub saved: Seq,
    /// No key has changed between this number and `saved`.
    #[n(2)]
    pub changed: Seq,
    /// The slots that its master serves wholly from memory, with their slot epochs.
    #[n(3)]
    pub served: Vec<(SlotRange, AssignmentId)>,
    /// The trades whose verdicts it has saved, and not yet deleted.
    #[n(4)]
    pub verdicts: Vec<TradeId>,
}

impl Still {
    /// Whether nothing was saved between the two, and no slot came or went.
    pub fn has_lasted_until(&self, later: &Still) -> bool {
        (self.log, self.saved, &self.served) == (later.log, later.saved, &later.served)
    }
}
