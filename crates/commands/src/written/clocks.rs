//! Puts stamps on this node's own clock, by which it remembers writes, and on the cluster's, which entries go by.
//!
//! Every door dates by the earliest that the cluster's time can be, and a master judges by the latest. So where the
//! clocks leave the order of two writes open, the one that has run counts as the later.

use super::ring::Deed;
use crate::host::Host;
use scatterback_log::DATES_KEPT;
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{CLOCK_ERROR, Date, GRACE, Stamp, Undated, door_of};
use scatterback_protocol::steady::Bounds;
use scatterback_protocol::time::{drift, earlier};
use scatterback_protocol::{FeatureLevel, SteadyClock, Time};
use std::time::Duration;

/// Whatever a door claims, a reading of the clock still fits a reply.
const LOST_NS_MAX: u64 = 1 << 60;

#[derive(Default)]
pub struct Clocks {
    /// None below feature level 9, where entries get no dates.
    steady: Option<SteadyClock>,
    /// A stamp from the future has shown this offset. It holds until then, when the clock will know better.
    shown: (i64, Time),
    /// So much of that is only a precaution.
    padding: i64,
    /// The cluster has dates, but this node knows the time only from the doors.
    is_borrowed: bool,
    /// Entries can hold the lag of a date.
    has_lags: bool,
    /// For how long undated stamps and jurors have shown this node's clock to have stood still.
    lost_ns: u64,
}

/// A stamp with its times on this node's clock.
#[derive(Clone, Copy)]
pub struct Timed {
    pub stamp: Stamp,
    pub date: Time,
    /// The stamp's `seen`.
    pub since: Time,
    pub deadline: Time,
    /// The attempt was here by then.
    pub arrived: Time,
    /// Adding this to one of the stamp's times gives the cluster's. None if entries get no dates.
    pub to_steady: Option<i64>,
    /// The same for this node's own times, at the most.
    pub offset: i64,
    /// So much of that is only a precaution, which makes this write older and must not make it count as later.
    pub padding: i64,
    /// So much of the padding is what the nodes' agreement leaves open. A write may have come that much later.
    pub margin: i64,
    /// By how much the dates that this node has made since its last round may be too early.
    pub error: Duration,
    pub has_lags: bool,
    /// This node knows the time only from stamps, so this one may be older than it seems.
    pub is_unplaced: bool,
    /// Its date lies before this node's clock began, as after a reboot. The ring cannot place such times.
    pub is_before_clock: bool,
    /// Its client has closed at once, and so wants no reply. That matters only without dates.
    pub is_hasty: bool,
}

fn shifted(time: Time, by: i64) -> Time {
    match time {
        Time::NEVER => time,
        _ => Time(time.0.saturating_add_signed(by)),
    }
}

impl Timed {
    /// For a stamp that is on this node's clock, and leaves no dates.
    pub fn local(stamp: Stamp) -> Timed {
        Timed {
            stamp,
            date: stamp.date,
            since: stamp.seen,
            deadline: stamp.deadline,
            arrived: stamp.sent,
            to_steady: None,
            offset: 0,
            padding: 0,
            margin: 0,
            error: Duration::ZERO,
            has_lags: false,
            is_unplaced: false,
            is_before_clock: false,
            is_hasty: stamp.undated == Some(Undated::ClosedAtOnce),
        }
    }

    /// Its client had sent it by then, whatever its door's clock shows. A repeat keeps its age.
    #[inline]
    pub fn sent_by(&self) -> Time {
        self.arrived.back_by(self.stamp.sent - self.stamp.date)
    }

    /// The date for its entries. An undated write gets the time at which it runs.
    #[inline]
    pub fn steady_date(&self, now: Time) -> Option<Date> {
        let is_dated = self.stamp.undated.is_none() && !Mutant::RecordRunTime.is_on();
        let time = match (self.to_steady?, is_dated) {
            (by, true) => shifted(self.stamp.date, by),
            (_, false) => self.steady(now),
        };
        let date = Date::new(time, self.stamp.writer);
        let sent_by = match door_of(self.stamp.writer) {
            _ if !is_dated || !self.has_lags || Mutant::EntryTrustsDoorsClock.is_on() => time,
            // This node's clock may have been corrected since the write came.
            0 => shifted(self.date, self.offset - self.padding),
            _ => self.steadily_counts_from(self.to_steady?),
        };
        Some(date.sent_by(sent_by))
    }

    /// From when its entries count at least, if it had been sent by this time of the node's.
    pub fn lag_until(&self, sent_by: Time) -> Time {
        match self.has_lags && self.to_steady.is_some() {
            true => shifted(sent_by, self.offset - self.padding),
            false => Time(0),
        }
    }

    /// None if the dates of entries cannot be held against it.
    #[inline]
    pub fn steady_seen(&self) -> Option<Time> {
        let by = self.to_steady.filter(|_| self.stamp.undated.is_none())?;
        // Or else the date of its client's own last write could make it late.
        let Stamp { date, seen, .. } = self.stamp;
        Some(shifted(
            if date - seen < CLOCK_ERROR {
                date.max(seen)
            } else {
                seen
            },
            by,
        ))
    }

    /// The cluster's time at one of this node's.
    #[inline]
    pub fn steady(&self, own: Time) -> Time {
        shifted(own, self.offset)
    }

    /// A write whose client has left is confirmed to nobody, so it counts from that client's last sign of life.
    /// Of the cluster's clock and the door's own, the one that makes that later is believed.
    #[inline]
    fn counts_from(&self) -> Time {
        let by_cluster = self.since.max(self.date).min(self.arrived);
        let ago = self.stamp.sent - self.stamp.seen.max(self.stamp.date);
        match Mutant::TrustDoorsClock.is_on() {
            true => by_cluster,
            false => by_cluster.max(Time(self.arrived.0.saturating_sub(ago.as_nanos() as u64))),
        }
    }

    /// The same on the cluster's clock, which also has the times from before this node's began.
    #[inline]
    fn steadily_counts_from(&self, to_steady: i64) -> Time {
        let (last, sent) = (self.stamp.seen.max(self.stamp.date), self.stamp.sent);
        let arrived = shifted(self.arrived, self.offset - self.padding);
        match Mutant::TrustDoorsClock.is_on() {
            true => shifted(last, to_steady).min(arrived),
            false => (shifted(last, to_steady).min(arrived)).max(earlier(arrived, sent - last)),
        }
    }

    #[inline]
    pub(super) fn deed(&self, now: Time) -> Deed {
        let (stamp, writer) = (&self.stamp, self.stamp.writer);
        let (at, date) = match stamp.undated {
            None if Mutant::RecordRunTime.is_on() => (now, Time::NEVER),
            None => (self.counts_from(), stamp.date),
            Some(_) => (now, Time::NEVER),
        };
        let is_vague = stamp.date > stamp.seen;
        Deed {
            writer,
            at,
            date,
            steady: (self.to_steady.filter(|_| stamp.undated.is_none())).map_or(Time(0), |by| {
                shifted(self.steadily_counts_from(by), self.margin)
            }),
            is_vague,
            trade: 0,
        }
    }
}

impl Clocks {
    #[inline]
    pub fn follow(&mut self, host: &mut dyn Host, level: Option<FeatureLevel>) {
        // Until it has learnt the cluster's time, the node goes by the doors.
        let is_shown = level >= Some(FeatureLevel::RELEASE_0_6) && self.shown.1 > Time(0);
        self.steady = (host.steady_clock()).or(is_shown.then_some(SteadyClock::new(self.shown.0)));
        self.is_borrowed =
            level >= Some(FeatureLevel::RELEASE_0_6) && host.steady_clock().is_none();
        self.has_lags = level >= Some(FeatureLevel::SHORT_PATHS);
        let hidden_pauses = host.take_hidden_pauses();
        self.lost_ns +=
            (hidden_pauses.as_nanos() as u64).min(LOST_NS_MAX.saturating_sub(self.lost_ns));
    }

    /// The cluster's time, if entries get dates.
    pub fn steady_time(&self, now: Time) -> Option<Time> {
        self.steady.map(|_| shifted(now, self.offset(now)))
    }

    /// The clock of undated stamps. It makes up for the pauses that are known.
    pub fn reading(&self, now: Time) -> Time {
        Time(now.0 + self.lost_ns)
    }

    /// The reverse.
    fn time_of(&self, reading: Time) -> Time {
        shifted(reading, -(self.lost_ns as i64))
    }

    /// What it shows now on the clock of another door's stamp.
    pub fn reading_for(&self, stamp: &Stamp, now: Time) -> Time {
        match stamp.undated {
            None => shifted(now, self.offset(now)),
            Some(_) => self.reading(now),
        }
    }

    /// The best guess.
    #[inline]
    fn offset(&self, now: Time) -> i64 {
        match self.steady {
            Some(it) => self.at_least_shown(it.offset(), 0, now),
            None => self.shown.0,
        }
    }

    #[inline]
    fn at_least_shown(&self, offset: i64, less: i64, now: Time) -> i64 {
        match self.shown.1 <= now && self.steady.is_some() {
            true => offset,
            false => offset.max(self.shown.0.saturating_sub(less)),
        }
    }

    /// A stamp that is on this node's clock, with the bounds of the cluster's.
    #[inline]
    fn bounded(&self, stamp: Stamp, now: Time) -> Timed {
        let bounds = match self.steady {
            Some(it) if Mutant::NoMargin.is_on() => Bounds::point(it.offset()),
            Some(it) => it.bounds(now),
            None => Bounds::point(self.shown.0.saturating_sub(self.padding)),
        };
        let offset = self.at_least_shown(bounds.greatest, 0, now);
        let least = self.at_least_shown(bounds.least, self.padding, now);
        Timed {
            offset,
            padding: offset.saturating_sub(least),
            margin: bounds.greatest.saturating_sub(least).max(0),
            error: Duration::from_nanos(offset.abs_diff(bounds.least)),
            has_lags: self.has_lags,
            ..Timed::local(stamp)
        }
    }

    /// Takes another door's stamp. One that was sent in the future shows a pause, in which earlier stamps have
    /// grown old. An undated one is put on this node's own clock.
    #[inline]
    pub fn adopt(&mut self, mut stamp: Stamp, arrived: Time, now: Time) -> Stamp {
        if stamp.undated.is_none() {
            // It shows as much after it has waited here.
            let waited = now - arrived;
            self.note_sending(stamp.sent + (waited - drift(waited)), now);
            return stamp;
        }
        let ahead_ns = stamp.sent.0.saturating_sub(now.0);
        if ahead_ns > self.lost_ns {
            // The pause was longer by the write's time on the way. Too long a one costs only round trips.
            self.lost_ns = ahead_ns.min(LOST_NS_MAX) + GRACE.as_nanos() as u64;
        }
        let Stamp {
            date,
            seen,
            deadline,
            sent,
            follows,
            ..
        } = &mut stamp;
        for time in [date, seen, deadline, sent].into_iter().chain(follows) {
            *time = self.time_of(*time);
        }
        stamp
    }

    #[inline]
    fn note_sending(&mut self, sent: Time, now: Time) {
        let shown = sent.0.wrapping_sub(now.0) as i64;
        let is_credible =
            |it: SteadyClock| shown.saturating_sub(it.offset()) <= DATES_KEPT.as_nanos() as i64;
        if shown > self.offset(now) && self.steady.is_none_or(is_credible) {
            // So much is no error of a clock. It is a pause, which may have ended well after the stamp was sent.
            let grace_ns = GRACE.as_nanos() as i64;
            let is_pause = (self.steady).is_some_and(|it| shown - it.offset() > grace_ns / 4);
            self.padding = if is_pause { grace_ns } else { 0 };
            self.shown = (shown + self.padding, now + GRACE);
            self.steady = self
                .steady
                .or(self.is_borrowed.then_some(SteadyClock::new(shown)));
        }
    }

    /// For a stamp that is adopted. Adding `to_steady` to its times gives the cluster's, unless it is undated.
    #[inline]
    pub fn time(&self, mut stamp: Stamp, to_steady: i64, arrived: Time, now: Time) -> Timed {
        let bounded = self.bounded(stamp, now);
        let offset = bounded.offset;
        // A repeat may name a time of this node's from before the clock went back.
        if stamp.seen > stamp.sent && stamp.seen != Time::NEVER && stamp.undated.is_none() {
            let arrival = shifted(arrived, offset.saturating_sub(to_steady));
            stamp.seen = stamp.seen.min(arrival.max(stamp.sent));
        }
        let by = stamp
            .undated
            .map_or(to_steady.saturating_sub(offset), |_| 0);
        Timed {
            date: shifted(stamp.date, by),
            since: shifted(stamp.seen, by),
            deadline: shifted(stamp.deadline, by),
            arrived,
            to_steady: self.steady.map(|_| to_steady),
            is_before_clock: (stamp.date.min(stamp.seen).0.checked_add_signed(by)).is_none()
                && by < 0
                || stamp.undated.is_some() && stamp.seen == Time(0),
            stamp,
            // A repeat may name this node's own guess of the time, and would be late for ever.
            is_unplaced: self.is_borrowed && stamp.undated.is_none() && !stamp.is_repeat,
            ..bounded
        }
    }

    /// For a stamp of this node's own. `last_date` keeps the dates of one connection from falling with the offset.
    #[inline]
    pub fn time_own(&self, stamp: Stamp, last_date: &mut Time, now: Time) -> Timed {
        let to_steady = self.steady.map(|clock| {
            *last_date = shifted(stamp.date, clock.bounds(stamp.date).least).max(*last_date);
            last_date.0.wrapping_sub(stamp.date.0) as i64
        });
        Timed {
            arrived: now,
            to_steady,
            ..self.bounded(stamp, now)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_sign_of_life_is_from_after_the_writes_arrival() {
        let ms = |it: u64| Time(it * 1_000_000);
        let seen = ms(600);
        let stamp = Stamp {
            seen,
            ..Stamp::fresh(ms(300), 1 << 63)
        };
        for (arrived, since) in [(310, 310), (700, 600), (290, 300)] {
            let timed = Clocks::default().time(stamp, 0, ms(arrived), ms(800));
            assert_eq!(timed.since, ms(since));
        }
    }
}
