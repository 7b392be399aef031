//! A view's time, and what is done with its writes once its commands have run.

use super::{AWAITED_MAX, Effects, LOOKUP_WORK, Source, Summary, TIED_IN_LOG_MAX, View};
use crate::outcome::{Cause, Outcome, Stop, too_large};
use crate::plan::{Plan, Sizes};
use crate::ties::{self, Togetherness};
use crate::{loan, survey};
use scatterback_log::{Gap, KEY_BYTES_MAX, Log, Ties, Write, hidden_tag};
use scatterback_protocol::Seq;
use std::collections::BTreeMap;

/// How far a transaction of nothing but `TIME` moves the time on.
const PLAIN_MICROS_MAX: u16 = 2000;

impl<'a> View<'a, '_> {
    /// What it has written so far.
    pub fn writes(&self) -> &[Write<'a>] {
        &self.effects.writes
    }

    /// How many fields of hashes the request has found expired.
    pub fn expired_fields(&self) -> u64 {
        self.effects.expired_fields
    }

    /// Whether a key with this time of expiry has expired.
    pub fn is_past(&self, expires_at_ms: Option<u64>) -> bool {
        let end_ms = expires_at_ms.map(|at| self.calendar.end_ms(at));
        if self.expiry_ms < self.shown_ms() && end_ms.is_some_and(|it| it <= self.shown_ms()) {
            self.has_lagged.set(true);
        }
        let passed_ms = end_ms.filter(|&it| it <= self.expiry_ms);
        passed_ms.inspect(|&it| self.take_for_past(it)).is_some()
    }

    /// The millisecond that `TIME` would show.
    pub fn shown_ms(&self) -> u64 {
        self.wall_ms.saturating_add(u64::from(self.micros / 1000))
    }

    /// The request has been shown the time, and from now on judges expiry by that.
    pub fn note_time_shown(&mut self, is_scripted: bool) {
        (self.has_used_micros, self.expiry_ms) = (true, self.shown_ms());
        // A script takes longer than its microsecond. Plain commands would leave the clock behind.
        self.steps_micros |= is_scripted || self.micros < PLAIN_MICROS_MAX;
    }

    /// Whether it has judged a deadline by an earlier time than it was then shown.
    pub fn has_two_times(&self) -> bool {
        self.has_used_micros && self.has_lagged.get()
    }

    /// The deadline for a date that the client has named.
    pub fn deadline_at(&self, date_ms: u64) -> u64 {
        self.calendar.deadline_at(date_ms, self.wall_ms, self.level)
    }

    /// The date from which lifetimes count (rule: clocks-are-outvoted).
    pub fn origin_ms(&self) -> u64 {
        self.calendar.date_ms(self.now_ms().max(self.latest_ms))
    }

    /// The time of the request, in milliseconds.
    pub fn now_ms(&self) -> u64 {
        self.has_used_time.set(true);
        self.wall_ms
    }

    /// The same where a wrong time does no harm.
    pub fn rough_ms(&self) -> u64 {
        self.wall_ms
    }

    /// Whether the request has read the time, or found that one has passed. To take a key for alive
    /// does not count, since keys may expire late (rule: clocks-are-outvoted).
    pub fn has_used_time(&self) -> bool {
        self.has_used_time.get()
    }

    /// The latest time that the request has taken for past, which is 0 if it has found nothing expired.
    pub fn passed_ms(&self) -> u64 {
        self.passed_ms.get()
    }

    pub(crate) fn take_for_past(&self, at_ms: u64) {
        self.has_used_time.set(true);
        self.passed_ms.update(|it| it.max(at_ms));
    }

    /// Counts a use of the time by a part of the request that had a view of its own.
    pub fn count_use_of_time(&self, is_used: bool) {
        self.has_used_time.update(|it| it || is_used);
    }

    /// Ends the view, so that its writes can be appended to the log that it borrowed.
    pub fn into_effects(mut self) -> Effects<'a> {
        self.effects.work += self.prefetch_work;
        self.effects
    }

    /// For giving the writes their dates.
    pub fn writes_mut(&mut self) -> &mut [Write<'a>] {
        &mut self.effects.writes
    }

    /// Gives the writes their ties, once the request has run (rule: no-torn-transactions).
    #[inline]
    pub fn tie_writes(&mut self) {
        let writes = &mut self.effects.writes;
        if writes.len() > 1 || !writes.is_empty() && !self.inherited.is_empty() {
            let (place, may_tie) = match self.source {
                Source::Log(log) => ((Some(log), self.slot, log.last_seq()), self.may_tie),
                // A trade's writes only inherit here. Each slot's owner adds the rest.
                _ => ((None, self.slot, Seq(0)), false),
            };
            let may_tie = may_tie && self.togetherness == Togetherness::Needed;
            // It is too late to refuse the request for this, but it shortens the turn.
            self.effects.work += ties::tie(writes, &mut self.inherited, may_tie, place, self.arena);
        }
    }

    /// Ends a job's run: reserves the keys that it writes, ties them, and puts them in order.
    pub fn plan(&mut self, sizes: Sizes) -> Outcome<Plan> {
        self.check_deadline()?;
        let Source::Loan(source) = &self.source else {
            unreachable!("only a job has a plan")
        };
        let (loan, writes) = (&source.0, &mut self.effects.writes);
        let mut has_intent = false;
        for write in (writes.iter()).filter(|it| !it.key.starts_with(&hidden_tag(self.slot))) {
            has_intent |= loan.with_key(write.key, true, |log| {
                Ok(log.is_intent(self.slot, write.key))
            })?;
        }
        let may_tie = self.may_tie && self.togetherness == Togetherness::Needed;
        let is_quick = writes.len() + self.inherited.len() <= TIED_IN_LOG_MAX;
        let mut tie = |log: Option<&Log>, after| {
            ties::tie(
                writes,
                &mut self.inherited,
                may_tie,
                (log, self.slot, after),
                self.arena,
            )
        };
        match is_quick {
            true => loan.with_log(|log| tie(Some(log), log.last_seq()))?,
            false => tie(None, loan.with_log(|log| log.last_seq())?),
        };
        // Tidying may yet write that key's old value with a number that would pass for this request's.
        for write in writes
            .iter_mut()
            .filter(|it| has_intent && it.ties != Ties::None)
        {
            write.ties = ties::unlisted(write.ties, self.arena);
        }
        let new_ids = loan.new_ids.clone();
        self.check_gap()?;
        self.check_sizes()?;
        let writes = &self.effects.writes;
        self.set_aside(writes.iter().map(Write::encoded_bytes).sum())?;
        Ok(Plan::new(self.slot, writes, &new_ids, sizes))
    }

    /// Takes on what a job has done, with the writes of its last record. Those have their ties.
    pub fn adopt<'w>(&mut self, job: &Summary, writes: impl Iterator<Item = Write<'w>>) {
        let (effects, arena) = (&mut self.effects, self.arena);
        for write in writes {
            effects.work += LOOKUP_WORK / 2 + write.encoded_bytes();
            effects.writes.push(Write {
                kind: write.kind,
                expires_at_ms: write.expires_at_ms,
                key: arena.alloc_slice_copy(write.key),
                value: arena.alloc_slice_copy(write.value),
                ties: loan::copy_ties(write.ties, arena),
                dates: write.dates,
            });
        }
        (effects.awaited).extend(job.awaited.iter().map(|it| &*arena.alloc_slice_copy(it)));
        (effects.only_removes, effects.only_expiries) = (job.only_removes, job.only_expiries);
        effects.newest_seen = effects.newest_seen.max(job.newest_seen);
        effects.are_sizes_checked = true;
        effects.hits += job.counts[0];
        effects.misses += job.counts[1];
        effects.expired += job.counts[2];
        effects.expired_fields += job.expired_fields;
        self.count_use_of_time(job.has_used_time);
        self.passed_ms.update(|it| it.max(job.passed_ms));
        self.rely_on(job.first_expiry_ms);
        self.may_tie = false;
    }

    /// Ends a job's view.
    pub fn into_summary(self) -> Summary {
        let effects = self.effects;
        let awaited = effects.awaited.iter().take(AWAITED_MAX);
        Summary {
            only_removes: effects.only_removes,
            has_used_time: self.has_used_time.get(),
            passed_ms: self.passed_ms.get(),
            shown_us: match self.has_used_micros {
                true => (self.wall_ms.saturating_mul(1000)).saturating_add(self.micros.into()),
                false => 0,
            },
            has_met_later: matches!(&self.source, Source::Loan(it) if it.0.has_met_later.get()),
            work: effects.work,
            only_expiries: effects.only_expiries,
            newest_seen: effects.newest_seen,
            first_expiry_ms: effects.first_expiry_ms,
            awaited: awaited.map(|it| it.to_vec()).collect(),
            counts: [effects.hits, effects.misses, effects.expired],
            expired_fields: effects.expired_fields,
        }
    }

    /// Holds a request whose writes a check after a loss could yet undo, or be misled by.
    pub fn check_gap(&mut self) -> Outcome {
        let gap = match &self.source {
            Source::Log(log) => log.gap(self.slot),
            Source::Loan(loan) => loan.0.terms.gap,
            Source::Borrowed(_) => None,
        };
        let Some(gap) = gap else {
            return Ok(());
        };
        let (slot, final_above, effects) = (self.slot, self.final_above, &mut self.effects);
        let has_read = effects.hits + effects.misses > 0;
        let mut outcome = Ok(());
        for write in (effects.writes.iter()).filter(|it| gap.bars(it, has_read, final_above)) {
            let awaited = |log: &Log| survey::awaited_by(write, log, slot, final_above);
            let awaited = match (&self.source, gap) {
                (Source::Log(log), Gap::Open) => awaited(log),
                (Source::Loan(loan), Gap::Open) => loan.0.with_log(|log| awaited(log))?,
                _ => return Err(Stop::Held(slot, Cause::NotReady)),
            };
            if let Some(key) = awaited {
                effects.awaited.push(self.arena.alloc_slice_copy(&key));
                outcome = Err(Stop::Held(slot, Cause::NotReady));
            }
        }
        outcome
    }

    /// Whether no scar covers this page, if a job can tell that without a copy of it.
    pub(crate) fn is_surely_sound(&mut self, page: &[u8]) -> Outcome<bool> {
        self.charge(LOOKUP_WORK)?;
        match &self.source {
            Source::Loan(loan) if self.final_above.is_none() => {
                loan.0.with_log(|log| !log.is_lost(self.slot, page))
            }
            _ => Ok(false),
        }
    }

    /// For a `copy` whose original is then deleted, which writes none of its pages.
    pub fn moving(&mut self, copy: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        let earlier = self.effects.oversized.len();
        copy(self)?;
        let pages = self.effects.oversized[earlier..].iter().map(|it| it.0);
        self.effects.left_behind.extend(pages);
        Ok(())
    }

    /// For a job or a trade, whose records the log cannot judge one by one. A value from a log with larger segments
    /// may be written again or moved, but not grow or be multiplied.
    pub fn check_sizes(&self) -> Outcome {
        let (most, writes) = (self.value_bytes_max(), &self.effects.writes);
        let mut read = BTreeMap::from_iter(self.effects.oversized.iter().copied());
        let gone = writes
            .iter()
            .map(|it| &it.key)
            .chain(&self.effects.left_behind);
        let replaced = gone.filter_map(|key| read.remove(key));
        let written = writes
            .iter()
            .map(|it| it.value.len())
            .filter(|&it| it > most);
        let (mut replaced, mut written) = (Vec::from_iter(replaced), Vec::from_iter(written));
        replaced.sort_unstable();
        written.sort_unstable();
        let fit = written
            .into_iter()
            .rev()
            .all(|it| Some(it) <= replaced.pop())
            && writes.iter().all(|it| it.key.len() <= KEY_BYTES_MAX);
        fit.then_some(()).ok_or_else(|| too_large(most))
    }
}
