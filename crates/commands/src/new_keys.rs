//! The names of the keys that are written while a `KEYS` takes several turns. Its walk may have
//! passed their places already.

use scatterback_log::{Write, hidden_tag};
use scatterback_protocol::{Slot, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Names are noted for so long after a step.
const STEP_PAUSE_MAX: Duration = Duration::from_secs(5);
const BYTES_MAX: usize = 4 << 20;
const OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct NewKeys {
    until: Option<Time>,
    /// With whether the key then existed.
    names: VecDeque<(Box<[u8]>, bool)>,
    /// The position of the first of those.
    first: u64,
    bytes: usize,
}

impl NewKeys {
    /// Has names noted from now on, and returns the position of the next.
    pub fn follow(&mut self, now: Time) -> u64 {
        self.until = Some(now + STEP_PAUSE_MAX);
        self.first + self.names.len() as u64
    }

    /// None if some have been dropped.
    pub fn since(&self, position: u64) -> Option<impl Iterator<Item = (&[u8], bool)>> {
        let skipped = position.checked_sub(self.first)? as usize;
        Some(self.names.range(skipped..).map(|it| (&*it.0, it.1)))
    }

    #[inline]
    pub fn note(&mut self, slot: Slot, writes: &[Write], now: Time) {
        match self.until {
            None => {}
            Some(until) if now < until => self.add(slot, writes),
            Some(_) => self.lose_track(),
        }
    }

    /// Keys have been written without being noted.
    pub fn lose_track(&mut self) {
        *self = NewKeys {
            first: self.first + self.names.len() as u64 + 1,
            ..NewKeys::default()
        }
    }

    fn add(&mut self, slot: Slot, writes: &[Write]) {
        for write in writes
            .iter()
            .filter(|it| !it.key.starts_with(&hidden_tag(slot)))
        {
            self.bytes += write.key.len() + OVERHEAD_BYTES;
            self.names
                .push_back((write.key.into(), write.kind.is_key()));
        }
        while self.bytes > BYTES_MAX
            && let Some((name, _)) = self.names.pop_front()
        {
            self.bytes -= name.len() + OVERHEAD_BYTES;
            self.first += 1;
        }
    }
}
