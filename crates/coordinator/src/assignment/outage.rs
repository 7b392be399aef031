//! Telling an *outage*, in which most of the cluster goes down together, from a few deaths.
//!
//! After an outage the nodes are probably starting again. Their slots must not all land on the
//! first few to return, so each node's slots wait for it. After a few deaths nothing must wait.

use crate::Turn;
use crate::membership::Detector;
use crate::store::State;
use scatterback_probes::Mark;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::{LogId, NodeId, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct OutageWatch {
    suspected: Option<Outage>,
    last_join: Time,
}

impl OutageWatch {
    /// Weighs the evidence, given the dead logs that still own slots. Returns whether those slots
    /// are to wait for their own nodes.
    pub fn review(
        &mut self,
        dead_logs: impl Iterator<Item = LogId>,
        draft: &State,
        detector: &Detector,
        turn: &Turn,
    ) -> bool {
        let is_new = self.suspected.is_none();
        let outage = self.suspected.take().unwrap_or_else(|| {
            let lost = dead_logs.filter_map(|log| Some(draft.logs.get(&log)?.node));
            let until = turn.now + turn.config.timing.outage();
            Outage::new(lost.collect(), &draft.map, until)
        });
        if outage.is_likely(&draft.map, |node| detector.is_in_doubt(node)) {
            if is_new {
                Mark::Outage.hit();
                tracing::info!("most nodes seem to be down; their slots wait for them to return");
            }
            self.suspected = Some(outage);
        } else if !is_new {
            tracing::info!("most nodes have survived after all; no slots wait for the dead");
        }
        self.holds_slots_back(turn)
    }

    pub fn holds_slots_back(&self, turn: &Turn) -> bool {
        self.suspected
            .as_ref()
            .is_some_and(|it| turn.now < it.until)
    }

    pub fn nodes_are_returning(&self, turn: &Turn) -> bool {
        self.holds_slots_back(turn) && turn.now < self.last_join + turn.config.timing.heartbeat()
    }

    pub fn note_join(&mut self, turn: &Turn) {
        self.last_join = turn.now;
        // If watchers reported the outage, it may have lasted long before the first node returns.
        if let Some(outage) = &mut self.suspected {
            outage.until = turn.now + turn.config.timing.outage();
        }
    }

    /// Ends the outage, if there is one and `is_over` says so.
    pub fn end_if(&mut self, is_over: impl FnOnce(&OutageWatch) -> bool) {
        if self.suspected.is_some() && is_over(self) {
            self.suspected = None;
        }
    }
}

/// An outage that is suspected. The evidence is weighed again for as long as slots wait, because a
/// node that is in doubt often answers a moment later.
struct Outage {
    /// The slots wait no longer than this.
    until: Time,
    /// The nodes that had lost their logs when it began.
    first_lost: BTreeSet<NodeId>,
    /// The other incarnations of that time. Later ones show nothing about what has survived.
    others: Vec<(NodeId, LogId)>,
}

impl Outage {
    fn new(first_lost: BTreeSet<NodeId>, map: &ClusterMap, until: Time) -> Outage {
        let others = map.up().filter(|member| !first_lost.contains(&member.id));
        Outage {
            until,
            others: others.map(|member| (member.id, member.log)).collect(),
            first_lost,
        }
    }

    /// Whether the nodes that have lost their logs, or are in doubt, outnumber those that are well.
    /// The failure of one rack is no outage, however large that rack is.
    fn is_likely(&self, map: &ClusterMap, is_in_doubt: impl Fn(NodeId) -> bool) -> bool {
        let (mut alive, mut lost) = (Vec::new(), Vec::from_iter(self.first_lost.iter().copied()));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::member;

    #[test]
    fn an_outage_takes_most_nodes_and_more_than_one_rack() {
        for (lost, in_doubt, in_one_rack, expected) in [
            (5, 0, 0, false),
            (6, 0, 0, true),
            (1, 4, 0, false),
            (1, 5, 0, true),
            (6, 0, 6, false),
            (7, 0, 6, true),
        ] {
            let mut map = ClusterMap::default();
            for node in 0..10 {
                let mut member = member(node);
                member.up = node >= lost;
                member.profile.rack = (node < in_one_rack).then(|| "a".into());
                map.members.insert(member.id, member);
            }
            let outage = Outage::new((0..lost).map(NodeId).collect(), &map, Time::NEVER);
            let is_likely = outage.is_likely(&map, |node| node.0 < lost + in_doubt);
            assert_eq!(is_likely, expected, "{lost} lost, {in_doubt} in doubt");
        }
    }
}
