//! Decides when to compact, and how hard.

use super::compaction::Compaction;
use crate::memory::Memory;
use crate::store::{Buffers, Handle, Store};
use crate::turn::Turn;

/// The head and a merge's survivors hold about this many segments, whose garbage cannot be
/// compacted yet.
const OPEN_BUFFERS: usize = 4;

#[derive(Default)]
pub(crate) struct Compactor {
    job: Option<Compaction>,
    /// What [`Buffers::clock`] was at the last turn.
    last_clock: u64,
    /// A search for a victim that finds none is not repeated in the same millisecond.
    found_none_at_ms: Option<u64>,
}

/// How short the memory is in one turn.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pressure {
    write_waits: bool,
    /// What should be free at all times.
    headroom: usize,
    /// How much of the headroom is missing.
    shortfall: usize,
    /// Less is free than a replay would like to find.
    lacks_room_for_replay: bool,
    /// How much garbage composites have left beyond what is allowed. Merges bound all other garbage.
    composite_excess: usize,
}

impl Pressure {
    /// Returns `None` if the turn is better left to clients. A turn `is_quiet` if there has been
    /// neither a write nor a replay since the last.
    fn of(memory: &Memory, write_waits: bool, is_quiet: bool) -> Option<Pressure> {
        let (limits, slack) = (&memory.limits, memory.slack_bytes());
        let headroom = headroom(memory);
        let shortfall = memory.shortfall(headroom);
        // Quiet turns free half the slack that is within the cleaner's reach, so that a replay need
        // not wait for compaction. See `journal/replay.md`.
        let for_replay = slack.saturating_sub(OPEN_BUFFERS * limits.segment_bytes) / 2;
        let allowed = (memory.store.entry_bytes / 2).max(2 * limits.segment_bytes);
        let composite_excess = memory.store.composite_garbage.saturating_sub(allowed);
        (write_waits || shortfall > 0 || composite_excess > 0 || is_quiet).then(|| Pressure {
            write_waits,
            headroom,
            shortfall,
            composite_excess,
            lacks_room_for_replay: is_quiet && memory.shortfall(for_replay) > 0,
        })
    }

    /// Whether any garbage is worth a search, and not only that of composites.
    pub fn wants_memory(self) -> bool {
        self.write_waits || self.shortfall > 0 || self.lacks_room_for_replay
    }

    fn turn(self) -> Turn {
        if self.write_waits {
            return Turn::new(usize::MAX, self.headroom / 2);
        }
        let tolerated = self.headroom / 2;
        Turn::new(
            self.shortfall
                .saturating_sub(tolerated)
                .max(self.composite_excess / 8),
            tolerated,
        )
    }
}

/// More garbage makes cleaning cheaper, so under load only enough is kept free to ride out one job.
fn headroom(memory: &Memory) -> usize {
    let limits = &memory.limits;
    (memory.slack_bytes() / 4).min(limits.segment_bytes.max(limits.memory_bytes / 200))
}

impl Compactor {
    /// Whether what is free should be left to clients' writes.
    pub fn is_behind(memory: &Memory) -> bool {
        memory.shortfall(headroom(memory) / 4) > 0
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    pub fn victim(&self) -> Option<Handle> {
        self.job.as_ref().map(|it| it.buffer)
    }

    /// Does all that is left of the job.
    pub fn complete(&mut self, store: &mut Store) {
        if let Some(mut job) = self.job.take() {
            while !job.advance(store, &mut Turn::longest()) {}
        }
    }

    /// Begins a turn, or returns `None` if nothing is to be compacted in it.
    #[inline]
    pub fn begin_turn(
        &mut self,
        memory: &Memory,
        clock: u64,
        has_replayed: bool,
        write_waits: bool,
    ) -> Option<Pressure> {
        let has_appended = std::mem::replace(&mut self.last_clock, clock) != clock;
        Pressure::of(memory, write_waits, !has_appended && !has_replayed)
    }

    /// Whether the caller should now search for a victim, and pass it to [`Self::start`].
    pub fn wants_victim(&self, pressure: Pressure, wall_ms: u64) -> bool {
        let wants_memory = pressure.wants_memory() || pressure.composite_excess > 0;
        let may_search = self.found_none_at_ms != Some(wall_ms);
        self.job.is_none() && (pressure.write_waits || wants_memory && may_search)
    }

    pub fn start(&mut self, buffers: &mut Buffers, victim: Option<Handle>, wall_ms: u64) {
        assert!(self.job.is_none());
        match victim {
            Some(victim) => self.job = Some(Compaction::start(buffers, victim)),
            None => self.found_none_at_ms = Some(wall_ms),
        }
    }

    /// Works on the job for one turn, and returns whether there was one.
    #[inline]
    pub fn advance(&mut self, store: &mut Store, pressure: Pressure) -> bool {
        let Some(job) = &mut self.job else {
            return false;
        };
        if job.advance(store, &mut pressure.turn()) {
            self.job = None;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, SMALL};

    #[test]
    fn under_load_little_is_kept_free_and_in_quiet_turns_half_the_slack() {
        let mut memory = Fixture::new().memory();
        memory.store.entry_bytes = SMALL.memory_bytes / 2;
        for (free_kib, write_waits, is_quiet, compacts) in [
            (400, false, true, false),
            (100, false, true, true),
            (100, false, false, false),
            (2, false, false, true),
            (400, true, false, true),
        ] {
            memory.store.buffer_bytes = memory.limits.ceiling_bytes - (free_kib << 10);
            let pressure = Pressure::of(&memory, write_waits, is_quiet);
            let found = pressure.is_some_and(|it| Compactor::default().wants_victim(it, 0));
            assert_eq!(found, compacts, "{free_kib} {write_waits} {is_quiet}");
        }
    }

    #[test]
    fn a_vain_search_is_repeated_at_once_only_for_a_waiting_write() {
        let (mut it, mut compactor) = (Fixture::new(), Compactor::default());
        let mut memory = it.memory();
        memory.store.buffer_bytes = memory.limits.ceiling_bytes;
        compactor.start(it.store.buffers_mut(), None, 7);
        let wants = |write_waits, wall_ms| {
            compactor.wants_victim(Pressure::of(&memory, write_waits, false).unwrap(), wall_ms)
        };
        assert_eq!(
            [wants(false, 7), wants(true, 7), wants(false, 8)],
            [false, true, true]
        );
    }
}
