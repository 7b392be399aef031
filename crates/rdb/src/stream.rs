//! Streams. Their entries come in nodes, each an id and a listpack:
//!
//! ```text
//! node:  live entries | deleted entries | count | the usual fields' names | 0 | entries
//! entry: flags | ms - node's | seq - node's | values, or count and fields | its number of elements
//! ```

mod groups;

pub use groups::{Consumer, Group, Pending};

use crate::packed::{self, ListpackBuilder};
use crate::{Blob, Error, Reader, Writer, tag};

const IS_DELETED: i64 = 1;
const HAS_USUAL_FIELDS: i64 = 2;
const ENTRIES_PER_NODE: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stream<'v> {
    /// Their ids rise from 0-1, and none is above `last_id`. Each has a field at least.
    pub entries: Vec<StreamEntry<'v>>,
    pub last_id: StreamId,
    pub max_deleted_id: StreamId,
    pub entries_added: u64,
    pub groups: Vec<Group<'v>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamEntry<'v> {
    pub id: StreamId,
    pub fields: Vec<(Blob<'v>, Blob<'v>)>,
}

/// Milliseconds, and a sequence number.
pub type StreamId = (u64, u64);

struct Elements<'v>(std::vec::IntoIter<Blob<'v>>);

impl<'v> Elements<'v> {
    fn next(&mut self) -> Result<Blob<'v>, Error> {
        self.0.next().ok_or(Error::Malformed)
    }

    fn number(&mut self) -> Result<i64, Error> {
        let digits = self.next()?;
        str::from_utf8(&digits)
            .ok()
            .and_then(|it| it.parse().ok())
            .ok_or(Error::Malformed)
    }

    fn counted<T>(
        &mut self,
        item: impl Fn(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        (0..self.number()?).map(|_| item(self)).collect()
    }
}

pub fn read<'v>(reader: &mut Reader<'v, '_>, tag: u8) -> Result<Stream<'v>, Error> {
    let id = |reader: &mut Reader| Ok((reader.length()?, reader.length()?));
    let entries: Vec<_> = reader.counted(read_node)?.into_iter().flatten().collect();
    let (length, last_id) = (reader.length()?, id(reader)?);
    let (mut max_deleted_id, mut entries_added) = ((0, 0), length);
    if tag != tag::STREAM_1 {
        let _first_id = id(reader)?;
        (max_deleted_id, entries_added) = (id(reader)?, reader.length()?);
    }
    let is_sound = entries.len() as u64 == length
        && entries.is_sorted_by(|a, b| a.id < b.id)
        && entries
            .iter()
            .all(|it| ((0, 1)..=last_id).contains(&it.id) && !it.fields.is_empty());
    let mut stream = Stream {
        entries,
        last_id,
        max_deleted_id,
        entries_added,
        groups: Vec::new(),
    };
    stream.groups = groups::read(reader, tag, &stream)?;
    if tag >= tag::STREAM_4 {
        // This serves only `XADD ... IDMP`, which we lack: its settings, producers and counters.
        let skip_entry = |it: &mut Reader| it.string().and_then(|_| id(it));
        id(reader)?;
        reader.counted(|it| it.string().and_then(|_| it.counted(skip_entry)))?;
        id(reader)?;
    }
    let odd = Error::Odd("streams whose entries disagree with their length or ids");
    is_sound.then_some(stream).ok_or(odd)
}

fn read_node<'v>(reader: &mut Reader<'v, '_>) -> Result<Vec<StreamEntry<'v>>, Error> {
    let base = <[u8; 16]>::try_from(&*reader.string()?).map_err(|_| Error::Malformed)?;
    let base = u128::from_be_bytes(base);
    let mut elements = Elements(reader.unpack(packed::listpack)?.into_iter());
    let count = elements.number()?.saturating_add(elements.number()?);
    let (usual_names, _zero) = (elements.counted(Elements::next)?, elements.next()?);
    let mut entries = Vec::new();
    for _ in 0..count {
        let flags = elements.number()?;
        let ms = ((base >> 64) as u64).wrapping_add_signed(elements.number()?);
        let id = (ms, (base as u64).wrapping_add_signed(elements.number()?));
        let fields = if flags & HAS_USUAL_FIELDS == 0 {
            elements.counted(|it| Ok((it.next()?, it.next()?)))?
        } else {
            let field = |name: &Blob<'v>| {
                reader.spend(name.len())?;
                Ok((name.clone(), elements.next()?))
            };
            usual_names.iter().map(field).collect::<Result<_, _>>()?
        };
        elements.next()?;
        entries.extend((flags & IS_DELETED == 0).then_some(StreamEntry { id, fields }));
    }
    elements
        .0
        .next()
        .map_or(Ok(entries), |_| Err(Error::Malformed))
}

pub fn write(writer: &mut Writer, stream: &Stream) {
    writer.length(stream.entries.len().div_ceil(ENTRIES_PER_NODE) as u64);
    for node in stream.entries.chunks(ENTRIES_PER_NODE) {
        let (ms, seq) = node[0].id;
        writer.string([ms.to_be_bytes(), seq.to_be_bytes()].as_flattened());
        writer.string(&pack_node(node));
    }
    writer.length(stream.entries.len() as u64);
    let first_id = stream.entries.first().map_or((0, 0), |entry| entry.id);
    for (ms, seq) in [stream.last_id, first_id, stream.max_deleted_id] {
        writer.length(ms);
        writer.length(seq);
    }
    writer.length(stream.entries_added);
    groups::write(writer, &stream.groups);
}

fn pack_node(entries: &[StreamEntry]) -> Vec<u8> {
    let (mut pack, first) = (ListpackBuilder::default(), &entries[0]);
    for number in [entries.len(), 0, first.fields.len()] {
        pack.integer(number as i64);
    }
    first.fields.iter().for_each(|(name, _)| pack.string(name));
    pack.integer(0);
    for StreamEntry { id, fields } in entries {
        let is_usual = fields
            .iter()
            .map(|it| &it.0)
            .eq(first.fields.iter().map(|it| &it.0));
        let count = fields.len() as i64;
        pack.integer(if is_usual { HAS_USUAL_FIELDS } else { 0 });
        pack.integer(id.0.wrapping_sub(first.id.0) as i64);
        pack.integer(id.1.wrapping_sub(first.id.1) as i64);
        if is_usual {
            fields.iter().for_each(|(_, value)| pack.string(value));
        } else {
            pack.integer(count);
            fields
                .iter()
                .flat_map(|(name, value)| [name, value])
                .for_each(|it| pack.string(it));
        }
        pack.integer(if is_usual { 3 + count } else { 4 + 2 * count });
    }
    pack.finish()
}
