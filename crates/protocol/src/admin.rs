//! What an operator's tools ask the coordinators, over the peer port.

use crate::clocks::ClockStatus;
use crate::history::History;
use crate::latency::Histogram;
use crate::map::{Duty, Member};
use crate::room::SLOTS_REPORTED;
use crate::takeover::REMOVED_NAMES_MAX;
use crate::{Addr, Build, FeatureLevel, FeatureLevels, LogId, SegmentId, Slot, SlotRange};
use minicbor::{Decode, Encode};
use serde::Serialize;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum AdminRequest {
    #[n(0)]
    Status,
    /// Recover this incomplete log from whatever is left of it. Saved writes may be lost.
    #[n(1)]
    AcceptLoss(#[n(0)] LogId, #[n(1)] Option<Consent>),
    /// Move everything off the node of this name, or stop doing so.
    #[n(2)]
    Drain {
        #[n(0)]
        node: String,
        #[n(1)]
        cancel: bool,
    },
    /// Asks one coordinator, active or not, which levels it supports.
    #[n(3)]
    FeatureLevels,
    #[n(4)]
    RaiseFeatureLevel(#[n(0)] FeatureLevel),
    /// A standby answers this too, since no coordinator is active while the store is down.
    #[n(5)]
    Store,
    /// The operator vouches that the disks which hold the ends of these logs have not gone back.
    /// With no logs, it vouches for the store to a standby that has heard too few nodes.
    #[n(6)]
    ConfirmDisks(#[n(0)] Vec<LogId>),
    /// The operator vouches that it is about this many milliseconds since 1970 (rule: only-dates-follow-wall-clocks).
    #[n(20)]
    AcceptTime(#[n(0)] u64),
    /// The same, and that the time up to then has really passed. It needs feature level 9.
    #[n(71)]
    AcceptElapsedTime(#[n(0)] u64),
}

/// What an operator was shown of an incomplete log. Nothing else is given up.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Consent {
    /// Whatever lies beyond the newest head that can be found.
    #[n(0)]
    pub end: bool,
    #[n(1)]
    pub segments: Vec<SegmentId>,
    /// The operator vouches that the log's master is not running.
    #[n(2)]
    pub master_is_off: bool,
    /// What the log's new owners have written, if the coordinator cannot protect that.
    #[cbor(n(3), default)]
    pub later_writes: bool,
    /// The keys that may have lost writes are to be served as they are, and not refused.
    #[cbor(n(4), default)]
    pub serve_older: bool,
}

impl Consent {
    pub fn serving_older(self) -> Consent {
        Consent {
            serve_older: true,
            ..self
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum AdminReply {
    /// This coordinator is a standby, and believes that one to be active.
    #[n(0)]
    NotActive(#[n(0)] Option<Addr>),
    #[n(1)]
    Status(#[n(0)] Box<Status>),
    #[n(2)]
    Done,
    #[n(3)]
    Refused(#[n(0)] String),
    #[n(4)]
    FeatureLevels(#[n(0)] FeatureLevels),
    #[n(5)]
    Store(#[n(0)] StoreStatus),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Status {
    #[n(0)]
    pub coordinator: String,
    /// Slots whose owner, when last heard, had a lease and all their keys, or a live migration
    /// source of them.
    #[n(1)]
    pub slots_served: usize,
    /// Slots that are going from one live master to another.
    #[n(2)]
    pub slots_moving: usize,
    /// Runs of slots with one owner, as clients see them, and the assignments that make them up.
    #[n(3)]
    pub ranges: usize,
    #[n(4)]
    pub assignments: usize,
    /// How many masters' data the free memory is meant to have room for (rule: room-for-failures).
    #[n(5)]
    pub absorb: usize,
    #[n(6)]
    pub failure_timeout: Duration,
    #[n(7)]
    pub nodes: Vec<NodeStatus>,
    /// Dead logs that cannot be completed.
    #[n(8)]
    pub incomplete: Vec<IncompleteLog>,
    /// The latest recoveries that this coordinator has run, oldest first.
    #[n(9)]
    pub recoveries: Vec<RecoveryReport>,
    #[n(10)]
    pub recoveries_ended: u64,
    /// Unlike `recoveries`, this outlives a change of coordinator.
    #[cbor(n(30), default)]
    pub history: History,
    #[n(11)]
    pub feature_level: FeatureLevel,
    /// When the level will rise by itself, unless a standby or a node holds it back meanwhile.
    #[n(44)]
    pub level_rises_in: Option<Duration>,
    /// That of the active coordinator.
    #[n(40)]
    pub build: Option<Build>,
    /// Those that it has lately heard.
    #[cbor(n(41), default)]
    pub standbys: Vec<StandbyStatus>,
    #[n(12)]
    pub store: Box<StoreStatus>,
    #[cbor(n(20), default)]
    pub racks: Box<RackStatus>,
    #[cbor(n(33), default)]
    pub clocks: ClockStatus,
    #[cbor(n(42), default)]
    pub pulse: PulseStatus,
    #[cbor(n(43), default)]
    pub dead_logs: DeadLogs,
}

/// The copies of the dead logs that some slot still needs. No master's [`Figures`] count them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct DeadLogs {
    /// So many logs have an end or a segment that has not been found. Any disk may have it.
    #[n(0)]
    pub in_doubt: u64,
    #[n(1)]
    pub segments: u64,
    /// Those of them that lack a copy on a sound disk.
    #[n(2)]
    pub segments_short: u64,
    /// Those of them that are down to one copy, or none.
    #[n(3)]
    pub segments_lone: u64,
}

/// What a coordinator has made of the nodes' [pulses](crate::pulse) while it was the active one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct PulseStatus {
    /// How often two nodes have missed a third.
    #[n(0)]
    pub missed: u64,
    /// How often that lasted long enough for a verdict.
    #[n(1)]
    pub stopped: u64,
    /// How often such a node was back within the failure timeout.
    #[n(2)]
    pub returned: u64,
    /// The least silence that a verdict now needs, because suspects have kept coming back.
    #[n(3)]
    pub patience: Duration,
    /// Pulses reach it. They do not where datagrams are blocked, or below feature level 6.
    #[n(4)]
    pub is_heard: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct StandbyStatus {
    #[n(0)]
    pub addr: Addr,
    #[n(1)]
    pub build: Build,
}

/// What the active coordinator knows about racks, beyond what the nodes say of themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct RackStatus {
    /// Growth is limited so that the other racks have room for any one rack's data (rule: room-for-failures).
    #[n(0)]
    pub is_absorbed: bool,
    /// The rack of the active coordinator and of each standby that it hears, where that is known.
    #[n(1)]
    pub coordinators: Vec<Option<String>>,
    /// The same for each of the store's members.
    #[n(2)]
    pub store_members: Vec<Option<String>>,
    /// The same as `is_absorbed`, for zones.
    #[cbor(n(3), default)]
    pub is_zone_absorbed: bool,
}

/// The store, as one coordinator saw it a moment ago.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct StoreStatus {
    /// The members of etcd. The embedded store has none.
    #[n(0)]
    pub members: Vec<StoreMember>,
    #[n(1)]
    pub behind: Option<StoreBehind>,
    /// The coordinator does not take over, because these silent nodes may be the only ones to know
    /// that the store has gone back.
    #[cbor(n(2), default)]
    pub unheard: Vec<String>,
    /// Or these, which cannot prove that their disks have forgotten nothing.
    #[cbor(n(3), default)]
    pub doubtful: Vec<String>,
    /// The active coordinator does not admit these nodes, because too few machines have heard of
    /// them. `unheard` then names those that have not.
    #[cbor(n(4), default)]
    pub newcomers: Vec<String>,
    /// While an operator is awaited: the nodes whose files have been copied, moved or put back.
    #[cbor(n(5), default)]
    pub changed: Vec<String>,
}

impl StoreStatus {
    /// Whether the coordinator waits for an operator to vouch for the store.
    pub fn awaits_confirmation(&self) -> bool {
        !self.unheard.is_empty() || !self.doubtful.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct StoreMember {
    /// Where it takes clients.
    #[n(0)]
    pub addr: Addr,
    #[n(1)]
    pub state: StoreMemberState,
    #[n(2)]
    pub alarm: Option<StoreAlarm>,
    /// It is taken to wait because its port is open. etcd answers nothing there before its first quorum, but
    /// nor does one that hangs.
    #[cbor(n(3), default)]
    pub may_hang: bool,
}

/// While one is raised, etcd refuses every write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub enum StoreAlarm {
    #[n(0)]
    NoSpace,
    #[n(1)]
    Corrupt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub enum StoreMemberState {
    #[n(0)]
    Leader,
    #[n(1)]
    Follower,
    /// It has a log, but is not part of a quorum.
    #[n(2)]
    Waiting,
    /// Its disk is empty or damaged, so only a quorum of the others can take it in.
    #[n(3)]
    WaitingWithoutLog,
    #[n(4)]
    Silent,
}

/// The store has lost writes: its counter is lower than one that has been seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct StoreBehind {
    #[n(0)]
    pub counter: u64,
    #[n(1)]
    pub seen: u64,
}

impl StoreStatus {
    pub fn alarm(&self) -> Option<StoreAlarm> {
        self.members.iter().find_map(|it| it.alarm)
    }

    /// Why etcd takes no writes, so that no crash can be recovered.
    pub fn refusal(&self) -> Option<&'static str> {
        match self.alarm() {
            Some(StoreAlarm::NoSpace) => Some("etcd has raised the alarm NOSPACE"),
            Some(StoreAlarm::Corrupt) => Some("etcd has raised the alarm CORRUPT"),
            None if self.members.is_empty() || self.members_in_quorum() > 0 => None,
            None => Some("etcd has no quorum"),
        }
    }

    pub fn members_in_quorum(&self) -> usize {
        let members = self.members.iter();
        members.filter(|it| it.state.is_in_quorum()).count()
    }
}

impl StoreMemberState {
    pub fn is_in_quorum(self) -> bool {
        matches!(self, StoreMemberState::Leader | StoreMemberState::Follower)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct NodeStatus {
    #[n(0)]
    pub member: Member,
    #[n(1)]
    pub slots: usize,
    #[n(2)]
    pub slots_served: usize,
    /// From its last answer in this incarnation.
    #[n(3)]
    pub health: Option<Figures>,
    /// The coordinator hears it only through another node.
    #[cbor(n(4), default)]
    pub is_link_cut: bool,
    /// It has not been declared dead, but its answer is overdue, so `health` may no longer be true.
    #[cbor(n(5), default)]
    pub is_overdue: bool,
}

/// What `status` and the metrics show of a node. The coordinator decides nothing by it.
///
/// A heartbeat carries it as opaque bytes, so a new figure changes no control message. Give a new
/// field `#[cbor(default)]`, since older nodes will not send it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Figures {
    #[n(52)]
    pub build: Option<Build>,
    #[n(0)]
    pub slots_served: usize,
    /// Slots that it owns and has not replayed yet.
    #[n(1)]
    pub slots_waiting: usize,
    /// Slots that it owns, or has migrated to a new owner that has yet to copy them.
    #[n(2)]
    pub slots_kept: usize,
    #[n(3)]
    pub takes_writes: bool,
    /// Memory that live entries and the index need, and how much of that there is room for.
    #[n(4)]
    pub live_bytes: u64,
    #[n(5)]
    pub capacity_bytes: u64,
    /// The memory that its largest slots need, the largest first.
    #[n(19)]
    pub largest_slots: [u64; SLOTS_REPORTED],
    /// Its log on disk, which is what a recovery reads.
    #[n(6)]
    pub log_bytes: u64,
    #[n(7)]
    pub segments: u64,
    /// Segments of its log that lack a copy.
    #[n(8)]
    pub segments_short: u64,
    /// Those of them that have two copies, and are waiting for their third backup to return.
    #[n(20)]
    pub segments_delayed: u64,
    /// Those of them that are down to one copy, or none.
    #[cbor(n(62), default)]
    pub segments_lone: u64,
    /// Segments of its log whose backups are all in one rack.
    #[cbor(n(30), default)]
    pub segments_exposed: u64,
    /// Segments of its log that could be spread over more racks, and soon will be.
    #[cbor(n(31), default)]
    pub segments_crowded: u64,
    /// Segments of its log whose backups are all in one zone. Release 0.3.0 knows no zones.
    #[n(60)]
    pub segments_in_one_zone: Option<u64>,
    /// Segments of its log that are on no copyset. None if it uses no copysets.
    #[n(61)]
    pub segments_astray: Option<u64>,
    /// New side segments, which join its log once they have their copies. Nothing depends on them
    /// yet.
    #[n(9)]
    pub segments_staged: u64,
    /// The oldest and the newest of those. A busy cleaner always has some, so only this shows that
    /// they finish.
    #[n(10)]
    pub staged: Option<(SegmentId, SegmentId)>,
    /// Heads that it has left in this incarnation because a backup was silent or slow.
    #[n(11)]
    pub heads_abandoned: u64,
    /// The files that it has as a backup, with those that it has yet to delete.
    #[n(12)]
    pub replicas: u64,
    /// It knows that it is being drained, so once it has no replicas it takes none from masters.
    #[n(13)]
    pub is_draining: bool,
    /// Its disk is nearly full.
    #[n(14)]
    pub is_disk_low: bool,
    /// Its disk hangs, or keeps returning errors.
    #[cbor(n(42), default)]
    pub is_disk_failed: bool,
    /// Its limit, in bytes a second. 0 is none.
    #[n(15)]
    pub disk_rate: u64,
    /// How long its disk has lately taken to hold a write: what that adds to other masters' writes.
    #[n(16)]
    pub sync_us: u64,
    #[n(17)]
    pub requests_per_second: u64,
    /// How long reads and writes took, in the window in which those requests were counted.
    #[cbor(n(40), default)]
    pub reads: Histogram,
    #[cbor(n(41), default)]
    pub writes: Histogram,
    /// Its busiest slot, and that slot's requests a second.
    #[n(18)]
    pub hottest: Option<(Slot, u32)>,
    /// A client has lately scanned or flushed it, for which rebalancing waits.
    #[cbor(n(47), default)]
    pub is_walked: bool,
    /// It has lately refused a write for lack of memory.
    #[cbor(n(48), default)]
    pub is_out_of_memory: bool,
    /// How many masters its requests across slots reach only through other nodes.
    #[cbor(n(66), default)]
    pub cut_links: usize,
    /// It has writes that too few machines are left to save, so some reads wait.
    #[cbor(n(67), default)]
    pub has_stranded_writes: bool,
    /// Its slots that refuse some keys since an accepted loss.
    #[cbor(n(90), default)]
    pub slots_scarred: usize,
    /// Other masters' slots of which it is the standing heir, those of them that it keeps warm, and what that takes.
    #[cbor(n(91), default)]
    pub slots_willed: usize,
    #[cbor(n(92), default)]
    pub slots_warm: usize,
    #[cbor(n(93), default)]
    pub warm_bytes: u64,
    #[cbor(n(94), default)]
    pub warm_entries: u64,
    /// The size of the replicas on its disk.
    #[cbor(n(182), default)]
    pub replica_bytes: u64,
    /// How much more its disk takes before it is nearly full.
    #[n(183)]
    pub disk_room_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct IncompleteLog {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub node: String,
    #[n(2)]
    pub slots: Vec<SlotRange>,
    /// If not, the newest writes may be on backups that have not answered.
    #[n(3)]
    pub end_proven: bool,
    #[n(4)]
    pub missing_segments: Vec<SegmentId>,
    #[n(5)]
    pub missing_bytes: u64,
    /// Backups that have not said what they hold.
    #[n(6)]
    pub silent_backups: Vec<String>,
    /// Restarted backups agree on its end, and are believed once an operator confirms their disks.
    #[n(7)]
    pub awaits_confirmation: bool,
    #[cbor(n(8), default)]
    pub loss: LossEstimate,
    /// Nothing has fenced its master, which may only be cut off together with its head's backups.
    #[cbor(n(9), default)]
    pub master_may_run: bool,
}

impl IncompleteLog {
    /// Consent to the loss of what this shows.
    pub fn consent(&self, master_is_off: bool) -> Consent {
        Consent {
            end: !self.end_proven,
            segments: self.missing_segments.clone(),
            master_is_off,
            later_writes: false,
            serve_older: false,
        }
    }
}

/// What accepting the loss of an incomplete log would give up. Each part is None if it is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct LossEstimate {
    /// How many keys, and pages of large collections, the log had at its newest known digest.
    #[n(0)]
    pub entries: Option<u64>,
    /// How many of those the missing segments hold, if they are of average size.
    #[n(1)]
    pub missing_entries: Option<u64>,
    /// The missing parts were stored between these times, by the coordinator's wall clock.
    #[n(2)]
    pub stored_after_ms: Option<u64>,
    #[n(3)]
    pub stored_before_ms: u64,
    /// So many of the missing bytes are newer than that digest.
    #[cbor(n(4), default)]
    pub uncounted_bytes: u64,
    /// The size of the segments that were found beside a guessed end.
    #[cbor(n(5), default)]
    pub salvaged_bytes: u64,
}

/// The phases of one dead log's recovery. Each is timed from the declaration, and None until it
/// ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct RecoveryReport {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub node: String,
    /// When the death was recorded, by the coordinator's wall clock.
    #[n(2)]
    pub declared_wall_ms: u64,
    /// The end is recorded and every segment located.
    #[n(3)]
    pub proven: Option<Duration>,
    /// The old master's lease has run out.
    #[n(4)]
    pub fenced: Option<Duration>,
    /// The new owners can answer for any key.
    #[n(11)]
    pub answering: Option<Duration>,
    /// The new owners have replayed everything.
    #[n(5)]
    pub replayed: Option<Duration>,
    /// Copying is put off in case the node returns, until this long after its death at most.
    #[n(12)]
    pub postponed: Option<Duration>,
    /// They have three copies of it, and the log is retired.
    #[n(6)]
    pub copied: Option<Duration>,
    #[n(7)]
    pub log_bytes: u64,
    #[n(8)]
    pub segments: usize,
    #[n(9)]
    pub backups_read: usize,
    #[n(10)]
    pub recovery_masters: usize,
    /// The first few large collections that were removed, because an accepted loss tore them.
    #[cbor(n(13), default)]
    pub removed: Vec<String>,
    /// An operator has accepted a loss, and the owners of so many assignments have yet to say that
    /// they know.
    #[cbor(n(14), default)]
    pub unaware_of_loss: usize,
    /// The first few keys that were withheld, because they may hold half of a transaction.
    #[cbor(n(15), default)]
    pub withheld: Vec<String>,
}

impl RecoveryReport {
    /// Adds those of these names that are new, as far as there is room for them.
    pub fn note_harm(&mut self, removed: &[String], withheld: &[String]) {
        for (known, names) in [(&mut self.removed, removed), (&mut self.withheld, withheld)] {
            for name in names {
                if known.len() < REMOVED_NAMES_MAX && !known.contains(name) {
                    known.push(name.clone());
                }
            }
        }
    }
}

impl Status {
    /// How many slots refuse some keys since an accepted loss. One that is moving counts twice.
    pub fn slots_scarred(&self) -> usize {
        let figures = self.nodes.iter().filter_map(|it| it.health.as_ref());
        figures.map(|it| it.slots_scarred).sum()
    }

    /// How many slots have a standing heir that keeps them warm, and the memory that this takes.
    pub fn warmth(&self) -> (usize, u64) {
        let figures = || self.nodes.iter().filter_map(|it| it.health.as_ref());
        // A slot that changes its heir may be counted by both.
        let slots = figures()
            .map(|it| it.slots_warm)
            .sum::<usize>()
            .min(crate::slot::SLOT_COUNT);
        (slots, figures().map(|it| it.warm_bytes).sum())
    }

    /// A disk that has failed deletes no replicas. Its node is drained once it has no slots, and
    /// every segment has three copies elsewhere.
    pub fn is_drained_but_for_failed_disk(&self, node: &NodeStatus) -> bool {
        let has_copies = |it: &NodeStatus| it.health.is_some_and(|it| it.segments_short == 0);
        (node.member.is_disk_failed && node.member.duty == Duty::Draining && node.slots == 0)
            && node.health.is_some_and(|it| it.slots_kept == 0)
            && self.nodes.iter().filter(|it| it.member.up).all(has_copies)
            && !self.has_log_in_doubt()
            && self.dead_logs.segments_short == 0
    }

    /// Whether a recovery may need what is on a disk that has failed, or whose node is down.
    pub fn has_log_in_doubt(&self) -> bool {
        self.dead_logs.in_doubt > 0 || !self.incomplete.is_empty()
    }
}

impl NodeStatus {
    /// It is down, and no operator has taken it away.
    pub fn is_missing(&self) -> bool {
        !self.member.up && self.member.duty != Duty::Draining
    }

    /// It holds nothing, and will be given nothing unless a recovery has nowhere else to turn.
    pub fn is_drained(&self) -> bool {
        let is_empty = |health: Figures| health.is_drained();
        self.member.duty == Duty::Draining && self.slots == 0 && self.health.is_some_and(is_empty)
    }
}

impl Figures {
    pub fn is_drained(&self) -> bool {
        self.is_draining && self.slots_kept == 0 && self.replicas == 0
    }

    pub fn is_copying(&self) -> bool {
        self.segments_short + self.segments_staged > 0
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.live_bytes)
    }
}
