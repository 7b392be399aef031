//! All the logs of which this master is a standing heir, and what they may take of its memory, its thread and the
//! backups' disks.

use super::ward::Ward;
use crate::Turn;
use scatterback_log::Log;
use scatterback_probes::Mark;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::takeover::{DirectoryRuns, Read, Ticket};
use scatterback_protocol::will::Brief;
use scatterback_protocol::{Addr, LogId, Retry, SlotRange, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// So many cells are merged in a turn, which takes about 50 µs.
const TURN_CELLS: usize = 2048;
/// The backups read so many bytes of directories a second for one heir.
const BYTES_PER_SECOND: f64 = 20e6;
/// A smaller read costs a disk as much.
const READ_BYTES_MIN: usize = 4096;
/// Tickets from this one on are the wards'.
const FIRST_TICKET: u64 = 1 << 62;
/// So many connections are used at a time, to keep them open.
const TOUCHED_MAX: usize = 16;

pub struct Wards {
    last_ticket: Ticket,
    timing: Timing,
    all: BTreeMap<LogId, Entry>,
    /// What the wards took at the last look.
    bytes: usize,
    /// The most that the log can grow by between two looks.
    margin_bytes: usize,
    /// Nothing is to be done before this.
    due: Time,
    /// No directory is asked for before this.
    next_read: Time,
    /// The backups whose connections have yet to be used in this round, and the pause between batches.
    untouched: (Vec<Addr>, Duration),
    next_touch: Retry,
}

struct Entry {
    slots: Vec<SlotRange>,
    /// None while memory is short.
    ward: Option<Ward>,
    /// What it took when it was last dropped.
    dropped_bytes: usize,
    briefed_at: Time,
}

impl Wards {
    pub fn new(owner: LogId, margin_bytes: usize, timing: Timing) -> Wards {
        Wards {
            last_ticket: Ticket {
                owner,
                number: FIRST_TICKET,
            },
            timing,
            all: BTreeMap::new(),
            bytes: 0,
            margin_bytes,
            due: Time::NEVER,
            next_read: Time(0),
            untouched: Default::default(),
            next_touch: Retry::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn entries(&self) -> usize {
        self.wards().map(Ward::entries).sum()
    }

    /// How many slots it is the standing heir of, and how many of those are warm.
    pub fn slots(&self) -> (usize, usize) {
        let slots = self
            .all
            .values()
            .flat_map(|it| &it.slots)
            .map(|it| it.count());
        (slots.sum(), self.wards().map(Ward::warm_slots).sum())
    }

    pub fn take_brief(&mut self, brief: Brief, log: &Log, turn: &Turn) {
        // A master that was declared dead may go on, but its log's end is behind it.
        if turn.map.master_of(brief.log).is_none() {
            return;
        }
        self.due = turn.now;
        if brief.slots.is_empty() || !brief.slots.is_sorted_by(|one, next| one.last < next.first) {
            self.all.remove(&brief.log);
            return;
        }
        let entry = self.all.entry(brief.log).or_insert_with(|| Entry {
            slots: Vec::new(),
            ward: None,
            dropped_bytes: 0,
            briefed_at: turn.now,
        });
        (entry.slots, entry.briefed_at) = (brief.slots.clone(), turn.now);
        // The directories that it has lack the new slots.
        entry
            .ward
            .take_if(|ward| !brief.slots.iter().all(|&it| ward.covers(it)));
        let needed = self.margin_bytes * 2 + entry.dropped_bytes * 2;
        if entry.ward.is_none() && log.has_room_beside_replays(needed) {
            self.last_ticket.number += 1;
            entry.ward = Some(Ward::new(brief.log, self.last_ticket, brief.slots.clone()));
        }
        if let Some(ward) = &mut entry.ward {
            ward.take_brief(brief, turn.now, self.timing);
        }
    }

    pub fn has_ticket(&self, ticket: Ticket) -> bool {
        ticket.number >= FIRST_TICKET
    }

    pub fn take_directory(&mut self, answer: DirectoryRuns, now: Time) {
        let (ticket, timing) = (answer.ticket, self.timing);
        if let Some(bytes) = self
            .ward_mut(ticket)
            .map(|it| it.take_directory(answer, now, timing))
        {
            let cost = Duration::from_secs_f64(bytes.max(READ_BYTES_MIN) as f64 / BYTES_PER_SECOND);
            // A timer is coarser than the pause that a small directory earns.
            let earliest = now.back_by(timing.lookup_hedge());
            (self.next_read, self.due) = (self.next_read.max(earliest) + cost, now);
        }
    }

    pub fn note_unreadable(&mut self, read: &Read, now: Time) {
        let timing = self.timing;
        if let Some(ward) = self.ward_mut(read.ticket) {
            ward.note_unreadable(read.segment.id, now, timing);
            self.due = now;
        }
    }

    pub fn get(&self, log: LogId) -> Option<&Ward> {
        self.all.get(&log)?.ward.as_ref()
    }

    /// Its master is dead, and a takeover goes on with it.
    pub fn take(&mut self, log: LogId) -> Option<Ward> {
        let ward = self.all.remove(&log)?.ward;
        self.count_bytes();
        ward
    }

    /// A dead log stays a ward while its slots have no owner, or while this master `awaits` its end.
    pub fn follow_map(&mut self, map: &ClusterMap, awaits: impl Fn(LogId) -> bool) {
        let is_needed = |log| {
            map.master_of(log).is_some() || awaits(log) || map.assignments().any(|it| it.log == log)
        };
        self.all.retain(|&log, _| is_needed(log));
        self.count_bytes();
    }

    /// Drops the largest ward if the log, which counts them as used, may need their memory. Returns whether it has.
    pub fn make_room(&mut self, log: &Log) -> bool {
        if self.bytes == 0 || log.has_room_beside_replays(self.margin_bytes) {
            return false;
        }
        let bytes_of = |it: &Entry| it.ward.as_ref().map_or(0, Ward::bytes);
        if let Some((log, entry)) = self.all.iter_mut().max_by_key(|it| bytes_of(it.1)) {
            Mark::WardDropped.hit();
            (entry.dropped_bytes, entry.ward) = (bytes_of(entry), None);
            tracing::info!(%log, bytes = entry.dropped_bytes, "memory is short; dropping a ward's key directories");
        }
        self.count_bytes();
        true
    }

    /// Does a short turn's work, and returns when to be called again. A master that `is_busy` asks for no directory.
    pub fn poll(&mut self, is_busy: bool, turn: &mut Turn) -> Time {
        if turn.now < self.due {
            return self.due;
        }
        (self.all).retain(|_, it| turn.now < it.briefed_at + self.timing.ward_kept());
        if is_busy {
            self.next_read = self.next_read.max(turn.now + self.timing.retry());
        }
        let (mut cells_left, mut due) = (TURN_CELLS, self.touch_connections(turn));
        for ward in self.all.values_mut().filter_map(|it| it.ward.as_mut()) {
            if ward.work(&mut cells_left) {
                due = turn.now;
            }
            due = due.min(ward.ask(self.next_read, self.timing, turn));
        }
        self.count_bytes();
        self.due = if self.all.is_empty() {
            Time::NEVER
        } else {
            due
        };
        self.due
    }

    /// Each of a takeover's first look-ups would otherwise have to dial.
    fn touch_connections(&mut self, turn: &mut Turn) -> Time {
        if self.next_touch.is_due(turn.now) {
            if self.untouched.0.is_empty() {
                let backups = BTreeSet::from_iter(self.wards().flat_map(Ward::backups));
                let up = turn.map.up().filter(|it| it.log != self.last_ticket.owner);
                let up = Vec::from_iter(
                    up.map(|it| it.profile.peer_addr)
                        .filter(|it| backups.contains(it)),
                );
                let batches = up.len().div_ceil(TOUCHED_MAX).max(1);
                self.untouched = (up, self.timing.connections_touched() / batches as u32);
            }
            let (untouched, pause) = &mut self.untouched;
            for backup in untouched.drain(untouched.len().saturating_sub(TOUCHED_MAX)..) {
                turn.out.send(backup, ToBackup::KeepOpen);
            }
            self.next_touch.fire(turn.now, *pause);
        }
        self.next_touch.due()
    }

    fn count_bytes(&mut self) {
        self.bytes = self.wards().map(Ward::bytes).sum();
    }

    fn wards(&self) -> impl Iterator<Item = &Ward> {
        self.all.values().filter_map(|it| it.ward.as_ref())
    }

    fn ward_mut(&mut self, ticket: Ticket) -> Option<&mut Ward> {
        let mut wards = self.all.values_mut().filter_map(|it| it.ward.as_mut());
        wards.find(|it| it.ticket() == ticket)
    }
}
