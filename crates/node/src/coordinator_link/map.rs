//! The node's copy of the cluster map.
//!
//! Versions are applied in order, and none is skipped except by a whole map. The proof of a log's
//! end relies on that: a master that knows of a backup's later incarnation also knows of its own
//! death (rule: proof-of-end).

use bytes::Bytes;
use scatterback_protocol::ClusterId;
use scatterback_protocol::fence::InquiryId;
use scatterback_protocol::map::packing::{pack, unpack};
use scatterback_protocol::map::{ClusterMap, MapChange, Member};
use scatterback_protocol::message::ToNode;

#[derive(Default)]
pub struct MapCopy {
    map: ClusterMap,
    /// Whose map this is, which can change only until the node has joined for the first time.
    cluster: ClusterId,
    /// How often all members have been searched for a name.
    #[cfg(test)]
    pub searches: std::cell::Cell<usize>,
}

/// The changes that lead from one version of the map to another, as they are sent.
#[derive(Clone)]
pub struct Update {
    /// 0 if this is a whole map.
    pub since: u64,
    pub version: u64,
    pub encoded: Bytes,
}

/// Why an update cannot be applied.
#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It is old, malformed, or from another cluster.
    Useless,
    /// Earlier changes have been missed, so a whole map is needed.
    Gap,
}

impl Update {
    pub fn whole(map: &ClusterMap) -> Update {
        Update {
            since: 0,
            version: map.version,
            encoded: pack(&map.to_changes(), map.feature_level),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.since == 0
    }

    pub fn to_message(&self, inquiry: InquiryId) -> ToNode {
        ToNode::Map {
            since: self.since,
            version: self.version,
            changes: self.encoded.clone(),
            is_walked: false,
            heard_inquiry: inquiry,
        }
    }
}

impl MapCopy {
    pub fn get(&self) -> &ClusterMap {
        &self.map
    }

    /// The member of this name, whether it is alive or not.
    pub fn entry_of(&self, name: &str) -> Option<&Member> {
        #[cfg(test)]
        self.searches.update(|it| it + 1);
        let mut members = self.map.members.values();
        members.find(|member| member.profile.name == name)
    }

    /// Decodes an update from the cluster `sender`, if it can be applied. `ours` is the cluster that
    /// this node belongs to, if that is known.
    pub fn check(
        &mut self,
        sender: ClusterId,
        ours: ClusterId,
        update: &Update,
    ) -> Result<Vec<MapChange>, Rejection> {
        if sender == ClusterId::UNKNOWN || ![sender, ClusterId::UNKNOWN].contains(&ours) {
            return Err(Rejection::Useless);
        }
        if std::mem::replace(&mut self.cluster, sender) != sender {
            self.map = ClusterMap::default();
        }
        if update.version <= self.map.version {
            return Err(Rejection::Useless);
        }
        let changes = unpack(&update.encoded).ok_or(Rejection::Useless)?;
        if !update.is_whole() && update.since != self.map.version {
            return Err(Rejection::Gap);
        }
        Ok(changes)
    }

    /// Applies an update that has passed [`check`](Self::check).
    pub fn apply(&mut self, update: &Update, changes: Vec<MapChange>) {
        let follows = update.is_whole() || update.since == self.map.version;
        assert!(
            follows && update.version > self.map.version,
            "maps are applied in order"
        );
        if update.is_whole() {
            self.map = ClusterMap::default();
        }
        for change in changes {
            self.map.apply(change);
        }
        self.map.version = update.version;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::member;
    use Rejection::{Gap, Useless};
    use scatterback_protocol::message::encode;

    const OURS: ClusterId = ClusterId(1);

    /// An update that adds the member whose number is the new version.
    fn update(since: u64, version: u16) -> Update {
        Update {
            since,
            version: version.into(),
            encoded: encode(&vec![MapChange::Member(member(version))]),
        }
    }

    fn offer(map: &mut MapCopy, sender: ClusterId, update: &Update) -> Result<(), Rejection> {
        let changes = map.check(sender, OURS, update)?;
        map.apply(update, changes);
        Ok(())
    }

    #[test]
    fn only_the_next_changes_or_a_newer_whole_map_are_applied() {
        // The last column is how many members the map has afterwards.
        let cases = [
            (OURS, update(5, 6), Ok(()), 2),
            (OURS, update(0, 9), Ok(()), 1),
            (OURS, update(6, 7), Err(Gap), 1),
            (OURS, update(4, 7), Err(Gap), 1),
            (OURS, update(0, 5), Err(Useless), 1),
            (ClusterId(2), update(0, 9), Err(Useless), 1),
            (ClusterId::UNKNOWN, update(0, 9), Err(Useless), 1),
        ];
        for (sender, next, expected, members) in cases {
            let mut map = MapCopy::default();
            offer(&mut map, OURS, &update(0, 5)).unwrap();
            assert_eq!(offer(&mut map, sender, &next), expected, "{}", next.version);
            assert_eq!(map.get().members.len(), members);
        }
    }
}
