//! A living log of which this master is a standing heir: its list of segments, and their directories in one table.
//!
//! The list follows its master's briefs. If one is missed, the list is asked for anew, and the directories that it
//! still names are kept. None of this is believed until a recorded end confirms it (rule: a-will-is-a-cache).

use super::locator::Listing;
use super::table::{Number, Table};
use crate::Turn;
use scatterback_format::directory::Runs;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::message::{ToBackup, ToMaster};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::takeover::{
    DirectoryRuns, LocatedSegment, Manifest, Read, ReadPart, Ticket,
};
use scatterback_protocol::will::{Brief, BriefedSegment, ListSum};
use scatterback_protocol::{Addr, COPIES, LogId, Retry, SegmentId, SlotRange, Time, Timing};
use std::collections::{BTreeMap, VecDeque};

/// So many directories may be on their way, or waiting to be merged.
const UNMERGED_MAX: usize = 8;
/// With more directories than these to load, a ward is no longer called warm.
const LACKING_MAX: usize = 64;
/// Fills up a list of holders.
const NOBODY: u16 = u16::MAX;

pub struct Ward {
    log: LogId,
    ticket: Ticket,
    slots: Vec<SlotRange>,
    /// The number of the last brief.
    brief: u64,
    /// Where the list goes on, unless it is whole.
    unlisted: Option<(SegmentId, Retry)>,
    /// By id.
    segments: Vec<Segment>,
    sum: ListSum,
    backups: Vec<Addr>,
    backup_indexes: BTreeMap<Addr, u16>,
    /// The logs that first wrote the segments.
    authors: Vec<LogId>,
    table: Table,
    /// Each segment that is not merged is in one of these three, and some that have left the list are too.
    wanted: VecDeque<Want>,
    asked: Vec<Want>,
    /// With their authors. A link and a copy of one segment have different ones.
    come: VecDeque<(SegmentId, Runs, u16)>,
    is_warm: bool,
    /// The segment whose directory was last loaded anew, and when the next one is.
    renewed: (SegmentId, Retry),
}

struct Segment {
    info: SegmentInfo,
    holders: Holders,
    entry_bytes: u32,
    /// Its number in the table, and the author of the directory that was merged.
    merged: Option<(Number, u16)>,
}

#[derive(Clone, Copy)]
struct Want {
    id: SegmentId,
    /// When to ask, or to give up waiting.
    due: Time,
    attempts: u32,
}

/// What a standing heir brings to a takeover, of one segment.
pub struct Known {
    pub info: SegmentInfo,
    pub holders: Holders,
    /// With its author, and about how large the heir's entries in the segment are.
    pub directory: Option<(Listing, LogId, u32)>,
}

/// Indexes into the ward's backups.
#[derive(Clone, Copy)]
pub struct Holders([u16; COPIES]);

impl Ward {
    pub fn new(log: LogId, ticket: Ticket, slots: Vec<SlotRange>) -> Ward {
        Ward {
            log,
            ticket,
            slots,
            brief: 0,
            unlisted: Some((SegmentId(0), Retry::default())),
            segments: Vec::new(),
            sum: ListSum::default(),
            backups: Vec::new(),
            backup_indexes: BTreeMap::new(),
            authors: Vec::new(),
            table: Table::default(),
            wanted: VecDeque::new(),
            asked: Vec::new(),
            come: VecDeque::new(),
            is_warm: false,
            renewed: Default::default(),
        }
    }

    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    pub fn backups(&self) -> &[Addr] {
        &self.backups
    }

    pub fn bytes(&self) -> usize {
        let come = self.come.iter().map(|it| it.1.bytes().len()).sum::<usize>();
        let lists = self.segments.capacity() * size_of::<Segment>()
            + self.wanted.capacity() * size_of::<Want>();
        self.table.bytes() + come + lists + self.backups.len() * 3 * size_of::<Addr>()
    }

    /// How many entries its table has cells for.
    pub fn entries(&self) -> usize {
        self.table.entries()
    }

    /// How many slots would answer after only a few directories more.
    pub fn warm_slots(&self) -> usize {
        let slots = self.slots.iter().filter(|_| self.is_warm);
        slots.map(|it| it.count()).sum()
    }

    /// Whether its directories are for all of these slots.
    pub fn covers(&self, slots: SlotRange) -> bool {
        let mut rest = slots.first.index();
        for it in &self.slots {
            if (it.first.index()..=it.last.index()).contains(&rest) {
                rest = it.last.index() + 1;
            }
        }
        rest > slots.last.index()
    }

    /// It must [cover](Self::covers) the brief's slots.
    pub fn take_brief(&mut self, brief: Brief, now: Time, timing: Timing) {
        if brief.number < self.brief + u64::from(brief.page.is_none()) {
            return;
        }
        if self.slots != brief.slots {
            self.table
                .retain_slots(|slot| brief.slots.iter().any(|it| it.contains(slot)));
            self.slots = brief.slots;
        }
        if brief.number > self.brief + u64::from(brief.page.is_none()) {
            self.list_anew();
        }
        self.brief = brief.number;
        let mut left = brief.left;
        if let Some(page) = brief.page {
            if self.unlisted.is_none_or(|it| it.0 != page.first) {
                return;
            }
            self.unlisted = page.next.map(|next| (next, Retry::default()));
            let start = self.segments.partition_point(|it| it.info.id < page.first);
            let ids = self.segments[start..].iter().map(|it| it.info.id);
            let covered = ids.take_while(|&id| page.next.is_none_or(|next| id < next));
            left.extend(covered.filter(|id| {
                brief
                    .segments
                    .binary_search_by_key(id, |it| it.info.id)
                    .is_err()
            }));
        }
        self.remove(left);
        // By then the backups have closed an ended head, and made its directory.
        let due = now + timing.renewal();
        brief.segments.iter().for_each(|it| self.add(it, due));
        if self.unlisted.is_none() && self.sum != brief.sum {
            self.list_anew();
        }
    }

    /// Returns about how large the whole directory was, which its backup may have had to read.
    pub fn take_directory(&mut self, answer: DirectoryRuns, now: Time, timing: Timing) -> usize {
        let is_intact = checksum(&answer.runs) == answer.checksum;
        let Some(runs) = Runs::parse(answer.runs).filter(|_| is_intact) else {
            self.note_unreadable(answer.segment, now, timing);
            return 0;
        };
        let Some((_, index)) = self
            .take_asked(answer.segment)
            .zip(self.index_of(answer.segment).ok())
        else {
            return 0;
        };
        let author = answer.author.unwrap_or(self.log);
        let known = self.authors.iter().position(|&it| it == author);
        let segment = &mut self.segments[index];
        segment.entry_bytes = answer.entry_bytes;
        let author_index = known.unwrap_or(self.authors.len()) as u16;
        self.authors.extend(known.is_none().then_some(author));
        let length = segment.info.length as usize;
        let whole =
            (runs.words() * size_of::<u32>() * length).checked_div(answer.entry_bytes as usize);
        self.come.push_back((answer.segment, runs, author_index));
        whole.unwrap_or(length / 64)
    }

    pub fn note_unreadable(&mut self, id: SegmentId, now: Time, timing: Timing) {
        if let Some(want) = self.take_asked(id) {
            self.want_again(want, now, timing);
        }
    }

    /// Asks for what it lacks, but for no directory before `not_before`. Returns when to be called again.
    pub fn ask(&mut self, not_before: Time, timing: Timing, turn: &mut Turn) -> Time {
        let mut deadline = self.renew(timing, turn.now);
        if let Some((first, retry)) = &mut self.unlisted {
            if retry.fire(turn.now, timing.will_repeat())
                && let Some(master) = turn.map.master_of(self.log)
            {
                let (log, heir, first) = (self.log, self.ticket.owner, *first);
                turn.out.send(
                    master.profile.peer_addr,
                    ToMaster::WantList { log, heir, first },
                );
            }
            deadline = retry.due();
        }
        for late in Vec::from_iter(self.asked.extract_if(.., |it| turn.now >= it.due)) {
            self.want_again(late, turn.now, timing);
        }
        while self.asked.len() + self.come.len() < UNMERGED_MAX
            && let Some(&want) = self.wanted.front()
        {
            if turn.now < want.due.max(not_before) {
                deadline = deadline.min(want.due.max(not_before));
                break;
            }
            self.wanted.pop_front();
            self.ask_for(want, timing, turn);
        }
        let lacking = self.wanted.len() + self.asked.len() + self.come.len();
        self.is_warm =
            self.unlisted.is_none() && lacking <= if self.is_warm { LACKING_MAX } else { 0 };
        self.asked.iter().map(|it| it.due).fold(deadline, Time::min)
    }

    /// Merges and sweeps until that has used up `cells_left`. Returns whether more is to be done at once.
    pub fn work(&mut self, cells_left: &mut usize) -> bool {
        while *cells_left > 0
            && let Some((id, runs, author)) = self.come.front()
        {
            if let Ok(index) = self.index_of(*id) {
                let Some(number) = self.table.merge(*id, runs, cells_left) else {
                    break;
                };
                if let Some((earlier, _)) = self.segments[index].merged.replace((number, *author)) {
                    self.table.remove(earlier);
                }
            }
            self.table.stop_merging();
            self.come.pop_front();
        }
        self.table.sweep(cells_left) || !self.come.is_empty() && self.table.has_room()
    }

    /// Whether this list is the one in the end's digest (rule: a-will-is-a-cache), and has a hint for every segment.
    pub fn confirms(&self, end: &Manifest) -> bool {
        let is_head = |it: &LocatedSegment| {
            it.info.length == 0 || !it.holders.is_empty() && self.index_of(it.info.id).is_err()
        };
        (end.rest == Some(self.sum) || Mutant::HeirTrustsItsList.is_on())
            && end.seq_max.is_some()
            && end.segments.iter().all(is_head)
            && self
                .segments
                .iter()
                .all(|it| it.holders.iter().next().is_some())
    }

    pub fn list(&self) -> impl Iterator<Item = SegmentInfo> {
        self.segments.iter().map(|it| it.info)
    }

    pub fn take_table(&mut self) -> Table {
        self.table.stop_merging();
        std::mem::take(&mut self.table)
    }

    pub fn into_segments(self) -> impl Iterator<Item = Known> {
        let mut come = BTreeMap::from_iter(self.come.into_iter().map(|it| (it.0, (it.1, it.2))));
        self.segments.into_iter().map(move |it| {
            let loose = || {
                come.remove(&it.info.id)
                    .map(|it| (Listing::Loose(it.0.into()), it.1))
            };
            let listing = it
                .merged
                .map(|it| (Listing::Merged(it.0), it.1))
                .or_else(loose);
            Known {
                info: it.info,
                holders: it.holders,
                directory: listing.map(|(listing, author)| {
                    (listing, self.authors[usize::from(author)], it.entry_bytes)
                }),
            }
        })
    }

    /// A directory may have been wrong when it was loaded, or have gone bad here since. So all are loaded again, one
    /// by one (rule: directories-are-scrubbed). Returns when the next is due.
    fn renew(&mut self, timing: Timing, now: Time) -> Time {
        let (last, next) = &mut self.renewed;
        if next.fire(now, timing.ward_renewal()) && self.is_warm && self.wanted.is_empty() {
            let index = self.segments.partition_point(|it| it.info.id <= *last);
            if let Some(segment) = self.segments.get(index).or(self.segments.first()) {
                *last = segment.info.id;
                self.wanted.push_back(Want {
                    id: *last,
                    due: now,
                    attempts: 0,
                });
            }
        }
        next.due()
    }

    fn list_anew(&mut self) {
        if self.unlisted.is_none_or(|it| it.0 != SegmentId(0)) {
            Mark::BriefMissed.hit();
            self.unlisted = Some((SegmentId(0), Retry::default()));
        }
    }

    fn add(&mut self, briefed: &BriefedSegment, due: Time) {
        let mut holders = [NOBODY; COPIES];
        let indexes = briefed
            .holders
            .iter()
            .filter_map(|&it| self.backup_index(it));
        holders
            .iter_mut()
            .zip(indexes)
            .for_each(|(place, index)| *place = index);
        let (info, id, holders) = (briefed.info, briefed.info.id, Holders(holders));
        match self.index_of(id) {
            // A segment never changes once it is listed. If one did, the sums would differ.
            Ok(index) => self.segments[index].holders = holders,
            Err(index) => {
                let segment = Segment {
                    info,
                    holders,
                    entry_bytes: 0,
                    merged: None,
                };
                super::table::push_sparingly(&mut self.segments, segment);
                self.segments[index..].rotate_right(1);
                self.sum.add(&info);
                self.want(Want {
                    id,
                    due,
                    attempts: 0,
                });
            }
        }
    }

    fn remove(&mut self, mut ids: Vec<SegmentId>) {
        if ids.is_empty() {
            return;
        }
        ids.sort_unstable();
        for gone in (self.segments).extract_if(.., |it| ids.binary_search(&it.info.id).is_ok()) {
            self.sum.remove(&gone.info);
            gone.merged
                .into_iter()
                .for_each(|it| self.table.remove(it.0));
        }
    }

    /// All heirs turn to the same holder first, so that one read of its disk serves them all.
    fn ask_for(&mut self, want: Want, timing: Timing, turn: &mut Turn) {
        let Ok(index) = self.index_of(want.id) else {
            return;
        };
        let segment = &self.segments[index];
        let holders = Vec::from_iter(segment.holders.iter());
        let Some(turn_of) =
            (want.id.0 as usize + want.attempts as usize).checked_rem(holders.len())
        else {
            return self.want_again(want, turn.now, timing);
        };
        let read = Read {
            ticket: self.ticket,
            source: self.log,
            segment: segment.info,
            part: ReadPart::Directory(self.slots.clone()),
        };
        turn.out
            .send(self.backups[holders[turn_of]], ToBackup::Read(read));
        let due = turn.now
            + timing
                .failure_timeout
                .max(timing.will_repeat().pause(want.attempts));
        self.asked.push(Want { due, ..want });
    }

    fn want_again(&mut self, want: Want, now: Time, timing: Timing) {
        self.want(Want {
            id: want.id,
            due: now + timing.will_repeat().pause(want.attempts / COPIES as u32),
            attempts: want.attempts.saturating_add(1),
        });
    }

    fn want(&mut self, want: Want) {
        let place = self.wanted.partition_point(|it| it.due <= want.due);
        self.wanted.insert(place, want);
    }

    fn take_asked(&mut self, id: SegmentId) -> Option<Want> {
        let place = self.asked.iter().position(|it| it.id == id)?;
        if self.wanted.is_empty() {
            self.wanted.shrink_to(UNMERGED_MAX);
        }
        Some(self.asked.remove(place))
    }

    fn backup_index(&mut self, addr: Addr) -> Option<u16> {
        let next = u16::try_from(self.backups.len())
            .ok()
            .filter(|&it| it != NOBODY)?;
        let index = *self.backup_indexes.entry(addr).or_insert(next);
        self.backups.extend((index == next).then_some(addr));
        Some(index)
    }

    fn index_of(&self, id: SegmentId) -> Result<usize, usize> {
        self.segments.binary_search_by_key(&id, |it| it.info.id)
    }
}

impl Holders {
    pub fn iter(self) -> impl Iterator<Item = usize> {
        self.0
            .into_iter()
            .filter(|&it| it != NOBODY)
            .map(usize::from)
    }
}
