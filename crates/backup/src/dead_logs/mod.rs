//! Answering the new owners of a dead log's slots.
//!
//! They ask for three things: their slots' part of a segment's key directory, one key from one
//! block, and their slots' entries of a whole segment. Clients wait for the first two. All owners
//! ask the same backup for a segment at about the same time, so it is read once and kept briefly.

mod cache;
mod lane;
mod segment;

use crate::catalog::Place;
use crate::scheduler::Scheduler;
use bytes::Bytes;
use cache::Cache;
use lane::{ReadLane, Task};
use scatterback_format::directory::{BlockSpan, BlockTable, Builder, Directory, Runs};
use scatterback_format::entry::Encoded;
use scatterback_format::replica::Key;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{DiskClass, DiskDone, DiskLane};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::takeover::{Chunk, DirectoryRuns, Read, ReadPart};
use scatterback_protocol::{Addr, LogId, SegmentId, SlotRange, Time, Timing};
use segment::{Scan, Segment};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The most that the caches take together, but for a large node's directories.
const CACHE_BYTES_MAX: usize = 160 << 20;
/// After a restart of everything, a backup answers for as much data as its node's memory holds. Block tables
/// are 1/512 of that, and each that is not kept costs a look-up the read of a whole directory.
const MEMORY_PER_TABLE_BYTE: usize = 256;
/// So much of segments is cut up in one turn.
const TURN_BYTES: usize = 512 << 10;
/// A segment is read whole if its waiting blocks would cost the disk one part in this many of that.
/// The replay will want it anyway, and the newest segments hold most of the keys in use.
const POPULAR_SHARE: usize = 2;
/// Beyond this many waiting blocks, a request is dropped. Its master will ask another holder.
const BLOCKS_WAITING_MAX: usize = 8192;

pub struct DeadLogs {
    /// Directories and blocks.
    lookups: ReadLane<Lookup>,
    replay: ReadLane<(Name, Scan)>,
    /// The requests that wait for something that is being read.
    for_directory: BTreeMap<Name, Vec<Request>>,
    for_block: BTreeMap<(Name, u16), Vec<Request>>,
    for_segment: BTreeMap<Name, Vec<Request>>,
    /// The requests whose segment has been read.
    to_cut: VecDeque<(Request, Arc<Segment>)>,
    /// Each with its author. A link and a copy of one segment have different ones.
    runs: Cache<Name, (Runs, LogId)>,
    block_tables: Cache<Name, BlockTable>,
    /// Keys that were written together are often wanted together.
    blocks: Cache<(Name, u16), Bytes>,
    /// What one seek costs the disk, in bytes.
    seek_bytes: usize,
    /// Each with the bytes of it that no owner has had yet.
    segments: Cache<Name, (Arc<Segment>, usize)>,
    /// The files that have failed a check.
    suspects: Vec<Key>,
}

/// A log, a segment of it, and that segment's length and checksum.
type Name = (LogId, SegmentId, u32, u32);

struct Request {
    owner: Addr,
    read: Read,
    place: Place,
}

enum Lookup {
    Directory(Name),
    Block((Name, u16), BlockSpan),
}

impl DeadLogs {
    pub fn new(memory_bytes: usize, segment_bytes: usize, timing: Timing) -> DeadLogs {
        let tenth = (memory_bytes / 4)
            .max(segment_bytes * 10)
            .min(CACHE_BYTES_MAX)
            / 10;
        DeadLogs {
            lookups: ReadLane::new(DiskLane::Lookup, DiskClass::Lookup),
            replay: ReadLane::new(DiskLane::Replay, DiskClass::Replay),
            for_directory: BTreeMap::new(),
            for_block: BTreeMap::new(),
            for_segment: BTreeMap::new(),
            to_cut: VecDeque::new(),
            // New owners drift apart, and each would have the directories read anew.
            runs: Cache::new(
                tenth.max(memory_bytes / MEMORY_PER_TABLE_BYTE),
                timing.read_kept(),
            ),
            block_tables: Cache::new(
                (tenth * 2).max(memory_bytes / MEMORY_PER_TABLE_BYTE),
                timing.block_table_kept(),
            ),
            blocks: Cache::new(tenth, timing.read_kept()),
            segments: Cache::new(tenth * 6, timing.read_kept()),
            seek_bytes: 0,
            suspects: Vec::new(),
        }
    }

    /// `in_memory` gives the segment's directory if that has not been written yet.
    pub fn serve(
        &mut self,
        (owner, read): (Addr, Read),
        place: Place,
        in_memory: impl FnOnce() -> Option<Directory>,
        now: Time,
        out: &mut Outbox,
    ) {
        let request = Request { owner, read, place };
        if matches!(request.read.part, ReadPart::Entries(_)) {
            return self.await_segment(request, now, out);
        }
        let Err(request) = self.answer_from_directory(request, now, out) else {
            return;
        };
        let (name, place) = (request.name(), request.place.clone());
        if let Some(directory) = in_memory() {
            self.answer_all(name, Some(directory), vec![*request], now, out);
        } else if place.directory.is_empty() {
            self.await_segment(*request, now, out);
        } else if enlist(self.for_directory.entry(name).or_default(), *request) {
            let goal = Lookup::Directory(name);
            self.lookups.add(place.file, place.directory, goal);
        }
    }

    /// Nobody needs the log any more.
    pub fn forget(&mut self, log: LogId) {
        self.lookups.retain(|task| task.file.log != log);
        self.replay.retain(|task| task.file.log != log);
        self.for_directory.retain(|name, _| name.0 != log);
        self.for_block.retain(|(name, _), _| name.0 != log);
        self.for_segment.retain(|name, _| name.0 != log);
    }

    /// The files that should be scrubbed.
    pub fn take_suspects(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.suspects)
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, scheduler: &mut Scheduler, now: Time, out: &mut Outbox) -> Time {
        self.seek_bytes = scheduler.seek_bytes();
        let deadlines = [
            self.lookups.poll(scheduler, now, out),
            self.replay.poll(scheduler, now, out),
            self.cut_segments(now, out),
            self.runs.expire(now),
            self.block_tables.expire(now),
            self.blocks.expire(now),
            self.segments.expire(now),
        ];
        deadlines.into_iter().fold(Time::NEVER, Time::min)
    }

    pub fn disk_done(&mut self, done: DiskDone, now: Time, out: &mut Outbox) {
        if done.lane == DiskLane::Replay {
            let scan = |task: &mut Task<(Name, Scan)>| task.goal.1.advance(&task.bytes);
            for task in self.replay.done(done.results, scan) {
                self.segment_read(task, now, out);
            }
            return;
        }
        for Task { goal, bytes, .. } in self.lookups.done(done.results, |_| {}) {
            match goal {
                Lookup::Directory(name) => self.directory_read(name, bytes.into(), now, out),
                Lookup::Block(block, span) => self.block_read(block, span, bytes.into(), now, out),
            }
        }
    }

    /// Gives the request back if the part of the directory that it needs is not at hand.
    fn answer_from_directory(
        &mut self,
        request: Request,
        now: Time,
        out: &mut Outbox,
    ) -> Result<(), Box<Request>> {
        let name = request.name();
        if let ReadPart::Directory(slots) = &request.read.part
            && let Some((runs, author)) = self.runs.get(name, now)
        {
            let answer = select_runs(runs, *author, slots, &request.read);
            out.send(request.owner, answer);
        } else if let ReadPart::Key { block, .. } = request.read.part
            && let Some(table) = self.block_tables.get(name, now)
        {
            match table.span(block) {
                Some(span) => self.find_key(request, block, span, now, out),
                None => request.refuse(out),
            }
        } else {
            return Err(Box::new(request));
        }
        Ok(())
    }

    fn find_key(
        &mut self,
        request: Request,
        block: u16,
        span: BlockSpan,
        now: Time,
        out: &mut Outbox,
    ) {
        let (name, place, range) = (request.name(), request.place.clone(), span.range());
        if let Some((segment, _)) = self.segments.get(name, now) {
            request.answer(segment.bytes().get(range).unwrap_or_default(), out);
        } else if let Some(bytes) = self.blocks.get((name, block), now) {
            request.answer(bytes, out);
        } else if self.replay.is_hurried(|task| task.goal.0 == name) {
            self.await_segment(request, now, out);
        } else if self.lookups.backlog() < BLOCKS_WAITING_MAX
            && enlist(self.for_block.entry((name, block)).or_default(), request)
        {
            let range = place.records_start + range.start..place.records_start + range.end;
            self.lookups
                .add(place.file, range, Lookup::Block((name, block), span));
            self.read_whole_if_popular(name, now, out);
        }
    }

    /// On a disk with seeks, a few blocks cost as much as their whole segment.
    fn read_whole_if_popular(&mut self, name: Name, now: Time, out: &mut Outbox) {
        let blocks = (name, 0)..=(name, u16::MAX);
        let enough = (name.2 as usize / POPULAR_SHARE).checked_div(self.seek_bytes);
        if enough.is_none_or(|enough| self.for_block.range(blocks.clone()).nth(enough).is_none()) {
            return;
        }
        let waiting: Vec<_> = self.for_block.extract_if(blocks, |_, _| true).collect();
        for request in waiting.into_iter().flat_map(|(_, requests)| requests) {
            self.await_segment(request, now, out);
        }
        self.lookups
            .retain(|task| !matches!(task.goal, Lookup::Block((of, _), _) if of == name));
    }

    /// Keeps a directory, and answers the requests that waited for it.
    fn answer_all(
        &mut self,
        name: Name,
        directory: Option<Directory>,
        requests: Vec<Request>,
        now: Time,
        out: &mut Outbox,
    ) {
        if let Some(directory) = directory {
            let (table, bytes) = (directory.block_table(), directory.bytes().len());
            let table_bytes = table.memory_bytes();
            self.block_tables.insert(name, table, table_bytes, now);
            let runs = (directory.runs(), directory.log());
            self.runs.insert(name, runs, bytes, now);
        }
        for request in requests {
            if let Err(request) = self.answer_from_directory(request, now, out) {
                request.refuse(out);
            }
        }
    }

    fn directory_read(&mut self, name: Name, bytes: Bytes, now: Time, out: &mut Outbox) {
        let requests = self.for_directory.remove(&name).unwrap_or_default();
        let Some(Request { read, place, .. }) = requests.first() else {
            return;
        };
        match Directory::parse(place.author, read.segment, &bytes) {
            Some(directory) => self.answer_all(name, Some(directory), requests, now, out),
            None => (requests.into_iter()).for_each(|it| self.await_segment(it, now, out)),
        }
    }

    fn block_read(
        &mut self,
        block: (Name, u16),
        span: BlockSpan,
        bytes: Bytes,
        now: Time,
        out: &mut Outbox,
    ) {
        let requests = self.for_block.remove(&block).unwrap_or_default();
        if span.matches(&bytes) || Mutant::UncheckedBlock.is_on() {
            requests.into_iter().for_each(|it| it.answer(&bytes, out));
            self.blocks.insert(block, bytes.clone(), bytes.len(), now);
        } else {
            self.suspects
                .extend(requests.first().map(|it| it.place.file));
            requests.into_iter().for_each(|it| it.refuse(out));
        }
    }

    /// The request needs the whole segment: for its entries, to rebuild its directory, or because
    /// many of its blocks are wanted.
    fn await_segment(&mut self, request: Request, now: Time, out: &mut Outbox) {
        let (name, place) = (request.name(), request.place.clone());
        let range = place.records_start..place.records_start + name.2 as usize;
        if let Some((segment, _)) = self.segments.get(name, now) {
            let segment = segment.clone();
            self.answer_from_segment(name, segment, vec![request], now, out);
            return;
        }
        let is_awaited = !matches!(request.read.part, ReadPart::Entries(_));
        if enlist(self.for_segment.entry(name).or_default(), request) {
            self.replay.add(place.file, range, (name, Scan::default()));
        }
        // Clients wait for directories and blocks, but not for the replay.
        if is_awaited && !self.replay.is_hurried(|task| task.goal.0 == name) {
            self.replay.hurry(|task| task.goal.0 == name);
        }
    }

    fn segment_read(&mut self, task: Task<(Name, Scan)>, now: Time, out: &mut Outbox) {
        let (name, scan) = task.goal;
        let requests = self.for_segment.remove(&name).unwrap_or_default();
        let Some(expected) = requests.first().map(|request| request.read.segment) else {
            return;
        };
        let Some(segment) = scan.finish(task.bytes, expected).map(Arc::new) else {
            self.suspects.push(task.file);
            return requests.into_iter().for_each(|request| request.refuse(out));
        };
        let (unsent, bytes) = (segment.bytes().len(), segment.memory_bytes());
        self.segments
            .insert(name, (segment.clone(), unsent), bytes, now);
        self.answer_from_segment(name, segment, requests, now, out);
    }

    fn answer_from_segment(
        &mut self,
        name: Name,
        segment: Arc<Segment>,
        requests: Vec<Request>,
        now: Time,
        out: &mut Outbox,
    ) {
        let mut others = Vec::new();
        for request in requests {
            if matches!(request.read.part, ReadPart::Entries(_)) {
                self.to_cut.push_back((request, segment.clone()));
            } else if let Err(request) = self.answer_from_directory(request, now, out) {
                others.push(*request);
            }
        }
        if let Some(Request { read, place, .. }) = others.first() {
            Mark::DirectoryRebuilt.hit();
            let mut builder = Builder::new(place.author);
            builder.add(segment.bytes());
            self.answer_all(name, builder.finish(read.segment), others, now, out);
        }
    }

    /// An empty chunk is sent too: its owner has to know that the segment holds nothing for it.
    fn cut_segments(&mut self, now: Time, out: &mut Outbox) -> Time {
        let mut work = 0;
        while work < TURN_BYTES
            && let Some((request, segment)) = self.to_cut.pop_front()
            && let ReadPart::Entries(slots) = &request.read.part
        {
            let (name, entries) = (request.name(), segment.select(slots));
            work += entries.len() + segment.bytes().len() / 128;
            if let Some((_, unsent)) = self.segments.get(name, now) {
                *unsent = unsent.saturating_sub(entries.len());
                if *unsent == 0 {
                    self.segments.remove(name);
                }
            }
            let chunk = Chunk {
                ticket: request.read.ticket,
                source: request.read.source,
                segment: request.read.segment.id,
                is_partial: segment.has_damage(),
                entries,
            };
            out.send(request.owner, ToMaster::Chunk(chunk));
        }
        if self.to_cut.is_empty() {
            Time::NEVER
        } else {
            now
        }
    }
}

impl Request {
    fn name(&self) -> Name {
        let SegmentInfo {
            id,
            length,
            checksum,
            ..
        } = self.read.segment;
        (self.read.source, id, length, checksum)
    }

    /// Answers a question about a key from a block that has been checked.
    fn answer(self, block: &[u8], out: &mut Outbox) {
        let entry = last_entries(block, &self.read.part).into();
        let ticket = self.read.ticket;
        out.send(self.owner, ToMaster::Found { ticket, entry });
    }

    fn refuse(self, out: &mut Outbox) {
        Mark::BadReplicaPassedOver.hit();
        out.send(self.owner, ToMaster::Unreadable(self.read));
    }
}

/// Adds a request to those that wait for one read, unless it is a repeat. Returns whether it is
/// the first, so that the read has to be started.
fn enlist(requests: &mut Vec<Request>, request: Request) -> bool {
    let is_first = requests.is_empty();
    if requests.iter().all(|other| other.read != request.read) {
        requests.push(request);
    }
    is_first
}

pub fn select_runs(all: &Runs, author: LogId, slots: &[SlotRange], read: &Read) -> ToMaster {
    let runs = all.select(slots);
    let share = runs.words() as f64 / all.words().max(1) as f64;
    ToMaster::Directory(DirectoryRuns {
        ticket: read.ticket,
        segment: read.segment.id,
        entry_bytes: (f64::from(read.segment.length) * share) as u32,
        checksum: checksum(runs.bytes()),
        runs: runs.bytes().clone(),
        author: Some(author).filter(|&author| author != read.source),
    })
}

/// The block's last whole entry with the very key and slot epoch (rule: hits-match-key-and-epoch), and
/// the patches after it, as far as it has any.
fn last_entries(mut block: &[u8], wanted: &ReadPart) -> Vec<u8> {
    let mut found: Vec<Encoded> = Vec::new();
    while let Ok(entry) = Encoded::parse(block) {
        block = &block[entry.len()..];
        if let ReadPart::Key {
            slot, epoch, key, ..
        } = wanted
            && (entry.slot(), entry.key()) == (*slot, key)
            && (entry.assignment() == *epoch || Mutant::HitOfAnyEpoch.is_on())
        {
            debug_assert!(
                found.last().is_none_or(|last| last.seq() < entry.seq()) || Mutant::is_any_on()
            );
            found.retain(|_| entry.is_patch());
            found.push(entry);
        }
    }
    Vec::from_iter(found.into_iter().map(Encoded::bytes)).concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{LOG, PEER, at, head, segment};
    use scatterback_protocol::message::Message;
    use scatterback_protocol::takeover::Ticket;

    /// Hashed with the wrong author, every key of the segment would seem to be absent.
    #[test]
    fn a_cached_directory_keeps_its_author_when_a_copy_replaces_the_link() {
        let (old, segment) = (LogId(3), segment(b""));
        let mut logs = DeadLogs::new(1 << 20, 1 << 10, Timing::default());
        for (number, author) in [(1, old), (2, LOG)] {
            let owner = LogId(9);
            let read = Read {
                ticket: Ticket { owner, number },
                source: LOG,
                segment,
                part: ReadPart::Directory(Vec::new()),
            };
            let place = Place {
                file: head(1),
                author,
                records_start: 0,
                directory: 0..0,
            };
            let directory = || Builder::new(author).finish(segment);
            let mut out = Outbox::default();
            logs.serve((PEER, read), place, directory, at(number), &mut out);
            let [(_, Message::Master(ToMaster::Directory(answer)))] = &out.messages[..] else {
                panic!("no directory was sent");
            };
            assert_eq!(answer.author, Some(old));
        }
    }
}
