//! What the header of a large list or stream keeps of its two ends, so that most pushes and pops write nothing else.
//!
//! New items *wait* in the header until they fill a leaf. Items that are taken from the tree are only *skipped*,
//! until their whole leaf can go. Any other change first *settles* both ends, which leaves all to the tree. So every change by rank is here.
//!
//! ```text
//! | front: skipped, spare, count | bytes of the front's items | those items | the back's items | back: the same three |
//! ```
//!
//! Each number has two bytes, and lies beside its end's items, so that a change is one edit of a patch. It needs
//! feature level 11. See `journal/cheaper-writes.md`.

use super::cost::{BUILD_WORK, EDIT_WORK};
use super::header::Shape;
use super::names::find;
use super::{Collection, Type};
use crate::item::Item;
use crate::order::SortKey;
use crate::outcome::Outcome;
use crate::tree::{self, Edit, Leaf, Target};
use crate::view::View;
use crate::view::touches::Touch;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::FeatureLevel;
use std::ops::Range;

const FRONT: usize = 0;
const BACK: usize = 1;
/// A waiting item is written again with each later one. For a larger one, that costs more than its tallies.
const PUSHED_BYTES_MAX: usize = 256;

/// The tree always has an item that is not skipped.
#[derive(Clone, Copy, Default)]
pub struct Ends<'v>([End<'v>; 2]);

#[derive(Clone, Copy, Default)]
struct End<'v> {
    waiting: &'v [u8],
    count: u16,
    skipped: u16,
    /// How many more items the outermost leaf has, or 0 if that is not known. Only speed depends on it.
    spare: u16,
}

impl<'v> Ends<'v> {
    pub fn decode(bytes: &'v [u8]) -> Option<Self> {
        let (front, rest) = bytes.split_first_chunk()?;
        let (&front_bytes, rest) = rest.split_first_chunk()?;
        let (items, back) = rest.split_last_chunk()?;
        let items = items.split_at_checked(u16::from_le_bytes(front_bytes).into())?;
        Some(Ends([End::new(front, items.0), End::new(back, items.1)]))
    }

    /// Calls `join` with the parts of their encoding. It is empty if they are settled.
    #[inline]
    pub fn encode<T>(&self, join: impl FnOnce([&[u8]; 5]) -> T) -> T {
        if self.are_settled() {
            return join([&[]; 5]);
        }
        let [front, back] = &self.0;
        let front_bytes = (front.waiting.len() as u16).to_le_bytes();
        join([
            front.numbers().as_flattened(),
            &front_bytes,
            front.waiting,
            back.waiting,
            back.numbers().as_flattened(),
        ])
    }

    #[inline]
    pub fn are_settled(&self) -> bool {
        self.0.iter().all(|it| it.count == 0 && it.skipped == 0)
    }

    /// The ranks in a tree of so many items that are not skipped.
    #[inline]
    pub fn live(&self, tree_items: u64) -> Range<u64> {
        let [front, back] = self.0.map(|it| u64::from(it.skipped));
        front..tree_items.saturating_sub(back).max(front)
    }

    /// How many items there are with those of the tree.
    #[inline]
    pub fn len_with(&self, tree_items: u64) -> u64 {
        let live = self.live(tree_items);
        live.end - live.start + u64::from(self.0[FRONT].count) + u64::from(self.0[BACK].count)
    }

    /// The encoded items before the tree's, and those after them.
    pub fn waiting(&self) -> [&'v [u8]; 2] {
        self.0.map(|it| it.waiting)
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.0.iter().map(|it| it.waiting.len() as u64).sum()
    }

    /// All items in order, given all of the tree's.
    pub fn around(&self, mut stored: Vec<Item<'v>>) -> impl Iterator<Item = Item<'v>> + use<'v> {
        let (live, [front, back]) = (self.live(stored.len() as u64), self.waiting());
        stored.truncate(live.end as usize);
        let stored = stored.into_iter().skip(live.start as usize);
        (Item::decode_all(front).chain(stored)).chain(Item::decode_all(back))
    }
}

impl<'v> End<'v> {
    fn new(numbers: &[u8; 6], waiting: &'v [u8]) -> Self {
        let number = |at: usize| u16::from_le_bytes([numbers[2 * at], numbers[2 * at + 1]]);
        End {
            waiting,
            skipped: number(0),
            spare: number(1),
            count: number(2),
        }
    }

    fn numbers(&self) -> [[u8; 2]; 3] {
        [self.skipped, self.spare, self.count].map(u16::to_le_bytes)
    }

    /// Drops so many of the outermost items that wait.
    fn drop_waiting(&mut self, side: usize, count: u16) {
        let before = if side == FRONT {
            count
        } else {
            self.count - count
        };
        let first = Item::walk(self.waiting).take(before.into());
        let parts = self.waiting.split_at(first.last().map_or(0, |it| it.0.end));
        self.waiting = if side == FRONT { parts.1 } else { parts.0 };
        self.count -= count;
    }
}

/// The part of `ranks` in a run of `len` items that begins at the rank `start`, counted from there.
fn within(ranks: &Range<u64>, start: u64, len: u64) -> Range<u64> {
    let clamp = |rank: u64| rank.saturating_sub(start).min(len);
    clamp(ranks.start)..clamp(ranks.end)
}

impl<'a: 'log, 'log> Collection<'a, 'log> {
    /// Adds the items with these ranks to `found`.
    pub(super) fn range_with_ends(
        &self,
        keys: &mut View<'a, 'log>,
        ranks: Range<u64>,
        found: &mut Vec<Item<'log>>,
    ) -> Outcome {
        let (Shape::Paged(paged), [front, back]) = (self.shape, self.ends.0) else {
            unreachable!("a small collection has no tree")
        };
        let (live, before) = (self.ends.live(paged.items), u64::from(front.count));
        if ranks.start < before {
            tree::range_of_leaf(keys, front.waiting, ranks.clone(), found)?;
        }
        let inner = within(&ranks, before, live.end - live.start);
        if !inner.is_empty() {
            let inner = live.start + inner.start..live.start + inner.end;
            (self.of.ranked()).range(keys, &paged.pages, inner, (&live, paged.items), found)?;
        }
        match within(&ranks, before + live.end - live.start, back.count.into()) {
            outer if outer.is_empty() => Ok(()),
            outer => tree::range_of_leaf(keys, back.waiting, outer, found),
        }
    }

    /// How many items of a stream are below this key, if so many of its tree's are.
    pub(super) fn rank_with_ends(&self, in_tree: u64, key: SortKey) -> u64 {
        let [front, back] = self.ends.0;
        let waiting = self.of.ranked().order.below(back.waiting, key).0;
        in_tree.saturating_sub(front.skipped.into()) + waiting
    }

    /// Inserts items by writing only the header, or a full leaf besides. Returns false, and does nothing, if they
    /// are not for an end or are too large.
    pub(super) fn push(
        &mut self,
        keys: &mut View<'a, 'log>,
        rank: u64,
        items: &[Item],
    ) -> Outcome<bool> {
        let side = match self.of {
            _ if !self.may_keep_ends(keys) => return Ok(false),
            _ if rank >= self.len() => BACK,
            Type::List if rank == 0 => FRONT,
            _ => return Ok(false),
        };
        let most = self.of.ranked().bytes_max(keys, 0);
        let bytes: usize = items.iter().map(|it| it.encoded_bytes()).sum();
        if bytes > most.min(PUSHED_BYTES_MAX) {
            return Ok(false);
        }
        keys.charge(EDIT_WORK)?;
        if self.ends.0[side].waiting.len() + bytes > most {
            Mark::EndFilledLeaf.hit();
            self.settle_end(keys, side)?;
        }
        let (end, new) = (&mut self.ends.0[side], Item::encode_in(items, keys.arena()));
        end.waiting = match side {
            FRONT => keys.join(&[new, end.waiting]),
            _ => keys.join(&[end.waiting, new]),
        };
        end.count += items.len() as u16;
        self.store(keys);
        Ok(true)
    }

    /// The same for removing the items with these ranks. It is only for a few.
    pub(super) fn trim(&mut self, keys: &mut View<'a, 'log>, ranks: &Range<u64>) -> Outcome<bool> {
        let (side, paged) = match (self.of, self.shape) {
            _ if !self.may_keep_ends(keys) => return Ok(false),
            (_, Shape::Paged(paged)) if ranks.start == 0 => (FRONT, paged),
            // A stream's next id could be below a skipped one.
            (Type::List, Shape::Paged(paged)) if ranks.end == self.len() => (BACK, paged),
            _ => return Ok(false),
        };
        let (tree, live) = (self.of.ranked(), self.ends.live(paged.items));
        let (mut end, most) = (self.ends.0[side], tree.bytes_max(keys, 0) as u64);
        let waiting = (ranks.end - ranks.start).min(end.count.into());
        let stored = ranks.end - ranks.start - waiting;
        // With few items to a leaf, looking for its edge would not pay.
        let is_dense = paged.item_bytes <= paged.items * most / 2;
        if stored >= live.end - live.start || stored > most || stored > 0 && !is_dense {
            return Ok(false);
        }
        keys.charge(EDIT_WORK)?;
        end.drop_waiting(side, waiting as u16);
        if stored > 0 && end.spare == 0 {
            let rank = [live.start, live.end - 1][side];
            let leaf = tree.leaf(keys, &paged.pages, Target::Rank(rank))?;
            let (before, all) = (
                rank - leaf.first_rank,
                Item::walk(leaf.items).count() as u64,
            );
            end.spare = [all.saturating_sub(before), before + 1][side] as u16;
        }
        end.skipped += stored as u16;
        end.spare = end.spare.saturating_sub(stored as u16);
        self.ends.0[side] = end;
        if stored > 0 && end.spare == 0 {
            Mark::EndEmptiedLeaf.hit();
            self.settle_end(keys, side)?;
        }
        self.store(keys);
        Ok(true)
    }

    /// The caller must then store the header.
    #[inline]
    pub(super) fn settle(&mut self, keys: &mut View<'a, 'log>) -> Outcome {
        if !self.ends.are_settled() {
            self.settle_end(keys, FRONT)?;
            self.settle_end(keys, BACK)?;
        }
        Ok(())
    }

    fn settle_end(&mut self, keys: &mut View<'a, 'log>, side: usize) -> Outcome {
        let End {
            waiting,
            count,
            skipped,
            ..
        } = std::mem::take(&mut self.ends.0[side]);
        let mut skipped = u64::from(skipped) * u64::from(!Mutant::SkippedItemsReturn.is_on());
        let edge = |it: &Self, count: u64| match (side, it.shape) {
            (BACK, Shape::Paged(paged)) => paged.items.saturating_sub(count),
            _ => 0,
        };
        while skipped > 0 {
            match self
                .splice_leaf(keys, edge(self, skipped), skipped, (&[], 0))?
                .0
            {
                // Only a tree that has lost a page has fewer items than it counts.
                0 => break,
                removed => skipped -= removed,
            }
        }
        if count > 0 {
            self.splice_leaf(keys, edge(self, 0), 0, (waiting, count.into()))?;
        }
        Ok(())
    }

    /// Removes up to `count` items from `rank` on, as far as they are in one leaf, and inserts
    /// `new` there. Returns how many it removed.
    pub(super) fn splice(
        &mut self,
        keys: &mut View<'a, 'log>,
        rank: u64,
        count: u64,
        new: &[Item],
    ) -> Outcome<u64> {
        let new_bytes = new.iter().map(|item| item.encoded_bytes()).sum();
        keys.check_record_size(new_bytes)?;
        keys.charge(new.len() * BUILD_WORK / 4 + 2 * new_bytes)?;
        self.settle(keys)?;
        let encoded = Item::encode_all(new.iter().copied());
        let (removed, only_leaf) = self.splice_leaf(keys, rank, count, (&encoded, new.len()))?;
        self.finish_change(keys, only_leaf).map(|()| removed)
    }

    /// The same as one [edit](Self::edit), by the ranks of the tree, and with so many encoded items.
    fn splice_leaf(
        &mut self,
        keys: &mut View<'a, 'log>,
        rank: u64,
        count: u64,
        (new, added): (&[u8], usize),
    ) -> Outcome<(u64, Option<&'log [u8]>)> {
        let tree = self.of.ranked();
        let path = self.path(keys, tree, Target::Rank(rank))?;
        let Leaf { items, first_rank } = path.leaf;
        let first = Item::walk(items).nth((rank - first_rank) as usize);
        let start = first.map_or(items.len(), |(place, _)| place.start);
        let (mut end, mut removed) = (start, 0);
        for (place, item) in Item::walk(&items[start..]).take(count as usize) {
            (end, removed) = (start + place.end, removed + 1);
            self.note(keys, [item.name], Touch::Ended);
            self.forget_name(keys, item.name)?;
        }
        keys.charge(EDIT_WORK)?;
        let (place, gain) = (start..end, added as i64 - removed as i64);
        Ok((
            removed,
            self.edit(keys, tree, path, Edit { place, new, gain })?,
        ))
    }

    /// Removes a name from the second tree, if there is one.
    fn forget_name(&mut self, keys: &mut View<'a, 'log>, name: &[u8]) -> Outcome {
        let (&[_, tree], Shape::Paged(_)) = (self.of.trees(), self.shape) else {
            return Ok(());
        };
        let path = self.path(keys, tree, Target::Key(tree.order.key(Item::named(name))))?;
        if let Some((place, _)) = find(path.leaf.items, name) {
            let (new, gain) = (&[][..], -1);
            self.edit(keys, tree, path, Edit { place, new, gain })?;
        }
        Ok(())
    }

    /// The header's sum shows where the ends stop.
    #[inline]
    fn may_keep_ends(&self, keys: &View) -> bool {
        matches!(self.of, Type::List | Type::Stream)
            && keys.level >= FeatureLevel::HEAVY_LOADS
            && self.pages().is_some_and(|it| it.sum.is_some())
    }
}
