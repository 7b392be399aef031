//! Keeping the disk from filling up.
//!
//! A master that cannot open a head has no lease, and so cannot even serve reads. The last of the
//! disk is therefore kept for heads. Clients' writes go elsewhere well before that, and copies may
//! use the room in between, because finishing them is what lets sources and the cleaner's victims
//! be freed. If no disk has more room, deletes may use half of that, since they make such victims.
//!
//! ```text
//!                     | low on disk: no new heads or copies, if others have room |
//! free:  ... anything |      deletes and copies     |           copies           | heads only |
//!                    32 segments                   24                           16            0
//! ```

use scatterback_protocol::Time;
use std::time::Duration;

const DISK_LOW_BELOW_SEGMENTS: u64 = 32;
/// Higher, because each change is sent to the whole cluster. Less room has to last for a while.
const ROOMY_FROM_SEGMENTS: u64 = 40;
const NO_REMOVALS_BELOW_SEGMENTS: u64 = 24;
const HEADS_ONLY_BELOW_SEGMENTS: u64 = 16;

pub struct Space {
    segment_bytes: u64,
    is_disk_low: bool,
    /// When it was last found to have too little room for writes.
    short_at: Time,
    takes_removals: bool,
    takes_copies: bool,
    /// When it was last measured, and how much the backup had written by then.
    measured: Option<(Time, u64)>,
}

impl Space {
    pub fn new(segment_bytes: usize) -> Space {
        Space {
            segment_bytes: segment_bytes as u64,
            is_disk_low: false,
            short_at: Time(0),
            takes_removals: true,
            takes_copies: true,
            measured: None,
        }
    }

    /// Whether masters should use other backups if they can.
    pub fn is_disk_low(&self) -> bool {
        self.is_disk_low
    }

    /// Whether there is room for writes that only remove data.
    pub fn takes_removals(&self) -> bool {
        self.takes_removals
    }

    pub fn takes_copies(&self) -> bool {
        self.takes_copies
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

    pub fn measured(&mut self, free_bytes: u64, now: Time, lasting: Duration) {
        let free = free_bytes / self.segment_bytes;
        let is_short = free < DISK_LOW_BELOW_SEGMENTS;
        if is_short {
            self.short_at = now;
        }
        let is_in_doubt = free < ROOMY_FROM_SEGMENTS && now < self.short_at + lasting;
        let is_disk_low = is_short || self.is_disk_low && is_in_doubt;
        if is_disk_low && !self.is_disk_low {
            tracing::warn!(
                free_bytes,
                "the disk is nearly full; asking masters to use other backups"
            );
        }
        self.takes_removals = free >= NO_REMOVALS_BELOW_SEGMENTS;
        (self.is_disk_low, self.takes_copies) = (is_disk_low, free >= HEADS_ONLY_BELOW_SEGMENTS);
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
            space.measured(free, Time(0), SECOND);
            let found = (space.is_disk_low(), space.takes_copies());
            assert_eq!(found, (is_low, takes_copies), "{free}");
        }
    }

    #[test]
    fn or_it_needs_the_same_room_for_a_while() {
        let mut space = Space::new(1);
        let steps = [(31, true), (32, true), (31, true), (39, true), (32, false)];
        for (second, (free, is_low)) in (0..).zip(steps) {
            space.measured(free, Time(0) + SECOND * second, SECOND * 2);
            assert_eq!(space.is_disk_low(), is_low, "{second}");
        }
    }
}
