//! Where a slot's entries wait until the snapshot knows its cut.

use anyhow::Context;
use memmap2::Mmap;
use scatterback_format::entry::Encoded;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

/// Each slot has two piles, so all of them together keep less than 512 MiB in memory.
const IN_MEMORY_BYTES_MAX: usize = 8 << 10;

/// Whole entries, in a file of their own unless they are few. Dropping it removes that.
pub struct Pile {
    path: PathBuf,
    has_file: bool,
    open: Option<File>,
    unwritten: Vec<u8>,
}

impl Pile {
    pub fn new(path: PathBuf) -> Pile {
        Pile {
            path,
            has_file: false,
            open: None,
            unwritten: Vec::new(),
        }
    }

    pub fn add(&mut self, entries: &[u8]) -> io::Result<()> {
        if self.unwritten.len() + entries.len() <= IN_MEMORY_BYTES_MAX {
            self.unwritten.extend_from_slice(entries);
            return Ok(());
        }
        self.flushed()?.write_all(entries)
    }

    /// There are more slots than a process may have open files.
    pub fn close(&mut self) {
        self.open = None;
    }

    pub fn read<T>(mut self, use_all: impl FnOnce(&[u8]) -> T) -> anyhow::Result<T> {
        if !self.has_file {
            return Ok(use_all(&self.unwritten));
        }
        // SAFETY: the file is in this run's private folder, and nothing more is written to it.
        #[expect(unsafe_code, reason = "a slot can be larger than the memory")]
        let all = unsafe { Mmap::map(&*self.flushed()?) }?;
        check(&all)?;
        Ok(use_all(&all))
    }

    fn flushed(&mut self) -> io::Result<&mut File> {
        let open = || {
            File::options()
                .create(true)
                .read(true)
                .append(true)
                .open(&self.path)
        };
        let file = self.open.take().map_or_else(open, Ok)?;
        let file = self.open.insert(file);
        self.has_file = true;
        file.write_all(&std::mem::take(&mut self.unwritten))?;
        Ok(file)
    }
}

impl Drop for Pile {
    fn drop(&mut self) {
        if self.has_file {
            _ = fs::remove_file(&self.path);
        }
    }
}

/// Each checksum is the one that its entry got at its master, so it covers all of its way.
pub fn check(mut entries: &[u8]) -> anyhow::Result<()> {
    while !entries.is_empty() {
        let entry = Encoded::checked(entries).context("it is damaged, or needs a newer program")?;
        entries = &entries[entry.len()..];
    }
    Ok(())
}
