//! Start-up: the steps that come before a backup can say what it holds.
//!
//! The folder is listed, and the files whose sync may have failed are written again, as are the journal's writes.
//! Then the folder is listed once
//! more, and each file is read, and synced if it is an open head. Only then is a new journal made.
//!
//! Without the journal's writes a head could pass for whole and be short. So if they cannot all be
//! had, after a few tries, the heads that needed them prove nothing (rule: keep-while-needed). That is
//! noted in each before the journal is replaced. If it cannot be, or if the writes may yet be done,
//! the old journal is kept for the next process, and this one syncs each head by itself.

use super::reads::ReadResult;
use crate::catalog::Catalog;
use crate::housekeeping::IdentityFile;
use crate::journal::{self, JOURNAL_BYTES_MAX, Journal};
use scatterback_format::replica::{Block, Closing, Header, Key, Kind, Unread, Watermark};
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::disk::{DiskOp, DiskResult, DiskValue, Durability, FileName, Listing};
use scatterback_protocol::segment::{Custody, ReplicaState};
use std::collections::BTreeSet;
use std::time::Duration;

/// How often the journal is read, and how often its writes are tried, before start-up goes on.
const TRIES_MAX: u32 = 8;

pub struct Startup {
    durability: Durability,
    retry_pause: Duration,
    stage: Stage,
    has_rewritten: bool,
    failed_reads: u32,
    failed_redos: u32,
    /// Some of its records, or all, are missing.
    is_journal_lost: bool,
    /// Its file is as long as this process wants it.
    journal_fits: bool,
    /// The heads whose open may have lost its blanking of the closing block.
    from_spares: BTreeSet<Key>,
    /// Those for which that has to be done again.
    to_blank: BTreeSet<Key>,
}

enum Stage {
    Listing {
        at: Time,
        is_journal_done: bool,
    },
    Rewriting,
    /// These files exist.
    ReadingJournal(BTreeSet<FileName>),
    /// The headers of these files are being read, before these writes to them are done again.
    CheckingVersions(Vec<FileName>, Vec<DiskOp>),
    RedoingWrites,
    CreatingJournal,
    ReadingFiles,
    Loaded,
}

/// What the backup has to do next.
#[derive(Debug)]
pub enum Step {
    Wait,
    /// Read so many bytes of the journal, and say whether to pass over those that cannot be read.
    ReadJournal(usize, bool),
    /// Run this job on the head lane.
    Write(Vec<DiskOp>),
    /// Find out what these files, of these lengths, hold.
    ReadFiles(Listing),
    /// Stop, because this file is of this version.
    Refuse(FileName, u8),
}

impl Startup {
    pub fn new(durability: Durability, retry_pause: Duration) -> Startup {
        Startup {
            durability,
            retry_pause,
            has_rewritten: false,
            failed_reads: 0,
            failed_redos: 0,
            is_journal_lost: false,
            journal_fits: false,
            from_spares: BTreeSet::new(),
            to_blank: BTreeSet::new(),
            stage: Stage::Listing {
                at: Time(0),
                is_journal_done: false,
            },
        }
    }

    pub fn is_loaded(&self) -> bool {
        matches!(self.stage, Stage::Loaded)
    }

    /// Whether the head lane's job is a [`Step::Write`].
    pub fn is_writing(&self) -> bool {
        matches!(
            self.stage,
            Stage::Rewriting
                | Stage::CheckingVersions(..)
                | Stage::RedoingWrites
                | Stage::CreatingJournal
        )
    }

    /// When the folder is to be listed.
    pub fn listing_due(&self) -> Time {
        match self.stage {
            Stage::Listing { at, .. } => at,
            _ => Time::NEVER,
        }
    }

    /// `listing` is None if it failed.
    pub fn listed(&mut self, now: Time, listing: Option<Listing>) -> Step {
        let Stage::Listing {
            is_journal_done, ..
        } = self.stage
        else {
            unreachable!("the folder is listed only when that is due");
        };
        let Some(mut listing) = listing else {
            tracing::warn!("cannot list the data folder; trying again");
            return self.list_at(now + self.retry_pause, is_journal_done);
        };
        if Mutant::ForgetFailedSync.is_on() {
            listing.unsynced.clear();
        }
        if is_journal_done {
            self.stage = Stage::ReadingFiles;
            return Step::ReadFiles(listing);
        }
        let Listing { files, unsynced } = listing;
        if !unsynced.is_empty() && !std::mem::replace(&mut self.has_rewritten, true) {
            self.stage = Stage::Rewriting;
            let mend = |file: FileName| [DiskOp::Rewrite(file.clone()), DiskOp::Sync(file)];
            return Step::Write(unsynced.into_iter().flat_map(mend).collect());
        }
        let Some(&(_, length)) = files.iter().find(|(name, _)| **name == *journal::FILE) else {
            self.is_journal_lost = true;
            return self.list_at(now, true);
        };
        self.stage = Stage::ReadingJournal(files.into_iter().map(|(name, _)| name).collect());
        let length = length.min(JOURNAL_BYTES_MAX as u64) as usize;
        Step::ReadJournal(length, self.failed_reads == TRIES_MAX)
    }

    pub fn journal_read(&mut self, now: Time, read: ReadResult, journal: &Journal) -> Step {
        let (Stage::ReadingJournal(present), Ok(mut bytes)) = (&self.stage, read) else {
            self.failed_reads += 1;
            return self.start_over(now);
        };
        self.journal_fits = bytes.len() == journal.bytes();
        let is_short = bytes.len() < journal.bytes();
        if is_short {
            bytes.resize(journal.bytes(), 0);
        }
        let redo = journal::redo(&bytes, present);
        self.is_journal_lost = redo.is_damaged || is_short || self.failed_reads == TRIES_MAX;
        self.from_spares = redo.from_spares;
        if redo.ops.is_empty() {
            return self.list_at(now, true);
        }
        let files = Vec::from_iter(redo.ops.iter().filter_map(|op| match op {
            DiskOp::Sync(file) => Some(file.clone()),
            _ => None,
        }));
        let reads = Vec::from_iter(files.iter().map(|file| DiskOp::Read {
            file: file.clone(),
            offset: 0,
            length: Header::PLACE.end,
        }));
        self.stage = Stage::CheckingVersions(files, redo.ops);
        Step::Write(reads)
    }

    /// A [`Step::Write`] has ended.
    pub fn written(&mut self, now: Time, results: &[DiskResult], journal: &mut Journal) -> Step {
        // A file for which that has failed is still listed as unsynced.
        if let Stage::Rewriting = self.stage {
            return self.list_at(now, false);
        }
        if let Stage::CheckingVersions(files, ops) = &mut self.stage {
            for (file, result) in files.iter().zip(results) {
                if let Ok(DiskValue::Bytes(bytes)) = result
                    && let Err(Unread::OtherVersion(version)) = Header::read_from(bytes)
                {
                    return Step::Refuse(file.clone(), version);
                }
            }
            let ops = std::mem::take(ops);
            self.stage = Stage::RedoingWrites;
            return Step::Write(ops);
        }
        let succeeded = results.iter().all(Result::is_ok);
        if let Stage::RedoingWrites = self.stage {
            self.failed_redos += u32::from(!succeeded);
            return match succeeded || self.failed_redos == TRIES_MAX {
                true => self.list_at(now, true),
                false => self.start_over(now),
            };
        }
        journal.created(succeeded);
        // Each head that it concerned now says so itself.
        self.is_journal_lost &= !succeeded;
        self.loaded(succeeded)
    }

    /// An open blanks the closing block of its spare file, in case a bit has flipped there. The
    /// journal cannot do that again, since it would undo a close. But a block with a single bit set
    /// was never written.
    pub fn redo_blanking(&mut self, key: Key, file: &mut [u8]) {
        if self.from_spares.contains(&key)
            && let Some(block) = file.get_mut(Closing::PLACE)
            && block.iter().map(|byte| byte.count_ones()).sum::<u32>() == 1
        {
            block.fill(0);
            self.to_blank.insert(key);
        }
    }

    pub fn lacks_journal(&self) -> bool {
        self.is_journal_lost || self.failed_redos == TRIES_MAX
    }

    /// Takes away the custody of an open head, read from this whole `file`, that may be short.
    pub fn doubt(&self, header: &Header, file: &[u8], state: &mut ReplicaState) {
        let (ReplicaState::Open(head), Some(terms)) = (state, &header.head) else {
            return;
        };
        let watermark = Watermark::read_from(file).ok();
        let needs_journal = terms.boot_id.is_none()
            && !terms.skips_journal
            && !watermark.is_some_and(|it| it.is_final);
        let is_marked = watermark.is_some_and(|it| it.may_be_short);
        if (needs_journal && self.lacks_journal() || is_marked) && !head.is_whole {
            let (log, segment) = (header.log, header.segment);
            tracing::warn!(%log, %segment, "a head may lack writes that were in the journal");
            head.custody = Custody::Rebooted;
        }
    }

    /// No file is waiting to be read or synced. Unless the heads `are_marked` as complete, the next
    /// process would doubt them if the journal were replaced only in part.
    pub fn disk_is_idle(
        &mut self,
        catalog: &Catalog,
        are_marked: bool,
        (journal, identity): (&Journal, &IdentityFile),
    ) -> Step {
        if !matches!(self.stage, Stage::ReadingFiles) {
            return Step::Wait;
        }
        if self.durability == Durability::Memory {
            return self.loaded(true);
        }
        let marks = match self.is_journal_lost {
            true => mark_doubtful_heads(catalog),
            false => Some(Vec::new()),
        };
        let Some(mut ops) = marks.filter(|_| are_marked && self.failed_redos < TRIES_MAX) else {
            return self.loaded(false);
        };
        for file in self.to_blank.iter().map(|key| key.file_name()) {
            let blank = DiskOp::Write {
                file: file.clone(),
                offset: Closing::PLACE.start as u64,
                bytes: vec![0; Closing::PLACE.len()].into(),
            };
            ops.extend([blank, DiskOp::Sync(file)]);
        }
        ops.extend(identity.before_journal());
        ops.push(DiskOp::StopOnFailure);
        let is_reused = self.journal_fits && !self.is_journal_lost;
        ops.extend(match is_reused && !Mutant::TruncateJournal.is_on() {
            true => journal.empty(),
            false => journal.create(),
        });
        self.stage = Stage::CreatingJournal;
        Step::Write(ops)
    }

    fn loaded(&mut self, is_as_usual: bool) -> Step {
        if !is_as_usual {
            tracing::warn!("cannot make a new journal; writes are slower until the next restart");
        }
        self.stage = Stage::Loaded;
        Step::Wait
    }

    fn start_over(&mut self, now: Time) -> Step {
        tracing::warn!("cannot restore the journal's writes; trying again");
        self.list_at(now + self.retry_pause, false)
    }

    fn list_at(&mut self, at: Time, is_journal_done: bool) -> Step {
        self.stage = Stage::Listing {
            at,
            is_journal_done,
        };
        Step::Wait
    }
}

/// The operations that note in each doubtful head that it is. None if some head's file is damaged,
/// since the next process may be able to read it.
fn mark_doubtful_heads(catalog: &Catalog) -> Option<Vec<DiskOp>> {
    let files = catalog.logs().flat_map(|log| catalog.of_log(log));
    let mut ops = Vec::new();
    for (key, stored) in files.filter(|(key, _)| key.kind == Kind::Head) {
        let replica = stored.replica().filter(|_| !stored.is_damaged())?;
        if let ReplicaState::Open(head) = &replica.state
            && head.custody == Custody::Rebooted
        {
            let watermark = Watermark {
                segment: replica.segment,
                is_final: false,
                is_whole: false,
                may_be_short: true,
            };
            let file = key.file_name();
            ops.extend([watermark.write_to(&file), DiskOp::Sync(file)]);
        }
    }
    Some(ops)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;
    use crate::replicas::reads::ReadFailed;

    #[test]
    fn no_file_is_read_until_the_journal_has_been_and_that_is_made_anew_last() {
        let mut startup = Startup::new(Durability::Disk, Duration::from_millis(10));
        let (journal, catalog) = (&mut Journal::new(64, 1), Catalog::default());
        let files = || Some(Listing::from_iter([(journal::FILE.into(), 64)]));
        let step = startup.listed(at(0), files());
        assert!(matches!(step, Step::ReadJournal(64, false)));
        startup.journal_read(at(0), Err(ReadFailed), journal);
        startup.disk_is_idle(&catalog, true, (journal, &IdentityFile::default()));
        assert_eq!(startup.listing_due(), at(10));

        let step = startup.listed(at(10), files());
        assert!(matches!(step, Step::ReadJournal(64, false)));
        startup.journal_read(at(10), Ok(vec![0; 64]), journal);
        let step = startup.listed(at(10), files());
        assert!(matches!(step, Step::ReadFiles(_)));
        let step = startup.disk_is_idle(&catalog, true, (journal, &IdentityFile::default()));
        assert!(matches!(step, Step::Write(_)) && startup.is_writing() && !startup.is_loaded());
        startup.written(at(11), &[], journal);
        assert!(startup.is_loaded() && journal.is_in_use());
    }
}
