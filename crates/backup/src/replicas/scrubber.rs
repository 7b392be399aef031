//! The scrubber: it has each replica read and checked in turn (rule: replicas-are-rechecked), and
//! has files read again that the disk could not read.

use super::reads::{ReadFailed, Reads};
use super::scrub::Scrub;
use crate::catalog::Catalog;
use crate::directories::Directories;
use scatterback_format::replica::Key;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::disk::DiskClass;
use scatterback_protocol::{Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// Scrubbing takes at most one part in this many of the disk's time.
const SCRUB_SHARE: f64 = 50.0;

pub struct Scrubber {
    /// The time to aim for in which every replica is checked once.
    interval: Duration,
    timing: Timing,
    last_scrubbed: Option<Key>,
    scrubbed_at: Time,
    /// The least time after that, so that scrubbing keeps to its share of the disk.
    rest: Duration,
    /// When a routine scrub began that has yet to end. Its time will count toward `rest`.
    began: Option<Time>,
    /// Damage seldom comes alone. After some is found, this many replicas are scrubbed as fast as
    /// `rest` allows.
    hurried: usize,
    /// The files that the disk could not read, and when to try each again.
    unreadable: VecDeque<(Time, Key)>,
}

impl Scrubber {
    pub fn new(interval: Duration, timing: Timing) -> Scrubber {
        Scrubber {
            interval,
            timing,
            last_scrubbed: None,
            scrubbed_at: Time(0),
            rest: Duration::ZERO,
            began: None,
            hurried: 0,
            unreadable: VecDeque::new(),
        }
    }

    /// Queues the reads that are due, and returns when to be called again.
    pub fn poll(
        &mut self,
        now: Time,
        disk_rate: u64,
        catalog: &Catalog,
        reads: &mut Reads,
    ) -> Time {
        while let Some((_, key)) = self.unreadable.pop_front_if(|(at, _)| *at <= now) {
            reads.identify_whole(catalog, key, DiskClass::Repair);
        }
        if now >= self.due(catalog) {
            self.scrub_next(now, disk_rate, catalog, reads);
        }
        let retry_at = self.unreadable.front().map_or(Time::NEVER, |(at, _)| *at);
        retry_at.min(self.due(catalog))
    }

    /// Acts on a scrub whose reads have ended. Returns whether its file has to be marked as damaged.
    pub fn finds_damage(
        &mut self,
        now: Time,
        (key, scrub): (Key, &Scrub),
        read: Result<(), ReadFailed>,
        catalog: &mut Catalog,
        directories: &mut Directories,
    ) -> bool {
        // A disk may be far slower than its limit says, if it has one.
        if self.last_scrubbed == Some(key)
            && let Some(began) = self.began.take()
        {
            let share = (now - began).mul_f64(SCRUB_SHARE);
            self.rest = self.rest.max(share.min(self.timing.scrub_rest_max()));
        }
        let Some(stored) = catalog.get(key).filter(|stored| !stored.is_damaged()) else {
            return false;
        };
        let Some(replica) = stored.replica() else {
            return false;
        };
        // A head that was closed short meanwhile has its key directory where its unsaved tail was.
        if replica.segment.length < scrub.segment().length {
            return false;
        }
        let is_sound = match (stored.header(), read) {
            (Some(header), Ok(())) if header == scrub.header() && scrub.is_sound() => {
                if stored.is_complete()
                    && replica.segment == scrub.segment()
                    && let Some(directory) = scrub.missing_directory()
                {
                    directories.rewrite(key, directory, header.records_start());
                }
                true
            }
            (_, Ok(())) => {
                Mark::ScrubberFoundDamage.hit();
                false
            }
            (_, Err(ReadFailed)) => {
                self.read_later(now, key);
                false
            }
        };
        catalog.set_verified(key, is_sound);
        if !is_sound {
            // Twice round, since the repairs of this damage will be among the replicas.
            self.hurried = 2 * catalog.len();
        }
        !is_sound
    }

    /// The disk could not read this file. Unlike damage, that may pass.
    pub fn read_later(&mut self, now: Time, key: Key) {
        Mark::ReadFailed.hit();
        let retry_at = now + self.timing.disk_retry();
        self.unreadable.push_back((retry_at, key));
    }

    /// This is worked out each time, since the pace of an empty catalog is far too slow for a full
    /// one.
    fn due(&self, catalog: &Catalog) -> Time {
        let pause = match self.hurried {
            0 => self.interval / catalog.len().max(1) as u32,
            _ => Duration::ZERO,
        };
        self.scrubbed_at + pause.max(self.rest)
    }

    fn scrub_next(&mut self, now: Time, disk_rate: u64, catalog: &Catalog, reads: &mut Reads) {
        (self.scrubbed_at, self.rest) = (now, self.timing.scrub_pause());
        let next = catalog.after(self.last_scrubbed);
        let Some(key) = next.filter(|_| reads.is_idle()) else {
            return;
        };
        self.last_scrubbed = Some(key);
        self.began = (self.hurried == 0).then_some(now);
        self.hurried = self.hurried.saturating_sub(1);
        if !Mutant::NoScrubbing.is_on() {
            reads.scrub(catalog, key, DiskClass::Background);
        }
        if disk_rate != 0 {
            let bytes = catalog.get(key).map_or(0, |stored| stored.file_bytes());
            let share = Duration::from_secs_f64(bytes as f64 * SCRUB_SHARE / disk_rate as f64);
            self.rest = self.rest.max(share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, catalog_of, head, segment};

    #[test]
    fn replicas_are_spread_over_the_interval_until_damage_is_found() {
        let (mut catalog, timing) = (catalog_of(&[head(1), head(2)]), Timing::default());
        let (mut scrubber, mut reads) = (Scrubber::new(at(8000) - at(0), timing), Reads::default());
        assert_eq!(scrubber.poll(at(0), 0, &catalog, &mut reads), at(4000));
        assert!(reads.is_idle());
        assert_eq!(scrubber.poll(at(4000), 0, &catalog, &mut reads), at(8000));
        assert!(!reads.is_idle());

        let header = catalog.get(head(1)).unwrap().header().unwrap();
        let of_empty_file = Scrub::new(header.clone(), segment(b""), false);
        let (file, directories) = ((head(1), &of_empty_file), &mut Directories::default());
        assert!(scrubber.finds_damage(at(4000), file, Ok(()), &mut catalog, directories));
        let next = scrubber.poll(at(4000), 0, &catalog, &mut reads);
        assert_eq!(next, at(4000) + timing.scrub_pause());
    }

    #[test]
    fn a_disk_without_a_limit_rests_for_as_long_as_its_last_scrub_calls_for() {
        for (took_ms, rest_ms) in [(0, 50), (20, 1000), (9000, 4800)] {
            let (mut catalog, mut reads) = (catalog_of(&[head(1)]), Reads::default());
            let mut scrubber = Scrubber::new(Duration::ZERO, Timing::default());
            scrubber.poll(at(0), 0, &catalog, &mut reads);
            let header = catalog.get(head(1)).unwrap().header().unwrap();
            let scrub = Scrub::new(header.clone(), segment(b"an unsaved tail"), false);
            let (file, directories) = ((head(1), &scrub), &mut Directories::default());
            scrubber.finds_damage(at(took_ms), file, Ok(()), &mut catalog, directories);
            assert_eq!(scrubber.due(&catalog), at(rest_ms));
        }
    }

    #[test]
    fn a_head_that_was_closed_short_during_its_scrub_is_not_called_damaged() {
        let mut catalog = catalog_of(&[head(1)]);
        let mut scrubber = Scrubber::new(Duration::MAX, Timing::default());
        let header = catalog.get(head(1)).unwrap().header().unwrap();
        let of_longer_head = Scrub::new(header.clone(), segment(b"an unsaved tail"), false);
        let (file, directories) = ((head(1), &of_longer_head), &mut Directories::default());
        assert!(!scrubber.finds_damage(at(0), file, Ok(()), &mut catalog, directories));
    }
}
