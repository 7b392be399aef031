//! What a master asks its jurors before it answers a read, and the lease that their answers renew
//! (rule: wait-out-the-lease).

use crate::{LogId, SegmentId, Time};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// Asks one incarnation of a juror whether it has sealed a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Confirm {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub incarnation: LogId,
    /// When this was sent, by the master's clock.
    #[n(2)]
    pub ticket: u64,
    /// Otherwise it goes by the urgent lane, and so does its answer.
    #[n(3)]
    pub is_datagram: bool,
    /// Set while one of the master's heads has spares. The answer then renews the lease.
    #[n(4)]
    pub brief: Option<Brief>,
    /// The answer is to wait for a sync of the disk, like that to an append. It then shows only how
    /// quick a backup this node would be.
    #[cbor(n(5), default)]
    pub is_trial: bool,
}

/// What a juror takes to heart before it answers (rule: any-three-jurors).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Brief {
    /// This head is open on all its backups, so the juror is to vote for no earlier one.
    #[n(0)]
    pub open_head: SegmentId,
    /// The newest head of which the juror is a spare, or 0.
    #[n(1)]
    pub spare_of: SegmentId,
    #[n(2)]
    pub lease: Duration,
}

/// A lease, as its master knows it.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// When the request was sent that enough jurors have answered.
    pub from: Time,
    pub length: Duration,
}

impl Grant {
    /// By the master's own clock, which is right unless it has stood still.
    pub fn runs_at(self, now: Time) -> bool {
        now < self.from + self.length * 5 / 6
    }
}
