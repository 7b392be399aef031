//! Puts replayed entries on disk, a [`Lot`] at a time (rule: copies-come-in-lots).

use super::Log;
use crate::disk_log::RevisionId;
use crate::memory::CLEANER_HANDLES;
use crate::replay::{Lot, Offer, Sides};
use crate::store::Buffers;
use scatterback_protocol::SlotRange;

/// Says which lot the replayed entries of these slots belong to, which are in order. A slot keeps its lot for as long
/// as it is named, and no lot returns.
pub fn set(log: &mut Log, lots: Vec<(SlotRange, Lot)>) {
    with_sides(log, |sides, to| sides.set_lots(lots, to));
}

/// Offers more of the lot, while fewer than `parts_max` buffers are being copied. Once all have their copies, this is
/// [`Log::finish_replay`] for the lot's slots.
pub fn copy(log: &mut Log, lot: Lot, parts_max: usize) -> Option<Vec<RevisionId>> {
    if parts_max > 0 && log.replay.sides.unoffered(Some(lot)).len() == 1 {
        end_compaction_in(log, Some(lot));
    }
    let is_copied = with_sides(log, |sides, to| {
        sides.offer_parts(lot, parts_max, to);
        sides.complete(lot, to)
    });
    is_copied.then(|| finish(log))
}

/// Slots have been dropped. The buffers that held nothing else are freed, and never copied.
pub fn discard_once_dropped(log: &mut Log) {
    log.replay.sides.has_dropped_slots = true;
}

pub(super) fn finish(log: &mut Log) -> Vec<RevisionId> {
    end_compaction_in(log, None);
    with_sides(log, Sides::finish)
}

/// Does a turn of freeing the buffers that need no copies. Returns whether there were any.
#[inline]
pub(super) fn free_some(log: &mut Log) -> bool {
    if log.replay.sides.has_dropped_slots {
        log.replay.sides.has_dropped_slots = with_sides(log, Sides::discard_empty);
    }
    // Only a merge makes small buffers fewer, and it takes none that lacks its copies.
    if log.store.buffers().spare_handles() <= CLEANER_HANDLES
        && let Some(lot) = log.replay.sides.longest()
    {
        end_compaction_in(log, lot);
        with_sides(log, |sides, to| sides.offer_whole(lot, to));
    }
    // Snapshots and reads may want what an unsaved write has replaced.
    let is_read = |buffers: &Buffers, it| {
        log.sweeper.visiting() == Some(it) || log.tail.refers_to(buffers, it)
    };
    (log.replay.sides).free_discarded(log.store.buffers_mut(), &mut log.disk_log, is_read)
}

/// A compaction can rest for as long as memory is not short, and its buffer cannot be offered meanwhile.
fn end_compaction_in(log: &mut Log, lot: Option<Lot>) {
    let is_its = |it| log.replay.sides.unoffered(lot).contains(&it);
    if log.compactor.victim().is_some_and(is_its) {
        log.compactor.complete(&mut log.store);
    }
}

fn with_sides<T>(log: &mut Log, action: impl FnOnce(&mut Sides, &mut Offer) -> T) -> T {
    // While writes are being dropped, any garbage may yet return.
    let is_pinned = |it| log.tail.is_dropping() || Some(it) == log.sweeper.visiting();
    let mut offer = Offer {
        buffers: log.store.buffers_mut(),
        disk_log: &mut log.disk_log,
        is_pinned: &is_pinned,
    };
    action(&mut log.replay.sides, &mut offer)
}
