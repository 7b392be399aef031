//! Key directories, from a replica's first bytes until the directory is written behind them.
//!
//! A directory is built as appends and copies arrive. That of an open head stays in memory, because
//! every look-up in its log needs it. Nothing waits for a directory to be synced: one that is
//! missing or damaged is rebuilt from its segment, which costs only time.

use scatterback_format::directory::{Builder, Directory};
use scatterback_format::replica::Key;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::disk::DiskOp;
use scatterback_protocol::segment::SegmentInfo;
use std::collections::BTreeMap;

/// While the disk is this far behind, further directories are left to the scrubber.
const UNWRITTEN_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub struct Directories {
    building: BTreeMap<Key, Builder>,
    unwritten: BTreeMap<Key, Unwritten>,
    unwritten_bytes: usize,
}

struct Unwritten {
    directory: Directory,
    /// Where it starts in its file.
    offset: usize,
    /// How much of it has been given to the disk.
    started: usize,
}

impl Directories {
    /// Takes the bytes of a replica that start at `offset` of its segment.
    pub fn add(&mut self, key: Key, offset: u32, bytes: &[u8]) {
        if offset == 0 {
            self.building.insert(key, Builder::new(key.log));
        }
        if let Some(builder) = self.building.get_mut(&key) {
            builder.add(bytes);
        }
    }

    /// The same for an append to a head. Its master has checked each entry, and the append's own
    /// checksum has shown that they arrived unchanged.
    pub fn append(&mut self, key: Key, offset: u32, bytes: &[u8]) {
        if offset == 0 {
            self.building
                .insert(key, Builder::of_intact_entries(key.log));
        }
        if let Some(builder) = self.building.get_mut(&key) {
            builder.add(bytes);
        }
    }

    /// The replica is complete, and its records start at `records_start` of its file.
    pub fn close(&mut self, key: Key, segment: SegmentInfo, records_start: usize) {
        let builder = self.building.remove(&key);
        if let Some(directory) = builder.and_then(|builder| builder.finish(segment)) {
            self.queue(key, directory, records_start);
        }
    }

    /// Writes again a directory that the scrubber has found missing or wrong
    /// (rule: directories-are-scrubbed).
    pub fn rewrite(&mut self, key: Key, directory: Directory, records_start: usize) {
        if !self.unwritten.contains_key(&key) && !Mutant::NoDirectoryScrubbing.is_on() {
            Mark::DirectoryRewritten.hit();
            self.queue(key, directory, records_start);
        }
    }

    /// The directory of this much of a replica, if it is in memory.
    pub fn get(&self, key: Key, segment: SegmentInfo) -> Option<Directory> {
        let unwritten = self.unwritten.get(&key).map(|it| &it.directory);
        let finished = unwritten.filter(|it| it.segment() == segment).cloned();
        finished.or_else(|| self.building.get(&key)?.finish(segment))
    }

    pub fn forget(&mut self, key: Key) {
        self.building.remove(&key);
        if let Some(unwritten) = self.unwritten.remove(&key) {
            self.unwritten_bytes -= unwritten.directory.bytes().len();
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// The next writes, of about `room` bytes together. Each counts for `overhead` more.
    pub fn take_writes(&mut self, mut room: usize, overhead: usize) -> Vec<DiskOp> {
        let mut writes = Vec::new();
        for (key, unwritten) in &mut self.unwritten {
            let bytes = unwritten.directory.bytes();
            let part = unwritten.started..bytes.len().min(unwritten.started + room);
            (unwritten.started, room) = (part.end, room.saturating_sub(part.len() + overhead));
            writes.push(DiskOp::Write {
                file: key.file_name(),
                offset: (unwritten.offset + part.start) as u64,
                bytes: bytes.slice(part),
            });
            if room == 0 {
                break;
            }
        }
        writes
    }

    /// Those writes are done, or have failed. Returns the files that have grown, with their lengths.
    pub fn written(&mut self) -> Vec<(Key, usize)> {
        let is_whole = |it: &Unwritten| it.started == it.directory.bytes().len();
        let done = self.unwritten.extract_if(.., |_, it| is_whole(it));
        done.inspect(|(_, it)| self.unwritten_bytes -= it.started)
            .map(|(key, it)| (key, it.offset + it.started))
            .collect()
    }

    fn queue(&mut self, key: Key, directory: Directory, records_start: usize) {
        self.forget(key);
        let length = directory.segment().length as usize;
        if length > 0 && self.unwritten_bytes < UNWRITTEN_BYTES_MAX {
            self.unwritten_bytes += directory.bytes().len();
            let unwritten = Unwritten {
                directory,
                offset: records_start + length,
                started: 0,
            };
            self.unwritten.insert(key, unwritten);
        }
    }
}
