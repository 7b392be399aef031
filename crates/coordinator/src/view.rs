//! A read-only picture of the cluster, for the parts that act on it.

use crate::membership::Detector;
use crate::store::{State, Store};
use scatterback_protocol::map::Member;

/// What the store has recorded, and what the nodes have lately said.
#[derive(Clone, Copy)]
pub struct View<'a> {
    /// The committed state, which is the only one that may be acted on.
    pub state: &'a State,
    pub detector: &'a Detector,
}

impl<'a> View<'a> {
    pub fn new(store: &'a Store, detector: &'a Detector) -> View<'a> {
        View {
            state: store.committed(),
            detector,
        }
    }

    /// Whether the member answers, and the store has recorded its present incarnation.
    pub fn is_available(self, member: &Member) -> bool {
        self.detector.is_responsive(member.id) && self.state.live_log(member.log).is_some()
    }
}
