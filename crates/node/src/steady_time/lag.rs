//! Finds out by how much this node's dates have been too early. And whether the writes that wait for their backups were dated by a clock that had stood still
//! (rule: no-late-writes). The answers that would save them show that, since they have the jurors' clocks.

use scatterback_log::DATES_KEPT;
use scatterback_protocol::clocks::Certainty;
use scatterback_protocol::stamp::Margin;
use scatterback_protocol::steady::STEP_MIN;
use scatterback_protocol::time::drift;
use scatterback_protocol::{Addr, Seq, SteadyClock, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// A time of this node's own, and its offset then.
pub type Moment = (Time, i64);

#[derive(Default)]
pub struct Lag {
    /// The jurors whose clocks have gained on this one's, until the doubt is over.
    ahead: BTreeSet<Addr>,
    /// The clock has not stood still unnoticed before this.
    in_step: Moment,
    /// The era to which that belongs, if it counts at all.
    sure_of: Option<u64>,
}

/// A round moves the bounds in several steps, as its answers come.
const ROUND_TAKES: Duration = Duration::from_millis(400);

/// The log's last entry, and the margin for its earlier owners, which was measured against this clock.
pub type Uses = (Seq, Margin);

/// The most by which a round has found the earliest time of this node's clock to lag, while it made dates.
#[derive(Default)]
pub struct Error {
    /// The clock as it last was, and its era.
    last: Option<(u64, SteadyClock)>,
    /// What the log had used the clock for at the last round.
    proven: Uses,
    /// The least offset by which it had made dates before the running round, and when that round counts as over.
    floor: Option<(i64, Time)>,
    /// In the present stretch of [`DATES_KEPT`], which ends then, and in the one before.
    worst: [Duration; 2],
    until: Time,
}

impl Error {
    /// To be called in each turn, before any date is made.
    pub fn note(&mut self, clock: Option<(u64, SteadyClock)>, uses: Uses, now: Time) -> Duration {
        if self.until <= now {
            (self.worst, self.until) = ([Duration::ZERO, self.worst[0]], now + DATES_KEPT);
        }
        if let Some((old, new)) = std::mem::replace(&mut self.last, clock).zip(clock)
            && old != new
        {
            let [before, after] = [old.1, new.1].map(|it| it.bounds(now));
            let has_jumped = before.shared_with(after).is_none();
            // The pace moves both bounds alike, and proves nothing.
            let is_round = has_jumped || before.width() != after.width();
            self.floor.take_if(|it| it.1 <= now || old.0 != new.0);
            let is_used = is_round && std::mem::replace(&mut self.proven, uses) != uses;
            if (is_used || has_jumped) && old.0 == new.0 {
                let floor = self.floor.get_or_insert((before.least, now + ROUND_TAKES));
                floor.0 = floor.0.min(before.least);
            }
            if let Some((least, _)) = self.floor.filter(|_| is_round) {
                let lag = after.greatest.saturating_sub(least).max(0);
                self.worst[0] = self.worst[0].max(Duration::from_nanos(lag as u64));
            }
        }
        self.worst[0].max(self.worst[1])
    }
}

impl Lag {
    /// It was in step when it was asked before, at that moment.
    pub fn note_gain(&mut self, juror: Addr, in_step: Moment) {
        self.ahead.insert(juror);
        self.in_step = self.in_step.max(in_step);
    }

    /// One juror's clock may have leapt, so that holds nothing up for longer than the node asks.
    pub fn is_suspected(&self, certainty: Certainty) -> bool {
        self.ahead.len() > usize::from(certainty != Certainty::Asking)
    }

    /// For a new incarnation, which has dated no write yet.
    pub fn forget(&mut self) {
        self.sure_of = None;
    }

    /// Returns two steady times between which the clock has stood still, once the node is sure of the time again.
    pub fn settle(&mut self, (era, clock): (u64, SteadyClock), now: Time) -> Option<(Time, Time)> {
        let is_first = self.sure_of.replace(era) != Some(era);
        if self.ahead.is_empty() && !is_first {
            return None;
        }
        self.ahead.clear();
        let (at, offset) = std::mem::replace(&mut self.in_step, (now, clock.offset()));
        let [from, uncorrected] = [at, now].map(|it| SteadyClock::new(offset).at(it));
        let has_paused = !is_first && clock.at(now) - uncorrected > STEP_MIN + drift(now - at);
        has_paused.then(|| (Time(from.0), Time(clock.at(now).0)))
    }
}
