//! What clients have defined for the whole cluster: functions, settings and users. It is part of the map, so the store
//! keeps it, and no node serves a slot without it.

use crate::blob;
use crate::functions::{FUNCTIONS_BYTES_MAX, Library};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// That is about a thousand users with two passwords and a few patterns each.
pub const USERS_BYTES_MAX: usize = 256 << 10;
pub const SETTINGS_BYTES_MAX: usize = 32 << 10;
/// What a user or a setting counts for beyond its texts.
const OVERHEAD_BYTES: usize = 16;
/// The most that all definitions add to a map.
pub const DEFINITIONS_BYTES_MAX: usize =
    FUNCTIONS_BYTES_MAX + USERS_BYTES_MAX + SETTINGS_BYTES_MAX + RECEIPTS_BYTES_MAX;
/// Enough for about a thousand receipts.
const RECEIPTS_BYTES_MAX: usize = 16 << 10;
const RECEIPT_BYTES: usize = 16;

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
    /// One for each of the latest revisions, the oldest first. They need feature level 8.
    #[cbor(n(3), default)]
    pub receipts: Vec<Receipt>,
    /// Those that `CONFIG SET` has changed, by name. These and the users need feature level 12.
    #[cbor(n(6), default)]
    pub settings: BTreeMap<String, SettingValue>,
    /// By name.
    #[cbor(n(7), default)]
    pub users: BTreeMap<String, UserRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SettingValue {
    #[n(0)]
    pub text: String,
    /// The revision that gave it this value.
    #[n(1)]
    pub since: u64,
}

/// A user that `ACL SETUSER` has made or changed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct UserRecord {
    /// A digest of the last command that changed it. Cluster libraries send that to every master, which is no error.
    #[n(0)]
    pub last_change: u64,
    /// As that command takes them, with a line for each. Of its passwords they have only the hashes.
    #[cbor(n(1), with = "blob")]
    pub rules: Bytes,
}

/// Says which request has made a revision (rule: functions-change-once).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Receipt {
    #[n(0)]
    pub id: u64,
    /// The request's answer, if it has failed.
    #[n(1)]
    pub error: Option<String>,
    /// Its answer, if that is a number.
    #[n(2)]
    pub count: Option<u32>,
}

/// Between nodes, so that one can find out when all have a change (rule: functions-reach-all).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum DefinitionsMessage {
    #[n(0)]
    WhichRevision,
    /// With the node's assignments whose sources can answer no more. Then the version of its map. Release 0.5.0 leaves both out.
    #[n(1)]
    Revision(
        #[n(0)] u64,
        #[n(1)] Option<Vec<crate::AssignmentId>>,
        #[n(2)] Option<u64>,
    ),
    /// From a node that serves no slot, with the time by its own clock. This and the next need feature level 10.
    #[n(105)]
    Vouch(#[n(0)] u64),
    /// With that time, from a master that serves a slot under a lease. No later revision than this had been confirmed.
    #[n(106)]
    Vouched(#[n(0)] u64, #[n(1)] u64),
}

impl Definitions {
    pub fn receipt(&self, id: u64) -> Option<&Receipt> {
        self.receipts.iter().find(|it| it.id == id)
    }

    /// Whether it has the receipts of all revisions after this one.
    pub fn remembers_since(&self, revision: u64) -> bool {
        self.revision.saturating_sub(revision) <= self.receipts.len() as u64
    }

    /// Becomes the next revision.
    pub fn record(&mut self, receipt: Receipt) {
        self.revision += 1;
        self.receipts.push(receipt);
        let mut bytes = 0;
        let last_without_room = self.receipts.iter().rposition(|it| {
            bytes += RECEIPT_BYTES + it.error.as_ref().map_or(0, String::len);
            bytes > RECEIPTS_BYTES_MAX
        });
        (self.receipts).drain(..last_without_room.map_or(0, |it| it + 1));
    }

    /// Whether the two define the same, whatever their revisions.
    pub fn is_like(&self, other: &Definitions) -> bool {
        self.libraries == other.libraries
            && self.settings == other.settings
            && self.users == other.users
    }

    pub fn fits(&self) -> bool {
        self.functions_bytes() <= FUNCTIONS_BYTES_MAX
            && self.settings_bytes() <= SETTINGS_BYTES_MAX
            && self.users_bytes() <= USERS_BYTES_MAX
    }

    pub fn bytes(&self) -> usize {
        self.functions_bytes() + self.settings_bytes() + self.users_bytes()
    }

    pub fn settings_bytes(&self) -> usize {
        (self.settings.iter())
            .map(|(name, it)| OVERHEAD_BYTES + name.len() + it.text.len())
            .sum()
    }

    pub fn users_bytes(&self) -> usize {
        (self.users.iter())
            .map(|(name, it)| OVERHEAD_BYTES + name.len() + it.rules.len())
            .sum()
    }

    pub fn functions_bytes(&self) -> usize {
        self.libraries
            .iter()
            .map(Library::bytes)
            .chain(self.last_deleted.as_ref().map(String::len))
            .sum()
    }
}
