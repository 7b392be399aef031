//! Raising the feature level, after which no build that lacks that level can take part.

use crate::store::{Change, Store};
use scatterback_protocol::map::{Duty, MapChange};
use scatterback_protocol::{FeatureLevel, FeatureLevels};

/// Joins are checked against the same draft, so no node can slip in while this is being recorded.
/// A node that is down counts too, unless it was drained: its replicas may be needed again.
pub fn raise(store: &mut Store, own: FeatureLevels, level: FeatureLevel) -> Result<(), String> {
    let map = &store.draft().map;
    if level == map.feature_level {
        return Ok(());
    } else if level < map.feature_level {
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
    tracing::info!(%level, "an operator raises the feature level");
    store.propose(Change::Map(MapChange::FeatureLevel(level)));
    Ok(())
}
