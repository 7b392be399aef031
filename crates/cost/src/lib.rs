//! What commands, scripts and `RESTORE` share about the cost of a request.
//!
//! A request is stopped when it has been charged too much *work*, whose unit is the copying of one
//! byte, or about half a nanosecond. That repeats exactly, but is only as good as the prices. So
//! behind it stands a [`Deadline`] in processor time.

#![warn(missing_docs)]

use std::time::Duration;

/// The standard library rounds a number with up to this many digits in constant time.
const QUICK_DIGITS_MAX: usize = 19;
/// With more it may turn to decimal arithmetic, which keeps at most this many digits,
const SLOW_DIGITS_MAX: usize = 768;
/// and passes over them once for every so many powers of two.
const BITS_PER_PASS: usize = 60;

/// Tells how much processor time the calling thread has used. It is read for every request, so it
/// must be cheap, and it may lag by a few milliseconds.
pub type ProcessorClock = fn() -> Duration;

/// The processor time at which a request is to be stopped. The default is never, and reads no
/// clock, as a simulation needs.
#[derive(Clone, Copy, Debug, Default)]
pub enum Deadline {
    /// It never passes.
    #[default]
    Never,
    /// When this clock shows this time.
    At(ProcessorClock, Duration),
    /// When this says so. A job's thread also takes its turns there.
    Asking(fn() -> bool),
}

impl Deadline {
    /// Reads the clock, or asks.
    pub fn has_passed(self) -> bool {
        match self {
            Deadline::Never => false,
            Deadline::At(clock, at) => clock() >= at,
            Deadline::Asking(must_stop) => must_stop(),
        }
    }
}

/// The most that it can have cost to round this text to this double, beyond reading its bytes. That
/// is nothing for what programs usually print, and tens of microseconds at worst.
#[inline]
pub fn rounding_work(text: &[u8], number: f64) -> usize {
    if text.len() <= QUICK_DIGITS_MAX {
        return 0;
    }
    let mantissa = text.iter().take_while(|it| !matches!(it, b'e' | b'E'));
    let digits = mantissa.filter(|it| it.is_ascii_digit());
    let mut significant = digits.skip_while(|&&it| it == b'0');
    if significant.nth(QUICK_DIGITS_MAX).is_none() {
        return 0;
    }
    let bits = ((number.to_bits() >> 52 & 0x7ff) as usize).abs_diff(1023);
    let digits = (text.len() + BITS_PER_PASS + bits).min(SLOW_DIGITS_MAX);
    4 * digits * (2 + bits / BITS_PER_PASS)
}
