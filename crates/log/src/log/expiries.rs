//! Deletes the keys that expire unread, and lists them while that has events.

use super::Log;
use crate::turn::Turn;
use scatterback_format::entry::{EntryDates, Write};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::Slot;

/// So soon a key is looked at again that has expired and could not be deleted.
const AGAIN_AFTER_MS: u64 = 100;

/// The keys that the log has deleted since the last call. While this `is_wanted`,
/// they are listed, and deleted as soon as they expire. Their tombstones are no later than the log's last record.
#[inline]
pub fn take_expired(log: &mut Log, is_wanted: bool) -> Vec<Vec<u8>> {
    if !is_wanted && log.sweeper.expired.is_none() {
        return Vec::new();
    } else if !is_wanted {
        log.observers.soon = Default::default();
    }
    std::mem::replace(&mut log.sweeper.expired, is_wanted.then(Vec::new)).unwrap_or_default()
}

/// Returns false if that cannot be done now.
pub(super) fn delete(log: &mut Log, slot: Slot, key: &[u8], turn: &mut Turn) -> bool {
    let is_free = log.reservations.holder(slot, key).is_none() || Mutant::ExpireReserved.is_on();
    // (rule: trades-lock-first)
    let is_lent = log.locks.is_lent(key) && !Mutant::ExpireLent.is_on();
    if is_lent || !is_free || log.forbidden.iter().any(|it| it.contains(slot)) {
        return false;
    }
    turn.append();
    let dates = super::dates::of_key(log, slot, key).map_or(EntryDates::NONE, |it| it.1);
    let (dates, fields) = (dates.key, Vec::from(dates.fields));
    let tombstone = Write {
        dates: EntryDates {
            key: dates,
            fields: &fields,
        },
        ..Write::tombstone(key)
    };
    if crate::feed::append_expiry(log, slot, tombstone).is_err() {
        return false;
    }
    Mark::KeyExpiredUnread.hit();
    log.keys_expired += 1;
    if let Some(expired) = log
        .sweeper
        .expired
        .as_mut()
        .filter(|_| Slot::of(key) == slot)
    {
        expired.push(key.to_vec());
    }
    true
}

/// Deletes some of the keys that were known to expire by now, and returns whether there are more.
pub(super) fn delete_due(log: &mut Log, wall_ms: u64) -> bool {
    let (calendar, mut turn) = (log.sweeper.calendar, Turn::longest());
    let sure_ms = wall_ms.saturating_sub(log.sweeper.unconfirmed_ms);
    while let Some(key) = log.observers.soon.take_due(calendar.passed_at(sure_ms)) {
        let slot = Slot::of(&key);
        turn.look_up(4);
        let has_passed = |deadline| calendar.end_ms(deadline) <= sure_ms;
        let entry = log.store.get(slot, &key);
        if let Some(entry) = entry.filter(|it| it.expires_at_ms().is_some_and(has_passed))
            && !(crate::sweeper::may_expire(&log.store, &log.observers, slot, entry)
                && delete(log, slot, &key, &mut turn))
        {
            log.observers.soon.add(wall_ms + AGAIN_AFTER_MS, key);
        }
        if turn.is_over() {
            return true;
        }
    }
    let passed = calendar.passed_at(wall_ms);
    log.sweeper.awaits_jurors |= log.observers.soon.due_lane(passed).is_some();
    false
}
