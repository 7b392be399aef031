//! Disks, processors and links that take longer the more they are given, so that queues can grow.

use super::Id;
use scatterback_protocol::Time;
use scatterback_protocol::disk::DiskOp;
use scatterback_protocol::message::{Lane, Message, encode};
use std::collections::BTreeMap;
use std::time::Duration;

/// What work takes, besides the drawn latencies of the [`Setup`](crate::Setup). By default it is
/// free.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// For each creation, deletion and sync.
    pub disk_trip: Duration,
    pub disk_kilobyte: Duration,
    /// For each message or disk result that a node takes in, and each message that it sends.
    pub message: Duration,
    pub link_kilobyte: Duration,
}

/// When each disk and link will have done what it has been given. All lanes share a disk, in order.
#[derive(Default)]
pub struct Queues {
    disks: BTreeMap<Id, Time>,
    links: BTreeMap<(Id, Lane), Time>,
}

impl Queues {
    /// How long from now the job will have been done.
    pub fn disk_time(&mut self, id: Id, ops: &[DiskOp], costs: Costs, now: Time) -> Duration {
        let cost = |op: &DiskOp| match op {
            DiskOp::Read { length, .. } => costs.disk_kilobyte * *length as u32 / 1000,
            DiskOp::Write { bytes, .. } => costs.disk_kilobyte * bytes.len() as u32 / 1000,
            DiskOp::Create(_)
            | DiskOp::Delete(_)
            | DiskOp::Sync(_)
            | DiskOp::SyncLastWrite(_)
            | DiskOp::SyncFolder => costs.disk_trip,
            _ => Duration::ZERO,
        };
        enqueue(
            self.disks.entry(id).or_default(),
            ops.iter().map(cost).sum(),
            now,
        )
    }

    /// How long from now the message will have left its sender.
    pub fn link_time(&mut self, from: Id, message: &Message, costs: Costs, now: Time) -> Duration {
        if costs.link_kilobyte.is_zero() {
            return Duration::ZERO;
        }
        let cost = costs.link_kilobyte * encode(message).len() as u32 / 1000;
        enqueue(
            self.links.entry((from, message.lane())).or_default(),
            cost,
            now,
        )
    }
}

fn enqueue(free_at: &mut Time, cost: Duration, now: Time) -> Duration {
    *free_at = now.max(*free_at) + cost;
    *free_at - now
}
