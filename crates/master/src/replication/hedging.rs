//! How long a master waits for a backup before it leaves the head.
//!
//! A new head helps when one backup is much later than the other two. When all disks are slow or
//! erratic, it only adds to their work. So a backup is given twice the worst lag that *other*
//! backups have lately shown, and never less than a change of head takes. Leaving a head counts as
//! such a lag, and so doubles the next wait. The master therefore leaves a lone straggler within
//! milliseconds, and among disks that all struggle it leaves a head only once in several seconds.

use scatterback_protocol::{Addr, Average, Peak, Time, Timing};
use std::time::Duration;

/// How many times longer a head waits when two of its backups are late, and again when all are.
const WEAKER_EVIDENCE: u32 = 8;
/// What a change of head costs a backup, with its spare files, its checkpoints and a deletion.
const TRIPS_PER_CHANGE: u32 = 16;
/// Changes of head that could wait take at most one part in this many of the time.
const CHANGING_SHARE: u32 = 20;

pub struct Hedging {
    timing: Timing,
    /// Of the backups of earlier heads.
    lag: Peak,
    /// From opening a head until it counts.
    change_time: Average<4>,
    /// The backup whose answer has lately taken longest.
    slowest: Option<(Addr, Peak)>,
    /// The longest that any other's has. One backup that paused says nothing about the next, but
    /// two say that the network or the processors are overloaded.
    second_slowest: Peak,
    /// Until then, the disks are not all taken for slow, because a trip has just been quick.
    quick_until: Time,
}

impl Hedging {
    /// At first nothing is known of the disks, and no connection has been made.
    pub fn new(timing: Timing, now: Time) -> Hedging {
        Hedging {
            timing,
            lag: Peak::new(timing.hedge() * 3 / 2, now),
            change_time: Average::default(),
            slowest: None,
            second_slowest: Peak::default(),
            quick_until: now,
        }
    }

    /// For the one backup that has not confirmed what the other two have. `their_lag` is the worst
    /// that those two have shown in this head.
    pub fn wait_for_one(&self, their_lag: Duration, now: Time) -> Duration {
        let lag = their_lag.max(self.lag.get(now, self.timing.lag_half_life()));
        let wait = (lag * 2).max(self.change_time.or_zero());
        wait.clamp(self.timing.hedge(), self.timing.slow_disk_max())
    }

    /// For a backup that says itself that it is slow. That is no guess, so lags do not matter.
    pub fn wait_for_slow_disk(&self) -> Duration {
        self.change_time.or_zero().max(self.timing.hedge())
    }

    pub fn wait_for_two(&self, now: Time) -> Duration {
        let wait = self.wait_for_one(Duration::ZERO, now) * WEAKER_EVIDENCE;
        wait.clamp(self.timing.slow_disk(), self.timing.slow_disk_max())
    }

    /// For any backup, if the quickest has needed this long. A change of head costs three disks
    /// several such trips each, most of them afterwards, and so makes slow disks slower still.
    /// One slow trip may have been a passing delay, so a long wait needs `lasting` slowness.
    pub fn wait_for_slow_syncs(&self, quickest_trip: Duration, lasting: Duration) -> Duration {
        let wait = |trip: Duration| trip.saturating_sub(self.timing.hedge() * 2) * TRIPS_PER_CHANGE;
        let most = wait(lasting).max(self.timing.slow_disk_unproven());
        (wait(quickest_trip).min(most)).min(self.timing.slow_disk_max() * 2)
    }

    /// Whether a lone late backup has taken so long, beside quick ones, that a machine which was
    /// slow a while ago is the better choice. A head that waits makes no more trips, so a quick one
    /// counts for as long as the wait in which it was made.
    pub fn is_overdue(&self, waited: Duration, now: Time) -> bool {
        let was_quick_since = now + self.timing.lately_quick() <= self.quick_until + waited;
        waited >= self.timing.overdue() && (now < self.quick_until || was_quick_since)
    }

    /// If all three disks are slow, the next three probably are too.
    pub fn wait_for_all(&self, now: Time) -> Duration {
        (self.wait_for_two(now) * WEAKER_EVIDENCE / 2).min(self.timing.slow_disk_max() * 2)
    }

    /// For an answer to a renewal. That needs no disk, but it does need a processor.
    pub fn wait_for_renewal(&self, now: Time) -> Duration {
        let stall = self.timing.stall();
        let round_trip = self.second_slowest.get(now, self.timing.lag_half_life());
        (self.change_time.or_zero().max(round_trip) * 2).clamp(stall, stall * WEAKER_EVIDENCE)
    }

    /// For the closes of the old head, before the coordinator is asked instead.
    pub fn wait_for_closes(&self, now: Time) -> Duration {
        self.wait_for_renewal(now) / 2
    }

    /// How long a head is kept, at least, when the reason for a new one can wait.
    pub fn between_changes(&self) -> Duration {
        let rest = self.timing.head_rest();
        (self.change_time.or_zero() * CHANGING_SHARE).clamp(rest.first, rest.longest)
    }

    /// A backup has answered after so long, perhaps about a head that was left for its silence.
    pub fn note_round_trip(&mut self, backup: Addr, took: Duration, now: Time) {
        let (timing, stall) = (self.timing, self.timing.stall());
        if took * 2 <= stall {
            return;
        }
        let took = took.min(stall * WEAKER_EVIDENCE / 2);
        let (slowest, peak) = self.slowest.get_or_insert((backup, Peak::default()));
        let longest = peak.get(now, timing.lag_half_life());
        if *slowest != backup {
            self.second_slowest
                .add(took.min(longest), now, timing.lag_half_life());
        }
        if took >= longest {
            *slowest = backup;
            peak.add(took, now, timing.lag_half_life());
        }
    }

    /// The quickest backup of a head has put something on its disk in this time.
    pub fn note_trip(&mut self, took: Duration, now: Time) {
        if took <= self.timing.slow_sync() {
            self.quick_until = now + self.timing.lately_quick();
        }
    }

    pub fn note_lag(&mut self, lag: Duration, now: Time) {
        self.lag.add(lag, now, self.timing.lag_half_life());
    }

    /// A head has been left because some of its backups had not confirmed a write in so long.
    pub fn note_hedge(&mut self, late_backups: usize, waited: Duration, now: Time) {
        let share = if late_backups == 1 {
            1
        } else {
            WEAKER_EVIDENCE
        };
        self.note_lag(waited / share, now);
    }

    /// One outage of the coordinator must not make the master patient for long afterwards.
    pub fn note_change(&mut self, took: Duration) {
        let most = self.change_time.or_zero().max(self.timing.hedge()) * WEAKER_EVIDENCE;
        self.change_time.add(took.min(most));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_lone_straggler_is_left_within_milliseconds() {
        let mut hedging = Hedging::new(Timing::default(), Time(0));
        hedging.note_change(MS * 3);
        assert_eq!(hedging.wait_for_one(MS, Time(0) + MS * 8000), MS * 5);
    }

    #[test]
    fn among_erratic_or_slow_disks_it_waits_longer() {
        let mut hedging = Hedging::new(Timing::default(), Time(0));
        assert_eq!(hedging.wait_for_one(MS * 30, Time(0)), MS * 60);
        (0..20).for_each(|_| hedging.note_change(MS * 500));
        assert!(hedging.wait_for_one(MS, Time(0)) > MS * 450);
    }

    #[test]
    fn it_bears_silence_longer_once_two_backups_have_proven_to_be_only_slow() {
        let backup = |port| Addr::from(([127, 0, 0, 1], port));
        let (mut hedging, now) = (Hedging::new(Timing::default(), Time(0)), Time(0));
        hedging.note_round_trip(backup(1), MS * 4000, now);
        hedging.note_round_trip(backup(1), MS * 3950, now);
        assert_eq!(hedging.wait_for_renewal(now), MS * 100);
        hedging.note_round_trip(backup(2), MS * 150, now);
        assert_eq!(hedging.wait_for_renewal(now), MS * 300);
        assert_eq!(hedging.wait_for_renewal(now + MS * 8000), MS * 100);
    }

    #[test]
    fn changes_that_do_not_help_become_rare_and_are_forgotten_later() {
        let (mut hedging, mut now, mut changes) =
            (Hedging::new(Timing::default(), Time(0)), Time(0), 0);
        while now < Time(0) + MS * 60_000 {
            let waited = hedging.wait_for_one(Duration::ZERO, now);
            now = now + waited;
            hedging.note_hedge(1, waited, now);
            changes += 1;
        }
        assert!(changes < 35, "{changes}");
        let later = now + MS * 60_000;
        assert_eq!(hedging.wait_for_one(Duration::ZERO, later), MS * 5);
    }
}
