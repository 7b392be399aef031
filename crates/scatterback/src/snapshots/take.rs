//! `scatterback snapshot`.

use super::manifest::{Manifest, format_checksum, part_path};
use super::slot_reader::SlotReader;
use super::{ClusterFlags, progress_bar};
use crate::flags;
use crate::private::make_private_dir;
use anyhow::{Context, anyhow, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use indicatif::ProgressBar;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_rdb::file::FileWriter;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Seek};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::SystemTime;

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    cluster: ClusterFlags,
    /// The folder to write to. It is made if it does not exist
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
    /// Take only these slots, so that several machines can share the work
    #[arg(long, default_value = "0-16383", value_name = "FIRST-LAST", value_parser = slot_range)]
    slots: SlotRange,
    /// How many slots are read at once
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    /// Bytes a second for each job. 0 is no limit
    #[arg(long, default_value = "50MB", value_name = "SIZE", value_parser = flags::size)]
    rate: u64,
}

/// What the jobs share.
struct Work {
    /// Emptied by a job that fails, so that the others stop too.
    slots_left: Mutex<Vec<Slot>>,
    file: Mutex<FileWriter<BufWriter<File>>>,
    progress: ProgressBar,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let (folder, slots, began) = (&flags.to, flags.slots, SystemTime::now());
    let file =
        create_part(flags).with_context(|| format!("cannot write to {}", folder.display()))?;
    let unfinished = part_path(folder, slots, "unfinished");
    let (keys, file) =
        write_slots(flags, file).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
    let (file, crc64) = file.finish()?;
    file.get_ref().sync_all()?;
    let path = part_path(folder, slots, "rdb");
    fs::rename(unfinished, &path)?;
    let time = |time| humantime::format_rfc3339_millis(time).to_string();
    let manifest = Manifest {
        first_slot: slots.first.into(),
        last_slot: slots.last.into(),
        keys,
        bytes: file.get_ref().metadata()?.len(),
        crc64: format_checksum(crc64),
        began: time(began),
        ended: time(SystemTime::now()),
    };
    manifest.write(folder)?;
    let size = ByteSize(manifest.bytes);
    println!(
        "Wrote {keys} keys of slots {slots} to {} ({size}).",
        path.display()
    );
    Ok(())
}

/// What an interrupted run has left is overwritten, but a finished part never is.
fn create_part(flags: &Flags) -> anyhow::Result<File> {
    make_private_dir(&flags.to)?;
    for manifest in Manifest::all_in(&flags.to)? {
        let taken = manifest.slots()?;
        ensure!(
            !taken.overlaps(flags.slots),
            "it has a snapshot of slots {taken} already"
        );
    }
    let path = part_path(&flags.to, flags.slots, "unfinished");
    let file = File::options()
        .create(true)
        .write(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    // Some network file systems have no locks, which is no reason to refuse them.
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        bail!("another snapshot of these slots is being written there");
    }
    // The file may have been there already. Some file systems have no modes either.
    drop(file.set_permissions(fs::Permissions::from_mode(0o600)));
    file.set_len(0)?;
    Ok(file)
}

/// Also returns the number of keys.
fn write_slots(flags: &Flags, file: File) -> anyhow::Result<(u64, FileWriter<BufWriter<File>>)> {
    let mut slots: Vec<_> = flags.slots.iter().collect();
    // Neighbouring slots share a node, and this order spreads the jobs over all nodes.
    slots.sort_by_key(|slot| slot.index().reverse_bits());
    let work = Work {
        progress: progress_bar(
            slots.len() as u64,
            "{wide_bar} {pos}/{len} slots, {eta} left",
        )?,
        slots_left: Mutex::new(slots),
        file: Mutex::new(FileWriter::new(BufWriter::with_capacity(1 << 20, file))?),
    };
    let keys = std::thread::scope(|scope| {
        let job = || {
            work.run_job(flags)
                .inspect_err(|_| lock(&work.slots_left).clear())
        };
        let jobs: Vec<_> = (0..flags.jobs).map(|_| scope.spawn(job)).collect();
        let results = jobs
            .into_iter()
            .map(|job| job.join().map_err(|_| anyhow!("a job panicked"))?);
        results.sum::<anyhow::Result<u64>>()
    });
    work.progress.finish_and_clear();
    Ok((keys?, work.file.into_inner().expect("no job has panicked")))
}

impl Work {
    /// Returns how many keys it has written.
    fn run_job(&self, flags: &Flags) -> anyhow::Result<u64> {
        let (runtime, client) = flags.cluster.connect()?;
        let (mut reader, mut keys) = (SlotReader::new(client, flags.rate, &flags.to), 0);
        let next_slot = || lock(&self.slots_left).pop();
        while let Some(slot) = next_slot() {
            let mut copy = runtime
                .block_on(reader.read(slot))
                .with_context(|| format!("cannot read slot {slot}, so no snapshot was made"))?;
            copy.records.rewind()?;
            let mut file = lock(&self.file);
            file.version = file.version.max(copy.version);
            io::copy(&mut copy.records, &mut *file)
                .with_context(|| format!("cannot write to {}", flags.to.display()))?;
            keys += copy.keys;
            self.progress.inc(1);
        }
        Ok(keys)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no job has panicked")
}

fn slot_range(text: &str) -> Result<SlotRange, &'static str> {
    let slot = |text: &str| text.parse::<u16>().ok()?.try_into().ok();
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (slot(first), slot(last)) {
        (Some(first), Some(last)) if first <= last => Ok(SlotRange { first, last }),
        _ => Err("expected slots from 0 to 16383, such as 0-4095"),
    }
}
