//! `scatterback mirror`, which keeps a live copy of a cluster in another store. `journal/mirrors-and-archives.md` gives
//! the reasons for its design.
//!
//! | file | concept |
//! |---|---|
//! | `sink` | from the feed's copies and changes to the writer's |
//! | `duties` | what it does for `--compare` and `--finish` |
//! | `compare` | checking the copy while the source is written |

mod compare;
mod duties;
mod sink;

use crate::copying::requests::{self, Asker, Task};
use crate::copying::{Address, Kind, Store, WentBack, Writer};
use crate::tail::{Source, SourceFlags, Tail};
use anyhow::{Context, bail, ensure};
use clap::Args;
use duties::FINISHING;
use scatterback_protocol::SlotRange;
use sink::Mirror;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

/// This only keeps the shown lag fresh. Changes are sent as they come.
const BETWEEN_SAVES: Duration = Duration::from_millis(100);
/// A slot that the target has lost in a failover is noticed at its next change, or else within so many seconds.
const CHECKS_PER_ROUND: usize = 30;
const MAY_BE_FINISHED: &str = "the positions are gone, perhaps because the copy has been finished";
const READY: &str = "The copy is finished: its keys expire again, and it is ready for use.";

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    source: SourceFlags,
    /// The store for the copy: nodes of Scatterback, or a Valkey or Redis, lone or a cluster. It may be redis://USER@HOST:PORT
    #[arg(
        long,
        required = true,
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    to: Vec<String>,
    /// A file that holds the password for --to
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,
    /// Use TLS with --to, and trust this authority
    #[arg(long, value_name = "FILE")]
    to_ca_file: Option<PathBuf>,
    /// A certificate to show to --to, if that asks its clients for one
    #[arg(long, value_name = "FILE", requires_all = ["to_key_file", "to_ca_file"])]
    to_cert_file: Option<PathBuf>,
    /// The private key of --to-cert-file
    #[arg(long, value_name = "FILE", requires = "to_cert_file")]
    to_key_file: Option<PathBuf>,
    /// Delete whatever else the target has in these slots. Otherwise they must be empty at first
    #[arg(long)]
    replace: bool,
    /// Have the running `mirror` compare every key and lifetime. The source may be written meanwhile
    #[arg(long, group = "task")]
    compare: bool,
    /// Once you have stopped the source's writers: have it send the last changes, and make the copy ready for use
    #[arg(long, group = "task")]
    finish: bool,
    /// Make the copy ready for use as it is, because the source is gone
    #[arg(long, group = "task")]
    promote: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(flags: &Flags) -> anyhow::Result<()> {
    let (target, slots) = (&connect_to_target(flags).await?, flags.source.slots);
    if flags.compare {
        return requests::compare("mirror", target, slots).await;
    } else if flags.finish {
        let finish = async |asker: &mut Asker| {
            asker
                .ask(Task::Settle)
                .await
                .context("nothing was finished")?;
            asker.ask(Task::Finish).await
        };
        Asker::with("mirror", target, slots, finish).await?;
    } else if flags.promote {
        match Writer::take_over(target, slots).await? {
            Some(writer) => duties::promote(&writer).await?,
            None => return Ok(()),
        }
    } else {
        let source = &Source::connect(&flags.source).await?;
        ensure_suitable(source, target).await?;
        let mut end = keep(source, target, flags.replace, false).await;
        while let Some(why) = end
            .as_ref()
            .err()
            .and_then(|it| it.downcast_ref::<WentBack>())
        {
            tracing::warn!("{why}. What it lacks is sent again");
            // A finished copy has lost its positions too, and `--replace` does not speak for its keys.
            end = keep(source, target, false, true).await;
        }
        end?;
    }
    println!("{READY}");
    Ok(())
}

async fn connect_to_target(flags: &Flags) -> anyhow::Result<Store> {
    // An error of the flags' parser would repeat a URL, with its password.
    let addresses = flags.to.iter().map(|it| it.parse());
    let addresses: anyhow::Result<Vec<Address>> = addresses.collect();
    let addresses = addresses.context("--to is no usable address")?;
    let options = addresses[0].options(
        flags.to_ca_file.as_deref(),
        flags.to_password_file.as_deref(),
        (flags.to_cert_file.as_deref()).zip(flags.to_key_file.as_deref()),
    )?;
    let target =
        Store::connect(&Vec::from_iter(addresses.iter().map(|it| it.host)), options).await?;
    ensure!(
        target.kind == Kind::Scatterback
            || target
                .info("server", "scatterback_version")
                .await?
                .is_none(),
        "{} is a proxy. Give the addresses of its cluster's nodes",
        target.host
    );
    Ok(target)
}

async fn ensure_suitable(source: &Source, target: &Store) -> anyhow::Result<()> {
    ensure!(
        Source::id_of(target).await?.as_ref() != Some(&source.cluster),
        "--cluster and --to name the same cluster"
    );
    let limit = target.info("memory", "maxmemory").await?;
    match target.info("memory", "maxmemory_policy").await? {
        Some(policy) if policy != "noeviction" && limit.is_some_and(|it| it != "0") => bail!(
            "{} would drop keys of the copy, since its maxmemory-policy is {policy}. Set that to noeviction",
            target.host
        ),
        _ => Ok(()),
    }
}

/// Mirrors until the copy has been finished, or fails.
async fn keep(
    source: &Source,
    target: &Store,
    replaces: bool,
    has_gone_back: bool,
) -> anyhow::Result<()> {
    let slots = source.slots;
    let open = async {
        // The first look spares a `--promote` that is still running.
        ensure_not_finishing([Writer::saved_position(target, slots.first).await?])?;
        let writer = match Writer::open(target.clone(), slots, replaces).await {
            Err(why) if has_gone_back => bail!(why.context(MAY_BE_FINISHED)),
            opened => opened?,
        };
        ensure_not_finishing(slots.iter().map(|it| writer.position(it)))?;
        let positions = source
            .resume(slots.iter().map(|it| (it, writer.position(it))))
            .await?;
        Ok((Mirror::new(source, writer), positions))
    };
    let (mirror, positions) = tokio::select! {
        opened = open => opened?,
        Err(error) = duties::keep_waiting(target, slots) => return Err(error),
    };
    let tail = Tail::new(source, &mirror, &positions);
    let request = tokio::select! {
        Err(error) = tail.run(BETWEEN_SAVES) => return Err(error),
        Err(error) = keep_checking(&mirror.writer, slots) => return Err(error),
        request = duties::serve(&mirror, &tail) => request?,
    };
    duties::finish(&mirror.writer, request).await
}

fn ensure_not_finishing(positions: impl IntoIterator<Item = String>) -> anyhow::Result<()> {
    ensure!(
        positions.into_iter().all(|it| it != FINISHING),
        "the copy is being finished, or has been finished in part. If that was interrupted, run --promote"
    );
    Ok(())
}

async fn keep_checking(writer: &Writer, slots: SlotRange) -> anyhow::Result<Infallible> {
    let mut turn = 0;
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        turn = (turn + 1) % CHECKS_PER_ROUND;
        let some = slots.iter().skip(turn).step_by(CHECKS_PER_ROUND);
        writer.check(some.chain([slots.first]).collect()).await?;
    }
}
