//! Rations the sweeper's work. A sweep may find nothing, so it walks on credit, counted in entries.

use crate::turn::BATCH_ENTRIES;

/// Time earns about 1% of a core.
const PER_MS: usize = 200;
/// Each sign that sweeping pays earns this.
const PER_SIGN: usize = 24;
/// Time earns nothing for this long after a turn of replay, for which clients are waiting.
const REST_AFTER_REPLAY_MS: u64 = 200;
const ENTRIES_MAX: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Credit {
    entries: usize,
    earned_at_ms: u64,
    rest_ms: u64,
}

impl Credit {
    /// How long it takes to earn the reading of so many entries.
    pub fn ms_for(entries: u64) -> u64 {
        entries / PER_MS as u64
    }

    pub fn is_spent(&self) -> bool {
        self.entries == 0
    }

    pub fn spend(&mut self, entries: usize) {
        self.entries = self.entries.saturating_sub(entries);
    }

    /// A tombstone was written or dropped, or the log is nearly full.
    pub fn earn_for_sign(&mut self) {
        self.earn(PER_SIGN);
    }

    pub fn earn_for_turn(&mut self, wall_ms: u64, write_waits: bool) {
        let elapsed_ms = wall_ms.abs_diff(std::mem::replace(&mut self.earned_at_ms, wall_ms));
        let rested_ms = elapsed_ms.min(self.rest_ms);
        self.rest_ms -= rested_ms;
        let for_time = (elapsed_ms - rested_ms).min(1000) as usize * PER_MS;
        self.earn(for_time + usize::from(write_waits) * BATCH_ENTRIES * PER_SIGN);
    }

    pub fn give_way_to_replay(&mut self) {
        self.rest_ms = REST_AFTER_REPLAY_MS;
    }

    fn earn(&mut self, entries: usize) {
        self.entries = (self.entries + entries).min(ENTRIES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_earns_nothing_just_after_a_replay_but_a_waiting_write_does() {
        let mut credit = Credit::default();
        credit.give_way_to_replay();
        credit.earn_for_turn(REST_AFTER_REPLAY_MS - 1, false);
        assert!(credit.is_spent());
        credit.earn_for_turn(REST_AFTER_REPLAY_MS, true);
        assert!(!credit.is_spent());
        credit.spend(usize::MAX);
        credit.earn_for_turn(REST_AFTER_REPLAY_MS + 2, false);
        assert_eq!(credit.entries, 2 * PER_MS);
    }
}
