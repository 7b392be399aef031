//! A set of slots, one bit each.

use crate::slot::SLOT_COUNT;
use crate::{Slot, SlotRange};

#[derive(PartialEq, Eq)]
pub struct SlotSet(Box<[u64; SLOT_COUNT / 64]>);

impl Default for SlotSet {
    fn default() -> SlotSet {
        SlotSet(Box::new([0; SLOT_COUNT / 64]))
    }
}

impl SlotSet {
    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.0[slot.index() / 64] & 1 << (slot.index() % 64) != 0
    }

    /// It writes nothing if they are the same, so other cores keep their copies.
    pub fn follow(&mut self, other: &SlotSet) {
        if self != other {
            *self.0 = *other.0;
        }
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The slots that are here and not in `other`.
    pub fn without(&self, other: &SlotSet) -> impl Iterator<Item = Slot> {
        let words = self
            .0
            .iter()
            .zip(other.0.iter())
            .map(|(mine, theirs)| mine & !theirs)
            .enumerate();
        let slots_in = |(index, word): (usize, u64)| {
            (0..64)
                .filter(move |bit| word >> bit & 1 == 1)
                .map(move |bit| Slot::at(index * 64 + bit))
        };
        words.filter(|(_, word)| *word != 0).flat_map(slots_in)
    }
}

impl Extend<SlotRange> for SlotSet {
    fn extend<I: IntoIterator<Item = SlotRange>>(&mut self, ranges: I) {
        for SlotRange { first, last } in ranges {
            for word in first.index() / 64..=last.index() / 64 {
                let (low, high) = (
                    first.index().saturating_sub(word * 64),
                    (last.index() - word * 64).min(63),
                );
                self.0[word] |= (!0 << low) & (!0 >> (63 - high));
            }
        }
    }
}
