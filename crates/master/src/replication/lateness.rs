//! Guesses about which of a head's backups are late or slow.
//!
//! Nothing here decides what is saved or how long the lease lasts. A wrong guess costs only a change
//! of head, or a wait.

use super::head::Answer;
use super::hedging::Hedging;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::disk::USUAL_WRITE_RATE;
use scatterback_protocol::{Addr, COPIES, LogId, Peak, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// A disk is slow if another of the same head is this many times as fast.
const SLOW_DISK_FACTOR: u32 = 8;
/// A disk writes this much about as quickly as it passes a trial.
const SMALL_BYTES: u32 = 8 << 10;

/// How quickly one head's backups answer.
pub struct Lateness {
    timing: Timing,
    paces: Vec<Pace>,
    /// The open and the appends that some backup does not hold yet, in order.
    unconfirmed: VecDeque<Unconfirmed>,
    /// When a backup last came to hold more.
    progressed: Time,
    /// How long the quickest backup took over the newest thing that any has confirmed.
    quickest_trip: Duration,
    /// The nodes that have been given a trial, and when that last happened.
    trials: Vec<Trial>,
    tried: Time,
}

struct Trial {
    node: BackupId,
    /// When the newest that it has passed began, and how long it took.
    passed: Option<(Time, Duration)>,
}

/// A wait for some of the backups.
#[derive(Clone, Copy)]
struct Wait {
    backups: usize,
    since: Time,
    /// From then on, other nodes are tried.
    suspect_at: Time,
}

struct Pace {
    backup: BackupId,
    /// Since when it has owed an answer to a renewal, without a word.
    silent_since: Option<Time>,
    /// How many bytes of records it holds. None until it holds the digest.
    held: Option<u32>,
    /// How long after the quickest backup it confirms.
    lag: Peak,
    /// It answered only a repeat of the open. The time until then says nothing about its disk.
    missed_open: bool,
    /// The bytes a second that its disk takes, by its own word. None until it has answered.
    write_rate: Option<u32>,
}

struct Unconfirmed {
    /// What a backup holds once it has this.
    held: Option<u32>,
    is_small: bool,
    sent_at: Time,
    /// When the first backup confirmed it, and the second.
    confirmed_at: [Option<Time>; COPIES - 1],
}

/// A reason to leave a head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// A backup is gone, or has refused.
    Broken,
    /// These do not answer renewals, which need no disk.
    Silent(Vec<BackupId>),
    /// These are late with a write or a renewal, and others have shown that they are quicker.
    Late(Vec<BackupId>),
    /// These say that their disks are far slower than another's, and would be late.
    Slow(Vec<BackupId>),
    /// The map says that the disks of these have failed.
    DiskFailed(Vec<BackupId>),
    /// It does not count, and one that is on the spares of the earlier heads would.
    Uncounted,
}

impl Trouble {
    pub fn names(&self, backup: BackupId) -> bool {
        match self {
            Trouble::Broken | Trouble::Uncounted => false,
            Trouble::Silent(those)
            | Trouble::Late(those)
            | Trouble::Slow(those)
            | Trouble::DiskFailed(those) => those.contains(&backup),
        }
    }
}

impl Lateness {
    /// For a head whose open is being sent.
    pub fn new(backups: &[BackupId], timing: Timing, now: Time) -> Lateness {
        let pace = |&backup| Pace {
            backup,
            silent_since: None,
            held: None,
            lag: Peak::default(),
            missed_open: false,
            write_rate: None,
        };
        let mut lateness = Lateness {
            timing,
            paces: backups.iter().map(pace).collect(),
            unconfirmed: VecDeque::new(),
            progressed: now,
            quickest_trip: Duration::ZERO,
            trials: Vec::new(),
            tried: Time(0),
        };
        lateness.note_sent(0, now);
        lateness
    }

    /// The head has been sent up to this length.
    pub fn note_sent(&mut self, length: u32, now: Time) {
        let most_held = self.paces.iter().filter_map(|it| it.held).max();
        self.unconfirmed.push_back(Unconfirmed {
            is_small: length <= most_held.unwrap_or(0) + SMALL_BYTES,
            held: Some(length),
            sent_at: now,
            confirmed_at: [None; COPIES - 1],
        });
    }

    pub fn note_renewal(&mut self, now: Time) {
        for pace in &mut self.paces {
            pace.silent_since.get_or_insert(now);
        }
    }

    /// The backups have been asked for something that takes them a sync more.
    pub fn restart_wait(&mut self, now: Time) {
        self.progressed = now;
    }

    /// Takes any answer. The backup `owes_more` if a later renewal is under way.
    pub fn note_answer(&mut self, from: Addr, answer: Answer, owes_more: bool, now: Time) {
        for pace in self.paces.iter_mut().filter(|it| it.backup.addr == from) {
            if pace.write_rate.is_none() {
                let open = self.unconfirmed.front();
                pace.missed_open = open.is_some_and(|open| Time(answer.ticket) > open.sent_at);
            }
            pace.write_rate = Some(answer.write_rate.unwrap_or(USUAL_WRITE_RATE));
            pace.silent_since = owes_more.then_some(now);
        }
    }

    /// A backup holds more.
    pub fn note_held(&mut self, from: Addr, held: Option<u32>, now: Time) {
        let Some(pace) = self.paces.iter_mut().find(|it| it.backup.addr == from) else {
            return;
        };
        let known = self.unconfirmed.partition_point(|it| it.held <= pace.held);
        let news = self.unconfirmed.range_mut(known..);
        let mut first_confirmed = now;
        for item in news.take_while(|item| item.held <= held) {
            if item.confirmed_at[0].is_none() && !pace.missed_open {
                self.quickest_trip = now - item.sent_at;
            }
            first_confirmed = first_confirmed.min(item.confirmed_at[0].unwrap_or(now));
            if let Some(place) = item.confirmed_at.iter_mut().find(|at| at.is_none()) {
                *place = Some(now);
            }
        }
        if !std::mem::take(&mut pace.missed_open) {
            (pace.lag).add(now - first_confirmed, now, self.timing.lag_half_life());
        }
        (pace.held, self.progressed) = (held, now);
        let all_hold = self.paces.iter().map(|it| it.held).min().flatten();
        let done = self.unconfirmed.partition_point(|it| it.held <= all_hold);
        self.unconfirmed.drain(..done);
    }

    pub fn note_trials(&mut self, nodes: &[BackupId], now: Time) {
        for &node in nodes {
            if self.trials.iter().all(|it| it.node != node) {
                self.trials.push(Trial { node, passed: None });
            }
        }
        self.tried = now;
    }

    pub fn note_passed(&mut self, incarnation: LogId, began: Time, now: Time) {
        for trial in (self.trials.iter_mut()).filter(|it| it.node.incarnation == incarnation) {
            trial.passed = trial.passed.max(Some((began, now - began)));
        }
    }

    /// Release 0.2.0 answers a trial at once, as any other question. Its disk is taken to be as quick
    /// as the prompt backups', if there are any.
    pub fn note_echo(&mut self, incarnation: LogId, ticket: Time) {
        let oldest = self.unconfirmed.front();
        if ticket == self.tried && oldest.is_none_or(|it| it.confirmed_at[0].is_some()) {
            self.note_passed(incarnation, ticket, ticket + self.quickest_trip);
        }
    }

    /// The nodes that have passed a trial, those of the newest first.
    pub fn successors(&self) -> Vec<BackupId> {
        let mut passed = Vec::from_iter(
            self.trials
                .iter()
                .filter_map(|it| Some((it.passed?, it.node))),
        );
        passed.sort_by_key(|&((began, took), _)| (std::cmp::Reverse(began), took));
        passed.into_iter().map(|(_, node)| node).collect()
    }

    /// Whether every backup has said how its disk fares.
    pub fn knows_disks(&self) -> bool {
        self.paces.iter().all(|it| it.write_rate.is_some())
    }

    /// Which backups are silent or late, or else when to look again. There is no hurry unless
    /// `writes_wait`. Some record waits for those that `lack_counter`. A backup that has been silent for
    /// `silence_max` is given up without a trial of others, since the lease may depend on it.
    pub fn trouble(
        &self,
        hedging: &Hedging,
        (writes_wait, lack_counter): (bool, Vec<BackupId>),
        silence_max: Duration,
        now: Time,
    ) -> Result<Trouble, Time> {
        let silence = self.silence(hedging, now);
        let silent_at = silence.map_or(Time::NEVER, |it| it.since + silence_max);
        if now >= silent_at {
            let has_stalled = |it: &Pace| it.silent_since.is_some_and(|it| now >= it + silence_max);
            return Ok(Trouble::Silent(self.those(has_stalled)));
        }
        let late_at = self.outrun_at(
            self.wait(hedging, (writes_wait, lack_counter.len()), now),
            hedging,
        );
        if now >= late_at {
            let lack = |oldest: &Unconfirmed| self.those(|it| it.held < oldest.held);
            return Ok(Trouble::Late(
                self.unconfirmed.front().map_or(lack_counter, lack),
            ));
        }
        let outrun_at = self.outrun_at(silence, hedging);
        if now >= outrun_at {
            let since = silence.map(|it| it.since);
            return Ok(Trouble::Late(self.those(|it| it.silent_since == since)));
        }
        Err(silent_at.min(late_at).min(outrun_at))
    }

    /// When other nodes are next to be tried. One slow trial may have met a passing delay, so there is
    /// another each time that the wait has doubled.
    pub fn trial_due(&self, hedging: &Hedging, need: (bool, usize), now: Time) -> Time {
        let due = |wait: Wait| {
            let pause = (self.tried - wait.since)
                .min(self.timing.reachability().max(self.slowest_trial() * 4));
            wait.suspect_at.max(self.tried + pause)
        };
        let waits = [self.wait(hedging, need, now), self.silence(hedging, now)];
        waits
            .into_iter()
            .flatten()
            .map(due)
            .fold(Time::NEVER, Time::min)
    }

    /// Whether others have been tried already during the present wait for a disk.
    pub fn has_tried(&self) -> bool {
        self.tried > self.progressed
    }

    fn slowest_trial(&self) -> Duration {
        let passed = self.trials.iter().filter_map(|it| it.passed);
        passed.map(|(_, took)| took).max().unwrap_or_default()
    }

    fn silence(&self, hedging: &Hedging, now: Time) -> Option<Wait> {
        let silent = || self.paces.iter().filter_map(|it| it.silent_since);
        let since = silent().min()?;
        Some(Wait {
            backups: silent().filter(|&it| it == since).count(),
            since,
            suspect_at: since + hedging.wait_for_renewal(now),
        })
    }

    /// The wait for the oldest thing that some backup's disk lacks.
    fn wait(
        &self,
        hedging: &Hedging,
        (writes_wait, lack_counter): (bool, usize),
        now: Time,
    ) -> Option<Wait> {
        let Some(oldest) = self.unconfirmed.front() else {
            return (lack_counter > 0).then(|| Wait {
                backups: lack_counter,
                since: self.progressed,
                suspect_at: self.progressed
                    + self.quickest_trip * 2
                    + hedging.wait_for_one(Duration::ZERO, now),
            });
        };
        let prompt = || self.paces.iter().filter(|it| it.held >= oldest.held);
        let their_lag = prompt().map(|it| self.lag_of(it, now)).max();
        let patience = match writes_wait && (their_lag.is_some() || oldest.is_small) {
            true => hedging.wait_for_one(their_lag.unwrap_or_default(), now),
            false => hedging.wait_in_doubt(now),
        };
        let (since, trip) = match oldest.confirmed_at.into_iter().flatten().last() {
            Some(confirmed_at) => (oldest.sent_at, confirmed_at - oldest.sent_at),
            None => (oldest.sent_at.max(self.progressed), self.quickest_trip),
        };
        Some(Wait {
            backups: self.paces.len() - prompt().count(),
            since,
            // A new head would need about as long again for the same bytes.
            suspect_at: since + trip * 2 + patience,
        })
    }

    /// When this wait has become so long that those which have passed a trial during it are the better
    /// choice. A head has only two spares, so two will do for three backups.
    fn outrun_at(&self, wait: Option<Wait>, hedging: &Hedging) -> Time {
        let Some(wait) = wait.filter(|it| self.tried > it.since) else {
            return Time::NEVER;
        };
        let passed = self.trials.iter().filter_map(|it| it.passed);
        let mut trips = Vec::from_iter(passed.filter(|it| it.0 > wait.since).map(|it| it.1));
        trips.sort_unstable();
        trips
            .get(wait.backups.clamp(1, COPIES - 1) - 1)
            .map_or(Time::NEVER, |&trip| {
                wait.suspect_at
                    .max(wait.since + hedging.wait_beside_trial(trip))
            })
    }

    /// The backups whose disks are slow, and would need longer than `bearable` until they hold a
    /// head of this length.
    pub fn slow_backups(&self, length: usize, bearable: Duration) -> Vec<BackupId> {
        let fastest = self.paces.iter().filter_map(|it| it.write_rate).max();
        self.those(|pace| {
            pace.write_rate.zip(fastest).is_some_and(|(rate, fastest)| {
                let lacks = length - pace.held.unwrap_or(0) as usize;
                rate < fastest / SLOW_DISK_FACTOR
                    && lacks as f64 > f64::from(rate) * bearable.as_secs_f64()
            })
        })
    }

    /// For how long the oldest thing that some backup lacks has been on its way.
    pub fn waited(&self, now: Time) -> Duration {
        (self.unconfirmed.front()).map_or(Duration::ZERO, |it| now - it.sent_at)
    }

    /// The lag of the second worst backup, which one straggler does not distort.
    pub fn usual_lag(&self, now: Time) -> Duration {
        let mut lags = Vec::from_iter(self.paces.iter().map(|it| self.lag_of(it, now)));
        lags.sort_unstable();
        lags.into_iter().nth_back(1).unwrap_or_default()
    }

    fn lag_of(&self, pace: &Pace, now: Time) -> Duration {
        pace.lag.get(now, self.timing.lag_half_life())
    }

    fn those(&self, chosen: impl Fn(&Pace) -> bool) -> Vec<BackupId> {
        let paces = self.paces.iter().filter(|it| chosen(it));
        paces.map(|it| it.backup).collect()
    }
}
