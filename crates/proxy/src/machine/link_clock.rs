//! A master's own clock, by which writes are stamped below feature level 9.
//!
//! What it makes of the proxy's times is never later than that
//! clock would show had it kept running, since a stamp that is too early costs only a round trip.
//!
//! The proxy's own clock may have stood still, so a time is translated only by a reading from before it. A
//! later reading would move it forward by the length of the pause (rule: no-late-writes).

use super::request::encode_one;
use super::{Kind, Link};
use scatterback_client::routing::error_of;
use scatterback_client::{Command, Error};
use scatterback_protocol::Time;
use scatterback_protocol::stamp::STAMP_VERSION;
use scatterback_protocol::time::drift;
use scatterback_resp::frames;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

/// In that time, the allowance for drift takes a fifth of a write's grace.
const BETWEEN_READINGS: Duration = Duration::from_millis(250);
/// Beyond so many, every other one of the older half is dropped.
const READINGS_MAX: usize = 256;

/// One link's handle. Its clones are for other links to the same node, and share what it knows.
#[derive(Clone, Default)]
pub struct LinkClock(Rc<Knowledge>);

#[derive(Default)]
struct Knowledge {
    /// The oldest first.
    readings: RefCell<Vec<Reading>>,
    asked_at: Cell<Option<Time>>,
}

/// The master's clock had reached `theirs` when the proxy's showed `own`.
#[derive(Clone, Copy)]
struct Reading {
    theirs: Time,
    own: Time,
}

/// Asks the node for its clock. A failure says nothing of any write, so it is never `Unknown`.
pub fn read_clock(
    link: &impl Link,
    now: impl Fn() -> Time + 'static,
    then: impl FnOnce(Result<(), Error>) + 'static,
) {
    let clock = link.clock().clone();
    link.send(clock.ask(now()), encode_one, move |_, outcome| {
        let learnt = outcome.and_then(|answer| clock.note_answer(answer, now()));
        then(learnt.map_err(|error| Kind::Question.weigh(error)))
    });
}

impl LinkClock {
    pub fn is_known(&self) -> bool {
        !self.0.readings.borrow().is_empty()
    }

    pub fn is_due(&self, now: Time) -> bool {
        (self.asked_at()).is_none_or(|at| now - at >= BETWEEN_READINGS)
    }

    pub fn asked_at(&self) -> Option<Time> {
        self.0.asked_at.get()
    }

    fn ask(&self, now: Time) -> Command {
        self.0.asked_at.set(Some(now));
        Command::keyless("CLIENT").arg("CLOCK").arg(STAMP_VERSION)
    }

    /// Takes the answer to that.
    fn note_answer(&self, answer: &[u8], now: Time) -> Result<(), Error> {
        match (frames::integer(answer), frames::error(answer)) {
            (Some(reading), _) => self.learn(Time(reading as u64), now),
            (_, Some(text)) if !text.starts_with("ERR") => return Err(error_of(text.into())),
            (_, text) => return Err(Error::NoEffect(text.unwrap_or_default().into())),
        }
        Ok(())
    }

    /// A time that the master's clock had reached when `later` had passed since the proxy's showed `own`.
    pub fn translate(&self, own: Time, later: Duration) -> Time {
        let readings = self.0.readings.borrow();
        match readings.iter().rfind(|it| it.own <= own) {
            _ if own == Time::NEVER => own,
            Some(it) => it.at(own + later),
            None => Time(0),
        }
    }

    /// A closer translation, for where one that is too early would cost a write. It takes the quickest of a few
    /// readings. If none is old enough, it goes by the first.
    pub(super) fn estimate(&self, own: Time) -> Time {
        let readings = self.0.readings.borrow();
        if own == Time::NEVER {
            return own;
        }
        let older = readings.iter().rev().filter(|it| it.own <= own).take(4);
        let best = older.map(|it| it.at(own)).max();
        (best.or(readings.first().map(|it| it.at(own)))).unwrap_or_default()
    }

    /// A reading that has waited behind other replies does not replace a better one. Nor does one of a
    /// clock that has stood still, since the next stamp is to show that to the node.
    pub(super) fn learn(&self, theirs: Time, own: Time) {
        if self.translate(own, Duration::ZERO) > theirs {
            return;
        }
        let mut readings = self.0.readings.borrow_mut();
        if matches!(readings[..], [.., before, last] if last.own - before.own < BETWEEN_READINGS / 2)
        {
            readings.pop();
        }
        if readings.len() == READINGS_MAX {
            let mut places = 0..;
            readings.retain(|_| {
                places
                    .next()
                    .is_some_and(|it| it % 2 == 0 || it >= READINGS_MAX / 2)
            });
        }
        readings.push(Reading { theirs, own });
    }
}

impl Reading {
    /// The least that the master's clock can show, with drift.
    fn at(&self, own: Time) -> Time {
        let passed = own - self.own;
        (self.theirs + (passed - drift(passed))).back_by_up_to(self.own - own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    fn translation(clock: &LinkClock, own_ms: u64) -> u64 {
        clock.translate(Time(own_ms * MS), Duration::ZERO).0 / MS
    }

    fn translation_after(reading_ms: u64) -> u64 {
        let clock = LinkClock::default();
        clock.learn(Time(5000 * MS), Time(0));
        clock.learn(Time(reading_ms * MS), Time(128 * MS));
        translation(&clock, 128)
    }

    #[test]
    fn a_reading_never_sets_the_clock_back() {
        assert_eq!(
            [5128, 5070, 5010].map(translation_after),
            [5128, 5126, 5126]
        );
    }

    /// A close that is dated too late would let its write replace a newer one.
    #[test]
    fn no_estimate_is_ahead_of_a_slow_master_after_a_pause_of_the_proxy() {
        let clock = LinkClock::default();
        clock.learn(Time(5000 * MS), Time(0));
        assert_eq!(clock.estimate(Time(6400 * MS)), Time(11_300 * MS));
    }

    /// The clocks agree, and the last reading is as old as it gets without a fault. A master drops a write that
    /// is held up if its key was written after the estimate of its client's close.
    #[test]
    fn below_feature_level_9_a_close_is_dated_up_to_4_ms_early() {
        let clock = LinkClock::default();
        clock.learn(Time(0), Time(0));
        let close = Time(0) + BETWEEN_READINGS;
        let yields_to = |earlier_ms: u64| clock.estimate(close).0 < close.0 - earlier_ms * MS;
        assert!(!yields_to(4) && yields_to(3));
    }

    /// The proxy's clock stands still for 10 s when it shows 200 ms. Another link then reads on for an hour.
    #[test]
    fn a_hidden_pause_of_the_proxy_moves_no_earlier_time() {
        let clock = LinkClock::default();
        clock.learn(Time(5100 * MS), Time(100 * MS));
        let other_link = clock.clone();
        for own_ms in (200..3_600_000).step_by(250) {
            other_link.learn(Time((15_000 + own_ms) * MS), Time(own_ms * MS));
            assert_eq!([99, 164].map(|it| translation(&clock, it)), [0, 5163]);
            assert_eq!(clock.estimate(Time(164 * MS)), Time(5163 * MS));
            assert_eq!(translation(&clock, own_ms), 15_000 + own_ms);
        }
        assert!(clock.0.readings.borrow().len() <= READINGS_MAX);
    }
}
