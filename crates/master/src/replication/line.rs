//! How one juror is asked: by datagram or over its connection, and how many questions it may owe.
//!
//! Nothing here decides what is confirmed. A juror that is behind gets no more questions until it has
//! answered, so an overload does not feed itself. Datagrams know no congestion, so where many are lost, as
//! under a limit on packets, they give way to the connection. The pulse then gets through again.

use scatterback_protocol::{Peak, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// A prompt juror may owe answers to so many datagrams. On a long link, a read thus waits a fraction of a
/// round trip for its question to leave.
const OWED_MAX: usize = 4;
/// So many answers make up for one loss. That is half the loss for which a node is shunned.
const ANSWERS_PER_LOSS: u32 = 100;
/// Datagrams are given up when more losses than this have not been made up for.
const LOSSES_MAX: u32 = 5;
/// The oldest of more unanswered datagrams than this are forgotten.
const REMEMBERED_MAX: usize = 16;

#[derive(Default)]
pub struct Line {
    /// The newest tickets that it was sent at all and over its connection, and that it has answered.
    pub asked: Time,
    pub asked_by_connection: Time,
    pub answered: Time,
    /// The tickets of the datagrams since then.
    owed: VecDeque<Time>,
    /// Otherwise it is asked over its connection too.
    pub answers_datagrams: bool,
    /// The answers that would make up for its losses.
    debt: u32,
    /// Until then it gets a datagram only when its connection is late, and how often that has happened.
    barred: (Time, u32),
    /// Its debt ends together with that time.
    is_debt_barred: bool,
    trip: Peak,
}

/// Which ways a question is to go.
pub struct Ways {
    pub datagram: bool,
    pub connection: bool,
}

impl Line {
    /// How long its datagrams have lately taken, at worst.
    pub fn trip(&self, timing: Timing, now: Time) -> Duration {
        self.trip.get(now, timing.trip_half_life())
    }

    /// Whether its last question is older than this ticket.
    pub fn is_held_back(&self, wanted: Time) -> bool {
        self.asked.max(self.answered) < wanted
    }

    /// A datagram that a later answer overtakes counts as lost, until its own answer comes after all. Appends overtake
    /// many whenever the juror's answering thread is held up, so those answers also lift a bar (journal/crowded-machine.md).
    pub fn hear(&mut self, ticket: Time, is_datagram: bool, timing: Timing, now: Time) {
        let passed = self.owed.partition_point(|&it| it <= ticket);
        self.debt = (self.debt).saturating_add(passed as u32 * ANSWERS_PER_LOSS);
        self.owed.drain(..passed);
        self.answered = self.answered.max(ticket);
        if is_datagram {
            self.debt = self.debt.saturating_sub(ANSWERS_PER_LOSS + 1);
            self.answers_datagrams = true;
            if now < self.barred.0 && self.debt <= LOSSES_MAX * ANSWERS_PER_LOSS / 2 {
                self.barred = (now, self.barred.1 - 1);
            }
        }
        if is_datagram || ticket == self.asked_by_connection {
            let trip = (now - ticket).min(timing.silence());
            self.trip.add(trip, now, timing.trip_half_life());
        }
    }

    /// For a juror that has yet to answer the ticket that is `wanted`. `repeat` counts from 1, if the
    /// answers are overdue. A juror that `is_spared` may be overloaded, and gets one question at a time.
    pub fn ask(
        &mut self,
        wanted: Time,
        (repeat, is_spared): (Option<u32>, bool),
        timing: Timing,
        now: Time,
    ) -> Ways {
        self.review_losses(timing, now);
        self.answers_datagrams &= repeat < Some(2) || self.owed.is_empty();
        let (is_barred, is_old) = (
            now < self.barred.0,
            now >= self.asked + timing.renewal() / 2,
        );
        let has_room = self.owed.len() < if is_spared { 1 } else { OWED_MAX };
        // A connection repeats a lost question by itself, if only after a while.
        let is_on_its_way = self.answered < self.asked_by_connection && !is_old && !is_barred;
        let ways = Ways {
            datagram: self.asked < wanted && (has_room || is_spared && is_old) && !is_barred
                || repeat.is_some() && !is_on_its_way,
            // One at a time, its open included, so that none pile up for a backup that is paused.
            connection: (is_barred || !self.answers_datagrams)
                && self.asked_by_connection.max(Time(1)) <= self.answered,
        };
        if ways.datagram {
            self.owed.push_back(now);
            self.owed
                .drain(..self.owed.len().saturating_sub(REMEMBERED_MAX));
            self.asked = now;
        }
        if ways.connection {
            (self.asked, self.asked_by_connection) = (now, now);
        }
        ways
    }

    fn review_losses(&mut self, timing: Timing, now: Time) {
        let ((until, times), pauses) = (self.barred, timing.without_datagrams());
        if now < until {
            self.answers_datagrams = false;
        } else if std::mem::take(&mut self.is_debt_barred) {
            self.debt = 0;
        } else if self.debt > LOSSES_MAX * ANSWERS_PER_LOSS {
            let times = if now < until + pauses.longest {
                times
            } else {
                0
            };
            self.barred = (now + pauses.pause(times), times.saturating_add(1));
            self.is_debt_barred = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks every 100 µs for a minute, and has datagrams answered unless they are lost. Returns how many
    /// questions went each way.
    fn ask_often(is_lost: impl Fn(u64) -> bool) -> (u64, u64) {
        let (timing, mut line, mut counts) = (Timing::default(), Line::default(), (0, 0));
        line.hear(Time(1), true, timing, Time(1));
        for now in (1..=600_000).map(|it| Time(it * 100_000)) {
            let ways = line.ask(now, (None, false), timing, now);
            counts.0 += u64::from(ways.datagram);
            counts.1 += u64::from(ways.connection);
            if ways.datagram && !is_lost(counts.0) {
                line.hear(now, true, timing, now);
            }
            if ways.connection {
                line.hear(now, false, timing, now);
            }
        }
        counts
    }

    #[test]
    fn datagrams_give_way_to_the_connection_only_if_many_are_lost() {
        assert_eq!(ask_often(|it| it % 200 == 0), (600_000, 0));
        let (datagrams, others) = ask_often(|it| it % 10 == 0);
        assert!(datagrams < 600 && others > 599_000, "{datagrams}, {others}");
    }

    #[test]
    fn datagrams_that_were_only_overtaken_are_used_again_at_once() {
        let (timing, mut line) = (Timing::default(), Line::default());
        line.hear(Time(1), true, timing, Time(1));
        let mut times = (1..).map(|it| Time(it * 100_000));
        for _ in 0..3 {
            let mut overtaken = Vec::new();
            for now in times.by_ref().take(30) {
                overtaken.extend(
                    line.ask(now, (None, false), timing, now)
                        .datagram
                        .then_some(now),
                );
                line.hear(now, false, timing, now);
            }
            assert!(!line.answers_datagrams && overtaken.len() < 10);
            let now = times.next().unwrap();
            (overtaken.into_iter()).for_each(|it| line.hear(it, true, timing, now));
            let ways = line.ask(now, (None, false), timing, now);
            assert!(ways.datagram && !ways.connection);
            line.hear(now, true, timing, now);
        }
    }

    #[test]
    fn a_juror_that_is_behind_gets_few_questions() {
        for (is_spared, expected) in [(false, OWED_MAX), (true, 1)] {
            let (timing, mut line) = (Timing::default(), Line::default());
            line.hear(Time(1), true, timing, Time(1));
            let ways = (1..100).map(|it| Time(it * 10_000));
            let ways = Vec::from_iter(ways.map(|it| line.ask(it, (None, is_spared), timing, it)));
            assert_eq!(ways.iter().filter(|it| it.datagram).count(), expected);
            assert!(ways.iter().all(|it| !it.connection));
        }
    }
}
