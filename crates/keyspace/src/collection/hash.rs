//! Hashes, whose fields may expire.
//!
//! A field's expiry is a write, as a key's is (rule: only-saved-is-shown). Whoever finds that deadlines
//! have passed records that in the hash's header, which takes one descent however many they are. Those
//! fields have then *expired* under any clock, and are *reclaimed* a few at a time.

use super::cost::BUILD_WORK;
use super::deadlines::{EXTRA_BYTES_MAX, Retiming};
use super::header::Shape;
use super::{Collection, NameIndex, Type, names};
use crate::item::Item;
use crate::outcome::{CORRUPT, Outcome};
use crate::view::touches::{Touch, unnoted};
use crate::view::{Value, View};
use scatterback_probes::Mutant;

/// The request that finds no more fields expired than this also reclaims them.
const RECLAIMED_AT_ONCE_MAX: u64 = 8;
const RECLAIMED_PER_SWEEP_MAX: u64 = 128;
/// About the most that reclaiming a short field appends.
const RECLAIMING_BYTES: usize = 2048;

/// A [`Collection`] of fields. Its own methods never show a field that has expired.
pub struct Hash<'a, 'log> {
    /// Of its methods, only `get` and `scan` pass over expired fields.
    pub items: Collection<'a, 'log>,
}

/// What becomes of the deadline of a field that is given a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    /// It stays as it is.
    Kept,
    /// The field has none.
    Endless,
    /// A [deadline](scatterback_protocol::steady::deadline). One that has passed deletes the field.
    Until(u64),
}

impl<'a: 'log, 'log> Hash<'a, 'log> {
    /// A missing key is an empty hash, and a key of another type is an error.
    #[inline]
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Self> {
        Collection::open(keys, key, Type::Hash).map(|items| Hash { items })
    }

    /// The number of fields.
    #[expect(clippy::len_without_is_empty, reason = "no command asks that")]
    pub fn len(&self) -> u64 {
        self.items
            .len()
            .saturating_sub(self.items.deadlines.expired())
    }

    /// Every field.
    pub fn all(&self, keys: &mut View<'a, 'log>) -> Outcome<Vec<Item<'log>>> {
        if self.items.deadlines.expired() == 0 {
            return self.items.all(keys);
        }
        Ok(self
            .all_with_deadlines(keys)?
            .iter()
            .map(|it| it.0)
            .collect())
    }

    /// When a field that exists will expire.
    pub fn deadline(&self, keys: &mut View, name: &[u8]) -> Outcome<Option<u64>> {
        self.items.deadlines.of(keys, self.items.pages(), name)
    }

    /// Gives fields their values, and returns how many were new.
    #[inline]
    pub fn put_all(
        &mut self,
        keys: &mut View<'a, 'log>,
        fields: &[Item],
        lifetime: Lifetime,
    ) -> Outcome<u64> {
        let new = match lifetime {
            Lifetime::Until(at_ms) => Some(at_ms),
            _ if self.items.deadlines.count() == 0 => return self.items.put_all(keys, fields),
            Lifetime::Kept if self.items.deadlines.expired() == 0 => {
                return self.items.put_all(keys, fields);
            }
            _ => None,
        };
        let names = Vec::from_iter(fields.iter().map(|it| it.name));
        if keys.is_past(new) {
            return self.set_deadlines(keys, &names, new).map(|()| 0);
        }
        self.prepare_for(keys, &names, new)?;
        let mut changes = self.retimings(keys, &names, new)?;
        let is_revived = |it: &Retiming| self.items.deadlines.has_passed(it.old);
        let revived = changes.iter().filter(|it| is_revived(it)).count() as u64;
        changes.retain(|it| lifetime != Lifetime::Kept || is_revived(it));
        let added = self.items.put_all(keys, fields)?;
        self.retime(keys, &changes).map(|()| added + revived)
    }

    /// Gives fields that exist this deadline, or none. One that has passed deletes them.
    pub fn set_deadlines(
        &mut self,
        keys: &mut View<'a, 'log>,
        names: &[&[u8]],
        new: Option<u64>,
    ) -> Outcome {
        if keys.is_past(new) {
            keys.count_expired_fields(names.len() as u64);
            return self.remove_all(keys, names).map(drop);
        }
        self.items.note(keys, names.iter().copied(), Touch::Ended);
        self.prepare_for(keys, names, new)?;
        let changes = self.retimings(keys, names, new)?;
        match new {
            // Even the deadline that a field has already is a write, as a watch must see.
            Some(_) if !names.is_empty() => self.store_deadlines(keys, &changes),
            _ => keys.removing(|keys| self.retime(keys, &changes)),
        }
    }

    /// Returns how many of the fields were there.
    pub fn remove_all(&mut self, keys: &mut View<'a, 'log>, names: &[&[u8]]) -> Outcome<u64> {
        let expired = self.items.deadlines.expired();
        if self.items.deadlines.count() > 0 {
            self.set_deadlines(keys, names, None)?;
        }
        let unseen = expired - self.items.deadlines.expired();
        let removed = self.items.remove_all(keys, names)?;
        if self.items.deadlines.expired() > 0 && self.len() == 0 {
            keys.delete(self.items.key);
            self.items = Collection::blank(self.items.key, Type::Hash, None);
        }
        Ok(removed.saturating_sub(unseen))
    }

    /// Deletes up to so many of the fields that have expired.
    pub fn reclaim(&mut self, keys: &mut View<'a, 'log>, most: u64) -> Outcome {
        let (deadlines, pages) = (self.items.deadlines, self.items.pages());
        let expired = deadlines.first_expired(keys, pages, most)?;
        if expired.is_empty() {
            return Ok(());
        }
        let end = |&(name, at_ms)| Retiming {
            name,
            old: Some(at_ms),
            new: None,
        };
        keys.removing(|keys| {
            self.retime(keys, &Vec::from_iter(expired.iter().map(end)))?;
            let names = Vec::from_iter(expired.iter().map(|it| it.0));
            unnoted(keys, |keys| self.items.remove_all(keys, &names).map(drop))
        })
    }

    /// Takes one step in deleting the expired fields of the hash at this key. If it `is_wary`, that
    /// is only one field.
    pub fn sweep(keys: &mut View<'a, 'log>, key: &'a [u8], is_wary: bool) -> Outcome {
        let most = fitting(keys, RECLAIMED_PER_SWEEP_MAX * u64::from(!is_wary));
        Hash::open(keys, key)?.reclaim(keys, most.max(1))
    }

    /// Records which fields have expired by now. Returns the key's new value, and the steady time at which
    /// the last of them did, unless there are none.
    pub(crate) fn expire(
        keys: &mut View<'a, 'log>,
        key: &'a [u8],
        value: Value<'log>,
    ) -> Outcome<Option<(Value<'log>, u64)>> {
        let mut items = Collection::decode(key, Type::Hash, value).ok_or(CORRUPT)?;
        let (before, pages) = (items.deadlines, items.pages());
        let is_due = before.lanes.iter().any(|it| keys.is_past(Some(it.next_ms)));
        let end_ms = is_due
            .then(|| items.deadlines.pass(keys, pages))
            .transpose()?;
        let (after, mut hash) = (items.deadlines, Hash { items });
        (after.lanes.iter()).for_each(|it| keys.rely_on(Some(it.next_ms)));
        let Some(end_ms) = end_ms else {
            return Ok(None);
        };
        keys.count_expired_fields(after.expired().saturating_sub(before.expired()));
        if !Mutant::ExpiryWithoutWrite.is_on() {
            keys.removing(|keys| hash.items.store(keys));
            if pages.is_none() || after.expired() <= fitting(keys, RECLAIMED_AT_ONCE_MAX) {
                hash.reclaim(keys, u64::MAX)?;
            }
        }
        Ok(Some((hash.items.encode(keys), end_ms)))
    }

    /// How many fields of the hash with this value have a deadline, and are not counted as expired.
    pub(crate) fn unexpired_deadlines(value: Value) -> u64 {
        let hash = Collection::decode(&[], Type::Hash, value);
        hash.map_or(0, |it| {
            it.deadlines.count().saturating_sub(it.deadlines.expired())
        })
    }

    pub(crate) fn all_with_deadlines(
        &self,
        keys: &mut View<'a, 'log>,
    ) -> Outcome<Vec<(Item<'log>, Option<u64>)>> {
        let deadlines = (self.items.deadlines).range(keys, self.items.pages(), 0..u64::MAX)?;
        let fields = self.items.all(keys)?;
        keys.charge(deadlines.len().min(2) * names::remove_duplicates_work(&fields))?;
        Ok(self.join(keys.fresh_number(), fields, deadlines))
    }

    /// Pairs the stored fields with the stored deadlines, and leaves out those that have expired.
    pub(crate) fn join<'v>(
        &self,
        seed: u64,
        fields: impl IntoIterator<Item = Item<'v>>,
        mut deadlines: Vec<(&'v [u8], u64)>,
    ) -> Vec<(Item<'v>, Option<u64>)> {
        if deadlines.is_empty() {
            return fields.into_iter().map(|it| (it, None)).collect();
        }
        let (mut index, mut positions) = (NameIndex::with_seed(seed, deadlines.len()), 0..);
        deadlines.retain(|it| index.insert(it.0) == positions.start && positions.next().is_some());
        let pair = |field: Item<'v>| (field, index.position(field.name).map(|at| deadlines[at].1));
        let pairs = fields.into_iter().map(pair);
        Vec::from_iter(pairs.filter(|it| !self.items.deadlines.has_passed(it.1)))
    }

    /// Fills a blank hash. Of several fields with one name, the last counts.
    pub(crate) fn fill(
        &mut self,
        keys: &mut View<'a, 'log>,
        fields: &[(Item, Option<u64>)],
    ) -> Outcome {
        keys.charge(
            fields
                .iter()
                .map(|it| BUILD_WORK + 2 * it.0.name.len())
                .sum(),
        )?;
        let (mut index, mut kept) = (NameIndex::new(keys, fields.len()), Vec::new());
        for &field in fields {
            match kept.get_mut(index.insert(field.0.name)) {
                Some(earlier) => *earlier = field,
                None => kept.push(field),
            }
        }
        kept.retain(|it| !keys.is_past(it.1));
        self.items
            .rebuild(keys, kept.iter().map(|it| it.0).collect())?;
        let mut changes = Vec::new();
        for (Item { name, .. }, new) in kept.into_iter().filter(|it| it.1.is_some()) {
            self.prepare_for(keys, &[name], new)?;
            let old = None;
            changes.push(Retiming { name, old, new });
        }
        self.retime(keys, &changes)
    }

    /// Comes before these fields get a deadline that has not passed.
    fn prepare_for(
        &mut self,
        keys: &mut View<'a, 'log>,
        names: &[&[u8]],
        new: Option<u64>,
    ) -> Outcome {
        let Some(longest) = new.and(names.iter().map(|it| it.len()).max()) else {
            return Ok(());
        };
        keys.check_value_size(longest + EXTRA_BYTES_MAX)?;
        keys.rely_on(new);
        match self.items.deadlines.has_passed(new) {
            // The clock has gone back, and the fields would be taken for expired.
            true => self.reclaim(keys, u64::MAX),
            // So fields are reclaimed faster than they can be made to expire.
            false => self.reclaim(keys, fitting(keys, 2 * names.len() as u64)),
        }
    }

    /// What it takes to give these fields this deadline.
    fn retimings<'n>(
        &self,
        keys: &mut View<'a, 'log>,
        names: &[&'n [u8]],
        new: Option<u64>,
    ) -> Outcome<Vec<Retiming<'n>>> {
        let mut fields = Vec::from_iter(names.iter().copied().map(Item::named));
        if fields.len() > 1 {
            keys.charge(names::remove_duplicates_work(&fields))?;
            names::remove_duplicates(&mut fields);
        }
        let mut changes = Vec::with_capacity(fields.len());
        keys.gather(fields, |keys, Item { name, .. }| {
            let old = self.deadline(keys, name)?;
            changes.extend((old != new).then_some(Retiming { name, old, new }));
            Ok(())
        })?;
        Ok(changes)
    }

    fn retime(&mut self, keys: &mut View<'a, 'log>, changes: &[Retiming]) -> Outcome {
        match changes {
            [] => Ok(()),
            _ => self.store_deadlines(keys, changes),
        }
    }

    fn store_deadlines(&mut self, keys: &mut View<'a, 'log>, changes: &[Retiming]) -> Outcome {
        let items = &mut self.items;
        match &mut items.shape {
            &mut Shape::Whole(fields) => {
                items.deadlines.change(keys, None, changes)?;
                items.set_whole(keys, fields)
            }
            Shape::Paged(paged) => {
                items
                    .deadlines
                    .change(keys, Some(&mut paged.pages), changes)?;
                items.store(keys);
                Ok(())
            }
        }
    }
}

/// As many of these fields as can be reclaimed in a small part of a record.
fn fitting(keys: &View, fields: u64) -> u64 {
    fields.min((keys.record_bytes_max() / 4 / RECLAIMING_BYTES) as u64)
}
