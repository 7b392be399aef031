//! Sets. Their unions and the like are in `algebra`.

use super::collections::{self, draw, named};
use crate::arguments::parse_integer;
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX};
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Type};

/// Valkey lists up to so many integers in ascending order, and applications have come to expect it.
const SORTED_INTEGERS_MAX: usize = 512;

pub fn sadd(call: &mut Call) -> Outcome {
    let added = open(call)?.put_all(&mut call.keys, &named(&call.args[2..]))?;
    call.reply.integer(added);
    Ok(())
}

pub fn sismember(call: &mut Call) -> Outcome {
    let found = open(call)?.get(&mut call.keys, call.args[2])?;
    call.reply.flag(found.is_some());
    Ok(())
}

pub fn smismember(call: &mut Call) -> Outcome {
    let (set, members) = (open(call)?, &call.args[2..]);
    call.reply.array(members.len());
    call.keys.gather(members, |keys, member| {
        call.reply.flag(set.get(keys, member)?.is_some());
        Ok(())
    })
}

pub fn smembers(call: &mut Call) -> Outcome {
    let members = open(call)?.all(&mut call.keys)?;
    reply_with_set(call, members);
    Ok(())
}

pub fn sscan(call: &mut Call) -> Outcome {
    collections::scan(call, Type::Set, None)
}

pub fn smove(call: &mut Call) -> Outcome {
    let (mut source, member) = (open(call)?, call.args[3]);
    let is_member = source.get(&mut call.keys, member)?.is_some();
    if source.exists() {
        let mut destination = Collection::open(&mut call.keys, call.args[2], Type::Set)?;
        if is_member && call.args[1] != call.args[2] {
            source.remove(&mut call.keys, member)?;
            destination.put(&mut call.keys, Item::named(member))?;
        }
    }
    call.reply.flag(is_member);
    Ok(())
}

pub fn spop(call: &mut Call) -> Outcome {
    if call.args.len() > 3 {
        return Err(SYNTAX);
    }
    let (count, mut set) = (collections::pop_count(call.args)?, open(call)?);
    let drawn = draw(call, &set, count.unwrap_or(1) as i64)?;
    let names: Vec<_> = drawn.iter().map(|item| item.name).collect();
    set.remove_all(&mut call.keys, &names)?;
    match count {
        None => call.reply.optional(names.first().copied()),
        Some(_) => reply_with_set(call, drawn),
    }
    Ok(())
}

pub fn srandmember(call: &mut Call) -> Outcome {
    let count = match call.args {
        [_, _] => None,
        [_, _, count] => Some(collections::symmetric_integer(count)?),
        _ => return Err(SYNTAX),
    };
    let set = open(call)?;
    let drawn = draw(call, &set, count.unwrap_or(1))?;
    match count {
        None => call.reply.optional(drawn.first().map(|item| item.name)),
        Some(_) => collections::reply_with_items(call, &drawn, None),
    }
    Ok(())
}

pub fn reply_with_set(call: &mut Call, mut members: Vec<Item>) {
    if members.len() <= SORTED_INTEGERS_MAX
        && members.iter().all(|it| parse_integer(it.name).is_some())
    {
        call.keys.count_work(members.len() * 256);
        members.sort_by_cached_key(|member| parse_integer(member.name));
    }
    call.reply.set(members.len());
    members
        .iter()
        .for_each(|member| call.reply.bulk(member.name));
}

fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Collection<'a, 'log>> {
    collections::open(call, Type::Set)
}
