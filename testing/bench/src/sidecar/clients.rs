//! Stock clients with every default count through the proxy while their master fails.

use crate::chaos::firewall::Firewall;
use crate::harness::{Crew, Keys, Scratch, Sidecar, Sizes, print_report};
use anyhow::{Context, Result, bail, ensure};
use scatterback::flags::word;
use scatterback::local::{Cluster, Settings};
use scatterback_client::Command;
use scatterback_resp::frames;
use std::fmt;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::time::Duration;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const CALLERS: usize = 8;
const BEFORE_FAULT: Duration = Duration::from_secs(1);
const SECONDS: &str = "3";
/// So that the master has a log to recover.
const BALLAST_BYTES: u64 = 30_000_000;

/// Run INCR on five stock clients, untuned, while the keys' master fails. It fails on any error or
/// wrong count, and reports the longest wait. scripts/install builds the clients
#[derive(clap::Args)]
pub struct Clients {
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,dark")]
    faults: Vec<Fault>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "redis-py,go-redis,ioredis,lettuce,hiredis"
    )]
    clients: Vec<Library>,
    /// Run all the clients through the same fault. That is quicker, but they compete for cores
    #[arg(long)]
    together: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// No packet reaches it or leaves it. Needs nft, and the right to use it
    Dark,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Library {
    RedisPy,
    GoRedis,
    Ioredis,
    Lettuce,
    Hiredis,
}

#[derive(serde::Serialize)]
struct Report(Vec<Row>);

#[derive(serde::Serialize)]
struct Row {
    fault: String,
    client: String,
    increments: u64,
    longest_wait_ms: f64,
}

impl Clients {
    pub fn run(self) -> Result<()> {
        let (mut rows, at_once) = (
            Vec::new(),
            if self.together { self.clients.len() } else { 1 },
        );
        for &fault in &self.faults {
            for libraries in self.clients.chunks(at_once) {
                let mut scratch = Scratch::start(Settings {
                    segment_bytes: 1 << 20,
                    ..Settings::default()
                })?;
                let result = count_through(&mut scratch.cluster, fault, libraries);
                rows.extend(scratch.finish(result)?);
            }
        }
        print_report(&Report(rows), self.json)
    }
}

/// The victim is the one node that the proxy was told of.
fn count_through(cluster: &mut Cluster, fault: Fault, libraries: &[Library]) -> Result<Vec<Row>> {
    let (crew, victim) = (Crew::of(cluster)?, cluster.nodes()[0].clone());
    crew.load(&Keys::weighing(
        "ballast",
        BALLAST_BYTES,
        Sizes(100, 1000),
        Vec::new(),
    ))?;
    let sidecar = Sidecar::start(cluster)?;
    let (mut slots, _) = crew.split_slots(cluster.client_addrs()[0])?;
    fastrand::shuffle(&mut slots);
    let mut running = Vec::new();
    for (library, slots) in libraries.iter().zip(slots.chunks(CALLERS)) {
        let mut command = library.command();
        command.arg(sidecar.addr.port().to_string()).arg(SECONDS);
        command
            .args(slots.iter().map(|slot| slot.some_key()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = command
            .spawn()
            .context("scripts/install builds the clients")?;
        let lines = BufReader::new(child.stdout.take().context("it has a pipe")?).lines();
        running.push((library, Reaped(child), lines));
    }
    for (library, _, lines) in &mut running {
        ensure!(
            lines.next().transpose()?.is_some(),
            "{} did not start",
            word(*library)
        );
    }

    for (_, child, _) in &mut running {
        writeln!(child.0.stdin.take().context("it has a pipe")?)?;
    }
    std::thread::sleep(BEFORE_FAULT);
    let firewall = matches!(fault, Fault::Dark)
        .then(Firewall::install)
        .transpose()?;
    match (&firewall, fault) {
        (Some(firewall), _) => firewall.darken(&victim)?,
        (_, Fault::Kill) => cluster.kill(&[&victim.name])?,
        _ => cluster.pause(&victim.name)?,
    }

    let (mut rows, mut plain) = (Vec::new(), sidecar.connect()?);
    for (library, mut child, lines) in running {
        let (client, lines) = (word(library), lines.collect::<Result<Vec<_>, _>>()?);
        ensure!(
            child.0.wait()?.success() && lines.len() == CALLERS,
            "{client} met an error"
        );
        let mut row = Row {
            fault: word(&fault),
            client,
            increments: 0,
            longest_wait_ms: 0.0,
        };
        for line in lines {
            let [key, calls, longest_ms] = line.split(' ').collect::<Vec<_>>()[..] else {
                bail!("{} said: {line}", row.client);
            };
            let stored = plain.call(Command::read("GET", key))?;
            let is_exact = frames::string(&stored) == Some(calls.as_bytes());
            ensure!(
                is_exact,
                "{} counted to {calls}, and {} is stored",
                row.client,
                stored.escape_ascii()
            );
            row.increments += calls.parse::<u64>()?;
            row.longest_wait_ms = row.longest_wait_ms.max(longest_ms.parse()?);
        }
        rows.push(row);
    }
    Ok(rows)
}

/// A child that ends when this is dropped.
struct Reaped(Child);

impl Drop for Reaped {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Library {
    fn command(self) -> std::process::Command {
        let tool = |name| format!("{ROOT}/target/tools/{name}");
        let classes = format!("{0}:{0}/*", tool("lettuce"));
        let (program, arguments) = match self {
            Library::RedisPy => (tool("python/bin/python"), vec!["counter.py"]),
            Library::GoRedis => (tool("go-redis-counter"), vec![]),
            Library::Ioredis => (tool("node"), vec!["counter.js"]),
            // When its file of counters is taken, Java says so among the answers.
            Library::Lettuce => (
                "java".into(),
                vec!["-XX:-UsePerfData", "-cp", &classes, "Counter"],
            ),
            Library::Hiredis => (tool("hiredis-counter"), vec![]),
        };
        let mut command = std::process::Command::new(program);
        command
            .args(arguments)
            .current_dir(format!("{ROOT}/examples/{}", word(&self)));
        command
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "No client met an error, and every count is exact.")?;
        writeln!(f, "fault   client     increments  longest wait")?;
        self.0.iter().try_for_each(
            |Row {
                 fault,
                 client,
                 increments,
                 longest_wait_ms,
             }| {
                writeln!(
                    f,
                    "{fault:7} {client:10} {increments:10} {longest_wait_ms:10.0} ms"
                )
            },
        )
    }
}
