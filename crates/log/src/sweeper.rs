//! Walks the buffers to expire keys that nobody reads, and to drop tombstones that hide nothing.
//!
//! Both only turn live entries into garbage, so the cleaner need not know about either.

use crate::Log;
use crate::buffer::{Buffer, BufferId, Handle, Stage};
use crate::index::{SlotState, Tally};
use crate::survey::Survey;
use crate::turn::{BATCH_ENTRIES, Lookup, Turn};
use scatterback_format::entry::{Kind, Write};
use scatterback_probes::{Mark, Mutant};
use std::ops::Range;

const SWEEP_INTERVAL_MS: u64 = 100;
/// A sweep may find nothing, so it walks on credit, counted in entries. Time earns about 1% of a
/// core.
const CREDIT_PER_MS: usize = 200;
/// Earned by each sign that sweeping pays: a tombstone written or dropped, a write to a nearly full
/// log.
const CREDIT_PER_SIGN: usize = 24;
/// Time earns nothing for this long after a turn of replay, for which clients are waiting.
const REST_AFTER_REPLAY_MS: u64 = 200;
const CREDIT_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Sweeper {
    sweep: Option<Sweep>,
    /// How many there have been, which salts the next survey.
    sweeps: u64,
    /// How many more entries it may look at.
    credit: usize,
    credited_at_ms: u64,
    rest_ms: u64,
    started_at_ms: u64,
    /// Whether a tombstone may have come free since the last survey began.
    pub has_news: bool,
    /// The tombstones that the last sweep with a survey left. Well beyond that, the next starts
    /// early.
    tombstone_bytes: usize,
}

/// One walk through all buffers.
struct Sweep {
    survey: Option<Survey>,
    unvisited: Range<BufferId>,
    visit: Option<Visit>,
    /// The tombstones met so far that still hide a value on disk. Only a merge can set those free.
    needed_bytes: usize,
}

/// The walk through one buffer.
struct Visit {
    buffer: Handle,
    offset: usize,
    first_expiry_ms: u64,
}

impl Sweeper {
    /// Notes a sign that sweeping pays.
    pub fn encourage(&mut self) {
        self.credit = (self.credit + CREDIT_PER_SIGN).min(CREDIT_MAX);
    }

    pub fn give_way_to_replay(&mut self) {
        self.rest_ms = REST_AFTER_REPLAY_MS;
    }

    /// The buffer whose entries must stay where they are.
    pub fn visiting(&self) -> Option<Handle> {
        Some(self.sweep.as_ref()?.visit.as_ref()?.buffer)
    }

    /// A replayed tombstone has an old number and new graves, so the survey would wrongly clear it.
    pub fn discard_survey(&mut self) {
        self.has_news = true;
        if let Some(sweep) = &mut self.sweep {
            sweep.survey = None;
        }
    }
}

impl Log {
    /// Returns whether there is more to do at once.
    pub(crate) fn sweep(&mut self, wall_ms: u64, may_append: bool, write_waits: bool) -> bool {
        let sweeper = &mut self.sweeper;
        let elapsed_ms = wall_ms.abs_diff(std::mem::replace(&mut sweeper.credited_at_ms, wall_ms));
        let rested_ms = elapsed_ms.min(sweeper.rest_ms);
        sweeper.rest_ms -= rested_ms;
        let elapsed_ms = elapsed_ms - rested_ms;
        let earned = if write_waits {
            BATCH_ENTRIES * CREDIT_PER_SIGN
        } else {
            0
        };
        sweeper.credit = (sweeper.credit + earned + elapsed_ms.min(1000) as usize * CREDIT_PER_MS)
            .min(CREDIT_MAX);
        let Some(mut sweep) = self
            .sweeper
            .sweep
            .take()
            .or_else(|| self.start_sweep(wall_ms))
        else {
            return false;
        };
        let tolerated = self.tombstone_bytes_tolerated();
        let turn = &mut Turn::new(self.tombstone_bytes().saturating_sub(tolerated), tolerated);
        if sweep
            .survey
            .as_mut()
            .is_none_or(|survey| survey.advance(&self.buffers, turn))
        {
            while !turn.is_over() && self.sweeper.credit > 0 {
                if let Some(visit) = sweep.visit.take() {
                    sweep.visit = self.visit(visit, &mut sweep, wall_ms, may_append, turn);
                } else if let Some(handle) = self.buffers.first_of(sweep.unvisited.clone()) {
                    sweep.visit = self.start_visit(handle, &mut sweep, wall_ms);
                    turn.spend(100);
                } else {
                    if sweep.survey.is_some() {
                        self.sweeper.tombstone_bytes = self.tombstone_bytes();
                        self.limit_garbage_for_tombstones(sweep.needed_bytes);
                    }
                    return write_waits;
                }
            }
        }
        self.sweeper.sweep = Some(sweep);
        turn.is_over() || write_waits
    }

    /// Tombstones take room from the cleaner, and a recovery has to read them.
    fn tombstone_bytes_tolerated(&self) -> usize {
        (self.room_bytes() / 4).min(self.live_bytes() / 16 + self.config.segment_bytes)
    }

    fn start_sweep(&mut self, wall_ms: u64) -> Option<Sweep> {
        let piling_up = self.tombstone_bytes()
            > self.sweeper.tombstone_bytes + self.tombstone_bytes_tolerated() / 2;
        let wants_survey = self.sweeper.has_news && self.index.total.tombstone_bytes > 0;
        if wall_ms.abs_diff(self.sweeper.started_at_ms) < SWEEP_INTERVAL_MS
            && !(piling_up && wants_survey)
        {
            return None;
        }
        self.sweeper.started_at_ms = wall_ms;
        if self.index.total.tombstone_bytes == 0 {
            self.sweeper.tombstone_bytes = 0;
            self.limit_garbage_for_tombstones(0);
        }
        if !wants_survey
            && self
                .buffers
                .iter()
                .all(|(_, buffer)| buffer.first_expiry_ms >= wall_ms)
        {
            return None;
        }
        self.sweeper.has_news = false;
        self.sweeper.sweeps += 1;
        let survey =
            wants_survey.then(|| Survey::new(&self.buffers, self.last_seq, self.sweeper.sweeps));
        Some(Sweep {
            survey,
            unvisited: BufferId(0)..self.buffers.next_id(),
            visit: None,
            needed_bytes: 0,
        })
    }

    fn start_visit(&mut self, handle: Handle, sweep: &mut Sweep, wall_ms: u64) -> Option<Visit> {
        let Buffer {
            id,
            stage,
            live_tombstones,
            first_expiry_ms,
            ..
        } = self.buffers[handle];
        sweep.unvisited.start = BufferId(id.0 + 1);
        let has_tombstones = live_tombstones > 0 && sweep.survey.is_some();
        if matches!(stage, Stage::Compacting | Stage::Victim) {
            self.sweeper.has_news |= has_tombstones;
            return None;
        }
        let visit = Visit {
            buffer: handle,
            offset: 0,
            first_expiry_ms: u64::MAX,
        };
        (has_tombstones || first_expiry_ms < wall_ms).then_some(visit)
    }

    /// Looks at one batch of entries, and returns the visit if it is not finished.
    fn visit(
        &mut self,
        mut visit: Visit,
        sweep: &mut Sweep,
        wall_ms: u64,
        may_append: bool,
        turn: &mut Turn,
    ) -> Option<Visit> {
        let buffer = &self.buffers[visit.buffer];
        let (mut suspects, mut walked) = (Vec::new(), 0);
        while visit.offset < buffer.held.end && walked < 2 * BATCH_ENTRIES {
            let entry = buffer.entry(visit.offset);
            let expiry_ms = entry.expires_at_ms().unwrap_or(u64::MAX);
            if expiry_ms >= wall_ms {
                visit.first_expiry_ms = visit.first_expiry_ms.min(expiry_ms);
            }
            if expiry_ms < wall_ms || (entry.kind() == Kind::Tombstone && sweep.survey.is_some()) {
                suspects.push(self.start_lookup(self.buffers.location(visit.buffer, visit.offset)));
            }
            visit.offset += entry.len();
            walked += 1;
        }
        self.prefetch_cells(&suspects);
        turn.look_up(walked);
        turn.check(&suspects);
        self.sweeper.credit = self.sweeper.credit.saturating_sub(walked);
        for lookup in suspects {
            if self.buffers.entry(lookup.location).kind() == Kind::Tombstone {
                self.drop_tombstone(lookup, sweep);
            } else if !self.expire(lookup, may_append, turn) {
                // The next sweep must come here again.
                visit.first_expiry_ms = 0;
            }
        }
        let buffer = &mut self.buffers[visit.buffer];
        if visit.offset < buffer.held.end {
            return Some(visit);
        }
        buffer.first_expiry_ms = visit.first_expiry_ms;
        None
    }

    /// An expiry is a write like any other (rule: close-before-count). Returns whether the entry is dead now.
    fn expire(&mut self, lookup: Lookup, may_append: bool, turn: &mut Turn) -> bool {
        if self.find_live(lookup).is_none() {
            return true;
        }
        // A newer entry may still be to come, which the tombstone would hide.
        let is_replaying = self.index.state(lookup.hash.slot) == Some(SlotState::Replaying);
        if !may_append || is_replaying && !Mutant::ExpireDuringReplay.is_on() {
            return false;
        }
        turn.spend(300);
        let key = self.buffers.entry(lookup.location).key().to_vec();
        self.append(lookup.hash.slot, &[Write::tombstone(&key)])
            .inspect(|_| Mark::KeyExpiredUnread.hit())
            .inspect(|_| self.keys_expired += 1)
            .is_ok()
    }

    fn drop_tombstone(&mut self, lookup: Lookup, sweep: &mut Sweep) {
        let (Some(survey), Some(found)) = (&sweep.survey, self.find_live(lookup)) else {
            return;
        };
        // The graves speak only for this log, and a recovery would read the slot's sources too.
        let state = self.index.state(lookup.hash.slot);
        let mutated =
            state == Some(SlotState::Replayed) && Mutant::TombstoneDroppedWithSources.is_on();
        if state != Some(SlotState::Owned) && !mutated {
            Mark::TombstoneKeptForSource.hit();
            return;
        }
        let entry = self.buffers.entry(lookup.location);
        if entry.seq() > survey.last_seq || !self.is_saved(entry.seq()) {
            self.sweeper.has_news = true;
        } else if survey.may_hold(lookup.hash.fingerprint())
            && !Mutant::TombstoneDroppedEarly.is_on()
        {
            sweep.needed_bytes += Tally::of(entry).tombstone_memory_bytes();
        } else {
            Mark::TombstoneDropped.hit();
            self.index.remove(lookup.hash, found, Tally::of(entry));
            self.buffers.kill(lookup.location, None);
            self.sweeper.encourage();
        }
    }
}
