//! The turns of background work, each of which needs several parts of the log.

use super::Log;
use crate::cleaner::{Candidates, Compactor};
use crate::feed::{Change, with_change};
use crate::store::SlotState;
use scatterback_format::entry::Write;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::Slot;

/// Returns whether a buffer is being compacted.
pub fn compaction_turn(log: &mut Log, wall_ms: u64, write_waits: bool) -> bool {
    let (memory, clock) = (log.memory(), log.store.buffers().clock());
    let has_replayed = log.replay.take_activity();
    let pressure = (log.compactor).begin_turn(&memory, clock, has_replayed, write_waits);
    let Some(pressure) = pressure else {
        return log.compactor.has_job();
    };
    if !log.is_winding_down && log.compactor.wants_victim(pressure, wall_ms) {
        close_open_buffers(log, memory.slack_bytes() / 2);
        let pinned = log.sweeper.visiting();
        let candidates = Candidates::new(log.store.buffers(), &log.tail, pinned, log.memory());
        let victim = match pressure.wants_memory() {
            true => candidates.most_memory_garbage(write_waits),
            false => candidates.most_composite_garbage(),
        };
        (log.compactor).start(log.store.buffers_mut(), victim, wall_ms);
    }
    log.compactor.advance(&mut log.store, pressure)
}

/// Merging is the last resort if a write waits, and compaction cannot help it.
pub fn merge_turn(log: &mut Log, wall_ms: u64, write_waits: bool, is_compacting: bool) -> bool {
    let (memory, is_last_resort) = (log.memory(), write_waits && !is_compacting);
    let has_memory = !is_compacting || !Compactor::is_behind(&memory);
    let room_to_grow = log.budget.room_to_grow(&memory);
    let backlog = (log.merger).backlog(&memory, &log.disk_log, room_to_grow, is_last_resort);
    if !log.is_winding_down && log.merger.wants_victims(backlog, &log.disk_log, wall_ms) {
        let (buffers, pinned) = (log.store.buffers(), log.sweeper.visiting());
        let candidates = Candidates::new(buffers, &log.tail, pinned, log.memory());
        let victims = (log.merger).choose_victims(&candidates, backlog, &log.disk_log);
        if !(log.merger).start(log.store.buffers_mut(), victims, wall_ms) {
            let garbage_max = backlog.open_garbage_max();
            return garbage_max.is_some_and(|most| close_open_buffers(log, most));
        }
    }
    let (store, disk_log) = (&mut log.store, &mut log.disk_log);
    (log.merger).advance(
        (store, &log.tail),
        disk_log,
        &mut log.backpressure,
        backlog,
        has_memory,
    )
}

/// The head and the replayed buffers are out of the cleaner's reach. Closes them if they hold
/// more than `garbage_max`, and returns whether they did.
fn close_open_buffers(log: &mut Log, garbage_max: usize) -> bool {
    let memory = log.memory();
    let is_short = memory.shortfall(memory.slack_bytes() / 4 + memory.limits.segment_bytes) > 0;
    let buffers = log.store.buffers_mut();
    let closes_head = (log.tail.head()).is_some_and(|it| buffers[it].disk_garbage() > garbage_max);
    let offers_replayed = is_short && log.replay.garbage_bytes(buffers) > garbage_max;
    if closes_head {
        log.tail.close_head(buffers);
    }
    if offers_replayed {
        Mark::ReplayOfferedEarly.hit();
        (log.replay).offer(buffers, &mut log.disk_log, log.sweeper.visiting());
    }
    buffers.close_composites(Some(garbage_max)) || closes_head || offers_replayed
}

/// Returns whether there is more to sweep at once.
pub fn sweep_turn(log: &mut Log, wall_ms: u64, may_append: bool, write_waits: bool) -> bool {
    let (parts, memory) = ((&log.store, &log.tail), log.memory());
    let mut turn = log.sweeper.begin_turn(parts, &memory, wall_ms, write_waits);
    log.observers.soon.horizon_ms = log.sweeper.horizon_ms;
    while let Some(turn) = &mut turn
        && let Some((slot, key)) = (log.sweeper).next_expired(
            (&mut log.store, &log.tail),
            (&log.observers.orphans, &mut log.observers.soon),
            wall_ms,
            turn,
        )
    {
        if may_append {
            turn.append();
        }
        if !(may_append && expire(log, slot, key)) {
            log.sweeper.leave_expired();
        }
    }
    let has_more_due = may_append && expire_due(log, wall_ms);
    if let Some(bytes) = log.sweeper.take_needed_bytes() {
        (log.merger).allow_for_tombstones(bytes, &log.memory(), &log.disk_log);
    }
    has_more_due || turn.is_some_and(|turn| turn.is_over() || write_waits)
}

/// So often an expired key is looked at while its slot is being replayed.
const AGAIN_AFTER_MS: u64 = 500;

/// Deletes some of the keys that were known to expire by now, and returns whether there may be more.
fn expire_due(log: &mut Log, wall_ms: u64) -> bool {
    for _ in 0..4 * crate::turn::BATCH_ENTRIES {
        let Some(key) = log.observers.soon.next(wall_ms) else {
            return false;
        };
        let slot = Slot::of(&key);
        let expires_at_ms = log.get(slot, &key).and_then(|it| it.expires_at_ms);
        match (log.store.index().state(slot))
            .filter(|_| expires_at_ms.is_some_and(|it| it < wall_ms))
        {
            // A newer entry may still be to come.
            Some(SlotState::Replaying) => log.observers.soon.add(wall_ms + AGAIN_AFTER_MS, &key),
            Some(_) => _ = expire(log, slot, key.into()),
            None => {}
        }
    }
    true
}

/// Returns false if the key cannot be deleted now.
fn expire(log: &mut Log, slot: Slot, key: Vec<u8>) -> bool {
    let is_free = log.reservations.holder(slot, &key).is_none() || Mutant::ExpireReserved.is_on();
    let mut change = Change::default();
    if log.feed().setting().is_some() && Slot::of(&key) == slot {
        change.push(&[b"DEL", &key]);
    }
    let delete = |log: &mut Log| log.append(slot, &[Write::tombstone(&key)]);
    let is_deleted = is_free && with_change(log, &mut change, delete).is_ok();
    if is_deleted {
        Mark::KeyExpiredUnread.hit();
        log.keys_expired += 1;
        if let Some(expired) = &mut log.sweeper.expired {
            expired.extend((Slot::of(&key) == slot).then_some(key));
        }
    }
    is_deleted
}
