//! What a collection holds. Items are stored one after another, each as two lengths (LEB128), the
//! name and the value.

use bumpalo::Bump;
pub(crate) use scatterback_log::Varint;
use scatterback_protocol::checksum::checksum;
use std::ops::Range;

/// One element of a collection.
///
/// | type | name | value |
/// |---|---|---|
/// | hash | the field | its value |
/// | set, list | the member | empty |
/// | sorted set | the member | its score |
/// | stream | the entry's id | its fields, stored as items |
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item<'v> {
    /// What identifies the item, except in a list, where names may repeat.
    pub name: &'v [u8],
    /// It is empty for the types that have only names.
    pub value: &'v [u8],
}

impl<'v> Item<'v> {
    /// An item without a value.
    pub fn named(name: &'v [u8]) -> Self {
        Item { name, value: &[] }
    }

    /// The same for the same encoded items in any order. It is stored, so it may never change.
    ///
    /// An item that is removed has paid only for its checksum to be verified, so this may cost no
    /// more. The checksums are scrambled, or like changes to two items would too often cancel out.
    pub(crate) fn sum(items: &[u8]) -> u64 {
        let hashes = Item::walk(items).map(|(place, _)| Item::hash(0, &items[place]));
        hashes.fold(0, u64::wrapping_add)
    }

    /// Of encoded items in this order, in the page with this number. It may never change either.
    pub(crate) fn hash(page: u64, items: &[u8]) -> u64 {
        let scramble = |it: u64| (it ^ it >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        scramble(scramble(scramble(u64::from(checksum(items)) + 1)) ^ page)
    }

    #[inline]
    pub(crate) fn encoded_bytes(self) -> usize {
        let with_length = |part: &[u8]| (part.len() | 1).ilog2() as usize / 7 + 1 + part.len();
        with_length(self.name) + with_length(self.value)
    }

    #[inline]
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        for length in [self.name.len(), self.value.len()] {
            match length {
                ..0x80 => out.push(length as u8),
                _ => out.extend_from_slice(&Varint::new(length as u64)),
            }
        }
        out.extend_from_slice(self.name);
        out.extend_from_slice(self.value);
    }

    pub(crate) fn encode_all(items: impl IntoIterator<Item = Item<'v>>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(256);
        items.into_iter().for_each(|item| item.encode(&mut bytes));
        bytes
    }

    /// The same in the request's arena.
    #[inline]
    pub(crate) fn encode_in<'a>(items: &[Item], arena: &'a Bump) -> &'a [u8] {
        let bytes = items.iter().map(|it| it.encoded_bytes()).sum();
        let (encoded, mut at) = (arena.alloc_slice_fill_copy(bytes, 0), 0);
        for Item { name, value } in items {
            at += Varint::write(name.len() as u64, &mut encoded[at..]);
            at += Varint::write(value.len() as u64, &mut encoded[at..]);
            for part in [name, value] {
                encoded[at..][..part.len()].copy_from_slice(part);
                at += part.len();
            }
        }
        encoded
    }

    #[inline]
    pub(crate) fn decode_all(bytes: &'v [u8]) -> impl Iterator<Item = Item<'v>> {
        Item::walk(bytes).map(|(_, item)| item)
    }

    /// Each item, and where it lies.
    #[inline]
    pub(crate) fn walk(bytes: &'v [u8]) -> Walk<'v> {
        Walk { rest: bytes, at: 0 }
    }
}

/// See [`Item::walk`].
pub(crate) struct Walk<'v> {
    rest: &'v [u8],
    at: usize,
}

impl<'v> Iterator for Walk<'v> {
    type Item = (Range<usize>, Item<'v>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let (name, value, body) = match *self.rest {
            [name, value, ref body @ ..] if (name | value) < 0x80 => {
                (name.into(), value.into(), body)
            }
            [] => return None,
            _ => long_lengths(self.rest)?,
        };
        let (both, rest) = body.split_at_checked(name + value)?;
        let place = self.at..self.at + self.rest.len() - rest.len();
        (self.rest, self.at) = (rest, place.end);
        let (name, value) = both.split_at(name);
        Some((place, Item { name, value }))
    }
}

/// The lengths of a name and its value, and what follows them.
fn long_lengths(mut rest: &[u8]) -> Option<(usize, usize, &[u8])> {
    let (name, value) = (Varint::read(&mut rest)?, Varint::read(&mut rest)?);
    (name.max(value) <= rest.len() as u64).then_some((name as usize, value as usize, rest))
}
