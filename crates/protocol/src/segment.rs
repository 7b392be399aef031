//! How segments are described to those who do not have their bytes.

use crate::{Addr, LogId, NodeId, SegmentId, Seq, Slot};
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const SEGMENT_BYTES_MAX: usize = 16 << 20;

/// The first `length` bytes of a segment, which end with a whole record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub id: SegmentId,
    pub length: u32,
    pub checksum: u32,
    pub highest_seq: Seq,
}

/// A place in a log up to which everything has been saved. No true end of that log comes before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DurableMark {
    pub head: SegmentId,
    pub length: u32,
}

/// Stored with each head: everything else that the log consists of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub segments: Vec<SegmentInfo>,
    /// The slots that held anything, in order, for dividing them evenly in a recovery.
    pub slots: Vec<(Slot, Size)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub bytes: u64,
    pub entries: u64,
}

/// Recorded with a min open segment whose head takes no writes. Its few backups could all be lost
/// within our promises, so the log must be able to end without it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadOnly {
    /// They grant the master's lease. A namesake of one, at another address, cannot stop it from
    /// doing so.
    pub backups: Vec<(NodeId, Addr)>,
    pub lease: Duration,
    /// The last head that counted and took writes, as far as it was saved.
    pub last_writable: Option<SegmentInfo>,
}

/// What one backup holds of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub log: LogId,
    pub backup: NodeId,
    /// The backup's own log. An inventory from one of its earlier incarnations is out of date.
    pub incarnation: LogId,
    /// Grows with each inventory of that incarnation.
    pub stamp: u64,
    /// Set if the backup had sealed the log: how much longer a lease that it granted may last.
    pub sealed: Option<Duration>,
    pub replicas: Vec<Replica>,
}

/// One of a backup's files. It may have several of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// Of a damaged replica, only the id is known.
    pub segment: SegmentInfo,
    pub state: ReplicaState,
    pub has_digest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// A head that its master has not closed.
    Open(OpenHead),
    Closed,
    /// Made whole from another replica or from a master's memory. It says nothing about a log's
    /// end.
    Copy,
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHead {
    /// All the backups of this head.
    pub backups: Vec<NodeId>,
    pub lease: Duration,
    pub custody: Custody,
}

/// How far an open replica can be trusted to hold all that its backup confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Custody {
    /// The process that opened it is still running.
    Unbroken,
    /// It was found on a disk, which might be an old one.
    Restarted,
    /// It was not synced when its machine went down.
    Rebooted,
}

impl From<SegmentInfo> for DurableMark {
    fn from(head: SegmentInfo) -> DurableMark {
        DurableMark {
            head: head.id,
            length: head.length,
        }
    }
}

impl Replica {
    /// Whether it should hold these bytes. An open replica may run past them, so only a read can
    /// tell.
    pub fn covers(&self, wanted: &SegmentInfo) -> bool {
        let held = &self.segment;
        held.id == wanted.id
            && self.state != ReplicaState::Damaged
            && (held.length > wanted.length
                || (held.length, held.checksum) == (wanted.length, wanted.checksum))
    }
}

impl std::ops::AddAssign for Size {
    fn add_assign(&mut self, other: Size) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.entries = self.entries.saturating_add(other.entries);
    }
}
