//! Changes to the set of buffers that make up the log on disk.

use crate::Log;
use crate::buffer::{BufferId, Handle};
use scatterback_protocol::Seq;
use std::collections::{BTreeSet, VecDeque};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RevisionId(pub u64);

/// The master copies `added` to backups, waits until all that was appended before it took the revision
/// is saved, swaps `added` for `removed` in one digest, and calls [`Log::revision_done`].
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
    offered: VecDeque<Revision>,
    pending: BTreeSet<RevisionId>,
    count: u64,
}

impl Log {
    pub fn take_revision(&mut self) -> Option<Revision> {
        self.revisions.offered.pop_front()
    }

    pub fn revision_done(&mut self, id: RevisionId) {
        self.revisions.pending.remove(&id);
    }

    pub(crate) fn offer_revision(&mut self, added: &[Handle], removed: &[Handle]) -> RevisionId {
        self.revisions.count += 1;
        let id = RevisionId(self.revisions.count);
        let describe = |&handle: &Handle| {
            let buffer = &mut self.buffers[handle];
            let checksum = buffer.checksum();
            SideBuffer { buffer: buffer.id, length: buffer.length, checksum, highest_seq: buffer.highest_seq }
        };
        let added = added.iter().map(describe).collect();
        let removed = removed.iter().map(|&handle| self.buffers[handle].id).collect();
        self.revisions.offered.push_back(Revision { id, added, removed });
        self.revisions.pending.insert(id);
        id
    }
}

impl Revisions {
    pub fn is_pending(&self, id: RevisionId) -> bool {
        self.pending.contains(&id)
    }
}
