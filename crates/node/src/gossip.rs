//! Passing the map from node to node while no coordinator is heard.
//!
//! A coordinator may die when it has told only some nodes of a move. Giver and target would then
//! send clients to each other until another coordinator came. Any node's map was recorded before it
//! was sent (rule: store-before-acting), so a newer one is as good from a neighbour.
//!
//! Either side of a move may also be cut off from the coordinators alone, and would take seconds to
//! notice. So each passes the news of the move to the other at once.

use crate::Node;
use scatterback_probes::Mark;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{ToNode, encode};
use scatterback_protocol::{Addr, Retry, Time};
use std::collections::BTreeSet;

impl Node {
    pub(crate) fn heard_of_map(&mut self, now: Time, version: u64, can_record: bool) {
        if version >= self.map.version {
            self.gossip = Retry::at(now + self.config.timing.coordinator_silence());
            let until = if can_record { self.gossip.due() } else { now };
            self.master
                .iter_mut()
                .for_each(|master| master.set_supervised_until(until));
        }
    }

    /// One node at random each time, which reaches all in a few rounds.
    pub(crate) fn ask_around(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.master.is_none() {
            return Time::NEVER;
        }
        if self.gossip.fire(now, self.config.timing.gossip()) {
            for member in self.rng.choose_multiple(self.map.up(), 1) {
                out.send(
                    member.profile.peer_addr,
                    ToNode::ShareMap {
                        have: self.map.version,
                    },
                );
            }
        }
        self.gossip.due()
    }

    /// The living masters to or from which these changes move this one's slots.
    pub(crate) fn other_sides(&self, changes: &[MapChange]) -> BTreeSet<Addr> {
        let Some(me) = self.master.as_ref().map(|master| master.member().log) else {
            return BTreeSet::new();
        };
        let mut logs = BTreeSet::new();
        for change in changes {
            if let MapChange::Assignment(assignment) = change {
                let mut sources = assignment.sources.iter().map(|source| source.log);
                if assignment.log == me {
                    logs.extend(sources);
                } else if sources.any(|source| source == me) {
                    logs.insert(assignment.log);
                }
            }
        }
        let masters = logs.into_iter().filter_map(|log| self.map.master_of(log));
        masters.map(|member| member.profile.peer_addr).collect()
    }

    pub(crate) fn share_map(&self, asker: Addr, have: u64, out: &mut Outbox) {
        if self.master.is_some() && have < self.map.version {
            Mark::MapShared.hit();
            let changes = encode(&self.map.to_changes());
            out.send(
                asker,
                ToNode::Map {
                    since: 0,
                    version: self.map.version,
                    changes,
                },
            );
        }
    }
}
