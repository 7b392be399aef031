//! Keeps the dates of writes in the log, so that they follow their keys through moves and failovers.
//!
//! A key's entry has its own. A write that changes nothing leaves a *trace*, which is a hidden tombstone:
//!
//! ```text
//! hidden 'd' 0|1 checksum of the key -> Tombstone: the date of the last such write. 1 is for a deletion.
//! ```
//!
//! The log's date watermark stands for what has no dates, or has them no more.

use super::{Timed, Verdict, Written};
use crate::commit::{self, Obstacle};
use crate::gate;
use crate::host::{Access, Host};
use crate::outcome::{Cause, OUT_OF_MEMORY, Outcome, Stop};
use scatterback_datatypes::named::{Class, Fields, Name, Named};
use scatterback_log::{
    AppendError, DATES_KEPT, Date, Dates, Entry, Intent, Kind, Log, Write, dates, hidden_tag,
};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::stamp::Watermark;
use scatterback_protocol::{Seq, Slot, Time};

type TraceKey = [u8; 9];
/// What a trace takes in the log.
const TRACE_BYTES: usize = 40;

/// Looking up the dates of so many keys takes about 10 ms. A request with more is late if the ring cannot tell.
const JUDGED_MAX: usize = 1 << 15;

/// Where a request's keys are.
#[derive(Clone, Copy)]
pub struct Place {
    pub slot: Slot,
    pub final_above: Option<Seq>,
    pub inherited_until: Time,
}

fn trace_key(slot: Slot, key: &[u8], replaces: bool) -> TraceKey {
    let ([open, tag, close], [a, b, c, d]) = (hidden_tag(slot), checksum(key).to_le_bytes());
    [open, tag, close, b'd', replaces.into(), a, b, c, d]
}

/// Gives the writes of named keys their request's date.
#[inline]
pub fn date(writes: &mut [Write], named: &Named, date: Date) {
    for write in writes
        .iter_mut()
        .filter(|it| it.kind.is_key() || it.kind == Kind::Tombstone)
    {
        if let Some(name) = named.find(write.key).filter(|it| it.class != Class::Reads) {
            write.dates = Dates::of(date, name.class == Class::Replaces);
        }
    }
}

/// Adds the dates that their keys have now.
#[inline]
pub fn carry(writes: &mut [Write], written: &Written, timed: &Timed, place: Place, log: &Log) {
    let tag = hidden_tag(place.slot);
    for write in writes.iter_mut().filter(|it| !it.key.starts_with(&tag)) {
        let is_quiet = |name| written.is_quiet(name, timed, place.inherited_until);
        // Most overwrites need no look-up.
        if write.dates.replaced == Date::NONE
            || !written.named.find(write.key).is_some_and(is_quiet)
        {
            write.dates = joined(
                write.dates,
                earlier_dates(write.key, timed, place, log),
                log,
            );
        }
    }
}

/// The same for a write that is staged, and is known only to have been sent by that time of the cluster's.
pub fn carry_from<'w>(
    before: Option<Entry>,
    (write, sent_by): (Write<'w>, Time),
    slot: Slot,
    log: &Log,
) -> Write<'w> {
    if write.key.starts_with(&hidden_tag(slot)) {
        return write;
    }
    let before = before.map_or((Kind::Tombstone, Dates::NONE), |it| (it.kind, it.dates));
    let own = match write.dates {
        Dates::NONE => Dates::NONE,
        it => Dates::of(it.changed.sent_by(sent_by), it.replaced != Date::NONE),
    };
    let dates = joined(own, before, log);
    Write { dates, ..write }
}

/// Goes before the running request changes fields.
#[inline]
pub fn note_inherited(written: &mut Written, place: Place, log: &Log, now: Time) {
    if !written.inherited.is_of_use(place.inherited_until, now) {
        return;
    }
    let rings_since = (written.keys.known_since).max(written.fields.known_since);
    let times = (rings_since.max(place.inherited_until), now);
    for name in (written.named.counted()).filter(|it| it.fields == Fields::Listed) {
        written.inherited.note(name.hash, times, || {
            let key = written.named.key(name);
            let (kind, dates) = stored(log, place.slot, key, place.final_above)?;
            Some(with_watermark(kind, dates, log).changed)
        });
    }
}

/// A key's dates, with those that stand for it if it has none.
fn with_watermark(kind: Kind, dates: Dates, log: &Log) -> Dates {
    match kind == Kind::Tombstone || dates == Dates::NONE {
        true => dates.and(dates::watermark(log).absent),
        false => dates,
    }
}

/// A key that is not settled was last written by the earlier owner, if at all.
#[inline]
fn earlier_dates(key: &[u8], timed: &Timed, place: Place, log: &Log) -> (Kind, Dates) {
    stored(log, place.slot, key, place.final_above).unwrap_or_else(|| {
        let may_be_later = timed.date < place.inherited_until;
        let bound = may_be_later.then(|| {
            Dates::of(
                Date::new(timed.steady(place.inherited_until), timed.stamp.writer),
                true,
            )
        });
        (Kind::Tombstone, bound.unwrap_or_default())
    })
}

/// An old watermark is left out, since it would lengthen the entry of every new key.
#[inline]
fn joined(own: Dates, (kind, earlier): (Kind, Dates), log: &Log) -> Dates {
    let (now, watermark) = (dates::time(log), dates::watermark(log).absent);
    let is_covered = kind == Kind::Tombstone || earlier == Dates::NONE;
    let dates = match is_covered && now < watermark.changed.time() + DATES_KEPT {
        true => own.and(watermark),
        false => own,
    };
    // A date from a clock that was wrong would stay for as long as it lies ahead.
    match earlier.changed.time() > now + DATES_KEPT || Mutant::DropEarlierDates.is_on() {
        true => dates,
        false => dates.and(earlier),
    }
}

/// None if the key is not settled. One that has no entry counts as a tombstone.
#[inline]
fn stored(log: &Log, slot: Slot, key: &[u8], final_above: Option<Seq>) -> Option<(Kind, Dates)> {
    if final_above.is_none()
        && let Some(found) = dates::of_key(log, slot, key)
    {
        return Some(found);
    }
    match commit::current(log, slot, key, final_above) {
        Ok(entry) => Some(entry.map_or((Kind::Tombstone, Dates::NONE), |it| (it.kind, it.dates))),
        Err(Obstacle::Unsettled(lacking)) if lacking == key => None,
        // Either version may turn out to count.
        Err(_) => {
            let entry = commit::settled(log, slot, key, final_above)
                .ok()
                .flatten()?;
            let versions = Intent::of(&entry).map_or([entry; 2], |it| it.versions);
            Some((Kind::Tombstone, versions[0].dates.and(versions[1].dates)))
        }
    }
}

/// The traces of the running request. If they take over `bytes_max`, it waits until the watermark stands for them.
pub fn traces(
    named: &Named,
    (date, timed): (Date, &Timed),
    (place, bytes_max): (Place, usize),
    host: &mut dyn Host,
) -> Outcome<Vec<(TraceKey, Dates)>> {
    let idle =
        || (named.counted()).filter(|it| it.needs_trace() && !Mutant::NoOpLeavesNoDate.is_on());
    let dates_of = |name: &Name| Dates::of(date, name.class == Class::Replaces);
    if idle().nth(bytes_max / TRACE_BYTES).is_some() {
        let held = Stop::Held(place.slot, Cause::Cleaner);
        let mut kinds = [None; 2];
        idle().for_each(|it| kinds[usize::from(it.class == Class::Replaces)] = Some(it));
        let all = kinds
            .into_iter()
            .flatten()
            .map(|it| Watermark::of_trace(dates_of(it)));
        gate::enter(true, host)?;
        return match host.save_date_watermark(all.fold(Watermark::default(), Watermark::and)) {
            true => Ok(Vec::new()),
            false => Err(held),
        };
    }
    let log = host.log();
    let mut traces = Vec::from_iter(idle().map(|name| {
        let replaces = name.class == Class::Replaces;
        let key = trace_key(place.slot, named.key(name), replaces);
        let earlier = earlier_dates(&key, timed, place, log).1.changed;
        let is_credible = earlier.time() <= dates::time(log) + DATES_KEPT;
        let earlier = Dates::of(if is_credible { earlier } else { date }, replaces);
        (key, dates_of(name).and(earlier))
    }));
    traces.sort_unstable_by_key(|it| it.0);
    traces.dedup_by_key(|it| it.0);
    Ok(traces)
}

pub fn trace(key: &[u8], dates: Dates) -> Write<'_> {
    Write {
        dates,
        ..Write::tombstone(key)
    }
}

/// Appends traces as a record of their own, which waits and is refused as a deletion is.
pub fn append_traces(
    traces: &[(TraceKey, Dates)],
    slot: Slot,
    host: &mut dyn Host,
) -> Outcome<Option<Seq>> {
    let record = Vec::from_iter(traces.iter().map(|it| trace(&it.0, it.1)));
    if record.is_empty() {
        return Ok(None);
    }
    let pass = gate::enter(true, host)?.ok_or(Stop::Held(slot, Cause::Backlog))?;
    match pass.append(host.log(), (slot, true, None), &record) {
        Ok(seq) => Ok(Some(seq)),
        Err(AppendError::CleanerBehind) => Err(Stop::Held(slot, Cause::Cleaner)),
        Err(_) => Err(OUT_OF_MEMORY),
    }
}

/// Keeps dates from making a write larger than the entry that it replaces, so that full memory refuses no more
/// than it would without them. Returns whether any has changed.
#[cold]
pub fn squeeze(writes: &mut [Write], slot: Slot, log: &mut Log) -> bool {
    let mut has_changed = false;
    for write in writes.iter_mut().filter(|it| it.dates != Dates::NONE) {
        let full = write.dates;
        match dates::of_key(log, slot, write.key) {
            Some((Kind::Tombstone, _)) | None => {}
            Some((_, Dates::NONE)) => {
                dates::raise_watermark(log, Watermark::of_absent(full));
                write.dates = Dates::NONE;
            }
            Some(_) => {
                write.dates = Dates::of(full.changed.without_lag(), full.replaced != Date::NONE)
            }
        }
        has_changed |= write.dates != full;
    }
    has_changed
}

/// Judges a request by the dates of its keys and of their traces. `is_touchy` says that any change counts.
/// `unknown_change` may give the last change of a key that the ring has not judged already. `shares_clock` says
/// that a direct write of that key has had its date from the same clock as this request.
#[cold]
pub(super) fn judge(
    named: &Named,
    is_touchy: impl Fn(&Name) -> bool,
    unknown_change: impl Fn(&Name) -> Option<Date>,
    shares_clock: impl Fn(&Name) -> bool,
    (slot, seen, timed): (Slot, Time, &Timed),
    host: &mut dyn Host,
) -> Verdict {
    Mark::JudgedByDates.hit();
    if named.hashes().len() > JUDGED_MAX {
        return Verdict::Late;
    }
    let final_above = match host.access(slot) {
        Access::Restoring { final_above, .. } => Some(final_above),
        _ => None,
    };
    let (log, mut unsettled) = (&*host.log(), Vec::new());
    let horizon = dates::time(log).max(seen) + DATES_KEPT;
    let watermark = dates::watermark(log);
    let (writer, own_error) = (timed.stamp.writer, dates::error(log).max(timed.error));
    for name in named.counted() {
        let is_within_margin = |it: Date| {
            let margin = watermark.margin.of(it.time()).saturating_add(own_error);
            it.may_follow_within(margin, seen, writer) && !(it.is_direct() && shares_clock(name))
        };
        let is_rival = |it: Date| {
            (watermark.may_follow(it, seen, writer) || is_within_margin(it)) && it.time() <= horizon
        };
        let key = named.key(name);
        let [changes, deletions] = [false, true].map(|it| trace_key(slot, key, it));
        let sources = [key, &deletions, &changes];
        for &source in &sources[..2 + usize::from(is_touchy(name))] {
            let Some((kind, mut dates)) = stored(log, slot, source, final_above) else {
                unsettled.push(source.to_vec());
                continue;
            };
            if source == key {
                dates = with_watermark(kind, dates, log);
                if is_touchy(name) && is_rival(watermark.idle_change)
                    || is_rival(watermark.idle_deletion) && is_rival(dates.changed.without_lag())
                {
                    return Verdict::Late;
                }
                dates.changed = unknown_change(name).unwrap_or(dates.changed);
            }
            if is_rival(dates.replaced) || is_touchy(name) && is_rival(dates.changed) {
                return Verdict::Late;
            }
        }
    }
    match unsettled.is_empty() || Mutant::JudgeUnsettled.is_on() {
        true => Verdict::InTime,
        false => Verdict::Unsettled(unsettled),
    }
}
