//! What an operator is shown of the wall clocks. The coordinator has no vote on the cluster's time,
//! and only gathers what the nodes report (rule: clocks-are-outvoted).

use super::Detector;
use crate::Turn;
use crate::store::{Change, Store};
use scatterback_protocol::clocks::{
    Certainty, ClockStatus, TOLERANCE_MS, WrongClock, agree, is_most, machine_count, median,
    speakers,
};
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::ToNode;
use std::collections::BTreeSet;

pub fn status(map: &ClusterMap, detector: &Detector, turn: &Turn) -> ClockStatus {
    let (mut status, mut right) = (ClockStatus::default(), BTreeSet::new());
    for member in map.up() {
        let name = member.profile.name.clone();
        match detector.health(member.id) {
            Some(it) if it.certainty == Some(Certainty::Unsettled) => status.unsettled.push(name),
            Some(it) if it.clock_ahead_ms != 0 => {
                let ahead_ms = it.clock_ahead_ms;
                status.wrong.push(WrongClock { name, ahead_ms });
            }
            _ => drop(right.insert(&member.profile.machine)),
        }
    }
    status.lacks_majority = !status.wrong.is_empty() && !is_most(right.len(), machine_count(map));
    // Nodes that do not know the time are no measure of the coordinator's clock.
    let sure = (map.up()).filter(|it| !status.unsettled.contains(&it.profile.name));
    let leads = sure.filter_map(|it| detector.clock_lead_ms(it.id));
    if let Some(ahead_ms) = median(leads.collect()).filter(|&it| !agree(it, 0)) {
        let name = turn.config.name.clone();
        status.wrong.push(WrongClock { name, ahead_ms });
    }
    status
}

/// Keeps [`ClusterMap::clock_step_ms`] up to date.
pub fn record_step(detector: &Detector, store: &mut Store) {
    let map = &store.draft().map;
    let is_ahead = |node| {
        detector
            .health(node)
            .is_some_and(|it| it.clock_ahead_ms > 0)
    };
    if map.clock_step_ms.is_none() && !map.up().any(|it| is_ahead(it.id)) {
        return;
    }
    let reports = speakers(map)
        .into_iter()
        .filter_map(|it| detector.health(it.id));
    let (ahead, others): (Vec<_>, Vec<_>) = reports
        .filter(|it| it.knows_of_time())
        .partition(|it| it.clock_ahead_ms > 0);
    let machines = machine_count(map);
    // Half of the machines can set the time after a restart.
    let least_ms =
        (ahead.iter().map(|it| it.wall_ms).min()).filter(|_| ahead.len() * 2 >= machines);
    let step_ms = match map.clock_step_ms {
        recorded if let Some(ms) = least_ms.filter(|&ms| recorded.is_none_or(|it| ms < it)) => {
            Some(ms.saturating_sub(TOLERANCE_MS))
        }
        Some(_) if is_most(others.len(), machines) => None,
        _ => return,
    };
    store.propose(Change::Map(MapChange::ClockStep(step_ms)));
}

/// Passes an operator's word on.
pub fn accept(wall_ms: u64, map: &ClusterMap, turn: &mut Turn) {
    tracing::warn!(wall_ms, "an operator vouches for the time");
    for member in map.up() {
        (turn.out).send(member.profile.peer_addr, ToNode::AcceptTime(wall_ms));
    }
}
