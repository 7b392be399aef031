//! `scatterback restore --at`. It works out the keys of that time in a temporary RDB file, has that loaded as any
//! other, and then deletes the keys that are not in it.

use super::files::Shelf;
use super::history::Histories;
use super::replay::Replayer;
use crate::copying::Store;
use crate::snapshots::restore::{self, cluster_time_ms};
use crate::snapshots::take::slot_range;
use crate::snapshots::{progress_bar, quoted};
use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::Command;
use scatterback_commands::glob;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_rdb::file::{FileWriter, KeyRecord};
use scatterback_rdb::{Value, functions};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

const SLOTS_AT_ONCE: usize = 32;
const KEYS_PER_DELETION: usize = 256;
const UNCHANGED: &str = "nothing was restored";

#[derive(Args)]
pub struct RewindFlags {
    #[command(flatten)]
    restore: restore::Flags,
    /// Rewind to this time of an archive, such as 2027-01-08T07:59:00Z. Keys that did not exist then are deleted. Unless
    /// you give --match and no --prefix, changing any key that exists needs --replace
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    at: Option<u64>,
    /// With --at, put this before each key, and leave the keys themselves as they are
    #[arg(long, requires = "at")]
    prefix: Option<OsString>,
    /// With --at, take only these slots, so that several machines can share the work
    #[arg(long, requires = "at", value_name = "FIRST-LAST", value_parser = slot_range)]
    slots: Option<SlotRange>,
}

/// Which keys are rewound.
struct Scope {
    pattern: Option<Vec<u8>>,
    prefix: Vec<u8>,
    /// Those of the keys without the prefix.
    slots: SlotRange,
}

/// When each restored key ends, by a hash of its name.
type Lives = BTreeMap<[u8; 16], u64>;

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
    let pattern = flags.pattern.take().map(OsString::into_encoded_bytes);
    let (only, slots) = (
        pattern.as_deref().and_then(|it| only_slot(&[], it)),
        rewind.slots.unwrap_or(SlotRange::ALL),
    );
    ensure!(
        only.is_none_or(|it| slots.overlaps(it)),
        "no key of --slots can match"
    );
    ensure!(rewind.prefix != Some(OsString::new()), "--prefix is empty");
    let prefix = rewind.prefix.unwrap_or_default().into_encoded_bytes();
    let scope = Scope {
        pattern,
        prefix,
        slots: only.unwrap_or(slots),
    };

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let hosts = &flags.cluster.cluster;
    ensure!(
        flags.dry_run || !hosts.is_empty(),
        "give --cluster HOST:PORT"
    );
    let connect = || runtime.block_on(Store::connect(hosts, flags.cluster.access.options()?));
    let store = (!hosts.is_empty()).then(connect).transpose()?;
    let may_replace =
        flags.replace || flags.dry_run || scope.pattern.is_some() && scope.prefix.is_empty();
    if let Some(store) = store.as_ref().filter(|_| !may_replace) {
        let refuse = async |keys: Vec<Vec<u8>>| match keys.first() {
            Some(key) => bail!(
                "it would overwrite or delete keys such as {}, so give --replace",
                quoted(key)
            ),
            None => Ok(0),
        };
        runtime
            .block_on(scope.sum_over_keys(store, refuse))
            .context(UNCHANGED)?;
    }

    let (file, lives) = scope.work_out(&flags.paths, time_ms).context(UNCHANGED)?;
    flags.paths = vec![format!("/proc/self/fd/{}", file.as_raw_fd()).into()];
    flags.replace = true;
    restore::run(&flags)?;
    let Some(store) = store else { return Ok(()) };
    let deleted = runtime.block_on(scope.delete_others(&store, &lives, flags.dry_run));
    let deleted =
        deleted.context("the restore has stopped; run the same command to go on with it")?;
    let verb = if flags.dry_run {
        "It would delete"
    } else {
        "Deleted"
    };
    println!("{verb} {deleted} keys that did not exist then, or would have expired by now.");
    Ok(())
}

impl Scope {
    fn matches(&self, key: &[u8]) -> bool {
        self.pattern
            .as_ref()
            .is_none_or(|it| glob::matches(it, key))
    }

    fn work_out(&self, archives: &[PathBuf], time_ms: u64) -> anyhow::Result<(File, Lives)> {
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
        let histories = Histories::find(&shelves, self.slots, time_ms)?;
        let no_room = || format!("cannot write to TMPDIR, {}", std::env::temp_dir().display());
        let mut file =
            FileWriter::new(BufWriter::new(tempfile::tempfile().with_context(no_room)?))?;
        if let Some(payload) = histories
            .functions
            .filter(|_| self.pattern.is_none() && self.prefix.is_empty())
        {
            let codes = functions::restore(&payload, &mut { usize::MAX })?;
            file.write_all(&functions::records(codes.iter().map(|it| &**it)))?;
        }
        let (mut lives, mut replayer) = (Lives::new(), Replayer::new(time_ms));
        let mut write = |record: KeyRecord| {
            let key = [&self.prefix, &*record.key].concat();
            let value = record
                .value
                .map_err(|what| anyhow!("{what} are not supported"))?;
            lives.insert(name_of(&key), end_ms(record.expires_at_ms, &value));
            file.add_key(&key, record.expires_at_ms, &value)
                .with_context(no_room)
        };
        let progress = progress_bar(
            self.slots.count() as u64,
            "{wide_bar} {pos}/{len} slots replayed, {eta} left",
        )?;
        for (slot, history) in progress.wrap_iter(histories.of_slots.into_iter()) {
            let mut replay = || {
                let (copy, commands) = (history.copy()?, history.commands(time_ms)?);
                replayer.replay((&copy, commands), |it| self.matches(it), &mut write)
            };
            replay().with_context(|| format!("cannot replay slot {slot}"))?;
        }
        progress.finish_and_clear();
        Ok((file.finish().with_context(no_room)?.0.into_inner()?, lives))
    }

    async fn delete_others(
        &self,
        store: &Store,
        lives: &Lives,
        is_dry: bool,
    ) -> anyhow::Result<usize> {
        let now_ms = cluster_time_ms(&store.client).await?;
        let delete = async |mut keys: Vec<Vec<u8>>| {
            keys.retain(|it| {
                lives
                    .get(&name_of(it))
                    .is_none_or(|&end_ms| end_ms <= now_ms)
            });
            for some in keys.chunks(KEYS_PER_DELETION).filter(|_| !is_dry) {
                store
                    .call(
                        some[1..]
                            .iter()
                            .fold(Command::write("UNLINK", &some[0]), Command::arg),
                    )
                    .await?;
            }
            Ok(keys.len())
        };
        self.sum_over_keys(store, delete).await
    }

    /// Visits the cluster's keys that are to be rewound, a slot at a time.
    async fn sum_over_keys(
        &self,
        store: &Store,
        visit: impl AsyncFn(Vec<Vec<u8>>) -> anyhow::Result<usize>,
    ) -> anyhow::Result<usize> {
        let slots = match self.prefix.is_empty() {
            true => self.slots,
            false => only_slot(&self.prefix, self.pattern.as_deref().unwrap_or(b"*"))
                .unwrap_or(SlotRange::ALL),
        };
        let listing = store.listing().await?;
        let is_within = |key: &[u8]| self.matches(key) && self.slots.contains(Slot::of(key));
        let each = async |slot| {
            let mut keys = listing.keys(slot).await?;
            keys.retain(|it| it.strip_prefix(&self.prefix[..]).is_some_and(is_within));
            visit(keys).await
        };
        let counts = stream::iter(slots.iter())
            .map(|it| each(it))
            .buffer_unordered(SLOTS_AT_ONCE);
        counts.try_fold(0, async |sum, it| Ok(sum + it)).await
    }
}

/// The slot of all keys that are this prefix and a match of this pattern, if they must share one.
fn only_slot(prefix: &[u8], pattern: &[u8]) -> Option<SlotRange> {
    let plain = pattern.split(|it| b"*?[\\".contains(it)).next()?;
    let start = [prefix, plain].concat();
    let mut tag = start.iter().skip_while(|&&it| it != b'{');
    let has_tag = tag.position(|&it| it == b'}').is_some_and(|at| at > 1);
    let slot = Slot::of(&start);
    (has_tag || plain == pattern).then_some(SlotRange {
        first: slot,
        last: slot,
    })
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

fn name_of(key: &[u8]) -> [u8; 16] {
    *Sha256::digest(key).first_chunk().expect("it has 32 bytes")
}

/// A time without a zone is refused, since hours of difference would go unnoticed.
fn parse_time_ms(text: &str) -> Result<u64, &'static str> {
    let time = humantime::parse_rfc3339(text).ok();
    let since = time.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(since
        .ok_or("expected a time in UTC, such as 2027-01-08T07:59:00Z")?
        .as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_confined_to_a_slot_only_if_no_match_can_be_elsewhere() {
        let slot =
            |prefix: &str, it: &str| only_slot(prefix.as_bytes(), it.as_bytes()).map(|it| it.first);
        for (prefix, pattern, key) in [
            ("", "{p}*", "p"),
            ("old:", "a{p}[ab]", "p"),
            ("{o}", "*", "o"),
            ("a", "b", "ab"),
        ] {
            assert_eq!(slot(prefix, pattern), Some(Slot::of(key.as_bytes())));
        }
        for pattern in ["*{p}", "{p*}", "{}{p}*", "\\{p}*", "{p?", "}{*"] {
            assert_eq!(slot("", pattern), None, "{pattern}");
        }
    }
}
