//! Working out the cluster's time from the nodes' wall clocks (rule: clocks-are-outvoted).
//!
//! Each clock is kept as its *offset*, which is how many milliseconds it is ahead of this
//! coordinator's monotonic clock. So readings of different ages can be compared, and the
//! coordinator's own wall clock does not come into it.

use super::Detector;
use crate::store::State;
use crate::{Ticks, Turn};
use scatterback_protocol::clocks::{
    ClockReading, ClockStatus, WrongClock, agree, majority, moment_of_reading,
};
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, FeatureLevel, LogId, Time, Timing};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Clocks {
    /// One for each member that is up.
    nodes: BTreeMap<LogId, NodeClock>,
    /// These are timed in the next poll, whose clock is read after they have arrived.
    arrived: Vec<ClockReading>,
    /// The offset of the cluster's time, once that is known.
    offset: Option<i64>,
    /// The last that a majority agreed on.
    voted: Option<i64>,
    lacks_majority: bool,
}

struct NodeClock {
    first_asked: Ticks,
    is_awaited: bool,
    sample: Option<Sample>,
    /// Since when its readings have given another time for the cluster's than this coordinator has.
    dissents_since_ms: Option<i64>,
    /// The cluster's time moved then. The node is told with its first reading that was asked for since.
    awaits_news_since: Option<Time>,
}

#[derive(Clone, Copy)]
struct Sample {
    reading: ClockReading,
    /// This coordinator's monotonic clock at the reading, to within half a round trip.
    at_ms: i64,
}

/// What is known of the clocks, with one offset for each machine.
struct Ballot {
    machines: usize,
    /// Their wall clocks, in order.
    walls: Vec<i64>,
    /// What they have been told before, in order.
    told: Vec<i64>,
    /// The nodes that have not answered have had time to.
    is_complete: bool,
}

impl Clocks {
    pub fn heard(&mut self, reading: ClockReading) {
        self.arrived.push(reading);
    }

    pub fn jumped(&mut self, log: LogId, from: Addr, turn: &mut Turn) {
        if let Some(node) = self.nodes.get_mut(&log) {
            node.is_awaited = true;
            ask(from, turn);
        }
    }

    /// Asks new members at once, since they serve nothing until they know the time.
    pub fn follow_map(&mut self, map: &ClusterMap, turn: &mut Turn) {
        // With a node that cannot be asked there might never be a majority. The nodes see that in
        // the map too, and ask each other.
        let can_ask_all =
            turn.config.supports_safeguards() && map.all_up_support(FeatureLevel::SAFEGUARDS);
        if !map.is_formed() || !can_ask_all {
            *self = Clocks::default();
            return;
        }
        let mut known = std::mem::take(&mut self.nodes);
        for member in map.up() {
            let node = known.remove(&member.log).unwrap_or_else(|| {
                ask(member.profile.peer_addr, turn);
                NodeClock {
                    first_asked: turn.ticks,
                    is_awaited: true,
                    sample: None,
                    dissents_since_ms: None,
                    awaits_news_since: None,
                }
            });
            self.nodes.insert(member.log, node);
        }
    }

    /// Beside an old node no time is told, but a node may have kept a correction, which goes wrong as
    /// its clock is slewed. So it is shown this coordinator's clock, if most machines report the like.
    /// This comes before [`Self::poll`].
    pub fn keep_in_step(
        &self,
        is_tick: bool,
        map: &ClusterMap,
        detector: &Detector,
        turn: &mut Turn,
    ) {
        let own = own_offset(turn);
        if !detector
            .usual_clock_offset()
            .is_some_and(|it| agree(it, own))
        {
            return;
        }
        for reading in &self.arrived {
            if let Some(member) = map.master_of(reading.log)
                && let Some(at) = moment_of_reading(reading, turn.now, turn.config.timing)
                && let Ok(cluster_ms) = u64::try_from(own.saturating_add(millis(at)))
            {
                let (log, read_at) = (reading.log, reading.read_at);
                let message = ToNode::TellTime {
                    log,
                    read_at,
                    cluster_ms,
                };
                turn.out.send(member.profile.peer_addr, message);
            }
        }
        if is_tick && turn.is_due(Timing::heartbeat) {
            let has_correction = |it: &&Member| {
                detector
                    .health(it.id)
                    .is_some_and(|it| it.clock_ahead_ms != 0)
            };
            map.up()
                .filter(has_correction)
                .for_each(|it| ask(it.profile.peer_addr, turn));
        }
    }

    pub fn poll(&mut self, is_tick: bool, state: &State, turn: &mut Turn) {
        let (map, mut misled) = (&state.map, Vec::new());
        for reading in std::mem::take(&mut self.arrived) {
            if self.record(reading, turn) {
                misled.push(reading.log);
            }
            if self.ends_wait_for_news(reading)
                && let Some(member) = map.master_of(reading.log)
                && let Some((sample, offset)) = self.sample(member).zip(self.offset)
                && (agree(sample.wall(), offset) || self.may_overrule(member, map))
            {
                self.tell(member, turn);
            }
        }
        if !misled.is_empty() || is_tick && turn.is_due(Timing::heartbeat) {
            let before = self.offset;
            self.count_votes(map, turn);
            let has_moved = !before.zip(self.offset).is_some_and(|(a, b)| agree(a, b));
            if has_moved && before.is_some() {
                self.ask_dissenters_again(map, turn);
            }
            let is_misled = |it: &Member| misled.contains(&it.log) && self.may_overrule(it, map);
            for member in map.up().filter(|it| has_moved || is_misled(it)) {
                self.tell(member, turn);
            }
        }
        if is_tick {
            self.ask_those_due(map, turn);
        }
    }

    /// The cluster's time, if it is known.
    pub fn now_ms(&self, turn: &Turn) -> Option<u64> {
        u64::try_from(self.offset?.saturating_add(millis(turn.now))).ok()
    }

    /// Whether every node has saved the expiry of its keys up to this map's expiry watermark.
    pub fn have_all_swept(&self, map: &ClusterMap) -> bool {
        let swept_for = |member| self.sample(member)?.reading.swept_for_map;
        map.up().all(|it| swept_for(it) == Some(map.version))
    }

    pub fn status(&self, map: &ClusterMap, detector: &Detector, turn: &Turn) -> ClockStatus {
        let nodes = map
            .up()
            .filter_map(|it| Some((&it.profile.name, self.sample(it)?.wall())));
        let wrong = |(name, wall): (&String, i64)| {
            let offset = self.offset.filter(|&offset| !agree(wall, offset))?;
            Some(WrongClock {
                name: name.clone(),
                ahead_ms: wall.saturating_sub(offset),
            })
        };
        let all = nodes.chain([(&turn.config.name, own_offset(turn))]);
        let reported = map.up().filter_map(|it| {
            let (name, ahead_ms) = (&it.profile.name, detector.clock_ahead_ms(it.id)?);
            Some(WrongClock {
                name: name.clone(),
                ahead_ms,
            })
        });
        ClockStatus {
            wrong: all.filter_map(wrong).chain(reported).collect(),
            lacks_majority: self.lacks_majority,
        }
    }

    fn sample(&self, member: &Member) -> Option<Sample> {
        self.nodes.get(&member.log)?.sample
    }

    /// Returns whether the node needs to be told the time.
    fn record(&mut self, reading: ClockReading, turn: &Turn) -> bool {
        let at = moment_of_reading(&reading, turn.now, turn.config.timing);
        let Some((node, at_ms)) = self.nodes.get_mut(&reading.log).zip(at.map(millis)) else {
            return false;
        };
        let sample = Sample { reading, at_ms };
        node.sample = Some(sample);
        node.is_awaited = reading.cluster_ms.is_none();
        // A node that has yet to be told the time has only its wall clock to go by.
        let own = sample.told().unwrap_or(sample.wall());
        let dissents = self.offset.is_some_and(|it| !agree(it, own));
        node.dissents_since_ms = dissents.then(|| node.dissents_since_ms.unwrap_or(at_ms));
        let is_right = self.offset.is_some_and(|it| agree(it, sample.wall()));
        !is_right || reading.cluster_ms != Some(reading.wall_ms)
    }

    /// The offset also moves if this coordinator's monotonic clock has stood still in a pause. A reading
    /// from before that would then be matched with a time from after it.
    fn ask_dissenters_again(&mut self, map: &ClusterMap, turn: &mut Turn) {
        for member in map.up() {
            if let Some(node) = self.nodes.get_mut(&member.log)
                && let Some((sample, offset)) = node.sample.zip(self.offset)
                && !(agree(sample.wall(), offset) && sample.goes_by_own_clock())
            {
                (node.is_awaited, node.awaits_news_since) = (true, Some(turn.now));
                ask(member.profile.peer_addr, turn);
            }
        }
    }

    /// This comes after [`Self::record`], which may have passed over the reading.
    fn ends_wait_for_news(&mut self, reading: ClockReading) -> bool {
        let Some(node) = self.nodes.get_mut(&reading.log) else {
            return false;
        };
        let is_recorded = node.sample.is_some_and(|it| it.reading == reading);
        let is_fresh = |since: &mut Time| is_recorded && Time(reading.asked_at) >= *since;
        node.awaits_news_since.take_if(is_fresh).is_some()
    }

    /// A node that has another time may be right, if this coordinator's monotonic clock has stood
    /// still in a pause. So it is overruled only once most machines have been read again and bear out the
    /// offset, or all have been read again.
    fn may_overrule(&self, member: &Member, map: &ClusterMap) -> bool {
        let Some(since_ms) = (self.nodes.get(&member.log)).and_then(|it| it.dissents_since_ms)
        else {
            return true;
        };
        let mut machines = BTreeMap::new();
        for member in map.up() {
            if let Some(sample) = self.sample(member) {
                // It is a machine's first node that votes for it.
                machines.entry(&member.profile.machine).or_insert(sample);
            }
        }
        let fresh = || machines.values().filter(|it| it.at_ms >= since_ms);
        let is_offset = |time: Option<i64>| time.zip(self.offset).is_some_and(|(a, b)| agree(a, b));
        let supporters = fresh().filter(|it| is_offset(Some(it.wall())) || is_offset(it.told()));
        supporters.count() * 2 > machines.len() || fresh().count() == machines.len()
    }

    fn count_votes(&mut self, map: &ClusterMap, turn: &Turn) {
        let mut machines: BTreeMap<&str, (Option<i64>, Option<i64>)> = BTreeMap::new();
        for member in map.up() {
            let (wall, told) = machines.entry(&member.profile.machine).or_default();
            if let Some(sample) = self.sample(member) {
                (*wall, *told) = (wall.or(Some(sample.wall())), told.or(sample.told()));
            }
        }
        let waited = turn.config.ticks_in(Timing::probe);
        let mut nodes = self.nodes.values();
        let mut ballot = Ballot {
            machines: machines.len(),
            walls: machines.values().filter_map(|it| it.0).collect(),
            told: machines.values().filter_map(|it| it.1).collect(),
            is_complete: nodes
                .all(|it| it.sample.is_some() || turn.ticks - it.first_asked > waited),
        };
        ballot.walls.sort_unstable();
        ballot.told.sort_unstable();
        self.voted = ballot.majority().or(self.voted);
        let without_vote = || ballot.without_majority(own_offset(turn));
        self.offset = self.voted.or_else(without_vote).or(self.offset);
        self.lacks_majority =
            ballot.is_complete && ballot.walls.len() > 1 && ballot.majority().is_none();
    }

    fn tell(&self, member: &Member, turn: &mut Turn) {
        if let (Some(offset), Some(sample)) = (self.offset, self.sample(member))
            && self.nodes[&member.log].awaits_news_since.is_none()
            && let Ok(cluster_ms) = u64::try_from(offset.saturating_add(sample.at_ms))
        {
            let message = ToNode::TellTime {
                log: member.log,
                read_at: sample.reading.read_at,
                cluster_ms,
            };
            turn.out.send(member.profile.peer_addr, message);
        }
    }

    fn ask_those_due(&mut self, map: &ClusterMap, turn: &mut Turn) {
        let [heartbeat, retry] =
            [Timing::heartbeat, Timing::retry].map(|it| turn.config.ticks_in(it));
        for member in map.up() {
            let Some(node) = self.nodes.get_mut(&member.log) else {
                continue;
            };
            let period = if node.is_awaited { retry } else { heartbeat };
            if (turn.ticks + u64::from(member.id.0)).is_multiple_of(period) {
                node.is_awaited = true;
                ask(member.profile.peer_addr, turn);
            }
        }
    }
}

impl Sample {
    fn wall(self) -> i64 {
        (self.reading.wall_ms as i64).saturating_sub(self.at_ms)
    }

    fn goes_by_own_clock(self) -> bool {
        self.told().is_none_or(|it| agree(it, self.wall()))
    }

    fn told(self) -> Option<i64> {
        Some((self.reading.cluster_ms? as i64).saturating_sub(self.at_ms))
    }
}

impl Ballot {
    fn majority(&self) -> Option<i64> {
        majority(&self.walls, self.machines)
    }

    /// Until this coordinator has seen a majority, the cluster goes on from the time that its nodes
    /// were told. If they were not, the time that they get now will stay, so no single machine may
    /// decide it. It is that of most machines that have answered, or else the middle one of at least
    /// three once all have. The coordinator's `own` clock only breaks ties, since it may be a node's.
    fn without_majority(&self, own: i64) -> Option<i64> {
        let nearest_middle = |all: &[i64]| {
            let middles = [all.len().checked_sub(1)? / 2, all.len() / 2].map(|at| all[at]);
            middles.into_iter().min_by_key(|it| it.abs_diff(own))
        };
        let first_time = || {
            let has_middle = self.walls.len() >= self.machines.max(3);
            let middle = nearest_middle(&self.walls).filter(|_| has_middle);
            let agreed = majority(&self.walls, self.walls.len());
            agreed.or(middle).filter(|_| self.is_complete)
        };
        nearest_middle(&self.told).or_else(first_time)
    }
}

/// Beside a node of release `8b5a952` no time is told, and a node may go by its own clock. So the
/// clocks in the reports of health are compared. A late report passes for that of a slow clock, so
/// this only decides where slots go.
#[derive(Default)]
pub struct Reported {
    /// The offset on which most machines agree.
    pub usual: Option<i64>,
    /// Too few machines have reported to outvote one. Two that agree are enough.
    pub are_too_few: bool,
}

pub fn reported(map: &ClusterMap, detector: &Detector, turn: &Turn) -> Reported {
    if !turn.config.supports_safeguards() || map.all_up_support(FeatureLevel::SAFEGUARDS) {
        return Reported::default();
    }
    let reports = map
        .up()
        .filter_map(|it| Some((&it.profile.machine, detector.clock_offset(it.id)?)));
    let mut walls = Vec::from_iter(BTreeMap::from_iter(reports).into_values());
    walls.sort_unstable();
    let usual = majority(&walls, walls.len());
    Reported {
        usual,
        are_too_few: usual.is_none() && walls.len() < 3,
    }
}

/// How many milliseconds a wall clock that shows this now is ahead of the monotonic one.
pub fn offset_of(wall_ms: u64, turn: &Turn) -> i64 {
    (wall_ms as i64).saturating_sub(millis(turn.now))
}

fn ask(node: Addr, turn: &mut Turn) {
    let asked_at = turn.now.0;
    turn.out.send(node, ToNode::AskTime { asked_at });
}

fn own_offset(turn: &Turn) -> i64 {
    offset_of(turn.wall_ms, turn)
}

fn millis(time: Time) -> i64 {
    (time.0 / 1_000_000) as i64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::message::Message;
    use std::time::Duration;

    #[test]
    fn only_a_prompt_answer_to_this_process_is_recorded() {
        let (store, mut driver) = (testing::store(4), Driver::new());
        let mut map = store.committed().map.clone();
        map.feature_level = FeatureLevel::SAFEGUARDS;
        let mut turn = driver.turn();
        turn.now = Time(0) + Duration::from_secs(100);
        for (asked_at_ms, is_recorded) in [(99_500, true), (90_000, false), (900_000, false)] {
            let (mut clocks, member) = (Clocks::default(), map.up().next().unwrap());
            clocks.follow_map(&map, &mut turn);
            let reading = ClockReading {
                log: member.log,
                asked_at: asked_at_ms * 1_000_000,
                ..ClockReading::default()
            };
            clocks.record(reading, &turn);
            assert_eq!(
                clocks.sample(member).is_some(),
                is_recorded,
                "{asked_at_ms}"
            );
        }
    }

    /// The coordinator's monotonic clock has missed a minute since the other nodes were read.
    #[test]
    fn a_node_that_joins_after_a_hidden_pause_is_told_only_the_right_time() {
        let (store, mut driver) = (testing::store(4), Driver::new());
        let (state, mut clocks) = (store.committed(), Clocks::default());
        let logs = Vec::from_iter(state.map.up().map(|it| it.log));
        clocks.follow_map(&state.map, &mut driver.turn());
        let mut times_told_after = |logs: &[LogId], wall_ms: u64, knows_the_time: bool| {
            driver.now = driver.now + Duration::from_millis(10);
            for &log in logs {
                clocks.heard(ClockReading {
                    log,
                    asked_at: driver.now.0,
                    wall_ms,
                    cluster_ms: knows_the_time.then_some(wall_ms),
                    ..ClockReading::default()
                });
            }
            clocks.poll(false, state, &mut driver.turn());
            Vec::from_iter(driver.out.messages.drain(..).filter_map(|it| match it.1 {
                Message::Node(ToNode::TellTime { cluster_ms, .. }) => Some(cluster_ms),
                _ => None,
            }))
        };
        assert_eq!(times_told_after(&logs[..3], 5000, true), [5000; 3]);
        assert!(times_told_after(&logs[3..], 65_000, false).is_empty());
        let told = times_told_after(&logs[..3], 65_010, true);
        assert_eq!(told, [65_010, 65_010, 65_010, 65_000]);
    }

    #[test]
    fn a_majority_decides_and_without_one_the_cluster_keeps_its_time() {
        const H: i64 = 3_600_000;
        // The machines, their clocks, what they were told, the coordinator's clock, and whether the
        // silent have had time.
        let cases: [(_, &[_], &[_], _, _, _); 14] = [
            (4, &[0, 0, 0, H], &[], H, true, Some(0)),
            (4, &[-H, 0, 0, 0], &[], -H, true, Some(0)),
            (4, &[0, H, H, H], &[0; 4], 0, true, Some(H)),
            (4, &[0, 0, H, H], &[0; 4], H, true, Some(0)),
            (4, &[H, 2 * H, 3 * H, 4 * H], &[0; 4], H, true, Some(0)),
            (4, &[H], &[0], H, false, Some(0)),
            (4, &[H, H], &[], H, false, None),
            (4, &[0, 0, H, H], &[], 0, true, Some(0)),
            (1, &[H], &[], 0, true, None),
            (9, &[0], &[], H, true, None),
            (2, &[0, H], &[], H, true, None),
            (9, &[0, 0, H], &[], H, true, Some(0)),
            (9, &[0, H, 2 * H], &[], H, true, None),
            (3, &[0, H, 2 * H], &[], 2 * H, true, Some(H)),
        ];
        for (row, (machines, walls, told, own, is_complete, expected)) in
            cases.into_iter().enumerate()
        {
            let ballot = Ballot {
                machines,
                walls: walls.into(),
                told: told.into(),
                is_complete,
            };
            let found = ballot.majority().or(ballot.without_majority(own));
            assert_eq!(found, expected, "row {row}");
        }
    }
}
