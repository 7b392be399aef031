//! Background work gives way where the disk limit is not what holds work back.
//!
//! The limit decides who goes first only while it is what holds work back. A disk that others use
//! too, or that takes long over a deletion, fills up below the limit, and then clients' writes
//! queue behind copies. So background work rests in proportion to how long it, and the heads'
//! batches, are taking.
//!
//! Nor does the limit know of a slow processor or network. A death brings three times as many bytes
//! to repair as to replay, and clients wait only for the replay. So a node that has a part in one
//! fetches next to nothing.

use scatterback_protocol::disk::{DiskJob, DiskLane};
use scatterback_protocol::{Time, Timing};
use std::time::Duration;

/// Copies do not rest while a batch of the heads takes no longer than this.
const HEAD_TIME_AIM: Duration = Duration::from_millis(12);
/// A rest lasts at most this many times as long as the work before it, and never longer than
/// `REST_MAX`.
const REST_FACTOR_MAX: f64 = 8.0;
const REST_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pacing {
    head_started: Time,
    /// How long the last few batches took, and when the last ended.
    head_time: (Duration, Time),
    background_started: Time,
    /// When the next chunk of a copy may be written, and the next file deleted.
    pub copy_at: Time,
    pub delete_at: Time,
    /// Until then, a replay is taken to need this node. One that is stuck sends nothing, and so
    /// holds up nothing.
    replay_until: Time,
    last_fetch: Time,
}

impl Pacing {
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
        let lateness = if now < ended + REST_MAX {
            head_time.div_duration_f64(HEAD_TIME_AIM) - 1.0
        } else {
            0.0
        };
        self.copy_at = self.after_rest(now, lateness * 4.0);
    }

    pub fn deleted(&mut self, now: Time) {
        self.delete_at = self.after_rest(now, REST_FACTOR_MAX);
    }

    pub fn replay_goes_on(&mut self, now: Time, timing: Timing) {
        self.replay_until = now + timing.failure_timeout;
    }

    /// Says whether a chunk of a copy may be asked for now, or else when. No replay stops them
    /// altogether.
    pub fn admit_fetch(&mut self, now: Time, timing: Timing) -> Result<(), Time> {
        let at = self.replay_until.min(self.last_fetch + timing.retry());
        if now < at {
            return Err(at);
        }
        self.last_fetch = now;
        Ok(())
    }

    fn after_rest(&self, now: Time, factor: f64) -> Time {
        now + (now - self.background_started)
            .mul_f64(factor.clamp(0.0, REST_FACTOR_MAX))
            .min(REST_MAX)
    }
}
