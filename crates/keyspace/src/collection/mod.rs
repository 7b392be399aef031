//! The container under hashes, sets, lists, sorted sets and streams.
//!
//! A small collection is one entry of the log. One that outgrows `WHOLE_BYTES_MAX` is moved into
//! a `Tree` of pages for each order that its type needs, and its key keeps only a header. The key's
//! entry is written on every change, so watching the key is enough to notice any.

pub(crate) mod cost;
pub(crate) mod deadlines;
pub(crate) mod ends;
mod hash;
pub(crate) mod header;
pub(crate) mod names;

use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::outcome::{CORRUPT, Outcome, WRONG_TYPE};
use crate::pages::Pages;
use crate::tree::{self, Change, Edit, Leaf, Path, Target, Tree};
use crate::view::touches::{Noting, Touch};
use crate::view::{Value, View};
use cost::{
    BATCH_MIN, BUILD_WORK, EDIT_IN_BYTES_BUILT, EDIT_WORK, HASH_BYTE_WORK, OPEN_WORK, Size,
};
use deadlines::Deadlines;
use ends::Ends;
use header::{Header, Paged, Shape};
use names::{find, hinted_leaf, replace_by_hint};
use scatterback_probes::{Mark, Mutant};
use std::ops::Range;

pub use crate::types::{ENTRY_OVERHEAD_BYTES, Type};
pub use hash::{Hash, Lifetime};
pub use names::NameIndex;

const WHOLE_BYTES_MAX: usize = 2048;
/// A removal that need not read its items reads so many all the same, to note their names.
const LISTED_MAX: u64 = 128;

/// The collection at one key, for the length of one command. Two that are open on the same key do
/// not see each other's changes, so only one of them may be used once either has changed.
pub struct Collection<'a, 'log> {
    key: &'a [u8],
    of: Type,
    exists: bool,
    expires_at_ms: Option<u64>,
    metadata: &'log [u8],
    deadlines: Deadlines<'log>,
    ends: Ends<'log>,
    shape: Shape<'log>,
}

impl<'a: 'log, 'log> Collection<'a, 'log> {
    /// A missing key is an empty collection.
    #[inline]
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8], of: Type) -> Outcome<Self> {
        keys.count_work(OPEN_WORK);
        let Some(value) = keys.get(key)? else {
            return Ok(Collection::blank(key, of, None));
        };
        if Type::of(value.kind, value.bytes) != Some(of) {
            return Err(WRONG_TYPE);
        }
        keys.count_items(value.bytes);
        Collection::decode(key, of, value).ok_or(CORRUPT)
    }

    /// None if the value is a string.
    #[inline]
    pub fn of_value(keys: &mut View, key: &'a [u8], value: Value<'log>) -> Outcome<Option<Self>> {
        let Some(of) = Type::of(value.kind, value.bytes) else {
            return Ok(None);
        };
        // This pays for counting a small collection's items, which most commands do.
        keys.count_items(value.bytes);
        Collection::decode(key, of, value).ok_or(CORRUPT).map(Some)
    }

    /// An empty collection, which replaces whatever the key has once it is changed.
    pub fn blank(key: &'a [u8], of: Type, expires_at_ms: Option<u64>) -> Self {
        Collection {
            key,
            of,
            exists: false,
            expires_at_ms,
            metadata: of.blank_metadata(),
            deadlines: Deadlines::NONE,
            ends: Ends::default(),
            shape: Shape::Whole(&[]),
        }
    }

    /// The type that it was opened as, or that its key was found to have.
    pub fn type_of(&self) -> Type {
        self.of
    }

    pub(crate) fn key(&self) -> &'a [u8] {
        self.key
    }

    /// Whether its key exists. Only a stream can exist without items.
    pub fn exists(&self) -> bool {
        self.exists
    }

    /// Whether its items are in pages, and not in the entry of its key.
    pub fn is_paged(&self) -> bool {
        matches!(self.shape, Shape::Paged(_))
    }

    /// The number of items. A small collection counts them anew for each call.
    pub fn len(&self) -> u64 {
        match self.shape {
            Shape::Whole(items) => Item::walk(items).count() as u64,
            Shape::Paged(paged) => self.ends.len_with(paged.items),
        }
    }

    /// Whether it has no items. Unlike [`Self::len`], this takes constant time.
    pub fn is_empty(&self) -> bool {
        matches!(self.shape, Shape::Whole([]))
    }

    /// About how much memory its items take, with their pages.
    pub fn stored_bytes(&self) -> u64 {
        let with_pages =
            |tree: &Tree| self.item_bytes() + self.item_bytes() * 80 / tree.leaf_bytes_max as u64;
        match self.shape {
            Shape::Whole(_) => self.item_bytes(),
            Shape::Paged(_) => self.of.trees().iter().map(with_pages).sum(),
        }
    }

    /// The value of the item with this name.
    #[inline]
    pub fn get(&self, keys: &mut View<'a, 'log>, name: &[u8]) -> Outcome<Option<&'log [u8]>> {
        if keys.touches.noting == Noting::LookUps {
            self.note(keys, [name], Touch::Seen);
        }
        if self.has_expired(keys, name)? {
            return Ok(None);
        }
        let items = match self.shape {
            _ if !self.ends.are_settled() => {
                let rank = self.rank(keys, self.of.by_name().order.key(Item::named(name)))?;
                let item = self.at(keys, rank)?.filter(|it| it.name == name);
                return Ok(item.map(|it| it.value));
            }
            Shape::Whole(items) => {
                keys.count_items(items);
                keys.charge(0).map(|()| items)?
            }
            Shape::Paged(paged) => {
                keys.charge(HASH_BYTE_WORK * name.len())?;
                let key = self.of.by_name().order.key(Item::named(name));
                if let Some((_, items)) = hinted_leaf(keys, paged.pages, key)?
                    && let Some((_, item)) = find(items, name)
                {
                    return Ok(Some(item.value));
                }
                self.of.by_name().items_at(keys, &paged.pages, key)?
            }
        };
        Ok(find(items, name).map(|(_, item)| item.value))
    }

    /// During a recovery, asks at once for the pages that hold these names. A command that is going
    /// to visit many would otherwise be held for each in turn.
    pub fn prefetch<'n>(
        &self,
        keys: &mut View<'a, 'log>,
        names: impl IntoIterator<Item = &'n [u8]>,
    ) -> Outcome {
        if !self.is_paged() {
            return Ok(());
        }
        let visit = |keys: &mut View<'a, 'log>, name| {
            if let Some(value) = self.get(keys, name)?
                && self.of.trees().len() > 1
            {
                self.rank(keys, self.of.ranked().order.key(Item { name, value }))?;
            }
            Ok(())
        };
        keys.prefetching(|keys| keys.gather(names, visit))
    }

    /// The items with these ranks, as far as there are any.
    pub fn range(&self, keys: &mut View<'a, 'log>, ranks: Range<u64>) -> Outcome<Vec<Item<'log>>> {
        let mut found = Vec::with_capacity(ranks.end.saturating_sub(ranks.start).min(32) as usize);
        match self.shape {
            _ if ranks.is_empty() => {}
            Shape::Whole(items) => tree::range_of_leaf(keys, items, ranks, &mut found)?,
            Shape::Paged(_) => self.range_with_ends(keys, ranks, &mut found)?,
        }
        Ok(found)
    }

    /// The item with this rank. The first has rank 0.
    pub fn at(&self, keys: &mut View<'a, 'log>, rank: u64) -> Outcome<Option<Item<'log>>> {
        if !self.ends.are_settled() {
            return Ok(self.range(keys, rank..rank.saturating_add(1))?.pop());
        }
        let leaf = self.leaf(keys, Target::Rank(rank))?;
        Ok(Item::decode_all(leaf.items).nth((rank - leaf.first_rank) as usize))
    }

    /// The items with these ranks, in the order given.
    pub fn at_each(&self, keys: &mut View<'a, 'log>, ranks: &[u64]) -> Outcome<Vec<Item<'log>>> {
        if self.stored_bytes() <= ranks.len() as u64 * EDIT_IN_BYTES_BUILT {
            let all = self.all(keys)?;
            return Ok(ranks
                .iter()
                .filter_map(|&rank| all.get(rank as usize).copied())
                .collect());
        }
        let mut found = Vec::with_capacity(ranks.len());
        keys.gather(ranks, |keys, &rank| {
            found.extend(self.at(keys, rank)?);
            Ok(())
        })?;
        Ok(found)
    }

    /// Every item, in the order of ranks. That may be more work than one request is allowed.
    pub fn all(&self, keys: &mut View<'a, 'log>) -> Outcome<Vec<Item<'log>>> {
        self.range(keys, 0..u64::MAX)
    }

    /// At least `count` items from `cursor` on, unless they run out, and the cursor to go on from.
    /// A scan starts at 0, and meets every item that is there all along.
    pub fn scan(
        &self,
        keys: &mut View<'a, 'log>,
        cursor: u64,
        count: usize,
    ) -> Outcome<(Vec<Item<'log>>, Option<u64>)> {
        let (mut found, next) = self.scan_stored(keys, cursor, count)?;
        if self.deadlines.expired() > 0 {
            keys.gather(std::mem::take(&mut found), |keys, item| {
                found.extend((!self.has_expired(keys, item.name)?).then_some(item));
                Ok(())
            })?;
        }
        Ok((found, next))
    }

    /// Whether this is a hash's field that only waits to be reclaimed.
    #[inline]
    fn has_expired(&self, keys: &mut View, name: &[u8]) -> Outcome<bool> {
        let deadlines = &self.deadlines;
        Ok(deadlines.expired() > 0
            && deadlines.has_passed(deadlines.of(keys, self.pages(), name)?))
    }

    fn pages(&self) -> Option<Pages> {
        match self.shape {
            Shape::Whole(_) => None,
            Shape::Paged(paged) => Some(paged.pages),
        }
    }

    pub(crate) fn ends(&self) -> Ends<'log> {
        self.ends
    }

    pub(crate) fn inline_deadlines(&self) -> &'log [u8] {
        self.deadlines.inline
    }

    fn scan_stored(
        &self,
        keys: &mut View<'a, 'log>,
        mut cursor: u64,
        count: usize,
    ) -> Outcome<(Vec<Item<'log>>, Option<u64>)> {
        let Shape::Paged(paged) = self.shape else {
            return Ok((self.all(keys)?, None));
        };
        let (tree, mut found) = (self.of.by_name(), Vec::new());
        loop {
            let (items, end) = tree.items_and_end_at(keys, &paged.pages, SortKey::at(cursor))?;
            let before = found.len();
            found.extend(Item::decode_all(items).filter(|&it| tree.order.key(it).head >= cursor));
            keys.charge((found.len() - before) * BUILD_WORK)?;
            match end.map(|end| end.head) {
                Some(next) if found.len() < count => cursor = next,
                next => return Ok((found, next)),
            }
        }
    }

    /// How many items are below this key.
    pub(crate) fn rank(&self, keys: &mut View<'a, 'log>, key: SortKey) -> Outcome<u64> {
        let (leaf, order) = (self.leaf(keys, Target::Key(key))?, self.of.ranked().order);
        Ok(self.rank_with_ends(leaf.first_rank + order.below(leaf.items, key).0, key))
    }

    pub(crate) fn metadata(&self) -> &'log [u8] {
        self.metadata
    }

    fn item_bytes(&self) -> u64 {
        match self.shape {
            Shape::Whole(items) => items.len() as u64,
            Shape::Paged(paged) => paged.item_bytes + self.ends.waiting_bytes(),
        }
    }

    fn leaf(&self, keys: &mut View<'a, 'log>, target: Target) -> Outcome<Leaf<'log>> {
        match self.shape {
            Shape::Whole(_) => Ok(self.path(keys, self.of.ranked(), target)?.leaf),
            Shape::Paged(paged) => self.of.ranked().leaf(keys, &paged.pages, target),
        }
    }

    fn path(&self, keys: &mut View<'a, 'log>, tree: Tree, target: Target) -> Outcome<Path<'log>> {
        match self.shape {
            Shape::Whole(items) => {
                keys.count_items(items);
                keys.charge(0).map(|()| Path::to_only_leaf(items))
            }
            Shape::Paged(paged) => tree.path(keys, &paged.pages, target),
        }
    }

    /// Its items if they are in its key's entry, and otherwise the id of its pages.
    #[inline]
    pub(crate) fn items_or_id(&self) -> Result<&'log [u8], u64> {
        match self.shape {
            Shape::Whole(items) => Ok(items),
            Shape::Paged(paged) => Err(paged.pages.id),
        }
    }

    #[inline(always)]
    pub(crate) fn decode(key: &'a [u8], of: Type, value: Value<'log>) -> Option<Self> {
        let Header {
            metadata,
            deadlines,
            ends,
            shape,
            ..
        } = Header::decode(of, value.kind, value.bytes)?;
        Some(Collection {
            key,
            of,
            exists: true,
            expires_at_ms: value.expires_at_ms,
            metadata,
            deadlines,
            ends,
            shape,
        })
    }

    // Changing.

    #[inline]
    fn note<'n>(
        &self,
        keys: &mut View<'a, 'log>,
        names: impl IntoIterator<Item = &'n [u8]>,
        touch: Touch,
    ) {
        if self.of.has_fields() {
            keys.touches.note(self.key, names, touch);
        }
    }

    /// Adds a named item, or replaces the one of that name. Returns whether the name is new.
    pub fn put(&mut self, keys: &mut View<'a, 'log>, item: Item) -> Outcome<bool> {
        self.note(keys, [item.name], Touch::Put);
        Ok(self
            .put_or_remove(keys, item.name, Some(item.value))?
            .is_none())
    }

    /// Returns the value that the item had.
    pub fn remove(
        &mut self,
        keys: &mut View<'a, 'log>,
        name: &[u8],
    ) -> Outcome<Option<&'log [u8]>> {
        self.note(keys, [name], Touch::Ended);
        keys.removing(|keys| self.put_or_remove(keys, name, None))
    }

    /// As [`Self::put`] for each in turn. Returns how many names were new.
    pub fn put_all(&mut self, keys: &mut View<'a, 'log>, items: &[Item]) -> Outcome<u64> {
        if let (&[item], false) = (items, keys.is_recovering()) {
            return self.put(keys, item).map(u64::from);
        }
        self.note(keys, items.iter().map(|it| it.name), Touch::Put);
        let before = self.len();
        if self.size().is_cheaper_to_rebuild(items.len()) {
            let old: Vec<Item> = self.all(keys)?;
            let mut all = [&old, items].concat();
            keys.charge(names::remove_duplicates_work(&all))?;
            names::remove_duplicates(&mut all);
            if self.of.is_touched_by_any_put() || all != old {
                self.rebuild(keys, all)?;
            }
        } else if self.is_batch(items.len() as u64) {
            let mut items = items.to_vec();
            keys.charge(names::remove_duplicates_work(&items))?;
            names::remove_duplicates(&mut items);
            self.change_all(keys, items, true)?;
        } else {
            self.prefetch(keys, items.iter().map(|item| item.name))?;
            for &item in items {
                self.put_or_remove(keys, item.name, Some(item.value))?;
            }
        }
        Ok(self.len().saturating_sub(before))
    }

    /// Returns how many of the names were there.
    pub fn remove_all(&mut self, keys: &mut View<'a, 'log>, names: &[&[u8]]) -> Outcome<u64> {
        if let (&[name], false) = (names, keys.is_recovering()) {
            return Ok(self.remove(keys, name)?.is_some().into());
        }
        self.note(keys, names.iter().copied(), Touch::Ended);
        let before = self.len();
        if self.size().is_cheaper_to_rebuild(names.len()) {
            keys.charge(names.len() * 2 * BUILD_WORK)?;
            let mut kept = self.all(keys)?;
            keys.charge(
                kept.len() * BUILD_WORK + 16 * names.iter().map(|it| it.len()).sum::<usize>(),
            )?;
            let mut doomed = NameIndex::new(keys, names.len());
            names.iter().for_each(|name| _ = doomed.insert(name));
            kept.retain(|item| doomed.position(item.name).is_none());
            if kept.len() as u64 != before {
                keys.removing(|keys| self.rebuild(keys, kept))?;
            }
        } else if self.is_batch(names.len() as u64) {
            let mut items = names.iter().copied().map(Item::named).collect::<Vec<_>>();
            keys.charge(names::remove_duplicates_work(&items))?;
            names::remove_duplicates(&mut items);
            keys.removing(|keys| self.change_all(keys, items, false))?;
        } else {
            self.prefetch(keys, names.iter().copied())?;
            for name in names {
                keys.removing(|keys| self.put_or_remove(keys, name, None))?;
            }
        }
        Ok(before.saturating_sub(self.len()))
    }

    /// Puts items before the one with this rank, or at the end. It is for a type whose items are
    /// not found by name, and the caller must keep them in order.
    pub fn insert_at(&mut self, keys: &mut View<'a, 'log>, rank: u64, items: &[Item]) -> Outcome {
        match self.push(keys, rank, items)? {
            true => Ok(()),
            false => self.splice(keys, rank, 0, items).map(drop),
        }
    }

    /// As [`Self::insert_at`], in place of the item with this rank.
    pub fn replace_at(&mut self, keys: &mut View<'a, 'log>, rank: u64, item: Item) -> Outcome {
        self.splice(keys, rank, 1, &[item]).map(drop)
    }

    /// Removes the items with these ranks.
    pub fn remove_range(&mut self, keys: &mut View<'a, 'log>, ranks: Range<u64>) -> Outcome {
        let len = self.len();
        let mut ranks = ranks.start..ranks.end.min(len);
        if ranks.is_empty() {
            return Ok(());
        }
        let removed = ranks.end - ranks.start;
        keys.removing(|keys| {
            if self.size().is_cheaper_to_keep(len - removed) {
                if self.of.has_fields() && removed <= LISTED_MAX {
                    let doomed = self.range(keys, ranks.clone())?;
                    self.note(keys, doomed.iter().map(|it| it.name), Touch::Ended);
                } else {
                    self.note(keys, [&[][..]], Touch::Many);
                }
                let mut kept = self.range(keys, 0..ranks.start)?;
                kept.append(&mut self.range(keys, ranks.end..len)?);
                return self.rebuild(keys, kept);
            }
            if self.of.trees().len() > 1 && self.is_batch(removed) {
                let doomed = self.range(keys, ranks)?;
                self.note(keys, doomed.iter().map(|it| it.name), Touch::Ended);
                return self.change_all(keys, doomed, false);
            }
            let mut doomed = Vec::new();
            keys.prefetching(|keys| self.range(keys, ranks.clone()).map(|it| doomed = it))?;
            if self.of.trees().len() > 1 {
                self.prefetch(keys, doomed.iter().map(|item| item.name))?;
            }
            if self.trim(keys, &ranks)? {
                return Ok(());
            }
            while !ranks.is_empty() {
                match self.splice(keys, ranks.start, ranks.end - ranks.start, &[])? {
                    // Only a tree that has lost a page has fewer items than it counts.
                    0 => break,
                    count => ranks.end -= count,
                }
            }
            Ok(())
        })
    }

    /// Whether removing all but so many neighbouring items costs no more than building those anew.
    pub fn is_cheap_to_keep(&self, kept: u64) -> bool {
        self.size().is_cheaper_to_keep(kept)
    }

    /// Removes the items with other ranks than these.
    pub fn keep_range(&mut self, keys: &mut View<'a, 'log>, ranks: Range<u64>) -> Outcome {
        if self.exists && self.size().is_cheaper_to_keep(ranks.end - ranks.start) {
            self.note(keys, [&[][..]], Touch::Many);
            let kept = self.range(keys, ranks)?;
            return keys.removing(|keys| self.rebuild(keys, kept));
        }
        self.remove_range(keys, ranks.end..u64::MAX)?;
        self.remove_range(keys, 0..ranks.start)
    }

    /// Removes the items with these ranks, which are all different.
    pub fn remove_each(&mut self, keys: &mut View<'a, 'log>, mut ranks: Vec<u64>) -> Outcome {
        ranks.sort_unstable();
        if self.size().is_cheaper_to_rebuild(ranks.len()) {
            self.note(keys, [&[][..]], Touch::Many);
            let (mut kept, mut rank) = (self.all(keys)?, 0..);
            kept.retain(|_| {
                rank.next()
                    .is_some_and(|it| ranks.binary_search(&it).is_err())
            });
            return keys.removing(|keys| self.rebuild(keys, kept));
        }
        let mut runs = ranks.chunk_by(|a, b| a + 1 == *b).rev();
        runs.try_for_each(|run| self.remove_range(keys, run[0]..run[0] + run.len() as u64))
    }

    /// Makes these its only items. Of several with one name, the last one's value counts. Old pages
    /// are left to the sweeper.
    pub fn replace_all(&mut self, keys: &mut View<'a, 'log>, mut items: Vec<Item>) -> Outcome {
        if self.of.trees().iter().any(|tree| tree.order == Order::Hash) {
            keys.charge(names::remove_duplicates_work(&items))?;
            names::remove_duplicates(&mut items);
        }
        self.rebuild(keys, items)
    }

    /// Stores a copy under another key, with the same expiry.
    pub fn copy_to(&self, keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome {
        let mut copy = Collection { key, ..*self };
        if self.of == Type::GroupedStream {
            copy.metadata = keys.keep(&crate::stream::groups::with_news(keys, self.metadata));
        }
        // Only one that is built from its items gets the sum that the original lacks.
        if matches!(self.shape, Shape::Paged(paged) if paged.pages.sum.is_none())
            || !self.is_paged()
        {
            let items = self.all(keys)?;
            return copy.rebuild(keys, items);
        }
        if let Shape::Paged(paged) = &mut copy.shape {
            keys.check_record_size(paged.item_bytes as usize * self.of.trees().len())?;
            keys.expect_writes(self.of.pages_for(paged.item_bytes, paged.items) as usize * 3 / 2)?;
            let source = paged.pages;
            paged.pages = Pages {
                next: source.next,
                sum: source.sum,
                ..Pages::create(keys, key)
            };
            let of_deadlines = (self.deadlines.count() > 0).then_some(&deadlines::TREE);
            keys.gather(self.of.trees().iter().chain(of_deadlines), |keys, tree| {
                source.copy_to(keys, &mut paged.pages, tree.root, u8::MAX)
            })?;
        }
        copy.store(keys);
        Ok(())
    }

    /// To be called when the key's entry is moved to another key.
    pub fn note_renamed(&self, keys: &mut View<'a, 'log>, new_key: &[u8]) {
        if let Shape::Paged(paged) = self.shape {
            paged.pages.anchor_to(keys, new_key);
        }
    }

    pub(crate) fn set_metadata(&mut self, keys: &mut View<'a, 'log>, metadata: &[u8]) {
        self.plan_metadata(keys.keep(metadata));
        self.store(keys);
    }

    /// The next change stores it.
    pub(crate) fn plan_metadata(&mut self, metadata: &'log [u8]) {
        assert_eq!(metadata.len(), self.metadata.len());
        self.metadata = metadata;
    }

    /// Changes it to a type whose trees have the same order, and so keeps its pages.
    pub(crate) fn set_type(
        &mut self,
        keys: &mut View<'a, 'log>,
        of: Type,
        metadata: &[u8],
    ) -> Outcome {
        self.settle(keys)?;
        (self.of, self.metadata) = (of, of.blank_metadata());
        self.set_metadata(keys, metadata);
        Ok(())
    }

    /// As [`Self::replace_all`], for items whose names all differ.
    fn rebuild(&mut self, keys: &mut View<'a, 'log>, mut items: Vec<Item>) -> Outcome {
        let bytes: usize = items.iter().map(|item| item.encoded_bytes()).sum();
        keys.check_record_size(bytes * self.of.trees().len())?;
        keys.charge(self.of.trees().len() * (items.len() * BUILD_WORK + 6 * bytes))?;
        if self.of.ranked().order == Order::Value {
            keys.charge(items.len() * BUILD_WORK + 4 * bytes)?;
            items.sort_unstable_by_key(|&item| Order::Value.key(item));
        } else if self.of == Type::GroupedStream {
            // They come in a few sorted runs, which this sort only merges.
            keys.charge(items.len() * BUILD_WORK + 4 * bytes)?;
            items.sort_by_key(|item| item.name);
        }
        if self.needs_pages(keys, bytes, items.len() > 1) {
            return self.set_paged(keys, &items, bytes);
        }
        let items = keys.keep(&Item::encode_all(items));
        self.set_whole(keys, items)
    }

    /// Whether so many changes are made in one pass through each tree.
    fn is_batch(&self, changes: u64) -> bool {
        self.is_paged() && changes >= BATCH_MIN
    }

    /// Puts or removes items whose names all differ, in a paged collection.
    fn change_all(&mut self, keys: &mut View<'a, 'log>, items: Vec<Item>, is_put: bool) -> Outcome {
        let (of, Shape::Paged(paged)) = (self.of, &mut self.shape) else {
            unreachable!("a small collection takes no batch")
        };
        let mut changes = Vec::with_capacity(items.len());
        for item in items {
            keys.check_value_size(usize::from(is_put) * item.encoded_bytes())?;
            keys.charge(of.trees().len() * (2 * BUILD_WORK + 6 * item.encoded_bytes()))?;
            changes.push(Change::new(of.by_name().order, item, is_put));
        }
        let (mut of_ranks, mut is_touched) = (Vec::new(), is_put && of.is_touched_by_any_put());
        let mut only_leaf =
            of.by_name()
                .change_all(keys, &mut paged.pages, changes, &mut |change, old| {
                    if old == change.item() {
                        return;
                    }
                    is_touched = true;
                    for (item, gain) in [(old, -1), (change.item(), 1)] {
                        let Some(item) = item else { continue };
                        let bytes = gain * item.encoded_bytes() as i64;
                        paged.items = paged.items.saturating_add_signed(gain);
                        paged.item_bytes = paged.item_bytes.saturating_add_signed(bytes);
                        if of.trees().len() > 1 {
                            of_ranks.push(Change::new(Order::Value, item, gain > 0));
                        }
                    }
                })?;
        if of.trees().len() > 1 {
            only_leaf =
                (of.ranked()).change_all(keys, &mut paged.pages, of_ranks, &mut |_, _| {})?;
        }
        match is_touched {
            true => self.finish_change(keys, only_leaf),
            false => Ok(()),
        }
    }

    /// Returns the value that the name had.
    fn put_or_remove(
        &mut self,
        keys: &mut View<'a, 'log>,
        name: &[u8],
        value: Option<&[u8]>,
    ) -> Outcome<Option<&'log [u8]>> {
        let (ranked, by_name) = (self.of.ranked(), self.of.by_name());
        assert!(
            self.ends.are_settled(),
            "only types without ends are changed by name"
        );
        let new = value.map(|value| Item { name, value });
        keys.check_value_size(new.map_or(0, Item::encoded_bytes))?;
        keys.charge(EDIT_WORK + HASH_BYTE_WORK * name.len())?;
        let encoded = Item::encode_in(new.as_slice(), keys.arena());
        let target = match &mut self.shape {
            Shape::Whole(_) => Target::Rank(0),
            Shape::Paged(paged) => {
                let key = by_name.order.key(Item::named(name));
                if let Some(old) = replace_by_hint(keys, (by_name, paged), (key, name), encoded)? {
                    return self.rank_anew(keys, Some(old), new.zip(Some(encoded)));
                }
                Target::Key(key)
            }
        };
        let path = self.path(keys, by_name, target)?;
        let (place, old) = names::place_of(path.leaf.items, name, by_name.order);
        if old == new && (old.is_none() || !self.of.is_touched_by_any_put()) {
            return Ok(old.map(|it| it.value));
        }
        let edit = Edit {
            place,
            new: encoded,
            gain: i64::from(new.is_some()) - i64::from(old.is_some()),
        };
        if ranked.root == by_name.root {
            let only_leaf = self.edit(keys, ranked, path, edit)?;
            return self
                .finish_change(keys, only_leaf)
                .map(|()| old.map(|it| it.value));
        }
        if self.is_paged() {
            self.edit(keys, by_name, path, edit)?;
        }
        self.rank_anew(keys, old, new.zip(Some(encoded)))
    }

    /// Follows a change to the tree of names, and ends it. Returns the old value.
    fn rank_anew(
        &mut self,
        keys: &mut View<'a, 'log>,
        old: Option<Item<'log>>,
        new: Option<(Item, &[u8])>,
    ) -> Outcome<Option<&'log [u8]>> {
        let (tree, mut only_leaf) = (self.of.ranked(), None);
        let is_skipped = new.is_some() && Mutant::OldScoreStaysRanked.is_on();
        let edits = [old.filter(|_| !is_skipped).map(|it| (it, &[][..])), new];
        for (item, encoded) in edits
            .into_iter()
            .flatten()
            .filter(|_| tree.order != Order::Hash)
        {
            let key = tree.order.key(item);
            let path = self.path(keys, tree, Target::Key(key))?;
            let edit = Edit::at_key(tree.order, path.leaf.items, key, encoded);
            only_leaf = self.edit(keys, tree, path, edit)?;
        }
        (self.finish_change(keys, only_leaf)).map(|()| old.map(|it| it.value))
    }

    /// Changes one tree. Returns its items if they are now in one leaf. The caller must call
    /// [`Self::finish_change`] after its last edit.
    fn edit(
        &mut self,
        keys: &mut View<'a, 'log>,
        tree: Tree,
        path: Path<'log>,
        edit: Edit,
    ) -> Outcome<Option<&'log [u8]>> {
        match &mut self.shape {
            Shape::Whole(items) => {
                *items = &edit.apply(keys, items)[1..];
                Ok(Some(items))
            }
            Shape::Paged(paged) => {
                if tree.root == self.of.ranked().root {
                    paged.items = paged.items.saturating_add_signed(edit.gain);
                    paged.item_bytes = (paged.item_bytes + edit.new.len() as u64)
                        .saturating_sub(edit.place.len() as u64);
                }
                tree.edit(keys, &mut paged.pages, path, edit)
            }
        }
    }

    /// Ends a change: gives the collection the shape that suits its size, and writes its key.
    fn finish_change(
        &mut self,
        keys: &mut View<'a, 'log>,
        only_leaf: Option<&'log [u8]>,
    ) -> Outcome {
        match only_leaf {
            Some(items)
                if !self.is_paged()
                    || items.len() <= whole_bytes_max(keys.value_bytes_max()) / 2 =>
            {
                self.set_whole(keys, items)
            }
            _ => {
                self.store(keys);
                Ok(())
            }
        }
    }

    /// Makes these its items, and moves them into new pages if they are too many for one value.
    fn set_whole(&mut self, keys: &mut View<'a, 'log>, items: &'log [u8]) -> Outcome {
        if self.needs_pages(keys, items.len(), Item::walk(items).nth(1).is_some()) {
            return self.set_paged(keys, &Vec::from_iter(Item::decode_all(items)), items.len());
        }
        self.deadlines.relocate(keys, self.pages(), None)?;
        (self.shape, self.ends) = (Shape::Whole(items), Ends::default());
        self.store(keys);
        Ok(())
    }

    /// Pages would gain nothing for a single item, unless it leaves no room for the metadata.
    fn needs_pages(&self, keys: &View, item_bytes: usize, are_several: bool) -> bool {
        let header_bytes = match self.deadlines.count() {
            0 => self.metadata.len(),
            _ => item_bytes + deadlines::EXTRA_BYTES_MAX + self.deadlines.second_lane_bytes(),
        };
        item_bytes > whole_bytes_max(keys.value_bytes_max())
            && (are_several || item_bytes + header_bytes >= keys.value_bytes_max())
    }

    fn set_paged(
        &mut self,
        keys: &mut View<'a, 'log>,
        items: &[Item],
        item_bytes: usize,
    ) -> Outcome {
        Mark::CollectionCutIntoPages.hit();
        keys.expect_writes(
            self.of.pages_for(item_bytes as u64, items.len() as u64) as usize * 9 / 8,
        )?;
        let mut pages = Pages::create(keys, self.key);
        for tree in self.of.trees() {
            tree.build(keys, &mut pages, items)?;
            keys.charge(0)?;
        }
        (self.deadlines).relocate(keys, self.pages(), Some(&mut pages))?;
        self.ends = Ends::default();
        self.shape = Shape::Paged(Paged {
            pages,
            items: items.len() as u64,
            item_bytes: item_bytes as u64,
        });
        self.store(keys);
        Ok(())
    }

    fn store(&mut self, keys: &mut View<'a, 'log>) {
        self.exists = !self.is_empty() || !self.metadata.is_empty();
        if !self.exists {
            (self.expires_at_ms, self.deadlines) = (None, Deadlines::NONE);
            return keys.delete(self.key);
        }
        let Value { kind, bytes, .. } = self.encode(keys);
        keys.put(self.key, kind, self.expires_at_ms, bytes);
    }

    #[inline]
    fn encode(&self, keys: &mut View<'a, 'log>) -> Value<'a> {
        let header = Header {
            of: self.of,
            metadata: self.metadata,
            deadlines: self.deadlines,
            ends: self.ends,
            shape: self.shape,
        };
        let (kind, bytes) = header.encode(|parts| keys.join(parts));
        Value {
            kind,
            expires_at_ms: self.expires_at_ms,
            bytes,
        }
    }

    fn size(&self) -> Size {
        Size {
            of: self.of,
            items: self.len(),
            item_bytes: self.item_bytes(),
        }
    }
}

/// Several items that take more than this are stored in pages.
pub fn whole_bytes_max(value_bytes_max: usize) -> usize {
    WHOLE_BYTES_MAX.min(value_bytes_max / 8)
}
