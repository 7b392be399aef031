//! What clients have defined for the whole cluster. It is part of the map, so the store keeps it, and no node serves
//! a slot without it.

use crate::blob;
use crate::functions::{FUNCTIONS_BYTES_MAX, Library};
use crate::quotas::{QUOTAS_MAX, Quota, QuotaUse};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// That is about 500 users with two passwords and a few patterns each.
pub const USERS_BYTES_MAX: usize = 160 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Definitions {
    /// Each change raises it by one.
    #[n(0)]
    pub revision: u64,
    /// By name.
    #[n(1)]
    pub libraries: Vec<Library>,
    /// The name of the library that was deleted last. Deleting it again is no error.
    #[n(2)]
    pub last_deleted: Option<String>,
    /// By name.
    #[cbor(n(3), default)]
    pub users: Vec<UserRecord>,
    /// By prefix.
    #[cbor(n(5), default)]
    pub quotas: Vec<Quota>,
    /// The setting `notify-keyspace-events`.
    #[n(4)]
    pub events: Option<crate::events::Classes>,
    /// None while the feed is off.
    #[n(9)]
    pub feed: Option<crate::feed::FeedSetting>,
}

/// A user that `ACL SETUSER` has made or changed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct UserRecord {
    #[n(0)]
    pub name: String,
    /// The revision that made it.
    #[n(1)]
    pub born: u64,
    /// As that command takes them, with a line for each. Of its passwords they have only the hashes.
    #[cbor(n(2), with = "blob")]
    pub rules: Bytes,
    /// The hash of the last command that changed it. Sending that again is no error.
    #[cbor(n(3), with = "blob")]
    pub last_change: Bytes,
}

/// Between nodes, so that one can find out when all have a change (rule: definitions-reach-all), and what is left of the quotas.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum DefinitionsMessage {
    #[n(0)]
    WhichRevision,
    #[n(1)]
    Revision(#[n(0)] u64),
    /// To the node that adds them up.
    #[n(2)]
    OwnUse(#[n(0)] Box<QuotaUse>),
    #[n(3)]
    OthersUse(#[n(0)] Box<QuotaUse>),
}

impl Definitions {
    /// Whether it is within the limits that keep a whole map within one message.
    pub fn fits(&self) -> bool {
        self.functions_bytes() <= FUNCTIONS_BYTES_MAX
            && self.users_bytes() <= USERS_BYTES_MAX
            && self.quotas.len() <= QUOTAS_MAX
    }

    pub fn functions_bytes(&self) -> usize {
        self.libraries
            .iter()
            .map(Library::bytes)
            .chain(self.last_deleted.as_ref().map(String::len))
            .sum()
    }

    pub fn users_bytes(&self) -> usize {
        let bytes = |it: &UserRecord| 32 + it.name.len() + it.rules.len() + it.last_change.len();
        self.users.iter().map(bytes).sum()
    }
}
