//! The cluster whose changes are read.

use super::progress::Progress;
use crate::copying::{Kind, Meter, Store, items, libraries};
use crate::flags;
use crate::server::monitor;
use crate::snapshots::ClusterFlags;
use crate::snapshots::take::slot_range;
use anyhow::{Context, ensure};
use clap::Args;
use scatterback_client::{Command, Error, Reply};
use scatterback_protocol::feed::{Cursor, Position};
use scatterback_protocol::{Slot, SlotRange};
use std::cell::Cell;
use std::collections::BTreeMap;

#[derive(Args)]
pub struct SourceFlags {
    #[command(flatten)]
    cluster: ClusterFlags,
    /// Take only these slots, so that several machines can share the work
    #[arg(long, default_value = "0-16383", value_name = "FIRST-LAST", value_parser = slot_range)]
    pub slots: SlotRange,
    /// How many slots are copied at once. Each is held in memory
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    /// Bytes a second for each of those. 0 is no limit
    #[arg(long, default_value = "50MB", value_name = "SIZE", value_parser = flags::size)]
    rate: u64,
    /// Go on with new copies although the feed has been off, a loss has been accepted, or the cluster is another one
    #[arg(long)]
    copy_again: bool,
    #[command(flatten)]
    monitor: monitor::Options,
}

pub struct Source {
    pub store: Store,
    /// Positions mean nothing in another cluster.
    pub cluster: String,
    pub slots: SlotRange,
    pub progress: Progress,
    pub(super) meter: Meter,
    /// It holds only for the positions that this process finds first.
    pub(super) copies_again: Cell<bool>,
    pub(super) jobs: u8,
    pub(super) rate: u64,
}

impl Source {
    pub async fn connect(flags: &SourceFlags) -> anyhow::Result<Source> {
        let ClusterFlags { cluster, access } = &flags.cluster;
        ensure!(!cluster.is_empty(), "give --cluster HOST:PORT");
        let progress = Progress::new(flags.slots.count());
        let shown = progress.clone();
        flags
            .monitor
            .start_with(move |_| Some(shown.stats()), None, None)?;
        let store = Store::connect(cluster, access.options()?).await?;
        let cluster = Source::id_of(&store).await?;
        store.ensure_original(flags.slots).await?;
        Ok(Source {
            progress,
            meter: Meter::new(),
            cluster: cluster.with_context(|| {
                format!(
                    "{} is not a node of Scatterback. A proxy will not do",
                    store.host
                )
            })?,
            store,
            slots: flags.slots,
            copies_again: flags.copy_again.into(),
            jobs: flags.jobs,
            rate: flags.rate,
        })
    }

    /// Only a cluster of ours has one.
    pub async fn id_of(store: &Store) -> anyhow::Result<Option<String>> {
        if store.kind != Kind::Scatterback {
            return Ok(None);
        }
        let reply = store
            .call(Command::keyless("CLIENT").arg("CLUSTER"))
            .await?;
        let id = items(reply).into_iter().find_map(Reply::into_bytes);
        Ok(id.map(String::from_utf8).transpose()?)
    }

    /// How a sink stores a position.
    pub fn text_of(&self, position: Position) -> String {
        format!("{}/{position}", self.cluster)
    }

    /// Takes the positions that a sink has stored, and returns those from which it may go on.
    pub async fn resume(
        &self,
        texts: impl Iterator<Item = (Slot, String)>,
    ) -> anyhow::Result<BTreeMap<Slot, Position>> {
        let (own, mut positions) = (format!("{}/", self.cluster), BTreeMap::new());
        for (slot, text) in texts.filter(|it| !it.1.is_empty()) {
            match text.strip_prefix(&own).and_then(|it| it.parse().ok()) {
                Some(position) => drop(positions.insert(slot, position)),
                None => ensure!(
                    self.copies_again.get(),
                    "slot {slot} was copied from another cluster, and may be all that is left of it. \
                    With --copy-again, this cluster's slots take its place"
                ),
            }
        }
        if positions.is_empty() || self.copies_again.get() {
            self.turn_feed_on().await?;
        }
        Ok(positions)
    }

    async fn turn_feed_on(&self) -> anyhow::Result<()> {
        let slots = SlotRange {
            last: self.slots.first,
            ..self.slots
        };
        let probe = Command::read("FEEDREAD", Cursor { slots, after: None }.to_string());
        if let Err(Error::Server(_)) = self.store.call(probe).await {
            let reply = self.store.call(Command::keyless("FEED").arg("ON")).await;
            reply
                .context("the cluster's feed of changes cannot be read, and FEED ON has failed")?;
            tracing::info!("turned the cluster's feed on. It stays on until FEED OFF");
        }
        Ok(())
    }

    pub async fn libraries(&self) -> anyhow::Result<Vec<Vec<u8>>> {
        libraries::read(&self.store, self.slots.first).await
    }
}
