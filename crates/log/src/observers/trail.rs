//! Copies of the newest records, which are kept only while some snapshot is asking for them.
//!
//! All readers share them, and the log keeps nothing for any one. A write never waits: the oldest copies make
//! room, and a reader that needed those copies its slots again.

use crate::cut::each_entry;
use scatterback_format::entry::{Kind, Write};
use scatterback_protocol::trail::Changes;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use std::collections::VecDeque;

const CHUNK_BYTES: usize = 64 << 10;
/// A step waits for a save, so it must be large enough to outrun the writers.
const STEP_BYTES: usize = 1 << 20;
/// This memory is not part of the log's.
const BYTES_MAX: usize = 64 << 20;

pub(crate) struct Trail {
    /// Every later record is here.
    floor: Seq,
    /// Each has whole records, up to this number.
    chunks: VecDeque<(Seq, Vec<u8>)>,
    bytes: usize,
    pub used_at_ms: u64,
}

/// Whether a snapshot needs such entries to work out what its keys hold.
pub(super) fn is_wanted(kind: Kind) -> bool {
    !matches!(
        kind,
        Kind::Anchor | Kind::Receipts | Kind::DedupWatermark | Kind::Change | Kind::Floor
    )
}

impl Trail {
    pub fn new(floor: Seq) -> Trail {
        Trail {
            floor,
            chunks: VecDeque::new(),
            bytes: 0,
            used_at_ms: 0,
        }
    }

    /// Takes a record that has just been appended, and ends at `seq`.
    #[cold]
    pub fn add(&mut self, slot: Slot, epoch: AssignmentId, seq: Seq, writes: &[Write]) {
        let wanted = || writes.iter().filter(|it| is_wanted(it.kind));
        let bytes: usize = wanted().map(Write::encoded_bytes).sum();
        if (self.chunks.back()).is_none_or(|(_, it)| it.len() + bytes > it.capacity()) {
            let chunk = Vec::with_capacity(bytes.max(CHUNK_BYTES));
            self.bytes += chunk.capacity();
            while let Some((end, old)) = self.chunks.pop_front_if(|_| self.bytes > BYTES_MAX) {
                (self.floor, self.bytes) = (end, self.bytes - old.capacity());
            }
            self.chunks.push_back((seq, chunk));
        }
        let (end, chunk) = self.chunks.back_mut().expect("there is one with room");
        for write in wanted() {
            let at = chunk.len();
            chunk.resize(at + write.encoded_bytes(), 0);
            write.encode(slot, epoch, seq, true, &mut chunk[at..]);
        }
        *end = seq;
    }

    /// The next step for a reader that has all up to `after`. It gets nothing beyond `saved`.
    pub fn read(&self, slots: SlotRange, after: Seq, saved: Seq) -> Changes {
        let after = after.max(self.floor).min(saved);
        let first = self.chunks.partition_point(|it| it.0 <= after);
        let (mut found, mut through, mut bytes) = (Vec::new(), saved, 0);
        for (at, (end, chunk)) in self.chunks.iter().enumerate().skip(first) {
            for entry in each_entry(chunk) {
                if slots.contains(entry.slot()) && after < entry.seq() && entry.seq() <= saved {
                    found.extend_from_slice(entry.bytes());
                }
            }
            bytes += chunk.len();
            if bytes >= STEP_BYTES && at + 1 < self.chunks.len() {
                through = saved.min(*end);
                break;
            }
        }
        Changes {
            after,
            through,
            entries: found.into(),
            ..Changes::default()
        }
    }
}
