//! Messages between nodes and coordinators, grouped by who handles them.
//!
//! Any message may be lost, late or repeated. Whoever needs an answer asks again.

use crate::admin::{AdminReply, AdminRequest, Health};
use crate::disk::DiskClass;
use crate::map::{Profile, Source};
use crate::segment::{DurableMark, Inventory, ReadOnly, SEGMENT_BYTES_MAX, SegmentInfo, Size};
use crate::{Addr, AssignmentId, LogId, NodeId, SegmentId, Seq, Slot, SlotRange};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Peers exchange this when they connect. It changes whenever an existing message does.
pub const WIRE_VERSION: u16 = 3;

/// The largest message is a whole segment.
pub const MESSAGE_BYTES_MAX: usize = SEGMENT_BYTES_MAX + (1 << 20);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Node(ToNode),
    Master(ToMaster),
    Backup(ToBackup),
    Coordinator(ToCoordinator),
    Operator(AdminReply),
}

/// Each lane is a connection of its own, so that bulk transfers never delay an append or a renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Urgent,
    Bulk,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// The changes since the map of version `since`. Since 0, they are the whole map.
    Map {
        since: u64,
        version: u64,
        /// An encoded list of [`MapChange`](crate::map::MapChange)s, which a thousand messages can
        /// share.
        changes: Bytes,
    },
    /// From a coordinator. `counter` is the store's.
    Ping {
        node: NodeId,
        counter: u64,
        map_version: u64,
        growth_limit: Option<u64>,
        /// It is the active one, and its store answers.
        can_record: bool,
    },
    /// The coordinator cannot reach this peer, and wants a second opinion.
    Check {
        log: LogId,
        addr: Addr,
    },
    /// Asks a node whether it is there.
    Probe,
    ProbeAnswered {
        log: LogId,
    },
    JoinRefused(String),
    /// The coordinator is thinking of moving some of this node's slots, to some of these.
    WantLoads {
        targets: Vec<(LogId, Addr)>,
    },
    /// From another node that hears no coordinator. It is answered only with a newer `Map`.
    ShareMap {
        have: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToMaster {
    /// A head backup has seen request `ticket`, which renews the lease, and holds `held` bytes.
    /// `held` is None until it holds the digest.
    Ack {
        log: LogId,
        segment: SegmentId,
        ticket: u64,
        held: Option<u32>,
        /// Its disk is nearly full. The map will say so too, but a flood of writes would be
        /// quicker.
        is_disk_low: bool,
    },
    Closed {
        log: LogId,
        segment: SegmentId,
    },
    /// The backup will do nothing more for this head.
    Refused {
        log: LogId,
        segment: SegmentId,
    },
    /// The log has been declared dead.
    Sealed {
        log: LogId,
    },
    MinOpenSegmentRaised {
        log: LogId,
        min_open_segment: SegmentId,
        counter: u64,
    },
    Inventory(Inventory),
    Copy(CopyReport),
    /// A backup wants part of a segment, out of the master's memory.
    Fetch(Fetch),
    /// A dead log is complete, and consists of these. Its master may answer for `fence` longer.
    Manifest {
        source: LogId,
        segments: Vec<(SegmentId, Seq)>,
        fence: Duration,
        /// About how much live data it has for each of this master's slots.
        sizes: Vec<(Slot, Size)>,
    },
    /// A dead log cannot be completed yet, for this reason.
    Incomplete {
        source: LogId,
        why: String,
    },
    /// All the entries that one segment of a source has for an assignment.
    Chunk {
        source: LogId,
        segment: SegmentId,
        assignment: AssignmentId,
        entries: Bytes,
    },
    Pull(Pull),
    MigrationChunk(MigrationChunk),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToBackup {
    Open(Open),
    Append(Append),
    /// The head ends with this part of it.
    Close {
        log: LogId,
        segment: SegmentInfo,
    },
    /// With a `stamp`, this spares whatever was asked for since the inventory that had it.
    Free {
        log: LogId,
        segments: Vec<SegmentId>,
        stamp: Option<(LogId, u64)>,
    },
    Copy(CopyOrder),
    /// Another backup wants part of a replica.
    Fetch(Fetch),
    /// None if the bytes cannot be had there.
    Fetched {
        fetch: Fetch,
        bytes: Option<Bytes>,
    },
    /// What was fetched from this replica did not match its checksum.
    Verify {
        log: LogId,
        segment: SegmentInfo,
    },
    /// The log is dead: refuse its master from now on, and send an inventory.
    Seal {
        log: LogId,
    },
    ReadDigest {
        log: LogId,
        segment: SegmentId,
    },
    /// Read a segment of a dead log, and send each partition its chunk.
    Split {
        log: LogId,
        segment: SegmentInfo,
        partitions: Vec<Partition>,
    },
    /// Another backup has done this split already.
    CancelSplit {
        log: LogId,
        segment: SegmentId,
    },
    /// The store records that nothing needs this log any more.
    Retired {
        log: LogId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// `counter` is the highest value of the store's that the node has seen. The request `replaces`
    /// one earlier incarnation, so that a late repeat of it cannot end another.
    Join {
        profile: Profile,
        nonce: u64,
        replaces: Option<LogId>,
        counter: u64,
    },
    WantMap {
        have: u64,
    },
    /// `incarnation` is None between two of them.
    Pong {
        node: NodeId,
        counter: u64,
        incarnation: Option<Box<(LogId, Health)>>,
    },
    /// A node has lost touch with the master of this log.
    Suspect {
        log: LogId,
    },
    RaiseMinOpenSegment {
        log: LogId,
        min_open_segment: SegmentId,
        read_only: Option<ReadOnly>,
    },
    Reached {
        log: LogId,
        durable_mark: DurableMark,
    },
    Inventory(Inventory),
    /// None if it could not be read.
    Digest {
        log: LogId,
        segment: SegmentId,
        digest: Option<Bytes>,
    },
    Copy(CopyReport),
    SplitDone {
        log: LogId,
        segment: SegmentId,
        sent: bool,
    },
    /// The segments of a source that an assignment's owner has not received. None if it lacks the
    /// manifest.
    Lacking {
        source: LogId,
        assignment: AssignmentId,
        segments: Option<Vec<SegmentId>>,
        replayed: bool,
    },
    /// The assignment's log has its own copies of everything in its sources.
    DropSources {
        log: LogId,
        assignment: AssignmentId,
    },
    /// From a standby to the active coordinator, which answers [`ToCoordinator::Leading`].
    Watching,
    Leading {
        counter: u64,
    },
    Admin(AdminRequest),
    /// The node wants to stop, and its slots to be moved first.
    Leave {
        log: LogId,
    },
    Loads {
        log: LogId,
        slots: Vec<SlotLoad>,
        /// Those of the targets that have answered its probe.
        reached: Vec<LogId>,
    },
    /// The assignment's owner has no memory left for it, or gets no answer from its migration
    /// source.
    CannotReplay {
        log: LogId,
        assignment: AssignmentId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub log: LogId,
    pub segment: SegmentId,
    /// The incarnation of the backup that this is meant for.
    pub incarnation: LogId,
    pub backups: Vec<NodeId>,
    pub lease: Duration,
    /// When this was sent, by the master's clock. The answer repeats it, and the lease runs from
    /// then.
    pub ticket: u64,
    /// An encoded [`Digest`](crate::segment::Digest).
    pub digest: Bytes,
}

/// Whole records for a head. Without any, it only renews the lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub log: LogId,
    /// The head as it is with these records.
    pub segment: SegmentInfo,
    pub ticket: u64,
    pub records: Bytes,
}

/// Tells a backup to hold a segment, and where to fetch it unless it has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOrder {
    pub log: LogId,
    pub segment: SegmentInfo,
    pub from: Origin,
    pub purpose: Purpose,
    /// To be stored with it, if it is the end of a dead log.
    pub digest: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Master(Addr),
    Backup(Addr),
}

/// Why a segment is copied, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// A recovery waits for it.
    End,
    /// It has lost a replica.
    Repair,
    /// It is about to join its log, which ends a move or a recovery.
    Replayed,
    /// The same from the cleaner, which writes may come to wait for.
    Merged,
}

impl Purpose {
    pub fn class(self) -> DiskClass {
        match self {
            Purpose::End => DiskClass::Lookup,
            Purpose::Repair => DiskClass::Repair,
            Purpose::Replayed | Purpose::Merged => DiskClass::Copy,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub log: LogId,
    pub segment: SegmentInfo,
    pub backup: NodeId,
    pub incarnation: LogId,
    /// That of the backup's last inventory. Only later ones know of this copy.
    pub stamp: u64,
    pub outcome: CopyOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyOutcome {
    Working,
    Held,
    /// The backup's own disk failed, or it is being drained.
    CannotStore,
    /// The origin did not deliver the right bytes.
    CannotFetch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub log: LogId,
    pub segment: SegmentInfo,
    pub offset: u32,
    pub length: u32,
    pub purpose: Purpose,
}

/// The part of a source that one recovery master wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub master: Addr,
    pub assignment: AssignmentId,
    pub slots: SlotRange,
    pub source: Source,
}

/// The owner of an assignment asks a source's master, which is alive, for some of its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    pub source: LogId,
    pub assignment: AssignmentId,
    pub part: MigrationPart,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationPart {
    From(Cursor),
    Keys(Vec<(Slot, Bytes)>),
}

/// A place in a migration source's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub slot: Slot,
    pub position: u32,
}

/// The migration source has stopped serving the assignment's slots, and all its writes to them are
/// saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationChunk {
    pub source: LogId,
    pub assignment: AssignmentId,
    pub highest_seq: Seq,
    /// Unless keys were asked for: where the entries begin, and where the next do if there are
    /// more.
    pub span: Option<(Cursor, Option<Cursor>)>,
    pub entries: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotLoad {
    pub slot: Slot,
    pub bytes: u64,
    pub requests_per_second: u32,
}

#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// The encoding of messages, digests, the store's records and the headers of files.
pub fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes.into()
}

pub fn encode_into(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("our types can be encoded, and a Vec takes any amount");
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

impl Fetch {
    /// None if it is not within the segment.
    pub fn range(&self) -> Option<std::ops::Range<usize>> {
        let end = self
            .offset
            .checked_add(self.length)
            .filter(|&end| end <= self.segment.length)?;
        Some(self.offset as usize..end as usize)
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Message::Master(
                ToMaster::Chunk { .. }
                | ToMaster::MigrationChunk(MigrationChunk { span: Some(_), .. }),
            )
            | Message::Backup(ToBackup::Fetched { .. }) => Lane::Bulk,
            _ => Lane::Urgent,
        }
    }
}

macro_rules! wrap {
    ($($inner:ty => $variant:ident),*) => {$(
        impl From<$inner> for Message {
            fn from(inner: $inner) -> Message {
                Message::$variant(inner)
            }
        }
    )*};
}

wrap!(ToNode => Node, ToMaster => Master, ToBackup => Backup, ToCoordinator => Coordinator, AdminReply => Operator);
