//! `DUMP` and `RESTORE`, in Redis's format, and `MEMORY USAGE`. They take a value of any type as a
//! whole.

use super::streams;
use crate::arguments::{Args, Keyword, help, integer, parse_integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, Stop, TOO_MUCH, error, error_from};
use crate::parser::ARGUMENTS_MAX;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, ENTRY_OVERHEAD_BYTES, Type};
use scatterback_keyspace::contents::{self, Contents};
use scatterback_protocol::steady::Calendar;
use scatterback_rdb::{self as rdb, Blob, DECODING_WORK, Value};

const BAD_DATA: Stop = error("ERR Bad data format");

struct RestoreOptions {
    replaces: bool,
    is_absolute: bool,
}

pub fn dump(call: &mut Call) -> Outcome {
    match contents::read(&mut call.keys, call.args[1])? {
        // A payload that could not be paid for is not built. It may be more compact than the value.
        Some(contents) if contents.bytes() * DECODING_WORK / 2 > call.keys.work_left() => {
            return Err(TOO_MUCH);
        }
        Some(contents) => {
            let payload = rdb::dump(&to_rdb(contents, call.keys.calendar));
            call.keys.charge(payload.len() * DECODING_WORK)?;
            call.reply.bulk(payload);
        }
        None => call.reply.null(),
    }
    Ok(())
}

pub fn restore(call: &mut Call) -> Outcome {
    let (key, options) = (call.args[1], RestoreOptions::parse(&call.args[4..])?);
    if call.keys.kind_to_replace(key)?.is_some() && !options.replaces {
        scatterback_keyspace::scars::require_known(&mut call.keys, key)?;
        return Err(error("BUSYKEY Target key name already exists."));
    }
    let calendar = call.keys.calendar;
    let expires_at_ms = match integer(call.args[2])? {
        ..0 => return Err(error("ERR Invalid TTL value, must be >= 0")),
        0 => None,
        at if options.is_absolute => Some(call.keys.deadline_at(at as u64)),
        ms => {
            let date_ms = ms.saturating_add_unsigned(call.keys.origin_ms());
            Some(calendar.lifetime_until(date_ms as u64))
        }
    };
    let payload = call.args[3];
    call.keys.charge(payload.len())?;
    let granted = (call.keys.work_left() / DECODING_WORK).min(call.keys.bytes_max / 2);
    let mut budget = granted;
    let value = rdb::restore(payload, &mut budget);
    call.keys.charge((granted - budget) * DECODING_WORK)?;
    let mut value = value.map_err(|why| match why {
        rdb::Error::BadFooter => error("ERR DUMP payload version or checksum are wrong"),
        rdb::Error::Truncated
        | rdb::Error::Malformed
        | rdb::Error::Empty
        | rdb::Error::Odd(_)
        | rdb::Error::UnknownType(_) => BAD_DATA,
        rdb::Error::TooLarge => TOO_MUCH,
        rdb::Error::Unsupported(_) => error_from(format!("ERR Bad data format: {why}")),
    })?;
    if has_too_many_fields(&value) {
        return Err(TOO_MUCH);
    }
    value.convert_dates(|it| call.keys.deadline_at(it), |it| calendar.steady_ms(it));
    contents::write(&mut call.keys, key, &from_rdb(&value), expires_at_ms)?;
    call.reply.ok();
    Ok(())
}

pub fn memory(call: &mut Call) -> Outcome {
    let key = match (Keyword::new(call.args[1]).as_str(), &call.args[2..]) {
        ("usage", [key]) => key,
        // The answer is exact without samples.
        ("usage", [key, option, count])
            if Keyword::new(option).as_str() == "samples" && integer(count)? >= 0 =>
        {
            key
        }
        ("usage", _) => return Err(SYNTAX),
        _ => return help(call.args, call.reply),
    };
    let Some(value) = call.keys.get(key)? else {
        call.reply.null();
        return Ok(());
    };
    let collection = Collection::of_value(&mut call.keys, key, value)?;
    let bytes = collection.map_or(value.bytes.len() as u64, |it| it.stored_bytes());
    call.reply
        .integer(ENTRY_OVERHEAD_BYTES + key.len() as u64 + bytes);
    Ok(())
}

pub fn object(call: &mut Call) -> Outcome {
    let &[_, name, key] = call.args else {
        return help(call.args, call.reply);
    };
    match (Keyword::new(name).as_str(), call.keys.get(key)?) {
        (_, None) => call.reply.null(),
        ("refcount", _) => call.reply.integer(1),
        ("encoding", Some(value)) => {
            let collection = Collection::of_value(&mut call.keys, key, value)?;
            call.reply
                .bulk(encoding(value, collection.map(|it| it.is_paged())));
        }
        _ => {
            return Err(error(
                "ERR the use of keys is not tracked, since none is ever evicted",
            ));
        }
    }
    Ok(())
}

/// Valkey's name for the layout that is most like ours.
fn encoding(value: crate::view::Value, is_paged: Option<bool>) -> &'static str {
    match is_paged.map(|it| (Type::name_of(value.kind, value.bytes), it)) {
        None if parse_integer(value.bytes).is_some() => "int",
        None if value.bytes.len() <= 44 => "embstr",
        None | Some(("string", _)) => "raw",
        Some(("stream", _)) => "stream",
        Some((_, false)) => "listpack",
        Some(("list", _)) => "quicklist",
        Some(("zset", _)) => "skiplist",
        Some(_) => "hashtable",
    }
}

impl RestoreOptions {
    /// `IDLETIME` and `FREQ` serve eviction, so they are only checked.
    fn parse(mut args: Args) -> Outcome<RestoreOptions> {
        let (mut replaces, mut is_absolute, mut hint) = (false, false, None);
        while let Some(option) = args.split_off_first() {
            let option = Keyword::new(option);
            match (option.as_str(), args.first()) {
                ("replace", _) => replaces = true,
                ("absttl", _) => is_absolute = true,
                (name @ ("idletime" | "freq"), Some(number))
                    if *hint.get_or_insert(name == "freq") == (name == "freq") =>
                {
                    match (name, integer(number)?) {
                        ("idletime", ..0) => {
                            return Err(error("ERR Invalid IDLETIME value, must be >= 0"));
                        }
                        ("freq", ..0 | 256..) => {
                            return Err(error("ERR Invalid FREQ value, must be >= 0 and <= 255"));
                        }
                        _ => args = &args[1..],
                    }
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(RestoreOptions {
            replaces,
            is_absolute,
        })
    }
}

/// Whether it is a stream with an entry that no `XADD` could write, and so no restore of a snapshot.
pub fn has_too_many_fields(value: &Value) -> bool {
    let is_too_long = |entry: &rdb::StreamEntry| 3 + 2 * entry.fields.len() > ARGUMENTS_MAX;
    matches!(value, Value::Stream(stream) if stream.entries.iter().any(is_too_long))
}

/// The same value, as the RDB format sees it.
pub fn to_rdb(contents: Contents, calendar: Calendar) -> Value {
    fn blobs(elements: Vec<&[u8]>) -> Vec<Blob<'_>> {
        elements.into_iter().map(Blob::from).collect()
    }
    fn pairs(items: Vec<Item<'_>>) -> Vec<(Blob<'_>, Blob<'_>)> {
        items
            .into_iter()
            .map(|item| (item.name.into(), item.value.into()))
            .collect()
    }
    let mut value = match contents {
        Contents::String(bytes) => Value::String(bytes),
        Contents::List(elements) => Value::List(blobs(elements)),
        Contents::Set(members) => Value::Set(blobs(members)),
        Contents::Hash(fields) => Value::Hash(pairs(fields)),
        Contents::ExpiringHash(fields) => {
            let fields = fields.into_iter();
            Value::ExpiringHash(
                fields
                    .map(|(it, at_ms)| (it.name.into(), it.value.into(), at_ms))
                    .collect(),
            )
        }
        Contents::SortedSet(members) => Value::SortedSet(
            members
                .into_iter()
                .map(|(name, score)| (name.into(), score))
                .collect(),
        ),
        Contents::Stream(entries, history, groups) => {
            Value::Stream(streams::rdb::convert(entries, history, groups))
        }
    };
    value.convert_dates(
        |it| calendar.date_of(it),
        |it| calendar.date_ms(it).min(i64::MAX as u64),
    );
    value
}

fn from_rdb<'v>(value: &'v Value) -> Contents<'v> {
    let slices = |blobs: &'v [Blob]| blobs.iter().map(|blob| &**blob).collect();
    let items = |pairs: &'v [(Blob, Blob)]| {
        pairs
            .iter()
            .map(|(name, value)| Item { name, value })
            .collect()
    };
    match value {
        Value::String(bytes) => Contents::String(Blob::from(&**bytes)),
        Value::List(elements) => Contents::List(slices(elements)),
        Value::Set(members) => Contents::Set(slices(members)),
        Value::Hash(fields) => Contents::Hash(items(fields)),
        Value::ExpiringHash(fields) => {
            let fields = fields
                .iter()
                .map(|(name, value, at_ms)| (Item { name, value }, *at_ms));
            Contents::ExpiringHash(fields.collect())
        }
        Value::SortedSet(members) => Contents::SortedSet(
            members
                .iter()
                .map(|(name, score)| (&**name, *score))
                .collect(),
        ),
        Value::Stream(stream) => streams::rdb::contents(stream),
    }
}
