//! `scatterback-bench limits`: the quickest that a node answers, the most that it can take, and
//! what greedy clients do to the others. Clients block, as most do.

mod script;

use super::harness::{Latencies, Percentiles, Scratch, Waiting, echo, print_report};
use anyhow::{Context, Result};
use scatterback::local::{Durability, Settings};
use script::{Batch, Keys, connect};
use std::fmt;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

/// Measure lone requests, reads beside greedy clients, many connections, and overload
#[derive(clap::Args)]
pub struct Limits {
    /// Nodes in the cluster that it starts
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(4..))]
    nodes: u16,
    /// When a write counts as saved
    #[arg(long, value_enum, default_value_t = Durability::Disk)]
    durability: Durability,
    /// Keys on each node, with values of 100 bytes
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    keys: u32,
    /// The most connections to one node
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(8..))]
    connections: u32,
    /// How long to measure each case
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, serde::Serialize)]
struct Report {
    waits: Vec<(&'static str, Percentiles)>,
    /// Requests a second.
    rates: Vec<(String, u64)>,
    declared_dead: usize,
}

const CLIENT_THREADS: usize = 4;
const WRITES_SHARE: f64 = 0.2;
const BATCH_REQUESTS: usize = 256;

impl Limits {
    pub fn run(self) -> Result<()> {
        let each = Duration::try_from_secs_f64(self.seconds).context("--seconds")?;
        scatterback_runtime::raise_file_limit();
        let mut scratch = Scratch::start(Settings {
            nodes: self.nodes.into(),
            memory_bytes: (512 << 20) + u64::from(self.keys) * 400,
            durability: self.durability,
            disk_rate: 0,
            ..Settings::default()
        })?;
        let result = self.measure(&mut scratch, each);
        print_report(&scratch.finish(result)?, self.json)
    }

    fn measure(&self, scratch: &mut Scratch, each: Duration) -> Result<Report> {
        let load = |node| Keys::load(node, self.keys as usize, 100);
        let all: Vec<_> = scratch
            .cluster
            .client_addrs()
            .into_iter()
            .map(load)
            .collect::<Result<_>>()?;
        let mut report = Report {
            waits: waits(&all[0], scratch.folder(), each)?,
            ..Report::default()
        };
        for connections in [50, self.connections as usize] {
            let rate = take_turns(&all[0], connections, each)?;
            report
                .rates
                .push((format!("one node, {connections} connections"), rate));
        }
        // The last is more than sockets hold: clients that offer requests as fast as they can
        // write.
        for batches in [2, 8, 32, 4096] {
            let rates = in_parallel(&all, |keys| {
                stream(
                    keys.node,
                    &keys.script(BATCH_REQUESTS, WRITES_SHARE),
                    batches,
                    each,
                )
            })?;
            let case = format!("all nodes, {} in flight to each", batches * BATCH_REQUESTS);
            report.rates.push((case, rates.iter().sum()));
        }
        report.declared_dead = scratch.cluster.status()?.recoveries.len();
        Ok(report)
    }
}

fn waits(small: &Keys, folder: &Path, each: Duration) -> Result<Vec<(&'static str, Percentiles)>> {
    let (node, reads, large) = (
        small.node,
        small.script(1, 0.0),
        Keys::load(small.node, 8, 1_000_000)?,
    );
    let mut waits = vec![
        ("bare round trip", echo::round_trip(Waiting::Sleep)?),
        ("bare sync", bare_sync(folder, each)?),
        // A write's three backups share this computer's disk.
        (
            "the same, three at once",
            in_parallel(&[(); 3], |()| bare_sync(folder, each))?[0],
        ),
        ("lone GET", one_by_one(node, &reads, each)?),
        ("lone SET", one_by_one(node, &small.script(1, 1.0), each)?),
    ];
    for (case, script) in [
        ("GET beside lone SETs", small.script(1, 1.0)),
        (
            "GET beside a flood of SETs",
            small.script(BATCH_REQUESTS, 1.0),
        ),
        ("GET beside GETs of 1 MB", large.script(1, 0.0)),
        ("GET beside SETs of 1 MB", large.script(1, 1.0)),
    ] {
        let batches = if script[0].count == 1 { 1 } else { 4096 };
        let both = in_parallel(&[true, false], |&is_neighbour| match is_neighbour {
            true if batches == 1 => one_by_one(node, &script, each).map(|_| None),
            true => stream(node, &script, batches, each).map(|_| None),
            false => one_by_one(node, &reads, each).map(Some),
        })?;
        waits.extend(
            both.into_iter()
                .flatten()
                .map(|percentiles| (case, percentiles)),
        );
    }
    Ok(waits)
}

fn one_by_one(node: SocketAddr, script: &[Batch], duration: Duration) -> Result<Percentiles> {
    let stream = connect(node)?;
    time_each(duration, |number| {
        script[number % script.len()].call(&stream)
    })
}

/// The cheapest kind: in a file that has been written before.
fn bare_sync(folder: &Path, duration: Duration) -> Result<Percentiles> {
    const FILE_BYTES: usize = 1 << 20;
    let file = tempfile::tempfile_in(folder)?;
    file.write_all_at(&vec![0; FILE_BYTES], 0)?;
    file.sync_all()?;
    time_each(duration, |number| {
        file.write_all_at(&[1; 128], (number * 128 % FILE_BYTES) as u64)?;
        Ok(file.sync_data()?)
    })
}

fn time_each(duration: Duration, mut step: impl FnMut(usize) -> Result<()>) -> Result<Percentiles> {
    let (began, mut latencies) = (Instant::now(), Latencies::default());
    for number in (0..).take_while(|_| began.elapsed() < duration) {
        let sent = Instant::now();
        step(number)?;
        latencies.record(sent.elapsed());
    }
    Ok(latencies.percentiles())
}

/// Requests a second, with one in flight on each of so many connections.
fn take_turns(keys: &Keys, connections: usize, duration: Duration) -> Result<u64> {
    let streams: Vec<_> = (0..connections)
        .map(|_| connect(keys.node))
        .collect::<Result<_>>()?;
    let shares: Vec<_> = streams
        .chunks(connections.div_ceil(CLIENT_THREADS))
        .map(|streams| (streams, keys.script(1, WRITES_SHARE)))
        .collect();
    let rates = in_parallel(&shares, |(streams, script)| {
        let (began, mut answered) = (Instant::now(), 0);
        let call = |number: usize| {
            (
                &script[number % script.len()],
                &streams[number % streams.len()],
            )
        };
        (0..streams.len())
            .map(call)
            .try_for_each(|(batch, stream)| batch.send(stream))?;
        let mut sent = streams.len();
        while answered < sent {
            let (batch, stream) = call(answered);
            batch.check(stream)?;
            answered += 1;
            if began.elapsed() < duration {
                call(sent).0.send(stream)?;
                sent += 1;
            }
        }
        Ok(answered as f64 / began.elapsed().as_secs_f64())
    })?;
    Ok(rates.iter().sum::<f64>() as u64)
}

/// Requests a second on one connection, with up to so many batches in flight (two at least).
fn stream(node: SocketAddr, script: &[Batch], batches: usize, duration: Duration) -> Result<u64> {
    let (stream, began) = (&connect(node)?, Instant::now());
    let (sent, unanswered) = sync_channel::<&Batch>(batches - 1);
    std::thread::scope(|scope| {
        let checker = scope.spawn(move || {
            unanswered
                .iter()
                .map(|batch| batch.check(stream).map(|()| batch.count))
                .sum::<Result<u64>>()
        });
        let mut due = script
            .iter()
            .cycle()
            .take_while(|_| began.elapsed() < duration);
        let sending =
            due.try_for_each(|batch| sent.send(batch).map_or(Ok(()), |()| batch.send(stream)));
        drop(sent);
        let answered = checker.join().expect("a thread panicked")?;
        sending.map(|()| (answered as f64 / began.elapsed().as_secs_f64()) as u64)
    })
}

fn in_parallel<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items
            .iter()
            .map(|item| scope.spawn(|| work(item)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a thread panicked"))
            .collect()
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  {:<28}{}", "microseconds", Percentiles::HEADING)?;
        self.waits
            .iter()
            .try_for_each(|(case, percentiles)| writeln!(f, "  {case:<28}{percentiles}"))?;
        writeln!(f, "\n  requests a second, a fifth of them writes")?;
        self.rates
            .iter()
            .try_for_each(|(case, rate)| writeln!(f, "  {case:<38}{rate:>10}"))?;
        writeln!(
            f,
            "\nNo answer was wrong, and {} nodes were declared dead.",
            self.declared_dead
        )
    }
}
