//! The commands on a range of a sorted set. Whether the range is given by ranks, scores or names,
//! it is first turned into ranks.

use super::collections::{self, End, ranks_between};
use super::sorted_sets::{open, reply_with_members};
use crate::arguments::{Args, Keyword, integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, error};
use crate::score::parse_loosely;
use crate::view::View;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::Type;
use scatterback_keyspace::sorted_set::{Cut, SortedSet};
use std::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum By {
    Rank,
    Score,
    Name,
}

#[derive(Clone, Copy)]
enum Bounds<'a> {
    Ranks(i64, i64),
    Scores([Cut<f64>; 2]),
    Names([NameBound<'a>; 2]),
}

#[derive(Clone, Copy)]
enum NameBound<'a> {
    End(End),
    Cut(Cut<&'a [u8]>),
}

/// The arguments of `ZRANGE` and its older forms.
struct Query<'a> {
    key: &'a [u8],
    bounds: Bounds<'a>,
    from: End,
    offset: i64,
    count: i64,
    with_scores: bool,
}

pub fn zrangestore(call: &mut Call) -> Outcome {
    let members = Query::parse(&mut call.keys, &call.args[2..], None, false)?.run(call)?;
    collections::store(call, call.args[1], Type::SortedSet, members)
}

/// An older form's name fixes what `ZRANGE` takes as options.
pub fn reply_with_range(call: &mut Call, fixed: Option<(By, End)>) -> Outcome {
    let query = Query::parse(&mut call.keys, &call.args[1..], fixed, true)?;
    let members = query.run(call)?;
    reply_with_members(call, &members, query.with_scores)
}

pub fn count(call: &mut Call, by: By) -> Outcome {
    let (bounds, set) = (
        Bounds::parse(&mut call.keys, by, call.args[2], call.args[3])?,
        open(call)?,
    );
    let ranks = bounds.ranks(call, &set)?;
    call.reply.integer(ranks.end - ranks.start);
    Ok(())
}

pub fn remove(call: &mut Call, by: By) -> Outcome {
    let (bounds, mut set) = (
        Bounds::parse(&mut call.keys, by, call.args[2], call.args[3])?,
        open(call)?,
    );
    let ranks = bounds.ranks(call, &set)?;
    call.reply.integer(ranks.end - ranks.start);
    set.items.remove_range(&mut call.keys, ranks)
}

impl<'a> Query<'a> {
    /// `args` begin with the key.
    fn parse(
        keys: &mut View,
        args: Args<'a>,
        fixed: Option<(By, End)>,
        may_have_scores: bool,
    ) -> Outcome<Self> {
        let (mut by, mut from) = fixed.unzip();
        let (mut offset, mut count, mut with_scores) = (0, -1, false);
        let mut options = &args[3..];
        while let Some(option) = options.split_off_first() {
            match Keyword::new(option).as_str() {
                "withscores" if may_have_scores => with_scores = true,
                "limit" => {
                    let limit = options.split_off(..2).ok_or(SYNTAX)?;
                    (offset, count) = (integer(limit[0])?, integer(limit[1])?);
                }
                "rev" if from.is_none() => from = Some(End::Back),
                "byscore" if by.is_none() => by = Some(By::Score),
                "bylex" if by.is_none() => by = Some(By::Name),
                _ => return Err(SYNTAX),
            }
        }
        let (by, from) = (by.unwrap_or(By::Rank), from.unwrap_or(End::Front));
        if count != -1 && by == By::Rank {
            return Err(error(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            ));
        }
        if with_scores && by == By::Name {
            return Err(error(
                "ERR syntax error, WITHSCORES not supported in combination with BYLEX",
            ));
        }
        let bounds = match from {
            End::Back if by != By::Rank => Bounds::parse(keys, by, args[2], args[1])?,
            _ => Bounds::parse(keys, by, args[1], args[2])?,
        };
        Ok(Query {
            key: args[0],
            bounds,
            from,
            offset,
            count,
            with_scores,
        })
    }

    fn run<'log>(&self, call: &mut Call<'a, 'log>) -> Outcome<Vec<Item<'log>>> {
        let set = SortedSet::open(&mut call.keys, self.key)?;
        let ranks = self.bounds.ranks(call, &set)?;
        let ranks = match self.bounds {
            // These are counted from the end that the query begins at.
            Bounds::Ranks(..) => {
                self.from
                    .select(0..set.items.len(), ranks.start, ranks.end - ranks.start)
            }
            // As unsigned numbers, a negative offset passes over all, and a negative count takes
            // all.
            _ => self
                .from
                .select(ranks, self.offset as u64, self.count as u64),
        };
        self.from.read(call, &set.items, ranks)
    }
}

impl<'a> Bounds<'a> {
    fn parse(keys: &mut View, by: By, low: &'a [u8], high: &'a [u8]) -> Outcome<Self> {
        match by {
            By::Rank => Ok(Bounds::Ranks(integer(low)?, integer(high)?)),
            By::Score => parse_score_bound(keys, low, End::Front)?
                .zip(parse_score_bound(keys, high, End::Back)?)
                .map(|cuts| Bounds::Scores(cuts.into()))
                .ok_or(error("ERR min or max is not a float")),
            By::Name => parse_name_bound(low, End::Front)
                .zip(parse_name_bound(high, End::Back))
                .map(|bounds| Bounds::Names(bounds.into()))
                .ok_or(error("ERR min or max not valid string range item")),
        }
    }

    fn ranks<'c, 'log>(
        self,
        call: &mut Call<'c, 'log>,
        set: &SortedSet<'c, 'log>,
    ) -> Outcome<Range<u64>> {
        // Both ends are looked up before either can hold the request.
        let [start, end] = match self {
            Bounds::Ranks(first, last) => return Ok(ranks_between(first, last, set.items.len())),
            Bounds::Scores(cuts) => cuts.map(|cut| set.rank_of_score(&mut call.keys, cut)),
            Bounds::Names(bounds) => bounds.map(|bound| match bound {
                NameBound::End(End::Front) => Ok(0),
                NameBound::End(End::Back) => Ok(set.items.len()),
                NameBound::Cut(cut) => set.rank_of_name(&mut call.keys, cut),
            }),
        };
        let start = start?;
        Ok(start..end?.max(start))
    }
}

fn parse_score_bound(keys: &mut View, text: &[u8], side: End) -> Outcome<Option<Cut<f64>>> {
    let excluded = text.strip_prefix(b"(");
    let score = parse_loosely(keys, excluded.unwrap_or(text))?;
    Ok(score.map(|score| cut(score, side, excluded.is_none())))
}

fn parse_name_bound(text: &[u8], side: End) -> Option<NameBound<'_>> {
    match text {
        b"-" => Some(NameBound::End(End::Front)),
        b"+" => Some(NameBound::End(End::Back)),
        [b'(', name @ ..] => Some(NameBound::Cut(cut(name, side, false))),
        [b'[', name @ ..] => Some(NameBound::Cut(cut(name, side, true))),
        _ => None,
    }
}

fn cut<T>(at: T, side: End, is_included: bool) -> Cut<T> {
    if is_included == (side == End::Front) {
        Cut::Below(at)
    } else {
        Cut::Above(at)
    }
}
