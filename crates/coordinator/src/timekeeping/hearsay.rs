//! The coordinators' part in the time of feature level 8 (rule: steps-need-a-word). This file goes with that level.

use crate::Turn;
use crate::membership::Detector;
use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{
    Hearsay, Postmarks, TOLERANCE_MS, is_most, machine_count, speakers,
};
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_protocol::{Addr, Clock, Time, Timing};

/// Carries on the time that this coordinator has heard, and passes it on.
#[derive(Default)]
pub struct Gossip {
    /// The cluster has a steady time.
    pub is_over: bool,
    hearsay: Hearsay,
    /// Soon after it has first heard a time, standbys only echo it. That would keep it from ever going back.
    heeds_standbys_until: Time,
    postmarks: Postmarks,
}

impl Gossip {
    pub fn hear(&mut self, from: Addr, message: &ToCoordinator, now: Time) {
        if self.is_over {
            return;
        }
        let (cluster_ms, postmark) = match message {
            ToCoordinator::Pong {
                incarnation,
                postmark,
                ..
            } => {
                let knower = incarnation.as_ref().filter(|it| it.1.knows_of_time());
                (knower.map(|it| it.1.cluster_ms()), postmark)
            }
            ToCoordinator::Leading {
                heard_ms, postmark, ..
            } => (*heard_ms, postmark),
            ToCoordinator::Watching(_, postmark, heard_ms, ..) => {
                let is_heeded =
                    now < self.heeds_standbys_until && !Mutant::IgnoreTimeOfStandbys.is_on();
                (heard_ms.filter(|_| is_heeded), postmark)
            }
            _ => return,
        };
        let since_ms = (self.postmarks).read(from, postmark.as_deref(), now);
        let now_ms = (Mutant::TakeLateReportOfTime.is_on()).then_some(now.0 / 1_000_000);
        self.hearsay.hear(cluster_ms, now_ms.or(since_ms));
    }

    pub fn complete(&self, to: Addr, message: &mut Message, now: Time) {
        if self.is_over {
            return;
        }
        if let Message::Node(ToNode::Ping { heard_ms, .. })
        | Message::Coordinator(
            ToCoordinator::Leading { heard_ms, .. } | ToCoordinator::Watching(_, _, heard_ms, ..),
        ) = message
            && !Mutant::CoordinatorsForgetTime.is_on()
        {
            *heard_ms = self.hearsay.ms(now);
        }
        if let Message::Node(ToNode::Ping { postmark, .. })
        | Message::Coordinator(
            ToCoordinator::Leading { postmark, .. } | ToCoordinator::Watching(_, postmark, ..),
        ) = message
        {
            *postmark = self.postmarks.stamp(to, now);
        }
    }

    pub fn poll(&mut self, clock: Clock, timing: Timing) {
        if !Mutant::HearsayIgnoresWallClock.is_on() {
            self.hearsay.follow_wall(clock);
        }
        if self.hearsay.offset().is_none() {
            self.heeds_standbys_until = clock.now + timing.rumour();
        }
        self.hearsay.poll(clock.now);
    }
}

/// Keeps [`ClusterMap::clock_step_ms`] up to date.
pub fn record_step(detector: &Detector, store: &mut Store) {
    let map = &store.draft().map;
    let is_ahead = |node| {
        detector
            .health(node)
            .is_some_and(|it| it.clock_ahead_ms > 0)
    };
    if map.era.is_some() || map.clock_step_ms.is_none() && !map.up().any(|it| is_ahead(it.id)) {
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
    for member in map.up().filter(|_| map.era.is_none()) {
        (turn.out).send(member.profile.peer_addr, ToNode::AcceptTime(wall_ms));
    }
}
