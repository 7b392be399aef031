//! Tells each master up to which version of the map its losses of slots have hidden no keys from a
//! client that scans or flushes the masters one by one.
//!
//! A loss has hidden none once the new owners have reported a map that shows it, if no node had lately
//! been walked by then. A node's report says both, so no walk of a new owner can go unnoticed.
//! A walk that has paused shows only in the counts of visits, so each master is told the highest.

use crate::store::State;
use crate::{Ticks, Turn};
use scatterback_protocol::health::Health;
use scatterback_protocol::message::Heirs;
use scatterback_protocol::{AssignmentId, LogId, NodeId, Timing};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Walks {
    /// A node's report that it has been walked stands until the next is overdue.
    walked_until: Ticks,
    /// The map's version, and the newest assignment that it has had.
    version: u64,
    newest: Option<AssignmentId>,
    has_unowned_slots: bool,
    masters: BTreeMap<LogId, Master>,
    /// They outlast a node's restart.
    visits: BTreeMap<NodeId, u64>,
    most_visits: u64,
    /// What that was when no node had lately been walked.
    most_visits_at_rest: u64,
}

#[derive(Default)]
struct Master {
    /// The slots that it may not know of: in which version it got them, and from which log, if known.
    unreported_gains: Vec<(u64, Option<LogId>)>,
    /// The new owners know of all that it has lost up to this version.
    informed_until: u64,
    /// What that was when no node had lately been walked.
    unwalked_until: u64,
}

impl Walks {
    pub fn are_under_way(&self, turn: &Turn) -> bool {
        turn.ticks < self.walked_until
    }

    /// Until this master has reported its new slots, a walk that begins gets an error.
    pub fn awaits_report(&self, log: LogId) -> bool {
        (self.masters.get(&log)).is_some_and(|it| !it.unreported_gains.is_empty())
    }

    /// What a ping tells the master of this log.
    pub fn heirs_of(&self, node: NodeId, log: LogId, turn: &Turn) -> Heirs {
        let master = self.masters.get(&log);
        Heirs {
            informed_until: master.map_or(0, |it| it.informed_until),
            were_walked_early: self.are_under_way(turn),
            unwalked_until: Some(master.map_or(0, |it| it.unwalked_until)),
            own_visits: self.visits.get(&node).copied().unwrap_or(0),
            most_visits: self.most_visits_at_rest,
        }
    }

    pub fn follow_map(&mut self, state: &State) {
        let (map, is_first) = (&state.map, self.version == 0);
        self.masters.retain(|&log, _| state.live_log(log).is_some());
        self.visits.retain(|node, _| map.members.contains_key(node));
        for &node in map.members.keys() {
            // No walk owes a visit to a node that is new.
            self.visits.entry(node).or_insert(self.most_visits);
        }
        for member in map.up() {
            // Any of them may have got slots under the last coordinator.
            let gains = &mut self.masters.entry(member.log).or_default().unreported_gains;
            gains.extend(is_first.then_some((map.version, None)));
        }
        for it in map.assignments().filter(|it| Some(it.id) > self.newest) {
            let Some(owner) = self.masters.get_mut(&it.log) else {
                continue;
            };
            let gains = it.sources.iter().map(|it| (map.version, Some(it.log)));
            owner.unreported_gains.extend(gains);
        }
        self.version = map.version;
        self.newest = self.newest.max(map.assignments().map(|it| it.id).max());
        self.has_unowned_slots = map.assignments().any(|it| map.owner(it).is_none());
    }

    pub fn hear(&mut self, node: NodeId, log: LogId, health: &Health, turn: &Turn) {
        if health.is_walked {
            // This walk may have met an earlier map than the report names.
            if !self.are_under_way(turn) {
                self.advance(turn);
            }
            self.walked_until = turn.ticks + 2 * turn.config.ticks_in(Timing::heartbeat);
        }
        let visits = health.visits.unwrap_or(self.most_visits);
        self.visits
            .entry(node)
            .and_modify(|it| *it = visits.max(*it));
        self.most_visits = self.most_visits.max(visits);
        if let Some(master) = self.masters.get_mut(&log) {
            (master.unreported_gains).retain(|&(version, _)| version > health.map_version);
        }
    }

    pub fn advance(&mut self, turn: &Turn) {
        let gains = self.masters.values().flat_map(|it| &it.unreported_gains);
        let living = |from: Option<LogId>| from.filter(|it| self.masters.contains_key(it));
        let mut losers = BTreeSet::from_iter(gains.map(|&(_, from)| living(from)));
        losers.extend(self.has_unowned_slots.then_some(None));
        let is_walked = self.are_under_way(turn);
        if !is_walked {
            self.most_visits_at_rest = self.most_visits;
        }
        for (&log, master) in &mut self.masters {
            // A dead log may be the last one of a master that has just joined.
            let is_new = master.unwalked_until == 0;
            if !(losers.contains(&Some(log)) || is_new && losers.contains(&None)) {
                master.informed_until = self.version;
            }
            if !is_walked {
                master.unwalked_until = master.informed_until;
            }
        }
    }
}
