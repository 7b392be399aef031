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
//! | `libraries` | functions |
//! | `dry_run` | `--dry-run` |

mod dry_run;
pub mod effects;
mod libraries;
mod masters;
mod position;
mod replica;
mod session;
mod spool;
mod stream;
mod survey;

use crate::copying::{Address, Kind, Meter, Store, Writer, is_past_source, verify};
use crate::snapshots::ClusterFlags;
use crate::snapshots::limits::{Limits, Sizes};
use crate::snapshots::take::slot_range;
use anyhow::{Context, ensure};
use clap::Args;
use masters::{Masters, Shares};
use replica::{Master, Snapshot};
use scatterback_client::{Command, Options};
use scatterback_protocol::SlotRange;
use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::runtime::{Builder, Handle};

#[derive(Args)]
pub struct Flags {
    /// A Redis or Valkey server, or any node of a cluster of them: redis://HOST:PORT, or rediss://USER@HOST:PORT
    #[arg(long, value_name = "URL", required_unless_present = "promote")]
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
    #[arg(long, conflicts_with_all = ["finish", "promote"])]
    dry_run: bool,
    /// Once the source's writers have stopped: catch up, compare all keys, and make the copy ready for use
    #[arg(long, conflicts_with = "promote")]
    finish: bool,
    /// Make the copy ready for use as it is, because the source is gone
    #[arg(long)]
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
    let runtime = || Builder::new_current_thread().enable_all().build();
    let receivers = runtime()?;
    let handle = receivers.handle().clone();
    std::thread::spawn(move || receivers.block_on(std::future::pending::<()>()));
    runtime()?.block_on(follow(flags, handle))
}

async fn follow(flags: &Flags, receivers: Handle) -> anyhow::Result<()> {
    let hosts = &flags.cluster.cluster;
    if hosts.is_empty() {
        ensure!(flags.dry_run, "give --cluster HOST:PORT");
        let follower = Follower::connect(flags, Sizes::usual(), receivers).await?;
        return dry_run::run(&follower, None, &[]).await;
    }
    let target = Store::connect(hosts, flags.cluster.access.options()?).await?;
    ensure!(
        target.kind == Kind::Scatterback,
        "{} is not a node of Scatterback",
        target.host
    );
    // Promoting deletes nothing, so no other keys stand in its way.
    let open = || Writer::open(target.clone(), flags.slots, flags.replace || flags.promote);
    let writer = if is_past_source(&target, flags.slots, flags.finish, flags.promote).await? {
        open().await?
    } else {
        let limits = Limits::of_each_node(&target.client).await?;
        let follower = Follower::connect(flags, limits[0].sizes, receivers).await?;
        if flags.dry_run {
            return dry_run::run(&follower, Some(&target), &limits).await;
        }
        let writer = open().await?;
        let masters = Masters {
            follower: &follower,
            target: &target,
            writer: &writer,
            sessions: Default::default(),
        };
        let verified = verify(
            [&follower.source, &target],
            flags.slots,
            &follower.writes,
            async || masters.drain().await,
        );
        tokio::select! {
            Err(error) = masters.follow() => return Err(error),
            keys = verified, if flags.finish => println!("All {} keys are the same on both sides.", keys?),
        }
        writer.clone()
    };
    target
        .call(Command::write("DEL", libraries::own_names()))
        .await?;
    writer.finish().await?;
    println!("The copy is finished: its keys expire again, and the cluster is ready for use.");
    Ok(())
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
        let source = Store::connect(&[from.host], options.clone()).await?;
        ensure!(
            source.kind != Kind::Scatterback,
            "{} is a node of Scatterback, so use `scatterback mirror`",
            from.host
        );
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
