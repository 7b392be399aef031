//! When the replay of a dead log gives way to clients.
//!
//! Hardly anybody waits for the replay, and it would take disks, links and processors from those
//! who wait for single keys. So it begins only a pause after the directories have come, and not at all
//! if the dead master wakes by then. It pauses once more if that master's lease ends later, which is
//! when the requests that have piled up can be answered. A pause is longer if their writes have had to
//! queue for the disks. It does not end with this master's queue, since the other recovery masters use
//! the same disks.

use scatterback_protocol::{Time, Timing};
use std::time::Duration;

/// So many unsaved bytes are more than one trip to the backups' disks takes.
const QUEUED_BYTES_MIN: usize = 512 << 10;

/// Directories that are late are waited for as long as the replay would take at this many bytes a
/// second. A long replay loses little by that, and would hold them up for long once it had begun.
const WAITING_RATE: f64 = 500e6;

pub struct Pace {
    timing: Timing,
    /// The directories count as loaded from then on, although some may be missing.
    directories_until: Time,
    /// Until then, the dead master may be answering.
    fence: Time,
    /// What the replay has to fetch of the segments whose directories have come.
    listed_bytes: u64,
    writes_have_queued: bool,
}

impl Pace {
    pub fn new(now: Time, timing: Timing) -> Pace {
        Pace {
            timing,
            directories_until: now + timing.failure_timeout,
            fence: Time::NEVER,
            listed_bytes: 0,
            writes_have_queued: false,
        }
    }

    pub fn fence_at(&mut self, at: Time) {
        self.fence = self.fence.min(at);
    }

    pub fn note_unsaved(&mut self, bytes: usize) {
        self.writes_have_queued |= bytes >= QUEUED_BYTES_MIN;
    }

    /// `entry_bytes` is what the directory's segment has for this master.
    pub fn directory_came(&mut self, entry_bytes: u32, now: Time) {
        self.listed_bytes += u64::from(entry_bytes);
        if now < self.directories_until {
            let in_proportion = Duration::from_secs_f64(self.listed_bytes as f64 / WAITING_RATE);
            self.directories_until = now + self.timing.directories_stalled().max(in_proportion);
        }
    }

    /// None if the replay may go on now.
    pub fn pause_ends(&mut self, has_directories: bool, now: Time) -> Option<Time> {
        if has_directories {
            self.directories_until = self.directories_until.min(now);
        }
        if now < self.directories_until {
            return Some(self.directories_until);
        }
        let answers_from = self.directories_until.max(self.fence);
        let length = match self.writes_have_queued {
            true => self.timing.replay_pause_max(),
            false => self.timing.replay_pause(),
        };
        let pauses = [answers_from, self.directories_until].map(|start| start..start + length);
        pauses.iter().find(|it| it.contains(&now)).map(|it| it.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_replay_waits_longer_for_the_last_directories() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let mut pace = Pace::new(at(0), Timing::default());
        pace.directory_came(1_000_000_000, at(10));
        assert_eq!(pace.pause_ends(false, at(500)), Some(at(2010)));
        assert_eq!(pace.pause_ends(true, at(600)), Some(at(750)));
        assert_eq!(pace.pause_ends(true, at(750)), None);
    }

    #[test]
    fn the_replay_pauses_after_the_directories_and_after_the_lease() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let mut pace = Pace::new(at(0), Timing::default());
        pace.fence_at(at(250));
        pace.directory_came(1000, at(10));
        assert_eq!(pace.pause_ends(false, at(10)), Some(at(110)));
        assert_eq!(pace.pause_ends(true, at(20)), Some(at(170)));
        assert_eq!(pace.pause_ends(true, at(170)), None);
        assert_eq!(pace.pause_ends(true, at(250)), Some(at(400)));
        assert_eq!(pace.pause_ends(true, at(400)), None);
        pace.note_unsaved(QUEUED_BYTES_MIN);
        assert_eq!(pace.pause_ends(true, at(400)), Some(at(800)));
        assert_eq!(pace.pause_ends(true, at(800)), None);
    }
}
