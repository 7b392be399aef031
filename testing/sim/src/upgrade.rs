//! Clusters in which old and new builds are mixed, until an operator raises the feature level.
//!
//! An old build is this one, capped at its lowest level.

use crate::failure::Promise;
use crate::world::{Id, World};
use fastrand::Rng;
use scatterback_protocol::FeatureLevels;
use scatterback_protocol::admin::{AdminReply, AdminRequest};

const NEW: FeatureLevels = FeatureLevels::OF_THIS_BUILD;
const OLD: FeatureLevels = FeatureLevels {
    highest: NEW.lowest,
    ..NEW
};

/// Which build a process gets when it starts.
pub enum Builds {
    Old,
    /// Each start draws anew, so processes are upgraded and rolled back amid the faults.
    Mixed(Rng),
    New,
}

impl Builds {
    /// An old coordinator has to found a mixed cluster, which would otherwise start at the new
    /// level.
    pub(crate) fn choose(&mut self, may_found_cluster: bool) -> FeatureLevels {
        let is_new = match self {
            Builds::Old => false,
            Builds::Mixed(rng) => !may_found_cluster && rng.bool(),
            Builds::New => true,
        };
        if is_new { NEW } else { OLD }
    }
}

impl World {
    pub fn raise_feature_level(&mut self) -> Option<AdminReply> {
        self.ask(&AdminRequest::RaiseFeatureLevel(NEW.highest))
    }

    /// Replaces the old processes of a healthy cluster, and asks for the new level. It does not
    /// wait for the nodes to hear of that level, so faults may strike while only some of them use
    /// it.
    pub fn finish_upgrade(&mut self) {
        let is_old = |world: &World, id: Id| world.processes[id].feature_levels != NEW;
        if self.nodes().any(|node| is_old(self, node))
            && self.raise_feature_level() == Some(AdminReply::Done)
        {
            Promise::Stability.fail("the feature level was raised while an old node was a member");
        }
        self.builds = Builds::New;
        for id in self.everyone() {
            if is_old(self, id) {
                self.stop(id);
            }
        }
        self.demand_recovery(false);
        self.tell(&AdminRequest::RaiseFeatureLevel(NEW.highest));
    }
}
