//! Memory that the driver makes ready for the next buffers, a segment at a time.
//!
//! The log never waits for it: a buffer for which there is none takes its own pages as it fills. So
//! two threads share that work if the other is slow, and what the log holds is the same either way.

use crate::Log;
use crate::region::MAPPED_BYTES_MIN;
use scatterback_protocol::pages::{HUGE_PAGE_BYTES, PageOrder, Pages};

/// Enough to ride out a burst of chunks.
const REPLAY_PAGE_POOL_BYTES: u64 = 32 << 20;
/// A log of so many segments always has one more ready, in huge pages. A smaller one would waste
/// too much.
const LARGE_LOG_SEGMENTS: usize = 16;
const LARGE_LOG_BYTES_MIN: usize = 128 << 20;

impl Log {
    /// What to fill for [`Self::page_pool`], given how much the log is still to grow by replay.
    pub fn order_pages(&mut self, replay_bytes: u64) -> impl Iterator<Item = PageOrder> + use<> {
        let segment = self.config.segment_bytes;
        let large = (LARGE_LOG_SEGMENTS * segment).max(LARGE_LOG_BYTES_MIN);
        let is_large = segment >= HUGE_PAGE_BYTES && self.buffers.held_bytes >= large;
        let for_replay = if segment < MAPPED_BYTES_MIN {
            0
        } else {
            replay_bytes.min(REPLAY_PAGE_POOL_BYTES)
        };
        // The page pool does not count as used, so it must stay well within what is free.
        let free = self.ceiling_bytes().saturating_sub(self.used_bytes()) / segment;
        let wanted = (for_replay as usize / segment)
            .max(is_large.into())
            .min(free / 3);

        let page_pool = &mut self.buffers.page_pool;
        // One a turn, since giving it back takes a while.
        if page_pool.len() > if replay_bytes > 0 { free / 2 } else { wanted } {
            page_pool.pop();
        }
        let more = wanted.saturating_sub(page_pool.len() + self.pages_ordered);
        self.pages_ordered += more;
        std::iter::repeat_n(
            PageOrder {
                bytes: segment,
                is_huge: replay_bytes == 0,
            },
            more,
        )
    }

    pub fn page_pool(&mut self, pages: Pages) {
        // They may have been ordered in the node's last incarnation.
        self.pages_ordered = self.pages_ordered.saturating_sub(1);
        self.buffers.page_pool.push(pages);
    }
}
