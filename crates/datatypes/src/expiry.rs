//! Setting and reading when keys expire.

use crate::arguments::{Args, Keyword, excerpt, integer};
use crate::call::Call;
use crate::outcome::{Outcome, Stop, error, error_from};
use scatterback_keyspace::string::using_only;

/// The ways to give a time: from now, or from 1970.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unit {
    Seconds,
    Milliseconds,
    UnixSeconds,
    UnixMilliseconds,
}

/// The options `NX`, `XX`, `GT` and `LT`.
pub struct Conditions {
    if_none: bool,
    if_some: bool,
    if_later: bool,
    if_sooner: bool,
}

pub fn persist(call: &mut Call) -> Outcome {
    let expiring = call
        .keys
        .get(call.args[1])?
        .filter(|value| value.expires_at_ms.is_some());
    if let Some(value) = expiring {
        call.keys.put_copy(call.args[1], value, None);
    }
    call.reply.flag(expiring.is_some());
    Ok(())
}

impl Unit {
    pub fn named(option: &str) -> Option<Unit> {
        match option {
            "ex" => Some(Unit::Seconds),
            "px" => Some(Unit::Milliseconds),
            "exat" => Some(Unit::UnixSeconds),
            "pxat" => Some(Unit::UnixMilliseconds),
            _ => None,
        }
    }

    pub fn positive_deadline(self, call: &Call, amount: i64) -> Outcome<u64> {
        if amount > 0 {
            self.deadline(call, amount)
        } else {
            Err(invalid_time(call))
        }
    }

    pub fn unsigned_deadline(self, call: &Call, amount: i64) -> Outcome<u64> {
        match amount {
            0 => self.deadline(call, 0),
            _ => self.positive_deadline(call, amount),
        }
    }

    /// A deadline that has not passed, in this unit.
    pub fn show(self, call: &Call, at_ms: u64) -> u64 {
        let (keys, step_ms) = (&call.keys, self.step_ms());
        let ms = (keys.calendar.date_of(at_ms)).saturating_sub(self.origin_ms(call));
        (ms + step_ms / 2) / step_ms
    }

    /// As it is stored. Its date must fit 63 bits.
    fn deadline(self, call: &Call, amount: i64) -> Outcome<u64> {
        let date_ms = amount
            .checked_mul(self.step_ms() as i64)
            .and_then(|ms| ms.checked_add_unsigned(self.origin_ms(call)));
        let date_ms = date_ms.ok_or_else(|| invalid_time(call))?.max(0) as u64;
        Ok(match self {
            // No lifetime at all has ended by any bound of the time.
            Unit::Seconds | Unit::Milliseconds if amount <= 0 => 0,
            Unit::Seconds | Unit::Milliseconds => call.keys.calendar.lifetime_until(date_ms),
            Unit::UnixSeconds | Unit::UnixMilliseconds => call.keys.deadline_at(date_ms),
        })
    }

    /// The date from which it counts.
    fn origin_ms(self, call: &Call) -> u64 {
        match self {
            Unit::Seconds | Unit::Milliseconds => call.keys.origin_ms(),
            Unit::UnixSeconds | Unit::UnixMilliseconds => 0,
        }
    }

    fn step_ms(self) -> u64 {
        match self {
            Unit::Seconds | Unit::UnixSeconds => 1000,
            Unit::Milliseconds | Unit::UnixMilliseconds => 1,
        }
    }
}

impl Conditions {
    pub fn parse(options: Args) -> Outcome<Conditions> {
        let [mut if_none, mut if_some, mut if_later, mut if_sooner] = [false; 4];
        for option in options {
            match Keyword::new(option).as_str() {
                "nx" => if_none = true,
                "xx" => if_some = true,
                "gt" => if_later = true,
                "lt" => if_sooner = true,
                _ => {
                    return Err(error_from(format!(
                        "ERR Unsupported option {}",
                        excerpt(option)
                    )));
                }
            }
        }
        if if_none && (if_some || if_later || if_sooner) {
            return Err(error(
                "ERR NX and XX, GT or LT options at the same time are not compatible",
            ));
        }
        if if_later && if_sooner {
            return Err(error(
                "ERR GT and LT options at the same time are not compatible",
            ));
        }
        Ok(Conditions {
            if_none,
            if_some,
            if_later,
            if_sooner,
        })
    }

    pub fn allow(&self, call: &Call, old: Option<u64>, new: u64) -> bool {
        let (old, new) = (
            old.map(|it| call.keys.calendar.date_of(it)),
            call.keys.calendar.date_of(new),
        );
        match old {
            None => !self.if_some && !self.if_later,
            Some(old) => {
                !self.if_none && (!self.if_later || new > old) && (!self.if_sooner || new < old)
            }
        }
    }
}

pub fn set_expiry(call: &mut Call, unit: Unit) -> Outcome {
    let conditions = Conditions::parse(&call.args[3..])?;
    let new = unit.deadline(call, integer(call.args[2])?)?;
    let value = call
        .keys
        .get(call.args[1])?
        .filter(|value| conditions.allow(call, value.expires_at_ms, new));
    if let Some(value) = value {
        call.keys.put_copy(call.args[1], value, Some(new));
    }
    call.reply.flag(value.is_some());
    Ok(())
}

pub fn get_expiry(call: &mut Call, unit: Unit) -> Outcome {
    match using_only(&mut call.keys, 0..0, |keys| keys.get(call.args[1]))?
        .map(|value| value.expires_at_ms)
    {
        None => call.reply.integer(-2),
        Some(None) => call.reply.integer(-1),
        Some(Some(at_ms)) => call.reply.integer(unit.show(call, at_ms)),
    }
    Ok(())
}

fn invalid_time(call: &Call) -> Stop {
    error_from(format!(
        "ERR invalid expire time in '{}' command",
        Keyword::new(call.args[0]).as_str()
    ))
}
