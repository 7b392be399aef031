//! Waiting until the cluster is whole, even or tidy.

use anyhow::{Result, bail, ensure};
use scatterback::local::{Cluster, Process};
use scatterback_format::replica::Key;
use scatterback_protocol::COPIES;
use scatterback_protocol::admin::{Figures, NodeStatus, Status};
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::HashMap;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(120);
const UNEVEN_PERCENT_MAX: f64 = 10.0;
/// Longer than the balancer ever pauses between two moves for memory.
const REST: Duration = Duration::from_secs(2);

#[derive(serde::Serialize)]
pub struct Shape {
    pub nodes: usize,
    pub uneven_percent: f64,
    pub ranges: usize,
    pub assignments: usize,
}

/// Waits until `check` has passed for so long without a break.
pub fn until<T>(
    cluster: &mut Cluster,
    steady: Duration,
    check: impl FnMut(&Cluster, &Status) -> Result<T>,
) -> Result<T> {
    until_from(Instant::now(), cluster, steady, check)
}

/// The same for a wait that `began` earlier.
fn until_from<T>(
    began: Instant,
    cluster: &mut Cluster,
    steady: Duration,
    mut check: impl FnMut(&Cluster, &Status) -> Result<T>,
) -> Result<T> {
    let mut since = None;
    loop {
        if let Some(death) = cluster.unasked_death() {
            bail!(death);
        }
        match cluster.status().and_then(|status| check(cluster, &status)) {
            Ok(found) if since.get_or_insert_with(Instant::now).elapsed() >= steady => {
                return Ok(found);
            }
            Ok(_) => {}
            Err(error) if began.elapsed() > TIMEOUT => {
                return Err(error.context("gave up waiting"));
            }
            Err(_) => since = None,
        }
        std::thread::sleep(Duration::from_millis(25));
    }
}

pub fn is_served(status: &Status) -> Result<()> {
    ensure!(
        status.slots_served == SLOT_COUNT,
        "only {} slots are served",
        status.slots_served
    );
    ensure!(
        status
            .recoveries
            .iter()
            .all(|recovery| recovery.copied.is_some()),
        "a recovery goes on"
    );
    Ok(())
}

/// Waits until the cluster has been whole, and `check` has passed, for so long. Then waits, with
/// the same timeout, for all the side segments that were being copied. Under load the cleaners need
/// never be idle all at once.
pub fn await_whole(
    cluster: &mut Cluster,
    steady: Duration,
    mut check: impl FnMut(&Status) -> Result<()>,
) -> Result<Status> {
    let began = Instant::now();
    let whole = until_from(began, cluster, steady, |cluster, status| {
        check(status)
            .and_then(|()| is_whole(cluster, status))
            .map(|()| status.clone())
    })?;
    let staged = |node: &NodeStatus| Some((node.member.log, node.health?.staged?));
    let then: HashMap<_, _> = whole.nodes.iter().filter_map(staged).collect();
    until_from(began, cluster, Duration::ZERO, |cluster, status| {
        for (log, (oldest, _)) in status.nodes.iter().filter_map(staged) {
            let is_new = then.get(&log).is_none_or(|&(_, newest)| oldest > newest);
            ensure!(
                is_new,
                "segment {oldest} of log {log} does not get its copies"
            );
        }
        is_whole(cluster, status)
    })?;
    Ok(whole)
}

/// Every node is up, every slot is served, and every segment of every log has its copies.
fn is_whole(cluster: &Cluster, status: &Status) -> Result<()> {
    is_served(status)?;
    let sound = healths(status)
        .filter(|health| health.takes_writes && health.segments_short == 0)
        .count();
    ensure!(
        sound == cluster.nodes().len(),
        "only {sound} nodes take writes and have all their copies"
    );
    Ok(())
}

pub fn await_even(cluster: &mut Cluster) -> Result<Shape> {
    let mut slots_before = Vec::new();
    let status = await_whole(cluster, REST, |status| {
        let slots: Vec<usize> = status.nodes.iter().map(|node| node.slots).collect();
        let has_rested = std::mem::replace(&mut slots_before, slots) == slots_before;
        let shape = shape(status);
        ensure!(
            shape.uneven_percent <= UNEVEN_PERCENT_MAX,
            "a node is {}% from even",
            shape.uneven_percent
        );
        ensure!(has_rested && status.slots_moving == 0, "slots keep moving");
        Ok(())
    })?;
    Ok(shape(&status))
}

/// Counts the files themselves, and not what the backups say of them. Returns the segments and the
/// files.
pub fn await_no_leaks(cluster: &mut Cluster) -> Result<(u64, u64)> {
    until(cluster, Duration::ZERO, |cluster, status| {
        ensure!(
            !healths(status).any(|health| health.is_copying()),
            "copying goes on without any load"
        );
        let segments: u64 = healths(status).map(|health| health.segments).sum();
        let (mut files, mut directories) = (0, 0);
        for node in cluster.nodes() {
            for key in stored_keys(node)? {
                match key.segment.described() {
                    None => files += 1,
                    Some(_) => directories += 1,
                }
            }
        }
        ensure!(
            files == segments * COPIES as u64 && directories <= segments,
            "the disks hold {files} copies and {directories} key directories for {segments} segments"
        );
        Ok((segments, files))
    })
}

pub fn stored_keys(node: &Process) -> Result<Vec<Key>> {
    let mut keys = Vec::new();
    for entry in std::fs::read_dir(&node.data_dir)? {
        keys.extend(entry?.file_name().to_str().and_then(Key::from_file_name));
    }
    Ok(keys)
}

pub fn shape(status: &Status) -> Shape {
    let bytes = over_mean(status, |health| health.live_bytes);
    let uneven = bytes
        .iter()
        .map(|share| (share - 1.0).abs())
        .fold(0.0, f64::max);
    let uneven_percent = (uneven * 1000.0).round() / 10.0;
    Shape {
        nodes: bytes.len(),
        uneven_percent,
        ranges: status.ranges,
        assignments: status.assignments,
    }
}

/// The busiest node's requests, as a multiple of the mean.
pub fn busiest(status: &Status) -> f64 {
    over_mean(status, |health| health.requests_per_second)
        .into_iter()
        .fold(0.0, f64::max)
}

fn over_mean(status: &Status, figure: fn(Figures) -> u64) -> Vec<f64> {
    let figures: Vec<f64> = healths(status)
        .map(|health| figure(health) as f64)
        .collect();
    let mean = figures.iter().sum::<f64>() / figures.len() as f64;
    figures.iter().map(|figure| figure / mean).collect()
}

fn healths(status: &Status) -> impl Iterator<Item = Figures> {
    status.nodes.iter().filter_map(|node| node.health)
}
