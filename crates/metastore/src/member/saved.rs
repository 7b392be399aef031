//! Keeps the logs that a member gives up. Should the quorum turn out to have gone back in time, they
//! are what an operator needs.
//!
//! The last one is `member.previous`. It is deleted only in favour of a log that goes at least as
//! far. Otherwise it becomes `member.previous.1`, `.2` and so on, which only an operator deletes.

use super::rule::Log;
use super::{LOG_FOLDER, wal};
use std::path::Path;
use std::{fs, io};

const PREVIOUS: &str = "member.previous";

/// Empties the member.
pub fn set_aside(data_dir: &Path) -> io::Result<()> {
    let [current, previous] = [LOG_FOLDER, PREVIOUS].map(|name| data_dir.join(name));
    if !current.exists() {
        return Ok(());
    }
    if previous.exists() {
        let end = |folder| wal::read(folder).unwrap_or(Log::Damaged);
        let (new, old) = (end(&current), end(&previous));
        if new == Log::Empty {
            return fs::remove_dir_all(current);
        }
        let ends = new.end().zip(old.end());
        if old == Log::Empty || ends.is_some_and(|(new, old)| new.0 >= old.0 && new.1 >= old.1) {
            fs::remove_dir_all(&previous)?;
        } else {
            keep_for_good(data_dir)?;
        }
    }
    fs::rename(current, previous)
}

/// For when the next logs will not continue the saved one, however far they go.
pub fn keep_for_good(data_dir: &Path) -> io::Result<()> {
    let previous = data_dir.join(PREVIOUS);
    if wal::read(&previous).is_ok_and(|log| log == Log::Empty) {
        return Ok(());
    }
    let mut names = (1..).map(|number| data_dir.join(format!("{PREVIOUS}.{number}")));
    let kept = names.find(|it| !it.exists()).expect("there is no end");
    tracing::warn!(path = %kept.display(), "keeping an earlier log, which may have what the store lacks");
    fs::rename(previous, kept)
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::checksum::extend;

    /// Gives the member a log of one entry, or with `None` only an empty database.
    fn run_etcd(data_dir: &Path, end: Option<(u8, u8)>) {
        let member = data_dir.join(LOG_FOLDER);
        fs::create_dir_all(member.join("wal")).unwrap();
        let Some((term, index)) = end else { return };
        let entry = [0x10, term, 0x18, index];
        let sum = extend(0, &entry);
        let digits = [0, 7, 14, 21].map(|shift| (sum >> shift) as u8 | 0x80);
        let record = [
            &[8, 2, 0x10][..],
            &digits,
            &[(sum >> 28) as u8, 0x1a, 4],
            &entry,
        ]
        .concat();
        let frame = [&(record.len() as u64).to_le_bytes()[..], &record].concat();
        fs::write(member.join("wal/0.wal"), frame).unwrap();
    }

    #[test]
    fn a_saved_log_yields_only_to_one_that_goes_as_far() {
        let dir = tempfile::tempdir().unwrap();
        let saved = |name| wal::read(&dir.path().join(name)).unwrap().end();
        for (end, previous, kept) in [
            (Some((2, 50)), (2, 50), None),
            (None, (2, 50), None),
            (Some((3, 60)), (3, 60), None),
            (Some((4, 40)), (4, 40), Some((3, 60))),
            (Some((5, 90)), (5, 90), Some((3, 60))),
        ] {
            run_etcd(dir.path(), end);
            set_aside(dir.path()).unwrap();
            assert!(!dir.path().join(LOG_FOLDER).exists());
            assert_eq!(saved(PREVIOUS), Some(previous));
            assert_eq!(saved("member.previous.1"), kept);
        }
    }

    #[test]
    fn a_database_whose_log_lies_elsewhere_is_not_taken_for_empty() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("snap")).unwrap();
        fs::write(dir.path().join("snap/db"), "\0\0").unwrap();
        assert_eq!(wal::read(dir.path()).unwrap(), Log::Empty);
        fs::write(dir.path().join("snap/db"), "\0scatterback/counter\0").unwrap();
        assert_eq!(wal::read(dir.path()).unwrap(), Log::Damaged);
    }
}
