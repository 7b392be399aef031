//! The log as the backups hold it: its size, and the changes to its set of buffers.
//!
//! The head reaches the disk record by record. Every other change is a [`Revision`].

use crate::Config;
use crate::disk_bound::DiskBound;
use crate::memory::Memory;
use crate::replay::Lot;
use crate::store::{Buffer, BufferId, Buffers, Handle, Stage};
use scatterback_probes::Mutant;
use scatterback_protocol::Seq;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Names a [`Revision`] within one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RevisionId(pub u64);

/// An atomic change to the set of buffers on disk.
///
/// The master copies `added` to backups, waits until all that was appended before it took the
/// revision is saved, swaps `added` for `removed` in one digest, and calls
/// [`crate::Log::revision_done`].
///
/// The revisions that the master has taken do not depend on each other. Either list may be empty, and even both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revision {
    /// What to pass to [`crate::Log::revision_done`].
    pub id: RevisionId,
    /// Replayed entries, or the survivors of a merge.
    pub added: Vec<SideBuffer>,
    /// The victims of a merge, which hold only garbage now.
    pub removed: Vec<BufferId>,
    /// What the master is to do with it.
    pub role: Role,
}

/// A lot's buffers are copied a few at a time, and join the log on disk in one digest (rule: copies-come-in-lots).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is done when a recovery would read its `added`, and no longer its `removed`.
    Whole,
    /// It is done when its `added` have their copies. The cleaner may then take them, although no digest lists them.
    PartOf(Lot),
    /// It is done when a recovery would read those of the lot's earlier parts that are done, or what has replaced them.
    Completes(Lot),
}

/// A finished buffer that is not on disk yet, described as a digest lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SideBuffer {
    /// What to pass to [`crate::Log::bytes`].
    pub buffer: BufferId,
    /// How many bytes it has.
    pub length: usize,
    /// The checksum of those bytes, taken as they were written.
    pub checksum: u32,
    /// The highest sequence number of any entry in it.
    pub highest_seq: Seq,
}

pub(crate) struct DiskLog {
    /// The revisions that the master has not taken yet.
    offered: VecDeque<Revision>,
    /// The revisions that are not done, whether taken or not.
    pending: BTreeMap<RevisionId, Pending>,
    last_id: u64,
    merges_pending: usize,
    /// The pending merges that have folded composites. Until one is done, the disk needs their chains,
    /// which no longer pin anything.
    folding: BTreeSet<RevisionId>,
    bytes: usize,
    planned_bytes: usize,
    /// This holds whatever the `bound` says.
    bytes_max: usize,
    pub bound: DiskBound,
}

struct Pending {
    added: Vec<Handle>,
    removed: Vec<Handle>,
}

impl DiskLog {
    pub fn new(config: Config) -> DiskLog {
        DiskLog {
            offered: VecDeque::new(),
            pending: BTreeMap::new(),
            last_id: 0,
            merges_pending: 0,
            folding: BTreeSet::new(),
            bytes: 0,
            planned_bytes: 0,
            bytes_max: config.memory_bytes / 2 * 3 + 8 * config.segment_bytes,
            bound: DiskBound::new(config.segment_bytes),
        }
    }

    /// The size of one copy of the log on disk.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What that size will be once all that was replayed or merged so far has joined it.
    pub fn planned_bytes(&self) -> usize {
        self.planned_bytes
    }

    /// What the disk will then hold beyond the live entries.
    pub fn garbage_bytes(&self, memory: &Memory) -> usize {
        self.planned_bytes.saturating_sub(memory.store.entry_bytes)
    }

    /// Backups that are too slow for the cleaner's copies must slow the writes, or the log on disk
    /// would grow for ever (rule: garbage-is-bounded).
    pub fn is_too_long(&self) -> bool {
        self.bytes > self.bytes_max
            || self.merges_pending > 0 && self.bound.is_exceeded_by(self.bytes)
    }

    #[inline]
    pub fn review_bound(&mut self, live_bytes: usize, now_ms: u64) {
        (self.bound).review((self.bytes, live_bytes), self.merges_pending > 0, now_ms);
    }

    pub fn is_pending(&self, id: RevisionId) -> bool {
        self.pending.contains_key(&id)
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn merges_pending(&self) -> usize {
        self.merges_pending
    }

    /// Whether writes may come to wait for the pending revisions.
    pub fn is_urgent(&self, buffers: &Buffers, memory: &Memory) -> bool {
        let garbage_of = |it: &Pending| buffers.sum(&it.added, Buffer::memory_garbage);
        let garbage = || self.pending.values().map(garbage_of).sum::<usize>();
        let is_long = self.bytes > self.bytes_max / 8 * 7 || self.bound.is_near(self.bytes);
        (is_long || garbage() > memory.slack_bytes() / 4) && !Mutant::CopiesAlwaysGiveWay.is_on()
    }

    #[inline]
    pub fn note_appended(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.planned_bytes += bytes;
    }

    #[inline]
    pub fn note_replayed(&mut self, bytes: usize) {
        self.planned_bytes += bytes;
    }

    /// Frees a buffer of replayed entries that were all garbage before it was offered.
    pub fn discard_replayed(&mut self, buffers: &mut Buffers, handle: Handle) {
        assert_eq!(buffers[handle].stage(), Stage::Side);
        self.planned_bytes -= buffers[handle].disk_bytes();
        buffers.shrink(handle, 0..0);
        buffers.remove(handle);
    }

    /// Offers buffers whose entries were all passed to [`Self::note_replayed`].
    pub fn offer_replayed(
        &mut self,
        buffers: &mut Buffers,
        added: Vec<Handle>,
        role: Role,
    ) -> RevisionId {
        added.iter().for_each(|&it| self.fasten(buffers, it));
        self.offer(buffers, added, Vec::new(), role)
    }

    /// Takes a buffer of replayed entries out of the compactor's reach.
    pub fn fasten(&mut self, buffers: &mut Buffers, handle: Handle) {
        self.planned_bytes -= buffers[handle].fasten();
    }

    /// A merge has emptied its victims, and counts as pending from now on.
    pub fn plan_merge(&mut self, [added, removed]: [usize; 2]) {
        self.merges_pending += 1;
        self.planned_bytes = self.planned_bytes + added - removed;
    }

    /// It has more to do after all.
    pub fn unplan_merge(&mut self, [added, removed]: [usize; 2]) {
        self.merges_pending -= 1;
        self.planned_bytes = self.planned_bytes + removed - added;
    }

    /// Follows [`Self::plan_merge`].
    pub fn offer_merge(
        &mut self,
        buffers: &mut Buffers,
        survivors: Vec<Handle>,
        victims: Vec<Handle>,
        has_folded: bool,
    ) {
        // An entry that a damaged index cell no longer leads to would lose its replicas here.
        let live_entries = buffers.sum(&victims, Buffer::live_entries);
        assert_eq!(live_entries, 0, "a merge missed a live entry");
        assert_eq!(
            buffers.sum(&victims, |it| it.pins().bytes),
            0,
            "a merge missed a composite"
        );
        let is_victim = |&handle: &Handle| buffers[handle].stage() == Stage::Victim;
        assert!(!victims.is_empty() && victims.iter().all(is_victim));
        let id = self.offer(buffers, survivors, victims, Role::Whole);
        if has_folded && !Mutant::MergeOvertakesFold.is_on() {
            self.folding.insert(id);
        }
    }

    /// A merge waits for the earlier ones that have folded composites (rule: patches-keep-their-base).
    pub fn take_revision(&mut self) -> Option<Revision> {
        let is_free =
            |it: &Revision| it.removed.is_empty() || self.folding.range(..it.id).next().is_none();
        self.offered.remove(self.offered.iter().position(is_free)?)
    }

    /// Applies a revision that the master has finished. Returns false if it was not pending.
    pub fn finish(&mut self, buffers: &mut Buffers, id: RevisionId) -> bool {
        let Some(Pending { added, removed }) = self.pending.remove(&id) else {
            return false;
        };
        self.folding.remove(&id);
        self.merges_pending -= usize::from(!removed.is_empty());
        let before = self.bytes;
        self.bytes += buffers.sum(&added, Buffer::disk_bytes);
        self.bytes -= buffers.sum(&removed, Buffer::disk_bytes);
        self.bound.note_revision(before, self.bytes);
        for handle in added {
            buffers[handle].join_disk_log();
        }
        for handle in removed {
            buffers.remove(handle);
        }
        true
    }

    fn offer(
        &mut self,
        buffers: &mut Buffers,
        added: Vec<Handle>,
        removed: Vec<Handle>,
        role: Role,
    ) -> RevisionId {
        self.last_id += 1;
        let id = RevisionId(self.last_id);
        let describe = |&handle: &Handle| {
            let buffer = &mut buffers[handle];
            SideBuffer {
                checksum: buffer.finish_side(),
                buffer: buffer.id(),
                length: buffer.disk_bytes(),
                highest_seq: buffer.highest_seq(),
            }
        };
        self.offered.push_back(Revision {
            id,
            added: added.iter().map(describe).collect(),
            removed: removed.iter().map(|&it| buffers[it].id()).collect(),
            role,
        });
        self.pending.insert(id, Pending { added, removed });
        id
    }
}

#[cfg(test)]
mod tests {
    use crate::fixture::Fixture;

    #[test]
    fn a_victim_stays_on_disk_until_its_revision_is_done() {
        let mut it = Fixture::new();
        it.set(b"key", b"old");
        let victim = it.close_head();
        it.set(b"key", b"new");
        let (buffers, disk_log) = (it.store.buffers_mut(), &mut it.disk_log);
        let (id, bytes) = (buffers[victim].id(), buffers[victim].disk_bytes());
        buffers[victim].begin_merge();
        buffers.shrink(victim, 0..0);
        disk_log.plan_merge([0, bytes]);
        disk_log.offer_merge(buffers, Vec::new(), vec![victim], false);
        assert_eq!(
            (disk_log.bytes(), disk_log.planned_bytes()),
            (2 * bytes, bytes)
        );
        // The sweeper must still see the dead value, which a recovery would read.
        assert_eq!(buffers[victim].dead_keys().len(), 1);

        let revision = disk_log.take_revision().unwrap();
        assert_eq!(revision.removed, [id]);
        assert!(disk_log.finish(buffers, revision.id) && !disk_log.finish(buffers, revision.id));
        assert_eq!((disk_log.bytes(), disk_log.merges_pending()), (bytes, 0));
        assert!(buffers.find(id).is_none());
    }

    #[test]
    #[should_panic(expected = "a merge missed a live entry")]
    fn a_buffer_with_a_live_entry_never_leaves_the_disk() {
        let mut it = Fixture::new();
        it.set(b"key", b"value");
        let victim = it.close_head();
        let buffers = it.store.buffers_mut();
        buffers[victim].begin_merge();
        it.disk_log
            .offer_merge(buffers, Vec::new(), vec![victim], false);
    }
}
