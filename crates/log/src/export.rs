//! Giving a slot's entries to another master, in the form that [`Log::replay`] takes.

use crate::Log;
use crate::damage::Verify;
use scatterback_format::entry::{KEY_BYTES_MAX, Write};
use scatterback_protocol::{Seq, Slot};

impl Log {
    /// Appends about `count` entries to `out`, and says where to go on, as [`Log::scan`] does.
    pub fn export(&self, slot: Slot, cursor: u32, count: usize, out: &mut Vec<u8>) -> Option<u32> {
        self.index.shard(slot)?.scan(cursor, count, |location| {
            out.extend_from_slice(self.buffers.entry(location).verified().bytes())
        })
    }

    /// Appends the key's entry to `out`. For a key that has none, that is a tombstone older than
    /// any write, so that the target can tell "absent" from "not here yet".
    pub fn export_key(&self, slot: Slot, key: &[u8], out: &mut Vec<u8>) {
        let (start, absence) = (out.len(), Write::tombstone(key));
        if let Some(found) = self.find(self.index.hash(slot, key), key) {
            out.extend_from_slice(self.buffers.entry(found.location).verified().bytes());
        } else if key.len() <= KEY_BYTES_MAX && absence.encoded_bytes() <= self.record_bytes_max() {
            out.resize(start + absence.encoded_bytes(), 0);
            absence.encode(
                slot,
                self.assignment(slot).unwrap_or_default(),
                Seq(1),
                true,
                &mut out[start..],
            );
        }
    }
}
