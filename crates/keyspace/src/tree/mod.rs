//! A B+ tree whose pages are entries of the log, and whose branches count the items below them.
//!
//! An item is found by its sort key or by its rank in one descent. Nothing about a tree is kept in
//! memory outside the log, so after a crash it answers as soon as the pages on one path are back.
//! A page keeps its name when it changes, so a change appends one leaf and the tallies above it,
//! and no branch unless a page is split or merged.

mod branch;
mod bulk;
mod column;
mod node;
mod tallies;

pub use branch::Branch;
pub use bulk::Change;
pub use tallies::RootTallies;

use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::outcome::{CORRUPT, Outcome};
use crate::pages::{Page, Pages};
use crate::view::View;
use branch::Child;
use node::{Growth, Node, children_of};
use scatterback_probes::{Mark, Mutant};
use std::ops::Range;

/// The parents of leaves are written whenever a leaf is split or merged, so they are kept smaller.
const LOWEST_BRANCH_BYTES_MAX: usize = 512;
const BRANCH_BYTES_MAX: usize = 1024;
/// Up to so many items at either end are read without a look at the counts.
const EDGE_ITEMS_MAX: u64 = 128;
/// What decoding one item of a range and sending it costs, in bytes copied.
const ITEM_WORK: usize = 128;

/// Which of a collection's trees this is, and how it is laid out.
#[derive(Clone, Copy)]
pub struct Tree {
    pub root: u64,
    pub order: Order,
    pub leaf_bytes_max: usize,
}

#[derive(Clone, Copy)]
pub enum Target<'t> {
    Rank(u64),
    Key(SortKey<'t>),
}

/// Where a descent has ended.
#[derive(Clone, Copy, Default)]
pub struct Leaf<'v> {
    pub items: &'v [u8],
    /// The rank of its first item, if the descent counted.
    pub first_rank: u64,
}

/// A leaf and the way to it, which is needed to change it. It is valid until its tree changes.
#[derive(Default)]
pub struct Path<'v> {
    pub leaf: Leaf<'v>,
    steps: Vec<Step<'v>>,
}

struct Step<'v> {
    page: u64,
    branch: Branch<'v>,
    child: usize,
}

/// A change to one leaf.
pub struct Edit<'e> {
    /// The bytes of the items that go.
    pub place: Range<usize>,
    /// The encoded items that come in their place.
    pub new: &'e [u8],
    /// How many more items there are afterwards.
    pub gain: i64,
}

impl Tree {
    /// The leaf for a key. This reads no tallies, so its rank is not known.
    #[inline]
    pub fn items_at<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &Pages,
        key: SortKey,
    ) -> Outcome<&'log [u8]> {
        Ok(self
            .descend(keys, pages, Target::Key(key), false, |_| {})?
            .items)
    }

    /// The leaf for a key, and the key at which the next leaf begins.
    pub fn items_and_end_at<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &Pages,
        key: SortKey,
    ) -> Outcome<(&'log [u8], Option<SortKey<'log>>)> {
        let mut end = None;
        let leaf = self.descend(keys, pages, Target::Key(key), false, |step| {
            end = step.branch.boundary_after(step.child).or(end);
        })?;
        Ok((leaf.items, end))
    }

    pub fn leaf<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &Pages,
        target: Target,
    ) -> Outcome<Leaf<'log>> {
        self.descend(keys, pages, target, true, |_| {})
    }

    pub fn path<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &Pages,
        target: Target,
    ) -> Outcome<Path<'log>> {
        let mut steps = Vec::with_capacity(4);
        let leaf = self.descend(keys, pages, target, true, |step| steps.push(step))?;
        Ok(Path { leaf, steps })
    }

    /// Adds the items with these ranks to `found`. Of the tree's `len` items, only the `live` ones are ever wanted.
    /// A recovery is asked for all the pages of one level at once.
    pub fn range<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &Pages,
        ranks: Range<u64>,
        (live, len): (&Range<u64>, u64),
        found: &mut Vec<Item<'log>>,
    ) -> Outcome {
        let (is_back, before) = (ranks.start > live.start, found.len());
        if ranks.end - ranks.start > EDGE_ITEMS_MAX
            || is_back && ranks.end < live.end
            || keys.is_recovering()
        {
            return range_below(keys, pages, self.root, u8::MAX, ranks, found);
        }
        let mut wanted = match is_back {
            true => len.saturating_sub(ranks.end)..len.saturating_sub(ranks.start),
            false => ranks,
        };
        edge_below(
            keys,
            pages,
            (self.root, u8::MAX),
            is_back,
            &mut wanted,
            found,
        )?;
        if is_back {
            found[before..].reverse();
        }
        Ok(())
    }

    /// Changes a leaf, and splits or merges pages as needed. Returns the tree's items if they now
    /// fit its root.
    pub fn edit<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &mut Pages,
        mut path: Path<'log>,
        edit: Edit,
    ) -> Outcome<Option<&'log [u8]>> {
        let growth = path.growth(self.order, &edit.place);
        let edited = edit.apply(keys, path.leaf.items);
        let mut node = Node::Leaf(&edited[1..]);
        let mut has_shrunk = edit.new.len() < edit.place.len();
        self.sum_items(pages, &path.leaf.items[edit.place.clone()], edit.new);
        let page = (path.steps.last()).map_or(self.root, |it| it.branch.page(it.child));
        self.subtract_page(pages, page, &Node::Leaf(path.leaf.items));
        while let Some(step) = path.steps.pop() {
            let most = self.bytes_max(keys, node.level());
            let weight = node.weight(most);
            let neighbour = match has_shrunk && (1..most / 3).contains(&weight) {
                true => small_neighbour(keys, pages, &step, &node, most)?,
                false => None,
            };
            if neighbour.is_none() && weight > 0 && node.fits(keys, most) {
                match node.level() {
                    0 => pages.put_kept_leaf(keys, page, edited),
                    _ => put(keys, pages, step.branch.page(step.child), &node),
                }
                self.add_page(pages, step.branch.page(step.child), &node);
                for step in path.steps.iter().chain([&step]) {
                    step.count(keys, pages, edit.gain, self.has_tally_in_header());
                }
                return Ok(None);
            }
            let mut children = children_of(keys, &step.branch);
            let mut span = step.child..step.child + 1;
            if let Some((index, other)) = neighbour {
                Mark::PagesMerged.hit();
                self.subtract_page(pages, step.branch.page(index), &other);
                span = index.min(step.child)..index.max(step.child) + 1;
                let [left, right] = if index < step.child {
                    [other, node]
                } else {
                    [node, other]
                };
                node = left.join(keys, children[span.end - 1].boundary, right);
            }
            let old = Replaced {
                children: &children[span.clone()],
                items: path.leaf.items,
            };
            let new = self.store_in_parts(keys, pages, node, old, growth);
            has_shrunk = new.len() < span.len();
            children.splice(span, new);
            node = Node::Branch(step.branch.level, children);
        }
        let old_level = node.level();
        self.store_root(keys, pages, node, old_level, growth)
    }

    /// Makes an edit that needs no [`Path`], since no count changes and the leaf keeps a good size.
    /// Returns false, and does nothing, for any other.
    pub fn edit_in_place(
        self,
        keys: &mut View,
        pages: &mut Pages,
        (page, items): (u64, &[u8]),
        edit: &Edit,
    ) -> bool {
        let (most, bytes) = (
            self.bytes_max(keys, 0),
            items.len() + edit.new.len() - edit.place.len(),
        );
        let is_simple = edit.gain == 0
            && page != self.root
            && (bytes == items.len() || (most / 3..=most).contains(&bytes));
        if is_simple {
            assert_ne!(self.order, Order::Position, "its sum goes by pages");
            self.sum_items(pages, &items[edit.place.clone()], edit.new);
            let edited = edit.apply(keys, items);
            pages.put_kept_leaf(keys, page, edited);
        }
        is_simple
    }

    #[inline]
    fn descend<'log>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &Pages,
        target: Target,
        needs_counts: bool,
        mut visit: impl FnMut(Step<'log>),
    ) -> Outcome<Leaf<'log>> {
        let (mut page, mut level_above, mut first_rank) = (self.root, u8::MAX, 0u64);
        loop {
            let branch = match pages.read(keys, page, needs_counts && level_above > 1)? {
                Page::Leaf(items) => {
                    keys.count_items(items);
                    return Ok(Leaf { items, first_rank });
                }
                Page::Branch(branch) if branch.level < level_above => branch,
                Page::Branch(_) => return Err(CORRUPT),
            };
            let child = match target {
                Target::Rank(rank) => branch.child_with_rank(rank - first_rank),
                Target::Key(key) => branch.child_with_key(key),
            };
            if needs_counts {
                first_rank = first_rank.saturating_add(branch.items_before(child));
            }
            visit(Step {
                page,
                branch,
                child,
            });
            (page, level_above) = (branch.page(child), branch.level);
        }
    }

    /// The root keeps its page. So the tree grows by moving the root's content down into new pages,
    /// and shrinks by moving an only child's content up.
    fn store_root<'log: 'v, 'v>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &mut Pages,
        mut node: Node<'v>,
        old_level: u8,
        growth: Growth,
    ) -> Outcome<Option<&'v [u8]>> {
        while let most = self.bytes_max(keys, node.level())
            && !node.fits(keys, most)
        {
            let level = node.level() + 1;
            node = Node::Branch(
                level,
                self.store_in_parts(keys, pages, node, Replaced::NOTHING, growth),
            );
        }
        while let Node::Branch(_, children) = &node
            && children.len() < 2
        {
            let Some(only) = children.first().map(|child| child.page) else {
                node = Node::Leaf(&[]);
                break;
            };
            let page = pages.read(keys, only, node.level() > 1)?;
            node = Node::of(keys, page);
            pages.delete(keys, only, node.level());
            self.subtract_page(pages, only, &node);
        }
        put(keys, pages, self.root, &node);
        self.add_page(pages, self.root, &node);
        let Node::Leaf(items) = node else {
            return Ok(None);
        };
        pages.tallies.forget(self.root);
        if old_level > 0 {
            pages.delete_tally(keys, self.root);
        }
        Ok(Some(items))
    }

    /// Stores a node in as many pages as it needs, perhaps none, in place of some old ones.
    fn store_in_parts<'log: 'v, 'v>(
        self,
        keys: &mut View<'_, 'log>,
        pages: &mut Pages,
        node: Node<'v>,
        old: Replaced<'_, 'v>,
        growth: Growth,
    ) -> Vec<Child<'v>> {
        let (level, most) = (node.level(), self.bytes_max(keys, node.level()));
        let mut parts = match node.weight(most) {
            0 => Vec::new(),
            _ => node.cut(keys, self.order, most, growth),
        };
        if let (Some(first), Some(old_first)) = (parts.first_mut(), old.children.first()) {
            first.boundary = old_first.boundary;
        }
        if parts.len() > 1 {
            Mark::PageSplit.hit();
        }
        // A large item that has only gained a neighbour is not appended again.
        let is_unchanged = |node: &Node| matches!(node, Node::Leaf(items) if *items == old.items);
        let unchanged = parts.iter().position(|part| is_unchanged(&part.node));
        let unchanged = unchanged.filter(|_| old.children.len() == 1);
        let mut reusable = old.children.iter().map(|child| child.page);
        let unchanged = unchanged.and_then(|index| Some((index, reusable.next()?)));
        let mut children = Vec::with_capacity(parts.len());
        for (index, part) in parts.iter().enumerate() {
            let kept = unchanged
                .filter(|&(at, _)| at == index)
                .map(|(_, page)| page);
            let page = kept.unwrap_or_else(|| {
                let page = reusable.next().unwrap_or_else(|| pages.allocate());
                put(keys, pages, page, &part.node);
                page
            });
            self.add_page(pages, page, &part.node);
            children.push(Child {
                boundary: part.boundary,
                page,
                count: part.node.count(),
            });
        }
        reusable.for_each(|page| pages.delete(keys, page, level));
        children
    }

    /// What a leaf adds to the collection's sum. The items of a list can change places, so its
    /// leaves are hashed whole. Other items are hashed one by one, which costs a change less.
    pub fn sum_of_leaf(self, page: u64, items: &[u8]) -> u64 {
        match self.order {
            Order::Position => Item::hash(page, items),
            _ => Item::sum(items),
        }
    }

    fn sum_items(self, pages: &mut Pages, removed: &[u8], added: &[u8]) {
        // A sorted set's tree of names has the same items as its first tree.
        if self.order != Order::Position && (self.root == 0 || self.order != Order::Hash) {
            pages.add_to_sum(|| Item::sum(added).wrapping_sub(Item::sum(removed)));
        }
    }

    fn add_page(self, pages: &mut Pages, page: u64, node: &Node) {
        if let (Order::Position, Node::Leaf(items)) = (self.order, node) {
            pages.add_to_sum(|| self.sum_of_leaf(page, items));
        }
    }

    fn subtract_page(self, pages: &mut Pages, page: u64, node: &Node) {
        if let (Order::Position, Node::Leaf(items)) = (self.order, node) {
            pages.add_to_sum(|| self.sum_of_leaf(page, items).wrapping_neg());
        }
    }

    /// The header of a list or a stream has its ends in that place.
    pub fn has_tally_in_header(self) -> bool {
        matches!(self.order, Order::Hash | Order::Value)
    }

    /// With tiny segments, as in the simulator, pages are tiny too, so that a path fits a record.
    pub fn bytes_max(self, keys: &View, level: u8) -> usize {
        let most = match level {
            0 => self.leaf_bytes_max,
            1 => LOWEST_BRANCH_BYTES_MAX,
            _ => BRANCH_BYTES_MAX,
        };
        most.min(keys.value_bytes_max() / 24).max(48)
    }
}

/// The pages that a changed node takes the place of.
#[derive(Clone, Copy)]
struct Replaced<'r, 'v> {
    children: &'r [Child<'v>],
    /// What the edited leaf had before.
    items: &'v [u8],
}

impl Replaced<'_, '_> {
    const NOTHING: Self = Replaced {
        children: &[],
        items: &[],
    };
}

impl<'v> Path<'v> {
    /// For a collection that is one value.
    pub fn to_only_leaf(items: &'v [u8]) -> Self {
        Path {
            leaf: Leaf {
                items,
                first_rank: 0,
            },
            steps: Vec::new(),
        }
    }

    fn growth(&self, order: Order, place: &Range<usize>) -> Growth {
        let is_first = place.start == 0 && self.steps.iter().all(|step| step.child == 0);
        let is_last = place.end == self.leaf.items.len()
            && self
                .steps
                .iter()
                .all(|step| step.child + 1 == step.branch.len());
        match order {
            Order::Hash => Growth::Middle,
            _ if is_last => Growth::Back,
            _ if is_first => Growth::Front,
            _ => Growth::Middle,
        }
    }
}

impl Step<'_> {
    /// Notes that the child has gained so many items.
    fn count(&self, keys: &mut View, pages: &mut Pages, gain: i64, may_be_in_header: bool) {
        if gain == 0 {
            return;
        }
        if let Some(code) = self.branch.tally_code(self.child, gain) {
            let codes = match gain.unsigned_abs() as usize {
                1 => &[code][..],
                times => &vec![code; times],
            };
            return pages.put_tally(
                keys,
                self.page,
                &[self.branch.tally, codes],
                may_be_in_header,
            );
        }
        Mark::TallyFolded.hit();
        let mut children = children_of(keys, &self.branch);
        if !Mutant::FoldedTallyLosesChange.is_on() {
            let count = &mut children[self.child].count;
            *count = count.saturating_add_signed(gain);
        }
        put(
            keys,
            pages,
            self.page,
            &Node::Branch(self.branch.level, children),
        );
    }
}

impl<'e> Edit<'e> {
    /// In a sorted leaf, puts the encoded item `new`, or nothing, in the place of this key.
    pub fn at_key(order: Order, items: &[u8], key: SortKey, new: &'e [u8]) -> Self {
        let (_, start) = order.below(items, key);
        let same = Item::walk(&items[start..])
            .next()
            .filter(|it| order.key(it.1) == key);
        let place = start..start + same.map_or(0, |it| it.0.end);
        let gain = i64::from(!new.is_empty()) - i64::from(!place.is_empty());
        Edit { place, new, gain }
    }

    /// Returns a leaf's page: its level, and then the new items.
    pub fn apply<'a>(&self, keys: &mut View<'a, '_>, items: &[u8]) -> &'a [u8] {
        keys.join(&[
            &[0],
            &items[..self.place.start],
            self.new,
            &items[self.place.end..],
        ])
    }
}

fn put(keys: &mut View, pages: &mut Pages, page: u64, node: &Node) {
    match node {
        Node::Leaf(items) => pages.put_leaf(keys, page, items),
        Node::Branch(level, children) => {
            pages.put_branch(keys, page, &Branch::encode(*level, children))
        }
    }
}

/// A sibling next to `node` with which it would fit one page, and still leave room to grow.
fn small_neighbour<'log>(
    keys: &mut View<'_, 'log>,
    pages: &Pages,
    parent: &Step,
    node: &Node,
    most: usize,
) -> Outcome<Option<(usize, Node<'log>)>> {
    let neighbours = [parent.child.wrapping_sub(1), parent.child + 1];
    let neighbours = neighbours
        .into_iter()
        .filter(|&it| it < parent.branch.len());
    let mut found = None;
    keys.gather(neighbours, |keys, index| {
        if found.is_none() {
            let page = pages.read(keys, parent.branch.page(index), node.level() > 0)?;
            let other = Node::of(keys, page);
            let between = parent.branch.boundary_after(index.min(parent.child));
            let fits = node.may_join(keys, between.unwrap_or_default(), &other, most);
            found = fits.then_some((index, other));
        }
        Ok(())
    })?;
    Ok(found)
}

/// The ranks are counted from the first item below `page`.
fn range_below<'log>(
    keys: &mut View<'_, 'log>,
    pages: &Pages,
    page: u64,
    level_above: u8,
    ranks: Range<u64>,
    found: &mut Vec<Item<'log>>,
) -> Outcome {
    let branch = match pages.read(keys, page, level_above > 1)? {
        Page::Leaf(items) => return range_of_leaf(keys, items, ranks, found),
        Page::Branch(branch) if branch.level < level_above => branch,
        Page::Branch(_) => return Err(CORRUPT),
    };
    let first = branch.child_with_rank(ranks.start);
    let children = (first..branch.len()).map(|child| (child, branch.items_before(child)));
    keys.gather(
        children.take_while(|&(_, before)| before < ranks.end),
        |keys, (child, before)| {
            let ranks = ranks.start.saturating_sub(before)..ranks.end - before;
            range_below(keys, pages, branch.page(child), branch.level, ranks, found)
        },
    )
}

/// Adds the items that are so far from one end, inwards. Each that is passed brings the others nearer.
fn edge_below<'log>(
    keys: &mut View<'_, 'log>,
    pages: &Pages,
    (page, level_above): (u64, u8),
    is_back: bool,
    wanted: &mut Range<u64>,
    found: &mut Vec<Item<'log>>,
) -> Outcome {
    let branch = match pages.read(keys, page, false)? {
        Page::Leaf(items) => {
            let (before, count) = (found.len(), Item::walk(items).count() as u64);
            let left = |it: u64| count.saturating_sub(it);
            let ranks = match is_back {
                true => left(wanted.end)..left(wanted.start),
                false => wanted.clone(),
            };
            *wanted = wanted.start.saturating_sub(count)..wanted.end.saturating_sub(count);
            range_of_leaf(keys, items, ranks, found)?;
            if is_back {
                found[before..].reverse();
            }
            return Ok(());
        }
        Page::Branch(branch) if branch.level < level_above => branch,
        Page::Branch(_) => return Err(CORRUPT),
    };
    for step in 0..branch.len() {
        if wanted.is_empty() {
            break;
        }
        let child = if is_back {
            branch.len() - 1 - step
        } else {
            step
        };
        let below = (branch.page(child), branch.level);
        edge_below(keys, pages, below, is_back, wanted, found)?;
    }
    Ok(())
}

pub fn range_of_leaf<'v>(
    keys: &mut View,
    items: &'v [u8],
    ranks: Range<u64>,
    found: &mut Vec<Item<'v>>,
) -> Outcome {
    let before = found.len();
    for (rank, (_, item)) in (0..ranks.end).zip(Item::walk(items)) {
        if rank >= ranks.start {
            found.push(item);
        }
    }
    keys.count_items(items);
    keys.charge((found.len() - before) * ITEM_WORK)
}
