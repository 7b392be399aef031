//! What a key remembers of its writes.

use crate::Time;
use minicbor::{Decode, Encode};

/// The latest [dates](super::Stamp::date) of a key's writes, in microseconds of the cluster's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Dates {
    /// Of any write. Zero if there are no dates.
    #[n(0)]
    pub changed_us: u64,
    /// Of one that replaced or deleted all of the key, or else zero. It is never the later one.
    #[n(1)]
    pub replaced_us: u64,
}

impl Dates {
    pub const NONE: Dates = Dates {
        changed_us: 0,
        replaced_us: 0,
    };
    /// Each fits 54 bits, which last for 570 years.
    pub const BITS: u32 = 54;

    /// Those of one write.
    #[inline]
    pub fn of(date: Time, replaces: bool) -> Dates {
        let changed_us = (date.0 / 1000).clamp(1, (1 << Dates::BITS) - 1);
        Dates {
            changed_us,
            replaced_us: if replaces { changed_us } else { 0 },
        }
    }

    #[inline]
    pub fn changed(self) -> Time {
        Time(self.changed_us.saturating_mul(1000))
    }

    #[inline]
    pub fn replaced(self) -> Time {
        Time(self.replaced_us.saturating_mul(1000))
    }

    /// Those of both sets of writes.
    #[inline]
    pub fn and(self, other: Dates) -> Dates {
        Dates {
            changed_us: self.changed_us.max(other.changed_us),
            replaced_us: self.replaced_us.max(other.replaced_us),
        }
    }

    /// For messages, which leave out what is absent.
    pub fn if_any(self) -> Option<Dates> {
        (self != Dates::NONE).then_some(self)
    }
}
