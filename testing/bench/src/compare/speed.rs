//! Speed, as `redis-benchmark` finds it. It stops at an error but reads no value, so all are
//! checked afterwards.

use super::subject::Subject;
use crate::harness::Keys;
use anyhow::{Context, Result, ensure};
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

pub fn run(subject: &Subject, count: u32, redis_benchmark: &Path) -> Result<()> {
    let (crew, master) = (&subject.crew, subject.master());
    let slot = *crew
        .split_slots(master)?
        .0
        .first()
        .context("the master has no slot")?;
    let prefix = format!("{{{}}}:id:", Keys::tag(slot));
    let name = |id: u32| format!("{prefix}{id:012}");
    let (first_value, new_value) = (|id: u32| format!("{id:0100}"), "n".repeat(100));
    crew.sweep("loading", count, async |client, id| {
        Ok(client.set(name(id), first_value(id)).await?)
    })?;
    let measure = |arguments: String, column| {
        benchmark(
            redis_benchmark,
            master,
            &format!("-r {count} {arguments}"),
            column,
        )
    };
    let (key, pipelined) = (
        format!("{prefix}__rand_int__"),
        format!("-c 50 --threads 4 -P 16 -n {}", 3 * count),
    );
    let median_ms = measure(
        format!("-c 1 -n {} GET {key}", count / 50),
        "p50_latency_ms",
    )?;
    println!("lone GET, median µs: {:.0}", median_ms * 1e3);
    let gets = measure(format!("{pipelined} GET {key}"), "rps")?;
    println!("pipelined GETs, thousands a second: {:.0}", gets / 1e3);
    let sets = measure(format!("{pipelined} SET {key} {new_value}"), "rps")?;
    println!("pipelined SETs, thousands a second: {:.0}", sets / 1e3);
    let overwritten = AtomicU32::new(0);
    crew.sweep("checking", count, async |client, id| {
        let value = String::from_utf8(client.get(name(id)).await?.unwrap_or_default())?;
        overwritten.fetch_add(u32::from(value == new_value), Relaxed);
        ensure!(
            value == new_value || value == first_value(id),
            "{} has a wrong value",
            name(id)
        );
        Ok(())
    })?;
    // Three random writes for each key reach 95% of them.
    ensure!(
        overwritten.into_inner() > count / 10 * 9,
        "too few of the writes took effect"
    );
    Ok(())
}

/// Runs `redis-benchmark`, and returns one column of its result.
pub fn benchmark(program: &Path, server: SocketAddr, arguments: &str, column: &str) -> Result<f64> {
    let arguments = format!("-h {} -p {} --csv {arguments}", server.ip(), server.port());
    eprintln!("{} {arguments}", program.display());
    let output = Command::new(program).args(arguments.split(' ')).output();
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    cell(&String::from_utf8_lossy(&output.stdout), column).context("redis-benchmark gave no figure")
}

/// From a table with a heading and one row. The first cell is a command, which may have commas.
fn cell(csv: &str, column: &str) -> Option<f64> {
    let mut rows = csv
        .lines()
        .map(|line| line.rsplit(',').map(|cell| cell.trim_matches('"')));
    rows.next()?
        .zip(rows.next()?)
        .find(|(heading, _)| *heading == column)?
        .1
        .parse()
        .ok()
}
