//! Reading and writing a whole value of any type, as `DUMP` and `RESTORE` do.

use crate::collection::{Collection, Hash, Type};
use crate::item::Item;
use crate::outcome::{Outcome, error};
use crate::sorted_set::{Score, SortedSet};
use crate::stream::{History, Stream, StreamEntry, WholeGroup};
use crate::string::{self, Layout};
use crate::view::View;
use std::borrow::Cow;

/// A key's whole value, in a form that does not depend on how it is stored.
#[derive(Clone, Debug, PartialEq)]
pub enum Contents<'v> {
    /// Bitmaps and counters are strings too.
    String(Cow<'v, [u8]>),
    /// The fields with their values, in no particular order.
    Hash(Vec<Item<'v>>),
    /// The same, each with its deadline. At least one has any.
    ExpiringHash(Vec<(Item<'v>, Option<u64>)>),
    /// The members, in no particular order.
    Set(Vec<&'v [u8]>),
    /// The elements, from left to right.
    List(Vec<&'v [u8]>),
    /// Read in the order of ranks, and written in any.
    SortedSet(Vec<(&'v [u8], f64)>),
    /// The entries by ascending id, what the stream remembers of those that are gone, and its groups.
    Stream(Vec<StreamEntry<'v>>, History, Vec<WholeGroup<'v>>),
}

impl<'v> Contents<'v> {
    pub(crate) fn of_hash(fields: Vec<(Item<'v>, Option<u64>)>) -> Self {
        match fields.iter().any(|it| it.1.is_some()) {
            true => Contents::ExpiringHash(fields),
            false => Contents::Hash(fields.into_iter().map(|it| it.0).collect()),
        }
    }

    /// The length of all its names and values together.
    pub fn bytes(&self) -> usize {
        let of_items = |items: &[Item]| items.iter().map(|it| it.name.len() + it.value.len()).sum();
        match self {
            Contents::String(bytes) => bytes.len(),
            Contents::Hash(fields) => of_items(fields),
            Contents::ExpiringHash(fields) => fields.iter().map(|it| of_items(&[it.0])).sum(),
            Contents::Set(names) | Contents::List(names) => names.iter().map(|it| it.len()).sum(),
            Contents::SortedSet(members) => members.iter().map(|it| it.0.len()).sum(),
            Contents::Stream(entries, ..) => entries.iter().map(|it| of_items(&it.fields)).sum(),
        }
    }
}

/// None if the key does not exist.
pub fn read<'a, 'log>(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Option<Contents<'log>>> {
    let Some(value) = keys.get(key)? else {
        return Ok(None);
    };
    let Some(items) = Collection::of_value(keys, key, value)? else {
        return Ok(Some(Contents::String(value.bytes.into())));
    };
    let names = |items: Vec<Item<'log>>| items.iter().map(|item| item.name).collect();
    Ok(Some(match items.type_of() {
        Type::Chunks => {
            let layout = Layout::decode(items.metadata())?;
            keys.set_aside(layout.len)?;
            Contents::String(layout.join(items.all(keys)?).into())
        }
        Type::Hash => Contents::of_hash(Hash { items }.all_with_deadlines(keys)?),
        Type::Set => Contents::Set(names(items.all(keys)?)),
        Type::List => Contents::List(names(items.all(keys)?)),
        Type::SortedSet => {
            let members = items.all(keys)?.into_iter();
            Contents::SortedSet(members.map(|item| (item.name, Score::of(item))).collect())
        }
        Type::Stream | Type::GroupedStream => {
            let stream = Stream { items };
            let groups = stream.whole_groups(keys);
            Contents::Stream(
                stream.entries(keys, 0..u64::MAX)?,
                stream.history(),
                groups?,
            )
        }
    }))
}

/// Replaces whatever the key has. An empty collection deletes it, unless that is a stream. Of
/// several fields or members with one name, the last counts.
pub fn write<'a>(
    keys: &mut View<'a, '_>,
    key: &'a [u8],
    contents: &Contents,
    expires_at_ms: Option<u64>,
) -> Outcome {
    let blank = |of| Collection::blank(key, of, expires_at_ms);
    match contents {
        Contents::String(bytes) => {
            string::check_length(keys, bytes.len())?;
            let bytes = keys.keep(bytes);
            string::put_sparsely(keys, key, expires_at_ms, bytes)
        }
        Contents::Hash(fields) => blank(Type::Hash).replace_all(keys, fields.clone()),
        Contents::ExpiringHash(fields) => {
            let items = blank(Type::Hash);
            Hash { items }.fill(keys, fields)
        }
        Contents::Set(members) => blank(Type::Set).replace_all(keys, named(members)),
        Contents::List(elements) => blank(Type::List).replace_all(keys, named(elements)),
        Contents::SortedSet(members) => {
            if members.iter().any(|(_, score)| score.is_nan()) {
                return Err(error("ERR a score is not a number"));
            }
            let items = blank(Type::SortedSet);
            SortedSet { items }.replace_all(keys, members)
        }
        Contents::Stream(entries, history, groups) => {
            let ends_in_time = entries.last().is_none_or(|last| last.id <= history.last_id);
            if !entries.is_sorted_by(|a, b| a.id < b.id) || !ends_in_time {
                return Err(error("ERR a stream's ids are out of order"));
            }
            if !groups.is_empty() {
                return Stream::build(
                    keys,
                    blank(Type::GroupedStream),
                    (entries, *history),
                    groups,
                );
            }
            let items = blank(Type::Stream);
            let mut stream = Stream { items };
            stream.append(keys, entries)?;
            stream.set_history(keys, *history);
            Ok(())
        }
    }
}

fn named<'v>(names: &[&'v [u8]]) -> Vec<Item<'v>> {
    names.iter().copied().map(Item::named).collect()
}
