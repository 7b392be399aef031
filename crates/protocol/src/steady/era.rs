//! How the steady time outlives every process (rule: time-is-carried).
//!
//! A machine's own clock runs until it reboots. So the store keeps an [`Anchor`] for some machines, which says how that
//! clock relates to the steady time. When no node has the time, the coordinator begins a new [`Era`] from those.

use super::calendar::{Calendar, PACE_MAX_PPM, Walls};
use super::{Steady, nanos};
use crate::checksum::checksum;
use crate::clocks::agree;
use crate::{COPIES, LogId, Time};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// No anchor of a running node gets older than this, unless the store is slow or down.
pub const ANCHORS_RENEWED: Duration = Duration::from_secs(60);
/// A clock that shows so much less than when it was anchored is not the same clock.
const BEFORE_ANCHOR_MAX: Duration = Duration::from_secs(1);
const MS: i64 = 1_000_000;

/// A stretch in which the steady time has passed from node to node. A time of an earlier one is void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Era {
    /// It only rises. In era 0, a new cluster waits for its first time.
    #[n(0)]
    pub number: u64,
    /// The node from which all others learn the time.
    #[n(1)]
    pub founder: LogId,
    /// The time is so far ahead of that node's own clock. No delay of the map can falsify that.
    #[n(2)]
    pub offset: i64,
}

/// Names the clock of one node or coordinator, from one boot of its machine to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct ClockId(pub u64);

/// A process's clocks, at one instant. Offsets are from its own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Clocks {
    #[n(0)]
    pub id: ClockId,
    #[n(1)]
    pub own: u64,
    #[n(2)]
    pub wall: i64,
    /// An era's number, and its steady time.
    #[n(3)]
    pub kept: Option<(u64, i64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Anchor {
    #[n(0)]
    pub clock: ClockId,
    /// The steady time was so far ahead of that clock.
    #[n(1)]
    pub offset: i64,
    #[n(2)]
    pub at: Steady,
}

/// What the store keeps of the steady time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct TimeRecord {
    /// The time had got this far.
    #[n(0)]
    pub at: Steady,
    /// The middle wall clock was so far ahead of it then. An error that the clocks already had is no part of an outage.
    #[n(1)]
    pub wall_lead_ms: i64,
    #[n(2)]
    pub anchors: Vec<Anchor>,
}

/// A process's clocks, and when the coordinator heard of them.
#[derive(Clone, Copy, Debug)]
pub struct Witness {
    /// None for a coordinator.
    pub node: Option<LogId>,
    pub clocks: Clocks,
    pub heard_at: Time,
}

/// What a coordinator knows when no node has the time.
pub struct Evidence<'a> {
    pub record: &'a TimeRecord,
    pub calendar: Calendar,
    /// One for each machine that has a node up, and one for each coordinator that is heard.
    pub witnesses: &'a [Witness],
    /// How many machines have a vote.
    pub machines: usize,
    pub wait: Wait,
    /// An operator vouches that the date is so many milliseconds ahead of the coordinator's own clock.
    pub word_ms: Option<i64>,
}

/// How long no further machine has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    Brief,
    /// All that are running have had time to speak.
    Heard,
    /// The missing ones are given up.
    Over,
}

/// A time for a new era, as an offset from one node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Founding {
    pub founder: LogId,
    pub offset: i64,
    pub basis: Basis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Enough machines have kept running, so the anchors stay true.
    Carried,
    /// Too few have, and wall clocks may have said how long the outage was.
    Estimated,
    /// Nothing says that, so it counts for nothing.
    Unknown,
}

impl ClockId {
    /// Processes that share a kernel may yet have clocks of their own, in containers.
    pub fn new(boot_id: u64, name: &str) -> ClockId {
        ClockId(boot_id ^ u64::from(checksum(name.as_bytes())))
    }
}

impl Witness {
    /// Turns an offset from its clock into one from the coordinator's. A delay of the report makes it too early.
    pub fn for_coordinator(&self, offset: i64) -> i64 {
        offset.saturating_add(self.lead())
    }

    pub fn from_coordinator(&self, offset: i64) -> i64 {
        offset.saturating_sub(self.lead())
    }

    fn lead(&self) -> i64 {
        Steady(self.clocks.own).offset_from(self.heard_at)
    }
}

impl Evidence<'_> {
    /// None if more must be awaited.
    pub fn found(&self) -> Option<Founding> {
        let nodes = Vec::from_iter(self.witnesses.iter().filter(|it| it.node.is_some()));
        let carried = |it| Some((it, self.carried(it)?));
        let mut times = Vec::from_iter(nodes.iter().copied().filter_map(carried));
        if times.len() >= COPIES {
            return founding(times, &nodes, Basis::Carried);
        }
        let coordinators = self.witnesses.iter().filter(|it| it.node.is_none());
        times.extend(coordinators.filter_map(carried));
        // One or two carriers may have stood still, or leapt. The wall clocks can then hold them back, or settle between them.
        let walls = Vec::from_iter(nodes.iter().map(|it| it.for_coordinator(it.clocks.wall)));
        let tally = Walls::new(walls.clone(), self.machines);
        let is_over = self.wait == Wait::Over || nodes.len() >= self.machines;
        let wall = (tally
            .reached_by_majority()
            .or(tally.vouched_for(self.word_ms)))
        .or(tally.slowest_half().filter(|_| is_over));
        let is_borne_out = |&(witness, offset): &(&Witness, i64)| {
            let own = witness.for_coordinator(witness.clocks.wall);
            agree(self.by_wall(witness) / MS, offset / MS)
                && wall.is_some_and(|it| agree(it / MS, own / MS))
        };
        // A machine that has yet to speak may have kept running, and could show that the clocks are wrong.
        if self.wait == Wait::Brief
            && !times
                .iter()
                .filter(|it| it.0.node.is_some())
                .any(is_borne_out)
        {
            return None;
        }
        if let Some(wall) = wall.filter(|_| times.len() < COPIES) {
            let witness = nodes[walls.iter().position(|&it| it == wall)?];
            let least = self.record.at.offset_from(Time(witness.clocks.own));
            times.push((witness, self.by_wall(witness).max(least)));
        }
        if times.is_empty() && is_over {
            let witness = *nodes.first()?;
            let offset = self.record.at.offset_from(Time(witness.clocks.own));
            return founding(vec![(witness, offset)], &nodes, Basis::Unknown);
        }
        founding(times, &nodes, Basis::Estimated)
    }

    /// The time that a machine has carried on. Its wall clock may mend its drift, as it would have under a running node.
    fn carried(&self, witness: &Witness) -> Option<i64> {
        let anchor = (self.record.anchors.iter()).find(|it| it.clock == witness.clocks.id)?;
        let time = Steady(witness.clocks.own.saturating_add_signed(anchor.offset));
        let slew = |passed| nanos(passed) / 1_000_000 * PACE_MAX_PPM;
        // Until the anchor would have been renewed, lifetimes may still have begun.
        let least = anchor.offset.saturating_sub(slew(time - anchor.at));
        let most = (anchor.offset).saturating_add(slew(time - (anchor.at + ANCHORS_RENEWED)));
        (time + BEFORE_ANCHOR_MAX >= anchor.at).then(|| self.by_wall(witness).clamp(least, most))
    }

    fn by_wall(&self, witness: &Witness) -> i64 {
        let mut lead_ms = self.calendar.lead_max_ms();
        if !agree(self.record.wall_lead_ms, lead_ms) {
            lead_ms = lead_ms.max(self.record.wall_lead_ms);
        }
        (witness.clocks.wall).saturating_sub(lead_ms.saturating_mul(MS))
    }
}

/// The middle one of these times, or the earlier of two. Its own node becomes the founder, so that delays bear only on the choice.
pub fn founding(
    mut times: Vec<(&Witness, i64)>,
    nodes: &[&Witness],
    basis: Basis,
) -> Option<Founding> {
    times.sort_by_key(|(witness, offset)| witness.for_coordinator(*offset));
    let (mut witness, mut offset) = times[times.len().checked_sub(1)? / 2];
    if witness.node.is_none() {
        let latest = nodes.iter().max_by_key(|it| it.heard_at)?;
        offset = latest.from_coordinator(witness.for_coordinator(offset));
        witness = latest;
    }
    Some(Founding {
        founder: witness.node?,
        offset,
        basis,
    })
}
