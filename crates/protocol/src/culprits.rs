//! The keys that weigh most on a node, or on the whole cluster.

use crate::{Slot, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Serialize, Serializer};
use std::fmt;

/// How many of each kind are reported.
pub const RANKS: usize = 5;
/// Heartbeats carry the names, so long ones are cut.
const NAME_BYTES_MAX: usize = 96;

/// Each list has the weightiest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Culprits {
    /// By requests a second.
    #[n(0)]
    pub hot_keys: Vec<Culprit>,
    /// By bytes of memory.
    #[n(1)]
    pub large_keys: Vec<Culprit>,
    /// Clients must log in, so a page without a login may show none of this.
    #[n(2)]
    #[serde(skip)]
    pub needs_login: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Culprit {
    #[n(0)]
    pub key: Name,
    #[n(1)]
    pub slot: Slot,
    #[n(2)]
    pub amount: u64,
    /// The slot's owner. The coordinator fills it in.
    #[n(3)]
    pub node: String,
}

/// Any bytes that a user has chosen. They are printed and serialized as plain ASCII, with the escapes that
/// `redis-cli` reads between double quotes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Name {
    #[cbor(n(0), with = "blob")]
    start: Bytes,
    /// Unless `start` is all of it, the checksum of the whole.
    #[n(1)]
    rest: Option<u32>,
}

impl Culprits {
    pub fn is_empty(&self) -> bool {
        self.hot_keys.is_empty() && self.large_keys.is_empty()
    }
}

impl Culprit {
    pub fn new(key: &[u8], amount: u64) -> Culprit {
        let name = Name {
            start: Bytes::copy_from_slice(&key[..key.len().min(NAME_BYTES_MAX)]),
            rest: (key.len() > NAME_BYTES_MAX).then(|| crate::checksum::checksum(key)),
        };
        Culprit {
            key: name,
            slot: Slot::of(key),
            amount,
            node: String::new(),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rest = if self.rest.is_some() { "..." } else { "" };
        write!(f, "{}{rest}", self.start.escape_ascii())
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
