//! The stamp as release 0.5.0 has it.

use crate::{LogId, Time};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// What a sender says of a write. It follows the digits of `ONCE`'s `sent-ms`, in the same word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// The client had not given up by this time, on the master's clock.
    pub until: Time,
    /// That clock had reached this when the write was sent, unless it has stood still.
    pub sent: Time,
    /// Stands for the client's connection, whose own writes make none of its others late.
    pub writer: u64,
    /// The write is the rest of a transaction that has begun. It is never refused, but leaves alone the keys
    /// and members that others have overwritten since.
    pub finishes: bool,
    /// For a repeat: the sender has had the write for at least this long.
    pub waited: Duration,
    /// The write must run behind others that were sent on its connection from this time on. It is refused if
    /// any of those may have been.
    pub follows: Option<Time>,
    /// Its client hung up at `until`, and its sender has kept the order of its own writes since.
    pub yields: Option<Yield>,
}

/// To which writes of other senders a write yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Yield {
    /// Those that the master remembers.
    #[n(0)]
    ToKnown,
    /// Also those that it may have forgotten, and those of the slot's earlier owner.
    #[n(1)]
    ToPossible,
}

/// The writers of one proxy share this part of their numbers.
pub fn sender_of(writer: u64) -> u32 {
    (writer >> 32) as u32
}

/// These bits of a writer's number change each time that its proxy breaches its own order.
const BREACHES: u64 = 0xfff << 32;

/// A writer's number once its proxy has become another sender so many times.
pub fn after_breaches(writer: u64, breaches: u32) -> u64 {
    writer ^ (u64::from(breaches) << 32 & BREACHES)
}

/// What the numbers of one proxy's writers share even through those.
pub fn proxy_of(writer: u64) -> u64 {
    u64::from(sender_of(writer)) << 32 & !BREACHES
}

/// The number by which other masters know a direct client of this log's. They count that node as its sender.
pub fn abroad(writer: u64, home: LogId) -> u64 {
    match sender_of(writer) {
        0 => writer | (1 + home.0 % (BREACHES >> 32)) << 32,
        _ => writer,
    }
}

impl Stamp {
    /// Whether the write is late because nothing is known of those before that time.
    pub fn is_from_before(&self, known_since: Time) -> bool {
        self.until < known_since && self.yields != Some(Yield::ToKnown)
    }

    /// The last two fields are left out if they are empty.
    #[inline]
    pub fn encode(&self, mut append: impl FnMut(&[u8])) {
        let mode = match self.yields {
            None => self.finishes.into(),
            Some(Yield::ToKnown) => 2,
            Some(Yield::ToPossible) => 3,
        };
        append(&[b':', mode]);
        append(
            [self.until.0, self.sent.0, self.writer]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
        if !self.waited.is_zero() || self.follows.is_some() {
            let rest = [Time(0) + self.waited, self.follows.unwrap_or(Time::NEVER)];
            append(rest.map(|it| it.0.to_le_bytes()).as_flattened());
        }
    }

    /// Parts a word into what comes before its stamp, and the stamp. None if that is malformed.
    pub fn split(word: &[u8]) -> Option<(&[u8], Option<Stamp>)> {
        let Some(start) = word.iter().position(|&byte| byte == b':') else {
            return Some((word, None));
        };
        let (digits, [_, mode @ 0..=3, numbers @ ..]) = word.split_at(start) else {
            return None;
        };
        let (numbers @ ([_, _, _] | [_, _, _, _, _]), []) = numbers.as_chunks() else {
            return None;
        };
        let number = |at: usize| numbers.get(at).copied().map(u64::from_le_bytes);
        let stamp = Stamp {
            until: Time(number(0)?),
            sent: Time(number(1)?),
            writer: number(2)?,
            finishes: *mode == 1,
            waited: Duration::from_nanos(number(3).unwrap_or(0)),
            follows: number(4).map(Time).filter(|&it| it != Time::NEVER),
            yields: match mode {
                2 => Some(Yield::ToKnown),
                3 => Some(Yield::ToPossible),
                _ => None,
            },
        };
        Some((digits, Some(stamp)))
    }
}
