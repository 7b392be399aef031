//! Reads how far a stopped etcd member's log goes. Only a running member could be asked, and it would vote.
//!
//! A log file is a run of frames, and then zeros. A frame is a little-endian word (the record's length, and
//! in the top byte its padding) and a record in protobuf: 1 its kind, 2 a checksum, 3 its data. The
//! checksum is CRC-32C, running over the data of all records so far.

use scatterback_protocol::checksum::extend;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::path::Path;

// The kinds of record.
const ENTRY: u64 = 2;
const CHECKSUM_SO_FAR: u64 = 4;
const SNAPSHOT: u64 = 5;

/// Greater is better. Raft compares logs by term and then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    /// False if anything follows the last good record, or if there is no log at all.
    pub intact: bool,
    pub term: u64,
    pub index: u64,
}

/// The numbers and the last run of bytes in a protobuf message whose fields are numbered below 5.
#[derive(Default)]
struct Fields<'a> {
    numbers: [u64; 5],
    bytes: &'a [u8],
}

impl LogEnd {
    pub fn read(data_dir: &Path) -> io::Result<LogEnd> {
        let mut paths = match std::fs::read_dir(data_dir.join("member/wal")) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(LogEnd::default()),
            entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?,
        };
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
        paths.sort();
        let mut end = LogEnd { intact: true, term: 0, index: 0 };
        for path in paths {
            let file = std::fs::read(path)?;
            let (mut rest, mut checksum) = (&file[..], 0);
            while let Some(after) = end.follow(rest, &mut checksum) {
                rest = after;
            }
            end.intact &= rest.iter().all(|&byte| byte == 0);
        }
        Ok(if end.is_empty() { LogEnd::default() } else { end })
    }

    pub fn is_empty(self) -> bool {
        self.index == 0
    }

    /// Takes in one good frame, and returns what comes after it.
    fn follow<'a>(&mut self, bytes: &'a [u8], checksum: &mut u32) -> Option<&'a [u8]> {
        let (word, rest) = bytes.split_first_chunk().filter(|(word, _)| **word != [0; 8])?;
        let (length, padding) = (u64::from_le_bytes(*word) << 8 >> 8, word[7] & 7);
        let (record, rest) = rest.split_at_checked(length.try_into().ok()?)?;
        let Fields { numbers: [_, kind, recorded, ..], bytes: data } = Fields::parse(record)?;
        *checksum = match kind {
            CHECKSUM_SO_FAR => recorded as u32,
            _ => Some(extend(*checksum, data)).filter(|&sum| u64::from(sum) == recorded)?,
        };
        if kind == ENTRY {
            // An entry replaces all from its index on, so the last one written is the end.
            [_, _, self.term, self.index, _] = Fields::parse(data)?.numbers;
        } else if kind == SNAPSHOT {
            let [_, index, term, ..] = Fields::parse(data)?.numbers;
            (self.term, self.index) = (term, index).max((self.term, self.index));
        }
        rest.get(padding.into()..)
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
    Some(digits.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}
