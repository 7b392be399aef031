//! The keys that take most memory.
//!
//! A slow walk through the index finds them however they came here. Those that long or sampled requests
//! write are measured within a second.

use crate::host::{Access, Host};
use scatterback_keyspace::collection::memory_bytes;
use scatterback_log::{Entry, Kind};
use scatterback_protocol::culprits::{Culprit, Name, RANKS};
use scatterback_protocol::{Clock, Slot, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// More are kept than are reported, to take the places of those that are deleted.
const KEPT_MAX: usize = 4 * RANKS;
const SUSPECTS_MAX: usize = 128;
const ENTRIES_PER_SECOND: u32 = 16_000;
/// With more requests a second than this, the walk goes at a quarter of that pace.
const BUSY_RATE: u64 = 5000;
const STEP_ENTRIES_MIN: u32 = 128;
const STEP_ENTRIES_MAX: u32 = 2048;
/// After each walk it rests for as long as so many entries would take.
const REST_ENTRIES: u32 = 5 * ENTRIES_PER_SECOND;

#[derive(Default)]
pub struct Largest {
    /// With their sizes, the largest first.
    kept: Vec<(u64, Box<[u8]>)>,
    suspects: BTreeSet<Box<[u8]>>,
    /// The slot where the walk stands, and the place in that.
    cursor: (u16, u32),
    walked_until: Time,
}

impl Largest {
    /// The key has been written. Half of the room is for long requests alone.
    pub fn suspect(&mut self, key: &[u8], was_long: bool) {
        if self.suspects.len() < SUSPECTS_MAX / if was_long { 1 } else { 2 }
            && !self.suspects.contains(key)
        {
            self.suspects.insert(key.into());
        }
    }

    #[inline]
    pub fn poll(&mut self, clock: Clock, requests_per_second: u64, host: &mut dyn Host) {
        let per_entry = time_for(if requests_per_second > BUSY_RATE {
            4
        } else {
            1
        });
        if clock.now >= self.walked_until + per_entry * STEP_ENTRIES_MIN {
            self.walk(clock, per_entry, host);
        }
    }

    #[cold]
    fn walk(&mut self, clock: Clock, per_entry: Duration, host: &mut dyn Host) {
        let waited = clock.now - std::mem::replace(&mut self.walked_until, clock.now);
        let mut left = (waited.div_duration_f32(per_entry) as u32).min(STEP_ENTRIES_MAX) as usize;
        while left > 0 {
            let Ok(slot) = Slot::try_from(self.cursor.0) else {
                (self.cursor, self.walked_until) = ((0, 0), clock.now + time_for(REST_ENTRIES));
                return;
            };
            let next = host.log().skim(slot, self.cursor.1, left, |entry| {
                left = left.saturating_sub(1);
                entry.into_iter().for_each(|it| self.offer(it, clock));
            });
            self.cursor = next.map_or((self.cursor.0 + 1, 0), |it| (self.cursor.0, it));
        }
    }

    /// Returns the largest, as they are now.
    pub fn measure_again(&mut self, clock: Clock, host: &mut dyn Host) -> Vec<Culprit> {
        let kept = self.kept.drain(..).map(|it| it.1);
        let keys = kept.chain(std::mem::take(&mut self.suspects));
        let mut keys = Vec::from_iter(keys.map(|key| (Slot::of(&key), key)));
        keys.retain(|it| !matches!(host.access(it.0), Access::Moved(_)));
        let visit = |position: usize, entry: Entry| match entry.kind {
            _ if *entry.key != *keys[position].1 => {}
            Kind::Intent => self.suspect(entry.key, true),
            _ => self.offer(entry, clock),
        };
        host.log().peek(keys.iter().map(|it| (it.0, &*it.1)), visit);
        let first = self.kept.iter().take(RANKS);
        first
            .map(|it| Culprit::new(Name::new(&it.1), it.0))
            .collect()
    }

    fn offer(&mut self, entry: Entry, clock: Clock) {
        if !entry.kind.is_key() || entry.expires_at_ms.is_some_and(|it| it <= clock.wall_ms) {
            return;
        }
        let bytes = memory_bytes(entry.key, entry.kind, entry.value);
        let rank = self.kept.partition_point(|it| it.0 >= bytes);
        if rank < KEPT_MAX && self.kept.iter().all(|it| *it.1 != *entry.key) {
            self.kept.insert(rank, (bytes, entry.key.into()));
            self.kept.truncate(KEPT_MAX);
        }
    }
}

fn time_for(entries: u32) -> Duration {
    Duration::from_secs(1) / ENTRIES_PER_SECOND * entries
}
