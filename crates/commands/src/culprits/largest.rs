//! The keys that take most memory.
//!
//! A slow walk through the index finds them however they came here. Those that long or sampled requests
//! write are measured within a second.

use scatterback_keyspace::collection::memory_bytes;
use scatterback_log::{Encoded, Kind, Log};
use scatterback_protocol::culprits::{Culprit, RANKS};
use scatterback_protocol::{Slot, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// No smaller key is worth naming.
const BYTES_MIN: u64 = 4 << 10;
/// More are kept than are reported, to take the places of those that are deleted.
const KEPT_MAX: usize = 4 * RANKS;
const SUSPECTS_MAX: usize = 128;
const PER_ENTRY: Duration = Duration::from_micros(64);
/// With more requests a second than this, the walk goes at a quarter of that pace.
const BUSY_RATE: u64 = 5000;
const STEP_ENTRIES_MIN: u32 = 128;
const STEP_ENTRIES_MAX: u32 = 2048;
/// After each walk.
const REST: Duration = Duration::from_secs(5);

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
        let room = SUSPECTS_MAX / if was_long { 1 } else { 2 };
        if self.suspects.len() < room && !self.suspects.contains(key) {
            self.suspects.insert(key.into());
        }
    }

    /// Takes a step if one is due, and returns when the next is.
    pub fn walk(&mut self, now: Time, requests_per_second: u64, log: &Log) -> Time {
        let per_entry = PER_ENTRY
            * if requests_per_second > BUSY_RATE {
                4
            } else {
                1
            };
        if now >= self.walked_until + per_entry * STEP_ENTRIES_MIN {
            let waited = now - std::mem::replace(&mut self.walked_until, now);
            self.step(
                (waited.div_duration_f32(per_entry) as u32).min(STEP_ENTRIES_MAX) as usize,
                log,
            );
        }
        self.walked_until + per_entry * STEP_ENTRIES_MIN
    }

    fn step(&mut self, mut left: usize, log: &Log) {
        while left > 0 {
            let Ok(slot) = Slot::try_from(self.cursor.0) else {
                (self.cursor, self.walked_until) = ((0, 0), self.walked_until + REST);
                return;
            };
            let next = log.assignment(slot).and_then(|_| {
                left -= 1;
                log.skim(slot, self.cursor.1, left.max(1), |entry| {
                    left = left.saturating_sub(1);
                    entry.into_iter().for_each(|it| self.offer(it));
                })
            });
            self.cursor = next.map_or((self.cursor.0 + 1, 0), |it| (self.cursor.0, it));
        }
    }

    /// Returns the largest, as they are now.
    pub fn measure_again(&mut self, log: &Log) -> Vec<Culprit> {
        let kept = self.kept.drain(..).map(|it| it.1);
        let keys = kept.chain(std::mem::take(&mut self.suspects));
        let keys = Vec::from_iter(keys.map(|key| (Slot::of(&key), key)));
        let visit = |position: usize, entry: Encoded| match entry.kind() {
            _ if *entry.key() != *keys[position].1 => {}
            Kind::Intent => self.suspect(entry.key(), true),
            _ => self.offer(entry),
        };
        log.peek(keys.iter().map(|it| (it.0, &*it.1)), visit);
        let first = self.kept.iter().take(RANKS);
        first.map(|it| Culprit::new(&it.1, it.0)).collect()
    }

    fn offer(&mut self, entry: Encoded) {
        let (key, kind, value) = (entry.key(), entry.kind(), entry.value());
        if !kind.is_key() || kind != Kind::Root && ((key.len() + value.len()) as u64) < BYTES_MIN {
            return;
        }
        let bytes = memory_bytes(key, kind, value);
        let rank = self.kept.partition_point(|it| it.0 >= bytes);
        if bytes >= BYTES_MIN && rank < KEPT_MAX && self.kept.iter().all(|it| *it.1 != *key) {
            self.kept.insert(rank, (bytes, key.into()));
            self.kept.truncate(KEPT_MAX);
        }
    }
}
