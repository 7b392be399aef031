//! Decides when to merge, and how hard (rule: garbage-is-bounded).

use super::Candidates;
use super::merge::{Merge, Progress};
use crate::disk_bound::garbage_allowed;
use crate::disk_log::DiskLog;
use crate::memory::{Backpressure, Memory};
use crate::store::{BufferId, Buffers, Handle, SlotGroup, Stage, Store};
use crate::tail::Tail;
use crate::turn::Turn;
use scatterback_probes::Mutant;
use std::collections::{BTreeSet, VecDeque};

/// More merges than this would only queue up behind each other on the backups' disks.
const MERGES_PENDING_MAX: usize = 4;
/// A replay may go over 2% beyond the capacity. Tombstones can count on one part in this many of the
/// capacity there, and the rest is for key directories and the index.
const SPARE_PARTS: usize = 64;

#[derive(Default)]
pub(crate) struct Merger {
    /// In order, which is also that of their work and their revisions. As a rule, all but the last are emptied.
    jobs: VecDeque<Merge>,
    /// Buffers that have lost all their replicas, and are to be merged for that reason alone.
    rewrites: BTreeSet<BufferId>,
    /// A tighter bound on the disk's garbage, while that keeps too many tombstones alive.
    garbage_max_for_tombstones: Option<usize>,
    /// A search for victims that finds none is not repeated in the same millisecond.
    found_none_at_ms: Option<u64>,
    /// Writes are refused for lack of disk space. Any garbage is then worth merging, but only a
    /// segment at a time, because a merge takes room before it frees any.
    are_disks_full: bool,
}

/// How far merging is behind in one turn.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    /// A write waits for memory, and compaction cannot help it.
    is_last_resort: bool,
    garbage: usize,
    /// It counts as garbage too, or all patched values would be folded in one burst.
    unfolded: usize,
    garbage_allowed: usize,
    /// What the disk may hold of one slot's dead tombstones. A slot can have two dead logs as its
    /// sources, so this is half of what a replay may borrow for them.
    dead_tombstones_allowed: usize,
    /// The same for all slots together. A survivor may inherit all of those from two dead logs.
    /// Besides the loan, it has some of the cleaner's room, and about as much room to grow as this log.
    all_dead_tombstones_allowed: usize,
}

impl Backlog {
    /// Leaves out the garbage in replayed buffers that are not on disk yet. They may never be, if their slots go home,
    /// and other buffers would have been merged for nothing.
    #[inline]
    pub fn without(mut self, replayed_garbage: impl FnOnce() -> usize) -> Backlog {
        if self.excess() > 0 && !self.is_last_resort {
            self.garbage = self.garbage.saturating_sub(replayed_garbage());
        }
        self
    }

    /// If there are no victims, buffers that are still open should be closed once they hold more
    /// garbage than this.
    pub fn open_garbage_max(self) -> Option<usize> {
        match self.is_last_resort {
            true => Some(0),
            false => (self.excess() > 0).then_some(self.garbage_allowed / 2),
        }
    }

    /// The groups of slots whose dead tombstones may be too many, with their bytes and their bounds.
    fn dead_tombstones(self, buffers: &Buffers) -> impl Iterator<Item = (SlotGroup, usize, usize)> {
        let counts = buffers.dead_tombstones();
        let largest = counts.largest();
        let largest = largest.map(|(group, bytes)| (group, bytes, self.dead_tombstones_allowed));
        let all = (
            SlotGroup::ALL,
            counts.bytes(SlotGroup::ALL),
            self.all_dead_tombstones_allowed,
        );
        largest.into_iter().chain([all])
    }

    fn excess(self) -> usize {
        match self.is_last_resort {
            true => usize::MAX,
            false => (self.garbage + self.unfolded).saturating_sub(self.garbage_allowed),
        }
    }
}

impl Merger {
    pub fn request_rewrite(&mut self, buffer: BufferId) {
        self.rewrites.insert(buffer);
    }

    pub fn set_disks_full(&mut self, are_full: bool) {
        self.are_disks_full = are_full;
    }

    /// A tombstone stays while a dead value of its key is on disk, and such tombstones now take
    /// `needed_bytes`. Scales the garbage that the disk may have so that they would take a quarter
    /// of the room.
    pub fn allow_for_tombstones(&mut self, needed_bytes: usize, memory: &Memory, disk: &DiskLog) {
        let scaled = (disk.garbage_bytes(memory) as u128 * (memory.room_bytes() / 4) as u128)
            .checked_div(needed_bytes as u128);
        self.garbage_max_for_tombstones = scaled.and_then(|bytes| bytes.try_into().ok());
    }

    /// The disk may have the least garbage of what three things allow: the time that a recovery
    /// takes, the memory for the fingerprints of dead keys, and the memory for tombstones.
    #[inline]
    pub fn backlog(
        &self,
        memory: &Memory,
        disk_log: &DiskLog,
        room_to_grow: usize,
        is_last_resort: bool,
    ) -> Backlog {
        let garbage = disk_log.garbage_bytes(memory);
        let share = garbage_allowed(memory.store.entry_bytes, memory.limits.segment_bytes);
        let mut allowed = share.max(2 * memory.limits.segment_bytes);
        if Mutant::NoDiskCleaning.is_on() {
            allowed = usize::MAX;
        }
        if memory.store.dead_key_bytes > memory.slack_bytes() / 3 && disk_log.merges_pending() == 0
        {
            allowed = allowed.min(garbage - garbage / 8);
        }
        let dead_tombstones_allowed = match Mutant::NoDiskCleaning.is_on() {
            true => usize::MAX,
            false => memory.limits.loan_bytes_max() / 2,
        };
        let spare_bytes = memory.limits.capacity_bytes / SPARE_PARTS + room_to_grow;
        Backlog {
            is_last_resort,
            garbage,
            unfolded: memory.store.unfolded_bytes,
            garbage_allowed: allowed.min(self.garbage_max_for_tombstones.unwrap_or(usize::MAX)),
            dead_tombstones_allowed,
            all_dead_tombstones_allowed: dead_tombstones_allowed.saturating_add(spare_bytes / 2),
        }
    }

    /// Whether the caller should now call [`Self::choose_victims`].
    pub fn wants_victims(&self, backlog: Backlog, disk_log: &DiskLog, wall_ms: u64) -> bool {
        let may_search = backlog.is_last_resort || self.found_none_at_ms != Some(wall_ms);
        let pending_max = match self.are_disks_full {
            true => 1,
            false => MERGES_PENDING_MAX,
        };
        self.jobs.iter().all(Merge::is_emptied)
            && may_search
            && disk_log.merges_pending() < pending_max
    }

    /// In order of urgency, the victims are buffers whose replicas are lost, small ones if there
    /// are too many to keep track of, those with dead tombstones if there are too many, and those
    /// with the most garbage for their age.
    pub fn choose_victims(
        &mut self,
        candidates: &Candidates,
        backlog: Backlog,
        disk_log: &DiskLog,
    ) -> Vec<Handle> {
        self.rewrites.retain(|&id| {
            let buffer = candidates.buffers().get(id);
            buffer.is_some_and(|buffer| buffer.stage() != Stage::Victim)
        });
        let segment_bytes = candidates.buffers().segment_bytes();
        let most_dead_tombstones = || {
            let mut groups = backlog.dead_tombstones(candidates.buffers());
            groups.find_map(|(group, bytes, allowed)| {
                let average_share = bytes as f64 / disk_log.planned_bytes() as f64;
                (bytes > allowed && !backlog.is_last_resort)
                    .then(|| candidates.most_dead_tombstones(group, average_share))?
            })
        };
        let most_garbage = || {
            let average_share = match backlog.is_last_resort {
                true => 0.0,
                false => backlog.garbage as f64 / disk_log.planned_bytes() as f64,
            };
            let is_wanted =
                backlog.excess() > 0 || self.are_disks_full && backlog.garbage > 2 * segment_bytes;
            is_wanted.then(|| candidates.most_disk_garbage(average_share))
        };
        let mut victims = (candidates.among(&self.rewrites))
            .or_else(|| candidates.too_many_small())
            .or_else(most_dead_tombstones)
            .or_else(most_garbage)
            .unwrap_or_default();
        candidates.keep_fitting(&mut victims, self.are_disks_full);
        victims
    }

    /// See [`Merge::fold_anew`].
    pub fn fold_anew(&mut self, buffers: &Buffers, disk_log: &mut DiskLog) {
        for job in &mut self.jobs {
            if job.is_emptied() {
                disk_log.unplan_merge(job.disk_bytes(buffers));
            }
            job.fold_anew();
        }
    }

    /// Returns whether there were any victims.
    pub fn start(&mut self, buffers: &mut Buffers, victims: Vec<Handle>, wall_ms: u64) -> bool {
        if victims.is_empty() {
            self.found_none_at_ms = Some(wall_ms);
            return false;
        }
        self.jobs.push_back(Merge::start(buffers, victims));
        true
    }

    /// Offers the revisions of the jobs that wait for nothing more.
    #[inline]
    pub fn finish(&mut self, buffers: &mut Buffers, tail: &Tail, disk_log: &mut DiskLog) {
        while let Some(job) = self.jobs.pop_front_if(|it| it.may_finish(tail)) {
            job.finish(buffers, disk_log);
        }
    }

    /// Works on the job for one turn, and returns whether it can go on at once. If even the longest turns
    /// leave it far behind, it slows the writes.
    #[inline]
    pub fn advance(
        &mut self,
        (store, tail): (&mut Store, &Tail),
        disk_log: &mut DiskLog,
        backpressure: &mut Backpressure,
        backlog: Backlog,
        has_memory: bool,
    ) -> bool {
        let Some(job) = self.jobs.iter_mut().find(|it| !it.is_emptied()) else {
            return false;
        };
        let grace = store.buffers().segment_bytes();
        let lag = |excess: usize, allowed: usize| (excess.saturating_sub(grace), allowed / 8 + 1);
        let (behind, behind_max) = (backlog.dead_tombstones(store.buffers()))
            .map(|(_, bytes, allowed)| lag(bytes.saturating_sub(allowed), allowed))
            .chain([lag(backlog.excess(), backlog.garbage_allowed)])
            .max_by(|one, other| {
                (one.0 as u128 * other.1 as u128).cmp(&(other.0 as u128 * one.1 as u128))
            })
            .expect("the garbage has a lag");
        let mut turn = Turn::new(behind, behind_max);
        let progress = job.advance((store, tail), has_memory, &mut turn);
        if job.is_emptied() {
            disk_log.plan_merge(job.disk_bytes(store.buffers()));
        }
        if behind > behind_max {
            let buffers = store.buffers();
            let earned = (!job.is_emptied()).then(|| job.earned_clock(buffers));
            backpressure.set_clock_max(earned.or(Some(buffers.clock())));
        }
        progress != Progress::Waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Fixture;

    /// The bound is the same for a slot of any size, and leaves other garbage alone.
    #[test]
    fn a_large_master_bounds_a_slots_dead_tombstones_by_half_the_loan() {
        let it = Fixture::with(crate::Config {
            memory_bytes: 64 << 30,
            segment_bytes: 8 << 20,
            hash_seed: [1, 2],
        });
        let mut memory = it.memory();
        memory.store.entry_bytes = 60 << 30;
        let backlog = Merger::default().backlog(&memory, &it.disk_log, 0, false);
        assert_eq!(backlog.dead_tombstones_allowed, 256 << 20);
        assert!(backlog.garbage_allowed > 11 << 30);
        let limits = memory.limits;
        let spare = limits.replay_bytes_max() - limits.capacity_bytes + limits.loan_bytes_max();
        assert!(2 * backlog.all_dead_tombstones_allowed < spare);
    }

    #[test]
    fn full_disks_are_cleaned_of_less_garbage_and_a_segment_at_a_time() {
        let mut it = Fixture::new();
        for buffer in 0..100 {
            for key in (0..10).chain([0]) {
                it.set(&[buffer, key], &[0; 250]);
            }
            it.close_head();
        }
        let (mut merger, memory) = (Merger::default(), it.memory());
        let candidates = Candidates::new(it.store.buffers(), &it.tail, None, memory);
        let backlog = merger.backlog(&memory, &it.disk_log, 0, false);
        for (are_full, expected) in [(false, 0), (true, 1)] {
            merger.set_disks_full(are_full);
            let victims = merger.choose_victims(&candidates, backlog, &it.disk_log);
            assert_eq!(victims.len(), expected);
        }
    }

    #[test]
    fn the_tightest_of_three_bounds_limits_the_garbage_on_disk() {
        for (live, dead_keys, needed_tombstones, allowed) in [
            (500_000, 0, 0, 100_000),
            (1_000, 0, 0, 8_192),
            (500_000, 200_000, 0, 70_000),
            (500_000, 0, 1_000, 100_000),
            (500_000, 0, 271_666, 40_000),
        ] {
            let (mut it, mut merger) = (Fixture::new(), Merger::default());
            let mut memory = it.memory();
            (memory.store.entry_bytes, memory.store.dead_key_bytes) = (live, dead_keys);
            it.disk_log.note_appended(live + 80_000);
            merger.allow_for_tombstones(needed_tombstones, &memory, &it.disk_log);
            let backlog = merger.backlog(&memory, &it.disk_log, 0, false);
            assert_eq!(
                (backlog.garbage, backlog.garbage_allowed),
                (80_000, allowed)
            );
        }
    }
}
