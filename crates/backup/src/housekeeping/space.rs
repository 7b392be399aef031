//! Keeping the disk from filling up.
//!
//! The fuller it is, the more a write must do for the cluster to be let in:
//!
//! | write | leaves free | because |
//! |---|---|---|
//! | a client's | 32 segments, and the *reserve* | A lost disk is repaired, and a dead log is freed only once it has been copied (rule: one-log-can-be-freed). |
//! | the repair of a third copy, beside a dead log | the same | It can wait until that log is freed. |
//! | the same, beside none | 26 segments, and the room to copy one log | It never gives that room back. |
//! | the repair of a second copy, or the copy of a replay | 26 segments | It frees nothing until all like it are done. |
//! | a delete | 22 segments | It makes garbage. Heads that open after the copies have stopped share its room. |
//! | the cleaner's | 16 segments | It frees that garbage. |
//! | a head, or the end of a dead log | nothing | Without a head, a master has no lease and serves no reads. |

use scatterback_probes::Mutant;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{CopyOrder, CopyOutcome, Purpose};
use scatterback_protocol::{COPIES, FeatureLevel, Time, copies};
use std::time::Duration;

const DISK_LOW_BELOW_SEGMENTS: u64 = 32;
/// Higher, because each change is sent to the whole cluster. Less room has to last for a while.
const ROOMY_FROM_SEGMENTS: u64 = 40;
const NO_MORE_COPIES_BELOW_SEGMENTS: u64 = 26;
const NO_REMOVALS_BELOW_SEGMENTS: u64 = 22;
const HEADS_ONLY_BELOW_SEGMENTS: u64 = 16;

/// A log's copies do not fall on the disks just as its replicas did, and one that has lost a replica gets three again.
const RESERVE_PERCENT: u64 = 150;

/// The sizes of the replicas on a disk.
#[derive(Clone, Copy, Default)]
pub struct Held {
    dead: u64,
    live: u64,
    largest_log: u64,
}

impl Held {
    /// Each log comes with whether it is dead.
    pub fn of(logs: impl Iterator<Item = (bool, u64)>) -> Held {
        let mut held = Held::default();
        for (is_dead, bytes) in logs {
            *(if is_dead {
                &mut held.dead
            } else {
                &mut held.live
            }) += bytes;
            held.largest_log = held.largest_log.max(bytes);
        }
        held
    }
}

pub struct Space {
    segment_bytes: u64,
    /// What heirs may have under way for this disk when it is found nearly full. None if they do not take turns.
    window_bytes: Option<u64>,
    /// In the cluster, with this one.
    disks: u64,
    /// That of the map from which those two come.
    map_version: Option<u64>,
    held: Held,
    room_bytes: Option<u64>,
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
            window_bytes: None,
            disks: 0,
            map_version: None,
            held: Held::default(),
            room_bytes: None,
            is_disk_low: false,
            short_at: Time(0),
            free_segments: u64::MAX,
            measured: None,
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        // This runs in every turn, and a large cluster's members take long to count.
        if self.map_version.replace(map.version) == Some(map.version) {
            return;
        }
        let segments = (COPIES * copies::window_segments(map)) as u64;
        self.window_bytes = (map.feature_level >= FeatureLevel::RELEASE_0_7)
            .then_some(segments * self.segment_bytes);
        self.disks = map.up().count() as u64;
    }

    /// The room to copy the largest log, also after the loss of a disk, or to copy all of them if that is less. Dead logs are
    /// freed as the live ones grow by their copies, but only once those are finished.
    fn reserve_bytes(&self) -> u64 {
        let Held {
            dead,
            live,
            largest_log,
        } = self.held;
        let for_all = live.saturating_sub(dead).max(dead);
        let for_a_loss = match Mutant::NoRoomForRepairs.is_on() {
            true => 0,
            false => copies::room_for_a_loss(live, largest_log, self.disks).saturating_sub(dead),
        };
        let for_one =
            (self.window_bytes).map(|it| for_a_loss.max(it + largest_log / 100 * RESERVE_PERCENT));
        for_one.map_or(for_all, |it| it.min(for_all))
    }

    /// Whether masters should use other backups if they can.
    pub fn is_disk_low(&self) -> bool {
        self.is_disk_low
    }

    /// The free segments, if it is low.
    pub fn last_room(&self) -> Option<u64> {
        self.is_disk_low.then_some(self.free_segments)
    }

    pub fn replica_bytes(&self) -> u64 {
        self.held.dead + self.held.live
    }

    /// What is left for clients' writes. None until it has been measured.
    pub fn room_bytes(&self) -> Option<u64> {
        self.room_bytes
    }

    /// Whether there is room for writes that only remove data.
    pub fn takes_removals(&self) -> bool {
        self.free_segments >= NO_REMOVALS_BELOW_SEGMENTS
    }

    /// How many copies like this one there is room for, once the backup has written so much in all.
    pub fn room_for(&self, order: &CopyOrder, bytes_written: u64) -> u64 {
        let may_wait = self.window_bytes.is_some() && !order.skips_rests;
        let kept = match order.purpose {
            Purpose::Repair if may_wait && self.is_disk_low && self.held.dead > 0 => return 0,
            Purpose::Repair if may_wait && !Mutant::RepairsTakeTheReserve.is_on() => {
                let bytes = copies::room_beside_repairs(self.held.largest_log);
                NO_MORE_COPIES_BELOW_SEGMENTS + bytes / self.segment_bytes
            }
            Purpose::Repair | Purpose::Replayed => NO_MORE_COPIES_BELOW_SEGMENTS,
            Purpose::Merged => HEADS_ONLY_BELOW_SEGMENTS,
            Purpose::End => return u64::MAX,
        };
        let unmeasured = self.measured.map_or(0, |it| bytes_written - it.1);
        (self.free_segments).saturating_sub(kept + unmeasured.div_ceil(self.segment_bytes))
    }

    /// The answer to a copy for which there is no room.
    pub fn refusal(&self) -> CopyOutcome {
        match self.window_bytes.is_some() && !Mutant::NoRoomIsAFailure.is_on() {
            true => CopyOutcome::NoRoom,
            false => CopyOutcome::CannotStore,
        }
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

    pub fn measured(&mut self, free_bytes: u64, held: Held, now: Time, lasting: Duration) {
        (self.free_segments, self.held) = (free_bytes / self.segment_bytes, held);
        let kept_bytes = self.reserve_bytes();
        // A takeover's copies may also use the room between the limits for clients and for copies.
        let shared = DISK_LOW_BELOW_SEGMENTS - NO_MORE_COPIES_BELOW_SEGMENTS;
        let kept = (kept_bytes / self.segment_bytes).saturating_sub(shared);
        let free = self.free_segments.saturating_sub(kept);
        self.room_bytes = Some(free.saturating_sub(DISK_LOW_BELOW_SEGMENTS) * self.segment_bytes);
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
    use crate::replicas::copies::tests::order;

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
            space.measured(free, Held::default(), Time(0), SECOND);
            let found = (
                space.is_disk_low(),
                space.room_for(&order(1, Purpose::Merged), 0) > 0,
            );
            assert_eq!(found, (is_low, takes_copies), "{free}");
        }
    }

    #[test]
    fn or_it_needs_the_same_room_for_a_while() {
        let mut space = Space::new(1);
        let steps = [(31, true), (32, true), (31, true), (39, true), (32, false)];
        for (second, (free, is_low)) in (0..).zip(steps) {
            space.measured(free, Held::default(), Time(0) + SECOND * second, SECOND * 2);
            assert_eq!(space.is_disk_low(), is_low, "{second}");
        }
    }
}
