//! The disk's read lane: each task reads one range of one file, a chunk at a time.

use crate::Backup;
use bytes::Bytes;
use scatterback_format::replica::Key;
use scatterback_probes::Mark;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{DiskClass, DiskLane, DiskOp, DiskResult, DiskValue, FileName};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Fetch, ToBackup, ToCoordinator};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, LogId, SegmentId, Time};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Default)]
pub struct Reads {
    /// The tasks of one class run in order.
    waiting: [VecDeque<Task>; DiskClass::ALL.len()],
    lane: Lane,
}

#[derive(Default)]
enum Lane {
    #[default]
    Idle,
    Listing,
    Reading(Box<Task>),
}

pub struct Task {
    file: FileName,
    unread: Range<usize>,
    class: DiskClass,
    goal: Goal,
    bytes: Vec<u8>,
}

/// What a task's bytes are for.
pub enum Goal {
    Journal,
    Identity,
    /// To check that a file still holds this.
    Scrub {
        key: Key,
        segment: SegmentInfo,
    },
    /// To learn what a file holds: from its blocks alone if they tell, or from all of it.
    Examine {
        key: Key,
        whole: bool,
    },
    Digest {
        key: Key,
        coordinator: Addr,
        checksum: u32,
    },
    Fetch {
        key: Key,
        backup: Addr,
        fetch: Fetch,
    },
}

/// The disk returned an error. Unlike damage, that may pass.
pub struct ReadFailed;

impl Reads {
    pub fn add(&mut self, file: FileName, range: Range<usize>, class: DiskClass, goal: Goal) {
        self.waiting[class as usize].push_back(Task {
            file,
            unread: range,
            class,
            goal,
            bytes: Vec::new(),
        });
    }

    /// Requests are repeated until they are answered, so the same one is often under way already.
    pub fn add_unless_present(
        &mut self,
        file: FileName,
        range: Range<usize>,
        class: DiskClass,
        goal: Goal,
    ) {
        let running = if let Lane::Reading(task) = &self.lane {
            Some(&**task)
        } else {
            None
        };
        if !self
            .waiting
            .iter()
            .flatten()
            .chain(running)
            .any(|task| task.goal.repeats(&goal))
        {
            self.add(file, range, class, goal);
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.lane, Lane::Idle) && self.waiting.iter().all(VecDeque::is_empty)
    }
}

impl Goal {
    fn repeats(&self, other: &Goal) -> bool {
        use Goal::{Digest, Fetch, Scrub};
        match (self, other) {
            (Scrub { key, .. }, Scrub { key: other, .. }) => key == other,
            (
                Digest {
                    key, coordinator, ..
                },
                Digest {
                    key: other,
                    coordinator: to,
                    ..
                },
            ) => key == other && coordinator == to,
            (
                Fetch { fetch, backup, .. },
                Fetch {
                    fetch: other,
                    backup: to,
                    ..
                },
            ) => fetch == other && backup == to,
            _ => false,
        }
    }
}

impl Backup {
    pub(crate) fn read_digest(
        &mut self,
        coordinator: Addr,
        log: LogId,
        segment: SegmentId,
        out: &mut Outbox,
    ) {
        let found = self
            .catalog
            .of_segment(log, segment)
            .find_map(|(key, stored)| {
                stored
                    .replica
                    .as_ref()?
                    .has_digest
                    .then_some((key, stored.header.as_ref()?))
            });
        let Some((key, header)) = found else {
            return out.send(
                coordinator,
                ToCoordinator::Digest {
                    log,
                    segment,
                    digest: None,
                },
            );
        };
        let goal = Goal::Digest {
            key,
            coordinator,
            checksum: header.digest_checksum,
        };
        self.reads.add_unless_present(
            key.file_name(),
            header.digest_range(),
            DiskClass::Lookup,
            goal,
        );
    }

    pub(crate) fn serve_fetch(&mut self, backup: Addr, fetch: Fetch, out: &mut Outbox) {
        let (Some((key, start)), Some(range)) = (
            self.catalog.covering(fetch.log, &fetch.segment),
            fetch.range(),
        ) else {
            return out.send(backup, ToBackup::Fetched { fetch, bytes: None });
        };
        let class = fetch.purpose.class();
        let goal = Goal::Fetch { key, backup, fetch };
        self.reads.add_unless_present(
            key.file_name(),
            start + range.start..start + range.end,
            class,
            goal,
        );
    }

    pub(crate) fn read_next(&mut self, now: Time, out: &mut Outbox) -> Time {
        if !matches!(self.reads.lane, Lane::Idle) {
            return Time::NEVER;
        }
        if self.examiner.wants_listing(now) {
            self.reads.lane = Lane::Listing;
            self.scheduler.start(
                now,
                DiskClass::Lookup,
                DiskLane::Read,
                vec![DiskOp::List],
                out,
            );
            return Time::NEVER;
        }
        let has_tasks = |&class: &DiskClass| !self.reads.waiting[class as usize].is_empty();
        let class = match self
            .scheduler
            .pick(now, DiskClass::ALL.into_iter().filter(has_tasks))
        {
            Ok(class) => class,
            Err(later) => return later,
        };
        let task = self.reads.waiting[class as usize]
            .pop_front()
            .expect("the class has tasks");
        let read = DiskOp::Read {
            file: task.file.clone(),
            offset: task.unread.start as u64,
            length: task.unread.len().min(self.scheduler.chunk_bytes()),
        };
        self.reads.lane = Lane::Reading(Box::new(task));
        self.scheduler
            .start(now, class, DiskLane::Read, vec![read], out);
        Time::NEVER
    }

    pub(crate) fn read_done(&mut self, now: Time, mut results: Vec<DiskResult>, out: &mut Outbox) {
        match (std::mem::take(&mut self.reads.lane), results.pop()) {
            (Lane::Listing, Some(Ok(DiskValue::Files(files)))) => {
                self.listed(now, Some(files), out)
            }
            (Lane::Listing, _) => self.listed(now, None, out),
            (Lane::Reading(mut task), Some(Ok(DiskValue::Bytes(chunk)))) => {
                task.unread.start += chunk.len();
                task.bytes.extend_from_slice(&chunk);
                if task.unread.is_empty() || chunk.is_empty() {
                    self.finish(now, task.goal, Ok(task.bytes), out);
                } else {
                    self.reads.waiting[task.class as usize].push_front(*task);
                }
            }
            (Lane::Reading(task), _) => self.finish(now, task.goal, Err(ReadFailed), out),
            (Lane::Idle, _) => {}
        }
    }

    /// `read` is short if the file was.
    fn finish(
        &mut self,
        now: Time,
        goal: Goal,
        read: Result<Vec<u8>, ReadFailed>,
        out: &mut Outbox,
    ) {
        let (key, is_sound) = match goal {
            Goal::Journal => return self.journal_read(now, read, out),
            Goal::Identity => return self.identity_read(read, out),
            Goal::Scrub { key, segment } => return self.scrubbed(now, key, segment, read, out),
            Goal::Examine { key, whole } => return self.examined(now, key, whole, read, out),
            Goal::Digest {
                key,
                coordinator,
                checksum: expected,
            } => {
                let digest = read
                    .ok()
                    .filter(|bytes| checksum(bytes) == expected)
                    .map(Bytes::from);
                let is_sound = digest.is_some();
                out.send(
                    coordinator,
                    ToCoordinator::Digest {
                        log: key.log,
                        segment: key.segment,
                        digest,
                    },
                );
                (key, is_sound)
            }
            Goal::Fetch { key, backup, fetch } => {
                let bytes = read
                    .ok()
                    .filter(|bytes| bytes.len() == fetch.length as usize)
                    .map(Bytes::from);
                let is_sound = bytes.is_some();
                out.send(backup, ToBackup::Fetched { fetch, bytes });
                (key, is_sound)
            }
        };
        if !is_sound {
            Mark::BadReplicaPassedOver.hit();
            self.scrub(key, DiskClass::Repair);
        }
    }
}
