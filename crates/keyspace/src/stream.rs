//! Streams: collections whose items are entries, named by their ascending ids.

use crate::collection::{Collection, Type};
use crate::item::Item;
use crate::order::Order;
use crate::outcome::Outcome;
use crate::view::View;
use std::fmt;
use std::ops::{Range, RangeInclusive};

pub(crate) const NOTE_BYTES: usize = 40;

pub struct Stream<'a, 'log> {
    /// For all that needs no ids.
    pub items: Collection<'a, 'log>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    pub ms: u64,
    pub seq: u64,
}

/// What a stream remembers of entries that may be gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub last_id: StreamId,
    pub max_deleted_id: StreamId,
    pub entries_added: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamEntry<'v> {
    pub id: StreamId,
    pub fields: Vec<Item<'v>>,
}

impl StreamId {
    pub const MIN: StreamId = StreamId { ms: 0, seq: 0 };
    pub const MAX: StreamId = StreamId {
        ms: u64::MAX,
        seq: u64::MAX,
    };

    pub fn next(self) -> Option<StreamId> {
        self.number().checked_add(1).map(StreamId::of_number)
    }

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
    pub(crate) fn decode(note: &[u8]) -> History {
        History {
            last_id: StreamId::decode(note),
            max_deleted_id: StreamId::decode(&note[16..]),
            entries_added: note.last_chunk().map_or(0, |&it| u64::from_be_bytes(it)),
        }
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}", self.ms, self.seq)
    }
}

impl<'a: 'log, 'log> Stream<'a, 'log> {
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Self> {
        Collection::open(keys, key, Type::Stream).map(|items| Stream { items })
    }

    pub fn history(&self) -> History {
        History::decode(self.items.note())
    }

    /// This creates the stream if it does not exist.
    pub fn set_history(&mut self, keys: &mut View<'a, 'log>, history: History) {
        let ids = [history.last_id.encode(), history.max_deleted_id.encode()];
        let note = [ids.as_flattened(), &history.entries_added.to_be_bytes()].concat();
        self.items.set_note(keys, &note);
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
