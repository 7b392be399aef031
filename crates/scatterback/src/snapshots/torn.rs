//! `scatterback torn`: the keys that are refused since an accepted loss, and the end of that.

use super::ClusterFlags;
use super::loader::is_torn;
use anyhow::{Context, bail, ensure};
use clap::Args;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use scatterback_client::{Client, Command, Reply, Slot};
use scatterback_protocol::SlotRange;
use std::io::Write;

/// An ending holds up some writes to its slot, so few run at once.
const SLOTS_AT_ONCE: usize = 16;

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    cluster: ClusterFlags,
    /// Serve the refused keys as they are, although they may be older, absent, or half of a transaction
    #[arg(long)]
    serve_older: bool,
    /// Delete the refused keys
    #[arg(long, conflicts_with = "serve_older")]
    delete: bool,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

#[derive(Default)]
struct Found {
    keys: u64,
    scarred_slots: u64,
    served: u64,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let (runtime, client) = flags.cluster.connect()?;
    let (remedy, warning) = match (flags.serve_older, flags.delete) {
        (true, _) => ("SERVE-OLDER", SERVE_OLDER),
        (_, true) => ("DELETE", DELETE),
        _ => {
            let found = runtime.block_on(in_all_slots(|slot| list(&client, slot)))?;
            eprintln!("{} keys are refused.", found.keys);
            if found.scarred_slots > 0 {
                eprintln!("{} slots {UNNAMED}", found.scarred_slots);
            }
            return Ok(());
        }
    };
    eprintln!("{warning}");
    if !flags.yes {
        eprint!("Type yes to go on: ");
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == "yes", "not confirmed, so nothing was done");
    }
    let found = runtime
        .block_on(in_all_slots(|slot| end(&client, slot, remedy)))
        .context("some keys are still refused; run the same command to go on")?;
    eprintln!(
        "Deleted {} keys, and released {}. No key is refused any more.",
        found.keys, found.served
    );
    Ok(())
}

const UNNAMED: &str = "also refuse scans, counts, and some keys of which nothing is left, not even the name. \
    `scatterback restore --torn` replaces the refused keys that a snapshot has. Then end all refusals with \
    --delete or --serve-older.";
const SERVE_OLDER: &str = "Each refused key will be served as it is. It may be absent, have an older value, be back \
    after a delete, or hold half of a transaction. A large collection whose parts do not fit together is deleted.";
const DELETE: &str =
    "Each refused key will be deleted, even a large collection of which only a part is refused.";

async fn in_all_slots<F: Future<Output = anyhow::Result<Found>>>(
    visit: impl Fn(Slot) -> F,
) -> anyhow::Result<Found> {
    let visits = stream::iter(SlotRange::ALL.iter()).map(visit);
    let add = async |sum: Found, it: Found| {
        Ok(Found {
            keys: sum.keys + it.keys,
            scarred_slots: sum.scarred_slots + it.scarred_slots,
            served: sum.served + it.served,
        })
    };
    visits
        .buffer_unordered(SLOTS_AT_ONCE)
        .try_fold(Found::default(), add)
        .await
}

/// Prints the slot's refused keys.
async fn list(client: &Client, slot: Slot) -> anyhow::Result<Found> {
    let (mut found, mut cursor) = (Found::default(), b"0".to_vec());
    loop {
        let (next, scars, suspects) = step(client, slot, b"SCAN", &cursor).await?;
        let check = async |key: Vec<u8>| {
            let answer = client.call(Command::read("IFTORN", &key)).await;
            is_torn(answer).map(|it| it.then_some(key))
        };
        let mut checks = stream::iter(suspects).map(check).buffered(SLOTS_AT_ONCE);
        while let Some(refused) = checks.try_next().await? {
            found.keys += u64::from(refused.is_some());
            refused.map_or(Ok(()), |key| print_key(&key))?;
        }
        found.scarred_slots = u64::from(scars > 0);
        cursor = next.into_bytes().context("a cursor is no string")?;
        if cursor == b"0" {
            return Ok(found);
        }
    }
}

/// Prints the keys that it deletes.
async fn end(client: &Client, slot: Slot, remedy: &str) -> anyhow::Result<Found> {
    let mut found = Found::default();
    loop {
        let (is_done, served, deleted) = step(client, slot, b"END", remedy.as_bytes()).await?;
        (found.keys, found.served) = (
            found.keys + deleted.len() as u64,
            found.served + served as u64,
        );
        deleted.iter().try_for_each(|key| print_key(key))?;
        if is_done == Reply::Integer(1) {
            return Ok(found);
        }
    }
}

/// Any step of `SCARS` may be repeated, so it is sent like a read.
async fn step(
    client: &Client,
    slot: Slot,
    action: &[u8],
    word: &[u8],
) -> anyhow::Result<(Reply, i64, Vec<Vec<u8>>)> {
    let command = Command::read("SCARS", slot.some_key())
        .arg(action)
        .arg(word);
    let reply =
        (client.call(command).await).with_context(|| format!("slot {slot} does not answer"))?;
    let Reply::Array(parts) = reply else {
        bail!("SCARS gave {reply:?}")
    };
    match <[Reply; 3]>::try_from(parts) {
        Ok([first, Reply::Integer(count), Reply::Array(keys)]) => Ok((
            first,
            count,
            keys.into_iter().filter_map(Reply::into_bytes).collect(),
        )),
        parts => bail!("SCARS gave {parts:?}"),
    }
}

/// One to a line, as `redis-cli` takes it.
fn print_key(key: &[u8]) -> std::io::Result<()> {
    writeln!(std::io::stdout(), "\"{}\"", key.escape_ascii())
}
