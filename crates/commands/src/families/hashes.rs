//! Hashes.

use super::collections;
use super::strings::checked_sum;
use crate::arguments::{Keyword, integer, pairs, parse_integer};
use crate::decimal::Decimal;
use crate::outcome::{NOT_A_FLOAT, Outcome, SYNTAX, error};
use crate::request::Call;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Type};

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
    call.keys.gather(&call.args[2..], |keys, name| {
        call.reply.optional(hash.get(keys, name)?);
        Ok(())
    })
}

pub fn hlen(call: &mut Call) -> Outcome {
    collections::reply_with_length(call, Type::Hash)
}

pub fn hgetall(call: &mut Call) -> Outcome {
    let fields = open(call)?.all(&mut call.keys)?;
    call.reply.map(fields.len());
    for field in fields {
        call.reply.bulk(field.name);
        call.reply.bulk(field.value);
    }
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
        && set_named_field(call, &mut hash, call.args[3])?;
    call.reply.flag(added);
    Ok(())
}

pub fn hdel(call: &mut Call) -> Outcome {
    collections::remove_named(call, Type::Hash)
}

pub fn hgetdel(call: &mut Call) -> Outcome {
    let (count, names) = (integer(call.args[3])?, &call.args[4..]);
    if Keyword::new(call.args[2]).as_str() != "fields" {
        return Err(SYNTAX);
    }
    if count != names.len() as i64 {
        return Err(error(
            "ERR numfields should be greater than 0 and match the provided number of fields",
        ));
    }
    let mut hash = open(call)?;
    hash.prefetch(&mut call.keys, names.iter().copied())?;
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
    set_named_field(call, &mut hash, itoa::Buffer::new().format(sum).as_bytes())?;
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
    set_named_field(call, &mut hash, sum.as_bytes())?;
    call.reply.bulk(sum);
    Ok(())
}

pub fn hscan(call: &mut Call) -> Outcome {
    collections::scan(call, Type::Hash, Some(reply_with_value))
}

pub fn hrandfield(call: &mut Call) -> Outcome {
    collections::reply_with_random(call, Type::Hash, "withvalues", reply_with_value)
}

fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Collection<'a, 'log>> {
    collections::open(call, Type::Hash)
}

fn named_field<'log>(call: &mut Call<'_, 'log>) -> Outcome<Option<&'log [u8]>> {
    open(call)?.get(&mut call.keys, call.args[2])
}

/// Sets the field that is the command's second argument.
fn set_named_field<'a, 'log>(
    call: &mut Call<'a, 'log>,
    hash: &mut Collection<'a, 'log>,
    value: &[u8],
) -> Outcome<bool> {
    let name = call.args[2];
    hash.put(&mut call.keys, Item { name, value })
}

fn set_pairs(call: &mut Call) -> Outcome<u64> {
    let fields = pairs(call.args, 2)?
        .iter()
        .map(|&[name, value]| Item { name, value });
    open(call)?.put_all(&mut call.keys, &fields.collect::<Vec<_>>())
}

fn reply_with_value(call: &mut Call, field: Item) {
    call.reply.bulk(field.value);
}
