//! A page's content while it is being changed, and how it is cut when it has grown too large.

use super::branch::{Branch, Child};
use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::pages::Page;
use crate::view::View;

/// About what a child takes in its branch, apart from the rest of its boundary.
const CHILD_BYTES: usize = 8;
/// The most that a branch and each of its children take, apart from the rests of the boundaries.
const BRANCH_HEADER_BYTES: usize = 50;
const CHILD_BYTES_MAX: usize = 32;
/// What decoding, sorting and encoding one item or child costs, in bytes copied.
const ENTRY_WORK: usize = 96;

pub enum Node<'v> {
    Leaf(&'v [u8]),
    Branch(u8, Vec<Child<'v>>),
}

/// Where in its tree a node has grown. More is likely to come at the same end, so pages are left
/// full there, and half full elsewhere.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Growth {
    Front,
    Middle,
    Back,
}

/// One of the nodes that another was cut into.
pub struct Part<'v> {
    pub boundary: SortKey<'v>,
    pub node: Node<'v>,
}

impl<'v> Node<'v> {
    pub fn of(keys: &mut View, page: Page<'v>) -> Self {
        match page {
            Page::Leaf(items) => Node::Leaf(items),
            Page::Branch(branch) => Node::Branch(branch.level, children_of(keys, &branch)),
        }
    }

    pub fn level(&self) -> u8 {
        match self {
            Node::Leaf(_) => 0,
            Node::Branch(level, _) => *level,
        }
    }

    pub fn count(&self) -> u64 {
        match self {
            Node::Leaf(items) => Item::walk(items).count() as u64,
            Node::Branch(_, children) => children.iter().map(|child| child.count).sum(),
        }
    }

    /// Its size, for comparing with the limit `most`.
    pub fn weight(&self, most: usize) -> usize {
        match self {
            Node::Leaf(items) => items.len(),
            Node::Branch(_, children) => children.iter().map(|it| child_weight(it, most)).sum(),
        }
    }

    /// Whether it needs no cutting.
    pub fn fits(&self, keys: &View, most: usize) -> bool {
        match self {
            Node::Leaf(items) => items.len() <= most || Item::walk(items).nth(1).is_none(),
            Node::Branch(_, children) => self.weight(most) <= most && fits_a_value(keys, children),
        }
    }

    /// The true length of the boundaries that it stores, which its weight does not show.
    fn boundary_bytes(&self) -> usize {
        match self {
            Node::Leaf(_) => 0,
            Node::Branch(_, children) => boundary_bytes(children),
        }
    }

    /// Whether it would fit one page with a neighbour, and still leave room to grow.
    pub fn may_join(&self, keys: &View, between: SortKey, other: &Node, most: usize) -> bool {
        let boundaries = self.boundary_bytes() + between.rest.len() + other.boundary_bytes();
        // A removal may join branches at every level, and all must fit its record.
        self.weight(most) + other.weight(most) <= most - most / 8
            && (self.level() == 0 || boundaries <= keys.value_bytes_max() / 8)
            && other.level() == self.level()
    }

    /// This node followed by its right neighbour, which must be of the same level.
    pub fn join<'a: 'v>(self, keys: &mut View<'a, '_>, boundary: SortKey<'v>, right: Self) -> Self {
        match (self, right) {
            (Node::Leaf(left), Node::Leaf(right)) => Node::Leaf(keys.join(&[left, right])),
            (Node::Branch(level, mut left), Node::Branch(_, mut right)) => {
                right[0].boundary = boundary;
                left.append(&mut right);
                Node::Branch(level, left)
            }
            _ => unreachable!("only nodes of one level are joined"),
        }
    }

    /// Cuts it into parts that weigh at most `most`, as far as that is possible. A single item is
    /// never cut, nor are two with the same hash parted. The first part's boundary is left blank.
    pub fn cut<'a: 'v>(
        self,
        keys: &mut View<'a, '_>,
        order: Order,
        most: usize,
        growth: Growth,
    ) -> Vec<Part<'v>> {
        if self.fits(keys, most) {
            let boundary = SortKey::default();
            return vec![Part {
                boundary,
                node: self,
            }];
        }
        match self {
            Node::Leaf(items) => cut_leaf(keys, items, order, most, growth),
            Node::Branch(level, children) => {
                keys.count_work(children.len() * ENTRY_WORK);
                let weights: Vec<_> = children.iter().map(|it| child_weight(it, most)).collect();
                let mut ends = Vec::new();
                for end in part_ends(&weights, most, growth) {
                    cut_to_values(keys, &children[..end], growth, &mut ends);
                }
                let mut start = 0;
                let part = |end| {
                    let children = &children[std::mem::replace(&mut start, end)..end];
                    Part {
                        boundary: children[0].boundary,
                        node: Node::Branch(level, children.to_vec()),
                    }
                };
                ends.into_iter().map(part).collect()
            }
        }
    }
}

pub fn children_of<'v>(keys: &mut View, branch: &Branch<'v>) -> Vec<Child<'v>> {
    keys.count_work(branch.len() * ENTRY_WORK);
    branch.children()
}

fn boundary_bytes(children: &[Child]) -> usize {
    let stored = children.iter().skip(1);
    stored.map(|it| it.boundary.rest.len()).sum()
}

/// Whether the log takes a branch of these, whatever their counts become. Two are never parted, or
/// a tree could get no root.
fn fits_a_value(keys: &View, children: &[Child]) -> bool {
    let bytes = boundary_bytes(children);
    let most = BRANCH_HEADER_BYTES + children.len() * CHILD_BYTES_MAX + bytes;
    children.len() <= 2 || bytes == 0 || most <= keys.value_bytes_max()
}

/// Adds the ends of parts that the log takes, for the children after the last of `ends`.
fn cut_to_values(keys: &View, children: &[Child], growth: Growth, ends: &mut Vec<usize>) {
    let start = ends.last().copied().unwrap_or(0);
    if fits_a_value(keys, &children[start..]) {
        return ends.push(children.len());
    }
    let middle = (start + children.len() + usize::from(growth != Growth::Front)) / 2;
    cut_to_values(keys, &children[..middle], growth, ends);
    cut_to_values(keys, children, growth, ends);
}

/// A branch has room for four children with long boundaries, if those fit a value of the log.
fn child_weight(child: &Child, most: usize) -> usize {
    (CHILD_BYTES + child.boundary.rest.len()).min(most / 4)
}

fn cut_leaf<'a: 'v, 'v>(
    keys: &mut View<'a, '_>,
    bytes: &'v [u8],
    order: Order,
    most: usize,
    growth: Growth,
) -> Vec<Part<'v>> {
    let mut items: Vec<_> = Item::walk(bytes)
        .map(|(place, item)| (order.key(item), &bytes[place]))
        .collect();
    keys.count_work(items.len() * ENTRY_WORK);
    if order == Order::Hash {
        items.sort_unstable_by_key(|(key, _)| key.head);
    }
    let weights: Vec<_> = items.iter().map(|(_, bytes)| bytes.len()).collect();
    let mut ends = part_ends(&weights, most, growth);
    if order == Order::Hash {
        ends.retain(|&end| items.get(end).is_none_or(|next| next.0 != items[end - 1].0));
    }
    let (mut start, mut pieces) = (0usize, Vec::new());
    let part = |end| {
        let below = start.checked_sub(1).map(|previous| items[previous].0);
        let boundary = below.map(|below| items[start].0.shortened_above(below));
        pieces.clear();
        pieces.extend(items[start..end].iter().map(|&(_, bytes)| bytes));
        start = end;
        Part {
            boundary: boundary.unwrap_or_default(),
            node: Node::Leaf(keys.join(&pieces)),
        }
    };
    ends.into_iter().map(part).collect()
}

/// Where each part ends. None is empty, and only one of a single piece weighs more than `most`.
fn part_ends(weights: &[usize], most: usize, growth: Growth) -> Vec<usize> {
    let total: usize = weights.iter().sum();
    let aim = match growth {
        Growth::Front => {
            let reversed: Vec<_> = weights.iter().rev().copied().collect();
            let starts = part_ends(&reversed, most, Growth::Back)
                .into_iter()
                .rev()
                .skip(1);
            return starts
                .chain([0])
                .map(|start| weights.len() - start)
                .collect();
        }
        Growth::Middle => total.div_ceil(total.div_ceil(most)),
        Growth::Back => most,
    };
    let (mut ends, mut part, mut left) = (Vec::new(), 0, total);
    for (index, &weight) in weights.iter().enumerate() {
        let is_enough = part + weight / 2 > aim && part + left > most;
        if part > 0 && (is_enough || part + weight > most) {
            ends.push(index);
            part = 0;
        }
        (part, left) = (part + weight, left - weight);
    }
    ends.push(weights.len());
    ends
}
