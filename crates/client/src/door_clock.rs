//! The cluster's clock, as a proxy or a client puts its own times on it (rule: no-late-writes).
//!
//! A master compares the dates of one door exactly, so a correction must neither move a time that has passed nor
//! let a later one fall behind it. And after a hidden pause, no earlier time may move forward by its length. So
//! each offset holds from when it was learnt, however rough it is. All threads share it, since they are one door.

use scatterback_protocol::stamp::{CLOCK_ERROR, GRACE, Stamp};
use scatterback_protocol::steady::Follower;
use scatterback_protocol::time::earlier;
use scatterback_protocol::{Steady, Time};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

/// So many cover some minutes. An older time goes by the oldest.
const SPANS_MAX: usize = 2048;
/// The pace of its crystal is measured against so many, which are of about 20 s.
const SPANS_COMPARED: usize = 256;
/// A crystal gains at most a 64th.
const GAIN_MAX: f64 = 1.0 / 64.0;

/// It follows nodes of which `N` is the name.
pub struct DoorClock<N> {
    follower: Mutex<Follower<N>>,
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
    has_answer: bool,
}

#[derive(Clone, Copy)]
struct Span {
    from: Time,
    offset: i64,
    /// The true offset may have been so much greater.
    error: Duration,
    /// The most that its crystal can be gaining, by the readings so far. The time runs slower by that, so it never leads.
    gain: f64,
    /// The time runs on from this at half its speed, until the offset has caught up.
    floor: Time,
    /// The sum of all corrections so far that no drift explains, such as those after hidden pauses.
    leapt: Duration,
    /// The same for its steps back.
    fallen: Duration,
}

impl<N: Clone + PartialEq> DoorClock<N> {
    /// The seed decides which nodes it asks.
    pub fn new(seed: u64) -> Arc<DoorClock<N>> {
        Arc::new(DoorClock {
            follower: Mutex::new(Follower::new(seed)),
            spans: RwLock::default(),
            is_expected: AtomicBool::default(),
        })
    }

    /// When [`Self::nodes_to_ask`] next has any.
    pub fn due(&self) -> Time {
        self.follower().due()
    }

    /// Those that are to be sent the question now.
    pub fn nodes_to_ask(&self, now: Time, living: &[N]) -> Vec<N> {
        self.follower().poll(now, living)
    }

    /// Takes a node's answer to the [question](scatterback_protocol::steady::QUESTION), which is None for nil. The time
    /// is read under the lock, so no thread has yet dated anything from after it.
    pub fn hear(
        &self,
        node: N,
        asked_at: Time,
        reading: Option<Steady>,
        now: impl FnOnce() -> Time,
    ) {
        let is_expected = self.is_expected();
        let (mut follower, mut spans) = (self.follower(), self.change());
        let Some(reading) = reading else {
            spans.has_answer = true;
            return spans.has_lacked |= !is_expected;
        };
        let now = now();
        follower.heard(&node, asked_at, reading, now);
        (follower.clock()).inspect(|it| spans.correct(it.offset(), follower.error(now), now));
    }

    /// Whether a node has given a reading.
    pub fn is_known(&self) -> bool {
        !self.read().all.is_empty()
    }

    /// The cluster has reached feature level 9.
    pub fn expect(&self) {
        self.is_expected.store(true, Relaxed)
    }

    /// Whether the cluster is known to date writes. All that goes with dates is then promised for undated ones too.
    pub fn is_expected(&self) -> bool {
        self.is_expected.load(Relaxed) || self.is_known()
    }

    /// Whether a node has said what the time is, or that there is none.
    pub fn has_heard(&self) -> bool {
        self.is_known() || self.read().has_answer
    }

    /// Whether writes must wait for it. A node that is in doubt tells no time, and nor does any below feature level 9.
    /// Only in the second case does a write go without a date.
    #[inline]
    pub fn is_awaited(&self) -> bool {
        let spans = self.read();
        spans.all.is_empty() && !spans.has_lacked && self.is_expected.load(Relaxed)
    }

    /// For an attempt at a write that it [covers](Self::covers). `own` has its times on the door's own clock.
    #[inline]
    pub fn translate(&self, own: Stamp) -> Stamp {
        Stamp {
            date: self.at(own.date),
            seen: self.warily_at(own.seen),
            // A hidden pause may lie between any two times, so the grace is counted from its start.
            deadline: self.warily_at(earlier(own.deadline, GRACE)) + GRACE,
            sent: self.counting_on(own.seen.max(own.date), own.sent),
            ..own
        }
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
    fn warily_at(&self, own: Time) -> Time {
        let spans = self.read();
        let span = spans.of(own);
        earlier(span.at(own), spans.of(Time::NEVER).fallen - span.fallen)
    }

    /// The time `now`, as if no correction had moved it forward `since` then. A master takes a write's age from this.
    /// A correction shows that the write's date was too early, and not that the write has waited.
    #[inline]
    fn counting_on(&self, since: Time, now: Time) -> Time {
        let spans = self.read();
        let (first, last) = (spans.of(since), spans.of(now));
        if last.from <= since {
            return last.at(now);
        }
        let waited = (now - since).mul_f64(1.0 - first.gain.min(last.gain));
        last.at(now).min(first.at(since) + waited)
    }

    /// The sum of all corrections so far that no drift explains.
    pub fn leapt(&self) -> Duration {
        (self.read().all.back()).map_or(Duration::ZERO, |it| it.leapt)
    }

    /// By how much it may be behind the nodes that it follows.
    pub fn lag(&self, now: Time) -> Duration {
        let error = self.follower().error(now);
        let spans = self.read();
        error.saturating_add((spans.all.back()).map_or(Duration::ZERO, |it| it.allowance(now)))
    }

    fn follower(&self) -> MutexGuard<'_, Follower<N>> {
        self.follower.lock().expect("no thread panics")
    }

    #[inline]
    fn read(&self) -> RwLockReadGuard<'_, Spans> {
        self.spans.read().expect("no thread panics")
    }

    fn change(&self) -> RwLockWriteGuard<'_, Spans> {
        self.spans.write().expect("no thread panics")
    }
}

impl<N> std::fmt::Debug for DoorClock<N> {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.debug_struct("DoorClock").finish_non_exhaustive()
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

    fn correct(&mut self, offset: i64, error: Duration, from: Time) {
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
            last.leapt + step * u32::from(step > drift + last.allowance(from) + CLOCK_ERROR)
        });
        let compared = (self.all.iter().rev().take(SPANS_COMPARED))
            .take_while(|it| (it.leapt, it.fallen) == (leapt, fallen))
            .filter(|it| it.from < from);
        let gains = compared.map(|it| {
            let gained_ns = it.offset.saturating_sub(offset) as f64 + it.error.as_nanos() as f64;
            gained_ns / (from - it.from).as_nanos() as f64
        });
        let gain = gains.fold(GAIN_MAX, f64::min).max(0.0);
        if self.all.len() == SPANS_MAX {
            self.all.pop_front();
            self.has_lacked = false;
        }
        self.all.push_back(Span {
            from,
            offset,
            error,
            gain,
            floor,
            leapt,
            fallen,
        });
    }
}

impl Span {
    #[inline]
    fn allowance(self, own: Time) -> Duration {
        Duration::from_nanos((own.0.saturating_sub(self.from.0) as f64 * self.gain) as u64)
    }

    #[inline]
    fn at(self, own: Time) -> Time {
        let time = Time(own.0.saturating_add_signed(self.offset));
        match own {
            Time::NEVER => own,
            _ if self.from <= own => {
                earlier(time, self.allowance(own)).max(self.floor + (own - self.from) / 2)
            }
            // Nothing proves that its crystal was right before the first reading.
            _ => earlier(time, (self.from - own) / 64),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    type DoorClock = super::DoorClock<u8>;

    #[test]
    fn no_correction_moves_an_earlier_time_or_lets_a_later_one_fall_or_stand_still() {
        let (clock, mut rng) = (DoorClock::new(1), fastrand::Rng::with_seed(1));
        let mut given = Vec::new();
        for ms in 1..1000 {
            let hidden_pause = if ms < 500 { 0 } else { 10_000 * MS };
            let offset = 7000 * MS + hidden_pause + rng.u64(..5 * MS);
            clock
                .change()
                .correct(offset as i64, Duration::ZERO, Time(ms * MS));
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
        let (clock, node, ms) = (DoorClock::new(1), 1, |it| Time(it * MS));
        clock.nodes_to_ask(ms(1000), &[node]);
        clock.hear(node, ms(1000), Some(Steady(1001 * MS)), || ms(1800));
        let newer = clock.at(ms(1501));
        clock.hear(node, ms(2000), Some(Steady(2001 * MS)), || ms(2002));
        assert!(clock.at(ms(1500)) < newer && newer <= ms(1501));
    }

    /// After so many rounds it hears nothing for 100 s.
    #[test]
    fn a_fast_crystal_does_not_make_it_lead_and_a_sound_one_hardly_lags() {
        for (rounds, ppm, lag_max_ms) in [
            (1, 15_000, 1600),
            (2, 15_000, 200),
            (80, 10_000, 5),
            (80, 100, 5),
            (80, 0, 5),
        ] {
            let (clock, own) = (DoorClock::new(1), |ns: u64| Time(ns + ns / 1_000_000 * ppm));
            for round in 1..=rounds {
                let ns = round * 250 * MS;
                clock.nodes_to_ask(own(ns), &[1]);
                clock.hear(1, own(ns), Some(Steady(ns)), || {
                    own(ns) + Duration::from_micros(200)
                });
            }
            for ns in [200, 100_000].map(|ms| (rounds * 250 + ms) * MS) {
                let lag = ns.checked_sub(clock.at(own(ns)).0).expect("it leads");
                assert!(lag <= lag_max_ms * MS, "{rounds} {ppm} {lag}");
            }
        }
    }

    #[test]
    fn a_write_keeps_its_age_when_the_clusters_clock_goes_back() {
        let (clock, ms) = (DoorClock::new(1), |it| Time(it * MS));
        for (offset, from) in [
            (90_000, 750),
            (90_000, 1000),
            (85_000, 8000),
            (85_000, 8250),
        ] {
            clock
                .change()
                .correct(offset * MS as i64, Duration::ZERO, ms(from));
        }
        assert_eq!(
            [2000, 9000].map(|it| clock.warily_at(ms(it))),
            [ms(87_000), ms(94_000)]
        );
        assert_eq!(clock.at(ms(2000)), ms(92_000));
    }

    #[test]
    fn a_hidden_pause_adds_nothing_to_the_age_of_a_write() {
        let (clock, ms) = (DoorClock::new(1), |it| Time(it * MS));
        for (offset, from) in [(0, 750), (0, 1000), (2, 1250), (502, 1500), (503, 1750)] {
            clock
                .change()
                .correct(offset * MS as i64, Duration::ZERO, ms(from));
        }
        let age = |since| clock.counting_on(ms(since), ms(2000)) - clock.at(ms(since));
        assert_eq!([1100, 1600].map(age), [900, 400].map(Duration::from_millis));
    }

    /// It has heard nothing for a while, and a reading comes between two attempts at one write.
    #[test]
    fn nor_does_a_small_correction() {
        let (clock, ms) = (DoorClock::new(1), |it| Time(it * MS));
        clock.change().correct(0, Duration::ZERO, ms(1000));
        let own = Stamp {
            sent: ms(1514),
            ..Stamp::fresh(ms(1512), 1 << 63)
        };
        clock.change().correct(0, Duration::ZERO, ms(1513));
        let stamp = clock.translate(own);
        assert_eq!(stamp.date, ms(1504));
        assert_eq!(stamp.sent - stamp.date, own.sent - own.date);
    }

    #[test]
    fn nil_lets_writes_go_undated_only_below_feature_level_9() {
        for is_expected in [false, true] {
            let clock = DoorClock::new(1);
            is_expected.then(|| clock.expect());
            clock.hear(1, Time(0), None, || Time(MS));
            clock.expect();
            assert_eq!(clock.is_awaited(), is_expected);
        }
    }

    #[test]
    fn it_dates_nothing_from_when_the_cluster_had_no_clock() {
        for has_lacked in [false, true] {
            let clock = DoorClock::new(1);
            clock.change().has_lacked = has_lacked;
            assert!(!clock.covers(Time(9 * MS)));
            clock.change().correct(0, Duration::ZERO, Time(5 * MS));
            let covered = [4, 5].map(|ms| clock.covers(Time(ms * MS)));
            assert_eq!(covered, [!has_lacked, true]);
        }
    }
}
