//! Reading files to learn what they really hold: all of them at start-up, and again and again by
//! scrubbing.

use crate::catalog::Stored;
use crate::finding::{Finding, find_out, still_holds};
use crate::reads::{Goal, ReadFailed};
use crate::{Backup, Identity};
use scatterback_format::replica::{BLOCKS_BYTES, Block, IDENTITY_FILE, Key, Unread};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::disk::{DiskClass, FileName};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::segment::{ReplicaState, SEGMENT_BYTES_MAX, SegmentInfo};
use scatterback_protocol::{LogId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Scrubbing takes at most one part in this many of the disk's time.
const SCRUB_SHARE: f64 = 50.0;
/// A full segment, and a digest that is no larger.
const FILE_BYTES_MAX: usize = BLOCKS_BYTES + 2 * SEGMENT_BYTES_MAX;

#[derive(Default)]
pub struct Examiner {
    stage: Stage,
    last_scrubbed: Option<Key>,
    scrubbed_at: Time,
    /// The least time after that, so that scrubbing keeps to its share of the disk.
    rest: Duration,
    /// Damage seldom comes alone. After finding some, this many replicas are scrubbed as fast as
    /// `rest` allows.
    hurried: usize,
    /// Files that the disk could not read, and when to try each again.
    unreadable: VecDeque<(Time, Key)>,
}

/// Start-up: the folder is listed, the journal restored, the folder listed again, and then each
/// file examined.
#[derive(PartialEq, Eq)]
enum Stage {
    Listing { at: Time },
    Loading,
    Loaded,
}

impl Default for Stage {
    fn default() -> Stage {
        Stage::Listing { at: Time(0) }
    }
}

impl Examiner {
    pub fn list_at(&mut self, at: Time) {
        self.stage = Stage::Listing { at };
    }

    pub fn wants_listing(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Listing { at } if at <= now)
    }
}

impl Backup {
    /// The node joins only then, so that no inventory leaves out a replica.
    pub fn is_loaded(&self) -> bool {
        self.examiner.stage == Stage::Loaded
    }

    pub(crate) fn listed(
        &mut self,
        now: Time,
        files: Option<Vec<(FileName, u64)>>,
        out: &mut Outbox,
    ) {
        let Some(files) = files else {
            tracing::warn!("cannot list the data folder; trying again");
            return self.examiner.list_at(now + self.config.timing.disk_retry());
        };
        if !self.journal.is_started() {
            self.examiner.list_at(Time::NEVER);
            return self.start_journal(now, &files, out);
        }
        self.examiner.stage = Stage::Loading;
        self.upkeep.has_new_files = true;
        if files.iter().any(|(name, _)| **name == *IDENTITY_FILE) {
            self.reads.add(
                IDENTITY_FILE.into(),
                Identity::PLACE,
                DiskClass::Lookup,
                Goal::Identity,
            );
        }
        for (name, length) in files {
            let Some(key) = Key::from_file_name(&name) else {
                self.spares.found(&name);
                continue;
            };
            let file_bytes =
                usize::try_from(length).map_or(FILE_BYTES_MAX, |length| length.min(FILE_BYTES_MAX));
            let stored = Stored {
                header: None,
                replica: None,
                file_bytes,
                verified: false,
                wanted_at: 0,
                lease_until: now,
            };
            self.catalog.insert(key, stored);
            self.reads.add(
                name,
                0..BLOCKS_BYTES,
                DiskClass::Lookup,
                Goal::Examine { key, whole: false },
            );
        }
    }

    pub(crate) fn identity_read(&mut self, read: Result<Vec<u8>, ReadFailed>, out: &mut Outbox) {
        match read.map(|bytes| Identity::read_from(&bytes)) {
            Ok(Ok(identity)) => {
                (self.identity, self.upkeep.saved_identity) = (identity, Some(identity))
            }
            Ok(Err(Unread::OtherVersion(version))) => refuse_format(IDENTITY_FILE, version, out),
            _ => {}
        }
    }

    /// Moves start-up along, and from then on paces the scrubbing. Returns when to be called again.
    pub(crate) fn examine_next(&mut self, now: Time) -> Time {
        match self.examiner.stage {
            Stage::Listing { at } => return if at > now { at } else { Time::NEVER },
            Stage::Loading if self.reads.is_idle() && self.is_checkpointed() => {
                self.examiner.stage = Stage::Loaded
            }
            Stage::Loading => return Time::NEVER,
            Stage::Loaded => {}
        }
        while let Some((_, key)) = self.examiner.unreadable.pop_front_if(|(at, _)| *at <= now) {
            self.read_whole(key, DiskClass::Repair);
        }
        if now >= self.scrub_at() {
            self.scrub_one(now);
        }
        self.examiner
            .unreadable
            .front()
            .map_or(Time::NEVER, |(at, _)| *at)
            .min(self.scrub_at())
    }

    /// Another backup has fetched this segment from here, and found it wrong.
    pub(crate) fn verify(&mut self, log: LogId, segment: &SegmentInfo) {
        if let Some((key, _)) = self.catalog.covering(log, segment) {
            self.scrub(key, DiskClass::Repair);
        }
    }

    /// Checks a replica that is thought to be sound.
    pub(crate) fn scrub(&mut self, key: Key, class: DiskClass) {
        let Some(stored) = self.catalog.get(key).filter(|stored| !stored.is_damaged()) else {
            return;
        };
        if let Some(replica) = &stored.replica {
            let goal = Goal::Scrub {
                key,
                segment: replica.segment,
            };
            self.reads
                .add_unless_present(key.file_name(), 0..stored.file_bytes, class, goal);
        }
    }

    pub(crate) fn scrubbed(
        &mut self,
        now: Time,
        key: Key,
        segment: SegmentInfo,
        read: Result<Vec<u8>, ReadFailed>,
        out: &mut Outbox,
    ) {
        let is_believed = |stored: &&mut Stored| stored.replica.is_some() && !stored.is_damaged();
        let Some(stored) = self.catalog.get_mut(key).filter(is_believed) else {
            return;
        };
        stored.verified = stored
            .header
            .as_ref()
            .zip(read.as_ref().ok())
            .is_some_and(|(header, file)| still_holds(header, segment, file));
        if stored.verified {
            if let Some((header, file)) = stored.header.as_ref().zip(read.ok())
                && stored.is_complete()
                && stored
                    .replica
                    .as_ref()
                    .is_some_and(|it| it.segment == segment)
            {
                self.directories
                    .scrub(key, segment, header.records_start(), &file);
            }
            return;
        }
        self.examiner.hurried = 2 * self.catalog.len(); // Its repairs will be among them.
        match read {
            Ok(_) => Mark::ScrubberFoundDamage.hit(),
            Err(ReadFailed) => self.read_later(now, key),
        }
        if self.heads.is_open(key) {
            self.condemn(key, out)
        } else {
            self.mark_damaged(key)
        }
    }

    pub(crate) fn examined(
        &mut self,
        now: Time,
        key: Key,
        whole: bool,
        read: Result<Vec<u8>, ReadFailed>,
        out: &mut Outbox,
    ) {
        // It may have been deleted since, and written anew.
        let is_unknown = |stored: &&mut Stored| stored.header.is_none() || stored.is_damaged();
        let Some(stored) = self.catalog.get_mut(key).filter(is_unknown) else {
            return;
        };
        let Ok(bytes) = read else {
            self.read_later(now, key);
            return self.mark_damaged(key);
        };
        match find_out(
            key,
            &bytes,
            whole,
            self.identity.cluster,
            self.config.boot_id,
        ) {
            Finding::Holds(header, segment, state) => {
                self.identity.cluster = header.cluster;
                (stored.header, stored.verified) = (Some(header), whole);
                if let ReplicaState::Open(head) = &state {
                    // An earlier process may have granted a lease until the moment this one began.
                    stored.lease_until = now + head.lease;
                    // What was read may be only in the page cache.
                    self.upkeep.checkpoint(key);
                }
                stored.advance(segment, state);
                self.inventories.announce(key.log, now);
            }
            Finding::ReadItAll => self.read_whole(key, DiskClass::Lookup),
            Finding::Damaged => self.mark_damaged(key),
            Finding::OtherVersion(version) => refuse_format(&key.file_name(), version, out),
        }
    }

    pub(crate) fn mark_damaged(&mut self, key: Key) {
        if let Some(stored) = self
            .catalog
            .get_mut(key)
            .filter(|stored| !stored.is_damaged())
        {
            tracing::warn!(
                file = &*key.file_name(),
                "a replica is damaged or incomplete"
            );
            stored.mark_damaged(key.segment);
            self.inventories.announce(key.log, Time(0));
        }
    }

    fn read_later(&mut self, now: Time, key: Key) {
        Mark::ReadFailed.hit();
        self.examiner
            .unreadable
            .push_back((now + self.config.timing.disk_retry(), key));
    }

    /// Worked out each time: the pace of an empty catalog is far too slow for a full one.
    fn scrub_at(&self) -> Time {
        let pause = self.config.scrub_interval / self.catalog.len().max(1) as u32;
        let Examiner {
            scrubbed_at,
            rest,
            hurried,
            ..
        } = self.examiner;
        scrubbed_at + if hurried > 0 { rest } else { pause.max(rest) }
    }

    fn scrub_one(&mut self, now: Time) {
        let mut pause = self.config.timing.scrub_pause();
        if let Some(key) = self
            .catalog
            .after(self.examiner.last_scrubbed)
            .filter(|_| self.reads.is_idle())
        {
            self.examiner.last_scrubbed = Some(key);
            self.examiner.hurried = self.examiner.hurried.saturating_sub(1);
            if !Mutant::NoScrubbing.is_on() {
                self.scrub(key, DiskClass::Background);
            }
            let bytes = self.catalog.get(key).map_or(0, |stored| stored.file_bytes);
            if self.scheduler.rate() != 0 {
                pause = pause.max(Duration::from_secs_f64(
                    bytes as f64 * SCRUB_SHARE / self.scheduler.rate() as f64,
                ));
            }
        }
        (self.examiner.scrubbed_at, self.examiner.rest) = (now, pause);
    }

    fn read_whole(&mut self, key: Key, class: DiskClass) {
        if let Some(stored) = self.catalog.get(key) {
            self.reads.add(
                key.file_name(),
                0..stored.file_bytes,
                class,
                Goal::Examine { key, whole: true },
            );
        }
    }
}

fn refuse_format(file: &str, version: u8, out: &mut Outbox) {
    out.exit = Some(Err(format!(
        "the file {file} is in format {version}, which this version cannot read"
    )));
}
