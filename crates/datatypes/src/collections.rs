//! What the commands of several types of collection have in common.

use super::scan::{MATCHING_WORK_MAX, Scan, Subject};
use super::sorted_sets::SCORE_WORK;
use crate::arguments::{Args, Keyword, integer, parse_integer};
use crate::blocking;
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, Stop, error, error_from};
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Hash, Type};
use std::collections::BTreeSet;
use std::ops::Range;

/// What drawing and sending one item costs, in bytes copied.
const DRAW_WORK: usize = 256;

/// An end of a list or a sorted set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Front,
    Back,
}

/// The arguments of `LMPOP` and `ZMPOP`.
pub struct MultiPop<'a> {
    pub keys: Args<'a>,
    pub end: End,
    pub count: u64,
}

/// Pops from the first key that has items, and replies with them. Returns false, without a reply,
/// if none has any.
type PopMany = for<'a> fn(&mut Call<'a, '_>, &MultiPop<'a>) -> Outcome<bool>;

/// The collection at the command's first argument.
#[inline]
pub fn open<'a, 'log>(call: &mut Call<'a, 'log>, of: Type) -> Outcome<Collection<'a, 'log>> {
    Collection::open(&mut call.keys, call.args[1], of)
}

pub fn reply_with_length(call: &mut Call, of: Type) -> Outcome {
    let length = open(call, of)?.len();
    call.reply.integer(length);
    Ok(())
}

/// `HDEL`, `SREM` and `ZREM`.
pub fn remove_named(call: &mut Call, of: Type) -> Outcome {
    let removed = open(call, of)?.remove_all(&mut call.keys, &call.args[2..])?;
    call.reply.integer(removed);
    Ok(())
}

/// The ranks from `first` to `last`, where -1 is the last of `len` items.
pub fn ranks_between(first: i64, last: i64, len: u64) -> Range<u64> {
    let rank = |index: i64| if index < 0 { index + len as i64 } else { index };
    let end = rank(last).saturating_add(1).clamp(0, len as i64);
    rank(first).clamp(0, end) as u64..end as u64
}

/// An argument that may not be below `least`, and otherwise gets this error.
pub fn at_least(least: i64, argument: &[u8], otherwise: &'static str) -> Outcome<u64> {
    let number = parse_integer(argument).filter(|&number| number >= least);
    number.map(|number| number as u64).ok_or(error(otherwise))
}

/// The optional count of a pop.
pub fn pop_count(args: Args) -> Outcome<Option<u64>> {
    let parse = |count: &&[u8]| at_least(0, count, "ERR value is out of range, must be positive");
    args.get(2).map(parse).transpose()
}

/// A number that can be negated.
pub fn symmetric_integer(argument: &[u8]) -> Outcome<i64> {
    match integer(argument)? {
        i64::MIN => Err(error_from(format!(
            "ERR value is out of range, value must between -{0} and {0}",
            i64::MAX
        ))),
        number => Ok(number),
    }
}

impl End {
    /// `names` are those of the front and the back.
    pub fn parse(argument: &[u8], names: [&str; 2]) -> Outcome<End> {
        match Keyword::new(argument).as_str() {
            name if name == names[0] => Ok(End::Front),
            name if name == names[1] => Ok(End::Back),
            _ => Err(SYNTAX),
        }
    }

    /// Up to `count` ranks at this end of `all`, after passing over `skipped`.
    pub fn select(self, all: Range<u64>, skipped: u64, count: u64) -> Range<u64> {
        let len = all.end.saturating_sub(all.start);
        let (near, far) = (skipped.min(len), skipped.saturating_add(count).min(len));
        match self {
            End::Front => all.start + near..all.start + far,
            End::Back => all.end - far..all.end - near,
        }
    }

    /// The items with these ranks, beginning at this end.
    #[inline]
    pub fn read<'a, 'log>(
        self,
        call: &mut Call<'a, 'log>,
        from: &Collection<'a, 'log>,
        ranks: Range<u64>,
    ) -> Outcome<Vec<Item<'log>>> {
        let mut items = from.range(&mut call.keys, ranks)?;
        if self == End::Back {
            items.reverse();
        }
        Ok(items)
    }

    pub fn pop<'a, 'log>(
        self,
        call: &mut Call<'a, 'log>,
        from: &mut Collection<'a, 'log>,
        count: u64,
    ) -> Outcome<Vec<Item<'log>>> {
        let ranks = self.select(0..from.len(), 0, count);
        let items = self.read(call, from, ranks.clone())?;
        from.remove_range(&mut call.keys, ranks)?;
        Ok(items)
    }
}

impl<'a> MultiPop<'a> {
    /// Runs `LMPOP` or `ZMPOP`.
    pub fn run(call: &mut Call<'a, '_>, end_names: [&str; 2], pop_many: PopMany) -> Outcome {
        let pop = MultiPop::parse(&call.args[1..], end_names)?;
        if !pop_many(call, &pop)? {
            call.reply.null_array();
        }
        Ok(())
    }

    /// Runs `BLMPOP` or `BZMPOP`, whose first argument is the timeout.
    pub fn run_blocking(
        call: &mut Call<'a, '_>,
        end_names: [&str; 2],
        pop_many: PopMany,
    ) -> Outcome {
        let pop = MultiPop::parse(&call.args[2..], end_names)?;
        let timeout = blocking::timeout_in_seconds(call, call.args[1])?;
        if !pop_many(call, &pop)? {
            blocking::block(call, pop.keys, timeout, Vec::new())?;
        }
        Ok(())
    }

    /// `args` begin with the number of keys.
    fn parse(args: Args<'a>, end_names: [&str; 2]) -> Outcome<MultiPop<'a>> {
        let count = at_least(1, args[0], "ERR numkeys should be greater than 0")?;
        let Some((keys, [end, options @ ..])) = args[1..].split_at_checked(count as usize) else {
            return Err(SYNTAX);
        };
        let end = End::parse(end, end_names)?;
        let count = match options {
            [] => 1,
            [option, count, rest @ ..] if Keyword::new(option).as_str() == "count" => {
                let count = at_least(1, count, "ERR count should be greater than 0")?;
                rest.is_empty().then_some(count).ok_or(SYNTAX)?
            }
            _ => return Err(SYNTAX),
        };
        Ok(MultiPop { keys, end, count })
    }
}

/// The first of these keys that has any items.
pub fn first_filled<'a, 'log>(
    call: &mut Call<'a, 'log>,
    keys: Args<'a>,
    of: Type,
) -> Outcome<Option<(&'a [u8], Collection<'a, 'log>)>> {
    for (position, &key) in keys.iter().enumerate() {
        let collection = blocking::open(call, key, of)?;
        if !collection.is_empty() && !call.attempt.passes_over(position) {
            return Ok(Some((key, collection)));
        }
    }
    Ok(None)
}

/// Random items, each as likely as any other. A negative count allows repeats.
pub fn draw<'a, 'log>(
    call: &mut Call<'a, 'log>,
    from: &Collection<'a, 'log>,
    count: i64,
) -> Outcome<Vec<Item<'log>>> {
    let (len, mut random) = (
        from.len(),
        fastrand::Rng::with_seed(call.keys.fresh_number()),
    );
    if count >= 0 && count as u64 >= len || len == 0 {
        return from.all(&mut call.keys);
    }
    let wanted = count.unsigned_abs();
    call.keys
        .charge((wanted as usize).saturating_mul(DRAW_WORK))?;
    call.keys
        .set_aside(wanted as usize * 2 * size_of::<Item>())?;
    let mut ranks = Vec::new();
    if count < 0 {
        ranks.extend((0..wanted).map(|_| random.u64(..len)));
    } else {
        // Floyd's way to draw without repeats takes one step for each.
        let mut drawn = BTreeSet::new();
        for highest in len - wanted..len {
            let rank = random.u64(..=highest);
            drawn.insert(if drawn.contains(&rank) { highest } else { rank });
        }
        ranks.extend(drawn);
        random.shuffle(&mut ranks);
    }
    from.at_each(&mut call.keys, &ranks)
}

/// `HRANDFIELD` and `ZRANDMEMBER`, whose `option` adds each item's value to the reply.
pub fn reply_with_random(
    call: &mut Call,
    of: Type,
    option: &str,
    reply_with_value: fn(&mut Call, Item),
) -> Outcome {
    let count = call
        .args
        .get(2)
        .map(|count| symmetric_integer(count))
        .transpose()?;
    let with_values = match call.args {
        [_, _, _, given] if Keyword::new(given).as_str() == option => true,
        [_, _, _, _, ..] => return Err(SYNTAX),
        _ => false,
    };
    if with_values && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
        return Err(error("ERR value is out of range"));
    }
    let mut collection = open(call, of)?;
    if of == Type::Hash {
        // Ranks count the fields that have expired too.
        let mut hash = Hash { items: collection };
        hash.reclaim(&mut call.keys, u64::MAX)?;
        collection = hash.items;
    }
    let drawn = draw(call, &collection, count.unwrap_or(1))?;
    if with_values && of == Type::SortedSet {
        call.keys.charge(drawn.len() * SCORE_WORK)?;
    }
    match count {
        None => call.reply.optional(drawn.first().map(|item| item.name)),
        Some(_) => reply_with_items(call, &drawn, with_values.then_some(reply_with_value)),
    }
    Ok(())
}

/// An array of names. With values it is flat in RESP2, and an array of pairs in RESP3.
#[inline]
pub fn reply_with_items(
    call: &mut Call,
    items: &[Item],
    reply_with_value: Option<fn(&mut Call, Item)>,
) {
    let is_flat = reply_with_value.is_some() && !call.reply.resp3;
    call.reply.array(items.len() * (1 + usize::from(is_flat)));
    for &item in items {
        if reply_with_value.is_some() && !is_flat {
            call.reply.array(2);
        }
        call.reply.bulk(item.name);
        if let Some(reply_with_value) = reply_with_value {
            reply_with_value(call, item);
        }
    }
}

/// `HSCAN`, `SSCAN` and `ZSCAN`.
pub fn scan(call: &mut Call, of: Type, reply_with_value: Option<fn(&mut Call, Item)>) -> Outcome {
    let (cursor, collection) = (Scan::cursor(call.args[2])?, open(call, of)?);
    // Redis does not read the options for a key that is missing.
    let options = if collection.exists() {
        &call.args[3..]
    } else {
        &[]
    };
    let scan = Scan::parse(options, Subject::Items(of))?;
    let (mut items, mut next, mut matching) = (Vec::new(), Some(cursor), 0);
    while let Some(cursor) = next
        && items.len() < scan.count
        && matching <= MATCHING_WORK_MAX
    {
        let leaf;
        (leaf, next) = collection.scan(&mut call.keys, cursor, 1)?;
        matching += leaf
            .iter()
            .map(|it| scan.matching_work(it.name))
            .sum::<usize>();
        items.extend(leaf);
    }
    call.keys
        .charge(scan.filter(&mut items, |item| item.name))?;
    let reply_with_value = reply_with_value.filter(|_| scan.with_values);
    if reply_with_value.is_some() && of == Type::SortedSet {
        call.keys.charge(items.len() * SCORE_WORK)?;
    }
    call.reply.array(2);
    call.reply.bulk(next.unwrap_or(0).to_string());
    call.reply
        .array(items.len() * (1 + usize::from(reply_with_value.is_some())));
    for item in items {
        call.reply.bulk(item.name);
        reply_with_value.inspect(|reply_with_value| reply_with_value(call, item));
    }
    Ok(())
}

pub fn named<'v>(names: &[&'v [u8]]) -> Vec<Item<'v>> {
    names.iter().copied().map(Item::named).collect()
}

/// Replaces a key by a new collection, or deletes it if there are no items.
pub fn store<'a>(call: &mut Call<'a, '_>, key: &'a [u8], of: Type, items: Vec<Item>) -> Outcome {
    let count = items.len();
    // Deleting a key that is not there would fail the transactions that watch it.
    if count > 0 || call.keys.get(key)?.is_some() {
        Collection::blank(key, of, None).replace_all(&mut call.keys, items)?;
    }
    call.reply.integer(count);
    Ok(())
}

pub fn wrong_arity_of(call: &Call) -> Stop {
    crate::outcome::wrong_arity(Keyword::new(call.args[0]).as_str())
}
