//! The ways in which a tree can be sorted.

use crate::item::Item;
use siphasher::sip::SipHasher13;

/// A hash is also a scan's cursor, which clients in JavaScript keep in a double.
const HASH_BITS: u32 = 52;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Items stay where they are put, and are found only by rank.
    Position,
    /// By a hash of the name. Within a leaf, items stay in the order in which they came.
    Hash,
    /// By the value as a number, and then by the name.
    Value,
    /// By the name, which has at least eight bytes.
    Name,
}

/// An item's place in an order, or the boundary between two pages. Most comparisons need only the
/// head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey<'v> {
    pub head: u64,
    pub rest: &'v [u8],
}

impl Order {
    #[inline(always)]
    pub fn key(self, item: Item<'_>) -> SortKey<'_> {
        let (head, rest) = match self {
            Order::Position => (0, &[][..]),
            // This is part of the format: the same on every node and in every version.
            Order::Hash => (
                SipHasher13::new().hash(item.name) >> (64 - HASH_BITS),
                &[][..],
            ),
            Order::Value => (leading_number(item.value), item.name),
            Order::Name => (leading_number(item.name), item.name.get(8..).unwrap_or(&[])),
        };
        SortKey { head, rest }
    }

    /// How many of these sorted items are below the key, and where they end.
    pub fn below(self, items: &[u8], key: SortKey) -> (u64, usize) {
        #[inline(always)]
        fn count(order: Order, items: &[u8], key: SortKey) -> (u64, usize) {
            let below = Item::walk(items).take_while(|it| order.key(it.1) < key);
            below.fold((0, 0), |(count, _), (place, _)| (count + 1, place.end))
        }
        // The commonest has a loop of its own.
        match self {
            Order::Value => count(Order::Value, items, key),
            _ => count(self, items, key),
        }
    }
}

impl<'v> SortKey<'v> {
    pub fn at(head: u64) -> Self {
        SortKey { head, rest: &[] }
    }

    /// The simplest key that is above `below` and not above this one, which keeps branches small.
    pub fn shortened_above(self, below: SortKey) -> SortKey<'v> {
        if let Some(first_difference) = (self.head ^ below.head).checked_ilog2() {
            return SortKey::at(self.head >> first_difference << first_difference);
        }
        let shared = self.rest.iter().zip(below.rest).take_while(|(a, b)| a == b);
        SortKey {
            head: self.head,
            rest: &self.rest[..self.rest.len().min(shared.count() + 1)],
        }
    }
}

/// The first eight bytes as a big-endian number. Bytes that are missing count as zeros.
#[inline]
pub fn leading_number(bytes: &[u8]) -> u64 {
    // Two loads that may overlap take the place of a loop, whose length could not be predicted.
    let end = |last: u64| last << (64 - 8 * bytes.len());
    match (
        bytes.first_chunk(),
        bytes.first_chunk().zip(bytes.last_chunk()),
    ) {
        (Some(&all), _) => u64::from_be_bytes(all),
        (None, Some((&first, &last))) => {
            u64::from(u32::from_be_bytes(first)) << 32 | end(u32::from_be_bytes(last).into())
        }
        (None, None) => (bytes.iter().zip([56, 48, 40])).fold(0, |number, (&byte, shift)| {
            number | u64::from(byte) << shift
        }),
    }
}
