//! A folder of files that keeps no more than `DiskOp` promises.

use crate::dice::Dice;
use bytes::Bytes;
use fastrand::Rng;
use scatterback_protocol::Time;
use scatterback_protocol::disk::{
    DiskLane, DiskOp, DiskResult, DiskValue, FileName, Listing, SECTOR_BYTES,
};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;

#[derive(Clone, Default)]
pub struct Disk {
    files: BTreeMap<FileName, File>,
    /// Deleted or replaced since the folder was last synced.
    removed: BTreeMap<FileName, File>,
    pub trouble: Option<(DiskTrouble, Time)>,
    pub capacity_bytes: Option<u64>,
    pub bytes_moved: u64,
    pub bytes_written: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskTrouble {
    /// Jobs take this many times longer.
    Slow(u32),
    /// Jobs on this lane finish only when the trouble ends.
    Stuck(DiskLane),
    /// No job finishes until the trouble ends.
    Hung,
    /// Every operation fails.
    Dead,
    Full,
    /// One operation in so many fails.
    FailingWrites(u32),
    FailingReads(u32),
    FailingSyncs(u32),
}

#[derive(Clone, Default)]
struct File {
    /// What reads see, even after the process that wrote it was killed.
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
    /// A sync has failed, and no sync after a rewrite has worked since.
    is_unsynced: bool,
    is_rewritten: bool,
    name_is_durable: bool,
    /// The durable name to which a loss of power may put it back.
    former_name: Option<FileName>,
    /// The bits that are not as they were written, by offset and place in the byte.
    flipped: Vec<(usize, u8)>,
}

/// A write has reached the kernel, or the medium.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reached {
    Cache,
    Medium,
}

impl Disk {
    /// `witness` is shown a file's bytes, and which of them have just got somewhere.
    pub fn execute(
        &mut self,
        op: &DiskOp,
        now: Time,
        rng: &mut Rng,
        mut witness: impl FnMut(Reached, &[u8], Range<usize>),
    ) -> DiskResult {
        if let Some(error) = self.injected_error(op, now, rng) {
            self.fail_halfway(op, rng);
            return Err(error);
        }
        match op {
            DiskOp::List => {
                let lengths = self
                    .files
                    .iter()
                    .map(|(name, file)| (name.clone(), file.cached.len() as u64));
                return Ok(DiskValue::Files(Listing {
                    files: lengths.collect(),
                    unsynced: self.unsynced().cloned().collect(),
                }));
            }
            DiskOp::FreeSpace => return Ok(DiskValue::FreeSpace(self.free_bytes(now))),
            DiskOp::Read {
                file,
                offset,
                length,
            } => {
                self.bytes_moved += *length as u64;
                let rest = self
                    .file(file)?
                    .cached
                    .get(*offset as usize..)
                    .unwrap_or_default();
                return Ok(DiskValue::Bytes(Bytes::copy_from_slice(
                    &rest[..rest.len().min(*length)],
                )));
            }
            DiskOp::Rename { from, to } => {
                let mut file = self.files.remove(from).ok_or(ErrorKind::NotFound)?;
                if std::mem::take(&mut file.name_is_durable) {
                    file.former_name = Some(from.clone());
                }
                self.remove(to);
                self.files.insert(to.clone(), file);
            }
            // Only complete and synced files are linked, so a copy that costs nothing will do.
            DiskOp::Link { from, to } => {
                if self.files.contains_key(to) {
                    return Err(ErrorKind::AlreadyExists);
                }
                let mut file = self.file(from)?.clone();
                (file.name_is_durable, file.former_name) = (false, None);
                self.files.insert(to.clone(), file);
            }
            DiskOp::Create(name) => {
                self.remove(name);
                self.files.insert(name.clone(), File::default());
            }
            DiskOp::Write {
                file,
                offset,
                bytes,
            } => {
                self.bytes_moved += bytes.len() as u64;
                self.bytes_written += bytes.len() as u64;
                let file = self.file(file)?;
                let range = file.write(*offset as usize, bytes);
                witness(Reached::Cache, &file.cached, range);
            }
            DiskOp::Sync(name) | DiskOp::SyncLastWrite(name) => {
                let last = self.file(name)?.dirty.last().cloned();
                if let (DiskOp::SyncLastWrite(_), Some(Range { start, end })) = (op, last) {
                    // The device is given the rest of the first and the last sector too.
                    let zeros = vec![0; end.next_multiple_of(SECTOR_BYTES) - end];
                    self.bytes_moved += (start % SECTOR_BYTES + zeros.len()) as u64;
                    self.file(name)?.write(end, &zeros);
                }
                let file = self.file(name)?;
                file.is_unsynced &= !std::mem::take(&mut file.is_rewritten);
                for range in file.sync() {
                    if file.name_is_durable || file.former_name.is_some() {
                        witness(Reached::Medium, &file.durable, range);
                    }
                }
            }
            DiskOp::Rewrite(name) => {
                let file = self.file(name)?;
                file.dirty.push(0..file.cached.len());
                file.is_rewritten = true;
            }
            DiskOp::SyncFolder => {
                self.removed.clear();
                for file in self.files.values_mut().filter(|file| !file.name_is_durable) {
                    (file.name_is_durable, file.former_name) = (true, None);
                    witness(Reached::Medium, &file.durable, 0..file.durable.len());
                }
            }
            DiskOp::Delete(name) => self.remove(name),
            DiskOp::StopOnFailure => {}
        }
        Ok(DiskValue::Done)
    }

    pub fn trouble_at(&self, now: Time) -> Option<DiskTrouble> {
        self.trouble
            .filter(|&(_, until)| now < until)
            .map(|(trouble, _)| trouble)
    }

    /// Each creation, deletion and sector that was not synced may or may not have happened.
    pub fn lose_power(&mut self, rng: &mut Rng) {
        self.lose_unsynced(rng.pick(&[0, 0, 50, 90, 100]), rng);
    }

    pub fn lose_unsynced(&mut self, percent_kept: u32, rng: &mut Rng) {
        let is_lost =
            |_: &FileName, file: &mut File| !file.name_is_durable && rng.u32(..100) >= percent_kept;
        for (_, file) in self.files.extract_if(.., is_lost).collect::<Vec<_>>() {
            if let Some(name) = file.former_name.clone() {
                self.files.insert(name, file);
            }
        }
        for (name, file) in std::mem::take(&mut self.removed) {
            if rng.u32(..100) >= percent_kept {
                self.files.entry(name).or_insert(file);
            }
        }
        self.files
            .values_mut()
            .for_each(|file| file.tear(percent_kept, rng));
    }

    /// What copying the folder's files would give.
    pub fn copy(&self) -> Disk {
        let mut files = self.files.clone();
        for file in files.values_mut() {
            (file.durable, file.dirty, file.name_is_durable) =
                (file.cached.clone(), Vec::new(), true);
            file.former_name = None;
        }
        Disk {
            files,
            ..Disk::default()
        }
    }

    pub fn flip_bit(&mut self, name: &FileName, offset: usize, bit: u8) {
        let Some(file) = self.files.get_mut(name) else {
            return;
        };
        for bytes in [&mut file.cached, &mut file.durable] {
            bytes
                .get_mut(offset)
                .into_iter()
                .for_each(|byte| *byte ^= 1 << bit);
        }
        if file
            .flipped
            .extract_if(.., |other| *other == (offset, bit))
            .count()
            == 0
        {
            file.flipped.push((offset, bit));
        }
    }

    pub fn truncate(&mut self, name: &FileName, length: usize) {
        let Some(file) = self.files.get_mut(name) else {
            return;
        };
        file.sync();
        file.cached.truncate(length);
        file.durable.truncate(length);
    }

    pub fn files(&self) -> impl Iterator<Item = (&FileName, &[u8])> {
        self.files
            .iter()
            .map(|(name, file)| (name, file.cached.as_slice()))
    }

    pub fn unsynced(&self) -> impl Iterator<Item = &FileName> {
        let files = self.files.iter();
        files.filter_map(|(name, file)| file.is_unsynced.then_some(name))
    }

    pub fn flipped(&self, name: &FileName) -> &[(usize, u8)] {
        self.files.get(name).map_or(&[], |file| &file.flipped)
    }

    pub fn used_bytes(&self) -> u64 {
        self.files
            .values()
            .map(|file| file.cached.len() as u64)
            .sum()
    }

    fn free_bytes(&self, now: Time) -> u64 {
        match self.capacity_bytes {
            _ if self.trouble_at(now) == Some(DiskTrouble::Full) => 0,
            Some(capacity) => capacity.saturating_sub(self.used_bytes()),
            None => u64::MAX,
        }
    }

    fn file(&mut self, name: &FileName) -> Result<&mut File, ErrorKind> {
        self.files.get_mut(name).ok_or(ErrorKind::NotFound)
    }

    fn remove(&mut self, name: &FileName) {
        if let Some(file) = self.files.remove(name).filter(|file| file.name_is_durable) {
            self.removed.insert(name.clone(), file);
        }
    }

    fn injected_error(&self, op: &DiskOp, now: Time, rng: &mut Rng) -> Option<ErrorKind> {
        use DiskOp::*;
        if matches!(op, Create(_) | Write { .. }) && self.free_bytes(now) == 0 {
            return Some(ErrorKind::StorageFull);
        }
        match (self.trouble_at(now)?, op) {
            (DiskTrouble::Dead, op) if !matches!(op, StopOnFailure) => Some(ErrorKind::Other),
            (
                DiskTrouble::FailingWrites(odds),
                Create(_) | Rename { .. } | Link { .. } | Write { .. } | Rewrite(_) | Delete(_),
            )
            | (DiskTrouble::FailingReads(odds), List | Read { .. })
            | (DiskTrouble::FailingSyncs(odds), Sync(_) | SyncLastWrite(_) | SyncFolder) => {
                rng.one_in(odds).then_some(ErrorKind::Other)
            }
            _ => None,
        }
    }

    fn fail_halfway(&mut self, op: &DiskOp, rng: &mut Rng) {
        match op {
            DiskOp::Write {
                file,
                offset,
                bytes,
            } => {
                if let Ok(file) = self.file(file) {
                    let (start, end) = (
                        *offset as usize,
                        *offset as usize + rng.usize(..=bytes.len()),
                    );
                    file.write(
                        start,
                        &bytes[..(end - end % SECTOR_BYTES).saturating_sub(start)],
                    );
                }
            }
            // As Linux does: the pages are marked clean, and the next sync succeeds without them.
            DiskOp::Sync(file) | DiskOp::SyncLastWrite(file) => {
                if let Ok(file) = self.file(file) {
                    file.dirty.clear();
                    file.is_unsynced |= matches!(op, DiskOp::Sync(_));
                    file.is_rewritten = false;
                }
            }
            _ => {}
        }
    }
}

impl File {
    fn write(&mut self, offset: usize, bytes: &[u8]) -> Range<usize> {
        let range = offset..offset + bytes.len();
        if bytes.is_empty() {
            return 0..0;
        }
        self.cached.resize(self.cached.len().max(range.end), 0);
        self.cached[range.clone()].copy_from_slice(bytes);
        self.flipped.retain(|(offset, _)| !range.contains(offset));
        self.dirty.push(range.clone());
        range
    }

    fn sync(&mut self) -> Vec<Range<usize>> {
        self.durable.resize(self.cached.len(), 0);
        for range in &self.dirty {
            self.durable[range.clone()].copy_from_slice(&self.cached[range.clone()]);
        }
        std::mem::take(&mut self.dirty)
    }

    fn tear(&mut self, percent_kept: u32, rng: &mut Rng) {
        let (synced, written) = (self.durable.len(), self.cached.len());
        let length = if percent_kept == 100 {
            written
        } else {
            rng.usize(synced..=written)
        };
        let length = rng.pick(&[
            length,
            written,
            if percent_kept == 0 { synced } else { length },
        ]);
        self.durable.resize(length, 0);
        for start in (0..length).step_by(SECTOR_BYTES) {
            let end = length.min(start + SECTOR_BYTES);
            let is_dirty = self
                .dirty
                .iter()
                .any(|range| range.start < end && start < range.end);
            if is_dirty && rng.u32(..100) < percent_kept {
                self.durable[start..end].copy_from_slice(&self.cached[start..end]);
            }
        }
        (self.cached, self.dirty, self.name_is_durable) = (self.durable.clone(), Vec::new(), true);
        self.former_name = None;
    }
}
