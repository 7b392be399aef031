//! The cluster's clock, as one proxy puts its own times on it (rule: no-late-writes).
//!
//! A master compares the dates of one door exactly, so a correction must neither move a time that has passed nor
//! let a later one fall behind it. And after a hidden pause, no earlier time may move forward by its length. So
//! each offset holds from when it was learnt, however rough it is. All threads share it, since they are one door.

use super::request::encode_one;
use super::{Link, Node};
use crate::lock;
use scatterback_client::Command;
use scatterback_protocol::stamp::{CLOCK_ERROR, GRACE};
use scatterback_protocol::steady::{Follower, QUESTION};
use scatterback_protocol::time::earlier;
use scatterback_protocol::{Steady, Time};
use scatterback_resp::frames;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

/// So many cover some minutes. An older time goes by the oldest.
const SPANS_MAX: usize = 2048;

pub struct DoorClock {
    follower: Mutex<Follower<Node>>,
    spans: RwLock<Spans>,
    /// The cluster has reached feature level 9, even if no node has told the time yet.
    is_expected: AtomicBool,
}

#[derive(Default)]
struct Spans {
    /// The oldest first.
    all: VecDeque<Span>,
    /// The cluster had no clock before the first. That is so below feature level 9.
    has_lacked: bool,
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
    pub fn new(seed: u64) -> Arc<DoorClock> {
        Arc::new(DoorClock {
            follower: Mutex::new(Follower::new(seed)),
            spans: RwLock::default(),
            is_expected: AtomicBool::default(),
        })
    }

    /// When [`Self::nodes_to_ask`] next has any.
    pub fn due(&self) -> Time {
        lock(&self.follower).due()
    }

    pub fn nodes_to_ask(&self, now: Time, living: &[Node]) -> Vec<Node> {
        lock(&self.follower).poll(now, living)
    }

    pub fn ask(self: &Arc<Self>, node: Node, link: &impl Link, now: impl Fn() -> Time + 'static) {
        let (this, asked_at) = (self.clone(), now());
        let question = Command::from_words(&QUESTION.map(str::as_bytes));
        link.send(question, encode_one, move |_, answer| {
            match answer.map(frames::integer) {
                Ok(Some(reading)) => this.hear(node, asked_at, Steady(reading as u64), now),
                Ok(None) if !this.is_known() => this.change().has_lacked = true,
                Ok(None) | Err(_) => {}
            }
        });
    }

    pub fn is_known(&self) -> bool {
        !self.read().all.is_empty()
    }

    pub fn expect(&self) {
        self.is_expected.store(true, Relaxed)
    }

    /// Whether the cluster is known to date writes. All that goes with dates is then promised for undated ones too.
    pub fn is_expected(&self) -> bool {
        self.is_expected.load(Relaxed) || self.is_known()
    }

    /// Whether a node has said what the time is, or that there is none.
    pub fn has_heard(&self) -> bool {
        self.is_known() || self.read().has_lacked
    }

    /// Whether a write of this date can have a stamp on this clock.
    #[inline]
    pub fn covers(&self, own: Time) -> bool {
        let spans = self.read();
        (spans.all.front()).is_some_and(|it| !spans.has_lacked || it.from <= own)
    }

    /// It must be [known](Self::is_known).
    #[inline]
    pub fn at(&self, own: Time) -> Time {
        self.read().of(own).at(own)
    }

    /// For a sign of life. It goes back with the cluster's clock, or its write would seem younger than it is. A date
    /// does not, since other doors may have missed that step.
    #[inline]
    pub fn warily_at(&self, own: Time) -> Time {
        let spans = self.read();
        let span = spans.of(own);
        earlier(span.at(own), spans.of(Time::NEVER).fallen - span.fallen)
    }

    /// The time `now`, as if it had not leapt `since` then. A master takes a write's age from this. One from before
    /// a leap may be of the end of a hidden pause, and must count from then.
    #[inline]
    pub fn counting_on(&self, since: Time, now: Time) -> Time {
        let spans = self.read();
        let last = spans.of(now);
        match last.from <= since {
            true => last.at(now),
            false => earlier(last.at(now), last.leapt - spans.of(since).leapt),
        }
    }

    /// By how much it may be behind the nodes that it follows.
    pub fn lag(&self, now: Time) -> Duration {
        lock(&self.follower).error(now)
    }

    /// The time is read under the lock, so no thread has yet dated anything from after it.
    fn hear(&self, node: Node, asked_at: Time, reading: Steady, now: impl FnOnce() -> Time) {
        let (mut follower, mut spans) = (lock(&self.follower), self.change());
        let now = now();
        follower.heard(&node, asked_at, reading, now);
        (follower.clock()).inspect(|it| spans.correct(it.offset(), now));
    }

    #[inline]
    fn read(&self) -> RwLockReadGuard<'_, Spans> {
        self.spans.read().expect("no thread panics")
    }

    fn change(&self) -> RwLockWriteGuard<'_, Spans> {
        self.spans.write().expect("no thread panics")
    }
}

impl Spans {
    #[inline]
    fn of(&self, own: Time) -> Span {
        match self.all.back() {
            Some(last) if last.from <= own => *last,
            _ => self.all[(self.all.partition_point(|it| it.from <= own)).saturating_sub(1)],
        }
    }

    fn correct(&mut self, offset: i64, from: Time) {
        let (before, after) = (
            (!self.all.is_empty()).then(|| self.of(from).at(from)),
            Time(from.0.saturating_add_signed(offset)),
        );
        // The cluster's clock goes back by more only when most of its machines have been restarted.
        let floor = before.filter(|&it| it <= after + GRACE).unwrap_or(after);
        let fallen = (self.all.back().zip(before)).map_or(Duration::ZERO, |(last, before)| {
            last.fallen + (before - floor)
        });
        let leapt = self.all.back().map_or(Duration::ZERO, |last| {
            let (step, drift) = (after - floor, (from - last.from) / 64);
            last.leapt + step * u32::from(step > drift + CLOCK_ERROR)
        });
        if self.all.len() == SPANS_MAX {
            self.all.pop_front();
            self.has_lacked = false;
        }
        self.all.push_back(Span {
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
            clock.change().correct(offset as i64, Time(ms * MS));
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
        clock.hear(node, ms(1000), Steady(1001 * MS), || ms(1800));
        let newer = clock.at(ms(1501));
        clock.hear(node, ms(2000), Steady(2001 * MS), || ms(2002));
        assert!(clock.at(ms(1500)) < newer && newer <= ms(1501));
    }

    #[test]
    fn a_write_keeps_its_age_when_the_clusters_clock_goes_back() {
        let (clock, ms) = (DoorClock::new(1), |it| Time(it * MS));
        clock.change().correct(90_000 * MS as i64, ms(1000));
        clock.change().correct(85_000 * MS as i64, ms(8000));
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
            clock.change().correct(offset * MS as i64, ms(from));
        }
        let sent = [1100, 1600].map(|it| clock.counting_on(ms(it), ms(2000)));
        assert_eq!(sent, [ms(2003), ms(2503)]);
    }

    #[test]
    fn it_dates_nothing_from_when_the_cluster_had_no_clock() {
        for has_lacked in [false, true] {
            let clock = DoorClock::new(1);
            clock.change().has_lacked = has_lacked;
            assert!(!clock.covers(Time(9 * MS)));
            clock.change().correct(0, Time(5 * MS));
            let covered = [4, 5].map(|ms| clock.covers(Time(ms * MS)));
            assert_eq!(covered, [!has_lacked, true]);
        }
    }
}
