//! A master's clock, as one link knows it. What it makes of the proxy's times is never later than that
//! clock would show had it kept running, since a stamp that is too early costs only a round trip.

use scatterback_client::routing::error_of;
use scatterback_client::{Command, Error};
use scatterback_protocol::Time;
use scatterback_protocol::late::{NodeClock, STAMP_VERSION};
use scatterback_protocol::time::drift;
use scatterback_resp::frames;
use std::cell::Cell;
use std::time::Duration;

/// While a link carries writes. In that time, the allowance for drift takes a fifth of a write's grace.
const BETWEEN_READINGS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct LinkClock {
    knowledge: Cell<Knowledge>,
    asked_at: Cell<Time>,
}

#[derive(Clone, Copy, Default)]
enum Knowledge {
    #[default]
    Nothing,
    /// The node takes no stamps.
    Unable,
    Reading(NodeClock),
}

impl LinkClock {
    pub fn is_unable(&self) -> bool {
        matches!(self.knowledge.get(), Knowledge::Unable)
    }

    pub(super) fn is_known(&self) -> bool {
        !matches!(self.knowledge.get(), Knowledge::Nothing)
    }

    pub(super) fn is_due(&self, now: Time) -> bool {
        self.reading().is_some() && now - self.asked_at.get() >= BETWEEN_READINGS
    }

    pub(super) fn ask(&self, now: Time) -> Command {
        self.asked_at.set(now);
        Command::keyless("CLIENT").arg("CLOCK").arg(STAMP_VERSION)
    }

    /// Takes the answer to that.
    pub(super) fn note_answer(&self, answer: &[u8], now: Time) -> Result<(), Error> {
        match (frames::integer(answer), frames::error(answer)) {
            (Some(reading), _) => self.learn(Time(reading as u64), now),
            (_, Some(text)) if !text.starts_with("ERR") => return Err(error_of(text.into())),
            _ => self.knowledge.set(Knowledge::Unable),
        }
        Ok(())
    }

    /// A write that is refused as late brings a reading too.
    pub fn note_failure(&self, failure: &Error, now: Time) {
        if let Error::NoEffect(why) = failure
            && let Some(reading) = NodeClock::reading_in(why)
        {
            self.learn(reading, now);
        }
    }

    /// From the proxy's clock to the master's. None unless the node takes stamps.
    pub(super) fn translate(&self, own: Time) -> Option<Time> {
        let clock = self.reading()?;
        let distance = Duration::from_nanos(own.0.abs_diff(clock.learnt_at().0));
        Some(match clock.translate(own) {
            Time::NEVER => Time::NEVER,
            Time(theirs) => Time(theirs.saturating_sub(drift(distance).as_nanos() as u64)),
        })
    }

    /// A reading that has waited behind other replies does not replace a better one. Nor does one of a
    /// clock that has stood still, since the next stamp is to show that to the node.
    fn learn(&self, reading: Time, now: Time) {
        if self.translate(now) <= Some(reading) {
            let mut clock = NodeClock::default();
            clock.learn(reading, now);
            self.knowledge.set(Knowledge::Reading(clock));
        }
    }

    fn reading(&self) -> Option<NodeClock> {
        match self.knowledge.get() {
            Knowledge::Reading(clock) => Some(clock),
            Knowledge::Nothing | Knowledge::Unable => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    fn translation_after(reading_ms: u64) -> u64 {
        let clock = LinkClock::default();
        clock.learn(Time(5000 * MS), Time(0));
        clock.learn(Time(reading_ms * MS), Time(128 * MS));
        clock.translate(Time(128 * MS)).unwrap().0 / MS
    }

    #[test]
    fn a_reading_never_sets_the_clock_back() {
        assert_eq!(
            [5128, 5070, 5010].map(translation_after),
            [5128, 5126, 5126]
        );
    }
}
