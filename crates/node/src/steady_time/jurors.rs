//! Whether this node's own clock keeps step with its jurors'. They answer before any deadline is set, and many times in
//! each round of the panel.

use super::lag::Moment;
use scatterback_protocol::steady::{Bounds, STEP_MIN};
use scatterback_protocol::time::drift;
use scatterback_protocol::{Addr, Steady, Time};
use std::collections::BTreeMap;

/// How far each one's clock was ahead of this node's, and when, and the last question that it has answered.
#[derive(Default)]
pub struct Jurors(BTreeMap<Addr, (Bounds, Time, Moment)>);

/// How a juror's clock has fared against this node's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Kept,
    /// Since it was asked before.
    Gained(Moment),
    Lost,
}

impl Jurors {
    /// The least and the most that a juror's clock can show now, if the two have kept step.
    pub fn expected(&self, juror: Addr, now: Time) -> Option<(u64, u64)> {
        let &(known, at, _) = self.0.get(&juror)?;
        let bounds = known.widened(drift(now - at) + STEP_MIN);
        Some(
            [bounds.least, bounds.greatest]
                .map(|it| now.0.saturating_add_signed(it))
                .into(),
        )
    }

    /// Shows whether one of the two clocks has stood still or leapt. No delay of an answer can pass for that.
    pub fn step(
        &mut self,
        juror: Addr,
        (asked_at, offset): (Option<Time>, i64),
        reading: Time,
        now: Time,
    ) -> Step {
        let since = asked_at.unwrap_or(now);
        let mut new = Bounds::new(since, Steady(reading.0), now).widened(drift(now - since));
        if asked_at.is_none() {
            // The reading may be of any age, so it shows only a gain.
            new.greatest = i64::MAX;
        }
        let (known, at, asked) = (self.0.entry(juror)).or_insert((new, now, (Time(0), offset)));
        let before = *asked;
        *asked = before.max((asked_at.unwrap_or_default(), offset));
        let expected = known.widened(drift(now - std::mem::replace(at, now)));
        let keeps_step = expected.widened(STEP_MIN).shared_with(new).is_some();
        // A small gap stays on the books, so that it adds up if it grows.
        *known = (expected.shared_with(new)).unwrap_or(if keeps_step { expected } else { new });
        match new.least > expected.greatest {
            _ if keeps_step => Step::Kept,
            true => Step::Gained(before),
            false => Step::Lost,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each answer has the times of the question, the reading and the arrival, in milliseconds.
    fn steps(answers: impl IntoIterator<Item = [u64; 3]>) -> Vec<bool> {
        let (mut jurors, juror) = (Jurors::default(), Addr::from(([10, 0, 0, 1], 1)));
        let hear = |times: [u64; 3]| {
            let [asked_at, reading, now] = times.map(|ms| Time(ms * 1_000_000));
            jurors.step(juror, (Some(asked_at), 0), reading, now) == Step::Kept
        };
        answers.into_iter().map(hear).collect()
    }

    #[test]
    fn no_delay_passes_for_a_pause() {
        let answers = [
            [0, 500, 900],
            [900, 1400, 900],
            [950, 3450, 2950],
            [3000, 3500, 9000],
        ];
        assert_eq!(steps(answers), [true; 4]);
    }

    #[test]
    fn a_pause_or_a_leap_of_a_few_milliseconds_shows_once() {
        let answers = [[0, 500, 0], [50, 554, 50], [100, 604, 100], [150, 650, 150]];
        assert_eq!(steps(answers), [true, false, true, false]);
    }

    #[test]
    fn a_wrong_rate_shows_however_often_they_answer() {
        let at_rate = |part| steps((0..200).map(|ms| [ms * 4, ms * 4 + ms * 4 / part, ms * 4 + 1]));
        assert!(at_rate(12).contains(&false) && !at_rate(64).contains(&false));
    }
}
