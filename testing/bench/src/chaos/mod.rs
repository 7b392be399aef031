//! `scatterback-bench chaos`: random faults on real processes under load, with the whole history
//! checked.
//!
//! The seed fixes the cluster, the faults and the mix of requests. It cannot fix the timing, as the
//! simulator does.

mod disks;
pub mod firewall;
mod havoc;
pub mod plan;

use super::harness::{Crew, Keys, Scratch, Sidecar, Sizes, print_report};
use super::workload::{Totals, Workload, proxied};
use anyhow::{Context, Result};
use havoc::Havoc;
use plan::Planner;
use scatterback::flags::word;
use scatterback::local::{Cluster, Durability, Settings, StoreKind};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Break a cluster at random under load, and check that no answer was wrong and nothing saved was
/// lost
#[derive(clap::Args)]
pub struct Chaos {
    /// Chooses the cluster and the faults
    #[arg(long)]
    seed: u64,
    /// For how long to begin new faults
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Requests a second
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Where the coordinators keep their state; etcd's members get faults too
    #[arg(long, value_enum, default_value_t = StoreKind::Embedded)]
    store: StoreKind,
    /// Also cut the network, with nft. Its rules would cut other local clusters too, so best use a
    /// network namespace
    #[arg(long)]
    partitions: bool,
    /// Use TLS on every port, and a password
    #[arg(long)]
    tls: bool,
    /// Also run plain clients behind a proxy, and check that they see no fault
    #[arg(long)]
    proxy: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Report {
    seed: u64,
    seconds: u64,
    cluster: String,
    faults: BTreeMap<&'static str, u32>,
    /// The longest time from the end of a round's faults until all was whole again.
    slowest_healing_ms: u128,
    #[serde(flatten)]
    totals: Totals,
    proxy: Option<proxied::Totals>,
}

/// Each node's memory is overwritten every minute or so, and a fifth of it is old data that has to
/// be moved.
const MEMORY_BYTES: u64 = 16 << 20;
const BALLAST_BYTES: u64 = 16 << 20;

impl Chaos {
    pub fn run(self) -> Result<()> {
        let mut rng = fastrand::Rng::with_seed(self.seed);
        let settings = Settings {
            nodes: rng.usize(7..=9),
            memory_bytes: MEMORY_BYTES,
            segment_bytes: (64 << 10) << rng.u32(0..3),
            durability: if rng.u32(..4) == 0 {
                Durability::Memory
            } else {
                Durability::Disk
            },
            store: self.store,
            rebalance: rng.u32(..4) > 0,
            tls: self.tls,
            auth: self.tls,
            ..Settings::default()
        };
        let shape = format!(
            "--nodes {} --segment-size {}KiB --durability {} --store {} --rebalance {}",
            settings.nodes,
            settings.segment_bytes >> 10,
            word(&settings.durability),
            word(&settings.store),
            if settings.rebalance { "on" } else { "off" }
        );
        eprintln!("Seed {}: {shape}", self.seed);
        let mut scratch = Scratch::start_with_room(settings, 0)?;
        let result = self.torment(&mut scratch.cluster, shape, rng);
        print_report(&scratch.finish(result)?, self.json)
    }

    fn torment(
        &self,
        cluster: &mut Cluster,
        shape: String,
        mut rng: fastrand::Rng,
    ) -> Result<Report> {
        let crew = Crew::of(cluster)?;
        let ballast = Keys::weighing("ballast", BALLAST_BYTES, Sizes(100, 4000), Vec::new());
        crew.load(&ballast)?;
        let (began, over) = (Instant::now(), AtomicBool::new(false));
        let workload = Workload {
            crew: &crew,
            prefix: "",
            ballast: &ballast,
            began,
            per_second: self.rate,
            rng: rng.fork(),
        };
        let mut planner = Planner::new(cluster.processes(), self.partitions, rng.fork());
        let sidecar = self.proxy.then(|| Sidecar::start(cluster)).transpose()?;
        let mut havoc = Havoc::new(cluster, began, self.partitions, rng.fork())?;
        let (faults, totals, proxy) = std::thread::scope(|scope| {
            let clients = scope.spawn(|| workload.run(&over));
            let proxied = sidecar
                .as_ref()
                .map(|it| scope.spawn(|| proxied::run(|| it.connect(), &over, rng.fork())));
            let mut faults = Ok(());
            while faults.is_ok()
                && !clients.is_finished()
                && began.elapsed() < Duration::from_secs(self.seconds)
            {
                faults = havoc.play(&planner.next_round());
            }
            over.store(true, Relaxed);
            if let Err(error) = &faults {
                eprintln!("{error:#}");
            }
            let proxied = proxied.map(|thread| thread.join().expect("a thread panicked"));
            (faults, clients.join().expect("a thread panicked"), proxied)
        });
        let totals = faults.and(totals)?;
        crew.check(&ballast)?;
        let (seconds, slowest_healing_ms) =
            (began.elapsed().as_secs(), havoc.slowest_healing.as_millis());
        Ok(Report {
            seed: self.seed,
            seconds,
            cluster: shape,
            faults: havoc.counts.clone(),
            slowest_healing_ms,
            totals,
            proxy: proxy.transpose().context("through the proxy")?,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let faults: Vec<_> = self
            .faults
            .iter()
            .map(|(fault, count)| format!("{count} {fault}"))
            .collect();
        writeln!(
            f,
            "Seed {} is clean after {} s, with {}",
            self.seed, self.seconds, self.cluster
        )?;
        writeln!(f, "  faults      {}", faults.join(", "))?;
        writeln!(
            f,
            "  healing     whole again after each round, in {} ms at worst",
            self.slowest_healing_ms
        )?;
        self.totals.fmt(f)?;
        self.proxy.iter().try_for_each(|totals| totals.fmt(f))
    }
}
