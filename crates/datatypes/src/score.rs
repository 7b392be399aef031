//! Reading and printing doubles, such as scores, as Valkey does.

use crate::outcome::{NOT_A_FLOAT, Outcome};
use crate::reply::Reply;
use crate::view::View;
use scatterback_cost::rounding_work;
use std::io::Write;

/// What reading one byte of a number costs, in bytes copied.
const BYTE_WORK: usize = 4;
/// Whole numbers up to this are printed in full.
const PLAIN_MAX: f64 = (1u64 << 62) as f64;

/// None for NaN, and for what is too large or too small for a double.
pub fn parse_double(keys: &mut View, text: &[u8]) -> Outcome<Option<f64>> {
    let is_in_range = |number: &f64| {
        let mut digits = text.iter().take_while(|byte| !matches!(byte, b'e' | b'E'));
        *number != 0.0 && number.is_finite() || !digits.any(|byte| matches!(byte, b'1'..=b'9'))
    };
    Ok(parse(keys, text)?.filter(is_in_range))
}

/// For the bounds of a range: an empty text is 0, and a huge number infinite.
pub fn parse_loosely(keys: &mut View, text: &[u8]) -> Outcome<Option<f64>> {
    match text {
        [] => Ok(Some(0.0)),
        _ => parse(keys, text),
    }
}

pub fn score(keys: &mut View, argument: &[u8]) -> Outcome<f64> {
    parse_double(keys, argument)?.ok_or(NOT_A_FLOAT)
}

/// For reading ahead, which no request pays for. None unless the text is quick to parse.
pub fn guess(text: &[u8]) -> Option<f64> {
    let is_quick = text.len() <= 32 && rounding_work(text, 0.0) == 0;
    is_quick.then(|| parse_uncharged(text))?
}

/// A double in RESP3, and a string in RESP2.
#[inline]
pub fn reply_with_score(reply: &mut Reply, score: f64) {
    with_text(score, |text| reply_with_double(reply, text));
}

/// The same for a number that has been printed.
#[inline]
pub fn reply_with_double(reply: &mut Reply, text: &[u8]) {
    match reply.resp3 {
        true => [b",", text, b"\r\n"]
            .iter()
            .for_each(|part| reply.encoded(part)),
        false => reply.bulk(text),
    }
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

fn parse(keys: &mut View, text: &[u8]) -> Outcome<Option<f64>> {
    let number = parse_uncharged(text);
    keys.charge(BYTE_WORK * text.len() + number.map_or(0, |it| rounding_work(text, it)))?;
    Ok(number)
}

fn parse_uncharged(text: &[u8]) -> Option<f64> {
    let text = str::from_utf8(text).ok()?;
    text.parse().ok().filter(|number: &f64| !number.is_nan())
}

fn print(number: f64) -> Vec<u8> {
    let mut text = Vec::with_capacity(32);
    if number == 0.0 || !number.is_finite() {
        write!(text, "{number}").expect("a vector takes any text");
        return text;
    }
    text.extend((number < 0.0).then_some(b'-'));
    let ((digits, last_place), mut buffer) = (shortest(number.abs()), itoa::Buffer::new());
    let digits = buffer.format(digits).as_bytes();
    let exponent = last_place + digits.len() as i32 - 1;
    let is_plain = match last_place {
        0.. => last_place < 8,
        _ => last_place > -7 || exponent.abs() < 4,
    };
    let zeros = |count: i32| std::iter::repeat_n(b'0', count.max(0) as usize);
    let before_point = if is_plain { exponent + 1 } else { 1 };
    let (whole, fraction) = digits.split_at(digits.len().min(before_point.max(0) as usize));
    text.extend(whole);
    text.extend(zeros(before_point.max(1) - whole.len() as i32));
    if !fraction.is_empty() {
        text.push(b'.');
        text.extend(zeros(-before_point));
        text.extend(fraction);
    }
    if !is_plain {
        text.extend(if exponent < 0 { b"e-" } else { b"e+" });
        text.extend(buffer.format(exponent.abs()).bytes());
    }
    text
}

/// The fewest digits that give a positive number back, and the power of ten of the last. The
/// standard library finds the same, but takes microseconds for one number in two hundred.
fn shortest(number: f64) -> (u64, i32) {
    let mut buffer = ryu::Buffer::new();
    let text = buffer.format_finite(number);
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let decimals = mantissa.split_once('.').map_or(0, |(_, it)| it.len());
    let mut last_place = exponent.parse().unwrap_or(0) - decimals as i32;
    let digits = mantissa.bytes().filter(u8::is_ascii_digit);
    let mut digits = digits.fold(0, |sum: u64, digit| sum * 10 + u64::from(digit - b'0'));
    while digits % 10 == 0 {
        (digits, last_place) = (digits / 10, last_place + 1);
    }
    // Of two that are equally near, `ryu` takes the even one, and Valkey the higher. The number then
    // ends with a 5 in the next place, so it is an odd multiple of that many halves.
    if let places @ 2..28 = 1 - last_place {
        let halves = number * f64::from(1 << places);
        let scaled = u128::from(halves as u64) * u128::from(5u64.pow(places as u32));
        digits += u64::from(halves.fract() == 0.0 && scaled == u128::from(digits) * 10 + 5);
    }
    (digits, last_place)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The same layout, with the standard library's digits.
    fn print_slowly(number: f64) -> String {
        let text = format!("{number:e}");
        let (digits, exponent) = text.split_once('e').unwrap();
        let exponent: i32 = exponent.parse().unwrap();
        match exponent + 1 - digits.bytes().filter(u8::is_ascii_digit).count() as i32 {
            -6..8 => number.to_string(),
            ..0 if exponent.abs() < 4 => number.to_string(),
            _ => format!("{digits}e{exponent:+}"),
        }
    }

    #[test]
    fn the_digits_are_those_of_the_standard_library() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300_000 {
            let whole = (random.i64(..) >> random.u32(10..64)) as f64;
            for number in [
                f64::from_bits(random.u64(..)),
                whole * 10f64.powi(random.i32(-30..30)),
                // Many of these lie half way between two shortest texts.
                whole * 2f64.powi(random.i32(-30..30)),
            ] {
                if number.is_finite() {
                    assert_eq!(print(number), print_slowly(number).as_bytes(), "{number:e}");
                }
            }
        }
    }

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
            let printed = with_text(guess(text.as_bytes()).unwrap(), <[u8]>::to_vec);
            let expected = if text == "1.23456789e+4" {
                "12345.6789"
            } else {
                text
            };
            assert_eq!(printed, expected.as_bytes());
        }
    }
}
