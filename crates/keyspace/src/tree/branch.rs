//! An inner page of a tree: its children, the boundaries between them, and their numbers of items.
//!
//! ```text
//! | level | children | heads | pages | running counts | ends of the rests | padding | rests |
//!    1         1      `---------------- columns ------------------------'
//! ```
//!
//! Every insertion or removal changes a count at every level, and appending all those pages would
//! cost kilobytes. So a branch has a second entry, its *tally*, with one byte for each item that a
//! child has gained or lost since the branch was last written: the child's index times two, plus
//! one for a loss.

use super::column::{Column, PADDING, count_while};
use crate::order::SortKey;
use crate::outcome::{CORRUPT, Outcome};

/// So many can be named in a byte of the tally.
pub const CHILDREN_MAX: usize = 128;

#[derive(Clone, Copy)]
pub struct Branch<'v> {
    /// Leaves are at level 0.
    pub level: u8,
    pub tally: &'v [u8],
    len: usize,
    encoded_bytes: usize,
    heads: Column<'v>,
    pages: Column<'v>,
    counts: Column<'v>,
    rest_ends: Column<'v>,
    rests: &'v [u8],
}

#[derive(Clone, Copy)]
pub struct Child<'v> {
    /// No item in this child is below it, and all in earlier children are. A first child's is not
    /// stored.
    pub boundary: SortKey<'v>,
    pub page: u64,
    pub count: u64,
}

impl<'v> Branch<'v> {
    pub fn encode(level: u8, children: &[Child]) -> Vec<u8> {
        assert!(level > 0 && (1..=CHILDREN_MAX).contains(&children.len()));
        let mut out = Vec::with_capacity(64 + 12 * children.len());
        out.extend([level, children.len() as u8]);
        let boundaries = children[1..].iter().map(|child| child.boundary);
        let add = |sum: &mut u64, more: u64| {
            *sum = sum.saturating_add(more);
            Some(*sum)
        };
        Column::encode(boundaries.clone().map(|it| it.head), &mut out);
        Column::encode(children.iter().map(|it| it.page), &mut out);
        Column::encode(children.iter().map(|it| it.count).scan(0, add), &mut out);
        let rest_lengths = boundaries.clone().map(|it| it.rest.len() as u64);
        Column::encode(rest_lengths.scan(0, add), &mut out);
        out.extend(PADDING);
        boundaries.for_each(|it| out.extend_from_slice(it.rest));
        out
    }

    #[inline(always)]
    pub fn decode(bytes: &'v [u8], tally: &'v [u8]) -> Outcome<Self> {
        let decode = || {
            let &[level @ 1..=u8::MAX, len @ 1..=128, ref rest @ ..] = bytes else {
                return None;
            };
            let (mut rest, len) = (rest, usize::from(len));
            Some(Branch {
                level,
                tally,
                len,
                encoded_bytes: bytes.len(),
                heads: Column::decode(&mut rest, len - 1)?,
                pages: Column::decode(&mut rest, len)?,
                counts: Column::decode(&mut rest, len)?,
                rest_ends: Column::decode(&mut rest, len - 1)?,
                rests: rest.get(PADDING.len()..)?,
            })
        };
        decode().ok_or(CORRUPT)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn page(&self, child: usize) -> u64 {
        self.pages.get(child)
    }

    /// The boundary between this child and the next, unless it is the last.
    #[inline]
    pub fn boundary_after(&self, child: usize) -> Option<SortKey<'v>> {
        (child + 1 < self.len).then(|| {
            let start = child.checked_sub(1).map_or(0, |it| self.rest_ends.get(it));
            let rest = start as usize..self.rest_ends.get(child) as usize;
            SortKey {
                head: self.heads.get(child),
                rest: self.rests.get(rest).unwrap_or_default(),
            }
        })
    }

    /// How many items the children before this one have.
    #[inline]
    pub fn items_before(&self, child: usize) -> u64 {
        let Some(previous) = child.checked_sub(1) else {
            return 0;
        };
        let last_code = 2 * previous as u8 + 1;
        let change = |&code: &u8| i32::from(code <= last_code) * (1 - 2 * i32::from(code & 1));
        let change: i32 = self.tally.iter().map(change).sum();
        self.counts
            .get(previous)
            .saturating_add_signed(change.into())
    }

    #[inline]
    pub fn child_with_key(&self, key: SortKey) -> usize {
        let low = self.heads.count_below(self.len - 1, key.head);
        if low + 1 == self.len || self.heads.get(low) > key.head {
            return low;
        }
        self.child_among_equal_heads(low, key)
    }

    #[inline(never)]
    fn child_among_equal_heads(&self, low: usize, key: SortKey) -> usize {
        let is_passed = |it| self.boundary_after(low + it).is_some_and(|it| it <= key);
        low + count_while(self.len - 1 - low, is_passed)
    }

    /// A rank past the end belongs to the last child.
    #[inline]
    pub fn child_with_rank(&self, rank: u64) -> usize {
        let mut child = (self.counts).count_below(self.len - 1, rank.saturating_add(1));
        // The tally may have moved the rank to a neighbour.
        while self.items_before(child) > rank {
            child -= 1;
        }
        while child + 1 < self.len && self.items_before(child + 1) <= rank {
            child += 1;
        }
        child
    }

    /// With the tally applied.
    pub fn children(&self) -> Vec<Child<'v>> {
        let (mut children, mut before, mut start) = (Vec::with_capacity(self.len), 0, 0);
        let mut boundary = SortKey::default();
        for index in 0..self.len {
            let through = self.counts.get(index);
            let (page, count) = (self.page(index), through.saturating_sub(before));
            children.push(Child {
                boundary,
                page,
                count,
            });
            (boundary.head, before) = (self.heads.get(index), through);
            if !self.rests.is_empty() {
                let end = self.rest_ends.get(index) as usize;
                boundary.rest = self.rests.get(start..end).unwrap_or_default();
                start = end;
            }
        }
        for &code in self.tally {
            if let Some(Child { count, .. }) = children.get_mut(usize::from(code / 2)) {
                *count = count.saturating_add_signed(1 - 2 * i64::from(code & 1));
            }
        }
        children
    }

    /// The byte to add to the tally for each item that a child has gained or lost, or None if it is
    /// time to write the branch itself. A tally of up to `n` bytes costs `n / 2` for each change,
    /// and the branch `size / n`. Their sum is least where `n * n` is twice the size.
    pub fn tally_code(&self, child: usize, change: i64) -> Option<u8> {
        let length = self.tally.len() as u64 + change.unsigned_abs();
        let is_cheaper = length.saturating_mul(length) <= 2 * self.encoded_bytes as u64;
        is_cheaper.then_some(2 * child as u8 + u8::from(change < 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> Vec<u8> {
        let children = [(0, "", 7, 10), (0x300, "", 9, 20), (0x300, "m", 8, 300)];
        let children = children.map(|(head, rest, page, count)| Child {
            boundary: SortKey {
                head,
                rest: str::as_bytes(rest),
            },
            page,
            count,
        });
        Branch::encode(1, &children)
    }

    #[test]
    fn the_format_stays_as_it_is() {
        let golden: [&[u8]; 6] = [
            b"\x01\x03",
            b"\0\0\0\x03\0\0\0\0\0\0",
            b"\x01\0\x07\0\0\0\0\0\0\0\0\x02\x01",
            b"\x01\x02\x0a\0\0\0\0\0\0\0\0\x05\x50",
            b"\x01\0\0\0\0\0\0\0\0\0\0\x01",
            b"\0\0\0\0\0\0\0\0m",
        ];
        assert_eq!(sample(), golden.concat());
    }

    #[test]
    fn ranks_take_the_tally_into_account() {
        let bytes = sample();
        // The first child has lost two items, and the second has gained one.
        let branch = Branch::decode(&bytes, &[1, 2, 1]).unwrap();
        assert_eq!(
            [0, 1, 2, 3].map(|it| branch.items_before(it)),
            [0, 8, 29, 329]
        );
        assert_eq!(
            [7, 8, 28, 29, 999].map(|it| branch.child_with_rank(it)),
            [0, 1, 1, 2, 2]
        );
    }
}
