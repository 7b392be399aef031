//! Clusters in which old and new builds are mixed, until an operator raises the feature level.
//!
//! An old build is this one, capped at the highest level of an earlier release.

use fastrand::Rng;
use scatterback_protocol::{FeatureLevel, FeatureLevels};

pub(crate) const NEW: FeatureLevels = FeatureLevels::OF_THIS_BUILD;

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
    pub(crate) fn choose(&mut self, may_found_cluster: bool, old: FeatureLevel) -> FeatureLevels {
        let is_new = match self {
            Builds::Old => false,
            Builds::Mixed(rng) => !may_found_cluster && rng.bool(),
            Builds::New => true,
        };
        if is_new {
            NEW
        } else {
            FeatureLevels::up_to(old)
        }
    }
}
