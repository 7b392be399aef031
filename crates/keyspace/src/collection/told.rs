//! The ways to change a collection. Each tells the feed what it does, whichever way that is then done.

use super::{Collection, names};
use crate::changes::{Teller, are_wanted, teller, text, told, untold};
use crate::item::Item;
use crate::order::Order;
use crate::outcome::Outcome;
use crate::view::View;
use std::ops::Range;

impl<'a: 'log, 'log> Collection<'a, 'log> {
    /// Adds a named item, or replaces the one of that name. Returns whether the name is new.
    pub fn put(&mut self, keys: &mut View<'a, 'log>, item: Item) -> Outcome<bool> {
        let (key, of) = (self.key, self.of);
        let put = |keys: &mut _| self.put_or_remove(keys, item.name, Some(item.value));
        Ok(told(keys, key, |it| it.put(of, &[item]), put)?.is_none())
    }

    /// Returns the value that the item had.
    pub fn remove(
        &mut self,
        keys: &mut View<'a, 'log>,
        name: &[u8],
    ) -> Outcome<Option<&'log [u8]>> {
        let (key, of) = (self.key, self.of);
        let remove = |keys: &mut _| self.put_or_remove(keys, name, None);
        keys.removing(|keys| told(keys, key, |it| it.removed(of, &[name]), remove))
    }

    /// As [`Self::put`] for each in turn. Returns how many names were new.
    pub fn put_all(&mut self, keys: &mut View<'a, 'log>, items: &[Item]) -> Outcome<u64> {
        let (key, of) = (self.key, self.of);
        let tell = |it: &mut Teller| it.put(of, items);
        told(keys, key, tell, |keys| self.put_each(keys, items))
    }

    /// Returns how many of the names were there.
    pub fn remove_all(&mut self, keys: &mut View<'a, 'log>, names: &[&[u8]]) -> Outcome<u64> {
        let (key, of) = (self.key, self.of);
        let tell = |it: &mut Teller| it.removed(of, names);
        told(keys, key, tell, |keys| self.remove_names(keys, names))
    }

    /// Puts items before the one with this rank, or at the end. It is for a type whose items are
    /// not found by name, and the caller must keep them in order.
    pub fn insert_at(&mut self, keys: &mut View<'a, 'log>, rank: u64, items: &[Item]) -> Outcome {
        let old = self.clone();
        let tell = |it: &mut Teller| it.inserted(old.of, (rank, old.len()), items);
        told(keys, old.key, tell, |it| self.splice(it, rank, 0, items)).map(drop)
    }

    /// As [`Self::insert_at`], in place of the item with this rank.
    pub fn replace_at(&mut self, keys: &mut View<'a, 'log>, rank: u64, item: Item) -> Outcome {
        let tell = |it: &mut Teller| it.say("LSET", &[&text(rank), item.name]);
        told(keys, self.key, tell, |it| self.splice(it, rank, 1, &[item])).map(drop)
    }

    /// Removes the items with these ranks.
    pub fn remove_range(&mut self, keys: &mut View<'a, 'log>, ranks: Range<u64>) -> Outcome {
        let (key, of, len) = (self.key, self.of, self.len());
        let (start, end) = (ranks.start, ranks.end.min(len));
        if start >= end {
            return Ok(());
        }
        let tell = |it: &mut Teller| it.cut(of, start..end, len);
        told(keys, key, tell, |it| self.remove_ranks(it, start..end, len))
    }

    /// Removes the items with other ranks than these.
    pub fn keep_range(&mut self, keys: &mut View<'a, 'log>, ranks: Range<u64>) -> Outcome {
        let (key, of) = (self.key, self.of);
        let tell = |it: &mut Teller| it.kept(of, ranks.clone());
        told(keys, key, tell, |keys| self.keep_ranks(keys, ranks.clone()))
    }

    /// Makes these its only items. Of several with one name, the last one's value counts. Old pages
    /// are left to the sweeper.
    pub fn replace_all(&mut self, keys: &mut View<'a, 'log>, mut items: Vec<Item>) -> Outcome {
        if self.of.trees().iter().any(|tree| tree.order == Order::Hash) {
            keys.charge(names::remove_duplicates_work(&items))?;
            names::remove_duplicates(&mut items);
        }
        if are_wanted(keys) {
            teller(keys, self.key).replaced(self.of, &items, self.expires_at_ms);
        }
        untold(keys, |keys| self.rebuild(keys, items))
    }
}
