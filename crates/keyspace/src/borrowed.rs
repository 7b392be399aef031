//! What a trade's view reads in place of the log: copies of entries from several slots.
//!
//! Collections of different slots may have the same id, and a page's key does not say which slot it is
//! in. So the view sees each collection under an *alias*, its position in a table.

pub use crate::ties::{awaits_check, tie_share};

use crate::item::Varint;
use crate::ties;
use bumpalo::Bump;
use scatterback_log::{Entry, FarTies, Kind, Log, Ties, Write, WriteList, hidden_tag};
use scatterback_protocol::losses::Losses;
use scatterback_protocol::{AssignmentId, Seq, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// The collections that a trade makes have aliases from this on, beyond all that it could borrow.
pub(crate) const FIRST_NEW_ALIAS: u64 = 1 << 32;

/// The copies, by the keys under which the view knows them.
#[derive(Clone)]
pub struct Borrowed {
    pub(crate) home: Slot,
    /// Begins the view's hidden keys, since any hash tag could be a client's there.
    pub(crate) mark: [u8; 3],
    pub(crate) value_bytes_max: usize,
    pub(crate) losses: Losses,
    /// It holds for all runs of an attempt, so that a convoy's change has all of its riders or none.
    pub(crate) is_fed: bool,
    /// A key of which it has no copy does not exist.
    pub lacks_nothing: bool,
    entries: BTreeMap<Vec<u8>, WriteList>,
    /// The slot and the id of each alias.
    collections: Vec<(Slot, u64)>,
    aliases: BTreeMap<(Slot, u64), u64>,
}

impl Borrowed {
    /// Nothing is borrowed yet. The number chooses [which keys are hidden](Self::is_hidden).
    pub fn new(home: Slot, number: u64, log: &Log) -> Borrowed {
        let [first, second, third, ..] = (number ^ 0xfd_fe_ff).to_le_bytes();
        Borrowed {
            home,
            // No text in UTF-8 begins so.
            mark: [0xf8 | first, second, third],
            value_bytes_max: log.value_bytes_max(),
            losses: log.losses().clone(),
            is_fed: log.feed().is_on(),
            lacks_nothing: false,
            entries: BTreeMap::new(),
            collections: Vec::new(),
            aliases: BTreeMap::new(),
        }
    }

    /// Whether the view takes this key for one of its own. If a client's is such, the trade must begin again with
    /// another number.
    pub fn is_hidden(&self, key: &[u8]) -> bool {
        key.starts_with(&self.mark)
    }

    /// Whether it has a copy for this key of a client.
    pub fn has(&self, key: &[u8]) -> bool {
        self.entries.contains_key(key)
    }

    /// Whether its copy says that there is no such key.
    pub fn is_absent(&self, key: &[u8]) -> bool {
        self.find(key).is_some_and(|it| it.kind == Kind::Tombstone)
    }

    /// Takes in an entry of this slot. A key that has none comes as a tombstone. What a convoy has written since it
    /// asked for that stays.
    pub fn add(&mut self, slot: Slot, entry: Write) {
        let (key, copy) = self.copy(slot, entry);
        self.entries.entry(key).or_insert(copy);
    }

    /// Takes in one of the writes that [`Self::share_out`] has given, for the next request of a convoy.
    pub fn overwrite(&mut self, slot: Slot, write: Write) {
        let (key, copy) = self.copy(slot, write);
        self.entries.insert(key, copy);
    }

    fn copy(&mut self, slot: Slot, entry: Write) -> (Vec<u8>, WriteList) {
        let mut alias_of = |id| {
            let alias = self.aliases.entry((slot, id)).or_insert_with(|| {
                self.collections.push((slot, id));
                self.collections.len() as u64 - 1
            });
            Some(*alias)
        };
        let key = match entry.key.strip_prefix(&hidden_tag(slot)).and_then(split) {
            Some((purpose, id, rest)) => {
                join(&self.mark, purpose, alias_of(id).unwrap_or(id), rest)
            }
            None => entry.key.to_vec(),
        };
        let mut copy = WriteList::default();
        push_renamed(&mut copy, entry, &[], alias_of);
        (key, copy)
    }

    /// Each step frees one copy.
    pub fn free(self) -> impl Iterator<Item = ()> {
        self.entries.into_iter().map(drop)
    }

    /// Where a key that the view lacks is stored.
    pub fn place_of(&self, key: &[u8]) -> (Slot, Vec<u8>) {
        self.place(key, &BTreeMap::new())
    }

    /// If this is a page's key: those of so many pages with the nearest numbers, as far as they are not borrowed.
    pub fn near(&self, key: &[u8], count: usize) -> Vec<Vec<u8>> {
        let page = key.strip_prefix(&self.mark).and_then(split);
        let keys = page.and_then(|(purpose, alias, mut rest)| {
            let first = Varint::read(&mut rest)?.saturating_sub(count as u64 / 2);
            let numbers = (first..).take(count);
            Some(numbers.map(move |it| join(&self.mark, purpose, alias, &Varint::new(it))))
        });
        Vec::from_iter(keys.into_iter().flatten().filter(|it| !self.has(it)))
    }

    /// Sorts the view's writes by slot, as they are to be stored. `new_id` gives the id for a new
    /// collection in a slot. Returns `None` if it has none.
    pub fn share_out(
        &self,
        writes: &[Write],
        mut new_id: impl FnMut(Slot) -> Option<u64>,
    ) -> Option<BTreeMap<Slot, WriteList>> {
        // A collection's first write is that of its anchor, which names its key.
        let mut made = BTreeMap::new();
        for anchor in writes.iter().filter(|it| it.kind == Kind::Anchor) {
            let (_, alias, _) = split(anchor.key.strip_prefix(&self.mark)?)?;
            if alias >= FIRST_NEW_ALIAS {
                let slot = Slot::of(crate::pages::Pages::anchored_key(anchor.value)?);
                made.insert(alias, (slot, new_id(slot)?));
            }
        }
        let places = Vec::from_iter(writes.iter().map(|it| self.place(it.key, &made)));
        // The home has the verdict, even if it has none of the writes.
        let slots = BTreeSet::from_iter(places.iter().map(|it| it.0).chain([self.home]));
        let (mut shares, arena) = (BTreeMap::<Slot, WriteList>::new(), Bump::new());
        for (&write, (slot, key)) in writes.iter().zip(places) {
            // (rule: no-torn-transactions)
            let new = FarTies::new(
                self.losses.count(),
                slots.iter().copied().filter(|&it| it != slot),
            );
            let ties = match FarTies::split(write.ties) {
                _ if !write.kind.is_key() => Ties::None,
                (old, near) => ties::joined(Some(new.union(old.unwrap_or_default())), near, &arena),
            };
            let id_of = |alias| Some(self.collection(alias, &made)?.1);
            push_renamed(
                shares.entry(slot).or_default(),
                Write { ties, ..write },
                &key,
                id_of,
            );
        }
        Some(shares)
    }

    /// None if the key is yet to be borrowed.
    pub(crate) fn find<'s>(&'s self, key: &'s [u8]) -> Option<Entry<'s>> {
        let is_new = |(_, alias, _)| alias >= FIRST_NEW_ALIAS;
        let write = match key
            .strip_prefix(&self.mark)
            .and_then(split)
            .is_some_and(is_new)
            || self.lacks_nothing && !self.has(key)
        {
            true => Write::tombstone(key),
            false => self.entries.get(key)?.iter().next()?,
        };
        Some(Entry {
            slot: self.home,
            assignment: AssignmentId::default(),
            seq: Seq(0),
            kind: write.kind,
            expires_at_ms: write.expires_at_ms,
            key,
            value: write.value,
            ties: write.ties,
            dates: write.dates,
        })
    }

    fn collection(&self, alias: u64, made: &BTreeMap<u64, (Slot, u64)>) -> Option<(Slot, u64)> {
        self.collections
            .get(alias as usize)
            .or(made.get(&alias))
            .copied()
    }

    fn place(&self, key: &[u8], made: &BTreeMap<u64, (Slot, u64)>) -> (Slot, Vec<u8>) {
        let hidden =
            key.strip_prefix(&self.mark)
                .and_then(split)
                .and_then(|(purpose, alias, rest)| {
                    let (slot, id) = self.collection(alias, made)?;
                    Some((slot, join(&hidden_tag(slot), purpose, id, rest)))
                });
        hidden.unwrap_or_else(|| (Slot::of(key), key.to_vec()))
    }
}

/// The purpose, the collection and the rest of a hidden key without its tag.
fn split(key: &[u8]) -> Option<(u8, u64, &[u8])> {
    match key.split_first()? {
        (b'a', id) => Some((b'a', u64::from_le_bytes(id.try_into().ok()?), &[])),
        (&purpose, mut rest) => Some((purpose, Varint::read(&mut rest)?, rest)),
    }
}

fn join(tag: &[u8], purpose: u8, id: u64, rest: &[u8]) -> Vec<u8> {
    match purpose {
        b'a' => [tag, &[purpose], &id.to_le_bytes()].concat(),
        _ => [tag, &[purpose], &Varint::new(id), rest].concat(),
    }
}

/// Adds a write under another key. If it is a collection's root, that gets another id.
fn push_renamed(
    to: &mut WriteList,
    write: Write,
    key: &[u8],
    rename: impl FnOnce(u64) -> Option<u64>,
) {
    let root = write
        .value
        .split_first_chunk()
        .filter(|_| write.kind == Kind::Root);
    let renamed = root.map(|(id, rest)| {
        let id = rename(u64::from_le_bytes(*id)).expect("every root has an anchor or was borrowed");
        [&id.to_le_bytes(), rest].concat()
    });
    let value = renamed.as_deref().unwrap_or(write.value);
    to.push(Write {
        key,
        value,
        ..write
    });
}
