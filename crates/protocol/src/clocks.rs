//! The machines' wall clocks: which of them have a vote, and what an operator is shown of them.

mod ballots;

pub use ballots::{
    Ballot, ClockReading, Hearsay, LASTING_STEP, Patience, Postmark, Postmarks, Vote,
};

use crate::map::{ClusterMap, Duty, Member};
use minicbor::{Decode, Encode};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// Clocks that are no further apart than this agree.
pub const TOLERANCE_MS: u64 = 2000;
/// An operator's word holds for clocks that are this near the time that it names, and for this long.
pub const WORD_MS: u64 = 10_000;

/// How sure a node is of the cluster's time. Unless it is sure it expires no key, and sets no deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub enum Certainty {
    #[n(0)]
    Sure,
    /// It has just asked, and holds requests.
    #[n(1)]
    Asking,
    /// The answers have settled nothing, and it refuses the requests that depend on the time.
    #[n(2)]
    Unsettled,
}

/// The wall clocks, as the nodes report them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct ClockStatus {
    /// The nodes, and the coordinator itself, whose clocks disagree with the cluster's time.
    #[n(0)]
    pub wrong: Vec<WrongClock>,
    /// Some are wrong, and the right ones are no majority of all machines.
    #[n(1)]
    pub lacks_majority: bool,
    /// The nodes that refuse some requests because they do not know the time.
    #[cbor(n(2), default)]
    pub unsettled: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct WrongClock {
    #[n(0)]
    pub name: String,
    /// Negative if the clock is behind.
    #[n(1)]
    pub ahead_ms: i64,
}

impl ClockStatus {
    /// Whether the nodes may be waiting for an operator to accept the time of their wall clocks.
    pub fn may_need_word(&self) -> bool {
        self.lacks_majority || !self.unsettled.is_empty()
    }
}

/// How many machines have a vote. One that is down keeps it, until an operator has drained its nodes.
pub fn machine_count(map: &ClusterMap) -> usize {
    let members = (map.members.values()).filter(|it| it.up || it.duty != Duty::Draining);
    BTreeSet::from_iter(members.map(|it| &it.profile.machine)).len()
}

/// The node that speaks for each machine that is up, rack by rack. It is the one that joined first,
/// which is the likeliest to know the time.
pub fn speakers(map: &ClusterMap) -> Vec<&Member> {
    let mut machines = BTreeMap::new();
    for member in map.up() {
        let first = machines.entry(&member.profile.machine).or_insert(member);
        *first = std::cmp::min_by_key(*first, member, |it| it.log);
    }
    let mut speakers = Vec::from_iter(machines.into_values());
    speakers.sort_by_key(|it| &it.profile.rack);
    speakers
}

/// Whether two wall times, or two clocks' offsets, are within the tolerance.
pub fn agree(one_ms: i64, other_ms: i64) -> bool {
    one_ms.abs_diff(other_ms) <= TOLERANCE_MS
}

/// One machine alone is no majority.
pub fn is_most(count: usize, machines: usize) -> bool {
    count > (machines / 2).max(1)
}
