//! Sends the committed cluster map to the nodes, whole or as a list of changes.
//!
//! Telling a thousand nodes takes tens of milliseconds, and clients wait for only a few of them. So a new map is first
//! only *owed*. Those that it concerns are told at once, and the others in slices, each of all that it has missed.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::packing::pack;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, LogId, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A coordinator keeps so many of the last updates that it has published.
const UPDATES_KEPT: usize = 16;
/// A turn sends one kind of news to so many nodes that it does not concern.
pub const SLICE: usize = 128;

#[derive(Default)]
pub struct Publisher {
    /// The messages that lead to the present map, by the version that they start from. Encoding one anew for each of a
    /// thousand nodes would take so long that a standby would take over.
    messages: BTreeMap<(u64, u64), ToNode>,
    /// In an overload, all nodes may ask for the map while an update is on its way. And all may refuse
    /// the first updates of a new coordinator, which does not know their last inquiries yet. That must
    /// not cost a whole map for each.
    updates: VecDeque<Update>,
    /// The members that have not been sent the present map, and the version that they were last sent.
    owed: BTreeMap<NodeId, u64>,
    /// The next slice begins here, so that frequent changes starve nobody.
    next: NodeId,
}

struct Update {
    since: u64,
    changes: Vec<MapChange>,
    /// The members whose own entries it changed.
    changed: BTreeSet<LogId>,
}

impl Publisher {
    pub fn whole_map(&mut self, map: &ClusterMap) -> ToNode {
        self.since(0, map)
    }

    /// Answers a node that has an older version of the map.
    pub fn catch_up(&mut self, map: &ClusterMap, node: Addr, have: u64, out: &mut Outbox) {
        let missed = || self.updates.iter().skip_while(|it| it.since != have);
        // Only what was meant for it is repeated. Any other node may have its version from a commit
        // that the store has lost (rule: store-never-goes-back).
        let member = map.up().find(|it| it.profile.peer_addr == node);
        let was_meant =
            member.is_some_and(|member| missed().all(|it| !it.changed.contains(&member.log)));
        out.send(node, self.since(if was_meant { have } else { 0 }, map));
    }

    /// Every live member is now owed the `changes` that led from version `since` to `map`. One whose own entry has
    /// changed may have just joined, so it is sent the whole map at once.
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
        let changed: BTreeSet<LogId> = changed_logs.collect();
        let owed = std::mem::take(&mut self.owed);
        let (newcomers, others): (Vec<_>, Vec<_>) = map
            .up()
            .partition(|it| since == 0 || changed.contains(&it.log));
        let had = |node| owed.get(&node).copied().unwrap_or(since);
        self.owed = others.iter().map(|it| (it.id, had(it.id))).collect();
        for member in newcomers {
            out.send(member.profile.peer_addr, self.whole_map(map));
        }
        if self.updates.len() == UPDATES_KEPT {
            self.updates.pop_front();
        }
        self.updates.push_back(Update {
            since,
            changes: changes.to_vec(),
            changed,
        });
    }

    pub fn owes_any(&self) -> bool {
        !self.owed.is_empty()
    }

    pub fn tell(
        &mut self,
        nodes: impl IntoIterator<Item = NodeId>,
        map: &ClusterMap,
        out: &mut Outbox,
    ) {
        for node in nodes {
            if let Some(since) = self.owed.remove(&node) {
                out.send(map.members[&node].profile.peer_addr, self.since(since, map));
            }
        }
    }

    pub fn tell_slice(&mut self, map: &ClusterMap, out: &mut Outbox) {
        let owed = (self.owed.range(self.next..)).chain(self.owed.range(..self.next));
        let slice = Vec::from_iter(owed.take(SLICE).map(|(&node, _)| node));
        self.next = slice.last().map_or(self.next, |last| last.next());
        self.tell(slice, map, out);
    }

    /// The whole map, unless all changes since that version are at hand.
    fn since(&mut self, version: u64, map: &ClusterMap) -> ToNode {
        let first = self
            .updates
            .iter()
            .position(|it| it.since == version && version > 0);
        let since = first.map_or(0, |_| version);
        self.messages.retain(|&(_, to), _| to == map.version);
        let message = self
            .messages
            .entry((since, map.version))
            .or_insert_with(|| {
                let changes = match first {
                    Some(first) => {
                        let missed = self.updates.range(first..).flat_map(|it| &it.changes);
                        pack(missed, map.feature_level)
                    }
                    None => pack(&map.to_changes(), map.feature_level),
                };
                ToNode::Map {
                    since,
                    version: map.version,
                    changes,
                    is_walked: false,
                    heard_inquiry: Default::default(),
                }
            });
        message.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, member};
    use scatterback_protocol::message::{Message, encode};

    #[test]
    fn only_a_member_whose_entry_changed_gets_the_whole_map() {
        let (store, mut out) = (testing::store(3), Outbox::default());
        let changes = [MapChange::Member(member(2))];
        let mut publisher = Publisher::default();
        publisher.publish(&store.committed().map, 7, &changes, &mut out);
        publisher.tell_slice(&store.committed().map, &mut out);
        assert_eq!(bases(&out), [0, 7, 7]);
    }

    #[test]
    fn a_member_gets_all_that_it_is_owed_in_one_message_and_none_is_starved() {
        let mut map = testing::store(2 * SLICE as u32).draft().map.clone();
        let (mut publisher, mut out) = (Publisher::default(), Outbox::default());
        for since in 1..=3 {
            map.version = since + 1;
            publisher.publish(&map, since, &[MapChange::ClockStep(Some(since))], &mut out);
            publisher.tell_slice(&map, &mut out);
        }
        assert_eq!(bases(&out)[..2 * SLICE], [1; 2 * SLICE]);
        let Message::Node(ToNode::Map {
            changes,
            version: 3,
            ..
        }) = &out.messages[SLICE].1
        else {
            panic!("{:?}", out.messages[SLICE]);
        };
        let both = [1, 2].map(|it| MapChange::ClockStep(Some(it)));
        assert_eq!(*changes, encode(&both));
        assert_eq!(bases(&out)[2 * SLICE + 1], 2);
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
            (1, 37, &[37]),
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
