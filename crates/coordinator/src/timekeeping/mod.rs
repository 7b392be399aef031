//! The coordinator's part in the cluster's steady time. It never tells a running node the time. It keeps the calendar, sets
//! the pace, stores the anchors, and begins an era when no node has the time (rule: time-is-carried).

pub mod hearsay;

use crate::membership::Detector;
use crate::store::{Change, Store};
use crate::{Ticks, Turn};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::clocks::{
    Certainty, TOLERANCE_MS, WORD_MS, agree, machine_count, speakers,
};
use scatterback_protocol::map::{ClusterMap, MapChange, Member};
use scatterback_protocol::steady::{
    ANCHORS_RENEWED, Anchor, Basis, Bounds, CLOSE, ClockId, Clocks, Era, Evidence, Founding,
    TimeRecord, Wait, Walls, Witness, founding, nanos,
};
use scatterback_protocol::time::drift;
use scatterback_protocol::{FeatureLevel, LogId, NodeId, Steady, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// So many nodes' machines are anchored, and the store keeps a few more anchors for the coordinators and for the dead.
const ANCHORED_MAX: usize = 48;
const ANCHORS_MAX: usize = 64;
/// An anchor that is off by more is renewed at once. The pace alone does not take it that far.
const ANCHOR_ERROR_MAX: u64 = 100_000_000;
const MS: i64 = 1_000_000;

#[derive(Default)]
pub struct Timekeeper {
    nodes: BTreeMap<NodeId, Witness>,
    standbys: BTreeMap<ClockId, Witness>,
    /// How far the date that an operator vouches for is ahead of this process's clock, and until when.
    word: Option<(i64, Time)>,
    /// The operator also vouches that the time up to that date has passed.
    has_elapsed: bool,
    vacancy: Option<Vacancy>,
    /// Since when only one node has had the time, while others wait for it.
    lone_since: Option<Time>,
    /// Since when only slow reports have kept an era from beginning.
    narrows_since: Option<Ticks>,
}

/// A machine that has the time, and where that lies by its clock.
type Keeper = (Witness, Bounds);

/// No node is known to have the time.
struct Vacancy {
    era: Option<Era>,
    logs: BTreeSet<LogId>,
    /// Only a node that has seen this version of the map can no longer learn the time from a dead one.
    map_version: u64,
    /// When a node last joined.
    grew_at: Ticks,
}

impl Timekeeper {
    pub fn heard_node(&mut self, (id, log): (NodeId, LogId), clocks: Clocks, turn: &Turn) {
        let witness = witness(Some(log), clocks, self.nodes.get(&id), turn);
        self.nodes.insert(id, witness);
    }

    pub fn heard_standby(&mut self, clocks: Clocks, turn: &Turn) {
        let witness = witness(None, clocks, self.standbys.get(&clocks.id), turn);
        self.standbys.insert(clocks.id, witness);
    }

    pub fn accept(&mut self, wall_ms: u64, has_elapsed: bool, now: Time) {
        self.has_elapsed = has_elapsed;
        let lead_ms = Steady::from_ms(wall_ms).offset_from(now) / MS;
        self.word = Some((lead_ms, now + Duration::from_millis(WORD_MS)));
    }

    pub fn tick(
        &mut self,
        (store, is_slow): (&mut Store, bool),
        detector: &mut Detector,
        turn: &mut Turn,
    ) {
        let (map, now) = (&store.committed().map, turn.now);
        if map.feature_level < FeatureLevel::RELEASE_0_6 || store.draft().map.era != map.era {
            return;
        }
        self.word.take_if(|it| now >= it.1);
        let heartbeat = turn.config.timing.heartbeat();
        self.standbys.retain(|_, it| now < it.heard_at + heartbeat);
        let is_kept = map.up().any(|it| self.keeper(it, map, now).is_some());
        let founding = match map.era {
            _ if is_kept => {
                self.vacancy = None;
                (self.found_by_word(map, now))
                    .or_else(|| self.relieve_lone_keeper(store, detector, turn))
            }
            None => self.found_by_wall_time(map, detector, now),
            Some(_) => self.found(store, detector, turn),
        };
        if let Some(founding) = self.once_close(founding, store, detector, turn) {
            return self.begin_era(founding, store);
        }
        if is_kept && turn.is_due(Timing::retry) {
            detector.set_pace(self.keep_calendar(store, turn));
        }
        if is_kept && turn.is_due(Timing::heartbeat) {
            self.keep_anchors(store, is_slow, turn);
        }
    }

    /// What an era begins behind, every deadline comes late. So slow reports are asked for again. The longer that is in
    /// vain, the wider bounds will do.
    fn once_close(
        &mut self,
        founding: Option<Founding>,
        store: &Store,
        detector: &mut Detector,
        turn: &mut Turn,
    ) -> Option<Founding> {
        let (since, state) = (self.narrows_since.take(), store.committed());
        let waited = turn.since(since.unwrap_or(turn.ticks));
        if founding?.slack <= CLOSE + drift(waited) || Mutant::FoundOnSlowReports.is_on() {
            return founding;
        }
        Mark::SlowReportsAskedAgain.hit();
        if waited.is_zero() || turn.is_due(Timing::retry) {
            (state.map.up()).for_each(|it| detector.ping(it.id, state, turn));
        }
        self.narrows_since = since.or(Some(turn.ticks));
        None
    }

    /// What the member has said in its present incarnation.
    fn witness(&self, member: &Member, now: Time) -> Option<Witness> {
        let witness = (self.nodes.get(&member.id)).filter(|it| it.node == Some(member.log));
        witness.map(|it| it.at(now))
    }

    fn keeper(&self, member: &Member, map: &ClusterMap, now: Time) -> Option<Keeper> {
        let witness = self.witness(member, now)?;
        Some((witness, witness.clocks.time_of(map.era?.number)?))
    }

    /// One for each machine.
    fn keepers(&self, map: &ClusterMap, now: Time) -> Vec<Keeper> {
        let speakers = speakers(map).into_iter();
        speakers
            .filter_map(|it| self.keeper(it, map, now))
            .collect()
    }

    /// An operator says that the steady time has stood still while the wall clocks went on.
    fn found_by_word(&self, map: &ClusterMap, now: Time) -> Option<Founding> {
        let (word_ms, _) = self.word.filter(|_| self.has_elapsed)?;
        let keepers = self.keepers(map, now);
        let word_ms = word_ms - own_offset(&keepers)?.least / MS;
        let lead = walls(&keepers, map).vouched_for(Some(word_ms))?;
        let (witness, time) = keepers.iter().find(|it| wall_lead(it).least == lead)?;
        let step = lead.saturating_sub(map.calendar.lead_ms.saturating_mul(MS));
        (step / MS > TOLERANCE_MS as i64 && keepers.len() == speakers(map).len()).then_some(
            Founding {
                founder: witness.node?,
                offset: time.greatest.saturating_add(step),
                slack: Duration::ZERO,
                basis: Basis::Estimated,
                date_lag_ms: 0,
            },
        )
    }

    /// If the other nodes cannot hear the only one that has the time, one of them takes it over.
    fn relieve_lone_keeper(
        &mut self,
        store: &Store,
        detector: &mut Detector,
        turn: &mut Turn,
    ) -> Option<Founding> {
        let (state, since, now) = (store.committed(), self.lone_since.take(), turn.now);
        let map = &state.map;
        let mut keepers = map.up().filter_map(|it| self.keeper(it, map, now));
        let (keeper, time) = keepers.next().filter(|_| keepers.next().is_none())?;
        let has_era = |it: &&Member| {
            detector.health(it.id).map(|it| it.map_version) >= map.era.map(|it| it.number)
        };
        let others = map
            .up()
            .filter(has_era)
            .filter_map(|it| Some((it.id, self.witness(it, now)?)));
        let others = Vec::from_iter(others.filter(|(_, it)| it.node != keeper.node));
        others.first()?;
        let since = *self.lone_since.insert(since.unwrap_or(now));
        let heirs = (others.iter().map(|it| it.1))
            .filter(|it| it.heard_at >= since + turn.config.timing.heartbeat() / 2);
        if let Some(heir) = heirs.min_by_key(|it| it.lead.width()) {
            let founding = heir.found(time + keeper.lead, Basis::Carried)?;
            // No asking narrows the keeper's own bounds.
            let slack = founding.slack.saturating_sub(time.width());
            return Some(Founding { slack, ..founding });
        }
        if turn.is_due(Timing::silence) {
            (others.iter()).for_each(|it| detector.ping(it.0, state, turn));
        }
        None
    }

    /// Returns the pace.
    fn keep_calendar(&self, store: &mut Store, turn: &Turn) -> i16 {
        let map = &store.draft().map;
        let keepers = self.keepers(map, turn.now);
        let Some(own) = own_offset(&keepers).map(|it| it.least) else {
            return 0;
        };
        let mut word_ms = (self.word.filter(|_| !self.has_elapsed)).map(|it| it.0 - own / MS);
        let walls = walls(&keepers, map);
        if Mutant::CalendarStepsAhead.is_on() {
            word_ms = walls.majority().map(|it| it / MS);
        }
        let now = Steady(turn.now.0.saturating_add_signed(own));
        let mut calendar = map.calendar.follow(&walls, word_ms, now);
        if map.feature_level >= FeatureLevel::SHORT_PATHS {
            let is_vouched_for = walls.vouched_for(word_ms).is_some();
            let watermark_ms =
                map.expiry_watermark_ms * u64::from(!Mutant::ReviveSpentDates.is_on());
            calendar = calendar.succeeding(map.calendar, is_vouched_for, watermark_ms, now);
        }
        if calendar != map.calendar {
            let by_ms = calendar.lead_ms - map.calendar.lead_ms;
            tracing::info!(by_ms, "the calendar follows the wall clocks");
            store.propose(Change::Map(MapChange::Calendar(calendar)));
        }
        calendar.pace_ppm(&walls)
    }

    fn keep_anchors(&self, store: &mut Store, is_slow: bool, turn: &Turn) {
        let (map, old) = (&store.draft().map, &store.draft().time);
        let keepers = self.keepers(map, turn.now);
        let Some(own) = own_offset(&keepers) else {
            return;
        };
        let at = Steady(turn.now.0.saturating_add_signed(own.least));
        let nodes = keepers.iter().step_by(keepers.len().div_ceil(ANCHORED_MAX));
        let nodes = nodes.map(|(witness, time)| anchor(witness, *time));
        let coordinators = self.coordinators(turn);
        let coordinators = coordinators.map(|it| anchor(&it, own - it.lead));
        let mut anchors = Vec::from_iter(nodes.chain(coordinators));
        let is_stored = |new: &Anchor| {
            let same = old.anchors.iter().find(|it| it.clock == new.clock);
            let [slack, close] = [new.slack.unwrap_or(0), nanos(CLOSE) as u64];
            same.is_some_and(|it| {
                it.offset.abs_diff(new.offset) <= ANCHOR_ERROR_MAX.saturating_add(slack)
                    && it.slack.unwrap_or(0) <= slack.saturating_mul(2).saturating_add(close)
            })
        };
        let wall_lead_ms = walls(&keepers, map).median().unwrap_or(0) / MS;
        // Each write to a slow store can cost this coordinator its place. The anchors' error stays bounded meanwhile.
        let period = ANCHORS_RENEWED * if is_slow { 10 } else { 1 };
        if at < old.at + (period - turn.config.timing.heartbeat().min(ANCHORS_RENEWED))
            && anchors.iter().all(is_stored)
            && agree(wall_lead_ms, old.wall_lead_ms)
        {
            return;
        }
        let renewed = BTreeSet::from_iter(anchors.iter().map(|it| it.clock));
        anchors.extend(old.anchors.iter().filter(|it| !renewed.contains(&it.clock)));
        anchors.truncate(ANCHORS_MAX);
        store.propose(Change::Time(TimeRecord {
            at,
            wall_lead_ms,
            anchors,
            probation: old.probation,
        }));
    }

    fn coordinators(&self, turn: &Turn) -> impl Iterator<Item = Witness> {
        let own = witness(None, turn.config.clocks(turn.now), None, turn);
        let standbys = self.standbys.values().map(|it| it.at(turn.now));
        standbys.filter(|it| is_timely(it, turn)).chain([own])
    }

    /// A cluster that has risen from feature level 8 goes on from the time by which its keys have expired so far.
    fn found_by_wall_time(
        &self,
        map: &ClusterMap,
        detector: &Detector,
        now: Time,
    ) -> Option<Founding> {
        let speakers = speakers(map);
        let times = Vec::from_iter(speakers.iter().filter_map(|member| {
            let (witness, health) = self.witness(member, now).zip(detector.health(member.id))?;
            let offset =
                (witness.clocks.wall).saturating_sub(health.clock_ahead_ms.saturating_mul(MS));
            (health.certainty == Some(Certainty::Sure))
                .then_some((witness, witness.for_coordinator(offset)))
        }));
        let times = Vec::from_iter(times.iter().map(|(witness, time)| (witness, *time)));
        (times.len() * 2 > speakers.len()).then(|| founding(times, &[], Basis::Estimated))?
    }

    fn found(
        &mut self,
        store: &Store,
        detector: &mut Detector,
        turn: &mut Turn,
    ) -> Option<Founding> {
        let (state, now, timing) = (store.committed(), turn.now, turn.config.timing);
        let (map, record) = (&state.map, &state.time);
        let logs = BTreeSet::from_iter(map.up().map(|it| it.log));
        self.vacancy.take_if(|it| it.era != map.era);
        let vacancy = self.vacancy.get_or_insert(Vacancy {
            era: map.era,
            logs: logs.clone(),
            map_version: map.version,
            grew_at: turn.ticks,
        });
        if !vacancy.logs.is_subset(&logs) {
            vacancy.map_version = map.version;
        }
        if !logs.is_subset(&vacancy.logs) {
            vacancy.grew_at = turn.ticks;
        }
        vacancy.logs = logs;
        let (map_version, waited) = (vacancy.map_version, turn.since(vacancy.grew_at));
        let timely = |it: &Member| self.witness(it, now).filter(|it| is_timely(it, turn));
        let has_spoken = |it: &&Member| {
            let is_recent =
                |it: scatterback_protocol::health::Health| it.map_version >= map_version;
            timely(it).is_some() && detector.health(it.id).is_some_and(is_recent)
        };
        let unheard = Vec::from_iter(map.up().filter(|it| !has_spoken(it)).map(|it| it.id));
        let mut witnesses = Vec::from_iter(speakers(map).into_iter().filter_map(timely));
        if waited.is_zero() || turn.is_due(Timing::retry) {
            (unheard.iter()).for_each(|&node| detector.ping(node, state, turn));
        }
        // Such a node may have the time. If it is cut off from this coordinator for good, the anchors must stand in for it.
        if !unheard.is_empty() && waited < timing.heartbeat() * 4 {
            return None;
        }
        witnesses.extend(self.coordinators(turn));
        let forgotten = TimeRecord {
            anchors: Vec::new(),
            ..record.clone()
        };
        let evidence = Evidence {
            record: if Mutant::ForgetAnchors.is_on() {
                &forgotten
            } else {
                record
            },
            calendar: map.calendar,
            witnesses: &witnesses,
            machines: machine_count(map),
            wait: match waited {
                _ if waited >= timing.missing_clocks() => Wait::Over,
                _ if waited >= timing.heartbeat() / 2 => Wait::Heard,
                _ => Wait::Brief,
            },
            word_ms: self.word.map(|it| it.0),
        };
        match map.era?.number {
            0 => evidence.found_first(),
            _ => evidence.found(),
        }
    }

    fn begin_era(&mut self, founding: Founding, store: &mut Store) {
        let Founding {
            founder,
            offset,
            slack,
            basis,
            date_lag_ms,
        } = founding;
        tracing::info!(%founder, ?basis, ?slack, date_lag_ms, "beginning a new era of the steady time");
        Mark::EraBegun.hit();
        self.lone_since = None;
        let witness = self.nodes.values().find(|it| it.node == Some(founder));
        let anchor = anchor(
            witness.expect("the founder was heard"),
            Bounds::point(offset),
        );
        let (state, mut record) = (store.draft(), store.draft().time.clone());
        record.at = anchor.at;
        (record.anchors).retain(|it| basis == Basis::Carried && it.clock != anchor.clock);
        // They must not put the next era ahead of this one, and are renewed as soon as their machines have the time.
        for it in &mut record.anchors {
            (it.offset, it.slack) = (it.offset.saturating_sub(nanos(slack)), Some(u64::MAX));
        }
        record.anchors.insert(0, anchor);
        let (number, mut calendar) = (state.counter + 1, state.map.calendar);
        if state.map.clock_step_ms.is_some() {
            store.propose(Change::Map(MapChange::ClockStep(None)));
        }
        if basis == Basis::Unknown {
            store.propose(Change::Map(MapChange::Calendar(calendar.as_guess())));
        } else if date_lag_ms > 0 {
            calendar.lead_ms += date_lag_ms;
            store.propose(Change::Map(MapChange::Calendar(calendar)));
        }
        store.propose(Change::Time(record));
        store.propose(Change::Map(MapChange::Era(Era {
            number,
            founder,
            offset,
        })));
    }
}

/// For a report that has just come.
fn witness(node: Option<LogId>, clocks: Clocks, earlier: Option<&Witness>, turn: &Turn) -> Witness {
    let mut witness = Witness::new(node, clocks, turn.clock().0, turn.now);
    if Mutant::ReportsTakeNoTime.is_on() {
        witness.lead.greatest = witness.lead.least;
    } else if let Some(&earlier) = earlier {
        witness.narrow_by(earlier);
    }
    witness
}

/// A report that may be older says too little to count as one.
fn is_timely(witness: &Witness, turn: &Turn) -> bool {
    witness.lead.width() < turn.config.timing.heartbeat() || Mutant::FoundOnSlowReports.is_on()
}

/// How far the steady time is ahead of this process's clock.
fn own_offset(keepers: &[Keeper]) -> Option<Bounds> {
    Bounds::median(keepers.iter().map(|(it, time)| *time + it.lead))
}

fn wall_lead((witness, time): &Keeper) -> Bounds {
    Bounds::point(witness.clocks.wall) - *time
}

fn walls(keepers: &[Keeper], map: &ClusterMap) -> Walls {
    Walls::new(keepers.iter().map(wall_lead), machine_count(map))
}

fn anchor(witness: &Witness, time: Bounds) -> Anchor {
    Anchor {
        clock: witness.clocks.id,
        offset: time.least,
        at: Steady(witness.clocks.own.saturating_add_signed(time.least)),
        slack: Some(nanos(time.width()) as u64),
    }
}
