//! How segments are described to those who do not have their bytes.

use crate::{Addr, AssignmentId, ClusterId, LogId, NodeId, SegmentId, Seq, Slot, SlotRange};
use minicbor::{Decode, Encode};
use std::time::Duration;

pub const SEGMENT_BYTES_MAX: usize = 16 << 20;

/// The first `length` bytes of a segment, which end with a whole record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SegmentInfo {
    #[n(0)]
    pub id: SegmentId,
    #[n(1)]
    pub length: u32,
    #[n(2)]
    pub checksum: u32,
    #[n(3)]
    pub highest_seq: Seq,
}

/// A place in a log up to which everything has been saved. No true end of that log comes before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct DurableMark {
    #[n(0)]
    pub head: SegmentId,
    #[n(1)]
    pub length: u32,
}

/// What a backup last confirmed of a head that it has not closed. The driver keeps it where it
/// outlives the process, but cannot go back in time with the disk (rule: proof-of-end).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HeadNote {
    #[n(0)]
    pub cluster: ClusterId,
    #[n(1)]
    pub log: LogId,
    #[n(2)]
    pub confirmed: SegmentInfo,
}

/// The highest counter of the store that a member has heard of. It is kept like a [`HeadNote`]
/// (rule: store-never-goes-back).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CounterNote {
    #[n(0)]
    pub cluster: ClusterId,
    #[n(1)]
    pub incarnation: LogId,
    #[n(2)]
    pub counter: u64,
}

/// With its three backups, a head's spares make up its jury (rule: any-three-jurors).
pub const SPARES_MAX: usize = 2;

/// A juror that holds nothing of the head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Spare {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub incarnation: LogId,
}

/// The newest open head of a log that one incarnation of a juror has been told of. It is kept like a
/// [`HeadNote`], and on the disk once that incarnation has ended (rule: any-three-jurors).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Seat {
    #[n(0)]
    pub cluster: ClusterId,
    #[n(1)]
    pub log: LogId,
    #[n(2)]
    pub incarnation: LogId,
    #[n(3)]
    pub open_head: SegmentId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Note {
    #[n(0)]
    Head(#[n(0)] HeadNote),
    #[n(1)]
    Counter(#[n(0)] CounterNote),
    #[n(2)]
    Seat(#[n(0)] Seat),
}

/// The notes that earlier processes have left since the machine booted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlierNotes {
    /// The machine has no place for them.
    pub are_not_kept: bool,
    pub heads: Vec<HeadNote>,
    pub counter: Option<CounterNote>,
    pub seats: Vec<Seat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoteChange {
    Set(Note),
    Clear(LogId, SegmentId),
    ClearSeat(Seat),
}

/// Stored with each head: everything else that the log consists of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Digest {
    #[n(0)]
    pub segments: Vec<SegmentInfo>,
    /// The slots that held anything, in order, for dividing them evenly in a recovery.
    #[n(1)]
    pub slots: Vec<(Slot, Size)>,
    /// The log's numbers have passed this, although no entry may show it
    /// (rule: no-torn-transactions). It is set from feature level 4 on.
    #[n(2)]
    pub era_start: Option<Seq>,
    /// The side segments that had yet to join the log, in order. This and the next are set from feature
    /// level 8 on, for a recovery that has lost the later digests (rule: guesses-keep-what-is-intact).
    #[n(3)]
    pub staged: Option<Vec<SegmentId>>,
    /// Ending the log before this head would lose more than a power cut can: writes that were synced,
    /// or the copies of a takeover.
    #[n(4)]
    pub floor: Option<SegmentId>,
    /// It stands for the dates that no entry has (rule: no-late-writes). It needs feature level 9.
    #[n(5)]
    pub date_watermark: Option<crate::stamp::Watermark>,
    /// The takeovers whose copies are all among the segments, by slot epoch, while they still have their sources
    /// (rule: copies-outlive-their-heir). It is set from feature level 12 on.
    #[n(6)]
    pub inherited: Option<Vec<(AssignmentId, SlotRange)>>,
}

impl Digest {
    /// Whether the log has its own copies of all that these slots held before it got them with this epoch.
    pub fn has_inherited(&self, epoch: AssignmentId, slots: SlotRange) -> bool {
        let mut all = self.inherited.iter().flatten();
        all.any(|&(its, all)| its == epoch && all.first <= slots.first && slots.last <= all.last)
    }

    /// The highest number in a log that ends with this digest's `head`.
    pub fn highest_seq(&self, head: SegmentInfo) -> Seq {
        let others = self.segments.iter().map(|it| it.highest_seq);
        others
            .chain(self.era_start)
            .fold(head.highest_seq, Seq::max)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Size {
    #[n(0)]
    pub bytes: u64,
    #[n(1)]
    pub entries: u64,
}

impl Size {
    /// About what a slot of this size needs in a master's memory. The index takes 11 bytes for each
    /// entry, and 160 for each slot that has any.
    pub fn memory_bytes(self) -> u64 {
        let index = self.entries.saturating_mul(11);
        let shard = if self.entries > 0 { 160 } else { 0 };
        self.bytes.saturating_add(index).saturating_add(shard)
    }
}

/// Recorded with a min open segment whose head takes no writes. Its few backups could all be lost
/// within our promises, so the log must be able to end without it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ReadOnly {
    /// They grant the master's lease. A namesake of one, at another address, cannot stop it from
    /// doing so.
    #[n(0)]
    pub backups: Vec<(NodeId, Addr)>,
    #[n(1)]
    pub lease: Duration,
    /// The last head that counted and took writes, as far as it was saved.
    #[n(2)]
    pub last_writable: Option<SegmentInfo>,
    /// Those of `backups`, in their order. Release 0.4 leaves them out.
    #[cbor(n(3), default)]
    pub incarnations: Vec<LogId>,
    /// For each of those, the incarnation that first used its disk. The coordinator adds them.
    #[cbor(n(4), default)]
    pub disks: Vec<LogId>,
}

/// What one backup holds of one log.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Inventory {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub backup: NodeId,
    /// The backup's own log. An inventory from one of its earlier incarnations is out of date.
    #[n(2)]
    pub incarnation: LogId,
    /// Grows with each inventory of that incarnation.
    #[n(3)]
    pub stamp: u64,
    /// Set if the backup had sealed the log: how much longer a lease that it granted may last.
    #[n(4)]
    pub sealed: Option<Duration>,
    #[n(5)]
    pub replicas: Vec<Replica>,
    /// How long ago the last lease that it granted has ended, if it has (rule: no-late-writes).
    #[cbor(n(6), default)]
    pub since_lease: Duration,
    /// What its incarnations have been told as jurors. The present one is left out only if it has
    /// been told nothing, but an earlier one may have been forgotten.
    #[cbor(n(7), default)]
    pub seats: Vec<Seat>,
    /// Its disk has not been emptied since this incarnation began.
    #[n(8)]
    pub disk_since: Option<LogId>,
    /// The [key directories](SegmentId::directory) that it keeps. They are no replicas, and no evidence.
    #[cbor(n(15), default)]
    pub directories: Vec<Replica>,
    /// It has no place for notes, so the lack of one shows nothing. Release 0.4 leaves a null here.
    #[n(10)]
    pub lacks_notes: Option<bool>,
    /// Its process has run without a break since this incarnation began, and no other has had its name meanwhile.
    #[n(11)]
    pub process_since: Option<LogId>,
    /// It is a *short* one, as a seal has allowed, and lists nothing below this segment.
    #[n(16)]
    pub lowest: Option<SegmentId>,
    #[n(17)]
    pub last_word: Option<crate::stamp::LastWord>,
}

/// One of a backup's files. It may have several of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Replica {
    /// Of a damaged replica, only the id is known.
    #[n(0)]
    pub segment: SegmentInfo,
    #[n(1)]
    pub state: ReplicaState,
    #[n(2)]
    pub has_digest: bool,
    /// It was made while its backup had another file of this segment, which may since be gone.
    #[cbor(n(3), default)]
    pub is_replacement: bool,
    /// This tells a recovery's copy of a head from a head that is too damaged to count as one.
    #[cbor(n(4), default)]
    pub is_made_as_copy: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ReplicaState {
    /// A head that its master has not closed.
    #[n(0)]
    Open(#[n(0)] OpenHead),
    #[n(1)]
    Closed,
    /// Made whole from another replica or from a master's memory. It says nothing about a log's
    /// end.
    #[n(2)]
    Copy,
    #[n(3)]
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct OpenHead {
    /// All the backups of this head.
    #[n(0)]
    pub backups: Vec<NodeId>,
    #[n(1)]
    pub lease: Duration,
    #[n(2)]
    pub custody: Custody,
    /// The process that opened it has ended, but has left proof that this is all that it confirmed,
    /// and that it never closed the head (rule: proof-of-end).
    #[cbor(n(3), default)]
    pub is_whole: bool,
    #[cbor(n(4), default)]
    pub spares: Vec<Spare>,
}

/// How far an open replica can be trusted to hold all that its backup confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Custody {
    /// The process that opened it is still running.
    #[n(0)]
    Unbroken,
    /// It was found on a disk, which might be an old one.
    #[n(1)]
    Restarted,
    /// It was not synced when its machine went down, or the journal that it needed is lost.
    #[n(2)]
    Rebooted,
}

impl From<SegmentInfo> for DurableMark {
    fn from(head: SegmentInfo) -> DurableMark {
        DurableMark {
            head: head.id,
            length: head.length,
        }
    }
}

impl Replica {
    /// Whether its backup may have opened this segment as a head (rule: proof-of-end).
    pub fn may_have_been_head(&self) -> bool {
        self.state != ReplicaState::Copy
            || self.has_digest && !self.is_made_as_copy
            || self.is_replacement
    }

    /// Whether it is a sound copy that no proof of an end looks at.
    pub fn is_side_copy(&self) -> bool {
        !self.may_have_been_head() && !self.has_digest
    }

    /// Whether its backup may have opened this head, to judge by this file. A later file that can no longer be read
    /// may have been the closed head for whose sake that one was freed (rule: end-recorded-first).
    pub fn may_stand_for_head(&self, id: SegmentId) -> bool {
        let is_unreadable = self.state == ReplicaState::Damaged || self.is_replacement;
        self.segment.id == id && self.may_have_been_head() || self.segment.id > id && is_unreadable
    }

    /// Whether it should hold these bytes. An open replica may run past them, so only a read can
    /// tell.
    pub fn covers(&self, wanted: &SegmentInfo) -> bool {
        let held = &self.segment;
        held.id == wanted.id
            && self.state != ReplicaState::Damaged
            && (held.length > wanted.length
                || (held.length, held.checksum) == (wanted.length, wanted.checksum))
    }
}

impl std::ops::AddAssign for Size {
    fn add_assign(&mut self, other: Size) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.entries = self.entries.saturating_add(other.entries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_file_stands_for_a_freed_head_once_it_cannot_be_read() {
        for (id, state, is_replacement, expected) in [
            (5, ReplicaState::Closed, false, true),
            (5, ReplicaState::Copy, false, false),
            (6, ReplicaState::Closed, false, false),
            (6, ReplicaState::Damaged, false, true),
            (6, ReplicaState::Copy, true, true),
            (4, ReplicaState::Damaged, false, false),
        ] {
            let file = Replica {
                segment: SegmentInfo {
                    id: SegmentId(id),
                    ..SegmentInfo::default()
                },
                state,
                has_digest: false,
                is_replacement,
                is_made_as_copy: false,
            };
            assert_eq!(file.may_stand_for_head(SegmentId(5)), expected, "{file:?}");
        }
    }
}
