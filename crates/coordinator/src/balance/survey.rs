//! Gathers the map, the health reports and the moves under way into one [`ClusterLoad`].

use super::Inputs;
use super::freshness::Freshness;
use super::load::{ClusterLoad, Holders, NodeLoad};
use super::preferred_owners::PreferredOwners;
use super::selection::SLOT_WEIGHT;
use crate::Turn;
use crate::membership::Detector;
use crate::recovery::Recovery;
use crate::store::Store;
use crate::view::View;
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{ClusterMap, Duty, Member};
use scatterback_protocol::{LogId, NodeId, room};
use std::collections::{BTreeMap, BTreeSet};

/// Only nodes for whose logs `is_reached` holds can take slots. Returns None while no move is
/// wanted or none could be finished.
pub fn survey(
    store: &Store,
    inputs: Inputs,
    freshness: &Freshness,
    owners: &PreferredOwners,
    is_reached: impl Fn(LogId) -> bool,
    turn: &Turn,
) -> Option<ClusterLoad> {
    let (map, detector) = (&store.draft().map, inputs.detector);
    let vacating = inputs.assigner.vacating();
    let must_give = |member: &Member| {
        member.duty != Duty::Full
            || turn.config.rebalance && !member.is_trusted()
            || Some(member.log) == vacating
    };
    if !turn.config.rebalance && !map.up().any(must_give) {
        return None;
    }
    let (tally, view) = (Tally::of(map, inputs, turn), View::new(store, detector));
    let any_starts_full = map
        .up()
        .any(|it| it.duty == Duty::Full && !it.profile.starts_empty);
    let (mut nodes, mut live_bytes, mut all_answer) = (Vec::new(), 0.0, true);
    for member in map.up() {
        let health = detector.health(member.id);
        let Some(health) = health.filter(|_| view.is_available(member)) else {
            all_answer = false;
            continue;
        };
        let slots = tally.slots.get(&member.log).copied().unwrap_or(0);
        let is_leaving = must_give(member);
        // The node's weight shows only the part of a stranded slot that has fitted. An even share
        // may leave no room for the rest, so it gives other slots away until the replay can end.
        let needs_room = tally.stranded_owners.contains(&member.log) && health.free_bytes() == 0;
        let stays_empty = slots == 0 && member.profile.starts_empty && any_starts_full;
        let wants_slots = member.is_trusted() && !is_leaving && !needs_room && !stays_empty;
        let moves =
            tally.moves_of(member.log) + usize::from(freshness.is_stale(member.id, &health));
        // Tombstones go by themselves, so slots that were moved for them would soon be moved back.
        let data_bytes = health.live_bytes.saturating_sub(health.tombstone_bytes);
        let weight = data_bytes.saturating_add(slots as u64 * SLOT_WEIGHT);
        live_bytes += health.live_bytes as f64;
        nodes.push(NodeLoad {
            node: member.id,
            weight: if slots == 0 { 0.0 } else { weight as f64 },
            slots,
            fair: if wants_slots {
                health.capacity_bytes as f64
            } else {
                0.0
            },
            requests: health.requests_per_second as f64,
            knows_requests: freshness.knows_requests(member.id, turn.now),
            free_bytes: health.free_bytes(),
            largest_slot_bytes: health.largest_slots[0],
            grain_bytes: room::grain_of(&health),
            kept_bytes: detector.kept_bytes(member.id),
            is_leaving,
            is_lending: member.lends_for().is_some(),
            moves,
            can_take: wants_slots
                && moves == 0
                && detector.takes_slots(member.id)
                && is_reached(member.log),
            takes_writes: health.takes_writes,
            is_overloaded: health.is_overloaded,
        });
    }
    // A snapshot copies again each slot that moves, and might never end.
    // Slots that are lent will go back, so the loads mean nothing meanwhile.
    let should_wait = awaits(|it| it.is_walked || it.is_captured, map, detector)
        || nodes.iter().any(|it| it.is_lending);
    let may_rebalance = turn.config.rebalance
        && all_answer
        && !(should_wait && tally.stranded_owners.is_empty())
        && inputs.recoveries.running().all(|it| tally.is_stalled(it));
    ClusterLoad::new(nodes, live_bytes, may_rebalance, |nodes| {
        holders(nodes, map, owners, inputs)
    })
}

/// Whether a client may be scanning or flushing the masters one by one, so that a move would hide
/// keys from it. It is not waited for while some node refuses writes for lack of memory.
pub fn awaits_walks(map: &ClusterMap, detector: &Detector) -> bool {
    awaits(|it| it.is_walked, map, detector)
}

fn awaits(is_read: fn(&Health) -> bool, map: &ClusterMap, detector: &Detector) -> bool {
    let reports = || map.up().filter_map(|it| detector.health(it.id));
    reports().any(|it| is_read(&it)) && !reports().any(|it| it.is_out_of_memory)
}

/// What one walk through the assignments shows.
#[derive(Default)]
struct Tally {
    /// How many slots each log has.
    slots: BTreeMap<LogId, usize>,
    /// Each takeover's owner and source, in both orders. Stranded takeovers are left out.
    moves: BTreeSet<(LogId, LogId)>,
    stranded_sources: BTreeSet<LogId>,
    stranded_owners: BTreeSet<LogId>,
}

impl Tally {
    fn of(map: &ClusterMap, inputs: Inputs, turn: &Turn) -> Tally {
        let mut tally = Tally::default();
        for assignment in map.assignments() {
            *tally.slots.entry(assignment.log).or_default() += assignment.slots.count();
        }
        let lenders = map.up().filter(|it| it.lends_for().is_some());
        let lenders = BTreeSet::from_iter(lenders.map(|it| it.log));
        for assignment in map.assignments() {
            let owner = assignment.log;
            let sources = assignment.sources.iter().map(|source| source.log);
            // Slots that are lent get no copies, so their move ends when they are in memory.
            let has_all =
                |it: Health| it.slots_waiting == 0 && it.slots_served == tally.slots[&owner];
            if matches!(&assignment.sources[..], [only] if lenders.contains(&only.log))
                && inputs.detector.health(assignment.node).is_some_and(has_all)
            {
                continue;
            }
            if inputs.assigner.is_stranded(assignment.id, turn) {
                tally.stranded_sources.extend(sources);
                tally.stranded_owners.insert(owner);
            } else {
                (tally.moves).extend(sources.flat_map(|source| [(owner, source), (source, owner)]));
            }
        }
        tally
    }

    fn moves_of(&self, log: LogId) -> usize {
        let with_any = (log, LogId(0))..=(log, LogId(u64::MAX));
        self.moves.range(with_any).count()
    }

    /// Whether the recovery waits for a backup or for room, so that balancing need not wait for it.
    fn is_stalled(&self, recovery: &Recovery) -> bool {
        let log = recovery.log();
        recovery.is_stuck() || self.stranded_sources.contains(&log) && self.moves_of(log) == 0
    }
}

/// The failbacks that are due. Other moves wait for these, so whatever could take long is left out:
/// a preferred owner that cannot take its slots now, a holder that cannot give them, and all of
/// them while a recovery runs.
fn holders(
    nodes: &[NodeLoad],
    map: &ClusterMap,
    owners: &PreferredOwners,
    inputs: Inputs,
) -> Holders {
    let mut holders = Holders::new();
    if !inputs.recoveries.is_empty() {
        return holders;
    }
    let takes_writes = |node| (inputs.detector.health(node)).is_some_and(|it| it.takes_writes);
    let open = nodes
        .iter()
        .filter(|it| !it.is_crowded() && it.takes_writes);
    let open: BTreeSet<NodeId> = open.map(|it| it.node).collect();
    for assignment in map.assignments().filter(|it| takes_writes(it.node)) {
        let preferred = owners.displaced(assignment).map(|(_, owner)| owner);
        for owner in preferred.filter(|owner| open.contains(owner)) {
            holders.entry(owner).or_default().insert(assignment.node);
        }
    }
    holders
}
