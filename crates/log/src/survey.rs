//! Finds out which tombstones are still needed.
//!
//! A tombstone is needed while the log on disk holds an older value of its key. Each value that
//! dies leaves a *grave*, a fingerprint of its key, with its buffer until that buffer is off the
//! disk. A survey gathers all graves into a Bloom filter. It errs only by keeping a tombstone, and
//! is salted so that the next survey errs elsewhere.

use crate::buffer::{BufferId, Buffers};
use crate::turn::Turn;
use scatterback_protocol::Seq;
use std::ops::Range;

/// Gives about 5% false positives.
const GRAVES_PER_WORD: usize = 8;
const GRAVES_PER_STEP: usize = 1024;
const WORDS_PER_STEP: usize = 1024;

pub(crate) struct Survey {
    /// Later tombstones may have dug graves that were not counted.
    pub last_seq: Seq,
    filter: Vec<u64>,
    words: usize,
    salt: u64,
    unvisited: Range<BufferId>,
    /// How many graves of the first unvisited buffer are in the filter.
    counted: usize,
}

impl Survey {
    pub fn new(buffers: &Buffers, last_seq: Seq, salt: u64) -> Survey {
        let words = buffers.grave_bytes / size_of::<u32>() / GRAVES_PER_WORD + 1;
        let unvisited = BufferId(0)..buffers.next_id();
        Survey {
            last_seq,
            filter: Vec::with_capacity(words),
            words,
            salt,
            unvisited,
            counted: 0,
        }
    }

    /// Goes on counting, and returns whether the survey is complete.
    pub fn advance(&mut self, buffers: &Buffers, turn: &mut Turn) -> bool {
        while let Some(handle) = buffers.first_of(self.unvisited.clone()) {
            if turn.is_over() {
                return false;
            }
            if self.filter.len() < self.words {
                self.filter
                    .resize(self.words.min(self.filter.len() + WORDS_PER_STEP), 0);
                turn.copy_to_new(WORDS_PER_STEP * size_of::<u64>());
                continue;
            }
            let buffer = &buffers[handle];
            if buffer.id != self.unvisited.start {
                (self.unvisited.start, self.counted) = (buffer.id, 0);
            }
            let end = buffer.graves.len().min(self.counted + GRAVES_PER_STEP);
            for &grave in &buffer.graves[self.counted..end] {
                let (word, bits) = self.place(grave);
                self.filter[word] |= bits;
            }
            turn.spend(100 + 5 * (end - self.counted));
            self.counted = end;
            if end == buffer.graves.len() {
                (self.unvisited.start.0, self.counted) = (buffer.id.0 + 1, 0);
            }
        }
        true
    }

    /// Whether the disk may hold a dead value with this fingerprint.
    pub fn may_hold(&self, grave: u32) -> bool {
        let (word, bits) = self.place(grave);
        self.filter
            .get(word)
            .is_some_and(|word| word & bits == bits)
    }

    fn place(&self, grave: u32) -> (usize, u64) {
        let mixed =
            u64::from(grave).wrapping_mul(self.salt.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1);
        let word = ((mixed >> 32) * self.words as u64) >> 32;
        (
            word as usize,
            1 << (mixed >> 26 & 63) | 1 << (mixed >> 20 & 63),
        )
    }
}
