//! Decides when to clean, and how hard. [`crate::victims`] chooses the buffers.
//!
//! Memory is short long before the disk's garbage matters, and copying within memory is far cheaper
//! than copying to three backups. So there are two levels, each with its own trigger:
//! [`crate::compaction`] runs when memory is nearly used up, and [`crate::merge`] when a recovery
//! would have too much to read.

use crate::Log;
use crate::buffer::{BufferId, Handle};
use crate::compaction::Compaction;
use crate::merge::Merge;
use crate::shedding::Shedding;
use crate::table::Table;
use crate::turn::Turn;
use scatterback_probes::{Mark, Mutant, Stopwatch};
use std::collections::BTreeSet;

/// Merging starts when the garbage on disk is this share of the live entries. See
/// `journal/cleaning.md`.
const DISK_GARBAGE_PERCENT: usize = 20;
/// More would only queue up behind each other on the backups' disks.
const MERGES_PENDING_MAX: usize = 4;
/// The head and a merge's survivors hold about this many segments, whose garbage cannot be
/// compacted yet.
const OPEN_BUFFERS: usize = 4;

#[derive(Default)]
pub(crate) struct Cleaner {
    compaction: Option<Compaction>,
    merge: Option<Merge>,
    /// The index of dropped slots, whose entries still count as live in their buffers.
    pub dropped: Vec<Table>,
    pub sheddings: Vec<Shedding>,
    /// Buffers that have lost all their replicas, and are to be merged for that reason alone.
    pub rewrites: BTreeSet<BufferId>,
    /// Whether a write has found no room since the last turn.
    pub write_waits: bool,
    /// While merging is far behind for want of turns, writes wait rather than take `Buffers::clock`
    /// past this.
    pub clock_max: Option<u64>,
    /// A tighter bound on the disk's garbage, while that keeps too many tombstones alive.
    disk_garbage_max: Option<usize>,
    /// [`crate::buffer::Buffers::clock`] at the last turn.
    last_clock: u64,
    /// A search for victims that finds none is not repeated in the same millisecond.
    no_compaction_at_ms: Option<u64>,
    no_merge_at_ms: Option<u64>,
}

impl Log {
    /// Does one short turn of cleaning and expiry. Returns whether there is more to do at once.
    /// An expiry is a write, so nothing expires unless the caller says that the log `may_append`.
    pub fn maintain(&mut self, wall_ms: u64, may_append: bool) -> bool {
        Stopwatch::CleanerTurn.time(|| {
            self.cleaner.clock_max = None;
            self.captures.forget_idle(wall_ms);
            if let Some(table) = self.cleaner.dropped.pop() {
                self.kill_dropped(table);
                return true;
            }
            if std::mem::take(&mut self.replayed.finishes_once_dropped) {
                self.finish_replay();
            }
            let is_shedding = self.shedding_turn();
            let write_waits = std::mem::take(&mut self.cleaner.write_waits);
            let compacted = self.compaction_turn(wall_ms, write_waits);
            let merged = self.merge_turn(wall_ms, write_waits && !compacted);
            let wall_ms = wall_ms + u64::from(Mutant::ExpireEarly.is_on()) * 86_400_000;
            self.sweep(wall_ms, may_append, write_waits) || compacted || merged || is_shedding
        })
    }

    /// Asks for a buffer to be replaced on disk soon, because its replicas are lost.
    pub fn rewrite(&mut self, buffer: BufferId) {
        let Some(handle) = self.buffers.find(buffer) else {
            return;
        };
        if self.head == Some(handle) {
            self.close_head();
        }
        self.cleaner.rewrites.insert(buffer);
    }

    /// A tombstone stays while a dead value of its key is on disk, and such ones now take
    /// `needed_bytes`. Scales the garbage that the disk may have so that they would take a quarter
    /// of the room.
    pub(crate) fn limit_garbage_for_tombstones(&mut self, needed_bytes: usize) {
        let scaled = (self.disk_garbage() as u128 * (self.room_bytes() / 4) as u128)
            .checked_div(needed_bytes as u128);
        self.cleaner.disk_garbage_max = scaled.and_then(|bytes| bytes.try_into().ok());
    }

    /// Comes before all other cleaning, which would take these entries for dead without counting
    /// them so.
    fn kill_dropped(&mut self, first: Table) {
        let (mut next, mut turn) = (Some(first), Turn::new(0, 1));
        while let Some(table) = next {
            for (_, location) in table.iter_from(None) {
                self.buffers.kill(location, None);
                turn.look_up(1);
            }
            turn.look_up(1);
            next = self.cleaner.dropped.pop_if(|_| !turn.is_over());
        }
    }

    /// Returns whether a buffer is being compacted.
    fn compaction_turn(&mut self, wall_ms: u64, write_waits: bool) -> bool {
        // More garbage makes cleaning cheaper, so under pressure only enough is kept free to ride
        // out one job.
        let headroom = (self.slack_bytes() / 4).min(
            self.config
                .segment_bytes
                .max(self.config.memory_bytes / 200),
        );
        let short = (self.used_bytes() + headroom).saturating_sub(self.ceiling_bytes());
        let last_clock = std::mem::replace(&mut self.cleaner.last_clock, self.buffers.clock);
        let is_quiet =
            !std::mem::take(&mut self.replayed.is_busy) && last_clock == self.buffers.clock;
        if !(write_waits || short > 0 || is_quiet) {
            return self.cleaner.compaction.is_some();
        }
        let wants_more = short > 0
            || self.used_bytes() + self.recovery_masters_headroom() > self.ceiling_bytes();
        let is_due =
            write_waits || (wants_more && self.cleaner.no_compaction_at_ms != Some(wall_ms));
        if self.cleaner.compaction.is_none() && is_due {
            self.hand_over_open_buffers(self.slack_bytes() / 2);
            match self.compaction_victim(write_waits) {
                Some(victim) => self.cleaner.compaction = Some(self.start_compaction(victim)),
                None => self.cleaner.no_compaction_at_ms = Some(wall_ms),
            }
        }
        let Some(job) = self.cleaner.compaction.take() else {
            return false;
        };
        let behind = if write_waits {
            usize::MAX
        } else {
            short.saturating_sub(headroom / 2)
        };
        self.cleaner.compaction = self.compact(job, &mut Turn::new(behind, headroom / 2));
        true
    }

    /// What is kept free in turns without writes or replay, so that a replay need not wait for
    /// compaction. It is half the slack that is within the cleaner's reach. See
    /// `journal/replay.md`.
    fn recovery_masters_headroom(&self) -> usize {
        self.slack_bytes()
            .saturating_sub(OPEN_BUFFERS * self.config.segment_bytes)
            / 2
    }

    /// `last_resort`: a write waits, and compaction cannot help it.
    fn merge_turn(&mut self, wall_ms: u64, last_resort: bool) -> bool {
        let allowed = self.disk_garbage_allowed();
        let behind = if last_resort {
            usize::MAX
        } else {
            self.disk_garbage().saturating_sub(allowed)
        };
        let may_search = last_resort || self.cleaner.no_merge_at_ms != Some(wall_ms);
        let mut handed_over = false;
        if self.cleaner.merge.is_none()
            && may_search
            && self.revisions.merges_pending() < MERGES_PENDING_MAX
        {
            let victims = self.merge_victims(behind > 0, last_resort);
            if victims.is_empty() {
                self.cleaner.no_merge_at_ms = Some(wall_ms);
                handed_over = behind > 0
                    && self.hand_over_open_buffers(if last_resort { 0 } else { allowed / 2 });
            } else {
                self.cleaner.merge = Some(self.start_merge(victims));
            }
        }
        let Some(job) = self.cleaner.merge.take() else {
            return handed_over;
        };
        let grace = self.config.segment_bytes;
        let (behind, behind_max) = (behind.saturating_sub(grace), allowed / 8 + 1);
        self.cleaner.merge = self.merge(job, &mut Turn::new(behind, behind_max));
        if behind > behind_max {
            let earned = self
                .cleaner
                .merge
                .as_ref()
                .map(|job| self.earned_clock(job));
            self.cleaner.clock_max = earned.or(Some(self.buffers.clock));
        }
        true
    }

    /// The head and replayed buffers are out of the cleaner's reach. Hands them over if they hold
    /// more than `garbage_max`, and returns whether they did.
    fn hand_over_open_buffers(&mut self, garbage_max: usize) -> bool {
        let garbage = |&handle: &Handle| self.buffers[handle].disk_garbage();
        let close_head = self.head.iter().map(garbage).sum::<usize>() > garbage_max;
        let memory_is_short =
            self.used_bytes() + self.slack_bytes() / 4 + self.config.segment_bytes
                > self.ceiling_bytes();
        let offer_replayed = memory_is_short
            && self.replayed.buffers.iter().map(garbage).sum::<usize>() > garbage_max;
        if close_head {
            self.close_head();
        }
        if offer_replayed {
            Mark::ReplayOfferedEarly.hit();
            self.offer_replayed();
        }
        close_head || offer_replayed
    }

    /// What the disk will hold beyond the live entries once the pending revisions are done.
    pub(crate) fn disk_garbage(&self) -> usize {
        self.revisions
            .planned_disk_bytes
            .saturating_sub(self.index.total.bytes as usize)
    }

    /// The least of what recovery time, the memory for graves and the memory for tombstones each
    /// allow.
    fn disk_garbage_allowed(&self) -> usize {
        let (garbage, segment) = (self.disk_garbage(), self.config.segment_bytes);
        let for_recovery =
            (self.index.total.bytes as usize / 100 * DISK_GARBAGE_PERCENT).max(2 * segment);
        let for_recovery = if Mutant::NoDiskCleaning.is_on() {
            usize::MAX
        } else {
            for_recovery
        };
        let graves_are_heavy = self.buffers.grave_bytes > self.slack_bytes() / 3
            && self.revisions.merges_pending() == 0;
        let for_graves = if graves_are_heavy {
            garbage - garbage / 8
        } else {
            usize::MAX
        };
        for_recovery
            .min(for_graves)
            .min(self.cleaner.disk_garbage_max.unwrap_or(usize::MAX))
    }
}
