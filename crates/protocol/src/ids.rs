//! Identifiers. None is ever used twice.

use minicbor::{Decode, Encode};
use serde::Serialize;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize)]
        #[cbor(transparent)]
        pub struct $name(pub $inner);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// Drawn at random when a cluster is founded.
    ClusterId(u64)
}
id! {
    /// Belongs to a node's name, and so outlives its processes and its disk.
    NodeId(u32)
}
id! {
    /// A master's log. A node gets a new one each time it joins, so this also names one incarnation
    /// of a node.
    LogId(u64)
}
id! {
    /// A segment within its log, counted from 1.
    SegmentId(u64)
}
id! {
    /// One assignment of slots to a log.
    AssignmentId(u32)
}
id! {
    /// Orders the writes to a key, counted from 1. An entry keeps its number when it is copied.
    Seq(u64)
}

impl NodeId {
    /// A pseudo-random number that differs for each node and salt. The mixing is that of SplitMix64.
    pub fn mixed_with(self, salt: u32) -> u64 {
        let pair = u64::from(self.0) << 32 | u64::from(salt);
        let mixed = (pair ^ pair >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb)
    }
}

impl SegmentId {
    const DIRECTORY_BIT: u64 = 1 << 62;

    /// The id under which a keeper stores this segment's key directory.
    pub fn directory(self) -> SegmentId {
        SegmentId(self.0 | Self::DIRECTORY_BIT)
    }

    /// The segment whose directory has this id, if it is such an id.
    pub fn described(self) -> Option<SegmentId> {
        (self == self.directory()).then_some(SegmentId(self.0 & !Self::DIRECTORY_BIT))
    }
}

impl Seq {
    const ERA_BITS: u32 = 46;

    /// The check after an accepted loss begins a new era (rule: no-torn-transactions).
    pub fn era(self) -> u64 {
        self.0 >> Self::ERA_BITS
    }

    pub fn first_of_era(era: u64) -> Seq {
        Seq(era << Self::ERA_BITS)
    }
}

impl ClusterId {
    /// Stands for the cluster of a process that has not joined one yet.
    pub const UNKNOWN: Self = Self(0);
}
