//! Hashes.

use super::scans::{Scan, Subject};
use super::strings::checked_sum;
use crate::arguments::{Keyword, integer, pairs, parse_integer};
use crate::decimal::Decimal;
use crate::hash::{Field, Hash};
use crate::outcome::{NOT_A_FLOAT, Outcome, SYNTAX, error, error_from};
use crate::reply::Reply;
use crate::request::Call;

/// What drawing and sending one field costs, in bytes copied.
const DRAW_WORK: usize = 128;

pub fn hget(call: &mut Call) -> Outcome {
    let value = named_field(call)?;
    call.reply.optional(value);
    Ok(())
}

pub fn hexists(call: &mut Call) -> Outcome {
    let value = named_field(call)?;
    call.reply.flag(value.is_some());
    Ok(())
}

pub fn hstrlen(call: &mut Call) -> Outcome {
    let value = named_field(call)?;
    call.reply.integer(value.map_or(0, <[u8]>::len));
    Ok(())
}

pub fn hmget(call: &mut Call) -> Outcome {
    let hash = open(call)?;
    call.reply.array(call.args.len() - 2);
    for name in &call.args[2..] {
        call.reply.optional(hash.get(&mut call.keys, name)?);
    }
    Ok(())
}

pub fn hlen(call: &mut Call) -> Outcome {
    let length = open(call)?.len();
    call.reply.integer(length);
    Ok(())
}

pub fn hgetall(call: &mut Call) -> Outcome {
    let fields = open(call)?.all(&mut call.keys)?;
    call.reply.map(fields.len());
    fields
        .iter()
        .for_each(|field| reply_with_field(call.reply, field, true));
    Ok(())
}

pub fn hkeys(call: &mut Call) -> Outcome {
    let fields = open(call)?.all(&mut call.keys)?;
    call.reply.array(fields.len());
    fields.iter().for_each(|field| call.reply.bulk(field.name));
    Ok(())
}

pub fn hvals(call: &mut Call) -> Outcome {
    let fields = open(call)?.all(&mut call.keys)?;
    call.reply.array(fields.len());
    fields.iter().for_each(|field| call.reply.bulk(field.value));
    Ok(())
}

pub fn hset(call: &mut Call) -> Outcome {
    let added = set_pairs(call)?;
    call.reply.integer(added);
    Ok(())
}

pub fn hmset(call: &mut Call) -> Outcome {
    set_pairs(call)?;
    call.reply.ok();
    Ok(())
}

pub fn hsetnx(call: &mut Call) -> Outcome {
    let (mut hash, name) = (open(call)?, call.args[2]);
    let added = hash.get(&mut call.keys, name)?.is_none()
        && hash.set(&mut call.keys, name, call.args[3])?;
    call.reply.flag(added);
    Ok(())
}

pub fn hdel(call: &mut Call) -> Outcome {
    let (mut hash, mut removed) = (open(call)?, 0);
    for name in &call.args[2..] {
        removed += usize::from(hash.remove(&mut call.keys, name)?.is_some());
    }
    call.reply.integer(removed);
    Ok(())
}

pub fn hgetdel(call: &mut Call) -> Outcome {
    let names = &call.args[4..];
    if Keyword::new(call.args[2]).as_str() != "fields" {
        return Err(SYNTAX);
    }
    if integer(call.args[3])? != names.len() as i64 {
        return Err(error(
            "ERR numfields should be greater than 0 and match the provided number of fields",
        ));
    }
    let mut hash = open(call)?;
    call.reply.array(names.len());
    for name in names {
        call.reply.optional(hash.remove(&mut call.keys, name)?);
    }
    Ok(())
}

pub fn hincrby(call: &mut Call) -> Outcome {
    let (increment, mut hash) = (integer(call.args[3])?, open(call)?);
    let old = hash
        .get(&mut call.keys, call.args[2])?
        .map_or(Some(0), parse_integer);
    let sum = checked_sum(
        old.ok_or(error("ERR hash value is not an integer"))?,
        increment,
    )?;
    hash.set(
        &mut call.keys,
        call.args[2],
        itoa::Buffer::new().format(sum).as_bytes(),
    )?;
    call.reply.integer(sum);
    Ok(())
}

pub fn hincrbyfloat(call: &mut Call) -> Outcome {
    let increment = Decimal::read(&mut call.keys, call.args[3])?.ok_or(NOT_A_FLOAT)?;
    if !increment.is_finite() {
        return Err(error("ERR value is NaN or Infinity"));
    }
    let mut hash = open(call)?;
    let old = hash.get(&mut call.keys, call.args[2])?.unwrap_or(b"0");
    let old = Decimal::read(&mut call.keys, old)?;
    let sum = old
        .ok_or(error("ERR hash value is not a float"))?
        .add_and_print(increment)?;
    hash.set(&mut call.keys, call.args[2], sum.as_bytes())?;
    call.reply.bulk(sum);
    Ok(())
}

pub fn hscan(call: &mut Call) -> Outcome {
    let (cursor, hash) = (Scan::cursor(call.args[2])?, open(call)?);
    // Redis does not read the options for a key that is missing.
    let scan = Scan::parse(
        if hash.is_empty() {
            &[]
        } else {
            &call.args[3..]
        },
        Subject::Fields,
    )?;
    let (mut fields, next) = hash.scan(&mut call.keys, cursor as u32, scan.count)?;
    call.keys.charge(
        fields
            .iter()
            .map(|field| scan.matching_work(field.name))
            .sum(),
    )?;
    fields.retain(|field| scan.matches(field.name));
    call.reply.array(2);
    call.reply.bulk(next.unwrap_or(0).to_string());
    call.reply
        .array(fields.len() * (1 + usize::from(scan.with_values)));
    fields
        .iter()
        .for_each(|field| reply_with_field(call.reply, field, scan.with_values));
    Ok(())
}

pub fn hrandfield(call: &mut Call) -> Outcome {
    let count = call.args.get(2).map(|count| integer(count)).transpose()?;
    if count == Some(i64::MIN) {
        return Err(error_from(format!(
            "ERR value is out of range, value must between -{0} and {0}",
            i64::MAX
        )));
    }
    let with_values = match call.args {
        [_, _, _, option] if Keyword::new(option).as_str() == "withvalues" => true,
        [_, _, _, _, ..] => return Err(SYNTAX),
        _ => false,
    };
    if with_values && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
        return Err(error("ERR value is out of range"));
    }
    let drawn = draw(call, count.unwrap_or(1))?;
    let nested = with_values && call.reply.resp3;
    match count {
        None if drawn.is_empty() => call.reply.null(),
        None => {}
        Some(_) => call
            .reply
            .array(drawn.len() * (1 + usize::from(with_values && !nested))),
    }
    for field in &drawn {
        if nested {
            call.reply.array(2);
        }
        reply_with_field(call.reply, field, with_values);
    }
    Ok(())
}

/// A negative count allows repeats.
fn draw<'log>(call: &mut Call<'_, 'log>, count: i64) -> Outcome<Vec<Field<'log>>> {
    let mut fields = open(call)?.all(&mut call.keys)?;
    let (mut random, wanted) = (
        fastrand::Rng::with_seed(call.keys.fresh_number()),
        count.unsigned_abs() as usize,
    );
    if count < 0 && !fields.is_empty() {
        call.keys.charge(wanted.saturating_mul(DRAW_WORK))?;
        return Ok((0..wanted)
            .map(|_| fields[random.usize(..fields.len())])
            .collect());
    }
    if wanted < fields.len() {
        random.shuffle(&mut fields);
        fields.truncate(wanted);
    }
    Ok(fields)
}

fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Hash<'a, 'log>> {
    Hash::open(&mut call.keys, call.args[1])
}

fn named_field<'log>(call: &mut Call<'_, 'log>) -> Outcome<Option<&'log [u8]>> {
    open(call)?.get(&mut call.keys, call.args[2])
}

fn set_pairs(call: &mut Call) -> Outcome<usize> {
    let (pairs, mut hash, mut added) = (pairs(call.args, 2)?, open(call)?, 0);
    for [name, value] in pairs {
        added += usize::from(hash.set(&mut call.keys, name, value)?);
    }
    Ok(added)
}

fn reply_with_field(reply: &mut Reply, field: &Field, with_value: bool) {
    reply.bulk(field.name);
    if with_value {
        reply.bulk(field.value);
    }
}
