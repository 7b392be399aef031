//! How a hash is stored.
//!
//! A small hash is one value: its fields in the order they came, each as two lengths (LEB128), the
//! name and the value. One that outgrows [`PAGE_BYTES_MAX`] is cut into *pages* of that format, so
//! that changing a field appends one page and not the whole:
//!
//! ```text
//! key                     -> Root: id, number of fields, depth of the deepest page
//! hidden 'p' id node      -> Page:     the fields whose names' hashes begin with the node's bits
//! hidden 'a' id           -> Anchor:    how far the pages are swept, and the key
//! ```
//!
//! The pages are the leaves of a binary trie, whose inner nodes are not stored. Deleting,
//! overwriting or expiring the key touches none of them: the sweeper finds an anchor that its key
//! no longer refers to, and calls [`sweep`].

use crate::outcome::{CORRUPT, Outcome, WRONG_TYPE};
use crate::view::{Value, View};
use scatterback_log::Kind;
use scatterback_probes::Mark;
use siphasher::sip::SipHasher13;
use std::ops::Range;

/// A split appends one full page, the new field and a few headers, which stays under 4 kB.
const PAGE_BYTES_MAX: usize = 2048;
const DEPTH_MAX: u8 = 32;
const PAGES_PER_SWEEP: usize = 16;

/// The hash at one key, of either shape, for the length of one command.
pub struct Hash<'a, 'log> {
    key: &'a [u8],
    expires_at_ms: Option<u64>,
    shape: Shape<'log>,
}

#[derive(Clone, Copy)]
pub struct Field<'v> {
    pub name: &'v [u8],
    pub value: &'v [u8],
}

#[derive(Clone, Copy)]
enum Shape<'log> {
    Whole(&'log [u8]),
    Large(Large),
}

/// The value of a `LargeHash` entry. Its pages are named by `id`, so `RENAME` need not touch them.
#[derive(Clone, Copy)]
struct Large {
    id: u64,
    fields: u64,
    depth: u8,
}

/// A node of the trie: the positions that share their first `depth` bits with `first`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Node {
    first: u32,
    depth: u8,
}

impl<'a: 'log, 'log> Hash<'a, 'log> {
    /// A missing key is an empty hash.
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Self> {
        let value = keys.get(key)?;
        let shape = match value {
            None => Shape::Whole(&[]),
            Some(Value {
                kind: Kind::Collection,
                bytes,
                ..
            }) => Shape::Whole(bytes),
            Some(Value {
                kind: Kind::Root,
                bytes,
                ..
            }) => Shape::Large(Large::decode(bytes)?),
            Some(_) => return Err(WRONG_TYPE),
        };
        Ok(Hash {
            key,
            expires_at_ms: value.and_then(|value| value.expires_at_ms),
            shape,
        })
    }

    pub fn len(&self) -> u64 {
        match self.shape {
            Shape::Whole(bytes) => fields(bytes).count() as u64,
            Shape::Large(large) => large.fields,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, keys: &mut View<'a, 'log>, name: &[u8]) -> Outcome<Option<&'log [u8]>> {
        let (_, page) = self.page_of(keys, name)?;
        Ok(find(page, name).map(|(_, field)| field.value))
    }

    /// Returns whether the field is new.
    pub fn set(&mut self, keys: &mut View<'a, 'log>, name: &[u8], value: &[u8]) -> Outcome<bool> {
        let (node, page) = self.page_of(keys, name)?;
        let old = find(page, name).map(|(place, _)| place);
        let place = old.clone().unwrap_or(page.len()..page.len());
        let mut lengths = [0; 20];
        let lengths = encode_lengths([name.len(), value.len()], &mut lengths);
        let page = keys.join(&[
            &page[..place.start],
            lengths,
            name,
            value,
            &page[place.end..],
        ]);
        match self.shape {
            Shape::Whole(_) if !is_too_large(keys, page) => self.store_whole(keys, page),
            Shape::Whole(_) => {
                Mark::HashCutIntoPages.hit();
                let mut large = Large {
                    id: new_id(keys)?,
                    fields: fields(page).count() as u64,
                    depth: 0,
                };
                put_anchor(keys, large.id, 0, self.key);
                large.split(keys, node, page);
                self.store_large(keys, large);
            }
            Shape::Large(mut large) => {
                if node.depth < DEPTH_MAX && is_too_large(keys, page) {
                    large.delete_page(keys, node);
                }
                large.split(keys, node, page);
                large.fields += u64::from(old.is_none());
                self.store_large(keys, large);
            }
        }
        Ok(old.is_none())
    }

    /// Returns the value that the field had.
    pub fn remove(
        &mut self,
        keys: &mut View<'a, 'log>,
        name: &[u8],
    ) -> Outcome<Option<&'log [u8]>> {
        let (node, page) = self.page_of(keys, name)?;
        let Some((place, field)) = find(page, name) else {
            return Ok(None);
        };
        let page = keys.join(&[&page[..place.start], &page[place.end..]]);
        match self.shape {
            Shape::Large(large) if large.fields > 1 => match large.merge(keys, node, page)? {
                Some(whole) => self.store_whole(keys, whole),
                None => self.store_large(
                    keys,
                    Large {
                        fields: large.fields - 1,
                        ..large
                    },
                ),
            },
            _ => self.store_whole(keys, page),
        }
        Ok(Some(field.value))
    }

    /// Whole pages from `cursor` on, until there are `count` fields, and the cursor to go on from.
    pub fn scan(
        &self,
        keys: &mut View<'a, 'log>,
        mut cursor: u32,
        count: usize,
    ) -> Outcome<(Vec<Field<'log>>, Option<u32>)> {
        let mut found = Vec::new();
        loop {
            let (node, page) = self.page_at(keys, || cursor)?;
            let before = found.len();
            found.extend(fields(page));
            keys.charge((found.len() - before) * 4 * size_of::<Field>())?;
            match node.end() {
                Some(next) if found.len() < count => cursor = next,
                next => return Ok((found, next)),
            }
        }
    }

    pub fn all(&self, keys: &mut View<'a, 'log>) -> Outcome<Vec<Field<'log>>> {
        Ok(self.scan(keys, 0, usize::MAX)?.0)
    }

    fn page_of(&self, keys: &mut View<'a, 'log>, name: &[u8]) -> Outcome<(Node, &'log [u8])> {
        self.page_at(keys, || position(name))
    }

    fn page_at(
        &self,
        keys: &mut View<'a, 'log>,
        position: impl Fn() -> u32,
    ) -> Outcome<(Node, &'log [u8])> {
        let (node, page) = match self.shape {
            Shape::Whole(bytes) => (Node::ROOT, bytes),
            Shape::Large(large) => {
                // A page is missing only once an operator has accepted a loss. What is left should
                // be readable.
                let position = position();
                large
                    .leaf(keys, position)?
                    .unwrap_or((Node::around(position, large.depth), &[]))
            }
        };
        keys.charge(page.len().min(PAGE_BYTES_MAX))?;
        Ok((node, page))
    }

    fn store_whole(&mut self, keys: &mut View<'a, 'log>, bytes: &'a [u8]) {
        self.shape = Shape::Whole(bytes);
        if bytes.is_empty() {
            keys.delete(self.key)
        } else {
            keys.put(self.key, Kind::Collection, self.expires_at_ms, bytes)
        }
    }

    /// Done on every change, so that watching the key is enough to notice any.
    fn store_large(&mut self, keys: &mut View<'a, 'log>, large: Large) {
        self.shape = Shape::Large(large);
        let bytes = keys.join(&[
            &large.id.to_le_bytes(),
            &large.fields.to_le_bytes(),
            &[large.depth],
        ]);
        keys.put(self.key, Kind::Root, self.expires_at_ms, bytes);
    }
}

/// To be called when a value of any kind moves to another key.
pub fn note_renamed(keys: &mut View, value: Value, new_key: &[u8]) -> Outcome {
    if value.kind == Kind::Root {
        put_anchor(keys, Large::decode(value.bytes)?.id, 0, new_key);
    }
    Ok(())
}

/// If the anchor's hash is gone, deletes some of its pages, or at last the anchor. Returns whether
/// there is more to delete.
pub fn sweep(keys: &mut View, id: u64) -> Outcome<bool> {
    let anchor_key = anchor_key(keys, id);
    let Some(anchor) = keys.get(anchor_key)? else {
        return Ok(false);
    };
    let (&swept, key) = anchor.bytes.split_first_chunk().ok_or(CORRUPT)?;
    let key = keys.keep(key);
    if let Some(Value {
        kind: Kind::Root,
        bytes,
        ..
    }) = keys.get(key)?
        && Large::decode(bytes)?.id == id
    {
        return Ok(false);
    }
    Mark::HashPagesSwept.hit();
    let mut gone = Large {
        id,
        fields: 0,
        depth: 1,
    };
    let mut swept = u32::from_le_bytes(swept);
    for _ in 0..PAGES_PER_SWEEP {
        let mut node = gone.leaf(keys, swept)?.map(|(node, _)| node);
        while node.is_none() && gone.depth < DEPTH_MAX {
            gone.depth += 1;
            let deeper = Node::around(swept, gone.depth);
            node = gone.page(keys, deeper)?.map(|_| deeper);
        }
        node.into_iter()
            .for_each(|node| gone.delete_page(keys, node));
        let Some(next) = node.and_then(Node::end) else {
            keys.delete(anchor_key);
            return Ok(false);
        };
        swept = next;
    }
    put_anchor(keys, id, swept, key);
    Ok(true)
}

impl Large {
    fn decode(bytes: &[u8]) -> Outcome<Large> {
        let ([id, fields], &[depth @ ..=DEPTH_MAX]) = bytes.as_chunks() else {
            return Err(CORRUPT);
        };
        Ok(Large {
            id: u64::from_le_bytes(*id),
            fields: u64::from_le_bytes(*fields),
            depth,
        })
    }

    /// The page that covers a position. Leaves lie at nearly the same depth, so this takes few
    /// lookups.
    fn leaf<'log>(
        self,
        keys: &mut View<'_, 'log>,
        position: u32,
    ) -> Outcome<Option<(Node, &'log [u8])>> {
        keys.require_whole_slot()?;
        for node in (0..=self.depth)
            .rev()
            .map(|depth| Node::around(position, depth))
        {
            if let Some(page) = self.page(keys, node)? {
                return Ok(Some((node, page)));
            }
        }
        Ok(None)
    }

    /// Stores fields under `node`, in as many pages as they need.
    fn split<'a>(&mut self, keys: &mut View<'a, '_>, node: Node, page: &'a [u8]) {
        if node.depth == DEPTH_MAX || !is_too_large(keys, page) {
            self.depth = self.depth.max(node.depth);
            return self.put_page(keys, node, page);
        }
        for child in node.children() {
            let inside = |field: &Field| Node::around(position(field.name), child.depth) == child;
            let parts: Vec<_> = walk(page)
                .filter(|(_, field)| inside(field))
                .map(|(at, _)| &page[at])
                .collect();
            let half = keys.join(&parts);
            self.split(keys, child, half);
        }
    }

    /// Stores a page that has shrunk, joined with its siblings while they are small together. If
    /// that leaves only one, it is returned and not stored.
    fn merge<'a>(
        self,
        keys: &mut View<'a, '_>,
        leaf: Node,
        mut page: &'a [u8],
    ) -> Outcome<Option<&'a [u8]>> {
        let mut node = leaf;
        while let Some((parent, sibling)) = node.parent_and_sibling()
            && let Some(other) = self.page(keys, sibling)?
            && page.len() + other.len() <= page_bytes_max(keys) / 2
        {
            self.delete_page(keys, sibling);
            (node, page) = (parent, keys.join(&[page, other]));
        }
        if node != leaf {
            self.delete_page(keys, leaf);
        }
        if node == Node::ROOT {
            return Ok(Some(page));
        }
        self.put_page(keys, node, page);
        Ok(None)
    }

    fn page<'log>(self, keys: &mut View<'_, 'log>, node: Node) -> Outcome<Option<&'log [u8]>> {
        let key = self.page_key(keys, node);
        Ok(keys.get(key)?.map(|value| value.bytes))
    }

    fn put_page<'a>(self, keys: &mut View<'a, '_>, node: Node, page: &'a [u8]) {
        let key = self.page_key(keys, node);
        keys.put(key, Kind::Page, None, page);
    }

    fn delete_page(self, keys: &mut View, node: Node) {
        let key = self.page_key(keys, node);
        keys.delete(key);
    }

    fn page_key<'a>(self, keys: &mut View<'a, '_>, node: Node) -> &'a [u8] {
        keys.join(&[
            &keys.hidden_prefix(b'p'),
            &self.id.to_le_bytes(),
            &node.first.to_le_bytes(),
            &[node.depth],
        ])
    }
}

impl Node {
    const ROOT: Node = Node { first: 0, depth: 0 };

    fn around(position: u32, depth: u8) -> Node {
        Node {
            first: position & !u32::MAX.unbounded_shr(depth.into()),
            depth,
        }
    }

    fn last(self) -> u32 {
        self.first | u32::MAX.unbounded_shr(self.depth.into())
    }

    /// The first position after it.
    fn end(self) -> Option<u32> {
        self.last().checked_add(1)
    }

    fn children(self) -> [Node; 2] {
        [self.first, self.last()].map(|position| Node::around(position, self.depth + 1))
    }

    fn parent_and_sibling(self) -> Option<(Node, Node)> {
        let parent = Node::around(self.first, self.depth.checked_sub(1)?);
        let [low, high] = parent.children();
        Some((parent, if self == low { high } else { low }))
    }
}

/// Where a field lies in the trie. This is part of the format: the same on every node and in every
/// version.
fn position(name: &[u8]) -> u32 {
    SipHasher13::new().hash(name) as u32
}

/// An id without an anchor has no pages, since the anchor is deleted last.
fn new_id(keys: &mut View) -> Outcome<u64> {
    let mut id = keys.fresh_number();
    loop {
        let key = anchor_key(keys, id);
        if keys.get(key)?.is_none() {
            return Ok(id);
        }
        id = id.wrapping_add(1);
    }
}

fn anchor_key<'a>(keys: &mut View<'a, '_>, id: u64) -> &'a [u8] {
    keys.join(&[&keys.hidden_prefix(b'a'), &id.to_le_bytes()])
}

fn put_anchor(keys: &mut View, id: u64, swept: u32, key: &[u8]) {
    let (anchor_key, anchor) = (
        anchor_key(keys, id),
        keys.join(&[&swept.to_le_bytes(), key]),
    );
    keys.put(anchor_key, Kind::Anchor, None, anchor);
}

fn page_bytes_max(keys: &View) -> usize {
    PAGE_BYTES_MAX.min(keys.value_bytes_max() / 2)
}

/// A single field is never too large, since nothing could be gained.
fn is_too_large(keys: &View, page: &[u8]) -> bool {
    page.len() > page_bytes_max(keys) && fields(page).nth(1).is_some()
}

fn find<'v>(page: &'v [u8], name: &[u8]) -> Option<(Range<usize>, Field<'v>)> {
    walk(page).find(|(_, field)| field.name == name)
}

fn fields(page: &[u8]) -> impl Iterator<Item = Field<'_>> {
    walk(page).map(|(_, field)| field)
}

/// Each field, and where it lies.
fn walk(page: &[u8]) -> impl Iterator<Item = (Range<usize>, Field<'_>)> {
    let mut rest = page;
    std::iter::from_fn(move || {
        let start = page.len() - rest.len();
        let (name, value) = (decode_length(&mut rest)?, decode_length(&mut rest)?);
        let field = Field {
            name: rest.split_off(..name)?,
            value: rest.split_off(..value)?,
        };
        Some((start..page.len() - rest.len(), field))
    })
}

fn decode_length(bytes: &mut &[u8]) -> Option<usize> {
    let mut length = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *bytes.split_off_first()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(length);
        }
    }
    None
}

fn encode_lengths(lengths: [usize; 2], out: &mut [u8; 20]) -> &[u8] {
    let mut used = 0;
    for mut length in lengths {
        while length >= 0x80 {
            (out[used], used, length) = (length as u8 | 0x80, used + 1, length >> 7);
        }
        (out[used], used) = (length as u8, used + 1);
    }
    &out[..used]
}
