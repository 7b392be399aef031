//! Finding and changing a stream's consumer groups. Each step takes O(log n), however many entries
//! are pending.

use super::rows::{self, Consumer, Group, Pending, Section, Update, WholeGroup};
use super::{History, METADATA_BYTES, Stream, StreamEntry, StreamId, as_items};
use crate::collection::header::{Header, Shape};
use crate::collection::{Collection, Type};
use crate::item::Item;
use crate::order::Order;
use crate::outcome::{CORRUPT, Outcome};
use crate::view::View;
use crate::view::touches::Touch;
use scatterback_log::Kind;
use siphasher::sip::SipHasher13;
use std::ops::{Range, RangeInclusive};

/// A row without a long name takes less memory than this.
const SHORT_ROW_BYTES: usize = 128;
/// What making or decoding a row costs, in bytes copied.
const ROW_WORK: usize = 512;

/// What follows the [`History`] in the metadata of a stream that has had groups.
#[derive(Clone, Copy, Default)]
pub(super) struct Extension {
    pub rows: u64,
    /// Groups and consumers are numbered in one series.
    last_number: u64,
    /// See [`news_of`].
    news: u64,
}

/// If this is a stream with groups: a number that changes whenever a waiting reader may have
/// something to do. Deliveries and acknowledgements leave it alone, so they need wake nobody.
pub fn news_of(kind: Kind, value: &[u8]) -> Option<u64> {
    let of = Type::of(kind, value).filter(|&it| it == Type::GroupedStream)?;
    Extension::decode(Header::decode(of, kind, value)?.metadata).map(|it| it.news)
}

/// If this is a stream with groups: its history, and how many entries it has.
pub fn extent_of(kind: Kind, value: &[u8]) -> Option<(History, u64)> {
    let of = Type::of(kind, value).filter(|&it| it == Type::GroupedStream)?;
    let header = Header::decode(of, kind, value)?;
    let items = match header.shape {
        Shape::Whole(items) => Item::walk(items).count() as u64,
        Shape::Paged(paged) => paged.items,
    };
    let rows = Extension::decode(header.metadata)?.rows;
    Some((History::decode(header.metadata), items.saturating_sub(rows)))
}

/// The same metadata of a stream, with another number for [`news_of`] if it has one.
pub(crate) fn with_news(keys: &View, metadata: &[u8]) -> Vec<u8> {
    let Some(old) = Extension::decode(metadata) else {
        return metadata.to_vec();
    };
    let news = SipHasher13::new_with_keys(keys.fresh_number(), 0).hash(metadata);
    Extension { news, ..old }.after(metadata)
}

impl Extension {
    pub const BYTES: usize = 24;

    pub fn decode(metadata: &[u8]) -> Option<Extension> {
        let [rows, last_number, news] = rows::decode_numbers(&metadata[METADATA_BYTES..]).ok()?;
        Some(Extension {
            rows,
            last_number,
            news,
        })
    }

    /// The whole metadata, with the history of this one.
    fn after(self, metadata: &[u8]) -> Vec<u8> {
        let own = rows::encode_numbers([self.rows, self.last_number, self.news]);
        [&metadata[..METADATA_BYTES], &own].concat()
    }
}

impl<'a: 'log, 'log> Stream<'a, 'log> {
    /// The number for a new group or consumer. An [`Update`] can add only one.
    pub fn next_number(&self) -> u64 {
        self.extension().last_number + 1
    }

    /// The group with this name.
    pub fn group(
        &self,
        keys: &mut View<'a, 'log>,
        name: &'log [u8],
    ) -> Outcome<Option<Group<'log>>> {
        let value = self.row(keys, &Section::groups().named(name))?;
        value.map(|it| Group::decode(name, it)).transpose()
    }

    /// All groups, by name.
    pub fn groups(&self, keys: &mut View<'a, 'log>) -> Outcome<Vec<Group<'log>>> {
        let section = Section::groups();
        self.read(keys, &section, section.bounds(), u64::MAX, Group::decode)
    }

    /// How many groups there are.
    pub fn count_groups(&self, keys: &mut View<'a, 'log>) -> Outcome<u64> {
        self.count(keys, Section::groups().bounds())
    }

    /// The group's consumer with this name.
    pub fn consumer(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
        name: &'log [u8],
    ) -> Outcome<Option<Consumer<'log>>> {
        let value = self.row(keys, &Section::consumers(group).named(name))?;
        value.map(|it| Consumer::decode(name, it)).transpose()
    }

    /// The name of a pending entry's consumer.
    pub fn owner(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
        of: Pending,
    ) -> Outcome<&'log [u8]> {
        let name = Section::pending(group, Some(of.consumer)).named(&[]);
        self.row(keys, &name)?.ok_or(CORRUPT)
    }

    /// All of the group's consumers, by name.
    pub fn consumers(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
    ) -> Outcome<Vec<Consumer<'log>>> {
        let section = Section::consumers(group);
        self.read(keys, &section, section.bounds(), u64::MAX, Consumer::decode)
    }

    /// How many consumers the group has.
    pub fn count_consumers(&self, keys: &mut View<'a, 'log>, group: &Group) -> Outcome<u64> {
        self.count(keys, Section::consumers(group).bounds())
    }

    /// What is pending under each of these ids.
    pub fn pending_at(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
        ids: &[StreamId],
    ) -> Outcome<Vec<Option<Pending>>> {
        let mut found = Vec::with_capacity(ids.len());
        keys.gather(ids, |keys, &id| {
            let value = self.row(keys, &Section::pending(group, None).at(id))?;
            found.push(value.map(|it| Pending::decode(id, it)).transpose()?);
            Ok(())
        })?;
        Ok(found)
    }

    /// The first `count` entries with these ids that are pending for the consumer with this number,
    /// or for any.
    pub fn pending(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
        consumer: Option<u64>,
        ids: RangeInclusive<StreamId>,
        count: u64,
    ) -> Outcome<Vec<Pending>> {
        let section = Section::pending(group, consumer);
        let bounds = bounds_of_pending(group, consumer, ids);
        if consumer.is_none() {
            let decode = |id, value| Pending::decode(rows::decode_id(id)?, value);
            return self.read(keys, &section, bounds, count, decode);
        }
        let ids = self.read(keys, &section, bounds, count, |id, _| rows::decode_id(id))?;
        let found = self.pending_at(keys, group, &ids)?.into_iter();
        found.map(|it| it.ok_or(CORRUPT)).collect()
    }

    /// How many entries are pending for the consumer with this number, or for any.
    pub fn count_pending(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
        consumer: Option<u64>,
    ) -> Outcome<u64> {
        self.count(keys, bounds_of_pending(group, consumer, StreamId::ALL))
    }

    /// The lowest and the highest id that are pending, if any is.
    pub fn pending_span(
        &self,
        keys: &mut View<'a, 'log>,
        group: &Group,
    ) -> Outcome<Option<[StreamId; 2]>> {
        let section = Section::pending(group, None);
        let ranks = self.row_ranks(keys, section.bounds())?;
        if ranks.is_empty() {
            return Ok(None);
        }
        let [first, last] = [ranks.start, ranks.end - 1].map(|rank| {
            let row = self.items.at(keys, rank)?;
            rows::decode_id(row.and_then(|it| section.rest_of(it)).ok_or(CORRUPT)?)
        });
        Ok(Some([first?, last?]))
    }

    /// Makes these changes. This creates the stream if it does not exist.
    ///
    /// Workers must be able to empty a queue that has filled the memory. So rows may be added even
    /// then, for as long as they take under 1% of their stream.
    pub fn update(&mut self, keys: &mut View<'a, 'log>, update: &Update) -> Outcome {
        let rows = self.extension().rows + update.puts.len() as u64;
        let is_short =
            |(name, value): &(Vec<u8>, Vec<u8>)| name.len() + value.len() < SHORT_ROW_BYTES;
        let is_slight = rows * SHORT_ROW_BYTES as u64 <= self.items.stored_bytes() / 100
            && update.puts.iter().all(is_short);
        match is_slight || !update.adds_rows {
            true => keys.removing(|keys| self.apply(keys, update)),
            false => self.apply(keys, update),
        }
    }

    /// Wakes the readers that wait for this stream.
    pub fn announce(&mut self, keys: &mut View<'a, 'log>) {
        if self.items.type_of() == Type::GroupedStream {
            let metadata = with_news(keys, self.items.metadata());
            keys.removing(|keys| self.items.set_metadata(keys, &metadata));
        }
    }

    /// Removes a group with its consumers and its pending entries.
    pub fn remove_group(&mut self, keys: &mut View<'a, 'log>, group: &Group) -> Outcome {
        let own = vec![Section::groups().named(group.name)];
        self.remove_rows(keys, Section::of_group(group.number), own)?;
        self.announce(keys);
        Ok(())
    }

    /// Removes a consumer, and returns how many entries were pending for it.
    pub fn remove_consumer(
        &mut self,
        keys: &mut View<'a, 'log>,
        group: &Group,
        consumer: &Consumer,
    ) -> Outcome<u64> {
        let section = Section::pending(group, Some(consumer.number));
        let bounds = bounds_of_pending(group, Some(consumer.number), StreamId::ALL);
        let name = |id, _| Ok(Section::pending(group, None).named(id));
        let mut others = self.read(keys, &section, bounds, u64::MAX, name)?;
        let pending = others.len() as u64;
        others.push(Section::consumers(group).named(consumer.name));
        self.remove_rows(keys, section, others).map(|()| pending)
    }

    /// Replaces whatever a key has by a stream with groups. `items` is a blank one of that type.
    pub(crate) fn build(
        keys: &mut View<'a, 'log>,
        mut items: Collection<'a, 'log>,
        (entries, history): (&[StreamEntry], History),
        groups: &[WholeGroup],
    ) -> Outcome {
        let consumers = groups.iter().flat_map(|it| &it.consumers);
        let rows = groups.len() + consumers.map(|it| 2 + 2 * it.1.len()).sum::<usize>();
        keys.charge(rows * ROW_WORK)?;
        keys.set_aside(rows * SHORT_ROW_BYTES)?;
        let update = Update::of_whole(groups);
        let entries = as_items(keys, entries);
        items.replace_all(keys, [&update.items(), entries].concat())?;
        let extension = Extension {
            rows: rows as u64,
            last_number: update.last_number,
            news: keys.fresh_number(),
        };
        let metadata = extension.after(history.encode(keys, items.metadata()));
        items.set_metadata(keys, &metadata);
        Ok(())
    }

    pub(super) fn extension(&self) -> Extension {
        Extension::decode(self.items.metadata()).unwrap_or_default()
    }

    fn apply(&mut self, keys: &mut View<'a, 'log>, update: &Update) -> Outcome {
        keys.charge((update.puts.len() + update.removals.len()) * ROW_WORK)?;
        (keys.touches).note(self.items.key(), &update.pending, Touch::Ended);
        let (old, entries) = (self.extension(), self.len());
        if self.items.type_of() == Type::Stream {
            let metadata = with_news(keys, &old.after(self.items.metadata()));
            self.items.set_type(keys, Type::GroupedStream, &metadata)?;
        }
        let removals = Vec::from_iter(update.removals.iter().map(Vec::as_slice));
        let puts = update.items();
        let names = removals
            .iter()
            .copied()
            .chain(puts.iter().map(|it| it.name));
        self.items.prefetch(keys, names)?;
        self.items.remove_all(keys, &removals)?;
        self.items.put_all(keys, &puts)?;
        self.recount(keys, entries, old.last_number.max(update.last_number));
        Ok(())
    }

    fn remove_rows(
        &mut self,
        keys: &mut View<'a, 'log>,
        section: Section,
        others: Vec<Vec<u8>>,
    ) -> Outcome {
        let (entries, ranks) = (self.len(), self.row_ranks(keys, section.bounds())?);
        self.items.remove_range(keys, ranks)?;
        let others = Vec::from_iter(others.iter().map(Vec::as_slice));
        self.items.remove_all(keys, &others)?;
        keys.removing(|keys| self.recount(keys, entries, self.extension().last_number));
        Ok(())
    }

    /// Ends a change to the rows of a stream with so many entries.
    fn recount(&mut self, keys: &mut View<'a, 'log>, entries: u64, last_number: u64) {
        let (old, rows) = (self.extension(), self.items.len().saturating_sub(entries));
        if (rows, last_number) != (old.rows, old.last_number) {
            let new = Extension {
                rows,
                last_number,
                ..old
            };
            (self.items).set_metadata(keys, &new.after(self.items.metadata()));
        }
    }

    fn row(&self, keys: &mut View<'a, 'log>, name: &[u8]) -> Outcome<Option<&'log [u8]>> {
        keys.charge(ROW_WORK + 2 * name.len())?;
        self.items.get(keys, name)
    }

    fn row_ranks(&self, keys: &mut View<'a, 'log>, bounds: [Vec<u8>; 2]) -> Outcome<Range<u64>> {
        keys.charge(2 * ROW_WORK)?;
        let [start, end] =
            bounds.map(|it| self.items.rank(keys, Order::Name.key(Item::named(&it))));
        let start = start?;
        Ok(start..end?.max(start))
    }

    fn count(&self, keys: &mut View<'a, 'log>, bounds: [Vec<u8>; 2]) -> Outcome<u64> {
        self.row_ranks(keys, bounds).map(|it| it.end - it.start)
    }

    /// Decodes the first `count` rows within `bounds`, from the rests of their names and their values.
    fn read<T>(
        &self,
        keys: &mut View<'a, 'log>,
        section: &Section,
        bounds: [Vec<u8>; 2],
        count: u64,
        decode: impl Fn(&'log [u8], &'log [u8]) -> Outcome<T>,
    ) -> Outcome<Vec<T>> {
        let Range { start, end } = self.row_ranks(keys, bounds)?;
        let rows = (self.items).range(keys, start..end.min(start.saturating_add(count)))?;
        keys.charge(rows.len() * ROW_WORK)?;
        let decode = |row: Item<'log>| decode(section.rest_of(row).ok_or(CORRUPT)?, row.value);
        rows.into_iter().map(decode).collect()
    }
}

fn bounds_of_pending(
    group: &Group,
    consumer: Option<u64>,
    ids: RangeInclusive<StreamId>,
) -> [Vec<u8>; 2] {
    let name = |&id| Section::pending(group, consumer).at(id);
    let mut end = name(ids.end());
    end.push(0);
    [name(ids.start()), end]
}
