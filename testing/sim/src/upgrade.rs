//! Clusters in which old and new builds are mixed, until an operator raises the feature level.
//!
//! An old build is this one, capped at its lowest level.

use fastrand::Rng;
use scatterback_protocol::FeatureLevels;

pub(crate) const NEW: FeatureLevels = FeatureLevels::OF_THIS_BUILD;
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
