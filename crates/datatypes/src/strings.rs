//! Strings and counters.

use super::expiry::Unit;
use crate::arguments::{Args, Keyword, integer, pairs, parse_integer};
use crate::call::Call;
use crate::decimal::Decimal;
use crate::outcome::{NOT_A_FLOAT, Outcome, SYNTAX, Stop, error};
use crate::view::Value;
use scatterback_keyspace::string::{self, Text};
use scatterback_log::Kind;

/// The options of `SET`, of which `GETEX` and `MSETEX` take some.
#[derive(Default)]
struct Options<'a> {
    condition: Option<Condition<'a>>,
    get: bool,
    expiry: Option<Expiry<'a>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Condition<'a> {
    Absent,
    Present,
    Equals(&'a [u8]),
}

#[derive(Clone, Copy)]
enum Expiry<'a> {
    Keep,
    Persist,
    Given(Unit, &'a [u8]),
}

pub fn get(call: &mut Call) -> Outcome {
    reply_with_string(call).map(drop)
}

pub fn getdel(call: &mut Call) -> Outcome {
    if reply_with_string(call)?.is_some() {
        call.keys.delete(call.args[1]);
    }
    Ok(())
}

pub fn getex(call: &mut Call) -> Outcome {
    let options = Options::parse(&call.args[2..], &["persist"])?;
    let expires_at_ms = options.expires_at_ms(call)?;
    if reply_with_string(call)?.is_some()
        && options.expiry.is_some()
        && let Some(value) = call.keys.get(call.args[1])?
        && (expires_at_ms.is_some() || value.expires_at_ms.is_some())
    {
        call.keys.put_copy(call.args[1], value, expires_at_ms);
    }
    Ok(())
}

pub fn getset(call: &mut Call) -> Outcome {
    store(
        call,
        call.args[2],
        Options {
            get: true,
            ..Options::default()
        },
    )
    .map(drop)
}

pub fn set(call: &mut Call) -> Outcome {
    let options = Options::parse(&call.args[3..], &["nx", "xx", "ifeq", "get", "keepttl"])?;
    let get = options.get;
    match store(call, call.args[2], options)? {
        _ if get => {}
        true => call.reply.ok(),
        false => call.reply.null(),
    }
    Ok(())
}

pub fn setnx(call: &mut Call) -> Outcome {
    let stored = store(
        call,
        call.args[2],
        Options {
            condition: Some(Condition::Absent),
            ..Options::default()
        },
    )?;
    call.reply.flag(stored);
    Ok(())
}

pub fn delifeq(call: &mut Call) -> Outcome {
    let equal =
        string::get(&mut call.keys, call.args[1])?.is_some_and(|value| value.bytes == call.args[2]);
    if equal {
        call.keys.delete(call.args[1]);
    }
    call.reply.flag(equal);
    Ok(())
}

pub fn mget(call: &mut Call) -> Outcome {
    call.reply.array(call.args.len() - 1);
    for key in &call.args[1..] {
        match string::get(&mut call.keys, key) {
            Err(Stop::Error(_)) => call.reply.null(),
            value => call.reply.optional(value?.map(|value| value.bytes)),
        }
    }
    Ok(())
}

pub fn mset(call: &mut Call) -> Outcome {
    store_all(call, pairs(call.args, 1)?, Options::default())?;
    call.reply.ok();
    Ok(())
}

pub fn msetnx(call: &mut Call) -> Outcome {
    let options = Options {
        condition: Some(Condition::Absent),
        ..Options::default()
    };
    let stored = store_all(call, pairs(call.args, 1)?, options)?;
    call.reply.flag(stored);
    Ok(())
}

pub fn msetex(call: &mut Call) -> Outcome {
    let count = parse_integer(call.args[1]).filter(|count| (1..=i32::MAX.into()).contains(count));
    let count = count.ok_or(error("ERR invalid numkeys value or out of range"))? as usize;
    let (pairs, options) = call.args[2..].split_at_checked(2 * count).ok_or(SYNTAX)?;
    let stored = store_all(
        call,
        pairs.as_chunks().0,
        Options::parse(options, &["nx", "xx", "keepttl"])?,
    )?;
    call.reply.flag(stored);
    Ok(())
}

pub fn strlen(call: &mut Call) -> Outcome {
    let length =
        string::using_only(&mut call.keys, 0..0, |keys| Text::open(keys, call.args[1]))?.len();
    call.reply.integer(length);
    Ok(())
}

pub fn append(call: &mut Call) -> Outcome {
    let mut text = open(call)?;
    text.patch(&mut call.keys, text.len(), call.args[2])?;
    call.reply.integer(text.len());
    Ok(())
}

pub fn getrange(call: &mut Call) -> Outcome {
    let (start, end) = (integer(call.args[2])?, integer(call.args[3])?);
    let used = match start.min(end) {
        0.. => start as usize..end as usize + 1,
        _ => 0..usize::MAX,
    };
    let text = string::using_only(&mut call.keys, used, |keys| Text::open(keys, call.args[1]))?;
    let from_start =
        |index: i64| if index < 0 { (index + text.len() as i64).max(0) } else { index } as usize;
    let range = match start < 0 && end < 0 && start > end {
        true => 0..0,
        false => from_start(start)..from_start(end) + 1,
    };
    call.reply.bulk(text.read(&mut call.keys, range)?);
    Ok(())
}

pub fn setrange(call: &mut Call) -> Outcome {
    let offset =
        usize::try_from(integer(call.args[2])?).map_err(|_| error("ERR offset is out of range"))?;
    let (mut text, patch) = (open(call)?, call.args[3]);
    if !patch.is_empty() {
        text.patch(&mut call.keys, offset, patch)?;
    }
    call.reply.integer(text.len());
    Ok(())
}

pub fn incrby(call: &mut Call) -> Outcome {
    add(call, integer(call.args[2])?)
}

pub fn decrby(call: &mut Call) -> Outcome {
    add(
        call,
        integer(call.args[2])?
            .checked_neg()
            .ok_or(error("ERR decrement would overflow"))?,
    )
}

pub fn incrbyfloat(call: &mut Call) -> Outcome {
    let old = string::get(&mut call.keys, call.args[1])?;
    let number =
        Decimal::read(&mut call.keys, old.map_or(b"0", |old| old.bytes))?.ok_or(NOT_A_FLOAT)?;
    let sum =
        number.add_and_print(Decimal::read(&mut call.keys, call.args[2])?.ok_or(NOT_A_FLOAT)?)?;
    let sum = call.keys.keep(sum.as_bytes());
    replace(call, old, sum);
    call.reply.bulk(sum);
    Ok(())
}

pub fn checked_sum(number: i64, increment: i64) -> Outcome<i64> {
    number
        .checked_add(increment)
        .ok_or(error("ERR increment or decrement would overflow"))
}

impl<'a> Options<'a> {
    /// Takes the four ways to give an expiry, and the `allowed` options.
    fn parse(mut args: Args<'a>, allowed: &[&str]) -> Outcome<Self> {
        let mut options = Options::default();
        while let Some(word) = args.split_off_first() {
            let word = Keyword::new(word);
            let mut value = || args.split_off_first().copied().ok_or(SYNTAX);
            match (word.as_str(), Unit::named(word.as_str())) {
                (_, Some(unit)) => options.expire(Expiry::Given(unit, value()?))?,
                (word, _) if !allowed.contains(&word) => return Err(SYNTAX),
                ("nx", _) => options.require(Condition::Absent)?,
                ("xx", _) => options.require(Condition::Present)?,
                ("ifeq", _) => options.require(Condition::Equals(value()?))?,
                ("keepttl", _) => options.expire(Expiry::Keep)?,
                ("persist", _) => options.expire(Expiry::Persist)?,
                _ => options.get = true,
            }
        }
        Ok(options)
    }

    /// An option may be repeated, but not contradicted.
    fn require(&mut self, condition: Condition<'a>) -> Outcome {
        match (self.condition.replace(condition), condition) {
            (None, _) | (Some(Condition::Absent), Condition::Absent) => Ok(()),
            (Some(Condition::Present), Condition::Present) => Ok(()),
            _ => Err(SYNTAX),
        }
    }

    fn expire(&mut self, expiry: Expiry<'a>) -> Outcome {
        match (self.expiry.replace(expiry), expiry) {
            (None, _)
            | (Some(Expiry::Keep), Expiry::Keep)
            | (Some(Expiry::Persist), Expiry::Persist) => Ok(()),
            (Some(Expiry::Given(old, _)), Expiry::Given(new, _)) if old == new => Ok(()),
            _ => Err(SYNTAX),
        }
    }

    fn expires_at_ms(&self, call: &Call) -> Outcome<Option<u64>> {
        let Some(Expiry::Given(unit, amount)) = self.expiry else {
            return Ok(None);
        };
        unit.positive_deadline(call, integer(amount)?).map(Some)
    }

    fn keeps_expiry(&self) -> bool {
        matches!(self.expiry, Some(Expiry::Keep))
    }

    fn is_met_by(&self, old: Option<Value>) -> bool {
        self.condition.is_none_or(|condition| match condition {
            Condition::Absent => old.is_none(),
            Condition::Present => old.is_some(),
            Condition::Equals(expected) => old.is_some_and(|old| old.bytes == expected),
        })
    }
}

/// Sets the first key, and returns whether the condition was met. It looks at the old value only if
/// the options need it, so that a plain `SET` goes ahead while its slot is still being replayed.
fn store<'a>(call: &mut Call<'a, '_>, value: &'a [u8], options: Options) -> Outcome<bool> {
    let (key, expires_at_ms) = (call.args[1], options.expires_at_ms(call)?);
    let only_deletes = call.keys.is_past(expires_at_ms);
    let old = match options.condition {
        _ if options.get => reply_with_string(call)?,
        Some(Condition::Equals(_)) => string::get(&mut call.keys, key)?,
        None if !options.keeps_expiry() && !only_deletes => None,
        _ => call.keys.get(key)?,
    };
    let met = options.is_met_by(old);
    if met && (old.is_some() || !only_deletes) {
        let kept = old
            .filter(|_| options.keeps_expiry())
            .and_then(|old| old.expires_at_ms);
        string::put(&mut call.keys, key, expires_at_ms.or(kept), value)?;
    }
    Ok(met)
}

/// Sets all keys, or none if one of them fails the condition.
fn store_all<'a>(
    call: &mut Call<'a, '_>,
    pairs: &[[&'a [u8]; 2]],
    options: Options,
) -> Outcome<bool> {
    let expires_at_ms = options.expires_at_ms(call)?;
    for [key, _] in pairs.iter().filter(|_| options.condition.is_some()) {
        if !options.is_met_by(call.keys.get(key)?) {
            return Ok(false);
        }
    }
    for [key, value] in pairs {
        let old = if options.keeps_expiry() {
            call.keys.get(key)?
        } else {
            None
        };
        let kept = old.and_then(|old| old.expires_at_ms);
        string::put(&mut call.keys, key, expires_at_ms.or(kept), value)?;
    }
    Ok(true)
}

pub fn set_expiring(call: &mut Call, unit: Unit) -> Outcome {
    store(
        call,
        call.args[3],
        Options {
            expiry: Some(Expiry::Given(unit, call.args[2])),
            ..Options::default()
        },
    )?;
    call.reply.ok();
    Ok(())
}

pub fn add(call: &mut Call, increment: i64) -> Outcome {
    let old = string::get(&mut call.keys, call.args[1])?;
    let sum = checked_sum(old.map_or(Ok(0), |old| integer(old.bytes))?, increment)?;
    let text = call.keys.keep(itoa::Buffer::new().format(sum).as_bytes());
    replace(call, old, text);
    call.reply.integer(sum);
    Ok(())
}

fn reply_with_string<'log>(call: &mut Call<'_, 'log>) -> Outcome<Option<Value<'log>>> {
    let value = string::get(&mut call.keys, call.args[1])?;
    call.reply.optional(value.map(|value| value.bytes));
    Ok(value)
}

/// Gives the first key a new value, and leaves its expiry.
fn replace<'a>(call: &mut Call<'a, '_>, old: Option<Value>, new: &'a [u8]) {
    call.keys.put(
        call.args[1],
        Kind::String,
        old.and_then(|old| old.expires_at_ms),
        new,
    );
}

/// The string at the command's first argument.
#[inline]
pub fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Text<'a, 'log>> {
    Text::open(&mut call.keys, call.args[1])
}
