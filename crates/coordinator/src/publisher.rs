//! Sends the committed cluster map to the nodes, whole or as a list of changes.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::{ToNode, encode};
use scatterback_protocol::{Addr, LogId};
use std::collections::BTreeSet;

/// A coordinator keeps so many of the first updates that it has published.
const FIRST_UPDATES_KEPT: usize = 16;

#[derive(Default)]
pub struct Publisher {
    /// The whole map as a message, and its version. Encoding it anew for each of a thousand nodes
    /// would take so long that a standby would take over.
    whole: Option<(u64, ToNode)>,
    /// A new coordinator does not know each node's last inquiry yet, so all nodes may refuse its first
    /// updates (rule: store-never-goes-back). That must not cost a whole map for each.
    first_updates: Vec<ToNode>,
    /// The version before the first of those, and that after the last.
    first_versions: (u64, u64),
}

impl Publisher {
    pub fn whole_map(&mut self, map: &ClusterMap) -> ToNode {
        self.whole.take_if(|(version, _)| *version != map.version);
        let (_, message) = self.whole.get_or_insert_with(|| {
            let message = ToNode::Map {
                since: 0,
                version: map.version,
                changes: encode(&map.to_changes()),
                is_walked: false,
                heard_inquiry: Default::default(),
            };
            (map.version, message)
        });
        message.clone()
    }

    /// Answers a node that has an older version of the map.
    pub fn catch_up(&mut self, map: &ClusterMap, node: Addr, have: u64, out: &mut Outbox) {
        if have > 0 && self.first_versions == (have, map.version) {
            (self.first_updates.iter()).for_each(|update| out.send(node, update.clone()));
        } else {
            out.send(node, self.whole_map(map));
        }
    }

    /// Tells every live member of the `changes` that led from version `since` to `map`. A member
    /// whose own entry has changed may have just joined, so it gets the whole map.
    pub fn publish(
        &mut self,
        map: &ClusterMap,
        since: u64,
        changes: &[MapChange],
        out: &mut Outbox,
    ) {
        if !map.is_formed() {
            return;
        }
        let changed_logs = changes.iter().filter_map(|change| match change {
            MapChange::Member(member) => Some(member.log),
            _ => None,
        });
        let newcomers: BTreeSet<LogId> = changed_logs.collect();
        let update = ToNode::Map {
            since,
            version: map.version,
            changes: encode(&changes),
            is_walked: false,
            heard_inquiry: Default::default(),
        };
        if self.first_updates.is_empty() {
            self.first_versions.0 = since;
        }
        if self.first_updates.len() < FIRST_UPDATES_KEPT {
            self.first_updates.push(update.clone());
            self.first_versions.1 = map.version;
        }
        for member in map.up() {
            let message = if since == 0 || newcomers.contains(&member.log) {
                self.whole_map(map)
            } else {
                update.clone()
            };
            out.send(member.profile.peer_addr, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, member};
    use scatterback_protocol::message::Message;

    #[test]
    fn only_a_member_whose_entry_changed_gets_the_whole_map() {
        let (store, mut out) = (testing::store(3), Outbox::default());
        let changes = [MapChange::Member(member(2))];
        Publisher::default().publish(&store.committed().map, 7, &changes, &mut out);
        let since = out.messages.iter().map(|(_, message)| match message {
            Message::Node(ToNode::Map { since, .. }) => *since,
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(since), [7, 0, 7]);
    }
}
