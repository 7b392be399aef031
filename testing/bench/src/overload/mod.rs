//! Twice the load that a cluster can carry, with a crash meanwhile. Overload must end when its cause ends.

mod pool;
mod report;
mod requests;

use crate::harness::{Pace, Scratch, Sidecar, Waiting, block_on, print_report};
use anyhow::{Result, bail};
use fastrand::Rng;
use futures_util::future::try_join_all;
use pool::{Outcome, Pool, Tally};
use report::{Report, Run};
use requests::{Kind, Requests, Shape};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use scatterback::flags::Durability;
use scatterback::local::{Cluster, Settings};
use std::cell::RefCell;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(500);
const WINDOWS_BEFORE: usize = 6;
const WINDOWS_AFTER: usize = 12;
/// The peak is the best rate of so many clients that each send their next request at once.
const PEAK_CLIENTS: [usize; 4] = [64, 256, 1024, 4096];
const USUAL_OF_PEAK: f64 = 0.25;

/// Find the peak rate through a proxy, offer twice that, and crash a node meanwhile
///
/// The aims are that 80% of the peak rate is completed, and that the usual p99 is back within 2 s of the surge's end.
/// The usual load is a quarter of the peak. Requests arrive whether or not earlier ones have been answered.
#[derive(clap::Args)]
pub struct Overload {
    #[arg(long, value_delimiter = ',', default_value = "plain,scripts,trades")]
    kinds: Vec<Kind>,
    #[arg(long, default_value_t = 8)]
    nodes: usize,
    /// Each thread sends to one of them
    #[arg(long, default_value = "1")]
    proxies: NonZeroUsize,
    /// Send to the nodes, as a cluster client does. That cannot trade
    #[arg(long)]
    direct: bool,
    #[command(flatten)]
    shape: Shape,
    /// The most connections. A request that finds all of them waiting is not sent
    #[arg(long, default_value_t = 6000)]
    clients: usize,
    /// A client then closes its connection
    #[arg(long, default_value_t = 500)]
    timeout_ms: u64,
    /// The load during the surge, as a multiple of the peak
    #[arg(long, default_value_t = 2.0)]
    factor: f64,
    /// The length of the surge. The crash comes after a third of it
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// For each measurement of the peak
    #[arg(long, default_value_t = 2.0)]
    peak_seconds: f64,
    /// The threads that send requests [default: a quarter of the cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// When a write counts as saved
    #[arg(long, default_value = "disk")]
    durability: Durability,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// The threads that send one kind of request.
struct Senders<'a> {
    /// Each thread takes one of these lists.
    servers: Vec<Vec<SocketAddr>>,
    requests: &'a Requests,
    threads: usize,
    timeout: Duration,
}

impl Overload {
    pub fn run(self) -> Result<()> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let current = maximum;
        setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
        let run = |&kind: &Kind| {
            let mut scratch = Scratch::start(Settings {
                nodes: self.nodes,
                memory_bytes: 1 << 30,
                durability: self.durability,
                ..Settings::default()
            })?;
            let result = self.measure(kind, &mut scratch.cluster);
            scratch.finish(result)
        };
        let kinds = (self.kinds.iter()).filter(|&&it| !(self.direct && it == Kind::Trades));
        let runs = kinds.map(run).collect::<Result<_>>()?;
        print_report(&Report { runs }, self.json)
    }

    fn measure(&self, kind: Kind, cluster: &mut Cluster) -> Result<Run> {
        let proxies = (0..self.proxies.get()).map(|_| Sidecar::start_with(cluster, &[]));
        let proxies = proxies.collect::<Result<Vec<_>>>()?;
        let (proxy, requests) = (&proxies[0], Requests::new(kind, self.shape));
        requests.fill(&mut proxy.connect()?)?;
        let senders = Senders {
            servers: match self.direct {
                true => vec![cluster.client_addrs()],
                false => proxies.iter().map(|it| vec![it.addr]).collect(),
            },
            requests: &requests,
            threads: (self.threads).map_or(scatterback::local::cores().div_ceil(4), usize::from),
            timeout: Duration::from_millis(self.timeout_ms),
        };
        let mut peak: f64 = 1.0;
        for clients in PEAK_CLIENTS {
            let time = Duration::from_secs_f64(self.peak_seconds);
            let rate = senders.rate_of(clients.min(self.clients), time)?;
            if rate < peak * 0.9 {
                break;
            }
            peak = peak.max(rate);
        }
        senders.await_calm(self.clients, USUAL_OF_PEAK * peak)?;

        let surge = WINDOWS_BEFORE..WINDOWS_BEFORE + 2 * self.seconds as usize;
        let began = Instant::now();
        let at = |window: usize| began + WINDOW * window as u32;
        let victim = cluster.nodes()[self.nodes - 1].name.clone();
        let tallies = std::thread::scope(|scope| {
            let crash = scope.spawn(|| {
                std::thread::sleep(at(surge.start + surge.len() / 3) - began);
                cluster.kill(&[victim])
            });
            let loads = [
                (USUAL_OF_PEAK * peak, began..at(surge.end + WINDOWS_AFTER)),
                (
                    (self.factor - USUAL_OF_PEAK).max(1e-3) * peak,
                    at(surge.start)..at(surge.end),
                ),
            ];
            let tallies = senders.offer(self.clients, &loads, surge.end + WINDOWS_AFTER);
            crash.join().expect("it does not panic").and(tallies)
        })?;
        requests.audit(&mut proxy.connect()?)?;
        Ok(Run::new(kind, peak, &tallies, surge))
    }
}

impl Senders<'_> {
    /// The requests a second that so many clients complete, if each sends its next one at once.
    fn rate_of(&self, clients: usize, time: Duration) -> Result<f64> {
        let start = Instant::now() + time / 4;
        let counted = start..start + time;
        let counts = self.on_each_thread(clients, async |pool, clients| {
            let client = async |_| {
                let (mut rng, mut done) = (Rng::new(), 0);
                while Instant::now() < counted.end {
                    let outcome = pool.call(|| self.requests.draw(&mut rng)).await?;
                    let is_done = matches!(outcome, Outcome::Done(_));
                    done += u32::from(is_done && counted.contains(&Instant::now()));
                }
                anyhow::Ok(done)
            };
            Ok(try_join_all((0..clients).map(client))
                .await?
                .iter()
                .sum::<u32>())
        })?;
        Ok(f64::from(counts.iter().sum::<u32>()) / time.as_secs_f64())
    }

    /// The search for the peak may itself have overloaded the cluster.
    fn await_calm(&self, clients: usize, rate: f64) -> Result<()> {
        for _ in 0..60 {
            let now = Instant::now();
            let tally = &self.offer(clients, &[(rate, now..now + WINDOW * 2)], 1)?[0];
            if tally.refused + tally.timed_out + tally.unsent == 0 {
                return Ok(());
            }
        }
        bail!("a minute after its peak, the cluster still fails requests at the usual load")
    }

    /// Each load is a rate, and when it lasts. Returns a tally for each window from the start of the first.
    fn offer(
        &self,
        clients: usize,
        loads: &[(f64, std::ops::Range<Instant>)],
        windows: usize,
    ) -> Result<Vec<Tally>> {
        let empty = || Vec::from_iter((0..windows).map(|_| Tally::default()));
        let window_of = |time: Instant| (time - loads[0].1.start).div_duration_f64(WINDOW) as usize;
        let parts = self.on_each_thread(clients, async |pool, _| {
            let tallies = RefCell::new(empty());
            let load = async |(rate, span): &(f64, std::ops::Range<Instant>)| {
                tokio::time::sleep_until(span.start.into()).await;
                let pace = Pace {
                    per_second: rate / self.threads as f64,
                    waiting: Waiting::Sleep,
                    rng: Rng::new(),
                };
                let begin = |_, rng: &mut Rng| {
                    let (mut rng, window) = (rng.fork(), window_of(Instant::now()));
                    async move { Ok((window, pool.call(|| self.requests.draw(&mut rng)).await?)) }
                };
                let end = |(window, outcome): (usize, Outcome)| {
                    tallies.borrow_mut()[window.min(windows - 1)].note(outcome, self.timeout)
                };
                pace.run(|now| now < span.end, begin, end).await
            };
            try_join_all(loads.iter().map(&load)).await?;
            Ok(tallies.take())
        })?;
        let mut sums = empty();
        for part in parts {
            sums.iter_mut().zip(&part).for_each(|(sum, it)| sum.add(it));
        }
        Ok(sums)
    }

    /// Each thread has its share of the clients.
    fn on_each_thread<T: Send>(
        &self,
        clients: usize,
        work: impl AsyncFn(&Pool, usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let share = clients.div_ceil(self.threads);
        let run = &|servers| block_on(work(&Pool::new(servers, share, self.timeout), share));
        let servers = self.servers.iter().cloned().cycle().take(self.threads);
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(servers.map(|it| scope.spawn(move || run(it))));
            let results = threads.into_iter().map(|it| it.join());
            results.map(|it| it.expect("a thread panicked")).collect()
        })
    }
}
