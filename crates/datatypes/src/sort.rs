//! `SORT`.

use super::collections::{self, End};
use crate::call::Call;
use crate::call::check_name;
use crate::outcome::{Outcome, WRONG_TYPE, error};
use crate::score::parse_double;
use crate::view::View;
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Collection, Type};
use scatterback_keyspace::sorted_set::Score;
use scatterback_keyspace::string::Text;
use scatterback_spec::Sorting;

/// What sorting one element costs, in bytes copied.
const ELEMENT_WORK: usize = 640;

pub fn sort(call: &mut Call) -> Outcome {
    run(call, true)
}

pub fn sort_ro(call: &mut Call) -> Outcome {
    run(call, false)
}

fn run(call: &mut Call, may_store: bool) -> Outcome {
    let mut options = Sorting::parse(call.args, may_store, call.keys.is_across())?;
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
    let from = if options.is_descending {
        End::Back
    } else {
        End::Front
    };
    let ranks = from.select(0..source.len(), options.offset, options.count);
    let elements = if options.is_unsorted {
        from.read(call, &source, ranks)?
    } else {
        let mut elements = source.all(&mut call.keys)?;
        put_in_order(&options, &mut call.keys, &mut elements)?;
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

/// Elements with equal weights are sorted by themselves.
fn put_in_order<'log>(
    options: &Sorting,
    keys: &mut View<'_, 'log>,
    elements: &mut Vec<Item<'log>>,
) -> Outcome {
    let mut weighted = Vec::with_capacity(elements.len());
    keys.gather(elements.drain(..), |keys, element| {
        let weight = look_up(keys, options.by.unwrap_or(b"#"), element.name)?;
        keys.charge(ELEMENT_WORK + 8 * (element.name.len() + weight.map_or(0, <[u8]>::len)))?;
        weighted.push(match weight {
            _ if options.is_alphabetic => (None, weight, element.name),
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
    if options.is_descending {
        weighted.reverse();
    }
    elements.extend(weighted.into_iter().map(|(_, _, name)| Item::named(name)));
    Ok(())
}

/// Valkey reads a weight as a C string, so it ends at a zero byte.
fn parse_weight(keys: &mut View, text: &[u8]) -> Outcome<Option<f64>> {
    parse_double(
        keys,
        text.split(|&byte| byte == 0).next().unwrap_or_default(),
    )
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
