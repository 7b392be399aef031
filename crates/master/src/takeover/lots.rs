//! Which takeovers' copies are made now (rule: copies-come-in-lots).
//!
//! A dead log is freed only when all its heirs have finished, so copies that are begun everywhere free nothing. Once the
//! disks refuse clients, what room is left goes to one dead log at a time (rule: one-log-can-be-freed).

use super::assignment::Takeover;
use crate::Turn;
use scatterback_log::{Log, Lot};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Assignment, ClusterMap};
use scatterback_protocol::{FeatureLevel, LogId, copies};
use std::collections::BTreeSet;

/// Each lot has an open buffer, so further takeovers share those.
const LOTS_MAX: usize = 64;

/// The lot for a new takeover beside these. Those that read only the same dead logs end together, and share one.
pub fn choose<'a>(
    assignment: &Assignment,
    others: impl Iterator<Item = &'a Takeover> + Clone,
    map: &ClusterMap,
) -> Lot {
    let logs = || assignment.sources.iter().map(|it| it.log);
    let are_dead = logs().all(|it| map.master_of(it).is_none());
    let is_like = |it: &&Takeover| are_dead && it.sources().iter().map(|it| it.log).eq(logs());
    let shared = others.clone().find(is_like).map(|it| it.lot).or_else(|| {
        let lots = BTreeSet::from_iter(others.map(|it| it.lot));
        lots.last().copied().filter(|_| lots.len() >= LOTS_MAX)
    });
    shared.unwrap_or(Lot(assignment.id.0.into()))
}

/// What the master knows of the disks' room.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// Three other machines take clients' writes.
    pub is_ample: bool,
    /// The dead log that the coordinator last named as the next to be freed.
    pub first: Option<LogId>,
}

/// Offers more of what these takeovers have replayed, the oldest first. Returns whether one has all its copies now.
pub fn copy<'a>(
    takeovers: impl Iterator<Item = &'a mut Takeover>,
    room: Room,
    log: &mut Log,
    turn: &Turn,
) -> bool {
    let mut ready = Vec::from_iter(takeovers.filter(|it| it.has_copies_to_offer()));
    let is_first = |it: &Takeover| it.sources().iter().any(|it| Some(it.log) == room.first);
    ready.sort_by_key(|it| (!is_first(it), it.lot));
    // Below that level, the disks keep room to copy all logs at once.
    let may_all_copy = room.is_ample
        || turn.map.feature_level < FeatureLevel::RELEASE_0_7
        || Mutant::AllLogsShareTheLastRoom.is_on();
    let mut has_ended = false;
    for takeover in ready {
        let mut parts_max = copies::window_segments(turn.map);
        if !(may_all_copy || is_first(takeover) || takeover.is_pressing(turn.map)) {
            Mark::CopiesAwaitTheirTurn.hit();
            parts_max = 0;
        }
        has_ended |= takeover.offer_copies(log, parts_max);
    }
    has_ended
}
