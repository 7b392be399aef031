//! Decides whether a node may join, and gives the first nodes their slots.

use crate::store::{Change, Store};
use scatterback_protocol::exit::Watch;
use scatterback_protocol::map::{ClusterMap, MapChange, Member, Profile};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::steady::Era;
use scatterback_protocol::{Addr, FeatureLevel, LogId, NodeId, Slot, SlotRange};

#[derive(Clone)]
pub struct JoinRequest {
    pub profile: Profile,
    /// A node repeats its request with the same nonce until it finds that nonce in the map.
    pub nonce: u64,
    /// The log that the node's name has in the latest map that the node has seen.
    pub replaces: Option<LogId>,
    pub watch: Watch,
    pub disk_since: Option<LogId>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    /// The node gets a new log under this id. Its earlier log, if it has one, is dead from then on.
    Admit(NodeId),
    /// The node was admitted already, and will get the map when the cluster forms.
    Ignore,
    /// The node was admitted already, or its request is out of date. The map tells it which.
    SendMap,
    /// The node's build lacks the feature level that is in force.
    NeedsLevel(FeatureLevel),
    /// A node of the same name seems to be running at this other address.
    NameInUse(Addr),
    /// This other member seems to be running at the node's address.
    AddressInUse(NodeId),
}

/// `is_long_silent` says whether a member has ignored pings for as long as any verdict waits.
pub fn decide(
    map: &ClusterMap,
    request: &JoinRequest,
    is_long_silent: impl Fn(NodeId) -> bool,
) -> Admission {
    let profile = &request.profile;
    if !profile.feature_levels.contains(map.feature_level) {
        return Admission::NeedsLevel(map.feature_level);
    }
    // The node may itself have made the holder silent, by getting its pings. So a verdict is
    // awaited, unless most nodes have come back at other addresses and no witnesses are left.
    let lacks_witnesses =
        || map.up().filter(|it| is_long_silent(it.id)).count() * 2 > map.up().count();
    // Before the cluster has formed there are no verdicts, and the later node replaces the earlier.
    let was_replaced = || {
        map.members
            .values()
            .any(|it| it.nonce == request.nonce && !it.up)
    };
    if let Some(holder) = holder_of_address(map, profile)
        && (map.is_formed() || was_replaced())
        && !(is_long_silent(holder.id) && lacks_witnesses())
    {
        return Admission::AddressInUse(holder.id);
    }
    let mut members = map.members.values();
    let Some(known) = members.find(|member| member.profile.name == profile.name) else {
        let last = map.members.keys().next_back().copied();
        return Admission::Admit(last.unwrap_or(NodeId(0)).next());
    };
    let is_repeated = known.nonce == request.nonce;
    // A request that was delayed must not end an incarnation that began after it was sent.
    let is_out_of_date = request.replaces != Some(known.log);
    let runs_elsewhere = known.up && known.profile.peer_addr != profile.peer_addr;
    if is_repeated && !map.is_formed() {
        Admission::Ignore
    } else if is_repeated || is_out_of_date {
        Admission::SendMap
    } else if runs_elsewhere && !is_long_silent(known.id) {
        Admission::NameInUse(known.profile.peer_addr)
    } else {
        // If all nodes come back at new addresses, no witness is left to have the old ones declared
        // dead. The request itself then shows that the coordinator is not cut off.
        Admission::Admit(known.id)
    }
}

/// The member of another name that is up at this node's peer address. Messages for the one would
/// reach the other, and a master could count one disk twice, or its own.
pub fn holder_of_address<'a>(map: &'a ClusterMap, node: &Profile) -> Option<&'a Member> {
    map.up()
        .find(|it| it.profile.peer_addr == node.peer_addr && it.profile.name != node.name)
}

/// Forms the cluster, if that has yet to be done and enough nodes have been admitted.
pub fn form_if_complete(store: &mut Store, initial_nodes: usize) {
    let map = &store.draft().map;
    if !map.is_formed() && map.up().count() >= initial_nodes {
        form_cluster(store);
    }
}

/// Divides all slots evenly among the members that want any, in the order of their addresses.
fn form_cluster(store: &mut Store) {
    if store.draft().map.feature_level >= FeatureLevel::RELEASE_0_6 {
        store.propose(Change::Map(MapChange::Era(Era::default())));
    }
    let wanting = store.draft().map.up().filter(|it| !it.profile.starts_empty);
    let mut masters: Vec<Member> = wanting.cloned().collect();
    masters.sort_by_key(|member| member.profile.client_addr);
    masters.truncate(SLOT_COUNT);
    let boundary = |place: usize| place * SLOT_COUNT / masters.len();
    for (place, master) in masters.iter().enumerate() {
        let slots = SlotRange {
            first: Slot::at(boundary(place)),
            last: Slot::at(boundary(place + 1) - 1),
        };
        store.propose_assignment(slots, master.id, store.next_epoch(), Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::*;
    use super::*;
    use crate::testing::{self, addr, member};

    /// A request in the name of one node, from the address of the same or another.
    fn request(name: u32, from: u32, nonce: u64, replaces: Option<u64>) -> JoinRequest {
        JoinRequest {
            profile: Profile {
                peer_addr: addr(from),
                ..member(name).profile
            },
            nonce,
            replaces: replaces.map(LogId),
            watch: Watch::default(),
            disk_since: None,
        }
    }

    #[test]
    fn who_may_join() {
        let mut store = testing::store(4);
        testing::kill(&mut store, 3);
        let is_long_silent = |node| node == NodeId(4);
        for (case, request, expected) in [
            ("a new node", request(9, 9, 99, None), Admit(NodeId(5))),
            ("a restart", request(1, 1, 99, Some(1)), Admit(NodeId(1))),
            ("a repeated request", request(1, 1, 1, None), SendMap),
            ("a restart with no map", request(1, 1, 99, None), SendMap),
            ("a delayed request", request(2, 2, 99, Some(1)), SendMap),
            ("a namesake", request(2, 9, 99, Some(2)), NameInUse(addr(2))),
            (
                "a copied address",
                request(9, 1, 99, None),
                AddressInUse(NodeId(1)),
            ),
            (
                "a silent node's address",
                request(3, 4, 99, Some(3)),
                AddressInUse(NodeId(4)),
            ),
            (
                "a dead node's address",
                request(9, 3, 99, None),
                Admit(NodeId(5)),
            ),
            (
                "a dead node moves",
                request(3, 9, 99, Some(3)),
                Admit(NodeId(3)),
            ),
            (
                "a silent node moves",
                request(4, 9, 99, Some(4)),
                Admit(NodeId(4)),
            ),
        ] {
            let decided = decide(&store.draft().map, &request, is_long_silent);
            assert_eq!(decided, expected, "{case}");
        }
        let swapped = request(1, 2, 99, Some(1));
        assert_eq!(
            decide(&store.draft().map, &swapped, |_| true),
            Admit(NodeId(1))
        );
    }

    #[test]
    fn a_node_waits_for_the_cluster_to_form_and_needs_its_feature_level() {
        let mut map = ClusterMap::default();
        map.members.insert(NodeId(1), member(1));
        let mut request = request(1, 1, 1, None);
        let levels = request.profile.feature_levels;
        map.feature_level = levels.highest;
        assert_eq!(decide(&map, &request, |_| false), Ignore);
        request.profile.feature_levels.highest = levels.lowest;
        assert_eq!(
            decide(&map, &request, |_| false),
            NeedsLevel(levels.highest)
        );
    }
}
