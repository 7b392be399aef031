//! What the log knows of when its keys were written (rule: no-late-writes).

use super::Log;
use scatterback_format::entry::Kind;
use scatterback_protocol::stamp::{Date, Dates};
use scatterback_protocol::{Slot, Time};
use std::time::Duration;

const JITTER: Duration = Duration::from_micros(100);

/// Tells the log the cluster's time, by which tombstones grow old.
pub fn set_time(log: &mut Log, now: Time) {
    log.sweeper.young.now = now;
}

/// What it was last told.
#[inline]
pub fn time(log: &Log) -> Time {
    log.sweeper.young.now
}

/// The kind and the dates of the key's newest entry, unless that is an intent. A key without any counts as a
/// tombstone. Its checksum is not looked at, since a wrong
/// date can misplace only a write that gets no answer.
#[inline]
pub fn of_key(log: &Log, slot: Slot, key: &[u8]) -> Option<(Kind, Dates)> {
    let Some(location) = log.store.locate(slot, key) else {
        return Some((Kind::Tombstone, Dates::NONE));
    };
    let entry = log.store.entry(location);
    (entry.kind() != Kind::Intent).then(|| (entry.kind(), entry.dates()))
}

/// A key that has no dates of its own was not written after these.
#[inline]
pub fn watermark(log: &Log) -> Dates {
    log.sweeper.young.watermark
}

/// The next digest will have it.
pub fn raise_watermark(log: &mut Log, dates: Dates) {
    let watermark = &mut log.sweeper.young.watermark;
    *watermark = watermark.and(dates);
}

/// Takes on a source's watermark. The source is needed until a digest has that.
pub fn inherit_watermark(log: &mut Log, dates: Option<Dates>) {
    let before = watermark(log);
    raise_watermark(log, dates.unwrap_or_default());
    if watermark(log) != before {
        log.replay.note_unfinished();
    }
}

/// Raises the watermark, and returns whether a recovery would find that yet. It may be called again and again
/// with dates that differ by the jitter of a clock.
pub fn save_watermark(log: &mut Log, dates: Dates) -> bool {
    raise_watermark(log, dates);
    let is_near = |own: Date, saved: Date| own.time() <= saved.time() + JITTER;
    let is_covered = |(saved, _): &(Dates, _)| {
        is_near(dates.replaced, saved.replaced)
            && is_near(dates.replaced.without_lag(), saved.replaced.without_lag())
    };
    let saving = log.sweeper.young.saving.filter(is_covered);
    let saving = saving.unwrap_or_else(|| (dates, log.renew_digest()));
    log.sweeper.young.saving = Some(saving);
    !log.disk_log.is_pending(saving.1)
}

/// Whether a request waits for that.
pub fn is_awaited(log: &Log) -> bool {
    (log.sweeper.young.saving).is_some_and(|it| log.disk_log.is_pending(it.1))
}
