//! Takes back the unsaved records of a master that cannot save them (rule: stranded-writes-are-dropped).
//!
//! They are undone from the last to the first, so between two turns the log is as it once was. No merge ends
//! before the writes that it has met are saved, so the disks still have each entry that returns, and need no change.

use super::Log;
use crate::store::{SlotState, Store};
use crate::tail::{Predecessor, Undoing};
use scatterback_format::entry::Encoded;
use scatterback_probes::Mark;

/// A turn's work in bytes, which takes a few milliseconds.
const TURN_WORK: usize = 2 << 20;
const ENTRY_WORK: usize = 256;

/// Does a turn's share of making the log end with its last saved record. No recovery may be able to find a later
/// one. The log takes no write until [`Log::unsaved_bytes`] is 0, and those records must never be sent.
///
/// Returns false, and changes nothing, if some key's saved entry is not known, or there is no room for those.
/// Only the first call can.
pub fn drop_unsaved(log: &mut Log) -> bool {
    if !log.tail.is_dropping() && !can_drop(log) {
        return false;
    }
    log.tail.begin_dropping(log.store.buffers_mut());
    log.observers.captures.forget_all();
    log.observers.commits.end_all();
    log.observers.scars.end_holds(None);
    log.reservations.clear();
    log.sweeper.begin_anew();
    (log.merger).fold_anew(log.store.buffers(), &mut log.disk_log);
    let (value_bytes, mut work) = (log.store.footprint().value_bytes(), 0);
    while let Some(undoing) = log.tail.drop_last(&log.store) {
        work += ENTRY_WORK + undo(log, &undoing);
        if undoing.begins_record && work >= TURN_WORK {
            break;
        }
    }
    (log.budget).note_growth(value_bytes, log.store.footprint().value_bytes());
    true
}

/// Returns how many bytes it has read.
fn undo(log: &mut Log, undoing: &Undoing) -> usize {
    let (store, observers) = (&mut log.store, &mut log.observers);
    let lookup = store.start_lookup(undoing.location);
    // Its slot may have left.
    let Some(found) = store.find_live(lookup) else {
        return lookup.bytes;
    };
    Mark::UnsavedWriteUndone.hit();
    match &undoing.predecessor {
        Predecessor::Nothing => store.take_back(lookup.hash, found, observers),
        &Predecessor::InPlace(earlier) => store.revive(lookup.hash, found, earlier, observers),
        Predecessor::Copied(copy) => {
            store.revive_copy(lookup.hash, found, (copy.entry(), &copy.chain), observers);
            return lookup.bytes + 2 * copy.bytes();
        }
    }
    lookup.bytes
}

fn can_drop(log: &mut Log) -> bool {
    let (memory, store) = (log.memory(), &log.store);
    let (mut returning, mut leaving, mut copied) = (0, 0, 0);
    for undoing in log.tail.undoings(store) {
        let Ok(undoing) = undoing else {
            return false;
        };
        let entry = store.entry(undoing.location);
        if !is_whole(log, store, entry) {
            return false;
        }
        leaving += entry.len();
        match undoing.predecessor {
            Predecessor::Nothing => {}
            Predecessor::InPlace(it)
                if log.replay.sides.has_discarded(store.buffers().unpack(it).0) =>
            {
                return false;
            }
            Predecessor::InPlace(it) => returning += store.entry(it).len(),
            Predecessor::Copied(it) if it.is_lost_on_disk => return false,
            Predecessor::Copied(it) => copied += it.bytes() + it.chain.encoded_bytes(),
        }
    }
    // A replay may have taken the room that they had freed, and the cleaner needs some.
    let (limits, growth) = (memory.limits, (returning + copied).saturating_sub(leaving));
    let bytes_max = limits.replay_bytes_max().midpoint(limits.ceiling_bytes);
    let (buffers, claim) = (store.buffers(), (copied, limits.ceiling_bytes));
    !log.tail.holds_saves()
        && (growth == 0 || memory.unreclaimable_bytes() + growth <= bytes_max)
        && (copied == 0 || log.backpressure.has_room(claim, &memory, buffers))
        && buffers.spare_handles() / 2 > 2 * copied / buffers.segment_bytes()
}

/// A replay passes over what an unsaved write has replaced, and the check after a loss makes its writes only once.
fn is_whole(log: &Log, store: &Store, entry: Encoded) -> bool {
    store.index().state(entry.slot()) != Some(SlotState::Replaying)
        && log.gap(entry.slot()).is_none()
}
