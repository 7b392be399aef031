//! Holds a flood of writes to the pace at which the backups copy the cleaner's work (rule: garbage-is-bounded).
//!
//! A backup serves heads first, so a flood starves the very copies that would shorten the log. The bound never
//! jumps down: a log that is over its target, after deletions or a recovery, may add half of what each merge frees.
//! See `journal/cleaning.md`.

/// The log stays within this share beyond its live entries.
const GARBAGE_PERCENT: usize = 30;
/// Writes wait a little earlier, since a record and some merges end after the bound is met.
const OVERSHOOT_SEGMENTS: usize = 4;
/// Merging starts earlier still, by the garbage of the merges that may be waiting for their copies.
const LAG_SEGMENTS: usize = 12;
/// A small log needs this much for its merges to overlap.
const GARBAGE_SEGMENTS: usize = 16;
/// However slow the copies are, writes may add a segment in this time.
const TRICKLE_MS: u64 = 2000;

fn garbage_max(live: usize, segment_bytes: usize) -> usize {
    let percent = live / 100;
    GARBAGE_PERCENT * percent - (OVERSHOOT_SEGMENTS * segment_bytes).clamp(percent, 2 * percent)
}

/// The garbage at which merging starts: from 20% of the live entries in a small log, to 27% in a large one. It is as much
/// as the bound allows, since fuller segments cost far more to clean. See `journal/bytes-written.md`.
#[inline]
pub(crate) fn garbage_allowed(live: usize, segment_bytes: usize) -> usize {
    let percent = live / 100;
    garbage_max(live, segment_bytes)
        - (LAG_SEGMENTS * segment_bytes).clamp(2 * percent, 8 * percent)
}

pub(crate) struct DiskBound {
    segment_bytes: usize,
    /// Writes wait while the log on disk is longer.
    bytes_max: usize,
    target_bytes: usize,
    /// Set while copies are bound to be slow for a time.
    pub is_lifted: bool,
    reviewed_ms: u64,
}

impl DiskBound {
    pub fn new(segment_bytes: usize) -> DiskBound {
        DiskBound {
            segment_bytes,
            bytes_max: GARBAGE_SEGMENTS * segment_bytes,
            target_bytes: 0,
            is_lifted: false,
            reviewed_ms: 0,
        }
    }

    #[inline]
    pub fn is_exceeded_by(&self, bytes: usize) -> bool {
        bytes > self.bytes_max
    }

    /// Whether writes may soon wait.
    pub fn is_near(&self, bytes: usize) -> bool {
        !self.is_lifted && bytes + 2 * self.segment_bytes > self.bytes_max
    }

    /// The log has `bytes` on disk. Waiting is of use only if it `awaits_copies`.
    #[inline]
    pub fn review(&mut self, (bytes, live): (usize, usize), awaits_copies: bool, now_ms: u64) {
        let garbage =
            garbage_max(live, self.segment_bytes).max(GARBAGE_SEGMENTS * self.segment_bytes);
        self.target_bytes = live + garbage;
        let elapsed = now_ms.saturating_sub(std::mem::replace(&mut self.reviewed_ms, now_ms));
        if self.is_lifted || !awaits_copies {
            self.bytes_max = bytes + 4 * self.segment_bytes;
        } else if self.is_exceeded_by(bytes) {
            let trickle = self.segment_bytes as u64 * elapsed.min(TRICKLE_MS) / TRICKLE_MS;
            self.bytes_max += trickle as usize;
        }
        self.bytes_max = self.bytes_max.max(self.target_bytes);
    }

    /// A revision has taken the log from one length to another. What a replay adds is no garbage.
    pub fn note_revision(&mut self, before: usize, after: usize) {
        let moved = self.bytes_max + after.saturating_sub(before);
        let tightened = moved.saturating_sub(before.saturating_sub(after) / 2);
        self.bytes_max = tightened.max(self.target_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bound_at(bytes: usize, live: usize) -> DiskBound {
        let mut bound = DiskBound::new(1000);
        bound.review((bytes, live), false, 0);
        bound
    }

    #[test]
    fn the_larger_a_log_the_later_its_merges_start() {
        let percents =
            [50, 150, 300, 600, 7500].map(|it| garbage_allowed(it * 1000, 1000) / (it * 10));
        assert_eq!(percents, [20, 20, 24, 27, 27]);
    }

    #[test]
    fn deletions_hold_up_no_write_and_merges_then_tighten_the_bound() {
        let mut bound = bound_at(1_200_000, 1_000_000);
        bound.review((1_200_000, 100_000), true, 0);
        assert_eq!(bound.bytes_max, 1_290_000);
        bound.note_revision(1_200_000, 1_000_000);
        assert_eq!(bound.bytes_max, 1_190_000);
    }

    #[test]
    fn copies_that_are_stuck_let_writes_trickle_and_a_recovery_lets_them_run() {
        let mut bound = bound_at(1_200_000, 1_000_000);
        bound.review((1_290_400, 1_000_000), true, 500);
        assert!(bound.is_exceeded_by(1_290_400));
        bound.review((1_290_400, 1_000_000), true, 1000);
        assert!(!bound.is_exceeded_by(1_290_400));
        bound.is_lifted = true;
        bound.review((1_500_000, 1_000_000), true, 1000);
        assert!(!bound.is_exceeded_by(1_501_000) && !bound.is_near(1_503_000));
    }
}
