//! Consumer groups, which follow a stream's entries. Times and raw ids have fixed widths.
//!
//! ```text
//! group:    name | last id | entries read | pending entries | consumers
//! pending:  raw id | time of delivery | number of deliveries
//! consumer: name | time seen | time active | the raw ids that are pending for it
//! ```

use super::{Stream, StreamId};
use crate::{Blob, Error, Reader, Writer, tag};
use std::collections::{BTreeMap, BTreeSet};

/// No two of a stream have one name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group<'v> {
    pub name: Blob<'v>,
    pub last_id: StreamId,
    pub entries_read: Option<u64>,
    /// No two have one name, or one pending id.
    pub consumers: Vec<Consumer<'v>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Consumer<'v> {
    pub name: Blob<'v>,
    pub seen_ms: u64,
    pub active_ms: Option<u64>,
    pub pending: Vec<Pending>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pending {
    pub id: StreamId,
    pub delivered_ms: u64,
    pub deliveries: u64,
}

pub fn read<'v>(
    reader: &mut Reader<'v, '_>,
    tag: u8,
    of: &Stream,
) -> Result<Vec<Group<'v>>, Error> {
    let groups = reader.counted(|reader| read_group(reader, tag, of))?;
    are_distinct(groups.iter().map(|it| &it.name))
        .then_some(groups)
        .ok_or(Error::Malformed)
}

fn read_group<'v>(reader: &mut Reader<'v, '_>, tag: u8, of: &Stream) -> Result<Group<'v>, Error> {
    let (name, last_id) = (reader.string()?, (reader.length()?, reader.length()?));
    let entries_read = match tag {
        // Such a stream knows of no entries but those that it has.
        tag::STREAM_1 => (last_id <= of.last_id)
            .then(|| of.entries.partition_point(|it| it.id <= last_id) as u64),
        _ => unless_negative(reader.length()?),
    };
    let listed = reader.counted(|reader| {
        reader.spend(size_of::<Pending>())?;
        Ok(Pending {
            id: raw_id(reader)?,
            delivered_ms: time(reader)?.unwrap_or(0),
            deliveries: unless_negative(reader.length()?).unwrap_or(0),
        })
    })?;
    let mut unowned = BTreeMap::from_iter(listed.iter().map(|it| (it.id, it)));
    let has_repeats = unowned.len() < listed.len();
    let mut consumers = reader.counted(|reader| {
        let (name, seen_ms) = (reader.string()?, time(reader)?);
        let active_ms = match tag {
            tag::STREAM_3.. => time(reader)?,
            _ => seen_ms,
        };
        let own = |it: &mut Reader| {
            unowned
                .remove(&raw_id(it)?)
                .copied()
                .ok_or(Error::Malformed)
        };
        Ok(Consumer {
            name,
            seen_ms: seen_ms.unwrap_or(0),
            active_ms,
            pending: reader.counted(own)?,
        })
    })?;
    if tag == tag::STREAM_5 {
        // `XNACK` has given these back. A consumer without a name has them until another claims them.
        let pending = reader.counted(|it| {
            unowned
                .remove(&raw_id(it)?)
                .copied()
                .ok_or(Error::Malformed)
        });
        let mut pending = pending?;
        pending.sort_by_key(|it| it.id);
        consumers.extend((!pending.is_empty()).then(|| Consumer {
            name: Default::default(),
            seen_ms: 0,
            active_ms: None,
            pending,
        }));
    }
    if has_repeats || !unowned.is_empty() || !are_distinct(consumers.iter().map(|it| &it.name)) {
        return Err(Error::Malformed);
    }
    Ok(Group {
        name,
        last_id,
        entries_read,
        consumers,
    })
}

/// In the format of [`tag::STREAM_3`], which for no groups is the same as the one before.
pub fn write(writer: &mut Writer, groups: &[Group]) {
    let raw = |(ms, seq): StreamId| (u128::from(ms) << 64 | u128::from(seq)).to_be_bytes();
    writer.length(groups.len() as u64);
    for group in groups {
        writer.string(&group.name);
        writer.length(group.last_id.0);
        writer.length(group.last_id.1);
        writer.length(group.entries_read.unwrap_or(u64::MAX));
        let mut all = Vec::from_iter(group.consumers.iter().flat_map(|it| &it.pending));
        all.sort_by_key(|it| it.id);
        writer.length(all.len() as u64);
        for pending in all {
            writer.0.extend(raw(pending.id));
            writer.0.extend(pending.delivered_ms.to_le_bytes());
            writer.length(pending.deliveries);
        }
        writer.length(group.consumers.len() as u64);
        for consumer in &group.consumers {
            writer.string(&consumer.name);
            for time in [consumer.seen_ms, consumer.active_ms.unwrap_or(u64::MAX)] {
                writer.0.extend(time.to_le_bytes());
            }
            writer.length(consumer.pending.len() as u64);
            (writer.0).extend(consumer.pending.iter().flat_map(|it| raw(it.id)));
        }
    }
}

fn raw_id(reader: &mut Reader) -> Result<StreamId, Error> {
    reader.spend(0)?;
    let mut number = || reader.array().map(u64::from_be_bytes);
    Ok((number()?, number()?))
}

fn time(reader: &mut Reader) -> Result<Option<u64>, Error> {
    reader.array().map(u64::from_le_bytes).map(unless_negative)
}

fn unless_negative(number: u64) -> Option<u64> {
    Some(number).filter(|&it| it as i64 >= 0)
}

fn are_distinct<T: Ord>(names: impl ExactSizeIterator<Item = T>) -> bool {
    names.len() == BTreeSet::from_iter(names).len()
}
