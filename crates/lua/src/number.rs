//! Numbers as text, the way that C's library reads and writes them.

/// The price of printing a number that is not a small whole one.
pub const PRINTING_WORK: usize = 1024;

/// The same, with the arithmetic on long numbers that a very large or small one may need.
pub fn printing_work(number: f64) -> usize {
    match (1e-20..1e20).contains(&number.abs()) || number == 0.0 {
        true => PRINTING_WORK,
        false => 8 * PRINTING_WORK,
    }
}

pub fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

pub fn trim(mut text: &[u8]) -> &[u8] {
    while let [first, rest @ ..] = text
        && is_space(*first)
    {
        text = rest;
    }
    while let [rest @ .., last] = text
        && is_space(*last)
    {
        text = rest;
    }
    text
}

/// Reads a decimal or hexadecimal number, with spaces around it.
pub fn parse(text: &[u8]) -> Option<f64> {
    let text = trim(text);
    let (is_negative, unsigned) = split_sign(text);
    let sign = if is_negative { -1.0 } else { 1.0 };
    match unsigned {
        [b'0', b'x' | b'X', digits @ ..] => Some(sign * parse_hexadecimal(digits)?),
        _ => str::from_utf8(text).ok()?.parse().ok(),
    }
}

/// Whether it is negative, and what follows its sign.
pub fn split_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        [sign @ (b'-' | b'+'), rest @ ..] => (*sign == b'-', rest),
        _ => (false, text),
    }
}

/// As C's `strtoul`, which stops at the largest number of 64 bits.
pub fn parse_digits(digits: &[u8], base: u32) -> Option<u64> {
    digits.first()?;
    digits.iter().try_fold(0, |number: u64, &digit| {
        let digit = char::from(digit).to_digit(base)?;
        Some((number.saturating_mul(base.into())).saturating_add(digit.into()))
    })
}

/// As C's `strtod`, which rounds only once.
fn parse_hexadecimal(text: &[u8]) -> Option<f64> {
    let mut parts = text.splitn(2, |it| it.eq_ignore_ascii_case(&b'p'));
    let mut halves = parts.next()?.splitn(2, |&it| it == b'.');
    let (whole, fraction) = (halves.next()?, halves.next().unwrap_or_default());
    whole.first().or(fraction.first())?;
    let (is_negative, power) = split_sign(parts.next().unwrap_or(b"0"));
    let power = parse_digits(power, 10)?.min(1 << 60) as i64;
    let mut power = if is_negative { -power } else { power } - 4 * fraction.len() as i64;
    let mut leading = 0u64;
    for &digit in whole.iter().chain(fraction) {
        let digit = u64::from(char::from(digit).to_digit(16)?);
        if leading >> 60 == 0 {
            leading = leading << 4 | digit;
        } else {
            // The lowest bit lies beyond a double's, and tells a tie from what is just above it.
            (leading, power) = (leading | u64::from(digit > 0), power + 4);
        }
    }
    // In two steps, since the power alone may lie beyond a double.
    let power = power.clamp(-2000, 2000) as i32;
    Some(leading as f64 * 2f64.powi(power / 2) * 2f64.powi(power - power / 2))
}

/// The number, if `tostring` prints it as plain digits.
pub fn as_small_integer(number: f64) -> Option<i64> {
    let whole = number as i64;
    ((whole as f64).to_bits() == number.to_bits() && number.abs() < 1e14).then_some(whole)
}

/// What C makes of a cast to a 64-bit integer on x86.
pub fn truncate(number: f64) -> i64 {
    if number.abs() < -(i64::MIN as f64) {
        number as i64
    } else {
        i64::MIN
    }
}

/// `inf` or `nan` with their signs, for a number that is not finite.
pub fn special(number: f64) -> Option<&'static str> {
    match (number.is_nan(), number.is_sign_negative()) {
        _ if number.is_finite() => None,
        (true, true) => Some("-nan"),
        (true, false) => Some("nan"),
        (false, true) => Some("-inf"),
        (false, false) => Some("inf"),
    }
}

/// C's `%.*e`, for a finite number.
pub fn scientific(number: f64, decimals: usize) -> String {
    let text = format!("{number:.decimals$e}");
    let (digits, exponent) = split_exponent(&text);
    format!("{digits}e{exponent:+03}")
}

/// C's `%.*g`. Its flag `#` keeps the zeros at the end.
pub fn general(number: f64, precision: usize, keeps_zeros: bool) -> String {
    if let Some(text) = special(number) {
        return text.to_owned();
    }
    let decimals = precision.max(1) - 1;
    let text = format!("{number:.decimals$e}");
    let (digits, exponent) = split_exponent(&text);
    let trim = |digits: &str| match digits.contains('.') && !keeps_zeros {
        true => digits
            .trim_end_matches('0')
            .trim_end_matches('.')
            .to_owned(),
        false => digits.to_owned(),
    };
    if (-4..=decimals as i32).contains(&exponent) {
        let decimals = (decimals as i32 - exponent) as usize;
        trim(&format!("{number:.decimals$}"))
    } else {
        format!("{}e{exponent:+03}", trim(digits))
    }
}

/// The fewest digits that give the number back, laid out as Valkey does for a command's argument.
pub fn shortest(number: f64) -> String {
    if let Some(text) = special(number) {
        return text.to_owned();
    }
    if number.fract() == 0.0 && number.abs() <= (i64::MAX / 2) as f64 {
        return (number as i64).to_string();
    }
    let text = format!("{number:e}");
    let (digits, exponent) = split_exponent(&text);
    let count = digits.bytes().filter(u8::is_ascii_digit).count() as i32;
    let is_plain = match exponent - (count - 1) {
        0.. => exponent < count + 7,
        last_place => last_place > -7 || exponent.abs() < 4,
    };
    match is_plain {
        true => number.to_string(),
        false => format!("{digits}e{exponent:+}"),
    }
}

fn split_exponent(text: &str) -> (&str, i32) {
    let (digits, exponent) = text.split_once('e').unwrap_or((text, "0"));
    (digits, exponent.parse().unwrap_or(0))
}
