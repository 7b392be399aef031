//! What a master's serving thread spends on each kind of request, without sockets or backups.
//!
//! Instructions are counted by valgrind, and repeat to a few in a thousand on a busy machine. They are compared
//! with `baseline.txt`. They show no cache misses, for which there is `--time`.

mod cases;
mod master;

use anyhow::{Context, Result, ensure};
use cases::{CASES, Case};
use clap::Parser;
use std::collections::BTreeMap;
use std::process::{Command, Stdio};

const BASELINE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/baseline.txt");
const RISE_MAX: f64 = 1.05;

#[derive(Parser)]
struct Options {
    /// Run only the cases whose names contain one of these.
    only: Vec<String>,
    /// Measure nanoseconds, on ten times the data.
    #[arg(long)]
    time: bool,
    /// Make the counts the new baseline.
    #[arg(long, conflicts_with_all = ["time", "only"])]
    save: bool,
    /// Turn the feed of changes on.
    #[arg(long, conflicts_with = "save")]
    feed: bool,
    /// Run this case, as valgrind's child.
    #[arg(long, hide = true)]
    counted: Option<String>,
}

/// For one request. The bytes are those of one replica, with what the cleaner writes.
struct Figures {
    cost: u64,
    disk_bytes: u64,
}

fn main() -> Result<()> {
    let options = Options::parse();
    if let Some(case) = (CASES.iter()).find(|it| options.counted.as_deref() == Some(it.name)) {
        println!("{}", master::run(case, 1, options.feed).disk_bytes);
        return Ok(());
    }
    let is_chosen = |case: &&Case| {
        options.only.is_empty() || options.only.iter().any(|it| case.name.contains(it))
    };
    let cases = Vec::from_iter(CASES.iter().filter(is_chosen));
    if options.time {
        println!("{:<24}{:>12}{:>12}", "", "ns", "disk bytes");
        for case in cases {
            let Figures { cost, disk_bytes } = master::run(case, 10, options.feed);
            println!("{:<24}{cost:>12}{disk_bytes:>12}", case.name);
        }
        return Ok(());
    }
    let counts = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            cases
                .iter()
                .map(|it| scope.spawn(|| count(it, options.feed))),
        );
        Result::<Vec<_>>::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    })?;
    report(&cases, &counts, &options)
}

fn report(cases: &[&Case], counts: &[Figures], options: &Options) -> Result<()> {
    let old = std::fs::read_to_string(BASELINE)?;
    let old = BTreeMap::from_iter(old.lines().skip(1).filter_map(|line| {
        let mut words = line.split_whitespace();
        Some((words.next()?, words.next()?.parse::<f64>().ok()?))
    }));
    let mut table = format!("{:<24}{:>12}{:>12}", "case", "instructions", "disk bytes");
    println!("{table}{:>12}", "of baseline");
    let mut logarithms = 0.0;
    for (case, Figures { cost, disk_bytes }) in cases.iter().zip(counts) {
        let line = format!("{:<24}{cost:>12}{disk_bytes:>12}", case.name);
        let ratio = old.get(case.name).map_or(1.0, |it| *cost as f64 / it);
        println!("{line}{ratio:>12.3}");
        table = format!("{table}\n{line}");
        logarithms += ratio.ln();
    }
    let mean = (logarithms / cases.len() as f64).exp();
    println!("{:<48}{mean:>12.3}", "geometric mean");
    if options.save {
        return Ok(std::fs::write(BASELINE, table + "\n")?);
    }
    ensure!(
        mean < RISE_MAX || options.feed,
        "requests have become slower"
    );
    Ok(())
}

/// Leaves a profile beside the program, for `callgrind_annotate`.
fn count(case: &Case, has_feed: bool) -> Result<Figures> {
    let program = std::env::current_exe()?;
    let profile = program.with_file_name(format!("{}.callgrind", case.name));
    let output = Command::new("valgrind")
        .args(["--quiet", "--tool=callgrind", "--toggle-collect=*measured*"])
        .arg(format!("--callgrind-out-file={}", profile.display()))
        .arg(&program)
        .args(["--counted", case.name])
        .args(has_feed.then_some("--feed"))
        .stderr(Stdio::inherit())
        .output()
        .context("cannot start valgrind")?;
    ensure!(output.status.success(), "{} has failed", case.name);
    let profile = std::fs::read_to_string(profile)?;
    let total = profile.lines().find_map(|it| it.strip_prefix("totals: "));
    Ok(Figures {
        cost: total.context("no total")?.parse::<u64>()? / case.requests as u64,
        disk_bytes: str::from_utf8(&output.stdout)?.trim().parse()?,
    })
}
