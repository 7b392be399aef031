//! The log on disk, apart from its head: ended heads, and side segments from the cleaner and from
//! replay.
//!
//! Side segments are *staged* until they have three copies, then *published* by the next head's
//! digest, in the same step that drops the segments they replace. A crash at any point leaves one
//! whole set. A takeover's stay staged until all of its lot have their copies (rule: copies-come-in-lots).

use crate::Turn;
use bytes::Bytes;
use scatterback_log::{BufferId, Log, Lot, RevisionId, Role};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::ClusterId;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::image::{Deed, SegmentImage};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Fetch, Purpose, ToBackup};
use scatterback_protocol::segment::{Digest, SegmentInfo};
use scatterback_protocol::{Addr, AssignmentId, COPIES, LogId, NodeId, SegmentId, Seq, SlotRange};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A buffer that has been cut into so many segments is written anew as one. Each ended head keeps a
/// digest on three disks, and a line in every later digest (rule: garbage-is-bounded).
const SEGMENTS_PER_BUFFER_MAX: usize = 32;
/// After a backup's death, so many segments are looked at in one turn. A zone had a replica of every one.
const CHECKS_PER_TURN: usize = 128;

pub struct Segments {
    log: LogId,
    all: BTreeMap<SegmentId, Segment>,
    last_id: SegmentId,
    /// Revisions that wait for their copies, or for a change of head.
    staged: Vec<Staged>,
    /// The parts of each lot that are done. Their segments stay staged, unless a merge replaces them.
    copied: BTreeMap<Lot, Vec<SegmentId>>,
    /// In a digest whose head does not count yet.
    published: Vec<RevisionId>,
    pub endings: Vec<Ending>,
    /// The last head whose digest added the copies of a takeover.
    last_inheriting: SegmentId,
    retired: VecDeque<Retired>,
    /// Nothing waits for this min open segment but the freeing of replicas.
    min_open_segment_wanted: SegmentId,
    news: Vec<(SegmentId, News)>,
    /// All that are counted as holders, but for those that a check has been started for.
    backups: BTreeSet<BackupId>,
    /// The segments below this may still count a backup that is gone.
    unchecked_below: Option<SegmentId>,
    /// The segments of which each dead backup had a replica.
    awaited: BTreeMap<NodeId, BTreeSet<SegmentId>>,
    /// Segments whose holders have changed, or that have joined or left the log.
    moved: Vec<SegmentId>,
    /// The same, for the standing heirs.
    changed: Vec<SegmentId>,
}

/// A takeover that has all its copies in the log once these revisions are published.
pub struct Ending {
    pub epoch: AssignmentId,
    pub slots: SlotRange,
    pub revisions: Vec<RevisionId>,
}

pub struct Segment {
    pub info: SegmentInfo,
    /// Where its bytes are in memory, unless that buffer has been compacted.
    pub buffer: BufferId,
    start: usize,
    kind: Kind,
    /// The node's earlier log, if the segment was part of that, and backups may have it as such.
    pub twin: Option<LogId>,
    holders: Vec<Holder>,
}

/// What has happened to a segment, for whoever copies it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum News {
    /// It is new, or has lost a replica for good.
    LacksCopies,
    /// A backup of it has died, and may return with its disk. It has said that it needs so much longer than usual.
    BackupDied(Duration),
    /// That backup is up again, perhaps without its disk.
    BackupReturned,
    LeftTheLog,
}

/// A backup that has a segment.
#[derive(Clone, Copy)]
struct Holder {
    backup: BackupId,
    /// Inventories with a later stamp must show the replica.
    since_stamp: u64,
}

/// How a segment came to be. All but staged ones are in the digest.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    EndedHead,
    Staged(Purpose),
    Published,
}

struct Staged {
    revision: RevisionId,
    /// Such a revision is not published.
    part_of: Option<Lot>,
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
    dropped_by: SegmentId,
}

impl Segments {
    pub fn new(log: LogId) -> Segments {
        Segments {
            log,
            all: BTreeMap::new(),
            last_id: SegmentId(0),
            staged: Vec::new(),
            copied: BTreeMap::new(),
            published: Vec::new(),
            endings: Vec::new(),
            last_inheriting: SegmentId(0),
            retired: VecDeque::new(),
            min_open_segment_wanted: SegmentId(0),
            news: Vec::new(),
            backups: BTreeSet::new(),
            unchecked_below: None,
            awaited: BTreeMap::new(),
            moved: Vec::new(),
            changed: Vec::new(),
        }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.all.get(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = SegmentId> {
        self.all.keys().copied()
    }

    pub fn new_id(&mut self) -> SegmentId {
        self.last_id = self.last_id.next();
        self.last_id
    }

    /// The heads before `last_lasting` are synced.
    pub fn digest(&self, log: &Log, last_lasting: SegmentId) -> Digest {
        let staged = self.all.values().filter(|segment| !segment.is_in_log());
        let era = log.last_seq().era();
        let in_log = self.all.values().filter(|segment| segment.is_in_log());
        Digest {
            segments: in_log.map(|segment| segment.info).collect(),
            slots: log.slot_sizes(),
            era_start: (era > 0).then(|| Seq::first_of_era(era)),
            staged: Some(staged.map(|segment| segment.info.id).collect()),
            floor: Some(last_lasting.max(self.last_inheriting)),
            date_watermark: scatterback_log::dates::watermark(log).if_any(),
            inherited: None,
        }
    }

    /// The takeovers whose copies the next digest lists (rule: copies-outlive-their-heir).
    pub fn inherited(&self) -> Option<Vec<(AssignmentId, SlotRange)>> {
        let is_listed = |it: &&Ending| it.revisions.iter().all(|it| self.published.contains(it));
        let listed = self.endings.iter().filter(is_listed);
        Some(Vec::from_iter(listed.map(|it| (it.epoch, it.slots)))).filter(|it| !it.is_empty())
    }

    pub fn take_news(&mut self) -> Vec<(SegmentId, News)> {
        std::mem::take(&mut self.news)
    }

    pub fn take_moved(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.moved)
    }

    pub fn take_changed(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.changed)
    }

    /// Those that a recovery would read, from this id on.
    pub fn listed_from(&self, first: SegmentId) -> impl Iterator<Item = &Segment> {
        let all = self.all.range(first..).map(|(_, it)| it);
        all.filter(|it| it.is_in_log() && it.info.length > 0)
    }

    pub fn min_open_segment_wanted(&self) -> SegmentId {
        self.min_open_segment_wanted
    }

    pub fn want_min_open_segment(&mut self, wanted: SegmentId) {
        self.min_open_segment_wanted = self.min_open_segment_wanted.max(wanted);
    }

    pub fn add_ended_head(
        &mut self,
        info: SegmentInfo,
        (buffer, start): (BufferId, usize),
        backups: impl Iterator<Item = BackupId>,
        log: &mut Log,
        map: &ClusterMap,
    ) {
        let holder = |backup| Holder {
            backup,
            since_stamp: 0,
        };
        let segment = Segment {
            info,
            buffer,
            start,
            kind: Kind::EndedHead,
            twin: None,
            holders: backups.map(holder).collect(),
        };
        self.backups.extend(segment.holders());
        self.all.insert(info.id, segment);
        if self.all.values().filter(|it| it.buffer == buffer).count() >= SEGMENTS_PER_BUFFER_MAX {
            log.rewrite(buffer);
        }
        self.lose_dead_holders(info.id, map);
        self.lose_holders(info.id, News::LacksCopies, |it| {
            !it.backup.keeps_replicas(map)
        });
    }

    /// (rule: replicas-are-rechecked) a backup that has died holds nothing, until its next incarnation shows otherwise.
    pub fn follow_map(&mut self, map: &ClusterMap) {
        if Mutant::TrustDeadHolders.is_on() {
            return;
        }
        let gone = self.backups.extract_if(.., |it| !it.keeps_replicas(map));
        if gone.count() > 0 {
            self.unchecked_below = Some(self.last_id.next());
        }
        match self.is_checking() {
            true => self.check_some(map),
            false => self.note_returns(map),
        }
    }

    /// Whether it has yet to find out which segments have lost a copy.
    pub fn is_checking(&self) -> bool {
        self.unchecked_below.is_some()
    }

    /// Does one turn of that, from the newest segment on. The others are as if the map had not come yet.
    pub fn check_some(&mut self, map: &ClusterMap) {
        let Some(below) = self.unchecked_below else {
            return;
        };
        let ids = self.all.range(..below).rev().map(|(&id, _)| id);
        let ids = Vec::from_iter(ids.take(CHECKS_PER_TURN));
        ids.iter().rev().for_each(|&id| self.check(id, map));
        self.unchecked_below = ids.get(CHECKS_PER_TURN - 1).copied();
        if !self.is_checking() {
            self.note_returns(map);
        }
    }

    /// Stops counting the segment's holders that are gone.
    pub fn check(&mut self, id: SegmentId, map: &ClusterMap) {
        let is_gone = |holder: &Holder| !holder.backup.keeps_replicas(map);
        if self
            .get(id)
            .is_some_and(|it| it.holders.iter().any(is_gone))
        {
            self.lose_dead_holders(id, map);
            self.lose_holders(id, News::LacksCopies, is_gone);
        }
    }

    /// A node that has lost its disk may come back under another id, but keeps its name.
    fn note_returns(&mut self, map: &ClusterMap) {
        let names = LazyCell::new(|| BTreeSet::from_iter(map.up().map(|it| &it.profile.name)));
        self.awaited.retain(|node, ids| {
            let is_short = |it: &Segment| it.holders.len() < COPIES;
            ids.retain(|id| self.all.get(id).is_some_and(is_short));
            let has_returned = map
                .members
                .get(node)
                .is_none_or(|dead| names.contains(&dead.profile.name));
            if has_returned {
                self.news
                    .extend(ids.iter().map(|&id| (id, News::BackupReturned)));
            }
            !has_returned && !ids.is_empty()
        });
    }

    pub fn add_holder(&mut self, id: SegmentId, backup: BackupId, since_stamp: u64) {
        if let Some(segment) = self.all.get_mut(&id) {
            assert!(!segment.holders().contains(&backup));
            self.backups.insert(backup);
            segment.holders.push(Holder {
                backup,
                since_stamp,
            });
            self.note_moved(id);
        }
    }

    /// Has another copy made instead of this backup's, which is freed only afterwards.
    pub fn replace_holder(&mut self, id: SegmentId, backup: BackupId) {
        self.lose_holders(id, News::LacksCopies, |holder| holder.backup == backup);
    }

    /// Forgets each replica that this backup's inventory should show as sound, and does not.
    pub fn check_holder(
        &mut self,
        backup: BackupId,
        stamp: u64,
        shows: impl Fn(SegmentId) -> bool,
    ) {
        let should_show = |holder: &Holder| holder.backup == backup && holder.since_stamp < stamp;
        let is_lost = |it: &&Segment| it.holders.iter().any(should_show) && !shows(it.info.id);
        let lost = self.all.values().filter(is_lost);
        for id in lost.map(|it| it.info.id).collect::<Vec<_>>() {
            Mark::ReplicaFoundMissing.hit();
            self.lose_holders(id, News::LacksCopies, should_show);
        }
    }

    pub fn serve_fetch(&self, backup: Addr, fetch: Fetch, log: &Log, out: &mut Outbox) {
        let segment = self.get(fetch.segment.id).filter(|_| fetch.log == self.log);
        let bytes = segment.and_then(|segment| segment.bytes(log)?.get(fetch.range()?));
        let bytes = bytes.map(Bytes::copy_from_slice);
        out.send(backup, ToBackup::Fetched { fetch, bytes });
    }

    /// Gives the log's new side buffers their segment ids.
    pub fn stage_revisions(&mut self, log: &mut Log, last_appended: Seq) {
        while let Some(revision) = log.take_revision() {
            let kind = Kind::Staged(if revision.removed.is_empty() {
                Purpose::Replayed
            } else {
                Purpose::Merged
            });
            let mut added = Vec::new();
            for side in revision.added.iter().filter(|side| side.length > 0) {
                let id = self.new_id();
                let info = SegmentInfo {
                    id,
                    length: side.length as u32,
                    checksum: side.checksum,
                    highest_seq: side.highest_seq,
                };
                let segment = Segment {
                    info,
                    buffer: side.buffer,
                    start: 0,
                    kind,
                    twin: None,
                    holders: Vec::new(),
                };
                self.all.insert(id, segment);
                self.news.push((id, News::LacksCopies));
                added.push(id);
            }
            let part_of = match revision.role {
                Role::Whole => None,
                Role::PartOf(lot) => Some(lot),
                Role::Completes(lot) => {
                    added = self.copied.remove(&lot).unwrap_or_default();
                    // Only a lot that is given up has such parts. They join the log by themselves.
                    (self.staged.iter_mut()).for_each(|it| _ = it.part_of.take_if(|it| *it == lot));
                    None
                }
            };
            self.staged.push(Staged {
                revision: revision.id,
                part_of,
                added,
                removed: revision.removed,
                after: last_appended,
            });
        }
    }

    /// Carries on with the segments of the node's earlier log, whose memory this master has kept.
    /// They keep their ids, and are staged until `revision` adds them. Returns who held each.
    pub fn inherit(
        &mut self,
        earlier: Segments,
        revision: RevisionId,
        log: &mut Log,
    ) -> Vec<(SegmentId, Vec<BackupId>)> {
        assert!(self.last_id == SegmentId(0), "no id is used twice");
        (self.last_id, self.staged) = (earlier.last_id, earlier.staged);
        self.copied = earlier.copied;
        // The segments that these replace are gone already, and will never be part of this log.
        let again = |revision| Staged {
            revision,
            part_of: None,
            added: Vec::new(),
            removed: Vec::new(),
            after: Seq(0),
        };
        self.staged.extend(earlier.published.into_iter().map(again));
        self.stage_revisions(log, Seq(0));
        let staged = self.staged.iter_mut().find(|it| it.revision == revision);
        let staged = staged.expect("the log has just offered it");
        let mut holders = Vec::new();
        for (id, mut segment) in earlier.all {
            if segment.is_in_log() {
                segment.kind = Kind::Staged(Purpose::Replayed);
                staged.added.push(id);
            }
            holders.push((id, segment.holders()));
            (segment.twin, segment.holders) = (Some(earlier.log), Vec::new());
            self.news.push((id, News::LacksCopies));
            self.all.insert(id, segment);
        }
        holders
    }

    /// The first part of the log's [image](scatterback_protocol::image).
    pub fn deed(&self, cluster: ClusterId) -> Deed {
        assert!(
            self.staged.is_empty() && self.copied.is_empty() && self.published.is_empty(),
            "the log is at rest"
        );
        let image = |it: &Segment| SegmentImage {
            info: it.info,
            buffer: it.buffer.0,
            start: it.start,
            holders: Vec::from_iter(
                it.holders()
                    .iter()
                    .map(|it| (it.node, it.incarnation, it.addr)),
            ),
        };
        Deed {
            version: scatterback_protocol::image::VERSION,
            cluster,
            log: self.log,
            last_segment: self.last_id,
            segments: self.all.values().map(image).collect(),
        }
    }

    /// The result is good only for [`Self::inherit`].
    pub fn of_deed(deed: &Deed) -> Segments {
        let holder = |(node, incarnation, addr)| Holder {
            backup: BackupId {
                node,
                incarnation,
                addr,
            },
            since_stamp: 0,
        };
        let segment = |it: &SegmentImage| Segment {
            info: it.info,
            buffer: BufferId(it.buffer),
            start: it.start,
            kind: Kind::Published,
            twin: None,
            holders: it.holders.iter().copied().map(holder).collect(),
        };
        Segments {
            all: deed
                .segments
                .iter()
                .map(|it| (it.info.id, segment(it)))
                .collect(),
            last_id: deed.last_segment,
            ..Segments::new(deed.log)
        }
    }

    /// Returns the parts of lots that have got their copies since the last call.
    pub fn take_copied_parts(&mut self) -> Vec<RevisionId> {
        let is_done = |it: &mut Staged| it.part_of.is_some() && it.has_copies(&self.all);
        let done = self.staged.extract_if(.., is_done).map(|part| {
            let lot = part.part_of.expect("it is a part");
            self.copied.entry(lot).or_default().extend(part.added);
            part.revision
        });
        done.collect()
    }

    pub fn has_ready_revision(&self, log: &Log) -> bool {
        self.staged.iter().any(|it| it.is_ready(&self.all, log))
    }

    /// Applies the revisions that are ready, for the digest of this head.
    pub fn publish_revisions(&mut self, head: SegmentId, log: &Log) {
        let ready = self.staged.extract_if(.., |it| it.is_ready(&self.all, log));
        for staged in ready.collect::<Vec<_>>() {
            Mark::RevisionPublished.hit();
            if staged.removed.is_empty() && !staged.added.is_empty() {
                self.last_inheriting = head;
            }
            for id in &staged.added {
                (self.all.entry(*id)).and_modify(|it| it.kind = Kind::Published);
                self.note_moved(*id);
            }
            let is_removed = |_: &SegmentId, it: &mut Segment| staged.removed.contains(&it.buffer);
            for (id, segment) in self.all.extract_if(.., is_removed).collect::<Vec<_>>() {
                self.news.push((id, News::LeftTheLog));
                self.note_moved(id);
                self.retire(id, segment.holders(), head);
            }
            self.published.push(staged.revision);
        }
    }

    pub fn has_published(&self) -> bool {
        !self.published.is_empty()
    }

    pub fn take_published(&mut self) -> Vec<RevisionId> {
        std::mem::take(&mut self.published)
    }

    pub fn retire(&mut self, id: SegmentId, backups: Vec<BackupId>, dropped_by: SegmentId) {
        self.want_min_open_segment(dropped_by);
        self.retired.push_back(Retired {
            id,
            backups,
            dropped_by,
        });
    }

    /// This backup was fetching a segment when that left the log.
    pub fn retire_copy(&mut self, id: SegmentId, backup: BackupId) {
        if let Some(retired) = self.retired.iter_mut().rfind(|retired| retired.id == id) {
            retired.backups.push(backup);
        }
    }

    /// Whether it has left the log and is needed no longer, if it ever was part of it.
    pub fn is_forgotten(&self, id: SegmentId) -> bool {
        !self.all.contains_key(&id) && self.retired.iter().all(|retired| retired.id != id)
    }

    /// (rule: end-recorded-first) a segment is freed only when no recovery can end the log where it is still needed.
    pub fn free_retired(&mut self, earliest_end: SegmentId, turn: &mut Turn) {
        while let Some(retired) = self
            .retired
            .pop_front_if(|it| it.dropped_by <= earliest_end)
        {
            for backup in retired.backups.iter().filter(|it| it.is_alive(turn.map)) {
                let free = ToBackup::Free {
                    log: self.log,
                    segments: vec![retired.id],
                    stamp: None,
                };
                turn.out.send(backup.addr, free);
            }
        }
    }

    /// Leaves the segments that this head has done without to the [inventories](super::inventory) of their backups.
    pub fn forget_retired(&mut self, lasting: SegmentId, turn: &mut Turn) {
        let mut backups = BTreeSet::new();
        while let Some(retired) = self.retired.pop_front_if(|it| it.dropped_by <= lasting) {
            backups.extend(retired.backups);
        }
        for backup in backups.iter().filter(|it| it.is_alive(turn.map)) {
            (turn.out).send(backup.addr, ToBackup::WantInventory(self.log));
        }
    }

    fn note_moved(&mut self, id: SegmentId) {
        self.moved.push(id);
        self.changed.push(id);
    }

    fn lose_dead_holders(&mut self, id: SegmentId, map: &ClusterMap) {
        let is_dead = |it: &Holder| !it.backup.is_alive(map);
        let dead = self.all[&id].holders.iter().find(|it| is_dead(it));
        let load_time = dead.and_then(|it| map.members.get(&it.backup.node)?.lends_for());
        self.lose_holders(id, News::BackupDied(load_time.unwrap_or_default()), is_dead);
    }

    fn lose_holders(&mut self, id: SegmentId, news: News, is_lost: impl Fn(&Holder) -> bool) {
        let segment = self.all.get_mut(&id).expect("it is in the log");
        let before = segment.holders.len();
        for lost in segment.holders.extract_if(.., |holder| is_lost(holder)) {
            if matches!(news, News::BackupDied(_)) {
                self.awaited.entry(lost.backup.node).or_default().insert(id);
            }
        }
        let (after, kind) = (segment.holders.len(), segment.kind);
        self.note_moved(id);
        if after < before.min(COPIES) {
            self.news.push((id, news));
            if kind == Kind::EndedHead {
                // The lost replica was evidence that this head is not the end, and a copy will not
                // be.
                self.want_min_open_segment(id.next());
            }
        }
    }
}

impl Staged {
    fn is_ready(&self, all: &BTreeMap<SegmentId, Segment>, log: &Log) -> bool {
        // Writes may be waiting for a digest that only has a new date watermark.
        let is_empty = self.added.is_empty() && self.removed.is_empty();
        let is_saved = log.is_saved(self.after)
            || is_empty && scatterback_log::dates::is_only_held(log, self.after)
            || Mutant::PublishBeforeSaved.is_on();
        self.part_of.is_none() && is_saved && self.has_copies(all)
    }

    fn has_copies(&self, all: &BTreeMap<SegmentId, Segment>) -> bool {
        // A merge may replace an inherited or a replayed segment before it is published.
        // The last is copied last, so until then one look is enough.
        let mut added = self.added.iter().rev().filter_map(|id| all.get(id));
        added.all(|segment| segment.holders.len() >= COPIES)
    }
}

impl Segment {
    pub fn holders(&self) -> Vec<BackupId> {
        self.holders.iter().map(|holder| holder.backup).collect()
    }

    pub fn is_in_log(&self) -> bool {
        !matches!(self.kind, Kind::Staged(_))
    }

    /// Why it would be copied.
    pub fn purpose(&self) -> Purpose {
        match self.kind {
            Kind::Staged(purpose) => purpose,
            Kind::EndedHead | Kind::Published => Purpose::Repair,
        }
    }

    pub fn bytes<'a>(&self, log: &'a Log) -> Option<&'a [u8]> {
        let end = self.start + self.info.length as usize;
        log.bytes(self.buffer, self.start..end)
    }

    /// Stops the process if the segment is in memory, and one of its entries is damaged there.
    pub fn check_bytes(&self, log: &Log) {
        let end = self.start + self.info.length as usize;
        log.checked_bytes(self.buffer, self.start..end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_log::{Config, SlotState, Ties, Write};
    use scatterback_protocol::Slot;
    use scatterback_protocol::{AssignmentId, SlotRange};

    /// Ends a head after each of 500 writes of this value. Returns the most segments that the log had.
    fn most_segments(value: &[u8]) -> usize {
        let mut log = Log::new(Config {
            memory_bytes: 64 << 20,
            segment_bytes: 1 << 20,
            hash_seed: [1, 2],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        let (mut segments, mut most) = (Segments::new(LogId(1)), 0);
        for number in 0..500u64 {
            let write = Write {
                kind: scatterback_log::Kind::String,
                expires_at_ms: None,
                key: &number.to_le_bytes(),
                value,
                ties: Ties::None,
                dates: Default::default(),
            };
            log.append(Slot::at(0), &[write]).unwrap();
            let appended = log.take_appended(usize::MAX).unwrap();
            log.mark_saved(appended.last_seq);
            let info = SegmentInfo {
                id: segments.new_id(),
                length: appended.range.len() as u32,
                checksum: 0,
                highest_seq: appended.last_seq,
            };
            let (start, map) = (
                (appended.buffer, appended.range.start),
                ClusterMap::default(),
            );
            segments.add_ended_head(info, start, std::iter::empty(), &mut log, &map);
            while log.maintain(number, true) {}
            while let Some(revision) = log.take_revision() {
                (segments.all).retain(|_, it| !revision.removed.contains(&it.buffer));
                log.revision_done(revision.id);
            }
            most = most.max(segments.count());
        }
        assert_eq!(log.key_count(Slot::at(0)), 500);
        most
    }

    #[test]
    fn the_segments_of_a_dead_backup_are_all_found_although_not_in_one_turn() {
        let mut log = Log::new(Config {
            memory_bytes: 64 << 20,
            segment_bytes: 1 << 20,
            hash_seed: [1, 2],
        });
        let (mut segments, map) = (Segments::new(LogId(1)), ClusterMap::default());
        let backup = BackupId {
            node: NodeId(2),
            incarnation: LogId(2),
            addr: ([127, 0, 0, 1], 2).into(),
        };
        let count = CHECKS_PER_TURN * 2 + 1;
        for buffer in 0..count {
            let info = SegmentInfo {
                id: segments.new_id(),
                ..SegmentInfo::default()
            };
            let start = (BufferId(buffer as _), 0);
            segments.add_ended_head(info, start, std::iter::empty(), &mut log, &map);
            segments.add_holder(info.id, backup, 0);
        }
        let held = |it: &Segments| it.all.values().filter(|it| !it.holders.is_empty()).count();
        segments.follow_map(&map);
        assert_eq!(held(&segments), count - CHECKS_PER_TURN);
        // A later map neither restarts the search nor ends it.
        segments.follow_map(&map);
        assert_eq!((held(&segments), segments.is_checking()), (1, true));
        segments.check_some(&map);
        assert_eq!((held(&segments), segments.is_checking()), (0, false));
    }

    #[test]
    fn short_heads_are_merged_although_they_hold_no_garbage() {
        assert!(most_segments(b"value") <= SEGMENTS_PER_BUFFER_MAX);
    }

    /// The data fills 20 buffers, each with 26 heads.
    #[test]
    #[should_panic(expected = "short heads have piled up")]
    fn known_bug_short_heads_pile_up_if_no_buffer_has_enough_to_be_merged() {
        let most = most_segments(&[7; 40_000]);
        assert!(most < 100, "short heads have piled up: {most}");
    }
}
