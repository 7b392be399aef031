//! Finds out which tombstones are still needed.
//!
//! A tombstone is needed while the log on disk holds an older value of its key. When a value is
//! overwritten or deleted, its buffer keeps a fingerprint of its key until that buffer is off the
//! disk. A sweep first gathers all those fingerprints into a Bloom filter. The filter errs only by
//! keeping a tombstone, and is salted so that the next one errs elsewhere.

use crate::store::{BufferId, Buffers};
use crate::turn::Turn;
use scatterback_protocol::Seq;
use std::ops::Range;

/// This gives about 5% false positives.
const KEYS_PER_WORD: usize = 8;
const KEYS_PER_STEP: usize = 1024;
const WORDS_PER_STEP: usize = 1024;

pub(super) struct DeadKeyFilter {
    /// The log's last number when the filter was begun.
    last_seq: Seq,
    filter: Vec<u64>,
    words: usize,
    salt: u64,
    unvisited: Range<BufferId>,
    /// How many keys of the first unvisited buffer are in the filter.
    counted: usize,
    is_complete: bool,
}

impl DeadKeyFilter {
    pub fn new(buffers: &Buffers, last_seq: Seq, salt: u64) -> DeadKeyFilter {
        let words = buffers.dead_key_bytes() / size_of::<u32>() / KEYS_PER_WORD + 1;
        DeadKeyFilter {
            last_seq,
            filter: Vec::with_capacity(words),
            words,
            salt,
            unvisited: buffers.ids(),
            counted: 0,
            is_complete: false,
        }
    }

    /// Adds keys until the filter is complete or the turn is over.
    pub fn advance(&mut self, buffers: &Buffers, turn: &mut Turn) {
        while let Some(handle) = buffers.first_of(self.unvisited.clone()) {
            if turn.is_over() {
                return;
            }
            if self.filter.len() < self.words {
                let length = self.words.min(self.filter.len() + WORDS_PER_STEP);
                self.filter.resize(length, 0);
                turn.copy_to_new(WORDS_PER_STEP * size_of::<u64>());
                continue;
            }
            let (id, keys) = (buffers[handle].id(), buffers[handle].dead_keys());
            if id != self.unvisited.start {
                (self.unvisited.start, self.counted) = (id, 0);
            }
            // A loose buffer may have forgotten its keys. Any that it has now died after this visit began.
            self.counted = self.counted.min(keys.len());
            let end = keys.len().min(self.counted + KEYS_PER_STEP);
            for &fingerprint in &keys[self.counted..end] {
                let (word, bits) = self.place(fingerprint);
                self.filter[word] |= bits;
            }
            turn.spend(100 + 5 * (end - self.counted));
            self.counted = end;
            if end == keys.len() {
                (self.unvisited.start.0, self.counted) = (id.0 + 1, 0);
            }
        }
        self.is_complete = true;
    }

    /// Whether the filter can speak for a tombstone with this number. A later one may hide a value
    /// that died after its buffer was visited.
    pub fn covers(&self, seq: Seq) -> bool {
        seq <= self.last_seq
    }

    /// Whether the disk may hold a dead value whose key has this fingerprint.
    pub fn may_hold(&self, fingerprint: u32) -> bool {
        assert!(
            self.is_complete,
            "half a filter would let deleted keys return"
        );
        let (word, bits) = self.place(fingerprint);
        let word = self.filter.get(word);
        word.is_some_and(|word| word & bits == bits)
    }

    fn place(&self, fingerprint: u32) -> (usize, u64) {
        let factor = self.salt.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
        let mixed = u64::from(fingerprint).wrapping_mul(factor);
        let word = ((mixed >> 32) * self.words as u64) >> 32;
        let bits = 1 << (mixed >> 26 & 63) | 1 << (mixed >> 20 & 63);
        (word as usize, bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, SLOT};

    #[test]
    fn the_filter_holds_every_dead_key_and_few_others() {
        let mut it = Fixture::new();
        for key in (0..2000u32).chain(0..1000) {
            it.set(&key.to_le_bytes(), b"value");
        }
        let mut filter = DeadKeyFilter::new(it.store.buffers(), it.tail.last_seq(), 1);
        while !filter.is_complete {
            filter.advance(it.store.buffers(), &mut Turn::shortest());
        }
        let hash = |key: &u32| it.store.index().hash(SLOT, &key.to_le_bytes());
        let is_held = |key: &u32| filter.may_hold(hash(key).fingerprint());
        assert_eq!((0..1000).filter(is_held).count(), 1000);
        assert!((1000..2000).filter(is_held).count() < 100);
    }
}
