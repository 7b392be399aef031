//! What operators see and do.

use crate::active::Active;
use crate::chronicle::TROUBLE;
use crate::recovery::View;
use crate::{Turn, feature_level};
use scatterback_protocol::admin::{
    AdminReply, AdminRequest, IncompleteLog, NodeStatus, RackStatus, Status, StoreStatus,
};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::Source;
use scatterback_protocol::{Addr, NodeId, Timing};
use std::collections::BTreeMap;

impl Active {
    pub fn administer(&mut self, request: AdminRequest, turn: &Turn) -> AdminReply {
        let view = View {
            state: &self.ledger.committed,
            detector: &self.detector,
        };
        match request {
            AdminRequest::Status => AdminReply::Status(self.status(turn).into()),
            AdminRequest::Store => AdminReply::Store(*self.status(turn).store),
            AdminRequest::Drain { node, cancel } => self
                .drain(&node, cancel)
                .map_or_else(AdminReply::Refused, |()| AdminReply::Done),
            AdminRequest::FeatureLevels => AdminReply::FeatureLevels(turn.config.feature_levels),
            AdminRequest::RaiseFeatureLevel(level) => {
                feature_level::raise(&mut self.ledger, turn.config.feature_levels, level)
                    .map_or_else(AdminReply::Refused, |()| AdminReply::Done)
            }
            AdminRequest::ConfirmDisks(logs) => {
                tracing::warn!(?logs, "an operator confirms the disks that hold their ends");
                for log in logs {
                    self.recoveries
                        .entry(log)
                        .and_modify(|it| it.confirm_disks());
                }
                AdminReply::Done
            }
            AdminRequest::AcceptLoss(log) => match self.recoveries.get_mut(&log) {
                Some(recovery) if recovery.incomplete(view, turn).is_some() => {
                    tracing::warn!(%log, "an operator accepts the loss of what is missing");
                    recovery.accept_loss();
                    let node = recovery.report().node;
                    (self.chronicle).note("Loss accepted", TROUBLE, &node, turn.wall_ms);
                    AdminReply::Done
                }
                _ => AdminReply::Refused(format!("log {log} is not incomplete")),
            },
        }
    }

    pub fn status(&self, turn: &Turn) -> Status {
        let view = View {
            state: &self.ledger.committed,
            detector: &self.detector,
        };
        let map = &view.state.map;
        // Each node's slots, and those of them that have a dead source.
        let mut slots: BTreeMap<NodeId, (usize, usize)> = BTreeMap::new();
        for assignment in map
            .assignments()
            .filter(|assignment| map.owner(assignment).is_some())
        {
            let (all, inherited) = slots.entry(assignment.node).or_default();
            *all += assignment.slots.count();
            if assignment
                .sources
                .iter()
                .any(|source| view.state.live_log(source.log).is_none())
            {
                *inherited += assignment.slots.count();
            }
        }
        let nodes = map.members.values().map(|member| {
            let (slots, inherited) = slots.get(&member.id).copied().unwrap_or_default();
            let health = self.detector.health(member.id);
            let trusted = health.filter(|_| self.detector.is_responsive(member.id));
            let slots_served = trusted.map_or(0, |health| slots_served(health, slots, inherited));
            NodeStatus {
                member: member.clone(),
                slots,
                slots_served,
                health: self.detector.figures(member.id),
            }
        });
        let nodes: Vec<NodeStatus> = nodes.collect();
        let assignments: Vec<_> = map.assignments().collect();
        let is_moving = |sources: &[Source]| {
            sources
                .iter()
                .any(|it| view.state.live_log(it.log).is_some())
        };
        let moving = assignments
            .iter()
            .filter(|assignment| is_moving(&assignment.sources));
        let running = self.recoveries.values().map(|it| it.report());
        Status {
            history: self.chronicle.with(running),
            slots_moving: moving.map(|assignment| assignment.slots.count()).sum(),
            ranges: assignments
                .chunk_by(|one, next| one.log == next.log)
                .count(),
            assignments: assignments.len(),
            feature_level: map.feature_level,
            absorb: turn.config.absorb,
            failure_timeout: turn.config.timing.failure_timeout,
            coordinator: turn.config.name.clone(),
            slots_served: nodes.iter().map(|node| node.slots_served).sum(),
            incomplete: self
                .recoveries
                .values()
                .filter_map(|recovery| {
                    let log = recovery.incomplete(view, turn)?;
                    let loss = recovery.estimate_loss(&log, self.durable_marks.timeline(log.log));
                    Some(IncompleteLog { loss, ..log })
                })
                .collect(),
            recoveries: self
                .reports
                .iter()
                .cloned()
                .chain(self.recoveries.values().map(|recovery| recovery.report()))
                .collect(),
            store: Box::new(StoreStatus {
                members: turn.store_members.to_vec(),
                behind: None,
            }),
            recoveries_ended: self.recoveries_ended,
            racks: Box::new(self.rack_status(turn)),
            nodes,
        }
    }

    fn rack_status(&self, turn: &Turn) -> RackStatus {
        // A host that the settings do not list may also run a node, which names its rack.
        let rack_at = |addr: Addr| {
            let members = self.ledger.committed.map.members.values();
            let mut profiles = members.map(|member| &member.profile);
            let of_a_node = || {
                profiles
                    .find(|it| it.peer_addr.ip() == addr.ip())?
                    .rack
                    .clone()
            };
            turn.config
                .host_racks
                .get(&addr.ip())
                .cloned()
                .or_else(of_a_node)
        };
        let lately = turn.config.ticks_in(Timing::heartbeat);
        let standbys = self.standbys.iter();
        let standbys = standbys.filter(|(_, heard)| turn.ticks - **heard <= lately);
        let coordinators = [turn.config.addr]
            .into_iter()
            .chain(standbys.map(|(addr, _)| *addr));
        RackStatus {
            is_absorbed: turn.config.absorb_rack,
            coordinators: coordinators.map(rack_at).collect(),
            store_members: turn
                .store_members
                .iter()
                .map(|it| rack_at(it.addr))
                .collect(),
        }
    }
}

/// Slots that have moved to a sound node since it was last heard are taken to be served.
fn slots_served(health: Health, slots: usize, inherited: usize) -> usize {
    let moved_in = slots.saturating_sub(health.slots_served + health.slots_waiting + inherited);
    slots.min(health.slots_served + if health.takes_writes { moved_in } else { 0 })
}
