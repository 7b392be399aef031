//! Messages between nodes and coordinators, grouped by who handles them.
//!
//! Any message may be lost, late or repeated. Whoever needs an answer asks again.
//!
//! The encoding is CBOR, in which fields and variants go by the numbers in their `#[n(..)]`. A
//! reader skips a field that it does not know, and drops a message of a variant that it does not
//! know. `docs/compatibility.md` has the rules for changing any of these types.

mod cbor;
mod lanes;
mod to_coordinator;

pub use cbor::{Malformed, decode, encode, encode_into};
pub use lanes::{Datagram, Lane};
pub use to_coordinator::{CounterDoubt, ToCoordinator};

use crate::admin::AdminReply;
use crate::clocks::Postmark;
use crate::detour::Detour;
use crate::disk::DiskClass;
use crate::fence::{Fence, InquiryId};
use crate::functions::FunctionsMessage;
use crate::lease::Confirm;
use crate::pubsub::PubSubMessage;
use crate::pulse::PulseMessage;
use crate::segment::{Inventory, SEGMENT_BYTES_MAX, SegmentInfo, Size};
use crate::takeover::{Chunk, DirectoryRuns, MigrationChunk, Pull, Read, Ticket};
use crate::trade::TradeMessage;
use crate::will::{Brief, Will};
use crate::{Addr, AssignmentId, FeatureLevel, LogId, NodeId, SegmentId, Slot, blob, steady};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::time::Duration;

/// The version of the framing and of the encoding, which peers exchange when they connect. A new
/// field or a new message leaves it as it is.
pub const WIRE_VERSION: u16 = 4;

/// The largest message is a whole segment.
pub const MESSAGE_BYTES_MAX: usize = SEGMENT_BYTES_MAX + (1 << 20);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Message {
    #[n(0)]
    Node(#[n(0)] ToNode),
    #[n(1)]
    Master(#[n(0)] ToMaster),
    #[n(2)]
    Backup(#[n(0)] ToBackup),
    #[n(3)]
    Coordinator(#[n(0)] ToCoordinator),
    #[n(4)]
    Operator(#[n(0)] AdminReply),
    #[n(5)]
    PubSub(#[n(0)] PubSubMessage),
    #[n(6)]
    Pulse(#[n(0)] PulseMessage),
    /// From feature level 8 on.
    #[n(7)]
    Detour(#[n(0)] Detour),
}

impl Message {
    /// A message that may tell of a commit names the last inquiry that its receiver has answered, as
    /// far as the sender knows. That shows that it is not older than the inquiry
    /// (rule: store-never-goes-back).
    pub fn heard_inquiry(&mut self) -> Option<&mut InquiryId> {
        match self {
            Message::Node(
                ToNode::Map { heard_inquiry, .. } | ToNode::Ping { heard_inquiry, .. },
            )
            | Message::Master(
                ToMaster::MinOpenSegmentRaised { heard_inquiry, .. }
                | ToMaster::Manifest { heard_inquiry, .. },
            )
            | Message::Backup(
                ToBackup::Retired { heard_inquiry, .. }
                | ToBackup::FreeUnlisted { heard_inquiry, .. },
            ) => Some(heard_inquiry),
            _ => None,
        }
    }
}

/// What the new owners of slots may not have known. A node that has lost slots needs this to tell a
/// client that its scan of each master may have missed them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Heirs {
    /// They know of all that the node has lost up to this version of the map.
    #[n(0)]
    pub informed_until: u64,
    /// For nodes of release 0.1.0: an heir may have been scanned or flushed before it knew.
    #[n(1)]
    pub were_walked_early: bool,
    /// Its losses up to this version have hidden nothing from a scan or a flush. A coordinator
    /// of release 0.1.0 does not say, and counts only dead masters' heirs in `informed_until`.
    #[n(2)]
    pub unwalked_until: Option<u64>,
    /// The most [visits](crate::health::Health::visits) that this node has reported, also in its earlier lives.
    #[cbor(n(3), default)]
    pub own_visits: u64,
    /// The most that any node had, when none had lately been walked.
    #[cbor(n(4), default)]
    pub most_visits: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ToNode {
    /// The changes since the map of version `since`. Since 0, they are the whole map.
    #[n(0)]
    Map {
        #[n(0)]
        since: u64,
        #[n(1)]
        version: u64,
        /// A [packed](crate::map::packing) list of changes, which a thousand messages can share.
        #[cbor(n(2), with = "blob")]
        changes: Bytes,
        /// For nodes of release 0.1.0: some node had lately been scanned or flushed.
        #[cbor(n(3), default)]
        is_walked: bool,
        /// See [`Message::heard_inquiry`].
        #[n(4)]
        heard_inquiry: InquiryId,
    },
    /// From a coordinator. `counter` is the store's.
    #[n(1)]
    Ping {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        counter: u64,
        #[n(2)]
        map_version: u64,
        /// The most that may be live. It belongs to feature level 4, although no release acts on it.
        #[n(3)]
        growth_limit: Option<u64>,
        /// It is the active one, and its store answers.
        #[n(4)]
        can_record: bool,
        /// How far writes may take this log's [grown bytes](crate::health::Health::grown_bytes) (rule: room-for-failures).
        #[n(5)]
        grown_bytes_max: Option<(LogId, i64)>,
        /// Some node has lately been scanned or flushed, from before this version of the map on.
        #[n(6)]
        walked_since: Option<u64>,
        /// Always true. Without it, a node of release 0.1.0 takes the sender for a still older one.
        #[cbor(n(7), default)]
        can_tell_time: bool,
        /// From a standby that is about to take over without having heard every node.
        #[n(8)]
        fence: Option<Box<Fence>>,
        /// From a standby that has lost sight of the store.
        #[n(9)]
        inquiry: Option<InquiryId>,
        /// See [`Message::heard_inquiry`].
        #[n(10)]
        heard_inquiry: InquiryId,
        #[n(11)]
        heirs: Option<Box<Heirs>>,
        /// No segment lacked a copy when all masters had at least this version of the map.
        #[cbor(n(12), default)]
        copied_as_of: u64,
        /// The sender's [`Hearsay`](crate::clocks::Hearsay).
        #[n(20)]
        heard_ms: Option<u64>,
        #[n(21)]
        postmark: Option<Box<Postmark>>,
        /// From the active coordinator: by how many millionths the steady time is to run fast.
        #[n(22)]
        pace_ppm: Option<i16>,
        /// From the active coordinator: its own clock, for a [`Sighting`](crate::steady::Sighting).
        #[n(23)]
        clock: Option<(crate::steady::ClockId, u64)>,
    },
    /// The coordinator cannot reach this peer, and wants this node to probe it.
    #[n(2)]
    Check {
        #[n(0)]
        log: LogId,
        #[n(1)]
        addr: Addr,
    },
    /// Asks a node whether it is there.
    #[n(3)]
    Probe,
    #[n(4)]
    ProbeAnswered {
        #[n(0)]
        log: LogId,
    },
    #[n(5)]
    JoinRefused(#[n(0)] String),
    /// The coordinator is thinking of moving some of this node's slots, to some of these.
    #[n(6)]
    WantLoads {
        #[n(0)]
        targets: Vec<(LogId, Addr)>,
        /// There are none, since all are busy with other moves. A node that is stopping waits its turn.
        #[cbor(n(1), default)]
        must_wait: bool,
    },
    /// The coordinator has taken the node's offer, and is waiting for the store to record the move.
    #[n(45)]
    MoveProposed,
    /// From another node that hears no coordinator. It is answered only with a newer `Map`.
    #[n(7)]
    ShareMap {
        #[n(0)]
        have: u64,
    },
    /// A coordinator's answer to a node's watcher, which may now end.
    #[n(8)]
    ExitNoted,
    /// Refuses a request to join, because the node's build lacks the cluster's level.
    #[n(9)]
    LevelRequired(#[n(0)] FeatureLevel),
    /// At feature level 8, asks for a [`ToCoordinator::Clock`]. `asked_at` is the asker's monotonic clock.
    #[n(20)]
    AskTime {
        #[n(0)]
        asked_at: u64,
        /// The time that the asker keeps. It shows a node that it has been paused unawares.
        #[n(1)]
        cluster_ms: Option<u64>,
        /// The asker's last census has found that machines keep different times.
        #[cbor(n(2), default)]
        is_split: bool,
    },
    /// The coordinator passes on [`AcceptTime`](crate::admin::AdminRequest::AcceptTime).
    #[n(23)]
    AcceptTime(#[n(0)] u64),
    /// From the coordinator, from feature level 8 on. The padding comes back in [`ToCoordinator::LinkTested`].
    #[n(24)]
    TestLink(#[cbor(n(0), with = "blob")] Bytes),
    #[n(46)]
    Trade(#[n(0)] Vec<TradeMessage>),
    #[n(70)]
    Functions(#[n(0)] FunctionsMessage),
    /// These two are from feature level 9 on.
    #[n(71)]
    AskSteadyTime(#[n(0)] steady::Question),
    #[n(72)]
    SteadyTime(#[n(0)] steady::Answer),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ToMaster {
    /// A head backup has seen request `ticket`, which renews the lease, and holds `held` bytes.
    /// `held` is None until it holds the digest.
    #[n(0)]
    Ack {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentId,
        #[n(2)]
        ticket: u64,
        #[n(3)]
        held: Option<u32>,
        /// Its disk is nearly full. The map will say so too, but a flood of writes would be
        /// quicker.
        #[n(4)]
        is_disk_low: bool,
        /// The bytes a second at which its disk takes large writes, if that is known to be less
        /// than [`USUAL_WRITE_RATE`](crate::disk::USUAL_WRITE_RATE).
        #[n(5)]
        write_rate: Option<u32>,
        /// The highest counter of the store that its disk holds.
        #[n(6)]
        counter: u64,
        /// It confirms before it syncs, and has not synced the digest yet.
        #[cbor(n(7), default)]
        is_unsynced: bool,
        /// Although its disk is nearly full, it has room for writes that only remove data.
        #[cbor(n(8), default)]
        takes_removals: bool,
        /// A higher counter than its disk holds, which it has heard of.
        #[n(9)]
        heard: Option<u64>,
        /// The backup's monotonic clock. Release 0.1 does not say.
        #[n(10)]
        clock: Option<u64>,
    },
    /// The backup had not sealed the log when it got this question, and its monotonic clock showed
    /// `clock`. That renews the lease only if the question has a brief.
    #[n(30)]
    Confirmed {
        #[n(0)]
        question: Confirm,
        #[n(1)]
        clock: u64,
    },
    #[n(1)]
    Closed {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentId,
        /// As in an `Ack`.
        #[n(2)]
        clock: Option<u64>,
    },
    /// The backup will do nothing more for this head.
    #[n(2)]
    Refused {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentId,
    },
    /// The log has been declared dead.
    #[n(3)]
    Sealed {
        #[n(0)]
        log: LogId,
    },
    #[n(4)]
    MinOpenSegmentRaised {
        #[n(0)]
        log: LogId,
        #[n(1)]
        min_open_segment: SegmentId,
        #[n(2)]
        counter: u64,
        /// See [`Message::heard_inquiry`].
        #[n(3)]
        heard_inquiry: InquiryId,
    },
    #[n(5)]
    Inventory(#[n(0)] Inventory),
    #[n(6)]
    Copy(#[n(0)] CopyReport),
    /// A backup wants part of a segment, out of the master's memory.
    #[n(7)]
    Fetch(#[n(0)] Fetch),
    /// A dead log's end is recorded. Its master may answer for `fence` longer.
    #[n(8)]
    Manifest {
        #[n(0)]
        source: LogId,
        /// An encoded [`Manifest`](crate::takeover::Manifest), which all new owners share.
        #[cbor(n(4), with = "blob")]
        manifest: Bytes,
        #[n(5)]
        fence: Duration,
        /// About how much live data it has for each of this master's slots.
        #[n(3)]
        sizes: Vec<(Slot, Size)>,
        /// The slots that those sizes cover. A master that has got others since waits for the next manifest.
        #[n(10)]
        covers: Option<Vec<crate::SlotRange>>,
        /// A counter of the store at which that end was on record.
        #[cbor(n(6), default)]
        counter: u64,
        /// An operator wants to give up part of the log, which waits until every owner knows.
        #[cbor(n(7), default)]
        is_giving_up: bool,
        /// See [`Message::heard_inquiry`].
        #[n(8)]
        heard_inquiry: InquiryId,
        /// It has saved no write that it ran in the last so much time (rule: no-late-writes).
        #[cbor(n(9), default)]
        silence: Duration,
        /// It shows how far its dates may lag.
        #[n(11)]
        last_word: Option<crate::stamp::LastWord>,
    },
    /// A dead log's end cannot be found yet, for this reason.
    #[n(9)]
    Incomplete {
        #[n(0)]
        source: LogId,
        #[n(1)]
        why: String,
        /// As in [`ToMaster::Manifest`].
        #[cbor(n(2), default)]
        is_giving_up: bool,
    },
    /// From the coordinator, from feature level 10 on. It replaces this log's will.
    #[n(160)]
    Will {
        #[n(0)]
        log: LogId,
        #[n(1)]
        will: Will,
    },
    /// From a master to one of its standing heirs.
    #[n(130)]
    Brief(#[n(0)] Box<Brief>),
    /// A standing heir asks for the page of this log's list that begins with `first`.
    #[n(131)]
    WantList {
        #[n(0)]
        log: LogId,
        #[n(1)]
        heir: LogId,
        #[n(2)]
        first: SegmentId,
    },
    /// The assignment's slots may soon fail back, so copying them can wait for so much longer.
    #[n(16)]
    Postpone {
        #[n(0)]
        assignment: AssignmentId,
        #[n(1)]
        time: Duration,
    },
    /// The last room on the disks is for the heirs of this dead log. It needs feature level 12.
    #[n(182)]
    CopyFirst(#[n(0)] LogId),
    #[n(10)]
    Directory(#[n(0)] DirectoryRuns),
    #[n(11)]
    Chunk(#[n(0)] Chunk),
    /// The answer to a question about one key. `entry` is empty if the key is not there.
    #[n(12)]
    Found {
        #[n(0)]
        ticket: Ticket,
        #[cbor(n(1), with = "blob")]
        entry: Bytes,
    },
    /// The backup cannot answer this, which says nothing about what the segment holds.
    #[n(13)]
    Unreadable(#[n(0)] Read),
    #[n(14)]
    Pull(#[n(0)] Pull),
    #[n(15)]
    MigrationChunk(#[n(0)] MigrationChunk),
    /// The answer to [`ToBackup::TestLink`].
    #[n(22)]
    LinkTested {
        #[n(0)]
        ticket: Ticket,
        #[cbor(n(1), with = "blob")]
        padding: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ToBackup {
    #[n(0)]
    Open(#[n(0)] Open),
    #[n(1)]
    Append(#[n(0)] Append),
    #[n(30)]
    Confirm(#[n(0)] Confirm),
    /// The head ends with this part of it.
    #[n(2)]
    Close {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentInfo,
    },
    /// With a `stamp`, this spares whatever was asked for since the inventory that had it.
    #[n(3)]
    Free {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segments: Vec<SegmentId>,
        #[n(2)]
        stamp: Option<(LogId, u64)>,
    },
    /// A master that hears no coordinator frees files only by their inventory. It needs feature level 11.
    #[n(150)]
    WantInventory(#[n(0)] LogId),
    #[n(4)]
    Copy(#[n(0)] CopyOrder),
    #[n(41)]
    KeepDirectory(#[n(0)] Box<crate::copies::KeepDirectory>),
    /// Another backup wants part of a replica.
    #[n(5)]
    Fetch(#[n(0)] Fetch),
    /// None if the bytes cannot be had there.
    #[n(6)]
    Fetched {
        #[n(0)]
        fetch: Fetch,
        #[cbor(n(1), with = "blob")]
        bytes: Option<Bytes>,
    },
    /// What was fetched from this replica did not match its checksum.
    #[n(7)]
    Verify {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentInfo,
    },
    /// From a standing heir. It only keeps their connection from being closed as idle.
    #[n(130)]
    KeepOpen,
    /// The log is dead: refuse its master from now on, and send an inventory.
    #[n(8)]
    Seal {
        #[n(0)]
        log: LogId,
        /// The inventory may leave out the segments below this one.
        #[n(1)]
        lowest: Option<SegmentId>,
    },
    #[n(9)]
    ReadDigest {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentId,
    },
    /// From a backup that is to copy this end of a dead log. This and the next belong to feature level 11.
    #[n(170)]
    FetchDigest(#[n(0)] LogId, #[n(1)] SegmentId),
    #[n(171)]
    FetchedDigest {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentId,
        #[cbor(n(2), with = "blob")]
        digest: Option<Bytes>,
    },
    #[n(13)]
    Read(#[n(0)] Read),
    /// From a new owner whose reads go unanswered, from feature level 8 on.
    #[n(22)]
    TestLink(#[n(0)] Ticket),
    /// The store records that nothing needs this log any more. The serving half reads this, since it
    /// answers inquiries (rule: store-never-goes-back).
    #[n(12)]
    Retired {
        #[n(0)]
        log: LogId,
        /// That of a map which does not need the log.
        #[n(1)]
        map_version: u64,
        /// See [`Message::heard_inquiry`].
        #[n(2)]
        heard_inquiry: InquiryId,
    },
    /// The dead log's recorded end does not list these side segments. It needs feature level 12.
    #[n(182)]
    FreeUnlisted {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segments: Vec<SegmentId>,
        /// That of a state of the store which has the end.
        #[n(2)]
        counter: u64,
        /// See [`Message::heard_inquiry`].
        #[n(3)]
        heard_inquiry: InquiryId,
    },
    /// Asks whether the backup's replica of this head begins with these bytes.
    #[n(20)]
    CheckPrefix {
        #[n(0)]
        log: LogId,
        #[n(1)]
        prefix: SegmentInfo,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Open {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub segment: SegmentId,
    /// The incarnation of the backup that this is meant for.
    #[n(2)]
    pub incarnation: LogId,
    #[n(3)]
    pub backups: Vec<NodeId>,
    #[n(4)]
    pub lease: Duration,
    /// When this was sent, by the master's clock. The answer repeats it, and the lease runs from
    /// then.
    #[n(5)]
    pub ticket: u64,
    /// An encoded [`Digest`](crate::segment::Digest).
    #[cbor(n(6), with = "blob")]
    pub digest: Bytes,
    /// A head has these from feature level 6 on.
    #[cbor(n(7), default)]
    pub spares: Vec<crate::segment::Spare>,
}

/// Records for a head. Without any, it only renews the lease.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Append {
    #[n(0)]
    pub log: LogId,
    /// The head as it is with these records.
    #[n(1)]
    pub segment: SegmentInfo,
    #[n(2)]
    pub ticket: u64,
    #[cbor(n(3), with = "blob")]
    pub records: Bytes,
    /// The last record is cut short, and the next append goes on with it.
    #[n(4)]
    pub is_partial: bool,
    /// The backup is to put this counter of the store on its disk at once
    /// (rule: store-never-goes-back).
    #[n(5)]
    pub counter: Option<u64>,
    /// The master's next request to this backup may come so many milliseconds later than a renewal would.
    #[n(6)]
    pub respite_ms: Option<u32>,
    /// It only shows that the master is there, and is not answered.
    #[n(7)]
    pub is_beat: Option<bool>,
    /// From feature level 12 on, the earliest steady time by the master's clock, less the most that this has lately
    /// been found to lag (rule: no-late-writes).
    #[n(8)]
    pub earliest: Option<u64>,
}

/// Tells a backup to hold a segment, and where to fetch it unless it has it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CopyOrder {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub segment: SegmentInfo,
    #[n(2)]
    pub from: Origin,
    #[n(3)]
    pub purpose: Purpose,
    /// To be stored with it, if it is the end of a dead log. From feature level 11 on, an order whose purpose is
    /// that may leave the digest to be fetched too.
    #[cbor(n(4), with = "blob")]
    pub digest: Bytes,
    /// Its master needs the memory that it cannot clean until this copy is made. A replay may be
    /// waiting for that memory, so the copy does not give way to one.
    #[cbor(n(5), default)]
    pub is_urgent: bool,
    /// The next failure would cost much, so the backup does not rest between chunks.
    #[cbor(n(6), default)]
    pub skips_rests: bool,
    /// An earlier log of the same node had this segment, so a replica of that log will do.
    #[n(7)]
    pub twin: Option<LogId>,
}

impl CopyOrder {
    pub fn needs_digest(&self) -> bool {
        self.purpose == Purpose::End || !self.digest.is_empty()
    }

    pub fn class(&self) -> DiskClass {
        match self.is_urgent {
            true => DiskClass::Replay,
            false => self.purpose.class(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Origin {
    #[n(0)]
    Master(#[n(0)] Addr),
    #[n(1)]
    Backup(#[n(0)] Addr),
}

/// Why a segment is copied, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Purpose {
    /// A recovery waits for it.
    #[n(0)]
    End,
    /// It has lost a replica.
    #[n(1)]
    Repair,
    /// It is about to join its log, which ends a move or a recovery.
    #[n(2)]
    Replayed,
    /// The same from the cleaner, which writes may come to wait for.
    #[n(3)]
    Merged,
}

impl Purpose {
    pub fn class(self) -> DiskClass {
        match self {
            Purpose::End => DiskClass::End,
            Purpose::Repair => DiskClass::Repair,
            Purpose::Replayed | Purpose::Merged => DiskClass::Copy,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CopyReport {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub segment: SegmentInfo,
    #[n(2)]
    pub backup: NodeId,
    #[n(3)]
    pub incarnation: LogId,
    /// That of the backup's last inventory. Only later ones know of this copy.
    #[n(4)]
    pub stamp: u64,
    #[n(5)]
    pub outcome: CopyOutcome,
    /// If the disk is nearly full, the segments for which it has room. Quick copies could use up the reserve before
    /// the map tells of that (rule: one-log-can-be-freed).
    #[n(6)]
    pub last_room: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum CopyOutcome {
    #[n(0)]
    Working,
    #[n(1)]
    Held,
    /// The backup's own disk failed, or it is being drained.
    #[n(2)]
    CannotStore,
    /// The origin did not deliver the right bytes.
    #[n(3)]
    CannotFetch,
    /// The disk is sound, but keeps its room for more urgent writes. It needs feature level 12.
    #[n(4)]
    NoRoom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Fetch {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub segment: SegmentInfo,
    #[n(2)]
    pub offset: u32,
    #[n(3)]
    pub length: u32,
    #[n(4)]
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SlotLoad {
    #[n(0)]
    pub slot: Slot,
    #[n(1)]
    pub bytes: u64,
    #[n(2)]
    pub requests_per_second: u32,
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
wrap!(PubSubMessage => PubSub, PulseMessage => Pulse);
