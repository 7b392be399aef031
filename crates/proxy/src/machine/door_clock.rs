//! The cluster's clock, as one proxy puts its own times on it (rule: no-late-writes).
//!
//! A master compares the dates of one door exactly, so a correction must neither move a time that has passed nor
//! let a later one fall behind it. And after a hidden pause, no earlier time may move forward by its length. So
//! each offset holds from when it was learnt.

use super::request::encode_one;
use super::{Link, Node};
use scatterback_client::Command;
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::steady::{Follower, QUESTION};
use scatterback_protocol::time::earlier;
use scatterback_protocol::{Steady, Time};
use scatterback_resp::frames;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

/// So many cover some minutes. An older time goes by the oldest.
const SPANS_MAX: usize = 2048;

pub struct DoorClock {
    follower: RefCell<Follower<Node>>,
    /// The oldest first.
    spans: RefCell<VecDeque<Span>>,
    /// Until then, the cluster had no clock. That is so below feature level 9.
    lacked_until: Cell<Option<Time>>,
}

#[derive(Clone, Copy)]
struct Span {
    from: Time,
    offset: i64,
    /// The time stands still until it has caught up with this.
    floor: Time,
    /// By how much more than the grace the offset may be off, since all answers so far have been slow.
    doubt: Duration,
}

impl DoorClock {
    pub fn new(seed: u64) -> Rc<DoorClock> {
        Rc::new(DoorClock {
            follower: RefCell::new(Follower::new(seed)),
            spans: RefCell::default(),
            lacked_until: Cell::default(),
        })
    }

    /// When [`Self::nodes_to_ask`] next has any.
    pub fn due(&self) -> Time {
        self.follower.borrow().due()
    }

    pub fn nodes_to_ask(&self, now: Time, living: &[Node]) -> Vec<Node> {
        self.follower.borrow_mut().poll(now, living)
    }

    pub fn ask(self: &Rc<Self>, node: Node, link: &impl Link, now: impl Fn() -> Time + 'static) {
        let (this, asked_at) = (self.clone(), now());
        let question = Command::from_words(&QUESTION.map(str::as_bytes));
        link.send(question, encode_one, move |_, answer| {
            match answer.map(frames::integer) {
                Ok(Some(reading)) => this.hear(node, asked_at, Steady(reading as u64), now()),
                Ok(None) if !this.is_known() => this.lacked_until.set(Some(now())),
                Ok(None) | Err(_) => {}
            }
        });
    }

    pub fn is_known(&self) -> bool {
        !self.spans.borrow().is_empty()
    }

    /// Whether a node has said what the time is, or that there is none.
    pub fn has_heard(&self) -> bool {
        self.is_known() || self.lacked_until.get().is_some()
    }

    /// Whether a write of this date can have a stamp on this clock.
    #[inline]
    pub fn covers(&self, own: Time) -> bool {
        let spans = self.spans.borrow();
        (spans.front()).is_some_and(|it| self.lacked_until.get().is_none() || it.from <= own)
    }

    /// It must be [known](Self::is_known).
    #[inline]
    pub fn at(&self, own: Time) -> Time {
        self.span_of(own).at(own)
    }

    /// For a time that must not be too late. It is the same, unless the clock is known only roughly.
    #[inline]
    pub fn warily_at(&self, own: Time) -> Time {
        let span = self.span_of(own);
        match span.doubt.is_zero() || own == Time::NEVER {
            true => span.at(own),
            false => earlier(span.at(own), span.doubt + GRACE),
        }
    }

    #[inline]
    fn span_of(&self, own: Time) -> Span {
        let spans = self.spans.borrow();
        match spans.back() {
            Some(last) if last.from <= own => *last,
            _ => spans[spans.partition_point(|it| it.from <= own).saturating_sub(1)],
        }
    }

    /// A time that the cluster's clock had reached by then, whatever the delays of its readings.
    #[inline]
    pub fn at_least(&self, own: Time) -> Time {
        match own {
            Time::NEVER => own,
            _ => earlier(self.at(own), self.follower.borrow().error(own)),
        }
    }

    fn hear(&self, node: Node, asked_at: Time, reading: Steady, now: Time) {
        let mut follower = self.follower.borrow_mut();
        follower.heard(&node, asked_at, reading, now);
        let doubt = follower.error(now).saturating_sub(GRACE);
        (follower.clock()).inspect(|it| self.correct(it.offset(), doubt, now));
    }

    fn correct(&self, offset: i64, doubt: Duration, from: Time) {
        // Only a rough offset gives way afterwards, to a better one that it does not rule out.
        let allows = |it: &Span| {
            Duration::from_nanos(it.offset.abs_diff(offset)) <= it.doubt + doubt + 2 * GRACE
        };
        for span in (self.spans.borrow_mut().iter_mut().rev())
            .take_while(|it| it.doubt > doubt && allows(it))
        {
            (span.offset, span.doubt, span.floor) = (offset, doubt, Time(0));
        }
        let (before, after) = (
            self.is_known().then(|| self.at(from)),
            Time(from.0.saturating_add_signed(offset)),
        );
        // The cluster's clock goes back by more only when all its machines have been restarted.
        let floor = before.filter(|&it| it <= after + GRACE).unwrap_or(after);
        let mut spans = self.spans.borrow_mut();
        if spans.len() == SPANS_MAX {
            spans.pop_front();
            self.lacked_until.take();
        }
        spans.push_back(Span {
            from,
            offset,
            floor,
            doubt,
        });
    }
}

impl Span {
    #[inline]
    fn at(self, own: Time) -> Time {
        let time = Time(own.0.saturating_add_signed(self.offset));
        match own {
            Time::NEVER => own,
            _ if self.from <= own => time.max(self.floor),
            _ => time,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[test]
    fn no_correction_moves_an_earlier_time_or_lets_a_later_one_fall() {
        let (clock, mut rng) = (DoorClock::new(1), fastrand::Rng::with_seed(1));
        let mut given = Vec::new();
        for ms in 1..1000 {
            let hidden_pause = if ms < 500 { 0 } else { 10_000 * MS };
            let offset = 7000 * MS + hidden_pause + rng.u64(..5 * MS);
            clock.correct(offset as i64, Duration::ZERO, Time(ms * MS));
            let own = Time(ms * MS + rng.u64(..MS));
            assert!(clock.at(own).0.abs_diff(own.0 + offset) < 5 * MS);
            given.push((own, clock.at(own)));
        }
        assert!(given.is_sorted_by_key(|it| it.1));
        assert!(given.iter().all(|&(own, date)| clock.at(own) == date));
    }

    /// Its first question has been on its way for 800 ms.
    #[test]
    fn a_slow_answer_makes_no_sign_of_life_later_and_counts_only_until_a_quick_one() {
        let (clock, own) = (DoorClock::new(1), Time(500 * MS));
        clock.correct(400 * MS as i64, GRACE * 19, Time(800 * MS));
        assert_eq!(clock.warily_at(own), own);
        clock.correct(0, Duration::ZERO, Time(1050 * MS));
        assert_eq!([clock.at(own), clock.warily_at(own)], [own; 2]);
    }

    #[test]
    fn it_dates_nothing_from_when_the_cluster_had_no_clock() {
        for lacked_until in [None, Some(Time(MS))] {
            let clock = DoorClock::new(1);
            clock.lacked_until.set(lacked_until);
            assert!(!clock.covers(Time(9 * MS)));
            clock.correct(0, Duration::ZERO, Time(5 * MS));
            let covered = [4, 5].map(|ms| clock.covers(Time(ms * MS)));
            assert_eq!(covered, [lacked_until.is_none(), true]);
        }
    }
}
