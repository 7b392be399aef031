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
/// Another attempt at this script could choose another slot, where it would not find this one's receipt. It has
/// had no effect, and may be sent again as a trade, whose home is fixed.
pub const UNREPEATABLE: &str = "ERR within ONCE, a script must declare a key if its first key may depend on the time or on subscribers";
/// Below feature level 9, only a trade's home can deliver a sharded message.
pub const FOREIGN_CHANNEL: &str =
    "ERR across slots, SPUBLISH needs a channel in the slot of the first key";

/// The refusal of a trade that names no key, and so may be sent again with its channel's slot as its home.
pub fn asking_for_home(home: Slot) -> String {
    format!("{FOREIGN_CHANNEL}, or the home {home}")
}

/// The slot in such a refusal.
pub fn home_asked_for(refusal: &str) -> Option<Slot> {
    let digits = refusal.strip_prefix(FOREIGN_CHANNEL)?.rsplit(' ').next()?;
    digits.parse::<u16>().ok()?.try_into().ok()
}

/// Many trades want one key, and are to meet at one home (rule: convoys-are-serial).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Crowd {
    #[n(0)]
    pub home: Slot,
    /// The key's [checksum](crate::checksum::checksum).
    #[n(1)]
    pub key: u32,
}

impl Crowd {
    /// For a request that has said `ROAMING`. It has had no effect.
    pub fn refusal(self) -> String {
        format!("CONVOY {} {}", self.home, self.key)
    }

    /// The reverse.
    pub fn named_in(refusal: &str) -> Option<Crowd> {
        let (home, key) = refusal.strip_prefix("CONVOY ")?.split_once(' ')?;
        Some(Crowd {
            home: home.parse::<u16>().ok()?.try_into().ok()?,
            key: key.parse().ok()?,
        })
    }
}

/// One attempt at a trade. It is stored in promises and verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct TradeId {
    /// When the first attempt began. It comes first, so that the older of two trades is the lesser.
    #[n(0)]
    pub began_ms: u64,
    #[n(1)]
    pub log: LogId,
    /// A sequence number of that log.
    #[n(2)]
    pub number: u64,
    /// The slot whose owner decides it.
    #[n(3)]
    pub home: Slot,
    /// How many losses its home knew of.
    #[n(4)]
    pub losses: u32,
    /// And how many wounds, if any. There are none below feature level 9.
    #[n(5)]
    pub wounds: Option<std::num::NonZeroU32>,
}

impl TradeId {
    /// How many wounds its home knew of.
    pub fn wounds_before(self) -> u32 {
        self.wounds.map_or(0, u32::from)
    }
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
    #[n(0)]
    Borrow(#[n(0)] Borrow),
    /// It has the first of the keys, if not all.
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
        /// How long ago one of the keys may last have been written, if that is within [`Borrow::looks_back_ns`].
        #[n(20)]
        written_ago_ns: Option<u64>,
    },
    #[n(2)]
    Prepare(#[n(0)] Prepare),
    /// With the round. After the last of the writes, it is a vote.
    #[n(3)]
    Yes(#[n(0)] u32),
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
    /// Keep all the trade's loans for so many milliseconds more.
    #[n(10)]
    Hold(#[n(0)] u32),
    /// An answer of this master waits only for its turn, for the backups, or in a line that moves. It needs feature level 8.
    #[n(11)]
    Busy,
    /// Another request has met one of the trade's locks. It needs feature level 8.
    #[n(12)]
    Wanted,
    /// The trade has its place in the line for a key, but that stands still. It needs feature level 11.
    #[n(13)]
    Waiting,
    /// The trade has had to join such a line. It needs feature level 11.
    #[n(14)]
    Crowded(#[n(0)] Crowd),
    /// A convoy gets no vote, since the riders with these numbers are refused so. It needs feature level 11.
    #[n(15)]
    Without(#[n(0)] Vec<(u32, String)>),
}

/// Lock these keys, and send their entries.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Borrow {
    /// It counts the home's messages to this slot.
    #[n(0)]
    pub round: u32,
    #[cbor(n(1), with = "blob")]
    pub keys: Bytes,
    #[n(2)]
    pub may_write: bool,
    /// Otherwise strings are sent empty, since the trade only asks whether they exist.
    #[n(3)]
    pub needs_strings: bool,
    /// The trade may make so many collections in this slot.
    #[n(4)]
    pub new_ids: u32,
    #[n(5)]
    pub life_ms: u32,
    /// Its script goes by an earlier time, so the home must know of writes to the keys within so long.
    #[n(20)]
    pub looks_back_ns: Option<u64>,
    #[n(6)]
    pub claim: Claim,
    /// It is a convoy of many, which others that meet it are to join.
    #[cbor(n(21), default)]
    pub is_crowd: bool,
    /// Until the next round, short requests may read the loan's keys. It needs feature level 11.
    #[cbor(n(22), default)]
    pub lets_read: bool,
}

/// If the loan is unbroken, save these writes as intents. After the last, promise them, end the loan, and vote.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Prepare {
    #[n(0)]
    pub round: u32,
    #[n(1)]
    pub loan: LoanId,
    #[cbor(n(2), with = "blob")]
    pub writes: Bytes,
    #[n(3)]
    pub is_last: bool,
    /// Some of the keys that write commands have named. Below feature level 8, all come with the last.
    #[cbor(n(4), with = "blob")]
    pub named: Bytes,
    #[n(5)]
    pub only_removes: bool,
    #[n(6)]
    pub claim: Claim,
    /// If the trade has only found keys expired: when the last of them did. Once the expiry watermark has passed
    /// that, it needs no writes. From feature level 8 on, the home may have left them out.
    #[n(7)]
    pub only_expiries: Option<u64>,
    /// For each key in `named`, how much of its value the commands may have replaced. Older builds send none.
    #[n(8)]
    pub marks: Option<Vec<u8>>,
    /// The hashes of the fields that the commands name in those keys, each after its key's. It needs feature level 9.
    #[n(9)]
    pub fields: Option<Vec<(u64, u64)>>,
    /// The worst that its commands do to the elements of one of the `named` keys.
    #[n(20)]
    pub removal: Option<Removal>,
    /// For a convoy, these take the place of `named`, in the order in which they count. It needs feature level 11.
    #[n(10)]
    pub riders: Option<Vec<Rider>>,
}

/// What one request of a convoy has named in a slot. The fields are as in [`Prepare`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Rider {
    #[n(0)]
    pub number: u32,
    #[n(1)]
    pub claim: Claim,
    #[cbor(n(2), with = "blob")]
    pub named: Bytes,
    #[n(3)]
    pub marks: Vec<u8>,
    #[n(4)]
    pub fields: Vec<(u64, u64)>,
    #[n(5)]
    pub removal: Option<Removal>,
}

/// How a write takes elements out of a key for which clients may be blocked (rule: waiters-come-before-removals).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Removal {
    /// Another consumer gets them, or they are a stream's, whose readers have usually had them.
    #[n(0)]
    Routine,
    /// Nobody gets them.
    #[n(1)]
    Discard,
}

/// What a participant needs of a request's [stamp](crate::stamp::Stamp) (rule: no-late-writes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Claim {
    #[n(0)]
    pub writer: u64,
    /// If the stamp may have expired before the keys of the last round were lent: at most by so much.
    #[n(1)]
    pub overdue_ns: Option<u64>,
    /// Its client sent it at least so long ago.
    #[n(2)]
    pub age_ns: u64,
    /// It has been late before, so its keys are kept for it if it is late again.
    #[n(3)]
    pub is_repeat: bool,
    /// As in an undated stamp, unless its client is there.
    #[n(4)]
    pub yields: Option<crate::stamp::Undated>,
    /// Its commands have run, and only add to what their keys hold.
    #[cbor(n(5), default)]
    pub only_adds: bool,
    /// From feature level 9 on, this takes the place of `overdue_ns`, `yields` and `only_adds`.
    #[n(6)]
    pub dated: Option<DatedClaim>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DatedClaim {
    /// The stamp's `date`, `seen`, `deadline` and `sent`, on its door's clock.
    #[n(0)]
    pub times: [u64; 4],
    /// Adding this to them gives the cluster's time.
    #[n(1)]
    pub to_steady: i64,
}

impl TradeMessage {
    /// The slot whose owner it is for.
    pub fn destination(&self) -> Slot {
        use TradeStep::*;
        match self.step {
            Borrow(_) | Prepare(_) | Hold(_) | Commit | Abort | Unknown => self.slot,
            Lent { .. }
            | Yes(_)
            | No(_)
            | Ask
            | Done
            | Busy
            | Wanted
            | Waiting
            | Crowded(_)
            | Without(_) => self.trade.home,
        }
    }

    /// About its size.
    pub fn bytes(&self) -> usize {
        64 + match &self.step {
            TradeStep::Borrow(Borrow { keys: bytes, .. })
            | TradeStep::Lent { entries: bytes, .. } => bytes.len(),
            TradeStep::Prepare(Prepare { writes, riders, .. }) => {
                let of = |it: &Rider| 96 + it.named.len() + 18 * it.fields.len();
                writes.len() + riders.iter().flatten().map(of).sum::<usize>()
            }
            _ => 0,
        }
    }
}
