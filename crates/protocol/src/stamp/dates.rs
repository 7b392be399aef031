//! What a key remembers of its writes.

use super::door_of;
use super::watermark::More;
use crate::Time;
use crate::time::earlier;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use std::time::Duration;

/// Against other doors, a write counts from this much after its date, and from its [lag](Date::lag_us) later still.
pub const CLOCK_ERROR: Duration = Duration::from_millis(1);

/// When a write was made. Its door's other writes go by that door's clock, and all others by its arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct Date {
    /// Its [date](super::Stamp::date) in microseconds of the cluster's clock, and below that a byte that stands for
    /// its door. Zero is for no write.
    pub word: u64,
    /// By how much more than [`CLOCK_ERROR`] its door's clock may have lagged. A master cannot tell that from a slow
    /// link. It needs feature level 10.
    pub lag_us: u32,
}

/// The latest dates of a key's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dates {
    /// Of any write.
    pub changed: Date,
    /// Of one that replaced or deleted all of the key.
    pub replaced: Date,
}

/// [`Dates`] in a message.
#[derive(Encode, Decode)]
pub(super) struct Words {
    #[n(0)]
    changed: u64,
    #[n(1)]
    replaced: u64,
    #[n(2)]
    lags_us: Option<[u32; 2]>,
    /// Only in a watermark.
    #[n(3)]
    pub more: Option<Box<More>>,
}

/// All nodes share one, since a node has another number at other masters. Doors that share one only lose the
/// allowance for their clocks.
#[inline]
fn byte_of(writer: u64) -> u8 {
    match door_of(writer) {
        ..0x8000_0000 => 0,
        door => 1 + (door % 255) as u8,
    }
}

impl Date {
    pub const NONE: Date = Date::of_word(0);
    /// They last for 570 years.
    pub const BITS: u32 = 62;
    /// That is 17 minutes.
    pub const LAG_BITS: u32 = 30;

    #[inline]
    pub const fn of_word(word: u64) -> Date {
        Date { word, lag_us: 0 }
    }

    #[inline]
    pub fn new(time: Time, writer: u64) -> Date {
        Date::between(time.0 / 1000, 0, byte_of(writer))
    }

    /// The same write, which its master knows only to have been sent by then.
    #[inline]
    pub fn sent_by(self, time: Time) -> Date {
        let reach_us = earlier(time, CLOCK_ERROR).0.div_ceil(1000);
        Date::between(self.us(), reach_us, self.door())
    }

    /// It takes less room, and counts as later against its own door too.
    pub fn without_lag(self) -> Date {
        match self.lag_us {
            0 => self,
            _ => Date::between(self.reach_us(), 0, self.door()),
        }
    }

    #[inline]
    pub fn time(self) -> Time {
        Time(self.us().saturating_mul(1000))
    }

    /// Whether its write may have come after this writer's client was last `seen`. One door's dates are exact,
    /// but a node's that has a lag may be another node's.
    pub fn may_follow(self, seen: Time, writer: u64) -> bool {
        match self.door() == byte_of(writer) && (self.door() != 0 || self.lag_us == 0) {
            _ if self == Date::NONE => false,
            true => seen < self.time(),
            false => seen < self.without_lag().time() + CLOCK_ERROR,
        }
    }

    /// The same if its master's clock may have lagged by that margin. A door's own dates do not rest on that clock, but
    /// a node's may be another node's.
    pub fn may_follow_within(self, margin: Duration, seen: Time, writer: u64) -> bool {
        (self.door() != byte_of(writer) || self.door() == 0)
            && self.may_follow(earlier(seen, margin), writer)
    }

    /// Whether its door was a node.
    pub fn is_direct(self) -> bool {
        self.door() == 0
    }

    /// One date for both writes. It names the door of the one that counts for longer.
    #[inline]
    pub fn and(self, other: Date) -> Date {
        if self.lag_us | other.lag_us == 0 {
            return Date::of_word(self.word.max(other.word));
        }
        let [first, last] = match (self.reach_us(), self.word) < (other.reach_us(), other.word) {
            true => [self, other],
            false => [other, self],
        };
        let first_us = match first.door() == last.door() {
            true => first.us(),
            false => first.reach_us(),
        };
        Date::between(first_us.max(last.us()), last.reach_us(), last.door())
    }

    #[inline]
    fn between(us: u64, reach_us: u64, door: u8) -> Date {
        let us = us.max(reach_us.saturating_sub((1 << Date::LAG_BITS) - 1));
        Date {
            word: us.clamp(1, (1 << (Date::BITS - 8)) - 1) << 8 | u64::from(door),
            lag_us: reach_us.saturating_sub(us) as u32,
        }
    }

    #[inline]
    fn us(self) -> u64 {
        self.word >> 8
    }

    #[inline]
    fn reach_us(self) -> u64 {
        self.us() + u64::from(self.lag_us)
    }

    #[inline]
    fn door(self) -> u8 {
        self.word as u8
    }
}

impl Dates {
    pub const NONE: Dates = Dates {
        changed: Date::NONE,
        replaced: Date::NONE,
    };

    /// Those of one write.
    #[inline]
    pub fn of(changed: Date, replaces: bool) -> Dates {
        let replaced = if replaces { changed } else { Date::NONE };
        Dates { changed, replaced }
    }

    /// Those of both sets of writes.
    #[inline]
    pub fn and(self, other: Dates) -> Dates {
        Dates {
            changed: self.changed.and(other.changed),
            replaced: self.replaced.and(other.replaced),
        }
    }

    #[inline]
    pub fn have_lag(self) -> bool {
        self.changed.lag_us | self.replaced.lag_us != 0
    }
}

impl Words {
    pub fn of(dates: Dates, more: Option<Box<More>>) -> Words {
        Words {
            changed: dates.changed.word,
            replaced: dates.replaced.word,
            lags_us: (dates.have_lag()).then_some([dates.changed.lag_us, dates.replaced.lag_us]),
            more,
        }
    }

    pub fn dates(&self) -> Dates {
        let date = |word, place: usize| Date {
            word,
            lag_us: (self.lags_us).map_or(0, |it| it[place] % (1 << Date::LAG_BITS)),
        };
        let (changed, replaced) = (date(self.changed, 0), date(self.replaced, 1));
        Dates { changed, replaced }
    }
}

impl<C> Encode<C> for Dates {
    fn encode<W: encode::Write>(
        &self,
        out: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        Words::of(*self, None).encode(out, context)
    }
}

impl<'b, C> Decode<'b, C> for Dates {
    fn decode(input: &mut Decoder<'b>, context: &mut C) -> Result<Dates, decode::Error> {
        Ok(Words::decode(input, context)?.dates())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOORS: [u64; 3] = [1 << 63, 1 << 63 | 1 << 32, 1 << 63 | 2 << 32];

    fn ms(it: u64) -> Time {
        Time(it * 1_000_000)
    }

    #[test]
    fn one_date_for_many_writes_hides_none_and_adds_none() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let all = Vec::from_iter((0..rng.usize(1..5)).map(|_| {
                let date = Date::new(ms(rng.u64(10..30)), DOORS[rng.usize(..3)]);
                date.sent_by(date.time() + CLOCK_ERROR * rng.u32(..9) * rng.u32(..2))
            }));
            let one = all.iter().fold(Date::NONE, |one, &it| one.and(it));
            assert!(all.iter().all(|&it| one.and(it) == one), "{all:?}");
            let last = all.iter().map(|it| it.without_lag().time()).max().unwrap();
            for (seen, writer) in (5..45).flat_map(|it| DOORS.map(|door| (ms(it), door))) {
                let is_met = |it: &Date| it.may_follow(seen + CLOCK_ERROR, writer);
                assert!(one.may_follow(seen, writer) || !all.iter().any(is_met));
                assert!(!one.may_follow(seen, writer) || seen <= last);
            }
        }
    }

    #[test]
    fn a_lag_survives_a_message() {
        let date = Date::new(ms(10), DOORS[0]);
        let (changed, replaced) = (date.sent_by(ms(20)), date.sent_by(ms(15)));
        for dates in [Dates::of(date, false), Dates { changed, replaced }] {
            let bytes = minicbor::to_vec(dates).unwrap();
            assert_eq!(minicbor::decode::<Dates>(&bytes).unwrap(), dates);
        }
    }
}
