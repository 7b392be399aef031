//! One master with five backups, and the readings that it gives.

use super::Churn;
use crate::harness::{Crew, Keys, Scratch, Sizes, Zipf, block_on, info};
use anyhow::{Context, Result, ensure};
use scatterback::local::{Cluster, Settings};
use scatterback_client::{Client, Slot};
use scatterback_probes::Laps;
use std::collections::HashMap;
use std::net::SocketAddr;

/// A server's share of the slots in a cluster of 400.
const SLOTS: usize = 41;
const ENTRY_HEADER_BYTES: usize = 23;
/// The name, the entry's header and the index.
const BYTES_BEYOND_VALUE: usize = 24 + ENTRY_HEADER_BYTES + 11;
/// One request in so many is a read, so that values are also checked while they are being moved.
const READ_EVERY: u32 = 32;

pub struct Rig {
    pub crew: Crew,
    master: SocketAddr,
    master_pid: u32,
    memory_bytes: u64,
}

pub struct Reading {
    /// Log and index, as a share of the memory.
    pub live: f64,
    /// The log on disk over the live entries.
    pub disk: f64,
    pub turns: Turns,
    pub resident_bytes: Option<u64>,
}

/// The turns that cleaning and the index's growth took on the serving thread.
#[derive(Clone, Copy, serde::Serialize)]
pub struct Turns {
    pub cleaning: u64,
    pub index_growth: u64,
    pub percent_under_1_ms: f64,
    pub longest_us: u64,
}

/// As many keys as take `bytes` of a master's memory. `prefix` has five letters.
pub fn keys_taking(prefix: &'static str, bytes: u64, value_bytes: usize) -> Keys {
    let count = bytes.div_ceil((value_bytes + BYTES_BEYOND_VALUE) as u64) as u32;
    Keys::new(
        prefix,
        count,
        Sizes(value_bytes, value_bytes),
        (0..SLOTS).map(Slot::at).collect(),
    )
}

impl Rig {
    pub fn with<T>(
        flags: &Churn,
        memory_bytes: u64,
        work: impl FnOnce(&Rig) -> Result<T>,
    ) -> Result<T> {
        let mut scratch = Scratch::start(Settings {
            nodes: 6,
            masters: Some(1),
            absorb: 0,
            memory_bytes,
            segment_bytes: flags.segment_size,
            disk_rate: 0,
            durability: flags.durability,
            ..Settings::default()
        })?;
        let crew = Crew::of(&scratch.cluster)?;
        let result = Rig::new(crew, &scratch.cluster, memory_bytes).and_then(|rig| {
            let outcome = work(&rig)?;
            ensure!(
                scratch.cluster.status()?.recoveries.is_empty(),
                "a living node was declared dead"
            );
            Ok(outcome)
        });
        scratch.finish(result)
    }

    fn new(crew: Crew, cluster: &Cluster, memory_bytes: u64) -> Result<Rig> {
        let master = block_on(async { Ok(crew.connect().await?.owner(Slot::at(0))) })?;
        let process = cluster
            .nodes()
            .iter()
            .find(|node| node.client_addr == Some(master));
        Ok(Rig {
            crew,
            master,
            master_pid: process.context("the master is a stranger")?.pid,
            memory_bytes,
        })
    }

    /// Overwrites keys as fast as it can, until the log has taken `bytes`. Returns how many writes
    /// that was.
    pub fn overwrite(&self, keys: &Keys, skew: f64, bytes: u64) -> Result<u64> {
        let entry_bytes = keys.bytes() / u64::from(keys.count()) + ENTRY_HEADER_BYTES as u64;
        let (ranks, writes) = (Zipf::new(keys.count(), skew), bytes.div_ceil(entry_bytes));
        self.crew
            .sweep("overwriting", writes.try_into()?, async |client, number| {
                let draw = || ranks.draw(&mut fastrand::Rng::new());
                if number % READ_EVERY == 0 {
                    keys.read(client, draw()).await?;
                }
                Ok(keys.write(client, draw()).await?)
            })?;
        Ok(writes)
    }

    pub async fn read(&self, client: &Client) -> Result<Reading> {
        let info = info(client, self.master).await?;
        let laps = |line| {
            info.get(line)
                .and_then(|text| Laps::parse(text))
                .context("INFO lacks the turns")
        };
        let (cleaning, growth) = (laps("cleaner_turns_us")?, laps("index_growth_us")?);
        let under = |us| (cleaning.count_under(us) + growth.count_under(us)) as f64;
        Ok(Reading {
            live: number(&info, "used_memory_dataset")? / self.memory_bytes as f64,
            disk: number(&info, "log_disk_bytes")? / number(&info, "log_live_entry_bytes")?,
            turns: Turns {
                cleaning: cleaning.count_under(u64::MAX),
                index_growth: growth.count_under(u64::MAX),
                percent_under_1_ms: 100.0 * under(1000) / under(u64::MAX),
                longest_us: cleaning.longest_us.max(growth.longest_us),
            },
            resident_bytes: resident_bytes(self.master_pid),
        })
    }

    pub fn read_now(&self) -> Result<Reading> {
        block_on(async { self.read(&self.crew.connect().await?).await })
    }

    /// What all backups together have written. Where every node is a master, each writes as much.
    pub fn disk_bytes_written(&self) -> Result<f64> {
        block_on(async {
            let (client, mut bytes) = (self.crew.connect().await?, 0.0);
            for &node in &self.crew.seeds {
                bytes += number(&info(&client, node).await?, "disk_bytes_written")?;
            }
            Ok(bytes)
        })
    }
}

fn number(info: &HashMap<String, String>, line: &str) -> Result<f64> {
    Ok(info
        .get(line)
        .with_context(|| format!("INFO has no {line}"))?
        .parse()?)
}

/// The most memory that the process has ever had, its program included.
fn resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
