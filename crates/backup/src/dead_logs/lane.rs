//! A queue of reads that has one of the disk's lanes to itself.

use crate::scheduler::Scheduler;
use scatterback_format::replica::Key;
use scatterback_protocol::Time;
use scatterback_protocol::disk::{DiskClass, DiskLane, DiskOp, DiskResult, DiskValue};
use scatterback_protocol::machine::Outbox;
use std::collections::VecDeque;
use std::ops::Range;

/// Reads are done in order. Small ones share a job, and a large one is spread over several.
pub struct ReadLane<G> {
    lane: DiskLane,
    class: DiskClass,
    waiting: VecDeque<Task<G>>,
    /// One for each operation of the job that the disk has.
    running: Vec<Task<G>>,
}

pub struct Task<G> {
    pub file: Key,
    /// What the bytes are for.
    pub goal: G,
    /// All that has been read. It stays short if the file is, or if the disk fails.
    pub bytes: Vec<u8>,
    unread: Range<usize>,
    is_hurried: bool,
}

impl<G> ReadLane<G> {
    pub fn new(lane: DiskLane, class: DiskClass) -> ReadLane<G> {
        ReadLane {
            lane,
            class,
            waiting: VecDeque::new(),
            running: Vec::new(),
        }
    }

    pub fn backlog(&self) -> usize {
        self.waiting.len()
    }

    pub fn add(&mut self, file: Key, unread: Range<usize>, goal: G) {
        self.waiting.push_back(Task {
            file,
            goal,
            bytes: Vec::new(),
            unread,
            is_hurried: false,
        });
    }

    /// Puts a read ahead of all that are neither begun nor hurried.
    pub fn hurry(&mut self, is_it: impl Fn(&Task<G>) -> bool) {
        let place = self.waiting.iter().position(&is_it);
        if let Some(mut task) = place.and_then(|place| self.waiting.remove(place)) {
            let is_ahead = |other: &&Task<G>| other.is_hurried || !other.bytes.is_empty();
            task.is_hurried = true;
            self.waiting
                .insert(self.waiting.iter().take_while(is_ahead).count(), task);
        }
        for task in self.running.iter_mut().filter(|task| is_it(task)) {
            task.is_hurried = true;
        }
    }

    pub fn is_hurried(&self, is_it: impl Fn(&Task<G>) -> bool) -> bool {
        let mut tasks = self.running.iter().chain(&self.waiting);
        tasks.any(|task| task.is_hurried && is_it(task))
    }

    pub fn retain(&mut self, keep: impl Fn(&Task<G>) -> bool) {
        self.waiting.retain(keep);
    }

    /// Starts a job if the scheduler allows, and returns when to be called again.
    pub fn poll(&mut self, scheduler: &mut Scheduler, now: Time, out: &mut Outbox) -> Time {
        if self.waiting.is_empty() || !self.running.is_empty() {
            return Time::NEVER;
        }
        if let Err(later) = scheduler.admit(now, self.class) {
            return later;
        }
        let (mut ops, mut room) = (Vec::new(), scheduler.chunk_bytes());
        while room > 0
            && let Some(task) = self.waiting.pop_front()
        {
            let length = task.unread.len().min(room);
            room = room.saturating_sub(length + scheduler.seek_bytes());
            ops.push(DiskOp::Read {
                file: task.file.file_name(),
                offset: task.unread.start as u64,
                length,
            });
            self.running.push(task);
        }
        scheduler.start(now, self.class, self.lane, ops, out);
        Time::NEVER
    }

    /// Calls `advanced` for each task that has got bytes, and returns those that have ended.
    pub fn done(
        &mut self,
        results: Vec<DiskResult>,
        mut advanced: impl FnMut(&mut Task<G>),
    ) -> Vec<Task<G>> {
        let mut ended = Vec::new();
        for (mut task, result) in std::mem::take(&mut self.running).into_iter().zip(results) {
            match result {
                Ok(DiskValue::Bytes(bytes)) if !bytes.is_empty() => {
                    task.bytes.reserve_exact(task.unread.len());
                    task.bytes.extend_from_slice(&bytes);
                    task.unread.start += bytes.len();
                    advanced(&mut task);
                }
                _ => task.unread = 0..0,
            }
            if task.unread.is_empty() {
                ended.push(task);
            } else {
                self.waiting.push_front(task);
            }
        }
        ended
    }
}
