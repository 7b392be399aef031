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
    pub(crate) fn walk(bytes: &'v [u8]) -> impl Iterator<Item = (Range<usize>, Item<'v>)> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let (start, mut rest) = (end, bytes.get(end..)?);
            let (name, value) = match *rest {
                [name, value, ref after @ ..] if (name | value) < 0x80 => {
                    rest = after;
                    (usize::from(name), usize::from(value))
                }
                _ => long_lengths(&mut rest)?,
            };
            let both = rest.get(..name + value)?;
            end = bytes.len() - rest.len() + both.len();
            let (name, value) = both.split_at(name);
            Some((start..end, Item { name, value }))
        })
    }
}

/// The lengths of a name and its value, which fit in what follows them.
#[inline(always)]
fn long_lengths(rest: &mut &[u8]) -> Option<(usize, usize)> {
    let lengths = (Varint::read(rest)? as usize, Varint::read(rest)? as usize);
    (lengths.0.max(lengths.1) <= rest.len()).then_some(lengths)
}
