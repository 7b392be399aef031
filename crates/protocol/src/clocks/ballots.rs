//! The time by which keys expire at feature level 8 (rule: steps-need-a-word). This file goes with that level.
//!
//! Each node asks other machines for their wall clocks, and counts a [`Ballot`] of its own. A clock is kept as its
//! *offset*, which is how many milliseconds it is ahead of the asker's monotonic clock, so that readings of different
//! moments can be compared.

use super::{TOLERANCE_MS, agree, is_most};
use crate::steady::median;
use crate::{Addr, COPIES, Clock, LogId, Time, Timing};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

/// A step back is followed without a word once it has lasted this long. It may be the mending of fast clocks,
/// by which absolute deadlines come early.
pub const LASTING_STEP: Duration = Duration::from_secs(120);

/// [`Hearsay`] goes back once no report has borne it out for this long.
const HEARSAY_LASTS: Duration = Duration::from_secs(5);
/// It takes no report that may be older than this.
const REPORT_AGE_MAX_MS: u64 = TOLERANCE_MS / 2;
/// Two clocks of one machine that have not moved apart may seem to have done so by this much.
const JITTER_MS: i64 = 10;

/// A node's answer to [`ToNode::AskTime`](crate::message::ToNode::AskTime).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ClockReading {
    #[n(0)]
    pub log: LogId,
    /// From the question. It shows the asker how old the reading may be.
    #[n(1)]
    pub asked_at: u64,
    /// The node's monotonic clock.
    #[n(2)]
    pub read_at: u64,
    /// Its machine's wall clock.
    #[n(3)]
    pub wall_ms: u64,
    /// The time that it keeps. None until it has first learnt one.
    #[n(4)]
    pub cluster_ms: Option<u64>,
    /// In this version of the map the expiry watermark lies in the future, and the node has saved a
    /// tombstone for each of its keys that expires up to then.
    #[n(5)]
    pub swept_for_map: Option<u64>,
    /// Its [`Hearsay`], while it keeps no time.
    #[n(6)]
    pub heard_ms: Option<u64>,
    /// For so much longer its time rests only on clocks that may have been fast at boot. A node without a time says
    /// for how long one that is now taken from the clocks will.
    #[n(7)]
    pub on_trial_for: Option<Duration>,
}

/// The cluster's time, as a process that keeps none has heard it and carries it on. Every such process passes it on, so
/// that nodes which restart see a step for as long as any node or coordinator has been running (rule: steps-need-a-word).
///
/// A delay or a hidden pause only makes a report too early, so the latest one counts. One that may have been held up
/// is only a *rumour*, and is not passed on: if no other followed, it would bar right clocks for good.
#[derive(Default)]
pub struct Hearsay {
    /// These are timed in the next poll, whose clock is read after they have arrived. Each comes with this process's
    /// monotonic clock from before it was made.
    arrived_ms: Vec<(u64, Option<u64>)>,
    offset: Option<i64>,
    /// Since when all reports have been earlier than that, and the latest of those.
    earlier: Option<(Time, i64)>,
    /// When the last one came, and its offset.
    rumour: Option<(Time, i64)>,
    /// The clocks when they were last read.
    last: Option<Clock>,
    /// What the wall clock has gained on the monotonic one since `offset` was set, without its jumps.
    wall_gain_ms: i64,
}

/// Shows the receiver of a message how old that may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Postmark {
    /// The sender's monotonic clock.
    #[n(0)]
    sender_ms: u64,
    /// The least that the receiver's showed then, by the last postmark from there.
    #[n(1)]
    receiver_ms: Option<u64>,
}

/// By how many milliseconds each peer's monotonic clock is at least ahead of this process's.
#[derive(Default)]
pub struct Postmarks(BTreeMap<Addr, i64>);

/// What one machine says, as offsets.
#[derive(Clone, Copy, Debug)]
pub struct Vote {
    pub wall: i64,
    pub kept: Option<i64>,
}

/// The answers to one round of questions.
pub struct Ballot {
    /// One for each machine that has answered, the asker's own included.
    pub votes: Vec<Vote>,
    /// How many machines were asked, the asker's own included.
    pub asked: usize,
    /// Those are all that are up.
    pub is_census: bool,
    /// See `machine_count`.
    pub machines: usize,
    /// The times to which the wall clocks may step, by an operator's word.
    pub accepted: Option<RangeInclusive<i64>>,
    /// Clocks from here on have stepped ahead, by a time that the asker has heard earlier, or else by
    /// [`crate::map::ClusterMap::clock_step_ms`].
    pub recorded_step: Option<i64>,
    /// The clocks have been behind the asker's time for [`LASTING_STEP`].
    pub has_step_lasted: bool,
}

/// Times the wait for machines that do not answer. It begins anew whenever more have answered.
#[derive(Default)]
pub struct Patience {
    most_heard: usize,
    since: Time,
}

impl Postmarks {
    pub fn stamp(&self, to: Addr, now: Time) -> Option<Box<Postmark>> {
        let sender_ms = now.0 / 1_000_000;
        let receiver_ms = (self.0.get(&to)).map(|&it| sender_ms.saturating_add_signed(it));
        Some(Box::new(Postmark {
            sender_ms,
            receiver_ms,
        }))
    }

    /// Returns the least that this process's monotonic clock showed when the message was sent.
    pub fn read(&mut self, from: Addr, postmark: Option<&Postmark>, now: Time) -> Option<u64> {
        let lead = Vote::new(now, postmark?.sender_ms, None).wall;
        self.0.insert(from, lead);
        postmark?.receiver_ms
    }
}

impl Hearsay {
    /// The report was made after this process's monotonic clock showed `since_ms`.
    pub fn hear(&mut self, cluster_ms: Option<u64>, since_ms: Option<u64>) {
        self.arrived_ms.extend(cluster_ms.map(|it| (it, since_ms)));
    }

    /// Comes before each poll. A slow monotonic clock alone would in the end bar right clocks.
    pub fn follow_wall(&mut self, clock: Clock) {
        let last = self.last.replace(clock).unwrap_or(clock);
        let offset = |it: Clock| Vote::new(it.now, it.wall_ms, None).wall;
        let gain_ms = offset(clock).saturating_sub(offset(last));
        // A monotonic clock may be slow by a twelfth.
        let drift_ms = ((clock.now - last.now) / 11).as_millis() as i64;
        if gain_ms.saturating_abs() <= drift_ms + JITTER_MS {
            self.wall_gain_ms += gain_ms;
        }
    }

    pub fn poll(&mut self, now: Time) {
        let mut heard = None;
        for (cluster_ms, since_ms) in self.arrived_ms.drain(..) {
            let offset = Vote::new(now, cluster_ms, None).wall;
            // Clocks drift, so the sender may have put this one a little in the future.
            let is_prompt = |it: u64| it.abs_diff(now.0 / 1_000_000) <= REPORT_AGE_MAX_MS;
            match since_ms.is_some_and(is_prompt) {
                true => heard = heard.max(Some(offset)),
                false => self.rumour = self.rumour.max(Some((now, offset))),
            }
        }
        let Some(heard) = heard else {
            return;
        };
        let (since, latest) = self.earlier.take().unwrap_or((now, heard));
        let latest = latest.max(heard);
        match Some(latest) >= self.offset() || now >= since + HEARSAY_LASTS {
            true => (self.offset, self.wall_gain_ms) = (Some(latest), 0),
            false => self.earlier = Some((since, latest)),
        }
    }

    pub fn offset(&self) -> Option<i64> {
        Some(
            self.offset?
                .saturating_add((self.wall_gain_ms - JITTER_MS).max(0)),
        )
    }

    /// The offset that clocks must not be ahead of. A rumour stands in until a prompt report has had time to come.
    pub fn bar(&self, now: Time, timing: Timing) -> Option<i64> {
        let rumour = (self.rumour).filter(|(came, _)| now < *came + timing.rumour());
        self.offset().or(rumour.map(|(_, offset)| offset))
    }

    /// Rounding can gain almost a millisecond each time that it is passed on, so one is taken off.
    pub fn ms(&self, now: Time) -> Option<u64> {
        Some((now.0 / 1_000_000).saturating_add_signed(self.offset()?.saturating_sub(1)))
    }
}

impl ClockReading {
    /// None for a reading that was held up on its way, which would pass for that of a slow clock. One
    /// that was asked for in the future answers a process from before this machine rebooted.
    pub fn vote(&self, now: Time, timing: Timing) -> Option<Vote> {
        let (asked_at, tolerance) = (Time(self.asked_at), Duration::from_millis(TOLERANCE_MS));
        let took_max = timing.failure_timeout.clamp(tolerance / 2, tolerance);
        let is_prompt = asked_at <= now && now - asked_at <= took_max;
        is_prompt.then(|| {
            Vote::new(
                asked_at + (now - asked_at) / 2,
                self.wall_ms,
                self.cluster_ms,
            )
        })
    }
}

impl Vote {
    pub fn new(at: Time, wall_ms: u64, kept_ms: Option<u64>) -> Vote {
        let offset = |ms: u64| (ms as i64).saturating_sub((at.0 / 1_000_000) as i64);
        Vote {
            wall: offset(wall_ms),
            kept: kept_ms.map(offset),
        }
    }
}

impl Ballot {
    /// The cluster's time, if the votes settle it. `asker` is one of them.
    ///
    /// Wall clocks decide only as a majority of all machines. So the loss of right machines gives
    /// wrong ones no say: the cluster then goes on from the time that its nodes keep.
    ///
    /// It also takes such a majority to part the asker from its own wall clock. The median may be a
    /// wrong clock that some right ones only just agree with.
    pub fn verdict(&self, asker: Vote) -> Option<i64> {
        let (walls, own) = (self.walls(), asker.kept);
        let is_outvoted = is_most(walls.len() - agreeing(&walls, asker.wall), self.machines);
        let by_walls = match majority(walls, self.machines) {
            Some(time) if !self.may_follow(time) => return self.time_before_step(own),
            time => time.map(|it| if is_outvoted { it } else { asker.wall }),
        };
        by_walls.or_else(|| {
            let kept = self.kept_time()?;
            let left = own.filter(|&it| !agree(it, kept));
            // A wall clock that bears the asker out may show a correction which its node has yet to
            // follow.
            let supports = |it: &&Vote| {
                agree(it.kept.unwrap_or(it.wall), kept)
                    && !left.is_some_and(|own| agree(it.wall, own))
            };
            let supporters = self.votes.iter().filter(supports).count();
            // For an asker that has no time, the time that others keep wins a tie.
            let machines = self.asked - usize::from(own.is_none());
            let is_unopposed = match self.is_census {
                true => self.votes.len() == self.asked && !self.is_split(),
                false => left.is_none(),
            };
            (is_most(supporters, machines) && is_unopposed).then_some(kept)
        })
    }

    /// Whether wall clocks that agree on this time may set it (rule: steps-need-a-word).
    fn may_follow(&self, time: i64) -> bool {
        let kept = self.kept();
        let behind = kept.iter().filter(|&&it| is_behind(it, time));
        match self.accepted.as_ref().is_some_and(|it| it.contains(&time)) {
            true => true,
            // A machine that has yet to answer may keep a time.
            false if kept.is_empty() => {
                self.is_complete_census() && self.recorded_step.is_none_or(|it| time < it)
            }
            false if self.is_step_back(time) => self.has_step_lasted,
            false => behind.count() * 2 <= kept.len(),
        }
    }

    /// Whether a running node's clock may have gone back to this time, and no node has followed yet. Once one has, all do, so
    /// that they keep one time.
    fn is_step_back(&self, time: i64) -> bool {
        let has_stepped = |it: &Vote| it.kept.is_some() && agree(it.wall, time);
        self.kept().into_iter().all(|it| is_behind(time, it))
            && (self.votes.iter().any(has_stepped) || !self.is_complete_census())
    }

    /// Whether most of these wall clocks agree on an earlier time.
    pub fn is_behind(&self, own: i64) -> bool {
        majority(self.walls(), self.asked).is_some_and(|it| is_behind(it, own))
    }

    /// The middle one of the times that these machines keep.
    pub fn kept_time(&self) -> Option<i64> {
        median(self.kept())
    }

    /// The time from which the wall clocks have stepped ahead. Machines that stood still and were then put
    /// right keep such a time too, so a few of them settle nothing.
    fn time_before_step(&self, own: Option<i64>) -> Option<i64> {
        let (kept, time) = (self.kept(), self.kept_time()?);
        let keepers = kept.iter().filter(|&&it| agree(it, time)).count();
        let is_unopposed = keepers == kept.len()
            && is_most(keepers, self.asked - usize::from(own.is_none()))
            && (!self.is_census || self.is_complete_census());
        // Errors of measurement would add up if each node took the median in each round.
        (is_unopposed || is_most(keepers, self.machines))
            .then(|| own.filter(|&it| agree(it, time)).unwrap_or(time))
    }

    fn is_complete_census(&self) -> bool {
        self.is_census && self.votes.len() == self.asked
    }

    /// Whether some machine keeps another time than most, which its wall clock bears out, and which the
    /// missing machines could prove right. A clock that drifts or stands still takes the kept time with
    /// it, so nobody can tell then who has erred.
    pub fn is_split(&self) -> bool {
        let (walls, middle) = (self.walls(), self.kept_time());
        let is_rival = |&Vote { wall, kept }: &Vote| {
            (kept.zip(middle)).is_some_and(|(it, middle)| agree(it, wall) && !agree(it, middle))
                && self.may_win(&walls, wall)
        };
        self.is_census
            && self.votes.iter().any(is_rival)
            && majority(walls, self.machines).is_none()
    }

    /// Whether most of these wall clocks agree on another time.
    pub fn outvotes(&self, own: i64) -> bool {
        majority(self.walls(), self.asked).is_some_and(|it| !agree(it, own))
    }

    /// Whether any machine keeps another time.
    pub fn disputes(&self, own: i64) -> bool {
        self.kept().into_iter().any(|it| !agree(it, own))
    }

    /// The time for an asker that has no verdict and needs one. If no majority can agree, the slowest half
    /// may, since no clock then says that a key expires early. If the missing machines `are_given_up`, half of all will do, since
    /// no majority can then contradict them. Fewer could all be wrong, and never decide.
    pub fn last_resort(&self, are_given_up: bool) -> Option<i64> {
        let walls = self.walls();
        let may_win = |&wall: &i64| self.may_win(&walls, wall);
        let is_half =
            |&wall: &i64| agreeing(&walls, wall) * 2 >= self.machines && self.may_follow(wall);
        let slowest = || walls.first().copied().filter(is_half);
        let are_enough = self.votes.len() >= self.machines.min(COPIES);
        let time = match self.votes.len() >= self.machines || !walls.iter().any(may_win) {
            true => self.kept_time().or_else(slowest).filter(|_| are_enough),
            false => walls.iter().copied().find(|it| are_given_up && is_half(it)),
        };
        // A majority that has given no verdict has stepped.
        time.filter(|_| self.is_census && majority(self.walls(), self.machines).is_none())
    }

    /// Whether the machines that have not answered could give this one of the `walls` a majority.
    fn may_win(&self, walls: &[i64], wall: i64) -> bool {
        let missing = self.machines.saturating_sub(self.votes.len());
        is_most(agreeing(walls, wall) + missing, self.machines)
    }

    fn walls(&self) -> Vec<i64> {
        let mut walls = Vec::from_iter(self.votes.iter().map(|it| it.wall));
        walls.sort_unstable();
        walls
    }

    fn kept(&self) -> Vec<i64> {
        Vec::from_iter(self.votes.iter().filter_map(|it| it.kept))
    }
}

impl Patience {
    /// Whether the machines that are missing from this ballot are given up.
    pub fn is_over(&mut self, ballot: &Ballot, now: Time, timing: Timing) -> bool {
        if ballot.votes.len() > self.most_heard {
            (self.most_heard, self.since) = (ballot.votes.len(), now);
        }
        now >= self.since + timing.missing_clocks()
    }
}

fn is_behind(one_ms: i64, other_ms: i64) -> bool {
    one_ms < other_ms && !agree(one_ms, other_ms)
}

/// The median of these clocks, if most of so many machines agree with it.
fn majority(mut clocks: Vec<i64>, machines: usize) -> Option<i64> {
    clocks.sort_unstable();
    let median = *clocks.get(clocks.len().checked_sub(1)? / 2)?;
    is_most(agreeing(&clocks, median), machines).then_some(median)
}

/// The clocks must be in order.
fn agreeing(clocks: &[i64], with: i64) -> usize {
    let first = clocks.partition_point(|&it| is_behind(it, with));
    clocks[first..].partition_point(|&it| agree(it, with))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They can still recover a log, and serve its reads.
    #[test]
    fn two_machines_come_by_a_time_if_they_are_half_of_all() {
        let time = |machines, are_given_up| {
            let ballot = Ballot {
                votes: vec![Vote::new(Time(0), 7, None); 2],
                asked: 2,
                is_census: true,
                machines,
                accepted: None,
                recorded_step: None,
                has_step_lasted: false,
            };
            ballot.last_resort(are_given_up)
        };
        assert_eq!(
            [time(4, true), time(4, false), time(5, true)],
            [Some(7), None, None]
        );
    }

    #[test]
    fn without_a_majority_only_the_slowest_half_of_the_clocks_sets_a_time() {
        let time = |hours: &[i64]| {
            let vote = |&it: &i64| Vote {
                wall: it * 3_600_000,
                kept: None,
            };
            let ballot = Ballot {
                votes: hours.iter().map(vote).collect(),
                asked: hours.len(),
                is_census: true,
                machines: hours.len(),
                accepted: None,
                recorded_step: None,
                has_step_lasted: false,
            };
            ballot.last_resort(true)
        };
        assert_eq!([time(&[0, 0, 2, 4, 6]), time(&[0, 2, 2, 4])], [None; 2]);
        assert_eq!([time(&[0]), time(&[0, 0, 2, 2])], [Some(0); 2]);
    }

    /// Three of seven clocks creep ahead, and have just left the asker's tolerance but not its neighbour's.
    #[test]
    fn a_right_clock_is_not_corrected_by_wrong_ones_with_a_right_one_between() {
        let vote = |wall| Vote {
            wall,
            kept: Some(wall),
        };
        for sign in [1, -1] {
            let ballot = Ballot {
                votes: [0, 1, 2001, 2001, 2001].map(|it| vote(sign * it)).into(),
                asked: 5,
                is_census: true,
                machines: 7,
                accepted: None,
                recorded_step: None,
                has_step_lasted: false,
            };
            assert_eq!(ballot.verdict(vote(0)), Some(0));
        }
    }

    #[test]
    fn hearsay_follows_a_time_that_has_gone_back_but_no_report_that_was_held_up() {
        let mut hearsay = Hearsay::default();
        // The fourth has waited out a pause.
        let reports = [(1, 101), (2, 100), (3, 103), (60, 104), (61, 161)];
        let step_back = [(62, 62), (65, 65), (68, 68)];
        let offsets = reports.iter().chain(&step_back).map(|&(now, heard)| {
            hearsay.hear(Some(heard * 1000), Some(now * 1000));
            hearsay.poll(Time(0) + Duration::from_secs(now));
            hearsay.offset().unwrap() / 1000
        });
        assert!(offsets.eq([100, 100, 100, 100, 100, 100, 100, 0]));
    }

    #[test]
    fn a_report_that_may_be_late_bars_clocks_for_a_while_and_is_not_passed_on() {
        let (timing, at) = (Timing::default(), |it| Time(0) + Duration::from_secs(it));
        let (peer, teller) = (Addr::from(([10, 0, 0, 1], 1)), &mut Postmarks::default());
        let (hearer, hearsay) = (&mut Postmarks::default(), &mut Hearsay::default());
        let mut hear = |postmark: Option<Box<Postmark>>, now| {
            let since_ms = hearer.read(peer, postmark.as_deref(), now);
            hearsay.hear(Some(now.0 / 1_000_000 + 7), since_ms);
            hearsay.poll(now);
            let bars = [now, now + timing.rumour()].map(|it| hearsay.bar(it, timing));
            (bars, hearsay.ms(now).is_some())
        };
        // The teller's clock is 500 s ahead.
        let rumour = ([Some(7), None], false);
        assert_eq!(hear(teller.stamp(peer, at(510)), at(10)), rumour);
        let question = Postmarks::default().stamp(peer, at(20));
        teller.read(peer, question.as_deref(), at(520));
        assert_eq!(hear(teller.stamp(peer, at(530)), at(32)), rumour);
        assert_eq!(
            hear(teller.stamp(peer, at(590)), at(90)),
            ([Some(7); 2], true)
        );
    }

    #[test]
    fn hearsay_follows_a_wall_clock_that_gains_slowly_but_not_one_that_jumps_or_loses() {
        let offset = |gain_ms: i64| {
            let mut hearsay = Hearsay::default();
            hearsay.hear(Some(0), Some(0));
            for second in 0..=100 {
                let now = Time(0) + Duration::from_secs(second);
                let wall_ms = second * 1000_u64.saturating_add_signed(gain_ms);
                hearsay.follow_wall(Clock { now, wall_ms });
                hearsay.poll(now);
            }
            hearsay.offset().unwrap()
        };
        assert_eq!([60, 200, -60].map(offset), [6000 - JITTER_MS, 0, 0]);
    }

    /// Half of the delay would pass for an error of the clock.
    #[test]
    fn a_long_failure_timeout_lets_no_slow_reading_count() {
        let failure_timeout = Duration::from_secs(10);
        let counts = |seconds| {
            let now = Time(0) + Duration::from_secs(seconds);
            (ClockReading::default().vote(now, Timing { failure_timeout })).is_some()
        };
        assert!(counts(2) && !counts(8));
    }

    #[test]
    fn a_time_that_is_passed_to_and_fro_does_not_creep_ahead() {
        let (mut teller, mut ms) = (Hearsay::default(), 1_000_000);
        for hop in 0..1000 {
            // Each hears it just before its clock's millisecond ends, and tells it just after.
            let heard_at = Time(hop * 1_000_000 + 999_999);
            teller.hear(Some(ms), Some(hop));
            teller.poll(heard_at);
            ms = std::mem::take(&mut teller)
                .ms(Time(heard_at.0 + 1))
                .unwrap();
        }
        assert_eq!(ms, 1_000_000);
    }
}
