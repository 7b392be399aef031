//! What the key of a hash says of its fields' deadlines, for those who know nothing else of hashes.
//!
//! ```text
//! | the id of a root: 8 bytes or 0 | type | due: 8 | last: 8 | the rest of the header
//!
//! type: bit 7 "some fields have deadlines", without which the two times are absent; bit 6 "all have"
//! ```
//!
//! It needs feature level 7.

use crate::entry::{Entry, Kind};

const SOME: u8 = 1 << 7;
const ALL: u8 = 1 << 6;

/// Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldTimes {
    /// From then on, the hash has fields to be deleted.
    pub due_ms: u64,
    /// The latest deadline.
    pub last_ms: u64,
    /// Every field has a deadline, so the key ends with the last.
    pub is_of_all: bool,
}

impl FieldTimes {
    /// What they take, together with the type's byte.
    pub const BYTES: usize = 17;
    /// The bits of that byte which are left for the type.
    pub const TYPE_BITS: u8 = !(SOME | ALL);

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
        let [due_ms, last_ms] = rest.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(FieldTimes {
            due_ms,
            last_ms,
            is_of_all: flags & ALL != 0,
        })
    }

    pub fn encode(self, type_bits: u8) -> [u8; FieldTimes::BYTES] {
        let mut bytes = [type_bits | SOME | (u8::from(self.is_of_all) * ALL); FieldTimes::BYTES];
        bytes[1..9].copy_from_slice(&self.due_ms.to_le_bytes());
        bytes[9..].copy_from_slice(&self.last_ms.to_le_bytes());
        bytes
    }

    /// When a key ends: at its own time of expiry, or with its last field.
    #[inline]
    pub fn end_of_key(kind: Kind, value: &[u8], expires_at_ms: Option<u64>) -> Option<u64> {
        match FieldTimes::of(kind, value).filter(|it| it.is_of_all) {
            Some(times) => Some(times.last_ms.min(expires_at_ms.unwrap_or(u64::MAX))),
            None => expires_at_ms,
        }
    }
}

impl Entry<'_> {
    /// See [`FieldTimes::end_of_key`].
    pub fn ends_at_ms(&self) -> Option<u64> {
        FieldTimes::end_of_key(self.kind, self.value, self.expires_at_ms)
    }
}
