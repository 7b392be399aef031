//! Background work gives way when the disk is slower than its limit says.
//!
//! The limit decides who goes first only while it is what holds work back. A disk that others use too, or
//! that takes long over a deletion, fills up below the limit, and then clients' writes queue behind
//! copies. So background work rests in proportion to how long it, and the heads' batches, are taking.

use scatterback_protocol::Time;
use scatterback_protocol::disk::{DiskJob, DiskLane};
use std::time::Duration;

/// Copies do not rest while a batch of the heads takes no longer than this.
const HEAD_TIME_AIM: Duration = Duration::from_millis(12);
/// A rest lasts at most this many times as long as the work before it, and never longer than `REST_MAX`.
const REST_FACTOR_MAX: f64 = 8.0;
const REST_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Courtesy {
    head_started: Time,
    /// How long the last few batches took, and when the last ended.
    head_time: (Duration, Time),
    background_started: Time,
    /// When the next piece of a copy may be written, and the next file deleted.
    pub copy_at: Time,
    pub delete_at: Time,
}

impl Courtesy {
    pub fn started(&mut self, now: Time, jobs: &[DiskJob]) {
        for job in jobs {
            match job.lane {
                DiskLane::Head => self.head_started = now,
                DiskLane::Background => self.background_started = now,
                DiskLane::Read => {}
            }
        }
    }

    pub fn heads_written(&mut self, now: Time) {
        self.head_time = ((self.head_time.0 * 3 + (now - self.head_started)) / 4, now);
    }

    pub fn copied(&mut self, now: Time) {
        let (head_time, ended) = self.head_time;
        let lateness =
            if now < ended + REST_MAX { head_time.div_duration_f64(HEAD_TIME_AIM) - 1.0 } else { 0.0 };
        self.copy_at = self.after_rest(now, lateness * 4.0);
    }

    pub fn deleted(&mut self, now: Time) {
        self.delete_at = self.after_rest(now, REST_FACTOR_MAX);
    }

    fn after_rest(&self, now: Time, factor: f64) -> Time {
        now + (now - self.background_started).mul_f64(factor.clamp(0.0, REST_FACTOR_MAX)).min(REST_MAX)
    }
}
