//! Finding items by name, and removing duplicate names.

use super::cost::{BUILD_WORK, HASH_BYTE_WORK};
use super::header::Paged;
use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::outcome::Outcome;
use crate::pages::{Page, Pages};
use crate::tree::{Edit, Tree};
use crate::view::View;
use hashbrown::HashTable;
use siphasher::sip::SipHasher13;
use std::ops::Range;

/// Numbers names in the order in which they first come.
pub struct NameIndex<'n> {
    positions: HashTable<(&'n [u8], usize)>,
    hasher: SipHasher13,
}

impl<'n> NameIndex<'n> {
    /// Clients cannot know its hashes, and so cannot choose names that collide.
    pub fn new(keys: &View, capacity: usize) -> Self {
        NameIndex::with_seed(keys.fresh_number(), capacity)
    }

    pub(crate) fn with_seed(seed: u64, capacity: usize) -> Self {
        NameIndex {
            positions: HashTable::with_capacity(capacity),
            hasher: SipHasher13::new_with_keys(seed, 0),
        }
    }

    /// Adds the name if it is new, and returns its position.
    #[inline]
    pub fn insert(&mut self, name: &'n [u8]) -> usize {
        let (hasher, next) = (self.hasher, self.positions.len());
        let entry =
            (self.positions).entry(hasher.hash(name), |it| it.0 == name, |it| hasher.hash(it.0));
        entry.or_insert((name, next)).get().1
    }

    /// None unless the name has been inserted.
    #[inline]
    pub fn position(&self, name: &[u8]) -> Option<usize> {
        let found = self
            .positions
            .find(self.hasher.hash(name), |it| it.0 == name);
        found.map(|it| it.1)
    }
}

/// The item with this name among the encoded `items`, and where it lies.
#[inline]
pub fn find<'v>(items: &'v [u8], name: &[u8]) -> Option<(Range<usize>, Item<'v>)> {
    // Names often begin alike, and comparing their last bytes first saves a call.
    let is_alike = |other: &[u8]| other.len() == name.len() && other.last() == name.last();
    for (place, item) in Item::walk(items) {
        if is_alike(item.name) && item.name == name {
            return Some((place, item));
        }
    }
    None
}

/// The same, or else the empty place where a tree with this order of names would have it.
#[inline]
pub fn place_of<'v>(
    items: &'v [u8],
    name: &[u8],
    order: Order,
) -> (Range<usize>, Option<Item<'v>>) {
    let found = match order {
        Order::Name => Item::walk(items).find(|(_, item)| item.name >= name),
        _ => find(items, name),
    };
    match found {
        Some((next, item)) if order == Order::Name && item.name != name => {
            (next.start..next.start, None)
        }
        Some((place, item)) => (place, Some(item)),
        None => (items.len()..items.len(), None),
    }
}

/// The number and the items of the leaf in which the name with this key probably is. A page is deleted
/// in the record that takes it out of its tree, so any leaf that has the name is the right one.
#[inline]
pub fn hinted_leaf<'log>(
    keys: &mut View<'_, 'log>,
    pages: Pages,
    key: SortKey,
) -> Outcome<Option<(u64, &'log [u8])>> {
    if let Some(number) = keys.hinted_page(pages.id, key.head)
        && let Page::Leaf(items) = pages.read(keys, number, false)?
    {
        keys.count_items(items);
        return Ok(Some((number, items)));
    }
    Ok(None)
}

/// Replaces a name's item by another, which is encoded in `new`, if that needs no descent. Returns the old one.
pub fn replace_by_hint<'log>(
    keys: &mut View<'_, 'log>,
    (tree, paged): (Tree, &mut Paged),
    (key, name): (SortKey, &[u8]),
    new: &[u8],
) -> Outcome<Option<Item<'log>>> {
    if !new.is_empty()
        && let Some(leaf @ (_, items)) = hinted_leaf(keys, paged.pages, key)?
        && let Some((place, old)) = find(items, name).filter(|it| items[it.0.clone()] != *new)
        && tree.edit_in_place(
            keys,
            &mut paged.pages,
            leaf,
            &Edit {
                place,
                new,
                gain: 0,
            },
        )
    {
        if tree.root == 0 {
            paged.item_bytes =
                (paged.item_bytes + new.len() as u64).saturating_sub(old.encoded_bytes() as u64);
        }
        return Ok(Some(old));
    }
    Ok(None)
}

/// What [`remove_duplicates`] costs for these items.
pub fn remove_duplicates_work(items: &[Item]) -> usize {
    let work = |item: &Item| BUILD_WORK + HASH_BYTE_WORK * item.name.len();
    items.iter().map(work).sum()
}

/// Leaves one item of each name, in the first one's place and with the last one's value.
pub fn remove_duplicates(items: &mut Vec<Item>) {
    let hash = |(index, &item)| (Order::Hash.key(item).head, index);
    let mut sorted: Vec<(u64, usize)> = items.iter().enumerate().map(hash).collect();
    sorted.sort_unstable();
    let mut is_repeat = vec![false; items.len()];
    // The hash's key is known, so a client can find a few names that collide, and repeat them.
    let mut firsts: Vec<usize> = Vec::new();
    for alike in sorted.chunk_by(|a, b| a.0 == b.0) {
        firsts.clear();
        for &(_, later) in alike {
            match firsts
                .iter()
                .find(|&&it| items[it].name == items[later].name)
            {
                Some(&first) => (items[first].value, is_repeat[later]) = (items[later].value, true),
                None => firsts.push(later),
            }
        }
    }
    let mut is_repeat = is_repeat.into_iter();
    items.retain(|_| is_repeat.next() == Some(false));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_name_keeps_its_first_place_and_its_last_value() {
        let item = |pair: &'static [u8; 2]| Item {
            name: &pair[..1],
            value: &pair[1..],
        };
        let mut items = [b"b1", b"a2", b"b3", b"c4", b"b5"].map(item).to_vec();
        remove_duplicates(&mut items);
        assert_eq!(items, [b"b5", b"a2", b"c4"].map(item));
        let encoded = Item::encode_all(items);
        assert_eq!(find(&encoded, b"a"), Some((4..8, item(b"a2"))));
        assert_eq!(find(&encoded, b"d"), None);
    }
}
