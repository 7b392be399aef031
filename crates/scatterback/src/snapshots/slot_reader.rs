//! Reads one slot with `CAPTURE`, and turns its entries into the records of an RDB file.
//!
//! Entries come in no useful order. Most are whole keys, and are converted at once. The pages of
//! large collections are kept in memory until the slot has ended.

use super::{PATIENCE, quoted};
use anyhow::{Context, anyhow, bail};
use scatterback_client::{Client, Command, Error, Reply};
use scatterback_commands::to_rdb;
use scatterback_format::entry::{Encoded, Entry, Kind};
use scatterback_keyspace::captured::CapturedPages;
use scatterback_protocol::Slot;
use scatterback_rdb::file::write_key;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tempfile::{SpooledTempFile, spooled_tempfile_in};
use tokio::time::sleep;

/// A slot's records go to a temporary file once they are larger than this.
const IN_MEMORY_BYTES_MAX: usize = 64 << 20;
/// A slot may be unavailable for a moment while its backups restart.
const UNAVAILABLE_MAX: Duration = Duration::from_secs(5);
const PAUSE_BEFORE_RETRY: Duration = Duration::from_millis(100);
/// Each capture that is dropped halfway has cost a node some work, so there is a limit.
const DROPPED_CAPTURES_MAX: u32 = 20;
/// A request counts for at least this much of the rate, so that small slots are paced too.
const REQUEST_BYTES_MIN: usize = 4096;
/// How far a reader may run ahead of its rate, or catch up with it.
const BURST: Duration = Duration::from_millis(2);

pub struct SlotReader {
    client: Client,
    bytes_per_second: u64,
    /// When the bytes read so far would have been read at that rate.
    due: Instant,
    scratch_folder: PathBuf,
}

/// All keys of a slot, as an RDB file has them.
pub struct SlotCopy {
    pub records: SpooledTempFile,
    pub keys: u64,
    /// The RDB version that they need.
    pub version: u16,
}

/// A [`SlotCopy`] in the making.
struct Converter {
    copy: SlotCopy,
    pages: CapturedPages,
    /// The entries of keys that wait for their pages.
    roots: Vec<u8>,
}

/// A reply to `CAPTURE`.
struct Step {
    cursor: Vec<u8>,
    /// The node is keeping copies for us, and can keep only so many.
    is_urgent: bool,
    entries: Vec<u8>,
}

impl SlotReader {
    pub fn new(client: Client, bytes_per_second: u64, scratch_folder: &Path) -> SlotReader {
        SlotReader {
            client,
            bytes_per_second,
            due: Instant::now(),
            scratch_folder: scratch_folder.into(),
        }
    }

    /// Starts again if the slot's master dies or the slot moves, and then at full speed.
    pub async fn read(&mut self, slot: Slot) -> anyhow::Result<SlotCopy> {
        let (mut dropped, mut unavailable_since) = (0, None);
        loop {
            let error = match self.try_to_read(slot, dropped == 0).await {
                Ok(copy) => return Ok(copy),
                Err(error) => error,
            };
            match error.downcast_ref() {
                Some(Error::Server(why)) if why.starts_with("NOCAPTURE") => {
                    (dropped, unavailable_since) = (dropped + 1, None);
                    if dropped == DROPPED_CAPTURES_MAX {
                        bail!("it keeps moving, or is overwritten faster than it can be read");
                    }
                }
                Some(Error::NoEffect(why)) if why.starts_with("UNAVAILABLE") => {
                    if unavailable_since.get_or_insert_with(Instant::now).elapsed()
                        > UNAVAILABLE_MAX
                    {
                        bail!("{why}");
                    }
                }
                Some(Error::NoEffect(why)) => bail!("it was not served for {PATIENCE:?}: {why}"),
                _ => return Err(error),
            }
            sleep(PAUSE_BEFORE_RETRY).await;
        }
    }

    async fn try_to_read(&mut self, slot: Slot, is_paced: bool) -> anyhow::Result<SlotCopy> {
        let (mut converter, mut cursor) = (Converter::new(&self.scratch_folder), b"0".to_vec());
        loop {
            let command = Command::read("CAPTURE", slot.some_key()).arg(cursor);
            let step = Step::parse(self.client.call(command).await?)?;
            converter.add(&step.entries)?;
            if is_paced && !step.is_urgent {
                self.pace(step.entries.len()).await;
            }
            if step.cursor == b"0" {
                return converter.finish();
            }
            cursor = step.cursor;
        }
    }

    async fn pace(&mut self, bytes: usize) {
        if self.bytes_per_second == 0 {
            return;
        }
        let seconds = bytes.max(REQUEST_BYTES_MIN) as f64 / self.bytes_per_second as f64;
        let now = Instant::now();
        self.due = self.due.max(now - BURST) + Duration::from_secs_f64(seconds);
        if self.due > now + BURST {
            sleep(self.due - now).await;
        }
    }
}

impl Step {
    fn parse(reply: Reply) -> anyhow::Result<Step> {
        if let Reply::Array(parts) = reply
            && let Ok(
                [
                    Reply::Bytes(cursor),
                    Reply::Integer(kept),
                    Reply::Bytes(entries),
                ],
            ) = <[Reply; 3]>::try_from(parts)
        {
            return Ok(Step {
                cursor,
                is_urgent: kept > 0,
                entries,
            });
        }
        bail!("the reply to CAPTURE has an unknown form")
    }
}

impl Converter {
    fn new(scratch_folder: &Path) -> Converter {
        let records = spooled_tempfile_in(IN_MEMORY_BYTES_MAX, scratch_folder);
        Converter {
            copy: SlotCopy {
                records,
                keys: 0,
                version: 0,
            },
            pages: CapturedPages::default(),
            roots: Vec::new(),
        }
    }

    fn add(&mut self, mut entries: &[u8]) -> anyhow::Result<()> {
        let mut records = Vec::new();
        while let Some(entry) = take_entry(&mut entries)? {
            match entry.kind() {
                Kind::Page => self.pages.add(entry.decode()),
                Kind::Root => self.roots.extend_from_slice(entry.bytes()),
                _ => self.convert(entry.decode(), &mut records)?,
            }
        }
        Ok(self.copy.records.write_all(&records)?)
    }

    fn finish(mut self) -> anyhow::Result<SlotCopy> {
        let mut roots = &std::mem::take(&mut self.roots)[..];
        while let Some(root) = take_entry(&mut roots)? {
            let mut record = Vec::new();
            self.convert(root.decode(), &mut record)?;
            self.copy.records.write_all(&record)?;
        }
        Ok(self.copy)
    }

    fn convert(&mut self, entry: Entry, records: &mut Vec<u8>) -> anyhow::Result<()> {
        let unreadable = |_| anyhow!("the value of {} cannot be decoded", quoted(entry.key));
        if let Some(contents) = self.pages.contents(entry).map_err(unreadable)? {
            let value = to_rdb(contents);
            write_key(records, entry.key, entry.expires_at_ms, &value);
            self.copy.version = self.copy.version.max(value.version());
            self.copy.keys += 1;
        }
        Ok(())
    }
}

/// The checksum is the one that the entry got when it was written, so it covers all of its way.
fn take_entry<'e>(entries: &mut &'e [u8]) -> anyhow::Result<Option<Encoded<'e>>> {
    if entries.is_empty() {
        return Ok(None);
    }
    let entry = Encoded::checked(entries).context("it is damaged, or needs a newer program")?;
    *entries = &entries[entry.len()..];
    Ok(Some(entry))
}
