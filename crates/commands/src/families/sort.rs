//! `SORT`.

use super::collections::{self, End};
use crate::arguments::{Args, Keyword, integer};
use crate::glob;
use crate::outcome::{Outcome, SYNTAX, Stop, WRONG_TYPE, error, error_from};
use crate::request::Call;
use crate::score::parse_double;
use crate::trades::check_name;
use crate::view::View;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Type};
use scatterback_keyspace::sorted_set::Score;
use scatterback_keyspace::string::Text;
use scatterback_protocol::Slot;

/// What sorting one element costs, in bytes copied.
const ELEMENT_WORK: usize = 640;

struct Options<'a> {
    from: End,
    is_alphabetic: bool,
    is_unsorted: bool,
    offset: u64,
    count: u64,
    by: Option<&'a [u8]>,
    gets: Vec<&'a [u8]>,
    destination: Option<&'a [u8]>,
    strays: bool,
}

pub fn sort(call: &mut Call) -> Outcome {
    run(call, true)
}

pub fn sort_ro(call: &mut Call) -> Outcome {
    run(call, false)
}

/// Whether its patterns can form keys outside the slot of its source.
pub fn strays(args: Args) -> bool {
    Options::parse(args, true, true).is_ok_and(|it| it.strays)
}

fn run(call: &mut Call, may_store: bool) -> Outcome {
    let mut options = Options::parse(call.args, may_store, call.keys.is_across())?;
    let key = call.args[1];
    let source = match call.keys.get(key)? {
        None => Collection::blank(key, Type::List, None),
        Some(value) => Collection::of_value(&mut call.keys, key, value)?
            .filter(|it| matches!(it.type_of(), Type::List | Type::Set | Type::SortedSet))
            .ok_or(WRONG_TYPE)?,
    };
    // A set has no order of its own that would be worth storing, or that a script should rely on.
    let needs_order = options.destination.is_some() || call.is_scripted;
    if options.is_unsorted && source.type_of() == Type::Set && needs_order {
        (options.is_unsorted, options.is_alphabetic, options.by) = (false, true, None);
    }
    let ranks = options
        .from
        .select(0..source.len(), options.offset, options.count);
    let elements = if options.is_unsorted {
        options.from.read(call, &source, ranks)?
    } else {
        let mut elements = source.all(&mut call.keys)?;
        options.sort(&mut call.keys, &mut elements)?;
        let (offset, count) = (options.offset as usize, options.count as usize);
        elements.into_iter().skip(offset).take(count).collect()
    };
    let mut results = Vec::new();
    call.keys.gather(elements, |keys, element| {
        keys.gather(&options.gets, |keys, pattern| {
            results.push(look_up(keys, pattern, element.name)?);
            Ok(())
        })
    })?;
    if let Some(destination) = options.destination {
        let items = results.iter().map(|it| Item::named(it.unwrap_or_default()));
        return collections::store(call, destination, Type::List, items.collect());
    }
    call.reply.array(results.len());
    results.into_iter().for_each(|it| call.reply.optional(it));
    Ok(())
}

impl<'a> Options<'a> {
    fn parse(args: Args<'a>, may_store: bool, may_stray: bool) -> Outcome<Self> {
        let mut options = Options {
            from: End::Front,
            is_alphabetic: false,
            is_unsorted: false,
            offset: 0,
            count: u64::MAX,
            by: None,
            gets: Vec::new(),
            destination: None,
            strays: false,
        };
        let (mut args, slot) = (&args[2..], Slot::of(args[1]));
        let mut admit = |pattern: &'a [u8], option: &str| {
            options.strays |= glob::only_slot(pattern) != Some(slot);
            (may_stray || !options.strays)
                .then_some(pattern)
                .ok_or_else(|| denied(option))
        };
        while let Some(option) = args.split_off_first() {
            let mut values = |count: usize| args.split_off(..count).ok_or(SYNTAX);
            match Keyword::new(option).as_str() {
                "asc" => options.from = End::Front,
                "desc" => options.from = End::Back,
                "alpha" => options.is_alphabetic = true,
                "limit" => {
                    let limit = values(2)?;
                    // As an unsigned number, a negative count takes all.
                    (options.offset, options.count) =
                        (integer(limit[0])?.max(0) as u64, integer(limit[1])? as u64);
                }
                "store" if may_store => options.destination = Some(values(1)?[0]),
                "by" => match values(1)?[0] {
                    pattern if pattern.contains(&b'*') => options.by = Some(admit(pattern, "BY")?),
                    _ => options.is_unsorted = true,
                },
                "get" => match values(1)?[0] {
                    b"#" => options.gets.push(b"#"),
                    pattern => options.gets.push(admit(pattern, "GET")?),
                },
                _ => return Err(SYNTAX),
            }
        }
        if options.gets.is_empty() {
            options.gets.push(b"#");
        }
        Ok(options)
    }

    /// Elements with equal weights are sorted by themselves.
    fn sort<'log>(&self, keys: &mut View<'_, 'log>, elements: &mut Vec<Item<'log>>) -> Outcome {
        let mut weighted = Vec::with_capacity(elements.len());
        keys.gather(elements.drain(..), |keys, element| {
            let weight = look_up(keys, self.by.unwrap_or(b"#"), element.name)?;
            keys.charge(ELEMENT_WORK + 8 * (element.name.len() + weight.map_or(0, <[u8]>::len)))?;
            weighted.push(match weight {
                _ if self.is_alphabetic => (None, weight, element.name),
                None => (Some(Score::new(0.0)), None, element.name),
                Some(text) => {
                    let number = parse_weight(keys, text)?.ok_or(error(
                        "ERR One or more scores can't be converted into double",
                    ))?;
                    (Some(Score::new(number)), None, element.name)
                }
            });
            Ok(())
        })?;
        weighted.sort_unstable();
        if self.from == End::Back {
            weighted.reverse();
        }
        elements.extend(weighted.into_iter().map(|(_, _, name)| Item::named(name)));
        Ok(())
    }
}

/// Valkey reads a weight as a C string, so it ends at a zero byte.
fn parse_weight(keys: &mut View, text: &[u8]) -> Outcome<Option<f64>> {
    parse_double(
        keys,
        text.split(|&byte| byte == 0).next().unwrap_or_default(),
    )
}

fn denied(option: &str) -> Stop {
    error_from(format!(
        "ERR {option} option of SORT denied in Cluster mode when keys formed by the pattern may be in different slots."
    ))
}

/// The element itself for `#`. Otherwise the element takes the place of the pattern's first `*`,
/// and that names a string, or with `->field` a field of a hash.
fn look_up<'log>(
    keys: &mut View<'_, 'log>,
    pattern: &[u8],
    element: &'log [u8],
) -> Outcome<Option<&'log [u8]>> {
    keys.charge(128 + 4 * pattern.len())?;
    let Some(star) = pattern.iter().position(|&byte| byte == b'*') else {
        return Ok((pattern == b"#").then_some(element));
    };
    let (prefix, rest) = (&pattern[..star], &pattern[star + 1..]);
    let arrow = rest.windows(3).position(|it| it.starts_with(b"->"));
    let key = keys.join(&[prefix, element, &rest[..arrow.unwrap_or(rest.len())]]);
    check_name(keys, key)?;
    let Some(value) = keys.get(key)? else {
        return Ok(None);
    };
    let Some(arrow) = arrow else {
        let text = Text::of_value(keys, key, value)?;
        return text.map(|it| it.read(keys, 0..usize::MAX)).transpose();
    };
    match Collection::of_value(keys, key, value)? {
        Some(hash) if hash.type_of() == Type::Hash => hash.get(keys, &rest[arrow + 2..]),
        _ => Ok(None),
    }
}
