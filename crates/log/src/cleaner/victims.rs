//! Chooses the buffers to clean. Nothing here changes any state.

use crate::memory::Memory;
use crate::store::{Buffer, BufferId, Buffers, Handle, SlotGroup, Stage};
use crate::tail::Tail;
use scatterback_probes::Mutant;
use std::collections::BTreeSet;

/// One merge may produce so many buffers, and take so many. More victims at once sort the entries
/// by age more finely.
const SURVIVORS_MAX: usize = 4;
const VICTIMS_MAX: usize = 32;

/// The buffers that may be cleaned now.
pub(crate) struct Candidates<'a> {
    buffers: &'a Buffers,
    tail: &'a Tail,
    /// The buffer that the sweeper is walking through, whose entries must stay where they are.
    pinned: Option<Handle>,
    memory: Memory,
}

impl<'a> Candidates<'a> {
    pub fn new(
        buffers: &'a Buffers,
        tail: &'a Tail,
        pinned: Option<Handle>,
        memory: Memory,
    ) -> Candidates<'a> {
        Candidates {
            buffers,
            tail,
            pinned,
            memory,
        }
    }

    pub fn buffers(&self) -> &Buffers {
        self.buffers
    }

    /// The best buffer to compact. One with less than a quarter of the average share of garbage is
    /// not worth the work until a write waits.
    pub fn most_memory_garbage(&self, write_waits: bool) -> Option<Handle> {
        let share = match write_waits {
            true => 0.0,
            false => self.memory.slack_bytes() as f64 / self.memory.limits.memory_bytes as f64,
        };
        let score =
            |it: &Buffer| self.score(it.memory_garbage(), it.live_bytes(), it.compacted_at());
        let is_loose = |&(handle, it): &(Handle, &Buffer)| {
            it.is_loose()
                && it.stage() == Stage::Side
                && it.pins().bytes == 0
                && self.pinned != Some(handle)
                && !Mutant::ReplayedGarbageWaits.is_on()
        };
        self.iter()
            .chain(self.buffers.iter().filter(is_loose))
            .filter(|(_, it)| it.memory_garbage() as f64 > share / 4.0 * it.held().len() as f64)
            .map(|(handle, buffer)| (handle, score(buffer)))
            .max_by(|(_, one), (_, other)| one.total_cmp(other))
            .map(|(handle, _)| handle)
    }

    /// The best buffer of composites to compact while memory is not short. It must be mostly garbage.
    pub fn most_composite_garbage(&self) -> Option<Handle> {
        let is_worthwhile =
            |it: &Buffer| it.holds_composites() && it.memory_garbage() > it.live_bytes();
        let worthwhile = self.iter().filter(|(_, it)| is_worthwhile(it));
        Some(worthwhile.min_by_key(|(_, it)| it.live_bytes())?.0)
    }

    /// The best buffers to merge. Each needs a quarter of the `average_share` of garbage to be
    /// worth the work.
    pub fn most_disk_garbage(&self, average_share: f64) -> Vec<Handle> {
        self.best(|it| {
            let garbage = it.disk_garbage();
            let is_worthwhile = garbage as f64 > average_share / 4.0 * it.disk_bytes() as f64;
            is_worthwhile.then(|| self.score(garbage, it.merged_bytes(), it.written_at()))
        })
    }

    /// The best buffers to merge for the dead tombstones of these slots. Each needs a quarter of the
    /// `average_share` of those to be worth the work.
    pub fn most_dead_tombstones(
        &self,
        group: SlotGroup,
        average_share: f64,
    ) -> Option<Vec<Handle>> {
        let found = self.best(|it| {
            let bytes = it.dead_tombstones().bytes(group);
            let is_worthwhile = bytes as f64 > average_share / 4.0 * it.disk_bytes() as f64;
            is_worthwhile.then(|| self.score(bytes, it.merged_bytes(), it.written_at()))
        });
        (!found.is_empty()).then_some(found)
    }

    /// As many of these buffers as one merge takes, unless none of them may be cleaned yet.
    pub fn among(&self, ids: &BTreeSet<BufferId>) -> Option<Vec<Handle>> {
        if ids.is_empty() {
            return None;
        }
        let found = self.best(|buffer| ids.contains(&buffer.id()).then_some(1.0));
        (!found.is_empty()).then_some(found)
    }

    /// The smallest buffers, if there are too many buffers and merging these would make them fewer.
    pub fn too_many_small(&self) -> Option<Vec<Handle>> {
        if self.buffers.count() <= 3 * self.full_buffers() + 2 * VICTIMS_MAX {
            return None;
        }
        let smallest = self.best(|buffer| Some(-(buffer.merged_bytes() as f64)));
        (smallest.len() > SURVIVORS_MAX).then_some(smallest)
    }

    /// Keeps as many victims as the backups have room for, even if the unsaved writes are dropped, but at least one.
    pub fn keep_fitting(&self, victims: &mut Vec<Handle>, are_disks_full: bool) {
        let survivors = if are_disks_full { 1 } else { 2 * SURVIVORS_MAX };
        let (replaced, mut bytes) = (self.tail.replaced_bytes(self.buffers, victims), 0);
        let fitting = victims.iter().zip(replaced).take_while(|&(&it, replaced)| {
            bytes += self.buffers[it].merged_bytes() + replaced;
            bytes <= survivors * self.buffers.segment_bytes()
        });
        victims.truncate(fitting.count().max(1));
    }

    /// The candidates with the highest scores: as many as one merge takes, but at least one.
    fn best(&self, score: impl Fn(&Buffer) -> Option<f64>) -> Vec<Handle> {
        let mut scored: Vec<_> = self
            .iter()
            .filter(|(_, buffer)| !buffer.holds_composites())
            .filter_map(|(handle, buffer)| Some((score(buffer)?, buffer.id(), handle)))
            .collect();
        let order = |one: &(f64, BufferId, Handle), other: &(f64, BufferId, Handle)| {
            other.0.total_cmp(&one.0).then(one.1.cmp(&other.1))
        };
        if scored.len() > VICTIMS_MAX {
            scored.select_nth_unstable_by(VICTIMS_MAX, order);
            scored.truncate(VICTIMS_MAX);
        }
        scored.sort_unstable_by(order);
        let survivors = (self.full_buffers() / 16).clamp(1, SURVIVORS_MAX);
        let (mut victims, mut live_bytes) = (Vec::new(), 0);
        for (_, _, handle) in scored {
            live_bytes += self.buffers[handle].merged_bytes();
            if live_bytes > survivors * self.buffers.segment_bytes() && !victims.is_empty() {
                break;
            }
            victims.push(handle);
        }
        victims
    }

    /// A buffer with unsaved records is passed over, because the master may have to send those
    /// again (rule: fixed-backups).
    fn iter(&self) -> impl Iterator<Item = (Handle, &Buffer)> {
        self.buffers.iter().filter(|&(handle, buffer)| {
            buffer.stage() == Stage::Closed
                && self.tail.unsaved().is_saved(buffer.highest_seq())
                && self.pinned != Some(handle)
        })
    }

    /// How many buffers the live entries would fill.
    fn full_buffers(&self) -> usize {
        self.memory.store.entry_bytes / self.buffers.segment_bytes()
    }

    /// Weighs cost against benefit. Room that is freed where little has changed `since` stays free
    /// for longer, so it is worth more.
    fn score(&self, garbage: usize, copied: usize, since: u64) -> f64 {
        let age = self.buffers.clock() - since + self.buffers.segment_bytes() as u64;
        garbage as f64 / (copied + 1) as f64 * (age as f64).sqrt()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, string};

    fn candidates(it: &Fixture, pinned: Option<Handle>) -> Candidates<'_> {
        Candidates::new(it.store.buffers(), &it.tail, pinned, it.memory())
    }

    #[test]
    fn more_garbage_wins_and_of_equal_buffers_the_older() {
        let mut it = Fixture::new();
        let [clean, older, newer, dirty] = [b"abcd", b"eefg", b"hhij", b"kkkk"].map(|keys| {
            keys.iter().for_each(|&key| it.set(&[key], b"value"));
            it.close_head()
        });
        let all = candidates(&it, None);
        assert_eq!(all.most_disk_garbage(0.0), [dirty, older, newer]);
        assert_eq!(all.most_memory_garbage(false), Some(dirty));
        let lost = BTreeSet::from([it.store.buffers()[clean].id()]);
        assert_eq!(all.among(&lost), Some(vec![clean]));
    }

    #[test]
    fn a_buffer_that_is_open_unsaved_or_being_swept_is_not_cleaned() {
        let mut it = Fixture::new();
        it.set(b"key", b"old");
        it.set(b"key", b"new");
        assert_eq!(candidates(&it, None).most_memory_garbage(true), None);
        it.append(&[string(b"key", b"unsaved")]);
        let buffer = it.close_head();
        assert_eq!(candidates(&it, None).most_memory_garbage(true), None);
        it.save();
        assert_eq!(
            candidates(&it, Some(buffer)).most_memory_garbage(true),
            None
        );
        assert_eq!(
            candidates(&it, None).most_memory_garbage(true),
            Some(buffer)
        );
    }
}
