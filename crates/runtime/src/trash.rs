//! Deleting large files slowly.
//!
//! A file system that is mounted with `discard` tells the device of every block that it frees, and
//! some devices do nothing else meanwhile. Deleting one replica then holds up every sync for 10 ms.
//! So a large file is only renamed, which takes it out of the backup's sight, and a thread shortens
//! it step by step, with rests. The file is not kept open while it waits: the process's exit would
//! have to free it, and a recovery waits for that exit.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const PREFIX: &str = "deleted-";
const STEP_BYTES: u64 = 256 << 10;
/// After each step the thread rests for up to this many times as long as the step took. The rests
/// shrink as the trash fills, so that the thread keeps up with any rate of deletions.
const REST_MULTIPLE_MAX: f64 = 40.0;
const REST_MAX: Duration = Duration::from_millis(50);
/// What does not fit the trash is deleted at once.
const BYTES_MAX: u64 = 2 << 30;
/// The trash takes at most one part in this many of the disk's free space.
const FREE_SPACE_SHARE: u64 = 8;

/// The deleted files of one folder whose blocks are not all free yet.
pub struct Trash {
    folder: PathBuf,
    pile: Arc<Mutex<Pile>>,
}

#[derive(Default)]
struct Pile {
    /// Each file comes with its length. A thread runs for as long as there are any.
    files: VecDeque<(PathBuf, u64)>,
    bytes: u64,
}

/// Whether a file of this name is in the trash.
pub fn holds(name: &str) -> bool {
    (name.strip_prefix(PREFIX)).is_some_and(|inode| inode.parse::<u64>().is_ok())
}

impl Trash {
    /// Goes on freeing what an earlier process has left.
    pub fn open(folder: &Path) -> io::Result<Trash> {
        let trash = Trash {
            folder: folder.into(),
            pile: Arc::default(),
        };
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(holds) {
                trash.add(entry.path(), entry.metadata()?.len())?;
            }
        }
        Ok(trash)
    }

    /// Makes this name disappear at once, and the file's blocks soon.
    pub fn delete(&self, path: &Path) -> io::Result<()> {
        let metadata = fs::symlink_metadata(path)?;
        let bytes = lock(&self.pile).bytes + metadata.len();
        // Another link keeps the blocks. And renaming one link onto another would leave both.
        let frees_little = metadata.len() <= 2 * STEP_BYTES || metadata.nlink() > 1;
        if frees_little || bytes > room(&self.folder) {
            return fs::remove_file(path);
        }
        // No two files have the same inode at once.
        let renamed = self.folder.join(format!("{PREFIX}{}", metadata.ino()));
        match fs::rename(path, &renamed) {
            Ok(()) => self.add(renamed, metadata.len()),
            Err(_) => fs::remove_file(path),
        }
    }

    fn add(&self, path: PathBuf, bytes: u64) -> io::Result<()> {
        let mut pile = lock(&self.pile);
        if pile.files.is_empty() {
            let (folder, pile) = (self.folder.clone(), self.pile.clone());
            let thread = std::thread::Builder::new().name("disk trash".into());
            if thread.spawn(move || empty(&folder, &pile)).is_err() {
                return fs::remove_file(path);
            }
        }
        pile.files.push_back((path, bytes));
        pile.bytes += bytes;
        Ok(())
    }
}

fn empty(folder: &Path, pile: &Mutex<Pile>) {
    loop {
        let (path, fullness) = {
            let (room, pile) = (room(folder), lock(pile));
            (pile.files[0].0.clone(), pile.bytes as f64 / room as f64)
        };
        // Whatever the steps fail to free goes with the file's name.
        let _ = shorten(&path, REST_MULTIPLE_MAX * (1.0 - fullness).max(0.0));
        if let Err(error) = fs::remove_file(&path) {
            tracing::warn!(?path, %error, "cannot delete a file; trying again after a restart");
        }
        let mut pile = lock(pile);
        let (_, bytes) = pile
            .files
            .pop_front()
            .expect("only this thread takes files");
        pile.bytes -= bytes;
        if pile.files.is_empty() {
            return;
        }
    }
}

fn shorten(path: &Path, rest_multiple: f64) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let metadata = file.metadata()?;
    // Someone may have made a hard link to the file, as a backup of the folder.
    if metadata.nlink() > 1 || path.is_symlink() {
        return Ok(());
    }
    for step in (0..metadata.len().div_ceil(STEP_BYTES)).rev() {
        let began = Instant::now();
        file.set_len(step * STEP_BYTES)?;
        std::thread::sleep(began.elapsed().mul_f64(rest_multiple).min(REST_MAX));
    }
    Ok(())
}

/// How many bytes the trash may hold.
fn room(folder: &Path) -> u64 {
    let free = rustix::fs::statvfs(folder).map(|it| it.f_bavail.saturating_mul(it.f_frsize));
    BYTES_MAX.min(free.unwrap_or(0) / FREE_SPACE_SHARE)
}

fn lock(pile: &Mutex<Pile>) -> MutexGuard<'_, Pile> {
    pile.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
        entries
            .map(|it| it.file_name().into_string().unwrap())
            .collect()
    }

    #[test]
    fn files_go_in_the_end_and_other_links_to_them_are_unharmed() {
        let temp = tempfile::tempdir().unwrap();
        let (folder, contents) = (temp.path(), vec![7; 1 << 20]);
        for name in ["deleted-0", "large", "linked"] {
            fs::write(folder.join(name), &contents).unwrap();
        }
        fs::hard_link(folder.join("linked"), folder.join("link")).unwrap();

        let trash = Trash::open(folder).unwrap();
        for name in ["large", "linked"] {
            trash.delete(&folder.join(name)).unwrap();
            assert!(!folder.join(name).exists());
        }
        let began = Instant::now();
        while names(folder) != ["link"] {
            assert!(began.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(5));
        }
        assert_eq!(fs::read(folder.join("link")).unwrap(), contents);
    }

    #[test]
    fn both_names_of_one_file_go_at_once() {
        let temp = tempfile::tempdir().unwrap();
        let [one, other] = ["one", "other"].map(|name| temp.path().join(name));
        fs::write(&one, vec![7; 1 << 20]).unwrap();
        fs::hard_link(&one, &other).unwrap();
        let trash = Trash::open(temp.path()).unwrap();
        // The thread seems busy with an earlier file.
        lock(&trash.pile).files.push_back((PathBuf::new(), 0));
        for path in [one, other] {
            trash.delete(&path).unwrap();
            assert!(!path.exists());
        }
    }

    #[test]
    fn a_strangers_file_is_not_taken_for_trash() {
        assert!(holds("deleted-12") && !holds("deleted-customers.csv"));
    }
}
