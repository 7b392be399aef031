//! Holds a flood of writes to the pace at which the backups copy the cleaner's work (rule: garbage-is-bounded).
//!
//! A backup serves heads first, so a flood starves the very copies that would shorten the log. The bound never
//! jumps down: a log that is over its target, after deletions or a recovery, may add half of what each merge frees.
//! See `journal/cleaning.md`.

/// Merging starts when the garbage on disk is this share of the live entries. It is as much as keeps a large log within
/// 1.3 times those, since fuller segments cost far more to clean. See `journal/bytes-written.md`.
pub(crate) const DISK_GARBAGE_PERCENT: usize = 27;
/// Writes wait when the merges are behind by this share of the live entries, and by so many segments.
const LAG_PERCENT: usize = 2;
const LAG_SEGMENTS: usize = 8;
/// A small log needs this much for its merges to overlap.
const GARBAGE_SEGMENTS: usize = 16;
/// However slow the copies are, writes may add a segment in this time.
const TRICKLE_MS: u64 = 2000;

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
        let lag = (live / 100 * LAG_PERCENT).max(LAG_SEGMENTS * self.segment_bytes);
        let garbage =
            (live / 100 * DISK_GARBAGE_PERCENT + lag).max(GARBAGE_SEGMENTS * self.segment_bytes);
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
