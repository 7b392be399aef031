//! Carries a log's memory over from a master that was declared dead to the same node's next one
//! (rule: woken-memory-is-a-prefix).
//!
//! The dead log ends somewhere among the unsaved records. So all of those are undone, and the next
//! master replays from the backups whichever of them count.

use super::Log;
use crate::disk_log::RevisionId;
use crate::store::damage::Verify;
use crate::store::{Location, SlotState};
use crate::tail::Holder;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use std::collections::BTreeSet;

/// Undoing is one turn's work, so it copies no more than this.
const RESTORED_BYTES_MAX: usize = 16 << 20;

/// How much of a dead log its master's memory still holds.
#[derive(Default)]
pub struct Prefix {
    saved: Seq,
    /// The slots with a key whose last saved entry is no longer in memory. Such a key has no entry.
    doubtful: BTreeSet<Slot>,
}

impl Prefix {
    /// The dead log's entries of these slots need no replay up to this number.
    pub fn of(&self, slots: SlotRange) -> Seq {
        match self.doubtful.range(slots.first..=slots.last).next() {
            _ if Mutant::WokenSkipsTheEnd.is_on() => Seq(u64::MAX),
            Some(_) if !Mutant::WokenHasNoDoubts.is_on() => Seq(0),
            _ => self.saved,
        }
    }

    /// Keeps only these slots, which are in order, as they were after the last saved record. No
    /// replay is finished until the revision is done, which is to put all buffers on disk again.
    pub fn roll_back(log: &mut Log, kept: &[(SlotRange, AssignmentId)]) -> (Prefix, RevisionId) {
        for slot in SlotRange::ALL.iter() {
            let next = kept.partition_point(|(slots, _)| slots.last < slot);
            match kept.get(next).is_some_and(|(it, _)| it.contains(slot)) {
                true => log.observers.captures.forget_slot(slot),
                false => log.drop_slot(slot),
            }
        }
        for &(slots, epoch) in kept {
            log.adopt(slots, epoch, SlotState::Replaying);
        }
        log.observers.orphans.forget_origins();
        log.observers.commits.end_all();
        log.observers.scars.end_holds(None);
        log.locks = Default::default();
        log.forget_settled();
        super::lots::set(log, Vec::new());
        super::lots::discard_once_dropped(log);

        log.tail.release_saves(Holder::Reader);
        log.tail.release_saves(Holder::Clock);
        log.sweeper.young.lag_saving = None;
        let unsaved = log.tail.abandon_unsaved(&mut log.store);
        let seq_at = |location| log.store.entry(location).verified().seq();
        let first = unsaved.first().map(|&(location, _)| seq_at(location));
        let mut prefix = Prefix {
            saved: first.map_or(log.last_seq(), |first| Seq(first.0 - 1)),
            doubtful: BTreeSet::new(),
        };
        let mut undo = Undo {
            log,
            saved: prefix.saved,
            room: RESTORED_BYTES_MAX,
        };
        // A key's first unsaved entry says what it had before. Its later ones find nothing to undo.
        for (location, before) in unsaved {
            if let Some(slot) = undo.remove_unsaved(location)
                && !before.is_ok_and(|it| it.is_none_or(|it| undo.restore(it)))
            {
                Mark::WokenSlotInDoubt.hit();
                prefix.doubtful.insert(slot);
            }
        }
        let revision = log.renew_digest();
        if !Mutant::DropSourcesUnlinked.is_on() {
            log.replay.sides.wait_for(revision);
        }
        (prefix, revision)
    }
}

struct Undo<'a> {
    log: &'a mut Log,
    saved: Seq,
    /// How many more bytes it may copy.
    room: usize,
}

impl Undo<'_> {
    /// Leaves this entry's key without any, if its newest is unsaved, and returns its slot then.
    fn remove_unsaved(&mut self, location: Location) -> Option<Slot> {
        let hash = self.log.store.start_lookup(location).hash;
        let found = self
            .log
            .store
            .find(hash, self.log.store.entry(location).key())?;
        let newest = self.log.store.entry(found.location).verified();
        if newest.seq() <= self.saved || Mutant::WokenKeepsUnsaved.is_on() {
            return None;
        }
        Mark::UnsavedWriteUndone.hit();
        (self.log.store).take_back(hash, found, &mut self.log.observers);
        Some(hash.slot)
    }

    /// Makes a copy of this garbage the newest entry of its key, and returns whether there was room.
    fn restore(&mut self, location: Location) -> bool {
        let entry = self.log.store.entry(location);
        let Some(left) = self.room.checked_sub(entry.len()) else {
            return false;
        };
        let bytes = entry.bytes().to_vec();
        self.room = left;
        self.log.replay(&bytes, bytes.len()).is_ok()
    }
}
