//! Keeping the disk from filling up.
//!
//! The fuller it is, the more a write must do for the cluster to be let in:
//!
//! | write | leaves free | because |
//! |---|---|---|
//! | a client's | 32 segments, and room to copy all live logs once more | A restart of the whole cluster frees no log before it has copied it. |
//! | a repair, or the copy of a replay | 26 segments | It frees nothing until all like it are done. |
//! | a delete | 24 segments | It makes garbage. |
//! | the cleaner's | 16 segments | It frees that garbage. |
//! | a head, or the end of a dead log | nothing | Without a head, a master has no lease and serves no reads. |

use scatterback_protocol::Time;
use scatterback_protocol::message::Purpose;
use std::time::Duration;

const DISK_LOW_BELOW_SEGMENTS: u64 = 32;
/// Higher, because each change is sent to the whole cluster. Less room has to last for a while.
const ROOMY_FROM_SEGMENTS: u64 = 40;
const NO_MORE_COPIES_BELOW_SEGMENTS: u64 = 26;
const NO_REMOVALS_BELOW_SEGMENTS: u64 = 24;
const HEADS_ONLY_BELOW_SEGMENTS: u64 = 16;

pub struct Space {
    segment_bytes: u64,
    is_disk_low: bool,
    /// When it was last found to have too little room for writes.
    short_at: Time,
    free_segments: u64,
    /// When it was last measured, and how much the backup had written by then.
    measured: Option<(Time, u64)>,
}

impl Space {
    pub fn new(segment_bytes: usize) -> Space {
        Space {
            segment_bytes: segment_bytes as u64,
            is_disk_low: false,
            short_at: Time(0),
            free_segments: u64::MAX,
            measured: None,
        }
    }

    /// Whether masters should use other backups if they can.
    pub fn is_disk_low(&self) -> bool {
        self.is_disk_low
    }

    /// Whether there is room for writes that only remove data.
    pub fn takes_removals(&self) -> bool {
        self.free_segments >= NO_REMOVALS_BELOW_SEGMENTS
    }

    /// How many copies there is room for.
    pub fn room_for(&self, purpose: Purpose) -> u64 {
        let kept = match purpose {
            Purpose::Repair | Purpose::Replayed => NO_MORE_COPIES_BELOW_SEGMENTS,
            Purpose::Merged => HEADS_ONLY_BELOW_SEGMENTS,
            Purpose::End => return u64::MAX,
        };
        self.free_segments.saturating_sub(kept)
    }

    /// Says whether to measure now: after each segment's worth of writes, and after `pause`,
    /// because others may use or free the same disk.
    pub fn start_measuring(&mut self, now: Time, bytes_written: u64, pause: Duration) -> bool {
        let pause = if self.is_disk_low { pause } else { pause * 8 };
        let is_due = self.measured.is_none_or(|(at, written)| {
            now >= at + pause || bytes_written >= written + self.segment_bytes
        });
        if is_due {
            self.measured = Some((now, bytes_written));
        }
        is_due
    }

    /// `kept_bytes` is what a restart of the whole cluster would add to the disk, or is adding now.
    pub fn measured(&mut self, free_bytes: u64, kept_bytes: u64, now: Time, lasting: Duration) {
        self.free_segments = free_bytes / self.segment_bytes;
        // A restart's copies may also use the room between the limits for clients and for copies.
        let shared = DISK_LOW_BELOW_SEGMENTS - NO_MORE_COPIES_BELOW_SEGMENTS;
        let kept = (kept_bytes / self.segment_bytes).saturating_sub(shared);
        let free = self.free_segments.saturating_sub(kept);
        let is_short = free < DISK_LOW_BELOW_SEGMENTS;
        if is_short {
            self.short_at = now;
        }
        let is_in_doubt = free < ROOMY_FROM_SEGMENTS && now < self.short_at + lasting;
        let is_disk_low = is_short || self.is_disk_low && is_in_doubt;
        if is_disk_low && !self.is_disk_low {
            tracing::warn!(
                free_bytes,
                kept_bytes,
                "the disk is nearly full; asking masters to use other backups"
            );
        }
        self.is_disk_low = is_disk_low;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_disk_that_was_low_needs_more_room_to_be_roomy_again() {
        let mut space = Space::new(1);
        let steps = [
            (32, false, true),
            (31, true, true),
            (15, true, false),
            (39, true, true),
            (40, false, true),
        ];
        for (free, is_low, takes_copies) in steps {
            space.measured(free, 0, Time(0), SECOND);
            let found = (space.is_disk_low(), space.room_for(Purpose::Merged) > 0);
            assert_eq!(found, (is_low, takes_copies), "{free}");
        }
    }

    #[test]
    fn or_it_needs_the_same_room_for_a_while() {
        let mut space = Space::new(1);
        let steps = [(31, true), (32, true), (31, true), (39, true), (32, false)];
        for (second, (free, is_low)) in (0..).zip(steps) {
            space.measured(free, 0, Time(0) + SECOND * second, SECOND * 2);
            assert_eq!(space.is_disk_low(), is_low, "{second}");
        }
    }
}
