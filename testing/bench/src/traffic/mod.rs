//! `scatterback-bench traffic`: latency and server CPU under steady, skewed load.
//!
//! A wait counts from when the request was due, so a stall shows in every request that it holds up.
//! The threads that send spin, since a sleeping one wakes later than a read takes.

mod report;
mod snapshots;

use super::compare::Subject;
use super::harness::{
    Crew, Keys, Pace, Scratch, Sizes, Waiting, Zipf, block_on, cpu_time, echo, info, print_report,
};
use anyhow::Result;
use fastrand::Rng;
use report::{Report, Tally, WithSnapshots};
use scatterback::flags::ClientAccess;
use scatterback::local::{Cluster, Durability, Settings};
use scatterback_client::{Client, Command, Reply};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Send steady, skewed traffic, check every answer, and print latencies and CPU a request
#[derive(clap::Args)]
pub struct Traffic {
    #[arg(long, value_enum, default_value_t = Mix::Game)]
    mix: Mix,
    /// Requests a second, in all
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long to measure, after a second of warming up
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(3..))]
    keys: u32,
    /// Threads that send, each keeping a core busy [default: one for each 20,000 requests a second]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Send writes without ONCE, as is done anyway if the servers lack it
    #[arg(long)]
    plain_writes: bool,
    /// Use this running Scatterback, Redis or Valkey cluster; its keys "PREFIX:NUMBER" are
    /// overwritten
    #[arg(long, value_name = "IP:PORT", conflicts_with_all = ["nodes", "durability", "overwrite", "tls"])]
    cluster: Option<SocketAddr>,
    /// Start a cluster of this valkey-server, with --nodes masters and two replicas of each
    #[arg(long, value_name = "PATH", conflicts_with_all = ["cluster", "durability", "overwrite", "tls"])]
    valkey: Option<PathBuf>,
    /// Runs that share a cluster need one each
    #[arg(long, default_value = "bench")]
    prefix: String,
    #[command(flatten)]
    access: ClientAccess,
    /// Nodes in the cluster that is started otherwise
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(4..))]
    nodes: u16,
    #[arg(long, value_enum, default_value_t = Durability::Disk)]
    durability: Durability,
    /// First overwrite keys until the nodes' memory is full, so that the cleaner runs
    #[arg(long)]
    overwrite: bool,
    /// Start it with TLS on every port, and a password
    #[arg(long)]
    tls: bool,
    /// Then measure again while snapshots are written to this folder, one after another
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["cluster", "valkey", "tls"])]
    snapshots: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// All draw their keys with Zipf 0.99.
#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Mix {
    /// 50% reads, 1 kB values
    YcsbA,
    /// 95% reads, 1 kB values
    YcsbB,
    /// Only reads, 1 kB values
    YcsbC,
    /// 80% reads, values from 50 B to 3 kB
    Game,
}

const WARM_UP: Duration = Duration::from_secs(1);

impl Traffic {
    pub fn run(self) -> Result<()> {
        let keys = Keys::new(
            self.prefix.clone().leak(),
            self.keys,
            self.mix.sizes(),
            Vec::new(),
        );
        let masters = self.nodes.try_into().unwrap_or(u8::MAX);
        let valkey = self
            .valkey
            .as_ref()
            .map(|program| Subject::valkey(program, masters))
            .transpose()?;
        let report = match self.cluster.or(valkey.as_ref().map(Subject::master)) {
            Some(seed) => {
                self.load_and_measure(Crew::new(vec![seed], self.access.options()?), &keys, None)?
            }
            None => {
                let mut scratch = Scratch::start(Settings {
                    nodes: self.nodes.into(),
                    memory_bytes: self.memory_bytes(&keys) / u64::from(self.nodes),
                    durability: self.durability,
                    disk_rate: 0,
                    tls: self.tls,
                    auth: self.tls,
                    ..Settings::default()
                })?;
                let result = self.load_and_measure(
                    Crew::of(&scratch.cluster)?,
                    &keys,
                    Some(&mut scratch.cluster),
                );
                scratch.finish(result)?
            }
        };
        print_report(&report, self.json)
    }

    /// Of all nodes together.
    fn memory_bytes(&self, keys: &Keys) -> u64 {
        keys.bytes() * 2 + u64::from(self.nodes) * (128 << 20)
    }

    fn load_and_measure(
        &self,
        loaders: Crew,
        keys: &Keys,
        own: Option<&mut Cluster>,
    ) -> Result<Report> {
        loaders.load(keys)?;
        if self.overwrite {
            loaders.overwrite(keys, self.memory_bytes(keys))?;
        }
        let bare = [
            echo::round_trip(Waiting::Sleep)?,
            echo::round_trip(Waiting::Spin)?,
        ];
        let mut senders = loaders.clone();
        senders.threads = self
            .threads
            .map_or(self.rate.div_ceil(20_000) as usize, usize::from);
        senders.options.exactly_once = !self.plain_writes && block_on(has_once(&loaders))?;
        let (tally, server_cpu) = self.measure(&senders, keys, own.as_deref())?;
        let with_snapshots = (self.snapshots.as_deref())
            .map(|folder| self.measure_with_snapshots(&senders, keys, folder))
            .transpose()?;
        loaders.check(keys)?;
        let deaths = own
            .map(Cluster::status)
            .transpose()?
            .map(|status| status.recoveries.len());
        let mut report = Report::new(self, &senders, &tally, server_cpu, bare, deaths);
        report.with_snapshots = with_snapshots;
        Ok(report)
    }

    fn measure_with_snapshots(
        &self,
        crew: &Crew,
        keys: &Keys,
        folder: &Path,
    ) -> Result<WithSnapshots> {
        std::thread::scope(|scope| {
            let traffic = scope.spawn(|| self.measure(crew, keys, None));
            let taken = snapshots::take_until(crew.seeds[0], folder, || traffic.is_finished());
            let (tally, _) = traffic.join().expect("a thread panicked")?;
            Ok(WithSnapshots::new(&tally, taken?))
        })
    }

    /// Also returns the CPU time that the servers took meanwhile, if they tell.
    fn measure(
        &self,
        crew: &Crew,
        keys: &Keys,
        own: Option<&Cluster>,
    ) -> Result<(Tally, Option<Duration>)> {
        let ranks = Zipf::new(keys.count(), 0.99);
        let from = Instant::now() + WARM_UP;
        let until = from + Duration::from_secs(self.seconds);
        let cpu_at = |at: Instant| {
            std::thread::sleep(at - Instant::now());
            own.map_or_else(|| block_on(reported_cpu(crew)), |own| Ok(cpu_time(own)))
        };
        let send = async |_, client: Client| {
            let mut tally = Tally::default();
            let begin = |due, rng: &mut Rng| {
                request(
                    &client,
                    keys,
                    due,
                    ranks.draw(rng),
                    rng.f64() >= self.mix.reads(),
                )
            };
            let per_second = f64::from(self.rate) / crew.threads as f64;
            let pace = Pace {
                per_second,
                waiting: Waiting::Spin,
                rng: Rng::new(),
            };
            pace.run(
                |now| now < until,
                begin,
                |sample| tally.count(&sample, from..until),
            )
            .await?;
            Ok(tally)
        };
        std::thread::scope(|scope| {
            let senders = scope.spawn(|| crew.run(send));
            let (before, after) = (cpu_at(from)?, cpu_at(until)?);
            let tallies = senders.join().expect("a thread panicked")?;
            Ok((
                Tally::sum(&tallies),
                after
                    .zip(before)
                    .and_then(|(after, before)| after.checked_sub(before)),
            ))
        })
    }
}

impl Mix {
    fn reads(self) -> f64 {
        match self {
            Mix::YcsbA => 0.5,
            Mix::YcsbB => 0.95,
            Mix::YcsbC => 1.0,
            Mix::Game => 0.8,
        }
    }

    fn sizes(self) -> Sizes {
        if let Mix::Game = self {
            Sizes(50, 3000)
        } else {
            Sizes(1000, 1000)
        }
    }
}

struct Sample {
    writes: bool,
    answered: bool,
    due: Instant,
    began: Instant,
    ended: Instant,
}

async fn request(
    client: &Client,
    keys: &Keys,
    due: Instant,
    id: u32,
    writes: bool,
) -> Result<Sample> {
    let began = Instant::now();
    let answered = keys.request(client, id, writes).await?;
    Ok(Sample {
        writes,
        answered,
        due,
        began,
        ended: Instant::now(),
    })
}

async fn has_once(crew: &Crew) -> Result<bool> {
    let ask = Command::keyless("COMMAND").arg("INFO").arg("ONCE");
    Ok(
        crew.connect().await?.call_node(crew.seeds[0], ask).await?
            != Reply::Array(vec![Reply::Nil]),
    )
}

/// The CPU time of the masters and of any replicas, by their own account.
async fn reported_cpu(crew: &Crew) -> Result<Option<Duration>> {
    let client = crew.connect().await?;
    let (mut nodes, mut seconds) = (client.nodes(), Vec::new());
    while let Some(node) = nodes.pop() {
        let info = info(&client, node).await?;
        seconds.extend(
            ["used_cpu_user", "used_cpu_sys"].map(|line| info.get(line)?.parse::<f64>().ok()),
        );
        nodes.extend((0..).map_while(|number| replica_addr(info.get(&format!("slave{number}"))?)));
    }
    Ok(seconds
        .into_iter()
        .sum::<Option<f64>>()
        .and_then(|sum| Duration::try_from_secs_f64(sum).ok()))
}

/// From `ip=10.0.0.2,port=7000,state=online,...`.
fn replica_addr(line: &str) -> Option<SocketAddr> {
    let field = |name| line.split(',').find_map(|field| field.strip_prefix(name));
    Some(SocketAddr::new(
        field("ip=")?.parse().ok()?,
        field("port=")?.parse().ok()?,
    ))
}
