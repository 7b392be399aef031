//! Memory, by the kernel's account and not the servers' own.

use super::subject::Subject;
use crate::harness::{Keys, Sizes};
use anyhow::{Context, Result, ensure};
use scatterback::local::Process;

pub fn run(subject: &Subject, count: u32) -> Result<()> {
    let crew = &subject.crew;
    let keys = Keys::new(
        "match",
        count,
        Sizes(100, 100),
        crew.split_slots(subject.master())?.0,
    );
    let empty_master = resident_bytes(&subject.processes[0])?;
    crew.load(&keys)?;
    // Meanwhile replicas catch up, and tables that are growing finish.
    crew.check(&keys)?;
    ensure!(
        crew.split_slots(subject.master())?.0 == keys.slots(),
        "the master lost its slots"
    );
    let all = subject
        .processes
        .iter()
        .map(resident_bytes)
        .collect::<Result<Vec<f64>>>()?;
    let (data, count) = (keys.bytes() as f64, f64::from(count));
    println!(
        "master's bytes a key, beyond key and value: {:.0}",
        (all[0] - empty_master - data) / count
    );
    println!(
        "cluster's memory for each byte of data: {:.2}",
        all.iter().sum::<f64>() / data
    );
    Ok(())
}

/// Without pages of files, which the kernel can take back.
fn resident_bytes(process: &Process) -> Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.pid))?;
    let kib = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        line.trim_end_matches("kB").trim().parse::<f64>().ok()
    };
    let (private, shared) = kib("RssAnon:")
        .zip(kib("RssShmem:"))
        .context("a process has ended")?;
    Ok((private + shared) * 1024.0)
}
