//! Raising the feature level, after which no build that lacks that level can take part.

use crate::Turn;
use crate::store::{Change, State, Store};
use scatterback_protocol::map::{ClusterMap, Duty, MapChange};
use scatterback_protocol::steady::TimeRecord;
use scatterback_protocol::{FeatureLevel, FeatureLevels, Time};
use std::time::Duration;

/// Raises the level without an operator, once nothing has stood in the way for
/// [`Config::raise_level_after`](crate::Config). Until then an upgrade can be rolled back.
pub struct Probation {
    since: Time,
    /// How long it had lasted by then, under earlier coordinators.
    inherited: Duration,
    /// A standby that objects keeps saying so, and counts until then.
    held_until: Time,
}

/// A change of the active coordinator loses no more than this of the wait.
const UNSTORED_MAX: Duration = Duration::from_secs(60);

impl Probation {
    pub fn new(state: &State, turn: &Turn) -> Probation {
        let after = turn.config.raise_level_after.unwrap_or_default();
        Probation {
            since: turn.now,
            // The standbys get the time to object.
            inherited: stored(state, turn).min(after.saturating_sub(objection(turn))),
            held_until: turn.now,
        }
    }

    /// A standby has said up to which level it lets the cluster rise.
    pub fn hear_standby(&mut self, consent: Option<FeatureLevel>, turn: &Turn) {
        if consent < turn.config.level_consent() {
            (self.since, self.inherited) = (turn.now, Duration::ZERO);
            self.held_until = turn.now + objection(turn);
        }
    }

    pub fn review(&mut self, store: &mut Store, turn: &Turn) {
        let level = turn.config.feature_levels.highest;
        match self.time_left(&store.draft().map, turn) {
            Some(Duration::ZERO) => return propose(store, level),
            Some(_) => {}
            None => (self.since, self.inherited) = (turn.now, Duration::ZERO),
        }
        let (lasted, stored) = (self.lasted(turn), stored(store.draft(), turn));
        let step = UNSTORED_MAX.min(turn.config.raise_level_after.unwrap_or(UNSTORED_MAX) / 8);
        if (lasted < stored || lasted > stored + step)
            && store.draft().map.feature_level >= FeatureLevel::RELEASE_0_6
        {
            store.propose(Change::Time(TimeRecord {
                probation: Some((level, lasted)),
                ..store.draft().time.clone()
            }));
        }
    }

    fn lasted(&self, turn: &Turn) -> Duration {
        self.inherited + (turn.now - self.since)
    }

    /// None if the level is the highest, or is held back by a node, a standby or this coordinator's setting.
    pub fn time_left(&self, map: &ClusterMap, turn: &Turn) -> Option<Duration> {
        let (own, after) = (turn.config.feature_levels, turn.config.raise_level_after?);
        (map.feature_level < own.highest
            && self.held_until <= turn.now
            && check(map, own, own.highest).is_ok())
        .then(|| after.saturating_sub(self.lasted(turn)))
    }
}

/// How long a standby's objection counts.
fn objection(turn: &Turn) -> Duration {
    turn.config.timing.failure_timeout * 4
}

fn stored(state: &State, turn: &Turn) -> Duration {
    let probation = (state.time.probation).filter(|it| it.0 == turn.config.feature_levels.highest);
    probation.map_or(Duration::ZERO, |it| it.1)
}

/// As an operator asks.
pub fn raise(store: &mut Store, own: FeatureLevels, level: FeatureLevel) -> Result<(), String> {
    if level != store.draft().map.feature_level {
        check(&store.draft().map, own, level)?;
        propose(store, level);
    }
    Ok(())
}

fn propose(store: &mut Store, level: FeatureLevel) {
    tracing::info!(%level, "raising the feature level");
    store.propose(Change::Map(MapChange::FeatureLevel(level)));
}

/// Joins are checked against the same draft, so no node can slip in while the level is being recorded.
/// A node that is down counts too, unless it was drained: its replicas may be needed again.
fn check(map: &ClusterMap, own: FeatureLevels, level: FeatureLevel) -> Result<(), String> {
    if level < map.feature_level {
        return Err(format!(
            "the feature level is {}, and cannot be lowered",
            map.feature_level
        ));
    } else if !own.contains(level) {
        return Err(format!("the active coordinator supports {own}"));
    }
    let mut behind = map.members.values().filter(|member| {
        let is_expected = member.up || member.duty != Duty::Draining;
        is_expected && !member.profile.feature_levels.contains(level)
    });
    if let Some(member) = behind.next() {
        let (name, levels) = (&member.profile.name, member.profile.feature_levels);
        let count = 1 + behind.count();
        return Err(format!(
            "{name} supports {levels} (nodes left to upgrade: {count})"
        ));
    }
    Ok(())
}
