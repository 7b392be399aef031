//! Guesses about which of a head's backups are late or slow.
//!
//! Nothing here decides what is saved or how long the lease lasts. A wrong guess costs only a change
//! of head, or a wait.

use super::head::Answer;
use super::hedging::Hedging;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::disk::USUAL_WRITE_RATE;
use scatterback_protocol::{Addr, COPIES, Peak, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// A disk is slow if another of the same head is this many times as fast.
const SLOW_DISK_FACTOR: u32 = 8;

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
    /// The last few such trips that did not overlap, so that a passing delay shows in only one.
    separate_trips: [Duration; 3],
    /// When the newest of those trips ended.
    trip_ended: Time,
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
    /// These have not confirmed a write in time.
    Late(Vec<BackupId>),
    /// These say that their disks are far slower than another's, and would be late.
    Slow(Vec<BackupId>),
    /// The map says that the disks of these have failed.
    DiskFailed(Vec<BackupId>),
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
            separate_trips: Default::default(),
            trip_ended: now,
        };
        lateness.note_sent(0, now);
        lateness
    }

    /// The head has been sent up to this length.
    pub fn note_sent(&mut self, length: u32, now: Time) {
        self.unconfirmed.push_back(Unconfirmed {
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

    /// A backup holds more. Returns how long it took, if it is the first to confirm something.
    pub fn note_held(&mut self, from: Addr, held: Option<u32>, now: Time) -> Option<Duration> {
        let pace = self.paces.iter_mut().find(|it| it.backup.addr == from)?;
        let known = self.unconfirmed.partition_point(|it| it.held <= pace.held);
        let news = self.unconfirmed.range_mut(known..);
        let (mut first_confirmed, mut trip) = (now, None);
        for item in news.take_while(|item| item.held <= held) {
            if item.confirmed_at[0].is_none() && !pace.missed_open {
                self.quickest_trip = now - item.sent_at;
                trip = Some(self.quickest_trip);
                if item.sent_at >= self.trip_ended {
                    self.separate_trips.rotate_right(1);
                    (self.separate_trips[0], self.trip_ended) = (self.quickest_trip, now);
                }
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
        trip
    }

    /// Whether every backup has said how its disk fares.
    pub fn knows_disks(&self) -> bool {
        self.paces.iter().all(|it| it.write_rate.is_some())
    }

    /// Which backups are silent or late, or else when to look again. There is no hurry unless
    /// `writes_wait`. Some record waits for those that `lack_counter`.
    pub fn trouble(
        &self,
        hedging: &Hedging,
        writes_wait: bool,
        lack_counter: Vec<BackupId>,
        now: Time,
    ) -> Result<Trouble, Time> {
        let stalls_at = |pace: &Pace| {
            let since = pace.silent_since.unwrap_or(Time::NEVER);
            since + hedging.wait_for_renewal(now)
        };
        let silent_at = (self.paces.iter().map(stalls_at)).fold(Time::NEVER, Time::min);
        if now >= silent_at {
            return Ok(Trouble::Silent(self.those(|it| now >= stalls_at(it))));
        }
        let lasting = self.separate_trips.into_iter().min().unwrap_or_default();
        let for_slow_syncs = hedging.wait_for_slow_syncs(self.quickest_trip, lasting);
        let Some(oldest) = self.unconfirmed.front() else {
            if lack_counter.is_empty() {
                return Err(silent_at);
            }
            let late_at = self.progressed + hedging.wait_for_all(now).max(for_slow_syncs);
            return match now >= late_at {
                true => Ok(Trouble::Late(lack_counter)),
                false => Err(late_at.min(silent_at)),
            };
        };
        let late_at = match oldest.confirmed_at {
            [_, Some(second)] if writes_wait => {
                let others = self.paces.iter().filter(|it| it.held >= oldest.held);
                let their_lag = others.map(|it| self.lag_of(it, now)).max();
                // A new head would need about as long again for the same bytes.
                let resending = second - oldest.sent_at;
                second + resending + hedging.wait_for_one(their_lag.unwrap_or_default(), now)
            }
            [Some(first), _] => first + hedging.wait_for_two(now),
            [None, _] => {
                // A counter takes a second sync.
                let syncs = 1 + u32::from(!lack_counter.is_empty());
                oldest.sent_at.max(self.progressed) + hedging.wait_for_all(now) * syncs
            }
        };
        let since = oldest.confirmed_at[0].unwrap_or(oldest.sent_at);
        let late_at = late_at.max(since + for_slow_syncs);
        if now >= late_at {
            return Ok(Trouble::Late(self.those(|it| it.held < oldest.held)));
        }
        Err(late_at.min(silent_at))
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
