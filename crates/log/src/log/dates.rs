//! What the log knows of when its keys were written (rule: no-late-writes).

use super::Log;
use crate::disk_log::RevisionId;
use scatterback_format::entry::Kind;
use scatterback_protocol::stamp::Dates;
use scatterback_protocol::{Slot, Time};

/// Tells the log the cluster's time, by which tombstones grow old.
pub fn set_time(log: &mut Log, now: Time) {
    log.sweeper.young.now = now;
}

/// The dates in the key's newest entry, unless that is an intent. Its checksum is not looked at, since a wrong
/// date can misplace only a write that gets no answer.
#[inline]
pub fn of_key(log: &Log, slot: Slot, key: &[u8]) -> Option<Dates> {
    let Some(location) = log.store.locate(slot, key) else {
        return Some(Dates::NONE);
    };
    let entry = log.store.entry(location);
    (entry.kind() != Kind::Intent).then(|| entry.dates())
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

/// Whether a recovery would find the digest of [`Log::renew_digest`].
pub fn is_digest_saved(log: &Log, revision: RevisionId) -> bool {
    !log.disk_log.is_pending(revision)
}
