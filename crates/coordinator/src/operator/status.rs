//! Assembles the answer to `scatterback status` from what the other parts know.

use super::EventLog;
use crate::membership::{Membership, clocks};
use crate::recovery::Recoveries;
use crate::view::View;
use crate::{Ticks, Turn};
use scatterback_protocol::admin::{
    IncompleteLog, NodeStatus, RackStatus, StandbyStatus, Status, StoreStatus,
};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::spelling::key;
use scatterback_protocol::map::{Assignment, ClusterMap, Member, Source};
use scatterback_protocol::{Addr, Build, NodeId, Timing};
use std::collections::BTreeMap;

/// The parts that the status reads.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub view: View<'a>,
    pub membership: &'a Membership,
    pub recoveries: &'a Recoveries,
    pub event_log: &'a EventLog,
    pub standbys: &'a Standbys,
    pub sightings: &'a super::Sightings,
}

/// When each standby was last heard, and what it runs.
#[derive(Default)]
pub struct Standbys(BTreeMap<Addr, (Ticks, Build)>);

impl Standbys {
    pub fn heard(&mut self, standby: Addr, build: Option<Build>, turn: &Turn) {
        self.0.extend(build.map(|it| (standby, (turn.ticks, it))));
    }

    fn heard_lately(&self, turn: &Turn) -> impl Iterator<Item = StandbyStatus> {
        let since = (turn.ticks).saturating_sub(turn.config.ticks_in(Timing::heartbeat));
        let lately = self.0.iter().filter(move |(_, (heard, _))| *heard >= since);
        lately.map(|(&addr, &(_, build))| StandbyStatus { addr, build })
    }
}

pub fn status(inputs: Inputs, turn: &Turn) -> Status {
    let (view, recoveries) = (inputs.view, inputs.recoveries);
    let (map, nodes) = (&view.state.map, nodes(view, turn));
    let assignments: Vec<&Assignment> = map.assignments().collect();
    let is_live = |source: &Source| view.state.live_log(source.log).is_some();
    let is_lent = |source: &Source| recoveries.get(source.log).is_some_and(|it| it.is_lent);
    let moving =
        (assignments.iter()).filter(|it| it.sources.iter().any(|it| is_live(it) || is_lent(it)));
    let incomplete = recoveries.heard_out().filter_map(|recovery| {
        let log = recovery.incomplete(view, turn)?;
        let loss = recovery.estimate_loss(&log, inputs.membership.timeline(log.log));
        Some(IncompleteLog { loss, ..log })
    });
    let incomplete = Vec::from_iter(incomplete);
    let oldest = incomplete.iter().map(|it| it.log).min();
    let changed = map
        .up()
        .filter(|it| oldest.is_some() && it.provenance.changed_as > oldest);
    let mut changed = Vec::from_iter(changed.map(|it| it.profile.name.clone()));
    changed.sort();
    let running = || recoveries.reports();
    Status {
        history: inputs.event_log.with(running()),
        slots_moving: moving.map(|assignment| assignment.slots.count()).sum(),
        ranges: assignments
            .chunk_by(|one, next| one.log == next.log)
            .count(),
        assignments: assignments.len(),
        feature_level: map.feature_level,
        level_rises_in: None,
        build: Some(Build::own()),
        standbys: inputs.standbys.heard_lately(turn).collect(),
        absorb: turn.config.absorb,
        failure_timeout: turn.config.timing.failure_timeout,
        coordinator: turn.config.name.clone(),
        slots_served: nodes.iter().map(|node| node.slots_served).sum(),
        incomplete,
        recoveries: recoveries.ended().cloned().chain(running()).collect(),
        store: Box::new(StoreStatus {
            members: turn.store_members.to_vec(),
            changed,
            ..StoreStatus::default()
        }),
        culprits: Box::new(inputs.sightings.of_cluster(map, turn.now)),
        dead_logs: recoveries.count_copies(),
        recoveries_ended: recoveries.ended_count(),
        racks: Box::new(racks(map, inputs.standbys, turn)),
        clocks: clocks::status(map, inputs.view.detector, turn),
        pulse: turn.pulses.status(turn.now),
        nodes,
    }
}

fn nodes(View { state, detector }: View, turn: &Turn) -> Vec<NodeStatus> {
    let map = &state.map;
    // Each node's slots, and those of them that have a dead source.
    let mut slots: BTreeMap<NodeId, (usize, usize)> = BTreeMap::new();
    for assignment in map.assignments().filter(|it| map.owner(it).is_some()) {
        let (all, inherited) = slots.entry(assignment.node).or_default();
        *all += assignment.slots.count();
        let is_dead = |source: &Source| state.live_log(source.log).is_none();
        if assignment.sources.iter().any(is_dead) {
            *inherited += assignment.slots.count();
        }
    }
    let node = |member: &Member| {
        let (slots, inherited) = slots.get(&member.id).copied().unwrap_or_default();
        let health = detector.health(member.id);
        let trusted = health.filter(|_| detector.is_responsive(member.id));
        NodeStatus {
            member: member.clone(),
            slots,
            slots_served: trusted.map_or(0, |health| slots_served(health, slots, inherited)),
            health: detector.figures(member.id),
            is_overdue: member.up && trusted.is_none(),
            is_link_cut: trusted.is_some() && turn.detours.leads_to(member.profile.peer_addr),
        }
    };
    map.members.values().map(node).collect()
}

fn racks(map: &ClusterMap, standbys: &Standbys, turn: &Turn) -> RackStatus {
    // A host that the settings do not list may also run a node, which names its rack.
    let rack_at = |addr: Addr| {
        let mut profiles = map.members.values().map(|member| &member.profile);
        let of_a_node = || {
            profiles
                .find(|it| it.peer_addr.ip() == addr.ip())?
                .rack
                .clone()
        };
        let listed = turn.config.host_racks.get(&addr.ip());
        let as_in_map = |rack: &String| {
            let mut racks = map
                .members
                .values()
                .filter_map(|it| it.profile.rack.as_ref());
            racks
                .find(|it| key(it) == key(rack))
                .unwrap_or(rack)
                .clone()
        };
        listed.map(as_in_map).or_else(of_a_node)
    };
    let coordinators = [turn.config.addr]
        .into_iter()
        .chain(standbys.heard_lately(turn).map(|it| it.addr));
    RackStatus {
        is_absorbed: turn.config.absorb_rack,
        is_zone_absorbed: turn.config.absorb_zone,
        coordinators: coordinators.map(rack_at).collect(),
        store_members: turn
            .store_members
            .iter()
            .map(|it| rack_at(it.addr))
            .collect(),
    }
}

/// Slots that have moved to a sound node since it was last heard are taken to be served.
fn slots_served(health: Health, slots: usize, inherited: usize) -> usize {
    let moved_in = slots.saturating_sub(health.slots_served + health.slots_waiting + inherited);
    slots.min(health.slots_served + if health.takes_writes { moved_in } else { 0 })
}
