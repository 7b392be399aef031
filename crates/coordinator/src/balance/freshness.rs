//! Remembers whose health reports cannot yet show the effect of their last move.

use crate::Turn;
use crate::membership::Detector;
use crate::view::View;
use scatterback_protocol::health::Health;
use scatterback_protocol::{NodeId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Freshness {
    /// A node's figures count only once it has seen this version of the map, in which its last move
    /// ended.
    stale_before: BTreeMap<NodeId, u64>,
    /// Request rates need a while to show the effect of a move.
    requests_stale_until: BTreeMap<NodeId, Time>,
}

impl Freshness {
    pub fn moves_end(&mut self, nodes: Vec<NodeId>, map_version: u64) {
        (self.stale_before).extend(nodes.into_iter().map(|node| (node, map_version)));
    }

    /// A move between these nodes has begun that will change their request rates.
    pub fn requests_shift(&mut self, nodes: [NodeId; 2], turn: &Turn) {
        let until = turn.now + turn.config.timing.rates_after_move();
        (self.requests_stale_until).extend(nodes.map(|node| (node, until)));
    }

    pub fn is_stale(&self, node: NodeId, health: &Health) -> bool {
        let version = self.stale_before.get(&node);
        version.is_some_and(|&version| health.map_version < version)
    }

    pub fn knows_requests(&self, node: NodeId, now: Time) -> bool {
        let until = self.requests_stale_until.get(&node);
        until.is_none_or(|&until| now >= until)
    }

    /// Forgets the nodes that have caught up or died, and returns the others.
    pub fn still_stale(&mut self, detector: &Detector) -> Vec<NodeId> {
        self.stale_before.retain(|&node, version| {
            let health = detector.health(node);
            health.is_some_and(|health| health.map_version < *version)
        });
        self.stale_before.keys().copied().collect()
    }

    /// Whether a move has ended of which some node's last figures know nothing.
    pub fn lacks_figures(&self, View { state, detector }: View) -> bool {
        self.stale_before.iter().any(|(&node, &version)| {
            version <= state.map.version
                && detector.is_responsive(node)
                && detector
                    .health(node)
                    .is_some_and(|it| it.map_version < version)
        })
    }
}
