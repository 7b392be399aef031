//! Feature levels, which let builds of different ages share a cluster.
//!
//! The map holds the cluster's level. A file format, entry kind or message that an earlier build
//! cannot read belongs to a higher level, and is written only once the map has reached that level:
//!
//! ```
//! # use scatterback_protocol::{FeatureLevel, map::ClusterMap};
//! # let map = ClusterMap::default();
//! let writes_key_directories = map.feature_level >= FeatureLevel::KEY_DIRECTORIES;
//! ```
//!
//! Reading must not depend on the map, because the sender may have a newer map than the reader.
//! The level never falls, and no process can take part at a level that its build lacks.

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

impl FeatureLevel {
    pub const BASE: FeatureLevel = FeatureLevel(1);
    /// Replica files may contain key directories.
    pub const KEY_DIRECTORIES: FeatureLevel = FeatureLevel(2);
    /// The map says which rack each node is in.
    pub const RACKS: FeatureLevel = FeatureLevel(3);
    /// The messages and records that guard against failed disks, wrong clocks and late requests.
    pub const SAFEGUARDS: FeatureLevel = FeatureLevel(4);
    /// Every message and record that release 0.1.0 cannot read.
    pub const RELEASE_0_2: FeatureLevel = FeatureLevel(5);
}

impl FeatureLevels {
    /// `lowest` rises when the code for sending some old message is removed.
    pub const OF_THIS_BUILD: FeatureLevels = FeatureLevels {
        lowest: FeatureLevel::BASE,
        highest: FeatureLevel::RELEASE_0_2,
    };

    /// The levels of a process of this build that acts like an older one.
    pub fn up_to(highest: FeatureLevel) -> FeatureLevels {
        assert!(FeatureLevels::OF_THIS_BUILD.contains(highest));
        FeatureLevels {
            highest,
            ..FeatureLevels::OF_THIS_BUILD
        }
    }

    pub fn contains(self, level: FeatureLevel) -> bool {
        (self.lowest..=self.highest).contains(&level)
    }

    pub fn overlaps(self, other: FeatureLevels) -> bool {
        self.lowest.max(other.lowest) <= self.highest.min(other.highest)
    }

    /// Says why a process with these levels cannot take part in a cluster at `level`, if so.
    pub fn admit(self, level: FeatureLevel) -> Result<(), String> {
        let remedy = match level {
            _ if level > self.highest => "run a later build",
            _ if level < self.lowest => "raise the level with an earlier release first",
            _ => return Ok(()),
        };
        Err(format!(
            "the cluster is at feature level {level}, and this process supports {self}: {remedy}"
        ))
    }
}

impl Default for FeatureLevel {
    fn default() -> FeatureLevel {
        FeatureLevel::BASE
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
