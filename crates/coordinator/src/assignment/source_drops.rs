//! Ends takeovers. An owner that has stored its own copies asks to have its sources dropped.

use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::map::{Assignment, MapChange};
use scatterback_protocol::segment::DurableMark;
use scatterback_protocol::{AssignmentId, LogId, NodeId};
use std::collections::BTreeMap;

/// Each change of the map goes to every node, so these requests are gathered for a while.
#[derive(Default)]
pub struct SourceDrops {
    asked: BTreeMap<(LogId, AssignmentId), DurableMark>,
}

impl SourceDrops {
    /// The owner's log has the copies if it reaches this mark.
    pub fn ask(&mut self, owner: LogId, assignment: AssignmentId, mark: DurableMark) {
        self.asked.insert((owner, assignment), mark);
    }

    /// Proposes the drops that were asked for, and returns the live nodes that had a part in those
    /// takeovers. Only a live owner's word counts: a dead one's log may end before the copies that
    /// it spoke of.
    pub fn propose(&mut self, store: &mut Store) -> Vec<NodeId> {
        let (asked, map) = (std::mem::take(&mut self.asked), &store.draft().map);
        let may_drop = |it: &&Assignment| {
            !it.sources.is_empty()
                && asked.contains_key(&(it.log, it.id))
                && map.owner(it).is_some()
        };
        let mut nodes = Vec::new();
        for mut assignment in Vec::from_iter(map.assignments().filter(may_drop).cloned()) {
            // Old disks could otherwise show an end from before the copies (rule: proof-of-end).
            let (log, mark) = (assignment.log, asked[&(assignment.log, assignment.id)]);
            if store.draft().logs[&log].durable_mark < mark && !Mutant::DropSourcesUnmarked.is_on()
            {
                store.propose(Change::DurableMark(log, mark));
            }
            let sources = assignment.sources.drain(..);
            nodes.extend(sources.filter_map(|it| Some(store.draft().live_log(it.log)?.node)));
            nodes.push(assignment.node);
            assignment.awaits_copies = false;
            store.propose(Change::Map(MapChange::Assignment(assignment)));
        }
        nodes
    }
}
