//! Keeps the feed within its memory, by dropping the oldest changes of all slots alike.

use super::{change_key, write_floor};
use crate::Log;
use crate::log::records::drop_entry;
use crate::turn::Turn;
use scatterback_probes::Mark;
use scatterback_protocol::{Slot, slot::SLOT_COUNT};

/// A round that could raise no floor is repeated after this long.
const REPEAT_AFTER_MS: u64 = 100;

/// Goes round the slots, and raises their floors.
#[derive(Default)]
pub(super) struct Trimmer {
    /// The next slot, and the time before which changes are dropped.
    round: Option<(usize, u64)>,
    rests_until_ms: u64,
    /// How many changes had been appended at its last turn.
    changes_seen: u64,
}

/// Returns whether there is more to do at once.
pub fn turn(log: &mut Log, wall_ms: u64, may_append: bool) -> bool {
    let (bytes_max, feed) = (super::bytes_max(log), log.feed_mut());
    let mut turn = Turn::longest();
    while let Some(places) = feed.forgotten.last_mut() {
        match places.pop_front() {
            Some(place) => feed.discount(place),
            None => drop(feed.forgotten.pop()),
        }
        turn.look_up(1);
        if turn.is_over() && feed.bytes() > 0 {
            return true;
        }
    }
    let changes = feed.counts.changes;
    // However long the clients' turns are, it drops changes faster than they come.
    let owed = 2 * (changes - std::mem::replace(&mut feed.trimmer.changes_seen, changes));
    let is_resting =
        (wall_ms + 1..=wall_ms + REPEAT_AFTER_MS).contains(&feed.trimmer.rests_until_ms);
    if feed.bytes() > bytes_max
        && feed.trimmer.round.is_none()
        && feed.untidy.is_empty()
        && !is_resting
    {
        // Each round writes a floor for most slots, so it frees much more than those take.
        feed.trimmer.round = Some((0, feed.time_to_keep(bytes_max / 4 * 3)));
        feed.trimmer.rests_until_ms = wall_ms + REPEAT_AFTER_MS;
    }
    let is_giving_way = may_append && feed.is_in_the_way && super::replayed::give_up_own(log);
    is_giving_way | (may_append && raise_floors(log, owed)) | drop_changes(log, owed)
}

fn raise_floors(log: &mut Log, mut owed: u64) -> bool {
    let mut turn = Turn::longest();
    while let Some((index, from_ms)) = log.feed().trimmer.round {
        if turn.is_over() && owed == 0 {
            return true;
        }
        let (slot, line) = (Slot::at(index), &mut log.feed_mut().lines[index]);
        turn.look_up(line.unsorted());
        let (floor, places) = (line.floor(), line.sorted());
        // Times are nearly in order, and any place will do for a floor.
        let old = places.partition_point(|it| it.time_ms() < from_ms);
        let last = old.checked_sub(1).map(|at| places[at].number);
        // During a replay, a higher floor may still be to come.
        if let Some(last) = last.filter(|&it| it > floor && log.is_whole(slot)) {
            if write_floor(log, slot, last).is_err() {
                return false;
            }
            log.feed_mut().trimmer.rests_until_ms = 0;
            owed = owed.saturating_sub(old as u64);
            turn.append();
        }
        turn.look_up(1);
        log.feed_mut().trimmer.round = (index + 1 < SLOT_COUNT).then_some((index + 1, from_ms));
    }
    false
}

fn drop_changes(log: &mut Log, mut owed: u64) -> bool {
    let mut turn = Turn::longest();
    let mut next = log.feed().untidy.first().copied();
    while let Some(slot) = next {
        let line = &log.feed().lines[slot.index()];
        // A woken master undoes an unsaved floor, and then needs the changes below it.
        if log.is_saved(line.floor_entry) {
            let (floor, feed) = (line.floor(), log.feed_mut());
            let places = feed.lines[slot.index()].sorted();
            if turn.is_over() && owed == 0 {
                return true;
            } else if let Some(place) = places.pop_front_if(|it| it.number <= floor) {
                Mark::ChangeTrimmed.hit();
                feed.discount(place);
                drop_entry(log, slot, &change_key(slot, place.number));
                owed = owed.saturating_sub(1);
                turn.look_up(4);
                continue;
            }
            if places.capacity() > 4 * places.len() {
                places.shrink_to(2 * places.len());
            }
            feed.untidy.remove(&slot);
        }
        next = (log.feed().untidy.range(slot..).copied()).find(|&it| it > slot);
    }
    false
}
