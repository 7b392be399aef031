//! Counts the tombstones that have left the memory but not the disk.
//!
//! A replay brings them back, and must keep them until it ends. The slots' sizes do not include
//! them, and one slot cannot be divided among new owners, so the cleaner bounds them for each slot
//! (rule: garbage-is-bounded). Slots share a count with every 64th, which keeps the counts small
//! and can only make the cleaner start sooner. It also bounds their sum, since the room that is kept
//! for failures does not include them either.

use scatterback_protocol::Slot;

const GROUPS: usize = 64;

/// The slots that share a count.
#[derive(Clone, Copy, Debug)]
pub struct SlotGroup(usize);

impl SlotGroup {
    /// Its count is the sum of the others.
    pub const ALL: SlotGroup = SlotGroup(GROUPS);
}

/// The memory that a replay would need for them, by [`SlotGroup`]. It is empty until there is one.
#[derive(Default)]
pub struct DeadTombstones(pub(super) Vec<usize>);

impl DeadTombstones {
    pub fn bytes(&self, group: SlotGroup) -> usize {
        self.0.get(group.0).copied().unwrap_or(0)
    }

    /// The group that has the most, unless there have never been any.
    pub fn largest(&self) -> Option<(SlotGroup, usize)> {
        let groups = (0..GROUPS).map(SlotGroup).zip(self.0.iter().copied());
        groups.max_by_key(|&(_, bytes)| bytes)
    }

    pub(super) fn add(&mut self, slot: Slot, bytes: usize) {
        self.0.resize(GROUPS + 1, 0);
        self.0[SlotGroup::ALL.0] += bytes;
        self.0[slot.index() % GROUPS] += bytes;
    }

    pub(super) fn add_all(&mut self, part: &DeadTombstones) {
        self.0.resize(self.0.len().max(part.0.len()), 0);
        (self.0.iter_mut().zip(&part.0)).for_each(|(total, bytes)| *total += bytes);
    }

    /// Takes away all that `part` has counted, which is left empty.
    pub(super) fn take_away(&mut self, part: &mut DeadTombstones) {
        for (total, bytes) in self.0.iter_mut().zip(std::mem::take(&mut part.0)) {
            *total -= bytes;
        }
    }
}
