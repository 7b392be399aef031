//! Raising the feature level, after which no build that lacks that level can take part.

use crate::Turn;
use crate::store::{Change, Store};
use scatterback_protocol::map::{ClusterMap, Duty, MapChange};
use scatterback_protocol::{FeatureLevel, FeatureLevels, Time};
use std::time::Duration;

/// Raises the level without an operator, once nothing has stood in the way for
/// [`Config::raise_level_after`](crate::Config). Until then an upgrade can be rolled back.
pub struct Probation {
    since: Time,
    /// A standby that objects keeps saying so, and counts until then.
    held_until: Time,
}

impl Probation {
    pub fn new(now: Time) -> Probation {
        Probation {
            since: now,
            held_until: now,
        }
    }

    /// A standby has said up to which level it lets the cluster rise.
    pub fn hear_standby(&mut self, consent: Option<FeatureLevel>, turn: &Turn) {
        if consent < turn.config.level_consent() {
            (self.since, self.held_until) =
                (turn.now, turn.now + turn.config.timing.failure_timeout * 4);
        }
    }

    pub fn review(&mut self, store: &mut Store, turn: &Turn) {
        let own = turn.config.feature_levels;
        match self.time_left(&store.draft().map, turn) {
            Some(Duration::ZERO) => propose(store, own.highest),
            Some(_) => {}
            None => self.since = turn.now,
        }
    }

    /// None if the level is the highest, or is held back by a node, a standby or this coordinator's setting.
    pub fn time_left(&self, map: &ClusterMap, turn: &Turn) -> Option<Duration> {
        let (own, after) = (turn.config.feature_levels, turn.config.raise_level_after?);
        (map.feature_level < own.highest
            && self.held_until <= turn.now
            && check(map, own, own.highest).is_ok())
        .then(|| self.since + after - turn.now)
    }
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
