//! Who has copies of which keys, in a bounded amount of memory.

use crate::arguments::parse_integer;
use crate::outcome::{Outcome, error};
use bytes::Bytes;
use scatterback_protocol::Slot;
use std::collections::{BTreeMap, btree_map};
use std::ops::Bound::{Excluded, Unbounded};

/// The name of the limit on keys in `CONFIG`.
pub const KEYS_MAX_SETTING: &str = "tracking-table-max-keys";
const BYTES_MAX: usize = 128 << 20;
/// What a key takes beyond its own bytes, and what each of its readers takes.
const KEY_BYTES: usize = 200;
const READER_BYTES: usize = 40;
const FREED_PER_TURN: usize = 4096;

/// Its user keeps an `E` for each key, and an `R` for each reader of a key.
pub struct Table<E, R> {
    /// 0 leaves only the limit on memory.
    pub keys_max: usize,
    /// No map is empty.
    slots: BTreeMap<Slot, BTreeMap<Bytes, Entry<E, R>>>,
    keys: usize,
    key_bytes: usize,
    readers: usize,
    /// Evictions go round all keys, and this was the last.
    evicted: (Slot, Bytes),
    cleared: Vec<btree_map::IntoIter<Bytes, Entry<E, R>>>,
}

pub struct Entry<E, R> {
    pub own: E,
    /// In the order of their trackers, some of which may have ended.
    pub readers: Vec<(u64, R)>,
}

impl<E, R> Default for Table<E, R> {
    fn default() -> Self {
        Table {
            keys_max: 1_000_000,
            slots: BTreeMap::new(),
            keys: 0,
            key_bytes: 0,
            readers: 0,
            evicted: Default::default(),
            cleared: Vec::new(),
        }
    }
}

impl<E, R> Table<E, R> {
    pub fn set_keys_max(&mut self, digits: &[u8]) -> Outcome {
        let count = parse_integer(digits).and_then(|it| usize::try_from(it).ok());
        self.keys_max = count.ok_or(error(
            "ERR tracking-table-max-keys must be a number, or 0 for no limit",
        ))?;
        Ok(())
    }

    /// How many keys it has, and how many readers those have together.
    pub fn counts(&self) -> (usize, usize) {
        (self.keys, self.readers)
    }

    pub fn get(&self, key: &[u8]) -> Option<&Entry<E, R>> {
        self.slots.get(&Slot::of(key))?.get(key)
    }

    /// The key must be new.
    pub fn insert(&mut self, key: Bytes, entry: Entry<E, R>) {
        (self.keys, self.key_bytes) = (self.keys + 1, self.key_bytes + key.len());
        self.readers += entry.readers.len();
        let replaced = self
            .slots
            .entry(Slot::of(&key))
            .or_default()
            .insert(key, entry);
        assert!(replaced.is_none(), "its readers would never be told");
    }

    /// Adds a reader to a key that is there, or replaces what is kept for it.
    pub fn set_reader(&mut self, key: &[u8], tracker: u64, reader: R) {
        let entry = self
            .slots
            .get_mut(&Slot::of(key))
            .and_then(|it| it.get_mut(key));
        let readers = &mut entry.expect("the key has been inserted").readers;
        match readers.binary_search_by_key(&tracker, |it| it.0) {
            Ok(at) => readers[at].1 = reader,
            Err(at) => {
                // Most keys have one reader.
                readers.reserve_exact(usize::from(readers.is_empty()));
                readers.insert(at, (tracker, reader));
                self.readers += 1;
            }
        }
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<(Bytes, Entry<E, R>)> {
        let slot = Slot::of(key);
        let keys = self.slots.get_mut(&slot)?;
        let (key, entry) = keys.remove_entry(key)?;
        if keys.is_empty() {
            self.slots.remove(&slot);
        }
        (self.keys, self.key_bytes) = (self.keys - 1, self.key_bytes - key.len());
        self.readers -= entry.readers.len();
        Some((key, entry))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, &Entry<E, R>)> {
        self.slots.values().flatten()
    }

    pub fn first_in(&self, slot: Slot) -> Option<Bytes> {
        self.slots.get(&slot)?.keys().next().cloned()
    }

    /// While it is too large, the next key to call back and remove.
    pub fn surplus(&mut self) -> Option<Bytes> {
        let bytes = self.key_bytes + self.keys * KEY_BYTES + self.readers * READER_BYTES;
        if bytes <= BYTES_MAX && (self.keys <= self.keys_max || self.keys_max == 0) {
            return None;
        }
        let (slot, last) = &self.evicted;
        let rest = self
            .slots
            .get(slot)
            .map(|it| it.range::<Bytes, _>((Excluded(last), Unbounded)));
        let later = (self.slots.range((Excluded(slot), Unbounded))).chain(&self.slots);
        let (key, _) = (rest.into_iter().flatten().chain(later.flat_map(|it| it.1))).next()?;
        self.evicted = (Slot::of(key), key.clone());
        Some(self.evicted.1.clone())
    }

    /// Forgets all keys at once. [`Self::free_some`] gives their memory back.
    pub fn clear(&mut self) {
        let slots = std::mem::take(&mut self.slots).into_values();
        self.cleared.extend(slots.map(BTreeMap::into_iter));
        (self.keys, self.key_bytes, self.readers) = (0, 0, 0);
    }

    /// Returns whether more is left.
    #[inline]
    pub fn free_some(&mut self) -> bool {
        let mut left = FREED_PER_TURN;
        while let Some(keys) = self.cleared.last_mut().filter(|_| left > 0) {
            left -= keys.take(left).count();
            self.cleared.pop_if(|it| it.len() == 0);
        }
        !self.cleared.is_empty()
    }
}
