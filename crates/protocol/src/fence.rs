//! What keeps nodes from acting on commits that the store may have lost
//! (rule: store-never-goes-back).

use crate::{Addr, LogId};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// Names one round of questions, by which a standby that has lost sight of the store finds out whether
/// any node knows of a later commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct InquiryId(#[n(0)] pub u64);

impl InquiryId {
    pub const NONE: InquiryId = InquiryId(0);
}

/// A standby that is about to take over asks the nodes to work with none of these masters.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Fence {
    /// A node's answer repeats this. It is never 0.
    #[n(0)]
    pub id: u64,
    /// The last known log and the address of each node that has not answered.
    #[n(1)]
    pub silent: Vec<(LogId, Addr)>,
    /// The first and the last id of the logs that may have begun in lost commits. Only release 0.1.0
    /// reads this, since later backups serve no log that their map lacks.
    #[n(2)]
    pub unknown: (LogId, LogId),
}

/// The logs that a backup does not serve.
#[derive(Clone, Debug, Default)]
pub struct FencedLogs {
    /// Rises with each change.
    pub version: u64,
    pub logs: BTreeSet<LogId>,
}

impl FencedLogs {
    pub fn contains(&self, log: LogId) -> bool {
        self.logs.contains(&log)
    }
}
