//! Undoes the unsaved records, for a master that cannot save them (rule: stranded-writes-are-dropped), or
//! to carry the memory of one that was declared dead over to the same node's next (rule: woken-memory-is-a-prefix).
//!
//! The dead log ends somewhere among the unsaved records. So all of those are undone, and the next
//! master replays from the backups whichever of them count.

use super::Log;
use crate::disk_log::RevisionId;
use crate::store::damage::Verify;
use crate::store::{Found, KeyHash, Location, Observer, SlotState};
use scatterback_format::entry::{Encoded, Write};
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
        log.locks = Default::default();
        log.forget_settled();

        log.tail.release_saves();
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
            log.replay.wait_for(revision);
        }
        (prefix, revision)
    }
}

/// Makes the log end with its last saved record. No recovery may be able to find a later one.
///
/// Returns false, and changes nothing, if some key's saved entry is not known, or there is no room for those yet.
pub fn drop_unsaved(log: &mut Log) -> bool {
    let (memory, store) = (log.memory(), &log.store);
    let Ok(versions) = log.tail.saved_versions(store) else {
        return false;
    };
    // The check after a loss would not make its writes again.
    let has_gap = |&(it, _): &(Location, _)| log.gap(store.entry(it).slot()).is_some();
    let bytes: usize = versions.iter().filter_map(|it| Some(it.1?.len())).sum();
    let (buffers, claim) = (store.buffers(), (bytes, memory.limits.ceiling_bytes));
    if log.tail.holds_saves()
        || versions.iter().any(has_gap)
        || !log.backpressure.has_room(claim, &memory, buffers)
        || buffers.spare_handles() / 2 <= 2 * bytes / buffers.segment_bytes()
    {
        return false;
    }
    let copy = |(at, it): (_, Option<Encoded>)| (at, it.map(|it| (it.seq(), it.bytes().to_vec())));
    let mut versions = Vec::from_iter(versions.into_iter().map(copy));
    versions.sort_by_key(|(_, it)| it.as_ref().map(|it| it.0));
    log.tail.abandon_unsaved(&mut log.store);
    log.observers.captures.forget_all();
    log.observers.commits.end_all();
    log.reservations.clear();
    let mut sides = Vec::new();
    for (location, saved) in versions {
        let lookup = log.store.start_lookup(location);
        let found = log.store.find_live(lookup).expect("each key comes once");
        remove(log, lookup.hash, found);
        if let Some((_, bytes)) = saved {
            let side = log
                .store
                .buffers_mut()
                .side_with_room(&mut sides, bytes.len());
            let location = log.store.push(side, bytes.len(), |out| {
                let entry = Encoded::parse(&bytes).expect("it has been checked");
                entry.copy_to(entry.assignment(), out)
            });
            log.store
                .link(lookup.hash, None, location, &mut log.observers);
        }
    }
    if !sides.is_empty() {
        log.disk_log.offer_restored(log.store.buffers_mut(), sides);
    }
    log.budget.note_growth(
        memory.store.value_bytes(),
        log.store.footprint().value_bytes(),
    );
    log.sweeper.note_tombstone_replayed();
    true
}

/// Leaves a key without any entry. To the observers, that is a delete.
fn remove(log: &mut Log, hash: KeyHash, found: Found) {
    Mark::UnsavedWriteUndone.hit();
    let newest = log.store.entry(found.location);
    let delete = Write::tombstone(newest.key());
    let mut bytes = vec![0; delete.encoded_bytes()];
    delete.encode(
        hash.slot,
        newest.assignment(),
        newest.seq(),
        true,
        &mut bytes,
    );
    let tombstone = Encoded::parse(&bytes).expect("it has just been encoded");
    log.observers.observe(hash, Some(newest), tombstone);
    log.store.remove(hash, found);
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
        remove(self.log, hash, found);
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
