//! Telling an *outage*, in which most of the cluster goes down together, from a few deaths.
//!
//! After an outage the nodes are probably starting again. Their slots must not all land on the
//! first few to return, so each node's slots wait for it. After a few deaths nothing must wait.

use crate::Turn;
use crate::membership::Detector;
use crate::store::{LogRecord, Process, State};
use scatterback_probes::Mark;
use scatterback_protocol::map::{Member, Profile};
use scatterback_protocol::{LogId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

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
        let mut outage = self.suspected.take().unwrap_or_else(|| {
            Outage::new(dead_logs, draft, turn.now + turn.config.timing.outage())
        });
        outage.notice_relapse(draft);
        let census = outage.census(draft, |node| detector.is_in_doubt(node));
        if census.shows_an_outage() {
            if is_new {
                Mark::Outage.hit();
                tracing::info!(
                    ?census,
                    "most nodes seem to be down; their slots wait for them to return"
                );
            }
            self.suspected = Some(outage);
        } else if !is_new {
            tracing::info!(
                ?census,
                "most nodes have survived after all; no slots wait for the dead"
            );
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

    pub fn note_join(&mut self, node: NodeId, turn: &Turn) {
        // A node that keeps crashing must not make the slots wait for ever.
        if (self.suspected.as_mut()).is_some_and(|outage| !outage.note_return(node)) {
            return;
        }
        self.last_join = turn.now;
        // If watchers reported the outage, it may have lasted long before the first node returns.
        if let Some(outage) = &mut self.suspected {
            outage.until = turn.now + turn.config.timing.outage();
        }
    }

    /// Ends the outage, if there is one and `is_over` says so.
    pub fn end_if(&mut self, is_over: impl FnOnce(&OutageWatch) -> bool) {
        if self.suspected.is_some() && is_over(self) {
            tracing::info!("no slots wait for their nodes any more");
            self.suspected = None;
        }
    }
}

/// An outage that is suspected. The evidence is weighed again for as long as slots wait, because a
/// node that is in doubt often answers a moment later.
struct Outage {
    /// The slots wait no longer than this.
    until: Time,
    /// The nodes that were up when it began, or had left slots behind.
    nodes: BTreeMap<NodeId, Earlier>,
    /// How many there were, with those whose deaths the assigner had yet to see.
    size: usize,
    /// All that the map had then.
    members: BTreeSet<NodeId>,
    /// The nodes that have joined since. None stands for all new ones.
    returned: BTreeSet<Option<NodeId>>,
}

/// What a node was when the outage began.
#[derive(Clone, Copy)]
struct Earlier {
    log: LogId,
    process: Process,
}

/// What has become of an outage's nodes.
#[derive(Debug)]
struct Census {
    well: usize,
    in_doubt: usize,
    lost: usize,
    /// The lost ones are all in one rack, and most nodes outside it are well.
    is_one_rack: bool,
}

impl Outage {
    fn new(dead_logs: impl Iterator<Item = LogId>, state: &State, until: Time) -> Outage {
        let earlier = |log| {
            let &LogRecord { node, process, .. } = state.logs.get(&log)?;
            Some((node, Earlier { log, process }))
        };
        // A node that has joined again already is judged by its dead log, which comes last.
        // Its death may not be recorded yet, and so not be among `dead_logs`.
        let owners: BTreeSet<LogId> = state.map.assignments().map(|it| it.log).collect();
        let has_returned = |log: &LogId| {
            state.live_log(*log).is_none() && state.map.members[&state.logs[log].node].up
        };
        let dead_logs = dead_logs.chain(owners.iter().copied().filter(has_returned));
        let logs = state.map.up().map(|member| member.log).chain(dead_logs);
        let members = state.map.members.values();
        Outage {
            until,
            size: (members.filter(|it| it.up || owners.contains(&it.log))).count(),
            members: state.map.members.keys().copied().collect(),
            nodes: logs.filter_map(earlier).collect(),
            returned: BTreeSet::new(),
        }
    }

    /// Returns whether it is this node's first. New nodes count as one, since they may be one that
    /// keeps crashing and takes a new name at each start.
    fn note_return(&mut self, node: NodeId) -> bool {
        (self.returned).insert(self.members.contains(&node).then_some(node))
    }

    /// If most of the cluster has come back and gone down again, its next return counts anew.
    fn notice_relapse(&mut self, state: &State) {
        let is_down = |node| state.map.members.get(node).is_some_and(|it| !it.up);
        let returned = self.returned.iter().flatten();
        if returned.filter(|&node| is_down(node)).count() * 2 > self.size.max(self.nodes.len()) {
            self.returned.clear();
        }
    }

    fn census(&self, state: &State, is_in_doubt: impl Fn(NodeId) -> bool) -> Census {
        let (mut well, mut in_doubt, mut lost) = (Vec::new(), Vec::new(), Vec::new());
        for (node, earlier) in &self.nodes {
            let Some(member) = state.map.members.get(node) else {
                continue;
            };
            match earlier.has_survived_as(member, state) {
                true if is_in_doubt(member.id) => in_doubt.push(&member.profile),
                true => well.push(&member.profile),
                false => lost.push(&member.profile),
            }
        }
        let is_one_rack = lost.first().is_some_and(|first| {
            let outside = |nodes: &[&Profile]| {
                nodes
                    .iter()
                    .filter(|it| !it.shares_rack_with(first))
                    .count()
            };
            outside(&lost) == 0 && outside(&well) > outside(&in_doubt)
        });
        Census {
            well: well.len(),
            in_doubt: in_doubt.len(),
            lost: lost.len(),
            is_one_rack,
        }
    }
}

impl Earlier {
    /// A node that has restarted shows nothing about what has survived. One that was wrongly
    /// declared dead does, and it is known by joining again with the same watcher.
    fn has_survived_as(self, member: &Member, state: &State) -> bool {
        let is_same_process = || {
            let process = state.logs.get(&member.log).map(|record| record.process);
            matches!(self.process, Process::Watched(_)) && process == Some(self.process)
        };
        member.up && (member.log == self.log || is_same_process())
    }
}

impl Census {
    /// The failure of one rack is no outage, however large that rack is.
    fn shows_an_outage(&self) -> bool {
        self.lost + self.in_doubt > self.well && !self.is_one_rack
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy, member};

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
            let mut state = State::default();
            for node in 0..10 {
                let mut member = member(node);
                member.up = node >= lost;
                member.profile.rack = (node < in_one_rack).then(|| "a".into());
                let record = LogRecord::new(member.id, Process::Unwatched);
                state.logs.insert(member.log, record);
                state.map.members.insert(member.id, member);
            }
            let dead_logs = (0..lost).map(|node| member(node).log);
            let outage = Outage::new(dead_logs, &state, Time::NEVER);
            let census = outage.census(&state, |node| node.0 < lost + in_doubt);
            assert_eq!(census.shows_an_outage(), expected, "{census:?}");
        }
    }

    #[test]
    fn a_node_that_joins_again_and_again_prolongs_the_wait_only_once() {
        let (mut store, mut driver) = (testing::store(5), Driver::new());
        let (detector, mut watch) = (driver.detector(&store, healthy), OutageWatch::default());
        (1..=5).for_each(|node| testing::kill(&mut store, node));
        let review = |watch: &mut OutageWatch, driver: &mut Driver| {
            watch.review((1..=5).map(LogId), store.draft(), &detector, &driver.turn())
        };
        assert!(review(&mut watch, &mut driver));
        let waits_after_join = |watch: &mut OutageWatch, driver: &mut Driver, node| {
            driver.now = driver.now + driver.config.timing.outage();
            watch.note_join(NodeId(node), &driver.turn());
            review(watch, driver)
        };
        assert!(waits_after_join(&mut watch, &mut driver, 1));
        assert!(!waits_after_join(&mut watch, &mut driver, 1));
        // Three of the five have then returned and are down again, which is a second outage.
        for node in [2, 3, 1] {
            assert!(waits_after_join(&mut watch, &mut driver, node));
        }
    }

    /// Five nodes have died in one draft, of which the assigner has yet seen only the first.
    fn waits_after_joins(nodes: &[u32]) -> Vec<bool> {
        let (mut store, mut driver) = (testing::store(5), Driver::new());
        let (detector, mut watch) = (driver.detector(&store, healthy), OutageWatch::default());
        (1..=5).for_each(|node| testing::kill(&mut store, node));
        let review = |watch: &mut OutageWatch, driver: &mut Driver| {
            watch.review(
                [LogId(1)].into_iter(),
                store.draft(),
                &detector,
                &driver.turn(),
            )
        };
        assert!(review(&mut watch, &mut driver));
        Vec::from_iter(nodes.iter().map(|&node| {
            driver.now = driver.now + driver.config.timing.outage();
            watch.note_join(NodeId(node), &driver.turn());
            review(&mut watch, &mut driver)
        }))
    }

    #[test]
    fn one_crashing_node_is_no_second_outage_although_the_first_was_noticed_early() {
        assert_eq!(waits_after_joins(&[2, 2]), [true, false]);
    }

    #[test]
    fn a_node_that_takes_a_new_name_at_each_start_prolongs_the_wait_only_once() {
        assert_eq!(waits_after_joins(&[6, 7, 2]), [true, false, true]);
    }
}
