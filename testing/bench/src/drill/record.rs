//! The file that `drill load` writes and `drill report` reads. It has one JSON object a line.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

/// Milliseconds since 1970, by the clock of the machine that made the note.
pub type UnixMs = u64;

/// What a request does, and what has happened to its key before.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// A read of a key that one of the last few thousand overwrites has saved.
    Recent,
    /// A read of a key that is often read, and has not been written since it was loaded.
    ReadOnly,
    /// The first read of a key that nobody has touched since it was loaded.
    Cold,
    /// The first read of a key that was never written.
    Absent,
    /// The first write of a key.
    New,
    /// A write of a key that exists.
    Overwrite,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Line {
    Wait(Wait),
    Owner(Owner),
    /// The timed requests began, or ended, at this time.
    Began(UnixMs),
    Ended(UnixMs),
}

/// A request that was slow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    /// When the request should have been sent, so that a sender which falls behind hides nothing.
    pub due: UnixMs,
    pub answered: UnixMs,
    pub slot: usize,
    pub class: Class,
}

/// The slots from `first` to `last` were seen to have a new master.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub seen: UnixMs,
    pub first: usize,
    pub last: usize,
    pub master: SocketAddr,
}

/// Writes a record, for any number of threads.
pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    /// One moment on both clocks, so that a step of the wall clock does not change a wait.
    origin: (Instant, UnixMs),
}

impl Class {
    pub const ALL: [Class; 6] = [
        Class::Recent,
        Class::ReadOnly,
        Class::Cold,
        Class::Absent,
        Class::New,
        Class::Overwrite,
    ];

    pub const NAMES: [&str; 6] = ["recent", "read-only", "cold", "absent", "new", "overwrite"];

    pub fn writes(self) -> bool {
        matches!(self, Class::New | Class::Overwrite)
    }
}

impl Wait {
    pub fn length_ms(&self) -> u64 {
        self.answered - self.due
    }
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file = File::create(path).with_context(|| path.display().to_string())?;
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed()?;
        Ok(Recorder {
            file: Mutex::new(BufWriter::new(file)),
            origin: (Instant::now(), since_1970.as_millis() as u64),
        })
    }

    pub fn unix_ms(&self, time: Instant) -> UnixMs {
        self.origin.1 + (time - self.origin.0).as_millis() as u64
    }

    pub fn write(&self, line: &Line) -> Result<()> {
        let text = serde_json::to_string(line)? + "\n";
        Ok(self.file().write_all(text.as_bytes())?)
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.file().flush()?)
    }

    fn file(&self) -> MutexGuard<'_, BufWriter<File>> {
        self.file.lock().expect("nothing panics under this lock")
    }
}

pub fn read(path: &Path) -> Result<Vec<Line>> {
    let read = || -> Result<Vec<Line>> {
        let lines = BufReader::new(File::open(path)?).lines();
        lines
            .map(|line| Ok(serde_json::from_str(&line?)?))
            .collect()
    };
    read().with_context(|| path.display().to_string())
}
