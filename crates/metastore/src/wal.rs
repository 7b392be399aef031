//! Reads how far a stopped etcd member's log goes. Only a running member could be asked, and it
//! would vote.
//!
//! A log file is a run of frames, and then zeros. A frame is a little-endian word (the record's
//! length, and in the top byte its padding) and a record in protobuf: 1 its kind, 2 a checksum, 3
//! its data. The checksum is CRC-32C, running over the data of all records so far.

use scatterback_protocol::checksum::extend;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

// The kinds of record.
const ENTRY: u64 = 2;
const STATE: u64 = 3;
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

/// A member's log, read to its end.
#[derive(Default)]
pub struct Wal {
    pub end: LogEnd,
    /// The latest term that the member knows of, and whom it voted for then.
    ballot: [u64; 2],
    checksum: u32,
    /// Where the next frame belongs.
    path: PathBuf,
    offset: u64,
}

impl LogEnd {
    pub fn is_empty(self) -> bool {
        self.index == 0
    }
}

impl Wal {
    pub fn read(data_dir: &Path) -> io::Result<Wal> {
        let mut paths = match std::fs::read_dir(data_dir.join("member/wal")) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Wal::default()),
            entries => entries?
                .map(|entry| Ok(entry?.path()))
                .collect::<io::Result<Vec<_>>>()?,
        };
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
        paths.sort();
        let mut wal = Wal {
            end: LogEnd {
                intact: true,
                term: 0,
                index: 0,
            },
            ..Wal::default()
        };
        for path in paths {
            let file = std::fs::read(&path)?;
            let mut rest = &file[..];
            while let Some(after) = wal.follow(rest) {
                rest = after;
            }
            wal.end.intact &= rest.iter().all(|&byte| byte == 0);
            (wal.path, wal.offset) = (path, (file.len() - rest.len()) as u64);
        }
        Ok(if wal.end.is_empty() {
            Wal::default()
        } else {
            wal
        })
    }

    /// Records that every entry is committed, as the member would on being elected.
    ///
    /// etcd is slow to record commits, and `--force-new-cluster` drops the entries that lack the
    /// record. It may have applied them already, and would then differ for good from members that
    /// copy its log.
    pub fn commit_all(&self) -> io::Result<()> {
        assert!(self.end.intact);
        let state = numbered(&[
            self.ballot[0].max(self.end.term),
            self.ballot[1],
            self.end.index,
        ]);
        let mut record = numbered(&[STATE, extend(self.checksum, &state).into()]);
        record.extend([3 << 3 | 2, state.len() as u8].iter().chain(&state));
        let padding = record.len().next_multiple_of(8) - record.len();
        let mut word = (record.len() as u64).to_le_bytes();
        word[7] = if padding > 0 { 0x80 | padding as u8 } else { 0 };
        let file = File::options().write(true).open(&self.path)?;
        file.write_all_at(
            &[&word, &record[..], &[0; 8][..padding]].concat(),
            self.offset,
        )?;
        file.sync_data()
    }

    /// Takes in one good frame, and returns what comes after it.
    fn follow<'a>(&mut self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (word, rest) = bytes
            .split_first_chunk()
            .filter(|(word, _)| **word != [0; 8])?;
        let (length, padding) = (u64::from_le_bytes(*word) << 8 >> 8, word[7] & 7);
        let (record, rest) = rest.split_at_checked(length.try_into().ok()?)?;
        let Fields {
            numbers: [_, kind, recorded, ..],
            bytes: data,
        } = Fields::parse(record)?;
        self.checksum = match kind {
            CHECKSUM_SO_FAR => recorded as u32,
            _ => Some(extend(self.checksum, data)).filter(|&sum| u64::from(sum) == recorded)?,
        };
        let end = &mut self.end;
        match kind {
            // An entry replaces all from its index on, so the last one written is the end.
            ENTRY => [_, _, end.term, end.index, _] = Fields::parse(data)?.numbers,
            STATE => [_, self.ballot[0], self.ballot[1], ..] = Fields::parse(data)?.numbers,
            SNAPSHOT => {
                let [_, index, term, ..] = Fields::parse(data)?.numbers;
                (end.term, end.index) = (term, index).max((end.term, end.index));
            }
            _ => {}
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
    Some(
        digits
            .iter()
            .rev()
            .fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)),
    )
}

/// A protobuf message with these numbers in its fields 1, 2 and so on.
fn numbered(numbers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (field, mut number) in (1..).zip(numbers.iter().copied()) {
        bytes.push(field << 3);
        while number >= 0x80 {
            bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        bytes.push(number as u8);
    }
    bytes
}
