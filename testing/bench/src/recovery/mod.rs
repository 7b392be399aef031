//! `scatterback-bench recovery`: how long a crash freezes the dead master's keys, as clients see
//! it.

pub mod freeze;
mod picture;
pub mod players;
mod probe;
mod report;

use super::harness::{Crew, Scratch, Sizes, block_on, limit_disks, print_report};
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use freeze::{Data, Freeze};
use players::Players;
use probe::{Answered, warm_client};
use report::Report;
use scatterback::flags;
use scatterback::local::{Cluster, Process, Role, Settings};
use scatterback_protocol::admin::RecoveryReport;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// Start a cluster, kill a master under load, and time how soon its keys answer
#[derive(clap::Args)]
pub struct Recovery {
    /// Nodes in the cluster, each with a disk of its own speed
    #[arg(long, default_value_t = 21, value_parser = clap::value_parser!(u16).range(5..))]
    nodes: u16,
    /// Put the nodes in so many racks, and fail all of one: its nodes, and a coordinator
    #[arg(long)]
    racks: Option<NonZeroUsize>,
    /// Keys and values on each master that dies
    #[arg(long, default_value = "1GB", value_parser = flags::size)]
    size: u64,
    /// How it dies
    #[arg(long, value_enum, default_value_t = Fault::Kill)]
    fault: Fault,
    /// First overwrite its data until its memory is full, and go on overwriting, so that the
    /// cleaner runs
    #[arg(long)]
    overwrite: bool,
    /// Bytes a second for each backup's disk; lifted while loading
    #[arg(long, default_value = "100MB", value_parser = flags::rate)]
    disk_rate: u64,
    #[arg(long, default_value = "2MiB", value_parser = flags::segment_size)]
    segment_size: u64,
    /// Requests a second: a quarter for the doomed master, a fifth of all writes
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(100..))]
    rate: u32,
    /// Seconds of traffic before the fault
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    warm_up_seconds: u64,
    /// Send writes without ONCE; some then end with an unknown outcome
    #[arg(long)]
    plain_writes: bool,
    /// Where to write a picture of the recovery
    #[arg(long, default_value = "recovery.svg")]
    svg: PathBuf,
    /// Use TLS on every port, and a password
    #[arg(long)]
    tls: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Fault {
    /// SIGKILL: its connections close
    Kill,
    /// SIGSTOP: it falls silent, like a machine that has lost power
    Freeze,
}

/// What happened from the fault on.
struct Crash {
    at: Instant,
    wall: SystemTime,
    answered: Answered,
    probe_counts: [usize; 2],
    /// What the probes take when nothing is wrong.
    probe_cost: Answered,
    /// One for each master that died.
    recoveries: Vec<RecoveryReport>,
    /// When the masters that had kept replicas on the dead node were last seen to lack some.
    last_short: Duration,
}

const VALUE_SIZES: Sizes = Sizes(100, 1000);

const COPY_TIMEOUT: Duration = Duration::from_secs(300);

impl Recovery {
    pub fn run(self) -> Result<()> {
        ensure!(
            self.disk_rate > 0,
            "--disk-rate must be above 0, or there is no floor to compare with"
        );
        let mut scratch = Scratch::start(Settings {
            nodes: self.nodes.into(),
            racks: self.racks,
            memory_bytes: self.memory_bytes(),
            segment_bytes: self.segment_size,
            disk_rate: 0,
            tls: self.tls,
            auth: self.tls,
            ..Settings::default()
        })?;
        let result = self.measure(&mut scratch.cluster);
        let (report, picture) = scratch.finish(result)?;
        print_report(&report, self.json)?;
        std::fs::write(&self.svg, picture)
            .with_context(|| format!("cannot write {}", self.svg.display()))?;
        eprintln!("\nThe picture is in {}.", self.svg.display());
        Ok(())
    }

    /// Returns the report and its picture.
    fn measure(&self, cluster: &mut Cluster) -> Result<(Report, String)> {
        let crew = Crew::of(cluster)?;
        let victims = choose_victims(cluster)?;
        let masters: Vec<_> = victims.iter().filter_map(|it| it.client_addr).collect();
        let data = self.load(&crew, &masters)?;
        let mut senders = crew.clone();
        senders.options.exactly_once = !self.plain_writes;
        let players = Players::new(&data, self.rate, self.overwrite);
        eprintln!(
            "{} s of traffic, and then {} with {} fails",
            self.warm_up_seconds,
            if self.racks.is_some() {
                "a rack"
            } else {
                "one master"
            },
            ByteSize(data.doomed.bytes()).display().si()
        );
        let (crash, requests) =
            players.during(&senders, || self.crash(cluster, &victims, &senders, &data))?;
        crew.check(&data.doomed)?;
        crew.check(&data.others)?;
        let report = Report::new(self, &data, &crash, &requests, &cluster.status()?);
        let picture = picture::draw(&report, crash.at, &requests);
        Ok((report, picture))
    }

    /// Leaves room for the log's own bytes and the index, and little enough that overwriting soon
    /// fills it.
    fn memory_bytes(&self) -> u64 {
        self.size * 7 / 4 + 32 * self.segment_size.max(1 << 20)
    }

    fn load(&self, crew: &Crew, victims: &[SocketAddr]) -> Result<Data> {
        let count = victims.len() as u64;
        let data = Data::load(crew, victims, self.size * count, VALUE_SIZES)?;
        if self.overwrite {
            crew.overwrite(&data.doomed, self.memory_bytes() * count)?;
        }
        data.check_owner(crew, victims)?;
        limit_disks(crew, self.disk_rate)?;
        Ok(data)
    }

    fn crash(
        &self,
        cluster: &mut Cluster,
        victims: &[Process],
        crew: &Crew,
        data: &Data,
    ) -> Result<Crash> {
        std::thread::sleep(Duration::from_secs(self.warm_up_seconds));
        let names: Vec<&str> = victims.iter().map(|it| it.name.as_str()).collect();
        let strike = || match self.fault {
            Fault::Kill => cluster.kill(&names),
            Fault::Freeze => names.iter().try_for_each(|name| cluster.pause(name)),
        };
        let Freeze {
            at,
            wall,
            answered,
            probes,
        } = Freeze::time(crew, data, strike)?;
        let masters = victims.iter().filter(|it| it.role == Role::Node);
        let masters: Vec<&str> = masters.map(|it| it.name.as_str()).collect();
        let (recoveries, last_short) = await_copies(cluster, &masters, at)?;
        let probe_cost = block_on(async {
            let client = warm_client(crew, data).await?;
            probes.time(&client, Instant::now()).await
        })?;
        Ok(Crash {
            at,
            wall,
            answered,
            probe_counts: probes.counts(),
            probe_cost,
            recoveries,
            last_short,
        })
    }
}

/// A random node, or else the whole rack of the active coordinator, which is the worst one to lose.
fn choose_victims(cluster: &mut Cluster) -> Result<Vec<Process>> {
    let active = cluster.status()?.coordinator;
    let processes = cluster.processes();
    let active = processes.iter().find(|it| it.name == active);
    Ok(match active.and_then(|it| it.rack.as_ref()) {
        Some(rack) => {
            let inside = processes.iter().filter(|it| it.rack.as_ref() == Some(rack));
            inside.cloned().collect()
        }
        None => Vec::from_iter(fastrand::choice(cluster.nodes()).cloned()),
    })
}

/// Waits until the dead logs are retired, and no other log lacks a replica.
fn await_copies(
    cluster: &mut Cluster,
    victims: &[&str],
    fault: Instant,
) -> Result<(Vec<RecoveryReport>, Duration)> {
    // Masters say what they lack only with a heartbeat, so an early "nothing" may be from before
    // the fault.
    let heard_from_all = Instant::now() + scatterback_protocol::Timing::default().heartbeat();
    let mut last_short = Duration::ZERO;
    while fault.elapsed() < COPY_TIMEOUT {
        let status = cluster.status()?;
        let mut living = status.nodes.iter().filter(|node| node.member.up);
        let short = living.any(|node| node.health.is_some_and(|health| health.segments_short > 0));
        let ended = |victim: &&str| {
            let last = status.recoveries.iter().rfind(|it| it.node == *victim);
            last.filter(|it| it.copied.is_some()).cloned()
        };
        match victims.iter().map(ended).collect() {
            _ if short => last_short = fault.elapsed(),
            Some(recoveries) if Instant::now() > heard_from_all => {
                return Ok((recoveries, last_short));
            }
            _ => {}
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    bail!("three copies of everything did not exist again within {COPY_TIMEOUT:?}")
}
