//! Reading and printing doubles, such as scores, as Valkey does.

use crate::outcome::{NOT_A_FLOAT, Outcome};
use crate::reply::Reply;
use std::io::Write;

/// Whole numbers up to this are printed in full.
const PLAIN_MAX: f64 = (1u64 << 62) as f64;

/// None for NaN, and for what is too large or too small for a double.
pub fn parse_double(text: &[u8]) -> Option<f64> {
    let number = parse_unchecked(text)?;
    let mut digits = text.iter().take_while(|byte| !matches!(byte, b'e' | b'E'));
    let is_out_of_range =
        (number == 0.0 || number.is_infinite()) && digits.any(|byte| matches!(byte, b'1'..=b'9'));
    (!is_out_of_range).then_some(number)
}

/// For the bounds of a range: an empty text is 0, and a huge number infinite.
pub fn parse_loosely(text: &[u8]) -> Option<f64> {
    match text {
        [] => Some(0.0),
        _ => parse_unchecked(text),
    }
}

pub fn score(argument: &[u8]) -> Outcome<f64> {
    parse_double(argument).ok_or(NOT_A_FLOAT)
}

/// A double in RESP3, and a string in RESP2.
#[inline]
pub fn reply_with_score(reply: &mut Reply, score: f64) {
    with_text(score, |text| match reply.resp3 {
        true => [b",", text, b"\r\n"]
            .iter()
            .for_each(|part| reply.encoded(part)),
        false => reply.bulk(text),
    });
}

/// The shortest text that reads back as the same double.
#[inline]
pub fn with_text<T>(number: f64, body: impl FnOnce(&[u8]) -> T) -> T {
    if number.abs() <= PLAIN_MAX
        && (number as i64) as f64 == number
        && number.to_bits() != (-0.0f64).to_bits()
    {
        body(itoa::Buffer::new().format(number as i64).as_bytes())
    } else {
        body(&print(number))
    }
}

fn parse_unchecked(text: &[u8]) -> Option<f64> {
    let text = str::from_utf8(text).ok()?;
    text.parse().ok().filter(|number: &f64| !number.is_nan())
}

fn print(number: f64) -> Vec<u8> {
    let mut text = Vec::with_capacity(32);
    write!(text, "{number:e}").expect("a vector takes any text");
    let Some(e_at) = text.iter().position(|&byte| byte == b'e') else {
        return text;
    };
    let exponent = str::from_utf8(&text[e_at + 1..])
        .ok()
        .and_then(|it| it.parse::<i32>().ok());
    let digits = text[..e_at].iter().filter(|it| it.is_ascii_digit()).count() as i32;
    let (exponent, last_place) = exponent.map_or((0, 0), |it| (it, it + 1 - digits));
    let is_plain = match last_place {
        0.. => last_place < 8,
        _ => last_place > -7 || exponent.abs() < 4,
    };
    if is_plain {
        text.clear();
        write!(text, "{number}").expect("a vector takes any text");
    } else if exponent >= 0 {
        text.insert(e_at + 1, b'+');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_are_printed_as_valkey_prints_them() {
        for text in [
            "0",
            "-0",
            "17",
            "-1.5",
            "0.0001",
            "1e-7",
            "1.23456789e+4",
            "1e+25",
            "inf",
            "-inf",
        ] {
            let printed = with_text(parse_double(text.as_bytes()).unwrap(), <[u8]>::to_vec);
            let expected = if text == "1.23456789e+4" {
                "12345.6789"
            } else {
                text
            };
            assert_eq!(printed, expected.as_bytes());
        }
    }
}
