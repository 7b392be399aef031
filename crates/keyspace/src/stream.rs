//! Streams: collections whose items are entries, named by their ascending ids.

use crate::collection::{Collection, Type};
use crate::item::Item;
use crate::order::Order;
use crate::outcome::Outcome;
use crate::view::View;
use std::fmt;
use std::ops::{Range, RangeInclusive};

pub(crate) const METADATA_BYTES: usize = 40;

/// A [`Collection`] that is ranked by id, with a [`History`] as its metadata.
pub struct Stream<'a, 'log> {
    /// For all that needs no ids.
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
            entries_added: metadata
                .last_chunk()
                .map_or(0, |&it| u64::from_be_bytes(it)),
        }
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
        Collection::open(keys, key, Type::Stream).map(|items| Stream { items })
    }

    /// It is all zeros for a stream that does not exist.
    pub fn history(&self) -> History {
        History::decode(self.items.metadata())
    }

    /// This creates the stream if it does not exist.
    pub fn set_history(&mut self, keys: &mut View<'a, 'log>, history: History) {
        let ids = [history.last_id.encode(), history.max_deleted_id.encode()];
        let metadata = [ids.as_flattened(), &history.entries_added.to_be_bytes()].concat();
        self.items.set_metadata(keys, &metadata);
    }

    /// The entries' ids must ascend from above the last one's.
    pub fn append(&mut self, keys: &mut View<'a, 'log>, entries: &[StreamEntry]) -> Outcome {
        let encode = |entry: &StreamEntry| {
            (
                entry.id.encode(),
                Item::encode_all(entry.fields.iter().copied()),
            )
        };
        let encoded: Vec<_> = entries.iter().map(encode).collect();
        let items: Vec<_> = encoded
            .iter()
            .map(|(name, value)| Item { name, value })
            .collect();
        let old = self.history();
        let history = History {
            last_id: entries.last().map_or(old.last_id, |entry| entry.id),
            entries_added: old.entries_added.saturating_add(entries.len() as u64),
            ..old
        };
        self.items.insert_at(keys, self.items.len(), &items)?;
        self.set_history(keys, history);
        Ok(())
    }

    /// Returns whether the entry was there.
    pub fn delete(&mut self, keys: &mut View<'a, 'log>, id: StreamId) -> Outcome<bool> {
        let ranks = self.ranks(keys, id..=id)?;
        if ranks.is_empty() {
            return Ok(false);
        }
        keys.removing(|keys| {
            self.items.remove_range(keys, ranks)?;
            let mut history = self.history();
            history.max_deleted_id = history.max_deleted_id.max(id);
            self.set_history(keys, history);
            Ok(true)
        })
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
                .rank(keys, Order::Name.key(Item::named(&id.encode()))),
            _ => Ok(self.items.len()),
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
        let items = self.items.range(keys, ranks)?;
        let decode = |item: Item<'log>| {
            let fields: Vec<_> = Item::decode_all(item.value).collect();
            keys.charge(256 + 128 * fields.len())?;
            let id = StreamId::decode(item.name);
            Ok(StreamEntry { id, fields })
        };
        items.into_iter().map(decode).collect()
    }
}
