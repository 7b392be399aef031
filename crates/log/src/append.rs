//! Writing to the head of the log, and deciding whether there is room.

use crate::buffer::{Handle, Stage};
use crate::{Log, SlotState};
use scatterback_format::entry::{KEY_BYTES_MAX, Kind, SEQ_MAX, Write};
use scatterback_protocol::{Seq, Slot};

/// In every case nothing was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    #[error("there is no memory left for more data")]
    OutOfMemory,
    /// Not a refusal: hold the write, and try again after [`Log::maintain`].
    #[error("the cleaner has yet to make room")]
    CleanerBehind,
    #[error("the key, the value or the transaction is too large")]
    TooLarge,
}

impl Log {
    /// Appends one record, which survives a crash whole or not at all, and returns its last
    /// sequence number. Of two writes to one key the later wins. The slot must have been adopted.
    pub fn append(&mut self, slot: Slot, writes: &[Write]) -> Result<Seq, AppendError> {
        self.append_record(slot, writes, false)
    }

    /// As [`Self::append`], for a record that takes data away. It is not refused as growth, although
    /// it may be larger than what it replaces.
    pub fn append_removal(&mut self, slot: Slot, writes: &[Write]) -> Result<Seq, AppendError> {
        self.append_record(slot, writes, true)
    }

    #[inline]
    pub(crate) fn append_record(
        &mut self,
        slot: Slot,
        writes: &[Write],
        may_outgrow: bool,
    ) -> Result<Seq, AppendError> {
        let assignment = self
            .index
            .assignment(slot)
            .expect("only adopted slots are written to");
        if writes.is_empty() {
            return Ok(self.last_seq);
        }
        let bytes = writes.iter().map(Write::encoded_bytes).sum();
        self.admit(slot, writes, bytes, may_outgrow)?;
        let (head, value_bytes_before) = (self.head_with_room(bytes), self.value_bytes());
        let (start, first_seq) = (self.buffers[head].held.end, self.last_seq.next());
        for (number, write) in (1..).zip(writes) {
            let seq = self.last_seq.next();
            self.last_seq = seq;
            let hash = self.index.hash(slot, write.key);
            self.index.prefetch(hash);
            let encode =
                |out: &mut [u8]| write.encode(slot, assignment, seq, number == writes.len(), out);
            let location = self.buffers.push(head, write.encoded_bytes(), encode);
            let old = self.find(hash, write.key);
            self.note_replacement(slot, location, old.map(|old| old.location));
            self.link(hash, old, location);
            if write.kind == Kind::Tombstone {
                self.sweeper.has_news = true;
                self.sweeper.encourage();
            }
        }
        self.grown_bytes += self.value_bytes() as i64 - value_bytes_before as i64;
        self.buffers.clock += bytes as u64;
        self.revisions.disk_bytes += bytes;
        self.revisions.planned_disk_bytes += bytes;
        self.unsaved
            .push(head, start..start + bytes, first_seq, self.last_seq);
        Ok(self.last_seq)
    }

    /// The next append opens another, and this one becomes the cleaner's once it is saved.
    pub(crate) fn close_head(&mut self) {
        if let Some(head) = self.head.take() {
            self.buffers[head].stage = Stage::Settled;
            self.buffers[head].trim();
        }
    }

    /// A full log refuses only growth: deletes and overwrites that are no larger are how it gets
    /// room again.
    fn admit(
        &mut self,
        slot: Slot,
        writes: &[Write],
        bytes: usize,
        may_outgrow: bool,
    ) -> Result<(), AppendError> {
        let too_large = |write: &Write| {
            write.key.len() > KEY_BYTES_MAX || write.value.len() > self.value_bytes_max()
        };
        if bytes > self.record_bytes_max() || writes.iter().any(too_large) {
            return Err(AppendError::TooLarge);
        }
        // A deletion stays one when it brings its receipt along.
        let is_tombstone = |write: &Write| write.kind == Kind::Tombstone;
        let is_receipt =
            |write: &Write| matches!(write.kind, Kind::Receipts | Kind::DedupWatermark);
        let only_deletes = writes.iter().any(is_tombstone)
            && writes
                .iter()
                .all(|write| is_tombstone(write) || is_receipt(write));
        let ceiling = if only_deletes {
            self.config.memory_bytes
        } else {
            self.ceiling_bytes()
        };
        // Tombstones cannot be dropped while their slot has a source, and the next owner's replay
        // would need room for them too.
        let reserved = match self.index.state(slot) {
            Some(SlotState::Replaying) => self
                .tombstone_bytes()
                .saturating_add(self.replayed.needs.reserved_bytes),
            Some(SlotState::Replayed) => self.tombstone_bytes(),
            _ => 0,
        };
        let capacity = self.capacity_bytes().saturating_sub(reserved);
        let allowance = self.grown_bytes_max.saturating_sub(self.grown_bytes);
        let limit = capacity.min(self.value_bytes().saturating_add_signed(allowance as isize));
        let grown = self.value_bytes() + bytes;
        if grown > limit - limit / 32 {
            // Some of what fills the log may have expired.
            self.sweeper.encourage();
        }
        let outgrows = !only_deletes
            && !may_outgrow
            && grown > limit
            && bytes > self.replaced_bytes(slot, writes);
        if outgrows
            || self.lasting_bytes() + bytes > ceiling
            || self.last_seq.0 + writes.len() as u64 > SEQ_MAX.0
        {
            return Err(AppendError::OutOfMemory);
        }
        if self.claim(bytes, ceiling) {
            Ok(())
        } else {
            Err(AppendError::CleanerBehind)
        }
    }

    /// The size of the values that these writes would turn into garbage.
    pub(crate) fn replaced_bytes(&self, slot: Slot, writes: &[Write]) -> usize {
        let find = |write: &Write| self.find(self.index.hash(slot, write.key), write.key);
        let mut replaced: Vec<_> = writes
            .iter()
            .filter_map(find)
            .map(|found| found.location)
            .collect();
        replaced.sort_unstable_by_key(|location| location.0);
        replaced.dedup();
        let entries = replaced
            .into_iter()
            .map(|location| self.buffers.entry(location));
        entries
            .filter(|entry| entry.kind() != Kind::Tombstone)
            .map(|entry| entry.len())
            .sum()
    }

    fn head_with_room(&mut self, bytes: usize) -> Handle {
        match self.head {
            Some(head) if self.buffers.has_room(head, bytes) => head,
            _ => {
                self.close_head();
                *self.head.insert(self.buffers.open(Stage::Head, bytes))
            }
        }
    }
}
