//! The value of an entry of [`Kind::Change`](crate::entry::Kind::Change). Numbers are varints.
//!
//! ```text
//! | time | commands | clock | count of parts | each part's number, less the one before | text |
//! ```
//!
//! The text is that of the commands, in RESP. A long one begins in *parts*, which are earlier entries of the same
//! kind. A part's count of commands is zero, and it means nothing unless a later entry lists it.

use crate::varint::Varint;
use scatterback_protocol::Seq;

/// A change as it is stored, or a part of one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredChange<'a> {
    pub time_ms: u64,
    pub commands: u64,
    /// Only times of the same clock are sure to be in order.
    pub clock: u64,
    /// Their sequence numbers, which ascend.
    pub parts: Vec<Seq>,
    pub text: &'a [u8],
}

impl<'a> StoredChange<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut push = |number| out.extend_from_slice(&Varint::new(number));
        let head = [self.time_ms, self.commands, self.clock];
        head.into_iter().for_each(&mut push);
        push(self.parts.len() as u64);
        let mut last = 0;
        for part in &self.parts {
            push(part.0 - std::mem::replace(&mut last, part.0));
        }
        out.extend_from_slice(self.text);
    }

    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let mut next = || Varint::read(&mut bytes);
        let (time_ms, commands, clock, count) = (next()?, next()?, next()?, next()?);
        let mut parts = Vec::<Seq>::new();
        for _ in 0..count {
            parts.push(Seq(next()?.checked_add(parts.last().map_or(0, |it| it.0))?));
        }
        Some(StoredChange {
            time_ms,
            commands,
            clock,
            parts,
            text: bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_is_that_of_level_12() {
        let change = StoredChange {
            time_ms: 300,
            commands: 2,
            clock: 3,
            parts: vec![Seq(10), Seq(14)],
            text: b"end",
        };
        let mut bytes = Vec::new();
        change.encode(&mut bytes);
        assert_eq!(bytes, b"\xac\x02\x02\x03\x02\x0a\x04end");
        assert_eq!(StoredChange::decode(&bytes), Some(change));
        assert!((0..7).all(|length| StoredChange::decode(&bytes[..length]).is_none()));
    }
}
