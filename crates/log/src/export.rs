//! Giving a slot's entries to another master, in the form that [`Log::replay`] takes.

use crate::Log;
use crate::damage::Verify;
use scatterback_protocol::Slot;

impl Log {
    /// Appends about `count` entries to `out`, and says where to go on, as [`Log::scan`] does.
    pub fn export(&self, slot: Slot, cursor: u32, count: usize, out: &mut Vec<u8>) -> Option<u32> {
        self.index.shard(slot)?.scan(cursor, count, |location| {
            out.extend_from_slice(self.buffers.entry(location).verified().bytes())
        })
    }

    /// The key's entry, if it has one.
    pub fn export_key(&self, slot: Slot, key: &[u8]) -> Option<&[u8]> {
        let found = self.find(self.index.hash(slot, key), key)?;
        Some(self.buffers.entry(found.location).verified().bytes())
    }
}
