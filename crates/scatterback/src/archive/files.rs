//! Each archiver has a *shelf*, the folder `archive-FIRST-LAST`, with numbered files. A file begins with
//! [`MAGIC`] and the number of its format (4 bytes), and is then a row of *frames*:
//!
//! ```text
//! bytes of the pieces (8) | bytes of the index (8) | checksum of the index (8) | pieces | index
//! ```
//!
//! A piece is one slot's copy or some of its changes, so a reader can pass over other slots. The header is written
//! once the rest is synced. A frame that a crash has interrupted therefore has zeros there, and anything else is damage.
//!
//! Numbers are little-endian, checksums are CRC-32C, and an index is CBOR. A reader passes over fields that it does
//! not know, so anything that it must not miss needs a new format. Every later build reads all earlier ones.

use anyhow::{Context, ensure};
use crc_fast::CrcAlgorithm;
use minicbor::{Decode, Encode};
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufWriter, Read, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

const SHELF_PREFIX: &str = "archive-";
const EXTENSION: &str = ".changes";
const MAGIC: &[u8] = b"SCATTERBACK ARCHIVE\n";
const FORMAT: u32 = 1;
const START_BYTES: usize = MAGIC.len() + size_of_val(&FORMAT);
const HEADER_BYTES: usize = 24;

#[derive(Encode, Decode)]
pub struct Index {
    /// Frames are numbered across files, so none can be missed unnoticed.
    #[n(0)]
    pub serial: u64,
    /// Only a file's first frame has them, as they were before it.
    #[n(1)]
    pub bases: BTreeMap<Slot, Base>,
    #[n(2)]
    pub pieces: Vec<Piece>,
    /// Where all slots stand after this frame.
    #[n(3)]
    pub reached: Vec<(SlotRange, Reached)>,
}

/// A slot's newest copy.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Base {
    #[n(0)]
    pub file: u64,
    #[n(1)]
    pub time_ms: u64,
    #[n(2)]
    pub bytes: u64,
    /// Of the changes since.
    #[n(3)]
    pub changed_bytes: u64,
}

#[derive(Clone, PartialEq, Encode, Decode)]
pub struct Reached {
    /// With the cluster's id.
    #[n(0)]
    pub position: String,
    /// Every change up to this time has come, since the slot's last gap.
    #[n(1)]
    pub complete_ms: u64,
}

#[derive(Encode, Decode)]
pub struct Piece {
    #[n(0)]
    pub slot: Slot,
    #[n(1)]
    pub content: Content,
    #[n(2)]
    pub bytes: u64,
    #[n(3)]
    checksum: u32,
}

#[derive(Clone, Encode, Decode)]
pub enum Content {
    /// A row of [`crate::tail::Change`]s.
    #[n(0)]
    Changes,
    /// An RDB file. See [`crate::tail::SlotCopy`].
    #[n(1)]
    Copy {
        #[n(0)]
        cluster: String,
        #[n(1)]
        number: Seq,
        #[n(2)]
        time_ms: u64,
        #[n(3)]
        follows_gap: bool,
        #[n(4)]
        withheld: u64,
    },
    /// The reply to `FUNCTION DUMP`. It belongs to slot 0.
    #[n(2)]
    Functions {
        #[n(0)]
        time_ms: u64,
    },
}

/// Where a piece is on its shelf.
#[derive(Clone, Copy)]
pub struct Place {
    file: u64,
    offset: u64,
    bytes: u64,
    checksum: u32,
}

pub struct Shelf {
    pub slots: SlotRange,
    pub path: PathBuf,
}

/// Reads one file's frames in order.
pub struct Frames {
    file: File,
    path: PathBuf,
    number: u64,
    offset: u64,
    has_bad_start: bool,
}

impl Piece {
    pub fn of(slot: Slot, content: Content, bytes: &[u8]) -> Piece {
        Piece {
            slot,
            content,
            bytes: bytes.len() as u64,
            checksum: checksum(bytes),
        }
    }
}

impl Shelf {
    pub fn new(archive: &Path, slots: SlotRange) -> Shelf {
        let (first, last) = (slots.first.index(), slots.last.index());
        let path = archive.join(format!("{SHELF_PREFIX}{first:05}-{last:05}"));
        Shelf { slots, path }
    }

    /// The folder may also be one shelf's own.
    pub fn all_in(archive: &Path) -> anyhow::Result<Vec<Shelf>> {
        let slots =
            |name: &str| crate::snapshots::take::slot_range(name.strip_prefix(SHELF_PREFIX)?).ok();
        let own = archive.file_name().and_then(|it| slots(it.to_str()?));
        if let Some(slots) = own {
            let path = archive.into();
            return Ok(vec![Shelf { slots, path }]);
        }
        Ok(Vec::from_iter(
            named(archive, slots)?
                .into_iter()
                .map(|it| Shelf::new(archive, it)),
        ))
    }

    /// The numbers of its files, in order.
    pub fn files(&self) -> anyhow::Result<Vec<u64>> {
        named(&self.path, |name| {
            name.strip_suffix(EXTENSION)?.parse().ok()
        })
    }

    pub fn path_of(&self, file: u64) -> PathBuf {
        self.path.join(format!("{file:08}{EXTENSION}"))
    }

    pub fn create(&self, number: u64) -> std::io::Result<File> {
        let mut file = File::options()
            .create_new(true)
            .write(true)
            .mode(0o600)
            .open(self.path_of(number))?;
        file.write_all(&[MAGIC, &FORMAT.to_le_bytes()].concat())?;
        File::open(&self.path)?.sync_all().map(|()| file)
    }

    pub fn frames(&self, number: u64) -> anyhow::Result<Frames> {
        let path = self.path_of(number);
        let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut start = Vec::new();
        let read = (&file).take(START_BYTES as u64).read_to_end(&mut start);
        read.with_context(|| format!("cannot read {}", path.display()))?;
        let format = start.strip_prefix(MAGIC).and_then(|it| it.try_into().ok());
        if let Some(format) = format.map(u32::from_le_bytes) {
            ensure!(
                format == FORMAT,
                "{} has format {format}, so it needs a newer program, or is damaged",
                path.display()
            );
        }
        Ok(Frames {
            // A crash can leave a file with nothing in it, or only zeros.
            has_bad_start: format.is_none() && start.iter().any(|&it| it != 0),
            file,
            path,
            number,
            offset: START_BYTES as u64,
        })
    }

    /// No earlier file is needed to restore the wanted slots to this time or a later one.
    pub fn first_needed(
        &self,
        is_wanted: impl Fn(Slot) -> bool,
        time_ms: u64,
    ) -> anyhow::Result<u64> {
        let mut first = 0;
        for number in self.files()? {
            // Whoever needs a damaged file will hear of that.
            let Ok(Some((index, _))) = self.frames(number).and_then(|mut it| it.next()) else {
                continue;
            };
            let bases = || {
                index
                    .bases
                    .iter()
                    .filter(|it| is_wanted(*it.0))
                    .map(|it| it.1)
            };
            if bases().any(|it| it.time_ms > time_ms) {
                break;
            }
            first = bases().map(|it| it.file).min().unwrap_or(number);
        }
        Ok(first)
    }

    /// Returns these pieces, one after the other.
    pub fn read(&self, places: &[Place]) -> anyhow::Result<Vec<u8>> {
        let mut all = Vec::new();
        for places in places.chunk_by(|a, b| a.file == b.file) {
            let frames = self.frames(places[0].file)?;
            places
                .iter()
                .try_for_each(|&it| frames.read(it, &mut all))?;
        }
        Ok(all)
    }
}

impl Frames {
    /// Also returns the places of its pieces.
    pub fn next(&mut self) -> anyhow::Result<Option<(Index, Vec<Place>)>> {
        ensure!(
            !self.has_bad_start,
            "{} is cut short or damaged at its start",
            self.path.display()
        );
        let mut header = [[0; 8]; 3];
        let read = self.file.read_at(header.as_flattened_mut(), self.offset);
        read.with_context(|| format!("cannot read {}", self.path.display()))?;
        let header @ [pieces_bytes, bytes, checksum] = header.map(u64::from_le_bytes);
        if header == [0; 3] {
            return Ok(None);
        }
        let (file, mut offset) = (self.number, self.offset + HEADER_BYTES as u64);
        let place = Place {
            file,
            offset: offset.saturating_add(pieces_bytes),
            bytes,
            checksum: checksum.try_into().with_context(|| {
                format!(
                    "{} is damaged after byte {}",
                    self.path.display(),
                    self.offset
                )
            })?,
        };
        let mut index = Vec::new();
        self.read(place, &mut index)?;
        let unknown = || {
            format!(
                "{} is damaged, or needs a newer program",
                self.path.display()
            )
        };
        let index: Index = decode(&index).with_context(unknown)?;
        self.offset = place.offset + bytes;
        let places = Vec::from_iter(index.pieces.iter().map(
            |&Piece {
                 bytes, checksum, ..
             }| {
                offset += bytes;
                Place {
                    file,
                    offset: offset - bytes,
                    bytes,
                    checksum,
                }
            },
        ));
        Ok(Some((index, places)))
    }

    fn read(&self, place: Place, out: &mut Vec<u8>) -> anyhow::Result<()> {
        let (path, start, Place { offset, bytes, .. }) = (self.path.display(), out.len(), place);
        let is_there = offset.saturating_add(bytes) <= self.file.metadata()?.len();
        ensure!(is_there, "{path} is cut short or damaged");
        out.resize(start + bytes as usize, 0);
        (self.file.read_exact_at(&mut out[start..], offset))
            .with_context(|| format!("cannot read {path}"))?;
        ensure!(
            checksum(&out[start..]) == place.checksum,
            "{path} is damaged after byte {offset}"
        );
        Ok(())
    }
}

/// Appends a frame durably, and returns the file's new length.
pub fn append<'p>(
    mut file: &File,
    index: &Index,
    mut pieces: impl Iterator<Item = &'p [u8]>,
) -> std::io::Result<u64> {
    let (start, encoded) = (file.stream_position()?, encode(index));
    let mut out = BufWriter::with_capacity(1 << 20, file);
    out.write_all(&[0; HEADER_BYTES])?;
    pieces.try_for_each(|it| out.write_all(it))?;
    out.write_all(&encoded)?;
    out.flush()?;
    file.sync_data()?;
    let header = [
        index.pieces.iter().map(|it| it.bytes).sum(),
        encoded.len() as u64,
        checksum(&encoded).into(),
    ];
    file.write_all_at(header.map(u64::to_le_bytes).as_flattened(), start)?;
    file.sync_data()?;
    file.stream_position()
}

fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// What the names in a folder stand for, in order. Other names are passed over.
fn named<T: Ord>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> anyhow::Result<Vec<T>> {
    let mut all = Vec::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?
    {
        all.extend(entry?.file_name().to_str().and_then(&parse));
    }
    all.sort();
    Ok(all)
}
