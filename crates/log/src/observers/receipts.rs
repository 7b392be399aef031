//! A secondary index of the entries that hold clients' receipts.
//!
//! Receipts become garbage without being overwritten, and only the `commands` crate can tell when.
//! This index lets it find them without a scan of all other entries. It holds just their hashes,
//! and a hash that no longer leads to any receipts is dropped when it is met.

use crate::store::{KeyHash, Observer, Store};
use scatterback_format::entry::{Encoded, Kind};
use scatterback_protocol::Slot;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

/// A position in a walk through all receipts. See [`crate::Log::next_receipts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReceiptCursor {
    /// The slot that the receipts at this position are stored in.
    pub slot: Slot,
    hash: u32,
}

#[derive(Default)]
pub(crate) struct ReceiptIndex(BTreeSet<ReceiptCursor>);

impl ReceiptIndex {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the next position, and the keys of the receipts there.
    pub fn next(
        &mut self,
        store: &Store,
        after: Option<ReceiptCursor>,
    ) -> Option<(ReceiptCursor, Vec<Vec<u8>>)> {
        let start = after.map_or(Unbounded, Excluded);
        let cursor = *self.0.range((start, Unbounded)).next()?;
        let mut keys = Vec::new();
        store.scan(cursor.slot, cursor.hash, 1, |entry| {
            if entry.kind() == Kind::Receipts
                && store.index().hash(cursor.slot, entry.key()).hash == cursor.hash
            {
                keys.push(entry.key().to_vec());
            }
        });
        if keys.is_empty() {
            self.0.remove(&cursor);
        }
        Some((cursor, keys))
    }
}

impl Observer for ReceiptIndex {
    #[inline]
    fn observe(&mut self, KeyHash { slot, hash }: KeyHash, old: Option<Encoded>, new: Encoded) {
        if new.kind() == Kind::Receipts && old.is_none_or(|old| old.kind() != Kind::Receipts) {
            self.0.insert(ReceiptCursor { slot, hash });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Write;
    use crate::fixture::{Fixture, string};

    #[test]
    fn receipts_are_found_among_other_entries_until_they_are_deleted() {
        let mut it = Fixture::new();
        it.set(b"key", b"value");
        it.write(Write {
            kind: Kind::Receipts,
            ..string(b"client", b"receipts")
        });
        let (cursor, keys) = it.observers.receipts.next(&it.store, None).unwrap();
        assert_eq!(keys, [b"client"]);
        assert_eq!(it.observers.receipts.next(&it.store, Some(cursor)), None);

        it.write(Write::tombstone(b"client"));
        let next = it.observers.receipts.next(&it.store, None);
        assert_eq!(next, Some((cursor, Vec::new())));
        assert!(it.observers.receipts.is_empty());
    }
}
