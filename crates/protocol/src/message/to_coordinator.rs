//! What nodes, watchers, standbys and operators say to a coordinator.

use super::{CopyReport, SlotLoad};
use crate::admin::AdminRequest;
use crate::clocks::{ClockReading, Postmark};
use crate::exit::{ExitSecret, Watch};
use crate::fence::InquiryId;
use crate::functions::Functions;
use crate::health::Health;
use crate::map::Profile;
use crate::segment::{DurableMark, Inventory, ReadOnly, SegmentInfo};
use crate::takeover::TakeoverReport;
use crate::will::Standing;
use crate::{AssignmentId, Build, FeatureLevel, LogId, NodeId, SegmentId, blob, steady};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::time::Duration;

/// The counter that a node reports is only its disk's word, and the disk may have gone back
/// (rule: store-never-goes-back).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct CounterDoubt {
    /// The disk says that this incarnation stopped cleanly. If it was the node's last, nothing has
    /// been forgotten.
    #[n(0)]
    pub stopped_as: Option<LogId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ToCoordinator {
    /// `counter` is the highest value of the store's that the node has seen. The request `replaces`
    /// one earlier incarnation, so that a late repeat of it cannot end another.
    #[n(0)]
    Join {
        #[n(0)]
        profile: Box<Profile>,
        #[n(1)]
        nonce: u64,
        #[n(2)]
        replaces: Option<LogId>,
        #[n(3)]
        counter: u64,
        #[n(4)]
        watch: Box<Watch>,
        #[n(5)]
        doubt: Option<Box<CounterDoubt>>,
        /// The first incarnation that has used its disk, if any has.
        #[n(6)]
        disk_since: Option<Box<LogId>>,
    },
    #[n(1)]
    WantMap {
        #[n(0)]
        have: u64,
        /// The last inquiry that the node has answered.
        #[n(1)]
        last_inquiry: InquiryId,
    },
    /// `incarnation` is None between two of them.
    #[n(2)]
    Pong {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        counter: u64,
        #[n(2)]
        incarnation: Option<Box<(LogId, Health)>>,
        /// The incarnation's encoded [`Figures`](crate::admin::Figures), which are only passed on.
        #[cbor(n(3), with = "blob")]
        figures: Bytes,
        #[n(4)]
        doubt: Option<CounterDoubt>,
        /// The id of the ping's fence, if that was in force when `counter` was read, and otherwise 0.
        #[n(5)]
        fence: u64,
        /// The last inquiry that the node has answered.
        #[n(6)]
        last_inquiry: InquiryId,
        /// That of the ping which this answers.
        #[n(7)]
        inquiry: Option<InquiryId>,
        #[n(8)]
        postmark: Option<Box<Postmark>>,
        /// From feature level 10 on.
        #[n(9)]
        standing: Option<Box<Standing>>,
    },
    /// The master has begun a new head. It needs feature level 10.
    #[n(160)]
    Standing(#[n(0)] Box<Standing>),
    #[n(35)]
    Clock(#[n(0)] ClockReading),
    /// A node has lost touch with the master of this log.
    #[n(3)]
    Suspect {
        #[n(0)]
        log: LogId,
    },
    #[n(4)]
    RaiseMinOpenSegment {
        #[n(0)]
        log: LogId,
        #[n(1)]
        min_open_segment: SegmentId,
        #[n(2)]
        read_only: Option<ReadOnly>,
    },
    #[n(5)]
    Reached {
        #[n(0)]
        log: LogId,
        #[n(1)]
        durable_mark: DurableMark,
    },
    #[n(6)]
    Inventory(#[n(0)] Inventory),
    /// None if it could not be read.
    #[n(7)]
    Digest {
        #[n(0)]
        log: LogId,
        #[n(1)]
        segment: SegmentId,
        #[cbor(n(2), with = "blob")]
        digest: Option<Bytes>,
    },
    #[n(8)]
    Copy(#[n(0)] CopyReport),
    #[n(9)]
    Takeover(#[n(0)] TakeoverReport),
    /// The assignment's log has its own copies of everything in its sources.
    #[n(11)]
    DropSources {
        #[n(0)]
        log: LogId,
        #[n(1)]
        assignment: AssignmentId,
        /// Any end of the log that reaches this mark includes those copies.
        #[cbor(n(2), default)]
        durable_mark: DurableMark,
    },
    /// From a standby to the active coordinator, which answers [`ToCoordinator::Leading`]. It ends with the time that
    /// the standby has heard, the feature level to which it lets the cluster rise without an operator, and its clocks.
    #[n(12)]
    Watching(
        #[n(0)] Option<Build>,
        #[n(1)] Option<Box<Postmark>>,
        #[n(2)] Option<u64>,
        #[n(3)] Option<FeatureLevel>,
        #[n(4)] Option<Box<steady::Clocks>>,
    ),
    #[n(13)]
    Leading {
        #[n(0)]
        counter: u64,
        /// As in a [`Ping`](super::ToNode::Ping).
        #[n(5)]
        heard_ms: Option<u64>,
        #[n(6)]
        postmark: Option<Box<Postmark>>,
        #[n(7)]
        clock: Option<(steady::ClockId, u64)>,
    },
    #[n(14)]
    Admin(#[n(0)] AdminRequest),
    /// Proposes their next revision.
    #[n(70)]
    Functions(#[n(0)] Box<Functions>),
    /// The node wants to stop, and its slots to be moved first.
    #[n(15)]
    Leave {
        #[n(0)]
        log: LogId,
        /// It can leave its memory to its next process, which may need this long to read it.
        #[n(1)]
        load_time: Option<Duration>,
    },
    #[n(16)]
    Loads {
        #[n(0)]
        log: LogId,
        #[n(1)]
        slots: Vec<SlotLoad>,
        /// Those of the targets that have answered its probe.
        #[n(2)]
        reached: Vec<LogId>,
    },
    /// The assignment's owner has no memory left for it, or gets no answer from its migration
    /// source, or from any holder of a segment.
    #[n(17)]
    CannotReplay {
        #[n(0)]
        log: LogId,
        #[n(1)]
        assignment: AssignmentId,
    },
    /// The master of `log` has kept the memory of its node's `earlier` log, and is ready to get that
    /// log's slots back.
    #[n(60)]
    Woken {
        #[n(0)]
        log: LogId,
        #[n(1)]
        earlier: LogId,
    },
    /// From a node's watcher to every coordinator: the process that joined with this secret's hash
    /// has exited.
    #[n(18)]
    Exited {
        #[n(0)]
        secret: ExitSecret,
    },
    #[n(24)]
    LinkTested(#[cbor(n(0), with = "blob")] Bytes),
    /// The answer to [`CheckPrefix`](super::ToBackup::CheckPrefix), from the backup that has this incarnation.
    #[n(23)]
    PrefixChecked {
        #[n(0)]
        log: LogId,
        #[n(1)]
        prefix: SegmentInfo,
        #[n(2)]
        incarnation: LogId,
        #[n(3)]
        matches: bool,
    },
}
