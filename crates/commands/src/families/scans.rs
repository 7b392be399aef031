//! Commands on all keys of this node. A cursor has a place in a slot in its lower 32 bits, and that
//! slot above those. Outside `INSLOTS`, a client gets it in a form that holds only for as long as the
//! node's slots stay the same.
//!
//! A place is a hash, and all logs hash alike, so any owner can go on from it. Only those of release 0.2.0
//! each have their own order. For their sake a cursor names its log, and at another the slot begins again.

use super::cluster::my_slots;
use crate::arguments::{Keyword, integer};
use crate::glob;
use crate::outcome::{Cause, NO_MAP, Outcome, SYNTAX, Stop, TOO_MUCH, error, refused};
use crate::request::Request;
use crate::session::Stage;
use crate::view::{LOOKUP_WORK, REQUEST_WORK_MAX, check_work};
use crate::written::{admission, carriers, flush};
use bumpalo::Bump;
use scatterback_datatypes::scan::{COUNT_MAX, MATCHING_WORK_MAX, Scan, Subject, slot_number};
use scatterback_keyspace::collection::Type;
use scatterback_log::{Entry, Kind, PLACE_STEP};
use scatterback_protocol::stamp::Stamp;
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_spec::{Command, FLUSH_LEFT_KEYS, Trait};

/// For the names that one request finds.
const KEY_BYTES_MAX: usize = REQUEST_WORK_MAX / 8;
/// So many hidden entries, such as the pages of collections, count as one.
const HIDDEN_PER_ENTRY: usize = 64;
/// So many tombstones count as one entry. They are small, and are not copied or matched.
const TOMBSTONES_PER_ENTRY: usize = 8;
const RANDOM_KEY_CANDIDATES: usize = 64;
const FLUSH_ENTRIES_PER_STEP: usize = 64;

pub(super) const SCAN_OUTRUN: Stop =
    error("ERR this node's slots have changed during the scan: begin again, on every master");
const FLUSH_OUTRUN: Stop = error(
    "ERR this node's slots have changed during the flush, and some keys are left: \
     flush every master again",
);
const FLUSH_GIVEN_UP: Stop = error(FLUSH_LEFT_KEYS);

pub(super) struct Found<'a> {
    slot: Slot,
    key: &'a [u8],
    type_name: &'static str,
    is_expired: bool,
}

/// Runs a command of this file on a range of slots, and is refused unless all of them are here. So
/// whoever adds up the nodes' answers misses no slot and counts none twice, even while slots move.
pub fn inslots(request: &mut Request) -> Outcome {
    let (first, last) = (slot_number(request.args[1])?, slot_number(request.args[2])?);
    let mut command = &request.args[3..];
    if let [word, log, rest @ ..] = command
        && Keyword::new(word).as_str() == "log"
        && !rest.is_empty()
    {
        if request.host.myself().map(|it| it.log.0 as i64) != Some(integer(log)?) {
            return Err(refused("TRYAGAIN this node has another log"));
        }
        command = rest;
    }
    if let [word, ms @ ..] = command
        && ms.len() <= 1
        && Keyword::new(word).as_str() == "carriers"
        && first <= last
    {
        return carriers::carriers(request, SlotRange { first, last }, ms.first().copied());
    }
    let mut yields_to = None;
    if let [word, stamp, rest @ ..] = command
        && Keyword::new(word).as_str() == "yield"
        && !rest.is_empty()
    {
        yields_to = Some(Stamp::split(stamp).and_then(|it| it.1).ok_or(SYNTAX)?);
        command = rest;
    }
    let inner = Command::named(command[0]).filter(|it| it.has(Trait::OnAllKeys) && first <= last);
    let inner = inner.ok_or(SYNTAX)?;
    if let Some(stamp) = yields_to {
        inner.writes.then_some(()).ok_or(SYNTAX)?;
        (inner.permit(command, request.session.role)).map_err(Stop::Refused)?;
        admission::adopt(request, stamp)?;
    }
    (request.scope, request.args) = (Some(SlotRange { first, last }), command);
    request.run()
}

pub fn dbsize(request: &mut Request) -> Outcome {
    let mut keys = 0;
    for slot in my_slots(request)?
        .into_iter()
        .flat_map(|slots| slots.iter())
    {
        request.admit_whole_slot(slot)?;
        keys += request.host.log().key_count(slot);
    }
    request.reply.integer(keys);
    Ok(())
}

pub fn count_in_slot(request: &mut Request, slot: &[u8]) -> Outcome {
    if narrow_to(request, slot)? {
        return dbsize(request);
    }
    request.reply.integer(0);
    Ok(())
}

/// It takes one turn, so a count that is too large for that gets an error.
pub fn keys_in_slot(request: &mut Request, slot: &[u8], count: &[u8]) -> Outcome {
    let count =
        usize::try_from(integer(count)?).map_err(|_| error("ERR Invalid number of keys"))?;
    let (mut cursor, mut keys) = (narrow_to(request, slot)?.then_some(0), Vec::new());
    let scan = Scan::parse(&[], Subject::Keys)?;
    while let Some(from) = cursor.filter(|_| keys.len() < count) {
        if request.tally.work > REQUEST_WORK_MAX {
            return Err(TOO_MUCH);
        }
        let found;
        (found, cursor) = walk(request, from, COUNT_MAX.min(count), None)?;
        keys.extend(select(request, found, &scan)?);
    }
    keys.truncate(count);
    if keys.iter().map(|it| it.len()).sum::<usize>() > KEY_BYTES_MAX {
        return Err(TOO_MUCH);
    }
    request.reply.bulks(&keys);
    Ok(())
}

/// Limits the request to one slot, and returns whether that is this node's.
fn narrow_to(request: &mut Request, slot: &[u8]) -> Outcome<bool> {
    let slot = slot_number(slot)?;
    let is_here = my_slots(request)?.iter().any(|it| it.contains(slot));
    request.scope = Some(SlotRange {
        first: slot,
        last: slot,
    });
    Ok(is_here)
}

pub fn scan(request: &mut Request) -> Outcome {
    let cursor = Scan::cursor(request.args[1])?;
    let scan = Scan::parse(&request.args[2..], Subject::Keys)?;
    let cursor = begin_step(request, cursor)?.ok_or(SCAN_OUTRUN)?;
    let (found, next) = walk(request, cursor, scan.count, Some(&scan))?;
    let next = next.map(|next| give_out(request, next)).transpose()?;
    let keys = select(request, found, &scan)?;
    if next.is_none() {
        end_visit(request);
    }
    request.reply.array(2);
    request.reply.bulk(next.unwrap_or(0).to_string());
    request.reply.bulks(&keys);
    Ok(())
}

/// A scan of all slots in their order. A cursor is `log-{tag}-place`, and its hash tag takes each step
/// to the owner of the slot where the scan stands. So it misses nothing, however the slots move.
pub fn clusterscan(request: &mut Request) -> Outcome {
    let (cursor, options) = (request.args[1], &request.args[2..]);
    let scan = Scan::parse(options, Subject::KeysOfCluster)?;
    let matched = scan.pattern.and_then(|it| glob::only_slot(it.text));
    let wanted = (scan.slot.or(matched)).map_or(SlotRange::ALL, |slot| SlotRange {
        first: slot,
        last: slot,
    });
    let given = (cursor != b"0").then(|| read_cluster_cursor(cursor));
    let given = given.map(|it| it.ok_or(error("ERR Invalid cursor")));
    let start_of = |slot: usize| (slot as u64) << 32;
    // The nonce tells the log from one of the same number in another cluster.
    let own = (request.host.myself()).map_or(0, |it| it.log.0 ^ it.nonce);
    let (keys, next) = match given.transpose()? {
        Some((_, slot, _)) if scan.slot.is_some_and(|it| it != slot) => {
            return Err(error("ERR Cursor slot mismatch with SLOT argument"));
        }
        _ if matched.is_some_and(|it| it != wanted.first) => (Vec::new(), None),
        Some((_, slot, _)) if slot > wanted.last => (Vec::new(), None),
        Some((log, first, place)) if first >= wanted.first => {
            request.admit(first)?;
            let range = my_slots(request)?.into_iter().find(|it| it.contains(first));
            let last = range.map_or(first, |it| it.last.min(wanted.last));
            request.scope = Some(SlotRange { first, last });
            let place = if log == own && log != 0 { place } else { 0 };
            let from = start_of(first.index()) | u64::from(place);
            let (found, next) = walk(request, from, scan.count, Some(&scan))?;
            let beyond = (last < wanted.last).then(|| start_of(last.index() + 1));
            (select(request, found, &scan)?, next.or(beyond))
        }
        _ => (Vec::new(), Some(start_of(wanted.first.index()))),
    };
    let next = next.map_or("0".into(), |next| {
        let (tag, place) = (Slot::at((next >> 32) as usize).some_tag(), next as u32);
        format!("{:x}-{tag}-{place}", if place == 0 { 0 } else { own })
    });
    request.reply.array(2);
    request.reply.bulk(next);
    request.reply.bulks(&keys);
    Ok(())
}

/// The log, the slot and the place.
fn read_cluster_cursor(cursor: &[u8]) -> Option<(u64, Slot, u32)> {
    let (log, rest) = str::from_utf8(cursor).ok()?.split_once("-{")?;
    let (_, place) = rest.rsplit_once("}-")?;
    // No place is larger, and one from another server's cursor has no meaning here.
    let place = u32::try_from(place.parse::<u64>().ok()?).unwrap_or(0);
    let log = u64::from_str_radix(log, 16).unwrap_or(0);
    Some((log, Slot::of(cursor), place))
}

/// One of the keys that a scan finds first, if it begins at a random slot.
pub fn randomkey(request: &mut Request) -> Outcome {
    let mut random = fastrand::Rng::with_seed(request.seed());
    let slots: Vec<_> = my_slots(request)?
        .into_iter()
        .flat_map(|slots| slots.iter())
        .collect();
    let start = random
        .choice(slots)
        .map_or(0, |slot| (slot.index() as u64) << 32);
    for mut cursor in [Some(start), Some(0)] {
        while let Some(from) = cursor {
            if request.tally.work > REQUEST_WORK_MAX {
                return Err(TOO_MUCH);
            }
            let found;
            (found, cursor) = walk(request, from, RANDOM_KEY_CANDIDATES, None)?;
            if let Some(key) =
                random.choice(select(request, found, &Scan::parse(&[], Subject::Keys)?)?)
            {
                request.reply.bulk(key);
                return Ok(());
            }
        }
    }
    request.reply.null();
    Ok(())
}

/// Deletes key by key, over many turns. It is not atomic, so once it has begun it cannot be
/// refused: the connection is closed instead. Its own error says that it has had an effect.
pub fn flushall(request: &mut Request) -> Outcome {
    match request.args {
        [_] => {}
        [_, mode] if matches!(Keyword::new(mode).as_str(), "async" | "sync") => {}
        _ => return Err(SYNTAX),
    }
    if !request.shared.config.allow_flush {
        return Err(error(
            "ERR flushing is disabled: start the node with --allow-flush",
        ));
    }
    let spares = flush::admit_step(request)?;
    let (this, mut is_partial) = match request.session.front.stage {
        Stage::Flushing { cursor, is_partial } => (cursor, is_partial),
        _ => (0, false),
    };
    let cursor = begin_step(request, this)?;
    let cursor = match request.session.front.is_flushing() {
        // It would delete what the client goes on to write over another connection.
        true if request.session.has_hung_up && spares.is_none() => Err(FLUSH_GIVEN_UP),
        _ => cursor.ok_or(FLUSH_OUTRUN),
    };
    let cursor = cursor.inspect_err(|_| request.tally.shown = request.host.log().last_seq())?;
    let (found, next) = walk(request, cursor, FLUSH_ENTRIES_PER_STEP, None)?;
    let next = next.map(|next| give_out(request, next)).transpose()?;
    let at = |cursor, is_partial| Stage::Flushing { cursor, is_partial };
    for Found { slot, key, .. } in found {
        let fate = spares.map(|it| flush::fate_of(request, &it, slot, key));
        let is_spared = fate.is_some_and(|it| it != flush::Fate::Deleted);
        is_partial |= fate == Some(flush::Fate::Left);
        if !is_spared {
            request.on_slot(Some(slot), |call| {
                call.keys.delete(key);
                Ok(())
            })?;
        }
        if !is_spared || request.session.front.is_flushing() {
            request.session.front.stage = at(this, is_partial);
        }
    }
    if let Some(next) = next {
        request.session.front.stage = at(next, is_partial);
        return Err(Stop::Unfinished);
    }
    request.tally.shown = request.host.log().last_seq();
    end_visit(request);
    if let Some(timed) = spares {
        flush::end_pass(request, &timed, is_partial);
    }
    if is_partial {
        return Err(FLUSH_GIVEN_UP);
    }
    request.reply.ok();
    Ok(())
}

impl<'a> Found<'a> {
    fn of(
        slot: Slot,
        entry: &Entry,
        arena: &'a Bump,
        (calendar, wall_ms): &(Calendar, u64),
    ) -> Found<'a> {
        Found {
            slot,
            key: arena.alloc_slice_copy(entry.key),
            type_name: Type::name_of(entry.kind, entry.value),
            is_expired: entry.ends_at_ms(calendar).is_some_and(|at| at <= *wall_ms),
        }
    }
}

/// What a cursor of `INSLOTS` has in the lowest bits of its place, which the index leaves free. A
/// proxy takes it off, and names the log in full.
fn mark_of_log(request: &Request) -> u64 {
    let log = request.host.myself().map_or(0, |it| it.log.0);
    1 + log % u64::from(PLACE_STEP - 1)
}

/// Returns where to go on from a client's cursor, or None if the client must begin again. Within
/// `INSLOTS` the client follows the slots itself, so moves do it no harm.
pub(super) fn begin_step(request: &mut Request, cursor: u64) -> Outcome<Option<u64>> {
    if request.scope.is_some() {
        let mark = cursor % u64::from(PLACE_STEP);
        let is_foreign = mark != 0 && mark != mark_of_log(request);
        return Ok(Some(
            cursor
                - if is_foreign {
                    u64::from(cursor as u32)
                } else {
                    mark
                },
        ));
    }
    request.host.map().ok_or(NO_MAP)?;
    let (walks, session) = (&mut request.shared.walks, &request.session);
    let is_first = cursor == 0 && matches!(session.front.stage, Stage::Fresh);
    if is_first && walks.must_wait(request.clock.now, request.host.timing()) {
        return Err(Stop::Held(Slot::default(), Cause::OldMap));
    }
    let is_outrun = walks.step(request.session, request.clock.now);
    Ok(walks.take_back(cursor).filter(|_| !is_outrun))
}

/// The client has been through all of this node's keys, and may go on to another's.
pub(super) fn end_visit(request: &mut Request) {
    request.shared.walks.visits += u64::from(request.scope.is_none());
}

fn give_out(request: &mut Request, cursor: u64) -> Outcome<u64> {
    match request.scope {
        Some(_) if cursor as u32 == 0 => Ok(cursor),
        Some(_) => Ok(cursor | mark_of_log(request)),
        None => request.shared.walks.give_out(cursor),
    }
}

/// The keys among about `count` entries from `cursor` on, and the cursor to go on from. They are
/// fewer if matching them for a `scan` could cost too much.
pub(super) fn walk<'a>(
    request: &mut Request<'a>,
    cursor: u64,
    count: usize,
    scan: Option<&Scan>,
) -> Outcome<(Vec<Found<'a>>, Option<u64>)> {
    let (arena, now) = (
        request.arena,
        (request.host.calendar(), request.clock.wall_ms),
    );
    let (mut found, mut visited, mut key_bytes, mut checking) = (Vec::new(), 0, 0, 0);
    let (mut hidden, mut tombstones, mut matching) = (0, 0, 0);
    for slots in my_slots(request)? {
        for slot in
            (slots.first.index().max((cursor >> 32) as usize)..=slots.last.index()).map(Slot::at)
        {
            request.admit_whole_slot(slot)?;
            if request.host.log().key_count(slot) == 0 {
                continue;
            }
            let start = (slot.index() as u64) << 32;
            let mut next = Some(cursor.saturating_sub(start) as u32);
            while let Some(from) = next {
                if visited >= count
                    || key_bytes > KEY_BYTES_MAX
                    || checking > REQUEST_WORK_MAX / 2
                    || matching > MATCHING_WORK_MAX
                {
                    return Ok((found, Some(start | u64::from(from))));
                }
                next = request.host.log().scan_visible(
                    slot,
                    from,
                    (count - visited).min(64),
                    |entry| {
                        let Some(entry) = entry else {
                            hidden += 1;
                            visited += usize::from(hidden % HIDDEN_PER_ENTRY == 0);
                            request.tally.work += LOOKUP_WORK / HIDDEN_PER_ENTRY;
                            return;
                        };
                        checking += check_work(&entry);
                        request.tally.work += check_work(&entry);
                        if entry.kind == Kind::Tombstone {
                            tombstones += 1;
                            visited += usize::from(tombstones % TOMBSTONES_PER_ENTRY == 0);
                            request.tally.work += LOOKUP_WORK / TOMBSTONES_PER_ENTRY;
                            return;
                        }
                        visited += 1;
                        request.tally.work += LOOKUP_WORK;
                        if entry.kind.is_key() {
                            matching += scan.map_or(0, |it| it.matching_work(entry.key));
                            key_bytes += entry.key.len();
                            found.push(Found::of(slot, &entry, arena, &now));
                        }
                    },
                );
            }
        }
    }
    Ok((found, None))
}

/// The keys that have not expired, and match the scan's pattern and type.
pub(super) fn select<'a>(
    request: &mut Request<'a>,
    mut found: Vec<Found<'a>>,
    scan: &Scan,
) -> Outcome<Vec<&'a [u8]>> {
    let work = scan.filter(&mut found, |found| found.key);
    request.tally.work += work;
    if work > REQUEST_WORK_MAX {
        return Err(TOO_MUCH);
    }
    let mut keys = Vec::new();
    for Found {
        slot,
        key,
        type_name,
        is_expired,
    } in found
    {
        // Leaving it out says that it is gone, which looking at it makes true for good.
        let is_gone =
            is_expired && request.on_slot(Some(slot), |call| Ok(call.keys.get(key)?.is_none()))?;
        if !is_gone && scan.type_name.is_none_or(|name| name.as_str() == type_name) {
            keys.push(key);
        }
    }
    Ok(keys)
}
