//! What masters tell each other about a *trade*, a request on the keys of several slots.
//!
//! The scheme is described in the `trades` module of the `commands` crate. It needs feature level 7.

use crate::{LogId, Slot, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// A script has used a slot of which it had declared no key. If this is the whole reply, the request has had no
/// effect, and may be sent again as a trade.
pub const OTHER_SLOT: &str =
    "ERR Script attempted to access keys that do not hash to the same slot";
/// The refusal of a trade below its feature level.
pub const NEEDS_LEVEL: &str =
    "CROSSSLOT requests across slots need feature level 7: run `scatterback raise-feature-level`";

/// One attempt at a trade. It is stored in promises and verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct TradeId {
    /// When the first attempt began. It comes first, so that the older of two trades is the lesser.
    #[n(0)]
    pub began_ms: u64,
    #[n(1)]
    pub log: LogId,
    /// A sequence number of that log. Its era shows whether a loss has been accepted since.
    #[n(2)]
    pub number: u64,
    /// The slot whose owner decides it.
    #[n(3)]
    pub home: Slot,
}

/// Names one unbroken hold on some keys.
pub type LoanId = (LogId, u64);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TradeMessage {
    #[n(0)]
    pub trade: TradeId,
    /// That of the participant, which is the sender or the receiver.
    #[n(1)]
    pub slot: Slot,
    #[n(2)]
    pub step: TradeStep,
}

/// Keys, entries and writes are all in the format of the log.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum TradeStep {
    /// Lock these keys for at most so long, and send their entries.
    #[n(0)]
    Borrow {
        #[n(0)]
        round: u32,
        #[cbor(n(1), with = "blob")]
        keys: Bytes,
        #[n(2)]
        may_write: bool,
        #[n(3)]
        life_ms: u32,
    },
    #[n(1)]
    Lent {
        #[n(0)]
        round: u32,
        #[n(1)]
        loan: LoanId,
        #[cbor(n(2), with = "blob")]
        entries: Bytes,
        /// For each key, what a client that watches it now would be told.
        #[n(3)]
        marks: Vec<u64>,
    },
    /// If the loan is unbroken, save these writes as intents, end the loan, and vote.
    #[n(2)]
    Prepare {
        #[n(0)]
        loan: LoanId,
        #[cbor(n(1), with = "blob")]
        writes: Bytes,
        /// The keys that write commands have named (rule: no-late-writes).
        #[cbor(n(2), with = "blob")]
        named: Bytes,
        #[n(3)]
        writer: u64,
        /// The stamp had expired at most so long before the first keys were lent.
        #[n(4)]
        overdue_ns: Option<u64>,
        #[n(5)]
        only_removes: bool,
        /// Its client sent it at least so long ago.
        #[n(6)]
        age_ns: u64,
    },
    #[n(3)]
    Yes,
    /// With an error for the client, or else the home is to try again.
    #[n(4)]
    No(#[n(0)] Option<String>),
    /// A participant asks the home what has become of the trade.
    #[n(5)]
    Ask,
    #[n(6)]
    Commit,
    #[n(7)]
    Abort,
    /// The participant has saved the commit, and will never ask again.
    #[n(8)]
    Done,
    /// The verdict, if there was one, may have been given up with part of a log.
    #[n(9)]
    Unknown,
}

impl TradeMessage {
    /// The slot whose owner it is for.
    pub fn destination(&self) -> Slot {
        use TradeStep::*;
        match self.step {
            Borrow { .. } | Prepare { .. } | Commit | Abort | Unknown => self.slot,
            Lent { .. } | Yes | No(_) | Ask | Done => self.trade.home,
        }
    }

    /// About its size.
    pub fn bytes(&self) -> usize {
        64 + match &self.step {
            TradeStep::Borrow { keys: bytes, .. }
            | TradeStep::Lent { entries: bytes, .. }
            | TradeStep::Prepare { writes: bytes, .. } => bytes.len(),
            _ => 0,
        }
    }
}
