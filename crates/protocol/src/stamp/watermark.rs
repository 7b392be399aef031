//! What a log knows of its keys' writes beyond the dates in their entries.

use super::dates::Words;
use super::{CLOCK_ERROR, Date, Dates, Margin};
use crate::Time;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use std::time::Duration;

/// A margin that has ended so long before another is not stretched to that one's end. No door holds a write for so long.
const MARGIN_KEPT: Duration = Duration::from_secs(60);

/// It only rises. Digests, moves and images carry it. All but `absent` needs feature level 11.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Watermark {
    /// A key that has no dates of its own was not written after these.
    pub absent: Dates,
    /// The last write that found nothing to change, and has no trace any more. It may have named any key.
    pub idle_change: Date,
    /// The same for a deletion. Its key was absent, so it is none of those that have not changed since.
    pub idle_deletion: Date,
    pub lag: Lag,
    /// For the dates that earlier owners have made.
    pub margin: Margin,
}

/// Masters have hidden pauses, and dated some writes too early before they knew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lag {
    /// A write with a date from then on may have come as late as `until`.
    pub from: Time,
    pub until: Time,
    /// Any other may have come as late as this.
    pub earlier_until: Time,
}

/// The fields of [`Watermark`] that follow those of [`Dates`] in a message.
#[derive(Encode, Decode)]
pub(super) struct More {
    #[n(0)]
    idle: Dates,
    #[n(1)]
    lag: [u64; 3],
    #[n(2)]
    margin: Option<Margin>,
}

impl Lag {
    fn and(self, other: Lag) -> Lag {
        let [first, last] = match self.until <= other.until {
            true => [self, other],
            false => [other, self],
        };
        let earlier_until = first.earlier_until.max(last.earlier_until);
        let (from, earlier_until) = match first.until <= last.from {
            true => (last.from, earlier_until.max(first.until)),
            false => (first.from.min(last.from), earlier_until),
        };
        Lag {
            from,
            until: last.until,
            earlier_until,
        }
    }
}

impl Watermark {
    pub fn of_absent(absent: Dates) -> Watermark {
        Watermark {
            absent,
            ..Watermark::default()
        }
    }

    /// What stands for a trace with these dates.
    pub fn of_trace(dates: Dates) -> Watermark {
        Watermark {
            idle_change: match dates.replaced {
                Date::NONE => dates.changed,
                _ => Date::NONE,
            },
            idle_deletion: dates.replaced,
            ..Watermark::of_absent(dates)
        }
    }

    /// One that stands for all that both do.
    pub fn and(self, other: Watermark) -> Watermark {
        let mut margins = [self.margin, other.margin];
        margins.sort_unstable_by_key(|it| it.until);
        let ([first, mut margin], mut lag) = (margins, self.lag.and(other.lag));
        match first.until + MARGIN_KEPT < margin.until {
            true => lag.earlier_until = lag.earlier_until.max(first.until + first.by),
            false => margin.by = margin.by.max(first.by),
        }
        Watermark {
            absent: self.absent.and(other.absent),
            idle_change: self.idle_change.and(other.idle_change),
            idle_deletion: self.idle_deletion.and(other.idle_deletion),
            lag,
            margin,
        }
    }

    /// [`Date::may_follow`], allowing for the lag.
    pub fn may_follow(&self, date: Date, seen: Time, writer: u64) -> bool {
        let until = match self.lag.from <= date.without_lag().time() + CLOCK_ERROR {
            _ if date == Date::NONE => Time(0),
            true => self.lag.until.max(self.lag.earlier_until),
            false => self.lag.earlier_until,
        };
        date.may_follow(seen, writer) || seen < until
    }

    /// For messages, which leave out what is absent.
    pub fn if_any(self) -> Option<Watermark> {
        (self != Watermark::default()).then_some(self)
    }
}

impl<C> Encode<C> for Watermark {
    fn encode<W: encode::Write>(
        &self,
        out: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let (changed, replaced, lag) = (self.idle_change, self.idle_deletion, self.lag);
        let more = (*self != Watermark::of_absent(self.absent)).then(|| {
            Box::new(More {
                idle: Dates { changed, replaced },
                lag: [lag.from.0, lag.until.0, lag.earlier_until.0],
                margin: Some(self.margin).filter(|&it| it != Margin::default()),
            })
        });
        Words::of(self.absent, more).encode(out, context)
    }
}

impl<'b, C> Decode<'b, C> for Watermark {
    fn decode(input: &mut Decoder<'b>, context: &mut C) -> Result<Watermark, decode::Error> {
        let words = Words::decode(input, context)?;
        let absent = words.dates();
        Ok(words.more.map_or(Watermark::of_absent(absent), |more| {
            let [from, until, earlier_until] = more.lag.map(Time);
            Watermark {
                absent,
                idle_change: more.idle.changed,
                idle_deletion: more.idle.replaced,
                lag: Lag {
                    from,
                    until,
                    earlier_until,
                },
                margin: more.margin.unwrap_or_default(),
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(it: u64) -> Time {
        Time(it * 1_000_000)
    }

    fn lagging(from: u64, until: u64) -> Watermark {
        let (from, until, earlier_until) = (ms(from), ms(until), Time(0));
        Watermark {
            lag: Lag {
                from,
                until,
                earlier_until,
            },
            ..Watermark::default()
        }
    }

    #[test]
    fn one_lag_for_many_hides_none_and_reaches_no_further() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let all = [(); 4]
                .map(|()| rng.u64(1..30))
                .map(|it| (it, it + rng.u64(1..6)));
            let last = all.iter().map(|it| ms(it.1)).max().unwrap();
            let all = all.map(|it| lagging(it.0, it.1));
            let one = all
                .iter()
                .fold(Watermark::default(), |one, &it| one.and(it));
            for (date, seen) in (1..40).flat_map(|date| (date..40).map(move |it| (date, it))) {
                let is_met = |it: &Watermark| it.may_follow(Date::new(ms(date), 0), ms(seen), 0);
                assert!(is_met(&one) || !all.iter().any(is_met));
                assert!(!is_met(&one) || ms(seen) < last);
            }
        }
    }

    #[test]
    fn a_margin_covers_all_that_it_stands_for_and_ends_in_a_minute() {
        let of = |by, until| Watermark {
            margin: Margin::between(ms(until - by), ms(until)),
            ..Watermark::default()
        };
        let both = of(20, 1000).and(of(2, 5000));
        assert_eq!(both, of(20, 5000));
        let bytes = minicbor::to_vec(both).unwrap();
        assert_eq!(minicbor::decode::<Watermark>(&bytes).unwrap(), both);
        let later = both.and(of(1, 70_000));
        assert_eq!(later.margin, of(1, 70_000).margin);
        assert!(later.may_follow(Date::new(ms(4990), 0), ms(5009), 0));
    }

    #[test]
    fn it_survives_a_message_and_is_read_as_its_dates_by_earlier_builds() {
        let [early, late] = [5, 9].map(|it| Date::new(ms(it), 1 << 63).sent_by(ms(20)));
        let plain = Watermark::of_absent(Dates::of(early, true));
        let traces = [(early, true), (late, false)].map(|it| Dates::of(it.0, it.1));
        let full =
            (traces.map(Watermark::of_trace).into_iter()).fold(lagging(1, 2), Watermark::and);
        for watermark in [plain, full.and(lagging(3, 4))] {
            let bytes = minicbor::to_vec(watermark).unwrap();
            assert_eq!(minicbor::decode::<Watermark>(&bytes).unwrap(), watermark);
            assert_eq!(minicbor::decode::<Dates>(&bytes).unwrap(), watermark.absent);
        }
        let dates = minicbor::to_vec(plain.absent).unwrap();
        assert_eq!(minicbor::to_vec(plain).unwrap(), dates);
    }
}
