//! What the log does when it finds an entry damaged in memory: it stops the process.
//!
//! The entry's three replicas on disk are still good, so an ordinary recovery brings the right
//! value back. Going on would not be safe. A damaged length or key also spoils the log's accounts
//! and every walk through that buffer, and memory that has failed once is likely to fail again. See
//! `journal/damaged-memory.md`.
//!
//! An entry's checksum is therefore checked before anything is done that depends on its bytes:
//! before it is read, exported to another master, sent to the head's backups, or judged by the
//! cleaner. A request cannot cause such a stop, and a recovery master does not inherit it, because
//! replay checks each entry before it enters the log.

use crate::Log;
use crate::buffer::BufferId;
use scatterback_format::entry::Encoded;
use std::ops::Range;

const MESSAGE: &str = "a log entry is damaged in this process's memory. The node stops, so that \
    its keys are recovered from their replicas. Test this machine's memory before using it again";

/// Panics, which ends a real node at once, before any reply or message of this turn can leave.
#[cold]
pub(crate) fn stop() -> ! {
    panic!("{MESSAGE}")
}

pub(crate) trait Verify {
    /// For an entry in the log's own memory. Stops the process if it is damaged.
    fn verified(self) -> Self;
}

impl Verify for Encoded<'_> {
    #[inline]
    fn verified(self) -> Self {
        if self.is_sound() { self } else { stop() }
    }
}

impl Log {
    /// As [`Self::bytes`], for a range of whole records. Stops the process if one is damaged.
    pub fn checked_bytes(&self, buffer: BufferId, range: Range<usize>) -> Option<&[u8]> {
        let records = self.bytes(buffer, range)?;
        let mut rest = records;
        while !rest.is_empty() {
            let entry = Encoded::checked(rest).unwrap_or_else(|_| stop());
            rest = &rest[entry.len()..];
        }
        Some(records)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Kind, SlotState, Write, whole_records};
    use scatterback_format::entry::SEQ_MAX;
    use scatterback_protocol::{AssignmentId, Slot, SlotRange};
    use std::panic::{AssertUnwindSafe, catch_unwind};

    const VICTIM: Write = Write {
        kind: Kind::Collection,
        expires_at_ms: Some(1 << 20),
        key: b"victim",
        value: b"precious",
    };
    const FIRST_BUFFER: BufferId = BufferId(1);

    fn slot() -> Slot {
        Slot::at(5)
    }

    fn set(log: &mut Log, key: &[u8]) {
        let write = Write { key, ..VICTIM };
        log.append(slot(), &[write]).unwrap();
        while let Some(appended) = log.take_appended(usize::MAX) {
            log.mark_saved(appended.last_seq);
        }
    }

    /// A log whose first entry, the victim, has this bit flipped. Live and dead entries follow it.
    fn damaged_log(bit: usize) -> Log {
        let mut log = Log::new(Config {
            memory_bytes: 1 << 20,
            segment_bytes: 4 << 10,
            hash_seed: [1, 2],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        for key in [VICTIM.key, b"garbage", b"garbage", b"neighbour"] {
            set(&mut log, key);
        }
        let buffer = log.buffers.find(FIRST_BUFFER).unwrap();
        log.buffers[buffer].flip(bit);
        log
    }

    /// Flips each bit of the victim in turn, and demands that `action` stops the process.
    fn each_flip_stops(action: fn(&mut Log)) {
        for bit in 0..VICTIM.encoded_bytes() * 8 {
            let mut log = damaged_log(bit);
            let panic = catch_unwind(AssertUnwindSafe(|| action(&mut log)))
                .expect_err(&format!("bit {bit} went unnoticed"));
            let message = panic.downcast_ref::<String>().expect("a message");
            assert!(message.contains("is damaged in"), "bit {bit}: {message}");
        }
    }

    fn merge_first_buffer(log: &mut Log) {
        log.rewrite(FIRST_BUFFER);
        while log.maintain(1, false) {}
    }

    #[test]
    fn a_damaged_entry_is_neither_read_nor_taken_for_absent() {
        each_flip_stops(|log| _ = log.get(slot(), VICTIM.key));
        each_flip_stops(|log| _ = log.get_saved(slot(), VICTIM.key));
        each_flip_stops(|log| _ = log.scan(slot(), 0, usize::MAX, |_| ()));
    }

    #[test]
    fn a_damaged_entry_does_not_leave_the_master() {
        each_flip_stops(|log| _ = log.export(slot(), 0, usize::MAX, &mut Vec::new()));
        each_flip_stops(|log| _ = log.export_key(slot(), VICTIM.key));
        each_flip_stops(|log| _ = log.checked_bytes(FIRST_BUFFER, 0..VICTIM.encoded_bytes()));
    }

    #[test]
    fn the_cleaner_neither_copies_nor_drops_a_damaged_entry() {
        each_flip_stops(merge_first_buffer);
        each_flip_stops(|log| {
            log.close_head();
            let job = log.start_compaction(log.buffers.find(FIRST_BUFFER).unwrap());
            log.compact(job, &mut crate::turn::Turn::new(1, 1));
        });
    }

    /// An overwrite does not read the old value, and so books it by a header that may be wrong.
    #[test]
    fn overwriting_a_damaged_entry_does_not_cost_its_neighbours() {
        each_flip_stops(|log| {
            set(log, VICTIM.key);
            merge_first_buffer(log);
        });
    }

    #[test]
    fn a_replayed_entry_does_not_win_over_a_damaged_one() {
        each_flip_stops(|log| {
            let mut newer = vec![0; VICTIM.encoded_bytes()];
            VICTIM.encode(slot(), AssignmentId(1), SEQ_MAX, true, &mut newer);
            assert_eq!(whole_records(&newer).0, newer.len());
            _ = log.replay(&newer, usize::MAX);
        });
    }
}
