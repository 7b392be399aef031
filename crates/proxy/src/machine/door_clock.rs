//! The cluster's clock, as one proxy puts its own times on it (rule: no-late-writes).
//!
//! A master compares the dates of one door exactly, so a correction must neither move a time that has passed nor
//! let a later one fall behind it. And after a hidden pause, no earlier time may move forward by its length. So
//! each offset holds from when it was learnt, however rough it is.

use super::request::encode_one;
use super::{Link, Node};
use scatterback_client::Command;
use scatterback_protocol::stamp::{CLOCK_ERROR, GRACE};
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
    /// The cluster has reached that level, even if no node has told the time yet.
    is_expected: Cell<bool>,
}

#[derive(Clone, Copy)]
struct Span {
    from: Time,
    offset: i64,
    /// The time runs on from this at half its speed, until the offset has caught up.
    floor: Time,
    /// The sum of all corrections so far that no drift explains, such as those after hidden pauses.
    leapt: Duration,
    /// The same for its steps back.
    fallen: Duration,
}

impl DoorClock {
    pub fn new(seed: u64) -> Rc<DoorClock> {
        Rc::new(DoorClock {
            follower: RefCell::new(Follower::new(seed)),
            spans: RefCell::default(),
            lacked_until: Cell::default(),
            is_expected: Cell::default(),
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

    pub fn expect(&self) {
        self.is_expected.set(true)
    }

    /// Whether the cluster is known to date writes. All that goes with dates is then promised for undated ones too.
    pub fn is_expected(&self) -> bool {
        self.is_expected.get() || self.is_known()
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

    /// For a sign of life. It goes back with the cluster's clock, or its write would seem younger than it is. A date
    /// does not, since other doors may have missed that step.
    #[inline]
    pub fn warily_at(&self, own: Time) -> Time {
        let (span, spans) = (self.span_of(own), self.spans.borrow());
        earlier(
            span.at(own),
            spans.back().map_or(span.fallen, |it| it.fallen) - span.fallen,
        )
    }

    /// The time `now`, as if it had not leapt `since` then. A master takes a write's age from this. One from before
    /// a leap may be of the end of a hidden pause, and must count from then.
    #[inline]
    pub fn counting_on(&self, since: Time, now: Time) -> Time {
        let last = self.span_of(now);
        match last.from <= since {
            true => last.at(now),
            false => earlier(last.at(now), last.leapt - self.span_of(since).leapt),
        }
    }

    /// By how much it may be behind the nodes that it follows.
    pub fn lag(&self, now: Time) -> Duration {
        self.follower.borrow().error(now)
    }

    #[inline]
    fn span_of(&self, own: Time) -> Span {
        let spans = self.spans.borrow();
        match spans.back() {
            Some(last) if last.from <= own => *last,
            _ => spans[spans.partition_point(|it| it.from <= own).saturating_sub(1)],
        }
    }

    fn hear(&self, node: Node, asked_at: Time, reading: Steady, now: Time) {
        let mut follower = self.follower.borrow_mut();
        follower.heard(&node, asked_at, reading, now);
        (follower.clock()).inspect(|it| self.correct(it.offset(), now));
    }

    fn correct(&self, offset: i64, from: Time) {
        let (before, after) = (
            self.is_known().then(|| self.at(from)),
            Time(from.0.saturating_add_signed(offset)),
        );
        // The cluster's clock goes back by more only when most of its machines have been restarted.
        let floor = before.filter(|&it| it <= after + GRACE).unwrap_or(after);
        let mut spans = self.spans.borrow_mut();
        let fallen = (spans.back().zip(before)).map_or(Duration::ZERO, |(last, before)| {
            last.fallen + (before - floor)
        });
        let leapt = spans.back().map_or(Duration::ZERO, |last| {
            let (step, drift) = (after - floor, (from - last.from) / 64);
            last.leapt + step * u32::from(step > drift + CLOCK_ERROR)
        });
        if spans.len() == SPANS_MAX {
            spans.pop_front();
            self.lacked_until.take();
        }
        spans.push_back(Span {
            from,
            offset,
            floor,
            leapt,
            fallen,
        });
    }
}

impl Span {
    #[inline]
    fn at(self, own: Time) -> Time {
        let time = Time(own.0.saturating_add_signed(self.offset));
        match own {
            Time::NEVER => own,
            _ if self.from <= own => time.max(self.floor + (own - self.from) / 2),
            _ => time,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[test]
    fn no_correction_moves_an_earlier_time_or_lets_a_later_one_fall_or_stand_still() {
        let (clock, mut rng) = (DoorClock::new(1), fastrand::Rng::with_seed(1));
        let mut given = Vec::new();
        for ms in 1..1000 {
            let hidden_pause = if ms < 500 { 0 } else { 10_000 * MS };
            let offset = 7000 * MS + hidden_pause + rng.u64(..5 * MS);
            clock.correct(offset as i64, Time(ms * MS));
            let own = Time(ms * MS + rng.u64(..MS));
            assert!(clock.at(own).0.abs_diff(own.0 + offset) < 5 * MS);
            given.push((own, clock.at(own)));
        }
        assert!(given.is_sorted_by(|one, next| one.1 < next.1));
        assert!(given.iter().all(|&(own, date)| clock.at(own) == date));
    }

    /// One write is stamped before the quick answer, and an older one after it.
    #[test]
    fn a_quick_answer_after_a_slow_one_reverses_no_two_dates() {
        let (clock, node) = (DoorClock::new(1), ([127, 0, 0, 1], 1).into());
        let (node, ms) = (
            Node {
                addr: node,
                log: None,
            },
            |it| Time(it * MS),
        );
        clock.nodes_to_ask(ms(1000), &[node]);
        clock.hear(node, ms(1000), Steady(1001 * MS), ms(1800));
        let newer = clock.at(ms(1501));
        clock.hear(node, ms(2000), Steady(2001 * MS), ms(2002));
        assert!(clock.at(ms(1500)) < newer && newer <= ms(1501));
    }

    #[test]
    fn a_write_keeps_its_age_when_the_clusters_clock_goes_back() {
        let (clock, ms) = (DoorClock::new(1), |it| Time(it * MS));
        clock.correct(90_000 * MS as i64, ms(1000));
        clock.correct(85_000 * MS as i64, ms(8000));
        assert_eq!(
            [2000, 9000].map(|it| clock.warily_at(ms(it))),
            [ms(87_000), ms(94_000)]
        );
        assert_eq!(clock.at(ms(2000)), ms(92_000));
    }

    #[test]
    fn a_hidden_pause_adds_nothing_to_the_age_of_a_write() {
        let (clock, ms) = (DoorClock::new(1), |it| Time(it * MS));
        for (offset, from) in [(0, 1000), (2, 1250), (502, 1500), (503, 1750)] {
            clock.correct(offset * MS as i64, ms(from));
        }
        let sent = [1100, 1600].map(|it| clock.counting_on(ms(it), ms(2000)));
        assert_eq!(sent, [ms(2003), ms(2503)]);
    }

    #[test]
    fn it_dates_nothing_from_when_the_cluster_had_no_clock() {
        for lacked_until in [None, Some(Time(MS))] {
            let clock = DoorClock::new(1);
            clock.lacked_until.set(lacked_until);
            assert!(!clock.covers(Time(9 * MS)));
            clock.correct(0, Time(5 * MS));
            let covered = [4, 5].map(|ms| clock.covers(Time(ms * MS)));
            assert_eq!(covered, [lacked_until.is_none(), true]);
        }
    }
}
