//! Changes to the set of buffers that make up the log on disk.

use crate::Log;
use crate::buffer::{BufferId, Handle, Stage};
use scatterback_probes::Mutant;
use scatterback_protocol::Seq;
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RevisionId(pub u64);

/// The master copies `added` to backups, waits until all that was appended before it took the
/// revision is saved, swaps `added` for `removed` in one digest, and calls [`Log::revision_done`].
///
/// Revisions do not depend on each other. Either list may be empty, and even both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revision {
    pub id: RevisionId,
    pub added: Vec<SideBuffer>,
    pub removed: Vec<BufferId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SideBuffer {
    pub buffer: BufferId,
    pub length: usize,
    pub checksum: u32,
    pub highest_seq: Seq,
}

#[derive(Default)]
pub(crate) struct Revisions {
    /// Those that the master has not taken yet.
    offered: VecDeque<Revision>,
    /// Those that are not done, taken or not.
    pending: BTreeMap<RevisionId, Pending>,
    last_id: u64,
    merges_pending: usize,
    /// The size of the log on disk: now, and once all that was replayed or merged so far has joined
    /// it.
    pub disk_bytes: usize,
    pub planned_disk_bytes: usize,
}

struct Pending {
    added: Vec<Handle>,
    removed: Vec<Handle>,
}

impl Log {
    pub fn take_revision(&mut self) -> Option<Revision> {
        self.revisions.offered.pop_front()
    }

    /// A recovery would now read the revision's `added`, and no longer its `removed`.
    pub fn revision_done(&mut self, id: RevisionId) {
        let Some(Pending { added, removed }) = self.revisions.pending.remove(&id) else {
            return;
        };
        self.revisions.merges_pending -= usize::from(!removed.is_empty());
        self.revisions.disk_bytes += self.disk_bytes_of(&added);
        self.revisions.disk_bytes -= self.disk_bytes_of(&removed);
        added
            .into_iter()
            .for_each(|handle| self.buffers[handle].stage = Stage::Settled);
        removed
            .into_iter()
            .for_each(|handle| self.buffers.remove(handle));
        self.sweeper.has_news = true;
    }

    /// A side buffer is copied as it is, so its garbage cannot be cleaned until its revision is
    /// done. Nor does the log on disk shrink until then. Says whether writes may come to wait for
    /// either.
    pub fn needs_revisions_done(&self) -> bool {
        let added = self.revisions.pending.values().flat_map(|it| &it.added);
        let garbage = added.map(|&handle| self.buffers[handle].memory_garbage());
        let is_disk_log_long = self.revisions.disk_bytes > self.disk_bytes_max() / 8 * 7;
        (is_disk_log_long || garbage.sum::<usize>() > self.slack_bytes() / 4)
            && !Mutant::CopiesAlwaysGiveWay.is_on()
    }

    pub(crate) fn offer_revision(
        &mut self,
        added: Vec<Handle>,
        removed: Vec<Handle>,
    ) -> RevisionId {
        self.revisions.last_id += 1;
        let id = RevisionId(self.revisions.last_id);
        let describe = |&handle: &Handle| {
            let buffer = &mut self.buffers[handle];
            let checksum = buffer.checksum();
            buffer.trim();
            SideBuffer {
                buffer: buffer.id,
                length: buffer.disk_bytes,
                checksum,
                highest_seq: buffer.highest_seq,
            }
        };
        let described = added.iter().map(describe).collect();
        let ids = removed
            .iter()
            .map(|&handle| self.buffers[handle].id)
            .collect();
        self.revisions.offered.push_back(Revision {
            id,
            added: described,
            removed: ids,
        });
        // Only a merge removes anything. Replayed entries were counted as planned when they came.
        if !removed.is_empty() {
            self.revisions.merges_pending += 1;
            self.revisions.planned_disk_bytes += self.disk_bytes_of(&added);
            self.revisions.planned_disk_bytes -= self.disk_bytes_of(&removed);
        }
        self.revisions
            .pending
            .insert(id, Pending { added, removed });
        id
    }

    fn disk_bytes_of(&self, buffers: &[Handle]) -> usize {
        buffers
            .iter()
            .map(|&handle| self.buffers[handle].disk_bytes)
            .sum()
    }
}

impl Revisions {
    pub fn is_pending(&self, id: RevisionId) -> bool {
        self.pending.contains_key(&id)
    }

    pub fn merges_pending(&self) -> usize {
        self.merges_pending
    }
}
