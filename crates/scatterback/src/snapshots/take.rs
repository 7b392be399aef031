//! `scatterback snapshot`.

use super::converter::convert;
use super::gather::{End, Gathered, gather};
use super::manifest::{Manifest, format_checksum, part_path};
use super::{ClusterFlags, lock, on_threads, progress_bar};
use crate::flags;
use crate::private::make_private_dir;
use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use scatterback_protocol::SlotRange;
use scatterback_rdb::file::{Dialect, FileWriter};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    pub(super) cluster: ClusterFlags,
    /// The folder to write to. It is made if it does not exist
    #[arg(long, value_name = "FOLDER")]
    pub(super) to: PathBuf,
    /// Take only these slots, so that several machines can share the work. Start them together
    #[arg(long, default_value = "0-16383", value_name = "FIRST-LAST", value_parser = slot_range)]
    pub(super) slots: SlotRange,
    /// How long a part waits for parts of the other slots to start, before it ends without them
    #[arg(long, default_value = "10s", value_name = "DURATION", value_parser = flags::time)]
    pub(super) wait_for_parts: Duration,
    /// How many slots are read at once
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u8).range(1..=64))]
    pub(super) jobs: u8,
    /// Bytes a second for each job. 0 is no limit
    #[arg(long, default_value = "50MB", value_name = "SIZE", value_parser = flags::rate)]
    pub(super) rate: u64,
    /// The server that is to load the file. That matters only if fields of hashes expire. `restore` reads both
    #[arg(long = "for", default_value = "valkey", value_name = "SERVER")]
    pub(super) server: Server,
}

#[derive(Clone, Copy, ValueEnum)]
pub(super) enum Server {
    Valkey,
    Redis,
}

impl Server {
    pub(super) fn dialect(self) -> Dialect {
        match self {
            Server::Valkey => Dialect::Valkey,
            Server::Redis => Dialect::Redis,
        }
    }
}

/// A file that lacks only its end.
struct Written {
    file: FileWriter<BufWriter<File>>,
    keys: u64,
    withheld: u64,
    scarred: u64,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let (folder, slots, began) = (&flags.to, flags.slots, SystemTime::now());
    let file =
        create_part(flags).with_context(|| format!("cannot write to {}", folder.display()))?;
    let unfinished = part_path(folder, slots, "unfinished");
    let (
        Written {
            file,
            keys,
            withheld,
            scarred,
        },
        end,
    ) = write_slots(flags, file).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
    let needs_valkey = file.needs_valkey();
    let (file, crc64) = file.finish()?;
    file.get_ref().sync_all()?;
    let path = part_path(folder, slots, "rdb");
    fs::rename(unfinished, &path)?;
    let time = |time| crate::times::rfc3339(time, 3);
    let manifest = Manifest {
        first_slot: slots.first.into(),
        last_slot: slots.last.into(),
        keys,
        bytes: file.get_ref().metadata()?.len(),
        crc64: format_checksum(crc64),
        began: time(began),
        ended: time(SystemTime::now()),
        cut: end.name,
        withheld_keys: withheld,
        scarred_slots: scarred,
    };
    manifest.write(folder)?;
    let size = ByteSize(manifest.bytes);
    println!(
        "Wrote {keys} keys of slots {slots} to {} ({size}).",
        path.display()
    );
    if needs_valkey {
        println!("It has fields that expire, so Redis cannot load it. For that, give --for redis.");
    }
    if withheld > 0 {
        println!(
            "Left out {withheld} keys that are withheld since an accepted loss, and get -TORN."
        );
    }
    if scarred > 0 {
        println!(
            "{scarred} slots may lack further keys, which a loss has taken: see `scatterback torn`."
        );
    }
    if let Some(cut) = manifest
        .cut
        .filter(|_| slots != SlotRange::ALL && !end.is_shared)
    {
        println!(
            "This part has ended alone, at cut {cut}, and `restore` will not mix it with parts of another cut. \
            Parts share a cut if they run at the same time, have all slots between them, and the feature level is at least 8."
        );
    }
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

fn write_slots(flags: &Flags, file: File) -> anyhow::Result<(Written, End)> {
    // What an interrupted run has left is removed. The lock on the file keeps other runs away.
    let scratch = part_path(&flags.to, flags.slots, "piles.unfinished");
    _ = fs::remove_dir_all(&scratch);
    make_private_dir(&scratch)?;
    let written = gather(flags, &scratch).and_then(|it| write_gathered(flags, it, file));
    _ = fs::remove_dir_all(&scratch);
    written
}

fn write_gathered(
    flags: &Flags,
    Gathered {
        end,
        calendar,
        slots,
    }: Gathered,
    file: File,
) -> anyhow::Result<(Written, End)> {
    let progress = progress_bar(
        slots.len() as u64,
        "{wide_bar} {pos}/{len} slots written, {eta} left",
    )?;
    let mut file = FileWriter::new(BufWriter::with_capacity(1 << 20, file))?;
    if let Some(name) = end.name.as_ref().filter(|_| flags.slots != SlotRange::ALL) {
        file.name_cut(name)?;
    }
    file.write_all(&end.functions)?;
    let out = Mutex::new(Written {
        file,
        keys: 0,
        withheld: 0,
        scarred: 0,
    });
    let slots_left = Mutex::new(slots);
    let write = |(slot, copy, changes)| {
        let converted = convert(end.cut.patch(slot), copy, changes, calendar, flags)
            .with_context(|| format!("cannot write slot {slot}, so no snapshot was made"))?;
        let mut records = converted.records.into_inner()?;
        records.rewind()?;
        let Written {
            file,
            keys,
            withheld,
            scarred,
        } = &mut *lock(&out);
        *keys += converted.keys;
        *withheld += converted.withheld;
        *scarred += u64::from(converted.is_scarred);
        file.version = file.version.max(converted.version);
        io::copy(&mut records, file)
            .with_context(|| format!("cannot write to {}", flags.to.display()))?;
        Ok(())
    };
    let job = || {
        let written = std::iter::from_fn(|| lock(&slots_left).pop()).try_for_each(write);
        written.inspect_err(|_| lock(&slots_left).clear())
    };
    let result = on_threads(flags.jobs - 1, job, job);
    progress.finish_and_clear();
    result.map(|()| (out.into_inner().expect("no job has panicked"), end))
}

pub fn slot_range(text: &str) -> Result<SlotRange, &'static str> {
    let slot = |text: &str| text.parse::<u16>().ok()?.try_into().ok();
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (slot(first), slot(last)) {
        (Some(first), Some(last)) if first <= last => Ok(SlotRange { first, last }),
        _ => Err("expected slots from 0 to 16383, such as 0-4095"),
    }
}
