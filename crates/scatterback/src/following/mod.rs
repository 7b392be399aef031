//! `scatterback follow`: the way in from a live Redis or Valkey. It is a replica to each master of the source, and a
//! client to the cluster. `journal/following.md` gives the reasons for its design.
//!
//! | file | concept |
//! |---|---|
//! | `masters` | a session for each master of the source |
//! | `session` | going on from the slots' positions, or copying them anew |
//! | `position` | where a slot stands in its master's stream |
//! | `replica`, `spool` | receiving snapshots and streams |
//! | `survey` | checking a snapshot |
//! | `stream`, `effects` | from a stream's commands to changes |
//! | `marks` | places in a stream at which something is to happen |
//! | `switch`, `duties` | the two sides of `--compare` and `--switch` |
//! | `compare` | checking the copy while the source is written |
//! | `fence` | stopping the source's writes |
//! | `dry_run` | `--dry-run` |

mod compare;
mod dry_run;
mod duties;
mod effects;
mod fence;
mod marks;
mod masters;
mod position;
mod replica;
mod session;
mod spool;
mod stream;
mod survey;
mod switch;

use crate::copying::stage::{self, Stage};
use crate::copying::{Address, Kind, Meter, Store, Writer, libraries, requests};
use crate::snapshots::ClusterFlags;
use crate::snapshots::limits::{Limits, Sizes};
use crate::snapshots::take::slot_range;
use anyhow::{Context, bail, ensure};
use clap::Args;
use duties::{Duties, End};
use masters::{Masters, Shares};
use position::Position;
use replica::{Master, Snapshot};
use scatterback_client::{Command, Host, Options};
use scatterback_protocol::SlotRange;
use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::runtime::{Builder, Handle};
use tokio::task::spawn_blocking;

const SENDERS_MAX: usize = 2;

#[derive(Args)]
pub struct Flags {
    /// A Redis or Valkey server, or any node of a cluster of them: redis://HOST:PORT, or rediss://USER@HOST:PORT
    #[arg(long, value_name = "URL", required_unless_present_any = ["compare", "switch", "promote"])]
    from: Option<String>,
    /// A file that holds the password for --from
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// Use TLS with --from, and trust this authority
    #[arg(long, value_name = "FILE")]
    from_ca_file: Option<PathBuf>,
    /// A certificate to show to --from, if that asks its clients for one
    #[arg(long, value_name = "FILE", requires_all = ["from_key_file", "from_ca_file"])]
    from_cert_file: Option<PathBuf>,
    /// The private key of --from-cert-file
    #[arg(long, value_name = "FILE", requires = "from_cert_file")]
    from_key_file: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterFlags,
    /// Follow only these slots, so that several machines can share the work
    #[arg(long, default_value = "0-16383", value_name = "FIRST-LAST", value_parser = slot_range)]
    slots: SlotRange,
    /// Delete whatever else the cluster has in these slots. Otherwise they must be empty at first
    #[arg(long)]
    replace: bool,
    /// Only name the keys and commands that the cluster cannot take. Without --cluster, that assumes the default limits
    #[arg(long, group = "task")]
    dry_run: bool,
    /// Have the running `follow` compare every key and lifetime. The source may be written meanwhile
    #[arg(long, group = "task")]
    compare: bool,
    /// Have it compare, stop the source's writes for good, and make the copy ready for use
    #[arg(long, group = "task")]
    switch: bool,
    /// Make the copy ready for use as it is, because the source is gone
    #[arg(long, group = "task")]
    promote: bool,
}

/// What all sessions share.
struct Follower {
    source: Store,
    options: Options,
    origin: u32,
    slots: SlotRange,
    replaces: bool,
    sizes: Sizes,
    meter: Meter,
    /// A thread that only receives, so that no master waits for the work on a snapshot.
    receivers: Handle,
    commands: Cell<u64>,
    /// It rises with each change that cannot be an expiry.
    writes: Cell<u64>,
    /// At some time, this process has had all slots up to date.
    has_followed: Cell<bool>,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let receivers = Builder::new_current_thread().enable_all().build()?;
    let handle = receivers.handle().clone();
    std::thread::spawn(move || receivers.block_on(std::future::pending::<()>()));
    // This thread turns the streams into changes, and the others send those.
    let senders = std::thread::available_parallelism()?
        .get()
        .clamp(2, SENDERS_MAX + 1)
        - 1;
    let runtime = Builder::new_multi_thread()
        .worker_threads(senders)
        .enable_all()
        .build()?;
    runtime.block_on(follow(flags, handle))
}

async fn follow(flags: &Flags, receivers: Handle) -> anyhow::Result<()> {
    let hosts = &flags.cluster.cluster;
    if hosts.is_empty() {
        ensure!(flags.dry_run, "give --cluster HOST:PORT");
        let follower = Follower::connect(flags, Sizes::USUAL, receivers).await?;
        return dry_run::run(&follower, None, &[]).await;
    }
    let target = Store::connect(hosts, flags.cluster.access.options()?).await?;
    ensure!(
        target.kind == Kind::Scatterback,
        "{} is not a node of Scatterback",
        target.host
    );
    let slots = flags.slots;
    if flags.compare {
        return requests::compare("follow", &target, slots).await;
    } else if flags.switch {
        return switch::switch(&target, slots).await;
    }
    match stage::read(&target, slots).await? {
        Some(_) if flags.dry_run => bail!("a switch has not ended; run `scatterback follow`"),
        Some(Stage::Done) => {}
        _ if flags.promote => match Writer::take_over(&target, slots).await? {
            Some(writer) => duties::promote(&writer).await?,
            None => return Ok(()),
        },
        Some(Stage::Promoting) => bail!("a --promote was interrupted; run it again"),
        stage => {
            let limits = Limits::of_each_node(&target.client).await?;
            let follower = Follower::connect(flags, limits[0].sizes, receivers).await?;
            if stage.is_none() {
                duties::ensure_not_switched_from(&follower).await?;
            }
            if flags.dry_run {
                return dry_run::run(&follower, Some(&target), &limits).await;
            }
            while !follow_until_switch(&follower, &target).await? {}
        }
    }
    target
        .call(Command::write("DEL", libraries::own_names()))
        .await?;
    stage::clean_up(&target, slots).await?;
    println!("The copy is finished: its keys expire again, and the cluster is ready for use.");
    Ok(())
}

/// Returns false if a switch has failed halfway. The next call undoes that, as a new process would.
async fn follow_until_switch(follower: &Follower, target: &Store) -> anyhow::Result<bool> {
    let writer = Writer::open(target.clone(), follower.slots, follower.replaces).await?;
    let is_foreign = |text: String| !text.is_empty() && Position::parse(&text).is_none();
    ensure!(
        follower.replaces
            || !follower
                .slots
                .iter()
                .map(|it| writer.position(it))
                .any(is_foreign),
        "the cluster has the copy of a `scatterback mirror`. With --replace, that is deleted"
    );
    if duties::undo_switch(follower, &writer).await? {
        return Ok(true);
    }
    let masters = Masters::new(follower, &writer);
    let end = tokio::select! {
        Err(error) = masters.follow() => Err(error),
        end = Duties::serve(&masters) => end,
    };
    match end {
        Ok(End::Stopped { request, until_ms }) => {
            duties::await_verdict(follower, &writer, request, until_ms).await
        }
        Ok(End::GivenUp(why)) => {
            tracing::warn!("the switch is given up: {why}");
            Ok(false)
        }
        Err(error) => {
            // The source must not be left refusing its writes.
            drop(duties::undo_switch(follower, &writer).await);
            Err(error)
        }
    }
}

/// Names what the client would only wait for. Returns what it would mean if that still found no map.
async fn probe(host: Host, options: &Options) -> anyhow::Result<&'static str> {
    let addrs = spawn_blocking(move || scatterback_names::first_addresses(&[host])).await?;
    let mut answer = Err(anyhow::anyhow!("it has no address"));
    for addr in addrs {
        answer = Master::new(addr, options.clone()).dial().await;
        if answer.is_ok() {
            break;
        }
    }
    let mut link = answer.map_err(|why| match options.tls {
        None if why.to_string().contains("reset") => why.context("it may speak only TLS"),
        _ => why,
    })?;
    let info = link.ask(&["INFO", "server"]).await?;
    ensure!(
        !info.contains("scatterback_version"),
        "it is a node of Scatterback"
    );
    let version = info
        .lines()
        .find_map(|it| it.strip_prefix("redis_version:"));
    let major = version.and_then(|it| it.split('.').next()?.parse::<u32>().ok());
    ensure!(major >= Some(7), "it is older than Redis 7, or no Redis");
    ensure!(
        !info.contains("_mode:sentinel"),
        "it is a Sentinel. Give the address of its master"
    );
    match link.ask(&["CLUSTER", "SLOTS"]).await {
        Err(error) if format!("{error:#}").contains("cluster support disabled") => Ok("the source does not answer"),
        answer => answer.map(|_| {
            "the source shows no map of its slots with IP addresses, which needs cluster-preferred-endpoint-type ip"
        }),
    }
}

impl Follower {
    async fn connect(flags: &Flags, sizes: Sizes, receivers: Handle) -> anyhow::Result<Follower> {
        // An error of the flags' parser would repeat the URL, with its password.
        let url = flags.from.as_deref().unwrap_or_default();
        let from: Address = url.parse().context("--from is no usable address")?;
        let options = from.options(
            flags.from_ca_file.as_deref(),
            flags.from_password_file.as_deref(),
            flags
                .from_cert_file
                .as_deref()
                .zip(flags.from_key_file.as_deref()),
        )?;
        let hint = probe(from.host, &options).await;
        let hint = hint.with_context(|| format!("cannot follow {}", from.host))?;
        let source = Store::connect(&[from.host], options.clone())
            .await
            .context(hint)?;
        source.ensure_original(flags.slots).await?;
        Ok(Follower {
            source,
            options,
            origin: scatterback_rdb::checksum(from.host.to_string().as_bytes()) as u32,
            slots: flags.slots,
            replaces: flags.replace,
            sizes,
            meter: Meter::new(),
            receivers,
            commands: Cell::new(0),
            writes: Cell::new(0),
            has_followed: Cell::new(false),
        })
    }

    fn is_lone(&self) -> bool {
        self.source.kind == Kind::LoneServer
    }

    /// Which of our slots each master has, by the last map that was read. Each call has that read again.
    fn shares(&self) -> Shares {
        let (client, mut shares) = (&self.source.client, Shares::new());
        // A lone server's name may have another address after a failover.
        let lone = self.is_lone().then(|| {
            let (now, known) = (self.source.host.addresses(), client.owner(self.slots.first));
            now.first()
                .copied()
                .filter(|_| !now.contains(&known))
                .unwrap_or(known)
        });
        if lone.is_none() {
            client.refresh_map();
        }
        for slot in self.slots.iter() {
            shares
                .entry(lone.unwrap_or_else(|| client.owner(slot)))
                .or_default()
                .push(slot);
        }
        shares
    }

    async fn receiving<T: Send + 'static>(
        &self,
        job: impl Future<Output = anyhow::Result<T>> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.receivers.spawn(job).await?
    }

    async fn snapshot_of(&self, master: &Arc<Master>) -> anyhow::Result<Snapshot> {
        let connect = master.clone().connect();
        let snapshot = self
            .receiving(async { connect.await?.0.sync(None).await })
            .await?;
        snapshot.context("it has sent no snapshot")
    }
}
