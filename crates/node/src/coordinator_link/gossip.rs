//! Gossip: passing the map from node to node.
//!
//! A coordinator may die when it has told only some nodes of a move. Giver and target would then
//! send clients to each other until another coordinator came. So a node that hears no coordinator
//! asks other nodes for the map. Any node's map was recorded before it was sent
//! (rule: store-before-acting), so a newer one is as good from a neighbour.
//!
//! Either side of a move may also be cut off from the coordinators alone, and would take seconds to
//! notice. So each passes the news of the move to the other at once.

use super::map::Update;
use scatterback_probes::Mark;
use scatterback_protocol::fence::InquiryId;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, LogId, Retry, Time, Timing};
use std::collections::BTreeSet;

pub struct Gossip {
    timing: Timing,
    ask: Retry,
}

impl Gossip {
    pub fn new(timing: Timing) -> Gossip {
        let ask = Retry::NEVER;
        Gossip { timing, ask }
    }

    /// A coordinator that is up to date has been heard.
    pub fn heard_coordinator(&mut self, now: Time) {
        self.ask = Retry::at(now + self.timing.coordinator_silence());
    }

    /// Asks one node at random each time, which reaches all in a few rounds. Returns when to be
    /// called again.
    pub fn poll(
        &mut self,
        now: Time,
        map: &ClusterMap,
        rng: &mut fastrand::Rng,
        out: &mut Outbox,
    ) -> Time {
        if self.ask.fire(now, self.timing.gossip()) {
            for member in rng.choose_multiple(map.up(), 1) {
                let have = map.version;
                out.send(member.profile.peer_addr, ToNode::ShareMap { have });
            }
        }
        self.ask.due()
    }
}

/// Answers a node that has this version of the map, and is thought to have answered this inquiry last.
pub fn share_map(map: &ClusterMap, asker: Addr, have: u64, inquiry: InquiryId, out: &mut Outbox) {
    if have < map.version {
        Mark::MapShared.hit();
        out.send(asker, Update::whole(map).to_message(inquiry));
    }
}

/// The logs to or from which these changes move the slots of the log `me`. A whole map repeats all
/// assignments, so those that `known` has already are left out.
pub fn other_sides(me: LogId, changes: &[MapChange], known: &ClusterMap) -> BTreeSet<LogId> {
    let mut logs = BTreeSet::new();
    for change in changes {
        if let MapChange::Assignment(assignment) = change
            && known.assignment_of(assignment.slots.first) != Some(assignment)
        {
            let mut sources = assignment.sources.iter().map(|source| source.log);
            if assignment.log == me {
                logs.extend(sources);
            } else if sources.any(|source| source == me) {
                logs.insert(assignment.log);
            }
        }
    }
    logs
}

/// Passes an update on to the living masters of these logs. `map` has to include the update, which
/// may be the first to name them.
pub fn relay(
    update: &Update,
    logs: BTreeSet<LogId>,
    map: &ClusterMap,
    inquiry: InquiryId,
    out: &mut Outbox,
) {
    for master in logs.into_iter().filter_map(|log| map.master_of(log)) {
        out.send(master.profile.peer_addr, update.to_message(inquiry));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{map_of, member, moved};

    #[test]
    fn each_side_of_a_move_tells_the_other_once() {
        let (unaware, aware) = (map_of([]), map_of([moved(1, 2)]));
        let cases: [(_, _, &[_]); 4] = [
            (1, &unaware, &[LogId(2)]),
            (2, &unaware, &[LogId(1)]),
            (3, &unaware, &[]),
            (1, &aware, &[]),
        ];
        for (me, known, expected) in cases {
            let found = other_sides(LogId(me), &[moved(1, 2)], known);
            assert_eq!(Vec::from_iter(found), expected, "{me}");
        }
    }

    #[test]
    fn other_nodes_are_asked_only_once_the_coordinator_is_silent() {
        let (mut gossip, map) = (
            Gossip::new(Timing::default()),
            map_of([MapChange::Member(member(1))]),
        );
        let (rng, out) = (&mut fastrand::Rng::with_seed(1), &mut Outbox::default());
        gossip.heard_coordinator(Time(0));
        let silent_at = Time(0) + Timing::default().coordinator_silence();
        assert_eq!(gossip.poll(Time(0), &map, rng, out), silent_at);
        assert!(out.messages.is_empty());
        gossip.poll(silent_at, &map, rng, out);
        assert_eq!(out.messages.len(), 1);
    }
}
