//! Giving entries to the consumers of a group, and taking their acknowledgements.

use super::groups::{self, Extent, Visit};
use super::{Reading, open, parse_bound, parse_id, reply_with_entries, reply_with_id};
use crate::arguments::{Args, Keyword, excerpt, parse_integer};
use crate::blocking::{self, Owed, Stock};
use crate::call::Call;
use crate::collections::End;
use crate::outcome::{Outcome, SYNTAX, error, error_from};
use crate::view::View;
use scatterback_keyspace::stream::{Pending, Stream, StreamEntry, StreamId, Update};
use std::collections::BTreeMap;

const IN_XREADGROUP: &str = " in XREADGROUP with GROUP option";
/// `XAUTOCLAIM` looks at so many pending entries for each that it is asked for.
const LOOKS_PER_CLAIM: u64 = 10;
/// What reading an id and sorting it among others costs, in bytes copied.
const ID_WORK: usize = 384;

/// The options of `XCLAIM`.
#[derive(Default)]
struct Claim {
    delivered_ms: Option<i64>,
    deliveries: Option<u64>,
    last_id: StreamId,
    is_forced: bool,
    /// For `restore`: the consumer keeps its times.
    is_unseen: bool,
    wants_only_ids: bool,
}

pub fn xreadgroup(call: &mut Call) -> Outcome {
    let reading = Reading::parse(call, true)?;
    let [name, consumer] = reading.member()?;
    let mut starts = Vec::new();
    call.keys
        .gather(reading.keys.iter().zip(reading.ids), |keys, (&key, id)| {
            groups::open(keys, [key, name], IN_XREADGROUP)?;
            parse_start(id).map(|it| starts.push(it))
        })?;
    let mut found = Vec::new();
    for (position, (&key, start)) in reading.keys.iter().zip(starts).enumerate() {
        // It is opened anew, since a key may be named twice.
        let (mut stream, group) = groups::open(&mut call.keys, [key, name], IN_XREADGROUP)?;
        let mut visit = Visit::begin(&mut call.keys, &stream, group, consumer)?;
        let entries = match start {
            None if call.attempt.passes_over(position) => Vec::new(),
            None => deliver_new(&mut call.keys, &stream, &mut visit, &reading)?,
            Some(id) => deliver_again(&mut call.keys, &stream, &mut visit, id, reading.count)?,
        };
        visit.end(&mut call.keys, &mut stream)?;
        found.extend((start.is_some() || !entries.is_empty()).then_some((key, entries)));
    }
    match reading.timeout {
        Some(it) if found.is_empty() => blocking::block(call, reading.keys, it, Vec::new()),
        _ => Reading::reply(call, &found),
    }
}

/// The streams in which an `XREADGROUP` would find new entries.
pub fn undelivered<'a>(call: &mut Call<'a, '_>) -> Outcome<Vec<Stock<'a>>> {
    let reading = Reading::parse(call, true)?;
    let ([name, _], mut stocks) = (reading.member()?, Vec::new());
    let named = reading.keys.iter().zip(reading.ids).enumerate();
    for (position, (&key, _)) in named.filter(|(_, it)| it.1 == b">") {
        let (stream, group) = groups::open(&mut call.keys, [key, name], IN_XREADGROUP)?;
        let Some(start) = group.last_id.next() else {
            continue;
        };
        let ranks = stream.ranks(&mut call.keys, start..=StreamId::MAX)?;
        let count = ranks.end - ranks.start;
        let before = stream.history().entries_added.saturating_sub(count);
        stocks.extend((count > 0).then_some(Stock {
            key,
            position,
            group: Some(name),
            count,
            wanted: reading.count,
            owed: Owed::Entries(group.last_id, before),
        }));
    }
    Ok(stocks)
}

/// For an `XREADGROUP` that has blocked, and so has had no effect: creates its consumer, which
/// others expect to see while it waits.
pub fn enrol_waiting(call: &mut Call) -> Outcome {
    let reading = Reading::parse(call, true)?;
    let [name, consumer] = reading.member()?;
    reading.keys.iter().try_for_each(|&key| {
        let (mut stream, group) = groups::open(&mut call.keys, [key, name], IN_XREADGROUP)?;
        groups::enrol(&mut call.keys, &mut stream, group, consumer).map(drop)
    })
}

pub fn xack(call: &mut Call) -> Outcome {
    let (mut stream, mut update, mut count) = (open(call)?, Update::default(), 0);
    if let Some(group) = stream.group(&mut call.keys, call.args[2])? {
        call.keys.charge(call.args.len() * ID_WORK)?;
        let ids = call.args[3..].iter().map(|id| parse_id(id, 0));
        let mut ids = ids.collect::<Outcome<Vec<_>>>()?;
        ids.sort_unstable();
        ids.dedup();
        for old in stream.pending_at(&mut call.keys, &group, &ids)? {
            count += usize::from(old.is_some());
            update.pending(&group, old, None);
        }
        stream.update(&mut call.keys, &update)?;
    }
    call.reply.integer(count);
    Ok(())
}

pub fn xclaim(call: &mut Call) -> Outcome {
    let (args, keys) = (call.args, &mut call.keys);
    let (mut stream, group) = groups::open(keys, [args[1], args[2]], "")?;
    let idle_ms_min = number(args[4], "min-idle-time", "XCLAIM")?;
    keys.charge(args.len() * ID_WORK)?;
    let ids = Vec::from_iter(args[5..].iter().map_while(|id| parse_id(id, 0).ok()));
    let mut visit = Visit::begin(keys, &stream, group, args[3])?;
    let (now_ms, calendar) = (visit.now_ms, keys.calendar);
    let claim = Claim::parse(&args[5 + ids.len()..], calendar.date_ms(now_ms))?;
    visit.group.last_id = group.last_id.max(claim.last_id);
    let given_ms = claim.delivered_ms.and_then(|it| u64::try_from(it).ok());
    let delivered_ms = given_ms.map_or(now_ms, |it| calendar.steady_ms(it).min(now_ms));

    let olds = stream.pending_at(keys, &group, &ids);
    let entries = stream.entries_at(keys, &ids)?;
    // An id may be given again, and is then judged by what it has just become.
    let (mut taken, mut deleted, mut claimed) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (entry, old) in entries.into_iter().zip(olds?) {
        if entry.is_deleted() {
            deleted.insert(entry.id, old);
            continue;
        }
        let current = taken
            .get(&entry.id)
            .map(|&(_, count)| (delivered_ms, count));
        let deliveries = match current.or(old.map(|it| (it.delivered_ms, it.deliveries))) {
            Some((at_ms, count)) if is_idle(at_ms, now_ms, idle_ms_min) => count,
            None if claim.is_forced => 1,
            _ => continue,
        };
        let deliveries =
            (claim.deliveries).unwrap_or(deliveries + u64::from(!claim.wants_only_ids));
        taken.insert(entry.id, (old, deliveries));
        claimed.push(entry);
    }
    deleted.into_values().for_each(|old| visit.forget(old));
    for (id, (old, deliveries)) in taken {
        visit.take(old, id, delivered_ms, deliveries);
        visit.note_activity();
    }
    if claim.is_unseen {
        visit.consumer = (stream.consumer(keys, &group, args[3])?).unwrap_or(visit.consumer);
    }
    visit.end(keys, &mut stream)?;
    reply_with_claimed(call, &claimed, claim.wants_only_ids);
    Ok(())
}

pub fn xautoclaim(call: &mut Call) -> Outcome {
    let (args, keys) = (call.args, &mut call.keys);
    let idle_ms_min = number(args[4], "min-idle-time", "XAUTOCLAIM")?;
    let ids = parse_bound(args[5], End::Front)?..=StreamId::MAX;
    let (count, wants_only_ids) = parse_autoclaim(&args[6..])?;
    let (mut stream, group) = groups::open(keys, [args[1], args[2]], "")?;
    let mut visit = Visit::begin(keys, &stream, group, args[3])?;
    let looks = count * LOOKS_PER_CLAIM;
    let pending = stream.pending(keys, &group, None, ids, looks + 1)?;
    let candidates = &pending[..pending.len().min(looks as usize)];
    let (mut claimed, mut deleted, mut seen) = (Vec::new(), Vec::new(), 0);
    while let wanted @ 1.. =
        (count as usize - claimed.len() - deleted.len()).min(candidates.len() - seen)
    {
        let olds = &candidates[seen..seen + wanted];
        for (entry, &old) in stream
            .entries_at(keys, &ids_of(olds))?
            .into_iter()
            .zip(olds)
        {
            if entry.is_deleted() {
                visit.forget(Some(old));
                deleted.push(entry);
            } else if is_idle(old.delivered_ms, visit.now_ms, idle_ms_min) {
                let deliveries = old.deliveries + u64::from(!wants_only_ids);
                visit.take(Some(old), old.id, visit.now_ms, deliveries);
                visit.note_activity();
                claimed.push(entry);
            }
        }
        seen += wanted;
    }
    visit.end(keys, &mut stream)?;
    call.reply.array(3);
    reply_with_id(
        call.reply,
        pending.get(seen).map_or(StreamId::MIN, |it| it.id),
    );
    reply_with_claimed(call, &claimed, wants_only_ids);
    reply_with_claimed(call, &deleted, true);
    Ok(())
}

/// Whether what was delivered at `delivered_ms` has waited for so long.
pub fn is_idle(delivered_ms: u64, now_ms: u64, idle_ms_min: i64) -> bool {
    now_ms.saturating_sub(delivered_ms) as i64 >= idle_ms_min
}

/// The first pending entry to deliver again, or None for new entries.
fn parse_start(text: &[u8]) -> Outcome<Option<StreamId>> {
    match text {
        b">" => Ok(None),
        b"$" | b"+" => Err(error_from(format!(
            "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history \
             of this consumer by specifying a proper ID, or use the > ID to get new messages. The {0} \
             ID would just return an empty result set.",
            excerpt(text)
        ))),
        _ => parse_id(text, 0).map(StreamId::next),
    }
}

fn deliver_new<'a, 'log>(
    keys: &mut View<'a, 'log>,
    stream: &Stream<'a, 'log>,
    visit: &mut Visit,
    reading: &Reading,
) -> Outcome<Vec<StreamEntry<'log>>> {
    let Some(start) = visit.group.last_id.next() else {
        return Ok(Vec::new());
    };
    let ranks = stream.ranks(keys, start..=StreamId::MAX)?;
    let is_from_first = ranks.start == 0;
    let entries = stream.entries(keys, End::Front.select(ranks, 0, reading.count))?;
    let Some((first, last)) = entries.first().zip(entries.last()) else {
        return Ok(entries);
    };
    let extent = Extent {
        history: stream.history(),
        len: stream.len(),
        // Once the group has passed the first entry, it does not matter which that is.
        first_id: if is_from_first {
            first.id
        } else {
            StreamId::MIN
        },
    };
    (entries.iter()).for_each(|it| extent.advance(&mut visit.group, it.id));
    if reading.needs_acks {
        // Some are pending already if the group has been set back.
        let olds = stream.pending(keys, &visit.group, None, first.id..=last.id, u64::MAX)?;
        for &StreamEntry { id, .. } in &entries {
            let old = olds.binary_search_by_key(&id, |it| it.id).ok();
            visit.take(old.map(|at| olds[at]), id, visit.now_ms, 1);
        }
        visit.note_activity();
    }
    Ok(entries)
}

fn deliver_again<'a, 'log>(
    keys: &mut View<'a, 'log>,
    stream: &Stream<'a, 'log>,
    visit: &mut Visit,
    start: StreamId,
    count: u64,
) -> Outcome<Vec<StreamEntry<'log>>> {
    let (consumer, ids) = (Some(visit.consumer.number), start..=StreamId::MAX);
    let olds = stream.pending(keys, &visit.group, consumer, ids, count)?;
    let entries = stream.entries_at(keys, &ids_of(&olds))?;
    for (_, old) in entries.iter().zip(olds).filter(|it| !it.0.is_deleted()) {
        visit.take(Some(old), old.id, visit.now_ms, old.deliveries + 1);
    }
    Ok(entries)
}

fn ids_of(pending: &[Pending]) -> Vec<StreamId> {
    pending.iter().map(|it| it.id).collect()
}

fn reply_with_claimed(call: &mut Call, entries: &[StreamEntry], only_ids: bool) {
    if !only_ids {
        return reply_with_entries(call, entries);
    }
    call.reply.array(entries.len());
    (entries.iter()).for_each(|it| reply_with_id(call.reply, it.id));
}

fn number(text: &[u8], what: &str, command: &str) -> Outcome<i64> {
    let invalid = || error_from(format!("ERR Invalid {what} argument for {command}"));
    parse_integer(text).ok_or_else(invalid)
}

/// The count, and whether `JUSTID` is given.
fn parse_autoclaim(mut options: Args) -> Outcome<(u64, bool)> {
    let (mut count, mut wants_only_ids) = (100, false);
    while let Some(option) = options.split_off_first() {
        match Keyword::new(option).as_str() {
            "justid" => wants_only_ids = true,
            "count" => match parse_integer(options.split_off_first().ok_or(SYNTAX)?) {
                Some(given) if (1..=i64::MAX / 16).contains(&given) => count = given as u64,
                _ => return Err(error("ERR COUNT must be > 0")),
            },
            _ => return Err(SYNTAX),
        }
    }
    Ok((count, wants_only_ids))
}

impl Claim {
    fn parse(mut options: Args, now_ms: u64) -> Outcome<Claim> {
        let mut claim = Claim::default();
        while let Some(option) = options.split_off_first() {
            let unknown = || {
                let option = excerpt(option);
                error_from(format!("ERR Unrecognized XCLAIM option '{option}'"))
            };
            let mut value = || options.split_off_first().ok_or_else(unknown);
            match Keyword::new(option).as_str() {
                "unseen" => claim.is_unseen = true,
                "force" => claim.is_forced = true,
                "justid" => claim.wants_only_ids = true,
                "idle" => {
                    let idle_ms = number(value()?, "IDLE option", "XCLAIM")?;
                    claim.delivered_ms = Some((now_ms as i64).saturating_sub(idle_ms));
                }
                "time" => claim.delivered_ms = Some(number(value()?, "TIME option", "XCLAIM")?),
                "retrycount" => {
                    let count = number(value()?, "RETRYCOUNT option", "XCLAIM")?;
                    claim.deliveries = count.try_into().ok();
                }
                "lastid" => claim.last_id = parse_id(value()?, 0)?,
                _ => return Err(unknown()),
            }
        }
        Ok(claim)
    }
}
