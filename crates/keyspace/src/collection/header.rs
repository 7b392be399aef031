//! What is stored in the entry of a collection's key.
//!
//! ```text
//! Kind::Collection:  type, metadata, items
//! Kind::Root:        id (8 bytes), type, metadata, number of items, their bytes, number of pages,
//!                    perhaps its [`Ends`] or [`RootTallies`], and perhaps the sum of the items' hashes (8 bytes)
//! ```
//!
//! The metadata is what a type keeps besides its items, such as a stream's last id. In its place, a
//! hash whose fields have deadlines has its [`FieldTimes`], then for each lane the numbers of deadlines and of expired
//! fields and the next deadline if any has expired, and then the deadlines of a small hash after their length.

use super::deadlines::{Deadlines, Lane};
use super::ends::Ends;
use crate::item::{Item, Varint};
use crate::pages::Pages;
use crate::tree::RootTallies;
use crate::types::Type;
use scatterback_log::{FieldTimes, Kind, LaneTimes};

pub struct Header<'log> {
    pub of: Type,
    pub metadata: &'log [u8],
    pub deadlines: Deadlines<'log>,
    pub ends: Ends<'log>,
    pub shape: Shape<'log>,
}

#[derive(Clone, Copy)]
pub enum Shape<'log> {
    /// The items, in the order of the type's first tree.
    Whole(&'log [u8]),
    Paged(Paged),
}

/// What its trees hold.
#[derive(Clone, Copy)]
pub struct Paged {
    pub pages: Pages,
    pub items: u64,
    pub item_bytes: u64,
}

impl<'log> Header<'log> {
    /// Returns `None` if the value is cut short.
    #[inline(always)]
    pub fn decode(of: Type, kind: Kind, value: &'log [u8]) -> Option<Header<'log>> {
        let (id, mut rest) = match kind {
            Kind::Root => value
                .split_first_chunk()
                .map(|(id, rest)| (Some(*id), rest))?,
            _ => (None, value),
        };
        let metadata = &rest.split_off(..1 + of.blank_metadata().len())?[1..];
        let deadlines = match FieldTimes::of(kind, value) {
            Some(times) => decode_deadlines(times, &mut rest)?,
            None => Deadlines::NONE,
        };
        let mut ends = Ends::default();
        let shape = match id.map(u64::from_le_bytes) {
            None => Shape::Whole(rest),
            Some(id) => {
                let (items, item_bytes) = (Varint::read(&mut rest)?, Varint::read(&mut rest)?);
                let mut pages = Pages::with_id(id);
                pages.next = Varint::read(&mut rest)?;
                if let Some((between, &sum)) = rest.split_last_chunk() {
                    pages.sum = Some(u64::from_le_bytes(sum));
                    match of.ranked().has_tally_in_header() {
                        _ if between.is_empty() => {}
                        true => pages.tallies = RootTallies::decode(between)?,
                        false => ends = Ends::decode(between)?,
                    }
                }
                Shape::Paged(Paged {
                    pages,
                    items,
                    item_bytes,
                })
            }
        };
        Some(Header {
            of,
            metadata,
            deadlines,
            ends,
            shape,
        })
    }

    /// Returns the entry's kind, and what `join` makes of the parts of its value.
    #[inline]
    pub fn encode<T>(&self, join: impl FnOnce(&[&[u8]]) -> T) -> (Kind, T) {
        let start = match self.deadlines.count() {
            0 => &[self.of as u8][..],
            _ => &self.encode_deadlines(),
        };
        match self.shape {
            Shape::Whole(items) => (
                Kind::Collection,
                join(&[start, self.metadata, self.deadlines.inline, items]),
            ),
            Shape::Paged(ref paged) => {
                let sum = paged.pages.sum.map(u64::to_le_bytes);
                let (mut numbers, mut length) = ([0; 30], 0);
                for number in [paged.items, paged.item_bytes, paged.pages.next] {
                    length += Varint::write(number, &mut numbers[length..]);
                }
                let (id, numbers) = (&paged.pages.id.to_le_bytes(), &numbers[..length]);
                let sum = sum.as_ref().map_or(&[][..], |it| it);
                let value = match paged.pages.tallies.encode() {
                    [[], _] => self.ends.encode(|[a, b, c, d, e]| {
                        join(&[id, start, self.metadata, numbers, a, b, c, d, e, sum])
                    }),
                    [first, second] => {
                        join(&[id, start, self.metadata, numbers, first, second, sum])
                    }
                };
                (Kind::Root, value)
            }
        }
    }

    /// From the type on, up to the deadlines themselves.
    fn encode_deadlines(&self) -> Vec<u8> {
        let it = &self.deadlines;
        let fields = match self.shape {
            Shape::Whole(items) => Item::walk(items).count() as u64,
            Shape::Paged(paged) => paged.items,
        };
        let [first, second] = it.lanes.map(|lane| LaneTimes {
            due_ms: match lane.expired {
                0 => lane.next_ms,
                _ => lane.expired_through_ms,
            },
            // Fields that have expired keep the key alive under no clock.
            last_ms: lane.last_ms * u64::from(lane.expired < lane.count),
        });
        let times = FieldTimes {
            first,
            second: (it.lanes[1].count > 0).then_some(second),
            is_of_all: fields == it.count(),
        };
        let mut bytes = Vec::with_capacity(64);
        times.encode(self.of as u8, &mut bytes);
        let lanes = it.lanes.iter().take(times.lanes().count());
        let numbers =
            lanes.flat_map(|it| [it.count, it.expired, it.next_ms * u64::from(it.expired > 0)]);
        for number in numbers.chain([it.inline.len() as u64]) {
            bytes.extend_from_slice(&Varint::new(number));
        }
        bytes
    }
}

#[cold]
fn decode_deadlines<'log>(times: FieldTimes, rest: &mut &'log [u8]) -> Option<Deadlines<'log>> {
    rest.split_off(..times.bytes())?;
    let mut lanes = [Lane::EMPTY; 2];
    for (lane, times) in lanes.iter_mut().zip(times.lanes()) {
        let [count, expired, next_ms] = [(); 3].map(|()| Varint::read(rest));
        let (expired_through_ms, next_ms) = match expired? {
            0 => (0, times.due_ms),
            _ => (times.due_ms, next_ms?),
        };
        *lane = Lane {
            count: count?,
            expired: expired?,
            expired_through_ms,
            next_ms,
            last_ms: times.last_ms,
        };
    }
    let length = Varint::read(rest)? as usize;
    let inline = rest.split_off(..length)?;
    Some(Deadlines { lanes, inline })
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

    #[test]
    fn the_tallies_of_a_sorted_set_keep_their_bytes() {
        let stored = b"\x07\0\0\0\0\0\0\0\x03\x64\x7f\x05\xff\x02\x04\x01checksum";
        let header = Header::decode(Type::SortedSet, Kind::Root, stored).unwrap();
        let Shape::Paged(Paged { pages, .. }) = header.shape else {
            panic!("a root has pages");
        };
        assert_eq!(
            [0, 1, 2].map(|it| pages.tallies.get(it)),
            [None, Some(&[4, 1][..]), None]
        );
        assert_eq!(
            header.encode(|it| it.concat()),
            (Kind::Root, stored.to_vec())
        );
    }

    #[test]
    fn the_ends_of_a_list_keep_their_bytes() {
        let parts: [&[u8]; 4] = [
            b"\x07\0\0\0\0\0\0\0\x02\x64\x7f\x05",
            b"\x03\0\x04\0\x01\0\x03\0\x01\0a",
            b"\x01\0y\x01\0z\x09\0\0\0\x02\0",
            b"checksum",
        ];
        let stored = parts.concat();
        let header = Header::decode(Type::List, Kind::Root, &stored).unwrap();
        assert_eq!(
            (header.ends.live(100), header.ends.len_with(100)),
            (3..91, 91)
        );
        assert_eq!(header.ends.waiting(), [&b"\x01\0a"[..], b"\x01\0y\x01\0z"]);
        assert_eq!(
            header.encode(|it| it.concat()),
            (Kind::Root, stored.clone())
        );
    }
}
