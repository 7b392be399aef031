//! Streams. The commands of their consumer groups are in the modules below.

pub mod deliveries;
pub mod groups;
pub mod rdb;
pub mod reports;

use super::collections::{self, End};
use crate::arguments::{Args, Keyword, integer, parse_integer};
use crate::blocking;
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, Stop, error, error_from};
use crate::reply::Reply;
use crate::view::REQUEST_WORK_MAX;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Type};
use scatterback_keyspace::stream::{History, Stream, StreamEntry, StreamId};
use std::time::Duration;

const INVALID_ID: Stop = error("ERR Invalid stream ID specified as stream command argument");
const ID_TOO_SMALL: Stop =
    error("ERR The ID specified in XADD is equal or smaller than the target stream top item");
/// Trimming with `~` stops only after every so many entries that were added, as Valkey mostly does.
const TRIM_STEP: u64 = 100;
const TRIM_LIMIT_DEFAULT: u64 = 100 * TRIM_STEP;

/// The options of `XADD` and `XTRIM`.
#[derive(Default)]
struct Options {
    threshold: Option<Threshold>,
    is_approximate: bool,
    limit: Option<u64>,
    must_exist: bool,
}

#[derive(Clone, Copy)]
enum Threshold {
    MaxLen(u64),
    MinId(StreamId),
}

/// The id that `XADD` is given.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NewId {
    Any,
    InMillisecond(u64),
    Exactly(StreamId),
}

/// The arguments of `XREAD` and `XREADGROUP`.
struct Reading<'a> {
    keys: Args<'a>,
    ids: Args<'a>,
    count: u64,
    /// It is given if the command blocks, and is then None for ever.
    timeout: Option<Option<Duration>>,
    group_and_consumer: Option<[&'a [u8]; 2]>,
    needs_acks: bool,
}

pub fn xadd(call: &mut Call) -> Outcome {
    let mut args = &call.args[2..];
    let options = Options::parse(&mut args, true)?;
    let new_id = args
        .split_off_first()
        .map(|id| NewId::parse(id))
        .transpose()?;
    options.check(true)?;
    let (Some(new_id), (fields @ [_, ..], [])) = (new_id, args.as_chunks()) else {
        return Err(collections::wrong_arity_of(call));
    };
    if new_id == NewId::Exactly(StreamId::MIN) {
        return Err(error(
            "ERR The ID specified in XADD must be greater than 0-0",
        ));
    }
    let mut stream = open(call)?;
    if options.must_exist && !stream.items.exists() {
        call.reply.null();
        return Ok(());
    }
    let date_ms = || call.keys.calendar.date_ms(call.keys.now_ms());
    let id = new_id.after(stream.history().last_id, date_ms)?;
    let fields = fields
        .iter()
        .map(|&[name, value]| Item { name, value })
        .collect();
    stream.append(&mut call.keys, &[StreamEntry { id, fields }])?;
    if new_id != NewId::Any {
        stream.note_entry(&mut call.keys, id);
    }
    let trimmed = options.trim(call, &mut stream)?;
    let added = stream.history().entries_added;
    let gone = added.saturating_sub(stream.len());
    (call.named).note_entry(call.args[1], added, gone.saturating_sub(trimmed)..gone);
    reply_with_id(call.reply, id);
    Ok(())
}

pub fn xtrim(call: &mut Call) -> Outcome {
    let options = Options::parse(&mut &call.args[2..], false)?;
    options.check(false)?;
    let mut stream = open(call)?;
    let removed = options.trim(call, &mut stream)?;
    call.reply.integer(removed);
    Ok(())
}

pub fn xdel(call: &mut Call) -> Outcome {
    let (mut stream, mut deleted) = (open(call)?, 0);
    if stream.items.exists() {
        let ids = call.args[2..].iter().map(|id| parse_id(id, 0));
        let ids = ids.collect::<Outcome<Vec<_>>>()?;
        call.keys.prefetching(|keys| {
            keys.gather(&ids, |keys, &id| stream.ranks(keys, id..=id).map(drop))
        })?;
        for id in ids {
            deleted += usize::from(stream.delete(&mut call.keys, id)?);
        }
    }
    call.reply.integer(deleted);
    Ok(())
}

/// Tools that copy a stream end with this, so that the ids of deleted entries stay used up.
pub fn xsetid(call: &mut Call) -> Outcome {
    let too_small = |than: &str| {
        error_from(format!(
            "ERR The ID specified in XSETID is smaller than {than}"
        ))
    };
    let (last_id, mut args) = (parse_id(call.args[2], 0)?, &call.args[3..]);
    let (mut entries_added, mut max_deleted_id) = (None, None);
    while let Some(option) = args.split_off_first() {
        match (Keyword::new(option).as_str(), args.split_off_first()) {
            ("entriesadded", Some(count)) => match integer(count)? {
                ..0 => return Err(error("ERR entries_added must be positive")),
                count => entries_added = Some(count as u64),
            },
            ("maxdeletedid", Some(id)) => match parse_id(id, 0)? {
                id if id > last_id => return Err(too_small("the provided max_deleted_entry_id")),
                id => max_deleted_id = Some(id).filter(|&id| id != StreamId::MIN),
            },
            _ => return Err(SYNTAX),
        }
    }
    let mut stream = open(call)?;
    let (old, length) = (stream.history(), stream.len());
    if !stream.items.exists() {
        return Err(error("ERR no such key"));
    }
    if last_id < old.max_deleted_id {
        return Err(too_small("current max_deleted_entry_id"));
    }
    if stream.ranks(&mut call.keys, StreamId::MIN..=last_id)?.end < length {
        return Err(too_small("the target stream top item"));
    }
    if entries_added.is_some_and(|count| count < length) {
        return Err(error(
            "ERR The entries_added specified in XSETID is smaller than the target stream length",
        ));
    }
    let history = History {
        last_id,
        max_deleted_id: max_deleted_id.unwrap_or(old.max_deleted_id),
        entries_added: entries_added.unwrap_or(old.entries_added),
    };
    stream.set_history(&mut call.keys, history);
    call.reply.ok();
    Ok(())
}

pub fn xlen(call: &mut Call) -> Outcome {
    let length = open(call)?.len();
    call.reply.integer(length);
    Ok(())
}

pub fn xrange(call: &mut Call) -> Outcome {
    range(call, call.args[2], call.args[3], End::Front)
}

pub fn xrevrange(call: &mut Call) -> Outcome {
    range(call, call.args[3], call.args[2], End::Back)
}

pub fn xread(call: &mut Call) -> Outcome {
    let reading = Reading::parse(call, false)?;
    let (mut found, mut last_ids) = (Vec::new(), Vec::new());
    for (position, (&key, id)) in reading.keys.iter().zip(reading.ids).enumerate() {
        let stream = match Stream::open(&mut call.keys, key) {
            // It goes on waiting while the key has a value of another type.
            Err(Stop::Error(_)) if call.attempt.is_resumed => Stream {
                items: Collection::blank(key, Type::Stream, None),
            },
            stream => stream?,
        };
        let after = match call.attempt.last_ids.get(position) {
            Some(&noted) => noted,
            None => last_seen_id(&stream, id)?,
        };
        last_ids.push(after);
        let Some(first) = after.next() else { continue };
        let ranks = stream.ranks(&mut call.keys, first..=StreamId::MAX)?;
        if !ranks.is_empty() {
            let ranks = End::Front.select(ranks, 0, reading.count);
            found.push((key, stream.entries(&mut call.keys, ranks)?));
        }
    }
    match reading.timeout {
        Some(it) if found.is_empty() => blocking::block(call, reading.keys, it, last_ids),
        _ => Reading::reply(call, &found),
    }
}

fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Stream<'a, 'log>> {
    Stream::open(&mut call.keys, call.args[1])
}

/// The id after which `XREAD` begins: `$` is the last one given out, and `+` is just before that.
/// So, as in Valkey, `+` finds nothing once that entry has been deleted.
fn last_seen_id(stream: &Stream, text: &[u8]) -> Outcome<StreamId> {
    match text {
        b"$" => Ok(stream.history().last_id),
        b"+" => Ok(stream.history().last_id.previous().unwrap_or_default()),
        b">" => Err(error(
            "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
        )),
        _ => parse_id(text, 0),
    }
}

fn range(call: &mut Call, low: &[u8], high: &[u8], from: End) -> Outcome {
    let ids = parse_bound(low, End::Front)?..=parse_bound(high, End::Back)?;
    let mut count = u64::MAX;
    for option in call.args[4..].chunks(2) {
        match (Keyword::new(option[0]).as_str(), option) {
            ("count", [_, it]) => count = integer(it)?.max(0) as u64,
            _ => return Err(SYNTAX),
        }
    }
    let stream = open(call)?;
    if count == 0 && stream.items.exists() {
        call.reply.null_array();
        return Ok(());
    }
    let ranks = from.select(stream.ranks(&mut call.keys, ids)?, 0, count);
    let mut entries = stream.entries(&mut call.keys, ranks)?;
    if from == End::Back {
        entries.reverse();
    }
    reply_with_entries(call, &entries);
    Ok(())
}

fn reply_with_entries(call: &mut Call, entries: &[StreamEntry]) {
    call.reply.array(entries.len());
    (entries.iter()).for_each(|it| reply_with_entry(call.reply, it));
}

fn reply_with_entry(reply: &mut Reply, entry: &StreamEntry) {
    reply.array(2);
    reply_with_id(reply, entry.id);
    match entry.is_deleted() {
        true => reply.null_array(),
        false => reply.array(2 * entry.fields.len()),
    }
    for field in &entry.fields {
        reply.bulk(field.name);
        reply.bulk(field.value);
    }
}

fn reply_with_id(reply: &mut Reply, id: StreamId) {
    let (mut ms, mut seq) = (itoa::Buffer::new(), itoa::Buffer::new());
    let (ms, seq) = (ms.format(id.ms).as_bytes(), seq.format(id.seq).as_bytes());
    let mut text = [b'-'; 41];
    text[..ms.len()].copy_from_slice(ms);
    text[ms.len() + 1..][..seq.len()].copy_from_slice(seq);
    reply.bulk(&text[..ms.len() + 1 + seq.len()]);
}

fn parse_number(digits: &[u8]) -> Outcome<u64> {
    let text = str::from_utf8(digits).ok().filter(|text| text.len() < 64);
    text.and_then(|text| text.trim_ascii_start().parse().ok())
        .ok_or(INVALID_ID)
}

/// `seq` is taken if the id has only its milliseconds.
fn parse_id(text: &[u8], seq: u64) -> Outcome<StreamId> {
    let mut parts = text.splitn(2, |&byte| byte == b'-');
    Ok(StreamId {
        ms: parse_number(parts.next().unwrap_or_default())?,
        seq: parts.next().map_or(Ok(seq), parse_number)?,
    })
}

/// The first or last id within a range.
fn parse_bound(text: &[u8], side: End) -> Outcome<StreamId> {
    match (text, side) {
        (b"-", _) => Ok(StreamId::MIN),
        (b"+", _) => Ok(StreamId::MAX),
        ([b'(', id @ ..], End::Front) => parse_id(id, 0)?
            .next()
            .ok_or(error("ERR invalid start ID for the interval")),
        ([b'(', id @ ..], End::Back) => parse_id(id, u64::MAX)?
            .previous()
            .ok_or(error("ERR invalid end ID for the interval")),
        (id, End::Front) => parse_id(id, 0),
        (id, End::Back) => parse_id(id, u64::MAX),
    }
}

impl<'a> Reading<'a> {
    fn parse(call: &Call<'a, '_>, is_of_group: bool) -> Outcome<Self> {
        let only_of_group = |option: &str| match is_of_group {
            true => Ok(()),
            false => Err(error_from(format!(
                "ERR The {option} option is only supported by XREADGROUP. You called XREAD instead."
            ))),
        };
        let (mut args, mut count, mut timeout) = (&call.args[1..], 0, None);
        let (mut group_and_consumer, mut needs_acks) = (None, true);
        loop {
            let option = Keyword::new(args.split_off_first().ok_or(SYNTAX)?);
            match (option.as_str(), args) {
                ("streams", [_, ..]) => break,
                ("count", [it, rest @ ..]) => (count, args) = (integer(it)?, rest),
                ("block", [ms, rest @ ..]) => {
                    (timeout, args) = (Some(blocking::timeout_in_ms(call, ms)?), rest)
                }
                ("group", &[group, consumer, ref rest @ ..]) => {
                    only_of_group("GROUP")?;
                    (group_and_consumer, args) = (Some([group, consumer]), rest);
                }
                ("noack", _) => needs_acks = only_of_group("NOACK").map(|()| false)?,
                _ => return Err(SYNTAX),
            }
        }
        if args.len() % 2 == 1 {
            let (name, sign) = (
                Keyword::new(call.args[0]),
                if is_of_group { '>' } else { '$' },
            );
            return Err(error_from(format!(
                "ERR Unbalanced '{}' list of streams: for each stream key an ID or '{sign}' must be specified.",
                name.as_str()
            )));
        }
        let (keys, ids) = args.split_at(args.len() / 2);
        Ok(Reading {
            keys,
            ids,
            count: if count > 0 { count as u64 } else { u64::MAX },
            timeout,
            group_and_consumer,
            needs_acks,
        })
    }

    /// The names of the group and the consumer.
    fn member(&self) -> Outcome<[&'a [u8]; 2]> {
        (self.group_and_consumer).ok_or(error("ERR Missing GROUP option for XREADGROUP"))
    }

    /// Replies with these entries of each key.
    fn reply(call: &mut Call, found: &[(&[u8], Vec<StreamEntry>)]) -> Outcome {
        match found.len() {
            0 => call.reply.null_array(),
            count if call.reply.resp3 => call.reply.map(count),
            count => call.reply.array(count),
        }
        for (key, entries) in found {
            if !call.reply.resp3 {
                call.reply.array(2);
            }
            call.reply.bulk(key);
            reply_with_entries(call, entries);
        }
        Ok(())
    }
}

impl NewId {
    fn parse(text: &[u8]) -> Outcome<NewId> {
        match text {
            b"*" => Ok(NewId::Any),
            [ms @ .., b'-', b'*'] => parse_number(ms).map(NewId::InMillisecond),
            _ => parse_id(text, 0).map(NewId::Exactly),
        }
    }

    /// Ids ascend even when a new owner's clock is behind the old one's.
    fn after(self, last: StreamId, now_ms: impl Fn() -> u64) -> Outcome<StreamId> {
        let next = last.next().ok_or(error(
            "ERR The stream has exhausted the last possible ID, unable to add more items",
        ))?;
        let first_in = |ms| next.max(StreamId { ms, seq: 0 });
        match self {
            NewId::Any => Ok(first_in(now_ms())),
            NewId::InMillisecond(ms) if next.ms <= ms => Ok(first_in(ms)),
            NewId::Exactly(id) if id > last => Ok(id),
            _ => Err(ID_TOO_SMALL),
        }
    }
}

impl Options {
    /// Takes the options from the front of `args`. Those of `XADD` end before its id.
    fn parse(args: &mut Args, is_adding: bool) -> Outcome<Options> {
        let mut options = Options::default();
        while let [option, rest @ ..] = *args {
            *args = match (Keyword::new(option).as_str(), rest) {
                (name @ ("maxlen" | "minid"), [_, ..]) => options.parse_threshold(name, rest)?,
                ("limit", [limit, rest @ ..]) => {
                    let limit = u64::try_from(integer(limit)?);
                    options.limit =
                        Some(limit.map_err(|_| error("ERR The LIMIT argument must be >= 0."))?);
                    rest
                }
                ("nomkstream", _) if is_adding => {
                    options.must_exist = true;
                    rest
                }
                _ if is_adding => break,
                _ => return Err(SYNTAX),
            };
        }
        Ok(options)
    }

    /// Returns the arguments after it.
    fn parse_threshold<'a>(&mut self, name: &str, mut args: Args<'a>) -> Outcome<Args<'a>> {
        if self.threshold.is_some() {
            return Err(error(
                "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
            ));
        }
        if let [sign @ (b"~" | b"="), _, ..] = args {
            (self.is_approximate, args) = (*sign == b"~", &args[1..]);
        }
        self.threshold = Some(match (name, parse_integer(args[0])) {
            ("minid", _) => Threshold::MinId(parse_id(args[0], 0)?),
            (_, Some(..0)) => return Err(error("ERR The MAXLEN argument must be >= 0.")),
            _ => Threshold::MaxLen(integer(args[0])? as u64),
        });
        Ok(&args[1..])
    }

    fn check(&self, is_adding: bool) -> Outcome {
        if self.limit.is_some_and(|limit| limit > 0) && self.threshold.is_none() {
            Err(error(
                "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy",
            ))
        } else if !is_adding && self.threshold.is_none() {
            Err(error(
                "ERR syntax error, XTRIM must be called with a trimming strategy",
            ))
        } else if self.limit.is_some() && !self.is_approximate {
            Err(error(
                "ERR syntax error, LIMIT cannot be used without the special ~ option",
            ))
        } else {
            Ok(())
        }
    }

    /// Returns how many entries it removed.
    fn trim<'a, 'log>(
        &self,
        call: &mut Call<'a, 'log>,
        stream: &mut Stream<'a, 'log>,
    ) -> Outcome<u64> {
        let len = stream.len();
        let mut excess = match self.threshold {
            None => 0,
            Some(Threshold::MaxLen(most)) => len.saturating_sub(most),
            Some(Threshold::MinId(id)) => stream.ranks(&mut call.keys, id..=StreamId::MAX)?.start,
        };
        if self.is_approximate {
            let limit = self.limit.unwrap_or(TRIM_LIMIT_DEFAULT);
            excess = if limit == 0 {
                excess
            } else {
                excess.min(limit)
            };
            if excess < len {
                let gone = stream.history().entries_added.saturating_sub(len);
                excess = excess.saturating_sub((gone + excess) % TRIM_STEP);
            }
        }
        let (keys, items) = (&mut call.keys, &stream.items);
        let may_stop_early = self.is_approximate && self.limit != Some(0) && excess > TRIM_STEP;
        if !may_stop_early || items.is_cheap_to_keep(items.len() - excess) {
            return stream.remove_range(keys, 0..excess).map(|()| excess);
        }
        // What this request cannot afford is left to the next. Each step ends where a trim may.
        let mut removed = 0;
        while removed < excess && keys.work() < REQUEST_WORK_MAX / 2 {
            let step = (excess - removed - 1) % TRIM_STEP + 1;
            stream.remove_range(keys, 0..step)?;
            removed += step;
        }
        Ok(removed)
    }
}
