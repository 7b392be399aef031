//! Masters that answer the coordinator, but reach too few backups.
//!
//! Such a master takes no writes, and with no backups serves nothing at all, yet the
//! [detector](crate::detector) finds it alive. So it is declared dead here, once it has said for a
//! while that it is cut off and most others have said that they are not. Without that majority the
//! fault is the network's, and a recovery master would fare no better.

use crate::active::Active;
use crate::{Ticks, Turn};
use scatterback_protocol::{LogId, NodeId, Timing};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct CutOff {
    since: BTreeMap<LogId, Ticks>,
    /// Nodes that were declared dead for it, and have not reached enough backups since. They rejoin
    /// at once, and would otherwise inherit their own slots.
    declared: BTreeSet<NodeId>,
}

impl CutOff {
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.declared.contains(&node)
    }
}

impl Active {
    pub fn declare_cut_off_masters(&mut self, turn: &Turn) {
        let map = &self.ledger.committed.map;
        let (mut connected, mut stranded) = (0, Vec::new());
        for member in map
            .up()
            .filter(|member| self.detector.is_responsive(member.id))
        {
            match self.detector.health(member.id) {
                Some(health) if !health.is_cut_off => {
                    connected += 1;
                    self.cut_off.declared.remove(&member.id);
                }
                Some(health) if health.slots_kept > 0 => stranded.push((member.id, member.log)),
                _ => {}
            }
        }
        let earlier = std::mem::take(&mut self.cut_off.since);
        if connected * 2 <= map.up().count() {
            return;
        }
        for (node, log) in stranded {
            let since = earlier.get(&log).copied().unwrap_or(turn.ticks);
            self.cut_off.since.insert(log, since);
            if turn.ticks - since >= turn.config.ticks_in(Timing::cut_off) {
                tracing::warn!(%log, "its master answers, but reaches too few backups");
                self.cut_off.declared.insert(node);
                self.declare_dead(log);
            }
        }
    }
}
