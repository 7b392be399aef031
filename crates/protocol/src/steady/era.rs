//! How the steady time outlives every process (rule: time-is-carried).
//!
//! A machine's own clock runs until it reboots. So the store keeps an [`Anchor`] for some machines, which says how that
//! clock relates to the steady time. When no node has the time, the coordinator begins a new [`Era`] from those.

use super::calendar::{Calendar, PACE_MAX_PPM, Walls};
use super::{Bounds, CLOSE, Steady, nanos, wander};
use crate::checksum::checksum;
use crate::clocks::agree;
use crate::{COPIES, FeatureLevel, LogId, Time};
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
    /// If that is only a guess, the time lies so far to each side of it.
    #[n(4)]
    pub slack: Option<Bounds>,
    /// Release 0.6.0 does not say.
    #[n(5)]
    pub sighting: Option<Sighting>,
}

/// The last reading of the active coordinator's clock that a process has got. It limits how old that process's report is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Sighting {
    #[n(0)]
    pub clock: ClockId,
    #[n(1)]
    pub reading: u64,
    /// When it came, by the process's own clock.
    #[n(2)]
    pub at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Anchor {
    #[n(0)]
    pub clock: ClockId,
    /// The steady time was at least so far ahead of that clock.
    #[n(1)]
    pub offset: i64,
    #[n(2)]
    pub at: Steady,
    /// And at most so much further.
    #[n(3)]
    pub slack: Option<u64>,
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
    /// For so long nothing has stood in the way of this feature level. It is kept here because a coordinator of the last
    /// release drops it within a minute, which begins the wait anew.
    #[n(3)]
    pub probation: Option<(FeatureLevel, Duration)>,
}

/// A process's clocks, and when the coordinator heard of them.
#[derive(Clone, Copy, Debug)]
pub struct Witness {
    /// None for a coordinator.
    pub node: Option<LogId>,
    pub clocks: Clocks,
    pub heard_at: Time,
    /// How far its own clock is ahead of the coordinator's.
    pub lead: Bounds,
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

/// A time for a new era, as an offset from one node's clock. It is the least that the time can be, so that no delay of a
/// report shortens a lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Founding {
    pub founder: LogId,
    pub offset: i64,
    /// Delays may have left it so far behind.
    pub slack: Duration,
    pub basis: Basis,
    /// The calendar is to step so far ahead, which makes up for those delays in dates alone.
    pub date_lag_ms: i64,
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

impl Clocks {
    /// Where its steady time lies, if it has that of this era.
    pub fn time_of(&self, era: u64) -> Option<Bounds> {
        let (_, offset) = self.kept.filter(|it| it.0 == era)?;
        Some(self.slack.unwrap_or_default().shifted(offset))
    }
}

impl Sighting {
    pub fn new((clock, reading): (ClockId, u64), now: Time) -> Sighting {
        Sighting {
            clock,
            reading,
            at: now.0,
        }
    }
}

impl Witness {
    /// For a report that the coordinator with this clock has just got.
    pub fn new(node: Option<LogId>, clocks: Clocks, coordinator: ClockId, now: Time) -> Witness {
        let least = Steady(clocks.own).offset_from(now);
        let greatest = match clocks.sighting {
            Some(it) if it.clock == coordinator => (Steady(it.at).offset_from(Time(it.reading)))
                .saturating_add(nanos(wander(Time(clocks.own) - Time(it.at)))),
            Some(_) => i64::MAX,
            None => least,
        };
        Witness {
            node,
            clocks,
            heard_at: now,
            lead: Bounds::point(least).with(greatest.max(least)),
        }
    }

    /// A slow report leaves what a quicker one has shown in force, unless it contradicts that.
    pub fn narrow_by(&mut self, earlier: Witness) {
        let shared = earlier.at(self.heard_at).lead.shared_with(self.lead);
        if (earlier.node, earlier.clocks.id) == (self.node, self.clocks.id) {
            self.lead = shared.unwrap_or(self.lead);
        }
    }

    /// What is left of that knowledge later.
    pub fn at(mut self, now: Time) -> Witness {
        self.lead = self.lead.widened(wander(now - self.heard_at));
        self
    }

    /// Turns an offset from its clock into one from the coordinator's.
    pub fn for_coordinator(&self, offset: i64) -> Bounds {
        self.lead.shifted(offset)
    }

    /// Makes its node the founder, with an offset from the coordinator's clock.
    pub fn found(&self, time: Bounds, basis: Basis) -> Option<Founding> {
        let time = time - self.lead;
        Some(Founding {
            founder: self.node?,
            offset: time.least,
            slack: time.width(),
            basis,
            date_lag_ms: 0,
        })
    }
}

impl Evidence<'_> {
    /// For a new cluster, whose time begins with the wall clocks'. None if more must be awaited.
    pub fn found_first(&self) -> Option<Founding> {
        let (nodes, walls) = self.nodes_and_walls();
        let (wall, basis) = match walls.reached_by_majority() {
            Some(wall) => (wall, Basis::Estimated),
            // The few that a fault has left may have the wrong clocks.
            None if !self.is_over(&nodes) => return None,
            None => (walls.median()?, Basis::Unknown),
        };
        with_wall(&nodes, wall)?.found(walls.bounds_of(wall), basis)
    }

    /// None if more must be awaited.
    pub fn found(&self) -> Option<Founding> {
        let founding = self.found_steady()?;
        Some(Founding {
            date_lag_ms: self.date_lag_ms(founding).unwrap_or(0),
            ..founding
        })
    }

    /// An anchor is as far behind as the reports were slow from which it was made, and lacks the pace since then.
    /// Lifetimes must bear that, but dates may go to where most wall clocks are, as far as those two explain.
    fn date_lag_ms(&self, founding: Founding) -> Option<i64> {
        let (nodes, walls) = self.nodes_and_walls();
        let founder = (nodes.iter()).find(|it| it.node == Some(founding.founder))?;
        let time = founder.for_coordinator(founding.offset).greatest;
        let proven = walls.reached_by_majority()?.saturating_sub(time);
        // No report delays the founder's own wall clock, which so says where within a close bound they are.
        let own = founder.clocks.wall.saturating_sub(founding.offset);
        let lead_ms = own.clamp(proven, proven.saturating_add(nanos(CLOSE))) / MS;
        let slack = |it: &Witness| {
            let anchor = self.anchor_of(it)?;
            let age = Steady(it.clocks.own.saturating_add_signed(anchor.offset)) - anchor.at;
            let paced = age.min(ANCHORS_RENEWED) * PACE_MAX_PPM as u32 / 1_000_000;
            Some(Duration::from_nanos(anchor.slack?).saturating_add(paced))
        };
        let mut slacks = Vec::from_iter(self.witnesses.iter().filter_map(slack));
        slacks.sort_unstable();
        let slack = slacks.get(slacks.len() / 2).copied().unwrap_or_default();
        let explained_ms = nanos(slack.saturating_add(founding.slack)) / MS;
        let lag_ms = self.calendar.small_lag_ms(lead_ms)?.min(explained_ms);
        (lag_ms > nanos(CLOSE) / MS).then_some(lag_ms)
    }

    fn anchor_of(&self, witness: &Witness) -> Option<&Anchor> {
        (self.record.anchors.iter()).find(|it| it.clock == witness.clocks.id)
    }

    fn found_steady(&self) -> Option<Founding> {
        let (nodes, walls) = self.nodes_and_walls();
        let carried = |it| Some((it, Witness::for_coordinator(it, self.carried(it)?)));
        let mut times = Vec::from_iter(nodes.iter().copied().filter_map(carried));
        if times.len() >= COPIES {
            return founding(times, &nodes, Basis::Carried);
        }
        let coordinators = self.witnesses.iter().filter(|it| it.node.is_none());
        times.extend(coordinators.filter_map(carried));
        // One or two carriers may have stood still, or leapt. The wall clocks can then hold them back, or settle between them.
        let is_over = self.is_over(&nodes);
        let wall = (walls
            .reached_by_majority()
            .or(walls.vouched_for(self.word_ms)))
        .or(walls.slowest_half().filter(|_| is_over));
        let is_borne_out = |&(witness, time): &(&Witness, Bounds)| {
            let [own, by_wall] = [witness.clocks.wall, self.by_wall(witness)]
                .map(|it| witness.for_coordinator(it).least / MS);
            agree(by_wall, time.least / MS) && wall.is_some_and(|it| agree(it / MS, own))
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
        let stored = |it: &Witness| self.record.at.offset_from(Time(it.clocks.own));
        if let Some(wall) = wall.filter(|_| times.len() < COPIES) {
            let witness = with_wall(&nodes, wall)?;
            let time = self.by_wall(witness).max(stored(witness));
            let by = time.saturating_sub(witness.clocks.wall);
            times.push((witness, walls.bounds_of(wall).shifted(by)));
        }
        if times.is_empty() && is_over {
            let witness = closest(&nodes)?;
            return witness.found(witness.for_coordinator(stored(witness)), Basis::Unknown);
        }
        founding(times, &nodes, Basis::Estimated)
    }

    fn nodes_and_walls(&self) -> (Vec<&Witness>, Walls) {
        let nodes = Vec::from_iter(self.witnesses.iter().filter(|it| it.node.is_some()));
        let walls = nodes.iter().map(|it| it.for_coordinator(it.clocks.wall));
        let walls = Walls::new(walls, self.machines);
        (nodes, walls)
    }

    fn is_over(&self, nodes: &[&Witness]) -> bool {
        self.wait == Wait::Over || nodes.len() >= self.machines
    }

    /// The time that a machine has carried on. Its wall clock may mend its drift, as it would have under a running node.
    fn carried(&self, witness: &Witness) -> Option<i64> {
        let anchor = self.anchor_of(witness)?;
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

fn with_wall<'a>(nodes: &[&'a Witness], least: i64) -> Option<&'a Witness> {
    let is_it = |it: &&Witness| it.for_coordinator(it.clocks.wall).least == least;
    nodes.iter().copied().find(is_it)
}

fn closest<'a>(nodes: &[&'a Witness]) -> Option<&'a Witness> {
    nodes.iter().copied().min_by_key(|it| it.lead.width())
}

/// The middle one of these times, or the earlier of two. They are offsets from the coordinator's clock. Its own node
/// becomes the founder, so that a pause which the coordinator has hidden bears only on the choice.
pub fn founding(
    mut times: Vec<(&Witness, Bounds)>,
    nodes: &[&Witness],
    basis: Basis,
) -> Option<Founding> {
    let middle = Bounds::median(times.iter().map(|it| it.1))?;
    times.sort_by_key(|it| it.1.least);
    let witness = Some(times[(times.len() - 1) / 2].0).filter(|it| it.node.is_some());
    witness.or(closest(nodes))?.found(middle, basis)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three coordinators have kept running, and five nodes have rebooted. The true time is an hour ahead of all their own
    /// clocks. Returns how far a new era is behind that, and the calendar's step.
    fn found_ms(anchors_lag_ms: i64, wall_error_ms: i64) -> (i64, i64) {
        let (now, truth) = (Time(1_000_000_000), 3_600_000 * MS);
        let witness = |id: u64| {
            let clocks = Clocks {
                id: ClockId(id),
                own: now.0,
                wall: truth + wall_error_ms * MS,
                ..Clocks::default()
            };
            Witness::new((id >= 3).then_some(LogId(id)), clocks, ClockId(0), now)
        };
        let offset = truth - anchors_lag_ms * MS;
        let anchor = |id| Anchor {
            clock: ClockId(id),
            offset,
            at: Steady(now.0.saturating_add_signed(offset)),
            slack: Some((anchors_lag_ms * MS) as u64),
        };
        let evidence = Evidence {
            record: &TimeRecord {
                anchors: (0..3).map(anchor).collect(),
                ..TimeRecord::default()
            },
            calendar: Calendar::default(),
            witnesses: &Vec::from_iter((0..8).map(witness)),
            machines: 5,
            wait: Wait::Heard,
            word_ms: None,
        };
        let founding = evidence.found().unwrap();
        ((truth - founding.offset) / MS, founding.date_lag_ms)
    }

    #[test]
    fn dates_make_up_for_anchors_from_slow_reports_and_lifetimes_do_not() {
        assert_eq!(found_ms(30, 0), (30, 30));
        assert_eq!(found_ms(30, -10), (30, 20));
        // Fast clocks take dates no further than the delays explain, and nowhere if they are far off.
        assert_eq!(found_ms(30, 60), (30, 30));
        assert_eq!(found_ms(30, 3_600_000), (30, 0));
        assert_eq!(found_ms(0, 60), (0, 0));
        assert_eq!(found_ms(2, 0), (2, 0));
    }
}
