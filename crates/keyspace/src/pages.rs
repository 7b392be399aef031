//! The hidden entries of one paged collection, and how they are freed once it is gone.
//!
//! ```text
//! hidden 'p' id number  -> Page:   its level, then a leaf's items or a branch's children
//! hidden 't' id number  -> Page:   a branch's tally, the latest changes to its counts
//! hidden 'a' id         -> Anchor: the collection's key, and the pages that are still to be freed
//! ```
//!
//! Pages are named by the collection's id, so deleting, renaming, overwriting or expiring its key
//! touches none of them. The log then reports the collection as a possible orphan, and [`sweep`]
//! frees the pages if the anchor's key no longer refers to them. The log also reads the id from these
//! keys, to see which tombstones no source can need.

use crate::item::Varint;
use crate::outcome::{CORRUPT, Outcome, Stop};
use crate::tree::{Branch, RootTallies};
use crate::view::View;
use scatterback_log::{Kind, Write, hidden_tag};
use scatterback_probes::Mark;
use scatterback_protocol::{FeatureLevel, Slot};

/// A collection has at most this many trees, and page `n` is the root of tree `n`.
pub const TREES_MAX: u64 = 2;
const PAGE: u8 = b'p';
const TALLY: u8 = b't';
const ANCHOR: u8 = b'a';
const PAGES_PER_SWEEP_MAX: usize = 256;

#[derive(Clone, Copy)]
pub struct Pages {
    pub id: u64,
    /// The number of the next new page. Numbers are never used twice.
    pub next: u64,
    /// The sum of [`Tree::sum_of_leaf`](crate::tree::Tree::sum_of_leaf) over the first tree, if
    /// the collection got its pages at feature level 4. It shows whether a page has gone back
    /// (rule: no-torn-transactions).
    pub sum: Option<u64>,
    pub tallies: RootTallies,
}

#[derive(Clone, Copy)]
pub enum Page<'v> {
    Leaf(&'v [u8]),
    Branch(Branch<'v>),
}

#[derive(Clone, Copy)]
pub struct PageKey {
    bytes: [u8; 24],
    length: u8,
}

impl PageKey {
    #[inline(always)]
    fn new(prefix: [u8; 4], numbers: [u64; 2]) -> PageKey {
        let (mut bytes, mut length) = ([0; 24], 4);
        bytes[..4].copy_from_slice(&prefix);
        for number in numbers {
            length += Varint::write(number, &mut bytes[length..]);
        }
        PageKey {
            bytes,
            length: length as u8,
        }
    }
}

#[inline]
fn prefix(slot: Slot, purpose: u8) -> [u8; 4] {
    let [open, tag, close] = hidden_tag(slot);
    [open, tag, close, purpose]
}

impl std::ops::Deref for PageKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

impl Pages {
    /// For finding the pages of a collection without its header.
    pub fn with_id(id: u64) -> Pages {
        Pages {
            id,
            next: 0,
            sum: None,
            tallies: RootTallies::NONE,
        }
    }

    /// Begins a new collection under `key`.
    pub fn create(keys: &mut View, key: &[u8]) -> Pages {
        let pages = Pages {
            next: TREES_MAX,
            sum: keys.may_tie.then_some(0),
            ..Pages::with_id(keys.next_seq().0)
        };
        pages.anchor_to(keys, key);
        pages
    }

    /// Records which key refers to these pages.
    pub fn anchor_to(&self, keys: &mut View, key: &[u8]) {
        self.put_anchor(keys, key, &[]);
    }

    /// The key and the value of the anchor that these pages have while `key` refers to them.
    pub fn live_anchor(&self, slot: Slot, key: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let anchor_key = [&hidden_tag(slot)[..], &[ANCHOR], &self.id.to_le_bytes()].concat();
        (anchor_key, encode_anchor(key, &[]))
    }

    /// The key that an anchor's value names.
    pub fn anchored_key(anchor: &[u8]) -> Option<&[u8]> {
        decode_anchor(anchor).map(|(key, _)| key)
    }

    /// Whether a key with this value refers to these pages.
    pub fn belong_to(&self, kind: Kind, value: &[u8]) -> bool {
        kind == Kind::Root && value.starts_with(&self.id.to_le_bytes())
    }

    pub fn page_key(&self, slot: Slot, number: u64) -> PageKey {
        key_of((slot, self.id), number, false)
    }

    pub fn tally_key(&self, slot: Slot, number: u64) -> PageKey {
        key_of((slot, self.id), number, true)
    }

    /// Changes the sum by what this returns, if there is a sum.
    pub fn add_to_sum(&mut self, change: impl FnOnce() -> u64) {
        self.sum = self.sum.map(|sum| sum.wrapping_add(change()));
    }

    pub fn allocate(&mut self) -> u64 {
        self.next += 1;
        self.next - 1
    }

    /// Reads a page, and with `needs_counts` a branch's tally too. During a recovery both are asked
    /// for at once.
    ///
    /// A page is known to be absent only if a loss was accepted under a build that left torn
    /// collections in place. It then counts as an empty leaf, so that what is left can be read. A
    /// page that is merely not back yet holds the request.
    #[inline(always)]
    pub fn read<'log>(
        &self,
        keys: &mut View<'_, 'log>,
        number: u64,
        needs_counts: bool,
    ) -> Outcome<Page<'log>> {
        match self.get(keys, PAGE, number) {
            Ok([]) => Ok(Page::Leaf(&[])),
            Ok([0, items @ ..]) => Ok(Page::Leaf(items)),
            Ok(branch) if needs_counts => {
                Branch::decode(branch, self.tally(keys, number)?).map(Page::Branch)
            }
            Ok(branch) => Branch::decode(branch, &[]).map(Page::Branch),
            Err(held @ Stop::Held(..)) if needs_counts => self.tally(keys, number).and(Err(held)),
            Err(stop) => Err(stop),
        }
    }

    fn tally<'log>(&self, keys: &mut View<'_, 'log>, number: u64) -> Outcome<&'log [u8]> {
        match self.tallies.get(number) {
            Some(codes) => Ok(keys.keep(codes)),
            None => self.get(keys, TALLY, number),
        }
    }

    pub fn put_leaf(&self, keys: &mut View, number: u64, items: &[u8]) {
        self.put(keys, PAGE, number, &[&[0], items]);
    }

    /// As [`Self::put_leaf`], for items that follow their level already.
    pub fn put_kept_leaf<'a>(&self, keys: &mut View<'a, '_>, number: u64, page: &'a [u8]) {
        let key = self.key(keys, PAGE, number);
        keys.put(key, Kind::Page, None, page);
    }

    /// Gives another collection this page, with all that is below it, under the same numbers.
    pub fn copy_to(
        &self,
        keys: &mut View,
        other: &mut Pages,
        number: u64,
        level_above: u8,
    ) -> Outcome {
        match self.read(keys, number, level_above > 1)? {
            Page::Leaf(items) => other.put_leaf(keys, number, items),
            Page::Branch(branch) if branch.level < level_above => {
                other.put_branch(
                    keys,
                    number,
                    &Branch::encode(branch.level, &branch.children()),
                );
                keys.gather(0..branch.len(), |keys, child| {
                    self.copy_to(keys, other, branch.page(child), branch.level)
                })?;
            }
            Page::Branch(_) => return Err(CORRUPT),
        }
        Ok(())
    }

    /// The branch's counts are up to date, so its tally starts afresh.
    pub fn put_branch(&mut self, keys: &mut View, number: u64, encoded: &[u8]) {
        self.put(keys, PAGE, number, &[encoded]);
        self.put_tally(keys, number, &[], self.tallies.get(number).is_some());
    }

    /// The caller must then store the header, which takes a root's tally if that `may_be_in_header`.
    pub fn put_tally(
        &mut self,
        keys: &mut View,
        number: u64,
        parts: &[&[u8]],
        may_be_in_header: bool,
    ) {
        // The header's sum shows where its tallies stop.
        let may_be_in_header =
            may_be_in_header && self.sum.is_some() && keys.level >= FeatureLevel::HEAVY_LOADS;
        if !(may_be_in_header && self.tallies.put(number, parts)) {
            self.tallies.forget(number);
            self.put(keys, TALLY, number, parts);
        }
    }

    pub fn delete(&self, keys: &mut View, number: u64, level: u8) {
        let key = self.key(keys, PAGE, number);
        keys.delete(key);
        if level > 0 {
            self.delete_tally(keys, number);
        }
    }

    pub fn delete_tally(&self, keys: &mut View, number: u64) {
        let key = self.key(keys, TALLY, number);
        keys.delete(key);
    }

    #[inline(never)]
    fn get<'log>(
        &self,
        keys: &mut View<'_, 'log>,
        purpose: u8,
        number: u64,
    ) -> Outcome<&'log [u8]> {
        let key = PageKey::new(keys.hidden_prefix(purpose), [self.id, number]);
        Ok(keys.page(&key)?.unwrap_or_default())
    }

    fn put(&self, keys: &mut View, purpose: u8, number: u64, parts: &[&[u8]]) {
        let (key, value) = (self.key(keys, purpose, number), keys.join(parts));
        keys.put(key, Kind::Page, None, value);
    }

    #[inline]
    fn key<'a>(&self, keys: &mut View<'a, '_>, purpose: u8, number: u64) -> &'a [u8] {
        keys.keep(&PageKey::new(
            keys.hidden_prefix(purpose),
            [self.id, number],
        ))
    }

    fn anchor_key<'a>(&self, keys: &mut View<'a, '_>) -> &'a [u8] {
        keys.join(&[&keys.hidden_prefix(ANCHOR), &self.id.to_le_bytes()])
    }

    fn put_anchor(&self, keys: &mut View, key: &[u8], unfreed: &[Unfreed]) {
        let value = encode_anchor(key, unfreed);
        let (anchor_key, value) = (self.anchor_key(keys), keys.keep(&value));
        keys.put(anchor_key, Kind::Anchor, None, value);
    }
}

/// The key of a collection's page, or of its tally.
#[inline]
pub fn key_of((slot, id): (Slot, u64), number: u64, is_tally: bool) -> PageKey {
    PageKey::new(
        prefix(slot, if is_tally { TALLY } else { PAGE }),
        [id, number],
    )
}

/// The collection's id and the page's number, if this is the key of a leaf or a branch.
pub fn parse_key(key: &[u8]) -> Option<(u64, u64)> {
    let mut rest = key.get(3..)?.strip_prefix(b"p")?;
    Some((Varint::read(&mut rest)?, Varint::read(&mut rest)?))
}

/// The place of a hidden entry in its collection.
pub struct Owned {
    pub id: u64,
    /// [`sweep`] finds an entry by way of those with a lower depth.
    pub depth: u8,
}

/// None unless the write is to a page, a tally or an anchor.
pub fn owner(slot: Slot, write: &Write) -> Option<Owned> {
    let (&purpose, mut rest) = write.key.strip_prefix(&hidden_tag(slot))?.split_first()?;
    let level = write.value.first().copied().unwrap_or(0);
    let (id, depth) = match purpose {
        ANCHOR => (u64::from_le_bytes(rest.try_into().ok()?), 0),
        PAGE => (Varint::read(&mut rest)?, u8::MAX - level),
        TALLY => (Varint::read(&mut rest)?, u8::MAX),
        _ => return None,
    };
    Some(Owned { id, depth })
}

/// A page of a dead collection that is still there, with all that is below it.
#[derive(Clone, Copy)]
struct Unfreed {
    number: u64,
    /// It need not be read. This is not known of a root.
    is_leaf: bool,
}

/// If the collection with this id is gone, deletes some of its pages, or at last its anchor.
/// Returns whether there is more to delete.
pub fn sweep(keys: &mut View, id: u64) -> Outcome<bool> {
    let pages = Pages::with_id(id);
    let anchor_key = pages.anchor_key(keys);
    // Whatever a scar covers is left until that ends, when all older collections are looked at again.
    let anchor = keys.get_even_if_torn(anchor_key)?;
    let Some((key, mut unfreed)) = anchor.and_then(|it| decode_anchor(it.bytes)) else {
        return Ok(false);
    };
    let key = keys.keep(key);
    let owner = keys.get_even_if_torn(key)?;
    if owner.is_some_and(|it| pages.belong_to(it.kind, it.bytes) || it.kind == Kind::Lost) {
        return Ok(false);
    }
    Mark::PagesSwept.hit();
    keys.removing(|keys| {
        for _ in 0..PAGES_PER_SWEEP_MAX.min(keys.value_bytes_max() / 64) {
            let Some(Unfreed { number, is_leaf }) = unfreed.pop() else {
                break;
            };
            let bytes = if is_leaf {
                &[0][..]
            } else if keys.is_known_to_lack(id, &pages.page_key(keys.slot(), number)) {
                // Most types have no second tree.
                &[]
            } else {
                match pages.get(keys, PAGE, number) {
                    Err(stop) if stop.is_torn() => {
                        unfreed.push(Unfreed { number, is_leaf });
                        pages.put_anchor(keys, key, &unfreed);
                        return Ok(false);
                    }
                    bytes => bytes?,
                }
            };
            if let Some(&level) = bytes.first() {
                pages.delete(keys, number, level);
            }
            if let Ok(branch) = Branch::decode(bytes, &[]) {
                unfreed.extend((0..branch.len()).map(|child| Unfreed {
                    number: branch.page(child),
                    is_leaf: branch.level == 1,
                }));
            }
        }
        if unfreed.is_empty() {
            keys.delete(anchor_key);
        } else {
            pages.put_anchor(keys, key, &unfreed);
        }
        Ok(!unfreed.is_empty())
    })
}

fn encode_anchor(key: &[u8], unfreed: &[Unfreed]) -> Vec<u8> {
    let mut value = [&Varint::new(key.len() as u64), key].concat();
    for page in unfreed {
        value.extend_from_slice(&Varint::new(page.number << 1 | u64::from(page.is_leaf)));
    }
    value
}

/// An anchor that lists no pages has not been swept yet, so all is left from the roots down.
fn decode_anchor(mut bytes: &[u8]) -> Option<(&[u8], Vec<Unfreed>)> {
    let key_bytes = Varint::read(&mut bytes)? as usize;
    let key = bytes.split_off(..key_bytes)?;
    let roots = 0..if bytes.is_empty() { TREES_MAX } else { 0 };
    let listed = std::iter::from_fn(|| Varint::read(&mut bytes));
    let unfreed = roots
        .map(|root| root << 1)
        .chain(listed)
        .map(|code| Unfreed {
            number: code >> 1,
            is_leaf: code & 1 == 1,
        });
    Some((key, unfreed.collect()))
}
