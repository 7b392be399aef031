//! Hashes.

use super::collections;
use super::field_expiry::{WRONG_COUNT, only_fields};
use super::strings::checked_sum;
use crate::arguments::{integer, pairs, parse_integer};
use crate::call::Call;
use crate::decimal::Decimal;
use crate::outcome::{NOT_A_FLOAT, Outcome, error};
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Hash, Lifetime, NameIndex, Type};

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
        call.reply.optional(hash.items.get(keys, name)?);
        Ok(())
    })
}

pub fn hlen(call: &mut Call) -> Outcome {
    let length = open(call)?.len();
    call.reply.integer(length);
    Ok(())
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
    call.keys.touches.only_creates = true;
    let added = hash.items.get(&mut call.keys, name)?.is_none()
        && set_named_field(call, &mut hash, call.args[3])?;
    call.reply.flag(added);
    Ok(())
}

pub fn hdel(call: &mut Call) -> Outcome {
    let removed = open(call)?.remove_all(&mut call.keys, &call.args[2..])?;
    call.reply.integer(removed);
    Ok(())
}

pub fn hgetdel(call: &mut Call) -> Outcome {
    let (names, mut hash) = (only_fields(call.args, WRONG_COUNT)?, open(call)?);
    let mut taken = NameIndex::new(&call.keys, 0);
    call.reply.array(names.len());
    call.keys.gather(names, |keys, name| {
        let value = hash.items.get(keys, name)?;
        let value = value.filter(|_| taken.position(name).is_none());
        value.inspect(|_| _ = taken.insert(name));
        call.reply.optional(value);
        Ok(())
    })?;
    hash.remove_all(&mut call.keys, names).map(drop)
}

pub fn hincrby(call: &mut Call) -> Outcome {
    let (increment, mut hash) = (integer(call.args[3])?, open(call)?);
    let old = hash
        .items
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
    let old = hash
        .items
        .get(&mut call.keys, call.args[2])?
        .unwrap_or(b"0");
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

#[inline]
pub fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Hash<'a, 'log>> {
    Hash::open(&mut call.keys, call.args[1])
}

fn named_field<'log>(call: &mut Call<'_, 'log>) -> Outcome<Option<&'log [u8]>> {
    open(call)?.items.get(&mut call.keys, call.args[2])
}

/// Sets the field that is the command's second argument.
fn set_named_field<'a, 'log>(
    call: &mut Call<'a, 'log>,
    hash: &mut Hash<'a, 'log>,
    value: &[u8],
) -> Outcome<bool> {
    let name = call.args[2];
    Ok(hash.put_all(&mut call.keys, &[Item { name, value }], Lifetime::Kept)? > 0)
}

fn set_pairs(call: &mut Call) -> Outcome<u64> {
    let fields = pairs(call.args, 2)?
        .iter()
        .map(|&[name, value]| Item { name, value });
    open(call)?.put_all(
        &mut call.keys,
        &fields.collect::<Vec<_>>(),
        Lifetime::Endless,
    )
}

fn reply_with_value(call: &mut Call, field: Item) {
    call.reply.bulk(field.value);
}
