//! Lists.

use super::collections::{self, End, MultiPop, at_least, first_filled, named, ranks_between};
use crate::arguments::{Keyword, integer};
use crate::blocking;
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, error};
use crate::telling::as_sent;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Type};
use std::time::Duration;

const ENDS: [&str; 2] = ["left", "right"];
/// A search reads this many elements at first, and twice as many each time after.
const FIRST_SEARCH_STEP: u64 = 128;
/// More would no longer fit the processor's cache.
const SEARCH_STEP_MAX: u64 = 16 << 10;

pub fn lpush(call: &mut Call) -> Outcome {
    push(call, End::Front, true)
}

pub fn rpush(call: &mut Call) -> Outcome {
    push(call, End::Back, true)
}

pub fn lpushx(call: &mut Call) -> Outcome {
    push(call, End::Front, false)
}

pub fn rpushx(call: &mut Call) -> Outcome {
    push(call, End::Back, false)
}

pub fn lmpop(call: &mut Call) -> Outcome {
    MultiPop::run(call, ENDS, pop_many)
}

pub fn blmpop(call: &mut Call) -> Outcome {
    MultiPop::run_blocking(call, ENDS, pop_many)
}

pub fn lmove(call: &mut Call) -> Outcome {
    let ends = [
        End::parse(call.args[3], ENDS)?,
        End::parse(call.args[4], ENDS)?,
    ];
    move_element(call, ends, None)
}

pub fn rpoplpush(call: &mut Call) -> Outcome {
    move_element(call, [End::Back, End::Front], None)
}

pub fn blmove(call: &mut Call) -> Outcome {
    let ends = [
        End::parse(call.args[3], ENDS)?,
        End::parse(call.args[4], ENDS)?,
    ];
    let timeout = blocking::timeout_in_seconds(call, call.args[5])?;
    move_element(call, ends, Some(timeout))
}

pub fn brpoplpush(call: &mut Call) -> Outcome {
    let timeout = blocking::timeout_in_seconds(call, call.args[3])?;
    move_element(call, [End::Back, End::Front], Some(timeout))
}

pub fn lindex(call: &mut Call) -> Outcome {
    let (list, mut element) = (open(call)?, None);
    if list.exists()
        && let Some(rank) = rank_of_index(call.args[2], &list)?
    {
        element = list.at(&mut call.keys, rank)?;
    }
    call.reply.optional(element.map(|item| item.name));
    Ok(())
}

pub fn lset(call: &mut Call) -> Outcome {
    let mut list = open(call)?;
    if !list.exists() {
        return Err(error("ERR no such key"));
    }
    let rank = rank_of_index(call.args[2], &list)?.ok_or(error("ERR index out of range"))?;
    list.replace_at(&mut call.keys, rank, Item::named(call.args[3]))?;
    call.reply.ok();
    Ok(())
}

pub fn lrange(call: &mut Call) -> Outcome {
    let (first, last, list) = (integer(call.args[2])?, integer(call.args[3])?, open(call)?);
    let elements = list.range(&mut call.keys, ranks_between(first, last, list.len()))?;
    collections::reply_with_items(call, &elements, None);
    Ok(())
}

pub fn ltrim(call: &mut Call) -> Outcome {
    let (first, last, mut list) = (integer(call.args[2])?, integer(call.args[3])?, open(call)?);
    list.keep_range(&mut call.keys, ranks_between(first, last, list.len()))?;
    call.reply.ok();
    Ok(())
}

pub fn linsert(call: &mut Call) -> Outcome {
    let side = End::parse(call.args[2], ["before", "after"])?;
    let mut list = open(call)?;
    match search(call, &list, call.args[3], End::Front, 1, u64::MAX)?[..] {
        [] => call.reply.integer(if list.exists() { -1 } else { 0 }),
        [pivot, ..] => {
            let rank = pivot + u64::from(side == End::Back);
            let new = [Item::named(call.args[4])];
            as_sent(call, "LINSERT", |keys| list.insert_at(keys, rank, &new))?;
            call.reply.integer(list.len());
        }
    }
    Ok(())
}

pub fn lrem(call: &mut Call) -> Outcome {
    let (count, mut list) = (collections::symmetric_integer(call.args[2])?, open(call)?);
    let from = if count < 0 { End::Back } else { End::Front };
    let ranks = search(
        call,
        &list,
        call.args[3],
        from,
        zero_as_all(count.unsigned_abs()),
        u64::MAX,
    )?;
    call.reply.integer(ranks.len());
    as_sent(call, "LREM", |keys| list.remove_each(keys, ranks))
}

pub fn lpos(call: &mut Call) -> Outcome {
    let (mut nth, mut count, mut compared) = (1, None, 0);
    for option in call.args[3..].chunks(2) {
        match (Keyword::new(option[0]).as_str(), option) {
            ("rank", [_, rank]) => nth = collections::symmetric_integer(rank)?,
            ("count", [_, it]) => count = Some(at_least(0, it, "ERR COUNT can't be negative")?),
            ("maxlen", [_, it]) => compared = at_least(0, it, "ERR MAXLEN can't be negative")?,
            _ => return Err(SYNTAX),
        }
        if nth == 0 {
            return Err(error(
                "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list",
            ));
        }
    }
    let (list, from) = (open(call)?, if nth < 0 { End::Back } else { End::Front });
    let skipped = nth.unsigned_abs() - 1;
    let wanted = skipped.saturating_add(count.map_or(1, zero_as_all));
    let ranks = search(
        call,
        &list,
        call.args[2],
        from,
        wanted,
        zero_as_all(compared),
    )?;
    let ranks = ranks.get(skipped as usize..).unwrap_or_default();
    match count {
        Some(_) => call.reply.array(ranks.len()),
        None if ranks.is_empty() => call.reply.null(),
        None => {}
    }
    ranks.iter().for_each(|&rank| call.reply.integer(rank));
    Ok(())
}

fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<Collection<'a, 'log>> {
    collections::open(call, Type::List)
}

fn push(call: &mut Call, end: End, may_create: bool) -> Outcome {
    let mut list = open(call)?;
    if may_create || list.exists() {
        push_onto(call, &mut list, end, named(&call.args[2..]))?;
    }
    call.reply.integer(list.len());
    Ok(())
}

fn push_onto<'a, 'log>(
    call: &mut Call<'a, 'log>,
    list: &mut Collection<'a, 'log>,
    end: End,
    mut items: Vec<Item>,
) -> Outcome {
    if end == End::Back {
        return list.insert_at(&mut call.keys, list.len(), &items);
    }
    items.reverse();
    list.insert_at(&mut call.keys, 0, &items)
}

pub fn pop(call: &mut Call, end: End) -> Outcome {
    if call.args.len() > 3 {
        return Err(collections::wrong_arity_of(call));
    }
    let (count, mut list) = (collections::pop_count(call.args)?, open(call)?);
    let existed = list.exists();
    let popped = end.pop(call, &mut list, count.unwrap_or(1))?;
    match count {
        None => call.reply.optional(popped.first().map(|item| item.name)),
        Some(_) if existed => collections::reply_with_items(call, &popped, None),
        Some(_) => call.reply.null_array(),
    }
    Ok(())
}

pub fn pop_or_block(call: &mut Call, end: End) -> Outcome {
    let (keys, timeout) = (
        &call.args[1..call.args.len() - 1],
        call.args[call.args.len() - 1],
    );
    let timeout = blocking::timeout_in_seconds(call, timeout)?;
    let Some((key, mut list)) = first_filled(call, keys, Type::List)? else {
        return blocking::block(call, keys, timeout, Vec::new());
    };
    let popped = end.pop(call, &mut list, 1)?;
    call.reply.array(2);
    call.reply.bulk(key);
    call.reply.optional(popped.first().map(|item| item.name));
    Ok(())
}

/// Returns whether there was anything to pop.
fn pop_many<'a>(call: &mut Call<'a, '_>, pop: &MultiPop<'a>) -> Outcome<bool> {
    let Some((key, mut list)) = first_filled(call, pop.keys, Type::List)? else {
        return Ok(false);
    };
    let popped = pop.end.pop(call, &mut list, pop.count)?;
    call.reply.array(2);
    call.reply.bulk(key);
    collections::reply_with_items(call, &popped, None);
    Ok(true)
}

/// With a timeout, it blocks while the source is empty.
fn move_element(
    call: &mut Call,
    [from, to]: [End; 2],
    timeout: Option<Option<Duration>>,
) -> Outcome {
    let (sources, destination) = (&call.args[1..2], call.args[2]);
    let Some((_, mut source)) = first_filled(call, sources, Type::List)? else {
        match timeout.filter(|_| !call.attempt.is_nested()) {
            Some(timeout) => blocking::block(call, sources, timeout, Vec::new())?,
            None => call.reply.null(),
        }
        return Ok(());
    };
    let mut destination = Collection::open(&mut call.keys, destination, Type::List)?;
    let moved = from.read(call, &source, from.select(0..source.len(), 0, 1))?;
    call.reply.optional(moved.first().map(|item| item.name));
    if call.args[1] != call.args[2] {
        push_onto(call, &mut destination, to, moved)?;
    } else if from == to
        && call.is_no_hold
        && call.first_sent_ms.is_none()
        && !call.attempt.is_nested()
    {
        // This is how a proxy waits for an element, which must break nobody's watch.
        return Ok(());
    } else {
        // Pushing first keeps the list from being empty for an instant, and losing its expiry.
        push_onto(call, &mut source, to, moved)?;
    }
    from.pop(call, &mut source, 1).map(drop)
}

/// The ranks of up to `wanted` elements that equal `element`, among the `compared` nearest to an
/// end.
fn search<'a, 'log>(
    call: &mut Call<'a, 'log>,
    list: &Collection<'a, 'log>,
    element: &[u8],
    from: End,
    wanted: u64,
    compared: u64,
) -> Outcome<Vec<u64>> {
    let all = from.select(0..list.len(), 0, compared);
    let (mut found, mut done, mut step) = (Vec::new(), 0, FIRST_SEARCH_STEP);
    while done < all.end - all.start && (found.len() as u64) < wanted {
        let ranks = from.select(all.clone(), done, step);
        let items = from.read(call, list, ranks.clone())?;
        let comparable = items.iter().filter(|item| item.name.len() == element.len());
        call.keys.charge(comparable.count() * element.len())?;
        let matches = (0..).zip(items).filter(|(_, item)| item.name == element);
        found.extend(matches.map(|(offset, _)| from.select(ranks.clone(), offset, 1).start));
        (done, step) = (done + step, SEARCH_STEP_MAX.min(2 * step));
    }
    found.truncate(wanted as usize);
    Ok(found)
}

fn rank_of_index(argument: &[u8], list: &Collection) -> Outcome<Option<u64>> {
    let (index, len) = (integer(argument)?, list.len() as i64);
    let rank = if index < 0 { index + len } else { index };
    Ok((0..len).contains(&rank).then_some(rank as u64))
}

fn zero_as_all(count: u64) -> u64 {
    if count == 0 { u64::MAX } else { count }
}
