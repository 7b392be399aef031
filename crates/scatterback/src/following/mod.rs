//! `scatterback follow`: the way in from a live Redis or Valkey. It is a replica to each master of the source, and a
//! client to the cluster. `journal/following.md` gives the reasons for its design.
//!
//! | file | concept |
//! |---|---|
//! | `process` | the driver of the steps that [`scatterback_switchover`] decides on |
//! | `masters` | a session for each master of the source |
//! | `session` | going on from the slots' positions, or copying them anew |
//! | `nodes` | what a cluster's master says of its slots |
//! | `position` | where a slot stands in its master's stream |
//! | `replica`, `spool` | receiving snapshots and streams |
//! | `survey` | checking a snapshot |
//! | `stream`, `effects` | from a stream's commands to changes |
//! | `doubts` | copying keys anew that may differ |
//! | `marks` | places in a stream at which something is to happen |
//! | `requests` | how `--compare` and `--switch` reach the processes that follow |
//! | `switch`, `duties` | the two sides of those requests |
//! | `compare` | checking the copy while the source is written |
//! | `stopping`, `fence`, `heirs` | stopping the source's writes |
//! | `libraries` | functions |
//! | `dry_run` | `--dry-run` |

mod compare;
mod doubts;
mod dry_run;
mod duties;
mod effects;
mod fence;
mod heirs;
mod libraries;
mod marks;
mod masters;
mod nodes;
mod position;
mod process;
mod replica;
mod requests;
mod session;
mod spool;
mod stopping;
mod stream;
mod survey;
mod switch;

use crate::copying::{Address, Kind, Meter, Store, record};
use crate::snapshots::ClusterFlags;
use crate::snapshots::limits::{Limits, Sizes};
use crate::snapshots::take::slot_range;
use anyhow::{Context, ensure};
use clap::Args;
use doubts::Doubts;
use futures_util::future::join_all;
use masters::Shares;
use replica::{History, Link, Master, Passing, Snapshot};
use scatterback_client::{Host, Options};
use scatterback_protocol::SlotRange;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::SocketAddr;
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
    /// Let an unfinished copy be deleted for another source or an empty one, together with any other keys in its slots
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
    /// Let --promote go on although some slots lack keys or writes, as during a first copy or a migration
    #[arg(long, requires = "promote")]
    accept_incomplete: bool,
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
    doubts: Doubts,
    /// All that a lone source has been seen to have. One that is made a master is no longer listed there.
    replicas: RefCell<BTreeSet<Host>>,
    changing_libraries: tokio::sync::Mutex<()>,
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
        return switch::compare(&target, slots).await;
    } else if flags.switch {
        return switch::switch(&target, slots).await;
    }
    if flags.dry_run {
        let stage = record::read(&target).await?.stage(slots)?;
        ensure!(
            stage.is_none(),
            "a switch has not ended; run `scatterback follow`"
        );
        let limits = Limits::of_each_node(&target.client).await?;
        let follower = Follower::connect(flags, limits[0].sizes, receivers).await?;
        follower.ensure_not_switched_from(&target).await?;
        return dry_run::run(&follower, Some(&target), &limits).await;
    }
    process::run(flags, &target, receivers).await
}

/// Names what the client would only wait for. Returns what it would mean if that still found no map, and whether it is Valkey.
async fn probe(host: Host, options: &Options) -> anyhow::Result<(&'static str, bool)> {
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
    let hint = match link.ask(&["CLUSTER", "SLOTS"]).await {
        Err(error) if format!("{error:#}").contains("cluster support disabled") => Ok("the source does not answer"),
        answer => answer.map(|_| {
            "the source shows no map of its slots with IP addresses, which needs cluster-preferred-endpoint-type ip"
        }),
    };
    Ok((hint?, info.contains("valkey_version")))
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
        let (hint, is_valkey) = hint.with_context(|| format!("cannot follow {}", from.host))?;
        let source = Store::connect(&[from.host], options.clone())
            .await
            .context(hint)?;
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
            doubts: Doubts::new(is_valkey),
            replicas: RefCell::default(),
            changing_libraries: Default::default(),
        })
    }

    async fn dial(&self, server: SocketAddr) -> anyhow::Result<Link> {
        let link = Master::new(server, self.options.clone()).dial().await;
        link.with_context(|| format!("cannot reach {server}"))
    }

    /// For what a master has said of itself.
    fn meet(&self, history: &History) {
        self.replicas.borrow_mut().extend(&history.replicas);
    }

    /// A master that does not answer now is asked before anything is copied from it.
    async fn ensure_not_switched_from(&self, target: &Store) -> anyhow::Result<()> {
        let check = |it| fence::ensure_not_switched_from(self, target, it);
        let checks = join_all(self.shares().into_keys().map(check)).await;
        let mut errors = checks.into_iter().filter_map(Result::err);
        errors.find(|it| !it.is::<Passing>()).map_or(Ok(()), Err)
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
