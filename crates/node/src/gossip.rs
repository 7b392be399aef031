//! Passing the map from node to node while no coordinator is heard.
//!
//! A coordinator may die when it has told only some nodes of a move. Giver and target would then
//! send clients to each other until another coordinator came. Any node's map was recorded before it
//! was sent (rule 10), so a newer one is as good from a neighbour.

use crate::Node;
use scatterback_probes::Mark;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{ToNode, encode};
use scatterback_protocol::{Addr, Retry, Time};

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
