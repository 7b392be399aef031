//! Putting a record that has been admitted into the head, and what else the [feed](crate::feed) needs of the log's parts.

use super::Log;
use crate::feed;
use scatterback_format::entry::{Kind, Write};
use scatterback_protocol::{AssignmentId, Slot};

#[inline(always)]
pub(super) fn push(
    log: &mut Log,
    place @ (slot, assignment): (Slot, AssignmentId),
    record @ (writes, _): (&[Write], usize),
    may_patch: bool,
) {
    let (store, observers) = (&mut log.store, &mut log.observers);
    let appended = (log.tail).append(store, observers, place, record, may_patch);
    log.disk_log.note_appended(appended);
    if let Some(trail) = &mut observers.captures.trail {
        trail.add(slot, assignment, log.tail.last_seq(), writes);
    }
    for _ in writes.iter().filter(|write| write.kind == Kind::Tombstone) {
        log.sweeper.note_tombstone_written();
    }
}

/// The record has been judged without its change, so the feed never has one refused or held.
#[inline(never)]
pub(super) fn push_with_change(
    log: &mut Log,
    place: (Slot, AssignmentId),
    (writes, bytes): (&[Write], usize),
    may_patch: bool,
) {
    let room = log.budget.room_for_change(&log.memory(), bytes);
    feed::append(log, (place.0, writes, bytes), room, |log, writes| {
        let bytes = writes.iter().map(Write::encoded_bytes).sum();
        push(log, place, (writes, bytes), may_patch);
    });
}

/// How much memory the feed may take now. It gives way as values come near their limit.
pub fn feed_bytes_max(log: &Log) -> usize {
    let of = |percent| log.budget.feed_bytes_max(&log.memory(), percent);
    log.feed().setting().map_or(0, |it| of(it.memory_percent))
}

/// See [`Log::forbid_writes`].
pub(crate) fn is_forbidden(log: &Log, slot: Slot) -> bool {
    log.forbidden.iter().any(|it| it.contains(slot))
}

pub(crate) fn drop_entry(log: &mut Log, slot: Slot, key: &[u8]) {
    log.store.drop_entry(slot, key);
}
