//! Gives a fast disk its checkpoints in slices, so that the journal's syncs pass between them.
//!
//! Clients wait for those syncs, and a device does each behind whatever it has been given before. A
//! checkpoint writes a megabyte, which takes several times as long as a sync.
//!
//! Slices cost more operations. So they are used only while the journal's syncs follow each other
//! closely, which shows both that clients are waiting and that operations are cheap.

use crate::{clock, sys};
use scatterback_protocol::Time;
use std::fs::File;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

const SLICE_BYTES: u64 = 128 << 10;
/// The journal's syncs are counted for this long at a time.
const COUNTING_TIME: Duration = Duration::from_millis(50);
/// So many in that time are a thousand a second.
const SYNCS_MIN: u32 = 50;

#[derive(Default)]
pub struct Slicing {
    syncs: Mutex<SyncCounter>,
}

#[derive(Default)]
struct SyncCounter {
    began: Time,
    count: u32,
    frequent_until: Time,
}

impl Slicing {
    pub fn note_journal_sync(&self) {
        self.syncs().add(clock::now());
    }

    pub fn is_worthwhile(&self) -> bool {
        clock::now() < self.syncs().frequent_until
    }

    /// Writes the file's dirty pages a slice at a time, for as long as that is worthwhile. This
    /// makes nothing last, so a sync must follow. That sync would not report an error again.
    pub fn write_back(&self, file: &File) -> io::Result<()> {
        (0..file.metadata()?.len())
            .step_by(SLICE_BYTES as usize)
            .take_while(|_| self.is_worthwhile())
            .try_for_each(|offset| sys::write_back(file, offset, SLICE_BYTES))
    }

    fn syncs(&self) -> MutexGuard<'_, SyncCounter> {
        self.syncs.lock().expect("no lane panics")
    }
}

impl SyncCounter {
    fn add(&mut self, now: Time) {
        if now >= self.began + COUNTING_TIME {
            (self.began, self.count) = (now, 0);
        }
        self.count += 1;
        if self.count >= SYNCS_MIN {
            self.frequent_until = now + COUNTING_TIME * 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_used_only_while_syncs_follow_each_other_closely() {
        let (mut counter, mut now) = (SyncCounter::default(), Time(0));
        let are_frequent = [5_000, 300, 2_000, 900, 100_000].map(|gap_us| {
            for _ in 0..200 {
                now = now + Duration::from_micros(gap_us);
                counter.add(now);
            }
            now < counter.frequent_until
        });
        assert_eq!(are_frequent, [false, true, false, true, false]);
    }
}
