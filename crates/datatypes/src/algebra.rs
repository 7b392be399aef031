//! Unions, intersections and differences, of sets and of sorted sets.

use super::collections::{self, at_least};
use super::{sets, sorted_sets};
use crate::arguments::{Args, Keyword, integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, WRONG_TYPE, error, error_from};
use crate::score::parse_double;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, NameIndex, Type};
use scatterback_keyspace::sorted_set::{self, Score};

/// What finding a member in a map, or sorting it, costs in bytes copied.
const MEMBER_WORK: usize = 512;
/// Looking a member up in a paged collection costs about as much as reading this many.
const LOOKUP_IN_MEMBERS_READ: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

/// How the scores that one member has in several sets make one.
#[derive(Clone, Copy)]
enum Aggregate {
    Sum,
    Min,
    Max,
}

/// What is done with the result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    Reply,
    Store,
    Count,
}

struct Source<'a, 'log> {
    members: Collection<'a, 'log>,
    len: u64,
    weight: f64,
}

type Member<'v> = (&'v [u8], f64);

pub fn sintercard(call: &mut Call) -> Outcome {
    let count = at_least(1, call.args[1], "ERR numkeys should be greater than 0")?;
    let (keys, options) = call.args[2..]
        .split_at_checked(count as usize)
        .ok_or(error(
            "ERR Number of keys can't be greater than number of args",
        ))?;
    let mut limit = 0;
    for option in options.chunks(2) {
        match (Keyword::new(option[0]).as_str(), option) {
            ("limit", [_, count]) => limit = parse_limit(count)?,
            _ => return Err(SYNTAX),
        }
    }
    let sources = open_all(call, keys, &[Type::Set])?;
    reply_with_count(call, sources, limit)
}

pub fn of_sets(call: &mut Call, operation: Operation, usage: Use) -> Outcome {
    let keys = &call.args[1 + usize::from(usage == Use::Store)..];
    let sources = open_all(call, keys, &[Type::Set])?;
    let members = combine(call, operation, sources, Aggregate::Sum)?;
    let members = members.iter().map(|&(name, _)| Item::named(name)).collect();
    if usage == Use::Store {
        return collections::store(call, call.args[1], Type::Set, members);
    }
    sets::reply_with_set(call, members);
    Ok(())
}

pub fn of_sorted_sets(call: &mut Call, operation: Operation, usage: Use) -> Outcome {
    let args = &call.args[1 + usize::from(usage == Use::Store)..];
    let count = integer(args[0])?;
    if count < 1 {
        let name = Keyword::new(call.args[0]);
        let text = format!(
            "ERR at least 1 input key is needed for '{}' command",
            name.as_str()
        );
        return Err(error_from(text));
    }
    let (keys, mut options) = args[1..].split_at_checked(count as usize).ok_or(SYNTAX)?;
    let mut sources = open_all(call, keys, &[Type::SortedSet, Type::Set])?;
    let (mut aggregate, mut with_scores, mut limit) = (Aggregate::Sum, false, 0);
    let adds_scores = operation != Operation::Difference && usage != Use::Count;
    while let Some(option) = options.split_off_first() {
        let mut values = |count: usize| options.split_off(..count).ok_or(SYNTAX);
        match Keyword::new(option).as_str() {
            "weights" if adds_scores => {
                for (source, weight) in sources.iter_mut().zip(values(keys.len())?) {
                    source.weight = parse_double(&mut call.keys, weight)?
                        .ok_or(error("ERR weight value is not a float"))?;
                }
            }
            "aggregate" if adds_scores => aggregate = Aggregate::parse(values(1)?[0])?,
            "withscores" if usage == Use::Reply => with_scores = true,
            "limit" if usage == Use::Count => limit = parse_limit(values(1)?[0])?,
            _ => return Err(SYNTAX),
        }
    }
    if usage == Use::Count {
        return reply_with_count(call, sources, limit);
    }
    let members = combine(call, operation, sources, aggregate)?;
    sorted_set::with_items(&members, |mut items| {
        if usage == Use::Store {
            return collections::store(call, call.args[1], Type::SortedSet, items);
        }
        call.keys
            .charge(members.iter().map(|member| member_work(member.0)).sum())?;
        items.sort_unstable_by_key(|item| (item.value, item.name));
        sorted_sets::reply_with_members(call, &items, with_scores)
    })
}

fn parse_limit(argument: &[u8]) -> Outcome<u64> {
    at_least(0, argument, "ERR LIMIT can't be negative")
}

fn open_all<'a, 'log>(
    call: &mut Call<'a, 'log>,
    keys: Args<'a>,
    types: &[Type],
) -> Outcome<Vec<Source<'a, 'log>>> {
    let mut sources = Vec::new();
    call.keys.gather(keys, |keys, &key| {
        let members = match keys.get(key)? {
            None => Collection::blank(key, types[0], None),
            Some(value) => Collection::of_value(keys, key, value)?
                .filter(|it| types.contains(&it.type_of()))
                .ok_or(WRONG_TYPE)?,
        };
        let (len, weight) = (members.len(), 1.0);
        sources.push(Source {
            members,
            len,
            weight,
        });
        Ok(())
    })?;
    Ok(sources)
}

/// The size of an intersection. With a limit other than 0, it stops reading when that is reached.
fn reply_with_count<'a, 'log>(
    call: &mut Call<'a, 'log>,
    mut sources: Vec<Source<'a, 'log>>,
    limit: u64,
) -> Outcome {
    sources.sort_by_key(|source| source.len);
    let limit = if limit == 0 { sources[0].len } else { limit };
    let (mut count, mut done, mut step) = (0, 0, limit);
    while done < sources[0].len && count < limit {
        let mut members = sources[0].read(call, done..done.saturating_add(step))?;
        for other in &sources[1..] {
            other.filter(call, &mut members, |_, score| score.is_some())?;
        }
        count += members.len() as u64;
        (done, step) = (done.saturating_add(step), step.saturating_mul(2));
    }
    call.reply.integer(count.min(limit));
    Ok(())
}

fn combine<'a, 'log>(
    call: &mut Call<'a, 'log>,
    operation: Operation,
    mut sources: Vec<Source<'a, 'log>>,
    aggregate: Aggregate,
) -> Outcome<Vec<Member<'log>>> {
    // This also adds scores in Valkey's order, which decides how they are rounded.
    if operation != Operation::Difference {
        sources.sort_by_key(|source| source.len);
    }
    if operation == Operation::Union {
        return unite(call, &sources, aggregate);
    }
    let mut members = sources[0].read(call, 0..u64::MAX)?;
    for other in &sources[1..] {
        other.filter(call, &mut members, |so_far, score| match score {
            Some(score) if operation == Operation::Intersection => {
                *so_far = aggregate.of(*so_far, score);
                true
            }
            _ => score.is_none() && operation == Operation::Difference,
        })?;
    }
    Ok(members)
}

fn unite<'a, 'log>(
    call: &mut Call<'a, 'log>,
    sources: &[Source<'a, 'log>],
    aggregate: Aggregate,
) -> Outcome<Vec<Member<'log>>> {
    // No later source looks for the members of the last, which is the largest.
    let last = sources.len() - 1;
    let capacity = sources[..last].last().map_or(0, |it| it.len as usize);
    call.keys.charge(capacity * 64)?;
    call.keys.set_aside(capacity * 16)?;
    let (mut members, mut positions) = (Vec::<Member>::new(), NameIndex::new(&call.keys, capacity));
    for (index, source) in sources.iter().enumerate() {
        for (name, score) in source.read(call, 0..u64::MAX)? {
            call.keys.charge(member_work(name))?;
            let position = match index < last {
                true => Some(positions.insert(name)),
                false => positions.position(name),
            };
            match position.and_then(|it| members.get_mut(it)) {
                Some((_, so_far)) => *so_far = aggregate.of(*so_far, score),
                None => members.push((name, score)),
            }
        }
    }
    Ok(members)
}

fn member_work(name: &[u8]) -> usize {
    MEMBER_WORK + 4 * name.len()
}

impl<'a: 'log, 'log> Source<'a, 'log> {
    fn read(
        &self,
        call: &mut Call<'a, 'log>,
        ranks: std::ops::Range<u64>,
    ) -> Outcome<Vec<Member<'log>>> {
        let items = self.members.range(&mut call.keys, ranks)?.into_iter();
        let score = |item| Some(self.weighted(item)).filter(|score| !score.is_nan());
        Ok(items
            .map(|item| (item.name, score(item).unwrap_or(0.0)))
            .collect())
    }

    /// Keeps the members for which `keep` says so, given their scores so far and in this source.
    fn filter(
        &self,
        call: &mut Call<'a, 'log>,
        members: &mut Vec<Member<'log>>,
        keep: impl Fn(&mut f64, Option<f64>) -> bool,
    ) -> Outcome {
        let mut scores = Vec::with_capacity(members.len());
        if self.len > members.len() as u64 * LOOKUP_IN_MEMBERS_READ {
            call.keys.gather(&*members, |keys, &(name, _)| {
                let value = self.members.get(keys, name)?;
                scores.push(value.map(|value| self.weighted(Item { name, value })));
                Ok(())
            })?;
        } else {
            let items = self.members.all(&mut call.keys)?;
            let names = items
                .iter()
                .map(|item| item.name)
                .chain(members.iter().map(|it| it.0));
            call.keys.charge(names.map(member_work).sum())?;
            let mut own = NameIndex::new(&call.keys, items.len());
            items.iter().for_each(|item| _ = own.insert(item.name));
            let score = |name| own.position(name).map(|at| self.weighted(items[at]));
            scores.extend(members.iter().map(|&(name, _)| score(name)));
        }
        let mut scores = scores.into_iter();
        members.retain_mut(|(_, so_far)| keep(so_far, scores.next().flatten()));
        Ok(())
    }

    /// A member of a plain set has the score 1.
    fn weighted(&self, item: Item) -> f64 {
        match self.members.type_of() {
            Type::SortedSet => self.weight * Score::of(item),
            _ => self.weight,
        }
    }
}

impl Aggregate {
    fn parse(argument: &[u8]) -> Outcome<Aggregate> {
        match Keyword::new(argument).as_str() {
            "sum" => Ok(Aggregate::Sum),
            "min" => Ok(Aggregate::Min),
            "max" => Ok(Aggregate::Max),
            _ => Err(SYNTAX),
        }
    }

    /// `so_far` is not NaN, and nor is the result: opposite infinities add up to 0.
    fn of(self, so_far: f64, score: f64) -> f64 {
        match self {
            Aggregate::Sum if (so_far + score).is_nan() => 0.0,
            Aggregate::Sum => so_far + score,
            Aggregate::Min => so_far.min(score),
            Aggregate::Max => so_far.max(score),
        }
    }
}
