//! Keeps the dates of writes in the log, so that they follow their keys through moves and failovers.
//!
//! A key's entry has its own. A write that changes nothing leaves a *trace*, which is a hidden tombstone:
//!
//! ```text
//! hidden 'd' 0|1 checksum of the key -> Tombstone: the date of the last such write. 1 is for a deletion.
//! ```
//!
//! Both may [list the fields](listing) of their writes. The log's date watermark stands for what has no dates, or has them no more.

use super::listing::{self, Lister, Sheets};
use super::recalling::{Finding, Held, Recalled};
use super::{Timed, Verdict, Written};
use crate::commit::{self, Obstacle};
use crate::gate;
use crate::host::{Access, Host};
use crate::outcome::{Cause, OUT_OF_MEMORY, Outcome, Stop};
use crate::view::View;
use bumpalo::Bump;
use scatterback_datatypes::named::{Class, Fields, Name, Named};
use scatterback_log::field_dates::PADDING;
use scatterback_log::{
    AppendError, DATES_KEPT, Date, Dates, Entry, EntryDates, Intent, Kind, Log, Write, dates,
    hidden_tag,
};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::stamp::Watermark;
use scatterback_protocol::{FeatureLevel, Seq, Slot, Time};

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

/// Gives the writes of named keys their request's date, to take to their keys' entries.
pub fn date<'a>(keys: &mut View<'a, '_>, named: &Named, date: Date) {
    let (arena, has_lists) = (keys.arena(), keys.level >= FeatureLevel::BACKENDS);
    let mut lister = Lister::default();
    for write in keys.writes_mut() {
        let Some(name) = name_of(write, named) else {
            continue;
        };
        write.dates = Dates::of(date, name.class == Class::Replaces).into();
        if has_lists && listing::has_fields(write, true) && lister.begin(write.dates.key) {
            lister.add_request(named, name, date);
            write.dates = lister.end_own(EntryDates::NONE, arena);
        }
    }
}

#[inline]
fn name_of<'n>(write: &Write, named: &'n Named) -> Option<&'n Name> {
    let is_key = write.kind.is_key() || write.kind == Kind::Tombstone;
    (is_key.then(|| named.find(write.key))?).filter(|it| it.class != Class::Reads)
}

/// The dates of two writes that have yet to meet their key's entry.
pub fn of_both<'a>(first: EntryDates, second: EntryDates, arena: &'a Bump) -> EntryDates<'a> {
    let (key, mut lister) = (first.key.and(second.key), Lister::default());
    if first.fields.is_empty() && second.fields.is_empty() || !lister.begin(key) {
        return key.into();
    }
    lister.add_write(second, |it| it);
    lister.end_own(first, arena)
}

/// Gives the running request's writes its date, and those that their keys have now.
#[inline]
pub fn carry<'a>(
    writes: &mut [Write<'a>],
    written: &mut Written,
    (date, timed): (Date, &Timed),
    (place, sheets): (Place, &mut Sheets<'a>),
    log: &Log,
) {
    let tag = hidden_tag(place.slot);
    for write in writes.iter_mut().filter(|it| !it.key.starts_with(&tag)) {
        let name = name_of(write, &written.named);
        if let Some(name) = name {
            write.dates = Dates::of(date, name.class == Class::Replaces).into();
            // Most overwrites need no look-up.
            if name.class == Class::Replaces && written.is_quiet(name, timed, place.inherited_until)
            {
                continue;
            }
        }
        let (own, lister) = (write.dates, &mut written.lister);
        let earlier = earlier_dates(write.key, timed, place, log);
        write.dates = joined(own.key, &earlier, log).into();
        if is_listed(write, &earlier, log) && lister.begin(write.dates.key) {
            match name {
                Some(name) => lister.add_request(&written.named, name, date),
                None => lister.add_write(own, |it| it),
            }
            write.dates = listed(write, &earlier, (lister, sheets), log);
        }
    }
}

/// The same for a write that is staged, and is known only to have been sent by that time of the cluster's.
pub fn carry_from<'w>(
    before: Option<Entry>,
    (mut write, sent_by): (Write<'w>, Time),
    (slot, lister, sheets): (Slot, &mut Lister, &mut Sheets<'w>),
    log: &Log,
) -> Write<'w> {
    if write.key.starts_with(&hidden_tag(slot)) {
        return write;
    }
    let (own, earlier) = (write.dates, Earlier::of(before));
    let lagging = |it: Date| {
        if it == Date::NONE {
            it
        } else {
            it.sent_by(sent_by)
        }
    };
    let (changed, replaced) = (lagging(own.key.changed), lagging(own.key.replaced));
    write.dates = joined(Dates { changed, replaced }, &earlier, log).into();
    if is_listed(&write, &earlier, log) && lister.begin(write.dates.key) {
        lister.add_write(own, lagging);
        write.dates = listed(&write, &earlier, (lister, sheets), log);
    }
    write
}

/// What a key's entry says of its writes so far.
struct Earlier<'l> {
    dates: EntryDates<'l>,
    /// The watermark speaks for it too.
    is_covered: bool,
    /// Otherwise its dates are only a bound, and are left out where the next write's are later.
    is_settled: bool,
}

impl<'l> Earlier<'l> {
    #[inline]
    fn new(kind: Kind, dates: EntryDates<'l>) -> Earlier<'l> {
        Earlier {
            dates,
            is_covered: kind == Kind::Tombstone || dates.key == Dates::NONE,
            is_settled: true,
        }
    }

    /// A key without an entry counts as a tombstone.
    fn of(entry: Option<Entry<'l>>) -> Earlier<'l> {
        let (kind, dates) = entry.map_or((Kind::Tombstone, EntryDates::NONE), |it| {
            (it.kind, it.dates)
        });
        Earlier::new(kind, dates)
    }
}

#[inline]
fn is_listed(write: &Write, earlier: &Earlier, log: &Log) -> bool {
    listing::has_fields(write, !earlier.dates.fields.is_empty())
        && earlier.is_settled
        && dates::has_lists(log)
}

/// Ends a list that has been begun with a write's own fields.
#[inline]
fn listed<'a>(
    write: &Write,
    earlier: &Earlier,
    (lister, sheets): (&mut Lister, &mut Sheets<'a>),
    log: &Log,
) -> EntryDates<'a> {
    if earlier.is_covered && !Mutant::ListForgetsWatermark.is_on() {
        lister.add_unlisted(dates::watermark(log).absent.changed);
    }
    lister.end(earlier.dates, listing::inline_bytes(write), sheets)
}

/// A key that is not settled was last written by the earlier owner, if at all.
#[inline]
fn earlier_dates<'l>(key: &[u8], timed: &Timed, place: Place, log: &'l Log) -> Earlier<'l> {
    stored(log, place.slot, key, place.final_above).unwrap_or_else(|| {
        let may_be_later = timed.date < place.inherited_until;
        let bound = may_be_later.then(|| {
            Dates::of(
                Date::new(timed.steady(place.inherited_until), timed.stamp.writer),
                true,
            )
        });
        Earlier {
            is_settled: false,
            ..Earlier::new(Kind::Tombstone, bound.unwrap_or_default().into())
        }
    })
}

/// An old watermark is left out, since it would lengthen the entry of every new key.
#[inline]
fn joined(own: Dates, earlier: &Earlier, log: &Log) -> Dates {
    let (now, watermark) = (dates::time(log), dates::watermark(log).absent);
    let dates = match earlier.is_covered && now < watermark.changed.time() + DATES_KEPT {
        true => own.and(watermark),
        false => own,
    };
    // A date from a clock that was wrong would stay for as long as it lies ahead.
    let earlier = earlier.dates.key;
    match earlier.changed.time() > now + DATES_KEPT || Mutant::DropEarlierDates.is_on() {
        true => dates,
        false => dates.and(earlier),
    }
}

/// None if the key is not settled.
#[inline]
fn stored<'l>(
    log: &'l Log,
    slot: Slot,
    key: &[u8],
    final_above: Option<Seq>,
) -> Option<Earlier<'l>> {
    if final_above.is_none()
        && let Some((kind, dates)) = dates::of_key(log, slot, key)
    {
        return Some(Earlier::new(kind, dates));
    }
    match commit::current(log, slot, key, final_above) {
        Ok(entry) => Some(Earlier::of(entry)),
        Err(Obstacle::Unsettled(lacking)) if lacking == key => None,
        // Either version may turn out to count.
        Err(_) => {
            let entry = commit::settled(log, slot, key, final_above)
                .ok()
                .flatten()?;
            let versions = Intent::of(&entry).map_or([entry; 2], |it| it.versions);
            let both = versions[0].dates.key.and(versions[1].dates.key);
            Some(Earlier::new(Kind::Tombstone, both.into()))
        }
    }
}

fn idle(named: &Named) -> impl Iterator<Item = &Name> {
    (named.counted()).filter(|it| it.needs_trace() && !Mutant::NoOpLeavesNoDate.is_on())
}

/// The traces to fetch before the running request's take their places, or else their lists would be lost.
pub fn unsettled_traces(named: &Named, place: Place, log: &Log) -> Vec<TraceKey> {
    if place.final_above.is_none() || !dates::has_lists(log) {
        return Vec::new();
    }
    let of_fields = idle(named).filter(|it| it.class != Class::Replaces);
    let keys = of_fields.map(|it| trace_key(place.slot, named.key(it), false));
    Vec::from_iter(keys.filter(|it| stored(log, place.slot, it, place.final_above).is_none()))
}

/// The traces of the running request. If they take over `bytes_max`, it waits until the watermark stands for them.
pub fn traces<'a>(
    written: &mut Written,
    (date, timed): (Date, &Timed),
    (place, sheets, bytes_max): (Place, &mut Sheets<'a>, usize),
    host: &mut dyn Host,
) -> Outcome<Vec<Write<'a>>> {
    let (named, lister) = (&written.named, &mut written.lister);
    let idle = || idle(named);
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
        let earlier = earlier_dates(&key, timed, place, log);
        let changed = earlier.dates.key.changed;
        let is_credible = changed.time() <= dates::time(log) + DATES_KEPT;
        let both = dates_of(name).and(Dates::of(
            if is_credible { changed } else { date },
            replaces,
        ));
        let mut trace = Write {
            dates: both.into(),
            ..Write::tombstone(sheets.arena.alloc(key))
        };
        if !replaces && earlier.is_settled && dates::has_lists(log) && lister.begin(both) {
            lister.add_request(named, name, date);
            trace.dates = lister.end(earlier.dates, listing::inline_bytes(&trace), sheets);
        }
        trace
    }));
    traces.sort_unstable_by_key(|it| it.key);
    traces.dedup_by(|other, it| {
        // Two keys share a checksum, and neither list has the other's fields.
        if other.key == it.key {
            it.dates.fields = &[];
        }
        other.key == it.key
    });
    Ok(traces)
}

/// Appends traces as a record of their own, which waits and is refused as a deletion is.
pub fn append_traces(record: &[Write], slot: Slot, host: &mut dyn Host) -> Outcome<Option<Seq>> {
    if record.is_empty() {
        return Ok(None);
    }
    let pass = gate::enter(true, host)?.ok_or(Stop::Held(slot, Cause::Backlog))?;
    match pass.append(host.log(), (slot, true, None), record) {
        Ok(seq) => Ok(Some(seq)),
        Err(AppendError::CleanerBehind) => Err(Stop::Held(slot, Cause::Cleaner)),
        Err(_) => Err(OUT_OF_MEMORY),
    }
}

/// Keeps dates from making a write larger than the entry that it replaces, so that full memory refuses no more
/// than it would without them. Returns whether any has changed.
#[cold]
pub fn squeeze(writes: &mut bumpalo::collections::Vec<Write>, slot: Slot, log: &mut Log) -> bool {
    let mut has_changed = listing::shed(writes, slot);
    for write in writes.iter_mut().filter(|it| it.dates.key != Dates::NONE) {
        let full = write.dates.key;
        match dates::of_key(log, slot, write.key) {
            Some((Kind::Tombstone, _)) | None => {}
            Some((_, EntryDates::NONE)) => {
                dates::raise_watermark(log, Watermark::of_absent(full));
                write.dates.key = Dates::NONE;
            }
            Some((_, old)) => {
                // Nor does a list make room for data.
                write.dates.fields = PADDING.get(..old.fields.len()).unwrap_or_default();
                write.dates.key = Dates::of(full.changed.without_lag(), full.replaced != Date::NONE)
            }
        }
        has_changed |= write.dates.key != full;
    }
    has_changed
}

/// Judges a request by the dates of its keys and of their traces. `is_touchy` says that any change counts.
/// The rings have shown no rival among the writes from `rings_since` on.
#[cold]
pub(super) fn judge(
    (named, recalled): (&Named, &mut Recalled),
    (is_touchy, is_overdue): (impl Fn(&Name) -> bool, bool),
    (slot, seen, writer): (Slot, Time, u64),
    (rings_since, now): (Time, Time),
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
    let is_rival = |it: Date| watermark.may_follow(it, seen, writer) && it.time() <= horizon;
    let mut is_unfinished = false;
    for name in named.counted() {
        let (key, fields) = (named.key(name), &named.chosen_of(name));
        let minds_changes = is_touchy(name) || name.fields != Fields::None;
        let [changes, deletions] = [false, true].map(|it| trace_key(slot, key, it));
        let sources = [key, &deletions, &changes];
        for &source in &sources[..2 + usize::from(minds_changes)] {
            let Some(Earlier {
                dates, is_covered, ..
            }) = stored(log, slot, source, final_above)
            else {
                unsettled.push(source.to_vec());
                continue;
            };
            let (own, is_covered) =
                recalled.as_first_found(source, (dates.key, is_covered), (rings_since, now));
            let mut blurred = Dates::NONE;
            if source == key {
                blurred = if is_covered {
                    watermark.absent
                } else {
                    blurred
                };
                let changed = own.changed.and(blurred.changed);
                if minds_changes && is_rival(watermark.idle_change)
                    || is_rival(watermark.idle_deletion) && is_rival(changed.without_lag())
                {
                    return Verdict::Late;
                }
            }
            if is_rival(own.replaced.and(blurred.replaced))
                || minds_changes && is_rival(blurred.changed)
            {
                return Verdict::Late;
            }
            if !minds_changes || !is_rival(own.changed) {
                continue;
            }
            let held = Held {
                fields,
                is_overdue,
                is_rival: &is_rival,
            };
            let read = |key: &[u8]| Some(stored(log, slot, key, final_above)?.dates);
            match is_touchy(name) || name.fields == Fields::Unknown {
                true => return Verdict::Late,
                false => match recalled.look(&held, (slot, dates), read) {
                    Finding::NoRival => {}
                    Finding::Rival => return Verdict::Late,
                    Finding::Unfinished(sheet) => {
                        is_unfinished = true;
                        unsettled.extend(sheet);
                    }
                },
            }
        }
    }
    match unsettled.is_empty() && !is_unfinished || Mutant::JudgeUnsettled.is_on() {
        true => Verdict::InTime,
        false => Verdict::Unsettled(unsettled),
    }
}
