//! Building a tree, and making many changes to one, so that each page is written only once.

use super::branch::{Branch, Child};
use super::node::{Growth, Node, children_of};
use super::{Replaced, Tree};
use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::outcome::{CORRUPT, Outcome};
use crate::pages::{Page, Pages};
use crate::view::View;
use scatterback_probes::Mark;

/// What finding an item's place and encoding it costs, in bytes copied.
const PLACING_WORK: usize = 96;

/// An item to put, or to remove.
#[derive(Clone, Copy)]
pub struct Change<'c> {
    /// Of its key in the tree's order.
    head: u64,
    pub name: &'c [u8],
    pub value: Option<&'c [u8]>,
}

/// Is told of each change, with the item that had its place.
type Report<'r, 'c, 'log> = &'r mut dyn FnMut(Change<'c>, Option<Item<'log>>);

struct Changer<'r, 'c, 'log> {
    tree: Tree,
    pages: &'r mut Pages,
    report: Report<'r, 'c, 'log>,
}

impl<'c> Change<'c> {
    pub fn new(order: Order, item: Item<'c>, is_put: bool) -> Self {
        Change {
            head: order.key(item).head,
            name: item.name,
            value: is_put.then_some(item.value),
        }
    }

    pub fn item(self) -> Option<Item<'c>> {
        let name = self.name;
        self.value.map(|value| Item { name, value })
    }
}

impl Tree {
    /// Writes a new tree of these items. They are in order, unless that is by hash.
    pub fn build(self, keys: &mut View, pages: &mut Pages, items: &[Item]) -> Outcome {
        keys.charge(items.len() * PLACING_WORK)?;
        if self.order != Order::Hash {
            return self.fill(
                keys,
                pages,
                items.iter().map(|&it| (self.order.key(it), it)),
            );
        }
        let hash = |(index, &item)| (self.order.key(item).head, index);
        let mut sorted: Vec<(u64, usize)> = items.iter().enumerate().map(hash).collect();
        sorted.sort_unstable_by_key(|&(head, _)| head);
        // Each item is now far from the last. Fetching some in a loop of their own lets the cache misses overlap.
        let fetch = |chunk: &[(u64, usize)]| {
            let chunk = Vec::from_iter(
                chunk
                    .iter()
                    .map(|&(head, at)| (SortKey::at(head), items[at])),
            );
            let first_bytes = chunk.iter().filter_map(|(_, item)| item.name.first());
            std::hint::black_box(first_bytes.fold(0, |all, byte| all | byte));
            chunk
        };
        self.fill(keys, pages, sorted.chunks(64).flat_map(fetch))
    }

    /// Makes changes to a tree that is sorted. No two are for the same place.
    /// Returns the tree's items if it has changed, and they now fit its root.
    pub fn change_all<'c, 'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &mut Pages,
        mut changes: Vec<Change<'c>>,
        report: Report<'_, 'c, 'log>,
    ) -> Outcome<Option<&'log [u8]>> {
        changes.sort_unstable_by_key(|it| (it.head, it.name));
        let mut changer = Changer {
            tree: self,
            pages,
            report,
        };
        match changer.change(keys, self.root, u8::MAX, &changes)? {
            Changed::Node(node) => {
                let level = node.level();
                self.store_root(keys, pages, node, level, Growth::Middle)
            }
            Changed::InPlace(_) => Ok(None),
        }
    }

    /// Fills one leaf after another. A single item is never cut, nor are two with one hash parted.
    fn fill<'v>(
        self,
        keys: &mut View,
        pages: &mut Pages,
        sorted: impl Iterator<Item = (SortKey<'v>, Item<'v>)>,
    ) -> Outcome {
        let (most, mut sorted) = (self.bytes_max(keys, 0), sorted.peekable());
        let (mut children, mut leaf) = (Vec::new(), Vec::new());
        let (mut boundary, mut count) = (SortKey::default(), 0);
        while let Some((key, item)) = sorted.next() {
            item.encode(&mut leaf);
            count += 1;
            let next = sorted.peek();
            if next.is_some_and(|(next_key, next)| {
                leaf.len() + next.encoded_bytes() <= most
                    || self.order == Order::Hash && *next_key == key
            }) {
                continue;
            }
            let is_root = children.is_empty() && next.is_none();
            let page = if is_root { self.root } else { pages.allocate() };
            self.sum_items(pages, &[], &leaf);
            self.add_page(pages, page, &Node::Leaf(&leaf));
            pages.put_leaf(keys, page, &leaf);
            keys.charge(leaf.len())?;
            if is_root {
                return Ok(());
            }
            children.push(Child {
                boundary,
                page,
                count,
            });
            (boundary, count) = (next.map_or(key, |it| it.0.shortened_above(key)), 0);
            leaf.clear();
        }
        let root = Node::Branch(1, children);
        self.store_root(keys, pages, root, 0, Growth::Back)
            .map(drop)
    }
}

/// What has become of a page.
enum Changed<'log> {
    /// It has so many more items below it, and anything that had to be written is.
    InPlace(i64),
    /// Its parent has to store it, in as many pages as it needs.
    Node(Node<'log>),
}

impl<'c, 'log> Changer<'_, 'c, 'log> {
    fn change(
        &mut self,
        keys: &mut View<'_, 'log>,
        page: u64,
        level_above: u8,
        mut changes: &[Change<'c>],
    ) -> Outcome<Changed<'log>> {
        let branch = match self.pages.read(keys, page, level_above > 1)? {
            Page::Leaf(items) => return self.change_leaf(keys, items, changes),
            Page::Branch(branch) if branch.level < level_above => branch,
            Page::Branch(_) => return Err(CORRUPT),
        };
        let order = self.tree.order;
        let key_of = |it: &Change<'c>| SortKey {
            head: it.head,
            rest: match order {
                Order::Hash => &[],
                _ => order.key(Item::named(it.name)).rest,
            },
        };
        let shares = std::iter::from_fn(|| {
            let child = branch.child_with_key(key_of(changes.first()?));
            let end = branch.boundary_after(child);
            let count = changes.partition_point(|it| end.is_none_or(|end| key_of(it) < end));
            Some((child, changes.split_off(..count.max(1))?))
        });
        let mut results = Vec::new();
        keys.gather(shares, |keys, (child, share)| {
            let changed = self.change(keys, branch.page(child), branch.level, share)?;
            results.push((child, changed));
            Ok(())
        })?;
        self.store_children(keys, page, &branch, results)
    }

    fn change_leaf(
        &mut self,
        keys: &mut View<'_, 'log>,
        old: &'log [u8],
        changes: &[Change<'c>],
    ) -> Outcome<Changed<'log>> {
        let (order, mut items) = (self.tree.order, Vec::with_capacity(32));
        let mut is_done = vec![false; changes.len()];
        for item in Item::decode_all(old) {
            let found = match changes {
                [only] if only.name != item.name => None,
                _ => {
                    let place = (order.key(item).head, item.name);
                    (changes.binary_search_by_key(&place, |it| (it.head, it.name))).ok()
                }
            };
            let Some(at) = found else {
                items.push(item);
                continue;
            };
            is_done[at] = true;
            (self.report)(changes[at], Some(item));
            items.extend(changes[at].item());
        }
        for (&change, _) in changes.iter().zip(is_done).filter(|it| !it.1) {
            (self.report)(change, None);
            items.extend(change.item());
        }
        if order != Order::Hash {
            items.sort_by_key(|&item| order.key(item));
        }
        keys.count_work(items.len() * PLACING_WORK);
        let new = Item::encode_all(items);
        keys.charge(3 * (old.len() + new.len()))?;
        if new == old {
            return Ok(Changed::InPlace(0));
        }
        self.tree.sum_items(self.pages, old, &new);
        Ok(Changed::Node(Node::Leaf(keys.keep(&new))))
    }

    /// Stores the children that have changed, which are given in order. A small one is joined with
    /// the next if both fit one page, and still leave room to grow.
    fn store_children(
        &mut self,
        keys: &mut View<'_, 'log>,
        page: u64,
        branch: &Branch<'log>,
        results: Vec<(usize, Changed<'log>)>,
    ) -> Outcome<Changed<'log>> {
        let (old, most) = (
            children_of(keys, branch),
            self.tree.bytes_max(keys, branch.level - 1),
        );
        let (mut counted, mut nodes) = (old.clone(), Vec::from_iter(old.iter().map(|_| None)));
        for (child, changed) in results {
            match changed {
                Changed::InPlace(gain) => {
                    counted[child].count = old[child].count.saturating_add_signed(gain)
                }
                Changed::Node(node) => nodes[child] = Some(node),
            }
        }
        let (mut new, mut end) = (Vec::with_capacity(old.len()), 0);
        while end < old.len() {
            let start = end;
            end += 1;
            let Some(mut node) = nodes[start].take() else {
                new.push(counted[start]);
                continue;
            };
            while end < old.len() && (1..most / 3).contains(&node.weight(most)) {
                let mut stored;
                let next = match &mut nodes[end] {
                    None => {
                        let page = self.pages.read(keys, old[end].page, branch.level > 1)?;
                        stored = Some(Node::of(keys, page));
                        &mut stored
                    }
                    changed => changed,
                };
                let fits = |it: &mut Node| {
                    it.weight(most) > 0 && node.may_join(keys, old[end].boundary, it, most)
                };
                let Some(next) = next.take_if(fits) else {
                    break;
                };
                Mark::PagesMerged.hit();
                (node, end) = (node.join(keys, old[end].boundary, next), end + 1);
            }
            let replaced = Replaced {
                children: &old[start..end],
                items: &[],
            };
            new.extend((self.tree).store_in_parts(
                keys,
                self.pages,
                node,
                replaced,
                Growth::Middle,
            ));
        }
        keys.charge(0)?;
        Ok(match self.put_tally(keys, page, branch, [&old, &new]) {
            Some(gain) => Changed::InPlace(gain),
            None => Changed::Node(Node::Branch(branch.level, new)),
        })
    }

    /// If only a few counts have changed, notes that in the branch's tally, and returns their sum.
    fn put_tally(
        &mut self,
        keys: &mut View,
        page: u64,
        branch: &Branch,
        [old, new]: [&[Child]; 2],
    ) -> Option<i64> {
        let is_same = |(a, b): (&Child, &Child)| a.page == b.page && a.boundary == b.boundary;
        if old.len() != new.len() || !old.iter().zip(new).all(is_same) {
            return None;
        }
        let gains = || (old.iter().zip(new)).map(|(old, new)| new.count as i64 - old.count as i64);
        let steps = gains().map(i64::abs).sum();
        if steps > 0 {
            branch.tally_code(0, steps)?;
            let mut codes = branch.tally.to_vec();
            for (child, gain) in gains().enumerate() {
                let code = branch.tally_code(child, gain)?;
                codes.extend(std::iter::repeat_n(code, gain.unsigned_abs() as usize));
            }
            (self.pages).put_tally(keys, page, &[&codes], self.tree.has_tally_in_header());
        }
        Some(gains().sum())
    }
}
