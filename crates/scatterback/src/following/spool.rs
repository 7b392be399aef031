//! Where a master's stream waits for a slow target. A master drops a replica that leaves too much unread.

use anyhow::Context;
use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// A file's space is freed when all of it has been read.
const FILE_BYTES: u64 = 64 << 20;
const READ_BYTES_MAX: u64 = 256 << 10;
pub const NO_ROOM: &str = "cannot write a temporary file; TMPDIR names their folder";

#[derive(Default)]
pub struct Spool {
    parts: Mutex<VecDeque<Part>>,
    pub news: Notify,
}

struct Part {
    file: File,
    written: u64,
    read: u64,
}

impl Spool {
    pub fn add(&self, bytes: &[u8]) -> anyhow::Result<()> {
        let mut parts = self.parts();
        let part = match parts.back_mut() {
            Some(part) if part.written < FILE_BYTES => part,
            _ => parts.push_back_mut(Part {
                file: tempfile::tempfile().context(NO_ROOM)?,
                written: 0,
                read: 0,
            }),
        };
        part.file
            .write_all_at(bytes, part.written)
            .context(NO_ROOM)?;
        part.written += bytes.len() as u64;
        self.news.notify_one();
        Ok(())
    }

    /// Appends some bytes, and returns whether there are more.
    pub fn take(&self, out: &mut Vec<u8>) -> anyhow::Result<bool> {
        let mut parts = self.parts();
        if let Some(part) = parts.front_mut() {
            let (start, count) = (out.len(), READ_BYTES_MAX.min(part.written - part.read));
            out.resize(start + count as usize, 0);
            part.file.read_exact_at(&mut out[start..], part.read)?;
            part.read += count;
        }
        parts.pop_front_if(|it| it.read == it.written && it.read >= FILE_BYTES);
        Ok(parts.front().is_some_and(|it| it.read < it.written))
    }

    fn parts(&self) -> MutexGuard<'_, VecDeque<Part>> {
        self.parts.lock().expect("nothing panics under this lock")
    }
}
