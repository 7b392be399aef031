//! A backup's disk: one folder of files. The backup orders and paces the work; the driver only does
//! it.

use bytes::Bytes;
use std::sync::Arc;

pub type FileName = Arc<str>;

/// The least that a device writes.
pub const SECTOR_BYTES: usize = 512;

/// The bytes a second that a disk is assumed to write, unless it is known to be slower.
pub const USUAL_WRITE_RATE: u32 = 100_000_000;

/// What a job is for, most urgent first. The backup's scheduler shares out the disk by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskClass {
    /// Writes to heads, which clients wait for.
    Head,
    /// Copying the end of a dead log, which all of that log's keys wait for.
    End,
    /// Small reads that clients wait for.
    Lookup,
    /// Reading whole segments for a recovery.
    Replay,
    /// Copying or checking a segment that lacks a replica.
    Repair,
    /// Copying a new side segment.
    Copy,
    /// Scrubbing and housekeeping.
    Background,
}

impl DiskClass {
    pub const ALL: [DiskClass; 7] = [
        DiskClass::Head,
        DiskClass::End,
        DiskClass::Lookup,
        DiskClass::Replay,
        DiskClass::Repair,
        DiskClass::Copy,
        DiskClass::Background,
    ];
}

/// A thread that does jobs. Each lane has at most one at a time, and lanes do not wait for each
/// other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskLane {
    /// Writes to heads, which clients are waiting for.
    Head,
    /// The large ones among those. They have their own lane, so that small ones need not wait.
    LargeWrites,
    /// Directories and blocks of dead logs, which clients are waiting for.
    Lookup,
    /// Whole segments of dead logs.
    Replay,
    Read,
    Background,
    /// Tests of whether the disk still works.
    Probe,
}

/// Operations to do in order. One that fails does not stop the rest, up to a
/// [`DiskOp::StopOnFailure`].
#[derive(Clone, Debug)]
pub struct DiskJob {
    pub lane: DiskLane,
    pub ops: Vec<DiskOp>,
}

#[derive(Clone, Debug)]
pub enum DiskOp {
    List,
    /// How many more bytes the folder has room for.
    FreeSpace,
    /// Makes an empty file, in place of any other of that name.
    Create(FileName),
    /// Gives a file a name that no other has. After a loss of power it has one name or the other.
    Rename {
        from: FileName,
        to: FileName,
    },
    /// Gives a file a second name, which no file has yet. Deleting one name, or creating a file in
    /// its place, leaves the other as it is.
    Link {
        from: FileName,
        to: FileName,
    },
    /// The file must exist. A gap before `offset` reads as zeros. A loss of power may tear a write,
    /// but not within a 512-byte sector.
    Write {
        file: FileName,
        offset: u64,
        bytes: Bytes,
    },
    /// Returns fewer bytes only at the end of the file.
    Read {
        file: FileName,
        offset: u64,
        length: usize,
    },
    /// Makes the file's contents and length survive a loss of power.
    Sync(FileName),
    /// Makes the write just before it, to this file, survive a loss of power. The rest of that
    /// write's last sector must be within the file, and may be zeroed. So if the file is written
    /// only in this way and in order, the device need be given only the sectors that are touched.
    SyncLastWrite(FileName),
    /// Writes the file's bytes again as they are, so that the next sync covers those that a failed one has dropped.
    /// No other lane may be writing the file.
    Rewrite(FileName),
    /// Makes creations, renamings and deletions survive a loss of power.
    SyncFolder,
    /// Succeeds too if there is no such file.
    Delete(FileName),
    /// If an earlier operation of the job has failed, the later ones fail too, without being tried.
    StopOnFailure,
}

/// Does a job's operations in order, each with `perform`.
pub fn run(ops: &[DiskOp], mut perform: impl FnMut(&DiskOp) -> DiskResult) -> Vec<DiskResult> {
    let mut results: Vec<DiskResult> = Vec::with_capacity(ops.len());
    for op in ops {
        if matches!(op, DiskOp::StopOnFailure) && results.iter().any(Result::is_err) {
            break;
        }
        results.push(perform(op));
    }
    results.resize(ops.len(), Err(std::io::ErrorKind::Interrupted));
    results
}

/// One result for each operation of the lane's job.
#[derive(Clone, Debug)]
pub struct DiskDone {
    pub lane: DiskLane,
    pub results: Vec<DiskResult>,
}

pub type DiskResult = Result<DiskValue, std::io::ErrorKind>;

#[derive(Clone, Debug)]
pub enum DiskValue {
    Done,
    Bytes(Bytes),
    FreeSpace(u64),
    Files(Listing),
}

#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Names and lengths. A length that cannot be found out is `u64::MAX`.
    pub files: Vec<(FileName, u64)>,
    /// A [`DiskOp::Sync`] of each has failed, or its process has died in one, so reads may show what the disk will never
    /// get. A file is listed here until a [`DiskOp::Rewrite`] and the sync after that have worked.
    pub unsynced: Vec<FileName>,
}

impl FromIterator<(FileName, u64)> for Listing {
    fn from_iter<T: IntoIterator<Item = (FileName, u64)>>(files: T) -> Listing {
        Listing {
            files: files.into_iter().collect(),
            unsynced: Vec::new(),
        }
    }
}

/// What a backup has done with a write when it says that it holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Synced it.
    Disk,
    /// Handed it to the kernel, to be synced soon.
    Memory,
}
