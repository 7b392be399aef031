//! The log on disk, apart from its head: ended heads, and side segments from the cleaner and from
//! replay.
//!
//! Side segments are *staged* until they have three copies, then *published* by the next head's
//! digest, in the same step that drops the segments they replace. A crash at any point leaves one
//! whole set.

use crate::copying::{Holder, Transfer};
use crate::placement::BackupId;
use crate::{Master, Turn};
use scatterback_log::{BufferId, Log, RevisionId};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Purpose, ToBackup};
use scatterback_protocol::segment::{Digest, SegmentInfo, Size};
use scatterback_protocol::{COPIES, SegmentId, Seq, Slot};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

#[derive(Default)]
pub struct Segments {
    pub all: BTreeMap<SegmentId, Segment>,
    last_id: SegmentId,
    /// Revisions that wait for their copies, or for a change of head.
    staged: Vec<Staged>,
    /// In a digest whose head does not count yet.
    published: Vec<RevisionId>,
    retired: VecDeque<Retired>,
}

pub struct Segment {
    pub info: SegmentInfo,
    /// Where its bytes are in memory, unless that buffer has been compacted.
    pub buffer: BufferId,
    pub start: usize,
    pub kind: Kind,
    pub holders: Vec<Holder>,
    pub transfers: Vec<Transfer>,
}

/// How a segment came to be. All but staged ones are in the digest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    EndedHead,
    Staged(Purpose),
    Published,
}

struct Staged {
    revision: RevisionId,
    added: Vec<SegmentId>,
    removed: Vec<BufferId>,
    /// The cleaner has dropped entries that writes up to this one replaced, so those must be saved
    /// first.
    after: Seq,
}

/// A segment that has left the log, but that recovery would need if it chose an earlier end.
struct Retired {
    id: SegmentId,
    backups: Vec<BackupId>,
    /// The first head whose digest lacks it.
    until_min_open_segment: SegmentId,
}

impl Segments {
    pub fn new_id(&mut self) -> SegmentId {
        self.last_id = self.last_id.next();
        self.last_id
    }

    pub fn digest(&self, slots: Vec<(Slot, Size)>) -> Digest {
        let in_log = self
            .all
            .values()
            .filter(|segment| !matches!(segment.kind, Kind::Staged(_)));
        Digest {
            segments: in_log.map(|segment| segment.info).collect(),
            slots,
        }
    }

    pub fn has_ready_revision(&self, log: &Log) -> bool {
        self.staged
            .iter()
            .any(|staged| staged.is_ready(&self.all, log))
    }

    pub fn take_published(&mut self) -> Vec<RevisionId> {
        std::mem::take(&mut self.published)
    }

    pub fn retire(
        &mut self,
        id: SegmentId,
        backups: Vec<BackupId>,
        until_min_open_segment: SegmentId,
    ) {
        self.retired.push_back(Retired {
            id,
            backups,
            until_min_open_segment,
        });
    }

    /// Whether it has left the log and is needed no longer, if it ever was part of it.
    pub fn is_forgotten(&self, id: SegmentId) -> bool {
        !self.all.contains_key(&id) && self.retired.iter().all(|retired| retired.id != id)
    }
}

impl Staged {
    fn is_ready(&self, all: &BTreeMap<SegmentId, Segment>, log: &Log) -> bool {
        let is_saved = log.is_saved(self.after) || Mutant::PublishBeforeSaved.is_on();
        is_saved && self.added.iter().all(|id| all[id].holders.len() >= COPIES)
    }
}

impl Master {
    pub(crate) fn add_ended_head(
        &mut self,
        info: SegmentInfo,
        buffer: BufferId,
        start: usize,
        backups: &[BackupId],
        map: &ClusterMap,
    ) {
        let holders = backups
            .iter()
            .map(|&backup| Holder {
                backup,
                since_stamp: 0,
            })
            .collect();
        let segment = Segment {
            info,
            buffer,
            start,
            kind: Kind::EndedHead,
            holders,
            transfers: Vec::new(),
        };
        self.segments.all.insert(info.id, segment);
        self.lose_holders(info.id, |holder| !holder.backup.keeps_replicas(map));
    }

    /// Gives the log's new side buffers their segment ids, and has them copied.
    pub(crate) fn stage_revisions(&mut self) {
        while let Some(revision) = self.log.take_revision() {
            let kind = Kind::Staged(if revision.removed.is_empty() {
                Purpose::Replayed
            } else {
                Purpose::Merged
            });
            let mut added = Vec::new();
            for side in revision.added.iter().filter(|side| side.length > 0) {
                let id = self.segments.new_id();
                let info = SegmentInfo {
                    id,
                    length: side.length as u32,
                    checksum: side.checksum,
                    highest_seq: side.highest_seq,
                };
                let (holders, transfers) = (Vec::new(), Vec::new());
                let segment = Segment {
                    info,
                    buffer: side.buffer,
                    start: 0,
                    kind,
                    holders,
                    transfers,
                };
                self.copying.enqueue(&segment);
                self.segments.all.insert(id, segment);
                added.push(id);
            }
            let after = self.chain.last_appended;
            self.segments.staged.push(Staged {
                revision: revision.id,
                added,
                removed: revision.removed,
                after,
            });
        }
    }

    /// Applies the revisions that are ready, for the digest of this head.
    pub(crate) fn publish_revisions(&mut self, head: SegmentId) {
        let Segments { all, staged, .. } = &mut self.segments;
        for staged in staged
            .extract_if(.., |staged| staged.is_ready(all, &self.log))
            .collect::<Vec<_>>()
        {
            Mark::RevisionPublished.hit();
            for id in &staged.added {
                self.segments
                    .all
                    .get_mut(id)
                    .expect("staged segments stay")
                    .kind = Kind::Published;
            }
            let removed = self
                .segments
                .all
                .extract_if(.., |_, segment| staged.removed.contains(&segment.buffer));
            for (id, segment) in removed.collect::<Vec<_>>() {
                self.copying.forget(id);
                self.segments.retire(id, segment.backups(), head);
            }
            self.segments.published.push(staged.revision);
        }
    }

    /// Rule 5: the min open segment passes a segment before that segment is freed.
    pub(crate) fn free_retired(&mut self, turn: &mut Turn) {
        while let Some(retired) = self.segments.retired.pop_front_if(|retired| {
            self.chain
                .require_min_open_segment(retired.until_min_open_segment)
        }) {
            for backup in retired
                .backups
                .iter()
                .filter(|backup| backup.is_alive(turn.map))
            {
                turn.out.send(
                    backup.addr,
                    ToBackup::Free {
                        log: self.me.log,
                        segments: vec![retired.id],
                        stamp: None,
                    },
                );
            }
        }
    }
}

impl Segment {
    /// Those that hold it, and those that are fetching it.
    pub fn backups(&self) -> Vec<BackupId> {
        let fetching = self.transfers.iter().map(|transfer| transfer.backup);
        self.holders
            .iter()
            .map(|holder| holder.backup)
            .chain(fetching)
            .collect()
    }

    pub fn bytes<'a>(&self, log: &'a Log) -> Option<&'a [u8]> {
        log.bytes(self.buffer, self.range())
    }

    /// Stops the process if the segment is in memory, and one of its entries is damaged there.
    pub fn check_bytes(&self, log: &Log) {
        log.checked_bytes(self.buffer, self.range());
    }

    fn range(&self) -> Range<usize> {
        self.start..self.start + self.info.length as usize
    }
}
