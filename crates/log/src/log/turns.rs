//! The turns of background work, each of which needs several parts of the log.

use super::Log;
use crate::cleaner::{Candidates, Compactor};
use scatterback_format::entry::Write;
use scatterback_probes::{Mark, Mutant};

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
        if !log.tail.release_to_cleaner(&log.store, victim.as_slice()) {
            return true;
        }
        (log.compactor).start(log.store.buffers_mut(), victim, wall_ms);
    }
    log.compactor.advance(&mut log.store, pressure)
}

/// Merging is the last resort if a write waits, and compaction cannot help it.
pub fn merge_turn(log: &mut Log, wall_ms: u64, write_waits: bool, is_compacting: bool) -> bool {
    (log.disk_log).review_bound(log.store.footprint().entry_bytes, wall_ms);
    let has_more = start_or_advance_merge(log, wall_ms, write_waits, is_compacting);
    (log.merger).finish(log.store.buffers_mut(), &log.tail, &mut log.disk_log);
    has_more
}

fn start_or_advance_merge(
    log: &mut Log,
    wall_ms: u64,
    write_waits: bool,
    is_compacting: bool,
) -> bool {
    let (memory, is_last_resort) = (log.memory(), write_waits && !is_compacting);
    let has_memory = !is_compacting || !Compactor::is_behind(&memory);
    let room_to_grow = log.budget.room_to_grow(&memory);
    let backlog = (log.merger).backlog(&memory, &log.disk_log, room_to_grow, is_last_resort);
    let backlog = backlog.without(|| log.replay.sides.garbage_bytes(log.store.buffers()));
    if !log.is_winding_down && log.merger.wants_victims(backlog, &log.disk_log, wall_ms) {
        let (buffers, pinned) = (log.store.buffers(), log.sweeper.visiting());
        let candidates = Candidates::new(buffers, &log.tail, pinned, log.memory());
        let victims = (log.merger).choose_victims(&candidates, backlog, &log.disk_log);
        if !log.tail.release_to_cleaner(&log.store, &victims) {
            return true;
        } else if !(log.merger).start(log.store.buffers_mut(), victims, wall_ms) {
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

/// The head and the replays' open buffers are out of the cleaner's reach. Closes them if they hold
/// more than `garbage_max`, and returns whether they did.
fn close_open_buffers(log: &mut Log, garbage_max: usize) -> bool {
    let memory = log.memory();
    let is_short = memory.shortfall(memory.slack_bytes() / 4 + memory.limits.segment_bytes) > 0;
    let buffers = log.store.buffers_mut();
    let closes_head = (log.tail.head()).is_some_and(|it| buffers[it].disk_garbage() > garbage_max);
    if closes_head {
        log.tail.close_head(buffers);
    }
    let each_max = garbage_max.min(buffers.segment_bytes() / 4);
    let closes_replayed =
        is_short && (log.replay.sides).close(buffers, |_, it| it.memory_garbage() > each_max);
    buffers.close_composites(Some(garbage_max)) || closes_head || closes_replayed
}

/// Returns whether there is more to sweep at once.
pub fn sweep_turn(log: &mut Log, wall_ms: u64, may_append: bool, write_waits: bool) -> bool {
    let (parts, memory) = ((&log.store, &log.tail), log.memory());
    let mut turn = log.sweeper.begin_turn(parts, &memory, wall_ms, write_waits);
    while let Some(turn) = &mut turn
        && let Some((slot, key)) =
            (log.sweeper).next_expired((&mut log.store, &log.tail), &log.observers, wall_ms, turn)
    {
        let is_free = log.reservations.holder(slot, &key).is_none();
        // (rule: trades-lock-first)
        let is_lent = log.locks.is_lent(&key) && !Mutant::ExpireLent.is_on();
        let may_append = may_append && !log.forbidden.iter().any(|it| it.contains(slot));
        let may_append = may_append && !is_lent && (is_free || Mutant::ExpireReserved.is_on());
        if may_append {
            turn.append();
        }
        let tombstone = Write {
            dates: super::dates::of_key(log, slot, &key)
                .map(|it| it.1)
                .unwrap_or_default(),
            ..Write::tombstone(&key)
        };
        if may_append && log.append(slot, &[tombstone]).is_ok() {
            Mark::KeyExpiredUnread.hit();
            log.keys_expired += 1;
        } else {
            log.sweeper.leave_expired();
        }
    }
    if let Some(bytes) = log.sweeper.take_needed_bytes() {
        (log.merger).allow_for_tombstones(bytes, &log.memory(), &log.disk_log);
    }
    turn.is_some_and(|turn| turn.is_over() || write_waits)
}
