//! `scatterback mirror`, which keeps a live copy of a cluster in another store.

use crate::copying::{Address, Kind, Store, WentBack, Writer, is_past_source, verify};
use crate::tail::{News, Sink, SlotCopy, Source, SourceFlags, Tail, held};
use anyhow::{Context, bail, ensure};
use clap::Args;
use scatterback_client::{Command, Error};
use scatterback_protocol::feed::Position;
use scatterback_rdb::file::{FileReader, Record};
use scatterback_rdb::functions;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

/// This only keeps the shown lag fresh. Changes are sent as they come.
const BETWEEN_SAVES: Duration = Duration::from_millis(100);
/// A slot that the target has lost in a failover is noticed at its next change, or else within this time.
const BETWEEN_CHECKS: Duration = Duration::from_secs(30);
/// A larger change is applied in steps, and its slot is copied again if that is interrupted.
const ATOMIC_BYTES_MAX: usize = 4 << 20;
const MAY_BE_FINISHED: &str = "the positions are gone, perhaps because the copy has been finished";

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    source: SourceFlags,
    /// The store for the copy: nodes of Scatterback, a lone Valkey or a Valkey cluster. It may be redis://USER@HOST:PORT
    #[arg(
        long,
        required = true,
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    to: Vec<String>,
    /// Use TLS with --to, and trust this authority
    #[arg(long, value_name = "FILE")]
    to_ca_file: Option<PathBuf>,
    /// A certificate to show to --to, if that asks its clients for one
    #[arg(long, value_name = "FILE", requires_all = ["to_key_file", "to_ca_file"])]
    to_cert_file: Option<PathBuf>,
    /// The private key of --to-cert-file
    #[arg(long, value_name = "FILE", requires = "to_cert_file")]
    to_key_file: Option<PathBuf>,
    /// A file that holds the password for --to
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,
    /// Delete the keys that the target has in these slots. Otherwise it must have none
    #[arg(long)]
    replace: bool,
    /// Once the writers have stopped: send the last changes, compare all keys, and make the copy a store of its own
    #[arg(long)]
    finish: bool,
    /// If the source is lost: make the copy a store of its own as it is
    #[arg(long, conflicts_with_all = ["finish", "replace"])]
    promote: bool,
}

struct Mirror<'a> {
    source: &'a Source,
    target: &'a Store,
    writer: Writer,
    /// How many changes it has seen that were no expiries.
    writes: Cell<u64>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(flags: &Flags) -> anyhow::Result<()> {
    let (target, slots) = (&connect_to_target(flags).await?, flags.source.slots);
    let (mut source, mut has_gone_back) = (None, false);
    loop {
        let attempt = async {
            // A finished copy has lost its positions too, and `--replace` does not speak for its keys.
            // Promoting deletes nothing, so no keys stand in its way.
            let replaces = flags.replace && !has_gone_back || flags.promote;
            let open = || Writer::open(target.clone(), slots, replaces);
            if is_past_source(target, slots, flags.finish, flags.promote).await? {
                return open().await?.finish().await;
            }
            let source = match &mut source {
                Some(source) => source,
                none => none.insert(Source::connect(&flags.source).await?),
            };
            ensure!(
                Source::id_of(target).await?.as_ref() != Some(&source.cluster),
                "--cluster and --to name the same cluster"
            );
            if replaces || Writer::survey(target, slots).await?.0 == 0 {
                source.ensure_original().await?;
            }
            let writer = match open().await {
                Err(why) if has_gone_back => bail!(why.context(MAY_BE_FINISHED)),
                opened => opened?,
            };
            let mirror = Mirror {
                source,
                target,
                writer,
                writes: Cell::new(0),
            };
            mirror.run(flags.finish).await
        };
        match attempt.await {
            Err(error) if error.is::<WentBack>() => {
                has_gone_back = true;
                tracing::warn!("the target has lost some writes, which are sent again")
            }
            result => return result.map(|()| println!("The copy is ready for use.")),
        }
    }
}

async fn connect_to_target(flags: &Flags) -> anyhow::Result<Store> {
    // An error of the flags' parser would repeat a URL, with its password.
    let addresses = flags
        .to
        .iter()
        .map(|it| it.parse())
        .collect::<anyhow::Result<Vec<Address>>>();
    let addresses = addresses.context("--to is no usable address")?;
    let options = addresses[0].options(
        flags.to_ca_file.as_deref(),
        flags.to_password_file.as_deref(),
        flags
            .to_cert_file
            .as_deref()
            .zip(flags.to_key_file.as_deref()),
    )?;
    Store::connect(&Vec::from_iter(addresses.iter().map(|it| it.host)), options).await
}

impl Mirror<'_> {
    async fn run(&self, finishes: bool) -> anyhow::Result<()> {
        let texts = self
            .source
            .slots
            .iter()
            .map(|it| (it, self.writer.position(it)));
        let tail = Tail::new(self.source, self, &self.source.resume(texts).await?);
        let verified = async {
            let stores = [&self.source.store, self.target];
            let keys = verify(stores, self.source.slots, &self.writes, async || {
                tail.drain().await
            })
            .await;
            // A difference that a failover has made is mended.
            self.writer.check().await.and(keys)
        };
        tokio::select! {
            Err(error) = tail.run(BETWEEN_SAVES) => return Err(error),
            Err(error) = self.keep_checking() => return Err(error),
            keys = verified, if finishes => println!("All {} keys are the same on both sides.", keys?),
        }
        self.send_functions(&self.source.functions().await?).await?;
        self.writer.finish().await
    }

    async fn keep_checking(&self) -> anyhow::Result<Infallible> {
        loop {
            tokio::time::sleep(BETWEEN_CHECKS).await;
            self.writer.check().await?;
        }
    }

    /// Each master of a Valkey cluster has its own.
    async fn send_functions(&self, payload: &[u8]) -> anyhow::Result<()> {
        let Store { client, kind, .. } = self.target;
        let slots = self.source.slots.iter();
        let masters = BTreeMap::from_iter(
            slots.map(|it| ((*kind == Kind::OtherCluster).then(|| client.owner(it)), it)),
        );
        for code in functions::restore(payload, &mut { usize::MAX })? {
            let load = Command::keyless("FUNCTION")
                .arg("LOAD")
                .arg("REPLACE")
                .arg(code);
            for &slot in masters.values() {
                self.writer.ensure_ours(slot).await?;
                let reply = self
                    .target
                    .call(load.clone().routed_by(slot.some_key()))
                    .await;
                reply.context("the target refuses a library of functions")?;
            }
        }
        Ok(())
    }
}

impl Sink for Mirror<'_> {
    async fn take_copies(&self, copies: Vec<SlotCopy>) -> anyhow::Result<()> {
        // A copy may stand for writes that the feed has dropped.
        self.writes.update(|it| it + 1);
        // A slot is emptied only now that its new contents are here, since the source may fail at any time.
        self.writer
            .clear(&Vec::from_iter(copies.iter().map(|it| it.slot)), "")
            .await?;
        for copy in copies {
            let mut file = FileReader::new(&copy.rdb)?;
            while let Some(record) = file.next_record()? {
                if let Record::Key(record) = record {
                    self.writer.put(record).await?;
                }
            }
            self.writer
                .write_to(copy.slot, Vec::new(), &self.source.text_of(copy.position))
                .await?;
        }
        Ok(())
    }

    async fn take_news(&self, news: News) -> anyhow::Result<()> {
        for (slot, change) in news.changes {
            let may_be_expiry = change
                .commands
                .iter()
                .all(|it| matches!(&it[0][..], b"DEL" | b"HDEL"));
            self.writes.update(|it| it + u64::from(!may_be_expiry));
            let mut commands = Vec::from_iter(change.commands.iter().map(held));
            if commands.iter().map(Command::bytes).sum::<usize>() > ATOMIC_BYTES_MAX {
                for command in std::mem::take(&mut commands) {
                    self.writer.write_to(slot, vec![command], "").await?;
                }
            }
            let position = Position {
                number: change.number,
                ..news.position
            };
            self.writer
                .write_to(slot, commands, &self.source.text_of(position))
                .await?;
        }
        Ok(())
    }

    async fn take_functions(&self, payload: &[u8]) -> anyhow::Result<()> {
        match self.send_functions(payload).await {
            // The keys matter more than a refused library, and `--finish` insists.
            Err(why) if why.is::<Error>() => tracing::warn!("{why:#}"),
            sent => sent?,
        }
        Ok(())
    }

    async fn save(&self) -> anyhow::Result<()> {
        self.writer.flush().await
    }
}
