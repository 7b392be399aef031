//! Streams: collections whose items are entries, named by their ascending ids. The state of
//! consumer groups is in further items, which come before those.

pub(crate) mod groups;
pub(crate) mod rows;

use crate::collection::{Collection, Type, cost::OPEN_WORK};
use crate::item::Item;
use crate::order::Order;
use crate::outcome::{Outcome, WRONG_TYPE};
use crate::view::View;
use crate::view::touches::Touch;
use std::fmt;
use std::ops::{Range, RangeInclusive};

pub use groups::{extent_of, news_of};
pub use rows::{Consumer, Group, Pending, Update, WholeGroup};

pub(crate) const METADATA_BYTES: usize = 40;
pub(crate) const GROUPED_METADATA_BYTES: usize = METADATA_BYTES + groups::Extension::BYTES;

/// A [`Collection`] that is ranked by id, with a [`History`] as its metadata.
pub struct Stream<'a, 'log> {
    /// Its length and its ranks include the rows of groups.
    pub items: Collection<'a, 'log>,
}

/// An entry's id, which clients write as `ms-seq`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    /// Usually the Unix time in milliseconds at which the entry was added.
    pub ms: u64,
    /// It orders the entries that share their `ms`.
    pub seq: u64,
}

/// What a stream remembers of entries that may be gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The highest id ever given out. A new entry's must be higher.
    pub last_id: StreamId,
    /// The highest id that `XDEL` has removed.
    pub max_deleted_id: StreamId,
    /// How many entries were ever added, whether they remain or not.
    pub entries_added: u64,
}

/// What one `XADD` has added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamEntry<'v> {
    /// It is unique within the stream.
    pub id: StreamId,
    /// The fields with their values, in the order in which they were given.
    pub fields: Vec<Item<'v>>,
}

impl StreamId {
    /// The lower end of every range. No entry has this id.
    pub const MIN: StreamId = StreamId { ms: 0, seq: 0 };
    /// The upper end of every range.
    pub const MAX: StreamId = StreamId {
        ms: u64::MAX,
        seq: u64::MAX,
    };
    /// Every id.
    pub const ALL: RangeInclusive<StreamId> = StreamId::MIN..=StreamId::MAX;

    /// The lowest id above this one, unless this is [`Self::MAX`].
    pub fn next(self) -> Option<StreamId> {
        self.number().checked_add(1).map(StreamId::of_number)
    }

    /// The highest id below this one, unless this is [`Self::MIN`].
    pub fn previous(self) -> Option<StreamId> {
        self.number().checked_sub(1).map(StreamId::of_number)
    }

    fn number(self) -> u128 {
        u128::from(self.ms) << 64 | u128::from(self.seq)
    }

    fn of_number(number: u128) -> StreamId {
        StreamId {
            ms: (number >> 64) as u64,
            seq: number as u64,
        }
    }

    fn encode(self) -> [u8; 16] {
        self.number().to_be_bytes()
    }

    pub(crate) fn decode(bytes: &[u8]) -> StreamId {
        StreamId::of_number(bytes.first_chunk().map_or(0, |&it| u128::from_be_bytes(it)))
    }
}

impl History {
    pub(crate) fn decode(metadata: &[u8]) -> History {
        History {
            last_id: StreamId::decode(metadata),
            max_deleted_id: StreamId::decode(&metadata[16..]),
            entries_added: metadata[32..]
                .first_chunk()
                .map_or(0, |&it| u64::from_be_bytes(it)),
        }
    }

    /// The whole metadata, with what follows the history in this one.
    fn encode<'a>(self, keys: &mut View<'a, '_>, metadata: &[u8]) -> &'a [u8] {
        let ids = [self.last_id.encode(), self.max_deleted_id.encode()];
        let added = self.entries_added.to_be_bytes();
        keys.join(&[ids.as_flattened(), &added, &metadata[METADATA_BYTES..]])
    }
}

impl<'v> StreamEntry<'v> {
    /// Whether it only stands for an entry that is gone. Any other has a field.
    pub fn is_deleted(&self) -> bool {
        self.fields.is_empty()
    }

    pub(crate) fn decode(item: Item<'v>) -> Self {
        StreamEntry {
            id: StreamId::decode(item.name),
            fields: Item::decode_all(item.value).collect(),
        }
    }

    fn read(keys: &mut View, item: Item<'v>) -> Outcome<Self> {
        let entry = StreamEntry::decode(item);
        keys.charge(256 + 128 * entry.fields.len()).map(|()| entry)
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}", self.ms, self.seq)
    }
}

impl<'a: 'log, 'log> Stream<'a, 'log> {
    /// A missing key is an empty stream, and a key of another type is an error.
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Self> {
        keys.count_work(OPEN_WORK);
        let items = match keys.get(key)? {
            Some(value) => Collection::of_value(keys, key, value)?,
            None => Some(Collection::blank(key, Type::Stream, None)),
        };
        let items = items
            .filter(|it| it.type_of().is_stream())
            .ok_or(WRONG_TYPE)?;
        Ok(Stream { items })
    }

    /// The number of entries.
    #[expect(clippy::len_without_is_empty, reason = "no command asks that")]
    pub fn len(&self) -> u64 {
        self.items.len().saturating_sub(self.extension().rows)
    }

    /// About how many leaves its tree has.
    pub fn leaves(&self) -> u64 {
        let leaf_bytes = self.items.type_of().ranked().leaf_bytes_max;
        self.items.stored_bytes().div_ceil(leaf_bytes as u64)
    }

    /// It is all zeros for a stream that does not exist.
    pub fn history(&self) -> History {
        History::decode(self.items.metadata())
    }

    /// This creates the stream if it does not exist.
    pub fn set_history(&mut self, keys: &mut View<'a, 'log>, history: History) {
        let metadata = history.encode(keys, self.items.metadata());
        self.items.set_metadata(keys, metadata);
    }

    /// The entries' ids must ascend from above the last one's.
    pub fn append(&mut self, keys: &mut View<'a, 'log>, entries: &[StreamEntry]) -> Outcome {
        let old = self.history();
        let history = History {
            last_id: entries.last().map_or(old.last_id, |entry| entry.id),
            entries_added: old.entries_added.saturating_add(entries.len() as u64),
            ..old
        };
        (self.items).plan_metadata(history.encode(keys, self.items.metadata()));
        let items = as_items(keys, entries);
        self.items.insert_at(keys, self.items.len(), items)?;
        self.announce(keys);
        Ok(())
    }

    /// The running command writes the entry with this id, which it has named.
    pub fn note_entry(&self, keys: &mut View<'a, 'log>, id: StreamId) {
        (keys.touches).note(self.items.key(), [(id.ms, id.seq)], Touch::Ended);
    }

    /// Returns whether the entry was there.
    pub fn delete(&mut self, keys: &mut View<'a, 'log>, id: StreamId) -> Outcome<bool> {
        self.note_entry(keys, id);
        let ranks = self.ranks(keys, id..=id)?;
        if ranks.is_empty() {
            return Ok(false);
        }
        keys.removing(|keys| {
            self.remove_range(keys, ranks)?;
            let mut history = self.history();
            history.max_deleted_id = history.max_deleted_id.max(id);
            self.set_history(keys, history);
            Ok(true)
        })
    }

    /// Removes the entries with these ranks, as a trim does.
    pub fn remove_range(&mut self, keys: &mut View<'a, 'log>, ranks: Range<u64>) -> Outcome {
        self.items.remove_range(keys, self.among_items(ranks))
    }

    /// The ranks of the entries with these ids.
    pub fn ranks(
        &self,
        keys: &mut View<'a, 'log>,
        ids: RangeInclusive<StreamId>,
    ) -> Outcome<Range<u64>> {
        let mut rank = |id: Option<StreamId>| match id {
            Some(StreamId::MIN) => Ok(0),
            Some(id) if id <= self.history().last_id => self
                .items
                .rank(keys, Order::Name.key(Item::named(&id.encode())))
                .map(|rank| rank.saturating_sub(self.extension().rows)),
            _ => Ok(self.len()),
        };
        let (start, end) = (rank(Some(*ids.start())), rank(ids.end().next()));
        let start = start?;
        Ok(start..end?.max(start))
    }

    /// The entries with these ranks, as far as there are any.
    pub fn entries(
        &self,
        keys: &mut View<'a, 'log>,
        ranks: Range<u64>,
    ) -> Outcome<Vec<StreamEntry<'log>>> {
        let items = self.items.range(keys, self.among_items(ranks))?.into_iter();
        items.map(|item| StreamEntry::read(keys, item)).collect()
    }

    /// The entry with each of these ids. One that is not there has no fields.
    pub fn entries_at(
        &self,
        keys: &mut View<'a, 'log>,
        ids: &[StreamId],
    ) -> Outcome<Vec<StreamEntry<'log>>> {
        let mut found = Vec::with_capacity(ids.len());
        keys.gather(ids, |keys, &id| {
            let value = self.items.get(keys, &id.encode())?.unwrap_or_default();
            let entry = StreamEntry::read(keys, Item { name: &[], value })?;
            found.push(StreamEntry { id, ..entry });
            Ok(())
        })?;
        Ok(found)
    }

    /// Every group, with all that belongs to it.
    pub(crate) fn whole_groups(&self, keys: &mut View<'a, 'log>) -> Outcome<Vec<WholeGroup<'log>>> {
        let rows = self.items.range(keys, 0..self.extension().rows)?;
        keys.charge(256 * rows.len())?;
        rows::whole_groups(&rows)
    }

    fn among_items(&self, ranks: Range<u64>) -> Range<u64> {
        let rows = self.extension().rows;
        ranks.start.saturating_add(rows)..ranks.end.saturating_add(rows)
    }
}

/// These entries with their ids and fields encoded.
fn as_items<'a>(keys: &View<'a, '_>, entries: &[StreamEntry]) -> &'a [Item<'a>] {
    let arena = keys.arena();
    arena.alloc_slice_fill_iter(entries.iter().map(|it| Item {
        name: arena.alloc(it.id.encode()),
        value: Item::encode_in(&it.fields, arena),
    }))
}
