//! `scatterback-bench compare`: the same measurements of this program, of another version of it, or
//! of Valkey.
//!
//! Each loads one master of a fresh cluster. journal/comparison.md says what is unfair to whom.

mod changes;
mod faults;
mod leaderboard;
mod memory;
mod speed;
mod subject;
mod valkey;

use anyhow::Result;
use scatterback::flags::{self, Durability};
use std::path::PathBuf;
use subject::Choice;

pub use subject::Subject;

/// Measure one row of the README's table, for Scatterback or for Valkey Cluster
#[derive(clap::Args)]
pub struct Compare {
    #[command(subcommand)]
    row: Row,
    #[command(flatten)]
    choice: Choice,
}

#[derive(clap::Subcommand)]
enum Row {
    /// Kill a master under load, time how soon its keys answer and are in memory, and check them
    Freeze {
        #[arg(long, default_value_t = 21, value_parser = clap::value_parser!(u8).range(5..))]
        masters: u8,
        /// Keys and values on the master that dies
        #[arg(long, default_value = "3GB", value_parser = flags::size)]
        size: u64,
    },
    /// Write to a master while it fails, and count the writes that were answered OK and are gone
    Loss {
        #[arg(long, value_enum, default_value_t = faults::Fault::Cut)]
        fault: faults::Fault,
        /// Writes a second
        #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u16).range(1..))]
        rate: u16,
    },
    /// Load keys of 24 bytes with values of 100, and see how much memory the processes take
    Memory {
        #[arg(long, default_value_t = 8_000_000, value_parser = clap::value_parser!(u32).range(1..))]
        keys: u32,
    },
    /// Load one sorted set, see how much memory it takes, and run redis-benchmark against it
    Leaderboard {
        #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1000..=20_000_000))]
        members: u32,
        #[arg(long, value_name = "PATH", default_value = "redis-benchmark")]
        redis_benchmark: PathBuf,
    },
    /// Run redis-benchmark with small changes to large values, and with fields that expire
    Changes {
        #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(1000..))]
        requests: u32,
        #[arg(long, value_name = "PATH", default_value = "redis-benchmark")]
        redis_benchmark: PathBuf,
    },
    /// Run redis-benchmark against one master, with values of 100 bytes
    Speed {
        #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1000..=100_000_000))]
        keys: u32,
        #[arg(long, value_name = "PATH", default_value = "redis-benchmark")]
        redis_benchmark: PathBuf,
    },
}

/// Where the size of the cluster hardly matters.
const MASTERS: u8 = 6;

const KEY_AND_VALUE_BYTES: u64 = 124;

impl Compare {
    pub fn run(self) -> Result<()> {
        let (masters, bytes, durability) = match self.row {
            Row::Freeze { masters, size } => (masters, size, Durability::Disk),
            Row::Loss { .. } => (MASTERS, 0, Durability::Disk),
            Row::Memory { keys } => (
                MASTERS,
                u64::from(keys) * KEY_AND_VALUE_BYTES,
                Durability::Disk,
            ),
            Row::Leaderboard { .. } | Row::Changes { .. } => (MASTERS, 0, Durability::Memory),
            Row::Speed { keys, .. } => (
                MASTERS,
                u64::from(keys) * KEY_AND_VALUE_BYTES,
                Durability::Memory,
            ),
        };
        self.choice
            .start(masters, bytes, durability)?
            .measure(|subject| match self.row {
                Row::Freeze { size, .. } => faults::freeze(subject, size),
                Row::Loss { fault, rate } => faults::loss(subject, fault, rate),
                Row::Memory { keys } => memory::run(subject, keys),
                Row::Leaderboard {
                    members,
                    redis_benchmark,
                } => leaderboard::run(subject, members, &redis_benchmark),
                Row::Changes {
                    requests,
                    redis_benchmark,
                } => changes::run(subject, requests, &redis_benchmark),
                Row::Speed {
                    keys,
                    redis_benchmark,
                } => speed::run(subject, keys, &redis_benchmark),
            })
    }
}
