//! Sends the committed cluster map to the nodes, whole or as a list of changes.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::{ToNode, encode};
use scatterback_protocol::{Addr, LogId};
use std::collections::{BTreeSet, VecDeque};

/// A coordinator keeps so many of the last updates that it has published.
const UPDATES_KEPT: usize = 16;

#[derive(Default)]
pub struct Publisher {
    /// The whole map as a message, and its version. Encoding it anew for each of a thousand nodes
    /// would take so long that a standby would take over.
    whole: Option<(u64, ToNode)>,
    /// In an overload, all nodes may ask for the map while an update is on its way. And all may refuse
    /// the first updates of a new coordinator, which does not know their last inquiries yet. That must
    /// not cost a whole map for each.
    updates: VecDeque<Update>,
}

struct Update {
    since: u64,
    message: ToNode,
    /// The members whose own entries it changed.
    changed: BTreeSet<LogId>,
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
        let missed = || self.updates.iter().skip_while(|it| it.since != have);
        // Only what was sent to it is repeated. Any other node may have its version from a commit
        // that the store has lost (rule: store-never-goes-back).
        let member = map.up().find(|it| it.profile.peer_addr == node);
        let was_sent = |log| missed().all(|it| !it.changed.contains(&log));
        if have > 0 && missed().next().is_some() && member.is_some_and(|it| was_sent(it.log)) {
            missed().for_each(|update| out.send(node, update.message.clone()));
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
        for member in map.up() {
            let message = if since == 0 || newcomers.contains(&member.log) {
                self.whole_map(map)
            } else {
                update.clone()
            };
            out.send(member.profile.peer_addr, message);
        }
        if self.updates.len() == UPDATES_KEPT {
            self.updates.pop_front();
        }
        self.updates.push_back(Update {
            since,
            message: update,
            changed: newcomers,
        });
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
        assert_eq!(bases(&out), [7, 0, 7]);
    }

    #[test]
    fn a_member_that_is_behind_gets_again_only_what_it_was_sent() {
        let (mut map, mut publisher) =
            (testing::store(3).draft().map.clone(), Publisher::default());
        for since in 1..40 {
            map.version = since + 1;
            let changes = Vec::from_iter((since == 38).then(|| MapChange::Member(member(2))));
            publisher.publish(&map, since, &changes, &mut Outbox::default());
        }
        let cases: [(_, _, &[u64]); 5] = [
            (1, 37, &[37, 38, 39]),
            (1, 2, &[0]),
            (2, 37, &[0]),
            (2, 39, &[39]),
            (4, 39, &[0]),
        ];
        for (node, have, expected) in cases {
            let mut out = Outbox::default();
            publisher.catch_up(&map, testing::addr(node), have, &mut out);
            assert_eq!(bases(&out), expected, "node {node} at {have}");
        }
    }

    fn bases(out: &Outbox) -> Vec<u64> {
        Vec::from_iter(out.messages.iter().map(|(_, message)| match message {
            Message::Node(ToNode::Map { since, .. }) => *since,
            other => panic!("{other:?}"),
        }))
    }
}
