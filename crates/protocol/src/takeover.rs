//! The messages by which a new owner pulls its slots from their sources.
//!
//! It asks a live master with a [`Pull`], and the backups of a dead one with a [`Read`]. Either way
//! it asks for the next chunk of the replay, or for one key that a client is waiting for.

use crate::segment::SegmentInfo;
use crate::{Addr, AssignmentId, LogId, SegmentId, Seq, Slot, SlotRange, blob};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// Names one of a master's look-ups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(pub u64);

/// What a master has done about a key that a request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetch {
    /// Nobody had to be asked, and the key is settled now.
    Ended,
    Begun(FetchId),
    UnderWay(FetchId),
    /// No look-up can be started now.
    Later,
}

impl Fetch {
    /// The look-up to wait for.
    pub fn id(self) -> Option<FetchId> {
        match self {
            Fetch::Begun(id) | Fetch::UnderWay(id) => Some(id),
            Fetch::Ended | Fetch::Later => None,
        }
    }
}

/// What a dead log consists of, and where its replicas are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Manifest {
    #[n(0)]
    pub backups: Vec<Addr>,
    #[n(1)]
    pub segments: Vec<LocatedSegment>,
    /// An operator has given up some of the log's segments, or its end, and wants older values served.
    #[cbor(n(2), default)]
    pub has_gap: bool,
    /// The highest number that the log had with the first end that was recorded. New owners number
    /// their writes above it, and ignore higher entries (rule: writes-outrank-sources).
    #[n(3)]
    pub seq_max: Option<Seq>,
    /// As in [`crate::segment::Digest`].
    #[n(4)]
    pub date_watermark: Option<crate::stamp::Watermark>,
    /// The parts that an operator has given up, and whose keys are to stay refused. Such segments are
    /// still listed, without holders. There are none below feature level 9.
    #[cbor(n(5), default)]
    pub scarred: Vec<SegmentId>,
    /// This is only the log's *end*, which goes to standing heirs ahead of the whole manifest. It lists the head unless
    /// that is empty, and this stands for the head's digest. Such a log has no gap or scar. It needs feature level 10.
    #[n(6)]
    pub rest: Option<crate::will::ListSum>,
}

impl Manifest {
    /// The highest number of any entry that counts. An end that was recorded before feature level 4
    /// may have no `seq_max`.
    pub fn highest_seq(&self) -> Seq {
        let listed = || self.segments.iter().map(|it| it.info.highest_seq).max();
        self.seq_max.or_else(listed).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LocatedSegment {
    #[n(0)]
    pub info: SegmentInfo,
    /// Indexes into [`Manifest::backups`], or none if the segment is lost. All new owners ask the
    /// first holder first, so that one read of its disk serves them all.
    #[n(1)]
    pub holders: Vec<u32>,
    /// Who still has its key directory, if the segment is lost.
    #[n(2)]
    pub keeper: Option<Addr>,
}

/// Names a question, and comes back with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Ticket {
    /// The log of the master that asks.
    #[n(0)]
    pub owner: LogId,
    #[n(1)]
    pub number: u64,
}

/// A new owner asks a backup for part of one segment of a dead log.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Read {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub source: LogId,
    #[n(2)]
    pub segment: SegmentInfo,
    #[n(3)]
    pub part: ReadPart,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ReadPart {
    /// The runs that the segment's key directory has for these slots, which are in order.
    #[n(0)]
    Directory(#[n(0)] Vec<SlotRange>),
    /// All the entries of these slots.
    #[n(1)]
    Entries(#[n(0)] Vec<SlotRange>),
    /// The last entry that one block has for this key and slot epoch.
    #[n(2)]
    Key {
        #[n(0)]
        block: u16,
        #[n(1)]
        slot: Slot,
        #[n(2)]
        epoch: AssignmentId,
        #[cbor(n(3), with = "blob")]
        key: Bytes,
    },
}

/// A new owner asks a source's master, which is alive, for some of its entries.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Pull {
    #[n(0)]
    pub source: LogId,
    #[n(1)]
    pub assignment: AssignmentId,
    #[n(2)]
    pub part: MigrationPart,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum MigrationPart {
    #[n(0)]
    From(#[n(0)] Cursor),
    #[n(1)]
    Key {
        #[n(0)]
        ticket: Ticket,
        #[n(1)]
        slot: Slot,
        #[cbor(n(2), with = "blob")]
        key: Bytes,
    },
    /// Tells a lender that nothing more is needed, from feature level 8 on. It gets no answer.
    #[n(2)]
    Nothing,
}

/// A place in a migration source's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    #[n(0)]
    pub slot: Slot,
    #[n(1)]
    pub position: u32,
}

/// The answer to [`ReadPart::Directory`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DirectoryRuns {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub segment: SegmentId,
    /// About how large the entries of these slots are.
    #[n(2)]
    pub entry_bytes: u32,
    #[n(3)]
    pub checksum: u32,
    #[cbor(n(4), with = "blob")]
    pub runs: Bytes,
    /// The log whose id seeds the hashes, if the segment was first written by an earlier one.
    #[n(5)]
    pub author: Option<LogId>,
}

/// The answer to [`ReadPart::Entries`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Chunk {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub source: LogId,
    #[n(2)]
    pub segment: SegmentId,
    /// The segment is as its master wrote it, but has damaged entries, which are left out.
    #[n(3)]
    pub is_partial: bool,
    #[cbor(n(4), with = "blob")]
    pub entries: Bytes,
}

/// The answer to [`MigrationPart::From`]. It also says that the migration source has stopped
/// serving the assignment's slots, and that all its writes to them are saved.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MigrationChunk {
    #[n(0)]
    pub source: LogId,
    #[n(1)]
    pub assignment: AssignmentId,
    #[n(2)]
    pub highest_seq: Seq,
    #[n(3)]
    pub start: Cursor,
    /// Where the next chunk begins, if there is one.
    #[n(4)]
    pub next: Option<Cursor>,
    #[cbor(n(5), with = "blob")]
    pub entries: Bytes,
    /// In the first chunk, the memory that all of the slots need.
    #[n(6)]
    pub total_bytes: Option<u64>,
    /// As in [`crate::segment::Digest`].
    #[n(7)]
    pub date_watermark: Option<crate::stamp::Watermark>,
    /// As in [`crate::message::Append`].
    #[n(8)]
    pub earliest: Option<u64>,
}

/// What a new owner tells the coordinator about one dead source, again and again.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TakeoverReport {
    #[n(0)]
    pub source: LogId,
    #[n(1)]
    pub assignment: AssignmentId,
    /// The checksum of the manifest that it has.
    #[n(2)]
    pub manifest: Option<u32>,
    #[n(3)]
    pub progress: Progress,
    /// The segments that it cannot replay in full, because they have damaged entries.
    #[n(4)]
    pub damaged: Vec<SegmentId>,
    /// The first few large collections that it has removed, because an accepted loss tore them.
    #[cbor(n(5), default)]
    pub removed: Vec<String>,
    /// Whether it has heard that this source has a gap, or is about to.
    #[n(6)]
    pub knows_gap: bool,
    /// The first few keys that it withholds, because they may hold half of a transaction.
    #[cbor(n(7), default)]
    pub withheld: Vec<String>,
}

/// A report names so many removed keys, and as many withheld ones. The owners' logs name them all.
pub const REMOVED_NAMES_MAX: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Progress {
    #[n(0)]
    Waiting,
    /// It has all directories and the old lease has ended, so it can answer for any key.
    #[n(1)]
    Answering,
    #[n(2)]
    Replayed,
}
