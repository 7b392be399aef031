//! Places, which are the members of a sorted set whose scores say where they are.

mod earth;
pub mod search;

use super::sorted_sets::{self, open};
use crate::arguments::Keyword;
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, error, error_from};
use crate::reply::Reply;
use crate::score::{reply_with_double, score};
use crate::view::View;
use earth::Place;

/// What printing a number with a fixed count of decimals may cost, in bytes copied.
const PRINTING_WORK: usize = 256;

pub fn geoadd(call: &mut Call) -> Outcome {
    let name = |word: &&[u8]| {
        ["nx", "xx", "ch"]
            .into_iter()
            .position(|it| word.eq_ignore_ascii_case(it.as_bytes()))
    };
    let given = Vec::from_iter(call.args[2..].iter().map_while(name));
    let (options, rest) = call.args[2..].split_at(given.len());
    let ((triples @ [_, ..], []), false) =
        (rest.as_chunks(), given.contains(&0) && given.contains(&1))
    else {
        return Err(SYNTAX);
    };
    let members = triples.iter().map(|&[longitude, latitude, name]| {
        Ok((
            name,
            parse_place(&mut call.keys, longitude, latitude)?.score() as f64,
        ))
    });
    let members = members.collect::<Outcome<_>>()?;
    sorted_sets::add_scored(call, options, members)
}

pub fn geopos(call: &mut Call) -> Outcome {
    reply_for_each(call, |reply, place| match place {
        Some(place) => reply_with_place(reply, place),
        None => reply.null_array(),
    })
}

pub fn geohash(call: &mut Call) -> Outcome {
    reply_for_each(call, |reply, place| match place {
        Some(place) => reply.bulk(place.geohash()),
        None => reply.null(),
    })
}

pub fn geodist(call: &mut Call) -> Outcome {
    let unit = match call.args[4..] {
        [] => 1.0,
        [unit] => parse_unit(unit)?,
        _ => return Err(SYNTAX),
    };
    let set = open(call)?;
    let [from, to] = [2, 3].map(|at| set.score(&mut call.keys, call.args[at]));
    match from?.map(Place::of_score).zip(to?.map(Place::of_score)) {
        Some((from, to)) => reply_with_distance(call.reply, from.metres_to(to) / unit),
        None => call.reply.null(),
    }
    Ok(())
}

fn reply_for_each(call: &mut Call, reply_with: fn(&mut Reply, Option<Place>)) -> Outcome {
    let (set, members) = (open(call)?, &call.args[2..]);
    call.reply.array(members.len());
    call.keys.gather(members, |keys, member| {
        reply_with(call.reply, set.score(keys, member)?.map(Place::of_score));
        keys.charge(2 * PRINTING_WORK)
    })
}

fn parse_place(keys: &mut View, longitude: &[u8], latitude: &[u8]) -> Outcome<Place> {
    keys.charge(2 * sorted_sets::SCORE_WORK)?;
    let (longitude, latitude) = (score(keys, longitude)?, score(keys, latitude)?);
    let place = Place {
        longitude,
        latitude,
    };
    if place.is_on_map() {
        return Ok(place);
    }
    let text = format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}");
    keys.charge(text.len() * PRINTING_WORK)?;
    Err(error_from(text))
}

/// Its length in metres.
fn parse_unit(name: &[u8]) -> Outcome<f64> {
    match Keyword::new(name).as_str() {
        "m" => Ok(1.0),
        "km" => Ok(1000.0),
        "ft" => Ok(0.3048),
        "mi" => Ok(1609.34),
        _ => Err(error(
            "ERR unsupported unit provided. please use M, KM, FT, MI",
        )),
    }
}

fn reply_with_distance(reply: &mut Reply, distance: f64) {
    let scaled = (distance * 1e4).round_ties_even() as u64;
    reply.bulk(with_decimals(scaled, 4));
}

/// With 17 decimals, less the zeros at their end. The standard library may take microseconds for that.
fn reply_with_place(reply: &mut Reply, place: Place) {
    reply.array(2);
    for degrees in [place.longitude, place.latitude] {
        // The middle of a cell has no bits beyond these, so the product is exact.
        let exact = u128::from((degrees.abs() * (1u64 << 56) as f64) as u64) * 10u128.pow(17);
        let to_even = (1 << 55) - 1 + (exact >> 56 & 1);
        let digits = with_decimals(((exact + to_even) >> 56) as u64, 17);
        let sign = if degrees < 0.0 { "-" } else { "" };
        let text = [sign, digits.trim_end_matches('0').trim_end_matches('.')].concat();
        reply_with_double(reply, text.as_bytes());
    }
}

fn with_decimals(scaled: u64, decimals: usize) -> String {
    let mut text = format!("{scaled:0width$}", width = decimals + 1);
    text.insert(text.len() - decimals, '.');
    text
}
