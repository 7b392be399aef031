//! The libraries that clients have loaded with `FUNCTION LOAD`. They are part of the map, so the store
//! keeps them, and no node serves a slot without them.

use crate::blob;
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// Every whole map has them, so they may take about as much as a thousand members do.
pub const FUNCTIONS_BYTES_MAX: usize = 256 << 10;
/// What a library or a function counts for beyond its texts.
const OVERHEAD_BYTES: usize = 64;
/// Enough for about a thousand receipts.
const RECEIPTS_BYTES_MAX: usize = 16 << 10;
const RECEIPT_BYTES: usize = 16;

/// All of a cluster's libraries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Functions {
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
}

/// Says which request has made a revision (rule: functions-change-once).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Receipt {
    #[n(0)]
    pub id: u64,
    /// The request's answer, if it has failed.
    #[n(1)]
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Library {
    #[n(0)]
    pub name: String,
    /// As it was loaded, with its first line.
    #[cbor(n(1), with = "blob")]
    pub code: Bytes,
    /// What that code registers.
    #[n(2)]
    pub functions: Vec<Function>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Function {
    /// No other function has it, in any library or in any case.
    #[n(0)]
    pub name: String,
    #[cbor(n(1), with = "blob")]
    pub description: Option<Bytes>,
    #[n(2)]
    pub flags: Vec<String>,
}

/// Between nodes, so that one can find out when all have a change (rule: functions-reach-all).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum FunctionsMessage {
    #[n(0)]
    WhichRevision,
    /// With the node's assignments whose sources can answer no more. Release 0.5.0 leaves those out.
    #[n(1)]
    Revision(#[n(0)] u64, #[n(1)] Option<Vec<crate::AssignmentId>>),
    /// From a node that serves no slot, with the time by its own clock. This and the next need feature level 10.
    #[n(105)]
    Vouch(#[n(0)] u64),
    /// With that time, from a master that serves a slot under a lease. No later revision than this had been confirmed.
    #[n(106)]
    Vouched(#[n(0)] u64, #[n(1)] u64),
}

impl Functions {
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

    /// What counts against [`FUNCTIONS_BYTES_MAX`].
    pub fn bytes(&self) -> usize {
        self.libraries
            .iter()
            .map(Library::bytes)
            .chain(self.last_deleted.as_ref().map(String::len))
            .sum()
    }
}

impl Library {
    pub fn bytes(&self) -> usize {
        let of_function = |it: &Function| {
            OVERHEAD_BYTES + it.name.len() + it.description.as_ref().map_or(0, Bytes::len)
        };
        OVERHEAD_BYTES
            + self.name.len()
            + self.code.len()
            + self.functions.iter().map(of_function).sum::<usize>()
    }
}
