//! What the key of a hash says of its fields' deadlines, for those who know nothing else of hashes.
//!
//! ```text
//! | the id of a root: 8 bytes or 0 | type | due: 8 | last: 8 | perhaps both again | the rest of the header
//!
//! type: bit 7 "some fields have deadlines", without which the times are absent; bit 6 "all have"; bit 5 "two lanes"
//! ```
//!
//! It needs feature level 7, and a second [lane](scatterback_protocol::steady::deadline) needs level 10.

use crate::entry::{Entry, Kind};
use scatterback_protocol::steady::Calendar;

const SOME: u8 = 1 << 7;
const ALL: u8 = 1 << 6;
const TWO_LANES: u8 = 1 << 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldTimes {
    pub first: LaneTimes,
    /// Without this, the first lane has all deadlines, and none of them is a near date.
    pub second: Option<LaneTimes>,
    /// Every field has a deadline, so the key ends with the last.
    pub is_of_all: bool,
}

/// Two deadlines. An empty lane has the highest number, and 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneTimes {
    /// From then on, the hash has fields to be deleted.
    pub due_ms: u64,
    /// The latest deadline.
    pub last_ms: u64,
}

impl FieldTimes {
    /// The bits of the first byte which are left for the type.
    pub const TYPE_BITS: u8 = !(SOME | ALL | TWO_LANES);

    /// None unless this is the entry of a hash whose fields have deadlines.
    #[inline]
    pub fn of(kind: Kind, value: &[u8]) -> Option<FieldTimes> {
        let (&flags, rest) = match kind {
            Kind::Collection => value.split_first()?,
            Kind::Root => value.get(size_of::<u64>()..)?.split_first()?,
            _ => return None,
        };
        if flags & SOME == 0 {
            return None;
        }
        let lane = |index: usize| {
            let numbers = rest.as_chunks().0.get(2 * index..)?.first_chunk()?;
            let [due_ms, last_ms] = numbers.map(u64::from_le_bytes);
            Some(LaneTimes { due_ms, last_ms })
        };
        Some(FieldTimes {
            first: lane(0)?,
            second: match flags & TWO_LANES {
                0 => None,
                _ => Some(lane(1)?),
            },
            is_of_all: flags & ALL != 0,
        })
    }

    pub fn lanes(self) -> impl Iterator<Item = LaneTimes> {
        [self.first].into_iter().chain(self.second)
    }

    /// What they take, without the type's byte.
    pub fn bytes(self) -> usize {
        self.lanes().count() * size_of::<LaneTimes>()
    }

    pub fn encode(self, type_bits: u8, out: &mut Vec<u8>) {
        let flags = (u8::from(self.is_of_all) * ALL) | self.second.map_or(0, |_| TWO_LANES);
        out.push(type_bits | SOME | flags);
        let numbers = self.lanes().flat_map(|it| [it.due_ms, it.last_ms]);
        out.extend(numbers.flat_map(u64::to_le_bytes));
    }

    /// The steady time at which a key ends: at its own deadline, or with its last field.
    #[inline]
    pub fn end_of_key(
        kind: Kind,
        value: &[u8],
        deadline: Option<u64>,
        calendar: &Calendar,
    ) -> Option<u64> {
        let own = deadline.map(|it| calendar.end_ms(it));
        let Some(times) = FieldTimes::of(kind, value).filter(|it| it.is_of_all) else {
            return own;
        };
        let last = times.lanes().map(|it| calendar.end_ms(it.last_ms)).max();
        last.into_iter().chain(own).min()
    }
}

impl Entry<'_> {
    /// See [`FieldTimes::end_of_key`].
    pub fn ends_at_ms(&self, calendar: &Calendar) -> Option<u64> {
        FieldTimes::end_of_key(self.kind, self.value, self.expires_at_ms, calendar)
    }
}
