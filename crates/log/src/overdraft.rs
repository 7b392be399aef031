//! A little room for the writes that were under way when a master died.
//!
//! A death can take a cluster over its limit on growth at once. A client that does not know whether
//! its write reached the dead master cannot take `-OOM` for an answer, and would ask again until its
//! time is up. So a recovery master accepts such writes, within a small bound.

use crate::{AppendError, Log, Write};
use scatterback_protocol::{Seq, Slot};

/// The overdraft is one part in this many of the memory, but not above the maximum.
const OVERDRAFT_PARTS: usize = 200;
const OVERDRAFT_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Overdraft {
    /// It is for requests that were first sent up to then.
    sent_ms_max: u64,
    bytes_left: usize,
}

impl Log {
    /// This log has just inherited slots from a dead one.
    pub fn open_overdraft(&mut self, wall_ms: u64) {
        self.overdraft = Overdraft {
            sent_ms_max: wall_ms,
            bytes_left: self.overdraft_bytes(),
        };
    }

    /// As [`Self::append`], for a request that says when it was first sent.
    pub fn append_sent_at(
        &mut self,
        slot: Slot,
        writes: &[Write],
        sent_ms: u64,
    ) -> Result<Seq, AppendError> {
        let outcome = self.append(slot, writes);
        if outcome != Err(AppendError::OutOfMemory) || sent_ms > self.overdraft.sent_ms_max {
            return outcome;
        }
        let bytes: usize = writes.iter().map(Write::encoded_bytes).sum();
        let growth = bytes.saturating_sub(self.replaced_bytes(slot, writes));
        let needed =
            (self.live_bytes() + growth).saturating_add(self.replayed.needs.reserved_bytes);
        if growth > self.overdraft.bytes_left
            || needed > self.capacity_bytes() + self.overdraft_bytes()
        {
            return outcome;
        }
        let seq = self.append_record(slot, writes, true)?;
        self.overdraft.bytes_left -= growth;
        Ok(seq)
    }

    fn overdraft_bytes(&self) -> usize {
        (self.config.memory_bytes / OVERDRAFT_PARTS).min(OVERDRAFT_BYTES_MAX)
    }
}
