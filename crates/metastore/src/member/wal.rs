//! Reads how far a stopped etcd member's log goes. Only a running member could be asked, and it
//! would vote. Nothing is ever written here, and [`version`](super::version) admits only the
//! releases of etcd that have this format.
//!
//! A log file is a run of frames, and then zeros. A frame is a little-endian word (the record's
//! length, and in the top byte its padding) and a record in protobuf: 1 its kind, 2 a checksum, 3
//! its data. The checksum is CRC-32C, running over the data of all records so far.

use super::rule::Log;
use scatterback_protocol::checksum::extend;
use std::io::{self, ErrorKind};
use std::path::Path;

// The kinds of record.
const ENTRY: u64 = 2;
const CHECKSUM_SO_FAR: u64 = 4;
const SNAPSHOT: u64 = 5;

/// Founders write entries of this term by themselves, before any leader is elected.
const FOUNDING_TERM: u64 = 1;
const SECTOR_BYTES: usize = 512;
/// No single write of etcd's is longer than this.
const WRITE_BYTES_MAX: usize = 8 << 20;

/// The numbers and the last run of bytes in a protobuf message whose fields are numbered below 5.
#[derive(Default)]
struct Fields<'a> {
    numbers: [u64; 5],
    bytes: &'a [u8],
}

#[derive(Default)]
struct Reader {
    term: u64,
    index: u64,
    checksum: u32,
}

/// Reads the log in etcd's folder `member`, or in a saved copy of that.
pub fn read(member: &Path) -> io::Result<Log> {
    let mut paths = match std::fs::read_dir(member.join("wal")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries?
            .map(|entry| Ok(entry?.path()))
            .collect::<io::Result<Vec<_>>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    if paths.is_empty() && has_records(member)? {
        return Ok(Log::Damaged);
    }
    paths.sort();
    let mut reader = Reader::default();
    for path in &paths {
        let file = std::fs::read(path)?;
        let mut rest = &file[..];
        while let Some(after) = reader.follow(rest) {
            rest = after;
        }
        let may_be_torn = Some(path) == paths.last();
        if !(is_zero(rest) || may_be_torn && is_torn(&file, file.len() - rest.len())) {
            return Ok(Log::Damaged);
        }
    }
    let Reader { term, index, .. } = reader;
    Ok(if term > FOUNDING_TERM {
        Log::Ends { term, index }
    } else {
        Log::Empty
    })
}

/// A member whose database has been written to is not new. Its log may be on a disk that is not
/// mounted, and it must not found a store.
fn has_records(member: &Path) -> io::Result<bool> {
    let database = match std::fs::read(member.join("snap/db")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        read => read?,
    };
    let key = crate::etcd::COUNTER_KEY.as_bytes();
    Ok(database.windows(key.len()).any(|it| it == key))
}

/// Whether the bad frame at this offset is a last write that a power cut has interrupted. etcd had
/// not confirmed such a write, and drops it when it starts.
fn is_torn(file: &[u8], offset: usize) -> bool {
    let Some((word, rest)) = file[offset..].split_first_chunk() else {
        return true;
    };
    let length = record_length(*word);
    if length > WRITE_BYTES_MAX || !is_zero(rest.get(WRITE_BYTES_MAX..).unwrap_or_default()) {
        return false;
    }
    let Some(frame) = rest.get(..length + usize::from(word[7] & 7)) else {
        return true;
    };
    let in_first_sector = SECTOR_BYTES - (offset + word.len()) % SECTOR_BYTES;
    let (first, others) = frame.split_at(in_first_sector.min(frame.len()));
    is_zero(first) || others.chunks(SECTOR_BYTES).any(is_zero)
}

fn record_length(word: [u8; 8]) -> usize {
    usize::try_from(u64::from_le_bytes(word) << 8 >> 8).unwrap_or(usize::MAX)
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

impl Reader {
    /// Takes in one good frame, and returns what comes after it.
    fn follow<'a>(&mut self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (word, rest) = bytes
            .split_first_chunk()
            .filter(|(word, _)| **word != [0; 8])?;
        let (record, rest) = rest.split_at_checked(record_length(*word))?;
        let Fields {
            numbers: [_, kind, recorded, ..],
            bytes: data,
        } = Fields::parse(record)?;
        self.checksum = match kind {
            CHECKSUM_SO_FAR => recorded as u32,
            _ => Some(extend(self.checksum, data)).filter(|&sum| u64::from(sum) == recorded)?,
        };
        match kind {
            // An entry replaces all from its index on, so the last one written is the end.
            ENTRY => [_, _, self.term, self.index, _] = Fields::parse(data)?.numbers,
            SNAPSHOT => {
                let [_, index, term, ..] = Fields::parse(data)?.numbers;
                (self.term, self.index) = (term, index).max((self.term, self.index));
            }
            _ => {}
        }
        rest.get((word[7] & 7).into()..)
    }
}

impl Fields<'_> {
    fn parse(mut rest: &[u8]) -> Option<Fields<'_>> {
        let mut fields = Fields::default();
        while !rest.is_empty() {
            let (tag, number) = (varint(&mut rest)?, varint(&mut rest)?);
            match tag & 7 {
                0 => *fields.numbers.get_mut(usize::try_from(tag >> 3).ok()?)? = number,
                2 => fields.bytes = rest.split_off(..number.try_into().ok()?)?,
                _ => return None,
            }
        }
        Some(fields)
    }
}

fn varint(rest: &mut &[u8]) -> Option<u64> {
    let digits = rest.split_off(..=rest.iter().take(10).position(|&byte| byte < 0x80)?)?;
    Some(
        digits
            .iter()
            .rev()
            .fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)),
    )
}
