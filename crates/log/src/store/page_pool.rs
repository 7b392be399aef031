//! Memory that another thread makes ready for the next buffers, a segment at a time.
//!
//! The log never waits for it: a buffer for which there is none takes its own pages as it fills. So
//! two threads share that work if the other is slow, and what the log holds is the same either way.
//!
//! While buffers are opened quickly, those that the cleaner empties *linger*: they keep their pages, and
//! then come here. That spares the system taking each page back, clearing it and giving it out again.

use super::region::{MAPPED_BYTES_MIN, Region};
use scatterback_protocol::pages::{HUGE_PAGE_BYTES, PageOrder, Pages};
use std::ops::Range;

/// This is enough to ride out a burst of chunks.
const REPLAY_POOL_BYTES: u64 = 32 << 20;
/// A log of so many segments always has one more ready, in huge pages. A smaller one would waste
/// too much.
const LARGE_LOG_SEGMENTS: usize = 16;
const LARGE_LOG_BYTES_MIN: usize = 128 << 20;
/// A merge empties several buffers together.
const REUSED_SEGMENTS_MAX: usize = 8;
/// Memory is reused while two buffers have been opened within this time.
const BUSY_MS: u64 = 1000;

pub struct PagePool {
    segment_bytes: usize,
    ready: Vec<Pages>,
    /// How many orders have not been delivered yet.
    ordered: usize,
    lingering: usize,
    /// How many may linger and be ready together.
    reused_max: usize,
    /// When the last two buffers were opened.
    taken_at_ms: [Option<u64>; 2],
    pub now_ms: u64,
}

impl PagePool {
    pub fn new(segment_bytes: usize) -> PagePool {
        PagePool {
            segment_bytes,
            ready: Vec::new(),
            ordered: 0,
            lingering: 0,
            reused_max: 0,
            taken_at_ms: [None; 2],
            now_ms: 0,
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
        let is_busy = self.taken_at_ms[0].is_some_and(|it| it.abs_diff(self.now_ms) < BUSY_MS);
        self.reused_max = (usize::from(is_busy) * REUSED_SEGMENTS_MAX).min(free / 3);
        let kept_max = match replay_bytes {
            0 => wanted.max(self.reused_max),
            _ => free / 2,
        };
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
        self.taken_at_ms = [self.taken_at_ms[1], Some(self.now_ms)];
        self.ready.pop_if(|pages| pages.0.len() == bytes)
    }

    /// Gives back what lies in `held` but not in `keep`, or keeps it for reuse if the region `is_emptying`.
    pub(super) fn release(
        &mut self,
        region: &mut Region,
        [mut held, keep]: [Range<usize>; 2],
        is_emptying: bool,
    ) {
        if let Region::Mapped { map, lingers, .. } = region {
            let has_lingered = std::mem::take(lingers);
            self.lingering -= usize::from(has_lingered);
            let is_whole = has_lingered || held.start == 0 && held.end > self.segment_bytes / 2;
            let has_room = self.lingering + self.ready.len() + self.ordered < self.reused_max;
            if is_emptying && is_whole && has_room && map.len() == self.segment_bytes {
                *lingers = !keep.is_empty();
                self.lingering += usize::from(*lingers);
                return self
                    .ready
                    .extend(keep.is_empty().then(|| region.take_pages()).flatten());
            }
            if has_lingered {
                held = 0..map.len();
            }
        }
        region.shrink(held, keep);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn an_emptied_buffer_is_reused_only_by_a_busy_log_with_free_memory() {
        for (idle_ms, free, is_reused) in [(0, 64, true), (BUSY_MS, 64, false), (0, 2, false)] {
            let (mut pool, mut region) = (PagePool::new(MIB), Region::new(MIB));
            assert!(pool.take(MIB).is_none() && pool.take(MIB).is_none());
            pool.order(0, 64 * MIB, 0).count();
            region.fresh(0..MIB).fill(7);
            pool.release(&mut region, [0..MIB, MIB / 4..MIB], true);
            assert_eq!(region[0], 7);
            pool.now_ms += idle_ms;
            pool.order(0, free * MIB, 0).count();
            pool.release(&mut region, [MIB / 4..MIB, MIB / 2..MIB], true);
            assert_eq!([region[0], region[MIB / 2]], [7 * u8::from(is_reused), 7]);
            pool.release(&mut region, [MIB / 2..MIB, MIB..MIB], true);
            assert_eq!((pool.ready.len(), pool.lingering), (is_reused.into(), 0));
            pool.now_ms += BUSY_MS;
            pool.order(0, free * MIB, 0).count();
            assert!(pool.ready.is_empty() && region.is_empty());
        }
    }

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
