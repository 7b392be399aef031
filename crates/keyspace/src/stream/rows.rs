//! How the state of consumer groups is stored: as *rows*, which are items of the stream itself.
//!
//! A row's name begins with the id 0-0, which no entry has, so all rows come before the first entry.
//! The rest of the name, and the value, are:
//!
//! ```text
//! 0 name               -> a group:    its number, its last delivered id, how many entries it has read
//! group 0 name         -> a consumer: its number, when it was last seen, when it was last active
//! group 1 id           -> a pending entry: its consumer, when it was last delivered, and how often
//! group 2 consumer     -> that consumer's name
//! group 2 consumer id  -> nothing: the entry is pending for that consumer
//! ```
//!
//! The tree counts its items, so the number of rows of any kind is the difference of two ranks.

use super::StreamId;
use crate::item::{Item, Varint};
use crate::outcome::{CORRUPT, Outcome};
use std::collections::BTreeMap;

const PREFIX: [u8; 16] = [0; 16];
/// It stands for a number that is not known, as -1 does in Redis's files.
const NONE: u64 = u64::MAX;

/// Some consumers that share a stream's entries among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Group<'v> {
    /// It is unique within the stream.
    pub name: &'v [u8],
    /// What stands for the name in other rows. The first is 1.
    pub number: u64,
    /// The entries above this have yet to be delivered.
    pub last_id: StreamId,
    /// How many entries were ever added up to that one, if that is known.
    pub entries_read: Option<u64>,
}

/// A member of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Consumer<'v> {
    /// It is unique within the group.
    pub name: &'v [u8],
    /// What stands for the name in other rows.
    pub number: u64,
    /// When it last asked for entries, as a Unix time.
    pub seen_ms: u64,
    /// When it last got an entry to acknowledge.
    pub active_ms: Option<u64>,
}

/// An entry that has been delivered and not acknowledged. The entry itself may have been deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pending {
    /// That of the entry.
    pub id: StreamId,
    /// The number of the consumer that has it.
    pub consumer: u64,
    /// When it was last delivered, as a Unix time.
    pub delivered_ms: u64,
    /// How often it has been delivered.
    pub deliveries: u64,
}

/// A group with all that belongs to it. When it is written, the numbers in it are ignored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeGroup<'v> {
    /// No other of its stream has the same name.
    pub group: Group<'v>,
    /// Each with its pending entries. No name or id occurs twice.
    pub consumers: Vec<(Consumer<'v>, Vec<Pending>)>,
}

/// Rows to write and to remove. No row may be among both.
#[derive(Default)]
pub struct Update {
    pub(super) puts: Vec<(Vec<u8>, Vec<u8>)>,
    pub(super) removals: Vec<Vec<u8>>,
    /// The highest number of a group or a consumer among them.
    pub(super) last_number: u64,
    pub(super) adds_rows: bool,
    /// The pending entries among them, each as its group's number and its id.
    pub(super) pending: Vec<(u64, u64, u64)>,
}

/// A run of neighbouring rows, given by what their names begin with.
pub(super) struct Section(Vec<u8>);

impl Section {
    pub fn groups() -> Section {
        Section::of_group(0)
    }

    /// All that belongs to a group, but for the group's own row.
    pub fn of_group(number: u64) -> Section {
        let mut start = Vec::with_capacity(64);
        start.extend(PREFIX);
        Section(start).then(number)
    }

    pub fn consumers(group: &Group) -> Section {
        Section(Section::of_group(group.number).named(&[0]))
    }

    /// The pending entries of one consumer, or of all.
    pub fn pending(group: &Group, consumer: Option<u64>) -> Section {
        let all = Section::of_group(group.number);
        match consumer {
            None => Section(all.named(&[1])),
            Some(number) => Section(all.named(&[2])).then(number),
        }
    }

    pub fn named(mut self, name: &[u8]) -> Vec<u8> {
        self.0.extend_from_slice(name);
        self.0
    }

    pub fn at(self, id: StreamId) -> Vec<u8> {
        self.then(id.ms).then(id.seq).0
    }

    /// The lowest name in it, and the lowest above it.
    pub fn bounds(&self) -> [Vec<u8>; 2] {
        let last = self.0.iter().rposition(|&byte| byte < u8::MAX);
        let last = last.expect("every name begins with zeros");
        let end = [&self.0[..last], &[self.0[last] + 1]].concat();
        [self.0.clone(), end]
    }

    /// What is left of a row's name if it is in this section.
    pub fn rest_of<'v>(&self, row: Item<'v>) -> Option<&'v [u8]> {
        row.name.strip_prefix(&self.0[..])
    }

    /// A number's length comes first, so that names sort as the numbers do.
    fn then(mut self, number: u64) -> Section {
        let digits = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
        self.0.push(digits.len() as u8);
        Section(self.named(digits))
    }
}

/// Reads what [`Section::at`] has added to a name.
pub(super) fn decode_id(mut bytes: &[u8]) -> Outcome<StreamId> {
    let mut number = || {
        let length = usize::from(*bytes.split_off_first()?);
        let digits = bytes.split_off(..length)?.iter();
        Some(digits.fold(0, |number, &digit| number << 8 | u64::from(digit)))
    };
    let (ms, seq) = number().zip(number()).ok_or(CORRUPT)?;
    Ok(StreamId { ms, seq })
}

pub(crate) fn is_row(item: &Item) -> bool {
    item.name.starts_with(&PREFIX)
}

/// These have a fixed width, so that changing them needs no more memory.
pub(super) fn encode_numbers<const N: usize>(numbers: [u64; N]) -> Vec<u8> {
    numbers.map(u64::to_be_bytes).concat()
}

pub(super) fn decode_numbers<const N: usize>(bytes: &[u8]) -> Outcome<[u64; N]> {
    let numbers = <[[u8; 8]; N]>::try_from(bytes.as_chunks().0).map_err(|_| CORRUPT)?;
    Ok(numbers.map(u64::from_be_bytes))
}

impl<'v> Group<'v> {
    pub(super) fn decode(name: &'v [u8], value: &[u8]) -> Outcome<Self> {
        let [number, ms, seq, entries_read] = decode_numbers(value)?;
        Ok(Group {
            name,
            number,
            last_id: StreamId { ms, seq },
            entries_read: Some(entries_read).filter(|&it| it != NONE),
        })
    }
}

impl<'v> Consumer<'v> {
    pub(super) fn decode(name: &'v [u8], value: &[u8]) -> Outcome<Self> {
        let [number, seen_ms, active_ms] = decode_numbers(value)?;
        Ok(Consumer {
            name,
            number,
            seen_ms,
            active_ms: Some(active_ms).filter(|&it| it != NONE),
        })
    }
}

impl Pending {
    pub(super) fn decode(id: StreamId, mut value: &[u8]) -> Outcome<Pending> {
        let mut number = || Varint::read(&mut value).ok_or(CORRUPT);
        Ok(Pending {
            id,
            consumer: number()?,
            delivered_ms: number()?,
            deliveries: number()?,
        })
    }
}

impl Update {
    /// Writes a group that `is_new`, or whose position has changed.
    pub fn group(&mut self, group: &Group, is_new: bool) {
        let (id, entries_read) = (group.last_id, group.entries_read.unwrap_or(NONE));
        let value = encode_numbers([group.number, id.ms, id.seq, entries_read]);
        self.puts.push((Section::groups().named(group.name), value));
        self.last_number = self.last_number.max(group.number);
        self.adds_rows |= is_new;
    }

    /// Writes a consumer that `is_new`, or whose times have changed.
    pub fn consumer(&mut self, group: &Group, consumer: &Consumer, is_new: bool) {
        let active_ms = consumer.active_ms.unwrap_or(NONE);
        let value = encode_numbers([consumer.number, consumer.seen_ms, active_ms]);
        (self.puts).push((Section::consumers(group).named(consumer.name), value));
        if is_new {
            let Section(name) = Section::pending(group, Some(consumer.number));
            self.puts.push((name, consumer.name.to_vec()));
        }
        self.last_number = self.last_number.max(consumer.number);
        self.adds_rows |= is_new;
    }

    /// Replaces what is pending under one id.
    pub fn pending(&mut self, group: &Group, old: Option<Pending>, new: Option<Pending>) {
        let name = |id, consumer| Section::pending(group, consumer).at(id);
        if let Some(it) = new {
            let [consumer, time, count] =
                [it.consumer, it.delivered_ms, it.deliveries].map(Varint::new);
            (self.puts).push((name(it.id, None), [&*consumer, &time, &count].concat()));
        } else {
            self.removals.extend(old.map(|it| name(it.id, None)));
        }
        if old.map(|it| it.consumer) != new.map(|it| it.consumer) {
            let of_owner = |it: Pending| name(it.id, Some(it.consumer));
            self.removals.extend(old.map(of_owner));
            self.puts.extend(new.map(|it| (of_owner(it), Vec::new())));
        }
        self.adds_rows |= old.is_none() && new.is_some();
        (self.pending).extend(old.or(new).map(|it| (group.number, it.id.ms, it.id.seq)));
    }

    /// All rows of these groups, under new numbers.
    pub(super) fn of_whole(groups: &[WholeGroup]) -> Update {
        let mut update = Update::default();
        for (number, whole) in (1..).zip(groups) {
            let group = Group {
                number,
                ..whole.group
            };
            update.group(&group, true);
            for (number, &(consumer, ref pending)) in (1..).zip(&whole.consumers) {
                update.consumer(&group, &Consumer { number, ..consumer }, true);
                for &entry in pending {
                    let consumer = number;
                    update.pending(&group, None, Some(Pending { consumer, ..entry }));
                }
            }
        }
        update
    }

    pub(super) fn items(&self) -> Vec<Item<'_>> {
        let puts = self.puts.iter();
        puts.map(|(name, value)| Item { name, value }).collect()
    }
}

/// The groups that have these rows, which are all of one stream's, in order.
pub(crate) fn whole_groups<'v>(rows: &[Item<'v>]) -> Outcome<Vec<WholeGroup<'v>>> {
    let rows_of = |section: Section| {
        let start = rows.partition_point(|row| row.name < &section.0[..]);
        (rows[start..].iter()).map_while(move |&row| Some((section.rest_of(row)?, row.value)))
    };
    let whole = |(name, value)| {
        let group = Group::decode(name, value)?;
        let (mut consumers, mut positions) = (Vec::new(), BTreeMap::new());
        for (name, value) in rows_of(Section::consumers(&group)) {
            let consumer = Consumer::decode(name, value)?;
            positions.insert(consumer.number, consumers.len());
            consumers.push((consumer, Vec::new()));
        }
        for (id, value) in rows_of(Section::pending(&group, None)) {
            let pending = Pending::decode(decode_id(id)?, value)?;
            let &owner = positions.get(&pending.consumer).ok_or(CORRUPT)?;
            consumers[owner].1.push(pending);
        }
        Ok(WholeGroup { group, consumers })
    };
    rows_of(Section::groups()).map(whole).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_bytes_and_read_back_as_they_were() {
        let id = StreamId { ms: 0x1ff, seq: 0 };
        let group = Group {
            name: b"g",
            number: 1,
            last_id: id,
            entries_read: None,
        };
        let consumer = Consumer {
            name: b"c",
            number: 1,
            seen_ms: 7,
            active_ms: Some(6),
        };
        let pending = Pending {
            id,
            consumer: 1,
            delivered_ms: 300,
            deliveries: 2,
        };
        let consumers = vec![(consumer, vec![pending])];
        let groups = [WholeGroup { group, consumers }];
        let update = Update::of_whole(&groups);
        let mut rows = update.items();
        rows.sort_by_key(|row| row.name);
        let expected: [(&[u8], &[u8]); _] = [
            (b"\0g", &encode_numbers([1, 0x1ff, 0, u64::MAX])),
            (b"\x01\x01\0c", &encode_numbers([1, 7, 6])),
            (b"\x01\x01\x01\x02\x01\xff\0", b"\x01\xac\x02\x02"),
            (b"\x01\x01\x02\x01\x01", b"c"),
            (b"\x01\x01\x02\x01\x01\x02\x01\xff\0", b""),
        ];
        let found = Vec::from_iter(rows.iter().map(|row| (&row.name[16..], row.value)));
        assert_eq!(found, expected);
        assert_eq!(whole_groups(&rows).unwrap(), groups);
    }

    #[test]
    fn a_section_ends_before_that_of_the_next_number() {
        for number in [1, 0xff, 0x1ff, 0xffff] {
            let [start, end] = Section::of_group(number).bounds();
            assert!(start < end && Section::of_group(number).named(&[0xff; 9]) < end);
            assert!(end <= Section::of_group(number + 1).0);
        }
    }
}
