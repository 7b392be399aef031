//! The second level of cleaning: replacing some buffers, in memory and on disk, by their live
//! entries.
//!
//! The victims are merged by sequence number, so survivors are sorted by age. That keeps hot
//! entries apart from cold ones, and lets a recovery read the newest first. Each victim's memory is
//! given back from the front as its entries leave, so this too needs next to no memory of its own.

use crate::Log;
use crate::buffer::{Buffer, Handle, Stage};
use crate::compaction::BATCH_BYTES;
use crate::turn::{BATCH_ENTRIES, Lookup, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::Seq;

pub(crate) struct Merge {
    victims: Vec<Handle>,
    /// One for each victim that still has memory.
    cursors: Vec<Cursor>,
    survivors: Vec<Handle>,
    /// `Buffers::clock` when it began.
    began_at: u64,
    /// The victims' memory then.
    held_bytes: usize,
    /// Their garbage on disk, which the merge will remove.
    gain_bytes: usize,
}

struct Cursor {
    buffer: Handle,
    offset: usize,
    /// That of the entry at `offset`, unless nothing is left to move.
    seq: Option<Seq>,
}

impl Log {
    pub(crate) fn start_merge(&mut self, victims: Vec<Handle>) -> Merge {
        for &victim in &victims {
            let buffer = &mut self.buffers[victim];
            (buffer.stage, buffer.matches_disk) = (Stage::Victim, false);
        }
        let cursors = victims
            .iter()
            .map(|&victim| self.cursor(victim, 0))
            .collect();
        let buffers = || victims.iter().map(|&victim| &self.buffers[victim]);
        let held_bytes = buffers().map(|buffer| buffer.held.len()).sum();
        let gain_bytes = buffers().map(Buffer::disk_garbage).sum();
        Merge {
            victims,
            cursors,
            survivors: Vec::new(),
            began_at: self.buffers.clock,
            held_bytes,
            gain_bytes,
        }
    }

    /// How far the clock may have run if writes are not to make garbage faster than this job
    /// removes it.
    pub(crate) fn earned_clock(&self, job: &Merge) -> u64 {
        let left: usize = job
            .cursors
            .iter()
            .map(|cursor| self.buffers[cursor.buffer].held.len())
            .sum();
        let earned = job.gain_bytes * (job.held_bytes - left) / job.held_bytes.max(1);
        job.began_at + (earned + self.release_bytes()) as u64
    }

    /// Returns the job if it is not finished.
    pub(crate) fn merge(&mut self, mut job: Merge, turn: &mut Turn) -> Option<Merge> {
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        while !turn.is_over() && !job.cursors.is_empty() {
            if self.release_victim(&mut job.cursors, turn) {
                continue;
            }
            self.look_up_oldest(&mut job.cursors, &mut batch);
            self.prefetch_cells(&batch);
            turn.check(&batch);
            for lookup in batch.drain(..) {
                if let Some(found) = self.find_live(lookup) {
                    let survivor = self
                        .buffers
                        .side_with_room(&mut job.survivors, lookup.bytes);
                    let location = self.buffers.transfer(lookup.location, survivor);
                    self.index.relocate(lookup.hash, found, location);
                    turn.copy_to_new(lookup.bytes);
                }
            }
        }
        if let Some(&open) = job.survivors.last() {
            self.buffers[open].checksum();
        }
        if !job.cursors.is_empty() {
            return Some(job);
        }
        // An entry that a damaged index cell no longer leads to would lose its replicas here.
        let is_empty = |&victim: &Handle| self.buffers[victim].live_entries == 0;
        assert!(
            job.victims.iter().all(is_empty),
            "a merge missed a live entry"
        );
        Mark::BuffersMerged.hit();
        self.offer_revision(job.survivors, job.victims);
        None
    }

    /// Fills `batch` with the entries that have the lowest numbers among all the victims'.
    fn look_up_oldest(&self, cursors: &mut [Cursor], batch: &mut Vec<Lookup>) {
        let mut bytes = 0;
        while batch.len() < BATCH_ENTRIES && bytes < BATCH_BYTES {
            let unfinished = cursors.iter_mut().filter(|cursor| cursor.seq.is_some());
            let Some(oldest) = unfinished.min_by_key(|cursor| cursor.seq) else {
                return;
            };
            let lookup = batch
                .push_mut(self.start_lookup(self.buffers.location(oldest.buffer, oldest.offset)));
            bytes += lookup.bytes;
            self.buffers[oldest.buffer].prefetch_after(oldest.offset..oldest.offset + lookup.bytes);
            *oldest = self.cursor(oldest.buffer, oldest.offset + lookup.bytes);
        }
    }

    /// Gives back one step of the memory that a cursor has passed, if there is any.
    fn release_victim(&mut self, cursors: &mut Vec<Cursor>, turn: &mut Turn) -> bool {
        let step = self.release_bytes();
        let has_passed = |cursor: &Cursor| {
            cursor.seq.is_none() || cursor.offset >= self.buffers[cursor.buffer].held.start + step
        };
        let Some(position) = cursors.iter().position(has_passed) else {
            return false;
        };
        let victim = cursors[position].buffer;
        let held = self.buffers[victim].held.clone();
        let start = held.end.min(held.start + step);
        self.buffers.shrink(victim, start..held.end);
        turn.release(start - held.start);
        if start == held.end {
            cursors.swap_remove(position);
        }
        true
    }

    fn cursor(&self, handle: Handle, offset: usize) -> Cursor {
        let buffer = &self.buffers[handle];
        let has_more = offset < buffer.held.end && buffer.live_entries > 0;
        Cursor {
            buffer: handle,
            offset,
            seq: has_more.then(|| buffer.entry(offset).seq()),
        }
    }
}
