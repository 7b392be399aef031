//! Telling an *outage*, in which most of the cluster goes down together, from a few deaths.
//!
//! After an outage the nodes are probably starting again. Their slots must not all land on the first
//! few to return, so each node's slots wait for it. After a few deaths nothing must wait.

use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::{LogId, NodeId, Time};
use std::collections::BTreeSet;

/// An outage that is suspected. The evidence is weighed again for as long as slots wait, because a
/// node that is in doubt often answers a moment later.
pub struct Outage {
    /// The slots wait no longer than this.
    pub until: Time,
    /// The nodes that had lost their logs when it began.
    bereft: BTreeSet<NodeId>,
    /// The other incarnations of that time. Later ones show nothing about what has survived.
    others: Vec<(NodeId, LogId)>,
}

impl Outage {
    pub fn new(bereft: BTreeSet<NodeId>, map: &ClusterMap, until: Time) -> Outage {
        let others = map.up().filter(|member| !bereft.contains(&member.id));
        Outage {
            until,
            others: others.map(|member| (member.id, member.log)).collect(),
            bereft,
        }
    }

    /// Whether the nodes that have lost their logs, or are in doubt, outnumber those that are well.
    /// The failure of one rack is no outage, however large that rack is.
    pub fn is_likely(&self, map: &ClusterMap, is_in_doubt: impl Fn(NodeId) -> bool) -> bool {
        let (mut alive, mut lost) = (Vec::new(), Vec::from_iter(self.bereft.iter().copied()));
        for &(node, log) in &self.others {
            match map.alive(node, log) {
                Some(member) => alive.push(member),
                None => lost.push(node),
            }
        }
        let vote = |member: &&Member| if is_in_doubt(member.id) { -1 } else { 1 };
        let is_one_rack = || {
            let members = lost.iter().filter_map(|node| map.members.get(node));
            let mut profiles = members.map(|member| &member.profile);
            profiles.clone().next().is_some_and(|first| {
                let is_outside = |it: &&&Member| !it.profile.shares_rack_with(first);
                let outside: isize = alive.iter().filter(is_outside).map(vote).sum();
                profiles.all(|it| it.shares_rack_with(first)) && outside > 0
            })
        };
        alive.iter().map(vote).sum::<isize>() < lost.len() as isize && !is_one_rack()
    }
}
