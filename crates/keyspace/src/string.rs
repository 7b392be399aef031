//! Strings, which are one entry of the log or, if they are long, a collection of chunks.
//!
//! A string that is written whole stays one entry for as long as that can hold it, since such a string
//! is mostly read whole too. One that is changed in part is cut into chunks much sooner, so that the next
//! change appends only a chunk.
//!
//! A chunk is stored without its trailing zeros, so a sparse bitmap takes little memory. The
//! collection's metadata has the string's length and the chunks' size, in four bytes each.

use crate::changes::{tell, text};
use crate::collection::{Collection, Type};
use crate::item::Item;
use crate::outcome::{CORRUPT, Outcome, Stop, WRONG_TYPE};
use crate::view::{Value, View};
use scatterback_log::Kind;
use std::ops::Range;

pub(crate) const METADATA_BYTES: usize = 8;
/// The longest string.
pub const CHUNKED_BYTES_MAX: usize = 64 << 20;
const CHUNK_BYTES_MAX: usize = 2048;
/// Up to this length, copying the whole string costs little more than its chunk and their tree.
const PATCHED_WHOLE_BYTES_MAX: usize = 16 << 10;
static ZEROS: [u8; CHUNK_BYTES_MAX] = [0; CHUNK_BYTES_MAX];

/// The string at one key, for the length of one command. A missing key is an empty one.
pub struct Text<'a, 'log> {
    key: &'a [u8],
    exists: bool,
    expires_at_ms: Option<u64>,
    form: Form<'a, 'log>,
}

#[expect(
    clippy::large_enum_variant,
    reason = "it lasts for one command, on the stack"
)]
enum Form<'a, 'log> {
    Whole(&'log [u8]),
    Chunked(Collection<'a, 'log>, Layout),
}

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub len: usize,
    chunk_bytes: usize,
}

/// Only tests leave out `may_chunk`, to make the long entries that old disks hold.
fn bytes_max(value_bytes_max: usize, may_chunk: bool) -> usize {
    match may_chunk {
        true => CHUNKED_BYTES_MAX,
        false => value_bytes_max,
    }
}

/// As [`View::get`], but gives all of a string's bytes. A key of another type is an error.
#[inline]
pub fn get<'a, 'log>(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Option<Value<'log>>> {
    match keys.get(key)? {
        Some(value) if value.kind != Kind::String => {
            let bytes = Text::of_value(keys, key, value)?
                .ok_or(WRONG_TYPE)?
                .read(keys, 0..usize::MAX)?;
            let kind = Kind::String;
            Ok(Some(Value {
                kind,
                bytes,
                ..value
            }))
        }
        value => Ok(value),
    }
}

/// Runs `find`, whose caller will use only this part of a string's bytes. The rest need not be checked for damage.
#[inline]
pub fn using_only<'a, 'log, T>(
    keys: &mut View<'a, 'log>,
    part: Range<usize>,
    find: impl FnOnce(&mut View<'a, 'log>) -> T,
) -> T {
    keys.part = Some(part);
    let found = find(keys);
    keys.part = None;
    found
}

/// These bytes of a string, as far as there are any.
pub fn read<'a, 'log>(
    keys: &mut View<'a, 'log>,
    key: &'a [u8],
    part: Range<usize>,
) -> Outcome<&'log [u8]> {
    using_only(keys, part.clone(), |keys| Text::open(keys, key))?.read(keys, part)
}

/// Replaces whatever the key has, without looking at that.
#[inline]
pub fn put<'a>(
    keys: &mut View<'a, '_>,
    key: &'a [u8],
    expires_at_ms: Option<u64>,
    bytes: &'a [u8],
) -> Outcome {
    if bytes.len() > keys.value_bytes_max() && keys.may_chunk && !keys.is_past(expires_at_ms) {
        check_length(keys, bytes.len())?;
        return cut_into_chunks(keys, key, expires_at_ms, bytes, CHUNK_BYTES_MAX).map(drop);
    }
    keys.put(key, Kind::String, expires_at_ms, bytes);
    Ok(())
}

/// As [`put`], for a string that may have been a sparse bitmap where it comes from, and must not take more memory here.
pub fn put_sparsely<'a>(
    keys: &mut View<'a, '_>,
    key: &'a [u8],
    expires_at_ms: Option<u64>,
    bytes: &'a [u8],
) -> Outcome {
    // The key of a collection is also the value of its anchor.
    let may_chunk = keys.may_chunk && key.len() < keys.value_bytes_max() / 2;
    if may_chunk && sparse_bytes(bytes).is_some() && !keys.is_past(expires_at_ms) {
        return cut_into_chunks(keys, key, expires_at_ms, bytes, CHUNK_BYTES_MAX).map(drop);
    }
    put(keys, key, expires_at_ms, bytes)
}

/// What a string's chunks would hold, if it is long and they would take less memory than it does whole.
pub fn sparse_bytes(bytes: &[u8]) -> Option<usize> {
    let stored = || {
        bytes
            .chunks(CHUNK_BYTES_MAX)
            .map(|it| stored_chunk(it).name.len())
            .sum()
    };
    ((bytes.len() > PATCHED_WHOLE_BYTES_MAX).then(stored)).filter(|&it| it < bytes.len() / 16 * 15)
}

impl<'a: 'log, 'log> Text<'a, 'log> {
    /// A key of another type is an error.
    #[inline]
    pub fn open(keys: &mut View<'a, 'log>, key: &'a [u8]) -> Outcome<Self> {
        match keys.get(key)? {
            Some(value) => Text::of_value(keys, key, value)?.ok_or(WRONG_TYPE),
            None => Ok(Text {
                key,
                exists: false,
                expires_at_ms: None,
                form: Form::Whole(&[]),
            }),
        }
    }

    /// None if the value is no string.
    #[inline]
    pub fn of_value(keys: &mut View, key: &'a [u8], value: Value<'log>) -> Outcome<Option<Self>> {
        let form = match Collection::of_value(keys, key, value)? {
            None if value.kind == Kind::String => Form::Whole(value.bytes),
            Some(chunks) if chunks.type_of() == Type::Chunks => {
                let layout = Layout::decode(chunks.metadata())?;
                Form::Chunked(chunks, layout)
            }
            _ => return Ok(None),
        };
        Ok(Some(Text {
            key,
            exists: true,
            expires_at_ms: value.expires_at_ms,
            form,
        }))
    }

    /// Whether its key exists.
    pub fn exists(&self) -> bool {
        self.exists
    }

    /// In bytes.
    #[expect(clippy::len_without_is_empty, reason = "no command asks that")]
    pub fn len(&self) -> usize {
        match self.form {
            Form::Whole(bytes) => bytes.len(),
            Form::Chunked(_, layout) => layout.len,
        }
    }

    /// Whether a change to a part of it would leave one entry, if it then had this length.
    pub fn stays_whole(&self, keys: &View, len: usize) -> bool {
        let most = PATCHED_WHOLE_BYTES_MAX.min(keys.value_bytes_max());
        matches!(self.form, Form::Whole(_)) && (len <= most || !keys.may_chunk)
    }

    /// The bytes in this range, as far as there are any, in pieces that need no copying.
    pub fn pieces(
        &self,
        keys: &mut View<'a, 'log>,
        range: Range<usize>,
    ) -> Outcome<Vec<&'log [u8]>> {
        let range = self.clamp(range);
        match &self.form {
            _ if range.is_empty() => Ok(Vec::new()),
            Form::Whole(bytes) => Ok(vec![&bytes[range]]),
            Form::Chunked(chunks, layout) => {
                keys.charge(range.len() / 4)?;
                let items = chunks.range(keys, layout.ranks(&range))?;
                Ok(layout.pieces(items, range))
            }
        }
    }

    /// The same in one piece.
    pub fn read(&self, keys: &mut View<'a, 'log>, range: Range<usize>) -> Outcome<&'log [u8]> {
        let range = self.clamp(range);
        if let Form::Whole(bytes) = self.form {
            return Ok(&bytes[range]);
        }
        keys.set_aside(range.len())?;
        let pieces = self.pieces(keys, range)?;
        Ok(keys.join(&pieces))
    }

    /// Overwrites the bytes from `offset` on. If the string is shorter than that, zeros fill the gap.
    pub fn patch(&mut self, keys: &mut View<'a, 'log>, offset: usize, new: &[u8]) -> Outcome {
        // An empty `SETRANGE` would do nothing.
        let told = tell(keys, self.key, |it| match new {
            [] if offset > self.len() => it.say("SETRANGE", &[&text(offset - 1), &[0]]),
            [] if self.exists => {}
            [] => it.string(new, None),
            _ => it.say("SETRANGE", &[&text(offset), new]),
        });
        told.by(keys, |keys| self.overwrite(keys, offset, new))
    }

    fn overwrite(&mut self, keys: &mut View<'a, 'log>, offset: usize, new: &[u8]) -> Outcome {
        let len = self.len().max(offset + new.len());
        check_length(keys, len)?;
        self.exists = true;
        if let Form::Whole(old) = self.form {
            if self.stays_whole(keys, len) {
                let (before, gap) = (
                    &old[..offset.min(old.len())],
                    offset.saturating_sub(old.len()),
                );
                let after = old.get(offset + new.len()..).unwrap_or_default();
                let bytes = keys.join(&[before, &vec![0; gap], new, after]);
                keys.put(self.key, Kind::String, self.expires_at_ms, bytes);
                self.form = Form::Whole(bytes);
                return keys.charge(0);
            }
            self.form = cut_into_chunks(keys, self.key, self.expires_at_ms, old, CHUNK_BYTES_MAX)?;
        }
        let Form::Chunked(chunks, layout) = &mut self.form else {
            unreachable!("it has just been cut")
        };
        let has_grown = std::mem::replace(&mut layout.len, len) < len;
        let (size, stored) = (layout.chunk_bytes, chunks.len());
        let (place, mut added) = (offset..offset + new.len(), Vec::new());
        let ranks = layout.ranks(&place);
        let mut olds = chunks
            .range(keys, ranks.start..ranks.end.min(stored))?
            .into_iter();
        for rank in ranks {
            keys.charge(2 * size)?;
            let start = rank as usize * size;
            let shared = place.start.max(start)..place.end.min(start + size);
            let mut chunk = olds.next().map_or(Vec::new(), |it| it.name.to_vec());
            chunk.resize(chunk.len().max(shared.end - start), 0);
            chunk[shared.start - start..shared.end - start]
                .copy_from_slice(&new[shared.start - offset..shared.end - offset]);
            if rank < stored {
                chunks.replace_at(keys, rank, stored_chunk(&chunk))?;
            } else {
                added.resize((rank - stored) as usize, Vec::new());
                added.push(chunk);
            }
        }
        added.resize(
            len.div_ceil(size).saturating_sub(stored as usize),
            Vec::new(),
        );
        if !added.is_empty() {
            let added = Vec::from_iter(added.iter().map(|it| stored_chunk(it)));
            chunks.insert_at(keys, stored, &added)?;
        }
        if has_grown || new.is_empty() {
            chunks.set_metadata(keys, &layout.encode());
        }
        Ok(())
    }

    /// Replaces all its bytes, and keeps its expiry.
    pub fn rewrite(self, keys: &mut View<'a, 'log>, new: &[u8]) -> Outcome {
        let new = keys.keep(new);
        put(keys, self.key, self.expires_at_ms, new)
    }

    /// The same for a string of which each change touches little. It is kept in chunks of this size,
    /// and only those that differ are written.
    pub fn rewrite_in_chunks(
        mut self,
        keys: &mut View<'a, 'log>,
        new: &[u8],
        chunk_bytes: usize,
    ) -> Outcome {
        let size = match self.form {
            Form::Chunked(_, layout) if layout.len == new.len() => layout.chunk_bytes,
            _ => {
                return cut_into_chunks(keys, self.key, self.expires_at_ms, new, chunk_bytes)
                    .map(drop);
            }
        };
        let old = self.read(keys, 0..new.len())?;
        let pairs = old.chunks(size).zip(new.chunks(size)).enumerate();
        for (rank, (_, new)) in pairs.filter(|(_, (old, new))| old != new) {
            self.patch(keys, rank * size, new)?;
        }
        // It counts as a write even if nothing differs.
        self.patch(keys, 0, &[])
    }

    fn clamp(&self, range: Range<usize>) -> Range<usize> {
        let end = range.end.min(self.len());
        range.start.min(end)..end
    }
}

impl Layout {
    pub(crate) fn decode(metadata: &[u8]) -> Outcome<Layout> {
        let (&[len, chunk_bytes], []) = metadata.as_chunks() else {
            return Err(CORRUPT);
        };
        let [len, chunk_bytes] = [len, chunk_bytes].map(|it| u32::from_le_bytes(it) as usize);
        let is_sound = (1..=CHUNK_BYTES_MAX).contains(&chunk_bytes);
        is_sound
            .then_some(Layout { len, chunk_bytes })
            .ok_or(CORRUPT)
    }

    /// The whole string, given all of its chunks.
    pub(crate) fn join<'v>(self, chunks: impl IntoIterator<Item = Item<'v>>) -> Vec<u8> {
        self.pieces(chunks, 0..self.len).concat()
    }

    fn encode(self) -> Vec<u8> {
        [self.len, self.chunk_bytes]
            .map(|it| (it as u32).to_le_bytes())
            .concat()
    }

    /// Those of the chunks that have these bytes.
    fn ranks(self, range: &Range<usize>) -> Range<u64> {
        (range.start / self.chunk_bytes) as u64..range.end.div_ceil(self.chunk_bytes) as u64
    }

    /// These bytes, given the chunks that have them.
    fn pieces<'v>(
        self,
        chunks: impl IntoIterator<Item = Item<'v>>,
        range: Range<usize>,
    ) -> Vec<&'v [u8]> {
        let (mut pieces, mut start) = (Vec::new(), range.start - range.start % self.chunk_bytes);
        for Item { name, .. } in chunks {
            for piece in [name, &ZEROS[..self.chunk_bytes.saturating_sub(name.len())]] {
                let within = |at: usize| at.saturating_sub(start).min(piece.len());
                let wanted = &piece[within(range.start)..within(range.end)];
                pieces.extend((!wanted.is_empty()).then_some(wanted));
                start += piece.len();
            }
        }
        pieces
    }
}

#[cold]
fn cut_into_chunks<'a, 'log>(
    keys: &mut View<'a, 'log>,
    key: &'a [u8],
    expires_at_ms: Option<u64>,
    bytes: &[u8],
    chunk_bytes: usize,
) -> Outcome<Form<'a, 'log>> {
    let layout = Layout {
        len: bytes.len(),
        chunk_bytes: chunk_bytes.min(keys.value_bytes_max() / 4),
    };
    keys.charge(bytes.len())?;
    let mut chunks = Collection::blank(key, Type::Chunks, expires_at_ms);
    tell(keys, key, |it| it.string(bytes, expires_at_ms)).by(keys, |keys| {
        let items = bytes.chunks(layout.chunk_bytes).map(stored_chunk);
        chunks.replace_all(keys, items.collect())?;
        chunks.set_metadata(keys, &layout.encode());
        Ok(Form::Chunked(chunks, layout))
    })
}

fn stored_chunk(mut bytes: &[u8]) -> Item<'_> {
    while let Some(rest) = bytes
        .strip_suffix(&[0; 32])
        .or_else(|| bytes.strip_suffix(&[0]))
    {
        bytes = rest;
    }
    Item::named(bytes)
}

/// Refuses the request if no string may be so long.
pub fn check_length(keys: &View, len: usize) -> Outcome {
    let most = bytes_max(keys.value_bytes_max(), keys.may_chunk);
    if len <= most {
        return Ok(());
    }
    let text = format!("ERR string exceeds maximum allowed size ({most} bytes)");
    Err(Stop::Refused(text.into()))
}
