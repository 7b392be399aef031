//! The keys that will expire before a sweep next comes to them. They are kept only while somebody waits to
//! hear of expiries, and are then deleted on time.

use scatterback_format::entry::Encoded;
use std::collections::BTreeSet;

/// This memory is not part of the log's. The keys for which there is no room are left to the sweeps.
const BYTES_MAX: usize = 32 << 20;
const OVERHEAD_BYTES: usize = 64;

/// It may name keys that have since been changed or deleted.
#[derive(Default)]
pub(crate) struct Soon {
    /// Keys that expire before this are taken. It is 0 while nobody listens.
    pub horizon_ms: u64,
    keys: BTreeSet<(u64, Box<[u8]>)>,
    bytes: usize,
}

impl Soon {
    #[inline]
    pub fn offer(&mut self, entry: Encoded) {
        if self.horizon_ms > 0
            && let Some(at_ms) = entry.expires_at_ms().filter(|&it| it < self.horizon_ms)
        {
            self.add(at_ms, entry.key());
        }
    }

    pub fn add(&mut self, at_ms: u64, key: &[u8]) {
        if self.keys.insert((at_ms, key.into())) {
            self.bytes += key.len() + OVERHEAD_BYTES;
        }
        while self.bytes > BYTES_MAX
            && let Some((_, latest)) = self.keys.pop_last()
        {
            self.bytes -= latest.len() + OVERHEAD_BYTES;
        }
    }

    /// The next key whose time has passed.
    pub fn next(&mut self, wall_ms: u64) -> Option<Box<[u8]>> {
        self.keys.first().filter(|it| it.0 < wall_ms)?;
        (self.keys.pop_first().map(|it| it.1)).inspect(|it| self.bytes -= it.len() + OVERHEAD_BYTES)
    }
}
