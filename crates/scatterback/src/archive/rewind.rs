//! `scatterback restore --at`. It works out the keys of that time in a temporary RDB file, has that loaded as any
//! other, and then deletes the keys that are not in it.

use super::files::Shelf;
use super::history::Histories;
use super::replay::Replayer;
use super::scope::{Choice, Scope};
use crate::copying::deadlines::Hold;
use crate::copying::essence::{Depth, Dumped};
use crate::copying::{Store, compare};
use crate::snapshots::loader::has_code;
use crate::snapshots::restore::{self, cluster_time_ms};
use crate::snapshots::take::slot_range;
use crate::snapshots::{progress_bar, quoted};
use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use futures_util::{TryStreamExt, stream};
use scatterback_client::Command;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_rdb::file::{Dialect, FileReader, FileWriter, KeyRecord, Record};
use scatterback_rdb::{Value, functions};
use sha2::{Digest, Sha256};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

const KEYS_PER_STEP: usize = 256;
const STEPS_AT_ONCE: usize = 32;
const UNCHANGED: &str = "nothing was restored";

#[derive(Args)]
pub struct RewindFlags {
    #[command(flatten)]
    restore: restore::Flags,
    /// Rewind to this time of an archive, such as 2027-01-08T07:59:00Z. Keys that did not exist then are deleted. With
    /// --prefix, or for all keys, changing any that exists needs --replace
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    at: Option<u64>,
    /// With --at, take only the keys in this file, which has one in each line. It may be - for the standard input
    #[arg(long, requires = "at", conflicts_with = "pattern", value_name = "FILE")]
    keys: Option<PathBuf>,
    /// With --at, put this before each key, and leave the keys themselves as they are
    #[arg(long, requires = "at", conflicts_with = "torn")]
    prefix: Option<OsString>,
    /// With --at, take only these slots, so that several machines can share the work
    #[arg(long, requires = "at", value_name = "FIRST-LAST", value_parser = slot_range)]
    slots: Option<SlotRange>,
}

/// The keys of that time.
struct Past {
    /// In the format of RDB.
    file: File,
    /// When each key ends, by a hash of its name.
    lives: BTreeMap<[u8; 16], u64>,
}

/// Any `restore`, with or without `--at`.
pub fn run(rewind: RewindFlags) -> anyhow::Result<()> {
    let mut flags = rewind.restore;
    let Some(time_ms) = rewind.at else {
        let is_archive = |it: &&PathBuf| Shelf::all_in(it).is_ok_and(|it| !it.is_empty());
        if let Some(path) = flags.paths.iter().find(is_archive) {
            bail!("{} is an archive, so give --at TIME", path.display());
        }
        return restore::run(&flags);
    };
    let choice = match (flags.pattern.take(), rewind.keys) {
        (Some(pattern), _) if pattern == "*" => Choice::All,
        (Some(pattern), _) => Choice::Matching(pattern.into_encoded_bytes()),
        (_, Some(path)) => Choice::listed_in(&path)?,
        _ => Choice::All,
    };
    ensure!(rewind.prefix != Some(OsString::new()), "--prefix is empty");
    let prefix = rewind.prefix.unwrap_or_default().into_encoded_bytes();
    let scope = Scope::new(choice, prefix, rewind.slots.unwrap_or(SlotRange::ALL))?;

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let hosts = &flags.cluster.cluster;
    ensure!(
        flags.dry_run || !hosts.is_empty(),
        "give --cluster HOST:PORT"
    );
    let connect = || runtime.block_on(Store::connect(hosts, flags.cluster.access.options()?));
    // With `--torn`, the loader alone knows which keys are refused, and no other is deleted or compared.
    let store = (!hosts.is_empty() && !flags.torn)
        .then(connect)
        .transpose()?;
    if let Some(store) = &store {
        let listable = runtime.block_on(store.ensure_listable(scope.written_slots()));
        listable.map_err(explain_loss).context(UNCHANGED)?;
    }
    let is_chosen = !matches!(scope.choice, Choice::All) && scope.prefix.is_empty();
    if let Some(store) = store
        .as_ref()
        .filter(|_| !(flags.replace || flags.dry_run || is_chosen))
    {
        let refuse = async |keys: Vec<Vec<u8>>| match keys.first() {
            Some(key) => bail!(
                "it would overwrite or delete keys such as {}, so give --replace",
                quoted(key)
            ),
            None => Ok(0),
        };
        (runtime.block_on(scope.sum_over_keys(store, refuse))).context(UNCHANGED)?;
    }

    let past = Past::work_out(&scope, &flags.paths, time_ms).context(UNCHANGED)?;
    flags.paths = vec![format!("/proc/self/fd/{}", past.file.as_raw_fd()).into()];
    flags.replace = !flags.torn;
    restore::run(&flags)?;
    let Some(store) = store else { return Ok(()) };
    if flags.dry_run {
        return runtime.block_on(past.show_changes(&scope, &store));
    }
    let delete = async |keys: Vec<Vec<u8>>| {
        for some in keys.chunks(KEYS_PER_STEP) {
            let unlink = Command::write("UNLINK", &some[0]);
            store
                .call(some[1..].iter().fold(unlink, Command::arg))
                .await?;
        }
        Ok(keys.len())
    };
    let deleted = runtime.block_on(past.sum_over_others(&scope, &store, delete));
    let deleted =
        deleted.context("the restore has stopped; run the same command to go on with it")?;
    println!("Deleted {deleted} keys that did not exist then, or would have expired by now.");
    Ok(())
}

fn explain_loss(why: anyhow::Error) -> anyhow::Error {
    match why.downcast_ref().is_some_and(|it| has_code(it, "TORN")) {
        true => anyhow!(
            "{why}. Give --torn to bring back only the refused keys, or first run `scatterback torn --delete`"
        ),
        false => why.context("cannot list the cluster's keys"),
    }
}

impl Past {
    fn work_out(scope: &Scope, archives: &[PathBuf], time_ms: u64) -> anyhow::Result<Past> {
        let mut shelves = Vec::new();
        for path in archives {
            let found = Shelf::all_in(path)?;
            ensure!(
                !found.is_empty(),
                "--at needs an archive, and {} has no folder archive-FIRST-LAST",
                path.display()
            );
            shelves.extend(found);
        }
        let histories = Histories::find(&shelves, &scope.slots, time_ms)?;
        if let withheld @ 1.. = histories
            .of_slots
            .values()
            .map(|it| it.withheld)
            .sum::<u64>()
        {
            tracing::warn!(
                "the archive lacks up to {withheld} keys in these slots, which were refused after an accepted loss"
            );
        }
        let no_room = || format!("cannot write to TMPDIR, {}", std::env::temp_dir().display());
        let mut file =
            FileWriter::new(BufWriter::new(tempfile::tempfile().with_context(no_room)?))?;
        let is_all = matches!(scope.choice, Choice::All) && scope.prefix.is_empty();
        if let Some(payload) = histories.functions.filter(|_| is_all) {
            let codes = functions::restore(&payload, &mut { usize::MAX })?;
            file.write_all(&functions::records(codes.iter().map(|it| &**it)))?;
        }
        let (mut lives, mut replayer) = (BTreeMap::new(), Replayer::default());
        let mut write = |record: KeyRecord| {
            let (key, mut bytes) = ([&scope.prefix, &*record.key].concat(), Vec::new());
            let value = (record.value).map_err(|what| anyhow!("{what} are not supported"))?;
            lives.insert(hash_of(&key), end_ms(record.expires_at_ms, &value));
            let version = Dialect::Valkey.write_key(&mut bytes, &key, record.expires_at_ms, &value);
            file.version = file.version.max(version);
            file.write_all(&bytes).with_context(no_room)
        };
        let template = "{wide_bar} {pos}/{len} slots replayed, {eta} left";
        let progress = progress_bar(scope.slots.len() as u64, template)?;
        for (slot, history) in progress.wrap_iter(histories.of_slots.into_iter()) {
            let mut replay = || {
                let (copy, changes) = (history.copy()?, history.changes(time_ms)?);
                replayer.replay((slot, &copy, &changes), |it| scope.has(it), &mut write)
            };
            replay().with_context(|| format!("cannot replay slot {slot}"))?;
        }
        progress.finish_and_clear();
        if let Choice::Listed(keys) = &scope.choice {
            let is_absent = |key: &&Vec<u8>| {
                scope.slots.contains(&Slot::of(key))
                    && !lives.contains_key(&hash_of(&[&scope.prefix, &key[..]].concat()))
            };
            if let absent @ [first, ..] = &Vec::from_iter(keys.iter().filter(is_absent))[..] {
                println!(
                    "{} of the listed keys did not exist then, such as {}.",
                    absent.len(),
                    quoted(first)
                );
            }
        }
        let file = file.finish().with_context(no_room)?.0.into_inner()?;
        Ok(Past { file, lives })
    }

    fn lives_at(&self, key: &[u8], now_ms: u64) -> bool {
        self.lives
            .get(&hash_of(key))
            .is_some_and(|&end_ms| end_ms > now_ms)
    }

    /// Visits the cluster's keys that are to be deleted, a slot at a time.
    async fn sum_over_others(
        &self,
        scope: &Scope,
        store: &Store,
        visit: impl AsyncFn(Vec<Vec<u8>>) -> anyhow::Result<usize>,
    ) -> anyhow::Result<usize> {
        let now_ms = cluster_time_ms(&store.client).await?;
        let visit = async |mut keys: Vec<Vec<u8>>| {
            keys.retain(|it| !self.lives_at(it, now_ms));
            visit(keys).await
        };
        scope.sum_over_keys(store, visit).await
    }

    /// Prints a line for each key that would change.
    async fn show_changes(&self, scope: &Scope, store: &Store) -> anyhow::Result<()> {
        let (bytes, now_ms) = (
            restore::map(&self.file)?,
            cluster_time_ms(&store.client).await?,
        );
        let [created, overwritten, same] = [(); _].map(|()| Cell::new(0));
        let show = |verb, key: &[u8]| println!("{verb} \"{}\"", key.escape_ascii());
        let judge = async |key: &[u8], [past, present]: [&Dumped; 2], depth| {
            // A key that is too large to be read whole may differ anywhere.
            let (count, verb) =
                match depth == Depth::Whole && past.agrees_with(present, Hold::NONE, now_ms)? {
                    true => (&same, None),
                    false if present.exists() => (&overwritten, Some("overwrite")),
                    false => (&created, Some("create")),
                };
            count.update(|it| it + 1);
            verb.into_iter().for_each(|it| show(it, key));
            Ok(())
        };
        let compare = async |records: BTreeMap<Vec<u8>, KeyRecord>| {
            let keys = Vec::from_iter(
                records
                    .keys()
                    .filter(|it| self.lives_at(it, now_ms))
                    .cloned(),
            );
            let read_both = async |keys: &[Vec<u8>], depth: Depth| {
                let past = Vec::from_iter(keys.iter().map(|it| depth.of(records.get(it))));
                Ok([past, compare::read(store, keys, depth).await?])
            };
            compare::in_steps(&keys, read_both, &judge).await
        };
        let mut file = FileReader::new(&bytes)?;
        let steps = std::iter::from_fn(|| next_of_one_slot(&mut file).transpose());
        stream::iter(steps)
            .map_ok(|it| compare(it))
            .try_buffer_unordered(STEPS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        let delete = async |keys: Vec<Vec<u8>>| {
            keys.iter().for_each(|it| show("delete", it));
            Ok(keys.len())
        };
        let deleted = self.sum_over_others(scope, store, delete).await?;
        let [created, overwritten, same]: [u64; _] =
            [created, overwritten, same].map(Cell::into_inner);
        println!(
            "It would overwrite {overwritten} keys, create {created} and delete {deleted}. Another {same} are as they were then."
        );
        Ok(())
    }
}

/// Some keys that follow each other in the file, and share a slot.
fn next_of_one_slot<'v>(
    file: &mut FileReader<'v>,
) -> anyhow::Result<Option<BTreeMap<Vec<u8>, KeyRecord<'v>>>> {
    let (mut records, mut slot) = (BTreeMap::new(), None);
    while records.len() < KEYS_PER_STEP {
        let place = file.bookmark();
        match file.next_record()? {
            Some(Record::Key(it))
                if *slot.get_or_insert(Slot::of(&it.key)) == Slot::of(&it.key) =>
            {
                records.insert(it.key.to_vec(), it);
            }
            Some(Record::Key(_)) | None => {
                file.return_to(place);
                break;
            }
            Some(_) => {}
        }
    }
    Ok(slot.map(|_| records))
}

/// A hash also ends with its last field.
fn end_ms(expires_at_ms: Option<u64>, value: &Value) -> u64 {
    let last_field = match value {
        Value::ExpiringHash(fields) => fields.iter().map(|it| it.2.unwrap_or(u64::MAX)).max(),
        _ => None,
    };
    expires_at_ms
        .into_iter()
        .chain(last_field)
        .min()
        .unwrap_or(u64::MAX)
}

fn hash_of(key: &[u8]) -> [u8; 16] {
    *Sha256::digest(key).first_chunk().expect("it has 32 bytes")
}

/// A time without a zone is refused, since hours of difference would go unnoticed.
fn parse_time_ms(text: &str) -> Result<u64, &'static str> {
    let time = text.trim().parse::<jiff::Timestamp>().ok();
    time.and_then(|it| it.as_millisecond().try_into().ok())
        .ok_or("expected a time with its zone, such as 2027-01-08T07:59:00Z or 2027-01-08T08:59:00+01:00")
}
