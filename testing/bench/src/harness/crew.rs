//! Threads that send requests. Each has a client and an event loop of its own, so they share no
//! locks.

use super::Keys;
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use scatterback::local::Cluster;
use scatterback_client::{Client, Error, Options, Slot};
use scatterback_protocol::SlotRange;
use std::net::SocketAddr;
use std::time::Duration;

/// Requests that each thread keeps under way in a sweep: enough to fill the pipeline of a single
/// master.
const SWEEP_DEPTH: usize = 2048;
const LOAD_TRIES: usize = 5;

/// Keys that a thread takes between two steps of the progress bar.
const SWEEP_STEP: u32 = 1024;

/// Long enough that a request which fails has found something wrong, and not just a busy machine.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Crew {
    pub seeds: Vec<SocketAddr>,
    pub options: Options,
    pub threads: usize,
}

/// Runs the future on an event loop on this thread.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    // Tokio would otherwise interrupt a future that holds thousands of requests after every 128 of
    // them.
    runtime.block_on(tokio::task::coop::unconstrained(future))
}

impl Crew {
    /// A few threads, whose writes are plain, so that the servers hold nothing but keys and values.
    pub fn new(seeds: Vec<SocketAddr>, access: Options) -> Crew {
        let threads =
            std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2).min(4));
        Crew {
            seeds,
            options: Options {
                timeout: TIMEOUT,
                exactly_once: false,
                ..access
            },
            threads,
        }
    }

    pub fn of(cluster: &Cluster) -> Result<Crew> {
        Ok(Crew::new(cluster.client_addrs(), cluster.client_options()?))
    }

    pub async fn connect(&self) -> Result<Client> {
        Ok(Client::connect(&self.seeds, self.options.clone()).await?)
    }

    /// The slots that this master owns, and all the others.
    pub fn split_slots(&self, master: SocketAddr) -> Result<(Vec<Slot>, Vec<Slot>)> {
        self.split_slots_of(&[master])
    }

    /// The same for several masters together.
    pub fn split_slots_of(&self, masters: &[SocketAddr]) -> Result<(Vec<Slot>, Vec<Slot>)> {
        block_on(async {
            let client = self.connect().await?;
            Ok(SlotRange::ALL
                .iter()
                .partition(|&slot| masters.contains(&client.owner(slot))))
        })
    }

    /// Runs `work` once on each thread, and waits for them all.
    pub fn run<T: Send>(
        &self,
        work: impl AsyncFn(usize, Client) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let work = &work;
        std::thread::scope(|scope| {
            let start = |index| {
                scope.spawn(move || block_on(async { work(index, self.connect().await?).await }))
            };
            let threads: Vec<_> = (0..self.threads).map(start).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a thread panicked"))
                .collect()
        })
    }

    /// Visits the numbers below `count` as fast as the cluster allows, roughly in order, with a
    /// progress bar.
    pub fn sweep(
        &self,
        label: &'static str,
        count: u32,
        visit: impl AsyncFn(&Client, u32) -> Result<()> + Sync,
    ) -> Result<()> {
        let style = ProgressStyle::with_template(
            "{prefix:>12} {bar:40} {human_pos} of {human_len} keys, {eta} left",
        )?;
        let bar = ProgressBar::new(count.into())
            .with_style(style)
            .with_prefix(label);
        let result = self.run(async |thread, client| {
            let numbers = (thread as u32..count)
                .step_by(self.threads)
                .inspect(|number| {
                    if number % SWEEP_STEP == 0 {
                        bar.inc(SWEEP_STEP.into());
                    }
                });
            stream::iter(numbers)
                .map(Ok)
                .try_for_each_concurrent(SWEEP_DEPTH, |id| visit(&client, id))
                .await
        });
        bar.finish_and_clear();
        result
            .map(drop)
            .with_context(|| format!("while {label} keys"))
    }

    /// Writes every key, key 0 last: skewed traffic then favours the newest, as it does in
    /// incarnation.
    pub fn load(&self, keys: &Keys) -> Result<()> {
        self.sweep("loading", keys.count(), async |client, number| {
            let id = keys.count() - 1 - number;
            // Masters of a large cluster are wrongly declared dead now and then, and so may their heirs be.
            for _ in 1..LOAD_TRIES {
                match keys.write(client, id).await {
                    Err(Error::Unknown(_)) => {}
                    result => return Ok(result?),
                }
            }
            Ok(keys.write(client, id).await?)
        })
    }

    /// Overwrites keys at random, until the log has taken about `memory_bytes` in all and so must
    /// be cleaned.
    pub fn overwrite(&self, keys: &Keys, memory_bytes: u64) -> Result<()> {
        let rounds = memory_bytes as f64 / keys.bytes() as f64 - 0.75;
        self.sweep(
            "overwriting",
            (rounds * f64::from(keys.count())) as u32,
            async |client, _| Ok(keys.write(client, fastrand::u32(..keys.count())).await?),
        )
    }

    /// Reads every key, and checks its value.
    pub fn check(&self, keys: &Keys) -> Result<()> {
        self.sweep("checking", keys.count(), async |client, id| {
            Ok(keys.read(client, id).await?)
        })
    }
}
