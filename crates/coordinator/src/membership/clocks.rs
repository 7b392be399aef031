//! What an operator is shown of the wall clocks. The coordinator has no vote on the cluster's time,
//! and only gathers what the nodes report (rule: clocks-are-outvoted).

use super::Detector;
use crate::Turn;
use scatterback_protocol::clocks::{
    Certainty, ClockStatus, WrongClock, agree, is_most, machine_count,
};
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::steady::median;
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
    if let Some(ahead_ms) = median(leads).filter(|&it| !agree(it, 0)) {
        let name = turn.config.name.clone();
        status.wrong.push(WrongClock { name, ahead_ms });
    }
    status
}
