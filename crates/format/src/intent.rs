//! The value of an entry of [`Kind::Intent`], which holds two versions of its key.
//!
//! ```text
//! | commit's id: 8 bytes | the version before | the version after |
//! ```
//!
//! Each version has the format of an entry, without a key. A key that had none has a tombstone.

use crate::entry::{Encoded, Entry, Kind, Write, entries};
use scatterback_protocol::{AssignmentId, Seq, Slot};

/// A write that counts only once its commit is decided (rule: one-record-decides).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intent<'a> {
    pub commit: u64,
    /// Before and after. Both have the key and the number of the entry that holds them.
    pub versions: [Entry<'a>; 2],
}

/// Copies of writes that have no place in a log yet. Each must be within the limits of an entry.
#[derive(Clone, Default)]
pub struct WriteList {
    encoded: Vec<u8>,
    start: usize,
}

impl<'a> Intent<'a> {
    /// None for an entry of another kind.
    #[inline]
    pub fn of(entry: &Entry<'a>) -> Option<Intent<'a>> {
        (entry.kind == Kind::Intent).then(|| Intent::decode(entry))?
    }

    /// The version that counts.
    pub fn current(&self, is_decided: bool) -> Entry<'a> {
        self.versions[usize::from(is_decided)]
    }

    /// The value of an intent with these versions.
    pub fn encode(commit: u64, versions: [Write; 2]) -> Vec<u8> {
        let bytes = size_of_val(&commit) + versions.iter().map(Write::encoded_bytes).sum::<usize>();
        let mut value = WriteList::with_capacity(bytes);
        value.encoded.extend(commit.to_le_bytes());
        for version in versions {
            value.push(Write {
                key: &[],
                ..version
            });
        }
        value.encoded
    }

    #[cold]
    fn decode(entry: &Entry<'a>) -> Option<Intent<'a>> {
        let (commit, mut rest) = entry.value.split_first_chunk()?;
        let mut next = || {
            let encoded = Encoded::checked(rest).ok()?;
            rest = &rest[encoded.len()..];
            Some(Entry {
                slot: entry.slot,
                assignment: entry.assignment,
                seq: entry.seq,
                key: entry.key,
                ..encoded.decode()
            })
        };
        Some(Intent {
            commit: u64::from_le_bytes(*commit),
            versions: [next()?, next()?],
        })
    }
}

impl WriteList {
    pub fn with_capacity(bytes: usize) -> WriteList {
        let encoded = Vec::with_capacity(bytes);
        WriteList { encoded, start: 0 }
    }

    /// For bytes from outside. None if they are damaged.
    pub fn checked(bytes: &[u8]) -> Option<WriteList> {
        let mut rest = bytes;
        while !rest.is_empty() {
            rest = &rest[Encoded::checked(rest).ok()?.len()..];
        }
        let encoded = bytes.into();
        Some(WriteList { encoded, start: 0 })
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        self.encoded.drain(..self.start);
        self.encoded
    }

    /// What the writes would take in the log.
    pub fn bytes(&self) -> usize {
        self.encoded.len() - self.start
    }

    pub fn push(&mut self, write: Write) {
        let end = self.encoded.len();
        self.encoded.resize(end + write.encoded_bytes(), 0);
        let (slot, assignment) = (Slot::default(), AssignmentId::default());
        write.encode(slot, assignment, Seq(0), true, &mut self.encoded[end..]);
    }

    pub fn iter(&self) -> impl Iterator<Item = Write<'_>> {
        let mut rest = &self.encoded[self.start..];
        std::iter::from_fn(move || {
            let entry = Encoded::parse(rest).ok()?;
            rest = &rest[entry.len()..];
            Some(entry.decode().into())
        })
    }

    pub fn drop_first(&mut self, count: usize) {
        // What was read may take less room than what was written, since dates are put in order.
        let dropped = entries(&self.encoded[self.start..]).flatten().take(count);
        self.start += dropped.map(|it| it.bytes.len()).sum::<usize>();
    }
}

impl<'w> FromIterator<Write<'w>> for WriteList {
    fn from_iter<I: IntoIterator<Item = Write<'w>>>(writes: I) -> WriteList {
        let mut list = WriteList::default();
        writes.into_iter().for_each(|write| list.push(write));
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Date, Dates, Ties};

    /// A convoy gives a key the dates of all its writes. If two count for equally long, they may be read as one.
    #[test]
    fn a_write_that_is_read_as_a_shorter_one_is_dropped_whole() {
        let date = |us: u64, door: u64, lag_us| Date {
            word: us << 8 | door,
            lag_us,
        };
        let dates = Dates::of(date(100, 9, 20), true).and(Dates::of(date(110, 5, 10), false));
        let first = Write {
            dates: dates.into(),
            ..Write::tombstone(b"first")
        };
        let second = Write::tombstone(b"second");
        let mut list = WriteList::from_iter([first, second]);
        assert!(list.iter().next().unwrap().encoded_bytes() < first.encoded_bytes());
        list.drop_first(1);
        assert_eq!(Vec::from_iter(list.iter()), [second]);
        list.drop_first(2);
        assert_eq!(list.bytes(), 0);
    }

    #[test]
    fn both_versions_come_back_whole_and_a_cut_value_gives_neither() {
        let after = Write {
            kind: Kind::String,
            expires_at_ms: Some(9),
            key: b"key",
            value: b"new",
            ties: Ties::Listed(b"list"),
            dates: Default::default(),
        };
        let versions = [Write::tombstone(b"key"), after];
        let value = Intent::encode(7, versions);
        let entry = |value| Entry {
            slot: Slot::at(1),
            assignment: AssignmentId(2),
            seq: Seq(3),
            kind: Kind::Intent,
            expires_at_ms: None,
            key: b"key",
            value,
            ties: Ties::None,
            dates: Default::default(),
        };
        let intent = Intent::of(&entry(&value)).unwrap();
        assert_eq!((intent.commit, intent.current(true).seq), (7, Seq(3)));
        assert_eq!(intent.versions.map(Write::from), versions);
        assert!((0..value.len()).all(|length| Intent::of(&entry(&value[..length])).is_none()));
    }
}
