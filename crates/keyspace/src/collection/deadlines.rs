//! Where a hash keeps the times at which its fields expire.
//!
//! They are apart from the fields, so a hash of any size gets its first deadline without being
//! rewritten. Each deadline is an item that is sorted by its value:
//!
//! ```text
//! field -> deadline (8 bytes, big-endian)                     by time
//! field -> 2^63 + the field's hash (8 bytes), deadline        by name, only in a large hash
//! ```
//!
//! A small hash has the first kind in its header. A large one has both in a second tree, whose
//! counts say in one descent how many fields have expired. Lifetimes and dates pass independently, so
//! that is counted for each [lane](scatterback_protocol::steady::deadline).

use super::cost::{BATCH_MIN, BUILD_WORK, HASH_BYTE_WORK};
use super::names::{NameIndex, find};
use crate::item::{Item, Varint};
use crate::order::{Order, SortKey, leading_number};
use crate::outcome::Outcome;
use crate::pages::Pages;
use crate::tree::{self, Change, Edit, Leaf, Target, Tree};
use crate::view::View;
use scatterback_protocol::steady::deadline::{DATED, is_dated, lane_of};
use std::ops::Range;

pub const TREE: Tree = Tree {
    root: 1,
    order: Order::Value,
    leaf_bytes_max: 320,
};
/// The most that a deadline adds to the length of its field's name, or to a header.
pub const EXTRA_BYTES_MAX: usize = 64;
const SECOND_LANE_BYTES_MAX: usize = 40;
/// No deadline is so high.
const BY_NAME: u64 = 1 << 63;

/// Its methods take the hash's pages, or `None` if it is small.
#[derive(Clone, Copy)]
pub struct Deadlines<'log> {
    /// While the second is empty, the first has even the far dates that belong there.
    pub lanes: [Lane; 2],
    /// Those of a small hash.
    pub inline: &'log [u8],
}

/// A run of deadlines that pass in their order.
#[derive(Clone, Copy)]
pub struct Lane {
    pub count: u64,
    /// So many of those fields have expired, and are stored only until they are reclaimed.
    pub expired: u64,
    /// The last of their deadlines, or 0.
    pub expired_through_ms: u64,
    /// The first deadline after that, or the highest number.
    pub next_ms: u64,
    pub last_ms: u64,
}

/// A field, the deadline that it has, and the one that it is to have.
#[derive(Clone, Copy)]
pub struct Retiming<'n> {
    pub name: &'n [u8],
    pub old: Option<u64>,
    pub new: Option<u64>,
}

impl Lane {
    pub const EMPTY: Lane = Lane {
        count: 0,
        expired: 0,
        expired_through_ms: 0,
        next_ms: u64::MAX,
        last_ms: 0,
    };
}

impl<'log> Deadlines<'log> {
    pub const NONE: Self = Deadlines {
        lanes: [Lane::EMPTY; 2],
        inline: &[],
    };

    #[inline]
    pub fn count(&self) -> u64 {
        self.lanes[0].count + self.lanes[1].count
    }

    /// How many fields have expired, and are stored only until they are reclaimed.
    #[inline]
    pub fn expired(&self) -> u64 {
        self.lanes[0].expired + self.lanes[1].expired
    }

    /// What the second lane adds to a header, beyond [`EXTRA_BYTES_MAX`].
    pub fn second_lane_bytes(&self) -> usize {
        usize::from(self.lanes[1].count > 0) * SECOND_LANE_BYTES_MAX
    }

    /// The field and its deadline, if this item is of the first kind.
    pub fn decode(item: Item<'_>) -> Option<(&[u8], u64)> {
        Some((item.name, leading_number(item.value))).filter(|it| it.1 < BY_NAME)
    }

    /// The deadline of a field, even if it has expired.
    pub fn of(&self, keys: &mut View, pages: Option<Pages>, name: &[u8]) -> Outcome<Option<u64>> {
        let Some(pages) = pages.filter(|_| self.count() > 0) else {
            keys.count_items(self.inline);
            keys.charge(0)?;
            return Ok(find(self.inline, name).map(|(_, item)| leading_number(item.value)));
        };
        keys.charge(HASH_BYTE_WORK * name.len())?;
        let key = SortKey {
            head: head_by_name(name),
            rest: name,
        };
        let mut items = Item::decode_all(TREE.items_at(keys, &pages, key)?);
        let found = items.find(|&item| TREE.order.key(item) == key);
        Ok(found.and_then(|item| Varint::read(&mut item.value.get(size_of::<u64>()..)?)))
    }

    /// Whether this is the deadline of a field that has expired.
    pub fn has_passed(&self, at_ms: Option<u64>) -> bool {
        at_ms.is_some_and(|it| {
            let lane = &self.lanes[lane_of(it)];
            lane.expired > 0 && it <= lane.expired_through_ms
        })
    }

    /// Up to so many of the fields that have expired, and their deadlines.
    pub fn first_expired(
        &self,
        keys: &mut View<'_, 'log>,
        pages: Option<Pages>,
        most: u64,
    ) -> Outcome<Vec<(&'log [u8], u64)>> {
        let [first, second] = self.lanes;
        let mut found = self.range(keys, pages, 0..first.expired.min(most))?;
        let more = second.expired.min(most.saturating_sub(first.expired));
        found.extend(self.range(keys, pages, first.count..first.count + more)?);
        Ok(found)
    }

    /// The fields with these ranks, the earliest first, and their deadlines.
    pub fn range(
        &self,
        keys: &mut View<'_, 'log>,
        pages: Option<Pages>,
        ranks: Range<u64>,
    ) -> Outcome<Vec<(&'log [u8], u64)>> {
        let (ranks, mut found) = (ranks.start..ranks.end.min(self.count()), Vec::new());
        match pages {
            _ if ranks.is_empty() => {}
            None => tree::range_of_leaf(keys, self.inline, ranks, &mut found)?,
            Some(pages) => {
                let len = 2 * self.count();
                TREE.range(keys, &pages, ranks, (&(0..len), len), &mut found)?
            }
        }
        Ok(found.into_iter().filter_map(Deadlines::decode).collect())
    }

    /// Counts the fields as expired whose deadlines have passed. Returns the steady time at which the last of those did.
    pub fn pass(&mut self, keys: &mut View<'_, 'log>, pages: Option<Pages>) -> Outcome<u64> {
        let mut end_ms = 0;
        for (index, through) in keys
            .calendar
            .passed_at(keys.expiry_ms)
            .into_iter()
            .enumerate()
        {
            if self.lanes[index].next_ms > through {
                continue;
            }
            let expired =
                (self.rank_of(keys, pages, through + 1)?).saturating_sub(self.start(index));
            let last_expired = self.nth(keys, pages, index, expired.saturating_sub(1))?;
            self.lanes[index] = Lane {
                expired,
                expired_through_ms: last_expired.unwrap_or(0).min(through),
                next_ms: self.nth(keys, pages, index, expired)?.unwrap_or(u64::MAX),
                ..self.lanes[index]
            };
            end_ms = end_ms.max(keys.calendar.end_ms(self.lanes[index].expired_through_ms));
        }
        keys.take_for_past(end_ms);
        Ok(end_ms)
    }

    /// The names must all differ, and no new deadline may have passed.
    pub fn change(
        &mut self,
        keys: &mut View<'_, 'log>,
        mut pages: Option<&mut Pages>,
        all: &[Retiming],
    ) -> Outcome {
        keys.charge(
            all.iter()
                .map(|it| 4 * BUILD_WORK + 16 * it.name.len())
                .sum(),
        )?;
        let mut has_two = self.lanes[1].count > 0;
        if !has_two && all.iter().filter_map(|it| it.new).any(is_dated) {
            self.split(keys, pages.as_deref().copied())?;
            has_two = true;
        }
        let lane_of = |at_ms| lane_of(at_ms) * usize::from(has_two);
        for it in all {
            if let Some(old) = it.old {
                let has_passed = self.has_passed(it.old);
                let lane = &mut self.lanes[lane_of(old)];
                lane.count = lane.count.saturating_sub(1);
                lane.expired -= u64::from(has_passed);
            }
            it.new.inspect(|&new| self.lanes[lane_of(new)].count += 1);
        }
        match &mut pages {
            None => self.change_inline(keys, all)?,
            Some(pages) => change_tree(keys, pages, all)?,
        }
        let pages = pages.copied();
        if self.count() == 0 {
            pages.inspect(|it| it.delete(keys, TREE.root, 0));
            *self = Deadlines::NONE;
            return Ok(());
        }
        let has_left = |at_ms| all.iter().any(|it| it.old == Some(at_ms));
        for (index, mut lane) in self.lanes.into_iter().enumerate() {
            if lane.count == 0 {
                self.lanes[index] = Lane::EMPTY;
                continue;
            }
            let news = (all.iter().filter_map(|it| it.new)).filter(|&it| lane_of(it) == index);
            lane.next_ms = match has_left(lane.next_ms) {
                true => self
                    .nth(keys, pages, index, lane.expired)?
                    .unwrap_or(u64::MAX),
                false => news.clone().fold(lane.next_ms, u64::min),
            };
            lane.last_ms = match news.max().filter(|&it| it >= lane.last_ms) {
                None if has_left(lane.last_ms) => self.nth(keys, pages, index, lane.count - 1)?,
                later => later,
            }
            .unwrap_or(lane.last_ms);
            self.lanes[index] = lane;
        }
        Ok(())
    }

    /// Gives the second lane the far dates that belong there, before it gets its first near one.
    fn split(&mut self, keys: &mut View<'_, 'log>, pages: Option<Pages>) -> Outcome {
        let all = self.lanes[0];
        if all.last_ms < DATED {
            return Ok(());
        }
        let below = self.rank_of(keys, pages, DATED)?.min(all.count);
        (self.lanes[0].count, self.lanes[1].count) = (below, all.count - below);
        self.lanes[0].next_ms = self.nth(keys, pages, 0, all.expired)?.unwrap_or(u64::MAX);
        self.lanes[0].last_ms = self
            .nth(keys, pages, 0, below.saturating_sub(1))?
            .unwrap_or(0);
        self.lanes[1].next_ms = self.nth(keys, pages, 1, 0)?.unwrap_or(u64::MAX);
        self.lanes[1].last_ms = all.last_ms;
        Ok(())
    }

    /// Takes the deadlines along when the hash gets new pages, or becomes small.
    pub fn relocate(
        &mut self,
        keys: &mut View<'_, 'log>,
        from: Option<Pages>,
        to: Option<&mut Pages>,
    ) -> Outcome {
        if self.count() == 0 || from.is_none() && to.is_none() {
            return Ok(());
        }
        let all = self.range(keys, from, 0..self.count())?;
        keys.charge(all.iter().map(|it| 4 * BUILD_WORK + 16 * it.0.len()).sum())?;
        let mut items = Vec::from_iter(all.iter().map(|&(name, at)| by_time(keys, name, at)));
        let Some(pages) = to else {
            self.inline = keys.keep(&Item::encode_all(items));
            return Ok(());
        };
        items.extend(all.iter().map(|&(name, at)| by_name(keys, name, at)));
        items[all.len()..].sort_unstable_by_key(|&item| TREE.order.key(item));
        self.inline = &[];
        TREE.build(keys, pages, &items)
    }

    fn change_inline(&mut self, keys: &mut View<'_, 'log>, all: &[Retiming]) -> Outcome {
        let mut changed = NameIndex::new(keys, all.len());
        all.iter().for_each(|it| _ = changed.insert(it.name));
        let stays = |item: &Item| match all {
            [only] => only.name != item.name,
            _ => changed.position(item.name).is_none(),
        };
        let mut items = Vec::from_iter(Item::decode_all(self.inline).filter(stays));
        items.extend(
            all.iter()
                .filter_map(|it| Some(by_time(keys, it.name, it.new?))),
        );
        keys.charge(items.len() * BUILD_WORK + 4 * self.inline.len())?;
        items.sort_by_key(|&item| TREE.order.key(item));
        self.inline = keys.keep(&Item::encode_all(items));
        Ok(())
    }

    /// The rank of a lane's first deadline.
    fn start(&self, lane: usize) -> u64 {
        self.lanes[..lane].iter().map(|it| it.count).sum()
    }

    /// How many deadlines are below this one.
    fn rank_of(&self, keys: &mut View<'_, 'log>, pages: Option<Pages>, at_ms: u64) -> Outcome<u64> {
        let Leaf { items, first_rank } = match pages {
            Some(pages) => TREE.leaf(keys, &pages, Target::Key(SortKey::at(at_ms)))?,
            None => Leaf {
                items: self.inline,
                first_rank: 0,
            },
        };
        let below = Item::decode_all(items).take_while(|it| leading_number(it.value) < at_ms);
        Ok(first_rank + below.count() as u64)
    }

    fn nth(
        &self,
        keys: &mut View<'_, 'log>,
        pages: Option<Pages>,
        lane: usize,
        rank: u64,
    ) -> Outcome<Option<u64>> {
        let (start, end) = (self.start(lane), self.lanes[lane].count.min(rank + 1));
        let found = self.range(keys, pages, start + rank..start + end)?;
        Ok(found.first().map(|it| it.1))
    }
}

fn change_tree(keys: &mut View, pages: &mut Pages, all: &[Retiming]) -> Outcome {
    let mut changes = Vec::with_capacity(3 * all.len());
    for &Retiming { name, old, new } in all {
        let items = [
            (old.map(|at| by_time(keys, name, at)), false),
            (new.map(|at| by_time(keys, name, at)), true),
            (Some(by_name(keys, name, new.unwrap_or(0))), new.is_some()),
        ];
        changes.extend(
            items
                .into_iter()
                .filter_map(|(item, is_put)| Some((item?, is_put))),
        );
    }
    if changes.len() as u64 >= BATCH_MIN {
        let changes = changes
            .iter()
            .map(|&(item, is_put)| Change::new(TREE.order, item, is_put));
        return TREE
            .change_all(keys, pages, changes.collect(), &mut |_, _| {})
            .map(drop);
    }
    let target = |item| Target::Key(TREE.order.key(item));
    keys.prefetching(|keys| {
        keys.gather(&changes, |keys, it| {
            TREE.leaf(keys, pages, target(it.0)).map(drop)
        })
    })?;
    for (item, is_put) in changes {
        let (path, new) = (
            TREE.path(keys, pages, target(item))?,
            Item::encode_all(is_put.then_some(item)),
        );
        let edit = Edit::at_key(TREE.order, path.leaf.items, TREE.order.key(item), &new);
        TREE.edit(keys, pages, path, edit)?;
    }
    Ok(())
}

fn by_time<'a: 'n, 'n>(keys: &mut View<'a, '_>, name: &'n [u8], at_ms: u64) -> Item<'n> {
    let value = keys.keep(&at_ms.to_be_bytes());
    Item { name, value }
}

fn by_name<'a: 'n, 'n>(keys: &mut View<'a, '_>, name: &'n [u8], at_ms: u64) -> Item<'n> {
    let value = keys.join(&[&head_by_name(name).to_be_bytes(), &Varint::new(at_ms)]);
    Item { name, value }
}

fn head_by_name(name: &[u8]) -> u64 {
    BY_NAME | Order::Hash.key(Item::named(name)).head
}
