//! Sorted sets. Their ranges are in `ranges`, and their unions and the like in `algebra`.

use super::collections::{self, End, MultiPop, first_filled};
use crate::arguments::{Args, Keyword};
use crate::blocking;
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, error};
use crate::score::{self, reply_with_score};
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::Type;
use scatterback_keyspace::sorted_set::{Score, SortedSet};

const ENDS: [&str; 2] = ["min", "max"];
/// What printing a score costs, or taking one in, in bytes copied.
pub const SCORE_WORK: usize = 256;

/// The options of `ZADD`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Options {
    only_new: bool,
    only_old: bool,
    only_higher: bool,
    only_lower: bool,
    counts_changes: bool,
    increments: bool,
}

pub fn zadd(call: &mut Call) -> Outcome {
    add(call, Options::default())
}

pub fn zincrby(call: &mut Call) -> Outcome {
    let options = Options {
        increments: true,
        ..Options::default()
    };
    add(call, options)
}

pub fn zscore(call: &mut Call) -> Outcome {
    match open(call)?.score(&mut call.keys, call.args[2])? {
        Some(score) => reply_with_score(call.reply, score),
        None => call.reply.null(),
    }
    Ok(())
}

pub fn zmscore(call: &mut Call) -> Outcome {
    let (set, members) = (open(call)?, &call.args[2..]);
    call.reply.array(members.len());
    call.keys.gather(members, |keys, member| {
        match set.score(keys, member)? {
            Some(score) => reply_with_score(call.reply, score),
            None => call.reply.null(),
        }
        keys.charge(SCORE_WORK)
    })
}

pub fn zrandmember(call: &mut Call) -> Outcome {
    collections::reply_with_random(call, Type::SortedSet, "withscores", reply_with_score_of)
}

pub fn zscan(call: &mut Call) -> Outcome {
    let as_text = |call: &mut Call, item: Item| {
        score::with_text(Score::of(item), |text| call.reply.bulk(text))
    };
    collections::scan(call, Type::SortedSet, Some(as_text))
}

pub fn zmpop(call: &mut Call) -> Outcome {
    MultiPop::run(call, ENDS, pop_many)
}

pub fn bzmpop(call: &mut Call) -> Outcome {
    MultiPop::run_blocking(call, ENDS, pop_many)
}

#[inline]
pub fn open<'a, 'log>(call: &mut Call<'a, 'log>) -> Outcome<SortedSet<'a, 'log>> {
    SortedSet::open(&mut call.keys, call.args[1])
}

#[inline]
pub fn reply_with_members(call: &mut Call, members: &[Item], with_scores: bool) -> Outcome {
    call.keys
        .charge(members.len() * usize::from(with_scores) * SCORE_WORK)?;
    collections::reply_with_items(call, members, with_scores.then_some(reply_with_score_of));
    Ok(())
}

fn reply_with_score_of(call: &mut Call, item: Item) {
    reply_with_score(call.reply, Score::of(item));
}

fn add(call: &mut Call, mut options: Options) -> Outcome {
    let pairs = options.parse(&call.args[2..])?;
    call.keys.charge(pairs.len() * SCORE_WORK)?;
    let members = pairs
        .iter()
        .map(|&[score, name]| Ok((name, score::score(&mut call.keys, score)?)));
    let members = members.collect::<Outcome<_>>()?;
    add_members(call, options, members)
}

/// `ZADD` with these options, which must fit together, and these members and scores.
pub fn add_scored(call: &mut Call, words: Args, members: Vec<(&[u8], f64)>) -> Outcome {
    let mut options = Options::default();
    options.take(words);
    add_members(call, options, members)
}

#[inline]
fn add_members(call: &mut Call, options: Options, members: Vec<(&[u8], f64)>) -> Outcome {
    let mut set = open(call)?;
    if options == Options::default() {
        let added = set.put_all(&mut call.keys, &members)?;
        call.reply.integer(added);
        return Ok(());
    }
    call.keys.touches.only_creates = options.only_new;
    call.keys.touches.only_counts = options.increments && !options.only_new;
    set.prefetch(&mut call.keys, &members)?;
    let (mut counted, mut last_score) = (0, None);
    for (name, given) in members {
        let old = set.score(&mut call.keys, name)?;
        last_score = options.new_score(old, given)?;
        if let Some(score) = last_score.filter(|&score| Some(score) != old) {
            set.put(&mut call.keys, name, score)?;
            counted += usize::from(old.is_none() || options.counts_changes);
        }
    }
    match last_score {
        _ if !options.increments => call.reply.integer(counted),
        Some(score) => reply_with_score(call.reply, score),
        None => call.reply.null(),
    }
    Ok(())
}

impl Options {
    /// Returns what follows the options.
    fn take<'a>(&mut self, mut args: Args<'a>) -> Args<'a> {
        while let [option, rest @ ..] = args {
            match Keyword::new(option).as_str() {
                "nx" => self.only_new = true,
                "xx" => self.only_old = true,
                "gt" => self.only_higher = true,
                "lt" => self.only_lower = true,
                "ch" => self.counts_changes = true,
                "incr" => self.increments = true,
                _ => break,
            }
            args = rest;
        }
        args
    }

    /// Returns the pairs of score and member that follow the options.
    fn parse<'a>(&mut self, args: Args<'a>) -> Outcome<&'a [[&'a [u8]; 2]]> {
        let (pairs @ [_, ..], []) = self.take(args).as_chunks() else {
            return Err(SYNTAX);
        };
        let conditions = [self.only_new, self.only_higher, self.only_lower];
        if self.only_new && self.only_old {
            Err(error(
                "ERR XX and NX options at the same time are not compatible",
            ))
        } else if conditions.iter().filter(|&&is_given| is_given).count() > 1 {
            Err(error(
                "ERR GT, LT, and/or NX options at the same time are not compatible",
            ))
        } else if self.increments && pairs.len() > 1 {
            Err(error(
                "ERR INCR option supports a single increment-element pair",
            ))
        } else {
            Ok(pairs)
        }
    }

    /// None if the member is to be left alone.
    fn new_score(self, old: Option<f64>, given: f64) -> Outcome<Option<f64>> {
        let Some(old) = old else {
            return Ok((!self.only_old).then_some(given));
        };
        let new = if self.increments { old + given } else { given };
        if new.is_nan() && !self.only_new {
            return Err(error("ERR resulting score is not a number (NaN)"));
        }
        let is_barred =
            self.only_new || self.only_higher && new <= old || self.only_lower && new >= old;
        Ok((!is_barred).then_some(new))
    }
}

pub fn rank(call: &mut Call, from: End) -> Outcome {
    let with_score = match call.args {
        [_, _, _] => false,
        [_, _, _, option] if Keyword::new(option).as_str() == "withscore" => true,
        [_, _, _, _] => return Err(SYNTAX),
        _ => return Err(collections::wrong_arity_of(call)),
    };
    let (set, member) = (open(call)?, call.args[2]);
    let Some(score) = set.score(&mut call.keys, member)? else {
        if with_score {
            call.reply.null_array()
        } else {
            call.reply.null()
        }
        return Ok(());
    };
    let rank = set.rank(&mut call.keys, member, score)?;
    if with_score {
        call.reply.array(2);
    }
    call.reply.integer(match from {
        End::Front => rank,
        End::Back => set.items.len().saturating_sub(rank + 1),
    });
    if with_score {
        reply_with_score(call.reply, score);
    }
    Ok(())
}

pub fn pop(call: &mut Call, end: End) -> Outcome {
    if call.args.len() > 3 {
        return Err(SYNTAX);
    }
    let (count, mut set) = (collections::pop_count(call.args)?, open(call)?);
    let popped = end.pop(call, &mut set.items, count.unwrap_or(1))?;
    match (count, &popped[..]) {
        (None, &[member]) => reply_with_pair(call, member),
        (_, popped) => reply_with_members(call, popped, true)?,
    }
    Ok(())
}

pub fn pop_or_block(call: &mut Call, end: End) -> Outcome {
    let (keys, timeout) = (
        &call.args[1..call.args.len() - 1],
        call.args[call.args.len() - 1],
    );
    let timeout = blocking::timeout_in_seconds(call, timeout)?;
    let Some((key, mut set)) = first_filled(call, keys, Type::SortedSet)? else {
        return blocking::block(call, keys, timeout, Vec::new());
    };
    let popped = end.pop(call, &mut set, 1)?;
    call.reply.array(1 + 2 * popped.len());
    call.reply.bulk(key);
    for member in popped {
        call.reply.bulk(member.name);
        reply_with_score_of(call, member);
    }
    Ok(())
}

/// Returns whether there was anything to pop.
fn pop_many<'a>(call: &mut Call<'a, '_>, pop: &MultiPop<'a>) -> Outcome<bool> {
    let Some((key, mut set)) = first_filled(call, pop.keys, Type::SortedSet)? else {
        return Ok(false);
    };
    let popped = pop.end.pop(call, &mut set, pop.count)?;
    call.keys.charge(popped.len() * SCORE_WORK)?;
    call.reply.array(2);
    call.reply.bulk(key);
    call.reply.array(popped.len());
    popped
        .into_iter()
        .for_each(|member| reply_with_pair(call, member));
    Ok(true)
}

fn reply_with_pair(call: &mut Call, member: Item) {
    call.reply.array(2);
    call.reply.bulk(member.name);
    reply_with_score_of(call, member);
}
