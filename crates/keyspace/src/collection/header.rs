//! What is stored in the entry of a collection's key.
//!
//! ```text
//! Kind::Collection:  type, metadata, items
//! Kind::Root:        id (8 bytes), type, metadata, number of items, their bytes, number of pages,
//!                    and perhaps the sum of the items' hashes (8 bytes)
//! ```
//!
//! The metadata is what a type keeps besides its items, such as a stream's last id.

use crate::item::Varint;
use crate::pages::Pages;
use crate::types::Type;
use scatterback_log::Kind;

pub struct Header<'log> {
    pub of: Type,
    pub metadata: &'log [u8],
    pub shape: Shape<'log>,
}

#[derive(Clone, Copy)]
pub enum Shape<'log> {
    /// The items, in the order of the type's first tree.
    Whole(&'log [u8]),
    Paged(Paged),
}

#[derive(Clone, Copy)]
pub struct Paged {
    pub pages: Pages,
    pub items: u64,
    pub item_bytes: u64,
}

impl<'log> Header<'log> {
    /// Returns `None` if the value is cut short.
    #[inline]
    pub fn decode(of: Type, kind: Kind, value: &'log [u8]) -> Option<Header<'log>> {
        let (id, mut rest) = match kind {
            Kind::Root => value
                .split_first_chunk()
                .map(|(id, rest)| (Some(*id), rest))?,
            _ => (None, value),
        };
        let metadata = &rest.split_off(..1 + of.blank_metadata().len())?[1..];
        let shape = match id.map(u64::from_le_bytes) {
            None => Shape::Whole(rest),
            Some(id) => Shape::Paged(Paged {
                items: Varint::read(&mut rest)?,
                item_bytes: Varint::read(&mut rest)?,
                pages: Pages {
                    id,
                    next: Varint::read(&mut rest)?,
                    sum: rest.first_chunk().copied().map(u64::from_le_bytes),
                },
            }),
        };
        Some(Header {
            of,
            metadata,
            shape,
        })
    }

    /// Returns the entry's kind, and what `join` makes of the parts of its value.
    #[inline]
    pub fn encode<T>(&self, join: impl FnOnce(&[&[u8]]) -> T) -> (Kind, T) {
        match self.shape {
            Shape::Whole(items) => (
                Kind::Collection,
                join(&[&[self.of as u8], self.metadata, items]),
            ),
            Shape::Paged(paged) => {
                let sum = paged.pages.sum.map(u64::to_le_bytes);
                let value = join(&[
                    &paged.pages.id.to_le_bytes(),
                    &[self.of as u8],
                    self.metadata,
                    &Varint::new(paged.items),
                    &Varint::new(paged.item_bytes),
                    &Varint::new(paged.pages.next),
                    sum.as_ref().map_or(&[], |it| it),
                ]);
                (Kind::Root, value)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_header_of_a_paged_collection_keeps_its_bytes() {
        let stored = [7, 0, 0, 0, 0, 0, 0, 0, 3, 0xac, 2, 100, 5];
        let header = Header::decode(Type::SortedSet, Kind::Root, &stored).unwrap();
        let Shape::Paged(Paged {
            pages,
            items,
            item_bytes,
        }) = header.shape
        else {
            panic!("a root has pages");
        };
        assert_eq!((pages.id, items, item_bytes, pages.next), (7, 300, 100, 5));
        assert_eq!(pages.sum, None);
        assert_eq!(
            header.encode(|parts| parts.concat()),
            (Kind::Root, stored.to_vec())
        );
        for length in 0..stored.len() {
            assert!(Header::decode(Type::SortedSet, Kind::Root, &stored[..length]).is_none());
        }
    }
}
