//! How long a master waits for a backup before it leaves the head.
//!
//! A new head helps only if other disks are quicker just now. When all are slow or erratic, it adds to
//! their work. So a master that has waited for a backup gives other nodes a *trial*, which is one small
//! sync, and leaves the head only for those that pass it in a fraction of that wait.
//!
//! Before that, a backup is given twice the worst lag that *other* backups have lately shown, and never
//! less than a change of head takes. Leaving a head counts as such a lag, and so doubles the next wait.

use scatterback_protocol::{Addr, Average, Peak, Time, Timing};
use std::time::Duration;

/// How many times longer than usual a wait may grow at once.
const GROWTH_MAX: u32 = 8;
/// How many times longer backups get if nothing waits for them, or nothing says how long they should take.
const WEAK_SUSPICION: u32 = 64;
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
    /// Only for a master that shares its core with many: how long jurors have lately waited for theirs.
    crowding: Option<Peak>,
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
            crowding: None,
        }
    }

    /// Where nodes wait for cores, a spare that passes a trial has only been lucky, and a change of head
    /// lengthens all those waits.
    pub fn note_crowding(&mut self, trip: Duration, now: Time) {
        (self.crowding.get_or_insert_default()).add(trip, now, self.timing.lag_half_life());
    }

    /// Zero unless the master is in a crowd.
    pub fn wait_for_a_core(&self, now: Time) -> Duration {
        let trip = (self.crowding).map(|it| it.get(now, self.timing.lag_half_life()));
        trip.map_or(Duration::ZERO, |it| {
            self.timing.stall().max(it * GROWTH_MAX)
        })
    }

    /// Before other nodes get a trial. `their_lag` is the worst that the prompt backups have shown in
    /// this head.
    pub fn wait_for_one(&self, their_lag: Duration, now: Time) -> Duration {
        let lag = their_lag.max(self.lag.get(now, self.timing.lag_half_life()));
        let wait = (lag * 2).max(self.change_time.or_zero());
        (wait.max(self.wait_for_a_core(now)))
            .clamp(self.timing.hedge(), self.timing.slow_disk_max())
    }

    /// For a backup that says itself that it is slow. That is no guess, so lags do not matter.
    pub fn wait_for_slow_disk(&self) -> Duration {
        self.change_time.or_zero().max(self.timing.hedge())
    }

    pub fn wait_in_doubt(&self, now: Time) -> Duration {
        (self.wait_for_one(Duration::ZERO, now) * WEAK_SUSPICION).min(self.timing.slow_disk_max())
    }

    /// For late backups, if their successors have passed a trial in this time. A new head takes two
    /// such trips. It also costs three disks many more afterwards, which makes slow disks slower still.
    pub fn wait_beside_trial(&self, trip: Duration) -> Duration {
        let aftermath = trip.saturating_sub(self.timing.hedge() * 2) * TRIPS_PER_CHANGE;
        trip * 2 + aftermath.min(self.timing.slow_disk_max() * 2)
    }

    /// For an answer to a renewal. That needs no disk, but it does need a processor.
    pub fn wait_for_renewal(&self, now: Time) -> Duration {
        let stall = self.timing.stall();
        let round_trip = self.second_slowest.get(now, self.timing.lag_half_life());
        let wait =
            (self.change_time.or_zero().max(round_trip) * 2).clamp(stall, stall * GROWTH_MAX);
        wait.max(self.wait_for_a_core(now))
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
        let took = took.min(stall * GROWTH_MAX / 2);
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

    pub fn note_lag(&mut self, lag: Duration, now: Time) {
        self.lag.add(lag, now, self.timing.lag_half_life());
    }

    /// One outage of the coordinator must not make the master patient for long afterwards. Nor must its first head,
    /// which always waits for the store, and often for the cluster to form.
    pub fn note_change(&mut self, took: Duration) {
        let hedge = self.timing.hedge();
        let most = (self.change_time.get()).map_or(hedge, |it| it.max(hedge) * GROWTH_MAX);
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
    fn a_slow_first_head_does_not_make_later_changes_wait() {
        let mut hedging = Hedging::new(Timing::default(), Time(0));
        hedging.note_change(MS * 200);
        assert_eq!(hedging.wait_for_slow_disk(), MS * 5);
    }

    #[test]
    fn in_a_crowd_it_waits_many_times_as_long_as_jurors_wait_for_cores() {
        let (mut hedging, now) = (Hedging::new(Timing::default(), Time(0)), Time(0));
        hedging.note_crowding(MS, now);
        assert_eq!(hedging.wait_for_one(MS, now), MS * 100);
        hedging.note_crowding(MS * 150, now);
        assert_eq!(hedging.wait_for_one(MS, now), MS * 1200);
        assert_eq!(hedging.wait_for_renewal(now), MS * 1200);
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
            hedging.note_lag(waited, now);
            changes += 1;
        }
        assert!(changes < 35, "{changes}");
        let later = now + MS * 60_000;
        assert_eq!(hedging.wait_for_one(Duration::ZERO, later), MS * 5);
    }
}
