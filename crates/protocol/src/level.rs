//! Feature levels, which let builds of different ages share a cluster.
//!
//! The map holds the cluster's level. A file format, entry kind or message that an earlier build
//! cannot read belongs to a higher level, and is written only once the map has reached that level:
//!
//! ```
//! # use scatterback_protocol::{FeatureLevel, map::ClusterMap};
//! # let map = ClusterMap::default();
//! let writes_the_new_format = map.feature_level >= FeatureLevel::RELEASE_0_6;
//! ```
//!
//! Reading must not depend on the map, because the sender may have a newer map than the reader.
//! The level never falls, and no process can take part at a level that its build lacks.
//!
//! A build runs at every level from the highest of [`OLDEST_PEER`] on. It reads what was stored at
//! any level from [`FeatureLevel::OLDEST_FORMAT`] on.

use minicbor::{Decode, Encode};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize)]
#[cbor(transparent)]
pub struct FeatureLevel(pub u16);

/// The levels at which a process can work, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct FeatureLevels {
    #[n(0)]
    pub lowest: FeatureLevel,
    #[n(1)]
    pub highest: FeatureLevel,
}

/// The oldest release whose processes may share a cluster with this build.
pub const OLDEST_PEER: &str = "0.5.0";

/// What to do about a process that is too old to share a cluster with this build.
pub const UPGRADE_STEP: &str = "first upgrade every process to release 0.5.0 and run its \
    `scatterback raise-feature-level`, or else stop the whole cluster and start it with this build";

impl FeatureLevel {
    /// Level 2 added key directories to replica files, and level 3 added racks to the map.
    pub const OLDEST_FORMAT: FeatureLevel = FeatureLevel(1);
    /// The messages and records that guard against failed disks, wrong clocks and late requests.
    /// This is the highest level of release 0.1.0.
    pub const SAFEGUARDS: FeatureLevel = FeatureLevel(4);
    /// Every message and record that release 0.1.0 cannot read.
    pub const RELEASE_0_2: FeatureLevel = FeatureLevel(5);
    /// Every message, record and kind of entry that release 0.2.0 cannot read.
    pub const RELEASE_0_3: FeatureLevel = FeatureLevel(6);
    /// Every message, record and kind of entry that release 0.4.0 cannot read.
    pub const RELEASE_0_5: FeatureLevel = FeatureLevel(8);
    /// Every message, record and kind of entry that release 0.5.0 cannot read.
    pub const RELEASE_0_6: FeatureLevel = FeatureLevel(9);
    /// What shortens a read or a recovery, and whatever else a build of level 9 cannot read.
    pub const SHORT_PATHS: FeatureLevel = FeatureLevel(10);
    /// What carries a heavy load, and whatever else a build of level 10 cannot read. This is the
    /// highest level of release 0.6.0.
    pub const HEAVY_LOADS: FeatureLevel = FeatureLevel(11);
    /// Every message, record and kind of entry that release 0.6.0 cannot read.
    pub const RELEASE_0_7: FeatureLevel = FeatureLevel(12);
}

impl FeatureLevels {
    /// `lowest` is the highest level of [`OLDEST_PEER`].
    pub const OF_THIS_BUILD: FeatureLevels = FeatureLevels {
        lowest: FeatureLevel::RELEASE_0_5,
        highest: FeatureLevel::RELEASE_0_7,
    };

    /// The levels of a process of this build that acts like an older one.
    pub fn up_to(highest: FeatureLevel) -> FeatureLevels {
        FeatureLevels {
            highest,
            ..FeatureLevels::OF_THIS_BUILD
        }
    }

    pub fn contains(self, level: FeatureLevel) -> bool {
        (self.lowest..=self.highest).contains(&level)
    }

    /// Says why a process with these levels cannot take part in a cluster at `level`, if so.
    pub fn admit(self, level: FeatureLevel) -> Result<(), String> {
        let remedy = match level {
            _ if level > self.highest => "run a later build",
            _ if level < self.lowest => UPGRADE_STEP,
            _ => return Ok(()),
        };
        Err(format!(
            "the cluster is at feature level {level}, and this process supports {self}: {remedy}"
        ))
    }
}

impl Default for FeatureLevel {
    fn default() -> FeatureLevel {
        FeatureLevel::OLDEST_FORMAT
    }
}

impl fmt::Display for FeatureLevel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for FeatureLevels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lowest == self.highest {
            true => write!(f, "only level {}", self.lowest),
            false => write!(f, "levels {} to {}", self.lowest, self.highest),
        }
    }
}
