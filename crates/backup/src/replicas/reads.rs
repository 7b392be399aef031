//! The disk's read lane: each task reads one range of one file, a chunk at a time.
//!
//! Reads for peers are answered from here. The bytes of all others are handed back to the backup.

use super::kept::Errand;
use super::scrub::Scrub;
use crate::catalog::Catalog;
use crate::journal;
use crate::scheduler::Scheduler;
use bytes::Bytes;
use scatterback_format::replica::{BLOCKS_BYTES, IDENTITY_FILE, Key};
use scatterback_probes::Mark;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{
    DiskClass, DiskLane, DiskOp, DiskResult, DiskValue, FileName, Listing,
};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Fetch, ToBackup, ToCoordinator};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, LogId, SegmentId, Time};
use std::collections::VecDeque;
use std::ops::Range;

const PAGE_BYTES: usize = 4096;
/// A full node has tens of thousands of files, and cannot join before it has read the start of each.
const IDENTIFIED_TOGETHER: usize = 48;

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
    Reading(Vec<Task>),
}

struct Task {
    file: FileName,
    unread: Range<usize>,
    class: DiskClass,
    goal: Goal,
    bytes: Vec<u8>,
}

/// What a task's bytes are for.
enum Goal {
    Own(Subject),
    /// A whole file, which is checked as it is read and is not kept.
    Scrub(Key, Box<Scrub>),
    Directory(Key, Box<Errand>),
    Digest {
        key: Key,
        asker: Asker,
        checksum: u32,
    },
    Fetch {
        key: Key,
        backup: Addr,
        fetch: Fetch,
    },
    Prefix {
        key: Key,
        coordinator: Addr,
        prefix: SegmentInfo,
        incarnation: LogId,
    },
}

/// What the backup reads for itself.
pub enum Subject {
    /// If it `skips_errors`, a page that cannot be read is taken for zeros.
    Journal {
        skips_errors: bool,
    },
    Identity,
    /// A file of which nothing is known: its blocks, or the `whole` of it if those do not tell.
    Identify {
        key: Key,
        whole: bool,
    },
}

/// A task that has ended, and that the backup has to act on.
pub enum Finished {
    /// The folder's files and their lengths, unless the listing failed.
    Listing(Option<Listing>),
    Read(Subject, ReadResult),
    Scrub(Key, Box<Scrub>, Result<(), ReadFailed>),
}

/// The bytes are fewer than were asked for if the file is short.
pub type ReadResult = Result<Vec<u8>, ReadFailed>;

/// The disk returned an error. Unlike damage, that may pass.
pub struct ReadFailed;

impl Reads {
    pub fn is_idle(&self) -> bool {
        matches!(self.lane, Lane::Idle) && self.waiting.iter().all(VecDeque::is_empty)
    }

    pub fn journal(&mut self, length: usize, skips_errors: bool) {
        let goal = Goal::Own(Subject::Journal { skips_errors });
        self.add(journal::FILE.into(), 0..length, DiskClass::Lookup, goal);
    }

    pub fn identity(&mut self, length: usize) {
        let (file, goal) = (IDENTITY_FILE.into(), Goal::Own(Subject::Identity));
        self.add(file, 0..length, DiskClass::Lookup, goal);
    }

    /// Reads the blocks at the start of a file of which nothing is known.
    pub fn identify(&mut self, key: Key) {
        let goal = Goal::Own(Subject::Identify { key, whole: false });
        self.add(key.file_name(), 0..BLOCKS_BYTES, DiskClass::Lookup, goal);
    }

    pub fn identify_whole(&mut self, catalog: &Catalog, key: Key, class: DiskClass) {
        if let Some(stored) = catalog.get(key) {
            let goal = Goal::Own(Subject::Identify { key, whole: true });
            self.add(key.file_name(), 0..stored.file_bytes(), class, goal);
        }
    }

    /// Reads a replica that is thought to be sound, so that it can be checked.
    pub fn scrub(&mut self, catalog: &Catalog, key: Key, class: DiskClass) {
        if let Some(stored) = catalog.get(key).filter(|stored| !stored.is_damaged())
            && let Some((header, replica)) = stored.header().zip(stored.replica())
        {
            let scrub = Scrub::new(header.clone(), replica.segment, stored.is_complete());
            let goal = Goal::Scrub(key, scrub.into());
            self.add_unless_repeat(key, 0..stored.file_bytes(), class, goal);
        }
    }

    pub fn serve_digest(
        &mut self,
        catalog: &Catalog,
        asker: Asker,
        (log, segment): (LogId, SegmentId),
        out: &mut Outbox,
    ) {
        let found = catalog.of_segment(log, segment).find_map(|(key, stored)| {
            let has_digest = stored.replica()?.has_digest;
            has_digest.then_some((key, stored.header()?))
        });
        let Some((key, header)) = found else {
            return asker.answer(log, segment, None, out);
        };
        let goal = Goal::Digest {
            key,
            asker,
            checksum: header.digest_checksum,
        };
        self.add_unless_repeat(key, header.digest_range(), DiskClass::Lookup, goal);
    }

    /// Tells the coordinator whether this backup's own file of a head begins with these bytes.
    pub fn check_prefix(
        &mut self,
        catalog: &Catalog,
        (coordinator, incarnation): (Addr, LogId),
        (log, prefix): (LogId, SegmentInfo),
    ) {
        let key = Key::head(log, prefix.id);
        if let Some(stored) = catalog.get(key)
            && let Some(start) = stored.header().map(|header| header.records_start())
        {
            let end = stored.file_bytes().min(start + prefix.length as usize);
            let goal = Goal::Prefix {
                key,
                coordinator,
                prefix,
                incarnation,
            };
            self.add_unless_repeat(key, start..end, DiskClass::End, goal);
        }
    }

    /// Sends a chunk of a segment to a backup that is copying it.
    pub fn serve_fetch(&mut self, catalog: &Catalog, backup: Addr, fetch: Fetch, out: &mut Outbox) {
        let found = catalog.covering(fetch.log, &fetch.segment);
        let Some(((key, start), range)) = found.zip(fetch.range()) else {
            return out.send(backup, ToBackup::Fetched { fetch, bytes: None });
        };
        let (range, class) = (
            start + range.start..start + range.end,
            fetch.purpose.class(),
        );
        self.add_unless_repeat(key, range, class, Goal::Fetch { key, backup, fetch });
    }

    pub fn directory(&mut self, (key, range): (Key, Range<usize>), errand: Errand) {
        let class = match errand {
            Errand::Send { .. } => DiskClass::Copy,
            Errand::Answer { .. } => DiskClass::Lookup,
        };
        self.add_unless_repeat(key, range, class, Goal::Directory(key, errand.into()));
    }

    /// Starts a job if the lane is free, and returns when to be called again. A listing of the
    /// folder goes before all reads.
    pub fn poll(
        &mut self,
        now: Time,
        wants_listing: bool,
        scheduler: &mut Scheduler,
        out: &mut Outbox,
    ) -> Time {
        if !matches!(self.lane, Lane::Idle) {
            return Time::NEVER;
        }
        if wants_listing {
            self.lane = Lane::Listing;
            let ops = vec![DiskOp::List];
            scheduler.start(now, DiskClass::Lookup, DiskLane::Read, ops, out);
            return Time::NEVER;
        }
        let has_tasks = |&class: &DiskClass| !self.waiting[class as usize].is_empty();
        let class = match scheduler.pick(now, DiskClass::ALL.into_iter().filter(has_tasks)) {
            Ok(class) => class,
            Err(later) => return later,
        };
        let waiting = &mut self.waiting[class as usize];
        let room = scheduler.chunk_bytes() / (BLOCKS_BYTES + scheduler.seek_bytes());
        let first = waiting.iter().take(room.min(IDENTIFIED_TOGETHER));
        let count = first.take_while(|it| it.goal.is_for_blocks()).count();
        let tasks = Vec::from_iter(waiting.drain(..count.max(1)));
        let read = |task: &Task| DiskOp::Read {
            file: task.file.clone(),
            offset: task.unread.start as u64,
            length: task.unread.len().min(match task.goal.skips_errors() {
                true => PAGE_BYTES,
                false if class == DiskClass::Background => scheduler.scrub_chunk_bytes(),
                false => scheduler.chunk_bytes(),
            }),
        };
        let reads = tasks.iter().map(read).collect();
        self.lane = Lane::Reading(tasks);
        scheduler.start(now, class, DiskLane::Read, reads, out);
        Time::NEVER
    }

    /// Takes the results of the lane's job.
    pub fn done(
        &mut self,
        mut results: Vec<DiskResult>,
        catalog: &Catalog,
        out: &mut Outbox,
    ) -> Vec<Finished> {
        match std::mem::take(&mut self.lane) {
            Lane::Listing => vec![Finished::Listing(match results.pop() {
                Some(Ok(DiskValue::Files(files))) => Some(files),
                _ => None,
            })],
            Lane::Reading(tasks) => (tasks.into_iter().zip(results))
                .filter_map(|(task, result)| self.advance(task, result, catalog, out))
                .collect(),
            Lane::Idle => Vec::new(),
        }
    }

    fn advance(
        &mut self,
        mut task: Task,
        mut result: DiskResult,
        catalog: &Catalog,
        out: &mut Outbox,
    ) -> Option<Finished> {
        if result.is_err() && task.goal.skips_errors() {
            let zeros = vec![0; task.unread.len().min(PAGE_BYTES)];
            result = Ok(DiskValue::Bytes(zeros.into()));
        }
        match result {
            Ok(DiskValue::Bytes(chunk)) => {
                task.unread.start += chunk.len();
                match &mut task.goal {
                    Goal::Scrub(_, scrub) => scrub.add(&chunk),
                    _ => task.bytes.extend_from_slice(&chunk),
                }
                if task.unread.is_empty() || chunk.is_empty() {
                    return self.finish(task.goal, Ok(task.bytes), catalog, out);
                }
                self.waiting[task.class as usize].push_front(task);
                None
            }
            _ => self.finish(task.goal, Err(ReadFailed), catalog, out),
        }
    }

    /// A file that could not give a peer what it asked for is scrubbed.
    fn finish(
        &mut self,
        goal: Goal,
        read: ReadResult,
        catalog: &Catalog,
        out: &mut Outbox,
    ) -> Option<Finished> {
        let (key, is_sound) = match goal {
            Goal::Own(subject) => return Some(Finished::Read(subject, read)),
            Goal::Scrub(key, scrub) => return Some(Finished::Scrub(key, scrub, read.map(drop))),
            Goal::Digest {
                key,
                asker,
                checksum: expected,
            } => {
                let digest = read.ok().filter(|bytes| checksum(bytes) == expected);
                let (is_sound, digest) = (digest.is_some(), digest.map(Bytes::from));
                asker.answer(key.log, key.segment, digest, out);
                (key, is_sound)
            }
            Goal::Directory(key, errand) => (key, errand.finish(read.unwrap_or_default(), out)),
            Goal::Fetch { key, backup, fetch } => {
                let bytes = read.ok().filter(|it| it.len() == fetch.length as usize);
                let (is_sound, bytes) = (bytes.is_some(), bytes.map(Bytes::from));
                out.send(backup, ToBackup::Fetched { fetch, bytes });
                (key, is_sound)
            }
            Goal::Prefix {
                key,
                coordinator,
                prefix,
                incarnation,
            } => {
                if let Ok(bytes) = &read {
                    let answer = ToCoordinator::PrefixChecked {
                        log: key.log,
                        prefix,
                        incarnation,
                        matches: checksum(bytes) == prefix.checksum,
                    };
                    out.send(coordinator, answer);
                }
                (key, read.is_ok())
            }
        };
        if !is_sound {
            Mark::BadReplicaPassedOver.hit();
            self.scrub(catalog, key, DiskClass::Repair);
        }
        None
    }

    fn add(&mut self, file: FileName, range: Range<usize>, class: DiskClass, goal: Goal) {
        self.waiting[class as usize].push_back(Task {
            file,
            unread: range,
            class,
            goal,
            bytes: Vec::new(),
        });
    }

    /// Requests are repeated until they are answered, so the same one is often under way already.
    fn add_unless_repeat(&mut self, key: Key, range: Range<usize>, class: DiskClass, goal: Goal) {
        let running = match &self.lane {
            Lane::Reading(tasks) => &tasks[..],
            Lane::Idle | Lane::Listing => &[],
        };
        let mut tasks = self.waiting.iter().flatten().chain(running);
        if !tasks.any(|task| task.goal.repeats(&goal)) {
            self.add(key.file_name(), range, class, goal);
        }
    }
}

impl Goal {
    fn is_for_blocks(&self) -> bool {
        matches!(self, Goal::Own(Subject::Identify { whole: false, .. }))
    }

    fn skips_errors(&self) -> bool {
        matches!(self, Goal::Own(Subject::Journal { skips_errors: true }))
    }

    fn repeats(&self, other: &Goal) -> bool {
        use Goal::{Digest, Fetch, Prefix, Scrub};
        match (self, other) {
            (Scrub(key, _), Scrub(other, _)) => key == other,
            (Goal::Directory(_, errand), Goal::Directory(_, other)) => errand == other,
            (
                Digest { key, asker, .. },
                Digest {
                    key: other,
                    asker: to,
                    ..
                },
            ) => key == other && asker == to,
            (
                Fetch { fetch, backup, .. },
                Fetch {
                    fetch: other,
                    backup: to,
                    ..
                },
            ) => fetch == other && backup == to,
            (
                Prefix { key, prefix, .. },
                Prefix {
                    key: other,
                    prefix: same,
                    ..
                },
            ) => key == other && prefix == same,
            _ => false,
        }
    }
}

/// Who has asked for a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Coordinator(Addr),
    Backup(Addr),
}

impl Asker {
    fn answer(self, log: LogId, segment: SegmentId, digest: Option<Bytes>, out: &mut Outbox) {
        match self {
            Asker::Coordinator(to) => out.send(
                to,
                ToCoordinator::Digest {
                    log,
                    segment,
                    digest,
                },
            ),
            Asker::Backup(to) => out.send(
                to,
                ToBackup::FetchedDigest {
                    log,
                    segment,
                    digest,
                },
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{DIGEST, LOG, PEER, at, catalog_of, head, head_header, segment};
    use scatterback_protocol::message::Message;
    use scatterback_protocol::segment::{ReplicaState, SegmentInfo};
    use std::time::Duration;

    #[test]
    fn a_digest_is_read_once_for_repeated_requests_and_a_bad_one_has_its_file_scrubbed() {
        for (bytes, is_sound) in [(DIGEST, true), (b"DIGEST", false)] {
            let (catalog, mut reads) = (catalog_of(&[head(1)]), Reads::default());
            let (scheduler, out) = (
                &mut Scheduler::new(0, Duration::ZERO),
                &mut Outbox::default(),
            );
            for _ in 0..2 {
                reads.serve_digest(&catalog, Asker::Coordinator(PEER), (LOG, SegmentId(1)), out);
                reads.poll(at(0), false, scheduler, out);
            }
            reads.done(vec![Ok(DiskValue::Bytes(bytes.into()))], &catalog, out);
            let answer = ToCoordinator::Digest {
                log: LOG,
                segment: SegmentId(1),
                digest: is_sound.then_some(bytes.into()),
            };
            assert_eq!(out.messages, [(PEER, Message::from(answer))]);
            assert_eq!(reads.is_idle(), is_sound);
        }
    }

    #[test]
    fn only_a_routine_scrub_begins_with_a_small_read() {
        let first_read = |class| {
            let (mut catalog, mut reads) = (Catalog::default(), Reads::default());
            catalog.begin(head(1), head_header(head(1), None));
            let large = SegmentInfo {
                id: SegmentId(1),
                ..segment(&[0; 100_000])
            };
            catalog.advance(head(1), large, ReplicaState::Closed);
            reads.scrub(&catalog, head(1), class);
            let mut out = Outbox::default();
            reads.poll(
                at(0),
                false,
                &mut Scheduler::new(0, Duration::ZERO),
                &mut out,
            );
            match out.disk[0].ops[..] {
                [DiskOp::Read { length, .. }] => length,
                _ => panic!("nothing is read"),
            }
        };
        assert!(first_read(DiskClass::Background) < 50_000);
        assert!(first_read(DiskClass::Lookup) > 100_000);
    }
}
