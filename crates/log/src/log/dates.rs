//! What the log knows of when its keys were written (rule: no-late-writes).

use super::Log;
use crate::tail::Holder;
use scatterback_format::entry::Kind;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::stamp::{Date, Dates, Lag, Margin, Watermark};
use scatterback_protocol::time::earlier;
use scatterback_protocol::{FeatureLevel, Seq, Slot, SteadyClock, Time};
use std::time::Duration;

const JITTER: Duration = Duration::from_micros(100);

/// Tells the log the cluster's time, by which tombstones grow old, and the level that its watermark must keep to.
pub fn set_time(log: &mut Log, now: Time, level: Option<FeatureLevel>) {
    log.sweeper.young.now = now;
    log.sweeper.young.has_whole_watermark = level >= Some(FeatureLevel::HEAVY_LOADS);
    log.sweeper.young.has_margin = level >= Some(FeatureLevel::RELEASE_0_7);
}

/// Tells it the node's clock, and the most by which that has lately been found to lag.
pub fn set_error(log: &mut Log, clock: Option<SteadyClock>, error: Duration, now: Time) {
    (log.sweeper.young.clock, log.sweeper.young.error) = (clock, error);
    if clock.is_some() && !log.sweeper.young.unplaced.is_empty() {
        for (earliest, at) in std::mem::take(&mut log.sweeper.young.unplaced) {
            raise_watermark(log, margin_for(log, earliest, at, now).unwrap_or_default());
        }
    }
}

/// By how much any of its dates may be too early, beyond the watermark's margin.
pub fn error(log: &Log) -> Duration {
    match log.sweeper.young.unplaced.is_empty() {
        true => log.sweeper.young.error,
        false => Duration::MAX,
    }
}

/// What the next owner of its keys is to be told of its clock.
pub fn earliest(log: &Log, now: Time) -> Option<u64> {
    let young = &log.sweeper.young;
    let least = young.clock.filter(|_| young.has_margin)?.bounds(now).least;
    Some(earlier(Time(now.0.saturating_add_signed(least)), young.error).0)
}

/// An earlier owner has made its last date by this time of the node's, `at`. Its clock then showed `earliest`, or else
/// may have lagged by so much.
pub fn inherit_clock(log: &mut Log, earliest: Result<Time, Duration>, at: Time, now: Time) {
    if log.sweeper.young.has_margin && !Mutant::HeirTrustsDates.is_on() {
        match margin_for(log, earliest, at, now) {
            // The digest that lists the inherited entries will have it.
            Some(theirs) => raise_watermark(log, theirs),
            None => log.sweeper.young.unplaced.push((earliest, at)),
        }
    }
}

fn margin_for(
    log: &Log,
    earliest: Result<Time, Duration>,
    at: Time,
    now: Time,
) -> Option<Watermark> {
    let greatest = log.sweeper.young.clock?.bounds(now).greatest;
    let latest = Time(now.0.saturating_add_signed(greatest)).back_by(now - at);
    Some(Watermark {
        margin: Margin::between(earliest.unwrap_or_else(|lag| earlier(latest, lag)), latest),
        ..Watermark::default()
    })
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

/// It stands for the dates that no entry has.
#[inline]
pub fn watermark(log: &Log) -> &Watermark {
    &log.sweeper.young.watermark
}

/// The next digest will have it.
pub fn raise_watermark(log: &mut Log, to: Watermark) {
    log.sweeper.young.raise(to);
}

/// Takes on a source's watermark. The source is needed until a digest has that.
pub fn inherit_watermark(log: &mut Log, theirs: Option<Watermark>) {
    let before = *watermark(log);
    restore_watermark(log, theirs);
    if *watermark(log) != before {
        log.replay.sides.is_unfinished = true;
    }
}

pub(super) fn restore_watermark(log: &mut Log, stored: Option<Watermark>) {
    log.sweeper.young.watermark = watermark(log).and(stored.unwrap_or_default());
}

/// Raises the watermark, and returns whether a recovery would find that yet. It may be called again and again
/// with dates that differ by the jitter of a clock.
pub fn save_watermark(log: &mut Log, wanted: Watermark) -> bool {
    raise_watermark(log, wanted);
    let young = &mut log.sweeper.young;
    if let Some((saved, _)) = young.saving.take_if(|it| !log.disk_log.is_pending(it.1)) {
        young.saved = saved;
    }
    let dates_of = |it: Watermark| [it.absent.replaced, it.idle_change, it.idle_deletion];
    let is_near = |own: Date, saved: Date| own.time() <= saved.time() + JITTER;
    let mut pairs = (dates_of(young.within_level(wanted)).into_iter()).zip(dates_of(young.saved));
    let is_saved = pairs
        .all(|(own, saved)| is_near(own, saved) && is_near(own.without_lag(), saved.without_lag()));
    if !is_saved && young.saving.is_none() {
        log.sweeper.young.saving = Some((young.watermark, log.renew_digest()));
    }
    is_saved && !log.tail.is_held_by(Holder::Clock)
}

/// Whether a request waits for a digest with the watermark.
pub fn is_awaited(log: &Log) -> bool {
    let young = &log.sweeper.young;
    let mut awaited = young
        .saving
        .map(|it| it.1)
        .into_iter()
        .chain(young.lag_saving);
    awaited.any(|it| log.disk_log.is_pending(it))
}

/// The master's clock has turned out to have stood still, at some time between these two.
pub fn note_lag(log: &mut Log, (from, until): (Time, Time)) {
    if log.unsaved_bytes() > 0 && log.sweeper.young.has_whole_watermark {
        Mark::DatesLagged.hit();
        let lag = Lag {
            from,
            until,
            earlier_until: Time(0),
        };
        let to = Watermark {
            lag,
            ..Watermark::default()
        };
        raise_watermark(log, to);
        log.sweeper.young.lag_saving = Some(log.renew_digest());
    }
}

/// No write counts as saved while the clock that has dated it `may_lag`, nor until a recovery would find a lag that
/// has been [noted](note_lag).
#[inline]
pub fn hold_saves(log: &mut Log, may_lag: bool) {
    let saving = &mut log.sweeper.young.lag_saving;
    saving.take_if(|it| !log.disk_log.is_pending(*it));
    match may_lag || saving.is_some() {
        true => log.tail.hold_saves(Holder::Clock),
        false => log.tail.release_saves(Holder::Clock),
    }
}

/// Whether the backups have confirmed all up to this number while saves were held.
pub fn is_only_held(log: &Log, seq: Seq) -> bool {
    log.tail.held_up_to() >= Some(seq)
}
