//! The arithmetic of `INCRBYFLOAT`. Redis adds in x86's 80-bit floats and prints 17 decimals, which
//! makes 0.1 + 0.2 come out as 0.3. Applications rely on that, so it is reproduced on every
//! processor.

use crate::outcome::{Outcome, error};
use crate::view::View;
use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round, Status};
use std::borrow::Cow;

/// What each digit costs, in bytes copied, whether it is written out or implied by an exponent.
const DIGIT_WORK: usize = 512;
const TEXT_BYTES_MAX: usize = 5 << 10;
/// Close to a tie between two floats, the parser's time grows with the square of the digits that it
/// is given. This many tell any tie between 1e-58 and 1e200 from its neighbours.
const SIGNIFICANT_DIGITS_MAX: usize = 200;
const DECIMALS: usize = 17;

#[derive(Clone, Copy)]
pub struct Decimal(X87DoubleExtended);

impl Decimal {
    /// None if it is not a number. Huge and tiny ones take long, so the work is charged to the
    /// view.
    pub fn read(keys: &mut View, text: &[u8]) -> Outcome<Option<Decimal>> {
        let Some(Ok(text)) = (text.len() < TEXT_BYTES_MAX).then(|| str::from_utf8(text)) else {
            return Ok(None);
        };
        let exponent = text
            .split_once(['e', 'E'])
            .and_then(|(_, exponent)| exponent.parse::<i16>().ok());
        keys.charge((text.len() + usize::from(exponent.unwrap_or(0).unsigned_abs())) * DIGIT_WORK)?;
        Ok(Decimal::parse(text))
    }

    fn parse(text: &str) -> Option<Decimal> {
        // The standard library judges the syntax.
        let rough: f64 = text.parse().ok().filter(|rough: &f64| !rough.is_nan())?;
        if rough.is_infinite() && !text.contains(|letter: char| letter.is_ascii_digit()) {
            return Some(Decimal(X87DoubleExtended::INFINITY));
        }
        let parsed =
            X87DoubleExtended::from_str_r(&shorten(text), Round::NearestTiesToEven).ok()?;
        let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (parsed.value.is_finite() && !vanished).then_some(Decimal(parsed.value))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    pub fn add_and_print(self, other: Decimal) -> Outcome<String> {
        let sum = (self.0 + other.0).value;
        if !sum.is_finite() {
            return Err(error("ERR increment would produce NaN or Infinity"));
        }
        let bits = sum.to_bits();
        let (mantissa, exponent) = (bits as u64, (bits >> 64 & 0x7fff) as i32 - 16_383 - 63);
        let digits = match u32::try_from(exponent) {
            Ok(exponent) => print_whole(mantissa, exponent),
            Err(_) => print_fraction(mantissa, exponent.unsigned_abs()),
        };
        Ok(if sum.is_negative() && digits != "0" {
            format!("-{digits}")
        } else {
            digits
        })
    }
}

/// Replaces the digits beyond the significant ones by zeros, but for a 1 that shows whether any was
/// more than that. So the number stays on its side of every tie that has fewer digits.
fn shorten(text: &str) -> Cow<'_, str> {
    if text.len() <= SIGNIFICANT_DIGITS_MAX {
        return text.into();
    }
    let mut bytes = text.as_bytes().to_vec();
    let mantissa = &mut bytes[..text.find(['e', 'E']).unwrap_or(text.len())];
    let digits = mantissa.iter_mut().filter(|byte| byte.is_ascii_digit());
    let mut rest = digits
        .skip_while(|digit| **digit == b'0')
        .skip(SIGNIFICANT_DIGITS_MAX);
    if let Some(first) = rest.next() {
        let others = rest.map(|digit| std::mem::replace(digit, b'0'));
        *first = others.fold(*first, u8::max).min(b'1');
    }
    String::from_utf8_lossy(&bytes).into_owned().into()
}

/// `mantissa` times two to the `exponent`.
fn print_whole(mantissa: u64, mut exponent: u32) -> String {
    const BASE: u128 = 10u128.pow(18);
    let mut limbs = vec![u128::from(mantissa) % BASE, u128::from(mantissa) / BASE];
    while exponent > 0 {
        let shift = exponent.min(59);
        let mut carry = 0;
        for limb in &mut limbs {
            let product = (*limb << shift) + carry;
            (*limb, carry) = (product % BASE, product / BASE);
        }
        limbs.extend((carry > 0).then_some(carry));
        exponent -= shift;
    }
    let digits: String = limbs
        .iter()
        .rev()
        .map(|limb| format!("{limb:018}"))
        .collect();
    digits.trim_start_matches('0').to_owned()
}

/// `mantissa` divided by two to the `shift`, rounded to even and without trailing zeros.
fn print_fraction(mantissa: u64, shift: u32) -> String {
    const SCALE: u128 = 10u128.pow(DECIMALS as u32);
    let (exact, shift) = (u128::from(mantissa) * SCALE, shift.min(127));
    let (below, rest, half) = (exact >> shift, exact & ((1 << shift) - 1), 1 << (shift - 1));
    let scaled = below + u128::from(rest > half || rest == half && below % 2 == 1);
    let digits = format!("{}.{:0DECIMALS$}", scaled / SCALE, scaled % SCALE);
    digits
        .trim_end_matches('0')
        .trim_end_matches('.')
        .to_owned()
}
