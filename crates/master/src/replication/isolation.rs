//! Tells a master that cannot reach three backups from one that has merely not found them yet.
//!
//! A master can be cut off for a second or two because it avoids backups that were slow. So while
//! it is cut off it probes others, and is *isolated* if too few of those answer. A probe needs no
//! disk. The coordinator declares an isolated master dead sooner.

use super::placement::Placement;
use crate::Turn;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{COPIES, LogId, Retry, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// So many nodes are probed in one round, if there are more.
const PROBES_MAX: usize = 32;

#[derive(Default)]
pub struct Isolation {
    /// The incarnations that were probed in this round, and their machines.
    probed: BTreeMap<LogId, String>,
    /// The machines that have answered in it.
    reached: BTreeSet<String>,
    next_round: Retry,
    is_isolated: bool,
}

impl Isolation {
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    pub fn probe_answered(&mut self, incarnation: LogId) {
        self.reached.extend(self.probed.remove(&incarnation));
        self.is_isolated &= self.reached.len() < COPIES;
    }

    /// To be called while the master is cut off. Returns when to be called again.
    pub fn probe(&mut self, placement: &mut Placement, timing: Timing, turn: &mut Turn) -> Time {
        if self.next_round.fire(turn.now, timing.reachability()) {
            self.is_isolated = !self.probed.is_empty() && self.reached.len() < COPIES;
            self.probed.clear();
            self.reached.clear();
            for node in placement.some_candidates(PROBES_MAX) {
                let member = &turn.map.members[&node];
                (self.probed).insert(member.log, member.profile.machine.clone());
                turn.out.send(member.profile.peer_addr, ToNode::Probe);
            }
        }
        self.next_round.due()
    }
}
