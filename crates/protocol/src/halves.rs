//! What passes between the two halves of a node, which may run on two threads.
//!
//! The *serving half* is the master and the client port. The *backup half* keeps other masters'
//! replicas, and its thread also owns the connections to peers. Each is a
//! [`Machine`](crate::machine::Machine). Three rules make the division safe:
//!
//! - Only the serving half renews its lease and answers the coordinator, so a node whose serving
//!   thread is stuck falls silent, and is declared dead.
//! - The backup half gets a turn's orders before that turn's messages leave. So whatever a peer
//!   has heard from the serving half, the backup half knows too.
//! - To the serving half, the other thread is part of the network: a message may be late.

use crate::detour::{Cargo, Detour};
use crate::fence::FencedLogs;
use crate::machine::Input;
use crate::map::MapChange;
use crate::message::{CounterDoubt, Message, ToBackup};
use crate::{ClusterId, LogId, NodeId};
use std::time::Duration;

/// From the serving half to the backup half. Orders are neither lost nor reordered.
#[derive(Debug)]
pub enum BackupOrder {
    /// These changes lead to this version, from an empty map if they are the whole of it.
    FollowMap {
        is_whole: bool,
        version: u64,
        changes: Vec<MapChange>,
    },
    /// The node has joined.
    Admit {
        cluster: ClusterId,
        node: NodeId,
        incarnation: LogId,
    },
    /// Since this process joined, another has had the node's name, and may have taken heads under it.
    NoteReplacement,
    /// The node was admitted, but declared dead before it heard of that. It has not joined.
    AdmitDead {
        cluster: ClusterId,
        incarnation: LogId,
    },
    RememberCounter(u64),
    /// Ignore the masters of these logs, and no others.
    Fence(FencedLogs),
    /// Free all replicas of this log.
    Retire(LogId),
    /// The same for some of a dead log's side segments.
    FreeUnlisted(LogId, Vec<crate::SegmentId>),
    GiveWayToReplay,
    SetDiskRate(u64),
    /// Confirm nothing more, and sync all that was confirmed.
    Stop,
}

impl BackupOrder {
    /// What carries out a coordinator's word that a dead log's replicas may go (rule: free-only-when-told).
    pub fn for_freeing(message: ToBackup) -> impl Iterator<Item = BackupOrder> {
        let freeing = match message {
            ToBackup::Retired {
                log, map_version, ..
            } => Some((map_version, BackupOrder::Retire(log))),
            ToBackup::FreeUnlisted {
                log,
                segments,
                counter,
                ..
            } => Some((counter, BackupOrder::FreeUnlisted(log, segments))),
            _ => None,
        };
        (freeing.into_iter()).flat_map(|(counter, it)| [BackupOrder::RememberCounter(counter), it])
    }
}

/// The backup half as it was at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BackupStatus {
    /// It has looked at all the files that it found at its start.
    pub is_loaded: bool,
    pub cluster: ClusterId,
    pub disk_since: Option<LogId>,
    /// The highest counter of the store that this disk has heard of.
    pub counter: u64,
    pub counter_doubt: Option<CounterDoubt>,
    /// The version of the last [`BackupOrder::Fence`] that it has obeyed.
    pub fence_version: u64,
    pub is_draining: bool,
    /// It has carried out [`BackupOrder::Stop`].
    pub has_stopped: bool,
    /// It had read its folder when that came, and so leaves on its disk all that its notes prove.
    pub records_stop: bool,
    pub disk: DiskStats,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskStats {
    pub rate: u64,
    pub charged: Charged,
    pub replicas: usize,
    pub replica_bytes: u64,
    pub room_bytes: Option<u64>,
    pub is_disk_low: bool,
    pub is_disk_failed: bool,
    pub syncs: SyncTimes,
}

/// What has been charged to the disk since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Charged {
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub seeks: u64,
    pub read_seeks: u64,
}

/// How long the disk has taken over batches of head writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncTimes {
    pub count: u64,
    pub total: Duration,
    pub recent: Duration,
}

impl Input {
    pub fn backup_status(status: BackupStatus) -> Input {
        Input::BackupStatus(Box::new(status))
    }

    /// Divides an input between the halves: what the backup half gets, and what the serving half
    /// does.
    pub fn divide(self) -> (Option<Input>, Option<Input>) {
        match self {
            Input::Message {
                message: Message::Backup(ToBackup::Retired { .. } | ToBackup::FreeUnlisted { .. }),
                ..
            } => (None, Some(self)),
            Input::Message {
                message: Message::Detour(Detour::From(_, ref cargo)),
                ..
            } => match **cargo {
                Cargo::Backup(ToBackup::Retired { .. } | ToBackup::FreeUnlisted { .. }) => {
                    (None, Some(self))
                }
                Cargo::Backup(_) => (Some(self), None),
                _ => (None, Some(self)),
            },
            Input::Message {
                message: Message::Backup(_),
                ..
            }
            | Input::Disk(_)
            | Input::BackupOrder(_) => (Some(self), None),
            Input::Disconnected { peer, refused } => {
                (Some(Input::Disconnected { peer, refused }), Some(self))
            }
            _ => (None, Some(self)),
        }
    }
}
