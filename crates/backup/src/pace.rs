//! Pacing copies and deletions by the latency that they cause.
//!
//! The disk limit decides who goes first only while it is what holds work back. A real device does
//! a client's sync behind whatever it has already been given. So after each chunk a copy rests for
//! some multiple of the time that the chunk took. That multiple doubles whenever a batch of the
//! heads was slow, and shrinks a little whenever one was not. It settles where about one batch in a
//! hundred is slow. A noisy machine has slow batches whatever copies do, so no rest is long.
//! While a takeover waits for its copies, none is longer than its chunk took, so they have half of the disk's time.

use scatterback_protocol::message::Purpose;
use scatterback_protocol::{Average, Time};
use std::time::Duration;

/// A batch is slow if it takes this many times as long as batches do without copies.
const SLOW_FACTOR: u32 = 3;
/// But it is never slow below the first of these, and always above the second.
const SLOW_MIN: Duration = Duration::from_millis(3);
const SLOW_MAX: Duration = Duration::from_millis(24);
/// What is left of the multiple after a batch that was not slow.
const SHRINKING: f64 = 0.99;
/// The multiple is also halved in this time, since a disk with few heads gives few signals.
const HALF_LIFE: Duration = Duration::from_millis(400);
const MULTIPLE_MAX: f64 = 48.0;
/// For repair, and for the cleaner, which writes come to wait for if it falls behind.
const COPY_MULTIPLE_MAX: f64 = 12.0;
const TAKEOVER_MULTIPLE_MAX: f64 = 1.0;
const DELETION_MULTIPLE: f64 = 8.0;
/// With this, copies keep about a fortieth of the disk limit.
const COPY_REST_MAX: Duration = Duration::from_millis(100);
const DELETION_REST_MAX: Duration = Duration::from_millis(250);
/// How long after its last chunk a copy may still disturb a batch.
const WAKE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// Of the batches that had no copy near them.
    undisturbed: Average<64>,
    multiple: f64,
    multiple_at: Time,
    background_started: Time,
    last_copy: Option<Time>,
    copies_rest_until: Time,
    deletions_rest_until: Time,
    burst_until: Time,
}

impl Pace {
    /// Only the cleaner's copies can afford to wait out a burst.
    pub fn copies_rest_until(&self, purpose: Purpose) -> Time {
        match purpose {
            Purpose::Merged => self.copies_rest_until.max(self.burst_until),
            _ => self.copies_rest_until,
        }
    }

    pub fn deletions_rest_until(&self) -> Time {
        self.deletions_rest_until.max(self.burst_until)
    }

    pub fn background_starts(&mut self, now: Time) {
        self.background_started = now;
    }

    pub fn heads_written(&mut self, now: Time, took: Duration) {
        let slow = (self.undisturbed.or_zero() * SLOW_FACTOR).clamp(SLOW_MIN, SLOW_MAX);
        if self.last_copy.is_none_or(|at| now > at + WAKE) {
            self.undisturbed.add(took.min(slow));
        }
        let multiple = self.multiple(now);
        self.multiple = match took > slow {
            true => (multiple * 2.0 + 0.5).min(MULTIPLE_MAX),
            false => multiple * SHRINKING,
        };
        self.multiple_at = now;
    }

    /// All copies rest together, so it matters whether the backup `has_takeover` among them.
    pub fn copied(&mut self, now: Time, purpose: Purpose, has_takeover: bool) {
        let most = match purpose {
            Purpose::End => 0.0,
            _ if has_takeover => TAKEOVER_MULTIPLE_MAX,
            _ => COPY_MULTIPLE_MAX,
        };
        self.last_copy = Some(now);
        let rest = self.rest(now, self.multiple(now).min(most));
        self.copies_rest_until = now + rest.min(COPY_REST_MAX);
    }

    pub fn deleted(&mut self, now: Time) {
        let rest = self.rest(now, DELETION_MULTIPLE + self.multiple(now));
        self.deletions_rest_until = now + rest.min(DELETION_REST_MAX);
    }

    /// Clients' writes are about to need the whole disk until then.
    pub fn expect_burst(&mut self, until: Time) {
        self.burst_until = until;
    }

    fn multiple(&self, now: Time) -> f64 {
        self.multiple * 0.5f64.powf((now - self.multiple_at).div_duration_f64(HALF_LIFE))
    }

    fn rest(&self, now: Time, multiple: f64) -> Duration {
        (now - self.background_started).mul_f64(multiple)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The rest after a chunk of 2 ms, when 50 batches have taken so long during a copy.
    fn rest(pace: &mut Pace, now: &mut Time, batch: Duration) -> Duration {
        for _ in 0..50 {
            pace.background_starts(*now);
            *now = *now + MS * 2;
            pace.heads_written(*now, batch);
            pace.copied(*now, Purpose::Repair, false);
        }
        pace.copies_rest_until(Purpose::Repair) - *now
    }

    #[test]
    fn copies_rest_only_while_they_slow_the_heads() {
        let (mut pace, mut now) = (Pace::default(), Time(0));
        assert_eq!(rest(&mut pace, &mut now, MS), Duration::ZERO);
        assert_eq!(rest(&mut pace, &mut now, MS * 10), MS * 24);
        pace.copied(now, Purpose::Repair, true);
        assert_eq!(pace.copies_rest_until(Purpose::Replayed) - now, MS * 2);
        now = now + MS * 3000;
        assert!(rest(&mut pace, &mut now, MS) < MS);
    }

    #[test]
    fn a_disk_that_is_always_somewhat_slow_is_judged_by_its_own_standard() {
        let (mut pace, mut now) = (Pace::default(), Time(0));
        (0..500).for_each(|_| pace.heads_written(now, MS * 8));
        now = now + MS * 3000;
        assert!(rest(&mut pace, &mut now, MS * 10) < MS);
    }
}
