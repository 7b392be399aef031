//! The *cluster's time*, by which keys expire (rule: clocks-are-outvoted).
//!
//! The coordinator asks each node for its wall clock, works out what most machines agree on, and
//! tells that to the nodes that disagree.

use crate::{LogId, Time, Timing};
use minicbor::{Decode, Encode};
use serde::Serialize;
use std::time::Duration;

/// Clocks that are no further apart than this agree.
pub const TOLERANCE_MS: u64 = 2000;

/// A node's answer to [`ToNode::AskTime`](crate::message::ToNode::AskTime).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ClockReading {
    #[n(0)]
    pub log: LogId,
    /// From the question. It shows the coordinator how old the reading may be.
    #[n(1)]
    pub asked_at: u64,
    /// The node's monotonic clock.
    #[n(2)]
    pub read_at: u64,
    /// Its machine's wall clock.
    #[n(3)]
    pub wall_ms: u64,
    /// What it takes the cluster's time to be. None until it has been told.
    #[n(4)]
    pub cluster_ms: Option<u64>,
    /// In this version of the map the expiry watermark lies in the future, and the node has saved a
    /// tombstone for each of its keys that expires up to then.
    #[n(5)]
    pub swept_for_map: Option<u64>,
}

/// The wall clocks, as the active coordinator sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct ClockStatus {
    /// The nodes, and the coordinator itself, whose clocks disagree with the cluster's time.
    #[n(0)]
    pub wrong: Vec<WrongClock>,
    /// No majority of the machines agrees, so the cluster goes on from the time that it had.
    #[n(1)]
    pub lacks_majority: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct WrongClock {
    #[n(0)]
    pub name: String,
    /// Negative if the clock is behind.
    #[n(1)]
    pub ahead_ms: i64,
}

/// Whether two wall times, or two clocks' offsets, are within the tolerance.
pub fn agree(one_ms: i64, other_ms: i64) -> bool {
    one_ms.abs_diff(other_ms) <= TOLERANCE_MS
}

/// The median of these clocks, which are in order, if more than half of so many machines agree with
/// it. One machine alone is no majority.
pub fn majority(walls: &[i64], machines: usize) -> Option<i64> {
    let median = *walls.get(walls.len() / 2)?;
    let agreeing = walls.iter().filter(|&&it| agree(it, median)).count();
    (agreeing > (machines / 2).max(1)).then_some(median)
}

/// The asker's monotonic clock at the reading, to within half a round trip.
///
/// None for a reading that was held up on its way, which would pass for that of a slow clock. One
/// that was asked for in the future answers a process from before this machine rebooted.
pub fn moment_of_reading(reading: &ClockReading, now: Time, timing: Timing) -> Option<Time> {
    let (asked_at, took_max) = (
        Time(reading.asked_at),
        Duration::from_millis(TOLERANCE_MS / 2),
    );
    let is_prompt = asked_at <= now && now - asked_at <= took_max.max(timing.failure_timeout);
    is_prompt.then(|| asked_at + (now - asked_at) / 2)
}
