//! The coordinator's part in the cluster's steady time. It never tells a running node the time. It keeps the calendar, sets
//! the pace, stores the anchors, and begins an era when no node has the time (rule: time-is-carried).

pub mod hearsay;

use crate::Turn;
use crate::membership::Detector;
use crate::store::{Change, Store};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::clocks::{
    Certainty, TOLERANCE_MS, WORD_MS, agree, machine_count, speakers,
};
use scatterback_protocol::map::{ClusterMap, MapChange, Member};
use scatterback_protocol::steady::{
    ANCHORS_RENEWED, Anchor, Basis, ClockId, Clocks, Era, Evidence, Founding, TimeRecord, Wait,
    Walls, Witness, founding, median,
};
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
}

/// No node is known to have the time.
struct Vacancy {
    era: Option<Era>,
    logs: BTreeSet<LogId>,
    /// Only a node that has seen this version of the map can no longer learn the time from a dead one.
    map_version: u64,
    /// When a node last joined.
    grew_at: Time,
}

impl Timekeeper {
    pub fn heard_node(&mut self, (id, log): (NodeId, LogId), clocks: Clocks, heard_at: Time) {
        let node = Some(log);
        (self.nodes).insert(
            id,
            Witness {
                node,
                clocks,
                heard_at,
            },
        );
    }

    pub fn heard_standby(&mut self, clocks: Clocks, heard_at: Time) {
        let node = None;
        (self.standbys).insert(
            clocks.id,
            Witness {
                node,
                clocks,
                heard_at,
            },
        );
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
        if map.up().any(|it| self.keeper(it, map).is_some()) {
            self.vacancy = None;
            let by_word = self.found_by_word(map);
            if let Some(founding) =
                by_word.or_else(|| self.relieve_lone_keeper(store, detector, turn))
            {
                return self.begin_era(founding, store);
            }
            if turn.is_due(Timing::retry) {
                detector.set_pace(self.keep_calendar(store, turn));
            }
            if turn.is_due(Timing::heartbeat) {
                self.keep_anchors(store, is_slow, turn);
            }
        } else if let Some(founding) = match map.era {
            None => self.found_by_wall_time(map, detector),
            Some(_) => self.found(store, detector, turn),
        } {
            self.begin_era(founding, store);
        }
    }

    /// What the member has said in its present incarnation.
    fn witness(&self, member: &Member) -> Option<&Witness> {
        (self.nodes.get(&member.id)).filter(|it| it.node == Some(member.log))
    }

    /// The same, and its offset, if it has the time.
    fn keeper(&self, member: &Member, map: &ClusterMap) -> Option<(&Witness, i64)> {
        let witness = self.witness(member)?;
        let (era, offset) = witness.clocks.kept?;
        (era == map.era?.number).then_some((witness, offset))
    }

    /// One for each machine.
    fn keepers(&self, map: &ClusterMap) -> Vec<(&Witness, i64)> {
        let speakers = speakers(map).into_iter();
        speakers.filter_map(|it| self.keeper(it, map)).collect()
    }

    /// An operator says that the steady time has stood still while the wall clocks went on.
    fn found_by_word(&self, map: &ClusterMap) -> Option<Founding> {
        let (word_ms, _) = self.word.filter(|_| self.has_elapsed)?;
        let keepers = self.keepers(map);
        let lead = walls(&keepers, map).vouched_for(Some(word_ms - own_offset(&keepers)? / MS))?;
        let (witness, offset) = keepers
            .iter()
            .find(|(it, offset)| it.clocks.wall.saturating_sub(*offset) == lead)?;
        let step = lead.saturating_sub(map.calendar.lead_ms.saturating_mul(MS));
        (step / MS > TOLERANCE_MS as i64 && keepers.len() == speakers(map).len()).then_some(
            Founding {
                founder: witness.node?,
                offset: offset.saturating_add(step),
                basis: Basis::Estimated,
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
        let (state, since) = (store.committed(), self.lone_since.take());
        let map = &state.map;
        let mut keepers = map.up().filter_map(|it| self.keeper(it, map));
        let (keeper, offset) = keepers.next().filter(|_| keepers.next().is_none())?;
        let has_era = |it: &&Member| {
            detector.health(it.id).map(|it| it.map_version) >= map.era.map(|it| it.number)
        };
        let others = map
            .up()
            .filter(has_era)
            .filter_map(|it| Some((it.id, self.witness(it)?)));
        let others = Vec::from_iter(others.filter(|(_, it)| it.node != keeper.node));
        let heir = others.iter().map(|it| it.1).max_by_key(|it| it.heard_at)?;
        let since = since.unwrap_or(turn.now);
        if heir.heard_at >= since + turn.config.timing.heartbeat() / 2 {
            return Some(Founding {
                founder: heir.node?,
                offset: heir.from_coordinator(keeper.for_coordinator(offset)),
                basis: Basis::Carried,
            });
        }
        if turn.is_due(Timing::silence) {
            (others.iter()).for_each(|it| detector.ping(it.0, state, turn));
        }
        self.lone_since = Some(since);
        None
    }

    /// Returns the pace.
    fn keep_calendar(&self, store: &mut Store, turn: &Turn) -> i16 {
        let map = &store.draft().map;
        let keepers = self.keepers(map);
        let Some(own) = own_offset(&keepers) else {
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
        let keepers = self.keepers(map);
        let Some(own) = own_offset(&keepers) else {
            return;
        };
        let at = Steady(turn.now.0.saturating_add_signed(own));
        let nodes = keepers.iter().step_by(keepers.len().div_ceil(ANCHORED_MAX));
        let nodes = nodes.map(|&(witness, offset)| anchor(witness, offset));
        let coordinators = self.coordinators(turn);
        let coordinators = coordinators.map(|it| anchor(&it, it.from_coordinator(own)));
        let mut anchors = Vec::from_iter(nodes.chain(coordinators));
        let is_stored = |new: &Anchor| {
            let same = old.anchors.iter().find(|it| it.clock == new.clock);
            same.is_some_and(|it| it.offset.abs_diff(new.offset) <= ANCHOR_ERROR_MAX)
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
        }));
    }

    fn coordinators(&self, turn: &Turn) -> impl Iterator<Item = Witness> {
        let own = Witness {
            node: None,
            clocks: turn.config.clocks(turn.now),
            heard_at: turn.now,
        };
        self.standbys.values().copied().chain([own])
    }

    /// A cluster that has risen from feature level 8 goes on from the time by which its keys have expired so far.
    fn found_by_wall_time(&self, map: &ClusterMap, detector: &Detector) -> Option<Founding> {
        let speakers = speakers(map);
        let times = Vec::from_iter(speakers.iter().filter_map(|member| {
            let (witness, health) = self.witness(member).zip(detector.health(member.id))?;
            let offset =
                (witness.clocks.wall).saturating_sub(health.clock_ahead_ms.saturating_mul(MS));
            (health.certainty == Some(Certainty::Sure)).then_some((witness, offset))
        }));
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
            grew_at: now,
        });
        if !vacancy.logs.is_subset(&logs) {
            vacancy.map_version = map.version;
        }
        if !logs.is_subset(&vacancy.logs) {
            vacancy.grew_at = now;
        }
        vacancy.logs = logs;
        let (map_version, waited) = (vacancy.map_version, now - vacancy.grew_at);
        let has_spoken = |it: &&Member| {
            let is_recent =
                |it: scatterback_protocol::health::Health| it.map_version >= map_version;
            self.witness(it).is_some() && detector.health(it.id).is_some_and(is_recent)
        };
        let unheard = Vec::from_iter(map.up().filter(|it| !has_spoken(it)).map(|it| it.id));
        if waited.is_zero() || turn.is_due(Timing::retry) {
            (unheard.iter()).for_each(|&node| detector.ping(node, state, turn));
        }
        // Such a node may have the time. If it is cut off from this coordinator for good, the anchors must stand in for it.
        if !unheard.is_empty() && waited < timing.heartbeat() * 4 {
            return None;
        }
        let nodes = speakers(map).into_iter().filter_map(|it| self.witness(it));
        let mut witnesses = Vec::from_iter(nodes.copied());
        if map.era?.number == 0 {
            let times = witnesses.iter().map(|it| (it, it.clocks.wall));
            let leads = times.clone().map(|(it, wall)| it.for_coordinator(wall));
            let majority = Walls::new(leads.collect(), machine_count(map)).majority();
            let basis = majority.map_or(Basis::Unknown, |_| Basis::Estimated);
            // The few that a fault has left of a new cluster may have the wrong clocks.
            let is_over =
                witnesses.len() >= machine_count(map) || waited >= timing.missing_clocks();
            return founding(times.collect(), &[], basis).filter(|_| majority.is_some() || is_over);
        }
        witnesses.extend(self.coordinators(turn));
        let forgotten = TimeRecord {
            anchors: Vec::new(),
            ..record.clone()
        };
        Evidence {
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
        }
        .found()
    }

    fn begin_era(&mut self, founding: Founding, store: &mut Store) {
        let Founding {
            founder,
            offset,
            basis,
        } = founding;
        tracing::info!(%founder, ?basis, "beginning a new era of the steady time");
        Mark::EraBegun.hit();
        self.lone_since = None;
        let witness = self.nodes.values().find(|it| it.node == Some(founder));
        let anchor = anchor(witness.expect("the founder was heard"), offset);
        let (state, mut record) = (store.draft(), store.draft().time.clone());
        record.at = anchor.at;
        (record.anchors).retain(|it| basis == Basis::Carried && it.clock != anchor.clock);
        record.anchors.insert(0, anchor);
        let (number, calendar) = (state.counter + 1, state.map.calendar);
        if state.map.clock_step_ms.is_some() {
            store.propose(Change::Map(MapChange::ClockStep(None)));
        }
        if basis == Basis::Unknown {
            store.propose(Change::Map(MapChange::Calendar(calendar.as_guess())));
        }
        store.propose(Change::Time(record));
        store.propose(Change::Map(MapChange::Era(Era {
            number,
            founder,
            offset,
        })));
    }
}

/// How far the steady time is ahead of this process's clock, or a little less.
fn own_offset(keepers: &[(&Witness, i64)]) -> Option<i64> {
    median(
        keepers
            .iter()
            .map(|(it, offset)| it.for_coordinator(*offset)),
    )
}

fn walls(keepers: &[(&Witness, i64)], map: &ClusterMap) -> Walls {
    let leads = keepers
        .iter()
        .map(|(it, offset)| it.clocks.wall.saturating_sub(*offset));
    Walls::new(leads.collect(), machine_count(map))
}

fn anchor(witness: &Witness, offset: i64) -> Anchor {
    Anchor {
        clock: witness.clocks.id,
        offset,
        at: Steady(witness.clocks.own.saturating_add_signed(offset)),
    }
}
