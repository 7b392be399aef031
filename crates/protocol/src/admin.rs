//! What an operator's tools ask the coordinators, over the peer port.

use crate::map::{Duty, Member};
use crate::{Addr, LogId, SegmentId, Slot, SlotRange};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    Status,
    /// Recover this incomplete log from whatever is left of it. Saved writes may be lost.
    AcceptLoss(LogId),
    /// Move everything off the node of this name, or stop doing so.
    Drain {
        node: String,
        cancel: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminReply {
    /// This coordinator is a standby, and believes that one to be active.
    NotActive(Option<Addr>),
    Status(Status),
    Done,
    Refused(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub coordinator: String,
    /// Slots whose owner, when last heard, had a lease and all their keys, or a live migration
    /// source of them.
    pub slots_served: usize,
    /// Slots that are going from one live master to another.
    pub slots_moving: usize,
    /// Runs of slots with one owner, as clients see them, and the assignments that make them up.
    pub ranges: usize,
    pub assignments: usize,
    /// How many masters' data the free memory is meant to have room for (rule 18).
    pub absorb: usize,
    pub failure_timeout: Duration,
    pub nodes: Vec<NodeStatus>,
    /// Dead logs that cannot be completed.
    pub incomplete: Vec<IncompleteLog>,
    /// The latest recoveries that this coordinator has run, oldest first.
    pub recoveries: Vec<RecoveryReport>,
    pub recoveries_ended: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub member: Member,
    pub slots: usize,
    pub slots_served: usize,
    /// From its last answer in this incarnation.
    pub health: Option<Health>,
}

/// What a node tells the coordinator with each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub slots_served: usize,
    /// Slots that it owns and has not replayed yet.
    pub slots_waiting: usize,
    /// Slots that it owns, or has migrated to a new owner that has yet to copy them.
    pub slots_kept: usize,
    pub takes_writes: bool,
    /// Too few backups answer it, although the map has enough.
    pub is_cut_off: bool,
    /// Memory that live entries and the index need, and how much of that there is room for.
    pub live_bytes: u64,
    pub capacity_bytes: u64,
    /// Its log on disk, which is what a recovery reads.
    pub log_bytes: u64,
    pub segments: u64,
    /// Segments of its log that lack a copy.
    pub segments_short: u64,
    /// New side segments, which join its log once they have their copies. Nothing depends on them
    /// yet.
    pub segments_staged: u64,
    /// The oldest and the newest of those. A busy cleaner always has some, so only this shows that
    /// they finish.
    pub staged: Option<(SegmentId, SegmentId)>,
    /// Heads that it has left in this incarnation because a backup was silent or slow.
    pub heads_abandoned: u64,
    /// The files that it has as a backup, with those that it has yet to delete.
    pub replicas: u64,
    /// It knows that it is being drained, so once it has no replicas it takes none from masters.
    pub is_draining: bool,
    /// Its disk is nearly full.
    pub is_disk_low: bool,
    /// Its limit, in bytes a second. 0 is none.
    pub disk_rate: u64,
    /// How long its disk has lately taken to hold a write: what that adds to other masters' writes.
    pub sync_us: u64,
    pub requests_per_second: u64,
    /// Its busiest slot, and that slot's requests a second.
    pub hottest: Option<(Slot, u32)>,
    /// Its own wall clock, a moment ago.
    pub wall_ms: u64,
    /// It can write no tombstones, and a key that was asked for has expired since the map's expiry
    /// watermark.
    pub awaits_expiry_watermark: bool,
    /// The map that these figures go with.
    pub map_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncompleteLog {
    pub log: LogId,
    pub node: String,
    pub slots: Vec<SlotRange>,
    /// If not, the newest writes may be on backups that have not answered.
    pub end_proven: bool,
    pub missing_segments: Vec<SegmentId>,
    pub missing_bytes: u64,
    /// Backups that have not said what they hold.
    pub silent_backups: Vec<String>,
}

/// The phases of one dead log's recovery. Each is timed from the declaration, and None until it
/// ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub log: LogId,
    pub node: String,
    /// When the death was recorded, by the coordinator's wall clock.
    pub declared_wall_ms: u64,
    /// The end is recorded and every segment located.
    pub proven: Option<Duration>,
    /// The old master's lease has run out.
    pub fenced: Option<Duration>,
    /// The new owners have replayed everything.
    pub replayed: Option<Duration>,
    /// They have three copies of it, and the log is retired.
    pub copied: Option<Duration>,
    pub log_bytes: u64,
    pub segments: usize,
    pub backups_read: usize,
    pub recovery_masters: usize,
}

impl NodeStatus {
    /// It is down, and no operator has taken it away.
    pub fn is_missing(&self) -> bool {
        !self.member.up && self.member.duty != Duty::Draining
    }

    /// It holds nothing, and will be given nothing unless a recovery has nowhere else to turn.
    pub fn is_drained(&self) -> bool {
        let is_empty =
            |health: Health| health.is_draining && health.slots_kept == 0 && health.replicas == 0;
        self.member.duty == Duty::Draining && self.slots == 0 && self.health.is_some_and(is_empty)
    }
}

impl Health {
    pub fn is_copying(&self) -> bool {
        self.segments_short + self.segments_staged > 0
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.live_bytes)
    }
}
