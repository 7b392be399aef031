//! The keys that will expire before a sweep next comes to them. They are kept only while expiries have events, and are
//! then deleted on time.

use scatterback_format::entry::Encoded;
use scatterback_protocol::steady::deadline::lane_of;
use std::collections::BTreeSet;

/// This memory is not part of the log's. The keys for which there is no room are left to the sweeps.
const BYTES_MAX: usize = 32 << 20;
const OVERHEAD_BYTES: usize = 64;

/// It may name keys that have since been changed or deleted.
#[derive(Default)]
pub(crate) struct Soon {
    /// For each [lane](lane_of), the last deadline that it takes. None while it takes none.
    pub horizon: Option<[u64; 2]>,
    /// In the order of their deadlines.
    lanes: [BTreeSet<(u64, Box<[u8]>)>; 2],
    bytes: [usize; 2],
}

impl Soon {
    #[inline]
    pub fn offer(&mut self, entry: Encoded) {
        if self.horizon.is_some() {
            self.consider(entry);
        }
    }

    #[inline(never)]
    fn consider(&mut self, entry: Encoded) {
        let is_near = |&it: &u64| self.horizon.is_some_and(|last| it <= last[lane_of(it)]);
        if let Some(deadline) = entry.expires_at_ms().filter(is_near) {
            self.add(deadline, entry.key().into());
        }
    }

    pub fn add(&mut self, deadline: u64, key: Box<[u8]>) {
        let (lane, size) = (lane_of(deadline), key.len() + OVERHEAD_BYTES);
        let (keys, bytes) = (&mut self.lanes[lane], &mut self.bytes[lane]);
        *bytes += size * usize::from(keys.insert((deadline, key)));
        while *bytes > BYTES_MAX
            && let Some((_, latest)) = keys.pop_last()
        {
            *bytes -= latest.len() + OVERHEAD_BYTES;
        }
    }

    /// A lane whose first deadline is among those that have `passed`.
    pub fn due_lane(&self, passed: [u64; 2]) -> Option<usize> {
        (0..2).find(|&lane| (self.lanes[lane].first()).is_some_and(|it| it.0 <= passed[lane]))
    }

    pub fn take_due(&mut self, passed: [u64; 2]) -> Option<Box<[u8]>> {
        let lane = self.due_lane(passed)?;
        let (_, key) = self.lanes[lane].pop_first()?;
        self.bytes[lane] -= key.len() + OVERHEAD_BYTES;
        Some(key)
    }
}
