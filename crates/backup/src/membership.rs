//! Who this backup is in the cluster.

use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::{LogId, NodeId};

#[derive(Clone, Copy)]
pub struct Membership {
    node: NodeId,
    incarnation: LogId,
    /// A node that is wrongly declared dead has several incarnations in one process.
    first_incarnation: LogId,
    was_replaced: bool,
    is_draining: bool,
}

impl Membership {
    /// `earlier` is what this process was before, if it has joined already.
    pub fn new(node: NodeId, incarnation: LogId, earlier: Option<Membership>) -> Membership {
        Membership {
            node,
            incarnation,
            first_incarnation: earlier.map_or(incarnation, |it| it.first_incarnation),
            was_replaced: earlier.is_some_and(|it| it.was_replaced),
            is_draining: false,
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        let member = map.alive(self.node, self.incarnation);
        self.is_draining = member.is_some_and(Member::sheds_replicas);
    }

    pub fn node(self) -> NodeId {
        self.node
    }

    pub fn incarnation(self) -> LogId {
        self.incarnation
    }

    pub fn note_replacement(&mut self) {
        self.was_replaced = true;
    }

    /// All incarnations of this node from that one on have been this process (rule: proof-of-end).
    pub fn process_since(self) -> Option<LogId> {
        (!self.was_replaced).then_some(self.first_incarnation)
    }

    /// Whether an incarnation of this node ended before this process began.
    pub fn is_of_earlier_process(self, incarnation: LogId) -> bool {
        incarnation < self.first_incarnation
    }

    pub fn is_draining(self) -> bool {
        self.is_draining
    }
}
