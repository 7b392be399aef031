//! Does a backup's [`DiskJob`]s on real files, with a thread for each lane.
//!
//! Even a small write to the page cache can wait for the disk without end. So no job is done on the
//! driver's thread, where a hung disk would silence the whole node.

use crate::direct::DirectFile;
use crate::slicing::Slicing;
use crate::sync_marks::{self, SyncMarks};
use crate::trash::{self, Trash};
use crate::worker::{Results, Worker};
use crate::{Error, sys};
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{Access, Advice};
use scatterback_protocol::disk::{
    self, DiskDone, DiskJob, DiskLane, DiskOp, DiskResult, DiskValue, FileName, Listing,
};
use scatterback_protocol::machine::Input;
use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

const OPEN_FILES_MAX: usize = 64;
/// The largest that a kernel may have.
const PAGE_BYTES: u64 = 64 << 10;
const REWRITE_BYTES: usize = 1 << 20;
/// A process that was just killed holds its lock until the kernel has freed its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Under load the heads' next batch follows the last this soon, which is sooner than a thread wakes.
const NEXT_BATCH_WITHIN: Duration = Duration::from_micros(100);

/// A private folder, which no other process can have while this exists.
pub struct DataDir {
    path: PathBuf,
    /// The lock is on the folder itself, so there is no lock file to be lost, damaged or listed.
    handle: File,
    /// Its device and its inode.
    place: (u64, u64),
    /// The path led elsewhere at the last look.
    is_hidden: AtomicBool,
    cache: Mutex<OpenFiles>,
    trash: Trash,
    /// The driver is waiting awake, so there are cores for the heads' worker to do the same.
    may_spin: AtomicBool,
    slicing: Slicing,
    marks: SyncMarks,
}

#[derive(Default)]
struct OpenFiles {
    /// The one used last comes first.
    files: VecDeque<(FileName, Arc<File>)>,
    /// A file that was opened while another lane deleted one may be that one, and must not be kept.
    deletions: u64,
    /// The file of the last [`DiskOp::SyncLastWrite`], and the entry of `files` that it had then.
    direct: Option<(Weak<File>, DirectFile)>,
}

pub struct Disk {
    folder: Arc<DataDir>,
    results: Results,
    /// Started when first needed: a thousand nodes on one machine should not need four thousand
    /// threads.
    workers: BTreeMap<DiskLane, Worker<Vec<DiskOp>>>,
}

impl Disk {
    pub fn new(folder: DataDir, results: Results) -> Disk {
        Disk {
            folder: Arc::new(folder),
            results,
            workers: BTreeMap::new(),
        }
    }

    pub fn start(&mut self, DiskJob { lane, ops }: DiskJob, may_spin: bool) -> io::Result<()> {
        self.folder.may_spin.store(may_spin, Relaxed);
        let worker = match self.workers.entry(lane) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let folder = self.folder.clone();
                let work = move |ops: Vec<_>| {
                    Input::Disk(DiskDone {
                        lane,
                        results: folder.run_if_in_place(lane, &ops),
                    })
                };
                entry.insert(Worker::start(
                    &format!("disk {lane:?}"),
                    self.results.clone(),
                    work,
                )?)
            }
        };
        match lane {
            DiskLane::Head if may_spin => worker.give_and_keep_awake(ops, NEXT_BATCH_WITHIN),
            _ => worker.give(ops),
        }
        Ok(())
    }
}

impl DataDir {
    /// Makes the folder if there is none.
    pub fn lock(path: &Path) -> Result<DataDir, Error> {
        let failed = |error| Error::Folder(path.into(), error);
        if !path.is_dir() {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(path)
                .map_err(failed)?;
            File::open(path.join(".."))
                .and_then(|parent| parent.sync_all())
                .map_err(failed)?;
        }
        // Otherwise a node would join, look well, and store nothing.
        rustix::fs::access(path, Access::WRITE_OK).map_err(|error| failed(error.into()))?;
        let handle = File::open(path).map_err(failed)?;
        let place = place_of(handle.metadata().map_err(failed)?);
        let began = Instant::now();
        loop {
            match handle.try_lock() {
                Ok(()) => {
                    let (cache, may_spin, slicing, is_hidden) = Default::default();
                    return Ok(DataDir {
                        path: path.into(),
                        handle,
                        place,
                        is_hidden,
                        trash: Trash::open(path).map_err(failed)?,
                        cache,
                        may_spin,
                        slicing,
                        marks: SyncMarks::default(),
                    });
                }
                Err(TryLockError::Error(error)) => return Err(failed(error)),
                Err(_) if began.elapsed() > LOCK_TIMEOUT => {
                    return Err(Error::FolderInUse(path.into()));
                }
                Err(_) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
    }

    /// Files are opened by their paths. If those lead to another folder, as when a disk has been
    /// mounted over this one, nothing there is ours to touch, and a restart would not find what is
    /// here. So everything fails, as on a dead disk.
    fn run_if_in_place(&self, lane: DiskLane, ops: &[DiskOp]) -> Vec<DiskResult> {
        let results = self.is_in_place().then(|| self.run_on(lane, ops));
        let results = results.filter(|_| self.is_in_place());
        results.unwrap_or_else(|| disk::run(ops, |_| Err(ErrorKind::StaleNetworkFileHandle)))
    }

    fn is_in_place(&self) -> bool {
        let is_hidden = !fs::metadata(&self.path).is_ok_and(|it| place_of(it) == self.place);
        if !self.is_hidden.swap(is_hidden, Relaxed) && is_hidden {
            let path = self.path.display();
            tracing::error!(%path, "the data folder has been moved, or a disk mounted over it");
        }
        !is_hidden
    }

    /// A background job that begins with a sync is a checkpoint. Copies come in chunks already.
    fn run_on(&self, lane: DiskLane, ops: &[DiskOp]) -> Vec<DiskResult> {
        if lane == DiskLane::Probe {
            return self.probe(ops);
        }
        let is_checkpoint = lane == DiskLane::Background && matches!(ops, [DiskOp::Sync(_), ..]);
        if !(is_checkpoint && self.slicing.is_worthwhile()) {
            return self.run(ops);
        }
        disk::run(ops, |op| {
            let result = match op {
                DiskOp::Sync(name) => self.sync(name, |file| self.slicing.write_back(file)),
                _ => self.apply(op),
            };
            result.map_err(|error| error.kind())
        })
    }

    /// A read from the page cache says nothing about the disk, so the kernel is asked to drop what
    /// it has of the file's first page.
    fn probe(&self, ops: &[DiskOp]) -> Vec<DiskResult> {
        disk::run(ops, |op| {
            if let DiskOp::Read { file, .. } = op
                && let Ok(file) = self.open(file)
            {
                let _ =
                    rustix::fs::fadvise(&*file, 0, NonZeroU64::new(PAGE_BYTES), Advice::DontNeed);
            }
            self.apply(op).map_err(|error| error.kind())
        })
    }

    fn run(&self, ops: &[DiskOp]) -> Vec<DiskResult> {
        let (mut rest, mut is_syncing) = (ops, false);
        let mut is_written_through = false;
        self.start_reads(ops);
        disk::run(ops, |op| {
            rest = &rest[1..];
            let was_syncing = std::mem::replace(&mut is_syncing, matches!(op, DiskOp::Sync(_)));
            if is_syncing && !was_syncing {
                self.start_syncs(rest);
            }
            let result = match (op, rest.first()) {
                (DiskOp::SyncLastWrite(_), _) if std::mem::take(&mut is_written_through) => {
                    Ok(DiskValue::Done)
                }
                (
                    DiskOp::Write {
                        file,
                        offset,
                        bytes,
                    },
                    Some(DiskOp::SyncLastWrite(synced)),
                ) if file == synced => {
                    let result = self.write_through(file, *offset, bytes);
                    is_written_through = result.is_ok();
                    result.map(|()| DiskValue::Done)
                }
                _ => self.apply(op),
            };
            result.map_err(|error| error.kind())
        })
    }

    /// The disk works on a job's reads side by side.
    fn start_reads(&self, ops: &[DiskOp]) {
        for op in ops.iter().take(OPEN_FILES_MAX).filter(|_| ops.len() > 1) {
            if let DiskOp::Read {
                file,
                offset,
                length,
            } = op
                && let (Ok(file), length @ Some(_)) =
                    (self.open(file), NonZeroU64::new(*length as u64))
            {
                let _ = rustix::fs::fadvise(&*file, *offset, length, Advice::WillNeed);
            }
        }
    }

    /// The disk works on the syncs that come next while we wait for the one before them.
    fn start_syncs(&self, ops: &[DiskOp]) {
        let names = ops.iter().map_while(|op| {
            if let DiskOp::Sync(name) = op {
                Some(name)
            } else {
                None
            }
        });
        names
            .filter_map(|name| self.open(name).ok())
            .for_each(|file| sys::start_writeback(&file));
    }

    fn apply(&self, op: &DiskOp) -> io::Result<DiskValue> {
        match op {
            DiskOp::List => return self.list().map(DiskValue::Files),
            DiskOp::FreeSpace => {
                let disk = rustix::fs::fstatvfs(&self.handle)?;
                // Some file systems do not say how large they are.
                let free = if disk.f_blocks == 0 {
                    u64::MAX
                } else {
                    disk.f_bavail.saturating_mul(disk.f_frsize)
                };
                return Ok(DiskValue::FreeSpace(free));
            }
            DiskOp::Read {
                file,
                offset,
                length,
            } => {
                return read(&*self.open(file)?, *offset, *length).map(DiskValue::Bytes);
            }
            DiskOp::Create(name) => self.create(name)?,
            DiskOp::Rename { from, to } => self.rename(from, to)?,
            DiskOp::Link { from, to } => {
                fs::hard_link(self.path.join(&**from), self.path.join(&**to))?
            }
            DiskOp::Write {
                file,
                offset,
                bytes,
            } => self.write(file, *offset, bytes)?,
            DiskOp::Sync(name) => return self.sync(name, |_| Ok(())),
            DiskOp::SyncLastWrite(name) => self.open(name)?.sync_data()?,
            DiskOp::Rewrite(name) => {
                let file = self.open(name)?;
                for offset in (0..file.metadata()?.len()).step_by(REWRITE_BYTES) {
                    file.write_all_at(&read(&file, offset, REWRITE_BYTES)?, offset)?;
                }
                self.marks.note_rewritten(&file)?;
            }
            DiskOp::SyncFolder => self.handle.sync_all()?,
            DiskOp::Delete(name) => self.delete(name)?,
            DiskOp::StopOnFailure => {}
        }
        Ok(DiskValue::Done)
    }

    fn sync(
        &self,
        name: &FileName,
        write_back: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<DiskValue> {
        let file = self.open(name)?;
        let sync = || write_back(&file).and_then(|()| file.sync_data());
        self.marks.around(&file, sync).map(|()| DiskValue::Done)
    }

    fn write(&self, name: &FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open(name)?.write_all_at(bytes, offset)
    }

    /// Writes and syncs.
    fn write_through(&self, name: &FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // A name that has been given to another file has another entry among the open ones.
        let (file, last) = (self.open(name)?, self.cache().direct.take());
        let mut direct = match last {
            Some((of, direct)) if of.as_ptr() == Arc::as_ptr(&file) => direct,
            _ => DirectFile::open(&self.path.join(&**name))?,
        };
        let result = direct.write(offset, bytes, self.may_spin.load(Relaxed));
        self.cache().direct = Some((Arc::downgrade(&file), direct));
        self.slicing.note_journal_sync();
        result.unwrap_or_else(|| {
            self.write(name, offset, bytes)?;
            file.sync_data()
        })
    }

    fn list(&self) -> io::Result<Listing> {
        let mut listing = Listing::default();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            // Links are followed, as they are when a file is opened.
            let (length, is_marked) = match fs::metadata(entry.path()) {
                Ok(it) if it.is_file() => (it.len(), sync_marks::is_marked(&it)),
                Err(error) if error.kind() != ErrorKind::NotFound => (u64::MAX, false),
                _ => continue,
            };
            if let Some(name) = entry.file_name().to_str().filter(|it| !trash::holds(it)) {
                listing.files.push((name.into(), length));
                listing.unsynced.extend(is_marked.then(|| name.into()));
            }
        }
        Ok(listing)
    }

    fn create(&self, name: &FileName) -> io::Result<()> {
        let path = self.path.join(&**name);
        // Truncating would empty the file under its other names too.
        if fs::symlink_metadata(&path).is_ok_and(|it| it.nlink() > 1) {
            fs::remove_file(&path)?;
        }
        self.open_anew(name, true)?;
        // No sync of this folder would make the name last that a link leads to.
        if path.is_symlink()
            && let Some(folder) = fs::canonicalize(path)?.parent()
        {
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    }

    fn rename(&self, from: &FileName, to: &FileName) -> io::Result<()> {
        fs::rename(self.path.join(&**from), self.path.join(&**to))?;
        let mut cache = self.cache();
        let replaced = cache.take(to);
        if let Some(file) = cache.take(from) {
            cache.files.push_front((to.clone(), file));
        }
        drop((cache, replaced));
        Ok(())
    }

    fn delete(&self, name: &FileName) -> io::Result<()> {
        let result = self.trash.delete(&self.path.join(&**name));
        let mut cache = self.cache();
        cache.deletions += 1;
        let _closed_unlocked = cache.take(name);
        drop(cache);
        result.or_else(|error| {
            if error.kind() == ErrorKind::NotFound {
                Ok(())
            } else {
                Err(error)
            }
        })
    }

    fn open(&self, name: &FileName) -> io::Result<Arc<File>> {
        let mut cache = self.cache();
        if let Some(file) = cache.take(name) {
            cache.files.push_front((name.clone(), file.clone()));
            return Ok(file);
        }
        drop(cache);
        self.open_anew(name, false)
    }

    /// Opening and closing may wait for the disk, so neither is done while other lanes are locked
    /// out.
    fn open_anew(&self, name: &FileName, create: bool) -> io::Result<Arc<File>> {
        let deletions = self.cache().deletions;
        let mut options = File::options();
        options
            .read(true)
            .write(true)
            .create(create)
            .truncate(create)
            .mode(0o600);
        let file = Arc::new(options.open(self.path.join(&**name))?);
        let mut cache = self.cache();
        let replaced = cache.take(name);
        if cache.deletions == deletions {
            cache.files.push_front((name.clone(), file.clone()));
        }
        let evicted = cache.files.remove(OPEN_FILES_MAX);
        drop((cache, replaced, evicted));
        Ok(file)
    }

    fn cache(&self) -> MutexGuard<'_, OpenFiles> {
        self.cache.lock().expect("no lane panics")
    }
}

impl OpenFiles {
    fn take(&mut self, name: &FileName) -> Option<Arc<File>> {
        self.files
            .remove(self.position(name)?)
            .map(|(_, file)| file)
    }

    fn position(&self, name: &FileName) -> Option<usize> {
        self.files.iter().position(|(open, _)| open == name)
    }
}

fn place_of(metadata: fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn read(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let position = offset + bytes.len() as u64;
        if rustix::io::pread(file, spare_capacity(&mut bytes), position)? == 0 {
            break;
        }
    }
    bytes.truncate(length);
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    fn write(name: &str, offset: u64, bytes: &'static [u8]) -> DiskOp {
        DiskOp::Write {
            file: name.into(),
            offset,
            bytes: bytes.into(),
        }
    }

    fn contents(folder: &DataDir, name: &str) -> Result<Bytes, ErrorKind> {
        match folder
            .run(&[DiskOp::Read {
                file: name.into(),
                offset: 0,
                length: 100,
            }])
            .remove(0)?
        {
            DiskValue::Bytes(bytes) => Ok(bytes),
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_sync_that_a_process_did_not_survive_is_listed_until_its_file_is_written_again() {
        let (temp, name) = (tempfile::tempdir().unwrap(), FileName::from("a"));
        let folder = DataDir::lock(temp.path()).unwrap();
        folder.run(&[DiskOp::Create(name.clone()), write("a", 0, b"x")]);
        assert!(
            folder
                .sync(&name, |_| Err(ErrorKind::Other.into()))
                .is_err()
        );
        drop(folder);
        let (folder, sync) = (
            DataDir::lock(temp.path()).unwrap(),
            DiskOp::Sync(name.clone()),
        );
        folder.run(std::slice::from_ref(&sync));
        assert_eq!(folder.list().unwrap().unsynced, std::slice::from_ref(&name));
        folder.run(&[DiskOp::Rewrite(name), sync]);
        assert!(folder.list().unwrap().unsynced.is_empty());
    }

    #[test]
    fn a_failed_operation_does_not_stop_the_rest() {
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(&temp.path().join("new")).unwrap();
        let (sync_a, sync_b) = (DiskOp::Sync("a".into()), DiskOp::Sync("b".into()));
        let ops = [
            write("a", 0, b"x"),
            DiskOp::Create("a".into()),
            write("a", 2, b"y"),
            sync_b,
            sync_a,
            DiskOp::List,
        ];
        let results = folder.run(&ops);
        assert_eq!(
            results.iter().map(Result::is_ok).collect::<Vec<_>>(),
            [false, true, true, false, true, true]
        );
        assert!(
            matches!(&results[5], Ok(DiskValue::Files(it)) if it.files[..] == [("a".into(), 3)])
        );
        assert_eq!(contents(&folder, "a").unwrap(), &b"\0\0y"[..]);
        let mode = |path: &str| {
            fs::metadata(temp.path().join(path))
                .unwrap()
                .permissions()
                .mode()
                & 0o777
        };
        assert_eq!((mode("new"), mode("new/a")), (0o700, 0o600));
    }

    /// Mounting takes privileges. Another folder in its place is the same to a path.
    #[test]
    fn nothing_is_done_or_confirmed_while_another_folder_has_taken_the_path() {
        let temp = tempfile::tempdir().unwrap();
        let [path, hidden] = ["data", "hidden"].map(|it| temp.path().join(it));
        let folder = DataDir::lock(&path).unwrap();
        let succeeded = |ops: &[DiskOp]| -> Vec<bool> {
            let results = folder.run_if_in_place(DiskLane::Head, ops);
            results.iter().map(Result::is_ok).collect()
        };
        assert_eq!(succeeded(&[DiskOp::Create("a".into())]), [true]);
        fs::rename(&path, &hidden).unwrap();
        fs::create_dir(&path).unwrap();
        let create = DiskOp::Create("b".into());
        let ops = [write("a", 0, b"x"), create, DiskOp::SyncFolder];
        assert_eq!(succeeded(&ops), [false; 3]);
        fs::remove_dir(&path).expect("the other folder is untouched");
        fs::rename(&hidden, &path).unwrap();
        assert_eq!(succeeded(&ops), [true; 3]);
    }

    #[test]
    fn nothing_is_tried_beyond_a_stop_once_something_has_failed() {
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        let (create, stop) = (DiskOp::Create("a".into()), DiskOp::StopOnFailure);
        let ops = [
            create,
            stop.clone(),
            write("a", 0, b"x"),
            write("b", 0, b"x"),
            stop,
            write("a", 1, b"y"),
        ];
        let succeeded: Vec<bool> = folder.run(&ops).iter().map(Result::is_ok).collect();
        assert_eq!(succeeded, [true, true, true, false, false, false]);
        assert_eq!(contents(&folder, "a").unwrap(), &b"x"[..]);
    }

    #[test]
    fn a_write_that_is_synced_by_itself_reaches_the_file_that_has_the_name_now() {
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        let sync = DiskOp::SyncLastWrite("a".into());
        for bytes in [&[1; 1024][..], &[2; 512], &[3; 700], &[4; 512]] {
            folder.may_spin.store(bytes[0] % 2 == 0, Relaxed);
            let (delete, create) = (DiskOp::Delete("a".into()), DiskOp::Create("a".into()));
            let blank = write("a", 0, &[0; 2048]);
            let ops = [delete, create, blank, write("a", 0, bytes), sync.clone()];
            assert!(folder.run(&ops).iter().all(Result::is_ok));
            assert_eq!(contents(&folder, "a").unwrap(), &bytes[..100]);
        }
        let missing = [DiskOp::Delete("a".into()), write("a", 0, &[5; 512]), sync];
        assert!(folder.run(&missing)[1..].iter().all(Result::is_err));
    }

    #[test]
    fn writes_that_share_sectors_and_are_synced_one_by_one_all_last() {
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        let (file, mut expected) = (FileName::from("a"), vec![0; 1 << 16]);
        folder.run(&[DiskOp::Create(file.clone()), write("a", 0, &[0; 1 << 16])]);
        // The second run starts within a sector, where no write ended.
        for mut at in [0, 20_001, 40_960] {
            for (number, length) in [1, 30, 481, 512, 700, 3, 5000].into_iter().enumerate() {
                folder.may_spin.store(number % 2 == 0, Relaxed);
                let (offset, bytes) = (at as u64, Bytes::from(vec![number as u8 + 1; length]));
                expected[at..at + length].copy_from_slice(&bytes);
                let (file, sync) = (file.clone(), DiskOp::SyncLastWrite(file.clone()));
                let results = folder.run(&[
                    DiskOp::Write {
                        file,
                        offset,
                        bytes,
                    },
                    sync,
                ]);
                assert!(results.iter().all(Result::is_ok), "{results:?}");
                at += length;
            }
        }
        assert!(fs::read(temp.path().join("a")).unwrap() == expected);
    }

    #[test]
    fn open_files_are_few_and_never_stale() {
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        for name in (0..200).map(|number| number.to_string()) {
            folder.run(&[
                DiskOp::Create(name.as_str().into()),
                write(&name, 0, b"old"),
            ]);
        }
        assert_eq!(folder.cache().files.len(), OPEN_FILES_MAX);
        let delete = DiskOp::Delete("199".into());
        assert!(
            folder
                .run(&[DiskOp::Create("198".into()), delete.clone(), delete])
                .iter()
                .all(Result::is_ok)
        );
        let found = ["0", "198", "199"].map(|name| contents(&folder, name));
        assert_eq!(
            found,
            [Ok("old".into()), Ok("".into()), Err(ErrorKind::NotFound)]
        );
    }

    #[test]
    fn a_probe_reads_from_the_disk_and_not_from_the_page_cache() {
        let bytes_read = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            let line = counts.lines().find(|it| it.starts_with("read_bytes:"));
            line.map(str::to_owned)
        };
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        let file = FileName::from("a");
        let make = [
            DiskOp::Create(file.clone()),
            write("a", 0, b"x"),
            DiskOp::Sync(file.clone()),
        ];
        let read = [DiskOp::Read {
            file: file.clone(),
            offset: 0,
            length: 1,
        }];
        let reaches_disk = |lane| {
            let before = bytes_read();
            assert!(folder.run_on(lane, &read)[0].is_ok());
            bytes_read() != before
        };
        folder.run(&make);
        let is_noticed = |_| {
            rustix::fs::fadvise(&*folder.open(&file).unwrap(), 0, None, Advice::DontNeed).unwrap();
            reaches_disk(DiskLane::Read)
        };
        // Not every file system has a disk, and not every kernel counts.
        if (0..10).all(is_noticed) {
            // The kernel keeps a page that something else is using at that moment.
            assert!((0..100).any(|_| reaches_disk(DiskLane::Probe)));
        }
    }

    #[test]
    fn not_even_a_small_write_is_made_on_the_drivers_thread() {
        let temp = tempfile::tempdir().unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        folder.run(&[DiskOp::Create("a".into())]);
        let (poll, (sender, results)) = (mio::Poll::new().unwrap(), std::sync::mpsc::channel());
        let waker = Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let mut disk = Disk::new(folder, Results { sender, waker });
        let (lane, ops) = (DiskLane::Head, vec![write("a", 0, b"x")]);
        disk.start(DiskJob { lane, ops }, false).unwrap();
        assert!(disk.workers.contains_key(&lane));
        assert!(matches!(results.recv(), Ok(Input::Disk(_))));
    }

    #[test]
    fn a_link_is_listed_as_its_file_and_one_bad_entry_hides_no_other() {
        let (temp, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let link = |to: &Path, name| std::os::unix::fs::symlink(to, temp.path().join(name));
        link(&elsewhere.path().join("file"), "linked").unwrap();
        link(&elsewhere.path().join("nothing"), "dangling").unwrap();
        link(Path::new("loop"), "loop").unwrap();
        let folder = DataDir::lock(temp.path()).unwrap();
        folder.run(&[DiskOp::Create("linked".into()), write("linked", 0, b"abc")]);
        let mut files = folder.list().unwrap().files;
        files.sort();
        assert_eq!(files, [("linked".into(), 3), ("loop".into(), u64::MAX)]);
    }

    #[test]
    fn a_folder_that_cannot_be_written_is_refused() {
        // Not even root may write there.
        assert!(matches!(
            DataDir::lock(Path::new("/proc/sys")),
            Err(Error::Folder(..))
        ));
    }

    #[test]
    fn a_folder_has_one_user_at_a_time() {
        let temp = tempfile::tempdir().unwrap();
        let first = DataDir::lock(temp.path()).unwrap();
        assert!(matches!(
            DataDir::lock(temp.path()),
            Err(Error::FolderInUse(_))
        ));
        drop(first);
        DataDir::lock(temp.path()).unwrap();
    }
}
