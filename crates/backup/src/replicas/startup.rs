//! Start-up: the steps that come before a backup can say what it holds.
//!
//! The folder is listed, and the journal's writes are done again. Then a new journal is made, the
//! folder is listed once more, and each file is read. Without the journal's writes a head could
//! pass for whole and be short, so a failure in the first steps starts them over.

use super::reads::ReadResult;
use crate::journal::{self, JOURNAL_BYTES_MAX, Journal};
use scatterback_protocol::Time;
use scatterback_protocol::disk::{DiskOp, Durability, FileName};
use std::collections::BTreeSet;
use std::time::Duration;

pub struct Startup {
    durability: Durability,
    retry_pause: Duration,
    stage: Stage,
}

enum Stage {
    Listing {
        at: Time,
        is_journal_done: bool,
    },
    /// These files exist.
    ReadingJournal(BTreeSet<FileName>),
    RedoingWrites,
    CreatingJournal,
    ReadingFiles,
    Loaded,
}

/// What the backup has to do next.
#[derive(Debug)]
pub enum Step {
    Wait,
    /// Read so many bytes of the journal.
    ReadJournal(usize),
    /// Run this job on the head lane.
    Write(Vec<DiskOp>),
    /// Find out what these files, of these lengths, hold.
    ReadFiles(Vec<(FileName, u64)>),
}

impl Startup {
    pub fn new(durability: Durability, retry_pause: Duration) -> Startup {
        Startup {
            durability,
            retry_pause,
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
        matches!(self.stage, Stage::RedoingWrites | Stage::CreatingJournal)
    }

    /// When the folder is to be listed.
    pub fn listing_due(&self) -> Time {
        match self.stage {
            Stage::Listing { at, .. } => at,
            _ => Time::NEVER,
        }
    }

    /// `files` is None if the listing failed.
    pub fn listed(
        &mut self,
        now: Time,
        files: Option<Vec<(FileName, u64)>>,
        journal: &Journal,
    ) -> Step {
        let Stage::Listing {
            is_journal_done, ..
        } = self.stage
        else {
            unreachable!("the folder is listed only when that is due");
        };
        let Some(files) = files else {
            tracing::warn!("cannot list the data folder; trying again");
            return self.list_at(now + self.retry_pause, is_journal_done);
        };
        if is_journal_done {
            self.stage = Stage::ReadingFiles;
            return Step::ReadFiles(files);
        }
        let Some(&(_, length)) = files.iter().find(|(name, _)| **name == *journal::FILE) else {
            return self.create_journal(now, journal);
        };
        self.stage = Stage::ReadingJournal(files.into_iter().map(|(name, _)| name).collect());
        Step::ReadJournal(length.min(JOURNAL_BYTES_MAX as u64) as usize)
    }

    pub fn journal_read(&mut self, now: Time, read: ReadResult, journal: &Journal) -> Step {
        let (Stage::ReadingJournal(present), Ok(bytes)) = (&self.stage, read) else {
            return self.start_over(now);
        };
        let ops = journal::redo(&bytes, present);
        if ops.is_empty() {
            return self.create_journal(now, journal);
        }
        self.stage = Stage::RedoingWrites;
        Step::Write(ops)
    }

    /// A [`Step::Write`] has ended.
    pub fn written(&mut self, now: Time, succeeded: bool, journal: &mut Journal) -> Step {
        match self.stage {
            Stage::RedoingWrites if succeeded => self.create_journal(now, journal),
            Stage::RedoingWrites => self.start_over(now),
            _ => {
                journal.created(succeeded);
                self.list_at(now, true)
            }
        }
    }

    /// No file is waiting to be read or synced.
    pub fn disk_is_idle(&mut self) {
        if matches!(self.stage, Stage::ReadingFiles) {
            self.stage = Stage::Loaded;
        }
    }

    fn create_journal(&mut self, now: Time, journal: &Journal) -> Step {
        if self.durability == Durability::Memory {
            return self.list_at(now, true);
        }
        self.stage = Stage::CreatingJournal;
        Step::Write(journal.create())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;
    use crate::replicas::reads::ReadFailed;

    #[test]
    fn no_file_is_read_until_the_journal_has_been_read_and_made_anew() {
        let mut startup = Startup::new(Durability::Disk, Duration::from_millis(10));
        let journal = &mut Journal::new(1024, 1);
        let files = || Some(vec![(journal::FILE.into(), 64)]);
        let step = startup.listed(at(0), files(), journal);
        assert!(matches!(step, Step::ReadJournal(64)));
        startup.journal_read(at(0), Err(ReadFailed), journal);
        startup.disk_is_idle();
        assert_eq!(startup.listing_due(), at(10));

        let step = startup.listed(at(10), files(), journal);
        assert!(matches!(step, Step::ReadJournal(64)));
        let step = startup.journal_read(at(10), Ok(vec![0; 64]), journal);
        assert!(matches!(step, Step::Write(_)) && startup.is_writing());
        startup.written(at(11), true, journal);
        let step = startup.listed(at(11), files(), journal);
        assert!(matches!(step, Step::ReadFiles(_)) && !startup.is_loaded());
        startup.disk_is_idle();
        assert!(startup.is_loaded());
    }
}
