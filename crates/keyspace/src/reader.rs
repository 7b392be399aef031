//! Finds the entry that counts for a key, or what has to be fetched first.

use crate::outcome::{Cause, Outcome, Stop};
use crate::ties;
use crate::view::{Effects, LOOKUP_WORK, check_work};
use scatterback_log::{Encoded, Entry, Intent, Kind, Log, Superseded, decision_key};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::{Seq, Slot};
use std::ops::Range;

/// For each unsaved version of a key that a read of what is saved has to step back through.
const UNDO_WORK: usize = 128;

/// The parts of a [`View`](crate::view::View) that have these names.
pub(crate) struct Reader<'v, 'a> {
    pub slot: Slot,
    pub final_above: Option<Seq>,
    pub is_of_saved: bool,
    pub part: Option<Range<usize>>,
    pub effects: &'v mut Effects<'a>,
}

/// What [`Reader::find`] gives in a slot that is all in memory, with far fewer steps. None if a lock, a scar or an
/// intent makes that necessary.
#[inline(always)]
pub(crate) fn find_plain<'l>(
    log: &'l Log,
    (slot, key): (Slot, &[u8]),
    effects: &mut Effects,
) -> Option<Option<Encoded<'l>>> {
    if log.scars(slot).is_some() || log.locks.forbid(key, false) {
        return None;
    }
    scatterback_probes::lag();
    let Some((entry, is_unsaved)) = log.get_encoded(slot, key) else {
        return Some(None);
    };
    (entry.kind() != Kind::Intent).then(|| {
        effects.work += (key.len() + entry.rest().len()) / 4;
        note(effects, (entry.kind(), entry.seq()), || is_unsaved);
        Some(entry)
    })
}

/// Notes what the reply must wait for, now that it has met this entry.
#[inline]
fn note(effects: &mut Effects, (kind, seq): (Kind, Seq), is_unsaved: impl FnOnce() -> bool) {
    if kind.is_key() {
        effects.newest_key = effects.newest_key.max(seq);
    }
    // A page is reached only through its collection's key, which is written with every change.
    if kind != Kind::Page && is_unsaved() && !Mutant::ReadShowsUnsaved.is_on() {
        effects.newest_seen = effects.newest_seen.max(seq);
    }
}

impl<'a> Reader<'_, 'a> {
    /// Also notes what the reply must wait for.
    #[inline]
    pub fn find<'l>(&mut self, log: &'l Log, key: &'a [u8]) -> Outcome<Option<Entry<'l>>> {
        if log.locks.forbid_short_read(key) {
            return Err(Stop::Held(self.slot, Cause::Locked));
        }
        let mut entry = log.unless_lost(self.slot, key, self.settled_entry(log, key)?);
        if let Some(intent) = entry.as_ref().and_then(Intent::of) {
            entry = Some(self.current_version(log, intent)?);
        }
        if let Some(it) = entry {
            let is_unsaved = || !log.is_saved(it.seq) && log.is_unsaved(self.slot, key);
            note(self.effects, (it.kind, it.seq), is_unsaved);
        }
        Ok(entry)
    }

    /// The key's entry as it is stored, which may be an intent.
    #[inline]
    fn settled_entry<'l>(&mut self, log: &'l Log, key: &'a [u8]) -> Outcome<Option<Entry<'l>>> {
        scatterback_probes::lag();
        let (slot, not_ready) = (self.slot, Stop::Held(self.slot, Cause::NotReady));
        if let Some(part) = self
            .part
            .take()
            .filter(|_| !self.is_of_saved && self.final_above.is_none())
        {
            let (entry, checked_bytes) = log.get_part(slot, key, part).unzip();
            self.effects.work += checked_bytes.unwrap_or(0) / 4;
            return Ok(entry);
        }
        let mut entry = match self.is_of_saved {
            true => {
                let mut steps = 0;
                let entry = log.get_saved(slot, key, &mut steps);
                self.effects.work += steps * UNDO_WORK;
                entry.map_err(|Superseded| not_ready.clone())?
            }
            false => log.get(slot, key),
        };
        if let Some(final_above) = self
            .final_above
            .filter(|_| !Mutant::ServeBeforeFinal.is_on())
        {
            let Ok(settled) = log.settled((slot, key), entry, final_above) else {
                self.effects.awaited.push(key);
                return Err(not_ready);
            };
            if settled.is_some_and(|it| ties::awaits_check(&it, log, Some(final_above))) {
                return Err(not_ready);
            }
            Mark::ServedWhileRestoring.hit();
            entry = settled;
        }
        self.effects.work += entry.as_ref().map_or(0, check_work);
        Ok(entry)
    }

    /// The decision is read like any key, so it is fetched in a recovery, and the reply waits until
    /// it is saved (rule: one-record-decides).
    #[cold]
    fn current_version<'l>(&mut self, log: &'l Log, intent: Intent<'l>) -> Outcome<Entry<'l>> {
        self.effects.work += LOOKUP_WORK;
        let arena = self.effects.awaited.bump();
        let key = arena.alloc_slice_copy(&decision_key(self.slot, intent.commit));
        Mark::IntentRead.hit();
        let decision = match Mutant::UnfetchedDecisionIsAbsent.is_on() {
            true => log.get(self.slot, key),
            false => self.find(log, key)?,
        };
        if let Some(lost) = decision.filter(|it| it.kind == Kind::Lost) {
            return Ok(lost);
        }
        if decision.is_some_and(|it| it.kind == Kind::Promise) && !Mutant::ReadPastPromise.is_on() {
            let counts = log.outcome(self.slot, intent.commit);
            return Ok(intent.current(counts.ok_or(Stop::Held(self.slot, Cause::Locked))?));
        }
        Ok(intent.current(decision.is_some_and(|it| it.kind == Kind::Decision)))
    }
}
