//! `scatterback-bench operations`: what an operator does to a live cluster, and what its clients
//! notice.
//!
//! Two loads run throughout. That of `scatterback-bench chaos` keeps a history, which is checked at
//! the end. A second one times every request, from when it was due.

mod steps;
mod survey;
mod waits;

use super::harness::{Crew, Keys, Scratch, Sizes, print_report};
use super::workload::{Totals, Workload};
use anyhow::{Context, Result};
use scatterback::flags::{self, word};
use scatterback::local::{Cluster, Settings, StoreKind};
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;
use steps::{Operator, Step};
use survey::Shape;
use waits::Waits;

/// Grow, restart, drain and crash a cluster under load, and check that it ends even with nothing
/// lost
#[derive(clap::Args)]
pub struct Operations {
    /// What to do, in order
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "grow,heat,roll,drain,crash"
    )]
    steps: Vec<Step>,
    /// How many nodes to start with
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(5..=500))]
    nodes: u16,
    /// How much data to load
    #[arg(long, value_name = "SIZE", default_value = "256MB", value_parser = flags::size)]
    size: u64,
    /// The unit in which a log is scattered over backups
    #[arg(long, value_name = "SIZE", default_value = "1MiB", value_parser = flags::segment_size)]
    segment_size: u64,
    /// Requests a second, for each of the two loads
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How many nodes the step `crash` kills, one after another
    #[arg(long, default_value_t = 50)]
    crashes: usize,
    /// Where the coordinators keep their state
    #[arg(long, value_enum, default_value_t = StoreKind::Embedded)]
    store: StoreKind,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Report {
    steps: Vec<Outcome>,
    /// At the end. Each segment has three files, and any other file would be a leak.
    segments: u64,
    replica_files: u64,
    #[serde(flatten)]
    totals: Totals,
}

#[derive(serde::Serialize)]
struct Outcome {
    step: String,
    /// Until the cluster was even and at rest again.
    seconds: f64,
    #[serde(flatten)]
    shape: Shape,
    #[serde(flatten)]
    waits: Waits,
    remark: String,
}

const SIZES: Sizes = Sizes(100, 1000);

impl Operations {
    pub fn run(self) -> Result<()> {
        let nodes = usize::from(self.nodes);
        let settings = Settings {
            nodes,
            // Room for one slot that has as much as all the others.
            memory_bytes: self.size * 4 + self.segment_size * 16,
            segment_bytes: self.segment_size,
            store: self.store,
            ..Settings::default()
        };
        let growths = self
            .steps
            .iter()
            .filter(|step| **step == Step::Grow)
            .count();
        let mut scratch = Scratch::start_with_room(settings, nodes * growths)?;
        let result = self.operate(&mut scratch.cluster);
        print_report(&scratch.finish(result)?, self.json)
    }

    fn operate(&self, cluster: &mut Cluster) -> Result<Report> {
        let crew = Crew::of(cluster)?;
        let keys = Keys::weighing("data", self.size, SIZES, Vec::new());
        crew.load(&keys)?;
        let (began, rng, over) = (Instant::now(), fastrand::Rng::new(), AtomicBool::new(false));
        let workload = Workload {
            crew: &crew,
            prefix: "",
            ballast: &keys,
            began,
            per_second: self.rate,
            rng,
        };
        let mut operator = Operator {
            flags: self,
            cluster,
            crew: &crew,
            keys: &keys,
        };
        let (steps, totals) = std::thread::scope(|scope| {
            let clients = scope.spawn(|| workload.run(&over));
            let take = |&step| {
                let outcome = operator
                    .take(step)
                    .with_context(|| format!("in the step {}", word(&step)))?;
                eprintln!("{}: done after {} s", outcome.step, outcome.seconds);
                Ok(outcome)
            };
            let steps: Result<Vec<_>> = self.steps.iter().map(take).collect();
            over.store(true, Relaxed);
            (steps, clients.join().expect("a thread panicked"))
        });
        let (totals, steps) = (totals?, steps?);
        crew.check(&keys)?;
        let (segments, replica_files) = survey::await_no_leaks(cluster)?;
        Ok(Report {
            steps,
            segments,
            replica_files,
            totals,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:47}waits, in ms", "")?;
        writeln!(
            f,
            "step      seconds  nodes  uneven  ranges  assignments     p50     p99     max    late"
        )?;
        for Outcome {
            step,
            seconds,
            shape,
            waits,
            remark,
        } in &self.steps
        {
            let Shape {
                nodes,
                uneven_percent,
                ranges,
                assignments,
            } = shape;
            write!(
                f,
                "{step:9}{seconds:8.1}{nodes:7}{uneven_percent:7.1}%{ranges:8}{assignments:9}"
            )?;
            for us in [
                waits.answered.p50_us,
                waits.answered.p99_us,
                waits.answered.max_us,
            ] {
                write!(f, "{:8.1}", us / 1000.0)?;
            }
            writeln!(f, "{:8.1}  {remark}", waits.sender_late_ms)?;
        }
        let Totals {
            writes_saved,
            writes_unknown,
            reads,
            ..
        } = self.totals;
        writeln!(
            f,
            "\nUneven: the farthest that a node's memory is from the mean. Late: the sender's own worst delay."
        )?;
        writeln!(
            f,
            "History: {writes_saved} writes saved, {writes_unknown} unknown, {reads} reads: linearizable."
        )?;
        writeln!(
            f,
            "Disks: {} files for {} segments, so none has leaked.",
            self.replica_files, self.segments
        )
    }
}
