//! Memory that another thread makes ready for the next buffers, a segment at a time.
//!
//! The log never waits for it: a buffer for which there is none takes its own pages as it fills. So
//! two threads share that work if the other is slow, and what the log holds is the same either way.

use super::region::MAPPED_BYTES_MIN;
use scatterback_protocol::pages::{HUGE_PAGE_BYTES, PageOrder, Pages};

/// This is enough to ride out a burst of chunks.
const REPLAY_POOL_BYTES: u64 = 32 << 20;
/// A log of so many segments always has one more ready, in huge pages. A smaller one would waste
/// too much.
const LARGE_LOG_SEGMENTS: usize = 16;
const LARGE_LOG_BYTES_MIN: usize = 128 << 20;

pub struct PagePool {
    segment_bytes: usize,
    ready: Vec<Pages>,
    /// How many orders have not been delivered yet.
    ordered: usize,
}

impl PagePool {
    pub fn new(segment_bytes: usize) -> PagePool {
        PagePool {
            segment_bytes,
            ready: Vec::new(),
            ordered: 0,
        }
    }

    /// Returns the orders to place now, for a log that holds `held_bytes`, has `free_bytes` left,
    /// and is still to grow by `replay_bytes`.
    pub fn order(
        &mut self,
        held_bytes: usize,
        free_bytes: usize,
        replay_bytes: u64,
    ) -> std::iter::RepeatN<PageOrder> {
        let segment = self.segment_bytes;
        let large = (LARGE_LOG_SEGMENTS * segment).max(LARGE_LOG_BYTES_MIN);
        let is_large = segment >= HUGE_PAGE_BYTES && held_bytes >= large;
        let for_replay = if segment < MAPPED_BYTES_MIN {
            0
        } else {
            replay_bytes.min(REPLAY_POOL_BYTES) as usize / segment
        };
        // The pool does not count as used, so it must stay well within what is free.
        let free = free_bytes / segment;
        let wanted = for_replay.max(is_large.into()).min(free / 3);
        let kept_max = if replay_bytes > 0 { free / 2 } else { wanted };
        // Only one segment goes back in a turn, since that takes a while.
        if self.ready.len() > kept_max {
            self.ready.pop();
        }
        let more = wanted.saturating_sub(self.ready.len() + self.ordered);
        self.ordered += more;
        let order = PageOrder {
            bytes: segment,
            is_huge: replay_bytes == 0,
        };
        std::iter::repeat_n(order, more)
    }

    pub fn deliver(&mut self, pages: Pages) {
        // They may have been ordered in the node's last incarnation.
        self.ordered = self.ordered.saturating_sub(1);
        self.ready.push(pages);
    }

    pub(super) fn take(&mut self, bytes: usize) -> Option<Pages> {
        self.ready.pop_if(|pages| pages.0.len() == bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn orders_follow_the_need_and_stay_within_a_third_of_the_free_memory() {
        for (held, free, replay, expected) in [
            (0, 1024, 0, 0),
            (128, 1024, 0, 1),
            (128, 16, 0, 0),
            (0, 1024, 16, 2),
            (0, 1024, 500, 4),
            (0, 48, 500, 2),
        ] {
            let mut pool = PagePool::new(8 * MIB);
            let mut order = || pool.order(held * MIB, free * MIB, replay << 20).count();
            assert_eq!([order(), order()], [expected, 0], "{held} {free} {replay}");
        }
    }
}
