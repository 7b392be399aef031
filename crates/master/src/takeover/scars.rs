//! Making the scars for the lost parts of a source, and knowing a slot's scars before any of its
//! inherited keys is read (rule: scars-refuse-what-is-lost).
//!
//! A scar is replayed as if it had been in the lost part. So it needs no write, each owner that
//! reads the source makes it anew, and it is copied before the source is dropped.

use scatterback_format::directory::Runs;
use scatterback_format::scar::Scar;
use scatterback_log::{Log, scar_key};
use scatterback_probes::{Mark, Mutant, is_slot_unused};
use scatterback_protocol::losses::Losses;
use scatterback_protocol::takeover::Fetch;
use scatterback_protocol::{AssignmentId, LogId, SegmentId, Seq, Slot, SlotRange};
use std::collections::BTreeMap;

/// So many of one slot's scars are looked up at a time.
const LOOKUPS_MAX: usize = 64;

/// One lost part of a source.
pub struct LostPart<'a> {
    pub name: (LogId, SegmentId),
    pub below: Seq,
    /// Its key directory, with the log whose id seeds that.
    pub directory: Option<(LogId, &'a Runs)>,
}

/// How far the look-ups of each slot's scars have come. The map has their names.
#[derive(Default)]
pub struct Known(BTreeMap<Slot, Progress>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    First(usize),
    All,
}

impl LostPart<'_> {
    /// The entries of its scars in these slots, each of which has this slot epoch.
    pub fn scars(&self, slots: &[(SlotRange, AssignmentId)], losses: &Losses) -> Vec<u8> {
        let (mut entries, (log, part)) = (Vec::new(), self.name);
        for &(slots, epoch) in slots {
            for slot in slots.iter().filter(|it| !is_slot_unused(it.index())) {
                let (first, last) = (slot, slot);
                let select = |runs: &Runs| runs.select(&[SlotRange { first, last }]);
                let mut scar = Scar {
                    below: self.below,
                    cells: self.directory.map(|(author, runs)| (author, select(runs))),
                };
                if scar.cells.as_ref().is_some_and(|it| it.1.words() == 0) {
                    continue;
                }
                // If an earlier scar is among the loss, nothing says any more which keys that covered.
                let mut earlier = losses.parts_lost_by(slot).filter(|it| it.0 != log);
                if earlier.any(|it| scar.may_hold(slot, &scar_key(slot, it.0, it.1)))
                    && !Mutant::LostScarIsForgotten.is_on()
                {
                    scar.cells = None;
                }
                Mark::ScarMade.hit();
                scar.encode((slot, epoch), &scar_key(slot, log, part), &mut entries);
            }
        }
        entries
    }
}

impl Known {
    pub fn has_all(&self, slot: Slot) -> bool {
        self.0.get(&slot) == Some(&Progress::All) || Mutant::ServeBeforeScars.is_on()
    }

    /// Has `start` look up those that are not settled, and returns what is to be waited for. It
    /// fails with `no_memory` if one has been found, and the log has no room for it.
    pub fn fetch<E>(
        &mut self,
        slot: Slot,
        log: &mut Log,
        no_memory: E,
        mut start: impl FnMut(&[u8], &mut Log) -> Result<Fetch, E>,
    ) -> Result<Fetch, E> {
        let Progress::First(mut done) = *self.0.entry(slot).or_insert(Progress::First(0)) else {
            return Ok(Fetch::Ended);
        };
        let (losses, mut awaited) = (log.losses().clone(), Vec::new());
        for (source, part) in losses.parts_lost_by(slot).skip(done) {
            let key = scar_key(slot, source, part);
            let settled = |log: &Log| {
                let entry = log.settled((slot, &key), log.get(slot, &key), Seq(u64::MAX));
                entry.map(|it| it.map(|it| it.seq))
            };
            if settled(log).is_err() {
                let fetch = start(&key, log)?;
                awaited.extend((fetch != Fetch::Ended).then_some(fetch));
            }
            if settled(log).is_ok_and(|it| it != log.seq_of(slot, &key)) {
                return Err(no_memory);
            }
            done += usize::from(awaited.is_empty());
            if awaited.len() >= LOOKUPS_MAX {
                break;
            }
        }
        let progress = awaited
            .first()
            .map_or(Progress::All, |_| Progress::First(done));
        self.0.insert(slot, progress);
        Ok(awaited.first().copied().unwrap_or(Fetch::Ended))
    }
}
