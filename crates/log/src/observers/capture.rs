//! Reads a whole slot as it was at one instant, over many turns, while it goes on changing.
//!
//! A *capture* scans the slot's index in the order of hashes, and passes over every entry that is
//! newer than itself. A write that replaces an older entry ahead of the scan first *preserves* a
//! copy of it. So each entry of that instant is given out exactly once, by the scan or as a copy.
//!
//! A write never waits for a capture. If the copies take too much memory, or nobody comes for them,
//! the capture is dropped, and its reader starts again.

use super::trail::{self, Trail};
use crate::store::damage::Verify;
use crate::store::{KeyHash, Observer, Store};
use crate::tail::SlotAsOf;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_probes::Mutant;
use scatterback_protocol::trail::Changes;
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::VecDeque;

/// A step ends after this many bytes or entries. A read may have to wait for one step, so it should
/// take no longer than a few requests do.
const STEP_BYTES: usize = 16 << 10;
const STEP_ENTRIES: usize = 64;
const CAPTURES_MAX: usize = 64;
/// This bounds all captures together. This memory is not part of the log's.
const PRESERVED_BYTES_MAX: usize = 64 << 20;
const IDLE_MS_MAX: u64 = 30_000;

/// One part of a slot.
#[derive(Debug)]
pub struct CaptureStep {
    /// Entries in the format of the log.
    pub entries: Vec<u8>,
    /// The cursor of the next step, if there is one. It can be used only once.
    pub next: Option<u64>,
    /// How many bytes of copies are waiting. While there are any, the reader should not pause.
    pub preserved_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Captures {
    open: Vec<Capture>,
    steps: u32,
    pub trail: Option<Box<Trail>>,
    /// The highest number of an entry that may have changed what a snapshot holds.
    pub last_change: Seq,
}

struct Capture {
    slot: Slot,
    /// The instant: entries with higher numbers came later.
    last_seq: Seq,
    /// The keys of the promises in whose place it is to give out their decisions, once those are known.
    promised: Vec<[u8; 12]>,
    /// The lowest hash that the scan has yet to visit. None once it has ended.
    unscanned: Option<u32>,
    /// The copies are kept in chunks of about [`STEP_BYTES`].
    preserved: VecDeque<Vec<u8>>,
    preserved_bytes: usize,
    cursor: u64,
    used_at_ms: u64,
}

impl Captures {
    /// Takes the first step through a slot in this state.
    pub fn begin(
        &mut self,
        store: &Store,
        slot: Slot,
        state: SlotAsOf,
        mut promised: Vec<[u8; 12]>,
        wall_ms: u64,
    ) -> Option<CaptureStep> {
        promised.retain(|_| !Mutant::FeedCopyLacksPromises.is_on());
        let mut capture = Capture {
            slot,
            last_seq: state.last_seq,
            promised,
            unscanned: Some(0),
            preserved: VecDeque::new(),
            preserved_bytes: 0,
            cursor: 0,
            used_at_ms: wall_ms,
        };
        for entry in state.replaced {
            capture.shown(entry).inspect(|it| capture.keep(it));
        }
        (self.open.len() < CAPTURES_MAX).then(|| self.step(store, capture, wall_ms))
    }

    /// Returns None if the capture has been dropped, or the cursor has been used before.
    pub fn resume(
        &mut self,
        store: &Store,
        slot: Slot,
        cursor: u64,
        wall_ms: u64,
    ) -> Option<CaptureStep> {
        let open = &mut self.open;
        let position = open
            .iter()
            .position(|it| (it.slot, it.cursor) == (slot, cursor))?;
        let capture = open.swap_remove(position);
        Some(self.step(store, capture, wall_ms))
    }

    fn step(&mut self, store: &Store, mut capture: Capture, wall_ms: u64) -> CaptureStep {
        let entries = match capture.preserved.pop_front() {
            Some(copies) => {
                capture.preserved_bytes -= copies.len();
                copies
            }
            None => capture.scan(store),
        };
        let preserved_bytes = capture.preserved_bytes;
        let next = (!capture.is_given_out() || !capture.promised.is_empty()).then(|| {
            // Only one log ever has a slot under one assignment, so no other log takes this cursor.
            let assignment = store.index().assignment(capture.slot).unwrap_or_default();
            self.steps = self.steps.wrapping_add(1).max(1);
            let cursor = u64::from(assignment.0) << 32 | u64::from(self.steps);
            (capture.cursor, capture.used_at_ms) = (cursor, wall_ms);
            self.open.push(capture);
            cursor
        });
        CaptureStep {
            entries,
            next,
            preserved_bytes,
        }
    }

    pub fn is_in_doubt(&self, slot: Slot, cursor: u64) -> bool {
        let is_waiting = |it: &Capture| it.is_given_out() && !it.promised.is_empty();
        (self.open.iter()).any(|it| (it.slot, it.cursor) == (slot, cursor) && is_waiting(it))
    }

    pub fn read_trail(
        &mut self,
        slots: SlotRange,
        (after, saved, last_seq): (Seq, Seq, Seq),
        wall_ms: u64,
    ) -> Changes {
        let trail = self
            .trail
            .get_or_insert_with(|| Trail::new(last_seq).into());
        trail.used_at_ms = wall_ms;
        trail.read(slots, after, saved)
    }

    pub fn forget_slot(&mut self, slot: Slot) {
        self.open.retain(|capture| capture.slot != slot);
    }

    /// Their readers start again.
    pub fn forget_all(&mut self) {
        (self.open, self.trail) = (Vec::new(), None);
    }

    pub fn forget_idle(&mut self, wall_ms: u64) {
        let is_idle = |used_at_ms: u64| used_at_ms.abs_diff(wall_ms) >= IDLE_MS_MAX;
        self.open.retain(|capture| !is_idle(capture.used_at_ms));
        self.trail.take_if(|trail| is_idle(trail.used_at_ms));
    }

    /// Copies `old`, which is about to be replaced, for each capture that has yet to give it out.
    #[cold]
    fn preserve(&mut self, key: KeyHash, old: Encoded) {
        let mut total: usize = self.open.iter().map(|it| it.preserved_bytes).sum();
        self.open.retain_mut(|capture| {
            let is_ahead = capture.unscanned.is_some_and(|from| key.hash >= from);
            let is_wanted = capture.slot == key.slot && is_ahead;
            let Some(old) = is_wanted.then(|| capture.shown(old.verified())).flatten() else {
                return true;
            };
            if total + old.len() > PRESERVED_BYTES_MAX {
                total -= capture.preserved_bytes;
                return false;
            }
            capture.keep(old);
            total += old.len();
            true
        });
    }
}

impl Observer for Captures {
    #[inline]
    fn observe(&mut self, hash: KeyHash, old: Option<Encoded>, new: Encoded) {
        if trail::is_wanted(new.kind()) && old.is_none_or(|it| trail::is_wanted(it.kind())) {
            self.last_change = self.last_change.max(new.seq());
        }
        if let Some(old) = old.filter(|_| !self.open.is_empty()) {
            self.preserve(hash, old);
            if old.kind() == Kind::Promise {
                let captures = self.open.iter_mut().filter(|it| it.slot == hash.slot);
                captures.for_each(|it| it.settle(new));
            }
        }
    }
}

impl Capture {
    fn is_given_out(&self) -> bool {
        self.unscanned.is_none() && self.preserved_bytes == 0
    }

    /// This entry replaces a promise.
    #[cold]
    fn settle(&mut self, outcome: Encoded) {
        let awaited = self.promised.extract_if(.., |key| key == outcome.key());
        if awaited.count() > 0 && outcome.kind() == Kind::Decision {
            self.keep(outcome.bytes());
        }
    }

    fn keep(&mut self, entry: &[u8]) {
        match self.preserved.back_mut().filter(|it| it.len() < STEP_BYTES) {
            Some(copies) => copies.extend_from_slice(entry),
            None => self.preserved.push_back(entry.to_vec()),
        }
        self.preserved_bytes += entry.len();
    }

    fn scan(&mut self, store: &Store) -> Vec<u8> {
        let mut entries = Vec::new();
        for _ in 0..STEP_ENTRIES {
            let Some(from) = self.unscanned.filter(|_| entries.len() < STEP_BYTES) else {
                break;
            };
            self.unscanned = store.scan(self.slot, from, 1, |entry| {
                entries.extend_from_slice(self.shown(entry).unwrap_or_default());
            });
        }
        entries
    }

    /// An intent is given out as it is, since only the reader learns which version counts.
    fn shown<'e>(&self, stored: Encoded<'e>) -> Option<&'e [u8]> {
        let is_included = stored.seq() <= self.last_seq && stored.kind() != Kind::Tombstone;
        let is_awaited = self.promised.iter().any(|key| key == stored.key());
        (is_included && !is_awaited && trail::is_wanted(stored.kind())).then(|| stored.bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Log, SlotState, entries};
    use scatterback_format::entry::Write;
    use scatterback_protocol::{AssignmentId, SlotRange};
    use std::collections::BTreeMap;

    const SLOT: Slot = Slot::at(5);

    fn log(memory_bytes: usize, segment_bytes: usize) -> Log {
        let mut log = Log::new(Config {
            memory_bytes,
            segment_bytes,
            hash_seed: [1, 2],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        log
    }

    fn put(log: &mut Log, key: &[u8], value: Option<&[u8]>) {
        let write = value.map_or(Write::tombstone(key), |value| Write {
            kind: Kind::String,
            value,
            ..Write::tombstone(key)
        });
        log.append(SLOT, &[write]).unwrap();
        while let Some(appended) = log.take_appended(usize::MAX) {
            log.mark_saved(appended.last_seq);
        }
    }

    #[test]
    fn each_entry_of_the_first_instant_comes_once_whatever_is_written_meanwhile() {
        let (mut log, mut random) = (log(64 << 20, 8 << 20), fastrand::Rng::with_seed(1));
        let mut model = BTreeMap::new();
        let mut change = |log: &mut Log, model: &mut BTreeMap<_, _>, keys: u32| {
            let key = random.u32(..keys).to_be_bytes().to_vec();
            let value = (random.u8(..4) > 0).then(|| random.u64(..).to_be_bytes().to_vec());
            put(log, &key, value.as_deref());
            match value {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
        };
        (0..20_000).for_each(|_| change(&mut log, &mut model, 10_000));
        let (expected, mut found) = (model.clone(), BTreeMap::new());
        let (mut step, mut was_preserved) = (log.begin_capture(SLOT, 0).unwrap().0, false);
        loop {
            for raw in entries(&step.entries) {
                let entry = Encoded::checked(raw.unwrap().bytes).unwrap().decode();
                assert_eq!(found.insert(entry.key.to_vec(), entry.value.to_vec()), None);
            }
            let Some(cursor) = step.next else { break };
            // New keys split the index's tables under the scan.
            (0..20).for_each(|_| change(&mut log, &mut model, 40_000));
            was_preserved |= log.observers().captures.open[0].preserved_bytes > 0;
            log.maintain(0, true);
            step = log.continue_capture(SLOT, cursor, 0).unwrap();
            assert!(log.continue_capture(SLOT, cursor, 0).is_none());
        }
        assert!(was_preserved && found == expected && found != model);
    }

    #[test]
    fn a_capture_is_dropped_with_its_slot_or_its_reader_or_when_its_copies_grow_too_large() {
        let (mut log, value) = (log(512 << 20, 8 << 20), vec![7; 1 << 20]);
        let fill = |log: &mut Log| (0..80u8).for_each(|key| put(log, &[key], Some(&value)));
        fill(&mut log);
        let mishaps: [&dyn Fn(&mut Log); 3] =
            [&fill, &|log| _ = log.maintain(IDLE_MS_MAX, true), &|log| {
                log.adopt(SlotRange::ALL, AssignmentId(2), SlotState::Owned)
            }];
        for mishap in mishaps {
            let cursor = log.begin_capture(SLOT, 0).unwrap().0.next.unwrap();
            mishap(&mut log);
            assert!(log.continue_capture(SLOT, cursor, 0).is_none());
        }
    }
}
