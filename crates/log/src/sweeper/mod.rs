//! Walks the buffers to find expired keys that nobody reads, and to drop tombstones that hide
//! nothing.
//!
//! Both only turn live entries into garbage, so the cleaner need not know about either. An expiry
//! is a write, so that a slower clock on the next owner cannot revive the key. The sweeper
//! therefore hands expired keys to its caller, who appends the tombstones.

mod credit;
mod dead_keys;
mod walk;
mod young;

pub use young::DATES_KEPT;

use crate::memory::Memory;
use crate::observers::Observers;
use crate::store::{Handle, Lookup, SlotState, Store, Tally};
use crate::tail::Tail;
use crate::turn::Turn;
use credit::Credit;
use dead_keys::DeadKeyFilter;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::Slot;
use scatterback_protocol::steady::Calendar;
use walk::{Step, Walk, Wanted};

const SWEEP_INTERVAL_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Sweeper {
    pub young: young::Young,
    pub calendar: Calendar,
    /// The clock may have leapt in so many last milliseconds, since no juror has been heard in them.
    pub unconfirmed_ms: u64,
    /// A key has been left for that reason.
    pub awaits_jurors: bool,
    /// The keys that have been deleted and not told of. None unless that has events.
    pub expired: Option<Vec<Vec<u8>>>,
    /// A sweep then also looks for the keys that expire before this. Otherwise it is 0.
    pub horizon_ms: u64,
    sweep: Option<Sweep>,
    /// How many sweeps there have been, which salts the next filter.
    sweeps: u64,
    started_at_ms: u64,
    credit: Credit,
    /// Whether a tombstone may have become droppable since the last filter was begun.
    should_check_tombstones: bool,
    /// What the tombstones took after they were last checked. Well beyond that, the next sweep
    /// starts early.
    tombstone_bytes_left: usize,
    /// See [`Self::take_needed_bytes`].
    needed_bytes: Option<usize>,
}

struct Sweep {
    walk: Walk,
    /// Without a filter, the sweep looks only for expired keys.
    filter: Option<DeadKeyFilter>,
    /// What the tombstones take that were met so far and still hide a value on disk.
    needed_bytes: usize,
}

/// What becomes of a live tombstone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// A recovery would read the slot's sources too, for which the filter does not speak.
    KeepForSource,
    /// It is not saved, or is newer than the filter.
    CheckAgain,
    /// The disk may hold a value of its key, which only a merge can remove.
    Needed,
    Drop,
}

impl Sweeper {
    /// The buffer whose entries must stay where they are.
    pub fn visiting(&self) -> Option<Handle> {
        self.sweep.as_ref()?.walk.visiting()
    }

    /// A slot has changed its state, or a buffer has left the disk.
    pub fn check_tombstones_again(&mut self) {
        self.should_check_tombstones = true;
    }

    pub fn note_tombstone_written(&mut self) {
        self.should_check_tombstones = true;
        self.credit.earn_for_sign();
    }

    /// A replayed tombstone has an old number but hides a value that has just died, so the filter
    /// would wrongly clear it.
    pub fn note_tombstone_replayed(&mut self) {
        self.should_check_tombstones = true;
        if let Some(sweep) = &mut self.sweep {
            sweep.filter = None;
        }
    }

    /// Garbage may be live again, although the sweep has passed it.
    pub fn begin_anew(&mut self) {
        (self.sweep, self.should_check_tombstones) = (None, true);
    }

    /// Some of what fills the log may have expired.
    pub fn note_nearly_full(&mut self) {
        self.credit.earn_for_sign();
    }

    pub fn give_way_to_replay(&mut self) {
        self.credit.give_way_to_replay();
    }

    /// What the tombstones take that only a merge can set free, if that has been found out since
    /// the last call.
    pub fn take_needed_bytes(&mut self) -> Option<usize> {
        self.needed_bytes.take()
    }

    /// Returns the turn to pass to [`Self::next_expired`], or `None` if no sweep is due.
    #[inline]
    pub fn begin_turn(
        &mut self,
        (store, tail): (&Store, &Tail),
        memory: &Memory,
        wall_ms: u64,
        write_waits: bool,
    ) -> Option<Turn> {
        self.credit.earn_for_turn(wall_ms, write_waits);
        // A sweep also reads the entries that are garbage.
        let sweep_ms = || SWEEP_INTERVAL_MS + Credit::ms_for(store.index().total().entries);
        self.horizon_ms = self
            .expired
            .as_ref()
            .map_or(0, |_| wall_ms + 6 * sweep_ms());
        let tombstone_bytes = memory.store.tombstone_bytes;
        // Tombstones take room from the cleaner, and a recovery has to read them.
        let tolerated = (memory.room_bytes() / 4)
            .min(memory.store.live_bytes() / 16 + memory.limits.segment_bytes);
        if self.sweep.is_none() {
            self.should_check_tombstones |= self.young.are_due(young::Allowance {
                bytes: tolerated / 2,
                fresh_bytes: memory.room_bytes() / 8,
            });
            let rests = self.young.may_rest(tombstone_bytes) && !write_waits;
            let are_piling_up = tombstone_bytes > self.tombstone_bytes_left + tolerated / 2;
            let is_due = wall_ms.abs_diff(self.started_at_ms) >= SWEEP_INTERVAL_MS;
            if is_due || are_piling_up && self.should_check_tombstones && !rests {
                let is_put_off = rests && std::mem::take(&mut self.should_check_tombstones);
                self.sweep = self.start_sweep(store, tail, wall_ms);
                self.should_check_tombstones |= is_put_off;
            }
        }
        let sweep = self.sweep.as_mut()?;
        let mut turn = Turn::new(tombstone_bytes.saturating_sub(tolerated), tolerated);
        if let Some(filter) = &mut sweep.filter {
            filter.advance(store.buffers(), &mut turn);
        }
        Some(turn)
    }

    /// Sweeps on, dropping tombstones, up to the next key that has expired. The caller must delete
    /// it or call [`Self::leave_expired`], and must go on calling this until it returns `None`.
    pub fn next_expired(
        &mut self,
        (store, tail): (&mut Store, &Tail),
        observers: &mut Observers,
        wall_ms: u64,
        turn: &mut Turn,
    ) -> Option<(Slot, Vec<u8>)> {
        loop {
            let sweep = self.sweep.as_mut()?;
            if let Some(lookup) = sweep.walk.next_found(store.buffers_mut()) {
                let entry = store.entry(lookup.location);
                let slot = lookup.hash.slot;
                if entry.kind() == Kind::Tombstone {
                    self.check_tombstone((store, tail), observers, lookup);
                } else if store.find_live(lookup).is_some() {
                    // The date may have stepped back since its batch was read.
                    let end_ms = entry.expires_at_ms().map(|it| self.calendar.end_ms(it));
                    if end_ms > Some(wall_ms.saturating_sub(self.unconfirmed_ms)) {
                        self.awaits_jurors = true;
                        sweep.walk.leave_expired();
                        continue;
                    }
                    if may_expire(store, observers, slot, entry) {
                        return Some((slot, entry.key().to_vec()));
                    }
                    sweep.walk.leave_expired();
                }
                continue;
            }
            if turn.is_over() || self.credit.is_spent() {
                return None;
            }
            let wanted = Wanted {
                expired_before_ms: wall_ms,
                horizon_ms: self.horizon_ms,
                calendar: self.calendar,
                tombstones: sweep.filter.is_some(),
            };
            match sweep.walk.step(store, (wanted, &mut observers.soon), turn) {
                Step::Read(entries) => self.credit.spend(entries),
                Step::MissedTombstones => self.should_check_tombstones = true,
                Step::Finished => {
                    if wanted.tombstones {
                        self.young.end_sweep();
                        self.tombstone_bytes_left = store.footprint().tombstone_bytes;
                        self.needed_bytes = Some(sweep.needed_bytes);
                    }
                    self.sweep = None;
                }
            }
        }
    }

    /// The key that [`Self::next_expired`] last returned could not be deleted.
    pub fn leave_expired(&mut self) {
        let sweep = self.sweep.as_mut().expect("a key was just found");
        sweep.walk.leave_expired();
    }

    /// Returns `None` if there is nothing to look for.
    fn start_sweep(&mut self, store: &Store, tail: &Tail, wall_ms: u64) -> Option<Sweep> {
        self.started_at_ms = wall_ms;
        let has_tombstones = store.index().total().tombstones > 0;
        if !has_tombstones {
            (self.tombstone_bytes_left, self.needed_bytes) = (0, Some(0));
        }
        if !has_tombstones || self.should_check_tombstones {
            self.young.begin_sweep();
        }
        let (buffers, checks) = (
            store.buffers(),
            has_tombstones && self.should_check_tombstones,
        );
        if !checks
            && buffers
                .iter()
                .all(|(_, it)| it.first_expiry_ms(&self.calendar) >= wall_ms.max(self.horizon_ms))
        {
            return None;
        }
        self.should_check_tombstones = false;
        self.sweeps += 1;
        Some(Sweep {
            walk: Walk::new(buffers),
            filter: checks.then(|| DeadKeyFilter::new(buffers, tail.last_seq(), self.sweeps)),
            needed_bytes: 0,
        })
    }

    fn check_tombstone(
        &mut self,
        (store, tail): (&mut Store, &Tail),
        observers: &Observers,
        lookup: Lookup,
    ) {
        let sweep = self.sweep.as_mut().expect("a tombstone was just found");
        let (Some(filter), Some(found)) = (&sweep.filter, store.find_live(lookup)) else {
            return;
        };
        let entry = store.entry(lookup.location);
        let is_covered = filter.covers(entry.seq()) && tail.unsaved().is_saved(entry.seq());
        let may_hide_value = filter.may_hold(lookup.hash.fingerprint());
        // No source has any part of a collection that was made here (rule: writes-outrank-sources).
        let state = store.index().state(lookup.hash.slot).map(|state| {
            let is_own = state == SlotState::Owned
                || observers
                    .orphans
                    .is_key_made_here(lookup.hash.slot, entry.key());
            if is_own { SlotState::Owned } else { state }
        });
        if observers
            .scars
            .need_tombstone(lookup.hash.slot, entry.key())
        {
            return;
        }
        let bytes = Tally::of(entry).tombstone_memory_bytes();
        let sort = young::Sort::of(lookup.hash.slot, entry.key());
        match Verdict::of(state, is_covered, may_hide_value) {
            Verdict::KeepForSource => Mark::TombstoneKeptForSource.hit(),
            Verdict::CheckAgain => self.should_check_tombstones = true,
            Verdict::Needed => sweep.needed_bytes += bytes,
            Verdict::Drop if self.young.keeps(entry.dates().key, sort, bytes) => {}
            Verdict::Drop => {
                Mark::TombstoneDropped.hit();
                store.newest_removed = store.newest_removed.max(entry.seq());
                store.remove(lookup.hash, found);
                self.credit.earn_for_sign();
            }
        }
    }
}

/// Whether a live entry whose deadline has passed is the key's last.
pub(crate) fn may_expire(store: &Store, observers: &Observers, slot: Slot, entry: Encoded) -> bool {
    // A newer entry may still be to come, which the tombstone would hide.
    let is_replaying = store.index().state(slot) == Some(SlotState::Replaying);
    // No source knows of a collection that was made here.
    let id = (entry.decode().value.first_chunk()).filter(|_| entry.kind() == Kind::Root);
    let is_own = id.is_some_and(|&it| observers.orphans.is_made_here(slot, u64::from_le_bytes(it)));
    // A lost write may have prolonged its life (rule: scars-refuse-what-is-lost).
    let is_lost = observers.scars.cover(slot, entry.key(), Some(entry.seq()))
        && !Mutant::ExpireUnderScar.is_on();
    !is_lost && (!is_replaying || is_own || Mutant::ExpireDuringReplay.is_on())
}

impl Verdict {
    fn of(state: Option<SlotState>, is_covered: bool, may_hide_value: bool) -> Verdict {
        let has_source = match state {
            Some(SlotState::Owned) => false,
            Some(SlotState::Replayed) => !Mutant::TombstoneDroppedWithSources.is_on(),
            Some(SlotState::Replaying) | None => true,
        };
        if has_source {
            Verdict::KeepForSource
        } else if !is_covered {
            Verdict::CheckAgain
        } else if may_hide_value && !Mutant::TombstoneDroppedEarly.is_on() {
            Verdict::Needed
        } else {
            Verdict::Drop
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Write;
    use crate::fixture::{ASSIGNMENT, Fixture, SLOT, string};
    use SlotState::{Owned, Replayed, Replaying};

    /// Runs a whole sweep, and returns the expired keys, which it leaves in place.
    fn sweep(sweeper: &mut Sweeper, it: &mut Fixture, wall_ms: u64) -> Vec<Vec<u8>> {
        let mut expired = Vec::new();
        while let Some(mut turn) =
            sweeper.begin_turn((&it.store, &it.tail), &it.memory(), wall_ms, false)
        {
            while let Some((_, key)) = sweeper.next_expired(
                (&mut it.store, &it.tail),
                &mut Default::default(),
                wall_ms,
                &mut turn,
            ) {
                expired.push(key);
                sweeper.leave_expired();
            }
        }
        expired
    }

    #[test]
    fn a_tombstone_is_dropped_only_when_nothing_speaks_against_it() {
        for (state, is_covered, may_hide_value, verdict) in [
            (Owned, true, false, Verdict::Drop),
            (Owned, true, true, Verdict::Needed),
            (Owned, false, false, Verdict::CheckAgain),
            (Replayed, true, false, Verdict::KeepForSource),
            (Replaying, true, false, Verdict::KeepForSource),
        ] {
            assert_eq!(
                Verdict::of(Some(state), is_covered, may_hide_value),
                verdict
            );
        }
    }

    #[test]
    fn a_tombstone_stays_while_the_disk_holds_a_value_of_its_key() {
        let (mut it, mut sweeper) = (Fixture::new(), Sweeper::default());
        it.set(b"deleted", b"value");
        it.write(Write::tombstone(b"deleted"));
        it.write(Write::tombstone(b"never set"));
        sweeper.note_tombstone_written();
        sweep(&mut sweeper, &mut it, 1000);
        assert!(it.value(b"deleted").is_some() && it.value(b"never set").is_none());
        let left = it.store.footprint().tombstone_bytes;
        assert_eq!(sweeper.take_needed_bytes(), Some(left));
    }

    #[test]
    fn during_a_takeover_only_tombstones_of_collections_made_here_are_dropped() {
        let hidden = |rest: &[u8]| [&crate::hidden_tag(SLOT)[..], rest].concat();
        let anchor = |id: u64| hidden(&[b"a", &id.to_le_bytes()[..]].concat());
        // The varint of 300 is ac 02.
        let on_disk = hidden(b"p\xac\x02\x01");
        let cases = [
            (hidden(b"p\xac\x02\x00"), false),
            (hidden(b"t\x80\x03\x00"), false),
            (anchor(300), false),
            (on_disk.clone(), true),
            (hidden(b"p\xab\x02\x7f"), true),
            (anchor(299), true),
            (hidden(b"r\xac\x02\x00"), true),
            (b"{c}p\xac\x02\x00".to_vec(), true),
        ];
        for state in [Replaying, Replayed] {
            let (mut it, mut sweeper) = (Fixture::new(), Sweeper::default());
            let mut observers = Observers::default();
            observers
                .orphans
                .note_written(SLOT, scatterback_protocol::Seq(300));
            it.store.assign(SLOT, ASSIGNMENT, state);
            it.set(&on_disk, b"page");
            (cases.iter()).for_each(|(key, _)| it.write(Write::tombstone(key)));
            sweeper.note_tombstone_written();
            while let Some(mut turn) =
                sweeper.begin_turn((&it.store, &it.tail), &it.memory(), 1000, false)
            {
                sweeper.next_expired((&mut it.store, &it.tail), &mut observers, 1000, &mut turn);
            }
            for (key, is_kept) in &cases {
                assert_eq!(it.value(key).is_some(), *is_kept, "{}", key.escape_ascii());
            }
        }
    }

    #[test]
    fn a_date_is_swept_by_the_calendar_and_a_lifetime_is_not() {
        let (mut it, mut sweeper) = (Fixture::new(), Sweeper::default());
        let date = scatterback_protocol::steady::deadline::DATED + 5000;
        for (key, at_ms) in [(b"date", date), (b"life", 5000)] {
            it.write(Write {
                expires_at_ms: Some(at_ms),
                ..string(key, b"value")
            });
        }
        assert!(sweep(&mut sweeper, &mut it, 1000).is_empty());
        sweeper.calendar.lead_ms = 4000;
        assert_eq!(sweep(&mut sweeper, &mut it, 2000), [b"date"]);
        sweeper.calendar.lead_ms = -4000;
        assert_eq!(sweep(&mut sweeper, &mut it, 6000), [b"life"]);
    }

    #[test]
    fn an_expired_key_is_offered_until_it_is_deleted_but_not_during_a_replay() {
        let (mut it, mut sweeper) = (Fixture::new(), Sweeper::default());
        for (key, at_ms) in [(b"soon", 1500), (b"late", 9000)] {
            it.write(Write {
                expires_at_ms: Some(at_ms),
                ..string(key, b"value")
            });
        }
        assert!(sweep(&mut sweeper, &mut it, 1000).is_empty());
        assert_eq!(sweep(&mut sweeper, &mut it, 2000), [b"soon"]);
        it.store.assign(SLOT, ASSIGNMENT, Replaying);
        assert!(sweep(&mut sweeper, &mut it, 3000).is_empty());
        it.store.assign(SLOT, ASSIGNMENT, Owned);
        assert_eq!(sweep(&mut sweeper, &mut it, 4000), [b"soon"]);
        it.write(Write::tombstone(b"soon"));
        assert!(sweep(&mut sweeper, &mut it, 5000).is_empty());
    }
}
