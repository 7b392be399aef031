//! `scatterback restore`. It reads its files twice: first to check all of them, and then to load.

use super::lanes::Lanes;
use super::limits::{Limits, Sizes, add_replaced, check_room};
use super::loader::{Loaded, Loader, Replaces, stored_bytes};
use super::manifest::{Source, check_cuts, format_checksum};
use super::patient::{Patient, is_full};
use super::stretches::{Batch, Stretched};
use super::unfinished::UnfinishedMoves;
use super::{ClusterFlags, functions, progress_bar, quoted};
use anyhow::{Context, bail, ensure};
use clap::Args;
use futures_util::stream::{FuturesUnordered, StreamExt};
use indicatif::ProgressBar;
use memmap2::Mmap;
use scatterback_client::{Client, Command, Error, Reply, Slot};
use scatterback_protocol::SlotRange;
use scatterback_rdb::compressed::{decompress, is_compressed};
use scatterback_rdb::file::{KeyRecord, Record};
use scatterback_resp::glob;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

const MISFITS_SHOWN_MAX: u64 = 50;

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    pub(crate) cluster: ClusterFlags,
    /// The folder of a whole snapshot or of an archive, RDB files, folders of RDB files, or - for the standard input
    #[arg(required = true, value_name = "FOLDER_OR_RDB_FILE")]
    pub(crate) paths: Vec<PathBuf>,
    /// Load only the keys that match, as in SCAN
    #[arg(long = "match", value_name = "PATTERN")]
    pub(crate) pattern: Option<OsString>,
    /// Overwrite keys that exist. Otherwise they are left as they are
    #[arg(long)]
    pub(crate) replace: bool,
    /// Load only the keys that get -TORN since an accepted loss, and overwrite them
    #[arg(long, conflicts_with = "replace")]
    pub(crate) torn: bool,
    /// Load the rest even if the cluster cannot hold some keys
    #[arg(long)]
    skip_unsupported: bool,
    /// Load parts of a snapshot that were not taken together, although they may hold halves of requests across slots
    #[arg(long)]
    allow_mixed_cuts: bool,
    /// Only check the files, and with --at list the keys that would change. Without --cluster, that assumes the default limits
    #[arg(long)]
    pub(crate) dry_run: bool,
}

/// Decides which records are loaded.
struct Selector<'f> {
    pattern: Option<&'f [u8]>,
    sizes: Sizes,
}

enum Choice<'v> {
    Load(KeyRecord<'v>),
    Library(Vec<u8>),
    Unwanted,
    /// The cluster cannot hold it. The text names it, and says why.
    Misfit(String),
}

#[derive(Default)]
struct Counts {
    wanted: u64,
    misfits: u64,
    written: u64,
    existing: u64,
    torn: u64,
    expired: u64,
    failed: u64,
    /// The slots of the present file's keys lie within these.
    span: Option<SlotRange>,
    /// The memory that the wanted keys need.
    slot_bytes: BTreeMap<Slot, u64>,
    /// That of each slot's largest key, and its name.
    largest: BTreeMap<Slot, (u64, Vec<u8>)>,
    /// Every file of a Redis Cluster has the same ones.
    libraries: BTreeSet<Vec<u8>>,
    library_bytes: usize,
    libraries_written: u64,
    libraries_existing: u64,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    const UNCHANGED: &str = "nothing was restored";
    let files = open_all(&flags.paths).context(UNCHANGED)?;
    let needs_cluster = !flags.dry_run || !flags.cluster.cluster.is_empty();
    let cluster = needs_cluster.then(|| flags.cluster.connect()).transpose()?;
    let limits = match &cluster {
        Some((runtime, client)) => runtime.block_on(Limits::of_each_node(client))?,
        None => Vec::new(),
    };
    let selector = Selector {
        pattern: flags.pattern.as_ref().map(|it| it.as_encoded_bytes()),
        sizes: limits.first().map_or(Sizes::USUAL, |it| it.sizes),
    };
    let bytes = files.iter().map(|(_, file)| file.len() as u64).sum();
    let template = "{msg} {wide_bar} {bytes}/{total_bytes}, {eta} left";
    let (mut counts, mut moves) = (Counts::default(), UnfinishedMoves::default());

    let progress = progress_bar(bytes, template)?.with_message("checking");
    let (mut cuts, mut checked, mut lone_parts) = (Vec::new(), Vec::new(), Vec::new());
    for (source, file) in &files {
        counts.span = None;
        let file = check(source, file, &selector, &mut moves, &mut counts, &progress)
            .with_context(|| format!("{UNCHANGED}: {}", source.path.display()))?;
        if source.manifest.is_none() {
            lone_parts.extend(file.reader.cut.clone().zip(source.slots().or(counts.span)));
        }
        cuts.push((source, file.reader.cut.clone()));
        checked.push(file);
    }
    progress.finish_and_clear();
    if !flags.allow_mixed_cuts {
        check_cuts(cuts.into_iter()).context(UNCHANGED)?;
    }
    let manifests = files.iter().filter_map(|it| it.0.manifest.as_ref());
    if let scarred @ 1.. = manifests.clone().map(|it| it.scarred_slots).sum::<u64>() {
        println!(
            "{scarred} of the snapshot's slots may lack keys that an accepted loss had taken."
        );
    }
    if let withheld @ 1.. = manifests.map(|it| it.withheld_keys).sum::<u64>() {
        println!("The snapshot lacks {withheld} keys, which were withheld after an accepted loss.");
    }
    let Counts {
        wanted, misfits, ..
    } = counts;
    ensure!(
        misfits == 0 || flags.skip_unsupported,
        "{UNCHANGED}: the cluster cannot hold {misfits} of the records. \
        With --skip-unsupported, the others are loaded"
    );
    if let Some((runtime, client)) = cluster.as_ref().filter(|_| flags.replace) {
        runtime.block_on(add_replaced(
            client,
            &limits,
            &counts.largest,
            &mut counts.slot_bytes,
        ))?;
    }
    // A node that does not answer may have the room that is lacking.
    let has_heard_all = cluster
        .as_ref()
        .is_some_and(|(_, client)| limits.len() >= client.nodes().len());
    let room = has_heard_all
        .then(|| check_room(&limits, &counts.slot_bytes))
        .transpose();
    if flags.dry_run {
        room?.flatten().inspect(|caveat| println!("{caveat}"));
        println!("The files are sound, and have {wanted} keys to load.");
        return Ok(());
    }

    let (runtime, client) = cluster.expect("only a dry run needs none");
    let progress = progress_bar(bytes, template)?.with_message("loading");
    let now_ms = runtime.block_on(cluster_time_ms(&client))?;
    client.set_time(now_ms);
    for (cut, slots) in lone_parts {
        let noted = note_part(&client, &cut, slots, flags.allow_mixed_cuts);
        runtime.block_on(noted).context(UNCHANGED)?;
    }
    let loader = Loader::new(
        Patient::new(client.clone(), room.is_ok()),
        match (flags.replace, flags.torn) {
            (true, _) => Replaces::All,
            (_, true) => Replaces::Torn,
            _ => Replaces::None,
        },
        now_ms,
    );
    let load_all = async {
        let mut libraries = std::mem::take(&mut counts.libraries);
        libraries.retain(|_| !flags.torn);
        load_libraries(&client, &libraries, flags, &mut counts, &progress).await?;
        let mut left = &mut checked[..];
        while let Some(batch) = Batch::split_off(&mut left) {
            load(
                batch,
                &selector,
                &mut moves,
                &loader,
                &mut counts,
                &progress,
            )
            .await?;
        }
        for list in moves.into_emptied_lists(now_ms) {
            if let Choice::Load(list) = selector.choose(Record::Key(list)) {
                counts.note(loader.load(list).await?, &progress);
            }
        }
        anyhow::Ok(())
    };
    runtime
        .block_on(load_all)
        .context("the restore has stopped; run the same command to go on with it")?;
    progress.finish_and_clear();
    counts.print(flags);
    ensure!(
        counts.failed == 0,
        "{} keys could not be written; run the same command to try them again",
        counts.failed
    );
    Ok(())
}

/// Fails if another command has restored a part of another cut, and not all of that.
async fn note_part(
    client: &Client,
    cut: &str,
    slots: SlotRange,
    is_forced: bool,
) -> anyhow::Result<()> {
    let note = Command::write("RESTOREPART", Slot::default().some_key()).arg(cut);
    let note = note
        .arg(slots.first.to_string())
        .arg(slots.last.to_string());
    match client
        .call(if is_forced { note.arg("ANYWAY") } else { note })
        .await
    {
        Err(Error::Server(why)) if why.starts_with("MIXEDCUTS") => bail!(
            "this part is of cut {cut}, but {}. Parts of different cuts can hold half of a request across slots. \
            If no such request ran between them, or those slots are to be restored again, give --allow-mixed-cuts",
            why.trim_start_matches("MIXEDCUTS ")
        ),
        Err(Error::Server(why)) if why.contains("unknown command") => {
            tracing::warn!(
                "a node of release 0.5.0 cannot compare this part with those that are restored apart"
            );
            Ok(())
        }
        answer => Ok(answer.map(drop)?),
    }
}

fn open_all(paths: &[PathBuf]) -> anyhow::Result<Vec<(Source, Mmap)>> {
    let mut files = Vec::new();
    for source in Source::all_at(paths)? {
        let mapped = open(&source.path).and_then(|it| map(&it)).and_then(unpack);
        let mapped = mapped.with_context(|| format!("cannot read {}", source.path.display()))?;
        files.push((source, mapped));
    }
    Ok(files)
}

pub(crate) fn map(file: &File) -> std::io::Result<Mmap> {
    // SAFETY: the file must not change while it is mapped. Redis and `snapshot` both write
    // a new file and rename it, so only an operator's mistake could do that.
    #[expect(unsafe_code, reason = "a file can be far larger than the memory")]
    unsafe {
        Mmap::map(file)
    }
}

/// A compressed file is unpacked to a temporary one.
fn unpack(file: Mmap) -> std::io::Result<Mmap> {
    if !is_compressed(&file) {
        return Ok(file);
    }
    let mut plain = tempfile::tempfile()?;
    decompress(&file, &mut plain).and_then(|()| map(&plain))
}

/// A pipe cannot be read twice, so it is first copied to a temporary file.
fn open(path: &Path) -> std::io::Result<File> {
    let mut file = match path == "-" {
        true => std::io::stdin().as_fd().try_clone_to_owned()?.into(),
        false => File::open(path)?,
    };
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    std::io::copy(&mut file, &mut copy).map(|_| copy)
}

/// Keys that have expired by this are left out. Only a script's `TIME` is refused by a node in doubt.
pub async fn cluster_time_ms(client: &Client) -> anyhow::Result<u64> {
    let script = || Command::keyless("EVAL").arg("return redis.call('TIME')");
    let ask = |node| client.call_node(node, script().arg("0"));
    let mut asked = FuturesUnordered::from_iter(client.nodes().into_iter().map(ask));
    while let Some(reply) = asked.next().await {
        if let Ok(Reply::Array(parts)) = reply
            && let [seconds, micros] = &parts[..]
            && let Some((seconds, micros)) = seconds.as_integer().zip(micros.as_integer())
        {
            return Ok(seconds as u64 * 1000 + micros as u64 / 1000);
        }
    }
    bail!("no node knows the time: see `scatterback status`")
}

fn check<'v>(
    source: &Source,
    file: &'v [u8],
    selector: &Selector,
    moves: &mut UnfinishedMoves,
    counts: &mut Counts,
    progress: &ProgressBar,
) -> anyhow::Result<Stretched<'v>> {
    if let Some(expected) = source.manifest.as_ref().map(|it| it.bytes) {
        let found = file.len() as u64;
        ensure!(
            found == expected,
            "it is cut short or damaged: it has {found} bytes, and its manifest says {expected}"
        );
    }
    let mut file = Stretched::new(file)?;
    match (file.reader.verify()?.map(format_checksum), &source.manifest) {
        (crc64, Some(manifest)) => ensure!(
            crc64.as_ref() == Some(&manifest.crc64),
            "it is damaged, or from another snapshot: its manifest has another checksum"
        ),
        (None, None) => tracing::warn!("{} has no checksum", source.path.display()),
        (Some(_), None) => {}
    }
    let start = progress.position();
    while let Some(record) = file.next_record()? {
        if let Record::Key(record) = &record {
            moves.note(record);
            let slot = Slot::of(&record.key);
            let span = counts.span.get_or_insert(SlotRange {
                first: slot,
                last: slot,
            });
            (span.first, span.last) = (span.first.min(slot), span.last.max(slot));
        }
        match selector.choose(record) {
            Choice::Load(KeyRecord { key, value, .. }) => {
                let bytes = value.map_or(0, |it| {
                    stored_bytes(&key, &it, selector.sizes.value_bytes_max)
                });
                *counts.slot_bytes.entry(Slot::of(&key)).or_default() += bytes;
                let largest = counts.largest.entry(Slot::of(&key)).or_default();
                if bytes > largest.0 {
                    *largest = (bytes, key.into());
                }
                counts.wanted += 1;
            }
            Choice::Unwanted => {}
            Choice::Library(code) if counts.libraries.contains(&code) => {}
            Choice::Library(code) => match functions::check(&code, &mut counts.library_bytes) {
                Ok(()) => drop(counts.libraries.insert(code)),
                Err(why) => counts.note_misfit(&why, progress),
            },
            Choice::Misfit(why) => counts.note_misfit(&why, progress),
        }
        progress.set_position(start + file.reader.offset() as u64);
    }
    Ok(file)
}

async fn load_libraries(
    client: &Client,
    codes: &BTreeSet<Vec<u8>>,
    flags: &Flags,
    counts: &mut Counts,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let mut note = |loaded| {
        match loaded {
            Loaded::Written => counts.libraries_written += 1,
            Loaded::Failed(why) if !flags.skip_unsupported => bail!("cannot hold {why}"),
            Loaded::Failed(why) => counts.note_misfit(&why.to_string(), progress),
            Loaded::Existing | Loaded::Torn | Loaded::Expired => counts.libraries_existing += 1,
        }
        Ok(())
    };
    if flags.replace && !codes.is_empty() {
        match functions::replace_all(client, codes).await? {
            Loaded::Written => return codes.iter().try_for_each(|_| note(Loaded::Written)),
            Loaded::Failed(_) if flags.skip_unsupported => {
                let outcomes = functions::replace_those_that_fit(client, codes).await?;
                return outcomes.into_iter().try_for_each(note);
            }
            failed @ Loaded::Failed(_) => return note(failed),
            Loaded::Existing | Loaded::Torn | Loaded::Expired => {}
        }
    }
    for code in codes {
        note(functions::add(client, code).await?)?;
    }
    Ok(())
}

/// Returns only when all of the batch is saved, so a key that two files have is never raced for.
async fn load(
    mut batch: Batch<'_, '_>,
    selector: &Selector<'_>,
    moves: &mut UnfinishedMoves,
    loader: &Loader,
    counts: &mut Counts,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let mut is_read = false;
    let (mut lanes, mut in_flight) = (Lanes::new(), FuturesUnordered::new());
    let send = async |slot, (record, bytes)| (loader.load(record).await, slot, bytes);
    loop {
        let slot = if !is_read && lanes.has_room() {
            let Some((mut record, bytes)) = batch.next_record()? else {
                is_read = true;
                continue;
            };
            if let Record::Key(record) = &mut record {
                moves.mend(record);
            }
            let Choice::Load(record) = selector.choose(record) else {
                progress.inc(bytes as u64);
                continue;
            };
            let slot = Slot::of(&record.key);
            lanes.add(slot, bytes, (record, bytes));
            slot
        } else {
            let ended: Option<(anyhow::Result<Loaded>, _, usize)> = in_flight.next().await;
            let Some((loaded, slot, bytes)) = ended else {
                return Ok(());
            };
            if loaded
                .as_ref()
                .is_err_and(|it| it.downcast_ref().is_some_and(is_full))
            {
                // The others must not leave their staging keys in a full cluster either.
                in_flight.by_ref().count().await;
            }
            counts.note(loaded?, progress);
            progress.inc(bytes as u64);
            lanes.finish(slot, bytes);
            slot
        };
        while let Some(key) = lanes.start(slot) {
            in_flight.push(send(slot, key));
        }
    }
}

impl Selector<'_> {
    fn choose<'v>(&self, record: Record<'v>) -> Choice<'v> {
        let record = match record {
            Record::Key(record) => record,
            Record::Empty => return Choice::Unwanted,
            Record::Functions(_) | Record::ModuleData if self.pattern.is_some() => {
                return Choice::Unwanted;
            }
            Record::Functions(code) => return Choice::Library(code.to_vec()),
            Record::ModuleData => return Choice::Misfit("the data of a module".into()),
        };
        let is_left_out = self
            .pattern
            .is_some_and(|it| !glob::matches(it, &record.key));
        // An element in transit is checked here, and loaded with its source.
        let is_of_a_move = UnfinishedMoves::owns(&record.key);
        if is_left_out && !is_of_a_move {
            return Choice::Unwanted;
        }
        let why = match is_of_a_move {
            true => self.sizes.misfit_of_parts(&record),
            false => self.sizes.misfit(&record),
        };
        match why {
            Some(why) => Choice::Misfit(format!("{}: {why}", quoted(&record.key))),
            None if is_of_a_move => Choice::Unwanted,
            None => Choice::Load(record),
        }
    }
}

impl Counts {
    fn note_misfit(&mut self, why: &str, progress: &ProgressBar) {
        self.misfits += 1;
        if self.misfits <= MISFITS_SHOWN_MAX {
            progress.suspend(|| eprintln!("cannot hold {why}"));
        }
    }

    fn note(&mut self, loaded: Loaded, progress: &ProgressBar) {
        match loaded {
            Loaded::Written => self.written += 1,
            Loaded::Existing => self.existing += 1,
            Loaded::Torn => self.torn += 1,
            Loaded::Expired => self.expired += 1,
            Loaded::Failed(error) => {
                self.failed += 1;
                if self.failed <= MISFITS_SHOWN_MAX {
                    progress.suspend(|| eprintln!("{error:#}"));
                }
            }
        }
    }

    fn print(&self, flags: &Flags) {
        println!("Restored {} keys.", self.written);
        let existing = match flags.torn {
            true => "keys are not refused, and were left as they are",
            false => "keys existed already, and were kept. --replace overwrites them",
        };
        for (count, what) in [
            (self.existing, existing),
            (
                self.torn,
                "keys are refused since an accepted loss, and were kept. --torn overwrites them",
            ),
            (self.expired, "keys had expired"),
            (self.libraries_written, "libraries of functions were loaded"),
            (
                self.libraries_existing,
                "libraries of functions existed with other code or under another name, and were kept",
            ),
            (
                self.misfits,
                "records were skipped, since the cluster cannot hold them",
            ),
        ] {
            if count > 0 {
                println!("{count} {what}.");
            }
        }
    }
}
