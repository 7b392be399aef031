//! What a key remembers of its writes.

use super::door_of;
use crate::Time;
use minicbor::{Decode, Encode};
use std::time::Duration;

/// Two doors' clocks are taken to differ by at most this much.
pub const CLOCK_ERROR: Duration = Duration::from_millis(1);

/// A write's [date](super::Stamp::date) in microseconds of the cluster's clock, and below that a byte that stands
/// for its door. Zero is for no write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Date(pub u64);

/// The latest dates of a key's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Dates {
    /// Of any write.
    #[n(0)]
    pub changed: Date,
    /// Of one that replaced or deleted all of the key. It is never the later one.
    #[n(1)]
    pub replaced: Date,
}

/// All nodes share one, since a node has another number at other masters. Doors that share one only lose the
/// allowance for their clocks.
#[inline]
fn byte_of(writer: u64) -> u8 {
    match door_of(writer) {
        ..0x8000_0000 => 0,
        door => 1 + (door % 255) as u8,
    }
}

impl Date {
    pub const NONE: Date = Date(0);
    /// They last for 570 years.
    pub const BITS: u32 = 62;

    #[inline]
    pub fn new(time: Time, writer: u64) -> Date {
        let us = (time.0 / 1000).clamp(1, (1 << (Date::BITS - 8)) - 1);
        Date(us << 8 | u64::from(byte_of(writer)))
    }

    #[inline]
    pub fn time(self) -> Time {
        Time((self.0 >> 8).saturating_mul(1000))
    }

    /// Whether its write may have come after this writer's client was last `seen`. One door's dates are exact.
    pub fn may_follow(self, seen: Time, writer: u64) -> bool {
        match self.0 as u8 == byte_of(writer) {
            _ if self == Date::NONE => false,
            true => seen < self.time(),
            false => seen < self.time() + CLOCK_ERROR,
        }
    }
}

impl Dates {
    pub const NONE: Dates = Dates {
        changed: Date::NONE,
        replaced: Date::NONE,
    };

    /// Those of one write.
    #[inline]
    pub fn of(changed: Date, replaces: bool) -> Dates {
        let replaced = if replaces { changed } else { Date::NONE };
        Dates { changed, replaced }
    }

    /// Those of both sets of writes.
    #[inline]
    pub fn and(self, other: Dates) -> Dates {
        Dates {
            changed: self.changed.max(other.changed),
            replaced: self.replaced.max(other.replaced),
        }
    }

    /// For messages, which leave out what is absent.
    pub fn if_any(self) -> Option<Dates> {
        (self != Dates::NONE).then_some(self)
    }
}
