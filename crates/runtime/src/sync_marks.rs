//! Marks on the files whose last sync is not known to have worked (rule: replicas-are-rechecked).
//!
//! A failed sync leaves pages that the kernel shows and will never write, and a process can die before it hears of
//! that. So a file is marked before each sync, and unmarked after one that has worked. The mark is the sticky bit,
//! which means nothing else on a plain file. It needs no sync of its own: the kernel keeps an inode for as long as it
//! keeps any of its pages.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::{Mutex, MutexGuard};

const MARK: u32 = libc::S_ISVTX;

#[derive(Default)]
pub struct SyncMarks(Mutex<Files>);

/// A device and an inode.
type Place = (u64, u64);

#[derive(Default)]
struct Files {
    syncing: BTreeMap<Place, Syncing>,
    /// Marked, and written again since, so that their next sync covers all of them.
    rewritten: BTreeSet<Place>,
}

struct Syncing {
    lanes: u32,
    stays_marked: bool,
}

pub fn is_marked(metadata: &Metadata) -> bool {
    metadata.mode() & MARK != 0
}

impl SyncMarks {
    pub fn around(&self, file: &File, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let place = self.begin(file)?;
        let result = sync();
        let mut files = self.files();
        let syncing = files.syncing.get_mut(&place).expect("it has begun");
        syncing.lanes -= 1;
        syncing.stays_marked |= result.is_err();
        if syncing.lanes == 0 && (files.syncing.remove(&place)).is_some_and(|it| !it.stays_marked) {
            // A mark that is left only has the file written again at the next start.
            let _ = (file.metadata()).and_then(|it| set_mode(file, it.mode() & !MARK));
        }
        result
    }

    pub fn note_rewritten(&self, file: &File) -> io::Result<()> {
        let metadata = file.metadata()?;
        if is_marked(&metadata) {
            (self.files().rewritten).insert((metadata.dev(), metadata.ino()));
        }
        Ok(())
    }

    fn begin(&self, file: &File) -> io::Result<Place> {
        let mut files = self.files();
        let metadata = file.metadata()?;
        let place = (metadata.dev(), metadata.ino());
        if !is_marked(&metadata) {
            set_mode(file, metadata.mode() | MARK)?;
        }
        let is_rewritten = files.rewritten.remove(&place);
        let first = Syncing {
            lanes: 0,
            stays_marked: is_marked(&metadata) && !is_rewritten,
        };
        files.syncing.entry(place).or_insert(first).lanes += 1;
        Ok(place)
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("no lane panics")
    }
}

/// A file system that keeps no modes, or a file of another user, must still be synced.
fn set_mode(file: &File, mode: u32) -> io::Result<()> {
    let is_refusal = |kind| matches!(kind, ErrorKind::PermissionDenied | ErrorKind::Unsupported);
    match file.set_permissions(Permissions::from_mode(mode & 0o7777)) {
        Err(error) if is_refusal(error.kind()) => Ok(()),
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_sync_leaves_a_mark_that_only_a_rewrite_and_a_sound_sync_take_away() {
        let file = tempfile::tempfile().unwrap();
        let has_mark = || is_marked(&file.metadata().unwrap());
        let sync = |marks: &SyncMarks, works: bool| {
            let result = marks.around(&file, || {
                assert!(has_mark(), "the process may die here");
                works.then_some(()).ok_or(ErrorKind::Other.into())
            });
            assert_eq!(result.is_ok(), works);
            has_mark()
        };
        assert!(!sync(&SyncMarks::default(), true));
        assert!(sync(&SyncMarks::default(), false));
        let next_process = SyncMarks::default();
        assert!(sync(&next_process, true));
        for works in [false, true] {
            next_process.note_rewritten(&file).unwrap();
            assert_eq!(sync(&next_process, works), !works);
            assert_eq!(sync(&next_process, true), !works);
        }
    }

    #[test]
    fn of_two_lanes_that_sync_one_file_neither_takes_the_others_mark_away() {
        for inner_works in [true, false] {
            let (marks, file) = (SyncMarks::default(), tempfile::tempfile().unwrap());
            let outer = marks.around(&file, || {
                let inner = || inner_works.then_some(()).ok_or(ErrorKind::Other.into());
                assert_eq!(marks.around(&file, inner).is_ok(), inner_works);
                assert!(is_marked(&file.metadata()?));
                Ok(())
            });
            assert!(outer.is_ok());
            assert_eq!(is_marked(&file.metadata().unwrap()), !inner_works);
        }
    }
}
