//! A backup's notes of its open heads, its seats and the store's counter, which outlive its process
//! but not a reboot.
//!
//! They are in a file system that lives in memory, so they cannot be restored together with the
//! disk. A missing note costs only an operator's confirmation, but one that is out of date could
//! cost writes (rule: proof-of-end).
//!
//! ```text
//! cell: | checksum of the rest: u32 | boot id: u64 | encoded `Note` | zeros ...
//! ```

use rustix::fs::OFlags;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::message::{decode, encode_into};
use scatterback_protocol::segment::{EarlierNotes, Note, NoteChange};
use scatterback_protocol::{LogId, SegmentId};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: i64 = 0x0102_1994;
/// No cell crosses a page, so a process that is killed has written all of it or none.
const CELL_BYTES: usize = 64;
/// A process that was just killed lets go of its files one by one.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// What a note is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Head(LogId, SegmentId),
    /// The log, and the juror's incarnation.
    Seat(LogId, LogId),
    Counter,
}

pub struct Notes {
    /// Its lock shows that the process which wrote the earlier notes has ended.
    file: File,
    boot_id: u64,
    cells: BTreeMap<Subject, usize>,
    free: Vec<usize>,
}

impl Notes {
    /// Returns the notes that earlier processes on this data folder have left.
    pub fn open(data_dir: &Path, boot_id: u64) -> io::Result<(Notes, EarlierNotes)> {
        let path = Notes::path_for(data_dir)?;
        let mut file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .custom_flags(OFlags::NOFOLLOW.bits() as i32)
            .mode(0o600)
            .open(&path)?;
        let metadata = file.metadata()?;
        let is_private = metadata.uid() == rustix::process::geteuid().as_raw()
            && metadata.mode() & 0o077 == 0
            && metadata.nlink() == 1;
        if !is_private || !metadata.is_file() {
            return Err(io::Error::other("another user could write to the file"));
        }
        if i128::from(rustix::fs::fstatfs(&file)?.f_type) != i128::from(TMPFS_MAGIC) {
            return Err(io::Error::other(format!("{FOLDER} is not in memory")));
        }
        let began = Instant::now();
        while let Err(error) = file.try_lock() {
            if began.elapsed() > LOCK_TIMEOUT {
                return Err(error.into());
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (mut cells, mut free) = (BTreeMap::new(), Vec::new());
        let mut found = EarlierNotes::default();
        for (cell, bytes) in bytes.chunks_exact(CELL_BYTES).enumerate() {
            let Some(note) = read_cell(bytes, boot_id) else {
                free.push(cell);
                continue;
            };
            if cells.insert(subject_of(note), cell).is_some() {
                return Err(io::Error::other("two notes have one subject"));
            }
            match note {
                Note::Head(note) => found.heads.push(note),
                Note::Counter(note) => found.counter = Some(note),
                Note::Seat(seat) => found.seats.push(seat),
            }
        }
        let notes = Notes {
            file,
            boot_id,
            cells,
            free,
        };
        Ok((notes, found))
    }

    /// Where the notes of the node with this data folder are.
    pub fn path_for(data_dir: &Path) -> io::Result<PathBuf> {
        let folder = std::path::absolute(data_dir)?;
        let name = checksum(folder.as_os_str().as_bytes());
        Ok(Path::new(FOLDER).join(format!("scatterback-{name:08x}.notes")))
    }

    /// If this fails, a note may be out of date, and the process must confirm nothing more.
    pub(crate) fn apply(&mut self, change: NoteChange) -> io::Result<()> {
        match change {
            NoteChange::Set(note) => {
                let (key, bytes) = (subject_of(note), self.cell_of(note));
                if let Some(&cell) = self.cells.get(&key) {
                    return self.write(cell, &bytes);
                }
                // A note for which there is no room is left out, which is safe.
                let cell = self.free.last().copied().unwrap_or(self.cells.len());
                if self.write(cell, &bytes).is_ok() {
                    self.free.pop();
                    self.cells.insert(key, cell);
                }
            }
            NoteChange::Clear(log, segment) => self.clear(Subject::Head(log, segment))?,
            NoteChange::ClearSeat(seat) => self.clear(subject_of(Note::Seat(seat)))?,
        }
        Ok(())
    }

    fn clear(&mut self, subject: Subject) -> io::Result<()> {
        if let Some(cell) = self.cells.remove(&subject) {
            self.write(cell, &[0; CELL_BYTES])?;
            self.free.push(cell);
        }
        Ok(())
    }

    fn cell_of(&self, note: Note) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(CELL_BYTES);
        bytes.extend([0; 4].into_iter().chain(self.boot_id.to_le_bytes()));
        encode_into(&note, &mut bytes);
        assert!(bytes.len() <= CELL_BYTES, "the largest note fits");
        bytes.resize(CELL_BYTES, 0);
        let sum = checksum(&bytes[4..]);
        bytes[..4].copy_from_slice(&sum.to_le_bytes());
        bytes
    }

    fn write(&self, cell: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, (cell * CELL_BYTES) as u64)
    }
}

fn subject_of(note: Note) -> Subject {
    match note {
        Note::Head(note) => Subject::Head(note.log, note.confirmed.id),
        Note::Seat(seat) => Subject::Seat(seat.log, seat.incarnation),
        Note::Counter(_) => Subject::Counter,
    }
}

fn read_cell(bytes: &[u8], boot_id: u64) -> Option<Note> {
    let is_sound = bytes[..4] == checksum(&bytes[4..]).to_le_bytes();
    let is_of_this_boot = bytes[4..12] == boot_id.to_le_bytes();
    decode(&bytes[12..])
        .ok()
        .filter(|_| is_sound && is_of_this_boot)
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::segment::{CounterNote, HeadNote, Seat, SegmentInfo};
    use scatterback_protocol::{ClusterId, Seq};
    use std::os::unix::fs::PermissionsExt;

    fn note(segment: u64, length: u32) -> HeadNote {
        HeadNote {
            cluster: ClusterId(!0),
            log: LogId(!0),
            confirmed: SegmentInfo {
                id: SegmentId(!0 - segment),
                length: !0 - length,
                checksum: !0,
                highest_seq: Seq(!0),
            },
        }
    }

    #[test]
    fn only_the_last_notes_of_an_ended_process_of_this_boot_are_found() {
        let temp = tempfile::tempdir().unwrap();
        let open = |boot_id| Notes::open(temp.path(), boot_id);
        let (mut notes, found) = open(1).unwrap();
        assert_eq!(found, EarlierNotes::default());
        let counter = |counter| CounterNote {
            cluster: ClusterId(!0),
            incarnation: LogId(!0),
            counter,
        };
        let seat = |log: u64| Seat {
            cluster: ClusterId(!0),
            log: LogId(!log),
            incarnation: LogId(!0),
            open_head: SegmentId(!0),
        };
        for change in [
            NoteChange::Set(Note::Head(note(1, 10))),
            NoteChange::Set(Note::Head(note(2, 10))),
            NoteChange::Clear(LogId(!0), SegmentId(!0 - 1)),
            NoteChange::Set(Note::Head(note(3, 10))),
            NoteChange::Set(Note::Head(note(4, 10))),
            NoteChange::Set(Note::Head(note(2, 20))),
            NoteChange::Set(Note::Counter(counter(1))),
            NoteChange::Set(Note::Counter(counter(!0))),
            NoteChange::Set(Note::Seat(seat(0))),
            NoteChange::Set(Note::Seat(seat(1))),
            NoteChange::ClearSeat(seat(0)),
        ] {
            notes.apply(change).unwrap();
        }
        assert!(open(1).is_err(), "their writer still runs");
        drop(notes);
        let found = open(1).unwrap().1;
        assert_eq!(found.heads, [note(3, 10), note(2, 20), note(4, 10)]);
        assert_eq!(found.counter, Some(counter(!0)));
        assert_eq!(found.seats, [seat(1)]);
        assert_eq!(open(2).unwrap().1, EarlierNotes::default());

        let path = Notes::path_for(temp.path()).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o666)).unwrap();
        assert!(open(1).is_err());
        std::fs::remove_file(path).unwrap();
    }
}
