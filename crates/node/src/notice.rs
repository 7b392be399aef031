//! What side ports may answer until the node's next turn (rule: side-ports-only-read).

use crate::expiry::ExpiryClock;
use scatterback_commands::families::witnesses::UNHEARD_MAX;
use scatterback_master::Master;
use scatterback_port::Lending;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::side::Permit;
use scatterback_protocol::{Clock, ClusterId, FeatureLevel};

/// It must come after all else that a turn does, and before any of its messages leaves.
#[inline]
pub fn post(
    master: &mut Master,
    lending: &mut Lending,
    (cluster, map): (ClusterId, &ClusterMap),
    expiry: &ExpiryClock,
) {
    let conditions = lending.conditions();
    if conditions.is_some() {
        lending.show(master.member().log, master.lendable_log());
    }
    let permit = conditions.and_then(|it| permit(master, it, (cluster, map), expiry));
    master.post_notice(permit);
}

fn permit(
    master: &Master,
    (clock, may_consent): (Clock, bool),
    (cluster, map): (ClusterId, &ClusterMap),
    expiry: &ExpiryClock,
) -> Option<Permit> {
    let now = clock.now;
    let is_sure = master.has_lease(now) && !master.is_dead(map) && expiry.sure_since(now).is_some();
    let mut witnesses = master.witnesses().filter(|_| is_sure)?;
    witnesses.sort_unstable_by_key(|it| it.incarnation);
    let [a, b, c] = witnesses.map(|it| expiry.expected_of(it.addr, now));
    Some(Permit {
        cluster,
        log: master.member().log,
        clock,
        until: master.standing_until().min(now + UNHEARD_MAX),
        calendar: map.calendar,
        level: map.feature_level,
        map_version: map.version,
        revision: map.definitions.revision,
        witnesses,
        clocks: [a?, b?, c?],
        // An older juror may send its answer to another thread that has asked it.
        patience: (master.patience_for_datagrams(now))
            .filter(|_| map.feature_level >= FeatureLevel::HEAVY_LOADS),
        may_consent,
    })
}
