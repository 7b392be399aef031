//! Orders to copy a segment, as seen by whoever gave them: a master for its own log, or the
//! coordinator for a dead one.
//!
//! The backup fetches the bytes at its own pace. The order is repeated until it is done, and the
//! backup answers each repeat, so silence means that the backup is gone.

use crate::machine::Outbox;
use crate::map::{ClusterMap, Member};
use crate::message::{CopyOrder, CopyOutcome, CopyReport, ToBackup};
use crate::segment::SegmentInfo;
use crate::{Addr, COPIES, LogId, NodeId, Retry, SegmentId, Time, Timing};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// Segments that a master copies at once for each purpose, so that repairs, moves and the cleaner cannot
/// hold each other up.
pub const RUNNING_MAX: usize = 4;
/// Each copy waits for a round trip and a sync at every chunk, so those few would leave a takeover's link
/// idle. It may run one for so many nodes, up to the second number, as fast as the link allows.
const NODES_PER_COPY: usize = 4;
const TAKEOVER_RUNNING_MAX: usize = 32;

/// How many segments a master copies at once for its takeovers.
pub fn takeover_running_max(map: &ClusterMap) -> usize {
    (map.members.len() / NODES_PER_COPY).clamp(RUNNING_MAX, TAKEOVER_RUNNING_MAX)
}

/// How many it may have offered for that. They are copied even if the disks are found to be nearly full meanwhile.
pub fn window_segments(map: &ClusterMap) -> usize {
    takeover_running_max(map) + 2
}

/// What repairs leave free on a disk that has so much of its largest log: the room to copy that log (rule: one-log-can-be-freed).
pub fn room_beside_repairs(largest_log_bytes: u64) -> u64 {
    largest_log_bytes + largest_log_bytes / 4
}

/// The room that one of so many `disks` needs for its part of a lost one's replicas, if that much is to be left afterwards.
/// The lost node's log makes the others larger, and each then lies on fewer disks.
pub fn room_for_a_loss(replica_bytes: u64, largest_log_bytes: u64, disks: u64) -> u64 {
    if disks <= COPIES as u64 + 1 {
        return 0;
    }
    replica_bytes / (disks - 1) + room_beside_repairs(largest_log_bytes / (disks - 2) * disks)
}

/// One incarnation of a backup. What it held in an earlier one has to be checked again (rule: replicas-are-rechecked).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupId {
    pub node: NodeId,
    pub incarnation: LogId,
    pub addr: Addr,
}

/// A master sends this to a holder of the segment, which adds the key directory and sends it on to the
/// keeper. That stores it as a copy, and reports to the master. It belongs to feature level 7.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeepDirectory {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub segment: SegmentInfo,
    #[n(2)]
    pub master: Addr,
    #[n(3)]
    pub keeper: Addr,
    #[cbor(n(4), with = "crate::blob")]
    pub bytes: Bytes,
}

/// The orders that stand, oldest first.
#[derive(Default)]
pub struct Transfers(Vec<Transfer>);

pub struct Transfer {
    pub order: CopyOrder,
    pub target: BackupId,
    pub started: Time,
    resend: Retry,
    heard: Time,
}

impl BackupId {
    pub fn of(member: &Member) -> BackupId {
        BackupId {
            node: member.id,
            incarnation: member.log,
            addr: member.profile.peer_addr,
        }
    }

    pub fn is_alive(self, map: &ClusterMap) -> bool {
        map.alive(self.node, self.incarnation).is_some()
    }

    pub fn keeps_replicas(self, map: &ClusterMap) -> bool {
        map.alive(self.node, self.incarnation)
            .is_some_and(Member::keeps_replicas)
    }

    pub fn is_disk_failed(self, map: &ClusterMap) -> bool {
        map.alive(self.node, self.incarnation)
            .is_some_and(|member| member.is_disk_failed)
    }
}

impl Transfers {
    pub fn start(&mut self, order: CopyOrder, target: BackupId, now: Time) {
        self.0.push(Transfer {
            order,
            target,
            started: now,
            resend: Retry::default(),
            heard: now,
        });
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn of(&self, segment: SegmentId) -> impl Iterator<Item = &Transfer> {
        self.0
            .iter()
            .filter(move |it| it.order.segment.id == segment)
    }

    /// Returns the transfer, if the report says that it has ended.
    pub fn reported(&mut self, report: &CopyReport, now: Time) -> Option<Transfer> {
        let place = self.0.iter().position(|it| {
            (it.target.incarnation, it.order.segment) == (report.incarnation, report.segment)
        })?;
        self.0[place].heard = now;
        (report.outcome != CopyOutcome::Working).then(|| self.0.remove(place))
    }

    /// Withdraws the chosen orders, and returns them. A backup drops one that is not repeated.
    pub fn cancel(&mut self, mut chosen: impl FnMut(&Transfer) -> bool) -> Vec<Transfer> {
        self.0.extract_if(.., |transfer| chosen(transfer)).collect()
    }

    /// The orders that are about to be sent, or sent again.
    pub fn due_orders(&mut self, now: Time) -> impl Iterator<Item = &mut CopyOrder> {
        let due = self.0.iter_mut().filter(move |it| it.is_due(now));
        due.map(|transfer| &mut transfer.order)
    }

    /// Sends the orders that are due, and returns when the next are.
    pub fn send_orders(&mut self, now: Time, timing: Timing, out: &mut Outbox) -> Time {
        for transfer in &mut self.0 {
            if transfer.resend.fire(now, timing.copy_order()) {
                out.send(transfer.target.addr, ToBackup::Copy(transfer.order.clone()));
            }
        }
        let dues = self.0.iter().map(|transfer| transfer.resend.due());
        dues.fold(Time::NEVER, Time::min)
    }
}

impl Transfer {
    pub fn is_unanswered(&self, now: Time, timing: Timing) -> bool {
        now >= self.heard + timing.copy_unanswered()
    }

    /// Its order is about to be sent again.
    pub fn is_due(&self, now: Time) -> bool {
        self.resend.is_due(now)
    }
}
