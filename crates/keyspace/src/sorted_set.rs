//! Sorted sets: collections whose items are members with their scores.

use crate::collection::{Collection, Type};
use crate::item::Item;
use crate::order::{SortKey, leading_number};
use crate::outcome::Outcome;
use crate::view::View;

const SIGN: u64 = 1 << 63;

/// A [`Collection`] that is ranked by score, and in which members can also be found by name.
pub struct SortedSet<'a, 'log> {
    /// For all that needs no scores.
    pub items: Collection<'a, 'log>,
}

/// A score as an item's value: a big-endian number that sorts as the score does. Its trailing zeros
/// are left out, so a whole score below a million takes four bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score([u8; 8]);

/// A place between members, in an order by scores or by names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cut<T> {
    /// Just before all members with this score or name.
    Below(T),
    /// Just after all members with this score or name.
    Above(T),
}

impl Score {
    /// The score must not be NaN. The two zeros are one score.
    pub fn new(score: f64) -> Score {
        Score(Score::sort_head(score).to_be_bytes())
    }

    /// The score of an item of a sorted set.
    pub fn of(item: Item) -> f64 {
        Score::decode(item.value)
    }

    /// The item for a member with this score.
    pub fn item<'v>(&'v self, name: &'v [u8]) -> Item<'v> {
        let zeros = u64::from_be_bytes(self.0).trailing_zeros() as usize / 8;
        let value = &self.0[..8 - zeros];
        Item { name, value }
    }

    pub(crate) fn sort_key(score: f64, member: &[u8]) -> SortKey<'_> {
        SortKey {
            head: Score::sort_head(score),
            rest: member,
        }
    }

    fn decode(value: &[u8]) -> f64 {
        match leading_number(value) {
            head @ SIGN.. => f64::from_bits(head - SIGN),
            head => -f64::from_bits(SIGN - head),
        }
    }

    fn sort_head(score: f64) -> u64 {
        let magnitude = score.abs().to_bits();
        if score < 0.0 {
            SIGN - magnitude
        } else {
            SIGN + magnitude
        }
    }
}

impl<'a: 'log, 'log> SortedSet<'a, 'log> {
    /// A missing key is an empty set, and a key of another type is an error.
    #[inline]
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Self> {
        Collection::open(keys, key, Type::SortedSet).map(|items| SortedSet { items })
    }

    /// Returns `None` if the set has no such member.
    #[inline]
    pub fn score(&self, keys: &mut View<'a, 'log>, member: &[u8]) -> Outcome<Option<f64>> {
        Ok(self.items.get(keys, member)?.map(Score::decode))
    }

    /// As [`Collection::prefetch`], for members that are going to be given these scores.
    pub fn prefetch(&self, keys: &mut View<'a, 'log>, members: &[(&[u8], f64)]) -> Outcome {
        let old_places = self
            .items
            .prefetch(keys, members.iter().map(|member| member.0));
        let new_places = keys.prefetching(|keys| {
            keys.gather(members, |keys, &(name, score)| {
                self.rank(keys, name, score).map(drop)
            })
        });
        old_places.and(new_places)
    }

    /// Returns whether the member is new.
    pub fn put(&mut self, keys: &mut View<'a, 'log>, member: &[u8], score: f64) -> Outcome<bool> {
        self.items.put(keys, Score::new(score).item(member))
    }

    /// Returns how many members were new.
    pub fn put_all(&mut self, keys: &mut View<'a, 'log>, members: &[(&[u8], f64)]) -> Outcome<u64> {
        if let (&[(member, score)], false) = (members, keys.is_recovering()) {
            return self.put(keys, member, score).map(u64::from);
        }
        self.prefetch(keys, members)?;
        with_items(members, |items| self.items.put_all(keys, &items))
    }

    /// Makes these its only members. Of several with one name, the last one's score counts.
    pub fn replace_all(&mut self, keys: &mut View<'a, 'log>, members: &[(&[u8], f64)]) -> Outcome {
        with_items(members, |items| self.items.replace_all(keys, items))
    }

    /// The rank that a member with this score has, or would have.
    pub fn rank(&self, keys: &mut View<'a, 'log>, member: &[u8], score: f64) -> Outcome<u64> {
        self.items.rank(keys, Score::sort_key(score, member))
    }

    /// How many members come before the cut.
    pub fn rank_of_score(&self, keys: &mut View<'a, 'log>, cut: Cut<f64>) -> Outcome<u64> {
        match cut {
            Cut::Below(f64::NEG_INFINITY) => Ok(0),
            Cut::Above(f64::INFINITY) => Ok(self.items.len()),
            Cut::Below(score) => self.items.rank(keys, SortKey::at(Score::sort_head(score))),
            Cut::Above(score) => self
                .items
                .rank(keys, SortKey::at(Score::sort_head(score) + 1)),
        }
    }

    /// How many members come before the cut, if their names ascend. That is so if all have one
    /// score, which takes a single descent to answer. Otherwise this searches by rank.
    pub fn rank_of_name(&self, keys: &mut View<'a, 'log>, cut: Cut<&[u8]>) -> Outcome<u64> {
        let bound = match cut {
            Cut::Below(name) => keys.keep(name),
            Cut::Above(name) => keys.join(&[name, &[0]]),
        };
        let (mut low, mut high) = (0, self.items.len());
        let first = self.items.at(keys, 0)?;
        let last = self.items.at(keys, high.saturating_sub(1))?;
        if let Some((first, last)) = first.zip(last)
            && first.value == last.value
        {
            return self.rank(keys, bound, Score::of(first));
        }
        while low < high {
            let middle = low.midpoint(high);
            if self
                .items
                .at(keys, middle)?
                .is_some_and(|item| item.name < bound)
            {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }
}

/// Calls `body` with these members and scores as items, which borrow their encoded scores.
pub fn with_items<T>(members: &[(&[u8], f64)], body: impl FnOnce(Vec<Item>) -> T) -> T {
    let scores: Vec<_> = members
        .iter()
        .map(|&(_, score)| Score::new(score))
        .collect();
    let items = members
        .iter()
        .zip(&scores)
        .map(|((name, _), score)| score.item(name));
    body(items.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_scores_sort_as_scores_do_and_come_back_the_same() {
        let tiny = f64::from_bits(1);
        let scores = [
            f64::NEG_INFINITY,
            f64::MIN,
            -1e6,
            -0.1,
            -tiny,
            0.0,
            tiny,
            1.0,
            999_999.0,
            f64::INFINITY,
        ];
        let stored = scores.map(|score| Score::new(score).item(b"").value.to_vec());
        assert!(stored.is_sorted_by(|a, b| a < b));
        assert_eq!(stored.each_ref().map(|value| Score::decode(value)), scores);
        assert_eq!([stored[2].len(), stored[8].len()], [4, 4]);
        assert_eq!(Score::new(-0.0).0, Score::new(0.0).0);
    }
}
