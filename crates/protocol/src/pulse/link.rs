//! What a process knows of one partner.
//!
//! Its times are sums of this process's own intervals, so they stand still while it does.

use super::pace::MISSES;
use super::{Beat, Loss, first_report};
use crate::{Addr, LogId, Timing};
use std::time::Duration;

/// Each pulse that arrives has one part in so many in the estimate of the loss.
const LOSS_WINDOW: u32 = 64;
/// A pulse whose number is further back than this comes from a partner that has restarted.
const LATE_PULSES_MAX: u32 = 1024;
/// For each so much loss, one more pulse may be missing.
const LOSS_PER_MISS: Loss = Loss::percent(2);

#[derive(Default)]
pub struct Link {
    pub log: Option<LogId>,
    /// This side has chosen the other.
    pub is_chosen: bool,
    last: Option<Beat>,
    /// The first pulse of the last gap, which may only be late.
    missing: Option<u32>,
    since_last: Duration,
    /// Since the last echo. None before the first, and once that is long ago.
    silence: Option<Duration>,
    /// What the silence was when it was last reported.
    reported: Duration,
    /// For how long neither side has chosen the other.
    unneeded: Duration,
    pub inward_loss: Loss,
}

impl Link {
    pub fn new(log: Option<LogId>) -> Link {
        Link {
            log,
            ..Link::default()
        }
    }

    pub fn hear(&mut self, mut beat: Beat) {
        if let Some(last) = self.last {
            beat.number = self.count_loss(last.number, beat.number);
        }
        (self.last, self.since_last) = (Some(beat), Duration::ZERO);
        if beat.is_echo {
            (self.silence, self.reported) = (Some(Duration::ZERO), Duration::ZERO);
        }
    }

    /// Returns the newer of the two numbers.
    fn count_loss(&mut self, newest: u32, number: u32) -> u32 {
        let (loss, all) = (&mut self.inward_loss.0, Loss::percent(100).0);
        if newest.wrapping_sub(number) < LATE_PULSES_MAX {
            if self.missing.take_if(|it| *it == number).is_some() {
                *loss = loss.saturating_sub(all / LOSS_WINDOW);
            }
            return newest;
        }
        // A gap counts once however long it is, so an outage does not pass for loss.
        let missing = Some(newest.wrapping_add(1)).filter(|&next| next != number);
        *loss = (*loss * (LOSS_WINDOW - 1) + missing.map_or(0, |_| all)) / LOSS_WINDOW;
        self.missing = missing.or(self.missing);
        number
    }

    /// The silence begins anew.
    pub fn excuse(&mut self) {
        (self.silence, self.reported) = (self.silence.and(Some(Duration::ZERO)), Duration::ZERO);
    }

    /// Returns whether the link is still of use. One that is not lingers, until the partner is sure
    /// to know that, and will not miss it.
    pub fn age(&mut self, interval: Duration, timing: Timing) -> bool {
        self.since_last += interval;
        self.last.take_if(|_| self.since_last > timing.heartbeat());
        self.silence =
            (self.silence.map(|it| it + interval)).filter(|&it| it <= timing.heartbeat());
        self.unneeded = match self.is_needed() {
            true => Duration::ZERO,
            false => self.unneeded + interval,
        };
        self.unneeded <= timing.failure_timeout
    }

    /// The silence after which the partner's pulse has stopped.
    pub fn limit(&self, own_interval: Duration, timing: Timing) -> Duration {
        let interval = own_interval.max(self.last.map_or(Duration::ZERO, |it| it.interval));
        let misses = MISSES + self.loss().unwrap_or_default().0 / LOSS_PER_MISS.0;
        interval.saturating_mul(misses).min(timing.failure_timeout)
    }

    pub fn is_heard(&self, limit: Duration) -> bool {
        self.last.is_some() && self.since_last < first_report(limit)
    }

    pub fn works_both_ways(&self, limit: Duration) -> bool {
        self.silence.is_some_and(|it| it < first_report(limit))
    }

    pub fn heard_leader(&self) -> Option<Addr> {
        self.last?.heard_leader
    }

    pub fn has_stopped(&self, limit: Duration) -> bool {
        self.silence.is_some_and(|it| it >= limit)
    }

    /// Returns the silence, if it is time to report it.
    pub fn report(&mut self, limit: Duration) -> Option<Duration> {
        let due = match self.reported {
            Duration::ZERO => first_report(limit),
            reported if reported < limit => limit,
            reported => reported + (limit - first_report(limit)),
        };
        self.reported = self.silence.filter(|&it| it >= due && self.is_needed())?;
        Some(self.reported)
    }

    /// In the worse direction. None while nothing is heard.
    pub fn loss(&self) -> Option<Loss> {
        Some(self.last?.link_loss.max(self.inward_loss))
    }

    pub fn partners_own_loss(&self) -> Loss {
        self.last.map_or(Loss(0), |it| it.own_loss)
    }

    fn is_needed(&self) -> bool {
        self.is_chosen || self.last.is_some_and(|it| it.is_chosen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss_after(numbers: impl Iterator<Item = u32>) -> Loss {
        let mut link = Link::new(None);
        for number in numbers {
            link.hear(Beat {
                number,
                ..Beat::default()
            });
        }
        link.inward_loss
    }

    #[test]
    fn pulses_that_are_repeated_or_swapped_are_not_lost() {
        assert_eq!(loss_after((5..500).flat_map(|it| [it, it - 3])), Loss(0));
        assert_eq!(
            loss_after((1..500).flat_map(|it| [it * 2 + 1, it * 2])),
            Loss(0)
        );
        assert!(loss_after((0..500).filter(|it| it % 10 != 0)) > Loss::percent(9));
    }
}
