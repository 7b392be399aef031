//! This node's part of the cluster's steady time (rule: clocks-are-outvoted).
//!
//! It is the node's own clock plus an offset. In each round the node asks a [`Panel`], and keeps its offset within what
//! their middle clock can be. Between rounds, a sign that its own clock has stood still or leapt puts it *in doubt*, and
//! it uses the time for nothing until a new round has settled that.
//!
//! The offset is a guess. Keys expire by the least that the answers allow, and lifetimes count from the most, so neither
//! a slow answer nor the quicker one that narrows it shortens anything.

mod crystal;
mod jurors;
mod lag;
mod panel;

use crystal::Crystal;
use jurors::{Jurors, Step};
use lag::{Error, Lag};
use panel::Panel;
use scatterback_log::dates;
use scatterback_master::Master;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::clocks::Certainty;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::steady::{
    Answer, Bounds, CLOSE, ClockId, Clocks, Era, PACE_MAX_PPM, Question, STEP_MIN, Sighting, Tally,
    Vote, nanos, nudge,
};
use scatterback_protocol::time::drift;
use scatterback_protocol::{Addr, Clock, LogId, Steady, SteadyClock, Time, Timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// Commands wait out a correction backwards of up to this much, and see no time twice. A lifetime can end so much early.
const STANDSTILL_MAX_MS: u64 = 1;
/// A greater correction is logged.
const NOTEWORTHY_MS: u64 = 100;
/// A coordinator's pace holds for so many heartbeats.
const PACE_LASTS: u32 = 4;
/// Nodes hear of a new pace at different times, so a greater change sets them noticeably apart.
const PACE_STEP_PPM: u64 = 25;

pub struct SteadyTime {
    timing: Timing,
    id: ClockId,
    era: Era,
    /// None until it has learnt the time of that era.
    clock: Option<SteadyClock>,
    /// While its own clock has the time only from slow answers, that lies so far to each side of the offset.
    slack: Option<Bounds>,
    /// The offsets that the answers since the last doubt allow, if the crystal is sound. Lifetimes go by these, and are as
    /// exact as the crystals. The clock's own bounds assume nothing, and so widen whenever answers are slow.
    checked: Bounds,
    crystal: Crystal,
    sighting: Sighting,
    doubt: Option<Doubt>,
    /// When a doubt last ended with a correction.
    sure_since: Time,
    panel: Panel,
    jurors: Jurors,
    lag: Lag,
    error: Error,
    /// In millionths, and until when.
    pace: (i64, Time),
    paced_at: Time,
    /// When the offset last moved towards the panel's.
    nudged_at: Time,
    /// Questions about an era that this node's map has yet to show.
    early: BTreeMap<Addr, Question>,
    /// The last poll, and how far the wall clock was ahead then.
    polled_at: Time,
    wall: i64,
    /// The least and the most that the time could be then.
    shown_ms: u64,
    latest_ms: u64,
}

struct Doubt {
    since: Time,
    /// The offset then.
    offset: Option<i64>,
}

impl SteadyTime {
    pub fn new(timing: Timing, id: ClockId) -> SteadyTime {
        SteadyTime {
            timing,
            id,
            era: Era::default(),
            clock: None,
            slack: None,
            checked: Bounds::default(),
            crystal: Crystal::unknown(),
            sighting: Sighting::default(),
            doubt: Some(Doubt {
                since: Time(0),
                offset: None,
            }),
            sure_since: Time(0),
            panel: Panel::new(timing),
            jurors: Jurors::default(),
            lag: Lag::default(),
            error: Error::default(),
            pace: (0, Time(0)),
            paced_at: Time(0),
            nudged_at: Time(0),
            early: BTreeMap::new(),
            polled_at: Time(0),
            wall: 0,
            shown_ms: 0,
            latest_ms: 0,
        }
    }

    pub fn clock(&self) -> Option<SteadyClock> {
        self.clock
    }

    /// The least that the time could be at the last poll, in milliseconds.
    pub fn now_ms(&self) -> Option<u64> {
        self.clock.map(|_| self.shown_ms)
    }

    /// The most.
    pub fn latest_ms(&self) -> Option<u64> {
        self.clock.map(|_| self.latest_ms)
    }

    /// When that poll was.
    pub fn polled_at(&self) -> Time {
        self.polled_at
    }

    fn vote(&self) -> Option<Vote> {
        self.clock.map(|it| Vote {
            bounds: self.slack.unwrap_or_default().shifted(it.offset()),
            is_rough: self.slack.is_some(),
        })
    }

    pub fn certainty(&self, now: Time) -> Certainty {
        match &self.doubt {
            None => Certainty::Sure,
            Some(it) if now < it.since + self.timing.heartbeat() => Certainty::Asking,
            Some(_) => Certainty::Unsettled,
        }
    }

    pub fn sure_since(&self) -> Time {
        self.sure_since
    }

    pub fn clocks(&self, now: Time) -> Clocks {
        Clocks {
            id: self.id,
            own: now.0,
            wall: self.wall,
            kept: self.clock.map(|it| (self.era.number, it.offset())),
            slack: self.slack,
            sighting: Some(self.sighting),
        }
    }

    /// The active coordinator's clock showed this before now.
    pub fn sight(&mut self, clock: (ClockId, u64), now: Time) {
        self.sighting = Sighting::new(clock, now);
    }

    /// A node that was declared dead may have been paused, with its clocks standing still.
    pub fn begin_incarnation(&mut self, now: Time) {
        self.doubt(now);
        self.doubt.as_mut().expect("it doubts").since = now;
        self.lag.forget();
    }

    /// No answer counts that was asked for before now.
    fn doubt(&mut self, now: Time) {
        let offset = self.clock.map(SteadyClock::offset);
        self.doubt.get_or_insert(Doubt { since: now, offset });
        self.panel.abandon_round();
        self.crystal.forget_rounds();
    }

    pub fn set_pace(&mut self, ppm: i16, now: Time) {
        let ppm = i64::from(ppm).clamp(-PACE_MAX_PPM, PACE_MAX_PPM);
        if ppm.abs_diff(self.pace.0) > PACE_STEP_PPM {
            self.panel.quicken();
        }
        self.pace = (ppm, now + self.timing.heartbeat() * PACE_LASTS);
    }

    /// A juror's own clock showed `reading`, after this node's had shown `asked_at`. This must come before its answer
    /// confirms a request or renews the lease.
    pub fn heard_juror(&mut self, juror: Addr, asked_at: Option<Time>, reading: Time, now: Time) {
        let at = asked_at.unwrap_or(now);
        let offset = self.clock.map_or(0, |it| it.at(at).offset_from(at));
        let step = self.jurors.step(juror, (asked_at, offset), reading, now);
        if let Step::Gained(in_step) = step
            && !Mutant::DatesNeverLag.is_on()
        {
            self.lag.note_gain(juror, in_step);
        }
        if step != Step::Kept && !Mutant::IgnoreJurors.is_on() {
            Mark::OutOfStepWithJuror.hit();
            tracing::debug!(%juror, "its clock or this one has stood still, leapt or restarted");
            self.doubt(now);
        }
    }

    /// Keeps the master from saving writes with dates that lag. This must come before it counts its jurors' answers.
    pub fn guard_dates(&mut self, master: &mut Master, now: Time) {
        let certainty = self.certainty(now);
        let sure = self.clock.filter(|_| certainty == Certainty::Sure);
        if let Some(times) = sure.and_then(|clock| self.lag.settle((self.era.number, clock), now)) {
            dates::note_lag(master.log(), times);
        }
        let (clock, log) = (self.clock.map(|it| (self.era.number, it)), master.log());
        let error = self
            .error
            .note(clock, (log.last_seq(), dates::watermark(log).margin), now);
        dates::set_error(log, self.clock, error, now);
        master.suspect_lag(self.clock.is_some() && self.lag.is_suspected(certainty));
    }

    /// See [`Jurors::expected`].
    pub fn expected_of(&self, juror: Addr, now: Time) -> Option<(u64, u64)> {
        self.jurors.expected(juror, now)
    }

    pub fn asked(
        &mut self,
        (asker, question): (Addr, Question),
        me: LogId,
        now: Time,
        out: &mut Outbox,
    ) {
        if question.era > self.era.number {
            self.early.insert(asker, question);
            return;
        }
        let time = self.clock.map(|it| it.at(now));
        // No question comes from the future, beyond what clocks drift between rounds.
        if let Some((own, theirs)) = self.vote().zip(question.time)
            && theirs
                > SteadyClock::new(own.bounds.greatest).at(now) + drift(self.timing.heartbeat() * 2)
            && (question.era, self.doubt.is_none()) == (self.era.number, true)
        {
            self.doubt(now);
        }
        let answer = Answer {
            log: me,
            era: self.era.number,
            asked_at: question.asked_at,
            time,
            slack: self.slack,
        };
        out.send(asker, ToNode::SteadyTime(answer));
    }

    pub fn heard(&mut self, answer: Answer, now: Time) {
        if answer.era == self.era.number {
            self.panel.heard(answer, now);
        }
    }

    /// Begins each turn, also between incarnations and before the first era.
    pub fn advance(&mut self, clock: Clock) {
        let (now, passed) = (clock.now, clock.now - self.polled_at);
        // The wall clock shows whole milliseconds, so many readings place it more closely than one.
        let least = Steady::from_ms(clock.wall_ms).offset_from(now);
        let wall = self.wall.clamp(least, least.saturating_add(1_000_000));
        // Some hypervisors step a guest's wall clock after they have hidden a pause from its others.
        let has_stepped = wall.saturating_sub(self.wall) > nanos(passed / 8 + CLOSE * 50);
        if has_stepped || passed > self.timing.heartbeat() * 2 {
            self.doubt(now);
        }
        (self.polled_at, self.wall) = (now, wall);
        if now >= self.paced_at + STEP_MIN {
            if self.pace.0 != 0 && now > self.pace.1 {
                self.panel.quicken();
            }
            let passed = now.min(self.pace.1) - std::mem::replace(&mut self.paced_at, now);
            if let Some(it) = &mut self.clock {
                let by = nanos(passed) * self.pace.0 / 1_000_000;
                it.slew(by);
                self.crystal.slew(by);
                self.checked = self.checked.shifted(by);
            }
        }
        self.show(now);
    }

    pub fn follow_map(&mut self, now: Time, me: LogId, map: &ClusterMap, out: &mut Outbox) {
        if let Some(era) = map.era.filter(|it| it.number > self.era.number) {
            self.era = era;
            self.clock = (era.founder == me).then(|| SteadyClock::new(era.offset));
            (self.doubt, self.slack, self.sure_since) = (None, None, now);
            (self.shown_ms, self.latest_ms, self.checked) = (0, 0, Bounds::point(era.offset));
            self.doubt(now);
            self.show(now);
            for question in std::mem::take(&mut self.early) {
                self.asked(question, me, now, out);
            }
        }
        // Once it has said that it lacks the time, it must not learn that from a node that was dead by then.
        if self.clock.is_none() {
            self.panel.forget_the_dead(map);
        }
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, now: Time, me: &Member, map: &ClusterMap, out: &mut Outbox) -> Time {
        if self.era.number == 0 {
            return Time::NEVER;
        }
        let is_over = self.panel.is_round_over(now);
        if self.panel.take_news() || is_over {
            self.count(now, is_over);
            self.show(now);
        }
        let question = Question {
            era: self.era.number,
            asked_at: now.0,
            time: (self.vote()).map(|it| SteadyClock::new(it.bounds.least).at(now)),
        };
        let founder = (self.vote().is_none_or(|it| it.is_rough)).then_some(self.era.founder);
        (self.panel).ask(question, (self.doubt.is_some(), founder), (me, map), out)
    }

    fn count(&mut self, now: Time, is_over: bool) {
        let (mut tally, tolerance) = (self.panel.tally(now), drift(self.timing.heartbeat()));
        // A node without a time takes one from those that it hears, so as to have a vote. It stays in doubt.
        if self.clock.is_none()
            && self.panel.round_age(now) >= self.timing.retry()
            && let Some(heard) = tally.middle_of_the_heard(tolerance)
        {
            self.correct(heard.middle(), heard, now);
        }
        tally.own = self.vote();
        let middle = match is_over || Mutant::FirstClockDecides.is_on() {
            true => tally.middle_of_the_heard(tolerance),
            false => tally.middle(),
        };
        let Some(middle) = middle.filter(|it| it.is_finite()) else {
            return;
        };
        // The longer that it has asked in vain for a close answer, the wider one will do.
        let is_settled = is_over || middle.width() <= CLOSE.max(self.panel.round_age(now) / 4);
        if tally.own.is_none() && !is_settled {
            return;
        }
        let before = self.clock;
        if tally.own.is_some_and(|it| it.is_refuted_by(middle)) && !is_settled {
            let offset = before.map(SteadyClock::offset);
            self.doubt.get_or_insert(Doubt { since: now, offset });
        }
        let offset = self.next_offset(&tally, middle, (is_settled, is_over), now);
        self.correct(offset, middle, now);
        self.prove(before, &tally, (middle, is_settled), now);
        let clock = self.clock.expect("it was corrected");
        if let Some(doubt) = self.doubt.take_if(|_| is_settled)
            && (doubt.offset).is_none_or(|it| it.abs_diff(clock.offset()) > nanos(STEP_MIN) as u64)
        {
            self.sure_since = now;
        }
    }

    /// Brings both pairs of bounds up to date, after the offset.
    fn prove(
        &mut self,
        before: Option<SteadyClock>,
        tally: &Tally,
        (middle, is_settled): (Bounds, bool),
        now: Time,
    ) {
        let clock = self.clock.as_mut().expect("it was corrected");
        // The few that a node still hears may be drifting away with it, so they narrow nothing.
        let is_firm = tally.middle().is_some_and(|it| it == middle);
        let is_in_doubt = self.doubt.is_some();
        let next = |known: Bounds, middle: Bounds| {
            let is_within = |it| known.widened(it).shared_with(middle).is_some();
            // What earlier rounds have shown holds no more if the clock may have stood still or leapt since.
            match (is_in_doubt || is_firm && !is_within(STEP_MIN), is_firm) {
                (false, false) => None,
                (true, false) if is_within(Duration::from_millis(NOTEWORTHY_MS)) => {
                    Some(known.with(middle.least).with(middle.greatest))
                }
                (true, _) if is_settled => Some(middle),
                _ => Some(known.clamped_to(middle)),
            }
        };
        let before = before.unwrap_or(*clock);
        // The answers may be as old as the round.
        let drifted = self.panel.round_age(now) * self.crystal.ppm() / 1_000_000;
        match next(before.bounds(now), middle.widened(drifted)) {
            Some(bounds) => clock.prove(bounds, now, self.crystal.ppm()),
            None => clock.keep_proof(before),
        }
        self.checked = (next(self.checked, middle).unwrap_or(self.checked)).with(clock.offset());
        if Mutant::MiddleOfSlowAnswers.is_on() || Mutant::KeepOwnTime.is_on() {
            self.checked = Bounds::point(clock.offset());
        }
        if is_in_doubt || clock.offset() < before.offset().saturating_sub(nanos(STEP_MIN)) {
            self.latest_ms = 0;
        }
    }

    /// The best guess. That of a node which has the time only follows the others' slowly, once in a round.
    fn next_offset(
        &mut self,
        tally: &Tally,
        middle: Bounds,
        (is_settled, is_over): (bool, bool),
        now: Time,
    ) -> i64 {
        let guess = tally.guess().filter(|_| is_settled || tally.silent == 0);
        let Some(mut offset) = self.clock.map(SteadyClock::offset) else {
            return guess.unwrap_or(middle.middle());
        };
        let Some(guess) = guess else {
            return offset;
        };
        let is_lost = self.slack.is_some() || self.doubt.is_some() && !middle.contains(offset);
        if (is_over || self.panel.is_complete()) && self.panel.is_newer_than(self.nudged_at) {
            let passed = now - std::mem::replace(&mut self.nudged_at, now);
            let toward = |from, to| nudge(from, to, passed.min(self.timing.heartbeat()));
            offset = toward(offset, guess);
            // On slow links no answer is ever close. The vote then closes in at the rate at which any time may move.
            if let Some(it) = &mut self.slack {
                (it.least, it.greatest) = (toward(it.least, 0), toward(it.greatest, 0));
            }
            if let Some(firm) = tally.middle().filter(|it| it.is_finite()) {
                self.crystal.measure(firm, now);
            }
            if !self.crystal.is_sound() || middle.width() > CLOSE {
                self.panel.quicken();
            }
        }
        if is_lost { guess } else { offset }
    }

    fn correct(&mut self, guess: i64, middle: Bounds, now: Time) {
        let vote = match self.vote() {
            Some(own) if Mutant::KeepOwnTime.is_on() => own,
            _ if Mutant::MiddleOfSlowAnswers.is_on() => {
                Vote::within(Bounds::point(guess).clamped_to(middle), guess)
            }
            Some(own) => own.after(middle, guess),
            None => Vote::within(middle, guess),
        };
        let offset = guess.clamp(vote.bounds.least, vote.bounds.greatest);
        self.slack = (vote.is_rough).then(|| vote.bounds.shifted(offset.saturating_neg()));
        let clock = self.clock.get_or_insert_with(|| {
            let mut clock = SteadyClock::new(offset);
            clock.prove(middle, now, self.crystal.ppm());
            self.checked = middle;
            clock
        });
        let by_ms = offset.saturating_sub(clock.offset()) / 1_000_000;
        if by_ms.unsigned_abs() > NOTEWORTHY_MS {
            tracing::warn!(
                by_ms,
                "this machine's clock has stood still or leapt, and is corrected"
            );
        }
        clock.correct(offset, now);
    }

    /// Only whole milliseconds between the offset and a bound count, so a node with close bounds shows one time.
    fn show(&mut self, now: Time) {
        let Some(clock) = self.clock else {
            return;
        };
        let (ms, checked) = (clock.at(now).ms(), self.checked);
        let [below, above] =
            [checked.least, checked.greatest].map(|it| it.abs_diff(clock.offset()) / 1_000_000);
        let (least, most) = (ms.saturating_sub(below), ms.saturating_add(above));
        if least > self.shown_ms || least + STANDSTILL_MAX_MS < self.shown_ms {
            self.shown_ms = least;
        }
        // It stands still while the bounds narrow, so that no key seems to have more time left than it was given.
        if most > self.latest_ms || most + NOTEWORTHY_MS < self.latest_ms {
            self.latest_ms = most;
        }
    }
}

#[cfg(test)]
mod tests;
